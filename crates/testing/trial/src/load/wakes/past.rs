//! What a phone holds that last ran some time ago.
//!
//! A scout runs the real client again and again from before time 0, with no slots, and its directory
//! and keys are kept with their date. A waking phone gets those from before it fell asleep. For a
//! sleep that began before the first, they are aged by hand.

use lanternwire_client::{Config, DIRECTORY_FILE, KEYS_FILE, KEYS_VERSION};
use lanternwire_machine::{Duration, Io, Machine as _, Steady, Wall};
use lanternwire_protocol::Bundle;
use lanternwire_store::snapshot;

use super::flash::Flash;
use super::process::Process;
use crate::{Cast, Plan, Role};

/// Each of the scout's runs lasts this many rounds.
const SCOUTING_ROUNDS: u64 = 3;

/// A ring has keys for this many periods.
const PERIODS: usize = 3;

#[derive(Default)]
pub struct Past {
    /// The oldest first.
    held: Vec<(Wall, Flash)>,
    /// The oldest of those, less its newest keys for one period, and for more.
    aged: Vec<Flash>,
    /// With the end of its run.
    scout: Option<(Process, Steady)>,
}

impl Past {
    pub fn is_known(&self) -> bool {
        !self.held.is_empty()
    }

    pub fn scout(&mut self, number: u32) -> Option<&mut Process> {
        self.scout.as_mut().map(|(scout, _)| scout).filter(|scout| scout.number == number)
    }

    pub fn is_scouting(&self) -> bool {
        self.scout.is_some()
    }

    pub fn send_scout(&mut self, number: u32, cast: &Cast, io: &mut Io) {
        let flash = self.held.last().map(|(_, flash)| flash.clone()).unwrap_or_default();
        let config = Config { has_outbox_file: false, ..Config::new(cast.network().clone()) };
        let mut scout = Process::start(number, config, flash, io);
        scout.phone.set_awake(|_, _| false);
        self.scout = Some((scout, io.now.steady + cast.plan.params.rounds(SCOUTING_ROUNDS)));
    }

    pub fn poll(&mut self, cast: &Cast, io: &mut Io) -> Duration {
        if let Some((scout, _)) = self.scout.take_if(|(_, ends)| *ends <= io.now.steady) {
            let has_card = |desk| scout.phone.card(cast.mailbox(desk)).is_ok();
            let has_all =
                scout.phone.roster().is_some() && (0..cast.plan.count(Role::Desk)).all(has_card);
            let mut flash = scout.stop(io);
            flash.keep_only(&[DIRECTORY_FILE, KEYS_FILE]);
            if has_all && self.held.last().is_none_or(|(_, last)| *last != flash) {
                self.keep(io.now.wall, flash);
            }
        }
        let Some((scout, _)) = &mut self.scout else { return Duration::MAX };
        let wait = scout.run(io, |phone, io| phone.poll(io));
        scout.phone.events();
        wait
    }

    fn keep(&mut self, at: Wall, flash: Flash) {
        if self.held.is_empty() {
            let older = |flash: &Flash| Some(without_newest_keys(flash.clone()));
            let all = std::iter::successors(Some(flash.clone()), older);
            self.aged = all.take(PERIODS + 1).collect();
        }
        self.held.push((at, flash));
    }

    /// The files of a phone that has slept until `now`. `lot`, from 0 to 1, says how far into a key
    /// period it fell asleep.
    pub fn after(&self, asleep: Duration, now: Wall, lot: f64, plan: &Plan) -> Flash {
        let slept = Wall(now.0.saturating_sub(asleep));
        if let Some((_, flash)) = self.held.iter().rfind(|(at, _)| *at <= slept) {
            return flash.clone();
        }
        let Some((first, _)) = self.held.first() else { return Flash::default() };
        let period = plan.params.rounds(plan.params.key_rounds);
        let periods = (first.0 - slept.0).div_duration_f64(period) + lot;
        let mut flash = self.aged[(periods as usize).min(PERIODS)].clone();
        flash.is_forgotten = asleep > plan.longest_sleep_for_a_delta();
        flash
    }
}

fn without_newest_keys(mut flash: Flash) -> Flash {
    let stored = snapshot::load(&mut flash, KEYS_FILE, KEYS_VERSION).ok().flatten();
    let mut bundle: Bundle = stored.expect("a phone with cards has saved them as a bundle");
    let newest = bundle.keys.iter().map(|key| key.body.period).max();
    bundle.keys.retain(|key| Some(key.body.period) < newest);
    snapshot::save(&mut flash, KEYS_FILE, KEYS_VERSION, &bundle).expect("flash has no faults");
    flash
}

#[cfg(test)]
mod tests {
    use lanternwire_machine::Disk as _;

    use super::*;

    #[test]
    fn a_phone_holds_no_directory_from_after_it_fell_asleep_and_none_that_servers_have_forgotten() {
        // A term is 400 s.
        let scenario = include_str!("../../../../../../scenarios/push-fifth.toml");
        let plan = crate::Scenario::parse(scenario).and_then(Plan::new).unwrap();
        let (mut past, at) = (Past::default(), |s: u64| Wall(Duration::from_secs(100_000 + s)));
        for (epoch, seconds) in [(1, 0), (2, 400), (3, 800)] {
            let mut flash = Flash::default();
            flash.write(DIRECTORY_FILE, 0, &[epoch]).unwrap();
            snapshot::save(&mut flash, KEYS_FILE, KEYS_VERSION, &Bundle::default()).unwrap();
            past.keep(at(seconds), flash);
        }
        let held = [50, 150, 550, 6400, 6401].map(|asleep| {
            let mut flash = past.after(Duration::from_secs(asleep), at(900), 0.0, &plan);
            if flash.is_forgotten { 0 } else { flash.read(DIRECTORY_FILE, 0, 1).unwrap()[0] }
        });
        assert_eq!(held, [3, 2, 1, 1, 0]);
    }
}
