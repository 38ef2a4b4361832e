//! The mixing step: the shuffle on the way out, and its inverse on the way back.
//!
//! Only this module knows which input became which output. That pairing lives in a [`Wiring`],
//! in memory alone, and is dropped when the batch's answers have been sealed.

use lanternwire_machine::Bytes;
use lanternwire_protocol::packet::{AnswerKey, Peeled, answer_len, packet_digests};
use lanternwire_protocol::{BatchId, Digest, Hop, MailboxId, Params};

use crate::cores;

/// Answers are copied together this many at a time. The cipher would wait for memory at every line.
const GATHERED: usize = 32;

/// The step that a relay's receipt and return vouch for. The provided methods are the protocol,
/// and only the test harness's hostile relays have any others.
pub trait Mixer: Send {
    fn mix(&mut self, load: Load) -> Mixed {
        load.shuffle()
    }

    /// Turns the answers to a batch's output into the answers to its input.
    fn unmix(&mut self, _batch: &BatchId, wiring: &Wiring, answers: &[u8]) -> Vec<u8> {
        wiring.seal(answers)
    }
}

/// The mixer of every relay that this program runs.
#[derive(Clone, Copy, Debug, Default)]
pub struct Honest;

impl Mixer for Honest {}

/// A peeled batch, ready to be shuffled.
pub struct Load<'a> {
    pub params: &'a Params,
    pub batch: BatchId,
    pub hop: Hop,
    /// The digests of the input, and what each of those packets peeled to.
    pub inputs: &'a [Digest],
    pub peeled: Vec<Option<Peeled>>,
    /// The relay's own loops.
    pub added: Vec<Vec<u8>>,
}

/// A batch's output.
pub struct Mixed {
    /// In strictly rising order.
    pub digests: Vec<Digest>,
    pub packets: Vec<Bytes>,
    pub wiring: Wiring,
}

/// For each input that peeled, its place in the output and the key that seals its answer.
pub struct Wiring {
    wires: Vec<Option<(usize, AnswerKey)>>,
    answer_in: usize,
    answer_out: usize,
    /// The list of the return that is being signed, which every seal covers.
    pub(crate) failed: Vec<MailboxId>,
}

impl Load<'_> {
    pub fn shuffle(self) -> Mixed {
        let link = self.hop.index() + 1;
        let split = |one: Option<Peeled>| one.map(|one| (one.packet, one.key)).unzip();
        let (peeled, keys): (Vec<_>, Vec<_>) = self.peeled.into_iter().map(split).unzip();
        let mut places = vec![0; peeled.len() + self.added.len()];
        let all = peeled
            .into_iter()
            .chain(self.added.into_iter().map(|one| Some(one.into())))
            .enumerate();
        let all = Vec::from_iter(all.filter_map(|(from, packet)| Some((from, packet?))));
        let whole = Vec::from_iter(all.iter().map(|(_, one)| &one[..]));
        let digests = cores::digests((&whole, 1), |run| packet_digests(link, run));
        let mut order = Vec::from_iter(digests.into_iter().zip(all));
        // Sorted by digest: arrival order would reveal which input became which output.
        order.sort_unstable_by_key(|(digest, ..)| *digest);

        let (mut digests, mut packets) = (Vec::new(), Vec::new());
        for (digest, (from, packet)) in order {
            if digests.last() != Some(&digest) {
                digests.push(digest);
                packets.push(packet);
            }
            places[from] = digests.len() - 1;
        }
        let wires = keys.into_iter().zip(places).map(|(key, at)| Some((at, key?)));
        let wiring = Wiring {
            wires: wires.collect(),
            answer_in: answer_len(self.params, link),
            answer_out: answer_len(self.params, link - 1),
            failed: Vec::new(),
        };
        Mixed { digests, packets, wiring }
    }
}

impl Wiring {
    /// Seals one answer for each input. An input that didn't peel gets zeros.
    pub fn seal(&self, answers: &[u8]) -> Vec<u8> {
        let (mut sealed, run) =
            (vec![0; self.wires.len() * self.answer_out], cores::run_len(self.wires.len()));
        let runs = self.wires.chunks(run).zip(sealed.chunks_mut(run * self.answer_out));
        cores::each(runs, |(wires, sealed)| self.seal_run(wires, answers, sealed));
        sealed
    }

    fn seal_run(&self, wires: &[Option<(usize, AnswerKey)>], answers: &[u8], sealed: &mut [u8]) {
        let mut near = Vec::new();
        let gathered = wires.chunks(GATHERED).zip(sealed.chunks_mut(GATHERED * self.answer_out));
        for (wires, sealed) in gathered {
            near.clear();
            for (place, _) in wires.iter().flatten() {
                near.extend_from_slice(&answers[place * self.answer_in..][..self.answer_in]);
            }
            let outs = wires.iter().zip(sealed.chunks_exact_mut(self.answer_out));
            let outs = outs.filter_map(|(wire, out)| Some((&wire.as_ref()?.1, out)));
            for ((key, out), answer) in outs.zip(near.chunks_exact(self.answer_in)) {
                key.pass_into(answer, &self.failed, out);
            }
        }
    }

    pub fn inputs(&self) -> usize {
        self.wires.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_input_of_a_batch_that_takes_several_threads_gets_its_own_answer_under_its_own_key() {
        let (count, answer_in) = (20_003, 40);
        let key = |n: usize| borsh::from_slice(&Digest::of("key", &[&n.to_le_bytes()]).0).unwrap();
        let wire = |n: usize| (!n.is_multiple_of(1000)).then(|| (n * 7 % count, key(n)));
        let answer_out = AnswerKey::default().pass(&vec![0; answer_in], &[]).len();
        let wires = (0..count).map(wire).collect();
        let wiring = Wiring { wires, answer_in, answer_out, failed: Vec::new() };
        let answers = Vec::from_iter((0..10 * count as u32).flat_map(u32::to_le_bytes));
        let alone = |n| match wire(n) {
            Some((place, key)) => key.pass(&answers[place * answer_in..][..answer_in], &[]),
            None => vec![0; answer_out],
        };
        assert!(wiring.seal(&answers).into_iter().eq((0..count).flat_map(alone)));
    }
}
