//! The loops that are out, on disk. Only a loop's sender can prove that it was dropped, so a witness
//! that restarts must still have its secrets.
//!
//! A worker builds and stores them, so that no pong and no slice waits for either. A spent file is
//! written over, which takes only one sync.

use std::collections::{BTreeSet, VecDeque};

use lanternwire_caller::TryId;
use lanternwire_machine::{Disk, Io, Task, Worker};
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::{Round, Schedule};
use lanternwire_store::snapshot;

/// What the files' names begin with, and their version.
const FILES: (&str, u16) = ("loops-", 1);
/// The rounds after its own in which a loop from before the start is traced: when its batch is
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
    /// Those that this process is waiting for.
    open: BTreeSet<TryId>,
    /// Those of an earlier process, each with a round in which it is to be traced.
    inherited: Vec<(Round, Sent)>,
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
            let turns = |sent: &Sent| TRACED.map(|wait| (sent.batch.round + wait, sent.clone()));
            let inherited =
                loops.iter().filter(|one| one.can_be_rebuilt()).flat_map(turns).collect();
            all.files.push(File { name, open: BTreeSet::new(), inherited, is_spent: false });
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
        let open = ids.iter().copied().collect();
        self.files.push(File { name: name.clone(), open, inherited: Vec::new(), is_spent: false });
        self.coming = Some(io.spawn(Worker::Files, 0, move |disk| {
            let loops = build();
            snapshot::overwrite(disk, &name, FILES.1, &loops).ok();
            ids.into_iter().zip(loops).collect()
        }));
    }

    /// The loops that may now leave. `None` while the worker has some.
    pub fn prepared(&mut self) -> Option<Vec<(TryId, Sent)>> {
        let loops = self.coming.as_ref().map_or(Some(Vec::new()), Task::take);
        loops.inspect(|_| self.coming = None)
    }

    pub fn end(&mut self, id: TryId) {
        self.files.iter_mut().any(|file| file.open.remove(&id));
    }

    /// Once a round: deletes one file that the last round had no use for, and gives the inherited
    /// loops that are to be traced.
    pub fn review(&mut self, now: Round, io: &mut Io) -> Vec<Sent> {
        if let Some(name) = self.spent.pop_front() {
            io.spawn(Worker::Files, 0, move |disk| snapshot::remove(disk, &name));
        }
        self.spent.extend(self.files.extract_if(.., |file| file.is_spent).map(|file| file.name));
        let mut due = Vec::new();
        for File { open, inherited, is_spent, .. } in &mut self.files {
            due.extend(inherited.extract_if(.., |(round, _)| *round <= now).map(|(_, sent)| sent));
            *is_spent = open.is_empty() && inherited.is_empty();
        }
        due
    }
}
