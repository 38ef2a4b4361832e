//! A peer whose echoes are late, false or missing, beside two honest ones on one line.

use std::collections::BTreeMap;
use std::time::Duration;

use lanternwire_machine::{Awake, Bytes, NodeId};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{Batch, Params, bulk};
use lanternwire_transport::freight::{Frame, Incoming, Outgoing, SIDES};
use lanternwire_transport::path::{Echo, Probe};
use lanternwire_transport::shaper::{Held, Release, Sender, Shaper};

const MS: Duration = Duration::from_millis(1);
const ROUND: Duration = Duration::from_secs(4);
const ONE_WAY: Duration = Duration::from_millis(40);
const BYTES_A_SECOND: f64 = 12e6;
const BATCH: usize = 6_000_000;
const LIAR: usize = 2;

/// From when a probe was sent and when it came, when its echo leaves and the time that it names.
type Lie = fn(Duration, Duration) -> (Duration, Duration);

struct Net {
    shaper: Shaper,
    links: [(Outgoing, Incoming); 3],
    lie: Lie,
    now: Duration,
    line_free: Duration,
    longest_queue: Duration,
    /// By their times, and then in the order that they were sent.
    replies: BTreeMap<(Duration, usize), (usize, Frame)>,
    serial: usize,
}

fn id(peer: usize) -> NodeId {
    NodeId([peer as u8; 32])
}

fn batch(len: usize) -> Bytes {
    let head = Batch { grants: Vec::new(), receipts: vec![], lists: vec![], packets: Bytes::new() };
    bulk::encode(&Message::Batch(head), &[vec![0; len]])
}

impl Net {
    /// A sender that has learned its line, which is the slowest that its charter allows.
    fn new(lie: Lie) -> Self {
        let (links, now, line_free, longest_queue, replies, serial) = Default::default();
        let params = Params { least_line: BYTES_A_SECOND as u64, ..Params::default() };
        let shaper = Shaper::new(1, &lanternwire_transport::Limits::new(&params));
        let mut net = Self { shaper, links, lie, now, line_free, longest_queue, replies, serial };
        for peer in 0..3 {
            let probe = net.shaper.greet(&mut net.links[peer].0, net.now);
            net.carry(peer, Frame::Probe(probe));
        }
        (0..8).for_each(|turn| _ = net.cross(turn % 2, BATCH));
        net
    }

    /// Sends a batch, and returns how long it took to be acknowledged. Then a second passes.
    fn cross(&mut self, peer: usize, len: usize) -> Duration {
        let began = self.now;
        self.links[peer].0.push_long(batch(len), Awake(began));
        while !self.links[peer].0.is_empty() {
            self.tick();
        }
        let took = self.now - began;
        (0..1000).for_each(|_| self.tick());
        took
    }

    fn tick(&mut self) {
        self.now += MS;
        while let Some(due) = self.replies.first_entry().filter(|one| one.key().0 <= self.now) {
            match due.remove() {
                (peer, Frame::Echo(echo)) => {
                    self.shaper.echoed(id(peer), &mut self.links[peer].0, echo, self.now);
                }
                (peer, Frame::Got(mark)) => {
                    _ = self.links[peer].0.got(mark, Awake(self.now), ROUND)
                }
                _ => unreachable!(),
            }
        }
        let senders = self.links.iter_mut().enumerate().map(|(peer, (outgoing, _))| Sender {
            peer: id(peer),
            outgoing,
            sides: Some(SIDES),
            is_mate: true,
        });
        for Release { peer, frame, probe, .. } in
            self.shaper.release(&mut Vec::from_iter(senders), self.now)
        {
            for frame in std::iter::once(frame).chain(probe.map(Frame::Probe)) {
                self.carry(peer.0[0].into(), frame);
            }
        }
    }

