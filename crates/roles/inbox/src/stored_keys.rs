//! How a desk's keys are stored.
//!
//! Earlier releases began with the root key. Version 1 went on with a list of keys that was never
//! empty, and later ones with an empty list and the ring. Today a length that no list has stands there.

use borsh::{BorshDeserialize, BorshSerialize, io};
use lanternwire_crypto::{Identity, Secret};
use lanternwire_protocol::codec::Prefixed;

use crate::keys::{ADOPTED, DeskKeys, Ring};

// Flags of 0.6.0: a list of secrets follows the ring, and it has seen a backup that it never made.
const HAS_LIST: u8 = 64;
const REFUSED: u8 = 128;

impl BorshSerialize for DeskKeys {
    fn serialize<W: io::Write>(&self, to: &mut W) -> io::Result<()> {
        let Self { identity, root, generation, memory, canary, count, displaces, ring } = self;
        let own = (root, generation, memory, canary, count, displaces, &ring.offline);
        (identity.seed(), Prefixed(Some(own), 0u32), ring).serialize(to)
    }
}

impl BorshDeserialize for DeskKeys {
    fn deserialize_reader<R: io::Read>(from: &mut R) -> io::Result<Self> {
        let (seed, Prefixed(own, held)): (Secret, Prefixed<_, Vec<_>>) =
            BorshDeserialize::deserialize_reader(from)?;
        let identity = Identity::from_seed(seed.0);
        let mut ring = match held.is_empty() {
            true => Ring::deserialize_reader(from)?,
            false => Ring::from_version_1(held),
        };
        if let Some((root, generation, memory, canary, count, displaces, offline)) = own {
            ring.offline = offline;
            return Ok(Self { identity, root, generation, memory, canary, count, displaces, ring });
        }
        if ring.flags & HAS_LIST != 0 {
            Vec::<Secret>::deserialize_reader(from)?;
        }
        let warning = if ring.flags & REFUSED != 0 { ADOPTED } else { 0 };
        ring.flags = ring.flags & !(HAS_LIST | REFUSED) | warning;
        Ok(Self::holding_root(&identity, ring))
    }
}
