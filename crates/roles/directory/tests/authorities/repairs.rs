//! Early epochs that fill the places which relays have left.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lanternwire_adversary::authority::Behaviour;
use lanternwire_directory::{Cut, Document, Ledger, audit};
use lanternwire_founding::Beacon;
use lanternwire_protocol::*;

use crate::rig::{ROUND, Rig, spec};

const TERM: u32 = 120;

fn started(authorities: usize, relays: usize, liars: &[(usize, Behaviour)]) -> Rig {
    let mut spec = spec(authorities, relays);
    spec.params.epoch_rounds = TERM.into();
    let mut rig = Rig::new(1, spec, liars);
    rig.next();
    rig
}

fn next(rig: &mut Rig) -> Arc<Document> {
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
    let roster = rig.latest().verify(&rig.coalition.network).unwrap();
    let [_, _, filer, other, _] =
        roster.cascades[usize::from(cascade)].each_ref().map(|one| one.id);
    let (batch, hop) = (roster.batch(cascade, roster.starts), Hop::new(2).unwrap());
    let key = rig.relays.borrow().keys[&filer].clone();
    let notice = Signed::new(Notice { batch, hop, missing: Owed::Receipt }, &key);
    rig.submit(0, Evidence::Notice(notice));
    [filer, other]
}

fn is_repair(document: &Document) -> bool {
    document.record.term.is_repair(document.epoch())
}

fn placed(document: &Document) -> BTreeSet<NodeId> {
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
        let (mut ledger, beacon) = (Ledger::founding(network), Beacon::of(network).unwrap());
        for document in [drawn, repaired, redrawn] {
            audit(&ledger, &beacon, &document).unwrap();
            ledger.append(document).unwrap();
        }
    }
}

#[test]
fn notices_false_silence_and_a_small_loss_start_no_epoch() {
    let mut rig = started(9, 100, &[(2, Behaviour::Censor), (3, Behaviour::Censor)]);
    (1..20).for_each(|cascade| _ = cut(&mut rig, cascade));
    stop(&mut rig, 1);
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
fn a_repair_moves_nobody_out_of_a_cascade_that_it_keeps_and_spends_cut_ones_first() {
    let mut rig = started(4, 50, &[]);
    let drawn = rig.latest();
    let (down, ends) = (stop(&mut rig, 3), cut(&mut rig, 9));
    let repaired = next(&mut rig);
    let mut origins = BTreeMap::new();
    for cascade in &repaired.directory().cascades {
        let kept = |row: &&[NodeId; HOPS]| {
            row.iter().zip(cascade).all(|(was, is)| *was == is.id || down.contains(was))
        };
        origins.insert(drawn.record.term.drawn.iter().find(kept).unwrap(), cascade);
    }
    assert_eq!(origins.len(), 9);
    assert!(placed(&repaired).is_disjoint(&ends.into()));
}

#[test]
fn a_repair_reorders_the_middle_to_avoid_a_cut_and_the_new_links_cuts_soon_lapse() {
    let mut rig = started(4, 54, &[]);
    let is_link = |document: &Document, [a, b]: [NodeId; 2]| {
        let mut pairs = document.directory().cascades.iter().flat_map(|one| one.windows(2));
        pairs.any(|pair| Cut::ends(pair[0].id, pair[1].id) == Cut::ends(a, b))
    };
    let (before, first) = (rig.latest(), cut(&mut rig, 9));
    stop(&mut rig, 2);
    let repaired = next(&mut rig);
    let (cascade, _) = repaired.directory().place_of(first[0]).unwrap();
    let ids = |one: &Cascade| one.each_ref().map(|relay| relay.id);
    let [a, b, c, d, e] = ids(&before.directory().cascades[9]);
    assert_eq!(ids(&repaired.directory().cascades[usize::from(cascade)]), [a, c, b, d, e]);

    let (second, third) = (cut(&mut rig, cascade), cut(&mut rig, 0));
    assert!(!is_link(&before, second) && is_link(&before, third));
    for lengths in [3, 3, 2] {
        let document = next(&mut rig);
        assert_eq!(document.record.cuts.len(), lengths);
        assert!(document.record.cuts.iter().all(|cut| !is_link(&document, cut.ends)));
    }
}

#[test]
fn relays_that_come_back_get_their_cascades_back() {
    let mut rig = started(4, 50, &[]);
    let drawn = rig.latest();
    stop(&mut rig, 10);
    assert_eq!(next(&mut rig).directory().cascades.len(), 8);
    rig.relays.borrow_mut().down.clear();
    let restored = next(&mut rig);
    assert!(is_repair(&restored));
    assert!(
        drawn.directory().cascades.iter().all(|one| restored.directory().cascades.contains(one))
    );
}

#[test]
fn relays_that_lost_their_keys_serve_again_with_new_ones() {
    let mut rig = started(4, 50, &[]);
    rig.run(ROUND * 3);
    let relay = rig.place(0).2.id();
    rig.relays.borrow_mut().wipe(relay);
    let repaired = next(&mut rig);
    assert!(is_repair(&repaired) && placed(&repaired).contains(&relay));
}

#[test]
fn relays_that_come_and_go_get_six_repairs_at_most_and_never_put_off_the_draw() {
    let mut rig = started(4, 50, &[]);
    let mut documents = vec![rig.latest()];
    while documents.len() == 1 || is_repair(&rig.latest()) {
        if std::mem::take(&mut rig.relays.borrow_mut().down).is_empty() {
            stop(&mut rig, 10);
        }
        documents.push(next(&mut rig));
    }
    assert_eq!(documents.len(), 1 + 6 + 1);
    assert_eq!(rig.latest().directory().starts, documents[0].directory().due());
    assert!(documents.is_sorted_by(|a, b| a.directory().starts + 10 <= b.directory().starts));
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
        assert_eq!(member.strikes, u8::from(draws < 24));
        let listed = document.record.cuts.iter().any(|cut| cut.ends.contains(&ends[0]));
        assert_eq!(listed, draws <= Cut::LAPSE);
    }
    assert!(repairs >= 4);
}

#[test]
fn a_late_report_of_silence_counts_for_four_terms_however_many_repairs_they_hold() {
    let mut rig = started(4, 50, &[]);
    let [early, late, too_late] = [1, 2, 3].map(|hop| rig.place(hop));
    let suspends = |rig: &mut Rig, (batch, hop, relay): (BatchId, Hop, Identity)| {
        crate::sanctions::report_at(rig, batch, hop, 3);
        next(rig).record.member(relay.id()).unwrap().is_suspended()
    };
    for _ in 0..5 {
        if std::mem::take(&mut rig.relays.borrow_mut().down).is_empty() {
            stop(&mut rig, 10);
        }
        assert!(is_repair(&next(&mut rig)));
    }
    rig.relays.borrow_mut().down.clear();
    rig.crash(0..4);
    rig.start(0..4);
    rig.run(ROUND * 2);
    assert!(suspends(&mut rig, early));
    while rig.latest().record.term.draws(Epoch(1), rig.latest().epoch()) < 3 {
        next(&mut rig);
    }
    assert!(suspends(&mut rig, late));
    assert!(!is_repair(&rig.latest()) && !suspends(&mut rig, too_late));
}
