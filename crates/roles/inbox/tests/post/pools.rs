//! From cells to pools, and from pools to tips.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use lanternwire_machine::{Disk, Input, Machine};
use lanternwire_message::envelope::Piece;
use lanternwire_message::{Cell, MAX_TEXT, MessageId, Payload, SealedTip, dense_text};
use lanternwire_post::pool::{Listed, Pool, Span};
use lanternwire_post::talk::Talk;
use lanternwire_protocol::{Params, Round};
use lanternwire_rig::newsroom::{MAILBOX, Rig, files};
use lanternwire_world::{Fate, Node, World};
use rand::Rng as _;

use crate::inbox::talk;
use crate::{Desk, newsroom_with, quick, send};

/// Hours of 20 rounds, and days of 100.
fn brisk() -> Params {
    Params { epoch_rounds: 20, key_rounds: 100, ..quick() }
}

fn pool_files(rig: &mut Rig, replica: usize) -> Vec<(String, Vec<u8>)> {
    let mut all = files(rig.world.disk(rig.replicas[replica]));
    all.retain(|(name, _)| name.starts_with("pool-"));
    all
}

fn run_to(rig: &mut Rig, round: u64) {
    rig.run(round - rig.round().0);
}

/// Counts the bytes of pools that reach a node from now on.
fn count_pages(rig: &mut Rig, to: impl Into<Node>) -> Rc<RefCell<usize>> {
    let (to, bytes) = (to.into(), Rc::new(RefCell::new(0)));
    let seen = bytes.clone();
    rig.world.watch(move |passing| {
        if let Some(Talk::Page { bytes: cells, .. }) = talk(passing).filter(|_| passing.to == to) {
            *seen.borrow_mut() +=
                if cells.len().is_multiple_of(Cell::LEN) { cells.len() } else { 0 };
        }
        Fate::Pass
    });
    bytes
}

fn sealed(rig: &mut Rig, text: &str) -> SealedTip {
    let mut conversation = rig.conversation();
    rig.write(&mut conversation, text)
}

fn noise(rig: &mut Rig, cells: usize) -> Vec<Cell> {
    let cell = |_| {
        let mut bytes = Box::new([0; Cell::LEN]);
        rig.rng.fill(&mut bytes[..]);
        Cell(bytes)
    };
    (0..cells).map(cell).collect()
}

/// Gives a replica cells for the period of `round`, as a peer would.
fn hand(rig: &mut Rig, replica: usize, round: Round, cells: Vec<Cell>) {
    let from = rig.coalition.newsrooms[0].replicas[(replica + 1) % 3].id();
    let bytes = Talk::Cells { id: 0, round, cells }.encode(&rig.params, 0);
    rig.world.with(rig.replicas[replica], |one, io| one.handle(Input::Peer { from, bytes }, io));
}

fn cells_of(rig: &mut Rig, pieces: &[Piece]) -> Vec<Cell> {
    let card = rig.keys().card(MAILBOX).unwrap().clone();
    Cell::seal_all(&Vec::from_iter(pieces.iter().map(|piece| (piece, &card))), &mut rig.rng)
}

#[test]
fn an_open_desk_shows_a_tip_four_rounds_after_its_period_and_not_before_that_ends() {
    let (mut rig, desk) = newsroom_with(Params::default());
    send(&mut rig, 0, "tip");
    run_to(&mut rig, 48);
    assert!(desk.shown().is_empty());
    rig.run(4);
    assert_eq!(desk.shown(), ["tip"]);
}

/// The desk is locked between the two, so it has no earlier pool in memory.
#[test]
fn a_tip_is_shown_whose_opener_comes_after_its_period_has_been_pooled_and_read() {
    let (mut rig, desk) = newsroom_with(Params::default());
    let tip = sealed(&mut rig, &dense_text(2000));
    let cells = rig.cells(&tip);
    run_to(&mut rig, 47);
    let late = rig.slice(&cells[..1]);
    assert!(rig.confirms(0, &cells[1..]));
    run_to(&mut rig, 53);
    assert!(rig.offer_from(rig.exit, 1, &late.slice).is_some());
    desk.unlock(&mut rig, 4);
    run_to(&mut rig, 102);
    assert_eq!(desk.shown(), [dense_text(2000)]);
}

