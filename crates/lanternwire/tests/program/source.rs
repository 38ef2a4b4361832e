//! A source's waits, on a small network whose second newsroom never answers.

use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::support::{Running, eventually, lanternwire, passes, run};
use lanternwire_crypto::Rng;
use lanternwire_founding::Spec;
use lanternwire_message::MAX_WORK_BITS;
use lanternwire_node::{LocalCoalition, files};
use lanternwire_protocol::{HOPS, Params};
use lanternwire_source::{Route, Source, new_passphrase};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rand::SeedableRng;

/// Starts the servers, and makes the first newsroom's desk and a phone's folder.
fn network(folder: &Path, passphrase: &str, work_bits: u8) -> Vec<Running> {
    let params = Params { round_ms: 500, slot_rounds: 1, lanes: 1, ..Params::default() };
    let mut spec = Spec::named(params, 1, HOPS, 2);
    spec.newsrooms[0].name = "Post".into();
    let local = LocalCoalition::create(folder, spec, &mut Rng::from_os_rng()).unwrap();
    let names = local.homes.iter().map(|home| home.path.file_name().unwrap().to_string_lossy());
    let servers = Vec::from_iter(names.filter(|name| !name.starts_with("mailbox-1")).map(|name| {
        let mut server = lanternwire(folder, &format!("run --exit-with-stdin --home {name}"));
        Running(server.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap())
    }));
    std::fs::write(folder.join("words"), passphrase).unwrap();
    files::write_identity(&folder.join("root.key"), &local.coalition.newsrooms[0].root).unwrap();
    let desk = "desk --passphrase-file words --name editor";
    let init = format!("{desk} init --genesis genesis.bin --key root.key --work-bits {work_bits}");
    passes(folder, &init);
    eventually("the desk is in touch", || run(folder, &format!("{desk} list")).status.success());
    passes(folder, "source --home phone init --genesis genesis.bin");
    servers
}

fn open(folder: &Path, route: Route) -> Source {
    let genesis = std::fs::read(folder.join("genesis.bin")).unwrap();
    Source::open_with(folder.join("phone").display().to_string(), &genesis, route).unwrap()
}

#[test]
fn reading_one_conversation_waits_for_no_other_and_a_trace_keeps_to_its_time() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, passphrase) = (folder.path(), new_passphrase());
    let servers = network(folder, &passphrase, 0);
    let phone = open(folder, Route::Offline);
    phone.create(passphrase.clone()).unwrap();
    for newsroom in phone.newsrooms().unwrap() {
        phone.send(newsroom.id, "tip".into()).unwrap();
    }
    drop(phone);
    let read = "source --home phone --passphrase-file words --timeout 60 read 1";
    eventually("it is read, though the other can't leave", || run(folder, read).status.success());

    let phone = open(folder, Route::Usual);
    phone.unlock(passphrase).unwrap();
    assert_eq!(phone.threads().unwrap()[1].leaving(), 1);
    eventually("the phone connects", || phone.status().unwrap().ready);
    for server in &servers {
        kill(Pid::from_raw(server.0.id() as i32), Signal::SIGSTOP).unwrap();
    }
    let why = phone.trace_within(1, Duration::from_millis(1)).map(drop).unwrap_err().to_string();
    assert!(why.contains("the time ran out"), "{why}");
}

#[test]
fn a_phone_keeps_to_its_slots_while_a_follow_up_does_the_newsrooms_work() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, passphrase) = (folder.path(), new_passphrase());
    let _servers = network(folder, &passphrase, MAX_WORK_BITS);
    // With no card yet, neither sending nor restoring does any work.
    let phone = open(folder, Route::Offline);
    phone.create(passphrase.clone()).unwrap();
    let first = phone.send(phone.newsrooms().unwrap()[0].id, "tip".into()).unwrap();
    let phrase = phone.restore_phrase(first).unwrap();
    phone.delete(first).unwrap();
    let thread = phone.restore(phrase).unwrap();
    drop(phone);

    let phone = Arc::new(open(folder, Route::Usual));
    phone.unlock(passphrase).unwrap();
    let slots = || phone.status().unwrap().slots;
    eventually("it has the card", || slots() > 0 && phone.newsrooms().unwrap()[0].open);
    let (before, began, writer) = (slots(), Instant::now(), phone.clone());
    let reply = std::thread::spawn(move || writer.reply(thread, "more".into()));
    eventually("four slots go", || slots() >= before + 4);
    // The work takes a random time. If it was soon done, this shows nothing.
    let took = began.elapsed();
    assert!(!reply.is_finished() || took < Duration::from_secs(8), "four slots took {took:?}");
    assert!(!reply.is_finished() || reply.join().unwrap().is_ok());
}
