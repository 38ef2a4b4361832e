//! Threads in memory, and on disk as encrypted pages of a few hundred each.
//!
//! A change rewrites its page whole. There is no journal and no index on disk, so what is deleted
//! is in no file once its page is saved. New threads fill new pages, so a flood rewrites little.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use lanternwire_machine::{Disk, Io};
use lanternwire_message::ThreadId;

use crate::Error;
use crate::thread::Thread;
use crate::vault::Vault;

/// A page takes no new threads past this size.
const PAGE_BYTES: usize = 256 << 10;

/// Work on fewer pages than this stays on one thread.
const PAGES_A_THREAD: usize = 16;
const MAX_THREADS: usize = 8;

pub(crate) const PREFIX: &str = "threads-";

#[derive(Default)]
pub(crate) struct Store {
    pages: BTreeMap<u32, Vec<Thread>>,
    places: HashMap<ThreadId, u32>,
    unsaved: BTreeSet<u32>,
    /// The page that takes new threads, and its size so far.
    filling: (u32, usize),
    /// Rises with every change, so that a page in a browser knows when to refresh.
    pub(crate) version: u64,
}

impl Store {
    pub(crate) fn open(vault: &Vault, disk: &mut dyn Disk) -> Result<Self, Error> {
        let mut sealed = Vec::new();
        for name in disk.list()? {
            match name.strip_prefix(PREFIX).map(str::parse::<u32>) {
                Some(Ok(page)) => sealed.push((page, Vault::read(&name, disk)?)),
                // A draft that a crash left may hold what has since been deleted.
                Some(Err(_)) => disk.remove(&name)?,
                None => {}
            }
        }
        let opened =
            in_parallel(&sealed, |(page, sealed)| Ok((*page, vault.open(&file(*page), sealed)?)));
        let pages: BTreeMap<u32, Vec<Thread>> = opened.into_iter().collect::<Result<_, Error>>()?;
        let mut places = HashMap::with_capacity(pages.values().map(Vec::len).sum());
        for (page, threads) in &pages {
            places.extend(threads.iter().map(|thread| (thread.id, *page)));
        }
        let filling = pages
            .last_key_value()
            .map(|(page, threads)| (*page, threads.iter().map(Thread::size).sum()));
        Ok(Self { filling: filling.unwrap_or_default(), pages, places, ..Self::default() })
    }

    pub(crate) fn len(&self) -> usize {
        self.places.len()
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = &Thread> {
        self.pages.values().flatten()
    }

    /// The threads that pass a costly test.
    pub(crate) fn filter(&self, keep: impl Fn(&Thread) -> bool + Sync) -> Vec<&Thread> {
        let pages: Vec<&Vec<Thread>> = self.pages.values().collect();
        in_parallel(&pages, |page| page.iter().filter(|one| keep(one)).collect::<Vec<_>>()).concat()
    }

    pub(crate) fn get(&self, id: ThreadId) -> Option<&Thread> {
        self.pages.get(self.places.get(&id)?)?.iter().find(|thread| thread.id == id)
    }

    pub(crate) fn get_mut(&mut self, id: ThreadId) -> Option<&mut Thread> {
        let page = *self.places.get(&id)?;
        self.touch(page).iter_mut().find(|thread| thread.id == id)
    }

    pub(crate) fn insert(&mut self, thread: Thread) {
        if self.filling.1 > PAGE_BYTES {
            self.filling = (self.filling.0 + 1, 0);
        }
        self.filling.1 += thread.size();
        self.places.insert(thread.id, self.filling.0);
        self.touch(self.filling.0).push(thread);
    }

    pub(crate) fn remove(&mut self, id: ThreadId) -> Option<Thread> {
        let page = self.places.remove(&id)?;
        self.touch(page).extract_if(.., |thread| thread.id == id).next()
    }

    pub(crate) fn touch_all(&mut self) {
        self.unsaved.extend(self.pages.keys());
    }

    /// Writes every changed page. Empty ones go first, since that needs no room and makes some.
    pub(crate) fn save(
        &mut self,
        vault: &Vault,
        io: &mut Io,
    ) -> Result<(), lanternwire_store::Error> {
        let (empty, full): (Vec<u32>, Vec<u32>) =
            self.unsaved.iter().partition(|page| self.pages[page].is_empty());
        for page in empty {
            let file = file(page);
            io.disk
                .remove(&file)
                .map_err(|cause| lanternwire_store::Error::Disk { file, cause })?;
            self.pages.remove(&page);
            self.unsaved.remove(&page);
        }
        for page in full {
            vault.save(&file(page), &self.pages[&page], io)?;
            self.unsaved.remove(&page);
        }
        Ok(())
    }

    fn touch(&mut self, page: u32) -> &mut Vec<Thread> {
        self.version += 1;
        self.unsaved.insert(page);
        self.pages.entry(page).or_default()
    }
}

fn file(page: u32) -> String {
    format!("{PREFIX}{page:08}")
}

/// Maps pages on several cores, and keeps their order.
fn in_parallel<'a, T: Sync, R: Send>(pages: &'a [T], work: impl Fn(&'a T) -> R + Sync) -> Vec<R> {
    let share = pages.len().div_ceil(MAX_THREADS).max(PAGES_A_THREAD);
    std::thread::scope(|scope| {
        let spawn = |part: &'a [T]| scope.spawn(|| part.iter().map(&work).collect::<Vec<R>>());
        let workers: Vec<_> = pages.chunks(share).map(spawn).collect();
        workers
            .into_iter()
            .flat_map(|worker| worker.join().expect("the work doesn't panic"))
            .collect()
    })
}
