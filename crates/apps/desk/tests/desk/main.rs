//! The whole desk, store and all, against real replicas in a simulated world.

mod access;
mod acts;
mod aim;
mod clocks;
mod crossings;
mod deletion;
mod disks;
mod fetching;
mod flood;
mod generations;
mod keys;
mod line;
mod log;
mod months;
mod office;
mod order;
mod pages;
mod released;
mod replies;
mod retention;
mod site;
mod trial;
mod words;

use lanternwire_desk::*;
use lanternwire_machine::Disk;
use lanternwire_protocol::{NewsroomCard, Params};
use lanternwire_store::MemoryDisk;

use lanternwire_rig::newsroom::{MAILBOX, Rig, files};
use office::{DAY, Office, PASSPHRASE, RECOVERY, office, on_disk};

#[test]
fn a_source_hears_that_a_tip_was_read_only_once_someone_opens_it_and_each_state_is_true() {
    let mut office = office();
    let (mut source, thread) = office.tip("tip");
    assert!(office.rig.letters(0, &mut source).is_empty());
    office.with(|desk, ada, io| desk.read(ada, thread, io)).unwrap();
    office.restart();
    office.rig.run(4);
    assert_eq!(
        office.rig.letters(1, &mut source).iter().map(|letter| letter.read.len()).sum::<usize>(),
        1
    );

    office.with(|desk, ada, io| desk.reply(ada, thread, "reply", io)).unwrap();
    office.restart();
    assert_eq!(office.states(thread), [State::Read, State::Queued]);
    office.rig.run(4);
    assert_eq!(office.states(thread), [State::Read, State::Stored]);
    assert_eq!(office.rig.replies(2, &mut source), ["reply"]);
    let thanks = office.rig.write(&mut source, "thanks");
    assert!(office.rig.store(0, &thanks));
    office.rig.run(2);
    assert_eq!(office.states(thread), [State::Read, State::Seen, State::Unread]);
}

#[test]
fn a_power_cut_at_any_step_leaves_exactly_one_unread_copy() {
    let mut recovered = Vec::new();
    for steps in 1..44 {
        // A new one each time, since earlier pools would add steps of their own.
        let mut office = office();
        office.rig.world.kill(office.desk);
        let thread = office.rig.tip(0, "tip").thread();
        office.rig.world.start(office.desk).unwrap();
        office.rig.world.crash_after(office.desk, steps);
        office.rig.run(5);
        assert!(!office.rig.world.is_up(office.desk));
        office.rig.world.start(office.desk).unwrap();
        office.rig.run(3);
        let states = office.states(thread);
        assert!(matches!(states[..], [State::Unread | State::Recovered]), "at step {steps}");
        recovered.extend((states == [State::Recovered]).then_some(steps));
    }
    // Only those between its note's leaving and its storing.
    let is_one_run = recovered.windows(2).all(|pair| pair[0] + 1 == pair[1]);
    let is_inside = recovered.first() > Some(&1) && !recovered.contains(&43);
    assert!(is_one_run && is_inside && recovered.len() <= 8, "{recovered:?}");
}

#[test]
fn a_full_disk_leaves_tips_at_the_mailbox_and_says_so() {
    let mut office = office();
    office.rig.world.disk(office.desk).set_full(true);
    let (_, thread) = office.tip("tip");
    assert!(
        office.with(|desk, ada, _| desk.report(ada)).unwrap().warnings[0].contains("disk is full")
    );
    assert_eq!(office.states(thread), [State::Unread]);
    office.restart();
    office.rig.world.disk(office.desk).set_full(false);
    office.rig.run(3);
    assert_eq!(office.states(thread), [State::Recovered], "it could be read before");
}

