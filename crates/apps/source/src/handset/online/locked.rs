//! What a phone does with no passphrase, and what that writes.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use lanternwire_machine::{DiskChange, WatchedDisk};
use lanternwire_message::dense_text;

use super::*;

/// Each write's file, and the pages of 4 KiB that it touches.
type Writes = Rc<RefCell<Vec<(String, u64)>>>;

struct Metered(Handset, Writes);

impl Metered {
    fn lend<T>(&mut self, io: &mut Io, work: impl FnOnce(&mut Handset, &mut Io) -> T) -> T {
        let disk = &mut WatchedDisk::new(io.disk, |file, change| {
            if let DiskChange::Write { offset, len } = change {
                let pages = (offset + len as u64).div_ceil(4096) - offset / 4096;
                self.1.borrow_mut().push((file.trim_end_matches(".new").to_owned(), pages));
            }
            Ok(())
        });
        work(&mut self.0, &mut Io { now: io.now, disk, rng: io.rng, actions: io.actions })
    }
}

impl Machine for Metered {
    fn handle(&mut self, input: Input, io: &mut Io) {
        self.lend(io, |phone, io| phone.handle(input, io));
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        self.lend(io, Handset::poll)
    }

    fn status(&self) -> serde_json::Value {
        self.0.status()
    }
}

impl Rig {
    /// Starts a phone on a copy of the first one's disk, in its place.
    fn meter(&mut self) -> (Handle<Metered>, Writes) {
        self.stop();
        let (network, writes) = (self.coalition.network.clone(), Writes::default());
        let noted = writes.clone();
        let open =
            move |io: &mut Io| Ok(Metered(Handset::open(network.clone(), io)?, noted.clone()));
        let phone = self.world.add::<_, Error>(Place::default(), open);
        self.world.kill(phone);
        *self.world.disk(phone) = self.world.disk(self.phone).clone();
        self.world.start(phone).unwrap();
        (phone, writes)
    }

    /// Waits as the page does before it answers a button.
    pub(super) fn await_kept(&mut self) {
        let answer = self.with(|phone, _| phone.when_kept());
        self.until(20.max(3 * self.params.slot_rounds), "it is on disk", |_| {
            answer.try_recv() == Ok(None)
        });
    }
}

#[test]
fn short_runs_with_no_passphrase_deliver_a_tip_whose_app_was_killed_after_send() {
    for (text, is_online) in [("short".to_owned(), true), (dense_text(40_000), false)] {
        let mut rig = Rig::new(Params { slot_rounds: 12, keep_rounds: 600 * ERA, ..params() });
        rig.set_offline(!is_online);
        rig.send(&text);
        rig.await_kept();
        rig.world.crash(rig.phone);
        assert!(rig.tips().is_empty());
        rig.set_offline(false);
        // Each run has time for one slot, and ends in a power cut.
        let pieces = lanternwire_message::SealedTip::pieces_of(&(&text).into());
        let runs = (1..=10 + 4 * pieces).find(|_| {
            rig.world.start(rig.phone).unwrap();
            rig.run(16);
            rig.world.crash(rig.phone);
            rig.run(10);
            !rig.tips().is_empty()
        });
        assert!(runs.is_some() && rig.tips() == [text]);
        rig.start();
        assert_eq!(rig.state(), Progress::Stored);
    }
}

#[test]
fn a_tip_that_a_crash_kept_out_of_the_outbox_goes_at_the_next_unlock_and_is_not_called_stored() {
    let mut rig = Rig::new(params());
    rig.send("half written");
    rig.with(|phone, io| {
        phone.note_change(io);
        phone.recent.beat(true, io.disk).unwrap();
    });
    rig.world.crash(rig.phone);
    rig.world.start(rig.phone).unwrap();
    rig.run(40);
    rig.unlock();
    assert!(rig.tips().is_empty() && rig.state() == Progress::Queued);
    rig.until(40, "it arrives", |rig| rig.tips() == ["half written"]);
}

#[test]
fn no_piece_leaves_before_the_vault_has_its_keys_on_disk() {
    let mut rig = Rig::new(params());
    rig.run(2);
    let text = Alphanumeric.sample_string(rig.world.rng(), 60_000);
    rig.send(&text);
    rig.until(20, "it sets out", |rig| !rig.phone().carrying.is_empty());
    rig.world.crash(rig.phone);
    rig.start();
    assert!(rig.thread(0).messages[0].text == text);
}

