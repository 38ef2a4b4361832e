//! On its own, because it takes over the process's logging.

use std::convert::Infallible;
use std::io::{Read, Write};
use std::net::TcpStream;

use lanternwire_machine::{Duration, Input, Io, Machine};
use lanternwire_node::{Node, Options, logs};
use lanternwire_store::MemoryDisk;
use tracing::level_filters::LevelFilter;

/// Warns about every request again and again, as a careless role might.
struct Complainer;

impl Machine for Complainer {
    fn handle(&mut self, input: Input, io: &mut Io) {
        if let Input::Request { request, .. } = input {
            (0..1000).for_each(|_| tracing::warn!("a request did not decode"));
            io.finish(request, "no".into());
        }
    }

    fn poll(&mut self, _: &mut Io) -> Duration {
        Duration::from_secs(1)
    }

    fn status(&self) -> serde_json::Value {
        serde_json::json!({})
    }
}

#[test]
fn a_million_warnings_add_under_a_megabyte_of_logs_and_no_address() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let subscriber = logs::subscriber(LevelFilter::TRACE, file.reopen().unwrap());
    tracing::subscriber::set_global_default(subscriber).unwrap();
    let public = Some(([127, 0, 0, 1], 0).into());
    let options = Options { public, round: Duration::from_millis(200), ..Options::default() };
    let node = Node::spawn(options, MemoryDisk::default(), |_| Ok::<_, Infallible>(Complainer));
    let node = node.unwrap();
    let connect = || TcpStream::connect(node.listening.public.unwrap()).unwrap();

    let url = format!("https://{}/v1/{:016}/present", node.listening.public.unwrap(), 0);
    let mut curl = std::process::Command::new("curl");
    curl.args(["-sk", "--noproxy", "*", "-H", "X-Forwarded-For: 127.0.0.1"]).args([&url; 1000]);
    assert!(curl.output().unwrap().status.success());
    for byte in (0..=255).cycle().take(500) {
        let mut stream = connect();
        stream.write_all(&[byte | 0x80; 40]).unwrap();
        stream.read_to_end(&mut Vec::new()).ok();
    }

    // Each is counted just after its connection is closed.
    while node.traffic().unwrap().open_connections > 0 {}
    let traffic = node.traffic().unwrap();
    assert_eq!((traffic.requests, traffic.bad_frames), (1000, 500));
    let log = std::fs::read_to_string(file.path()).unwrap();
    assert!(log.contains("did not decode") && log.contains("handshake failed"), "{log}");
    assert!(log.len() < 1_000_000 && !log.contains("127.0.0.1"), "{} bytes", log.len());
    assert!(!log.contains("frame"), "HTTP's own logs would show what each caller asks for");
}
