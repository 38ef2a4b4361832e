//! Journals and snapshots. A journal that opens takes a record, and then opens with that one more.
#![no_main]

use std::io::{Read, Result, Write};

use lanternwire_machine::Disk;
use lanternwire_store::{Journal, MemoryDisk, snapshot};

/// Any role's record.
#[derive(Debug, PartialEq)]
struct Raw(Vec<u8>);

impl borsh::BorshSerialize for Raw {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        writer.write_all(&self.0)
    }
}

impl borsh::BorshDeserialize for Raw {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes).map(|_| Self(bytes))
    }
}

fn open(disk: &mut MemoryDisk) -> Option<(Journal<Raw>, Vec<Raw>)> {
    let mut records = Vec::new();
    let journal = Journal::open(disk, "journal", 1, |_, record| records.push(record)).ok()?;
    Some((journal, records))
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let disk = &mut MemoryDisk::new();
    disk.write("snapshot", 0, bytes).unwrap();
    if let Ok(Some(Raw(value))) = snapshot::load(disk, "snapshot", 1) {
        assert_eq!(value, bytes[8..bytes.len() - 4]);
    }
    disk.write("journal-0000000000.log", 0, bytes).unwrap();
    if let Some((mut journal, mut records)) = open(disk) {
        records.push(Raw(vec![7]));
        journal.append(disk, &Raw(vec![7])).unwrap();
        journal.sync(disk).unwrap();
        assert_eq!(open(disk).unwrap().1, records);
    }
});
