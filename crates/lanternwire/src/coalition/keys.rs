//! An authority's private folder, and the two servers' folders that are made from it.

use std::fs::DirBuilder;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use lanternwire_crypto::Secret;
use lanternwire_directory::{Authority, Ledger};
use lanternwire_founding::{BeaconShare, Petition};
use lanternwire_node::{Home, Role, Settings, files, listen_address};
use lanternwire_protocol::{
    Address, Digest, Endpoint, Identity, Network, Roster, Seat, Signed, codec,
};
use rand::Rng as _;

use super::{Genesis, name, quoted, read_value, rng};

/// The file in which an authority that came after the genesis finds its witness's public port.
pub const OWN_WITNESS: &str = "witness.address";

const FINISH_FIRST: &str = "run `coalition finish` with this folder first";

/// How many authority keys a root key can make for one number.
const SALTS: u16 = 1024;

/// For how many of the latest numbers an authority is given them all.
const SALTED_NUMBERS: usize = 64;

/// `root.key`, `beacon.key`, the genesis, and the newest seat with its online keys.
pub struct Keys<'a>(pub &'a Path);

#[derive(clap::Args)]
pub struct Rekey {
    /// The authority's private folder, from the ceremony
    #[arg(long, value_name = "DIR")]
    keys: PathBuf,
    /// Where to make the new folders `authority` and `witness`, and `seat.petition`
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// A new address for the authority
    #[arg(long, value_name = "HOST:PORT")]
    authority: Option<Address>,
    /// A new address for the witness
    #[arg(long, value_name = "HOST:PORT")]
    witness: Option<Address>,
    /// A new public port for the witness
    #[arg(long, value_name = "PORT")]
    public_port: Option<u16>,
}

#[derive(clap::Args)]
pub struct StandIn {
    /// The authority's private folder, from the ceremony
    #[arg(long, value_name = "DIR")]
    keys: PathBuf,
    /// The seat's keys that are listed now: their number, as `coalition show` gives it
    #[arg(long, value_name = "N")]
    number: u32,
    /// The folder to make
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

#[derive(clap::Args)]
pub struct NewSeat {
    #[command(flatten)]
    genesis: Genesis,
    /// The private folder to make. Keep it offline, and back it up
    #[arg(long, value_name = "DIR")]
    keys: PathBuf,
    /// This authority's name
    #[arg(long, value_parser = name)]
    name: String,
    /// Where other authorities and witnesses reach the authority
    #[arg(long, value_name = "HOST:PORT")]
    authority: Address,
    /// Where servers reach its witness
    #[arg(long, value_name = "HOST:PORT")]
    witness: Address,
    /// The port at which the public reaches its witness
    #[arg(long, value_name = "PORT")]
    public_port: u16,
    /// Where to make the folders `authority` and `witness`, and `seat.petition`
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

impl Keys<'_> {
    const SEAT: &'static str = "seat.bin";

    /// Reads a key, or makes it if there is none, so that a step can be run again.
    pub fn key(&self, name: &str) -> Result<Identity> {
        self.key_or(name, || Ok(Identity::generate(&mut rng())))
    }

    fn key_or(&self, name: &str, make: impl FnOnce() -> Result<Identity>) -> Result<Identity> {
        let path = self.0.join(format!("{name}.key"));
        if !path.exists() {
            files::claim_folder(self.0)?;
            files::write_identity(&path, &make()?)?;
        }
        Ok(files::read_identity(&path)?)
    }

    /// Makes a root key only in a folder that never had one: its owner may just have put it away.
    pub fn first_root(&self) -> Result<Identity> {
        let holds = |name: &&str| self.0.join(name).exists();
        let made_with_it = [Self::SEAT, "newsroom.petition", "mailbox-1", "mailbox-2", "mailbox-3"];
        ensure!(
            holds(&"root.key") || !made_with_it.iter().any(holds),
            "{} was set up with a root.key that is no longer there; put it back, or name a new \
             folder to start again with a new key",
            self.0.display()
        );
        self.key("root")
    }

    pub fn root(&self) -> Result<Identity> {
        files::read_identity(&self.0.join("root.key")).context("name the folder that `join` made")
    }

