//! Batches of exchanges, over the field of the module that includes this one. `vectorised!` gives
//! functions that module's instruction set.

mod fraction;
mod kept;
mod ladder;
mod power;
mod table;

use std::sync::OnceLock;

use zeroize::Zeroizing;

use self::fraction::{Fraction, divide_all};
use self::table::Table;
use super::{Loose, Tight};
use crate::x25519::number;
use crate::{Ephemeral, MixKey, Secret};

pub const LANES: usize = 8;

vectorised!(
    pub fn agree_all(secret: &Secret, peers: &[MixKey]) -> Vec<Secret> {
        let [scalars, _] = &*clamped([secret; LANES]);
        let multiply = |peers: &[MixKey]| {
            ladder::multiply(scalars, &Tight::load(fill(peers).map(|peer| &peer.0)))
        };
        let mut shared = finish(peers.chunks(LANES).map(multiply).collect());
        shared.truncate(peers.len());
        shared
    }

    pub fn offer_all(pairs: &[(&Secret, MixKey)]) -> Vec<Ephemeral> {
        static BASE: OnceLock<Table> = OnceLock::new();
        let base = BASE.get_or_init(|| Table::new(&number(0, 9)).expect("9 is on the curve"));

        // Each group of lanes gives two fractions: the public values, then the shared secrets.
        let mut groups = Vec::new();
        // Room for every short group too, because growing would leave a copy that is never wiped.
        let most = pairs.len().div_ceil(LANES) + pairs.len() / kept::WORTH_USING;
        let mut fractions = Vec::with_capacity(2 * most);
        let mut run = |indices: &[usize], table: Option<&Table>| {
            for group in indices.chunks(LANES).map(|group| fill(group).map(|&index| index)) {
                let [scalars, flipped] = &*clamped(group.map(|index| pairs[index].0));
                let shared = match table {
                    Some(table) => table.multiply(scalars, flipped),
                    None => ladder::multiply(
                        scalars,
                        &Tight::load(group.map(|index| &pairs[index].1.0)),
                    ),
                };
                fractions.extend([base.multiply(scalars, flipped), shared]);
                groups.push(group);
            }
        };
        let (mut by_recipient, mut rest): (Vec<usize>, _) =
            ((0..pairs.len()).collect(), Vec::new());
        by_recipient.sort_unstable_by_key(|&index| &pairs[index].1);
        for same in by_recipient.chunk_by(|&a, &b| pairs[a].1 == pairs[b].1) {
            match kept::table(&pairs[same[0]].1, same.len()) {
                Some(table) => run(same, Some(&table)),
                None => rest.extend_from_slice(same),
            }
        }
        run(&rest, None);

        let mut offers = vec![Ephemeral::default(); pairs.len()];
        for (group, results) in groups.iter().zip(finish(fractions).chunks(2 * LANES)) {
            for (lane, &index) in group.iter().enumerate() {
                let (public, shared) = (MixKey(results[lane].0), results[LANES + lane].clone());
                offers[index] = Ephemeral { public, shared };
            }
        }
        offers
    }

    /// The scalars, and the same with every bit flipped.
    fn clamped(secrets: [&Secret; LANES]) -> Zeroizing<[Tight; 2]> {
        let mut scalars = secrets.map(Secret::clone);
        for Secret(bytes) in &mut scalars {
            bytes[0] &= 0xf8;
            bytes[31] |= 0x40;
        }
        let flipped = scalars.each_ref().map(|scalar| Secret(scalar.0.map(|byte| !byte)));
        Zeroizing::new(
            [&scalars, &flipped].map(|all| Tight::load(all.each_ref().map(|one| &one.0))),
        )
    }

    /// The value in every lane of every fraction.
    fn finish(fractions: Vec<Fraction>) -> Vec<Secret> {
        let mut results = Vec::with_capacity(LANES * fractions.len());
        for value in divide_all(fractions).iter() {
            results.extend(value.store().map(Secret));
        }
        results
    }
);

/// Repeats the items of a short group to fill the lanes.
fn fill<T>(group: &[T]) -> [&T; LANES] {
    std::array::from_fn(|lane| &group[lane.min(group.len() - 1)])
}
