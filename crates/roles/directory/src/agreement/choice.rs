//! Which reports a new proposal may rest on. A proposer takes no others, and a voter backs no others.
//! See "Vetting changes" in `docs/spec/documents.md`.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_protocol::{Change, Digest, Seat};

use super::{Agreement, Scene};
use crate::vetting::Objection;
use crate::{Checked, Item};

impl Agreement {
    /// The seats whose reports are fit for a view's proposal, among those that these hold.
    pub(super) fn fit_seats(&self, among: &[&Checked], view: u32, scene: &Scene) -> BTreeSet<u8> {
        let (seats, thresholds) =
            (scene.ledger.roster().seats.len(), scene.ledger.roster().thresholds());
        let mut fit = BTreeSet::from_iter(among.iter().flat_map(|one| one.seats()).copied());
        let objected = objected(among.iter().copied(), scene);
        // More holders include an honest seat of an earlier release, and the quorum may need them all.
        while let Some((_, holders)) = objected.iter().find(|(why, holders)| {
            let count = holders.intersection(&fit).count();
            *why == Objection::Stale && (1..=thresholds.liars).contains(&count)
        }) {
            fit = &fit - holders;
        }
        // These views include an honest proposer's. After them, no quarrel holds a document up.
        if !objected.is_empty() && view as usize <= seats - thresholds.quorum {
            let all = [objected, self::objected(self.reports.values(), scene)].concat();
            let holders = BTreeSet::from_iter(all.into_iter().flat_map(|(_, holders)| holders));
            if are_enough(&(scene.in_touch - &holders), scene) {
                fit = &fit - &holders;
            }
        }
        fit
    }
}

/// Each objection to these reports, with the seats that it is against.
fn objected<'a>(
    among: impl Iterator<Item = &'a Checked>,
    scene: &Scene,
) -> Vec<(Objection, BTreeSet<u8>)> {
    let mut all = BTreeMap::<Digest, (Objection, BTreeSet<u8>)>::new();
    for checked in among {
        for (at, why) in scene.clerk.objections(checked, scene.now) {
            let (_, holders) = all.entry(checked.digest(at)).or_insert((why, BTreeSet::new()));
            holders.extend(checked.holders(at));
        }
    }
    all.into_values().collect()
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
