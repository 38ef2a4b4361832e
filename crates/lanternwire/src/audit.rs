//! `lanternwire audit`: rebuilds the chain of documents from the genesis. See `docs/reference/audit.md`.

use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use lanternwire_auditor::audit;
use lanternwire_directory::{Archive, Document, Ledger};
use lanternwire_evidence::{Conviction, Lie};
use lanternwire_machine::Disk;
use lanternwire_node::Home;
use lanternwire_protocol::{Address, Epoch, Network, Roster, Rules, Site};
use lanternwire_store::{self as store, FileDisk, MemoryDisk};
use serde_json::json;

use crate::coalition::{Genesis, Witnesses, in_parallel, lack_of_noise, shown};

#[derive(clap::Args)]
#[command(after_help = "\
With neither --witness nor --folder, it reads from a witness that has the newest document.

Exit codes: 0 every document holds, 1 one doesn't or can't be read, 2 wrong arguments.")]
pub struct Args {
    #[command(flatten)]
    genesis: Genesis,
    /// Read the archive from this witness's public port, or through this gateway's URL
    #[arg(long, value_name = "HOST:PORT|URL", conflicts_with = "folder", value_parser = site)]
    witness: Option<Site>,
    /// Read it offline, from a saved archive or the folder of a witness or an authority
    #[arg(long, value_name = "DIR")]
    folder: Option<PathBuf>,
    /// Keep a copy of each document that passes
    #[arg(long, value_name = "DIR", conflicts_with = "folder")]
    save: Option<PathBuf>,
    /// Also trust the keys that an exported genesis retires, for an archive saved before they were
    #[arg(long)]
    old_keys: bool,
    /// Print JSON, also when the audit fails
    #[arg(long)]
    json: bool,
}

/// A witness's key is not checked, so any will do.
fn site(text: &str) -> Result<Site> {
    Ok(match text.contains("://") {
        true => text.parse()?,
        false => Site::pinned(text.parse::<Address>()?, Default::default()),
    })
}

enum Source {
    Witnesses(Witnesses),
    Folder(PathBuf, Epoch),
}

/// What has passed so far.
struct Audited {
    ledger: Ledger,
    expulsions: Vec<(Epoch, Conviction)>,
    /// The documents, from the first on, that were made under the released rules.
    released: u64,
    /// The epoch that brought in each charter, and what that changed.
    charters: Vec<(Epoch, Vec<String>)>,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let network = self.genesis.read().inspect_err(|error| {
            if self.json {
                println!("{}", json!({ "holds": false, "error": format!("{error:#}") }));
            }
        })?;
        let network = if self.old_keys { network.without_checkpoint() } else { network };
        let mut audited = Audited {
            ledger: Ledger::founding(&network),
            expulsions: Vec::new(),
            released: 0,
            charters: Vec::new(),
        };
        let outcome = self.source(&network).and_then(|source| self.audit(&source, &mut audited));
        match (&outcome, self.json) {
            (_, true) => println!("{}", audited.json(outcome.as_ref().err())),
            (Ok(()), false) => audited.print(),
            (Err(_), false) => {}
        }
        outcome
    }

    fn source(&self, network: &Network) -> Result<Source> {
        Ok(match (&self.folder, &self.witness) {
            (Some(folder), _) => Source::folder(folder)?,
            (_, Some(at)) => Source::Witnesses(Witnesses::only(network, at.clone())?),
            (None, None) => Source::Witnesses(Witnesses::find(network)?),
        })
    }

    fn audit(&self, source: &Source, audited: &mut Audited) -> Result<()> {
        let network = audited.ledger.network().clone();
        let mut copy = self.save.as_ref().map(FileDisk::open).transpose()?;
        let at_once = std::thread::available_parallelism().map_or(1, usize::from).min(16);
        let (mut shown, exported) = (Instant::now(), network.known().epoch);
        while audited.ledger.epoch() < source.last() {
            let rest = audited.ledger.next_epoch().0..=source.last().0;
            let epochs: Vec<_> = rest.take(at_once).map(Epoch).collect();
            let documents = in_parallel(&epochs, |epoch| source.read(&network, *epoch));
            let documents = documents.into_iter().collect::<Result<_>>()?;
            let (passed, outcome) = check(&audited.ledger, documents);
            for (document, convictions) in passed {
                copy.iter_mut().try_for_each(|copy| keep(copy, &document))?;
                audited
                    .expulsions
                    .extend(convictions.into_iter().map(|one| (document.epoch(), one)));
                audited.released += u64::from(document.directory().params.rules == Rules::FIRST);
                let last = audited.ledger.roster().clone();
                audited.ledger.append(document)?;
                audited.note_charter(&last);
                source.agrees_with(audited.ledger.roster())?;
                if audited.ledger.epoch() == exported {
                    network.check_against_checkpoint(audited.ledger.roster())?;
                }
            }
            outcome?;
            let pause = Duration::from_secs(if std::io::stderr().is_terminal() { 1 } else { 10 });
            if shown.elapsed() >= pause {
                eprintln!("Rebuilt {} of {} documents", audited.ledger.epoch(), source.last());
                shown = Instant::now();
            }
        }
        network.check_against_checkpoint(audited.ledger.roster()).context(
            "the archive ends too soon. If it was saved before its keys were replaced, give --old-keys",
        )?;
        // A later directory than the newest is one that brings back replaced keys or older rules.
        let later = source.shown().iter().find(|(_, shown)| shown.epoch > source.last());
        later.map_or(Ok(()), |(at, shown)| Err(forked(at, shown)))
    }
}

