//! Early epochs that fill the places which relays have left.

use std::collections::BTreeSet;
use std::sync::Arc;

use lanternwire_adversary::authority::Behaviour;
use lanternwire_auditor::audit;
use lanternwire_directory::{Cut, Document, Ledger};
use lanternwire_founding::Spec;
use lanternwire_machine::Duration;
use lanternwire_protocol::*;
use rand::Rng as _;

use crate::rig::{ROUND, Rig, spec};

pub const TERM: u32 = 120;

pub fn started(authorities: usize, relays: usize, liars: &[(usize, Behaviour)]) -> Rig {
    let mut spec = spec(authorities, relays);
    spec.params.epoch_rounds = TERM.into();
    let mut rig = Rig::new(1, spec, liars);
    rig.next();
    rig
}

/// With rounds of four seconds, and terms of an hour.
pub fn started_in_earnest(relays: usize) -> Rig {
    let mut rig = Rig::new(1, Spec::named(Params::default(), 4, relays, 1), &[]);
    let starts = rig.next_within(10).directory().starts;
    rig.run_to(starts);
    rig
}

pub fn next(rig: &mut Rig) -> Arc<Document> {
    let document = rig.next_within(TERM / crate::rig::EPOCH_ROUNDS + 1);
    rig.run(ROUND * 2);
    document
}

/// Stops one relay in each of the first `cascades`.
fn stop(rig: &mut Rig, cascades: usize) -> BTreeSet<NodeId> {
    let latest = rig.latest();
    let hit = latest.directory().cascades.iter().take(cascades).enumerate();
    let down: BTreeSet<_> = hit.map(|(index, one)| one[index % HOPS].id).collect();
    rig.relays.borrow_mut().down.extend(&down);
    down
}

fn cut(rig: &mut Rig, cascade: u16) -> [NodeId; 2] {
    cut_after(rig, cascade, 2)
}

fn cut_after(rig: &mut Rig, cascade: u16, hop: usize) -> [NodeId; 2] {
    let roster = rig.latest().verify(&rig.coalition.network).unwrap();
    let [filer, other] = [hop, hop + 1].map(|at| roster.cascades[usize::from(cascade)][at].id);
    let (batch, hop) = (roster.batch(cascade, roster.starts), Hop::new(hop).unwrap());
    rig.lose(0, batch, hop);
    [filer, other]
}

pub fn is_repair(document: &Document) -> bool {
    document.record.term.is_repair(document.epoch())
}

pub fn placed(document: &Document) -> BTreeSet<NodeId> {
    document.directory().cascades.iter().flatten().map(|one| one.id).collect()
}

#[test]
fn stopped_relays_are_replaced_within_rounds_whatever_two_liars_do() {
    for lie in [Behaviour::Silent, Behaviour::Censor, Behaviour::Equivocate] {
        let mut rig = started(9, 50, &[(2, lie), (3, lie)]);
        let drawn = rig.latest();
        rig.run(ROUND * 20);
        let (down, then) = (stop(&mut rig, 5), rig.world.elapsed());
        let repaired = next(&mut rig);
        assert!(rig.world.elapsed() < then + ROUND * 16, "{lie:?}");
        assert_eq!(repaired.directory().cascades.len(), 9);
        assert!(placed(&repaired).is_disjoint(&down));
        assert_eq!(repaired.directory().due(), drawn.directory().due());

        let redrawn = next(&mut rig);
        assert!(!is_repair(&redrawn));
        assert_eq!(redrawn.directory().starts, drawn.directory().due());
        assert_eq!(redrawn.directory().params, drawn.directory().params);

        let network = &rig.coalition.network;
        let mut ledger = Ledger::founding(network);
        for document in [drawn, repaired, redrawn] {
            audit(&ledger, &document).unwrap();
            ledger.append(document).unwrap();
        }
    }
}

