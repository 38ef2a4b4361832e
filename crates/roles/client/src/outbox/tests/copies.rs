//! What one copy of the file shows, after each single write, to someone who has no key of a newsroom's.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use super::super::state::{State, States};
use super::*;

/// Whatever in a copy could raise an eyebrow.
fn marks(disk: &mut MemoryDisk, rng: &mut Rng) -> Vec<&'static str> {
    let states = States::open(Digest::default(), disk, rng).unwrap().1.states;
    let labels = |state: &State| Vec::from_iter(state.envelopes.iter().map(|one| one.0.label));
    let (old, new) = (&states[0], &states[states.len() - 1]);
    let is_new = labels(new).into_iter().map(|label| !labels(old).contains(&label));
    let is_spent = |entry: &Option<(_, _, bool)>| entry.is_some_and(|(.., is_live)| !is_live);
    let mut untried = new.envelopes.iter().flat_map(|one| &one.1).skip(1);
    let len = 1 + untried.clone().count();
    let all = [
        ("two states", states.len() == 2),
        ("a new ticket", old.ticket != new.ticket),
        ("a new drop", old.drops != new.drops),
        ("few drops", new.dropped.len() < DROPS_KEPT && !new.dropped.is_empty()),
        ("a new envelope ahead of an old one", !is_new.is_sorted()),
        ("a begun envelope behind another", new.envelopes.iter().skip(1).any(|it| it.0.is_opened)),
        ("a spent tag behind the front piece", untried.any(is_spent)),
        ("a later card ahead of an earlier one", !new.days_before.iter().rev().is_sorted()),
        ("a gap", len <= STOCK - 8),
        ("a long gap", len <= STOCK - MAX_PIECES),
    ];
    all.into_iter().filter_map(|(mark, is_there)| is_there.then_some(mark)).collect()
}

type Write = fn(
    &mut OutboxFile,
    &mut Outbox,
    &mut dyn Disk,
    &mut Rng,
) -> Result<(), lanternwire_store::Error>;

impl Bench {
    /// Looks at the disk before each change to it, and after the last.
    fn watch(&mut self, write: Write, seen: &mut BTreeSet<&'static str>) {
        self.stock();
        let shared = Arc::new(Mutex::new(std::mem::take(&mut self.disk)));
        let (own, rng) = (&mut shared.clone(), &mut Rng::seed_from_u64(0));
        let mut look = || seen.extend(marks(&mut shared.lock().unwrap(), rng));
        let disk = &mut WatchedDisk::new(own, |_, _| {
            look();
            Ok(())
        });
        write(&mut self.file, &mut self.outbox, disk, &mut self.rng).unwrap();
        look();
        self.disk = std::mem::take(&mut shared.lock().unwrap());
    }

    /// The app comes and goes. A source's vault does something before some of its writes.
    fn live(&mut self, is_source: bool, seen: &mut BTreeSet<&'static str>) {
        let (mut flying, mut stub) = (None::<Leaving>, None);
        for step in 0..400 {
            let is_on_screen = step % 100 < 20;
            self.outbox.card_days.insert(NEWSROOM, (step + 50) / 100);
            let len = self.rng.random_range(2..=MAX_PIECES);
            match self.rng.random_range(0..24) {
                _ if !is_source || !is_on_screen || step % 100 == 0 => {}
                0 => stub = Some(self.add(step, len).0),
                1 => stub.take().into_iter().for_each(|stub| self.outbox.withdraw(stub.label)),
                2..6 => drop(self.read(NEWSROOM)),
                _ => {}
            }
            if step % 100 == 19 {
                self.watch(OutboxFile::save, seen);
            } else if is_on_screen && step % 4 != 3 {
                self.watch(OutboxFile::beat, seen);
            } else {
                if let Some(Leaving { id, query, .. }) = flying {
                    query.inspect(|query| self.outbox.land(query.label, true));
                    self.outbox.settle(id, STORED, &mut self.rng);
                }
                self.stock();
                flying = self.outbox.next(PERIOD, |_| true);
                self.watch(OutboxFile::slot, seen);
            }
        }
    }
}

#[test]
fn no_copy_of_a_sources_outbox_shows_anything_that_no_readers_does() {
    let [sources, readers] = [true, false].map(|is_source| {
        let mut seen = BTreeSet::new();
        (0..20).for_each(|seed| Bench::new(seed).live(is_source, &mut seen));
        seen
    });
    assert_eq!(sources, readers);
    assert_eq!(readers, ["a gap", "a long gap", "two states"].into());
}
