//! Threads in memory, and on disk as encrypted pages of a few hundred each.
//!
//! A change rewrites its page whole. There is no journal and no index on disk, so what is erased
//! is in no file once its page is saved. New threads fill new pages, so a flood rewrites little.
//!
//! Each page has a [twin](crate::twin), and either stands in for the other. Even an empty one shows
//! that its page should be there.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_forget::wiping;
use lanternwire_machine::{Disk, Io};
use lanternwire_message::ThreadId;

use crate::Error;
use crate::thread::Thread;
use crate::vault::{Later, Sealed, VERSION, Vault};

/// A page takes no new threads past this size.
pub(crate) const PAGE_BYTES: usize = 256 << 10;

/// Work on fewer pages than this stays on one thread.
const PAGES_A_THREAD: usize = 16;
const MAX_THREADS: usize = 8;

const PREFIX: &str = "threads-";

const TWIN: &str = "page-";

/// Goes before the name of a page that no longer opens.
const DAMAGED: &str = "damaged-";

#[derive(Default)]
pub(crate) struct Store {
    pages: BTreeMap<u32, Page>,
    places: HashMap<ThreadId, u32>,
    /// For each source, those of its threads that don't have its own id.
    others: HashMap<ThreadId, BTreeSet<ThreadId>>,
    unsaved: BTreeSet<u32>,
    /// Those in which a thread has given up its id, which one in another page may now have.
    renamed: BTreeSet<u32>,
    /// During an act, each page that it has touched, as that was, and whether it was unsaved.
    before: Option<BTreeMap<u32, (Option<Page>, bool)>>,
    /// For each page, as it was last read or written.
    weights: BTreeMap<u32, u64>,
    /// The page that takes new threads, and its size so far.
    filling: (u32, usize),
    /// Rises with every change, so that a page in a browser knows when to refresh.
    pub(crate) version: u64,
    /// The files of pages that have been set aside.
    pub(crate) damaged: Vec<String>,
    /// A file was read from its twin.
    pub(crate) has_mended: bool,
}

#[derive(Clone, Default)]
struct Page(Vec<Thread>);

impl Store {
    /// A page that neither file gives is set aside, so that it doesn't keep anyone from the others.
    /// Before that, `refetch` is called, to have the mailbox's tips offered again.
    pub(crate) fn open(
        vault: &Vault,
        disk: &mut dyn Disk,
        refetch: impl Fn(&mut dyn Disk) -> Result<(), lanternwire_store::Error>,
    ) -> Result<Self, Error> {
        // Each page, and the file that would be set aside for it.
        let (mut listed, mut store) = (BTreeMap::new(), Self::default());
        for name in crate::files::list(disk)? {
            if let Some(page) = page_of(&name) {
                listed.insert(page, name);
            } else if let Some(page) = number(&name, TWIN) {
                listed.entry(page).or_insert(name);
            } else if name.starts_with(DAMAGED) {
                store.damaged.push(name);
            }
        }
        let (mut found, mut lost) = (Vec::new(), Vec::new());
        for (page, remains) in listed {
            match (read(&file(page), disk)?, read(&twin(page), disk)?) {
                (Some(first), second) => found.push((page, second.as_ref() != Some(&first), first)),
                (None, Some(second)) => {
                    found.push((page, false, second));
                    store.unsaved.insert(page);
                    store.has_mended = true;
                }
                (None, None) => lost.push((page, remains)),
            }
        }
        // A page that is whole and yet doesn't open means that the keys are wrong, not the page.
        let opened = in_parallel(&found, |(page, _, sealed)| vault.open(&file(*page), sealed));
        let opened: Vec<Page> = opened.into_iter().collect::<Result<_, Error>>()?;
        for (page, remains) in lost {
            let names = (1..).map(|count| format!("{DAMAGED}{}-{count}", file(page)));
            let aside =
                names.into_iter().find(|name| !store.damaged.contains(name)).expect("one is free");
            refetch(disk)?;
            disk.rename(&remains, &aside)?;
            disk.remove(&twin(page))?;
            store.damaged.push(aside);
        }
        for ((page, needs_twin, sealed), threads) in found.into_iter().zip(opened) {
            if needs_twin && keep_twin(page, &sealed, disk).is_err() {
                store.unsaved.insert(page);
            }
            store.filling = (page, threads.0.iter().map(Thread::size).sum());
            threads.0.iter().for_each(|thread| store.index(thread, page));
            store.weights.insert(page, threads.weight());
            store.pages.insert(page, threads);
        }
        Ok(store)
    }

