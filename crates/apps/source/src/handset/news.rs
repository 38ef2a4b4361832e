//! What becomes of messages on their way, and how that gets into the history.
//!
//! What happens to a piece goes in the [`Diary`], from which an unlock learns what it has missed.

use std::sync::Arc;

use lanternwire_client::{Ending, Event, MessageId, Slot, ThreadId};
use lanternwire_machine::Io;
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::{Receipt, Signed};

use super::room::MESSAGE_COST;
use super::{Handset, ME};
use crate::diary::{Diary, Entry, Try};
use crate::{Message, Progress, history, trace};

impl Handset {
    /// Keeps what an event says of a piece or a conversation.
    pub(super) fn note(&mut self, event: Event) -> Option<()> {
        match event {
            Event::Reply { thread, text, id, earlier, posted, crossed, .. } => {
                let record = self.record(thread).ok()?;
                record.messages.push(Message::new(text, Progress::Received));
                let number = record.replies().count() as u32;
                let papers = &mut self.unlocked.as_mut()?.papers;
                papers.orders.entry(thread).or_default().take(number, id, earlier, posted);
                papers.crossings.entry(thread).or_default().extend(Some(number).zip(crossed));
            }
            Event::Message { id, state } => self.message((id.thread, id.number))?.reach(state),
            Event::Piece(slot, piece) => {
                let tried = Try { piece, sent: None, hindrance: None, receipt: None };
                self.tries.insert(slot, Entry { tried, found: None });
            }
            Event::Found(slot, label, lookup) => {
                self.tries.get_mut(&slot)?.found = Some((label, slot.round, lookup));
            }
            Event::Accepted { slot, sent, acceptance } => {
                let (tried, receipt) = (&mut self.tries.get_mut(&slot)?.tried, acceptance.receipt);
                (tried.sent, tried.receipt) = (Some(sent.clone()), Some(receipt.clone()));
                self.enter_packet(self.carrying.get(&slot)?.thread, sent, Some(receipt))?;
            }
            Event::Ended { slot, sent, ending, .. } => self.note_ending(slot, &sent, &ending)?,
            Event::SliceFailed(slot, sent) => {
                self.note_ending(slot, &sent, &Ending::SliceFailed)?
            }
            _ => {}
        }
        Some(())
    }

    /// Says why a slot's piece is held up. The first word counts: the whole batch's verdict, which
    /// follows the news of a failed slice, says less.
    fn note_ending(&mut self, slot: Slot, sent: &Sent, ending: &Ending) -> Option<()> {
        let roster = self.rosters.iter().find(|held| held.epoch == sent.batch.epoch)?;
        let why = trace::hindrance(&self.network, roster, ending)?;
        let entry = self.tries.get_mut(&slot).filter(|entry| entry.tried.hindrance.is_none())?;
        entry.tried.hindrance = Some(why.clone());
        let id = self.carrying.get(&slot)?;
        self.enter_hindrance((id.thread, id.number), why)
    }

    pub(super) fn end_slot(&mut self, slot: Slot, io: &mut Io) {
        if let Some(entry) = self.tries.remove(&slot) {
            self.diary.write(entry, self.phones.is_new_run(), io.disk, io.rng).ok();
        }
    }

    /// Enters in a history that has just been opened what its mail and the diary know.
    pub(super) fn catch_up(&mut self, io: &mut Io) {
        let mail = self.phones.mail_of(ME);
        for (id, record) in self.unlocked.iter_mut().flat_map(|open| &mut open.papers.history) {
            for (number, message) in (0..).zip(record.written()) {
                mail.state(*id, number).into_iter().for_each(|state| message.reach(state));
            }
        }
        for entry in Diary::tries(mail.stubs().map(|(_, stub)| stub.label), io.disk) {
            if let Some(id) = self.phones.mail_of(ME).owner(entry.piece) {
                entry.sent.and_then(|sent| self.enter_packet(id.0, sent, entry.receipt));
                entry.hindrance.and_then(|why| self.enter_hindrance(id, why));
            }
        }
        for (label, round, answer) in self.diary.answers(self.phones.mail_of(ME).reads(), io.disk) {
            self.take_events(io);
            self.phones.take_answer(ME, (label, round), &answer, io);
        }
    }

    /// A packet to trace and the reason for a delay can be done without.
    fn enter_packet(
        &mut self,
        thread: ThreadId,
        sent: Arc<Sent>,
        receipt: Option<Signed<Receipt>>,
    ) -> Option<()> {
        let has_room = self.spare() > MESSAGE_COST;
        self.record(thread).ok().filter(|_| has_room)?.last_packet = Some(sent);
        let receipts = &mut self.unlocked.as_mut()?.papers.receipts;
        receipts.remove(&thread);
        receipts.insert(thread, receipt?);
        Some(())
    }

    fn enter_hindrance(&mut self, id: (ThreadId, u32), why: String) -> Option<()> {
        let has_room = self.spare() > MESSAGE_COST;
        self.message(id).filter(|one| has_room && one.is_leaving())?.hindrance = Some(why);
        Some(())
    }

    fn message(&mut self, (thread, number): (ThreadId, u32)) -> Option<&mut Message> {
        let history = &mut self.unlocked.as_mut()?.papers.history;
        history::find(history, MessageId { phone: ME, thread, number })
    }
}
