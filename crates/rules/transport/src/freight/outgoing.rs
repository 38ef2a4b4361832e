//! The messages that wait for their turn to go to one peer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use lanternwire_machine::{Awake, Bytes};
use lanternwire_protocol::bulk::{PIECE, Urgency, round_of};

use super::hedge::Hedge;
use super::padding::Padding;
use super::{Frame, Mark, Pace, SIDES, SMALL, STREAM_WINDOW, head};
use crate::path::Path;

/// A shorter message is not worth four handshakes.
const WORTH_SIDES: usize = 1 << 20;

/// A message's last piece takes the main connection, so that it overtakes no short message. It
/// is so small that it passes whatever state that connection's window is in.
const TAIL: usize = 256;

/// A batch or its answers go ahead of the slices and gateways' answers that were queued up to this long before.
const OVERTAKING: Duration = Duration::from_secs(1);

/// How often one message is begun before it is given up.
const TRIES: u8 = 3;

/// A peer that has this much of short messages waiting gets no more answers to its questions.
const ASKED: usize = 2 << 20;

#[derive(Default)]
pub struct Outgoing {
    /// Each with the time at which it was queued. A long one stays until the peer has all of it.
    short: VecDeque<(Awake, Bytes)>,
    long: VecDeque<(Awake, Bytes)>,
    short_len: usize,
    pub pace: Pace,
    pub(crate) path: Path,
    /// The shaper's last turn for it.
    pub(crate) turn: u64,
    run: u64,
    /// Offsets in the run: where the first long message starts, what has gone, and what has come.
    start: u64,
    sent: u64,
    got: u64,
    /// By their offsets: the pieces that are to go again, with their lengths, and all that were chosen to.
    again: BTreeMap<u64, usize>,
    doubled: BTreeSet<u64>,
    pieces: usize,
    tries: u8,
    pub(crate) padding: Padding,
    pub(crate) hedge: Hedge,
}

/// The least goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    pub urgency: Urgency,
    /// When a slice or a gateway's answers were queued. A batch needs all its slices, so none waits for a later batch's.
    pub spread_since: Option<Awake>,
    /// What is left of a long message.
    left: usize,
    since: Awake,
}

impl Rank {
    fn new(urgency: Urgency, left: usize, since: Awake) -> Self {
        Self { urgency, spread_since: (urgency == Urgency::Spread).then_some(since), left, since }
    }

    /// Whether it goes after slices or answers that have waited from `then`. So a line that is never
    /// idle doesn't starve those.
    pub fn yields_to(&self, then: Option<Awake>) -> bool {
        match self.urgency {
            Urgency::Short | Urgency::Spread => false,
            Urgency::Long => then.is_some_and(|then| self.since - then > OVERTAKING),
            Urgency::Aside => true,
        }
    }

    pub fn is_short(&self) -> bool {
        self.left == 0
    }

    pub fn is_padding(&self) -> bool {
        self.left == usize::MAX
    }
}

impl Outgoing {
    /// `random` tells its runs from those of an earlier process.
    pub fn new(random: u64) -> Self {
        Self { run: random, hedge: Hedge::new(random), ..Self::default() }
    }

    /// The queued long message with the same bytes, if there is one.
    pub fn twin(&self, message: &Bytes) -> Option<&Bytes> {
        self.messages().find(|one| {
            one.len() == message.len() && (one.as_ptr() == message.as_ptr() || *one == message)
        })
    }

    pub fn has_room(&self, message: &Bytes, limit: usize) -> bool {
        self.messages().map(Bytes::len).sum::<usize>() + message.len() <= 2 * limit
    }

    pub fn is_stuck(&self, now: Awake, round: Duration) -> bool {
        now - self.pace.moved > crate::patience(round)
            && (self.padding.left > 0 || !self.long.is_empty())
    }

    /// The long ones.
    pub fn messages(&self) -> impl ExactSizeIterator<Item = &Bytes> {
        self.long.iter().map(|(_, message)| message)
    }

    /// When the first long message was queued, if there is one.
    pub fn waiting_since(&self) -> Option<Awake> {
        self.long.front().map(|(since, _)| *since)
    }

    pub fn is_empty(&self) -> bool {
        self.long.is_empty()
            && self.short.is_empty()
            && self.padding.left == 0
            && self.hedge.is_empty()
    }

