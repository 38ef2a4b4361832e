//! The vaults of earlier releases. Those in `vectors/vaults` were made by each release's own program,
//! on its demo: a tip that was answered, two that were stored, and one that was still leaving.

use lanternwire_client::State;
use lanternwire_crypto::{Secret, hpke};
use lanternwire_message::{SealedTip, ThreadKey, Tip};
use lanternwire_protocol::{Round, SignedGenesis};
use lanternwire_store::MemoryDisk;

use super::*;
use crate::Message;
use crate::phrase::normalised;

const SAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../vectors/vaults");

fn states(phone: &Handset) -> Vec<(String, Progress)> {
    let all = phone.threads().unwrap().into_iter().flat_map(|thread| thread.messages);
    all.map(|one| (one.text.chars().take(10).collect(), one.state)).collect()
}

/// The sample phone of a release, unlocked and with no network.
fn sample(release: u8) -> (World, Handle<Handset>, impl Fn(&mut Handset, &mut Io)) {
    let read = |file| std::fs::read(format!("{SAMPLES}/{release}/{file}")).unwrap();
    let network = codec::decode::<SignedGenesis>(&read("genesis.bin")).unwrap().verify().unwrap();
    let (mut world, _) = found(Spec::named(params(), 1, 5, 1), 1);
    let phone = world.add(Place::default(), move |io| Handset::open(network.clone(), io));
    world.kill(phone);
    *world.disk(phone) = MemoryDisk::default();
    world.disk(phone).write("vault", 0, &read("vault")).unwrap();
    world.start(phone).unwrap();
    let words = normalised(&String::from_utf8(read("passphrase")).unwrap());
    let unlock = move |phone: &mut Handset, io: &mut Io| {
        phone.unlock(Key::derive(&words, phone.salt()), io).unwrap();
    };
    world.with(phone, &unlock).unwrap();
    (world, phone, unlock)
}

#[test]
fn every_releases_vault_opens_whole_and_again_once_it_has_been_rewritten() {
    for release in 1..=6 {
        let (mut world, phone, unlock) = sample(release);
        let mut expected = vec![
            ("Answered", Progress::Read),
            ("Thank you.", Progress::Received),
            ("Stored", Progress::Stored),
            ("Leaving Le", Progress::Accepted),
        ];
        // The first release could not clear a text.
        expected.extend((release == 1).then_some(("Cleared", Progress::Stored)));
        let expected = Vec::from_iter(expected.into_iter().map(|(text, it)| (text.into(), it)));
        assert_eq!(states(world.get(phone).unwrap()), expected, "release {release}");
        world.with(phone, Handset::save).unwrap().unwrap();
        world.crash(phone);
        world.start(phone).unwrap();
        world.with(phone, unlock).unwrap();
        assert_eq!(states(world.get(phone).unwrap()), expected, "release {release}");
        assert_eq!(world.get(phone).unwrap().threads().unwrap().len(), 2);
    }
}

/// Its reply may have waited since a desk of 0.4.0 erased the thread, and with it the key.
#[test]
fn a_conversation_that_has_had_no_letter_under_the_fifth_release_sends_the_desk_its_key() {
    for (version, has_letter, hidden_tip) in
        [(5, false, Some(State::Stored)), (5, true, None), (6, false, None)]
    {
        let mut rig = Rig::new(params());
        rig.deliver("tip");
        has_letter.then(|| rig.answer(0, "reply"));
        rig.look();
        rig.world.kill(rig.desk);
        rig.stop_with_a_vault_of(version);
        rig.start();
        rig.look();
        assert_eq!(rig.phone().phones.mail_of(ME).state(ThreadId(0), u32::MAX), hidden_tip);
        assert!(rig.thread(0).looked && !rig.thread(0).awaits_desk);
    }
}

/// A desk of 0.4.0 may have left a reply that the new desk can post only once it has the key again.
#[test]
fn no_look_of_an_older_conversation_is_complete_before_the_desk_has_its_key() {
    for rounds_locked in [0, 20] {
        let mut rig = Rig::new(Params { keep_rounds: 60 * ERA, ..params() });
        rig.inherit(NEWSROOM, "old", false);
        rig.world.kill(rig.desk);
        rig.world.start(rig.phone).unwrap();
        rig.run(rounds_locked);
        rig.unlock();
        rig.run(60);
        assert!(!rig.thread(0).looked && rig.thread(0).awaits_desk, "{rounds_locked}");
        rig.world.start(rig.desk).unwrap();
        rig.run(100);
        rig.look();
        assert!(rig.thread(0).looked && !rig.thread(0).awaits_desk, "{rounds_locked}");
    }
}

