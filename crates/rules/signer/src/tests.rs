//! Each way in which the rest of a relay might try to make the signer lie.

use lanternwire_evidence::{BadClaim, judge};
use lanternwire_machine::{DiskChange, Now, WatchedDisk};
use lanternwire_protocol::{BatchId, Hop, Proof, codec};
use lanternwire_store::{Contents, MemoryDisk};
use rand::SeedableRng;

use super::*;

fn open(disk: &mut dyn Disk, seed: u64) -> (Signer, Layer) {
    let (rng, actions) = (&mut Rng::seed_from_u64(seed), &mut Vec::new());
    let (files, identity) = (disk.list().unwrap(), Identity::from_seed([1; 32]));
    let io = &mut Io { now: Now::default(), disk, rng, actions };
    let mut signer =
        Signer::open(identity, Params::default(), Box::new(Honest), &files, io).unwrap();
    let mix_key = new_key(&mut signer, Epoch(0), io.rng, io.disk);
    (signer, Layer { batch: BatchId::default(), hop: Hop::ENTRY, mix_key, mailboxes: 1 })
}

fn new_key(signer: &mut Signer, epoch: Epoch, rng: &mut Rng, disk: &mut dyn Disk) -> MixKey {
    signer.keys.offer(epoch, |_, _| false, rng);
    save_keys(signer, disk).unwrap();
    signer.keys.offer(epoch, |_, _| false, rng).unwrap()
}

fn save_keys(signer: &mut Signer, disk: &mut dyn Disk) -> Result<(), lanternwire_store::Error> {
    let (rng, actions) = (&mut Rng::seed_from_u64(0), &mut Vec::new());
    let io = &mut Io { now: Now::default(), disk, rng, actions };
    signer.save_keys(io)?;
    io.finish_jobs();
    signer.save_keys(io)
}

/// Mixes packets that don't peel, and adds one of its own.
fn mix(
    signer: &mut Signer,
    layer: Layer,
    packets: &[u8],
    disk: &mut dyn Disk,
) -> Result<Output, Unsigned> {
    let mut pile = signer.pile(layer).unwrap();
    pile.add_all(packets.iter().map(|byte| vec![*byte; 100].into()));
    lock(&signer.steps).mix(
        (pile.close(), &Params::default()),
        |rng| vec![rng.random::<[u8; 32]>().into()],
        disk,
    )
}

#[test]
fn what_an_entry_stores_is_the_packets_that_it_was_given_in_the_order_of_their_digests() {
    let ((signer, layer), rng) = (open(&mut MemoryDisk::new(), 1), &mut Rng::seed_from_u64(2));
    let info = codec::bare(&(*b"lanternwire/1/layer", layer.batch, layer.hop, layer.mailboxes));
    let seal = |_| lanternwire_crypto::hpke::seal(&layer.mix_key, &info, &[7; 100], rng).into();
    let mut given = Vec::from_iter(Hashed::all((0..400).map(seal)));
    let mut pile = signer.pile(layer).unwrap();
    pile.add_all(given.iter().map(|one| one.packet().clone()));
    given.sort_by_key(Hashed::digest);
    let stored = Vec::from_iter(pile.close().originals().parts()).concat();
    assert!(stored.chunks(148).eq(given.iter().map(Hashed::packet)));
    assert!(given.iter().all(|one| one.packet().is_unique()));
}

#[test]
fn a_failed_sync_releases_no_receipt_and_no_second_one_is_signed() {
    let disk = &mut MemoryDisk::new();
    let (mut signer, layer) = open(disk, 1);
    // With the journal made beforehand, the sync that fails is the receipt's own.
    let other = Layer { batch: BatchId { round: Round(1), ..layer.batch }, ..layer };
    mix(&mut signer, other, &[0], disk).unwrap();
    let fails = |_: &str, change| match change {
        DiskChange::Sync => Err(std::io::Error::other("no")),
        _ => Ok(()),
    };
    let first = mix(&mut signer, layer, &[1], &mut WatchedDisk::new(disk, fails));
    assert!(matches!(first, Err(Unsigned::Disk(_))));
    assert!(matches!(mix(&mut signer, layer, &[2], disk), Err(Unsigned::Already)));
}

