//! Who can read new tips: the desk and its backups, and no copy or second desk.

use super::*;
use office::new_desk;

pub fn rotate(office: &mut Office) {
    office.with(|desk, ada, io| desk.rotate(ada, io)).unwrap();
    office.rig.run(6);
}

pub fn card(office: &Office) -> NewsroomCard {
    office.rig.keys().card(MAILBOX).unwrap().clone()
}

pub fn alarm(office: &mut Office) -> bool {
    let Report { line, warnings, .. } = office.report();
    assert_eq!(line == Line::Displaced, warnings.concat().contains("Another desk"));
    let missing = office.with(|desk, _, _| desk.missing_tips()).unwrap_or_default();
    assert_eq!(line == Line::Displaced, missing.contains("lacks the key"));
    line == Line::Displaced
}

#[test]
fn a_copy_of_the_folder_opens_no_tip_that_is_sealed_to_a_later_key() {
    let mut office = office();
    let saved = office.backup();
    let first = office.disk();
    office.restore(&saved);
    let restored = office.disk();
    rotate(&mut office);
    office.tip("later");
    for stolen in [first, restored] {
        office.swap(stolen);
        assert_eq!((office.list(Folder::All, "").total, alarm(&mut office)), (0, true));
    }
}

#[test]
fn an_old_backup_reads_new_tips_long_after_its_desk_is_lost_unless_it_is_cut_off() {
    let mut office = office();
    let old = office.backup();
    for _ in 0..3 {
        office.backup();
        rotate(&mut office);
    }
    office.rig.world.kill(office.desk);
    office.rig.sleep(40 * DAY, office.desk);
    for replica in office.rig.replicas.clone() {
        office.rig.wipe(replica);
        office.rig.run(8);
    }
    office.rig.tip(0, "new");
    office.restore(&old);
    assert_eq!(office.previews(Folder::Unread, ""), ["new"]);

    office.with(|desk, ada, io| desk.cut_off_backups(ada, io)).unwrap();
    office.rig.run(6);
    office.tip("after the theft");
    office.restore(&old);
    assert_eq!(office.list(Folder::All, "theft").total, 0);
}

#[test]
fn no_key_is_published_before_it_is_on_the_desks_disk() {
    let mut office = office();
    let before = card(&office);
    office.with(|desk, ada, io| desk.rotate(ada, io)).unwrap();
    office.rig.world.disk(office.desk).set_full(true);
    office.rig.run(6);
    assert_eq!(card(&office), before);
    office.rig.world.disk(office.desk).set_full(false);
    office.rig.run(6);
    assert_ne!(card(&office).reading_key, before.reading_key);
}

#[test]
fn a_second_desk_gets_tips_only_by_taking_over_and_the_first_then_says_so() {
    let mut office = office();
    let (before, (second, other)) = (card(&office), new_desk(&mut office.rig));
    office.rig.world.kill(office.desk);
    office.rig.tip(0, "for the first");
    let first = (office.swap(second), std::mem::replace(&mut office.ada, other));
    assert_eq!((card(&office), alarm(&mut office)), (before, true));
    assert!(office.with(|desk, _, _| desk.is_idle()));
    assert!(matches!(office.with(|desk, ada, io| desk.rotate(ada, io)), Err(Error::NeedsRoot)));

    office.succeed(RECOVERY);
    office.tip("for the second");
    office.tip("also for the second");
    office.restart();
    office.rig.run(4);
    assert_eq!((office.list(Folder::All, "").total, alarm(&mut office)), (3, false));

    let (taken, _) = (card(&office), office.swap(first.0));
    office.ada = first.1;
    assert_eq!((card(&office), alarm(&mut office)), (taken, true));
    assert_eq!(office.list(Folder::All, "").total, 0);
    office.succeed(RECOVERY);
    let waited = office.list(Folder::All, "first").threads[0].id;
    assert_eq!(office.states(waited), [State::Recovered]);
    office.tip("back");
    assert_eq!((office.list(Folder::All, "back").total, alarm(&mut office)), (1, false));
}