#[test]
fn a_loss_without_a_spare_moves_no_other_cascade_and_false_silence_starts_no_epoch() {
    let mut rig = started(9, 100, &[(2, Behaviour::Censor), (3, Behaviour::Censor)]);
    let before = rig.latest();
    stop(&mut rig, 1);
    let repair = next(&mut rig);
    let [old, new] = [&before, &repair].map(|one| {
        BTreeSet::from_iter(
            one.directory().cascades.iter().map(|five| five.each_ref().map(|it| it.id)),
        )
    });
    assert!(is_repair(&repair) && new.len() == 19 && new.is_subset(&old));
    assert_eq!(repair.record.conduct.len(), 1);
    assert!(!is_repair(&next(&mut rig)));
}

#[test]
fn two_authorities_that_see_damage_alone_start_no_epoch() {
    let mut rig = started(9, 50, &[]);
    let latest = rig.latest();
    let hidden: BTreeSet<_> = latest.directory().cascades.iter().map(|one| one[0].id).collect();
    for seat in [2, 3] {
        rig.world.with(rig.witnesses[seat], |one, _| one.deaf_to = hidden.clone()).unwrap();
    }
    rig.run(ROUND * 30);
    assert_eq!([2, 4].map(|seat| rig.status(seat)["state"] == "agreeing"), [true, false]);
    assert!(!is_repair(&next(&mut rig)));
}

#[test]
fn a_lone_cascade_is_rebuilt_with_a_spare_and_its_relays_are_kept_apart() {
    let mut rig = started(4, 101, &[]);
    for _ in 0..3 {
        let before = rig.latest();
        rig.run_to(before.directory().starts + 10);
        rig.relays.borrow_mut().down.clear();
        let (down, then) = (stop(&mut rig, 1), rig.world.elapsed());
        let repaired = next(&mut rig);
        let (old, new) = (&before.directory().cascades, &repaired.directory().cascades);
        assert!(ROUND * repaired.directory().starts.0 as u32 <= then + ROUND * 8);
        assert_eq!(new.len(), 20);
        assert_eq!(&placed(&before) - &placed(&repaired), down);
        let shared = |a: &Cascade, b: &Cascade| a.iter().filter(|one| b.contains(one)).count();
        assert!(new.iter().all(|one| shared(one, &old[0]) <= 1));
        assert!(old[1..].iter().zip(new).all(|(was, is)| shared(was, is) >= HOPS - 1));
    }
}

#[test]
fn a_relay_that_drains_and_stays_is_replaced_within_two_repairs() {
    let mut rig = started(4, 51, &[]);
    let relay = rig.place(2).2.id();
    for _ in 0..2 {
        rig.lapse(rig.place_of(relay), None);
        let repaired = next(&mut rig);
        assert!(is_repair(&repaired) && repaired.directory().cascades.len() == 10);
    }
    assert!(rig.latest().record.rests.relays().eq([relay]));
}

#[test]
fn the_cut_of_a_link_that_a_repair_made_lapses_sooner() {
    let mut rig = started(4, 51, &[]);
    stop(&mut rig, 1);
    next(&mut rig);
    cut(&mut rig, 9);
    assert_eq!([(); 3].map(|()| next(&mut rig).record.cuts.len()), [1, 1, 0]);
}

#[test]
fn one_quick_restart_starts_no_epoch_and_a_second_does() {
    let mut rig = started(4, 50, &[]);
    let relay = rig.place(2).2.id();
    let repairs = [(); 2].map(|()| {
        rig.lapse(rig.place_of(relay), Some(Reason::Restarted));
        is_repair(&next(&mut rig))
    });
    assert_eq!(repairs, [false, true]);
}

#[test]
fn each_of_twenty_cascades_that_break_in_a_row_is_rebuilt_within_four_rounds_of_the_proof() {
    let mut rig = started_in_earnest(74);
    for _ in 0..20 {
        // With no spare left, it takes the relays of two broken cascades to make one.
        let broken = 1 + usize::from(rig.latest().directory().unplaced.is_empty());
        let (shown, cascades) = (rig.round(), rig.latest().directory().cascades.clone());
        cascades.iter().take(broken).for_each(|one| rig.submit(1, rig.fork_by(one[2].id)));
        let repaired = rig.next_within(4);
        assert!(repaired.directory().starts <= shown + 4);
        let left = 74 - repaired.record.expelled().count();
        assert_eq!(repaired.directory().cascades.len(), left / HOPS);
        // The next is shown at any time from now on, even before this repair has started.
        let pause = rig.world.rng().random_range(100..9000);
        rig.run(Duration::from_millis(pause));
    }
}

