//! A proxy for every call. With one, a node connects nowhere else and looks up no server's name.

mod tunnel;

use std::ffi::OsString;
use std::str::FromStr;

use lanternwire_machine::Address;
use percent_encoding::percent_decode_str;
use zeroize::Zeroizing;

pub use self::tunnel::Tunnel;

/// The first that is set and not empty counts, lower case first as in curl. Someone
/// who points `ALL_PROXY` at Tor must not be sent through an employer's proxy instead.
const FOR_ALL: [&str; 2] = ["all_proxy", "ALL_PROXY"];
const FOR_THE_WEB: [&str; 4] = ["https_proxy", "HTTPS_PROXY", "http_proxy", "HTTP_PROXY"];

/// The longest user name or password, which is SOCKS5's limit.
const MAX_LOGIN: usize = 255;

#[derive(Clone)]
pub struct Proxy {
    protocol: Protocol,
    pub(crate) address: Address,
    /// A user name and a password.
    login: Option<Zeroizing<[Vec<u8>; 2]>>,
}

/// Drawn at random for each session, and given where there is no login. Tor keeps streams with
/// different logins on different circuits, so an exit can't tie a session to another, or to its
/// owner's other programs.
#[derive(Clone, Copy)]
pub struct Isolation(u128);

impl Isolation {
    pub fn new() -> Self {
        Self(rand::random())
    }
}

impl std::fmt::Display for Isolation {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:032x}", self.0)
    }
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
    /// The one that the environment names, or else the one that was used `before`. A proxy for the
    /// web never replaces a SOCKS one, which may be Tor, but may name that one again with its
    /// password. `NO_PROXY` makes no exception.
    pub fn from_environment(before: Option<Self>) -> Result<Option<Self>, BadVariable> {
        Self::from_variables(std::env::var_os, before)
    }

    /// The one that `ALL_PROXY` names, which replaces any other.
    pub fn for_all() -> Result<Option<Self>, BadVariable> {
        named(&FOR_ALL, &std::env::var_os).next().transpose()
    }

    fn from_variables(
        get: impl Fn(&'static str) -> Option<OsString>,
        before: Option<Self>,
    ) -> Result<Option<Self>, BadVariable> {
        let socks = before.as_ref().filter(|one| one.protocol == Protocol::Socks5);
        let may_follow = |web: &Result<Self, _>| {
            socks.is_none_or(|held| {
                web.as_ref().is_ok_and(|web| web.to_string() == held.to_string())
            })
        };
        let first =
            named(&FOR_ALL, &get).chain(named(&FOR_THE_WEB, &get).filter(may_follow)).next();
        Ok(first.transpose()?.or(before))
    }
}

/// What those of the `variables` that are set and not empty name.
fn named(
    variables: &[&'static str],
    get: &impl Fn(&'static str) -> Option<OsString>,
) -> impl Iterator<Item = Result<Proxy, BadVariable>> {
    variables.iter().filter_map(|&variable| {
        let value = get(variable).filter(|value| !value.is_empty())?;
        let proxy = value.to_str().ok_or(BadProxy::Encoding).and_then(str::parse);
        Some(proxy.map_err(|why| BadVariable { variable, why }))
    })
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

/// Its URL, without the user name and password.
impl std::fmt::Display for Proxy {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let scheme = if self.protocol == Protocol::Socks5 { "socks5h" } else { "http" };
        write!(f, "{scheme}://{}", self.address)
    }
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
            assert_eq!(url.parse::<Proxy>().err(), Some(why), "{url}");
        }
    }

    fn chosen(set: &[(&str, &str)], before: Option<&str>) -> Result<String, BadVariable> {
        let get = |name| set.iter().find(|one| one.0 == name).map(|one| one.1.into());
        let proxy = Proxy::from_variables(get, before.map(|url| url.parse().unwrap()))?;
        Ok(proxy.map(|proxy| proxy.to_string()).unwrap_or_default())
    }

    const TOR: &str = "socks5h://tor.example:9050";
    const WORK: &str = "http://work.example:3128";

    #[test]
    fn all_proxy_comes_first_and_a_bad_one_is_not_passed_over() {
        let with_all = |all| chosen(&[("all_proxy", all), ("HTTPS_PROXY", WORK)], None);
        assert_eq!(with_all(TOR).unwrap(), TOR);
        assert_eq!(with_all("").unwrap(), WORK);
        let bad = BadVariable { variable: "all_proxy", why: BadProxy::Scheme };
        assert_eq!(with_all("ftp://x"), Err(bad));
        assert_eq!(chosen(&[], None).unwrap(), "");
    }

    #[test]
    fn lower_case_comes_first_and_http_proxy_last() {
        for (first, second) in [
            ("all_proxy", "ALL_PROXY"),
            ("https_proxy", "HTTPS_PROXY"),
            ("HTTPS_PROXY", "http_proxy"),
            ("http_proxy", "HTTP_PROXY"),
        ] {
            assert_eq!(chosen(&[(first, TOR), (second, WORK)], None).unwrap(), TOR, "{first}");
            assert_eq!(chosen(&[(second, WORK)], None).unwrap(), WORK, "{second}");
        }
    }

    #[test]
    fn any_variable_may_give_a_remembered_socks_proxy_its_password() {
        let get = |name| (name == "HTTPS_PROXY").then(|| "socks5://ann:x@tor.example:9050".into());
        let proxy = Proxy::from_variables(get, Some(TOR.parse().unwrap())).unwrap().unwrap();
        assert!(proxy.login.is_some());
        assert_eq!(chosen(&[("HTTPS_PROXY", "socks5://work.example")], Some(TOR)).unwrap(), TOR);
    }

    #[test]
    fn only_all_proxy_takes_a_phone_off_tor() {
        assert_eq!(chosen(&[], Some(TOR)).unwrap(), TOR);
        assert_eq!(chosen(&[("https_proxy", WORK)], Some(TOR)).unwrap(), TOR);
        assert_eq!(chosen(&[("ALL_PROXY", WORK)], Some(TOR)).unwrap(), WORK);
        assert_eq!(chosen(&[("https_proxy", WORK)], Some("old.example:80")).unwrap(), WORK);
    }
}
