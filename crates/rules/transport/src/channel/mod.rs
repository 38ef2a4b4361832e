//! The two ends of a connection to a public port. See `docs/spec/channel.md`.
//!
//! Everything is masked under keys that anyone can derive from the network's id, so that no byte
//! is constant. A request that follows an invitation, and all that comes after it, is also sealed, so
//! that only the server can read it. Public-key work is left to [`Sealer`] and [`open_all`], which
//! do it for many connections at once.

mod frames;
mod seal;
#[cfg(test)]
mod tests;

use lanternwire_crypto::{Digest, NodeId, Rng, Secret};
use lanternwire_machine::{Bytes, Mismatch};

pub use self::frames::Writer;
use self::frames::{Kind, Reader, SALT, wire_len};
use self::seal::{CARD, OVERHEAD};
pub use self::seal::{Envelope, Invitation, Opened, SealKey, Sealed, Sealer, open_all};

/// The most padding on a message, of which the first byte names the release. A response's is small because a relay's line pays for it.
const REQUEST_PADDING: u8 = 255;
const RESPONSE_PADDING: u8 = 24;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadFrame {
    #[error("it speaks another protocol, or belongs to another network")]
    Foreign,
    #[error("a message is over the limit of {0} bytes")]
    Oversize(usize),
    /// A server should respond with nothing and close, so that its caller learns the same.
    #[error(transparent)]
    Release(Mismatch),
}

/// What follows a response.
#[derive(Clone, Copy)]
pub enum Then<'a> {
    /// Another response.
    Hold,
    /// The caller's next request, sealed to this key unless the call is sealed already.
    Listen(&'a SealKey),
    /// A new first request, whenever the caller has one.
    Keep,
    Close,
}

/// The end that connected.
pub struct Caller {
    reader: Reader,
    pub writer: Writer,
    invitation: Option<Invitation>,
    /// The server that the call is sealed to, and the key for requests until the writer takes it.
    server: Option<NodeId>,
    requests: Option<Secret>,
    /// Whether every request has had its last response, so that a reset would lose nothing.
    pub is_idle: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Reply {
    pub bytes: Bytes,
    /// Whether the server closes after it.
    pub last: bool,
}

impl Caller {
    pub fn new(network: Digest, request: Bytes, rng: &mut Rng) -> Self {
        let mut writer = Writer::default();
        writer.begin(&Secret(network.0), rng);
        writer.push(Kind::Plain, request, REQUEST_PADDING, rng);
        let reader = Reader::new(writer.key().clone());
        Self { reader, writer, invitation: None, server: None, requests: None, is_idle: false }
    }

    /// Takes bytes off the front of `input`, and returns the next response once it is whole.
    pub fn next(&mut self, input: &mut &[u8], limit: usize) -> Result<Option<Reply>, BadFrame> {
        let Some((kind, mut bytes)) = self.reader.next(input, limit)? else { return Ok(None) };
        if kind == Kind::Keyed && self.server.is_none() {
            let card = bytes.split_to(CARD.min(bytes.len()));
            self.invitation = Some(Invitation { card, binding: self.reader.key().clone() });
        }
        self.is_idle = matches!(kind, Kind::Last | Kind::Kept);
        Ok(Some(Reply { bytes, last: kind == Kind::Last }))
    }

    /// The bytes of a response that is not whole yet.
    pub fn held(&self) -> usize {
        self.reader.held()
    }

    /// What the next request is to be sealed to, if the server has invited one.
    pub fn take_invitation(&mut self) -> Option<Invitation> {
        self.invitation.take()
    }

    pub fn go_on(&mut self, Sealed { server, bytes, keys }: Sealed, rng: &mut Rng) {
        self.writer.push(Kind::Keyed, bytes, REQUEST_PADDING, rng);
        self.reader.rekey(keys.responses);
        (self.server, self.requests) = (Some(server), Some(keys.requests));
    }

    pub fn is_sealed_to(&self, server: NodeId) -> bool {
        self.server == Some(server)
    }

    /// Sends a request under the call's own keys, which are secret only once it is sealed.
    pub fn resume(&mut self, request: Bytes, rng: &mut Rng) {
        self.is_idle = false;
        self.requests.take().into_iter().for_each(|key| self.writer.rekey(key));
        self.writer.push(Kind::Plain, request, REQUEST_PADDING, rng);
    }
}

/// The end that accepted.
pub struct Callee {
    reader: Reader,
    pub writer: Writer,
    has_responded: bool,
    /// The key that it has shown, until that is used.
    shown: Option<SealKey>,
}

pub enum Arrival {
    /// With whether the call is sealed already.
    Plain(Bytes, bool),
    Sealed(Envelope),
}

impl Callee {
    pub fn new(network: Digest) -> Self {
        let reader = Reader::new(Secret(network.0));
        Self { reader, writer: Writer::default(), has_responded: false, shown: None }
    }

    /// Takes bytes off the front of `input`, and returns the next request once it is whole. Call
    /// it only when a request is due, and nothing waits to be written.
    pub fn next(&mut self, input: &mut &[u8], limit: usize) -> Result<Option<Arrival>, BadFrame> {
        let limit = limit + if self.shown.is_some() { OVERHEAD } else { 0 };
        let Some((kind, bytes)) = self.reader.next(input, limit)? else { return Ok(None) };
        match (kind, self.shown.take()) {
            (Kind::Plain, None) => Ok(Some(Arrival::Plain(bytes, self.reader.is_sealed()))),
            (Kind::Keyed, Some(key)) => {
                let binding = self.writer.key().clone();
                Ok(Some(Arrival::Sealed(Envelope { key, binding, bytes })))
            }
            _ => Err(BadFrame::Foreign),
        }
    }

    /// Gives the request that was in its envelope, and seals the call from now on.
    pub fn unseal(&mut self, Opened { request, keys }: Opened) -> Bytes {
        self.reader.rekey(keys.requests);
        self.writer.rekey(keys.responses);
        request
    }

    pub fn respond(&mut self, bytes: Bytes, then: Then, rng: &mut Rng) {
        if !std::mem::replace(&mut self.has_responded, true) {
            self.writer.begin(self.reader.key(), rng);
        }
        let (kind, bytes) = match then {
            Then::Hold => (Kind::Plain, bytes),
            Then::Close => (Kind::Last, bytes),
            Then::Keep => (Kind::Kept, bytes),
            Then::Listen(_) if self.reader.is_sealed() => (Kind::Plain, bytes),
            Then::Listen(key) => {
                self.shown = Some(key.clone());
                (Kind::Keyed, [key.card(), &bytes].concat().into())
            }
        };
        self.writer.push(kind, bytes, RESPONSE_PADDING, rng);
    }

    /// The bytes of a request that is not whole yet, and of responses that have not left.
    pub fn held(&self) -> usize {
        self.reader.held() + self.writer.len()
    }
}

/// What a request of `len` bytes takes on the wire, on average.
pub fn request_len(len: usize, is_first: bool, seals: bool) -> usize {
    let len = len + usize::from(seals) * OVERHEAD;
    usize::from(is_first) * SALT + wire_len(len, REQUEST_PADDING.div_ceil(2))
}

/// The same for a response.
pub fn response_len(len: usize, is_first: bool, shows_key: bool) -> usize {
    usize::from(is_first) * SALT
        + wire_len(len + usize::from(shows_key) * CARD, RESPONSE_PADDING / 2)
}
