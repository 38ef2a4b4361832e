//! What a slot's packet holds, and whom its answer is for.

use lanternwire_machine::Rng;
use lanternwire_message::Payload;
use lanternwire_protocol::MailboxId;

use crate::ThreadId;

pub struct Cargo {
    /// Of the next try.
    pub mailbox: MailboxId,
    pub payload: Vec<u8>,
    pub purpose: Purpose,
    /// The try in whose packet the payload was put.
    pub left_in: Option<u16>,
    /// The first try that carried cover in its place.
    dropped_at: u16,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Cover,
    Fragment { thread: ThreadId, number: u32, index: u16 },
    Poll(ThreadId),
    Complaint,
}

impl Cargo {
    pub fn new(mailbox: MailboxId, purpose: Purpose, payload: &Payload) -> Self {
        Self { mailbox, payload: payload.encode(), purpose, left_in: None, dropped_at: u16::MAX }
    }

    /// Has try `number` and every later one carry cover.
    pub fn leave_behind(&mut self, number: u16) {
        self.dropped_at = self.dropped_at.min(number);
    }

    /// Readies it for try `number`, given which mailboxes have a key for that try's round. It fails
    /// only if none has, since a phone that fell silent would show where its packet was bound.
    pub fn ready(
        &mut self,
        number: u16,
        is_keyed: impl Fn(&MailboxId) -> bool,
        mailboxes: impl Iterator<Item = MailboxId>,
        rng: &mut Rng,
    ) -> Option<()> {
        if !is_keyed(&self.mailbox) || self.dropped_at != u16::MAX {
            self.mailbox = rand::seq::IteratorRandom::choose(mailboxes.filter(is_keyed), rng)?;
            self.payload = Payload::cover(rng).encode();
            self.leave_behind(number);
        }
        self.left_in = self.left_in.or(self.rode_try(number).then_some(number));
        Some(())
    }

    /// Whether no answer to the payload can come once try `number` is over.
    pub fn ends_with(&self, number: u16) -> bool {
        self.left_in.map_or(self.dropped_at != u16::MAX, |left_in| left_in == number)
    }

    pub fn rode_try(&self, number: u16) -> bool {
        number < self.dropped_at
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn a_retry_whose_mailbox_has_no_key_goes_out_as_cover() {
        let rng = &mut Rng::seed_from_u64(1);
        let mut cargo = Cargo::new(MailboxId(2), Purpose::Poll(ThreadId(0)), &Payload::cover(rng));
        let (real, all) = (cargo.payload.clone(), (0..3).map(MailboxId));
        cargo.ready(1, |_| true, all.clone(), rng).unwrap();
        assert!(cargo.payload == real && cargo.mailbox == MailboxId(2));
        cargo.ready(2, |mailbox| mailbox.0 == 1, all, rng).unwrap();
        assert!(cargo.payload != real && cargo.mailbox == MailboxId(1));
        assert!(cargo.rode_try(1) && !cargo.rode_try(2));
    }
}
