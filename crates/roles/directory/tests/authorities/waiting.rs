//! A change that has to wait holds up no other, and one that could not take effect is refused.

use lanternwire_directory::{BadChange, Item};
use lanternwire_founding::{Proposal, Spec};
use lanternwire_protocol::*;

use crate::changes::{admission, new_relay, succession, ticket};
use crate::charters::{
    applicant, audited, enact, rekeyed, root, roster, signed, started, unchanged,
};
use crate::rig::{EPOCH, ROUND, Rig, spec};
use crate::withdrawals::{by_key, by_seats};

/// Hands in a charter for a fifth seat, which can't come in unless all four report.
fn add_fifth(rig: &mut Rig, expires: Round) -> Vec<Signed<Seat>> {
    let joining = applicant(rig);
    let proposal = Proposal { joining: joining.clone(), absent: 1, expires, ..unchanged(rig) };
    let change = signed(rig, proposal, [0, 1, 2, 4]);
    (0..3).for_each(|at| rig.hand_in(at, change.clone()).unwrap());
    joining
}

#[test]
fn a_charter_that_waits_for_a_lost_seat_gives_way_to_the_one_that_replaces_it() {
    let mut rig = started(4);
    rig.crash([3]);
    let joining = add_fifth(&mut rig, Round(20_000));
    rig.next();
    let (leaving, expires) = (root(&rig, 3), Round(10_000));
    let proposal = Proposal { joining, leaving, absent: 1, expires, ..unchanged(&rig) };
    let change = signed(&mut rig, proposal, [0, 1, 2, 4]);
    enact(&mut rig, 0, change);
    assert_eq!(audited(&rig).roster().charter().expires, expires);
}

#[test]
fn a_charter_that_a_seat_holds_up_while_it_answers_gives_way_after_one_draw() {
    for seed in 1..=4 {
        let mut rig = Rig::new(seed, spec(4, 5), &[]);
        rig.next();
        let relays = rig.coalition.relays.iter().map(Identity::id);
        rig.world.with(rig.witnesses[3], |one, _| one.deaf_to.extend(relays));
        add_fifth(&mut rig, Round(20_000));
        assert!(rig.next().directory().charters.is_empty());
        let proposal = unchanged(&rig);
        let renewal = signed(&mut rig, proposal, 0..3);
        enact(&mut rig, 0, renewal);
    }
}

#[test]
fn a_charter_that_waits_comes_in_when_its_seat_is_back_unless_it_has_expired() {
    for (life, seats) in [(10_000, 5), (40, 4)] {
        let mut rig = started(4);
        rig.crash([3]);
        let expires = rig.round() + life;
        add_fifth(&mut rig, expires);
        rig.run(ROUND * 45);
        rig.start([3]);
        (0..2).for_each(|_| _ = rig.next());
        assert_eq!(roster(&rig).seats.len(), seats);
    }
}

#[test]
fn a_charter_that_waits_does_not_lengthen_the_life_of_the_one_in_force() {
    let mut rig = started(4);
    let proposal = Proposal { expires: rig.round() + 50, ..unchanged(&rig) };
    let change = signed(&mut rig, proposal.clone(), 0..3);
    enact(&mut rig, 0, change);
    rig.crash([3]);
    add_fifth(&mut rig, Round(20_000));
    rig.run_to(proposal.expires + 2);
    let last = rig.latest().epoch();
    rig.run(EPOCH * 3);
    assert_eq!(rig.latest().epoch(), last);

    let proposal = Proposal { expires: Round(10_000), ..unchanged(&rig) };
    let renewal = signed(&mut rig, proposal, 0..3);
    enact(&mut rig, 0, renewal);
}

