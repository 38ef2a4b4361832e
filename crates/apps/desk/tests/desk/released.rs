//! A newsroom that an earlier release ran carries on: see `vectors/folders/*/newsroom`.

use std::path::Path;

use lanternwire_crypto::{Rng, Secret};
use lanternwire_founding::{Coalition, Spec};
use lanternwire_machine::Duration;
use lanternwire_message::Conversation;
use lanternwire_message::period_rounds;
use lanternwire_node::files::{read_genesis, read_identity};
use lanternwire_protocol::HOPS;
use lanternwire_rig::{Tips, add_later_desk, replace_keys};
use rand::SeedableRng;

use super::*;
use office::{SAMPLES, office_on, sample};

fn read(format: u8, file: &str) -> Vec<u8> {
    std::fs::read(format!("{SAMPLES}/{format}/newsroom/{file}")).unwrap()
}

const EDITORS: &str = "quiet meadow copper lantern river";

/// They start again ten minutes after they were founded. One replica has its old disk.
fn servers(format: u8) -> Rig {
    let folder = Path::new(SAMPLES).join(format!("{format}/newsroom"));
    let key = |name: &str| read_identity(&folder.join(format!("keys/{name}.key"))).unwrap();
    let (network, mut rng) =
        (read_genesis(&folder.join("genesis.bin")).unwrap(), Rng::seed_from_u64(1));
    let spec = Spec::named(Params::default(), network.genesis().seats.len(), HOPS, 1);
    let mut coalition = Coalition { network, ..Coalition::generate(spec, &mut rng).unwrap() };
    for (number, seat) in (1..).zip(&mut coalition.authorities) {
        let suffix = if format == 1 { String::new() } else { format!("-{number}") };
        [seat.authority, seat.witness] =
            ["authority", "witness"].map(|it| key(&(it.to_owned() + &suffix)));
    }
    // The first one's newsroom joined after the genesis, so the rig must list it.
    if format == 1 {
        coalition.newsrooms[0].root = key("root");
    }
    coalition.newsrooms[0].replicas = ["mailbox-1", "mailbox-2", "mailbox-3"].map(key).into();
    let mut rig = Rig::of(coalition, Duration::from_secs(600), rng);
    rig.restart_on(rig.replicas[0], sample(&format!("{format}/newsroom/mailbox")));
    rig.run(20);
    rig
}

fn upgraded(desk: MemoryDisk) -> Office {
    let mut office = office_on(servers(1), desk, "editor", EDITORS);
    office.rig.run(6);
    office
}

fn source() -> Conversation {
    Conversation::new(&Secret(read(1, "restore-secret").try_into().unwrap()), MAILBOX, 0)
}

fn texts(office: &mut Office) -> Vec<String> {
    let view = office.with(|desk, ada, _| desk.thread(ada, source().thread())).unwrap();
    view.messages.into_iter().map(|one| one.text).collect()
}

#[test]
fn a_desk_opens_the_tips_that_waited_and_its_conversation_goes_on() {
    let (mut office, mut source) = (upgraded(sample("1/newsroom/desk")), source());
    assert_eq!(office.list(Folder::Inbox, "A tip that waits").total, 2);
    assert_eq!(texts(&mut office)[3], "A follow-up that waits.");
    assert_eq!(office.states(source.thread())[1..3], [State::Seen, State::Stored]);
    office.reply(source.thread(), "A new reply.");
    assert_eq!(
        office.rig.replies(1, &mut source),
        ["A reply that was fetched.", "A reply that waits.", "A new reply."]
    );
    let tip = office.rig.write(&mut source, "A new follow-up.");
    assert!(office.rig.store(2, &tip));
    office.restart();
    office.rig.run(6);
    assert!(texts(&mut office).contains(&"A new follow-up.".to_owned()));
    assert_eq!(office.report().tips_shut, 0);
}

#[test]
fn a_backup_opens_old_and_new_tips_whether_or_not_its_desk_was_upgraded_first() {
    for desk_was_upgraded in [false, true] {
        let mut restored = MemoryDisk::new();
        Desk::unpack(&read(1, "desk.backup"), &mut restored).unwrap();
        let first = if desk_was_upgraded { sample("1/newsroom/desk") } else { restored.clone() };
        let mut office = upgraded(first);
        office.with(|desk, ada, io| desk.rotate(ada, io)).unwrap();
        office.rig.run(6);
        office.tip("A new tip.");
        if desk_was_upgraded {
            office.swap(restored);
        }
        assert_eq!(office.list(Folder::Inbox, "").total, 3);
        assert_eq!(texts(&mut office).last().unwrap(), "A follow-up that waits.");
        assert_eq!(office.report().tips_shut, 0);
    }
}

