//! A seat that tries to be counted once for each of its witness keys.

use lanternwire_directory::Item;
use lanternwire_directory::talk::Talk;
use lanternwire_machine::Io;
use lanternwire_protocol::{Change, Digest, Identity, Seat, Signed};

use super::HostileAuthority;

impl HostileAuthority {
    /// Once an epoch, reports every honest relay under its present key, and asks for the next key.
    /// Its link to its peers is its authority key, which therefore stays.
    pub(super) fn rotate(&mut self, io: &mut Io) {
        let ledger = self.honest.ledger();
        if self.rotated == Some(ledger.epoch())
            || self.honest.round(io.now) < ledger.roster().starts
        {
            return;
        }
        self.rotated = Some(ledger.epoch());
        let Some(own) = ledger.seat_of(self.config.identity.id()) else { return };
        let last = ledger.roster().seats[usize::from(own)].body.clone();
        let mut items = self.false_silence(&self.witness_key(last.serial));
        let serial = last.serial + 1;
        let next = Seat { serial, witness: self.witness_key(serial).id(), ..last };
        items.insert(0, Item::Change(Change::Seat(Signed::new(next, &self.plan.root))));
        self.lies += items.len() as u64;
        let message = Talk::Items { boot: 0, from: 0, to: 0, items }.to_message();
        for to in ledger.authorities().filter(|id| *id != self.config.identity.id()) {
            io.send(to, message.clone());
        }
    }

    fn witness_key(&self, serial: u32) -> Identity {
        let seed = [&self.plan.root.seed()[..], &serial.to_le_bytes()];
        match serial {
            0 => self.plan.witness.clone(),
            _ => Identity::from_seed(Digest::of("lanternwire/1/rotated-witness", &seed).0),
        }
    }
}
