//! A journal and a snapshot against a plain model, on a disk that tears writes, fills up, fails
//! any call, and forgets what a failed sync held.

use lanternwire_machine::Rng;
use lanternwire_store::{Error, Journal, MemoryDisk, Position, snapshot};
use lanternwire_world::{Cache, Flaky, Odds};
use proptest::prelude::*;
use rand::SeedableRng;

/// Padding, then a serial number that no other record has and whose last byte is never zero.
type Record = (Vec<u8>, u64);

#[derive(Clone, Debug)]
enum Step {
    Append {
        padding: usize,
    },
    Sync,
    Roll,
    /// All but this many segments.
    Drop {
        keep: u64,
    },
    Save {
        padding: usize,
    },
    SetOdds(Odds),
    SetFull(bool),
    /// The process ends, and the operating system keeps its cache.
    Kill,
    PowerCut,
}

fn step() -> impl Strategy<Value = Step> {
    let chance = || prop::sample::select(&[0.0, 0.0, 0.1, 0.4, 1.0][..]);
    // Few lengths, so that a new record often lands exactly where a lost one was.
    let padding = || prop::sample::select(&[0, 0, 0, 3, 40][..]);
    prop_oneof![
        8 => padding().prop_map(|padding| Step::Append { padding }),
        5 => Just(Step::Sync),
        1 => Just(Step::Roll),
        1 => (1..3u64).prop_map(|keep| Step::Drop { keep }),
        2 => padding().prop_map(|padding| Step::Save { padding }),
        3 => (chance(), chance()).prop_map(|(sync, other)| {
            Step::SetOdds(Odds { sync, other_calls: other / 2.0 })
        }),
        1 => prop::bool::weighted(0.3).prop_map(Step::SetFull),
        2 => Just(Step::Kill),
        2 => Just(Step::PowerCut),
    ]
}

/// All that the store promises, with no files.
#[derive(Default)]
struct Model {
    /// Every record whose `append` succeeded, in order.
    records: Vec<(Position, Record)>,
    /// Those whose `append` has failed since. A failed write may have stored all of one.
    doubtful: Vec<Record>,
    /// How many of the first must outlive a crash.
    durable: usize,
    /// Segments below the first of these may be gone, and those below the second must be.
    dropped: (u64, u64),
    /// What the snapshot may hold: the last value saved, and any whose saving failed since.
    values: Vec<Option<Record>>,
}

struct Trial {
    disk: Flaky<MemoryDisk>,
    /// `None` while opening fails.
    journal: Option<Journal<Record>>,
    model: Model,
    rng: Rng,
    serial: u64,
}

/// A failing disk is reported as that, and never as damage.
#[track_caller]
fn worked<T>(result: Result<T, Error>) -> Option<T> {
    match result {
        Ok(value) => Some(value),
        Err(Error::Disk { .. }) => None,
        Err(error) => panic!("{error}"),
    }
}

impl Trial {
    fn new(seed: u64) -> Self {
        let mut rng = Rng::seed_from_u64(seed);
        let disk = Flaky::new(MemoryDisk::new(), Cache::new(Rng::from_rng(&mut rng)));
        let model = Model { values: vec![None], ..Model::default() };
        Self { disk, journal: None, model, rng, serial: 1 << 63 }
    }

    fn record(&mut self, padding: usize) -> Record {
        self.serial += 1;
        (vec![0xAA; padding], self.serial)
    }

    fn take(&mut self, step: &Step) {
        if self.journal.is_none() {
            self.open();
        }
        let (Step::Append { padding } | Step::Save { padding }) = *step else {
            return self.take_bare(step);
        };
        let record = self.record(padding);
        if let Step::Save { .. } = step {
            if worked(snapshot::save(&mut self.disk, "value", 1, &record)).is_some() {
                self.model.values.clear();
            }
            self.model.values.push(Some(record));
        } else if let Some(journal) = &mut self.journal {
            let Some(at) = worked(journal.append(&mut self.disk, &record)) else {
                return self.model.doubtful.push(record);
            };
            self.model.doubtful.clear();
            assert!(self.model.records.last().is_none_or(|(last, _)| *last < at));
            self.model.records.push((at, record));
        }
    }