    fn carry(&mut self, peer: usize, frame: Frame) {
        let len = if let Frame::Piece(_, piece) = &frame { piece.len() } else { 0 };
        self.line_free =
            self.line_free.max(self.now) + Duration::from_secs_f64(len as f64 / BYTES_A_SECOND);
        self.longest_queue = self.longest_queue.max(self.line_free - self.now);
        let came = self.line_free + ONE_WAY;
        let (leaves, named) = if peer == LIAR { (self.lie)(self.now, came) } else { (came, came) };
        let reply = match frame {
            Frame::Probe(probe) => Some(Frame::Echo(probe.echo(named))),
            Frame::Piece(mark, piece) => {
                let (incoming, at) = (&mut self.links[peer].1, Awake(came));
                incoming.receive(id(9), (mark, piece), 1 << 30, at, ROUND, &mut vec![]).unwrap();
                incoming.take_owed().map(Frame::Got)
            }
            _ => None,
        };
        self.serial += 1;
        self.replies.extend(reply.map(|one| ((leaves + ONE_WAY, self.serial), (peer, one))));
    }
}

/// What a batch needs, with its acknowledgement's way back.
fn needs() -> Duration {
    Duration::from_secs_f64(BATCH as f64 / BYTES_A_SECOND) + 2 * ONE_WAY
}

#[test]
fn a_peer_that_echoes_late_or_never_slows_no_other() {
    let late: Lie = |sent, came| (came + sent.min(2000 * MS), came + sent.min(2000 * MS));
    let never: Lie = |sent, came| (came + 1000 * sent, came);
    for lie in [late, never] {
        let mut net = Net::new(lie);
        net.links[LIAR].0.push_long(batch(40_000_000), Awake(net.now));
        (0..20_000).for_each(|_| net.tick());
        assert!(!net.links[LIAR].0.is_empty());
        let took = net.cross(0, BATCH);
        assert!(took < needs().mul_f64(1.1), "{took:?}");
    }
}

#[test]
fn a_peer_that_claims_a_faster_line_lengthens_no_queue_for_others() {
    let mut net = Net::new(|sent, came| (came, sent + ONE_WAY));
    (0..4).for_each(|_| _ = net.cross(LIAR, 4 * BATCH));
    net.longest_queue = Duration::ZERO;
    let took = net.cross(0, BATCH);
    assert!(
        took < needs().mul_f64(1.05) && net.longest_queue < 60 * MS,
        "{took:?} {:?}",
        net.longest_queue
    );
}

/// While its own message goes, its queue is in the way of every other peer's.
#[test]
fn a_peer_that_claims_a_faster_line_is_paced_all_the_same() {
    let mut net = Net::new(|sent, came| (came, sent + ONE_WAY));
    (0..4).for_each(|_| _ = net.cross(LIAR, 4 * BATCH));
    assert!(net.longest_queue <= 100 * MS, "the lie filled the line");
}

#[test]
fn an_echo_counts_only_from_a_peer_that_has_read_the_probe() {
    let (mut shaper, mut outgoing) = (
        Shaper::new(1, &lanternwire_transport::Limits::new(&Default::default())),
        Outgoing::default(),
    );
    let probe = shaper.greet(&mut outgoing, Duration::ZERO);
    outgoing.push_long(batch(BATCH), Awake::default());
    let mut released = |echoes: Vec<Probe>| {
        echoes.into_iter().for_each(|one| shaper.echoed(id(0), &mut outgoing, Echo(one, 0), MS));
        let sender =
            Sender { peer: id(0), outgoing: &mut outgoing, sides: Some(SIDES), is_mate: true };
        shaper.release(&mut [sender], MS).len()
    };
    assert!(released((0..1000).map(Probe).collect()) < 5);
    assert!(released(vec![probe]) > 20, "so near a peer is not paced");
}

#[test]
fn the_public_has_a_quarter_of_the_line_while_a_batch_waits_and_no_limit_after() {
    let mut net = Net::new(|_, came| (came, came));
    net.links[0].0.push_long(batch(10 * BATCH), Awake(net.now));
    let answer_for_a_second = |net: &mut Net| {
        let (mut held, mut bytes) = (Held::default(), 0);
        for _ in 0..1000 {
            net.tick();
            (0..100).for_each(|_| held.push(1000, 1000));
            bytes +=
                std::iter::from_fn(|| held.pop(|_| true, &mut net.shaper, net.now)).sum::<u32>();
        }
        f64::from(bytes) / BYTES_A_SECOND
    };
    let share = answer_for_a_second(&mut net);
    assert!((0.2..0.35).contains(&share), "{share}");
    net.links[0].0.keep(0);
    answer_for_a_second(&mut net);
    assert!(answer_for_a_second(&mut net) > 8.0);
}
