//! A network that is put back while some servers are off. Those return with the documents that it has lost.

use lanternwire_founding::Spec;
use lanternwire_machine::{CallId, Disk};
use lanternwire_protocol::wire::Request;
use lanternwire_protocol::*;
use lanternwire_store::MemoryDisk;
use lanternwire_world::{Handle, Node};

use crate::charters::{amend, replace_first_seat};
use crate::rig::{Phone, Rig, params, petition};
use crate::rollbacks::lose_new_keys;

const EPOCH: u64 = 20;
/// The fewest that can recover their votes while one is off.
const SEATS: usize = 5;

type Lost = fn(&mut Rig, Handle<Phone>);

const NOTHING: Lost = |_, _| {};
const CHARTER: Lost = |rig, phone| amend(rig, phone, |it| it.params.lanes = 2);
const NEW_KEYS: Lost = |rig, phone| lose_new_keys(rig, phone, 1);

struct Returned {
    rig: Rig,
    /// Those that kept their disks, and the others.
    kept: Vec<Node>,
    rest: Vec<Node>,
    /// It started just before they returned.
    phone: Handle<Phone>,
    /// The last epoch of the lost chain.
    lost: u64,
    /// The disks that were put back, as they were at its end.
    backups: Vec<MemoryDisk>,
}

fn followers(rig: &Rig) -> Vec<Node> {
    vec![rig.node(rig.relays[9]), rig.replicas[2], rig.node(rig.witnesses[SEATS - 1])]
}

fn last_seat(rig: &Rig) -> Vec<Node> {
    vec![rig.authorities[SEATS - 1], rig.node(rig.witnesses[SEATS - 1])]
}

impl Returned {
    /// The network loses `change` and twelve epochs more. Those that are `off` return once it has signed
    /// one epoch anew.
    fn after(change: Lost, off: fn(&Rig) -> Vec<Node>) -> Self {
        Self::after_both(change, NOTHING, off)
    }

    /// The same, once its seats have also renewed their charter.
    fn after_recovery(change: Lost, off: fn(&Rig) -> Vec<Node>) -> Self {
        Self::after_both(change, |rig, phone| amend(rig, phone, |_| {}), off)
    }

    fn after_both(change: Lost, recovery: Lost, off: fn(&Rig) -> Vec<Node>) -> Self {
        let params = Params { epoch_rounds: EPOCH, lead_rounds: 5, ..params() };
        let mut rig = Rig::of(Spec::named(params, SEATS, 10, 1), Default::default());
        let (phone, kept) = (rig.phones(1), off(&rig));
        let mut rest = rig.authorities.clone();
        rest.extend(rig.relays.iter().chain(&rig.witnesses).map(|id| rig.node(*id)));
        rest.extend(&rig.replicas);
        rest.retain(|one| !kept.contains(one));
        let copies = Vec::from_iter(rest.iter().map(|one| rig.world.disk(*one).clone()));
        let saved = epoch(&mut rig, rest[0]);
        let keys = rig.coalition.authorities.clone();
        change(&mut rig, phone);
        rig.coalition.authorities = keys;
        rig.run(12 * EPOCH);
        let lost = epoch(&mut rig, *kept.first().unwrap_or(&rest[0]));
        rest.iter().chain(&kept).chain([&phone.0]).for_each(|one| rig.world.kill(*one));
        let backups = Vec::from_iter(rest.iter().map(|one| rig.world.disk(*one).clone()));
        for (server, copy) in rest.iter().zip(copies) {
            *rig.world.disk(*server) = copy;
            rig.world.start(*server).unwrap();
        }
        let (first, limit) = (rest[0], rig.params.rounds(2 * EPOCH));
        assert!(rig.world.run_until(limit, |world| world.status(first)["epoch"] == saved + 1));
        let phone = rig.phones(1);
        recovery(&mut rig, phone);
        kept.iter().for_each(|server| rig.world.start(*server).unwrap());
        Self { rig, kept, rest, phone, lost, backups }
    }

