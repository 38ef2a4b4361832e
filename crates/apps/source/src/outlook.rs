//! What sending a text will cost its source, in time and in cover.

use lanternwire_client::Way;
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

/// How far a message has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[cfg_attr(feature = "bindings", derive(uniffi::Record))]
pub struct Leaving {
    /// The packets that it takes, and how many of those the newsroom has.
    pub packets: u32,
    pub stored: u32,
    /// About how long the program must still run at its present pace, for the messages before it too.
    pub seconds: u64,
}

impl Leaving {
    pub(crate) fn new(Way { pieces, left, ahead }: Way, packet_ms: u64) -> Self {
        let seconds = seconds_for((ahead + left) as u32, packet_ms);
        Self { packets: pieces as u32, stored: (pieces - left) as u32, seconds }
    }
}

/// For a text of so many bytes, with the `packet_ms` of the phone's status. Prose compresses, and takes less.
#[cfg_attr(feature = "bindings", uniffi::export)]
pub fn outlook(bytes: u32, packet_ms: u64) -> Outlook {
    let seconds = seconds_for(SealedTip::pieces_for(bytes as usize) as u32, packet_ms);
    Outlook { seconds, thins_the_crowd: bytes as usize > LONG_TEXT }
}

/// About how long so many packets for newsrooms take, such as a thread's `long_reply`.
#[cfg_attr(feature = "bindings", uniffi::export)]
pub fn seconds_for(packets: u32, packet_ms: u64) -> u64 {
    u64::from(packets).saturating_mul(packet_ms).div_ceil(1000)
}