    fn online(&self, serial: u32) -> Result<[Identity; 2]> {
        let salt = rng().random_range(0..SALTS);
        let fresh = || Ok(Identity::from_seed(authority_seed(&self.root()?, serial, salt).0));
        let authority = self.key_or(&format!("authority-{serial}"), fresh)?;
        Ok([authority, self.key(&format!("witness-{serial}"))?])
    }

    fn authority_file(&self, serial: u32) -> PathBuf {
        self.0.join(format!("authority-{serial}.key"))
    }

    /// The last seat that this folder has made.
    pub fn own_seat(&self) -> Result<Seat> {
        read_value(&self.0.join(Self::SEAT), "a seat")
    }

    /// An old copy of this folder learns of later keys from an exported genesis.
    fn listed_seat(&self, known: &Roster) -> Result<Option<Seat>> {
        let root = self.root()?.id();
        Ok(known.seats.iter().find(|seat| seat.signer == root).map(|seat| seat.body.clone()))
    }

    /// The folder's own, unless this is an old copy and `known` lists later keys.
    pub(super) fn latest_seat(&self, known: &Roster) -> Result<Seat> {
        let own = self.own_seat()?;
        Ok(self.listed_seat(known)?.filter(|it| it.serial >= own.serial).unwrap_or(own))
    }

    /// The seeds of every authority key that may have had one of these numbers, the folder's own first.
    /// Another copy of the folder may have made the one that took effect.
    fn authority_seeds(&self, numbers: Range<u32>) -> Result<Vec<Secret>> {
        let (root, mut seeds) = (self.root()?, Vec::new());
        let paths = numbers.clone().map(|serial| self.authority_file(serial));
        for path in paths.filter(|path| path.exists()) {
            seeds.push(Secret(*files::read_identity(&path)?.seed()));
        }
        // Every copy has number 0.
        for serial in numbers.filter(|serial| *serial > 0).rev().take(SALTED_NUMBERS) {
            seeds.extend((0..SALTS).map(|salt| authority_seed(&root, serial, salt)));
        }
        Ok(seeds)
    }

    /// A listed seat's authority key, unless an earlier release made it in another copy of this folder.
    pub fn authority_of(&self, seat: &Seat) -> Result<Option<Identity>> {
        let seeds = self.authority_seeds(seat.serial..seat.serial.saturating_add(1))?;
        let mut keys = seeds.iter().map(|seed| Identity::from_seed(seed.0));
        Ok(keys.find(|key| key.id() == seat.authority))
    }

    /// Makes a seat with online keys of its own, and remembers it as the newest.
    pub fn seat(
        &self,
        serial: u32,
        name: String,
        at: Address,
        witness_at: Endpoint,
    ) -> Result<Seat> {
        let ports = [at.port, witness_at.peers.port, witness_at.public_port];
        ensure!(
            !ports.contains(&0)
                && ports[1] != ports[2]
                && at != witness_at.peers
                && at != witness_at.public(),
            "the authority, the witness and the public each need a port of their own, and not 0"
        );
        let [authority, witness] = self.online(serial)?.map(|key| key.id());
        let seat = Seat {
            serial,
            name,
            authority,
            authority_address: at,
            witness,
            witness_address: witness_at,
        };
        files::write(&self.0.join(Self::SEAT), &codec::encode(&seat))?;
        Ok(seat)
    }

    pub fn keep(&self, network: &Network, share: &BeaconShare) -> Result<()> {
        write_share(self.0, share)?;
        // One that is there already may be an exported one.
        if !self.genesis().is_ok_and(|held| held.id() == network.id()) {
            files::write_genesis(&self.0.join(Home::GENESIS), network)?;
        }
        Ok(())
    }

    /// Writes the folders that go to the servers. Neither holds the root key.
    pub fn write_homes(&self, out: &Path, network: Option<&Network>, seat: &Seat) -> Result<()> {
        let [authority, witness] = self.online(seat.serial)?;
        ensure!(
            (authority.id(), witness.id()) == (seat.authority, seat.witness),
            "{} has lost the online keys of its card; restore it from your backup",
            self.0.display()
        );
        let listen = listen_address(&seat.authority_address);
        self.write_authority(&out.join("authority"), listen, network, (seat.serial, &authority))?;
        if network.is_some_and(|it| !Roster::founding(it).is_witness(seat.witness)) {
            let public = codec::encode(&seat.witness_address.public());
            files::write(&out.join("authority").join(OWN_WITNESS), &public)?;
        }
        let settings = Settings {
            listen_public: Some(listen_address(&seat.witness_address.public())),
            ..Settings::new(Role::Witness, listen_address(&seat.witness_address.peers))
        };
        Home::lay_out(&out.join("witness"), &settings, network, &witness)?;
        Ok(())
    }

