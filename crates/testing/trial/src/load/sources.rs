//! A share of a run's phones, on the real client. The load is open-loop: slots and tips come when
//! the plan says, however the network fares. A real phone is a share of one, with nothing changed.
//! A share of the crowd also hosts its part of the [`Wakes`], and keeps the accounts of their packets.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Mutex};

use lanternwire_client::{
    self as client, Cohort, Ending, Event, PhoneId, Phones, Slot, State, ThreadId,
};
use lanternwire_machine::{Action, CallId, Duration, Input, Io, Machine, Steady};
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::packet::packet_len;
use lanternwire_protocol::{BatchId, Digest, Group, Receipt, Round, Schedule, Signed};
use rand::seq::IndexedRandom as _;

use super::deferred::Deferred;
use super::fetches::Fetches;
use super::real::Writer;
use super::sessions::Sessions;
use super::sleep::Sleep;
use super::slices::{Found, Slices};
use super::tries::Accounts;
use super::waits::Waits;
use super::wakes::{News, Wakes};
use super::writing::{self, Tips};
use crate::{Backlog, Message, MessageId, Node, Plan, Record, SLOW_ROUNDS, Showing, Stage};

/// A source writes no tip while this many messages, or this many bytes, wait in its phone.
const OUTBOX: usize = 4;
const OUTBOX_BYTES: usize = 12_000;

/// While the run settles, a phone that is owed a reply asks for it again after this many rounds.
const ASK_AGAIN_ROUNDS: u64 = 8;

/// After the load, a phone whose last payload went unanswered takes up to this many more slots.
const LAST_SLOTS: u64 = 2;

pub struct Sources {
    stage: Stage,
    node: Node,
    phones: Phones,
    accounts: Accounts,
    slices: Slices,
    /// The open tries that have been accounted for, since their slices are known to have failed.
    ended_early: BTreeSet<Digest>,
    /// Oldest round first.
    deferred: Deferred<(Round, BatchId), Audit>,
    waits: Waits,
    unanswered: Unanswered,
    part: Part,
    wakes: Option<Wakes>,
    threads: BTreeMap<(PhoneId, u32), ThreadId>,
    /// The number and length of each tip that is not yet stored whole.
    unstored: BTreeMap<client::MessageId, (u64, usize)>,
    /// The tips, by phone and number, whose replies may be on a mailbox and haven't been shown.
    owed: BTreeMap<(PhoneId, u64), ThreadId>,
    sessions: Sessions,
    asked: Option<Round>,
    report_at: Steady,
}

/// A packet to trace, with its receipt if its phone has gone to sleep.
type Audit = (Arc<Sent>, Option<Signed<Receipt>>);

/// The phones that stay awake after the load, so that their last slots' waits can be measured.
type Unanswered = Arc<Mutex<BTreeSet<PhoneId>>>;

enum Part {
    Crowd(Box<Tips>, Box<Fetches>),
    Real(Box<Writer>),
}

impl Sources {
    pub fn open(stage: Stage, node: Node, io: &mut Io) -> Result<Self, lanternwire_store::Error> {
        let (plan, network) = (&stage.cast.plan, stage.cast.network());
        let shipped = client::Config::new(network.clone());
        let (mut phones, part) = if plan.is_real_phone(node) {
            (Phones::open(shipped, io)?, Part::Real(Writer::new(plan, node).into()))
        } else {
            let config = client::Config {
                phones: own_phones(plan, node),
                insists: true,
                outbox: OUTBOX,
                threads: plan.scenario.network.newsrooms as usize,
                ..shipped
            };
            let draw = |rng: &mut _| {
                let Cohort { lane, phase } = Cohort::draw(rng);
                let lanes = plan.params.lanes.into();
                let own = own_lane(lane, lanes, (node.index, plan.phone_nodes), plan.spread());
                // The rest of the number stays random, for its group and for any greater width. It is
                // mixed, or a round's phones would all fall in two lanes of three.
                let rest = phase.wrapping_mul(0x9e37_79b1).rotate_left(16) / 2;
                let all = u32::from(Group::LANES);
                let within = own + lanes * (rest % all % (all / lanes));
                Cohort { lane: within + rest / all * all, phase }
            };
            let part =
                Part::Crowd(Box::new(Tips::new(plan)), Fetches::new(Sleep::new(plan, node)).into());
            (Phones::open_drawing(config, draw, io)?, part)
        };
        let unanswered = Unanswered::default();
        phones.set_awake(wakefulness(stage.clone(), node, unanswered.clone()));
        let has_wakes = plan.scenario.has_wakes() && !plan.is_real_phone(node);
        Ok(Self {
            wakes: has_wakes.then(|| Wakes::new(stage.clone(), node, own_phones(plan, node))),
            node,
            phones,
            accounts: Accounts::new(network.clone()),
            slices: Slices::default(),
            ended_early: BTreeSet::new(),
            deferred: Deferred::new(plan.params.round()),
            waits: Waits::new(
                plan.params.round(),
                match plan.scenario.has_wakes() {
                    true => plan.params.active_rounds(),
                    false => plan.params.slot_rounds,
                },
            ),
            unanswered,
            part,
            threads: BTreeMap::new(),
            unstored: BTreeMap::new(),
            owed: BTreeMap::new(),
            asked: None,
            sessions: Sessions::default(),
            report_at: Steady::default(),
            stage,
        })
    }

