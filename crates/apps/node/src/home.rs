//! A server's folder: `node.toml`, `identity.key`, `genesis.bin` and `data/`.

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use lanternwire_crypto::Identity;
use lanternwire_protocol::{Address, Endpoint, Network, Version};
use lanternwire_store::{FileDisk, Folder};

use crate::Options;
use crate::files::{self, FileError};

/// A server's folder, read and checked.
#[derive(Clone, Debug)]
pub struct Home {
    pub path: PathBuf,
    pub settings: Settings,
    pub network: Network,
    pub identity: Identity,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Relay,
    Mailbox,
    Authority,
    Witness,
}

/// `node.toml`. `docs/reference/settings.md` describes each setting.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    pub role: Role,
    /// Where to listen for other servers.
    pub listen: SocketAddr,
    /// Where a relay or a witness listens for the public.
    pub listen_public: Option<SocketAddr>,
    /// Where other servers reach a relay.
    pub address: Option<Address>,
    /// The port at which the public reaches a relay, if it is not the one listened on.
    pub public_port: Option<u16>,
    /// Where a witness serves its status page.
    pub page: Option<SocketAddr>,
    /// A loopback address for metrics. Without one, any free port is taken.
    pub metrics: Option<SocketAddr>,
    /// The fastest that the node sends, averaged over two rounds.
    pub max_mbit_per_second: Option<NonZeroU32>,
    /// A relay that has sent a day's part of this drains until the next day.
    pub max_gb_per_month: Option<NonZeroU32>,
    /// The newest version of the protocol to offer, while an upgrade may still be undone.
    pub max_protocol: Option<Version>,
}

impl Settings {
    pub fn new(role: Role, listen: SocketAddr) -> Self {
        Self {
            role,
            listen,
            listen_public: None,
            address: None,
            public_port: None,
            page: None,
            metrics: None,
            max_mbit_per_second: None,
            max_gb_per_month: None,
            max_protocol: None,
        }
    }

    pub fn monthly_bytes(&self) -> Option<u64> {
        self.max_gb_per_month.map(|gb| u64::from(gb.get()) * 1_000_000_000)
    }

    /// A day's part of `max_gb_per_month`.
    pub fn daily_bytes(&self) -> Option<u64> {
        self.monthly_bytes().map(|bytes| bytes / 31)
    }

    /// Where a relay tells others to reach it.
    pub fn endpoint(&self) -> Option<Endpoint> {
        let public_port = self.public_port.or(self.listen_public.map(|one| one.port()))?;
        Some(Endpoint { peers: self.address.clone()?, public_port })
    }

    /// A setting that the role needs must be there, and one that it would ignore must not.
    fn check(&self) -> Result<(), String> {
        let Self { role, .. } = self;
        let (relay, witness) = (*role == Role::Relay, *role == Role::Witness);
        let uses = [
            ("listen_public", self.listen_public.is_some(), relay || witness, Some("0.0.0.0:7401")),
            ("address", self.address.is_some(), relay, Some("relay.example.org:7400")),
            ("public_port", self.public_port.is_some(), relay, None),
            ("max_gb_per_month", self.max_gb_per_month.is_some(), relay, None),
            ("page", self.page.is_some(), witness, None),
        ];
        for (name, given, used, example) in uses {
            match (given, used, example) {
                (false, true, Some(example)) => {
                    return Err(format!("the {role} role needs a line like {name} = {example:?}"));
                }
                (true, false, _) => {
                    return Err(format!("the {role} role has no {name}; remove it"));
                }
                _ => {}
            }
        }
        if self.listen_public.is_some_and(|public| public.port() == self.listen.port()) {
            return Err("listen and listen_public need different ports".into());
        }
        if self.metrics.is_some_and(|metrics| !metrics.ip().is_loopback()) {
            return Err("metrics must be on loopback, such as \"127.0.0.1:7402\"".into());
        }
        Ok(())
    }
}

impl std::fmt::Display for Role {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}

impl Home {
    pub const SETTINGS: &str = "node.toml";
    pub const IDENTITY: &str = "identity.key";
    pub const GENESIS: &str = "genesis.bin";
    /// An authority's share of the threshold key, in the protocol's encoding.
    pub const BEACON: &str = "beacon.key";
    /// The online keys that an authority had before, likewise.
    pub const EARLIER: &str = "earlier.key";
    pub const DATA: &str = FileDisk::DATA;

    /// Makes a home in a folder that holds no other identity. The settings are written last, so
    /// a home that has them is whole.
    pub fn create(
        path: &Path,
        settings: Settings,
        network: &Network,
        identity: &Identity,
    ) -> Result<Self, FileError> {
        Self::lay_out(path, &settings, Some(network), identity)?;
        Ok(Self {
            path: path.into(),
            settings,
            network: network.clone(),
            identity: identity.clone(),
        })
    }

    /// A founder's server has no `network` yet, and can't be opened until it has.
    pub fn lay_out(
        path: &Path,
        settings: &Settings,
        network: Option<&Network>,
        identity: &Identity,
    ) -> Result<(), FileError> {
        let settings_path = path.join(Self::SETTINGS);
        settings.check().map_err(|problem| FileError::new(&settings_path, problem))?;
        let folder = files::claim_folder(path)?;
        let key_path = path.join(Self::IDENTITY);
        if !files::read_identity(&key_path).is_ok_and(|held| held.id() == identity.id()) {
            files::write_identity(&key_path, identity)?;
        }
        if let Some(network) = network {
            files::write_genesis(&path.join(Self::GENESIS), network)?;
        }
        let text = toml::to_string(&settings).expect("settings are plain values");
        files::write(&settings_path, text.as_bytes())?;
        folder.blur(Folder::ITSELF);
        Ok(())
    }

    pub fn open(path: &Path) -> Result<Self, FileError> {
        let settings_path = path.join(Self::SETTINGS);
        if settings_path.try_exists().is_ok_and(|exists| !exists) {
            let problem = "no server lives here (there is no node.toml); name its folder with \
                           --home, or make a relay with `lanternwire init`";
            return Err(FileError::new(path, problem));
        }
        let settings: Settings = files::read_toml(&settings_path)?;
        settings.check().map_err(|problem| FileError::new(&settings_path, problem))?;
        let speaks = settings.max_protocol.map_or(Version::NEWEST, |it| it.min(Version::NEWEST));
        Ok(Self {
            settings,
            network: files::read_genesis(&path.join(Self::GENESIS))?.speaking(speaks),
            identity: files::read_identity(&path.join(Self::IDENTITY))?,
            path: path.into(),
        })
    }

    pub fn options(&self) -> Options {
        let settings = &self.settings;
        Options {
            identity: Some(self.identity.clone()),
            peers: Some(settings.listen),
            public: settings.listen_public,
            metrics: settings.metrics.or(Some(([127, 0, 0, 1], 0).into())),
            bandwidth: settings.max_mbit_per_second.map(|mbit| u64::from(mbit.get()) * 125_000),
            daily_bytes: settings.daily_bytes(),
            ..Options::new(&self.network)
        }
    }
}
