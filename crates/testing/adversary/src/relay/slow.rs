//! Obstruction by slowness: a cascade that stays open, and carries little or nothing.

use lanternwire_machine::{Bytes, Duration, Io};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{BatchId, HOPS, Hop, Offer, Placard, Says, Schedule, Signed, ToGateway};
use lanternwire_relay::{Tally, least_room};

use super::Behaviour::*;
use super::HostileRelay;
use super::links::{placard, with_placard};

/// In hundredths of a round: how long a choker keeps its receipts and answers.
const CHOKE: u32 = 70;
/// How long a limper always keeps them, and the slow rounds that it leaves to chance.
const LIMP: (Duration, u32) = (Duration::from_millis(350), 3);
/// What the dawdlers of one cascade add to a journey between them, and the longest that one keeps a
/// message.
const DAWDLE: (u32, u32) = (260, 90);

impl HostileRelay {
    /// How long a dawdler keeps a message.
    pub(super) fn dawdles(&self, batch: &BatchId, message: &Message) -> Option<Duration> {
        let (_, relays) = self.place(batch).filter(|_| self.does(Dawdle))?;
        let holds = |(hop, _): (usize, _)| if hop % (relays.len() - 1) == 0 { 1 } else { 2 };
        let colluders = relays.iter().enumerate().filter(|(_, one)| !self.is_honest(one.id));
        let percent = DAWDLE.1.min(DAWDLE.0 / colluders.map(holds).sum::<u32>());
        let round = self.relay.follower().network().round();
        matches!(message, Message::Batch(_) | Message::Answers(_)).then(|| round * percent / 100)
    }

    /// How long an entry keeps what it has for a gateway, so that its phones ride.
    pub(super) fn forces_rides(
        &self,
        batch: &BatchId,
        message: &Message,
        io: &Io,
    ) -> Option<Duration> {
        let (Message::ToGateway(said), true) = (message, self.does(ForceRides)) else {
            return None;
        };
        let (follower, ends) = (self.relay.follower(), batch.round.0 + 1);
        let since = follower.clock().time(io.now).checked_sub(follower.network().rounds(ends))?;
        let left = (follower.network().round() * Schedule::LAST_RIDE / 100).checked_sub(since);
        left.filter(|_| matches!(said, ToGateway::Responses(..) | ToGateway::Moved(_)))
    }

    pub(super) fn chokes(&self) -> bool {
        self.does(Choke) || self.does(Strangle)
    }

    /// How long a choker keeps what it owes the hop before. That makes its link look slow, and the
    /// entry lets in less. The colluder nearest to the entry is enough.
    pub(super) fn holds_back(&self, batch: &BatchId, message: &Message) -> Option<Duration> {
        let (hop, relays) = self.place(batch).filter(|_| self.chokes() || self.does(Limp))?;
        let is_first = relays[..hop.index()].iter().all(|one| self.is_honest(one.id));
        let limit = Tally::limit(HOPS - 1 - hop.index()) - LIMP.1;
        let is_free = batch.round.0 % Tally::ROUNDS < limit.into();
        let choke = self.relay.follower().network().round() * CHOKE / 100;
        (is_first && matches!(message, Message::Progress(_) | Message::Answers(_)))
            .then_some(if self.chokes() || is_free { choke } else { LIMP.0.min(choke) })
    }

    /// An entry's open placard signed again with less room, and a gateway's credit with its part of that.
    pub(super) fn narrow(&mut self, message: &Message) -> Option<Bytes> {
        let placard = (self.chokes() || self.does(Hoard)).then(|| placard(message))??;
        let Placard { batch, says: Says::Open(offer) } = placard else { return None };
        if self.place(&batch)?.0 != Hop::ENTRY || !self.pick(&batch, 0) {
            return None;
        }
        let least = least_room(&self.relay.follower().newest().settings()) as u32;
        let room = if self.does(Strangle) { 0 } else { least };
        let says = Says::Open(Offer { room, ..offer });
        let credit = |old| (u64::from(old) * u64::from(room) / u64::from(offer.room)) as u32;
        Some(with_placard(message, Signed::new(Placard { batch, says }, &self.identity), credit))
    }
}
