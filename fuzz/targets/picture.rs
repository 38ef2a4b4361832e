//! A source's file on a phone, and a message's body at a desk.

#![no_main]

use lanternwire_message::Body;
use lanternwire_picture::{MAX_BYTES, measure, prepare, safe_copy};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let encoded = borsh::to_vec(bytes).unwrap();
    if let Ok(body) = borsh::from_slice::<Body>(&encoded) {
        assert_eq!(borsh::to_vec(&body).unwrap(), encoded);
        assert!(
            body.picture().is_none_or(|sent| safe_copy(sent).is_err() || measure(sent).is_ok())
        );
    }
    if let Ok(picture) = prepare(bytes) {
        assert!(picture.jpeg().len() <= MAX_BYTES && safe_copy(picture.jpeg()).is_ok());
    }
});
