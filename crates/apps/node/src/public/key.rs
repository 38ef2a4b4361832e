//! The key that callers seal to. It is made when first needed, and is never stored.

use std::time::Duration;

use lanternwire_crypto::Secret;
use lanternwire_forget::wipe_stack;
use lanternwire_machine::Steady;
use lanternwire_transport::channel::SealKey;

use crate::net::Net;

/// A key is shown for this many rounds, and never for longer than this. A connection that was shown
/// it keeps it until its request has come.
const LIFE_ROUNDS: u32 = 150;
const LONGEST_LIFE: Duration = Duration::from_secs(600);

/// With when it is to be erased.
#[derive(Default)]
pub struct CurrentKey(Option<(SealKey, Steady)>);

impl CurrentKey {
    /// A node with no identity has none.
    pub fn get(&mut self, net: &Net) -> Option<&SealKey> {
        if self.0.is_none() {
            // Straight from the system: a generator's state would outlive the key, and remake it.
            let mut seed = Secret::default();
            aws_lc_rs::rand::fill(&mut seed.0).ok()?;
            let identity = net.options.identity.as_ref()?;
            let until = net.now.steady + LONGEST_LIFE.min(net.options.round * LIFE_ROUNDS);
            self.0 = Some((SealKey::new(net.options.network, identity, &seed), until));
        }
        self.0.as_ref().map(|(key, _)| key)
    }

    pub fn erase_if_old(&mut self, now: Steady) {
        if self.0.take_if(|(_, until)| *until <= now).is_some() {
            wipe_stack();
        }
    }
}
