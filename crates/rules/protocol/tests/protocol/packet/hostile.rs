//! Whatever a sender or a tamperer makes, the judge peels nothing that an honest relay doesn't.

use lanternwire_crypto::hpke::{Kem, KeySchedule, x25519_secret};
use lanternwire_crypto::{Ephemeral, MixKey, Secret};
use lanternwire_protocol::packet::*;
use lanternwire_protocol::{BatchId, Digest, HOPS, Hop, MailboxId, codec};

use super::fixture::{Fixture, MAILBOX, MAILBOXES, rng};

/// A layer from a sender who picks the ephemeral value and the shared secret freely.
pub fn forge(layer: &Layer, ephemeral: MixKey, shared: &Secret, inner: &[u8]) -> Vec<u8> {
    let context = codec::bare(&(layer.batch, layer.hop, layer.mailboxes));
    let schedule = KeySchedule::new(Kem::X25519, &[&b"lanternwire/1/layer"[..], &context].concat());
    let mut sealed = vec![0; inner.len() + 16];
    let kem_secret = x25519_secret(shared, &ephemeral, &layer.mix_key);
    schedule.context(&kem_secret).seal_into(&[], inner, &mut sealed);
    [&ephemeral.0[..], &sealed].concat()
}

#[test]
fn judge_and_relay_peel_an_honest_packet_alike() {
    let net = Fixture::new();
    let sent = net.build(b"a tip");
    for hop in Hop::all() {
        let packet = sent.packet(hop.index());
        let peeled = net.peel(hop.index(), &packet);
        assert!(peeled.is_some());
        assert_eq!(peel_revealed(&net.layer(hop), &sent.secret(hop), &packet), peeled);
        let other = sent.secret(hop.next().unwrap_or(Hop::ENTRY));
        assert_eq!(peel_revealed(&net.layer(hop), &other, &packet), None);
    }
}

#[test]
fn a_packet_tagged_or_cut_anywhere_dies_at_the_next_hop() {
    let net = Fixture::new();
    let sent = net.build(b"a tip");
    for link in [0, HOPS - 1, HOPS] {
        let packet = sent.packet(link);
        for at in 0..packet.len() {
            let mut tagged = packet.clone();
            tagged[at] ^= 0x80;
            for bad in [&tagged[..], &packet[..at]] {
                assert_eq!(net.peel(link, bad), None, "byte {at} on link {link}");
                if let Some(hop) = Hop::new(link) {
                    assert_eq!(peel_revealed(&net.layer(hop), &sent.secret(hop), bad), None);
                }
            }
        }
    }
}

#[test]
fn a_packet_opens_in_one_context_only() {
    let net = Fixture::new();
    let sent = net.build(b"");
    let (batch, layer) = (net.batch, net.layer(Hop::ENTRY));
    let batches = [
        BatchId { network: Digest::default(), ..batch },
        BatchId { epoch: batch.epoch + 1, ..batch },
        BatchId { directory: Digest::default(), ..batch },
        BatchId { cascade: batch.cascade + 1, ..batch },
        BatchId { round: batch.round + 1, ..batch },
        BatchId { part: 1, ..batch },
    ];
    let others = [Layer { hop: Hop::new(1).unwrap(), ..layer }, Layer { mailboxes: 1, ..layer }];
    for layer in batches.map(|batch| Layer { batch, ..layer }).iter().chain(&others) {
        assert_eq!(peel_all(layer, &net.secrets[0], &[&sent.packet(0)]), [None]);
        assert_eq!(peel_revealed(layer, &sent.secret(Hop::ENTRY), &sent.packet(0)), None);
    }
    let mut packet = sent.packet(HOPS);
    for batch in &batches {
        assert_eq!(open_all(batch, MAILBOX, &net.mailbox, &[&packet]), [None]);
    }
    packet[..2].fill(0);
    assert_eq!(open_all(&batch, MailboxId(0), &net.mailbox, &[&packet]), [None]);
}

#[test]
fn the_exit_leaves_out_a_packet_for_an_unknown_mailbox() {
    let net = Fixture::new();
    for (mailbox, known) in [(0, true), (MAILBOXES - 1, true), (MAILBOXES, false), (!0, false)] {
        let route = Route { mailbox: MailboxId(mailbox), ..net.route(0) };
        let sent = build(&net.params, &route, b"", &mut rng());
        let (packet, secret) = (sent.packet(HOPS - 1), sent.secret(Hop::EXIT));
        assert_eq!(net.peel(HOPS - 1, &packet).is_some(), known);
        assert_eq!(peel_revealed(&net.layer(Hop::EXIT), &secret, &packet).is_some(), known);
    }
}

/// The attack: seal under the secret that the judge will compute, behind a point for which the
/// relay computes another.
#[test]
fn no_choice_of_point_makes_the_judge_peel_what_the_relay_cannot() {
    let net = Fixture::new();
    let (layer, secret) = (net.layer(Hop::ENTRY), LayerSecret(Secret([5; 32])));
    let offer = Ephemeral::new(&secret.0, &layer.mix_key);
    let mut top_bit = offer.public;
    top_bit.0[31] |= 0x80;
    let small = |u: u8| MixKey(std::array::from_fn(|i| if i == 0 { u } else { 0 }));
    // 0 and 1 have low order, 2 is on the twist, and the last is p + 18.
    for point in [offer.public, top_bit, small(0), small(1), small(2), small(9), MixKey([!0; 32])] {
        for shared in [&offer.shared, &Secret::default(), &net.secrets[0].agree(&point)] {
            let packet = forge(&layer, point, shared, b"inner");
            let (relay, judge) = (net.peel(0, &packet), peel_revealed(&layer, &secret, &packet));
            assert_eq!(judge.is_some(), point == offer.public && *shared == offer.shared);
            assert!(judge.is_none() || judge == relay);
            assert!(relay.is_none() || !point.has_low_order());
        }
    }
}

#[test]
fn bad_packets_in_a_batch_cost_the_good_ones_nothing() {
    let net = Fixture::new();
    let all = build_all(&net.params, &[(net.route(0), &[][..]); 100], &mut rng());
    let bad = [vec![], vec![0; 2378], vec![0xff; 2378]];
    let packets: Vec<Vec<u8>> = all
        .iter()
        .zip(bad.iter().cycle())
        .flat_map(|(sent, bad)| [sent.packet(0), bad.clone()])
        .collect();
    let packets: Vec<&[u8]> = packets.iter().map(Vec::as_slice).collect();
    let peeled = peel_all(&net.layer(Hop::ENTRY), &net.secrets[0], &packets);
    let peeled: Vec<_> = peeled.into_iter().map(|one| one.map(|one| one.packet.to_vec())).collect();
    assert!(peeled.into_iter().eq(all.iter().flat_map(|sent| [Some(sent.packet(1)), None])));
}

#[test]
fn a_mix_key_of_low_order_does_not_put_a_relay_beyond_judgement() {
    let mut net = Fixture::new();
    net.relays[0].mix_key = MixKey::default();
    let sent = net.build(b"");
    let peeled = peel_revealed(&net.layer(Hop::ENTRY), &sent.secret(Hop::ENTRY), &sent.packet(0));
    assert_eq!(peeled.unwrap().packet, sent.packet(1));
}
