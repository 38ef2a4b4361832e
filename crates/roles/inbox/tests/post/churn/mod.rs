//! A desk, three replicas and a few phones under faults in random order. Once the faults end, every
//! confirmed tip has been shown once, and every confirmed reply waits at each replica.
//!
//! Its phones send a tip again only for a new card, so a loss that nobody notices fails the test.
//! A second test also draws [copies of the desk, thieves and generations](desks).
//! `CHURN_SEEDS=100..200` runs other seeds.

mod desks;

use std::collections::BTreeSet;

use lanternwire_inbox::{DeskKeys, Event, Inbox, Posted};
use lanternwire_machine::{Disk, Duration, Rng};
use lanternwire_message::{
    Conversation, Era, Heading, MessageId, Payload, Periods, Reply, Side, ThreadKey, dense_text,
    take_overs,
};
use lanternwire_protocol::Params;
use lanternwire_rig::newsroom::{MAILBOX, Rig};
use lanternwire_store::MemoryDisk;
use lanternwire_world::{Fate, World};
use rand::seq::IndexedRandom;
use rand::{Rng as _, SeedableRng};

use crate::{Desk, newsroom_with, quick};

/// The rounds in an era, of which a month has six.
const ERA: u64 = 500;

struct Churn {
    rig: Rig,
    desk: Desk,
    rng: Rng,
    phones: Vec<Phone>,
    replies: Vec<Written>,
    /// Earlier states of the replicas' disks.
    copies: Vec<Vec<MemoryDisk>>,
    /// How many tips had been shown when two replicas last lost their mail, and with it the desk's notes.
    forgotten: usize,
    /// How many the former desks had shown.
    former_tips: usize,
    desks: desks::Desks,
}

/// Each has one tip.
struct Phone {
    conversation: Conversation,
    heading: Heading,
    text: String,
    /// The serial of the card under which it was last confirmed.
    stored: Option<u32>,
    /// Its source wipes it once the tip is stored.
    is_wiped: bool,
}

struct Written {
    thread: ThreadKey,
    reply: Reply,
    /// Its desk has since been lost.
    is_former: bool,
}

impl Churn {
    fn new(seed: u64) -> Self {
        let days = Params { key_rounds: ERA / 5, keep_rounds: 6 * ERA, ..quick() };
        let (rig, desk) = newsroom_with(Params { epoch_rounds: 20, list_rounds: 30, ..days });
        let (phones, replies, copies, forgotten, former_tips) = Default::default();
        Self {
            rig,
            desk,
            rng: Rng::seed_from_u64(seed),
            phones,
            replies,
            copies,
            forgotten,
            former_tips,
            desks: Default::default(),
        }
    }

    fn step(&mut self) {
        let place = self.rng.random_range(0..3);
        let (replica, choice) = (self.rig.replicas[place], self.rng.random_range(0..30));
        println!("round {}: choice {choice} at replica {place}", self.rig.round().0);
        match choice {
            0..5 => self.write_tip(),
            5..8 => self.write_reply(),
            8..11 => self.unlock(),
            11..13 => self.rig.world.crash(self.desk.node),
            13 => self.send_tips(),
            14 => self.rig.world.crash(replica),
            15 => self.rig.world.partition([replica.0]),
            16..19 => self.heal(),
            19 => {
                let disk = self
                    .rig
                    .world
                    .disk(*[replica.0, self.desk.node.0].choose(&mut self.rng).unwrap());
                disk.set_capacity(Some(disk.bytes_used() + self.rng.random_range(0..50_000)));
            }
            20 => self.copy_disks(),
            21 => self.lose_disks(&[place]),
            22 => self.lose_disks(&[place, (place + 1) % 3]),
            23 => self.lose_disks(&[0, 1, 2]),
            24 => self.damage(place),
            25 => self.move_replicas(),
            26 => self.take_over(),
            27 => self.set_clocks_wrong(),
            28 => self.slow_the_line(),
            _ => _ = self.with_inbox(Inbox::rotate),
        }
        self.rig.run(self.rng.random_range(3..8));
    }

    fn with_inbox<T>(&mut self, work: impl FnOnce(&mut Inbox) -> T) -> Option<T> {
        self.rig.world.with(self.desk.node, |reader, _| work(&mut reader.inbox))
    }

    fn write_tip(&mut self) {
        let (mut conversation, now) = (self.rig.conversation(), self.rig.round());
        let heading = conversation.begin(Era::of(&self.rig.params, now), 0, &mut self.rng);
        let text =
            format!("{} {}", conversation.thread(), dense_text(self.rng.random_range(0..3000)));
        self.phones.push(Phone {
            conversation,
            heading,
            text,
            stored: None,
            is_wiped: self.rng.random(),
        });
        self.send_tips();
    }

