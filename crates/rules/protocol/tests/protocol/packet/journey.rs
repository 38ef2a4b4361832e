//! Honest packets, and what a sender learns when one is damaged.

use lanternwire_protocol::packet::*;
use lanternwire_protocol::{HOPS, Hop, codec};

use super::fixture::{FAILED, Fixture, MAILBOX, rng};

#[test]
fn packets_joining_on_any_link_arrive_and_are_answered() {
    let net = Fixture::new();
    let routes: Vec<_> = (0..=HOPS).map(|first| (net.route(first), &b"a\0tip"[..])).collect();
    for sent in build_all(&net.params, &routes, &mut rng()) {
        let mut packet = sent.packet(sent.first);
        for link in sent.first..=HOPS {
            assert_eq!(packet.len(), packet_len(&net.params, link));
            assert_eq!(packet, sent.packet(link));
            assert_eq!(packet_digest(link, &packet), sent.digest(link));
            packet = net.peel(link, &packet).unwrap().packet.into();
        }
        assert_eq!(packet, [&b"a\0tip"[..], &[0; 1213]].concat());
        assert_eq!(mailbox_of(&sent.digest(HOPS)), MAILBOX);

        let answer = net.answer(&sent, sent.first, &[7; 505]);
        assert_eq!(answer.len(), answer_len(&net.params, sent.first));
        assert_eq!(sent.open(&answer, FAILED), Ok(vec![7; 505]));
    }
}

#[test]
fn a_relay_can_make_a_packet_again_from_what_it_peeled_to() {
    let net = Fixture::new();
    let (packet, mut both) = (net.build(b"tip").packet(0), Vec::new());
    (0..2).for_each(|_| net.peel(0, &packet).unwrap().rewrap(&mut both));
    assert_eq!(both, packet.repeat(2));
}

#[test]
fn a_sender_rebuilds_its_packet_after_sending_it_or_restarting() {
    let net = Fixture::new();
    let mut sent = net.build(&[9; 1000]);
    let packet = sent.take_packet();
    let restored: Sent = codec::decode(&codec::encode(&sent)).unwrap();
    assert_eq!(sent.take_packet(), packet);
    assert_eq!(restored.packet(0), packet);
    assert_eq!(restored.open(&net.answer(&sent, 0, b"ok"), FAILED), Ok(b"ok".to_vec()));
    assert!(size_of::<Sent>() <= 650);
}

#[test]
fn a_damaged_answer_names_its_link_and_the_complaint_opens_both_ends() {
    let net = Fixture::new();
    let sent = net.build(b"");
    for link in 1..=HOPS {
        let blank = vec![0; answer_len(&net.params, link)];
        let seal = |answer: Vec<u8>, hop| {
            net.peel(hop, &sent.packet(hop)).unwrap().key.pass(&answer, FAILED)
        };
        let answer = (0..link).rev().fold(blank.clone(), seal);
        assert_eq!(sent.open(&answer, FAILED), Err(Damage { layer: link }));

        let hop = Hop::new(link - 1).unwrap();
        let complaint = sent.complaint(hop, &answer, FAILED);
        let peeled = peel_revealed(&net.layer(hop), &complaint.secrets[0], &complaint.packet);
        let peeled = peeled.unwrap();
        assert_eq!(peeled.key.pass(&blank, FAILED), complaint.answer);
        assert_eq!(complaint.secrets.len(), if hop == Hop::EXIT { 1 } else { 2 });
        if let Some(next) = hop.next() {
            let onward = peel_revealed(&net.layer(next), &complaint.secrets[1], &peeled.packet);
            assert_eq!(onward.unwrap().packet, sent.packet(link + 1));
        }
    }
    assert_eq!(sent.open(&[], &[]), Err(Damage { layer: 0 }));
    let unanswered = sent.complaint(Hop::ENTRY, &[], &[]);
    assert_eq!((unanswered.answer.len(), unanswered.secrets.len()), (0, 1));
}

#[test]
fn another_list_of_failures_damages_an_answer_at_the_one_honest_hop_whatever_it_holds() {
    let net = Fixture::new();
    let sent = net.build(b"");
    let key = |link| net.peel(link, &sent.packet(link)).unwrap().key;
    let (whole, blank) = (key(HOPS).seal(&[7; 505]), vec![0; answer_len(&net.params, HOPS)]);
    let lists = [(&[MAILBOX][..], &[][..]), (&[], &[MAILBOX]), (FAILED, &[MAILBOX])];
    for honest in 0..HOPS {
        for (real, shown) in lists {
            let pass = |answer: Vec<u8>, hop| {
                key(hop).pass(&answer, if hop == honest { real } else { shown })
            };
            for inner in [&whole, &blank] {
                let answer = (0..HOPS).rev().fold(inner.clone(), pass);
                assert_eq!(sent.open(&answer, shown), Err(Damage { layer: honest }));
            }
        }
    }
}

#[test]
fn a_seal_of_format_2_opens_with_any_list() {
    let net = Fixture::new();
    let key = net.peel(0, &net.build(b"").packet(0)).unwrap().key;
    assert_eq!(key.open(&key.seal(b"ok"), FAILED), Some(b"ok".to_vec()));
}

#[test]
fn a_packet_that_an_earlier_release_stored_is_read_and_is_known_not_to_be_this_releases() {
    let stored = include_bytes!("../../../../../../vectors/sent-1.bin");
    assert!(!codec::decode::<Sent>(stored).unwrap().can_be_rebuilt());
    assert!(Fixture::new().build(b"").can_be_rebuilt());
}