#[test]
fn a_follow_up_shows_first_under_10_000_junk_tips_which_one_action_deletes() {
    let mut office = office();
    let (mut source, thread) = office.tip("first contact");
    office.with(|desk, ada, io| desk.reply(ada, thread, "tell me more", io)).unwrap();
    office.rig.world.kill(office.desk);
    let follow_up = office.rig.write(&mut source, "the follow-up");
    assert!(office.rig.store(0, &follow_up));
    for _ in 0..20 {
        let junk = |_| {
            let mut sender = office.rig.conversation();
            let tip = office.rig.write(&mut sender, "junk");
            office.rig.cells(&tip)
        };
        let flood: Vec<_> = (0..500).flat_map(junk).collect();
        office.rig.ask(1, &flood).unwrap();
    }
    office.rig.world.start(office.desk).unwrap();
    office.rig.run(4);
    let listing = office.list(Folder::Inbox, "");
    assert_eq!((listing.total, listing.threads[0].preview.as_str()), (10_001, "the follow-up"));

    office.tip("came after the listing");
    let deleted = office.with(|desk, ada, io| {
        let sweep = desk.plan_sweep(ada, &Query::default(), listing.as_of)?;
        desk.delete(ada, &desk.unchanged(ada, &sweep)?, io)
    });
    assert_eq!(deleted.unwrap(), 10_000);
    assert_eq!(office.previews(Folder::All, ""), ["the follow-up", "came after the listing"]);
}

#[test]
fn tips_that_skip_the_work_go_to_junk_and_muted_threads_stay_out_of_the_inbox() {
    let mut office = office();
    let lazy = NewsroomCard { work_bits: 0, ..office.rig.keys().card(MAILBOX).unwrap().clone() };
    let (mut sender, rig) = (office.rig.conversation(), &mut office.rig);
    let unworked =
        sender.write(&rig.params.clone(), &lazy, rig.round(), "lazy", &mut rig.rng).unwrap();
    assert!(rig.store(0, &unworked));
    let (mut pest, thread) = office.tip("pest");
    office.change(thread, Change::Mute(true));
    let again = office.rig.write(&mut pest, "pest again");
    assert!(office.rig.store(0, &again));
    office.tip("real");
    assert_eq!(office.previews(Folder::Inbox, ""), ["real"]);
    assert_eq!(office.previews(Folder::Junk, ""), ["lazy"]);
    assert_eq!(office.previews(Folder::Muted, ""), ["pest again"]);
}

#[test]
fn search_needs_every_word_in_any_case_or_script_and_takes_no_pattern() {
    let mut office = office();
    let (_, harbour) = office.tip("The Harbour contract, ÉTÉ");
    office.tip("港口合同 عقد الميناء (a+b)");
    office.change(harbour, Change::Notes("ask the clerk".into()));
    let name = office.list(Folder::All, "contract").threads[0].name.clone();
    for (search, found) in [
        ("été HARBOUR", 1),
        ("clerk contract", 1),
        ("合同", 1),
        ("الميناء", 1),
        ("(a+b", 1),
        (&name, 1),
        (".*", 0),
        ("contract 合同", 0),
    ] {
        assert_eq!(office.list(Folder::All, search).total, found, "{search}");
    }
    assert_eq!(office.with(|desk, ada, _| desk.find(ada, &name.to_uppercase())).unwrap(), harbour);
}

#[test]
fn no_file_holds_text_and_an_erased_thread_leaves_the_disk_and_never_returns() {
    let mut office = office();
    let backup = office.with(|desk, ada, io| desk.backup(ada, io)).unwrap();
    let (_, kept) = office.tip("the kept secret");
    let pages = |office: &mut Office| {
        files(&mut office.disk())
            .into_iter()
            .filter(|(name, _)| name.starts_with("threads"))
            .map(|(_, file)| file.len())
            .sum::<usize>()
    };
    let before = pages(&mut office);
    let (_, doomed) = office.tip(&"the doomed secret".repeat(100));
    office.change(doomed, Change::Notes("a secret note".into()));
    assert!(!office.rig.disk_holds(office.desk, b"secret"));
    assert_eq!(office.with(|desk, ada, io| desk.erase(ada, &[doomed], io)).unwrap(), 1);
    assert_eq!(pages(&mut office), before);
    office.restart();
    office.rig.run(4);

    office.restore(&backup);
    assert_eq!(office.previews(Folder::All, ""), ["the kept secret"]);
    assert_eq!(office.states(kept), [State::Recovered], "it was fetched before");
}

