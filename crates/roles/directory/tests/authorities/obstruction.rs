//! A day of terms at full size, on the document builder alone. Each document is built from one
//! authority's signed report, and the relays only sign what the test asks of them.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use lanternwire_crypto::MixKey;
use lanternwire_directory::{
    BadBasis, Basis, Checked, Cut, Item, Lapse, Ledger, Loss, Report, Term, build,
};
use lanternwire_founding::{Coalition, SeedSignature, Spec};
use lanternwire_machine::Rng;
use lanternwire_protocol::*;
use rand::seq::IteratorRandom;
use rand::{Rng as _, SeedableRng};

use crate::rig::seen;

const RELAYS: usize = 300;

struct Chain {
    coalition: Coalition,
    ledger: Ledger,
    keys: BTreeMap<NodeId, Identity>,
    hostile: BTreeSet<NodeId>,
    offers: BTreeMap<NodeId, Item>,
    authentic: HashSet<Digest>,
    rng: Rng,
}

impl Chain {
    fn new(hostile: usize) -> Self {
        let mut rng = Rng::seed_from_u64(1);
        let spec = Spec::named(Params::default(), 1, RELAYS, 1);
        let coalition = Coalition::generate(spec, &mut rng).unwrap();
        let mut chain = Self {
            ledger: Ledger::founding(&coalition.network),
            keys: coalition.relays.iter().map(|key| (key.id(), key.clone())).collect(),
            hostile: coalition.relays.iter().take(hostile).map(Identity::id).collect(),
            offers: BTreeMap::new(),
            authentic: HashSet::new(),
            coalition,
            rng,
        };
        chain.agree(Round(0), Vec::new(), &BTreeSet::new());
        chain
    }

    /// Builds the next document from a report in `round`, of these items and all who aren't `away`.
    fn agree(&mut self, round: Round, mut items: Vec<Item>, away: &BTreeSet<NodeId>) {
        let last = self.ledger.roster();
        let (network, epoch) = (last.network, last.epoch + 1);
        // The others' offers stand.
        for (id, key) in self.keys.iter().filter(|(id, _)| last.place_of(**id).is_none()) {
            let peers = Address { host: id.short(), port: 1 };
            let (mix_key, endpoint) = (MixKey::default(), Endpoint { peers, public_port: 2 });
            let offer = Descriptor { network, epoch, issued: round, mix_key, endpoint };
            self.offers.insert(*id, Item::Descriptor(Signed::new(offer, key)));
        }
        items.extend(
            self.offers.iter().filter(|one| !away.contains(one.0)).map(|one| one.1.clone()),
        );
        let (checked, key) = (self.check(round, items), &self.coalition.authorities[0].authority);
        let mut document = build(&self.ledger, &checked.unwrap(), SeedSignature(self.rng.random()));
        document.certified.signatures = vec![(0, key.sign(&document.directory().digest()))];
        self.ledger.append(Arc::new(document)).unwrap();
    }

    fn check(&mut self, round: Round, items: Vec<Item>) -> Result<Checked, BadBasis> {
        let (last, key) = (self.ledger.roster(), &self.coalition.authorities[0].authority);
        let (network, epoch, previous) = (last.network, last.epoch + 1, last.digest());
        let report = Report { network, epoch, previous, round, items: Digest::default() };
        Basis::sign(report, items, key).check(&self.ledger, 1, &mut self.authentic)
    }

    /// Whether a report in this round would lead to a repair. If not, it reports for the draw.
    fn repairs_or_draws(&mut self, round: Round) -> bool {
        let last = self.ledger.roster();
        let (may_repair, due) = (round + 2 <= last.last_repair(), last.due());
        if !may_repair {
            self.agree(due - last.params.lead_rounds, Vec::new(), &BTreeSet::new());
        }
        may_repair
    }

    /// The round in which the authorities would next report for a reset.
    fn next_reset(&self) -> Option<Round> {
        let (last, stint) = (self.ledger.roster(), Term::stint(Params::default().epoch_rounds));
        let stints_left = (last.due().0 - last.starts.0 - 1) / stint;
        let is_patched = self.ledger.record().term.is_patched(&last.cascades);
        is_patched.then(|| last.due() - (stints_left * stint + 2))
    }

