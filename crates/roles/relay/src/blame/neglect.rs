//! Whether the entry drops packets or keeps answers, by the witnesses' counts of their loops.
//!
//! Only the second hop judges this, and only on rounds whose answers it has itself handed to the
//! entry. It compares the entry with the others, so that a crowded network or a witness's own line
//! frames nobody. Loops go through every seat's gateways, so a few hostile ones can't either.

use std::collections::BTreeMap;

use lanternwire_follower::Follower;
use lanternwire_machine::{Duration, NodeId, Now, Steady};
use lanternwire_protocol::wire::{Fared, Pong, Served};
use lanternwire_protocol::{Params, Round, Schedule};

use crate::admission::Sender;
use crate::pipeline::Sighting;
use crate::room::allowance;

/// An entry is neglectful if, over its last so many rounds or more, under this share of the loops
/// were answered that would have been elsewhere. If a third of the seats pick on one entry, it loses
/// a ninth for good, and a third until they have been collected through other seats. A cut too short
/// for its pings to show costs it two rounds, if it takes the next placard with it.
const LIMITS: [(usize, f64); 3] = [(3, 1.0 / 16.0), (6, 1.0 / 3.0), (24, 2.0 / 3.0)];
/// The other entries may be as bad, or there may be none. A round with room to spare should have this
/// share of its accepted loops answered all the same.
const LEAST_ANSWERED: f64 = 0.75;
/// A witness that would have had fewer answers than this knows nothing yet.
const FEWEST_LOOPS: f64 = 4.0;

#[derive(Default)]
pub struct Neglect {
    pub entry: NodeId,
    rounds: BTreeMap<Round, Carried>,
    /// The first round that may count.
    first: Round,
    /// When a batch last came, and the last round in which the entry asked for what it was owed.
    came: Steady,
    asked: Option<Round>,
    /// Changes with each new pong.
    heard: u64,
    /// Whether the newest round that could be judged was all but lost.
    is_suspect: bool,
}

#[derive(Default)]
struct Carried {
    /// The packets of each part, and whether it has gone back.
    parts: BTreeMap<u8, (usize, bool)>,
    spent: SpentCredit,
    back: Option<Back>,
}

/// By seat and gateway, the packets with which each says that its credit ran out. Callers can use that
/// up with packets that join no batch.
#[derive(Default)]
pub struct SpentCredit(BTreeMap<NodeId, BTreeMap<NodeId, u32>>);

impl SpentCredit {
    /// The seats that took this many first. The entry's credit plays no part, or it could make any say so.
    pub fn seats_past(&self, packets: usize) -> usize {
        let taken = |seat: &BTreeMap<_, u32>| seat.values().map(|one| *one as usize).sum::<usize>();
        self.0.values().filter(|seat| taken(seat) >= packets).count()
    }
}

#[derive(Clone, Copy)]
struct Back {
    at: Steady,
    /// When its answers should have reached their senders.
    due: Steady,
    /// Whether an honest entry would have turned nobody away.
    had_room: bool,
}

impl Neglect {
    pub fn of(entry: NodeId) -> Self {
        Self { entry, ..Self::default() }
    }

    /// Notes where the batches stand. `has_room` says whether a round could take more than so many
    /// packets, though gateways spent so much credit.
    pub fn follow(
        &mut self,
        batches: impl Iterator<Item = Sighting>,
        has_room: impl Fn(Round, usize, &SpentCredit) -> bool,
        (params, round, now): (&Params, Round, Steady),
    ) {
        let first = self.first.max(round - Schedule::JOURNEY_ROUNDS);
        for Sighting { batch, packets, signed, .. } in
            batches.filter(|one| one.batch.round >= first)
        {
            let carried = self.rounds.entry(batch.round).or_default();
            if carried.parts.insert(batch.part, (packets, signed.is_none())).is_none() {
                (carried.back, self.came) = (None, now);
            }
        }
        for (round, Carried { parts, spent, back }) in self.rounds.range_mut(first..) {
            if back.is_none() && !parts.is_empty() && parts.values().all(|(_, is_back)| *is_back) {
                let packets = parts.values().map(|(packets, _)| packets).sum();
                let due = now + allowance(params, packets, 0);
                *back = Some(Back { at: now, due, had_room: has_room(*round, packets, spent) });
            }
        }
        self.rounds.retain(|one, _| *one + Schedule::SERVED_ROUNDS >= round);
    }

