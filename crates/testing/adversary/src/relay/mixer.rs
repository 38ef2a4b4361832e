//! Cheating in the mixing step: the lies that a receipt or a return then vouches for.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Mutex};

use lanternwire_machine::{Rng, lock};
use lanternwire_protocol::{BatchId, Digest, Hop, Round, codec};
use lanternwire_relay::{Load, Mixed, Mixer, Wiring};
use rand::{Rng as _, SeedableRng};

use super::{Behaviour, Plan};

/// The most packets that it keeps to send later.
const MAX_KEPT: usize = 4096;

/// A hostile relay's mixer, which also keeps the score.
pub struct Cheat {
    pub plan: Plan,
    pub score: Score,
    /// The rounds of the offences that nobody has been told of.
    pub untold: BTreeSet<Round>,
    /// The packets that came from the chosen phones.
    pub marked: BTreeSet<Digest>,
    /// The last batch in which it harmed a packet.
    pub harmed_in: Option<BatchId>,
    /// Batches that a notice or a refusal has ended. Their senders get that verdict and no answer.
    pub stalled: BTreeSet<BatchId>,
    kept: VecDeque<Vec<u8>>,
    pub rng: Rng,
    seed: [u8; 32],
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Score {
    /// Packets and answers dropped, delayed or altered after it acknowledged them.
    pub harmed: u64,
    /// The batches in which it cheated.
    pub offences: u64,
    pub first: Option<Round>,
}

impl Cheat {
    pub fn new(plan: Plan, rng: &mut Rng) -> Self {
        Self {
            plan,
            score: Score::default(),
            untold: BTreeSet::new(),
            marked: BTreeSet::new(),
            harmed_in: None,
            stalled: BTreeSet::new(),
            kept: VecDeque::new(),
            seed: rng.random(),
            rng: Rng::from_rng(rng),
        }
    }

    pub fn is_active(&self, round: Round) -> bool {
        self.plan.rounds.contains(&round) && !(self.plan.once && self.score.offences > 0)
    }

    /// Whether something is in its share. The same thing always gets the same answer.
    pub fn picks(&self, name: &[u8]) -> bool {
        crate::is_in_share(self.plan.share, &self.seed, name)
    }

    pub fn picks_batch(&self, batch: &BatchId) -> bool {
        self.is_active(batch.round) && self.picks(&codec::bare(batch))
    }

    pub fn offend(&mut self, round: Round, harmed: usize) {
        self.score.harmed += harmed as u64;
        self.score.offences += 1;
        self.score.first.get_or_insert(round);
        self.untold.insert(round);
    }

    /// Draws its share of the candidates, and counts them as harmed.
    fn victims(&mut self, batch: &BatchId, candidates: impl Iterator<Item = usize>) -> Vec<usize> {
        if !self.is_active(batch.round) {
            return Vec::new();
        }
        let targeted = self.plan.behaviour == Behaviour::TargetSource;
        let chosen = candidates.filter(|_| targeted || self.rng.random::<f64>() < self.plan.share);
        let victims: Vec<_> = chosen.take(if self.plan.once { 1 } else { usize::MAX }).collect();
        if !victims.is_empty() {
            self.offend(batch.round, victims.len());
            self.harmed_in = Some(*batch);
        }
        victims
    }
}

pub struct SharedCheat(pub Arc<Mutex<Cheat>>);

impl Mixer for SharedCheat {
    fn mix(&mut self, load: Load) -> Mixed {
        lock(&self.0).mix(load)
    }

    fn unmix(&mut self, batch: &BatchId, wiring: &Wiring, answers: &[u8]) -> Vec<u8> {
        lock(&self.0).unmix(batch, wiring, answers)
    }
}

impl Mixer for Cheat {
    fn mix(&mut self, mut load: Load) -> Mixed {
        use Behaviour::*;
        if self.plan.is_dormant() {
            return load.shuffle();
        }
        let behaviour = self.plan.behaviour;
        // It sends no loops, so that all that its colluders harm is honest. Packets that it kept
        // take their room.
        let room = usize::from(load.params.relay_loops).min(self.kept.len());
        load.added = self.kept.drain(..room).collect();
        let len = load.peeled.iter().flatten().next().map(|one| one.packet.len());
        load.added.retain(|packet| Some(packet.len()) == len);

        let marked =
            |at: &usize| behaviour != TargetSource || self.marked.remove(&load.inputs[*at]);
        let candidates = (0..load.peeled.len()).filter(|at| load.peeled[*at].is_some());
        let candidates: Vec<usize> = candidates.filter(marked).collect();
        let harms = matches!(
            behaviour,
            AckThenDrop | AckThenDelay | Corrupt | Stonewall | TargetSource | DropThenNotice
        ) || behaviour == PrivateNotice && load.hop == Hop::ENTRY;
        let victims =
            if harms { self.victims(&load.batch, candidates.into_iter()) } else { Vec::new() };
        for at in victims {
            match (behaviour, &mut load.peeled[at]) {
                (Corrupt, Some(peeled)) => {
                    let mut packet = peeled.packet.to_vec();
                    *packet.last_mut().expect("a packet has a tag") ^= 1;
                    peeled.packet = packet.into();
                }
                (AckThenDelay, slot) => {
                    self.kept.extend(slot.take().map(|one| one.packet.to_vec()))
                }
                (_, slot) => *slot = None,
            }
        }
        if behaviour == Replay && self.picks_batch(&load.batch) {
            let copies = load.peeled.iter().flatten().take(load.params.relay_loops.into());
            self.kept.extend(copies.map(|one| one.packet.to_vec()));
        }
        self.kept.truncate(MAX_KEPT);
        load.shuffle()
    }

    fn unmix(&mut self, batch: &BatchId, wiring: &Wiring, answers: &[u8]) -> Vec<u8> {
        let mut sealed = wiring.seal(answers);
        let is_awaited = !self.stalled.remove(batch) && wiring.inputs() > 0;
        if self.plan.behaviour == Behaviour::GarbleAnswer && is_awaited {
            let len = sealed.len() / wiring.inputs();
            // A blank answer belongs to a packet that didn't peel, and so to nobody.
            let real: Vec<usize> = (0..wiring.inputs())
                .filter(|at| sealed[at * len..][..len].iter().any(|b| *b != 0))
                .collect();
            for at in self.victims(batch, real.into_iter()) {
                sealed[at * len] ^= 1;
            }
        }
        sealed
    }
}