#[test]
fn after_a_restart_the_same_batch_gets_the_old_receipt_and_no_right_to_seal() {
    let disk = &mut MemoryDisk::new();
    let (mut signer, layer) = open(disk, 1);
    let first = mix(&mut signer, layer, &[1, 2], disk).unwrap();
    let (mut restarted, _) = open(disk, 2);
    let again = mix(&mut restarted, layer, &[2, 1, 2], disk).unwrap();
    assert_eq!(*again.receipt, *first.receipt);
    assert!(first.pending.is_some() && again.pending.is_none());
    assert!(matches!(mix(&mut restarted, layer, &[3], disk), Err(Unsigned::Already)));
}

#[test]
fn answers_of_another_number_or_length_are_not_sealed() {
    let each = answer_len(&Params::default(), 1);
    for (count, each, is_sealed) in [(1, each, true), (2, each, false), (1, each + 1, false)] {
        let disk = &mut MemoryDisk::new();
        let (mut signer, layer) = open(disk, 1);
        let pending = mix(&mut signer, layer, &[1], disk).unwrap().pending.unwrap();
        let sealed = lock(&signer.steps).seal(
            pending,
            &AnswerSet::blank(count, each),
            Default::default(),
            disk,
        );
        assert_eq!(sealed.is_ok(), is_sealed);
    }
}

#[test]
fn a_layer_that_names_another_key_gets_no_pile() {
    let (signer, layer) = open(&mut MemoryDisk::new(), 1);
    let mix_key = lanternwire_crypto::MixSecret::from_bytes([9; 32]).public();
    assert!(signer.pile(Layer { mix_key, ..layer }).is_none());
}

#[test]
fn a_volume_that_fails_to_open_once_is_not_taken_for_an_empty_one() {
    let disk = &mut MemoryDisk::new();
    let (mut signer, layer) = open(disk, 1);
    // A start reads the newest two volumes, so the first is left for `mix` to open.
    for round in [0, 1000, 2000].map(Round) {
        mix(&mut signer, Layer { batch: BatchId { round, ..layer.batch }, ..layer }, &[1], disk)
            .unwrap();
    }
    let (mut restarted, _) = open(disk, 2);
    let mut failure = Some(std::io::Error::other("no"));
    let fails_once = |_: &str, _| failure.take().map_or(Ok(()), Err);
    let other = mix(&mut restarted, layer, &[2], &mut WatchedDisk::new(disk, fails_once));
    assert!(matches!(other, Err(Unsigned::Disk(_))));
    assert!(matches!(mix(&mut restarted, layer, &[2], disk), Err(Unsigned::Already)));
}

#[test]
fn two_ids_that_are_written_alike_are_one_batch() {
    let (part, cascade) = (8, BatchId::MAX_CASCADES as u16);
    let first = BatchId { part: 1, ..BatchId::default() };
    for alias in [BatchId { part: 1 + part, ..first }, BatchId { part: 0, cascade, ..first }] {
        assert_eq!(codec::bare(&alias), codec::bare(&first));
        let disk = &mut MemoryDisk::new();
        let (mut signer, layer) = open(disk, 1);
        mix(&mut signer, Layer { batch: first, ..layer }, &[1], disk).unwrap();
        let second = mix(&mut signer, Layer { batch: alias, ..layer }, &[2], disk);
        assert!(matches!(second, Err(Unsigned::Already)));
    }
}

#[test]
fn a_restored_disk_leads_to_a_second_receipt_but_to_no_conviction() {
    let disk = &mut MemoryDisk::new();
    let (mut signer, layer) = open(disk, 1);
    let first = mix(&mut signer, layer, &[1], disk).unwrap();
    let ledger = disk.list().unwrap().into_iter().filter(|file| file != "mix-keys");
    ledger.for_each(|file| disk.remove(&file).unwrap());
    let (mut restored, _) = open(disk, 2);
    let second = mix(&mut restored, layer, &[2], disk).unwrap();

    let receipts = Box::new([first.receipt.clone(), second.receipt.clone()]);
    let blank = AnswerSet::blank(1, answer_len(&Params::default(), 1));
    let returns = [(signer, first), (restored, second)].map(|(signer, mixed)| {
        lock(&signer.steps)
            .seal(mixed.pending.unwrap(), &blank, Default::default(), disk)
            .unwrap()
            .returned
            .clone()
    });
    for proof in [Proof::ReceiptFork(receipts), Proof::ReturnFork(Box::new(returns))] {
        assert_eq!(judge(layer.batch.network, &proof), Err(BadClaim::Unrelated));
    }
}

