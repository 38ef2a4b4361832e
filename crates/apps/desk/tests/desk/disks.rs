//! A disk that is full, damaged or lost.

use tracing::span;

use super::*;

impl Office {
    pub fn set_full(&mut self, full: bool) {
        self.rig.world.disk(self.desk).set_full(full);
    }

    /// A copy of the disk with the first file of that name cut to half its length.
    fn damaged(&mut self, name: &str) -> MemoryDisk {
        let mut disk = self.disk();
        let (file, bytes) =
            files(&mut disk).into_iter().find(|(file, _)| file.starts_with(name)).unwrap();
        disk.truncate(&file, (bytes.len() as u64 / 2).min(12)).unwrap();
        disk.sync(&file).unwrap();
        disk
    }

    /// As an earlier release or a full disk leaves it.
    fn empty_the_twin(&mut self) {
        let disk = self.rig.world.disk(self.desk);
        disk.truncate("page-00000000", 0).and_then(|()| disk.sync("page-00000000")).unwrap();
    }

    pub fn reopen_damaged(&mut self, name: &str) {
        let disk = self.damaged(name);
        self.opens(disk.clone(), "Ada", PASSPHRASE).unwrap();
        self.rig.restart_on(self.desk, disk);
        self.rig.run(4);
    }
}

#[test]
fn a_reply_that_a_full_disk_refuses_is_never_sent_and_no_promise_is_made() {
    let mut office = office();
    let (mut source, thread) = office.tip("tip");
    office.set_full(true);
    let error = office.with(|desk, ada, io| desk.reply(ada, thread, "refused", io)).unwrap_err();
    assert!(!error.to_string().contains("will be saved"), "{error}");
    office.set_full(false);
    office.reply(thread, "again");
    assert_eq!(office.rig.replies(0, &mut source), ["again"]);
    office.restart();
    office.rig.run(6);
    assert_eq!(office.rig.replies(0, &mut source), [""; 0]);
}

#[test]
fn no_change_that_a_full_disk_refuses_seems_to_have_been_made() {
    let mut office = office();
    let (_, thread) = office.tip("tip");
    let [bo, cy] = ["Bo", "Cy"].map(|name| Member::new(name, PASSPHRASE, false).unwrap());
    office.with(|desk, ada, io| desk.add_member(ada, bo, io)).unwrap();
    office.set_full(true);
    office.with(|desk, ada, io| {
        assert!(desk.change(ada, &[thread], Change::Hold(true), io).is_err());
        assert!(desk.configure(ada, 365, 8, io).is_err());
        assert!(desk.add_member(ada, cy, io).is_err());
        assert!(desk.remove_member(ada, "Bo", io).is_err());
    });
    office.set_full(false);
    office.rig.run(1);
    let report = office.with(|desk, ada, _| desk.report(ada)).unwrap();
    assert_eq!(report.staff, [("Ada".into(), true), ("Bo".into(), false)]);
    assert_eq!((report.retention_days, office.list(Folder::Held, "").total), (90, 0));
    let disk = office.disk();
    office.opens(disk, "Bo", PASSPHRASE).unwrap();
}

#[test]
fn a_desk_on_a_full_disk_can_be_rescued() {
    let mut office = office();
    office.tip("tip");
    office.set_full(true);
    let backup = office.with(|desk, ada, io| desk.pack(ada, io)).unwrap().0;
    office.restore(&backup);
    assert_eq!(office.previews(Folder::All, ""), ["tip"]);
}

#[test]
fn a_damaged_cache_is_rebuilt_and_no_tip_is_doubled() {
    let mut office = office();
    let (_, thread) = office.tip("tip");
    office.with(|desk, ada, io| desk.read(ada, thread, io)).unwrap();
    for cache in ["owed", "ledger"] {
        office.reopen_damaged(cache);
        assert_eq!(office.states(thread), [State::Read], "{cache}");
    }
}

