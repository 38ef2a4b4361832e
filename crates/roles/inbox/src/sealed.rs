//! What a desk writes for itself alone, padded to a power of two.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, Rng, Secret, aead};
use lanternwire_machine::{Disk, Io};
use lanternwire_message::unpad;
use lanternwire_protocol::codec;
use lanternwire_store::{Error, snapshot};
use rand::Rng as _;
use zeroize::Zeroizing;

use crate::DeskKeys;

type Salt = [u8; 16];

/// What sealing adds to a value, besides padding.
pub(crate) const OVERHEAD: usize = size_of::<Salt>() + aead::TAG_LEN;

pub(crate) fn seal(
    secret: &Secret,
    purpose: &str,
    value: &impl BorshSerialize,
    least: usize,
    rng: &mut Rng,
) -> Vec<u8> {
    let (salt, mut plain) = (rng.random::<Salt>(), Zeroizing::new(codec::bare(value)));
    let len = (plain.len() + OVERHEAD).max(least).next_power_of_two();
    plain.resize(len - OVERHEAD, 0);
    [&salt[..], &aead::seal(&key(secret, &salt, purpose), &[0; 12], &[], &plain)].concat()
}

pub(crate) fn open<T: BorshDeserialize>(
    secret: &Secret,
    purpose: &str,
    sealed: &[u8],
) -> Option<T> {
    let (salt, sealed) = sealed.split_first_chunk()?;
    unpad(&Zeroizing::new(aead::open(&key(secret, salt, purpose), &[0; 12], &[], sealed)?))
}

fn key(secret: &Secret, salt: &Salt, purpose: &str) -> Zeroizing<[u8; 32]> {
    Zeroizing::new(Digest::of("lanternwire/1/desk-seal", &[&secret.0, salt, purpose.as_bytes()]).0)
}

/// Writes a file of the desk's own.
pub(crate) fn save(
    keys: &DeskKeys,
    file: &str,
    value: &impl BorshSerialize,
    least_len: usize,
    io: &mut Io,
) -> Result<(), Error> {
    let key = keys.local_secrets().next().expect("a desk has its memory");
    snapshot::save(io.disk, file, 1, &seal(&key, file, value, least_len, io.rng))
}

/// `None` if it is missing or damaged, or sealed under a key that the desk lacks.
pub(crate) fn load<T: BorshDeserialize>(
    keys: &DeskKeys,
    file: &str,
    disk: &mut dyn Disk,
) -> Result<Option<T>, Error> {
    let stored: Vec<u8> = snapshot::salvage(disk, file, 1)?.unwrap_or_default();
    Ok(keys.local_secrets().find_map(|key| open(&key, file, &stored)))
}
