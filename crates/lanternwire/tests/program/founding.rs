//! A founding at a meeting, as `docs/guides/coalition.md` gives it.

use std::fs;
use std::path::Path;
use std::process::Stdio;

use serde_json::Value;

use crate::support::{Running, eventually, fails, lanternwire, passes, run};

/// Counts what people type.
struct Founders {
    // The servers stop before their folder goes.
    running: Vec<Running>,
    folder: tempfile::TempDir,
    ports: Vec<u16>,
    commands: usize,
}

impl Founders {
    fn begin(seats: usize) -> Self {
        let (folder, ports) =
            (tempfile::tempdir().unwrap(), lanternwire_node::free_ports(54).unwrap());
        let mut it = Self { running: Vec::new(), folder, ports, commands: 0 };
        let size = format!("--readers 30,000 --relays 10 --newsrooms 2 --seats {seats}");
        let said = it.enter(&format!("coalition begin ceremony --name Test --meet @ {size}"));
        assert!(said.contains("78 phones share a batch") && said.contains("TOO SMALL"), "{said}");
        // Every 64 s, one replica gets 4 MiB of rows and a sixteenth of that in letters, and three get half a MiB of note.
        assert!(said.contains("sends 58 GB a month, if it is open"), "{said}");
        let charter = it.read("ceremony/charter.toml").replace("round_ms = 4000", "round_ms = 500");
        let charter = charter.replace("epoch_rounds = 900", "epoch_rounds = 20");
        fs::write(it.path().join("ceremony/charter.toml"), charter).unwrap();
        it
    }

    fn path(&self) -> &Path {
        self.folder.path()
    }

    fn read(&self, file: &str) -> String {
        fs::read_to_string(self.path().join(file)).unwrap()
    }

    /// `@` stands for a new address, and `#` for a new port.
    fn typed(&mut self, args: &str) -> String {
        self.commands += 1;
        let filled = args.split(' ').map(|word| match word {
            "@" => format!("127.0.0.1:{}", self.ports.pop().unwrap()),
            "#" => self.ports.pop().unwrap().to_string(),
            _ => word.to_owned(),
        });
        Vec::from_iter(filled).join(" ")
    }

    #[track_caller]
    fn enter(&mut self, args: &str) -> String {
        let args = self.typed(args);
        passes(self.path(), &args)
    }

    fn start(&mut self, log: &str, args: &str) {
        let args = self.typed(&format!("{args} --exit-with-stdin"));
        let log = fs::File::create(self.path().join(format!("{log}.log"))).unwrap();
        let mut command = lanternwire(self.path(), &args);
        command.stdin(Stdio::piped()).stdout(log.try_clone().unwrap()).stderr(log);
        self.running.push(Running(command.spawn().unwrap()));
    }

    fn serve(&mut self, home: &str) {
        self.start(home, &format!("run --home {home}"));
    }

    fn join(&mut self, name: &str) {
        let at = "--authority @ --witness @ --public-port #";
        self.enter(&format!(
            "coalition join ceremony --keys keys-{name} --name {name} {at} --out {name}"
        ));
        self.serve(&format!("{name}/witness"));
        self.serve(&format!("{name}/authority"));
    }

    #[track_caller]
    fn await_output(&self, args: &str, words: &str) {
        eventually(words, || {
            String::from_utf8_lossy(&run(self.path(), args).stdout).contains(words)
        });
    }

    #[track_caller]
    fn await_log(&self, log: &str, words: &str) {
        eventually(words, || self.read(&format!("{log}.log")).contains(words));
    }
}

const GENESIS: &str = "--genesis ceremony/genesis.bin";

