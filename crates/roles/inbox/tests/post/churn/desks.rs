//! The faults that bring a second desk: plain copies, thieves, lost desks and lost generations.
//!
//! The newsroom does only what its desk tells it to. A phone that is wiped never sends again, so its
//! tip must come from the mailbox, by way of the recovery key if need be.

use lanternwire_crypto::Secret;
use lanternwire_inbox::{Offline, ReadOnly};

use super::*;
use crate::add_desk;

#[derive(Default)]
pub(super) struct Desks {
    /// Earlier states of the desk's folder.
    copies: Vec<(DeskKeys, MemoryDisk)>,
    recovery: u8,
    /// Each goes on running. With it, the tips that had been written when it was shut out.
    thieves: Vec<(Desk, BTreeSet<String>)>,
}

impl Desks {
    pub(super) fn lose_the_recovery_key(&mut self) {
        self.recovery += 1;
    }

    pub(super) fn check(&self) {
        for (thief, earlier) in &self.thieves {
            let is_early = |tip: &crate::Shown| earlier.contains(&tip.text.to_string());
            assert!(thief.tips().iter().all(is_early), "a thief reads a later tip");
        }
    }
}

impl Churn {
    pub(super) fn change_desks(&mut self) {
        let choice = self.rng.random_range(0..8);
        println!("round {}: change {choice} of desks", self.rig.round().0);
        match choice {
            0..3 => self.copy_the_desk(),
            3..5 => self.put_a_copy_back(),
            5 => self.let_a_thief_in(),
            6 => self.lose_the_desk(),
            _ => self.lose_a_generation(),
        }
    }

    fn copy_the_desk(&mut self) {
        let keys = self.desk.keys.borrow().stored.clone().expect("it has had a card");
        self.desks.copies.push((keys, self.rig.world.disk(self.desk.node).clone()));
    }

    /// The replicas hold its keys and its notes by then, or two faults would have taken both copies.
    fn replace_the_desk(&mut self, (keys, disk): (DeskKeys, MemoryDisk)) {
        self.settle();
        self.rig.world.kill(self.desk.node);
        self.write_tip();
        self.desk.keys.borrow_mut().stored = Some(keys);
        *self.rig.world.disk(self.desk.node) = disk;
    }

    fn put_a_copy_back(&mut self) {
        if let Some(copy) = self.desks.copies.choose(&mut self.rng).cloned() {
            self.replace_the_desk(copy);
            self.follow_its_advice();
        }
    }

    /// Only the mailbox has its replies.
    fn lose_the_desk(&mut self) {
        let keys = DeskKeys::generate(&self.rig.root(), &mut self.rng);
        self.replace_the_desk((keys, MemoryDisk::new()));
        self.replies.iter_mut().for_each(|reply| reply.is_former = true);
        self.former_tips = self.desk.tips().len();
        self.follow_its_advice();
    }

    /// With the keys that the desk has now, it takes the newsroom's tips for a while.
    fn let_a_thief_in(&mut self) {
        self.settle();
        self.rig.world.kill(self.desk.node);
        let mut keys = self.desk.keys.borrow().stored.clone().expect("it has had a card");
        keys.take_over();
        if self.rng.random() {
            keys.cut_off_backups();
        }
        let thief = add_desk(&mut self.rig, Some(keys));
        self.rig.run(8);
        self.write_tip();
        self.rig.run(self.rng.random_range(0..8));
        self.rig.world.kill(thief.node);
        self.desk.unlock(&mut self.rig, 6);
        assert!(self.with_inbox(|inbox| inbox.read_only()).flatten().is_some(), "nobody notices");
        self.begin_a_generation();
        self.settle();
        let shown = self.desk.tips().into_iter().map(|tip| tip.text.to_string());
        let earlier = shown.chain(self.phones.iter().map(|phone| phone.text.clone())).collect();
        thief.keys.borrow_mut().stored.iter_mut().for_each(DeskKeys::take_over);
        thief.unlock(&mut self.rig, 0);
        self.desks.thieves.push((thief, earlier));
    }

    /// It is begun, and the replicas, or they and the desk, go back to before it.
    fn lose_a_generation(&mut self) {
        self.settle();
        self.copy_the_desk();
        self.copy_disks();
        self.begin_a_generation();
        self.allow_for_loss(&[0, 1, 2]);
        self.rig.world.kill(self.desk.node);
        let disks = self.copies.last().cloned().expect("they were just copied");
        for (replica, disk) in self.rig.replicas.clone().into_iter().zip(disks) {
            self.rig.restart_on(replica, disk);
        }
        if self.rng.random() {
            let (keys, disk) = self.desks.copies.last().cloned().expect("it was just copied");
            self.desk.keys.borrow_mut().stored = Some(keys);
            *self.rig.world.disk(self.desk.node) = disk;
        }
        self.follow_its_advice();
    }

    fn follow_its_advice(&mut self) {
        self.unlock();
        self.rig.run(12);
        match self.with_inbox(|inbox| inbox.read_only()).flatten() {
            None => {}
            Some(ReadOnly::ShutOut | ReadOnly::LacksKey) => self.begin_a_generation(),
            Some(_) => _ = self.with_inbox(|inbox| inbox.keys_mut().take_over()),
        }
        self.rig.run(4);
        self.settle();
    }

    pub(super) fn begin_a_generation(&mut self) {
        let recovery = Some(Secret([self.desks.recovery; 32]));
        let offline = Offline { root: self.rig.root(), recovery };
        let keys =
            self.rig.world.with(self.desk.node, |it, io| it.inbox.successor(&offline, io.rng));
        self.desk.keys.borrow_mut().stored = Some(keys.expect("it is up").unwrap());
        self.unlock();
        self.rig.run(10);
    }
}
