//! The number of lanes follows the median of the seats' demand.

use lanternwire_protocol::*;

use crate::rig::{ROUND, Rig, spec};

const TERM: u64 = 120;

/// Nine seats and twelve cascades, just after their first draw.
fn founded(lanes: u16) -> Rig {
    let mut spec = spec(9, 60);
    spec.params = Params { lanes, epoch_rounds: TERM, least_line: 1 << 30, ..spec.params };
    let mut rig = Rig::new(1, spec, &[]);
    rig.next_within(9);
    offer(&mut rig, 8, |_| 1000);
    rig
}

/// For so many rounds, each seat's gateways are offered a ninth of what `demand` gives for it.
fn offer(rig: &mut Rig, rounds: u64, demand: impl Fn(usize) -> u32) {
    for _ in 0..rounds {
        let round = Round(rig.world.elapsed().div_duration_f64(ROUND) as u64);
        for (seat, witness) in rig.witnesses.clone().into_iter().enumerate() {
            rig.world
                .with(witness, |one, io| one.liaison.note_demand((round, demand(seat) / 9), io));
        }
        rig.run(ROUND);
    }
}

fn lanes(rig: &Rig) -> u16 {
    rig.latest().directory().params.lanes
}

#[test]
fn a_surge_widens_the_network_at_once_and_moves_no_relay() {
    let mut rig = founded(3);
    let before = rig.latest().directory().clone();
    offer(&mut rig, 3, |_| 20_000);
    let after = rig.latest().directory().clone();
    assert_eq!((after.epoch, after.params.lanes), (before.epoch + 1, 12), "it allows for the rise");
    assert_eq!(after.params.stored_share, Share(500));
    assert_eq!((after.term_seed, after.due()), (before.term_seed, before.due()));
    let ids = |one: &Directory| Vec::from_iter(one.relays().map(|(id, _)| id));
    assert_eq!(ids(&after), ids(&before));
    let roster = rig.latest().verify(&rig.coalition.network).unwrap();
    assert_eq!(
        (roster.next_settings().lanes, roster.next_settings().stored_share),
        (3, Share::ALL)
    );
    assert_eq!(crate::charters::audited(&rig).roster().params.lanes, 12);
}

#[test]
fn it_narrows_only_after_thirty_quiet_rounds() {
    let mut rig = founded(3);
    offer(&mut rig, 3, |_| 20_000);
    offer(&mut rig, 25, |_| 1000);
    assert_eq!(lanes(&rig), 12);
    offer(&mut rig, 8, |_| 1000);
    assert_eq!((lanes(&rig), rig.latest().directory().params.stored_share), (3, Share::ALL));
}

#[test]
fn four_seats_of_nine_change_no_width_even_at_a_draw() {
    for (first, most, few) in [(3, 1000, u32::MAX), (12, 40_000, 0)] {
        let mut rig = founded(first);
        offer(&mut rig, TERM, |seat| if seat % 2 == 1 { few } else { most });
        assert_eq!((rig.latest().epoch(), lanes(&rig)), (Epoch(2), first));
    }
}

#[test]
fn a_width_that_was_never_filled_stands_until_the_draw() {
    let mut rig = founded(24);
    offer(&mut rig, TERM - 30, |_| 1000);
    assert_eq!(lanes(&rig), 24);
    offer(&mut rig, 30, |_| 1000);
    assert_eq!(lanes(&rig), 3);
}

#[test]
fn seats_that_hear_of_no_demand_keep_the_width() {
    let mut rig = founded(24);
    rig.next_within(9);
    assert_eq!(lanes(&rig), 24);
}
