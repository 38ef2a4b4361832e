//! Checking evidence, and passing on what is new to the relays, the witnesses and the authority.
//!
//! What goes to the authority is bounded by the number of relays: one proof a relay, one lapse and doubled
//! receipt a relay an epoch, and one refusal for each link an epoch. A notice may be void, so it only
//! opens a case.

pub mod closures;

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_directory::Lapse;
use lanternwire_evidence::{Blame, Conviction, Fact, accused, batch_of, check_evidence, judge};
use lanternwire_machine::{Disk, Io, NodeId, Now};
use lanternwire_protocol::wire::{Decline, Message};
use lanternwire_protocol::{
    BatchId, Complaint, Epoch, Evidence, Finding, Hop, Network, Notice, Owed, Proof, Schedule,
    Signed, Standing, codec,
};
use lanternwire_store::snapshot;

use crate::accounts::Spending;
use crate::cases::is_future;
use crate::event::Event;
use crate::station::Station;
use closures::{Cause, Closing, Closures};

const PROOFS: (&str, u16) = ("proofs", 1);

#[derive(Default)]
pub struct Charges {
    /// Proofs that no document lists yet. They survive a restart.
    convicted: BTreeMap<NodeId, Conviction>,
    unsaved: bool,
    /// Each signer with the link that it named, or with itself for a doubled receipt.
    sent: BTreeSet<(Epoch, NodeId, Blame)>,
    pub closures: Closures,
    pub proofs: u64,
    pub cuts: u64,
    pub false_evidence: u64,
}

impl Charges {
    pub fn open(network: &Network, disk: &mut dyn Disk) -> Result<Self, lanternwire_store::Error> {
        let proofs: Vec<Proof> = snapshot::salvage(disk, PROOFS.0, PROOFS.1)?.unwrap_or_default();
        let checked = proofs.iter().filter_map(|proof| judge(network.id(), proof).ok());
        Ok(Self { convicted: checked.map(|one| (one.relay(), one)).collect(), ..Self::default() })
    }

    pub fn pending(&self) -> impl Iterator<Item = &Conviction> {
        self.convicted.values()
    }

    /// Whether either relay that a phone's question names is convicted.
    pub fn answer(&self, question: &Complaint, station: &Station) -> Finding {
        let Some(roster) = station.follower.roster_of(&question.batch) else {
            return Finding::NoRecord;
        };
        let relays = roster.cascade(&question.batch).into_iter().flatten();
        let is_convicted = relays.skip(question.hop.index()).take(2).any(|relay| {
            self.convicted.contains_key(&relay.id)
                || matches!(station.standing(relay.id), Standing::Expelled { .. })
        });
        if is_convicted { Finding::Convicted } else { Finding::NoFault }
    }

    /// What can't be written is tried again at the next call.
    pub fn save(&mut self, disk: &mut dyn Disk) {
        if self.unsaved {
            let proofs: Vec<&Proof> = self.pending().map(Conviction::proof).collect();
            self.unsaved = snapshot::save(disk, PROOFS.0, PROOFS.1, &proofs).is_err();
        }
    }

    /// What a server must spend to have this checked, unless it could be of no use. These checks are
    /// free and come first, because an honest relay sends statements with every trail, and a flood
    /// of complaints must not use up its say.
    pub fn cost_of(&self, evidence: &Evidence, station: &Station, now: Now) -> Option<Spending> {
        let batch = batch_of(evidence);
        let (is_useful, kind) = match evidence {
            Evidence::Proof(proof) => {
                (self.is_convictable(accused(proof).0, station), Spending::Proofs)
            }
            Evidence::Doubled(_) => (true, Spending::Proofs),
            Evidence::Notice(Signed {
                body: Notice { missing: Owed::Slice(mailbox), .. }, ..
            }) => {
                let recent = station.round < batch.round + Schedule::DELIVERY_ROUNDS;
                (recent && station.outlook(now).can_carry_to(*mailbox), Spending::Slices)
            }
            Evidence::Notice(_) | Evidence::Refusal(_) => (true, Spending::Statements),
            Evidence::Receipt(_) | Evidence::Return(_) => return None,
            Evidence::Silence(_) | Evidence::Delivery(_) => return None,
        };
        is_useful.then_some(kind)
    }

    /// Not a stranger, and not convicted already.
    fn is_convictable(&self, relay: NodeId, station: &Station) -> bool {
        !self.convicted.contains_key(&relay)
            && !matches!(station.standing(relay), Standing::Unknown | Standing::Expelled { .. })
    }

    /// Checks evidence and acts on it.
    pub fn weigh(
        &mut self,
        evidence: Evidence,
        station: &mut Station,
        io: &mut Io,
    ) -> Option<Event> {
        let roster = match evidence {
            Evidence::Proof(_) => station.follower.newest(),
            _ => station.follower.roster_of(batch_of(&evidence))?,
        };
        let fact = check_evidence(roster, &evidence);
        self.false_evidence += u64::from(fact.is_err());
        self.act_on(fact.ok()?, evidence, station, io)
    }

