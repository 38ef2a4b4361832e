//! The authority: reports, agrees, certifies and hands down each epoch's document.
//!
//! It has no public port, and admits only the authorities and witnesses that its newest document names.

mod gauge;
mod keys;
mod pledge;
mod receiving;
mod reporting;
mod status;
mod turn;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use lanternwire_founding::BadBeacon;
use lanternwire_machine::{Action, Input, Io, Machine, Now, Peer, Steady};
use lanternwire_protocol::{Address, Digest, Epoch, NodeId, Round, Seat};
use lanternwire_store as store;

use crate::agreement::{Agreement, Recovery, Stage};
use crate::clerk::{Clerk, tick};
use crate::talk::{Hello, Talk};
use crate::{Archive, Document, Ledger};
pub use keys::Config;
pub(crate) use keys::Keys;
use pledge::Pledge;
use reporting::{Holdup, Reporting, report_round};

/// Epochs whose agreement times are kept for the status.
const TIMES_KEPT: usize = 256;

pub struct Authority {
    config: Config,
    keys: Keys,
    clerk: Clerk,
    reporting: Reporting,
    agreement: Agreement,
    recovery: Recovery,
    pledge: Pledge,
    stands_in: bool,
    /// The newest epoch that its disk showed, at the start, to have a document.
    certified: Epoch,
    started: Steady,
    /// The network's time less the steady clock. It takes no turn until witnesses have told it.
    offset_ms: Option<i64>,
    next_tick: Steady,
    /// The bases asked for in this tick, and of whom.
    asked: BTreeSet<(u8, Digest)>,
    to_greet: BTreeSet<NodeId>,
    /// For the status.
    first_report: Option<Steady>,
    agreement_ms: BTreeMap<Epoch, u64>,
    foreign: BTreeSet<NodeId>,
    disk_trouble: Option<String>,
    now: Now,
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

impl Authority {
    /// By this file its operator says that most relays are gone for good, and hold no later directory.
    /// That counts until the next document.
    pub const RELAYS_LOST_FILE: &str = "relays-lost";

    /// With this file on its disk, it only tells its peers that its seat remembers no vote and will cast none.
    /// The name holds the key, so that one which is left behind silences no successor.
    pub fn stand_in_file(key: NodeId) -> String {
        format!("stand-in-{key}")
    }

    pub fn open(config: Config, io: &mut Io) -> Result<Self, OpenError> {
        config.check()?;
        let clerk = Clerk::open(&config.network, config.identity.id(), io)?;
        Self::with_clerk(config, clerk, io)
    }

    /// Leaves a lost chain. Its votes there go first, or they would keep it out until that epoch came again.
    fn start_again(&mut self, io: &mut Io) -> Result<(), OpenError> {
        Agreement::forget(io.disk)?;
        let clerk = self.clerk.start_again(io)?;
        *self = Self::with_clerk(self.config.clone(), clerk, io)?;
        Ok(())
    }

