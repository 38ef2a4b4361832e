//! `lanternwire-lab`: runs a scenario on real processes and checks the record against the
//! promises. `docs/development/lab.md` is its manual.
//!
//! Each host's `supervisor` starts that host's nodes and brings about their faults. Every node
//! appends what it sees to a `tape`, and the tapes go to the `hub` on host 0, which writes the
//! `output`. A run on one machine is a run with one host. With `[limits]`, its nodes talk across
//! the `wires`.

mod anonymity;
mod chart;
mod child;
mod heap;
mod hosts;
mod hub;
mod output;
mod page;
mod progress;
mod run;
mod setup;
mod simulate;
mod supervisor;
mod tape;
mod time;
mod timed_disk;
mod uplink;
mod wires;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// Runs a Lanternwire network under load, faults and adversaries, and checks its promises.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Runs a scenario. Exits with 0 if every promise held, 1 if one broke or nothing arrived,
    /// and 2 if it could not run.
    Run(Box<run::Args>),
    /// Runs scenarios in the deterministic simulator. Exits as `run` does.
    Simulate(simulate::Args),
    /// Measures what enemies learn about sources. Exits with 1 if one does better than the threat
    /// model says, or fails where the defence is taken out.
    Anonymity(anonymity::Args),
    /// One node of a run. `run` starts these.
    #[command(hide = true)]
    Node(child::Args),
}

fn main() -> ExitCode {
    let done = match Cli::parse().command {
        Command::Run(args) => args.run(),
        Command::Simulate(args) => args.run(),
        Command::Anonymity(args) => args.run(),
        Command::Node(args) => args.run(),
    };
    done.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}

/// Milliseconds since 1970.
fn now_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
