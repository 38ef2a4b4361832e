//! The things that reports are made of, and which of them can matter to the next document.
//!
//! Each item that matters fills one [`Slot`], and the slots are bounded by the numbers of relays
//! and seats. No number of clients can therefore make a report longer.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_evidence::{accused, batch_of, check_evidence, judge};
use lanternwire_protocol::{
    Change, Descriptor, Digest, Epoch, Evidence, Hop, NodeId, Round, Signed, Silence, codec,
};

use crate::{Cut, Ledger};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Item {
    /// In a report, it also says that the relay is live.
    Descriptor(Signed<Descriptor>),
    Evidence(Evidence),
    Change(Change),
}

/// What an item is about. A pool or a report holds one item for each slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Slot {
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
        /// The first epoch of the batch's term. A liar's reports stay until they lapse, so a slot
        /// for each repair would let it make every document seven times as long.
        term: Epoch,
        /// The seat that reports.
        accuser: NodeId,
    },
    /// Any other statement about a batch. It matters only if it voids a report of silence, so
    /// these are bounded by the reports of silence, not by slots.
    Answer,
    Ticket(NodeId),
    Newsroom(NodeId),
    Seat(u8),
}

impl Item {
    pub fn digest(&self) -> Digest {
        Digest::of("lanternwire/1/item", &[&codec::bare(self)])
    }

    pub(crate) fn silence(&self) -> Option<&Silence> {
        match self {
            Self::Evidence(Evidence::Silence(silence)) => Some(&silence.body),
            _ => None,
        }
    }

    pub(crate) fn voids(&self, silence: &Silence) -> bool {
        matches!(self, Self::Evidence(evidence) if lanternwire_evidence::voids(evidence, silence))
    }
}

impl Ledger {
    /// The slot that an item claims, unless it couldn't change the next document even if it were
    /// authentic. No signature is checked.
    pub(crate) fn slot(&self, item: &Item) -> Option<Slot> {
        match item {
            Item::Descriptor(Signed { signer, body, .. }) => {
                let fits = body.network == self.network().id()
                    && body.epoch == self.next_epoch()
                    && body.endpoint.peers.is_well_formed();
                (fits && self.serves(*signer)).then_some(Slot::Descriptor(*signer))
            }
            Item::Evidence(evidence) => self.evidence_slot(evidence),
            Item::Change(change) => self.change_slot(change).ok(),
        }
    }

    /// The costly half of the check, for an item that has a slot.
    pub(crate) fn is_authentic(&self, item: &Item) -> bool {
        self.rulebook.is_authentic(self, item)
    }

    /// Whether the item is anything but a report of silence about a round after `now`.
    pub(crate) fn is_due(&self, item: &Item, now: Round) -> bool {
        item.silence().is_none_or(|silence| self.rulebook.is_due(silence, now))
    }

    pub(crate) fn is_signed(&self, item: &Item) -> bool {
        match item {
            Item::Descriptor(descriptor) => descriptor.check().is_ok(),
            Item::Evidence(Evidence::Proof(proof)) => judge(self.network().id(), proof).is_ok(),
            Item::Evidence(evidence) => self
                .roster_of(batch_of(evidence).epoch)
                .is_some_and(|roster| check_evidence(roster, evidence).is_ok()),
            Item::Change(change) => self.check_sponsors(change).is_ok(),
        }
    }

    fn serves(&self, relay: NodeId) -> bool {
        self.record().member(relay).is_some_and(|member| !member.is_expelled())
    }

    fn evidence_slot(&self, evidence: &Evidence) -> Option<Slot> {
        if let Evidence::Proof(proof) = evidence {
            let (relay, ..) = accused(proof);
            return self.serves(relay).then_some(Slot::Proof(relay));
        }
        let batch = *batch_of(evidence);
        let epoch = batch.epoch;
        let roster = self.roster_of(epoch)?;
        let cascade = roster.cascade(&batch).ok()?;
        let unjudged = |hop: Hop| {
            let member = self.record().member(cascade[hop.index()].id)?;
            (!member.is_expelled() && member.judged < epoch).then_some(member.id)
        };
        let cut = |a: Hop, b: Option<Hop>| {
            let ends = Cut::ends(cascade[a.index()].id, cascade[b?.index()].id);
            let cuts = &self.record().cuts;
            let listed = cuts.binary_search_by_key(&ends, |cut| cut.ends);
            (!listed.is_ok_and(|at| cuts[at].epoch >= epoch)).then_some(Slot::Cut { ends, epoch })
        };
        match evidence {
            Evidence::Proof(_) => None,
            Evidence::Doubled(pair) => {
                Some(Slot::Doubled { relay: unjudged(pair[0].body.hop)?, epoch })
            }
            Evidence::Notice(notice) => {
                cut(notice.body.hop, notice.body.against()).or(Some(Slot::Answer))
            }
            Evidence::Refusal(refusal) => {
                cut(refusal.body.hop, refusal.body.hop.previous()).or(Some(Slot::Answer))
            }
            Evidence::Silence(Signed { signer, body, .. }) => {
                let term = self.record().term.first(epoch);
                let accuser = self.rulebook.accuser(roster.seat_of_witness(*signer)?);
                Some(Slot::Silence { relay: unjudged(body.hop)?, term, accuser })
            }
            Evidence::Receipt(_) | Evidence::Return(_) | Evidence::Delivery(_) => {
                Some(Slot::Answer)
            }
        }
    }
}

impl Slot {
    /// Whether an item in this slot could void a report of silence.
    pub fn may_void(&self) -> bool {
        matches!(self, Self::Answer | Self::Cut { .. })
    }
}
