//! The ceremony's later steps, held by the founders' servers at a meeting point.
//!
//! Each authority deals and signs with its online key, which its root has certified. The meeting
//! only stores and repeats what they bring, and is trusted no more than a memory stick: the
//! founders still compare the network's id.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use lanternwire_founding::meeting::{Minutes, Papers, Visit, cards, deals, signed_genesis};
use lanternwire_founding::{BeaconShare, Card, Ceremony};
use lanternwire_machine::{Duration, Input, Io, Machine};
use lanternwire_node::{Home, Https, Node, Options, ask_meeting, files, listen_address};
use lanternwire_protocol::{Address, Digest, Identity, Network, NodeId, Signed, Site, codec};
use lanternwire_store::MemoryDisk;

use super::founding::{CHARTER, read_all, read_charter};
use super::keys::write_share;
use super::{make_folder, quoted, read_value};

/// In the folder of a server that has no genesis yet.
const CEREMONY: &str = "ceremony";
const OWN_CARD: &str = "own.card";

const PAUSE: Duration = Duration::from_millis(500);
const TIMEOUT: Duration = Duration::from_secs(10);

/// `meeting.toml`, beside the charter.
#[derive(serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Meeting {
    pub address: Address,
    pub seats: usize,
    /// The meeting answers only those who know this.
    pub password: String,
}

impl Meeting {
    pub const FILE: &str = "meeting.toml";

    pub fn read(ceremony: &Path) -> Result<Option<Self>> {
        let path = ceremony.join(Self::FILE);
        Ok(path.exists().then(|| files::read_toml(&path)).transpose()?)
    }

    /// It is in the path of every visit.
    fn id(&self) -> Digest {
        Digest::of("lanternwire/1/meeting", &[self.password.as_bytes()])
    }

    /// What the meeting proves that it has, before it is shown that path.
    fn key(&self) -> Identity {
        Identity::from_seed(Digest::of("lanternwire/1/meeting key", &[self.password.as_bytes()]).0)
    }

    fn visit(&self, visit: &Visit) -> Result<Vec<Papers>> {
        let site = Site::pinned(self.address.clone(), self.key().id());
        let answer = ask_meeting(self.id(), &site, codec::encode(visit), TIMEOUT);
        let answer = answer.map_err(|why| match why.kind() {
            ErrorKind::InvalidData => {
                anyhow!("the server at {} is no meeting with this password", self.address)
            }
            _ => anyhow!(why).context(format!("the meeting at {} doesn't answer", self.address)),
        })?;
        let minutes: Minutes = codec::decode(&answer)?;
        minutes.map_err(|why| anyhow!("the meeting says {}", quoted(&why)))
    }

    /// One visit, and whatever step of the ceremony it makes possible. Errs until that is over.
    fn step(&self, home: &Path, key: &Identity, own: &mut Papers) -> Result<Network> {
        let is_authority = own.card.signer == key.id();
        let all = self.visit(&if is_authority {
            Visit::Brings(own.clone().into())
        } else {
            Visit::Listens
        })?;
        let (folder, seats) = (home.join(CEREMONY), self.seats);
        ensure!(all.len() == seats, "{} of {seats} authorities have come", all.len());
        let ceremony = ceremony(&folder, &all)?;
        if is_authority {
            own.deal = Some(ceremony.deal(key)?);
            let (genesis, share) = ceremony.conclude(&deals(&all), key)?;
            let id = genesis.digest();
            own.signed = Some((genesis, key.sign(&id)));
            ensure!(founded(&all)?.id() == id, "the others have signed another genesis");
            write_share(home, &share)?;
        }
        let network = founded(&all)?;
        ensure!(network.genesis().seats.contains(&own.card.body.seat), "this seat is left out");
        all.iter().try_for_each(|one| save(one, &folder))?;
        Ok(network)
    }
}

fn save(papers: &Papers, folder: &Path) -> Result<()> {
    let path = folder.join(format!("{}.papers", papers.root()));
    Ok(files::write(&path, &codec::encode(papers))?)
}

fn ceremony(folder: &Path, all: &[Papers]) -> Result<Ceremony> {
    Ok(Ceremony::new(read_charter(folder)?, cards(all))?)
}

fn founded(all: &[Papers]) -> Result<Network> {
    Ok(signed_genesis(all).context("nobody has signed")?.verify()?)
}

/// What a meeting founded, and an authority's share in it, from a copy of its papers.
pub fn outcome(folder: &Path, authority: &Identity) -> Result<(Network, BeaconShare)> {
    let all = read_all::<Papers>(folder, "papers")?;
    let network = founded(&all).context(
        "name a copy of the `ceremony` folder on your authority's server, once that runs",
    )?;
    let (genesis, share) = ceremony(folder, &all)?.conclude(&deals(&all), authority)?;
    ensure!(
        genesis.digest() == network.id(),
        "the papers don't lead to the genesis that was signed"
    );
    Ok((network, share))
}

/// Gives a server's folder what it needs for the meeting.
pub fn prepare(home: &Path, ceremony: &Path, card: &Signed<Card>) -> Result<()> {
    let folder = home.join(CEREMONY);
    make_folder(&folder, 0o700)?;
    for name in [CHARTER, Meeting::FILE] {
        files::write(&folder.join(name), &files::read(&ceremony.join(name))?)?;
    }
    Ok(files::write(&folder.join(OWN_CARD), &codec::encode(card))?)
}

