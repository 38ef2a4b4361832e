//! Phones that wake cold, run for a short time, and are stopped.
//!
//! Each wake is a client of its own, so nothing that one phone learns can reach another. The lab
//! starts and stops it, and knows nothing of when it sends. Wakes come when the plan says, however
//! the network fares. A phone that is left with a tip, a reply to fetch or a complaint keeps its
//! files. It takes a later wake once it has slept, or else finishes while the run settles.

mod alarms;
mod flash;
mod past;
mod process;
mod source;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use lanternwire_client::{Config, Event, Mail, Pace, PhoneId, Phones, TryId};
use lanternwire_machine::{CallId, Duration, Input, Io, Machine as _, Steady, Timers, Wall};
use lanternwire_protocol::packet::{self, Draft, Sent};
use lanternwire_protocol::{Receipt, Signed};

use self::alarms::{Alarm, Alarms};
use self::flash::Flash;
use self::past::Past;
use self::process::Process;
use self::source::Source;
use crate::{Node, Record, Stage, Woken};

/// The only phone of each client.
const ALONE: PhoneId = PhoneId(0);

pub struct Wakes {
    stage: Stage,
    node: Node,
    /// In events, a process's phone has this id plus its number.
    first_phone: u32,
    started: u32,
    alarms: Alarms,
    past: Past,
    awake: BTreeMap<u32, Box<Wake>>,
    /// When to poll each, and those that have had an input since they were.
    timers: Timers<u32>,
    stirred: BTreeSet<u32>,
    /// By when each may wake again, and the number of its last process.
    asleep: BTreeMap<(Wall, u32), Sleeper>,
    /// What each wake's connections have carried. A driver tells of one only as it closes.
    bytes: BTreeMap<u32, u64>,
    /// The wakes that have ended, with the time by which it will have.
    ended: VecDeque<(Steady, u32)>,
    /// The sleepers that have been woken since the load.
    roused: u64,
    news: Vec<News>,
    /// This poll's packets, each with its process's number.
    drafts: Vec<((u32, TryId), Draft)>,
}

/// What became of the packets.
pub enum News {
    Event(Event),
    /// An accepted try that was not over when its wake was.
    Abandoned(Arc<Sent>, Signed<Receipt>),
}

struct Wake {
    process: Process,
    /// `None` while the run settles, when it stays awake until it has finished.
    term: Option<Term>,
    source: Option<Source>,
    tries: Vec<(Arc<Sent>, Signed<Receipt>)>,
    polls_at: Steady,
}

/// A wake of the load.
struct Term {
    /// In which it began, from time 0.
    second: u64,
    ends: Wall,
    next_sleep: Duration,
    is_offered: bool,
    is_accepted: bool,
    is_confirmed: bool,
    /// Its tip is short, has had no wake before, and is not yet stored.
    has_fresh_tip: bool,
}

struct Sleeper {
    flash: Flash,
    mail: Mail,
    source: Option<Source>,
}

impl Wakes {
    pub fn new(stage: Stage, node: Node, first_phone: u32) -> Self {
        let alarms = Alarms::new(&stage.cast.plan, node);
        let (past, awake, timers, stirred, asleep, bytes, ended, news, drafts) = Default::default();
        let (started, roused) = (0, 0);
        Self {
            stage,
            node,
            first_phone,
            started,
            alarms,
            past,
            awake,
            timers,
            stirred,
            asleep,
            bytes,
            ended,
            roused,
            news,
            drafts,
        }
    }

    pub fn owns(call: CallId) -> bool {
        process::owner(call).is_some()
    }

    /// Whether it knows what a phone that has slept would hold.
    pub fn is_ready(&self) -> bool {
        self.past.is_known()
    }

    pub fn handle(&mut self, call: CallId, input: Input, io: &mut Io) {
        self.stirred.extend(process::owner(call));
        if let Some(process) = self.process(call, io.now.wall) {
            process.handle(input, io);
        }
    }

    pub fn arriving(&mut self, call: CallId, bytes: usize, io: &mut Io) {
        if let Some(process) = self.process(call, io.now.wall) {
            process.arriving(call, bytes, io);
        }
    }

