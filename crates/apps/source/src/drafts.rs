//! Texts that are still being written.
//!
//! A draft never changes. An edit is a new draft that replaces the one that it began from, so two
//! editors of one draft end with one each, and neither loses a word.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{MixKey, Rng, hpke};
use lanternwire_protocol::codec;
use rand::Rng as _;

use crate::choice::Choice;
use crate::vault::Key;

/// Twice the conversations that a phone may have.
pub const MAX_DRAFTS: usize = 64;

/// Far more than can be sent, so that a text that is too long can be kept while it is cut down.
pub const MAX_DRAFT: usize = 1 << 20;

const INFO: &[u8] = b"lanternwire/1/draft";

#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "bindings", derive(uniffi::Record))]
pub struct Draft {
    /// Given by the phone, whatever the caller put here.
    pub id: u64,
    /// The conversation that it continues, or none for a new tip.
    pub thread: Option<u32>,
    /// It comes back as none once its number may stand for another newsroom.
    pub newsroom: Option<u16>,
    pub text: String,
    /// The name of a new tip's reporter or team.
    #[cfg_attr(feature = "bindings", uniffi(default = None))]
    #[borsh(skip)]
    pub recipient: Option<String>,
}

/// By draft, for those whose choice [is at risk](Choice::is_at_risk).
pub type Choices = BTreeMap<u64, Choice>;

/// Where a message is written.
#[derive(Clone, Copy)]
pub enum Place {
    Tip { newsroom: u16 },
    Thread(u32),
}

impl Draft {
    pub(crate) fn is_at(&self, place: Place) -> bool {
        match place {
            Place::Tip { newsroom } => {
                self.thread.is_none() && self.newsroom.is_none_or(|to| to == newsroom)
            }
            Place::Thread(id) => self.thread == Some(id),
        }
    }
}

/// A draft's forms share the upper half of their ids.
pub fn next_id(replaces: Option<u64>, rng: &mut Rng) -> u64 {
    let fresh: u64 = rng.random();
    replaces.map_or(fresh, |old| old ^ (fresh >> 32))
}

pub fn is_kin(one: u64, other: u64) -> bool {
    one >> 32 == other >> 32
}

/// Drafts that came while the vault was locked or full. They are sealed to a key that only the
/// passphrase gives, and last until the program stops. The vault keeps their last saved forms.
pub struct Waiting {
    to: MixKey,
    /// The oldest first.
    pub late: Vec<Late>,
    /// Drafts in the vault that have been emptied or sent, and have yet to be struck out of it.
    pub dropped: BTreeSet<u64>,
}

pub struct Late {
    pub id: u64,
    /// The draft in the vault whose place it is to take.
    pub saved_as: Option<u64>,
    pub len: usize,
    pub had_no_room: bool,
    sealed: Vec<u8>,
}

impl Late {
    pub fn open(&self, key: &Key) -> Option<(Draft, Option<Choice>)> {
        let (draft, recipient, choice) =
            borsh::from_slice(&hpke::open(&key.for_drafts(), INFO, &self.sealed)?).ok()?;
        Some((Draft { recipient, ..draft }, choice))
    }
}

impl Waiting {
    pub fn new(key: &Key) -> Self {
        Self { to: key.for_drafts().public(), late: Vec::new(), dropped: BTreeSet::new() }
    }

    pub fn len(&self) -> usize {
        self.late.len()
    }

    pub fn get(&self, id: u64) -> Option<&Late> {
        self.late.iter().find(|late| late.id == id)
    }

    /// The draft in the vault that is this one, or its last saved form.
    pub fn saved_form(&self, id: u64) -> Option<u64> {
        self.get(id).map_or(Some(id), |late| late.saved_as)
    }

    pub fn add(
        &mut self,
        (draft, choice): (&Draft, Option<Choice>),
        replaces: Option<u64>,
        rng: &mut Rng,
    ) {
        let saved_as = replaces.and_then(|id| self.saved_form(id));
        self.late.retain(|late| Some(late.id) != replaces);
        let sealed =
            hpke::seal(&self.to, INFO, &codec::bare(&(draft, &draft.recipient, choice)), rng);
        let (id, len) = (draft.id, draft.text.len());
        self.late.push(Late { id, saved_as, len, had_no_room: false, sealed });
    }

    /// Gives up a draft, with its last saved form.
    pub fn discard(&mut self, id: u64) {
        if self.dropped.len() < MAX_DRAFTS {
            self.dropped.extend(self.saved_form(id));
        }
        self.late.retain(|late| late.id != id);
    }
}

/// Leaves the text out.
impl std::fmt::Debug for Draft {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Draft({})", self.id)
    }
}
