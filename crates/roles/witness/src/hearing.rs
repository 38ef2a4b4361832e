//! Taking evidence from relays and other witnesses, and passing on what is checked and new.
//!
//! What goes to the authority is bounded by the number of relays: one proof a relay, one doubled
//! receipt a relay an epoch, and one notice or refusal for each end of a link an epoch.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_evidence::{Blame, Conviction, Fact, accused, batch_of, check_evidence, judge};
use lanternwire_machine::{Disk, Io, NodeId};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    BatchId, Complaint, Drain, Epoch, Evidence, Finding, Hop, Network, Notice, Owed, Params, Proof,
    Roster, Signed, Standing, Trail, Unaccounted, codec,
};
use lanternwire_store::snapshot;

use crate::Witness;
use crate::cases::is_future;
use crate::closures::{Cause, Closing};
use crate::peers::Spending;
use crate::station::Station;

const PROOFS: (&str, u16) = ("proofs", 1);
/// A drain may name a round this far ahead.
const DRAIN_ROUNDS: u64 = 16;

/// What has gone to the authority.
#[derive(Default)]
pub struct Charges {
    /// Proofs that no document lists yet. They survive a restart.
    convicted: BTreeMap<NodeId, Conviction>,
    unsaved: bool,
    /// Each signer with the link that it named, or with itself for a doubled receipt.
    sent: BTreeSet<(Epoch, NodeId, Blame)>,
}

impl Charges {
    pub fn open(network: &Network, disk: &mut dyn Disk) -> Result<Self, lanternwire_store::Error> {
        let proofs: Vec<Proof> = snapshot::load(disk, PROOFS.0, PROOFS.1)?.unwrap_or_default();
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
}

impl Witness {
    /// Evidence from a server. A statement for an open case is always read, since it may clear a
    /// relay. Any other is charged to its sender's allowance.
    pub(crate) fn hear(&mut self, from: NodeId, evidence: Evidence, io: &mut Io) {
        let batch = *batch_of(&evidence);
        let alone = matches!(evidence, Evidence::Proof(_) | Evidence::Doubled(_));
        let weighty =
            match self.cases.get(&batch).filter(|_| !alone).map(|case| case.add(&evidence)) {
                Some(Ok(new)) if matches!(evidence, Evidence::Notice(_) | Evidence::Refusal(_)) => {
                    new
                }
                Some(Ok(_)) => {
                    matches!(evidence, Evidence::Return(_))
                        && self.is_worth_checking(from, &evidence, io)
                }
                Some(Err(_)) => return self.strike(from),
                None => self.is_worth_checking(from, &evidence, io),
            };
        if weighty {
            self.weigh(evidence, io);
        }
    }

    /// The free checks come before the allowance, because an honest relay sends statements with
    /// every trail, and a flood of complaints must not use up its say.
    fn is_worth_checking(&mut self, from: NodeId, evidence: &Evidence, io: &Io) -> bool {
        let batch = batch_of(evidence);
        let (useful, kind) = match evidence {
            Evidence::Proof(proof) => (self.is_convictable(accused(proof).0), Spending::Proofs),
            Evidence::Doubled(_) => (true, Spending::Proofs),
            Evidence::Notice(Signed {
                body: Notice { missing: Owed::Slice(mailbox), .. }, ..
            }) => {
                let recent = self.round < batch.round + Params::DELIVERY_ROUNDS;
                (recent && self.station.outlook(io.now).can_carry_to(*mailbox), Spending::Slices)
            }
            Evidence::Notice(_) | Evidence::Refusal(_) => (true, Spending::Statements),
            Evidence::Return(one) => {
                let newest = self.health(batch.epoch, batch.cascade).returned < Some(batch.round);
                (one.body.hop == Hop::ENTRY && newest, Spending::Statements)
            }
            Evidence::Receipt(_) | Evidence::Silence(_) | Evidence::Delivery(_) => {
                (self.station.follower.newest().is_witness(from), Spending::Statements)
            }
        };
        useful && self.allow(from, kind)
    }

    /// The statements in a relay's trail. Its arrival also shows that the relay is answering.
    pub(crate) fn hear_trail(&mut self, from: NodeId, trail: &Trail) {
        self.station.note_answer(from, trail, self.round);
        let Some(case) = self.cases.get(&trail.batch) else { return };
        let Some(hop) = case.hop_of(from) else { return };
        let outcome = statements(trail).try_for_each(|one| case.add(&one).map(drop));
        case.hear(hop);
        if outcome.is_err() {
            self.strike(from);
        }
    }

    pub(crate) fn hear_drain(&mut self, from: NodeId, drain: &Signed<Drain>, io: &mut Io) {
        let Drain { batch, hop } = drain.body;
        // An entry also answers with a drain when asked for a batch that it never made.
        let current = (self.round - 1..=self.round + DRAIN_ROUNDS).contains(&batch.round);
        let signed = |roster: &Roster| roster.check(drain).is_ok();
        if current
            && self.allow(from, Spending::Statements)
            && self.station.follower.roster_of(&batch).is_some_and(signed)
        {
            let closing = Closing { cause: Cause::Drain, hop, round: batch.round };
            self.closures.close((batch.epoch, batch.cascade), closing, self.round, io.now);
        }
    }

    pub(crate) fn hear_unaccounted(&mut self, from: NodeId, report: Signed<Unaccounted>) {
        let case = self.cases.get(&report.body.batch).filter(|_| from == report.signer);
        if case.is_some_and(|case| case.dossier.add_unaccounted(&case.roster, report).is_err()) {
            self.strike(from);
        }
    }

