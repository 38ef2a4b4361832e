//! Asking a proxy for a connection: SOCKS5 (RFC 1928 and 1929) or HTTP CONNECT (RFC 9110).
//!
//! It tells apart the ways in which a proxy fails, which the libraries for these don't.

use std::net::IpAddr;

use base64::Engine as _;
use httparse::Status;
use lanternwire_machine::Address;

use super::{Isolation, Protocol, Proxy};
use crate::Failure;

/// The most that a proxy may say in one reply.
const MAX_REPLY: usize = 16 << 10;
const MAX_HEADERS: usize = 100;

/// How Tor's SOCKS port begins its answer to an HTTP request.
const FROM_TOR: &[u8] = b"HTTP/1.0 501 Tor ";

const SOCKS: u8 = 5;
const NO_LOGIN: u8 = 0;
const PASSWORD: u8 = 2;

/// One connection's talk with the proxy.
pub struct Tunnel {
    /// What is to be written to it.
    pub unsent: Vec<u8>,
    heard: Vec<u8>,
    awaited: Reply,
    isolation: Isolation,
}

#[derive(Clone, Copy)]
enum Reply {
    Method,
    Login,
    Socks,
    Http,
}

impl Tunnel {
    /// A server's address is another's text, so it is checked before it goes into a request.
    pub fn new(proxy: &Proxy, to: &Address, isolation: Isolation) -> Option<Self> {
        let (unsent, awaited) = match (proxy.protocol, &proxy.login) {
            (Protocol::Socks5, _) => (vec![SOCKS, 2, NO_LOGIN, PASSWORD], Reply::Method),
            (Protocol::Connect, login) => {
                let login = match login {
                    Some(login) => {
                        let basic = base64::prelude::BASE64_STANDARD.encode(login.join(&b':'));
                        format!("Proxy-Authorization: Basic {basic}\r\n")
                    }
                    // Only a proxy on this machine may be Tor's. Another's owner needn't see this.
                    None if is_local(&proxy.address) => {
                        format!("X-Tor-Stream-Isolation: {isolation}\r\n")
                    }
                    None => String::new(),
                };
                (format!("CONNECT {to} HTTP/1.1\r\nHost: {to}\r\n{login}\r\n").into(), Reply::Http)
            }
        };
        to.is_well_formed().then_some(Self { unsent, heard: Vec::new(), awaited, isolation })
    }

    /// What is wrong if the reply never comes.
    pub fn stalled(&self) -> Failure {
        match self.awaited {
            Reply::Method | Reply::Login => Failure::NoProxy,
            Reply::Socks | Reply::Http => Failure::NoTunnel,
        }
    }

    /// Takes what the proxy has said, and tells whether the way to the server is open. A server
    /// never speaks first, so all of it is the proxy's.
    pub fn hear(&mut self, bytes: &[u8], proxy: &Proxy, to: &Address) -> Result<bool, Failure> {
        self.heard.extend_from_slice(bytes);
        let (request, awaited) = match (self.awaited, &self.heard[..], &proxy.login) {
            (_, heard, _) if heard.len() > MAX_REPLY => return Err(Failure::NoProxy),
            (Reply::Http, heard, _) => return is_connected(heard),
            (_, [] | [_], _) => return Ok(false),
            (Reply::Method, [SOCKS, NO_LOGIN], _) | (Reply::Login, [_, 0], _) => {
                (socks_request(to), Reply::Socks)
            }
            (Reply::Method, [SOCKS, PASSWORD], login) => {
                let own = [(); 2].map(|()| self.isolation.to_string().into_bytes());
                let login = login.as_deref().unwrap_or(&own);
                let counted =
                    login.iter().flat_map(|part| [&[part.len() as u8], &part[..]].concat());
                (std::iter::once(1).chain(counted).collect(), Reply::Login)
            }
            (Reply::Method, [SOCKS, _], _) | (Reply::Login, ..) => return Err(Failure::ProxyLogin),
            (Reply::Socks, [SOCKS, 0, rest @ ..], _) => return is_whole(rest),
            (Reply::Socks, [SOCKS, ..], _) => return Err(Failure::NoTunnel),
            (Reply::Method | Reply::Socks, ..) => return Err(Failure::NoProxy),
        };
        *self = Self { unsent: request, heard: Vec::new(), awaited, ..*self };
        Ok(false)
    }
}

fn is_local(proxy: &Address) -> bool {
    proxy.host == "localhost" || proxy.host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

/// A name goes as it is, for the proxy to look up.
fn socks_request(to: &Address) -> Vec<u8> {
    let host = match to.host.parse() {
        Ok(IpAddr::V4(ip)) => [&[1][..], &ip.octets()].concat(),
        Ok(IpAddr::V6(ip)) => [&[4][..], &ip.octets()].concat(),
        Err(_) => [&[3, to.host.len() as u8], to.host.as_bytes()].concat(),
    };
    [&[SOCKS, 1, 0][..], &host, &to.port.to_be_bytes()].concat()
}

/// Whether the rest of a SOCKS reply has come: a reserved byte, an address and a port.
fn is_whole(rest: &[u8]) -> Result<bool, Failure> {
    let host = match rest {
        [] | [_] | [_, _] => return Ok(false),
        [_, 1, ..] => 4,
        [_, 3, len, ..] => 1 + usize::from(*len),
        [_, 4, ..] => 16,
        _ => return Err(Failure::NoProxy),
    };
    Ok(rest.len() >= 2 + host + 2)
}

/// Any number of interim responses may come before the one that counts.
fn is_connected(mut heard: &[u8]) -> Result<bool, Failure> {
    loop {
        let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
        let mut response = httparse::Response::new(&mut headers);
        let parsed = response.parse(heard).map_err(|_| Failure::NoProxy)?;
        match (response.code, parsed) {
            (Some(100..200), Status::Complete(len)) => heard = &heard[len..],
            (None | Some(100..300), _) => return Ok(parsed.is_complete()),
            // Tinyproxy says 401 to a wrong password.
            (Some(401 | 407), _) => return Err(Failure::ProxyLogin),
            (Some(501), _) if heard.starts_with(FROM_TOR) => return Err(Failure::ProxyIsSocks),
            (Some(501), _) if FROM_TOR.starts_with(heard) => return Ok(false),
            (Some(_), _) => return Err(Failure::NoTunnel),
        }
    }
}
