//! A relay whose two clocks have stood still, and witnesses that tell it a time days ahead.

use lanternwire_follower::Follower;
use lanternwire_founding::{Coalition, Spec};
use lanternwire_machine::{Action, Duration, Io, Now, Rng, Steady, Wall};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{Network, NodeId, Params, codec};
use lanternwire_store::MemoryDisk;
use rand::SeedableRng;

const DAY: Duration = Duration::from_secs(86_400);
const RELAY: usize = 4;

struct Server {
    id: NodeId,
    follower: Option<Follower>,
    disk: MemoryDisk,
    now: Now,
}

/// Four witnesses and a relay. No directory is ever made.
struct Servers(Network, Vec<Server>, Rng);

impl Servers {
    fn new() -> Self {
        let mut rng = Rng::seed_from_u64(1);
        let Coalition { network, authorities, relays, .. } =
            Coalition::generate(Spec::named(Params::default(), 4, 5, 1), &mut rng).unwrap();
        let now = Now { wall: Wall(Duration::from_millis(network.start_ms())), ..Now::default() };
        let ids = authorities.iter().map(|one| one.witness.id()).chain([relays[0].id()]);
        let all = ids.map(|id| Server { id, follower: None, disk: MemoryDisk::new(), now });
        let mut servers = Self(network, all.collect(), rng);
        servers.run();
        assert!(servers.is_level());
        servers
    }

    fn with<T>(&mut self, at: usize, act: impl FnOnce(&mut Follower, &mut Io) -> T) -> T {
        let Server { id, follower, disk, now } = &mut self.1[at];
        let io = &mut Io { now: *now, disk, rng: &mut self.2, actions: &mut Vec::new() };
        act(follower.get_or_insert_with(|| Follower::open(self.0.clone(), *id, io)), io)
    }

    /// Lets time pass for the first `count`, in which nothing else happens.
    fn pass(&mut self, count: usize, time: Duration) {
        for Server { now, .. } in &mut self.1[..count] {
            (now.steady, now.wall) = (Steady(now.steady.0 + time), Wall(now.wall.0 + time));
        }
    }

    /// Eight rounds of pings and pongs.
    fn run(&mut self) {
        for from in (0..8).flat_map(|_| 0..=RELAY) {
            self.pass(RELAY + 1, self.0.genesis().params.round() / 4);
            let sent = self.with(from, |follower, io| {
                follower.poll(io);
                std::mem::take(io.actions)
            });
            for action in sent {
                let Action::Send { to, bytes } = action else { continue };
                let Ok(Message::Ping(ping)) = codec::decode(&bytes) else { continue };
                let (id, at) = (self.1[from].id, self.1.iter().position(|one| one.id == to));
                let pong = self.with(at.unwrap(), |witness, io| witness.pong(id, &ping, io.now));
                self.with(from, |follower, io| follower.handle(to, Message::Pong(pong), io));
            }
        }
    }

    /// The witnesses start again, with dates that are this much later.
    fn restart(&mut self, later: Duration) {
        for server in &mut self.1[..RELAY] {
            (server.follower, server.now.wall) = (None, Wall(server.now.wall.0 + later));
        }
        self.run();
    }

    fn is_level(&mut self) -> bool {
        let [theirs, own] = [0, RELAY].map(|at| {
            self.with(at, |one, io| one.clock().agreed(io.now).expect("its clock is locked"))
        });
        theirs.abs_diff(own) < self.0.genesis().params.round()
    }
}

#[test]
fn a_relay_that_was_paused_for_days_catches_up_though_no_directory_was_made() {
    let mut servers = Servers::new();
    servers.pass(RELAY, 3 * DAY);
    servers.run();
    assert!(servers.is_level());
}

#[test]
fn it_does_so_though_the_witnesses_have_just_restarted() {
    let mut servers = Servers::new();
    let paused = servers.1[RELAY].follower.take();
    for _ in 0..4 {
        servers.pass(RELAY, DAY / 2);
        servers.run();
    }
    servers.restart(Duration::ZERO);
    servers.1[RELAY].follower = paused;
    servers.run();
    assert!(servers.is_level());
}

#[test]
fn witnesses_whose_time_has_leapt_move_no_running_relay_for_a_day() {
    for is_wiped in [false, true] {
        let mut servers = Servers::new();
        if is_wiped {
            servers.1[..RELAY].iter_mut().for_each(|one| one.disk = MemoryDisk::new());
        }
        servers.restart(10 * DAY);
        for is_level in [false, true] {
            servers.pass(RELAY + 1, DAY * 3 / 4);
            servers.run();
            assert_eq!(servers.is_level(), is_level, "{is_wiped}");
        }
    }
}

#[test]
fn witnesses_that_lock_to_a_wrong_date_on_new_disks_do_not_vouch_for_it_after_a_restart() {
    let mut servers = Servers::new();
    servers.1[..RELAY].iter_mut().for_each(|witness| witness.disk = MemoryDisk::new());
    for later in [400 * DAY, Duration::ZERO] {
        servers.restart(later);
        assert!(!servers.is_level());
    }
    // A new disk holds nothing that the leap could erase.
    let (confirmed, round) = servers.with(0, |one, io| (one.confirmed(io.now), one.round(io.now)));
    assert_eq!(confirmed.round(), round);
}
