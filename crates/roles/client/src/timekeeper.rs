//! When a phone asks the time, of whom, and which surveys it believes.
//!
//! A phone that has a clock keeps it right by the gateways of its slots. One that has none takes the device's, if
//! witnesses bear that out. It surveys the seats when they don't, and when gateways contradict its clock.

use lanternwire_machine::{Duration, Io, Now, Steady};
use lanternwire_protocol::Params;
use rand::Rng as _;

use crate::clock::{Clock, SleepWatch, Survey, Tally};

/// A clock that no gateway has borne out for this many rounds is in doubt at the first that contradicts it.
const STALE_ROUNDS: u64 = 32;
/// The longest that a path is taken to need for a first response.
const SLOWEST_PATH: Duration = Duration::from_secs(8);

/// Gateways that contradict the clock count one each, and those that bear it out take two off. At
/// this count it is in doubt, which a third of the gateways can seldom bring about.
const CONTRARY: u8 = 4;
/// A phone with a clock waits this many rounds between surveys, and up to as many again. It doubles
/// with each that leaves the clock where it was, at most this often.
const REST: (u64, u32) = (2, 6);

/// How many seats a survey asks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Asked {
    /// Enough that the honest ones can outvote the liars.
    Some,
    All,
}

#[derive(Default)]
pub struct Timekeeper {
    /// The device's clock or the last survey's, if that was believed and has not since proved wrong.
    pub trusted: Option<Clock>,
    /// Whether that is the device's.
    is_devices: bool,
    /// Whether the device's has had its chance since the phone started or slept.
    has_tried_device: bool,
    wanted: bool,
    survey: Option<Survey>,
    sleep: SleepWatch,
    /// When the last survey began, and by how much of itself the rest after it is longer.
    last: Option<Steady>,
    stretch: f32,
    /// The surveys since one was believed, and since one moved the clock.
    failures: u32,
    idle: u32,
    contrary: u8,
    /// When a gateway or a survey last bore the clock out.
    borne_out: Steady,
    /// How long the last first answer on a new connection took. It grows with each survey that brings none.
    pub path: Duration,
}

impl Timekeeper {
    /// Takes the time that a gateway gave, and when it was `asked` if that was the first thing.
    /// Returns whether it bears the clock out.
    pub fn hear_gateway(
        &mut self,
        time_ms: u64,
        asked: Option<Steady>,
        params: &Params,
        now: Steady,
    ) -> bool {
        let Some(clock) = &mut self.trusted else { return false };
        let is_contradicted = clock.is_contradicted(time_ms, asked, now);
        if is_contradicted {
            // A cached present can hide an error of a quarter of a round.
            let is_stale = self.is_devices || now - self.borne_out > params.rounds(STALE_ROUNDS);
            self.contrary = self.contrary.saturating_add(if is_stale { CONTRARY } else { 1 });
        } else {
            clock.lean(time_ms, asked, now);
            self.borne_out = now;
            self.contrary = self.contrary.saturating_sub(2);
        }
        !is_contradicted
    }

    /// Takes a time that witnesses have signed.
    pub fn hear_witnesses(&mut self, time_ms: u64, now: Steady) {
        self.trusted.take_if(|clock| clock.is_contradicted(time_ms, None, now));
    }

    pub fn is_surveying(&self) -> bool {
        self.survey.is_some()
    }

    /// Whether it is now to ask one seat for the present, as it does once after each start or sleep.
    pub fn tries_device_clock(&mut self, params: &Params, now: Now) -> bool {
        if self.sleep.jumped(now, params) {
            self.wake();
        }
        !std::mem::replace(&mut self.has_tried_device, true)
    }

    pub fn take_device_clock(&mut self, clock: Clock, now: Steady) {
        (self.trusted, self.is_devices, self.borne_out) = (Some(clock), true, now);
        (self.wanted, self.contrary) = (false, 0);
    }

    pub fn note_path(&mut self, took: Duration) -> Duration {
        self.path = took.min(SLOWEST_PATH);
        self.path
    }

    /// Whether no survey is running, or waiting for its time.
    pub fn is_settled(&self) -> bool {
        self.trusted.is_some() && !self.wanted && self.contrary < CONTRARY && !self.is_surveying()
    }

    pub fn want(&mut self) {
        self.wanted = true;
    }

    /// After a sleep it asks the time at once, as at a start.
    pub fn wake(&mut self) {
        (self.trusted, self.failures, self.survey) = (None, 0, None);
        (self.has_tried_device, self.last) = (false, None);
    }

    /// Whom to ask now, if a survey is due. The caller then calls [`Timekeeper::begin`].
    pub fn due(&mut self, params: &Params, patience: Duration, io: &Io) -> Option<Asked> {
        let (now, is_doubted) = (io.now.steady, self.contrary >= CONTRARY);
        let is_trusted = self.trusted.is_some();
        let is_due = match is_trusted {
            true => {
                let rest = params.rounds(REST.0 << self.idle.saturating_sub(1).min(REST.1));
                let rested = |last| now >= last + rest.mul_f32(1.0 + self.stretch);
                (self.wanted || is_doubted) && self.last.is_none_or(rested)
            }
            false => {
                let gap = patience * (1 << self.failures.saturating_sub(1).min(3));
                self.last.is_none_or(|last| now >= last + gap)
            }
        };
        if !is_due || self.survey.is_some() {
            return None;
        }
        if is_doubted {
            self.contrary = 0;
        }
        Some(if self.failures > 0 { Asked::All } else { Asked::Some })
    }

    pub fn begin(&mut self, servers: usize, params: &Params, io: &mut Io) {
        let now = io.now.steady;
        self.survey = Some(Survey::new(servers, params, now));
        (self.last, self.idle) = (Some(now), self.idle + 1);
        self.stretch = io.rng.random();
    }

    /// Takes a server's time and that of its checked bulletins. Returns whether the survey is over.
    /// `some_honest` seats include an honest one.
    pub fn note(
        &mut self,
        (time_ms, signed_ms): (Option<u64>, Option<u64>),
        some_honest: usize,
        now: Steady,
    ) -> bool {
        let Some(survey) = &mut self.survey else { return false };
        survey.note(time_ms, signed_ms, now);
        let is_over = survey.is_over();
        // One that brings nothing may have been too impatient.
        if survey.answers() == usize::from(time_ms.is_some()) && (is_over || time_ms.is_some()) {
            self.path = survey.age(now).min(SLOWEST_PATH);
        }
        match self.believed(some_honest) {
            Some(clock) => {
                if !self.trusted.is_some_and(|held| held.is_near(&clock)) {
                    (self.idle, self.contrary) = (0, 0);
                }
                (self.trusted, self.wanted, self.failures) = (Some(clock), false, 0);
                (self.borne_out, self.is_devices) = (now, false);
            }
            None if is_over => (self.wanted, self.failures) = (true, self.failures + 1),
            None => return false,
        }
        self.survey = None;
        true
    }

    fn believed(&self, some_honest: usize) -> Option<Clock> {
        let (survey, held) = (self.survey.as_ref()?, self.trusted);
        let is_enough = |tally: &Tally| tally.agreeing >= some_honest;
        // Surveys have failed, so too few witnesses may be running to sign bulletins.
        let is_last_resort = self.failures > 1 + u32::from(held.is_some()) && survey.is_over();
        let unbounded = || {
            let tally = survey.tally_unbounded(held).filter(is_enough);
            tally.filter(|tally| is_last_resort && 2 * tally.agreeing > tally.counted)
        };
        survey.tally(held).filter(is_enough).or_else(unbounded).map(|tally| tally.clock)
    }
}
