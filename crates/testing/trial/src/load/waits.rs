//! How long each slot's payload took, as if every slot held a tip's fragment.
//!
//! A fragment that fails goes again in its phone's next slot. So a slot whose own payload is never
//! answered waits for the first later slot of that phone whose payload is.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_client::{PhoneId, Slot};
use lanternwire_machine::{Duration, Steady};
use lanternwire_protocol::{Round, Schedule};

use crate::{BatchKey, Record, Rode, SLOW_ROUNDS};

pub struct Waits {
    slow: Duration,
    /// The least time between a phone's slots. A ride confirms its slot only within that.
    gap: Duration,
    /// The slots whose rides were answered later, and which their first tries may yet confirm.
    late_rides: BTreeSet<Slot>,
    /// The slots whose mailboxes have just refused them.
    refused: BTreeSet<Slot>,
    /// When each slot came that has had neither answer.
    waiting: BTreeMap<(PhoneId, Round, u8), Steady>,
    /// For each slot whose wait is not yet known: the batch that took its first try.
    tries: BTreeMap<Slot, BatchKey>,
    /// And what became of its first ride.
    rides: BTreeMap<Slot, Rode>,
    /// The waits of slots that a later one has overtaken. Their own answers may still come.
    overtaken: BTreeMap<Slot, Duration>,
}

impl Waits {
    pub fn new(round: Duration, slot_rounds: u64) -> Self {
        let (late_rides, refused, waiting, tries, rides, overtaken) = Default::default();
        let gap = round * slot_rounds as u32 - round * Schedule::SLOTS.len() as u32 / 100;
        Self {
            slow: round.mul_f64(SLOW_ROUNDS),
            gap,
            late_rides,
            refused,
            waiting,
            tries,
            rides,
            overtaken,
        }
    }

    pub fn offered(&mut self, slot: Slot, now: Steady, record: &mut Record) {
        record.slots.entry(slot.round).or_default().offered += 1;
        self.waiting.insert((slot.phone, slot.round, slot.place), now);
    }

    pub fn ride_due(&mut self, slot: Slot, is_made: bool) {
        self.rides.entry(slot).or_insert(if is_made { Rode::Refused } else { Rode::Forgone });
    }

    pub fn accepted(&mut self, slot: Slot, batch: BatchKey, record: &mut Record) {
        if batch.round == slot.round + 1 {
            self.rides.entry(slot).and_modify(|rode| *rode = Rode::Accepted);
        }
        if batch.round != slot.round {
            return record.count("rides accepted", 1);
        }
        self.tries.insert(slot, batch);
        record.slots.entry(slot.round).or_default().batches.entry(batch).or_default().accepted += 1;
    }

    /// An answer that refuses a payload confirms nothing, so its slot waits for a later one.
    pub fn refused(&mut self, slot: Slot, record: &mut Record) {
        record.count("packets that mailboxes refused", 1);
        self.refused.insert(slot);
    }

    pub fn first_try_arrived(&mut self, slot: Slot, record: &mut Record) {
        if self.refused.remove(&slot) {
            return;
        }
        let slots = record.slots.entry(slot.round).or_default();
        slots.first_try += 1;
        slots.confirmed += u64::from(self.late_rides.remove(&slot));
    }

    /// Takes the answer to a slot's own payload, which came `wait` after the slot was due.
    pub fn arrived(
        &mut self,
        (slot, by_ride): (Slot, bool),
        wait: Duration,
        now: Steady,
        record: &mut Record,
    ) {
        let Slot { phone, round, place } = slot;
        match by_ride && wait >= self.gap {
            true => _ = self.late_rides.insert(slot),
            false => record.slots.entry(round).or_default().confirmed += 1,
        }
        if self.waiting.remove(&(phone, round, place)).is_some()
            || self.overtaken.remove(&slot).is_some()
        {
            self.add(slot, wait, record);
        }
        let earlier = self.waiting.extract_if((phone, Round(0), 0)..(phone, round, 0), |_, _| true);
        self.overtaken.extend(
            earlier.map(|((_, round, place), came)| (Slot { round, phone, place }, now - came)),
        );
    }

    /// Records the overtaken slots that are past any answer of their own in `round`, which all
    /// are once nothing is in flight.
    pub fn close(&mut self, round: Round, is_idle: bool, record: &mut Record) {
        while let Some(oldest) = self.overtaken.first_entry()
            && (is_idle || oldest.key().round + 2 * Schedule::DELIVERY_ROUNDS < round)
        {
            let (slot, wait) = oldest.remove_entry();
            self.add(slot, wait, record);
        }
    }

    /// The phones that still wait for a slot from before `end`.
    pub fn unanswered(&self, end: Round) -> BTreeSet<PhoneId> {
        self.waiting.keys().filter(|(_, round, _)| *round < end).map(|(phone, ..)| *phone).collect()
    }

    fn add(&mut self, slot: Slot, wait: Duration, record: &mut Record) {
        let (slots, first) =
            (record.slots.entry(slot.round).or_default(), self.tries.remove(&slot));
        slots.waits.add(wait.as_millis() as u32);
        let rode = self.rides.remove(&slot).unwrap_or(Rode::NotDue);
        if wait <= self.slow {
            slots.prompt += 1;
            first.inspect(|batch| slots.batches.entry(*batch).or_default().prompt += 1);
        } else {
            *slots.slow.entry(rode).or_default() += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One phone has a slot in each of rounds 0 to 2, which last 50 ms. Each answer has its slot's
    /// round and its own time. Gives each slot's confirmations and wait.
    fn outcome(answers: &[(u64, u64)]) -> [(u64, Option<u32>); 3] {
        let (mut waits, mut record) = (Waits::new(Duration::from_millis(50), 1), Record::default());
        let slot = |round| Slot::first(Round(round), PhoneId(7));
        let at = |ms| Steady(Duration::from_millis(ms));
        (0..3).for_each(|round| waits.offered(slot(round), at(50 * round), &mut record));
        for &(round, ms) in answers {
            waits.arrived((slot(round), false), at(ms) - at(50 * round), at(ms), &mut record);
            waits.close(Round(ms / 50), false, &mut record);
        }
        waits.close(Round(5), true, &mut record);
        [0, 1, 2]
            .map(|round| &record.slots[&Round(round)])
            .map(|slots| (slots.confirmed, slots.waits.quantile(1.0, 1)))
    }

    #[test]
    fn a_slot_that_fails_is_unconfirmed_and_waits_for_the_next_that_does_not() {
        assert_eq!(outcome(&[(1, 110)]), [(0, Some(110)), (1, Some(60)), (0, None)]);
    }

    #[test]
    fn a_slot_that_is_overtaken_and_then_answered_waits_for_its_own_answer() {
        let answers = [(1, 110), (2, 160), (0, 200)];
        assert_eq!(outcome(&answers), [(1, Some(200)), (1, Some(60)), (1, Some(60))]);
    }
}
