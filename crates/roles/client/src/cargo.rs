//! What a slot's packet holds, and whom its answer is for.

use lanternwire_machine::Rng;
use lanternwire_message::envelope::Piece;
use lanternwire_message::{Payload, Tag};
use lanternwire_protocol::{MailboxId, Round};

use crate::outbox::Query;
use crate::{PieceId, Slot};

pub struct Cargo {
    pub mailbox: MailboxId,
    pub payload: Vec<u8>,
    pub purpose: Purpose,
    /// What its cell holds, for a ride to seal afresh.
    pub piece: Option<Box<Piece>>,
    /// Whether the payload has been put in a packet, and whether an entry has signed for that.
    pub has_left: bool,
    pub is_accepted: bool,
    /// That packet's.
    pub round: Round,
    /// A complaint's place in its slot.
    pub place: u8,
    /// The tag that its piece has spent on this slot, and whether any packet has held that.
    pub query: Option<(Query, Slot)>,
    pub was_shown: bool,
}

/// What a slot's rides need of its cargo.
pub struct Spare {
    pub mailbox: MailboxId,
    pub purpose: Purpose,
    pub piece: Option<Box<Piece>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Cover,
    Piece(PieceId),
    Complaint,
}

impl Cargo {
    pub fn new(mailbox: MailboxId, purpose: Purpose, payload: &Payload) -> Self {
        Self {
            mailbox,
            payload: payload.encode(),
            purpose,
            piece: None,
            has_left: false,
            is_accepted: false,
            round: Round(0),
            place: 0,
            query: None,
            was_shown: false,
        }
    }

    /// The tag that its payload has now.
    pub fn tag(&self) -> Option<Tag> {
        Payload::decode(&self.payload)?.tag()
    }

    /// Gives it a random tag, in place of one that the disk may not show as spent.
    pub fn hide_tag(&mut self, rng: &mut Rng) {
        if let Some(mut payload) = Payload::decode(&self.payload) {
            if let Payload::Cell { tag, .. } | Payload::Read(tag) = &mut payload {
                *tag = Tag::random(rng);
            }
            self.payload = payload.encode();
        }
    }

    pub fn spare(&mut self) -> Spare {
        Spare { mailbox: self.mailbox, purpose: self.purpose, piece: self.piece.take() }
    }

    /// Readies it for its packet, given which mailboxes have a key for that round. Cover goes in
    /// place of what can't, since a phone that fell silent would show what it had. That is also so
    /// for a complaint in another cascade than its lane's own: a witness reads it, and would see that.
    /// And it is so for a packet that is not its slot's only one in its batch.
    pub fn ready(
        &mut self,
        (round, is_alone, has_moved): (Round, bool, bool),
        is_keyed: impl Fn(&MailboxId) -> bool,
        mailboxes: impl Iterator<Item = MailboxId>,
        rng: &mut Rng,
    ) -> Option<()> {
        self.round = round;
        self.has_left = is_alone
            && is_keyed(&self.mailbox)
            && !(has_moved && self.purpose == Purpose::Complaint);
        self.was_shown |=
            self.has_left && self.query.is_some_and(|(it, _)| self.tag() == Some(it.tag));
        if !self.has_left {
            self.mailbox = rand::seq::IteratorRandom::choose(mailboxes.filter(is_keyed), rng)?;
            self.payload = Payload::cover(rng).encode();
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn cover_goes_in_place_of_a_payload_with_no_key_and_of_a_complaint_that_has_moved() {
        let rng = &mut Rng::seed_from_u64(1);
        let mut leaves = |purpose, has_moved, keyed: u16| {
            let mut cargo = Cargo::new(MailboxId(2), purpose, &Payload::cover(rng));
            let real = cargo.payload.clone();
            cargo
                .ready(
                    (Round(1), true, has_moved),
                    |one| one.0 == keyed,
                    (0..3).map(MailboxId),
                    rng,
                )
                .unwrap();
            assert_eq!((cargo.payload == real, cargo.mailbox.0), (cargo.has_left, keyed));
            cargo.has_left
        };
        let piece = Purpose::Piece(PieceId::random(&mut Rng::seed_from_u64(2)));
        assert!(leaves(piece, true, 2) && leaves(Purpose::Complaint, false, 2));
        assert!(!leaves(piece, false, 1) && !leaves(Purpose::Complaint, true, 2));
    }
}
