//! Every act, with the disk failing at each of its writes. It has then happened whole or not at all,
//! and the desk has said which.

use std::io;

use lanternwire_crypto::{MixSecret, Secret};
use lanternwire_inbox::{Event, Shown};
use lanternwire_machine::Io;
use lanternwire_message::{Conversation, MessageId, ThreadKey};
use serde_json::{Value, json};

use super::*;

/// Ada's, Bo's, Cy's and Ada's next. With no passphrase to stretch, a restart is cheap.
fn key(number: u8) -> MixSecret {
    MixSecret::from_bytes([number + 1; 32])
}

fn unlock(io: &mut Io) -> Result<(Desk, Login), Error> {
    Desk::unlock_with(&key(0), io).or_else(|_| Desk::unlock_with(&key(3), io))
}

fn tip(source: u8, number: u8, text: &str) -> Event {
    Event::Tip(Shown {
        rank: 0,
        id: MessageId([16 * source + number; 16]),
        alias: None,
        thread: ThreadKey(Secret([source; 32])),
        text: text.into(),
        fresh: true,
        worked: true,
        written: Default::default(),
        number: number.into(),
        seen: Default::default(),
    })
}

struct Scene {
    office: Office,
    threads: Threads,
    source: Conversation,
    /// From before every tip.
    backup: Vec<u8>,
}

#[derive(Clone, Copy)]
struct Threads {
    /// In two pages. The first has a reply that waits for its source.
    both: [ThreadId; 2],
    held: ThreadId,
    /// Its source has a newer thread in the other page.
    deleted: ThreadId,
}

fn scene() -> Scene {
    let (mut rig, mut disk) = (Rig::new(Params::default()), MemoryDisk::new());
    let (keys, network) =
        (DeskKeys::generate(&rig.root(), &mut rig.rng), rig.coalition.network.clone());
    let setup = Setup { network, directory: None, keys, work_bits: 0 };
    on_disk(&mut disk, &mut rig, |io| Desk::create(setup, Member::holding("Ada", &key(0)), io))
        .unwrap();
    let mut office = office::office_opened_by(rig, disk, unlock);
    let backup = office.backup();
    let (source, first) = office.tip("first");
    office.reply(first, "waits");
    let id = |source| ThreadKey(Secret([source; 32])).id();
    office.with(|desk, ada, io| {
        let mut bo = Member::holding("Bo", &key(1));
        bo.admin = false;
        desk.add_member(ada, bo, io).unwrap();
        desk.take(&[tip(1, 0, "deleted"), tip(2, 0, &"x".repeat(256 << 10))], io).unwrap();
        desk.hold_reply(ada, id(1), "a draft", io).unwrap();
        desk.delete(ada, &[id(1)], io).unwrap();
        desk.take(&[tip(1, 1, "again"), tip(3, 0, "other")], io).unwrap();
        desk.change(ada, &[id(2)], Change::Hold(true), io).unwrap();
        desk.change(ada, &[first, id(3)], Change::Assign(Some("Bo".into())), io).unwrap();
    });
    office.rig.run(1);
    let deleted = office.list(Folder::Deleted, "").threads[0].id;
    Scene {
        office,
        threads: Threads { both: [first, id(3)], held: id(2), deleted },
        source,
        backup,
    }
}

/// The threads, the staff, the settings and the log.
fn shows(desk: &Desk, ada: &Login) -> Value {
    let list = |folder| desk.list(ada, &Query { folder, limit: 50, ..Query::default() }).unwrap();
    let (lists, log) = ([Folder::All, Folder::Deleted].map(list), desk.log(ada).unwrap());
    let Report { members, retention_days, work_bits, hand_over, backed_up, .. } =
        desk.report(ada).unwrap();
    json!([lists, members, retention_days, work_bits, hand_over, backed_up, log])
}

impl Scene {
    /// What it [`shows`], and whose keys open a copy of its folder.
    fn at_the_desk(&mut self) -> Value {
        let office = &mut self.office;
        office.ada = on_disk(&mut office.disk(), &mut office.rig, unlock).unwrap().1;
        let opens = [0, 1, 2, 3].map(|number| {
            on_disk(&mut office.disk(), &mut office.rig, |io| {
                Desk::unlock_with(&key(number), io).map(drop).map_err(|why| why.to_string())
            })
        });
        json!([office.with(|desk, ada, _| shows(desk, ada)), opens])
    }

