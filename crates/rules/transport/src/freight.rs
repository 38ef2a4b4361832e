//! Long messages in pieces: what to send next, and putting them together again.
//!
//! One message at a time goes to a peer. Its pieces may take any connection and come in any order,
//! but never more than a window beyond what the receiver has acknowledged.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use lanternwire_machine::{Awake, Bytes, Input, NodeId};
use lanternwire_protocol::bulk::PIECE;

/// The extra connections that share a long message. Linux lets one TCP stream have about 4 MiB
/// on its way, which is 50 MB/s over a round trip of 80 ms.
pub const SIDES: usize = 4;
pub const STREAM_WINDOW: usize = 4 << 20;
const WINDOW: usize = SIDES * STREAM_WINDOW;

/// A shorter message fits in one stream's window, and is not worth four handshakes.
const WORTH_SIDES: usize = 2 << 20;

/// How often one message is begun before it is given up.
const TRIES: u8 = 3;

/// What a link carries.
pub enum Frame {
    Short(Bytes),
    Piece(Mark, Bytes),
    Got(Mark),
}

/// A place in a long message: where a piece belongs, or how much has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Mark {
    /// Rises by one for each message, from a random start.
    number: u64,
    len: usize,
    at: usize,
}

impl Mark {
    pub fn encode(self) -> Bytes {
        let [len, at] = [self.len, self.at].map(|one| (one as u32).to_be_bytes());
        [&self.number.to_be_bytes()[..], &len, &at].concat().into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let all = u128::from_be_bytes(bytes.try_into().ok()?);
        let [len, at] = [all >> 32, all].map(|one| one as u32 as usize);
        Some(Self { number: (all >> 64) as u64, len, at })
    }

    /// Which of this many side connections takes the piece. The last piece takes the main one, so
    /// that a long message overtakes no short one.
    pub fn side(self, sides: usize) -> Option<usize> {
        (self.at / PIECE).checked_rem(sides).filter(|_| self.at + PIECE < self.len)
    }
}

/// When a message last moved, and when the machine last heard of that.
#[derive(Default)]
pub struct Pace {
    pub moved: Awake,
    told: Option<Awake>,
}

impl Pace {
    /// Returns whether the machine is due to hear.
    fn step(&mut self, now: Awake, round: Duration) -> bool {
        self.moved = now;
        let due = self.told.is_none_or(|told| now - told >= round / 8);
        self.told = if due { Some(now) } else { self.told };
        due
    }
}

/// The long messages for one peer. The first stays until the peer has all of it.
#[derive(Default)]
pub struct Outgoing {
    /// Each with the time at which it was queued.
    queue: VecDeque<(Awake, Bytes)>,
    pub pace: Pace,
    number: u64,
    sent: usize,
    got: usize,
    tries: u8,
}

impl Outgoing {
    /// `random` tells its messages from those of an earlier process.
    pub fn new(random: u64) -> Self {
        Self { number: random, ..Self::default() }
    }

    /// The queued message with the same bytes, if there is one.
    pub fn twin(&self, message: &Bytes) -> Option<&Bytes> {
        self.messages().find(|one| {
            one.len() == message.len() && (one.as_ptr() == message.as_ptr() || *one == message)
        })
    }

    pub fn has_room(&self, message: &Bytes, limit: usize) -> bool {
        self.len() + message.len() <= 2 * limit
    }

    pub fn is_stuck(&self, now: Awake, round: Duration) -> bool {
        now - self.pace.moved > crate::patience(round) && !self.is_empty()
    }

    pub fn len(&self) -> usize {
        self.messages().map(Bytes::len).sum()
    }

    pub fn messages(&self) -> impl ExactSizeIterator<Item = &Bytes> {
        self.queue.iter().map(|(_, message)| message)
    }

