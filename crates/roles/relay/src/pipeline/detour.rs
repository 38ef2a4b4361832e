//! A batch's way round a broken path between two neighbours. See "Detours" in `docs/spec/rounds.md`.
//!
//! The mate that carries it is trusted with nothing: what it brings is taken only if it checks, and
//! never brings a refusal. A relay that none of its mates hears gets no copies, since those would fill the
//! lines that the next cascades need.

use lanternwire_evidence::Chain;
use lanternwire_machine::{Awake, Bytes, NodeId};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{HOPS, Hop, codec};

use super::Pipeline;
use super::tracked::Tracked;
use crate::node::{Cx, Place};
use crate::signal::Body;

/// The hops that this relay last told its mates that it doesn't hear, and when.
#[derive(Default)]
pub struct Told([bool; HOPS], Awake);

impl Place {
    /// Sends a batch's own traffic. If the path is broken it also goes to a mate.
    pub fn carry(&self, to: NodeId, bytes: Bytes, cx: &mut Cx) {
        self.detour(to, cx).into_iter().for_each(|by| self.send(by, bytes.clone(), cx));
        self.send(to, bytes, cx);
    }

    /// If the path to a neighbour is broken, a mate that may still reach it. They take turns by the round.
    pub(super) fn detour(&self, to: NodeId, cx: &Cx) -> Option<NodeId> {
        let may_reach = |mate: &NodeId| {
            let said = cx.node.unheard_by.get(&(*mate, to));
            !cx.is_unheard(*mate) && said.is_none_or(|said| cx.is_stale(*said))
        };
        let mates = self.is_path_broken(to, cx).then(|| self.mates().filter(may_reach))?;
        let mates = Vec::from_iter(mates);
        Some(mates[(cx.round.0 as usize).checked_rem(mates.len())?])
    }

    /// Whether a neighbour has gone quiet, and not because this relay's own line is full. A strained
    /// relay can tell that only while it hears every other mate.
    fn is_path_broken(&self, to: NodeId, cx: &Cx) -> bool {
        let hears_others = || self.mates().all(|mate| mate == to || !cx.is_unheard(mate));
        [self.previous(), self.next()].contains(&Some(to))
            && cx.is_unheard(to)
            && (!cx.node.strain.is_on() || hears_others())
    }

    pub fn note_unheard(&self, mate: NodeId, hops: [bool; HOPS], cx: &mut Cx) {
        for (relay, is_unheard) in self.relays().iter().zip(hops) {
            match is_unheard {
                true => cx.node.unheard_by.insert((mate, relay.id), cx.io.now.awake),
                false => cx.node.unheard_by.remove(&(mate, relay.id)),
            };
        }
    }
}

impl Pipeline {
    /// While a batch is open, tells the mates whom it doesn't hear: when that changes, and twice a round.
    pub(super) fn tell_unheard(&mut self, cx: &mut Cx) {
        let (place, Told(told, at)) = (&self.place, &mut self.told);
        let hops = std::array::from_fn(|hop| cx.is_unheard(place.relays()[hop].id));
        let is_due = hops.contains(&true) && cx.io.now.awake - *at > cx.params().round() / 2;
        if (hops != *told || is_due) && self.tracker.all().any(Tracked::is_open) {
            (*told, *at) = (hops, cx.io.now.awake);
            for mate in place.mates() {
                cx.signal(mate, place.batch(cx.round), Body::Unheard(hops));
            }
        }
    }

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
