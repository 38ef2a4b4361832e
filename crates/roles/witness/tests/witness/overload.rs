//! A witness that is behind does its duties in order, and blames nobody for its own slowness.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use lanternwire_machine::{Action, Bytes, Disk, Input, Machine, NodeId};
use lanternwire_protocol::wire::{Message, Ping, Request, Response};
use lanternwire_protocol::{Evidence, codec};
use lanternwire_sim::Simulation;
use lanternwire_trial::Role;
use lanternwire_world::{Fate, Node};

use crate::network::{Net, ROUND, scenario};

/// Takes the messages that a machine has queued.
fn sent(actions: &mut Vec<Action>) -> Vec<Message> {
    let message = |action| match action {
        Action::Send { bytes, .. } => codec::decode(&bytes).ok(),
        _ => None,
    };
    actions.drain(..).filter_map(message).collect()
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
    let ping = Message::Ping(Box::new(Ping {
        speaks: Default::default(),
        is_caught_up: false,
        epoch: Default::default(),
        sent: 0,
        time: None,
        wall: 0,
        descriptor: None,
        pleas: Default::default(),
    }));
    let (count, pinger) = (slices.len(), net.id(0));
    net.sim.world.with(witness, |machine, io| {
        for (from, bytes) in slices.into_iter().chain([(pinger, codec::encode(&ping))]) {
            machine.handle(Input::Peer { from, bytes }, io);
        }
        assert!(matches!(sent(io.actions)[..], [Message::Pong(_)]));
        let turns = (0..count).map(|_| {
            machine.poll(io);
            io.finish_jobs();
            sent(io.actions).iter().filter(|one| matches!(one, Message::Delivery(..))).count()
        });
        let turns: Vec<usize> = turns.collect();
        assert!(turns[0] < count && turns.iter().sum::<usize>() == count, "{turns:?}");
    });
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
fn while_every_answer_is_late_few_large_trails_are_fetched() {
    let mut net = Net::start("[params]\nwitness_loops = 64");
    let witnesses = net.all(Role::Witness);
    net.sim.watch(move |passing| match codec::decode(passing.bytes) {
        Ok(Response::Answered(_)) if witnesses.contains(&passing.to) => Fate::Delay(5 * ROUND),
        _ => Fate::Pass,
    });
    net.run(10);
    // Each of nine witnesses has had late loops in six rounds of both cascades.
    assert!(
        (1..=9 * 2 * 2).contains(&net.total("trails_fetched")),
        "{}",
        net.total("trails_fetched")
    );
}

#[test]
fn loops_in_a_large_batch_may_take_longer_before_anyone_fetches_its_trail() {
    for (room, traced) in [(1000, true), (4000, false)] {
        let mut net = Net::start(&format!("[params]\nwitness_loops = 60\nroom_in = {room}"));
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
fn a_relay_shows_its_receipt_for_a_finished_batch_without_waiting_for_the_trails_turn() {
    let mut net = Net::start("");
    let batch = net.batch();
    net.run(34);
    let (from, relay) = (net.roster.witnesses().next().unwrap(), net.sim.cast().node(net.id(2)));
    let bytes = codec::encode(&Message::WantStatements(batch));
    let shown = net.sim.world.with(net.sim.node(relay.unwrap()), |machine, io| {
        machine.handle(Input::Peer { from, bytes }, io);
        sent(io.actions)
    });
    assert!(matches!(shown.unwrap()[..], [Message::Evidence(Evidence::Receipt(_)), _]));
}

/// A sync takes 25 ms on a spinning disk, and loops wait for it. Each write needs
/// one, and so does each name that comes or goes.
#[test]
fn a_witness_syncs_only_a_few_times_a_round_however_many_cascades_get_its_loops() {
    let network =
        "relays = 100, authorities = 4, newsrooms = 1, round_ms = 4000, epoch_rounds = 40";
    let mut sim = Simulation::of(&format!(
        "name = 'syncs'\nseed = 1\nduration_s = 80\nnetwork = {{ {network} }}\n\
         traffic = {{ phones = 2, rate = 0.1 }}\nparams = {{ relay_loops = 0, witness_loops = 1 }}"
    ));
    let (witness, round) = (sim.node(Role::Witness.node(0)), sim.cast().plan.params.round());
    sim.run_to(6 * round);
    let (mut held, mut writes, mut names) = (BTreeMap::new(), 0, 0);
    for step in 0..=400 {
        sim.world.run_for(round / 100);
        let disk = sim.world.disk(witness);
        let files = disk.list().unwrap().into_iter().filter(|name| name.starts_with("loops-"));
        let now = BTreeMap::from_iter(files.map(|name| {
            let len = disk.size(&name).unwrap().unwrap() as usize;
            (name.clone(), disk.read(&name, 0, len).unwrap())
        }));
        if step > 0 {
            writes += now.iter().filter(|(name, bytes)| held.get(*name) != Some(*bytes)).count();
            let [old, new] = [&held, &now].map(|all| BTreeSet::from_iter(all.keys()));
            names += old.symmetric_difference(&new).count();
        }
        held = now;
    }
    assert!((4..=4 * 11).contains(&writes) && names <= 4 * 2, "{writes} writes, {names} names");
}

/// Its verdicts still take a sync on its own thread, as each round begins.
#[test]
fn a_witness_answers_pings_at_once_while_a_slow_disk_stores_its_loops() {
    let mut net = Net::of(&scenario(1, 40, "").replace("relays = 10", "relays = 60"));
    let witness: Node = net.sim.node(Role::Witness.node(0)).into();
    net.sim.world.slow_disk(witness, ROUND / 10);
    let owed = Rc::new(RefCell::new(BTreeSet::new()));
    let (seen, mut held_up) = (owed.clone(), 0);
    net.lose(move |from, to, message| {
        match message {
            Message::Ping(_) if to == witness => seen.borrow_mut().insert(from),
            Message::Pong(_) if from == witness => seen.borrow_mut().remove(&to),
            _ => false,
        };
        false
    });
    for _ in 0..200 {
        let before = owed.borrow().clone();
        net.sim.world.run_for(ROUND / 25);
        held_up += usize::from(!before.is_disjoint(&owed.borrow()));
    }
    assert!(held_up <= 30, "a pong was overdue {held_up} times of 200");
    assert!(net.sim.world.status(witness)["loops_intact"].as_u64() > Some(400));
}

/// How many of a relay's messages, all sent at once, a witness answers with a pong.
fn pongs(net: &mut Net, messages: impl Iterator<Item = Bytes>) -> usize {
    let (from, witness) = (net.id(0), net.sim.node(Role::Witness.node(0)));
    let pongs = net.sim.world.with(witness, |witness, io| {
        messages.for_each(|bytes| witness.handle(Input::Peer { from, bytes }, io));
        let is_pong = |bytes| matches!(codec::decode(bytes), Ok(Message::Pong(_)));
        io.actions
            .iter()
            .filter(|one| matches!(one, Action::Send { bytes, .. } if is_pong(bytes)))
            .count()
    });
    pongs.unwrap()
}

fn ping() -> Bytes {
    let (sent, time, wall, descriptor, pleas) = Default::default();
    codec::encode(&Message::Ping(Box::new(Ping {
        speaks: Default::default(),
        sent,
        time,
        wall,
        descriptor,
        pleas,
        is_caught_up: false,
        epoch: Default::default(),
    })))
}

#[test]
fn a_relay_gets_only_so_many_pongs_in_a_round() {
    let answered = pongs(&mut Net::start(""), std::iter::repeat_n(ping(), 1000));
    assert!((30..=32).contains(&answered), "{answered}");
}

#[test]
fn a_witness_decodes_only_so_much_of_one_relays_in_a_round_and_long_messages_cost_no_short_one() {
    let mut net = Net::start("");
    let mut is_heard_after = |count, len| {
        net.run(1);
        pongs(&mut net, std::iter::repeat_n(vec![0; len].into(), count).chain([ping()])) == 1
    };
    assert!(is_heard_after(10, 100_000));
    assert!(!is_heard_after(100, 100_000));
    assert!(is_heard_after(100, 1_000_000));
}
