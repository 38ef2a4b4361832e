//! The witness: an authority's face to the public, and the network's investigator.
//!
//! It tells servers the time and the directory, sends loops, takes complaints at a mailbox of its
//! own, pursues batches that are in doubt, and hands its authority only what it has checked.
//! `docs/isolation.md` gives the rules, and the limit on every queue.

mod case;
mod cases;
mod closures;
mod courier;
mod dossier;
mod duties;
mod examining;
mod fetch;
mod freight;
mod hearing;
mod loops;
mod mailbox;
mod peers;
mod public;
mod rate;
mod station;
mod status;
mod strain;
mod trails;
mod verdicts;

use std::collections::BTreeMap;

use lanternwire_directory::Liaison;
use lanternwire_evidence::Conviction;
use lanternwire_follower::Follower;
use lanternwire_machine::{Duration, Input, Io, Machine, NodeId};
use lanternwire_mailbox::backlog::Backlog;
use lanternwire_mailbox::dated::DatedKeys;
use lanternwire_mailbox::intake::Intake;
use lanternwire_message::Docket;
use lanternwire_protocol::{Bundle, Epoch, Identity, MailboxId, Network, Round, Seat};

use cases::Cases;
use closures::Closures;
pub use closures::{Cause, Closing, Health};
use freight::Freight;
use hearing::Charges;
use loops::Loops;
use peers::Account;
use public::Counters;
use station::Station;
use status::Totals;
use strain::Strain;
use trails::Trails;
use verdicts::Verdicts;

/// The rounds between two spreadings of a proof that no document lists yet.
const REVIEW_ROUNDS: u64 = 8;

#[derive(Clone, Debug)]
pub struct Config {
    pub network: Network,
    /// The witness key of one of the network's seats.
    pub identity: Identity,
}

pub struct Witness {
    station: Station,
    /// The round as of the last call, and whether the clock could be trusted by then.
    round: Round,
    settled: bool,
    /// The polls so far.
    turn: u64,
    strain: Strain,
    accounts: BTreeMap<NodeId, Account>,
    counters: Counters,
    keys: Option<DatedKeys>,
    backlog: Backlog,
    intake: Intake,
    docket: Docket,
    loops: Loops,
    trails: [Trails; 4],
    freight: Freight,
    cases: Cases,
    verdicts: Verdicts,
    closures: Closures,
    charges: Charges,
    totals: Totals,
}

impl Witness {
    /// Reads its disk. A witness whose key is in no seat yet follows the network until one is.
    pub fn open(config: Config, io: &mut Io) -> Result<Self, lanternwire_store::Error> {
        let Config { network, identity } = config;
        let follower = Follower::open(network.clone(), identity.id(), io);
        let liaison = Liaison::open(&network, identity.id(), io)?;
        let mut witness = Self {
            round: follower.round(io.now),
            settled: false,
            turn: 0,
            strain: Strain::new(),
            accounts: BTreeMap::new(),
            counters: Counters::new(),
            keys: None,
            backlog: Backlog::new(network.params),
            freight: Freight::new(network.params),
            intake: Intake::new(identity.clone()),
            docket: Docket::new(&network.params),
            loops: Loops::default(),
            trails: examining::LIMITS.map(Trails::new),
            cases: Cases::default(),
            verdicts: Verdicts::open(&network.params, io.disk)?,
            closures: Closures::default(),
            charges: Charges::open(&network, io.disk)?,
            totals: Totals::default(),
            station: Station::new(follower, liaison, identity),
        };
        witness.station.take_document(io);
        witness.roll_keys(io)?;
        Ok(witness)
    }

    pub fn follower(&self) -> &Follower {
        &self.station.follower
    }

    /// The newest document, and the archive.
    pub fn liaison(&self) -> &Liaison {
        &self.station.liaison
    }

    pub fn seat(&self) -> Option<&Seat> {
        Some(&self.station.follower.newest().seats[self.station.seat()?].body)
    }

    pub fn health(&self, epoch: Epoch, cascade: u16) -> Health {
        self.closures.health(epoch, cascade)
    }

    /// The proofs that wait for the next document.
    pub fn convictions(&self) -> impl Iterator<Item = &Conviction> {
        self.charges.pending()
    }

    /// For handing the authority evidence that came some other way. It is checked all the same.
    pub fn liaison_mut(&mut self) -> &mut Liaison {
        &mut self.station.liaison
    }

    fn roll_keys(&mut self, io: &mut Io) -> Result<(), lanternwire_store::Error> {
        let Some(seat) = self.station.seat() else { return Ok(()) };
        let Station { follower, identity, .. } = &mut self.station;
        let first = self.keys.is_none();
        let keys = match self.keys.take() {
            Some(keys) => keys,
            None => DatedKeys::open(follower.network(), MailboxId(seat as u16), io)?,
        };
        let keys = self.keys.insert(keys);
        let confirmed = follower.confirmed(io.now);
        if self.settled && keys.roll(identity, self.round, confirmed, io) || first {
            follower.publish(Bundle { keys: keys.signed(), cards: Vec::new() }, io);
        }
        Ok(())
    }

    /// Does what is done once a round.
    fn keep_time(&mut self, io: &mut Io) {
        let clock = self.station.follower.clock();
        let (round, settled) = (clock.round(io.now), clock.is_settled(io.now));
        if (round, settled) == (self.round, self.settled) {
            return;
        }
        (self.round, self.settled) = (round, settled);
        self.station.take_roll(round);
        self.accounts.clear();
        self.cases.renew_budgets();
        self.freight.forget_still(io.now.awake);
        let behind = self.is_behind(io);
        self.totals.rounds_behind += u64::from(behind);
        self.strain.end_round(self.station.follower.network().params.round(), behind);
        if round.0.is_multiple_of(REVIEW_ROUNDS) {
            self.review_charges(io);
        }
        let confirmed = self.station.follower.confirmed(io.now);
        let stored = self.roll_keys(io).and(self.verdicts.tidy(confirmed, io.disk));
        if let (Err(error), false) = (&stored, self.totals.disk_failing) {
            tracing::warn!("{error}");
        }
        self.totals.disk_failing = stored.is_err() || self.verdicts.is_failing;
        self.totals.in_touch = self.station.liaison.reaches_quorum(io.now);
    }
}

impl Machine for Witness {
    fn handle(&mut self, input: Input, io: &mut Io) {
        self.keep_time(io);
        match input {
            Input::Peer { from, bytes } => self.take_message(from, bytes, io),
            Input::Request { request, origin, bytes, .. } => {
                self.receive(request, origin, &bytes, io)
            }
            Input::Reply { call, bytes } => {
                if let Some(sign) = self.loops.reply(call, &bytes, io) {
                    self.read_sign(sign, io);
                }
            }
            Input::Ended { call } => self.loops.ended(call),
            Input::Underway { peer, leaving, .. } => {
                self.freight.moved(peer, leaving, io.now.awake)
            }
            Input::Piece { .. } => {}
        }
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        self.keep_time(io);
        if self.station.follower.take_moved() {
            self.station.announce(io);
            self.review_charges(io);
        }
        // The duties come first, so that what they find goes to the authority in the same call.
        let waits = [
            self.do_duties(io),
            self.station.liaison.poll(self.station.follower.clock().agreed(io.now), io),
            self.station.follower.poll(io),
        ];
        self.charges.save(io.disk);
        let wait = waits.into_iter().min().unwrap_or_default();
        self.strain.polled(io.now.awake, wait);
        wait
    }

    fn status(&self) -> serde_json::Value {
        self.report()
    }
}
