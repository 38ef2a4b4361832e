//! Which entries offer a round and then give loops no receipt, or keep their answers.
//!
//! An entry can't tell a loop from a phone's packet, so it treats phones no better. This lists no
//! cascade: witnesses would differ, and a door could then choose where one phone goes. The second
//! hop is told, and disputes the entry if that goes on.
//!
//! A later hop can keep answers too, which only the second hop of that time can tell. Invariant: once
//! the cascade has changed, a bad round counts only if the entry is known to have had its answers.

use std::collections::{BTreeMap, VecDeque};

use lanternwire_machine::NodeId;
use lanternwire_protocol::{HOPS, Round, Schedule};

/// An entry is neglectful with this many bad rounds among its last so many. One bad round says
/// little, since the lane that it had may have had hostile doors.
const LIMITS: [(usize, usize); 2] = [(3, 4), (12, 32)];

/// How entries have met one of their duties.
pub struct Service {
    /// The rounds that they have for it.
    rounds: u64,
    entries: BTreeMap<NodeId, Conduct>,
}

/// What one entry has lately done.
#[derive(Default)]
struct Conduct {
    /// Its cascade, and the round from which that has been the same.
    relays: [NodeId; HOPS],
    since: Round,
    open: BTreeMap<Round, Count>,
    /// The rounds whose time is up, the newest first.
    judged: VecDeque<Judged>,
}

/// The loops of one round to which the duty was owed, for which the entry is known to have been able
/// to meet it, and for which it did.
#[derive(Default)]
struct Count {
    owed: u32,
    able: u32,
    met: u32,
}

struct Judged {
    round: Round,
    /// Whether most loops went without, and whether no later hop can be the cause.
    is_bad: bool,
    is_own: bool,
}

impl Conduct {
    fn is_over(&self, counts: impl Fn(&Judged) -> bool) -> bool {
        let bad = |of| self.judged.iter().take(of).filter(|one| one.is_bad && counts(one)).count();
        LIMITS.iter().any(|(most, of)| bad(*of) >= *most)
    }
}

impl Service {
    /// For receipts, and for answers.
    pub fn both() -> [Self; 2] {
        let rounds = [2, Schedule::OVERDUE_FROM.div_ceil(100).into()];
        rounds.map(|rounds| Self { rounds, entries: BTreeMap::new() })
    }

    pub fn owed(&mut self, round: Round, entry: NodeId) {
        self.entries.entry(entry).and_modify(|one| one.open.entry(round).or_default().owed += 1);
    }

    pub fn able(&mut self, round: Round, entry: NodeId) {
        self.count(round, entry).into_iter().for_each(|count| count.able += 1);
    }

    pub fn met(&mut self, round: Round, entry: NodeId) {
        self.count(round, entry).into_iter().for_each(|count| count.met += 1);
    }

    fn count(&mut self, round: Round, entry: NodeId) -> Option<&mut Count> {
        self.entries.get_mut(&entry)?.open.get_mut(&round)
    }

    /// Judges the rounds whose time is up. None is bad while the network is crowded. They are
    /// forgotten by the clock, so that the second hop knows how long to wait after a slow link.
    pub fn begin_round(&mut self, now: Round, cascades: &[[NodeId; HOPS]], is_crowded: bool) {
        let mut before = std::mem::take(&mut self.entries);
        let is_over = |round: Round| round + self.rounds <= now || round > now;
        let recent = now - self.rounds - Schedule::RECENT_ROUNDS..=now;
        for &relays in cascades {
            let mut one = before.remove(&relays[0]).unwrap_or_default();
            if std::mem::replace(&mut one.relays, relays) != relays || one.since > now {
                one.since = now;
            }
            for (round, Count { owed, able, met }) in
                one.open.extract_if(.., |round, _| is_over(*round))
            {
                let is_bad = !is_crowded && 2 * met < owed;
                one.judged.push_front(Judged { round, is_bad, is_own: able >= owed });
            }
            one.judged.retain(|judged| recent.contains(&judged.round));
            self.entries.insert(relays[0], one);
        }
    }

    /// If most entries seem so, the fault is with the doors or with this witness.
    pub fn is_neglectful(&self, entry: NodeId) -> bool {
        let is_at_fault = |one: &Conduct| one.is_over(|bad| bad.is_own || bad.round >= one.since);
        let judged = self.entries.values().filter(|one| !one.judged.is_empty());
        self.entries.get(&entry).is_some_and(is_at_fault)
            && 2 * judged.clone().filter(|one| one.is_over(|_| true)).count() <= judged.count()
    }
}
