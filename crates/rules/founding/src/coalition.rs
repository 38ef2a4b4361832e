//! A whole coalition made in one process, for the demo, the lab and the simulator.

use lanternwire_crypto::Rng;
use lanternwire_protocol::{
    Address, BadGenesis, Endpoint, Genesis, Identity, Member, Network, Newsroom, Params, Replica,
    Seat, Signed, SignedGenesis, Version,
};

use crate::BeaconShare;
use crate::sharing::Polynomial;

/// A signed genesis and every secret behind it, each list in the order of its [`Spec`].
#[derive(Clone, Debug)]
pub struct Coalition {
    pub network: Network,
    pub authorities: Vec<AuthorityKeys>,
    pub newsrooms: Vec<NewsroomKeys>,
    pub relays: Vec<Identity>,
}

#[derive(Clone, Debug)]
pub struct AuthorityKeys {
    /// Signs the genesis and this authority's seats. No running node needs it.
    pub root: Identity,
    pub authority: Identity,
    pub witness: Identity,
    /// A seat that a charter added has none.
    pub beacon: Option<BeaconShare>,
    /// The authority keys that it has had before.
    pub earlier: Vec<Identity>,
}

#[derive(Clone, Debug)]
pub struct NewsroomKeys {
    pub root: Identity,
    pub replicas: Vec<Identity>,
}

/// What to found.
#[derive(Clone, Debug)]
pub struct Spec {
    pub version: Version,
    pub name: String,
    /// When round 0 begins, in milliseconds since 1970.
    pub start_ms: u64,
    pub params: Params,
    pub authorities: Vec<SeatSpec>,
    pub newsrooms: Vec<NewsroomSpec>,
    /// Each relay's operator. A cascade needs five different ones.
    pub relays: Vec<String>,
}

#[derive(Clone, Debug)]
pub struct SeatSpec {
    pub name: String,
    pub authority: Address,
    pub witness: Endpoint,
}

#[derive(Clone, Debug)]
pub struct NewsroomSpec {
    pub name: String,
    pub replicas: Vec<Address>,
}

impl Spec {
    /// A network whose servers have names in place of hosts, such as `authority-0:1`, for worlds
    /// without sockets. Each relay has an operator of its own, and each newsroom three replicas.
    pub fn named(params: Params, authorities: usize, relays: usize, newsrooms: usize) -> Self {
        let at = |host: String| Address { host, port: 1 };
        let seat = |n| SeatSpec {
            name: format!("Authority {n}"),
            authority: at(format!("authority-{n}")),
            witness: Endpoint { peers: at(format!("witness-{n}")), public_port: 2 },
        };
        let newsroom = |n| NewsroomSpec {
            name: format!("Newsroom {n}"),
            replicas: (0..3).map(|replica| at(format!("mailbox-{n}-{replica}"))).collect(),
        };
        Self {
            version: Version::FIRST,
            name: "Test".to_owned(),
            start_ms: 0,
            params,
            authorities: (0..authorities).map(seat).collect(),
            newsrooms: (0..newsrooms).map(newsroom).collect(),
            relays: (0..relays).map(|n| format!("operator-{n}")).collect(),
        }
    }
}

impl Coalition {
    /// The same `rng` gives the same keys, whatever the addresses and the start time.
    pub fn generate(spec: Spec, rng: &mut Rng) -> Result<Self, BadGenesis> {
        let mut identities =
            |count| (0..count).map(|_| Identity::generate(rng)).collect::<Vec<_>>();
        let [roots, online, witnesses] = [(); 3].map(|()| identities(spec.authorities.len()));
        let relays = identities(spec.relays.len());
        let newsroom_keys = |one: &NewsroomSpec| NewsroomKeys {
            root: identities(1).remove(0),
            replicas: identities(one.replicas.len()),
        };
        let newsrooms: Vec<_> = spec.newsrooms.iter().map(newsroom_keys).collect();

        let seat = |(n, one): (usize, SeatSpec)| {
            let seat = Seat {
                serial: 0,
                name: one.name,
                authority: online[n].id(),
                authority_address: one.authority,
                witness: witnesses[n].id(),
                witness_address: one.witness,
            };
            Signed::new(seat, &roots[n])
        };
        let member = |(operator, key): (String, &Identity)| Member { id: key.id(), operator };
        let mut genesis = Genesis {
            version: spec.version,
            name: spec.name,
            start_ms: spec.start_ms,
            params: spec.params.stated(),
            seats: spec.authorities.into_iter().enumerate().map(seat).collect(),
            beacon: Vec::new(),
            newsrooms: spec.newsrooms.into_iter().zip(&newsrooms).map(newsroom).collect(),
            relays: spec.relays.into_iter().zip(&relays).map(member).collect(),
        };
        let secret = Polynomial::random(genesis.thresholds().quorum, rng);
        genesis.beacon = secret.commitment().to_bytes();

        let digest = genesis.digest();
        let signatures = roots.iter().map(|root| root.sign(&digest)).collect();
        let network = SignedGenesis { genesis, signatures }.verify()?;
        let keys = |n: usize| AuthorityKeys {
            root: roots[n].clone(),
            authority: online[n].clone(),
            witness: witnesses[n].clone(),
            beacon: Some(BeaconShare::new(n as u8, &secret.share(n as u8))),
            earlier: Vec::new(),
        };
        Ok(Self { network, authorities: (0..roots.len()).map(keys).collect(), newsrooms, relays })
    }
}

fn newsroom((spec, keys): (NewsroomSpec, &NewsroomKeys)) -> Newsroom {
    let replica = |(address, key): (Address, &Identity)| Replica { id: key.id(), address };
    let replicas = spec.replicas.into_iter().zip(&keys.replicas).map(replica).collect();
    Newsroom { name: spec.name, root: keys.root.id(), replicas }
}