    /// What the source can fetch, and what a backup from before it all is given. Then the card, which
    /// waits for its spares and so takes longer, and whether that backup is cut off from it.
    fn at_the_mailbox(&mut self) -> Value {
        self.office.rig.run(2);
        self.office.settle();
        let replies = self.office.rig.replies(0, &mut self.source.clone());
        let desk = self.office.disk();
        self.office.restore(&self.backup);
        let given = self.office.previews(Folder::All, "");

        self.office.swap(desk);
        self.office.rig.run(4);
        self.office.settle();
        let letters = self.office.rig.letters(0, &mut self.source);
        let receipts: usize = letters.iter().map(|one| one.read.len()).sum();
        let card = self.office.rig.keys().card(MAILBOX).unwrap().clone();
        self.office.restore(&self.backup);
        let is_cut_off = self.office.report().line == Line::Displaced;
        json!([
            replies,
            given,
            receipts,
            card.serial,
            card.work_bits,
            card.words.hand_over,
            is_cut_off
        ])
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    /// What is not synced may be lost or torn.
    PowerCut,
    /// Nothing more is written, and the desk is restarted.
    Kill,
    /// Nothing more is written until the act has ended. The desk stays open.
    ReadOnly,
    /// One write fails, and the desk is restarted.
    Once,
    /// One write takes effect and yet fails, as when the sync of a folder does.
    Late,
}

/// A disk that has a fault after `left` changes.
struct Failing<'a> {
    disk: &'a mut dyn Disk,
    fault: Fault,
    left: i64,
}

impl Failing<'_> {
    fn change(&mut self, change: impl FnOnce(&mut dyn Disk) -> io::Result<()>) -> io::Result<()> {
        self.left -= 1;
        let has_passed = self.left < -1 && matches!(self.fault, Fault::Once | Fault::Late);
        if self.left >= 0 || has_passed {
            return change(self.disk);
        } else if self.fault == Fault::Late {
            change(self.disk)?;
        }
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }
}

impl Disk for Failing<'_> {
    fn list(&mut self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn size(&mut self, name: &str) -> io::Result<Option<u64>> {
        self.disk.size(name)
    }

    fn read(&mut self, name: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        self.disk.read(name, offset, len)
    }

    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.change(|disk| disk.write(name, offset, bytes))
    }

    fn truncate(&mut self, name: &str, len: u64) -> io::Result<()> {
        self.change(|disk| disk.truncate(name, len))
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        self.change(|disk| disk.sync(name))
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.change(|disk| disk.rename(from, to))
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.change(|disk| disk.remove(name))
    }
}

type Deed = fn(&mut Desk, &Login, Threads, &mut Io) -> Result<(), Error>;

fn is_whole(tells_the_mailbox: bool, act: Deed) {
    std::thread::scope(|scope| {
        for fault in [Fault::PowerCut, Fault::Kill, Fault::ReadOnly, Fault::Once, Fault::Late] {
            scope.spawn(move || is_whole_under(fault, tells_the_mailbox, act));
        }
    });
}

