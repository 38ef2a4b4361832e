//! `vectors/ceremony-1.json`: the files of a ceremony that version 0.1.0 held.

use std::collections::BTreeMap;

use lanternwire_founding::{Beacon, BeaconShare, Ceremony, FoundingCharter};
use lanternwire_protocol::{Epoch, Identity, Network, SignedGenesis, codec};
use serde_json::Value;

fn stored() -> (Network, Vec<Value>) {
    let stored: Value =
        serde_json::from_str(include_str!("../../../../vectors/ceremony-1.json")).unwrap();
    let network = file::<SignedGenesis>(&stored["genesis"]).verify().unwrap();
    (network, stored["founders"].as_array().unwrap().clone())
}

fn unhex(text: &Value) -> Vec<u8> {
    hex::decode(text.as_str().unwrap()).unwrap()
}

fn file<T: borsh::BorshDeserialize>(text: &Value) -> T {
    codec::decode(&unhex(text)).unwrap()
}

#[test]
fn any_quorum_of_released_shares_signs_for_the_released_key() {
    let (network, founders) = stored();
    let beacon = Beacon::founding(&network).unwrap();
    let shares: Vec<BeaconShare> = founders.iter().map(|one| file(&one["beacon_key"])).collect();
    shares.iter().for_each(|share| beacon.check_share(share).unwrap());
    let [seed, again] = [&shares[..3], &shares[1..]].map(|quorum| {
        let part = |share: &BeaconShare| (share.seat, beacon.sign(share, Epoch(7)));
        beacon.combine(Epoch(7), &mut quorum.iter().map(part).collect::<BTreeMap<_, _>>()).unwrap()
    });
    assert_eq!(seed, again);
    assert!(beacon.verify(Epoch(7), &seed) && !beacon.verify(Epoch(8), &seed));
}

#[test]
fn founders_who_deal_again_with_proofs_reach_the_same_genesis_and_shares() {
    let (network, founders) = stored();
    let (name, start_ms, params) =
        (network.name().to_owned(), network.start_ms(), network.genesis().params);
    let cards = founders.iter().map(|one| file(&one["card"])).collect();
    let ceremony = Ceremony::new(
        FoundingCharter { protocol: Default::default(), name, start_ms, params },
        cards,
    )
    .unwrap();
    let root = |one: &Value| Identity::from_seed(unhex(&one["root_secret"]).try_into().unwrap());
    let deals: Vec<_> = founders.iter().map(|one| ceremony.deal(&root(one)).unwrap()).collect();
    for one in &founders {
        let (genesis, share) = ceremony.conclude(&deals, &root(one)).unwrap();
        assert_eq!((genesis.digest(), share), (network.id(), file(&one["beacon_key"])));
    }
}
