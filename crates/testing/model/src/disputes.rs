//! Two honest neighbours, and bad rounds from somewhere beyond the nearer of them. It calls the
//! shipped rules for when a tally is full and when a relay pleads a setback.
//!
//! The nearer hop sees every bad round that the further one does, except those that it causes by
//! faltering or misses through a mishap. Old rounds are forgotten in any order.

use lanternwire_relay::{Tally, Trouble};
use stateright::{Model, Property};

pub const NO_PAIR: &str = "an honest relay disputes an honest one only if that pleads a setback";

#[derive(Clone, Copy, Debug)]
pub struct Neighbours {
    /// The relays beyond the nearer hop's other neighbour.
    pub beyond: usize,
    pub without: Option<DisputeRule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DisputeRule {
    /// The further hop has more patience.
    Margin,
    /// The further hop waits, once its tally is full.
    Waiting,
    /// A hop that disputes shows that to its mates, which start their tallies again.
    Showing,
    /// A hop counts the rounds in which its own line or machine was slow.
    Falters,
    /// A hop allows for the rounds that a mishap made it miss.
    Missed,
}

/// The points in the further hop's tally, by how the nearer one knows them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Points {
    shared: u32,
    falters: u32,
    missed: u32,
    /// Whether the nearer hop's mishap is in this very round.
    is_down: bool,
    is_pair: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Passing {
    Bad(Trouble),
    Falter,
    Mishap,
    Forget([u32; 3]),
}

impl Neighbours {
    fn keeps(&self, rule: DisputeRule) -> bool {
        self.without != Some(rule)
    }

    fn pleads(&self, points: &Points) -> bool {
        let falters = if self.keeps(DisputeRule::Falters) { points.falters } else { 0 };
        let missed = points.missed > 0 && self.keeps(DisputeRule::Missed);
        points.is_down || Tally::is_exposed(points.shared, falters, missed)
    }
}

impl Model for Neighbours {
    type State = Points;
    type Action = Passing;

    fn init_states(&self) -> Vec<Points> {
        vec![Points::default()]
    }

    fn actions(&self, _: &Points, rounds: &mut Vec<Passing>) {
        rounds.extend([Trouble::Slow, Trouble::Lost].map(Passing::Bad));
        rounds.extend([Passing::Falter, Passing::Mishap]);
        rounds.extend([[1, 0, 0], [0, 1, 0], [0, 0, 1]].map(Passing::Forget));
    }

    fn next_state(&self, last: &Points, round: Passing) -> Option<Points> {
        let mut next = Points { is_down: round == Passing::Mishap, ..last.clone() };
        match round {
            Passing::Bad(trouble) => next.shared += trouble as u32,
            Passing::Falter => next.falters += Trouble::Slow as u32,
            Passing::Mishap => {
                next.missed += std::mem::take(&mut next.shared) + Trouble::Lost as u32
            }
            Passing::Forget([shared, falters, missed]) => {
                next.shared = next.shared.checked_sub(shared)?;
                next.falters = next.falters.checked_sub(falters)?;
                next.missed = next.missed.checked_sub(missed)?;
            }
        }
        let limit = Tally::limit(self.beyond + usize::from(self.keeps(DisputeRule::Margin)));
        let is_shown = next.shared >= Tally::limit(self.beyond) && self.keeps(DisputeRule::Showing);
        let is_forestalled = is_shown && self.keeps(DisputeRule::Waiting);
        if next.shared + next.falters + next.missed >= limit && !is_forestalled {
            return Some(Points { is_pair: !self.pleads(&next), ..Points::default() });
        }
        Some(if is_shown { Points::default() } else { next })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(NO_PAIR, |_, points: &Points| !points.is_pair)]
    }
}
