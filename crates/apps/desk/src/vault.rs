//! Encrypted files. Each is bound to its name and replaced whole, so no earlier version lingers.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, Secret, aead};
use lanternwire_machine::{Disk, Io};
use lanternwire_protocol::codec;
use lanternwire_store::snapshot;
use rand::Rng as _;
use zeroize::Zeroizing;

use crate::Error;

/// The files of earlier versions end early: see [`Later`].
pub(crate) const VERSION: u16 = 5;

/// The store's keys. Files are written under the first. There is a second only while they are all
/// being rewritten, so that a crash half way loses nothing.
pub(crate) struct Vault(pub(crate) Vec<Secret>);

/// A salt, from which that one writing's key follows, and the ciphertext.
pub(crate) type Sealed = ([u8; 32], Vec<u8>);

/// What a later release has added at the end of a file. An earlier one's file gives the default.
#[derive(Clone, Default, BorshSerialize)]
pub(crate) struct Later<T>(pub(crate) T);

impl<T: BorshDeserialize + Default> BorshDeserialize for Later<T> {
    fn deserialize_reader<R: std::io::Read>(from: &mut R) -> std::io::Result<Self> {
        let mut first = [0];
        match from.read(&mut first)? {
            0 => Ok(Self::default()),
            _ => T::deserialize_reader(&mut std::io::Read::chain(&first[..], from)).map(Self),
        }
    }
}

impl Vault {
    pub(crate) fn save(
        &self,
        file: &str,
        value: &impl BorshSerialize,
        io: &mut Io,
    ) -> Result<Sealed, lanternwire_store::Error> {
        let sealed = self.seal(file, value, io);
        snapshot::save(io.disk, file, VERSION, &sealed).map(|()| sealed)
    }

    pub(crate) fn seal(&self, file: &str, value: &impl BorshSerialize, io: &mut Io) -> Sealed {
        let (salt, plain): ([u8; 32], _) = (io.rng.random(), Zeroizing::new(codec::bare(value)));
        (salt, aead::seal(&file_key(&self.0[0], &salt).0, &[0; 12], file.as_bytes(), &plain))
    }

    pub(crate) fn load<T: BorshDeserialize>(
        &self,
        file: &str,
        disk: &mut dyn Disk,
    ) -> Result<T, Error> {
        self.open(file, &Self::read(file, disk)?)
    }

    pub(crate) fn read(file: &str, disk: &mut dyn Disk) -> Result<Sealed, Error> {
        let present = crate::files::present(disk, file)?;
        match snapshot::load(disk, &present, VERSION) {
            Err(error) if error.is_damage() => None,
            loaded => loaded?,
        }
        .ok_or_else(|| Error::Damaged(file.to_owned()))
    }

    pub(crate) fn open<T: BorshDeserialize>(
        &self,
        file: &str,
        (salt, sealed): &Sealed,
    ) -> Result<T, Error> {
        let plain = self
            .0
            .iter()
            .find_map(|key| aead::open(&file_key(key, salt).0, &[0; 12], file.as_bytes(), sealed));
        plain
            .and_then(|plain| borsh::from_slice(&plain).ok())
            .ok_or_else(|| Error::Damaged(file.to_owned()))
    }
}

fn file_key(key: &Secret, salt: &[u8; 32]) -> Secret {
    Secret(Digest::of("lanternwire/1/desk-file", &[&key.0, salt]).0)
}