#[test]
fn a_tip_whose_slice_is_late_waits_for_its_pool_no_longer_than_it_was_late() {
    for late in [3, 5, 7] {
        let (mut rig, desk) = newsroom_with(Params::default());
        let tip = sealed(&mut rig, "tip");
        let cells = rig.cells(&tip);
        run_to(&mut rig, 47);
        let slow = rig.slice(&cells);
        run_to(&mut rig, 48 + late);
        assert!(rig.offer_from(rig.exit, 1, &slow.slice).is_some());
        // The desk takes two rounds to read a pool.
        run_to(&mut rig, 48 + 2 * late + 2);
        assert_eq!(desk.shown(), ["tip"], "{late} rounds late");
    }
}

#[test]
fn late_cells_in_every_round_make_a_replica_only_four_further_pools() {
    let (mut rig, _desk) = newsroom_with(Params::default());
    for round in 47..68 {
        run_to(&mut rig, round);
        let cells = noise(&mut rig, 1);
        hand(&mut rig, 0, Round(47), cells);
    }
    run_to(&mut rig, 80);
    assert_eq!(pool_files(&mut rig, 0).len(), 5);
}

#[test]
fn a_desk_that_is_asked_does_not_wait_for_the_period_to_end() {
    let (mut rig, desk) = newsroom_with(Params::default());
    send(&mut rig, 0, "tip");
    rig.world.with(desk.node, |reader, io| reader.inbox.ask(io.now.steady));
    let has_all = |world: &mut World| desk.has_fetched_all(world);
    assert!(rig.world.run_until(rig.params.round(), has_all));
    assert_eq!(desk.shown(), ["tip"]);
}

#[test]
fn a_days_cells_end_in_one_file_that_is_the_same_whenever_they_came() {
    let (mut first, _) = newsroom_with(brisk());
    let cells = noise(&mut first, 1200);
    let stored = |rounds: [u64; 3], order: [usize; 3]| {
        let (mut rig, _desk) = newsroom_with(brisk());
        for (round, third) in rounds.into_iter().zip(order) {
            run_to(&mut rig, round);
            hand(&mut rig, third, Round(round), cells[400 * third..][..400].to_vec());
        }
        run_to(&mut rig, 210);
        let all = [0, 1, 2].map(|replica| pool_files(&mut rig, replica));
        assert!(all[0].len() == 1 && all[1] == all[0] && all[2] == all[0]);
        let holders = files(rig.world.disk(rig.replicas[0]))
            .into_iter()
            .filter(|(_, file)| file.windows(Cell::LEN).any(|one| one == &cells[0].0[..]));
        assert_eq!(holders.count(), 1);
        all
    };
    assert!(stored([5, 6, 7], [0, 1, 2]) == stored([10, 50, 90], [2, 0, 1]));
}

#[test]
fn a_desk_fetches_each_cell_once_though_pools_merge_and_it_is_locked_at_times() {
    let (mut rig, desk) = newsroom_with(brisk());
    let (fetched, mut stored) = (count_pages(&mut rig, desk.node), 0);
    for turn in 0..160 {
        stored += send(&mut rig, turn % 3, &turn.to_string()).len() * Cell::LEN;
        match turn % 40 {
            10 => rig.world.kill(desk.node),
            15 => rig.world.start(desk.node).unwrap(),
            _ => {}
        }
        rig.run(2);
    }
    rig.run(8);
    assert_eq!((desk.shown().len(), desk.tips().len()), (160, 160));
    assert!(*fetched.borrow() < stored * 11 / 10, "{fetched:?} bytes of {stored}");
    assert!(pool_files(&mut rig, 0).len() < 20);
}

#[test]
fn replicas_that_hold_the_same_cells_copy_no_pool() {
    let (mut rig, _desk) = newsroom_with(brisk());
    let replica = rig.replicas[0];
    let copied = count_pages(&mut rig, replica);
    for turn in 0..120 {
        send(&mut rig, turn % 3, "tip");
        rig.run(2);
    }
    assert_eq!(*copied.borrow(), 0);
}

#[test]
fn a_tip_whose_opener_turns_up_long_after_its_other_pieces_is_shown() {
    for wait in [4, 60, 300] {
        let (mut rig, desk) = newsroom_with(brisk());
        let pieces = sealed(&mut rig, &dense_text(5000)).pieces();
        let (mut cells, first) = (cells_of(&mut rig, &pieces), rig.round());
        rig.run(30);
        let now = rig.round();
        hand(&mut rig, 0, now, cells.split_off(1));
        for _ in 0..wait / 4 {
            send(&mut rig, 0, "other");
            rig.run(4);
        }
        let before = desk.shown().len();
        hand(&mut rig, 1, first, cells);
        rig.run(12);
        assert!(desk.shown().len() > before, "after {wait} rounds");
        assert_eq!(desk.shown().last().unwrap().len(), 5000, "after {wait} rounds");
    }
}

