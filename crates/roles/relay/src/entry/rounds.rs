//! When an entry's placement opens a round, calls it off, and closes it into batches.
//!
//! Packets are synced before the receipt, because no earlier hop has a copy.

use lanternwire_evidence::Chain;
use lanternwire_machine::{Bytes, Duration};
use lanternwire_protocol::packet::packet_len;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{BatchId, Hop, Offer, Placard, Reason, Round, Says, Schedule, Signed};
use lanternwire_signer::Input;

use super::Ending;
use super::intake::Kept;
use super::responses::Waiter;
use crate::forward::Arrival;
use crate::node::Cx;
use crate::placement::{Placement, Position};
use crate::signal::Body;

/// After a pause, an entry still closes a batch whose round ended up to this many rounds ago.
const CATCH_UP_ROUNDS: u64 = 2;

/// Whether a round can take packets.
#[derive(PartialEq, Eq)]
enum Outlook {
    Open,
    /// A relay has yet to say that it is ready.
    Waiting,
    /// Only a probe can open it.
    Failed,
    /// No probe would help.
    Shut,
}

impl Placement {
    pub fn mind_entry(&mut self, cx: &mut Cx) -> Duration {
        let starts = self.place.roster.starts;
        let Position::Entry(entry) = &mut self.position else { return Duration::MAX };
        entry.next = entry.next.clamp(cx.round - CATCH_UP_ROUNDS, starts.max(cx.round));
        let (next, wait) = (entry.next, entry.step(cx));
        for (round, part) in entry.gathering() {
            let batch = self.place.part(round, part);
            // Honest doors leave a listed cascade, so a phone that came all the same would be alone.
            let is_listed = cx.node.follower.news(cx.io.now).is_some_and(|one| one.lists(&batch));
            if round < next || is_listed || self.outlook(round, cx) != Outlook::Open {
                self.post_closed(batch, cx);
            }
        }
        if next < cx.round {
            self.close_part(next, cx);
            return Duration::ZERO;
        }
        wait.min(self.announce_round(cx.round, cx)).min(self.announce_round(cx.round + 1, cx))
    }

    fn outlook(&self, round: Round, cx: &Cx) -> Outlook {
        let Position::Entry(entry) = &self.position else { return Outlook::Shut };
        if !self.runs(round)
            || self.gate.lie.is_some()
            || entry.opening.drained(round).is_some()
            || !self.is_able(round, cx)
        {
            Outlook::Shut
        } else if self.gate.ground().is_some() {
            Outlook::Failed
        } else if self.gate.has_returned() || entry.opening.are_all_ready() {
            Outlook::Open
        } else {
            Outlook::Waiting
        }
    }

    /// Posts a round's placard if that is due, and otherwise says when it may be.
    fn announce_round(&mut self, round: Round, cx: &mut Cx) -> Duration {
        let (params, clock) = (self.place.roster.params, cx.node.follower.clock());
        if self.board.placard(round).is_some() || !self.runs(round) {
            return Duration::MAX;
        }
        let outlook = self.outlook(round, cx);
        let due = match outlook {
            // The last round's probe may yet come back.
            Outlook::Waiting | Outlook::Failed => {
                params.rounds(round.0) + params.schedule().slots().start
            }
            _ => params.rounds(round.0 - 1) + params.schedule().posting(),
        };
        let wait = due.saturating_sub(clock.time(cx.io.now));
        if !wait.is_zero() {
            return wait;
        }
        let room = self.pace.offered(cx.node.room.packets(&params), &params, cx.io.now.awake);
        let (batch, room) = (self.place.batch(round), room as u32);
        let parts = cx.node.room.parts(cx.node.part_packets, &params);
        let pile = |part| cx.node.signer.pile(self.place.layer(self.place.part(round, part)));
        let piles = (0..parts).map(pile).collect::<Option<_>>();
        let Some(piles) = piles.filter(|_| outlook == Outlook::Open && !self.is_held_up(cx)) else {
            self.post_closed(batch, cx);
            return Duration::MAX;
        };
        let open = self.post(Placard { batch, says: Says::Open(Offer { parts, room }) }, cx);
        if let Position::Entry(entry) = &mut self.position {
            entry.open(open, room, piles, cx);
        }
        Duration::MAX
    }

