//! What the system's errors say of a call, and which peers run another release.

use std::io::{self, ErrorKind};

use lanternwire_machine::RELEASE;
pub use lanternwire_transport::reach::{Contact, Failure, Reach, Regained};

/// How many of the servers that a node last failed to link to run another release.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct OtherReleases {
    pub older: usize,
    pub newer: usize,
}

impl OtherReleases {
    /// Who must upgrade, if anyone.
    pub fn advice(self) -> Option<String> {
        let (count, which, advice) = match self {
            Self { older: 0, newer: 0 } => return None,
            Self { older, newer } if older > newer => {
                (older, "an older", "Ask their operators to upgrade")
            }
            Self { newer, .. } => (newer, "a newer", "Upgrade this program"),
        };
        Some(format!(
            "It can't talk to {count} of its servers, which run {which} Lanternwire than this \
             one, 0.{RELEASE}. {advice}."
        ))
    }
}

/// `reached` is what the call would have failed of, had it been given up just before.
pub(crate) fn failure_of(error: &io::Error, reached: Failure) -> Failure {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(head) => Failure::of(*head, reached),
        None if error.kind() == ErrorKind::InvalidData => Failure::Foreign,
        None if is_no_route(error) => Failure::NoRoute,
        None => reached,
    }
}

pub(crate) fn is_no_route(error: &io::Error) -> bool {
    use ErrorKind::{AddrNotAvailable, NetworkDown, NetworkUnreachable};
    matches!(error.kind(), NetworkUnreachable | NetworkDown | AddrNotAvailable)
        || error.raw_os_error() == Some(nix::libc::EAFNOSUPPORT)
}
