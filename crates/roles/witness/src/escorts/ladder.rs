//! One cascade's level: the votes for it, and the record that earns this witness's vote for the next.
//!
//! The record is of this witness's own loops, and of the entry's signed placards. A notice alone
//! counts for nothing, or any hop could step past the seats that it fears with a false one.

use std::collections::BTreeMap;

use lanternwire_machine::{Io, NodeId};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{Escalation, Roster, Round, Says, Schedule, Signed, Summons};

use crate::loops::Sign;
use crate::station::Station;

/// A cascade is failing once its entry has shut this many of the last so many rounds. A lost batch
/// shuts two or three, so its mates have had a chance or two to bridge the link.
const SHUT: (usize, u64) = (6, 60);
/// Or once this percentage of the loops of the last so many rounds has been turned away or slow.
/// The first is more than two doors can do, and the second more than one can.
const MISSED: [(u64, u64); 2] = [(56, 8), (30, 24)];
/// The rounds that a new escort has before its cascade's record counts.
const SETTLING_ROUNDS: u64 = 3;

#[derive(Default)]
pub struct Ladder {
    /// The votes for the present level. There are none for the first, which has no escort.
    warrant: Option<Summons>,
    /// Each seat's highest vote.
    votes: BTreeMap<NodeId, Signed<Escalation>>,
    /// A whole warrant that has yet to be checked.
    shown: Option<Summons>,
    record: BTreeMap<Round, Tally>,
    since: Round,
}

/// What became of one round's loops.
#[derive(Default)]
struct Tally {
    greeted: u32,
    sent: u32,
    back: u32,
    is_shut: bool,
}

impl Ladder {
    pub fn level(&self) -> Option<u16> {
        self.warrant.as_ref().map(|warrant| warrant.level)
    }

    pub fn next_level(&self) -> u16 {
        self.level().unwrap_or(0).saturating_add(1)
    }

    pub fn read_sign(&mut self, sign: &Sign, roster: &Roster, now: Round) {
        let round = sign.batch().round;
        if !(self.since..=now).contains(&round) {
            return;
        }
        let tally = self.record.entry(round).or_default();
        match sign {
            Sign::Greeted(_, count) => tally.greeted += u32::from(*count),
            Sign::Sent(..) => tally.sent += 1,
            Sign::Returned(..) => tally.back += u32::from(now <= round + Schedule::JOURNEY_ROUNDS),
            Sign::Placard(one) if !matches!(one.body.says, Says::Open(_)) => {
                tally.is_shut = tally.is_shut || roster.check(one).is_ok();
            }
            _ => {}
        }
    }

    /// Leaves out the rounds whose loops are out, since their loss has another cause.
    pub fn excuse(&mut self, now: Round) {
        self.record.split_off(&(now - Schedule::JOURNEY_ROUNDS));
        self.since = self.since.max(now + 1);
    }

    pub fn is_failing(&mut self, now: Round) -> bool {
        self.record = self.record.split_off(&(now - SHUT.1));
        let missed = |(round, tally): (&Round, &Tally)| {
            let hoped =
                if now <= *round + Schedule::JOURNEY_ROUNDS { tally.sent } else { tally.back };
            let lost = 100 * tally.greeted.saturating_sub(hoped) / tally.greeted.max(1);
            if tally.is_shut { 0 } else { u64::from(lost) }
        };
        let exceeds = |(percent, rounds)| {
            self.record.range(now - rounds..now).map(missed).sum::<u64>() >= percent * rounds
        };
        self.record.values().filter(|tally| tally.is_shut).count() >= SHUT.0
            || MISSED.into_iter().any(exceeds)
    }

    /// Checks and keeps the votes that are news.
    pub fn add(&mut self, shown: &Summons, roster: &Roster) {
        let (directory, cascade) = (roster.digest(), shown.batch.cascade);
        let wanted = Escalation { directory, cascade, level: shown.level };
        for vote in shown.votes.iter().take(roster.seats.len()) {
            let held = self.votes.get(&vote.signer).map(|held| held.body.level);
            if vote.body == wanted
                && Some(shown.level) > held.max(self.level())
                && roster.is_witness(vote.signer)
                && vote.check().is_ok()
            {
                self.votes.insert(vote.signer, vote.clone());
            }
        }
        // A seat may have shown this witness alone a higher vote than the one in the warrant.
        if Some(shown.level) > self.level() && shown.votes.len() > 1 {
            self.shown = Some(shown.clone());
        }
    }

    /// Signs a vote, or repeats it. Returns whether it is a new one.
    pub fn vote(
        &mut self,
        roster: &Roster,
        (cascade, level): (u16, u16),
        station: &Station,
        io: &mut Io,
    ) -> bool {
        let body = Escalation { directory: roster.digest(), cascade, level };
        let vote = Signed::new(body, &station.identity);
        let shown = Summons {
            batch: roster.batch(cascade, roster.starts),
            level,
            votes: vec![vote.clone()],
        };
        station.follower.tell_witnesses(&Message::Summons(Box::new(shown)), io);
        self.votes.insert(vote.signer, vote).is_none_or(|old| old.body.level != level)
    }

    /// Gives the warrant for a new level, which it has shown to the other witnesses.
    pub fn climb(
        &mut self,
        roster: &Roster,
        cascade: u16,
        station: &Station,
        io: &mut Io,
    ) -> Option<Summons> {
        let network = station.follower.network();
        let summons = |level| {
            let votes = self.votes.values().filter(|vote| vote.body.level == level).cloned();
            Summons { batch: roster.batch(cascade, roster.starts), level, votes: votes.collect() }
        };
        let levels = self
            .votes
            .values()
            .map(|vote| vote.body.level)
            .filter(|level| Some(*level) > self.level());
        let counted = levels.map(summons).find(|one| one.votes.len() >= network.some_honest());
        let warrant =
            counted.or(self.shown.take().filter(|one| one.is_warranted(network, roster)))?;
        station.follower.tell_witnesses(&Message::Summons(Box::new(warrant.clone())), io);
        (self.warrant, self.shown, self.since) =
            (Some(warrant.clone()), None, station.round.max(roster.starts) + SETTLING_ROUNDS);
        self.record.clear();
        Some(warrant)
    }

    /// The next level, if the escort has voted for it and this witness has not. An escort that lies
    /// gives up only its own turn.
    pub fn wants_seconding(&self, roster: &Roster, cascade: u16, me: NodeId) -> Option<u16> {
        let next = self.next_level();
        let has_voted = |seat| self.votes.get(&seat).is_some_and(|vote| vote.body.level == next);
        (has_voted(roster.escort(cascade, self.level()?)) && !has_voted(me)).then_some(next)
    }
}
