//! Running the program from a test.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use serde_json::Value;
use tempfile::TempDir;

pub fn lanternwire(folder: &Path, args: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_lanternwire"));
    command.current_dir(folder).env("TMPDIR", folder).args(args.split(' '));
    command
}

pub fn run(folder: &Path, args: &str) -> Output {
    lanternwire(folder, args).output().unwrap()
}

#[track_caller]
pub fn passes(folder: &Path, args: &str) -> String {
    let output = run(folder, args);
    assert!(output.status.success(), "{args}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

/// Returns all that it printed.
#[track_caller]
pub fn fails(folder: &Path, args: &str) -> String {
    let output = run(folder, args);
    assert_eq!(output.status.code(), Some(1), "{args}: {output:?}");
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

#[track_caller]
pub fn eventually(what: &str, mut is_so: impl FnMut() -> bool) {
    let start = Instant::now();
    while !is_so() {
        assert!(start.elapsed() < Duration::from_secs(120), "never happened: {what}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

/// A demo that has finished its round trip and stays up.
pub fn demo(args: &str) -> (TempDir, Running, Value) {
    let folder = tempfile::tempdir().unwrap();
    let mut demo =
        Running(lanternwire(folder.path(), args).stdout(Stdio::piped()).spawn().unwrap());
    let line = BufReader::new(demo.0.stdout.as_mut().unwrap()).lines().next();
    let summary = serde_json::from_str(&line.expect("the demo comes up").unwrap()).unwrap();
    (folder, demo, summary)
}

/// What the running server of a home has announced.
pub fn announced(home: &Path) -> Value {
    serde_json::from_slice(&std::fs::read(home.join("run.json")).unwrap()).unwrap()
}

/// Ends the server of a home as a crash would.
pub fn crash(home: &Path) {
    let pid = nix::unistd::Pid::from_raw(announced(home)["pid"].as_i64().unwrap() as i32);
    nix::sys::signal::kill(pid, nix::sys::signal::Signal::SIGKILL).unwrap();
}

/// The response's head, and its body.
pub fn get(url: &str, path: &str) -> (String, Vec<u8>) {
    let host = url.trim_start_matches("http://").trim_end_matches('/');
    let mut stream = TcpStream::connect(host).unwrap();
    write!(stream, "GET {path} HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n\r\n").unwrap();
    let mut response = Vec::new();
    stream.read_to_end(&mut response).unwrap();
    let head = response.windows(4).position(|end| end == b"\r\n\r\n").unwrap() + 4;
    let body = response.split_off(head);
    (String::from_utf8(response).unwrap(), body)
}

pub struct Running(pub Child);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}
