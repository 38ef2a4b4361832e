//! Relays, newsrooms and new keys join a running network, and only with the right signatures.

use lanternwire_directory::{Authority, BadChange, Conduct};
use lanternwire_founding::{AuthorityKeys, Petition, Ticket};
use lanternwire_machine::Disk;
use lanternwire_protocol::*;
use lanternwire_world::Fate;

use crate::repairs::{next, placed};
use crate::rig::{EPOCH, ROUND, Rig, spec, votes_in};

pub fn ticket(rig: &mut Rig, operator: &str, expires: u64, sponsors: &[usize]) -> Box<Ticket> {
    let ticket =
        Ticket::new(&rig.coalition.network, operator.into(), Round(expires), rig.world.rng());
    let mut petition = Petition::Relay(Box::new(ticket));
    sponsors.iter().for_each(|seat| petition.endorse(&rig.coalition.authorities[*seat].authority));
    let Petition::Relay(ticket) = petition else { unreachable!() };
    ticket
}

pub fn admission(rig: &Rig, name: &str, root: NodeId, port: u16) -> Change {
    let replicas = vec![Replica { id: root, address: Address { host: "post".into(), port } }];
    let newsroom = Newsroom { name: name.into(), root, replicas };
    let admission = crate::charters::roster(rig).admission(newsroom);
    let sign = |keys: &AuthorityKeys| Signed::new(admission.clone(), &keys.authority);
    let enough = Thresholds::of(rig.coalition.authorities.len()).some_honest;
    Change::Newsroom(rig.coalition.authorities[..enough].iter().map(sign).collect())
}

fn new_keys(rig: &mut Rig) -> Change {
    let [authority, witness] = [(); 2].map(|()| Identity::generate(rig.world.rng()).id());
    let seat = Seat {
        serial: 1,
        authority,
        witness,
        ..rig.coalition.network.genesis().seats[3].body.clone()
    };
    Change::Seat(Signed::new(seat, &rig.coalition.authorities[3].root))
}

fn new_newsroom(rig: &mut Rig) -> Change {
    let root = Identity::generate(rig.world.rng()).id();
    admission(rig, "Gazette", root, 9)
}

fn joining(rig: &mut Rig, operator: &str) -> Change {
    ticket(rig, operator, 9999, &[0, 1]).redeem(new_relay(rig))
}

pub fn new_relay(rig: &mut Rig) -> NodeId {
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
    assert_eq!(rig.hand_in(0, twice), Err(BadChange::Sponsors { got: 2, want: 3 }));
    let stale = ticket(&mut rig, "late", 1, &[0, 1, 2]).redeem(first);
    assert_eq!(rig.hand_in(0, stale), Err(BadChange::Expired));

    let good = ticket(&mut rig, "newcomer", 999, &[0, 4, 8]);
    rig.hand_in(0, good.redeem(first)).unwrap();
    assert_eq!(rig.hand_in(0, good.redeem(second)), Err(BadChange::Taken));
    rig.hand_in(0, good.redeem(first)).unwrap();
    rig.hand_in(5, good.redeem(second)).unwrap();
    assert_eq!(rig.next().record.members.len(), 10);
    assert_eq!(rig.hand_in(0, good.redeem(third)), Err(BadChange::Used));
    assert_eq!(rig.next().directory().cascades.len(), 2);
}

