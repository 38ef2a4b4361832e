//! How the backups of earlier releases come by recovery keys.
//!
//! In version 1 each reading key was the hash of the one before, and a backup held no other. So it
//! steps along the chain to a key whose hash the desk has taken for a recovery key.

use lanternwire_crypto::{Digest, MixSecret, Secret};

use crate::reading::{Opener, ReadingKey};

/// The most cards by which a backup of version 1 can be behind its desk's last.
pub(crate) const CHAIN_STEPS: usize = 10_000;

/// The later keys that such a backup takes up at once. It looks for others only if those fail.
pub(crate) const NEAR_STEPS: usize = 24;

/// This key, and all that follow it.
pub(crate) fn chain(key: &MixSecret) -> impl Iterator<Item = Secret> + use<> {
    let next = |key: &Secret| Some(derive("lanternwire/1/next-reading-key", key));
    std::iter::successors(Some(Secret(*key.as_bytes())), next)
}

pub(crate) fn chained_key(key: Secret) -> ReadingKey {
    ReadingKey { opener: Opener::Version1(MixSecret::from_bytes(key.0)), terms: None }
}

pub(crate) fn chained_recovery(key: &Secret) -> Secret {
    derive("lanternwire/1/recovery-key", key)
}

/// Stands for all the backups that a copy of format 2 gives this reading key. Those copies don't
/// say whom they are for.
pub(crate) fn shared_recovery(reading: &Secret) -> Secret {
    derive("lanternwire/1/shared-recovery-key", reading)
}

fn derive(label: &'static str, key: &Secret) -> Secret {
    Secret(Digest::of(label, &[&key.0]).0)
}
