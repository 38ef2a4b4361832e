//! A witness that is behind does its duties in order, and blames nobody for its own slowness.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use lanternwire_machine::{Action, Bytes, Input, Machine, NodeId};
use lanternwire_protocol::wire::{Message, Ping, Request, Response};
use lanternwire_protocol::{Evidence, Owed, codec};
use lanternwire_trial::Role;
use lanternwire_world::Fate;

use crate::network::{Net, ROUND};

/// Every batch is then nearly as large as one may be.
const FULL_BATCHES: &str = "[params]\nmax_batch = 128";

/// Takes the messages that a machine has queued.
fn sent(actions: &mut Vec<Action>) -> Vec<Message> {
    let message = |action| match action {
        Action::Send { bytes, .. } => codec::decode(&bytes).ok(),
        _ => None,
    };
    actions.drain(..).filter_map(message).collect()
}

/// Cuts the link after hop 1, and keeps that hop's batches from reaching any witness.
fn strand_batches(net: &mut Net) {
    let holder = net.relay(1);
    net.lose(move |from, _, message| from == holder && matches!(message, Message::Batch(_)));
}

#[test]
fn a_ping_is_answered_ahead_of_waiting_slices_and_those_take_several_turns() {
    let mut net = Net::start("[params]\nwitness_loops = 32");
    let (witness, held) = (net.sim.node(Role::Witness.node(0)), Rc::new(RefCell::new(Vec::new())));
    let catch = held.clone();
    net.lose(move |_, to, message| {
        let Message::Slice(slice) = message else { return false };
        let ours = to == witness.into();
        catch.borrow_mut().extend(ours.then(|| (slice.receipt.signer, codec::encode(message))));
        ours
    });
    net.run(8);
    let slices: BTreeSet<(NodeId, Bytes)> = held.take().into_iter().collect();
    let ping = Message::Ping(Box::new(Ping { sent: 0, time: None, wall: 0, descriptor: None }));
    let (count, pinger) = (slices.len(), net.id(0));
    net.sim.world.with(witness, |machine, io| {
        for (from, bytes) in slices.into_iter().chain([(pinger, codec::encode(&ping))]) {
            machine.handle(Input::Peer { from, bytes }, io);
        }
        assert!(matches!(sent(io.actions)[..], [Message::Pong(_)]));
        let turns = (0..count).map(|_| {
            machine.poll(io);
            sent(io.actions).iter().filter(|one| matches!(one, Message::Delivery(..))).count()
        });
        let turns: Vec<usize> = turns.collect();
        assert!(turns[0] < count && turns.iter().sum::<usize>() == count, "{turns:?}");
    });
}

#[test]
fn a_holder_is_reported_for_a_batch_that_never_comes_but_not_while_one_is_arriving() {
    for arriving in [false, true] {
        let mut net = Net::start("");
        strand_batches(&mut net);
        for _ in 0..60 {
            net.run(1);
            for witness in net.sim.cast().plan.nodes_of(Role::Witness).filter(|_| arriving) {
                let input = Input::Underway { peer: net.id(1), leaving: false, head: Bytes::new() };
                net.sim.world.with(net.sim.node(witness), |machine, io| machine.handle(input, io));
            }
        }
        assert_eq!(net.total("silences") == 0, arriving);
        // Escorts know that these batches are too short to be still arriving.
        assert_eq!(net.sanctioned(), [net.id(1)].into());
    }
}

