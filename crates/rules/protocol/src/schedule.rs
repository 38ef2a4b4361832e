//! Every deadline that two roles share, and the inequalities that keep an honest node from being
//! blamed. The table in `docs/spec/timers.md` is generated from this, by `tests/protocol/timers.rs`.

use std::ops::Range;
use std::time::Duration;

use crate::bulk::SHORT;
use crate::{Round, Step};

/// The deadlines of one network. A method that gives a [`Round`] gives the last one in which the
/// thing holds, for the batch of `round`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Schedule {
    round: Duration,
    /// The charter's least line, in bytes a second.
    line: u64,
}

impl Schedule {
    /// An accepted packet reaches its mailbox within this many rounds, or a verdict names a link.
    pub const DELIVERY_ROUNDS: u64 = 10;
    /// Its sender can have that verdict within this many, while enough honest witnesses run to sign it.
    pub const VERDICT_ROUNDS: u64 = 12;
    /// A relay holds a batch that hasn't returned, and can be asked for it, for this many rounds.
    pub const HOLD_ROUNDS: u64 = 16;
    /// A relay takes notices and questions about a batch at once for this many rounds.
    pub const RECENT_ROUNDS: u64 = 2 * Self::HOLD_ROUNDS;
    /// A mailbox takes a slice that is up to this many rounds from its own time. A late one does no
    /// harm there, and a refused one costs a link.
    pub const SLICE_ROUNDS: u64 = 2 * Self::DELIVERY_ROUNDS;
    /// A link that had under this many rounds for a step is not cut for missing its limit.
    pub const FAIR_ROUNDS: u64 = 3;
    /// A drain takes effect this many rounds after the one in which it is signed.
    pub const DRAIN_ROUNDS: u64 = 2;
    /// The longest journey that an entry's room implies. It takes no packets while a batch has been
    /// out for longer.
    pub const JOURNEY_ROUNDS: u64 = 6;
    /// The part of a round, in percent, in which slots fall. The rest leaves time for another seat.
    pub const SLOTS: Range<u32> = 15..75;
    /// A slot that is turned away, or whose batch stops, may ride in this many rounds after its own.
    pub const RIDE_ROUNDS: u8 = 2;
    /// When in a round, in percent, a phone rides if its first answer may yet come, and at the latest.
    pub const RIDES: Range<u32> = 65..75;
    pub const LAST_RIDE: u32 = 90;
    /// When it rides if its entry has shown no sign of having the packet.
    pub const EARLY_RIDES: Range<u32> = 25..45;
    /// When a phone that a gateway has put off comes back, in percent of a round from the start of its packet's
    /// own. Most answers are back by then, and no slot falls in it.
    pub const RETURNS: Range<u32> = 100 + Self::SLOTS.end..200 + Self::SLOTS.start;
    /// A phone on a slow path may call this many rounds before its own.
    pub const EARLY_ROUNDS: u64 = 4;
    /// A bulletin that an honest server shows is under this many rounds old.
    pub const BULLETIN_ROUNDS: u64 = 2;
    /// In percent of a round from the start of a packet's own: when its sender gives up on a token,
    /// asks another seat for its answer, and takes that to be overdue. An entry holds answers until
    /// the end of the round in which the last falls.
    pub const GIVEN_UP_BY: u32 = 300;
    pub const COLLECTED_FROM: u32 = 100 * (1 + Self::JOURNEY_ROUNDS as u32);
    pub const OVERDUE_FROM: u32 = Self::COLLECTED_FROM + 125;
    /// A sample of those with no final verdict by then ask every witness, and twice more a round apart.
    pub const SAMPLE_ASKED: Range<u32> = Self::OVERDUE_FROM + 10..Self::OVERDUE_FROM + 25;
    /// By then every phone that has neither an answer nor a verdict has asked a witness.
    pub const ASKED_BY: u32 = Self::OVERDUE_FROM + 75;
    /// One that still has neither then asks the entry itself.
    pub const ENTRY_ASKED: Range<u32> = Self::ASKED_BY + 25..Self::ASKED_BY + 50;
    /// By then an entry's trail holds every late delivery. No trace names a mailbox sooner.
    pub const SLICES_SETTLED: u32 = 100 * Self::DELIVERY_ROUNDS as u32 + 50;
    /// A phone that has no final verdict by then asks every witness at once. They have one by now.
    pub const ALL_ASKED: Range<u32> = Self::SETTLED_BY - 55..Self::SETTLED_BY - 25;
    /// It then takes the best that it has been given.
    pub const SETTLED_BY: u32 = 100 * Self::VERDICT_ROUNDS as u32 - 5;
    /// One that is told that the batch is back keeps its calls open for this much longer.
    pub const LAST_CALL: u32 = 125;
    /// A witness asks a relay for this many rounds before it reports silence.
    pub const ASKING_ROUNDS: u64 = 8;
    /// It does so no sooner than this many rounds after the batch.
    pub const SILENCE_ROUNDS: u64 = Self::HOLD_ROUNDS + Self::ASKING_ROUNDS;
    /// A witness takes a relay to answer at once about a batch of up to this many rounds ago.
    pub const PROMPT_ROUNDS: u64 = 24;
    /// A witness tells a second hop how its entry has served the loops of this many rounds.
    pub const SERVED_ROUNDS: u64 = Self::RECENT_ROUNDS;
    /// The questions about older batches that a witness puts to one relay in a round. A relay
    /// answers twice as many at once, from its ledger, whatever else it is asked.
    pub const OLD_QUESTIONS: u64 = 128;

