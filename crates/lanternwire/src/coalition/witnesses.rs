//! Asking the witnesses, through their seats' gateways. None is trusted: whatever comes back is checked.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use lanternwire_directory::{BadChange, Document, Ledger, Obstacle, Past};
use lanternwire_machine::Mismatch;
use lanternwire_protocol::wire::{Decline, Request, Response};
use lanternwire_protocol::{
    Address, BadDirectory, Change, Epoch, Network, NodeId, Roster, Seat, Signed, Site, Version,
    codec,
};

use super::asking::{self, Canvass};
use super::replicas::Heard;

pub(super) const TIMEOUT: Duration = Duration::from_secs(10);

/// Rounds in which the witnesses hear what has changed at a server.
pub(super) const TELLING_ROUNDS: u64 = 4;

/// The witnesses that answer, and the newest directory that any of them holds.
pub struct Witnesses {
    /// Those that hold the newest come first.
    pub sites: Vec<Site>,
    pub newest: Roster,
    /// The certified directory that each gave.
    pub shown: Vec<(Site, Roster)>,
    /// The one that gave the last document. It is asked first, so that a slow one costs only one turn.
    favourite: AtomicUsize,
}

impl Witnesses {
    /// Asks those in the genesis, and then any that have moved since.
    pub fn find(network: &Network) -> Result<Self> {
        let mut newest = network.known();
        let (mut asked, mut answered, mut failures) = (BTreeSet::new(), Vec::new(), Vec::new());
        let mut canvass = Canvass::new(network, TIMEOUT);
        loop {
            let new: Vec<_> =
                newest.all_sites().into_iter().filter(|site| asked.insert(place(site))).collect();
            if new.is_empty() {
                break;
            }
            for (address, answer) in canvass.ask(&new, &Request::Directory(None), directory_in) {
                let Ok(roster) = answer.map_err(|why| failures.push(why)) else { continue };
                answered.push((address, roster.clone()));
                if roster.supersedes(&newest) || roster.discredits(&newest) {
                    newest = roster;
                }
            }
        }
        // Only a certified directory fails like that, and the witnesses that answer were left behind too.
        if let Some(at) = failures.iter().position(has_switched) {
            return Err(failures.swap_remove(at));
        }
        if answered.is_empty() {
            return Err(why_none_answers(failures));
        }
        answered.sort_by_key(|(address, roster)| {
            (newest.discredits(roster), Reverse(roster.epoch), address.clone())
        });
        let sites = answered.iter().map(|(address, _)| address.clone()).collect();
        Ok(Self { sites, newest, shown: answered, favourite: 0.into() })
    }

    pub fn only(network: &Network, address: Site) -> Result<Self> {
        let newest = asking::ask(network, &address, &Request::Directory(None), TIMEOUT)
            .and_then(|response| directory_in(network, response))
            .with_context(|| format!("the witness at {}", shown(&address)))?;
        let shown = vec![(address.clone(), newest.clone())];
        Ok(Self { sites: vec![address], newest, shown, favourite: 0.into() })
    }

