//! Which entries a door may use in a round. A door works that out for itself, and an entry for each
//! door that asks, so that no other can take its room.

use std::collections::BTreeSet;

use lanternwire_follower::Follower;
use lanternwire_machine::{NodeId, Now};
use lanternwire_protocol::{BatchId, Group, Order, Roster, Round};

/// The lanes that a relay is a door of. A phone goes by the directory of its last slot, so those
/// that have run since then all count.
pub fn lanes_of(door: NodeId, round: Round, follower: &Follower) -> BTreeSet<u16> {
    let last_slot = follower.running(round - follower.newest().params.slot_rounds).epoch;
    let started = follower.rosters().rev().filter(|roster| roster.starts <= round);
    let recent = started.take_while(|roster| roster.epoch >= last_slot);
    recent.flat_map(|roster| roster.doors().lanes_of(door)).collect()
}

/// The first batches of the cascades that take these lanes' packets.
pub fn batches_of(
    lanes: &BTreeSet<u16>,
    (order, roster): (&Order, &Roster),
    follower: &mut Follower,
    now: Now,
) -> BTreeSet<BatchId> {
    let news = follower.news(now);
    let groups = lanes.iter().flat_map(|lane| Group::all_of(*lane));
    groups.map(|group| order.route(roster, group, news)).collect()
}

/// The doors of the lanes whose own cascade is this batch's.
pub fn doors_of(batch: &BatchId, roster: &Roster) -> BTreeSet<NodeId> {
    let Some(order) = Order::new(roster, batch.round) else { return BTreeSet::new() };
    let is_own = |&lane: &u16| order.cascade(Group { lane, index: 0 }, 0) == batch.cascade;
    let lanes = (0..roster.params.lanes).filter(is_own);
    lanes.flat_map(|lane| roster.doors().of(lane)).map(|(id, _)| *id).collect()
}
