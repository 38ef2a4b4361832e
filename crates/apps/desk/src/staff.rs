//! Who may open the desk. Each member's passphrase yields a key pair, and the store's keys are
//! sealed to each public half. So they can be replaced without anyone's passphrase.

use argon2::{Algorithm, Argon2, Params, Version};
use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{MixKey, MixSecret, Rng, Secret, hpke};
use lanternwire_machine::Disk;
use lanternwire_protocol::{codec, fold};
use lanternwire_web::inert;
use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;
use zxcvbn::{Score, zxcvbn};

use crate::Error;
use crate::draft::Writer;
use crate::twin::Twinned;

pub(crate) const MIN_PASSPHRASE: usize = 12;
pub(crate) const MAX_NAME: usize = 40;
pub(crate) const MAX_STAFF: usize = 64;
pub(crate) const FILE: &str = "staff";

pub(crate) const KEYHOLES: Twinned = Twinned { file: FILE, version: 1 };

const INFO: &[u8] = b"lanternwire/1/desk-keys";

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Member {
    pub name: String,
    /// May change staff and settings, rotate keys and make backups.
    pub admin: bool,
    salt: [u8; 16],
    key: MixKey,
}

/// Proof that someone gave a member's passphrase. It stops working if that member is removed or
/// changes it, and it works only if it has also shown their second factor, if they have one.
#[derive(Clone, Debug)]
pub struct Login {
    pub(crate) member: Member,
    /// The mark of the second factor that was shown.
    pub(crate) factor: Option<u64>,
    /// A ticket stood for it.
    pub(crate) by_ticket: bool,
    /// It came from another machine, so it is good for nothing without a second factor.
    pub(crate) is_remote: bool,
    /// It spent the last recovery code, so its member may have no other to give.
    pub(crate) by_last_spare: bool,
    /// How many of its member's factors had been removed when it was made.
    pub(crate) resets: u64,
}

/// The file `staff`, which is not encrypted. Who is an administrator is decided by the copy inside
/// the store, and the keys are only ever sealed to that copy's members.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Keyholes(Vec<(Member, Vec<u8>)>);

impl Member {
    /// Takes a fifth of a second and 64 MiB, as each guess at the passphrase will.
    pub fn new(name: &str, passphrase: &str, admin: bool) -> Result<Self, Error> {
        let name = legible(name, MAX_NAME).ok_or(Error::BadName)?;
        if plain(passphrase).chars().count() < MIN_PASSPHRASE {
            return Err(Error::WeakPassphrase);
        }
        if is_guessable(passphrase, &name) {
            return Err(Error::GuessablePassphrase);
        }
        let salt = rand::random();
        Ok(Self { name, admin, salt, key: stretch(passphrase, &salt).public() })
    }

    /// An administrator that is a program, and holds a random key in place of a passphrase.
    pub fn holding(name: &str, key: &MixSecret) -> Self {
        Self { name: tidy(name), admin: true, salt: [0; 16], key: key.public() }
    }

    pub(crate) fn writer(&self) -> Writer {
        Writer(self.key)
    }

