//! One file of fixed size that looks the same whether or not it was ever used.
//!
//! It is a salt, a nonce and a ciphertext, with no header. An unused vault is random bytes, so it
//! fails to open exactly as a wrong passphrase does. [`Vault::write`] always writes all of it.
//!
//! A full disk has no room for a new file. The vault is then written in place, while a spare file of
//! its size holds a whole copy.

use std::io::ErrorKind::{QuotaExceeded, StorageFull};

use argon2::{Algorithm, Argon2, Version};
use lanternwire_client::Notch;
use lanternwire_crypto::{Digest, MixSecret, Rng, Secret, aead};
use lanternwire_machine::Disk;
use lanternwire_store::{Error, read_page, snapshot};
use rand::Rng as _;
use zeroize::Zeroizing;

const FILE: &str = "vault";
pub const SPARE: &str = "spare";
const VERSION: u16 = 4;

/// The last whose vaults had no [`Notch`].
const UNNOTCHED: u16 = 3;

/// A spare that holds nothing begins with as many zeros as the vault's file has bytes beyond [`END`].
/// The rest is random, so that it takes its room on any disk.
const IDLE: [u8; 44] = [0; 44];

/// The bytes of contents that a phone lets itself hold. Only a migration goes past that.
pub const CAPACITY: usize = 256 * 1024;

/// Where the ciphertext ended in earlier releases. 0.4.0 put a postscript after it, with a nonce.
const RELEASED_END: usize = CAPACITY + aead::TAG_LEN;

/// Where it ends. A phone can't tell whether its vault was used, so the size stays as 0.4.0 had it.
const END: usize = RELEASED_END + size_of::<Nonce>() + 32 * 1024 + aead::TAG_LEN;

/// The second recommendation of RFC 9106, in one lane: 64 MiB and three passes.
const ARGON2: (u32, u32, u32) = (64 * 1024, 3, 1);

pub type Salt = [u8; 16];
pub type Nonce = [u8; 12];

/// What a vault holds, in the clear.
pub type Plain = Zeroizing<Vec<u8>>;

#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Vault {
    pub salt: Salt,
    pub nonce: Nonce,
    sealed: Vec<u8>,
}

/// What a passphrase gives with one salt.
pub struct Key(pub Secret, pub Salt);

/// Cuts a [`Notch`] in a nonce, or undoes one.
pub fn notched(mut nonce: Nonce, depth: u8) -> Nonce {
    nonce[0] ^= depth % Notch::DEPTHS;
    nonce
}

impl Key {
    /// Slow on purpose, so keep it off the thread that sends.
    pub fn derive(letters: &str, salt: Salt) -> Self {
        let (memory, passes, lanes) = ARGON2;
        let params = argon2::Params::new(memory, passes, lanes, None).expect("they are in range");
        let mut key = Secret::default();
        Argon2::new(Algorithm::Argon2id, Version::V0x13, params)
            .hash_password_into(letters.as_bytes(), &salt, &mut key.0)
            .expect("the salt and the key have valid lengths");
        Self(key, salt)
    }

    #[cfg(any(test, feature = "fuzzing"))]
    pub fn quick(salt: Salt) -> Self {
        Self(Secret([7; 32]), salt)
    }

    /// Seals the changes that follow the vault with this nonce.
    pub fn for_pages(&self, vault: Nonce) -> Secret {
        Secret(Digest::of("lanternwire/1/recent-key", &[&self.0.0, &vault]).0)
    }

    pub fn for_drafts(&self) -> MixSecret {
        MixSecret::from_bytes(Digest::of("lanternwire/1/draft-key", &[&self.0.0]).0)
    }
}

impl Vault {
    pub fn read(disk: &mut dyn Disk, rng: &mut Rng) -> Result<Self, Error> {
        let stored = Self::load(disk)?;
        Self::free_spare(disk, rng).ok();
        Ok(stored.unwrap_or_else(|| Self::blank(rng)).filled(rng))
    }

    fn load(disk: &mut dyn Disk) -> Result<Option<Self>, Error> {
        match snapshot::load(disk, FILE, VERSION) {
            Err(torn @ Error::Damaged { .. }) => Self::spare(disk)?.ok_or(torn).map(Some),
            loaded => loaded,
        }
    }