#[test]
fn a_charter_that_has_given_way_is_not_promised_the_draw_again() {
    let mut rig = started(4);
    rig.crash([3]);
    let proposal = Proposal { joining: applicant(&mut rig), absent: 1, ..unchanged(&rig) };
    let (fifth, proposal) = (signed(&mut rig, proposal, [0, 1, 2, 4]), unchanged(&rig));
    rig.hand_in(0, fifth.clone()).unwrap();
    rig.next();
    let renewal = signed(&mut rig, proposal, 0..3);
    rig.hand_in(0, renewal.clone()).unwrap();
    rig.start([3]);
    rig.run(ROUND * 2);
    assert_eq!(rig.hand_in(0, fifth), Err(BadChange::Waiting));
    enact(&mut rig, 0, renewal);
}

#[test]
fn a_seat_that_comes_back_just_as_the_later_charter_is_sent_round_knows_it_for_the_later() {
    let mut rig = started(4);
    rig.world.partition(rig.seats([3]));
    add_fifth(&mut rig, Round(20_000));
    rig.next();
    let proposal = unchanged(&rig);
    let renewal = signed(&mut rig, proposal, 0..3);
    rig.world.heal();
    let document = enact(&mut rig, 0, renewal.clone());
    let mut reported = document.record.basis.items.iter();
    assert!(reported.all(|item| !matches!(item, Item::Change(other) if *other != renewal)));
}

#[test]
fn a_witness_that_was_down_when_a_change_was_handed_in_takes_no_rival() {
    let mut rig = started(4);
    let [charter, rival_charter] = [10_000, 20_000].map(|expires| {
        let proposal = Proposal { expires: Round(expires), ..unchanged(&rig) };
        signed(&mut rig, proposal, 0..3)
    });
    let [post, rival_post] = ["Post"; 2].map(|name| newsroom(&mut rig, name));
    rig.world.crash(rig.witnesses[3].0);
    [charter, post].into_iter().for_each(|change| rig.hand_in(0, change).unwrap());
    rig.run(ROUND);
    rig.world.start(rig.witnesses[3].0).unwrap();
    rig.run(ROUND);
    for rival in [rival_charter, rival_post] {
        assert_eq!(rig.hand_in(3, rival), Err(BadChange::Waiting));
    }
}

fn newsroom(rig: &mut Rig, name: &str) -> Change {
    let root = Identity::generate(rig.world.rng()).id();
    admission(rig, name, root, 9)
}

#[test]
fn a_second_newsroom_of_one_name_is_refused_whichever_key_is_lower() {
    let mut rig = started(4);
    let first = newsroom(&mut rig, "Post");
    rig.hand_in(0, first).unwrap();
    for _ in 0..8 {
        let second = newsroom(&mut rig, "POST");
        assert_eq!(rig.hand_in(0, second), Err(BadChange::Waiting));
    }
    let other = newsroom(&mut rig, "Gazette");
    assert_eq!(enact(&mut rig, 0, other).directory().newsrooms.len(), 3);
}

#[test]
fn the_last_mailbox_is_promised_once() {
    let full = Spec::named(spec(1, 5).params, 1, 5, MAX_MAILBOXES - 2);
    let mut rig = Rig::new(1, full, &[]);
    rig.next();
    let [last, extra] = ["Last", "Extra"].map(|name| newsroom(&mut rig, name));
    let proposal = Proposal { joining: applicant(&mut rig), ..unchanged(&rig) };
    let charter = signed(&mut rig, proposal, 0..2);
    rig.hand_in(0, last).unwrap();
    for late in [extra, charter] {
        assert_eq!(rig.hand_in(0, late), Err(BadChange::Waiting));
    }
}

