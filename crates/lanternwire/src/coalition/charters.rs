//! Proposing the next charter, putting it in words, and signing it with a seat's root key.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use lanternwire_founding::{Motion, Petition, Proposal, Wants};
use lanternwire_node::files;
use lanternwire_protocol::{
    Charter, Network, NodeId, Params, Roster, Round, Seat, Signed, Version, codec, fold,
};

use super::keys::Keys;
use super::petitions::Consent;
use super::witnesses::Witnesses;
use super::{Genesis, now_ms, petitions, quoted, rng};

const NOISE: &str = "the relays' noise, which hides sources from a mailbox that is broken into";

#[derive(clap::Args)]
pub struct Amend {
    #[command(flatten)]
    genesis: Genesis,
    /// The petition to create
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Change a parameter, such as slot_rounds=8. Give it once for each
    #[arg(long, value_name = "NAME=VALUE")]
    set: Vec<String>,
    /// Add the seat of this file from `new-seat`. Give it once for each
    #[arg(long, value_name = "FILE")]
    add_seat: Vec<PathBuf>,
    /// Remove a seat, by its name or its root key. Give it once for each
    #[arg(long, value_name = "NAME")]
    remove_seat: Vec<String>,
    /// Deal a new key for drawing the cascades, as any change of seats does
    #[arg(long)]
    renew_seed_key: bool,
    /// How many seats won't sign. The seed's new key then takes fewer shares
    #[arg(long, value_name = "N", default_value_t = 0)]
    absent: usize,
    /// Switch on this version of the protocol, once the servers have been upgraded
    #[arg(long, value_name = "N")]
    protocol: Option<u8>,
    /// How long the charter lasts. Alone, this renews it
    #[arg(long, default_value_t = Charter::LIFE_DAYS, value_parser = clap::value_parser!(u64).range(30..=1825))]
    days: u64,
}

impl Amend {
    pub fn run(self) -> Result<()> {
        let network = self.genesis.read()?;
        ensure!(!self.out.exists(), "{} already exists; choose a new file", self.out.display());
        let ledger = petitions::newest(&network)?;
        let roster = ledger.roster();
        let version = self.protocol.map_or(roster.version(), |it| Version(it).max(Version::OLDEST));
        ensure!(
            version <= Version::NEWEST,
            "this program speaks the protocol up to version {}",
            Version::NEWEST
        );
        let joining = self.add_seat.iter().map(|path| newcomer(roster, path));
        let leaving = self.remove_seat.iter().map(|name| root_of(roster, name));
        let now = Round(now_ms().saturating_sub(network.start_ms()) / network.round_ms());
        let proposal = Proposal {
            params: self.set.iter().try_fold(roster.next_settings(), |all, one| set(all, one))?,
            version,
            expires: now.max(roster.starts) + network.rounds_in_days(self.days),
            joining: joining.collect::<Result<_>>()?,
            leaving: leaving.collect::<Result<_>>()?,
            renews_beacon: self.renew_seed_key,
            absent: self.absent,
        };
        let motion = Motion::new(roster, proposal)?;
        for (at, path) in self.add_seat.iter().enumerate() {
            let checked = ledger.check_joining(&motion.joining()[..=at], motion.charter());
            checked.with_context(|| path.display().to_string())?;
        }
        let told = describe(&network, &motion)?;
        files::write(&self.out, &codec::encode(&Petition::Charter(Box::new(motion))))?;
        println!("{}: {told}", self.out.display());
        Ok(())
    }
}

fn fields(params: Params) -> toml::Table {
    let mut fields = toml::Table::try_from(params).expect("parameters are plain values");
    fields.remove("rules");
    fields
}

fn set(params: Params, setting: &str) -> Result<Params> {
    let wrong = || format!("--set {}", quoted(setting));
    let (name, value) =
        setting.split_once('=').context("write it like slot_rounds=8").with_context(wrong)?;
    let mut fields = fields(params);
    let names = Vec::from_iter(fields.keys().cloned()).join(", ");
    let field = fields.get_mut(&name.trim().replace('-', "_"));
    *field.with_context(|| format!("{}: the parameters are {names}", wrong()))? =
        value.trim().parse().ok().context("its value is not a number").with_context(wrong)?;
    fields.try_into().with_context(wrong)
}

