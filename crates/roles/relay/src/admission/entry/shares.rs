//! How an entry divides one round's room among the gateways.
//!
//! Seats get equal shares, except that what one doesn't need goes to those that do, and each seat's is
//! divided among its gateways in the same way. So a seat that claims more callers than it has, or runs more
//! gateways, can take no more than any other.

use std::collections::BTreeMap;

use lanternwire_follower::MOST_GATEWAYS;
use lanternwire_machine::NodeId;
use lanternwire_protocol::{Params, Schedule, burst_of, most_collected};

/// [`Shares::divide`] takes the part of the round that has been let in out of this.
pub const WHOLE: u32 = 1 << 10;

const BEFORE_SLOTS: u32 = WHOLE * Schedule::SLOTS.start / Schedule::SLOTS.end;

/// The packets for which a gateway keeps credit though it has had no caller.
const SPARE: u32 = 4;

pub struct Shares {
    room: u32,
    /// How many seats the network has.
    seat_count: u32,
    /// By their roots.
    seats: BTreeMap<NodeId, Seat>,
}

/// A gateway, and its seat's root.
#[derive(Clone, Copy)]
pub struct Sender {
    pub gateway: NodeId,
    pub seat: NodeId,
}

#[derive(Default)]
struct Seat {
    gateways: BTreeMap<NodeId, Share>,
    /// What the last division gave it. A gateway that has come since adds nothing to that.
    share: Option<u32>,
    /// What they have sent, valid or not.
    submits: u32,
    collects: u32,
    /// The collects that named a packet of the round.
    found: u32,
}

#[derive(Default)]
struct Share {
    credit: u32,
    /// The packets that it says it has been offered: by all, and by the cascade's own lanes.
    callers: u32,
    own: u32,
}

/// What a gateway may collect for a phone.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Allowed {
    All,
    /// Each answer takes some of the entry's line, but one verdict serves a whole gateway.
    Verdict,
}

/// A new division.
pub struct Division {
    /// The gateways whose credit has changed.
    pub changed: Vec<(NodeId, u32)>,
    /// Whether most seats have too little credit for their callers.
    pub is_full: bool,
}

impl Seat {
    fn sum(&self, of: impl Fn(&Share) -> u32) -> u32 {
        self.gateways.values().map(of).fold(0, u32::saturating_add)
    }

    fn credit(&self) -> u32 {
        self.sum(|share| share.credit)
    }
}

impl Shares {
    pub fn new(room: u32, seats: usize) -> Self {
        Self { room, seat_count: seats as u32, seats: BTreeMap::new() }
    }

    /// Each with its credit.
    pub fn gateways(&self) -> impl Iterator<Item = (NodeId, u32)> {
        let all = self.seats.values().flat_map(|seat| &seat.gateways);
        all.map(|(gateway, share)| (*gateway, share.credit))
    }

    /// The first tries that its own lanes have offered. A seat's word counts for no more than its credit,
    /// and for a quarter more than it has sent.
    pub fn own_packets(&self) -> u32 {
        let most = |seat: &Seat| seat.submits.saturating_add(seat.submits / 4).min(seat.credit());
        let own = |seat: &Seat| seat.sum(|one| one.own).min(most(seat));
        self.seats.values().map(own).sum()
    }

    pub fn has(&self, sender: Sender) -> bool {
        self.seats.get(&sender.seat).is_some_and(|seat| seat.gateways.contains_key(&sender.gateway))
    }

    /// A gateway's credit. A new one gets an equal part of an equal share, which the others make room for
    /// at the next division.
    pub fn add(&mut self, Sender { gateway, seat }: Sender) -> u32 {
        let gateways = &mut self.seats.entry(seat).or_default().gateways;
        if gateways.len() > 2 * MOST_GATEWAYS {
            return gateways.get(&gateway).map_or(0, |share| share.credit);
        }
        let credit = self.room.div_ceil(self.seat_count * (gateways.len() as u32 + 1));
        gateways.entry(gateway).or_insert(Share { credit, ..Share::default() }).credit
    }

    pub fn hear(&mut self, Sender { gateway, seat }: Sender, callers: u32, own: u32) {
        if let Some(share) = self.seats.get_mut(&seat).and_then(|it| it.gateways.get_mut(&gateway))
        {
            (share.callers, share.own) = (callers, own);
        }
    }

    /// Counts a packet, and says whether its seat had credit for it when `so_far` of the round
    /// had been let in. That leaves a margin for clocks, and for credit that has just shrunk.
    pub fn take_packet(&mut self, sender: Sender, so_far: u32) -> bool {
        let Some(seat) = self.seats.get_mut(&sender.seat) else { return false };
        seat.submits = seat.submits.saturating_add(1);
        let credit = seat.credit().min(seat.share.unwrap_or(self.room.div_ceil(self.seat_count)));
        let paced = u64::from(credit) * u64::from(WHOLE.min(so_far + WHOLE / 4)) / u64::from(WHOLE);
        u64::from(seat.submits) <= paced + u64::from(burst_of(credit))
    }

    /// Counts a request for a packet's answer. `None` once its seat has sent more than a round holds.
    pub fn take_collect(&mut self, sender: Sender, params: &Params) -> Option<Allowed> {
        let seat = self.seats.get_mut(&sender.seat)?;
        seat.collects = seat.collects.saturating_add(1);
        if seat.collects as usize > params.most_taken(self.room as usize) {
            return None;
        }
        let has_room =
            seat.found < most_collected(seat.credit().max(self.room.div_ceil(self.seat_count)));
        Some(if has_room { Allowed::All } else { Allowed::Verdict })
    }

