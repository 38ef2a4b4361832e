//! What phones tell the program that hosts them. Events name packets and texts, so they stay
//! inside that program and never go to a log.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_protocol::packet::{Damage, Sent};
use lanternwire_protocol::{
    Acceptance, BatchId, Finding, MailboxId, NodeId, Roster, Round, Verdict,
};

/// An index into the phones of one [`Phones`](crate::Phones).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PhoneId(pub u32);

/// One of the up to three places in a phone's slot. It carries one payload, which may ride in a second packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Slot {
    pub round: Round,
    pub phone: PhoneId,
    /// Counted from 0. A phone that runs all the time off screen has only that.
    pub place: u8,
}

impl Slot {
    pub fn first(round: Round, phone: PhoneId) -> Self {
        Self { round, phone, place: 0 }
    }
}

/// A phone's conversations, counted from 0.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct ThreadId(pub u32);

/// One of a source's messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MessageId {
    pub phone: PhoneId,
    pub thread: ThreadId,
    /// 0 for a first contact.
    pub number: u32,
}

#[derive(Clone, Debug)]
pub enum Event {
    /// A newer directory was checked. It comes before any event that names its batches.
    Directory(Roster),
    /// An awake phone's slot came due, and has this place. One `Confirmed` or `Unconfirmed` follows.
    Offered(Slot),
    /// The slot just offered carries this piece, of a tip or a blank.
    Piece(Slot, crate::PieceId),
    /// What its tag has found, unless it was a retry. The tag may have been a read.
    Found(Slot, crate::Label, lanternwire_message::Lookup),
    /// That piece holds part of this message. A phone that has started locked can't know it.
    Carries(Slot, MessageId),
    /// The last of a message's pieces is leaving for the first time.
    Left(MessageId),
    /// The slot's ride came due. It is made only if the phone has earned it, and finds the network not full.
    RideDue {
        slot: Slot,
        is_made: bool,
    },
    /// An entry signed for one of the slot's packets. One `Ended` follows.
    Accepted {
        slot: Slot,
        sent: Arc<Sent>,
        acceptance: Box<Acceptance>,
    },
    /// None of the gateways that were asked has given an accepted packet's answer, or its verdict.
    Overdue {
        sent: Arc<Sent>,
        /// Their seats' roots.
        seats: Vec<NodeId>,
    },
    /// No gateway has given a packet's answer, but the entry's checked return lists its slice as failed.
    /// It may be told twice. The try goes on as any other, or that would show its mailbox.
    SliceFailed(Slot, Arc<Sent>),
    /// An accepted try is over, in round `at`.
    Ended {
        slot: Slot,
        sent: Arc<Sent>,
        ending: Ending,
        at: Round,
    },
    /// The mailbox's answer came, `wait` after the slot was due.
    Confirmed {
        slot: Slot,
        wait: Duration,
        by_ride: bool,
        /// The answer says that the mailbox didn't take what the packet held.
        is_refused: bool,
    },
    /// The slot is over, and didn't bring the mailbox's answer.
    Unconfirmed(Slot),
    /// A witness answered a complaint about a packet of `batch`, or every witness was tried.
    Complained {
        phone: PhoneId,
        batch: BatchId,
        finding: Option<Finding>,
    },
    /// The result of [`Phones::trace`](crate::Phones::trace), checked. `None` if nobody had one.
    Traced {
        sent: Arc<Sent>,
        verdict: Option<Verdict>,
        roster: Option<Roster>,
    },
    Message {
        id: MessageId,
        state: State,
    },
    /// A reply that this phone has not shown before.
    Reply {
        phone: PhoneId,
        thread: ThreadId,
        mailbox: MailboxId,
        text: String,
        /// These four give it its place: see [`Order`](lanternwire_message::Order).
        id: lanternwire_message::MessageId,
        earlier: lanternwire_message::Earlier,
        posted: Round,
        /// How many of the source's messages its writer had seen, if not all.
        crossed: Option<u32>,
    },
}

/// How an accepted try ended.
#[derive(Clone, Debug)]
pub enum Ending {
    /// The mailbox's answer opened.
    Answered,
    /// The mailbox was down: the exit's return lists the packet's slice as failed.
    SliceFailed,
    /// An answer came under the entry's return, and doesn't open. The phone complains.
    Damaged(Damage),
    /// No answer came, and this is the whole batch's checked verdict. If it is `Returned`, the
    /// phone complains.
    Batch(Arc<Verdict>),
    /// No answer came, and neither the entry nor any witness gave a verdict.
    Unexplained,
}

/// What a phone knows of a message. Each state rests on a checked signature or sealed answer.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Queued,
    /// An entry has signed for one of its pieces.
    Accepted,
    /// The mailbox has confirmed every piece.
    Stored,
    /// A journalist has opened it, so the phone keeps its text for sending no longer.
    Read,
    /// It can be sent no more, and the mailbox never confirmed any of it.
    Failed,
    /// It was stored, the mailbox holds it no longer, and no word has come that it was opened.
    Expired,
    /// It can be sent no more, and a desk may have it or not. Only some of it was
    /// confirmed, or it can't be sealed for a desk that has taken the newsroom over.
    InDoubt,
}

/// Why a message was not queued. Nothing was changed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refused {
    #[error(transparent)]
    Text(#[from] lanternwire_message::BadText),
    #[error("{0} messages are still on their way; wait until one is stored")]
    OutboxFull(usize),
    #[error("this phone has {0} conversations, which is the limit; delete one first")]
    TooManyThreads(usize),
    #[error("there is no such newsroom; list the newsrooms and pick one")]
    UnknownNewsroom,
    #[error("there is no such conversation")]
    UnknownThread,
    #[error("the newsroom's current key has not been fetched yet; try again shortly")]
    NoKey,
    #[error("the newsroom's key has lapsed, so it can't be written to until it publishes another")]
    Lapsed,
    #[error("the newsroom has closed, and takes no more messages")]
    Closed,
}
