//! The ceremony's steps, on a folder that the founders share. Each step can be run again.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use lanternwire_crypto::Signature;
use lanternwire_founding::{BeaconShare, Card, Ceremony, FoundingCharter};
use lanternwire_node::{Home, files};
use lanternwire_protocol::{
    Address, Digest, Endpoint, Genesis, Identity, Network, Signed, SignedGenesis, Version, codec,
};
use rand::Rng as _;

use super::keys::Keys;
use super::meeting::{self, Meeting};
use super::size::Size;
use super::{Founder, make_folder, now_ms, quoted, read_value, rng};

pub const CHARTER: &str = "charter.toml";

const FIRST_AUTHORITY: &str = "authority-0";

const YEAR_MS: u64 = 365 * 86_400_000;

#[derive(clap::Args)]
pub struct Begin {
    /// The folder to make, which each founder then gets
    ceremony: PathBuf,
    /// The coalition's name
    #[arg(long, value_parser = super::name)]
    name: String,
    /// Where the founders' servers will reach `coalition meet`. Without it, every step is by hand
    #[arg(long, value_name = "HOST:PORT")]
    meet: Option<Address>,
    #[command(flatten)]
    size: Size,
}

impl Begin {
    pub fn run(self) -> Result<()> {
        let path = self.ceremony.join(CHARTER);
        ensure!(!path.exists(), "{} already exists; choose a new folder", path.display());
        make_folder(&self.ceremony, 0o755)?;
        if let Some(address) = self.meet.clone() {
            let password = Digest(rng().random()).to_string();
            let meeting = Meeting { address, seats: self.size.seats as usize, password };
            files::write(
                &self.ceremony.join(Meeting::FILE),
                toml::to_string(&meeting)?.as_bytes(),
            )?;
        }
        let charter = FoundingCharter {
            protocol: Version::NEWEST,
            name: self.name,
            start_ms: now_ms(),
            params: self.size.choose(),
        };
        files::write(&path, toml::to_string(&charter)?.as_bytes())?;
        println!("\nWrote {}.", path.display());
        println!("Next: each founder runs `lanternwire coalition join` on this folder.");
        if self.meet.is_some() {
            println!(
                "Send it to them privately, and meanwhile run `lanternwire coalition meet` on it."
            );
        }
        Ok(())
    }
}

pub fn read_charter(ceremony: &Path) -> Result<FoundingCharter> {
    let path = ceremony.join(CHARTER);
    let mut charter: FoundingCharter =
        files::read_toml(&path).context("the ceremony needs its charter")?;
    // The first releases wrote no line, and their founders signed for the one that was then fixed.
    let written: toml::Table = files::read_toml(&path)?;
    let has_line = written.get("params").is_some_and(|params| params.get("least_line").is_some());
    if !has_line && !charter.params.rules.has_third_layout() {
        charter.params.least_line = lanternwire_protocol::Params::default().least_line;
    }
    // `finish` may be run again years later, on a backup of the keys.
    let is_signed = ceremony
        .read_dir()?
        .flatten()
        .any(|file| file.path().extension().is_some_and(|it| it == "signature" || it == "papers"));
    checked(charter, is_signed).with_context(|| format!("{} is wrong", path.display()))
}

/// The name and the start can never change, so a charter is held to all that `begin` would write.
fn checked(charter: FoundingCharter, is_signed: bool) -> Result<FoundingCharter> {
    let name = super::name(&charter.name).map_err(|advice| anyhow!("for its name, {advice}"))?;
    let (start_ms, now) = (charter.start_ms, now_ms());
    ensure!(
        is_signed || start_ms.abs_diff(now) <= YEAR_MS,
        "start_ms is {start_ms}, which is over a year from now; it counts milliseconds since 1970, \
         and by this machine's clock now is {now}"
    );
    let (protocol, newest) = (charter.protocol, Version::NEWEST);
    ensure!(
        (Version::FIRST..=newest).contains(&protocol),
        "protocol is {protocol}; set it between 1 and {newest}"
    );
    charter.params.check()?;
    Ok(FoundingCharter { name, ..charter })
}

impl Founder {
    pub fn join(
        &self,
        name: String,
        authority: Address,
        witness: Endpoint,
        out: Option<&Path>,
    ) -> Result<()> {
        read_charter(&self.ceremony)?;
        match (Meeting::read(&self.ceremony)?, out) {
            (Some(_), None) => bail!("name a folder for your two servers with --out"),
            (None, Some(_)) => bail!(
                "--out needs {}, from `begin --meet`",
                self.ceremony.join(Meeting::FILE).display()
            ),
            _ => {}
        }
        let keys = Keys(&self.keys);
        ensure!(
            !self.keys.join(Home::GENESIS).exists(),
            "{} belongs to a coalition that is already founded; choose a new folder",
            self.keys.display()
        );
        for secret in out.into_iter().chain([&*self.keys]) {
            let inside =
                std::path::absolute(secret)?.starts_with(std::path::absolute(&self.ceremony)?);
            ensure!(!inside, "the ceremony folder is passed round, so keep the keys outside it");
        }
        let root = keys.first_root()?;
        let seat = keys.seat(0, name, authority, witness)?;
        println!("Your root key is {}.", root.id());
        let Some(out) = out else {
            self.publish(&root, "card", &Card::sign(seat, &root))?;
            println!("Next, once all have joined: `lanternwire coalition deal`.");
            return Ok(());
        };
        keys.write_homes(out, None, &seat)?;
        let card = Card::sign_as(Signed::new(seat, &root), &keys.key(FIRST_AUTHORITY)?);
        for server in ["authority", "witness"] {
            meeting::prepare(&out.join(server), &self.ceremony, &card)?;
        }
        tell_how_to_start(out);
        Ok(())
    }