#[test]
fn what_a_desk_fetches_after_a_late_pool_does_not_show_whether_that_held_a_tip() {
    let fetched = |is_tip: bool| {
        let (mut rig, desk) = newsroom_with(brisk());
        let card = rig.keys().card(MAILBOX).unwrap().clone();
        let (blank, tip) = (Piece::blank(&card, &mut rig.rng), sealed(&mut rig, "tip").pieces());
        let (late, first) = (if is_tip { tip[0].clone() } else { blank }, rig.round());
        for _ in 0..20 {
            rig.run(4);
            send(&mut rig, 0, "other");
        }
        rig.run(8);
        let (fetched, cells) = (count_pages(&mut rig, desk.node), cells_of(&mut rig, &[late]));
        hand(&mut rig, 1, first, cells);
        rig.run(8);
        fetched.take()
    };
    assert!(fetched(true) > Cell::LEN && fetched(true) == fetched(false));
}

#[test]
fn a_pool_that_is_too_large_for_memory_gives_its_tips_and_leaves_no_file() {
    let (mut rig, desk) = newsroom_with(Params::default());
    let pieces = sealed(&mut rig, &dense_text(60_000)).pieces();
    let (mut cells, now) = (cells_of(&mut rig, &pieces), rig.round());
    cells.extend(noise(&mut rig, 33_000));
    hand(&mut rig, 0, now, cells);
    rig.run(52);
    assert_eq!(desk.shown(), [dense_text(60_000)]);
    assert!(rig.world.disk(desk.node).bytes_used() < 300_000);
}

#[test]
fn a_pool_that_each_replica_holds_with_another_page_damaged_is_mended_on_all() {
    let (mut rig, desk) = newsroom_with(brisk());
    rig.world.kill(desk.node);
    let pieces = sealed(&mut rig, &dense_text(60_000)).pieces();
    let (mut cells, now) = (cells_of(&mut rig, &pieces), rig.round());
    cells.extend(noise(&mut rig, 1500));
    hand(&mut rig, 0, now, cells);
    run_to(&mut rig, 210);
    let sound = pool_files(&mut rig, 0);
    for replica in 0..3 {
        let disk = rig.world.disk(rig.replicas[replica]);
        disk.write(&sound[0].0, 650_000 * replica as u64 + 9, b"rot").unwrap();
    }
    rig.world.start(desk.node).unwrap();
    rig.run(30);
    assert_eq!(desk.shown(), [dense_text(60_000)]);
    assert!(rig.world.status(rig.replicas[0])["problems"].to_string().contains("damaged"));
}

#[test]
fn a_replica_that_returns_with_pools_which_the_others_have_merged_costs_the_desk_no_fetch() {
    let (mut rig, desk) = newsroom_with(brisk());
    for turn in 0..60 {
        send(&mut rig, 0, "tip");
        if turn == 10 {
            rig.world.kill(rig.replicas[2]);
        }
        rig.run(4);
    }
    rig.run(8);
    let fetched = count_pages(&mut rig, desk.node);
    rig.world.start(rig.replicas[2]).unwrap();
    rig.run(8);
    assert!(pool_files(&mut rig, 2) == pool_files(&mut rig, 0));
    assert_eq!(*fetched.borrow(), 0);
}

/// Has replica 0 seem to list what `lie` makes of the index that the desk would have had.
fn lie_to(rig: &mut Rig, desk: &Desk, rounds: u64, lie: impl Fn(&mut Vec<Listed>)) {
    let (to, liar, caught) = (desk.node.0, rig.replicas[0].0, Rc::new(RefCell::new(Vec::new())));
    let catch = caught.clone();
    rig.world.watch(move |passing| match talk(passing).filter(|_| passing.to == to) {
        Some(Talk::Listing(listing)) if passing.from == liar => {
            catch.borrow_mut().push(listing);
            Fate::Lose
        }
        Some(Talk::Page { .. }) if passing.from == liar => Fate::Lose,
        // The liar is heard first.
        Some(Talk::Listing(_)) => Fate::Delay(lanternwire_machine::Duration::from_millis(150)),
        _ => Fate::Pass,
    });
    let from = rig.coalition.newsrooms[0].replicas[0].id();
    for _ in 0..20 * rounds {
        rig.world.run_for(rig.params.round() / 20);
        for mut listing in caught.take() {
            listing.index.iter_mut().for_each(|index| lie(&mut index.pools));
            let bytes = Talk::Listing(listing).encode(&rig.params, 1);
            rig.world.with(desk.node, |one, io| one.handle(Input::Peer { from, bytes }, io));
        }
    }
}

