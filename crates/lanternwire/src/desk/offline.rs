//! The files of the two keys that a newsroom keeps offline.

use std::path::{Path, PathBuf};

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Identity, Rng, Secret};
use lanternwire_desk::{Error, Offline};
use lanternwire_node::files;
use rand::SeedableRng;

const RECOVERY_KEY: &str = "recovery.key";

/// What they hold.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct KeyFiles {
    root: Secret,
    recovery: Option<Secret>,
    /// The owner has named the recovery key's file, and so knows if it is not the last desk's.
    is_named: bool,
    was_there: bool,
    #[borsh(skip)]
    file: PathBuf,
}

impl KeyFiles {
    /// Makes the recovery key if it is missing, so that it is on the disk before anything is sealed to it.
    pub fn open(root: &Identity, root_file: &Path, named: Option<PathBuf>) -> Result<Self> {
        let is_named = named.is_some();
        let file = named.unwrap_or_else(|| root_file.with_file_name(RECOVERY_KEY));
        let was_there = file.exists();
        let recovery = match was_there {
            true => Some(files::read_identity(&file)?),
            false => {
                let new = Identity::generate(&mut Rng::from_os_rng());
                match files::write_identity(&file, &new) {
                    // A root key is often kept where nothing can be written.
                    Err(why) if !is_named => {
                        super::warn(&format!("no recovery key was made, since {why}"));
                        None
                    }
                    written => written.map(|()| Some(new))?,
                }
            }
        };
        let seed = |key: &Identity| Secret(*key.seed());
        Ok(Self {
            root: seed(root),
            recovery: recovery.as_ref().map(seed),
            is_named,
            was_there,
            file,
        })
    }

    pub fn offline(&self) -> Offline {
        Offline { root: Identity::from_seed(self.root.0), recovery: self.recovery.clone() }
    }

    pub fn is_unasked(&self) -> bool {
        !self.is_named
    }

    /// Why these won't do, for a desk that needs another recovery key.
    pub fn fault(&self) -> Error {
        if self.was_there { Error::WrongRecoveryKey } else { Error::NeedsRecoveryKey }
    }

    pub fn new_key(&self) -> NewKey {
        NewKey((!self.was_there && self.recovery.is_some()).then(|| self.file.clone()))
    }
}

/// The file of a recovery key that this command has made, if any. However the command ends, the owner
/// is told of one that stays.
#[derive(Default)]
pub struct NewKey(Option<PathBuf>);

impl NewKey {
    /// Only for a key that the desk has certainly not taken.
    pub fn discard(&mut self) {
        self.0.take_if(|file| std::fs::remove_file(file).is_ok());
    }
}

impl Drop for NewKey {
    fn drop(&mut self) {
        if let Some(file) = &self.0 {
            super::warn(&format!("a new recovery key was made in {}", file.display()));
        }
    }
}
