//! A day of terms at full size, on the document builder alone. Each document is built from one
//! authority's signed report, and the relays only sign what the test asks of them.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use lanternwire_crypto::MixKey;
use lanternwire_directory::{Basis, Item, Lapse, Ledger, Report, build};
use lanternwire_founding::{Coalition, SeedSignature, Spec};
use lanternwire_machine::Rng;
use lanternwire_protocol::*;
use rand::seq::IteratorRandom;
use rand::{Rng as _, SeedableRng};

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
        let (last, key) = (self.ledger.roster(), &self.coalition.authorities[0].authority);
        let (network, epoch, previous) = (last.network, last.epoch + 1, last.digest());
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
        let report = Report { network, epoch, previous, round, items: Digest::default() };
        let checked = Basis::sign(report, items, key).check(&self.ledger, 1, &mut self.authentic);
        let mut document = build(&self.ledger, &checked.unwrap(), SeedSignature(self.rng.random()));
        document.certified.signatures = vec![(0, key.sign(&document.directory().digest()))];
        self.ledger.append(Arc::new(document)).unwrap();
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
        let round = if fronts.is_empty() { last.due() } else { last.starts + patience + 2 };
        if chain.repairs_or_draws(round) {
            let disputes = fronts.iter().map(|(batch, [bad, good])| dispute(*batch, good, bad.0));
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
