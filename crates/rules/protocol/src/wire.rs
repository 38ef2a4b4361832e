//! Every message on a server link, and every request to a gateway. See `docs/spec/wire.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use lanternwire_crypto::Digest;
use lanternwire_crypto::merkle::{Commitment, Path};

use crate::{
    Acceptance, Answers, Batch, BatchId, Bulletin, Bundle, Catalogue, Certified, Change, Delivery,
    Delta, Descriptor, Drain, Epoch, Evidence, FromGateway, GatewayCertificate, Hop, KeyName,
    MailboxId, NodeId, Object, ObjectName, Owed, Placard, Pleas, Progress, Proof, Receipt, Return,
    Round, Signed, Slice, Standing, Timestamp, Timestamps, ToGateway, Token, Trail, Verdict,
    Version,
};

/// One server to another, over a link that proves who sent it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// To each witness, once a round.
    Ping(Box<Ping>),
    Pong(Pong),
    WantDirectory(Epoch),
    Directory(Box<Certified>),
    /// To a witness, with the names of those that the sender holds. Answered by `KeysBesides`.
    WantKeys(Vec<KeyName>),
    /// Keys for a witness, from their owner or from a server that has found it to lack them.
    Keys(Bundle),

    Batch(Batch),
    Progress(Progress),
    Answers(Answers),
    Slice(Box<Slice>),
    /// A mailbox's reply to a slice, with the answers in the slice's order.
    Delivery(Box<Signed<Delivery>>, Bytes),

    /// Notices, refusals and proofs, along the cascade and to witnesses.
    Evidence(Evidence),
    Drain(Box<Signed<Drain>>),
    /// "Send me what you owe for this batch, or the notice or refusal that stands for it."
    Produce(BatchId, Owed),
    /// "Send me all that you know of this batch": its notices and refusals, then its trail.
    WantTrail(BatchId),
    Trail(Box<Trail>),

    /// A conversation within one role, or between an authority and a witness.
    Private(Bytes),
    /// Like `WantTrail`, but the trail comes without its lists. A running relay always answers a
    /// witness, with an empty trail if it knows nothing of the batch or of its epoch.
    WantStatements(BatchId),
    /// One witness to the others: "the exit gave me this failed slice, and I have passed it on."
    Carried(BatchId, MailboxId),
    /// One witness to another: all that it has on a batch that is past a limit. It need not have
    /// enough for a verdict.
    Seen(Box<crate::Account>),
    /// To a batch's mates: some of its steps, without lists. The exit's return has its deliveries.
    Steps(Box<Trail>),
    /// An entry to the witnesses, and each of those to the others.
    Placard(Box<Signed<Placard>>),
    /// A witness to every relay and gateway, when it has listed a cascade as closed.
    Bulletin(Signed<Bulletin>),
    /// Along a cascade, and from any of its relays to witnesses, so that showing one binds its signer.
    Dispute(Box<Signed<crate::Dispute>>),
    /// Between a witness and a relay, either way: a document, as its directory and its record's bytes.
    WantRecord(Epoch),
    Record(Box<Certified>, Bytes),
    /// To a batch's mates, while it is open: "this is the newest step that I hold, if any." A mate
    /// that has more replies with `Steps`.
    NewestStep(Box<Trail>),
    /// To the witnesses, from an end of the link that lost a batch at this step: it came too late
    /// for that to be the link's fault.
    Waiver(BatchId, crate::Step),
    /// Like `WantTrail`, but the trail's other lists come empty.
    WantLists(BatchId, crate::Lists),
    /// To a witness, before an empty `Trail`: the relay's ledger doesn't reach back to this batch.
    Unrecorded(BatchId),

    FromGateway(FromGateway),
    ToGateway(ToGateway),
    /// The encoded [`Response`] to a request that a gateway [forwarded](FromGateway::Forward) under this number.
    Forwarded(u64, Bytes),
    /// A gateway to the witnesses, with a list of its callers' nonces.
    WantTimestamp(Commitment),
    Timestamp(Box<Signed<Timestamp>>),

    /// "I hold this directory, if nobody hands it to you."
    HasDirectory(Epoch, ObjectName),
    /// From a holder of the directory that is named. Answered by `Delta`, or else by `Directory`.
    WantDelta(Epoch, ObjectName),
    /// The directory of the second name, for a holder of the first.
    Delta(ObjectName, ObjectName, Box<Delta>),
    /// The keys that a `WantKeys` didn't name, and those of its names that the witness lacks.
    KeysBesides(Bundle, Vec<KeyName>),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ping {
    /// The sender's own clock, in microseconds, to be echoed.
    pub sent: u64,
    /// The network's time in microseconds since 1970, if witnesses have agreed on it to the sender.
    pub time: Option<u64>,
    /// The same by its wall clock. It can bear out a witness's, after the whole network was off.
    pub wall: u64,
    /// A relay's offer for the next epoch. A relay that leaves it out asks not to be placed.
    pub descriptor: Option<Signed<Descriptor>>,
    pub pleas: Pleas,
    /// From a replica: whether it has copied what its peers hold.
    pub is_caught_up: bool,
    /// The newest directory that it holds.
    pub epoch: Epoch,
    /// The newest version of the protocol that it speaks.
    pub speaks: Version,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pong {
    pub sent: u64,
    /// The witness's own time, in microseconds since 1970. None just after a start.
    pub time: Option<u64>,
    /// Its newest directory, and the digest of its key ring: for a replica, of that mailbox's part.
    pub epoch: Epoch,
    pub keys: Digest,
    /// The sender's standing, if it is a relay.
    pub standing: Standing,
    /// For gateways to pass on to phones.
    pub bulletin: Option<Signed<Bulletin>>,
    /// If the sender is a second hop: its entry, and how that has served loops, the oldest round first.
    pub served: Option<(NodeId, Vec<Served>)>,
    /// Whether its time has run for a day without a great leap. So a server that is far behind it
    /// has been paused.
    pub is_unbroken: bool,
    /// For how long it has read its messages at once. A longer round trip may be its own doing.
    pub prompt_ms: u32,
    /// For how long it had heard other relays, and no ping from the sender. A longer silence was its own.
    pub missed_ms: u32,
    /// The sender's setbacks of this epoch or an earlier one are spent.
    pub answered: Epoch,
}

/// How one witness's loops of one round have fared so far, at one entry, and at that together with
/// those that it is compared with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Served {
    pub round: Round,
    pub own: Fared,
    pub all: Fared,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fared {
    /// Those that were sent, or would have been if the cascade had been open.
    pub due: u16,
    pub accepted: u16,
    pub answered: u16,
}

/// Anyone to a gateway.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Answered by [`Response::Present`], with a catalogue and no placard.
    Present,
    /// The same with no catalogue, and the placard of this round's cascade of this number. `Status` comes first if the
    /// gateway must wait for that.
    Offer {
        round: Round,
        cascade: u16,
        /// Without this, an open placard comes with none.
        wants_bulletins: bool,
    },
    /// With a nonce. Answered by [`Response::Time`].
    Time([u8; 16]),
    /// The newest directory, or one epoch's.
    Directory(Option<Epoch>),
    /// The directory that a holder of this epoch's needs: the running one, or else the next.
    /// Answered by `Delta`, or by `Directory` for epoch 0 or one that the gateway lacks.
    DirectoryAfter(Epoch),
    Keys,
    /// Something that a [`Catalogue`] has named.
    Object(Object),
    /// Hands back a few keys that a gateway's ring lacked. Answered by `Done`.
    KeysWith(Bundle),

    /// Answered by `Status` at once, and then by `Taken`, `Accepted` and `Answered`. `Present` ends it if
    /// the packet can't join that batch, and `Verdict` if the batch fails.
    Submit(Upload),
    /// For a packet that its entry already has, through any gateway. Answered like `Submit`.
    Collect {
        batch: BatchId,
        packet: Digest,
    },
    /// For the batch's relay at this hop. It names no packet.
    Ask {
        batch: BatchId,
        hop: Hop,
        question: Question,
    },

    // The rest are for the seat's witness.
    /// What became of a whole batch. It names no packet.
    Verdict(BatchId),
    /// A batch's trail without the answers' lists, for a sender to search on its own.
    Trail(BatchId),
    /// `Verdict`, with the entry's receipt to show that the batch exists. Everyone
    /// in the batch holds the same receipt, so this names no packet either.
    Inquire(Box<Signed<Receipt>>),
    /// The notice, refusal or doubled receipt in a verdict that an entry gave, which
    /// it may have shown to nobody else. Answered by `Done`.
    Show(Box<Evidence>),
    Proof(Proof),
    Change(Box<Change>),
    /// An epoch's full document, from the public archive.
    Document(Epoch),
    /// For a seat that has shown an older directory. Answered by `Done`.
    Announce(Box<Certified>),
    /// Answered by [`Response::CaughtUp`].
    CaughtUp(MailboxId),
    /// Answered by [`Response::Versions`].
    Versions,

    /// With a nonce, for the gateway itself. Answered by [`Response::Timestamps`].
    Timestamp([u8; 16]),
}

