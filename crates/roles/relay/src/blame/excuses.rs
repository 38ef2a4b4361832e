//! Which failures this relay's lesser troubles can have caused. See "Lesser troubles" in
//! `docs/spec/rounds.md`.
//!
//! Most hosts and lines have such troubles all the time. If a relay pleaded them unasked, it would
//! rest in the place of every obstructor beside it.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_machine::{Awake, NodeId};
use lanternwire_protocol::{Round, Schedule};

use super::ground::Ground;
use super::pleas::AFTERMATH_ROUNDS;
use super::tally::{Tally, Trouble};
use super::vitals::Vitals;
use super::waits::Waits;
use crate::node::Cx;

#[derive(Default)]
pub struct Excuses {
    pub waits: Waits,
    /// What it would plead if it were disputed, and until which round.
    held: Option<(Round, Ground)>,
    /// The newest dispute that each neighbour has shown against it.
    charges: BTreeMap<NodeId, Charge>,
    /// The last round in which it signed a dispute, or was shown one against itself.
    disputed: Option<Round>,
    /// The rounds that it may have spoilt itself. Its neighbours count them, and it does not.
    spoilt: Tally,
    /// The recent rounds in which it was too busy to be sure of its grant.
    held_up: BTreeSet<Round>,
}

struct Charge {
    round: Round,
    /// Until when it may yet find that it was the cause.
    open: Option<Awake>,
}

impl Excuses {
    pub fn held(&self) -> Option<Ground> {
        self.held.map(|(_, ground)| ground)
    }

    pub fn hold(&mut self, round: Round, ground: Ground) {
        self.held = Some((round + Schedule::RECENT_ROUNDS, ground));
    }

    /// It has pleaded a setback, which answers for all of this.
    pub fn spend(&mut self) {
        self.held = None;
        self.charges.values_mut().for_each(|one| one.open = None);
    }

    /// Accounts for the time since the last call.
    pub fn poll(&mut self, vitals: &Vitals, is_cut_off: bool, cx: &Cx) {
        let round = cx.round;
        let is_full = vitals.was_swamped(round - 1) || cx.node.strain.is_on() && cx.is_crowded();
        self.waits.poll(is_cut_off || is_full, vitals.blinked(round - 1), cx);
        if is_cut_off {
            self.hold(round, Ground::CutOff);
        }
        if ailment(vitals, round, cx).is_some() && self.waits.is_busy(None) {
            self.held_up.insert(round);
        }
        // Only the hop before it would see whether this round is slow.
        self.takes_on(round, Trouble::Slow, vitals);
    }

    pub fn forget_old(&mut self, now: Round) {
        self.spoilt.forget_old(now);
        self.held_up.retain(|one| *one + Schedule::HOLD_ROUNDS > now);
        self.charges.retain(|_, one| one.round + Schedule::RECENT_ROUNDS >= now);
    }

    /// Whether it puts a slow or missing round down to itself. Its own grant may be what came too late.
    pub fn takes_on(&mut self, round: Round, trouble: Trouble, vitals: &Vitals) -> bool {
        let is_own = match trouble {
            Trouble::Slow => vitals.falter(round).is_some(),
            Trouble::Lost => self.held_up.range(round - 1..=round + 1).next().is_some(),
        };
        is_own.then(|| self.spoilt.add(round, trouble)).is_some()
    }

    /// The trouble of its own that can be why its link with this neighbour is late.
    pub fn for_lateness(&self, with: NodeId, vitals: &Vitals, cx: &Cx) -> Option<Ground> {
        ailment(vitals, cx.round - AFTERMATH_ROUNDS, cx)
            .filter(|_| self.waits.was_busy(with) == Some(true))
    }

    /// Holds an excuse while a neighbour might dispute it though their link is not late. That one's tally may
    /// have rounds that this relay `missed` or spoilt, besides its own `points`. And a full line loses an entry's packets.
    pub fn mind_exposure(
        &mut self,
        (points, missed): (u32, Option<(Round, Ground)>),
        is_entry: bool,
        vitals: &Vitals,
        cx: &Cx,
    ) {
        let (round, served) = (cx.round, cx.round - Schedule::SERVED_ROUNDS);
        let missed =
            missed.filter(|(last, _)| *last + Tally::ROUNDS > round).map(|(_, ground)| ground);
        let is_exposed = Tally::is_exposed(points, self.spoilt.points(), missed.is_some())
            // It has been losing packets for longer than it has known.
            || vitals.falter(round) == Some(Ground::LossyLine)
            || is_entry && (vitals.was_swamped(served) || cx.node.strain.was_on(served));
        let soon = round + AFTERMATH_ROUNDS;
        self.held.take_if(|(until, _)| *until < if is_exposed { soon } else { round });
        if is_exposed && self.held.is_none() {
            self.held =
                missed.or(ailment(vitals, round - Tally::ROUNDS, cx)).map(|ground| (soon, ground));
        }
    }

    pub fn note_own_dispute(&mut self, now: Round) {
        self.disputed = Some(now);
    }

    pub fn is_new_charge(&self, by: NodeId, round: Round) -> bool {
        self.charges.get(&by).is_none_or(|last| last.round < round)
    }

    /// Pongs may show only a little later that its line had broken. A wait is remembered for longer than that.
    pub fn take_charge(&mut self, by: NodeId, round: Round, may_plead: bool, cx: &Cx) {
        let open = may_plead.then(|| cx.io.now.awake + cx.params().round() / 2);
        self.charges.insert(by, Charge { round, open });
        self.disputed = Some(cx.round);
    }

    /// What it pleads to a dispute that it has just been shown. It has no excuse for a neighbour that has
    /// kept it idle.
    pub fn answer(&self, vitals: &Vitals, cx: &Cx) -> Option<Ground> {
        let mut open = self.charges.iter().filter(|(_, one)| one.open >= Some(cx.io.now.awake));
        open.find_map(|(by, _)| {
            let held = self.held().filter(|_| self.waits.was_busy(*by) != Some(false));
            self.for_lateness(*by, vitals, cx).or(held)
        })
    }

    /// Whether it might plead to a dispute that it has yet to be shown.
    pub fn may_plead(&self, now: Round) -> bool {
        self.held.is_some() && self.disputed.is_none_or(|last| last + AFTERMATH_ROUNDS < now)
    }
}

/// Any lesser trouble that it has had from this round on.
fn ailment(vitals: &Vitals, since: Round, cx: &Cx) -> Option<Ground> {
    cx.node.strain.was_on(since).then_some(Ground::Strained).or(vitals.falter(since))
}
