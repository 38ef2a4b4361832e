//! What a newsroom says on its card. Every phone fetches every card, so all of it has one small limit.

use std::collections::BTreeSet;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::Digest;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CardWords {
    /// How a source can send larger files. It may be empty.
    pub hand_over: String,
    pub recipients: Vec<Recipient>,
}

/// A reporter or a team that a source can write to.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Recipient {
    pub name: String,
    /// One line, which may be empty.
    pub about: String,
}

/// What a tip names its recipient by. It has one length, whatever the name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RecipientId(pub [u8; 8]);

impl CardWords {
    pub const MAX_BYTES: usize = 500;
    pub const MAX_RECIPIENTS: usize = 8;

    /// Added to a card's bits of work for each part that follows, so that a card with neither keeps
    /// its signature.
    const HAS_HAND_OVER: u8 = 0x80;
    const HAS_RECIPIENTS: u8 = 0x40;
    pub(crate) const FLAGS: u8 = Self::HAS_HAND_OVER | Self::HAS_RECIPIENTS;

    /// What counts against the limit: the hand-over words, and the list as it is encoded.
    pub fn bytes(&self) -> usize {
        let list =
            if self.recipients.is_empty() { 0 } else { crate::codec::bare(&self.recipients).len() };
        self.hand_over.len() + list
    }

    fn is_sound(&self) -> bool {
        let names = self.recipients.iter().map(|one| &one.name).filter(|name| !name.is_empty());
        self.bytes() <= Self::MAX_BYTES
            && self.recipients.len() <= Self::MAX_RECIPIENTS
            && BTreeSet::from_iter(names).len() == self.recipients.len()
    }

    pub fn recipient(&self, id: RecipientId) -> Option<&Recipient> {
        self.recipients.iter().find(|one| RecipientId::of(&one.name) == id)
    }

    pub(crate) fn flags(&self) -> u8 {
        let flag = |is_empty, flag| if is_empty { 0 } else { flag };
        flag(self.hand_over.is_empty(), Self::HAS_HAND_OVER)
            | flag(self.recipients.is_empty(), Self::HAS_RECIPIENTS)
    }

    pub(crate) fn write(&self, to: &mut impl io::Write) -> io::Result<()> {
        if !self.hand_over.is_empty() {
            self.hand_over.serialize(to)?;
        }
        if self.recipients.is_empty() { Ok(()) } else { self.recipients.serialize(to) }
    }

    pub(crate) fn read(flags: u8, from: &mut impl io::Read) -> io::Result<Self> {
        let mut words = Self::default();
        if flags & Self::HAS_HAND_OVER != 0 {
            words.hand_over = String::deserialize_reader(from)?;
        }
        if flags & Self::HAS_RECIPIENTS != 0 {
            words.recipients = Vec::deserialize_reader(from)?;
        }
        Some(words)
            .filter(|it| it.flags() == flags && it.is_sound())
            .ok_or(io::ErrorKind::InvalidData.into())
    }
}

impl RecipientId {
    pub fn of(name: &str) -> Self {
        Self(
            *Digest::of("lanternwire/1/recipient", &[name.as_bytes()])
                .0
                .first_chunk()
                .expect("8 of 32"),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_shares_the_limit_of_the_hand_over_words_and_names_nobody_twice() {
        let reads = |hand_over: usize, names: &[&str]| {
            let one = |name: &&str| Recipient { name: name.to_string(), about: "Courts".into() };
            let words = CardWords {
                hand_over: "x".repeat(hand_over),
                recipients: names.iter().map(one).collect(),
            };
            let mut bytes = Vec::new();
            words.write(&mut bytes).unwrap();
            let read = CardWords::read(words.flags(), &mut &bytes[..]);
            read.is_ok_and(|read| read == words).then_some(bytes.len())
        };
        assert_eq!(
            [reads(0, &[]), reads(500, &[]), reads(479, &["Ada"])],
            [Some(0), Some(504), Some(504)]
        );
        let nine = ["1", "2", "3", "4", "5", "6", "7", "8", "9"];
        assert!(reads(0, &nine[1..]).is_some());
        assert_eq!(
            [reads(480, &["Ada"]), reads(0, &nine), reads(0, &["A", "A"]), reads(0, &[""])],
            [None; 4]
        );
        assert!(CardWords::read(CardWords::HAS_RECIPIENTS, &mut &[0; 4][..]).is_err());
    }
}
