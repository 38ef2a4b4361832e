//! The late packet that a phone has saved, and the check that it makes of that at its next start.
#![no_main]

use lanternwire_fuzz::SAMPLED;
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::{Acceptance, HOPS};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let saved: Option<(Sent, Acceptance)> = lanternwire_message::unpad(bytes).flatten();
    let Some((sent, mut acceptance)) = saved else { return };
    (0..=HOPS).for_each(|link| _ = sent.digest(link));
    SAMPLED.sign(&mut acceptance.receipt);
    if let Some(roster) = SAMPLED.roster(acceptance.receipt.body.batch.epoch) {
        lanternwire_evidence::check_acceptance(roster, sent.digest(0), &acceptance).ok();
    }
});
