//! `docs/reference/changes.md` on real processes, in coalitions that have no relays to help them.

use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Command;
use std::sync::mpsc;
use std::{fs, thread};

use crate::coalition::{
    Coalition, FOUNDERS, assert_comes_to_have_no_links, found, found_with, has_no_links,
};
use crate::support::{eventually, lanternwire, passes};

const GENESIS: &str = "--genesis genesis.bin";

/// Returns what the last signer was told.
fn sign(it: &Coalition, options: &str) -> String {
    it.step(&format!("amend {GENESIS} --out charter.petition {options}"));
    let [.., told] =
        FOUNDERS.map(|name| it.step(&format!("endorse --keys keys-{name} charter.petition")));
    told
}

#[test]
fn the_last_founder_to_move_finds_the_others_and_its_old_key_signs_nothing() {
    let mut it = found(0);
    for name in FOUNDERS {
        let (authority, witness, public) = (it.address(), it.address(), it.port());
        let at = format!("--authority {authority} --witness {witness} --public-port {public}");
        it.step(&format!("rekey --keys keys-{name} --out new-{name} {at}"));
        it.step(&format!("submit --wait {GENESIS} new-{name}/seat.petition"));
        it.step(&format!("export {GENESIS} --out genesis.bin"));
        let is_unseated = || {
            it.own_status(&format!("{name}/authority"))["state"]
                .to_string()
                .contains("holds no seat")
        };
        eventually("the old authority knows", is_unseated);
        it.stop(&format!("{name}/"));
        it.start(&format!("new-{name}/authority"));
        it.start(&format!("new-{name}/witness"));
        eventually("the new one is seated", || {
            it.own_status(&format!("new-{name}/authority"))["name"] == name
        });
    }
    it.refused("coalition invite --home dev/authority --operator Late --out late", "holds no seat");
    for command in ["withdraw", "retire"] {
        let key = "ab".repeat(32);
        it.refused(
            &format!("coalition {command} {key} --home dev/authority --out late"),
            "holds no seat",
        );
    }
    it.step("invite --home new-dev/authority --operator Late --out late");

    it.stop("new-");
    it.start("ada/witness");
    let export = "coalition export --genesis ada/genesis.bin --out old.bin";
    eventually("an old witness answers", || {
        crate::support::run(it.path(), export).status.success()
    });
    it.refused("coalition export --genesis ada/genesis.bin --out genesis.bin", "already holds");
}

#[test]
fn a_network_that_was_founded_on_version_1_runs_on_version_3() {
    let mut it = found_with(|charter| charter.replace("protocol = 3", "protocol = 1"));
    it.stop("dev/witness");
    let settings = it.path().join("dev/witness/node.toml");
    let limited = format!("max_protocol = 1\n{}", fs::read_to_string(&settings).unwrap());
    fs::write(&settings, limited).unwrap();
    it.start("dev/witness");
    assert!(it.shows("with version 3 of") && !it.shows("WARNING"));
    let at = [(); 3].map(|()| it.address());
    passes(it.path(), &petition_for(&it, &at));
    assert!(!sign(&it, "--protocol 3").contains("SWITCHES ON"));
    it.step(&format!("submit --wait {GENESIS} charter.petition"));
    assert_eq!(it.doctor("dev/witness", "version")["result"], "ok");
    it.refused(&format!("coalition amend {GENESIS} --out next --protocol 4"), "up to version 3");
}

#[test]
fn a_seat_lists_its_gateways_and_then_none() {
    let mut it = found(0);
    let (url, home) = (format!("https://{}/tips", it.address()), "--home ben/authority");
    assert!(it.step(&format!("gateways {url}/ {url} {home} --out first")).contains("\"ben\""));
    it.step(&format!("submit --wait {GENESIS} first"));
    assert_eq!(it.step(&format!("show {GENESIS}")).matches(&format!("gateway {url}\n")).count(), 1);
    it.step(&format!("gateways --none {home} --out second"));
    it.step(&format!("submit --wait {GENESIS} second"));
    assert!(!it.shows(&url));
    it.refused(&format!("coalition submit {GENESIS} first"), "has listed other gateways since");
    let five = String::from_iter((0..5).map(|number| format!("{url}/{number} ")));
    it.refused(&format!("coalition gateways {five}{home} --out third"), "may list 4 URLs");
    it.refused(&format!("coalition gateways {url} --home ben/witness --out third"), "authority's");
    passes(it.path(), &format!("audit {GENESIS}"));
}

