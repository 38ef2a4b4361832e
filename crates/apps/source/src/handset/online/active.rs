//! A phone whose app is on screen, at the default settings, with three cascades and a round trip of 150 ms.

use lanternwire_client::Pace;
use lanternwire_message::{DEFAULT_WORK_BITS, dense_text};

use super::waits::assert_within;
use super::*;
use crate::{Draft, Leaving};

/// Their pauses step evenly through the 16 seconds between slots.
const TRIALS: u32 = 40;

fn on_screen(work_bits: u8) -> Rig {
    let params = Params { lanes: 3, relay_loops: 0, witness_loops: 0, ..Params::default() };
    let mut rig = Rig::sized(params, NEWSROOM, 15, work_bits);
    rig.until(100, "all are placed", |rig| rig.phone().roster().cascades.len() == 3);
    let phone = rig.phone.0;
    rig.world.watch(move |passing| match [passing.from, passing.to].contains(&phone) {
        true => Fate::Delay(Duration::from_millis(75)),
        false => Fate::Pass,
    });
    rig.with(|phone, io| phone.set_pace(Pace::Active { until: None }, io));
    rig
}

/// It compresses to no less than 55%.
fn prose(len: usize, rng: &mut Rng) -> String {
    (0..len).map(|_| char::from(rng.random_range(b'a'..=b'v'))).collect()
}

impl Rig {
    fn seconds_until(&mut self, done: impl Fn(&Self) -> bool) -> f64 {
        let (began, step) = (self.world.elapsed(), Duration::from_millis(50));
        assert!(until(self, 4000, |rig| rig.world.run_for(step), done));
        (self.world.elapsed() - began).as_secs_f64()
    }

    /// Waits until a trial's own moment between two slots.
    fn await_moment(&mut self, trial: u32) {
        let slots = self.phone().slots;
        self.seconds_until(|rig| rig.phone().slots > slots);
        self.world.run_for(self.phone().slot() * (2 * trial + 1) / (2 * TRIALS));
    }

    fn begin_to_type(&mut self, text: &str) {
        let draft = Draft { newsroom: Some(NEWSROOM.0), text: text.into(), ..Draft::default() };
        self.with(|phone, io| phone.keep_draft(draft, None, io)).unwrap();
    }

    fn press_send(&mut self, text: &str) -> ThreadId {
        self.with(|phone, io| {
            let prepared = phone.take_prepared(NEWSROOM);
            phone.send(prepared, text.into(), io).unwrap()
        })
    }
}

#[test]
fn two_thousand_characters_are_stored_15_seconds_after_send_and_seldom_over_25() {
    let mut rig = on_screen(DEFAULT_WORK_BITS);
    let waits = (0..TRIALS).map(|trial| {
        let text = prose(2000, rig.world.rng());
        rig.begin_to_type(&text);
        rig.run(8);
        rig.await_moment(trial);
        let thread = rig.press_send(&text);
        let wait = rig.seconds_until(|rig| rig.state() == Progress::Stored);
        rig.with(|phone, io| phone.delete(thread, io)).unwrap();
        wait
    });
    assert_within(15.0, 25.0, waits);
    rig.until(60, "the desk has all", |rig| rig.tips().len() == TRIALS as usize);
    assert!(rig.shown.borrow().iter().all(|tip| tip.worked));
}

#[test]
fn a_waiting_reply_of_a_thousand_bytes_is_shown_15_seconds_after_the_unlock_and_seldom_over_25() {
    let mut rig = on_screen(8);
    let waits = (0..TRIALS).map(|trial| {
        let thread = rig.send("tip");
        rig.seconds_until(|rig| rig.state() == Progress::Stored);
        rig.lock();
        rig.world.with(rig.desk, |desk, io| desk.0.ask(io.now.steady));
        rig.until(60, "it arrives", |rig| rig.tips().len() > trial as usize);
        let reply = prose(1000, rig.world.rng());
        rig.answer(trial as usize, &reply);
        rig.await_moment(trial);
        rig.unlock();
        let wait = rig.seconds_until(|rig| rig.replies() == [&*reply]);
        rig.with(|phone, io| phone.delete(thread, io)).unwrap();
        wait
    });
    assert_within(15.0, 25.0, waits);
}

#[test]
fn work_is_done_while_the_source_types_and_nothing_is_queued_or_kept_past_a_lock() {
    let mut rig = on_screen(18);
    let is_worked = |rig: &mut Rig| {
        rig.with(|phone, _| {
            let card = phone.likely_card(NEWSROOM).unwrap().unwrap();
            phone.take_prepared(NEWSROOM).1.work(&card, 0)
        })
    };
    rig.run(8);
    assert!(!is_worked(&mut rig));
    rig.begin_to_type("unsent");
    rig.run(60);
    assert!(rig.phone().threads().unwrap().is_empty() && rig.tips().is_empty());
    assert!(is_worked(&mut rig) && !is_worked(&mut rig));
    rig.run(8);
    rig.with(|phone, io| {
        phone.lock(io).and_then(|()| phone.unlock(Key::quick(phone.salt()), io)).unwrap();
        assert!(phone.unlocked.as_ref().unwrap().prepared.is_empty());
    });
}

#[test]
fn a_long_message_says_how_far_it_has_got_and_how_long_it_still_needs() {
    let mut rig = on_screen(8);
    rig.send(&dense_text(20_000));
    rig.send("short");
    let way = |rig: &Rig, thread| rig.thread(thread).messages[0].leaving;
    let [long, short] = [0, 1].map(|thread| way(&rig, thread).unwrap());
    assert_eq!(long, Leaving { packets: 19, stored: 0, seconds: 136 });
    assert_eq!(short, Leaving { packets: 2, stored: 0, seconds: 150 });
    rig.seconds_until(|rig| way(rig, 0).unwrap().stored >= 9);
    let said = way(&rig, 1).unwrap().seconds as f64;
    let took = rig.seconds_until(|rig| rig.thread(1).messages[0].state == Progress::Stored);
    assert!((took - said).abs() < said / 3.0 && way(&rig, 0).is_none(), "{took} for {said}");
}

#[test]
fn a_tip_that_is_sent_half_a_second_before_a_slot_leaves_in_it() {
    let mut rig = on_screen(8);
    for _ in 0..10 {
        rig.await_moment(TRIALS / 2);
        let left = rig.with(|phone, io| phone.phones.next_slot().unwrap() - io.now.steady);
        rig.world.run_for(left - Duration::from_millis(500));
        let thread = rig.send("tip");
        assert!(rig.seconds_until(|rig| rig.state() == Progress::Stored) < 8.0);
        rig.with(|phone, io| phone.delete(thread, io)).unwrap();
    }
}
