//! A desk and its mailbox at full size. These take minutes, and print the figures in
//! `docs/performance.md`: run them with `--ignored --nocapture`.

use std::time::Instant;

use lanternwire_crypto::{Rng, Secret};
use lanternwire_message::dense_text;
use lanternwire_message::*;
use lanternwire_protocol::{Params, Round};
use rand::{Rng as _, SeedableRng};

use crate::newsroom;

#[test]
#[ignore = "a measurement"]
fn a_table_is_built_well_within_its_period() {
    let (params, rng) = (Params::default(), &mut Rng::seed_from_u64(1));
    for (replies, receipts) in [(0, 0), (450, 3000), (4000, 30_000), (12_000, 30_000)] {
        let phone = |number| {
            let text = dense_text(rng.random_range(1..800));
            let reply = (number < replies).then(|| Reply::new(MessageId::random(rng), &text));
            let slips =
                Letter::file(&[Letter { reply, read: vec![[0; 4]] }], &[LetterName([1; 4])]);
            (ThreadKey(Secret(rng.random())).reply_key(0), slips)
        };
        let (phones, began) = (Vec::from_iter((0..replies + receipts).map(phone)), Instant::now());
        let table = Table::build(&params, Round(0), &phones, 16 << 20, rng);
        let (built, began) = (began.elapsed(), Instant::now());
        (0..100_000).for_each(|_| drop(std::hint::black_box(table.look_up(Tag::random(rng)))));
        let (mib, each) = (table.rows.len() >> 20, began.elapsed() / 100_000);
        println!("{replies} replies, {receipts} receipts: {mib} MiB in {built:?}, {each:?} a tag");
        assert!(built < params.rounds(period_rounds(&params)) / 4);
    }
}

/// It takes 3 GB of memory.
#[test]
fn replies_that_the_largest_table_has_no_room_for_stay_queued_until_it_has() {
    let (mut rig, desk) = newsroom();
    let mut sources = Vec::from_iter((0..130).map(|_| rig.tip(0, "tip")));
    rig.run(4);
    let tips = desk.tips();
    for tip in &tips {
        let reply = Reply::new(MessageId::random(&mut rig.rng), &dense_text(MAX_TEXT));
        rig.world.with(desk.node, |reader, _| reader.inbox.reply(&tip.thread, reply).unwrap());
    }
    rig.run(period_rounds(&rig.params) + 4);
    let stored = desk.replies_stored();
    let inbox = &rig.world.get(desk.node).unwrap().inbox;
    assert!(inbox.is_idle() && inbox.summary().replies_left == 130 - stored);
    let is_busy =
        |world: &mut lanternwire_world::World| world.get(desk.node).unwrap().inbox.has_unposted();
    assert!(
        !rig.world.run_until(rig.params.rounds(period_rounds(&rig.params)), is_busy),
        "commands wait for the next table"
    );
    let served = Vec::from_iter(sources.extract_if(.., |it| rig.replies(0, it).len() == 1));
    assert!(served.len() == stored && (100..130).contains(&stored), "{stored}");
    for source in served {
        rig.world.with(desk.node, |reader, _| reader.inbox.withdraw(source.thread()));
    }
    rig.run(period_rounds(&rig.params) + 4);
    assert_eq!(desk.replies_stored(), 130);
    assert!(sources.iter_mut().all(|it| rig.replies(1, it).len() == 1));
}