    pub fn carried(&mut self, call: CallId, bytes: u64) {
        if let Some(sum) = process::owner(call).and_then(|number| self.bytes.get_mut(&number)) {
            *sum += bytes;
        }
    }

    /// One whose time is up hears nothing more, though a busy host may not have stopped it yet.
    fn process(&mut self, call: CallId, now: Wall) -> Option<&mut Process> {
        let number = process::owner(call)?;
        match self.awake.get_mut(&number) {
            Some(wake) if wake.term.as_ref().is_some_and(|term| term.ends <= now) => None,
            Some(wake) => Some(&mut wake.process),
            None => self.past.scout(number),
        }
    }

    pub fn take_news(&mut self) -> Vec<News> {
        std::mem::take(&mut self.news)
    }

    /// Slots that are not over, and wakes that are not yet on record.
    pub fn in_flight(&self) -> usize {
        self.bytes.len()
            + self.awake.values().map(|one| one.process.phone.in_flight()).sum::<usize>()
    }

    /// Tips that are not stored, complaints that have not been heard, and phones that may yet be
    /// woken for either.
    pub fn unsent(&self) -> usize {
        let unsent = |wake: &Wake| wake.unsent() + usize::from(wake.term.is_some());
        self.asleep.len() + self.awake.values().map(|wake| unsent(wake)).sum::<usize>()
    }

    /// Has each phone that is awake after the load look for its reply.
    pub fn ask_again(&mut self) {
        self.awake.values_mut().filter(|wake| wake.term.is_none()).for_each(|wake| wake.hurry());
    }

    pub fn poll(&mut self, io: &mut Io) -> Duration {
        lanternwire_client::share_equal_copies();
        let (Stage { cast, cue, recorder, .. }, now) = (self.stage.clone(), io.now);
        let (plan, time) = (&cast.plan, cue.time(now.wall));
        let least_sleep = Duration::from_secs_f64(plan.scenario.traffic.asleep_s[0]);
        if !self.past.is_scouting() && time.is_none_or(|time| time + least_sleep < plan.duration())
        {
            let number = self.next_number();
            self.past.send_scout(number, &cast, io);
        }
        let mut wait = self.past.poll(&cast, io);
        if let Some(time) = time {
            while let Some(alarm) = self.alarms.due(plan, time) {
                let began = Wall(now.wall.0 - (time - alarm.at));
                recorder.with(|record| self.begin(alarm, began, record, io));
            }
            wait = wait.min(self.alarms.next(plan).map_or(Duration::MAX, |at| at - time));
            self.rouse(time.saturating_sub(plan.duration()), io);
        }
        while let Some(number) = self.timers.pop(now.steady) {
            let wake = self.awake.get(&number).filter(|wake| wake.polls_at <= now.steady);
            self.stirred.extend(wake.map(|_| number));
        }
        std::mem::take(&mut self.stirred).into_iter().for_each(|number| self.turn(number, io));
        self.upload_drafts(io);
        while let Some((_, number)) = self.ended.pop_front_if(|(at, _)| *at <= now.steady) {
            let bytes = self.bytes.remove(&number).unwrap_or(0).try_into().unwrap_or(u32::MAX);
            recorder.with(|record| record.wake_bytes.add(bytes));
        }
        wait.min(self.timers.wake().map_or(Duration::MAX, |at| at - now.steady))
    }

    /// Sealed side by side, a packet costs a quarter of what it does alone, and has the same bytes.
    fn upload_drafts(&mut self, io: &mut Io) {
        while !self.drafts.is_empty() {
            let (owners, drafts): (Vec<_>, Vec<_>) = self.drafts.drain(..).unzip();
            for ((number, id), sent) in owners.into_iter().zip(packet::seal_all(drafts)) {
                let Some(wake) = self.awake.get_mut(&number) else { continue };
                wake.process.run(io, |phone, io| phone.upload(id, sent, io));
                self.turn(number, io);
            }
        }
    }

    fn next_number(&mut self) -> u32 {
        self.started += 1;
        self.started
    }

