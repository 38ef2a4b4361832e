//! How often a phone that is off screen wakes, with the default rounds and slots.

use lanternwire_machine::{Input, Machine, Steady};
use lanternwire_message::dense_text;

use super::*;
use crate::hosted::Hosted;

const SLOTS: u64 = 20;

/// A phone as an app runs it, and each moment at which it ran.
struct Watched(Hosted, Vec<Steady>);

impl Machine for Watched {
    fn handle(&mut self, input: Input, io: &mut Io) {
        self.0.handle(input, io);
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        self.1.push(io.now.steady);
        self.0.poll(io).min(Duration::from_secs(86_400))
    }

    fn status(&self) -> serde_json::Value {
        self.0.status()
    }
}

/// Moves the rig's phone into an app, locked, after it has been given `text` to send.
fn app(text: Option<&str>, is_resumed: bool) -> (Rig, Handle<Watched>) {
    let Params { round_ms, slot_rounds, .. } = Params::default();
    let mut rig = Rig::new(Params { round_ms, slot_rounds, ..params() });
    text.inspect(|text| _ = rig.send(text));
    rig.run(1);
    rig.stop();
    let network = rig.coalition.network.clone();
    let app = rig.world.add(Place::default(), move |io| {
        let phone = Handset::open(network.clone(), io);
        phone.map(|phone| Watched(Hosted::new(phone, is_resumed, None), Vec::new()))
    });
    rig.world.kill(app);
    *rig.world.disk(app) = rig.world.disk(rig.phone).clone();
    rig.world.start(app).unwrap();
    (rig, app)
}

/// Its wakings for each slot, and the share of the time that it spends in sleeps of over a round.
fn watch(rig: &mut Rig, app: Handle<Watched>) -> (f64, f64) {
    rig.world.with(app, |app, _| app.1.clear());
    rig.run(SLOTS * rig.params.slot_rounds);
    let mut times = rig.world.with(app, |app, io| [&app.1[..], &[io.now.steady]].concat()).unwrap();
    times.dedup();
    let sleeps = times.windows(2).map(|two| two[1] - two[0]);
    let slept: Duration = sleeps.filter(|sleep| *sleep > rig.params.round()).sum();
    let asleep = slept.div_duration_f64(rig.params.rounds(SLOTS * rig.params.slot_rounds));
    let wakings = (times.len() - 2) as f64 / SLOTS as f64;
    println!("{wakings:.1} wakings a slot, and asleep for {:.0}%", 100.0 * asleep);
    (wakings, asleep)
}

#[test]
fn a_running_phone_sleeps_between_its_slots_whether_or_not_a_tip_is_leaving() {
    let long = Alphanumeric.sample_string(&mut rand::rng(), 5000);
    for text in [None, Some(&*long)] {
        let (mut rig, app) = app(text, true);
        rig.run(4);
        let (wakings, asleep) = watch(&mut rig, app);
        assert!(wakings <= 15.0 && asleep >= 0.8);
        assert!(rig.world.get(app).unwrap().0.phone.answered >= SLOTS - 1);
        assert_eq!(rig.tips(), Vec::from_iter(text));
    }
}

/// Whether a packet was answered in it. It must be over by its deadline.
fn run_for(rig: &mut Rig, app: Handle<Watched>, seconds: u64) -> bool {
    let time = Duration::from_secs(seconds);
    let begin = |app: &mut Watched, io: &mut Io| (app.0.phone.answered, app.0.run_for(time, io));
    let (answered, over) = rig.world.with(app, begin).unwrap();
    rig.world.run_for(time + Duration::from_millis(10));
    over.try_recv().unwrap().unwrap();
    rig.world.get(app).unwrap().0.phone.answered > answered
}

#[test]
fn a_run_carries_a_packet_though_word_of_the_network_comes_after_its_start() {
    let (mut rig, app) = app(None, false);
    for gap in [50, 2000].map(Duration::from_millis).repeat(4) {
        let begin = |Watched(app, _): &mut Watched, io: &mut Io| {
            app.change_network(false, io);
            (app.phone.answered, app.run_for(Duration::from_secs(60) + gap, io))
        };
        let (answered, over) = rig.world.with(app, begin).unwrap();
        rig.world.run_for(gap);
        rig.world.with(app, |app, io| app.0.change_network(true, io));
        rig.world.run_for(Duration::from_secs(61));
        over.try_recv().unwrap().unwrap();
        assert!(rig.world.get(app).unwrap().0.phone.answered > answered);
    }
}