#[test]
fn a_desk_that_its_own_backup_has_displaced_withdraws_a_reply_once_it_has_taken_over_again() {
    let mut office = office();
    let (mut source, thread) = office.tip("tip");
    office.reply(thread, "erased");
    let (backup, old) = (office.backup(), office.disk());
    office.restore(&backup);
    rotate(&mut office);
    office.reply(thread, "the other desk's");
    office.swap(old);
    assert!(alarm(&mut office));
    office.erase(thread);
    office.settle();
    assert_eq!(office.rig.replies(0, &mut source.clone()), ["erased", "the other desk's"]);
    office.succeed(RECOVERY);
    office.settle();
    assert_eq!(office.rig.replies(0, &mut source), ["the other desk's"]);
}

#[test]
fn a_tip_is_judged_by_the_work_of_the_card_that_it_was_written_to() {
    let mut office = office();
    let mut honest = office.rig.conversation();
    let early = office.rig.write(&mut honest, "honest");
    office.with(|desk, ada, io| desk.configure(ada, 90, 20, io)).unwrap();
    office.rig.run(6);
    office.restart();
    let (cheap, rig) = (NewsroomCard { work_bits: 8, ..card(&office) }, &mut office.rig);
    let (mut cheat, params) = (rig.conversation(), rig.params);
    let late = cheat.write(&params, &cheap, rig.round(), "cheat", &mut rig.rng).unwrap();
    assert!(rig.store(0, &early) && rig.store(0, &late));
    rig.run(4);
    assert_eq!(office.previews(Folder::Inbox, ""), ["honest"]);
    assert_eq!(office.previews(Folder::Junk, ""), ["cheat"]);
}

/// Rotates and takes a tip, and says whether a desk made from the backup then opens it.
pub fn opens_a_later_tip(office: &mut Office, saved: &[u8]) -> bool {
    rotate(office);
    let text = format!("later{}", office.rig.round().0);
    office.tip(&text);
    office.restore(saved);
    office.list(Folder::All, &text).total == 1
}

#[test]
fn a_backup_is_refused_unless_the_desk_can_remember_to_leave_keys_for_it() {
    let mut office = office();
    office.rig.world.disk(office.desk).set_full(true);
    assert!(office.with(|desk, ada, io| desk.backup(ada, io)).is_err());
    office.rig.world.disk(office.desk).set_full(false);
    let saved = office.backup();
    office.restart();
    assert!(opens_a_later_tip(&mut office, &saved));
}

#[test]
fn a_backup_that_is_never_written_takes_no_place_among_the_backups() {
    let mut office = office();
    let unwritten = office.with(|desk, ada, io| desk.pack(ada, io)).unwrap().0;
    office.rig.run(4);
    office.restart();
    office.rig.run(4);
    assert!(!opens_a_later_tip(&mut office, &unwritten));
}

#[test]
fn every_backup_opens_later_tips_whichever_was_restored_before_it() {
    let mut office = office();
    let mut saved = vec![office.backup(), office.backup(), office.backup()];
    office.rig.run(4);
    office.restore(&saved[0]);
    saved.push(office.backup());
    for next in [2, 0, 3, 1] {
        assert!(opens_a_later_tip(&mut office, &saved[next]), "backup {next}");
    }
}

/// Makes a change that one replica alone can store, and then loses the desk and that replica's disk.
fn lose_with_one_replica(office: &mut Office, change: fn(&mut Office)) {
    let replicas = office.rig.replicas.clone();
    office.rig.run(4);
    replicas[1..].iter().for_each(|one| office.rig.world.disk(*one).set_full(true));
    change(office);
    office.rig.world.kill(office.desk);
    replicas.iter().for_each(|one| office.rig.world.kill(*one));
    office.rig.wipe(replicas[0]);
    for one in &replicas[1..] {
        office.rig.world.disk(*one).set_full(false);
        office.rig.world.start(*one).unwrap();
    }
    office.rig.run(6);
}

#[test]
fn a_backup_opens_later_tips_though_the_only_replica_that_stored_a_rotation_loses_its_disk() {
    let mut office = office();
    let saved = office.backup();
    lose_with_one_replica(&mut office, rotate);
    office.tip("later");
    office.restore(&saved);
    assert_eq!((office.list(Folder::All, "later").total, alarm(&mut office)), (1, false));
}

fn take_over(office: &mut Office) {
    office.succeed(RECOVERY);
}

/// A backup, and the login of its desk.
type Saved = (Vec<u8>, Login);