    /// A host that is behind shortens the wake, and doesn't move it.
    fn begin(&mut self, alarm: Alarm, began: Wall, record: &mut Record, io: &mut Io) {
        let Alarm { at, asleep, key_lot, tip, next_sleep } = alarm;
        let cast = self.stage.cast.clone();
        let is_free = asleep.is_some() && tip.is_none();
        let rested = self.asleep.first_entry().filter(|first| is_free && first.key().0 <= began);
        let (number, mut wake) = match rested.map(|first| first.remove()) {
            Some(sleeper) => self.resume(sleeper, io),
            None => {
                let flash = asleep.map(|time| self.past.after(time, began, key_lot, &cast.plan));
                self.start(flash.unwrap_or_default(), tip.is_some(), io)
            }
        };
        if let Some(newsroom) = tip {
            let tip = (u64::from(self.node.index + 1) << u32::BITS | u64::from(number), newsroom);
            let write = |phone: &mut _, io: &mut Io| Source::write(tip, phone, &cast, record, io);
            wake.source = wake.process.run(io, write);
        }
        let has_fresh_tip = tip.is_some() && wake.source.as_ref().is_some_and(|it| it.is_short);
        let woken = Woken { wakes: 1, tips: has_fresh_tip.into(), ..Woken::default() };
        record.wakes.entry(at.as_secs()).or_default().merge(woken);
        let ends = Wall(began.0 + Duration::from_secs_f64(cast.plan.scenario.traffic.wake_s));
        let until = Some(io.now.steady + ends.0.saturating_sub(io.now.wall.0));
        wake.process.phone.set_pace(Pace::Active { until }, io.now);
        wake.term = Some(Term {
            second: at.as_secs(),
            ends,
            next_sleep,
            is_offered: false,
            is_accepted: false,
            is_confirmed: false,
            has_fresh_tip,
        });
        self.bytes.insert(number, 0);
        self.awake.insert(number, wake.into());
    }

    /// A phone with no tip makes each blank as it leaves, which looks the same on the wire and
    /// spares a megabyte.
    fn start(&mut self, flash: Flash, has_outbox_file: bool, io: &mut Io) -> (u32, Wake) {
        let (number, shipped) =
            (self.next_number(), Config::new(self.stage.cast.network().clone()));
        let config = Config { has_outbox_file, insists: true, ..shipped };
        let mut process = Process::start(number, config, flash, io);
        process.phone.take_drafts();
        self.stirred.insert(number);
        let (term, source, tries, polls_at) = Default::default();
        (number, Wake { process, term, source, tries, polls_at })
    }

    fn resume(&mut self, Sleeper { flash, mail, source }: Sleeper, io: &mut Io) -> (u32, Wake) {
        let (number, mut wake) = self.start(flash, source.is_some(), io);
        *wake.process.phone.mail(ALONE) = mail;
        wake.process.run(io, |phone, io| phone.resume(ALONE, io));
        (number, Wake { source, ..wake })
    }

    /// Wakes the sleepers after the load, no faster than phones woke before any spike.
    fn rouse(&mut self, settling: Duration, io: &mut Io) {
        let Stage { cast, cue, .. } = self.stage.clone();
        let rate = cast.plan.scenario.traffic.wakes_per_s / f64::from(cast.plan.phone_nodes);
        while (self.roused as f64) < settling.as_secs_f64() * rate.max(1.0)
            && !cue.is_closed()
            && let Some((_, sleeper)) = self.asleep.pop_first()
        {
            let ((number, mut wake), cue) = (self.resume(sleeper, io), cue.clone());
            wake.process.phone.set_awake(move |_, is_busy| is_busy && !cue.is_closed());
            wake.hurry();
            self.awake.insert(number, wake.into());
            self.roused += 1;
        }
    }

    /// Polls one phone, or stops it if its time is up.
    fn turn(&mut self, number: u32, io: &mut Io) {
        let Some(wake) = self.awake.get_mut(&number) else { return };
        let left = wake.term.as_ref().map(|term| term.ends.0.saturating_sub(io.now.wall.0));
        let is_up = left == Some(Duration::ZERO);
        let wait = if is_up { Duration::ZERO } else { wake.process.run(io, Phones::poll) };
        let drafts = wake.process.phone.take_drafts().into_iter();
        self.drafts.extend(drafts.map(|(id, draft)| ((number, id), draft)));
        let phone = PhoneId(self.first_phone + number);
        for event in Vec::from_iter(wake.process.phone.events()) {
            let event = self.stage.recorder.with(|record| wake.see(event, record, io));
            self.news.extend(event.and_then(|event| about_packets(event, phone)).map(News::Event));
        }
        if is_up || left.is_none() && wake.is_done() && wake.process.phone.in_flight() == 0 {
            return self.stop(number, io);
        }
        let polls_at = io.now.steady + wait.min(left.unwrap_or(wait));
        if wake.polls_at <= io.now.steady || polls_at < wake.polls_at {
            wake.polls_at = polls_at;
            self.timers.set(polls_at, number);
        }
    }

