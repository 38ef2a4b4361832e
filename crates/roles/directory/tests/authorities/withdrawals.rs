//! Invitations, relays and newsrooms leave by their own key or a quorum's, and by nobody else's.

use lanternwire_directory::BadChange;
use lanternwire_directory::talk::Talk;
use lanternwire_founding::Petition;
use lanternwire_machine::{Input, Machine};
use lanternwire_protocol::*;

use crate::changes::{admission, new_relay, succession, ticket};
use crate::charters::{audited, rekeyed, started};
use crate::rig::{ROUND, Rig, spec};

fn change(petition: Petition) -> Change {
    let Petition::Withdrawal { signed, invitations, .. } = petition else { unreachable!() };
    Change::Withdrawal { signed, invitations }
}

pub fn by_seats(rig: &Rig, of: Withdrawn, seats: usize) -> Change {
    let keys = &rig.coalition.authorities;
    let mut petition = Petition::withdrawal(rig.coalition.network.id(), of, &keys[0].authority);
    keys[..seats].iter().for_each(|one| petition.endorse(&one.authority));
    change(petition)
}

pub fn by_key(rig: &Rig, of: Withdrawn, key: &Identity) -> Change {
    change(Petition::withdrawal(rig.coalition.network.id(), of, key))
}

#[test]
fn a_withdrawn_invitation_enrols_nobody_even_in_the_same_document() {
    for has_file in [true, false] {
        let mut rig = Rig::new(1, spec(4, 9), &[]);
        rig.next();
        let (leaked, stranger) = (ticket(&mut rig, "Trusted", 9999, &[0, 1]), new_relay(&mut rig));
        let withdrawal = match has_file {
            true => change(leaked.withdraw()),
            false => by_seats(&rig, Withdrawn::Invitation(leaked.invitation.ticket), 3),
        };
        rig.hand_in(0, leaked.redeem(stranger)).unwrap();
        rig.hand_in(1, withdrawal.clone()).unwrap();
        for _ in 0..2 {
            assert!(rig.next().record.member(stranger).is_none());
        }
        assert_eq!(rig.hand_in(0, leaked.redeem(stranger)), Err(BadChange::Withdrawn));
        assert_eq!(rig.hand_in(0, withdrawal), Err(BadChange::Applied));
    }
}

#[test]
fn a_ticket_that_nobody_invited_leaves_no_tombstone_and_a_used_one_retires_no_relay() {
    let mut rig = Rig::new(1, spec(4, 9), &[]);
    rig.next();
    let (key, real) =
        (Identity::generate(rig.world.rng()), ticket(&mut rig, "Ours", 9999, &[0, 1]));
    let made_up = by_key(&rig, Withdrawn::Invitation(key.id()), &key);
    assert_eq!(rig.hand_in(0, made_up.clone()), Err(BadChange::Unsponsored(3)));
    let Change::Withdrawal { signed, .. } = made_up else { unreachable!() };
    let borrowed = Change::Withdrawal { signed, invitations: real.sponsors.clone() };
    assert!(matches!(rig.hand_in(0, borrowed), Err(BadChange::Malformed(_))));

    let relay = new_relay(&mut rig);
    rig.hand_in(0, real.redeem(relay)).unwrap();
    rig.next();
    assert_eq!(rig.hand_in(0, change(real.withdraw())), Err(BadChange::Redeemed(relay)));
}

#[test]
fn a_relay_is_retired_by_itself_or_a_quorum_and_is_neither_placed_nor_blamed_again() {
    for is_own in [true, false] {
        let mut rig = Rig::new(1, spec(9, 11), &[]);
        rig.next();
        let (key, neighbour) = (rig.place(2).2, rig.place(1).2);
        let (relay, of) = (key.id(), Withdrawn::Relay(key.id()));
        for unfit in [by_seats(&rig, of, 5), by_key(&rig, of, &neighbour)] {
            assert!(matches!(rig.hand_in(0, unfit), Err(BadChange::Sponsors { want: 6, .. })));
        }
        rig.hand_in(0, if is_own { by_key(&rig, of, &key) } else { by_seats(&rig, of, 6) })
            .unwrap();
        let retired = Standing::Retired { epoch: rig.latest().epoch() + 1 };
        for epochs in 0..4 {
            let document = rig.next();
            assert_eq!(document.standing(relay), retired);
            assert!(document.directory().relays().all(|(listed, _)| listed != relay));
            assert_eq!(
                (document.directory().cascades.len(), document.record.expelled().count()),
                (2, 0)
            );
            if epochs == 1 {
                rig.relays.borrow_mut().down.insert(relay);
            }
        }
    }
}

