//! Broken mailboxes count the cells and loops that each batch brings, and the observer sees who was
//! in it. Together they rank suspects by the likelihood that each sent a tip, or read replies.
//!
//! The enemy is told the newsroom, the tip's length, and the [`WINDOW`] in which it began. It runs
//! the forward algorithm over a phone's hidden state: where its envelope goes, and how old that is.
//! The rest of a batch is taken to be Poisson noise, and the other newsrooms are counted together.

use lanternwire_client::{AT_ONCE, THINNING};
use lanternwire_machine::Rng;
use lanternwire_message::envelope::{MAX_PIECES, padded_len};
use lanternwire_protocol::Share;
use rand::{Rng as _, SeedableRng};
use rand_distr::{Distribution, Poisson};

use super::{PACE, PHONES};
use crate::{Bound, Effort, Figure, Job, Kind, Report, Row, Unit, job};

pub const QUESTION: &str = "Who wrote this tip, by what broken mailboxes count?";

const READING: &str = "Who reads replies, by what broken mailboxes count?";

/// The case that the report's headline gives.
const HEADLINE: &str = "sleepy, with forced rides";
const REFUSING: &str = "sleepy, with forced rides and half refused";

/// The slots in one of which the tip begins.
pub const WINDOW: usize = 60;

const SUSPECTS: i32 = 20;

/// How many rides an enemy forces in a slot, given how many the phone has saved, and whether it would
/// be alone in the first.
type Forcing = fn(usize, bool) -> usize;

pub const NO_RIDES: Forcing = |_, _| 0;

/// On a narrow network a slot has one ride. The enemy is told its cascade, and picks those that suit it.
const CHOSEN_RIDES: Forcing = |saved, is_alone| saved.min(is_alone.into());

const MOST_RIDES: Forcing = |saved, _| if saved >= 2 { 2 } else { 0 };

/// Each ride is earned by a slot that had none.
const MOST_SAVED: usize = 4;

/// What a slot carries: a cell or a loop, to the tip's newsroom or another, or else no piece.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Carried {
    OwnCell,
    OwnLoop,
    OtherCell,
    OtherLoop,
    NoPiece,
}

/// The first four kinds of [`Carried`].
const PLACES: usize = 4;

#[derive(Clone, Copy)]
pub struct Setting {
    pub newsrooms: f64,
    /// The share of slots that carry a piece.
    pub pace: f64,
    /// The share of an envelope's turns, after its first pieces, that it gives to a blank.
    pub thinning: f64,
    /// Whether the source sends reads. Those are stored as blanks are, and have no padding.
    pub reads: bool,
    /// The share of blanks that are stored.
    pub stored: f64,
    /// The other phones in a batch.
    pub batch: f64,
    /// The pieces' worth of noise that honest hops add, and the share of those that are cells.
    pub noise: (f64, f64),
    /// The share of a suspect's slots in which a hostile entry admits nobody else.
    pub alone: f64,
    pub rides: Forcing,
    /// The share of its packets that the newsroom's mailbox leaves unconfirmed.
    pub refused: f64,
    /// The share of its turns that an envelope for that newsroom then gives to others. The shipped
    /// pauses make it at least `refused`.
    pub paused: f64,
    /// The slots in one of which the enemy knows that the tip begins.
    pub window: usize,
}

/// The enemy's belief about one phone, in three hypotheses: no tip, a tip under way, and one that
/// has gone. They are scaled so that the first sums to 1.
pub struct Belief {
    places: [f64; PLACES],
    turns: [[f64; 3]; PLACES],
    stored: f64,
    thinning: f64,
    idle: [[f64; MAX_PIECES]; PLACES],
    /// For cells and for loops, by the pieces that have gone.
    sending: [Vec<f64>; 2],
    /// The chance of each, and how old an envelope seems once its real pieces have gone.
    own: ([f64; 2], usize),
    done: [[f64; MAX_PIECES]; PLACES],
    slot: usize,
    window: usize,
}

