//! What a command prints counts as shown only once it has been printed. So the desk hands it over
//! unmarked, and the command comes back to say that it has got through.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_machine::Io;
use lanternwire_message::{MessageId, ThreadId};

use crate::access::Access;
use crate::thread::{Message, Thread};
use crate::{Desk, Error, Login, ThreadView};

/// It names messages, since their threads may grow or be joined meanwhile.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Showing {
    sources: BTreeSet<ThreadId>,
    messages: BTreeSet<MessageId>,
    /// Its tips are marked as read, which tells their sources.
    is_reading: bool,
}

impl Desk {
    /// `None` if it would change nothing that the member is shown these.
    pub fn showing(
        &self,
        login: &Login,
        views: &[ThreadView],
        is_reading: bool,
    ) -> Option<Showing> {
        let mine = self.access(login).ok()?;
        let sources = views.iter().filter_map(|it| Some(mine.get(it.id).ok()?.key.id())).collect();
        let messages = views.iter().flat_map(|it| &it.messages).map(|one| one.id).collect();
        let showing = Showing { sources, messages, is_reading };
        let is_news =
            |part: &Thread| part.is_news_to(login.name()) || is_reading && part.unread() > 0;
        let has_news = showing.threads(mine).any(is_news);
        has_news.then_some(showing)
    }

    pub fn note_showing(
        &mut self,
        login: &Login,
        showing: &Showing,
        io: &mut Io,
    ) -> Result<(), Error> {
        for id in Vec::from_iter(showing.threads(self.access(login)?).map(|part| part.id)) {
            if showing.is_reading {
                self.mark_read(login, id, |one| showing.has(one));
            }
            self.note_sight(login, id, |one| showing.has(one));
        }
        self.tell_mailbox();
        // It is true whatever the disk says. The next poll tries again.
        self.save(io).ok();
        Ok(())
    }
}

impl Showing {
    pub fn is_reading(&self) -> bool {
        self.is_reading
    }

    fn threads<'a>(&'a self, mine: Access<'a>) -> impl Iterator<Item = &'a Thread> {
        let parts = self.sources.iter().flat_map(move |source| mine.of_source(*source));
        parts.filter(|part| part.messages.iter().any(|one| self.has(one)))
    }

    fn has(&self, message: &Message) -> bool {
        self.messages.contains(&message.id)
    }
}