#[test]
fn retiring_is_no_escape_from_a_proof() {
    for is_in_time in [true, false] {
        let mut rig = Rig::new(1, spec(4, 11), &[]);
        rig.next();
        let (key, (relay, proof)) = (rig.place(2).2, rig.fork(2));
        rig.hand_in(0, by_key(&rig, Withdrawn::Relay(relay), &key)).unwrap();
        if !is_in_time {
            rig.next();
        }
        rig.submit(1, proof);
        assert_eq!(Vec::from_iter(rig.next().record.expelled()), [relay]);
    }
}

/// With one newsroom, whose replies are kept for three terms.
fn rig_with_a_newsroom() -> (Rig, Identity) {
    let mut spec = spec(9, 5);
    let keep_rounds = 3 * spec.params.epoch_rounds;
    spec.params = Params { keep_rounds, list_rounds: keep_rounds, ..spec.params };
    let mut rig = Rig::new(1, spec, &[]);
    rig.next();
    let root = rig.coalition.newsrooms[0].root.clone();
    (rig, root)
}

#[test]
fn a_newsroom_closes_by_its_key_or_a_quorum_and_is_unlisted_once_its_replies_have_expired() {
    for is_own in [true, false] {
        let (mut rig, root) = rig_with_a_newsroom();
        let (of, mailbox) = (Withdrawn::Newsroom(root.id()), MailboxId(9));
        let replica = rig.coalition.newsrooms[0].replicas[0].clone();
        for unfit in [by_seats(&rig, of, 5), by_key(&rig, of, &replica)] {
            assert!(matches!(rig.hand_in(0, unfit), Err(BadChange::Sponsors { want: 6, .. })));
        }
        let closing = if is_own { by_key(&rig, of, &root) } else { by_seats(&rig, of, 6) };
        rig.hand_in(0, closing.clone()).unwrap();
        let first = rig.next().directory().clone();
        let Closure { name, ends, .. } = first.closure(mailbox).unwrap().clone();
        assert_eq!(ends, first.starts + first.params.keep_rounds);
        while rig.latest().directory().starts < ends {
            assert!(rig.latest().directory().newsroom(mailbox).is_some());
            assert_eq!(rig.hand_in(0, closing.clone()), Err(BadChange::Applied));
            rig.next();
        }
        let last = rig.latest().certified.clone();
        assert!(last.directory.newsrooms.is_empty() && !last.directory.is_in_service(mailbox));
        assert_eq!(last.directory.newsroom_name(mailbox), Some(&*name));
        assert_eq!(Delta::between(&first, &last).apply(&first), Some(last));

        assert_eq!(rig.hand_in(0, closing), Err(BadChange::NoNewsroom));
        assert_eq!(rig.hand_in(0, admission(&rig, &name, root.id(), 3)), Err(BadChange::Closed));
        let new = Identity::generate(rig.world.rng()).id();
        rig.hand_in(0, admission(&rig, &name, new, 3)).unwrap();
        assert_eq!(rig.next().directory().mailbox_of_newsroom(new), Some(MailboxId(10)));
    }
}

#[test]
fn a_new_root_key_reopens_a_newsroom_that_a_thief_of_the_old_one_closed() {
    for is_in_time in [true, false] {
        let (mut rig, stolen) = rig_with_a_newsroom();
        let closing = by_key(&rig, Withdrawn::Newsroom(stolen.id()), &stolen);
        rig.hand_in(0, closing.clone()).unwrap();
        if !is_in_time {
            assert_eq!(rig.next().directory().closures.len(), 1);
        }
        let new = Identity::generate(rig.world.rng()).id();
        rig.hand_in(0, succession(&rig, new, 6)).unwrap();
        for _ in 0..5 {
            let document = rig.next();
            assert!(document.directory().closures.is_empty());
            assert_eq!(document.directory().mailbox_of_newsroom(new), Some(MailboxId(9)));
        }
        assert_eq!(rig.hand_in(0, closing), Err(BadChange::NoNewsroom));
    }
}

