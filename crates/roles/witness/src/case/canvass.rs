//! Asking all five relays once a step's limit has passed, until this witness can say that none
//! shows it.
//!
//! Invariant: a question counts only if the witness's own line had just worked. One that is cut off
//! hears nothing from anyone, and so says nothing.

use lanternwire_protocol::{HOPS, Hop, Round};

/// The questions that a quiet relay gets, a tick apart. The first may have overtaken a step that was
/// signed at the last moment.
const QUESTIONS: u32 = 2;
/// While most relays are quiet: the ticks at which the public must have been heard, and the ticks
/// from the first of them. After an outage, links take longer to come back than the public does.
const OUT_OF_TOUCH: (u32, u32) = (3, 4);

#[derive(Default)]
pub struct Canvass {
    /// The round of its first question. It speaks for every limit up to that.
    began: Option<Round>,
    ticks: u32,
    /// The questions that have counted.
    questions: u32,
    /// Its progress towards [`OUT_OF_TOUCH`], which may begin before the limit.
    alone: (u32, u32),
    answered: [bool; HOPS],
    is_done: bool,
    /// [`Line::signs_of_life`], as of the last tick.
    signs_of_life: Option<u64>,
}

/// What a witness knows of its own hearing, at one tick.
pub struct Line {
    /// A count of relays' messages and phones' requests.
    pub signs_of_life: u64,
    pub hears_most_relays: bool,
    /// Answers may be waiting to be read.
    pub is_behind: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Turn {
    /// The limit is still to come.
    Wait,
    Ask,
    Done,
}

impl Canvass {
    pub fn hear(&mut self, hop: Hop) {
        self.answered[hop.index()] = true;
    }

    /// A witness that is out of touch finishes only if somebody `needs` the verdict. A relay that
    /// is quiet gets at least `least` questions.
    pub fn tick(
        &mut self,
        (now, limit): (Round, Round),
        line: Line,
        needs: bool,
        least: u32,
    ) -> Turn {
        let Line { signs_of_life, hears_most_relays, is_behind } = line;
        let works =
            self.signs_of_life.replace(signs_of_life).map_or(needs, |last| last != signs_of_life);
        let (calls, span) = self.alone;
        let calls = calls + u32::from(works && !is_behind);
        self.alone = if hears_most_relays { (0, 0) } else { (calls, span + u32::from(calls > 0)) };
        if now < limit {
            return Turn::Wait;
        }
        if self.began.is_none_or(|began| began < limit) {
            let Self { signs_of_life, alone, .. } = *self;
            *self = Self { began: Some(now), signs_of_life, alone, ..Self::default() };
        }
        let has_asked = |enough: u32| !is_behind && self.questions >= enough.max(least);
        let is_alone = needs && calls >= OUT_OF_TOUCH.0 && span >= OUT_OF_TOUCH.1;
        self.is_done |= self.ticks >= QUESTIONS
            && (self.answered == [true; HOPS]
                || hears_most_relays && works && has_asked(QUESTIONS)
                || is_alone && has_asked(1));
        if self.is_done {
            return Turn::Done;
        }
        self.ticks += 1;
        self.questions += u32::from(works && !is_behind);
        Turn::Ask
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The tick at which a canvass ends, if its line works at the ticks that `works` picks.
    fn done_at(works: fn(u64) -> bool, hears_most_relays: bool, needs: bool) -> Option<u64> {
        let (mut canvass, mut signs_of_life) = (Canvass::default(), 0);
        (0..20).find(|tick| {
            signs_of_life += u64::from(works(*tick));
            let line = Line { signs_of_life, hears_most_relays, is_behind: false };
            canvass.tick((Round(6), Round(6)), line, needs, 0) == Turn::Done
        })
    }

    #[test]
    fn quiet_relays_get_a_round_from_a_witness_whose_line_works_throughout() {
        assert_eq!(done_at(|_| true, true, true), Some(2));
    }

    #[test]
    fn a_witness_that_is_cut_off_while_it_asks_says_nothing() {
        assert_eq!(done_at(|tick| tick < 2, true, true), None);
    }

    #[test]
    fn a_witness_that_hears_only_the_public_asks_for_longer_and_only_on_its_behalf() {
        assert_eq!(done_at(|_| true, false, true), Some(4));
        assert_eq!(done_at(|_| true, false, false), None);
    }
}
