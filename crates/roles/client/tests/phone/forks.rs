//! An entry that signs something else for one phone, so that its complaint opens a chosen layer.

use lanternwire_client::{Ending, Event};
use lanternwire_crypto::merkle::Tree;
use lanternwire_protocol::packet::{Layer, Sent, answer_digest, answer_len, peel_revealed};
use lanternwire_protocol::wire::{Answered, Response};
use lanternwire_protocol::{HOPS, Hop, Receipt, Return, Roster, Signed};
use serde_json::Value;

use crate::rig::{Rig, params};

/// An answer that the hops before `layer` sealed, over junk.
fn damaged_at(layer: usize, sent: &Sent, roster: &Roster) -> Vec<u8> {
    let seal = |inner: Vec<u8>, hop: &Hop| {
        let (batch, mix_key) = (sent.batch, roster.relay(&sent.batch, *hop).unwrap().mix_key);
        let of = Layer { batch, hop: *hop, mix_key, mailboxes: roster.mailbox_count() };
        let peeled = peel_revealed(&of, &sent.secret(*hop), &sent.packet(hop.index())).unwrap();
        peeled.key.pass(&inner, &[])
    };
    let hops: Vec<_> = Hop::all().take(layer).collect();
    hops.iter().rev().fold(vec![7; answer_len(&roster.params, layer)], seal)
}

#[derive(Clone, Copy, PartialEq)]
enum Forged {
    Return,
    /// Under another boot id, so that the two returns are no fork.
    ReceiptAndReturn,
}

/// Gives one phone one damaged answer. Returns each cause and hop for which a witness then closes
/// the cascade.
fn charges(layer: usize, forged: Forged) -> Vec<(String, u64)> {
    let mut rig = Rig::new(params(), 5);
    let phone = rig.phones(1);
    let roster = rig.roster(phone);
    let id = roster.cascades[0][0].id;
    let entry = rig.coalition.relays.iter().find(|one| one.id() == id).unwrap().clone();
    let mut target = None;
    let forge = move |response: &mut Response, events: &[Event]| match response {
        Response::Accepted(acceptance) if target.is_none() => {
            let mut receipt: Receipt = acceptance.receipt.body.clone();
            receipt.boot.0[15] ^= u8::from(forged == Forged::ReceiptAndReturn);
            acceptance.receipt = Signed::new(receipt, &entry);
            target = Some(acceptance.receipt.clone());
        }
        Response::Answered(answered) => {
            let Answered { returned, path, answer, .. } = &mut **answered;
            let Some(receipt) = target.as_ref().filter(|one| one.body.batch == returned.body.batch)
            else {
                return;
            };
            let sent = events.iter().find_map(|event| match event {
                Event::Accepted { sent, .. } if sent.batch == receipt.body.batch => Some(sent),
                _ => None,
            });
            *answer = damaged_at(layer, sent.unwrap(), &roster).into();
            let tree = Tree::new(vec![answer_digest(answer); receipt.body.input.count as usize]);
            *path = tree.path(path.first as usize..path.first as usize + 1);
            let (boot, receipt, answers_out) =
                (receipt.body.boot, receipt.digest(), tree.commitment());
            *returned =
                Signed::new(Return { boot, receipt, answers_out, ..returned.body.clone() }, &entry);
        }
        _ => {}
    };
    rig.world.with(phone, |one, _| one.forger = Some(Box::new(forge)));
    let is_damaged = |event: &Event| matches!(event, Event::Ended { ending: Ending::Damaged(damage), .. } if damage.layer == layer);
    rig.until(10, "the damage shows", |rig| rig.phone(phone).count(is_damaged) == 1);
    let closings = |rig: &Rig| rig.world.status(rig.node(rig.witnesses[0]))["closings"].clone();
    rig.until(40, "the entry is charged", |rig| closings(rig)[0].is_object());
    let charge =
        |one: &Value| (one["cause"].as_str().unwrap().into(), one["hop"].as_u64().unwrap());
    closings(&rig).as_array().unwrap().iter().map(charge).collect()
}

#[test]
fn an_entry_that_signs_a_second_return_for_one_phone_is_convicted() {
    for layer in 0..HOPS {
        assert_eq!(charges(layer, Forged::Return), [("proof".into(), 1)], "layer {layer}");
    }
}

#[test]
fn an_entry_that_signs_a_second_receipt_with_it_is_charged_with_doubling() {
    assert_eq!(charges(3, Forged::ReceiptAndReturn), [("doubled".into(), 1)]);
}
