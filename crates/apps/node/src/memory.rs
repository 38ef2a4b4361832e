//! Keeping a server's batch buffers from one round to the next, while it is small.
//!
//! By default glibc hands large freed blocks back to the kernel, so each round's buffers are
//! faulted in and zeroed afresh, a page at a time. It also keeps a heap for each thread. But in a
//! spike a third of a heap that keeps everything is holes (`journal/a-relays-memory.md`).
//!
//! A server with a public port keeps the defaults. Its threads would queue for the one heap's lock, and
//! stand still at each sweep.

/// The allocator's settings, which apply to the whole process.
pub struct Memory {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    sizes: Option<std::fs::File>,
    /// The size of the process after its last sweep.
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    swept: usize,
}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[allow(unsafe_code, reason = "no safe wrapper exists")]
mod glibc {
    use std::fs::File;
    use std::os::unix::fs::FileExt;

    use nix::libc::{
        _SC_PAGESIZE, M_ARENA_MAX, M_MMAP_MAX, M_MMAP_THRESHOLD, M_TRIM_THRESHOLD, malloc_trim,
        mallopt, sysconf,
    };

    /// More than a relay needs for one lane of the spike. Past it, page faults take a tenth of its time.
    const SMALL: usize = 112 << 20;
    const GROWTH: usize = 8 << 20;

    fn set(setting: i32, value: i32) {
        // SAFETY: `mallopt` takes two integers and the allocator's own lock.
        unsafe { mallopt(setting, value) };
    }

    impl super::Memory {
        /// Has freed blocks of any size reused, whichever thread freed them.
        pub fn keep_freed() -> Self {
            set(M_ARENA_MAX, 1);
            set(M_MMAP_MAX, 0);
            set(M_MMAP_THRESHOLD, 1 << 20);
            set(M_TRIM_THRESHOLD, SMALL as i32);
            Self { sizes: File::open("/proc/self/statm").ok(), swept: 0 }
        }

        /// Once the process is large, gives its holes back, and has large blocks leave none.
        pub fn sweep(&mut self) {
            self.swept = self.resident().unwrap_or(0);
            set(M_MMAP_MAX, if self.swept > SMALL { 1 << 12 } else { 0 });
            if self.swept > SMALL {
                // SAFETY: as for `mallopt`.
                unsafe { malloc_trim(0) };
                self.swept = self.resident().unwrap_or(0);
            }
        }

        /// Sweeps early if the process is growing. A job frees a batch at a time, so call it after each.
        pub fn mind(&mut self) {
            if self.swept > SMALL / 2 && self.resident() > Some(SMALL.max(self.swept + GROWTH)) {
                self.sweep();
            }
        }

        fn resident(&self) -> Option<usize> {
            let mut line = [0; 64];
            let len = self.sizes.as_ref()?.read_at(&mut line, 0).ok()?;
            let pages: usize =
                str::from_utf8(&line[..len]).ok()?.split(' ').nth(1)?.parse().ok()?;
            // SAFETY: `sysconf` takes an integer.
            Some(pages * unsafe { sysconf(_SC_PAGESIZE) } as usize)
        }
    }

    #[test]
    fn a_large_process_gives_back_the_holes_in_its_heap() {
        let mut memory = super::Memory::keep_freed();
        let mut blocks = Vec::from_iter((0..256).map(|_| vec![1u8; 900 << 10]));
        let _kept =
            std::hint::black_box(Vec::from_iter(blocks.iter_mut().step_by(15).map(std::mem::take)));
        drop(std::hint::black_box(blocks));
        assert!(memory.resident().unwrap() > 2 * SMALL);
        memory.swept = SMALL;
        memory.mind();
        assert!(memory.resident().unwrap() < SMALL);
    }
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
impl Memory {
    pub fn keep_freed() -> Self {
        Self {}
    }

    pub fn sweep(&mut self) {}

    pub fn mind(&mut self) {}
}