    /// A batch or its answers go ahead of later rounds' that have not begun. Otherwise a hostile hop
    /// could send several rounds just before an old one, which would miss its limit on a sound link.
    pub fn push_long(&mut self, message: Bytes, now: Awake) {
        if self.long.is_empty() {
            self.pace.moved = now;
        }
        self.padding.left = 0;
        let (round, mut starts) = (round_of(&message), self.start);
        let is_later = |(_, other): &(Awake, Bytes)| {
            let has_begun = starts < self.sent;
            starts += other.len() as u64;
            !has_begun && round.is_some() && round_of(other) > round
        };
        let at = self.long.iter().position(is_later).unwrap_or(self.long.len());
        // It takes over that place's wait, so that the link loses no turn.
        let since = self.long.get(at).map_or(now, |(since, _)| *since);
        self.long.insert(at, (since, message));
    }

    /// Messages of this size will soon come, for a peer that has no side connections yet.
    pub fn expect(&mut self, len: usize, now: Awake) {
        if self.long.is_empty() && (len > WORTH_SIDES || !self.path.is_near()) {
            self.padding = Padding::new(len, len > WORTH_SIDES);
            self.pace.moved = now;
        }
    }

    /// Returns whether it fits, beside the bytes that the peer's connection has yet to take.
    pub fn push_short(&mut self, message: Bytes, unsent: usize, limit: usize, now: Awake) -> bool {
        let fits = self.short_len + unsent + message.len() <= 2 * limit
            && (self.short_len < ASKED || Urgency::of(&message, true) != Urgency::Aside);
        if fits {
            self.short_len += message.len();
            self.short.push_back((now, message));
        }
        fits
    }

    /// Gives back the short messages, for which there is no connection any more.
    pub fn take_short(&mut self) -> impl Iterator<Item = Bytes> + use<> {
        self.short_len = 0;
        std::mem::take(&mut self.short).into_iter().map(|(_, message)| message)
    }

    /// The link's bytes a second, if a burst has ended since the last call.
    pub fn take_rate(&mut self) -> Option<u64> {
        self.path.throughput.take_news()
    }

    /// Whether a message is about to begin that is worth side connections.
    pub fn wants_sides(&mut self) -> bool {
        std::mem::take(&mut self.padding.asks_for_sides)
            || self
                .unsent()
                .is_some_and(|((_, message), at)| at == 0 && message.len() > WORTH_SIDES)
    }

    /// After losses one connection may crawl for seconds, and the whole run would wait for it. So its
    /// pieces go again on the others, once. If it is the main one, its short messages go ahead of them.
    pub(crate) fn mind_sides(&mut self, sides: Option<usize>, now: Duration) {
        let mut stalled = self.path.stalled(sides.unwrap_or(0), now);
        if sides != Some(SIDES) || !self.path.is_held_up(None, now) {
            self.hedge.copy_on(None);
        } else if self.hedge.side().is_none_or(|side| self.path.is_held_up(Some(side), now))
            && let Some(spare) = self.path.spare(SIDES, now)
        {
            self.hedge.copy_on(Some(spare));
        }
        stalled.extend(self.path.pieces_on(None).filter(|_| self.hedge.side().is_some()));
        for (Mark { run, at, .. }, len) in stalled {
            if run == self.run && at >= self.got && self.doubled.insert(at) {
                self.again.insert(at, len);
            }
        }
    }

    /// The long message that goes on next, and how much of it has gone.
    fn unsent(&self) -> Option<(&(Awake, Bytes), usize)> {
        let next = self.again.keys().next().unwrap_or(&self.sent);
        let mut at = (next - self.start) as usize;
        for one in &self.long {
            match at.checked_sub(one.1.len()) {
                Some(rest) => at = rest,
                None => return Some((one, at)),
            }
        }
        None
    }

    pub(crate) fn is_small_next(&self) -> bool {
        let copy = self.hedge.next().map(|(.., copy)| copy);
        copy.or(self.short.front().map(|(_, one)| one)).is_some_and(|one| one.len() <= SMALL)
    }

