//! The next directory's lanes and `stored_share`. See "The width" in `docs/spec/documents.md`.

use lanternwire_protocol::{Directory, Params, Roster};

use crate::{Basis, Bits, Item};

/// Goes by the median report, so liars can bring about only a width between two honest seats'.
pub(super) fn apply(last: &Roster, basis: &Basis, directory: &mut Directory) {
    let charter = directory.charters.last().map_or(last.charter(), |one| &one.charter).params;
    if charter.lanes != last.charter().params.lanes {
        return;
    }
    let params = Params { lanes: last.params.lanes, ..directory.params };
    let wanted = |(_, bits): &(_, Bits)| {
        let demand = basis.items.iter().enumerate().find_map(|(at, item)| match item {
            Item::Demand(demand) if bits.get(at) => Some(*demand),
            _ => None,
        });
        demand.map_or(params.lanes, |demand| params.lanes_for(demand, directory.cascades.len()))
    };
    let mut all = Vec::from_iter(basis.reports.iter().map(wanted));
    all.sort_unstable();
    let lanes = all.get(all.len() / 2).copied().unwrap_or(params.lanes);
    directory.params = Params { lanes, stored_share: charter.stored_share_at(lanes), ..params };
}
