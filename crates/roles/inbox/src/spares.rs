//! The copy of the reading keys that a desk leaves at its mailbox for each backup.
//!
//! A copy names the card that it goes with and the backup that it is for. So a desk can tell that
//! the mailbox lacks one, and a restored desk learns of the backups that are newer than its own.

use std::collections::BTreeSet;

use lanternwire_crypto::{Digest, HybridKey, HybridSecret, Rng, hpke};
use lanternwire_mailbox::papers::Spares;
use lanternwire_protocol::codec;
use zeroize::Zeroizing;

const INFO: &[u8] = b"lanternwire/1/spare-keys";
const CARD_LEN: usize = size_of::<Digest>();
const BACKUP_LEN: usize = 1216;

pub(crate) fn seal(card: Digest, backup: &HybridKey, keys: &[u8], rng: &mut Rng) -> Vec<u8> {
    [heading(card, backup), hpke::seal_hybrid(backup, INFO, keys, rng)].concat()
}

/// Whether each of these backups has a copy that goes with the card.
pub(crate) fn serve<'a>(
    spares: &Spares,
    card: Digest,
    mut backups: impl Iterator<Item = &'a HybridKey>,
) -> bool {
    let held: BTreeSet<&[u8]> = copies(spares).map(|(heading, _)| heading).collect();
    backups.all(|backup| held.contains(&heading(card, backup)[..]))
}

/// The backups that have a copy.
pub(crate) fn backups(spares: &Spares) -> impl Iterator<Item = HybridKey> {
    copies(spares).filter_map(|(heading, _)| borsh::from_slice(&heading[CARD_LEN..]).ok())
}

/// The keys that were left for one backup. Copies of format 2 have no heading.
pub(crate) fn open(spares: &Spares, recovery: &HybridSecret) -> Option<Zeroizing<Vec<u8>>> {
    let backup = codec::bare(&recovery.public());
    let own = copies(spares).filter(|(heading, _)| heading.ends_with(&backup));
    let mut tries = own.map(|(_, sealed)| sealed).chain(spares.sealed.iter().map(Vec::as_slice));
    tries.find_map(|sealed| hpke::open_hybrid(recovery, INFO, sealed)).map(Zeroizing::new)
}

fn heading(card: Digest, backup: &HybridKey) -> Vec<u8> {
    codec::bare(&(card, backup))
}

fn copies(spares: &Spares) -> impl Iterator<Item = (&[u8], &[u8])> {
    spares.sealed.iter().filter_map(|copy| copy.split_at_checked(CARD_LEN + BACKUP_LEN))
}
