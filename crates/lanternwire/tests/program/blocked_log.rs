//! A server whose standard error nobody reads.

use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Stdio;

use crate::support::{Running, eventually, lanternwire, passes, run};

#[test]
fn a_server_whose_log_is_blocked_goes_on_serving() {
    let folder = tempfile::tempdir().unwrap();
    let [authority, witness, public] = lanternwire_node::free_ports(3).unwrap()[..] else {
        panic!()
    };
    let at = format!("127.0.0.1:{authority} --witness 127.0.0.1:{witness} --public-port {public}");
    for step in [
        "begin ceremony --name Test",
        &format!("join ceremony --keys keys --name One --authority {at}"),
        "deal ceremony --keys keys",
        "sign ceremony --keys keys",
        "finish ceremony --keys keys --out one",
    ] {
        passes(folder.path(), &format!("coalition {step}"));
    }
    let (mut log, _unread) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(&[0]).is_ok() {}
    log.set_nonblocking(false).unwrap();
    let mut server = lanternwire(folder.path(), "run --exit-with-stdin --home one/authority");
    let _server = Running(server.stdin(Stdio::piped()).stderr(OwnedFd::from(log)).spawn().unwrap());
    eventually("it answers", || run(folder.path(), "status --home one/authority").status.success());
}
