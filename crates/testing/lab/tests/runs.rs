//! The lab on real processes, with little load and long rounds, so that a small machine will do.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead as _, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rand::Rng as _;
use serde_json::Value;
use tempfile::TempDir;

const QUIET: &str = r#"
    name = "test"
    seed = 1
    duration_s = 6
    network = { relays = 10, authorities = 1, newsrooms = 1, round_ms = 1000, epoch_rounds = 10 }
    traffic = { phones = 40, rate = 40, tip_share = 0.2, reply_share = 0.5, tip_bytes = [40, 300] }
"#;

/// A lab that is killed if its test fails.
struct Lab(Child);

impl Lab {
    fn start(folder: &Path, out: &str, options: &[&str]) -> Self {
        let mut command = Command::new(std::env::var_os("CARGO_BIN_EXE_lanternwire-lab").unwrap());
        command.arg("run").arg(folder.join("test.toml")).arg("--out").arg(folder.join(out));
        Self(command.args(options).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap())
    }

    fn await_line(&mut self, words: &str) {
        let mut lines = BufReader::new(self.0.stderr.as_mut().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().contains(words)), "the lab never said {words:?}");
    }

    #[track_caller]
    fn ends_with(mut self, code: i32) -> String {
        let said = std::io::read_to_string(self.0.stdout.take().unwrap()).unwrap()
            + &std::io::read_to_string(self.0.stderr.take().unwrap()).unwrap();
        assert_eq!(self.0.wait().unwrap().code(), Some(code), "{said}");
        assert!(!said.contains("\nuntimely "), "{said}");
        said
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

fn folder_with(scenario: &str) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("test.toml"), scenario).unwrap();
    folder
}

fn json(path: impl AsRef<Path>) -> Vec<Value> {
    let text = fs::read_to_string(path).unwrap();
    serde_json::Deserializer::from_str(&text).into_iter().map(Result::unwrap).collect()
}

/// The processes whose command lines name a folder.
fn processes_in(folder: &Path) -> Vec<PathBuf> {
    let names_it = |process: &PathBuf| {
        let line = fs::read_to_string(process.join("cmdline"));
        line.is_ok_and(|line| line.contains(folder.to_str().unwrap()))
    };
    fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.path()).filter(names_it).collect()
}

/// One that is ending loses its command line before its last thread lets go of its locks.
fn may_hold_files(process: &Path) -> bool {
    let count = |name| fs::read_dir(process.join(name)).map_or(0, Iterator::count);
    count("task") > 1 || count("fd") > 0
}

#[test]
fn a_network_behind_lines_pays_their_round_trips_and_comes_back_from_a_kill() {
    let folder = folder_with(&format!(
        r#"{}
        limits = {{ relay_mbit_s = 20, rtt_ms = 60 }}
        fault = [{{ at_s = 2, for_s = 1, kind = "kill", role = "relay", count = 1 }}]"#,
        QUIET.replace("phones = 40,", "phones = 40, real_phones = 2,")
    ));
    Lab::start(folder.path(), "out", &[]).ends_with(0);
    assert_eq!(processes_in(folder.path()).len(), 0);
    let report = json(folder.path().join("out/report.json")).remove(0);
    // Half a round until the batch closes, and then eleven crossings.
    assert!(report["wait_rounds"]["p50"].as_f64() > Some(0.75), "{}", report["wait_rounds"]);
    assert!(report["counts"]["lines: packets carried"].as_u64() > Some(1000));
    assert!(report["tip_slots"]["p50"].as_f64() >= Some(1.0));
}

