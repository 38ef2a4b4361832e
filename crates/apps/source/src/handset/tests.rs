//! What a phone's disk shows, with no network.

use lanternwire_crypto::Secret;
use lanternwire_founding::{Coalition, Spec};
use lanternwire_machine::{Disk, DiskChange, Now, Rng, WatchedDisk};
use lanternwire_message::Conversation;
use lanternwire_protocol::{NewsroomCard, Params, codec};
use lanternwire_store::MemoryDisk;
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};

use super::*;
use crate::Message;
use crate::drafts::Place;
use crate::phrase::{Seed, normalised};
use crate::{Draft, Progress};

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
                // The outbox's pages, and so the places of its writes, are in random order.
                let offset = if name == "outbox" { 0 } else { offset };
                self.writes.push((now.steady, name.to_owned(), offset, len));
            }
            Ok(())
        });
        work(&mut Io { now, disk, rng: &mut Rng::from_os_rng(), actions: &mut Vec::new() })
    }

    fn start(&mut self) -> Handset {
        self.start_in(1)
    }

    fn start_in(&mut self, network: u64) -> Handset {
        let spec = Spec::named(Params::default(), 1, 5, 1);
        let coalition = Coalition::generate(spec, &mut Rng::seed_from_u64(network)).unwrap();
        let mut phone = self.lend(|io| Handset::open(coalition.network, io)).unwrap();
        self.lend(|io| phone.show(Duration::MAX, io));
        phone
    }

    /// As when it was full before the upgrade that brought the spare.
    fn fill_with_no_spare(&mut self) {
        self.disk.remove("spare").unwrap();
        self.disk.set_full(true);
    }

    fn run(&mut self, phone: &mut Handset, beats: u64) {
        for _ in 0..beats {
            self.now = self.now + Duration::from_secs(3);
            self.lend(|io| phone.poll(io));
        }
    }
}

fn key(phone: &Handset) -> Key {
    Key::derive(&normalised("six words"), phone.salt())
}

/// A conversation with no letters, as earlier releases stored it.
pub(super) fn as_released(conversation: &Conversation) -> ([u8; 46], [u8; 10]) {
    (*codec::bare(conversation)[32..].first_chunk().unwrap(), [0; 10])
}

fn begin_conversation(disk: &mut Watched, phone: &mut Handset) {
    disk.lend(|io| phone.create(key(phone), io));
    let seed = Seed::draw(MailboxId(1));
    phone.start(seed.clone(), seed.conversation()).unwrap();
}

