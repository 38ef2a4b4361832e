use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Instant;

use lanternwire_crypto::Identity;
use lanternwire_machine::{
    Action, Address, Bytes, Duration, Input, Io, MAX_CREDENTIAL, NodeId, Peer,
};
use lanternwire_node::Options;

use crate::{Probe, address, any_port, options};

pub fn id(seed: u8) -> NodeId {
    Identity::from_seed([seed; 32]).id()
}

pub fn server(seed: u8) -> Options {
    Options { identity: Some(Identity::from_seed([seed; 32])), peers: any_port(), ..options() }
}

impl Probe {
    pub fn admit(&self, seed: u8, at: Option<&Probe>) {
        let address = at.map(|other| address(other.node.listening.peers));
        self.act(Action::Admit(vec![Peer { id: id(seed), address }]));
    }

    pub fn send(&self, seed: u8, bytes: impl Into<Bytes>) {
        self.act(Action::Send { to: id(seed), bytes: bytes.into() });
    }

    pub fn message(&self, seed: u8) -> Bytes {
        match self.next() {
            Input::Peer { from, bytes } if from == id(seed) => bytes,
            Input::Rate { .. } | Input::Gone(_) | Input::Underway { .. } | Input::Piece { .. } => {
                self.message(seed)
            }
            other => panic!("unexpected {other:?}"),
        }
    }
}

pub fn pair(first: Options, second: Options) -> (Probe, Probe) {
    let (one, two) = (Probe::start(first), Probe::start(second));
    one.admit(2, Some(&two));
    two.admit(1, Some(&one));
    (one, two)
}

#[test]
fn messages_keep_their_order_when_both_ends_dial_at_once() {
    let (one, two) = pair(server(1), server(2));
    for n in 0..500 {
        one.send(2, vec![n as u8; n]);
        two.send(1, vec![n as u8; n]);
    }
    for n in 0..500 {
        assert_eq!(two.message(1), vec![n as u8; n]);
        assert_eq!(one.message(2), vec![n as u8; n]);
    }
}

#[test]
#[cfg(target_os = "linux")]
fn both_ends_of_a_link_have_tcp_send_again_within_a_quarter_of_a_round() {
    use nix::libc::{IPPROTO_TCP, getsockopt};
    let longest_wait_ms = |socket| {
        let (mut ms, mut len) = (0_i32, 4);
        // SAFETY: the call writes at most `len` bytes to `ms`, whatever the descriptor is.
        #[allow(unsafe_code, reason = "no safe wrapper exists")]
        let result = unsafe { getsockopt(socket, IPPROTO_TCP, 44, (&raw mut ms).cast(), &mut len) };
        (result == 0).then_some(ms)
    };
    let slow = |seed| Options { round: Duration::from_secs(28), ..server(seed) };
    let (one, two) = pair(slow(1), slow(2));
    one.send(2, "hello");
    two.message(1);
    let open = std::fs::read_dir("/proc/self/fd").unwrap().flatten();
    let numbers = open.filter_map(|one| one.file_name().to_str()?.parse().ok());
    let waits = Vec::from_iter(numbers.filter_map(longest_wait_ms));
    // A kernel before 6.15 tells of none.
    assert!(waits.is_empty() || waits.iter().filter(|ms| **ms == 7000).count() >= 2, "{waits:?}");
}

#[test]
fn a_link_replaces_a_key_that_it_has_used_and_goes_on() {
    /// A key update's five bytes, its record's type and its tag.
    const KEY_UPDATE: usize = 5 + 1 + 16;
    let quick = Options { round: Duration::from_millis(10), ..server(1) };
    let (one, two) = (Probe::start(quick), Probe::start(server(2)));
    let (tap, far) = (TcpListener::bind("127.0.0.1:0").unwrap(), two.node.listening.peers.unwrap());
    one.act(Action::Admit(vec![Peer { id: id(2), address: Some(address(tap.local_addr().ok())) }]));
    two.admit(1, None);
    let (saw, updates) = std::sync::mpsc::channel();
    std::thread::spawn(move || -> std::io::Result<()> {
        let (mut near, mut far) = (tap.accept()?.0, TcpStream::connect(far)?);
        let mut back = (far.try_clone()?, near.try_clone()?);
        std::thread::spawn(move || std::io::copy(&mut back.0, &mut back.1));
        loop {
            let mut record = vec![0; 5];
            near.read_exact(&mut record)?;
            record.resize(5 + usize::from(u16::from_be_bytes([record[3], record[4]])), 0);
            near.read_exact(&mut record[5..])?;
            far.write_all(&record)?;
            if record.len() == 5 + KEY_UPDATE {
                saw.send(()).ok();
            }
        }
    });
    for message in ["under the first key", "under the second"] {
        one.send(2, message);
        assert_eq!(two.message(1), message);
        updates.recv_timeout(crate::PATIENCE).expect("the key is replaced");
    }
}

