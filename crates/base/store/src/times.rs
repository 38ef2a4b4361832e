//! Hides the two times of a file that no call can set: its last change and its birth.
//!
//! The time of change moves whenever the other times are set. So every file in use is blurred
//! again on a steady beat and on closing, and it then says only when the program last ran. A birth
//! is hidden by making the file beforehand, as a blank.
//!
//! The time of writing is a second of its day that is drawn anew at each write. Backup programs
//! skip a file whose size and time are as they were.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::JoinHandle;
use std::time::Duration;

use crate::folder::{Access, Folder, today};

/// After a power cut, only what was written in the last beat shows its time of change.
pub const BEAT: Duration = Duration::from_secs(60);

/// More than the files that a busy desk makes in a day. Once they run out, files are born as they
/// are written, until the next beat.
const BLANKS: usize = 1024;

const BLANKS_FOLDER: &str = ".blanks";

/// A thread that keeps the beat until this value is dropped.
#[derive(Debug)]
pub struct Times {
    folder: Folder,
    watched: Arc<Mutex<Watched>>,
    beating: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
}

#[derive(Debug, Default)]
struct Watched {
    /// The day on which each file was last used. Files that others put in the folder aren't here.
    used: BTreeMap<String, i64>,
    /// The seconds that are still to come for each file that has been written today.
    seconds: BTreeMap<String, Seconds>,
    /// Folders that are blurred however long they go unused.
    kept: Vec<Folder>,
    blanks: Option<Blanks>,
    /// The beat has stopped until a file is next used.
    is_resting: bool,
}

/// Every second of a day once, in a secret order. So a file doesn't go back to the time that its
/// backup has, and two of its times don't say how many writes lay between them.
#[derive(Debug, Default)]
struct Seconds {
    key: RandomState,
    drawn: u32,
}

#[derive(Debug)]
struct Blanks {
    folder: Folder,
    /// The numbers by which they are named.
    left: Vec<usize>,
    day: i64,
}

impl Times {
    pub fn start(folder: Folder, beat: Duration) -> std::io::Result<Self> {
        let watched = Arc::<Mutex<Watched>>::default();
        let (own, shared, (nudge, nudges)) = (folder.clone(), watched.clone(), mpsc::channel());
        let thread = std::thread::Builder::new().name("file times".into()).spawn(move || {
            loop {
                let wait = if lock(&shared).is_resting { Duration::MAX } else { beat };
                match nudges.recv_timeout(wait) {
                    Ok(()) => continue,
                    Err(RecvTimeoutError::Disconnected) => return,
                    Err(RecvTimeoutError::Timeout) => {}
                }
                lock(&shared).blanks.iter_mut().for_each(Blanks::restock);
                blur_all(&own, &shared);
            }
        })?;
        let times = Self { folder, watched, beating: Some((nudge, thread)) };
        times.keep(&times.folder);
        Ok(times)
    }

    /// Blurs the times as closing would, and stops the beat until a file is next used.
    pub fn rest(&self) {
        if self.set_resting(true) {
            blur_all(&self.folder, &self.watched);
        }
    }

    /// Returns whether that is a change.
    fn set_resting(&self, on: bool) -> bool {
        let changes = std::mem::replace(&mut lock(&self.watched).is_resting, on) != on;
        if changes && let Some((nudge, _)) = &self.beating {
            nudge.send(()).ok();
        }
        changes
    }

    /// Call this before reading a file.
    pub fn reading(&self, name: &str) {
        self.set_resting(false);
        let today = today();
        if lock(&self.watched).used.insert(name.into(), today).is_none_or(|day| day < today) {
            self.folder.blur(name);
        }
    }

    /// Call this after changing a file.
    pub fn changed(&self, name: &str) {
        self.set_resting(false);
        let Watched { used, seconds, .. } = &mut *lock(&self.watched);
        used.insert(name.into(), today());
        let second = seconds.entry(name.into()).or_default().draw();
        self.folder.set_times(name.as_ref(), |_| Some(second));
    }

    pub fn removed(&self, name: &str) {
        let watched = &mut *lock(&self.watched);
        watched.used.remove(name);
        watched.seconds.remove(name);
    }

    /// Keeps blurring a folder, however long it goes unused.
    pub fn keep(&self, folder: &Folder) {
        lock(&self.watched).kept.push(folder.clone());
        folder.blur(Folder::ITSELF);
    }

    /// A disk that has no room for their folder does without.
    pub fn stock_blanks(&self) {
        let Ok(folder) = self.folder.claim_within(BLANKS_FOLDER) else { return };
        let mut blanks = Blanks { folder, left: Vec::new(), day: 0 };
        blanks.restock();
        self.keep(&blanks.folder);
        lock(&self.watched).blanks = Some(blanks);
    }