    /// For each cascade that has any, a hostile hop and an honest one beside it.
    fn fronts(&mut self, round: Round) -> Vec<(BatchId, [(Hop, Identity); 2])> {
        let roster = self.ledger.roster();
        let front = |(index, cascade): (u16, &Cascade)| {
            let id = |hop: Hop| cascade[hop.index()].id;
            let links = Hop::all().zip(Hop::all().skip(1)).flat_map(|(a, b)| [[a, b], [b, a]]);
            let mixed = links
                .filter(|ends| ends.map(|hop| self.hostile.contains(&id(hop))) == [true, false]);
            let ends = mixed.choose(&mut self.rng)?.map(|hop| (hop, self.keys[&id(hop)].clone()));
            Some((roster.batch(index, round), ends))
        };
        (0..).zip(&roster.cascades).filter_map(front).collect()
    }
}

fn dispute(batch: BatchId, (hop, key): &(Hop, Identity), against: Hop) -> Item {
    Item::Dispute(Signed::new(Dispute { batch, hop: *hop, against }, key))
}

/// The cascades with no hostile relay, on average over 24 terms. Each other one carries nothing,
/// and one of its links is disputed once it has run for `patience` rounds.
fn carrying(hostile: usize, patience: u64) -> f64 {
    let mut chain = Chain::new(hostile);
    let (first, rounds) = (chain.ledger.roster().starts, 24 * Params::default().epoch_rounds);
    let mut sum = 0;
    while chain.ledger.roster().starts < first + rounds {
        let last = chain.ledger.roster().clone();
        let fronts = chain.fronts(last.starts + patience);
        let disputed = if fronts.is_empty() { last.due() } else { last.starts + patience + 2 };
        // A reset comes without them, and their count of rounds starts again.
        let round = chain.next_reset().map_or(disputed, |reset| reset.min(disputed));
        if chain.repairs_or_draws(round) {
            let due = fronts.iter().filter(|_| round == disputed);
            let disputes = due.map(|(batch, [bad, good])| dispute(*batch, good, bad.0));
            chain.agree(round, disputes.collect(), &BTreeSet::new());
        }
        let is_sound = |one: &&Cascade| one.iter().all(|relay| !chain.hostile.contains(&relay.id));
        let lasted = chain.ledger.roster().starts.0 - last.starts.0;
        sum += last.cascades.iter().filter(is_sound).count() as u64 * lasted;
    }
    sum as f64 / rounds as f64
}

/// A link that stalls is disputed within about ten rounds, and one that crawls within minutes.
#[test]
fn of_300_relays_60_obstructors_leave_34_cascades_and_100_leave_18() {
    for (hostile, least) in [(60, 34.0), (100, 18.0)] {
        let means = [10, 60].map(|patience| carrying(hostile, patience));
        println!("{hostile} obstructors: {means:.1?} cascades carry");
        assert!(means.iter().all(|mean| *mean >= least), "{hostile}: {means:?}");
    }
}

#[test]
fn each_relay_that_a_flood_lets_go_anchors_a_new_cascade_of_its_own() {
    for turn in 0..20 {
        let mut chain = Chain::new(0);
        // A whole cascade leaves nothing to rebuild, and so leaves the ration for the next repair.
        let back =
            BTreeSet::from(chain.ledger.roster().cascades[turn].each_ref().map(|one| one.id));
        chain.agree(chain.ledger.roster().starts + 1, Vec::new(), &back);
        let last = chain.ledger.roster().clone();
        let broken = &last.cascades[turn..turn + HOPS];
        let stopped = broken.iter().map(|one| one[turn % HOPS].id).collect();
        chain.agree(last.starts + 1, Vec::new(), &stopped);
        let now = &chain.ledger.roster().cascades;
        assert_eq!(now.len(), 59);
        for new in &now[last.cascades.len() - broken.len()..] {
            assert_eq!(new.iter().filter(|relay| back.contains(&relay.id)).count(), 1);
            assert!(new.iter().all(|relay| !broken.as_flattened().contains(relay)));
        }
    }
}

