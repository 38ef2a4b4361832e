//! Following one packet along a checked chain, and building the proof where a hop lied.

use std::collections::BTreeMap;

use lanternwire_crypto::Hashing;
use lanternwire_crypto::merkle::{Absence, Commitment, Path, Tree};
use lanternwire_protocol::packet::{
    Layer, LayerSecret, Peeled, Sent, answer_digest, packet_digest, peel_revealed,
};
use lanternwire_protocol::{
    Complaint, Delivered, Digest, Finding, Garbling, HOPS, Hop, Omission, Opening, OtherAnswer,
    Proof, Receipt, Signed, Stall, Verdict,
};

use crate::judge::is_sealing;
use crate::{Chain, Conviction, judge, slices};

/// The end of a complaint.
#[derive(Clone, Debug)]
pub enum Examined {
    Guilty(Box<Conviction>),
    Reply(Finding),
}

/// The trees over checked lists that findings have needed. One takes milliseconds to build, so
/// whoever examines many complaints about a batch keeps them.
#[derive(Default)]
pub struct Trees(BTreeMap<Commitment, Tree>);

/// A chain's list, with the commitment that it was checked against.
type Listed<'a> = (Commitment, &'a [Digest]);

/// A packet that a hop signed for and passed on.
struct Passage<'a> {
    chain: &'a Chain,
    receipt: &'a Signed<Receipt>,
    lists: [Listed<'a>; 2],
    /// Its index in the input, and the peeled packet's in the output.
    places: [usize; 2],
    peeled: Peeled,
}

/// Checks what the complaint's hop, and the one after, did with its packet and its answer.
pub fn examine(chain: &Chain, complaint: &Complaint) -> Examined {
    examine_with(chain, complaint, &mut Trees::default())
}

/// As [`examine`], building only the trees that `trees` lacks.
pub fn examine_with(chain: &Chain, complaint: &Complaint, trees: &mut Trees) -> Examined {
    if complaint.batch != *chain.batch() {
        return Examined::Reply(Finding::NoRecord);
    }
    let mut packet = complaint.packet.clone();
    let mut answer = Some(complaint.answer.clone()).filter(|answer| !answer.is_empty());
    let mut finding = Finding::NoFault;
    let hops = std::iter::successors(Some(complaint.hop), |hop| hop.next());
    for (hop, secret) in hops.zip(&complaint.secrets).take(2) {
        let passage = match pass(chain, hop, &packet, secret, trees) {
            Ok(passage) => passage,
            Err(Examined::Reply(_)) if finding != Finding::NoFault => break,
            Err(end) => return end,
        };
        if let Some(answer) = &answer {
            match passage.check_answer(&packet, secret, answer, trees) {
                Some(guilty @ Examined::Guilty(_)) => return guilty,
                Some(Examined::Reply(first)) if finding == Finding::NoFault => finding = first,
                _ => {}
            }
        }
        answer = answer.and_then(|answer| passage.peeled.key.open(&answer, chain.failed()));
        packet = passage.peeled.packet.into();
    }
    Examined::Reply(finding)
}

/// A sender's own verdict on a packet that joined at the entry. `None` if the chain doesn't hold
/// the packet, or ends before its story does: then the batch's verdict is the packet's.
pub fn trace(chain: &Chain, sent: &Sent) -> Option<Verdict> {
    trace_with(chain, sent, &mut Trees::default())
}

/// As [`trace`], building only the trees that `trees` lacks.
pub fn trace_with(chain: &Chain, sent: &Sent, trees: &mut Trees) -> Option<Verdict> {
    let (first, secrets) = sent.reveal();
    let (mut packet, mut accepted, mut last) = (first.clone(), None, 0);
    for (hop, secret) in Hop::all().skip(sent.first).zip(&secrets) {
        match pass(chain, hop, &packet, secret, trees) {
            Ok(Passage { places, lists: [input, _], peeled, .. }) => {
                accepted = accepted.or(Some((input, places[0])).filter(|_| hop == Hop::ENTRY));
                (packet, last) = (peeled.packet.into(), places[1]);
            }
            Err(Examined::Guilty(guilty)) => return Some(Verdict::Lie(guilty.proof().clone())),
            Err(Examined::Reply(_)) => return None,
        }
    }
    let receipts = chain.receipts().to_vec();
    let Some(delivery) = chain.delivery(sent.mailbox) else {
        let exit = chain.returned(Hop::EXIT).filter(|one| one.body.failed.contains(&sent.mailbox));
        let stall = Box::new(Stall::Slice(exit?.clone(), sent.mailbox));
        return Some(Verdict::Stalled { receipts, stall });
    };
    let output = chain.packets(HOPS)?;
    let (_, run) = slices(output).find(|(_, run)| run.contains(&last))?;
    Some(Verdict::Delivered(Box::new(Delivered {
        accepted: accepted.map(|(input, place)| trees.path(input, place))?,
        delivered: path(&output[run.clone()], last - run.start),
        packet: first,
        secrets,
        delivery: delivery.clone(),
        receipts,
    })))
}