pub fn jobs(effort: Effort) -> Vec<Job> {
    let (sleepy, busy) = (Setting::of(Share::ALL, 1667.0), Setting::of(Share(100), 2667.0));
    let unmixed = Setting { alone: 1.0, noise: (0.0, 0.0), ..sleepy };
    let no_blanks = Setting { stored: 1e-6, noise: (0.0, 0.0), ..sleepy };
    let (quiet, honest) =
        (Setting { noise: (0.0, 0.0), ..sleepy }, Setting { alone: 0.0, ..sleepy });
    let (riding, busy_riding) =
        (Setting { rides: CHOSEN_RIDES, ..sleepy }, Setting { rides: MOST_RIDES, ..busy });
    let refusing = |refused, setting| Setting { refused, paused: refused, ..setting };
    let eager = Setting { refused: 0.8, ..riding };
    // Each of a wake's packets counts as a slot, since each has a batch of its own.
    let told = |stored, batch| Setting { window: 1, ..Setting::of(stored, batch) };
    let (day, night, flooded) =
        (told(Share(500), 4000.0), told(Share::ALL, 400.0), told(Share(100), 20.0));
    let bare = |setting| Setting { stored: 1e-6, noise: (0.0, 0.0), ..setting };
    let three_lanes = Setting { batch: sleepy.batch / 3.0, ..riding };
    let (most, missed) = (Bound::AtMost, |aim, most| Bound::Missed { aim, most });
    let cases = [
        ("sleepy", sleepy, 2, Kind::Limit, most(0.1)),
        ("sleepy", sleepy, 10, Kind::Limit, most(0.18)),
        ("sleepy", sleepy, 63, Kind::Limit, most(0.32)),
        (HEADLINE, riding, 2, Kind::Limit, most(0.1)),
        (HEADLINE, riding, 10, Kind::Limit, most(0.18)),
        (HEADLINE, riding, 63, Kind::Limit, most(0.42)),
        (REFUSING, refusing(0.5, riding), 2, Kind::Limit, most(0.1)),
        (REFUSING, refusing(0.5, riding), 10, Kind::Limit, most(0.18)),
        (REFUSING, refusing(0.5, riding), 63, Kind::Limit, most(0.42)),
        ("or four fifths", refusing(0.8, riding), 10, Kind::Limit, most(0.18)),
        ("the same, if phones make no pause", eager, 10, Kind::Control, Bound::AtLeast(0.24)),
        ("busy", busy, 2, Kind::Limit, most(0.17)),
        ("busy", busy, 10, Kind::Limit, most(0.39)),
        ("busy", busy, 63, Kind::Limit, most(0.87)),
        ("sleepy, on screen", sleepy.active(), 10, Kind::Limit, most(0.18)),
        ("sleepy, on screen", sleepy.active(), 63, Kind::Limit, most(0.32)),
        ("busy, on screen", busy.active(), 10, Kind::Limit, most(0.39)),
        ("busy, on screen", busy.active(), 63, Kind::Limit, most(0.87)),
        ("busy, with forced rides", busy_riding, 2, Kind::Limit, most(0.19)),
        ("busy, with forced rides", busy_riding, 10, Kind::Limit, missed(0.39, 0.53)),
        ("busy, with forced rides", busy_riding, 63, Kind::Limit, missed(0.87, 0.97)),
        ("that, and half refused", refusing(0.5, busy_riding), 10, Kind::Limit, most(0.55)),
        ("sleepy, with honest entries", honest, 10, Kind::Limit, most(0.14)),
        ("sleepy, with no noise", quiet, 10, Kind::Limit, most(0.9)),
        ("sleepy, with mixing defeated", unmixed, 10, Kind::Limit, most(0.95)),
        ("sleepy, in three lanes, with forced rides", three_lanes, 10, Kind::Limit, most(0.2)),
        ("told the wake, at width 12", day, 3, Kind::Limit, most(0.12)),
        ("told the wake, at width 12", day, 6, Kind::Limit, most(0.15)),
        ("told the wake, in three lanes at night", night, 3, Kind::Limit, most(0.13)),
        ("told the wake, in three lanes at night", night, 6, Kind::Limit, most(0.17)),
        ("told the wake, as a flood widens the night", flooded, 3, Kind::Limit, most(0.35)),
        ("told the wake, as a flood widens the night", flooded, 6, Kind::Limit, most(0.5)),
        ("told the wake, with no blank stored", bare(day), 3, Kind::Control, Bound::AtLeast(0.95)),
        ("no blank is stored", no_blanks, 10, Kind::Control, Bound::AtLeast(0.95)),
    ];
    let case = |(name, setting, pieces, kind, bound): (&'static str, Setting, usize, _, _)| {
        job(move || {
            let trials = effort.share(20_000).max(2000);
            let ranks = Ranks::of(setting.odds(pieces, trials, effort.seed));
            let row = |case, value, unit, bound| {
                let case = format!("{name}, {pieces} pieces: {case}");
                Row { question: QUESTION, case, kind, value, unit, trials, bound }
            };
            let first = row("first of 20 suspects", ranks.first(), Unit::Share, bound);
            let least = Bound::AtLeast(if pieces == 10 { 100_000.0 } else { 50_000.0 });
            let rank = row("median rank", ranks.median(), Unit::Suspects, least);
            match (name, pieces) {
                (HEADLINE, 10) => Report::from(first)
                    .headed(Figure::FirstOf20)
                    .join(Report::from(rank).headed(Figure::Rank10)),
                (HEADLINE, 63) => {
                    Report::from(first).join(Report::from(rank).headed(Figure::Rank63))
                }
                (REFUSING, 10 | 63) => vec![first, rank].into(),
                _ => first.into(),
            }
        })
    };
    let habits = [
        ("sleepy", sleepy, (2, 30), Kind::Limit, most(0.13)),
        ("sleepy", sleepy, (16, 9), Kind::Limit, most(0.3)),
        ("sleepy", sleepy, (145, 1), Kind::Limit, most(0.56)),
        ("busy", busy, (2, 30), Kind::Limit, most(0.2)),
        ("busy", busy, (16, 9), Kind::Limit, most(0.5)),
        ("busy", busy, (145, 1), Kind::Limit, most(0.65)),
        ("mixing defeated", unmixed, (16, 9), Kind::Control, Bound::AtLeast(0.95)),
    ];
    let habit = |(name, setting, (reads, days), kind, bound): (
        &'static str,
        Setting,
        (usize, usize),
        _,
        _,
    )| {
        job(move || {
            let trials = (effort.share(20_000) / days).max(500);
            let value = setting.reader(reads, days, trials, effort.seed).first();
            let case =
                format!("{name}, {reads} reads on each of {days} days: first of 20 suspects");
            Row { question: READING, case, kind, value, unit: Unit::Share, trials, bound }
        })
    };
    habits.into_iter().map(habit).chain(cases.into_iter().map(case)).collect()
}

