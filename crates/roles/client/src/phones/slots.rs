//! A slot from end to end: filling it, and acting on what its try brings back.

use lanternwire_caller::{Accepted, End, Report};
use lanternwire_machine::{CallId, Io, Steady};
use lanternwire_message::Answer;
use lanternwire_protocol::wire::{Answered, Response};
use lanternwire_protocol::{Group, HOPS, Hop, Roster, Schedule, Verdict, Vouchers};
use rand::Rng as _;

use super::Phones;
use crate::calendar::Due;
use crate::cargo::Purpose;
use crate::clock::Clock;
use crate::flight::Flight;
use crate::mail::Context;
use crate::outbox::OutboxFile;
use crate::post::Heard;
use crate::rides::{Attempt, Journey, Stage};
use crate::{Ending, Event, PhoneId, Slot};

/// The rounds for which a wake's first slot waits for the cards to be current.
const CARDS_AWAITED: u64 = 3;

impl Phones {
    pub(super) fn begin_slots(&mut self, clock: &Clock, io: &mut Io) {
        let now = io.now.steady;
        if self.awaits_view(now) {
            return;
        }
        self.calendar.advance(clock, self.view.params(), now, io.rng);
        while let Some(due) = self.calendar.pop((clock, self.view.params()), now, io.rng) {
            let (slot, busy) = (due.slot, self.post.is_busy(due.slot.phone));
            if !busy && self.calendar.is_extra(slot) || !(self.awake)(slot, busy) {
                continue;
            }
            self.view.freshen(now);
            // A clock that was set back far can bring a slot round again while it is in flight.
            let running = self.view.directories.running_for(slot.phone, slot.round).cloned();
            if let Some(roster) = running.filter(|_| !self.journeys.contains_key(&slot)) {
                self.begin_slot(&due, roster, clock, io);
            }
        }
    }

    /// A gateway can hold only so many connections, so a phone that has no more to send closes its own.
    pub(super) fn finish_visit(&mut self, clock: &Clock, io: &mut Io) {
        let is_idle = self.in_flight() == 0 && self.view.is_settled();
        if is_idle && self.calendar.visit_mut().is_some_and(|visit| visit.is_finishing(clock)) {
            self.hang_up(PhoneId(0), io);
        }
    }

    /// A wake's first slot may be its only one, so it waits until its packets could carry pieces.
    pub(super) fn awaits_view(&self, now: Steady) -> bool {
        let Some(visit) = self.calendar.visit().filter(|it| !it.has_sent()) else { return false };
        let is_early = visit.age(now) < self.view.params().rounds(CARDS_AWAITED);
        !self.ready() || is_early && !self.view.is_current()
    }

    fn begin_slot(&mut self, due: &Due, roster: Roster, clock: &Clock, io: &mut Io) {
        let phone = due.slot.phone;
        let places = if due.is_wide { Group::of_slot(&roster, due.lanes).len() } else { 1 };
        let (is_hurried, mut loaded) = (self.calendar.hurried.contains(&phone), Vec::new());
        for slot in (0..places as u8).map(|place| Slot { place, ..due.slot }) {
            let before = self.events.len();
            let cargo =
                self.post.load(slot, (due.is_wide, is_hurried), context!(self, phone, io.rng));
            let Some(cargo) = cargo else { break };
            self.events.insert(before, Event::Offered(slot));
            loaded.push((slot, cargo));
        }
        if loaded.is_empty() {
            return;
        }
        // Every slot writes, or its timing would show where its packets are going.
        let write = if due.is_wide { OutboxFile::wide_slot } else { OutboxFile::slot };
        let is_written = self.write_outbox(write, io).is_ok();
        (self.totals.slots, self.unsaved) = (self.totals.slots + 1, true);
        self.calendar.take(due.slot, io.rng);
        self.calendar.visit_mut().into_iter().for_each(|visit| visit.note_slot(&roster));
        let lot = io.rng.random();
        for (slot, mut cargo) in loaded {
            if !is_written {
                cargo.hide_tag(io.rng);
            }
            self.totals.offered += 1;
            self.journeys.insert(slot, Journey::new(due, lot, cargo.spare()));
            self.begin_try((Attempt::first(slot), cargo), roster.clone(), clock, io);
        }
    }

    /// Takes one of a gateway's responses. A directory is the phone's, and the rest its try's.
    pub(super) fn hear_gateway(
        &mut self,
        call: CallId,
        mut response: Option<Response>,
        io: &mut Io,
    ) {
        let caller = &mut self.flights.caller;
        let is_update = |one: &mut _| matches!(one, Response::Delta(_) | Response::Directory(_));
        let Some(update) = response.take_if(is_update) else {
            return caller.reply(call, response, io);
        };
        let Some((round, phone)) = caller.owner(call).map(|one| (one.round(), one.slot.phone))
        else {
            return caller.reply(call, Some(update), io);
        };
        let is_sound = self.view.take_directory(update, Some(phone), io);
        match self.view.directories.running_for(phone, round).filter(|_| is_sound) {
            Some(roster) => caller.update(call, roster.clone(), io),
            None => caller.reply(call, Some(Response::Done), io),
        }
    }

