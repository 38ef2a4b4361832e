//! How calls have fared since one was last answered, from which a host can tell what is in the way.

use std::collections::BTreeMap;
use std::time::Duration;

use lanternwire_machine::{Awake, Mismatch};

use crate::http::BadHead;

#[derive(Clone, Debug, Default)]
pub struct Reach {
    /// Some call has been answered since the start.
    pub answered: bool,
    /// The time awake since then, or since the start.
    pub quiet: Duration,
    /// The calls that have failed in that time.
    pub failures: BTreeMap<Failure, u32>,
    pub regained: Option<Regained>,
}

/// The last [run](Reach::RUN) of failures that an answer ended.
#[derive(Clone, Copy, Debug)]
pub struct Regained {
    /// The time awake since that answer.
    pub since: Duration,
    /// The time awake between it and the one before.
    pub quiet: Duration,
    /// The commonest in the run.
    pub failure: Failure,
}

/// What a [`Reach`] is read from.
#[derive(Default)]
pub struct Contact {
    began: Awake,
    answered: Option<Awake>,
    regained: Option<(Awake, Duration, Failure)>,
    failures: BTreeMap<Failure, u32>,
}

/// How far a call got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Failure {
    /// The host's name could not be looked up.
    NoName,
    /// This machine has no network to send on.
    NoRoute,
    /// The connection was refused, or never opened.
    NoConnection,
    /// The proxy can't be found or reached, or is no proxy of its kind.
    NoProxy,
    /// It was named as an HTTP proxy, and answers as Tor's SOCKS port does.
    ProxyIsSocks,
    /// The proxy wants another user name or password.
    ProxyLogin,
    /// The proxy would not or could not connect to the server.
    NoTunnel,
    /// It opened, and no answer came.
    NoAnswer,
    /// What came was in another protocol, or from a server without the right certificate.
    Foreign,
    /// The server runs an older release than this.
    Older,
    /// The server runs a newer release than this.
    Newer,
}

impl Reach {
    /// This many calls that fail, with no answer between them, are no one server's fault.
    pub const RUN: u32 = 6;

    /// With how often it has happened. Of two that are as common, the one that got further.
    pub fn commonest_failure(&self) -> Option<(Failure, u32)> {
        commonest(&self.failures)
    }

    pub fn is_failing(&self) -> bool {
        is_run(&self.failures)
    }
}

fn commonest(failures: &BTreeMap<Failure, u32>) -> Option<(Failure, u32)> {
    failures.iter().map(|(failure, count)| (*failure, *count)).max_by_key(|one| one.1)
}

fn is_run(failures: &BTreeMap<Failure, u32>) -> bool {
    failures.values().fold(0_u32, |sum, count| sum.saturating_add(*count)) >= Reach::RUN
}

impl Contact {
    pub fn since(began: Awake) -> Self {
        Self { began, ..Self::default() }
    }

    pub fn reach(&self, now: Awake) -> Reach {
        Reach {
            answered: self.answered.is_some(),
            quiet: now - self.answered.unwrap_or(self.began),
            failures: self.failures.clone(),
            regained: self.regained.map(|(at, quiet, failure)| Regained {
                since: now - at,
                quiet,
                failure,
            }),
        }
    }

    pub fn answered(&mut self, now: Awake) {
        let failures = std::mem::take(&mut self.failures);
        if let Some((failure, _)) = commonest(&failures).filter(|_| is_run(&failures)) {
            self.regained = Some((now, now - self.answered.unwrap_or(self.began), failure));
        }
        self.answered = Some(now);
    }

    /// Part of a long response shows that the way is open. Only its end names its release.
    pub fn arriving(&mut self, now: Awake) {
        let releases = self.failures.split_off(&Failure::Older);
        self.answered(now);
        self.failures = releases;
    }

    pub fn failed(&mut self, failure: Failure) {
        let count = self.failures.entry(failure).or_default();
        *count = count.saturating_add(1);
    }
}

impl Failure {
    /// `reached` is what the call would have failed of, had it been given up just before.
    pub fn of(head: BadHead, reached: Self) -> Self {
        match head {
            BadHead::Release(Mismatch::Older) => Self::Older,
            BadHead::Release(Mismatch::Newer) => Self::Newer,
            // That is how a proxy says that the gateway behind it is down.
            BadHead::Refused(_) | BadHead::Foreign(500..) => reached,
            BadHead::Foreign(_) | BadHead::OtherNetwork => Self::Foreign,
        }
    }
}