/// The receipt that an earlier process signed for one batch, on a disk that has since lost it.
fn lost_receipt(disk: &mut MemoryDisk) -> (Signer, Layer, Signed<Receipt>) {
    let (mut signer, layer) = open(disk, 1);
    let receipt = mix(&mut signer, layer, &[1], &mut disk.clone()).unwrap().receipt.clone();
    (open(disk, 2).0, layer, receipt)
}

#[test]
fn a_receipt_that_was_only_noted_is_synced_before_it_is_given_again() {
    let disk = &mut MemoryDisk::new();
    let (mut signer, layer, receipt) = lost_receipt(disk);
    signer.ledger().show(Record::Receipt(receipt.clone()), disk).unwrap();
    let fails = |_: &str, change| match change {
        DiskChange::Sync => Err(std::io::Error::other("no")),
        _ => Ok(()),
    };
    let unsynced = mix(&mut signer, layer, &[1], &mut WatchedDisk::new(disk, fails));
    assert!(matches!(unsynced, Err(Unsigned::Disk(_))));
    assert_eq!(*mix(&mut signer, layer, &[1], disk).unwrap().receipt, receipt);
}

#[test]
fn a_noted_receipt_of_another_signer_is_not_given_as_the_relays_own() {
    let disk = &mut MemoryDisk::new();
    let (mut signer, layer, receipt) = lost_receipt(disk);
    let foreign = Signed::new(receipt.body, &Identity::from_seed([2; 32]));
    signer.ledger().show(Record::Receipt(foreign), disk).unwrap();
    assert!(matches!(mix(&mut signer, layer, &[1], disk), Err(Unsigned::Already)));
}

#[test]
fn a_note_replaces_no_receipt() {
    let disk = &mut MemoryDisk::new();
    let (mut signer, layer, receipt) = lost_receipt(disk);
    let signed = mix(&mut signer, layer, &[2], disk).unwrap().receipt.clone();
    signer.ledger().show(Record::Receipt(receipt), disk).unwrap();
    assert_eq!(signer.ledger().page(&layer.batch, disk).receipt, Some(signed));
}

#[test]
fn damaged_mix_keys_are_drawn_afresh_and_the_ledger_is_kept() {
    let disk = &mut MemoryDisk::new();
    let (mut signer, layer) = open(disk, 1);
    let signed = mix(&mut signer, layer, &[2], disk).unwrap().receipt.clone();
    disk.write("mix-keys", 20, b"damage").unwrap();
    let (signer, next) = open(disk, 2);
    assert_ne!(next.mix_key, layer.mix_key);
    assert_eq!(signer.ledger().page(&layer.batch, disk).receipt, Some(signed));
}

#[test]
fn a_used_mix_key_leaves_a_full_disk_and_the_others_return_with_room() {
    let disk = &mut MemoryDisk::new();
    let (mut signer, used) = open(disk, 1);
    let next = new_key(&mut signer, Epoch(1), &mut Rng::seed_from_u64(2), disk);
    let stored = |disk: &mut MemoryDisk, key| MixKeys::open(disk).unwrap().secret(key).is_some();
    for is_full in [true, false] {
        disk.set_full(is_full);
        signer.erase_keys(|_, key| key == next);
        assert_eq!(save_keys(&mut signer, disk).is_err(), is_full);
        assert!(!stored(disk, used.mix_key));
    }
    assert!(stored(disk, next));
}

#[test]
fn a_mix_key_is_offered_only_once_it_has_been_synced() {
    let (disk, rng) = (&mut MemoryDisk::new(), &mut Rng::seed_from_u64(2));
    let (mut signer, _) = open(disk, 1);
    for is_full in [true, false] {
        assert_eq!(signer.keys.offer(Epoch(1), |_, _| false, rng), None);
        disk.set_full(is_full);
        signer.erase_keys(|_, _| true);
        assert_eq!(save_keys(&mut signer, disk).is_err(), is_full);
    }
    assert!(signer.keys.offer(Epoch(1), |_, _| false, rng).is_some());
}
