//! The witness's own loops: a few into every open cascade in every round, sent as a phone sends.
//!
//! They catch a cheat within rounds, and they give the witness nearly every batch's verdict before
//! anyone asks for it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lanternwire_caller::{Accepted, Caller, End, Plan, Rank, Report, Sender, TryId};
use lanternwire_follower::Follower;
use lanternwire_machine::{CallId, Disk, Duration, Io, NodeId, Rng, Steady};
use lanternwire_protocol::packet::{Damage, Route, Sent, build_all};
use lanternwire_protocol::wire::{Answered, Response};
use lanternwire_protocol::{
    BatchId, Digest, Group, HOPS, MailboxId, Network, Order, Receipt, Return, Roster, Round,
    Schedule, Signed, codec,
};
use rand::seq::{IndexedRandom as _, IteratorRandom as _};
use rand::{Rng as _, SeedableRng as _};

use crate::crowd::Crowd;
use crate::freight::transit_rounds;
use crate::listings::Listings;
use crate::outstanding::Outstanding;
use crate::service::{Service, Stage};
use crate::station::Station;
use crate::troubles::{Aim, Troubles};

/// The network is crowded once this percentage of cascades have turned loops away. A third of the
/// relays can make about 41 seem so.
const CROWDED_PERCENT: usize = 60;
/// The cascades that are sent to in one poll.
const CASCADES_A_POLL: usize = 8;
/// Loops leave together at most this often, since each time costs a sync.
const SENDS_A_ROUND: u32 = 16;
/// A loop that has not come back this many rounds after its own is asked about. A large batch gets
/// longer, or every witness would fetch the trail of every one.
const OVERDUE_ROUNDS: u64 = 3;
/// How long a mailbox that signed for a junk answer gets no loops. Each would cost a trail.
const SHUN_ROUNDS: u64 = 100;
/// So many failures in a row are a mailbox's own, and not one exit's.
const UNREACHED_LOOPS: u8 = 8;

pub struct Loops {
    /// Each try is named by the cascade that it is meant for, and that one's entry.
    caller: Caller<(Aim, NodeId)>,
    pub troubles: Troubles,
    pub service: Service,
    pub crowd: Crowd,
    round: Round,
    /// This round's cascades that are still to be sent to, the latest first.
    plan: Vec<Planned>,
    invited: Vec<(TryId, BatchId, Roster)>,
    /// When it may next build those.
    next_send: Steady,
    outstanding: Outstanding,
    /// The loops that an entry has signed for.
    flying: BTreeMap<TryId, Loop>,
    /// The entries that have turned a loop away in this round, and in the last.
    full: [BTreeSet<NodeId>; 2],
    pub is_crowded: bool,
    /// The largest batch that was seen to take a loop in this round, and in the last.
    largest: [u32; 2],
    shunned: BTreeMap<MailboxId, Round>,
    /// How many loops in a row have come back with that mailbox's slice failed.
    failures: BTreeMap<MailboxId, u8>,
    pub sent: u64,
    pub intact: u64,
    pub damaged: u64,
}

struct Planned {
    time: Duration,
    cascade: u16,
    /// Those whose own cascade it is.
    groups: Vec<Group>,
}

struct Loop {
    sent: Arc<Sent>,
    receipt: Signed<Receipt>,
    /// The round in which it is reported missing, until it has been.
    due: Option<Round>,
}

/// What a loop shows.
pub enum Sign {
    /// All five relays sealed its answer, so its batch went the whole way and back. With the
    /// loop's digest, and the loop itself if its slice failed.
    Returned(Box<(Signed<Receipt>, Signed<Return>)>, Digest, Option<Box<Sent>>),
    Damaged(Box<Sent>, Box<Answered>),
    /// The entry took it, and no answer has come.
    Missing(Box<Sent>, Box<Signed<Receipt>>),
    /// It was out when the witness last stopped, or its call ended before any receipt came.
    Stray(Box<Sent>),
}

impl Loops {
    pub fn new(network: Network, disk: &mut dyn Disk) -> Self {
        let (round, plan, invited, flying, full, largest, shunned) = Default::default();
        let (caller, is_crowded, [sent, intact, damaged]) = (Caller::new(network), false, [0; 3]);
        Self {
            caller,
            troubles: Troubles::default(),
            service: Service::default(),
            crowd: Crowd::default(),
            round,
            plan,
            invited,
            next_send: Steady::default(),
            outstanding: Outstanding::open(disk),
            flying,
            full,
            is_crowded,
            largest,
            shunned,
            failures: BTreeMap::new(),
            sent,
            intact,
            damaged,
        }
    }

