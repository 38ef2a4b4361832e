//! One phone's app, and what its owner has been told.

use std::collections::BTreeSet;

use lanternwire_machine::WatchedDisk;
use lanternwire_message::Body;

use super::days::{Fault, LAST_DAY, Step, draw};
use super::seizure::proves_a_tip;
use super::{ERA, *};
use crate::hosted::Hosted;

/// The rounds in which all that a phone holds must have left.
const PATIENCE: u64 = 16 * ERA;

/// Those after which a desk's reply is surely in the table.
const POSTING: u64 = 30;

struct App(Hosted, Option<Fault>);

pub struct Owner {
    app: Handle<App>,
    rng: Rng,
    steps: VecDeque<Step>,
    /// When the present step began, and when the vault was last opened.
    began: u64,
    unlocked: u64,
    is_online: bool,
    is_last_day: bool,
    written: Vec<Written>,
    /// The conversations whose deletion was confirmed.
    deleted: BTreeSet<ThreadId>,
    call: Option<(Call, mpsc::Receiver<Option<String>>)>,
    /// The slots and pieces that the phone had counted when a short run began.
    run: Option<(u64, u16)>,
    pub slots: u64,
    pub pieces: u64,
    /// The complete looks that had a reply to find.
    pub looks: u64,
}

#[derive(Clone, Copy)]
enum Call {
    Write,
    Delete(ThreadId),
}

#[derive(Debug, Default)]
struct Written {
    text: String,
    thread: ThreadId,
    at: u64,
    is_confirmed: bool,
    /// Until when its desk keeps the key, unless the owner was told that it waits for an unlock.
    leaves_until: Option<Duration>,
    /// The phone has had a network while it had this message.
    may_have_left: bool,
    is_regretted: bool,
    is_gone: bool,
    was_stored: bool,
    has_miscarried: bool,
}

impl App {
    fn lend<T>(&mut self, io: &mut Io, work: impl FnOnce(&mut Hosted, &mut Io) -> T) -> T {
        let disk = &mut WatchedDisk::new(io.disk, |name, _| match &mut self.1 {
            Some((0, files)) if files.iter().any(|file| name.starts_with(file)) => {
                Err(std::io::ErrorKind::Other.into())
            }
            fault => {
                fault.iter_mut().for_each(|(left, _)| *left = left.saturating_sub(1));
                Ok(())
            }
        });
        work(&mut self.0, &mut Io { now: io.now, disk, rng: io.rng, actions: io.actions })
    }
}

impl Machine for App {
    fn handle(&mut self, input: Input, io: &mut Io) {
        self.lend(io, |app, io| app.handle(input, io));
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        self.lend(io, Hosted::poll).min(Duration::from_secs(86_400))
    }

    fn status(&self) -> serde_json::Value {
        self.0.status()
    }
}

impl Owner {
    /// Its phone begins as a copy of the rig's.
    pub fn new(rig: &mut Rig, rng: &mut Rng) -> Self {
        let network = rig.coalition.network.clone();
        let app = rig.world.add(Place::default(), move |io| {
            Handset::open(network.clone(), io).map(|it| App(Hosted::new(it, false, None), None))
        });
        rig.world.kill(app);
        *rig.world.disk(app) = rig.world.disk(rig.phone).clone();
        rig.world.disk(app).remove("cohorts").unwrap();
        Self {
            app,
            rng: Rng::from_rng(rng),
            steps: VecDeque::new(),
            began: 0,
            unlocked: 0,
            is_online: false,
            is_last_day: false,
            written: Vec::new(),
            deleted: BTreeSet::new(),
            call: None,
            run: None,
            slots: 0,
            pieces: 0,
            looks: 0,
        }
    }

    /// Takes the steps of this round. Returns false once its last day is over.
    pub fn act(&mut self, rig: &mut Rig, record: &Record, now: u64, goes_on: bool) -> bool {
        loop {
            self.glance(rig, record, now);
            assert!(!proves_a_tip(rig.world.disk(self.app)), "its outbox proves a tip");
            if self.steps.is_empty() && !self.is_last_day {
                self.steps = if goes_on { draw(&mut self.rng) } else { LAST_DAY.into() }.into();
                self.is_last_day = !goes_on;
            }
            let Some(&step) = self.steps.front() else { return false };
            let is_woken = !goes_on && !self.is_last_day && self.steps.len() == 1;
            if !is_woken && !self.take(step, rig, record, now) {
                return true;
            }
            println!("{:?} at {now}: {step:?}", self.app.0);
            (self.began, _) = (now, self.steps.pop_front());
        }
    }