#[test]
fn a_quorum_completes_an_owners_withdrawal_after_a_sponsor_has_changed_its_keys() {
    let mut rig = started(4);
    let (leaked, keys) = (ticket(&mut rig, "Leaked", 9999, &[0, 1]), rekeyed(&mut rig, 0));
    rig.hand_in(1, keys).unwrap();
    rig.next();
    let mut petition = leaked.withdraw();
    rig.coalition.authorities[1..].iter().for_each(|keys| petition.endorse(&keys.authority));
    let ledger = rig.world.get(rig.witnesses[1]).unwrap().liaison.ledger().clone();
    rig.hand_in(1, ledger.trimmed(change(petition))).unwrap();
    assert!(rig.next().record.withdrawn.contains(&leaked.invitation.ticket));
}

#[test]
fn a_retired_relay_with_a_new_invitation_is_told_that_it_needs_a_new_key() {
    let mut rig = Rig::new(1, spec(4, 6), &[]);
    rig.next();
    let key = rig.place(2).2;
    rig.hand_in(0, by_key(&rig, Withdrawn::Relay(key.id()), &key)).unwrap();
    rig.next();
    let again = ticket(&mut rig, "Again", 9999, &[0, 1]).redeem(key.id());
    assert!(rig.hand_in(0, again).unwrap_err().to_string().contains("needs a new key"));
}

#[test]
fn an_owner_withdraws_alone_after_a_sponsor_has_changed_its_keys() {
    let mut rig = started(4);
    let [leaked, unfinished] = [&[0, 1][..], &[0]].map(|by| ticket(&mut rig, "Leaked", 9999, by));
    let keys = rekeyed(&mut rig, 0);
    rig.hand_in(1, keys).unwrap();
    rig.next();
    let [withdrawal, unfinished] = [&leaked, &unfinished].map(|one| change(one.withdraw()));
    assert_eq!(rig.hand_in(1, unfinished), Err(BadChange::Unsponsored(3)));
    assert_eq!(rig.hand_in(1, withdrawal.clone()), Err(BadChange::NotYet));
    rig.run(ROUND);
    rig.hand_in(1, withdrawal).unwrap();
    assert_eq!(rig.next().record.withdrawn, [leaked.invitation.ticket].into());
    audited(&rig);
}

#[test]
fn no_authority_seconds_a_withdrawal_that_a_witness_has_made_up() {
    let mut rig = started(4);
    let (real, keys) = (ticket(&mut rig, "Ours", 9999, &[0, 1]), rekeyed(&mut rig, 0));
    rig.hand_in(1, keys).unwrap();
    rig.next();
    let (liar, own) = (rig.coalition.authorities[3].witness.clone(), change(real.withdraw()));
    let forged = |edit: &dyn Fn(&mut Signed<Withdrawal>, &mut Signed<Invitation>)| {
        let Change::Withdrawal { mut signed, mut invitations } = own.clone() else { panic!() };
        edit(&mut signed[0], &mut invitations[0]);
        Change::Withdrawal { signed, invitations }
    };
    let junk = liar.sign(&Digest::default());
    let asked = [
        forged(&|owner, _| owner.signature = junk),
        forged(&|owner, _| *owner = Signed::new(owner.body, &liar)),
        forged(&|_, sponsor| sponsor.signature = junk),
        own.clone(),
    ];
    let answers = asked.map(|change| {
        let bytes = Talk::WantSecond(Box::new(change)).to_message();
        rig.world.with(rig.authorities[1], |one, io| {
            one.handle(Input::Peer { from: liar.id(), bytes }, io);
            io.actions.len()
        })
    });
    assert_eq!(answers, [0, 0, 0, 1].map(Some));
}
