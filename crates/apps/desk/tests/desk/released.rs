//! A newsroom that version 0.1.0 ran carries on: see `vectors/folders/1/newsroom`.

use std::path::Path;

use lanternwire_crypto::{Rng, Secret};
use lanternwire_founding::{Coalition, Spec};
use lanternwire_machine::Duration;
use lanternwire_message::Conversation;
use lanternwire_node::files::{read_genesis, read_identity};
use lanternwire_protocol::HOPS;
use rand::SeedableRng;

use super::*;
use office::{SAMPLES, office_on, sample};

fn read(file: &str) -> Vec<u8> {
    std::fs::read(format!("{SAMPLES}/newsroom/{file}")).unwrap()
}

const EDITORS: &str = "quiet meadow copper lantern river";

/// They start again ten minutes after they were founded.
fn servers() -> Rig {
    let (folder, mut rng) = (Path::new(SAMPLES).join("newsroom"), Rng::seed_from_u64(1));
    let key = |name: &str| read_identity(&folder.join(format!("keys/{name}.key"))).unwrap();
    let mut coalition =
        Coalition::generate(Spec::named(Params::default(), 1, HOPS, 1), &mut rng).unwrap();
    coalition.network = read_genesis(&folder.join("genesis.bin")).unwrap();
    coalition.authorities[0].authority = key("authority");
    coalition.authorities[0].witness = key("witness");
    coalition.newsrooms[0].root = key("root");
    coalition.newsrooms[0].replicas = ["mailbox-1", "mailbox-2", "mailbox-3"].map(key).into();
    let mut rig = Rig::of(coalition, Duration::from_secs(600), rng);
    rig.restart_on(rig.replicas[0], sample("newsroom/mailbox"));
    rig.run(20);
    rig
}

fn upgraded(desk: MemoryDisk) -> Office {
    let mut office = office_on(servers(), desk, "editor", EDITORS);
    office.rig.run(6);
    office
}

fn source() -> Conversation {
    Conversation::new(&Secret(read("restore-secret").try_into().unwrap()), MAILBOX, 0)
}

fn texts(office: &mut Office) -> Vec<String> {
    let view = office.with(|desk, ada, _| desk.thread(ada, source().thread())).unwrap();
    view.messages.into_iter().map(|one| one.text).collect()
}

#[test]
fn a_desk_opens_the_tips_that_waited_and_its_conversation_goes_on() {
    let (mut office, mut source) = (upgraded(sample("newsroom/desk")), source());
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
        Desk::unpack(&read("desk.backup"), &mut restored).unwrap();
        let first = if desk_was_upgraded { sample("newsroom/desk") } else { restored.clone() };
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
    let mut office = upgraded(sample("newsroom/desk"));
    office.with(|desk, ada, io| desk.backup(ada, io)).unwrap();
    office.with(|desk, ada, io| desk.rotate(ada, io)).unwrap();
    office.rig.run(6);
    office.tip("A new tip.");
    office.restore(&read("desk.backup"));
    assert_eq!((office.list(Folder::Inbox, "").total, office.report().tips_shut), (3, 0));
}

#[test]
fn an_upgraded_desk_publishes_no_card_until_two_replicas_have_its_spares() {
    let mut rig = servers();
    rig.replicas.clone()[1..].iter().for_each(|one| rig.world.disk(*one).set_full(true));
    let mut office = office_on(rig, sample("newsroom/desk"), "editor", EDITORS);
    office.rig.run(6);
    assert!(office.rig.keys().card(MAILBOX).is_none());
    office.rig.world.disk(office.rig.replicas[1]).set_full(false);
    office.rig.run(8);
    assert!(office.rig.keys().card(MAILBOX).is_some());
}
