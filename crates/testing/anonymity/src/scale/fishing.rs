//! A third of the relays spend all that they have on one chosen term. They break cascades until
//! they hold a whole one, and start again whenever a reset takes it from them.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_directory::{Conduct, Term, draw, notice_rounds, repair};
use lanternwire_machine::Rng;
use lanternwire_protocol::{Cascade, Digest, HOPS, NodeId, Params};
use rand::seq::IndexedRandom;
use rand::{Rng as _, SeedableRng};

use super::placement::together;
use super::repairs::{disputed, hostile, without};
use super::{candidates, is_hostile};
use crate::{Bound, Effort, Job, Kind, job};

const TERMS: usize = 500;

/// The most that any enemy should hold, as a multiple of chance. `journal/fishing.md` says why one holds more.
pub(super) const AIM: f64 = 2.1;

/// The packets that are followed in each round. Phones send as many however few cascades are left.
pub(super) const PACKETS: usize = 5;

/// The most cascades that the enemy breaks for one repair if it is sparing, and if it floods.
const FEW: usize = 4;
const MANY: usize = 12;

/// With so many broken at once, over a quarter of the cascades are missing, and repairs have no ration.
const MASS: usize = 20;

#[derive(Clone, Copy)]
enum Enemy {
    /// Each cascade that it breaks rests one of its relays and an honest one.
    Disputes,
    /// The same, but a few at a time and only where it has three, so that its relays last.
    Paces,
    /// It takes up to so many of its own relays away at a time, while they have free lapses.
    Lapses(usize),
    /// It stops up to so many honest relays at a time.
    Floods(usize),
    /// The same two, a few and a dozen at a time, which go on when the ration is spent.
    LapsesOn,
    FloodsOn,
    /// It floods a dozen, and once it holds a cascade it stops others, to drive phones there.
    Starves,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Design {
    Shipped,
    Unrationed,
    NeverReset,
}

pub fn jobs(effort: Effort) -> Vec<Job> {
    use Bound::{AtLeast, AtMost, Missed};
    use Design::{NeverReset, Shipped, Unrationed};
    use Enemy::{Disputes, Floods, FloodsOn, Lapses, LapsesOn, Paces, Starves};
    let missed = Missed { aim: AIM, most: 6.0 };
    let cases = [
        (Disputes, Shipped, AtMost(2.0), "in one term that they save up for"),
        (Paces, Shipped, AtMost(2.0), "if they pace that term's disputes"),
        (Lapses(FEW), Shipped, AtMost(AIM), "if they spend nine days' lapses on it"),
        (Lapses(MASS), Shipped, AtMost(AIM), "if they spend those twenty at a time"),
        (Floods(MANY), Shipped, AtMost(AIM), "if they flood shrewdly all through it"),
        (LapsesOn, Shipped, AtMost(AIM), "if they go on lapsing past the ration"),
        (FloodsOn, Shipped, AtMost(AIM), "if they flood a dozen past the ration"),
        (Starves, Shipped, AtMost(AIM), "if they flood on, to drive phones to theirs"),
        (Floods(MASS), Shipped, missed, "if they flood twenty at a time"),
        (Floods(MANY), Unrationed, AtLeast(3.0), "if they flooded and repairs had no ration"),
        (Disputes, NeverReset, AtLeast(3.0), "if a term were never reset"),
    ];
    let measure = |(enemy, design, bound, name)| {
        job(move || {
            let rng = &mut Rng::seed_from_u64(effort.seed);
            let terms = (0..effort.share(TERMS).max(100)).flat_map(|_| term(enemy, design, rng));
            let (all, case): (Vec<_>, _) = (terms.collect(), format!("wholly hostile, {name}"));
            let kind = if design == Shipped { Kind::Limit } else { Kind::Control };
            together(&all, &[0, 1, 2, 3, 4], kind, bound, &case)
        })
    };
    cases.map(measure).into()
}

/// Each packet's cascade, as which of its relays are hostile. Repairs follow each other as
/// fast as the rules allow.
fn term(enemy: Enemy, design: Design, rng: &mut Rng) -> Vec<[bool; HOPS]> {
    let (params, relays) = (Params::default(), candidates());
    let drawn = draw(relays.clone(), &[], &Digest(rng.random()));
    let fives = drawn.iter().map(|one| one.each_ref().map(|relay| relay.id)).collect();
    let (mut term, mut running) = (Term { drawn: fives, ..Term::default() }, drawn.clone());
    let (mut all, mut away, mut lapses) = (Vec::new(), BTreeSet::new(), BTreeMap::new());
    let step = notice_rounds(&params) as usize;
    let pays = matches!(enemy, Enemy::Disputes | Enemy::Paces);
    for round in (0..params.epoch_rounds).step_by(step) {
        let begins_stint = round % Term::stint(params.epoch_rounds) == 0;
        let is_reset = design != Design::NeverReset && begins_stint;
        if begins_stint || design == Design::Unrationed {
            term.rebuilt = 0;
        }
        let base = if is_reset { &drawn } else { &running };
        let room = match design {
            Design::Unrationed => MANY,
            _ => Term::RATION - usize::from(term.rebuilt),
        };
        let gone = match base.iter().any(|one| hostile(one) == HOPS) {
            false if pays && is_reset => Vec::new(),
            false => enemy.takes(base, room, &mut lapses),
            true => enemy.starves(base, room, &away),
        };
        if is_reset || !gone.is_empty() {
            let were_away = away.clone();
            away.retain(|_| pays);
            away.extend(gone);
            let (left, seed) = (without(&relays, &away), Digest(rng.random()));
            let is_broken = |one: &&Cascade| one.iter().any(|relay| away.contains(&relay.id));
            let is_paid = pays || design == Design::Unrationed;
            let paid = if is_paid { base.iter().filter(is_broken).count() } else { 0 };
            running = term.ration(base, &left, paid, |kept, most| {
                repair(kept, most.min(drawn.len()), &left, &were_away, &[], &seed)
            });
        }
        let taken = (0..step * PACKETS).filter_map(|_| running.choose(rng));
        all.extend(taken.map(|one| one.each_ref().map(is_hostile)));
    }
    all
}

impl Enemy {
    /// The relays that the next repair lacks, when the ration has `room` for so many. It spares the
    /// cascades in which it has four, because one of its own may take the fifth place there.
    fn takes(
        self,
        running: &[Cascade],
        room: usize,
        lapses: &mut BTreeMap<NodeId, u64>,
    ) -> Vec<NodeId> {
        let holding = |count| running.iter().filter(move |one| hostile(one) == count);
        let threes = holding(HOPS - 2);
        let mixed = threes.clone().chain(holding(2)).chain(holding(1));
        let lapsing = |one: &Cascade| {
            let own = one.iter().filter(|relay| is_hostile(relay)).map(|relay| relay.id);
            let relay = own.min_by_key(|relay| lapses.get(relay).copied())?;
            let had = lapses.entry(relay).or_default();
            *had += 1;
            (*had <= Conduct::ALLOWANCE).then_some(relay)
        };
        match self {
            Self::Disputes => disputed(running).collect(),
            Self::Paces => disputed(&threes.take(FEW).cloned().collect::<Vec<_>>()).collect(),
            Self::Lapses(MASS) => mixed.filter_map(lapsing).take(MASS).collect(),
            Self::Floods(MASS) => mixed.filter_map(honest).take(MASS).collect(),
            Self::LapsesOn => threes.filter_map(lapsing).take(FEW).collect(),
            Self::FloodsOn => threes.filter_map(honest).take(MANY).collect(),
            _ if room == 0 => Vec::new(),
            // Four survivors make no cascade, so it breaks at least two.
            Self::Lapses(_) => threes.filter_map(lapsing).take(room.clamp(2, FEW)).collect(),
            _ => threes.filter_map(honest).take(room.clamp(2, MANY)).collect(),
        }
    }

    /// Those that it stops while it holds a cascade, once no repair would send guests there.
    fn starves(self, running: &[Cascade], room: usize, away: &BTreeSet<NodeId>) -> Vec<NodeId> {
        let starves = matches!(self, Self::Starves) && room == 0 && away.len() < MANY;
        let more = running.iter().filter_map(honest);
        away.iter().copied().chain(more).take(if starves { MANY } else { 0 }).collect()
    }
}

fn honest(cascade: &Cascade) -> Option<NodeId> {
    Some(cascade.iter().find(|relay| !is_hostile(relay))?.id)
}