    /// A long message is expected to cross at this fraction of the least line, which it shares with
    /// batches, and in at most this many rounds.
    pub const LINE_SHARES: u64 = 4;
    pub const TRANSIT_ROUNDS: u64 = 3;

    pub(crate) fn new(round: Duration, line: u64) -> Self {
        Self { round, line }
    }

    /// The first round in which nobody signs this step. Each step gets a round more than the one
    /// before, so a link that serves a round's load within a round never misses it.
    pub const fn limit(round: Round, step: Step) -> Round {
        Round(round.0.saturating_add(4 + step.number() as u64))
    }

    /// A relay holds a batch that is lost, and its notice stands.
    pub const fn last_held(round: Round) -> Round {
        Round(round.0.saturating_add(Self::HOLD_ROUNDS))
    }

    /// [`Self::SLOTS`], from the start of a round.
    pub fn slots(&self) -> Range<Duration> {
        self.round * Self::SLOTS.start / 100..self.round * Self::SLOTS.end / 100
    }

    /// When in a round each hop grants room in the next.
    pub fn granting(&self) -> Duration {
        self.round * 5 / 8
    }

    /// What a hop is allowed for passing a grant on towards the entry.
    pub fn passing(&self) -> Duration {
        self.round / 10
    }

    /// How long a link has for a step, by the awake clock of either end. For its return the exit
    /// has a round more, in which to wait for a mailbox.
    pub fn link_time(&self, step: Step) -> Duration {
        self.round * if step == Step::DELIVERED { 2 } else { 1 }
    }

    /// When in a round the entry posts the next one's placard.
    pub fn posting(&self) -> Duration {
        self.round * 3 / 4
    }

    /// How far into a round witnesses list a cascade whose entry has posted nothing, and stop listing.
    pub fn listing(&self) -> Duration {
        self.round / 4
    }

    /// How long before a round they list one whose entry posted nothing for the round before either.
    pub fn relisting(&self) -> Duration {
        self.round / 16
    }

    /// When in a round a gateway asks for the next one's credit, and how often while it lacks any.
    pub fn knocking(&self) -> Duration {
        self.posting() + self.knock_gap()
    }

    pub fn knock_gap(&self) -> Duration {
        self.round / 16
    }

    /// How much of `room` is let in by this long into a round: evenly, until the last slot.
    pub fn let_in(&self, room: u32, time: Duration) -> u32 {
        let Range { start, end } = self.slots();
        (f64::from(room) * time.clamp(start, end).div_duration_f64(end)) as u32
    }

    /// How long a public port and an entry each gather their work.
    pub fn step(&self) -> Duration {
        (self.round / 50).min(Duration::from_millis(80))
    }

    /// How long a gateway gathers packets for one entry. An entry's cost doubles when bundles shrink
    /// from 18 packets to 3.
    pub fn bundling(&self) -> Duration {
        (self.round / 16).min(Duration::from_millis(250))
    }

    /// The longest that a gateway holds a request, since proxies buffer responses and give up on long ones.
    pub fn holding(&self) -> Duration {
        self.round * 5 / 2
    }

    /// The same, while it is short of connections.
    pub fn brief_holding(&self) -> Duration {
        self.round / 3
    }

