//! What witnesses see of a state, for the shipped rule that says who is silent.

use lanternwire_evidence::{Conduct, Position, Watch};
use lanternwire_protocol::{Hop, Round, Schedule};

use crate::State;
use crate::state::Said;

/// The hops that witnesses report once the batch's time is up and they have asked for long enough.
/// Only a hop that is dead or hostile fails to answer them.
pub fn silent(state: &State) -> Vec<u8> {
    let hops = || 0..=state.exit();
    // Two receipts for one place end a case.
    if hops().any(|hop| state.receipts(hop).count() > 1) {
        return Vec::new();
    }
    let conduct = |hop: u8| Conduct {
        has_filed: state.said(hop).any(|said| matches!(said, Said::Notice(_) | Said::Refusal)),
        misses_receipt: state.said(hop).any(|said| said == Said::Notice(hop + 1)),
        has_had_its_say: true,
        ignores_it: state.relay(hop).hostile || state.relay(hop).dead,
        is_mute: state.relay(hop).hostile || state.relay(hop).dead,
    };
    let watch = Watch {
        batch: Round(0),
        now: Schedule::last_held(Round(0)) + 1,
        position: position(state),
        is_answerable: true,
        has_waited: true,
        came_back: false,
        unproduced: Vec::new(),
        relays: hops().map(conduct).collect(),
    };
    watch.silent().into_iter().map(|(hop, _)| hop.index() as u8).collect()
}

fn position(state: &State) -> Position {
    let hop = |index: u8| Hop::new(index.into()).expect("a cascade has no more hops");
    match (0..=state.exit()).find(|hop| state.receipts(*hop).next().is_none()) {
        Some(0) => Position::Unseen,
        Some(unsigned) => Position::Outward(hop(unsigned - 1)),
        None => (0..=state.exit())
            .rfind(|hop| state.returns(*hop).next().is_none())
            .map_or(Position::Returned, |due| Position::Homeward(hop(due))),
    }
}
