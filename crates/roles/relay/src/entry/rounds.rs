//! An entry's round, from its placard to its batches.

use lanternwire_crypto::merkle::Tree;
use lanternwire_evidence::Chain;
use lanternwire_machine::{Bytes, Duration};
use lanternwire_protocol::packet::packet_len;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{BatchId, Hop, Offer, Placard, Reason, Round, Says, Schedule};
use lanternwire_signer::Input;

use super::intake::{Intake, Kept, News};
use super::{Audience, Ending};
use crate::forward::Arrival;
use crate::node::Cx;
use crate::placement::{Placement, Position};
use crate::signal::{Body, Signal};

/// After a pause, an entry still closes a batch whose round ended up to this many rounds ago.
const CATCH_UP_ROUNDS: u64 = 2;
/// No packets are let in while a batch has been out for this many rounds.
const BACKLOG_ROUNDS: u64 = Schedule::JOURNEY_ROUNDS;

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
    pub(super) fn mind_rounds(&mut self, cx: &mut Cx) -> Duration {
        let starts = self.place.roster.starts;
        let Position::Entry(entry) = &mut self.position else { return Duration::MAX };
        entry.next = entry.next.clamp(cx.round - CATCH_UP_ROUNDS, starts.max(cx.round));
        let next = entry.next;
        // One whose last part has closed is over, and there is nothing left to call off.
        let offered: Vec<_> = entry
            .intakes
            .iter()
            .filter(|(at, one)| {
                **at != next || next == cx.round || one.next_part() < one.offer.parts
            })
            .map(|(at, one)| (self.place.part(*at, one.next_part()), one.offer.parts > 0))
            .collect();
        for (batch, has_room) in offered {
            // Honest doors leave a listed cascade, so a phone that came all the same would be alone.
            let is_listed = has_room && cx.node.follower.is_listed(&batch, cx.io.now);
            if batch.round < next || is_listed || self.outlook(batch.round, cx) != Outlook::Open {
                self.post_closed(batch, cx);
            }
        }
        if next < cx.round {
            self.close_part(next, cx);
            return Duration::ZERO;
        }
        self.announce_round(cx.round, cx).min(self.announce_round(cx.round + 1, cx))
    }

    fn outlook(&self, round: Round, cx: &Cx) -> Outlook {
        let Position::Entry(entry) = &self.position else { return Outlook::Shut };
        let params = &self.place.roster.params;
        // The phones that have gathered meanwhile are sent away in time for another cascade.
        let since =
            cx.node.follower.clock().time(cx.io.now).saturating_sub(params.schedule().posting());
        let is_stuck = self.batches.iter().any(|(batch, held)| {
            held.is_waiting() && held.is_doubted() && params.rounds(batch.round.0 + 1) <= since
        });
        if !self.runs(round)
            || self.gate.lie.is_some()
            || entry.opening.drained(round).is_some()
            || !self.is_able(round, cx)
        {
            Outlook::Shut
        } else if self.gate.ground().is_some() {
            Outlook::Failed
        } else if is_stuck {
            Outlook::Shut
        } else if self.gate.has_returned() || entry.opening.are_all_ready() {
            Outlook::Open
        } else {
            Outlook::Waiting
        }
    }

    /// Posts a round's placard if that is due, and otherwise says when it may be.
    fn announce_round(&mut self, round: Round, cx: &mut Cx) -> Duration {
        let (params, clock) = (self.place.roster.params, cx.node.follower.clock());
        if self.door.placard(round).is_some() || !self.runs(round) {
            return Duration::MAX;
        }
        let outlook = self.outlook(round, cx);
        let due = match outlook {
            // A probe that leaves as the round begins may be back before the first phone calls.
            Outlook::Waiting | Outlook::Failed => {
                params.rounds(round.0) + params.schedule().slots().start
            }
            _ => params.rounds(round.0 - 1) + params.schedule().posting(),
        };
        let wait = due.saturating_sub(clock.time(cx.io.now));
        if !wait.is_zero() {
            return wait;
        }
        let (batch, offer) = (self.place.batch(round), self.offer(cx));
        let pile = |part| cx.node.signer.pile(self.place.layer(self.place.part(round, part)));
        let piles = (0..offer.parts).map(pile).collect::<Option<_>>();
        match (&mut self.position, piles) {
            (Position::Entry(entry), Some(piles)) if outlook == Outlook::Open => {
                let room = cx.node.experience.room.packets(&params);
                let capacity = (room + room / 4).min(params.max_packets(0));
                entry.intakes.insert(round, Intake::new(offer, capacity, piles));
                self.post(Placard { batch, says: Says::Open(offer) }, cx);
            }
            _ => self.post_closed(batch, cx),
        }
        Duration::MAX
    }

    fn offer(&self, cx: &Cx) -> Offer {
        let Position::Entry(entry) = &self.position else { unreachable!("only an entry offers") };
        let (params, now) = (&self.place.roster.params, cx.io.now.awake);
        let journey = self.pace.journey(now).unwrap_or(params.round());
        let journey = journey.min(params.rounds(Schedule::JOURNEY_ROUNDS));
        let journey = (journey.as_micros() * 100 / params.round().as_micros()) as u16;
        if self.pace.oldest(now) > params.rounds(BACKLOG_ROUNDS) || self.is_backed_up(1) {
            return Offer { parts: 0, share: 0, journey };
        }
        let share = (cx.node.experience.room.packets(params) as u32).div_ceil(entry.doors);
        Offer { parts: cx.node.experience.room.parts(cx.node.part_packets, params), share, journey }
    }

    /// Whether another round's batches, after those of `more` rounds, would be too many.
    fn is_backed_up(&self, more: usize) -> bool {
        self.rounds_in_flight() + more > self.place.roster.params.max_in_flight.into()
    }

    /// Gives up a round from this part on. Each door sends its own phones away.
    pub fn post_closed(&mut self, batch: BatchId, cx: &mut Cx) {
        if let Position::Entry(entry) = &mut self.position {
            entry.intakes.remove(&batch.round);
            self.post(Placard { batch, says: Says::Closed }, cx);
        }
    }

    fn post(&mut self, placard: Placard, cx: &mut Cx) {
        let (batch, placard) = (placard.batch, cx.node.signer.sign(placard));
        let body = Body::Placard(Box::new(placard.clone()));
        let signal = Signal { batch, body }.encode();
        self.place.relays()[1..].iter().for_each(|door| cx.io.send(door.id, signal.clone()));
        cx.node.follower.tell_witnesses(&Message::Placard(Box::new(placard.clone())), cx.io);
        if self.door.wants(&placard.body) {
            self.post_at_door(placard, cx);
        }
    }

    /// Closes one batch, so that it is on its way while the next is being synced.
    fn close_part(&mut self, round: Round, cx: &mut Cx) {
        let (outlook, backed_up) = (self.outlook(round, cx), self.is_backed_up(1));
        let Position::Entry(entry) = &mut self.position else { return };
        let mut news = News::default();
        let closed = entry.intakes.get_mut(&round).and_then(|one| one.close_part(&mut news));
        let Some((mut kept, input)) = closed else {
            entry.next = round + 1;
            let intake = entry.intakes.remove(&round).filter(|intake| intake.offer.parts > 0);
            if let Some(intake) = intake {
                entry.doors = intake.working_doors();
            } else if !self.batches.contains_key(&self.place.batch(round))
                && matches!(outlook, Outlook::Waiting | Outlook::Failed)
                && !backed_up
                && entry.opening.probe(round, outlook == Outlook::Failed)
            {
                let batch = self.place.batch(round);
                match cx.node.signer.pile(self.place.layer(batch)) {
                    Some(pile) => self.accept(Vec::new(), pile.close(), cx),
                    None => self.refuse(batch, Reason::NoMixKey, cx),
                }
            }
            return;
        };
        self.tell_news(news, cx);
        let batch = input.layer().batch;
        let waiters = |(at, kept): (usize, &mut Kept)| {
            std::mem::take(&mut kept.waiters).into_iter().map(move |waiter| (waiter, at))
        };
        let waiting = kept.iter_mut().enumerate().flat_map(waiters).collect();
        self.accept(kept, input, cx);
        self.tell(&batch, |audience, status, out| audience.join(waiting, status, out), cx);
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
        drop(kept);
        if let Err(reason) = objection.map_or_else(|| self.start(input, cx), Err) {
            self.post_closed(batch, cx);
            self.refuse(batch, reason, cx);
        }
    }

    fn start(&mut self, input: Input, cx: &mut Cx) -> Result<(), Reason> {
        let batch = input.layer().batch;
        let chain = Chain::new(&self.place.roster, batch).map_err(|_| Reason::Invalid)?;
        let inputs = self.pass_on(Arrival { chain, input, spent: Bytes::new() }, cx)?;
        self.seat(batch, inputs, cx);
        Ok(())
    }

    /// After a restart, sends on the packets that were accepted before it.
    pub fn resend_accepted(&mut self, batch: BatchId, cx: &mut Cx) -> Option<()> {
        let len = packet_len(&self.place.roster.params, 0);
        let stored = Bytes::from(cx.node.packets.load(&batch, cx.io.disk)?);
        let mut pile = cx.node.signer.pile(self.place.layer(batch))?;
        stored.chunks(len).for_each(|packet| _ = pile.add(stored.slice_ref(packet)));
        self.start(pile.close(), cx).ok()
    }

    fn seat(&mut self, batch: BatchId, inputs: Tree, cx: &mut Cx) {
        let held = self.batches.get_mut(&batch).expect("the batch was just passed on");
        let receipt = held.chain.receipt(Hop::ENTRY).expect("the entry has signed").clone();
        held.audience = Some(Audience::new(receipt, inputs));
        if let Some(verdict) = held.stall().cloned() {
            self.tell(
                &batch,
                |one, status, out| one.end(Ending::Verdict(verdict), status, out),
                cx,
            );
        }
    }
}
