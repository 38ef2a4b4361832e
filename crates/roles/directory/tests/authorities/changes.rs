//! Relays, newsrooms and new keys join a running network, and only with the right signatures.

use lanternwire_directory::BadChange;
use lanternwire_founding::{AuthorityKeys, Petition, Ticket};
use lanternwire_protocol::*;

use crate::rig::{Rig, spec};

fn hand_in(rig: &mut Rig, change: Change) -> Result<(), BadChange> {
    rig.world.with(rig.witnesses[0], |one, _| one.liaison.change(change)).unwrap()
}

fn ticket(rig: &mut Rig, operator: &str, expires: u64, sponsors: &[usize]) -> Box<Ticket> {
    let ticket =
        Ticket::new(&rig.coalition.network, operator.into(), Round(expires), rig.world.rng());
    let mut petition = Petition::Relay(Box::new(ticket));
    sponsors.iter().for_each(|seat| petition.endorse(&rig.coalition.authorities[*seat].authority));
    let Petition::Relay(ticket) = petition else { unreachable!() };
    ticket
}

fn new_relay(rig: &mut Rig) -> NodeId {
    let key = Identity::generate(rig.world.rng());
    rig.relays.borrow_mut().keys.insert(key.id(), key.clone());
    key.id()
}

#[test]
fn an_invitation_takes_three_of_nine_and_works_once() {
    let mut rig = Rig::new(1, spec(9, 9), &[]);
    rig.next();
    let [first, second, third] = [(); 3].map(|()| new_relay(&mut rig));
    let Change::Relay { mut invitations, redemption } =
        ticket(&mut rig, "liars", 999, &[0, 1]).redeem(first)
    else {
        unreachable!()
    };
    invitations.push(invitations[0].clone());
    let twice = Change::Relay { invitations, redemption };
    assert_eq!(hand_in(&mut rig, twice), Err(BadChange::Sponsors { got: 2, want: 3 }));
    let stale = ticket(&mut rig, "late", 1, &[0, 1, 2]).redeem(first);
    assert_eq!(hand_in(&mut rig, stale), Err(BadChange::Expired));

    let good = ticket(&mut rig, "newcomer", 999, &[0, 4, 8]);
    hand_in(&mut rig, good.redeem(first)).unwrap();
    rig.world.with(rig.witnesses[5], |one, _| one.liaison.change(good.redeem(second)).unwrap());
    assert_eq!(rig.next().record.members.len(), 10);
    assert_eq!(hand_in(&mut rig, good.redeem(third)), Err(BadChange::Used));
    assert_eq!(rig.next().directory().cascades.len(), 2);
}

#[test]
fn a_network_founded_without_relays_starts_as_soon_as_five_have_joined() {
    let mut rig = Rig::new(2, spec(4, 0), &[]);
    for operator in ["a", "b", "c", "d", "e"] {
        let (relay, ticket) = (new_relay(&mut rig), ticket(&mut rig, operator, 999, &[0, 1]));
        hand_in(&mut rig, ticket.redeem(relay)).unwrap();
        assert!(rig.next().directory().cascades.is_empty());
    }
    let due = rig.latest().directory().due();
    let first = rig.next();
    assert_eq!(first.directory().cascades.len(), 1);
    assert!(first.directory().starts < due);
}

#[test]
fn a_newsroom_keeps_its_mailbox_when_it_moves_and_can_not_be_moved_back() {
    let mut rig = Rig::new(3, spec(4, 5), &[]);
    rig.next();
    let root = Identity::generate(rig.world.rng()).id();
    let admission = |rig: &Rig, port| {
        let replicas = vec![Replica { id: root, address: Address { host: "post".into(), port } }];
        let newsroom = Newsroom { name: "The Post".into(), root, replicas };
        let admission = Admission { network: rig.coalition.network.id(), newsroom };
        let sign = |keys: &AuthorityKeys| Signed::new(admission.clone(), &keys.authority);
        Change::Newsroom(rig.coalition.authorities[..2].iter().map(sign).collect())
    };
    for port in [1, 2] {
        let change = admission(&rig, port);
        hand_in(&mut rig, change).unwrap();
        assert_eq!(rig.next().directory().replicas(MailboxId(5))[0].address.port, port);
    }
    let replayed = admission(&rig, 1);
    assert_eq!(hand_in(&mut rig, replayed), Err(BadChange::Replaced));
}

#[test]
fn only_its_root_replaces_a_seat_and_the_new_keys_then_vote() {
    let mut rig = Rig::new(4, spec(4, 5), &[]);
    rig.next();
    let old = rig.coalition.authorities[3].clone();
    let [authority, witness] = [(); 2].map(|()| Identity::generate(rig.world.rng()));
    let first = rig.coalition.network.seats[3].body.clone();
    let seat = Seat { serial: 1, authority: authority.id(), witness: witness.id(), ..first };
    let by_thief = Signed::new(seat.clone(), &old.authority);
    assert!(hand_in(&mut rig, Change::Seat(Signed { signer: old.root.id(), ..by_thief })).is_err());

    rig.add_seat(AuthorityKeys { authority, witness, ..old.clone() }, None);
    hand_in(&mut rig, Change::Seat(Signed::new(seat.clone(), &old.root))).unwrap();
    assert_eq!(rig.next().directory().seats[3].body, seat);
    rig.next();
    rig.crash([1]);
    let signers: Vec<_> = rig.next().certified.signatures.iter().map(|(seat, _)| *seat).collect();
    assert_eq!(signers, [0, 2, 3]);
    assert!(rig.status(3)["state"].as_str().unwrap().contains("replaced"));
}
