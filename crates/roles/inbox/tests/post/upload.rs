//! How much an open desk sends, and what the sizes show.

use std::cell::Cell;
use std::rc::Rc;

use lanternwire_message::{MessageId, Reply, dense_text, period_rounds};
use lanternwire_protocol::Params;
use lanternwire_world::Fate;

use crate::tables::offers;
use crate::{newsroom, newsroom_with, send};

#[test]
#[should_panic(expected = "over the aim")]
fn an_open_desk_sends_a_hundred_megabytes_an_hour() {
    const PERIODS: u64 = 6;
    let (mut rig, desk) = newsroom();
    rig.world.with(desk.node, |reader, _| reader.inbox.keep_a_beat());
    let period = period_rounds(&rig.params);
    send(&mut rig, 0, "tip");
    rig.run(period + 4);
    let (sent, node) = (Rc::new(Cell::new(0)), desk.node.0);
    let total = sent.clone();
    rig.world.watch(move |passing| {
        total.update(|sum| sum + if passing.from == node { passing.bytes.len() } else { 0 });
        Fate::Pass
    });
    for _ in 0..PERIODS {
        send(&mut rig, 0, "tip");
        rig.run(period);
    }
    let hourly = sent.get() as f64 * 3600.0 / rig.params.rounds(PERIODS * period).as_secs_f64();
    println!("{hourly:.0} bytes an hour");
    assert!(hourly < 402e6, "{hourly} is more than one table and three notes a period");
    assert!(hourly < 102e6, "{hourly} is over the aim");
}

#[test]
fn a_table_grows_at_the_next_day_and_not_with_the_reply_that_fills_its_first_half() {
    let (mut rig, desk) = newsroom_with(Params { key_rounds: 240, ..Params::default() });
    rig.tip(0, "tip");
    rig.run(4);
    let (offered, thread) = (offers(&mut rig), desk.tips()[0].thread.clone());
    // The least table holds 512 KiB. This is 320 KB on one day, and as much on the next.
    for day in 0..2 {
        for id in 8 * day..8 * day + 8 {
            let reply = Reply::new(MessageId([id; 16]), &dense_text(45_000));
            rig.world.with(desk.node, |reader, _| reader.inbox.reply(&thread, reply).unwrap());
        }
        rig.run(if day == 0 { 340 } else { 100 });
    }
    assert_eq!(desk.replies_stored(), 16);
    for edition in offered.borrow().iter() {
        let day = edition.salt.round.0 / 240;
        assert_eq!(edition.rows.len, 16 << 20 << day, "in round {}", edition.salt.round);
    }
}

#[test]
fn a_table_reaches_two_replicas_in_its_slot_whichever_one_keeps_it_to_itself() {
    use lanternwire_post::talk::Talk;
    let (mut rig, desk) = newsroom();
    rig.tip(0, "tip");
    rig.run(4);
    let (thread, node) = (desk.tips()[0].thread.clone(), desk.node.0);
    rig.world.watch(move |passing| match crate::inbox::talk(passing) {
        Some(Talk::Page { .. }) if passing.from != node && passing.to != node => Fate::Lose,
        _ => Fate::Pass,
    });
    let (period, slot) = (period_rounds(&rig.params), rig.params.slot_rounds);
    for id in 0..3 {
        let reply = Reply::new(MessageId([id; 16]), "reply");
        rig.world.with(desk.node, |reader, _| reader.inbox.reply(&thread, reply).unwrap());
        let round = rig.world.elapsed().div_duration_f64(rig.params.round()) as u64;
        assert!(round % period < period - slot);
        rig.run(period - round % period);
        assert_eq!(desk.replies_stored(), usize::from(id) + 1);
    }
}
