//! One file of fixed size that looks the same whether or not it was ever used.
//!
//! It is a salt, a nonce and two ciphertexts, with no header: the contents, and a postscript that a
//! locked phone can write. An unused vault is random bytes, so it fails to open exactly as a wrong
//! passphrase does. [`Vault::write`] always writes all of it.

use argon2::{Algorithm, Argon2, Version};
use lanternwire_crypto::{Digest, MixSecret, Rng, Secret, aead};
use lanternwire_machine::Disk;
use lanternwire_store::{Error, snapshot};
use rand::Rng as _;
use zeroize::Zeroizing;

const FILE: &str = "vault";
const VERSION: u16 = 2;

/// The bytes of contents that fit.
pub const CAPACITY: usize = 256 * 1024;

/// The bytes of postscript that fit.
pub const POSTSCRIPT: usize = 32 * 1024;

/// Where the sealed contents end, as a vault of version 1 does, and where the postscript ends.
const CONTENTS_END: usize = CAPACITY + aead::TAG_LEN;
const END: usize = CONTENTS_END + size_of::<Nonce>() + POSTSCRIPT + aead::TAG_LEN;

/// The second recommendation of RFC 9106, in one lane: 64 MiB and three passes.
const ARGON2: (u32, u32, u32) = (64 * 1024, 3, 1);

pub type Salt = [u8; 16];
pub type Nonce = [u8; 12];

/// What a vault holds, in the clear.
pub type Contents = Zeroizing<Vec<u8>>;

#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Vault {
    pub salt: Salt,
    pub nonce: Nonce,
    sealed: Vec<u8>,
}

/// What a passphrase gives with one salt.
pub struct Key(Secret, Salt);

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

    #[cfg(test)]
    pub fn quick(salt: Salt) -> Self {
        Self(Secret([7; 32]), salt)
    }

    /// Seals the changes that follow the vault with this nonce.
    pub fn for_pages(&self, vault: Nonce) -> Secret {
        Secret(Digest::of("lanternwire/1/recent-key", &[&self.0.0, &vault]).0)
    }

    pub fn for_postscript(&self) -> Secret {
        Secret(Digest::of("lanternwire/1/postscript-key", &[&self.0.0]).0)
    }

    pub fn for_drafts(&self) -> MixSecret {
        MixSecret::from_bytes(Digest::of("lanternwire/1/draft-key", &[&self.0.0]).0)
    }
}

impl Vault {
    pub fn read(disk: &mut dyn Disk, rng: &mut Rng) -> Result<Self, Error> {
        let stored: Option<Self> = snapshot::load(disk, FILE, VERSION)?;
        Ok(stored.unwrap_or_else(|| Self::blank(rng)).filled(rng))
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

    pub fn write(&self, disk: &mut dyn Disk) -> Result<(), Error> {
        snapshot::save(disk, FILE, VERSION, self)
    }

    /// The contents, followed by zeros.
    pub fn open(&self, key: &Key) -> Option<Contents> {
        aead::open(&key.0.0, &self.nonce, &self.salt, &self.sealed[..CONTENTS_END])
            .map(Zeroizing::new)
    }

    /// `None` if the contents don't fit.
    pub fn seal(key: &Key, contents: &[u8], rng: &mut Rng) -> Option<Self> {
        let mut plain = Zeroizing::new(vec![0; CAPACITY]);
        plain.get_mut(..contents.len())?.copy_from_slice(contents);
        let nonce = rng.random();
        let sealed = aead::seal(&key.0.0, &nonce, &key.1, &plain);
        Some(Self { salt: key.1, nonce, sealed }.filled(rng))
    }

    /// What was added since the contents were sealed, followed by zeros.
    pub fn postscript(&self, key: &Secret) -> Option<Vec<u8>> {
        let (nonce, sealed) = self.sealed[CONTENTS_END..].split_first_chunk()?;
        aead::open(&key.0, nonce, &self.nonce, sealed)
    }

    /// Takes at most [`POSTSCRIPT`] bytes.
    pub fn set_postscript(&mut self, key: &Secret, mut plain: Vec<u8>, rng: &mut Rng) {
        plain.resize(POSTSCRIPT, 0);
        let nonce: Nonce = rng.random();
        self.sealed.truncate(CONTENTS_END);
        self.sealed.extend(nonce.into_iter().chain(aead::seal(
            &key.0,
            &nonce,
            &self.nonce,
            &plain,
        )));
    }
}