impl Setting {
    /// The coalition at full size, with three honest hops, and a third of the entries hostile.
    fn of(stored: Share, batch: f64) -> Self {
        // Each adds five packets for each mailbox.
        let (loops, stored) = (3.0 * 5.0 * 40.0, f64::from(stored));
        Self {
            newsrooms: 40.0,
            pace: PACE,
            thinning: 0.0,
            reads: false,
            stored,
            batch,
            noise: (loops, stored * (2.0 - stored)),
            alone: 1.0 / 3.0,
            rides: NO_RIDES,
            refused: 0.0,
            paused: 0.0,
            window: WINDOW,
        }
    }

    /// With phones that are on screen or in a run. Each of their packets counts as a slot.
    fn active(self) -> Self {
        Self { pace: 1.0, thinning: THINNING, ..self }
    }

    fn places(self, stored: f64) -> [f64; PLACES] {
        let own = 1.0 / self.newsrooms;
        [own * stored, own * (1.0 - stored), (1.0 - own) * stored, (1.0 - own) * (1.0 - stored)]
    }

    /// In a slot that carries a piece: the chance that the front envelope in each place lets another
    /// pass, that it sends its last piece again, and that it goes on.
    fn turns(self) -> [[f64; 3]; PLACES] {
        let sends = 1.0 - self.paused;
        let own = [self.paused, sends * self.refused, sends * (1.0 - self.refused)];
        [own, own, [0.0, 0.0, 1.0], [0.0, 0.0, 1.0]]
    }