    /// What `check` makes of an epoch's document, from the first witness whose document it accepts.
    pub fn document<T: Send + 'static>(
        &self,
        network: &Network,
        epoch: Epoch,
        check: impl Fn(&Network, Document) -> Result<T> + Clone + Send + 'static,
    ) -> Result<T> {
        self.document_from(network, epoch, check)?.1
    }

    /// The same, with the witness that gave it, or that the error speaks of.
    pub fn document_from<T: Send + 'static>(
        &self,
        network: &Network,
        epoch: Epoch,
        check: impl Fn(&Network, Document) -> Result<T> + Clone + Send + 'static,
    ) -> Result<(Site, Result<T>)> {
        let mut in_turn = self.sites.clone();
        in_turn.rotate_left(self.favourite.load(Ordering::Relaxed));
        let own = Arc::new(network.clone());
        let read = move |response| match response {
            Response::Document(bytes) => {
                check(&own, codec::decode(&bytes).context("it doesn't decode")?)
            }
            _ => bail!("it is missing from the archive"),
        };
        let (from, checked) =
            asking::first(network, &in_turn, &Request::Document(epoch), TIMEOUT, read)?;
        if checked.is_ok() {
            let at = self.sites.iter().position(|one| *one == from);
            self.favourite.store(at.expect("only these were asked"), Ordering::Relaxed);
        }
        Ok((from, checked))
    }

    /// What has just been heard from each of a newsroom's replicas, by the word of enough witnesses to
    /// include an honest one. If fewer answer, nothing shows that one is silent.
    pub fn heard_from(&self, network: &Network, root: NodeId) -> impl Fn(NodeId) -> Heard {
        let caught_up = self.newest.mailbox_of_newsroom(root).map(Request::CaughtUp);
        let caught_up = caught_up.map(|it| self.ask_all(network, &it)).unwrap_or_default();
        let running = self.ask_all(network, &Request::Versions);
        let enough = self.newest.thresholds().some_honest;
        move |replica| {
            let names = |answer: &&Response| match answer {
                Response::CaughtUp(all) => all.contains(&replica),
                Response::Versions(all) => all.iter().any(|(server, _)| *server == replica),
                _ => false,
            };
            if caught_up.iter().filter(names).count() >= enough {
                Heard::CaughtUp
            } else if running.iter().filter(names).count() >= enough || running.len() < enough {
                Heard::Running
            } else {
                Heard::Nothing
            }
        }
    }

    pub fn past_of(&self, ledger: &Ledger, root: NodeId) -> Result<Past> {
        ledger.past_of(root, |epoch| {
            let document = self.certified(ledger.network(), epoch);
            let why = || format!("no witness gave the document of epoch {epoch}; try again");
            Ok(document.with_context(why)?.certified.directory)
        })
    }

    /// An epoch's document, on the strength of its certificate.
    pub fn certified(&self, network: &Network, epoch: Epoch) -> Result<Document> {
        self.document(network, epoch, move |network, document| {
            ensure!(document.verify(network)?.epoch == epoch, "it is of another epoch");
            Ok(document)
        })
    }

    /// Whether any has a card from a desk of this root. None if too few answer to say that there is none.
    pub fn has_card(&self, network: &Network, root: NodeId) -> Option<bool> {
        let cards = |response| match response {
            Response::Keys(bundle) => Some(bundle.cards),
            _ => None,
        };
        let rings =
            Vec::from_iter(self.ask_all(network, &Request::Keys).into_iter().filter_map(cards));
        let mut cards = rings.iter().flatten();
        let has = cards.any(|it| {
            it.body.network == network.id() && it.desk().is_certified_by(root) && it.check().is_ok()
        });
        (has || rings.len() >= self.newest.thresholds().some_honest).then_some(has)
    }

    /// What each running server speaks, by the middle one of the witnesses' words.
    pub fn versions(&self, network: &Network) -> BTreeMap<NodeId, Version> {
        let mut told = BTreeMap::<_, Vec<_>>::new();
        for answer in self.ask_all(network, &Request::Versions) {
            let Response::Versions(servers) = answer else { continue };
            for (server, version) in BTreeMap::from_iter(servers) {
                told.entry(server).or_default().push(version);
            }
        }
        told.values_mut().for_each(|words| words.sort());
        told.into_iter().map(|(server, words)| (server, words[words.len() / 2])).collect()
    }

    /// The first of a seat's sites that has answered. Its witness's own comes last, so that a wrong list
    /// can be put right.
    pub fn site_of(&self, seat: &Signed<Seat>) -> Option<Site> {
        let has_answered = |site: &Site| self.sites.iter().any(|one| place(one) == place(site));
        self.newest.sites_of(seat).into_iter().chain([seat.body.witness_site()]).find(has_answered)
    }

    /// One site for each seat that answers, so that none has two voices.
    pub fn voices(&self) -> Vec<Site> {
        let sites = self.newest.seats.iter().filter_map(|seat| self.site_of(seat));
        BTreeMap::from_iter(sites.map(|site| (place(&site), site))).into_values().collect()
    }

    /// `versions` are the sites' answers to that request. A witness names itself in its own.
    pub(super) fn state(
        &self,
        seat: &Signed<Seat>,
        versions: &[(Site, Result<Response>)],
    ) -> String {
        let own = self.site_of(seat).map(|site| place(&site));
        let is_there = |site: &Site| Some(place(site)) == own;
        let Some((_, held)) = self.shown.iter().find(|(at, _)| is_there(at)) else {
            return "DOESN'T ANSWER".to_owned();
        };
        let seats = self.newest.seats.iter();
        let sharing = seats.filter(|one| self.newest.sites_of(one).iter().any(is_there));
        let witness = seat.body.witness;
        match versions.iter().find(|(at, _)| is_there(at)).map(|(_, answer)| answer) {
            _ if sharing.count() > 1 => "SHARES THAT ADDRESS with another seat's".to_owned(),
            _ if !held.is_witness(witness) || held.epoch + 1 < self.newest.epoch => {
                format!("IS BEHIND, in epoch {}", held.epoch)
            }
            Some(Ok(Response::Versions(all))) if all.iter().any(|(id, _)| *id == witness) => {
                "answers".to_owned()
            }
            Some(Ok(Response::Versions(_))) => {
                "RUNS ANOTHER KEY; start it from the folder of the seat's last `rekey`".to_owned()
            }
            _ => "DOESN'T ANSWER, though its gateway does".to_owned(),
        }
    }

    /// What a change waits for. Servers that have only just started get a few rounds to be heard.
    fn obstacle(&self, ledger: &Ledger, change: &Change) -> Option<Obstacle> {
        let network = ledger.network();
        let deadline = Instant::now() + network.rounds(TELLING_ROUNDS);
        loop {
            let running = LazyCell::new(|| self.versions(network));
            let speaks =
                |seat: &Seat| running.get(&seat.authority).min(running.get(&seat.witness)).copied();
            let obstacle = ledger.obstacle(change, speaks)?;
            if Instant::now() >= deadline {
                return Some(obstacle);
            }
            std::thread::sleep(network.round());
        }
    }

    /// The answers of the present witnesses, one for each seat at most.
    fn ask_all(&self, network: &Network, request: &Request) -> Vec<Response> {
        let mut canvass = Canvass::new(network, TIMEOUT).pinned();
        let answers = canvass.ask(&self.voices(), request, |_, it| Ok(it));
        answers.into_iter().filter_map(|(_, answer)| answer.ok()).collect()
    }

    /// The newest document. It is enough to judge a change by.
    pub fn ledger(&self, network: &Network) -> Result<Ledger> {
        let epoch = self.newest.epoch;
        let resume = move |network: &Network, document| {
            let ledger = Ledger::resume(network, Arc::new(document))?;
            (ledger.epoch() == epoch).then_some(ledger).context("it is of another epoch")
        };
        let ledger = self.document(network, epoch, resume).ok();
        ledger.context("no witness gave the newest document; try again")
    }
}

