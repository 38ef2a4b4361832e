mod copies;

use lanternwire_crypto::HybridSecret;
use lanternwire_machine::{Disk, DiskChange, WatchedDisk};
use lanternwire_store::MemoryDisk;
use rand::SeedableRng;

use super::*;
use crate::{PhoneId, ThreadId};

const NEWSROOM: MailboxId = MailboxId(1);
const PERIOD: Round = Round(48);
const STORED: Outcome = Outcome::Stored(PERIOD);

struct Bench {
    outbox: Outbox,
    file: OutboxFile,
    disk: MemoryDisk,
    rng: Rng,
    card: NewsroomCard,
}

fn id(number: u32) -> MessageId {
    MessageId { phone: PhoneId(0), thread: ThreadId(0), number }
}

impl Bench {
    fn new(seed: u64) -> Self {
        let (mut disk, mut rng) = (MemoryDisk::new(), Rng::seed_from_u64(seed));
        let (file, outbox) = OutboxFile::open(Digest::default(), &mut disk, &mut rng).unwrap();
        let (network, lapses, desks) = Default::default();
        let reading_key = HybridSecret::from_seed([2; 32]).public();
        let card = NewsroomCard {
            network,
            mailbox: NEWSROOM,
            serial: 0,
            reading_key,
            lapses,
            work_bits: 0,
            annex: None,
            desks,
            words: Default::default(),
        };
        let mut bench = Self { outbox, file, disk, rng, card };
        bench.stock();
        bench.save();
        bench
    }

    fn stock(&mut self) {
        self.outbox.advance_reads(&mut self.rng);
        self.outbox.place_reads(|_, _| Some((&self.card, true)), &mut self.rng);
        self.outbox.stock(|_| Some((&self.card, true)), &mut self.rng);
    }

    fn save(&mut self) {
        self.file.save(&mut self.outbox, &mut self.disk, &mut self.rng).unwrap();
    }

    fn restart(&mut self) {
        self.disk.crash(&mut self.rng);
        (self.file, self.outbox) =
            OutboxFile::open(Digest::default(), &mut self.disk, &mut self.rng).unwrap();
    }

    fn add(&mut self, number: u32, len: usize) -> (Stub, Vec<Piece>) {
        let mut pieces = Vec::from_iter((0..len).map(|_| Piece::padding(&mut self.rng)));
        pieces[0].is_opener = true;
        let stub = self.outbox.add(id(number), (NEWSROOM, Round(0)), pieces.clone(), &mut self.rng);
        self.outbox.release();
        (stub, pieces)
    }

    fn slot(&mut self, outcome: Outcome) -> Leaving {
        self.stock();
        let leaving = self.outbox.next(PERIOD, |_| true).unwrap();
        leaving.query.inspect(|query| self.outbox.land(query.label, true));
        self.outbox.settle(leaving.id, outcome, &mut self.rng);
        self.stock();
        leaving
    }

    /// The three packets of a slot.
    fn three(&mut self, period: Round) -> [PieceId; 3] {
        [(); 3].map(|()| self.outbox.next(period, |_| true).unwrap().id)
    }

    fn settle(&mut self, id: PieceId, outcome: Outcome) {
        self.outbox.settle(id, outcome, &mut self.rng);
    }

    fn read(&mut self, mailbox: MailboxId) -> Query {
        let tag = lanternwire_message::Tag::random(&mut self.rng);
        let label = self.outbox.add_read(mailbox, tag, &mut self.rng);
        self.outbox.release_reads();
        self.stock();
        Query { tag, label }
    }

    /// Writes with the power failing after so many changes to the disk. Returns whether it did.
    fn write_until_cut(&mut self, is_beat: bool, mut changes: usize) -> bool {
        let disk = &mut WatchedDisk::new(&mut self.disk, |_, _: DiskChange| {
            changes = changes.checked_sub(1).ok_or(std::io::ErrorKind::Other)?;
            Ok(())
        });
        let write = if is_beat { OutboxFile::beat } else { OutboxFile::slot };
        write(&mut self.file, &mut self.outbox, disk, &mut self.rng).is_err()
    }
}

