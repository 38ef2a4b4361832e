//! What a relay has signed, and the notices and refusals of the batches that were lost.
//!
//! Records are filed by their batch's round, in volumes of a fixed number of rounds. A volume is
//! read when it is first needed, and only a few stay in memory.
//!
//! A worker writes the ledger while the machine reads it. The machine waits for the worker only to
//! read a volume that is not in memory.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::sync::{Arc, Mutex};

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_machine::{Disk, lock};
use lanternwire_protocol::{
    BatchId, Evidence, Hop, Notice, Params, Receipt, Refusal, Return, Round, Signed, Word,
};
use lanternwire_store::{Error, Journal, snapshot};

const PREFIX: &str = "signed-";
/// Ends the name of a file that marks a volume as holding receipts which others have handed back.
const COPIES: &str = "-copies";
const VERSION: u16 = 1;
const MAX_VOLUME_ROUNDS: u64 = 256;
const MAX_OPEN: usize = 4;

type Pages = BTreeMap<BatchId, Page>;

/// Its clones are the same ledger.
#[derive(Clone)]
pub struct Ledger {
    span: u64,
    /// Locked for as long as a call to the disk takes, and before `volumes`.
    journals: Arc<Mutex<BTreeMap<u64, Journal<Record>>>>,
    /// Never locked during a call to the disk.
    volumes: Arc<Mutex<Volumes>>,
}

#[derive(Default)]
struct Volumes {
    on_disk: BTreeSet<u64>,
    with_copies: BTreeSet<u64>,
    /// One may be open before its file exists, so that a full disk doesn't lose what is only noted.
    open: BTreeMap<u64, Pages>,
    /// The sound records of the damaged volume that was last asked about. Nothing is signed by them.
    salvaged: Option<(u64, Pages)>,
}

/// A statement that is on the disk. Only [`Ledger`]'s sync of that very statement makes one.
#[derive(Debug)]
pub struct Durable<T>(Signed<T>);

/// All that the ledger holds about one batch.
#[derive(Clone, Debug, Default)]
pub struct Page {
    pub receipt: Option<Signed<Receipt>>,
    pub returned: Option<Signed<Return>>,
    pub notices: Vec<Signed<Notice>>,
    pub refusals: Vec<Signed<Refusal>>,
}

/// New variants go at the end.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Record {
    Receipt(Signed<Receipt>),
    Return(Signed<Return>),
    Notice(Signed<Notice>),
    Refusal(Signed<Refusal>),
}

impl Ledger {
    /// Reads the newest two volumes, so that a damaged one stops the start and not a round.
    pub(crate) fn open(
        params: &Params,
        files: &[String],
        disk: &mut dyn Disk,
    ) -> Result<Self, Error> {
        let marks = files.iter().filter(|file| file.ends_with(COPIES));
        let with_copies = marks.filter_map(|file| volume_of(file)).collect();
        // A draft is no volume: opening it would need room.
        let files = files.iter().filter(|file| file.ends_with(".log"));
        let on_disk = BTreeSet::from_iter(files.filter_map(|file| volume_of(file)));
        let ledger = Self {
            span: params.list_rounds.min(MAX_VOLUME_ROUNDS),
            journals: Arc::default(),
            volumes: Arc::new(
                Volumes { on_disk: on_disk.clone(), with_copies, ..Volumes::default() }.into(),
            ),
        };
        for number in on_disk.into_iter().rev().take(2) {
            ledger.with_pages(number, disk, |_| ())?;
        }
        Ok(ledger)
    }

    /// For answering questions: a volume has whatever pages can be read of it.
    pub fn page(&self, batch: &BatchId, disk: &mut dyn Disk) -> Page {
        let number = self.number(batch);
        let salvaged = lock(&self.volumes).salvaged.as_ref().map(|(held, _)| *held);
        if salvaged != Some(number) || self.is_at_hand(batch) {
            match self.read(batch, disk) {
                Err(error) if error.is_damage() => {}
                read => return read.unwrap_or_default(),
            }
            let (mut pages, _no_writer) = (Pages::new(), lock(&self.journals));
            let visit = |_, record: Record| record.enter(&mut pages);
            let salvaged = Journal::salvage(disk, &name(number), VERSION, visit);
            lock(&self.volumes).salvaged = salvaged.ok().map(|_| (number, pages));
        }
        let salvaged = &lock(&self.volumes).salvaged;
        salvaged.as_ref().and_then(|(_, pages)| pages.get(batch)).cloned().unwrap_or_default()
    }

