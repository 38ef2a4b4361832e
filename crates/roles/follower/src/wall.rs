//! What a server remembers of the time, and when it will go by its wall clock.
//!
//! A wall clock is judged by its leap: how far it is past the last confirmed time. The greater the
//! leap, the longer a server waits for better word. See "Wrong wall clocks" in `docs/spec/timers.md`.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_machine::{Disk, Io, NodeId, Now};
use lanternwire_protocol::{Roster, Round};
use lanternwire_store::snapshot;

use crate::clock::{GREAT_LEAP, RoundClock, SETTLE_ROUNDS, micros, wall_offset};
use crate::confirmed::{Confirmed, Leap};

/// A server waits for a leap divided by this: an hour for a day.
const PATIENCE: i64 = 24;
/// In microseconds, as are all times here.
const HOUR: i64 = 3_600_000_000;
/// A relay's wall clock bears a witness's out if it is this near.
const NEAR: i64 = HOUR / 12;

const ERROR_FILE: &str = "wall-error";
const KNOWN_FILE: &str = "last-time";
const VERSION: u16 = 1;

pub(crate) struct WallClock {
    /// How far it was ahead, in milliseconds, when last compared with the network's time.
    error_ms: i64,
    known: Known,
    saved: Known,
    /// The last confirmed round when this process started. `None` on a new disk.
    at_start: Option<Round>,
    /// The offset of each placed relay's wall clock, until this server has the time.
    relays: BTreeMap<NodeId, i64>,
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Known {
    round: Round,
    leap: Option<Leap>,
}

/// Who is asking whether to believe the wall clock.
#[derive(Clone, Copy)]
pub(crate) enum Asker {
    /// It can wait for the witnesses.
    Server,
    /// It has to tell the time in the end. This many relays were last placed.
    Witness { placed: usize },
}

impl WallClock {
    /// Either file only adds to what the directory proves, so one that can't be read is done without.
    pub(crate) fn open(newest: &Roster, disk: &mut dyn Disk) -> Self {
        let error_ms = snapshot::load(disk, ERROR_FILE, VERSION).ok().flatten().unwrap_or(0);
        let saved: Option<Known> = snapshot::load(disk, KNOWN_FILE, VERSION).ok().flatten();
        let dated = (newest.epoch.0 > 0).then(|| Confirmed::by_directory(newest).round());
        let at_start = saved.map(|saved| saved.round).max(dated);
        let saved = saved.unwrap_or_default();
        let known = Known { round: at_start.unwrap_or_default(), ..saved };
        Self { error_ms, known, saved, at_start, relays: BTreeMap::new() }
    }

    /// Until witnesses answer, it is what they last confirmed and the time for which this process
    /// has run since.
    pub(crate) fn confirmed(&self, clock: &RoundClock, newest: &Roster, now: Now) -> Confirmed {
        let Known { round, leap } = self.known(clock, newest, now);
        Confirmed::new(round, leap.filter(|leap| leap.from < leap.to))
    }

    fn known(&self, clock: &RoundClock, newest: &Roster, now: Now) -> Known {
        let round = if clock.is_locked() {
            clock.round(now)
        } else {
            let run = self.at_start.unwrap_or_default() + clock.rounds_in(clock.uptime(now));
            run.max(self.past(newest))
        };
        let (from, day) = (self.known.round, clock.rounds_in(GREAT_LEAP));
        // A new disk holds nothing from before, so its leap has no length. It still breaks the time.
        let is_new = self.at_start.is_none() && from == Round(0);
        let leap = Leap { from: if is_new { round } else { from }, to: round };
        let leap = if round > from + day { Some(leap) } else { self.known.leap };
        Known { round, leap: leap.filter(|leap| round < leap.to + day) }
    }

    /// Whether the time has run for a day without a great leap, in this process or since its disk's.
    pub(crate) fn is_unbroken(&self, clock: &RoundClock, newest: &Roster, now: Now) -> bool {
        let goes_on = clock.is_locked() && self.at_start.is_some();
        clock.has_run_a_day(now) || goes_on && self.known(clock, newest, now).leap.is_none()
    }

    pub(crate) fn hear_relay(&mut self, relay: NodeId, wall: u64, now: Now) {
        let wall = i64::try_from(wall).unwrap_or(i64::MAX);
        self.relays.insert(relay, wall - micros(now.steady.0));
    }