    /// Moves a blank to `name`, if there is one and no file is there. It is drawn at random, or the
    /// order of two births would count the files that were made between them.
    pub fn use_blank(&self, name: &str) {
        if let Some(blanks) = &mut lock(&self.watched).blanks
            && !blanks.left.is_empty()
            && self.folder.size(name).is_ok_and(|size| size.is_none())
        {
            let number = blanks.left.swap_remove(rand::random_range(..blanks.left.len()));
            blanks.folder.rename(&number.to_string(), &self.folder, name).ok();
            blanks.folder.blur(Folder::ITSELF);
        }
    }
}

impl Drop for Times {
    fn drop(&mut self) {
        if let Some((nudge, thread)) = self.beating.take() {
            drop(nudge);
            thread.join().ok();
        }
        if lock(&self.watched).blanks.take().is_some() {
            self.folder.remove_within(BLANKS_FOLDER).ok();
        }
        blur_all(&self.folder, &self.watched);
    }
}

impl Seconds {
    /// A Feistel network over the 288 × 300 seconds, applied to a count.
    fn draw(&mut self) -> u32 {
        let (mut row, mut column) = (self.drawn / 300, self.drawn % 300);
        self.drawn = (self.drawn + 1) % (288 * 300);
        let step = |pass: u8, half: u32, len: u64| (self.key.hash_one((pass, half)) % len) as u32;
        for pass in 0..4 {
            row = (row + step(2 * pass, column, 288)) % 288;
            column = (column + step(2 * pass + 1, row, 300)) % 300;
        }
        row * 300 + column
    }
}

impl Blanks {
    /// Once a day, or when none is left: never after each use, which would date that use.
    fn restock(&mut self) {
        if !self.left.is_empty() && self.day == today() {
            return;
        }
        let make = |number: &usize| {
            let name = number.to_string();
            let blank = self.folder.file(&name, Access::Create).and_then(|file| file.set_len(0));
            blank.map(|()| self.folder.blur(name)).is_ok()
        };
        let used = Vec::from_iter((0..BLANKS).filter(|number| !self.left.contains(number)));
        self.left.extend(used.into_iter().take_while(make));
        self.day = today();
    }
}

/// A file that was last used on an earlier day gets one more beat, and is then left alone.
fn blur_all(folder: &Folder, watched: &Mutex<Watched>) {
    let (names, kept): (Vec<String>, _) = {
        let (Watched { used, seconds, kept, .. }, today) = (&mut *lock(watched), today());
        let names = used.keys().cloned().collect();
        used.retain(|_, day| *day >= today);
        seconds.retain(|name, _| used.contains_key(name));
        (names, kept.clone())
    };
    kept.iter().for_each(|folder| folder.blur(Folder::ITSELF));
    names.iter().for_each(|name| folder.blur(name));
}

fn lock(watched: &Mutex<Watched>) -> MutexGuard<'_, Watched> {
    watched.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn no_second_comes_twice_and_none_follows_from_the_one_before() {
        let mut seconds = Seconds::default();
        let mut drawn = Vec::from_iter((0..86_400).map(|_| seconds.draw()));
        let steps = drawn.windows(2).map(|pair| (86_400 + pair[1] - pair[0]) % 86_400);
        assert!(std::collections::BTreeSet::from_iter(steps).len() > 50_000);
        drawn.sort();
        assert!(drawn.into_iter().eq(0..86_400));
    }

    #[test]
    fn blanks_are_not_taken_in_the_order_of_their_births() {
        let folder = tempfile::tempdir().unwrap();
        let times = Times::start(Folder::open(folder.path()).unwrap(), BEAT).unwrap();
        times.stock_blanks();
        (0..BLANKS / 2).for_each(|name| times.use_blank(&name.to_string()));
        let is_left =
            |number: usize| folder.path().join(format!("{BLANKS_FOLDER}/{number}")).exists();
        let runs = (1..BLANKS).filter(|number| is_left(*number) != is_left(number - 1)).count();
        assert!(runs > BLANKS / 4, "{runs}");
    }

    #[test]
    fn the_time_of_change_moves_on_with_the_beat_and_blanks_that_ran_out_come_back() {
        let folder = tempfile::tempdir().unwrap();
        let open = Folder::open(folder.path()).unwrap();
        let times = Times::start(open, Duration::from_millis(20)).unwrap();
        times.stock_blanks();
        (0..BLANKS).for_each(|name| times.use_blank(&name.to_string()));
        let tip = folder.path().join("0");
        times.changed("0");
        let changed = || tip.metadata().map(|file| (file.ctime(), file.ctime_nsec())).unwrap();
        let (written, last) = (changed(), folder.path().join(BLANKS_FOLDER).join("1023"));
        let moved_on = (0..3000).any(|_| {
            std::thread::sleep(Duration::from_millis(10));
            changed() > written && last.exists()
        });
        assert!(moved_on);
    }
}
