//! Answers on their way to be sealed.
//!
//! Invariant: the list is the digests of the bytes.

use lanternwire_evidence::List;
use lanternwire_machine::Bytes;

use lanternwire_protocol::packet::{answer_digest, answer_digests};

use crate::cores;

/// Answers of one length, laid end to end.
pub struct AnswerSet {
    bytes: Bytes,
    each: usize,
    list: List,
}

impl AnswerSet {
    /// `None` if the last is cut short.
    pub fn new(bytes: Bytes, each: usize) -> Option<Self> {
        bytes.len().is_multiple_of(each).then_some(())?;
        let list = List::new(cores::digests((&bytes, each), |run| answer_digests(run, each)));
        Some(Self { list, bytes, each })
    }

    /// What the packets of a failed slice get.
    pub fn blank(count: usize, each: usize) -> Self {
        let list = List::new(vec![answer_digest(&vec![0; each]); count]);
        Self { bytes: vec![0; count * each].into(), each, list }
    }

    /// # Panics
    /// If a part's answers have another length than `each`.
    pub fn join(parts: &[Self], each: usize) -> Self {
        assert!(parts.iter().all(|part| part.each == each), "a link's answers have one length");
        let bytes = parts.iter().map(|part| &part.bytes[..]).collect::<Vec<_>>().concat();
        let digests = parts.iter().flat_map(|part| part.list.digests()).copied().collect();
        Self { bytes: bytes.into(), each, list: List::new(digests) }
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn list(&self) -> &List {
        &self.list
    }

    pub(crate) fn has_shape(&self, count: usize, each: usize) -> bool {
        (self.list.digests().len(), self.each) == (count, each)
    }
}
