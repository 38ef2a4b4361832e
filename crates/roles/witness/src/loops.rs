//! The witness's own loops: a few into every cascade in every round, sent as a phone sends.
//!
//! They catch a cheat within rounds, and they give the witness nearly every batch's verdict before
//! anyone asks for it.

use std::collections::BTreeMap;

use lanternwire_evidence::{check_acceptance, check_answered};
use lanternwire_follower::Follower;
use lanternwire_machine::{Bytes, CallId, Duration, Io};
use lanternwire_protocol::packet::{Damage, Route, Sent, build_all};
use lanternwire_protocol::wire::{Answered, Request, Response};
use lanternwire_protocol::{
    Acceptance, BatchId, Digest, HOPS, Hop, MailboxId, Receipt, Return, Roster, Round, Schedule,
    Signed, codec,
};
use rand::Rng as _;
use rand::seq::IndexedRandom;

use crate::charges::closures::Closures;
use crate::freight::transit_rounds;

/// Loops leave at a random time in this part of the round, as phones' packets do.
const WINDOW: std::ops::Range<f64> = 0.2..0.7;
/// The cascades that are sent to in one poll.
const CASCADES_A_POLL: usize = 8;
/// In large batches, a witness sends this many times `witness_loops`.
const GROWTH: u16 = 3;
/// A loop that has not come back this many rounds after its own is asked about. A large batch gets
/// longer, or every witness would fetch the trail of every one.
const OVERDUE_ROUNDS: u64 = 3;
/// How long a mailbox that signed for a junk answer gets no loops. Each would cost a trail.
const SHUN_ROUNDS: u64 = 100;

#[derive(Default)]
pub struct Loops {
    round: Round,
    /// This round's cascades that are still to be sent to, each with its time, the latest first.
    plan: Vec<(Duration, u16)>,
    flying: BTreeMap<CallId, Loop>,
    calls: u64,
    /// The largest batch that was seen to take a loop in this round, and in the last.
    largest: [u32; 2],
    shunned: BTreeMap<MailboxId, Round>,
    pub sent: u64,
    pub intact: u64,
    pub damaged: u64,
}

struct Loop {
    sent: Sent,
    roster: Roster,
    acceptance: Option<Acceptance>,
    /// The entry hung up, so the answer must be collected.
    parted: bool,
    overdue: bool,
}

/// What a loop shows.
pub enum Sign {
    /// All five relays sealed its answer, so its batch went the whole way and back. With the
    /// loop's digest, and the loop itself if its slice failed.
    Returned(Box<(Signed<Receipt>, Signed<Return>)>, Digest, Option<Box<Sent>>),
    Damaged(Box<Sent>, Bytes),
    /// The entry took it, and no answer has come.
    Missing(Box<Sent>, Box<Signed<Receipt>>),
}

impl Loops {
    /// Sends what is due. Returns the time until more is, and any overdue loops. No cascade gets
    /// more than `most`.
    pub fn poll(
        &mut self,
        follower: &Follower,
        closures: &Closures,
        most: u16,
        io: &mut Io,
    ) -> (Duration, Vec<Sign>) {
        let (time, round) = (follower.clock().time(io.now), follower.round(io.now));
        let roster = follower.running(round);
        let mut signs = Vec::new();
        if round != self.round && follower.clock().is_settled(io.now) {
            (self.round, self.largest) = (round, [0, self.largest[0]]);
            let (start, length) = (roster.params.rounds(round.0), roster.params.round());
            let times =
                std::iter::repeat_with(|| start + length.mul_f64(io.rng.random_range(WINDOW)));
            self.plan = times.zip(0..roster.cascades.len() as u16).collect();
            self.plan.sort_unstable_by(|a, b| b.cmp(a));
            self.shunned.retain(|_, until| *until > round);
            signs = self.review(io);
        }
        for _ in 0..CASCADES_A_POLL {
            let Some((_, cascade)) = self.plan.pop_if(|(due, _)| *due <= time) else { break };
            let count = match closures.closing(roster.epoch, cascade) {
                None => self.wanted(roster),
                // One is enough to see it reopen, or to test an entry that ignores the closing.
                Some(_) => roster.params.witness_loops.min(1),
            };
            self.send(follower, roster.batch(cascade, round), count.min(most), io);
        }
        (self.plan.last().map_or(Duration::MAX, |(due, _)| due.saturating_sub(time)), signs)
    }

    /// The witnesses' loops together make up half of a batch, within bounds. In a small batch few
    /// are enough, since whatever is harmed there is likely to be a loop. One measure serves for
    /// all cascades, so that no entry can lower its own share.
    fn wanted(&self, roster: &Roster) -> u16 {
        let share = self.largest[0].max(self.largest[1]) as usize / (2 * roster.seats.len());
        let least = roster.params.witness_loops;
        u16::try_from(share).unwrap_or(u16::MAX).clamp(least, GROWTH * least)
    }