    /// Sends what is due. Returns the time until more is, and what loops have shown. No cascade
    /// gets more than `most`.
    pub fn poll(
        &mut self,
        station: &Station,
        listings: &Listings,
        most: u16,
        io: &mut Io,
    ) -> (Duration, Vec<Sign>) {
        let follower = &station.follower;
        let (time, round) = (follower.clock().time(io.now), follower.round(io.now));
        let roster = follower.running(round);
        let mut signs = Vec::new();
        if round != self.round && follower.clock().is_settled(io.now) {
            self.begin_round(round, roster, io);
            signs = self.review(station, io);
        }
        for _ in 0..CASCADES_A_POLL {
            let Some(Planned { cascade, groups, .. }) = self.plan.pop_if(|one| one.time <= time)
            else {
                break;
            };
            let is_open = !listings.is_closed(roster.epoch, cascade, round);
            let Some([entry, ..]) = roster.cascades.get(usize::from(cascade)) else { continue };
            let ends = io.now.steady + follower.clock().until(round + 1, io.now);
            for _ in 0..self.wanted(roster).min(most) {
                let Some(&group) = groups.choose(io.rng) else { break };
                self.service.count(round, entry.id, Stage::Due);
                if !is_open {
                    continue;
                }
                let (roster, sure_path) = (roster.clone(), Duration::ZERO);
                let sender = Sender { number: 0, home: None, strays: false };
                let plan = Plan {
                    sender,
                    roster,
                    round,
                    ends,
                    group,
                    sure_path,
                    is_waking: false,
                    wants_bulletins: false,
                    ride: None,
                    further_seats: u8::MAX,
                    rank: Rank::First,
                    lot: io.rng.random(),
                };
                let aim = Aim { round, epoch: plan.roster.epoch, cascade };
                self.troubles.note_sent(aim);
                self.caller.begin((aim, entry.id), plan, io);
                self.sent += 1;
            }
        }
        self.caller.poll(io);
        let next_send = self.send(follower, io);
        signs.extend(self.take_reports());
        let planned = self.plan.last().map(|one| one.time.saturating_sub(time));
        let wakes = self.caller.wake().into_iter().chain(next_send);
        let waits = planned.into_iter().chain(wakes.map(|at| at - io.now.steady));
        (waits.min().unwrap_or(Duration::MAX), signs)
    }

    fn begin_round(&mut self, round: Round, roster: &Roster, io: &mut Io) {
        (self.round, self.largest) = (round, [0, self.largest[0]]);
        self.caller.checks.tidy(round);
        self.troubles.forget_old(round);
        self.shunned.retain(|_, until| *until > round);
        let full = self.full[0].union(&self.full[1]).count();
        self.is_crowded = full > 0 && 100 * full >= CROWDED_PERCENT * roster.cascades.len();
        self.full = [BTreeSet::new(), std::mem::take(&mut self.full[0])];
        self.service.begin_round(round, self.is_crowded);

        let (start, slots) = (roster.params.rounds(round.0), roster.params.schedule().slots());
        let planned = |cascade| Planned {
            time: start + io.rng.random_range(slots.clone()),
            cascade,
            groups: Vec::new(),
        };
        self.plan = (0..roster.cascades.len() as u16).map(planned).collect();
        if let Some(order) = Order::new(roster, round) {
            for group in order.groups() {
                self.plan[usize::from(order.own(group))].groups.push(group);
            }
        }
        self.plan.sort_unstable_by_key(|one| std::cmp::Reverse((one.time, one.cascade)));
    }

    /// The witnesses' loops together make up half of a batch, within bounds. In a small batch few
    /// are enough, since whatever is harmed there is likely to be a loop. One measure serves for
    /// all cascades, so that no entry can lower its own share.
    fn wanted(&self, roster: &Roster) -> u16 {
        // Each would take a phone's place.
        let largest = if self.is_crowded { 0 } else { self.largest[0].max(self.largest[1]) };
        roster.params.witness_loops_in(largest, roster.seats.len())
    }

    /// Uploads the loops that are ready, and has those built that gateways are waiting for. Says when
    /// it may build more, if any wait for that.
    fn send(&mut self, follower: &Follower, io: &mut Io) -> Option<Steady> {
        for (id, sent) in self.outstanding.prepared()? {
            self.caller.upload(id, sent, io);
        }
        if self.invited.is_empty() || io.now.steady < self.next_send {
            return self.invited.first().map(|_| self.next_send);
        }
        self.next_send = io.now.steady + follower.network().round() / SENDS_A_ROUND;
        let (mut ways, mut leaving) = (Vec::new(), Vec::new());
        for (id, batch, roster) in std::mem::take(&mut self.invited) {
            let period = roster.params.key_period(batch.round);
            let open = roster.mailbox_ids().filter(|mailbox| !self.shunned.contains_key(mailbox));
            let keyed = open.filter_map(|id| Some((id, follower.keys().key(id, period)?)));
            match keyed.choose(io.rng) {
                Some((mailbox, key)) => {
                    ways.push((roster.clone(), batch, mailbox, *key));
                    leaving.push(id);
                }
                None => self.caller.end(id, io),
            }
        }
        let (params, mut rng) = (follower.newest().settings(), Rng::from_rng(io.rng));
        let build = move || {
            let routes = ways.iter().map(|(roster, batch, mailbox, key)| {
                (Route::whole(roster, *batch, *mailbox, key), &[][..])
            });
            build_all(&params, &Vec::from_iter(routes), &mut rng)
        };
        self.outstanding.prepare(leaving, build, io);
        None
    }

