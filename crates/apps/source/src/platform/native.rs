//! How calls wait and work where there are threads. `browser.rs` has the same for a worker.

use std::panic::resume_unwind;

use lanternwire_forget::wiping;
pub use lanternwire_store::FileDisk;

use crate::hosted::Hosted;
use crate::vault::{Key, Salt};

pub type Running = lanternwire_node::Running<Hosted>;

/// How much of a newsroom's work a caller does itself.
pub const TRIES_AT_ONCE: u64 = u64::MAX;

pub fn key(letters: &str, salt: Salt) -> Key {
    Key::derive(letters, salt)
}

/// Works with keys on a thread of its own, whose stack is then wiped. The caller's may be too small
/// for that.
pub fn leaving_no_trace<R: Send>(work: impl FnOnce() -> R + Send) -> R {
    let wiped = || wiping(Box::new(work));
    std::thread::scope(|scope| scope.spawn(wiped).join())
        .unwrap_or_else(|panic| resume_unwind(panic))
}

/// Each handler has a thread that may block, so nothing is done before it or after.
#[cfg(feature = "page")]
pub mod page {
    use std::time::Duration;

    pub use tokio::task::block_in_place;

    use crate::{Picture, Source, SourceError, Trace};

    const CHECK_GAP: Duration = Duration::from_millis(500);

    pub struct Keys;

    /// Calls `check` often, until it returns false.
    pub fn watch(check: impl Fn() -> bool + Send + 'static) {
        std::thread::spawn(move || {
            while check() {
                std::thread::sleep(CHECK_GAP);
            }
        });
    }

    /// So a phone whose page is only looked at writes as one that is unlocked does.
    pub fn note_request(source: &Source, idle_limit: Duration) {
        block_in_place(|| source.on_screen_for(idle_limit)).ok();
    }

    pub async fn keys_for(_: &Source, _passphrase: &str) -> Result<Keys, SourceError> {
        Ok(Keys)
    }

    pub async fn picture(file: Vec<u8>) -> Result<Picture, SourceError> {
        block_in_place(|| Picture::prepare(file))
    }

    pub async fn trace(source: &Source, thread: u32) -> Result<Trace, SourceError> {
        block_in_place(|| source.trace(thread))
    }

    pub async fn sealed(_: &Source) -> Result<(), SourceError> {
        Ok(())
    }

    pub async fn stored(_: &Source) -> Result<(), SourceError> {
        Ok(())
    }
}
