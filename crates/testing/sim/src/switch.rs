//! A coalition that switches the protocol's newest version on.

use lanternwire_founding::{Coalition, Proposal};
use lanternwire_protocol::{Change, Roster, Round, Version};
use lanternwire_trial::{Cast, Document};

use crate::Simulation;

/// The charter that does it, until a document has that.
pub struct Switch {
    at_s: f64,
    charter: Change,
    submitted: Option<Round>,
}

impl Switch {
    pub fn planned(cast: &Cast) -> Option<Self> {
        let at_s = cast.plan.scenario.switch_s?;
        let Coalition { network, authorities, .. } = &cast.coalition;
        let (base, rng) = (Roster::founding(network), &mut cast.plan.rng("switch"));
        let proposal = Proposal { version: Version::NEWEST, ..Proposal::unchanged(&base) };
        let charter = lanternwire_rig::ratify(network, &base, proposal, authorities, rng);
        Some(Self { at_s, charter, submitted: None })
    }
}

impl Simulation {
    /// Submits the charter once a round. One that is due at time 0 goes in for the first document.
    pub(crate) fn switch_version(&mut self) {
        let (time, round) = (self.time().unwrap_or_default(), self.cast().round_at(self.now_ms()));
        let is_due =
            |one: &mut Switch| one.at_s <= time.as_secs_f64() && one.submitted < Some(round);
        let Some(switch) = self.switch.take_if(is_due) else { return };
        let has_it = |one: &Document| one.certified.directory.amended_version() == Version::NEWEST;
        if !self.stage.recorder.with(|record| record.documents.values().any(has_it)) {
            self.submit(switch.charter.clone());
            self.switch = Some(Switch { submitted: Some(round), ..switch });
        }
    }
}