pub fn is_awaited(home: &Path) -> bool {
    home.join(CEREMONY).exists() && !home.join(Home::GENESIS).exists()
}

/// Goes to the meeting until this server's folder has its genesis. That is written last, and every
/// step gives the same bytes again, so a server may stop at any point.
pub fn attend(home: &Path) -> Result<()> {
    let (folder, key) = (home.join(CEREMONY), files::read_identity(&home.join(Home::IDENTITY))?);
    let meeting: Meeting = files::read_toml(&folder.join(Meeting::FILE))?;
    let card = read_value(&folder.join(OWN_CARD), "a founder's card")?;
    let (mut own, mut said) = (Papers { card, deal: None, signed: None }, String::new());
    let network = loop {
        match meeting.step(home, &key, &mut own).map_err(|why| format!("{why:#}")) {
            Ok(network) => break network,
            Err(why) if why != said => {
                tracing::info!("waiting for the founding: {why}");
                said = why;
            }
            Err(_) => {}
        }
        std::thread::sleep(PAUSE);
    };
    files::write_genesis(&home.join(Home::GENESIS), &network)?;
    tracing::info!("the network's id is {}; compare it with every other founder's", network.id());
    meeting.visit(&Visit::Leaves(key.id())).ok();
    Ok(())
}

/// Holds the meeting until every server has the genesis.
pub fn hold(folder: &Path) -> Result<()> {
    let meeting = Meeting::read(folder)?.context("this ceremony was begun without --meet")?;
    read_charter(folder)?;
    let (all, seats) = (read_all(folder, "papers")?, meeting.seats);
    let left = read_all(folder, "left")?.into_iter().collect();
    let host = Host { folder: folder.into(), seats, all, founded: None, left };
    let public = Some(listen_address(&meeting.address));
    let (identity, https) = (Some(meeting.key()), Https { is_meeting: true, ..Https::default() });
    let options = Options { network: meeting.id(), identity, public, https, ..Options::default() };
    let node = Node::spawn(options, MemoryDisk::new(), |_| Ok::<_, Infallible>(host))?;
    println!("Waiting at {} for the servers of {seats} founders.", meeting.address);
    while node.with(move |host, _| host.left.len() < 2 * seats)? {
        std::thread::sleep(PAUSE);
    }
    node.drain_public(TIMEOUT)?;
    println!("Every server has the genesis.");
    Ok(())
}

struct Host {
    folder: PathBuf,
    seats: usize,
    all: Vec<Papers>,
    founded: Option<Network>,
    left: BTreeSet<NodeId>,
}

impl Host {
    fn hear(&mut self, visit: Visit) -> Result<Vec<Papers>> {
        match (visit, &self.founded) {
            (Visit::Brings(papers), None) if !self.all.contains(&papers) => self.take(*papers)?,
            (Visit::Leaves(server), Some(network)) => {
                let mut seats = network.genesis().seats.iter().map(|seat| &seat.body);
                let is_founder = seats.any(|seat| [seat.authority, seat.witness].contains(&server));
                // It says so only once, and the meeting may be restarted.
                if is_founder && self.left.insert(server) {
                    files::write(
                        &self.folder.join(format!("{server}.left")),
                        &codec::encode(&server),
                    )?;
                }
            }
            _ => {}
        }
        if self.founded.is_none()
            && let Ok(network) = founded(&self.all)
        {
            let path = self.folder.join(Home::GENESIS);
            files::write_genesis(&path, &network)?;
            println!("{} is founded, with the id {}.", quoted(network.name()), network.id());
            println!("Once every founder's server shows that id, publish {}.", path.display());
            self.founded = Some(network);
        }
        Ok(self.all.clone())
    }

    fn take(&mut self, papers: Papers) -> Result<()> {
        let others = self.all.iter().filter(|one| one.root() != papers.root());
        let all = Vec::from_iter(others.chain([&papers]).cloned());
        ensure!(all.len() <= self.seats, "all {} seats are taken", self.seats);
        ensure!(papers.is_intact(), "a signature on these papers is not valid");
        ceremony(&self.folder, &all)?;
        save(&papers, &self.folder)?;
        if all.len() > self.all.len() {
            println!(
                "{} of {}: {}, with the root key {}",
                all.len(),
                self.seats,
                quoted(&papers.card.body.seat.body.name),
                papers.root()
            );
        }
        self.all = all;
        Ok(())
    }
}

impl Machine for Host {
    fn handle(&mut self, input: Input, io: &mut Io) {
        if let Input::Request { request, bytes, .. } = input {
            let heard =
                codec::decode(&bytes).map_err(Into::into).and_then(|visit| self.hear(visit));
            let minutes: Minutes = heard.map_err(|why| format!("{why:#}"));
            io.finish(request, codec::encode(&minutes));
        }
    }

    fn poll(&mut self, _: &mut Io) -> Duration {
        TIMEOUT
    }

    fn status(&self) -> serde_json::Value {
        serde_json::json!({ "founders": self.all.len() })
    }
}
