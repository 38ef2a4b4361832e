//! Documents, the genesis, and the files that people pass round.
#![no_main]

use lanternwire_directory::Document;
use lanternwire_founding::Petition;
use lanternwire_fuzz::{SAMPLED, decode};
use lanternwire_protocol::GenesisFile;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Some(Petition::Charter(motion)) = decode::<Petition>(bytes)
        && let Ok(base) = motion.check(SAMPLED.network())
    {
        motion.wants(base.charter());
    }
    decode::<GenesisFile>(bytes).map(GenesisFile::verify);
    if let Some(document) = decode::<Document>(bytes)
        && let Ok(roster) = document.verify(SAMPLED.network())
        && let Some(real) = SAMPLED.roster(roster.epoch)
    {
        assert_eq!(roster.digest(), real.digest());
    }
});