#[test]
fn a_used_vault_is_written_exactly_as_an_unused_one() {
    let (mut used, mut unused) = (Watched::default(), Watched::default());
    let (mut writer, mut idler) = (used.start(), unused.start());
    used.run(&mut writer, 30);
    begin_conversation(&mut used, &mut writer);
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
fn a_phone_that_has_never_sent_has_the_files_of_one_that_has() {
    let mut unused = Watched::default();
    unused.start();
    assert_eq!(
        unused.disk.list().unwrap(),
        ["cohorts", "complaints", "diary", "flight", "outbox", "recent", "spare", "vault"]
    );
}

#[test]
fn a_full_disk_is_reported_and_loses_nothing_once_there_is_room() {
    let mut disk = Watched::default();
    let mut phone = disk.start();
    begin_conversation(&mut disk, &mut phone);
    disk.fill_with_no_spare();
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
fn a_vault_opens_only_under_the_genesis_that_it_was_made_with() {
    for names_it in [true, false] {
        let mut disk = Watched::default();
        let mut phone = disk.start();
        begin_conversation(&mut disk, &mut phone);
        let (key, network) =
            (|salt| Key::derive(&normalised("six words"), salt), phone.network.id());
        let reading_key = lanternwire_crypto::HybridSecret::from_seed([2; 32]).public();
        let (mailbox, lapses, desks) = (MailboxId(1), Default::default(), Vec::new());
        let card = NewsroomCard {
            network,
            mailbox,
            serial: 0,
            reading_key,
            lapses,
            work_bits: 12,
            annex: None,
            desks,
            words: Default::default(),
        };
        if names_it {
            disk.lend(|io| phone.save(io)).unwrap();
        } else {
            let mut conversation = Conversation::new(&Secret([3; 32]), mailbox, 0);
            conversation.work(&card, u64::MAX);
            let threads =
                vec![(ThreadId(0), (mailbox, Some(as_released(&conversation)), [0u8; 19]))];
            let released =
                codec::bare(&(threads, 1u32, &phone.unlocked.as_ref().unwrap().papers.history));
            let key = key(phone.salt());
            disk.lend(|io| Vault::seal(&key, &released, io.rng).unwrap().write(io.disk, io.rng))
                .unwrap();
        }
        let opened = [2, 1].map(|network| {
            let mut phone = disk.start_in(network);
            disk.lend(|io| phone.unlock(key(phone.salt()), io))
        });
        assert!(matches!(opened, [Err(SourceError::OtherNetwork), Ok(())]), "{opened:?}");
    }
}

#[test]
fn a_wipe_works_on_a_full_disk() {
    let mut disk = Watched::default();
    let mut phone = disk.start();
    begin_conversation(&mut disk, &mut phone);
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
fn a_phone_that_was_frozen_through_a_wipe_does_not_write_its_vault_back() {
    let mut disk = Watched::default();
    let mut phone = disk.start();
    begin_conversation(&mut disk, &mut phone);
    let old_key = key(&phone);
    disk.disk.write("wipe", 0, &[]).and_then(|()| disk.disk.remove("vault")).unwrap();
    disk.lend(|io| phone.save(io)).unwrap();
    assert!(disk.lend(|io| Vault::read(io.disk, io.rng)).unwrap().open(&old_key).is_none());
}

#[test]
fn reads_stop_only_when_the_vault_is_full_and_go_on_once_it_is_cleared() {
    let mut disk = Watched::default();
    let mut phone = disk.start();
    begin_conversation(&mut disk, &mut phone);
    let mut is_held_after = |phone: &mut Handset, bytes| {
        let reply = Message::new("x".repeat(bytes), Progress::Received);
        phone.record(ThreadId(0)).unwrap().messages.push(reply);
        disk.run(phone, 1);
        disk.lend(|io| phone.save(io)).unwrap();
        assert_eq!(phone.report(&Reach::default(), Awake::default()).full, phone.full);
        phone.phones.mail(ME).hold_reads && phone.full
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

fn draft(text: &str) -> Draft {
    Draft { text: text.to_owned(), ..Draft::default() }
}

fn texts(phone: &Handset) -> Vec<String> {
    phone.drafts().unwrap().into_iter().map(|draft| draft.text).collect()
}

impl Watched {
    fn keep(&mut self, phone: &mut Handset, text: &str, replaces: Option<u64>) -> u64 {
        self.lend(|io| phone.keep_draft(draft(text), replaces, io)).unwrap()
    }

    /// Runs the phone until it says that all is on disk, and returns the beats that this took.
    fn confirm(&mut self, phone: &mut Handset) -> u64 {
        let (answer, began) = (phone.when_kept(), self.now);
        while answer.try_recv() != Ok(None) {
            assert!(self.now - began < Duration::from_secs(300));
            self.run(phone, 1);
        }
        (self.now - began).as_secs() / 3
    }

    fn after_power_cut(&mut self, seed: u64) -> Handset {
        self.disk.crash(&mut Rng::seed_from_u64(seed));
        let mut phone = self.start();
        // A locked phone must keep what it can't read, however long it runs.
        self.run(&mut phone, seed % 2 * 70);
        self.lend(|io| phone.unlock(key(&phone), io)).unwrap();
        phone
    }
}

#[test]
fn what_was_confirmed_outlasts_any_run_of_power_cuts() {
    let (mut disk, rng) = (Watched::default(), &mut Rng::seed_from_u64(1));
    let mut phone = disk.start();
    begin_conversation(&mut disk, &mut phone);
    assert_eq!(disk.confirm(&mut phone), 2, "the outbox is emptied first");
    phone = disk.after_power_cut(0);
    let mut id = None;
    for seed in 0..12 {
        let mut text = |len| Alphanumeric.sample_string(rng, len);
        let (confirmed, cut_short) = (text([40, 30_000][seed as usize / 2 % 2]), text(30_000));
        id = Some(disk.keep(&mut phone, &confirmed, id));
        if seed % 3 == 0 {
            disk.lend(|io| phone.lock(io)).unwrap();
        }
        disk.confirm(&mut phone);
        disk.keep(&mut phone, &cut_short, id);
        disk.run(&mut phone, 2);
        phone = disk.after_power_cut(seed);
        assert!(texts(&phone) == [confirmed], "cut {seed}");
    }
    disk.lend(|io| phone.delete(ThreadId(0), io)).unwrap();
    disk.confirm(&mut phone);
    assert!(disk.after_power_cut(0).threads().unwrap().is_empty());
}

#[test]
fn typing_and_waiting_for_the_disk_bring_no_write_that_an_unused_phone_lacks() {
    let (mut used, mut unused) = (Watched::default(), Watched::default());
    let (mut writer, mut idler) = (used.start(), unused.start());
    begin_conversation(&mut used, &mut writer);
    let (mut id, beats) = (None, used.confirm(&mut writer));
    unused.run(&mut idler, beats);
    for len in 1..150 {
        id = Some(used.keep(&mut writer, &"more ".repeat(len), id));
        assert_eq!(used.confirm(&mut writer), 1);
        unused.run(&mut idler, 1);
    }
    assert_eq!(used.writes, unused.writes);
}

#[test]
fn writing_the_vault_makes_what_the_pages_held_unreadable() {
    let mut disk = Watched::default();
    let mut phone = disk.start();
    begin_conversation(&mut disk, &mut phone);
    disk.confirm(&mut phone);
    let key = key(&phone);
    assert_eq!(disk.start().recent.resume(&key).len(), 1);
    disk.lend(|io| phone.save(io)).unwrap();
    assert!(disk.start().recent.resume(&key).is_empty());
}

#[test]
fn nothing_is_confirmed_or_sent_on_a_full_disk() {
    let mut disk = Watched::default();
    let mut phone = disk.start();
    begin_conversation(&mut disk, &mut phone);
    disk.fill_with_no_spare();
    disk.lend(|io| phone.save(io)).unwrap_err();
    assert!(phone.when_kept().try_recv().unwrap().is_some_and(|why| why.contains("free space")));
    assert!(phone.check_room(Place::Thread(1), &"more".into()).is_err());
}

#[test]
fn a_draft_that_outgrows_the_vault_keeps_its_last_saved_form() {
    let mut disk = Watched::default();
    let mut phone = disk.start();
    begin_conversation(&mut disk, &mut phone);
    let (saved, huge) = (disk.keep(&mut phone, "Short", None), "x".repeat(250_000));
    let grown = disk.keep(&mut phone, &huge, Some(saved));
    let grown = disk.keep(&mut phone, &huge, Some(grown));
    assert!(matches!(phone.check_filed(grown), Err(SourceError::Full)));
    assert!(texts(&phone) == [huge]);
    disk.lend(|io| phone.save(io)).unwrap();
    assert_eq!(texts(&disk.after_power_cut(0)), ["Short"]);

    let cut_down = disk.keep(&mut phone, "Shorter", Some(grown));
    phone.check_filed(cut_down).unwrap();
    assert_eq!(texts(&phone), ["Shorter"]);
}

#[test]
fn a_draft_that_had_no_room_is_saved_once_there_is_some() {
    let mut disk = Watched::default();
    let mut phone = disk.start();
    begin_conversation(&mut disk, &mut phone);
    let reply = Message::new("x".repeat(200_000), Progress::Received);
    phone.record(ThreadId(0)).unwrap().messages.push(reply);
    let late = disk.keep(&mut phone, "No room", None);
    phone.check_filed(late).unwrap_err();
    phone.mark_seen(ThreadId(0), 1).and_then(|()| phone.clear(ThreadId(0))).unwrap();
    disk.confirm(&mut phone);
    assert_eq!(texts(&disk.after_power_cut(0)), ["No room"]);
}

#[test]
fn no_form_of_a_draft_is_confirmed_while_its_change_is_only_in_memory() {
    let mut disk = Watched::default();
    let mut phone = disk.start();
    begin_conversation(&mut disk, &mut phone);
    let saved = disk.keep(&mut phone, "Saved", None);
    disk.lend(|io| phone.lock(io)).unwrap();
    let overtaken = disk.keep(&mut phone, "Saved, and", Some(saved));
    let last = disk.keep(&mut phone, "Saved, and more", Some(overtaken));
    assert!(matches!(phone.check_filed(overtaken), Err(SourceError::Locked)));
    let emptied = disk.keep(&mut phone, "", Some(last));
    assert!(matches!(phone.check_filed(emptied), Err(SourceError::Locked)));
    disk.lend(|io| phone.unlock(key(&phone), io)).unwrap();
    assert!(phone.check_filed(emptied).is_ok() && texts(&phone).is_empty());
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
    begin_conversation(&mut disk, &mut phone);
    let reply = Message::new("Thank you.", Progress::Received);
    phone.record(ThreadId(0)).unwrap().messages.push(reply);
    disk.lend(|io| phone.save(io)).unwrap();
    let len = disk.disk.size("vault").unwrap().unwrap() as usize;
    std::fs::write(SAMPLE, disk.disk.read("vault", 0, len).unwrap()).unwrap();
}

/// One page of `recent`, which follows the sample vault.
const SAMPLE_PAGE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../vectors/recent-page");

fn with_sample_vault(recent: &[u8]) -> (Watched, Handset) {
    let mut disk = Watched::default();
    disk.disk.write("vault", 0, &std::fs::read(SAMPLE).unwrap()).unwrap();
    disk.disk.write("recent", 0, &[recent, &vec![0; (512 << 10) - recent.len()]].concat()).unwrap();
    let mut phone = disk.start();
    disk.lend(|io| phone.unlock(key(&phone), io)).unwrap();
    (disk, phone)
}

#[test]
fn a_stored_change_to_that_vault_is_still_read() {
    let (_, phone) = with_sample_vault(&std::fs::read(SAMPLE_PAGE).unwrap());
    assert_eq!(phone.threads().unwrap()[0].messages[0].text, "Thank you.");
    assert_eq!(texts(&phone), ["One more thing"]);
}

#[test]
#[ignore = "writes the sample; run it only to add a new format version's"]
fn write_sample_page() {
    let (mut disk, mut phone) = with_sample_vault(&[]);
    disk.keep(&mut phone, "One more thing", None);
    disk.confirm(&mut phone);
    std::fs::write(SAMPLE_PAGE, disk.disk.read("recent", 8 << 10, 8 << 10).unwrap()).unwrap();
}

#[test]
fn a_phone_on_screen_goes_on_writing_after_a_wipe() {
    let mut disk = Watched::default();
    let mut phone = disk.start();
    let [before, after] = [(); 2].map(|()| {
        disk.writes.clear();
        disk.run(&mut phone, 10);
        let writes = disk.writes.len();
        disk.lend(|io| phone.wipe(io)).unwrap();
        writes
    });
    assert_eq!(before, after);
}

#[test]
fn a_full_disk_takes_any_number_of_changes() {
    let mut disk = Watched::default();
    let mut phone = disk.start();
    begin_conversation(&mut disk, &mut phone);
    disk.disk.set_full(true);
    let mut id = None;
    for edit in 1..=150 {
        id = Some(disk.keep(&mut phone, &edit.to_string(), id));
        disk.confirm(&mut phone);
    }
    assert_eq!(texts(&disk.after_power_cut(0)), ["150"]);
}

#[test]
fn no_run_of_power_cuts_on_a_full_disk_loses_what_was_confirmed() {
    let (mut disk, rng) = (Watched::default(), &mut Rng::seed_from_u64(1));
    let (mut phone, mut id) = (disk.start(), None);
    disk.lend(|io| phone.create(Key::quick(phone.salt()), io));
    disk.disk.set_full(true);
    for cut in 0..100 {
        id = Some(disk.keep(&mut phone, &cut.to_string(), id));
        disk.confirm(&mut phone);
        // The second try finds what the first has left.
        for mut changes in [0..cut % 25, 0..cut % 23] {
            disk.lend(|io| {
                let failing = &mut WatchedDisk::new(io.disk, |_, _| {
                    changes.next().map(drop).ok_or(std::io::ErrorKind::Other.into())
                });
                phone.save(&mut Io { now: io.now, disk: failing, rng: io.rng, actions: io.actions })
            })
            .ok();
            disk.disk.crash(rng);
        }
        phone = disk.start();
        disk.lend(|io| phone.unlock(Key::quick(phone.salt()), io)).unwrap();
        assert_eq!(texts(&phone), [cut.to_string()]);
        let copy = lanternwire_store::snapshot::load::<Vault>(&mut disk.disk, "spare", u16::MAX);
        assert!(copy.is_err(), "a copy of the vault is left behind");
    }
}

#[test]
fn a_bad_sector_in_recent_costs_no_change_that_lies_elsewhere() {
    let mut disk = Watched::default();
    let mut phone = disk.start();
    begin_conversation(&mut disk, &mut phone);
    disk.confirm(&mut phone);
    disk.disk.set_bad_sectors("recent", 100_000..100_512).unwrap();
    assert_eq!(disk.after_power_cut(0).threads().unwrap().len(), 1);
}

#[test]
fn a_replaced_passphrase_opens_nothing_after_a_kill_unless_a_copy_of_its_vault_is_put_back() {
    let mut disk = Watched::default();
    let mut phone = disk.start();
    let old_key = |phone: &Handset| Key::quick(phone.salt());
    disk.lend(|io| phone.create(old_key(&phone), io));
    disk.lend(|io| phone.lock(io).and_then(|()| phone.save(io))).unwrap();
    let copy = disk.lend(|io| Vault::read(io.disk, io.rng)).unwrap();

    begin_conversation(&mut disk, &mut phone);
    disk.confirm(&mut phone);
    let mut phone = disk.start();
    let opened = disk.lend(|io| phone.unlock(old_key(&phone), io));
    assert!(matches!(opened, Err(SourceError::WrongPassphrase)));
    disk.lend(|io| phone.save(io)).unwrap();
    let mut phone = disk.after_power_cut(0);
    assert_eq!(phone.threads().unwrap().len(), 1);

    disk.lend(|io| phone.save(io)).unwrap();
    disk.lend(|io| copy.write(io.disk, io.rng)).unwrap();
    let mut phone = disk.start();
    disk.lend(|io| phone.unlock(old_key(&phone), io)).unwrap();
}

/// Such a vault has noted no tenure.
#[test]
fn a_replaced_passphrase_opens_no_vault_that_an_earlier_release_last_opened() {
    let mut disk = Watched::default();
    disk.disk.write("vault", 0, &std::fs::read(SAMPLE).unwrap()).unwrap();
    let mut phone = disk.start();
    let copy = disk.lend(|io| Vault::read(io.disk, io.rng)).unwrap();
    disk.lend(|io| phone.create(Key::quick(phone.salt()), io));
    disk.confirm(&mut phone);
    let mut phone = disk.start();
    assert!(disk.lend(|io| phone.unlock(key(&phone), io)).is_err(), "the replaced vault opens");

    let mut phone = disk.unlocked();
    disk.lend(|io| phone.save(io)).unwrap();
    disk.lend(|io| copy.write(io.disk, io.rng)).unwrap();
    assert_eq!(disk.after_power_cut(0).threads().unwrap().len(), 1, "a copy that is put back");
}

#[test]
fn nor_does_it_open_one_that_such_a_release_had_written_only_as_changes() {
    let (mut disk, rng) = (Watched::default(), &mut Rng::seed_from_u64(1));
    let blank = Vault::blank(rng);
    lanternwire_store::snapshot::save(&mut disk.disk, "vault", 3, &blank).unwrap();
    let mut recent = Recent::read(blank.nonce, &mut disk.disk, rng).unwrap();
    (0..20).try_for_each(|_| recent.beat(true, &mut disk.disk)).unwrap();
    recent.add(&crate::patch::between(&[], &[0]), &Key::quick(blank.salt), rng);
    recent.beat(true, &mut disk.disk).unwrap();
    disk.unlocked();

    let mut phone = disk.start();
    begin_conversation(&mut disk, &mut phone);
    disk.confirm(&mut phone);
    let mut phone = disk.start();
    assert!(disk.lend(|io| phone.unlock(Key::quick(blank.salt), io)).is_err());
    assert_eq!(disk.after_power_cut(0).threads().unwrap().len(), 1);
}

#[test]
fn an_earlier_releases_vault_opens_whichever_write_of_its_first_start_is_the_last() {
    let (mut sound, rng) = (Watched::default(), &mut Rng::seed_from_u64(1));
    let Handset { network, .. } = sound.start();
    let empty = Vault::seal(&Key::quick([1; 16]), &[], rng).unwrap();
    lanternwire_store::snapshot::save(&mut sound.disk, "vault", 3, &empty).unwrap();
    for last in 0.. {
        let (mut disk, mut changes) = (sound.disk.clone(), 0..last);
        let failing = &mut WatchedDisk::new(&mut disk, |_, _| {
            changes.next().map(drop).ok_or(std::io::ErrorKind::Other.into())
        });
        let io = &mut Io { now: Now::default(), disk: failing, rng, actions: &mut Vec::new() };
        Handset::open(network.clone(), io).unwrap();
        disk.crash(rng);
        Watched { disk, ..Watched::default() }.unlocked();
        if changes.next().is_some() {
            break;
        }
    }
}

#[test]
fn sectors_that_fail_at_the_start_and_work_by_the_unlock_cost_no_change() {
    let mut disk = Watched::default();
    let mut phone = disk.start();
    begin_conversation(&mut disk, &mut phone);
    disk.confirm(&mut phone);
    disk.disk.set_bad_sectors("recent", 0..u64::MAX).unwrap();
    let mut phone = disk.start();
    disk.run(&mut phone, 70);
    disk.disk.set_bad_sectors("recent", 0..0).unwrap();
    disk.lend(|io| phone.unlock(key(&phone), io)).unwrap();
    assert_eq!(phone.threads().unwrap().len(), 1);
}

impl Watched {
    /// Has a phone that was killed with one conversation, which only `recent` holds.
    fn killed() -> Self {
        let mut disk = Self::default();
        let mut phone = disk.start();
        disk.lend(|io| phone.create(Key::quick(phone.salt()), io));
        disk.lend(|io| phone.save(io)).unwrap();
        let seed = Seed::draw(MailboxId(1));
        phone.start(seed.clone(), seed.conversation()).unwrap();
        disk.confirm(&mut phone);
        disk
    }

    fn unlocked(&mut self) -> Handset {
        let mut phone = self.start();
        self.lend(|io| phone.unlock(Key::quick(phone.salt()), io)).unwrap();
        phone
    }

    /// The conversations of a copy whose `recent` fails there, and whether it tells of a loss.
    fn worn_at(&self, bad: std::ops::Range<u64>) -> (usize, bool) {
        let mut copy = Self { disk: self.disk.clone(), ..Self::default() };
        copy.disk.set_bad_sectors("recent", bad).unwrap();
        let phone = copy.unlocked();
        let status = phone.report(&Reach::default(), Awake::default());
        (phone.threads().unwrap().len(), status.may_lack_changes)
    }

    fn outlasts_any_bad_sector(&mut self) -> bool {
        let size = self.disk.size("recent").unwrap().unwrap();
        (0..size).step_by(4096).all(|at| self.worn_at(at..at + 512) == (1, false))
    }
}

#[test]
fn a_confirmed_change_outlasts_a_kill_and_any_bad_sector_of_recent() {
    assert!(Watched::killed().outlasts_any_bad_sector());
}

#[test]
fn it_outlasts_a_second_one_after_an_unlock_has_found_the_first_rotten() {
    let mut disk = Watched::killed();
    disk.disk.write("recent", 0, &[0; 512]).unwrap();
    let mut phone = disk.unlocked();
    disk.confirm(&mut phone);
    assert!(disk.outlasts_any_bad_sector());
}

#[test]
fn an_unlock_that_can_read_no_copy_of_a_change_says_so() {
    let mut disk = Watched::killed();
    assert_eq!(disk.worn_at(0..u64::MAX), (0, true));

    let mut phone = disk.start();
    begin_conversation(&mut disk, &mut phone);
    disk.confirm(&mut phone);
    disk.disk.set_bad_sectors("recent", 0..u64::MAX).unwrap();
    let mut phone = disk.start();
    assert!(matches!(disk.lend(|io| phone.unlock(key(&phone), io)), Err(SourceError::Unreadable)));
}

#[test]
fn a_phone_that_was_upgraded_on_a_full_disk_keeps_its_changes_without_twins() {
    let mut disk = Watched::killed();
    disk.disk.truncate("recent", 512 << 10).and_then(|()| disk.disk.sync("recent")).unwrap();
    disk.disk.set_full(true);
    let mut phone = disk.unlocked();
    disk.keep(&mut phone, "Kept", None);
    disk.confirm(&mut phone);
    assert_eq!(texts(&disk.unlocked()), ["Kept"]);
    assert_eq!(disk.worn_at(0..512), (0, true));
}
