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

/// The most that any enemy should hold, as a multiple of chance. `journal/fishing.md` says why two hold more.
const AIM: f64 = 2.1;

/// The packets that are followed in each round. Phones send as many however few cascades are left.
const PACKETS: usize = 5;

/// The most cascades that the enemy breaks for one repair if it is sparing, and if it floods.
const FEW: usize = 4;
const MANY: usize = 12;

#[derive(Clone, Copy)]
enum Enemy {
    /// Each cascade that it breaks rests one of its relays and an honest one.
    Disputes,
    /// The same, but a few at a time and only where it has three, so that its relays last.
    Paces,
    /// It takes its own relays away for one repair, while they have free lapses.
    Lapses,
    /// It stops honest relays for one repair.
    Floods,
}

pub fn jobs(effort: Effort) -> Vec<Job> {
    use Bound::{AtLeast, AtMost, Missed};
    use Enemy::{Disputes, Floods, Lapses, Paces};
    let cases = [
        (Disputes, true, Kind::Limit, AtMost(2.0), "in one term that they save up for"),
        (Paces, true, Kind::Limit, AtMost(2.0), "if they pace that term's disputes"),
        (
            Lapses,
            true,
            Kind::Limit,
            Missed { aim: AIM, most: 3.3 },
            "if they spend nine days' lapses on it",
        ),
        (
            Floods,
            true,
            Kind::Limit,
            Missed { aim: AIM, most: 4.5 },
            "if they flood shrewdly all through it",
        ),
        (Disputes, false, Kind::Control, AtLeast(3.0), "if a term were never reset"),
    ];
    let measure = |(enemy, resets, kind, bound, name)| {
        job(move || {
            let rng = &mut Rng::seed_from_u64(effort.seed);
            let terms = (0..effort.share(TERMS).max(100)).flat_map(|_| term(enemy, resets, rng));
            let (all, case): (Vec<_>, _) = (terms.collect(), format!("wholly hostile, {name}"));
            together(&all, &[0, 1, 2, 3, 4], kind, bound, &case)
        })
    };
    cases.map(measure).into()
}

/// Each packet's cascade, as which of its relays are hostile. Repairs follow each other as
/// fast as the rules allow.
fn term(enemy: Enemy, resets: bool, rng: &mut Rng) -> Vec<[bool; HOPS]> {
    let (params, relays) = (Params::default(), candidates());
    let mut running = draw(relays.clone(), &[], &Digest(rng.random()));
    let drawn = running.iter().map(|one| one.each_ref().map(|relay| relay.id)).collect();
    let term = Term { drawn, ..Term::default() };
    let (mut all, mut away, mut lapses) = (Vec::new(), BTreeSet::new(), BTreeMap::new());
    let step = notice_rounds(&params) as usize;
    for round in (0..params.epoch_rounds).step_by(step) {
        let is_reset =
            resets && round % Term::stint(params.epoch_rounds) == 0 && term.is_patched(&running);
        let breaks = !is_reset && running.iter().all(|one| hostile(one) < HOPS);
        let gone = if breaks { enemy.takes(&running, &mut lapses) } else { Vec::new() };
        if is_reset || !gone.is_empty() {
            let were_away = away.clone();
            away.retain(|_| matches!(enemy, Enemy::Disputes | Enemy::Paces));
            away.extend(gone);
            let left = without(&relays, &away);
            let kept = if is_reset { term.restored(&left) } else { running };
            running =
                repair(&kept, term.drawn.len(), &left, &were_away, &[], &Digest(rng.random()));
        }
        let taken = running.choose_multiple(rng, step * PACKETS);
        all.extend(taken.map(|one| one.each_ref().map(is_hostile)));
    }
    all
}

impl Enemy {
    /// The relays that the next repair lacks. It spares the cascades in which it has four, because
    /// one of its own may take the fifth place there.
    fn takes(self, running: &[Cascade], lapses: &mut BTreeMap<NodeId, u64>) -> Vec<NodeId> {
        let threes = running.iter().filter(|one| hostile(one) == HOPS - 2);
        let honest = |one: &Cascade| Some(one.iter().find(|relay| !is_hostile(relay))?.id);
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
            Self::Lapses => threes.filter_map(lapsing).take(FEW).collect(),
            Self::Floods => threes.filter_map(honest).take(MANY).collect(),
        }
    }
}
