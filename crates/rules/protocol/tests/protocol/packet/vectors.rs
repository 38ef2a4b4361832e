//! `vectors/packets.json` is what this code makes, and this code treats it as the file says.
//! After a deliberate change of format, `UPDATE_VECTORS=1` writes it anew.

use lanternwire_crypto::merkle::Tree;
use lanternwire_crypto::{Ephemeral, MixKey, Rng, Secret};
use lanternwire_protocol::packet::*;
use lanternwire_protocol::{Digest, HOPS, Hop, MailboxId, codec};
use rand::{Rng as _, SeedableRng};
use serde_json::{Value, json};

use super::fixture::{FAILED, Fixture, MAILBOX, MAILBOX_SEED, MAILBOXES, rng};
use super::hostile::forge;

const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../vectors/packets.json");
const PAYLOAD: &[u8] = b"A payload, padded with zeros.";
const ANSWER: [u8; 250] = [0xa5; 250];

fn journey(net: &Fixture, sent: &Sent) -> Value {
    // A sender draws a seed, and from it the randomness of six layers.
    let mut coins = [[0; 32]; HOPS + 1];
    Rng::from_seed(rng().random()).fill(coins.as_flattened_mut());
    let offer = Ephemeral::new(&Secret(coins[HOPS]), &net.mailbox_key);
    assert!(sent.packet(HOPS)[2..].starts_with(&offer.public.0));

    let link = |link: usize| {
        let (packet, answer) = (sent.packet(link), net.answer(sent, link, &ANSWER));
        let (secret, public) = match net.secrets.get(link) {
            Some(secret) => (*secret.as_bytes(), codec::bare(&secret.public())),
            None => (MAILBOX_SEED, codec::bare(&net.mailbox.public())),
        };
        json!({
            "secret_key": hex::encode(secret),
            "public_key": hex::encode(public),
            "ephemeral_secret": hex::encode(Hop::new(link).map_or(coins[link], |hop| sent.secret(hop).0.0)),
            "packet_digest": sent.digest(link),
            "answer_key": hex::encode(codec::bare(&net.peel(link, &packet).unwrap().key)),
            "answer_digest": answer_digest(&answer),
            "packet": hex::encode(packet),
            "answer": hex::encode(answer),
        })
    };
    json!({
        "batch": net.batch,
        "batch_bytes": hex::encode(codec::bare(&net.batch)),
        "mailboxes": MAILBOXES,
        "mailbox": MAILBOX,
        "room_in": net.params.room_in,
        "payload": hex::encode(PAYLOAD),
        "answer": hex::encode(ANSWER),
        "failed": FAILED,
        "token": hex::encode(sent.token().0),
        "links": (0..=HOPS).map(link).collect::<Value>(),
    })
}

fn flipped(mut bytes: Vec<u8>, at: usize) -> Vec<u8> {
    bytes[at] ^= 0x80;
    bytes
}

fn bad_packets(net: &Fixture, sent: &Sent) -> Value {
    let (exit, last) = (HOPS - 1, HOPS);
    let other = |route: Route| build(&net.params, &route, PAYLOAD, &mut rng());
    let (mut next_round, mut unknown) = (net.route(0), net.route(0));
    (next_round.batch.round, unknown.mailbox) = (net.batch.round + 1, MailboxId(MAILBOXES));
    let low_order =
        forge(&net.layer(Hop::EXIT), MixKey::default(), &Secret::default(), &sent.packet(last));
    let cases = [
        ("empty", 0, Vec::new()),
        ("shorter than an ephemeral value and a tag", 0, sent.packet(0)[..47].to_vec()),
        ("the ephemeral value's unused top bit is set", exit, flipped(sent.packet(exit), 31)),
        ("a bit of the ciphertext is flipped", exit, flipped(sent.packet(exit), 100)),
        ("sealed for the next round", exit, other(next_round).packet(exit)),
        ("sealed under the all-zero secret of a low-order point", exit, low_order),
        ("it opens, but names a mailbox past the last", exit, other(unknown).packet(exit)),
        ("it names another mailbox", last, flipped(sent.packet(last), 1)),
        ("a bit of the mailbox's ephemeral value is flipped", last, flipped(sent.packet(last), 9)),
    ];
    let case =
        |(why, link, packet)| json!({"why": why, "link": link, "packet": hex::encode(packet)});
    cases.map(case).into()
}

fn bad_answers(net: &Fixture, sent: &Sent) -> Value {
    let case = |layer: usize| {
        let garbled = flipped(net.answer(sent, layer, &ANSWER), 0);
        let key = |link| net.peel(link, &sent.packet(link)).unwrap().key;
        let answer = (0..layer).rev().fold(garbled, |answer, link| key(link).pass(&answer, FAILED));
        json!({"answer": hex::encode(answer), "damaged_layer": layer})
    };
    [0, 3, HOPS].map(case).into()
}

fn tree(count: usize) -> Value {
    let tree = Tree::new((0..count as u8).map(|i| Digest([2 * i + 1; 32])).collect());
    let path = |start: usize, end: usize| json!({"leaves": tree.leaves()[start..end], "path": hex::encode(codec::bare(&tree.path(start..end)))});
    let absence = |gap: u8| {
        let digest = Digest([2 * gap; 32]);
        json!({"digest": digest, "absence": hex::encode(codec::bare(&tree.absence(&digest).unwrap()))})
    };
    let run = (count > 3).then(|| path(1, 4));
    json!({
        "leaves": tree.leaves(),
        "root": tree.commitment().root,
        "paths": (0..count).map(|leaf| path(leaf, leaf + 1)).chain(run).collect::<Value>(),
        "absences": (0..=count as u8).map(absence).collect::<Value>(),
    })
}

#[test]
fn the_vectors_hold() {
    let net = Fixture::new();
    let sent = net.build(PAYLOAD);
    let made = json!({
        "journey": journey(&net, &sent),
        "bad_packets": bad_packets(&net, &sent),
        "bad_answers": bad_answers(&net, &sent),
        "trees": ([0, 1, 2, 5].map(tree)),
    });
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(FILE, format!("{made:#}\n")).unwrap();
    }
    let file: Value = serde_json::from_slice(&std::fs::read(FILE).unwrap()).unwrap();
    assert!(file == made, "the packet format has changed");

    let bytes = |value: &Value| hex::decode(value.as_str().unwrap()).unwrap();
    let number = |value: &Value| value.as_u64().unwrap() as usize;
    for case in file["bad_packets"].as_array().unwrap() {
        assert_eq!(
            net.peel(number(&case["link"]), &bytes(&case["packet"])),
            None,
            "{}",
            case["why"]
        );
    }
    for case in file["bad_answers"].as_array().unwrap() {
        let layer = number(&case["damaged_layer"]);
        assert_eq!(sent.open(&bytes(&case["answer"]), FAILED), Err(Damage { layer }));
    }
    assert_eq!(
        sent.open(&bytes(&file["journey"]["links"][0]["answer"]), FAILED),
        Ok(ANSWER.to_vec())
    );
}