#[test]
fn a_tip_goes_ahead_of_blanks_and_of_an_earlier_tips_padding() {
    for seed in 0..20 {
        let mut bench = Bench::new(seed);
        bench.slot(STORED);
        let (first, second) = (bench.add(0, 3), bench.add(1, 5));
        let sent = Vec::from_iter((0..8).map(|_| bench.slot(STORED).piece.unwrap()));
        assert!(sent == [first.1, second.1].concat());
        assert_eq!(bench.outbox.follow(id(0), &first.0), Course::Stored);
        assert_eq!(bench.outbox.follow(id(1), &second.0), Course::Stored);
    }
}

#[test]
fn three_pieces_leave_together_and_are_stored_whatever_the_order_of_their_answers() {
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let mut bench = Bench::new(1);
        let (stub, _) = bench.add(0, 3);
        let sent = bench.three(PERIOD);
        for at in order {
            assert!(matches!(bench.outbox.follow(id(0), &stub), Course::Leaving { .. }));
            bench.settle(sent[at], STORED);
        }
        assert_eq!(bench.outbox.follow(id(0), &stub), Course::Stored);
    }
}

#[test]
fn pieces_that_were_stored_ahead_of_their_opener_go_with_it_again_unless_it_joins_their_period() {
    for (period, restarts) in [(PERIOD, false), (PERIOD, true), (PERIOD + 48, false)] {
        let mut bench = Bench::new(1);
        let (stub, _) = bench.add(0, 3);
        let sent = bench.three(PERIOD);
        sent.into_iter().zip([Outcome::Lost, STORED, STORED]).for_each(|(a, b)| bench.settle(a, b));
        bench.save();
        if restarts {
            bench.restart();
        }
        let again = Vec::from_iter(bench.three(period).into_iter().filter(|it| stub.holds(*it)));
        assert_eq!(again, sent[..if period == PERIOD && !restarts { 1 } else { 3 }]);
        again.into_iter().for_each(|piece| bench.settle(piece, Outcome::Stored(period)));
        assert_eq!(bench.outbox.follow(id(0), &stub), Course::Stored);
    }
}

#[test]
fn a_tip_is_not_stored_while_a_piece_is_only_in_a_period_before_its_openers() {
    let mut bench = Bench::new(1);
    let (stub, _) = bench.add(0, 3);
    let ([opener, second, third], next) = (bench.three(PERIOD), PERIOD + 48);
    bench.settle(second, STORED);
    bench.settle(opener, Outcome::Stored(next));
    bench.settle(third, STORED);
    assert_eq!(bench.outbox.follow(id(0), &stub), Course::Leaving { opened: true });
    assert_eq!(bench.three(next)[..2], [second, third]);
}

#[test]
fn a_mailbox_that_refuses_only_openers_draws_one_packet_with_each_refusal_and_ends_no_pause() {
    let mut bench = Bench::new(1);
    let (stub, _) = bench.add(0, 3);
    let [opener, second, third] = bench.three(PERIOD);
    bench.settle(opener, Outcome::Refused(NodeId([0; 32])));
    [second, third].into_iter().for_each(|piece| bench.settle(piece, STORED));
    assert_eq!(bench.outbox.queue[0].header.refusals, 1);
    bench.outbox.hurry();
    assert_eq!(bench.three(PERIOD + 48).map(|piece| stub.holds(piece)), [true, false, false]);
}

#[test]
fn a_tip_that_has_no_room_waits_and_follows() {
    let mut bench = Bench::new(1);
    let tips = [0, 1, 2, 3, 4].map(|number| bench.add(number, 60));
    assert!(bench.outbox.len() <= CAPACITY && bench.outbox.arriving.len() == 1);
    let sent = Vec::from_iter((0..300).map(|_| bench.slot(STORED).piece.unwrap()));
    assert!(sent == tips.map(|(_, pieces)| pieces).concat());
}

#[test]
fn padding_keeps_no_tip_waiting_for_room() {
    for seed in 0..20 {
        let mut bench = Bench::new(seed);
        [60, 60, 60, 60, 14]
            .into_iter()
            .zip(0..)
            .for_each(|(len, number)| _ = bench.add(number, len));
        assert!(bench.outbox.arriving.is_empty() && bench.outbox.len() <= CAPACITY);
    }
}

