//! The vaults of versions 0.1.0 to 0.4.0. Each added fields at the end, where the zeros of an older
//! one read as nothing.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use lanternwire_client::{MessageId, ReleasedMail, ReleasedSealings, State, ThreadId};
use lanternwire_crypto::{Digest, HybridKey};
use lanternwire_protocol::{BatchId, MailboxId, NodeId, Params};

use super::{Contents, Papers};
use crate::history::{self, Notes, Orders, Record};
use crate::phrase::Seed;
use crate::{Message, SourceError};

#[derive(BorshDeserialize)]
pub struct Released {
    mail: ReleasedMail,
    history: BTreeMap<ThreadId, ReleasedRecord>,
    notes: Notes,
    network: Option<Digest>,
    sealings: ReleasedSealings,
    orders: Orders,
    unlocks: u32,
}

#[derive(BorshDeserialize)]
struct ReleasedRecord {
    seed: Seed,
    messages: Vec<Message>,
    /// It is of a format that no relay traces any more.
    _last_packet: Option<Packet>,
}

#[derive(BorshDeserialize)]
struct Packet {
    _route: (BatchId, u64, MailboxId, u16, [[u8; 32]; 5], HybridKey),
    _payload: (Vec<u8>, u16),
    _secrets: [[u8; 32]; 8],
}

/// The start of what 0.4.0 wrote after the contents while it was locked.
#[derive(BorshDeserialize)]
struct Postscript {
    /// It counts only for the unlock that it followed.
    unlocks: u32,
    states: BTreeMap<(ThreadId, u32), State>,
}

impl Released {
    /// The contents grow by at most `room` bytes. See [`ReleasedMail::migrate`] for `first_root`.
    pub fn migrate(
        mut self,
        postscript: &[u8],
        (network, params): (Digest, &Params),
        mut room: usize,
        first_root: impl Fn(MailboxId) -> Option<NodeId>,
    ) -> Result<Contents, SourceError> {
        let record = |(id, ReleasedRecord { seed, messages, .. })| {
            (id, Record { seed, messages, last_packet: None })
        };
        let mut history = self.history.into_iter().map(record).collect();
        let postscript = Postscript::deserialize(&mut &*postscript).ok();
        let news = postscript.filter(|one| one.unlocks == self.unlocks).map(|one| one.states);
        for ((thread, number), state) in news.unwrap_or_default() {
            self.mail.catch_up(thread, number, state);
        }
        let text_of = |(thread, number), freed: usize| {
            let id = MessageId { phone: Default::default(), thread, number };
            let message = history::find(&mut history, id).filter(|one| !one.is_cleared())?;
            room = (room + freed).checked_sub(message.text.len())?;
            Some(message.text.clone())
        };
        let mut mail = self.mail.migrate(self.sealings, params, text_of, first_root);
        // The oldest vaults name no network, but each of their conversations has done work for one.
        let has_worked =
            |id: &_| mail.conversation(*id).is_none_or(|one| one.has_worked_for(&network));
        if self.network.is_none() && !history.keys().all(has_worked) {
            return Err(SourceError::OtherNetwork);
        }
        for (id, record) in &history {
            let conversation = mail.conversation(*id).into_iter();
            conversation.for_each(|one| one.take_ranking(record.seed.conversation()));
        }
        let papers =
            Papers { history, notes: self.notes, orders: self.orders, ..Papers::default() };
        Ok(Contents { network: self.network.unwrap_or(network), mail, papers })
    }
}