    fn with_clerk(config: Config, clerk: Clerk, io: &mut Io) -> Result<Self, OpenError> {
        let keys = config.keys(&clerk.ledger)?;
        let (agreement, recovery) = Agreement::open(&clerk.ledger, io.disk)?;
        let pledge = match keys.seat.is_some_and(|seat| agreement.has_voted(seat)) {
            true => Pledge::resume(clerk.ledger.next_epoch()),
            false => Pledge::default(),
        };
        let authority = Self {
            config,
            keys,
            reporting: Reporting::default(),
            certified: Archive::last_filed(io.disk).max(recovery.remembered - 1),
            agreement,
            recovery,
            pledge,
            stands_in: matches!(io.disk.size(&Self::stand_in_file(clerk.me)), Ok(Some(_))),
            started: io.now.steady,
            offset_ms: None,
            clerk,
            next_tick: io.now.steady,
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

    /// Has it look for the network at its own witness's public port too. The other seats find that
    /// one, even if every address in the genesis has been given up.
    pub fn with_witness_at(mut self, public: Option<Address>) -> Self {
        self.clerk.search.own_witness = public.map(|at| (at, false));
        self
    }

    /// Whether it asks for the width to stay as it is. The lab needs that until its load begins, and for
    /// small models of large networks. No server does this. See `journal/the-width.md`.
    pub fn keep_width(&mut self, keeps: bool) {
        self.reporting.gauge.is_off = keeps;
    }

    pub fn ledger(&self) -> &Ledger {
        &self.clerk.ledger
    }

    pub fn document(&self, epoch: Epoch, io: &mut Io) -> Option<Arc<Document>> {
        self.clerk.document(epoch, io)
    }

    fn seat(&self) -> Option<&Seat> {
        Some(&self.ledger().roster().seats[usize::from(self.keys.seat?)].body)
    }

    /// Whether it has lost a document. It must not agree on that epoch afresh, though it may sign
    /// its own draft again.
    fn has_stepped_back(&self) -> bool {
        self.ledger().epoch() < self.certified.max(self.clerk.search.found())
            && !self.agreement.seal.has_draft()
    }

    fn has_recovered(&self) -> bool {
        self.recovery.stage == Stage::Done
    }

    fn is_passing(&self) -> bool {
        self.recovery.stage == Stage::Passing
    }

    /// Whether it must keep its votes to itself for now. It asks its witness if need be.
    fn is_held_back(&mut self) -> bool {
        let epoch = self.ledger().next_epoch();
        if self.waits_for_the_draw() {
            return !self.pledge.allows(epoch);
        }
        if !self.keys.seat.is_some_and(|seat| self.agreement.is_voting(seat)) {
            return false;
        }
        if self.pledge.ask(epoch) {
            self.to_greet.extend(self.own_witness());
        }
        self.pledge.settle(self.has_recovered() || self.is_passing());
        !self.pledge.allows(epoch)
    }

    /// New keys take no part in a repair of the epoch that seats them. Their servers are started
    /// during it, with nobody to say that they have never run, and so know that they have not voted.
    fn is_newly_seated(&self) -> bool {
        self.seat().is_some_and(|own| self.ledger().roster().signers().all(|one| one.body != *own))
    }

    fn waits_for_the_draw(&self) -> bool {
        self.is_newly_seated() && self.round(self.now) < report_round(self.ledger())
    }

    fn own_witness(&self) -> Option<NodeId> {
        self.seat().map(|seat| seat.witness)
    }

    fn others(&self) -> impl Iterator<Item = NodeId> {
        self.ledger().authorities().filter(|id| *id != self.clerk.me)
    }

    /// The seats that the newest document has removed. Their witnesses must still be given that document,
    /// since they may be the only ones that the relays know.
    fn leaving(&self) -> impl Iterator<Item = &Seat> {
        let roster = self.ledger().roster();
        let former = roster.former.iter();
        former.filter(|seat| !roster.charter().has_root(seat.signer)).map(|seat| &seat.body)
    }

    fn admit(&self, io: &mut Io) {
        let seats = self.ledger().roster().seats.iter().map(|seat| &seat.body);
        let peers = seats.flat_map(|seat| {
            [(seat.authority, &seat.authority_address), (seat.witness, &seat.witness_address.peers)]
        });
        let leaving = self.leaving().map(|seat| (seat.witness, &seat.witness_address.peers));
        let peers =
            peers.chain(leaving).map(|(id, address)| Peer { id, address: Some(address.clone()) });
        io.actions.push(Action::Admit(peers.filter(|peer| peer.id != self.clerk.me).collect()));
    }

    /// Takes the median of the witnesses' times, or its own witness's if no majority tells one.
    /// A step in the wall clock must not date an epoch: the old one would run on until that date.
    fn set_clock(&mut self, now: Now) {
        let told = |witness| self.clerk.contact(witness, now)?.offset_ms;
        let mut offsets: Vec<_> = self.ledger().roster().witnesses().filter_map(told).collect();
        offsets.sort_unstable();
        self.offset_ms = if 2 * offsets.len() > self.ledger().roster().seats.len() {
            Some(offsets[offsets.len() / 2])
        } else {
            self.own_witness().and_then(told).or(self.offset_ms)
        };
    }

    /// How far the network's time is ahead of the wall clock, or 0 until that is known.
    fn correction_ms(&self, now: Now) -> i64 {
        let start = self.ledger().network().start_ms() as i64;
        let gap = start + now.steady.0.as_millis() as i64 - now.wall.0.as_millis() as i64;
        self.offset_ms.map_or(0, |offset| offset.saturating_add(gap))
    }

    /// Time since round 0 began.
    fn time(&self, now: Now) -> Duration {
        let wall = (now.wall.0.as_millis() as u64).saturating_add_signed(self.correction_ms(now));
        Duration::from_millis(wall.saturating_sub(self.ledger().network().start_ms()))
    }

    pub fn round(&self, now: Now) -> Round {
        Round(self.time(now).as_millis() as u64 / self.clerk.params().round_ms)
    }

    /// Returns whether it was the next.
    fn take_document(&mut self, from: NodeId, document: Arc<Document>, io: &mut Io) -> bool {
        let (epoch, last) = (document.epoch(), self.ledger().roster().clone());
        let witness = self.own_witness();
        if !self.clerk.take_document(from, document.clone(), io) {
            return false;
        }
        let roster = self.clerk.ledger.roster();
        if (&last.seats, last.charter()) != (&roster.seats, roster.charter()) {
            self.keys = self.config.keys(&self.clerk.ledger).expect("a quorum has checked the key");
        }
        if !last.charter().roots().eq(roster.charter().roots()) {
            self.recovery.seats_changed();
        }
        if let Some(first) = self.first_report.take() {
            let ms = (io.now.steady - first).as_millis() as u64;
            self.agreement_ms.insert(epoch, ms);
            if self.agreement_ms.len() > TIMES_KEPT {
                self.agreement_ms.pop_first();
            }
            let cascades = document.directory().cascades.len();
            let repair = document.record.term.is_repair(epoch);
            tracing::info!(%epoch, cascades, repair, ms, starts = %document.directory().starts, "agreed");
        }
        self.agreement = Agreement::new(self.ledger());
        // Saving the document shows whether the disk still fails.
        self.disk_trouble = None;
        if Self::has_lost_its_relays(io) {
            // If this fails, the next document tries again.
            let _ = io.disk.remove(Self::RELAYS_LOST_FILE);
        }
        self.reporting.next_epoch();
        self.recovery.epoch_ended();
        self.greet_all();
        if let Some(witness) = witness
            && self.clerk.contact(witness, io.now).is_some_and(|one| one.epoch + 1 == epoch)
        {
            io.send(witness, Talk::Document(document).to_message());
        }
        if last.seats != self.ledger().roster().seats {
            self.admit(io);
        }
        true
    }

    fn greet(&mut self, io: &mut Io) {
        let is_held_back = self.is_held_back();
        let (ledger, has_recovered) = (&self.clerk.ledger, self.has_recovered());
        let has_listened = self.recovery.stage != Stage::Asking;
        // One that has reported must say so, even if it may say no more.
        let speaks = self.agreement.is_on_disk() || self.agreement.has_begun() && !is_held_back;
        let begun = self.pledge.begun(ledger.epoch());
        for to in std::mem::take(&mut self.to_greet) {
            let seat = self.keys.seat.filter(|_| speaks && ledger.seat_of(to).is_some());
            let ballot = seat.map(|seat| match is_held_back {
                true => self.agreement.onlookers_ballot(ledger),
                false => self.agreement.ballot(ledger, seat),
            });
            let begun = (Some(to) == self.own_witness()).then_some(begun);
            let hello = Hello {
                ballot,
                begun,
                has_recovered: if begun.is_some() { has_recovered } else { has_listened },
                is_passing: begun.is_some() && self.is_passing(),
                stands_in: self.stands_in,
                ..self.clerk.hello(to, io.now)
            };
            io.send(to, Talk::Hello(Box::new(hello)).to_message());
        }
    }

    fn greet_all(&mut self) {
        self.to_greet.extend(self.clerk.ledger.authorities().filter(|id| *id != self.clerk.me));
    }
}

impl Machine for Authority {
    fn handle(&mut self, input: Input, io: &mut Io) {
        match input {
            Input::Peer { from, bytes } => self.receive(from, &bytes, io),
            Input::Reply { call, bytes } => self.hear_reply(call, &bytes, io),
            _ => {}
        }
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        if std::mem::take(&mut self.clerk.is_abandoned) {
            self.disk_trouble = self.start_again(io).err().map(|error| error.to_string());
        }
        self.now = io.now;
        if io.now.steady >= self.next_tick {
            self.next_tick = io.now.steady + tick(self.clerk.params());
            self.clerk.budget.renew();
            self.clerk.tend_archive(io);
            self.asked.clear();
            self.greet_all();
        }
        self.set_clock(io.now);
        self.clerk.pool.round = self.offset_ms.map(|_| self.round(io.now));
        let takes_part = self.seat().is_some()
            && !self.stands_in
            && self.offset_ms.is_some()
            && !self.has_stepped_back();
        let turn = if takes_part { self.take_turn(io) } else { Duration::MAX };
        let flush = self.clerk.flush(io);
        // They may be offering themselves for a later epoch, if every seat's disk has been put back.
        let misses_relays =
            self.reporting.holdup == Some(Holdup::TooFewRelays) || self.recovery.is_listening;
        self.clerk.catch_up(misses_relays, io);
        self.greet(io);
        // Reports are made as a round begins, which leaves that round for agreement.
        let next_round = self.clerk.params().rounds(self.round(io.now).0 + 1) - self.time(io.now);
        turn.min(flush).min(self.next_tick - io.now.steady).min(next_round)
    }

    fn status(&self) -> serde_json::Value {
        status::of(self)
    }
}
