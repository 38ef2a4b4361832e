//! Telling one desk from the next.

use lanternwire_crypto::{Digest, Secret};
use lanternwire_message::{Answer, Conversation, Letter, LetterName, Periods, Table, ThreadKey};
use lanternwire_protocol::{Params, codec};

use super::*;

#[test]
fn a_new_root_key_is_another_desk_though_its_cards_count_from_the_start() {
    let desk = |root, take_overs: u32| Addressee {
        key: None,
        root: Some([root; 8]),
        generation: 0,
        serial: take_overs * lanternwire_message::TAKE_OVER,
    };
    assert!(desk(2, 0).has_replaced(desk(1, 0)) && desk(2, 0).has_replaced(desk(1, 1)));
    assert!(!desk(1, 1).has_replaced(desk(1, 1)) && !desk(1, 0).has_replaced(Addressee::default()));
}

fn opened() -> (Mail, ThreadId, ThreadKey) {
    let (mut mail, secret) = (Mail::default(), Secret([1; 32]));
    let parts: [&[u8]; 3] = [&secret.0, &[0; 2], &[0; 4]];
    let id = mail.open(Conversation::new(&secret, MailboxId(0), 0));
    (mail, id, ThreadKey(Secret(Digest::of("lanternwire/1/thread-key", &parts).0)))
}

/// Whether the phone takes the one letter that this root key's desk has filed under `key`.
fn takes_letter(mail: &mut Mail, id: ThreadId, root: u8, key: &ThreadKey) -> bool {
    let (params, rng) = (Params::default(), &mut rand::SeedableRng::seed_from_u64(1));
    // The newer desk's table need not be the newer.
    let (thread, now, built) =
        (mail.threads.get_mut(&id).unwrap(), Round(9), Round(9) - root.into());
    thread.meet((Addressee { root: Some([root; 8]), ..Addressee::default() }, None), Era(0), now);
    let letters = [Letter { reply: None, read: vec![[root; 4]] }];
    let slips = Letter::file(&letters, &LetterName::default().chain(&letters));
    let table = Table::build(&params, built, &[(key.reply_key(0), slips)], 0, rng);
    let conversation = &mut thread.conversation;
    conversation.reader.look(Side::Present, now);
    let read =
        conversation.read(conversation.reader.wants()[0], (&params, now), Periods::Last).unwrap();
    conversation.take(&read, &Answer::Found(table.look_up(read.tag)), (&params, now));
    conversation.letters(None, false, &mut { usize::MAX }) == letters
}

#[test]
fn a_phone_reads_a_new_roots_first_letter_though_it_was_stored_meanwhile() {
    let (mut mail, id, key) = opened();
    let taken = [1, 1, 2].map(|root| {
        mail = borsh::from_slice(&codec::bare(&mail)).unwrap();
        takes_letter(&mut mail, id, root, &key)
    });
    assert_eq!(taken, [true, false, true]);
}

#[test]
fn the_wait_for_a_desk_starts_over_only_if_its_card_has_the_announcement_go_again() {
    let card = |serial, key| Addressee { root: Some([1; 8]), generation: 0, serial, key };
    let starts_over = |sealed_to, desk| {
        let (mut mail, id, _) = opened();
        let thread = mail.threads.get_mut(&id).unwrap();
        thread.announce(&mut rand::SeedableRng::seed_from_u64(1));
        thread.unread.get_mut(&ANNOUNCEMENT).unwrap().addressee = sealed_to;
        thread.arrived = Some(Round(9));
        thread.note_sealings(desk);
        thread.arrived.is_none()
    };
    let (ours, other) = (Some([1; 4]), Some([2; 4]));
    assert!(!starts_over(card(5, None), card(5, ours)), "an earlier release stored no key");
    assert!(!starts_over(card(5, ours), card(5, ours)));
    assert!(!starts_over(card(5, ours), card(4, other)));
    assert!(starts_over(card(5, None), card(6, other)));
    assert!(starts_over(card(5, ours), card(5, other)));
}
