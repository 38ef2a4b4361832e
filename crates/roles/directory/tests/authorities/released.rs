//! What each release published is audited under its rules, and its networks go on under today's.

use std::sync::Arc;

use lanternwire_auditor::audit;
use lanternwire_directory::{Archive, BadChange, Document, Ledger};
use lanternwire_founding::{Coalition, Proposal};
use lanternwire_machine::{Disk, Rng};
use lanternwire_protocol::*;
use lanternwire_rig::{found, ratify};
use lanternwire_store::{MemoryDisk, snapshot};
use rand::SeedableRng;

use crate::changes::admission;
use crate::charters::roster;
use crate::rig::{EPOCH, Rig, spec};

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

/// The keys of `archives/5`, which starts on version 1 and switches to 2 in epoch 5 and to 3 in epoch 9.
/// Under each, a newsroom joins, a root key is replaced, and a relay disputes after its own setback.
fn fifth() -> (Coalition, Vec<(Ledger, Arc<Document>)>) {
    let (network, mut archive) = stored("archives/5/genesis.bin", "archives/5");
    let steps = audit_all(&network, &mut archive);
    (Coalition { network, ..found(spec(4, 27), 1).1 }, steps)
}

/// Its seats, upgraded after so many documents.
fn upgraded_after(documents: usize) -> Rig {
    let ((keys, steps), mut disk) = (fifth(), MemoryDisk::new());
    steps[..documents].iter().for_each(|(_, one)| Archive::save(&mut disk, one).unwrap());
    Rig::resume(keys, &disk, steps[documents - 1].1.directory().due() - 10)
}

#[test]
fn an_archive_of_the_fifth_rules_is_audited_under_the_version_that_its_charter_names() {
    let differs = |(ledger, document): &(Ledger, Arc<Document>)| {
        let checked = document.record.basis.clone().check(ledger, 3, &mut Default::default());
        let today =
            |checked| lanternwire_directory::build(ledger, &checked, document.record.beacon);
        (checked.map(today).ok().map(|one| one.record) != Some(document.record.clone()))
            .then_some(document.epoch().0)
    };
    assert_eq!(Vec::from_iter(fifth().1.iter().filter_map(differs)), [2, 3, 4, 6, 7, 8]);
}

#[test]
fn an_upgraded_network_is_on_version_3_whatever_its_charter_names() {
    for (documents, stated) in [(4, 1), (8, 2), (12, 3)] {
        let mut rig = upgraded_after(documents);
        assert_eq!(rig.next_within(14).directory().params.rules, Rules::CURRENT);
        rig.run(crate::rig::ROUND * 2);
        assert_eq!(roster(&rig).charter().version, Version(stated));
        let root = Identity::generate(rig.world.rng()).id();
        let [mistyped, corrected] = ["Mial", "Mail"].map(|name| admission(&rig, name, root, 9));
        rig.hand_in(0, corrected).unwrap();
        rig.next_within(14);
        rig.run(crate::rig::ROUND * 2);
        assert_eq!(rig.hand_in(0, mistyped), Err(BadChange::Outdated));
        let network = rig.coalition.network.clone();
        assert_eq!(audit_all(&network, rig.world.disk(rig.witnesses[0])).len(), documents + 2);
    }
}

/// No seat can sign a second draft safely, so that takes the operators' word.
#[test]
fn seats_that_an_upgrade_has_split_between_two_drafts_go_on_once_those_are_removed() {
    let (mut rig, old) = (upgraded_after(4), fifth().1.swap_remove(4).1);
    rig.crash(0..4);
    for authority in &rig.authorities[..2] {
        snapshot::save(rig.world.disk(*authority), "draft", 1, &*old).unwrap();
    }
    rig.start(0..4);
    rig.run(EPOCH * 7);
    assert!(!rig.documents.contains_key(&old.epoch()));
    rig.crash(0..4);
    rig.authorities.iter().for_each(|one| snapshot::remove(rig.world.disk(*one), "draft").unwrap());
    rig.start(0..4);
    assert_eq!(rig.next_within(14).directory().params.rules, Rules::CURRENT);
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