    /// The offset to start from: the wall clock's if it makes no leap, or else the last known.
    pub(crate) fn first_offset(&self, clock: &RoundClock, newest: &Roster, now: Now) -> i64 {
        let offset = self.corrected(now);
        let leap = self.leap(offset, clock, newest, now);
        if leap == 0 { offset } else { clock.offset_of(self.known.round, now) }
    }

    /// The offset to go by while no witness tells one, if the wall clock has earned that.
    pub(crate) fn believe(
        &self,
        asker: Asker,
        clock: &RoundClock,
        newest: &Roster,
        now: Now,
    ) -> Option<i64> {
        let waited = clock.uptime(now) - clock.span(SETTLE_ROUNDS);
        let mut offsets = [self.corrected(now), wall_offset(now)];
        // If witnesses go on disagreeing, setting their wall clocks must end that.
        if waited >= clock.span(SETTLE_ROUNDS) {
            offsets.reverse();
        }
        offsets.into_iter().find_map(|offset| {
            let leap = self.leap(offset, clock, newest, now);
            let Asker::Witness { placed } = asker else {
                return ((0..=GREAT_LEAP).contains(&leap) && waited >= leap / PATIENCE)
                    .then_some(offset);
            };
            let agreeing =
                self.relays.values().filter(|theirs| theirs.abs_diff(offset) <= NEAR as u64);
            let borne_out = waited >= 0 && 2 * agreeing.count() > placed;
            let due = waited >= (leap.abs() / PATIENCE).min(GREAT_LEAP);
            match leap {
                // Where no cascade has run, nobody could bear it out and nothing is at stake.
                _ if !(borne_out || due || placed == 0) => None,
                0.. => Some(offset),
                // Rounds never repeat. A clock that is a little behind will get there.
                _ if leap >= -GREAT_LEAP => None,
                _ => Some(self.past_last_known(offset, clock, newest, now)),
            }
        })
    }

    /// How far an offset puts the present outside the span in which it is expected.
    fn leap(&self, offset: i64, clock: &RoundClock, newest: &Roster, now: Now) -> i64 {
        let known = self.known(clock, newest, now).round;
        let latest = known + save_rounds(clock, newest) + 2 * newest.params.lead_rounds;
        // Before round 0 nothing has happened, and so nothing can repeat.
        let past = self.past(newest);
        let earliest = if past > Round(0) { clock.offset_of(past - 1, now) } else { i64::MIN };
        offset - offset.clamp(earliest, clock.offset_of(latest, now))
    }

    /// The latest round that had been confirmed before this start, or that a directory proves.
    fn past(&self, newest: &Roster) -> Round {
        self.at_start.unwrap_or_default().max(Confirmed::by_directory(newest).round())
    }

    /// Adds whole hours, so that witnesses whose wall clocks agree still agree.
    fn past_last_known(&self, offset: i64, clock: &RoundClock, newest: &Roster, now: Now) -> i64 {
        let steady = micros(now.steady.0);
        let last = clock.offset_of(self.past(newest), now) + steady;
        (last / HOUR + 2) * HOUR + (offset + steady).rem_euclid(HOUR) - steady
    }

    fn corrected(&self, now: Now) -> i64 {
        wall_offset(now)
            .saturating_sub(self.error_ms.saturating_mul(1000))
            .clamp(-i64::MAX / 4, i64::MAX / 4)
    }

    /// Saves the confirmed time once an epoch, and the error when it has moved by a quarter of a
    /// round. What can't be written is tried again at the next call.
    pub(crate) fn keep(&mut self, clock: &RoundClock, newest: &Roster, io: &mut Io) {
        if self.at_start.is_none() && !clock.is_locked() {
            return;
        }
        self.known = self.known(clock, newest, io.now);
        let due = self.known.round >= self.saved.round + save_rounds(clock, newest)
            || self.known.leap != self.saved.leap
            || self.saved.round == Round(0) && self.known.round > Round(0);
        if due && snapshot::save(io.disk, KNOWN_FILE, VERSION, &self.known).is_ok() {
            self.saved = self.known;
        }
        let error = clock.wall_error_ms(io.now);
        if clock.is_locked()
            && error.abs_diff(self.error_ms) > newest.params.round_ms / 4
            && snapshot::save(io.disk, ERROR_FILE, VERSION, &error).is_ok()
        {
            self.error_ms = error;
        }
    }
}

fn save_rounds(clock: &RoundClock, newest: &Roster) -> u64 {
    newest.params.epoch_rounds.min(clock.rounds_in(HOUR))
}