/// What became of a change that was handed in.
#[derive(Clone, PartialEq, Eq)]
pub enum Handed {
    Applied,
    /// The witnesses hold it for the next document.
    Waiting,
    /// They hold it, and as things stand no document can apply it.
    HeldUp(Obstacle),
    /// Some hold it, and some hold another change on the same subject.
    Contested,
}

/// Hands a change to every witness that answers.
pub fn submit(network: &Network, change: &Change) -> Result<Handed> {
    let witnesses = Witnesses::find(network)?;
    let ledger = witnesses.ledger(network)?;
    let change = &ledger.trimmed(change.clone());
    let has_applied = |ledger: &Ledger| match ledger.check_new(change) {
        Ok(()) => Ok(false),
        Err(BadChange::Applied) => Ok(true),
        Err(refused) => Err(anyhow!(refused)),
    };
    // Only the archive shows whether earlier keys sponsored an invitation, and the witnesses look there.
    if !matches!(ledger.check_new(change), Err(BadChange::Unsponsored(_))) && has_applied(&ledger)?
    {
        return Ok(Handed::Applied);
    }
    let request = Request::Change(Box::new(change.clone()));
    let answers = Canvass::new(network, TIMEOUT).ask(&witnesses.voices(), &request, |_, it| Ok(it));
    let mut answers = answers.iter().flat_map(|(_, answer)| answer);
    let [taken, expired] = [Decline::Taken, Decline::WrongRound].map(|why| {
        answers.clone().any(|one| matches!(one, Response::Declined(given, _) if *given == why))
    });
    if answers.any(|one| matches!(one, Response::Done)) {
        let handed = if taken { Handed::Contested } else { Handed::Waiting };
        return Ok(witnesses.obstacle(&ledger, change).map_or(handed, Handed::HeldUp));
    }
    ensure!(!taken, BadChange::behind(change));
    ensure!(!expired, BadChange::Expired);
    // A document may have applied it in the meantime.
    let newer = Witnesses::find(network)?.ledger(network)?;
    ensure!(has_applied(&newer)?, "no witness took it; try again");
    Ok(Handed::Applied)
}