/// A second desk that has had the newsroom and lost it again, so that its backup's own key is of no
/// use. Returns that backup, and one of the first desk.
fn displaced(office: &mut Office) -> [Saved; 2] {
    let (disk, mut login) = new_desk(&mut office.rig);
    let first = (office.backup(), office.ada.clone());
    let mut other = disk;
    let mut change_desks = |office: &mut Office| {
        other = office.swap(other.clone());
        std::mem::swap(&mut office.ada, &mut login);
    };
    change_desks(office);
    take_over(office);
    let second = (office.backup(), office.ada.clone());
    change_desks(office);
    take_over(office);
    change_desks(office);
    [second, first]
}

/// How many of the backups open a tip that is written now, with no offline key.
fn openers(office: &mut Office, backups: &[Saved]) -> usize {
    office.tip("later");
    let opens = |(saved, login): &&Saved| {
        office.restore(saved);
        office.ada = login.clone();
        office.list(Folder::All, "later").total == 1
    };
    backups.iter().filter(opens).count()
}

/// Once it has taken over with the offline keys.
fn each_opens_a_later_tip(office: &mut Office, backups: &[Saved]) {
    office.tip("later");
    for (saved, login) in backups {
        office.restore(saved);
        office.ada = login.clone();
        assert!(office.succeed(RECOVERY));
        assert_eq!(office.list(Folder::All, "later").total, 1);
    }
}

#[test]
fn every_backup_opens_later_tips_though_the_only_replica_that_stored_a_take_over_loses_its_disk() {
    let mut office = office();
    let backups = displaced(&mut office);
    lose_with_one_replica(&mut office, take_over);
    each_opens_a_later_tip(&mut office, &backups);
}

#[test]
fn every_backup_opens_later_tips_though_a_take_over_stops_between_its_spares_and_its_card() {
    let mut office = office();
    let (backups, replicas) = (displaced(&mut office), office.rig.replicas.clone());
    replicas[1..].iter().for_each(|one| office.rig.world.disk(*one).set_full(true));
    take_over(&mut office);
    office.rig.world.kill(office.desk);
    replicas.iter().for_each(|one| office.rig.world.disk(*one).set_full(false));
    office.rig.run(6);
    each_opens_a_later_tip(&mut office, &backups);
}

#[test]
fn a_desk_restored_after_its_take_over_leaves_no_key_for_the_other_desks_backups() {
    let mut office = office();
    let [_, others] = displaced(&mut office);
    take_over(&mut office);
    let own = office.backup();
    office.restore(&own);
    rotate(&mut office);
    assert_eq!(openers(&mut office, &[others]), 0);
}

#[test]
fn no_backup_is_pushed_out_by_newer_ones() {
    let mut office = office();
    let first = office.backup();
    (0..70).for_each(|_| drop(office.backup()));
    assert!(opens_a_later_tip(&mut office, &first));
}

#[test]
fn a_desk_leaves_its_keys_again_at_a_mailbox_that_has_lost_them() {
    let mut office = office();
    let saved = office.backup();
    rotate(&mut office);
    rotate(&mut office);
    office.rig.world.kill(office.desk);
    let replicas = office.rig.replicas.clone();
    replicas.iter().for_each(|replica| office.rig.world.kill(*replica));
    replicas.iter().for_each(|replica| office.rig.wipe(*replica));
    office.rig.run(6);
    office.rig.world.start(office.desk).unwrap();
    office.rig.run(8);
    office.tip("later");
    office.restore(&saved);
    assert_eq!(office.previews(Folder::All, ""), ["later"]);
}

#[test]
fn a_cut_off_that_is_asked_for_while_the_mailbox_is_away_happens_when_it_is_back() {
    for is_restored in [false, true] {
        let mut office = office();
        let (stolen, own) = (office.backup(), office.backup());
        rotate(&mut office);
        let away = office.rig.replicas[..2].to_vec();
        away.iter().for_each(|replica| office.rig.world.kill(*replica));
        office.rig.world.kill(office.rig.replicas[2]);
        if is_restored {
            office.restore(&own);
        }
        office.with(|desk, ada, io| desk.cut_off_backups(ada, io)).unwrap();
        office.restart();
        away.iter().for_each(|replica| office.rig.world.start(*replica).unwrap());
        office.rig.run(12);
        office.tip("after the theft");
        assert_eq!(office.list(Folder::All, "theft").total, 1);
        office.restore(&stolen);
        assert_eq!(office.list(Folder::All, "theft").total, 0, "restored: {is_restored}");
        assert!(office.report().warnings.concat().contains("cut off"));
    }
}

