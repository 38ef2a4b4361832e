//! An example news site with the package for browsers, set up as `docs/guides/sites.md` says.
//!
//! Its articles and the package are on two ports, which makes them two origins of one site.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use axum::Router;
use axum::body::Bytes;
use axum::http::header;
use axum::response::Html;
use axum::routing::get;
use lanternwire_node::{Home, files, plain_front};
use lanternwire_protocol::{Network, codec};
use lanternwire_web::Server;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};

const ANY_PORT: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 0);

/// It is served until this is dropped.
pub struct NewsSite {
    pub url: String,
    _runtime: Runtime,
}

/// Where `bindings/build-web` leaves the package, if this program was built in the same folder.
pub fn built_package() -> Option<PathBuf> {
    let program = std::env::current_exe().ok()?;
    Some(program.parent()?.parent()?.join("web/package")).filter(|folder| folder.is_dir())
}

impl NewsSite {
    pub fn start(package: &Path, network: &Network) -> Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let mut gateways = BTreeMap::new();
        for site in network.genesis().seats.iter().map(|seat| seat.body.witness_site()) {
            let listener = runtime.block_on(TcpListener::bind(ANY_PORT))?;
            let front = format!("http://{}", listener.local_addr()?);
            gateways.insert(format!("https://{}", site.authority()), front);
            runtime.spawn(plain_front(listener, site));
        }
        let mut public = read_public(package).with_context(|| {
            format!(
                "{} is not the package for browsers; bindings/build-web makes that",
                package.display()
            )
        })?;
        let settings = serde_json::json!({ "gateways": gateways, "style": { "--radius": "3px" } });
        public.insert("settings.json".into(), serde_json::to_vec(&settings)?.into());
        public.insert(Home::GENESIS.into(), codec::encode(&network.file()));

        let (news, tips) = (Server::bind(ANY_PORT)?, Server::bind(ANY_PORT)?);
        let url = format!("http://{}/", news.address());
        let page = include_str!("site.html").replace("TIPS", &format!("http://{}", tips.address()));
        runtime.spawn(news.serve(Router::new().route("/", get(Html(page)))));
        runtime.spawn(tips.serve(public.into_iter().fold(Router::new(), with_file)));
        Ok(Self { url, _runtime: runtime })
    }
}

fn read_public(package: &Path) -> Result<BTreeMap<String, Bytes>> {
    let read = |entry: std::io::Result<std::fs::DirEntry>| {
        let entry = entry?;
        Ok((entry.file_name().to_string_lossy().into(), files::read(&entry.path())?.into()))
    };
    package.join("public").read_dir()?.map(read).collect()
}

fn with_file(routes: Router, (name, bytes): (String, Bytes)) -> Router {
    let media_type = match name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("js") => "text/javascript; charset=utf-8",
        _ => "application/octet-stream",
    };
    routes.route(&format!("/{name}"), get(([(header::CONTENT_TYPE, media_type)], bytes)))
}