    /// A notice, a refusal or a doubled receipt from the public.
    pub fn take_shown(
        &mut self,
        evidence: Evidence,
        station: &mut Station,
        io: &mut Io,
    ) -> Result<Option<Event>, Decline> {
        let roster = station.follower.roster_of(batch_of(&evidence)).ok_or(Decline::Unknown)?;
        let fact = check_evidence(roster, &evidence).map_err(|_| Decline::Invalid)?;
        Ok(self.act_on(fact, evidence, station, io))
    }

    /// A proof from the public.
    pub fn take_proof(
        &mut self,
        proof: &Proof,
        station: &mut Station,
        io: &mut Io,
    ) -> Result<(), Decline> {
        if self.is_convictable(accused(proof).0, station) {
            let judged = judge(station.follower.network().id(), proof);
            self.false_evidence += u64::from(judged.is_err());
            self.convict(judged.map_err(|_| Decline::Invalid)?, station, io);
        }
        Ok(())
    }

    fn act_on(
        &mut self,
        fact: Fact,
        evidence: Evidence,
        station: &mut Station,
        io: &mut Io,
    ) -> Option<Event> {
        let batch = *batch_of(&evidence);
        let (charge, cause) = match (fact, &evidence) {
            (Fact::Lie(conviction), _) => return Some(Event::Guilty(*conviction)),
            _ if is_future(&batch, station.round) => return None,
            (Fact::Doubled(relay), Evidence::Doubled(both)) => {
                let cause = (Cause::Doubled, both[0].body.hop);
                self.charge((relay, Blame::Relay(relay)), cause, &evidence, station, io);
                return None;
            }
            (Fact::Cut(Blame::Slice { .. }), _) => return Some(Event::Shown(evidence)),
            (Fact::Cut(_), Evidence::Notice(one)) => {
                let closing =
                    Closing { cause: Cause::Notice, hop: one.body.hop, round: batch.round };
                self.close((batch.epoch, batch.cascade), closing, &evidence, station, io);
                return Some(Event::Shown(evidence));
            }
            (Fact::Cut(blame), Evidence::Refusal(one)) => {
                let lapse = Lapse::Refusal(one.clone());
                let cause = lapse.offence().map_or(Cause::Refusal, |_| Cause::Lapse);
                station.liaison.note_lapse(lapse, io.now);
                ((one.signer, blame), (cause, one.body.hop))
            }
            _ => return None,
        };
        self.charge(charge, cause, &evidence, station, io);
        Some(Event::Shown(evidence))
    }

    fn charge(
        &mut self,
        (signer, blame): (NodeId, Blame),
        (cause, hop): (Cause, Hop),
        evidence: &Evidence,
        station: &mut Station,
        io: &mut Io,
    ) {
        let BatchId { epoch, cascade, round, .. } = *batch_of(evidence);
        self.close((epoch, cascade), Closing { cause, hop, round }, evidence, station, io);
        if self.sent.insert((epoch, signer, blame)) {
            self.cuts += 1;
            station.pass_on(evidence.clone(), io);
        }
    }

    /// A hostile relay may keep evidence from its entry, so each of the five is told directly.
    fn close(
        &mut self,
        at: (Epoch, u16),
        closing: Closing,
        evidence: &Evidence,
        station: &Station,
        io: &mut Io,
    ) {
        if self.closures.close(at, closing, station.round, io.now)
            && let Some(roster) = station.follower.roster(at.0)
        {
            let message = codec::encode(&Message::Evidence(evidence.clone()));
            let relays = roster.cascades.get(usize::from(at.1)).into_iter().flatten();
            relays.for_each(|relay| io.send(relay.id, message.clone()));
        }
    }

    pub fn convict(&mut self, conviction: Conviction, station: &mut Station, io: &mut Io) {
        let relay = conviction.relay();
        if self.is_convictable(relay, station) {
            tracing::warn!(relay = %relay.short(), batch = %conviction.batch(), "a relay {}", conviction.lie());
            self.proofs += 1;
            self.spread(&conviction, station, io);
            self.convicted.insert(relay, conviction);
            self.unsaved = true;
        }
    }

    /// Closes every cascade that the relay is in, or will be in, and tells everyone who can act.
    fn spread(&mut self, conviction: &Conviction, station: &mut Station, io: &mut Io) {
        let evidence = Evidence::Proof(conviction.proof().clone());
        let current = station.follower.running(station.round).epoch;
        for roster in station.follower.rosters().filter(|roster| roster.epoch >= current) {
            if let Some((cascade, hop)) = roster.place_of(conviction.relay()) {
                let closing = Closing { cause: Cause::Proof, hop, round: conviction.batch().round };
                self.close((roster.epoch, cascade), closing, &evidence, station, io);
            }
        }
        station.pass_on(evidence, io);
    }

    /// Spreads again the proofs that no document lists, for whoever was cut off or is newly
    /// placed, and forgets the rest.
    pub fn review(&mut self, station: &mut Station, io: &mut Io) {
        let before = self.convicted.len();
        self.convicted.retain(|id, _| !matches!(station.standing(*id), Standing::Expelled { .. }));
        self.unsaved |= self.convicted.len() != before;
        let oldest = station.oldest_epoch();
        self.sent.retain(|(epoch, ..)| *epoch >= oldest);
        self.closures.forget_before(oldest);
        for conviction in self.pending().cloned().collect::<Vec<_>>() {
            self.spread(&conviction, station, io);
        }
    }
}