#[test]
fn a_rotation_outlives_a_crash_at_any_step() {
    for steps in (1..40).step_by(3) {
        let mut office = office();
        let before = card(&office).reading_key;
        office.with(|desk, ada, io| desk.rotate(ada, io)).unwrap();
        office.rig.world.crash_after(office.desk, steps);
        office.rig.run(3);
        office.restart();
        office.rig.run(6);
        assert!(card(&office).reading_key != before, "after {steps} steps");
    }
}

#[test]
fn trying_a_backup_when_the_key_is_due_leaves_the_real_desk_its_tips() {
    let mut office = office();
    let (saved, before) = (office.backup(), card(&office));
    office.rig.run(4);
    office.rig.world.kill(office.desk);
    let real = office.disk();
    office.pass(31);
    office.restore(&saved);
    office.rig.run(6);
    assert!(office.with(|desk, _, _| desk.is_idle()) && office.warns("came from a backup"));
    assert_eq!(card(&office), before);
    office.swap(real);
    office.tip("later");
    assert_eq!((office.list(Folder::All, "later").total, alarm(&mut office)), (1, false));
}

#[test]
fn a_restored_desk_renews_its_key_once_someone_has_replied_from_it() {
    let mut office = office();
    let (saved, before) = (office.backup(), card(&office));
    office.restore(&saved);
    let (_, thread) = office.tip("tip");
    office.reply(thread, "reply");
    office.pass(31);
    assert_eq!(card(&office).serial, before.serial + 1);
}

#[test]
fn a_desk_that_was_locked_until_its_key_was_due_to_be_erased_renews_it() {
    let mut office = office();
    office.stay_away(105);
    office.tip("later");
    assert_eq!((office.list(Folder::All, "later").total, alarm(&mut office)), (1, false));
}

#[test]
fn a_folder_that_is_put_back_serves_a_newer_backup_and_says_so_until_a_cut_off() {
    for is_cut_off in [false, true] {
        let mut office = office();
        let (copy, saved) = (office.disk(), office.backup());
        office.rig.run(4);
        assert!(!office.warns("no record of"));
        office.swap(copy);
        office.take_over();
        if is_cut_off {
            office.with(|desk, ada, io| desk.cut_off_backups(ada, io)).unwrap();
            office.restart();
            office.rig.run(8);
        }
        assert_eq!(office.warns("no record of"), !is_cut_off);
        assert_eq!(opens_a_later_tip(&mut office, &saved), !is_cut_off);
    }
}

#[test]
fn a_backup_that_was_made_on_a_full_disk_opens_later_tips_with_the_offline_keys() {
    let mut office = office();
    office.rig.world.disk(office.desk).set_full(true);
    let (saved, key) = office.with(|desk, ada, io| desk.pack(ada, io)).unwrap();
    assert!(office.with(|desk, ada, io| desk.record_backup(ada, key, io)).is_err());
    office.rig.run(4);
    office.restart();
    office.rig.world.disk(office.desk).set_full(false);
    office.rig.run(4);
    assert!(!opens_a_later_tip(&mut office, &saved) && alarm(&mut office));
    assert!(office.succeed(RECOVERY));
    assert_eq!(office.list(Folder::All, "later").total, 1);
}

/// Whether a backup that a thief makes from a copy of the folder opens a tip after the next rotation.
fn a_thiefs_backup_opens_a_later_tip(days_after_the_theft: u32) -> bool {
    let mut office = office();
    let copy = office.disk();
    (0..days_after_the_theft).for_each(|_| office.pass(1));
    let real = office.swap(copy);
    let stolen = office.backup();
    office.rig.run(4);
    office.swap(real);
    // It has had to displace the desk, or it has written nothing.
    if office.warns("someone has a copy of the desk") {
        office.succeed(RECOVERY);
    }
    opens_a_later_tip(&mut office, &stolen)
}

#[test]
fn a_thief_can_add_no_backup_once_the_desk_has_been_used_on_a_later_day() {
    assert!(!a_thiefs_backup_opens_a_later_tip(2));
}

#[test]
fn a_thiefs_backup_opens_no_later_tip_though_the_desk_has_been_closed_since() {
    assert!(!a_thiefs_backup_opens_a_later_tip(0), "the thief reads it");
}