#[test]
fn a_mate_is_gone_once_its_process_ends_and_not_when_it_only_closes_its_link() {
    let (one, two) = pair(server(1), server(2));
    one.act(Action::Reserve(vec![id(2)]));
    one.send(2, "hello");
    two.message(1);
    two.act(Action::Admit(Vec::new()));
    two.admit(1, Some(&one));
    two.until(|traffic| traffic.open_links == 1);
    assert!(!one.seen.try_iter().any(|input| matches!(input, Input::Gone(_))));
    drop(two);
    while !matches!(one.next(), Input::Gone(peer) if peer == id(2)) {}
}

#[test]
fn the_largest_batch_crosses_a_link_whole() {
    let (one, two) = pair(server(1), server(2));
    let batch: Bytes = (0..options().limits.message).map(|n| (n % 251) as u8).collect();
    one.send(2, batch.clone());
    assert!(two.message(1) == batch);
}

#[test]
fn a_server_with_the_wrong_key_is_sent_nothing() {
    let (one, impostor) = pair(server(1), server(3));
    one.send(2, "secret");
    one.until(|traffic| traffic.bad_frames > 0 && traffic.messages_dropped == 1);
    assert!(impostor.seen.try_recv().is_err());
}

#[test]
fn a_caller_is_heard_only_once_it_is_admitted() {
    let (one, two) = (Probe::start(server(1)), Probe::start(server(2)));
    one.admit(2, Some(&two));
    one.send(2, "early");
    one.until(|traffic| traffic.open_links == 1);
    assert!(two.seen.recv_timeout(Duration::from_millis(300)).is_err());
    two.admit(1, None);
    assert_eq!(two.message(1), "early");

    two.act(Action::Admit(Vec::new()));
    one.until(|traffic| traffic.open_links == 0);
    one.send(2, "late");
    assert!(two.seen.recv_timeout(Duration::from_millis(300)).is_err());
}

#[test]
fn a_dialler_s_credential_comes_once_a_connection_and_first_whether_or_not_it_is_admitted() {
    for is_admitted in [false, true] {
        let (gateway, entry) = (Probe::start(server(1)), Probe::start(server(2)));
        is_admitted.then(|| entry.admit(1, None));
        entry.act(Action::Credential("the entry's".into()));
        gateway.act(Action::Credential(vec![7; MAX_CREDENTIAL].into()));
        gateway.admit(2, Some(&entry));
        gateway.send(2, vec![1; 30_000]);
        let Input::Credential { from, bytes } = entry.next() else { panic!("no credential") };
        assert_eq!((from, &bytes[..]), (id(1), &[7; MAX_CREDENTIAL][..]));
        entry.admit(1, None);
        assert_eq!(entry.message(1), vec![1; 30_000]);
        entry.send(1, "credit");
        assert_eq!(gateway.message(2), "credit");
    }
}

#[test]
fn a_credential_over_its_limit_is_not_passed_on() {
    let (gateway, entry) = (Probe::start(server(1)), Probe::start(server(2)));
    entry.admit(1, None);
    gateway.act(Action::Credential(vec![7; MAX_CREDENTIAL + 1].into()));
    gateway.admit(2, Some(&entry));
    gateway.send(2, "hello");
    assert_eq!(entry.message(1), "hello");
}

#[test]
fn a_peer_without_an_address_is_answered_on_its_own_link() {
    let mailbox = Probe::start(server(2));
    mailbox.admit(1, None);
    let desks = [(); 2].map(|()| Probe::start(Options { peers: None, ..server(1) }));
    for desk in desks.iter().chain(&desks) {
        desk.admit(2, Some(&mailbox));
        desk.send(2, "any news?");
        assert_eq!(mailbox.message(1), "any news?");
        mailbox.send(1, "none");
        assert_eq!(desk.message(2), "none");
    }
}

#[test]
fn a_link_comes_back_after_a_restart_and_finds_its_host_by_name() {
    let port = lanternwire_node::free_ports(1).unwrap()[0];
    let one = Probe::start(Options { round: crate::PATIENCE, ..server(1) });
    let address = Some(Address { host: "localhost".into(), port });
    one.act(Action::Admit(vec![Peer { id: id(2), address }]));
    for life in ["first", "second"] {
        one.until(|traffic| traffic.open_links == 0);
        one.send(2, life);
        let two = Probe::start(Options { peers: Some(([127, 0, 0, 1], port).into()), ..server(2) });
        two.admit(1, None);
        assert_eq!(two.message(1), life);
    }
}

#[test]
fn an_oversize_message_closes_its_link_and_the_next_gets_through() {
    let mut strict = server(2);
    strict.limits.message = 1000;
    let (one, two) = pair(server(1), strict);
    one.send(2, vec![0; 1001]);
    two.until(|traffic| traffic.bad_frames == 1);
    one.until(|traffic| traffic.open_links == 0);
    one.send(2, vec![1; 1000]);
    assert_eq!(two.message(1), vec![1; 1000]);
}