    fn send_tips(&mut self) {
        let Self { rig, phones, rng, .. } = self;
        for phone in phones {
            let (keys, period) = (rig.keys(), rig.params.key_period(rig.round()));
            let card = keys.card(MAILBOX).unwrap().clone();
            let has_keys = [period, period + 1].iter().all(|it| keys.key(MAILBOX, *it).is_some());
            if has_keys && phone.stored.is_none_or(|serial| serial < card.serial && !phone.is_wiped)
            {
                phone.conversation.work(&card, u64::MAX);
                let tip =
                    phone.conversation.seal(&rig.params, &card, phone.heading, &phone.text, rng);
                let cells = rig.cells(&tip);
                let answers = rig.ask_or_damage(rng.random_range(0..3), &cells);
                if answers.is_some_and(|all| {
                    all.into_iter().all(|it| it.is_some_and(|it| it.is_stored()))
                }) {
                    phone.stored = Some(card.serial);
                }
            }
        }
    }

    fn write_reply(&mut self) {
        let Some(phone) = self.phones.choose(&mut self.rng).filter(|it| !it.is_wiped) else {
            return;
        };
        let Some(tip) = self.desk.tips().into_iter().find(|tip| tip.text == phone.text) else {
            return;
        };
        let id = MessageId::random(&mut self.rng);
        let reply = Reply::new(id, &id.to_string());
        if self.with_inbox(|inbox| inbox.reply(&tip.thread, reply.clone()).unwrap()).is_some() {
            self.replies.push(Written { thread: tip.thread, reply, is_former: false });
        }
    }

    fn confirmed(&self) -> BTreeSet<MessageId> {
        let id = |event: &Event| if let Event::ReplyStored(id) = event { Some(*id) } else { None };
        self.desk.events.borrow().iter().filter_map(id).collect()
    }

    /// Hands the inbox what a desk's store would.
    fn unlock(&mut self) {
        self.rig.world.disk(self.desk.node).set_capacity(None);
        self.desk.unlock(&mut self.rig, 0);
        let (confirmed, era) = (self.confirmed(), Era::of(&self.rig.params, self.rig.round()));
        self.rig.world.with(self.desk.node, |reader, _| {
            self.desk.tips()[self.former_tips..]
                .iter()
                .for_each(|tip| reader.inbox.serve(&tip.thread, 0));
            for Written { thread, reply, .. } in self.replies.iter().filter(|it| !it.is_former) {
                match confirmed.contains(&reply.id) {
                    true => reader.inbox.recall(thread, era, Posted::Waiting(reply.clone())),
                    false => reader.inbox.reply(thread, reply.clone()).unwrap(),
                }
            }
        });
    }

    fn copy_disks(&mut self) {
        let Rig { replicas, world, .. } = &mut self.rig;
        self.copies.push(replicas.iter().map(|one| world.disk(*one).clone()).collect());
    }

    /// Whether an operator would be told that these replicas' disks are not needed.
    fn are_spare(&self, places: &[usize]) -> bool {
        let is_ready = |place: &usize| {
            let replica = self.rig.world.get(self.rig.replicas[*place]);
            !places.contains(place) && replica.is_some_and(|replica| replica.is_ready())
        };
        (0..3).filter(is_ready).count() == 2
    }

    /// Unless the disks are spare, nothing can bring back what no phone and no desk still has.
    fn allow_for_loss(&mut self, places: &[usize]) {
        if !self.are_spare(places) {
            self.phones.retain(|phone| !phone.is_wiped);
            self.replies.retain(|reply| !reply.is_former);
            self.forgotten = self.desk.tips().len();
        }
    }

    fn lose_disks(&mut self, places: &[usize]) {
        self.allow_for_loss(places);
        let copy = self.copies.choose(&mut self.rng).filter(|_| self.rng.random_bool(0.7)).cloned();
        self.copy_disks();
        for &place in places {
            let disk = copy.as_ref().map_or_else(MemoryDisk::new, |copy| copy[place].clone());
            self.rig.restart_on(self.rig.replicas[place], disk);
        }
    }

    fn damage(&mut self, place: usize) {
        self.allow_for_loss(&[place]);
        let mut disk = self.rig.world.disk(self.rig.replicas[place]).clone();
        if let Some(file) = disk.list().unwrap().choose(&mut self.rng) {
            println!("it is {file}");
            let at = self.rng.random_range(0..=disk.size(file).unwrap().unwrap());
            disk.set_bad_sectors(file, at..at + 512).unwrap();
        }
        self.rig.restart_on(self.rig.replicas[place], disk);
    }

