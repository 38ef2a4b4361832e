//! Files of other releases.

use lanternwire_machine::Disk;
use lanternwire_store::{Error, Journal, MemoryDisk, snapshot};

const RELEASE: u8 = lanternwire_store::FORMAT as u8;
const RELEASE_AT: u64 = 4;

fn releases(disk: &mut MemoryDisk) -> Vec<u8> {
    let mut names = disk.list().unwrap();
    names.sort();
    names.iter().map(|name| disk.read(name, RELEASE_AT, 1).unwrap()[0]).collect()
}

#[test]
fn a_file_names_its_release_and_a_later_ones_asks_for_an_upgrade() {
    let disk = &mut MemoryDisk::new();
    snapshot::save(disk, "value", 1, &7_u8).unwrap();
    assert_eq!(releases(disk), [RELEASE]);
    disk.write("value", RELEASE_AT, &[RELEASE + 1]).unwrap();
    let flipped = snapshot::load::<u8>(disk, "value", 1);
    assert!(matches!(flipped, Err(Error::Damaged { .. })), "one changed byte is damage");
    let sum = crc32fast::hash(&disk.read("value", 0, 9).unwrap());
    disk.write("value", 9, &sum.to_le_bytes()).unwrap();
    let error = snapshot::load::<u8>(disk, "value", 1).unwrap_err();
    assert!(matches!(error, Error::Newer { .. }) && error.to_string().contains("upgrade"));
}

#[test]
fn an_earlier_releases_journal_goes_on_in_a_segment_that_it_would_refuse() {
    let disk = &mut MemoryDisk::new();
    Journal::<u8>::open_unread(disk, "log", 1).unwrap();
    let [first] = &disk.list().unwrap()[..] else { panic!("a new journal has one segment") };
    disk.write(first, RELEASE_AT, &[1]).unwrap();
    Journal::<u8>::open_unread(disk, "log", 1).unwrap();
    assert_eq!(releases(disk), [1, RELEASE]);
}

const FIRST: &str = "log-0000000000.log";

/// A journal of one record, as `release` writes it.
fn journal_of(release: u8) -> MemoryDisk {
    let mut disk = MemoryDisk::new();
    let mut journal = Journal::open_unread(&mut disk, "log", 1).unwrap();
    journal.append(&mut disk, &7_u8).and_then(|_| journal.sync(&mut disk)).unwrap();
    disk.write(FIRST, RELEASE_AT, &[release]).unwrap();
    let from = if release < 4 { 8 } else { 0 };
    let covered = disk.read(FIRST, from, 16 - from as usize).unwrap();
    let sum = crc32fast::hash(&[&[0; 8], &8_u64.to_le_bytes(), &covered[..]].concat());
    disk.write(FIRST, 16, &sum.to_le_bytes()).unwrap();
    disk
}

fn opened(disk: &mut MemoryDisk) -> Result<(Journal<u8>, Vec<u8>), Error> {
    let mut seen = Vec::new();
    Ok((Journal::open(disk, "log", 1, |_, record| seen.push(record))?, seen))
}

#[test]
fn a_flipped_bit_in_a_journals_release_or_version_costs_nothing() {
    for (release, bit) in (1..=RELEASE).flat_map(|one| (0..32).map(move |bit| (one, bit))) {
        let (disk, at) = (&mut journal_of(release), RELEASE_AT + bit / 8);
        let byte = disk.read(FIRST, at, 1).unwrap()[0];
        disk.write(FIRST, at, &[byte ^ (1 << (bit % 8))]).unwrap();
        let (mut journal, _) = opened(disk).expect("damage is taken for a newer release");
        journal.append(disk, &8).and_then(|_| journal.sync(disk)).unwrap();
        assert_eq!(opened(disk).unwrap().1, [7, 8]);
    }
}

#[test]
fn a_later_releases_journal_asks_for_an_upgrade() {
    assert!(matches!(opened(&mut journal_of(RELEASE + 1)), Err(Error::Newer { .. })));
    let disk = &mut MemoryDisk::new();
    Journal::<u8>::open_unread(disk, "log", 2).unwrap();
    assert!(matches!(opened(disk), Err(Error::Newer { found: 2, known: 1, .. })));
}

#[test]
fn an_earlier_releases_journal_opens_on_a_full_disk() {
    let disk = &mut journal_of(3);
    disk.set_full(true);
    let (mut journal, seen) = opened(disk).unwrap();
    assert!(seen == [7] && journal.append(disk, &8).is_err());
    disk.set_full(false);
    journal.append(disk, &8).unwrap();
    assert_eq!(releases(disk), [3, RELEASE]);
}