    /// How long before its slot a phone calls, if a first response takes it `path`. Its upload then
    /// arrives by the slot's moment and an eighth of a round.
    pub fn lead(&self, path: Duration) -> Duration {
        (path * 3 / 2)
            .saturating_sub(self.round / 8)
            .min(self.round * (Self::EARLY_ROUNDS as u32 - 1))
    }

    /// How long a gateway may hear of no new step before it tells a round's phones. An entry tells it
    /// of one at most four times in as long.
    pub fn standstill(&self) -> Duration {
        self.round * 2 / 5
    }

    /// The gap between reminders, and between one replica and the next.
    pub fn nudge(&self) -> Duration {
        self.round / 4
    }

    /// How long this many bytes may take to reach a mailbox or a witness. It extends no link's timer.
    pub fn transit(&self, bytes: usize) -> Duration {
        let ms = (bytes.saturating_sub(SHORT) as u64).saturating_mul(1000 * Self::LINE_SHARES)
            / self.line;
        Duration::from_millis(ms).min(self.round * Self::TRANSIT_ROUNDS as u32)
    }

    /// What a mailbox allows itself, beyond a round, to open a slice of this many bytes.
    pub fn slice_work(&self, bytes: usize) -> Duration {
        self.transit(bytes) / 3
    }
}

const _: () = {
    const R: Round = Round(0);
    assert!(
        Schedule::limit(R, Step::DELIVERED).0 <= Schedule::DELIVERY_ROUNDS,
        "a batch that every hop takes in time is delivered in time"
    );
    assert!(
        Schedule::limit(R, Step::LAST).0 + 1 < Schedule::last_held(R).0,
        "every relay speaks before a witness reports it"
    );
    assert!(
        Schedule::last_held(R).0 + Schedule::ASKING_ROUNDS <= Schedule::PROMPT_ROUNDS
            && Schedule::PROMPT_ROUNDS <= Schedule::RECENT_ROUNDS,
        "a relay answers at once for as long as a witness counts on that"
    );
    assert!(
        Schedule::last_held(R).0 <= Schedule::SLICE_ROUNDS,
        "a mailbox takes any slice that an exit still holds"
    );
    assert!(
        Schedule::OVERDUE_FROM + Schedule::LAST_CALL < 100 * Schedule::DELIVERY_ROUNDS as u32,
        "a gateway still holds a call whose answer is overdue, and its verdict is in time"
    );
    assert!(
        100 * (Schedule::limit(R, Step::DELIVERED).0 as u32 + 1) + 25 <= Schedule::ALL_ASKED.start,
        "witnesses have had a round since the last limit that can lose a packet, and time to tell one another"
    );
    assert!(
        Schedule::ENTRY_ASKED.end + 50 <= 100 * Schedule::DELIVERY_ROUNDS as u32,
        "a call to the entry has half a round in which to bring a verdict in time"
    );
};

#[cfg(test)]
mod tests {
    use super::*;
    use crate::HOPS;

    fn schedules() -> impl Iterator<Item = (Duration, Schedule)> {
        let rounds = [100, 300, 4000, 600_000].map(Duration::from_millis);
        rounds.into_iter().map(|round| (round, Schedule::new(round, 6_000_000)))
    }

    #[test]
    fn the_latest_slot_leaves_time_for_another_seat() {
        for (round, schedule) in schedules() {
            assert!(4 * schedule.step() < (round - schedule.slots().end) / 2);
            assert!(schedule.knocking() + schedule.knock_gap() + schedule.relisting() < round);
        }
    }

    #[test]
    fn most_of_a_cohort_calls_after_its_round_is_listed() {
        for (_, schedule) in schedules() {
            let Range { start, end } = schedule.slots();
            assert!(start < schedule.listing() && schedule.listing() < start + (end - start) / 5);
        }
    }

    #[test]
    fn half_a_round_s_pause_makes_no_link_late_and_closes_no_round() {
        for (round, schedule) in schedules() {
            assert!(
                Step::all()
                    .all(|step| schedule.link_time(step) >= round / 2 + 2 * schedule.nudge())
            );
            assert!(schedule.granting() + round / 2 < round + schedule.slots().start);
        }
    }

    #[test]
    fn a_grant_can_be_passed_on_by_every_hop_before_the_first_slot() {
        for (round, schedule) in schedules() {
            let passed = schedule.granting() + schedule.passing() * HOPS as u32;
            assert!(
                schedule.granting() < schedule.posting() && passed < round + schedule.slots().start
            );
        }
    }
}
