//! Files of other releases.

use lanternwire_machine::{Disk, RELEASE};
use lanternwire_store::{Error, Journal, MemoryDisk, snapshot};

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

#[test]
#[should_panic(expected = "damage is taken for a newer release")]
fn a_flipped_bit_in_a_journals_release_is_called_damage() {
    let disk = &mut MemoryDisk::new();
    Journal::<u8>::open_unread(disk, "log", 1).unwrap();
    let [file] = &disk.list().unwrap()[..] else { panic!("a new journal has one segment") };
    disk.write(file, RELEASE_AT, &[RELEASE | 16]).unwrap();
    let opened = Journal::<u8>::open_unread(disk, "log", 1);
    assert!(!matches!(opened, Err(Error::Newer { .. })), "damage is taken for a newer release");
}
