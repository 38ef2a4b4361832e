//! Signing in from another machine, where whoever asks may be a stranger.
//!
//! Every refusal reads the same and takes as long, so a passphrase can't be tried without its code, and failures are rationed.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use lanternwire_protocol::fold;

use crate::draft::mark_of;
use crate::{Error, Login, Service};

/// In any such period, so many sign-ins may fail for one name, and so many for all.
const PERIOD: Duration = Duration::from_secs(15 * 60);
const FOR_A_NAME: usize = 5;
const FOR_ALL: usize = 100;

/// A refusal waits for a whole number of these, which hides the writes that count a wrong code.
const REFUSAL: Duration = Duration::from_secs(1);

/// Those of the last period, the oldest first. A name counts whether or not anyone has it.
#[derive(Default)]
pub(super) struct Failures(VecDeque<(Instant, u64)>);

impl Failures {
    pub(super) fn sign_in(
        &mut self,
        service: &Service,
        name: &str,
        passphrase: &str,
        code: String,
    ) -> Result<Login, Error> {
        let began = Instant::now();
        self.ration(name, began, || {
            // Or a desk's only member would have a second ration, under no name.
            if fold(name).trim().is_empty() {
                return Err(Error::RemoteLogin);
            }
            service.sign_in_with(name, passphrase, crate::Code::Remote(code)).map_err(|_| {
                // The next sign-in waits too, or it could time this one.
                let spent = began.elapsed();
                std::thread::sleep(REFUSAL * (spent.div_duration_f64(REFUSAL) as u32 + 1) - spent);
                Error::RemoteLogin
            })
        })
    }

    fn ration<T>(
        &mut self,
        name: &str,
        now: Instant,
        attempt: impl FnOnce() -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.0.retain(|(at, _)| now < *at + PERIOD);
        let name = mark_of(fold(name).as_bytes());
        let oldest = self.0.iter().rev().filter(|one| one.1 == name).nth(FOR_A_NAME - 1);
        if let Some((at, _)) = oldest.or(self.0.iter().rev().nth(FOR_ALL - 1)) {
            return Err(Error::TooManySignIns((*at + PERIOD - now).as_secs().div_ceil(60)));
        }
        attempt().inspect_err(|_| self.0.push_back((now, name)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_day_of_guessing_gets_480_tries_at_one_name_and_9600_at_all_however_they_are_spelt() {
        let tries = |name: fn(u64) -> String| {
            let (mut failures, start, mut tries) = (Failures::default(), Instant::now(), 0);
            for second in 0..86_400 {
                let guess = || {
                    tries += 1;
                    Err::<(), _>(Error::RemoteLogin)
                };
                failures.ration(&name(second), start + Duration::from_secs(second), guess).ok();
            }
            tries
        };
        assert_eq!(tries(|at| ["José", " JOSE", "jose"][at as usize % 3].into()), 480);
        assert_eq!(tries(|at| at.to_string()), 9600);
    }
}