#[test]
fn a_broken_replica_hides_no_pool_by_calling_it_a_merge_of_one_that_has_been_read() {
    let (mut rig, desk) = newsroom_with(quick());
    send(&mut rig, 1, "first");
    rig.run(8);
    send(&mut rig, 1, "second");
    lie_to(&mut rig, &desk, 8, |pools| {
        let read = pools[0].pool.name;
        pools.iter_mut().for_each(|one| one.parts = vec![read]);
    });
    assert_eq!(desk.shown(), ["first", "second"]);
}

#[test]
fn a_broken_replica_holds_no_tip_up_by_listing_pools_that_it_never_sends() {
    let (mut rig, desk) = newsroom_with(quick());
    let params = rig.params;
    let invented = move |number: u8| {
        let span = Span::period(&params, Round(0));
        Listed { pool: Pool { span, name: MessageId([number; 16]), cells: 9 }, parts: Vec::new() }
    };
    send(&mut rig, 1, "tip");
    lie_to(&mut rig, &desk, 12, |pools| pools.extend((0..100).map(invented)));
    assert_eq!(desk.shown(), ["tip"]);
    assert!(desk.has_fetched_all(&rig.world));
    assert!(rig.world.status(desk.node)["bytes_waiting"].as_u64() < Some(20_000));
}

#[test]
fn the_notes_of_two_copies_of_a_desk_are_both_kept_until_a_third_has_read_them() {
    let (mut rig, desk) = newsroom_with(quick());
    let disks =
        Vec::from_iter(rig.replicas.clone().into_iter().map(|it| rig.world.disk(it).clone()));
    let notes = |rig: &mut Rig| {
        let all = files(rig.world.disk(rig.replicas[0])).into_iter();
        Vec::from_iter(all.filter(|(name, _)| name.starts_with("note")))
    };
    let tips = ["one", "two"].map(|text| sealed(&mut rig, text));
    let mut left = Vec::new();
    for tip in &tips {
        rig.world.kill(desk.node);
        rig.replicas.clone().into_iter().for_each(|one| rig.world.kill(one));
        rig.replicas
            .clone()
            .into_iter()
            .zip(&disks)
            .for_each(|(it, disk)| rig.restart_on(it, disk.clone()));
        rig.wipe(desk.node);
        rig.run(4);
        assert!(rig.store(0, tip));
        rig.run(3);
        left.extend(notes(&mut rig));
    }
    rig.world.kill(desk.node);
    rig.world.kill(rig.replicas[1]);
    let disk = rig.world.disk(rig.replicas[1]);
    disk.write(&left[0].0, 0, &left[0].1).and_then(|()| disk.sync(&left[0].0)).unwrap();
    rig.world.start(rig.replicas[1]).unwrap();
    rig.run(6);
    assert_eq!(BTreeSet::from_iter(notes(&mut rig)), BTreeSet::from_iter(left));
    tips.iter().for_each(|tip| assert!(rig.store(0, tip)));
    rig.wipe(desk.node);
    rig.run(4);
    assert_eq!((desk.shown(), desk.tips().len()), (vec!["one".into(), "two".into()], 4));
    assert_eq!(notes(&mut rig).len(), 1);
}

#[test]
fn a_loop_is_answered_as_a_cell_is_and_neither_it_nor_a_tag_is_stored() {
    let (mut rig, _desk) = newsroom_with(quick());
    let tip = sealed(&mut rig, "tip");
    let payloads = [rig.cells(&tip).remove(0), Payload::Loop];
    assert!(rig.confirms(0, &payloads));
    let Payload::Cell { tag, .. } = &payloads[0] else { panic!() };
    assert!(!rig.disk_holds(rig.replicas[0], &tag.0));
    rig.run(8);
    assert_eq!(pool_files(&mut rig, 1)[0].1.len(), Cell::LEN + 32);
}

