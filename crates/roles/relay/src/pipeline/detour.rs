//! A batch's way round a broken path between two neighbours. See "Detours" in `docs/spec/rounds.md`.
//!
//! The mate that carries it is trusted with nothing: what it brings is taken only if it checks, and
//! never brings a refusal.

use lanternwire_evidence::Chain;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{Hop, codec};

use super::Pipeline;
use crate::node::Cx;

impl Pipeline {
    /// Gives back a mate's message, unless it is for another hop or can't be trusted.
    pub fn route(&mut self, from: Hop, message: Message, cx: &mut Cx) -> Option<Message> {
        let (place, hop) = (&self.place, self.place.hop);
        let (sender, onward) = match message {
            Message::Batch(_) => (hop.previous(), from.next()),
            Message::Progress(_) | Message::Answers(_) => (hop.next(), from.previous()),
            _ => return Some(message),
        };
        let is_cut_off = sender.is_some_and(|sender| cx.is_unheard(place.relay(sender)));
        let is_their_own = match &message {
            _ if sender == Some(from) => return Some(message),
            Message::Batch(batch) => batch.receipts.last()?.body.hop == from,
            Message::Answers(answers) => answers.back.returns.last()?.body.hop == from,
            _ => !is_cut_off,
        };
        if is_their_own {
            let (to, bytes) = (place.relay(onward?), codec::encode(&message));
            self.mailboxes.pay_toll(bytes.len()).then(|| place.send(to, bytes, cx));
            return None;
        }
        let checks = |message: &Message| match message {
            Message::Batch(batch) => Chain::take_batch(&place.roster, batch).is_ok(),
            _ => true,
        };
        Some(message).filter(|message| is_cut_off && checks(message))
    }
}