    /// To disks that may be too small, for as long as the others say that they are ready.
    fn move_replicas(&mut self) {
        self.rig.world.kill(self.desk.node);
        self.write_tip();
        let room = self.rng.random_bool(0.5).then(|| self.rng.random_range(50_000..500_000));
        for place in 0..3 {
            self.rig.run(12);
            if self.are_spare(&[place]) {
                let mut disk = MemoryDisk::new();
                match room {
                    Some(_) => disk.set_capacity(room),
                    None => disk.set_full_for("draft-"),
                }
                self.rig.restart_on(self.rig.replicas[place], disk);
            }
        }
    }

    /// The desk is lost once it has done its work. Nobody can open a later tip to its key.
    fn take_over(&mut self) {
        self.settle();
        self.phones.retain(|phone| !phone.is_wiped);
        self.replies.iter_mut().for_each(|reply| reply.is_former = true);
        self.rig.world.kill(self.desk.node);
        self.write_tip();
        self.phones.iter_mut().for_each(|phone| phone.is_wiped = false);

        self.former_tips = self.desk.tips().len();
        self.desk.keys.borrow_mut().stored =
            Some(DeskKeys::generate(&self.rig.root(), &mut self.rng));
        *self.rig.world.disk(self.desk.node) = MemoryDisk::new();
        let desks = |rig: &Rig| take_overs(rig.keys().card(MAILBOX).unwrap().serial);
        let before = desks(&self.rig);
        self.desk.unlock(&mut self.rig, 4);
        self.desks.lose_the_recovery_key();
        self.begin_a_generation();
        assert_eq!(desks(&self.rig), before + 1);
    }

    /// While no witness can set them right.
    fn set_clocks_wrong(&mut self) {
        let (ms, Rig { world, replicas, witness, .. }) =
            (self.rng.random_range(-20_000..40_000), &mut self.rig);
        world.kill(*witness);
        for replica in replicas.iter() {
            world.kill(*replica);
            world.skew(*replica, ms);
            world.start(*replica).unwrap();
        }
        self.unlock();
        self.write_reply();
        self.rig.run(12);
        self.rig.replicas.iter().for_each(|replica| self.rig.world.skew(*replica, -ms));
        self.rig.world.start(self.rig.witness).unwrap();
        self.rig.run(8);
    }

    /// It loses nothing, and a table takes from one period to several.
    fn slow_the_line(&mut self) {
        let (desk, mut free_at) = (self.desk.node.0, Duration::ZERO);
        let each_byte = Duration::from_micros(self.rng.random_range(7..40));
        self.rig.world.watch(move |passing| {
            if passing.from != desk {
                return Fate::Pass;
            }
            free_at = free_at.max(passing.at) + each_byte * passing.bytes.len() as u32;
            Fate::Delay(free_at - passing.at)
        });
    }

    fn heal(&mut self) {
        let world = &mut self.rig.world;
        world.heal();
        world.watch(|_| Fate::Pass);
        for replica in &self.rig.replicas {
            world.disk(*replica).set_capacity(None);
            world.disk(*replica).set_full(false);
            if !world.is_up(*replica) {
                world.start(*replica).unwrap();
            }
        }
    }

    /// As their statuses advise.
    fn replace_bad_disks(&mut self) {
        for (place, replica) in self.rig.replicas.clone().into_iter().enumerate() {
            if self.rig.world.status(replica)["problems"].to_string().contains("Replace the disk") {
                self.allow_for_loss(&[place]);
                self.rig.wipe(replica);
            }
        }
    }

    /// Ends the faults, and waits for the desk to have nothing left to do.
    fn settle(&mut self) {
        self.heal();
        self.unlock();
        let (desk, replicas) = (self.desk.node, self.rig.replicas.clone());
        let is_settled = |world: &mut World| {
            world.get(desk).unwrap().inbox.is_idle()
                && replicas.iter().all(|one| world.get(*one).unwrap().is_ready())
        };
        for _ in 0..2 {
            self.rig.run(6);
            let wait = |_| {
                self.replace_bad_disks();
                self.rig.world.run_until(self.rig.params.rounds(20), is_settled)
            };
            if !(0..10).any(wait) {
                let all = self
                    .rig
                    .running(desk)
                    .into_iter()
                    .map(|it| self.rig.world.status(it).to_string());
                panic!("the mailbox is jammed: {:#?}", Vec::from_iter(all));
            }
        }
    }

