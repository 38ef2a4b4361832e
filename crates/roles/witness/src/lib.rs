//! The witness: an authority's face to the public, and the network's investigator.
//!
//! It is also one of its seat's gateways. It tells servers the time and the directory, sends loops, takes complaints at a mailbox of its
//! own, pursues batches that are in doubt, and hands its authority only what it has checked.
//! `docs/spec/isolation.md` gives the rules, and the limit on every queue.
//!
//! Each part owns its state, and tells the others what it finds through events. `routing` says
//! which part gets what, and `duties` in what order they work.

mod accounts;
mod bulletins;
mod case;
mod cases;
mod charges;
mod crowd;
mod duties;
mod event;
mod examiner;
mod forwarded;
mod freight;
mod listings;
mod loops;
mod mailbox;
mod outstanding;
mod port;
mod routing;
mod service;
mod stalls;
mod station;
mod status;
mod strain;
mod troubles;

use lanternwire_directory::Liaison;
use lanternwire_evidence::Conviction;
use lanternwire_follower::Follower;
use lanternwire_gateway::{Caller, Service};
use lanternwire_machine::{Duration, Input, Io, Machine};
use lanternwire_protocol::{Epoch, Identity, Network, Seat};

use accounts::Accounts;
use bulletins::Bulletins;
use cases::Cases;
use charges::Charges;
pub use charges::closures::{Cause, Closed, Closing, Health};
use event::Events;
use examiner::Examiner;
use forwarded::Forwarded;
use freight::Freight;
use listings::Listings;
use loops::Loops;
use mailbox::Mailbox;
use port::Port;
use station::Station;
pub use status::Status;
use strain::Strain;

/// How much unspent time any of the witness's rates may save up.
const BURST: Duration = Duration::from_millis(100);
/// The rounds between two spreadings of a proof that no document lists yet.
const REVIEW_ROUNDS: u64 = 8;

#[derive(Clone, Debug)]
pub struct Config {
    pub network: Network,
    /// The witness key of one of the network's seats.
    pub identity: Identity,
}

pub struct Witness {
    /// The time, the directories, its authority, and who is running.
    station: Station,
    /// What each other server may cost.
    accounts: Accounts,
    gateway: Service,
    /// The public's other requests, waiting their turn, and those of them that came by a link.
    port: Port,
    forwarded: Forwarded,
    mailbox: Mailbox,
    loops: Loops,
    /// Fetches trails, and examines packets against them.
    examiner: Examiner,
    /// The batches in doubt, and every verdict.
    cases: Cases,
    /// What has gone to the authority, and the last word against each cascade.
    charges: Charges,
    /// The cascades that take no packets, round by round.
    listings: Listings,
    bulletins: Bulletins,
    /// The long messages that the examiner and the cases have asked for.
    freight: Freight,
    strain: Strain,
    events: Events,
    /// The polls so far.
    turn: u64,
    disk_failing: bool,
    /// The beat in which the accounts were last renewed.
    renewed: u64,
    wall_error_ms: i64,
}

impl Witness {
    /// Reads its disk. A witness whose key is in no seat yet follows the network until one is.
    pub fn open(config: Config, io: &mut Io) -> Result<Self, lanternwire_store::Error> {
        let Config { network, identity } = config;
        let station = Station::open(&network, identity.clone(), io)?;
        let params = station.follower.newest().settings();
        let mut witness = Self {
            station,
            accounts: Accounts::new(&params),
            gateway: Service::new(identity.clone(), None),
            port: Port::new(),
            forwarded: Forwarded::default(),
            mailbox: Mailbox::new(params, identity),
            loops: Loops::new(network.clone(), io.disk),
            examiner: Examiner::new(&params),
            cases: Cases::open(&params, io.disk)?,
            charges: Charges::open(&network, io.disk)?,
            listings: Listings::default(),
            bulletins: Bulletins::default(),
            freight: Freight::new(params),
            strain: Strain::new(),
            events: Events::new(),
            turn: 0,
            disk_failing: false,
            renewed: 0,
            wall_error_ms: 0,
        };
        witness.station.take_document(io);
        witness.mailbox.roll_keys(&mut witness.station, io)?;
        Ok(witness)
    }

    pub fn follower(&self) -> &Follower {
        &self.station.follower
    }

    /// Sends new callers to other gateways, and finishes the requests that it holds.
    pub fn drain(&mut self) {
        self.gateway.drain();
    }

    pub fn is_drained(&self) -> bool {
        self.gateway.is_drained()
    }

    /// The newest document, and the archive.
    pub fn liaison(&self) -> &Liaison {
        &self.station.liaison
    }

    pub fn seat(&self) -> Option<&Seat> {
        Some(&self.station.follower.newest().seats[self.station.seat()?].body)
    }

    /// The phones in a usual batch of late, if it has seen any.
    pub fn crowd(&self) -> Option<u32> {
        self.loops.crowd.median()
    }