#[test]
fn a_backup_still_opens_new_tips_after_a_newer_backup_and_a_rotation() {
    let mut office = upgraded(sample("1/newsroom/desk"));
    office.with(|desk, ada, io| desk.backup(ada, io)).unwrap();
    office.with(|desk, ada, io| desk.rotate(ada, io)).unwrap();
    office.rig.run(6);
    office.tip("A new tip.");
    office.restore(&read(1, "desk.backup"));
    assert_eq!((office.list(Folder::Inbox, "").total, office.report().tips_shut), (3, 0));
}

#[test]
fn an_upgraded_desk_publishes_no_card_until_two_replicas_have_its_spares() {
    let mut rig = servers(1);
    rig.replicas.clone()[1..].iter().for_each(|one| rig.world.disk(*one).set_full(true));
    let mut office = office_on(rig, sample("1/newsroom/desk"), "editor", EDITORS);
    office.rig.run(6);
    assert!(office.rig.keys().card(MAILBOX).is_none());
    office.rig.world.disk(office.rig.replicas[1]).set_full(false);
    office.rig.run(8);
    assert!(office.rig.keys().card(MAILBOX).is_some());
}

/// A newsroom of a later format than the first, with its desk on this disk.
fn later(format: u8, desk: MemoryDisk) -> (Office, Conversation) {
    let passphrase = String::from_utf8(read(format, "passphrase")).unwrap().leak();
    let mut office = office_on(servers(format), desk, "editor", passphrase);
    office.rig.run(6);
    let secret = Secret(read(format, "restore-secret").try_into().unwrap());
    let source = Conversation::new(&secret, office.rig.mailbox, 0);
    (office, source)
}

/// The second phone's tips, by their first words.
fn others(office: &mut Office) -> Vec<(usize, Vec<State>)> {
    let thread = |words| {
        let found = office.list(Folder::All, words).threads;
        assert_eq!(found.len(), 1, "{words}");
        (office.texts(found[0].id)[0].len(), office.states(found[0].id))
    };
    ["after the backup", "Its text is long"].map(thread).into()
}

#[test]
fn so_do_the_desks_of_later_formats() {
    for format in [2, 3, 4, 6] {
        let (mut office, mut source) = later(format, sample(&format!("{format}/newsroom/desk")));
        assert_eq!(office.list(Folder::All, "").total, 4, "format {format}");
        assert_eq!(others(&mut office), [(38, vec![State::Unread]), (2718, vec![State::Unread])]);
        assert!(office.texts(source.thread()).contains(&"A follow-up that waits.".to_owned()));
        let waiting = "A reply that waits.".to_owned() + &" It is long.".repeat(100);
        office.reply(source.thread(), "A new reply.");
        assert_eq!(
            office.rig.replies(1, &mut source),
            ["A reply that was fetched.", &waiting, "A new reply."]
        );
        office.follow_up(&mut source, "A new follow-up.");
        assert_eq!(office.texts(source.thread()).len(), 6);
    }
}

#[test]
fn their_backups_open_old_and_new_tips_and_know_which_were_shown() {
    for format in [2, 3, 4, 6] {
        let mut restored = MemoryDisk::new();
        Desk::unpack(&read(format, "desk.backup"), &mut restored).unwrap();
        let (mut office, mut source) = later(format, restored);
        office.take_over();
        assert_eq!(office.rig.replies(0, &mut source).len(), 2);
        assert_eq!(
            others(&mut office),
            [(38, vec![State::Recovered]), (2718, vec![State::Unread])]
        );
        assert_eq!(office.texts(source.thread()).last().unwrap(), "A follow-up that waits.");
        office.tip("A new tip.");
        assert_eq!((office.list(Folder::All, "").total, office.report().tips_shut), (5, 0));
    }
}

fn holds_the_root_key(office: &mut Office) -> bool {
    office.warns("hold the newsroom's root key")
}

#[test]
fn an_upgraded_desk_says_how_to_take_its_root_key_out_and_loses_nothing_by_that() {
    for format in [1, 2, 3, 4, 6] {
        let desk = sample(&format!("{format}/newsroom/desk"));
        let (mut office, mut source) =
            if format == 1 { (upgraded(desk), source()) } else { later(format, desk) };
        let (thread, thief) = (source.thread(), office.disk());
        office.rig.coalition.newsrooms[0].root = office.with(|desk, _, _| desk.identity().clone());
        let names = |office: &mut Office| {
            Vec::from_iter(office.list(Folder::All, "").threads.into_iter().map(|row| row.name))
        };
        let (before, texts) = (names(&mut office), office.texts(thread));
        office.rig.world.kill(office.desk);
        office.rig.tip(0, "quince");
        office.rig.world.start(office.desk).unwrap();
        office.rig.run(8);
        assert!(holds_the_root_key(&mut office) && office.succeed(RECOVERY), "format {format}");
        office.restart();
        office.rig.run(8);
        assert!(!holds_the_root_key(&mut office));
        assert_eq!((office.texts(thread), office.list(Folder::Unread, "quince").total), (texts, 1));
        assert_eq!(office.rig.replies(1, &mut source).len(), 2, "format {format}");

        // A name that the root key gave still joins a deleted thread to its source's next.
        office.delete(thread);
        office.follow_up(&mut source, "A new follow-up.");
        let deleted = office.list(Folder::Deleted, "").threads[0].id;
        office.undelete(deleted);
        let after = names(&mut office);
        assert!(after.len() == before.len() + 1 && before.iter().all(|name| after.contains(name)));
        office.swap(thief);
        assert_eq!(office.report().read_only, Some(ReadOnly::ShutOut));
    }
}