    fn write_due(&mut self, io: &mut Io) {
        let Stage { cast, cue, recorder, .. } = self.stage.clone();
        let (plan, Some(time)) = (&cast.plan, cue.time(io.now.wall)) else { return };
        while let Part::Crowd(tips, _) = &mut self.part
            && let Some(tip) = tips.due(plan, time.as_secs_f64())
        {
            if tip.source % plan.phone_nodes == self.node.index {
                self.write(tip.number, PhoneId(tip.source / plan.phone_nodes), tip.newsroom, io);
            }
        }
        if let Part::Real(writer) = &self.part
            && let Some(number) = writer.due().filter(|_| time < plan.duration())
            && self.phones.card(cast.mailbox(writer.newsroom)).is_ok()
            && self.write(number, PhoneId(0), writer.newsroom, io)
            && let Part::Real(writer) = &mut self.part
        {
            recorder.with(|record| writer.wrote(io.now.steady, record));
        }
    }

    /// Returns whether the phone took the tip.
    fn write(&mut self, number: u64, phone: PhoneId, newsroom: u32, io: &mut Io) -> bool {
        let Stage { cast, recorder, .. } = &self.stage;
        let first = client::MessageId { phone, thread: ThreadId(0), number: 0 };
        let waiting = self.unstored.range(first..).take_while(|(id, _)| id.phone == phone);
        let (count, bytes) = waiting.fold((0, 0), |sum, (_, (_, len))| (sum.0 + 1, sum.1 + len));
        if matches!(self.part, Part::Crowd(..)) && (count >= OUTBOX || bytes >= OUTBOX_BYTES) {
            recorder.with(|record| record.count("tips unwritten: outbox full", 1));
            return false;
        }
        let text = writing::text(&cast.plan, MessageId::Tip(number));
        let written = match self.threads.get(&(phone, newsroom)) {
            Some(thread) => self.phones.follow_up(phone, *thread, &text, io),
            None => self.phones.send_tip(phone, cast.mailbox(newsroom), &text, io),
        };
        recorder.with(|record| match &written {
            Ok(id) => {
                self.threads.insert((phone, newsroom), id.thread);
                self.unstored.insert(*id, (number, text.len()));
                record.note(MessageId::Tip(number), Message::written(&text, io));
            }
            Err(refused) => record.count(&format!("tips unwritten: {refused}"), 1),
        });
        written.is_ok()
    }

    /// Starts a real phone again from its disk and its mail, as after a sleep that no clock counted.
    fn wake(&mut self, io: &mut Io) {
        let Part::Real(writer) = &mut self.part else { return };
        if self.phones.in_flight() > 0 || !std::mem::take(&mut writer.is_sleepy) {
            return;
        }
        self.drive(io, |own, io| own.phones.hang_up(PhoneId(0), io));
        self.phones.save_outbox(io).expect("no fault falls on a phone's disk");
        let shipped = client::Config::new(self.stage.cast.network().clone());
        let mut woken = Phones::open(shipped, io).expect("no fault falls on a phone's disk");
        std::mem::swap(woken.mail(PhoneId(0)), self.phones.mail(PhoneId(0)));
        woken.set_awake(wakefulness(self.stage.clone(), self.node, self.unanswered.clone()));
        self.phones = woken;
    }