    pub(super) fn take_reports(&mut self, io: &mut Io) {
        let (Some(clock), now) = (self.view.clock, io.now.steady) else { return };
        self.enter(clock.round(now));
        for (attempt @ Attempt { slot, .. }, verdict) in std::mem::take(&mut self.inquiries.decided)
        {
            if let Some(accepted) = self.saved_flight.as_mut().and_then(|saved| saved.end(slot)) {
                let sent = accepted.sent.clone();
                let ending = self.read_verdict(slot, accepted, verdict, io);
                self.events.push(Event::Ended { slot, sent, ending, at: self.round });
                self.unsaved = true;
            } else {
                self.flights.decided(attempt, verdict, &self.view, io);
            }
        }
        while let Some((_, attempt @ Attempt { slot, .. }, report)) = self.flights.caller.report() {
            match report {
                Report::Path(took) => self.calendar.note_path(slot.phone, took, self.view.params()),
                Report::Status(status, asked) => self.view.hear(&status, asked, now),
                Report::Signed(news) => self.view.hear_witnesses(&news, now),
                Report::Invited(batch, roster, has_moved) => {
                    self.calendar.note_invited(slot.phone);
                    self.flights.invited(attempt, batch, roster, has_moved)
                }
                Report::Accepted(Accepted { sent, .. }, acceptance) => {
                    self.totals.accepted += 1;
                    let signed =
                        self.saved_flight.as_ref().map(|_| (sent.clone(), acceptance.clone()));
                    self.events.push(Event::Accepted { slot, sent, acceptance });
                    self.note_stage(attempt, Stage::Receipt);
                    let Some(flight) = self.flights.get(attempt) else { continue };
                    flight.signed = signed.filter(|_| flight.has_piece);
                    self.post.accepted(&mut flight.cargo, context!(self, slot.phone, io.rng));
                }
                Report::Taken => {
                    self.calendar.earn_seats(slot);
                    self.note_stage(attempt, Stage::Token)
                }
                Report::Further => self.calendar.spend_seat(slot),
                Report::PutOff => self.note_put_off(attempt, &clock, io),
                Report::Stopped => _ = self.plan_ride(attempt, io),
                Report::Overdue(accepted, has_call, seats) => {
                    self.events.push(Event::Overdue { sent: accepted.sent.clone(), seats });
                    // Its verdict may take longer than the next slot can wait.
                    if let Some(Flight { cargo, .. }) = self.flights.get(attempt) {
                        self.post.settle(cargo, Heard::Nothing, context!(self, slot.phone, io.rng));
                    }
                    self.flights.overdue(attempt, (accepted, has_call), &clock, io);
                }
                Report::Over(end) => self.close(attempt, end, io),
            }
        }
    }

    /// Inquires about a packet that was late when the program stopped, and saves one that is now.
    pub(super) fn keep_flight(&mut self, io: &mut Io) {
        let is_ready = self.ready();
        let Some(saved) = &mut self.saved_flight else { return };
        if is_ready && let Some((slot, accepted)) = saved.begin(&self.view) {
            self.inquiries.ask_witnesses(Attempt::first(*slot), accepted, &self.view, io);
        }
        saved.keep(self.flights.late(self.round), io.disk);
    }