    /// The roll-back is undone, from a backup that was made just before it. Those that are `left` keep
    /// the epoch that was signed meanwhile.
    fn undone(left: fn(&Rig) -> Vec<Node>) -> Self {
        let Self { mut rig, mut rest, phone, lost, backups, .. } =
            Self::after(NOTHING, |_| Vec::new());
        let kept = left(&rig);
        rest.iter().for_each(|one| rig.world.kill(*one));
        for (server, backup) in rest.iter().zip(&backups) {
            if !kept.contains(server) {
                *rig.world.disk(*server) = backup.clone();
            }
            rig.world.start(*server).unwrap();
        }
        rest.retain(|one| !kept.contains(one));
        rig.run(2 * EPOCH);
        assert!(epoch(&mut rig, rest[0]) > lost, "the restored chain doesn't go on");
        Self { rig, kept, rest, phone, lost, backups }
    }

    /// Whether these servers stay with the first authority for two epochs, in which it goes on.
    fn are_level(&mut self, servers: &[Node]) -> bool {
        let Self { rig, rest, .. } = self;
        rig.run(EPOCH / 2);
        let began = epoch(rig, rest[0]);
        let stay = (0..2 * EPOCH).all(|_| {
            rig.run(1);
            let live = epoch(rig, rest[0]);
            servers.iter().all(|one| epoch(rig, *one).abs_diff(live) <= 1)
        });
        stay && epoch(rig, rest[0]) > began
    }

    fn goes_on(&mut self) {
        assert!(self.are_level(&self.rest.clone()), "the network has been led back");
        self.rig.send(self.phone, "A tip");
        self.rig.until(4 * EPOCH, "the tip arrives", |rig| rig.texts() == ["A tip"]);
    }

    fn all_go_on(&mut self) {
        self.goes_on();
        assert!(self.are_level(&self.kept.clone()), "they stay with the lost chain");
    }

    /// With another seat off, each document needs the report and the signature of the one that returned.
    fn the_last_seat_takes_part(&mut self) {
        self.all_go_on();
        self.rig.world.kill(self.rig.authorities[1]);
        self.rig.run(EPOCH);
        assert!(self.are_level(&last_seat(&self.rig)), "its seat takes no part");
    }
}

fn epoch(rig: &mut Rig, server: Node) -> u64 {
    rig.world.status(server)["epoch"].as_u64().unwrap()
}

#[test]
fn servers_that_return_with_a_lost_higher_epoch_follow_the_network() {
    Returned::after_recovery(NOTHING, followers).all_go_on();
}

#[test]
fn servers_that_return_with_a_seats_lost_keys_lead_no_other_back() {
    Returned::after_recovery(NEW_KEYS, followers).all_go_on();
}

#[test]
fn a_seat_that_returns_with_a_lost_charter_takes_part_again() {
    for change in [CHARTER, NOTHING] {
        let mut returned = Returned::after_recovery(change, last_seat);
        returned.the_last_seat_takes_part();
        for server in returned.kept {
            let last = format!("abandoned-document-{:010}", returned.lost);
            assert!(returned.rig.world.disk(server).list().unwrap().contains(&last));
        }
    }
}

/// Offline keys may take days to gather.
#[test]
fn so_it_does_if_the_network_had_passed_its_epoch_before_the_renewal() {
    let late: Lost = |rig, phone| {
        rig.run(26 * EPOCH);
        amend(rig, phone, |_| {});
    };
    Returned::after_both(NOTHING, late, last_seat).the_last_seat_takes_part();
}

/// Too few of the keys that the lost charter lists have signed since, to show that it was lost.
#[test]
fn one_seat_that_kept_a_lost_charter_makes_no_other_set_its_documents_aside() {
    let replaced: Lost = |rig, phone| replace_first_seat(rig, phone, SEATS);
    let Returned { mut rig, rest, .. } = Returned::after(replaced, last_seat);
    rig.run(2 * EPOCH);
    for server in rest {
        let files = rig.world.disk(server).list().unwrap();
        assert!(!files.iter().any(|it| it.starts_with("abandoned-")), "{files:?}");
    }
}