    pub fn note_spent_credit(&mut self, from: Sender, round: Round, packets: u32) {
        let SpentCredit(seats) = &mut self.rounds.entry(round).or_default().spent;
        seats.entry(from.seat).or_default().insert(from.gateway, packets);
    }

    /// Leaves out these rounds, and any earlier ones that it has yet to see.
    pub fn forget(&mut self, rounds: std::ops::RangeInclusive<Round>) {
        self.first = self.first.max(*rounds.end() + 1);
        self.rounds.retain(|one, _| !rounds.contains(one));
    }

    /// The entry may not be getting what this hop sends, and then files a notice within a journey.
    pub fn note_question(&mut self, now: Round) {
        self.asked = Some(now);
    }

    /// When the witnesses should next be asked, if that is worth a ping of its own.
    pub fn next_look(&self, now: Steady) -> Option<Steady> {
        let due = self.rounds.values().filter_map(|one| Some(one.back?.due));
        due.filter(|due| self.is_suspect && *due > now).min()
    }

    /// Whether enough witnesses find the entry neglectful that most of them are honest.
    pub fn is_found(&mut self, follower: &Follower, now: Now) -> bool {
        let heard = follower.pongs(now).fold(0, |all: u64, (_, pong)| all.wrapping_add(pong.sent));
        if std::mem::replace(&mut self.heard, heard) == heard {
            return false;
        }
        let round = follower.round(now);
        let is_asking = self.asked.is_some_and(|asked| asked + 2 >= round);
        let wait = if is_asking { Schedule::JOURNEY_ROUNDS } else { 0 };
        let wait = follower.network().rounds(wait);
        let most = |finds: &dyn Fn(Sum) -> bool| {
            let pongs = follower.pongs(now).filter(|(_, pong)| self.sums(pong, wait).any(finds));
            pongs.count() > 2 * follower.newest().thresholds().liars
        };
        let is_found = most(&|sum| {
            // A link that is down both ways brings no question, and no batch either.
            sum.since < self.came
                && sum.expected >= FEWEST_LOOPS
                && LIMITS
                    .iter()
                    .any(|(rounds, share)| sum.rounds >= *rounds && sum.is_under(*share))
        });
        self.is_suspect = most(&|sum| sum.is_under(LIMITS[0].1));
        is_found
    }

    /// One witness's counts for the newest round that has been due for `wait`, for the newest two, and so on.
    fn sums(&self, pong: &Pong, wait: Duration) -> impl Iterator<Item = Sum> {
        let served = pong.served.iter().filter(|(entry, _)| *entry == self.entry);
        let served = served.flat_map(|(_, all)| all.iter().rev());
        let asked = Steady(Duration::from_micros(pong.sent));
        let judged = served.take(Schedule::SERVED_ROUNDS as usize + 1).filter_map(move |served| {
            let back = self.rounds.get(&served.round)?.back?;
            (back.due + wait <= asked).then_some((served, back))
        });
        judged.scan(Sum::default(), |sum, (served, back)| {
            sum.add(served, back);
            Some(*sum)
        })
    }
}

#[derive(Clone, Copy, Default)]
struct Sum {
    rounds: usize,
    /// When the oldest of them went back.
    since: Steady,
    answered: f64,
    expected: f64,
}

impl Sum {
    /// A full round explains a missing receipt, but never a missing answer.
    fn add(&mut self, Served { own, all, .. }: &Served, back: Back) {
        let owed = |fared: &Fared| if back.had_room { fared.due } else { fared.accepted };
        let others = all.answered.saturating_sub(own.answered);
        let usual = f64::from(others) / f64::from(owed(all).saturating_sub(owed(own)).max(1));
        (self.rounds, self.since) = (self.rounds + 1, back.at);
        self.answered += f64::from(own.answered);
        let least = if back.had_room { LEAST_ANSWERED * f64::from(own.accepted) } else { 0.0 };
        self.expected += least.max(f64::from(owed(own)) * usual);
    }

    fn is_under(&self, share: f64) -> bool {
        self.answered < self.expected * share
    }
}