    /// Whether so much is still out that another round could only queue behind it.
    fn is_held_up(&self, cx: &Cx) -> bool {
        let params = &self.place.roster.params;
        self.pace.oldest(cx.io.now.awake) > params.rounds(Schedule::JOURNEY_ROUNDS)
            || self.rounds_in_flight() >= params.max_in_flight.into()
    }

    /// Gives up a round from this part on.
    pub fn post_closed(&mut self, batch: BatchId, cx: &mut Cx) {
        let closed = self.post(Placard { batch, says: Says::Closed }, cx);
        if let Position::Entry(entry) = &mut self.position {
            entry.call_off(&closed, cx);
        }
    }

    /// Shows a placard to the mates and the witnesses. Doors ask for theirs.
    fn post(&mut self, placard: Placard, cx: &mut Cx) -> Signed<Placard> {
        let (batch, placard) = (placard.batch, cx.node.signer.sign(placard));
        for mate in &self.place.relays()[1..] {
            cx.signal(mate.id, batch, Body::Placard(Box::new(placard.clone())));
        }
        cx.node.follower.tell_witnesses(&Message::Placard(Box::new(placard.clone())), cx.io);
        if self.board.wants(&placard.body) {
            self.board.post(placard.clone());
        }
        placard
    }

    /// Closes one batch, so that it is on its way while the next is being synced.
    fn close_part(&mut self, round: Round, cx: &mut Cx) {
        let outlook = self.outlook(round, cx);
        let may_probe =
            outlook != Outlook::Shut && !self.batches.contains_key(&self.place.batch(round));
        let Position::Entry(entry) = &mut self.position else { return };
        if let Some((kept, input)) = entry.close_part(round, cx) {
            return self.accept(kept, input, cx);
        }
        entry.next = round + 1;
        // Hop 2 disputes an entry that sends nothing when its cascade could carry.
        if may_probe
            && (outlook == Outlook::Open || entry.opening.probe(round, outlook == Outlook::Failed))
        {
            let batch = self.place.batch(round);
            match cx.node.signer.pile(self.place.layer(batch)) {
                Some(pile) => self.accept(Vec::new(), pile.close(), cx),
                None => self.refuse(batch, Reason::NoMixKey, cx),
            }
        }
    }

    fn accept(&mut self, kept: Vec<Kept>, input: Input, cx: &mut Cx) {
        let batch = input.layer().batch;
        let sync = |cx: &mut Cx| {
            let saved =
                cx.node.packets.save(&batch, kept.iter().map(|one| &one.packet[..]), cx.io.disk);
            cx.node.stored(saved).is_none().then_some(Reason::DiskFull)
        };
        let objection =
            self.objection(batch, cx).or_else(|| if kept.is_empty() { None } else { sync(cx) });
        let waiters =
            |(at, kept): (usize, Kept)| kept.waiters.into_iter().map(move |one| (one, at));
        let waiting = kept.into_iter().enumerate().flat_map(waiters).collect();
        if let Err(reason) = objection.map_or_else(|| self.start(input, waiting, cx), Err) {
            self.post_closed(batch, cx);
            self.refuse(batch, reason, cx);
        }
    }

    fn start(
        &mut self,
        input: Input,
        waiting: Vec<(Waiter, usize)>,
        cx: &mut Cx,
    ) -> Result<(), Reason> {
        let batch = input.layer().batch;
        let chain = Chain::new(&self.place.roster, batch).map_err(|_| Reason::Invalid)?;
        let inputs = self.pass_on(Arrival { chain, input, spent: Bytes::new() }, cx)?;
        if let (Position::Entry(entry), Some(held)) = (&mut self.position, self.batches.get(&batch))
        {
            let receipt = held.chain.receipt(Hop::ENTRY).expect("the entry has signed");
            entry.seat(receipt.clone(), inputs, waiting, cx);
            held.stall()
                .into_iter()
                .for_each(|one| entry.end(batch, Ending::Verdict(one.clone()), cx));
        }
        Ok(())
    }

    /// After a restart, sends on the packets that were accepted before it.
    pub fn resend_accepted(&mut self, batch: BatchId, cx: &mut Cx) -> Option<()> {
        let len = packet_len(&self.place.roster.params, 0);
        let stored = Bytes::from(cx.node.packets.load(&batch, cx.io.disk)?);
        let mut pile = cx.node.signer.pile(self.place.layer(batch))?;
        stored.chunks(len).for_each(|packet| _ = pile.add(stored.slice_ref(packet)));
        self.start(pile.close(), Vec::new(), cx).ok()
    }
}
