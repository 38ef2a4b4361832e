//! A slot from end to end: filling it, and acting on what its tries bring back.

use std::sync::Arc;

use lanternwire_machine::{Io, Rng};
use lanternwire_message::period;
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::{HOPS, Hop, Roster, Verdict};

use super::Phones;
use crate::cargo::Purpose;
use crate::clock::Clock;
use crate::flight::Flight;
use crate::mail::Context;
use crate::tries::{Outcome, Report};
use crate::{Ending, Event, MessageId, Slot, TryId};

impl Phones {
    pub(super) fn begin_slots(&mut self, clock: &Clock, io: &mut Io) {
        let now = io.now.steady;
        self.calendar.advance(clock, self.view.params().slot_rounds, now, io.rng);
        while let Some((due, slot)) = self.calendar.pop(now) {
            let busy = self.post.is_busy(slot.phone);
            if !busy && self.calendar.is_extra(slot) || !(self.awake)(slot, busy) {
                continue;
            }
            self.view.freshen(now);
            // A clock that was set back far can bring a slot round again while it is in flight.
            if self.view.directories.running(slot.round).is_none()
                || self.flights.get(slot).is_some()
            {
                continue;
            }
            let Some(cargo) = self.post.load(context!(self, slot.phone, io.rng)) else { continue };
            self.totals.offered += 1;
            self.unsaved = true;
            self.events.push(Event::Offered(slot));
            if let Purpose::Fragment { thread, number, .. } = cargo.purpose {
                let message = MessageId { phone: slot.phone, thread, number };
                self.events.push(Event::Carries(slot, message));
            }
            self.flights.begin(slot, self.calendar.cohort(slot.phone), due, cargo);
        }
    }

    pub(super) fn take_reports(&mut self, io: &mut Io) {
        let Some(clock) = self.view.clock else { return };
        self.round = clock.round(io.now.steady);
        for (batch, verdict) in std::mem::take(&mut self.inquiries.decided) {
            self.tries.verdict(&batch, verdict, &clock, io);
        }
        while let Some(report) = self.tries.reports.pop_front() {
            match report {
                Report::Welcomed(id, key, batch, roster, took) => {
                    self.calendar.greeted(took, &roster.params);
                    self.flights.welcomed(id, key, batch, roster)
                }
                Report::Accepted(id, sent, acceptance) => {
                    self.totals.accepted += 1;
                    self.events.push(Event::Accepted { id, sent, acceptance });
                    let phone = id.slot.phone;
                    let rode = |flight: &&mut Flight| flight.cargo.rode_try(id.number);
                    let Some(flight) = self.flights.get(id.slot).filter(rode) else { continue };
                    flight.cargo_accepted = true;
                    if let Some(mail) = self.post.mail.get_mut(&phone) {
                        mail.accepted(flight.cargo.purpose, context!(self, phone, io.rng));
                    }
                }
                Report::Promised(id, until) => self.flights.postpone(id, until),
                Report::Setback(id, why, news) => self.flights.setback(id, why, news, &clock, io),
                Report::Over(id, accepted) => {
                    self.totals.tries += 1;
                    self.unsaved = true;
                    if let Some((sent, roster, outcome)) = accepted {
                        let ending = self.conclude(id, (sent.clone(), roster), outcome, io);
                        self.events.push(Event::Ended { id, sent, ending, at: self.round });
                    }
                    // Retries that carry cover may go on past the next slot.
                    if let Some(flight) =
                        self.flights.get(id.slot).filter(|one| one.cargo.ends_with(id.number))
                    {
                        self.post.settle(flight, None, context!(self, id.slot.phone, io.rng));
                    }
                    if let Some(flight) = self.flights.try_over(id.slot) {
                        self.close(id.slot, flight, io.rng);
                    }
                }
            }
        }
    }

    /// Acts on how an accepted try ended.
    fn conclude(
        &mut self,
        id: TryId,
        packet: (Arc<Sent>, Roster),
        outcome: Outcome,
        io: &mut Io,
    ) -> Ending {
        let phone = id.slot.phone;
        let (answer, failed) = match outcome {
            Outcome::Verdict(None, _) => return Ending::Unexplained,
            Outcome::Verdict(Some(verdict), size) => {
                match &*verdict {
                    Verdict::Returned(_) => {
                        self.post.complain(phone, packet, (&[], &[]), Hop::ENTRY, io.rng);
                    }
                    Verdict::Stalled { receipts, .. } => {
                        self.searches.consider(
                            phone,
                            packet,
                            (size, receipts.len()),
                            &self.view,
                            io,
                        );
                    }
                    _ => {}
                }
                return Ending::Batch(verdict);
            }
            Outcome::Answer { answer, failed, size } => {
                let (sent, roster) = &packet;
                if failed.iter().any(|mailbox| roster.newsroom(*mailbox).is_some()) {
                    self.exits.begin(sent.batch, roster, size, &self.view, io);
                }
                (answer, failed)
            }
        };
        let slice_failed = failed.contains(&packet.0.mailbox);
        let (cohort, round) = (self.calendar.cohort(phone), packet.0.batch.round);
        let opened = packet.0.open(&answer, &failed);
        // The list is the cohort's only if every hop's seal bears it out. On its own word, an entry
        // could choose for each phone where its next packet goes.
        if !opened.as_ref().is_err_and(|damage| damage.layer < HOPS) {
            self.outages.note(cohort, self.view.params(), round, failed.clone());
        }
        let flight = self.flights.get(id.slot).expect("a flight outlives its tries");
        flight.landed = true;
        match opened {
            Ok(plain) => {
                let wait = io.now.steady - flight.due;
                if !std::mem::replace(&mut flight.confirmed, true) {
                    self.totals.confirmed += 1;
                    self.events.push(Event::Confirmed { slot: id.slot, wait });
                }
                if flight.cargo.rode_try(id.number) {
                    self.events.push(Event::Arrived { slot: id.slot, wait });
                }
                // A poll that was retried into the next period asked for tags that had changed.
                let stale = matches!(flight.cargo.purpose, Purpose::Poll(_))
                    && period(round) != period(id.slot.round);
                if flight.cargo.rode_try(id.number) && !stale {
                    self.post.settle(flight, Some(&plain), context!(self, phone, io.rng));
                }
                Ending::Answered
            }
            Err(damage) if slice_failed && damage.layer == HOPS => {
                self.exits.add(phone, packet.0);
                Ending::SliceFailed
            }
            // A witness that spoilt its own answers could otherwise keep a phone complaining for ever.
            Err(damage) if damage.layer == HOPS && flight.cargo.purpose == Purpose::Complaint => {
                Ending::Damaged(damage)
            }
            Err(damage) => {
                let hop = Hop::new(damage.layer.saturating_sub(1)).unwrap_or(Hop::EXIT);
                self.post.complain(phone, packet, (&answer, &failed), hop, io.rng);
                Ending::Damaged(damage)
            }
        }
    }

    pub(super) fn close(&mut self, slot: Slot, mut flight: Flight, rng: &mut Rng) {
        self.post.settle(&mut flight, None, context!(self, slot.phone, rng));
        self.unsaved = true;
        if !flight.confirmed {
            self.events.push(Event::Unconfirmed(slot));
        }
    }
}