/// A packet, and what its gateway needs to know of it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Upload {
    pub batch: BatchId,
    pub kind: TryKind,
    pub packet: Bytes,
}

/// Why a packet goes through this cascade. It is its sender's word, and only decides who is refused first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum TryKind {
    /// The first try of a slot's first packet, through its lane's own cascade.
    Own,
    /// The same, through another, since that is closed.
    Moved,
    Ride,
    /// The first try of a slot's second or third packet.
    Extra,
}

/// What a relay can be asked about a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Question {
    /// Answered by `Verdict`.
    Verdict,
    /// Answered by `Trail`, without the answers' lists.
    Trail,
    /// Answered by `Trail` with no lists, which is enough to show that a slice failed.
    Statements,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Response {
    Status(Status),
    Present(Box<Present>),
    Time(Box<Time>),
    Directory(Box<Certified>),
    Delta(Box<Delta>),
    Keys(Bundle),
    /// The entry has the packet, and has not signed for it yet.
    Taken(Token),
    Accepted(Box<Acceptance>),
    /// The gateway's word that the packet's batch has stopped moving. The call goes on.
    Stopped,
    Answered(Box<Answered>),
    Verdict(Verdict),
    Trail(Box<Trail>),
    Document(Bytes),
    /// Those of a mailbox's replicas that have just said that they hold its mail.
    CaughtUp(Vec<NodeId>),
    /// What each server that it has just heard from speaks.
    Versions(Vec<(NodeId, Version)>),
    Done,
    /// With the server's status, so that the caller can put itself right.
    Declined(Decline, Status),
    Timestamps(Timestamps),
}