fn pass<'a>(
    chain: &'a Chain,
    hop: Hop,
    packet: &[u8],
    secret: &LayerSecret,
    trees: &mut Trees,
) -> Result<Passage<'a>, Examined> {
    let link = hop.index();
    let held = (chain.hashing, chain.receipt(hop), chain.packets(link), chain.packets(link + 1));
    let (Hashing::CURRENT, Some(receipt), Some(input), Some(output)) = held else {
        return Err(Examined::Reply(Finding::NoRecord));
    };
    let (input, output) = ((receipt.body.input, input), (receipt.body.output, output));
    // Opening comes before any tree is built, so that junk costs little.
    let peeled = peel_revealed(&Layer::of(&receipt.body), secret, packet);
    let peeled = peeled.ok_or(Examined::Reply(Finding::NoFault))?;
    let place = trees.find(input, packet_digest(link, packet)).map_err(|absence| {
        Examined::Reply(Finding::NeverArrived { receipt: Box::new(receipt.clone()), absence })
    })?;
    let onward =
        trees.find(output, packet_digest(link + 1, &peeled.packet)).map_err(|absence| {
            let opening = opening(receipt, trees.path(input, place), packet, secret);
            convict(chain, &Proof::Omission(Box::new(Omission { opening, absence })))
        })?;
    Ok(Passage { chain, receipt, lists: [input, output], places: [place, onward], peeled })
}

impl Passage<'_> {
    /// `None` if the hop signed for this answer and sealed it truly.
    fn check_answer(
        &self,
        packet: &[u8],
        secret: &LayerSecret,
        answer: &[u8],
        trees: &mut Trees,
    ) -> Option<Examined> {
        let Self { chain, receipt, lists: [input, output], places: [place, onward], .. } = *self;
        let (hop, link) = (receipt.body.hop, receipt.body.hop.index());
        let held = (chain.returned(hop), chain.answers(link), chain.answers(link + 1));
        let (Some(returned), Some(sealed), Some(taken)) = held else {
            return Some(Examined::Reply(Finding::NoRecord));
        };
        let (out, into) = ((returned.body.answers_out, sealed), (returned.body.answers_in, taken));
        if sealed[place] != answer_digest(answer) {
            return Some(Examined::Reply(Finding::OtherAnswer(Box::new(OtherAnswer {
                receipt: receipt.clone(),
                input: trees.path(input, place),
                returned: returned.clone(),
                answer_out: (sealed[place], trees.path(out, place)),
            }))));
        }
        (!is_sealing(chain.hashing, &self.peeled, answer, taken[onward], &returned.body)).then(
            || {
                let garbling = Garbling {
                    opening: opening(receipt, trees.path(input, place), packet, secret),
                    output: trees.path(output, onward),
                    returned: returned.clone(),
                    answer_in: (taken[onward], trees.path(into, onward)),
                    answer_out: (answer.to_vec(), trees.path(out, place)),
                };
                convict(chain, &Proof::Garbling(Box::new(garbling)))
            },
        )
    }
}

fn convict(chain: &Chain, proof: &Proof) -> Examined {
    match judge(chain.batch().network, proof) {
        Ok(conviction) => Examined::Guilty(Box::new(conviction)),
        Err(_) => Examined::Reply(Finding::NoFault),
    }
}

fn opening(receipt: &Signed<Receipt>, path: Path, packet: &[u8], secret: &LayerSecret) -> Opening {
    let (receipt, secret) = (receipt.clone(), secret.clone());
    Opening { receipt, packet: packet.to_vec(), path, secret }
}

impl Trees {
    pub fn bytes(&self) -> usize {
        self.0.values().map(|tree| 2 * size_of_val(tree.leaves())).sum()
    }

    fn over(&mut self, (commitment, list): Listed) -> &Tree {
        self.0.entry(commitment).or_insert_with(|| Tree::new(list.to_vec()))
    }

    fn find(&mut self, list: Listed, digest: Digest) -> Result<usize, Absence> {
        let absence = |_| self.over(list).absence(&digest).expect("it is not in the list");
        list.1.binary_search(&digest).map_err(absence)
    }

    fn path(&mut self, list: Listed, place: usize) -> Path {
        self.over(list).path(place..place + 1)
    }
}

fn path(list: &[Digest], place: usize) -> Path {
    Tree::new(list.to_vec()).path(place..place + 1)
}
