//! What a desk learns from the spares at its mailbox: keys that it lacks, and backups that it
//! doesn't know.

use std::collections::BTreeSet;

use lanternwire_crypto::{Digest, HybridKey, Secret};
use lanternwire_post::papers::Spares;
use lanternwire_protocol::codec;

use crate::earlier::{CHAIN_STEPS, chain, chained_recovery, shared_recovery};
use crate::keys::{ADOPTED, CUT_OFF, HEADLESS, Ring, public};
use crate::reading::ReadingKey;
use crate::spares;

impl Ring {
    /// Takes the keys that were left for the backup which this desk came from, if it lacks any.
    pub(crate) fn recover(&mut self, spares: &Spares) -> bool {
        if self.recovery.is_empty() {
            return false;
        }
        let opener = spares::opener(spares);
        let open = |seed: &Secret| {
            let mut left: Vec<ReadingKey> = Vec::new();
            for plain in opener(seed) {
                let keys: Vec<ReadingKey> = borsh::from_slice(&plain).unwrap_or_default();
                left.retain(|key| !keys.iter().any(|one| one.is_same(key)));
                left.extend(keys);
            }
            (!left.is_empty()).then(|| (seed.clone(), left))
        };
        let mut found = self.recovery.iter().rev().find_map(open).or_else(|| {
            let further = chain(self.last_chained()?).take(CHAIN_STEPS + 1);
            further.map(|key| chained_recovery(&key)).find_map(|seed| open(&seed))
        });
        if spares::headless(spares).next().is_some() {
            let keys = found.iter().flat_map(|(_, left)| left).chain(&self.reading);
            let shared =
                keys.filter_map(ReadingKey::seed).find_map(|key| open(&shared_recovery(key)));
            found = shared.or(found);
        }
        let Some((seed, left)) = found else { return false };
        if !self.recovery.contains(&seed) {
            if self.serves_its_own() {
                self.serve(vec![public(&seed)]);
            }
            self.recovery.push(seed);
        }
        if left.iter().all(|one| self.reading.iter().any(|key| one.is_same(key))) {
            return false;
        }
        // A key that has been on no card which the lost desk remembered has no use left.
        self.reading.retain(|key| key.terms.is_some() && !left.iter().any(|one| one.is_same(key)));
        self.reading.extend(left);
        true
    }

    /// A restored desk takes on the other backups that the lost one served, unless either of them
    /// has cut its own off. One may be a thief's, so the owner is told. Call it after [`Ring::recover`].
    pub(crate) fn inherit(&mut self, spares: &Spares) -> bool {
        if !self.serves_its_own() {
            return false;
        }
        let own: Vec<HybridKey> = self.recovery.iter().map(public).collect();
        let (mut others, headless) =
            (spares::fellows(spares, &own), spares::headless(spares).count());
        if others.is_empty() {
            // Every backup that has a copy of format 2 gets the newest key from it.
            let is_one = self.recovery.iter().any(|seed| !spares::opener(spares)(seed).is_empty());
            let newest = self.newest_seed().filter(|_| is_one && headless > self.backups().count());
            others.extend(newest.map(|key| public(&shared_recovery(key))));
        }
        if headless > 0 && !others.is_empty() {
            self.flags |= HEADLESS;
        }
        let inherited = self.serve(others);
        self.flags |= if inherited { ADOPTED } else { 0 };
        inherited
    }

    /// A copy that takes over serves the backups that were made since it was left behind, unless it has
    /// cut its own off. One may be a thief's, so the owner is told.
    pub(crate) fn adopt(&mut self, spares: &Spares, card: Digest) {
        let served = spares::named(spares).filter(|(of, _)| *of == card);
        if self.flags & CUT_OFF == 0 && self.serve(served.map(|(_, backup)| backup).collect()) {
            self.flags |= ADOPTED;
        }
    }

    fn serves_its_own(&self) -> bool {
        let own: Vec<HybridKey> = self.recovery.iter().map(public).collect();
        self.backups().any(|one| own.contains(one))
    }

    /// Returns whether any of them is new.
    fn serve(&mut self, backups: Vec<HybridKey>) -> bool {
        let mut seen: BTreeSet<Vec<u8>> = self.backups().map(codec::bare).collect();
        let (before, room) = (self.backups.len(), Spares::MAX_BACKUPS.saturating_sub(seen.len()));
        seen.extend(self.offline.iter().map(codec::bare));
        let new = backups.into_iter().filter(|one| seen.insert(codec::bare(one)));
        self.backups.extend(new.take(room));
        self.backups.len() > before
    }
}

#[cfg(test)]
mod tests {
    use lanternwire_crypto::{Identity, MixSecret, Rng, hpke};
    use lanternwire_protocol::{MailboxId, Round};
    use rand::SeedableRng;

    use super::*;
    use crate::DeskKeys;

    fn left(sealed: Vec<Vec<u8>>) -> Spares {
        Spares {
            network: Digest::default(),
            mailbox: MailboxId(1),
            serial: 0,
            generation: None,
            sealed,
        }
    }

    /// The key of a new card, and the spares that go with it.
    fn rotate(desk: &mut DeskKeys, before: Option<&Spares>, rng: &mut Rng) -> (HybridKey, Spares) {
        desk.rotate();
        let key = desk.issue(Round(1), 0, rng);
        (key, left(desk.spares(Digest::default(), (before, None), rng)))
    }

    /// Keys as version 1 stored them after this many cards.
    fn version_1(cards: usize) -> DeskKeys {
        let key = chain(&MixSecret::from_bytes([1; 32])).nth(cards).unwrap();
        let held = vec![(0u32, MixSecret::from_bytes(key.0), Round(0))];
        borsh::from_slice(&codec::bare(&(Secret([2; 32]), held))).unwrap()
    }

    #[test]
    fn a_backup_of_version_1_gets_later_keys_however_far_behind_or_ahead_it_is() {
        for (desk, backup) in [(100, 0), (0, 100)] {
            let (key, spares) = rotate(&mut version_1(desk), None, &mut Rng::seed_from_u64(1));
            let mut backup = version_1(backup);
            backup.learn(&spares);
            assert!(backup.holds(&key));
        }
    }

    #[test]
    fn restoring_the_older_of_two_backups_whose_spares_have_no_heading_orphans_neither() {
        let rng = &mut Rng::seed_from_u64(1);
        let mut desk = DeskKeys::generate(&Identity::generate(rng), rng);
        let [mut older, mut newer] = [(); 2].map(|()| {
            let (backup, recovery) = desk.back_up(rng).unwrap();
            desk.record(recovery).map(|()| backup).unwrap()
        });
        rotate(&mut desk, None, rng);
        let plain = codec::bare(&desk.ring.reading);
        let seal = |to| hpke::seal_hybrid(to, spares::INFO, &plain, rng);
        let old = left(desk.ring.backups().map(seal).collect());

        older.learn(&old);
        older.settle();
        let (_, first) = rotate(&mut older, Some(&old), rng);
        let (key, second) = rotate(&mut older, Some(&first), rng);
        newer.learn(&second);
        assert!(newer.holds(&key));
    }
}
