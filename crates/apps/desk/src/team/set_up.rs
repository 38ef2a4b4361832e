//! The code with which a member who has no second factor signs in from another machine, to set one up.
//! Without it, whoever had learnt their passphrase could set up a factor of their own.

use std::collections::BTreeMap;

use lanternwire_crypto::Digest;
use lanternwire_machine::Io;

use super::by_clock;
use super::factor::{draw_code, tidy};
use crate::desk::Settings;
use crate::{Day, Desk, Error, Login};

/// One is good on the day on which it is made, and for so many more.
pub const SET_UP_DAYS: u32 = 7;

/// By member: a code's digest, and the day on which it was made.
pub(crate) type SetUpCodes = BTreeMap<String, (Digest, Day)>;

impl Desk {
    /// It replaces any earlier one of theirs.
    pub fn set_up_code(&mut self, login: &Login, name: &str, io: &mut Io) -> Result<String, Error> {
        self.check_admin(login)?;
        login.check_no_ticket()?;
        let name = self.colleague(name)?;
        if self.settings.team().factor(&name).is_some() {
            return Err(Error::HasFactor(name));
        }
        let (code, today) = (draw_code(io.rng), by_clock(io));
        self.change_settings(io, |new| {
            _ = new.later.0.set_up_codes.0.insert(name, (digest(&code), today))
        })?;
        Ok(code)
    }

    pub(super) fn spend_set_up_code(
        &mut self,
        name: &str,
        code: &str,
        io: &mut Io,
    ) -> Result<(), Error> {
        self.settings.check_set_up_code(name, code, by_clock(io))?;
        self.change_settings(io, |new| _ = new.later.0.set_up_codes.0.remove(name))
    }
}

impl Settings {
    pub(super) fn check_set_up_code(
        &self,
        name: &str,
        code: &str,
        today: Day,
    ) -> Result<(), Error> {
        let held = self.later.0.set_up_codes.0.get(name);
        held.is_some_and(|held| is_good(held, code, today)).then_some(()).ok_or(Error::WrongCode)
    }
}

fn is_good((held, made): &(Digest, Day), code: &str, today: Day) -> bool {
    *held == digest(code) && (made.0..=made.0 + SET_UP_DAYS).contains(&today.0)
}

fn digest(code: &str) -> Digest {
    Digest::of("lanternwire/1/desk-set-up-code", &[tidy(code).as_bytes()])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_set_up_code_lasts_a_week_however_it_is_typed() {
        let held = (digest("ff07-05db"), Day(100));
        let days = [99, 100, 107, 108].map(|day| is_good(&held, "FF07 05DB", Day(day)));
        assert_eq!(days, [false, true, true, false]);
        assert!(!is_good(&held, "ff07-05dc", Day(100)) && !is_good(&held, "", Day(100)));
    }
}
