//! A whole desk on its own machine, beside the replicas of a [`Rig`].

use lanternwire_crypto::Secret;
use lanternwire_desk::*;
use lanternwire_machine::{Disk, Duration, Io, Now};
use lanternwire_protocol::Params;
use lanternwire_rig::newsroom::{Rig, files};
use lanternwire_store::MemoryDisk;
use lanternwire_world::{Handle, Place};

pub const PASSPHRASE: &str = "lantern wire harbour heron";
pub const SAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../vectors/folders");
pub const RECOVERY: Secret = Secret([7; 32]);
pub const DAY: Duration = Duration::from_secs(86_400);

pub struct Office {
    pub rig: Rig,
    pub desk: Handle<Desk>,
    pub ada: Login,
}

pub fn on_disk<T>(disk: &mut MemoryDisk, rig: &mut Rig, work: impl FnOnce(&mut Io) -> T) -> T {
    work(&mut Io { now: Now::default(), disk, rng: &mut rig.rng, actions: &mut Vec::new() })
}

/// A copy of a folder in `vectors/folders`.
pub fn sample(folder: &str) -> MemoryDisk {
    let mut disk = MemoryDisk::new();
    for file in std::fs::read_dir(format!("{SAMPLES}/{folder}")).unwrap().map(Result::unwrap) {
        let (name, bytes) = (file.file_name(), std::fs::read(file.path()).unwrap());
        let name = name.to_str().unwrap();
        disk.write(name, 0, &bytes).and_then(|()| disk.sync(name)).unwrap();
    }
    disk
}

/// A new desk's folder, with keys of its own.
pub fn new_desk(rig: &mut Rig) -> (MemoryDisk, Login) {
    let keys = DeskKeys::generate(&rig.root(), &mut rig.rng).with_recovery_key(&RECOVERY);
    let setup =
        Setup { network: rig.coalition.network.clone(), directory: None, keys, work_bits: 8 };
    let mut disk = MemoryDisk::new();
    let ada = on_disk(&mut disk, rig, |io| {
        Desk::create(setup, Member::new("Ada", PASSPHRASE, true).unwrap(), io).unwrap();
        Desk::unlock("Ada", PASSPHRASE, io).unwrap().1
    });
    (disk, ada)
}

pub fn office() -> Office {
    let mut rig = Rig::new(Params::default());
    let (disk, _) = new_desk(&mut rig);
    office_on(rig, disk, "ada", PASSPHRASE)
}

pub fn office_on(
    rig: Rig,
    disk: MemoryDisk,
    name: &'static str,
    passphrase: &'static str,
) -> Office {
    office_opened_by(rig, disk, |io| Desk::unlock(name, passphrase, io))
}

pub fn office_opened_by(
    mut rig: Rig,
    mut disk: MemoryDisk,
    unlock: impl Fn(&mut Io) -> Result<(Desk, Login), Error> + 'static,
) -> Office {
    let ada = on_disk(&mut disk.clone(), &mut rig, |io| unlock(io).unwrap().1);
    let mut made = Some(files(&mut disk));
    let desk = rig.world.add(Place::server(rig.desk_id()), move |io| {
        for (name, bytes) in made.take().into_iter().flatten() {
            io.disk.write(&name, 0, &bytes).and_then(|()| io.disk.sync(&name)).unwrap();
        }
        unlock(io).map(|(desk, _)| desk)
    });
    rig.run(4);
    Office { rig, desk, ada }
}

impl Office {
    pub fn with<T>(&mut self, work: impl FnOnce(&mut Desk, &Login, &mut Io) -> T) -> T {
        self.rig.world.with(self.desk, |desk, io| work(desk, &self.ada, io)).unwrap()
    }

    pub fn list(&mut self, folder: Folder, search: &str) -> Listing {
        self.with(|desk, ada, _| {
            desk.list(ada, &Query { folder, search: search.into(), limit: 50, ..Query::default() })
        })
        .unwrap()
    }

    pub fn previews(&mut self, folder: Folder, search: &str) -> Vec<String> {
        self.list(folder, search).threads.into_iter().map(|row| row.preview).collect()
    }

    pub fn tip(&mut self, text: &str) -> (lanternwire_message::Conversation, ThreadId) {
        let conversation = self.rig.tip(0, text);
        self.rig.run(2);
        let thread = conversation.thread();
        (conversation, thread)
    }

