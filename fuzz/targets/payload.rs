//! What rides in packets and answers, and the reassembly behind it. An input is also read as a run
//! of values, since pieces act together.
#![no_main]

use borsh::BorshDeserialize;
use lanternwire_fuzz::assert_pads;
use lanternwire_message::envelope::Content;
use lanternwire_message::{
    Answer, Assembly, Docket, Letter, MAX_TEXT, MAX_WHOLE, Payload, Tag, ThreadKey, Tip, unpad,
};
use lanternwire_protocol::{Finding, Params};

const SALT_LEN: usize = 8;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    Payload::decode(bytes).inspect(|one| assert_pads(one, bytes));
    Answer::decode(bytes).inspect(|one| assert_pads(one, &bytes[SALT_LEN..]));
    unpad::<Tip>(bytes).inspect(|one| assert_pads(one, bytes));
    Tip::decode(Content::Deflated, bytes).inspect(|tip| assert!(tip.text.len() <= MAX_TEXT));
    unpad::<Letter>(bytes).inspect(|one| assert_pads(one, bytes));
    if let Some(Answer::Found(lookup)) = Answer::decode(bytes) {
        let key = unpad::<ThreadKey>(&[0; 32]).unwrap().reply_key(0);
        assert!(key.open(Tag([0; 16]), &lookup).is_none());
    }
    unpad::<Finding>(bytes).inspect(|one| assert_pads(one, bytes));

    let (mut docket, mut assembly) = (Docket::new(&Params::default()), Assembly::default());
    let mut rest = bytes;
    while let Ok(payload) = Payload::deserialize(&mut rest) {
        match payload {
            Payload::Complaint(fragment) => {
                let whole = assembly.add(fragment.piece.clone());
                assert!(whole.is_none_or(|all| all.len() <= MAX_WHOLE));
                docket.answer(Payload::Complaint(fragment), |_, _| Some(Finding::NoFault));
            }
            other => drop(docket.answer(other, |_, _| Some(Finding::NoFault))),
        }
    }
});
