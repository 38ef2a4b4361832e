//! What a card says of its newsroom's former desks.

use std::borrow::Cow;

use lanternwire_crypto::Digest;
use lanternwire_protocol::{CardAnnex, NewsroomCard};

use crate::payload::short;
use crate::{Era, Withdrawn};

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
        stated(card).map(|annex| Self { sole_from: Era(annex.sole_from) })
    }

    /// As a card holds it.
    pub fn with(self, withdrawn: &Withdrawn) -> CardAnnex {
        CardAnnex { sole_from: self.sole_from.0, withdrawn: withdrawn.marks() }
    }
}

pub(crate) fn stated(card: &NewsroomCard) -> Option<Cow<'_, CardAnnex>> {
    card.annex.as_ref().map(Cow::Borrowed).or_else(|| among_desks(card).map(Cow::Owned))
}

/// A stored card of 0.6.0 has these as entries of its `desks`, each after the start of a digest.
fn among_desks(card: &NewsroomCard) -> Option<CardAnnex> {
    let (era, marks) = (Digest::of("lanternwire/1/card-annex", &[]), short(Withdrawn::LABEL, &[]));
    let after = |start: &[u8]| {
        Vec::from_iter(card.desks.iter().filter_map(|entry| entry.0.strip_prefix(start))).concat()
    };
    let sole_from = u64::from_le_bytes(*after(&era.0[..24]).first_chunk()?);
    Some(CardAnnex { sole_from, withdrawn: after(&marks).as_chunks().0.to_vec() })
}

#[cfg(test)]
mod tests {
    use lanternwire_protocol::{Bundle, NodeId, codec};

    use super::*;
    use crate::MessageId;

    #[test]
    fn a_stored_card_of_the_sixth_release_says_the_same_as_its_successor() {
        let stored = include_bytes!("../../../../vectors/card-6");
        let signed = codec::decode::<Bundle>(stored).unwrap().cards.remove(0);
        let mut card = signed.check().unwrap().clone();
        let (reply, mut withdrawn) = (MessageId([7; 16]), Withdrawn::default());
        withdrawn.add(reply);
        let entry = [short(Withdrawn::LABEL, &[]).to_vec(), withdrawn.marks().concat().repeat(2)];
        card.desks.push(NodeId(entry.concat().try_into().unwrap()));
        let annex = Some(Annex::default().with(&withdrawn));
        let successor = NewsroomCard { annex, desks: Vec::new(), ..card.clone() };
        for card in [card, successor] {
            let card: NewsroomCard = codec::decode(&codec::encode(&card)).unwrap();
            assert_eq!(Annex::of(&card), Some(Annex::default()));
            assert_eq!(Withdrawn::of(&card), withdrawn);
        }
    }
}