    fn spare(disk: &mut dyn Disk) -> Result<Option<Self>, Error> {
        match snapshot::load(disk, SPARE, VERSION) {
            Err(error) if error.is_damage() => Ok(None),
            loaded => loaded,
        }
    }

    /// Makes the spare, or erases what it holds, once the vault's own file is whole.
    fn free_spare(disk: &mut dyn Disk, rng: &mut Rng) -> Result<(), Error> {
        let failed = |cause| Error::Disk { file: SPARE.to_owned(), cause };
        let is_there = disk.size(SPARE).map_err(failed)? >= Some(END as u64);
        if is_there && read_page(disk, SPARE, 0, IDLE.len())?.is_some_and(|start| start == IDLE) {
            return Ok(());
        }
        if let Some(copy) = Self::spare(disk)? {
            match snapshot::load::<Self>(disk, FILE, VERSION) {
                Err(Error::Damaged { .. }) => snapshot::overwrite(disk, FILE, VERSION, &copy)?,
                loaded => drop(loaded?),
            }
        }
        let idle = [&IDLE[..], &Self::blank(rng).sealed].concat();
        // On a full disk, part of this file would take the room that the vault needs.
        let written = disk.write(SPARE, 0, &idle).and_then(|()| disk.sync(SPARE));
        written.inspect_err(|_| drop((!is_there).then(|| disk.remove(SPARE)))).map_err(failed)
    }

    pub fn blank(rng: &mut Rng) -> Self {
        Self { salt: rng.random(), nonce: rng.random(), sealed: Vec::new() }.filled(rng)
    }

    /// With random bytes for whatever it lacks.
    fn filled(mut self, rng: &mut Rng) -> Self {
        let held = self.sealed.len().min(END);
        self.sealed.resize(END, 0);
        rng.fill(&mut self.sealed[held..]);
        self
    }

    pub fn write(&self, disk: &mut dyn Disk, rng: &mut Rng) -> Result<(), Error> {
        match snapshot::save(disk, FILE, VERSION, self) {
            Err(Error::Disk { cause, .. })
                if matches!(cause.kind(), StorageFull | QuotaExceeded) =>
            {
                Self::free_spare(disk, rng)?;
                snapshot::overwrite(disk, SPARE, VERSION, self)?;
                snapshot::overwrite(disk, FILE, VERSION, self)?;
            }
            saved => saved?,
        }
        // The next write or start tries again.
        Self::free_spare(disk, rng).ok();
        Ok(())
    }

    /// The contents, followed by zeros.
    pub fn open(&self, key: &Key) -> Option<Plain> {
        Some(self.open_and_measure(key)?.0)
    }

    /// The same, with the depth of its notch.
    pub fn open_and_measure(&self, key: &Key) -> Option<(Plain, u8)> {
        (0..Notch::DEPTHS).find_map(|depth| {
            let nonce = notched(self.nonce, depth);
            let open = |end| aead::open(&key.0.0, &nonce, &self.salt, &self.sealed[..end]);
            Some((Zeroizing::new(open(END).or_else(|| open(RELEASED_END))?), depth))
        })
    }

    /// Whether the file is as an earlier release wrote it.
    pub fn lacks_notch(disk: &mut dyn Disk) -> Result<bool, Error> {
        match snapshot::load::<Self>(disk, FILE, UNNOTCHED) {
            Err(Error::Newer { .. } | Error::Damaged { .. }) => Ok(false),
            loaded => Ok(loaded?.is_some()),
        }
    }

    /// `None` if the contents don't fit.
    pub fn seal(key: &Key, contents: &[u8], rng: &mut Rng) -> Option<Self> {
        let mut plain = Zeroizing::new(vec![0; END - aead::TAG_LEN]);
        plain.get_mut(..contents.len())?.copy_from_slice(contents);
        let nonce = rng.random();
        let sealed = aead::seal(&key.0.0, &nonce, &key.1, &plain);
        Some(Self { salt: key.1, nonce, sealed })
    }

    /// What version 0.4.0 added while it was locked.
    pub fn postscript(&self, key: &Key) -> Option<Vec<u8>> {
        let (nonce, sealed) = self.sealed[RELEASED_END..].split_first_chunk()?;
        let key = Secret(Digest::of("lanternwire/1/postscript-key", &[&key.0.0]).0);
        (0..Notch::DEPTHS)
            .find_map(|depth| aead::open(&key.0, nonce, &notched(self.nonce, depth), sealed))
    }
}
