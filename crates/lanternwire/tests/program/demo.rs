//! The program as its users run it: the demo, and a volunteer's commands on the demo's network.

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use crate::support::{Running, demo, eventually, fails, lanternwire, passes, run};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;

/// The processes whose command line names this folder.
fn processes_in(folder: &Path) -> usize {
    let lines = fs::read_dir("/proc").unwrap().flatten().map(|one| one.path().join("cmdline"));
    let names_it = |line: &String| line.contains(folder.to_str().unwrap());
    lines.filter_map(|path| fs::read_to_string(path).ok()).filter(names_it).count()
}

#[test]
fn the_demo_carries_a_tip_and_its_reply_and_leaves_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let story = passes(folder.path(), "demo --once");
    assert_eq!(story.matches("  receipt ").count(), 5, "{story}");
    assert!(story.contains("The desk shows") && story.contains("The phone shows"), "{story}");
    assert_eq!(processes_in(folder.path()), 0);
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
}

#[test]
fn the_demo_runs_though_another_program_takes_a_port_that_it_drew() {
    let folder = tempfile::tempdir().unwrap();
    let mut demo = Running(lanternwire(folder.path(), "demo --once --dir .").spawn().unwrap());
    let settings = loop {
        assert!(demo.0.try_wait().unwrap().is_none());
        match lanternwire_node::Home::open(&folder.path().join("authority-0")) {
            Ok(home) => break home.settings,
            Err(_) => std::thread::sleep(Duration::from_micros(200)),
        }
    };
    // On a very busy machine the server may come first, and then this is a plain run.
    let _taken = std::net::TcpListener::bind(settings.listen.unwrap());
    assert!(demo.0.wait().unwrap().success());
}

#[test]
fn the_demo_tells_of_two_cascades_only_once_a_slow_relay_has_its_place() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, mut command) = (folder.path(), lanternwire(folder.path(), "demo --dir ."));
    let mut demo = Running(command.stdout(Stdio::piped()).spawn().unwrap());
    let run_file = folder.join("relay-9/run.json");
    let pid = loop {
        assert!(demo.0.try_wait().unwrap().is_none());
        match serde_json::from_slice::<Value>(&fs::read(&run_file).unwrap_or_default()) {
            Ok(announced) => break Pid::from_raw(announced["pid"].as_i64().unwrap() as i32),
            Err(_) => std::thread::sleep(Duration::from_millis(1)),
        }
    };
    kill(pid, Signal::SIGSTOP).unwrap();
    let has_epoch = || {
        let said = run(folder, "status --json --home witness-0").stdout;
        serde_json::from_slice::<Value>(&said)
            .is_ok_and(|it| it["node"]["epoch"].as_u64() > Some(0))
    };
    let agreed = std::panic::catch_unwind(|| eventually("the first epoch is agreed", has_epoch));
    kill(pid, Signal::SIGCONT).unwrap();
    agreed.unwrap();
    let mut story = BufReader::new(demo.0.stdout.as_mut().unwrap()).lines();
    assert!(story.any(|line| line.unwrap().contains("two cascades")));
    assert!(passes(folder, "status --home relay-9").contains("of 5;"));
}

#[test]
fn ctrl_c_or_a_kill_leaves_nothing_running() {
    for signal in [Signal::SIGINT, Signal::SIGKILL] {
        let (folder, mut demo, _) = demo("demo --json");
        assert!(processes_in(folder.path()) > 20);
        kill(Pid::from_raw(demo.0.id() as i32), signal).unwrap();
        assert_eq!(demo.0.wait().unwrap().success(), signal == Signal::SIGINT);
        eventually("all have gone", || processes_in(folder.path()) == 0);
    }
}

#[test]
fn a_volunteer_checks_drains_and_restarts_a_relay() {
    let (folder, _demo, summary) = demo("demo --json --dir .");
    let folder = folder.path();
    let status = || {
        let output = run(folder, "status --json --home relay-0");
        serde_json::from_slice::<Value>(&output.stdout).unwrap()
    };
    assert_eq!(status()["listing"]["standing"], "good");
    assert!(passes(folder, "status --home relay-0").contains("of 5;"));
    assert!(passes(folder, "doctor --home relay-0").contains("4 of 4 answer"));
    let (run_file, mut announced) =
        (folder.join("relay-0/run.json"), crate::support::announced(&folder.join("relay-0")));
    let own = std::fs::read(&run_file).unwrap();
    announced["release"].take();
    std::fs::write(&run_file, announced.to_string()).unwrap();
    assert!(fails(folder, "doctor --home relay-0").contains("another release than this program"));
    std::fs::write(&run_file, own).unwrap();
    assert!(fails(folder, "run --home relay-0").contains("another Lanternwire process"));

    let key = folder.join("relay-0/identity.key");
    fs::set_permissions(&key, fs::Permissions::from_mode(0o644)).unwrap();
    assert!(fails(folder, "doctor --home relay-0").contains("chmod 600"));

    passes(folder, "drain --home relay-0");
    assert!(fails(folder, "status --home relay-0").contains("not running"));
    assert!(fails(folder, "drain --home relay-0").contains("no server is running"));
    let _relay = Running(lanternwire(folder, "run --home relay-0").spawn().unwrap());
    eventually("it is back", || status()["node"]["driver"]["open_links"].as_u64() >= Some(4));
    let witness: Value =
        serde_json::from_str(&passes(folder, "status --json --home witness-0")).unwrap();
    let closings = witness["node"]["closings"].as_array().unwrap();
    assert!(closings.iter().any(|closing| closing["cause"] == "drain"), "{closings:?}");

    for log in fs::read_dir(folder.join("logs")).unwrap().flatten() {
        let text = fs::read_to_string(log.path()).unwrap();
        assert!(!text.contains(summary["tip"].as_str().unwrap()), "{text}");
    }
}

#[test]
fn an_invitation_enrols_one_relay_whose_backup_restores_it() {
    let (folder, _demo, _) = demo("demo --json --dir .");
    let folder = folder.path();
    let address = format!("127.0.0.1:{}", lanternwire_node::free_ports(1).unwrap()[0]);
    let init = |home: &str| format!("init ticket --address {address} --home {home}");
    passes(folder, "coalition invite --home authority-0 --operator Ada --out ticket");
    assert!(fails(folder, &init("new")).contains("ask more to endorse it"));
    passes(folder, "coalition endorse --home authority-1 ticket");
    assert!(passes(folder, &init("new")).contains("is redeemed"));
    assert!(fails(folder, &init("rival")).contains("another relay"));

    passes(folder, "backup --home new saved.key");
    assert!(fails(folder, "backup --home relay-0 saved.key").contains("already exists"));
    assert!(fails(folder, &init("relay-0 --restore saved.key")).contains("another server"));
    passes(
        folder,
        &format!("init genesis.bin --address {address} --home moved --restore saved.key"),
    );
    let key = |home: &str| fs::read(folder.join(home).join("identity.key")).unwrap();
    assert_eq!(key("moved"), key("new"));

    let standing = || String::from_utf8(run(folder, "status --home moved").stdout).unwrap();
    eventually("it is a member", || standing().contains("standing   good"));
    assert!(fails(folder, &init("second")).contains("used by another relay"));
    assert!(fails(folder, "status --home rival").contains("another relay used its invitation"));
}
