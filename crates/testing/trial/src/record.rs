//! What a run's machines saw. Records merge in any order, and their size grows with rounds,
//! messages and failed batches, never with the number of packets.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::{Arc, Mutex, PoisonError};

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_evidence::batch_of;
use lanternwire_machine::Io;
use lanternwire_protocol::{
    BatchId, Certified, Digest, Epoch, Evidence, Hop, MailboxId, NodeId, Reason, Round, Verdict,
};
use rand::Rng as _;
use sha2::{Digest as _, Sha256};

use crate::{FaultKind, Histogram, Node};

/// A slot that waits for more than this many rounds is slow.
pub const SLOW_ROUNDS: f64 = 2.5;

/// All times in a record are milliseconds since 1970, by the true wall clock.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Record {
    /// Packets, by the round of the slot that they were offered in.
    pub slots: BTreeMap<Round, Slots>,
    /// Tries, by the batch that they were meant for.
    pub batches: BTreeMap<BatchKey, Tries>,
    /// Batches whose answers an honest witness got.
    pub returned: BTreeSet<BatchKey>,
    /// When each batch, and all that follows from it, crossed each link.
    pub crossings: BTreeMap<Leg, Crossing>,
    /// When a mailbox first signed for each slice.
    pub arrived: BTreeMap<(BatchKey, MailboxId), u64>,
    /// Batches about which a notice or a refusal reached a witness.
    pub noticed: BTreeSet<BatchKey>,
    /// When a relay first sent a witness one about each batch.
    pub filed: BTreeMap<BatchKey, u64>,
    /// The connections that honest phones opened in each round.
    pub calls: BTreeMap<Round, u64>,
    /// Calls in which a phone sent a whole packet.
    pub uploads: u64,
    /// The tips that real phones wrote and, for each that was stored, its slots for 100 fragments.
    pub real_tips: u64,
    pub tip_slots: Histogram,
    /// By the second, from time 0, in which they began.
    pub wakes: BTreeMap<u64, Woken>,
    /// What each wake's connections carried.
    pub wake_bytes: Histogram,
    /// Accepted tries that were not delivered, by the ends of the link that their verdicts name.
    pub verdicts: BTreeMap<(BatchKey, Vec<NodeId>), Named>,
    pub messages: BTreeMap<MessageId, Message>,
    /// One entry for each time that a message was shown as new.
    pub shown: BTreeMap<Showing, (MessageId, Digest)>,
    /// The tips that a desk listed as unread and recovered, each with that desk.
    pub recovered: BTreeMap<(MessageId, Digest), Node>,
    pub documents: BTreeMap<Digest, Document>,
    /// Every document that each seat served for each epoch.
    pub served: BTreeSet<(Epoch, u32, Digest)>,
    /// By epoch and seat.
    pub agreement_ms: BTreeMap<(Epoch, u32), u64>,
    /// What each hostile relay says that it did.
    pub cheats: BTreeMap<Node, Cheat>,
    /// The rounds of the batches in which it did so.
    pub offences: BTreeSet<(Node, Round)>,
    /// When each honest witness first held a proof against a relay, by relay and witness.
    pub proofs: BTreeMap<(Node, Node), u64>,
    /// The ground on which each honest relay pleaded a setback for a round.
    pub setbacks: BTreeMap<(Node, Round), String>,
    /// When each fault really began and ended, by node, kind and start.
    pub outages: BTreeMap<(Node, FaultKind, u64), u64>,
    /// By the second, since 1970, in which it was used.
    pub usage: BTreeMap<(Node, u64), Usage>,
    pub peak_kib: BTreeMap<Node, u64>,
    /// Each machine's latest word on what it still has to do.
    pub backlog: BTreeMap<Node, Backlog>,
    /// Processes that ended unasked: when, and how.
    pub crashes: Vec<(Node, u64, String)>,
    /// Totals that explain a run, such as declines by their reason.
    pub counts: BTreeMap<String, u64>,
}

macro_rules! plain {
    ($($item:item)*) => {
        $(#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        #[derive(BorshSerialize, BorshDeserialize)]
        $item)*
    };
}