#[test]
fn witnesses_that_read_every_relay_twenty_rounds_late_report_nobody() {
    let mut net = Net::start("");
    let (relays, witnesses) = (net.all(Role::Relay), net.all(Role::Witness));
    let lag = Rc::new(RefCell::new(ROUND / 2));
    let receipt = Rc::new(RefCell::new(None));
    let (read, catch) = (lag.clone(), receipt.clone());
    net.sim.watch(move |passing| {
        if let Ok(Message::Batch(batch)) = codec::decode(passing.bytes) {
            catch.replace(batch.receipts.first().cloned());
        }
        let late = relays.contains(&passing.from) && witnesses.contains(&passing.to);
        if late { Fate::Delay(*read.borrow()) } else { Fate::Pass }
    });
    // The lag grows slowly, so that pings never stop coming.
    while *lag.borrow() < 20 * ROUND {
        net.run(1);
        *lag.borrow_mut() += 3 * ROUND / 4;
    }
    // A phone then asks about a batch that came back, and only the relays can show that it did.
    let inquiry = Request::Inquire(Box::new(receipt.take().unwrap()));
    net.run(2);
    for witness in 0..9 {
        net.ask(Role::Witness.node(witness), &inquiry);
    }
    net.run(22);
    assert_eq!(net.total("silences"), 0);
    assert!(net.total("cases_opened") > 0 && net.total("rounds_behind") > 0);
}

#[test]
fn a_witness_asks_a_relay_for_one_full_batch_at_a_time() {
    let mut net = Net::start(FULL_BATCHES);
    let (holder, witnesses) = (net.relay(1), net.all(Role::Witness));
    let asked = Rc::new(RefCell::new(BTreeMap::<_, BTreeSet<_>>::new()));
    let (note, mut probes) = (asked.clone(), BTreeSet::new());
    net.lose(move |from, to, message| {
        if let Message::Batch(batch) = message
            && batch.receipts[0].body.input.count == 0
        {
            probes.insert(batch.receipts[0].body.batch);
        }
        if let Message::Produce(batch, Owed::Batch) = message
            && !probes.contains(batch)
            && to == holder
            && witnesses.contains(&from)
        {
            note.borrow_mut().entry(from).or_default().insert(*batch);
        }
        false
    });
    strand_batches(&mut net);
    let mut most = 0;
    for _ in 0..8 {
        let before = asked.borrow().clone();
        net.run(2);
        for (witness, batches) in &*asked.borrow() {
            most = most.max(batches.len() - before.get(witness).map_or(0, BTreeSet::len));
        }
    }
    assert_eq!(most, 1);
}

#[test]
fn loops_in_a_large_batch_may_take_longer_before_anyone_fetches_its_trail() {
    for (room, traced) in [(1000, true), (4000, false)] {
        let mut net = Net::start(&format!("[params]\nwitness_loops = 48\nroom_in = {room}"));
        let witnesses = net.all(Role::Witness);
        net.sim.watch(move |passing| match codec::decode(passing.bytes) {
            Ok(Response::Answered(_)) if witnesses.contains(&passing.to) => {
                Fate::Delay(5 * ROUND / 2)
            }
            _ => Fate::Pass,
        });
        net.run(6);
        assert_eq!(net.total("trails_fetched") > 0, traced, "room {room}");
    }
}

#[test]
fn full_batches_still_cross_a_broken_link() {
    let mut net = Net::start(FULL_BATCHES);
    net.sever(vec![net.relay(1)], vec![net.relay(2)]);
    net.run_to_next_epoch();
    let forwarded = |hop| net.sim.world.status(net.relay(hop))["forwarded"].as_u64().unwrap();
    assert!([0, 3, 4].map(forwarded).iter().sum::<u64>() >= 3 * 20);
    assert_eq!((net.total("silences"), net.sanctioned().len()), (0, 0));
}

#[test]
fn a_relay_shows_its_receipt_for_a_finished_batch_without_waiting_for_the_trails_turn() {
    let mut net = Net::start("");
    let batch = net.batch();
    net.run(10);
    let (from, relay) = (net.roster.witnesses().next().unwrap(), net.sim.cast().node(net.id(2)));
    let bytes = codec::encode(&Message::WantStatements(batch));
    let shown = net.sim.world.with(net.sim.node(relay.unwrap()), |machine, io| {
        machine.handle(Input::Peer { from, bytes }, io);
        sent(io.actions)
    });
    assert!(matches!(shown.unwrap()[..], [Message::Evidence(Evidence::Receipt(_)), _]));
}
