//! A run of letters. Each is whole again after being cut into slips, and whatever the replies claim
//! of one another, a phone shows each of them once.
#![no_main]

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use lanternwire_message::{Letter, LetterName, MAX_TEXT, Order};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut rest = bytes;
    let letters = std::iter::from_fn(|| Letter::deserialize(&mut rest).ok());
    let is_checked = |one: &Letter| one.reply.as_ref().is_none_or(|it| it.text.len() <= MAX_TEXT);
    let letters = Vec::from_iter(letters.take_while(is_checked).take(100));
    let slips = Letter::file(&letters, &LetterName::default().chain(&letters));
    let joined = slips.chunk_by(|one, next| one.1.name == next.1.name);
    let joined = joined.map(|slips| Letter::join(slips.iter().map(|(_, slip)| slip)).unwrap());
    assert_eq!(Vec::from_iter(joined), letters);

    let (mut order, mut crossed, mut arrived) = (Order::default(), BTreeMap::new(), Vec::new());
    let replies = letters.into_iter().filter_map(|letter| Some((letter.reply?, letter.read)));
    for (number, (reply, read)) in (1..).zip(replies) {
        order.take(number, reply.id, reply.earlier, reply.posted);
        crossed.extend(reply.answers.map(|_| (number, read.len() as u32)));
        arrived.extend([(None, number), (Some(number), number)]);
    }
    let mut shown = order.arrange(arrived.clone(), &crossed);
    assert!(shown.iter().filter(|(reply, _)| reply.is_none()).is_sorted());
    shown.sort_unstable();
    arrived.sort_unstable();
    assert_eq!(shown, arrived);
});
