//! A seat lists its gateways with its online key, and nobody else can.

use lanternwire_directory::BadChange;
use lanternwire_founding::Proposal;
use lanternwire_protocol::*;

use crate::charters::{
    applicant, audited, enact, rekeyed, root, roster, signed, started, unchanged,
};
use crate::repairs::{is_repair, next};
use crate::rig::Rig;

const ONE: &str = "https://one.example/tips";
const TWO: &str = "https://two.example:8443";

fn sites(urls: &[&str]) -> Vec<Site> {
    urls.iter().map(|url| url.parse().unwrap()).collect()
}

fn body(rig: &Rig, serial: u32, urls: &[&str]) -> Gateways {
    Gateways { network: rig.coalition.network.id(), serial, sites: sites(urls) }
}

fn list(rig: &Rig, seat: usize, serial: u32, urls: &[&str]) -> Change {
    let key = &rig.coalition.authorities[seat].authority;
    Change::Gateways(Signed::new(body(rig, serial, urls), key))
}

fn relist(rig: &mut Rig, seat: usize, serial: u32, urls: &[&str]) {
    let change = list(rig, seat, serial, urls);
    enact(rig, 1, change);
}

/// Each seat's sites, or none where its witness serves.
fn listed(rig: &Rig) -> Vec<Vec<Site>> {
    let roster = roster(rig);
    let own = |seat| Some(roster.sites_of(seat)).filter(|it| *it != [seat.body.witness_site()]);
    roster.seats.iter().map(|seat| own(seat).unwrap_or_default()).collect()
}

/// Every document passes the audit, and its delta from any earlier one makes it again.
fn assert_followed(rig: &Rig) {
    audited(rig);
    for (epoch, base) in rig.documents.iter().skip(1) {
        for new in rig.documents.range(*epoch + 1..).map(|(_, one)| &one.certified) {
            let delta = Delta::between(base.directory(), new);
            let is_same = base.directory().gateways == new.directory.gateways;
            assert_eq!(delta.rest.directory.gateways.is_empty(), is_same);
            let sent: Delta = codec::decode(&codec::encode(&delta)).unwrap();
            assert_eq!(sent.apply(base.directory()).as_ref(), Some(new));
        }
    }
}

#[test]
fn a_seat_lists_its_gateways_and_goes_back_to_its_witness_and_nobody_can_replay_a_list() {
    let mut rig = started(4);
    relist(&mut rig, 2, 1, &[ONE, TWO]);
    assert_eq!(listed(&rig), [vec![], vec![], sites(&[ONE, TWO]), vec![]]);
    rig.next();
    relist(&mut rig, 2, 2, &[]);
    assert!(listed(&rig).concat().is_empty());
    for serial in [1, 2] {
        assert_eq!(rig.hand_in(1, list(&rig, 2, serial, &[ONE, TWO])), Err(BadChange::Relisted));
    }
    assert_followed(&rig);
}

#[test]
fn a_list_takes_effect_in_a_repair() {
    let mut rig = crate::repairs::started(4, 11, &[]);
    rig.hand_in(0, list(&rig, 0, 1, &[ONE])).unwrap();
    assert_eq!(rig.hand_in(0, list(&rig, 0, 2, &[TWO])), Err(BadChange::Waiting));
    let stopped = rig.place(2).2.id();
    rig.relays.borrow_mut().down.insert(stopped);
    assert!(is_repair(&next(&mut rig)));
    assert_eq!(listed(&rig)[0], sites(&[ONE]));
}

#[test]
fn only_a_sound_list_by_a_seats_authority_key_is_taken() {
    let mut rig = started(4);
    let (keys, sound) = (rig.coalition.authorities[0].clone(), body(&rig, 1, &[ONE]));
    let mut refusal = |signed| rig.hand_in(1, Change::Gateways(signed)).unwrap_err().to_string();
    for other in [&keys.witness, &keys.root] {
        assert!(refusal(Signed::new(sound.clone(), other)).contains("holds no seat"));
    }
    let forged = Signed { signer: keys.authority.id(), ..Signed::new(sound.clone(), &keys.root) };
    assert!(refusal(forged).contains("signature is not valid"));
    let edits: [(fn(&mut Gateways), _); 4] = [
        (|one| one.network = Digest::default(), "another network"),
        (|one| one.sites = sites(&[ONE; MAX_SITES + 1]), "too many"),
        (|one| one.sites[0].path = "/a\r\nHost: b".into(), "out of range"),
        (|one| one.sites[0].key = Some(NodeId([0; 32])), "anybody could sign"),
    ];
    for (edit, words) in edits {
        let mut bad = sound.clone();
        edit(&mut bad);
        assert!(refusal(Signed::new(bad, &keys.authority)).contains(words), "{words}");
    }
}

#[test]
fn a_list_survives_new_keys_which_can_replace_it_whatever_serial_a_thief_has_used() {
    let mut rig = started(4);
    relist(&mut rig, 3, u32::MAX, &[ONE]);
    let new_keys = rekeyed(&mut rig, 3);
    enact(&mut rig, 1, new_keys);
    assert_eq!(listed(&rig)[3], sites(&[ONE]));
    relist(&mut rig, 4, 1, &[TWO]);
    assert_eq!(listed(&rig)[3], sites(&[TWO]));
    assert_eq!(rig.hand_in(1, list(&rig, 3, u32::MAX, &[ONE])), Err(BadChange::Unseated));
    assert_followed(&rig);
}

#[test]
fn a_list_goes_with_its_seat_and_passes_to_no_other() {
    let mut rig = started(4);
    relist(&mut rig, 0, 1, &[ONE]);
    relist(&mut rig, 3, 1, &[TWO]);
    rig.hand_in(1, list(&rig, 0, 2, &[ONE, TWO])).unwrap();
    let (joining, leaving) = (applicant(&mut rig), root(&rig, 0));
    let proposal = Proposal { joining, leaving, ..unchanged(&rig) };
    let change = signed(&mut rig, proposal, 0..5);
    enact(&mut rig, 1, change);
    assert_eq!(listed(&rig), [vec![], vec![], sites(&[TWO]), vec![]]);
    assert_followed(&rig);
}