fn forked(at: &Site, held: &Roster) -> anyhow::Error {
    let at = shown(at);
    anyhow!(
        "the authorities' chain is forked: the witness at {at} holds a certified directory for epoch \
         {} that is not in the chain that was read. Keep each side with --witness and --save",
        held.epoch
    )
}

/// Another document for the same epoch may be the only proof of a fork, so neither is lost.
fn keep(copy: &mut dyn Disk, document: &Document) -> Result<()> {
    let (epoch, digest) = (document.epoch(), document.directory().digest());
    let held = Archive::load(copy, epoch).ok().flatten();
    if held.is_none_or(|held| held.directory().digest() == digest) {
        return Ok(Archive::save(copy, document)?);
    }
    let (name, mut apart) = (format!("{}.other", Archive::file_name(epoch)), MemoryDisk::new());
    Archive::save(&mut apart, document)?;
    let bytes = apart.read(&Archive::file_name(epoch), 0, apart.bytes_used() as usize)?;
    copy.remove(&name)
        .and_then(|()| copy.write(&name, 0, &bytes))
        .and_then(|()| copy.sync(&name))?;
    bail!(
        "the folder of --save holds another document for epoch {epoch}, so the one that was served \
         is kept beside it as {name}. If that folder passes an audit too, the authorities have \
         certified two"
    )
}

/// What one place had for an epoch. Each document may come from another witness.
struct Read {
    place: String,
    document: Result<Document>,
}

type Passed = (Arc<Document>, Vec<Conviction>);

/// Follows the certificates in order, then rebuilds the documents side by side. A failed rebuild
/// is reported ahead of a failed certificate, because it says what was changed. It gives those
/// before the first failure.
fn check(ledger: &Ledger, documents: Vec<Read>) -> (Vec<Passed>, Result<()>) {
    let fails = |epoch: Epoch, place: &str| format!("the document of epoch {epoch} {place} FAILS");
    let (mut head, mut steps, mut broken) = (ledger.clone(), Vec::new(), Ok(()));
    for Read { place, document } in documents {
        let epoch = head.next_epoch();
        broken = document.map(Arc::new).and_then(|document| {
            steps.push((head.clone(), document.clone(), place.clone()));
            Ok(head.append(document)?)
        });
        if broken.is_err() {
            broken = broken.with_context(|| fails(epoch, &place));
            break;
        }
    }
    let rebuilt = in_parallel(&steps, |(before, document, place)| {
        let convictions =
            audit(before, document).with_context(|| fails(before.next_epoch(), place))?;
        Ok((document.clone(), convictions))
    });
    let mut passed = Vec::new();
    let rebuilt =
        rebuilt.into_iter().try_for_each(|one: Result<_>| one.map(|one| passed.push(one)));
    passed.retain(|(document, _)| document.epoch() <= head.epoch());
    (passed, rebuilt.and(broken))
}