#[test]
fn a_change_that_a_waiting_one_would_void_is_refused() {
    let mut rig = started(9);
    let (old, new) = (rig.coalition.newsrooms[0].root.clone(), Identity::generate(rig.world.rng()));
    let close = by_key(&rig, Withdrawn::Newsroom(old.id()), &old);
    rig.hand_in(0, succession(&rig, new.id(), 6)).unwrap();
    assert_eq!(rig.hand_in(0, close.clone()), Err(BadChange::Waiting));
    // A thief of the old key can't keep the new one out like that.
    rig.hand_in(1, close).unwrap();
    rig.hand_in(1, succession(&rig, new.id(), 6)).unwrap();

    let (leaked, relay) = (ticket(&mut rig, "Leaked", 9999, &[0, 1, 2]), new_relay(&mut rig));
    rig.hand_in(0, by_seats(&rig, Withdrawn::Invitation(leaked.invitation.ticket), 6)).unwrap();
    assert_eq!(rig.hand_in(0, leaked.redeem(relay)), Err(BadChange::Taken));
}

#[test]
fn a_seat_can_not_move_to_where_another_is_or_is_about_to_be() {
    let mut rig = started(4);
    let moved = |rig: &mut Rig, at: usize, witness_address: Endpoint| {
        let seat = Seat { serial: 1, witness_address, ..roster(rig).seats[at].body.clone() };
        let change = Change::Seat(Signed::new(seat, &rig.coalition.authorities[at].root));
        rig.hand_in(0, change)
    };
    let taken = roster(&rig).seats[2].body.witness_address.clone();
    let free = Endpoint { peers: "elsewhere:1".parse().unwrap(), public_port: 2 };
    assert!(moved(&mut rig, 3, taken).unwrap_err().to_string().contains("another seat"));
    assert_eq!(moved(&mut rig, 3, free.clone()), Ok(()));
    assert_eq!(moved(&mut rig, 1, free), Err(BadChange::Waiting));
}

#[test]
fn new_keys_are_refused_where_the_other_seats_can_never_make_a_quorum() {
    let mut rig = started(2);
    let keys = rekeyed(&mut rig, 1);
    assert!(rig.hand_in(0, keys).unwrap_err().to_string().contains("--add-seat"));
}

#[test]
fn a_witness_refuses_an_old_petition_by_a_root_key_that_has_been_replaced() {
    let mut rig = started(4);
    let [stolen, new] = [(); 2].map(|()| Identity::generate(rig.world.rng()).id());
    for root in [stolen, new] {
        let change = succession(&rig, root, 3);
        enact(&mut rig, 0, change);
        rig.next();
    }
    let rename = admission(&rig, "Gazette", stolen, 1);
    assert_eq!(rig.hand_in(0, rename), Err(BadChange::Closed));
    let unrelated = newsroom(&mut rig, "Gazette");
    enact(&mut rig, 0, unrelated);
}

#[test]
fn noise_grows_with_the_newsrooms_and_none_is_admitted_past_what_it_hides() {
    let noisy = Params { relay_loops: Params::WITH_NOISE, ..spec(1, 5).params };
    let params = Params { least_line: noisy.line_for_noise(151), ..noisy };
    let mut rig = Rig::new(1, Spec::named(params, 1, 5, 149), &[]);
    rig.next();
    let noise = |rig: &Rig| roster(rig).params.noise_for(usize::from(roster(rig).mailbox_count()));
    assert_eq!(noise(&rig), 5 * 150);
    let last = newsroom(&mut rig, "Last");
    enact(&mut rig, 0, last);
    assert_eq!(noise(&rig), 5 * 151);
    let extra = newsroom(&mut rig, "Extra");
    assert_eq!(rig.hand_in(0, extra.clone()), Err(BadChange::TooLittleNoise));

    let (least_line, max_batch) = (noisy.line_for_noise(152), 2 * params.max_batch);
    let params = Params { least_line, max_batch, mailbox_cells: 2000, ..params };
    let proposal = Proposal { params, ..unchanged(&rig) };
    let charter = signed(&mut rig, proposal, 0..1);
    enact(&mut rig, 0, charter);
    enact(&mut rig, 0, extra);
    let now = audited(&rig).roster().params;
    assert_eq!((noise(&rig), now.max_batch, now.mailbox_cells), (5 * 152, max_batch, 2000));
}