    pub fn deal(&self) -> Result<()> {
        let (root, ceremony) = (Keys(&self.keys).root()?, self.ceremony()?);
        let deal = ceremony.deal(&root)?;
        println!("The founders of {}, by their root keys:", quoted(&ceremony.charter().name));
        for seat in ceremony.seats() {
            println!("  {}  {}", seat.signer, quoted(&seat.body.name));
            let (authority, witness) = (&seat.body.authority_address, &seat.body.witness_address);
            println!(
                "      authority {authority}, witness {} and {}",
                witness.peers, witness.public_port
            );
        }
        self.publish(&root, "deal", &deal)?;
        println!("Next, once all have dealt: `lanternwire coalition sign`.");
        Ok(())
    }

    pub fn sign(&self) -> Result<()> {
        let (root, genesis, _) = self.conclude()?;
        self.publish(&root, "signature", &root.sign(&genesis.digest()))?;
        println!("The network's id is {}.", genesis.digest());
        println!("Read it to every other founder, over a channel that you trust. All must match.");
        println!("Next, once all have signed: `lanternwire coalition finish`.");
        Ok(())
    }

    pub fn finish(&self, out: Option<&Path>) -> Result<()> {
        let keys = Keys(&self.keys);
        keys.root()?;
        let (network, share) = match Meeting::read(&self.ceremony)? {
            Some(_) => meeting::outcome(&self.ceremony, &keys.key(FIRST_AUTHORITY)?)?,
            None if out.is_none() => bail!("name a folder for your two servers with --out"),
            None => self.gather_signatures()?,
        };
        keys.keep(&network, &share)?;
        println!("{} is founded, with the id {}.", quoted(network.name()), network.id());
        if let Some(out) = out {
            let seat = &network.genesis().seats[usize::from(share.seat)].body;
            keys.write_homes(out, Some(&network), seat)?;
            files::write_genesis(&out.join(Home::GENESIS), &network)?;
            tell_how_to_start(out);
            println!("Publish genesis.bin.");
        }
        Ok(())
    }

    fn gather_signatures(&self) -> Result<(Network, BeaconShare)> {
        let (_, genesis, share) = self.conclude()?;
        let (id, all) = (genesis.digest(), read_all::<Signature>(&self.ceremony, "signature")?);
        let signatures = genesis.seats.iter().map(|seat| {
            let found = all.iter().copied().find(|one| seat.signer.signed(&id, one));
            let name = quoted(&seat.body.name);
            found.with_context(|| format!("{name} has not signed this genesis; wait for its file"))
        });
        let signatures = signatures.collect::<Result<_>>()?;
        Ok((SignedGenesis { genesis, signatures }.verify()?, share))
    }

    fn conclude(&self) -> Result<(Identity, Genesis, BeaconShare)> {
        let root = Keys(&self.keys).root()?;
        let (genesis, share) =
            self.ceremony()?.conclude(&read_all(&self.ceremony, "deal")?, &root)?;
        Ok((root, genesis, share))
    }

    fn ceremony(&self) -> Result<Ceremony> {
        Ok(Ceremony::new(read_charter(&self.ceremony)?, read_all(&self.ceremony, "card")?)?)
    }

    fn publish(
        &self,
        root: &Identity,
        kind: &str,
        value: &impl borsh::BorshSerialize,
    ) -> Result<()> {
        let path = self.ceremony.join(format!("{}.{kind}", root.id().short()));
        files::write(&path, &codec::encode(value))?;
        println!("Wrote {}; give it to the other founders.", path.display());
        Ok(())
    }
}

/// Skips hidden files, such as those that macOS leaves on a memory stick.
pub fn read_all<T: borsh::BorshDeserialize>(ceremony: &Path, kind: &str) -> Result<Vec<T>> {
    let entries = ceremony.read_dir();
    let entries = entries.with_context(|| format!("can't list {}", ceremony.display()))?;
    let shown =
        entries.flatten().filter(|one| !one.file_name().as_encoded_bytes().starts_with(b"."));
    let mut paths: Vec<PathBuf> = shown.map(|entry| entry.path()).collect();
    paths.retain(|path| path.extension().is_some_and(|extension| extension == kind));
    paths.sort();
    paths.iter().map(|path| read_value(path, &format!("a founder's {kind}"))).collect()
}

fn tell_how_to_start(out: &Path) {
    println!(
        "Move `authority` and `witness` from {} to their servers, and start each",
        out.display()
    );
    println!("with `lanternwire run --home FOLDER`.");
}

#[cfg(test)]
mod tests {
    use lanternwire_protocol::Params;

    use super::*;

    #[test]
    fn a_charter_that_has_been_signed_is_read_however_long_ago_it_started() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join(CHARTER), "name = 'Trial'\nstart_ms = 0").unwrap();
        assert!(read_charter(folder.path()).is_err());
        std::fs::write(folder.path().join("founder.signature"), "").unwrap();
        assert_eq!(read_charter(folder.path()).unwrap().protocol, Version::FIRST);
    }

    #[test]
    fn what_a_charter_leaves_out_is_what_a_new_one_would_have_stated() {
        for params in ["", "[params]\nlanes = 60"] {
            let text = format!("name = 'Trial'\nstart_ms = 0\n{params}");
            assert_eq!(
                toml::from_str::<FoundingCharter>(&text).unwrap().params,
                Params::proposed()
            );
        }
    }
}