/// Each stint's ration allows two such repairs. The first is a reset, and the run crosses two draws.
#[test]
fn relays_let_go_from_several_cascades_anchor_new_ones_in_stint_after_stint() {
    let (mut chain, stint) = (Chain::new(0), Term::stint(Params::default().epoch_rounds));
    // One that was stopped a second time would take a short rest.
    let (first, mut spent) = (chain.ledger.roster().starts, BTreeSet::new());
    for turn in 0..20 {
        let begins = first + turn as u64 * stint;
        chain.repairs_or_draws(begins);
        let mut stopped = BTreeSet::new();
        for round in [begins + 1, begins + 5] {
            let (last, back) = (chain.ledger.roster().clone(), stopped);
            let fresh = |one: &Cascade| {
                let from_turn = one.iter().cycle().skip(turn).take(HOPS);
                Some((from_turn.map(|one| one.id).find(|id| !spent.contains(id))?, one.clone()))
            };
            let broken: Vec<_>;
            (stopped, broken) = last.cascades[2 * turn..].iter().filter_map(fresh).take(3).unzip();
            spent.extend(stopped.iter().copied());
            chain.agree(round, Vec::new(), &stopped);
            let now = &chain.ledger.roster().cascades;
            assert_eq!(now.len(), 59);
            // Two relays are left over as spares, and those may be ones that came back.
            let placed = back.iter().filter(|id| chain.ledger.roster().place_of(**id).is_some());
            let new = now[last.cascades.len() - broken.len()..].iter();
            let anchored = new.filter(|one| one.iter().any(|relay| back.contains(&relay.id)));
            assert_eq!(anchored.clone().count(), placed.count());
            assert!(anchored.flatten().all(|relay| !broken.as_flattened().contains(relay)));
        }
    }
}

/// Stops one more relay in each of so many cascades, and gives the cascades that the repair has.
fn stop_more(chain: &mut Chain, stopped: &mut BTreeSet<NodeId>, cascades: usize) -> usize {
    let last = chain.ledger.roster().clone();
    stopped.extend(last.cascades.iter().take(cascades).map(|one| one[0].id));
    chain.agree(last.starts + 1, Vec::new(), stopped);
    chain.ledger.roster().cascades.len()
}

#[test]
fn a_stint_rebuilds_six_cascades_for_nothing_and_the_rest_come_back_with_their_relays() {
    let (mut chain, mut stopped) = (Chain::new(0), BTreeSet::new());
    let drawn = chain.ledger.roster().clone();
    assert_eq!([5, 5, 3].map(|more| stop_more(&mut chain, &mut stopped, more))[..2], [59, 56]);
    assert!(chain.ledger.roster().cascades.len() <= 53);
    chain.agree(chain.ledger.roster().starts + 1, Vec::new(), &BTreeSet::new());
    assert_eq!(chain.ledger.roster().cascades, drawn.cascades);

    let firsts = |from: usize| drawn.cascades[from..from + 5].iter().map(|one| one[1].id).collect();
    chain.agree(chain.ledger.roster().starts + 1, Vec::new(), &firsts(20));
    assert_eq!(chain.ledger.roster().cascades.len(), 55);
    chain.agree(drawn.starts + Term::stint(drawn.params.epoch_rounds), Vec::new(), &firsts(20));
    assert_eq!(chain.ledger.roster().cascades.len(), 59);
}

/// An enemy could otherwise spend the ration, and then close every cascade but its own.
#[test]
fn the_ration_never_keeps_a_quarter_of_the_cascades_closed() {
    let (mut chain, mut stopped) = (Chain::new(0), BTreeSet::new());
    for more in [10, 4, 4, 4, 4, 30, 4, 4, 4] {
        let cascades = stop_more(&mut chain, &mut stopped, more);
        assert!(4 * cascades > 3 * ((RELAYS - stopped.len()) / HOPS), "{cascades}");
    }
}

