//! What servers say, and what the witness's own loops show, as it bears on cases.

use lanternwire_evidence::batch_of;
use lanternwire_machine::{Io, NodeId, Now};
use lanternwire_protocol::{Account, BatchId, Evidence, Step, Trail, Verdict, codec};

use super::recall::Asker;
use super::{Cases, Grounds};
use crate::case::reply;
use crate::event::{Event, Events};
use crate::examiner::Job;
use crate::loops::Sign;
use crate::station::Station;

/// What a server's statement came to.
pub enum Heard {
    Forged,
    /// It is in its case, and of no use elsewhere.
    Filed,
    /// A notice or refusal that is new to its case.
    Charge,
    /// It may be of use outside a case, at its sender's expense.
    Unasked,
}

impl Cases {
    /// A statement for an open case is always read, since it may clear a relay.
    pub fn hear(&mut self, evidence: &Evidence) -> Heard {
        let alone = matches!(evidence, Evidence::Proof(_) | Evidence::Doubled(_));
        let case = self.open.get_mut(batch_of(evidence)).filter(|_| !alone);
        match (case.map(|case| case.add(evidence)), evidence) {
            (Some(Err(_)), _) => Heard::Forged,
            (Some(Ok(true)), Evidence::Notice(_) | Evidence::Refusal(_)) => Heard::Charge,
            (None, _) => Heard::Unasked,
            (Some(Ok(_)), _) => Heard::Filed,
        }
    }

    /// Whether a case has this very notice or refusal.
    pub fn holds(&self, evidence: &Evidence) -> bool {
        self.open.get(batch_of(evidence)).is_some_and(|case| case.dossier.holds(evidence))
    }

    /// The statements in a relay's trail. Its arrival also shows that the relay is answering.
    pub fn hear_trail(&mut self, from: NodeId, trail: &Trail) -> Option<Event> {
        let case = self.open.get_mut(&trail.batch)?;
        let hop = case.hop_of(from)?;
        let outcome = case.add_trail(trail);
        case.hear(hop);
        outcome.is_err().then_some(Event::Forged(from))
    }

    /// A relay's word that it never took a batch.
    pub fn hear_denial(&mut self, from: NodeId, batch: &BatchId) {
        if let Some(case) = self.open.get_mut(batch) {
            case.denials.extend(case.hop_of(from));
        }
    }

    /// A relay's word that it can't know whether it took a batch.
    pub fn hear_abstention(&mut self, from: NodeId, batch: &BatchId) {
        if let Some(case) = self.open.get_mut(batch) {
            case.abstentions.extend(case.hop_of(from));
        }
    }

    /// A relay's word that its link had too little time for a step.
    pub fn hear_waiver(
        &mut self,
        from: NodeId,
        (batch, step): (BatchId, Step),
        station: &Station,
        now: Now,
    ) {
        if let Some(case) = self.admit(batch, (Grounds::Bare, None), &station.follower, now) {
            case.waivers.extend(case.hop_of(from).map(|hop| (step, hop)));
        }
    }

    /// What another witness has seen of a batch that is past a limit.
    pub fn hear_account(
        &mut self,
        from: NodeId,
        account: &Account,
        station: &Station,
        events: &mut Events,
        io: &mut Io,
    ) {
        let (batch, follower) = (account.trail.batch, &station.follower);
        self.recall.fetch(&batch, Asker::Witness(from), station, io);
        let Some(case) = self.admit(batch, (Grounds::Signed, None), follower, io.now) else {
            return;
        };
        if case.add_account(account, follower.newest()).is_err() {
            return events.push_back(Event::Forged(from));
        }
        self.conclude(&batch, station, events, io);
        let case = &self.open[&batch];
        if let Some(message) = reply(account, case.verdict.as_ref(), &case.roster) {
            io.send(from, codec::encode(&message));
        }
    }

    pub fn read_sign(&mut self, sign: Sign, station: &Station, events: &mut Events, io: &mut Io) {
        match sign {
            Sign::Returned(pair, digest, blank) => {
                let batch = pair.0.body.batch;
                events.push_back(Event::LoopBack(batch, digest));
                if let Some(case) = self.open.get_mut(&batch) {
                    case.lost_loops.retain(|sent| sent.digest(0) != digest);
                }
                let outlook = station.outlook(io.now);
                if pair.1.body.failed.iter().any(|mailbox| outlook.can_carry_to(*mailbox)) {
                    self.file(&Evidence::Receipt(Box::new(pair.0.clone())), station, io.now);
                }
                self.record(&batch, Verdict::Returned(pair), station, events, io);
                events.extend(blank.map(|sent| Event::Wanted(batch, Job::Blank(sent))));
            }
            Sign::Damaged(sent, answer) => {
                events.push_back(Event::Wanted(sent.batch, Job::Loop(sent, answer)));
            }
            Sign::Stray(sent) => {
                events.push_back(Event::Wanted(sent.batch, Job::Missing(sent)));
            }
            Sign::Missing(sent, receipt) => {
                if self.verdicts.has_returned(&sent.batch) {
                    events.push_back(Event::Returned(sent.batch));
                } else if let Some(case) = self.file(&Evidence::Receipt(receipt), station, io.now) {
                    case.lost_loops.push((*sent).clone());
                }
                // The batch may never come back, and a stall must not hide a drop before it.
                events.push_back(Event::Wanted(sent.batch, Job::Missing(sent)));
            }
        }
    }
}
