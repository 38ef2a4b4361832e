//! A cascade's traffic on thin lines, with none of its computing: messages of the true sizes, in the
//! true order, through the driver's shaper.

use std::convert::Infallible;
use std::sync::Arc;

use lanternwire_machine::{Action, Bytes, Duration, Input, Io, Machine, NodeId, Peer};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{BatchId, HOPS, Params, Responses, ToGateway, codec};
use lanternwire_world::{Handle, Limits, Line, Place, Site, World};

const MS: Duration = Duration::from_millis(1);
const ROUND_MS: u32 = 4000;
const GATEWAYS: std::ops::Range<usize> = HOPS..HOPS + 9;
const MAILBOXES: std::ops::Range<usize> = HOPS..HOPS + 49;
const ADDED: usize = 249;

/// Positions among the variants of `Message`.
const BATCH: u8 = 6;
const PROGRESS: u8 = 7;
const ANSWERS: u8 = 8;
const SLICE: u8 = 9;
const DELIVERY: u8 = 10;
const UPLOADS: u8 = 30;
const RESPONSES: u8 = 31;

/// Where a batch's round stands in its encoding. Its part follows here.
const ROUND_AT: usize = 112;

/// Of each hop, from three whose round trips are those of Europe, America and Asia.
type Regions = [usize; HOPS];
const TRIPS_MS: [[u32; 3]; 3] = [[20, 90, 200], [90, 40, 170], [200, 170, 70]];
const SERVERS_REGIONS: [usize; 12] = [0, 0, 1, 0, 0, 2, 0, 0, 1, 0, 0, 1];
const CASCADES: [Regions; 8] = [
    [0, 0, 0, 0, 0],
    [0, 1, 0, 0, 1],
    [1, 2, 0, 1, 0],
    [0, 0, 1, 0, 2],
    [0, 1, 0, 0, 0],
    [1, 0, 0, 0, 1],
    [2, 0, 0, 1, 0],
    [0, 0, 0, 1, 0],
];

#[derive(Clone, Copy, Debug)]
struct Load {
    packets: usize,
    parts: u8,
    /// The bytes that an entry sends of one Merkle path.
    path: usize,
    /// Whether uploads come all through the round, and each part closes once its own have.
    in_turn: bool,
}

/// What fills 50 Mbit/s.
const FULL: Load = Load { packets: 7000, parts: 2, path: 160, in_turn: false };

struct Node {
    number: usize,
    /// The phones' packets in a part.
    packets: usize,
    path: usize,
    /// The batch of each delivery that has come.
    delivered: Vec<(u8, u8)>,
    /// When each batch's answers came to a gateway, in rounds from the end of its round.
    journeys: Vec<(u8, f64)>,
}

fn id(node: usize) -> NodeId {
    NodeId([node as u8; 32])
}

fn message(kind: u8, (round, part): (u8, u8), len: usize) -> Bytes {
    let mut bytes = vec![0; len];
    (bytes[0], bytes[1], bytes[2], bytes[ROUND_AT], bytes[200]) = (1, kind, 1, round, part);
    bytes.into()
}

impl Node {
    fn on(&self, link: usize) -> usize {
        self.packets + link * ADDED
    }

    fn lists(&self, links: impl Iterator<Item = usize>) -> usize {
        links.map(|link| 32 * self.on(link)).sum()
    }

    fn mix(&self, batch: (u8, u8), io: &mut Io) {
        let hop = self.number;
        let out = self.on(hop + 1) * (1460 - 48 * hop);
        match hop {
            0 => GATEWAYS.for_each(|to| {
                io.send(id(to), message(RESPONSES, batch, self.packets * self.path / 9 + 300))
            }),
            _ => io.send(id(hop - 1), message(PROGRESS, batch, 32 * self.on(hop + 1))),
        }
        match hop + 1 {
            HOPS => MAILBOXES.for_each(|to| io.send(id(to), message(SLICE, batch, out / 49))),
            next => io.send(id(next), message(BATCH, batch, out + self.lists(0..next))),
        }
    }

    fn seal(&mut self, batch: (u8, u8), io: &mut Io) {
        let hop = self.number;
        let out = self.on(hop) * (601 - 16 * hop);
        if hop > 0 {
            return io
                .send(id(hop - 1), message(ANSWERS, batch, out + self.lists(hop + 1..HOPS + 1)));
        }
        for (nth, to) in (0..).zip(GATEWAYS.chain(GATEWAYS)) {
            let tails = vec![batch.0; (out + self.path * self.packets) / 18].into();
            let last = Responses {
                head: Bytes::new(),
                last: true,
                tickets: vec![(nth, batch.1.into(), 0)],
                tails,
            };
            io.send(
                id(to),
                codec::encode(&Message::ToGateway(ToGateway::Responses(BatchId::default(), last))),
            );
        }
    }
}

