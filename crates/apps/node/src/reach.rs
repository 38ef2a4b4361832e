//! How calls have fared since one was last answered, from which a host can tell what is in the way.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::time::Duration;

#[derive(Clone, Debug, Default)]
pub struct Reach {
    /// Some call has been answered since the start.
    pub answered: bool,
    /// The time awake since then, or since the start.
    pub quiet: Duration,
    /// The calls that have failed in that time.
    pub failures: BTreeMap<Failure, u32>,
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
    /// The proxy wants another user name or password.
    ProxyLogin,
    /// The proxy would not or could not connect to the server.
    NoTunnel,
    /// It opened, and no answer came.
    NoAnswer,
    /// What came was in another protocol.
    Foreign,
}

impl Reach {
    /// With how often it has happened. Of two that are as common, the one that got further.
    pub fn commonest_failure(&self) -> Option<(Failure, u32)> {
        self.failures.iter().map(|(failure, count)| (*failure, *count)).max_by_key(|one| one.1)
    }

    pub(crate) fn note(&mut self, failure: Failure) {
        let count = self.failures.entry(failure).or_default();
        *count = count.saturating_add(1);
    }
}

impl Failure {
    /// `reached` is what the call would have failed of, had it been given up just before.
    pub(crate) fn of(error: &io::Error, reached: Self) -> Self {
        match error.kind() {
            ErrorKind::InvalidData => Self::Foreign,
            ErrorKind::NetworkUnreachable
            | ErrorKind::NetworkDown
            | ErrorKind::AddrNotAvailable => Self::NoRoute,
            _ => reached,
        }
    }
}
