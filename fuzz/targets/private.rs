//! What authorities, and mailboxes, say among themselves.
#![no_main]

use lanternwire_fuzz::{assert_pads, decode};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    decode::<lanternwire_directory::talk::Talk>(bytes);
    if let Some(talk) = lanternwire_mailbox::talk::Talk::decode(bytes) {
        assert_pads(&talk, bytes);
    }
});