#[test]
fn a_run_that_gets_no_network_sleeps_until_its_deadline() {
    let (mut rig, app) = app(None, false);
    rig.world.with(app, |app, io| app.0.change_network(false, io));
    rig.run(1);
    rig.world.with(app, |app, _| app.1.clear());
    assert!(!run_for(&mut rig, app, 60));
    let mut wakings = rig.world.get(app).unwrap().1.clone();
    wakings.dedup();
    assert!(wakings.len() <= 2, "{wakings:?}");
}

/// How many of 24 runs from a cold start carry a packet, if what the phone sends is so delayed.
fn cold_runs(seconds: u64, delay_ms: u64) -> usize {
    let (mut rig, app) = app(None, false);
    let path = Fate::Delay(Duration::from_millis(delay_ms));
    rig.world.watch(move |it| if it.from == app.0 { path } else { Fate::Pass });
    let carried = (0..24).filter(|_| {
        rig.world.kill(app);
        // Each begins two seconds later in its slot than the last.
        rig.world.run_for(Duration::from_secs(2 * 48 + 2 - seconds));
        rig.world.start(app).unwrap();
        run_for(&mut rig, app, seconds)
    });
    let carried = carried.count();
    println!("{carried} of 24 runs of {seconds} s");
    carried
}

#[test]
fn a_short_run_from_a_cold_start_carries_a_packet_whenever_it_begins() {
    for seconds in [60, 25, 15] {
        assert_eq!(cold_runs(seconds, 300), 24);
    }
}

#[test]
fn so_it_does_on_a_path_that_takes_four_seconds() {
    assert_eq!(cold_runs(60, 4000), 24, "a minute has had no slot");
}

#[test]
fn runs_of_a_process_that_is_kept_send_a_tip_however_long_it_sleeps_between_them() {
    for seconds in [133, 160, 1000] {
        let (mut rig, app) = app(Some(&dense_text(3000)), false);
        let pieces = |rig: &Rig| rig.world.get(app).unwrap().0.phone.phones.pieces_tried();
        let (before, mut slots) = (pieces(&rig), 0);
        while slots < 12 {
            slots += u16::from(run_for(&mut rig, app, 55));
            rig.world.run_for(Duration::from_secs(seconds));
        }
        assert!(pieces(&rig).wrapping_sub(before) >= slots / 2, "after sleeps of {seconds} s");
        rig.until(200, "it arrives", |rig| rig.tips().len() == 1);
    }
}

#[test]
fn a_look_that_begins_before_a_sleeping_phone_is_back_on_the_network_finds_the_reply() {
    let (mut rig, app) = app(Some("tip"), true);
    rig.until(400, "it arrives", |rig| rig.tips().len() == 1);
    rig.world.with(app, |app, _| app.0.is_resumed = false);
    rig.run(2 * ERA);
    rig.answer(0, "reply");
    rig.world.with(app, |Watched(app, _), io| {
        app.phone.unlock(Key::quick(app.phone.salt()), io).unwrap();
        assert_eq!(app.phone.phones.mail_of(ME).reads().count(), 0, "it reads by an old date");
        app.is_resumed = true;
    });
    let thread = |rig: &Rig| rig.world.get(app).unwrap().0.phone.threads().unwrap().remove(0);
    rig.until(100, "the reply comes", |rig| thread(rig).replies() == 1);
}

#[test]
fn nothing_wakes_a_phone_after_a_run_even_if_that_reached_nobody() {
    let (mut rig, app) = app(None, false);
    for is_cut_off in [false, true] {
        let node = app.0;
        rig.world
            .watch(move |it| if is_cut_off && it.from == node { Fate::Lose } else { Fate::Pass });
        assert_eq!(run_for(&mut rig, app, 60), !is_cut_off);
        assert_eq!(watch(&mut rig, app).0, 0.0);
    }
}