#[test]
fn lines_reach_across_hosts_for_root_and_are_refused_to_others() {
    let folder = folder_with(&format!(
        r#"{QUIET}
        limits = {{ relay_mbit_s = 20, phone_rtt_ms = 60 }}
        region = [{{ name = "one", servers = 1, phones = 1, rtt_ms = {{ one = 10 }} }}]
        provider = [{{ name = "large", relays = 4 }}]"#
    ));
    let port = rand::rng().random_range(2000..3300).to_string();
    let host = |index: &str| {
        let hosts = ["--hosts", "127.0.0.1,127.0.0.2", "--host-index", index];
        let sites = ["--region-hosts", "one=0-1", "--provider-hosts", "large=1"];
        let options = [&hosts[..], &sites, &["--first-port", &port]].concat();
        Lab::start(folder.path(), &format!("host-{index}"), &options)
    };
    if !nix::unistd::geteuid().is_root() {
        return assert!(host("0").ends_with(2).contains("need root"));
    }
    for lab in ["1", "0"].map(host) {
        lab.ends_with(0);
    }
    assert_eq!(fs::read_dir(folder.path().join("host-1/logs")).unwrap().count(), 4);
    let report = json(folder.path().join("host-0/report.json")).remove(0);
    assert!(report["confirmed_share"].as_f64() > Some(0.5), "{}", report["confirmed_share"]);
}

#[test]
fn phones_that_wake_are_counted_with_their_bytes_and_the_files_say_where_the_time_went() {
    let wakes = "wakes_per_s = 3, wake_s = 12, asleep_s = [60, 60000], new_share = 0.1";
    let scenario = QUIET.replace("relays = 10", "relays = 10, gateways = 2");
    let folder = folder_with(&scenario.replace("rate = 40", &format!("rate = 40, {wakes}")));
    Lab::start(folder.path(), "out", &[]).ends_with(0);
    let out = folder.path().join("out");
    let report = json(out.join("report.json")).remove(0);
    assert!(report["wake_confirmed_share"].as_f64() > Some(0.0), "{report:#}");
    // A packet alone is over 1,500 bytes, and a handshake over 3,000.
    assert!(report["bytes_per_wake"]["p50"].as_u64() > Some(4500), "{report:#}");
    assert!(report["cpu_us_per_packet"]["gateway"].as_f64() > Some(0.0), "{report:#}");
    let relay = &report["time"]["roles"][0];
    assert!(["computing", "disk", "mbit_s"].iter().all(|key| relay[key].as_f64() > Some(0.0)));
    for (file, words) in [("time.md", "| the exit again | "), ("report.html", "<td>the exit again")]
    {
        assert!(fs::read_to_string(out.join(file)).unwrap().contains(words), "{file}");
    }
}

#[test]
fn a_dropper_is_expelled_and_the_files_say_so() {
    // A desk shows a tip when its period ends, and answers only while the load lasts.
    let longer = QUIET.replace("duration_s = 6", "duration_s = 16");
    let folder = folder_with(&format!(
        r#"{longer}
        adversary = [{{ role = "relay", behaviour = "ack_then_drop", count = 1, from_s = 1 }}]
        fault = [{{ at_s = 2, kind = "restart", role = "mailbox", count = 1 }}]"#
    ));
    let own_file = folder.path().join("out/documents/letter.txt");
    fs::create_dir_all(own_file.parent().unwrap()).unwrap();
    fs::write(&own_file, "not the lab's").unwrap();
    Lab::start(folder.path(), "out", &[]).ends_with(0);
    assert!(own_file.exists());
    assert_eq!(processes_in(folder.path()).len(), 0);

    let out = folder.path().join("out");
    let cast = json(out.join("cast.json")).remove(0);
    let mut relays = cast["relays"].as_object().unwrap().iter();
    let (dropper, part) = relays.find(|(_, part)| part["behaviour"] == "ack_then_drop").unwrap();
    assert!(part["harmed"].as_u64() > Some(0));
    let report = json(out.join("report.json")).remove(0);
    let authority = cast["authorities"].as_object().unwrap().keys().next().unwrap();
    let last = json(out.join(format!("documents/{authority}/{}.json", report["epochs"]))).remove(0);
    assert_eq!(last["expelled"], serde_json::json!([dropper]));
    assert!(report["cpu_us_per_packet"]["middle"].as_f64() > Some(0.0));

    let pair = |line: &Value| format!("{} {}", line["id"], line["sha256"]);
    let shown: BTreeSet<_> = json(out.join("shown.jsonl")).iter().map(pair).collect();
    let mut confirmed = json(out.join("sent.jsonl"));
    confirmed.retain(|line| line["confirmed"] == true);
    assert!(confirmed.iter().any(|line| line["kind"] == "reply"));
    assert!(confirmed.iter().all(|line| shown.contains(&pair(line))));
    assert!(fs::read_to_string(out.join("report.html")).unwrap().contains("Every promise held"));
}

