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

/// The backups that have a copy for the same card as one of `own` has. Any others are another desk's.
pub(crate) fn fellows(spares: &Spares, own: &[HybridKey]) -> Vec<HybridKey> {
    let named = copies(spares).filter_map(|(heading, _)| borsh::from_slice(heading).ok());
    let named: Vec<(Digest, HybridKey)> = named.collect();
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

/// The keys that were left for one backup: by two desks, in a take-over. Copies of format 2 have no
/// heading.
pub(crate) fn open(spares: &Spares, recovery: &HybridSecret) -> Vec<Zeroizing<Vec<u8>>> {
    let backup = codec::bare(&recovery.public());
    let own = copies(spares).filter(|(heading, _)| heading.ends_with(&backup));
    let open = |sealed: &[u8]| hpke::open_hybrid(recovery, INFO, sealed).map(Zeroizing::new);
    let mut opened: Vec<_> = own.filter_map(|(_, sealed)| open(sealed)).collect();
    if opened.is_empty() {
        opened.extend(spares.sealed.iter().find_map(|sealed| open(sealed)));
    }
    opened
}

fn heading(card: Digest, backup: &HybridKey) -> Vec<u8> {
    codec::bare(&(card, backup))
}

fn copies(spares: &Spares) -> impl Iterator<Item = (&[u8], &[u8])> {
    spares.sealed.iter().filter_map(|copy| copy.split_at_checked(CARD_LEN + BACKUP_LEN))
}
