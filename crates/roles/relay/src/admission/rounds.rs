//! When an entry opens a round, calls it off, and closes it into batches.

use lanternwire_machine::Duration;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    BatchId, Grant, Hop, Offer, Placard, Receipt, Round, Says, Schedule, Signed,
};
use lanternwire_signer::Input;

use super::Admission;
use super::parts::room_of_one;
use crate::node::Cx;
use crate::room::floor;
use crate::signal::Body;

/// After a pause, an entry still closes a batch whose round ended up to this many rounds ago.
const CATCH_UP_ROUNDS: u64 = 2;

/// A batch that the entry has yet to sign for.
pub struct Closing {
    pub input: Input,
    pub grants: Vec<Signed<Grant>>,
}

impl Admission {
    /// Does an entry's work. `room` is what the links after it could take, if they can take any.
    /// Gives one batch at most.
    pub fn mind_entry(&mut self, room: Option<usize>, cx: &mut Cx) -> (Option<Closing>, Duration) {
        let starts = self.place.roster.starts;
        let Some(entry) = &mut self.entry else { return (None, Duration::MAX) };
        entry.next = entry.next.clamp(cx.round - CATCH_UP_ROUNDS, starts.max(cx.round));
        let (next, wait) = (entry.next, entry.step(cx));
        for (round, part) in entry.gathering() {
            let batch = self.place.part(round, part);
            // Honest gateways leave a listed cascade, so a phone that came all the same would be alone.
            let is_listed = cx.node.follower.news(cx.io.now).is_some_and(|one| one.lists(&batch));
            if round < next || is_listed || self.granted_room(round).is_none() {
                self.post_closed(batch, cx);
            }
        }
        if next < cx.round {
            return (self.close_part(next, cx), Duration::ZERO);
        }
        let waits = [cx.round, cx.round + 1].map(|round| self.announce(round, room, cx));
        (None, wait.min(waits[0]).min(waits[1]))
    }

    fn granted_room(&self, round: Round) -> Option<usize> {
        let room = self.grants.room(round, Hop::all()).filter(|_| self.runs(round))?;
        Some(floor(&self.place.roster.params).max(room as usize))
    }

    /// Posts a round's placard if that is due, and otherwise says when it may be.
    fn announce(&mut self, round: Round, room: Option<usize>, cx: &mut Cx) -> Duration {
        let (params, granted) = (self.place.roster.params, self.granted_room(round));
        if self.board.placard(round).is_some() || !self.runs(round) {
            return Duration::MAX;
        }
        let is_settled =
            granted.is_some() || Hop::all().any(|hop| self.grants.is_withdrawn(round, hop));
        let due = match is_settled {
            true => params.rounds(round.0 - 1) + params.schedule().posting(),
            // A grant may yet come.
            false => params.rounds(round.0) + params.schedule().slots().start,
        };
        let wait = due.saturating_sub(cx.node.follower.clock().time(cx.io.now));
        if !wait.is_zero() {
            return wait;
        }
        let (batch, room) = (self.place.batch(round), room.min(granted));
        let parts = self.parts(round, room.unwrap_or(0), cx);
        let most = |room| if parts > 1 { room } else { room_of_one(room, cx.node.part_packets) };
        let room = room.map(|room| room.min(most(room)));
        let pile = |part| cx.node.signer.pile(self.place.layer(self.place.part(round, part)));
        let piles = (0..parts).map(pile).collect::<Option<_>>();
        let (Some(piles), Some(room)) = (piles, room.map(|room| room as u32)) else {
            self.post_closed(batch, cx);
            return Duration::MAX;
        };
        let open = self.post(Placard { batch, says: Says::Open(Offer { parts, room }) }, cx);
        if let Some(entry) = &mut self.entry {
            entry.open(open, room, piles, cx);
        }
        Duration::MAX
    }

    /// Gives up a round from this part on.
    pub fn post_closed(&mut self, batch: BatchId, cx: &mut Cx) {
        let closed = self.post(Placard { batch, says: Says::Closed }, cx);
        if let Some(entry) = &mut self.entry {
            entry.call_off(&closed, cx);
        }
    }

    /// Takes back a batch that the entry promised and then skipped, in a long pause or a restart.
    pub fn retract(&mut self, batch: BatchId, cx: &mut Cx) {
        let is_past = self.entry.as_ref().is_some_and(|entry| batch.round < entry.next);
        if is_past && cx.round <= Schedule::last_held(batch.round) {
            self.post_closed(batch, cx);
        }
    }

    /// Shows a placard to the mates and the witnesses. Gateways ask for theirs.
    fn post(&mut self, placard: Placard, cx: &mut Cx) -> Signed<Placard> {
        let (batch, placard) = (placard.batch, cx.node.signer.sign(placard));
        for mate in self.place.mates() {
            cx.signal(mate, batch, Body::Placard(Box::new(placard.clone())));
        }
        cx.node.follower.tell_witnesses(&Message::Placard(Box::new(placard.clone())), cx.io);
        if self.board.wants(&placard.body) {
            self.board.post(placard.clone());
        }
        placard
    }

    fn close_part(&mut self, round: Round, cx: &mut Cx) -> Option<Closing> {
        let (is_granted, grants) =
            (self.granted_room(round).is_some(), self.grants.vouchers(round));
        let entry = self.entry.as_mut()?;
        if let Some(input) = entry.close_part(round, cx) {
            return Some(Closing { input, grants: grants? });
        }
        entry.next = round + 1;
        // Hop 2 disputes an entry that sends nothing in a round that was granted.
        let batch = self.place.batch(round);
        (is_granted && cx.page(&batch).receipt.is_none()).then_some(())?;
        let input = cx.node.signer.pile(self.place.layer(batch))?.close();
        Some(Closing { input, grants: grants? })
    }

    /// Takes the receipt of a batch that it has closed, or the news that there will be none.
    pub fn accept(&mut self, batch: BatchId, receipt: Option<Signed<Receipt>>, cx: &mut Cx) {
        if receipt.is_none() {
            self.post_closed(batch, cx);
        }
        if let Some(entry) = &mut self.entry {
            entry.accept(batch, receipt, cx);
        }
    }
}