#[test]
fn a_network_without_noise_says_so() {
    let it = found(0);
    assert!(!it.shows("noise"));
    assert!(sign(&it, "--set relay_loops=4").contains("TURNS OFF the relays' noise"));
    it.step(&format!("submit --wait {GENESIS} charter.petition"));
    assert!(it.shows("--set relay_loops=256"));
    assert!(passes(it.path(), &format!("audit {GENESIS}")).contains("--set relay_loops=256"));
    assert_eq!(it.doctor("ada/witness", "noise")["result"], "warn");
}

#[test]
fn submit_and_status_name_the_seat_that_new_keys_wait_for() {
    let mut it = found(0);
    it.stop("dev/");
    it.step("rekey --keys keys-ada --out new-ada");
    let submit = format!("coalition submit {GENESIS} new-ada/seat.petition");
    let said = || String::from_utf8(crate::support::run(it.path(), &submit).stderr).unwrap();
    eventually("submit names it", || said().contains("\"dev\" doesn't answer"));
    let problems = || it.own_status("ben/authority")["problems"].to_string();
    eventually("status says so", || problems().contains("the change of keys for ada waits"));
}

#[test]
fn what_was_prepared_before_a_change_of_keys_takes_no_effect_unasked() {
    let mut it = found(0);
    sign(&it, "--days 700");
    it.step("invite --home ada/authority --operator Leaked --out leaked");
    it.step("endorse --home ben/authority leaked");
    let abandoned = it.address();
    it.step(&format!("rekey --keys keys-ada --out planned --authority {abandoned}"));
    assert!(it.step("rekey --keys keys-ada --out new-ada").contains(&abandoned));
    let submit = format!("submit --wait {GENESIS} new-ada/seat.petition");
    it.refused(&format!("coalition {submit}"), "--move");
    assert!(it.step(&format!("{submit} --move")).contains("MOVES"));

    let submit = format!("submit --wait {GENESIS} charter.petition");
    it.refused(&format!("coalition {submit}"), "keys number 0 of \"ada\"");
    it.step(&format!("{submit} --old-keys"));

    it.step("withdraw leaked --out withdrawal");
    it.step(&format!("submit --wait {GENESIS} withdrawal"));
}

/// `copy` is Ada's folder from the founding. Her seat has since moved, to the address that is returned,
/// and a new seed's key has been dealt to its keys number 1.
fn with_an_old_copy() -> (Coalition, String) {
    let mut it = found(0);
    fs::create_dir(it.path().join("copy")).unwrap();
    for file in fs::read_dir(it.path().join("keys-ada")).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), it.path().join("copy").join(file.file_name())).unwrap();
    }
    let moved = it.address();
    it.step(&format!("rekey --keys keys-ada --out first --authority {moved}"));
    it.step(&format!("submit --wait {GENESIS} first/seat.petition"));
    it.stop("ada/");
    sign(&it, "--renew-seed-key");
    for name in FOUNDERS {
        it.step(&format!("endorse --keys keys-{name} charter.petition"));
    }
    it.step(&format!("submit --wait {GENESIS} charter.petition"));
    (it, moved)
}

fn assert_seated_with_its_share(it: &mut Coalition, folder: &str, options: &str) {
    it.step(&format!("submit --wait {GENESIS} {folder}/seat.petition{options}"));
    let home = format!("{folder}/authority");
    it.start(&home);
    eventually("it is seated", || it.own_status(&home)["name"] == "ada");
    let problems = it.own_status(&home)["problems"].to_string();
    assert!(!problems.contains("no share"), "{problems}");
}

#[test]
fn an_old_copy_of_a_seats_keys_rekeys_it_where_it_is_and_with_its_share() {
    let (mut it, moved) = with_an_old_copy();
    it.step("rekey --keys copy --out stale");
    it.refused(&format!("coalition submit {GENESIS} stale/seat.petition"), "coalition export");
    it.step(&format!("export {GENESIS} --out copy/genesis.bin"));
    assert!(it.step("rekey --keys copy --out second").contains(&moved));
    assert_seated_with_its_share(&mut it, "second", "");
}