/// So no rule about backups can shut that thief out. It takes a new generation.
#[test]
fn a_thief_needs_no_backup_to_read_later_tips_and_a_cut_off_does_not_stop_one() {
    for is_cut_off in [false, true] {
        let mut office = office();
        let copy = office.disk();
        if is_cut_off {
            office.pass(2);
            office.with(|desk, ada, io| desk.cut_off_backups(ada, io)).unwrap();
            office.rig.run(8);
        }
        let real = office.swap(copy);
        office.take_over();
        rotate(&mut office);
        office.tip("later");
        assert_eq!(office.previews(Folder::All, ""), ["later"]);
        office.swap(real);
        assert!(alarm(&mut office));
    }
}

#[test]
fn a_restored_desk_warns_of_a_thiefs_backup_until_a_cut_off_and_never_of_its_own() {
    for is_robbed in [false, true] {
        let mut office = office();
        let [_, latest] = [(); 2].map(|()| office.backup());
        let stolen = is_robbed.then(|| office.backup());
        office.rig.run(4);
        office.restore(&latest);
        rotate(&mut office);
        office.restart();
        assert_eq!(office.warns("someone has a copy of the desk"), is_robbed);
        office.with(|desk, ada, io| desk.cut_off_backups(ada, io)).unwrap();
        office.rig.run(8);
        assert!(!office.warns("someone has a copy of the desk"));
        assert!(stolen.is_none_or(|stolen| !opens_a_later_tip(&mut office, &stolen)));
    }
}

#[test]
fn a_thief_who_adds_a_backup_while_the_desk_is_open_is_noticed_and_shut_out() {
    let mut office = office();
    let (copy, real, id) = (office.disk(), office.desk, office.rig.desk_id());
    office.rig.world.pause(real, office.rig.params.rounds(12));
    let mut office = crate::office::office_on(office.rig, copy, "ada", PASSPHRASE);
    let stolen = office.backup();
    office.rig.run(4);
    office.rig.world.kill(std::mem::replace(&mut office.desk, real));
    office.rig.world.set_id(real, id);
    office.rig.run(12);
    assert!(office.warns("Another copy of this desk"));
    office.restart();
    office.rig.run(6);
    assert_eq!(office.report().line, Line::LeftBehind);
    office.succeed(RECOVERY);
    assert!(!opens_a_later_tip(&mut office, &stolen));
}

#[test]
fn trying_a_backup_of_version_1_that_is_a_key_behind_raises_no_alarm() {
    use lanternwire_crypto::Digest;
    let mut rig = Rig::new(Params::default());
    let next = Digest::of("lanternwire/1/next-reading-key", &[&[1; 32]]).0;
    let ada = Member::new("Ada", PASSPHRASE, true).unwrap();
    let [mut backup, desk] = [[1; 32], next].map(|key| {
        let stored = borsh::to_vec(&(rig.root().seed(), vec![(0u32, key, 0u64)])).unwrap();
        let (network, keys) = (rig.coalition.network.clone(), borsh::from_slice(&stored).unwrap());
        let setup = Setup { network, directory: None, keys, work_bits: 8 };
        let (mut disk, ada) = (MemoryDisk::new(), ada.clone());
        on_disk(&mut disk, &mut rig, |io| Desk::create(setup, ada, io)).unwrap();
        disk
    });
    backup.write("from-backup", 0, &[]).and_then(|()| backup.sync("from-backup")).unwrap();
    let mut office = crate::office::office_on(rig, desk, "ada", PASSPHRASE);
    office.tip("tip");
    let real = office.swap(backup);
    assert_eq!(office.previews(Folder::All, ""), ["tip"]);
    assert!(office.with(|desk, _, _| desk.is_idle()));
    office.swap(real);
    assert!(!office.warns("someone has a copy"));
}

#[test]
fn a_folder_that_is_put_back_serves_a_backup_that_was_made_days_after_its_copy() {
    let mut office = office();
    let copy = office.disk();
    (0..3).for_each(|_| office.pass(1));
    let saved = office.backup();
    office.rig.run(4);
    office.swap(copy);
    office.take_over();
    assert!(opens_a_later_tip(&mut office, &saved));
}

