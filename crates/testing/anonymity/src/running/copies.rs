//! Tagging and replay. The hop before the honest one adds copies of chosen packets in place of its
//! own loops, which no proof can catch, and the hop after looks for outputs that resemble others.

use lanternwire_protocol::packet::{Peeled, packet_digest};
use lanternwire_protocol::{Digest, Round};
use lanternwire_relay::Load;

use super::net::{Net, Setup};
use super::relay::{Glimpse, Passage};
use crate::report::Score;
use crate::{Effort, Job, Kind, job};

const QUESTION: &str = "Which of an honest hop's outputs is this packet?";

const HONEST: usize = 2;
const PHONES: usize = 20;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Trick {
    /// A copy with one bit changed, in the same batch.
    Tag,
    /// An exact copy, in the next batch.
    Replay,
}

pub fn jobs(effort: Effort) -> Vec<Job> {
    let defence = move |trick, case| {
        let (score, chance) = run(effort, trick, false);
        score.within(Kind::Defence, chance, QUESTION, case)
    };
    let control = move |trick, case| run(effort, trick, true).0.control(QUESTION, case);
    vec![
        job(move || defence(Trick::Tag, "a tagged copy goes in beside it")),
        job(move || control(Trick::Tag, "layers are not authenticated")),
        job(move || defence(Trick::Replay, "it is replayed in the next round")),
        job(move || control(Trick::Replay, "layers are not bound to their round")),
    ]
}

/// The enemy's score, and what chance would give. The target is the first input that the hop
/// before the honest one has.
fn run(effort: Effort, trick: Trick, lax: bool) -> (Score, f64) {
    let mut net = Net::start(&Setup { phones: PHONES, ..Setup::default() }, effort.seed);
    let rounds = effort.share(if lax { 200 } else { 1000 }) as u64;
    let mut meddling = Meddling { trick, lax, target: Digest::default(), copy: None, peeled: None };
    net.relays().meddle = Some(Box::new(move |load| meddling.meddle(load)));
    let first = net.round();
    net.run(rounds + 2);
    let hops = &net.relays().hops;
    let right = |round: Round| {
        let (before, honest) = (&hops[&round][HONEST - 1], &hops[&round][HONEST]);
        let truth = honest.pairing[&before.pairing[&before.inputs[0]]];
        let truth =
            honest.glimpses[honest.outputs.binary_search(&truth).expect("it was passed on")];
        let others = if trick == Trick::Tag { honest } else { &hops[&(round + 1)][HONEST] };
        // A tagged copy that got through is as good a find as its original.
        most_alike(honest, others).distance(truth) <= 1
    };
    let score = Score::of((first.0..first.0 + rounds).map(Round).map(right));
    (score, 1.0 / hops[&first][HONEST].outputs.len() as f64)
}

/// The output of `batch` that is most like another output of `others`.
fn most_alike(batch: &Passage, others: &Passage) -> Glimpse {
    let nearest = |(at, one): &(usize, &Glimpse)| {
        let itself = |other: usize| std::ptr::eq(batch, others) && other == *at;
        let rest = others.glimpses.iter().enumerate().filter(|(other, _)| !itself(*other));
        rest.map(|(_, other)| one.distance(*other)).min()
    };
    *batch.glimpses.iter().enumerate().min_by_key(nearest).expect("no batch is empty").1
}

struct Meddling {
    trick: Trick,
    /// A control: the honest hop passes the copy on, as a weaker layer would let it.
    lax: bool,
    /// The target's digest at the honest hop, and the copy that is made of it.
    target: Digest,
    copy: Option<Vec<u8>>,
    /// What the last target peeled to there.
    peeled: Option<Peeled>,
}

impl Meddling {
    fn meddle(&mut self, load: &mut Load) {
        if load.hop.index() == HONEST - 1 {
            let target = load.peeled[0].as_ref().expect("nothing is harmed before this hop");
            self.target = packet_digest(HONEST, &target.packet);
            load.added = match self.trick {
                Trick::Tag => vec![tagged(target.clone()).packet.into()],
                Trick::Replay => self.copy.replace(target.packet.to_vec()).into_iter().collect(),
            };
        } else if load.hop.index() == HONEST && self.lax {
            let at = load.inputs.binary_search(&self.target).expect("the target came");
            let last = std::mem::replace(&mut self.peeled, load.peeled[at].clone());
            let copy =
                if self.trick == Trick::Tag { self.peeled.clone().map(tagged) } else { last };
            load.peeled
                .iter_mut()
                .filter(|one| one.is_none())
                .for_each(|one| one.clone_from(&copy));
        }
    }
}

/// A stream cipher without its tag carries a changed bit straight through.
fn tagged(one: Peeled) -> Peeled {
    let mut packet = one.packet.to_vec();
    *packet.last_mut().expect("a packet is not empty") ^= 1;
    Peeled { packet: packet.into(), ..one }
}