/// A limit: nothing yet says which chain is meant.
#[test]
#[should_panic(expected = "the network has been led back")]
fn before_a_renewal_servers_that_return_with_a_lost_higher_epoch_lead_no_other_back() {
    Returned::after(NOTHING, followers).goes_on();
}

#[test]
#[should_panic(expected = "they stay with the lost chain")]
fn before_a_renewal_a_seat_that_returns_with_a_lost_charter_takes_part_again() {
    Returned::after(CHARTER, last_seat).the_last_seat_takes_part();
}

/// As `docs/reference/metrics.md` says.
#[test]
fn a_network_that_was_led_back_goes_on_once_its_operators_have_cleared_the_lost_chain() {
    for change in [NOTHING, NEW_KEYS] {
        let mut returned = Returned::after(change, followers);
        let Returned { rig, kept, rest, phone, .. } = &mut returned;
        rig.run(EPOCH);
        rig.world.kill(*phone);
        let all = [&rest[..], kept].concat();
        all.iter().for_each(|server| rig.world.kill(*server));
        let witness = last_seat(rig)[1];
        *rig.world.disk(witness) = MemoryDisk::default();
        for server in all {
            let disk = rig.world.disk(server);
            for name in disk.list().unwrap().iter().filter(|it| it.starts_with("directory-")) {
                disk.remove(name).unwrap();
            }
            rig.world.start(server).unwrap();
        }
        rig.run(2 * EPOCH);
        *phone = rig.phones(1);
        returned.the_last_seat_takes_part();
    }
}

#[test]
fn a_roll_back_can_be_undone_though_a_replica_or_every_relay_keeps_what_was_signed_meanwhile() {
    Returned::undone(|rig| vec![rig.replicas[2]]).all_go_on();
    Returned::undone(|rig| rig.relays.iter().map(|id| rig.node(*id)).collect()).all_go_on();
}

#[test]
fn so_it_can_though_a_seat_keeps_that() {
    Returned::undone(last_seat).goes_on();
}

#[test]
fn an_emptied_seat_that_signs_a_new_first_epoch_makes_no_relay_drop_the_true_chain() {
    let params = Params { epoch_rounds: EPOCH, lead_rounds: 5, ..params() };
    let mut rig = Rig::of(Spec::named(params, 1, 5, 1), Default::default());
    let (submitter, seat) = (rig.phones(1), [rig.authorities[0], rig.node(rig.witnesses[0])]);
    let mut others = Vec::from_iter(rig.relays.iter().map(|id| rig.node(*id)));
    others.extend(&rig.replicas);
    let empty_the_seat = |rig: &mut Rig| {
        seat.iter().for_each(|server| rig.world.kill(*server));
        for server in seat {
            *rig.world.disk(server) = MemoryDisk::default();
            rig.world.start(server).unwrap();
        }
    };
    rig.run(5 * EPOCH);
    let last = epoch(&mut rig, others[0]);
    others.iter().for_each(|server| rig.world.kill(*server));
    empty_the_seat(&mut rig);

    let founding = Roster::founding(&rig.coalition.network);
    let [root, id] = [(); 2].map(|()| Identity::generate(rig.world.rng()).id());
    let replicas = vec![Replica { id, address: "late:1".parse().unwrap() }];
    let admission = founding.admission(Newsroom { name: "Late".into(), root, replicas });
    let sponsors = vec![Signed::new(admission, &rig.coalition.authorities[0].authority)];
    let change = Request::Change(Box::new(Change::Newsroom(sponsors)));
    let to = founding.seats[0].body.witness_site();
    rig.run(2);
    petition(&mut rig.world, submitter, (CallId(u64::MAX), to), &change);
    rig.run(EPOCH);
    assert_eq!(epoch(&mut rig, seat[0]), 1);

    others.iter().for_each(|server| rig.world.start(*server).unwrap());
    rig.run(EPOCH);
    assert!(others.iter().all(|server| epoch(&mut rig, *server) >= last), "they have dropped it");
    empty_the_seat(&mut rig);
    rig.run(4 * EPOCH);
    assert!(epoch(&mut rig, seat[0]) > last + 1, "the true chain doesn't go on");
}
