//! What sending a text will cost its source, in time and in cover.

use lanternwire_client::PACE;
use lanternwire_message::SealedTip;

/// About ten pieces. Few blanks are longer, so such a text hides among fewer phones.
pub const LONG_TEXT: usize = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(feature = "bindings", derive(uniffi::Record))]
pub struct Outlook {
    /// About how long the program must run, once the messages before it have left.
    pub seconds: u64,
    /// Warn the source before sending it: see the threat model.
    pub thins_the_crowd: bool,
}

/// For a text of so many bytes, with the `slot_ms` of the phone's status.
#[cfg_attr(feature = "bindings", uniffi::export)]
pub fn outlook(bytes: u32, slot_ms: u64) -> Outlook {
    let seconds = seconds_for(SealedTip::pieces_for(bytes as usize) as u32, slot_ms);
    Outlook { seconds, thins_the_crowd: bytes as usize > LONG_TEXT }
}

/// About how long so many packets for newsrooms take, such as a thread's `long_reply`.
#[cfg_attr(feature = "bindings", uniffi::export)]
pub fn seconds_for(packets: u32, slot_ms: u64) -> u64 {
    (f64::from(packets) * slot_ms as f64 / PACE / 1000.0).ceil() as u64
}
