//! Equal directories and key rings, held once by a thread that runs thousands of lone phones.
//!
//! Each phone has fetched and checked its own copy before it gives that up for an equal one. So nothing that
//! one learns can reach another.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use lanternwire_protocol::{Digest, KeyRing, Roster};

/// When it has so many of a kind, it starts again.
const MOST_SHARED: usize = 256;

#[derive(Default)]
struct Shared {
    rosters: BTreeMap<Digest, Roster>,
    rings: BTreeMap<Digest, Arc<KeyRing>>,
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

fn first_of<T: Clone>(known: &mut BTreeMap<Digest, T>, digest: Digest, own: &T) -> T {
    if known.len() >= MOST_SHARED {
        known.clear();
    }
    known.entry(digest).or_insert_with(|| own.clone()).clone()
}
