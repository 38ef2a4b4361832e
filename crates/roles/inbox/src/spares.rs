//! The copy of the reading keys that a desk leaves at its mailbox for its recovery key and for each backup.
//!
//! A copy names the card that it goes with and the backup that it is for. So a desk can tell that
//! the mailbox lacks one, and a restored desk learns of the backups that are newer than its own.

use std::collections::BTreeSet;

use lanternwire_crypto::{Digest, HybridKey, HybridSecret, Rng, Secret, hpke};
use lanternwire_post::papers::Spares;
use lanternwire_protocol::codec;
use zeroize::Zeroizing;

pub(crate) const INFO: &[u8] = b"lanternwire/1/spare-keys";
const CARD_LEN: usize = size_of::<Digest>();
const BACKUP_LEN: usize = 1216;

/// What follows a copy of formats 4 to 6, and is no longer read.
const TRAILER_LEN: usize = 512;

/// A copy's heading, and the rest of it.
type Headed<'a> = (&'a [u8], &'a [u8]);

pub(crate) fn seal(card: Digest, heir: &HybridKey, keys: &[u8], rng: &mut Rng) -> Vec<u8> {
    [heading(card, heir), hpke::seal_hybrid(heir, INFO, keys, rng)].concat()
}

/// The copies of format 2, which have no heading.
pub(crate) fn headless(spares: &Spares) -> impl Iterator<Item = &Vec<u8>> {
    spares.sealed.iter().filter(|copy| split(copy).is_none())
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

/// Each copy's card, and whom it is for.
pub(crate) fn named(spares: &Spares) -> impl Iterator<Item = (Digest, HybridKey)> {
    copies(spares).filter_map(|(heading, _)| borsh::from_slice(heading).ok())
}

/// The backups that have a copy for the same card as one of `own` has. Any others are another desk's.
pub(crate) fn fellows(spares: &Spares, own: &[HybridKey]) -> Vec<HybridKey> {
    let named = Vec::from_iter(named(spares));
    let cards: BTreeSet<Digest> =
        named.iter().filter(|(_, backup)| own.contains(backup)).map(|(card, _)| *card).collect();
    named.into_iter().filter(|(card, _)| cards.contains(card)).map(|(_, backup)| backup).collect()
}

/// What a desk that takes over must leave in place while another's `card` is still the public one:
/// every copy but those that it left for its own backups on an earlier try.
pub(crate) fn of_another<'a>(
    spares: &Spares,
    card: Digest,
    own: impl Iterator<Item = &'a HybridKey>,
) -> impl Iterator<Item = &Vec<u8>> {
    let own: BTreeSet<Vec<u8>> = own.map(codec::bare).collect();
    spares.sealed.iter().filter(move |copy| {
        let backup = copy.get(CARD_LEN..CARD_LEN + BACKUP_LEN);
        copy.starts_with(&card.0) || !backup.is_some_and(|backup| own.contains(backup))
    })
}

/// Finds the keys that were left for a backup: by two desks, in a take-over.
pub(crate) fn opener(spares: &Spares) -> impl Fn(&Secret) -> Vec<Zeroizing<Vec<u8>>> {
    let (headed, headless): (Vec<_>, Vec<_>) =
        (copies(spares).collect(), headless(spares).collect());
    move |recovery| {
        let recovery = HybridSecret::from_seed(recovery.0);
        let backup = codec::bare(&recovery.public());
        let open = |sealed: &[u8]| hpke::open_hybrid(&recovery, INFO, sealed).map(Zeroizing::new);
        let either =
            |rest: &[u8]| open(rest).or_else(|| open(rest.split_last_chunk::<TRAILER_LEN>()?.0));
        let own = headed.iter().filter(|(heading, _)| heading.ends_with(&backup));
        let mut opened: Vec<_> = own.filter_map(|(_, rest)| either(rest)).collect();
        if opened.is_empty() {
            opened.extend(headless.iter().find_map(|sealed| open(sealed)));
        }
        opened
    }
}

fn heading(card: Digest, backup: &HybridKey) -> Vec<u8> {
    codec::bare(&(card, backup))
}

fn copies(spares: &Spares) -> impl Iterator<Item = Headed<'_>> {
    spares.sealed.iter().filter_map(|copy| split(copy))
}

/// An ML-KEM key begins with 768 numbers of 12 bits, each below 3,329. No ciphertext does.
fn split(copy: &[u8]) -> Option<Headed<'_>> {
    let is_reduced = |[low, both, high]: &[u8; 3]| {
        let pair = u32::from_le_bytes([*low, *both, *high, 0]);
        pair & 0xfff < 3329 && pair >> 12 < 3329
    };
    copy.split_at_checked(CARD_LEN + BACKUP_LEN)
        .filter(|(heading, _)| heading[CARD_LEN..].as_chunks().0.iter().take(384).all(is_reduced))
}
