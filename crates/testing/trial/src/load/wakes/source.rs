//! The one tip of a phone that wakes with one, from its writing until its reply is shown.

use lanternwire_client::{Event, PhoneId, Phones, State, ThreadId};
use lanternwire_crypto::Secret;
use lanternwire_machine::Io;
use lanternwire_message::Conversation;
use rand::Rng as _;

use crate::load::writing;
use crate::{Cast, Message, MessageId, Record, Showing};

/// A tip of up to this many bytes should leave in one wake.
const SHORT_BYTES: usize = 2000;

pub struct Source {
    number: u64,
    pub thread: ThreadId,
    pub is_short: bool,
    pub is_stored: bool,
    /// Its desk will answer it, if it comes in time.
    expects_reply: bool,
    has_sent: bool,
}

impl Source {
    /// Writes the tip as a source does who has no network. `None` if the phone refuses it.
    pub fn write(
        (number, newsroom): (u64, u32),
        phone: &mut Phones,
        cast: &Cast,
        record: &mut Record,
        io: &mut Io,
    ) -> Option<Self> {
        let (id, mailbox) = (MessageId::Tip(number), cast.mailbox(newsroom));
        let text = writing::text(&cast.plan, id);
        let mut conversation = Conversation::new(&Secret(io.rng.random()), mailbox, 0);
        phone.roster().inspect(|roster| conversation.address(roster));
        if let Ok(Some(card)) = phone.likely_card(mailbox) {
            conversation.work(card, u64::MAX);
        }
        let written = (phone.open_thread(PhoneId(0), conversation))
            .and_then(|thread| phone.follow_up(PhoneId(0), thread, text.as_str(), io));
        let refused = |why: &_| record.count(&format!("tips unwritten: {why}"), 1);
        let thread = written.inspect_err(refused).ok()?.thread;
        phone.save_outbox(io).expect("no fault falls on a phone's disk");
        record.note(id, Message::written(&text, io));
        let (is_short, expects_reply) =
            (text.len() <= SHORT_BYTES, writing::gets_reply(&cast.plan, number));
        Some(Self { number, thread, is_short, expects_reply, is_stored: false, has_sent: false })
    }

    pub fn see(&mut self, event: &Event, is_settling: bool, record: &mut Record, io: &mut Io) {
        let id = MessageId::Tip(self.number);
        match event {
            Event::Accepted { .. } => self.has_sent |= !is_settling,
            Event::Left(_) => record.note(id, Message { left: true, ..Message::default() }),
            Event::Message { state: State::Stored | State::Read, .. } if !self.is_stored => {
                self.is_stored = true;
                record.note(id, Message::stored(io));
            }
            Event::Reply { text, .. } => {
                record.show(Showing::new(io), text);
                self.expects_reply = false;
            }
            _ => {}
        }
    }

    /// Whether a reply may be on its mailbox that it hasn't shown.
    pub fn is_owed(&self) -> bool {
        self.expects_reply && self.has_sent
    }
}
