//! The things that reports are made of, and which of them can matter to the next document.
//!
//! Each item that matters has one [`Subject`], and the subjects are bounded by the numbers of relays
//! and seats. No number of clients can therefore make a report longer.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_evidence::{accused, batch_of, check_evidence, check_reports, judge};
use lanternwire_protocol::{
    BatchId, ByRelay, Change, Charter, Descriptor, Digest, Dispute, Epoch, Evidence, Hop, NodeId,
    Seat, Seen, Setback, Signed, Silence, Withdrawn, codec,
};

use crate::{Cut, Lapse, Late, Ledger, Snub};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Item {
    /// In a report, it also says that the relay is live.
    Descriptor(Signed<Descriptor>),
    Evidence(Evidence),
    Change(Change),
    Lapse(Lapse),
    /// It stands in for its witness's report of silence.
    Snub(Signed<Snub>),
    /// Only under rules 2.
    Late(Signed<Late>),
    Dispute(Signed<Dispute>),
    Setback(Signed<Setback>),
    Loss(Loss),
    /// The packets that phones offer the whole network in a round, as the reporting seat reckons them.
    /// No pool holds one.
    Demand(u32),
}

/// Enough witnesses' word to include an honest one's, that a batch missed a step's limit. It cuts
/// that step's link. A notice can't, since the step may have come after all.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Loss {
    pub seen: Vec<Signed<Seen>>,
    /// The seats of those that took new keys after the batch's directory.
    pub heirs: Vec<Signed<Seat>>,
}

/// What an item is about. A pool or a report holds one item for each subject.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    Descriptor(NodeId),
    Proof(NodeId),
    Doubled {
        relay: NodeId,
        epoch: Epoch,
    },
    Cut {
        ends: [NodeId; 2],
        epoch: Epoch,
    },
    Silence {
        relay: NodeId,
        /// The first epoch of the batch's term. A liar's reports stay until they lapse, so a subject
        /// for each repair would let it make every document seven times as long.
        term: Epoch,
        /// The seat that reports.
        accuser: NodeId,
    },
    /// Any other statement about a batch. It matters only if it voids a report of silence, so
    /// these are bounded by the reports of silence, not by subjects.
    Answer,
    Lapse(NodeId),
    Late {
        relay: NodeId,
        seat: u8,
    },
    Ticket(NodeId),
    Newsroom(NodeId),
    Seat(u8),
    /// By its signer.
    Dispute(NodeId),
    Setback(NodeId),
    Withdrawal(Withdrawn),
    Charter,
    /// By the seat's root.
    Gateways(NodeId),
    Demand,
}

impl Item {
    pub fn digest(&self) -> Digest {
        Digest::of("lanternwire/1/item", &[&codec::bare(self)])
    }

    /// Whether it comes from relays' pings. An authority takes those from its own witness alone, so
    /// that each report speaks for what one seat has heard.
    pub(crate) fn is_firsthand(&self) -> bool {
        matches!(self, Self::Descriptor(_) | Self::Dispute(_) | Self::Setback(_))
    }

    pub(crate) fn is_change(&self) -> bool {
        matches!(self, Self::Change(_))
    }

    pub(crate) fn charter(&self) -> Option<&Charter> {
        match self {
            Self::Change(Change::Charter(amendment)) => Some(&amendment.signed.charter),
            _ => None,
        }
    }

    pub fn silence(&self) -> Option<&Silence> {
        match self {
            Self::Evidence(Evidence::Silence(silence)) => Some(&silence.body),
            Self::Snub(snub) => Some(&snub.body.0),
            _ => None,
        }
    }
}

impl Ledger {
    /// The subject that an item claims, unless it couldn't change the next document even if it were
    /// authentic. No signature is checked.
    pub(crate) fn subject(&self, item: &Item) -> Option<Subject> {
        match item {
            _ if !self.rulebook.admits(item) => None,
            Item::Descriptor(Signed { signer, body, .. }) => {
                let fits = body.network == self.network().id()
                    && (body.epoch == self.next_epoch()
                        || self.rulebook.stands(self, *signer, body))
                    && body.endpoint.peers.is_well_formed();
                (fits && self.record().serves(*signer)).then_some(Subject::Descriptor(*signer))
            }
            Item::Evidence(evidence) => self.evidence_subject(evidence),
            Item::Change(change) => self.change_subject(change).ok(),
            Item::Lapse(lapse) => {
                let (batch, hop) = lapse.offence().map(|_| lapse.place())?;
                self.unjudged(batch, hop).map(Subject::Lapse)
            }
            Item::Snub(snub) => self.silence_subject(snub.signer, &snub.body.0),
            Item::Late(late) => self.rulebook.late_subject(self, late.signer, &late.body),
            Item::Dispute(one) => self.quarrel(&one.body).map(|_| Subject::Dispute(one.signer)),
            Item::Setback(one) => self.pleader(&one.body).map(Subject::Setback),
            Item::Demand(_) => self.rulebook.rules().has_sixth_layout().then_some(Subject::Demand),
            Item::Loss(loss) => {
                let Seen { batch, missing } = loss.seen.first()?.body;
                let [near, far] = missing.link();
                self.cut_subject(&batch, near, missing.across(near).and(Some(far)))
            }
        }
    }

    pub(crate) fn voids(&self, answer: &Item, silence: &Silence) -> bool {
        matches!(answer, Item::Evidence(evidence) if self.rulebook.voids(evidence, silence))
    }

