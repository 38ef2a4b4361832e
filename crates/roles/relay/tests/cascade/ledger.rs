//! What a relay has signed, long after it signed it.

use lanternwire_machine::{Action, Disk, Input, Machine};
use lanternwire_protocol::wire::{Message, Question, Request, Response};
use lanternwire_protocol::{BatchId, Digest, FromGateway, HOPS, Hop, Params, Trail, codec};
use lanternwire_world::Node;

use crate::rig::{ROUND, Rig, params};

/// The statements that a relay shows a gateway for a batch.
fn shown(rig: &mut Rig, hop: usize, batch: BatchId) -> Option<Box<Trail>> {
    let ask = Request::Ask { batch, hop: Hop::new(hop)?, question: Question::Statements };
    let ask = FromGateway::Forward { number: 0, origin: 0, request: codec::encode(&ask) };
    let (from, bytes) =
        (rig.roster.seats[0].body.witness, codec::encode(&Message::FromGateway(ask)));
    let told = rig.world.with(rig.at(hop), |relay, io| {
        relay.handle(Input::Peer { from, bytes }, io);
        relay.poll(io);
        io.actions.iter().find_map(|action| match action {
            Action::Send { bytes, .. }
                if let Ok(Message::Forwarded(0, told)) = codec::decode(bytes) =>
            {
                codec::decode(&told).ok()
            }
            _ => None,
        })
    });
    if let Response::Trail(trail) = told?? { Some(trail) } else { None }
}

/// Whether those have its own receipt and return.
fn shows_its_own(rig: &mut Rig, hop: usize, batch: BatchId) -> bool {
    let Some(trail) = shown(rig, hop, batch) else { return false };
    trail.receipts.iter().any(|one| one.check_from(rig.id(hop)).is_ok())
        && trail.back.returns.iter().any(|one| one.check_from(rig.id(hop)).is_ok())
}

fn with_a_batch(params: Params) -> (Rig, BatchId) {
    keeping_lists(Params { list_rounds: 30, ..params })
}

fn keeping_lists(params: Params) -> (Rig, BatchId) {
    let mut rig = Rig::with(1, params, 5, 4);
    rig.run(3);
    let batch = rig.roster.batch(0, rig.round());
    rig.run(4);
    (rig, batch)
}

#[test]
fn every_hop_shows_its_receipt_after_the_lists_have_gone() {
    let (mut rig, batch) = with_a_batch(params());
    rig.run(50);
    assert!((0..HOPS).all(|hop| shows_its_own(&mut rig, hop, batch)));
}

#[test]
fn a_nearly_full_disk_gives_up_its_lists_of_over_two_hours_ago() {
    let quiet = Params { epoch_rounds: 9000, slot_rounds: 20, witness_loops: 0, ..params() };
    let mut rig = Rig::with(1, Params { list_rounds: 8100, ..quiet }, 5, 1);
    rig.run(10);
    let disk = rig.world.disk(rig.at(2));
    disk.set_capacity(Some(disk.bytes_used() + (512 << 20)));
    let has_first = |rig: &mut Rig, hop, first: &String| {
        rig.world.disk(rig.at(hop)).list().unwrap().contains(first)
    };
    let files = rig.world.disk(rig.at(2)).list().unwrap();
    let first = files.into_iter().find(|file| file.starts_with("trail-")).unwrap();
    rig.run(1600);
    assert!(has_first(&mut rig, 2, &first));
    rig.run(250);
    assert!(!has_first(&mut rig, 2, &first) && has_first(&mut rig, 1, &first));
}

#[test]
fn a_network_that_starts_forty_days_ahead_keeps_its_receipts() {
    let (mut rig, _) = with_a_batch(params());
    let volumes = |rig: &mut Rig| {
        let files = rig.world.disk(rig.at(2)).list().unwrap();
        Vec::from_iter(files.into_iter().filter(|file| file.starts_with("signed-")))
    };
    let before = volumes(&mut rig);
    let mut all: Vec<Node> = rig.relays.values().map(|one| one.0).collect();
    all.extend(rig.witnesses.iter().map(|one| one.0));
    all.extend(rig.authorities.iter().map(|one| one.0));
    all.extend(rig.mailboxes.iter().copied());
    rig.world.kill(rig.phones);
    all.iter().for_each(|node| rig.world.kill(*node));
    for node in all {
        rig.world.skew(node, 40 * 86_400_000);
        rig.world.start(node).unwrap();
    }
    rig.world.run_for(params().rounds(20));
    assert!(rig.status(2)["round"].as_u64() > Some(params().keep_rounds));
    let after = volumes(&mut rig);
    assert!(!before.is_empty() && before.iter().all(|file| after.contains(file)), "{after:?}");
}

#[test]
fn a_relay_whose_disk_has_been_full_since_its_last_volume_still_starts() {
    let (mut rig, batch) = with_a_batch(params());
    // What an earlier release left when it could not begin a volume.
    rig.world.disk(rig.at(2)).write("signed-9-0000000000.log.new", 0, &[]).unwrap();
    rig.world.disk(rig.at(2)).set_full(true);
    rig.run(40);
    rig.world.kill(rig.at(2));
    rig.world.start(rig.at(2)).expect("a full disk is no reason not to start");
    rig.run(3);
    assert!(shows_its_own(&mut rig, 2, batch));
}