#[test]
fn a_restored_backup_has_its_threads_and_reads_tips_sealed_to_later_keys() {
    let mut office = office();
    let (_, thread) = office.tip("before");
    office.change(thread, Change::Star(true));
    let backup = office.with(|desk, ada, io| desk.backup(ada, io)).unwrap();
    office.with(|desk, ada, io| desk.rotate(ada, io)).unwrap();
    office.rig.run(6);
    office.rig.world.kill(office.desk);
    office.rig.tip(0, "after");
    office.restore(&backup);
    assert_eq!(office.previews(Folder::Starred, ""), ["before"]);
    assert_eq!(office.list(Folder::Unread, "after").total, 1);
    assert_eq!(office.rig.keys().card(MAILBOX).unwrap().serial, 1);

    for bad in [&backup[..backup.len() - 1], &backup[1..], b""] {
        assert!(matches!(Desk::unpack(bad, &mut MemoryDisk::new()), Err(Error::BadBackup)));
    }
}

#[test]
fn retention_spares_holds_and_ignores_the_desks_own_clock() {
    let mut office = office();
    office.with(|desk, ada, io| desk.configure(ada, 3, 8, io)).unwrap();
    office.tip("lapses");
    let (_, held) = office.tip("held");
    office.change(held, Change::Hold(true));
    office.rig.world.skew(office.desk, 400 * DAY.as_millis() as i64);
    office.rig.sleep(3 * DAY, office.desk);
    assert_eq!(office.list(Folder::All, "").total, 2);
    office.rig.sleep(DAY, office.desk);
    assert_eq!(office.previews(Folder::All, ""), ["held"]);
    assert_eq!(office.with(|desk, ada, io| desk.delete(ada, &[held], io)).unwrap(), 0);
}

#[test]
fn a_removed_colleague_opens_nothing_even_with_the_old_staff_file() {
    let mut office = office();
    let (_, thread) = office.tip("tip");
    let his = "a passphrase of his own";
    office.with(|desk, ada, io| desk.add_member(ada, Member::new("Bo", his, false)?, io)).unwrap();
    office.change(thread, Change::Assign(Some("bo".into())));
    let old = office.disk();
    let bo = office.opens(old.clone(), " BO ", "a  passphrase of his own\n").unwrap();
    assert!(matches!(office.opens(old.clone(), "Bo", PASSPHRASE), Err(Error::Login)));
    assert!(matches!(
        office.with(|desk, _, io| desk.remove_member(&bo, "Ada", io)),
        Err(Error::NotAdmin)
    ));
    assert!(matches!(
        office.with(|desk, ada, io| desk.remove_member(ada, "Ada", io)),
        Err(Error::LastAdmin)
    ));

    office.with(|desk, ada, io| desk.remove_member(ada, "Bo", io)).unwrap();
    assert!(matches!(office.with(|desk, _, _| desk.thread(&bo, thread)), Err(Error::Locked)));
    let mut now = office.disk();
    assert!(matches!(office.opens(now.clone(), "Bo", his), Err(Error::Login)));
    let staff = files(&mut old.clone()).into_iter().find(|(name, _)| name == "staff").unwrap().1;
    now.remove("staff").and_then(|()| now.write("staff", 0, &staff)).unwrap();
    assert!(matches!(office.opens(now, "Bo", his), Err(Error::Damaged(_))));
    assert_eq!(office.list(Folder::All, "").threads[0].assignee, None);
}

