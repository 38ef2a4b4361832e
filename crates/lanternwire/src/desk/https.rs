//! Serving the desk's pages to a reverse proxy, for colleagues on other machines.

use std::net::SocketAddr;

use anyhow::{Context, Result};
use lanternwire_web::{Origin, Proxied};

#[derive(clap::Args)]
pub struct Https {
    /// Also serve colleagues who come to this address, through a reverse proxy on this machine. They need a second factor
    #[arg(long = "https", value_name = "URL")]
    pub origin: Option<Origin>,
    /// Where that proxy reaches the desk
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7411", requires = "origin")]
    proxy_listen: SocketAddr,
}

impl Https {
    pub fn bind(&self) -> Result<Option<Proxied>> {
        let bind = |origin| Proxied::bind(self.proxy_listen, origin).context("--proxy-listen");
        self.origin.clone().map(bind).transpose()
    }
}