#[test]
fn a_damaged_page_is_set_aside_and_its_tips_return_from_the_mailbox() {
    let mut office = office();
    let (_, thread) = office.tip("tip");
    office.empty_the_twin();
    office.reopen_damaged("threads");
    assert_eq!(office.states(thread), [State::Recovered]);
    let warnings = office.with(|desk, ada, _| desk.report(ada)).unwrap().warnings;
    assert!(warnings.iter().any(|one| one.contains("damaged-threads")), "{warnings:?}");
}

#[test]
fn damaged_keys_point_to_the_backup_and_not_to_starting_again() {
    let mut office = office();
    for name in ["settings", "staff"] {
        let mut disk = office.damaged(name);
        disk.remove(&format!("{name}-twin")).unwrap();
        let advice = office.opens(disk, "Ada", PASSPHRASE).unwrap_err().to_string();
        assert!(advice.contains("backup") && !advice.contains("aside"), "{advice}");
    }
}

#[test]
fn a_desk_loses_nothing_when_either_copy_of_its_keys_or_its_staff_goes_bad_time_after_time() {
    let mut office = office();
    office.with(|desk, ada, io| desk.rotate(ada, io)).unwrap();
    office.rig.run(6);
    for name in ["settings", "staff", "settings-twin", "staff-twin"].repeat(2) {
        let mut missing = office.disk();
        missing.remove(name).unwrap();
        office.opens(missing, "Ada", PASSPHRASE).unwrap();
        office.reopen_damaged(name);
        assert_eq!(office.warns("its second copy"), !name.ends_with("twin"));
    }
    let (_, thread) = office.tip("to the newest key");
    assert_eq!(office.texts(thread), ["to the newest key"]);
}

#[test]
fn no_twin_keeps_a_key_or_a_member_that_its_file_has_lost_wherever_the_power_fails() {
    let mut office = office();
    let bo = Member::new("Bo", "a passphrase of his own", false).unwrap();
    office.with(|desk, ada, io| desk.add_member(ada, bo, io)).unwrap();
    let before = office.disk();
    for steps in 1..16 {
        office.rig.world.crash_after(office.desk, steps);
        office.with(|desk, ada, io| desk.remove_member(ada, "Bo", io)).ok();
        office.restart();
        let all = std::collections::BTreeMap::from_iter(files(&mut office.disk()));
        assert!(all["settings"] == all["settings-twin"] && all["staff"] == all["staff-twin"]);
        office.rig.restart_on(office.desk, before.clone());
    }
}

#[test]
fn a_tip_that_nobody_opened_is_still_unread_after_a_restore() {
    let mut office = office();
    let backup = office.with(|desk, ada, io| desk.backup(ada, io)).unwrap();
    office.tip("never opened");
    office.restore(&backup);
    assert_eq!(office.previews(Folder::Unread, ""), ["never opened"]);
}

#[test]
fn after_a_power_cut_in_a_change_of_passphrase_the_one_that_opens_the_desk_goes_on_opening_it() {
    const NEW: &str = "a quite different passphrase";
    let mut office = office();
    let before = office.disk();
    // After the change counts, and before all of its files are in place.
    office.rig.world.crash_after(office.desk, 11);
    let renewed = Member::new("Ada", NEW, true).unwrap();
    office.with(|desk, ada, io| desk.change_passphrase(ada, renewed, io)).ok();
    let mut disk = office.disk();
    assert_ne!(files(&mut disk), files(&mut before.clone()));
    for _ in 0..2 {
        on_disk(&mut disk, &mut office.rig, |io| {
            Desk::unlock("Ada", NEW, io).and_then(|(mut desk, _)| desk.take(&[], io)).unwrap();
        });
    }
}

