//! The command line. Each group of commands is a module with a `clap` type and its `run`.

mod audit;
mod coalition;
mod demo;
mod desk;
mod home;
mod prompt;
mod server;
mod source;
mod typed;
mod verify;

use std::io::Write as _;
use std::process::ExitCode;

use anyhow::Context;
use clap::{CommandFactory, Parser, Subcommand};

#[global_allocator]
static HEAP: lanternwire_forget::Allocator = lanternwire_forget::Allocator::new();

/// An anonymous tip line on an accountable mix network.
#[derive(Parser)]
#[command(name = "lanternwire", version, after_help = AFTER_HELP)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// Exit when standard input closes, so that a parent's death ends this process too
    #[arg(long, global = true, hide = true)]
    exit_with_stdin: bool,
}

const AFTER_HELP: &str = "\
New here? `lanternwire demo` runs a small network on this machine and sends a tip through it.

Exit codes: 0 done, 1 failed or a check did not pass, 2 wrong arguments.
Logs go to standard error. Set LANTERNWIRE_LOG to error, warn, info or debug.";

#[derive(Subcommand)]
enum Command {
    /// Run a small network on this machine, and send a tip through it
    Demo(demo::Args),
    /// Send tips and read replies, as a source
    Source(source::Args),
    /// Read and answer tips, as a journalist
    Desk(desk::Args),
    #[command(flatten)]
    Server(server::Command),
    /// Check a receipt, a verdict or a proof offline, and say what it shows
    Verify(verify::Args),
    /// Found a coalition, and let in relays, newsrooms and new keys
    #[command(subcommand)]
    Coalition(coalition::Command),
    /// Rebuild every document from the public archive, and check every expulsion
    Audit(audit::Args),
    /// Print a completion script for a shell
    Completions { shell: clap_complete::Shell },
}

fn run(command: Command) -> anyhow::Result<()> {
    lanternwire_forget::forbid_core_dumps().context("can't turn off core dumps")?;
    match command {
        Command::Demo(args) => args.run(),
        Command::Source(args) => args.run(),
        Command::Desk(args) => args.run(),
        Command::Server(command) => command.run(),
        Command::Verify(args) => args.run(),
        Command::Coalition(command) => command.run(),
        Command::Audit(args) => args.run(),
        Command::Completions { shell } => print_completions(shell),
    }
}

fn print_completions(shell: clap_complete::Shell) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Cli::command(), "lanternwire", &mut script);
    Ok(std::io::Write::write_all(&mut std::io::stdout(), &script)?)
}

/// `println!` panics on a full disk, and once its reader has gone, as in `lanternwire status | head -1`.
/// The usual cure, letting SIGPIPE kill the process, would also let any closed socket kill a server.
fn exit_if_printing_fails() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| match panic.payload_as_str() {
        Some(text) if text.starts_with("failed printing to stdout: Broken pipe") => {
            std::process::exit(1)
        }
        Some(text) if text.starts_with("failed printing to stdout") => {
            writeln!(std::io::stderr(), "lanternwire: {text}").ok();
            std::process::exit(1)
        }
        _ => report(panic),
    }));
}

/// A static glibc would load the modules that `/etc/nsswitch.conf` names, which belong to the system's
/// own and crash any other. It has these two built in.
#[cfg(all(target_env = "gnu", target_feature = "crt-static"))]
#[allow(unsafe_code, reason = "glibc has no other way to set this")]
fn load_no_name_services() {
    use std::ffi::{c_char, c_int};
    unsafe extern "C" {
        fn __nss_configure_lookup(database: *const c_char, services: *const c_char) -> c_int;
    }
    for (database, services) in [(c"hosts", c"files dns"), (c"passwd", c"files")] {
        // SAFETY: both are strings that live for ever, and no other thread has started.
        unsafe { __nss_configure_lookup(database.as_ptr(), services.as_ptr()) };
    }
}

fn main() -> ExitCode {
    #[cfg(all(target_env = "gnu", target_feature = "crt-static"))]
    load_no_name_services();
    exit_if_printing_fails();
    let Cli { command, exit_with_stdin } = Cli::parse();
    if exit_with_stdin {
        std::thread::spawn(|| {
            std::io::copy(&mut std::io::stdin(), &mut std::io::sink()).ok();
            std::process::exit(1)
        });
    }
    let logs = lanternwire_node::logs::init("info");
    let result = run(command);
    drop(logs);
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            writeln!(std::io::stderr(), "lanternwire: {error:#}").ok();
            ExitCode::FAILURE
        }
    }
}