#[test]
fn cuts_start_no_epoch_move_nobody_in_a_repair_and_are_listed_at_the_draw() {
    let mut rig = started(4, 46, &[]);
    let drawn = rig.latest();
    let links: [&[usize]; 7] = [&[0], &[1], &[2], &[3], &[0, 1], &[1, 2], &[0, 1, 2, 3]];
    let mut ends = BTreeSet::new();
    for (cascade, hops) in (2..).zip(links) {
        let all = hops.iter().map(|hop| cut_after(&mut rig, cascade, *hop));
        ends.extend(all.map(|[a, b]| Cut::ends(a, b)));
    }
    rig.run(ROUND * 30);
    assert_eq!(rig.latest().epoch(), drawn.epoch());
    stop(&mut rig, 1);
    let repaired = next(&mut rig);
    assert!(is_repair(&repaired) && repaired.record.cuts.is_empty());
    for relay in drawn.directory().cascades[1..].iter().flatten() {
        let hop = |document: &Document| document.directory().place_of(relay.id).map(|at| at.1);
        assert_eq!(hop(&repaired), hop(&drawn));
    }
    let redrawn = std::iter::repeat_with(|| next(&mut rig)).find(|one| !is_repair(one)).unwrap();
    assert!(redrawn.record.cuts.iter().map(|cut| cut.ends).eq(ends));
}

#[test]
fn no_document_has_the_ends_of_a_cut_link_as_neighbours() {
    let mut rig = started(4, 31, &[]);
    for turn in 0..24 {
        for cascade in 0..rig.latest().directory().cascades.len() {
            cut_after(&mut rig, cascade as u16, (turn + cascade) % 4);
        }
        rig.relays.borrow_mut().down.clear();
        if turn % 3 == 0 {
            stop(&mut rig, 1);
        }
        let document = next(&mut rig);
        for pair in document.directory().cascades.iter().flat_map(|one| one.windows(2)) {
            let ends = Cut::ends(pair[0].id, pair[1].id);
            assert!(document.record.cuts.iter().all(|cut| cut.ends != ends), "turn {turn}");
        }
    }
}

#[test]
fn a_cascade_too_small_to_part_its_cuts_keeps_them_and_starts_no_more_epochs() {
    let mut rig = started(4, 5, &[]);
    for _ in 0..4 {
        (0..4).for_each(|hop| _ = cut_after(&mut rig, 0, hop));
        let document = next(&mut rig);
        assert!(document.directory().cascades.len() == 1 && !is_repair(&document));
    }
}

#[test]
fn relays_that_come_back_get_their_cascades_back() {
    let mut rig = started(4, 50, &[]);
    stop(&mut rig, 10);
    assert_eq!(next(&mut rig).directory().cascades.len(), 8);
    rig.relays.borrow_mut().down.clear();
    let restored = next(&mut rig);
    assert!(is_repair(&restored));
    assert_eq!(restored.directory().cascades.len(), 10);
}

#[test]
fn relays_that_lost_their_keys_serve_again_with_new_ones() {
    let mut rig = started(4, 50, &[]);
    rig.run(ROUND * 3);
    let relay = rig.place(0).2.id();
    rig.relays.borrow_mut().wipe(relay);
    rig.lapse(rig.place(0), Some(Reason::NoMixKey));
    let repaired = next(&mut rig);
    assert!(is_repair(&repaired) && placed(&repaired).contains(&relay));
}

