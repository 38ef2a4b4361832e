//! What the fuzz target needs in order to reach the parsers behind a desk's seals.

use std::collections::BTreeSet;
use std::io::Write;

use borsh::BorshSerialize;
use lanternwire_machine::Io;
use lanternwire_protocol::{Params, Round};

use crate::progress::{self, Progress};
use crate::register::FILE;
use crate::{DeskKeys, sealed};

struct Raw<'a>(&'a [u8]);

impl BorshSerialize for Raw<'_> {
    fn serialize<W: Write>(&self, to: &mut W) -> std::io::Result<()> {
        to.write_all(self.0)
    }
}

/// Seals these as a desk's progress and as each spill that it lists. Then takes up the spills, tidies
/// and saves, as a desk does. Returns how many envelopes it had begun.
///
/// # Panics
/// If what it saves doesn't open again.
pub fn resume(progress: &[u8], spill: &[u8], keys: &DeskKeys, now: Round, io: &mut Io) -> usize {
    let plant = |file: &str, plain, io: &mut Io| {
        sealed::save(keys, file, &Raw(plain), 0, io).expect("the disk is sound");
    };
    plant(&progress::file(FILE), progress, io);
    let mut progress = Progress::load(FILE, io.disk, keys).expect("damage counts as no progress");
    for listed in progress.unfinished.spills.clone() {
        plant(&progress.unfinished.file(&listed), spill, io);
        let spilt = progress.unfinished.load(listed, keys, io.disk).into_iter();
        spilt.for_each(|begun| progress.unfinished.put(begun));
    }
    let held = progress.unfinished.take_held();
    for begun in held.iter().chain(progress.handed.values()) {
        begun.envelope.missing().for_each(drop);
        begun.envelope.unseal();
    }
    let count = held.len();
    held.into_iter().for_each(|begun| progress.unfinished.put(begun));
    progress.tidy(&Params::default(), now, &BTreeSet::new());
    progress.save(keys, io).expect("the disk is sound");
    assert!(matches!(sealed::load::<Progress>(keys, &progress::file(FILE), io.disk), Ok(Some(_))));
    count
}