    /// Lets the phones act, and counts the connections and the packets that they send.
    fn drive<T>(&mut self, io: &mut Io, act: impl FnOnce(&mut Self, &mut Io) -> T) -> T {
        let (before, whole) = (io.actions.len(), packet_len(&self.stage.cast.plan.params, 0));
        let done = act(self, io);
        let is_upload =
            |one: &&_| matches!(one, Action::Call { bytes, .. } if bytes.len() >= whole);
        let uploads = io.actions[before..].iter().filter(is_upload).count() as u64;
        let calls =
            io.actions[before..].iter().filter(|one| self.sessions.opens(one)).count() as u64;
        if uploads + calls > 0 {
            self.stage.recorder.with(|record| {
                record.uploads += uploads;
                *record.calls.entry(self.round(io)).or_default() += calls;
            });
        }
        done
    }

    fn round(&self, io: &Io) -> Round {
        self.stage.cast.round_at(crate::millis(io.now.wall))
    }

    fn take_events(&mut self, io: &mut Io) {
        let events: Vec<_> = self.phones.events().collect();
        if !events.is_empty() {
            let recorder = self.stage.recorder.clone();
            recorder.with(|record| events.into_iter().for_each(|one| self.take(one, record, io)));
        }
        for news in self.wakes.as_mut().map(Wakes::take_news).unwrap_or_default() {
            self.stage.recorder.clone().with(|record| match news {
                News::Event(event) => self.note(event, record, io),
                News::Abandoned(sent, receipt) => self.abandon(sent, receipt, record, io),
            });
        }
    }

    /// A try that was late when its wake ended is traced. To trace the others too would fetch every
    /// batch's lists in every process.
    fn abandon(&mut self, sent: Arc<Sent>, receipt: Signed<Receipt>, record: &mut Record, io: &Io) {
        let at = self.round(io);
        if self.ended_early.remove(&sent.digest(0)) {
            return;
        }
        if at < sent.batch.round + SLOW_ROUNDS.ceil() as u64 {
            record.batches.entry((&sent.batch).into()).or_default().abandoned += 1;
        } else {
            self.accounts.abandoned(&sent, at, record);
            self.deferred.hold((sent.batch.round, sent.batch), (sent, Some(receipt)));
        }
    }

    fn trace(&mut self, sent: Arc<Sent>, io: &Io) {
        let batch = (sent.batch.round, sent.batch);
        if let Some((sent, _)) = self.deferred.offer(batch, (sent, None), io.now.steady) {
            self.phones.trace(sent);
        }
    }

    fn audit(&mut self, now: Steady) {
        for (sent, receipt) in self.deferred.due(now) {
            self.phones.trace_with(sent, receipt);
        }
    }

    /// What the statements leave open is traced in full.
    fn take_slices(&mut self, found: Found, io: &Io) {
        let at = self.round(io);
        for (sent, verdict) in found {
            let settle =
                |record: &mut Record| self.accounts.traced(sent, verdict.as_ref(), at, record);
            if let Some(sent) = self.stage.recorder.with(settle) {
                self.phones.trace(sent);
            }
        }
    }

    fn account_for(
        &mut self,
        sent: Arc<Sent>,
        ending: &Ending,
        at: Round,
        record: &mut Record,
        io: &mut Io,
    ) {
        // A phone's clock may be a little behind.
        let at = at.max(self.stage.cast.round_at(crate::millis(io.now.wall)));
        let Some(sent) = self.accounts.ended(sent, ending, at, record) else { return };
        let gateway = |roster: &lanternwire_protocol::Roster| {
            let seat = roster.seats.choose(io.rng)?;
            roster.sites_of(seat).choose(io.rng).cloned()
        };
        match (ending, self.phones.roster().and_then(gateway)) {
            (Ending::SliceFailed, Some(gateway)) => {
                self.slices.ask(sent, gateway, self.stage.cast.plan.params.rounds(2), io);
            }
            (Ending::Batch(_), _) => self.trace(sent, io),
            _ => self.phones.trace(sent),
        }
    }

