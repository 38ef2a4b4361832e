//! What each release published is audited under its rules, and its networks go on under today's.

use std::sync::{Arc, mpsc};

use lanternwire_auditor::audit;
use lanternwire_directory::talk::Talk;
use lanternwire_directory::{Archive, Document, Ledger};
use lanternwire_founding::{Coalition, Proposal};
use lanternwire_machine::{Disk, Input, Machine, Rng};
use lanternwire_protocol::*;
use lanternwire_rig::{found, ratify};
use lanternwire_store::{MemoryDisk, snapshot};
use lanternwire_world::Fate;
use rand::SeedableRng;

use crate::changes::admission;
use crate::rig::{EPOCH, Rig, ballot_in, spec};

const VECTORS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../vectors");

/// A stored genesis, and a disk with the documents in `folder`.
fn stored(genesis: &str, folder: &str) -> (Network, MemoryDisk) {
    let read = |name: &str| std::fs::read(format!("{VECTORS}/{name}"));
    let genesis: SignedGenesis = codec::decode(&read(genesis).unwrap()).unwrap();
    let mut disk = MemoryDisk::new();
    for name in (1..).map(|epoch| Archive::file_name(Epoch(epoch))) {
        let Ok(bytes) = read(&format!("{folder}/{name}")) else { break };
        disk.write(&name, 0, &bytes).unwrap();
    }
    (genesis.verify().unwrap(), disk)
}

/// Audits all that the disk holds, and gives each document with the ledger before it.
fn audit_all(network: &Network, disk: &mut MemoryDisk) -> Vec<(Ledger, Arc<Document>)> {
    let mut ledger = Ledger::founding(network);
    let mut steps = Vec::new();
    while let Some(document) = Archive::load(disk, ledger.next_epoch()).unwrap().map(Arc::new) {
        if let Err(fault) = audit(&ledger, &document) {
            panic!("epoch {}: {fault}", document.epoch());
        }
        steps.push((ledger.clone(), document.clone()));
        ledger.append(document).unwrap();
    }
    steps
}

#[test]
fn released_archives_pass_the_audit_only_under_their_own_rules() {
    let (network, mut disk) = stored("folders/1/witness/genesis.bin", "folders/1/witness/data");
    assert_eq!(audit_all(&network, &mut disk).len(), 4);

    let (network, mut disk) = stored("archives/1/genesis.bin", "archives/1");
    let steps = audit_all(&network, &mut disk);
    assert_eq!(steps.len(), 44);
    let relabelled = |epoch: usize| {
        let (ledger, document) = &steps[epoch - 1];
        let mut document = Document::clone(document);
        document.certified.directory.params.rules = Rules::CURRENT;
        audit(ledger, &document).unwrap_err().to_string()
    };
    assert!(relabelled(1).contains("cascades differ"), "one operator has five spellings");
    assert!(relabelled(4).contains("reports don't check"), "one seat reports under three keys");
    assert!(relabelled(6).contains("sanctions differ"), "silence is reported in a future round");
    assert!(relabelled(22).contains("reports don't check"), "a key of small order signs");
}

#[test]
fn a_network_of_the_second_release_passes_the_audit_and_goes_on_under_the_current_rules() {
    let (network, mut archive) = stored("archives/2/genesis.bin", "archives/2");
    let steps = audit_all(&network, &mut archive);
    assert_eq!(steps.len(), 23);
    assert!(steps.iter().all(|(_, one)| one.directory().params.rules == Rules::SECOND));

    // The archive's keys came from this seed.
    let (_, mut keys) = found(spec(4, 22), 12);
    keys.network = network.clone();
    let mut rig = Rig::resume(keys, &archive, Round(900));
    let newest = rig.next_within(7);
    assert_eq!(newest.directory().params.rules, Rules::CURRENT);
    assert_eq!(newest.directory().params.least_line, Params::default().least_line);
    assert_eq!((newest.directory().cascades.len(), newest.directory().unplaced.len()), (4, 1));
    rig.run(crate::rig::ROUND * 2);
    assert_eq!(audit_all(&network, rig.world.disk(rig.witnesses[0])).len(), 24);
}

/// Audits a release's archive of so many documents, and has its keys agree on one more.
fn goes_on(rules: Rules, documents: usize, mut keys: Coalition) {
    let folder = format!("archives/{}", rules.0);
    let (network, mut archive) = stored(&format!("{folder}/genesis.bin"), &folder);
    let steps = audit_all(&network, &mut archive);
    assert_eq!(steps.len(), documents);
    assert!(steps.iter().all(|(_, one)| one.directory().params.rules == rules));
    let last = &steps[steps.len() - 1].1;

    keys.network = network.clone();
    let mut rig = Rig::resume(keys, &archive, last.directory().due() - 10);
    let newest = rig.next_within(7);
    assert_eq!(newest.directory().params.rules, Rules::CURRENT);
    assert_eq!(newest.directory().params.relay_loops, Params::WITH_NOISE);
    assert_eq!(newest.directory().previous, last.directory().digest());
    let resting = last.record.rests.resting.last().unwrap();
    assert!(newest.record.rests.resting.contains(resting));
    rig.run(crate::rig::ROUND * 2);
    assert_eq!(audit_all(&network, rig.world.disk(rig.witnesses[0])).len(), documents + 1);
}

