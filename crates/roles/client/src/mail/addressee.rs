//! Whom a tip is sealed to, or whose letters a conversation reads.

use borsh::{BorshDeserialize, BorshSerialize, io};
use lanternwire_message::take_overs;
use lanternwire_protocol::{Digest, Directory, MailboxId, NewsroomCard, NodeId, codec};

/// Tells a desk from one that has taken the newsroom over, or that has its next root key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Addressee {
    /// The start of the root key. Earlier releases stored none.
    pub(super) root: Option<[u8; 8]>,
    /// Those of its card. The first generation is 0, as is a desk that signs with the root key.
    pub(super) generation: u32,
    pub(super) serial: u32,
    /// Of that card's reading key. Earlier releases stored none.
    pub(super) key: Option<[u8; 4]>,
}

/// The first two are encoded as earlier releases stored the root.
#[derive(BorshSerialize, BorshDeserialize)]
enum Keys {
    None,
    Root([u8; 8]),
    Both([u8; 8], [u8; 4]),
    Later([u8; 8], [u8; 4], u32),
}

impl Addressee {
    pub fn of(card: &NewsroomCard, directory: &Directory) -> Self {
        let key = Digest::of("lanternwire/1/addressee", &[&codec::bare(&card.reading_key)]);
        Self {
            generation: card.generation().map_or(0, |generation| generation.number),
            serial: card.serial,
            key: key.0.first_chunk().copied(),
            ..Self::at(card.mailbox, directory)
        }
    }

    /// By its root key alone.
    pub(super) fn at(mailbox: MailboxId, directory: &Directory) -> Self {
        Self::with(directory.mailbox_owner(mailbox))
    }

    pub(super) fn with(root: Option<NodeId>) -> Self {
        Self { root: root.and_then(|root| root.0.first_chunk().copied()), ..Self::default() }
    }

    pub(super) fn has_replaced(self, old: Self) -> bool {
        let has_another_root = old.root.zip(self.root).is_some_and(|(old, new)| old != new);
        // A thief may have counted so many take-overs that the next generation has begun again.
        let [new_count, old_count] = [self, old].map(|one| take_overs(one.serial));
        new_count != old_count && (self.generation, new_count) > (old.generation, old_count)
            || has_another_root
    }

    /// A restored desk may sign another key under the serial of a card that it has lost.
    pub(super) fn is_rival_of(self, old: Self) -> bool {
        self.serial == old.serial && old.key.zip(self.key).is_some_and(|(old, new)| old != new)
    }

    /// Whether it may lack the other's key. An earlier generation's may have been a thief's.
    pub(super) fn strands(self, old: Self) -> bool {
        self.has_replaced(old) || self.is_rival_of(old) || self.generation > old.generation
    }
}

impl BorshSerialize for Addressee {
    fn serialize<W: io::Write>(&self, to: &mut W) -> io::Result<()> {
        let keys = match (self.root, self.key) {
            (None, _) => Keys::None,
            (Some(root), None) => Keys::Root(root),
            (Some(root), Some(key)) if self.generation == 0 => Keys::Both(root, key),
            (Some(root), Some(key)) => Keys::Later(root, key, self.generation),
        };
        (keys, self.serial).serialize(to)
    }
}

impl BorshDeserialize for Addressee {
    fn deserialize_reader<R: io::Read>(from: &mut R) -> io::Result<Self> {
        let (keys, serial) = BorshDeserialize::deserialize_reader(from)?;
        let (root, key, generation) = match keys {
            Keys::None => (None, None, 0),
            Keys::Root(root) => (Some(root), None, 0),
            Keys::Both(root, key) => (Some(root), Some(key), 0),
            Keys::Later(root, key, generation) => (Some(root), Some(key), generation),
        };
        Ok(Self { root, generation, serial, key })
    }
}
