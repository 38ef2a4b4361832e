//! Keeps a replaced passphrase from opening the old vault, whose next write would erase the new one.
//! See [`Tenure`].

use lanternwire_client::{Notch, Tenure};
use lanternwire_machine::Io;
use lanternwire_store::Error;
use rand::Rng as _;

use super::Handset;
use crate::recent::Recent;
use crate::vault::{Key, Vault, notched};

impl Handset {
    /// The outbox is written first, so a start that finds the work half done cuts the same notch.
    pub(super) fn notch_old_vault(&mut self, io: &mut Io) -> Result<(), Error> {
        if Vault::lacks_notch(io.disk)? && !self.damaged {
            let new = Notch { vault: self.name(), depth: io.rng.random_range(0..Notch::DEPTHS) };
            let notch = self.own_notch().unwrap_or(new);
            *self.phones.notch() = Some(notch);
            self.vault.nonce = notched(self.vault.nonce, notch.depth);
            self.recent = Recent::read(self.vault.nonce, io.disk, io.rng)?;
            // Later writes make up for these.
            self.phones.save_outbox(io).and_then(|()| self.vault.write(io.disk, io.rng)).ok();
        }
        Ok(())
    }

    fn name(&self) -> [u8; 4] {
        *self.vault.salt.first_chunk().expect("4 of 16")
    }

    fn own_notch(&mut self) -> Option<Notch> {
        (*self.phones.notch()).filter(|notch| notch.vault == self.name())
    }

    pub(super) fn begin_replacing(&mut self) {
        if !std::mem::replace(&mut self.is_replacing, true) {
            self.phones.notch().iter_mut().for_each(Notch::pass_on);
        }
    }

    /// Call it once the vault is written whole.
    pub(super) fn end_replacing(&mut self) {
        if std::mem::take(&mut self.is_replacing) {
            self.phones.tenure().into_iter().for_each(Tenure::settle);
            self.phones.notch().iter_mut().for_each(Notch::settle);
        }
    }

    /// Whether that has happened to the vault of this key, which has `noted` a tenure or none.
    pub(super) fn is_replaced(&mut self, key: &Key, noted: Option<Tenure>) -> bool {
        match noted {
            Some(then) => self.phones.tenure().is_some_and(|now| now.has_replaced(then)),
            None => {
                let depth = self.vault.open_and_measure(key).map_or(self.recent.depth(), |it| it.1);
                self.own_notch().is_some_and(|notch| notch.depth != depth)
            }
        }
    }
}
