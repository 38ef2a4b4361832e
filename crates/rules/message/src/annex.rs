//! What a card says of its newsroom's former desks.

use lanternwire_crypto::Digest;
use lanternwire_protocol::{CardAnnex, Generation, NewsroomCard};

use crate::payload::short;
use crate::{Era, MessageId};

const WITHDRAWN: &str = "lanternwire/1/withdrawn";

/// Only a desk that takes [late tips](crate::Tip::waited) signs one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Annex {
    /// From this era on, no replica holds a former desk's table.
    pub sole_from: Era,
}

impl Annex {
    pub fn after_take_over(era: Era) -> Self {
        Self { sole_from: era.plus(Era::LIFE + 1) }
    }

    pub fn of(card: &NewsroomCard) -> Option<Self> {
        let stored = || {
            let start = Digest::of("lanternwire/1/card-annex", &[]);
            among_desks(card, &start.0[..24]).first_chunk().copied().map(u64::from_le_bytes)
        };
        let sole_from = card.annex.as_ref().map(|annex| annex.sole_from).or_else(stored)?;
        Some(Self { sole_from: Era(sole_from) })
    }

    /// As a card of this generation holds it.
    pub fn with(self, generation: Option<Generation>) -> CardAnnex {
        CardAnnex { sole_from: self.sole_from.0, generation }
    }
}

/// Whether a stored card of 0.6.0 says that a displaced desk has erased this reply.
pub(crate) fn withdraws(card: &NewsroomCard, reply: MessageId) -> bool {
    let mark = short(WITHDRAWN, &[&reply.0]);
    among_desks(card, &short(WITHDRAWN, &[])).chunks(8).any(|one| one == &mark[..8])
}

/// Such a card has its annex as entries of its `desks`, each after the start of a digest.
fn among_desks(card: &NewsroomCard, start: &[u8]) -> Vec<u8> {
    Vec::from_iter(card.desks.iter().filter_map(|entry| entry.0.strip_prefix(start))).concat()
}

#[cfg(test)]
mod tests {
    use lanternwire_protocol::{Bundle, NodeId, codec};

    use super::*;

    #[test]
    fn a_stored_card_of_the_sixth_release_has_an_annex_and_withdraws_replies() {
        let stored = include_bytes!("../../../../vectors/card-6");
        let signed = codec::decode::<Bundle>(stored).unwrap().cards.remove(0);
        let mut card = signed.check().unwrap().clone();
        let (reply, other) = (MessageId([7; 16]), MessageId([8; 16]));
        let entry = [short(WITHDRAWN, &[]).to_vec(), short(WITHDRAWN, &[&reply.0])[..8].repeat(2)];
        card.desks.push(NodeId(entry.concat().try_into().unwrap()));
        let card: NewsroomCard = codec::decode(&codec::encode(&card)).unwrap();
        assert_eq!(Annex::of(&card), Some(Annex::default()));
        assert!(withdraws(&card, reply) && !withdraws(&card, other));
    }
}