#[test]
fn nine_seats_two_newsrooms_and_ten_relays_carry_a_tip_after_56_commands() {
    let mut it = Founders::begin(9);
    it.start("meeting", "coalition meet ceremony");
    (0..9).for_each(|seat| it.join(&format!("seat-{seat}")));
    it.await_log("meeting", "Every server has the genesis");

    for name in ["post", "times"] {
        let replicas = "--replica @ --replica @ --replica @";
        it.enter(&format!("coalition newsroom {GENESIS} --name {name} --out {name} {replicas}"));
    }
    let operators = String::from_iter((0..10).map(|n| format!(" --operator volunteer/{}", n / 2)));
    it.enter(&format!("coalition invite --home seat-0/authority --out invited{operators}"));
    let invited = fs::read_dir(it.path().join("invited")).unwrap();
    let invited = Vec::from_iter(
        invited.map(|one| format!("invited/{}", one.unwrap().file_name().display())),
    );
    let petitions = "post/newsroom.petition times/newsroom.petition";
    for seat in 0..3 {
        it.enter(&format!(
            "coalition endorse --home seat-{seat}/authority {petitions} {}",
            invited.join(" ")
        ));
    }
    it.await_output(&format!("coalition show {GENESIS}"), "Epoch 0");
    it.enter(&format!("coalition submit --wait {GENESIS} {petitions}"));
    for (n, file) in invited.iter().enumerate() {
        it.start(
            file,
            &format!("init {file} --address @ --public-port # --home relay-{n} --start"),
        );
    }
    fs::write(it.path().join("phrase"), "a long enough passphrase").unwrap();
    let desk = |name| format!("desk --home {name}-desk --name editor --passphrase-file phrase");
    for name in ["post", "times"] {
        (1..=3).for_each(|replica| it.serve(&format!("{name}/mailbox-{replica}")));
        it.enter(&format!("{} init {GENESIS} --key {name}/root.key --work-bits 0", desk(name)));
        it.enter(&format!("{} status", desk(name)));
    }
    assert_eq!(it.commands, 56);

    it.await_output(&format!("coalition show {GENESIS}"), "Cascades: 2");
    let made: Value =
        serde_json::from_str(&it.enter(&format!("source --json init {GENESIS}"))).unwrap();
    fs::write(it.path().join("source.phrase"), made["passphrase"].as_str().unwrap()).unwrap();
    it.enter("source --timeout 120 --passphrase-file source.phrase send --to times hello");
    it.await_output(&format!("{} list", desk("times")), "hello");
    assert!(it.enter(&format!("audit {GENESIS}")).contains("PASSED"));
}

#[test]
fn a_meeting_outlasts_restarts_admits_no_stranger_and_leaves_each_root_key_offline() {
    let mut it = Founders::begin(3);
    it.join("ada");
    it.await_log("ada/authority", "doesn't answer");
    assert!(fails(it.path(), "status --home ada/authority").contains("not founded yet"));
    assert!(fails(it.path(), "drain --home ada/authority").contains("not founded yet"));
    it.start("meeting", "coalition meet ceremony");
    it.await_log("ada/authority", "1 of 3 authorities");

    let (file, meeting) =
        (it.path().join("ceremony/meeting.toml"), it.read("ceremony/meeting.toml"));
    fs::write(&file, meeting.replace("password = \"", "password = \"guessed")).unwrap();
    it.join("stranger");
    it.await_log("stranger/authority", "no meeting with this password");
    fs::write(&file, meeting).unwrap();

    it.join("ben");
    it.await_log("meeting", "2 of 3: \"ben\"");
    it.running.clear();
    it.start("meeting", "coalition meet ceremony");
    ["ada/authority", "ben/authority", "ben/witness"].into_iter().for_each(|home| it.serve(home));
    it.join("cleo");
    it.await_log("meeting", "is founded");
    it.join("late");
    it.await_log("late/witness", "this seat is left out");
    it.serve("ada/witness");
    it.await_log("meeting", "Every server has the genesis");
    it.running.clear();
    it.start("restarted", "coalition meet ceremony");
    it.await_log("restarted", "Every server has the genesis");

    it.enter("coalition finish ada/authority/ceremony --keys keys-ada");
    let bytes = |file: &str| fs::read(it.path().join(file)).unwrap();
    for home in ["ada/witness", "ben/authority", "cleo/witness", "keys-ada"] {
        assert!(bytes(&format!("{home}/genesis.bin")) == bytes("ceremony/genesis.bin"));
    }
    assert!(bytes("keys-ada/beacon.key") == bytes("ada/authority/beacon.key"));
    assert!(!it.path().join("ada/authority/root.key").exists());
    it.enter("coalition rekey --keys keys-ada --out ada-2");
}