#[test]
fn a_desk_replaces_its_card_once_if_two_replicas_have_lost_their_disks_and_not_for_one_or_a_restart()
 {
    for wiped in 0..=3 {
        let mut office = office();
        office.rig.run(10);
        let (before, replicas) =
            (office.report().reading_key.unwrap(), office.rig.replicas.clone());
        office.rig.world.kill(office.desk);
        replicas[..wiped].iter().for_each(|replica| office.rig.wipe(*replica));
        office.rig.switch_off(DAY / 24, office.desk);
        office.rig.world.start(office.desk).unwrap();
        for _ in 0..2 {
            office.rig.run(20);
            assert_eq!(
                office.report().reading_key,
                Some(before + u32::from(wiped >= 2)),
                "{wiped}"
            );
            office.rig.switch_off(DAY / 24, office.desk);
        }
    }
}

/// Two replicas start on empty disks.
fn lose_disks(office: &mut Office) {
    office.rig.run(4);
    office.rig.replicas.clone()[..2].iter().for_each(|replica| office.rig.wipe(*replica));
    office.rig.run(20);
}

#[test]
fn disks_that_are_lost_again_and_again_get_ever_rarer_cards_and_the_last_loss_has_its_own() {
    let mut office = office();
    let before = card(&office).serial;
    for _ in 0..16 {
        lose_disks(&mut office);
        office.restart();
    }
    // They took 384 rounds, and the ninth card comes over 500 after the first.
    assert_eq!(card(&office).serial, before + 8);
    for _ in 0..2 {
        office.pass(6);
        office.rig.run(10);
        assert_eq!(card(&office).serial, before + 9);
    }
}

#[test]
fn a_tried_backup_says_that_tips_may_be_lost_and_leaves_it_to_the_real_desk_to_call_for_them() {
    let mut office = office();
    let saved = office.backup();
    office.rig.run(6);
    let (before, real) = (card(&office), office.disk());
    office.restore(&saved);
    lose_disks(&mut office);
    assert_eq!(card(&office), before);
    assert!(office.with(|desk, _, _| desk.missing_tips()).unwrap().contains("has lost"));
    office.swap(real);
    assert_eq!(card(&office), NewsroomCard { serial: before.serial + 1, ..before });
    assert!(!alarm(&mut office));
    assert!(!office.warns("backup that") && !office.warns("Another copy"));
    assert!(opens_a_later_tip(&mut office, &saved));
}

#[test]
fn a_desk_whose_root_key_has_been_replaced_says_so_and_blames_no_connection() {
    let mut office = office();
    office.rig.replace_root();
    let roster = office.rig.roster.clone();
    office.with(|desk, _, io| desk.follow(&roster, io)).unwrap();
    for _ in 0..2 {
        office.rig.run(10);
        assert_eq!(office.report().line, Line::Displaced);
        assert!(
            office.warns("has replaced the newsroom's root key") && !office.warns("connection")
        );
        office.restart();
    }
}

#[test]
#[should_panic(expected = "it has taken a stranger's listing")]
fn a_desk_knows_its_newsroom_under_the_number_that_it_gets_after_a_roll_back() {
    let mut office = office();
    let mut directory = (*office.rig.roster).clone();
    (directory.epoch, directory.starts) = (directory.epoch + 1, office.rig.round());
    directory.params.rules = lanternwire_protocol::Rules::CURRENT;
    directory.add_newsroom(directory.newsrooms[0].clone());
    let stranger = &mut directory.newsrooms[0];
    stranger.name = "The Gazette".into();
    stranger.root = lanternwire_crypto::Identity::generate(&mut office.rig.rng).id();
    stranger.replicas.iter_mut().for_each(|replica| {
        replica.id = lanternwire_crypto::Identity::generate(&mut office.rig.rng).id();
    });
    office.rig.publish(directory);
    let roster = office.rig.roster.clone();
    office.with(|desk, _, io| desk.follow(&roster, io)).unwrap();
    let is_misled = office.warns("has replaced the newsroom's root key");
    assert!(!is_misled, "it has taken a stranger's listing");
}

