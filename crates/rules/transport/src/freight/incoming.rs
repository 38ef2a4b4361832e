//! Putting one peer's long messages together again.

use std::collections::BTreeMap;
use std::time::Duration;

use lanternwire_machine::{Awake, Bytes, Input, NodeId};
use lanternwire_protocol::bulk::PIECE;

use super::{LEAST_PIECE, Mark, Pace, WINDOW, head};

/// The sender hears of progress when the machine does, and after this many bytes.
const ACKNOWLEDGED: u64 = 512 << 10;

#[derive(Default)]
pub struct Incoming {
    pub pace: Pace,
    /// How much of the newest run has come without a gap.
    mark: Option<Mark>,
    is_abandoned: bool,
    /// What has come of the message that the mark is in.
    body: Vec<u8>,
    /// Pieces that have come after a gap, each with its message's length.
    early: BTreeMap<u64, (u64, Bytes)>,
    early_len: usize,
    began: Awake,
    is_owed: bool,
    /// The number of the last short message that had one.
    numbered: Option<u64>,
}

/// No sender that keeps the rules sends such a piece.
#[derive(Debug)]
pub struct BadPiece;

impl Incoming {
    /// Whether a short message with this number has not come before.
    pub fn is_new(&mut self, number: u64) -> bool {
        let is_new = self.numbered.is_none_or(|last| last.wrapping_sub(number) > 0xffff_ffff);
        self.numbered = if is_new { Some(number) } else { self.numbered };
        is_new
    }

    /// The acknowledgement that the sender is due, if any.
    pub fn take_owed(&mut self) -> Option<Mark> {
        self.mark.filter(|_| std::mem::take(&mut self.is_owed))
    }

    pub fn held(&self) -> usize {
        self.body.len() + self.early_len
    }

    pub fn unfinished_since(&self) -> Option<Awake> {
        (self.held() > 0).then_some(self.began)
    }

    /// Ignores the rest of the run.
    pub fn abandon(&mut self) {
        (self.body, self.early, self.early_len) = Default::default();
        self.is_abandoned = true;
    }

    /// Takes a piece, and adds to `inputs` what the machine is to hear of it.
    pub fn receive(
        &mut self,
        from: NodeId,
        (place, piece): (Mark, Bytes),
        limit: usize,
        now: Awake,
        round: Duration,
        inputs: &mut Vec<Input>,
    ) -> Result<(), BadPiece> {
        if place.len > limit as u64 || !(1..=PIECE).contains(&piece.len()) {
            return Err(BadPiece);
        }
        let Some(mut mark) = self.follow(place.run, now) else { return Ok(()) };
        // It may have come on another connection too.
        if place.at.saturating_add(piece.len() as u64) <= mark.at
            || self.early.get(&place.at).is_some_and(|(_, held)| held.len() == piece.len())
        {
            return Ok(());
        }
        if self.held() == 0 {
            self.began = now;
        }
        let is_inside = place.at.checked_sub(mark.at).is_some_and(|ahead| ahead < WINDOW as u64);
        let has_room = self.early_len < WINDOW && self.early.len() < 2 * WINDOW / LEAST_PIECE;
        if !is_inside || !has_room || self.early.contains_key(&place.at) {
            return Err(BadPiece);
        }
        self.early_len += piece.len();
        self.early.insert(place.at, (place.len, piece));
        while let Some((len, bytes)) = self.early.remove(&mark.at) {
            self.early_len -= bytes.len();
            let (at, end) = (self.body.len(), mark.at + bytes.len() as u64);
            if at > 0 && len != mark.len || at + bytes.len() > len as usize {
                return Err(BadPiece);
            }
            self.is_owed |= end / ACKNOWLEDGED > mark.at / ACKNOWLEDGED;
            mark = Mark { at: end, len, ..mark };
            self.mark = Some(mark);
            // Pages that are never written cost nothing.
            self.body.reserve_exact(len as usize - at);
            self.body.extend_from_slice(&bytes);
            inputs.push(Input::Piece { from, at, len: len as usize, bytes });
            if self.body.len() == len as usize {
                inputs.push(Input::Peer { from, bytes: std::mem::take(&mut self.body).into() });
                (self.is_owed, self.began, self.pace.moved) = (true, now, now);
            } else if self.pace.step(now, round) {
                inputs.push(Input::Underway {
                    peer: from,
                    leaving: false,
                    is_whole: false,
                    head: head(&self.body),
                });
                self.is_owed = true;
            }
        }
        Ok(())
    }

    /// Moves on to a newer run. Returns how much of it has come, unless its pieces are ignored.
    fn follow(&mut self, run: u64, now: Awake) -> Option<Mark> {
        match self.mark.map(|mark| mark.run.wrapping_sub(run)) {
            Some(0) if !self.is_abandoned => {}
            Some(..=0xffff_ffff) => return None,
            _ => {
                let pace = Pace { moved: now, ..self.pace };
                let mark = Some(Mark { run, at: 0, len: 0 });
                *self = Self { pace, mark, numbered: self.numbered, ..Self::default() };
            }
        }
        self.mark
    }
}