    /// Every thread of the source whose first has, or had, this id.
    pub(crate) fn of_source(&self, source: ThreadId) -> impl Iterator<Item = &Thread> {
        let others = self.others.get(&source).into_iter().flatten().copied();
        std::iter::once(source).chain(others).filter_map(|id| self.get(id))
    }

    /// The sources that may have several threads.
    pub(crate) fn divided(&self) -> Vec<ThreadId> {
        self.others.keys().copied().collect::<BTreeSet<_>>().into_iter().collect()
    }

    fn index(&mut self, thread: &Thread, page: u32) {
        self.places.insert(thread.id, page);
        if thread.id != thread.key.id() {
            self.others.entry(thread.key.id()).or_default().insert(thread.id);
        }
    }

    fn unindex(&mut self, thread: &Thread) {
        self.places.remove(&thread.id);
        if let Entry::Occupied(mut others) = self.others.entry(thread.key.id()) {
            others.get_mut().remove(&thread.id);
            if others.get().is_empty() {
                others.remove();
            }
        }
    }

    /// Has the next save write again any page of which a file has gone bad.
    pub(crate) fn scrub(&mut self, disk: &mut dyn Disk) {
        let mut is_bad = |name: &String| Vault::read(name, disk).is_err();
        let pages = self.pages.keys().copied();
        self.unsaved
            .extend(pages.filter(|page| [file(*page), twin(*page)].iter().any(&mut is_bad)));
    }

    /// Writes every page, from memory, to another disk.
    pub(crate) fn copy(&self, vault: &Vault, io: &mut Io) -> Result<(), lanternwire_store::Error> {
        let mut pages = self.pages.iter().filter(|(_, threads)| !threads.0.is_empty());
        pages.try_for_each(|(page, threads)| vault.save(&file(*page), threads, io).map(drop))
    }