#[test]
fn replies_and_receipts_that_only_the_mailbox_has_come_through_an_upgrade_from_any_format() {
    for format in 1..=4 {
        let mut desk = sample(&format!("{format}/newsroom/desk"));
        let files = desk.list().unwrap();
        let lost = Vec::from_iter(files.iter().filter(|name| name.ends_with("-00000000")));
        assert!(!lost.is_empty(), "{files:?}");
        lost.into_iter().for_each(|name| desk.write(name, 20, &[0x5a; 64]).unwrap());
        let (mut office, mut source) =
            if format == 1 { (upgraded(desk), source()) } else { later(format, desk) };
        assert!(!office.texts(source.thread()).concat().contains("A reply that"));
        let letters = office.rig.letters(0, &mut source);
        assert_eq!(letters.iter().filter(|one| one.reply.is_some()).count(), 2, "format {format}");
        assert!(letters.iter().any(|one| !one.read.is_empty()), "format {format}");
    }
}

#[test]
fn a_former_desks_replies_come_through_the_upgrade_once_their_source_has_reached_the_new_desk() {
    let mut rig = servers(1);
    let (root, shown) = (rig.root(), Tips::default());
    let desk = add_later_desk(
        &mut rig.world,
        &rig.coalition.network,
        (rig.mailbox, rig.roster.newsrooms[0].clone()),
        &root,
        &shown,
    );
    rig.run(4);
    rig.world.with(desk, |desk, io| replace_keys(&mut desk.0, &root, io));
    rig.run(12);
    let mut source = source();
    rig.announce(&source);
    rig.run(2 * period_rounds(&rig.params));
    assert_eq!(rig.replies(0, &mut source).len(), 2);
}

#[test]
fn a_desk_and_a_backup_of_format_5_open_whole_and_take_a_change() {
    let mut restored = MemoryDisk::new();
    Desk::unpack(&std::fs::read(format!("{SAMPLES}/5/desk.backup")).unwrap(), &mut restored)
        .unwrap();
    for mut disk in [sample("5/desk"), restored] {
        let (desk, me) = on_disk(&mut disk, &mut Rig::new(Params::default()), |io| {
            let (mut desk, me) = Desk::unlock("editor", EDITORS, io).unwrap();
            let held = Query { folder: Folder::Held, limit: 1, ..Query::default() };
            let id = desk.list(&me, &held).unwrap().threads[0].id;
            desk.change(&me, &[id], Change::Star(true), io).unwrap();
            Desk::unlock("editor", EDITORS, io).unwrap()
        });
        let all = Query { folder: Folder::All, search: "tip".into(), limit: 9, ..Query::default() };
        let Listing { threads, deleted, .. } = desk.list(&me, &all).unwrap();
        let ([open], [deleted]) = (&threads[..], &deleted[..]) else { panic!("not one of each") };
        let view = desk.thread(&me, open.id).unwrap();
        assert!(open.starred && open.replied && view.notes == "A note.");
        let states = Vec::from_iter(view.messages.iter().map(|one| one.state));
        assert_eq!(states, [State::Read, State::Stored, State::Queued]);
        assert_eq!(deleted.preview, "A deleted tip.");
        let acts = Vec::from_iter(desk.log(&me).unwrap().into_iter().map(|one| one.act));
        assert_eq!(acts, [Act::BackedUp, Act::Erased, Act::Deleted]);
        let report = desk.report(&me).unwrap();
        assert!(report.hand_over == "By post." && !report.members[1].may.export);
    }
}

/// Otherwise a long one, which a phone fetches last, would stand last.
#[test]
fn a_reply_that_waited_across_an_upgrade_names_the_one_before_it() {
    for format in 1..=4 {
        let desk = sample(&format!("{format}/newsroom/desk"));
        let (mut office, source) =
            if format == 1 { (upgraded(desk), source()) } else { later(format, desk) };
        let letters = office.rig.letters(0, &mut source.clone());
        let replies = Vec::from_iter(letters.into_iter().filter_map(|one| one.reply));
        assert_ne!(replies[1].earlier, Default::default(), "format {format}");
    }
}
