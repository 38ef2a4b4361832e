//! What staff call a thread, how they label it, and whom they let see it.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher as _, RandomState};
use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_message::ThreadId;
use lanternwire_protocol::fold;
use serde::Serialize;

use crate::access::Access;
use crate::staff::legible;
use crate::{Desk, Error, Login};

/// In characters.
pub(crate) const MAX_TITLE: usize = 60;
pub(crate) const MAX_LABEL: usize = 30;

/// On one thread.
pub(crate) const MAX_LABELS: usize = 8;

/// A change to them. What it doesn't mention stays, so that it undoes nothing of a colleague's.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Details {
    /// An empty one takes it away.
    pub title: Option<String>,
    pub add_labels: Vec<String>,
    pub remove_labels: Vec<String>,
    /// The colleagues who are to see it, besides whoever asks. No names lift the restriction.
    pub restrict_to: Option<Vec<String>>,
}

#[derive(Clone, Serialize)]
pub struct LabelCount {
    pub label: String,
    pub threads: usize,
}

/// Stands for a label, however it is spelt. Its key is drawn at each start, so it can go in an address.
pub fn label_mark(label: &str) -> u64 {
    static KEY: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    KEY.hash_one(fold(label))
}

impl Access<'_> {
    /// Those of the threads that are not deleted, in alphabetical order.
    pub(crate) fn labels(self) -> Vec<LabelCount> {
        let mut spelt = BTreeMap::<&str, usize>::new();
        for label in self.all().filter(|one| !one.deleted).flat_map(|one| &one.labels) {
            *spelt.entry(label).or_default() += 1;
        }
        let mut all = BTreeMap::new();
        for (label, threads) in spelt {
            let first = || LabelCount { label: label.to_owned(), threads: 0 };
            all.entry(fold(label)).or_insert_with(first).threads += threads;
        }
        all.into_values().collect()
    }
}

impl Desk {
    /// Within an act. A label takes the spelling that it has elsewhere.
    pub(crate) fn describe(
        &mut self,
        login: &Login,
        threads: &[ThreadId],
        details: &Details,
    ) -> Result<(), Error> {
        let title = details.title.as_deref().map(|title| match title.trim() {
            "" => Ok(None),
            title => legible(title, MAX_TITLE).map(Some).ok_or(Error::BadTitle),
        });
        let (title, known) = (title.transpose()?, self.access(login)?.labels());
        let spelt = |typed: &String| {
            let label = legible(typed, MAX_LABEL).filter(|label| !label.contains(','));
            let label = label.ok_or_else(|| Error::BadLabel(typed.clone()))?;
            let same = known.iter().find(|one| fold(&one.label) == fold(&label));
            Ok(same.map_or(label, |one| one.label.clone()))
        };
        let added = details.add_labels.iter().map(spelt).collect::<Result<Vec<_>, Error>>()?;
        let removed = BTreeSet::from_iter(details.remove_labels.iter().map(|label| fold(label)));
        for id in threads {
            let thread = self.thread_mut(login, *id)?;
            title.iter().for_each(|title| thread.title.clone_from(title));
            thread.labels.retain(|label| !removed.contains(&fold(label)));
            let before = thread.labels.len();
            add_labels(&mut thread.labels, added.iter().cloned());
            if thread.labels.len() > MAX_LABELS.max(before) {
                return Err(Error::ManyLabels);
            }
        }
        details.restrict_to.as_ref().map_or(Ok(()), |names| self.restrict(login, threads, names))
    }
}

pub(crate) fn add_labels(labels: &mut Vec<String>, more: impl IntoIterator<Item = String>) {
    labels.extend(more);
    labels.sort_by_cached_key(|label| fold(label));
    labels.dedup_by_key(|label| fold(label));
}
