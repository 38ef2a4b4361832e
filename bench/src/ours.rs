//! A batch's whole journey at the default sizes, of which the middle hop, the mailbox and the
//! senders are timed.

use lanternwire_crypto::merkle::Tree;
use lanternwire_crypto::{Ephemeral, HybridSecret, MixSecret, Rng, Secret};
use lanternwire_protocol::packet::*;
use lanternwire_protocol::*;
use rand::Rng as _;

use crate::stopwatch::Stopwatch;

/// A cascade's batch at 40,000 packets a second, 60 cascades and rounds of 4 s.
const BATCH: usize = 2667;
const SINGLES: usize = 100;
const MAILBOX: MailboxId = MailboxId(0);

pub fn pass(watch: &mut Stopwatch, rng: &mut Rng) {
    let params = Params::default();
    let secrets: [MixSecret; HOPS] = std::array::from_fn(|_| MixSecret::generate(rng));
    let relays = secrets.each_ref().map(|secret| RelayEntry {
        id: NodeId::default(),
        mix_key: secret.public(),
        endpoint: Endpoint { peers: "localhost:1".parse().unwrap(), public_port: 2 },
    });
    let mailbox = HybridSecret::from_seed(rng.random());
    let (batch, key) = (BatchId::default(), &mailbox.public().curve());
    let route = Route { batch, first: 0, relays: &relays, mailboxes: 49, mailbox: MAILBOX, key };
    let layer =
        |hop: Hop| Layer { batch, hop, mix_key: secrets[hop.index()].public(), mailboxes: 49 };

    let payload = vec![7; params.room_in()];
    let routes = vec![(route, &payload[..]); BATCH];
    let mut sent = watch.time("build", BATCH, |_| build_all(&params, &routes, rng));
    watch.time("build, 16 at a time", BATCH, |_| {
        routes.chunks(16).map(|routes| build_all(&params, routes, rng)).collect::<Vec<_>>()
    });
    watch.time("build, one at a time", SINGLES, |_| {
        (0..SINGLES).map(|_| build(&params, &route, &payload, rng)).collect::<Vec<_>>()
    });

    let mut packets: Vec<Vec<u8>> = sent.iter_mut().map(Sent::take_packet).collect();
    let mut keys = Vec::new();
    for hop in Hop::all() {
        let (layer, secret, input) = (layer(hop), &secrets[hop.index()], slices(&packets));
        if hop.index() == HOPS / 2 {
            watch.time("hop", BATCH, |watch| timed_hop(watch, &params, &layer, secret, &input));
        }
        packets = unwrap_all(peel_all(&layer, secret, &input), &mut keys);
    }
    let input = slices(&packets);
    let opened =
        watch.time("mailbox opens", BATCH, |_| open_all(&batch, MAILBOX, &mailbox, &input));
    assert!(unwrap_all(opened, &mut keys).iter().all(|opened| *opened == payload));

    let reply = vec![9; params.room_out()];
    let answer =
        |i: usize| keys.iter().rev().fold(reply.clone(), |inner, keys| keys[i].seal(&inner));
    let answers: Vec<Vec<u8>> = (0..BATCH).map(answer).collect();
    watch.time("sender opens the answer", BATCH, |_| {
        assert!(
            sent.iter()
                .zip(&answers)
                .all(|(sent, answer)| sent.open(answer, &[]).unwrap() == reply)
        );
    });
    exchanges(watch, rng);
}

/// All that a relay computes for each packet, in both directions.
fn timed_hop(
    watch: &mut Stopwatch,
    params: &Params,
    layer: &Layer,
    secret: &MixSecret,
    input: &[&[u8]],
) {
    let link = layer.hop.index();
    let peeled: Vec<Peeled> = watch.time("  peel", BATCH, |_| {
        peel_all(layer, secret, input).into_iter().map(Option::unwrap).collect()
    });
    let (digests_in, mut order): (Vec<_>, Vec<_>) = watch.time("  packet digests", BATCH, |_| {
        let output = Vec::from_iter(peeled.iter().map(|one| &one.packet[..]));
        (
            packet_digests(link, input),
            packet_digests(link + 1, &output).into_iter().zip(0..).collect(),
        )
    });
    let _output = watch.time("  sort and gather", BATCH, |_| {
        order.sort_unstable();
        order.dedup_by_key(|(digest, _)| *digest);
        order
            .iter()
            .map(|&(_, from): &(_, usize)| &peeled[from].packet[..])
            .collect::<Vec<_>>()
            .concat()
    });

    let (len_in, len_out) = (answer_len(params, link + 1), answer_len(params, link));
    let answers_in = vec![9; BATCH * len_in];
    let answers_out = watch.time("  seal answers", BATCH, |_| {
        let mut sealed = vec![0; BATCH * len_out];
        for (&(_, from), answer) in order.iter().zip(answers_in.chunks(len_in)) {
            peeled[from].key.pass_into(answer, &[], &mut sealed[from * len_out..][..len_out]);
        }
        sealed
    });
    let [back_in, back_out]: [Vec<Digest>; 2] = watch.time("  answer digests", BATCH, |_| {
        [answer_digests(&answers_in, len_in), answer_digests(&answers_out, len_out)]
    });
    watch.time("  four trees", BATCH, |_| {
        let digests_out = order.iter().map(|(digest, _)| *digest).collect();
        [digests_in, digests_out, back_in, back_out].map(|list| Tree::new(list).commitment())
    });
}

/// The key exchanges alone: a recipient's, and a sender's, which also makes a public value.
fn exchanges(watch: &mut Stopwatch, rng: &mut Rng) {
    let secret = MixSecret::generate(rng);
    let ephemerals: Vec<Secret> = (0..BATCH).map(|_| Secret(rng.random())).collect();
    let pairs: Vec<_> = ephemerals.iter().map(|ephemeral| (ephemeral, secret.public())).collect();
    let offers = watch.time("X25519 offer, batched", BATCH, |_| Ephemeral::all(&pairs));
    watch.time("X25519 offer, library", SINGLES, |_| {
        pairs[..SINGLES]
            .iter()
            .map(|(ephemeral, key)| Ephemeral::new(ephemeral, key))
            .collect::<Vec<_>>()
    });
    let peers: Vec<_> = offers.iter().map(|offer| offer.public).collect();
    let batched = watch.time("X25519 agree, batched", BATCH, |_| secret.agree_all(&peers));
    let single: Vec<_> = watch.time("X25519 agree, library", BATCH, |_| {
        peers.iter().map(|peer| secret.agree(peer)).collect()
    });
    assert!(batched == single && offers.into_iter().map(|offer| offer.shared).eq(single));
}

fn slices(packets: &[Vec<u8>]) -> Vec<&[u8]> {
    packets.iter().map(Vec::as_slice).collect()
}

/// The packets inside. Their answer keys are added to `keys`.
fn unwrap_all(peeled: Vec<Option<Peeled>>, keys: &mut Vec<Vec<AnswerKey>>) -> Vec<Vec<u8>> {
    let (packets, layer) =
        peeled.into_iter().map(Option::unwrap).map(|one| (one.packet.to_vec(), one.key)).unzip();
    keys.push(layer);
    packets
}