/// Hop 3 has signed for the batch and returned it, with no room for its trail, and has let it go.
fn with_an_unsaved_trail() -> (Rig, BatchId) {
    let mut rig = Rig::with(1, params(), 5, 4);
    rig.run_into_round(ROUND / 2);
    let batch = rig.roster.batch(0, rig.round());
    rig.world.disk(rig.at(2)).set_full_for("trail");
    rig.run(12);
    assert!(rig.tap().returns.contains_key(&(rig.id(2), batch)));
    (rig, batch)
}

#[test]
fn a_relay_that_had_no_room_for_a_trail_fetches_its_neighbours_copies() {
    let (mut rig, batch) = with_an_unsaved_trail();
    rig.world.disk(rig.at(2)).set_full(false);
    shown(&mut rig, 2, batch);
    rig.run(1);
    assert_eq!(shown(&mut rig, 2, batch).map(|trail| trail.receipts.len()), Some(HOPS));
    assert!(shows_its_own(&mut rig, 2, batch));
}

#[test]
fn one_that_still_has_no_room_shows_its_own_receipt_and_return() {
    let (mut rig, batch) = with_an_unsaved_trail();
    shown(&mut rig, 2, batch);
    rig.run(2);
    assert!(shows_its_own(&mut rig, 2, batch));
}

/// Flips a bit of the last copy of `part` in one of hop 3's files.
fn spoil(rig: &mut Rig, file: &str, part: &[u8]) {
    let disk = rig.world.disk(rig.at(2));
    let len = disk.size(file).unwrap().unwrap() as usize;
    let bytes = disk.read(file, 0, len).unwrap();
    let at = bytes.windows(part.len()).rposition(|one| one == part).unwrap() + part.len() - 40;
    disk.write(file, at as u64, &[bytes[at] ^ 1]).unwrap();
    disk.sync(file).unwrap();
}

fn trail_file(batch: BatchId) -> String {
    format!("trail-{}-{}", batch.round.0, batch.epoch.0)
}

#[test]
fn a_damaged_trail_is_never_shown_and_is_fetched_again() {
    let (mut rig, batch) = keeping_lists(params());
    let whole = shown(&mut rig, 2, batch).unwrap();
    // Until then its steps are in memory.
    rig.run(33);
    spoil(&mut rig, &trail_file(batch), &borsh::to_vec(&whole.receipts[2]).unwrap());
    assert!(shown(&mut rig, 2, batch).is_none(), "it showed the damaged trail");
    rig.run(1);
    assert_eq!(shown(&mut rig, 2, batch).map(|trail| trail.receipts), Some(whole.receipts));
}

#[test]
fn a_trail_that_an_earlier_release_saved_with_no_checksum_is_shown() {
    let (mut rig, batch) = with_a_batch(params());
    let whole = shown(&mut rig, 2, batch).unwrap();
    rig.run(8);
    let disk = rig.world.disk(rig.at(2));
    disk.remove(&trail_file(batch)).unwrap();
    disk.write(&trail_file(batch), 0, &codec::encode(&whole)).unwrap();
    assert_eq!(shown(&mut rig, 2, batch).map(|trail| trail.receipts), Some(whole.receipts));
}

#[test]
fn a_damaged_record_in_an_old_volume_hides_no_other_receipt() {
    let (mut rig, batch) = with_a_batch(params());
    let next = BatchId { round: batch.round + 1, ..batch };
    let lost = shown(&mut rig, 2, next).unwrap().receipts.remove(2);
    rig.run(90);
    rig.world.kill(rig.at(2));
    spoil(&mut rig, "signed-0-0000000000.log", &borsh::to_vec(&lost).unwrap());
    rig.world.start(rig.at(2)).unwrap();
    rig.run(3);
    let later = BatchId { round: batch.round + 2, ..batch };
    assert!(shows_its_own(&mut rig, 2, batch) && shows_its_own(&mut rig, 2, later));
}

#[test]
fn nor_does_a_read_error_hide_any_once_it_has_passed() {
    let (mut rig, batch) = with_a_batch(params());
    rig.run(90);
    rig.world.kill(rig.at(2));
    rig.world.start(rig.at(2)).unwrap();
    rig.run(3);
    let (file, disk) = ("signed-0-0000000000.log", rig.world.disk(rig.at(2)));
    let len = disk.size(file).unwrap().unwrap();
    disk.set_bad_sectors(file, 20..len).unwrap();
    assert!(!shows_its_own(&mut rig, 2, batch));
    rig.world.disk(rig.at(2)).set_bad_sectors(file, 0..0).unwrap();
    rig.run(2);
    assert!(shows_its_own(&mut rig, 2, batch));
}

#[test]
fn no_flipped_bit_makes_a_trails_checksum_part_of_the_trail() {
    let (mut rig, batch) = with_a_batch(params());
    rig.run(8);
    let (file, disk) = (trail_file(batch), rig.world.disk(rig.at(2)));
    let len = disk.size(&file).unwrap().unwrap() as usize;
    let trail_len = {
        let bytes = disk.read(&file, 0, len).unwrap();
        (0..=len).rfind(|end| codec::decode::<Trail>(&bytes[..*end]).is_ok()).unwrap()
    };
    // A trail ends in a list of digests, whose length one bit can raise by one.
    assert!((1..size_of::<Digest>()).contains(&(len - trail_len)));
}

#[test]
fn an_entry_keeps_the_lists_of_batches_that_stall_behind_it() {
    let (mut rig, _) = with_a_batch(params());
    rig.world.kill(rig.at(1));
    rig.run(1);
    let batch = rig.roster.batch(0, rig.round() - 1);
    rig.run(4);
    assert!(rig.world.disk(rig.at(0)).size(&trail_file(batch)).unwrap().is_some());
}
