//! What bulletins list as closed.

use lanternwire_machine::{Duration, Input, Machine};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    BatchId, Evidence, Hop, Notice, Owed, Placard, Reason, Refusal, Round, Says, Signed, codec,
};
use lanternwire_trial::Role;

use crate::network::{Net, ROUND};

#[test]
fn a_word_against_a_batch_that_never_was_lists_nothing() {
    let (mut net, hop) = (Net::start(""), Hop::new(2).unwrap());
    for _ in 0..4 {
        let (batch, liar) = (BatchId { part: 5, ..net.batch() }, net.identity(2));
        let refusal = Signed::new(Refusal { batch, hop, reason: Reason::Busy }, &liar);
        let notice = Signed::new(Notice { batch, hop, missing: Owed::Receipt }, &liar);
        for word in [Evidence::Refusal(refusal), Evidence::Notice(notice)] {
            net.tell_witnesses(liar.id(), &Message::Evidence(word));
        }
        net.run(1);
        assert_eq!(net.total("listed_cascades"), 0);
    }
}

/// The witnesses that list a cascade, in the middle of each of the next rounds.
fn listers(net: &mut Net, rounds: usize) -> Vec<u64> {
    let next = |_| {
        net.run(1);
        net.total("listed_cascades")
    };
    (0..rounds).map(next).collect()
}

/// The entry's closed placard for a round, as one witness alone is shown it.
fn whisper_closed(net: &mut Net, round: Round) {
    let placard = Placard { batch: net.roster.batch(0, round), says: Says::Closed };
    let bytes = codec::encode(&Message::Placard(Box::new(Signed::new(placard, &net.identity(0)))));
    let (input, witness) = (Input::Peer { from: net.id(0), bytes }, Role::Witness.node(0));
    net.sim.world.with(net.sim.node(witness), |machine, io| machine.handle(input, io));
}

#[test]
fn what_an_entry_tells_one_witness_all_list_and_that_round_takes_no_packet() {
    let mut net = Net::start("");
    let round = net.round() + 1;
    whisper_closed(&mut net, round);
    assert_eq!(listers(&mut net, 3), [9, 0, 0]);
    let [listed, next] = [round, round + 1].map(|round| net.roster.batch(0, round));
    assert!(!net.has_returned(listed) && net.has_returned(next));
}

#[test]
fn a_round_that_most_of_its_cohort_has_joined_is_not_listed() {
    let mut net = Net::start("");
    let round = net.round();
    whisper_closed(&mut net, round);
    net.sim.run_to(net.sim.time().unwrap() + ROUND / 4);
    assert_eq!(net.total("listed_cascades"), 0);
}

/// With two hostile seats, one honest listing is all that a hostile gateway needs to move a phone. No
/// deadline can rule that out, as `docs/limits.md` says. Links here take up to 5 ms.
#[test]
fn witnesses_list_alike_unless_a_placard_is_timed_within_one_delay_of_the_last_moment() {
    let mut net = Net::start("");
    for late_ms in [-12, -10, -8, -7, 2, 3, 5] {
        let round = net.round() + 2;
        while net.round() < round {
            net.sim.world.run_for(Duration::from_millis(1));
        }
        net.sim
            .world
            .run_for(Duration::from_millis((ROUND.as_millis() as i64 / 4 + late_ms) as u64));
        whisper_closed(&mut net, round);
        net.sim.world.run_for(ROUND / 4);
        let listers = net.total("listed_cascades");
        assert_eq!(listers, if late_ms < 0 { 9 } else { 0 }, "{late_ms}");
    }
}

#[test]
fn a_silent_entry_is_listed_in_the_first_round_and_no_longer_than_its_silence() {
    let mut net = Net::start("");
    net.sever(vec![net.relay(0)], net.all(Role::Witness));
    assert_eq!(listers(&mut net, 3), [9, 9, 9]);
    net.mend();
    assert_eq!(listers(&mut net, 2), [0, 0]);
}

#[test]
fn an_entry_can_not_get_itself_listed_by_a_few_witnesses() {
    let mut net = Net::start("");
    net.sever(vec![net.relay(0)], net.all(Role::Witness)[1..].to_vec());
    assert_eq!(listers(&mut net, 3), [0, 0, 0]);
}

#[test]
fn witnesses_that_hear_no_entry_list_none() {
    let mut net = Net::start("");
    net.lose(|_, _, message| matches!(message, Message::Placard(_)));
    assert_eq!(listers(&mut net, 3), [0, 0, 0]);
}

#[test]
fn a_witness_counts_every_cascade_as_closed_when_every_relay_has_died() {
    let mut net = Net::start("");
    assert_eq!(net.total("closed_cascades"), 0);
    net.all(lanternwire_trial::Role::Relay).into_iter().for_each(|relay| net.sim.world.kill(relay));
    net.run(10);
    assert_eq!(net.total("closed_cascades"), net.total("cascades"));
}
