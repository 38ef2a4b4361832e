//! How many reads a phone sends, and which need its source's word.

use lanternwire_client::Addressee;
use lanternwire_message::dense_text;

use super::tables::Reads;
use super::*;

const DAY: u64 = 800;

fn with_a_tip() -> (Rig, Reads) {
    let mut rig = Rig::new(Params { key_rounds: DAY, keep_rounds: 30 * DAY, ..params() });
    rig.send("tip");
    rig.lock();
    rig.until(60, "it arrives", |rig| rig.tips().len() == 1);
    let reads = Reads::new(&mut rig);
    (rig, reads)
}

#[test]
fn a_phone_reads_16_times_and_four_more_a_day_unless_its_source_asks() {
    let (mut rig, mut reads) = with_a_tip();
    rig.unlock();
    assert_eq!(reads.count(&mut rig, 80.0), 12, "an open app leaves four for unlocks");
    assert!(rig.thread(0).rationed);
    let mut glances = |rig: &mut Rig| {
        [(); 4].map(|()| {
            rig.lock();
            rig.unlock();
            reads.count(rig, 12.0)
        })
    };
    assert_eq!(glances(&mut rig), [2, 2, 0, 0]);
    assert!(!rig.thread(0).looked && !rig.thread(0).busy);
    rig.answer(0, "reply");
    assert_eq!(rig.look(), ["reply"]);
    rig.lock();
    rig.run(DAY);
    assert_eq!(glances(&mut rig), [2, 2, 0, 0]);
}

#[test]
fn a_restored_phone_with_no_allowance_left_ends_its_look_and_sends_its_tip_to_a_new_desk() {
    let (mut rig, _) = with_a_tip();
    rig.unlock();
    rig.with(|phone, io| {
        let seed = draw_seed(NEWSROOM, io);
        let id = phone.start(seed.clone(), seed.conversation().restored(io.rng)).unwrap();
        phone.write(id, crate::drafts::Place::Thread(id.0 + 1), "more".into(), io).unwrap();
    });
    rig.until(60, "it arrives", |rig| rig.tips().len() == 2);
    for _ in 0..10 {
        rig.lock();
        rig.unlock();
        rig.run(12);
    }
    rig.lock();
    rig.world.kill(rig.desk);
    rig.take_over();
    rig.run(20);
    rig.unlock();
    rig.until(100, "it goes again", |rig| {
        let phones = &rig.phone().phones;
        let desk = Addressee::of(phones.card(NEWSROOM).unwrap(), phones.roster().unwrap());
        !phones.mail_of(ME).is_stranded(ThreadId(1), 0, desk) && !rig.thread(1).busy
    });
    rig.lock();
    rig.unlock();
    rig.until(30, "the look ends", |rig| !rig.thread(1).busy);
}

#[test]
fn lost_answers_draw_no_more_reads_than_the_allowance() {
    let (mut rig, mut reads) = with_a_tip();
    rig.lose_answers();
    rig.unlock();
    let drawn = reads.count(&mut rig, 600.0);
    assert!((8..=16).contains(&drawn), "{drawn}");
}

#[test]
fn a_reply_of_over_ten_slips_waits_for_its_source_and_holds_up_no_later_one() {
    let (mut rig, _) = with_a_tip();
    let (ten, eleven) = (dense_text(4400), dense_text(4600));
    [&ten, &eleven, "short"].into_iter().for_each(|text| rig.answer(0, text));
    rig.unlock();
    rig.run(80);
    assert!(rig.replies() == [&ten, "short"] && rig.thread(0).long_reply == 11);
    rig.agree();
    rig.stop();
    rig.start();
    rig.run(30);
    assert!(rig.replies() == [&ten, &eleven, "short"] && rig.thread(0).long_reply == 0);
}