    fn close(&mut self, attempt @ Attempt { slot, .. }: Attempt, end: End, io: &mut Io) {
        let Some(mut flight) = self.flights.remove(attempt) else { return };
        (self.totals.tries, self.unsaved) = (self.totals.tries + 1, true);
        // A slot's other packets meet the same seats, and are the first to find a network full.
        if attempt.ride == 0 && slot.place == 0 {
            self.calendar.note_end(slot.phone, &end);
        }
        if matches!(end, End::Unheard) && slot.place == 0 {
            // A short run has no use for a better clock, and a survey would add five connections to any crush.
            if self.calendar.visit().is_none_or(|visit| visit.until.is_none()) {
                self.view.note_unheard();
            }
            self.calendar.note_silence(slot.phone, self.view.params());
        }
        let is_crowded_out = slot.place > 0 && matches!(end, End::Full | End::Crowded);
        let allowance = self.calendar.rides(slot.phone);
        if slot.place == 0 {
            allowance.note_end(attempt, &end);
        }
        // Where answers take longer than a slot may ride, rides would only add to the load.
        let is_prompt = self.round <= slot.round + u64::from(Schedule::RIDE_ROUNDS);
        if self.journeys.get_mut(&slot).is_some_and(|journey| journey.note_end(&end)) && is_prompt {
            allowance.earn();
        }
        if let (End::Answered(one, _), Some(visit), Some(clock)) =
            (&end, self.calendar.visit_mut(), &self.view.clock)
        {
            visit.note_answer((slot.round, attempt.round()), &one.roster, (clock, io.now.steady));
        }
        self.inquiries.withdraw(attempt, io);
        let ended = match end {
            End::Lost | End::Full | End::Crowded | End::Unheard => None,
            End::Answered(one, answered) => {
                Some((one.sent.clone(), self.open_answer(attempt, &mut flight, one, *answered, io)))
            }
            End::Failed(one, verdict) => {
                self.inquiries.show(attempt, &one, &verdict, &self.view, io);
                Some((one.sent.clone(), self.read_verdict(slot, one, Some(verdict), io)))
            }
            End::Left(one) => {
                Some((one.sent.clone(), self.read_verdict(slot, one, flight.verdict.take(), io)))
            }
        };
        self.post.settle(&mut flight.cargo, Heard::Nothing, context!(self, slot.phone, io.rng));
        if flight.has_piece && self.is_new_run() {
            // On a full disk the outbox goes on from memory.
            self.write_outbox(OutboxFile::slot, io).ok();
        }
        self.events.extend(ended.map(|(sent, ending)| Event::Ended {
            slot,
            sent,
            ending,
            at: self.round,
        }));
        if is_crowded_out {
            self.journeys.entry(slot).and_modify(Journey::forgo_rides);
        }
        self.plan_ride(attempt, io);
        self.end_slot(slot);
    }

    fn read_verdict(
        &mut self,
        Slot { phone, .. }: Slot,
        Accepted { sent, roster, receipt }: Accepted,
        verdict: Option<std::sync::Arc<Verdict>>,
        io: &mut Io,
    ) -> Ending {
        match verdict.as_deref() {
            Some(Verdict::Returned(_)) => {
                self.post.complain(phone, (sent, roster), None, Hop::ENTRY, io.rng)
            }
            Some(stalled @ (Verdict::Stalled { .. } | Verdict::Steps(_))) => {
                let sizes = (receipt.signed.body.input.count, stalled.receipts().len());
                self.searches.consider(phone, (sent, roster), sizes, &self.view, io);
            }
            _ => {}
        }
        verdict.map_or(Ending::Unexplained, Ending::Batch)
    }

    fn open_answer(
        &mut self,
        Attempt { slot, ride }: Attempt,
        Flight { cargo, .. }: &mut Flight,
        Accepted { sent, roster, receipt }: Accepted,
        Answered { returned, onward, answer, .. }: Answered,
        io: &mut Io,
    ) -> Ending {
        let (phone, failed) = (slot.phone, &returned.body.failed);
        self.exits.begin(phone, (&returned, &onward), &roster, &self.view, io);
        let opened = sent.open(&answer, failed);
        // The list is the cohort's only if every hop's seal bears it out. On its own word, an entry
        // could choose for each phone where its next packet goes.
        if !opened.as_ref().is_err_and(|damage| damage.layer < HOPS) {
            self.outages.note(phone, sent.batch.round, failed.clone());
        }
        let exit = roster.relay(&sent.batch, Hop::EXIT).map(|exit| exit.id);
        let heard = match (&opened, exit) {
            (Ok(plain), Ok(exit)) => Heard::Answer(plain, exit),
            (Err(damage), Ok(exit)) if damage.layer == HOPS => Heard::Refusal(exit),
            _ => Heard::Nothing,
        };
        let purpose = cargo.purpose;
        self.post.settle(cargo, heard, context!(self, phone, io.rng));
        match opened {
            Ok(plain) => {
                if let Some(journey) = self.journeys.get_mut(&slot).filter(|one| !one.is_confirmed)
                {
                    (journey.is_confirmed, self.totals.confirmed) =
                        (true, self.totals.confirmed + 1);
                    let wait = io.now.steady - journey.due;
                    let is_refused = matches!(purpose, Purpose::Piece(_))
                        && !Answer::decode(&plain).is_some_and(|one| one.is_stored());
                    self.events.push(Event::Confirmed {
                        slot,
                        wait,
                        by_ride: ride > 0,
                        is_refused,
                    });
                }
                Ending::Answered
            }
            Err(damage) if damage.layer == HOPS && failed.contains(&sent.mailbox) => {
                self.exits.add(phone, sent);
                Ending::SliceFailed
            }
            // A witness that spoilt its own answers could otherwise keep a phone complaining for ever.
            Err(damage) if damage.layer == HOPS && purpose == Purpose::Complaint => {
                Ending::Damaged(damage)
            }
            Err(damage) => {
                let hop = Hop::new(damage.layer.saturating_sub(1)).unwrap_or(Hop::EXIT);
                let vouchers = Vouchers { receipt: receipt.signed.clone(), returned };
                self.post.complain(phone, (sent, roster), Some((&answer, vouchers)), hop, io.rng);
                Ending::Damaged(damage)
            }
        }
    }
}