#[test]
fn a_tip_whose_outbox_is_lost_or_put_back_arrives_once() {
    for is_lost in [true, false] {
        let mut rig = Rig::new(params());
        rig.with(Handset::save).unwrap();
        let old = rig.world.disk(rig.phone).read("outbox", 0, 130 * 4096).unwrap();
        rig.send(&dense_text(9000));
        rig.until(20, "it sets out", |rig| rig.state() == Progress::Accepted);
        rig.stop();
        let disk = rig.world.disk(rig.phone);
        if is_lost { disk.remove("outbox") } else { disk.write("outbox", 0, &old) }.unwrap();
        rig.start();
        assert_eq!(rig.state(), Progress::Accepted);
        rig.until(80, "it is stored", |rig| rig.state() == Progress::Stored);
        rig.run(20);
        assert_eq!(rig.tips().len(), 1);
    }
}

#[test]
fn a_deleted_tip_leaves_no_more_after_a_restart() {
    let mut rig = Rig::new(params());
    rig.set_offline(true);
    let thread = rig.send("withdrawn");
    rig.await_kept();
    rig.with(|phone, io| phone.delete(thread, io)).unwrap();
    rig.await_kept();
    rig.world.crash(rig.phone);
    rig.set_offline(false);
    rig.world.start(rig.phone).unwrap();
    rig.run(80);
    assert!(rig.tips().is_empty() && rig.phone().answered > 40);
}

#[test]
fn an_unlock_learns_why_a_tip_was_held_up_after_a_restart() {
    let mut rig = Rig::new(params());
    rig.replicas.clone().into_iter().for_each(|replica| rig.world.kill(replica));
    rig.send("for a mailbox that is down");
    rig.stop();
    for _ in 0..2 {
        rig.world.start(rig.phone).unwrap();
        rig.run(30);
        rig.world.kill(rig.phone);
    }
    rig.start();
    let why = rig.thread(0).messages.remove(0).hindrance;
    assert_eq!(why.as_deref(), Some("The newsroom's mailbox did not answer."));
}

#[test]
fn a_locked_phone_makes_the_same_writes_for_each_piece_of_a_tip_as_for_a_blanks() {
    let [tip, blanks] = [true, false].map(|has_tip| {
        let mut rig = Rig::new(params());
        if has_tip {
            rig.send(&dense_text(60_000));
        }
        let (phone, writes) = rig.meter();
        rig.run(20);
        let (_, before) = (writes.take(), rig.world.get(phone).unwrap().0.slots);
        rig.run(100);
        assert_eq!(rig.tips().len(), usize::from(has_tip));
        let (writes, slots) = (writes.take(), rig.world.get(phone).unwrap().0.slots);
        let to_outbox = writes.iter().filter(|(file, _)| file == "outbox").count() as u64;
        assert_eq!(to_outbox, 2 * (slots - before));
        BTreeSet::from_iter(writes)
    });
    let pages = ["outbox", "diary"].map(|file| (file.to_owned(), 1));
    assert!(tip == blanks && tip == pages.into(), "{tip:?} and {blanks:?}");
}

/// At the default settings. A large network's directories and keys come on top: see the client's
/// `cost` test. Blanks have random lengths, so the day's total varies by about a megabyte.
#[test]
fn an_idle_phone_writes_two_pages_and_an_eighth_a_slot_and_one_for_each_blank() {
    let mut rig =
        Rig::new(Params { lanes: 1, relay_loops: 0, witness_loops: 0, ..Params::default() });
    let (phone, writes) = rig.meter();
    // A run's first slots write more.
    rig.run(20 * rig.params.slot_rounds);
    let (_, before) = (writes.take(), rig.world.get(phone).unwrap().0.slots);
    let mut blanks = BTreeSet::new();
    for _ in 0..400 {
        rig.run(rig.params.slot_rounds);
        blanks.insert(rig.world.get(phone).unwrap().0.diary.steady.expect("no try fails").0);
    }
    let slots = rig.world.get(phone).unwrap().0.slots - before;
    let pages: u64 = writes.take().iter().map(|(_, pages)| pages).sum();
    let daily =
        pages * 4096 * (86_400 / rig.params.rounds(rig.params.slot_rounds).as_secs()) / slots;
    println!("{daily} bytes a day, from {slots} slots");
    // Each of the six epochs may bring a directory.
    let most = 2 * slots + slots.div_ceil(8) + blanks.len() as u64 + 6;
    assert!(slots >= 399 && pages <= most && daily < 19_000_000, "{pages} pages of {most}");
}