    /// When the first message was queued, if there is one.
    pub fn waiting_since(&self) -> Option<Awake> {
        self.queue.front().map(|(since, _)| *since)
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn push(&mut self, message: Bytes, now: Awake) {
        if self.queue.is_empty() {
            self.pace.moved = now;
        }
        self.queue.push_back((now, message));
    }

    /// Whether a message is about to begin that is worth side connections.
    pub fn wants_sides(&self) -> bool {
        self.sent == 0 && self.messages().next().map(Bytes::len) > Some(WORTH_SIDES)
    }

    /// The next piece, if this many streams have room for it.
    pub fn next(&mut self, streams: usize) -> Option<(Mark, Bytes)> {
        let (_, message) = self.queue.front().filter(|(_, message)| self.sent < message.len())?;
        let mark = Mark { number: self.number, len: message.len(), at: self.sent };
        let end = mark.len.min(mark.at + PIECE);
        (end <= self.got + streams.clamp(1, SIDES) * STREAM_WINDOW).then(|| {
            self.sent = end;
            (mark, message.slice(mark.at..end))
        })
    }

    /// Takes an acknowledgement. Returns the message's head if the machine is due to hear.
    pub fn got(&mut self, mark: Mark, now: Awake, round: Duration) -> Option<Bytes> {
        if mark.number != self.number || mark.at <= self.got || mark.at > self.sent {
            return None;
        }
        self.got = mark.at;
        let head = head(self.messages().next()?);
        let whole = self.queue.pop_front_if(|(_, message)| message.len() == mark.at).is_some();
        if whole {
            self.begin(0);
        }
        (self.pace.step(now, round) || whole).then_some(head)
    }

    /// Pieces may have been lost. Returns whether the first message is given up.
    pub fn start_over(&mut self) -> bool {
        let tries = (self.tries + u8::from(self.sent > 0)) % TRIES;
        let spent = tries < self.tries;
        self.begin(tries);
        spent && self.queue.pop_front().is_some()
    }

    /// Drops all but the first `count` messages, and returns how many that was.
    pub fn keep(&mut self, count: usize) -> u64 {
        if count == 0 {
            self.begin(0);
        }
        self.queue.drain(count.min(self.queue.len())..).count() as u64
    }

    fn begin(&mut self, tries: u8) {
        (self.number, self.sent, self.got) = (self.number.wrapping_add(1), 0, 0);
        self.tries = tries;
    }
}

/// The long message that is coming from one peer.
#[derive(Default)]
pub struct Incoming {
    pub pace: Pace,
    /// How much of the newest message has come without a gap.
    mark: Option<Mark>,
    /// `None` once it is whole or abandoned.
    body: Option<Vec<u8>>,
    early: BTreeMap<usize, Bytes>,
    began: Awake,
}

/// No sender that keeps the rules sends such a piece.
#[derive(Debug)]
pub struct BadPiece;

/// What a piece brought about.
#[derive(Debug, PartialEq, Eq)]
enum Taken {
    /// It was stale, or must wait for an earlier one.
    Nothing,
    /// With the message's head, if the machine is due to hear.
    Moved(Option<Bytes>),
    Whole(Bytes),
    Invalid,
}

impl Incoming {
    pub fn mark(&self) -> Option<Mark> {
        self.mark
    }

    pub fn held(&self) -> usize {
        self.body.as_ref().map_or(0, Vec::len) + self.early.len() * PIECE
    }

    pub fn unfinished_since(&self) -> Option<Awake> {
        self.body.as_ref().map(|_| self.began)
    }

    pub fn abandon(&mut self) {
        (self.body, self.early) = Default::default();
    }

    /// Takes a piece, and adds to `inputs` what the machine is to hear of it.
    pub fn receive(
        &mut self,
        from: NodeId,
        piece: (Mark, Bytes),
        limit: usize,
        now: Awake,
        round: Duration,
        inputs: &mut Vec<Input>,
    ) -> Result<(), BadPiece> {
        let passed = |at, len, bytes| inputs.push(Input::Piece { from, at, len, bytes });
        match self.take(piece, limit, now, round, passed) {
            Taken::Nothing | Taken::Moved(None) => {}
            Taken::Moved(Some(head)) => {
                inputs.push(Input::Underway { peer: from, leaving: false, head });
            }
            Taken::Whole(bytes) => inputs.push(Input::Peer { from, bytes }),
            Taken::Invalid => return Err(BadPiece),
        }
        Ok(())
    }