    /// `None` unless it has a frame that its connections have room for.
    pub(crate) fn rank(&self, sides: Option<usize>, is_mate: bool) -> Option<Rank> {
        if let Some((.., copy)) = self.hedge.next() {
            return Some(Rank::new(Urgency::of(copy, is_mate), 0, self.pace.moved));
        }
        let window = sides.map_or(3 * PIECE, |sides| sides.clamp(1, SIDES) * STREAM_WINDOW);
        let has_room = !self.again.is_empty() || (self.sent - self.got) as usize + PIECE <= window;
        let ((since, message), left) = match (self.short.front(), self.unsent()) {
            (Some(short), _) => (short, 0),
            (None, Some((long, at))) if has_room => (long, long.1.len() - at),
            (None, _)
                if self.padding.left > 0 && (sides == Some(SIDES) || !self.padding.takes_sides) =>
            {
                return Some(Rank::new(Urgency::Aside, usize::MAX, self.pace.moved));
            }
            (None, _) => return None,
        };
        // Long messages leave in order, so one is as urgent as any that waits behind it.
        let behind = self.messages().filter(|_| left > 0).chain([message]);
        let urgency = behind.map(|one| Urgency::of(one, is_mate)).min()?;
        Some(Rank::new(urgency, left, *since))
    }

    /// The frame that has a rank, with its side connection and its length.
    pub(crate) fn next(
        &mut self,
        sides: Option<usize>,
        size: usize,
    ) -> (Option<usize>, Frame, usize) {
        if let Some((side, number, copy)) = self.hedge.take() {
            return (Some(side), Frame::Numbered(number, copy.clone()), copy.len());
        }
        if let Some((_, message)) = self.short.pop_front() {
            let len = message.len();
            self.short_len -= len;
            return match self.hedge.send(&message, sides == Some(SIDES) && !self.path.is_near()) {
                Some(number) => (None, Frame::Numbered(number, message), len),
                None => (None, Frame::Short(message), len),
            };
        }
        self.pieces += 1;
        let side = self.path.emptiest(sides.unwrap_or(0), self.pieces);
        let Some(((_, message), at)) = self.unsent() else {
            let zeros = self.padding.take(size);
            return (side, Frame::Padding(zeros.clone()), zeros.len());
        };
        if let Some((&offset, &len)) = self.again.first_key_value() {
            let mark = Mark { run: self.run, at: offset, len: message.len() as u64 };
            let piece = message.slice(at..at + len);
            let side = self.hedge.side().filter(|_| at + len == message.len()).or(side);
            self.again.remove(&offset);
            return (side, Frame::Piece(mark, piece), len);
        }
        let left = message.len() - at;
        let (side, len) = if left > TAIL { (side, size.min(left - TAIL)) } else { (None, left) };
        let mark = Mark { run: self.run, at: self.sent, len: message.len() as u64 };
        let piece = message.slice(at..at + len);
        self.sent += len as u64;
        (side, Frame::Piece(mark, piece), len)
    }

    /// Takes an acknowledgement. Returns the heads of the messages of which the machine is to hear,
    /// and whether each is whole.
    pub fn got(&mut self, mark: Mark, now: Awake, round: Duration) -> Vec<(Bytes, bool)> {
        let mut heads = Vec::new();
        if mark.run != self.run || mark.at <= self.got || mark.at > self.sent {
            return heads;
        }
        self.got = mark.at;
        self.again = self.again.split_off(&mark.at);
        self.doubled = self.doubled.split_off(&mark.at);
        while let Some((_, whole)) =
            self.long.pop_front_if(|(_, message)| self.start + message.len() as u64 <= mark.at)
        {
            (self.start, self.tries) = (self.start + whole.len() as u64, 0);
            heads.push((head(&whole), true));
        }
        if self.pace.step(now, round) && self.got > self.start {
            heads.extend(self.messages().next().map(|message| (head(message), false)));
        }
        if self.long.is_empty() {
            self.begin(0);
        }
        heads
    }

    /// Pieces may have been lost. Returns whether the first long message is given up.
    pub fn start_over(&mut self) -> bool {
        let tries = (self.tries + u8::from(self.sent > self.start)) % TRIES;
        let spent = tries < self.tries;
        self.begin(tries);
        self.path.lose_all();
        self.hedge.forget();
        spent && self.long.pop_front().is_some()
    }

    /// Drops all but the first `count` long messages, and returns how many that was.
    pub fn keep(&mut self, count: usize) -> u64 {
        self.padding.left = 0;
        let dropped = self.long.drain(count.min(self.long.len())..).count();
        let end = self.start + self.messages().map(|one| one.len() as u64).sum::<u64>();
        if self.long.is_empty() || self.sent > end {
            self.begin(0);
        }
        dropped as u64
    }

    fn begin(&mut self, tries: u8) {
        (self.start, self.sent, self.got, self.again, self.doubled) = Default::default();
        (self.run, self.tries) = (self.run.wrapping_add(1), tries);
    }
}