    fn stop(&mut self, number: u32, io: &mut Io) {
        let Some(mut wake) = self.awake.remove(&number) else { return };
        let (is_done, mail) = (wake.is_done(), std::mem::take(wake.process.phone.mail(ALONE)));
        let Wake { process, term, source, tries, .. } = *wake;
        self.news.extend(tries.into_iter().map(|(sent, receipt)| News::Abandoned(sent, receipt)));
        let flash = process.stop(io);
        let Some(Term { ends, next_sleep, .. }) = term else { return };
        self.ended.push_back((io.now.steady + self.stage.cast.plan.params.round(), number));
        if !is_done {
            self.asleep
                .insert((Wall(ends.0 + next_sleep), number), Sleeper { flash, mail, source });
        }
    }
}

impl Wake {
    fn unsent(&self) -> usize {
        let is_unstored = self.source.as_ref().is_some_and(|source| !source.is_stored);
        usize::from(is_unstored) + self.process.phone.complaints()
    }

    fn is_done(&self) -> bool {
        self.unsent() == 0 && !self.source.as_ref().is_some_and(Source::is_owed)
    }

    fn hurry(&mut self) {
        if let Some(source) = self.source.as_ref().filter(|source| source.is_owed()) {
            self.process.phone.look(ALONE, Some(source.thread));
        }
        self.process.phone.hurry(ALONE);
    }

    /// Gives the event back, unless it is about a try of an earlier wake.
    fn see(&mut self, event: Event, record: &mut Record, io: &mut Io) -> Option<Event> {
        if let Some(source) = &mut self.source {
            source.see(&event, self.term.is_none(), record, io);
        }
        if let Some(term) = &mut self.term {
            let first =
                |is_now: bool, was: &mut bool| (is_now && !std::mem::replace(was, true)).into();
            let is_confirmed = matches!(event, Event::Confirmed { is_refused: false, .. });
            let is_stored = self.source.as_ref().is_some_and(|source| source.is_stored)
                && std::mem::take(&mut term.has_fresh_tip);
            record.wakes.entry(term.second).or_default().merge(Woken {
                offered: first(matches!(event, Event::Offered(_)), &mut term.is_offered),
                accepted: first(matches!(event, Event::Accepted { .. }), &mut term.is_accepted),
                confirmed: first(is_confirmed, &mut term.is_confirmed),
                stored: is_stored.into(),
                ..Woken::default()
            });
        }
        match &event {
            Event::Accepted { sent, acceptance, .. } => {
                self.tries.push((sent.clone(), acceptance.receipt.clone()));
            }
            Event::Ended { sent, .. } => {
                let place =
                    self.tries.iter().position(|(own, _)| own.digest(0) == sent.digest(0))?;
                self.tries.swap_remove(place);
            }
            _ => {}
        }
        Some(event)
    }
}

/// An event that the packets' accounts need, as one of this phone's.
fn about_packets(mut event: Event, phone: PhoneId) -> Option<Event> {
    match &mut event {
        Event::Offered(slot)
        | Event::RideDue { slot, .. }
        | Event::Accepted { slot, .. }
        | Event::SliceFailed(slot, _)
        | Event::Ended { slot, .. }
        | Event::Confirmed { slot, .. }
        | Event::Unconfirmed(slot) => slot.phone = phone,
        Event::Directory(_) | Event::Complained { .. } => {}
        Event::Piece(..)
        | Event::Found(..)
        | Event::Carries(..)
        | Event::Left(_)
        | Event::Overdue { .. }
        | Event::Traced { .. }
        | Event::Message { .. }
        | Event::Reply { .. } => return None,
    }
    Some(event)
}
