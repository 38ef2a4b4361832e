//! What a phone's disk shows, with no network.

use lanternwire_founding::{Coalition, Spec};
use lanternwire_machine::{Disk, DiskChange, Now, Rng, WatchedDisk};
use lanternwire_protocol::Params;
use lanternwire_store::MemoryDisk;
use rand::SeedableRng;

use super::*;
use crate::phrase::{Seed, normalised};

/// A disk that notes each write's time, file, offset and length.
#[derive(Default)]
struct Watched {
    disk: MemoryDisk,
    now: Steady,
    writes: Vec<(Steady, String, u64, usize)>,
}

impl Watched {
    fn lend<T>(&mut self, work: impl FnOnce(&mut Io) -> T) -> T {
        let now = Now { steady: self.now, ..Now::default() };
        let disk = &mut WatchedDisk::new(&mut self.disk, |name, change| {
            if let DiskChange::Write { offset, len } = change {
                self.writes.push((now.steady, name.to_owned(), offset, len));
            }
            Ok(())
        });
        work(&mut Io { now, disk, rng: &mut Rng::from_os_rng(), actions: &mut Vec::new() })
    }

    fn start(&mut self) -> Handset {
        let spec = Spec::named(Params::default(), 1, 5, 1);
        let coalition = Coalition::generate(spec, &mut Rng::seed_from_u64(1)).unwrap();
        self.lend(|io| Handset::open(coalition.network, io)).unwrap()
    }

    fn run(&mut self, phone: &mut Handset, seconds: u64) {
        for _ in 0..seconds {
            self.now = self.now + Duration::from_secs(1);
            self.lend(|io| phone.poll(io));
        }
    }
}

fn key(phone: &Handset) -> Key {
    Key::derive(&normalised("six words"), phone.salt())
}

fn begin_conversation(phone: &mut Handset) {
    phone.create(key(phone));
    let seed = Seed::draw(MailboxId(1));
    phone.start(seed.clone(), seed.conversation()).unwrap();
}

#[test]
fn a_used_vault_is_written_exactly_as_an_unused_one() {
    let (mut used, mut unused) = (Watched::default(), Watched::default());
    let (mut writer, mut idler) = (used.start(), unused.start());
    used.run(&mut writer, 30);
    begin_conversation(&mut writer);
    used.run(&mut writer, 200);
    used.lend(|io| writer.lock(io)).unwrap();
    used.run(&mut writer, 170);
    unused.run(&mut idler, 400);
    assert!(used.writes.len() >= 5);
    assert_eq!(used.writes, unused.writes);

    used.disk.crash(&mut Rng::seed_from_u64(1));
    let (mut writer, mut idler) = (used.start(), unused.start());
    used.lend(|io| writer.unlock(key(&writer), io)).unwrap();
    assert_eq!(writer.threads().unwrap().len(), 1);
    let opened = unused.lend(|io| idler.unlock(key(&idler), io));
    assert!(matches!(opened, Err(SourceError::WrongPassphrase)));
}

#[test]
fn a_phone_that_has_never_sent_has_the_complaints_file_of_one_that_has() {
    let mut unused = Watched::default();
    unused.start();
    assert_eq!(unused.disk.list().unwrap(), ["cohorts", "complaints", "vault"]);
}

#[test]
fn a_full_disk_is_reported_and_loses_nothing_once_there_is_room() {
    let mut disk = Watched::default();
    let mut phone = disk.start();
    begin_conversation(&mut phone);
    disk.disk.set_full(true);
    disk.run(&mut phone, 100);
    assert!(phone.problem.as_ref().is_some_and(|problem| problem.contains("free space")));
    disk.disk.set_full(false);
    disk.run(&mut phone, 100);
    assert_eq!(phone.problem, None);
    let mut phone = disk.start();
    disk.lend(|io| phone.unlock(key(&phone), io)).unwrap();
    assert_eq!(phone.threads().unwrap().len(), 1);
}

#[test]
fn a_wipe_works_on_a_full_disk() {
    let mut disk = Watched::default();
    let mut phone = disk.start();
    begin_conversation(&mut phone);
    let old_key = key(&phone);
    disk.lend(|io| phone.save(io)).unwrap();
    disk.disk.set_full(true);
    disk.lend(|io| phone.wipe(io)).unwrap();
    disk.disk.crash(&mut Rng::seed_from_u64(1));
    let mut phone = disk.start();
    let opened = disk.lend(|io| phone.unlock(old_key, io));
    assert!(matches!(opened, Err(SourceError::WrongPassphrase)));
}

#[test]
fn polls_stop_only_when_the_vault_is_full_and_go_on_once_it_is_cleared() {
    let mut disk = Watched::default();
    let mut phone = disk.start();
    begin_conversation(&mut phone);
    let mut is_held_after = |phone: &mut Handset, bytes| {
        let reply = Message::new("x".repeat(bytes), Progress::Received);
        phone.record(ThreadId(0)).unwrap().messages.push(reply);
        disk.run(phone, 1);
        disk.lend(|io| phone.save(io)).unwrap();
        assert_eq!(phone.report(&Reach::default(), Awake::default()).full, phone.full);
        phone.phones.mail(ME).hold_polls && phone.full
    };
    // The longest tip, its sealed copy and the longest reply.
    assert!(!is_held_after(&mut phone, 3 * crate::MAX_TEXT + 4096));
    let spare = phone.spare();
    assert!(is_held_after(&mut phone, spare));

    phone.mark_seen(ThreadId(0), 1).unwrap();
    phone.clear(ThreadId(0)).unwrap();
    assert!(!is_held_after(&mut phone, 1));
    let thread = &phone.threads().unwrap()[0];
    assert_eq!((thread.messages.len(), thread.unseen), (2, 2), "unseen replies are not cleared");
}

const SAMPLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../vectors/folders/1/phone/vault");

#[test]
fn the_vault_of_version_one_still_opens() {
    let mut disk = Watched::default();
    disk.disk.write("vault", 0, &std::fs::read(SAMPLE).unwrap()).unwrap();
    let mut phone = disk.start();
    disk.lend(|io| phone.unlock(key(&phone), io)).unwrap();
    assert_eq!(phone.threads().unwrap()[0].messages[0].text, "Thank you.");
}

#[test]
#[ignore = "writes the sample; run it only to add a new format version's"]
fn write_sample() {
    let mut disk = Watched::default();
    let mut phone = disk.start();
    begin_conversation(&mut phone);
    let reply = Message::new("Thank you.".into(), Progress::Received);
    phone.record(ThreadId(0)).unwrap().messages.push(reply);
    disk.lend(|io| phone.save(io)).unwrap();
    let len = disk.disk.size("vault").unwrap().unwrap() as usize;
    std::fs::write(SAMPLE, disk.disk.read("vault", 0, len).unwrap()).unwrap();
}
