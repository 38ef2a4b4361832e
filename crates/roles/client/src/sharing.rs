//! Equal directories and key rings, held once by a thread that runs thousands of lone phones.
//!
//! Each phone has fetched and checked its own copy before it gives that up for an equal one, and a check is
//! reused only for files of the same bytes. So nothing that one learns can reach another.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use lanternwire_machine::Disk;
use lanternwire_protocol::{Digest, KeyRing, Network, Roster};

use crate::view::Stored;

/// When it has so many of a kind, it starts again.
const MOST_SHARED: usize = 256;

#[derive(Default)]
struct Shared {
    rosters: BTreeMap<Digest, Roster>,
    rings: BTreeMap<Digest, Arc<KeyRing>>,
    /// By their network and their files.
    stored: BTreeMap<(Digest, [Vec<u8>; 2]), Stored>,
}

thread_local! {
    static SHARED: RefCell<Option<Shared>> = const { RefCell::new(None) };
}

/// From now on this thread's phones share.
pub fn share_equal_copies() {
    SHARED.with_borrow_mut(|shared| _ = shared.get_or_insert_default());
    lanternwire_crypto::HybridKey::share_decoded();
}

pub fn roster(own: Roster) -> Roster {
    SHARED.with_borrow_mut(|shared| match shared {
        Some(shared) => {
            let other = first_of(&mut shared.rosters, own.digest(), &own);
            // The digest leaves out which seats have signed.
            if other.certified().signatures == own.certified().signatures { other } else { own }
        }
        None => own,
    })
}

pub fn ring(own: &mut Arc<KeyRing>) {
    SHARED.with_borrow_mut(|shared| {
        if let Some(shared) = shared {
            *own = first_of(&mut shared.rings, own.digest(), own);
        }
    });
}

/// What `check` makes of these files.
pub fn stored<E>(
    network: &Network,
    files: [&str; 2],
    disk: &mut dyn Disk,
    check: impl FnOnce(&mut dyn Disk) -> Result<Stored, E>,
) -> Result<Stored, E> {
    let mut read = |name| disk.size(name).ok()?.and_then(|len| disk.read(name, 0, len as _).ok());
    let is_sharing = SHARED.with_borrow(Option::is_some);
    let Some([Some(one), Some(other)]) = is_sharing.then(|| files.map(&mut read)) else {
        return check(disk);
    };
    let key = (network.id(), [one, other]);
    if let Some(known) = SHARED.with_borrow(|shared| shared.as_ref()?.stored.get(&key).cloned()) {
        return Ok(known);
    }
    let own = check(disk)?;
    Ok(SHARED.with_borrow_mut(|it| first_of(&mut it.get_or_insert_default().stored, key, &own)))
}

fn first_of<K: Ord, T: Clone>(known: &mut BTreeMap<K, T>, key: K, own: &T) -> T {
    if known.len() >= MOST_SHARED {
        known.clear();
    }
    known.entry(key).or_insert_with(|| own.clone()).clone()
}
