//! `lanternwire desk`, on a coalition whose mailbox never answers.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::time::Duration;

use lanternwire_crypto::Rng;
use lanternwire_founding::{Coalition, Spec};
use lanternwire_node::files;
use lanternwire_protocol::Params;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rand::SeedableRng;

fn desk(folder: &Path, line: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_lanternwire"));
    command.current_dir(folder).env("LANTERNWIRE_PASSPHRASE", "lantern wire harbour héron");
    command.args(["desk", "--timeout", "0"]).args(line.split(' '));
    command
}

/// Writes the genesis and the newsroom's key. Returns its mailbox's port.
fn found(folder: &Path) -> TcpListener {
    found_coalition(folder).1
}

fn found_coalition(folder: &Path) -> (Coalition, TcpListener) {
    let mut spec = Spec::named(Params::default(), 1, 0, 1);
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    spec.newsrooms[0].replicas.fill(silent.local_addr().unwrap().to_string().parse().unwrap());
    let coalition = Coalition::generate(spec, &mut Rng::seed_from_u64(1)).unwrap();
    files::write_genesis(&folder.join("genesis.bin"), &coalition.network).unwrap();
    files::write_identity(&folder.join("root.key"), &coalition.newsrooms[0].root).unwrap();
    (coalition, silent)
}

#[test]
fn a_server_that_starts_while_a_command_has_the_desk_open_waits_for_it() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, _mailbox) = (folder.path(), found(folder.path()));
    let made = desk(folder, "init --genesis genesis.bin --key root.key").output().unwrap();
    assert!(made.status.success());
    let command = File::open(folder.join("lanternwire-desk/data")).unwrap();
    command.lock().unwrap();
    let mut serve = desk(folder, "serve --unlock --listen 127.0.0.1:0");
    let mut server = serve.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut warnings = BufReader::new(server.stderr.take().unwrap()).lines();
    let warning = warnings.next();
    drop(command);
    let address = BufReader::new(server.stdout.take().unwrap()).lines().next();
    server.kill().unwrap();
    server.wait().unwrap();
    assert!(address.is_some_and(|line| line.unwrap().starts_with("http://")), "{warning:?}");
}

#[test]
fn a_desk_is_made_backed_up_and_restored_and_each_mistake_names_its_cause() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, _mailbox) = (folder.path(), found(folder.path()));
    let utf16 =
        "\u{feff}lantern wire harbour he\u{301}ron\r\n".encode_utf16().flat_map(u16::to_le_bytes);
    std::fs::write(folder.join("notepad.txt"), utf16.collect::<Vec<u8>>()).unwrap();
    std::fs::write(folder.join("short.txt"), "short").unwrap();
    std::fs::write(folder.join("easy.txt"), "passwordpassword").unwrap();

    let init = "init --genesis genesis.bin --key root.key";
    for (line, code, says) in [
        ("list", 1, "holds no desk"),
        (&format!("{init} --passphrase-file short.txt"), 1, "at least 12 characters"),
        (&format!("{init} --passphrase-file easy.txt"), 1, "too easy to guess"),
        (init, 0, "The desk is in"),
        (init, 1, "already holds a desk"),
        ("list --passphrase-file short.txt", 1, "don't open this desk"),
        ("list --passphrase-file notepad.txt", 0, "did not answer"),
        ("list --timeout 1", 1, "may lack some tips"),
        ("list --folder nowhere", 2, "the folders are"),
        ("read 0123", 1, "no thread has that name"),
        ("set --retention-days 0", 1, "1 to 3,650 days"),
        ("set --retention-days 7", 0, "Done"),
        ("backup saved", 0, "Done"),
        ("backup other --json", 0, r#"{"done":true}"#),
        ("backup saved", 1, "already exists"),
        ("rotate --cut-off-backups", 1, "Not done yet."),
        ("restore short.txt --home new", 1, "not a desk's backup"),
        ("restore saved --home new", 0, "The desk is in new"),
        ("status --json --home new", 0, "\"retention_days\":7"),
        ("add-staff bo --their-passphrase-file easy.txt", 1, "too easy to guess"),
        ("add-staff bo --admin --their-passphrase-file notepad.txt", 0, "Done"),
        ("remove-staff bo --name bo", 0, "Done"),
    ] {
        let Output { status, stdout, stderr } = desk(folder, line).output().unwrap();
        let said = String::from_utf8([stdout, stderr].concat()).unwrap();
        assert!(status.code() == Some(code) && said.contains(says), "{line}: {status}: {said}");
    }
}