    /// The share of the time for which an innocent phone's front envelope is in each place.
    fn fronts(self) -> [f64; PLACES] {
        let (places, turns) = (self.places(self.stored), self.turns());
        let times: [f64; PLACES] = std::array::from_fn(|at| places[at] / turns[at][2]);
        times.map(|one| one / times.iter().sum::<f64>())
    }

    /// The share of its pieces that go to each.
    fn shares(self) -> [f64; PLACES] {
        let ([cells, loops, ..], stored) = (self.fronts(), self.stored);
        let own = (cells + loops) * (1.0 - self.paused);
        Self { newsrooms: 1.0 / own, ..self }.places(stored)
    }

    /// The slots for which a suspect is watched.
    pub fn slots(self, pieces: usize) -> usize {
        self.window
            + (pieces as f64 / self.pace / (1.0 - self.thinning) / self.turns()[0][2]) as usize
            + 24
    }

    /// For each of so many sources, the likelihood ratio that the enemy gives it.
    pub fn odds(self, pieces: usize, trials: usize, seed: u64) -> Vec<f64> {
        let rng = &mut Rng::seed_from_u64(seed);
        let trial = |_| {
            let (mut belief, mut saved) = (Belief::new(self, pieces), MOST_SAVED);
            for carried in self.source(pieces, rng) {
                let alone = [(); 3].map(|()| rng.random_bool(self.alone));
                let rides = (self.rides)(saved, alone[1]);
                saved = MOST_SAVED.min(saved + usize::from(rides == 0)) - rides;
                let crowds = alone.map(|is_alone| if is_alone { 0.0 } else { self.batch });
                belief.observe(self.fits(carried, &crowds[..=rides], rng));
            }
            belief.odds()
        };
        (0..trials).map(trial).collect()
    }

    /// Of a source who sends a run of reads on each of several days.
    fn reader(self, reads: usize, days: usize, trials: usize, seed: u64) -> Ranks {
        let daily = Self { reads: true, ..self }.odds(reads, days * trials, seed);
        Ranks::of(daily.chunks(days).map(|odds| odds.iter().product()).collect())
    }

    /// What a source's slots carry. Its tip takes the place of whatever blank is leaving.
    fn source(self, pieces: usize, rng: &mut Rng) -> Vec<Carried> {
        use Carried::*;
        let (mut place, mut left, mut gone, mut is_new) = (OtherCell, 0, 0, false);
        let settling = (4.0 * MAX_PIECES as f64 / self.turns()[0][2]) as usize;
        let begins = rng.random_range(0..self.window);
        let slot = |slot| {
            if slot == settling + begins {
                (is_new, gone) = (true, 0);
                (place, left) = match self.reads {
                    true => (if rng.random_bool(self.stored) { OwnCell } else { OwnLoop }, pieces),
                    false => (OwnCell, padded_len(pieces, rng)),
                };
            }
            if !rng.random_bool(self.pace) {
                return NoPiece;
            }
            let ([passes, repeats, _], lot) = (self.turns()[place as usize], rng.random::<f64>());
            let is_begun = !std::mem::take(&mut is_new);
            let is_thinned =
                gone >= AT_ONCE && self.thinning > 0.0 && rng.random_bool(self.thinning);
            if is_thinned || is_begun && lot < passes {
                return if rng.random_bool(self.stored) { OtherCell } else { OtherLoop };
            } else if is_begun && lot < passes + repeats {
                return place;
            } else if left == 0 {
                let kinds = [[OtherLoop, OtherCell], [OwnLoop, OwnCell]];
                let [own, stored] = [1.0 / self.newsrooms, self.stored].map(|p| rng.random_bool(p));
                (place, left) = (kinds[usize::from(own)][usize::from(stored)], padded_len(1, rng));
                gone = 0;
            }
            (left, gone) = (left - 1, gone + 1);
            place
        };
        Vec::from_iter((0..settling + self.slots(pieces)).map(slot)).split_off(settling)
    }