/// Each archive's keys came from the seed that is given here.
#[test]
fn a_network_of_the_third_release_passes_the_audit_and_goes_on_under_the_current_rules() {
    goes_on(Rules::THIRD, 37, found(spec(4, 22), 13).1);
}

#[test]
fn a_network_of_the_fourth_release_passes_the_audit_and_goes_on_under_the_current_rules() {
    goes_on(Rules::FOURTH, 35, found(spec(4, 27), 14).1);
}

#[test]
fn a_renewal_that_is_proposed_before_the_first_document_with_noise_keeps_the_noise() {
    let (network, mut archive) = stored("archives/4/genesis.bin", "archives/4");
    let last = Archive::load(&mut archive, Epoch(35)).unwrap().unwrap().verify(&network).unwrap();
    let keys = Coalition { network: network.clone(), ..found(spec(4, 27), 14).1 };
    let mut seats = keys.authorities.clone();
    seats.retain(|keys| last.is_witness(keys.witness.id()));
    let mut rig = Rig::resume(keys, &archive, last.due() - 10);
    let renewal = ratify(&network, &last, Proposal::unchanged(&last), &seats, rig.world.rng());
    rig.next_within(7);
    rig.run(crate::rig::ROUND * 2);
    rig.hand_in(0, renewal).unwrap();
    let mut documents = std::iter::repeat_with(|| rig.next_within(14)).take(4);
    let renewed = documents.find(|one| !one.directory().charters.is_empty()).unwrap();
    assert_eq!(renewed.directory().params.relay_loops, Params::WITH_NOISE);
}

/// The fourth release's seats, started after `last` with these drafts.
fn upgraded_with(last: &Ledger, drafts: [Option<&Document>; 4]) -> Rig {
    let ((network, mut archive), mut disk) =
        (stored("archives/4/genesis.bin", "archives/4"), MemoryDisk::new());
    for epoch in (1..=last.epoch().0).map(Epoch) {
        Archive::save(&mut disk, &Archive::load(&mut archive, epoch).unwrap().unwrap()).unwrap();
    }
    let keys = Coalition { network, ..found(spec(4, 27), 14).1 };
    let mut rig = Rig::resume(keys, &disk, last.roster().due());
    rig.crash(0..4);
    for (authority, draft) in rig.authorities.iter().zip(drafts) {
        draft.inspect(|draft| {
            snapshot::save(rig.world.disk(*authority), "draft", 1, *draft).unwrap()
        });
    }
    rig.start(0..4);
    rig
}

fn agreed_from(last: &Ledger, drafts: [Option<&Document>; 4]) -> Directory {
    upgraded_with(last, drafts).next_within(7).directory().clone()
}

/// What today's rules make of an old document's decision.
fn rebuilt((ledger, old): &(Ledger, Arc<Document>)) -> Option<Document> {
    let checked = old.record.basis.clone().check(ledger, 3, &mut Default::default()).ok()?;
    Some(lanternwire_directory::build(ledger, &checked, old.record.beacon))
}

#[test]
fn seats_that_were_upgraded_between_a_decision_and_its_drafts_agree_on_one_document() {
    let (network, mut archive) = stored("archives/4/genesis.bin", "archives/4");
    let steps = audit_all(&network, &mut archive);
    let refused_today = steps.iter().find(|step| rebuilt(step).is_none()).unwrap();
    for (last, old) in [&steps[0], refused_today] {
        for holders in 1..=3 {
            let agreed = agreed_from(last, [0, 1, 2, 3].map(|at| (at < holders).then_some(&**old)));
            match holders {
                1 => assert_eq!(agreed.params.rules, Rules::CURRENT),
                _ => assert!(agreed == *old.directory(), "{holders} have signed the old draft"),
            }
        }
    }
    let ((last, old), new) = (&steps[0], &rebuilt(&steps[0]).unwrap());
    assert_eq!(agreed_from(last, [old, old, old, new].map(Some)), *old.directory());
    assert_eq!(agreed_from(last, [old, new, new, new].map(Some)), *new.directory());
}

#[test]
fn a_seat_that_signs_both_drafts_of_an_upgrade_completes_no_second_certificate() {
    let (network, mut archive) = stored("archives/4/genesis.bin", "archives/4");
    let steps = audit_all(&network, &mut archive);
    let ((last, old), new) = (&steps[0], &rebuilt(&steps[0]).unwrap());
    assert!(old.directory() != new.directory());
    for others in [Some(new), None] {
        let mut rig = upgraded_with(last, [Some(old), Some(old), others, others]);
        let (liar, (note, heard)) = (rig.authorities[3].0, mpsc::channel());
        rig.world.watch(move |one| {
            if let Some(ballot) = ballot_in(one.bytes).filter(|_| one.to == liar) {
                note.send(ballot.signature).unwrap();
            }
            Fate::Pass
        });
        rig.run(EPOCH * 7);

        // The liar has only its own key, and the signatures that were sent to it.
        let (heard, seats) =
            (Vec::from_iter(heard.try_iter().flatten()), &rig.coalition.authorities);
        let can_certify = |draft: &Document| {
            let (mut draft, digest) = (draft.clone(), draft.directory().digest());
            let held = [&heard[..], &[seats[3].authority.sign(&digest)]].concat();
            let signatures = (0..).zip(seats).filter_map(|(seat, keys)| {
                Some((seat, *held.iter().find(|one| keys.authority.id().signed(&digest, one))?))
            });
            draft.certified.signatures = signatures.collect();
            draft.verify(&network).is_ok()
        };
        let agreed = rig.documents.get(&old.epoch());
        assert!(can_certify(old));
        assert!(
            !can_certify(new) && agreed.is_none_or(|one| one.directory() == old.directory()),
            "the epoch has two certificates"
        );
    }
}

