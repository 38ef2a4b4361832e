//! A witness's or a relay's memory of the replicas' [`Writes`].

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_machine::{Io, NodeId, Steady, Task, Worker};
use lanternwire_post::talk::Talk;
use lanternwire_post::writes::Writes;
use lanternwire_protocol::{Params, Roster};
use lanternwire_store::snapshot;

const FILE: &str = "replica-writes";

/// No [`Talk::Writes`] is longer.
const MAX_LEN: usize = 32;

/// The rounds between saves.
const SAVE_ROUNDS: u64 = 2;

#[derive(Default)]
pub struct Counts {
    /// `None` until the file has been read.
    heard: Option<BTreeMap<NodeId, Heard>>,
    saving: Option<Task<()>>,
    next_save: Steady,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Heard {
    last: Writes,
    /// It holds through any restarts, until the replica says that it has a record of the loss.
    is_put_back: bool,
}

impl Counts {
    /// Takes the content of any `Message::Private`, and returns whether it was a replica's.
    pub fn hear(&mut self, from: NodeId, private: &[u8], roster: &Roster, io: &mut Io) -> bool {
        let is_replica = |id: &NodeId| {
            roster.newsroom_mailboxes().any(|(_, it)| it.replicas.iter().any(|one| one.id == *id))
        };
        if !is_replica(&from) {
            return false;
        }
        let talk = (private.len() <= MAX_LEN).then(|| Talk::decode(private));
        let Some(Some(Talk::Writes(writes))) = talk else { return true };
        // The others make up for one whose file is lost.
        let stored = || snapshot::salvage(io.disk, FILE, 1).ok().flatten().unwrap_or_default();
        let all = self.heard.get_or_insert_with(stored);
        if !all.contains_key(&from) {
            all.retain(|id, _| is_replica(id));
        }
        let heard = all.entry(from).or_insert(Heard { last: writes, is_put_back: false });
        let is_short = |found| heard.last.run != writes.run && found < heard.last.synced;
        let is_put_back = writes.found.is_some_and(|found| heard.is_put_back || is_short(found));
        *heard = Heard { last: writes, is_put_back };
        if is_put_back {
            io.send(from, Talk::PutBack { run: writes.run }.encode(&roster.params, 0));
        }
        self.save(&roster.params, io);
        true
    }

    fn save(&mut self, params: &Params, io: &mut Io) {
        self.saving.take_if(|task| task.take().is_some());
        if self.saving.is_none() && io.now.steady >= self.next_save {
            let heard = self.heard.clone().unwrap_or_default();
            self.next_save = io.now.steady + params.rounds(SAVE_ROUNDS);
            self.saving = Some(io.spawn(Worker::Files, 0, move |disk| {
                snapshot::save(disk, FILE, 1, &heard).ok();
            }));
        }
    }
}
