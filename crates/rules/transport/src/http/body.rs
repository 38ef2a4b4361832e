//! A response's body: encoded responses, each after its length as a big-endian `u32`.

use lanternwire_machine::Bytes;

const PREFIX: usize = 4;

/// Room that is reserved on a server's word alone.
const TRUSTED_ROOM: usize = 1 << 20;

/// What goes before a response of `len` bytes.
pub fn prefix(len: usize) -> [u8; PREFIX] {
    u32::try_from(len).expect("no response takes 4 GiB").to_be_bytes()
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("it sends more than an answer to that request can hold")]
pub struct Oversize;

/// Takes responses out of a body, however that was split.
pub struct Reader {
    /// What the rest of the body may take, prefixes included.
    allowed: usize,
    /// The length of the response that is coming, once its prefix is whole.
    len: Option<usize>,
    held: Vec<u8>,
}

impl Reader {
    /// For a body of at most `limit` bytes.
    pub fn new(limit: usize) -> Self {
        Self { allowed: limit, len: None, held: Vec::new() }
    }

    /// Takes bytes off the front of `input`, and returns the next response once it is whole.
    pub fn next(&mut self, input: &mut &[u8]) -> Result<Option<Bytes>, Oversize> {
        loop {
            let wanted = self.len.unwrap_or(PREFIX) - self.held.len();
            let (part, rest) = input.split_at(wanted.min(input.len()));
            self.held.extend_from_slice(part);
            *input = rest;
            if part.len() < wanted {
                return Ok(None);
            }
            let whole = std::mem::take(&mut self.held);
            if self.len.take().is_some() {
                return Ok(Some(whole.into()));
            }
            let len = whole.iter().fold(0, |len, byte| len << 8 | usize::from(*byte));
            self.allowed = self.allowed.checked_sub(len.saturating_add(PREFIX)).ok_or(Oversize)?;
            (self.len, self.held) = (Some(len), Vec::with_capacity(len.min(TRUSTED_ROOM)));
        }
    }

    /// The bytes that have come of a response that is not whole yet.
    pub fn held(&self) -> usize {
        self.held.len()
    }
}