    fn check(&mut self) {
        let lacking = |churn: &Self| {
            let tips = churn.desk.tips();
            churn
                .phones
                .iter()
                .filter(|phone| tips.iter().all(|tip| tip.text != phone.text))
                .count()
        };
        // A desk that has often called for lost tips waits for up to an era.
        let limit = self.rig.round() + ERA + 100;
        loop {
            self.settle();
            self.send_tips();
            self.settle();
            let serial = Some(self.rig.keys().card(MAILBOX).unwrap().serial);
            if lacking(self) == 0 && self.phones.iter().all(|it| it.is_wiped || it.stored == serial)
            {
                break;
            }
            assert!(self.rig.round() < limit, "{} confirmed tips are never shown", lacking(self));
        }
        let fresh = Vec::from_iter(
            self.desk.tips().split_off(self.forgotten).into_iter().filter(|tip| tip.fresh),
        );
        assert_eq!(
            BTreeSet::from_iter(fresh.iter().map(|tip| tip.id)).len(),
            fresh.len(),
            "a tip was new twice"
        );

        let confirmed = self.confirmed();
        for Written { thread, reply, is_former } in std::mem::take(&mut self.replies) {
            assert!(confirmed.contains(&reply.id), "a reply is still queued");
            for replica in 0..3 {
                let found = self.look(replica, &thread).into_iter().filter(|id| *id == reply.id);
                assert_eq!(found.count(), 1, "a reply at replica {replica}, former: {is_former}");
            }
        }
        self.phones.clear();
    }

    /// The replies that the present table has for a phone that has read none.
    fn look(&mut self, replica: usize, thread: &ThreadKey) -> Vec<MessageId> {
        let mut phones = self.phones.iter().map(|phone| phone.conversation.clone());
        let (mut phone, params) =
            (phones.find(|it| it.thread() == thread.id()).unwrap(), self.rig.params);
        phone.reader.look(Side::Present, self.rig.round());
        while let Some(&want) = phone.reader.wants().first() {
            let now = (&params, self.rig.round());
            let read = phone.read(want, now, Periods::Last).expect("a date is left");
            let answers = self.rig.ask(replica, &[Payload::Read(read.tag.on(Side::Present))]);
            phone.take(&read, &answers.expect("the replica answers")[0], now);
        }
        phone
            .letters(None, false, &mut { usize::MAX })
            .into_iter()
            .filter_map(|letter| Some(letter.reply?.id))
            .collect()
    }

    /// One replica stays away while the desk is unlocked this often, so many rounds apart.
    fn stay_away(&mut self, unlocks: usize, rounds: u64) {
        self.rig.world.kill(*self.rig.replicas.choose(&mut self.rng).unwrap());
        for _ in 0..unlocks {
            self.desk.unlock(&mut self.rig, 5);
            self.rig.world.kill(self.desk.node);
            self.rig.run(rounds);
        }
    }
}

fn run(seed: u64, changes_desks: bool) {
    let mut churn = Churn::new(seed);
    if changes_desks {
        churn.begin_a_generation();
    }
    for _ in 0..3 {
        let (unlocks, rounds) =
            (churn.rng.random_range(40..100), *[0, 0, 0, 100].choose(&mut churn.rng).unwrap());
        churn.stay_away(unlocks, rounds);
        for _ in 0..60 {
            match changes_desks && churn.rng.random_ratio(1, 5) {
                true => churn.change_desks(),
                false => churn.step(),
            }
        }
        churn.check();
        churn.desks.check();
    }
}

#[test]
fn confirmed_mail_arrives_once_after_any_order_of_faults() {
    run_seeds(false);
}

#[test]
fn so_it_does_amid_copies_thieves_and_lost_generations() {
    run_seeds(true);
}

fn run_seeds(changes_desks: bool) {
    let seeds = std::env::var("CHURN_SEEDS").unwrap_or("0..8".into());
    let ends = Vec::from_iter(seeds.split("..").map(|end| end.parse::<u64>().unwrap()));
    let mut failed = Vec::new();
    for seeds in Vec::from_iter(ends[0]..ends[1]).chunks(4) {
        let start = |&seed| {
            std::thread::Builder::new()
                .name(format!("seed {seed}"))
                .spawn(move || run(seed, changes_desks))
                .unwrap()
        };
        let runs = Vec::from_iter(seeds.iter().map(start));
        failed.extend(
            seeds.iter().zip(runs).filter_map(|(seed, run)| run.join().err().map(|_| *seed)),
        );
    }
    assert!(failed.is_empty(), "seeds {failed:?} failed");
}
