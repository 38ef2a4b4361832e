//! Which reports a new proposal may rest on. A proposer takes no others, and a voter backs no others.
//! See "Vetting changes" in `docs/spec/documents.md`.

use std::collections::BTreeSet;

use lanternwire_protocol::{Change, Seat};

use super::{Agreement, Scene};
use crate::{Checked, Item};

impl Agreement {
    /// The seats whose reports are fit for a view's proposal, among those that these hold.
    pub(super) fn fit_seats(&self, among: &[&Checked], view: u32, scene: &Scene) -> BTreeSet<u8> {
        let (seats, thresholds) =
            (scene.ledger.roster().seats.len(), scene.ledger.roster().thresholds());
        let mut fit = BTreeSet::from_iter(among.iter().flat_map(|one| one.seats()).copied());
        let objected = objected(among.iter().copied(), scene);
        // These views include an honest proposer's. After them, no quarrel holds a document up.
        if !objected.is_empty() && view as usize <= seats - thresholds.quorum {
            let holders = &objected | &self::objected(self.reports.values(), scene);
            if are_enough(&(scene.in_touch - &holders), scene) {
                fit = &fit - &holders;
            }
        }
        fit
    }
}

/// The seats whose reports hold a change that it objects to.
fn objected<'a>(among: impl Iterator<Item = &'a Checked>, scene: &Scene) -> BTreeSet<u8> {
    let holders = |checked: &'a Checked| {
        scene.clerk.objections(checked, scene.now).into_iter().flat_map(|at| checked.holders(at))
    };
    among.flat_map(holders).collect()
}

/// Whether these seats' reports would make a quorum, and bring in whatever all the seats' could.
fn are_enough(seats: &BTreeSet<u8>, Scene { ledger, clerk, now, .. }: &Scene) -> bool {
    let speaks = |seat: &Seat| {
        ledger.seat_of(seat.authority).filter(|at| seats.contains(at))?;
        clerk.speaks(seat, *now)
    };
    let is_lost = |change: &Change| {
        clerk.obstacle(change, *now).is_none() && ledger.obstacle(change, speaks).is_some()
    };
    let charter = clerk.next_charter(*now).map(|next| next.item);
    let mut waiting = clerk.pool.changes().map(|(_, item)| item).chain(charter);
    seats.len() >= ledger.roster().thresholds().quorum
        && !waiting.any(|item| matches!(item, Item::Change(change) if is_lost(change)))
}