#[test]
fn a_missing_page_is_reported_and_fetched_again_but_an_emptied_one_is_not() {
    let mut office = office();
    let (_, erased) = office.tip("erased");
    office.with(|desk, ada, io| desk.erase(ada, &[erased], io)).unwrap();
    office.restart();
    assert!(!office.warns("missing"));
    office.rig.run(4);
    office.tip("tip");
    office.empty_the_twin();
    let mut disk = office.disk();
    disk.rename("threads-00000000", "threads-00000000.bak").unwrap();
    office.swap(disk);
    assert_eq!(office.previews(Folder::All, ""), ["tip"]);
    assert!(office.warns("missing"));
    assert!(office.disk().size("threads-00000000.bak").unwrap().is_some(), "a copy is left alone");
}

#[test]
fn a_page_that_goes_bad_under_an_open_desk_is_whole_in_a_backup_and_written_again() {
    let mut office = office();
    let (_, thread) = office.tip("tip");
    office.change(thread, Change::Notes("a note".into()));
    let (disk, page) = (office.rig.world.disk(office.desk), "threads-00000000");
    disk.write(page, 100, b"XXXX").and_then(|()| disk.sync(page)).unwrap();
    let backup = office.backup();
    office.rig.run(1);
    office.restart();
    assert_eq!(office.previews(Folder::All, "note"), ["a note"]);
    office.restore(&backup);
    assert_eq!(office.previews(Folder::All, "note"), ["a note"]);
}

#[test]
fn the_notes_in_a_page_that_goes_bad_at_a_locked_desk_come_back() {
    let mut office = office();
    let (_, thread) = office.tip("tip");
    office.change(thread, Change::Notes("a note".into()));
    for name in ["threads", "page", "threads", "page", "threads"] {
        office.reopen_damaged(name);
        assert_eq!(office.list(Folder::All, "note").total, 1, "the notes are lost");
        assert_eq!(office.warns("second copy"), name == "threads");
    }
}

#[test]
fn a_thread_that_a_power_cut_left_erased_does_not_come_back_from_its_pages_twin() {
    let mut office = office();
    let [_, (_, erased)] = ["kept", "erased"].map(|text| office.tip(text));
    let (before, mut outcomes) = (office.disk(), Vec::new());
    for steps in 1..28 {
        office.rig.restart_on(office.desk, before.clone());
        office.rig.world.crash_after(office.desk, steps);
        office.with(|desk, ada, io| desk.erase(ada, &[erased], io)).ok();
        office.restart();
        let shown = office.previews(Folder::All, "");
        let disk = office.damaged("threads");
        office.rig.restart_on(office.desk, disk);
        assert_eq!(office.previews(Folder::All, ""), shown, "after {steps} steps");
        outcomes.push(shown.len());
    }
    assert!(outcomes.starts_with(&[2]) && outcomes.ends_with(&[1]), "{outcomes:?}");
}

#[test]
fn the_canary_starts_whichever_of_its_files_is_damaged() {
    let mut office = office();
    for name in ["directory", "complaints", "cohorts"] {
        let mut disk = office.disk();
        disk.write(name, 0, b"damaged").unwrap();
        on_disk(&mut disk, &mut office.rig, |io| {
            Desk::unlock("Ada", PASSPHRASE, io)?.0.start_canary(io)
        })
        .unwrap();
    }
}

