//! Merging pools into one, a page at a time, since a day's may be many gigabytes.

use std::collections::{BTreeSet, VecDeque};
use std::io;

use lanternwire_machine::Disk;
use lanternwire_message::Cell;
use lanternwire_post::pool::{PAGE_LEN, Pool, Span, cells_in};

use crate::pool_file::{self, Draft};

pub(crate) struct Merge {
    pub(crate) span: Span,
    inputs: Vec<Input>,
    /// The next cell of each input that has one, with that input's place.
    heads: BTreeSet<(Cell, usize)>,
    /// The inputs whose next cell has yet to be put among those.
    owing: Vec<usize>,
    last: Option<Cell>,
    pub(crate) draft: Draft,
}

struct Input {
    pool: Pool,
    page: u32,
    cells: VecDeque<Cell>,
    is_damaged: bool,
}

pub(crate) enum Fault {
    Read(Pool),
    Write(io::Error),
}

impl Merge {
    /// Two at once need different names.
    pub(crate) fn new(name: &str, span: Span, pools: Vec<Pool>) -> Self {
        let input = |pool| Input { pool, page: 0, cells: VecDeque::new(), is_damaged: false };
        Self {
            span,
            owing: (0..pools.len()).collect(),
            inputs: pools.into_iter().map(input).collect(),
            heads: BTreeSet::new(),
            last: None,
            draft: Draft::new(name),
        }
    }

    /// Each input, and whether a page of it was damaged and so left out.
    pub(crate) fn inputs(&self) -> impl Iterator<Item = (Pool, bool)> {
        self.inputs.iter().map(|input| (input.pool, input.is_damaged))
    }

    /// Writes a page. After the last it gives the pool, unless that would be empty.
    pub(crate) fn advance(&mut self, disk: &mut dyn Disk) -> Result<Option<Option<Pool>>, Fault> {
        let is_last = self.step(disk)?;
        is_last.then(|| self.draft.finish(disk, self.span).map_err(Fault::Write)).transpose()
    }

    /// Writes a page, and returns whether that was the last. It can't go on after a fault.
    fn step(&mut self, disk: &mut dyn Disk) -> Result<bool, Fault> {
        let mut page = Vec::with_capacity(PAGE_LEN);
        while page.len() < PAGE_LEN {
            for place in self.owing.drain(..) {
                self.heads.extend(self.inputs[place].next(disk)?.map(|cell| (cell, place)));
            }
            let Some((cell, place)) = self.heads.pop_first() else { break };
            self.owing.push(place);
            if self.last.as_ref() != Some(&cell) {
                page.extend_from_slice(&cell.0[..]);
                self.last = Some(cell);
            }
        }
        if !page.is_empty() {
            self.draft.push(disk, &page).map_err(Fault::Write)?;
        }
        Ok(page.len() < PAGE_LEN)
    }
}

impl Input {
    fn next(&mut self, disk: &mut dyn Disk) -> Result<Option<Cell>, Fault> {
        while self.cells.is_empty() && self.page < self.pool.pages() {
            match pool_file::read(disk, &self.pool, self.page) {
                Ok(Some(page)) => self.cells.extend(cells_in(&page)),
                Ok(None) => self.is_damaged = true,
                Err(_) => return Err(Fault::Read(self.pool)),
            }
            self.page += 1;
        }
        Ok(self.cells.pop_front())
    }
}
