//! What the witnesses say, asked through their public ports so that no server need be running.

use std::time::{Duration, SystemTime};

use lanternwire_directory::Document;
use lanternwire_node::ask;
use lanternwire_protocol::wire::{Request, Response};
use lanternwire_protocol::{Address, Epoch, Network, Round, codec};

const TIMEOUT: Duration = Duration::from_secs(5);

pub struct Survey {
    network: Network,
    /// Those that answered.
    pub witnesses: Vec<Heard>,
    /// The names of those that didn't.
    pub silent: Vec<String>,
}

pub struct Heard {
    pub address: Address,
    epoch: Epoch,
    /// How far this machine's clock is ahead of its own.
    ahead_ms: i64,
}

fn wall_ms() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64
}

/// Sends a request to each address at once.
pub fn ask_all<T: Send>(
    addresses: &[Address],
    ask: impl Fn(&Address) -> Option<T> + Sync,
) -> Vec<Option<T>> {
    std::thread::scope(|scope| {
        let asking: Vec<_> = addresses.iter().map(|to| scope.spawn(|| ask(to))).collect();
        asking.into_iter().map(|thread| thread.join().expect("asking doesn't panic")).collect()
    })
}

pub fn ask_witness(to: &Address, request: &Request) -> Option<Response> {
    ask(to, request, TIMEOUT).ok()
}

impl Survey {
    /// Seats may have moved since the genesis, so any newer directory says where to ask.
    pub fn take(network: &Network) -> Self {
        let public = |seats: &[lanternwire_protocol::Signed<lanternwire_protocol::Seat>]| {
            seats.iter().map(|seat| seat.body.witness_address.public()).collect::<Vec<_>>()
        };
        let rosters = ask_all(&public(&network.seats), |to| {
            match ask_witness(to, &Request::Directory(None))? {
                Response::Directory(directory) => directory.verify(network).ok(),
                _ => None,
            }
        });
        let (mut witnesses, mut silent) = (Vec::new(), Vec::new());
        let Some(newest) = rosters.into_iter().flatten().max_by_key(|roster| roster.epoch) else {
            silent.extend(network.seats.iter().map(|seat| seat.body.name.clone()));
            return Self { network: network.clone(), witnesses, silent };
        };
        let heard = ask_all(&public(&newest.seats), |to| {
            let Response::Status(status) = ask_witness(to, &Request::Status)? else { return None };
            let theirs = i64::try_from(network.start_ms.saturating_add(status.time_ms)).ok()?;
            let epoch = status.epoch.min(newest.epoch);
            Some(Heard { address: to.clone(), epoch, ahead_ms: wall_ms() - theirs })
        });
        for (seat, heard) in newest.seats.iter().zip(heard) {
            match heard {
                Some(heard) => witnesses.push(heard),
                None => silent.push(seat.body.name.clone()),
            }
        }
        witnesses.sort_by_key(|heard| std::cmp::Reverse(heard.epoch));
        Self { network: network.clone(), witnesses, silent }
    }

    /// How far this machine's clock is ahead of the witnesses' median.
    pub fn clock_error_ms(&self) -> Option<i64> {
        let mut errors: Vec<_> = self.witnesses.iter().map(|heard| heard.ahead_ms).collect();
        errors.sort_unstable();
        errors.get(errors.len() / 2).copied()
    }

    pub fn round(&self) -> Round {
        let now = u64::try_from(wall_ms() - self.clock_error_ms().unwrap_or(0)).unwrap_or(0);
        Round(now.saturating_sub(self.network.start_ms) / self.network.params.round_ms)
    }

    /// The newest document, which may not have started yet.
    pub fn newest(&self) -> Option<Document> {
        self.document(self.witnesses.first()?.epoch)
    }

    /// An epoch's document, checked against the genesis.
    pub fn document(&self, epoch: Epoch) -> Option<Document> {
        if epoch == Epoch(0) {
            return Some(Document::founding(&self.network));
        }
        self.witnesses.iter().find_map(|Heard { address, .. }| {
            let Response::Document(bytes) = ask_witness(address, &Request::Document(epoch))? else {
                return None;
            };
            let document: Document = codec::decode(&bytes).ok()?;
            (document.verify(&self.network).ok()?.epoch == epoch).then_some(document)
        })
    }
}
