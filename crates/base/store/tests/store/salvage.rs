//! A journal whose records can be fetched again opens whatever has happened to its bytes.

use lanternwire_machine::Disk;
use lanternwire_store::{Error, Journal, MemoryDisk};

fn salvage(disk: &mut MemoryDisk) -> Result<(Journal<Vec<u8>>, Vec<u8>), Error> {
    let mut seen = Vec::new();
    let journal = Journal::salvage(disk, "mail", 1, |_, record: Vec<u8>| seen.push(record[0]))?;
    Ok((journal, seen))
}

/// Records 0 to 2 in one segment, and 3 to 5 in the next.
fn written() -> MemoryDisk {
    let mut disk = MemoryDisk::new();
    let (mut journal, _) = salvage(&mut disk).unwrap();
    for number in 0..6 {
        if number == 3 {
            journal.roll(&mut disk).unwrap();
        }
        journal.append(&mut disk, &vec![number; 8]).unwrap();
        // The mark is one commit behind.
        (0..2).for_each(|_| journal.commit(&mut disk).unwrap());
    }
    disk
}

/// Checks that exactly the `lost` are missing, and that the journal goes on across a restart.
fn goes_on(mut disk: MemoryDisk, lost: &[u8]) {
    let mut expected = Vec::from_iter((0..6).filter(|number| !lost.contains(number)));
    for more in 6..9 {
        let (mut journal, seen) = salvage(&mut disk).unwrap();
        assert_eq!(seen, expected);
        assert!(journal.is_damaged() || lost.is_empty());
        let at = journal.append(&mut disk, &vec![more; 8]).unwrap();
        journal.sync(&mut disk).unwrap();
        assert_eq!(journal.read(&mut disk, at).unwrap(), [more; 8]);
        expected.push(more);
    }
}

#[test]
fn a_wrong_byte_costs_only_the_record_that_it_is_in() {
    for (segment, file) in (0..).zip(written().list().unwrap()) {
        for at in 0..80u8 {
            let mut disk = written();
            let byte = disk.read(&file, at.into(), 1).unwrap()[0];
            disk.write(&file, at.into(), &[!byte]).unwrap();
            goes_on(disk, at.checked_sub(20).map(|at| 3 * segment + at / 20).as_slice());
        }
    }
}

#[test]
fn a_file_that_is_cut_short_costs_only_what_is_gone() {
    for (segment, file) in (0..).zip(written().list().unwrap()) {
        for len in [0, 10, 20, 30, 50u8] {
            let mut disk = written();
            disk.truncate(&file, len.into()).unwrap();
            let lost = (len.saturating_sub(20) / 20..3).map(|place| 3 * segment + place);
            goes_on(disk, &Vec::from_iter(lost));
        }
    }
}

#[test]
fn a_sector_that_the_disk_refuses_costs_only_the_records_that_touch_it() {
    for is_last in [false, true] {
        for (sector, lost) in [(0, 0..2), (1, 1..3), (2, 2..5), (4, 5..6)] {
            let disk = &mut MemoryDisk::new();
            let (mut journal, _) = salvage(disk).unwrap();
            (0..6).for_each(|number| _ = journal.append(disk, &vec![number; 3000]).unwrap());
            journal.sync(disk).unwrap();
            if !is_last {
                journal.roll(disk).unwrap();
            }
            let file = "mail-0000000000.log";
            disk.set_bad_sectors(file, sector * 4096..(sector + 1) * 4096).unwrap();
            let (mut journal, seen) = salvage(disk).unwrap();
            assert_eq!(seen, Vec::from_iter((0..6).filter(|number| !lost.contains(number))));
            assert!(journal.is_damaged());
            journal.append(disk, &vec![6]).and_then(|_| journal.sync(disk)).unwrap();
            disk.set_bad_sectors(file, 0..0).unwrap();
            assert_eq!(salvage(disk).unwrap().1, Vec::from_iter(0..7), "the fault has passed");
        }
    }
}