#[test]
fn an_interrupted_sync_resumes_without_fetching_again() {
    let (mut rig, desk) = newsroom_with(quick());
    rig.world.kill(desk.node);
    let mut stored = 0;
    for turn in 0..200 {
        stored += send(&mut rig, turn % 3, &dense_text(3000)).len() * Cell::LEN;
        rig.run(1);
    }
    let slow = rig.params.round() / 4;
    rig.world.watch(move |passing| match talk(passing) {
        Some(Talk::Page { .. }) => Fate::Delay(slow),
        _ => Fate::Pass,
    });
    rig.world.start(desk.node).unwrap();
    assert!(rig.world.run_until(rig.params.rounds(30), |_| desk.tips().len() >= 100));
    rig.world.run_for(slow / 2);
    rig.world.kill(desk.node);
    let (left, fetched) = (200 - desk.tips().len(), count_pages(&mut rig, desk.node));
    rig.world.start(desk.node).unwrap();
    rig.run(8);
    assert_eq!((desk.shown().len(), desk.tips().len()), (200, 200));
    assert!(left > 50 && *fetched.borrow() <= left * stored / 200, "{left}, {fetched:?}");
}

/// Long envelopes that lack their last pieces, which take the most of a desk's memory for a cell.
fn flood(rig: &mut Rig, envelopes: usize) {
    for _ in 0..envelopes {
        let pieces = sealed(rig, &dense_text(MAX_TEXT)).pieces();
        let (cells, round) = (cells_of(rig, &pieces[..pieces.len() - 1]), rig.round());
        (0..3).for_each(|replica| hand(rig, replica, round, cells.clone()));
    }
    rig.run(8);
}

#[test]
fn a_flood_of_envelopes_that_never_end_loses_and_delays_no_tip_that_is_on_its_way() {
    let (mut rig, desk) = newsroom_with(Params { keep_rounds: 600, list_rounds: 60, ..quick() });
    let spills = |rig: &mut Rig| {
        let files = rig.world.disk(desk.node).list().unwrap().into_iter();
        Vec::from_iter(files.filter(|file| file.starts_with("ledger-spill")))
    };
    let mut ends = Vec::from_iter((0..40).map(|number| {
        let tip = sealed(&mut rig, &format!("tip {number}"));
        let mut cells = rig.cells(&tip);
        assert!(rig.confirms(0, &cells[..1]));
        cells.remove(1)
    }));
    let mut finish_ten = |rig: &mut Rig| {
        assert!(rig.confirms(1, &ends.split_off(ends.len() - 10)));
        rig.run(8);
        assert_eq!(desk.shown().len(), 40 - ends.len());
    };
    flood(&mut rig, 1100);
    assert_eq!(spills(&mut rig).len(), 4);
    finish_ten(&mut rig);
    flood(&mut rig, 250);
    rig.world.crash(desk.node);
    rig.world.start(desk.node).unwrap();
    finish_ten(&mut rig);
    flood(&mut rig, 250);
    spills(&mut rig).iter().for_each(|file| rig.world.disk(desk.node).remove(file).unwrap());
    rig.run(8);
    finish_ten(&mut rig);
    finish_ten(&mut rig);
    rig.run(800);
    rig.tip(0, "later");
    rig.run(8);
    assert!(spills(&mut rig).is_empty() && desk.shown().len() == 41);
}

/// A desk with this many MiB to spare has read the opener of a slow tip, and then junk has come.
/// The tip is confirmed after that, and so is a prompt one.
fn flooded(spare: u64, junk: fn(&mut Rig)) -> (Rig, Desk) {
    let (mut rig, desk) = newsroom_with(Params { keep_rounds: 600, list_rounds: 60, ..quick() });
    let tip = sealed(&mut rig, "slow");
    let cells = rig.cells(&tip);
    assert!(rig.confirms(0, &cells[..1]));
    rig.run(8);
    let disk = rig.world.disk(desk.node);
    disk.set_capacity(Some(disk.bytes_used() + (spare << 20)));
    junk(&mut rig);
    assert!(rig.confirms(1, &cells[1..]));
    rig.tip(0, "prompt");
    rig.run(12);
    (rig, desk)
}

fn outgrow_100_mib(rig: &mut Rig) {
    (0..7).for_each(|_| flood(rig, 250));
}

fn make_room(rig: &mut Rig, desk: &Desk) {
    rig.world.disk(desk.node).set_capacity(Some(1 << 30));
    rig.run(16);
}

