//! A server's folder: `node.toml`, `identity.key`, `genesis.bin` and `data/`.

use std::ffi::OsString;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::time::Duration;

use ipnet::IpNet;
use lanternwire_crypto::Identity;
use lanternwire_protocol::{Address, Network, Version};
use lanternwire_store::{FileDisk, Folder};

use crate::files::{self, FileError};
use crate::{Certificate, Https, Options, environment};

/// A node takes up to a second to send what it has queued, and its process must then end.
const CLOSING: Duration = Duration::from_secs(2);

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
    Gateway,
}

/// `node.toml`. `docs/reference/settings.md` describes each setting.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    pub role: Role,
    /// Where to listen for other servers. A gateway only dials them.
    pub listen: Option<SocketAddr>,
    /// Where a gateway or a witness serves HTTPS. Relays once had one, and now ignore it.
    pub listen_public: Option<SocketAddr>,
    /// Where other servers reach a relay.
    pub address: Option<Address>,
    /// Likewise ignored.
    pub public_port: Option<u16>,
    /// Where a witness serves its status page.
    pub page: Option<SocketAddr>,
    /// A loopback address for metrics. Without one, any free port is taken.
    pub metrics: Option<SocketAddr>,
    /// Any address, for the metrics alone.
    pub listen_metrics: Option<SocketAddr>,
    /// How long it has to stop in, where a container's runtime would then kill it.
    pub stop_seconds: Option<u32>,
    /// The fastest that the node sends, averaged over two rounds.
    pub max_mbit_per_second: Option<NonZeroU32>,
    /// A relay that has sent a day's part of this drains until the next day.
    pub max_gb_per_month: Option<NonZeroU32>,
    /// The newest version of the protocol to offer, while an upgrade may still be undone.
    pub max_protocol: Option<Version>,
    /// The addresses or ranges whose `X-Forwarded-For` is believed.
    pub proxies: Option<Vec<String>>,
    /// Whether a gateway speaks plain HTTP, to its proxies alone.
    pub plain_http: Option<bool>,
    /// PEM files. A relative path begins in the server's folder.
    pub certificate: Option<PathBuf>,
    pub private_key: Option<PathBuf>,
    /// The ACME server that is to issue a certificate, the names for that, and an email address.
    pub acme_directory: Option<String>,
    pub acme_domains: Option<Vec<String>>,
    pub acme_contact: Option<String>,
}

impl Settings {
    /// `listen` is for other servers, or at a gateway for the public.
    pub fn new(role: Role, listen: SocketAddr) -> Self {
        Self {
            role,
            listen: (role != Role::Gateway).then_some(listen),
            listen_public: (role == Role::Gateway).then_some(listen),
            address: None,
            public_port: None,
            page: None,
            metrics: None,
            listen_metrics: None,
            stop_seconds: None,
            max_mbit_per_second: None,
            max_gb_per_month: None,
            max_protocol: None,
            proxies: None,
            plain_http: None,
            certificate: None,
            private_key: None,
            acme_directory: None,
            acme_domains: None,
            acme_contact: None,
        }
    }

    pub fn monthly_bytes(&self) -> Option<u64> {
        self.max_gb_per_month.map(|gb| u64::from(gb.get()) * 1_000_000_000)
    }

    /// A day's part of `max_gb_per_month`.
    pub fn daily_bytes(&self) -> Option<u64> {
        self.monthly_bytes().map(|bytes| bytes / 31)
    }

    /// The part of `stop_seconds` that a drain may take.
    pub fn drain_limit(&self) -> Option<Duration> {
        Some(Duration::from_secs(self.stop_seconds?.into()).saturating_sub(CLOSING))
    }

    /// Where it serves HTTPS, if it does.
    pub fn public(&self) -> Option<SocketAddr> {
        self.listen_public.filter(|_| self.role != Role::Relay)
    }

