//! The vault and the outbox through writes that fail, or that a kill cuts short.

use std::io::ErrorKind;

use lanternwire_machine::WatchedDisk;
use lanternwire_message::Body;

use super::*;

impl Rig {
    /// Works on a disk that refuses each change for which `fails` says so, given its file.
    fn on_a_bad_disk(
        &mut self,
        mut fails: impl FnMut(&str) -> bool,
        work: impl FnOnce(&mut Handset, &mut Io),
    ) {
        self.with(|phone, io| {
            let disk = &mut WatchedDisk::new(io.disk, |file, _| match fails(file) {
                true => Err(ErrorKind::StorageFull.into()),
                false => Ok(()),
            });
            work(phone, &mut Io { now: io.now, disk, rng: io.rng, actions: io.actions });
        });
    }

    /// Returns whether the conversation is still there after a kill. Its tip must leave just if so.
    fn outlasts_a_deletion(
        &mut self,
        fails: impl FnMut(&str) -> bool,
        write: fn(&mut Handset, &mut Io),
    ) -> bool {
        let text = format!("regretted at {:?}", self.world.elapsed());
        self.set_offline(true);
        let thread = self.send(&text);
        self.await_kept();
        self.on_a_bad_disk(fails, |phone, io| {
            phone.delete(thread, io).unwrap();
            write(phone, io);
        });
        self.world.kill(self.phone);
        self.set_offline(false);
        self.start();
        let is_there = !self.phone().threads().unwrap().is_empty();
        assert!(!is_there || self.state() == Progress::Queued, "it is called stored");
        self.run(30);
        assert_eq!(self.tips().contains(&text), is_there);
        self.with(|phone, io| phone.delete(thread, io)).ok();
        is_there
    }
}

fn beat_thrice(phone: &mut Handset, io: &mut Io) {
    for _ in 0..3 {
        phone.beat_at = io.now.steady;
        phone.keep_beat(io);
    }
}

fn leave(phone: &mut Handset, io: &mut Io) {
    phone.lock(io).unwrap();
    phone.save(io).ok();
}

#[test]
fn a_kill_at_any_write_of_a_deletion_leaves_both_the_conversation_and_its_tip_or_neither() {
    let mut rig = Rig::new(Params { keep_rounds: 60 * ERA, ..params() });
    for write in [beat_thrice, leave] {
        let first_to_delete = (0..40).find(|&last| {
            let mut changes = 0..last;
            !rig.outlasts_a_deletion(|_| changes.next().is_none(), write)
        });
        assert!(first_to_delete > Some(0));
    }
}

#[test]
fn a_tip_whose_deletion_the_disk_refused_is_sent_and_not_taken_for_stored() {
    let mut rig = Rig::new(params());
    for write in [beat_thrice, leave] {
        assert!(rig.outlasts_a_deletion(|file| file != "outbox", write));
        assert!(rig.outlasts_a_deletion(|file| file == "outbox", write));
    }
}

#[test]
fn a_tip_that_a_crash_kept_out_of_the_outbox_is_not_taken_for_its_next_sealing() {
    let mut rig = Rig::new(params());
    rig.await_kept();
    rig.set_offline(true);
    rig.send("never left");
    for is_outbox_bad in [true, false] {
        rig.on_a_bad_disk(|file| (file == "outbox") == is_outbox_bad, leave);
        rig.world.kill(rig.phone);
        rig.start();
        assert_eq!(rig.state(), Progress::Queued);
    }
}

#[test]
fn three_pictures_and_a_note_leave_after_a_restart_with_no_unlock() {
    let mut rig = Rig::new(params());
    rig.set_offline(true);
    let (thread, place) = (rig.send("first"), crate::drafts::Place::Thread(1));
    let picture = |_| Body::with_picture(String::new(), &vec![0xff; 58 << 10]);
    for body in (0..3).map(picture).chain(["last".into()]) {
        rig.with(|phone, io| phone.write(thread, place, body, io)).unwrap();
        rig.await_kept();
    }
    rig.world.crash(rig.phone);
    rig.set_offline(false);
    rig.world.start(rig.phone).unwrap();
    rig.until(400, "all arrive", |rig| rig.tips().len() == 5);
}

/// A disk on which one file can't be opened for now.
struct Busy<'a>(&'a mut dyn Disk, &'a str);

impl Disk for Busy<'_> {
    fn read(&mut self, name: &str, offset: u64, len: usize) -> std::io::Result<Vec<u8>> {
        match name == self.1 {
            true => Err(ErrorKind::ResourceBusy.into()),
            false => self.0.read(name, offset, len),
        }
    }

    fn list(&mut self) -> std::io::Result<Vec<String>> {
        self.0.list()
    }

    fn size(&mut self, name: &str) -> std::io::Result<Option<u64>> {
        self.0.size(name)
    }

    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> std::io::Result<()> {
        self.0.write(name, offset, bytes)
    }

    fn truncate(&mut self, name: &str, len: u64) -> std::io::Result<()> {
        self.0.truncate(name, len)
    }

    fn sync(&mut self, name: &str) -> std::io::Result<()> {
        self.0.sync(name)
    }

    fn rename(&mut self, from: &str, to: &str) -> std::io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&mut self, name: &str) -> std::io::Result<()> {
        self.0.remove(name)
    }
}

/// Starts a phone, opens its vault and leaves. Gives how many conversations it showed.
fn visit(rig: &Rig, disk: &mut dyn Disk) -> Result<usize, Error> {
    let (now, rng) = (Default::default(), &mut Rng::seed_from_u64(1));
    let io = &mut Io { now, disk, rng, actions: &mut Vec::new() };
    let mut phone = Handset::open(rig.coalition.network.clone(), io)?;
    phone.unlock(Key::quick(phone.salt()), io).unwrap();
    let shown = phone.threads().unwrap().len();
    leave(&mut phone, io);
    Ok(shown)
}

#[test]
fn a_passing_error_in_reading_a_file_leaves_it_as_it_was() {
    let mut rig = Rig::new(params());
    rig.send("queued");
    rig.stop();
    let sound = rig.world.disk(rig.phone).clone();
    for file in sound.clone().list().unwrap() {
        let mut disk = sound.clone();
        let len = disk.size(&file).unwrap().unwrap() as usize;
        let before = disk.read(&file, 0, len).ok();
        visit(&rig, &mut Busy(&mut disk, &file)).ok();
        assert!(disk.read(&file, 0, len).ok() == before, "{file} has changed");
    }
}

#[test]
fn a_vault_opens_on_a_read_only_disk_whichever_other_file_is_damaged() {
    let mut rig = Rig::new(params());
    rig.send("queued");
    rig.stop();
    let sound = rig.world.disk(rig.phone).clone();
    for file in sound.clone().list().unwrap().iter().filter(|file| *file != "vault") {
        let (mut rotten, mut worn) = (sound.clone(), sound.clone());
        rotten.write(file, 0, &[7; 12]).and(worn.set_bad_sectors(file, 0..512)).unwrap();
        for mut disk in [rotten, worn] {
            let disk =
                &mut WatchedDisk::new(&mut disk, |_, _| Err(ErrorKind::ReadOnlyFilesystem.into()));
            assert_eq!(visit(&rig, disk).unwrap(), 1);
        }
    }
}
