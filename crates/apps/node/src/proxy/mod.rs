//! A proxy for every call. With one, a node connects nowhere else and looks up no server's name.

mod tunnel;

use std::ffi::OsString;
use std::str::FromStr;

use lanternwire_machine::Address;
use percent_encoding::percent_decode_str;
use zeroize::Zeroizing;

pub use self::tunnel::Tunnel;

/// The first that is set and not empty counts. Calls are not HTTPS, and someone who points
/// `ALL_PROXY` at Tor must not be sent through an employer's `HTTPS_PROXY` instead.
const VARIABLES: [&str; 4] = ["ALL_PROXY", "all_proxy", "HTTPS_PROXY", "https_proxy"];

/// The longest user name or password, which is SOCKS5's limit.
const MAX_LOGIN: usize = 255;

#[derive(Clone, PartialEq, Eq)]
pub struct Proxy {
    protocol: Protocol,
    pub(crate) address: Address,
    /// A user name and a password.
    login: Option<Zeroizing<[Vec<u8>; 2]>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Protocol {
    Socks5,
    Connect,
}

/// What is wrong with a proxy's URL. None quotes it, since it may hold a password.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadProxy {
    #[error("it is not UTF-8")]
    Encoding,
    #[error("it must begin with socks5h://, socks5:// or http://")]
    Scheme,
    #[error("it must end with HOST:PORT, as socks5h://127.0.0.1:9050 does")]
    Address,
    #[error("its user name must have 1 to {MAX_LOGIN} bytes, and its password at most as many")]
    Login,
}

/// A variable that names no usable proxy.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{variable} can't be used: {why}")]
pub struct BadVariable {
    variable: &'static str,
    why: BadProxy,
}

impl Proxy {
    /// The one that the environment names. `NO_PROXY` makes no exception.
    pub fn from_environment() -> Result<Option<Self>, BadVariable> {
        Self::from_variables(std::env::var_os)
    }

    fn from_variables(
        get: impl Fn(&'static str) -> Option<OsString>,
    ) -> Result<Option<Self>, BadVariable> {
        let read = |variable| {
            let value = get(variable).filter(|value| !value.is_empty())?;
            let proxy = value.to_str().ok_or(BadProxy::Encoding).and_then(str::parse);
            Some(proxy.map_err(|why| BadVariable { variable, why }))
        };
        VARIABLES.into_iter().find_map(read).transpose()
    }
}

/// Reads `[SCHEME://][USER[:PASSWORD]@]HOST[:PORT][/]`.
impl FromStr for Proxy {
    type Err = BadProxy;

    fn from_str(url: &str) -> Result<Self, BadProxy> {
        let (scheme, rest) = url.trim().split_once("://").unwrap_or(("http", url.trim()));
        let (protocol, usual_port) = match scheme.to_ascii_lowercase().as_str() {
            "socks" | "socks5" | "socks5h" => (Protocol::Socks5, 1080),
            "http" => (Protocol::Connect, 80),
            _ => return Err(BadProxy::Scheme),
        };
        let (login, place) = rest.rsplit_once('@').map_or((None, rest), |(a, b)| (Some(a), b));
        let place = place.trim_end_matches('/');
        let has_port = place.contains(':') && !place.ends_with(']');
        let address =
            if has_port { place.parse() } else { format!("{place}:{usual_port}").parse() };
        let address = address.ok().filter(|one: &Address| one.port > 0).ok_or(BadProxy::Address)?;
        Ok(Self { protocol, address, login: login.map(read_login).transpose()? })
    }
}

fn read_login(text: &str) -> Result<Zeroizing<[Vec<u8>; 2]>, BadProxy> {
    let parts: [&str; 2] = text.split_once(':').unwrap_or((text, "")).into();
    let login = Zeroizing::new(parts.map(|part| percent_decode_str(part).collect::<Vec<u8>>()));
    let fits = !login[0].is_empty() && login.iter().all(|part| part.len() <= MAX_LOGIN);
    fits.then_some(login).ok_or(BadProxy::Login)
}

impl std::fmt::Debug for Proxy {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Proxy({:?}, {})", self.protocol, self.address)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_usual_ways_to_write_a_proxy_are_read_and_no_password_is_printed() {
        for (url, read) in [
            ("socks5h://127.0.0.1:9050", "Socks5, 127.0.0.1:9050"),
            ("SOCKS5://[::1]/", "Socks5, [::1]:1080"),
            ("socks://ann:p@ss@tor.example:9150/", "Socks5, tor.example:9150"),
            (" http://proxy.example\n", "Connect, proxy.example:80"),
            ("ann:secret@proxy.example:3128", "Connect, proxy.example:3128"),
        ] {
            assert_eq!(format!("{:?}", url.parse::<Proxy>().unwrap()), format!("Proxy({read})"));
        }
    }

    #[test]
    fn a_malformed_proxy_is_refused_with_its_cause() {
        let long = format!("socks5://ann:{}@proxy.example", "x".repeat(256));
        for (url, why) in [
            ("https://proxy.example", BadProxy::Scheme),
            ("socks4://proxy.example", BadProxy::Scheme),
            ("", BadProxy::Address),
            ("socks5h://", BadProxy::Address),
            ("http://proxy.example:99999", BadProxy::Address),
            ("http://proxy.example:0", BadProxy::Address),
            ("http://proxy.example:80/proxy.pac", BadProxy::Address),
            ("http://proxy example:80", BadProxy::Address),
            ("http://:secret@proxy.example", BadProxy::Login),
            (&long, BadProxy::Login),
        ] {
            assert_eq!(url.parse::<Proxy>(), Err(why), "{url}");
        }
    }

    #[test]
    fn all_proxy_comes_first_and_a_bad_one_is_not_passed_over() {
        let chosen = |all: &str| {
            Proxy::from_variables(|name| match name {
                "all_proxy" => Some(all.into()),
                "HTTPS_PROXY" => Some("work.example:3128".into()),
                _ => None,
            })
        };
        assert_eq!(chosen("socks5h://tor.example").unwrap().unwrap().address.host, "tor.example");
        assert_eq!(chosen("").unwrap().unwrap().address.host, "work.example");
        assert_eq!(
            chosen("ftp://x"),
            Err(BadVariable { variable: "all_proxy", why: BadProxy::Scheme })
        );
        assert_eq!(Proxy::from_variables(|_| None), Ok(None));
    }
}
