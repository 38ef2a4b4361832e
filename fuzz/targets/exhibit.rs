//! The judge and the verdicts. No change to an exhibit may convict anyone but its cheat.
#![no_main]

use std::sync::LazyLock;

use lanternwire_evidence::{Outcome, check_acceptance, check_verdict, judge};
use lanternwire_fuzz::{decode, genesis};
use lanternwire_protocol::{Exhibit, Network, NodeId};

const STORED: &str = include_str!("../../vectors/evidence.json");

static NETWORK: LazyLock<Network> =
    LazyLock::new(|| genesis(&serde_json::from_str(STORED).unwrap()));

fn convicted(exhibit: Exhibit) -> Option<NodeId> {
    match exhibit {
        Exhibit::Proof(proof) => Some(judge(NETWORK.id(), &proof).ok()?.relay()),
        Exhibit::Receipt { directory, packet, acceptance } => {
            check_acceptance(&directory.verify(&NETWORK).ok()?, packet, &acceptance).ok().and(None)
        }
        Exhibit::Verdict { directory, verdict } => {
            match check_verdict(&NETWORK, &directory.verify(&NETWORK).ok()?, &verdict).ok()? {
                Outcome::Lie(conviction) => Some(conviction.relay()),
                _ => None,
            }
        }
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Some(relay) = decode(bytes).and_then(convicted) {
        assert!(STORED.contains(&format!(" by {relay}\"")));
    }
});
