//! A journalist's backups. One is made with the desk, and whoever finds the disk empty restores it.
//!
//! A desk that its plan will `restore` also gets a new backup or a new reading key every few rounds.
//! Those backups lie beside the desk's files, and stand for the ones in a safe.

use lanternwire_crypto::MixSecret;
use lanternwire_desk::{Desk, DeskKeys, Login, Member, Setup};
use lanternwire_machine::{Duration, Io, Now, Steady};
use lanternwire_store::{MemoryDisk, snapshot};
use rand::Rng as _;

use crate::stage::OpenError;
use crate::{Cast, FaultKind, Node, Stage};

/// A file that is there once a backup has been restored whole. It counts the plan's restores so far.
const RESTORED: &str = "restored";
const SAFE: &str = "safe-";

/// The mean rounds between one backup or rotation and the next.
const CHORE_ROUNDS: u64 = 2;

pub(super) struct Backups {
    /// The mean time between chores, for a desk that has any.
    pace: Option<Duration>,
    due: Steady,
    /// As with `desk backup`, it is made once the mailbox has had its say.
    unfinished: Option<Vec<u8>>,
}

impl Backups {
    /// Restores one if the disk holds no desk, or the plan calls for it.
    pub fn open(
        stage: &Stage,
        node: Node,
        key: &MixSecret,
        io: &mut Io,
    ) -> Result<Self, OpenError> {
        let (plan, time) = (&stage.cast.plan, stage.cue.time(io.now.wall));
        let restores = plan.faults_of(node).filter(|fault| fault.kind == FaultKind::Restore);
        let begun = restores.clone().filter(|fault| Some(fault.start) <= time).count() as u64;
        if snapshot::load(io.disk, RESTORED, 1)? < Some(begun) {
            let (safe, rest): (Vec<_>, Vec<_>) =
                io.disk.list()?.into_iter().partition(|file| file.starts_with(SAFE));
            // A file that a power cut caught half written is no backup.
            let drawn = safe.get(io.rng.random_range(0..=safe.len()));
            let backup = match drawn.and_then(|file| snapshot::load(io.disk, file, 1).ok()?) {
                Some(backup) => backup,
                None => first_backup(&stage.cast, node, key)?,
            };
            rest.iter().try_for_each(|file| io.disk.remove(file))?;
            Desk::unpack(&backup, io.disk)?;
            snapshot::save(io.disk, RESTORED, 1, &begun)?;
        }
        let pace = (restores.count() > 0).then(|| plan.params.rounds(CHORE_ROUNDS));
        Ok(Self { pace, due: io.now.steady, unfinished: None })
    }

    /// A chore that the desk or the disk refuses is left undone.
    pub fn tend(&mut self, desk: &mut Desk, login: &Login, io: &mut Io) {
        let Some(pace) = self.pace.filter(|_| desk.is_idle()) else { return };
        if let Some(backup) = self.unfinished.take() {
            let file = format!("{SAFE}{}", io.rng.random::<u32>());
            snapshot::save(io.disk, &file, 1, &backup).ok();
        }
        if io.now.steady >= self.due {
            self.due = io.now.steady + pace.mul_f64(io.rng.random_range(0.0..2.0));
            match io.rng.random() {
                true => self.unfinished = desk.backup(login, io).ok(),
                false => drop(desk.rotate(login, io)),
            }
        }
    }
}

/// It follows from the seed, so every start of the node has the same one.
fn first_backup(cast: &Cast, node: Node, key: &MixSecret) -> Result<Vec<u8>, OpenError> {
    let (disk, rng) = (&mut MemoryDisk::new(), &mut cast.plan.rng(&format!("backup of {node}")));
    let keys = DeskKeys::generate(cast.identity(node).ok_or("a desk has a root key")?, rng);
    // The work that a first contact costs would only measure the load generator.
    let setup = Setup { network: cast.network().clone(), directory: None, keys, work_bits: 0 };
    let io = &mut Io { now: Now::default(), disk, rng, actions: &mut Vec::new() };
    Desk::create(setup, Member::holding("journalist", key), io)?;
    let (mut desk, login) = Desk::unlock_with(key, io)?;
    Ok(desk.backup(&login, io)?)
}