    /// For signing: a volume that can't be read now may hold a receipt, and open a moment later.
    pub(crate) fn read(&self, batch: &BatchId, disk: &mut dyn Disk) -> Result<Page, Error> {
        let number = self.number(batch);
        if !lock(&self.volumes).has(number) {
            return Ok(Page::default());
        }
        self.with_pages(number, disk, |pages| pages.get(batch).cloned().unwrap_or_default())
    }

    /// Whether it is sure to have signed nothing for a batch whose page has just been read: one process
    /// has left receipts from before that round and after it. A new disk or an older one has such a
    /// pair only if it was handed them back.
    pub fn rules_out(&self, batch: &BatchId) -> bool {
        let passes_over = |pages: &Pages| {
            let receipts = pages.values().filter_map(|page| Some(&page.receipt.as_ref()?.body));
            let earlier = receipts.clone().filter(|one| one.batch.round < batch.round);
            let boots = BTreeSet::from_iter(earlier.map(|one| one.boot));
            receipts.clone().all(|one| one.batch != *batch)
                && receipts
                    .clone()
                    .any(|one| one.batch.round > batch.round && boots.contains(&one.boot))
        };
        let (volumes, number) = (lock(&self.volumes), self.number(batch));
        !volumes.with_copies.contains(&number) && volumes.open.get(&number).is_some_and(passes_over)
    }

    /// Whether it was being kept before the round of a batch whose page has just been read, and can
    /// still be read there. A new disk has earlier receipts only if it was handed them back.
    pub fn reaches_back_to(&self, batch: &BatchId) -> bool {
        let (volumes, number) = (lock(&self.volumes), self.number(batch));
        let is_own = |number: &u64| !volumes.with_copies.contains(number);
        let is_earlier =
            |(other, page): (&BatchId, &Page)| other.round < batch.round && page.receipt.is_some();
        let mut pages = volumes.open.get(&number).filter(|_| is_own(&number)).into_iter().flatten();
        volumes.is_at_hand(number)
            && (volumes.on_disk.range(..number).any(is_own) || pages.any(is_earlier))
    }

    /// Whether reading this batch's page costs no visit to the disk.
    pub fn is_at_hand(&self, batch: &BatchId) -> bool {
        lock(&self.volumes).is_at_hand(self.number(batch))
    }

    /// Makes a record durable. Only then does it show on its page, from which it may be sent.
    pub(crate) fn commit<T: Clone>(
        &self,
        kind: fn(Signed<T>) -> Record,
        statement: Signed<T>,
        disk: &mut dyn Disk,
    ) -> Result<Durable<T>, Error> {
        let record = kind(statement.clone());
        self.with_journal(self.number(&record.batch()), disk, |journal, disk| {
            journal.append(disk, &record)?;
            journal.sync(disk)
        })?;
        self.with_pages(self.number(&record.batch()), disk, |pages| record.enter(pages))?;
        Ok(Durable(statement))
    }

    /// Puts a record that is safe to lose on its page, but never in place of a receipt or a return.
    pub fn show(&self, record: Record, disk: &mut dyn Disk) -> Result<(), Error> {
        let number = self.number(&record.batch());
        if let Record::Receipt(_) = record {
            lock(&self.volumes).with_copies.insert(number);
        }
        self.with_pages(number, disk, |pages| record.enter(pages))
    }

    /// Writes such a record, which the next [`Self::flush`] syncs.
    pub fn append(&self, record: &Record, disk: &mut dyn Disk) -> Result<(), Error> {
        let number = self.number(&record.batch());
        let mark = name(number) + COPIES;
        if matches!(record, Record::Receipt(_))
            && snapshot::salvage::<()>(disk, &mark, VERSION)?.is_none()
        {
            snapshot::save(disk, &mark, VERSION, &())?;
        }
        self.with_journal(number, disk, |journal, disk| journal.append(disk, record).map(drop))
    }

    pub fn flush(&self, disk: &mut dyn Disk) -> Result<(), Error> {
        lock(&self.journals).values_mut().try_for_each(|one| one.sync(disk))
    }

    /// The batches in memory that have a receipt and no return.
    pub fn unreturned(&self) -> Vec<BatchId> {
        let volumes = lock(&self.volumes);
        let pages = volumes.open.values().flatten();
        let open = pages.filter(|(_, page)| page.receipt.is_some() && page.returned.is_none());
        open.map(|(batch, _)| *batch).collect()
    }

