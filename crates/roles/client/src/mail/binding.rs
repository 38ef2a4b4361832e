//! Which newsroom a conversation is with.
//!
//! A mailbox's number doesn't say. A network that is put back to before an admission gives that
//! number to whoever joins next. Only the numbers in the genesis are safe from that.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_protocol::{Directory, MailboxId, NodeId};

use super::{Mail, Thread};
use crate::ThreadId;
use crate::view::View;

/// A newsroom that joined after the founding, as it was last listed. Either part may change, but a
/// listing that shares neither is taken for another newsroom's.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Binding {
    root: NodeId,
    name: String,
}

impl Binding {
    fn is_lost(&self, mailbox: MailboxId, directory: &Directory) -> bool {
        match directory.newsroom(mailbox) {
            Some(listed) => listed.root != self.root && listed.name != self.name,
            None => directory.is_in_service(mailbox),
        }
    }
}

impl Thread {
    /// Follows its newsroom's changes of name and root key.
    pub(super) fn bind(&mut self, view: &View) {
        let (mailbox, genesis) = (self.conversation.mailbox(), view.network.genesis());
        let is_founder = usize::from(mailbox.0) < genesis.seats.len() + genesis.newsrooms.len();
        if let Some(listed) = view.newest().newsroom(mailbox)
            && !is_founder
            && (self.binding.is_none() || view.is_current())
            && !self.is_orphaned(view.newest())
        {
            self.binding = Some(Binding { root: listed.root, name: listed.name.clone() });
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
