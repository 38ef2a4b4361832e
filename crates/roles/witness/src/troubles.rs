//! The cascades in which this witness's loops have met what makes a phone ride. Bulletins name
//! them, and rides avoid them. It costs nobody's standing, and moves no slot's first try.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_caller::TryId;
use lanternwire_protocol::{Cascades, Epoch, Round};

/// A round's loops count until this many later rounds have ended.
const LASTING_ROUNDS: u64 = 2;

/// For each cascade's round, the loops that were sent and those that met trouble.
#[derive(Default)]
pub struct Troubles(BTreeMap<Aim, (usize, BTreeSet<TryId>)>);

/// Where a loop is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Aim {
    pub round: Round,
    pub epoch: Epoch,
    pub cascade: u16,
}

impl Troubles {
    pub fn note_sent(&mut self, aim: Aim) {
        self.0.entry(aim).or_default().0 += 1;
    }

    pub fn note_trouble(&mut self, aim: Aim, id: TryId) {
        self.0.entry(aim).and_modify(|(_, troubled)| _ = troubled.insert(id));
    }

    pub fn forget_old(&mut self, now: Round) {
        self.0.retain(|aim, _| (now - LASTING_ROUNDS..=now).contains(&aim.round));
    }

    /// Those that troubled half of some round's loops. Fewer may be their gateways' doing.
    pub fn cascades(&self, epoch: Epoch) -> Cascades {
        let bad = self.0.iter().filter(|(_, (sent, troubled))| 2 * troubled.len() >= *sent);
        bad.filter(|(aim, _)| aim.epoch == epoch).map(|(aim, _)| aim.cascade).collect()
    }
}
