//! The loops that are out, on disk. Only a loop's sender can prove that it was dropped, so a witness
//! that restarts must still have its secrets.
//!
//! A worker builds and stores them, so that no pong and no slice waits for either. A spent file is
//! written over, which takes only one sync.

use std::collections::{BTreeMap, VecDeque};

use lanternwire_caller::TryId;
use lanternwire_machine::{Disk, Io, Task, Worker};
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::{BatchId, Round, Schedule};
use lanternwire_store::snapshot;

/// What the files' names begin with, and their version.
const FILES: (&str, u16) = ("loops-", 1);
/// The rounds after its own in which a stray loop is traced: when its batch is
/// usually back, and when no hop can take it any more.
const TRACED: [u64; 2] = [3, Schedule::DELIVERY_ROUNDS];

#[derive(Default)]
pub struct Outstanding {
    files: Vec<File>,
    /// The names of the files that nothing needs any more, the oldest first.
    spent: VecDeque<String>,
    next: u64,
    /// The loops that the worker has.
    coming: Option<Task<Vec<(TryId, Sent)>>>,
}

/// The loops that left together.
struct File {
    name: String,
    /// Those that this process is waiting for, once they are built.
    open: BTreeMap<TryId, Option<Sent>>,
    /// Those of an earlier process, and those whose calls ended with no receipt, for which an entry
    /// may have signed all the same. Each with a round in which it is to be traced.
    strays: Vec<(Round, Sent)>,
    /// Whether none was open as this round began. What they showed has a round to be examined in.
    is_spent: bool,
}

impl Outstanding {
    /// A file that can't be read costs only its loops.
    pub fn open(disk: &mut dyn Disk) -> Self {
        let mut all = Self::default();
        for name in disk.list().unwrap_or_default() {
            let number = name.strip_prefix(FILES.0).and_then(|rest| rest.parse::<u64>().ok());
            let Some(number) = number else { continue };
            let loops: Vec<Sent> =
                snapshot::load(disk, &name, FILES.1).ok().flatten().unwrap_or_default();
            let strays = loops.iter().filter(|one| one.can_be_rebuilt()).flat_map(turns).collect();
            all.files.push(File { name, open: BTreeMap::new(), strays, is_spent: false });
            all.next = all.next.max(number.saturating_add(1));
        }
        all
    }

    /// Has these tries' loops built and stored. On a failing disk they leave all the same.
    pub fn prepare(
        &mut self,
        ids: Vec<TryId>,
        build: impl FnOnce() -> Vec<Sent> + Send + 'static,
        io: &mut Io,
    ) {
        let name = self.spent.pop_front().unwrap_or_else(|| {
            self.next = self.next.saturating_add(1);
            format!("{}{}", FILES.0, self.next - 1)
        });
        let open = ids.iter().map(|id| (*id, None)).collect();
        self.files.push(File { name: name.clone(), open, strays: Vec::new(), is_spent: false });
        self.coming = Some(io.spawn(Worker::Files, 0, move |disk| {
            let loops = build();
            snapshot::overwrite(disk, &name, FILES.1, &loops).ok();
            ids.into_iter().zip(loops).collect()
        }));
    }

    /// The loops that may now leave. `None` while the worker has some.
    pub fn prepared(&mut self) -> Option<Vec<(TryId, Sent)>> {
        let loops = self.coming.as_ref().map_or(Some(Vec::new()), Task::take)?;
        if let Some((_, file)) = self.coming.take().zip(self.files.last_mut()) {
            for (id, sent) in &loops {
                file.open.entry(*id).and_modify(|kept| *kept = Some(sent.clone()));
            }
        }
        Some(loops)
    }

    pub fn end(&mut self, id: TryId, has_strayed: bool) {
        for File { open, strays, .. } in &mut self.files {
            let stray = open.remove(&id).flatten().filter(|_| has_strayed);
            strays.extend(stray.iter().flat_map(turns));
        }
    }

    /// Once a round: deletes one file that the last round had no use for, and gives the stray
    /// loops that are to be traced. A turn comes again until its batch `can_be_asked_about`.
    pub fn review(
        &mut self,
        now: Round,
        can_be_asked_about: impl Fn(&BatchId) -> bool,
        io: &mut Io,
    ) -> Vec<Sent> {
        if let Some(name) = self.spent.pop_front() {
            io.spawn(Worker::Files, 0, move |disk| snapshot::remove(disk, &name));
        }
        self.spent.extend(self.files.extract_if(.., |file| file.is_spent).map(|file| file.name));
        let mut due = Vec::new();
        for File { open, strays, is_spent, .. } in &mut self.files {
            strays.retain(|(round, sent)| {
                let is_last = *round <= now && can_be_asked_about(&sent.batch);
                due.extend((is_last || *round == now).then(|| sent.clone()));
                !is_last
            });
            *is_spent = open.is_empty() && strays.is_empty();
        }
        due
    }
}

fn turns(sent: &Sent) -> [(Round, Sent); TRACED.len()] {
    TRACED.map(|wait| (sent.batch.round + wait, sent.clone()))
}
