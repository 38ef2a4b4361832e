//! A trail is written between the return's signing and its sending, and holds the only sign that the batch was passed
//! on. A relay that loses it must not be framed by a cascade that hides its own copies.

use lanternwire_evidence::batch_of;
use lanternwire_machine::{Action, Disk as _, Input, Machine};
use lanternwire_protocol::wire::{Message, Question};
use lanternwire_protocol::{BatchId, Evidence, Hop, Notice, Owed, Round, Signed, codec};

use crate::network::{Net, ROUND};

const VICTIM: usize = 2;

/// The entry leaves out the witnesses' loops, so none of them knows that the batch came back.
fn start() -> Net {
    Net::start("[params]\nwitness_loops = 0")
}

fn trail_file(batch: BatchId) -> String {
    format!("trail-{}-{}", batch.round.0, batch.epoch.0)
}

fn has_trail(net: &mut Net, batch: BatchId) -> bool {
    net.sim.world.disk(net.relay(VICTIM)).list().unwrap().contains(&trail_file(batch))
}

/// Whether the other four get the victim suspended, by hiding every receipt after its own.
fn is_framed(mut net: Net, batch: BatchId) -> bool {
    let (victim, after) = (net.relay(VICTIM), [net.relay(3), net.relay(4)]);
    let relays = net.relays();
    net.lose(move |from, _, message| match message {
        Message::Trail(trail) => trail.batch == batch && from != victim && relays.contains(&from),
        Message::Evidence(evidence) => *batch_of(evidence) == batch && after.contains(&from),
        _ => false,
    });
    let notice = Notice { batch, hop: Hop::new(1).unwrap(), missing: Owed::Return };
    let notice = Evidence::Notice(Signed::new(notice, &net.identity(1)));
    net.tell_witnesses(net.id(1), &Message::Evidence(notice));
    net.run_to_next_epoch();
    net.sanctioned().contains(&net.id(VICTIM))
}

/// Runs until the victim has returned the batch that is being gathered, and no further.
fn run_to_return(net: &mut Net) -> BatchId {
    let (batch, victim) = (net.batch(), net.relay(VICTIM));
    let returned = std::rc::Rc::new(std::cell::Cell::new(false));
    let seen = returned.clone();
    net.lose(move |from, _, message| {
        if let (true, Message::Answers(answers)) = (from == victim, message) {
            seen.set(answers.back.returns[0].body.batch == batch);
        }
        false
    });
    while !returned.get() {
        net.sim.world.run_for(ROUND / 50);
    }
    batch
}

#[test]
fn a_relay_that_crashes_between_its_return_and_its_trail_is_not_framed() {
    let mut net = start();
    let (batch, victim) = (run_to_return(&mut net), net.relay(VICTIM));
    net.sim.world.crash(victim);
    net.sim.world.disk(victim).remove(&trail_file(batch)).unwrap();
    net.sim.world.start(victim).unwrap();
    assert!(!has_trail(&mut net, batch));
    assert!(!is_framed(net, batch));
}

/// It writes the trail once there is room, unless a crash has taken that first.
#[test]
fn a_relay_whose_disk_has_room_for_its_return_and_not_its_trail_is_not_framed() {
    for crashes in [false, true] {
        let mut net = start();
        let (before, victim) = (run_to_return(&mut net), net.relay(VICTIM));
        net.sim.world.disk(victim).set_full_for("trail");
        let batch = run_to_return(&mut net);
        assert_eq!(batch.round, before.round + 1);
        if crashes {
            net.sim.world.crash(victim);
            net.sim.world.start(victim).unwrap();
        }
        assert!(!has_trail(&mut net, batch));
        net.sim.world.disk(victim).set_full(false);
        net.run(6);
        assert_eq!(has_trail(&mut net, batch), !crashes);
        assert!(!is_framed(net, batch));
    }
}

#[test]
fn a_relay_whose_trail_is_damaged_is_not_framed() {
    let mut net = start();
    let (batch, victim) = (run_to_return(&mut net), net.relay(VICTIM));
    net.run(7);
    net.sim.world.disk(victim).write(&trail_file(batch), 200, &[0xa5; 2000]).unwrap();
    assert!(!is_framed(net, batch));
}

#[test]
fn one_seat_cannot_keep_a_relay_from_fetching_a_lost_trail_for_a_witness_or_another_seat() {
    let mut net = start();
    net.run(40);
    let (batch, victim) = (net.batch(), net.sim.cast().node(net.id(VICTIM)).unwrap());
    let (victim, from) =
        (net.sim.node(victim), net.sim.cast().network().genesis().seats[0].body.witness);
    net.sim.world.crash(victim);
    let disk = net.sim.world.disk(victim);
    let trails = disk.list().unwrap().into_iter().filter(|name| name.starts_with("trail-"));
    trails.for_each(|name| disk.remove(&name).unwrap());
    net.sim.world.start(victim).unwrap();
    net.run(1);
    let old = |back: u64| BatchId { round: Round(batch.round.0 - back), ..batch };
    let public = |seat, back| net.question((seat, back), old(back), Question::Trail);
    let (flood, other) = ((6..40).map(|back| public(1, back)).collect(), public(2, 4));
    let mut fetched = |inputs: Vec<Input>| {
        let asked = net.sim.world.with(victim, |relay, io| {
            for input in inputs {
                relay.handle(input, io);
                relay.poll(io);
            }
            let is_fetch = |action: &Action| {
                matches!(action, Action::Send { bytes, .. } if matches!(codec::decode(bytes), Ok(Message::WantTrail(_))))
            };
            io.actions.drain(..).filter(is_fetch).count()
        });
        asked.unwrap() / 2
    };
    assert!((16..=32).contains(&fetched(flood)));
    let witness = Input::Peer { from, bytes: codec::encode(&Message::WantTrail(old(5))) };
    assert_eq!([fetched(vec![witness]), fetched(vec![other])], [1, 1]);
}

#[test]
fn a_relay_that_loses_power_just_after_its_return_still_has_its_own_trail() {
    let mut net = start();
    let (batch, victim) = (run_to_return(&mut net), net.relay(VICTIM));
    net.sim.world.crash(victim);
    assert!(has_trail(&mut net, batch), "the trail was lost");
}
