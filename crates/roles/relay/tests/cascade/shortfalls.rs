//! Where a promise is not kept to the letter, since keeping it would blame an honest relay in a run
//! that looks the same. `journal/bugs/exceptions-to-the-promises.md` has each argument.

use std::cell::Cell;
use std::rc::Rc;

use lanternwire_adversary::relay::Behaviour::*;
use lanternwire_protocol::wire::Response;
use lanternwire_protocol::{Params, codec};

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

/// The same answers are kept at every seat.
#[test]
#[should_panic(expected = "it keeps its place")]
fn an_entry_that_keeps_a_tenth_of_its_answers_loses_its_place() {
    let mut rig = long_term();
    let (entry, kept) = (rig.id(0), Rc::new(Cell::new(0)));
    let count = kept.clone();
    rig.block(move |passing| {
        let is_kept = matches!(codec::decode(passing.bytes), Ok(Response::Answered(one))
            if one.returned.signer == entry && one.answer[0] < 26);
        count.update(|count| count + u32::from(is_kept));
        is_kept
    });
    rig.run(64);
    assert!(kept.get() > 0);
    assert!(rig.document().directory().place_of(entry).is_none(), "it keeps its place");
}
