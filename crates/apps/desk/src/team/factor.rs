//! A member's second factor: the codes of an authenticator app (RFC 6238), and spare ones on paper.
//!
//! The desk checks it once the passphrase has opened the store. So it stops someone who has learnt a
//! passphrase, and not someone who also has a copy of the folder.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, Rng, Secret};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use qrcode::QrCode;
use qrcode::render::{svg, unicode::Dense1x2};
use rand::Rng as _;
use serde::Serialize;
use totp_rs::Totp;

use crate::draft::mark_of;
use crate::{Day, Error};

const STEP_S: u64 = 30;

const SPARES: usize = 8;

/// After this many wrong codes in a row there is a wait, which doubles with each more, up to 17 hours.
const FREE_TRIES: u8 = 5;
const MAX_DOUBLINGS: u8 = 11;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Factor {
    seed: Secret,
    /// The digests of the recovery codes that are left.
    spares: Vec<Digest>,
    /// No code of this step or an earlier one is taken again.
    used: u64,
    failures: u8,
    failed_in: u64,
}

/// What an authenticator app is given.
#[derive(Clone, Serialize)]
pub struct Enrolment {
    /// In base 32.
    pub secret: String,
    pub uri: String,
}

impl Factor {
    pub(crate) fn new(rng: &mut Rng) -> Self {
        Self { seed: Secret(rng.random()), spares: Vec::new(), used: 0, failures: 0, failed_in: 0 }
    }

    pub(crate) fn enrolment(&self, name: &str) -> Enrolment {
        let (secret, name) =
            (self.totp().secret().to_base32(), utf8_percent_encode(name, NON_ALPHANUMERIC));
        Enrolment {
            uri: format!("otpauth://totp/Lanternwire:{name}?secret={secret}&issuer=Lanternwire"),
            secret,
        }
    }

    /// Tells it from any other, so that a session ends when its member's factor changes.
    pub(crate) fn mark(&self) -> u64 {
        mark_of(&self.derive("mark", &[]).0)
    }

    pub(crate) fn draw_spares(&mut self, rng: &mut Rng) -> Vec<String> {
        let spares = Vec::from_iter((0..SPARES).map(|_| draw_code(rng)));
        self.spares =
            spares.iter().map(|code| self.derive("spare", tidy(code).as_bytes())).collect();
        spares
    }

    pub(crate) fn spares_left(&self) -> usize {
        self.spares.len()
    }

    /// Stands for a code in any number of commands, on one day.
    pub(crate) fn ticket(&self, day: Day) -> String {
        hex::encode(&self.derive("ticket", &day.0.to_le_bytes()).0[..16])
    }

    pub(crate) fn is_ticket(&self, code: &str, day: Day) -> bool {
        self.derive("given", tidy(code).as_bytes())
            == self.derive("given", self.ticket(day).as_bytes())
    }

    /// Spends a code, or counts a wrong one. A recovery code is too long to guess, so it never waits.
    pub(crate) fn spend(&mut self, code: &str, now_s: u64) -> Result<(), Error> {
        let (code, now) = (tidy(code), now_s / STEP_S);
        let spare = self.derive("spare", code.as_bytes());
        if self.spares.extract_if(.., |one| *one == spare).count() == 0 {
            self.check_not_waiting(now)?;
            match self.totp().check(&code, now_s) {
                Some(step) if step > self.used => self.used = step,
                Some(_) => return Err(Error::UsedCode),
                None => {
                    (self.failures, self.failed_in) = (self.failures.saturating_add(1), now);
                    return Err(Error::WrongCode);
                }
            }
        }
        self.failures = 0;
        Ok(())
    }

    fn check_not_waiting(&self, now: u64) -> Result<(), Error> {
        let Some(doublings) = self.failures.checked_sub(FREE_TRIES) else { return Ok(()) };
        let until = self.failed_in + (2 << doublings.min(MAX_DOUBLINGS - 1));
        // A clock that has been put right since must not prolong the wait.
        match (self.failed_in..until).contains(&now) {
            true => Err(Error::TooManyCodes(((until - now) * STEP_S).div_ceil(60))),
            false => Ok(()),
        }
    }

    /// Six digits, by SHA-1, and a step either way: all that every app supports.
    fn totp(&self) -> Totp {
        let builder = totp_rs::Builder::new().with_secret(&self.seed.0[..20]);
        builder.with_step_duration(STEP_S).with_skew(1).build().expect("the secret is long enough")
    }

    fn derive(&self, purpose: &str, from: &[u8]) -> Digest {
        let from = Digest::of("lanternwire/1/desk-factor-input", &[from]);
        Digest::of("lanternwire/1/desk-factor", &[&self.seed.0, &from.0, purpose.as_bytes()])
    }
}

impl Enrolment {
    pub(crate) fn as_svg(&self) -> String {
        let whole = self.qr().render::<svg::Color>().min_dimensions(200, 200).build();
        whole[whole.find("<svg").expect("it is a picture")..].to_owned()
    }

    /// For a terminal that is light on dark.
    pub fn as_blocks(&self) -> String {
        self.qr().render().dark_color(Dense1x2::Light).light_color(Dense1x2::Dark).build()
    }

    fn qr(&self) -> QrCode {
        QrCode::new(&self.uri).expect("a name is short enough")
    }
}

/// Too long to guess, and short enough to write down.
pub(super) fn draw_code(rng: &mut Rng) -> String {
    [(); 4].map(|()| hex::encode(rng.random::<[u8; 2]>())).join("-")
}

/// Case, spaces and dashes don't count, nor does the script of a digit.
pub(super) fn tidy(code: &str) -> String {
    crate::words::split(code).concat().replace('-', "")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The secret of RFC 6238's own examples, whose code at 1,111,111,109 s ends in 081804.
    fn factor() -> Factor {
        let seed = Secret(*b"12345678901234567890------------");
        Factor { seed, spares: Vec::new(), used: 0, failures: 0, failed_in: 0 }
    }

    const THEN: u64 = 1_111_111_109;

    #[test]
    fn a_code_counts_once_and_only_near_its_time() {
        let mut factor = factor();
        assert!(matches!(factor.spend("081804", THEN + 60), Err(Error::WrongCode)));
        factor.spend("081 804", THEN + 30).unwrap();
        assert!(matches!(factor.spend("081804", THEN), Err(Error::UsedCode)));
    }

    #[test]
    fn guessing_gets_under_a_hundred_tries_a_month_and_shuts_out_no_recovery_code() {
        let (mut factor, month) = (factor(), (0..30 * 86_400).step_by(30));
        let spares = factor.draw_spares(&mut rand::SeedableRng::seed_from_u64(1));
        let is_tried = |at: &u64| matches!(factor.spend("wrong", *at), Err(Error::WrongCode));
        assert!(month.filter(is_tried).count() < 100);
        factor.spend(&spares[0].to_uppercase(), 30 * 86_400).unwrap();
        assert!(factor.spend(&spares[0], 30 * 86_400).is_err());
    }
}