    /// For each thing that the suspect may have carried, its chance times how well it explains the
    /// counts. `crowds` has the number of other phones in the batch of each of the slot's tries.
    pub fn fits(self, carried: Carried, crowds: &[f64], rng: &mut Rng) -> [f64; PLACES + 1] {
        let (phones, noise) = (self.shares(), self.places(self.noise.1));
        std::array::from_fn(|kind| {
            let fit = |others: &f64| {
                let mean = match kind {
                    PLACES => (others + self.noise.0 / self.pace) * (1.0 - self.pace),
                    _ => others * self.pace * phones[kind] + self.noise.0 * noise[kind],
                };
                let mean = mean.max(1e-9);
                let rest = Poisson::new(mean).expect("the mean is positive").sample(rng);
                (rest + f64::from(kind == carried as usize)) / mean
            };
            let chance = if kind == PLACES { 1.0 - self.pace } else { self.pace };
            chance * crowds.iter().map(fit).product::<f64>()
        })
    }
}

/// The share of its turns that an envelope keeps, once so many of its pieces have gone.
fn keeps(thinning: f64, gone: usize) -> f64 {
    if gone < AT_ONCE { 1.0 } else { 1.0 - thinning }
}

impl Belief {
    pub fn new(setting: Setting, pieces: usize) -> Self {
        let places = setting.places(setting.stored);
        // An envelope lasts for its n-th piece with chance 1/n.
        let time = |n: usize| 1.0 / n as f64 / keeps(setting.thinning, n);
        let mean: f64 = (1..=MAX_PIECES).map(time).sum();
        let idle =
            setting.fronts().map(|place| std::array::from_fn(|age| place * time(age + 1) / mean));
        Self {
            places,
            turns: setting.turns(),
            stored: setting.stored,
            thinning: setting.thinning,
            idle,
            sending: [vec![0.0; pieces], vec![0.0; pieces]],
            own: match setting.reads {
                true => ([setting.stored, 1.0 - setting.stored], MAX_PIECES - 1),
                false => ([1.0, 0.0], pieces - 1),
            },
            done: [[0.0; MAX_PIECES]; PLACES],
            slot: 0,
            window: setting.window,
        }
    }