fn newcomer(roster: &Roster, path: &Path) -> Result<Signed<Seat>> {
    match petitions::read(path)? {
        Petition::Seat(seat) if !roster.charter().has_root(seat.signer) => Ok(seat),
        Petition::Seat(_) => bail!("the root key of {} holds a seat already", path.display()),
        _ => bail!("{} is not the seat.petition that `new-seat` writes", path.display()),
    }
}

fn root_of(roster: &Roster, name: &str) -> Result<NodeId> {
    let is_named = |seat: &&Signed<Seat>| {
        fold(&seat.body.name) == fold(name) || seat.signer.to_string() == name.trim()
    };
    let listed = |seat: &Signed<Seat>| format!("\n  {}  {}", seat.signer, quoted(&seat.body.name));
    match Vec::from_iter(roster.seats.iter().filter(is_named))[..] {
        [seat] => Ok(seat.signer),
        _ => bail!(
            "{} doesn't name one seat. They are:{}",
            quoted(name),
            String::from_iter(roster.seats.iter().map(listed))
        ),
    }
}

/// Each thing that a charter changes after a directory, in a sentence. `seats` include its new ones.
pub fn differences(
    network: &Network,
    last: &Roster,
    new: &Charter,
    seats: &[Signed<Seat>],
) -> Vec<String> {
    let (old, mut lines) = (last.charter(), Vec::new());
    let joining = seats.iter().filter(|seat| !old.has_root(seat.signer));
    for Signed { signer: root, body: seat, .. } in last.seats.iter().chain(joining) {
        let name = quoted(&seat.name);
        if !new.has_root(*root) {
            lines.push(format!("It REMOVES the seat {name}, with the root key {root}."));
        } else if !old.has_root(*root) {
            let [authority, witness] = [&seat.authority_address, &seat.witness_address.peers]
                .map(|address| quoted(&address.to_string()));
            lines.push(format!(
                "It ADDS the seat {name}, at {authority} and {witness}, with the root key {root}."
            ));
        }
    }
    if old.seats.len() != new.seats.len() {
        let [(was, of), (is, seats)] = [old, new].map(|one| (one.thresholds(), one.seats.len()));
        lines.push(format!(
            "A quorum goes from {} of {of} to {} of {seats}, and the liars tolerated from {} to {}.",
            was.quorum, is.quorum, was.liars, is.liars
        ));
    }
    if old.beacon != new.beacon {
        lines.push("It renews the key that draws the cascades.".to_owned());
    }
    let before = fields(last.next_settings());
    for (name, value) in fields(new.params).iter().filter(|(name, new)| before[*name] != **new) {
        lines.push(format!("It changes {name} from {} to {value}.", before[name]));
    }
    match (last.next_settings().has_noise(), new.params.has_noise()) {
        (true, false) => lines.push(format!("It TURNS OFF {NOISE}.")),
        (false, false) => lines.push(format!("It LEAVES OFF {NOISE}.")),
        (_, true) => {}
    }
    if last.params.witness_loops > 0 && new.params.witness_loops == 0 {
        lines.push(
            "It TURNS OFF the witnesses' test packets, which catch relays that drop tips.".into(),
        );
    }
    if new.version > last.version() {
        lines.push(format!(
            "It SWITCHES ON version {} of the protocol, for good. Servers and apps that don't speak \
             it stop until they are upgraded.",
            new.version
        ));
    }
    lines.push(format!("It lasts until {}.", date(network, new.expires)));
    lines
}

/// What to tell whoever looks at a network whose relays add no noise.
pub fn lack_of_noise(newest: &Roster) -> Option<String> {
    (!newest.next_settings().has_noise()).then(|| {
        format!(
            "this network does without {NOISE}; its seats can turn that on with `lanternwire \
             coalition amend --set relay_loops={}`",
            Params::WITH_NOISE
        )
    })
}