    fn write_authority(
        &self,
        folder: &Path,
        listen: SocketAddr,
        network: Option<&Network>,
        (serial, key): (u32, &Identity),
    ) -> Result<()> {
        Home::lay_out(folder, &Settings::new(Role::Authority, listen), network, key)?;
        let Some(network) = network else { return Ok(()) };
        // Its share of the seed's key may be sealed to any of them.
        let earlier = self.authority_seeds(0..serial)?;
        if !earlier.is_empty() {
            files::write_secret(&folder.join(Home::EARLIER), &codec::encode(&earlier))?;
        }
        if Roster::founding(network).charter().has_root(self.root()?.id()) {
            let share = read_value(&self.0.join(Home::BEACON), "a beacon share");
            write_share(folder, &share.context(FINISH_FIRST)?)?;
        }
        Ok(())
    }

    pub fn genesis(&self) -> Result<Network> {
        files::read_genesis(&self.0.join(Home::GENESIS)).context(FINISH_FIRST)
    }
}

/// The salt keeps two copies of a folder from making the same key, and is short enough to try them all.
fn authority_seed(root: &Identity, serial: u32, salt: u16) -> Secret {
    let parts = [&root.seed()[..], &serial.to_le_bytes(), &salt.to_le_bytes()];
    Secret(Digest::of("lanternwire/1/authority-key", &parts).0)
}

/// What a command is making. It is removed if the command fails, so that it can be run again.
struct Unfinished(Vec<PathBuf>);

impl Unfinished {
    fn new<const N: usize>(paths: [PathBuf; N]) -> Result<Self> {
        paths.iter().filter_map(|path| path.parent()).try_for_each(make_way)?;
        if let Some(folder) =
            paths.iter().find(|path| path.symlink_metadata().is_ok()).and_then(|it| it.parent())
        {
            bail!("{} is in use; choose a new folder", folder.display());
        }
        Ok(Self(paths.into()))
    }

