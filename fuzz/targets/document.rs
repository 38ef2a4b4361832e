//! Documents, the genesis, and the files that people pass round.
#![no_main]

use lanternwire_directory::Document;
use lanternwire_founding::Petition;
use lanternwire_fuzz::{SAMPLED, decode};
use lanternwire_protocol::SignedGenesis;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    decode::<Petition>(bytes);
    decode::<SignedGenesis>(bytes).map(SignedGenesis::verify);
    if let Some(document) = decode::<Document>(bytes)
        && let Ok(roster) = document.verify(SAMPLED.network())
        && let Some(real) = SAMPLED.roster(roster.epoch)
    {
        assert_eq!(roster.digest(), real.digest());
    }
});
