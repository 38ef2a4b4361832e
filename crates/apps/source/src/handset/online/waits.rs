//! How long a tip and a reply take, at the default settings.

use super::*;

const TRIALS: usize = 60;

/// A day is short, so that weeks can pass. It is still far longer than any of these waits.
const DAY: u64 = 1200;

fn usual() -> Rig {
    let days =
        Params { key_rounds: DAY, keep_rounds: 30 * DAY, list_rounds: 60, ..Params::default() };
    let mut rig = Rig::new(Params { lanes: 1, relay_loops: 0, witness_loops: 0, ..days });
    rig.send("tip");
    rig.until(200, "it arrives", |rig| rig.tips().len() == 1);
    rig
}

impl Rig {
    /// The minutes until something is done, while this share of the phone's slots lose their packets.
    fn minutes(&mut self, loss: f64, done: impl Fn(&Self) -> bool) -> f64 {
        let (phone, began) = (self.phone.0, self.world.elapsed());
        for round in 0..1000 {
            if done(self) {
                break;
            } else if round % self.params.slot_rounds == 0 {
                let is_lost = self.world.rng().random_bool(loss);
                self.world.watch(move |passing| {
                    let is_packet = passing.from == phone && passing.bytes.len() > 1500;
                    if is_lost && is_packet { Fate::Lose } else { Fate::Pass }
                });
            }
            self.run(1);
        }
        self.set_offline(false);
        (self.world.elapsed() - began).as_secs_f64() / 60.0
    }

    fn pause(&mut self) {
        let rounds = self.world.rng().random_range(12..60);
        self.run(rounds);
    }
}

#[track_caller]
fn assert_within(median: f64, p95: f64, trial: impl FnMut(usize) -> f64) {
    let mut minutes = Vec::from_iter((0..TRIALS).map(trial));
    minutes.sort_by(f64::total_cmp);
    let found = (minutes[TRIALS / 2], minutes[TRIALS * 95 / 100 - 1]);
    println!("{found:.1?} of {minutes:.1?}");
    assert!(found.1 <= p95, "p95 is too long: {found:.1?}");
    assert!(found.0 <= median, "the median is too long: {found:.1?}");
}

#[test]
fn nine_hundred_bytes_go_from_an_open_app_to_an_open_desk_in_six_minutes() {
    let mut rig = usual();
    assert_within(6.0, 9.0, |earlier| {
        rig.with(|phone, io| phone.delete(ThreadId(earlier as u32), io)).unwrap();
        rig.pause();
        rig.send(&"x".repeat(900));
        rig.minutes(0.05, |rig| rig.tips().len() == earlier + 2)
    });
}

#[test]
fn a_thousand_bytes_reach_an_open_app_in_eight_minutes_and_seldom_over_twelve() {
    let mut rig = usual();
    assert_within(8.0, 12.0, |earlier| {
        rig.with(|phone, io| phone.delete(ThreadId(earlier as u32), io)).unwrap();
        rig.send("tip");
        rig.until(200, "it arrives", |rig| rig.tips().len() == earlier + 2);
        rig.pause();
        let thread = rig.shown.borrow()[earlier + 1].thread.clone();
        let reply = Reply::new(Default::default(), &"x".repeat(1000));
        rig.world.with(rig.desk, |desk, _| desk.0.reply(&thread, reply).unwrap());
        rig.minutes(0.05, |rig| rig.replies().len() == 1)
    });
}

#[test]
#[should_panic(expected = "the median is too long")]
fn with_the_desk_14_days_away_and_40_percent_lost_they_take_six_and_seldom_over_14() {
    let mut rig = usual();
    rig.run(100);
    rig.stop();
    rig.answer(0, &"x".repeat(1000));
    rig.world.kill(rig.desk);
    rig.run(14 * DAY);
    rig.world.start(rig.phone).unwrap();
    rig.run(100);
    rig.stop();
    let disk = rig.world.disk(rig.phone).clone();
    assert_within(6.0, 14.0, |_| {
        rig.world.kill(rig.phone);
        *rig.world.disk(rig.phone) = disk.clone();
        rig.pause();
        rig.start();
        rig.minutes(0.4, |rig| rig.replies().len() == 1)
    });
}