/// Ends the server, even if its test fails.
struct Served(Child);

impl Drop for Served {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

fn said(folder: &Path, line: &str) -> String {
    let Output { stdout, stderr, .. } = desk(folder, line).output().unwrap();
    String::from_utf8([stdout, stderr].concat()).unwrap()
}

#[test]
fn a_command_reaches_a_server_by_a_long_path_and_gives_up_on_a_stopped_one_for_good() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, _mailbox) = (folder.path(), found(folder.path()));
    let at = |line: &str| format!("{line} --home {}", "я".repeat(60));
    said(folder, &at("init --genesis genesis.bin --key root.key"));
    let mut serve = desk(folder, &at("serve --unlock --listen 127.0.0.1:0"));
    let mut server = Served(serve.stdout(Stdio::piped()).spawn().unwrap());
    BufReader::new(server.0.stdout.take().unwrap()).lines().next();
    assert!(said(folder, &at("link")).starts_with("http://"));

    let pid = Pid::from_raw(server.0.id() as i32);
    kill(pid, Signal::SIGSTOP).unwrap();
    let refusals = std::thread::scope(|scope| {
        let lines = ["set --retention-days 7", "second-factor require"];
        lines.map(|line| scope.spawn(move || said(folder, &at(line)))).map(|it| it.join().unwrap())
    });
    kill(pid, Signal::SIGCONT).unwrap();
    for refusal in refusals {
        assert!(refusal.contains("silent") && refusal.contains("Nothing was done"), "{refusal}");
    }
    for _ in 0..2 {
        assert!(said(folder, &at("status --json")).contains("\"retention_days\":90"));
    }
}

#[test]
fn a_server_gives_its_address_as_json_if_asked() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, _mailbox) = (folder.path(), found(folder.path()));
    said(folder, "init --genesis genesis.bin --key root.key");
    let mut serve = desk(folder, "serve --json --listen 127.0.0.1:0");
    let mut server = Served(serve.stdout(Stdio::piped()).spawn().unwrap());
    let line = BufReader::new(server.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(line.starts_with(r#"{"url":"http://"#), "{line}");
}

#[test]
fn a_backup_whose_file_cannot_be_written_still_tells_of_the_damage_that_it_mended() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, _mailbox) = (folder.path(), found(folder.path()));
    said(folder, "init --genesis genesis.bin --key root.key");
    std::fs::write(folder.join("lanternwire-desk/data/settings"), "damaged").unwrap();
    let warnings = [(); 2].map(|()| said(folder, "backup root.key/saved"));
    assert!(warnings.iter().all(|all| all.contains("root.key/saved")), "{warnings:?}");
    assert_eq!(warnings.map(|all| all.contains("its second copy")), [true, false]);
}

#[test]
fn a_backup_is_written_though_its_warning_cannot_be() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, _mailbox) = (folder.path(), found(folder.path()));
    said(folder, "init --genesis genesis.bin --key root.key");
    let [out, errors] = [(); 2].map(|()| std::io::pipe().unwrap().1);
    assert!(desk(folder, "backup saved").stdout(out).stderr(errors).status().unwrap().success());
    assert!(folder.join("saved").exists());
}

#[test]
fn a_command_names_every_damaged_file() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, _mailbox) = (folder.path(), found(folder.path()));
    said(folder, "init --genesis genesis.bin --key root.key");
    let files = ["threads-00000000", "threads-00000001"];
    for file in files {
        std::fs::write(folder.join("lanternwire-desk/data").join(file), "damaged").unwrap();
    }
    let said = said(folder, "backup saved");
    assert_eq!(files.map(|file| said.matches(file).count()), [1, 1], "{said}");
}