    fn take(&mut self, event: Event, record: &mut Record, io: &mut Io) {
        match (&mut self.part, &event, self.phones.roster()) {
            (Part::Real(writer), ..) => {
                writer.see(&event, &self.stage.cast.plan, io.now.steady, record);
            }
            (Part::Crowd(_, fetches), Event::Offered(slot), Some(roster)) => {
                if let calls @ 1.. = fetches.at(*slot, roster, &self.phones, io) {
                    record.count("fetches for the crowd", calls);
                    *record.calls.entry(slot.round).or_default() += calls;
                }
            }
            _ => {}
        }
        let sleep = match &mut self.part {
            Part::Crowd(_, fetches) => &mut fetches.sleep,
            Part::Real(writer) => &mut writer.sleep,
        };
        if let Event::Confirmed { slot, .. } | Event::Unconfirmed(slot) = &event
            && sleep.falls()
        {
            self.phones.hang_up(slot.phone, io);
            io.actions.last().map(|ending| self.sessions.opens(ending));
        }
        self.note(event, record, io);
    }

    fn note(&mut self, event: Event, record: &mut Record, io: &mut Io) {
        match event {
            Event::Directory(roster) => self.accounts.learn(roster),
            Event::Offered(slot) => self.waits.offered(slot, io.now.steady, record),
            Event::Confirmed { slot, is_refused: true, .. } => self.waits.refused(slot, record),
            Event::Confirmed { slot, wait, by_ride, .. } => {
                self.waits.arrived((slot, by_ride), wait, io.now.steady, record);
            }
            Event::RideDue { slot, is_made } => self.waits.ride_due(slot, is_made),
            Event::Accepted { slot, sent, .. } => {
                self.waits.accepted(slot, (&sent.batch).into(), record);
                record.batches.entry((&sent.batch).into()).or_default().accepted += 1;
            }
            Event::SliceFailed(_, sent) => {
                if self.ended_early.insert(sent.digest(0)) {
                    self.account_for(sent, &Ending::SliceFailed, self.round(io), record, io);
                }
            }
            Event::Ended { slot, sent, ending, at } => {
                if matches!(ending, Ending::Answered) && sent.batch.round == slot.round {
                    self.waits.first_try_arrived(slot, record);
                }
                if self.ended_early.is_empty() || !self.ended_early.remove(&sent.digest(0)) {
                    self.account_for(sent, &ending, at, record, io);
                }
            }
            Event::Traced { sent, verdict, .. } => {
                let at = self.round(io);
                if let Some(sent) = self.accounts.traced(sent, verdict.as_ref(), at, record) {
                    self.phones.trace(sent);
                }
            }
            Event::Complained { finding: Some(_), .. } => record.count("complaints heard", 1),
            Event::Complained { finding: None, .. } => record.count("complaints unheard", 1),
            Event::Left(id) => self.left(id, record),
            Event::Message { id, state: State::Stored | State::Read } => {
                if let Some((number, _)) = self.unstored.remove(&id) {
                    record.note(MessageId::Tip(number), Message::stored(io));
                }
            }
            Event::Reply { phone, text, .. } => {
                if let MessageId::Reply(number) = record.show(Showing::new(io), &text) {
                    self.owed.remove(&(phone, number));
                }
            }
            Event::Unconfirmed(_) => {
                self.deferred.note_given_up(io.now.steady);
                record.count("packets given up", 1);
            }
            Event::Piece(..)
            | Event::Found(..)
            | Event::Carries(..)
            | Event::Message { .. }
            | Event::Overdue { .. } => {}
        }
    }

    fn left(&mut self, id: client::MessageId, record: &mut Record) {
        let Some((number, _)) = self.unstored.get(&id).copied() else { return };
        record.note(MessageId::Tip(number), Message { left: true, ..Message::default() });
        if self.asked.is_none() && writing::gets_reply(&self.stage.cast.plan, number) {
            self.owed.insert((id.phone, number), id.thread);
        }
    }