    fn take_bare(&mut self, step: &Step) {
        let (disk, model) = (&mut self.disk, &mut self.model);
        let mut synced =
            |done: bool| model.durable = model.durable.max(model.records.len() * done as usize);
        match (step, &mut self.journal) {
            (Step::Sync, Some(journal)) => synced(worked(journal.sync(disk)).is_some()),
            (Step::Roll, Some(journal)) => synced(worked(journal.roll(disk)).is_some()),
            (Step::Drop { keep }, Some(journal)) => {
                let first = (journal.end().segment + 1).saturating_sub(*keep);
                model.dropped.0 = model.dropped.0.max(first);
                if worked(journal.drop_before(disk, first)).is_some() {
                    model.dropped.1 = model.dropped.1.max(first);
                }
            }
            (Step::SetOdds(odds), _) => disk.cache().odds = *odds,
            (Step::SetFull(full), _) => disk.disk.set_full(*full),
            (Step::Kill, journal) => *journal = None,
            (Step::PowerCut, journal) => {
                *journal = None;
                disk.cache.lock().unwrap().spill(&mut disk.disk);
                disk.disk.crash(&mut self.rng);
            }
            _ => {}
        }
    }

    /// What an opening finds is acted on, so it must outlive any later crash.
    fn open(&mut self) {
        let mut found = Vec::new();
        let visit = |at, record| found.push((at, record));
        let Some(journal) = worked(Journal::open(&mut self.disk, "log", 1, visit)) else { return };
        let (model, first) = (&mut self.model, *journal.segments().start());
        assert!((model.dropped.1..=model.dropped.0).contains(&first), "first segment {first}");
        let gone = model.records.partition_point(|(at, _)| at.segment < first);
        let doubtful = std::mem::take(&mut model.doubtful);
        model.records.extend(found.last().filter(|(_, last)| doubtful.contains(last)).cloned());
        assert!(model.records[gone..].starts_with(&found), "{found:?} was never appended");
        assert!(gone + found.len() >= model.durable, "a synced record is lost");
        (model.durable, model.dropped) = (found.len(), (first, first));
        (model.records, self.journal) = (found, Some(journal));
    }

    /// Everything reads back as it was written, synced or not.
    fn check(&mut self) {
        let odds = std::mem::take(&mut self.disk.cache().odds);
        let (disk, model) = (&mut self.disk, &self.model);
        let value = snapshot::load::<Record>(disk, "value", 1).unwrap();
        assert!(model.values.contains(&value), "{value:?} is not among {:?}", model.values);
        if let Some(journal) = &self.journal {
            let kept = |(at, _): &&(Position, Record)| journal.segments().contains(&at.segment);
            let (want, mut got) =
                (Vec::from_iter(model.records.iter().filter(kept).cloned()), vec![]);
            journal.replay(disk, 0, |at, record| got.push((at, record))).unwrap();
            assert_eq!(got, want);
            for (at, record) in want {
                assert_eq!(journal.read(disk, at).unwrap(), record);
            }
        }
        self.disk.cache().odds = odds;
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 4000, ..ProptestConfig::default() })]

    #[test]
    fn what_was_synced_outlives_any_failure_and_nothing_else_appears(
        seed: u64,
        steps in prop::collection::vec(step(), 0..80),
    ) {
        let mut trial = Trial::new(seed);
        let healing = [Step::SetOdds(Odds::default()), Step::SetFull(false)];
        for step in steps.iter().chain(&healing) {
            trial.take(step);
            trial.check();
        }
        // A sound disk takes a record again, whatever went before.
        let last = trial.serial + 1;
        for step in [Step::Append { padding: 0 }, Step::Sync, Step::PowerCut, Step::Sync] {
            trial.take(&step);
        }
        trial.check();
        prop_assert_eq!(trial.model.records.last().map(|(_, record)| record.1), Some(last));
    }
}
