//! What a host does with a phone's conversations, and with the outbox that they fill.

use lanternwire_crypto::Secret;
use lanternwire_machine::{Disk, Io, Rng};
use lanternwire_message::{Conversation, check_text};
use lanternwire_protocol::{MailboxId, NodeId};
use lanternwire_store::Error;
use rand::Rng as _;

use super::Phones;
use crate::cargo::Purpose;
use crate::mail::{Context, QUICK};
use crate::outbox::{Outbox, OutboxFile};
use crate::{Mail, MessageId, PhoneId, Refused, ThreadId};

/// The only phone of a host that has a disk.
const ALONE: PhoneId = PhoneId(0);

impl Phones {
    pub fn mail(&mut self, phone: PhoneId) -> &mut Mail {
        self.post.mail.entry(phone).or_default()
    }

    pub fn mail_of(&self, phone: PhoneId) -> &Mail {
        self.post.mail.get(&phone).unwrap_or(const { &Mail::NONE })
    }

    /// Forgets every key and text. The outbox goes on, and polls stop.
    pub fn lock(&mut self, phone: PhoneId) {
        self.post.mail.remove(&phone);
    }

    /// Call it once the mail is back. It learns what has become of its tips, and looks for replies.
    pub fn resume(&mut self, phone: PhoneId, io: &mut Io) {
        self.poll_now(phone);
        self.seal_next(phone, io);
    }

    /// Forgets every conversation of a phone, and all that it had yet to send. Their ids will be
    /// used again, so polls that are still on their way no longer speak for them.
    pub fn forget(&mut self, phone: PhoneId, io: &mut Io) {
        self.lock(phone);
        self.post.outboxes.get_mut(&phone).into_iter().for_each(|outbox| outbox.clear(io.rng));
        self.flights.disown(phone, |purpose| matches!(purpose, Purpose::Poll(_)));
    }

    pub fn open_thread(
        &mut self,
        phone: PhoneId,
        conversation: Conversation,
    ) -> Result<ThreadId, Refused> {
        let most = self.config.threads;
        let mail = self.mail(phone);
        if mail.threads() >= most {
            return Err(Refused::TooManyThreads(most));
        }
        Ok(mail.open(conversation))
    }

    /// Forgets a conversation, and sends no more of it.
    pub fn delete_thread(&mut self, phone: PhoneId, thread: ThreadId) {
        let labels = self.mail(phone).remove(thread);
        if let Some(outbox) = self.post.outboxes.get_mut(&phone) {
            labels.for_each(|label| outbox.withdraw(label));
        }
    }

    /// Starts a conversation under a random key. This does the newsroom's work, which may take
    /// seconds: a host that minds does it first, and calls [`Phones::open_thread`].
    pub fn send_tip(
        &mut self,
        phone: PhoneId,
        mailbox: MailboxId,
        text: &str,
        io: &mut Io,
    ) -> Result<MessageId, Refused> {
        self.check_room(phone, text)?;
        let mut conversation = Conversation::new(&Secret(io.rng.random()), mailbox, 0);
        conversation.work(self.card(mailbox)?, u64::MAX);
        let thread = self.open_thread(phone, conversation)?;
        self.follow_up(phone, thread, text, io)
    }

    /// Takes a message, with or without a network. If its newsroom's card is held and the work is
    /// done, it is sealed at once. Otherwise that takes slots, or calls of [`Phones::seal_next`].
    pub fn follow_up(
        &mut self,
        phone: PhoneId,
        thread: ThreadId,
        text: &str,
        io: &mut Io,
    ) -> Result<MessageId, Refused> {
        self.check_room(phone, text)?;
        let conversation = self.mail(phone).conversation(thread).ok_or(Refused::UnknownThread)?;
        let mailbox = conversation.mailbox();
        self.likely_card(mailbox)?;
        let mail = self.post.mail.entry(phone).or_default();
        let id = mail.write(thread, text, io.now.wall, context!(self, phone, io.rng))?;
        self.seal_next(phone, io);
        Ok(id)
    }

    /// Takes one short step towards sealing the messages that are new, or must go again. Returns
    /// false if there was none to take.
    pub fn seal_next(&mut self, phone: PhoneId, io: &mut Io) -> bool {
        self.post.tend(context!(self, phone, io.rng))
    }

    fn check_room(&self, phone: PhoneId, text: &str) -> Result<(), Refused> {
        check_text(text)?;
        match self.mail_of(phone).unstored() {
            waiting if waiting >= self.config.outbox => Err(Refused::OutboxFull(waiting)),
            _ => Ok(()),
        }
    }

    /// Ends the pauses of a phone's envelopes, and has it poll each conversation until a poll finds
    /// nothing. It gets no extra slot, and backs off again after two misses in a row.
    pub fn poll_now(&mut self, phone: PhoneId) {
        self.post.hurry(phone, self.round, QUICK);
    }

    /// For the end of a test: [`Phones::poll_now`] without backing off, and a slot in every round
    /// in which the phone is busy. That shows any observer that it has something to say.
    pub fn hurry(&mut self, phone: PhoneId) {
        self.post.hurry(phone, self.round, u8::MAX);
        self.calendar.hurried.insert(phone);
    }

    /// The oldest root key of a newsroom that the directories held show.
    pub fn oldest_root(&self, mailbox: MailboxId) -> Option<NodeId> {
        self.view.directories.first_with(mailbox)?.mailbox_owner(mailbox)
    }

    /// Lets the sealed tips leave. Call it once the mail, as it is now, is on disk.
    pub fn release(&mut self) {
        self.post.outboxes.values_mut().for_each(Outbox::release);
    }

    /// Whether the disk has every sealed tip that the outbox has room for, and none that was deleted.
    pub fn is_outbox_saved(&self) -> bool {
        self.post.outboxes.values().all(Outbox::is_saved)
    }

    /// Writes a few of the outbox's pages. Every phone does so on a steady beat while its app is
    /// on screen, and new tips go in those writes.
    pub fn beat(&mut self, io: &mut Io) -> Result<(), Error> {
        self.write_outbox(OutboxFile::beat, io)
    }

    /// Writes all of them.
    pub fn save_outbox(&mut self, io: &mut Io) -> Result<(), Error> {
        self.write_outbox(OutboxFile::save, io)
    }

    pub(super) fn write_outbox(
        &mut self,
        write: fn(&mut OutboxFile, &mut Outbox, &mut dyn Disk, &mut Rng) -> Result<(), Error>,
        io: &mut Io,
    ) -> Result<(), Error> {
        self.post.stock(context!(self, ALONE, io.rng));
        match self.outbox_file.as_mut().zip(self.post.outboxes.get_mut(&ALONE)) {
            Some((file, outbox)) => write(file, outbox, io.disk, io.rng),
            None => Ok(()),
        }
    }
}
