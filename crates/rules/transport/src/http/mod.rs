//! Requests and responses as HTTP, for both ends. See `docs/spec/http.md`.
//!
//! Each request has exactly one method and path, so that a cache holds one copy of each object and
//! no phone can be told from another by how it asks.

mod body;
mod paths;
#[cfg(test)]
mod tests;

use std::time::Duration;

use lanternwire_machine::{Bytes, Mismatch};
use lanternwire_protocol::wire::{Decline, Request, Response};
use lanternwire_protocol::{Digest, codec};

pub use self::body::{Oversize, Reader, prefix};

/// The type of every response, by which a caller tells a gateway's word from a proxy's.
pub const MEDIA_TYPE: &str = "application/vnd.lanternwire";
/// The same for every caller and release. Some proxies refuse a request that has none.
pub const USER_AGENT: &str = "lanternwire";
/// The number in `/v1/`.
const VERSION: u32 = 1;

/// What a connection's TLS handshake and HTTP/2 preface take on the wire, towards a gateway that
/// shows its own key, and back. These and the next are measured by the driver's tests.
pub const HANDSHAKE_BYTES: [usize; 2] = [1700, 1820];
/// What TLS and HTTP/2 add to an encoded request on an open connection.
pub const REQUEST_FRAMING: usize = 90;
/// What they add to a request's first response, and to each later one.
pub const RESPONSE_FRAMING: [usize; 2] = [50, 35];

/// A request as a caller sends it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Target {
    /// What follows the site's own path.
    pub path: String,
    /// With one it is a POST, and without one a GET.
    pub body: Option<Bytes>,
}

impl Target {
    /// `None` for bytes that are no request, and for a read of a batch that this network can't have.
    pub fn of(network: Digest, encoded: &Bytes) -> Option<Self> {
        let request = codec::decode(encoded).ok()?;
        let (rest, body) = match paths::post_of(&request) {
            Some(name) => (name.to_owned(), Some(encoded.clone())),
            None => (paths::get_of(network, &request)?, None),
        };
        Some(Self { path: root(network) + &rest, body })
    }

    /// A founder's visit to the meeting that has this `id`.
    pub fn meeting(id: Digest, visit: Bytes) -> Self {
        Self { path: root(id) + paths::MEETING, body: Some(visit) }
    }
}

fn root(network: Digest) -> String {
    format!("/v{VERSION}/{}/", &network.to_string()[..16])
}

/// What a server makes of a method and a path.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Route {
    /// An encoded request, and for how long its answer holds.
    Get(Bytes, Lifetime),
    /// The body is the request, if [`Post::check`] agrees.
    Post(Post),
    /// A browser's `OPTIONS`.
    Preflight,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Post(&'static str);

/// For how long anybody may be given the same answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lifetime {
    None,
    /// It is public, and changes.
    Second,
    /// An epoch's signed record. Only a network that is put back from a backup signs another.
    Day,
    /// Its name follows from what it holds.
    Year,
}

/// Why a request never reached the machine. Each is its HTTP status.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    Malformed = 400,
    /// No such path, or another network's.
    NotFound = 404,
    WrongMethod = 405,
    TooSlow = 408,
    /// The caller's `/vN/` is older than the server's.
    OldVersion = 410,
    TooLarge = 413,
    /// The server is short of room, and the caller's address has more than its share.
    TooFrequent = 429,
    NewVersion = 501,
    Overloaded = 503,
}

/// The paths of one network's gateway.
#[derive(Clone, Debug)]
pub struct Routes {
    network: Digest,
    root: String,
    is_meeting: bool,
}

impl Routes {
    pub fn new(network: Digest) -> Self {
        Self { network, root: root(network), is_meeting: false }
    }

    /// Those of a founders' meeting.
    pub fn meeting(id: Digest) -> Self {
        Self { is_meeting: true, ..Self::new(id) }
    }

    /// `target` is the path with any query. What comes before its root is the site's own path, which
    /// a proxy may pass on or strip.
    pub fn route(&self, method: &str, target: &str) -> Result<Route, Refusal> {
        let Some((_, rest)) = target.split_once(&self.root) else {
            return Err(self.other_version(target).unwrap_or(Refusal::NotFound));
        };
        let (get, post) = match self.is_meeting {
            true => (None, Some(paths::MEETING).filter(|name| *name == rest)),
            false => (paths::read_get(self.network, rest), paths::read_post(rest)),
        };
        match (method, get, post) {
            (_, None, None) => Err(Refusal::NotFound),
            ("GET" | "HEAD", Some(request), _) => {
                Ok(Route::Get(codec::encode(&request), Lifetime::of(&request)))
            }
            ("POST", _, Some(name)) => Ok(Route::Post(Post(name))),
            ("OPTIONS", ..) => Ok(Route::Preflight),
            _ => Err(Refusal::WrongMethod),
        }
    }

