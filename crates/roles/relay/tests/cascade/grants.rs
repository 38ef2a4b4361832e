//! A round opens only with a grant from all five, and a hop that holds its grant back answers for it.

use lanternwire_adversary::relay::Behaviour::*;
use lanternwire_adversary::relay::Plan;
use lanternwire_evidence::List;
use lanternwire_machine::{Bytes, Input, Machine};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    Batch, BootId, Digest, Grant, HOPS, Hop, Params, Reason, Receipt, Signed, codec,
};
use lanternwire_relay::signal::{Body, Signal};
use lanternwire_world::{Fate, Node};

use crate::rig::{ROUND, Rig, at_each, params};

/// One cascade, which no repair breaks up.
fn lone(params: Params) -> Rig {
    let mut rig = Rig::with(1, Params { epoch_rounds: 400, ..params }, 5, 4);
    rig.authorities.clone().into_iter().for_each(|one| rig.world.kill(one));
    rig
}

pub fn grant_in(message: &Message) -> Option<Signed<Grant>> {
    let Message::Private(bytes) = message else { return None };
    let Body::Grant(grant) = codec::decode::<Signal>(bytes).ok()?.body else { return None };
    Some(*grant)
}

/// The refusals that follow if the entry sends a batch of so many packets for a round that the exit
/// has not granted, or has. The batch brings second grants of 300 packets from the `wider` hops.
fn refusals(packets: u32, is_granted: bool, wider: &[usize]) -> Vec<Reason> {
    let mut rig = lone(Params { least_line: 125_000, ..params() });
    rig.world.kill(rig.at(0));
    let exit = rig.id(HOPS - 1);
    rig.meddle(move |_, message| match grant_in(message) {
        Some(grant) if grant.signer == exit && !is_granted => Fate::Lose,
        _ => Fate::Pass,
    });
    let (batch, from) = (rig.roster.batch(0, rig.round() + 1), rig.id(0));
    rig.run(2);
    let mut list = Vec::from_iter((0..packets).map(|at| Digest::of("junk", &[&at.to_le_bytes()])));
    list.sort();
    let body = Receipt {
        batch,
        hop: Hop::ENTRY,
        boot: BootId([1; 16]),
        mix_key: rig.roster.cascades[0][0].mix_key,
        mailboxes: rig.roster.mailbox_count(),
        input: List::new(list.clone()).commitment(),
        output: List::new(Vec::new()).commitment(),
    };
    let (receipts, lists) = (vec![Signed::new(body, &rig.identities[&from])], vec![list]);
    let grant = |hop: &usize| {
        let grant = Grant { batch, hop: Hop::new(*hop).unwrap(), room: 300 };
        Signed::new(grant, &rig.identities[&rig.id(*hop)])
    };
    let whole =
        Batch { receipts, lists, grants: wider.iter().map(grant).collect(), packets: Bytes::new() };
    let bytes = codec::encode(&Message::Batch(whole));
    rig.world.with(rig.at(1), |relay, io| relay.handle(Input::Peer { from, bytes }, io));
    rig.run(1);
    assert!(rig.tap().refusals.keys().all(|(_, hop)| hop.index() == 1));
    Vec::from_iter(rig.tap().refusals.values().copied())
}

#[test]
fn the_second_hop_refuses_a_round_that_the_least_line_has_no_room_for() {
    assert_eq!(
        [130, 300].map(|packets| refusals(packets, true, &[])),
        [vec![], vec![Reason::TooLarge]]
    );
}

/// The second hop holds the usual grants, so each of these signers has told the entry something else.
#[test]
fn it_takes_a_larger_round_only_if_every_hop_has_granted_that_much_to_anyone() {
    assert_eq!(refusals(300, true, &[1, 2, 3, 4]), []);
    assert_eq!(refusals(300, true, &[1, 2, 4]), [Reason::TooLarge]);
}

#[test]
fn the_second_hop_refuses_a_round_that_a_later_hop_has_not_granted() {
    assert_eq!(refusals(100, false, &[]), [Reason::Invalid]);
}

