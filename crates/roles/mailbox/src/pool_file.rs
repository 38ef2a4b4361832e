//! One pool on a replica's disk: its pages, each followed by its digest. The file's name says which
//! pool it is, so it needs no other file to be of use.

use std::io;

use lanternwire_machine::Disk;
use lanternwire_message::{Cell, MessageId};
use lanternwire_post::download::Paged;
use lanternwire_post::pool::{PAGE_CELLS, PAGE_LEN, Pool, Span, page_digest};
use lanternwire_protocol::{Digest, Round};

const PREFIX: &str = "pool-";
pub(crate) const DRAFT: &str = "draft-";

const STRIDE: u64 = (PAGE_LEN + size_of::<Digest>()) as u64;

/// A draft is synced after so many pages, so that its last sync holds nothing up for long.
const SYNC_PAGES: usize = 32;

pub(crate) fn name_of(Pool { span, name, cells }: &Pool) -> String {
    format!("{PREFIX}{}-{}-{cells}-{name}", span.from.0, span.to.0)
}

pub(crate) fn pool_in(file: &str) -> Option<Pool> {
    let parts = Vec::from_iter(file.strip_prefix(PREFIX)?.split('-'));
    let [from, to, cells, name] = parts[..] else { return None };
    let span = Span { from: Round(from.parse().ok()?), to: Round(to.parse().ok()?) };
    let name = MessageId(u128::from_str_radix(name, 16).ok()?.to_be_bytes());
    Some(Pool { span, name, cells: cells.parse().ok()? })
}

/// `None` if the page is damaged or gone.
pub(crate) fn read(disk: &mut dyn Disk, pool: &Pool, page: u32) -> io::Result<Option<Vec<u8>>> {
    let (file, at, len) = (name_of(pool), u64::from(page) * STRIDE, pool.page_len(page));
    if disk.size(&file)? < Some(at + (len + size_of::<Digest>()) as u64) {
        return Ok(None);
    }
    let mut cells = disk.read(&file, at, len + size_of::<Digest>())?;
    let digest = cells.split_off(len);
    Ok((page_digest(&cells).0[..] == digest).then_some(cells))
}

/// How a cell begins.
pub(crate) type Head = [u8; 8];

pub(crate) fn head(cell: &[u8]) -> Head {
    *cell.first_chunk().expect("a cell is longer")
}

/// Those of its cells in order, as far as its pages are sound.
pub(crate) fn heads(disk: &mut dyn Disk, pool: &Pool) -> Vec<Head> {
    let pages = (0..pool.pages()).map_while(|page| read(disk, pool, page).ok()?);
    pages.flat_map(|page| Vec::from_iter(page.chunks(Cell::LEN).map(head))).collect()
}

pub(crate) fn has_at(disk: &mut dyn Disk, pool: &Pool, place: usize, cell: &Cell) -> bool {
    let at = (place / PAGE_CELLS) as u64 * STRIDE + (place % PAGE_CELLS * Cell::LEN) as u64;
    disk.read(&name_of(pool), at, Cell::LEN).is_ok_and(|held| held == cell.0[..])
}

/// A pool that is being written. Only its last page may be short.
pub(crate) struct Draft {
    file: String,
    digests: Vec<Digest>,
    cells: u32,
}

impl Draft {
    /// It takes the place of any earlier draft for this `purpose`.
    pub(crate) fn new(purpose: impl std::fmt::Display) -> Self {
        Self { file: format!("{DRAFT}{purpose}"), digests: Vec::new(), cells: 0 }
    }

    pub(crate) fn push(&mut self, disk: &mut dyn Disk, page: &[u8]) -> io::Result<()> {
        if self.digests.is_empty() {
            disk.remove(&self.file)?;
        }
        let digest = page_digest(page);
        disk.write(&self.file, self.digests.len() as u64 * STRIDE, &[page, &digest.0].concat())?;
        self.digests.push(digest);
        self.cells += (page.len() / Cell::LEN) as u32;
        match self.digests.len().is_multiple_of(SYNC_PAGES) {
            true => disk.sync(&self.file),
            false => Ok(()),
        }
    }

    /// Gives it its name, durably. `None` if it has no cells.
    pub(crate) fn finish(&self, disk: &mut dyn Disk, span: Span) -> io::Result<Option<Pool>> {
        if self.cells == 0 {
            return Ok(None);
        }
        let pool = Pool::of(span, self.cells, &self.digests);
        disk.sync(&self.file)?;
        disk.rename(&self.file, &name_of(&pool)).map(|()| Some(pool))
    }

    /// What this leaves behind goes with the next draft, or at the next start.
    pub(crate) fn abandon(&self, disk: &mut dyn Disk) {
        disk.remove(&self.file).ok();
    }
}