    fn with<T>(&self, rig: &mut Rig, work: impl FnOnce(&mut Hosted, &mut Io) -> T) -> Option<T> {
        rig.world.with(self.app, |app, io| app.lend(io, work))
    }

    fn phone<'a>(&self, rig: &'a Rig) -> Option<&'a Handset> {
        Some(&rig.world.get(self.app)?.0.phone)
    }

    /// Starts the process if need be, and gives it the network that there is.
    fn wake(&mut self, rig: &mut Rig, is_resumed: bool) {
        if !rig.world.is_up(self.app) {
            rig.world.start(self.app).unwrap();
            self.with(rig, |app, io| app.change_network(self.is_online, io));
        }
        self.with(rig, |app, _| app.is_resumed = is_resumed);
    }

    /// Returns whether the step is over.
    fn take(&mut self, step: Step, rig: &mut Rig, record: &Record, now: u64) -> bool {
        let counts = |phone: &Handset| (phone.slots, phone.phones.pieces_tried());
        match step {
            Step::Wait(rounds) if now < self.began + rounds => return false,
            Step::Wait(_) => {
                if let Some((before, after)) = self.run.take().zip(self.phone(rig).map(counts)) {
                    self.slots += after.0 - before.0;
                    self.pieces += u64::from(after.1.wrapping_sub(before.1));
                }
            }
            Step::Network(is_online) => {
                self.is_online = is_online;
                self.with(rig, |app, io| app.change_network(is_online, io));
            }
            Step::Unlock => {
                self.wake(rig, true);
                self.unlocked = now;
                self.with(rig, |app, io| {
                    app.phone.unlock(Key::quick(app.phone.salt()), io).unwrap()
                });
            }
            Step::Write { has_picture } => _ = self.write(has_picture, rig, now),
            Step::Delete => _ = self.delete(rig),
            Step::Confirm => return self.confirm(),
            Step::Look => _ = self.with(rig, |app, _| app.phone.check_now()),
            Step::Leave => {
                let saved = self.with(rig, |app, io| {
                    app.is_resumed = false;
                    app.phone.lock(io).and_then(|()| app.phone.save(io))
                });
                if let (Some(saved), Some(App(_, None))) = (saved, rig.world.get(self.app)) {
                    saved.expect("a disk that is only full takes every change");
                }
            }
            Step::Kill => rig.world.kill(self.app),
            Step::Cut(steps) => rig.world.crash_after(self.app, steps),
            Step::Full(is_full) => rig.world.disk(self.app).set_full(is_full),
            Step::Fail(fault) => _ = rig.world.with(self.app, |app, _| app.1 = fault),
            Step::Run => {
                self.wake(rig, false);
                let time = rig.params.rounds(rig.params.slot_rounds + 3);
                self.run = self.phone(rig).map(counts);
                self.with(rig, |app, io| app.run_for(time, io));
            }
            Step::Drain => {
                let owed = self.written.iter().find(|one| {
                    let is_owed = one.at >= self.unlocked && one.is_confirmed && !one.is_regretted;
                    let can_leave = one.leaves_until > Some(rig.world.elapsed());
                    is_owed && can_leave && !record.shown.contains_key(&one.text)
                });
                let is_over = owed.is_none();
                let pieces = self.written.iter().filter(|one| !one.is_gone && !one.has_miscarried);
                let most = 2 * ERA + 3 * ERA / 2 * pieces.count() as u64;
                assert!(is_over || now < self.began + most, "it needs an unlock: {owed:?}");
                self.wake(rig, !is_over);
                return is_over;
            }
            Step::Settle => {
                assert!(now < self.began + PATIENCE, "a message is on its way for ever");
                let threads = self.phone(rig).and_then(|phone| phone.threads().ok());
                if threads.is_none() {
                    self.take(Step::Unlock, rig, record, now);
                }
                return threads.is_some_and(|all| all.iter().all(|one| one.leaving() == 0));
            }
        }
        true
    }

    fn write(&mut self, has_picture: bool, rig: &mut Rig, now: u64) -> Option<()> {
        let text = format!("message {} of {:?}", self.written.len(), self.app.0);
        let body = match has_picture {
            true => Body::with_picture(text.clone(), &[0xff; 6000]),
            false => text.clone().into(),
        };
        let newest = self.phone(rig)?.threads().ok()?.pop().filter(|_| self.rng.random());
        let (thread, is_sealed, card) = self.with(rig, |Hosted { phone, .. }, io| {
            let thread = match newest {
                Some(Thread { id, .. }) => {
                    let place = crate::drafts::Place::Thread(id);
                    phone.write(ThreadId(id - 1), place, body, io).map(|()| ThreadId(id - 1))
                }
                None => {
                    let seed = draw_seed(NEWSROOM, io);
                    phone.send((seed.clone(), seed.conversation()), body, io)
                }
            };
            let thread = thread.ok()?;
            let shown = phone.threads().ok()?.pop()?.messages.pop()?;
            Some((thread, shown.hindrance.is_none(), phone.likely_card(NEWSROOM).ok()?))
        })??;
        self.call = self.with(rig, |app, _| (Call::Write, app.phone.when_kept()));
        let last = card.filter(|_| is_sealed).map(|card| card.lapses.0 + rig.params.keep_rounds);
        let leaves_until = last.map(|round| rig.params.rounds(round));
        self.written.push(Written { text, thread, at: now, leaves_until, ..Written::default() });
        Some(())
    }

    fn delete(&mut self, rig: &mut Rig) -> Option<()> {
        let thread = ThreadId(self.phone(rig)?.threads().ok()?.pop()?.id - 1);
        self.written.iter_mut().for_each(|one| one.is_regretted |= one.thread == thread);
        self.call = self.with(rig, |app, io| {
            app.phone.delete(thread, io).unwrap();
            (Call::Delete(thread), app.phone.when_kept())
        });
        Some(())
    }

    fn confirm(&mut self) -> bool {
        match self.call.as_ref().map(|(call, answer)| (*call, answer.try_recv())) {
            Some((_, Err(mpsc::TryRecvError::Empty))) => return false,
            Some((Call::Write, Ok(None))) => self.written.last_mut().unwrap().is_confirmed = true,
            Some((Call::Delete(thread), Ok(None))) => _ = self.deleted.insert(thread),
            _ => {}
        }
        self.call = None;
        true
    }

    /// Checks what the app shows, if its vault is open.
    fn glance(&mut self, rig: &Rig, record: &Record, now: u64) {
        let is_sending = self.is_online && rig.world.is_up(self.app);
        for one in &mut self.written {
            one.may_have_left |= self.is_online && one.at == now || is_sending && !one.is_regretted;
        }
        let Some(Ok(threads)) = self.phone(rig).map(Handset::threads) else { return };
        assert!(threads.iter().all(|one| !self.deleted.contains(&ThreadId(one.id - 1))));
        for one in self.written.iter_mut() {
            let find = |is_own| {
                let mut all =
                    threads.iter().flat_map(|it| it.messages.iter().map(move |m| (it, m)));
                all.find(|(_, message)| message.text == one.text && message.is_own() == is_own)
            };
            let (own, reply) = (find(true), find(false));
            one.is_gone = own.is_none();
            let Some((thread, message)) = own else {
                assert!(one.is_regretted || !one.is_confirmed, "it is forgotten: {one:?}");
                continue;
            };
            // A deletion that was not confirmed has been undone.
            one.may_have_left |= std::mem::take(&mut one.is_regretted);
            one.was_stored |= matches!(message.state, Progress::Stored | Progress::Expired);
            one.has_miscarried = message.has_miscarried();
            assert!(!one.has_miscarried || now + 2 >= one.at + 6 * ERA, "given up early: {one:?}");
            let waits = |&(at, _): &(u64, _)| at + POSTING < self.unlocked && now < at + 5 * ERA;
            if thread.looked && record.shown.get(&one.text).is_some_and(waits) {
                assert!(reply.is_some(), "a look has missed the reply to {one:?} at {now}");
                self.looks += 1;
            }
        }
    }

    pub fn check_the_end(&self, record: &Record) {
        for one in &self.written {
            let times = record.shown.get(&one.text).map_or(0, |shown| shown.1);
            let is_owed = one.was_stored || !one.is_gone && !one.has_miscarried;
            assert!(times > 0 || !is_owed, "it never arrived: {one:?}");
            assert!(times <= usize::from(one.may_have_left), "it came {times} times: {one:?}");
        }
    }
}