    /// Not a stranger, and not convicted already.
    pub(crate) fn is_convictable(&self, relay: NodeId) -> bool {
        !self.charges.convicted.contains_key(&relay)
            && !matches!(
                self.station.standing(relay),
                Standing::Unknown | Standing::Expelled { .. }
            )
    }

    /// Checks evidence and acts on it.
    pub(crate) fn weigh(&mut self, evidence: Evidence, io: &mut Io) {
        let follower = &self.station.follower;
        let roster = match evidence {
            Evidence::Proof(_) => Some(follower.newest()),
            _ => follower.roster_of(batch_of(&evidence)),
        };
        match roster.map(|roster| check_evidence(roster, &evidence)) {
            Some(Ok(fact)) => self.act_on(fact, evidence, io),
            Some(Err(_)) => self.totals.false_evidence += 1,
            None => {}
        }
    }

    pub(crate) fn act_on(&mut self, fact: Fact, evidence: Evidence, io: &mut Io) {
        let batch = *batch_of(&evidence);
        match (fact, &evidence) {
            (Fact::Lie(conviction), _) => self.convict(*conviction, io),
            _ if is_future(&batch, self.round) => {}
            (Fact::Doubled(relay), Evidence::Doubled(both)) => {
                let charge = (relay, Blame::Relay(relay));
                self.charge(charge, (Cause::Doubled, both[0].body.hop), evidence, io);
            }
            (Fact::Cut(Blame::Slice { .. }), _)
            | (_, Evidence::Receipt(_) | Evidence::Silence(_)) => {
                self.file(&evidence, io);
            }
            (Fact::Cut(blame), Evidence::Notice(one)) => {
                self.file(&evidence, io);
                self.charge((one.signer, blame), (Cause::Notice, one.body.hop), evidence, io);
            }
            (Fact::Cut(blame), Evidence::Refusal(one)) => {
                self.file(&evidence, io);
                self.charge((one.signer, blame), (Cause::Refusal, one.body.hop), evidence, io);
            }
            (_, Evidence::Return(one)) if one.body.hop == Hop::ENTRY => {
                self.closures.returned(&batch)
            }
            _ => {}
        }
    }

    fn charge(
        &mut self,
        (signer, blame): (NodeId, Blame),
        (cause, hop): (Cause, Hop),
        evidence: Evidence,
        io: &mut Io,
    ) {
        let BatchId { epoch, cascade, round, .. } = *batch_of(&evidence);
        self.close((epoch, cascade), Closing { cause, hop, round }, &evidence, io);
        if self.charges.sent.insert((epoch, signer, blame)) {
            self.totals.cuts += 1;
            self.station.follower.tell_witnesses(&Message::Evidence(evidence.clone()), io);
            self.station.liaison.submit(evidence);
        }
    }

    /// A hostile relay may keep evidence from its entry, so each of the five is told directly.
    fn close(&mut self, at: (Epoch, u16), closing: Closing, evidence: &Evidence, io: &mut Io) {
        if self.closures.close(at, closing, self.round, io.now)
            && let Some(roster) = self.station.follower.roster(at.0)
        {
            let message = codec::encode(&Message::Evidence(evidence.clone()));
            let relays = roster.cascades.get(usize::from(at.1)).into_iter().flatten();
            relays.for_each(|relay| io.send(relay.id, message.clone()));
        }
    }

    pub(crate) fn convict(&mut self, conviction: Conviction, io: &mut Io) {
        let relay = conviction.relay();
        if self.is_convictable(relay) {
            tracing::warn!(relay = %relay.short(), batch = %conviction.batch(), "a relay {}", conviction.lie());
            self.totals.proofs += 1;
            self.spread(&conviction, io);
            self.charges.convicted.insert(relay, conviction);
            self.charges.unsaved = true;
        }
    }

    /// Closes every cascade that the relay is in, or will be in, and tells everyone who can act.
    fn spread(&mut self, conviction: &Conviction, io: &mut Io) {
        let evidence = Evidence::Proof(conviction.proof().clone());
        let follower = &self.station.follower;
        let current = follower.running(self.round).epoch;
        let rosters = follower.rosters().filter(|roster| roster.epoch >= current);
        let places = rosters.filter_map(|one| Some((one.epoch, one.place_of(conviction.relay())?)));
        for (epoch, (cascade, hop)) in places.collect::<Vec<_>>() {
            let closing = Closing { cause: Cause::Proof, hop, round: conviction.batch().round };
            self.close((epoch, cascade), closing, &evidence, io);
        }
        self.station.follower.tell_witnesses(&Message::Evidence(evidence.clone()), io);
        self.station.liaison.submit(evidence);
    }

    /// Spreads again the proofs that no document lists, for whoever was cut off or is newly
    /// placed, and forgets the rest.
    pub(crate) fn review_charges(&mut self, io: &mut Io) {
        let Charges { convicted, unsaved, sent } = &mut self.charges;
        let before = convicted.len();
        convicted.retain(|id, _| !matches!(self.station.standing(*id), Standing::Expelled { .. }));
        *unsaved |= convicted.len() != before;
        let oldest = self.station.oldest_epoch();
        sent.retain(|(epoch, ..)| *epoch >= oldest);
        self.closures.forget_before(oldest);
        for conviction in self.charges.pending().cloned().collect::<Vec<_>>() {
            self.spread(&conviction, io);
        }
    }
}

/// A trail's receipts and returns, unchecked.
pub fn statements(trail: &Trail) -> impl Iterator<Item = Evidence> {
    let hops = Hop::all().count();
    let receipts = trail.receipts.iter().take(hops).cloned().map(Box::new).map(Evidence::Receipt);
    receipts
        .chain(trail.back.returns.iter().take(hops).cloned().map(Box::new).map(Evidence::Return))
}