#[test]
fn a_copy_that_has_missed_two_changes_of_keys_still_signs_stands_in_and_keeps_the_share() {
    let (mut it, _) = with_an_old_copy();
    it.step(&format!("amend {GENESIS} --out early"));
    it.step("rekey --keys keys-ada --out second");
    it.step(&format!("submit --wait {GENESIS} second/seat.petition"));
    it.step(&format!("export {GENESIS} --out copy/genesis.bin"));
    it.refused("coalition endorse --keys copy early", "--old-keys");
    it.step("stand-in --keys copy --number 2 --out stand-in");
    let key = |home| fs::read(it.path().join(home).join("identity.key")).unwrap();
    assert!(key("stand-in") == key("second/authority"));
    it.step(&format!("amend {GENESIS} --out renewal --renew-seed-key"));
    it.step("endorse --keys copy renewal");
    it.step("rekey --keys copy --out third");
    it.refused("coalition endorse --keys copy renewal", "--old-keys");
    assert_seated_with_its_share(&mut it, "third", "");
}

#[test]
fn an_old_copy_that_is_told_of_no_later_keys_keeps_the_share_too() {
    let (mut it, _) = with_an_old_copy();
    it.step("rekey --keys copy --out stale");
    it.step("rekey --keys copy --out second");
    assert_seated_with_its_share(&mut it, "second", " --move");
}

#[test]
fn a_petition_that_is_handed_in_late_brings_back_no_replaced_key_or_address() {
    let mut it = found(0);
    let [first, second, third, other] = [(); 4].map(|()| it.address());
    let petition = |name: &str, last: &str, options: &str| {
        let at = format!("--replica {first} --replica {second} --replica {last}");
        it.step(&format!("newsroom {GENESIS} --name {name} {at} --out {options}"));
        let folder = it.path().join(options.split(' ').next().unwrap());
        fs::copy(folder.join("newsroom.petition"), it.path().join(name)).unwrap();
        for seat in ["ada", "ben", "cleo"] {
            it.step(&format!("endorse --home {seat}/authority {name}"));
        }
        format!("coalition submit --wait {GENESIS} {name}")
    };
    let mistyped = petition("Psot", &third, "old");
    passes(it.path(), &petition("Post", &third, "old"));
    it.refused(&mistyped, "a later change has replaced it");
    let late = petition("Gazette", &third, "old");
    passes(it.path(), &petition("Post", &other, "old"));
    it.refused(&late, "a later change has replaced it");
    // The same, made afresh, has a new key.
    passes(it.path(), &petition("Mercury", &third, "old"));
    let [mistyped, corrected] = ["Cuorier", "Courier"].map(|name| petition(name, &third, "old"));
    passes(it.path(), &corrected);
    it.refused(&mistyped, "a later change has replaced it");
    passes(it.path(), &corrected);
    let late = petition("Herald", &third, "old");
    passes(it.path(), &petition("Courier", &third, "new --replace-root"));
    it.refused(&late, "a later change has replaced it");
}

#[test]
fn a_slip_in_a_name_destroys_no_key_and_a_command_that_failed_can_be_run_again() {
    let it = found(0);
    let root = || fs::read(it.path().join("keys-ada/root.key")).unwrap();
    let before = root();
    it.refused(&format!("coalition export {GENESIS} --out keys-ada/root.key"), "already exists");
    let stand_in = "coalition stand-in --keys keys-ada --number 0 --out";
    it.refused(&format!("{stand_in} keys-ada/root.key"), "in use");
    it.refused("coalition rekey --keys keys-ada --out ben", "in use");
    it.refused(&format!("{stand_in} typo/../ben/witness"), "in use");
    it.refused("coalition rekey --keys keys-ada --out slip/../ben", "in use");
    assert!(root() == before && it.path().join("ben/witness").exists());

    let eve = "--name eve --authority localhost:1 --witness localhost:2 --public-port 3";
    for (command, out) in [
        ("coalition rekey --keys keys-ada".to_owned(), "again"),
        (format!("coalition new-seat {GENESIS} --keys keys-eve {eve}"), "eve"),
    ] {
        let (command, last) =
            (format!("{command} --out {out}"), it.path().join(out).join("seat.petition"));
        fs::create_dir_all(&last).unwrap();
        it.refused(&command, "seat.petition");
        fs::remove_dir(&last).unwrap();
        passes(it.path(), &command);
    }
    let [share, aside] = ["keys-ada/beacon.key", "aside"].map(|name| it.path().join(name));
    fs::rename(&share, &aside).unwrap();
    it.refused(&format!("{stand_in} stand-in"), "beacon.key");
    fs::rename(&aside, &share).unwrap();
    passes(it.path(), &format!("{stand_in} stand-in"));
}

