//! Both ends of a dispute rest, unless one of them answers for it alone.

use std::sync::Arc;

use lanternwire_adversary::authority::Behaviour::{Censor, Equivocate};
use lanternwire_auditor::audit;
use lanternwire_directory::{Cut, Document, Item, Ledger, Rest};
use lanternwire_machine::Duration;
use lanternwire_protocol::*;

use crate::repairs::{TERM, is_repair, next, placed, started, started_in_earnest};
use crate::rig::{ROUND, Rig};
use crate::sanctions::report_at;

/// Four authorities, and a first epoch that has run for long enough to know its relays.
fn running(relays: usize) -> Rig {
    let mut rig = started(4, relays, &[]);
    rig.run_to(rig.latest().directory().starts + 4);
    rig
}

/// A relay's place in the newest document, in the present round.
fn place_now(rig: &Rig, relay: NodeId) -> (BatchId, Hop, Identity) {
    let (batch, hop, key) = rig.place_of(relay);
    (BatchId { round: rig.round().max(batch.round), ..batch }, hop, key)
}

fn plead(rig: &Rig, relay: NodeId, change: impl FnOnce(&mut Pleas)) {
    change(rig.relays.borrow_mut().pleas.entry(relay).or_default());
}

/// Has one hop of a cascade dispute another, and gives the two.
fn dispute(rig: &Rig, cascade: usize, hop: usize, against: usize) -> [NodeId; 2] {
    let ends = [hop, against].map(|at| rig.latest().directory().cascades[cascade][at].id);
    let ((batch, hop, key), against) = (place_now(rig, ends[0]), Hop::new(against).unwrap());
    let signed = Signed::new(Dispute { batch, hop, against }, &key);
    plead(rig, ends[0], |pleas| pleas.dispute = Some(signed));
    ends
}

fn setback((batch, hop, key): (BatchId, Hop, Identity), rig: &Rig) {
    let signed = Signed::new(Setback { batch, hop, cause: Mishap::Swamped }, &key);
    plead(rig, key.id(), |pleas| pleas.setback = Some(signed));
}

fn pairs(document: &Document) -> Vec<[NodeId; 2]> {
    document.record.rests.pairs().collect()
}

fn pair([a, b]: [NodeId; 2]) -> [NodeId; 2] {
    Cut::ends(a, b)
}

/// Every document so far passes the audit, and none has two relays resting as a pair.
fn assert_no_pair_ever(rig: &Rig) {
    assert_audited(rig);
    assert!(rig.documents.values().all(|one| pairs(one).is_empty()));
}

fn assert_audited(rig: &Rig) {
    let network = &rig.coalition.network;
    let mut ledger = Ledger::founding(network);
    for document in rig.documents.values().skip(1) {
        let document: Arc<Document> = codec::decode(&codec::encode(document)).unwrap();
        audit(&ledger, &document).unwrap();
        ledger.append(document).unwrap();
    }
}

/// Waits until a relay has a place, with time left for a repair, and gives its cascade and hop.
fn placed_again(rig: &mut Rig, relay: NodeId) -> (usize, usize) {
    loop {
        let (latest, round) = (rig.latest(), rig.round());
        let has_time = (latest.directory().starts..latest.directory().due() - 16).contains(&round);
        match latest.directory().place_of(relay).filter(|_| has_time) {
            Some((cascade, hop)) => return (cascade.into(), hop.index()),
            None => rig.run(ROUND),
        }
    }
}

/// Has a neighbour dispute a relay, which pleads a setback or not. Gives the two, and the repair.
fn quarrel(rig: &mut Rig, relay: NodeId, pleads: bool) -> ([NodeId; 2], Arc<Document>) {
    let (cascade, hop) = placed_again(rig, relay);
    rig.relays.borrow_mut().pleas.clear();
    if pleads {
        setback(place_now(rig, relay), rig);
    }
    (dispute(rig, cascade, hop.checked_sub(1).unwrap_or(1), hop), next(rig))
}

fn short(document: &Document) -> Round {
    document.directory().starts + Rest::SHORT_ROUNDS
}

