//! Logging to standard error, with a budget for each place in the code that logs.
//!
//! However often an enemy can make a line appear, it can't fill a disk with it. A thread of its own
//! does the writing, so a reader that has stopped costs lines and holds up no server.

use std::collections::HashMap;
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use tracing::callsite::Identifier;
use tracing::level_filters::LevelFilter;
use tracing::{Event, Subscriber};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::fmt::MakeWriter;
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

/// Each place may log this many lines at once, and then one in each [`INTERVAL`].
const BURST: u32 = 30;
const INTERVAL: Duration = Duration::from_secs(10);

/// Past this many lines that wait to be written, new ones are dropped.
const WAITING_LINES: usize = 1024;

/// Starts logging at the level in `LANTERNWIRE_LOG`, or else at `default`, such as `"info"`.
/// Dropping the result writes the last lines.
pub fn init(default: &str) -> WorkerGuard {
    let level = std::env::var("LANTERNWIRE_LOG").ok().and_then(|level| level.parse().ok());
    let level = level.or(default.parse().ok()).unwrap_or(LevelFilter::INFO);
    let queue = NonBlockingBuilder::default().buffered_lines_limit(WAITING_LINES);
    let (writer, guard) = queue.finish(std::io::stderr());
    // An application that embeds us may have a subscriber of its own, which then stays.
    tracing::subscriber::set_global_default(subscriber(level, writer)).ok();
    guard
}

/// The subscriber that [`init`] installs, for any writer.
pub fn subscriber<W>(level: LevelFilter, writer: W) -> impl Subscriber + Send + Sync
where
    W: for<'a> MakeWriter<'a> + Send + Sync + 'static,
{
    let lines = tracing_subscriber::fmt().with_max_level(level).with_target(false);
    lines.with_writer(writer).log_internal_errors(false).finish().with(Budget::default())
}

/// For each place, the time at which its budget will be whole again.
#[derive(Default)]
struct Budget(Mutex<HashMap<Identifier, Instant>>);

impl<S: Subscriber> Layer<S> for Budget {
    /// Libraries would log requests' paths and headers, and with them callers' addresses.
    fn enabled(&self, metadata: &tracing::Metadata, _: Context<S>) -> bool {
        !["h2", "hyper"].iter().any(|library| metadata.target().starts_with(library))
    }

    fn event_enabled(&self, event: &Event, _: Context<S>) -> bool {
        let now = Instant::now();
        let mut places = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let whole_at = places.entry(event.metadata().callsite()).or_insert(now);
        let allowed = whole_at.saturating_duration_since(now) < INTERVAL * BURST;
        if allowed {
            *whole_at = now.max(*whole_at) + INTERVAL;
        }
        allowed
    }
}