#[test]
fn a_trace_does_not_deny_that_an_earlier_releases_tip_was_accepted() {
    let (mut world, phone, _) = sample(4);
    let why = world.with(phone, |phone, _| phone.trace(ThreadId(0))).unwrap().unwrap_err();
    assert!(why.to_string().contains("holds no packet"), "{why}");
}

/// The sample's contents move to a phone whose newsroom has the same number, and another root key.
/// A receipt counts only if it names the id that the old vault had.
#[test]
fn their_unread_tips_are_sealed_again_under_their_old_ids() {
    for release in 1..=4 {
        let (mut world, phone, _) = sample(release);
        let take = |phone: &mut Handset, _: &mut Io| {
            (phone.phones.mail_of(ME).clone(), phone.unlocked.take().unwrap().papers)
        };
        let (mail, papers) = world.with(phone, take).unwrap();
        let mut rig = Rig::with_newsroom(params(), papers.history[&ThreadId(0)].seed.mailbox);
        rig.with(|phone, io| {
            (*phone.phones.mail(ME), phone.unlocked.as_mut().unwrap().papers) = (mail, papers);
            phone.phones.resume(ME, io);
        });
        let unread = if release == 1 { 3 } else { 2 };
        rig.until(120, "they arrive", |rig| rig.tips().len() == unread);
        assert!(rig.tips().contains(&"Leaving ".repeat(1000)));
        for tip in rig.shown.borrow().clone() {
            rig.world.with(rig.desk, |desk, _| desk.0.mark_read(&tip.thread, tip.id));
        }
        rig.run(4);
        rig.with(|phone, _| phone.check_now());
        let read =
            |rig: &Rig| states(rig.phone()).iter().filter(|it| it.1 == Progress::Read).count();
        rig.until(60, "their receipts count", |rig| read(rig) == 1 + unread);
        rig.lock();
        (0..unread).for_each(|tip| rig.answer(tip, "New"));
        rig.unlock();
        rig.with(|phone, _| phone.check_now());
        let new = |rig: &Rig| states(rig.phone()).iter().filter(|it| it.0 == "New").count();
        rig.until(60, "and so do replies", |rig| new(rig) == unread);
        // Only the old desk's key opens what is left of the cleared one.
        assert_eq!(rig.thread(1).messages[0].has_miscarried(), release > 1);
    }
}

impl Rig {
    /// Version 5 of the contents is that of 0.5.0, which had no bindings or choices.
    pub(super) fn stop_with_a_vault_of(&mut self, version: u8) {
        self.with(|phone, io| {
            phone.save(io).unwrap();
            let mut plain = codec::bare(&phone.contents().unwrap());
            plain[b"LWVC".len()] = version;
            // The two empty lists of recipients.
            plain.truncate(plain.len() - 8);
            if version == 5 {
                let choices = &phone.unlocked.as_ref().unwrap().papers.choices;
                let later = codec::bare(&(phone.phones.mail_of(ME).bindings(), choices));
                plain.truncate(plain.len() - later.len());
            }
            let vault = Vault::seal(&Key::quick(phone.salt()), &plain, io.rng).unwrap();
            match version {
                5 => lanternwire_store::snapshot::save(io.disk, "vault", 3, &vault).unwrap(),
                _ => vault.write(io.disk, io.rng).unwrap(),
            }
        });
        self.world.kill(self.phone);
    }

    /// Stops the phone, and gives it a vault as 0.3.0 wrote it, with one tip that is stored and unread.
    pub(super) fn inherit(&mut self, mailbox: MailboxId, text: &str, is_cleared: bool) {
        let send_by = Round(self.params.keep_rounds.div_ceil(6) * 4);
        self.stop();
        self.world.start(self.phone).unwrap();
        self.with(|phone, io| {
            let (seed, card) =
                (draw_seed(mailbox, io), phone.likely_card(mailbox).unwrap().unwrap());
            let mut conversation = seed.conversation();
            conversation.work(&card, u64::MAX);
            conversation.begin(Default::default(), 0, io.rng);
            let (thread, text) = (ThreadKey(Secret([1; 32])), text.to_owned());
            let (nonce, written, number, seen, stamp, former) = Default::default();
            let shown = Message::new(if is_cleared { "" } else { &text }, Progress::Stored);
            let plain = codec::bare(&Tip::<lanternwire_message::Body> {
                thread,
                nonce,
                written,
                number,
                seen,
                text: text.into(),
                stamp,
                former,
                rank: 0,
                waited: 0,
            });
            let info =
                [&b"lanternwire/1/tip"[..], &card.network.0, &mailbox.0.to_le_bytes()].concat();
            let bytes = hpke::seal_hybrid(&card.reading_key, &info, &plain, io.rng);
            let tip = SealedTip { id: lanternwire_message::MessageId::of(&bytes), send_by, bytes };
            let kept = vec![(0u32, (tip, State::Stored, 0u32, true, Round(0)))];
            let released = tests::as_released(&conversation);
            let thread = (mailbox, Some(released), 1u32, kept, [0u8; 11]);
            let history = vec![(ThreadId(0), (seed, vec![shown], false))];
            let plain = codec::bare(&(vec![(ThreadId(0), thread)], 1u32, history));
            let vault = Vault::seal(&Key::quick(phone.salt()), &plain, io.rng).unwrap();
            vault.write(io.disk, io.rng).unwrap();
        });
        self.world.kill(self.phone);
    }
}

