//! A founding meeting's visits and minutes. An input also changes one founder's papers, which that
//! founder signs again. The other then founds nothing but the network of its own charter and seat.
#![no_main]

use std::sync::LazyLock;

use borsh::BorshDeserialize;
use lanternwire_founding::meeting::{Minutes, Papers, Visit, cards, deals, signed_genesis};
use lanternwire_founding::{Card, Ceremony, Coalition, FoundingCharter, Spec};
use lanternwire_fuzz::{decode, flipped};
use lanternwire_machine::Rng;
use lanternwire_protocol::{Identity, Params, Signed, codec};
use rand::SeedableRng;

static FOUNDERS: LazyLock<[(Identity, Papers); 2]> = LazyLock::new(|| {
    let spec = Spec::named(Params::default(), 2, 0, 0);
    let made = Coalition::generate(spec, &mut Rng::seed_from_u64(1)).unwrap();
    let key = |seat: usize| &made.authorities[seat].authority;
    let card = |seat: usize| Card::sign_as(made.network.genesis().seats[seat].clone(), key(seat));
    let ceremony = Ceremony::new(charter(), vec![card(0), card(1)]).unwrap();
    let deals = [0, 1].map(|seat| ceremony.deal(key(seat)).unwrap());
    let (genesis, _) = ceremony.conclude(&deals, key(0)).unwrap();
    [0, 1].map(|seat| {
        let signed = Some((genesis.clone(), key(seat).sign(&genesis.digest())));
        (key(seat).clone(), Papers { card: card(seat), deal: Some(deals[seat].clone()), signed })
    })
});

fn charter() -> FoundingCharter {
    FoundingCharter {
        protocol: Default::default(),
        name: "Test".into(),
        start_ms: 0,
        params: Params::default(),
    }
}

fn founds(mask: &[u8]) -> Option<()> {
    let [(honest, own), (cheat, sample)] = &*FOUNDERS;
    let mut papers = Papers::deserialize(&mut &*flipped(&codec::bare(sample), mask)).ok()?;
    papers.card = Signed::new(papers.card.body, cheat);
    papers.deal = papers.deal.map(|deal| Signed::new(deal.body, cheat));
    if let Some((genesis, signature)) = &mut papers.signed {
        *signature = cheat.sign(&genesis.digest());
    }
    assert!(papers.is_intact());
    let all = [papers, own.clone()];
    let concluded = Ceremony::new(charter(), cards(&all)).ok()?.conclude(&deals(&all), honest);
    let network = signed_genesis(&all)?.verify().ok()?;
    assert_eq!(network.genesis(), &own.signed.as_ref()?.0);
    assert_eq!(&concluded.ok()?.0, network.genesis());
    Some(())
}

libfuzzer_sys::fuzz_target!(init: founds(&[]).expect("sound papers do"), |bytes: &[u8]| {
    decode::<Visit>(bytes);
    if let Some(Ok(all)) = decode::<Minutes>(bytes) {
        signed_genesis(&all).map(|one| one.verify());
    }
    founds(bytes);
});