/// Gives the old draft, which the first two seats hold.
fn with_split_drafts() -> (Rig, Arc<Document>) {
    let (network, mut archive) = stored("archives/4/genesis.bin", "archives/4");
    let steps = audit_all(&network, &mut archive);
    let ((last, old), new) = (&steps[0], &rebuilt(&steps[0]).unwrap());
    let mut rig = upgraded_with(last, [old, old, new, new].map(Some));
    rig.run(EPOCH * 3);
    (rig, old.clone())
}

#[test]
#[should_panic(expected = "neither draft has a quorum")]
fn seats_whose_drafts_are_split_go_on_unaided() {
    let (rig, old) = with_split_drafts();
    assert!(rig.documents.contains_key(&old.epoch()), "neither draft has a quorum");
}

/// No seat can sign a second draft safely, so that takes its operator's word.
#[test]
fn seats_whose_drafts_are_split_already_say_so_and_go_on_once_one_draft_is_removed() {
    let (mut rig, old) = with_split_drafts();
    let advises = |seat| rig.status(seat)["problems"].to_string().contains("data/draft");
    assert_eq!([0, 1, 2, 3].map(advises), [false, false, true, true]);
    rig.crash([2]);
    rig.world.disk(rig.authorities[2]).remove("draft").unwrap();
    rig.start([2]);
    assert_eq!(rig.next_within(7).directory(), old.directory());
}

#[test]
fn an_old_draft_that_too_few_seats_have_signed_is_not_taken_over() {
    let (network, mut archive) = stored("archives/4/genesis.bin", "archives/4");
    let (last, old) = &audit_all(&network, &mut archive)[0];
    let mut rig = upgraded_with(last, [None; 4]);
    let (mut forged, liar) = (Document::clone(old), rig.coalition.authorities[3].authority.clone());
    let signature = liar.sign(&old.directory().digest());
    forged.certified.signatures = [2, 3, 3].map(|seat| (seat, signature)).into();
    let talk = Talk::Document(Arc::new(forged));
    for to in rig.authorities.clone() {
        let input = Input::Peer { from: liar.id(), bytes: talk.to_message() };
        rig.world.with(to, |one, io| one.handle(input, io));
    }
    assert_eq!(rig.next_within(7).directory().params.rules, Rules::CURRENT);
}

#[test]
fn a_released_network_goes_on_under_the_current_rules_and_never_back() {
    let (network, archive) = stored("archives/1/genesis.bin", "archives/1");
    // The archive's keys came from this seed.
    let mut keys = Coalition::generate(spec(4, 19), &mut Rng::seed_from_u64(11)).unwrap();
    let spellings: Vec<_> = keys.relays[..5].iter().map(Identity::id).collect();
    keys.network = network.clone();
    let mut rig = Rig::resume(keys, &archive, Round(3100));
    let taken = rig.next_within(7).directory().newsrooms[2].clone();
    rig.hand_in(0, admission(&rig, &taken.name, taken.root, 2)).unwrap();
    let newest = rig.next_within(7);
    assert_eq!(newest.directory().newsrooms[2].replicas[0].address.port, 2);
    for cascade in &newest.directory().cascades {
        assert!(cascade.iter().filter(|one| spellings.contains(&one.id)).count() <= 1);
    }

    rig.run(crate::rig::ROUND * 2);
    let steps = audit_all(&network, rig.world.disk(rig.witnesses[0]));
    let rules: Vec<_> = steps[43..].iter().map(|(_, one)| one.directory().params.rules).collect();
    assert_eq!(rules, [Rules::FIRST, Rules::CURRENT, Rules::CURRENT]);

    let (mut ledger, mut older) = (steps[45].0.clone(), Document::clone(&newest));
    older.certified.directory.params.rules = Rules::FIRST;
    older.certified.directory.unplaced.clear();
    older.certified.directory.record = older.record.digest(Rules::FIRST);
    let digest = older.directory().digest();
    let signatures = rig.coalition.authorities.iter().map(|keys| keys.authority.sign(&digest));
    older.certified.signatures = (0..).zip(signatures).collect();
    let audited = audit(&ledger, &older).unwrap_err();
    assert!(audited.to_string().contains("older rules"));
    assert!(ledger.append(Arc::new(older)).unwrap_err().to_string().contains("older rules"));
}
