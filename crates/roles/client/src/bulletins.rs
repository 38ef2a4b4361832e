//! What witnesses say of the whole network, as a door or a time server passes it on.

use lanternwire_protocol::{BatchId, Bulletin, Epoch, GROUPS, Roster, Signed};

/// A bulletin speaks for this many rounds.
pub const LIFE_ROUNDS: u64 = 2;
/// The bulletins of each seat that are remembered as checked.
const REMEMBERED: usize = 3;

/// The bulletins of enough seats to include an honest one. It believes only what they all say.
#[derive(Clone, Debug)]
pub struct Consensus(Vec<Bulletin>);

/// Checks each signature once, however many phones are shown it.
#[derive(Default)]
pub struct Bulletins(Vec<Vec<Signed<Bulletin>>>);

impl Bulletins {
    pub fn check(
        &mut self,
        shown: Vec<Signed<Bulletin>>,
        roster: &Roster,
        enough: usize,
    ) -> Option<Consensus> {
        self.0.resize(roster.seats.len(), Vec::new());
        let mut seats = Vec::new();
        for one in shown.get(..enough)? {
            let seat = roster.witnesses().position(|witness| witness == one.signer)?;
            let known = &mut self.0[seat];
            if !known.contains(one) {
                one.check().ok()?;
                known.insert(0, one.clone());
                known.truncate(REMEMBERED);
            }
            seats.extend(Some(seat).filter(|seat| !seats.contains(seat)));
        }
        let bodies = shown.into_iter().take(enough).map(|one| one.body);
        (seats.len() == enough).then(|| Consensus(bodies.collect()))
    }
}

impl Consensus {
    /// A time that has surely passed, in milliseconds since round 0 began.
    pub fn time_ms(&self) -> u64 {
        self.0.iter().map(|one| one.time_ms).min().unwrap_or(0)
    }

    /// An epoch that has surely started.
    pub fn epoch(&self) -> Epoch {
        self.0.iter().map(|one| one.epoch).min().unwrap_or_default()
    }

    pub fn is_closed(&self, batch: &BatchId) -> bool {
        self.0.iter().all(|one| one.lists(batch))
    }

    pub fn parts(&self) -> Option<u8> {
        let parts = self.0.first()?.parts;
        self.0.iter().all(|one| one.parts == parts).then_some(parts.clamp(1, GROUPS))
    }

    pub fn is_crowded(&self) -> bool {
        self.0.iter().all(|one| one.crowded)
    }
}