#[test]
fn however_many_repairs_a_term_holds_only_the_cuts_of_its_draw_and_its_latest_epochs_stand() {
    let (mut chain, mut drawn, mut losses) = (Chain::new(RELAYS / 3), None, Vec::new());
    let links = chain.ledger.record().term.drawn.iter().flat_map(|five| five.windows(2));
    let mut is_lost = BTreeMap::from_iter(links.map(|two| (Cut::ends(two[0], two[1]), false)));
    for turn in 0..2 * Cut::EPOCHS as usize {
        let last = chain.ledger.roster().clone();
        let mut fronts = chain.fronts(last.starts);
        let ends =
            |(_, [one, other]): &(_, [(_, Identity); 2])| Cut::ends(one.1.id(), other.1.id());
        drawn.get_or_insert(Vec::from_iter(fronts.iter().map(ends)));
        // A report holds one loss for each link of the draw, whatever its epoch.
        fronts.retain(|one| {
            is_lost.get_mut(&ends(one)).is_none_or(|it| !std::mem::replace(it, true))
        });
        let loss = |(batch, [(hop, _), (other, _)]): (BatchId, [(Hop, Identity); 2])| {
            let seen = seen(&chain.coalition, 1, batch, hop.min(other));
            Item::Loss(Loss { seen, heirs: Vec::new() })
        };
        let new = Vec::from_iter(fronts.into_iter().map(loss));
        losses.push((last.epoch, new));
        let stopped = last.cascades.iter().take(10).map(|one| one[turn % HOPS].id).collect();
        chain.agree(last.starts + 1, Vec::new(), &stopped);
    }
    let (due, epoch) = (chain.ledger.roster().due(), chain.ledger.next_epoch());
    let stale = losses.extract_if(.., |(of, _)| *of > Epoch(1) && *of + Cut::EPOCHS < epoch);
    let (_, stale) = stale.last().unwrap();
    assert!(chain.check(due, stale).is_err());
    chain.agree(due, losses.into_iter().flat_map(|(_, all)| all).collect(), &BTreeSet::new());
    let (cuts, epoch) = (&chain.ledger.record().cuts, chain.ledger.epoch());
    let oldest = cuts.iter().filter(|cut| !cut.drawn).map(|cut| cut.epoch).min();
    assert_eq!(oldest, Some(epoch - Cut::EPOCHS));
    assert!(
        drawn.unwrap().iter().all(|ends| cuts.iter().any(|cut| cut.drawn && cut.ends == *ends))
    );
}

#[test]
fn a_drawn_link_that_failed_in_an_early_repair_is_cut_however_many_follow() {
    let mut chain = Chain::new(0);
    let repair = |chain: &mut Chain| {
        chain.agree(chain.ledger.roster().starts + 1, Vec::new(), &BTreeSet::new());
        chain.ledger.roster().clone()
    };
    let early = repair(&mut chain);
    let seen = seen(&chain.coalition, 1, early.batch(0, early.starts), Hop::ENTRY);
    let loss = vec![Item::Loss(Loss { seen, heirs: Vec::new() })];
    assert!(chain.check(early.due(), loss.clone()).is_ok());
    (0..Cut::EPOCHS).for_each(|_| drop(repair(&mut chain)));
    assert!(
        chain.check(early.due(), loss.clone()).is_ok(),
        "the draw takes no evidence of the loss"
    );
    chain.agree(early.due(), loss, &BTreeSet::new());
    assert_eq!(chain.ledger.record().cuts.len(), 1);
}

#[test]
fn nothing_that_hostile_relays_sign_or_leave_unsaid_raises_their_share_of_those_that_can_serve() {
    let mut chain = Chain::new(RELAYS / 3);
    let (mut late, mut most_resting) = (Vec::new(), 0);
    for _ in 0..150 {
        let starts = chain.ledger.roster().starts;
        let round = starts + chain.rng.random_range(2..60);
        if !chain.repairs_or_draws(round) {
            late.clear();
            continue;
        }
        // A report holds one setback for each relay.
        let mut setbacks: BTreeMap<_, _> = late.drain(..).collect();
        let (mut items, mut away) = (Vec::new(), BTreeSet::new());
        for (batch, [bad, good]) in chain.fronts(round - 2) {
            let (hop, key) = bad.clone();
            let setback = Setback { batch, hop, cause: Mishap::Swamped };
            let setback = (key.id(), Item::Setback(Signed::new(setback, &key)));
            match chain.rng.random_range(0..16) {
                0 => {}
                1 => setbacks.extend([setback]),
                2 => late.push(setback),
                3 => _ = away.insert(key.id()),
                4 => items.push(Item::Lapse(Lapse::Drain(Signed::new(Drain { batch, hop }, &key)))),
                _ => continue,
            }
            items.push(dispute(batch, &bad, good.0));
        }
        chain.agree(round, items.into_iter().chain(setbacks.into_values()).collect(), &away);

        let record = chain.ledger.record();
        let out: BTreeSet<_> = record.rests.relays().chain(record.suspended()).collect();
        let honest: Vec<_> = out.difference(&chain.hostile).collect();
        assert!(2 * honest.len() <= out.len(), "{} of {} are honest", honest.len(), out.len());
        for relay in &honest {
            let standing = chain.ledger.latest().standing(**relay);
            let Standing::Resting { with: Some(other), .. } = standing else {
                panic!("{standing:?}")
            };
            assert!(chain.hostile.contains(&other));
        }
        most_resting = most_resting.max(honest.len());
    }
    let record = chain.ledger.record();
    assert!(most_resting > 30 && record.members.iter().any(|member| member.strikes > 0));
}
