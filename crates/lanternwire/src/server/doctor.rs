//! `doctor`: each thing that makes an honest server slow or silent, checked from its own machine.

use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Error, Result, ensure};
use lanternwire_node::{Home, Role, Traffic};
use lanternwire_protocol::Site;
use lanternwire_protocol::wire::{Request, Response};

use super::{Process, families, gateway, kernel, ports};
use crate::coalition::{Canvass, Witnesses, has_switched, lack_of_noise};

/// Links and files take up to 4,000. A gateway has the rest for phones, of which it serves up to 60,000.
const LINK_DESCRIPTORS: u64 = 4096;
const PUBLIC_DESCRIPTORS: u64 = 16_384;

pub(super) const TIMEOUT: Duration = Duration::from_secs(5);

const SPARE_GB: f64 = 5.0;

#[derive(serde::Serialize)]
struct Check {
    name: &'static str,
    result: Grade,
    detail: String,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Grade {
    Ok,
    Warn,
    Fail,
}

/// An error is a failed check.
pub(super) type Found = Result<(Grade, String)>;

pub(super) fn graded(good: bool, fact: String, advice: &str) -> Found {
    Ok(if good { (Grade::Ok, fact) } else { (Grade::Warn, format!("{fact}; {advice}")) })
}

pub fn run(home: &Home, json: bool) -> Result<()> {
    let running = Process::find(&home.path)?;
    let asked =
        running.as_ref().map(Process::traffic).transpose().map_err(|why| format!("{why:#}"));
    let traffic = asked.as_ref().ok().and_then(Option::as_ref);
    let mut checks = Vec::new();
    let mut check = |name, found: Found| {
        let (result, detail) = found.unwrap_or_else(|error| (Grade::Fail, format!("{error:#}")));
        if !json {
            let mark = ["ok", "warn", "FAIL"][result as usize];
            println!("{mark:<5} {name:<12} {detail}");
        }
        checks.push(Check { name, result, detail });
    };
    check("key", key(home));
    check("process", process(running.as_ref(), &asked));
    let found = Witnesses::find(&home.network);
    let newest = found.as_ref().ok().map(|found| &found.newest);
    let params = newest.map_or(home.network.known().params, |roster| roster.params);
    check("ports", ports::check(home, newest, running.is_some(), traffic));
    let roster = newest.cloned().unwrap_or(home.network.known());
    if let Some(Err(lack)) = home.settings.address.as_ref().map(|at| families::check(at, &roster)) {
        check("IPv4", Err(lack));
    }
    if let Some(note) = home.settings.note() {
        check("settings", Ok((Grade::Warn, note.into())));
    }
    if home.settings.role == Role::Gateway {
        check("URLs", gateway::check_sites(home, &roster));
    }
    if let Some(found) = gateway::check_tls(home, traffic) {
        check("certificate", found);
    }
    if let Some(traffic) = traffic {
        check("line", line(traffic));
    }
    let is_outdated = found.as_ref().is_err_and(has_switched);
    if let Some(traffic) = traffic.filter(|_| !is_outdated) {
        check("version", version(running.as_ref().and_then(|one| one.release), traffic));
    }
    match found {
        Ok(found) => {
            check("witnesses", witnesses(&found));
            check("clock", clock(home, &found));
            if let Some(lack) = lack_of_noise(&found.newest) {
                check("noise", Ok((Grade::Warn, lack)));
            }
        }
        Err(error) => check(if is_outdated { "version" } else { "witnesses" }, Err(error)),
    }
    check("disk", disk(home));
    check("sync", sync(home));
    check("descriptors", descriptors(home, traffic));
    if let Some(public) = home.settings.public() {
        let proxies = home.options().https.proxies;
        let is_proxied =
            public.ip().is_loopback() || proxies.iter().any(|it| it.addr().is_loopback());
        check(
            "addresses",
            kernel::addresses(is_proxied && !is_private(&gateway::sites(home, &roster))),
        );
    }
    if home.settings.public().is_some() || home.settings.role == Role::Relay {
        check("slow start", kernel::slow_start());
        check("congestion", kernel::congestion());
    }
    if let Some(mbit) = home.settings.max_mbit_per_second.map(u32::from) {
        check("bandwidth", bandwidth(mbit, params.least_line));
    }
    if json {
        println!("{}", serde_json::to_string_pretty(&checks)?);
    }
    let failed = checks.iter().filter(|check| check.result == Grade::Fail).count();
    ensure!(failed == 0, "{failed} of {} checks failed", checks.len());
    Ok(())
}

/// Whether only this machine can call these.
fn is_private(sites: &[Site]) -> bool {
    let mut found =
        sites.iter().flat_map(|site| lanternwire_node::resolve(&site.address)).flatten();
    found.all(|one| one.ip().is_loopback())
}

fn key(home: &Home) -> Found {
    let path = home.path.join(Home::IDENTITY);
    let private = path.metadata()?.permissions().mode() & 0o077 == 0;
    ensure!(private, "other users can read it; run `chmod 600 {}`", path.display());
    if home.settings.role == Role::Authority {
        super::run::authority(home)?;
    }
    Ok((Grade::Ok, format!("{} {}, private to its owner", home.settings.role, home.identity.id())))
}

fn process(running: Option<&Process>, traffic: &Result<Option<Traffic>, String>) -> Found {
    let (Some(Process { pid, .. }), Some(traffic)) =
        (running, traffic.clone().map_err(Error::msg)?)
    else {
        return graded(false, "not running".into(), "start it");
    };
    let well = format!("running, id {pid}; stalled for {} ms in all", traffic.paused_ms);
    Ok(traffic.strain.stalls().map_or((Grade::Ok, well), |stalls| (Grade::Warn, stalls)))
}

fn version(running: Option<u8>, traffic: &Traffic) -> Found {
    ensure!(
        running == Some(lanternwire_machine::RELEASE),
        "the running server is of another release than this program; restart it"
    );
    let well = format!("{}, and no server that it called has another", env!("CARGO_PKG_VERSION"));
    Ok(traffic.other_releases.advice().map_or((Grade::Ok, well), |advice| (Grade::Warn, advice)))
}

fn line(traffic: &Traffic) -> Found {
    let well = format!("no sign that it holds up the {} open links", traffic.open_links);
    Ok(traffic.strain.slow_line().map_or((Grade::Ok, well), |slow| (Grade::Warn, slow)))
}

fn witnesses(found: &Witnesses) -> Found {
    let silent = found.newest.seats.iter().filter(|seat| found.site_of(seat).is_none());
    let silent: Vec<_> = silent.map(|seat| &seat.body.name).collect();
    let all = found.newest.seats.len();
    let fact = format!("{} of {all} answer", all - silent.len());
    ensure!(2 * silent.len() < all, "{fact}; check that this machine's connections can get out");
    graded(silent.is_empty(), fact, &format!("nothing from {silent:?}"))
}

/// Rounds don't depend on the wall clock once witnesses answer, but a start does. A witness read
/// its own at some moment of the call, so only what lies outside that counts as an error.
fn clock(home: &Home, found: &Witnesses) -> Found {
    fn ours() -> i128 {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i128
    }
    let (before, mut canvass) = (ours(), Canvass::new(&home.network, TIMEOUT));
    let answers =
        canvass.ask(&found.voices(), &Request::Time(rand::random()), |_, it| Ok((it, ours())));
    let ahead_ms = |(_, answer): (Site, Result<(Response, i128)>)| {
        let Ok((Response::Time(time), after)) = answer else { return None };
        let status = time.reading.body.status;
        let theirs = i128::from(home.network.start_ms()) + i128::from(status.time_ms);
        // Until the start, a witness's time stands at zero.
        let is_early = status.time_ms == 0 && before <= theirs;
        Some((!is_early).then(|| theirs.max(before).min(after) - theirs))
    };
    let mut errors: Vec<_> = answers.into_iter().filter_map(ahead_ms).collect();
    errors.sort_unstable();
    let error = errors.get(errors.len() / 2).context("no witness told the time; try again")?;
    let Some(error) = error else {
        return Ok((Grade::Ok, "witnesses tell no time until the network starts".into()));
    };
    let close = error.unsigned_abs() < home.network.round().as_millis() / 2;
    let fact = format!("{error:+} ms from the witnesses' median");
    graded(close, fact, "turn on time synchronisation: `timedatectl set-ntp true`")
}

/// The data may have a volume of its own.
fn storage(home: &Home) -> PathBuf {
    Some(home.path.join(Home::DATA)).filter(|data| data.exists()).unwrap_or(home.path.clone())
}

fn disk(home: &Home) -> Found {
    let space = nix::sys::statvfs::statvfs(&storage(home))?;
    let free = space.blocks_available() as f64 * space.fragment_size() as f64 / 1e9;
    let fact = format!("{free:.1} GB free");
    ensure!(free > 0.2, "{fact}; make room, since a server signs nothing that it can't store");
    graded(free >= SPARE_GB, fact, &format!("keep {SPARE_GB} GB free"))
}

fn bandwidth(cap_mbit: u32, least_line: u64) -> Found {
    let least = least_line.div_ceil(125_000);
    let advice = format!("a relay needs {least}; prefer max_gb_per_month");
    graded(u64::from(cap_mbit) >= least, format!("capped at {cap_mbit} Mbit/s"), &advice)
}

/// A batch waits for two syncs at each of five hops, so one must take a small part of a round.
fn sync(home: &Home) -> Found {
    let mut file =
        tempfile::tempfile_in(storage(home)).context("can't write in its data folder")?;
    let mut slowest = Duration::ZERO;
    for _ in 0..5 {
        let start = Instant::now();
        file.write_all(&vec![1; 1 << 20]).and_then(|()| file.sync_data()).context("can't write")?;
        slowest = slowest.max(start.elapsed());
    }
    let fact = format!("the slowest of five 1 MiB writes took {} ms", slowest.as_millis());
    graded(slowest < home.network.round() / 20, fact, "move the home to a faster disk")
}

/// A service's limit is not this shell's, so the running process's is the one that counts.
fn descriptors(home: &Home, traffic: Option<&Traffic>) -> Found {
    let limit = match traffic {
        Some(traffic) => traffic.descriptor_limit,
        None => lanternwire_node::raise_descriptor_limit()?,
    };
    let least = home.settings.public().map_or(LINK_DESCRIPTORS, |_| PUBLIC_DESCRIPTORS);
    let advice = format!("raise the hard limit to {least} or more (LimitNOFILE in systemd)");
    graded(limit >= least, format!("up to {limit} open files"), &advice)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_that_was_not_restarted_after_an_upgrade_fails_the_check_of_its_version() {
        let traffic = Traffic::default();
        assert!(version(Some(lanternwire_machine::RELEASE), &traffic).is_ok());
        assert!(version(None, &traffic).is_err_and(|why| why.to_string().contains("restart it")));
    }

    #[test]
    fn a_cap_below_the_networks_least_line_is_warned_of() {
        let warns = |mbit| bandwidth(mbit, 31_250_000).unwrap().0 == Grade::Warn;
        assert_eq!([100, 249, 250].map(warns), [true, true, false]);
    }
}