#[test]
fn a_power_cut_while_the_store_changes_keys_locks_nobody_out() {
    let mut office = office();
    office.tip("tip");
    office
        .with(|desk, ada, io| desk.add_member(ada, Member::new("Bo", PASSPHRASE, false)?, io))
        .unwrap();
    let before = office.disk();
    // Replacing one file is four steps, so this stops before and after each.
    for steps in (0..=20).step_by(4) {
        office.rig.restart_on(office.desk, before.clone());
        office.rig.world.crash_after(office.desk, steps);
        office.with(|desk, ada, io| desk.remove_member(ada, "Bo", io)).ok();
        office.restart();
        office.rig.run(1);
        office.restart();
        assert_eq!(office.previews(Folder::All, ""), ["tip"], "after {steps} steps");
    }
}

#[test]
fn exports_keep_text_exact_or_inert() {
    let mut office = office();
    let text = "=1+1 <b>مرحبا</b> 你好 👩‍👩‍👧 \x1b[2J\u{9b}\u{202e}\nReply by Ada";
    let (_, thread) = office.tip(text);
    let view = [office.with(|desk, ada, _| desk.thread(ada, thread)).unwrap()];
    let [plain, json, csv] =
        [Format::Txt, Format::Json, Format::Csv].map(|format| format.write(&view));
    assert_eq!(
        serde_json::from_str::<serde_json::Value>(&json).unwrap()[0]["messages"][0]["text"],
        text
    );
    assert!(csv.contains(",\"'=1+1 <b>") && plain.contains("\n| Reply by Ada\n"));
    for export in [plain, json, csv] {
        assert!(
            export.contains("<b>مرحبا</b> 你好 👩‍👩‍👧")
                && !export.contains(['\x1b', '\u{9b}', '\u{202e}'])
        );
    }
}

#[test]
fn a_desk_that_cannot_renew_its_keys_warns_before_they_lapse_and_one_that_can_does_not() {
    let mut office = office();
    let warns = |office: &mut Office| {
        let warnings = office.with(|desk, ada, _| desk.report(ada)).unwrap().warnings;
        warnings.iter().any(|warning| warning.contains("keys last until"))
    };
    office.rig.replicas.clone().into_iter().for_each(|one| office.rig.world.kill(one));
    office.rig.sleep(40 * DAY, office.desk);
    assert!(!warns(&mut office));
    office.rig.sleep(7 * DAY, office.desk);
    assert!(warns(&mut office));
    office.rig.replicas.clone().into_iter().for_each(|one| office.rig.world.start(one).unwrap());
    office.rig.run(6);
    assert!(!warns(&mut office));
}

const SAMPLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../vectors/folders/1/desk");

#[test]
fn the_store_of_version_one_still_opens() {
    let mut disk = office::sample("1/desk");
    let (desk, ada) = on_disk(&mut disk, &mut Rig::new(Params::default()), |io| {
        Desk::unlock("Ada", PASSPHRASE, io).unwrap()
    });
    let query =
        Query { folder: Folder::Inbox, search: "harbour".into(), limit: 50, ..Query::default() };
    let found = desk.list(&ada, &query).unwrap().threads;
    let messages = &desk.thread(&ada, found[0].id).unwrap().messages;
    let texts: Vec<&str> = messages.iter().map(|one| &*one.text).collect();
    assert_eq!(texts, ["The harbour contract.", "Thank you."]);
}

#[test]
#[ignore = "writes the sample; run it only to add a new format version's"]
fn write_sample() {
    let mut office = office();
    let (_, thread) = office.tip("The harbour contract.");
    office.with(|desk, ada, io| desk.reply(ada, thread, "Thank you.", io)).unwrap();
    office.rig.run(4);
    std::fs::create_dir_all(SAMPLE).unwrap();
    for (name, bytes) in files(&mut office.disk()) {
        std::fs::write(format!("{SAMPLE}/{name}"), bytes).unwrap();
    }
}
