//! What a host does with a phone's conversations, and with the outbox that they fill.

use lanternwire_crypto::Secret;
use lanternwire_machine::{Disk, Duration, Io, Rng};
use lanternwire_message::{Answer, Body, Conversation};
use lanternwire_protocol::{MailboxId, NodeId, Round};
use lanternwire_store::Error;
use rand::Rng as _;

use super::Phones;
use crate::mail::{Context, Latecomer, Latecomers, Occasion};
use crate::outbox::{Notch, Outbox, OutboxFile, Tenure, Way};
use crate::{Label, Mail, MessageId, PhoneId, Refused, ThreadId};

/// The only phone of a host that has a disk.
const ALONE: PhoneId = PhoneId(0);

const NEW_RUN_SLOTS: u64 = 16;

impl Phones {
    pub fn mail(&mut self, phone: PhoneId) -> &mut Mail {
        self.post.mail.entry(phone).or_default()
    }

    pub fn mail_of(&self, phone: PhoneId) -> &Mail {
        self.post.mail.get(&phone).unwrap_or(const { &Mail::NONE })
    }

    /// Forgets every key and text. The outbox goes on, with the reads that it has.
    pub fn lock(&mut self, phone: PhoneId) {
        self.post.mail.remove(&phone);
    }

    /// Takes the answer to one of [`Mail::reads`] that came while the phone was locked. Call it
    /// before [`Phones::resume`].
    pub fn take_answer(
        &mut self,
        phone: PhoneId,
        read: (Label, Round),
        answer: &Answer,
        io: &mut Io,
    ) {
        let cx = context!(self, phone, io.rng);
        self.post.with_mail(cx, |mail, outbox, cx| mail.answered(read, answer, outbox, cx));
    }

    /// Call it once the mail is back. It learns what has become of its tips, and looks for replies.
    pub fn resume(&mut self, phone: PhoneId, io: &mut Io) {
        self.note_time(io.now);
        self.post.with_mail(context!(self, phone, io.rng), Mail::collect);
        self.post.look(phone, None, Occasion::Unlock, self.round);
        self.seal_next(phone, io);
    }

