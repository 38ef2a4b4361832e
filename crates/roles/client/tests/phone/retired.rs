//! A directory that retired keys have forged, and how a new phone gets rid of it.

use lanternwire_client::{Event, voids};
use lanternwire_directory::Authority;
use lanternwire_founding::AuthorityKeys;
use lanternwire_machine::CallId;
use lanternwire_protocol::wire::{Request, Response};
use lanternwire_protocol::*;
use lanternwire_rig::{add_authority, add_witness};
use lanternwire_witness::Witness;

use crate::rig::{Rig, params, petition};

/// Gives a seat new online keys, and starts its new servers.
pub fn rekey(rig: &mut Rig, at: usize) {
    let [authority, witness] = [(); 2].map(|()| Identity::generate(rig.world.rng()));
    let (old, first) = (&rig.coalition.authorities[at], &rig.coalition.network.genesis().seats[at]);
    let seat =
        Seat { serial: 1, authority: authority.id(), witness: witness.id(), ..first.body.clone() };
    let change = Request::Change(Box::new(Change::Seat(Signed::new(seat, &old.root))));
    let servers = [old.witness.id(), old.authority.id()].map(|id| rig.node(id));
    let to = first.body.witness_site();
    rig.coalition.authorities[at] = AuthorityKeys { authority, witness, ..old.clone() };
    let submitter = rig.phones(1);
    petition(&mut rig.world, submitter, (CallId(u64::MAX), to), &change);
    rig.run(1);
    rig.world.kill(submitter);
    rig.run(2 * rig.params.epoch_rounds);
    servers.into_iter().for_each(|server| rig.world.kill(server));
    let Rig { world, coalition, lies, .. } = rig;
    let keys = &coalition.authorities[at];
    add_witness(world, coalition, at, lies.wrap(keys.witness.id(), Witness::open));
    add_authority(world, &coalition.network, keys, Authority::open);
    rig.run(rig.params.epoch_rounds);
}

/// A network in which three seats of four have new keys, its directory, and the keys as they were.
fn rekeyed() -> (Rig, Roster, Vec<AuthorityKeys>) {
    let mut rig = Rig::new(Params { epoch_rounds: 20, lead_rounds: 5, ..params() }, 5);
    let retired = rig.coalition.authorities.clone();
    (0..3).for_each(|seat| rekey(&mut rig, seat));
    let early = rig.phones(1);
    let real = rig.roster(early);
    rig.world.kill(early);
    assert_eq!(real.seats.iter().filter(|seat| seat.body.serial == 1).count(), 3);
    (rig, real, retired)
}

/// A directory with a false newsroom root. The fourth seat lies, and its root puts it ahead.
fn forge(
    rig: &mut Rig,
    retired: &[AuthorityKeys],
    epoch: Epoch,
    cascades: Vec<Cascade>,
) -> Certified {
    let founding = Roster::founding(&rig.coalition.network);
    let mut directory = Directory { epoch, cascades, ..Directory::clone(&founding) };
    directory.params.rules = Rules::CURRENT;
    directory.newsrooms[0].root = Identity::generate(rig.world.rng()).id();
    let ahead = Seat { serial: 99, ..directory.seats[3].body.clone() };
    directory.seats[3] = Signed::new(ahead, &retired[3].root);
    let signatures = retired.iter().map(|keys| keys.authority.sign(&directory.digest()));
    Certified { signatures: (0..).zip(signatures).collect(), directory }
}

/// Whether a new phone, whose date is so many days on, takes the only directory that it is shown.
fn takes(rig: &mut Rig, forged: &Certified, days: u64) -> bool {
    let (forged, false_root) = (forged.clone(), forged.directory.newsrooms[0].root);
    rig.lie(move |_, request| {
        use Request::{Directory, DirectoryAfter, Object as Named};
        let wants_one =
            matches!(request, DirectoryAfter(_) | Directory(_) | Named(Object::Directory { .. }));
        wants_one.then(|| Response::Directory(Box::new(forged.clone())))
    });
    let phone = rig.add_phones(1);
    rig.world.skew(phone, days as i64 * 86_400_000);
    rig.run(60);
    let is_taken = rig.phone(phone).events.iter().any(|one| has_root(one, false_root));
    rig.world.kill(phone);
    rig.lie(|_, _| None);
    is_taken
}

