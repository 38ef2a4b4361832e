//! Every document since the genesis, one file each. It is the one store that is meant to grow.
//!
//! Documents reach the disk in order and without gaps. While the disk refuses them they wait in
//! memory, up to a limit. One that can't be read is fetched again, and each start reads them all.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use lanternwire_machine::Disk;
use lanternwire_protocol::{Epoch, Network};
use lanternwire_store::{self as store, snapshot};

use crate::{Document, Ledger};

const VERSION: u16 = 1;
const MAX_UNSAVED: usize = 64;

#[derive(Debug, Default)]
pub struct Archive {
    unsaved: VecDeque<Arc<Document>>,
    /// Why the last write failed.
    pub(crate) trouble: Option<String>,
    damaged: BTreeSet<Epoch>,
    /// The documents before this one have yet to be read since the start.
    unread: Epoch,
}

impl Archive {
    pub fn file_name(epoch: Epoch) -> String {
        format!("document-{:010}", epoch.0)
    }

    pub fn epoch_of(file_name: &str) -> Option<Epoch> {
        file_name.strip_prefix("document-")?.parse().ok().map(Epoch)
    }

    /// Reads one stored document, unchecked.
    pub fn load(disk: &mut dyn Disk, epoch: Epoch) -> Result<Option<Document>, store::Error> {
        snapshot::load(disk, &Self::file_name(epoch), VERSION)
    }

    pub fn save(disk: &mut dyn Disk, document: &Document) -> Result<(), store::Error> {
        snapshot::save(disk, &Self::file_name(document.epoch()), VERSION, document)
    }

    /// The head of what the disk holds. It steps back past damaged files, which are then fetched
    /// again like any others. Another network's archive is refused, and so never overwritten.
    pub(crate) fn head(network: &Network, disk: &mut dyn Disk) -> Result<Ledger, store::Error> {
        let files = disk.list().unwrap_or_default();
        let mut filed = files.iter().filter_map(|name| Self::epoch_of(name));
        let first = filed.find_map(|epoch| Self::load(disk, epoch).ok()?);
        if let Some(first) = first.filter(|one| one.directory().network != network.id()) {
            return Err(store::Error::OtherNetwork { file: Self::file_name(first.epoch()) });
        }
        let held = |epoch: &u64| files.binary_search(&Self::file_name(Epoch(*epoch))).is_ok();
        for last in (1..=(1..).take_while(held).count() as u64).rev() {
            if let Some(ledger) = Self::window(network, disk, Epoch(last))? {
                return Ok(ledger);
            }
            tracing::warn!(epoch = last, "a stored document is damaged; fetching it again");
        }
        Ok(Ledger::founding(network))
    }

    /// The newest epoch that has a file, whether or not that can be read.
    pub(crate) fn last_filed(disk: &mut dyn Disk) -> Epoch {
        let files = disk.list().unwrap_or_default();
        files.iter().filter_map(|name| Self::epoch_of(name)).max().unwrap_or_default()
    }

    /// Takes every document out of the chain. They may be the last copies, so their files stay.
    pub(crate) fn set_aside(disk: &mut dyn Disk) -> Result<(), store::Error> {
        let files = disk.list().unwrap_or_default().into_iter();
        files.filter(|file| Self::epoch_of(file).is_some()).try_for_each(|file| {
            let renamed = disk.rename(&file, &format!("abandoned-{file}"));
            renamed.map_err(|cause| store::Error::Disk { file, cause })
        })
    }

    fn window(
        network: &Network,
        disk: &mut dyn Disk,
        last: Epoch,
    ) -> Result<Option<Ledger>, store::Error> {
        let Some(newest) = Self::intact(disk, last)? else { return Ok(None) };
        let first = Ledger::window_start(&newest).min(last);
        let mut ledger = Ledger::founding(network);
        for epoch in first.0.max(1)..=last.0 {
            let Some(document) = Self::intact(disk, Epoch(epoch))? else { return Ok(None) };
            let taken = if epoch == first.0 {
                Ledger::resume(network, document).map(|resumed| ledger = resumed)
            } else {
                ledger.append(document)
            };
            if taken.is_err() {
                return Ok(None);
            }
        }
        Ok(Some(ledger))
    }

    fn intact(disk: &mut dyn Disk, epoch: Epoch) -> Result<Option<Arc<Document>>, store::Error> {
        match Self::load(disk, epoch) {
            Err(error) if error.is_damage() => Ok(None),
            loaded => Ok(loaded?.map(Arc::new)),
        }
    }

    /// For a disk whose newest document is that of `head`.
    pub(crate) fn up_to(head: Epoch) -> Self {
        Self { unread: head, ..Self::default() }
    }

    pub(crate) fn damage(&self) -> Option<String> {
        let file = Self::file_name(self.damaged()?);
        Some(format!("{file} is damaged; it is fetched again if a peer has it"))
    }

    /// The newest that can't be read. It is mended first, since each names the one before.
    pub(crate) fn damaged(&self) -> Option<Epoch> {
        self.damaged.last().copied()
    }

    /// Reads one more of the documents that were there at the start, and tries a damaged one again.
    pub(crate) fn look_over(&mut self, disk: &mut dyn Disk) {
        self.unread = self.unread - 1;
        if self.unread > Epoch(0) && self.get(self.unread, disk).is_none() {
            self.miss(self.unread);
        }
        if self.damaged().is_some_and(|epoch| self.get(epoch, disk).is_some()) {
            self.damaged.pop_last();
        }
    }

    /// Takes a checked document in place of a damaged file.
    pub(crate) fn mend(&mut self, document: &Document, disk: &mut dyn Disk) {
        if Self::save(disk, document).is_ok() {
            self.damaged.remove(&document.epoch());
        }
    }

    pub(crate) fn is_behind(&self) -> bool {
        !self.unsaved.is_empty()
    }

    pub(crate) fn has_room(&self) -> bool {
        self.unsaved.len() < MAX_UNSAVED
    }

    pub(crate) fn push(&mut self, document: Arc<Document>) {
        self.unsaved.push_back(document);
    }

    pub(crate) fn flush(&mut self, disk: &mut dyn Disk) {
        while let Some(document) = self.unsaved.front() {
            self.trouble = Self::save(disk, document).err().map(|error| error.to_string());
            if self.trouble.is_some() {
                return;
            }
            self.unsaved.pop_front();
        }
    }

    pub(crate) fn get(&self, epoch: Epoch, disk: &mut dyn Disk) -> Option<Arc<Document>> {
        let waiting = self.unsaved.iter().find(|document| document.epoch() == epoch).cloned();
        waiting.or_else(|| Self::load(disk, epoch).ok()?.map(Arc::new))
    }

    /// Notes that a document which it should hold can't be read.
    pub(crate) fn miss(&mut self, epoch: Epoch) {
        if self.damaged.insert(epoch) {
            let file = Self::file_name(epoch);
            tracing::warn!(file, "a stored document is damaged; fetching it again");
        }
    }
}