#[test]
fn relays_that_come_and_go_are_followed_by_repairs_and_never_put_off_the_draw() {
    let mut spec = spec(4, 100);
    spec.params.epoch_rounds = 270;
    let mut rig = Rig::new(1, spec, &[]);
    rig.next();
    let mut documents = vec![rig.latest()];
    while documents.len() == 1 || is_repair(&rig.latest()) {
        // A reset may come before they are missed.
        let are_missed = placed(&rig.latest()).is_disjoint(&rig.relays.borrow().down);
        if are_missed {
            rig.relays.borrow_mut().down.clear();
            stop(&mut rig, 15);
        }
        documents.push(next(&mut rig));
    }
    assert!(documents.len() > 30, "{}", documents.len());
    assert_eq!(rig.latest().directory().starts, documents[0].directory().due());
    assert!(documents.is_sorted_by(|a, b| a.directory().starts + 2 <= b.directory().starts));
}

#[test]
fn each_return_of_relays_brings_a_repair_that_places_them_though_the_ration_is_spent() {
    let mut rig = started(4, 100, &[]);
    let all = placed(&rig.latest());
    for hop in 0..HOPS {
        let down =
            rig.latest().directory().cascades.iter().take(15).map(|one| one[hop].id).collect();
        rig.relays.borrow_mut().down = down;
        assert_eq!(next(&mut rig).directory().cascades.len(), 17);
        rig.relays.borrow_mut().down.clear();
        let repaired = next(&mut rig);
        assert!(is_repair(&repaired) && placed(&repaired) == all, "hop {hop}");
    }
}

/// The documents of a term of three stints, at whose start a relay stops, for good or for a while.
fn term_with_a_stop(comes_back: bool) -> Vec<Arc<Document>> {
    let mut spec = spec(4, 104);
    spec.params.epoch_rounds = 300;
    let mut rig = Rig::new(1, spec, &[(2, Behaviour::Censor)]);
    let mut documents = vec![rig.next()];
    stop(&mut rig, 1);
    documents.push(rig.next());
    if comes_back {
        rig.relays.borrow_mut().down.clear();
    }
    while is_repair(&rig.latest()) {
        documents.push(rig.next_within(21));
    }
    let network = &rig.coalition.network;
    let mut ledger = Ledger::founding(network);
    for document in &documents {
        audit(&ledger, document).unwrap();
        ledger.append(document.clone()).unwrap();
    }
    documents
}

#[test]
fn what_repairs_made_is_undone_as_each_stint_begins_whatever_a_liar_does() {
    let documents = term_with_a_stop(false);
    let [drawn, _, second, third, redrawn] = &documents[..] else { panic!("{}", documents.len()) };
    let into_term = |one: &Document| one.directory().starts.0 - drawn.directory().starts.0;
    assert!((100..104).contains(&into_term(second)) && (200..204).contains(&into_term(third)));
    assert_eq!(into_term(redrawn), 300);
    let made = |one: &Document| &fives(one) - &fives(drawn);
    for pair in documents[1..4].windows(2) {
        assert_eq!((made(&pair[1]).len(), fives(&pair[1]).len()), (HOPS, 20));
        assert!(made(&pair[0]).is_disjoint(&made(&pair[1])));
    }
}

#[test]
fn a_relay_that_has_come_back_gets_its_own_place_back_and_then_no_reset_is_needed() {
    let documents = term_with_a_stop(true);
    let [drawn, repaired, reset, _] = &documents[..] else { panic!("{}", documents.len()) };
    assert!(fives(repaired) != fives(drawn) && fives(reset) == fives(drawn));
}

fn fives(document: &Document) -> BTreeSet<[NodeId; HOPS]> {
    document.directory().cascades.iter().map(|one| one.each_ref().map(|relay| relay.id)).collect()
}

#[test]
fn repairs_shorten_no_suspension_and_no_cut() {
    let mut rig = started(4, 27, &[]);
    let (ends, silent) = (cut(&mut rig, 4), crate::sanctions::report_silence(&mut rig, 1, 3));
    let (mut draws, mut repairs) = (0, 0);
    while draws <= Cut::LAPSE {
        if std::mem::take(&mut rig.relays.borrow_mut().down).is_empty() && draws < 2 {
            stop(&mut rig, 4);
        }
        let document = next(&mut rig);
        *(if is_repair(&document) { &mut repairs } else { &mut draws }) += 1;
        let member = document.record.member(silent).unwrap();
        assert_eq!(member.is_suspended(), draws < 2);
        assert_eq!(member.strikes, 1);
        let listed = document.record.cuts.iter().any(|cut| cut.ends.contains(&ends[0]));
        assert_eq!(listed, (1..=Cut::LAPSE).contains(&draws));
    }
    assert!(repairs >= 4);
}

