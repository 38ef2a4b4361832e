//! One direction of a connection: a salt, then messages in encrypted frames with masked headers.
//!
//! A message's padding begins with its sender's release. Earlier ones left it zero and ignore it.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::iter::repeat;

use lanternwire_crypto::aead::{self, TAG_LEN};
use lanternwire_crypto::{Digest, Rng, Secret};
use lanternwire_machine::{Bytes, FRAMING, Mismatch};
use rand::Rng as _;

use super::BadFrame;

pub const SALT: usize = 12;

/// The body's length in four bytes, the padding's in one, and the kind. So few values are valid
/// that foreign bytes are known by their first header.
const HEADER: usize = 6;

/// The most of a message in one frame.
const BODY: usize = 16 << 10;

/// Frames are made this far ahead of the socket. The rest of a long response stays shared among
/// all who asked for it.
const AHEAD: usize = 3 * BODY;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// The message goes on in the next frame.
    Part,
    Plain,
    /// A request's last response.
    Last,
    /// A response that begins with the server's key, or a request that is sealed to it.
    Keyed,
    /// A request's last response, after which the server reads another.
    Kept,
}

pub fn wire_len(message: usize, padding: u8) -> usize {
    message.div_ceil(BODY).max(1) * (HEADER + TAG_LEN) + message + usize::from(padding)
}

/// A key, and how many frames it has served.
#[derive(Default)]
struct Flow {
    key: Secret,
    frames: u64,
    is_sealed: bool,
}

impl Flow {
    fn masked(key: Secret) -> Self {
        Self { key, frames: 0, is_sealed: false }
    }

    fn sealed(key: Secret) -> Self {
        Self { key, frames: 0, is_sealed: true }
    }

    /// A sealed message's key is gone with it, so whoever seizes an end of a kept call can't read a
    /// recording of its earlier slots.
    fn end_message(&mut self) {
        if self.is_sealed {
            *self = Self::sealed(Secret(Digest::of("lanternwire next key", &[&self.key.0]).0));
        }
    }

    fn salted(parent: &Secret, salt: &[u8]) -> Self {
        Self::masked(Secret(Digest::of("lanternwire channel", &[&parent.0, salt]).0))
    }

    /// Masks or unmasks the next frame's header.
    fn mask(&self, header: &[u8]) -> [u8; HEADER] {
        let mask = Digest::of("lanternwire header", &[&self.key.0, &self.frames.to_be_bytes()]);
        std::array::from_fn(|at| header[at] ^ mask.0[at])
    }

    fn next_nonce(&mut self, header: &[u8; HEADER]) -> [u8; 12] {
        let mut nonce = [0; 12];
        nonce[..HEADER].copy_from_slice(header);
        nonce[HEADER..].copy_from_slice(&self.frames.to_be_bytes()[2..]);
        self.frames += 1;
        nonce
    }
}

/// Messages waiting to be written.
#[derive(Default)]
pub struct Writer {
    flow: Flow,
    /// Each with its padding's length.
    queue: VecDeque<(Kind, Bytes, u8)>,
    ready: Vec<u8>,
    /// How much of `ready` has gone.
    offset: usize,
    len: usize,
}

impl Writer {
    pub(super) fn begin(&mut self, parent: &Secret, rng: &mut Rng) {
        let salt: [u8; SALT] = rng.random();
        *self = Self { flow: Flow::salted(parent, &salt), len: SALT, ..Self::default() };
        self.ready.extend(salt);
    }

    pub(super) fn key(&self) -> &Secret {
        &self.flow.key
    }

    pub(super) fn rekey(&mut self, key: Secret) {
        self.flow = Flow::sealed(key);
    }

    pub(super) fn push(&mut self, kind: Kind, message: Bytes, most_padding: u8, rng: &mut Rng) {
        let padding = rng.random_range(1..=most_padding);
        self.len += wire_len(message.len(), padding);
        self.queue.push_back((kind, message, padding));
    }

    /// The bytes that have yet to be written.
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Offers the next bytes to `write` once, and drops what it took.
    pub fn write<E>(&mut self, write: impl FnOnce(&[u8]) -> Result<usize, E>) -> Result<usize, E> {
        if self.offset == 0 {
            self.fill();
        }
        let written = write(&self.ready[self.offset..])?;
        self.len -= written;
        self.offset += written;
        if self.offset == self.ready.len() {
            (self.ready, self.offset) = (Vec::new(), 0);
        }
        Ok(written)
    }