fn long(document: &Document) -> Round {
    let terms = document.directory().due() + Rest::TERMS * u64::from(TERM);
    terms.max(document.directory().starts + Rest::LONG_ROUNDS)
}

#[test]
fn both_ends_rest_for_128_rounds_the_first_time_whatever_two_liars_do() {
    let mut rig = started(9, 25, &[(2, Censor), (3, Equivocate)]);
    let relay = rig.place(2).2.id();
    let ([signer, other], mut document) = quarrel(&mut rig, relay, false);
    let until = short(&document);
    assert!(is_repair(&document));
    while document.directory().starts < until {
        assert_eq!(document.standing(signer), Standing::Resting { with: Some(other), until });
        assert_eq!(document.standing(other), Standing::Resting { with: Some(signer), until });
        let spares: Vec<_> = document.directory().unplaced.iter().map(|one| one.id).collect();
        assert!(spares.contains(&signer) && spares.contains(&other));
        assert!(document.record.conduct.is_empty() && document.record.suspended().count() == 0);
        document = next(&mut rig);
    }
    assert!(document.directory().starts < until + 8 && placed(&document).len() == 25);
    assert_audited(&rig);
}

#[test]
fn a_disputed_cascades_other_relays_are_placed_again_within_four_rounds() {
    let mut rig = started_in_earnest(62);
    rig.run_to(rig.round() + 4);
    for turn in 0..8 {
        rig.run(Duration::from_millis(500 * turn + 250));
        let (signed, ends) = (rig.round(), dispute(&rig, 0, 3, 2));
        (0..4).for_each(|seat| rig.ping(seat, ends[0]));
        let repaired = rig.next_within(4);
        assert!(repaired.directory().starts <= signed + 4, "turn {turn}");
        assert_eq!(pairs(&repaired).last(), Some(&pair(ends)));
        assert_eq!(placed(&repaired).len() as u64, (60 - 2 * turn) / 5 * 5);
        rig.run_to(repaired.directory().starts);
    }
}

#[test]
fn a_first_rest_ends_at_a_reset_which_puts_the_drawn_cascades_back() {
    let mut rig = started_in_earnest(32);
    let drawn = rig.latest();
    rig.run_to(rig.round() + 4);
    dispute(&rig, 0, 3, 2);
    assert_eq!(pairs(&rig.next_within(6)).len(), 1);
    let reset = rig.next_within(100);
    assert!(reset.directory().starts < drawn.directory().starts + 104 && pairs(&reset).is_empty());
    assert!(!reset.record.term.is_patched(&reset.directory().cascades));
}

#[test]
fn each_later_rest_is_long_for_both_ends_though_one_is_fresh() {
    let mut rig = running(30);
    let relay = rig.place(1).2.id();
    quarrel(&mut rig, relay, false);
    for _ in 0..3 {
        let ([other, _], document) = quarrel(&mut rig, relay, false);
        let until = long(&document);
        assert_eq!(document.standing(other), Standing::Resting { with: Some(relay), until });
    }
}

#[test]
fn only_a_neighbours_own_fresh_dispute_rests_anyone() {
    let mut rig = running(30);
    dispute(&rig, 0, 1, 3);
    dispute(&rig, 1, 2, 2);
    let forged = dispute(&rig, 2, 1, 2)[0];
    let stranger = rig.place(4).2;
    plead(&rig, forged, |pleas| {
        pleas.dispute = Some(Signed::new(pleas.dispute.take().unwrap().body, &stranger));
    });
    let hoarder = dispute(&rig, 3, 1, 2)[0];
    let saved = rig.relays.borrow_mut().pleas.remove(&hoarder).unwrap();
    rig.run_to(rig.round() + Rest::ROUNDS + 1);
    plead(&rig, hoarder, |pleas| *pleas = saved);
    assert!(!is_repair(&next(&mut rig)));
    assert_no_pair_ever(&rig);
}

