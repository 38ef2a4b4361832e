//! A coalition changes its seats, its parameters and its version, and only with its roots' consent.

use std::sync::Arc;

use lanternwire_adversary::authority::Behaviour::{Censor, Equivocate, Silent};
use lanternwire_auditor::audit;
use lanternwire_directory::talk::Talk;
use lanternwire_directory::{BadChange, Document, Ledger};
use lanternwire_founding::{AuthorityKeys, Beacon, Proposal};
use lanternwire_machine::Duration;
use lanternwire_protocol::*;
use lanternwire_rig::{newcomer, ratify};
use lanternwire_world::Fate;
use rand::Rng as _;
use rand::seq::IteratorRandom;

use crate::repairs::is_repair;
use crate::rig::{EPOCH, NEXT, ROUND, Rig, spec};

/// A change, and the words in which it is refused.
type Edit<T> = (fn(&mut T), &'static str);

pub fn started(seats: usize) -> Rig {
    let mut rig = Rig::new(1, spec(seats, 5), &[]);
    rig.next();
    rig
}

pub fn roster(rig: &Rig) -> Roster {
    rig.latest().verify(&rig.coalition.network).unwrap()
}

pub fn unchanged(rig: &Rig) -> Proposal {
    Proposal::unchanged(&roster(rig))
}

/// Seats go by the order in which the rig was given them.
pub fn signed(rig: &mut Rig, proposal: Proposal, by: impl IntoIterator<Item = usize>) -> Change {
    let seats = Vec::from_iter(by.into_iter().map(|at| rig.coalition.authorities[at].clone()));
    ratify(&rig.coalition.network, &roster(rig), proposal, &seats, rig.world.rng())
}

/// Starts a newcomer's servers, which wait for their seat.
pub fn applicant(rig: &mut Rig) -> Vec<Signed<Seat>> {
    let (keys, seat) = newcomer(rig.authorities.len(), rig.world.rng());
    rig.coalition.authorities.push(keys.clone());
    rig.add_seat(keys, None);
    vec![seat]
}

pub fn root(rig: &Rig, seat: usize) -> Vec<NodeId> {
    vec![rig.coalition.authorities[seat].root.id()]
}

fn applicants(rig: &mut Rig, count: usize) -> Vec<Signed<Seat>> {
    (0..count).flat_map(|_| applicant(rig)).collect()
}

fn roots(rig: &Rig, seats: std::ops::Range<usize>) -> Vec<NodeId> {
    seats.flat_map(|seat| root(rig, seat)).collect()
}

pub fn enact(rig: &mut Rig, at: usize, change: Change) -> Arc<Document> {
    rig.hand_in(at, change.clone()).unwrap();
    let document = rig.next();
    assert_eq!(rig.hand_in(at, change), Err(BadChange::Applied));
    document
}

/// Starts servers with new keys for a seat. Gives the change that seats them.
pub fn rekeyed(rig: &mut Rig, at: usize) -> Change {
    let old = rig.coalition.authorities[at].clone();
    let [authority, witness] = [(); 2].map(|()| Identity::generate(rig.world.rng()));
    let listed = roster(rig).seats.iter().find(|one| one.signer == old.root.id()).unwrap().clone();
    let seat = Seat { serial: 1, authority: authority.id(), witness: witness.id(), ..listed.body };
    let keys = AuthorityKeys { authority, witness, earlier: vec![old.authority.clone()], ..old };
    rig.coalition.authorities.push(keys.clone());
    rig.add_seat(keys.clone(), None);
    Change::Seat(Signed::new(seat, &keys.root))
}

pub fn audited(rig: &Rig) -> Ledger {
    let mut ledger = Ledger::founding(&rig.coalition.network);
    for document in rig.documents.values().skip(1) {
        audit(&ledger, document).unwrap();
        ledger.append(document.clone()).unwrap();
    }
    ledger
}

fn certify(directory: Directory, seats: &[AuthorityKeys]) -> Certified {
    let signatures = seats.iter().map(|keys| keys.authority.sign(&directory.digest()));
    Certified { signatures: (0..).zip(signatures).collect(), directory }
}

#[test]
fn parameters_change_at_the_next_draw_and_in_no_repair() {
    let mut rig = crate::repairs::started(4, 11, &[]);
    let old = roster(&rig).settings();
    let params = Params { lanes: 2, slot_rounds: 3, epoch_rounds: 20, relay_loops: 256, ..old };
    let proposal = Proposal { params, ..unchanged(&rig) };
    let change = signed(&mut rig, proposal, 0..3);
    rig.hand_in(0, change).unwrap();
    let stopped = rig.place(2).2.id();
    rig.relays.borrow_mut().down.insert(stopped);
    assert!(is_repair(&crate::repairs::next(&mut rig)));
    assert_eq!(roster(&rig).settings(), old);

    let first = crate::repairs::next(&mut rig);
    assert!(!is_repair(&first));
    assert_eq!(roster(&rig).settings(), params);
    assert_eq!(rig.next().directory().starts, first.directory().starts + 20);
    assert_eq!(audited(&rig).roster().settings(), params);
}

#[test]
fn a_charter_takes_a_quorum_of_roots_and_only_one_follows_each() {
    let mut rig = started(4);
    let [one, other] = [2, 3].map(|lanes| Proposal {
        params: Params { lanes, ..roster(&rig).settings() },
        ..unchanged(&rig)
    });
    let Change::Charter(mut few) = signed(&mut rig, one.clone(), 0..2) else { unreachable!() };
    let (digest, third) = (few.signed.charter.digest(), &rig.coalition.authorities[2]);
    let by_online_key = (third.root.id(), third.authority.sign(&digest));
    few.signed.signatures.extend([few.signed.signatures[0], by_online_key]);
    let short = BadCharter::UnderSigned { whose: "present", got: 2, want: 3 };
    assert_eq!(rig.hand_in(0, Change::Charter(few)), Err(short.into()));

    let [one, other] = [one, other].map(|proposal| signed(&mut rig, proposal, 0..3));
    rig.hand_in(0, one.clone()).unwrap();
    assert_eq!(rig.hand_in(0, other.clone()), Err(BadChange::Waiting));
    enact(&mut rig, 0, one);
    assert_eq!(rig.hand_in(0, other), Err(BadChange::Overtaken));
}

#[test]
fn no_quorum_can_sign_an_unsafe_charter() {
    let mut rig = started(7);
    let proposal = unchanged(&rig);
    let Change::Charter(sound) = signed(&mut rig, proposal, 0..7) else { unreachable!() };
    let edits: [Edit<Charter>; 9] = [
        (|one| one.params.round_ms += 1, "round_ms can't change"),
        (|one| one.params.keep_rounds += 1, "keep_rounds can't change"),
        (|one| one.params.lanes = 0, "lanes is 0"),
        (|one| one.seats.truncate(4), "5 must stay"),
        (|one| one.seats.swap(0, 1), "the new ones last"),
        (|one| one.seats[6] = one.seats[0], "lists each once"),
        (|one| one.seats.truncate(6), "needs a fresh key"),
        (|one| one.seats[0].serial = 1, "not its charter's"),
        (|one| one.version = Version(0), "can't be switched off"),
    ];
    for (edit, refusal) in edits {
        let mut bad = sound.clone();
        edit(&mut bad.signed.charter);
        let sign =
            |keys: &AuthorityKeys| (keys.root.id(), keys.root.sign(&bad.signed.charter.digest()));
        bad.signed.signatures = rig.coalition.authorities.iter().map(sign).collect();
        let said = rig.hand_in(0, Change::Charter(bad)).unwrap_err().to_string();
        assert!(said.contains(refusal), "{said}");
    }
}

#[test]
fn a_tenth_seat_votes_and_moves_no_newsrooms_mailbox() {
    let mut rig = started(9);
    let proposal = Proposal { joining: applicant(&mut rig), ..unchanged(&rig) };
    let change = signed(&mut rig, proposal, 0..10);
    assert_eq!(enact(&mut rig, 0, change).certified.signatures.len(), 6);
    let listed = roster(&rig);
    assert!(listed.newsroom(MailboxId(9)).is_some());
    assert_eq!(listed.seat(MailboxId(10)).unwrap().signer, root(&rig, 9)[0]);

    rig.crash(0..3);
    assert_eq!(rig.next().certified.signatures.len(), 7);
    rig.crash([3]);
    let last = rig.latest().epoch();
    rig.run(EPOCH * 3);
    assert_eq!(audited(&rig).epoch(), last, "six are no quorum of ten");
}

#[test]
fn a_quorum_replaces_a_seat_while_all_the_others_are_dead() {
    let mut rig = started(9);
    rig.crash(0..3);
    let (joining, leaving) = (applicant(&mut rig), root(&rig, 0));
    let proposal = Proposal { joining, leaving, ..unchanged(&rig) };
    let unconfirmed = signed(&mut rig, proposal.clone(), 3..10);
    let short = BadCharter::UnderSigned { whose: "new", got: 7, want: 8 };
    assert_eq!(rig.hand_in(3, unconfirmed), Err(short.into()));

    let change = signed(&mut rig, Proposal { absent: 2, ..proposal }, 3..10);
    enact(&mut rig, 3, change);
    // The absent find their shares in the document, and the seed can't do without them.
    rig.start([1, 2]);
    rig.next();
    rig.crash(3..6);
    rig.next();
    assert_eq!(audited(&rig).beacon().unwrap().threshold(), 5);
}

#[test]
fn a_coalition_grows_from_one_seat_to_five_and_loses_its_founder() {
    let mut rig = started(1);
    for seats in 2..=5 {
        let proposal = Proposal { joining: applicant(&mut rig), ..unchanged(&rig) };
        let change = signed(&mut rig, proposal, 0..seats);
        enact(&mut rig, 0, change);
    }
    let proposal = Proposal { leaving: root(&rig, 0), ..unchanged(&rig) };
    let change = signed(&mut rig, proposal, 1..5);
    enact(&mut rig, 1, change);
    assert!(rig.status(0)["state"].as_str().unwrap().contains("holds no seat"));
    rig.crash([0, 1]);
    rig.next();
    assert_eq!(audited(&rig).roster().seat(MailboxId(0)), None);
}

#[test]
fn four_seats_become_nine_in_two_charters_and_three_of_those_are_replaced_in_one() {
    let mut rig = started(4);
    for (count, seats) in [(2, 6), (3, 9)] {
        let proposal = Proposal { joining: applicants(&mut rig, count), ..unchanged(&rig) };
        let change = signed(&mut rig, proposal, 0..seats);
        enact(&mut rig, 0, change);
    }
    let (joining, leaving) = (applicants(&mut rig, 3), roots(&rig, 0..3));
    let proposal = Proposal { joining, leaving, ..unchanged(&rig) };
    let change = signed(&mut rig, proposal, 3..12);
    enact(&mut rig, 3, change);
    // That leaves a bare quorum, of which three have just come.
    rig.crash(0..6);
    rig.next();
    let ledger = audited(&rig);
    assert!(ledger.roster().charter().roots().eq(roots(&rig, 3..12)));
    assert!(ledger.roster().newsroom(MailboxId(4)).is_some());
}

#[test]
fn several_seats_change_only_if_neither_leavers_nor_newcomers_make_a_quorum_with_the_liars() {
    let last = roster(&started(1)).charter().clone();
    let seats = |range: std::ops::Range<usize>| {
        range.map(|at| SeatKeys { root: NodeId([at as u8; 32]), serial: 0 }).collect()
    };
    for (old, new) in (1..=31).flat_map(|old| (1..=31).map(move |new| (old, new))) {
        for stay in (0..=old.min(new)).filter(|stay| stay + 1 < old.max(new)) {
            let last = Charter { seats: seats(0..old), ..last.clone() };
            let (serial, previous, beacon) = (1, last.digest(), Digest([1; 32]));
            let seats = seats(old - stay..old - stay + new);
            let next = Charter { serial, previous, beacon, seats, ..last.clone() };
            let is_safe = |seats| {
                let Thresholds { quorum, liars, .. } = Thresholds::of(seats);
                seats - stay + liars < quorum && stay >= quorum
            };
            assert_eq!(next.check_after(&last).is_ok(), is_safe(old) && is_safe(new));
        }
    }
}

#[test]
fn newcomers_may_not_share_a_key_a_name_or_an_address() {
    let mut rig = started(4);
    let joining = applicants(&mut rig, 2);
    let edits: [fn(&mut Seat, &Seat); 3] = [
        |own, other| own.witness = other.authority,
        |own, other| own.name = other.name.to_uppercase(),
        |own, other| own.authority_address = other.witness_address.public(),
    ];
    for edit in edits {
        let mut seat = joining[1].body.clone();
        edit(&mut seat, &joining[0].body);
        let second = Signed::new(seat, &rig.coalition.authorities[5].root);
        let proposal = Proposal { joining: vec![joining[0].clone(), second], ..unchanged(&rig) };
        let change = signed(&mut rig, proposal, 0..6);
        assert!(matches!(rig.hand_in(0, change), Err(BadChange::Malformed(_))));
    }
}

/// The relays know no other witness, so only that one can tell them of the heir.
#[test]
fn a_lone_seats_witness_learns_of_its_heir_though_the_first_copy_is_lost() {
    let mut rig = started(1);
    let (joining, leaving) = (applicant(&mut rig), root(&rig, 0));
    let proposal = Proposal { joining, leaving, ..unchanged(&rig) };
    let change = signed(&mut rig, proposal, [1, 0]);
    rig.hand_in(0, change).unwrap();
    let (witness, lost) = (rig.witnesses[0], std::cell::Cell::new(0));
    rig.world.watch(move |passing| {
        let is_document = matches!(Talk::from_message(passing.bytes), Some(Talk::Document(_)));
        let is_lost = is_document && passing.to == witness.0 && lost.replace(lost.get() + 1) == 0;
        if is_lost { Fate::Lose } else { Fate::Pass }
    });
    let handover = rig.next();
    rig.run(ROUND * 2);
    assert_eq!(handover.directory().charters.len(), 1);
    assert_eq!(rig.world.get(witness).unwrap().liaison.ledger().epoch(), handover.epoch());
}

#[test]
fn a_seats_former_owner_can_not_take_it_back_alone() {
    let mut rig = started(4);
    let (joining, leaving) = (applicant(&mut rig), root(&rig, 3));
    let proposal = Proposal { joining, leaving, ..unchanged(&rig) };
    let handed_on = signed(&mut rig, proposal, [0, 1, 2, 4]);
    enact(&mut rig, 0, handed_on);
    let again = Seat { serial: 2, ..rig.coalition.network.genesis().seats[3].body.clone() };
    let taken = Signed::new(again, &rig.coalition.authorities[3].root);
    assert!(rig.hand_in(0, Change::Seat(taken.clone())).is_err(), "the seat is taken back");

    let mut forged = rig.next().directory().clone();
    forged.seats[3] = taken;
    assert!(certify(forged, &rig.coalition.authorities).verify(&rig.coalition.network).is_err());
}

#[test]
fn shares_that_were_stolen_before_every_seat_changed_its_keys_foretell_no_seed() {
    let mut rig = started(4);
    let stolen = rig.coalition.authorities.clone();
    for at in 0..4 {
        let change = rekeyed(&mut rig, at);
        rig.hand_in(at, change).unwrap();
        assert_eq!(rig.next().directory().seats[at].body.serial, 1);
        rig.next();
    }
    let beacon = Beacon::founding(&rig.coalition.network).unwrap();
    let is_foretold = |document: &Document| {
        let shares = stolen.iter().flat_map(|keys| &keys.beacon);
        let parts = shares.map(|share| (share.seat, beacon.sign(share, document.epoch())));
        beacon.combine(document.epoch(), &mut parts.collect()) == Some(document.record.beacon)
    };
    let proposal = Proposal { renews_beacon: true, ..unchanged(&rig) };
    let change = signed(&mut rig, proposal, 4..8);
    assert!(is_foretold(&enact(&mut rig, 4, change)));
    assert!(!is_foretold(&rig.next()), "the old shares still give the seed");

    let ledger = audited(&rig);
    let (beacon, dealing) = (ledger.beacon().unwrap(), ledger.record().dealing.clone().unwrap());
    let opens =
        |(at, keys): (u8, &AuthorityKeys)| beacon.open(&dealing, at % 4, &keys.authority).is_some();
    let opened = Vec::from_iter((0..).zip(&rig.coalition.authorities).map(opens));
    assert_eq!(opened, [[false; 4], [true; 4]].concat());
}

#[test]
fn new_keys_that_wait_behind_a_change_of_seats_come_in_next_and_find_their_share() {
    let mut rig = started(5);
    let proposal = Proposal { leaving: root(&rig, 0), ..unchanged(&rig) };
    let (charter, keys) = (signed(&mut rig, proposal, 1..5), rekeyed(&mut rig, 4));
    rig.hand_in(1, keys).unwrap();
    assert_eq!(enact(&mut rig, 1, charter).directory().seats[3].body.serial, 0);
    assert_eq!(rig.next().directory().seats[3].body.serial, 1);
    rig.crash([0, 1, 4]);
    rig.next();
    audited(&rig);
}

#[test]
fn a_holder_of_a_charter_takes_nothing_from_the_seats_before_it() {
    let mut rig = started(4);
    let (network, before) = (rig.coalition.network.clone(), roster(&rig));
    let proposal = Proposal { joining: applicant(&mut rig), ..unchanged(&rig) };
    let change = signed(&mut rig, proposal, 0..5);
    let handover = enact(&mut rig, 0, change).directory().clone();
    let (held, founders) = (roster(&rig), &rig.coalition.authorities[..3]);
    let later = |directory: &Directory| {
        certify(Directory { epoch: Epoch(1000), ..directory.clone() }, founders).verify(&network)
    };
    assert!(later(&Directory { former: Vec::new(), ..handover.clone() }).is_err());

    // Their roots may even sign a longer chain of their own.
    let mut rival = before.clone();
    for _ in 0..2 {
        let next = ratify(&network, &rival, Proposal::unchanged(&rival), founders, rig.world.rng());
        let Change::Charter(next) = next else { unreachable!() };
        let charters = [&rival.charters[..], &[next.signed]].concat();
        rival = later(&Directory { charters, ..Directory::clone(&rival) }).unwrap();
    }
    for forged in [later(&before).unwrap(), later(&handover).unwrap(), rival] {
        assert!(!forged.supersedes(&held) && !forged.discredits(&held));
    }
    assert!(held.discredits(&later(&before).unwrap()));
}

#[test]
fn an_audit_finds_parameters_or_a_key_that_no_charter_names() {
    let mut rig = started(4);
    let ledger = audited(&rig);
    let proposal = Proposal { renews_beacon: true, ..unchanged(&rig) };
    let change = signed(&mut rig, proposal, 0..4);
    let document = enact(&mut rig, 0, change);
    let edits: [Edit<Document>; 3] = [
        (|one| one.certified.directory.params.lanes = 1, "the parameters differ"),
        (|one| one.certified.directory.charters.clear(), "the charters differ"),
        (|one| one.record.dealing = None, "the record differs"),
    ];
    for (edit, fault) in edits {
        let mut altered = Document::clone(&document);
        edit(&mut altered);
        assert!(audit(&ledger, &altered).unwrap_err().to_string().contains(fault));
    }
}

#[test]
fn an_expired_charter_certifies_nothing_but_its_renewal() {
    let mut rig = started(4);
    let proposal = Proposal { expires: rig.round() + 40, ..unchanged(&rig) };
    let change = signed(&mut rig, proposal.clone(), 0..3);
    enact(&mut rig, 0, change);
    assert!(rig.status(0)["problems"].to_string().contains("the charter has 0 days left"));
    rig.run_to(proposal.expires + 2);
    let last = rig.latest().epoch();
    rig.run(EPOCH * 4);
    assert_eq!(rig.latest().epoch(), last);
    assert!(rig.status(0)["state"].as_str().unwrap().contains("waiting for a new charter"));

    let proposal = Proposal { expires: Round(10_000), ..unchanged(&rig) };
    let renewal = signed(&mut rig, proposal, 0..3);
    enact(&mut rig, 0, renewal);
    rig.next();
}

#[test]
fn a_version_is_switched_on_only_once_a_quorum_speaks_it() {
    let mut rig = Rig::upgraded(1, spec(4, 5));
    rig.next();
    let restart = |rig: &mut Rig, running: usize, seat: usize, speaks| {
        rig.crash([running]);
        rig.coalition.network = rig.coalition.network.clone().speaking(speaks);
        rig.add_seat(rig.coalition.authorities[seat].clone(), None);
        rig.next();
    };
    (2..4).for_each(|seat| restart(&mut rig, seat, seat, Version::NEWEST));
    let proposal = Proposal { version: NEXT, ..unchanged(&rig) };
    let change = signed(&mut rig, proposal, 0..4);
    rig.hand_in(0, change).unwrap();
    for _ in 0..3 {
        assert!(rig.next().directory().charters.is_empty());
    }
    restart(&mut rig, 4, 2, NEXT);
    assert_eq!(rig.next().directory().charters[0].charter.version, NEXT);
    assert!(rig.status(5)["state"].as_str().unwrap().contains("upgrade this program"));

    restart(&mut rig, 5, 3, NEXT);
    rig.crash([0]);
    rig.next();
    audited(&rig);
}

#[test]
fn liars_splits_and_restarts_around_a_change_of_seats_never_give_two_documents() {
    change_seats_amid_faults(|_| 1);
}

/// Three join nine seats, or three are replaced. If three only left, six would hold two liars.
#[test]
fn nor_do_they_around_a_change_of_several() {
    change_seats_amid_faults(|seed| if seed % 3 == 0 { 2 } else { 3 });
}

/// Two seats lie. From just before the reports on, others are split off, killed and restarted.
fn change_seats_amid_faults(count: fn(u64) -> usize) {
    for seed in crate::agreement::seeds() {
        let lie = [Equivocate, Equivocate, Censor, Silent][(seed / 3 % 4) as usize];
        let (first, count) = (1 + (seed % 5) as usize, count(seed));
        let mut rig = Rig::new(seed, spec(9, 10), &[(first, Equivocate), (first + 1, lie)]);
        rig.next();
        let joining = applicants(&mut rig, if seed % 3 == 0 { 0 } else { count });
        let leaving = rig.world.rng().random_range(0..9 - count);
        let leaving = roots(&rig, leaving..leaving + if seed % 3 == 1 { 0 } else { count });
        let proposal = Proposal { joining, leaving: leaving.clone(), ..unchanged(&rig) };
        let all = 0..rig.authorities.len();
        let change = signed(&mut rig, proposal, all.clone());
        rig.hand_in(8, change).unwrap();
        rig.run_to_reports(Duration::ZERO);
        for turn in 0..24 {
            let most = if turn % 4 == 3 { 4 * ROUND } else { Duration::from_millis(12) };
            let pause = rig.world.rng().random_range(Duration::ZERO..most);
            rig.run(pause);
            let count = rig.world.rng().random_range(1..=5);
            let some = all.clone().choose_multiple(rig.world.rng(), count);
            rig.world.heal();
            match rig.world.rng().random_range(0..3) {
                0 => rig.world.partition(rig.seats(some)),
                1 => {
                    rig.crash(some.clone());
                    rig.start(some);
                }
                _ => {}
            }
        }
        rig.world.heal();
        println!("seed {seed}");
        (0..4).for_each(|_| _ = rig.next_within(8));
        rig.run(ROUND * 4);
        let ledger = audited(&rig);
        assert_eq!(ledger.roster().charter().serial, 1);
        for seat in all
            .filter(|at| !(first..first + 2).contains(at) && !leaving.contains(&root(&rig, *at)[0]))
        {
            assert_eq!(rig.epoch_at(seat), ledger.epoch(), "seat {seat}");
        }
    }
}
