//! Packets: five relay layers around a mailbox's. See `docs/spec/packets.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::Secret;

/// The ephemeral secret of one relay layer. Showing it opens that layer of that packet alone.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LayerSecret(pub Secret);