    /// `passed` is shown each piece once all before it have come, with its offset and the whole length.
    fn take(
        &mut self,
        (place, piece): (Mark, Bytes),
        limit: usize,
        now: Awake,
        round: Duration,
        mut passed: impl FnMut(usize, usize, Bytes),
    ) -> Taken {
        let Mark { number, len, at } = place;
        if len > limit || at >= len || at % PIECE != 0 || piece.len() != PIECE.min(len - at) {
            return Taken::Invalid;
        }
        match self.mark.map(|mark| mark.number.wrapping_sub(number)) {
            Some(0) => {}
            Some(..=0xffff_ffff) => return Taken::Nothing,
            _ => {
                // Pages that are never written cost nothing.
                (self.body, self.early) = (Some(Vec::with_capacity(len)), BTreeMap::new());
                (self.mark, self.pace.moved) = (Some(Mark { at: 0, ..place }), now);
                self.began = now;
            }
        }
        let (Some(mark), Some(body)) = (&mut self.mark, &mut self.body) else {
            return Taken::Nothing;
        };
        if len != mark.len || at < mark.at || at >= mark.at + WINDOW {
            return Taken::Invalid;
        }
        self.early.insert(at, piece);
        while let Some(piece) = self.early.remove(&body.len()) {
            body.extend_from_slice(&piece);
            passed(body.len() - piece.len(), len, piece);
        }
        if std::mem::replace(&mut mark.at, body.len()) == body.len() {
            return Taken::Nothing;
        }
        if body.len() < len {
            return Taken::Moved(self.pace.step(now, round).then(|| head(body)));
        }
        Taken::Whole(self.body.take().unwrap_or_default().into())
    }
}

fn head(message: &[u8]) -> Bytes {
    Bytes::copy_from_slice(&message[..message.len().min(1024)])
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Awake = Awake(Duration::ZERO);
    const ROUND: Duration = Duration::from_secs(4);

    fn sending(len: usize) -> (Bytes, Outgoing) {
        let (message, mut out) = ((0..len).map(|n| (n % 251) as u8).collect(), Outgoing::default());
        out.push(Bytes::clone(&message), NOW);
        (message, out)
    }

    fn pieces(out: &mut Outgoing) -> Vec<(Mark, Bytes)> {
        std::iter::from_fn(|| out.next(SIDES)).collect()
    }

    fn take(incoming: &mut Incoming, piece: (Mark, Bytes)) -> Taken {
        incoming.take(piece, 2 * WINDOW, NOW, ROUND, |_, _, _| {})
    }

    #[test]
    fn pieces_in_any_order_make_the_message_and_the_sender_keeps_to_its_window() {
        let ((message, mut out), mut incoming) = (sending(WINDOW + PIECE + 5), Incoming::default());
        let mut last = None;
        for count in [WINDOW / PIECE, 2] {
            let pieces = pieces(&mut out);
            assert_eq!(pieces.len(), count);
            pieces.into_iter().rev().for_each(|piece| last = Some(take(&mut incoming, piece)));
            assert!(
                out.got(Mark::decode(&incoming.mark().unwrap().encode()).unwrap(), NOW, ROUND)
                    .is_some()
            );
        }
        assert!(last == Some(Taken::Whole(message)));
        assert_eq!((out.len(), incoming.held()), (0, 0));
    }

    #[test]
    fn stragglers_from_an_earlier_try_are_ignored_and_the_third_try_is_the_last() {
        let ((message, mut out), mut incoming) = (sending(PIECE + 1), Incoming::default());
        let first = pieces(&mut out);
        assert!(!out.start_over());
        let second = pieces(&mut out);
        assert_eq!(take(&mut incoming, second[0].clone()), Taken::Moved(Some(head(&message))));
        assert_eq!(take(&mut incoming, first[1].clone()), Taken::Nothing);
        assert!(take(&mut incoming, second[1].clone()) == Taken::Whole(message));
        assert!(!out.start_over() && pieces(&mut out).len() == 2 && out.start_over());
    }

    #[test]
    fn pieces_that_break_a_rule_are_refused() {
        let whole = Bytes::from(vec![0; PIECE]);
        for (len, at, piece) in [
            (2 * WINDOW + 1, 0, whole.clone()),
            (2 * WINDOW, WINDOW, whole.clone()),
            (2 * WINDOW, 1, whole.clone()),
            (2 * WINDOW, 0, whole.slice(1..)),
            (PIECE, PIECE, Bytes::new()),
        ] {
            let piece = (Mark { number: 0, len, at }, piece);
            assert_eq!(take(&mut Incoming::default(), piece), Taken::Invalid);
        }
    }
}
