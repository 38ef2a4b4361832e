//! On its own, because it takes over the process's logging.

use std::convert::Infallible;
use std::io::{Read, Write};
use std::net::TcpStream;

use lanternwire_machine::{Duration, Input, Io, Machine, Rng};
use lanternwire_node::{Node, Options, logs};
use lanternwire_store::MemoryDisk;
use lanternwire_transport::channel::Caller;
use rand::SeedableRng;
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

    let mut rng = Rng::seed_from_u64(1);
    for _ in 0..1000 {
        let mut caller = Caller::new(Options::default().network, "junk".into(), &mut rng);
        let mut stream = connect();
        caller.writer.write(|bytes| stream.write(bytes)).unwrap();
        stream.read_to_end(&mut Vec::new()).unwrap();
    }
    for byte in (0..=255).cycle().take(500) {
        let mut stream = connect();
        stream.write_all(&[byte; 40]).unwrap();
        assert_eq!(stream.read(&mut [0]).unwrap(), 0);
    }

    let traffic = node.traffic().unwrap();
    assert_eq!((traffic.requests, traffic.bad_frames), (1000, 500));
    let log = std::fs::read_to_string(file.path()).unwrap();
    assert!(log.contains("did not decode") && log.contains("bad frame"), "{log}");
    assert!(log.len() < 1_000_000 && !log.contains("127.0.0.1"), "{} bytes", log.len());
}