/// What makes two sites the same to a caller that checks no key.
fn place(site: &Site) -> (Address, String) {
    (site.address.clone(), site.path.clone())
}

/// A site as `audit --witness` takes it, which for a bare address needs no key.
pub fn shown(site: &Site) -> String {
    let is_bare = site.key.is_some() && site.path.is_empty();
    if is_bare { site.address.to_string() } else { site.to_string() }
}

/// A server from before 0.7.0 speaks no TLS on its public port, and only hangs up.
fn why_none_answers(failures: Vec<anyhow::Error>) -> anyhow::Error {
    let kind = |why: &anyhow::Error| why.downcast_ref::<std::io::Error>().map(|one| one.kind());
    let has = |wanted| failures.iter().any(|why| kind(why) == Some(wanted));
    if let Some(mismatch) = failures.iter().find_map(mismatch_in) {
        anyhow!(mismatch).context("no witness can be asked")
    } else if has(ErrorKind::UnexpectedEof) || has(ErrorKind::ConnectionReset) {
        anyhow!("no witness can be asked: they hang up unanswered, as one from before 0.7.0 does")
    } else {
        let reached = [ErrorKind::InvalidData, ErrorKind::Other].map(Some);
        match failures.into_iter().find(|why| reached.contains(&kind(why))) {
            Some(why) => anyhow!("no witness answers; at one's address, {}", why.root_cause()),
            None => anyhow!("no witness answers; check the network, and that they are running"),
        }
    }
}

/// Whether the network is on a version that this program lacks.
pub fn has_switched(why: &anyhow::Error) -> bool {
    matches!(why.downcast_ref(), Some(BadDirectory::Version(_)))
}

fn mismatch_in(error: &anyhow::Error) -> Option<Mismatch> {
    error.downcast_ref::<std::io::Error>()?.get_ref()?.downcast_ref().copied()
}

fn directory_in(network: &Network, response: Response) -> Result<Roster> {
    match response {
        Response::Directory(certified) => Ok(certified.verify(network)?),
        _ => bail!("it gave no directory"),
    }
}

/// Does each piece of work on a thread of its own.
pub fn in_parallel<T: Sync, U: Send>(all: &[T], work: impl Fn(&T) -> U + Sync) -> Vec<U> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = all.iter().map(|one| scope.spawn(|| work(one))).collect();
        threads.into_iter().map(|thread| thread.join().expect("the work doesn't panic")).collect()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn witnesses_that_only_hang_up_are_not_blamed_on_the_network() {
        let failure = |kind| anyhow!(std::io::Error::new(kind, "a wrong certificate"));
        let said = |kind| {
            let failures = vec![failure(ErrorKind::TimedOut), failure(kind)];
            format!("{:#}", why_none_answers(failures))
        };
        assert!(said(ErrorKind::UnexpectedEof).contains("before 0.7.0"));
        assert!(said(ErrorKind::InvalidData).ends_with("a wrong certificate"));
        assert!(said(ErrorKind::ConnectionRefused).contains("check the network"));
    }
}