#[test]
fn a_flood_leaves_room_on_the_disk_for_prompt_tips_and_a_slow_one_comes_once_there_is_more() {
    let (mut rig, desk) = flooded(100, outgrow_100_mib);
    assert_eq!(desk.shown(), ["prompt"]);
    assert!(rig.world.disk(desk.node).free() >= 32 << 20);
    rig.world.crash(desk.node);
    rig.world.start(desk.node).unwrap();
    let fetched = count_pages(&mut rig, desk.node);
    rig.run(8);
    let lacks_room = |rig: &Rig| rig.world.get(desk.node).unwrap().inbox.summary().lacks_room;
    assert!(lacks_room(&rig) && fetched.take() < 16 << 20, "it went back with no room");
    let may_erase = |rig: &Rig| rig.world.get(desk.node).unwrap().inbox.fetched_until().is_some();
    assert!(!may_erase(&rig), "its owner would erase a thread whose follow-up waits");
    make_room(&mut rig, &desk);
    assert_eq!(desk.shown(), ["prompt", "slow"]);
    assert!(
        !lacks_room(&rig)
            && rig.world.run_until(rig.params.rounds(8), |world| {
                world.get(desk.node).unwrap().inbox.fetched_until().is_some()
            })
    );
}

#[test]
fn a_slow_tip_comes_though_junk_outgrows_the_disk_until_it_expires() {
    let (mut rig, desk) = flooded(100, outgrow_100_mib);
    let is_sweeping = |rig: &mut Rig| {
        rig.world.disk(desk.node).list().unwrap().iter().any(|it| it.starts_with("ledger-sweep"))
    };
    let is_reached = |rig: &mut Rig, state| {
        let tick = rig.params.round() / 64;
        (0..64 * 200).any(|_| (rig.world.run_for(tick), is_sweeping(rig)).1 == state)
    };
    assert!(is_reached(&mut rig, true), "no sweep began");
    rig.world.crash(desk.node);
    rig.world.start(desk.node).unwrap();
    rig.tip(0, "meanwhile");
    assert!(is_reached(&mut rig, false), "the sweep never ended");
    rig.run(12);
    let mut shown = desk.shown();
    shown.sort();
    assert!(shown.contains(&"slow".into()), "the slow tip never came");
    assert_eq!(shown, ["meanwhile", "prompt", "slow"]);
    assert!(rig.world.disk(desk.node).free() >= 32 << 20);
}

/// A pool of 40 MB has a tip of ten pieces.
fn amid_junk(spare: u64) -> (Rig, Desk) {
    flooded(spare, |rig| {
        let tip = sealed(rig, &format!("amid junk{}", dense_text(10_000)));
        let (cells, round) =
            ([cells_of(rig, &tip.pieces()), noise(rig, 33_000)].concat(), rig.round());
        for (replica, lot) in (0..3).flat_map(|it| cells.chunks(64).map(move |lot| (it, lot))) {
            hand(rig, replica, round, lot.to_vec());
        }
        rig.run(8);
    })
}

fn starts(desk: &Desk) -> Vec<String> {
    desk.shown().iter().map(|text| text.chars().take(9).collect()).collect()
}

#[test]
fn a_pool_that_outgrows_the_disk_is_read_in_shares() {
    let (rig, desk) = amid_junk(20);
    assert_eq!(starts(&desk), ["amid junk", "prompt", "slow"]);
    assert!(!rig.world.get(desk.node).unwrap().inbox.summary().disk_failing);
}

#[test]
fn a_pool_that_outgrows_a_full_disk_holds_up_no_later_one_and_is_read_once_there_is_room() {
    let (mut rig, desk) = amid_junk(1);
    assert_eq!(desk.shown(), ["prompt", "slow"]);
    assert!(rig.world.get(desk.node).unwrap().inbox.summary().disk_failing);
    make_room(&mut rig, &desk);
    assert_eq!(starts(&desk), ["amid junk", "prompt", "slow"]);
    assert!(!rig.world.get(desk.node).unwrap().inbox.summary().disk_failing);
}

#[test]
fn a_replica_whose_copies_come_late_costs_the_desk_little_more_than_one_more_fetch() {
    let (mut rig, desk) = newsroom_with(quick());
    let (fetched, mut lots) = (count_pages(&mut rig, desk.node), Vec::new());
    for step in 0..120 {
        let (round, cells) = (rig.round(), noise(&mut rig, 20));
        (1..3).for_each(|replica| hand(&mut rig, replica, round, cells.clone()));
        lots.push((round, cells));
        if step >= 16 {
            let (round, cells) = lots.remove(0);
            hand(&mut rig, 0, round, cells);
        }
        rig.run(1);
    }
    let times = fetched.take() as f64 / (120 * 20 * Cell::LEN) as f64;
    assert!(times < 2.2, "it fetched {times:.1} times what was stored");
}
