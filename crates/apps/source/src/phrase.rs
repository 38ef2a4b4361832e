//! Passphrases and restore phrases, in the English words of BIP 39. Only their letters count:
//! not case, spacing, the numbers beside them on the screen, or a keyboard's full-width forms.
//!
//! Both are drawn from the operating system, since a generator in this process would remember them.

use bip39::{Language, Mnemonic};
use lanternwire_crypto::{Digest, Secret};
use lanternwire_message::Conversation;
use lanternwire_protocol::{MailboxId, fold};
use rand::rngs::OsRng;
use rand::seq::IndexedRandom;
use rand::{Rng as _, TryRngCore};
use zeroize::Zeroizing;

use crate::SourceError;

/// 66 bits, each guess of which costs a run of Argon2.
const PASSPHRASE_WORDS: usize = 6;
const RESTORE_WORDS: usize = 15;

/// The lengths of the listed words.
const WORD_LETTERS: std::ops::RangeInclusive<usize> = 3..=8;

/// Six random words.
#[cfg_attr(feature = "bindings", uniffi::export)]
pub fn new_passphrase() -> String {
    let word =
        |_| *Language::English.word_list().choose(&mut OsRng.unwrap_err()).expect("2,048 words");
    (0..PASSPHRASE_WORDS).map(word).collect::<Vec<_>>().join(" ")
}

/// The letters alone: what a key is made from.
pub fn normalised(phrase: &str) -> Zeroizing<String> {
    let folded = Zeroizing::new(fold(phrase));
    Zeroizing::new(folded.chars().filter(|c| c.is_alphabetic()).collect())
}

/// Everything that a vault's key may have been made from. Version 1 counted digits too.
pub fn spellings(phrase: &str) -> Vec<Zeroizing<String>> {
    let with_digits = phrase.chars().filter(|c| c.is_alphanumeric()).flat_map(char::to_lowercase);
    let mut both = vec![normalised(phrase), Zeroizing::new(with_digits.collect())];
    both.dedup();
    both
}

/// Refuses what [`new_passphrase`] can't have made, so that a slip doesn't become a passphrase.
pub fn check_generated(phrase: &str) -> Result<(), SourceError> {
    let generated = read(&normalised(phrase), PASSPHRASE_WORDS, &mut Vec::new(), &|_| Some(()));
    generated.ok_or(SourceError::WeakPassphrase)
}

/// Offers `take` each way of cutting `letters` into `count` listed words, until it takes one.
fn read<'a, T>(
    letters: &'a str,
    count: usize,
    so_far: &mut Vec<&'a str>,
    take: &impl Fn(&[&str]) -> Option<T>,
) -> Option<T> {
    if letters.is_empty() || so_far.len() == count {
        return (letters.is_empty() && so_far.len() == count).then(|| take(so_far))?;
    }
    WORD_LETTERS.filter_map(|len| letters.split_at_checked(len)).find_map(|(word, rest)| {
        Language::English.find_word(word)?;
        so_far.push(word);
        let taken = read(rest, count, so_far, take);
        so_far.pop();
        taken
    })
}

/// All that one conversation follows from.
#[derive(
    Clone, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize, zeroize::ZeroizeOnDrop,
)]
pub struct Seed {
    secret: [u8; 16],
    #[zeroize(skip)]
    pub mailbox: MailboxId,
}

impl Seed {
    pub fn draw(mailbox: MailboxId) -> Self {
        Self::draw_from(mailbox, &mut OsRng.unwrap_err())
    }

    pub fn draw_from(mailbox: MailboxId, rng: &mut impl rand::CryptoRng) -> Self {
        Self { secret: rng.random(), mailbox }
    }

    pub fn begin(self) -> (Self, Conversation) {
        let conversation = self.conversation();
        (self, conversation)
    }

    pub fn conversation(&self) -> Conversation {
        let secret = Secret(Digest::of("lanternwire/1/restore", &[&self.secret]).0);
        Conversation::new(&secret, self.mailbox, 0)
    }

    /// Fifteen words, with 21 bits of checksum in all.
    pub fn phrase(&self, network: Digest) -> String {
        Mnemonic::from_entropy(&self.entropy(network)).expect("20 bytes make 15 words").to_string()
    }

    pub fn from_phrase(phrase: &str, network: Digest) -> Result<Self, SourceError> {
        let parse = |words: &[&str]| {
            let spaced = Zeroizing::new(words.join(" "));
            let mnemonic = Mnemonic::parse_in(Language::English, &**spaced).ok()?;
            let entropy = Zeroizing::new(mnemonic.to_entropy());
            let (secret, rest) = entropy.split_first_chunk()?;
            let mailbox = MailboxId(u16::from_le_bytes(*rest.first_chunk()?));
            Some(Self { secret: *secret, mailbox }).filter(|seed| seed.entropy(network) == entropy)
        };
        read(&normalised(phrase), RESTORE_WORDS, &mut Vec::new(), &parse)
            .ok_or(SourceError::BadRestorePhrase)
    }

    fn entropy(&self, network: Digest) -> Zeroizing<Vec<u8>> {
        let mailbox = self.mailbox.0.to_le_bytes();
        let sum = Digest::of("lanternwire/1/restore-sum", &[&network.0, &self.secret, &mailbox]);
        Zeroizing::new([&self.secret[..], &mailbox, &sum.0[..2]].concat())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restore_phrase_forgives_case_and_spacing() {
        let seed = Seed::draw(MailboxId(300));
        let typed = format!(" {}\r\n", seed.phrase(Digest::default()).replace(' ', ",\u{a0} "));
        assert!(Seed::from_phrase(&typed.to_uppercase(), Digest::default()).unwrap() == seed);
    }

    #[test]
    fn any_restore_phrase_may_be_typed_without_spaces() {
        for secret in (0..500).map(|n: u128| n.wrapping_mul(u128::MAX / 1009).to_le_bytes()) {
            let seed = Seed { secret, mailbox: MailboxId(9) };
            let typed = seed.phrase(Digest::default()).replace(' ', "");
            assert!(Seed::from_phrase(&typed, Digest::default()).unwrap() == seed);
        }
    }

    #[test]
    fn no_wrong_word_or_network_makes_a_new_identity() {
        let phrase = Seed { secret: [7; 16], mailbox: MailboxId(9) }.phrase(Digest::default());
        assert!(Seed::from_phrase(&phrase, Digest([1; 32])).is_err());
        let (first, rest) = phrase.split_once(' ').unwrap();
        for word in Language::English.word_list().iter().filter(|word| **word != first) {
            assert!(Seed::from_phrase(&format!("{word} {rest}"), Digest::default()).is_err());
        }
    }

    #[test]
    fn only_a_generated_passphrase_makes_a_vault() {
        assert!(check_generated(&new_passphrase().to_uppercase()).is_ok());
        assert!(check_generated(&new_passphrase().replace(' ', "")).is_ok());
        for weak in ["", "hunter two", "zoo zoo zoo zoo zoo zooo"] {
            assert!(check_generated(weak).is_err());
        }
    }
}
