//! The proxy that a phone remembers, so that one start without its variable doesn't go direct.
//!
//! It is kept beside the vault, since a locked phone needs it, and so it holds no
//! password. A wipe leaves it: it shows no use, and the next start must not go direct either.

use lanternwire_machine::Disk;
use lanternwire_node::{BadVariable, Proxy};
use lanternwire_store::{FileDisk, snapshot};

use crate::SourceError;

const FILE: &str = "proxy";
const VERSION: u16 = 1;

/// How a phone is to reach the network.
pub enum Route {
    /// Through the proxy that the environment names, or else the remembered one, or else directly.
    Usual,
    Through(Proxy),
    /// Whatever the environment says, and whatever is remembered.
    Direct,
    /// Not at all, for work on the vault alone.
    Offline,
}

impl Route {
    /// Its proxy, which is remembered from now on.
    pub(crate) fn settle(self, disk: &mut dyn Disk) -> Result<Option<Proxy>, SourceError> {
        let remembered = recall(disk);
        let known = remembered.as_ref().ok().cloned().flatten();
        let proxy = match self {
            // A damaged note may have named Tor.
            Self::Usual if remembered.is_err() => Proxy::for_all().map_err(unusable)?,
            Self::Usual => Proxy::from_environment(known.clone()).map_err(unusable)?,
            Self::Through(proxy) => Some(proxy),
            Self::Direct | Self::Offline => return Ok(None),
        };
        let Some(url) = proxy.as_ref().map(Proxy::to_string) else { return remembered };
        if known.is_none_or(|known| known.to_string() != url) {
            snapshot::save(disk, FILE, VERSION, &url)
                .map_err(|why| SourceError::Proxy(format!("the proxy can't be noted: {why}")))?;
        }
        Ok(proxy)
    }
}

fn unusable(why: BadVariable) -> SourceError {
    SourceError::Proxy(why.to_string())
}

fn recall(disk: &mut dyn Disk) -> Result<Option<Proxy>, SourceError> {
    let damaged = || {
        let why = "the note of this phone's proxy is damaged, so only ALL_PROXY counts; name the \
                   proxy again, or turn it off";
        SourceError::Proxy(why.into())
    };
    let url: Option<String> = snapshot::load(disk, FILE, VERSION).map_err(|_| damaged())?;
    url.map(|url| url.parse().map_err(|_| damaged())).transpose()
}

/// The proxy that `Source.open` would use for the phone in `folder`, without its password. One
/// that the environment names is remembered from now on.
#[cfg_attr(feature = "bindings", uniffi::export)]
pub fn proxy_of(folder: String) -> Result<Option<String>, SourceError> {
    let disk = &mut FileDisk::open(folder).map_err(SourceError::system)?;
    Ok(Route::Usual.settle(disk)?.map(|proxy| proxy.to_string()))
}

/// Lets the phone in `folder` connect directly again, unless the environment names a proxy.
#[cfg_attr(feature = "bindings", uniffi::export)]
pub fn forget_proxy(folder: String) -> Result<(), SourceError> {
    FileDisk::open(folder).and_then(|mut disk| disk.remove(FILE)).map_err(SourceError::system)
}
