//! Machine-checked models: here, of what one cascade signs in one round. See `docs/development/model.md`.
//!
//! A batch is reduced to whether it holds one chosen packet. Whatever has been signed and sent
//! may reach a hop at any later time. Hostile hops sign anything, or nothing. Honest hops crash at
//! any step, and come back with a current, old or empty disk, or never.

pub mod disputes;
pub mod link;
mod rules;
mod state;

use stateright::{Model, Property};

pub use rules::Step;
pub use state::State;

/// What to check: every choice of hostile hops, and every way to place the crashes.
#[derive(Clone, Copy, Debug)]
pub struct Cascade {
    pub hops: u8,
    pub crashes: u8,
    /// A rule to leave out, to show that the checks can fail.
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A boot id is drawn afresh at each start.
    BootIds,
    /// A process seals answers only for a receipt that it signed itself.
    SealOwnOnly,
    /// A relay without its mix key refuses.
    KeyCheck,
    /// A statement is synced before it is sent.
    SyncFirst,
    /// A relay that was restarted refuses a round that its journal doesn't hold.
    RefuseAfterStart,
}

pub const NOT_EXPELLED: &str = "no honest relay is expelled";
pub const NOT_DOUBLED: &str = "only a lost disk and a wrong clock make two honest receipts";

impl Model for Cascade {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        (0..1 << self.hops).map(|hostile| State::new(self, hostile)).collect()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend(self.honest_steps(state));
        steps.extend(self.free_steps(state));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        Some(self.apply(state.clone(), step))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOT_EXPELLED, |_, state: &State| {
                !state.honest().any(|(hop, _)| state.lied(hop))
            }),
            Property::always(NOT_DOUBLED, |_, state: &State| {
                state
                    .honest()
                    .all(|(hop, relay)| relay.lost_disk && relay.misled || !state.doubled(hop))
            }),
            Property::sometimes("a batch returns", |_, state: &State| state.returned()),
            Property::sometimes("a hostile relay is convicted", |_, state: &State| state.lied(1)),
            Property::sometimes("an old disk doubles a receipt", |_, state: &State| {
                state.honest().any(|(hop, _)| state.doubled(hop))
            }),
        ]
    }
}
