//! The order of a source's tips, which a pool doesn't keep.

use lanternwire_message::{Conversation, Era};

use super::*;

/// A phone is put back to a copy, and so uses a number again. Its tips are fetched one by one, or
/// all from one pool.
fn assert_in_order_after_a_put_back(share_a_pool: bool) {
    let mut office = office();
    let (mut phone, thread) = office.tip("one");
    let mut copy = phone.clone();
    let rig = &mut office.rig;
    let card = rig.keys().card(rig.mailbox).unwrap().clone();
    let (era, mut seconds) = (Era::of(&rig.params, rig.round()), 0..);
    let mut write = |phone: &mut Conversation, text| {
        let heading = phone.begin(era, seconds.next().unwrap(), &mut rig.rng);
        phone.seal(&rig.params, &card, heading, text, &mut rig.rng)
    };
    let tips = [write(&mut phone, "two"), write(&mut phone, "three"), write(&mut copy, "four")];
    for tip in &tips {
        let cells = rig.cells(tip);
        assert!(rig.confirms(0, &cells));
        if !share_a_pool {
            rig.pool();
            rig.run(2);
        }
    }
    rig.pool();
    rig.run(2);
    let texts = office.texts(thread);
    assert_eq!(texts.len(), 4);
    assert_eq!(texts, ["one", "two", "three", "four"], "out of order");
}

#[test]
fn tips_from_a_phone_that_was_put_back_stand_in_the_order_written() {
    assert_in_order_after_a_put_back(false);
}

#[test]
fn tips_from_a_phone_that_was_put_back_stand_in_order_though_they_share_a_pool() {
    assert_in_order_after_a_put_back(true);
}
