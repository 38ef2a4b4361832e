//! A pool: the cells that the packets of a span of rounds brought a replica, sorted bytewise, so that
//! nothing says when in the span one came.
//!
//! A pool is named by its span and its cells. Replicas that hold the same cells therefore make the
//! same pools without a word, and whoever fetches one can check it.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_message::{Cell, Era, MessageId, period_rounds};
use lanternwire_protocol::{Digest, Params, Round, codec};

use crate::download::Paged;

/// A pool is stored and fetched in pages of this many cells.
pub const PAGE_CELLS: usize = 512;
pub const PAGE_LEN: usize = PAGE_CELLS * Cell::LEN;

/// The most periods in an hour, however long an epoch is. Each is a pool to list until it is merged.
const HOUR_PERIODS: u64 = 32;

/// The rounds from `from`, and before `to`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Span {
    pub from: Round,
    pub to: Round,
}

/// They sort oldest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Pool {
    pub span: Span,
    pub name: MessageId,
    pub cells: u32,
}

/// A pool as one replica lists it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Listed {
    pub pool: Pool,
    /// The pools that this replica merged to make it, if it did. Nothing but its word shows that.
    pub parts: Vec<MessageId>,
}

/// Each span ends where the next larger one does, so no pool has cells of two eras.
impl Span {
    pub fn period(params: &Params, round: Round) -> Self {
        Self::hour(params, round).narrowed(period_rounds(params), round)
    }

    pub fn hour(params: &Params, round: Round) -> Self {
        let len = params.epoch_rounds.min(HOUR_PERIODS * period_rounds(params));
        Self::day(params, round).narrowed(len, round)
    }

    pub fn day(params: &Params, round: Round) -> Self {
        Self::era(params, round).narrowed(params.key_rounds, round)
    }

    fn era(params: &Params, round: Round) -> Self {
        let era = Era::of(params, round);
        Self { from: era.start(params), to: era.plus(1).start(params) }
    }

    fn narrowed(self, len: u64, round: Round) -> Self {
        let from = round - round.0 % len;
        Self { from: self.from.max(from), to: self.to.min(from + len) }
    }

    pub fn rounds(self) -> u64 {
        self.to.0.saturating_sub(self.from.0)
    }

    pub fn contains(self, other: Self) -> bool {
        self.from <= other.from && other.to <= self.to
    }

    pub fn has_expired(self, params: &Params, now: Round) -> bool {
        Era::of(params, self.from).has_expired(Era::of(params, now))
    }
}

impl Pool {
    /// The pool of this many cells, whose pages have these [`page_digest`]s.
    pub fn of(span: Span, cells: u32, pages: &[Digest]) -> Self {
        let digest = Digest::of("lanternwire/1/pool", &[&codec::bare(&(span, pages))]);
        Self { span, name: MessageId(*digest.0.first_chunk().expect("16 of 32")), cells }
    }

    pub fn pages(&self) -> u32 {
        self.cells.div_ceil(PAGE_CELLS as u32)
    }

    pub fn bytes(&self) -> u64 {
        u64::from(self.cells) * Cell::LEN as u64
    }

    /// Whether an honest replica could list it about now.
    pub fn is_plausible(&self, params: &Params, now: Round) -> bool {
        let Span { from, to } = self.span;
        self.cells > 0
            && from < to
            && from <= now + period_rounds(params)
            && Span::era(params, from).contains(self.span)
    }
}

impl Paged for Pool {
    fn name(&self) -> MessageId {
        self.name
    }

    fn page_len(&self, page: u32) -> usize {
        let rest = (self.cells as usize).saturating_sub(page as usize * PAGE_CELLS);
        rest.min(PAGE_CELLS) * Cell::LEN
    }

    fn has_pages(&self, digests: &[Digest]) -> bool {
        Self::of(self.span, self.cells, digests) == *self
    }
}

pub fn page_digest(page: &[u8]) -> Digest {
    Digest::of("lanternwire/1/pool-page", &[page])
}

pub fn cells_in(page: &[u8]) -> impl Iterator<Item = Cell> {
    page.as_chunks().0.iter().map(|cell| Cell(Box::new(*cell)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn periods_hours_and_days_nest_and_leave_no_round_out() {
        let params =
            Params { epoch_rounds: 100, key_rounds: 730, keep_rounds: 6000, ..Params::default() };
        for round in (0..3000).map(Round) {
            let spans =
                [Span::period, Span::hour, Span::day, Span::era].map(|of| of(&params, round));
            assert!(spans[0].contains(Span { from: round, to: round + 1 }));
            assert!(spans.windows(2).all(|pair| pair[1].contains(pair[0])));
            assert_eq!(Span::period(&params, spans[0].to).from, spans[0].to);
        }
    }
}