#[test]
fn a_relay_takes_only_one_other_with_it() {
    let mut rig = running(20);
    let [first, hostile] = dispute(&rig, 0, 1, 2);
    let [second, _] = dispute(&rig, 0, 3, 2);
    dispute(&rig, 0, 2, 3);
    next(&mut rig);
    let resting = pairs(&next(&mut rig));
    assert!(resting == [pair([hostile, first])] || resting == [pair([hostile, second])]);
}

#[test]
fn a_dead_relay_lapses_alone() {
    let mut rig = running(21);
    let [signer, dead] = dispute(&rig, 0, 1, 2);
    rig.relays.borrow_mut().down.insert(dead);
    assert!(placed(&next(&mut rig)).contains(&signer));
    rig.relays.borrow_mut().down.clear();
    next(&mut rig);
    assert_eq!([signer, dead].map(|relay| rig.lapses_left(relay)), [3, 2]);
    assert_no_pair_ever(&rig);
}

/// A liar's witness passes the dispute on at once, while the paused relay still counts as live.
#[test]
fn a_paused_relay_has_its_say_before_anyone_rests_and_one_with_no_excuse_rests() {
    let rests = |has_excuse: bool| {
        let mut rig = running(21);
        let [signer, paused] = dispute(&rig, 0, 1, 2);
        let place = place_now(&rig, paused);
        rig.relays.borrow_mut().down.insert(paused);
        [signer, paused].into_iter().for_each(|relay| rig.ping(0, relay));
        rig.run(ROUND * 3 / 2);
        if has_excuse {
            setback(place, &rig);
        }
        rig.relays.borrow_mut().down.clear();
        assert!(is_repair(&next(&mut rig)));
        rig.documents.values().any(|one| pairs(one) == [pair([signer, paused])])
    };
    assert_eq!([true, false].map(rests), [false, true]);
}

#[test]
fn a_setback_costs_nothing_without_a_dispute() {
    let mut rig = running(10);
    setback(rig.place(2), &rig);
    let document = next(&mut rig);
    assert!(!is_repair(&document) && document.record.rests == Default::default());
}

#[test]
fn a_relay_that_pleads_rests_alone_at_once_on_the_same_count_and_is_never_suspended() {
    let mut rig = running(20);
    let relay = rig.place(2).2.id();
    for length in [short, long, long, long, long] {
        let ([other, _], document) = quarrel(&mut rig, relay, true);
        let until = length(&document);
        assert_eq!(document.standing(relay), Standing::Resting { with: None, until });
        assert!(document.record.rests.settled(other).is_none());
    }
    assert!(rig.latest().record.conduct.is_empty());
    assert_no_pair_ever(&rig);
}

#[test]
fn a_setback_that_comes_late_frees_the_other_end_whose_next_rest_is_still_its_first() {
    let mut rig = running(22);
    let place = place_now(&rig, rig.place(2).2.id());
    let ([other, relay], rested) = quarrel(&mut rig, place.2.id(), false);
    assert_eq!(pairs(&rested), [pair([other, relay])]);
    setback(place, &rig);
    let freed = next(&mut rig);
    assert!(is_repair(&freed) && freed.standing(other) == Standing::Good);
    assert_eq!(freed.standing(relay), Standing::Resting { with: None, until: short(&rested) });
    let (_, again) = quarrel(&mut rig, other, true);
    assert_eq!(again.standing(other), Standing::Resting { with: None, until: short(&again) });
}

#[test]
fn a_setback_in_an_earlier_place_answers_for_no_dispute_in_the_next() {
    let mut rig = running(27);
    let relay = rig.latest().directory().cascades[1][2].id;
    let old = place_now(&rig, relay);
    dispute(&rig, 0, 1, 2);
    next(&mut rig);
    let (cascade, hop) = placed_again(&mut rig, relay);
    setback(old, &rig);
    let ends = dispute(&rig, cascade, hop - 1, hop);
    assert!(pairs(&next(&mut rig)).contains(&pair(ends)));
}

