//! The authority: reports, agrees, certifies and hands down each epoch's document.
//!
//! It has no public port, and admits only the authorities and witnesses of its newest document.

mod reporting;
mod status;
mod turn;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use lanternwire_founding::{BadBeacon, Beacon, BeaconShare};
use lanternwire_machine::{Action, Input, Io, Machine, Now, Peer, Steady};
use lanternwire_protocol::{Digest, Epoch, Identity, Network, NodeId, Round};
use lanternwire_store as store;

use crate::agreement::{Agreement, Recovery};
use crate::clerk::{Clerk, tick};
use crate::talk::{Hello, Talk};
use crate::{Document, Ledger};
use reporting::{Reporting, report_round};

/// Reports, bases and requests for one that each authority may send in a tick.
const HEAVY_A_TICK: u32 = 16;

/// Epochs whose agreement times are kept for the status.
const TIMES_KEPT: usize = 256;

pub struct Authority {
    keys: Keys,
    clerk: Clerk,
    reporting: Reporting,
    agreement: Agreement,
    recovery: Recovery,
    started: Steady,
    next_tick: Steady,
    /// These three last for one tick.
    heavy: BTreeMap<u8, u32>,
    asked: BTreeSet<(u8, Digest)>,
    to_greet: BTreeSet<NodeId>,
    /// For the status.
    first_report: Option<Steady>,
    agreement_ms: BTreeMap<Epoch, u64>,
    foreign: BTreeSet<NodeId>,
    disk_trouble: Option<String>,
    now: Now,
}

#[derive(Clone, Debug)]
pub struct Config {
    pub network: Network,
    /// The online key. One that no seat holds yet waits for the document that brings it in.
    pub identity: Identity,
    pub beacon: BeaconShare,
}