    fn send(&mut self, follower: &Follower, batch: BatchId, count: u16, io: &mut Io) {
        let Some(roster) = follower.roster_of(&batch) else { return };
        let Ok(relays) = roster.cascade(&batch) else { return };
        let (period, mailboxes) = (roster.params.key_period(batch.round), roster.mailbox_count());
        let open = roster.mailbox_ids().filter(|mailbox| !self.shunned.contains_key(mailbox));
        let keyed: Vec<_> =
            open.filter_map(|id| Some((id, follower.keys().key(id, period)?))).collect();
        let picks = (0..count).filter_map(|_| keyed.choose(io.rng).copied());
        let route = |(mailbox, key)| Route { batch, first: 0, relays, mailboxes, mailbox, key };
        let routes: Vec<(Route, &[u8])> = picks.map(|pick| (route(pick), &[][..])).collect();
        for mut sent in build_all(&roster.params, &routes, io.rng) {
            let packet = sent.take_packet().into();
            let submit = Request::Submit { epoch: batch.epoch, round: batch.round, packet };
            let roster = roster.clone();
            self.call(
                Loop { sent, roster, acceptance: None, parted: false, overdue: false },
                &submit,
                io,
            );
            self.sent += 1;
        }
    }

    fn call(&mut self, one: Loop, request: &Request, io: &mut Io) {
        if let Ok(entry) = one.roster.relay(&one.sent.batch, Hop::ENTRY) {
            self.calls += 1;
            io.call(CallId(self.calls), entry.endpoint.public(), codec::encode(request));
            self.flying.insert(CallId(self.calls), one);
        }
    }

    /// Once a round: collects, names what is overdue, and gives up on what is past hope.
    fn review(&mut self, io: &mut Io) -> Vec<Sign> {
        let mut signs = Vec::new();
        for (call, mut one) in std::mem::take(&mut self.flying) {
            let BatchId { epoch, round, .. } = one.sent.batch;
            let packets = one.acceptance.as_ref().map(|held| held.receipt.body.input.count);
            let slack = transit_rounds(&one.roster.params, packets.unwrap_or(0));
            if self.round >= round + (OVERDUE_ROUNDS + u64::from(slack))
                && let Some(acceptance) = one.acceptance.as_ref().filter(|_| !one.overdue)
            {
                signs.push(Sign::Missing(
                    Box::new(one.sent.clone()),
                    Box::new(acceptance.receipt.clone()),
                ));
                one.overdue = true;
            }
            let patience =
                if packets.is_some() { Schedule::DELIVERY_ROUNDS } else { OVERDUE_ROUNDS };
            if self.round > round + patience {
                io.hang_up(call);
            } else if std::mem::take(&mut one.parted) {
                let collect = Request::Collect { epoch, round, packet: one.sent.digest(0) };
                self.call(one, &collect, io);
            } else {
                self.flying.insert(call, one);
            }
        }
        signs
    }

    pub fn reply(&mut self, call: CallId, bytes: &[u8], io: &mut Io) -> Option<Sign> {
        let one = self.flying.get_mut(&call)?;
        let answered = match codec::decode(bytes) {
            Ok(Response::Taken { .. }) => return None,
            Ok(Response::Accepted(new)) if one.is_accepted_by(&new) => {
                self.largest[0] = self.largest[0].max(new.receipt.body.input.count);
                one.acceptance = Some(*new);
                return None;
            }
            Ok(Response::Answered(answered)) => Some(answered),
            _ => None,
        };
        io.hang_up(call);
        let Loop { sent, roster, acceptance, .. } = self.flying.remove(&call)?;
        let acceptance = acceptance?;
        let signed = |one: &Answered| {
            check_answered(&roster, &acceptance, (&one.returned, &one.path, &one.answer)).is_ok()
        };
        let Some(answered) = answered.filter(|one| signed(one)) else {
            return Some(Sign::Missing(Box::new(sent), Box::new(acceptance.receipt)));
        };
        let failed = answered.returned.body.failed.contains(&sent.mailbox);
        match sent.open(&answered.answer) {
            Ok(_) => self.intact += 1,
            Err(Damage { layer: HOPS }) if failed => {}
            Err(_) => {
                self.damaged += 1;
                return Some(Sign::Damaged(Box::new(sent), answered.answer));
            }
        }
        let pair = Box::new((acceptance.receipt, answered.returned));
        Some(Sign::Returned(pair, sent.digest(0), failed.then(|| Box::new(sent))))
    }

    pub fn flying_in(&self, batch: &BatchId) -> impl Iterator<Item = &Sent> {
        self.flying.values().map(|one| &one.sent).filter(move |sent| sent.batch == *batch)
    }

    pub fn ended(&mut self, call: CallId) {
        if let Some(one) = self.flying.get_mut(&call) {
            one.parted = true;
        }
    }

    pub fn shun(&mut self, mailbox: MailboxId) {
        self.shunned.insert(mailbox, self.round + SHUN_ROUNDS);
    }
}

impl Loop {
    fn is_accepted_by(&self, new: &Acceptance) -> bool {
        new.receipt.body.batch == self.sent.batch
            && check_acceptance(&self.roster, self.sent.digest(0), new).is_ok()
    }
}
