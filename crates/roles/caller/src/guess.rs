//! When a phone uploads without a hello, on the guess that nothing has changed since its last slot.
//! See "Guesses" in `docs/spec/doors.md`.
//!
//! A wrong guess costs an upload, so each is earned by a slot that was answered and held no surprise.

use lanternwire_protocol::Epoch;

use crate::Plan;

/// Only a hello shows a clock that is fast or a path that has slowed, so one slot in this many has one.
const HELLO_SLOTS: u64 = 16;

/// The terms on which a packet was answered.
#[derive(Clone, Copy)]
pub struct Precedent {
    pub epoch: Epoch,
    pub parts: u8,
    /// Whether it went to its lane's own cascade on the terms of the slot before, and its entry knew of
    /// no later epoch.
    pub is_calm: bool,
}

impl Precedent {
    /// The number of parts to build for, unless this try is to begin with a hello.
    pub fn guess(self, plan: &Plan) -> Option<u8> {
        let roster = &plan.roster;
        let is_usual =
            plan.sender.home.is_some() && plan.ride.is_none() && !plan.is_wary && !plan.is_waking;
        let is_current =
            self.epoch == roster.epoch && plan.round < roster.starts + roster.params.epoch_rounds;
        // A phone on a slow path calls before its door has the round's terms.
        let is_prompt = plan.path <= roster.params.round() / 4;
        let slot = plan.round.0 / roster.params.slot_rounds + u64::from(plan.group.lane);
        (self.is_calm && !slot.is_multiple_of(HELLO_SLOTS) && is_usual && is_current && is_prompt)
            .then_some(self.parts)
    }
}