    /// The costly half of the check, for an item that has a subject.
    pub(crate) fn is_authentic(&self, item: &Item) -> bool {
        match item {
            Item::Descriptor(descriptor) => self.believes(descriptor),
            Item::Evidence(evidence) => {
                let fault = match (evidence, self.roster_of(batch_of(evidence).epoch)) {
                    (Evidence::Proof(proof), _) => judge(self.network().id(), proof).err(),
                    (_, Some(roster)) => check_evidence(roster, evidence).err(),
                    (_, None) => return false,
                };
                fault.is_none_or(|fault| self.rulebook.overlooks(evidence, &fault))
            }
            Item::Change(change) => self.check_sponsors(change).is_ok(),
            Item::Lapse(Lapse::Drain(drain)) => self.is_by_relay(drain),
            Item::Lapse(Lapse::Refusal(refusal)) => self.is_by_relay(refusal),
            // Their subjects show that the signer was a witness.
            Item::Snub(snub) => snub.check().is_ok(),
            Item::Late(late) => late.check().is_ok(),
            Item::Dispute(dispute) => self.is_by_relay(dispute),
            Item::Setback(setback) => self.is_by_relay(setback),
            // The report's own signature covers it.
            Item::Demand(_) => true,
            Item::Loss(Loss { seen, heirs }) => {
                let roster = seen.first().and_then(|one| self.roster_of(one.body.batch.epoch));
                roster.is_some_and(|roster| check_reports(roster, seen, heirs).is_ok())
            }
        }
    }

    fn is_by_relay<T: ByRelay>(&self, statement: &Signed<T>) -> bool {
        let roster = self.roster_of(statement.body.place().0.epoch);
        roster.is_some_and(|roster| roster.check(statement).is_ok())
    }

    fn can_be_expelled(&self, relay: NodeId) -> bool {
        self.record().member(relay).is_some_and(|member| !member.is_expelled())
    }

    /// The relay at a place, if it has yet to answer for that epoch.
    pub fn unjudged(&self, batch: &BatchId, hop: Hop) -> Option<NodeId> {
        let relay = self.roster_of(batch.epoch)?.relay(batch, hop).ok()?;
        let member = self.record().member(relay.id)?;
        (!member.has_left() && member.judged < batch.epoch).then_some(member.id)
    }

    fn silence_subject(
        &self,
        witness: NodeId,
        Silence { batch, hop, .. }: &Silence,
    ) -> Option<Subject> {
        let term = self.record().term.first(batch.epoch);
        let accuser = self.rulebook.accuser(self.roster_of(batch.epoch)?.seat_of_witness(witness)?);
        Some(Subject::Silence { relay: self.unjudged(batch, *hop)?, term, accuser })
    }

    fn cut_subject(&self, batch: &BatchId, one: Hop, other: Option<Hop>) -> Option<Subject> {
        let (epoch, cuts) = (batch.epoch, &self.record().cuts);
        let cascade = self.roster_of(epoch)?.cascade(batch).ok()?;
        let ends = Cut::ends(cascade[one.index()].id, cascade[other?.index()].id);
        // One subject for the whole term, or refusals in each repair could fill every report.
        let epoch =
            if self.lasts_the_term(ends, epoch) { self.record().term.first(epoch) } else { epoch };
        let listed = cuts.binary_search_by_key(&ends, |cut| cut.ends);
        let counts = self.is_recent(epoch) || !self.record().term.is_repair(epoch);
        (counts && !listed.is_ok_and(|at| cuts[at].epoch >= epoch))
            .then_some(Subject::Cut { ends, epoch })
    }

    /// Whether evidence against a link counts until the draw, however many repairs come first.
    fn lasts_the_term(&self, ends: [NodeId; 2], epoch: Epoch) -> bool {
        let mut drawn = self.record().term.drawn.iter().flat_map(|five| five.windows(2));
        self.rulebook.lasts_the_term(self, epoch)
            && drawn.any(|two| Cut::ends(two[0], two[1]) == ends)
    }

    fn evidence_subject(&self, evidence: &Evidence) -> Option<Subject> {
        if let Evidence::Proof(proof) = evidence {
            let (relay, ..) = accused(proof);
            return self.can_be_expelled(relay).then_some(Subject::Proof(relay));
        }
        let batch = *batch_of(evidence);
        let epoch = batch.epoch;
        self.roster_of(epoch)?.cascade(&batch).ok()?;
        let cut = |a, b| self.cut_subject(&batch, a, b).or(Some(Subject::Answer));
        match evidence {
            Evidence::Proof(_) => None,
            Evidence::Doubled(pair) => {
                Some(Subject::Doubled { relay: self.unjudged(&batch, pair[0].body.hop)?, epoch })
            }
            Evidence::Notice(Signed { body, .. }) => {
                cut(body.hop, body.against().filter(|_| self.rulebook.cuts_early()))
            }
            Evidence::Refusal(refusal) => cut(refusal.body.hop, refusal.body.hop.previous()),
            Evidence::Silence(report) => self.silence_subject(report.signer, &report.body),
            Evidence::Receipt(_) | Evidence::Return(_) | Evidence::Delivery(_) => {
                Some(Subject::Answer)
            }
        }
    }
}

impl Subject {
    /// Whether an item on this subject could void a report of silence.
    pub fn may_void(&self) -> bool {
        matches!(self, Self::Answer | Self::Cut { .. })
    }
}