impl Source {
    fn folder(path: &Path) -> Result<Self> {
        let data = path.join(Home::DATA);
        let path = if data.is_dir() { data } else { path.to_owned() };
        let entries = path.read_dir().with_context(|| format!("can't list {}", path.display()))?;
        let epochs =
            entries.flatten().filter_map(|one| Archive::epoch_of(one.file_name().to_str()?));
        match epochs.max() {
            Some(last) => Ok(Self::Folder(path, last)),
            None => bail!("{} holds no documents; make an archive with --save", path.display()),
        }
    }

    fn last(&self) -> Epoch {
        match self {
            Self::Witnesses(witnesses) => witnesses.newest.epoch,
            Self::Folder(_, last) => *last,
        }
    }

    fn shown(&self) -> &[(Site, Roster)] {
        match self {
            Self::Witnesses(witnesses) => &witnesses.shown,
            Self::Folder(..) => &[],
        }
    }

    /// Fails if any witness has shown another directory for that epoch.
    fn agrees_with(&self, rebuilt: &Roster) -> Result<()> {
        let mut same_epoch = self.shown().iter().filter(|(_, shown)| shown.epoch == rebuilt.epoch);
        let other = same_epoch.find(|(_, shown)| shown.digest() != rebuilt.digest());
        other.map_or(Ok(()), |(at, shown)| Err(forked(at, shown)))
    }

    fn read(&self, network: &Network, epoch: Epoch) -> Result<Read> {
        Ok(match self {
            Self::Witnesses(witnesses) => {
                let (from, document) = witnesses.document_from(network, epoch, |_, it| Ok(it))?;
                Read { place: format!("at {}", shown(&from)), document }
            }
            Self::Folder(path, _) => {
                Read { place: format!("in {}", path.display()), document: Self::load(path, epoch) }
            }
        })
    }

    fn load(folder: &Path, epoch: Epoch) -> Result<Document> {
        let name = Archive::file_name(epoch);
        ensure!(folder.join(&name).exists(), "it is missing from the archive");
        match Archive::load(&mut crate::home::copy(folder, &name)?, epoch) {
            Err(store::Error::Damaged { what, .. }) => Err(anyhow!("its file is damaged: {what}")),
            loaded => loaded?.context("its file is empty"),
        }
    }
}

impl Audited {
    fn note_charter(&mut self, last: &Roster) {
        let (network, new) = (self.ledger.network(), self.ledger.roster());
        if new.charter() != last.charter() {
            let changes = crate::coalition::differences(network, last, new.charter(), &new.seats);
            self.charters.push((new.epoch, changes));
        }
    }

    fn print(&self) {
        for (serial, (epoch, changes)) in (1..).zip(&self.charters) {
            println!("Epoch {epoch} brings in charter {serial}.\n  {}", changes.join("\n  "));
        }
        for (epoch, conviction) in &self.expulsions {
            let (relay, hop, batch) =
                (conviction.relay().short(), conviction.hop(), conviction.batch());
            println!(
                "Epoch {epoch} expels {relay}, which {} as hop {hop} in {batch}.",
                deed(conviction)
            );
        }
        if self.released > 0 {
            println!("Up to epoch {}, the rules were those of version 0.1.0.", self.released);
        }
        let roster = self.ledger.roster();
        lack_of_noise(roster).inspect(|lack| println!("WARNING: {lack}."));
        println!(
            "PASSED. Documents rebuilt: {}. Expulsions proven: {}.",
            roster.epoch,
            self.expulsions.len()
        );
        println!("The newest, from round {}, has the digest {}.", roster.starts, roster.digest());
    }

