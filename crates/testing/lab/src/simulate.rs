//! The `simulate` command: scenarios in the deterministic simulator.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context as _, Result};
use lanternwire_sim::{Simulation, draw, run_seeds, threads};
use lanternwire_trial::Scenario;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("what").required(true))]
pub struct Args {
    /// Runs this scenario file, and prints its report
    #[arg(group = "what")]
    scenario: Option<PathBuf>,
    /// Runs the scenario that this seed draws, and prints it and its report
    #[arg(long, group = "what")]
    seed: Option<u64>,
    /// Runs this many drawn scenarios, and prints the seeds that fail
    #[arg(long, value_name = "COUNT", group = "what")]
    seeds: Option<u32>,
    /// The first of those seeds
    #[arg(long, value_name = "SEED", default_value_t = 0, requires = "seeds")]
    from: u32,
    /// How many of them run at once
    #[arg(long, value_name = "N", default_value_t = threads() as u16)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    threads: u16,
}

impl Args {
    pub fn run(self) -> Result<ExitCode> {
        let passed = match (&self.scenario, self.seed, self.seeds) {
            (Some(path), ..) => {
                let scenario = Scenario::parse(&lanternwire_node::files::read_text(path)?);
                one(scenario.with_context(|| format!("can't run {}", path.display()))?)?
            }
            (_, Some(seed), _) => {
                eprintln!("{}", toml::to_string(&draw(seed))?);
                one(draw(seed))?
            }
            (.., count) => self.many(count.unwrap_or_default().into()),
        };
        Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    fn many(&self, count: u64) -> bool {
        let (from, done) = (u64::from(self.from), AtomicU64::new(0));
        let failures = run_seeds(from..from + count, self.threads.into(), |seed| {
            let broken = Simulation::new(draw(seed)).expect("drawn scenarios are valid").finish();
            let done = done.fetch_add(1, Ordering::Relaxed) + 1;
            if done.is_multiple_of(100) {
                eprintln!("{done} of {count}");
            }
            broken.broken
        });
        failures.iter().for_each(|failure| println!("{failure}"));
        println!("{} of {count} seeds passed", count - failures.len() as u64);
        failures.is_empty()
    }
}

fn one(scenario: Scenario) -> Result<bool> {
    let report = Simulation::new(scenario)?.finish();
    println!("{}", serde_json::to_string_pretty(&report)?);
    report.broken.iter().for_each(|broken| eprintln!("broken: {broken}"));
    Ok(report.passed())
}