plain! {
    pub struct BatchKey {
        pub epoch: Epoch,
        pub cascade: u16,
        pub round: Round,
        pub part: u8,
    }

    pub struct Leg {
        pub batch: BatchKey,
        pub cargo: Cargo,
        pub from: Node,
        pub to: Node,
    }

    pub enum Cargo {
        Batch,
        Receipt,
        Slice,
        Delivery,
        Answers,
    }

    /// The first time of each, however often the cargo was sent.
    #[derive(Default)]
    pub struct Crossing {
        /// When the sender began the work that ended in sending it.
        pub handed_ms: Option<u64>,
        /// When the receiver's machine was given it.
        pub taken_ms: Option<u64>,
    }

    /// The slots whose first accepted try was in one batch.
    #[derive(Default)]
    pub struct Fared {
        pub accepted: u64,
        /// Those that were not slow.
        pub prompt: u64,
    }

    /// What became of a slot's first ride.
    #[derive(serde::Serialize)]
    #[serde(rename_all = "snake_case")]
    pub enum Rode {
        /// Its batch kept moving, or its answer was damaged.
        NotDue,
        /// Its phone had none saved, or took the network to be full.
        Forgone,
        /// No entry took it in the next round.
        Refused,
        Accepted,
    }

    /// One piece of evidence that can cut a link or suspend a relay.
    pub struct Charge {
        pub batch: BatchKey,
        pub hop: Hop,
        pub kind: ChargeKind,
        /// Whether it is the hop's own refusal, for want of its mix key.
        pub is_keyless: bool,
    }

    pub enum ChargeKind {
        /// A loss or a refusal, on the link into the hop.
        Link,
        Silence,
        Doubled,
    }

    /// Names one showing of a message, so that it can be recorded twice and counted once.
    pub struct Showing(pub u64, pub u64);

    /// A reply has the number of the tip that it answers.
    pub enum MessageId {
        Tip(u64),
        Reply(u64),
    }

    #[derive(Default)]
    pub struct Message {
        pub sha256: Digest,
        pub written_ms: u64,
        /// When it was last confirmed.
        pub confirmed_ms: u64,
        /// Every piece has been sent at least once.
        pub left: bool,
        /// Its sender was told that it is stored whole.
        pub confirmed: bool,
    }

    #[derive(Default)]
    pub struct Tries {
        pub accepted: u64,
        /// Accepted, and shown to have reached a mailbox.
        pub delivered: u64,
        /// Of those, the ones whose phones heard nothing within ten rounds.
        pub untimed: u64,
        /// Accepted, and not yet late when their phones' wakes ended. Nobody has looked for them.
        pub abandoned: u64,
    }

    #[derive(Default)]
    pub struct Woken {
        pub wakes: u64,
        /// Those that had a packet confirmed before they ended.
        pub confirmed: u64,
        /// Those that had a slot, and those that had a packet accepted.
        pub offered: u64,
        pub accepted: u64,
        /// The short tips for which one of them was the first wake, and those that it stored.
        pub tips: u64,
        pub stored: u64,
    }

    #[derive(Default)]
    pub struct Cheat {
        /// Honest packets and answers that it dropped, delayed or altered after acknowledging them.
        pub harmed: u64,
        /// Lies and silences that it acted out.
        pub offences: u64,
        pub first: Option<Round>,
    }

    #[derive(Default)]
    pub struct Usage {
        pub cpu_us: u64,
        pub bytes_sent: u64,
        /// Time in which it was ready to run and its host had no core for it.
        pub starved_us: u64,
        /// How late the lab's own thread in it was woken. A host that stands still counts no wait for a core.
        pub stalled_us: u64,
        /// Time in calls to its disk.
        pub disk_us: u64,
        /// Packets that its line dropped, either way.
        pub dropped: u64,
    }

    #[derive(Default)]
    pub struct Backlog {
        /// The round, and the machine's steady clock in milliseconds.
        pub as_of: (Round, u64),
        /// Packets and inquiries that have not ended. Never 0 while more may begin.
        pub in_flight: u64,
        /// Messages that are not yet stored whole, and complaints that have not been heard.
        /// Never 0 while more messages may be written.
        pub unsent: u64,
    }
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Slots {
    pub offered: u64,
    /// Those whose own payload was answered.
    pub confirmed: u64,
    /// Of those, the ones that needed no second accepted try.
    pub first_try: u64,
    /// The offered that were not slow.
    pub prompt: u64,
    /// The slow ones whose waits ended.
    pub slow: BTreeMap<Rode, u64>,
    pub batches: BTreeMap<BatchKey, Fared>,
    /// In milliseconds, for each whose payload was answered in that slot or a later one.
    pub waits: Histogram,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Named {
    pub tries: u64,
    /// The rounds in which the first and the last of them had its verdict.
    pub first: Round,
    pub last: Round,
    /// Whether each try made do with the exit's word on its slice, and none was traced.
    pub is_untraced: bool,
    /// Each try's verdict was checked. This one of them is kept, for the checker and the reader.
    pub verdict: Verdict,
}

/// What the checker needs of an epoch's document.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Document {
    pub certified: Certified,
    /// The round of the reports that it was built from.
    pub reported: Round,
    /// The relays that offered themselves then.
    pub live: BTreeSet<NodeId>,
    pub expelled: BTreeSet<NodeId>,
    pub suspended: BTreeSet<NodeId>,
    /// The pairs that rest, and the relays that rest without a partner.
    pub resting: BTreeSet<[NodeId; 2]>,
    pub resting_alone: BTreeSet<NodeId>,
    /// The round that each rest is for, which may be long before the document.
    pub disputed: BTreeMap<NodeId, Round>,
    /// The disputes in its basis, each with the hop that signed it and the hop that it names.
    pub disputes: BTreeSet<(BatchKey, [Hop; 2])>,
    /// The relays that it charges with a lapse, whether or not their allowance covers it.
    pub lapsed: BTreeSet<NodeId>,
    pub cuts: BTreeSet<[NodeId; 2]>,
    /// What the evidence in its basis says against whom.
    pub charges: BTreeSet<Charge>,
}

impl Record {
    pub fn merge(&mut self, other: Self) {
        merge(&mut self.slots, other.slots, |held, new| {
            held.offered += new.offered;
            held.confirmed += new.confirmed;
            held.first_try += new.first_try;
            held.prompt += new.prompt;
            merge(&mut held.slow, new.slow, |held, new| *held += new);
            merge(&mut held.batches, new.batches, Fared::merge);
            held.waits.merge(&new.waits);
        });
        merge(&mut self.crossings, other.crossings, Crossing::merge);
        merge(&mut self.batches, other.batches, |held, new| {
            held.accepted += new.accepted;
            held.delivered += new.delivered;
            held.untimed += new.untimed;
            held.abandoned += new.abandoned;
        });
        merge(&mut self.verdicts, other.verdicts, |held, new| {
            held.is_untraced &= new.is_untraced;
            held.add(new.tries, new.first, new.last)
        });
        merge(&mut self.calls, other.calls, |held, new| *held += new);
        merge(&mut self.proofs, other.proofs, |held, new| *held = new.min(*held));
        merge(&mut self.messages, other.messages, Message::merge);
        merge(&mut self.cheats, other.cheats, Cheat::merge);
        merge(&mut self.outages, other.outages, |held, new| *held = new.min(*held));
        merge(&mut self.usage, other.usage, Usage::merge);
        merge(&mut self.wakes, other.wakes, Woken::merge);
        self.wake_bytes.merge(&other.wake_bytes);
        merge(&mut self.peak_kib, other.peak_kib, |held, new| *held = new.max(*held));
        merge(&mut self.backlog, other.backlog, |held, new| *held = new.max(*held));
        merge(&mut self.counts, other.counts, |held, new| *held += new);
        merge(&mut self.arrived, other.arrived, |held, new| *held = new.min(*held));
        merge(&mut self.filed, other.filed, |held, new| *held = new.min(*held));
        self.offences.extend(other.offences);
        self.setbacks.extend(other.setbacks);
        self.noticed.extend(other.noticed);
        self.returned.extend(other.returned);
        self.uploads += other.uploads;
        self.real_tips += other.real_tips;
        self.tip_slots.merge(&other.tip_slots);
        self.shown.extend(other.shown);
        self.recovered.extend(other.recovered);
        self.documents.extend(other.documents);
        self.served.extend(other.served);
        self.agreement_ms.extend(other.agreement_ms);
        self.crashes.extend(other.crashes);
    }

    pub fn count(&mut self, what: &str, more: u64) {
        *self.counts.entry(what.to_owned()).or_default() += more;
    }

    /// Adds to what is known of a message.
    pub fn note(&mut self, id: MessageId, news: Message) {
        self.messages.entry(id).or_default().merge(news);
    }

    /// Notes that a text was shown as new. One without an id gets an id that no message has.
    pub fn show(&mut self, showing: Showing, text: &str) -> MessageId {
        let id = MessageId::in_text(text).unwrap_or(MessageId::Tip(0));
        self.shown.insert(showing, (id, Message::of(text).sha256));
        id
    }

    pub fn recover(&mut self, desk: Node, text: &str) {
        let id = MessageId::in_text(text).unwrap_or(MessageId::Tip(0));
        self.recovered.insert((id, Message::of(text).sha256), desk);
    }

    /// Notes that a fault has begun or, given its end, that it is over.
    pub fn outage(&mut self, node: Node, kind: FaultKind, from_ms: u64, to_ms: Option<u64>) {
        self.outages.insert((node, kind, from_ms), to_ms.unwrap_or(u64::MAX));
    }

    /// Forgets the slices from before a round that crossed within `ms`. They are most of a long
    /// run's crossings, and tell the checker nothing. Each batch's last stays, since it ends a phase.
    pub fn forget_quick_slices(&mut self, before: Round, ms: u64) {
        let mut last = self.last_arrivals();
        self.crossings.retain(|leg, crossing| {
            let times = crossing.handed_ms.zip(crossing.taken_ms);
            let is_own = |ms: &mut u64| Some(*ms) == crossing.taken_ms;
            !matches!(leg.cargo, Cargo::Slice | Cargo::Delivery)
                || leg.batch.round >= before
                || last.entry((leg.batch, leg.cargo)).or_default().take_if(is_own).is_some()
                || times.is_none_or(|(handed, taken)| taken > handed + ms)
        });
    }

    /// When the last of each kind of a batch's cargo arrived.
    pub(crate) fn last_arrivals(&self) -> BTreeMap<(BatchKey, Cargo), Option<u64>> {
        let mut last = BTreeMap::<_, Option<u64>>::new();
        for (leg, crossing) in &self.crossings {
            let held = last.entry((leg.batch, leg.cargo)).or_default();
            *held = crossing.taken_ms.max(*held);
        }
        last
    }

    /// One document for each epoch. The checker reports any epoch that has two.
    pub fn epochs(&self) -> BTreeMap<Epoch, &Document> {
        self.documents.values().map(|one| (one.certified.directory.epoch, one)).collect()
    }
}

fn merge<K: Ord, V>(held: &mut BTreeMap<K, V>, new: BTreeMap<K, V>, join: impl Fn(&mut V, V)) {
    for (key, value) in new {
        match held.get_mut(&key) {
            Some(old) => join(old, value),
            None => drop(held.insert(key, value)),
        }
    }
}

impl Document {
    pub fn is_draw(&self) -> bool {
        self.certified.directory.term_seed == self.certified.directory.seed
    }
}

impl Message {
    pub fn of(text: &str) -> Self {
        Self { sha256: Digest(Sha256::digest(text).into()), ..Self::default() }
    }

    pub fn written(text: &str, io: &Io) -> Self {
        Self { written_ms: crate::millis(io.now.wall), ..Self::of(text) }
    }

    pub fn stored(io: &Io) -> Self {
        Self { confirmed: true, confirmed_ms: crate::millis(io.now.wall), ..Self::default() }
    }

    fn merge(&mut self, news: Self) {
        self.confirmed_ms = self.confirmed_ms.max(news.confirmed_ms);
        self.sha256 = self.sha256.max(news.sha256);
        self.written_ms = self.written_ms.max(news.written_ms);
        self.left |= news.left || news.confirmed;
        self.confirmed |= news.confirmed;
    }
}

impl Crossing {
    pub(crate) fn merge(&mut self, other: Self) {
        self.handed_ms = self.handed_ms.into_iter().chain(other.handed_ms).min();
        self.taken_ms = self.taken_ms.into_iter().chain(other.taken_ms).min();
    }
}

impl Usage {
    pub(crate) fn merge(&mut self, more: Self) {
        self.cpu_us += more.cpu_us;
        self.bytes_sent += more.bytes_sent;
        self.starved_us += more.starved_us;
        self.stalled_us += more.stalled_us;
        self.disk_us += more.disk_us;
        self.dropped += more.dropped;
    }
}

impl Woken {
    pub(crate) fn merge(&mut self, more: Self) {
        self.wakes += more.wakes;
        self.offered += more.offered;
        self.accepted += more.accepted;
        self.confirmed += more.confirmed;
        self.tips += more.tips;
        self.stored += more.stored;
    }
}

impl Fared {
    pub(crate) fn merge(&mut self, other: Self) {
        self.accepted += other.accepted;
        self.prompt += other.prompt;
    }

    pub(crate) fn slow(&self) -> u64 {
        self.accepted.saturating_sub(self.prompt)
    }
}

impl Named {
    pub fn add(&mut self, tries: u64, first: Round, last: Round) {
        self.tries += tries;
        (self.first, self.last) = (self.first.min(first), self.last.max(last));
    }
}

impl Charge {
    pub fn of(evidence: &Evidence) -> Option<Self> {
        let (hop, kind) = match evidence {
            Evidence::Refusal(one) => (one.body.hop, ChargeKind::Link),
            Evidence::Silence(one) => (one.body.hop, ChargeKind::Silence),
            Evidence::Doubled(both) => (both[0].body.hop, ChargeKind::Doubled),
            _ => return None,
        };
        let is_keyless =
            matches!(evidence, Evidence::Refusal(one) if one.body.reason == Reason::NoMixKey);
        Some(Self { batch: batch_of(evidence).into(), hop, kind, is_keyless })
    }
}

impl Showing {
    /// Showings sort by their times.
    pub fn new(io: &mut Io) -> Self {
        Self(crate::millis(io.now.wall), io.rng.random())
    }
}

impl Cheat {
    pub(crate) fn merge(&mut self, more: Self) {
        self.harmed += more.harmed;
        self.offences += more.offences;
        self.first = self.first.into_iter().chain(more.first).min();
    }
}

impl From<&BatchId> for BatchKey {
    fn from(batch: &BatchId) -> Self {
        Self { epoch: batch.epoch, cascade: batch.cascade, round: batch.round, part: batch.part }
    }
}

impl MessageId {
    pub fn kind(self) -> &'static str {
        match self {
            Self::Tip(_) => "tip",
            Self::Reply(_) => "reply",
        }
    }

    /// Reads the id with which each message's text begins.
    fn in_text(text: &str) -> Option<Self> {
        let (kind, number) = text.split(' ').next()?.split_at_checked(1)?;
        let number = u64::from_str_radix(number, 16).ok()?;
        match kind {
            "t" => Some(Self::Tip(number)),
            "r" => Some(Self::Reply(number)),
            _ => None,
        }
    }
}

impl fmt::Display for MessageId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Tip(number) => write!(f, "t{number:x}"),
            Self::Reply(number) => write!(f, "r{number:x}"),
        }
    }
}

/// Where machines put what they see. Clones share one record.
#[derive(Clone, Default)]
pub struct Recorder {
    record: Arc<Mutex<Record>>,
    sink: Option<Arc<dyn Fn(Record) + Send + Sync>>,
}

impl Recorder {
    /// A recorder for a process that may be killed: [`Recorder::flush`] empties it into `sink`.
    pub fn draining_to(sink: impl Fn(Record) + Send + Sync + 'static) -> Self {
        Self { record: Arc::default(), sink: Some(Arc::new(sink)) }
    }

    pub fn with<T>(&self, write: impl FnOnce(&mut Record) -> T) -> T {
        write(&mut self.record.lock().unwrap_or_else(PoisonError::into_inner))
    }

    /// Returns once all that has been recorded will outlive this process.
    pub fn flush(&self) {
        if let Some(sink) = &self.sink {
            self.with(|record| sink(std::mem::take(record)));
        }
    }

    /// Takes all that has been recorded since the last call.
    pub fn take(&self) -> Record {
        self.with(std::mem::take)
    }
}