#[test]
fn a_plea_of_being_cut_off_rests_nobody_if_most_relays_make_it_and_is_spent() {
    let rests = |others: usize| {
        let mut rig = running(20);
        let relay = rig.place(2).2.id();
        let rest = placed(&rig.latest()).into_iter().filter(|one| *one != relay).take(others);
        for one in rest.chain([relay]) {
            let (batch, hop, key) = place_now(&rig, one);
            let signed = Signed::new(Setback { batch, hop, cause: Mishap::CutOff }, &key);
            plead(&rig, one, |pleas| pleas.setback = Some(signed));
        }
        dispute(&rig, 0, 1, 2);
        let document = next(&mut rig);
        assert!(
            is_repair(&document)
                && document.record.rests.settled(relay).unwrap().answered > Epoch(0)
        );
        document.record.rests.of(relay).is_some()
    };
    assert_eq!([9, 10].map(rests), [true, false]);
}

#[test]
fn losing_touch_with_the_witnesses_after_a_rest_has_begun_frees_nobody() {
    let mut rig = running(22);
    let (batch, hop, key) = place_now(&rig, rig.place(2).2.id());
    let (ends, _) = quarrel(&mut rig, key.id(), false);
    let late = Signed::new(Setback { batch, hop, cause: Mishap::CutOff }, &key);
    plead(&rig, key.id(), |pleas| pleas.setback = Some(late));
    assert_eq!(pairs(&next(&mut rig)), [pair(ends)]);
}

#[test]
fn a_conviction_or_a_suspension_frees_the_other_end_and_shortens_no_rest() {
    let mut rig = running(24);
    let ((liar, proof), (batch, hop, silent)) = (rig.fork(1), rig.place(3));
    let sound = [dispute(&rig, 0, 0, 1)[0], dispute(&rig, 0, 4, 3)[0]];
    // The first dispute to be heard may start a repair without the other.
    let first = next(&mut rig);
    let both = if pairs(&first).len() < 2 { next(&mut rig) } else { first.clone() };
    assert_eq!(pairs(&both).len(), 2);
    let rested = if first.record.rests.of(silent.id()).is_some() { first } else { both };
    rig.submit(0, proof);
    report_at(&mut rig, batch, hop, 3);
    rig.run(ROUND * 12);
    let freed = rig.latest();
    assert!(is_repair(&freed) && freed.record.expelled().eq([liar]));
    assert_eq!(sound.map(|relay| freed.standing(relay)), [Standing::Good; 2]);
    assert!(matches!(freed.standing(silent.id()), Standing::Suspended { .. }));
    let rest = freed.record.rests.of(silent.id()).unwrap();
    assert_eq!((rest.with, rest.until), (None, short(&rested)));
}

#[test]
fn at_most_two_thirds_rest_and_the_oldest_pairs_return_first() {
    let mut rig = running(30);
    let mut all = Vec::new();
    while all.len() < 12 {
        all.push(pair(dispute(&rig, 0, 0, 1)));
        let document = next(&mut rig);
        assert_eq!(pairs(&document), all[all.len().saturating_sub(10)..]);
        rig.run_to(document.directory().starts);
    }
    assert_eq!(rig.latest().directory().cascades.len(), 2);
}

#[test]
fn nobody_rests_where_that_would_leave_no_cascade() {
    let mut rig = running(6);
    dispute(&rig, 0, 1, 2);
    assert_eq!(next(&mut rig).directory().cascades.len(), 1);
    assert_no_pair_ever(&rig);
}

#[test]
fn a_dispute_counts_only_in_enough_reports_to_include_an_honest_one() {
    let rests = |seats: usize| {
        let mut rig = running(22);
        let signer = dispute(&rig, 0, 1, 2)[0];
        let signed = rig.relays.borrow_mut().pleas.remove(&signer).unwrap().dispute.unwrap();
        for witness in rig.witnesses.clone().into_iter().take(seats) {
            rig.world.with(witness, |one, _| one.liaison.note_dispute(signed.clone()));
        }
        let stopped = rig.latest().directory().cascades[1][0].id;
        rig.relays.borrow_mut().down.insert(stopped);
        let repaired = next(&mut rig);
        assert!(repaired.record.basis.items.contains(&Item::Dispute(signed)));
        pairs(&repaired).len()
    };
    assert_eq!([1, 2].map(rests), [0, 1]);
}
