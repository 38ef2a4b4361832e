//! `vectors/wire.json`: a sample of each message, under the name of its variant.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_protocol::wire::{Message, Request, Response};
use lanternwire_protocol::{BatchId, Certified, SignedGenesis, codec};
use lanternwire_relay::signal::Signal;
use serde_json::Value;

use super::VECTORS;

const KINDS: [&str; 6] = ["message", "request", "response", "authority", "mailbox", "signal"];

/// A sample's name, such as "message Evidence Notice", if it decodes and encodes back unchanged.
pub fn name(kind: &str, bytes: &[u8]) -> Option<String> {
    fn shown<T: BorshSerialize + BorshDeserialize + std::fmt::Debug>(
        bytes: &[u8],
    ) -> Option<String> {
        let value: T = codec::decode(bytes).ok()?;
        (codec::encode(&value) == bytes).then(|| format!("{value:?}"))
    }
    let shown = match kind {
        "message" => shown::<Message>(bytes),
        "request" => shown::<Request>(bytes),
        "response" => shown::<Response>(bytes),
        "authority" => shown::<lanternwire_directory::talk::Talk>(bytes),
        "signal" => shown::<Signal>(bytes).and_then(|all| Some(all.split_once("body: ")?.1.into())),
        _ => lanternwire_post::talk::Talk::decode(bytes)
            .filter(|talk| bytes.starts_with(&codec::bare(talk)))
            .map(|talk| format!("{talk:?}")),
    }?;
    let depth = if ["Evidence", "FromGateway", "ToGateway"].iter().any(|one| shown.starts_with(one))
    {
        2
    } else {
        1
    };
    let words: Vec<_> = shown.split(['(', ' ']).take(depth).collect();
    Some(format!("{kind} {}", words.join(" ")))
}

pub fn stored() -> Value {
    serde_json::from_slice(&std::fs::read(format!("{VECTORS}/wire.json")).unwrap()).unwrap()
}

pub fn unhex(text: &Value) -> Vec<u8> {
    hex::decode(text.as_str().unwrap()).unwrap()
}

#[test]
fn each_stored_message_decodes_as_what_it_was() {
    for (stored, bytes) in stored()["samples"].as_object().unwrap() {
        let kind = stored.split(' ').next().unwrap();
        assert_eq!(name(kind, &unhex(bytes)).as_ref(), Some(stored));
    }
}

#[test]
fn stored_directories_still_verify() {
    let stored = stored();
    let genesis: SignedGenesis = codec::decode(&unhex(&stored["genesis"])).unwrap();
    let network = genesis.verify().unwrap();
    let directories = stored["directories"].as_array().unwrap();
    assert!(directories.len() >= 2);
    for bytes in directories {
        codec::decode::<Certified>(&unhex(bytes)).unwrap().verify(&network).unwrap();
    }
}

/// Zeros after a variant's number give that variant, at one length or another.
#[test]
fn every_variant_has_a_sample() {
    let stored = stored();
    let names: Vec<_> = stored["samples"].as_object().unwrap().keys().collect();
    let mut missing = Vec::new();
    for (kind, variant) in KINDS.into_iter().flat_map(|kind| (0..40).map(move |one| (kind, one))) {
        let head = match kind {
            "mailbox" => vec![variant],
            "signal" => codec::encode(&(BatchId::default(), variant)).to_vec(),
            _ => vec![codec::VERSION, variant],
        };
        let blank = (0..2000).find_map(|len| name(kind, &[head.clone(), vec![0; len]].concat()));
        let variant = |name: &str| name.split(' ').take(2).collect::<Vec<_>>().join(" ");
        missing
            .extend(blank.filter(|blank| !names.iter().any(|one| variant(one) == variant(blank))));
    }
    assert!(missing.is_empty(), "add these to vectors/wire.json: {missing:?}");
}
