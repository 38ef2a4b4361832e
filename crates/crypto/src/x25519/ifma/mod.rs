//! X25519 on eight lanes of AVX-512 IFMA: the only primitive that is not a library's.
//!
//! It gives what RFC 7748 gives, for every input. Secrets stay in vectors and masks: only the
//! batch's size and its public points choose a branch or an address. No judge uses it, and a
//! relay leaves out no packet on its word.

mod field;
mod fraction;
mod kept;
mod ladder;
mod table;

use std::sync::OnceLock;

use zeroize::Zeroizing;

use self::field::{LANES, Tight};
use self::fraction::{Fraction, divide_all};
use self::table::Table;
use super::{MixKey, Offer, number};
use crate::Secret;

/// Shows that this processor has the instructions.
#[derive(Clone, Copy)]
pub struct Ifma(());

#[expect(unsafe_code, reason = "calls code for processor features that were found at run time")]
impl Ifma {
    /// Eight lanes cost as much as one exchange by the library, so that takes a batch of one.
    pub fn for_batch(len: usize) -> Option<Self> {
        let found = is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512dq");
        (found && len > 1).then_some(Self(()))
    }

    pub fn agree_all(self, secret: &Secret, peers: &[MixKey]) -> Vec<Secret> {
        // SAFETY: `self` exists only where the features do.
        unsafe { agree_all(secret, peers) }
    }

    pub fn offer_all(self, pairs: &[(&Secret, MixKey)]) -> Vec<Offer> {
        // SAFETY: `self` exists only where the features do.
        unsafe { offer_all(pairs) }
    }
}

#[target_feature(enable = "avx512ifma,avx512dq")]
fn agree_all(secret: &Secret, peers: &[MixKey]) -> Vec<Secret> {
    let scalars = clamped([secret; LANES]);
    let multiply = |peers: &[MixKey]| {
        ladder::multiply(&scalars, &Tight::load(fill(peers).map(|peer| &peer.0)))
    };
    let mut shared = finish(peers.chunks(LANES).map(multiply).collect());
    shared.truncate(peers.len());
    shared
}

#[target_feature(enable = "avx512ifma,avx512dq")]
fn offer_all(pairs: &[(&Secret, MixKey)]) -> Vec<Offer> {
    static BASE: OnceLock<Table> = OnceLock::new();
    let base = BASE.get_or_init(|| Table::new(&number(0, 9)).expect("9 is on the curve"));

    // Each group of lanes gives two fractions: the public values, then the shared secrets.
    let mut groups = Vec::new();
    // Room for every short group too, because growing would leave a copy that is never wiped.
    let most = pairs.len().div_ceil(LANES) + pairs.len() / kept::WORTH_USING;
    let mut fractions = Vec::with_capacity(2 * most);
    let mut run = |indices: &[usize], table: Option<&Table>| {
        for group in indices.chunks(LANES).map(|group| fill(group).map(|&index| index)) {
            let scalars = clamped(group.map(|index| pairs[index].0));
            let shared = match table {
                Some(table) => table.multiply(&scalars),
                None => {
                    ladder::multiply(&scalars, &Tight::load(group.map(|index| &pairs[index].1.0)))
                }
            };
            fractions.extend([base.multiply(&scalars), shared]);
            groups.push(group);
        }
    };
    let (mut by_recipient, mut rest): (Vec<usize>, _) = ((0..pairs.len()).collect(), Vec::new());
    by_recipient.sort_unstable_by_key(|&index| &pairs[index].1);
    for same in by_recipient.chunk_by(|&a, &b| pairs[a].1 == pairs[b].1) {
        match kept::table(&pairs[same[0]].1, same.len()) {
            Some(table) => run(same, Some(&table)),
            None => rest.extend_from_slice(same),
        }
    }
    run(&rest, None);

    let mut offers = vec![Offer::default(); pairs.len()];
    for (group, results) in groups.iter().zip(finish(fractions).chunks(2 * LANES)) {
        for (lane, &index) in group.iter().enumerate() {
            let (public, shared) = (MixKey(results[lane].0), results[LANES + lane].clone());
            offers[index] = Offer { public, shared };
        }
    }
    offers
}

/// Repeats the items of a short group to fill the lanes.
fn fill<T>(group: &[T]) -> [&T; LANES] {
    std::array::from_fn(|lane| &group[lane.min(group.len() - 1)])
}

#[target_feature(enable = "avx512ifma,avx512dq")]
fn clamped(secrets: [&Secret; LANES]) -> Zeroizing<Tight> {
    let mut scalars = secrets.map(Secret::clone);
    for Secret(bytes) in &mut scalars {
        bytes[0] &= 0xf8;
        bytes[31] |= 0x40;
    }
    Zeroizing::new(Tight::load(scalars.each_ref().map(|scalar| &scalar.0)))
}

/// The value in every lane of every fraction.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn finish(fractions: Vec<Fraction>) -> Vec<Secret> {
    let mut results = Vec::with_capacity(LANES * fractions.len());
    for value in divide_all(fractions).iter() {
        results.extend(value.store().map(Secret));
    }
    results
}