impl Machine for Node {
    fn handle(&mut self, input: Input, io: &mut Io) {
        let Input::Peer { from, bytes } = input else { return };
        let batch = (bytes[ROUND_AT], bytes[200]);
        match bytes[1] {
            BATCH => self.mix(batch, io),
            PROGRESS if self.number > 0 => io.send(id(self.number - 1), bytes),
            SLICE => io.send(from, message(DELIVERY, batch, self.on(HOPS) * 521 / 49)),
            DELIVERY => {
                self.delivered.push(batch);
                if self.delivered.iter().filter(|one| **one == batch).count() == MAILBOXES.len() {
                    self.seal(batch, io);
                }
            }
            RESPONSES if bytes.len() > self.packets * 600 / 18 => {
                let now = io.now.steady.0.div_duration_f64(ROUND_MS * MS);
                self.journeys.push((batch.0, now - f64::from(batch.0 + 1)));
            }
            ANSWERS => self.seal(batch, io),
            _ => {}
        }
    }

    fn poll(&mut self, _: &mut Io) -> Duration {
        1000 * MS
    }

    fn status(&self) -> serde_json::Value {
        serde_json::Value::Null
    }
}

fn network(regions: Regions, load: Load) -> (World, Vec<Handle<Node>>) {
    let params = Params { least_line: 6_250_000, ..Params::default() };
    let limits = Limits { params, round_trip: 20 * MS, connection_bytes: 1000 };
    let (mut world, packets) =
        (World::with_limits(1, 0, limits), load.packets / usize::from(load.parts));
    let add = |number: usize| {
        let handle = world.add(Place::server(id(number)), move |io| {
            let peer = |one| Peer { id: id(one), address: "a:1".parse().ok() };
            io.actions.push(Action::Admit((0..MAILBOXES.end).map(peer).collect()));
            io.actions.push(Action::Reserve((0..HOPS).map(id).collect()));
            let (delivered, journeys) = Default::default();
            Ok::<_, Infallible>(Node { number, packets, path: load.path, delivered, journeys })
        });
        let region = regions.get(number).copied().unwrap_or(SERVERS_REGIONS[number % 12]);
        let region_trips = Arc::from(TRIPS_MS[region].map(|ms| ms * MS));
        world.set_site(handle, Site { region, region_trips, least_trip: Duration::ZERO });
        world.set_line(handle, Line::new(Some(if number < HOPS { 50.0 } else { 1000.0 })));
        handle
    };
    let nodes = (0..MAILBOXES.end).map(add).collect();
    (world, nodes)
}

/// The mean time in rounds from a batch's close until gateways have its answers, once that has settled.
fn journey(regions: Regions, load: Load) -> f64 {
    const ROUNDS: u8 = 24;
    const TICKS: usize = 160;
    let (Load { packets, parts, in_turn, .. }, (mut world, nodes)) = (load, network(regions, load));
    let closes =
        |part: u8| if in_turn { TICKS * usize::from(part + 1) / usize::from(parts) } else { TICKS };
    // Each gateway sends ten bundles, at moments of its own.
    let uploads = if in_turn { 0..TICKS } else { 30..130 };
    for (round, tick) in (0..ROUNDS).flat_map(|round| (0..TICKS).map(move |tick| (round, tick))) {
        let gateway = GATEWAYS.clone().nth(tick % (uploads.len() / 10));
        if let Some(gateway) = gateway.filter(|_| uploads.contains(&tick)) {
            let bundle = message(UPLOADS, (round, 0), packets * 1513 / 90);
            world.with(nodes[gateway], |_, io| io.send(id(0), bundle));
        }
        world.run_for(ROUND_MS * MS / TICKS as u32);
        for part in (0..parts).filter(|part| closes(*part) == tick + 1) {
            world.with(nodes[0], |entry, io| entry.mix((round, part), io));
        }
    }
    world.run_for(12 * ROUND_MS * MS);
    let all = Vec::from_iter(GATEWAYS.flat_map(|one| &world.get(nodes[one]).unwrap().journeys));
    assert_eq!(all.len(), 2 * GATEWAYS.len() * usize::from(ROUNDS * parts));
    let settled = Vec::from_iter(all.iter().filter(|(round, _)| (10..20).contains(round)));
    let early: usize = (0..parts).map(|part| TICKS - closes(part)).sum();
    settled.iter().map(|(_, rounds)| rounds).sum::<f64>() / settled.len() as f64
        + early as f64 / (TICKS * usize::from(parts)) as f64
}

fn mean_journey(load: Load) -> f64 {
    CASCADES.iter().map(|regions| journey(*regions, load)).sum::<f64>() / CASCADES.len() as f64
}

#[test]
fn a_full_cascade_on_three_continents_answers_in_about_four_rounds() {
    let rounds = mean_journey(FULL);
    assert!(rounds < 4.3, "{rounds}");
}

#[test]
#[ignore = "prints the table in journal/thin-lines.md"]
fn levers() {
    let sizes = [(2900, 1), (5200, 2), (6100, 2), (7000, 2), (7000, 3), (7600, 2)];
    let sizes = sizes.map(|(packets, parts)| Load { packets, parts, ..FULL });
    let paths = [95, 10].map(|path| Load { path, ..FULL });
    let in_turn = sizes.map(|load| Load { in_turn: true, ..load });
    for load in sizes.into_iter().chain(paths).chain(in_turn) {
        println!("{load:?}: {:.2}", mean_journey(load));
    }
}
