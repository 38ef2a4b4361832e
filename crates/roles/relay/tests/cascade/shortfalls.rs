//! Where a promise is not kept to the letter, since keeping it would blame an honest relay in a run
//! that looks the same. `journal/bugs/exceptions-to-the-promises.md` has each argument.

use lanternwire_adversary::relay::Behaviour::*;
use lanternwire_adversary::relay::Plan;
use lanternwire_protocol::Params;

use crate::rig::{Rig, params};

pub fn long_term() -> Rig {
    Rig::with(1, Params { epoch_rounds: 400, witness_loops: 8, ..params() }, 10, 12)
}

#[test]
#[should_panic(expected = "it is not expelled")]
fn a_relay_that_signs_for_a_batch_and_drops_all_of_it_is_expelled() {
    let mut rig = Rig::new(1);
    rig.corrupt_one(2, Withhold);
    rig.next_draw();
    let document = rig.next_draw();
    assert!(rig.score(2).harmed > 0);
    assert!(document.record.expelled().any(|id| id == rig.id(2)), "it is not expelled");
}

#[test]
#[should_panic(expected = "an honest relay rests")]
fn an_obstructor_takes_no_honest_neighbour_out_with_it() {
    let mut rig = long_term();
    rig.corrupt_one(2, Deaf);
    rig.run_until(30, |rig| rig.document().record.rests.of(rig.id(2)).is_some());
    assert_eq!(rig.document().record.rests.relays().count(), 1, "an honest relay rests");
}

#[test]
#[should_panic(expected = "it keeps its place")]
fn an_entry_that_keeps_a_tenth_of_its_answers_loses_its_place() {
    let mut rig = long_term();
    rig.corrupt([(0, Plan { share: 0.1, ..Plan::new(KeepAnswers) })]);
    rig.run(64);
    println!(
        "DBG {:?} {:?} {:?} {:?} {:?}",
        rig.tally,
        rig.tap().disputes,
        rig.tap().setbacks,
        rig.document().record.rests,
        rig.id(0)
    );
    assert!(rig.score(0).offences > 0);
    assert!(rig.document().directory().place_of(rig.id(0)).is_none(), "it keeps its place");
}
