//! Our HPKE against the `hpke` crate, both ways. It shares no X25519, ML-KEM, X-Wing or AES-GCM
//! code with ours.

use hpke::aead::AesGcm256;
use hpke::kdf::HkdfSha256;
use hpke::kem::{X25519HkdfSha256, XWing};
use hpke::{Deserializable, Kem as TheirKem, OpModeR, OpModeS, Serializable};
use lanternwire_crypto::aead::TAG_LEN;
use lanternwire_crypto::hpke::{Context, Kem, KeySchedule, x25519_secret, x25519_secrets};
use lanternwire_crypto::{Ephemeral, HybridKey, HybridSecret, MixKey, MixSecret, Rng, Secret};
use proptest::prelude::*;
use rand::SeedableRng;

#[derive(Debug)]
struct Message {
    info: Vec<u8>,
    aad: Vec<u8>,
    plain: Vec<u8>,
}

fn messages() -> impl Strategy<Value = Message> {
    let bytes = |most| prop::collection::vec(any::<u8>(), 0..most);
    (bytes(200), bytes(40), bytes(2500)).prop_map(|(info, aad, plain)| Message { info, aad, plain })
}

/// Their sender seals to `public`; the context that `receive` derives must open and export alike.
fn they_seal<K: TheirKem>(public: &[u8], message: &Message, receive: impl Fn(&[u8]) -> Context) {
    let public = K::PublicKey::from_bytes(public).unwrap();
    let (enc, mut theirs) =
        hpke::setup_sender::<AesGcm256, HkdfSha256, K>(&OpModeS::Base, &public, &message.info)
            .unwrap();
    let sealed = theirs.seal(&message.plain, &message.aad).unwrap();
    let ours = receive(&enc.to_bytes());
    let (mut plain, mut exported) = (vec![0; message.plain.len()], [0; 32]);
    ours.open_into(&message.aad, &sealed, &mut plain).unwrap();
    theirs.export(b"answer", &mut exported).unwrap();
    assert_eq!((&plain, ours.export(b"answer").0), (&message.plain, exported));
}

/// We seal with `ours`; their receiver must open and export alike.
fn they_open<K: TheirKem>(secret: &[u8], enc: &[u8], message: &Message, ours: &Context) {
    let mut sealed = vec![0; message.plain.len() + TAG_LEN];
    ours.seal_into(&message.aad, &message.plain, &mut sealed);
    let secret = K::PrivateKey::from_bytes(secret).unwrap();
    let enc = K::EncappedKey::from_bytes(enc).unwrap();
    let mut theirs = hpke::setup_receiver::<AesGcm256, HkdfSha256, K>(
        &OpModeR::Base,
        &secret,
        &enc,
        &message.info,
    )
    .unwrap();
    let mut exported = [0; 32];
    theirs.export(b"answer", &mut exported).unwrap();
    assert_eq!(theirs.open(&sealed, &message.aad).unwrap(), message.plain);
    assert_eq!(ours.export(b"answer").0, exported);
}

proptest! {
    #[test]
    fn x25519_contexts_agree(seed: [u8; 32], ephemeral: [u8; 32], message in messages()) {
        let secret = MixSecret::from_bytes(seed);
        let context = |shared: &Secret, enc: &MixKey| {
            let kem_secret = x25519_secret(shared, enc, &secret.public());
            KeySchedule::new(Kem::X25519, &message.info).context(&kem_secret)
        };
        they_seal::<X25519HkdfSha256>(&secret.public().0, &message, |enc| {
            let enc = MixKey(enc.try_into().unwrap());
            context(&secret.agree(&enc), &enc)
        });
        let offer = Ephemeral::new(&Secret(ephemeral), &secret.public());
        let ours = context(&offer.shared, &offer.public);
        they_open::<X25519HkdfSha256>(&seed, &offer.public.0, &message, &ours);
    }

    #[test]
    fn a_batch_gets_the_keys_that_each_message_gets_alone(seeds: Vec<[[u8; 32]; 3]>, xwing in 0..100usize) {
        let shared = Vec::from_iter(seeds.iter().map(|seed| Secret(seed[0])));
        let exchanges = shared.iter().zip(seeds.iter().map(|seed| [seed[1], seed[2]]));
        let secrets = x25519_secrets(&Vec::from_iter(exchanges));
        let kem = |at| if at < xwing { Kem::XWing } else { Kem::X25519 };
        let schedules = Vec::from_iter((0..seeds.len()).map(|at| KeySchedule::new(kem(at), &seeds[at][1])));
        let contexts = KeySchedule::contexts(&Vec::from_iter(schedules.iter().zip(&secrets)));
        let exports = Context::export_all(&contexts, b"answer");
        for (at, [_, enc, recipient]) in seeds.into_iter().enumerate() {
            let alone = schedules[at].context(&x25519_secret(&shared[at], &MixKey(enc), &MixKey(recipient)));
            prop_assert_eq!(borsh::to_vec(&contexts[at]).unwrap(), borsh::to_vec(&alone).unwrap());
            prop_assert_eq!(&exports[at], &alone.export(b"answer"));
        }
    }

    #[test]
    fn xwing_contexts_agree(seed: [u8; 32], coins: [[u8; 32]; 2], message in messages()) {
        let secret = HybridSecret::from_seed(seed);
        let public = borsh::to_vec(&secret.public()).unwrap();
        let schedule = KeySchedule::new(Kem::XWing, &message.info);
        they_seal::<XWing>(&public, &message, |enc| {
            let enc = enc.try_into().unwrap();
            let shared = secret.curve().agree(&HybridSecret::peer(enc));
            schedule.context(&secret.decapsulate(enc, &shared))
        });
        let public: HybridKey = borsh::from_slice(&public).unwrap();
        let offer = Ephemeral::new(&Secret(coins[0]), &public.curve());
        let (enc, kem_secret) = public.encapsulate(&Secret(coins[1]), &offer);
        they_open::<XWing>(&seed, &enc, &message, &schedule.context(&kem_secret));
    }

    #[test]
    fn single_messages_open_only_under_their_own_info(seed: [u8; 32], message in messages()) {
        use lanternwire_crypto::hpke::{open, seal};
        let Message { info, plain, .. } = message;
        let mut rng = Rng::from_seed(seed);
        let secret = MixSecret::generate(&mut rng);
        let sealed = seal(&secret.public(), &info, &plain, &mut rng);
        prop_assert_eq!(open(&secret, &[&info[..], &[0]].concat(), &sealed), None);
        prop_assert_eq!(open(&secret, &info, &sealed), Some(plain));
    }
}

#[test]
fn a_hybrid_key_with_an_unreduced_coefficient_is_refused() {
    let mut bytes = borsh::to_vec(&HybridSecret::from_seed([1; 32]).public()).unwrap();
    assert!(borsh::from_slice::<HybridKey>(&bytes).is_ok());
    bytes[..2].fill(0xff);
    assert!(borsh::from_slice::<HybridKey>(&bytes).is_err());
}