    /// Takes one slot's [`Setting::fits`].
    pub fn observe(&mut self, fits: [f64; PLACES + 1]) {
        let passed = self.stored * fits[Carried::OtherCell as usize]
            + (1.0 - self.stored) * fits[Carried::OtherLoop as usize];
        let keeps = |gone| keeps(self.thinning, gone);
        let stays = |place: usize, gone| {
            let ([passes, repeats, _], kept) = (self.turns[place], keeps(gone));
            fits[PLACES] + (1.0 - kept + kept * passes) * passed + kept * repeats * fits[place]
        };
        for state in [&mut self.idle, &mut self.done] {
            let mut ended = 0.0;
            for (place, ages) in state.iter_mut().enumerate() {
                for age in (0..MAX_PIECES).rev() {
                    let ends = if age + 1 == MAX_PIECES { 1.0 } else { 1.0 / (age + 2) as f64 };
                    let moves = ages[age] * self.turns[place][2] * keeps(age + 1);
                    ended += moves * ends;
                    let goes_on = moves * (1.0 - ends) * fits[place];
                    ages.get_mut(age + 1).into_iter().for_each(|next| *next += goes_on);
                    ages[age] *= stays(place, age + 1);
                }
            }
            (0..PLACES).for_each(|at| state[at][0] += ended * self.places[at] * fits[at]);
        }
        let (chances, age) = self.own;
        for (own, sending) in self.sending.iter_mut().enumerate() {
            sending[0] += chances[own] * f64::from(self.slot < self.window) / self.window as f64;
            for gone in (0..sending.len()).rev() {
                let (moves, stays) = if gone == 0 {
                    (1.0, fits[PLACES])
                } else {
                    (self.turns[own][2] * keeps(gone), stays(own, gone))
                };
                let moved = sending[gone] * moves * fits[own];
                *sending.get_mut(gone + 1).unwrap_or(&mut self.done[own][age]) += moved;
                sending[gone] *= stays;
            }
        }
        let total: f64 = self.idle.as_flattened().iter().sum();
        let all = self.idle.as_flattened_mut().iter_mut().chain(self.done.as_flattened_mut());
        all.chain(self.sending.iter_mut().flatten()).for_each(|weight| *weight /= total);
        self.slot += 1;
    }

    pub fn odds(&self) -> f64 {
        self.sending.iter().flatten().chain(self.done.as_flattened()).sum()
    }
}

/// For each source, the share of innocent phones that look guiltier, the guiltiest source first.
pub struct Ranks(Vec<f64>);

impl Ranks {
    /// A ratio is that many times rarer among innocent phones than among sources, so the sources'
    /// ratios are enough.
    pub fn of(mut odds: Vec<f64>) -> Self {
        odds.sort_by(|one, other| other.total_cmp(one));
        let (trials, mut above) = (odds.len() as f64, 0.0);
        let share = |odds: f64| {
            let weight = 1.0 / (odds * trials).max(1e-12);
            above += weight;
            f64::min(above - weight / 2.0, 1.0)
        };
        Self(odds.into_iter().map(share).collect())
    }

    /// By comparing them with innocent phones' ratios, which holds even if the enemy's model is wrong.
    pub fn among(odds: &[f64], innocent: &[f64]) -> Self {
        let above = |own| innocent.iter().filter(|other| *other > own).count() as f64;
        let mut shares = Vec::from_iter(odds.iter().map(|own| above(own) / innocent.len() as f64));
        shares.sort_by(f64::total_cmp);
        Self(shares)
    }

    /// How often the source ranks first of twenty suspects.
    pub fn first(&self) -> f64 {
        self.0.iter().map(|above| (1.0 - above).powi(SUSPECTS - 1)).sum::<f64>()
            / self.0.len() as f64
    }

    /// Its median rank among all phones.
    fn median(&self) -> f64 {
        1.0 + PHONES as f64 * self.0[self.0.len() / 2]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_tip_from_a_phone_that_mostly_sleeps_is_hidden_from_a_broken_mailbox() {
        let rank = Ranks::of(Setting::of(Share::ALL, 1667.0).odds(3, 2000, 1)).median();
        assert!(rank >= 100.0, "sleep gave the source away: it ranks {rank}");
    }

    /// No gateway can do more than an entry that lets in nobody else.
    #[test]
    fn so_is_a_short_reply_even_if_its_phone_is_alone_in_every_batch() {
        let alone = Setting { alone: 1.0, ..Setting::of(Share::ALL, 1667.0) };
        let rank = alone.reader(3, 1, 2000, 1).median();
        assert!(rank >= 100_000.0, "its reads gave the source away: it ranks {rank}");
    }
}
