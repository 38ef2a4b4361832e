use crate::dense_text;
use lanternwire_crypto::{Rng, Secret};
use rand::{Rng as _, SeedableRng};

use super::*;
use crate::{Reply, Table, ThreadKey, period_rounds};

struct Bench {
    params: Params,
    key: ReplyKey,
    letters: Vec<Letter>,
    tables: Vec<Table>,
    reader: Reader,
    now: Round,
    left: BTreeSet<Tag>,
    rng: Rng,
}

impl Bench {
    fn new(seed: u64) -> Self {
        let (params, letters, tables, reader, left) = Default::default();
        let (key, rng) = (ThreadKey(Secret([1; 32])).reply_key(0), Rng::seed_from_u64(seed));
        Self { params, key, letters, tables, reader, now: Round(1000), left, rng }
    }

    fn write(&mut self, place: usize, len: usize) {
        let reply = Reply::new(MessageId::random(&mut self.rng), &dense_text(len));
        self.letters.insert(place, Letter { reply: Some(reply), read: Vec::new() });
    }

    fn build(&mut self) {
        let slips = Letter::file(&self.letters, &LetterName::default().chain(&self.letters));
        let phones = [(self.key.clone(), slips)];
        self.tables.insert(0, Table::build(&self.params, self.now, &phones, 0, &mut self.rng));
    }

    fn reads(&mut self) -> Vec<Read> {
        let (wants, now) = (self.reader.wants(), (&self.params, self.now));
        let read = |want| self.reader.read(&self.key, want, now, Periods::Last);
        let reads = Vec::from_iter(wants.into_iter().filter_map(read));
        assert!(reads.iter().all(|read| self.left.insert(read.tag)), "a tag has left twice");
        reads
    }

    /// From the table that is so many behind the newest.
    fn answer(&mut self, read: &Read, behind: usize, is_spoilt: bool) -> Learnt {
        let mut lookup = self.tables[behind.min(self.tables.len() - 1)].look_up(read.tag);
        lookup.rows[0] ^= u8::from(is_spoilt);
        self.reader.take(
            &self.key,
            (read, &Answer::Found(lookup)),
            (&self.params, self.now),
            |_| false,
        )
    }
}

#[test]
fn every_letter_comes_through_losses_lagging_replicas_feigned_misses_and_renaming() {
    for seed in 0..40 {
        let (mut bench, mut shown) = (Bench::new(seed), Vec::new());
        for period in 0..100 {
            let is_rough = period < 60;
            if is_rough && bench.rng.random_ratio(1, 6) {
                let (end, len) = (bench.letters.len(), bench.rng.random_range(1..1500));
                let place = bench.rng.random_range(0..=4 * end).min(end);
                bench.write(place, len);
            }
            bench.now = bench.now + period_rounds(&bench.params);
            bench.build();
            match period == 60 {
                true => bench.reader.look(Side::Present, bench.now),
                false if is_rough => bench.reader.doubt(Side::Present, bench.now),
                false => {}
            }
            for read in bench.reads() {
                match bench.rng.random_range(0..if is_rough { 6 } else { 1 }) {
                    5 => {}
                    fate => drop(bench.answer(&read, if fate == 4 { 2 } else { 0 }, fate == 3)),
                }
                shown.extend(
                    bench
                        .reader
                        .collect(true, &mut { usize::MAX })
                        .into_iter()
                        .map(|(letter, _)| letter),
                );
                bench.reader.tidy(&bench.params, bench.now);
            }
        }
        assert!(bench.letters.iter().all(|letter| shown.contains(letter)), "seed {seed}");
        assert!(bench.reader.wants().is_empty() && bench.reader.letters.len() <= NAMES_KEPT);
    }
}

#[test]
fn a_miss_in_a_table_that_lacks_the_date_ends_no_look_and_teaches_a_better_date() {
    let mut bench = Bench::new(1);
    bench.write(0, 10);
    bench.build();
    bench.now = bench.now + 30 * bench.params.key_rounds;
    bench.reader.look(Side::Present, bench.now);
    let learnt = [(); 2].map(|()| {
        let read = bench.reads()[0];
        bench.answer(&read, 0, false)
    });
    assert_eq!(learnt, [Learnt::Nothing, Learnt::Slip]);
}

#[test]
fn no_salt_brings_back_a_date_that_was_spent_and_forgotten() {
    let mut bench = Bench::new(1);
    for step in 0..600 {
        bench.now = bench.now + if step % 30 == 0 { 3 * bench.params.key_rounds } else { 48 };
        bench.build();
        bench.reader.tidy(&bench.params, bench.now);
        bench.reader.look(Side::Present, bench.now);
        for read in bench.reads() {
            let behind = bench.rng.random_range(0..=step) * (step % 2);
            bench.answer(&read, behind, false);
        }
    }
    assert!(bench.left.len() > 500 && lanternwire_protocol::codec::bare(&bench.reader).len() < 600);
}

#[test]
fn a_table_that_was_dated_ahead_makes_no_later_one_look_stale() {
    let mut bench = Bench::new(1);
    for ahead in [40, 0] {
        bench.write(bench.letters.len(), 10);
        bench.now = bench.now + ahead;
        bench.build();
        bench.now = bench.now - ahead + 5;
        bench.reader.look(Side::Present, bench.now);
        let read = bench.reads()[0];
        bench.answer(&read, 0, false);
        assert_eq!(bench.reader.collect(true, &mut { usize::MAX }).len(), 1);
    }
}

#[test]
fn a_miss_may_mean_being_left_out_only_in_a_table_that_would_not_say_so() {
    let doubts = [7, Salt::VERSION].map(|version| {
        let mut bench = Bench::new(1);
        bench.tables = vec![Table::build(&bench.params, bench.now, &[], 0, &mut bench.rng)];
        bench.tables[0].salt.version = version;
        bench.reader.look(Side::Present, bench.now);
        let read = bench.reads()[0];
        bench.answer(&read, 0, false);
        bench.reader.may_be_left_out()
    });
    assert_eq!(doubts, [true, false]);
}
