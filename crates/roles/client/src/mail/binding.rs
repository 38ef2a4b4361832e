//! Which newsroom a conversation is with.
//!
//! A mailbox's number doesn't say. A network that is put back to before an admission gives that
//! number to whoever joins next. Only the numbers in the genesis are safe from that.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_protocol::{Directory, MailboxId, Network};

use super::{Addressee, Mail, Thread};
use crate::ThreadId;
use crate::view::View;

/// A newsroom that joined after the founding, as it was last listed. Either part may change, but a
/// listing that shares neither is taken for another newsroom's.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Binding {
    /// As in an [`Addressee`].
    root: Option<[u8; 8]>,
    name: String,
}

impl Binding {
    fn is_lost(&self, mailbox: MailboxId, directory: &Directory) -> bool {
        let root = Addressee::at(mailbox, directory).root;
        match directory.newsroom(mailbox) {
            Some(listed) => root != self.root && listed.name != self.name,
            None => directory.is_in_service(mailbox),
        }
    }
}

/// What a directory says of such a newsroom.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Latecomer {
    binding: Binding,
    /// It is known never to have had another root key.
    has_first_root: bool,
}

pub type Latecomers = BTreeMap<MailboxId, Latecomer>;

impl Latecomer {
    pub(crate) fn of(mailbox: MailboxId, directory: &Directory, network: &Network) -> Option<Self> {
        let listed = directory.newsroom(mailbox).filter(|_| !is_founder(mailbox, network))?;
        let (root, name) = (Addressee::at(mailbox, directory).root, listed.name.clone());
        let marks_successors = directory.params.rules.has_fifth_layout();
        let has_first_root = marks_successors && directory.successor_root(mailbox).is_none();
        Some(Self { binding: Binding { root, name }, has_first_root })
    }

    pub fn name(&self) -> &str {
        &self.binding.name
    }

    /// The start of its root key.
    pub fn root(&self) -> Option<[u8; 8]> {
        self.binding.root
    }
}

/// Whether the genesis gives out this number.
pub fn is_founder(mailbox: MailboxId, network: &Network) -> bool {
    let genesis = network.genesis();
    usize::from(mailbox.0) < genesis.seats.len() + genesis.newsrooms.len()
}

impl Thread {
    /// Follows its newsroom's changes of name and root key.
    pub(super) fn bind(&mut self, view: &View) {
        let (mailbox, directory) = (self.conversation.mailbox(), view.newest());
        let Some(listed) = Latecomer::of(mailbox, directory, &view.network) else { return };
        if self.binding.is_none() {
            self.bind_first(&listed);
        } else if view.is_current() && !self.is_orphaned(directory) {
            self.binding = Some(listed.binding);
        }
    }

    /// An earlier release noted only the root key, which a listing must have unless it may have replaced it.
    fn bind_first(&mut self, listed: &Latecomer) {
        let mut sealed_to = self.unread.values().filter_map(|tip| tip.addressee.root);
        let root = self.addressee.root.or(sealed_to.next());
        let is_stranger = listed.has_first_root && root.is_some() && root != listed.binding.root;
        self.binding = Some(match is_stranger {
            true => Binding { root, name: String::new() },
            false => listed.binding.clone(),
        });
    }

    /// Whether its mailbox's number has gone to another. Nothing of it may then be sealed or read.
    pub(super) fn is_orphaned(&self, directory: &Directory) -> bool {
        self.binding.as_ref().is_some_and(|one| one.is_lost(self.conversation.mailbox(), directory))
    }
}

impl Mail {
    /// A host stores these beside the mail.
    pub fn bindings(&self) -> Vec<(ThreadId, &Binding)> {
        self.threads.iter().filter_map(|(id, one)| Some((*id, one.binding.as_ref()?))).collect()
    }

    /// For an earlier release's mail, with what that release last saw listed.
    pub fn bind_to(&mut self, listings: &Latecomers) {
        for thread in self.threads.values_mut() {
            if let Some(listed) = listings.get(&thread.conversation.mailbox()) {
                thread.bind_first(listed);
            }
        }
    }

    pub fn note_binding(&mut self, thread: ThreadId, binding: Binding) {
        if let Some(thread) = self.threads.get_mut(&thread) {
            thread.binding = Some(binding);
        }
    }

    /// The name of a conversation's newsroom, if the directory gives its number to another.
    pub fn orphaned_from(&self, thread: ThreadId, directory: &Directory) -> Option<&str> {
        let thread = self.threads.get(&thread).filter(|one| one.is_orphaned(directory))?;
        Some(&thread.binding.as_ref()?.name)
    }
}
