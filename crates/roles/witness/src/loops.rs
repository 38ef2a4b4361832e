//! The witness's own loops: a few into every cascade in every round, sent as a phone sends.
//!
//! They catch a cheat within rounds, and they give the witness nearly every batch's verdict before
//! anyone asks for it.

use std::collections::BTreeMap;

use lanternwire_evidence::{check_acceptance, check_answered};
use lanternwire_follower::Follower;
use lanternwire_machine::{CallId, Duration, Io};
use lanternwire_protocol::packet::{Damage, Route, Sent, build_all};
use lanternwire_protocol::wire::{Answered, Decline, Request, Response};
use lanternwire_protocol::{
    Acceptance, BatchId, Digest, GROUPS, HOPS, Hop, MailboxId, Receipt, Return, Roster, Round,
    Says, Schedule, Signed, codec,
};
use rand::Rng as _;
use rand::seq::IteratorRandom as _;

use crate::freight::transit_rounds;
use crate::listings::Listings;

/// The network is crowded once this percentage of cascades have most of their doors full. A third of
/// the relays can make about 41 seem so.
const CROWDED_PERCENT: usize = 60;
/// The low bits of a call's id count its loop's visits.
const VISIT_BITS: u32 = 3;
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
    /// Calls that have greeted a door, and those that it has welcomed.
    greeting: BTreeMap<CallId, (BatchId, Hop)>,
    welcomed: Vec<(CallId, BatchId, Hop, Round)>,
    flying: BTreeMap<CallId, Loop>,
    /// What each cascade's doors have said in this round, and in the last.
    doors: [BTreeMap<u16, Doors>; 2],
    pub is_crowded: bool,
    calls: u64,
    /// The largest batch that was seen to take a loop in this round, and in the last.
    largest: [u32; 2],
    shunned: BTreeMap<MailboxId, Round>,
    pub sent: u64,
    pub intact: u64,
    pub damaged: u64,
}

#[derive(Default)]
struct Doors {
    open: u16,
    full: u16,
}

struct Loop {
    sent: Sent,
    roster: Roster,
    acceptance: Option<Acceptance>,
    /// The door that it went to last.
    door: Hop,
    visits: u64,
    /// The round by whose start the entry's placard led it to expect the answer.
    due: Round,
    overdue: bool,
}

/// What a loop shows.
pub enum Sign {
    /// All five relays sealed its answer, so its batch went the whole way and back. With the
    /// loop's digest, and the loop itself if its slice failed.
    Returned(Box<(Signed<Receipt>, Signed<Return>)>, Digest, Option<Box<Sent>>),
    Damaged(Box<Sent>, Box<Answered>),
    /// The entry took it, and no answer has come.
    Missing(Box<Sent>, Box<Signed<Receipt>>),
}

