//! A disk that counts the time which a process spends in calls to it.

use std::io::Result;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use lanternwire_machine::{Disk, SharedDisk};

static NANOS: AtomicU64 = AtomicU64::new(0);

#[derive(Clone)]
pub struct TimedDisk<D>(pub D);

/// By all this process's threads, since it began.
pub fn spent_us() -> u64 {
    NANOS.load(Ordering::Relaxed) / 1000
}

fn timed<T>(call: impl FnOnce() -> T) -> T {
    let (began, done) = (Instant::now(), call());
    NANOS.fetch_add(began.elapsed().as_nanos() as u64, Ordering::Relaxed);
    done
}

impl<D: SharedDisk> SharedDisk for TimedDisk<D> {
    fn share(self) -> impl Disk + Clone + Send + 'static {
        TimedDisk(self.0.share())
    }
}

macro_rules! time_each {
    ($($call:ident($($name:ident: $kind:ty),*) -> $result:ty;)*) => {
        $(fn $call(&mut self, $($name: $kind),*) -> $result {
            timed(|| self.0.$call($($name),*))
        })*
    };
}

impl<D: Disk> Disk for TimedDisk<D> {
    time_each! {
        list() -> Result<Vec<String>>;
        size(name: &str) -> Result<Option<u64>>;
        read(name: &str, offset: u64, len: usize) -> Result<Vec<u8>>;
        write(name: &str, offset: u64, bytes: &[u8]) -> Result<()>;
        truncate(name: &str, len: u64) -> Result<()>;
        sync(name: &str) -> Result<()>;
        rename(from: &str, to: &str) -> Result<()>;
        remove(name: &str) -> Result<()>;
        free() -> u64;
    }
}