pub(crate) struct Keys {
    pub identity: Identity,
    pub beacon: Beacon,
    pub share: BeaconShare,
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error(transparent)]
    Beacon(#[from] BadBeacon),
    #[error("the identity and the beacon share belong to different authorities; check the folder")]
    Mixed,
    #[error(transparent)]
    Store(#[from] store::Error),
}

impl Keys {
    pub fn seat(&self) -> u8 {
        self.share.seat
    }
}

impl Authority {
    pub fn open(config: Config, io: &mut Io) -> Result<Self, OpenError> {
        let Config { network, identity, beacon: share } = config;
        let beacon = Beacon::of(&network)?;
        beacon.check_share(&share)?;
        let clerk = Clerk::open(&network, identity.id(), io)?;
        if clerk.ledger.seat_of(identity.id()).is_some_and(|seat| seat != share.seat)
            || usize::from(share.seat) >= network.seats.len()
        {
            return Err(OpenError::Mixed);
        }
        let (agreement, mut recovery) = Agreement::open(&clerk.ledger, io.disk)?;
        recovery.epoch_ended(clerk.ledger.latest(), clerk.me);
        let authority = Self {
            keys: Keys { identity, beacon, share },
            reporting: Reporting::default(),
            agreement,
            recovery,
            started: io.now.steady,
            clerk,
            next_tick: io.now.steady,
            heavy: BTreeMap::new(),
            asked: BTreeSet::new(),
            to_greet: BTreeSet::new(),
            first_report: None,
            agreement_ms: BTreeMap::new(),
            foreign: BTreeSet::new(),
            disk_trouble: None,
            now: io.now,
        };
        authority.admit(io);
        Ok(authority)
    }

    pub fn ledger(&self) -> &Ledger {
        &self.clerk.ledger
    }

    pub fn document(&self, epoch: Epoch, io: &mut Io) -> Option<Arc<Document>> {
        self.clerk.document(epoch, io)
    }

    fn is_seated(&self) -> bool {
        self.ledger().seat_of(self.clerk.me) == Some(self.keys.seat())
    }

    fn own_witness(&self) -> NodeId {
        self.ledger().roster().seats[usize::from(self.keys.seat())].body.witness
    }

    fn others(&self) -> impl Iterator<Item = NodeId> {
        self.ledger().authorities().filter(|id| *id != self.clerk.me)
    }

    fn admit(&self, io: &mut Io) {
        let seats = self.ledger().roster().seats.iter().map(|seat| &seat.body);
        let peers = seats.flat_map(|seat| {
            [(seat.authority, &seat.authority_address), (seat.witness, &seat.witness_address.peers)]
        });
        let peers = peers.map(|(id, address)| Peer { id, address: Some(address.clone()) });
        io.actions.push(Action::Admit(peers.filter(|peer| peer.id != self.clerk.me).collect()));
    }

    /// How far the median of the authorities' clocks is ahead of its own.
    fn correction_ms(&self, now: Now) -> i64 {
        let contacts = self.others().filter_map(|id| self.clerk.contact(id, now));
        let mut skews: Vec<_> = contacts.map(|contact| contact.skew_ms).chain([0]).collect();
        skews.sort_unstable();
        if 2 * skews.len() > self.ledger().network().seats.len() {
            skews[skews.len() / 2]
        } else {
            0
        }
    }

    /// Time since round 0 began, by that median.
    fn time(&self, now: Now) -> Duration {
        let wall = (now.wall.0.as_millis() as u64).saturating_add_signed(self.correction_ms(now));
        Duration::from_millis(wall.saturating_sub(self.ledger().network().start_ms))
    }

    pub fn round(&self, now: Now) -> Round {
        Round(self.time(now).as_millis() as u64 / self.clerk.params().round_ms)
    }

    fn greeted(&mut self, from: NodeId, hello: Hello, io: &mut Io) {
        if hello.network != self.ledger().network().id() {
            self.foreign.insert(from);
            return;
        }
        self.foreign.remove(&from);
        let restarted = self.clerk.greeted(from, &hello, io.now);
        self.clerk.resend(from, &hello, io);
        let seat = self.ledger().seat_of(from);
        if restarted || seat.is_none() {
            self.to_greet.insert(from);
        }
        if let Some(live) = hello.live.as_ref().filter(|_| from == self.own_witness())
            && hello.epoch == self.ledger().epoch()
        {
            self.reporting.hear(&self.clerk, live, io.now);
        }
        let Some(seat) = seat.filter(|seat| *seat != self.keys.seat()) else { return };
        if hello.echo == self.clerk.boot && hello.epoch <= self.ledger().epoch() {
            self.recovery.answered(seat, &hello);
        }
        if let Some(ballot) = hello.ballot {
            self.agreement.take_ballot(&self.clerk.ledger, seat, ballot);
            let missing = self.agreement.missing();
            for basis in missing.into_iter().filter(|basis| self.asked.insert((seat, *basis))) {
                io.send(from, Talk::WantBasis(basis).to_message());
            }
        }
    }

    fn take_from_authority(&mut self, from: NodeId, seat: u8, talk: Talk, io: &mut Io) {
        let ledger = &self.clerk.ledger;
        if let Talk::Ballot(ballot) = talk {
            return self.agreement.take_ballot(ledger, seat, *ballot);
        }
        let spent = self.heavy.entry(seat).or_default();
        *spent += 1;
        match talk {
            _ if *spent > HEAVY_A_TICK => {}
            Talk::Report(report) => {
                self.agreement.trust(self.clerk.pool.digests());
                // A liar's early report must not start the stopwatch.
                if self.agreement.take_report(ledger, seat, report)
                    && self.round(io.now) + 1 >= report_round(ledger)
                {
                    self.first_report.get_or_insert(io.now.steady);
                }
            }
            Talk::Basis(basis) => self.agreement.take_basis(ledger, basis),
            Talk::WantBasis(digest) => {
                if let Some(basis) = self.agreement.basis(&digest) {
                    io.send(from, Talk::Basis(basis.clone()).to_message());
                }
            }
            _ => {}
        }
    }

    fn take_document(&mut self, from: NodeId, document: Arc<Document>, io: &mut Io) {
        let (epoch, seats) = (document.epoch(), self.ledger().roster().seats.clone());
        if !self.clerk.take_document(from, document.clone()) {
            return;
        }
        if let Some(first) = self.first_report.take() {
            let ms = (io.now.steady - first).as_millis() as u64;
            self.agreement_ms.insert(epoch, ms);
            if self.agreement_ms.len() > TIMES_KEPT {
                self.agreement_ms.pop_first();
            }
            let cascades = document.directory().cascades.len();
            tracing::info!(%epoch, cascades, ms, starts = %document.directory().starts, "agreed");
        }
        self.agreement = Agreement::new(self.ledger());
        self.reporting.next_epoch();
        self.recovery.epoch_ended(&document, self.clerk.me);
        self.greet_all();
        let witness = seats[usize::from(self.keys.seat())].body.witness;
        if self.clerk.contact(witness, io.now).is_some_and(|one| one.epoch + 1 == epoch) {
            io.send(witness, Talk::Document(document).to_message());
        }
        if seats != self.ledger().roster().seats {
            self.admit(io);
        }
    }

    fn greet(&mut self, io: &mut Io) {
        let ledger = &self.clerk.ledger;
        for to in std::mem::take(&mut self.to_greet) {
            let begun = self.agreement.has_begun() && ledger.seat_of(to).is_some();
            let ballot = begun.then(|| self.agreement.ballot(ledger, self.keys.seat()));
            let hello = Hello { ballot, ..self.clerk.hello(to, io.now) };
            io.send(to, Talk::Hello(Box::new(hello)).to_message());
        }
    }

    fn greet_all(&mut self) {
        self.to_greet.extend(self.clerk.ledger.authorities().filter(|id| *id != self.clerk.me));
    }
}

impl Machine for Authority {
    fn handle(&mut self, input: Input, io: &mut Io) {
        let Input::Peer { from, bytes } = input else { return };
        let seat = self.ledger().seat_of(from);
        if from == self.clerk.me || seat.is_none() && !self.ledger().roster().is_witness(from) {
            return;
        }
        match (Talk::from_message(&bytes), seat) {
            (Some(Talk::Hello(hello)), _) => self.greeted(from, *hello, io),
            (Some(Talk::Items { boot, from: first, to, mut items }), _) => {
                // Otherwise a liar could bring back a relay's earlier key.
                let own = from == self.own_witness();
                items.retain(|item| own || !matches!(item, crate::Item::Descriptor(_)));
                self.clerk.take_items(from, boot, (first, to), items);
            }
            (Some(Talk::WantDocuments(first)), _) => self.clerk.serve_documents(from, first, io),
            (Some(Talk::Document(document)), _) => self.take_document(from, document, io),
            (Some(talk), Some(seat)) => self.take_from_authority(from, seat, talk, io),
            _ => {}
        }
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        self.now = io.now;
        if io.now.steady >= self.next_tick {
            self.next_tick = io.now.steady + tick(self.clerk.params());
            self.heavy.clear();
            self.asked.clear();
            self.greet_all();
        }
        let turn = if self.is_seated() { self.take_turn(io) } else { Duration::MAX };
        let flush = self.clerk.flush(io);
        self.clerk.catch_up(io);
        self.greet(io);
        let report = self.clerk.params().rounds(report_round(self.ledger()).0);
        let report = report.checked_sub(self.time(io.now)).filter(|left| !left.is_zero());
        turn.min(flush).min(self.next_tick - io.now.steady).min(report.unwrap_or(Duration::MAX))
    }

    fn status(&self) -> serde_json::Value {
        status::of(self)
    }
}