#[test]
fn a_late_report_of_silence_counts_for_four_terms_however_many_repairs_they_hold() {
    let mut rig = started(4, 50, &[]);
    let [early, late, too_late] = [1, 2, 3].map(|hop| rig.place(hop));
    let is_charged = |rig: &mut Rig, (batch, hop, relay): (BatchId, Hop, Identity)| {
        crate::sanctions::report_at(rig, batch, hop, 3);
        next(rig).record.conduct_of(relay.id()).is_some()
    };
    let others = rig.latest().directory().cascades[1..].to_vec();
    for hop in 0..5 {
        if std::mem::take(&mut rig.relays.borrow_mut().down).is_empty() {
            rig.relays.borrow_mut().down = others.iter().map(|one| one[hop].id).collect();
        }
        assert!(is_repair(&next(&mut rig)));
    }
    rig.relays.borrow_mut().down.clear();
    rig.crash(0..4);
    rig.start(0..4);
    rig.run(ROUND * 2);
    assert!(is_charged(&mut rig, early));
    while rig.latest().record.term.draws(Epoch(1), rig.latest().epoch()) < 3 {
        next(&mut rig);
    }
    assert!(is_charged(&mut rig, late));
    while rig.latest().record.term.draws(Epoch(1), rig.latest().epoch()) < 4 {
        next(&mut rig);
    }
    assert!(!is_charged(&mut rig, too_late));
}

#[test]
fn relays_that_were_away_for_the_draw_get_their_cascades_back_within_rounds() {
    let mut rig = started(4, 15, &[]);
    let (all, due) = (placed(&rig.latest()), rig.latest().directory().due());
    rig.run_to(due - 9);
    rig.relays.borrow_mut().down.extend(all.iter().skip(5));
    rig.run_to(due + 4);
    assert!(!is_repair(&rig.latest()) && placed(&rig.latest()).len() == 5);
    rig.relays.borrow_mut().down.clear();
    rig.run_to(due + 14);
    assert_eq!(placed(&rig.latest()), all);
}

/// Cuts a link that a repair made, and gives the network if the third draw after that joins its ends.
fn rejoined_after_a_cut(seed: u64) -> Option<Rig> {
    let mut spec = spec(4, 6);
    spec.params.epoch_rounds = 40;
    let mut rig = Rig::new(seed, spec, &[]);
    let drawn = rig.next();
    stop(&mut rig, 1);
    let repaired = next(&mut rig);
    let ends_at = |hop: usize| [hop, hop + 1].map(|at| repaired.directory().cascades[0][at].id);
    let hop = (0..HOPS - 1).find(|hop| !joins(&drawn, ends_at(*hop)))?;
    let ends = cut_after(&mut rig, 0, hop);
    assert!(is_repair(&repaired) && next(&mut rig).record.cuts.len() == 1);
    while rig.latest().record.term.draws(repaired.epoch(), rig.latest().epoch()) < 3 {
        next(&mut rig);
    }
    (rig.latest().record.cuts.is_empty() && joins(&rig.latest(), ends)).then_some(rig)
}

#[test]
fn a_cut_that_has_lapsed_does_not_come_back_when_a_draw_joins_its_ends() {
    let mut rig = (1..40).find_map(rejoined_after_a_cut).unwrap();
    let document = next(&mut rig);
    assert!(document.record.cuts.is_empty() && !is_repair(&document));
}

fn joins(document: &Document, [a, b]: [NodeId; 2]) -> bool {
    let mut links = document.record.term.drawn.iter().flat_map(|five| five.windows(2));
    links.any(|link| Cut::ends(link[0], link[1]) == Cut::ends(a, b))
}