    /// Only a collect that finds its packet takes any of the seat's answers.
    pub fn note_found(&mut self, sender: Sender) {
        self.seats.entry(sender.seat).and_modify(|seat| seat.found += 1);
    }

    /// Divides the room anew, if a gateway is running short or a seat has been given too much.
    pub fn divide(&mut self, so_far: u32) -> Division {
        let (room, equal) = (self.room, self.room / self.seat_count);
        // Some is let in before the first slot. Until a quarter of the slots have come, their pace says little.
        let slots_gone = so_far.saturating_sub(BEFORE_SLOTS) * WHOLE / (WHOLE - BEFORE_SLOTS);
        let need = |share: &Share| {
            let at_this_pace =
                u64::from(share.callers) * u64::from(WHOLE) / u64::from(slots_gone.max(WHOLE / 4));
            at_this_pace.min(u64::from(room) + 1) as u32
        };
        // Its count is a bundle old, and new credit takes as long to reach it.
        let wish = |share: &Share| need(share) + need(share) / 4 + SPARE;
        let kept = if slots_gone < WHOLE / 4 { equal } else { 0 };
        let shares = || self.seats.values().flat_map(|seat| seat.gateways.values());
        let given: u32 = shares().map(|share| share.credit).sum();
        let mut changed = Vec::new();
        if shares().any(|share| wish(share) > share.credit)
            || given > room + shares().count() as u32
        {
            let by_seat =
                share_out(room, self.seats.values().map(|seat| seat.sum(wish).max(kept)).collect());
            for (Seat { gateways, share, .. }, own) in self.seats.values_mut().zip(by_seat) {
                *share = Some(own.max(1));
                let credits = share_out(own, gateways.values().map(wish).collect());
                for ((gateway, share), new) in gateways.iter_mut().zip(credits) {
                    if new.max(1).abs_diff(share.credit) > share.credit / 32 {
                        share.credit = new.max(1);
                        changed.push((*gateway, share.credit));
                    }
                }
            }
        }
        let short = self.seats.values().filter(|seat| seat.sum(need) > seat.credit()).count();
        Division { changed, is_full: 2 * short > self.seat_count as usize }
    }
}

/// Meets each need up to the highest level at which all fit the room, and deals out the rest evenly.
fn share_out(room: u32, needs: Vec<u32>) -> Vec<u32> {
    let (mut rising, mut left, mut level) = (needs.clone(), room, room);
    rising.sort_unstable();
    for (at, need) in rising.into_iter().enumerate() {
        if need > left / (needs.len() - at) as u32 {
            (level, left) = (left / (needs.len() - at) as u32, 0);
            break;
        }
        left -= need;
    }
    needs.iter().map(|need| level.min(*need) + left / needs.len() as u32).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The credit out of a room of 1,000 when half of the slots have come, for gateways with these seats
    /// and callers, and whether it is full.
    fn divided(gateways: &[(u8, u32)]) -> (Vec<u32>, bool) {
        let mut shares = Shares::new(1000, 5);
        for (number, (seat, callers)) in (0..).zip(gateways) {
            let sender = Sender { gateway: NodeId([number; 32]), seat: NodeId([*seat; 32]) };
            shares.add(sender);
            shares.hear(sender, *callers, 0);
        }
        let is_full = shares.divide((WHOLE + BEFORE_SLOTS) / 2).is_full;
        (shares.gateways().map(|(_, credit)| credit).collect(), is_full)
    }

    fn by_seat(callers: [u32; 5]) -> (Vec<u32>, bool) {
        divided(&Vec::from_iter((0..).zip(callers)))
    }

    #[test]
    fn what_one_seat_does_not_need_goes_to_the_others() {
        assert_eq!(by_seat([10; 5]), (vec![200; 5], false));
        assert_eq!(by_seat([0, 0, 120, 120, 120]), (vec![20, 20, 320, 320, 320], false));
    }

    #[test]
    fn a_seat_that_claims_a_flood_takes_nothing_that_others_need_and_fills_no_round() {
        assert_eq!(
            by_seat([u32::MAX, u32::MAX, 70, 70, 70]),
            (vec![231, 231, 179, 179, 179], false)
        );
        assert_eq!(by_seat([u32::MAX, 400, 400, 400, 400]), (vec![200; 5], true));
    }

    #[test]
    fn a_seat_gains_nothing_by_more_gateways() {
        let crowd = [(0, u32::MAX); 4].into_iter().chain((1..5).map(|seat| (seat, 400)));
        assert_eq!(divided(&Vec::from_iter(crowd)).0, [50, 50, 50, 50, 200, 200, 200, 200]);
    }

    #[test]
    fn the_margin_for_clocks_lets_no_seat_send_more_than_its_credit_and_a_burst() {
        let mut shares = Shares::new(900, 9);
        let sender = Sender { gateway: NodeId([0; 32]), seat: NodeId([0; 32]) };
        shares.add(sender);
        let taken = (0..900).filter(|_| shares.take_packet(sender, WHOLE)).count();
        assert_eq!(taken as u32, 100 + burst_of(100));
    }

    #[test]
    fn a_seat_may_send_no_more_for_having_added_gateways() {
        let taken = |gateways: u8| {
            let mut shares = Shares::new(900, 9);
            let sender = |number| Sender { gateway: NodeId([number; 32]), seat: NodeId([0; 32]) };
            (0..gateways).for_each(|number| _ = shares.add(sender(number)));
            (0..900).filter(|_| shares.take_packet(sender(0), WHOLE / 2)).count()
        };
        assert_eq!(taken(32), taken(1));
    }
}