    pub fn health(&self, epoch: Epoch, cascade: u16) -> Health {
        let Health { closed, returned } = self.charges.closures.health(epoch, cascade);
        let round = self.station.round;
        let is_closed = [round, round + 1].map(|one| self.listings.is_closed(epoch, cascade, one));
        Health { closed: closed.filter(|_| is_closed.contains(&true)), returned }
    }

    /// The proofs that wait for the next document.
    pub fn convictions(&self) -> impl Iterator<Item = &Conviction> {
        self.charges.pending()
    }

    /// For handing the authority evidence that came some other way. It is checked all the same.
    pub fn liaison_mut(&mut self) -> &mut Liaison {
        &mut self.station.liaison
    }

    /// Lists what has closed, and tells every relay and gateway at once.
    fn mind_listings(&mut self, io: &mut Io) -> Duration {
        let is_behind = self.is_behind(io);
        let Self { listings, station, charges, .. } = self;
        let wait = listings.poll(&charges.closures, station, is_behind, io.now);
        wait.min(self.bulletins.poll(listings.current(station), &self.loops.troubles, station, io))
    }

    /// Does what is done once a round.
    fn keep_time(&mut self, io: &mut Io) {
        let beat = self.station.follower.beat(io.now);
        if std::mem::replace(&mut self.renewed, beat) != beat {
            self.accounts.renew(&self.station.follower.newest().params);
        }
        if !self.station.keep_time(io.now) {
            return;
        }
        let behind = self.is_behind(io);
        let Self { station, cases, .. } = self;
        cases.renew_budgets();
        self.freight.forget_still(io.now.awake);
        self.strain.end_round(station.follower.network().round(), behind);
        if station.round.0.is_multiple_of(REVIEW_ROUNDS) {
            self.charges.review(station, io);
        }
        let confirmed = station.follower.confirmed(io.now);
        let stored =
            self.mailbox.roll_keys(station, io).and(cases.verdicts.tidy(confirmed, io.disk));
        if let (Err(error), false) = (&stored, self.disk_failing) {
            tracing::warn!("{error}");
        }
        self.disk_failing = stored.is_err() || cases.verdicts.is_failing;
    }
}

impl Machine for Witness {
    fn handle(&mut self, input: Input, io: &mut Io) {
        let before = io.actions.len();
        self.keep_time(io);
        match input {
            Input::Peer { from, bytes } => self.take_message(from, bytes, io),
            Input::Credential { from, bytes } => {
                self.station.follower.take_credential(from, &bytes, io)
            }
            Input::Request { request, origin, crowded, scarce, bytes } => {
                let caller = Caller { request, origin, crowded, scarce };
                if self.gateway.take(caller, &bytes, &mut self.station.follower, io).is_some() {
                    self.port.receive(request, origin, &bytes, &mut self.station, io)
                }
            }
            Input::Reply { call, bytes } => {
                self.station.follower.hear_reply(call, &bytes, io);
                if self.station.liaison.hear_reply(call, &bytes, io).is_some() {
                    self.take_document(io);
                }
                self.hear_gateway(call, Some(&bytes), io)
            }
            Input::Ended { call } => {
                self.station.liaison.hear_end(call, io);
                self.hear_gateway(call, None, io)
            }
            Input::Underway { peer, leaving: false, .. } => self.freight.moved(peer, io.now.awake),
            Input::Rate { .. }
            | Input::Gone(_)
            | Input::Underway { .. }
            | Input::Piece { .. }
            | Input::Done(_) => {}
        }
        self.route(io);
        self.forwarded.send_back(&mut io.actions[before..]);
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        let before = io.actions.len();
        self.keep_time(io);
        self.station.stalls.note_poll();
        self.wall_error_ms = self.station.follower.clock().wall_error_ms(io.now);
        if self.station.follower.take_moved() {
            self.station.announce(io);
            self.charges.review(&mut self.station, io);
        }
        self.station.liaison.hear_of(self.station.follower.newest(), io);
        if let Some(demand) = self.gateway.demand.count(true, &self.station.follower, io.now) {
            self.station.liaison.note_demand(demand, io);
        }
        // The duties come first, so that what they find goes to the authority in the same call.
        let waits = [
            self.do_duties(io),
            self.mind_listings(io),
            self.station.liaison.poll(self.station.follower.clock().agreed(io.now), io),
            self.station.follower.poll(io),
            self.gateway.poll(&mut self.station.follower, io),
            stalls::LONGEST_WAIT,
        ];
        self.charges.save(io.disk);
        self.forwarded.send_back(&mut io.actions[before..]);
        let wait = waits.into_iter().min().unwrap_or_default();
        self.strain.polled(io.now.awake, wait);
        wait
    }

    fn status(&self) -> serde_json::Value {
        serde_json::to_value(self.describe()).expect("a status is plain data")
    }
}