    fn keep(mut self) {
        self.0.clear();
    }
}

/// Call it before looking at what is there. A path through a missing folder and `..` leads nowhere until then.
fn make_way(folder: &Path) -> Result<()> {
    if folder.symlink_metadata().is_err() {
        let made = DirBuilder::new().recursive(true).mode(0o700).create(folder);
        made.with_context(|| format!("can't make the folder {}", folder.display()))?;
    }
    Ok(())
}

impl Drop for Unfinished {
    fn drop(&mut self) {
        for path in &self.0 {
            std::fs::remove_file(path).or_else(|_| std::fs::remove_dir_all(path)).ok();
        }
    }
}

impl NewSeat {
    pub fn run(self) -> Result<()> {
        let (keys, network) = (Keys(&self.keys), self.genesis.read()?);
        let made =
            [self.keys.join(Keys::SEAT), self.out.join("authority"), self.out.join("witness")];
        let unfinished = Unfinished::new(made)?;
        let root = keys.first_root()?;
        let witness = Endpoint { peers: self.witness, public_port: self.public_port };
        let seat = keys.seat(0, self.name, self.authority, witness)?;
        files::write_genesis(&self.keys.join(Home::GENESIS), &network)?;
        keys.write_homes(&self.out, Some(&network), &seat)?;
        let petition = self.out.join("seat.petition");
        files::write(&petition, &codec::encode(&Petition::Seat(Signed::new(seat, &root))))?;
        unfinished.keep();
        println!("Your root key is {}. Read it to the other seats.", root.id());
        println!("Start both servers from {} now. They wait for their seat.", self.out.display());
        println!(
            "Next, by anyone: `lanternwire coalition amend --add-seat {}`.",
            petition.display()
        );
        Ok(())
    }
}

impl StandIn {
    /// It only dials out, and never votes. It tells its peers that the seat
    /// remembers nothing, which only the seat's operator can know.
    pub fn run(self) -> Result<()> {
        let keys = Keys(&self.keys);
        let network = keys.genesis()?;
        let number = self.number;
        let key = match keys.listed_seat(&network.known())?.filter(|seat| seat.serial == number) {
            Some(seat) => keys.authority_of(&seat)?.context("they are not in this folder"),
            None => files::read_identity(&keys.authority_file(number)).map_err(Into::into),
        };
        let key = key.with_context(|| {
            format!(
                "this seat has no keys number {number}; if {} is an old copy, put the genesis.bin \
                 of `coalition export` in it",
                self.keys.display()
            )
        })?;
        make_way(&self.out)?;
        ensure!(
            self.out.read_dir().is_ok_and(|mut entries| entries.next().is_none()),
            "{} is in use; choose a new folder",
            self.out.display()
        );
        let unfinished = Unfinished(vec![self.out.clone()]);
        let listen = (Ipv4Addr::LOCALHOST, 0).into();
        keys.write_authority(&self.out, listen, Some(&network), (number, &key))?;
        let data = self.out.join("data");
        files::claim_folder(&data)?;
        files::write(&data.join(Authority::stand_in_file(key.id())), b"")?;
        unfinished.keep();
        println!(
            "Wrote {}. Run it only if the old authority is gone for good,",
            self.out.display()
        );
        println!("and stop it and erase it once `rekey` has taken effect.");
        Ok(())
    }
}

impl Rekey {
    pub fn run(self) -> Result<()> {
        let keys = Keys(&self.keys);
        let root = keys.root()?;
        let network = keys.genesis()?;
        let known = network.known();
        ensure!(
            known.seats.len() > known.thresholds().quorum || !known.charter().has_root(root.id()),
            "the others must make a quorum while a seat changes, so it takes at least 3 authorities. \
             If seats have been added, put the genesis.bin of `coalition export` in {}",
            self.keys.display()
        );
        let unfinished = Unfinished::new(["authority", "witness"].map(|it| self.out.join(it)))?;
        let old = keys.latest_seat(&known)?;
        let witness = Endpoint {
            peers: self.witness.unwrap_or(old.witness_address.peers),
            public_port: self.public_port.unwrap_or(old.witness_address.public_port),
        };
        let authority = self.authority.unwrap_or(old.authority_address);
        let seat = keys.seat(old.serial + 1, old.name, authority, witness)?;
        keys.write_homes(&self.out, Some(&network), &seat)?;
        let petition = self.out.join("seat.petition");
        let at = whereabouts(&seat);
        files::write(&petition, &codec::encode(&Petition::Seat(Signed::new(seat, &root))))?;
        unfinished.keep();
        println!("Wrote new folders for both servers in {}.", self.out.display());
        println!("They are for {at}.");
        println!("Next: `lanternwire coalition submit --wait {}`,", petition.display());
        println!(
            "then stop the old servers and run the new ones. Back up {} again.",
            self.keys.display()
        );
        Ok(())
    }
}

pub(super) fn whereabouts(
    Seat { authority_address, witness_address: witness, .. }: &Seat,
) -> String {
    let [authority, peers] = [authority_address, &witness.peers].map(|at| quoted(&at.to_string()));
    format!("{authority} and {peers}, with the public port {}", witness.public_port)
}

/// `rekey` runs offline, and keeps the addresses of the last one, whether or not that took effect.
pub(super) fn check_move(ledger: &Ledger, new: &Signed<Seat>, is_meant: bool) -> Result<()> {
    let listed = ledger.roster().seats.iter().find(|seat| seat.signer == new.signer);
    let Some(Signed { body: old, .. }) = listed.filter(|old| *old != new) else { return Ok(()) };
    ensure!(
        old.serial < new.body.serial,
        "a later change has replaced it: the seat has keys number {}. If its `keys` folder is an old \
         copy, put the genesis.bin of `coalition export` there first. Then run `rekey` again",
        old.serial
    );
    let [from, to] = [old, &new.body].map(whereabouts);
    if from != to {
        ensure!(
            is_meant || new.body.serial == old.serial + 1,
            "it would move the seat from {from} to {to}, and follows a `rekey` that never took effect. \
             Give --move if you mean that, or run `rekey` again with the present addresses"
        );
        println!("It MOVES the seat from {from} to {to}.");
    }
    Ok(())
}

pub fn write_share(folder: &Path, share: &BeaconShare) -> Result<()> {
    let (path, bytes) = (folder.join(Home::BEACON), codec::encode(share));
    if !files::read(&path).is_ok_and(|held| held == bytes) {
        files::write_secret(&path, &bytes)?;
    }
    Ok(())
}