#[test]
fn silent_and_babbling_strangers_keep_no_server_out() {
    let mut small = server(2);
    small.limits.strangers = 8;
    let (one, two) = pair(server(1), small);
    let connect = |_| TcpStream::connect(two.node.listening.peers.unwrap()).unwrap();
    let mut strangers: Vec<_> = (0..50).map(connect).collect();
    strangers[49].write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    two.until(|traffic| traffic.bad_frames == 1);
    one.send(2, "through");
    assert_eq!(two.message(1), "through");
}

#[test]
fn of_strangers_that_arrive_in_one_turn_the_newest_is_kept() {
    let mut small = server(1);
    small.limits.strangers = 8;
    let one = Probe::start(small);
    let resume = one.stall();
    let connect = |_| TcpStream::connect(one.node.listening.peers.unwrap()).unwrap();
    let mut strangers: Vec<_> = (0..16).map(connect).collect();
    strangers[15].write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    drop(resume);
    one.until(|traffic| traffic.bad_frames == 1);
}

#[test]
fn a_stall_is_left_out_of_the_awake_clock_and_input_is_read_before_timers() {
    let (one, two) = pair(server(1), server(2));
    one.send(2, "hello");
    two.message(1);
    let before = two.node.with(|_, io| io.now).unwrap();
    let resume = two.stall();
    one.send(2, "the receipt");
    std::thread::sleep(Duration::from_secs(2));
    drop(resume);
    assert_eq!(two.message(1), "the receipt");

    let after = two.node.with(|_, io| io.now).unwrap();
    let left_out = (after.steady - before.steady) - (after.awake - before.awake);
    assert!(left_out > Duration::from_millis(1900), "{left_out:?}");
    assert_eq!(two.node.with(|echo, _| echo.polls[0]).unwrap(), 2);
}

/// As on a host that is short of CPU, each turn is a pause, and something new has come by its end.
#[test]
fn a_node_that_pauses_in_every_turn_still_runs_its_timers() {
    let (one, two) = pair(server(1), server(2));
    let work = |_: &mut Io| std::thread::sleep(Duration::from_millis(100));
    two.node.with(move |echo, _| echo.then = Box::new(work)).unwrap();
    for _ in 0..12 {
        one.send(2, "more");
        two.message(1);
    }
    let mut polls = two.node.with(|echo, _| echo.polls.clone()).unwrap();
    polls.push(12);
    assert!(polls.windows(2).all(|two| two[1] - two[0] <= 2), "inputs by each poll: {polls:?}");
}

/// As on a slow disk, where each batch that has come takes several syncs.
#[test]
fn the_answer_to_one_slow_input_does_not_wait_for_the_next() {
    let (one, two) = pair(server(1), server(2));
    one.send(2, "hello");
    two.message(1);
    let (finish, finished) = std::sync::mpsc::channel::<()>();
    let mut receipt = Some(Bytes::from("the receipt"));
    let work = move |io: &mut Io| match receipt.take() {
        Some(receipt) => {
            std::thread::sleep(Duration::from_millis(20));
            io.send(id(1), receipt);
        }
        None => _ = finished.recv_timeout(2 * crate::PATIENCE),
    };
    two.node.with(move |echo, _| echo.then = Box::new(work)).unwrap();
    one.node.with(|_, io| ["first", "next"].map(|batch| io.send(id(2), batch.into()))).unwrap();
    assert_eq!(one.message(2), "the receipt");
    drop(finish);
}

#[test]
fn the_bandwidth_cap_holds_and_loses_nothing() {
    let (one, two) = pair(Options { bandwidth: Some(2_000_000), ..server(1) }, server(2));
    let start = Instant::now();
    one.send(2, vec![7; 4_000_000]);
    assert_eq!(two.message(1).len(), 4_000_000);
    // Two rounds' worth may go at once, and one write may overdraw.
    assert!(start.elapsed() > Duration::from_millis(1200));
}

#[test]
fn a_stopping_node_sends_what_it_had_queued() {
    let (one, two) = pair(server(1), server(2));
    one.send(2, "goodbye");
    drop(one);
    assert_eq!(two.message(1), "goodbye");
}

#[test]
fn a_neighbour_is_heard_ahead_of_another_servers_stream_of_messages() {
    let [relay, babbler, neighbour] = [1, 2, 3].map(|seed| Probe::start(server(seed)));
    relay.act(Action::Admit([2, 3].map(|seed| Peer { id: id(seed), address: None }).into()));
    for (seed, other) in [(2, &babbler), (3, &neighbour)] {
        other.admit(1, Some(&relay));
        other.send(1, "hello");
        relay.message(seed);
    }
    let resume = relay.stall();
    babbler.node.with(|_, io| (0..3000).for_each(|_| io.send(id(1), "x".into()))).unwrap();
    drop(babbler);
    neighbour.send(1, "the batch");
    drop((neighbour, resume));

    let from = |_| match relay.next() {
        Input::Peer { from, .. } => from,
        other => panic!("unexpected {other:?}"),
    };
    let senders: Vec<_> = (0..3001).map(from).collect();
    let place = senders.iter().position(|from| *from == id(3)).unwrap();
    assert!(place <= 16, "{place}");
}
