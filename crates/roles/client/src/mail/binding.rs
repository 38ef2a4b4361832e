//! Which newsroom a conversation is with.
//!
//! A mailbox's number doesn't say. A network that is put back to before an admission gives that
//! number to whoever joins next. Only the numbers in the genesis are safe from that.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_protocol::{Directory, MailboxId};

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

impl Thread {
    /// Follows its newsroom's changes of name and root key.
    pub(super) fn bind(&mut self, view: &View) {
        let (mailbox, genesis) = (self.conversation.mailbox(), view.network.genesis());
        let is_founder = usize::from(mailbox.0) < genesis.seats.len() + genesis.newsrooms.len();
        let directory = view.newest();
        let Some(listed) = directory.newsroom(mailbox).filter(|_| !is_founder) else { return };
        let is_first = self.binding.is_none();
        let marks_successors = directory.params.rules.has_fifth_layout();
        if is_first && marks_successors && directory.successor_root(mailbox).is_none() {
            // An earlier release noted only the root key, which such a listing must still have.
            let mut sealed_to = self.unread.values().filter_map(|tip| tip.addressee.root);
            let root = self.addressee.root.or(sealed_to.next());
            self.binding = root.map(|_| Binding { root, name: String::new() });
        }
        if (is_first || view.is_current()) && !self.is_orphaned(directory) {
            let root = Addressee::at(mailbox, directory).root;
            self.binding = Some(Binding { root, name: listed.name.clone() });
        }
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