    fn fill(&mut self) {
        self.ready.reserve_exact(self.len.min(AHEAD + BODY).saturating_sub(self.ready.len()));
        while self.ready.len() < AHEAD
            && let Some((kind, rest, padding)) = self.queue.front_mut()
        {
            let (kind, body, padding) = if rest.len() > BODY {
                (Kind::Part, rest.split_to(BODY), 0)
            } else {
                let frame = (*kind, std::mem::take(rest), *padding);
                self.queue.pop_front();
                frame
            };
            let [a, b, c, d] = (body.len() as u32).to_be_bytes();
            let header = [a, b, c, d, padding, kind as u8];
            self.ready.extend(self.flow.mask(&header));
            let (start, nonce) = (self.ready.len(), self.flow.next_nonce(&header));
            self.ready.extend_from_slice(&body);
            self.ready.extend([FRAMING].into_iter().chain(repeat(0)).take(padding.into()));
            aead::seal_tail(&self.flow.key.0, &nonce, &mut self.ready, start);
            if kind != Kind::Part {
                self.flow.end_message();
            }
        }
    }
}

/// Puts messages together from a stream.
pub struct Reader {
    flow: Flow,
    due: Due,
    /// What has come of that.
    partial: Vec<u8>,
    message: Vec<u8>,
}

#[derive(Clone, Copy)]
enum Due {
    Salt,
    Header,
    Body { header: [u8; HEADER], kind: Kind, len: usize, padding: usize },
}

impl Reader {
    pub fn new(parent: Secret) -> Self {
        Self::of(Flow::masked(parent), Due::Salt)
    }

    fn of(flow: Flow, due: Due) -> Self {
        Self { flow, due, partial: Vec::new(), message: Vec::new() }
    }

    /// The stream's key, once a message has come.
    pub fn key(&self) -> &Secret {
        &self.flow.key
    }

    /// What came under the old key is no part of any later message.
    pub fn rekey(&mut self, key: Secret) {
        *self = Self::of(Flow::sealed(key), Due::Header);
    }

    pub fn is_sealed(&self) -> bool {
        self.flow.is_sealed
    }

    pub fn held(&self) -> usize {
        self.partial.len() + self.message.len()
    }

    pub fn next(
        &mut self,
        input: &mut &[u8],
        limit: usize,
    ) -> Result<Option<(Kind, Bytes)>, BadFrame> {
        while let Some(bytes) = self.take(input) {
            match std::mem::replace(&mut self.due, Due::Header) {
                Due::Salt => self.flow = Flow::salted(&self.flow.key, &bytes),
                Due::Header => self.due = self.parse(self.flow.mask(&bytes), limit)?,
                Due::Body { header, kind, len, padding } => {
                    let (start, nonce) = (self.message.len(), self.flow.next_nonce(&header));
                    self.message.resize(start + len + padding, 0);
                    let plain = &mut self.message[start..];
                    aead::open_into(&self.flow.key.0, &nonce, &[], &bytes, plain)
                        .ok_or(BadFrame::Foreign)?;
                    let release = plain.get(len).copied().unwrap_or(0);
                    self.message.truncate(start + len);
                    if kind != Kind::Part {
                        Mismatch::with(release).map(BadFrame::Release).map_or(Ok(()), Err)?;
                        self.flow.end_message();
                        return Ok(Some((kind, std::mem::take(&mut self.message).into())));
                    }
                }
            }
        }
        Ok(None)
    }

    /// What is due, once all of it has come.
    fn take<'a>(&mut self, input: &mut &'a [u8]) -> Option<Cow<'a, [u8]>> {
        let due = match self.due {
            Due::Salt => SALT,
            Due::Header => HEADER,
            Due::Body { len, padding, .. } => len + padding + TAG_LEN,
        };
        let part = input.split_off(..input.len().min(due - self.partial.len()))?;
        if part.len() == due {
            return Some(part.into());
        }
        self.partial.extend_from_slice(part);
        (self.partial.len() == due).then(|| std::mem::take(&mut self.partial).into())
    }

    fn parse(&self, header: [u8; HEADER], limit: usize) -> Result<Due, BadFrame> {
        let [a, b, c, d, padding, kind] = header;
        let len = u32::from_be_bytes([a, b, c, d]) as usize;
        let kind = match (kind, len) {
            (0, BODY) => Kind::Part,
            (1, ..=BODY) => Kind::Plain,
            (2, ..=BODY) => Kind::Last,
            (3, ..=BODY) => Kind::Keyed,
            (4, ..=BODY) => Kind::Kept,
            _ => return Err(BadFrame::Foreign),
        };
        if self.message.len() + len > limit {
            return Err(BadFrame::Oversize(limit));
        }
        Ok(Due::Body { header, kind, len, padding: padding.into() })
    }
}