pub(super) fn date(network: &Network, round: Round) -> String {
    let ms = network.start_ms().saturating_add(round.0.saturating_mul(network.round_ms()));
    let time = i64::try_from(ms).ok().and_then(|ms| jiff::Timestamp::from_millisecond(ms).ok());
    time.unwrap_or(jiff::Timestamp::MAX).strftime("%F").to_string()
}

/// What it asks for, and what to do with it next.
pub(super) fn describe(network: &Network, motion: &Motion) -> Result<String> {
    let base = motion.check(network)?;
    let mut lines = vec![format!(
        "a petition for charter {} of {}, with the id {}.",
        motion.charter().serial,
        quoted(network.name()),
        motion.id()
    )];
    lines.extend(differences(network, &base, motion.charter(), motion.joining()));
    if let Some(threshold) = motion.threshold() {
        lines.push(format!("The new key takes the shares of {threshold} seats."));
    }
    let endorse =
        "`lanternwire coalition endorse --keys`, in turn or on copies that you then `merge`";
    lines.push(match motion.wants(base.charter()) {
        Wants::Deals(more) => format!(
            "Next: {more} more of its seats must deal, with {endorse}. Signing begins after that."
        ),
        Wants::Signatures { present, new } if present == new => {
            format!("Next: {new} more of the seats must sign, with {endorse}.")
        }
        Wants::Signatures { present, new } => format!(
            "Next: {new} more of its seats must sign, and {present} of the present ones, with \
             {endorse}. A seat that stays counts for both."
        ),
        Wants::Nothing => "It has enough signatures. Next: `lanternwire coalition submit`.".into(),
    });
    Ok(lines.join("\n"))
}

pub(super) fn endorse(keys: &Keys, path: &Path, old_keys: bool) -> Result<()> {
    let (network, root) = (keys.genesis()?, keys.root()?);
    let Petition::Charter(mut motion) = petitions::read(path)? else {
        bail!("{} is no charter; sign it on the authority's server, with --home", path.display())
    };
    let own = motion.seats().find(|seat| seat.signer == root.id()).cloned();
    let online = own.as_ref().map(|own| keys.authority_of(&own.body)).transpose()?.flatten();
    let has_signed = motion.endorse(&network, (&root, online.as_slice()), &mut rng());
    let has_signed = has_signed.with_context(|| path.display().to_string())?;
    let told = describe(&network, &motion)?;
    if let Some(own) = own {
        ensure!(
            old_keys || keys.latest_seat(&network.known())?.serial <= own.body.serial,
            "it lists your keys number {}, which you have replaced since, so it would renew them. \
             Have it proposed again once your `rekey` has taken effect. If they are safe, give \
             --old-keys",
            own.body.serial
        );
    }
    files::write(path, &codec::encode(&Petition::Charter(motion)))?;
    println!("{}: {told}", path.display());
    match has_signed {
        true => println!("You have signed it."),
        false => println!("You have dealt. Endorse it again, to sign, once enough have dealt."),
    }
    Ok(())
}

/// Gathers what seats have added to their own copies of one charter.
pub(super) fn merge(network: &Network, copies: &[PathBuf], out: &Path) -> Result<()> {
    let mut merged = None::<Motion>;
    // What the file holds already is kept, and so no other file is written over.
    let held = out.exists().then_some(out);
    for path in held.into_iter().chain(copies.iter().map(PathBuf::as_path)) {
        let Petition::Charter(copy) = petitions::read(path)? else {
            bail!("{} is no charter, and only those are merged", path.display())
        };
        let merged = merged.get_or_insert_with(|| Motion::clone(&copy));
        merged.merge(network, *copy).with_context(|| path.display().to_string())?;
    }
    let merged = merged.context("name the copies")?;
    let told = describe(network, &merged)?;
    files::write(out, &codec::encode(&Petition::Charter(Box::new(merged))))?;
    println!("{}: {told}", out.display());
    Ok(())
}