#[test]
fn a_phone_on_screen_writes_840_kb_a_minute_and_keeps_a_short_tip_within_three_seconds() {
    let mut rig =
        Rig::new(Params { lanes: 1, relay_loops: 0, witness_loops: 0, ..Params::default() });
    for (bytes, seconds) in [(900, 3), (10_000, 18), (65_536, 120)] {
        rig.run(12 * rig.params.slot_rounds);
        rig.send(&"x".repeat(bytes));
        let (answer, began) = (rig.with(|phone, _| phone.when_kept()), rig.world.elapsed());
        let most = Duration::from_millis(1000 * seconds + 100);
        assert!(rig.world.run_until(most, |_| answer.try_recv() == Ok(None)), "{bytes} bytes");
        println!("{bytes} bytes were kept in {:?}", rig.world.elapsed() - began);
    }
    let (phone, writes) = rig.meter();
    rig.run(20 * rig.params.slot_rounds);
    rig.world.with(phone, |phone, io| phone.0.show(Duration::MAX, io));
    writes.take();
    rig.world.run_for(Duration::from_mins(32));
    let each = writes.take().iter().map(|(_, pages)| pages * 4096).sum::<u64>() / 32;
    println!("{each} bytes a minute");
    assert!((300_000..850_000).contains(&each));
}

/// At 60 slots a day, five slots are two hours and 17 are seven.
#[test]
fn a_phone_that_starts_afresh_for_each_slot_stores_900_bytes_in_five_slots_and_seldom_over_17() {
    let mut rig = Rig::new(Params { slot_rounds: 12, keep_rounds: 6000 * ERA, ..params() });
    let mut slots = Vec::from_iter((0..40).map(|_| {
        let thread = rig.send(&dense_text(900));
        rig.stop();
        let slots = (1..60).find(|_| {
            rig.world.start(rig.phone).unwrap();
            rig.until(30, "a slot is answered", |rig| rig.phone().answered == 1);
            rig.world.crash(rig.phone);
            // A look with the passphrase leaves nothing behind, since the disk is put back.
            let disk = rig.world.disk(rig.phone).clone();
            rig.start();
            let is_stored = rig.state() == Progress::Stored;
            rig.world.kill(rig.phone);
            *rig.world.disk(rig.phone) = disk;
            rig.run(6);
            is_stored
        });
        rig.start();
        rig.with(|phone, io| phone.delete(thread, io)).unwrap();
        slots.unwrap()
    }));
    slots.sort_unstable();
    println!("{slots:?}");
    assert!(slots[20] <= 5 && slots[38] <= 17);
}

#[test]
fn a_trace_that_gets_no_trail_shows_witnesses_the_receipt_also_of_a_packet_that_left_while_locked()
{
    for is_locked in [false, true] {
        let mut rig = Rig::new(params());
        rig.send("tip");
        is_locked.then(|| rig.lock());
        rig.run(30);
        for _ in 0..2 {
            rig.stop();
            rig.start();
        }
        rig.until(20, "the phone connects", |rig| rig.phone().phones.ready());
        let (shown, batches) = mpsc::channel();
        rig.world.watch(move |passing| {
            if let Ok(Request::Inquire(receipt)) = codec::decode(passing.bytes) {
                shown.send(receipt.body.batch).unwrap();
            }
            match codec::decode(passing.bytes) {
                Ok(Response::Trail(_) | Response::Verdict(_)) => Fate::Lose,
                _ => Fate::Pass,
            }
        });
        let sent = rig.with(|phone, _| {
            phone.trace(ThreadId(0)).and(phone.record(ThreadId(0))).unwrap().last_packet.clone()
        });
        let batch = sent.unwrap().batch;
        rig.until(400, "its receipt is shown", |_| batches.try_recv() == Ok(batch));
    }
}
