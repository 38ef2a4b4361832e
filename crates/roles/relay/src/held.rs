//! One batch at one hop, from its receipt until nobody can need it any more.

use std::collections::BTreeMap;

use lanternwire_evidence::Chain;
use lanternwire_machine::{Bytes, Duration, NodeId, Now, Steady};
use lanternwire_protocol::{Hop, MailboxId, Owed, Round, Schedule, Verdict};
use lanternwire_signer::Pending;

use crate::exit::Parcel;
use crate::loops::Loops;
use crate::node::Cx;
use crate::stowage::Goods;
use crate::timers::{RESEND_ROUNDS, Watch};

/// How often one peer is sent the same packets again, and the same answers or lists. Packets are
/// held only while a batch is stuck, and failing to show them can suspend.
const RESENDS: (u8, u8) = (8, 3);

pub struct HeldBatch {
    pub chain: Chain,
    /// Taken when the answers are sealed, which is why there is only ever one set. A batch that
    /// was rebuilt after a restart never has it.
    pub pending: Option<Pending>,
    pub loops: Loops,
    /// The encoded batch for the next relay, until the one after has signed for it or it returns.
    pub onward: Option<Goods>,
    /// At the exit, the slices that no mailbox has signed for, or all of them until it returns.
    pub parcels: Vec<Parcel>,
    /// The mailboxes to which this hop has passed the exit's slice, and whether each has answered.
    pub passed: BTreeMap<MailboxId, bool>,
    /// Its place in the order in which this relay sent batches on.
    pub sent: u64,
    /// How many hops it knows to have signed from receipts that came alone.
    pub heard: usize,
    pub state: BatchState,
    /// From when the trail is next to be written.
    pub save_at: Option<Steady>,
    resent: BTreeMap<(NodeId, Owed, usize), (u8, Steady)>,
}

pub enum BatchState {
    /// Sent on, with neither its answers back nor a word against it.
    Forwarded(Box<Wait>),
    /// A notice or a refusal has ended the wait. The answers may still come.
    Stalled(Verdict),
    /// With the round of its return, and the encoded answers for the previous relay.
    Returned(Round, Option<Bytes>),
}

/// The wait for whatever comes next from downstream.
#[derive(Default)]
pub struct Wait {
    pub watch: Watch,
    /// The wait that follows the next hop's list, if its receipt has come first.
    pub after_list: Option<Watch>,
    /// How long the batch may take to cross a link, behind those that were sent before it.
    pub transit: Duration,
    /// Whether the next hop has had a part of it, or of one ahead of it, and not yet the rest.
    pub is_crossing: bool,
    /// Whether the next hop has been told that the watch is about to end.
    pub has_hurried: bool,
    /// When the entry next asks the later hops for their receipts, in its unhindered time.
    pub ask_at: Option<Duration>,
    /// The wait once the batch's time is up, which no news starts again.
    pub overtime: Watch,
    /// Whether its receipts so far are being saved because it has waited into its last round.
    pub overdue: bool,
}

impl Wait {
    /// The batch, or one ahead of it, has moved on.
    pub fn start_again(&mut self, now: Now) {
        match &mut self.after_list {
            Some(later) => *later = Watch::starting(now),
            None => (self.watch, self.has_hurried) = Default::default(),
        }
    }
}

impl HeldBatch {
    pub fn new(
        chain: Chain,
        pending: Option<Pending>,
        loops: Loops,
        (sent, transit): (u64, Duration),
    ) -> Self {
        Self {
            chain,
            pending,
            loops,
            onward: None,
            parcels: Vec::new(),
            passed: BTreeMap::new(),
            sent,
            heard: 0,
            state: BatchState::Forwarded(Box::new(Wait { transit, ..Wait::default() })),
            save_at: None,
            resent: BTreeMap::new(),
        }
    }

    pub fn is_waiting(&self) -> bool {
        matches!(self.state, BatchState::Forwarded(_))
    }

    /// Whether it left this relay, at `hop`, and has yet to be signed for.
    pub fn is_crossing(&self, hop: Hop) -> bool {
        self.is_waiting() && self.chain.receipts().len() == hop.index() + 1
    }

    /// How many hops have signed for it, though their lists may not have come.
    pub fn signed(&self) -> usize {
        self.chain.receipts().len().max(self.heard)
    }

    /// How many hops beyond `hop` have signed for it. None counts until the next has shown its list.
    pub fn distance(&self, hop: Hop) -> usize {
        if self.is_crossing(hop) { 0 } else { self.signed() - 1 - hop.index() }
    }

    pub fn wait(&mut self) -> Option<&mut Wait> {
        if let BatchState::Forwarded(wait) = &mut self.state { Some(wait) } else { None }
    }

    pub fn stall(&self) -> Option<&Verdict> {
        if let BatchState::Stalled(verdict) = &self.state { Some(verdict) } else { None }
    }

    pub fn returned_in(&self) -> Option<Round> {
        if let BatchState::Returned(round, _) = self.state { Some(round) } else { None }
    }

    pub fn is_settled(&self) -> bool {
        !self.is_waiting() && self.save_at.is_none()
    }

    pub fn is_held(&self, now: Round) -> bool {
        let until = match self.returned_in().filter(|_| self.parcels.is_empty()) {
            Some(returned) => returned + RESEND_ROUNDS,
            None => Schedule::last_held(self.chain.batch().round),
        };
        now <= until || !self.is_settled()
    }

    pub fn verdict(&self) -> Option<Verdict> {
        self.chain.verdict().or_else(|| self.stall().cloned())
    }

    /// Has a stalled batch's trail written a little later, with any more that has come by then.
    pub fn save_soon(&mut self, cx: &Cx) {
        self.save_at.get_or_insert(cx.io.now.steady + cx.params().schedule().nudge());
    }

    /// Has the trail written once if the wait lasts into the batch's last round. That tells a
    /// later start that the answers were missing before it, and not lost through it.
    pub fn mind_overdue(&mut self, cx: &Cx) {
        if is_overdue(self.chain.batch().round, cx)
            && self.wait().is_some_and(|wait| !std::mem::replace(&mut wait.overdue, true))
        {
            self.save_soon(cx);
        }
    }

    /// Writes the trail, and syncs it.
    pub fn save(&mut self, cx: &mut Cx) {
        let saved = cx.node.trails.save_trail(self.chain.trail(), cx.io.disk);
        cx.node.stored(saved);
        if self.returned_in().is_some() {
            cx.node.packets.remove(self.chain.batch(), cx.io.disk);
        }
        self.save_at = None;
    }

    /// Counts a resend, unless this peer has had its share of this version of the message. A
    /// request is a few bytes and a batch is megabytes.
    pub fn may_resend(&mut self, to: NodeId, what: Owed, version: usize, cx: &mut Cx) -> bool {
        let (params, now) = (cx.params(), cx.io.now.steady);
        let gap = if cx.is_witness(to) { params.round() } else { params.schedule().nudge() / 2 };
        let most = if matches!(what, Owed::Batch | Owed::Slice(_)) { RESENDS.0 } else { RESENDS.1 };
        let (count, next) = self.resent.entry((to, what, version)).or_default();
        let allowed = *count < most && now >= *next;
        if allowed {
            (*count, *next) = (*count + 1, now + gap);
            cx.node.totals.resends += 1;
        }
        allowed
    }
}

/// Whether the last round in which a batch may be delivered has begun.
pub fn is_overdue(round: Round, cx: &Cx) -> bool {
    cx.round >= Schedule::last_wait(round)
}