/// Refuses a motion that lacks signatures, lists replaced keys, or would stop a server which is running now.
pub(super) fn check_ready(network: &Network, motion: &Motion, consent: &Consent) -> Result<()> {
    let Consent { leave_behind, old_keys, .. } = *consent;
    let base = motion.check(network)?;
    if motion.wants(base.charter()) != Wants::Nothing {
        bail!("it is not ready: {}", describe(network, motion)?);
    }
    let version = motion.charter().version;
    let witnesses = Witnesses::find(network)?;
    let is_next = witnesses.newest.charter() == base.charter();
    let is_replaced = |seat: &&Signed<Seat>| {
        motion.charter().has_root(seat.signer) && !witnesses.newest.seats.contains(seat)
    };
    if let Some(Signed { body: old, .. }) = base.seats.iter().find(is_replaced) {
        ensure!(
            old_keys || !is_next,
            "it lists keys number {} of {}, which have been replaced since. It would renew them, and \
             they could open any share that it deals. Propose it again or, if they are safe, give --old-keys",
            old.serial,
            quoted(&old.name)
        );
    }
    if witnesses.newest.version() >= version {
        return Ok(());
    }
    let (ledger, versions) = (witnesses.ledger(network)?, witnesses.versions(network));
    let behind = behind(ledger.latest(), &versions, version);
    let has_cascade = |least| ledger.fill_a_cascade(|relay| versions.get(&relay) >= Some(&least));
    ensure!(
        !leave_behind || has_cascade(version) || !has_cascade(Version::FIRST),
        "the relays that speak version {version} have under five operators, so no tip would get \
         through. Have more of these upgraded:\n  {}",
        behind.join("\n  ")
    );
    ensure!(
        behind.is_empty() || leave_behind,
        "these servers don't speak version {version} yet. Have them upgraded, or stop them with \
         --leave-behind:\n  {}",
        behind.join("\n  ")
    );
    Ok(())
}

/// The servers that have said that they don't speak `version`.
pub(super) fn behind(
    document: &lanternwire_directory::Document,
    versions: &BTreeMap<NodeId, Version>,
    version: Version,
) -> Vec<String> {
    let seats = document.directory().seats.iter().map(|seat| &seat.body).flat_map(|seat| {
        [(seat.authority, "the authority", &seat.name), (seat.witness, "the witness", &seat.name)]
    });
    let replicas = document.directory().newsrooms.iter().flat_map(|newsroom| {
        newsroom.replicas.iter().map(|replica| (replica.id, "a mailbox", &newsroom.name))
    });
    let relays = document.record.serving().map(|relay| (relay.id, "a relay", &relay.operator));
    let all = seats.chain(replicas).chain(relays);
    all.filter(|(id, ..)| versions.get(id).is_some_and(|own| *own < version))
        .map(|(id, role, owner)| format!("{}  {role} of {}", id.short(), quoted(owner)))
        .collect()
}

/// Writes the genesis together with the newest directory.
pub fn export(network: &Network, out: &Path) -> Result<()> {
    let held = files::read_genesis(out).ok().filter(|held| held.id() == network.id());
    ensure!(
        held.is_some() || !out.metadata().is_ok_and(|file| file.len() > 0),
        "{} already exists, and is not this network's genesis; choose a new file",
        out.display()
    );
    let newest = Witnesses::find(network)?.newest;
    if let Some(better) = held.as_ref().and_then(|held| held.checkpoint_after(&newest)) {
        bail!(
            "{} already holds epoch {}, and the witnesses that were found are behind that; give it \
             as --genesis too",
            out.display(),
            better.epoch
        );
    }
    let (epoch, serial) = (newest.epoch, newest.charter().serial);
    files::write_genesis(out, &network.clone().with_checkpoint(newest))?;
    println!("Wrote {}: the genesis, with charter {serial} and epoch {epoch}.", out.display());
    println!("Publish it, and ship it in apps, in place of the genesis.bin that you had.");
    Ok(())
}
