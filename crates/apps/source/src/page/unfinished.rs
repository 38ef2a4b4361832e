//! What the page lists as unfinished: the vault's drafts, and pictures that have no text yet.

use super::Page;
use super::editor::Editors;
use crate::drafts::is_kin;
use crate::{Draft, SourceError};

pub struct Unfinished {
    pub draft: Draft,
    pub has_picture: bool,
}

impl Page {
    /// Pictures alone, and then the drafts, the oldest first.
    pub(super) fn unfinished(&self, editors: &Editors) -> Result<Vec<Unfinished>, SourceError> {
        let drafts = self.source.drafts()?;
        let owners = || editors.attached.iter().map(|one| one.owner);
        let alone = owners().filter(|owner| drafts.iter().all(|draft| draft.id != owner.draft));
        let alone = Vec::from_iter(alone.map(|owner| {
            let (newsroom, recipient) = self.standing(owner.choice);
            Draft {
                id: owner.draft,
                thread: owner.thread,
                newsroom,
                recipient,
                text: String::new(),
            }
        }));
        let with_picture = |draft: Draft| Unfinished {
            has_picture: owners().any(|owner| owner.draft == draft.id),
            draft,
        };
        Ok(alone.into_iter().chain(drafts).map(with_picture).collect())
    }
}

/// Takes out the draft with this id, or else what it has since been edited into.
pub fn take(all: &mut Vec<Unfinished>, id: u64) -> Option<Draft> {
    let exact = all.iter().position(|one| one.draft.id == id);
    let place = exact.or_else(|| all.iter().rposition(|one| is_kin(one.draft.id, id)))?;
    Some(all.remove(place).draft)
}
