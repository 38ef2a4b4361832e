//! A network that is put back while some servers are off. Those return with the documents that it has lost.

use lanternwire_directory::Archive;
use lanternwire_founding::Spec;
use lanternwire_machine::Disk;
use lanternwire_protocol::{Epoch, Params};
use lanternwire_store::MemoryDisk;
use lanternwire_world::{Handle, Node};

use crate::charters::amend;
use crate::rig::{Phone, Rig, params};
use crate::rollbacks::lose_new_keys;

const EPOCH: u64 = 20;
/// The fewest that can recover their votes while one is off.
const SEATS: usize = 5;

type Change = fn(&mut Rig, Handle<Phone>);

const NOTHING: Change = |_, _| {};
const CHARTER: Change = |rig, phone| amend(rig, phone, |it| it.params.lanes = 2);
const NEW_KEYS: Change = |rig, phone| lose_new_keys(rig, phone, 1);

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
    /// `away` epochs anew.
    fn after(change: Change, off: fn(&Rig) -> Vec<Node>, away: u64) -> Self {
        let params = Params { epoch_rounds: EPOCH, lead_rounds: 5, ..params() };
        let mut rig = Rig::of(Spec::named(params, SEATS, 10, 1), Default::default());
        let (phone, kept) = (rig.phones(1), off(&rig));
        let mut rest = rig.authorities.clone();
        rest.extend(rig.relays.iter().chain(&rig.witnesses).map(|id| rig.node(*id)));
        rest.extend(&rig.replicas);
        rest.retain(|one| !kept.contains(one));
        let copies = Vec::from_iter(rest.iter().map(|one| rig.world.disk(*one).clone()));
        let saved = epoch(&mut rig, rest[0]);
        change(&mut rig, phone);
        rig.run(12 * EPOCH);
        let lost = epoch(&mut rig, *kept.first().unwrap_or(&rest[0]));
        rest.iter().chain(&kept).chain([&phone.0]).for_each(|one| rig.world.kill(*one));
        let backups = Vec::from_iter(rest.iter().map(|one| rig.world.disk(*one).clone()));
        for (server, copy) in rest.iter().zip(copies) {
            *rig.world.disk(*server) = copy;
            rig.world.start(*server).unwrap();
        }
        let (first, limit) = (rest[0], rig.params.rounds((away + 1) * EPOCH));
        assert!(rig.world.run_until(limit, |world| world.status(first)["epoch"] == saved + away));
        let phone = rig.phones(1);
        kept.iter().for_each(|server| rig.world.start(*server).unwrap());
        Self { rig, kept, rest, phone, lost, backups }
    }

    /// The roll-back is undone, from a backup that was made just before it. Those that are `left` keep
    /// the epoch that was signed meanwhile.
    fn undone(left: fn(&Rig) -> Vec<Node>) -> Self {
        let Self { mut rig, mut rest, phone, lost, backups, .. } =
            Self::after(NOTHING, |_| Vec::new(), 1);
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
    let mut returned = Returned::after(NOTHING, followers, 1);
    returned.rig.run(EPOCH);
    let first = returned.kept[0];
    assert!(
        epoch(&mut returned.rig, first) < returned.lost,
        "they wait for the network to pass them"
    );
    returned.all_go_on();
}

#[test]
fn servers_that_return_with_a_seats_lost_keys_lead_no_other_back() {
    for away in [1, 18] {
        Returned::after(NEW_KEYS, followers, away).goes_on();
    }
}

/// The rest of the network can't be told from a thief of the retired keys.
#[test]
#[should_panic(expected = "the network has been led back")]
fn nor_do_those_that_return_with_the_lost_keys_of_two_seats_of_five() {
    Returned::after(|rig, phone| lose_new_keys(rig, phone, 2), followers, 1).goes_on();
}

#[test]
fn a_seat_that_returns_with_lost_epochs_or_a_lost_charter_takes_part_again() {
    for (change, away) in [(NOTHING, 1), (NOTHING, 14), (CHARTER, 16)] {
        Returned::after(change, last_seat, away).the_last_seat_takes_part();
    }
}

#[test]
fn so_does_one_whose_witness_or_authority_returns_alone() {
    Returned::after(CHARTER, followers, 1).the_last_seat_takes_part();
    Returned::after(CHARTER, |rig| vec![rig.authorities[SEATS - 1]], 1).the_last_seat_takes_part();
}

/// Only a quorum of the keys that it knows could bring it back, and that would need its own.
#[test]
#[should_panic(expected = "they stay with the lost chain")]
fn so_does_one_that_returns_with_another_seats_lost_keys() {
    Returned::after(NEW_KEYS, last_seat, 1).the_last_seat_takes_part();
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

/// The document that would follow its own starts earlier than that, so it looks like the lost one.
#[test]
#[should_panic(expected = "they stay with the lost chain")]
fn and_that_seat_takes_part_again() {
    Returned::undone(last_seat).the_last_seat_takes_part();
}

#[test]
fn a_seat_keeps_the_lost_documents_apart_and_a_restart_does_not_bring_them_back() {
    let mut returned = Returned::after(CHARTER, last_seat, 1);
    returned.all_go_on();
    for server in returned.kept.clone() {
        let Returned { rig, rest, lost, .. } = &mut returned;
        let files = rig.world.disk(server).list().unwrap();
        assert!(files.iter().any(|name| name.starts_with(&format!("abandoned-{lost}-"))));
        for epoch in (1..epoch(rig, server)).map(Epoch) {
            let [own, live] = [server, rest[0]]
                .map(|one| Archive::load(rig.world.disk(one), epoch).unwrap().unwrap());
            assert_eq!(own.directory(), live.directory());
        }
        rig.world.kill(server);
        rig.world.start(server).unwrap();
    }
    assert!(returned.are_level(&returned.kept.clone()));
}
