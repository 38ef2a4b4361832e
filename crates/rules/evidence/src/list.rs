//! Digest lists, each with the commitment that was computed from it.

use std::ops::Range;

use lanternwire_crypto::Hashing;
use lanternwire_crypto::merkle::{Commitment, Tree};
use lanternwire_protocol::packet::{answer_digests, mailbox_of, packet_digests};
use lanternwire_protocol::{Digest, MailboxId};

/// The packet or answer digests on one link.
#[derive(Clone, Debug)]
pub struct List {
    pub(crate) digests: Vec<Digest>,
    commitment: Commitment,
}

impl List {
    pub fn new(digests: Vec<Digest>) -> Self {
        Self::under(Hashing::CURRENT, digests)
    }

    pub(crate) fn under(hashing: Hashing, digests: Vec<Digest>) -> Self {
        Self { commitment: Commitment::under(hashing, &digests), digests }
    }

    /// For one who needs the tree anyway, to hand out paths.
    pub fn of_tree(tree: &Tree) -> Self {
        Self { digests: tree.leaves().to_vec(), commitment: tree.commitment() }
    }

    /// The digests of packets laid end to end. `None` if the last is cut short.
    pub fn of_packets(link: usize, packets: &[u8], len: usize) -> Option<Self> {
        let list = || Self::new(packet_digests(link, &Vec::from_iter(packets.chunks(len))));
        packets.len().is_multiple_of(len).then(list)
    }

    pub fn of_answers(answers: &[u8], len: usize) -> Option<Self> {
        answers.len().is_multiple_of(len).then(|| Self::new(answer_digests(answers, len)))
    }

    pub fn digests(&self) -> &[Digest] {
        &self.digests
    }

    pub fn commitment(&self) -> Commitment {
        self.commitment
    }
}

/// Each mailbox's run of the exit's output. A mailbox with no packets has none.
pub fn slices(output: &[Digest]) -> impl Iterator<Item = (MailboxId, Range<usize>)> {
    output.chunk_by(|a, b| mailbox_of(a) == mailbox_of(b)).scan(0, |end, run| {
        *end += run.len();
        Some((mailbox_of(&run[0]), *end - run.len()..*end))
    })
}