#[test]
fn a_hop_that_dies_before_its_grant_closes_the_next_round_by_itself() {
    at_each(1..HOPS, |hop| {
        let mut rig = lone(params());
        rig.run_into_round(ROUND / 2);
        let last = rig.round();
        rig.world.kill(rig.at(hop));
        rig.run(8);
        assert_eq!(rig.tap().loaded.last().map(|batch| batch.round), Some(last));
    });
}

#[test]
fn a_hop_whose_process_ends_closes_the_rounds_that_it_had_granted() {
    at_each(1..HOPS, |hop| {
        let mut rig = lone(params());
        rig.run(2);
        rig.run_into_round(ROUND * 7 / 8);
        let (last, gone) = (rig.round() - 1, rig.id(hop));
        rig.world.kill(rig.at(hop));
        for mate in (0..HOPS).filter(|mate| *mate != hop) {
            rig.world.with(rig.at(mate), |relay, io| relay.handle(Input::Gone(gone), io));
        }
        rig.run(8);
        assert_eq!(rig.tap().loaded.last().map(|batch| batch.round), Some(last));
    });
}

#[test]
fn a_hop_that_grants_nothing_is_disputed_by_a_neighbour_and_nobody_else_is() {
    at_each(1..HOPS, |hop| {
        let mut rig = lone(params());
        rig.corrupt_one(hop, Shirk);
        // Or its own dispute would come first.
        let shirker = Node::from(rig.at(hop));
        rig.meddle(move |passing, message| match message {
            Message::Dispute(_) if passing.from == shirker => Fate::Lose,
            _ => Fate::Pass,
        });
        rig.run(60);
        assert_only_disputed(&rig, hop);
        assert_eq!(rig.tap().named(), [].into());
    });
}

#[test]
fn a_grant_that_is_kept_from_the_entry_reaches_it_by_the_other_hops() {
    let mut rig = lone(params());
    let (entry, second) = (Node::from(rig.at(0)), Node::from(rig.at(1)));
    rig.meddle(move |passing, message| match grant_in(message) {
        Some(_) if passing.to == entry && passing.from != second => Fate::Lose,
        _ => Fate::Pass,
    });
    rig.run(12);
    rig.assert_spotless();
}

/// The exit tells the entry alone, which closes the round or narrows it.
#[test]
fn less_room_that_is_shown_only_to_the_entry_is_held_against_its_signer() {
    for room in [0, 1] {
        let mut rig = lone(params());
        for _ in 0..70 {
            rig.run_into_round(ROUND / 2);
            let (batch, from) = (rig.roster.batch(0, rig.round() + 1), rig.id(HOPS - 1));
            let grant = Signed::new(Grant { batch, hop: Hop::EXIT, room }, &rig.identities[&from]);
            let bytes = Signal { batch, body: Body::Grant(Box::new(grant)) }.encode();
            rig.world.with(rig.at(0), |relay, io| relay.handle(Input::Peer { from, bytes }, io));
        }
        assert_only_disputed(&rig, HOPS - 1);
    }
}

#[test]
fn a_dropper_is_granted_no_round_once_the_notice_stands() {
    at_each(1..HOPS, |hop| {
        let mut rig = lone(params());
        rig.corrupt([(hop, Plan::new(DropNoAck))]);
        rig.run(14);
        let tap = rig.tap();
        let stood = *tap.notices.values().min().unwrap();
        let last = tap.loaded.last().unwrap().round;
        assert!(ROUND * (last.0 as u32 + 1) <= stood, "round {last}, after {stood:?}");
    });
}

/// Some other hop has disputed this one, and none has disputed any other.
#[track_caller]
fn assert_only_disputed(rig: &Rig, hop: usize) {
    let tap = rig.tap();
    let others = tap.disputes.iter().filter(|(by, _)| **by != rig.id(hop));
    let named = Vec::from_iter(others.map(|(_, named)| named.index()));
    assert!(!named.is_empty() && named.iter().all(|named| *named == hop), "{named:?}");
}
