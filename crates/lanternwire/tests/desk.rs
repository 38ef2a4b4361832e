//! `lanternwire desk`, on a coalition whose mailbox never answers.

use std::net::TcpListener;
use std::path::Path;
use std::process::{Command, Output};

use lanternwire_crypto::Rng;
use lanternwire_founding::{Coalition, Spec};
use lanternwire_node::files;
use lanternwire_protocol::Params;
use rand::SeedableRng;

fn desk(folder: &Path, line: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_lanternwire"));
    command.current_dir(folder).env("LANTERNWIRE_PASSPHRASE", "lantern wire harbour héron");
    command.args(["desk", "--timeout", "0"]).args(line.split(' ')).output().unwrap()
}

#[test]
fn a_desk_is_made_backed_up_and_restored_and_each_mistake_names_its_cause() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, mut spec) = (folder.path(), Spec::named(Params::default(), 1, 0, 1));
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    spec.newsrooms[0].replicas.fill(silent.local_addr().unwrap().to_string().parse().unwrap());
    let coalition = Coalition::generate(spec, &mut Rng::seed_from_u64(1)).unwrap();
    files::write_genesis(&folder.join("genesis.bin"), &coalition.network).unwrap();
    files::write_identity(&folder.join("root.key"), &coalition.newsrooms[0].root).unwrap();
    let utf16 =
        "\u{feff}lantern wire harbour he\u{301}ron\r\n".encode_utf16().flat_map(u16::to_le_bytes);
    std::fs::write(folder.join("notepad.txt"), utf16.collect::<Vec<u8>>()).unwrap();
    std::fs::write(folder.join("short.txt"), "short").unwrap();

    let init = "init --genesis genesis.bin --key root.key";
    for (line, code, says) in [
        ("list", 1, "holds no desk"),
        (&format!("{init} --passphrase-file short.txt"), 1, "at least 12 characters"),
        (init, 0, "The desk is in"),
        (init, 1, "already holds a desk"),
        ("list --passphrase-file short.txt", 1, "don't open this desk"),
        ("list --passphrase-file notepad.txt", 0, "did not answer"),
        ("list --folder nowhere", 2, "the folders are"),
        ("read 0123", 1, "no thread has that name"),
        ("set --retention-days 0", 1, "1 to 3,650 days"),
        ("set --retention-days 7", 0, "Done"),
        ("backup saved", 0, ""),
        ("backup saved", 1, "already exists"),
        ("restore short.txt --home new", 1, "not a desk's backup"),
        ("restore saved --home new", 0, "The desk is in new"),
        ("status --json --home new", 0, "\"retention_days\":7"),
    ] {
        let Output { status, stdout, stderr } = desk(folder, line);
        let said = String::from_utf8([stdout, stderr].concat()).unwrap();
        assert!(status.code() == Some(code) && said.contains(says), "{line}: {status}: {said}");
    }
}