    /// About what the threads take in memory, before any search.
    pub(crate) fn weight(&self) -> u64 {
        self.weights.values().sum()
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = &Thread> {
        self.pages.values().flat_map(|page| &page.0)
    }

    pub(crate) fn ids(&self, keep: impl Fn(&Thread) -> bool) -> Vec<ThreadId> {
        self.all().filter(|one| keep(one)).map(|one| one.id).collect()
    }

    /// The threads that pass a costly test.
    pub(crate) fn filter(&self, keep: impl Fn(&Thread) -> bool + Sync) -> Vec<&Thread> {
        let pages: Vec<&Vec<Thread>> = self.pages.values().map(|page| &page.0).collect();
        in_parallel(&pages, |page| page.iter().filter(|one| keep(one)).collect::<Vec<_>>()).concat()
    }

    pub(crate) fn get(&self, id: ThreadId) -> Option<&Thread> {
        self.pages.get(self.places.get(&id)?)?.0.iter().find(|thread| thread.id == id)
    }

    pub(crate) fn share_a_page(&self, one: ThreadId, other: ThreadId) -> bool {
        self.places.get(&one) == self.places.get(&other)
    }

    pub(crate) fn get_mut(&mut self, id: ThreadId) -> Option<&mut Thread> {
        let page = *self.places.get(&id)?;
        self.touch(page).iter_mut().find(|thread| thread.id == id).map(for_change)
    }

    pub(crate) fn edit(&mut self, threads: &[ThreadId], mut edit: impl FnMut(&mut Thread)) {
        threads.iter().for_each(|id| self.get_mut(*id).into_iter().for_each(&mut edit));
    }

    pub(crate) fn insert(&mut self, thread: Thread) {
        if self.filling.1 > PAGE_BYTES {
            self.filling = (self.filling.0 + 1, 0);
        }
        self.filling.1 += thread.size();
        self.index(&thread, self.filling.0);
        self.touch(self.filling.0).push(thread);
    }

    pub(crate) fn remove(&mut self, id: ThreadId) -> Option<Thread> {
        let page = *self.places.get(&id)?;
        let thread = self.touch(page).extract_if(.., |thread| thread.id == id).next()?;
        self.unindex(&thread);
        Some(thread)
    }

    pub(crate) fn rename(&mut self, id: ThreadId, new: ThreadId) {
        let page = self.places.get(&id).copied();
        if let Some((page, mut thread)) = page.zip(self.remove(id)) {
            thread.id = new;
            self.renamed.insert(page);
            self.index(&thread, page);
            self.touch(page).push(thread);
        }
    }

    pub(crate) fn touch_all(&mut self) {
        self.unsaved.extend(self.pages.keys());
    }

    /// From now on it remembers how to undo each change.
    pub(crate) fn begin(&mut self) {
        assert!(self.before.replace(BTreeMap::new()).is_none(), "acts don't nest");
    }

    /// The pages that have changed since [`Store::begin`].
    pub(crate) fn touched(&self) -> impl Iterator<Item = u32> {
        self.before.iter().flat_map(BTreeMap::keys).copied()
    }

    /// Keeps those changes, or undoes them.
    pub(crate) fn end(&mut self, keep: bool) {
        let before = self.before.take().filter(|_| !keep).unwrap_or_default();
        let changed = Vec::from_iter(before.keys().filter_map(|page| self.pages.remove(page)));
        changed.iter().flat_map(|page| &page.0).for_each(|thread| self.unindex(thread));
        for (page, (threads, was_unsaved)) in before {
            threads.iter().flat_map(|it| &it.0).for_each(|thread| self.index(thread, page));
            self.pages.extend(threads.map(|threads| (page, threads)));
            if !was_unsaved {
                self.unsaved.remove(&page);
            }
        }
    }

    pub(crate) fn unsaved(&self) -> impl Iterator<Item = u32> {
        self.unsaved.iter().copied()
    }

    /// The pages without which no other may be written.
    pub(crate) fn renamed(&self) -> impl Iterator<Item = u32> {
        self.renamed.iter().copied()
    }

    /// What its file holds, unless it is empty and so has none.
    pub(crate) fn page(&self, page: u32) -> Option<&impl BorshSerialize> {
        self.pages.get(&page).filter(|threads| !threads.0.is_empty())
    }

    pub(crate) fn note_saved(&mut self, page: u32) {
        match self.pages.get(&page).filter(|threads| !threads.0.is_empty()) {
            Some(threads) => _ = self.weights.insert(page, threads.weight()),
            None => _ = (self.pages.remove(&page), self.weights.remove(&page)),
        }
        self.unsaved.remove(&page);
        self.renamed.remove(&page);
    }

    fn touch(&mut self, page: u32) -> &mut Vec<Thread> {
        self.version += 1;
        let was_unsaved = !self.unsaved.insert(page);
        if let Some(before) = &mut self.before {
            before.entry(page).or_insert_with(|| (self.pages.get(&page).cloned(), was_unsaved));
        }
        &mut self.pages.entry(page).or_default().0
    }
}

impl Page {
    fn weight(&self) -> u64 {
        self.0.iter().map(|one| (size_of::<Thread>() + one.size()) as u64).sum()
    }
}

impl BorshSerialize for Page {
    fn serialize<W: std::io::Write>(&self, to: &mut W) -> std::io::Result<()> {
        self.0.serialize(to)?;
        self.0.iter().try_for_each(|one| {
            (one.deleted, one.grace, &one.notes_by, &one.drafts).serialize(to)
        })?;
        Vec::from_iter(self.0.iter().map(|one| &one.quoted)).serialize(to)?;
        Vec::from_iter(self.0.iter().map(|one| &one.turns)).serialize(to)?;
        Vec::from_iter(self.0.iter().map(|one| &one.crossings)).serialize(to)?;
        let answers = self.0.iter().map(|one| (one.is_answered_elsewhere, one.replied_last));
        Vec::from_iter(answers).serialize(to)?;
        let details =
            self.0.iter().map(|one| (&one.title, &one.labels, &one.audience, &one.written_to));
        Vec::from_iter(details).serialize(to)
    }
}

impl BorshDeserialize for Page {
    fn deserialize_reader<R: std::io::Read>(from: &mut R) -> std::io::Result<Self> {
        let (mut threads, mut rest) = (Vec::<Thread>::deserialize_reader(from)?, Vec::new());
        if from.read_to_end(&mut rest)? > 0 {
            let rest = &mut &rest[..];
            for one in &mut threads {
                (one.deleted, one.grace, one.notes_by, one.drafts) =
                    BorshDeserialize::deserialize(rest)?;
            }
            let Later((quoted, turns, Later(crossings))): Later<(Vec<_>, Vec<_>, Later<Vec<_>>)> =
                Later::deserialize(rest)?;
            for (one, later) in threads.iter_mut().zip(quoted.into_iter().zip(turns)) {
                (one.quoted, one.turns) = later;
            }
            threads.iter_mut().zip(crossings).for_each(|(one, later)| one.crossings = later);
            let Later(answers): Later<Vec<_>> = Later::deserialize(rest)?;
            for (one, later) in threads.iter_mut().zip(answers) {
                (one.is_answered_elsewhere, one.replied_last) = later;
            }
            let Later(details): Later<Vec<_>> = Later::deserialize(rest)?;
            for (one, later) in threads.iter_mut().zip(details) {
                (one.title, one.labels, one.audience, one.written_to) = later;
            }
        }
        Ok(Self(threads))
    }
}

fn for_change(thread: &mut Thread) -> &mut Thread {
    thread.folded.take();
    thread.print.take();
    thread
}

pub(crate) fn file(page: u32) -> String {
    format!("{PREFIX}{page:08}")
}

pub(crate) fn twin(page: u32) -> String {
    format!("{TWIN}{page:08}")
}

/// `None` if the file is damaged or missing.
fn read(name: &str, disk: &mut dyn Disk) -> Result<Option<Sealed>, Error> {
    match Vault::read(name, disk) {
        Err(Error::Damaged(_)) => Ok(None),
        read => read.map(Some),
    }
}

fn keep_twin(
    page: u32,
    sealed: &Sealed,
    disk: &mut dyn Disk,
) -> Result<(), lanternwire_store::Error> {
    crate::twin::keep(disk, &twin(page), VERSION, sealed)
}

/// `None` for any file but a page, such as someone's copy of one.
pub(crate) fn page_of(name: &str) -> Option<u32> {
    number(name, PREFIX)
}

fn number(name: &str, prefix: &str) -> Option<u32> {
    name.strip_prefix(prefix)?.parse().ok().filter(|page| name == format!("{prefix}{page:08}"))
}

/// Maps pages on several cores, and keeps their order.
fn in_parallel<'a, T: Sync, R: Send>(pages: &'a [T], work: impl Fn(&'a T) -> R + Sync) -> Vec<R> {
    let share = pages.len().div_ceil(MAX_THREADS).max(PAGES_A_THREAD);
    std::thread::scope(|scope| {
        let spawn = |part: &'a [T]| {
            scope.spawn(|| wiping(Box::new(|| part.iter().map(&work).collect::<Vec<R>>())))
        };
        let workers: Vec<_> = pages.chunks(share).map(spawn).collect();
        workers
            .into_iter()
            .flat_map(|worker| worker.join().expect("the work doesn't panic"))
            .collect()
    })
}