#[test]
fn doctor_looks_at_the_data_folder_and_at_every_port() {
    let mut it = found(0);
    it.stop("dev/");
    let (home, taken) = (it.path().join("dev/witness"), TcpListener::bind("127.0.0.1:0").unwrap());
    let results =
        || ["ports", "sync"].map(|name| it.doctor("dev/witness", name)["result"] == "fail");
    assert_eq!(results(), [false; 2]);
    let settings = fs::read_to_string(home.join("node.toml")).unwrap();
    let metrics = format!("metrics = \"{}\"\n", taken.local_addr().unwrap());
    fs::write(home.join("node.toml"), metrics + &settings).unwrap();
    fs::remove_dir_all(home.join("data")).ok();
    fs::write(home.join("data"), "no folder").unwrap();
    assert_eq!(results(), [true; 2]);
}

#[test]
fn output_that_can_not_be_written_is_a_plain_failure() {
    let mut size = lanternwire(std::path::Path::new("."), "coalition size");
    let output = size.stdout(fs::File::create("/dev/full").unwrap()).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8(output.stderr).unwrap().starts_with("lanternwire: failed printing"));
}

/// A newsroom with a card, whose replicas are ready. Gives their addresses.
fn with_a_mailbox() -> (Coalition, [String; 3]) {
    let mut it = found(0);
    let at = [(); 3].map(|()| it.address());
    passes(it.path(), &petition_for(&it, &at));
    let homes = [1, 2, 3].map(|place| format!("post/mailbox-{place}"));
    homes.iter().for_each(|home| it.start(home));
    fs::write(it.path().join("phrase"), "a long enough passphrase").unwrap();
    let desk = "desk --home desk --name editor --passphrase-file phrase";
    passes(it.path(), &format!("{desk} init {GENESIS} --key post/root.key --work-bits 0"));
    eventually("all are ready", || {
        crate::support::run(it.path(), &format!("{desk} status"));
        homes.iter().all(|home| it.own_status(home)["ready"] == true)
    });
    (it, at)
}

/// Returns the command that submits it.
fn petition_for(it: &Coalition, at: &[String; 3]) -> String {
    let at = at.join(" --replica ");
    it.step(&format!("newsroom {GENESIS} --name Post --out post --replica {at}"));
    for seat in ["ada", "ben"] {
        it.step(&format!("endorse --home {seat}/authority post/newsroom.petition"));
    }
    format!("coalition submit --wait {GENESIS} post/newsroom.petition")
}

#[test]
fn two_dead_replicas_are_replaced_and_their_survivor_is_not_taken_for_lost() {
    let (mut it, old) = with_a_mailbox();
    it.stop("post/mailbox-2");
    it.stop("post/mailbox-3");
    eventually("it is alone", || it.own_status("post/mailbox-1")["caught_up"] == false);
    let mut at = [it.address(), old[1].clone(), old[2].clone()];
    let submit = petition_for(&it, &at);
    it.refused(&format!("{submit} --lost {}", old[0]), "is still running");
    it.refused(&format!("{submit} --lost {}", old[1..].join(" --lost ")), "the only one");
    at.clone_from(&old);
    for place in [1, 2] {
        at[place] = it.address();
        passes(it.path(), &format!("{} --lost {}", petition_for(&it, &at), old[place]));
    }
}