    /// Has the phones empty their outboxes and fetch their replies, without their usual delays.
    fn settle(&mut self, round: Round) {
        if self.asked.is_some_and(|last| round < last + ASK_AGAIN_ROUNDS) {
            return;
        }
        self.asked = Some(round);
        self.wakes.iter_mut().for_each(Wakes::ask_again);
        self.owed.iter().for_each(|((phone, _), thread)| self.phones.look(*phone, Some(*thread)));
        let writers = self.unstored.keys().map(|id| id.phone);
        let mut phones: BTreeSet<_> = writers.chain(self.owed.keys().map(|one| one.0)).collect();
        if self.phones.complaints() > 0 {
            let all = (0..own_phones(&self.stage.cast.plan, self.node)).map(PhoneId);
            phones.extend(all.filter(|phone| self.phones.is_busy(*phone)));
        }
        phones.into_iter().for_each(|phone| self.phones.hurry(phone));
    }

    /// Has the phones that the load left awake and unanswered go on, and returns how many they are.
    /// It begins in the load's last round, since a slot may come before the next round's first report.
    fn keep_awake(&self, round: Round) -> usize {
        let (Stage { cast, cue, .. }, mut phones) = (&self.stage, BTreeSet::new());
        let plan = &cast.plan;
        if let Some(Range { end, .. }) = cast.rounds_from(0.0, cue)
            && (end - 1..end + LAST_SLOTS * plan.params.slot_rounds).contains(&round)
        {
            let last = (plan.duration().saturating_sub(plan.params.round())).as_secs_f64();
            let awake = own_share(plan, self.node, plan.crowd_for(plan.scenario.rate_at(last)));
            phones = self.waits.unanswered(end);
            phones.retain(|phone| phone.0 < awake);
        }
        let count = phones.len();
        *self.unanswered.lock().expect("no holder panics") = phones;
        count
    }

    /// Its first report tells the conductor that it could begin.
    fn report(&mut self, round: Round, now: Steady) {
        let Stage { cast, cue, recorder, .. } = &self.stage;
        let is_ready = self.wakes.iter().all(Wakes::is_ready)
            && self.phones.roster().is_some_and(|roster| cast.unlisted(roster).next().is_none())
            && self.phones.card(cast.mailbox(0)).is_ok();
        if now < self.report_at || !is_ready && cue.zero().is_none() {
            return;
        }
        self.report_at = now + cast.plan.params.round() / 4;
        let (flying, waiting) =
            self.wakes.as_ref().map_or((0, 0), |it| (it.in_flight(), it.unsent()));
        let unsent =
            self.unstored.len() + self.phones.complaints() + self.keep_awake(round) + waiting;
        let flying = flying + self.phones.in_flight() + self.deferred.count();
        let backlog = Backlog {
            as_of: (round, now.0.as_millis() as u64),
            in_flight: (flying + self.slices.waiting()) as u64 + u64::from(!cue.is_closed()),
            unsent: unsent as u64 + u64::from(self.asked.is_none()),
        };
        recorder.with(|record| {
            self.waits.close(round, flying == 0, record);
            record.backlog.insert(self.node, backlog);
        });
    }
}

fn own_phones(plan: &Plan, node: Node) -> u32 {
    let traffic = &plan.scenario.traffic;
    if plan.scenario.has_wakes() {
        // Only those that stay awake. It takes two to make a crowd.
        return own_share(plan, node, plan.crowd_for(plan.scenario.peak_rate())).max(2);
    }
    own_share(plan, node, traffic.phones - traffic.real_phones)
}

/// How many of the crowd's first `count` phones belong to a node. Ranks are dealt out in turn.
fn own_share(plan: &Plan, node: Node, count: u32) -> u32 {
    if plan.is_real_phone(node) {
        return 1;
    }
    count.saturating_sub(node.index).div_ceil(plan.phone_nodes)
}

/// Turns a random number into a lane near a node's own, so that its phones share tables and
/// signature checks. Over all nodes, every lane is as likely as any other.
fn own_lane(random: u32, lanes: u32, (node, nodes): (u32, u32), spread: u32) -> u32 {
    let first = (node * lanes + random % lanes) / nodes;
    (first + random / lanes % spread.min(nodes)) % lanes
}

