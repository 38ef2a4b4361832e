//! Counts the copies of a secret in this process's own memory, on Linux. It is for tests.
//!
//! Keep such a test alone in its file, since each file of tests is one process.

use std::fs::File;
use std::os::unix::fs::FileExt;

use zeroize::Zeroizing;

/// A secret to look for, held with every bit flipped so that it doesn't find itself.
pub struct Sought(Vec<u8>);

impl Sought {
    pub fn new(secret: impl AsRef<[u8]>) -> Self {
        Self(secret.as_ref().iter().map(|byte| !byte).collect())
    }

    /// The copies in all writable memory, freed or not. The program's constants don't count.
    pub fn copies(&self) -> usize {
        let maps = std::fs::read_to_string("/proc/self/maps").expect("this is Linux");
        let memory = File::open("/proc/self/mem").expect("a process may read itself");
        let in_region = |line: &str| {
            let (range, access) = line.split_once(' ')?;
            let (start, end) = range.split_once('-').filter(|_| access.starts_with("rw"))?;
            let [start, end] = [start, end].map(|hex| u64::from_str_radix(hex, 16).ok());
            let mut bytes = Zeroizing::new(vec![0; (end? - start?) as usize]);
            // A thread may have ended, and its stack gone, since the map was read.
            memory.read_exact_at(&mut bytes, start?).ok()?;
            let is_copy = |window: &&[u8]| window.iter().zip(&self.0).all(|(a, b)| *a == !b);
            Some(bytes.windows(self.0.len()).filter(is_copy).count())
        };
        maps.lines().filter_map(in_region).sum()
    }
}