#[test]
fn a_dead_replica_is_taken_for_lost_though_its_successor_was_started_early() {
    let (mut it, mut at) = with_a_mailbox();
    it.stop("post/mailbox-1");
    it.stop("post/mailbox-2");
    let lost = std::mem::replace(&mut at[0], it.address());
    let submit = petition_for(&it, &at);
    fs::remove_dir_all(it.path().join("post/mailbox-1/data")).unwrap();
    it.start("post/mailbox-1");
    let status = || it.own_status("post/mailbox-1").to_string();
    eventually("it waits for a call", || status().contains("no server has called it"));
    assert_comes_to_have_no_links(&it, "post/mailbox-1");
    passes(it.path(), &format!("{submit} --lost {lost}"));
}

#[test]
fn a_lost_replica_that_boots_again_takes_no_link_from_its_successor() {
    let (mut it, mut at) = with_a_mailbox();
    it.stop("post/mailbox-1");
    let [folder, old] = ["post/mailbox-1", "old"].map(|name| it.path().join(name));
    fs::rename(&folder, &old).unwrap();
    fs::create_dir(&folder).unwrap();
    fs::copy(old.join("identity.key"), folder.join("identity.key")).unwrap();
    let lost = std::mem::replace(&mut at[0], it.address());
    passes(it.path(), &format!("{} --lost {lost}", petition_for(&it, &at)));
    it.start("post/mailbox-1");
    eventually("the new one is ready", || it.own_status("post/mailbox-1")["ready"] == true);

    it.start("old");
    eventually("the old knows", || it.own_status("old").to_string().contains("its key has moved"));
    assert_comes_to_have_no_links(&it, "old");
    eventually("the new is still ready", || it.own_status("post/mailbox-1")["ready"] == true);
}

/// Has a replica listen at a new address, which is returned.
fn start_inside(it: &mut Coalition, home: &str) -> String {
    let (inside, path) = (it.address(), it.path().join(home).join("node.toml"));
    let mut settings: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    settings.insert("listen".into(), inside.as_str().into());
    fs::write(path, settings.to_string()).unwrap();
    it.start(home);
    inside
}