/// A disk with a bad sector in every file whose name starts so.
struct Scratched(MemoryDisk, &'static str);

impl Disk for Scratched {
    fn read(&mut self, name: &str, offset: u64, len: usize) -> std::io::Result<Vec<u8>> {
        const EIO: i32 = 5;
        match name.starts_with(self.1) {
            true => Err(std::io::Error::from_raw_os_error(EIO)),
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

#[test]
fn a_page_on_a_bad_sector_keeps_nobody_out_and_is_fetched_again() {
    let mut office = office();
    office.tip("tip");
    office.empty_the_twin();
    let mut disk = Scratched(office.disk(), "threads");
    let (now, rng, actions) = (Default::default(), &mut office.rig.rng, &mut Vec::new());
    let io = &mut lanternwire_machine::Io { now, disk: &mut disk, rng, actions };
    Desk::unlock("Ada", PASSPHRASE, io).unwrap();
    office.swap(disk.0);
    assert!(office.warns("damaged-threads") && office.previews(Folder::All, "") == ["tip"]);
}

/// Counts the lines that a desk logs.
struct Lines(std::sync::mpsc::Sender<()>);

impl tracing::Subscriber for Lines {
    fn enabled(&self, line: &tracing::Metadata<'_>) -> bool {
        ["lanternwire_desk", "lanternwire_inbox"].iter().any(|name| line.target().starts_with(name))
    }

    fn event(&self, _: &tracing::Event<'_>) {
        self.0.send(()).unwrap();
    }

    fn new_span(&self, _: &span::Attributes<'_>) -> span::Id {
        span::Id::from_u64(1)
    }

    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}

#[test]
fn a_full_desk_logs_nothing_when_a_tip_comes() {
    let (mut office, (lines, logged)) = (office(), std::sync::mpsc::channel());
    office.set_full(true);
    tracing::subscriber::with_default(Lines(lines), || office.tip("tip"));
    assert_eq!((office.report().line, logged.try_iter().count()), (Line::DiskFailing, 0));
}

#[test]
fn a_thread_that_a_failing_disk_keeps_past_its_time_stays_listed_until_it_is_erased() {
    let mut office = office();
    let (_, thread) = office.tip("tip");
    office.delete(thread);
    office.rig.run(1);
    office.set_full(true);
    office.pass(GRACE_DAYS + 1);
    assert_eq!(office.list(Folder::Deleted, "").total, 1);
    office.set_full(false);
    office.rig.run(1);
    assert_eq!(office.list(Folder::Deleted, "").total, 0);
}

#[test]
fn a_desk_with_no_free_byte_can_erase_by_hand_and_by_age_though_tips_wait() {
    let mut office = office();
    let [erased, deleted, _] = ["erased", "deleted", "kept"].map(|text| office.tip(text).1);
    office.delete(deleted);
    office.rig.run(1);
    let fill = |office: &mut Office| {
        let disk = office.rig.world.disk(office.desk);
        disk.set_capacity(Some(disk.bytes_used()));
    };
    fill(&mut office);
    office.tip("waits");
    office.erase(erased);
    fill(&mut office);
    office.pass(GRACE_DAYS + 1);
    office.restart();
    assert_eq!(office.previews(Folder::All, ""), ["waits", "kept"]);
    assert_eq!(office.list(Folder::Deleted, "").total, 0);
    assert_eq!(office.with(|desk, ada, _| desk.log(ada)).unwrap()[0].act, Act::Erased);
}

#[test]
fn so_can_one_whose_disk_filled_before_it_had_a_reserve() {
    let mut office = office();
    let [erased, _] = ["erased", "kept"].map(|text| office.tip(text).1);
    let disk = office.rig.world.disk(office.desk);
    disk.remove("reserve").unwrap();
    disk.set_capacity(Some(disk.bytes_used()));
    office.restart();
    office.erase(erased);
    office.restart();
    assert_eq!(office.previews(Folder::All, ""), ["kept"]);
}

#[test]
fn second_copies_that_made_room_for_an_erasure_come_back_with_no_unlock() {
    let mut office = office();
    let [erased, _] = ["erased", "kept"].map(|text| office.tip(text).1);
    let disk = office.rig.world.disk(office.desk);
    disk.remove("reserve").unwrap();
    disk.set_capacity(Some(disk.bytes_used()));
    office.restart();
    office.erase(erased);
    office.rig.world.disk(office.desk).set_capacity(None);
    office.settle();
    let [file, twin] = ["staff", "staff-twin"].map(|name| office.disk().size(name).unwrap());
    assert_eq!(file, twin);
}
