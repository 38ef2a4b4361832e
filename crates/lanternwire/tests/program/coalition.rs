//! `docs/guides/coalition.md` and `docs/reference/audit.md`, followed step by step on real processes.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::path::Path;
use std::process::Stdio;

use crate::support::{Running, eventually, fails, lanternwire, passes, run};
use lanternwire_directory::Archive;
use lanternwire_protocol::Epoch;
use lanternwire_store::FileDisk;
use serde_json::Value;

pub const FOUNDERS: [&str; 4] = ["ada", "ben", "cleo", "dev"];

pub struct Coalition {
    // The servers stop before their folder goes.
    servers: Vec<(String, Running)>,
    folder: tempfile::TempDir,
    ports: Vec<u16>,
}

impl Coalition {
    pub fn path(&self) -> &Path {
        self.folder.path()
    }

    pub fn port(&mut self) -> u16 {
        self.ports.pop().unwrap()
    }

    pub fn address(&mut self) -> String {
        format!("127.0.0.1:{}", self.port())
    }

    #[track_caller]
    pub fn step(&self, args: &str) -> String {
        passes(self.path(), &format!("coalition {args}"))
    }

    #[track_caller]
    pub fn refused(&self, args: &str, cause: &str) {
        let said = fails(self.path(), args);
        assert!(said.contains(cause), "{args}: {said}");
    }

    pub fn start(&mut self, home: &str) {
        let log = fs::File::create(self.path().join(home).join("log")).unwrap();
        let mut command = lanternwire(self.path(), &format!("run --exit-with-stdin --home {home}"));
        let server = command.stdin(Stdio::piped()).stderr(log).spawn().unwrap();
        self.servers.push((home.to_owned(), Running(server)));
    }

    pub fn stop(&mut self, prefix: &str) {
        self.servers.retain(|(home, _)| !home.starts_with(prefix));
    }

    fn status_at(&self, authority: &str) -> Value {
        let status = run(self.path(), &format!("status --json --home {authority}/authority"));
        serde_json::from_slice::<Value>(&status.stdout).unwrap_or_default()["node"].clone()
    }

    /// What a server says at its own `/status`, as a monitor reads it.
    pub fn own_status(&self, home: &str) -> Value {
        let ask = || {
            let run = fs::read(self.path().join(home).join("run.json")).ok()?;
            let run: Value = serde_json::from_slice(&run).ok()?;
            let mut line = TcpStream::connect(run["metrics"].as_str()?).ok()?;
            line.write_all(b"GET /status HTTP/1.0\r\nHost: localhost\r\n\r\n").ok()?;
            let answer = std::io::read_to_string(line).ok()?;
            serde_json::from_str(answer.split_once("\r\n\r\n")?.1).ok()
        };
        ask().unwrap_or_default()
    }

    pub fn epoch_at(&self, authority: &str) -> u64 {
        self.status_at(authority)["epoch"].as_u64().unwrap_or(0)
    }

    /// What `doctor` makes of one thing. Others depend on the machine.
    pub fn doctor(&self, home: &str, name: &str) -> Value {
        let said = run(self.path(), &format!("doctor --json --home {home}"));
        let checks: Vec<Value> = serde_json::from_slice(&said.stdout).unwrap();
        checks.into_iter().find(|check| check["name"] == name).unwrap()
    }

    pub fn shows(&self, words: &str) -> bool {
        let shown = run(self.path(), "coalition show --genesis genesis.bin");
        String::from_utf8_lossy(&shown.stdout).contains(words)
    }
}

fn put_off(charter: &str, days: u64) -> String {
    let start = charter.lines().find_map(|line| line.strip_prefix("start_ms = ")).unwrap();
    charter.replace(start, &(start.parse::<u64>().unwrap() + days * 86_400_000).to_string())
}

pub fn found(days_to_start: u64) -> Coalition {
    found_with(|charter| put_off(charter, days_to_start))
}