    /// What to tell its operator of settings that no longer do anything.
    pub fn note(&self) -> Option<&'static str> {
        let has_any = self.listen_public.is_some() || self.public_port.is_some();
        (self.role == Role::Relay && has_any).then_some(
            "relays no longer have a public port, so listen_public and public_port are ignored; \
             remove them from node.toml, and close that port in the firewall",
        )
    }

    /// `folder` is the server's.
    fn https(&self, folder: &Path) -> Result<Https, String> {
        let read = |text: &String| {
            let range = text.trim().parse().or(text.trim().parse::<IpAddr>().map(IpNet::from));
            range.map_err(|_| {
                format!("{text:?} in proxies is no address, nor a range like \"10.0.0.0/8\"")
            })
        };
        let proxies: Vec<_> = self.proxies.iter().flatten().map(read).collect::<Result<_, _>>()?;
        let files = match (&self.certificate, &self.private_key) {
            (None, None) => None,
            (Some(chain), Some(key)) => {
                Some(Certificate::Files { chain: folder.join(chain), key: folder.join(key) })
            }
            _ => return Err("certificate and private_key go together".into()),
        };
        let acme =
            match (self.acme_directory.clone(), self.acme_domains.clone(), &self.acme_contact) {
                (None, None, None) => None,
                (Some(directory), Some(domains), contact) if !domains.is_empty() => {
                    let (contact, folder) = (contact.clone(), folder.join(Home::ACME));
                    Some(Certificate::Acme { directory, domains, contact, folder })
                }
                _ => return Err("ACME needs both acme_directory and a name in acme_domains".into()),
            };
        let plain = (self.plain_http == Some(true)).then_some(Certificate::None);
        if plain.is_some() && proxies.is_empty() {
            return Err("plain_http needs a line like proxies = [\"127.0.0.1\"]".into());
        }
        let mut chosen = [files, acme, plain].into_iter().flatten();
        match (chosen.next().unwrap_or_default(), chosen.next()) {
            (certificate, None) => Ok(Https { certificate, proxies, is_meeting: false }),
            _ => Err("choose only one of certificate, acme_domains and plain_http".into()),
        }
    }

    /// A setting that the role needs must be there, and one that it would ignore must not.
    pub fn check(&self) -> Result<(), String> {
        let Self { role, .. } = self;
        let [relay, witness, gateway] =
            [Role::Relay, Role::Witness, Role::Gateway].map(|one| *role == one);
        let serves = witness || gateway;
        let uses = [
            ("listen", self.listen.is_some(), !gateway, Some("0.0.0.0:7400")),
            ("listen_public", self.public().is_some(), serves, Some("[::]:443")),
            ("address", self.address.is_some(), relay, Some("relay.example.org:7400")),
            ("public_port", self.public_port.is_some(), relay, None),
            ("max_gb_per_month", self.max_gb_per_month.is_some(), relay, None),
            ("page", self.page.is_some(), witness, None),
            ("proxies", self.proxies.is_some(), serves, None),
            ("plain_http", self.plain_http.is_some(), gateway, None),
            ("certificate", self.certificate.is_some(), serves, None),
            ("acme_domains", self.acme_domains.is_some(), serves, None),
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
        if self.public().zip(self.listen).is_some_and(|(public, own)| public.port() == own.port()) {
            return Err("listen and listen_public need different ports".into());
        }
        if self.metrics.is_some_and(|metrics| !metrics.ip().is_loopback()) {
            let advice = "for a Prometheus on another machine, set listen_metrics";
            return Err(format!(
                "metrics must be on loopback, such as \"127.0.0.1:7402\"; {advice}"
            ));
        }
        if self.drain_limit().is_some_and(|limit| limit.is_zero()) {
            return Err(format!("stop_seconds must be over {}", CLOSING.as_secs()));
        }
        self.https(Path::new("")).map(drop)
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
    /// A gateway's certificate from its seat's authority, likewise.
    pub const CERTIFICATE: &str = "gateway.bin";
    /// The folder for an ACME account and what it has been issued.
    pub const ACME: &str = "acme";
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
        Self::open_with(path, [])
    }

    /// Those of the `variables` that name settings take the place of the file's.
    pub fn open_with(
        path: &Path,
        variables: impl IntoIterator<Item = (OsString, OsString)>,
    ) -> Result<Self, FileError> {
        let settings_path = path.join(Self::SETTINGS);
        if settings_path.try_exists().is_ok_and(|exists| !exists) {
            let problem = "no server lives here (there is no node.toml); name its folder with \
                           --home, or make a relay with `lanternwire init`";
            return Err(FileError::new(path, problem));
        }
        let settings = environment::settings(&settings_path, variables)?;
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
            peers: settings.listen,
            public: settings.public(),
            https: settings.https(&self.path).expect("a home's settings have been checked"),
            metrics: settings.metrics.or(Some(([127, 0, 0, 1], 0).into())),
            bandwidth: settings.max_mbit_per_second.map(|mbit| u64::from(mbit.get()) * 125_000),
            ..Options::new(&self.network)
        }
    }
}
