//! What a slot's packet holds, and whom its answer is for.

use lanternwire_machine::Rng;
use lanternwire_message::Payload;
use lanternwire_protocol::MailboxId;

use crate::ThreadId;

pub struct Cargo {
    pub mailbox: MailboxId,
    pub purpose: Purpose,
    payload: Vec<u8>,
    /// What retries carry in place of a complaint.
    stand_in: Option<Vec<u8>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Cover,
    Fragment { thread: ThreadId, number: u32, index: u16 },
    Poll(ThreadId),
    Complaint,
}

impl Cargo {
    pub fn new(mailbox: MailboxId, purpose: Purpose, payload: &Payload, rng: &mut Rng) -> Self {
        // An entry can force one phone to retry, and a witness that then saw a complaint arrive
        // in the other batch would know whose it was.
        let stand_in = (purpose == Purpose::Complaint).then(|| Payload::cover(rng).encode());
        Self { mailbox, purpose, payload: payload.encode(), stand_in }
    }

    pub fn rides_try(&self, number: u16) -> bool {
        number == 0 || self.stand_in.is_none()
    }

    pub fn payload_of_try(&self, number: u16) -> &[u8] {
        self.stand_in.as_ref().filter(|_| number > 0).unwrap_or(&self.payload)
    }
}
