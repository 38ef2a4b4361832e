//! Tips that come over half a year after their writing.

use lanternwire_message::{Conversation, Era, Heading, Tip};

use super::*;

const ERA: u64 = 20;

/// A phone's copy that sends one tip whenever it is put back.
struct Sleeper(Conversation, Heading);

fn sleeper() -> (Rig, Desk, Sleeper) {
    let (mut rig, desk) = newsroom_with(Params {
        epoch_rounds: 50,
        list_rounds: 30,
        keep_rounds: 6 * ERA,
        ..quick()
    });
    let mut conversation = rig.conversation();
    let heading = conversation.begin(Era::of(&rig.params, rig.round()), 1, rig.world.rng());
    (rig, desk, Sleeper(conversation, heading))
}

impl Sleeper {
    fn send(&mut self, rig: &mut Rig) {
        let card = rig.keys().card(self.0.mailbox()).unwrap().clone();
        self.0.work(&card, u64::MAX);
        let heading = self.1.renewed(Era::of(&rig.params, rig.round()));
        let tip = self.0.seal(&rig.params, &card, heading, "late", rig.world.rng());
        assert!(rig.store(0, &tip));
        rig.run(8);
    }
}

fn outlive_it(rig: &mut Rig) {
    rig.run((Tip::LIFE + 9) * ERA);
}

fn restore(desk: &Desk, rig: &mut Rig) {
    rig.world.kill(desk.node);
    *rig.world.disk(desk.node) = Default::default();
    desk.unlock(rig, 8);
}

#[test]
fn a_late_tip_is_new_once_even_to_a_desk_that_is_restored_before_each_sending() {
    let (mut rig, desk, mut phone) = sleeper();
    for _ in 0..2 {
        outlive_it(&mut rig);
        restore(&desk, &mut rig);
        phone.send(&mut rig);
        assert_eq!(desk.shown(), ["late"]);
    }
}

#[test]
fn an_erased_tip_stays_erased_however_late_it_comes_again() {
    let (mut rig, desk, mut phone) = sleeper();
    phone.send(&mut rig);
    rig.world.with(desk.node, |reader, _| reader.inbox.mark_deleted(desk.tips()[0].id));
    outlive_it(&mut rig);
    for _ in 0..2 {
        restore(&desk, &mut rig);
        phone.send(&mut rig);
        assert_eq!(desk.tips().len(), 1);
    }
}

#[test]
fn a_tip_from_before_the_desks_memory_is_handed_over_but_not_called_new() {
    let (mut rig, desk, mut phone) = sleeper();
    outlive_it(&mut rig);
    rig.world.kill(desk.node);
    for replica in rig.replicas.clone() {
        rig.world.kill(replica);
        *rig.world.disk(replica) = Default::default();
    }
    rig.replicas.clone().into_iter().for_each(|replica| rig.world.start(replica).unwrap());
    restore(&desk, &mut rig);
    rig.run(ERA);
    phone.send(&mut rig);
    assert!(matches!(desk.tips()[..], [Shown { fresh: false, .. }]));
}
