//! `doctor`'s checks of the kernel's settings, which `packaging/sysctl.conf` gets right.

use std::fmt::Display;
use std::process::Command;

use anyhow::{Context, Result, ensure};

use super::doctor::{Found, Grade, graded};

const FLUSH: &str = "`sudo ip tcp_metrics flush all`";

fn setting(name: &str) -> Result<String> {
    let path = format!("/proc/sys/net/ipv4/{name}");
    let value = std::fs::read_to_string(&path).with_context(|| format!("can't read {path}"))?;
    Ok(value.trim().to_owned())
}

/// A file with the package's name would hide all of that one, and the last by name has the last word.
fn how_to_set(name: &str, value: impl Display) -> String {
    format!(
        "put `net.ipv4.{name} = {value}` in /etc/sysctl.d/zz-lanternwire.conf, run `sudo sysctl --system`"
    )
}

/// Linux notes the address of each caller whose connection ends in the orderly way, and shows them to
/// any user. A gateway resets its own, but can't speak for a proxy on its machine.
pub fn addresses(has_local_proxy: bool) -> Found {
    const NAME: &str = "tcp_no_metrics_save";
    if !has_local_proxy {
        return Ok((Grade::Ok, "it resets phones' connections, so tcp_metrics notes none".into()));
    }
    ensure!(
        setting(NAME)? == "1",
        "the kernel's tcp_metrics keeps the addresses of the phones that call this machine's proxy, \
         for any user to read; {}, then {FLUSH}",
        how_to_set(NAME, 1)
    );
    let listed = Command::new("ip").args(["tcp_metrics", "show"]).output();
    let listed = listed.context("can't list the kernel's tcp_metrics; install iproute2")?;
    let why = String::from_utf8_lossy(&listed.stderr);
    ensure!(listed.status.success(), "can't list the kernel's tcp_metrics: {}", why.trim());
    let kept = String::from_utf8_lossy(&listed.stdout).lines().count();
    ensure!(
        kept == 0,
        "addresses in the kernel's tcp_metrics: {kept}; run {FLUSH}, and if they come back, \
         upgrade the kernel"
    );
    Ok((Grade::Ok, "the kernel's tcp_metrics keeps no caller's address".into()))
}

pub fn slow_start() -> Found {
    const NAME: &str = "tcp_slow_start_after_idle";
    let is_off = setting(NAME)? == "0";
    let fact = format!(
        "TCP {} after an idle moment",
        if is_off { "keeps its speed" } else { "starts slowly" }
    );
    graded(is_off, fact, &how_to_set(NAME, 0))
}

pub fn congestion() -> Found {
    const NAME: &str = "tcp_congestion_control";
    let control = setting(NAME)?;
    let is_steady = control.starts_with("bbr");
    let does = if is_steady { "keeps its speed" } else { "slows down" };
    let fact = format!("TCP uses {control}, which {does} on a line that loses packets");
    graded(is_steady, fact, &how_to_set(NAME, "bbr"))
}