/// Forwards calls to the last address that is sent to it. Each says whether to end the earlier calls.
fn route(router: TcpListener, targets: mpsc::Receiver<(String, bool)>) {
    let pipe = |from: &TcpStream, to: &TcpStream| {
        let [mut from, mut to] = [from, to].map(|one| one.try_clone().unwrap());
        thread::spawn(move || (std::io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
    };
    let ((mut target, _), mut calls) =
        (targets.recv().unwrap_or_default(), Vec::<TcpStream>::new());
    for outer in router.incoming().flatten() {
        if let Ok((next, cuts)) = targets.try_recv() {
            target = next;
            calls.iter().filter(|_| cuts).for_each(|call| _ = call.shutdown(Shutdown::Both));
        }
        if let Ok(inner) = TcpStream::connect(&target) {
            pipe(&outer, &inner);
            pipe(&inner, &outer);
            calls.push(outer);
        }
    }
}

/// The first replica's listed address is a router's. It forwards nothing until `before` has run.
fn behind_a_router(before: fn(&Coalition)) -> (Coalition, mpsc::Sender<(String, bool)>) {
    let (mut it, at) = with_a_mailbox();
    it.stop("post/mailbox-1");
    let (router, (point, targets)) = (TcpListener::bind(&at[0]).unwrap(), mpsc::channel());
    thread::spawn(move || route(router, targets));
    let inside = start_inside(&mut it, "post/mailbox-1");
    before(&it);
    point.send((inside, false)).unwrap();
    eventually("it is ready", || it.own_status("post/mailbox-1")["ready"] == true);
    (it, point)
}

#[test]
fn a_replica_that_nobody_can_call_still_copies_its_peers() {
    let (mut it, _) = with_a_mailbox();
    it.stop("post/mailbox-1");
    start_inside(&mut it, "post/mailbox-1");
    eventually("it has", || it.own_status("post/mailbox-1")["caught_up"] == true);
}

#[test]
fn a_replica_behind_a_router_is_ready_once_it_has_been_called() {
    behind_a_router(|it| assert_comes_to_have_no_links(it, "post/mailbox-1"));
}

/// The first replica runs on, and its address leads to a new server with its key.
fn with_a_rebuilt_replica(cuts: bool) -> Coalition {
    let (mut it, point) = behind_a_router(|_| {});
    let [old, new] = ["post/mailbox-1", "new"].map(|home| it.path().join(home));
    fs::create_dir(&new).unwrap();
    for file in ["identity.key", "genesis.bin", "node.toml"] {
        fs::copy(old.join(file), new.join(file)).unwrap();
    }
    point.send((start_inside(&mut it, "new"), cuts)).unwrap();
    it
}

#[test]
fn a_running_replica_gives_way_once_its_address_leads_to_another_with_its_key() {
    let it = with_a_rebuilt_replica(true);
    eventually("the new is ready", || it.own_status("new")["ready"] == true);
    eventually("the old has no links", || has_no_links(&it, "post/mailbox-1"));
}

#[test]
fn so_it_does_while_its_earlier_callers_stay_on_the_line() {
    let it = with_a_rebuilt_replica(false);
    thread::sleep(std::time::Duration::from_secs(8));
    assert!(has_no_links(&it, "post/mailbox-1"), "the old server keeps its links");
    eventually("the new is ready", || it.own_status("new")["ready"] == true);
}

#[test]
fn a_witness_that_runs_on_with_a_replaced_key_says_so_and_is_named() {
    let it = found(0);
    it.step("rekey --keys keys-ben --out new-ben");
    it.step(&format!("submit --wait {GENESIS} new-ben/seat.petition"));
    let is_unseated = |it: &Coalition, home: &str| {
        it.own_status(home)["problems"].to_string().contains("holds no seat")
    };
    let named = |it: &Coalition| it.step(&format!("show {GENESIS}")).matches("ANOTHER KEY").count();
    eventually("it says so", || is_unseated(&it, "ben/witness"));
    eventually("it alone is named", || named(&it) == 1);
    assert!(!is_unseated(&it, "ada/witness"));
}

/// The dealings of 0.1.0 have no proof, and later releases take them for damaged.
#[test]
#[should_panic(expected = "this is not a founder's deal")]
fn finish_completes_keys_from_a_ceremony_of_the_first_release() {
    let folder = tempfile::tempdir().unwrap();
    let kept = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/program/first-ceremony/.");
    assert!(Command::new("cp").args(["-r", kept]).arg(folder.path()).status().unwrap().success());
    passes(folder.path(), "coalition finish ceremony --keys keys --out servers");
}

#[test]
fn finish_leaves_an_exported_genesis_in_a_folder_of_keys() {
    let it = found(0);
    it.step("rekey --keys keys-ben --out new-ben");
    it.step(&format!("submit --wait {GENESIS} new-ben/seat.petition"));
    it.step(&format!("export {GENESIS} --out keys-ada/genesis.bin"));
    let held = || fs::read(it.path().join("keys-ada/genesis.bin")).unwrap();
    let exported = held();
    fs::remove_file(it.path().join("keys-ada/beacon.key")).unwrap();
    it.refused("coalition rekey --keys keys-ada --out new-ada", "coalition finish");
    it.step("finish --keys keys-ada --out again ceremony");
    assert!(held() == exported);
    it.step("rekey --keys keys-ada --out new-ada");
}

#[test]
fn a_stolen_replica_moves_only_with_a_new_key() {
    let mut it = found(0);
    let mut at = [(); 3].map(|()| it.address());
    passes(it.path(), &petition_for(&it, &at));
    let stolen = std::mem::replace(&mut at[1], it.address());
    let submit = || format!("{} --stolen {stolen}", petition_for(&it, &at));
    it.refused(&submit(), "mailbox-2");
    it.refused(&submit().replace(&stolen, "mistyped:1"), "no replica is listed at");
    fs::remove_dir_all(it.path().join("post/mailbox-2")).unwrap();
    passes(it.path(), &submit());
}

#[test]
fn no_replica_moves_on_the_word_of_one_that_has_just_died() {
    let (mut it, mut at) = with_a_mailbox();
    at[0] = it.address();
    let submit = petition_for(&it, &at);
    it.stop("post/mailbox-2");
    it.refused(&submit, "doesn't answer");
}

#[test]
fn an_authority_starts_though_the_note_of_its_witness_is_damaged() {
    let mut it = found(0);
    it.stop("dev/authority");
    fs::write(it.path().join("dev/authority/witness.address"), "damaged").unwrap();
    it.start("dev/authority");
    eventually("it is seated", || it.own_status("dev/authority")["name"] == "dev");
}
