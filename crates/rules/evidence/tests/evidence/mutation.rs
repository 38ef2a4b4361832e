//! Seeded damage to real messages: no decoder or check panics, what decodes encodes back to the
//! same bytes, and no change makes the judge name anyone else.

use std::sync::LazyLock;

use lanternwire_evidence::{Chain, check_evidence, check_verdict, examine, judge, trace};
use lanternwire_protocol::wire::{Message, Request, Response};
use lanternwire_protocol::*;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;

use crate::cascade::{Cheat, Worked, work};

const CHEATER: usize = 2;

static WORKED: LazyLock<[Worked; 2]> = LazyLock::new(|| {
    [Cheat::Drop, Cheat::GarbleInside]
        .map(|cheat| work(1, 5, Some((Hop::new(CHEATER).unwrap(), cheat))))
});

#[derive(Clone, Debug)]
enum Damage {
    Set(Index, u8),
    Insert(Index, u8),
    Remove(Index),
    Cut(Index),
}

fn damages() -> impl Strategy<Value = Vec<Damage>> {
    let one = prop_oneof![
        8 => any::<(Index, u8)>().prop_map(|(at, byte)| Damage::Set(at, byte)),
        4 => (any::<Index>(), 0..6u8).prop_map(|(at, byte)| Damage::Set(at, byte)),
        1 => any::<(Index, u8)>().prop_map(|(at, byte)| Damage::Insert(at, byte)),
        1 => any::<Index>().prop_map(Damage::Remove),
        1 => any::<Index>().prop_map(Damage::Cut),
    ];
    prop::collection::vec(one, 1..4)
}

fn damaged<T>(value: &T, damages: &[Damage]) -> Option<T>
where
    T: borsh::BorshSerialize + borsh::BorshDeserialize,
{
    let mut bytes = codec::encode(value).to_vec();
    for damage in damages {
        let len = bytes.len();
        match damage {
            _ if len == 0 => {}
            Damage::Set(at, byte) => bytes[at.index(len)] = *byte,
            Damage::Insert(at, byte) => bytes.insert(at.index(len), *byte),
            Damage::Remove(at) => drop(bytes.remove(at.index(len))),
            Damage::Cut(at) => bytes.truncate(at.index(len)),
        }
    }
    let decoded: T = codec::decode(&bytes).ok()?;
    assert_eq!(codec::encode(&decoded), bytes);
    Some(decoded)
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 1500,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn a_damaged_proof_convicts_nobody_else(which in 0..2usize, damages in damages()) {
        let worked = &WORKED[which];
        let request = damaged(&Request::Proof(worked.proof()), &damages);
        if let Some(Request::Proof(proof)) = request
            && let Ok(conviction) = judge(worked.roster.network, &proof)
        {
            prop_assert_eq!(conviction.relay(), worked.coalition.relays[CHEATER].id());
            prop_assert!(check_evidence(&worked.roster, &Evidence::Proof(proof)).is_ok());
        }
    }

    #[test]
    fn a_damaged_complaint_convicts_nobody_else(which in 0..2usize, hop in 0..HOPS, damages in damages()) {
        let worked = &WORKED[which];
        let complaint = worked.sent[0].complaint(Hop::new(hop).unwrap(), worked.answer_for(0), worked.chain.failed());
        if let Some(complaint) = damaged(&complaint, &damages)
            && let lanternwire_evidence::Examined::Guilty(guilty) = examine(&worked.chain, &complaint)
        {
            prop_assert_eq!(guilty.hop().index(), CHEATER);
        }
    }

    #[test]
    fn a_damaged_trail_is_refused(damages in damages()) {
        let worked = &WORKED[0];
        let message = Message::Trail(Box::new(worked.chain.trail().clone()));
        if let Some(Message::Trail(trail)) = damaged(&message, &damages)
            && let Ok(chain) = Chain::check(&worked.roster, *trail)
        {
            prop_assert_eq!(chain.trail(), worked.chain.trail());
        }
    }

    #[test]
    fn a_damaged_batch_is_refused(damages in damages()) {
        let worked = &WORKED[0];
        let whole = worked.chain.batch_from(Hop::new(3).unwrap(), worked.packets[4].concat().into());
        if let Some(Message::Batch(batch)) = damaged(&Message::Batch(whole.clone()), &damages)
            && Chain::take_batch(&worked.roster, &batch).is_ok()
        {
            prop_assert_eq!(batch, whole);
        }
    }

    #[test]
    fn a_damaged_verdict_says_the_same_or_nothing(sender in 0..5usize, damages in damages()) {
        let Worked { coalition, roster, chain, sent, .. } = &WORKED[0];
        let whole = trace(chain, &sent[sender]).unwrap();
        let told = |verdict| check_verdict(&coalition.network, roster, verdict).ok().map(|outcome| {
            (std::mem::discriminant(&outcome), *outcome.batch())
        });
        let response = damaged(&Response::Verdict(whole.clone()), &damages);
        if let Some(Response::Verdict(verdict)) = &response
            && let Some(outcome) = told(verdict)
        {
            prop_assert_eq!(Some(outcome), told(&whole));
        }
    }

    #[test]
    fn a_damaged_directory_is_refused(damages in damages()) {
        let Worked { coalition, roster, .. } = &WORKED[0];
        if let Some(certified) = damaged(roster.certified(), &damages)
            && let Ok(taken) = certified.verify(&coalition.network)
        {
            prop_assert_eq!(taken.digest(), roster.digest());
        }
    }
}
