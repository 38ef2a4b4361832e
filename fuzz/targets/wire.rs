//! Everything that arrives on a server link or at a gateway.
#![no_main]

use lanternwire_fuzz::{SAMPLED, decode};
use lanternwire_protocol::wire::{Message, Request, Response};
use lanternwire_protocol::{KeyRing, Round, bulk};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    decode::<Request>(bytes);
    decode::<Response>(bytes);
    let message = decode::<Message>(bytes);
    assert_eq!(bulk::decode(&bytes.to_vec().into()).ok(), message);
    bulk::batch_of(bytes);
    bulk::round_of(bytes);
    match message {
        Some(Message::Directory(certified)) => drop(certified.verify(SAMPLED.network())),
        Some(Message::Keys(mut bundle)) => {
            bundle.keys.iter_mut().for_each(|one| SAMPLED.sign(one));
            bundle.cards.iter_mut().for_each(|one| SAMPLED.sign(one));
            let roster = lanternwire_protocol::Roster::founding(SAMPLED.network());
            KeyRing::default().merge(bundle, &roster, Round(0));
        }
        _ => {}
    }
});