#[test]
fn a_withdrawn_tip_is_not_taken_for_stored_if_the_vault_forgets_the_withdrawal() {
    let mut bench = Bench::new(1);
    let (stub, _) = bench.add(0, 2);
    bench.save();
    bench.outbox.withdraw(stub.label);
    assert!(!stub.holds(bench.slot(STORED).id));
    bench.write_until_cut(false, 99);
    bench.restart();
    assert_eq!(bench.outbox.follow(id(0), &stub), Course::Dropped { opened: false });
}

#[test]
fn a_refused_envelope_lets_ever_more_pass_and_twelve_exits_drop_it_but_one_exit_does_not() {
    let mut firsts = Vec::new();
    for (seed, exits) in (0..20).zip([1, 12].into_iter().cycle()) {
        let mut bench = Bench::new(seed);
        let (stub, _) = bench.add(0, 2);
        let mut gaps = Vec::new();
        for refusal in 0..12 {
            let mut passed = 0;
            loop {
                bench.stock();
                let piece = bench.outbox.next(PERIOD, |_| true).unwrap().id;
                if stub.holds(piece) {
                    bench.outbox.settle(
                        piece,
                        Outcome::Refused(NodeId([refusal % exits; 32])),
                        &mut bench.rng,
                    );
                    break gaps.push(passed);
                }
                bench.outbox.settle(piece, STORED, &mut bench.rng);
                passed += 1;
            }
        }
        assert!((0..).zip(&gaps).all(|(tries, gap)| *gap <= 2 << tries), "{gaps:?}");
        assert!(gaps[0] == 0 && gaps.iter().sum::<u32>() > 500, "{gaps:?}");
        firsts.push(gaps[1]);
        bench.save();
        bench.restart();
        let is_dropped = bench.outbox.follow(id(0), &stub) == Course::Dropped { opened: false };
        assert_eq!(is_dropped, exits == 12);
    }
    assert!(firsts.iter().sum::<u32>() > 20 && firsts.iter().any(|gap| *gap != firsts[0]));
}

#[test]
fn a_dropped_tip_is_not_taken_for_stored_however_many_are_dropped_after_it() {
    let mut bench = Bench::new(1);
    let (stub, _) = bench.add(0, 2);
    for _ in 0..20 {
        bench.outbox.drop_unlisted(|_| false);
        bench.stock();
        assert_ne!(bench.outbox.follow(id(0), &stub), Course::Stored);
    }
}

/// The vault is told `Stored` only if the mailbox has every piece, and a tip that was confirmed as
/// saved needs no vault to finish.
#[test]
fn no_power_cut_loses_a_saved_tip_or_has_an_unsent_one_taken_for_stored() {
    let (mut unknown, mut finished) = (0, 0);
    for seed in 0..300 {
        let mut bench = Bench::new(seed);
        let len = bench.rng.random_range(2..20);
        let ((stub, pieces), mut stored, mut is_saved) = (bench.add(0, len), Vec::new(), false);
        for step in 0..80 {
            let is_beat = step < 8 && bench.rng.random_ratio(3, 4);
            if !is_beat {
                stored.extend(bench.slot(STORED).piece);
            }
            let changes =
                if bench.rng.random_ratio(1, 5) { bench.rng.random_range(0..8) } else { 99 };
            match bench.write_until_cut(is_beat, changes) {
                true => bench.restart(),
                false => is_saved |= bench.outbox.is_saved() && bench.outbox.ticket == stub.ticket,
            }
        }
        match bench.outbox.follow(id(0), &stub) {
            Course::Stored if pieces.iter().all(|piece| stored.contains(piece)) => finished += 1,
            Course::Unknown if !is_saved => unknown += 1,
            other => panic!("seed {seed}: {other:?}"),
        }
    }
    assert!(unknown > 20 && finished > 100, "{unknown} and {finished}");
}

