//! A phone in a process of its own or an app's: its folder, its proxy, its listener and signals.

use std::sync::mpsc;
use std::time::Duration;

use lanternwire_node::{Handle, Node, Options, files};
use lanternwire_protocol::GenesisFile;
use lanternwire_store::FileDisk;

use super::Source;
use crate::hosted::Hosted;
use crate::{Handset, Listener, Route, SourceError, events};

/// Well within the time for which `wipe_folder` waits.
const WIPE_CHECK: Duration = Duration::from_millis(500);

#[cfg_attr(feature = "bindings", uniffi::export)]
impl Source {
    /// Starts the phone that lives in `folder`, locked. `genesis` is the file that the app ships.
    /// If the environment names a proxy, or the phone has used one, it connects only through that.
    #[cfg_attr(feature = "bindings", uniffi::constructor)]
    pub fn open(folder: String, genesis: Vec<u8>) -> Result<Self, SourceError> {
        Self::open_with(folder, &genesis, Route::Usual)
    }

    /// Starts a phone that connects only through `proxy`, such as `socks5h://127.0.0.1:9050` or
    /// `http://NAME:PASSWORD@HOST:PORT`. It is remembered until `forget_proxy`.
    #[cfg_attr(feature = "bindings", uniffi::constructor)]
    pub fn open_through(
        folder: String,
        genesis: Vec<u8>,
        proxy: String,
    ) -> Result<Self, SourceError> {
        Self::open_with(folder, &genesis, route_through(&proxy)?)
    }

    /// Like `open`, or `open_through` if there is a `proxy`, but it makes no connection until `resume`
    /// or `run_for`. An app that the system may start in the background opens its phone so.
    #[cfg_attr(feature = "bindings", uniffi::constructor)]
    pub fn open_suspended(
        folder: String,
        genesis: Vec<u8>,
        proxy: Option<String>,
    ) -> Result<Self, SourceError> {
        let route = proxy.as_deref().map_or(Ok(Route::Usual), route_through)?;
        Self::spawn(FileDisk::open(folder).map_err(SourceError::system)?, &genesis, route, false)
    }

    /// Tells `listener` of every change from now on, in place of any other. The first events say
    /// that everything has changed.
    pub fn listen(&self, listener: Box<dyn Listener>) -> Result<(), SourceError> {
        let ((watcher, nudges), node) = (mpsc::sync_channel(1), self.node.handle());
        let watch = move || events::watch(&node, &nudges, listener);
        std::thread::Builder::new()
            .name("events".into())
            .spawn(watch)
            .map_err(SourceError::system)?;
        self.hosted(|hosted, _| hosted.watcher = Some(watcher))
    }

    /// Lets go of the listener, which may still be told of what has changed already.
    pub fn stop_listening(&self) -> Result<(), SourceError> {
        self.hosted(|hosted, _| hosted.watcher = None)
    }
}

impl Source {
    pub fn open_with(folder: String, genesis: &[u8], route: Route) -> Result<Self, SourceError> {
        Self::open_on(FileDisk::open(folder).map_err(SourceError::system)?, genesis, route)
    }

    /// For a caller that has locked the folder itself.
    pub fn open_on(disk: FileDisk, genesis: &[u8], route: Route) -> Result<Self, SourceError> {
        Self::spawn(disk, genesis, route, true)
    }

    fn spawn(
        mut disk: FileDisk,
        genesis: &[u8],
        route: Route,
        is_resumed: bool,
    ) -> Result<Self, SourceError> {
        let bad = |cause: &dyn std::fmt::Display| SourceError::Genesis(cause.to_string());
        let signed: GenesisFile = files::decode_value(genesis).map_err(|cause| bad(&cause))?;
        let network = signed.verify().map_err(|cause| bad(&cause))?;
        let (offline, proxy) = (matches!(route, Route::Offline), route.settle(&mut disk)?);
        let options = Options {
            offline,
            proxy,
            small_segments: true,
            sleeps: true,
            ..Options::new(&network)
        };
        let (proxy, own) = (options.proxy.as_ref().map(ToString::to_string), network.clone());
        let folder = Some(disk.clone());
        let host = move |phone| Hosted::new(phone, is_resumed, folder);
        let node = Node::spawn(options, disk, move |io| Handset::open(own, io).map(host));
        Ok(Self { network, proxy, node: node.map_err(SourceError::system)? })
    }

    /// For a host whose folder another process may wipe: wakes often enough to see the request.
    pub fn watch_for_wipes(&self) -> Result<(), SourceError> {
        self.hosted(|hosted, _| hosted.longest_sleep = WIPE_CHECK)
    }

    /// For a program that does nothing else: on SIGINT, SIGTERM or SIGHUP, writes the vault and exits.
    pub fn exit_on_signal(&self) -> Result<(), SourceError> {
        let exit = |node: &Handle<Hosted>| {
            let saved = matches!(node.with(|hosted, io| hosted.phone.stop(io)), Ok(Ok(())));
            std::process::exit(i32::from(!saved));
        };
        self.node.stop_on_signal(exit).map_err(SourceError::system)
    }
}

fn route_through(proxy: &str) -> Result<Route, SourceError> {
    let bad = |why| SourceError::Proxy(format!("the proxy's address can't be used: {why}"));
    proxy.parse().map(Route::Through).map_err(bad)
}