/// An act that `tells_the_mailbox` gets a new world for each write.
fn is_whole_under(fault: Fault, tells_the_mailbox: bool, act: Deed) {
    let mut it = scene();
    let (disk, threads, ada) = (it.office.disk(), it.threads, it.office.ada.clone());
    // What the desk said, whether the fault came, and all that can be seen afterwards.
    let mut attempt = |act: Deed, fault, mut left: i64| {
        if fault == Fault::PowerCut {
            it.office
                .rig
                .world
                .crash_after(it.office.desk, std::mem::replace(&mut left, i64::MAX) as u64);
        }
        let (said, mut has_failed, mut remains) = it.office.with(|desk, ada, io| {
            let disk = &mut Failing { disk: io.disk, fault, left };
            let faulty = &mut Io { now: io.now, disk, rng: io.rng, actions: io.actions };
            let said = act(desk, ada, threads, faulty);
            (said, disk.left < 0, copy(io.disk))
        });
        has_failed |= !it.office.rig.world.is_up(it.office.desk);
        match fault {
            Fault::PowerCut => it.office.restart(),
            Fault::Kill | Fault::Once => it.office.rig.restart_on(it.office.desk, remains.clone()),
            Fault::ReadOnly | Fault::Late => {}
        }
        let at_the_desk = it.at_the_desk();
        if fault == Fault::Kill {
            let disk = &mut Failing { disk: &mut remains, fault, left: 0 };
            let (now, rng) = (Default::default(), &mut it.office.rig.rng);
            let (desk, ada) = unlock(&mut Io { now, disk, rng, actions: &mut Vec::new() }).unwrap();
            assert_eq!(shows(&desk, &ada), at_the_desk[0], "on a disk that stays read-only");
        }
        let seen = json!([at_the_desk, tells_the_mailbox.then(|| it.at_the_mailbox())]);
        match tells_the_mailbox {
            true => it = scene(),
            false => {
                it.office.rig.restart_on(it.office.desk, disk.clone());
                it.office.ada = ada.clone();
            }
        }
        (said, has_failed, seen)
    };
    let before = attempt(|_, _, _, _| Ok(()), Fault::Once, i64::MAX).2;
    let (said, _, after) = attempt(act, Fault::Once, i64::MAX);
    assert!(said.is_ok() && before != after);
    for step in 0.. {
        let (said, has_failed, seen) = attempt(act, fault, step);
        let is_true = match &said {
            Ok(()) => seen == after,
            Err(Error::Unsaved(_)) => seen == before,
            Err(Error::InDoubt(_)) => fault == Fault::Late && seen == after,
            Err(_) => false,
        };
        assert!(is_true, "{fault:?} at write {step} said {said:?}, and left {seen}");
        if !has_failed {
            break;
        }
    }
}

/// The files as they stand, before the desk's next poll can mend them.
fn copy(disk: &mut dyn Disk) -> MemoryDisk {
    let mut copy = MemoryDisk::new();
    for name in disk.list().unwrap() {
        let len = disk.size(&name).unwrap().unwrap() as usize;
        copy.write(&name, 0, &disk.read(&name, 0, len).unwrap()).unwrap();
        copy.sync(&name).unwrap();
    }
    copy
}

#[test]
fn a_reply_is_sent_or_refused() {
    is_whole(true, |desk, ada, it, io| desk.reply(ada, it.both[0], "reply", io).map(drop));
}

#[test]
fn an_erasure_is_logged_withdraws_its_replies_and_outlasts_a_restore_or_is_refused() {
    is_whole(true, |desk, ada, it, io| desk.erase(ada, &it.both, io).map(drop));
}

#[test]
fn deleting_and_bringing_back_are_whole() {
    is_whole(false, |desk, ada, it, io| desk.delete(ada, &it.both, io).map(drop));
    is_whole(false, |desk, ada, it, io| desk.undelete(ada, &[it.deleted], io).map(drop));
}

#[test]
fn so_is_an_erasure_that_empties_a_page() {
    is_whole(false, |desk, ada, it, io| {
        desk.erase(ada, &[it.both[1], ThreadKey(Secret([1; 32])).id()], io).map(drop)
    });
}

#[test]
fn sorting_noting_and_exporting_are_whole() {
    is_whole(false, |desk, ada, it, io| {
        desk.change(ada, &it.both, Change::Star(true), io).map(drop)
    });
    is_whole(false, |desk, ada, it, io| {
        desk.change(ada, &it.both, Change::Unread(false), io).map(drop)
    });
    is_whole(false, |desk, ada, it, io| {
        desk.change(ada, &[it.held], Change::Hold(false), io).map(drop)
    });
    is_whole(false, |desk, ada, it, io| {
        desk.change(ada, &[it.held], Change::Notes("a".into()), io).map(drop)
    });
    is_whole(false, |desk, _, it, io| {
        let aside = &mut Io {
            now: io.now,
            disk: &mut copy(io.disk),
            rng: io.rng,
            actions: &mut Vec::new(),
        };
        let bo = Desk::unlock_with(&key(1), aside)?.1;
        desk.export(&bo, &it.both, io).map(drop)
    });
}