#[test]
fn a_network_founded_without_relays_starts_as_soon_as_five_have_joined() {
    let mut rig = Rig::new(2, spec(4, 0), &[]);
    for operator in ["a", "b", "c", "d", "e"] {
        let (relay, ticket) = (new_relay(&mut rig), ticket(&mut rig, operator, 999, &[0, 1]));
        rig.hand_in(0, ticket.redeem(relay)).unwrap();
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
    for port in [1, 2] {
        let change = admission(&rig, "The Post", root, port);
        rig.hand_in(0, change).unwrap();
        assert_eq!(rig.next().directory().replicas(MailboxId(5))[0].address.port, port);
    }
    let replayed = admission(&rig, "The Post", root, 1);
    assert_eq!(rig.hand_in(0, replayed), Err(BadChange::Replaced));
}

#[test]
fn only_its_root_replaces_a_seat_and_the_new_keys_then_vote() {
    let mut rig = Rig::new(4, spec(4, 5), &[]);
    rig.next();
    let old = rig.coalition.authorities[3].clone();
    let [authority, witness] = [(); 2].map(|()| Identity::generate(rig.world.rng()));
    let first = rig.coalition.network.genesis().seats[3].body.clone();
    let seat = Seat { serial: 1, authority: authority.id(), witness: witness.id(), ..first };
    let by_thief = Signed::new(seat.clone(), &old.authority);
    assert!(rig.hand_in(0, Change::Seat(Signed { signer: old.root.id(), ..by_thief })).is_err());

    rig.add_seat(AuthorityKeys { authority, witness, ..old.clone() }, None);
    rig.hand_in(0, Change::Seat(Signed::new(seat.clone(), &old.root))).unwrap();
    assert_eq!(rig.next().directory().seats[3].body, seat);
    rig.next();
    rig.crash([1]);
    let signers: Vec<_> = rig.next().certified.signatures.iter().map(|(seat, _)| *seat).collect();
    assert_eq!(signers, [0, 2, 3]);
    assert!(rig.status(3)["state"].as_str().unwrap().contains("replaced"));
}

/// Seat 3 has had its keys replaced, and seat 1 has crashed. The new servers start some rounds later.
fn reseated_with_none_to_spare() -> Rig {
    let mut rig = crate::repairs::started(4, 11, &[]);
    let old = rig.coalition.authorities[3].clone();
    let [authority, witness] = [(); 2].map(|()| Identity::generate(rig.world.rng()));
    let first = rig.coalition.network.genesis().seats[3].body.clone();
    let seat = Seat { serial: 1, authority: authority.id(), witness: witness.id(), ..first };
    rig.hand_in(0, Change::Seat(Signed::new(seat, &old.root))).unwrap();
    let starts = next(&mut rig).directory().starts;
    rig.crash([1, 3]);
    rig.run_to(starts + 10);
    rig.add_seat(AuthorityKeys { authority, witness, ..old }, None);
    rig
}

/// They can't be told from servers that have voted and been put back. See `journal/vote-recovery.md`.
#[test]
fn new_servers_that_start_with_no_seat_to_spare_vote_for_the_next_draw_and_no_sooner() {
    let mut rig = reseated_with_none_to_spare();
    let stopped = rig.place(2).2.id();
    rig.relays.borrow_mut().down.insert(stopped);
    rig.run(ROUND * 20);
    assert!(rig.status(4)["state"].as_str().unwrap().contains("waiting for the next draw"));
    let document = next(&mut rig);
    assert!(!crate::repairs::is_repair(&document) && !placed(&document).contains(&stopped));
}

#[test]
fn a_stand_ins_mark_that_is_left_in_the_folder_does_not_silence_the_new_keys() {
    let mut rig = reseated_with_none_to_spare();
    let mark = Authority::stand_in_file(rig.coalition.authorities[3].authority.id());
    rig.crash([4]);
    rig.world.disk(rig.authorities[4]).write(&mark, 0, b"").unwrap();
    rig.start([4]);
    next(&mut rig);
}

#[test]
fn one_operator_in_five_spellings_gets_one_place_in_a_cascade() {
    let mut spec = spec(4, 9);
    let spellings = ["Café Lab", "Cafe\u{301} Lab", "café lab", "Cafe  Lab", "Ｃａｆｅ\u{a0}Lab"];
    spec.relays.splice(..0, spellings.map(String::from));
    let mut rig = Rig::new(5, spec, &[]);
    let own: Vec<_> = rig.coalition.relays[..5].iter().map(Identity::id).collect();
    for _ in 0..6 {
        let document = rig.next();
        assert_eq!(document.directory().cascades.len(), 2);
        for cascade in &document.directory().cascades {
            assert!(cascade.iter().filter(|one| own.contains(&one.id)).count() <= 1);
        }
    }
}

#[test]
fn a_newsroom_can_not_take_another_spelling_of_a_listed_name() {
    let mut rig = Rig::new(6, spec(4, 5), &[]);
    rig.next();
    for (witness, name) in [(0, "L’Écho"), (1, "l'echo")] {
        let root = Identity::generate(rig.world.rng()).id();
        rig.hand_in(witness, admission(&rig, name, root, 1)).unwrap();
    }
    assert_eq!(rig.next().directory().newsrooms.len(), 2, "one of the two is let in");
    let root = Identity::generate(rig.world.rng()).id();
    for taken in ["NEWSROOM  0", "L'ECHO"] {
        let refused = rig.hand_in(0, admission(&rig, taken, root, 1)).unwrap_err();
        assert!(refused.to_string().contains("another newsroom has that name"));
    }
    assert!(rig.hand_in(0, admission(&rig, "\u{200b} ", root, 1)).is_err());
    rig.hand_in(0, admission(&rig, "Newsroom 00", root, 1)).unwrap();
}

#[test]
fn no_change_brings_in_a_key_of_small_order() {
    let mut rig = Rig::new(1, spec(4, 9), &[]);
    rig.next();
    let weak = NodeId(std::array::from_fn(|at| u8::from(at == 0)));
    let seat =
        Seat { serial: 1, witness: weak, ..rig.coalition.network.genesis().seats[0].body.clone() };
    let changes = [
        ticket(&mut rig, "anybody", 999, &[0, 1]).redeem(weak),
        admission(&rig, "Anybody's Post", weak, 1),
        Change::Seat(Signed::new(seat, &rig.coalition.authorities[0].root)),
    ];
    for change in changes {
        let refusal = BadChange::Malformed("it names a key that anybody could sign with");
        assert_eq!(rig.hand_in(0, change), Err(refusal));
    }
}

#[test]
fn a_replacement_for_a_relay_of_the_only_cascade_is_placed_within_rounds() {
    let mut rig = crate::repairs::started_in_earnest(5);
    let lost = rig.place(2).2.id();
    rig.relays.borrow_mut().down.insert(lost);
    rig.run_to(rig.round() + 10);
    let (new, joined) = (new_relay(&mut rig), rig.round());
    let redeemed = ticket(&mut rig, "replacement", 9999, &[0, 1]).redeem(new);
    rig.hand_in(0, redeemed).unwrap();
    rig.run_to(joined + 12);
    let latest = rig.latest();
    assert!(latest.directory().place_of(new).is_some() && latest.directory().starts <= joined + 12);
}

/// The lapses of the placed relays, when no witness hears any while a reset is due and a change waits.
fn lapses_while_cut_off(change: fn(&mut Rig) -> Change) -> u64 {
    let mut spec = spec(4, 11);
    spec.params.epoch_rounds = 200;
    let mut rig = Rig::new(1, spec, &[]);
    let reset = rig.next().directory().starts + 100;
    let lost = rig.place(2).2.id();
    rig.relays.borrow_mut().down.insert(lost);
    let relays = placed(&next(&mut rig));
    rig.run_to(reset - 15);
    let change = change(&mut rig);
    let all = rig.relays.borrow().keys.keys().copied().collect();
    rig.relays.borrow_mut().down = all;
    rig.run(ROUND * 5);
    rig.hand_in(0, change.clone()).unwrap();
    rig.run_to(reset + 5);
    rig.relays.borrow_mut().down = [lost].into();
    rig.run(ROUND * 10);
    assert_eq!(rig.hand_in(0, change), Err(BadChange::Applied));
    relays.iter().map(|relay| Conduct::ALLOWANCE - rig.lapses_left(*relay)).sum()
}

#[test]
fn seats_that_hear_no_relay_charge_none_whatever_change_waits() {
    let changes = [new_keys, new_newsroom, |rig: &mut Rig| joining(rig, "newcomer")];
    assert_eq!(changes.map(lapses_while_cut_off), [0; 3]);
}

#[test]
fn seats_that_hear_no_relay_leave_the_cascades_running_whatever_change_waits() {
    for change in [new_keys, new_newsroom, |rig: &mut Rig| joining(rig, "newcomer")] {
        let mut rig = Rig::new(1, spec(4, 5), &[]);
        let running = rig.next();
        rig.relays.borrow_mut().down.extend(placed(&running));
        let change = change(&mut rig);
        rig.hand_in(0, change.clone()).unwrap();
        rig.run(EPOCH * 3);
        assert_eq!(rig.latest().epoch(), running.epoch());

        rig.relays.borrow_mut().down.clear();
        assert_eq!(rig.next().directory().cascades.len(), 1);
        assert_eq!(rig.hand_in(0, change), Err(BadChange::Applied));
        assert!(placed(&running).iter().all(|one| rig.lapses_left(*one) == Conduct::ALLOWANCE));
    }
}

#[test]
fn a_change_of_keys_is_certified_though_a_seat_crashes_after_its_report() {
    let mut rig = Rig::new(1, spec(4, 5), &[]);
    let before = rig.next();
    let change = new_keys(&mut rig);
    rig.hand_in(0, change).unwrap();
    let gone = rig.authorities[0].0;
    rig.world.watch(move |one| match one.from == gone && !votes_in(one.bytes).is_empty() {
        true => Fate::Lose,
        false => Fate::Pass,
    });
    let changed = rig.next();
    assert_eq!(changed.directory().seats[3].body.serial, 1);
    assert_eq!(changed.directory().outgoing.as_ref(), Some(&before.directory().seats[3]));

    // Its old key signs nothing later for whoever knows of the change.
    let network = &rig.coalition.network;
    let mut forged = changed.certified.clone();
    forged.directory.epoch = changed.epoch() + 1;
    let digest = forged.directory.digest();
    let sign =
        |seat: u8| (seat, rig.coalition.authorities[usize::from(seat)].authority.sign(&digest));
    forged.signatures = (1..4).map(sign).collect();
    let forged = forged.verify(network).unwrap();
    assert!(!forged.supersedes(&changed.verify(network).unwrap()));
}

#[test]
fn replacements_for_a_whole_cascade_are_placed_within_rounds_of_the_last() {
    let mut rig = crate::repairs::started_in_earnest(5);
    rig.relays.borrow_mut().down.extend(placed(&rig.latest()));
    for operator in ["a", "b", "c", "d", "e"] {
        rig.run_to(rig.round() + 4);
        let change = joining(&mut rig, operator);
        rig.hand_in(0, change).unwrap();
    }
    rig.run_to(rig.round() + 12);
    let (relays, down) = (placed(&rig.latest()), rig.relays.borrow().down.clone());
    assert!(relays.len() == HOPS && relays.iter().all(|relay| !down.contains(relay)));
}

#[test]
fn an_invitation_expires_though_no_document_has_come_since() {
    let mut rig = Rig::new(1, spec(4, 0), &[]);
    let [early, late] = [(); 2].map(|()| ticket(&mut rig, "slow", 20, &[0, 1]));
    let [early, late] = [early, late].map(|one| one.redeem(new_relay(&mut rig)));
    rig.crash(1..4);
    rig.run_to(Round(19));
    rig.hand_in(0, early.clone()).unwrap();
    rig.run_to(Round(22));
    assert_eq!(rig.hand_in(0, late), Err(BadChange::Expired));
    assert_eq!(rig.hand_in(0, early), Ok(()));
}

#[test]
fn a_second_change_to_a_newsroom_or_a_seat_is_refused_while_the_first_waits() {
    let mut rig = Rig::new(1, spec(4, 5), &[]);
    rig.next();
    let root = Identity::generate(rig.world.rng()).id();
    let moves = [1, 2].map(|port| admission(&rig, "The Post", root, port));
    for [first, second] in [moves, [(); 2].map(|()| new_keys(&mut rig))] {
        rig.hand_in(0, first.clone()).unwrap();
        assert_eq!(rig.hand_in(0, second), Err(BadChange::Waiting));
        assert_eq!(rig.hand_in(0, first), Ok(()));
    }
}

#[test]
fn the_signature_of_a_replaced_key_spoils_no_invitation() {
    let mut rig = Rig::new(1, spec(4, 5), &[]);
    rig.next();
    let mut invitation = ticket(&mut rig, "newcomer", 999, &[0, 1, 2, 3]);
    let replaced = Identity::generate(rig.world.rng());
    invitation.sponsors.insert(0, Signed::new(invitation.invitation.clone(), &replaced));
    let change = invitation.redeem(new_relay(&mut rig));
    let trimmed = rig.world.get(rig.witnesses[0]).unwrap().liaison.ledger().trimmed(change);
    assert_eq!(rig.hand_in(0, trimmed), Ok(()));
}

/// Gives the first newsroom the root `new`, whose key is its one replica's too.
pub fn succession(rig: &Rig, new: NodeId, sponsors: usize) -> Change {
    let old = rig.latest().directory().newsrooms[0].clone();
    let Change::Newsroom(signed) = admission(rig, &old.name, new, 1) else { unreachable!() };
    let succession = Succession { admission: signed[0].body.clone(), replaces: old.root };
    let sign = |keys: &AuthorityKeys| Signed::new(succession.clone(), &keys.authority);
    Change::Succession(rig.coalition.authorities[..sponsors].iter().map(sign).collect())
}

#[test]
fn a_quorum_can_give_a_newsroom_a_new_root_key_and_nobody_can_replay_that() {
    let mut rig = Rig::new(1, spec(4, 5), &[]);
    let old = rig.next().directory().newsrooms[0].clone();
    let root = Identity::generate(rig.world.rng()).id();
    let (few, change) = (succession(&rig, root, 2), succession(&rig, root, 3));
    assert_eq!(rig.hand_in(0, few), Err(BadChange::Sponsors { got: 2, want: 3 }));
    let keeps_a_replica = succession(&rig, old.replicas[0].id, 3);
    assert!(matches!(rig.hand_in(0, keeps_a_replica), Err(BadChange::Malformed(_))));
    rig.hand_in(0, change.clone()).unwrap();
    let listed = rig.next().directory().newsrooms.clone();
    assert_eq!(Vec::from_iter(listed.iter().map(|one| (&one.name, one.root))), [(&old.name, root)]);
    assert_eq!(rig.hand_in(0, change.clone()), Err(BadChange::Applied));
    assert!(rig.hand_in(0, admission(&rig, &old.name, old.root, 1)).is_err());

    assert_eq!(rig.hand_in(0, succession(&rig, old.root, 3)), Err(BadChange::Closed));
    let third = Identity::generate(rig.world.rng()).id();
    rig.hand_in(0, succession(&rig, third, 3)).unwrap();
    rig.next();
    assert_eq!(rig.hand_in(0, change), Err(BadChange::Replaced));
}

#[test]
fn a_relay_that_loses_its_key_is_listed_with_the_new_one_though_a_fast_clock_dated_the_old() {
    let mut rig = Rig::new(1, spec(4, 5), &[]);
    let relay = rig.coalition.relays[0].id();
    rig.relays.borrow_mut().issued = Round(1000);
    rig.next();
    rig.relays.borrow_mut().issued = rig.round();
    rig.relays.borrow_mut().wipe(relay);
    let document = rig.next();
    let (cascade, hop) = document.directory().place_of(relay).unwrap();
    let listed = &document.directory().cascades[usize::from(cascade)][hop.index()];
    assert_eq!(listed.mix_key.0, [1; 32]);
}
