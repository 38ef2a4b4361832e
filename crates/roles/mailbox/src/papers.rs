//! The desk's papers on a replica's disk.

use lanternwire_machine::Disk;
use lanternwire_post::papers::Papers;
use lanternwire_store::{Error, snapshot};

pub(crate) const FILE: &str = "papers";
const VERSION: u16 = 2;

/// If the file is damaged, its peers or its desk send them again. A read that fails is an error, or
/// older papers would be saved over what may be the last copy.
pub(crate) fn load(disk: &mut dyn Disk) -> Result<Papers, Error> {
    let loaded = match snapshot::salvage(disk, FILE, 1) {
        Err(Error::Newer { .. }) => snapshot::salvage(disk, FILE, VERSION),
        former => former.map(|it| it.map(|(card, spares)| Papers { card, spares, token: None })),
    };
    match loaded {
        Err(error @ Error::Disk { .. }) => Err(error),
        loaded => Ok(loaded.ok().flatten().unwrap_or_default()),
    }
}

pub(crate) fn save(disk: &mut dyn Disk, papers: &Papers) -> Result<(), Error> {
    snapshot::save(disk, FILE, VERSION, papers)
}