/// Version 0.4.0 made the backup, and took any twelve characters.
#[test]
fn a_passphrase_that_would_now_be_refused_still_unlocks_its_desk() {
    let folder = tempfile::tempdir().unwrap();
    let backup = include_bytes!("../../../../vectors/easy-passphrase.backup");
    std::fs::write(folder.path().join("saved"), backup).unwrap();
    std::fs::write(folder.path().join("easy"), "passwordpassword").unwrap();
    assert!(desk(folder.path(), "restore saved").output().unwrap().status.success());
    let listed = desk(folder.path(), "list harbour, --name bo --passphrase-file easy").output();
    assert!(String::from_utf8(listed.unwrap().stdout).unwrap().contains("The harbour contract"));
}

#[test]
fn a_backup_is_restored_with_a_newer_genesis_and_calls_the_replicas_that_it_lists() {
    use lanternwire_protocol::{Certified, Directory, Epoch, Roster};
    let folder = tempfile::tempdir().unwrap();
    let (folder, (coalition, _mailbox)) = (folder.path(), found_coalition(folder.path()));
    said(folder, "init --genesis genesis.bin --key root.key");
    said(folder, "backup saved");
    let (moved, network) = (TcpListener::bind("127.0.0.1:0").unwrap(), coalition.network);
    let mut directory = Directory { epoch: Epoch(1), ..(*Roster::founding(&network)).clone() };
    for replica in &mut directory.newsrooms[0].replicas {
        replica.address = moved.local_addr().unwrap().to_string().parse().unwrap();
    }
    let signatures = vec![(0, coalition.authorities[0].authority.sign(&directory.digest()))];
    let newer = Certified { signatures, directory }.verify(&network).unwrap();
    files::write_genesis(&folder.join("newer.bin"), &network.with_checkpoint(newer)).unwrap();
    assert!(
        said(folder, "restore saved --home new --genesis newer.bin").contains("The desk is in")
    );

    let mut serve = desk(folder, "serve --unlock --home new --listen 127.0.0.1:0");
    let server = Served(serve.stdout(Stdio::null()).spawn().unwrap());
    let (called, call) = std::sync::mpsc::channel();
    std::thread::spawn(move || called.send(moved.accept().is_ok()));
    assert!(call.recv_timeout(std::time::Duration::from_secs(120)).unwrap());
    drop(server);
    std::fs::write(folder.join("new/genesis.bin"), "damaged").unwrap();
    assert!(said(folder, "list --home new").contains("genesis.bin is damaged"));
}

#[test]
fn no_file_says_when_a_server_that_was_stopped_last_wrote() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, _mailbox) = (folder.path(), found(folder.path()));
    said(folder, "init --genesis genesis.bin --key root.key");
    let changed = |path: &Path| path.metadata().map(|it| (it.ctime(), it.ctime_nsec())).unwrap();
    let (settings, mark) = (folder.join("lanternwire-desk/data/settings"), folder.join("mark"));
    for (days, signal) in [(7, Signal::SIGTERM), (8, Signal::SIGINT)] {
        let mut serve = desk(folder, "serve --unlock --listen 127.0.0.1:0");
        let mut server = Served(serve.stdout(Stdio::piped()).spawn().unwrap());
        BufReader::new(server.0.stdout.take().unwrap()).lines().next();
        said(folder, &format!("set --timeout 0 --retention-days {days}"));
        // Longer than a tick of the clock that dates files.
        std::thread::sleep(Duration::from_millis(100));
        std::fs::write(&mark, days.to_string()).unwrap();
        kill(Pid::from_raw(server.0.id() as i32), signal).unwrap();
        let status = server.0.wait().unwrap();
        assert!(changed(&settings) >= changed(&mark), "the file dates its last write");
        assert!(status.success());
    }
}