#[test]
fn a_damaged_piece_drops_its_envelope_and_a_damaged_file_disowns_all() {
    for (from, course) in [(2, Course::Dropped { opened: false }), (0, Course::Unknown)] {
        let mut bench = Bench::new(1);
        let (stub, _) = bench.add(0, 4);
        bench.save();
        (2 * from..260).for_each(|half| bench.disk.write(FILE, half * 2048 + 9, &[7; 9]).unwrap());
        bench.disk.sync(FILE).unwrap();
        bench.restart();
        assert_eq!(bench.outbox.follow(id(0), &stub), course);
    }
}

#[test]
fn a_stored_piece_is_erased_from_the_disk() {
    let mut bench = Bench::new(1);
    let (_, pieces) = bench.add(0, 2);
    bench.save();
    let is_on_disk = |bench: &mut Bench| {
        let file = bench.disk.read(FILE, 0, 130 * 4096).unwrap();
        file.chunks(2048).any(|place| place.starts_with(&*pieces[0].bytes))
    };
    assert!(is_on_disk(&mut bench));
    bench.slot(STORED);
    assert!(!bench.write_until_cut(false, 99) && !is_on_disk(&mut bench));
}

/// The same envelope is a tip in one outbox and a blank in the other.
#[test]
fn a_tip_and_an_equally_long_stored_blank_give_the_same_pieces_and_the_same_bytes_on_disk() {
    let [tip, blank] = [true, false].map(|is_tip| {
        let mut bench = Bench::new(1);
        bench.add(0, 9);
        bench.save();
        if !is_tip {
            bench.outbox.queue[0].mark = None;
        }
        let slot = |slot: u8| {
            let refusal = Outcome::Refused(NodeId([slot; 32]));
            let Leaving { id, mailbox, is_stored, piece, query, .. } =
                bench.slot([STORED, refusal, Outcome::Lost][usize::from(slot % 3)]);
            bench.write_until_cut(false, 99);
            let file = bench.disk.read(FILE, 0, 130 * 4096).unwrap();
            (id, mailbox, is_stored, piece, query, Digest::of("test", &[&file]))
        };
        Vec::from_iter((0..60).map(slot))
    });
    assert!(tip == blank);
}

#[test]
fn the_most_envelopes_fit_in_the_state() {
    let mut bench = Bench::new(1);
    bench.outbox.queue.clear();
    for len in [1; MOST_ENVELOPES - 1].into_iter().chain([CAPACITY + 1 - MOST_ENVELOPES]) {
        let blank = Envelope::new(
            (NEWSROOM, Round(0)),
            true,
            len,
            vec![Piece::padding(&mut bench.rng)],
            &mut bench.rng,
        );
        bench.outbox.queue.push(blank);
    }
    bench.save();
    bench.restart();
    assert_eq!(bench.outbox.len(), CAPACITY);
}

#[test]
fn no_tag_leaves_twice_through_power_cuts_failed_writes_and_a_rotten_state() {
    let mut reads_sent = 0;
    for seed in 0..30 {
        let (mut bench, mut left, mut reads) = (Bench::new(seed), Vec::new(), Vec::new());
        for step in 0..300 {
            let changes =
                if bench.rng.random_ratio(1, 6) { bench.rng.random_range(0..8) } else { 99 };
            let mut is_cut = false;
            match bench.rng.random_range(0..20) {
                0 => drop(bench.add(step, 2)),
                1 => {
                    let state = bench.rng.random_range(0..2) * 4096;
                    bench.disk.write(FILE, state, &[7; 9]).and(bench.disk.sync(FILE)).unwrap();
                    bench.restart();
                }
                to @ 2..6 => reads.push(bench.read(MailboxId(to % 2)).tag),
                6..12 => is_cut = bench.write_until_cut(true, changes),
                _ => {
                    bench.stock();
                    let Leaving { id, query, .. } = bench.outbox.next(PERIOD, |_| true).unwrap();
                    is_cut = bench.write_until_cut(false, changes);
                    if let Some(Query { tag, label }) = query {
                        assert!(is_cut || !left.contains(&tag), "seed {seed}, step {step}");
                        left.extend((!is_cut).then_some(tag));
                        bench.outbox.land(label, !is_cut);
                    }
                    bench.outbox.settle(
                        id,
                        [STORED, Outcome::Lost][step as usize % 2],
                        &mut bench.rng,
                    );
                }
            }
            if bench.rng.random_ratio(1, if is_cut { 2 } else { 10 }) {
                bench.restart();
            }
        }
        reads_sent += reads.iter().filter(|tag| left.contains(tag)).count();
    }
    assert!(reads_sent > 300, "{reads_sent}");
}