    /// Forgets every conversation of a phone, and all that it had yet to send.
    pub fn forget(&mut self, phone: PhoneId, io: &mut Io) {
        self.lock(phone);
        self.post.outboxes.get_mut(&phone).into_iter().for_each(|outbox| outbox.clear(io.rng));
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
    pub fn delete_thread(&mut self, phone: PhoneId, thread: ThreadId, io: &mut Io) {
        let cx = context!(self, phone, io.rng);
        self.post.with_mail(cx, |mail, outbox, cx| mail.remove(thread, outbox, cx.rng));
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
        self.check_room(phone, &text.into())?;
        let mut conversation = Conversation::new(&Secret(io.rng.random()), mailbox, 0);
        conversation.address(self.view.newest());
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
        text: impl Into<Body>,
        io: &mut Io,
    ) -> Result<MessageId, Refused> {
        self.answer(phone, thread, text.into(), |_| true, io)
    }

    /// The same, for a host that may have replies which it has yet to show.
    pub fn answer(
        &mut self,
        phone: PhoneId,
        thread: ThreadId,
        text: Body,
        is_seen: impl Fn(lanternwire_message::MessageId) -> bool,
        io: &mut Io,
    ) -> Result<MessageId, Refused> {
        self.check_room(phone, &text)?;
        let conversation = self.mail(phone).conversation(thread).ok_or(Refused::UnknownThread)?;
        let (mailbox, seen) = (conversation.mailbox(), conversation.seen(is_seen));
        self.likely_card(mailbox)?;
        let mail = self.post.mail.entry(phone).or_default();
        let id = mail.write(thread, text, io.now.wall, context!(self, phone, io.rng))?;
        mail.note_seen(thread, id.number, seen);
        self.seal_next(phone, io);
        Ok(id)
    }

    /// Takes one short step towards sealing the messages that are new, or must go again. Returns
    /// false if there was none to take.
    pub fn seal_next(&mut self, phone: PhoneId, io: &mut Io) -> bool {
        self.note_time(io.now);
        self.post.tend(context!(self, phone, io.rng))
    }

    fn check_room(&self, phone: PhoneId, text: &Body) -> Result<(), Refused> {
        text.check()?;
        match self.mail_of(phone).unstored() {
            waiting if waiting >= self.config.outbox => Err(Refused::OutboxFull(waiting)),
            _ => Ok(()),
        }
    }

    /// The source asks for a look for replies, in one conversation or in all. It may go beyond the
    /// newsroom's allowance, but gets no extra slot.
    pub fn look(&mut self, phone: PhoneId, only: Option<ThreadId>) {
        self.post.look(phone, only, Occasion::Asked, self.round);
    }

    /// For the end of a test: no pauses, and a slot in every round in which the phone is busy. That
    /// shows any observer that it has something to say.
    pub fn hurry(&mut self, phone: PhoneId) {
        self.post.outboxes.get_mut(&phone).into_iter().for_each(Outbox::hurry);
        self.calendar.hurried.insert(phone);
    }

    /// Whether it has had few slots since it started. Most runs are short and end in a kill, so
    /// until then each answer is written down at once.
    pub fn is_new_run(&self) -> bool {
        self.totals.slots <= NEW_RUN_SLOTS
    }

    /// Counts the [`Event::Piece`](crate::Event::Piece)s of a phone that is alone, from a random
    /// start and across restarts.
    pub fn pieces_tried(&self) -> u16 {
        self.post.outboxes.get(&ALONE).map_or(0, |outbox| outbox.tries)
    }

    /// See [`Tenure`].
    pub fn tenure(&mut self) -> Option<&mut Tenure> {
        Some(&mut self.post.outboxes.get_mut(&ALONE)?.tenure)
    }

    /// See [`Notch`]. The phone must be alone.
    pub fn notch(&mut self) -> &mut Option<Notch> {
        &mut self.post.outboxes.get_mut(&ALONE).expect("a lone phone has an outbox").notch
    }

    /// The oldest root key of a newsroom that the directories held show.
    pub fn oldest_root(&self, mailbox: MailboxId) -> Option<NodeId> {
        self.view.directories.first_with(mailbox)?.mailbox_owner(mailbox)
    }

    /// Those of the directory with which it started.
    pub fn stored_latecomers(&self) -> Latecomers {
        let stored = self.view.directories.stored();
        let listing = |id| Some((id, Latecomer::of(id, stored, &self.view.network)?));
        stored.mailbox_ids().filter_map(listing).collect()
    }

    /// Lets the sealed tips leave. Call it once the mail, as it is now, is on disk.
    pub fn release(&mut self) {
        self.post.outboxes.values_mut().for_each(Outbox::release);
    }

    /// Lets the reads leave too. Unlike a tip, none may if the disk has failed.
    pub fn release_reads(&mut self) {
        self.post.outboxes.values_mut().for_each(Outbox::release_reads);
    }

    /// Writes what has become of the last piece, as the next slot would.
    pub fn note_progress(&mut self, io: &mut Io) -> Result<(), Error> {
        self.write_outbox(OutboxFile::slot, io)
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

    /// Whether a sealed tip waits for room, and so for an unlock if the program stops.
    pub fn has_no_room_for(&self, id: MessageId) -> bool {
        self.post.outboxes.get(&id.phone).is_some_and(|outbox| outbox.has_no_room_for(id))
    }

    pub fn way_of(&self, id: MessageId) -> Option<Way> {
        self.post.outboxes.get(&id.phone)?.way_of(id)
    }

    /// The mean time that each piece of a long message takes, at the present pace.
    pub fn packet_time(&self) -> Duration {
        let (slot, packets) = self.pace();
        slot.div_f64(if self.is_active() {
            packets.max(1) as f64 * (1.0 - crate::THINNING)
        } else {
            crate::PACE
        })
    }

    /// Whether a restart would send a tip that has been deleted.
    pub fn is_withdrawing(&self) -> bool {
        self.post.outboxes.values().any(Outbox::is_withdrawing)
    }

    /// Writes what ends that.
    pub fn save_withdrawals(&mut self, io: &mut Io) -> Result<(), Error> {
        self.write_outbox(OutboxFile::save_state, io)
    }

    /// Writes all of the outbox.
    pub fn save_outbox(&mut self, io: &mut Io) -> Result<(), Error> {
        self.write_outbox(OutboxFile::save, io)
    }

    /// Sends no envelope that its desk could not open. A drop is written at once, since the next start
    /// would date the envelope by a newer card.
    pub(super) fn drop_stale(&mut self, io: &mut Io) {
        let [by_clock, confirmed] =
            [self.round, self.view.confirmed.round()].map(|round| self.view.oldest_lapse(round));
        let Some(outbox) = self.post.outboxes.get_mut(&ALONE) else { return };
        let was_fast_by = std::mem::replace(&mut outbox.fast_by, self.view.fast_by);
        // So is a date that has moved by a day, since this run may end before any slot.
        let has_moved = was_fast_by.abs_diff(outbox.fast_by) > self.view.params().keep_rounds / 30;
        if outbox.drop_stale(by_clock, confirmed) || has_moved {
            self.note_progress(io).ok();
        }
    }

    pub(super) fn write_outbox(
        &mut self,
        write: fn(&mut OutboxFile, &mut Outbox, &mut dyn Disk, &mut Rng) -> Result<(), Error>,
        io: &mut Io,
    ) -> Result<(), Error> {
        let Some(file) = &mut self.outbox_file else { return Ok(()) };
        self.post.stock(context!(self, ALONE, io.rng));
        self.post.outboxes.get_mut(&ALONE).map_or(Ok(()), |one| write(file, one, io.disk, io.rng))
    }
}