/// Whether an encoded response is a [`Response::Declined`], without decoding a long one.
pub fn is_declined(response: &[u8]) -> bool {
    response.len() <= 32 && matches!(crate::codec::decode(response), Ok(Response::Declined(..)))
}

/// All that a sender needs to choose its batch. A cache may have held it for a second.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Present {
    pub status: Status,
    /// The epoch that runs the round in question.
    pub epoch: Epoch,
    /// Recent ones of enough seats to include an honest one, or none.
    #[borsh(deserialize_with = "crate::codec::at_most::<{ crate::MAX_AUTHORITIES }, _, _>")]
    pub bulletins: Vec<Signed<Bulletin>>,
    /// There need be none if the bulletins list its cascade, or the sender's directory is old.
    pub placard: Option<Signed<Placard>>,
    pub catalogue: Option<Catalogue>,
}

/// A seat's word on the time, for which no recording can stand in.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Time {
    pub reading: Signed<Reading>,
    /// For its signer, unless that is the seat's witness.
    pub certificate: Option<Signed<GatewayCertificate>>,
    /// As in [`Present`].
    #[borsh(deserialize_with = "crate::codec::at_most::<{ crate::MAX_AUTHORITIES }, _, _>")]
    pub bulletins: Vec<Signed<Bulletin>>,
}

/// A server's status, at some time after a caller drew this nonce.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reading {
    pub network: Digest,
    pub nonce: [u8; 16],
    pub status: Status,
}

crate::statements! {
    Reading => "reading",
}

/// A server's view of the present.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Status {
    /// Milliseconds since round 0 began.
    pub time_ms: u64,
    /// Its newest directory, which may not have started yet.
    pub epoch: Epoch,
    /// The [name](crate::RingNames::name) of the keys and cards that a phone should hold.
    pub keys: ObjectName,
}

/// A packet's answer, placed in the entry's return. What differs between phones comes last.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Answered {
    /// The answer opens only with its list of failed mailboxes.
    pub returned: Signed<Return>,
    /// The later hops' returns, from the second's on, if the batch is [small](Self::SMALL) and that
    /// list is not empty.
    #[borsh(deserialize_with = "crate::codec::at_most::<{ crate::HOPS - 1 }, _, _>")]
    pub onward: Vec<Signed<Return>>,
    /// So that a phone hears of new keys without asking.
    pub status: Status,
    pub answer: Bytes,
    pub path: Path,
}

impl Answered {
    /// Every phone of a batch of up to this many packets checks its lists after a failure.
    pub const SMALL: u32 = 256;
}

/// Why a request was turned down. Nothing was acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Decline {
    /// The request, or its packet, doesn't decode, open or check.
    Invalid,
    /// The gateway has yet to hear of that epoch.
    WrongEpoch,
    WrongRound,
    /// The gateway takes no packets now.
    Closed,
    /// The batch, a queue or the caller's share is full.
    Busy,
    /// There is no answer yet. `Collect` it, or ask for the verdict again in a round.
    Pending,
    Unknown,
    /// Another change on the same subject is waiting, such as a use of the same invitation.
    Taken,
}