#[test]
fn nor_does_it_take_a_reply_or_a_change_of_key_that_can_never_go() {
    let mut office = office();
    let (_, thread) = office.tip("tip");
    office.rig.replace_root();
    let roster = office.rig.roster.clone();
    office.with(|desk, _, io| desk.follow(&roster, io)).unwrap();
    let tries = office.with(|desk, ada, io| {
        let reply = desk.reply(ada, thread, "reply", io).map(drop);
        [reply, desk.rotate(ada, io), desk.cut_off_backups(ada, io), desk.take_over(ada, io)]
    });
    assert!(
        tries.iter().all(|one| one.as_ref().is_err_and(|why| why.to_string().contains("root")))
    );
    assert_eq!(office.texts(thread), ["tip"]);
}

#[test]
fn a_closed_newsrooms_desk_takes_replies_until_its_end_and_none_once_its_mailbox_is_gone() {
    let mut office = office();
    let (_, thread) = office.tip("tip");
    let (mut directory, now) = ((*office.rig.roster).clone(), office.rig.round());
    (directory.epoch, directory.starts) = (directory.epoch + 1, now);
    directory.params.rules = lanternwire_protocol::Rules::CURRENT;
    let (mailbox, name) = (MAILBOX, directory.newsrooms[0].name.clone());
    directory.closures.push(lanternwire_protocol::Closure { mailbox, name, ends: now + 30 });
    office.rig.publish(directory);
    let roster = office.rig.roster.clone();
    office.with(|desk, _, io| desk.follow(&roster, io)).unwrap();
    office.reply(thread, "farewell");
    assert!(office.warns("can fetch replies until"));
    office.rig.replicas.clone().into_iter().for_each(|one| office.rig.world.kill(one));
    office.restart();
    office.rig.run(40);
    let late = office.with(|desk, ada, io| desk.reply(ada, thread, "too late", io));
    assert!(matches!(late, Err(Error::Closed)) && office.warns("can send no reply"));
}

#[test]
fn a_desk_does_not_go_back_to_an_older_directory() {
    let mut office = office();
    let older = office.rig.roster.clone();
    office.rig.replace_root();
    for roster in [office.rig.roster.clone(), older] {
        office.with(|desk, _, io| desk.follow(&roster, io)).unwrap();
        office.rig.run(2);
        assert!(office.with(|desk, _, _| desk.is_succeeded()));
        office.restart();
    }
}

#[test]
fn nor_does_one_that_has_only_seen_its_listing_confirmed() {
    let mut office = office();
    let first = (*office.rig.roster).clone();
    office.rig.replace_root();
    let older = office.rig.roster.clone();
    office.rig.publish(lanternwire_protocol::Directory { epoch: older.epoch + 1, ..first });
    for roster in [office.rig.roster.clone(), older] {
        office.with(|desk, _, io| desk.follow(&roster, io)).unwrap();
        office.rig.run(2);
        assert!(!office.with(|desk, _, _| desk.is_succeeded()));
        office.restart();
    }
}

#[test]
fn a_listing_that_retired_keys_have_forged_gives_way_to_the_true_one_and_is_not_taken_again() {
    use lanternwire_protocol::{Certified, Directory, Epoch, Seat, Signed};
    let mut office = office();
    let (keys, network) =
        (office.rig.coalition.authorities[0].clone(), office.rig.coalition.network.clone());
    let certify = |directory: Directory, key: &lanternwire_crypto::Identity| {
        Certified { signatures: vec![(0, key.sign(&directory.digest()))], directory }
            .verify(&network)
            .unwrap()
    };
    let (mut real, new_key) =
        ((*office.rig.roster).clone(), lanternwire_crypto::Identity::generate(&mut office.rig.rng));
    let mut forged = Directory { epoch: Epoch(1_000_000), ..real.clone() };
    forged.newsrooms[0].root = lanternwire_crypto::Identity::generate(&mut office.rig.rng).id();
    let seat = Seat { serial: 1, authority: new_key.id(), ..real.seats[0].body.clone() };
    real.seats[0] = Signed::new(seat, &keys.root);
    let (real, forged) = (certify(real, &new_key), certify(forged, &keys.authority));
    for (roster, is_misled) in [(&forged, true), (&real, false), (&forged, false)] {
        office.with(|desk, _, io| desk.follow(roster, io)).unwrap();
        office.rig.run(2);
        office.restart();
        assert_eq!(office.with(|desk, _, _| desk.is_succeeded()), is_misled);
    }
    let asked = office.with(|desk, _, _| desk.network().known());
    assert_eq!(asked.seats, real.seats, "it looks for the witnesses where it last saw them");
}

