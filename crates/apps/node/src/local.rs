//! A whole coalition on this machine's loopback, with a home for each server.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::time::SystemTime;

use lanternwire_crypto::Rng;
use lanternwire_founding::{Coalition, Spec};
use lanternwire_protocol::{Address, BadGenesis, Endpoint, codec};

use crate::files::{self, FileError};
use crate::{Home, Role, Settings, free_ports};

/// A generated coalition, and its servers' homes, named like `relay-0` and `mailbox-0-2`.
pub struct LocalCoalition {
    pub coalition: Coalition,
    pub homes: Vec<Home>,
}

#[derive(Debug, thiserror::Error)]
pub enum LocalError {
    #[error(transparent)]
    Ports(#[from] std::io::Error),
    #[error("that is not a possible network: {0}")]
    Genesis(#[from] BadGenesis),
    #[error(transparent)]
    File(#[from] FileError),
}

impl LocalCoalition {
    /// Gives `spec` free ports and the present as its start, and writes the genesis and the homes
    /// under `folder`.
    pub fn create(folder: &Path, mut spec: Spec, rng: &mut Rng) -> Result<Self, LocalError> {
        let replicas: usize = spec.newsrooms.iter().map(|one| one.replicas.len()).sum();
        let mut ports = free_ports(4 * spec.authorities.len() + replicas + spec.relays.len())?;
        let mut port = || ports.pop().expect("the ports were counted");
        for seat in &mut spec.authorities {
            seat.authority = address(port());
            seat.witness = Endpoint { peers: address(port()), public_port: port() };
        }
        for replica in spec.newsrooms.iter_mut().flat_map(|one| &mut one.replicas) {
            *replica = address(port());
        }
        spec.start_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let coalition = Coalition::generate(spec, rng)?;
        let homes = write_homes(folder, &coalition, port)?;
        files::write_genesis(&folder.join(Home::GENESIS), &coalition.network)?;
        Ok(Self { coalition, homes })
    }
}

fn write_homes(
    folder: &Path,
    coalition: &Coalition,
    mut port: impl FnMut() -> u16,
) -> Result<Vec<Home>, FileError> {
    let network = &coalition.network;
    let home =
        |name: String, settings, key| Home::create(&folder.join(name), settings, network, key);
    let mut homes = Vec::new();
    for (n, (seat, keys)) in network.genesis().seats.iter().zip(&coalition.authorities).enumerate()
    {
        let settings = Settings::new(Role::Authority, socket(seat.body.authority_address.port));
        let authority = home(format!("authority-{n}"), settings, &keys.authority)?;
        let share = keys.beacon.as_ref().expect("a founder has a share");
        files::write_secret(&authority.path.join(Home::BEACON), &codec::encode(share))?;
        let settings = Settings {
            listen_public: Some(socket(seat.body.witness_address.public_port)),
            page: Some(socket(port())),
            ..Settings::new(Role::Witness, socket(seat.body.witness_address.peers.port))
        };
        homes.extend([authority, home(format!("witness-{n}"), settings, &keys.witness)?]);
    }
    for (n, (newsroom, keys)) in
        network.genesis().newsrooms.iter().zip(&coalition.newsrooms).enumerate()
    {
        for (m, (replica, key)) in newsroom.replicas.iter().zip(&keys.replicas).enumerate() {
            let settings = Settings::new(Role::Mailbox, socket(replica.address.port));
            homes.push(home(format!("mailbox-{n}-{m}"), settings, key)?);
        }
    }
    for (n, key) in coalition.relays.iter().enumerate() {
        let peers = port();
        let settings =
            Settings { address: Some(address(peers)), ..Settings::new(Role::Relay, socket(peers)) };
        homes.push(home(format!("relay-{n}"), settings, key)?);
    }
    Ok(homes)
}

fn address(port: u16) -> Address {
    Address { host: Ipv4Addr::LOCALHOST.to_string(), port }
}

fn socket(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}
