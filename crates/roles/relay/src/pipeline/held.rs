//! One batch at one hop, from its receipt until nobody can need it any more.

use std::collections::BTreeMap;

use lanternwire_evidence::Chain;
use lanternwire_machine::{Awake, Bytes, Duration, NodeId, Steady};
use lanternwire_protocol::{
    Answers, BatchId, Delivery, Hop, MailboxId, Owed, Round, Schedule, Signed, bulk,
};
use lanternwire_signer::{AnswerSet, Pending, Sealed};

use super::loops::Loops;
use crate::node::Cx;

/// How often one peer is sent the same thing again. A request is a few bytes and a batch is megabytes.
const RESENDS: u8 = 24;
/// The rounds for which a batch stays in memory after its return, for the questions that follow.
const RETURNED_ROUNDS: u64 = 6;

pub struct HeldBatch {
    pub chain: Chain,
    /// Taken when the answers are sealed, which is why there is only ever one set. A batch that
    /// was rebuilt after a restart never has it.
    pub pending: Option<Pending>,
    pub loops: Loops,
    /// The encoded batch for the next relay, until the one after has signed for it or it returns.
    pub onward: Option<Stored>,
    /// At the exit, the slices that no mailbox has signed for, or all of them until it returns.
    pub parcels: Vec<Parcel>,
    /// At the exit: when the slices had left, all that the relay had been hindered by then, and the
    /// bytes of earlier batches' slices that were in line before them.
    pub posted: Option<(Awake, Duration, usize)>,
    /// How long it had waited, unhindered, when it last tried other ways to the mailboxes.
    pub retried: Duration,
    pub has_looked_again: bool,
    /// Answers that wait for a list which was lost.
    pub unchecked: Option<Box<Answers>>,
    /// The mailboxes to which this hop has passed the exit's slice, and whether each has answered.
    pub passed: BTreeMap<MailboxId, bool>,
    /// The round of its return, and the encoded answers for the previous relay.
    pub returned: Option<(Round, Option<Bytes>)>,
    /// Its return, until the trail is saved. Whoever is shown that may ask for the lists behind it.
    pub sealed: Option<Sealed>,
    /// The answers of a lost batch may still come.
    pub is_lost: bool,
    pub is_unsaved: bool,
    resent: BTreeMap<(NodeId, Owed), Resent>,
}

#[derive(Default)]
struct Resent {
    count: u8,
    next: Steady,
    is_long: bool,
}

/// One mailbox's slice of one batch.
pub struct Parcel {
    pub mailbox: MailboxId,
    /// The encoded slice, until it is delivered, and its length.
    pub message: Stored,
    pub len: usize,
    pub run: std::ops::Range<usize>,
    /// The replica that was asked last.
    pub replica: usize,
    pub retries: usize,
    pub delivered: Option<(Signed<Delivery>, AnswerSet)>,
}

/// An encoded batch or slice.
#[derive(Clone)]
pub enum Stored {
    Memory(Bytes),
    /// Its offset and length in the batch's spill file.
    Spilled(u64, usize),
}

impl HeldBatch {
    pub fn new(chain: Chain, pending: Option<Pending>, loops: Loops) -> Self {
        Self {
            chain,
            pending,
            loops,
            onward: None,
            parcels: Vec::new(),
            posted: None,
            retried: Duration::ZERO,
            has_looked_again: false,
            unchecked: None,
            passed: BTreeMap::new(),
            returned: None,
            sealed: None,
            is_lost: false,
            is_unsaved: false,
            resent: BTreeMap::new(),
        }
    }

    pub fn is_waiting(&self) -> bool {
        self.returned.is_none() && !self.is_lost
    }

    /// The packets that the entry signed for.
    pub fn entered(&self) -> usize {
        self.taken_by(Hop::ENTRY)
    }

    pub fn taken_by(&self, hop: Hop) -> usize {
        self.chain.receipt(hop).map_or(0, |receipt| receipt.body.input.count as usize)
    }

    pub fn added_by(&self, hop: Hop) -> usize {
        let passed = self.chain.receipt(hop).map_or(0, |one| one.body.output.count as usize);
        passed.saturating_sub(self.taken_by(hop))
    }

    /// Leaves its twelve lists to the disk, once that has them and nothing more can come or go with them.
    pub fn shed_lists(&mut self, cx: &Cx) {
        if matches!(self.returned, Some((_, None)))
            && self.chain.packets(0).is_some()
            && self.sealed.is_none()
            && self.chain.failed().is_empty()
            && cx.node.trails.is_durable(self.chain.batch())
        {
            self.chain = self.chain.without_lists();
        }
    }

    pub fn is_held(&self, now: Round) -> bool {
        let until = match self.returned.as_ref().filter(|_| self.parcels.is_empty()) {
            // A late delivery may still come.
            Some((returned, _)) if !self.chain.failed().is_empty() => {
                *returned + Schedule::DELIVERY_ROUNDS
            }
            Some((returned, _)) => *returned + RETURNED_ROUNDS,
            None => Schedule::last_held(self.chain.batch().round),
        };
        now <= until || self.is_unsaved || self.sealed.is_some()
    }

    pub fn forget_onward(&mut self, cx: &mut Cx) {
        if let Some(Stored::Spilled(..)) = self.onward.take() {
            cx.node.spilled.remove(self.chain.batch());
        }
    }

    /// Has the trail written.
    pub fn save(&mut self, cx: &mut Cx) {
        cx.node.trails.save_trail(self.chain.trail());
        if self.returned.is_some() {
            cx.node.packets.remove(self.chain.batch());
        }
        self.is_unsaved = false;
    }

    /// Notes the first copy of something. A long one may wait its turn on a full line, where a second
    /// would only hold up what is behind it, so its copies are a round apart. With room to spare the
    /// first may go sooner, so that one lost message makes no link late.
    pub fn note_sent(&mut self, to: NodeId, what: Owed, bytes: &[u8], cx: &Cx) {
        if bulk::is_long(bytes) {
            let eighths = if cx.is_overloaded() { 8 } else { 3 };
            let next = cx.io.now.steady + cx.params().round() * eighths / 8;
            self.resent.insert((to, what), Resent { count: 0, next, is_long: true });
        }
    }

    /// Counts a resend, unless this peer has had its share.
    pub fn may_resend(&mut self, to: NodeId, what: Owed, cx: &mut Cx) -> bool {
        let (params, now) = (cx.params(), cx.io.now.steady);
        let Resent { count, next, is_long } = self.resent.entry((to, what)).or_default();
        let allowed = *count < RESENDS && now >= *next;
        if allowed {
            let is_slow = *is_long || cx.is_witness(to);
            *next = now + if is_slow { params.round() } else { params.schedule().nudge() / 2 };
            *count += 1;
            cx.node.totals.resends += 1;
        }
        allowed
    }
}

impl Stored {
    pub fn fetch(&self, batch: &BatchId, cx: &mut Cx) -> Option<Bytes> {
        match self {
            Self::Memory(bytes) => Some(bytes.clone()),
            Self::Spilled(offset, len) => {
                cx.node.spilled.load_part(batch, (*offset, *len), cx.io.disk).map(Bytes::from)
            }
        }
    }

    pub fn in_memory(&self) -> &[u8] {
        match self {
            Self::Memory(bytes) => bytes,
            Self::Spilled(..) => &[],
        }
    }
}