pub fn found_with(edit: impl Fn(&str) -> String) -> Coalition {
    let (folder, ports) = (tempfile::tempdir().unwrap(), lanternwire_node::free_ports(39).unwrap());
    let mut it = Coalition { servers: Vec::new(), folder, ports };
    it.step("begin ceremony --name Test");
    // Edited as Notepad would save it.
    let charter = it.path().join("ceremony/charter.toml");
    let text = fs::read_to_string(&charter).unwrap().replace("round_ms = 4000", "round_ms = 400");
    let text = text
        .replace("epoch_rounds = 900", "epoch_rounds = 12")
        .replace("slot_rounds = 12", "slot_rounds = 2");
    let text = edit(&text);
    fs::write(&charter, format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();

    for name in FOUNDERS {
        let (authority, witness, public) = (it.address(), it.address(), it.port());
        let at = format!("--authority {authority} --witness {witness} --public-port {public}");
        it.step(&format!("join ceremony --keys keys-{name} --name {name} {at}"));
    }
    it.step("deal ceremony --keys keys-ada");
    it.refused("coalition sign ceremony --keys keys-ada", "\"ben\" has not dealt");
    for step in ["deal", "sign"] {
        for name in FOUNDERS {
            it.step(&format!("{step} ceremony --keys keys-{name}"));
        }
    }
    for name in FOUNDERS {
        it.step(&format!("finish ceremony --keys keys-{name} --out {name}"));
        it.start(&format!("{name}/authority"));
        it.start(&format!("{name}/witness"));
    }
    fs::copy(it.path().join("ada/genesis.bin"), it.path().join("genesis.bin")).unwrap();
    eventually("a witness answers", || it.shows("Epoch 0"));
    it
}

fn invite_relays(it: &mut Coalition) {
    for relay in 0..5 {
        let file = format!("{relay}.invitation");
        it.step(&format!("invite --home ada/authority --operator volunteer-{relay} --out {file}"));
        let (address, public) = (it.address(), it.port());
        let init =
            format!("init {file} --address {address} --public-port {public} --home relay-{relay}");
        it.refused(&init, "signed by 1 of the authorities and needs 2");
        it.step(&format!("endorse --home ben/authority {file}"));
        passes(it.path(), &init);
        it.start(&format!("relay-{relay}"));
    }
    eventually("there is a cascade", || it.shows("Cascades: 1"));
    let again = format!("init 0.invitation --address {} --home thief", it.address());
    it.refused(&again, "used by another relay");
}

/// One invitation is withdrawn in time. A stranger uses another, and is retired.
fn withdraw(it: &mut Coalition) {
    let submit = "submit --wait --genesis genesis.bin";
    for file in ["leaked", "stolen"] {
        it.step(&format!("invite --home ada/authority --operator Trusted --out {file}"));
        it.step(&format!("endorse --home cleo/authority {file}"));
    }
    assert!(it.step("withdraw leaked --out leaked.end").contains("WITHDRAW"));
    it.step(&format!("{submit} leaked.end"));
    let [late, early] = [(); 2].map(|()| it.address());
    it.refused(&format!("init leaked --address {late} --home late"), "has been withdrawn");

    passes(it.path(), &format!("init stolen --address {early} --home stranger"));
    eventually("the stranger is listed", || it.shows("\"Trusted\""));
    let listed = it.step("show --genesis genesis.bin");
    let line = listed.lines().find(|line| line.contains("Trusted")).unwrap();
    let key = line.split_whitespace().next().unwrap();
    it.step("withdraw stolen --out stolen.end");
    it.refused(&format!("coalition {submit} stolen.end"), &format!("the relay {key} has used"));
    let words = it.step(&format!("retire {key} --home ada/authority --out stranger.end"));
    assert!(words.contains("which \"Trusted\" runs") && words.contains("2 more"), "{words}");
    it.step("endorse --home cleo/authority stranger.end");
    it.refused(&format!("coalition {submit} stranger.end"), "needs 3");
    it.step("endorse --home dev-new/authority stranger.end");
    it.step(&format!("{submit} stranger.end"));
    assert!(it.shows("\"Trusted\", retired in epoch"));
}

/// Returns its replicas' options.
fn admit_newsroom(it: &mut Coalition) -> [String; 3] {
    let [a, b, c, d, e] = [(); 5].map(|()| format!("--replica {}", it.address()));
    let at = |all: [&str; 3]| {
        format!("newsroom --genesis genesis.bin --name Post {} --out post", all.join(" "))
    };
    let newsroom = at([&a, &b, &c]);
    // Until it is admitted, it has no mail to strand.
    it.step(&at([&d, &e, &a]));
    it.step(&newsroom);
    let (key, safe) = (it.path().join("post/root.key"), it.path().join("safe.key"));
    fs::rename(&key, &safe).unwrap();
    it.refused(&format!("coalition {newsroom}"), "put it back");
    assert!(!key.exists());
    fs::rename(&safe, &key).unwrap();
    it.step(&newsroom);
    let mut damaged = fs::read(it.path().join("post/newsroom.petition")).unwrap();
    let name = damaged.windows(4).position(|four| four == b"Post").unwrap();
    damaged[name] = b'M';
    fs::write(it.path().join("pasted"), damaged).unwrap();
    it.refused("coalition endorse --home cleo/authority pasted", "pasted is damaged");
    let admit = |it: &Coalition| {
        for name in ["cleo", "dev"] {
            it.step(&format!("endorse --home {name}/authority post/newsroom.petition"));
        }
        it.step("submit --wait --genesis genesis.bin post/newsroom.petition");
    };
    admit(it);
    it.refused(&format!("coalition {}", at([&a, &d, &e])), "Move one at a time");
    // One move is thought better of. The replica that is in neither has settings of its own.
    let settings = |replica| it.path().join(format!("post/mailbox-{replica}/node.toml"));
    let read = || [2, 3].map(|replica| fs::read_to_string(settings(replica)).unwrap());
    fs::write(settings(2), format!("# Edited.\n{}", read()[0])).unwrap();
    let before = read();
    it.step(&at([&a, &b, &e]));
    assert_ne!(read(), before);
    let moved = it.step(&at([&b, &c, &d]));
    assert_eq!(read(), before);
    assert!(moved.contains("mailbox-1 is for") && moved.matches("stays").count() == 2, "{moved}");
    admit(it);
    assert!(it.step(&newsroom).contains("takes a new key"));
    admit(it);
    assert!(it.step(&newsroom.replace("Post", "Pots")).contains("RENAMES"));
    admit(it);
    assert!(it.step(&newsroom).contains("takes a new key"));
    admit(it);
    (1..=3).for_each(|replica| it.start(&format!("post/mailbox-{replica}")));
    [a, b, c]
}

/// All three move, each to an empty disk, while a tip waits that the desk has not fetched.
fn move_the_mailbox(it: &mut Coalition, mut at: [String; 3]) {
    let source = "source --timeout 120 --passphrase-file source.phrase";
    passes(it.path(), &format!("{source} send --to Post stranded"));
    let petition = |it: &Coalition, at: &[String; 3], file: &str| {
        it.step(&format!("newsroom --genesis genesis.bin --name Post {} --out post", at.join(" ")));
        fs::rename(it.path().join("post/newsroom.petition"), it.path().join(file)).unwrap();
        for name in ["ada", "cleo"] {
            it.step(&format!("endorse --home {name}/authority {file}"));
        }
        format!("coalition submit --wait --genesis genesis.bin {file}")
    };
    let new = [(); 3].map(|()| format!("--replica {}", it.address()));
    let old_settings = fs::read(it.path().join("post/mailbox-1/node.toml")).unwrap();
    let stale = petition(it, &[at[0].clone(), new[1].clone(), at[2].clone()], "stale");
    for place in 0..3 {
        let home = format!("post/mailbox-{}", place + 1);
        at[place].clone_from(&new[place]);
        passes(it.path(), &petition(it, &at, "move"));
        if place == 0 {
            it.refused(&stale, "Move one at a time");
            let hasty = petition(it, &[at[0].clone(), new[1].clone(), at[2].clone()], "hasty");
            // The old server still runs, with the same key.
            it.refused(&hasty, "doesn't answer");
            it.stop(&home);
            it.refused(&hasty, "doesn't answer");
            restart_at_the_old_address(it, &home, &old_settings);
            it.refused(&hasty, "doesn't answer");
            it.stop("left");
            let settings = fs::read(it.path().join(&home).join("node.toml")).unwrap();
            start_with_anothers_key(it, &settings, |it| {
                assert_comes_to_have_no_links(it, "mistake")
            });
        }
        it.stop(&home);
        fs::remove_dir_all(it.path().join(&home).join("data")).unwrap();
        it.start(&home);
        eventually("it is ready", || {
            let status = run(it.path(), &format!("status --json --home {home}"));
            serde_json::from_slice(&status.stdout)
                .is_ok_and(|it: Value| it["node"]["ready"] == true)
        });
        eventually("it says so", || {
            passes(it.path(), &format!("status --home {home}")).contains("state      ready")
        });
        let reached = format!("{} is reached", at[place].trim_start_matches("--replica "));
        eventually("doctor tries its new address", || {
            it.doctor(&home, "ports")["detail"].to_string().contains(&reached)
        });
    }
    // With both peers running, only its address keeps this one from being ready.
    // The true one is stopped, or its later writes would make this disk seem put back.
    it.stop("post/mailbox-2");
    start_with_anothers_key(it, &old_settings, |it| {
        eventually("it has copied the mail and the keys", || {
            let status = it.own_status("mistake");
            assert_ne!(status["ready"], true);
            status["caught_up"] == true && status["key_periods"].as_u64() > Some(0)
        });
    });
    it.start("post/mailbox-2");
    let list = "desk --home desk --name editor --passphrase-file desk.phrase list";
    eventually("the desk follows its replicas", || {
        String::from_utf8_lossy(&run(it.path(), list).stdout).contains("stranded")
    });
}

/// The old host reboots, with its data and its settings as they were.
fn restart_at_the_old_address(it: &mut Coalition, home: &str, settings: &[u8]) {
    let mut copy = std::process::Command::new("cp");
    assert!(copy.args(["-a", home, "left"]).current_dir(it.path()).status().unwrap().success());
    fs::write(it.path().join("left/node.toml"), settings).unwrap();
    // Its first run may be the one that hears of the move.
    for _ in 0..2 {
        it.stop("left");
        fs::remove_file(it.path().join("left/run.json")).unwrap();
        it.start("left");
        eventually("it knows", || it.own_status("left").to_string().contains("its key has moved"));
        let epoch = it.epoch_at("ada");
        eventually("it follows", || it.own_status("left")["epoch"].as_u64() > Some(epoch));
    }
}

/// Two servers with one key would take links from each other in turn, so it takes many looks in a row.
pub fn has_no_links(it: &Coalition, home: &str) -> bool {
    (0..25).all(|_| {
        std::thread::sleep(std::time::Duration::from_millis(200));
        let said = run(it.path(), &format!("status --home {home}")).stdout;
        String::from_utf8_lossy(&said).contains("to 0 servers")
    })
}

pub fn assert_comes_to_have_no_links(it: &Coalition, home: &str) {
    eventually("it has no links", || {
        assert_ne!(it.own_status(home)["ready"], true);
        has_no_links(it, home)
    });
}

/// A server is given the wrong replica's key, and its note of where it has been.
fn start_with_anothers_key(it: &mut Coalition, settings: &[u8], check: fn(&Coalition)) {
    let home = it.path().join("mistake");
    fs::create_dir_all(home.join("data")).unwrap();
    fs::write(home.join("node.toml"), settings).unwrap();
    for file in ["identity.key", "genesis.bin", "data/address"] {
        fs::copy(it.path().join("post/mailbox-2").join(file), home.join(file)).unwrap();
    }
    it.start("mistake");
    eventually("it says where its key is listed", || {
        let said = String::from_utf8(run(it.path(), "status --home mistake").stdout).unwrap();
        assert!(!said.contains("state      ready"), "{said}");
        said.contains("its key is listed at")
    });
    check(it);
    assert_eq!(it.doctor("mistake", "ports")["result"], "fail");
    it.stop("mistake");
    fs::remove_dir_all(home).unwrap();
}

/// Dev's machine is lost, and cleo's reboots. With ben down afterwards, an epoch needs the new key's vote.
fn replace_a_key(it: &mut Coalition) {
    it.stop("dev/");
    it.stop("cleo/");
    eventually("the next document is overdue", || {
        let status = it.status_at("ada");
        status["authorities_in_touch"] == 2
            && status["round"].as_u64() > status["next_report_round"].as_u64()
    });
    it.start("cleo/authority");
    it.start("cleo/witness");
    eventually("it sits out", || it.status_at("cleo")["state"].to_string().contains("stand-in"));
    it.refused("coalition stand-in --keys keys-dev --number 1 --out lost", "no keys number 1");
    it.refused("coalition stand-in --keys keys-dev --number 0 --out dev/authority", "is in use");
    it.step("stand-in --keys keys-dev --number 0 --out lost");
    it.start("lost");
    eventually("it stands in", || {
        String::from_utf8_lossy(&run(it.path(), "status --home lost").stdout)
            .contains("standing in")
    });
    it.step("rekey --keys keys-dev --out dev-new");
    it.start("dev-new/authority");
    it.start("dev-new/witness");
    it.step("submit --wait --genesis genesis.bin dev-new/seat.petition");
    it.stop("lost");
    it.stop("ben/");
    let epoch = it.epoch_at("ada");
    eventually("epochs go on", || it.epoch_at("dev-new") >= epoch + 2);
}

fn carry_a_tip(it: &Coalition) {
    fs::write(it.path().join("desk.phrase"), "a long enough passphrase").unwrap();
    let desk = "desk --home desk --name editor --passphrase-file desk.phrase";
    passes(
        it.path(),
        &format!("{desk} init --genesis genesis.bin --key post/root.key --work-bits 0"),
    );
    passes(it.path(), &format!("{desk} status"));
    let made = passes(it.path(), "source --json init --genesis genesis.bin");
    let made: Value = serde_json::from_str(&made).unwrap();
    fs::write(it.path().join("source.phrase"), made["passphrase"].as_str().unwrap()).unwrap();
    passes(it.path(), "source --timeout 120 --passphrase-file source.phrase send --to Post hello");
    eventually("the desk shows it", || {
        passes(it.path(), &format!("{desk} list")).contains("hello")
    });

    let second = desk.replace("--home desk", "--home second");
    let init = format!("{second} init --genesis genesis.bin --key post/root.key");
    assert!(fails(it.path(), &init).contains("already has a desk"));
    passes(it.path(), &format!("{init} --take-over"));
    passes(it.path(), &format!("{second} status"));
    assert!(passes(it.path(), &format!("{desk} status")).contains("Another desk"));
    assert!(passes(it.path(), &format!("{second} list")).contains("hello"));
    assert!(fails(it.path(), &format!("{desk} take-over")).contains("--key"));
    passes(it.path(), &format!("{desk} take-over --key post/root.key"));
    assert!(!passes(it.path(), &format!("{desk} status")).contains("Another desk"));
    assert!(fails(it.path(), &format!("{second} set --hand-over Post")).contains("only reads"));
}

/// The old desk and its replicas stay up, as a thief's would.
fn replace_the_root_key(it: &mut Coalition) {
    let made = passes(it.path(), "source --home reader --json init --genesis genesis.bin");
    let made: Value = serde_json::from_str(&made).unwrap();
    fs::write(it.path().join("reader.phrase"), made["passphrase"].as_str().unwrap()).unwrap();
    let reader = "source --home reader --timeout 120 --passphrase-file reader.phrase";
    passes(it.path(), &format!("{reader} send --to Post earlier"));

    let at = [(); 3].map(|()| format!("--replica {}", it.address())).join(" ");
    let newsroom = format!("newsroom --genesis genesis.bin --replace-root {at} --name");
    it.refused(&format!("coalition {newsroom} Post --out post"), "name a new folder");
    it.refused(&format!("coalition {newsroom} Pots --out anew"), "no newsroom is listed");
    assert!(it.step(&format!("{newsroom} Post --out anew")).contains("REPLACES the root key"));
    let submit = "submit --wait --genesis genesis.bin anew/newsroom.petition";
    for name in ["ada", "cleo", "dev-new"] {
        it.refused(&format!("coalition {submit}"), "and needs 3");
        it.step(&format!("endorse --home {name}/authority anew/newsroom.petition"));
    }
    it.step(submit);
    (1..=3).for_each(|replica| it.start(&format!("anew/mailbox-{replica}")));
    eventually("a source is told that it waits for the new desk", || {
        let read = run(it.path(), &format!("{reader} read"));
        String::from_utf8_lossy(&read.stderr).contains("Post has no current key")
    });
    let desk = "desk --home third --name editor --passphrase-file desk.phrase";
    passes(
        it.path(),
        &format!("{desk} init --genesis genesis.bin --key anew/root.key --work-bits 0"),
    );
    passes(it.path(), &format!("{desk} status"));
    passes(it.path(), "source --timeout 120 --passphrase-file source.phrase reply 1 afterwards");
    eventually("the new desk shows it", || {
        String::from_utf8_lossy(&run(it.path(), &format!("{desk} list")).stdout)
            .contains("afterwards")
    });
    let began = std::time::Instant::now();
    let old = "desk --home desk --name editor --passphrase-file desk.phrase --timeout 120 list";
    it.refused(old, "the newsroom has a new root key");
    assert!(began.elapsed().as_secs() < 60, "it waited for a mailbox that is no longer its own");
}

/// The source hears of it, and still gets a reply that is written afterwards.
fn close_the_newsroom(it: &Coalition) {
    let close = "close Post --genesis genesis.bin --out post.end --root";
    it.refused(&format!("coalition {close} post/root.key"), "not the root key");
    assert!(it.step(&format!("{close} anew/root.key")).contains("which is \"Post\""));
    it.step("submit --wait --genesis genesis.bin post.end");
    assert!(it.shows("\"Post\", closed"));
    let source = "source --timeout 120 --passphrase-file source.phrase";
    let desk = "desk --home third --name editor --passphrase-file desk.phrase";
    eventually("it is not offered", || !passes(it.path(), "source newsrooms").contains("Post"));
    it.refused(&format!("{source} reply 1 unheard"), "has closed");
    assert!(passes(it.path(), &format!("{desk} status")).contains("can fetch replies until"));
    let threads: Value =
        serde_json::from_str(&passes(it.path(), &format!("{desk} --json list afterwards")))
            .unwrap();
    passes(
        it.path(),
        &format!("{desk} reply {} farewell", threads["threads"][0]["id"].as_str().unwrap()),
    );
    eventually("the reply comes", || {
        let read = run(it.path(), &format!("{source} read 1"));
        String::from_utf8_lossy(&read.stdout).contains("farewell")
    });
}

fn audit(it: &Coalition) {
    assert!(passes(it.path(), "audit --genesis genesis.bin --save copy").contains("PASSED"));
    assert!(
        passes(it.path(), "audit --genesis genesis.bin --folder ada/witness").contains("PASSED")
    );
    let offline = "audit --genesis genesis.bin --folder copy";
    passes(it.path(), offline);

    let mut copy = FileDisk::open(it.path().join("copy")).unwrap();
    let placed = |epoch| {
        Archive::load(&mut copy, Epoch(epoch))
            .unwrap()
            .filter(|one| !one.directory().cascades.is_empty())
    };
    let mut document = (1..100).find_map(placed).unwrap();
    let epoch = document.epoch();
    document.certified.directory.cascades[0].swap(0, 1);
    Archive::save(&mut copy, &document).unwrap();
    it.refused(offline, &format!("epoch {epoch} in copy FAILS: it is not what its reports and seed lead to: the cascades differ"));
    let told = fails(it.path(), &format!("{offline} --json"));
    assert!(
        told.contains(&format!("\"epoch\":{},", epoch.0 - 1)),
        "those before it passed: {told}"
    );
    drop(copy);
    it.refused("audit --genesis genesis.bin --save copy", "holds another document for epoch");
    it.refused(offline, "the cascades differ");
    let first = it.path().join("copy").join(Archive::file_name(Epoch(1)));
    fs::write(&first, &fs::read(&first).unwrap()[..100]).unwrap();
    it.refused(offline, "epoch 1 in copy FAILS: its file is damaged");
    fs::remove_file(first).unwrap();
    it.refused(offline, "epoch 1 in copy FAILS: it is missing");
}

#[test]
fn a_coalition_founded_by_the_guide_grows_changes_a_key_carries_a_tip_and_passes_its_audit() {
    let mut it = found(0);
    invite_relays(&mut it);
    let replicas = admit_newsroom(&mut it);
    replace_a_key(&mut it);
    carry_a_tip(&it);
    move_the_mailbox(&mut it, replicas);
    replace_the_root_key(&mut it);
    withdraw(&mut it);
    close_the_newsroom(&it);
    audit(&it);
}

#[test]
fn doctor_blames_no_clock_before_the_start() {
    let clock = found(1).doctor("ada/witness", "clock");
    assert_eq!(clock["result"], "ok", "{clock}");
}

#[test]
fn replicas_that_were_made_for_another_network_get_the_genesis_that_is_named() {
    let mut it = found(1);
    let replicas = [(); 3].map(|()| format!("--replica {}", it.address())).join(" ");
    let newsroom = format!("newsroom --genesis genesis.bin --name Post {replicas} --out post");
    it.step(&newsroom);
    let held = it.path().join("post/mailbox-1/genesis.bin");
    let other = concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors/archives/3/genesis.bin");
    fs::copy(other, &held).unwrap();
    it.step(&newsroom);
    assert!(fs::read(held).unwrap() == fs::read(it.path().join("genesis.bin")).unwrap());
}

#[test]
fn doctor_fails_an_authority_that_could_not_start_for_its_share() {
    let it = found(1);
    assert_eq!(it.doctor("ada/authority", "key")["result"], "ok");
    let share = it.path().join("ada/authority/beacon.key");
    fs::write(&share, b"damaged").unwrap();
    assert_eq!(it.doctor("ada/authority", "key")["result"], "fail");
    fs::remove_file(&share).unwrap();
    assert_eq!(it.doctor("ada/authority", "key")["result"], "fail");
}

#[test]
fn an_invitation_that_is_written_before_the_start_lasts_its_days_from_then() {
    let folder = tempfile::tempdir().unwrap();
    let step = |args: &str| passes(folder.path(), &format!("coalition {args}"));
    step("begin ceremony --name Test");
    let charter = folder.path().join("ceremony/charter.toml");
    fs::write(&charter, put_off(&fs::read_to_string(&charter).unwrap(), 30)).unwrap();
    step(
        "join ceremony --keys keys --name Ada --authority a.example:1 --witness a.example:2 --public-port 3",
    );
    step("deal ceremony --keys keys");
    step("sign ceremony --keys keys");
    step("finish ceremony --keys keys --out ada");
    assert!(step("invite --home ada/authority --operator One --out one").contains("14 days left"));
}

#[test]
fn a_charter_with_a_blank_name_or_a_start_in_other_units_is_refused_at_every_step() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, charter) = (folder.path(), folder.path().join("ceremony/charter.toml"));
    let join = "coalition join ceremony --keys keys --name Ada --authority a.example:1 \
                --witness a.example:2 --public-port 3";
    passes(folder, "coalition begin ceremony --name Test");
    passes(folder, join);
    let good = fs::read_to_string(&charter).unwrap();
    let start = good.lines().find(|line| line.starts_with("start_ms")).unwrap();
    for (right, wrong, said) in [
        ("Test", "", "for its name"),
        ("Test", " \u{200b}", "for its name"),
        ("Test", "Two\\nlines", "for its name"),
        (start, &start[..start.len() - 3], "milliseconds"),
        (start, &format!("{start}000"), "milliseconds"),
    ] {
        fs::write(&charter, good.replace(right, wrong)).unwrap();
        for step in
            [join, "coalition deal ceremony --keys keys", "coalition sign ceremony --keys keys"]
        {
            assert!(fails(folder, step).contains(said), "{wrong:?}: {step}");
        }
    }
}

#[test]
fn an_audit_with_no_genesis_still_prints_its_json() {
    let folder = tempfile::tempdir().unwrap();
    let output = run(folder.path(), "audit --json --genesis missing.bin");
    let said: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((output.status.code(), &said["holds"]), (Some(1), &false.into()));
    assert!(said["error"].as_str().unwrap().contains("missing.bin"), "{said}");
}

/// Before the network's start, no document can come between the two.
#[test]
fn submit_refuses_a_corrected_petition_while_the_first_waits() {
    let mut it = found(30);
    let [a, b, mistyped, right] = [(); 4].map(|()| format!("--replica {}", it.address()));
    let petition = |third: &str| {
        it.step(&format!("newsroom --genesis genesis.bin --name Post {a} {b} {third} --out post"));
        for name in ["ada", "ben"] {
            it.step(&format!("endorse --home {name}/authority post/newsroom.petition"));
        }
        "coalition submit --genesis genesis.bin post/newsroom.petition"
    };
    assert!(passes(it.path(), petition(&mistyped)).contains("with the next document"));
    it.refused(petition(&right), "another change to it is waiting");
}