#[test]
fn relays_whose_syncs_fail_live_on_and_accept_nothing_meanwhile() {
    let folder = folder_with(&format!(
        r#"{QUIET}
        fault = [{{ at_s = 0, for_s = 4, kind = "sync_fails", role = "relay", count = 10 }}]"#
    ));
    let said = Lab::start(folder.path(), "out", &[]).ends_with(0);
    assert!(!said.contains("processes that ended"), "{said}");
    let report = json(folder.path().join("out/report.json")).remove(0);
    // The first round's packets can get no receipt until the fault has ended.
    assert!(report["wait_rounds"]["max"].as_f64() > Some(3.0), "{said}");
    assert!(report["messages_shown"].as_u64() > Some(0), "{said}");
}

#[test]
fn a_host_that_is_killed_takes_its_nodes_with_it_and_can_rejoin() {
    let folder = folder_with(QUIET);
    // These hosts listen on every address, so they keep below the ports that other tests' labs draw.
    let port = rand::rng().random_range(3400..4900).to_string();
    let host = |index: &str| {
        let hosts = ["--hosts", "127.0.0.1,127.0.0.2,127.0.0.3", "--host-index", index];
        let shares = ["--relay-hosts", "1", "--phone-hosts", "2", "--other-hosts", "0"];
        let options = [&hosts[..], &shares, &["--first-port", &port]].concat();
        Lab::start(folder.path(), &format!("host-{index}"), &options)
    };
    let [mut first, relays, phones] = ["0", "1", "2"].map(host);
    first.await_line("time 0");
    std::thread::sleep(Duration::from_secs(4));
    let of_relays = folder.path().join("host-1");
    let processes = processes_in(&of_relays);
    assert_eq!(processes.len(), 11);
    drop(relays);
    let killed = Instant::now();
    while processes.iter().any(|one| may_hold_files(one)) {
        assert!(killed.elapsed() < Duration::from_secs(30), "its nodes outlived it");
    }
    for lab in [host("1"), phones, first] {
        lab.ends_with(0);
    }
    let report = json(folder.path().join("host-0/report.json")).remove(0);
    assert_eq!(report["counts"]["hosts that rejoined"], 1);
    assert!(report["messages_shown"].as_u64() > Some(0));
}

#[test]
fn a_limit_on_settling_ends_a_run_that_would_wait_for_a_document() {
    let folder = folder_with(&format!(
        r#"{}
        adversary = [{{ role = "relay", behaviour = "ack_then_drop", count = 1, from_s = 1 }}]"#,
        QUIET.replace("epoch_rounds = 10", "epoch_rounds = 1000")
    ));
    let said = Lab::start(folder.path(), "out", &["--settle-s", "8"]).ends_with(1);
    let expected = ["at most 8 s more", "1 cheats unpunished", "--settle-s ended", "not expelled"];
    assert!(expected.iter().all(|words| said.contains(words)), "{said}");
}

#[test]
fn an_interrupted_run_leaves_a_report_that_says_so() {
    let folder = folder_with(&QUIET.replace("duration_s = 6", "duration_s = 600"));
    let mut lab = Lab::start(folder.path(), "out", &[]);
    lab.await_line("confirmed a second");
    kill(Pid::from_raw(lab.0.id() as i32), Signal::SIGINT).unwrap();
    lab.ends_with(2);
    let report = json(folder.path().join("out/report.json")).remove(0);
    assert!(report["broken"][0].as_str().unwrap().contains("interrupted"));
    assert!(report["offered"].as_u64() > Some(0));
    assert_eq!(processes_in(folder.path()).len(), 0);
}

#[test]
fn a_scenario_that_cannot_run_exits_with_2_and_the_cause() {
    let folder = folder_with(&QUIET.replace("relays = 10", "relays = 3"));
    assert!(Lab::start(folder.path(), "out", &[]).ends_with(2).contains("network.relays is 3"));
}