#[test]
fn a_desk_that_sees_only_the_directory_in_which_a_witness_moves_remembers_where_to() {
    use lanternwire_protocol::{Certified, Directory, Seat, Signed};
    let mut office = office();
    let (keys, mut old) =
        (office.rig.coalition.authorities[0].clone(), (*office.rig.roster).clone());
    old.params.rules = lanternwire_protocol::Rules::CURRENT;
    let witness_address = old.seats[0].body.witness_address.clone();
    let witness_address = lanternwire_protocol::Endpoint { public_port: 7000, ..witness_address };
    let seat =
        Signed::new(Seat { serial: 1, witness_address, ..old.seats[0].body.clone() }, &keys.root);
    let before = Directory { epoch: old.epoch + 1, ..old.clone() };
    let (outgoing, seats) = (Some(old.seats[0].clone()), vec![seat]);
    for directory in
        [before, Directory { epoch: old.epoch + 2, outgoing, seats: seats.clone(), ..old }]
    {
        let signatures = vec![(0, keys.authority.sign(&directory.digest()))];
        let roster = Certified { signatures, directory }.verify(&office.rig.coalition.network);
        office.with(|desk, _, io| desk.follow(&roster.unwrap(), io)).unwrap();
    }
    office.rig.run(1);
    office.restart();
    assert_eq!(office.with(|desk, _, _| desk.network().known()).seats, seats);
}

#[test]
fn a_desk_follows_a_network_that_has_lost_a_change_which_cannot_win_it_back() {
    use lanternwire_protocol::{Certified, Directory, Seat, Signed};
    let mut office = office();
    let (keys, old) = (office.rig.coalition.authorities[0].clone(), (*office.rig.roster).clone());
    let mut lost = Directory { epoch: old.epoch + 9, starts: old.starts + 1, ..old.clone() };
    lost.seats[0] = Signed::new(Seat { serial: 1, ..old.seats[0].body.clone() }, &keys.root);
    lost.newsrooms[0].root = lanternwire_crypto::Identity::generate(&mut office.rig.rng).id();
    let live = Directory { epoch: old.epoch + 1, starts: old.starts + 2, ..old };
    let [lost, live] = [lost, live].map(|directory| {
        let signatures = vec![(0, keys.authority.sign(&directory.digest()))];
        Certified { signatures, directory }.verify(&office.rig.coalition.network).unwrap()
    });
    for (roster, follows_the_lost) in [(&lost, true), (&live, false), (&lost, false)] {
        office.with(|desk, _, io| desk.follow(roster, io)).unwrap();
        office.rig.run(2);
        office.restart();
        assert_eq!(office.with(|desk, _, _| desk.is_succeeded()), follows_the_lost);
    }
}

#[test]
fn a_copy_of_the_folder_opens_later_tips_though_a_card_has_followed_for_words_or_for_a_loss() {
    let causes: [fn(&mut Office); 3] = [
        |office| office.with(|desk, ada, io| desk.set_hand_over(ada, "By post", io)).unwrap(),
        lose_disks,
        |office| {
            office.rig.wipe(office.rig.replicas[0]);
            office.rig.run(8);
            office.rig.world.pause(office.rig.replicas[1], office.rig.params.rounds(8));
        },
    ];
    for (case, cause) in causes.into_iter().enumerate() {
        let mut office = office();
        office.rig.run(4);
        let (copy, saved, before) = (office.disk(), office.backup(), card(&office));
        cause(&mut office);
        office.rig.run(12);
        assert!(card(&office).serial > before.serial, "case {case}");
        office.rig.world.kill(office.desk);
        office.rig.tip(0, "later");
        office.swap(copy);
        assert_eq!(office.previews(Folder::All, ""), ["later"], "case {case}");
        office.take_over();
        assert!(!alarm(&mut office) && opens_a_later_tip(&mut office, &saved), "case {case}");
    }
}

#[test]
fn new_words_after_a_loss_get_one_card_and_a_restored_desk_keeps_them() {
    let mut office = office();
    let saved = office.backup();
    lose_disks(&mut office);
    let before = card(&office).serial;
    office.with(|desk, ada, io| desk.set_hand_over(ada, "By post", io)).unwrap();
    office.rig.run(12);
    assert_eq!(card(&office).serial, before + 1);
    office.restore(&saved);
    rotate(&mut office);
    assert_eq!(card(&office).words.hand_over, "By post");
}
