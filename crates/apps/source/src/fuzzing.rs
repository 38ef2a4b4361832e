//! What the fuzz targets need in order to reach the parsers behind a phone's seals.

use lanternwire_machine::Io;

pub use crate::contents::decode as decode_contents;
pub use crate::diary::{Diary, FILE as DIARY_FILE, LEN as DIARY_LEN};
pub use crate::patch::{apply as apply_patch, between as patch_between};
pub use crate::phrase::normalised;
pub use crate::recent::{FILE as RECENT_FILE, Recent};
pub use crate::vault::{Key, Vault};
use crate::{Handset, SourceError, Thread};

/// Unlocks a vault that is sealed under [`Key::quick`], lists its conversations, and writes it again.
pub fn visit(phone: &mut Handset, io: &mut Io) -> Result<Vec<Thread>, SourceError> {
    phone.unlock(Key::quick(phone.salt()), io)?;
    let threads = phone.drafts().and(phone.threads())?;
    phone.lock(io).and(phone.save(io)).map(|()| threads)
}
