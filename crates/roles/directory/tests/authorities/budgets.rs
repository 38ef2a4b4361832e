//! One peer can take only so much of an authority's line and time.

use std::cell::Cell;
use std::rc::Rc;

use lanternwire_directory::talk::{Hello, Talk};
use lanternwire_directory::{Item, Lapse};
use lanternwire_machine::Duration;
use lanternwire_protocol::*;
use lanternwire_world::Fate;

use crate::repairs::started;
use crate::rig::{ROUND, Rig};

/// Has the authority of seat 1 say these things to that of seat 0, all at once.
fn pester(rig: &mut Rig, all: impl Iterator<Item = Talk>) {
    let to = rig.coalition.authorities[0].authority.id();
    rig.world.with(rig.authorities[1], |_, io| all.for_each(|one| io.send(to, one.to_message())));
    rig.run(ROUND / 2 - Duration::from_millis(1));
}

#[test]
fn greetings_that_claim_to_lack_everything_are_answered_only_so_often() {
    let mut rig = started(4, 10, &[]);
    rig.submit(0, rig.fork(1).1);
    let (boot, lists) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(0)));
    let (ends, seen) = ([0, 1].map(|seat| rig.authorities[seat].0), (boot.clone(), lists.clone()));
    rig.world.watch(move |one| {
        match Talk::from_message(one.bytes).filter(|_| [one.from, one.to] == ends) {
            Some(Talk::Hello(hello)) => seen.0.set(hello.boot),
            Some(Talk::Items { .. }) => seen.1.set(seen.1.get() + 1),
            _ => {}
        }
        Fate::Pass
    });
    rig.run(ROUND);
    let hello = Hello { network: rig.coalition.network.id(), echo: boot.get(), ..Hello::default() };
    pester(&mut rig, std::iter::repeat_n(Talk::Hello(Box::new(hello)), 200));
    assert!((8..=40).contains(&lists.get()), "{}", lists.get());
}

#[test]
fn a_peer_that_sends_a_false_item_has_no_more_checked_in_that_tick() {
    let mut rig = started(4, 10, &[]);
    let pooled = |rig: &Rig| rig.status(0)["pooled_items"].as_u64().unwrap();
    let (batch, hop, key) = rig.place(1);
    let sound =
        Signed::new(Drain { batch: BatchId { round: batch.round + 50, ..batch }, hop }, &key);
    let forged = Signed { body: Drain { batch, hop }, ..sound.clone() };
    let [sound, forged] = [sound, forged].map(|drain| Talk::Items {
        boot: 0,
        from: 0,
        to: 0,
        items: vec![Item::Lapse(Lapse::Drain(drain))],
    });
    let before = pooled(&rig);
    pester(&mut rig, [forged, sound.clone()].into_iter());
    assert_eq!(pooled(&rig), before);
    rig.run(ROUND);
    pester(&mut rig, [sound].into_iter());
    assert_eq!(pooled(&rig), before + 1);
}