#[test]
fn a_tip_that_an_earlier_release_cleared_goes_again_as_it_was_sealed_and_is_shown_once() {
    let mut rig = Rig::new(Params { keep_rounds: 60 * ERA, ..params() });
    rig.inherit(NEWSROOM, "cleared", true);
    rig.start();
    rig.until(60, "it arrives", |rig| rig.tips() == ["cleared"]);
    rig.rotate();
    rig.run(40);
    assert!(rig.tips().len() == 1 && rig.thread(0).messages.is_empty());
}

#[test]
fn such_a_tip_is_in_doubt_after_a_take_over_and_one_that_has_its_text_reaches_the_new_desk() {
    for is_cleared in [true, false] {
        let mut rig = Rig::new(params());
        rig.inherit(NEWSROOM, "stranded", is_cleared);
        rig.world.kill(rig.desk);
        rig.take_over();
        rig.run(20);
        rig.start();
        rig.run(60);
        let tip = rig.thread(0).messages.remove(0);
        if is_cleared {
            assert!(tip.state == Progress::InDoubt && tip.hindrance.unwrap().starts_with(STRANDED));
        } else {
            assert_eq!((tip.state, rig.tips()), (Progress::Stored, vec!["stranded".into()]));
        }
    }
}

/// The desk that showed it may have forgotten its id by then.
#[test]
fn an_earlier_releases_tip_goes_again_at_any_age_until_it_has_expired() {
    for (eras, state) in [(5, Progress::Stored), (8, Progress::Expired)] {
        let mut rig = Rig::new(Params { epoch_rounds: 50, ..params() });
        rig.inherit(NEWSROOM, "old", false);
        rig.run(eras * ERA);
        rig.start();
        rig.run(60);
        assert_eq!((rig.state(), rig.tips().len()), (state, usize::from(eras == 5)));
    }
}

/// Releases before 0.5.0 had none of the files by which a phone confirms a tip on a full disk.
fn before_an_upgrade() -> (Rig, MemoryDisk) {
    let mut rig = Rig::new(Params { keep_rounds: 60 * ERA, ..params() });
    rig.inherit(NEWSROOM, "old", false);
    let disk = rig.world.disk(rig.phone);
    ["spare", "recent", "outbox", "diary"].iter().for_each(|file| disk.remove(file).unwrap());
    let old = disk.clone();
    (rig, old)
}

#[test]
#[should_panic(expected = "nothing can be sent")]
fn a_phone_sends_though_it_is_upgraded_on_a_full_disk() {
    let (mut rig, old) = before_an_upgrade();
    rig.world.disk(rig.phone).set_capacity(Some(old.bytes_used()));
    rig.start();
    rig.run(4);
    let place = crate::drafts::Place::Thread(1);
    rig.with(|phone, io| phone.write(ThreadId(0), place, "new".into(), io)).unwrap();
    rig.until(60, "it arrives", |rig| rig.tips().contains(&"new".into()));
}

#[test]
fn an_upgrade_with_little_room_loses_nothing_and_sends_once_its_files_fit() {
    let (mut rig, old) = before_an_upgrade();
    for kib in [0, 300, 600, 900, 1200, 1400, 1700, 2000] {
        *rig.world.disk(rig.phone) = old.clone();
        rig.world.disk(rig.phone).set_capacity(Some(old.bytes_used() + (kib << 10)));
        rig.start();
        let text = format!("with {kib} KiB");
        let write = |phone: &mut Handset, io: &mut Io| {
            phone.write(ThreadId(0), crate::drafts::Place::Thread(1), text.as_str().into(), io)
        };
        rig.run(4);
        let is_taken = rig.with(write).is_ok();
        assert!(is_taken || kib < 1400, "{text}");
        if !is_taken {
            rig.world.kill(rig.phone);
            rig.start();
            rig.world.disk(rig.phone).set_capacity(Some(old.bytes_used() + (1400 << 10)));
            rig.run(10);
            rig.with(write).unwrap();
        }
        rig.until(60, "it arrives", |rig| rig.tips().contains(&text));
        rig.world.kill(rig.phone);
        rig.start();
        assert_eq!(rig.thread(0).messages.len(), 2);
        rig.world.kill(rig.phone);
    }
}