#[test]
fn an_envelope_with_more_refusals_than_any_can_have_is_dropped_as_damaged() {
    let left = |refusals| {
        let mut bench = Bench::new(1);
        bench.add(0, 2);
        bench.outbox.queue.iter_mut().for_each(|one| one.header.refusals = refusals as u8);
        bench.save();
        bench.restart();
        bench.outbox.queue.len()
    };
    assert!(left(REFUSALS - 1) > 0 && left(REFUSALS) == 0);
}

#[test]
fn a_read_waits_for_the_vault_and_then_outlasts_a_restart() {
    let mut bench = Bench::new(1);
    let label =
        bench.outbox.add_read(MailboxId(2), Query::random(&mut bench.rng).tag, &mut bench.rng);
    assert!((0..5).all(|_| bench.slot(STORED).mailbox == NEWSROOM));
    bench.outbox.release_reads();
    bench.stock();
    bench.save();
    bench.restart();
    let Leaving { mailbox, query, .. } = bench.slot(Outcome::Lost);
    assert_eq!((mailbox, query.unwrap().label), (MailboxId(2), label));
    assert!(bench.slot(STORED).query.is_none() && !bench.outbox.follow_read(label));
}

#[test]
fn a_new_tip_goes_ahead_of_reads_and_carries_those_for_its_newsroom() {
    let mut bench = Bench::new(1);
    let (other, own) = (bench.read(MailboxId(2)), bench.read(NEWSROOM));
    let (stub, _) = bench.add(0, 2);
    let [first, second, third] = [(); 3].map(|()| bench.slot(STORED));
    assert!(stub.holds(first.id) && stub.holds(second.id));
    assert_eq!((first.query, third.query, third.mailbox), (Some(own), Some(other), MailboxId(2)));
}

/// A file of version 0.5.0 with a tip whose pieces are all ones, twos, threes and fours, and then its stub.
const RELEASED: &[u8] = include_bytes!("../../../../../vectors/outbox-5");

#[test]
fn a_released_outbox_keeps_its_tip_through_a_power_cut_at_any_write_on_a_full_disk() {
    let (file, stub) = RELEASED.split_at(130 * 4096);
    let stub = borsh::from_slice(stub).unwrap();
    for seed in 0..80 {
        let mut bench = Bench::new(seed);
        bench.disk.write(FILE, 0, file).and(bench.disk.sync(FILE)).unwrap();
        bench.disk.set_full(true);
        for changes in [seed % 16, seed % 7] {
            bench.restart();
            bench.write_until_cut(seed >= 32, changes as usize);
        }
        bench.restart();
        for number in 1..=4 {
            assert_eq!(bench.outbox.follow(id(0), &stub), Course::Leaving { opened: number > 1 });
            assert_eq!(*bench.slot(STORED).piece.unwrap().bytes, [number; 1152]);
        }
        bench.save();
        bench.restart();
        let mut blanks = (0..300).filter_map(|_| bench.slot(STORED).piece);
        assert!(blanks.all(|piece| *piece.bytes != [0; 1152]));
        assert_eq!(bench.outbox.follow(id(0), &stub), Course::Stored);
    }
}

#[test]
fn a_saved_tip_outlasts_the_loss_of_any_sector_of_the_states() {
    for (sector, beats) in (0..16).flat_map(|sector| [(sector, 0), (sector, 1)]) {
        let mut bench = Bench::new(1);
        let (stub, _) = bench.add(0, 4);
        (0..beats).for_each(|_| _ = bench.write_until_cut(true, 99));
        bench.save();
        bench.disk.write(FILE, sector * 512, &[7; 512]).and(bench.disk.sync(FILE)).unwrap();
        bench.restart();
        assert_eq!(bench.outbox.follow(id(0), &stub), Course::Leaving { opened: false });
    }
}
