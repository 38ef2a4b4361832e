//! Whether this relay's line loses packets, which slows every long message and few short ones.
//!
//! Invariant: the sign is counted in pings, and not in rounds. So a relay that pings oftener finds a
//! lossy line sooner, and takes a sound one for lossy no more of the time.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_machine::{Duration, NodeId, Steady};
use lanternwire_protocol::Round;

/// A pong that takes this much longer than usual may have been sent twice: TCP waits at least so long for that.
const RESENT: Duration = Duration::from_millis(200);
/// The pings in which it looks for the sign.
const PINGS: usize = 64;
/// So few pongs are lost that the sign comes and goes. It lasts for this many pings more.
const LASTING_PINGS: u32 = 32;

#[derive(Default)]
pub struct Losses {
    /// For each recent ping, its round, and the witnesses whose pongs may have been sent twice.
    pings: BTreeMap<Steady, (Round, BTreeSet<NodeId>)>,
    /// The pings for which the sign still lasts.
    left: u32,
}

impl Losses {
    /// Takes a pong that came with this `delay` over its witness's usual.
    pub fn hear(&mut self, witness: NodeId, (sent, round): (Steady, Round), delay: Duration) {
        self.left = self.left.saturating_sub((!self.pings.contains_key(&sent)).into());
        let (_, late) = self.pings.entry(sent).or_insert((round, BTreeSet::new()));
        late.extend((delay > RESENT).then_some(witness));
        if self.pings.len() > PINGS {
            self.pings.pop_first();
        }
    }

    /// The pongs of `most` witnesses then come late, a few at a time and in as many different rounds.
    pub fn is_lossy(&mut self, most: usize) -> bool {
        let apart = self.pings.values().filter(|(_, late)| (1..most).contains(&late.len()));
        let rounds = BTreeSet::from_iter(apart.clone().map(|(round, _)| round));
        let witnesses = BTreeSet::from_iter(apart.flat_map(|(_, late)| late));
        if rounds.len().min(witnesses.len()) >= most {
            self.left = LASTING_PINGS;
        }
        self.left > 0
    }
}