    pub fn follow_up(&mut self, source: &mut lanternwire_message::Conversation, text: &str) {
        let tip = self.rig.write(source, text);
        assert!(self.rig.store(0, &tip));
        self.rig.run(2);
    }

    pub fn texts(&mut self, thread: ThreadId) -> Vec<String> {
        let view = self.with(|desk, ada, _| desk.thread(ada, thread)).unwrap();
        view.messages.into_iter().map(|one| one.text).collect()
    }

    pub fn hire_bo(&mut self) -> Login {
        let bo = Member::new("Bo", PASSPHRASE, false).unwrap();
        self.with(|desk, ada, io| desk.add_member(ada, bo, io)).unwrap();
        let disk = self.disk();
        self.opens(disk, "Bo", PASSPHRASE).unwrap()
    }

    pub fn backup(&mut self) -> Vec<u8> {
        self.with(|desk, ada, io| desk.backup(ada, io)).unwrap()
    }

    pub fn warns(&mut self, words: &str) -> bool {
        self.report().warnings.concat().contains(words)
    }

    pub fn pass(&mut self, days: u32) {
        self.rig.sleep(days * DAY, self.desk);
    }

    /// Puts every wall clock forward, since a world lasts only weeks.
    pub fn leap(&mut self, days: u32) {
        let running = self.rig.running(self.desk);
        let others = self.rig.replicas.iter().map(|one| one.0).chain([self.desk.0]);
        for stopped in Vec::from_iter(others.filter(|node| !running.contains(node))) {
            self.rig.world.skew(stopped, (days * DAY).as_millis() as i64);
        }
        self.rig.restart_skewed(&running, days.into());
        self.rig.skipped += days * DAY;
        self.rig.run(12);
    }

    /// The days pass while the desk is locked.
    pub fn stay_away(&mut self, days: u32) {
        self.rig.world.kill(self.desk);
        self.leap(days - 1);
        self.pass(1);
        self.rig.world.start(self.desk).unwrap();
        self.rig.run(8);
    }

    pub fn states(&mut self, thread: ThreadId) -> Vec<State> {
        self.with(|desk, ada, _| desk.thread(ada, thread))
            .unwrap()
            .messages
            .iter()
            .map(|one| one.state)
            .collect()
    }

    pub fn change(&mut self, thread: ThreadId, change: Change) {
        self.with(|desk, ada, io| desk.change(ada, &[thread], change, io)).unwrap();
    }

    pub fn reply(&mut self, thread: ThreadId, text: &str) {
        self.with(|desk, ada, io| desk.reply(ada, thread, text, io)).unwrap();
        self.settle();
    }

    /// As a command does, which doesn't wait for the period's table.
    pub fn settle(&mut self) {
        self.with(|desk, _, io| desk.ask(io));
        self.rig.run(4);
    }

    pub fn report(&mut self) -> Report {
        self.with(|desk, ada, _| desk.report(ada)).unwrap()
    }

    /// Puts another folder in the desk's place, and returns the one that was there.
    pub fn swap(&mut self, disk: MemoryDisk) -> MemoryDisk {
        let old = self.disk();
        self.rig.restart_on(self.desk, disk);
        self.rig.run(6);
        old
    }

    pub fn take_over(&mut self) {
        self.with(|desk, ada, io| desk.take_over(ada, io)).unwrap();
        self.rig.run(6);
    }

    /// Takes over with the root key. Returns whether the tips that wait open here.
    pub fn succeed(&mut self, recovery: Secret) -> bool {
        let offline = Offline { root: self.rig.root(), recovery: Some(recovery) };
        let opens = self.with(|desk, ada, io| desk.succeed(ada, &offline, io)).unwrap();
        self.rig.run(8);
        opens
    }

    pub fn restart(&mut self) {
        self.rig.world.crash(self.desk);
        self.rig.world.start(self.desk).unwrap();
    }

    pub fn restore(&mut self, backup: &[u8]) {
        let mut disk = MemoryDisk::new();
        Desk::unpack(backup, &mut disk).unwrap();
        self.rig.restart_on(self.desk, disk);
        self.rig.run(4);
    }

    pub fn opens(
        &mut self,
        mut disk: MemoryDisk,
        name: &str,
        passphrase: &str,
    ) -> Result<Login, Error> {
        on_disk(&mut disk, &mut self.rig, |io| {
            Desk::unlock(name, passphrase, io).map(|(_, login)| login)
        })
    }

    pub fn disk(&mut self) -> MemoryDisk {
        self.rig.world.disk(self.desk).clone()
    }
}