    /// Once a round: names what is overdue, and gives up on what is past hope.
    fn review(&mut self, station: &Station, io: &mut Io) -> Vec<Sign> {
        let can_be_asked_about = |batch: &BatchId| !station.awaits_relays_of(batch);
        let strays = self.outstanding.review(self.round, can_be_asked_about, io).into_iter();
        let mut signs = Vec::from_iter(strays.map(Box::new).map(Sign::Stray));
        for (id, one) in &mut self.flying {
            let BatchId { round, epoch, cascade, .. } = one.sent.batch;
            if round + 1 < self.round {
                self.troubles.note_trouble(Aim { round, epoch, cascade }, *id);
            }
            if one.due.take_if(|due| *due <= self.round).is_some() {
                signs.push(Sign::Missing(
                    Box::new(Sent::clone(&one.sent)),
                    Box::new(one.receipt.clone()),
                ));
            }
            if self.round > one.sent.batch.round + Schedule::DELIVERY_ROUNDS {
                self.caller.end(*id, io);
            }
        }
        signs
    }

    /// Takes one response to a call, or `None` when the call has ended.
    pub fn reply(&mut self, call: CallId, bytes: Option<&[u8]>, io: &mut Io) -> Vec<Sign> {
        // What doesn't decode counts as a response that nobody was waiting for.
        self.caller.reply(call, bytes.map(|one| codec::decode(one).unwrap_or(Response::Done)), io);
        self.take_reports()
    }

    fn take_reports(&mut self) -> Vec<Sign> {
        let mut signs = Vec::new();
        while let Some((id, (aim, entry), report)) = self.caller.report() {
            if let Report::Stopped
            | Report::Over(End::Lost | End::Full | End::Crowded | End::Unheard) = report
            {
                self.troubles.note_trouble(aim, id);
            }
            if let Report::Over(end) = &report {
                self.invited.retain(|(invited, ..)| *invited != id);
                let has_strayed = !matches!(end, End::Full) && !self.flying.contains_key(&id);
                self.outstanding.end(id, has_strayed);
            }
            match report {
                Report::Invited(batch, roster, _) => self.invited.push((id, batch, roster)),
                Report::Accepted(Accepted { sent, roster, receipt }, _) => {
                    let (receipt, params) = (receipt.signed.clone(), &roster.params);
                    let packets = receipt.body.input.count;
                    let slack = u64::from(transit_rounds(params, packets));
                    let due = Some(sent.batch.round + OVERDUE_ROUNDS + slack);
                    self.service.count(sent.batch.round, entry, Stage::Accepted);
                    self.largest[0] = self.largest[0].max(packets);
                    if sent.batch.cascade == aim.cascade {
                        self.crowd.note(&receipt.body, self.wanted(&roster), &roster);
                    }
                    self.flying.insert(id, Loop { sent, receipt, due });
                }
                Report::Over(End::Full | End::Crowded | End::Unheard) => {
                    _ = self.full[0].insert(entry)
                }
                Report::Over(end) => {
                    let Some(Loop { sent, receipt, .. }) = self.flying.remove(&id) else {
                        continue;
                    };
                    match end {
                        End::Answered(..) => {
                            self.service.count(sent.batch.round, entry, Stage::Answered)
                        }
                        End::Failed(..) => self.service.excuse(sent.batch, entry),
                        _ => {}
                    }
                    let sent = Box::new(Sent::clone(&sent));
                    signs.extend(match end {
                        End::Answered(_, answered) => Some(self.open(sent, receipt, answered)),
                        End::Failed(..) => Some(Sign::Missing(sent, Box::new(receipt))),
                        End::Lost | End::Full | End::Crowded | End::Unheard | End::Left(_) => None,
                    });
                }
                Report::Stopped
                | Report::Taken
                | Report::PutOff
                | Report::Further
                | Report::Path(_)
                | Report::Status(..)
                | Report::Signed(_)
                | Report::Overdue(..) => {}
            }
        }
        signs
    }

    fn open(&mut self, sent: Box<Sent>, receipt: Signed<Receipt>, answered: Box<Answered>) -> Sign {
        let failed = answered.returned.body.failed.contains(&sent.mailbox);
        let failures = self.failures.entry(sent.mailbox).or_default();
        *failures = if failed { failures.saturating_add(1) } else { 0 };
        match sent.open(&answered.answer, &answered.returned.body.failed) {
            Ok(_) => self.intact += 1,
            Err(Damage { layer: HOPS }) if failed => {}
            Err(_) => {
                self.damaged += 1;
                return Sign::Damaged(sent, answered);
            }
        }
        Sign::Returned(
            Box::new((receipt, answered.returned)),
            sent.digest(0),
            failed.then_some(sent),
        )
    }

    pub fn reach(&self, mailbox: MailboxId) -> bool {
        self.failures.get(&mailbox).is_none_or(|failures| *failures < UNREACHED_LOOPS)
    }

    pub fn shun(&mut self, mailbox: MailboxId) {
        self.shunned.insert(mailbox, self.round + SHUN_ROUNDS);
    }
}