    pub(crate) fn has_passphrase_of(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

impl Login {
    pub fn name(&self) -> &str {
        &self.member.name
    }

    /// A ticket gives no way in that outlasts its day.
    pub(crate) fn check_no_ticket(&self) -> Result<(), Error> {
        if self.by_ticket { Err(Error::Ticket) } else { Ok(()) }
    }
}

impl Keyholes {
    pub(crate) fn seal(staff: &[Member], keys: &[Secret], rng: &mut Rng) -> Self {
        let plain = Zeroizing::new(codec::bare(&keys));
        Self(
            staff
                .iter()
                .map(|one| (one.clone(), hpke::seal(&one.key, INFO, &plain, rng)))
                .collect(),
        )
    }

    pub(crate) fn lists(&self, member: &Member) -> bool {
        self.0.iter().any(|(listed, _)| listed == member)
    }

    pub(crate) fn lists_others_than(&self, staff: &[Member]) -> bool {
        self.0.iter().any(|(listed, _)| !staff.iter().any(|one| one.has_passphrase_of(listed)))
    }

    pub(crate) fn load(disk: &mut dyn Disk) -> Result<Option<Self>, Error> {
        Ok(KEYHOLES.load(disk)?)
    }

    pub(crate) fn save(&self, disk: &mut dyn Disk) -> Result<(), lanternwire_store::Error> {
        KEYHOLES.save(disk, self)
    }

    /// An unknown name costs as much as a wrong passphrase, and gets the same error. A desk with
    /// one member needs no name.
    pub(crate) fn open(&self, name: &str, passphrase: &str) -> Result<(Login, Vec<Secret>), Error> {
        let found = match (name.trim(), &self.0[..]) {
            ("", [only]) => Some(only),
            ("", _) => return Err(Error::WhoAreYou),
            _ => called(name, self.0.iter().map(|(member, _)| member)).map(|at| &self.0[at]),
        };
        let secret = stretch(passphrase, &found.map_or([0; 16], |(member, _)| member.salt));
        found.ok_or(Error::Login).and_then(|_| self.open_with(&secret))
    }

    pub(crate) fn open_with(&self, secret: &MixSecret) -> Result<(Login, Vec<Secret>), Error> {
        let key = secret.public();
        let (member, sealed) = self.0.iter().find(|(one, _)| one.key == key).ok_or(Error::Login)?;
        let plain = Zeroizing::new(hpke::open(secret, INFO, sealed).ok_or(Error::Login)?);
        Ok((
            Login {
                member: member.clone(),
                factor: None,
                by_ticket: false,
                is_remote: false,
                by_last_spare: false,
                resets: 0,
            },
            borsh::from_slice(&plain).map_err(|_| Error::Login)?,
        ))
    }
}

/// The place of the member with that name. The nearest spelling wins, since a desk made by version
/// 1 may have both José and Jose.
pub(crate) fn called<'a>(name: &str, staff: impl Iterator<Item = &'a Member>) -> Option<usize> {
    let (folded, spelt) = (fold(name), tidy(name).to_lowercase());
    let alike = staff.enumerate().filter(|(_, one)| fold(&one.name) == folded);
    alike.min_by_key(|(_, one)| one.name.to_lowercase() != spelt).map(|(place, _)| place)
}

/// Tidied, if it has a letter or a digit, no control character, and at `most` so many characters.
pub(crate) fn legible(name: &str, most: usize) -> Option<String> {
    Some(tidy(name)).filter(|name| {
        name.chars().count() <= most
            && fold(name).contains(char::is_alphanumeric)
            && inert::terminal(name) == *name
    })
}

fn tidy(name: &str) -> String {
    name.split_whitespace().collect::<Vec<_>>().join(" ").nfc().collect()
}

/// Spacing, full-width letters, and how a keyboard composes accents, don't count.
fn plain(passphrase: &str) -> Zeroizing<String> {
    let spaced = Zeroizing::new(passphrase.split_whitespace().collect::<Vec<_>>().join(" "));
    Zeroizing::new(spaced.nfkc().collect())
}

/// Whether someone with a copy of the folder would need under ten billion guesses. They know the
/// member's name. The estimator takes each space for a random character, so "q w e r t y u i" is
/// tried without them too, against a lower bar.
fn is_guessable(passphrase: &str, name: &str) -> bool {
    let (name, typed) = (fold(name), plain(passphrase));
    let known = Vec::from_iter(name.split(' ').chain(["lanternwire", "newsroom"]));
    let forms = [(Zeroizing::new(typed.replace(' ', "")), Score::Three), (typed, Score::Four)];
    forms.iter().any(|(form, least)| zxcvbn(form, &known).score() < *least)
}

pub(crate) fn same_passphrase(one: &str, other: &str) -> bool {
    plain(one) == plain(other)
}

fn stretch(passphrase: &str, salt: &[u8; 16]) -> MixSecret {
    let params = Params::new(64 << 10, 3, 1, Some(32)).expect("the costs are in range");
    let mut key = Zeroizing::new([0; 32]);
    Argon2::new(Algorithm::Argon2id, Version::V0x13, params)
        .hash_password_into(plain(passphrase).as_bytes(), salt, &mut *key)
        .expect("the salt and the output have good lengths");
    MixSecret::from_bytes(*key)
}
