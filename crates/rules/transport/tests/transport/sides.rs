//! A long message on four side connections, of which one may crawl, as TCP does after losses.

use std::collections::BTreeMap;
use std::time::Duration;

use lanternwire_machine::{Awake, Bytes, NodeId};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{Batch, bulk};
use lanternwire_transport::Limits;
use lanternwire_transport::freight::{Frame, Incoming, Outgoing, SIDES};
use lanternwire_transport::shaper::{Release, Sender, Shaper};

const MS: Duration = Duration::from_millis(1);
const ROUND: Duration = Duration::from_secs(4);
const PEER: NodeId = NodeId([1; 32]);
const BATCH: usize = 5_000_000;
/// In bytes a second, for each connection.
const QUICK: f64 = 8e6;

struct Link {
    shaper: Shaper,
    outgoing: Outgoing,
    incoming: Incoming,
    one_way: Duration,
    /// Each side's rate, and when it is next free. The main connection is the last.
    connections: [(f64, Duration); SIDES + 1],
    /// On their ways in either direction, by their times and then in the order that they were sent.
    frames: BTreeMap<(Duration, usize), Frame>,
    serial: usize,
    now: Duration,
    sent: usize,
    /// When each short message came, and its first byte.
    heard: Vec<(Duration, u8)>,
}

impl Link {
    fn new(one_way: Duration, first_side: f64) -> Self {
        let (outgoing, incoming, frames, serial, now, sent, heard) = Default::default();
        let mut connections = [(QUICK, Duration::ZERO); SIDES + 1];
        connections[0].0 = first_side;
        let shaper = Shaper::new(1, &Limits::new(&Default::default()));
        let mut link = Self {
            shaper,
            outgoing,
            incoming,
            one_way,
            connections,
            frames,
            serial,
            now,
            sent,
            heard,
        };
        let probe = link.shaper.greet(&mut link.outgoing, link.now);
        link.post(link.now, Frame::Probe(probe));
        (0..1000).for_each(|_| link.tick());
        link
    }

    fn post(&mut self, leaves: Duration, frame: Frame) {
        self.serial += 1;
        self.frames.insert((leaves + self.one_way, self.serial), frame);
    }

    fn tick(&mut self) {
        self.now += MS;
        let now = self.now;
        while let Some(due) = self.frames.first_entry().filter(|one| one.key().0 <= now) {
            match due.remove() {
                Frame::Probe(probe) => self.post(now, Frame::Echo(probe.echo(now))),
                Frame::Echo(echo) => self.shaper.echoed(PEER, &mut self.outgoing, echo, now),
                Frame::Got(mark) => _ = self.outgoing.got(mark, Awake(now), ROUND),
                Frame::Piece(mark, piece) => {
                    let (at, incoming) = (Awake(now), &mut self.incoming);
                    incoming.receive(PEER, (mark, piece), 1 << 30, at, ROUND, &mut vec![]).unwrap();
                    incoming
                        .take_owed()
                        .into_iter()
                        .for_each(|got| self.post(now, Frame::Got(got)));
                }
                Frame::Numbered(number, _) if !self.incoming.is_new(number) => {}
                Frame::Short(bytes) | Frame::Numbered(_, bytes) => self.heard.push((now, bytes[0])),
                Frame::Padding(_) => {}
            }
        }
        let (outgoing, sides) = (&mut self.outgoing, Some(SIDES));
        let sender = Sender { peer: PEER, outgoing, sides, is_mate: true };
        for Release { side, frame, probe, .. } in self.shaper.release(&mut [sender], now) {
            let len = match &frame {
                Frame::Piece(_, bytes)
                | Frame::Padding(bytes)
                | Frame::Short(bytes)
                | Frame::Numbered(_, bytes) => bytes.len(),
                _ => 0,
            };
            let (rate, free) = &mut self.connections[side.unwrap_or(SIDES)];
            *free = now.max(*free) + Duration::from_secs_f64(len as f64 / *rate);
            let leaves = *free;
            self.sent += len;
            self.post(leaves, frame);
            probe.into_iter().for_each(|probe| self.post(leaves, Frame::Probe(probe)));
        }
    }

    /// How long it takes until nothing is left to send or to be acknowledged.
    fn run(&mut self) -> Duration {
        let began = self.now;
        while !self.outgoing.is_empty() {
            self.tick();
        }
        self.now - began
    }

    fn cross(&mut self) -> Duration {
        let head =
            Batch { grants: Vec::new(), receipts: vec![], lists: vec![], packets: Bytes::new() };
        let batch = bulk::encode(&Message::Batch(head), &[vec![0; BATCH]]);
        self.outgoing.push_long(batch, Awake(self.now));
        self.run()
    }
}

#[test]
fn a_batch_crosses_in_half_a_round_though_one_side_crawls_or_stands_still() {
    for rate in [1e6, 300e3, 100e3, 1e3] {
        let mut link = Link::new(100 * MS, rate);
        let took = link.cross();
        assert!(took < ROUND / 2 && link.sent < BATCH * 5 / 4, "{rate}: {took:?} {}", link.sent);
    }
}

#[test]
fn a_batch_crosses_in_a_round_though_losses_hold_up_the_main_connection() {
    let mut link = Link::new(100 * MS, QUICK);
    link.connections[SIDES].1 = link.now + ROUND;
    assert!(link.cross() < ROUND, "it waited for the main connection");
}

#[test]
fn short_messages_come_once_and_in_order_though_the_main_connection_and_a_side_stand_still() {
    let mut link = Link::new(100 * MS, QUICK);
    let began = link.now;
    [0, SIDES].into_iter().for_each(|one| link.connections[one].1 = began + ROUND);
    for byte in 0..50 {
        link.outgoing.push_short(vec![byte].into(), 0, BATCH, Awake(link.now));
        (0..100).for_each(|_| link.tick());
    }
    link.run();
    assert!(link.heard.iter().map(|(_, byte)| *byte).eq(0..50));
    let waits = link.heard.iter().map(|(at, byte)| *at - began - 100 * MS * u32::from(*byte));
    assert!(waits.max() < Some(ROUND / 4), "{:?}", link.heard);
}

#[test]
fn a_doors_packets_go_only_once_though_the_main_connection_is_held_up() {
    let mut link = Link::new(100 * MS, QUICK);
    link.connections[SIDES].1 = link.now + ROUND;
    for byte in 0..5 {
        link.outgoing.push_short(vec![byte; 100_000].into(), 0, BATCH, Awake(link.now));
    }
    (0..5000).for_each(|_| link.tick());
    assert_eq!((link.heard.len(), link.sent), (5, 500_000));
}

#[test]
fn nothing_goes_twice_while_the_sides_keep_up() {
    let mut link = Link::new(100 * MS, QUICK);
    link.cross();
    assert_eq!(link.sent / 1000, BATCH / 1000);
}

#[test]
fn all_the_padding_goes_on_a_long_path_too() {
    let mut link = Link::new(150 * MS, QUICK);
    link.outgoing.expect(BATCH, Awake(link.now));
    link.run();
    assert!(link.sent >= BATCH, "{}", link.sent);
}