#[test]
fn changes_of_staff_are_whole() {
    is_whole(false, |desk, ada, _, io| desk.add_member(ada, Member::holding("Cy", &key(2)), io));
    is_whole(false, |desk, ada, _, io| desk.remove_member(ada, "Bo", io));
    is_whole(false, |desk, ada, _, io| {
        desk.change_passphrase(ada, Member::holding("Ada", &key(3)), io).map(drop)
    });
    is_whole(false, |desk, ada, _, io| desk.permit(ada, "Bo", (Some(false), None), io));
}

#[test]
fn changes_of_settings_and_keys_are_whole() {
    is_whole(true, |desk, ada, _, io| desk.configure(ada, 30, 3, io));
    is_whole(true, |desk, ada, _, io| desk.set_hand_over(ada, "By post", io));
    is_whole(true, |desk, ada, _, io| desk.cut_off_backups(ada, io));
    is_whole(false, |desk, ada, _, io| desk.backup(ada, io).map(drop));
}

#[test]
fn a_rotation_is_published_or_refused() {
    is_whole(true, |desk, ada, _, io| desk.rotate(ada, io));
}

#[test]
fn good_words_are_not_saved_with_a_bad_limit() {
    let mut it = scene();
    let before = it.at_the_desk();
    let (retention_days, hand_over) = (Some(5000), Some("By post".into()));
    let rules = Rules { retention_days, hand_over, work_bits: None };
    assert!(it.office.with(|desk, ada, io| desk.set_rules(ada, rules, io)).is_err());
    assert_eq!(it.at_the_desk(), before);
}

#[test]
fn a_lock_waits_until_the_mailbox_has_the_erasure_of_a_tip_that_nobody_opened() {
    let Scene { mut office, backup, .. } = scene();
    let (_, thread) = office.tip("unopened");
    office.erase(thread);
    assert!(office.with(|desk, _, _| desk.is_posting()));
    office.settle();
    assert!(!office.with(|desk, _, _| desk.is_posting()));
    office.restore(&backup);
    assert_eq!(office.list(Folder::All, "unopened").total, 0);
}

#[test]
fn a_colleague_whom_only_the_staff_file_lists_loses_the_key_at_the_next_unlock() {
    let Scene { mut office, .. } = scene();
    let mut disk = office.disk();
    office.with(|desk, ada, io| desk.add_member(ada, Member::holding("Cy", &key(2)), io)).unwrap();
    let staff = files(&mut office.disk()).into_iter().find(|one| one.0 == "staff").unwrap().1;
    disk.write("staff", 0, &staff).and_then(|()| disk.sync("staff")).unwrap();
    office.swap(disk);
    let mut disk = office.disk();
    let mut open =
        |disk: &mut _| on_disk(disk, &mut office.rig, |io| Desk::unlock_with(&key(2), io).err());
    assert!(matches!(open(&mut disk), Some(Error::Login)));
    disk.write("staff", 0, &staff).unwrap();
    assert!(matches!(open(&mut disk), Some(Error::Damaged(_))), "the old key opens the settings");
}

#[test]
fn a_full_disk_erases_what_is_due_in_more_pages_than_its_reserve_could_copy() {
    let Scene { mut office, .. } = scene();
    let sources = [4, 6, 8, 10, 12];
    office.with(|desk, ada, io| {
        for source in sources {
            desk.take(&[tip(source, 0, "due"), tip(source + 1, 0, &"x".repeat(300 << 10))], io)
                .unwrap();
        }
        desk.delete(ada, &sources.map(|source| ThreadKey(Secret([source; 32])).id()), io).unwrap();
    });
    office.rig.run(1);
    let disk = office.rig.world.disk(office.desk);
    let twins = disk.list().unwrap().into_iter().filter(|name| name.starts_with("page-"));
    twins.for_each(|twin| disk.truncate(&twin, 0).unwrap());
    disk.set_capacity(Some(disk.bytes_used()));
    office.pass(GRACE_DAYS + 1);
    assert_eq!(office.list(Folder::Deleted, "").total, 0);
}
