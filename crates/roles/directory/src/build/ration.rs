//! How many cascades a repair may make anew.
//!
//! Each is a few more chances of a wholly hostile one, and a lapse or a flood buys it for nothing.
//! So a stint has only a few for damage that nobody has paid for. The rest stay broken, but never
//! a quarter of the network: an enemy could otherwise close every cascade but its own.
//! See `journal/fishing.md`.

use lanternwire_protocol::Cascade;

use crate::{Candidate, Term};

impl Term {
    /// The cascades that a stint may make anew, besides those that were paid for.
    pub const RATION: usize = 6;

    /// The cascades that follow `running`. An expulsion or a pair's rest has `paid` for so many that broke.
    /// `repair` gives those that follow some cascades, if it may add others up to some number in all.
    pub fn ration(
        &mut self,
        running: &[Cascade],
        candidates: &[Candidate],
        paid: usize,
        repair: impl Fn(&[Cascade], usize) -> Vec<Cascade>,
    ) -> Vec<Cascade> {
        let free = repair(running, 0).len() + paid;
        let most = free + Self::RATION.saturating_sub(self.rebuilt.into());
        let mut cascades = repair(running, usize::MAX);
        if cascades.len() > most {
            let drawn = repair(&self.restored(candidates), 0);
            if 4 * free.max(drawn.len()) > 3 * cascades.len() {
                if drawn.len() > most {
                    return drawn;
                }
                cascades = repair(running, most);
            }
        }
        let rebuilt = usize::from(self.rebuilt) + cascades.len().saturating_sub(free);
        self.rebuilt = rebuilt.min(Self::RATION) as u8;
        cascades
    }
}