/// Under load, the phones of the lowest ranks are awake, as many as the rate needs. While the run
/// settles the unanswered are, and busy phones, but no more of those in a round than at the peak.
fn wakefulness(
    Stage { cast, cue, .. }: Stage,
    node: Node,
    unanswered: Unanswered,
) -> impl FnMut(Slot, bool) -> bool + Send {
    let mut extras = Extras::default();
    move |slot, busy| {
        let plan = &cast.plan;
        let Some(Range { start, end }) = cast.rounds_from(0.0, &cue) else { return false };
        let own = |rate| own_share(plan, node, plan.crowd_for(rate));
        let at_peak = || u64::from(own(plan.scenario.peak_rate())) / plan.params.slot_rounds;
        let seconds = plan.params.rounds((slot.round - start.0).0).as_secs_f64();
        let is_awake = match slot.round {
            early if early < start => false,
            loaded if loaded < end => slot.phone.0 < own(plan.scenario.rate_at(seconds)),
            round => busy && extras.take(round, at_peak().max(100)),
        };
        let is_unanswered = || unanswered.lock().expect("no holder panics").contains(&slot.phone);
        (is_awake || is_unanswered()) && !cue.is_closed()
    }
}

/// How many slots each recent round has given to busy phones. Those on slow paths call early, so
/// the slots of several rounds come in any order.
#[derive(Default)]
struct Extras(BTreeMap<Round, u64>);

impl Extras {
    fn take(&mut self, round: Round, most: u64) -> bool {
        self.0.retain(|other, _| *other + Schedule::DELIVERY_ROUNDS > round);
        let asked = self.0.entry(round).or_default();
        *asked += 1;
        *asked <= most
    }
}

impl Machine for Sources {
    fn handle(&mut self, input: Input, io: &mut Io) {
        let found = match input {
            Input::Reply { call, .. } | Input::Ended { call } if Wakes::owns(call) => {
                return self.drive(io, |own, io| {
                    _ = own.wakes.as_mut().map(|it| it.handle(call, input, io))
                });
            }
            Input::Reply { call, .. } | Input::Ended { call } if Fetches::owns(call) => return,
            Input::Reply { call, bytes } if Slices::owns(call) => self.slices.reply(call, &bytes),
            Input::Ended { call } if Slices::owns(call) => self.slices.reply(call, &[]),
            other => return self.drive(io, |own, io| own.phones.handle(other, io)),
        };
        self.take_slices(found, io);
    }

    fn arriving(&mut self, call: CallId, bytes: usize, io: &mut Io) {
        self.wakes.iter_mut().for_each(|wakes| wakes.arriving(call, bytes, io));
    }

    fn carried(&mut self, call: CallId, bytes: u64) {
        self.wakes.iter_mut().for_each(|wakes| wakes.carried(call, bytes));
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        let Stage { cast, cue, .. } = self.stage.clone();
        self.write_due(io);
        let round = self.round(io);
        let is_settling = cast.rounds_from(0.0, &cue).is_some_and(|loaded| round >= loaded.end);
        if is_settling {
            self.settle(round);
        }
        let wait = self.drive(io, |own, io| {
            let wait = own.phones.poll(io);
            own.wakes.as_mut().map_or(wait, |wakes| wakes.poll(io).min(wait))
        });
        self.take_events(io);
        self.audit(io.now.steady);
        if !is_settling {
            self.wake(io);
        }
        if let Part::Crowd(_, fetches) = &mut self.part {
            fetches.expire(io);
        }
        let expired = self.slices.expire(io);
        self.take_slices(expired, io);
        self.report(round, io.now.steady);
        wait.min(cast.plan.params.round() / 4)
    }

    fn status(&self) -> serde_json::Value {
        self.phones.status()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slots_of_interleaved_rounds_share_no_count() {
        let mut extras = Extras::default();
        let taken = (0..3000).filter(|slot| extras.take(Round(50 + slot % 3), 100));
        assert_eq!(taken.count(), 300);
    }

    #[test]
    fn nodes_that_keep_to_their_own_lanes_load_all_lanes_equally() {
        for (lanes, nodes) in [(60, 40), (60, 200), (6, 4), (7, 2), (1, 20), (6, 1)] {
            let mut load = vec![0; lanes as usize];
            for (node, random) in (0..nodes).flat_map(|n| (0..6 * lanes).map(move |r| (n, r))) {
                load[own_lane(random, lanes, (node, nodes), 3) as usize] += 1;
            }
            assert!(load.iter().all(|count| *count == 6 * nodes), "{load:?}");
        }
    }
}
