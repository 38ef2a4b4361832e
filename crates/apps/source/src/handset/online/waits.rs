//! How long a tip and a reply take at the default settings, with one packet in a slot.

use lanternwire_message::dense_text;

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
                self.lose_packets_of(Vec::from_iter(is_lost.then_some(phone)));
            }
            self.run(1);
        }
        self.set_offline(false);
        (self.world.elapsed() - began).as_secs_f64() / 60.0
    }

    pub(super) fn lose_packets_of(&mut self, phones: Vec<lanternwire_world::Node>) {
        self.world.watch(move |passing| {
            let is_lost = phones.contains(&passing.from) && passing.bytes.len() > 1500;
            if is_lost { Fate::Lose } else { Fate::Pass }
        });
    }

    fn pause(&mut self) {
        let rounds = self.world.rng().random_range(12..60);
        self.run(rounds);
    }
}

#[track_caller]
pub(super) fn assert_within(median: f64, p95: f64, trials: impl IntoIterator<Item = f64>) {
    let mut waits = Vec::from_iter(trials);
    waits.sort_by(f64::total_cmp);
    let found = (waits[waits.len() / 2], waits[waits.len() * 95 / 100 - 1]);
    println!("{found:.1?} of {waits:.1?}");
    assert!(found.1 <= p95, "p95 is too long: {found:.1?}");
    assert!(found.0 <= median, "the median is too long: {found:.1?}");
}

#[test]
fn nine_hundred_bytes_go_from_an_open_app_to_an_open_desk_in_six_minutes() {
    let mut rig = usual();
    assert_within(
        6.0,
        9.0,
        (0..TRIALS).map(|earlier| {
            rig.with(|phone, io| phone.delete(ThreadId(earlier as u32), io)).unwrap();
            rig.pause();
            rig.send(&dense_text(900));
            rig.minutes(0.05, |rig| rig.tips().len() == earlier + 2)
        }),
    );
}

#[test]
fn a_thousand_bytes_reach_an_open_app_in_eight_minutes_and_seldom_over_twelve() {
    let mut rig = usual();
    assert_within(
        8.0,
        12.0,
        (0..TRIALS).map(|earlier| {
            rig.with(|phone, io| phone.delete(ThreadId(earlier as u32), io)).unwrap();
            rig.send("tip");
            rig.until(200, "it arrives", |rig| rig.tips().len() == earlier + 2);
            rig.pause();
            let thread = rig.shown.borrow()[earlier + 1].thread.clone();
            let reply = Reply::new(Default::default(), &dense_text(1000));
            rig.world.with(rig.desk, |desk, _| desk.0.reply(&thread, reply).unwrap());
            rig.minutes(0.05, |rig| rig.replies().len() == 1)
        }),
    );
}

impl Rig {
    /// Copies of the stopped phone are unlocked side by side, each in another round. In turn, their
    /// waits would add up to several of these short days.
    fn minutes_from_unlocks(&mut self, loss: f64) -> Vec<f64> {
        let (disk, slot_rounds) = (self.world.disk(self.phone).clone(), self.params.slot_rounds);
        let (mut waiting, mut minutes) = (Vec::new(), Vec::new());
        for round in 0..DAY / 2 {
            if waiting.len() + minutes.len() < 4 * TRIALS {
                let network = self.coalition.network.clone();
                let open = move |io: &mut Io| Handset::open(network.clone(), io);
                let copy = self.world.add(Place::default(), open);
                self.world.kill(copy);
                *self.world.disk(copy) = disk.clone();
                let own = std::mem::replace(&mut self.phone, copy);
                self.start();
                self.phone = own;
                waiting.push((copy, round, false));
            }
            waiting.retain_mut(|(copy, began, is_lost)| {
                if (round - *began).is_multiple_of(slot_rounds) {
                    *is_lost = self.world.rng().random_bool(loss);
                }
                let threads = self.world.get(*copy).unwrap().threads().unwrap();
                let is_done = threads[0].messages.iter().any(|one| one.state == Progress::Received);
                // So many reads were lost that the phone has stopped, and says that its source must ask.
                if !is_done && threads[0].rationed && !threads[0].busy {
                    println!("a source had to ask");
                    self.world.with(*copy, |phone, _| phone.phones.look(ME, None));
                } else if is_done {
                    minutes.push(self.params.rounds(round - *began).as_secs_f64() / 60.0);
                    self.world.kill(*copy);
                    *self.world.disk(*copy) = Default::default();
                }
                !is_done
            });
            self.lose_packets_of(waiting.iter().filter(|it| it.2).map(|it| it.0.0).collect());
            self.run(1);
        }
        assert!(waiting.is_empty(), "{} replies never came", waiting.len());
        minutes
    }
}

#[test]
fn with_the_desk_14_days_away_and_40_percent_lost_they_take_six_and_seldom_over_14() {
    let mut rig = usual();
    rig.run(100);
    rig.stop();
    rig.answer(0, &dense_text(1000));
    rig.world.kill(rig.desk);
    rig.run(14 * DAY);
    rig.world.start(rig.phone).unwrap();
    rig.run(100);
    rig.stop();
    assert_within(6.0, 14.0, rig.minutes_from_unlocks(0.4));
    // The table then runs out of days, and a phone needs one more answer, to learn its date.
    rig.run(3 * DAY);
    assert_within(8.0, 14.0, rig.minutes_from_unlocks(0.4));
}