impl Loops {
    /// Sends what is due. Returns the time until more is, and any overdue loops. No cascade gets
    /// more than `most`.
    pub fn poll(
        &mut self,
        follower: &Follower,
        listings: &Listings,
        most: u16,
        io: &mut Io,
    ) -> (Duration, Vec<Sign>) {
        let (time, round) = (follower.clock().time(io.now), follower.round(io.now));
        let roster = follower.running(round);
        let mut signs = Vec::new();
        if round != self.round && follower.clock().is_settled(io.now) {
            (self.round, self.largest) = (round, [0, self.largest[0]]);
            self.sum_up_doors();
            let (start, slots) = (roster.params.rounds(round.0), roster.params.schedule().slots());
            let times = std::iter::repeat_with(|| start + io.rng.random_range(slots.clone()));
            self.plan = times.zip(0..roster.cascades.len() as u16).collect();
            self.plan.sort_unstable_by(|a, b| b.cmp(a));
            self.shunned.retain(|_, until| *until > round);
            signs = self.review(io);
        }
        self.send(follower, io);
        for _ in 0..CASCADES_A_POLL {
            let Some((_, cascade)) = self.plan.pop_if(|(due, _)| *due <= time) else { break };
            let count = match listings.is_closed(roster.epoch, cascade, round) {
                false => self.wanted(roster),
                // One is enough to test an entry that ignores the closing.
                true => roster.params.witness_loops.min(1),
            };
            self.greet(roster, roster.batch(cascade, round), count.min(most), io);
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

    /// Loops go through every door in turn, so an entry can tell only a fifth of them from phones'.
    fn greet(&mut self, roster: &Roster, batch: BatchId, count: u16, io: &mut Io) {
        let count = if roster.cascade(&batch).is_ok() { count } else { 0 };
        self.sent += u64::from(count);
        let hello = Request::Hello { epoch: batch.epoch, round: batch.round };
        for door in Hop::all().cycle().skip(io.rng.random_range(0..HOPS)).take(count.into()) {
            self.calls += 1;
            let call = CallId(self.calls << VISIT_BITS);
            visit(call, roster, (&batch, door), &hello, io);
            self.greeting.insert(call, (batch, door));
        }
    }

    /// Builds the loops that doors are waiting for.
    fn send(&mut self, follower: &Follower, io: &mut Io) {
        let (mut routes, mut leaving) = (Vec::<(Route, &[u8])>::new(), Vec::new());
        for (call, batch, door, due) in std::mem::take(&mut self.welcomed) {
            let route = follower.roster_of(&batch).and_then(|roster| {
                let (period, mailboxes) =
                    (roster.params.key_period(batch.round), roster.mailbox_count());
                let open =
                    roster.mailbox_ids().filter(|mailbox| !self.shunned.contains_key(mailbox));
                let keyed = open.filter_map(|id| Some((id, follower.keys().key(id, period)?)));
                let ((mailbox, key), relays) =
                    (keyed.choose(io.rng)?, roster.cascade(&batch).ok()?);
                leaving.push((call, roster, door, due));
                Some(Route { batch, first: 0, relays, mailboxes, mailbox, key })
            });
            match route {
                Some(route) => routes.push((route, &[])),
                None => io.hang_up(call),
            }
        }
        let built = build_all(&follower.network().params, &routes, io.rng);
        for ((call, roster, door, due), mut sent) in leaving.into_iter().zip(built) {
            let BatchId { epoch, cascade, round, part, .. } = sent.batch;
            let submit = Request::Submit { epoch, round, part, packet: sent.take_packet().into() };
            io.go_on(
                call,
                roster.cascades[usize::from(cascade)][door.index()].id,
                codec::encode(&submit),
            );
            let roster = roster.clone();
            self.flying.insert(
                call,
                Loop { sent, roster, acceptance: None, door, visits: 0, due, overdue: false },
            );
        }
    }

    /// Once a round: collects, names what is overdue, and gives up on what is past hope.
    fn review(&mut self, io: &mut Io) -> Vec<Sign> {
        let mut signs = Vec::new();
        std::mem::take(&mut self.greeting).into_keys().for_each(|call| io.hang_up(call));
        for (call, mut one) in std::mem::take(&mut self.flying) {
            let BatchId { epoch, round, part, .. } = one.sent.batch;
            let packets = one.acceptance.as_ref().map(|held| held.receipt.body.input.count);
            let slack = transit_rounds(&one.roster.params, packets.unwrap_or(0));
            if self.round >= (one.due + 1).max(round + OVERDUE_ROUNDS) + u64::from(slack)
                && let Some(acceptance) = one.acceptance.as_ref().filter(|_| !one.overdue)
            {
                signs.push(Sign::Missing(
                    Box::new(one.sent.clone()),
                    Box::new(acceptance.receipt.clone()),
                ));
                one.overdue = true;
            }
            let patience =
                if packets.is_some() { Schedule::DELIVERY_ROUNDS } else { OVERDUE_ROUNDS + 1 };
            if self.round > round + patience {
                one.hang_up(call, io);
            } else if (one.due..one.due + HOPS as u64).contains(&self.round) {
                // Its door may be keeping the answer.
                one.visits += 1;
                one.door = one.door.next().unwrap_or(Hop::ENTRY);
                let collect = Request::Collect { epoch, round, part, packet: one.sent.digest(0) };
                visit(
                    CallId(call.0 + one.visits),
                    &one.roster,
                    (&one.sent.batch, one.door),
                    &collect,
                    io,
                );
                self.flying.insert(call, one);
            } else {
                self.flying.insert(call, one);
            }
        }
        signs
    }

    pub fn reply(&mut self, call: CallId, bytes: &[u8], io: &mut Io) -> Option<Sign> {
        if self.greeting.contains_key(&call) {
            let response = codec::decode(bytes).ok();
            self.hear_door(call, response.as_ref(), io);
            return None;
        }
        let call = CallId(call.0 >> VISIT_BITS << VISIT_BITS);
        let one = self.flying.get_mut(&call)?;
        let answered = match codec::decode(bytes) {
            Ok(Response::Accepted(new)) if one.is_accepted_by(&new) => {
                self.largest[0] = self.largest[0].max(new.receipt.body.input.count);
                one.acceptance = Some(*new);
                return None;
            }
            Ok(Response::Answered(answered)) if one.is_answered_by(&answered) => Some(answered),
            Ok(Response::Verdict(_)) => None,
            // Anything else is only the door's word, and the next door will be asked.
            _ => return None,
        };
        one.hang_up(call, io);
        let Loop { sent, acceptance, .. } = self.flying.remove(&call)?;
        let acceptance = acceptance?;
        let Some(answered) = answered else {
            return Some(Sign::Missing(Box::new(sent), Box::new(acceptance.receipt)));
        };
        let failed = answered.returned.body.failed.contains(&sent.mailbox);
        match sent.open(&answered.answer, &answered.returned.body.failed) {
            Ok(_) => self.intact += 1,
            Err(Damage { layer: HOPS }) if failed => {}
            Err(_) => {
                self.damaged += 1;
                return Some(Sign::Damaged(Box::new(sent), answered));
            }
        }
        let pair = Box::new((acceptance.receipt, answered.returned));
        Some(Sign::Returned(pair, sent.digest(0), failed.then(|| Box::new(sent))))
    }

    fn sum_up_doors(&mut self) {
        let all = || self.doors.iter().flat_map(BTreeMap::values);
        let full = all().filter(|doors| doors.full > doors.open).count();
        self.is_crowded = full > 0 && 100 * full >= CROWDED_PERCENT * all().count();
        self.doors = [BTreeMap::new(), std::mem::take(&mut self.doors[0])];
    }

    fn hear_door(&mut self, call: CallId, response: Option<&Response>, io: &mut Io) {
        if matches!(response, Some(Response::Bulletins(_))) {
            return;
        }
        let Some((batch, door)) = self.greeting.remove(&call) else { return };
        match response {
            Some(Response::Placard(placard)) if let Says::Open(offer) = placard.body.says => {
                let part = offer.part(io.rng.random_range(0..GROUPS));
                let due = batch.round + u64::from(offer.answered_by().div_ceil(100));
                self.welcomed.push((call, BatchId { part, ..batch }, door, due));
                let doors = self.doors[0].entry(batch.cascade).or_default();
                doors.open += 1;
            }
            other => {
                if let Some(Response::Declined(Decline::Busy, _)) = other {
                    self.doors[0].entry(batch.cascade).or_default().full += 1;
                }
                io.hang_up(call);
            }
        }
    }

    pub fn shun(&mut self, mailbox: MailboxId) {
        self.shunned.insert(mailbox, self.round + SHUN_ROUNDS);
    }
}

fn visit(
    call: CallId,
    roster: &Roster,
    (batch, door): (&BatchId, Hop),
    request: &Request,
    io: &mut Io,
) {
    let relay = &roster.cascades[usize::from(batch.cascade)][door.index()];
    io.call(call, relay.endpoint.public(), codec::encode(request));
}

impl Loop {
    fn hang_up(&self, first: CallId, io: &mut Io) {
        (0..=self.visits).for_each(|visit| io.hang_up(CallId(first.0 + visit)));
    }

    fn is_answered_by(&self, Answered { returned, path, answer, .. }: &Answered) -> bool {
        let fits = |held| check_answered(&self.roster, held, (returned, path, answer)).is_ok();
        self.acceptance.as_ref().is_some_and(fits)
    }

    fn is_accepted_by(&self, new: &Acceptance) -> bool {
        new.receipt.body.batch == self.sent.batch
            && check_acceptance(&self.roster, self.sent.digest(0), new).is_ok()
    }
}