    /// Deletes the volumes that end before `round`, and forgets what was salvaged.
    pub fn expire(&self, round: Round, disk: &mut dyn Disk) -> Result<(), Error> {
        let (first, mut journals) = (round.0 / self.span, lock(&self.journals));
        journals.retain(|number, _| *number >= first);
        let mut volumes = lock(&self.volumes);
        // What could not be read then may be readable now.
        volumes.salvaged = None;
        volumes.open.retain(|number, _| *number >= first);
        volumes.with_copies.retain(|number| *number >= first);
        if volumes.on_disk.first().is_none_or(|oldest| *oldest >= first) {
            return Ok(());
        }
        drop(volumes);
        for file in disk.list().map_err(|cause| Error::Disk { file: PREFIX.into(), cause })? {
            if volume_of(&file).is_some_and(|number| number < first) {
                snapshot::remove(disk, &file)?;
            }
        }
        lock(&self.volumes).on_disk.retain(|number| *number >= first);
        Ok(())
    }

    fn number(&self, batch: &BatchId) -> u64 {
        batch.round.0 / self.span
    }

    fn with_pages<T>(
        &self,
        number: u64,
        disk: &mut dyn Disk,
        work: impl FnOnce(&mut Pages) -> T,
    ) -> Result<T, Error> {
        if let Some(mut volumes) = Some(lock(&self.volumes)).filter(|all| all.is_at_hand(number)) {
            return Ok(work(volumes.keep(number, Pages::new())));
        }
        // Opening a journal syncs its tail, so all that is read here is durable.
        let (mut journals, mut pages) = (lock(&self.journals), Pages::new());
        journals.remove(&number);
        Journal::open(disk, &name(number), VERSION, |_, record: Record| record.enter(&mut pages))?;
        Ok(work(lock(&self.volumes).keep(number, pages)))
    }

    fn with_journal(
        &self,
        number: u64,
        disk: &mut dyn Disk,
        work: impl FnOnce(&mut Journal<Record>, &mut dyn Disk) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.with_pages(number, disk, |_| ())?;
        let journals = &mut *lock(&self.journals);
        journals.retain(|number, _| lock(&self.volumes).open.contains_key(number));
        let journal = match journals.entry(number) {
            Entry::Occupied(open) => open.into_mut(),
            Entry::Vacant(free) => free.insert(Journal::open_unread(disk, &name(number), VERSION)?),
        };
        lock(&self.volumes).on_disk.insert(number);
        work(journal, disk)
    }
}

impl Volumes {
    fn has(&self, number: u64) -> bool {
        self.on_disk.contains(&number) || self.open.contains_key(&number)
    }

    fn is_at_hand(&self, number: u64) -> bool {
        self.open.contains_key(&number) || !self.on_disk.contains(&number)
    }

    /// A volume's pages, which are those that were `read` unless it is open already.
    fn keep(&mut self, number: u64, read: Pages) -> &mut Pages {
        if !self.open.contains_key(&number) && self.open.len() >= MAX_OPEN {
            self.open.pop_first();
        }
        self.open.entry(number).or_insert(read)
    }
}

fn name(volume: u64) -> String {
    format!("{PREFIX}{volume}")
}

fn volume_of(file: &str) -> Option<u64> {
    file.strip_prefix(PREFIX)?.split('-').next()?.parse().ok()
}

impl<T> Deref for Durable<T> {
    type Target = Signed<T>;

    fn deref(&self) -> &Signed<T> {
        &self.0
    }
}

impl Page {
    /// The notices and refusals that are about the whole batch.
    pub fn words(&self) -> impl Iterator<Item = Word> {
        let notices = self.notices.iter().filter(|one| one.body.against().is_some());
        notices.cloned().map(Word::Notice).chain(self.refusals.iter().cloned().map(Word::Refusal))
    }

    /// Every notice and refusal.
    pub fn evidence(&self) -> impl Iterator<Item = Evidence> {
        let notices = self.notices.iter().cloned().map(Evidence::Notice);
        notices.chain(self.refusals.iter().cloned().map(Evidence::Refusal))
    }

    pub fn refusal(&self, hop: Hop) -> Option<&Signed<Refusal>> {
        self.refusals.iter().find(|one| one.body.hop == hop)
    }
}

impl Record {
    fn batch(&self) -> BatchId {
        match self {
            Self::Receipt(one) => one.body.batch,
            Self::Return(one) => one.body.batch,
            Self::Notice(one) => one.body.batch,
            Self::Refusal(one) => one.body.batch,
        }
    }

    fn enter(self, pages: &mut BTreeMap<BatchId, Page>) {
        let page = pages.entry(self.batch()).or_default();
        match self {
            Self::Receipt(one) => _ = page.receipt.get_or_insert(one),
            Self::Return(one) => _ = page.returned.get_or_insert(one),
            Self::Notice(one) => page.notices.push(one),
            Self::Refusal(one) => page.refusals.push(one),
        }
    }
}