    fn other_version(&self, target: &str) -> Option<Refusal> {
        let network = &self.root[self.root[1..].find('/')? + 1..];
        let (_, version) = target.split_once(network)?.0.rsplit_once("/v")?;
        match version.parse::<u32>().ok()?.cmp(&VERSION) {
            std::cmp::Ordering::Less => Some(Refusal::OldVersion),
            std::cmp::Ordering::Equal => None,
            std::cmp::Ordering::Greater => Some(Refusal::NewVersion),
        }
    }
}

impl Post {
    /// A body must be the request that its path names, so that a proxy's rules for a path hold.
    pub fn check(self, body: &[u8]) -> Result<(), Refusal> {
        let is_named = || codec::decode(body).is_ok_and(|it| paths::post_of(&it) == Some(self.0));
        (self.0 == paths::MEETING || is_named()).then_some(()).ok_or(Refusal::Malformed)
    }
}

impl Lifetime {
    fn of(request: &Request) -> Self {
        use Request::*;
        match request {
            Object(_) => Self::Year,
            Directory(Some(_)) | Document(_) => Self::Day,
            Present | Offer { .. } | Directory(None) | DirectoryAfter(_) | Keys => Self::Second,
            _ => Self::None,
        }
    }
}

/// What a response's status and headers say.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Head {
    pub status: u16,
    pub cache_control: &'static str,
}

impl Head {
    const NO_STORE: &str = "no-store";
    pub const PREFLIGHT: Self = Self { status: 204, cache_control: Self::NO_STORE };

    /// The head for a request whose first response is this. Only one that is also the last is cached.
    pub fn of(lifetime: Lifetime, first: &[u8], is_last: bool, round: Duration) -> Self {
        /// No `Declined` is longer, so nothing longer need be decoded.
        const DECLINED: usize = 32;
        let short = (first.len() <= DECLINED).then(|| codec::decode(first).ok()).flatten();
        let (status, lifetime) = match short {
            Some(Response::Declined(Decline::Busy | Decline::Closed, _)) => (503, Lifetime::None),
            Some(Response::Declined(..)) => (200, Lifetime::None),
            _ => (200, if is_last { lifetime } else { Lifetime::None }),
        };
        let cache_control = match lifetime {
            Lifetime::Year => "public, max-age=31536000, immutable",
            Lifetime::Day => "public, max-age=86400, immutable",
            Lifetime::Second if round / 4 >= Duration::from_secs(1) => "public, max-age=1",
            Lifetime::Second | Lifetime::None => Self::NO_STORE,
        };
        Self { status, cache_control }
    }

    pub fn refusing(why: Refusal) -> Self {
        Self { status: why as u16, cache_control: Self::NO_STORE }
    }

    /// The seconds in `Retry-After`, if it has that.
    pub fn retry_after(self, round: Duration) -> Option<u64> {
        matches!(self.status, 429 | 503).then(|| round.as_millis().div_ceil(1000) as u64)
    }
}

/// Why a response's body is not to be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadHead {
    #[error("it answered with HTTP status {0}, and not as a gateway does")]
    Foreign(u16),
    #[error("it serves another network")]
    OtherNetwork,
    #[error(transparent)]
    Release(Mismatch),
    #[error("it refused the request with HTTP status {0}")]
    Refused(u16),
}

/// Whether the body of a response with this status and `Content-Type` holds responses.
pub fn check_head(status: u16, content_type: Option<&[u8]>) -> Result<(), BadHead> {
    match status {
        _ if content_type != Some(MEDIA_TYPE.as_bytes()) => Err(BadHead::Foreign(status)),
        200 | 503 => Ok(()),
        404 => Err(BadHead::OtherNetwork),
        410 => Err(BadHead::Release(Mismatch::Newer)),
        501 => Err(BadHead::Release(Mismatch::Older)),
        _ => Err(BadHead::Refused(status)),
    }
}