#[test]
fn a_new_phone_that_only_a_thief_answers_takes_no_directory_from_retired_keys() {
    let (mut rig, real, retired) = rekeyed();
    let mut forged = forge(&mut rig, &retired, Epoch(1000), real.cascades.clone());
    let lapsed = Charter::LIFE_DAYS + Charter::GRACE_DAYS;
    assert!(takes(&mut rig, &forged, lapsed - 1), "nothing tells it that they are retired");
    assert!(!takes(&mut rig, &forged, lapsed), "their charter has expired");

    let genesis = rig.coalition.network.clone();
    rig.coalition.network = genesis.clone().with_checkpoint(real);
    assert!(!takes(&mut rig, &forged, 0), "its app came with their successors");

    // Nor can they borrow the life of the next charter, which is public.
    let phone = rig.phones(1);
    crate::charters::amend(&mut rig, phone, |one| one.expires = Round(u64::MAX));
    forged.directory.charters = rig.roster(phone).charters.clone();
    let signatures = retired.iter().map(|keys| keys.authority.sign(&forged.directory.digest()));
    forged.signatures = (0..).zip(signatures).collect();
    assert!(matches!(forged.verify(&genesis), Err(BadDirectory::Seats)));
}

fn has_root(event: &Event, root: NodeId) -> bool {
    matches!(event, Event::Directory(one) if one.newsrooms[0].root == root)
}

#[test]
fn a_new_phone_that_took_a_directory_from_retired_keys_comes_back_and_its_tip_arrives() {
    let (mut rig, real, retired) = rekeyed();
    let epochs = [Epoch(1_000_000), real.epoch, Epoch(1)];
    for (epoch, cascades) in epochs.into_iter().zip([vec![], real.cascades.clone(), vec![]]) {
        let forged = forge(&mut rig, &retired, epoch, cascades);
        let false_root = forged.directory.newsrooms[0].root;
        let founding = Roster::founding(&rig.coalition.network).name();
        let mut is_due = true;
        rig.lie(move |_, request| {
            let is_first = *request == Request::DirectoryAfter(Epoch(0))
                || matches!(request, Request::Object(Object::Directory { base, .. }) if *base == founding)
                    && std::mem::take(&mut is_due);
            is_first.then(|| Response::Directory(Box::new(forged.clone())))
        });
        let phone = rig.add_phones(1);
        rig.run(10);
        let is_forged = |event: &_| has_root(event, false_root);
        assert_eq!(rig.phone(phone).count(is_forged), 1, "epoch {epoch}");
        assert_eq!(rig.roster(phone).newsrooms, real.newsrooms, "epoch {epoch}");

        rig.world.kill(phone);
        rig.world.start(phone).unwrap();
        rig.connect(phone);
        assert_eq!(rig.phone(phone).count(is_forged), 0, "it is gone from the disk");
        let text = format!("after epoch {epoch}");
        rig.send(phone, &text);
        rig.until(60, "the tip arrives", |rig| rig.texts().contains(&text));
        rig.world.kill(phone);
    }
}

#[test]
fn retired_keys_cannot_pass_for_a_network_that_was_put_back() {
    let (mut rig, real, retired) = rekeyed();
    for epoch in [real.epoch, Epoch(1000)] {
        let mut forged = forge(&mut rig, &retired, epoch, real.cascades.clone());
        forged.directory.starts = real.starts + 1;
        let signatures = retired.iter().map(|keys| keys.authority.sign(&forged.directory.digest()));
        forged.signatures = (0..).zip(signatures).collect();
        let forged = forged.verify(&rig.coalition.network).unwrap();
        assert!(!voids(&forged, &real) && voids(&real, &forged));
    }
}