    fn json(&self, error: Option<&anyhow::Error>) -> serde_json::Value {
        let expulsions = self.expulsions.iter().map(|(epoch, one)| {
            json!({ "epoch": epoch, "relay": one.relay(), "deed": deed(one), "batch": one.batch() })
        });
        let charters = self.charters.iter();
        let charters =
            charters.map(|(epoch, changes)| json!({ "epoch": epoch, "changes": changes }));
        json!({
            "holds": error.is_none(),
            "error": error.map(|error| format!("{error:#}")),
            "epoch": self.ledger.epoch(),
            "digest": self.ledger.roster().digest(),
            "rules": self.ledger.roster().params.rules,
            "noise": lack_of_noise(self.ledger.roster()).is_none(),
            "charters": Vec::from_iter(charters),
            "expulsions": expulsions.collect::<Vec<_>>(),
        })
    }
}

fn deed(conviction: &Conviction) -> &'static str {
    match conviction.lie() {
        Lie::Omission => "left out a packet that it had signed for",
        Lie::Garbling => "altered an answer",
        Lie::Fork => "signed two different statements",
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use lanternwire_founding::{Coalition, Spec};
    use lanternwire_machine::{Input, Io, Machine, Rng};
    use lanternwire_node::{Node, Options, Running};
    use lanternwire_protocol::wire::{Decline, Request, Response};
    use lanternwire_protocol::{Params, Seat, Signed, SignedGenesis, codec};
    use rand::SeedableRng;

    use super::*;

    const ARCHIVE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors/archives/2");

    /// The archive's keys came from this.
    const KEYS_SEED: u64 = 12;

    /// Has these documents, but of the last only the directory. With none, it is busy.
    struct Witness(Vec<Document>);

    impl Machine for Witness {
        fn handle(&mut self, input: Input, io: &mut Io) {
            let Input::Request { request, bytes, .. } = input else { return };
            let response = match codec::decode(&bytes).unwrap() {
                Request::Document(epoch) => {
                    (self.0.iter().rev().skip(1).find(|one| one.epoch() == epoch))
                        .map(|one| Response::Document(codec::encode(one)))
                }
                _ => self.0.last().map(|one| Response::Directory(one.certified.clone().into())),
            };
            let why = if self.0.is_empty() { Decline::Busy } else { Decline::Unknown };
            let missing = Response::Declined(why, Default::default());
            io.finish(request, codec::encode(&response.unwrap_or(missing)));
        }

        fn poll(&mut self, _: &mut Io) -> Duration {
            Duration::from_secs(1)
        }

        fn status(&self) -> serde_json::Value {
            serde_json::Value::Null
        }
    }

    fn network() -> Network {
        let genesis = std::fs::read(format!("{ARCHIVE}/genesis.bin")).unwrap();
        codec::decode::<SignedGenesis>(&genesis).unwrap().verify().unwrap()
    }

    fn document(epoch: u64) -> Document {
        let (name, mut disk) = (Archive::file_name(Epoch(epoch)), MemoryDisk::new());
        disk.write(&name, 0, &std::fs::read(format!("{ARCHIVE}/{name}")).unwrap()).unwrap();
        Archive::load(&mut disk, Epoch(epoch)).unwrap().unwrap()
    }

    fn witness(documents: Vec<Document>) -> (Site, Running<Witness>) {
        let options = Options { public: "127.0.0.1:0".parse().ok(), ..Options::new(&network()) };
        let open = |_: &mut Io| Ok::<_, Infallible>(Witness(documents));
        let running = Node::spawn(options, MemoryDisk::new(), open).unwrap();
        (site(&running.listening.public.unwrap().to_string()).unwrap(), running)
    }

    /// Why an audit fails that asks `first` first, and goes as far as `second` has a directory.
    fn failure(first: &Site, second: &Site) -> String {
        let mut witnesses = Witnesses::only(&network(), second.clone()).unwrap();
        witnesses.sites.insert(0, first.clone());
        audit_at(witnesses).unwrap_err()
    }

    fn audit_at(witnesses: Witnesses) -> Result<(), String> {
        audit_with(&network(), witnesses)
    }

    fn audit_with(genesis: &Network, witnesses: Witnesses) -> Result<(), String> {
        let args = <Args as clap::Args>::augment_args(clap::Command::new("audit"));
        let args = args.get_matches_from(["audit", "--genesis", "unread"]);
        let args: Args = clap::FromArgMatches::from_arg_matches(&args).unwrap();
        let mut audited = Audited {
            ledger: Ledger::founding(genesis),
            expulsions: Vec::new(),
            released: 0,
            charters: Vec::new(),
        };
        args.audit(&Source::Witnesses(witnesses), &mut audited).map_err(|why| format!("{why:#}"))
    }

    /// Another directory for that epoch, which every seat has signed.
    fn rival(epoch: u64) -> Document {
        rival_with_new_keys(epoch, 0)
    }

    fn rival_with_new_keys(epoch: u64, seats: usize) -> Document {
        let spec = Spec::named(Params::default(), 4, 22, 1);
        let rng = &mut Rng::seed_from_u64(KEYS_SEED);
        let (mut keys, mut rival) = (Coalition::generate(spec, rng).unwrap(), document(epoch));
        let listed = rival.certified.directory.seats.iter_mut();
        for (seat, keys) in listed.zip(&mut keys.authorities).take(seats) {
            keys.authority = lanternwire_protocol::Identity::generate(rng);
            let new = Seat { serial: 1, authority: keys.authority.id(), ..seat.body.clone() };
            *seat = Signed::new(new, &keys.root);
        }
        rival.certified.directory.starts.0 += 1;
        let digest = rival.directory().digest();
        let signatures = keys.authorities.iter().map(|seat| seat.authority.sign(&digest));
        rival.certified.signatures = (0..).zip(signatures).collect();
        rival
    }

    #[test]
    fn a_certified_directory_off_the_chain_fails_the_audit_though_another_witness_is_ahead() {
        let ahead = witness((1..=4).map(document).collect());
        let archive = witness((1..=5).map(document).collect());
        let beside = |held: Document| {
            let other = witness(vec![held]);
            let mut witnesses = Witnesses::only(&network(), ahead.0.clone()).unwrap();
            witnesses.sites.push(archive.0.clone());
            witnesses.shown.extend(Witnesses::only(&network(), other.0.clone()).unwrap().shown);
            (audit_at(witnesses), other.0)
        };
        assert_eq!(beside(document(2)).0, Ok(()));
        for epoch in [2, 4, 5] {
            let (outcome, at) = beside(rival(epoch));
            let said = outcome.unwrap_err();
            let at = at.address;
            assert!(said.contains(&format!("{at} holds a certified directory for epoch {epoch}")));
        }
    }

    #[test]
    fn a_chain_passes_an_exported_genesis_only_if_it_leads_there_or_has_its_keys() {
        let archive = witness((1..=5).map(document).collect());
        let ahead = witness((1..=3).map(document).collect());
        let with = |exported: Document| {
            let mut witnesses = Witnesses::only(&network(), ahead.0.clone()).unwrap();
            witnesses.sites.push(archive.0.clone());
            audit_with(&network().with_checkpoint(exported.verify(&network()).unwrap()), witnesses)
        };
        assert_eq!([2, 3, 4].map(|epoch| with(document(epoch))), [Ok(()), Ok(()), Ok(())]);
        assert!(with(rival(2)).unwrap_err().contains("holds another directory for epoch 2"));
        assert!(with(rival_with_new_keys(5, 4)).unwrap_err().contains("had been retired"));
    }

    #[test]
    fn a_false_document_is_laid_to_the_witness_that_gave_it_and_not_to_the_last_to_give_one() {
        let mut forged = document(1);
        forged.certified.directory.starts.0 += 1;
        let (liar, honest) =
            (witness(vec![forged, document(2)]), witness((2..=4).map(document).collect()));
        let said = failure(&liar.0, &honest.0);
        assert!(
            said.contains(&format!("epoch 1 at {} FAILS: it is not what", liar.0.address)),
            "{said}"
        );
    }

    #[test]
    fn a_missing_document_is_laid_to_a_witness_that_said_so() {
        let (busy, lacking) = (witness(Vec::new()), witness(vec![document(1)]));
        let said = failure(&busy.0, &lacking.0);
        assert!(
            said.contains(&format!("epoch 1 at {} FAILS: it is missing", lacking.0.address)),
            "{said}"
        );
    }
}
