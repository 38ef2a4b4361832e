//! Phones that live as apps have them, for two years on one network. Whatever an app was shown is
//! checked against what the desk got.

mod days;
mod owner;
mod seizure;

use self::owner::Owner;
use super::*;

const PHONES: usize = 12;

/// The rounds in an era, and in a year.
const ERA: u64 = 50;
const YEAR: u64 = 73 * ERA;

/// What the desk has done. It answers each tip with the tip's own text.
#[derive(Default)]
struct Record {
    /// The round in which each was first shown, and how often it was.
    shown: BTreeMap<String, (u64, usize)>,
    count: usize,
}

impl Record {
    fn catch_up(&mut self, rig: &mut Rig, now: u64) {
        let new = rig.shown.borrow()[self.count..].to_vec();
        self.count += new.len();
        for tip in new {
            self.shown.entry(tip.text.to_string()).or_insert((now, 0)).1 += 1;
            rig.world.with(rig.desk, |desk, io| {
                let id = lanternwire_message::MessageId::random(io.rng);
                desk.0.reply(&tip.thread, Reply::new(id, &tip.text)).unwrap();
                desk.0.ask(io.now.steady);
            });
        }
    }
}

fn live(seed: u64) {
    let params = Params { slot_rounds: 6, epoch_rounds: 2 * ERA, keep_rounds: 6 * ERA, ..params() };
    let (mut rig, mut record) = (Rig::new(params), Record::default());
    rig.stop();
    let rng = &mut Rng::seed_from_u64(seed);
    let mut owners = Vec::from_iter((0..PHONES).map(|_| Owner::new(&mut rig, rng)));
    for now in 0.. {
        record.catch_up(&mut rig, now);
        let mut goes_on = |owner: &mut Owner| owner.act(&mut rig, &record, now, now < 2 * YEAR);
        if owners.iter_mut().map(&mut goes_on).filter(|it| *it).count() == 0 {
            break;
        }
        rig.run(1);
    }
    owners.iter().for_each(|owner| owner.check_the_end(&record));
    let sum = |count: fn(&Owner) -> u64| owners.iter().map(count).sum::<u64>();
    let (slots, pieces, looks) = (sum(|it| it.slots), sum(|it| it.pieces), sum(|it| it.looks));
    println!(
        "{} tips, {looks} looks, and {pieces} pieces in {slots} short runs' slots",
        record.count
    );
    assert!(record.count >= 30 && looks > 0 && slots >= 120, "too little has happened");
    assert!(3 * pieces >= 2 * slots, "short runs carry too few pieces");
}

#[test]
fn all_that_an_app_is_shown_is_true_and_what_it_confirmed_arrives() {
    live(1);
}

#[test]
fn so_it_is_on_another_seed_or_on_those_that_the_environment_names() {
    let seeds = std::env::var("LANTERNWIRE_LIVES").unwrap_or("2".into());
    seeds.split_whitespace().for_each(|seed| live(seed.parse().unwrap()));
}
