//! What the `source` and `desk` commands say that they have done, on a small network.

use std::path::Path;
use std::process::Stdio;

use crate::support::{Running, eventually, fails, lanternwire, passes, run};
use lanternwire_crypto::Rng;
use lanternwire_founding::Spec;
use lanternwire_node::{LocalCoalition, files};
use lanternwire_protocol::{HOPS, Params};
use lanternwire_source::{Route, Source, new_passphrase};
use rand::SeedableRng;
use serde_json::Value;

const DESK: &str = "desk --passphrase-file words --name editor --timeout 60";
const SOURCE: &str = "source --home phone --passphrase-file words --timeout 120";

/// A running network with a desk that is not served, and a phone.
struct Town {
    _servers: Vec<Running>,
    folder: tempfile::TempDir,
    replicas: String,
}

impl Town {
    fn new() -> Self {
        let (kept, passphrase) = (tempfile::tempdir().unwrap(), new_passphrase());
        let folder = kept.path();
        let params = Params {
            round_ms: 500,
            slot_rounds: 1,
            lanes: 1,
            epoch_rounds: 40,
            ..Params::default()
        };
        let mut spec = Spec::named(params, 1, HOPS, 1);
        spec.newsrooms[0].name = "Post".into();
        let local = LocalCoalition::create(folder, spec, &mut Rng::from_os_rng()).unwrap();
        std::fs::create_dir(folder.join("post")).unwrap();
        let servers = Vec::from_iter(local.homes.iter().map(|home| {
            let mut name = home.path.file_name().unwrap().to_string_lossy().into_owned();
            if let Some(place) = name.strip_prefix("mailbox-0-") {
                name = format!("post/mailbox-{}", place.parse::<u8>().unwrap() + 1);
                std::fs::rename(&home.path, folder.join(&name)).unwrap();
            }
            let mut server = lanternwire(folder, &format!("run --exit-with-stdin --home {name}"));
            Running(server.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap())
        }));
        std::fs::write(folder.join("words"), &passphrase).unwrap();
        let root = &local.coalition.newsrooms[0].root;
        files::write_identity(&folder.join("post/root.key"), root).unwrap();
        let init = "init --genesis genesis.bin";
        passes(folder, &format!("{DESK} {init} --key post/root.key --work-bits 0"));
        eventually("the desk is in touch", || {
            run(folder, &format!("{DESK} list")).status.success()
        });
        passes(folder, &format!("source --home phone {init}"));
        let replicas = local.coalition.network.genesis().newsrooms[0].replicas.iter();
        let replicas = replicas.map(|one| format!(" --replica {}", one.address)).collect();
        let town = Self { _servers: servers, folder: kept, replicas };
        town.offline().create(passphrase).unwrap();
        town
    }

    fn path(&self) -> &Path {
        self.folder.path()
    }

    fn offline(&self) -> Source {
        let genesis = std::fs::read(self.path().join("genesis.bin")).unwrap();
        let home = self.path().join("phone").display().to_string();
        Source::open_with(home, &genesis, Route::Offline).unwrap()
    }

    /// Queues a message with no network, in the first conversation.
    fn queue(&self, text: &str) {
        let phone = self.offline();
        phone.unlock(std::fs::read_to_string(self.path().join("words")).unwrap()).unwrap();
        if phone.threads().unwrap().is_empty() {
            phone.send(phone.newsrooms().unwrap()[0].id, text.into()).unwrap();
        } else {
            phone.reply(1, text.into()).unwrap();
        }
    }

    /// Sends what is queued, and reads any replies.
    fn read(&self) {
        eventually("it reads", || run(self.path(), &format!("{SOURCE} read 1")).status.success());
    }

    fn desk(&self, line: &str) -> Value {
        serde_json::from_str(&passes(self.path(), &format!("{DESK} --json {line}"))).unwrap()
    }

    /// Delivers a first tip, and returns its thread at the desk.
    fn tip(&self) -> String {
        self.queue("first");
        self.read();
        self.desk("list")["threads"][0]["id"].as_str().unwrap().into()
    }
}

#[test]
fn clear_and_restore_say_what_they_have_left_undone() {
    let town = Town::new();
    let (thread, folder) = (town.tip(), town.path());
    town.desk(&format!("reply {thread} noon"));
    town.read();
    town.queue("leaving");
    let clear = format!("{SOURCE} clear 1");
    let said = passes(folder, &clear);
    assert!(said.contains("Erased 2") && said.contains("Kept 1"), "{said}");
    assert!(fails(folder, &clear).contains("nothing was erased"));

    std::fs::write(folder.join("phrase"), passes(folder, &format!("{SOURCE} phrase 1"))).unwrap();
    let said = fails(folder, &format!("{SOURCE} restore --file phrase"));
    assert!(said.contains("has that conversation already"), "{said}");
}

#[test]
fn a_command_does_not_mark_as_read_a_follow_up_that_it_has_itself_fetched() {
    let town = Town::new();
    let thread = town.tip();
    town.queue("urgent");
    town.read();
    let mark = format!("{DESK} mark --undo unread {thread}");
    assert!(fails(town.path(), &mark).contains("may not have seen"));
    assert_eq!(town.desk("list")["threads"][0]["unread"], 2);
    passes(town.path(), &mark);
    assert_eq!(town.desk("list")["threads"][0]["unread"], 0);
}

#[test]
fn a_desk_that_is_never_served_learns_its_newsrooms_new_name() {
    let town = Town::new();
    for step in [
        &format!("newsroom --genesis genesis.bin --name Times --out post{}", town.replicas),
        "endorse --home authority-0 post/newsroom.petition",
        "submit --wait --genesis genesis.bin post/newsroom.petition",
    ] {
        passes(town.path(), &format!("coalition {step}"));
    }
    eventually("it has the new name", || town.desk("status")["newsroom"] == "Times");
}

#[test]
fn a_failure_exits_1_though_its_error_cannot_be_printed() {
    let folder = tempfile::tempdir().unwrap();
    let full = std::fs::File::create("/dev/full").unwrap();
    let status = lanternwire(folder.path(), "run --home nowhere").stderr(full).status();
    assert_eq!(status.unwrap().code(), Some(1));
}
