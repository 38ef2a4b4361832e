//! What travels with a batch. None of it is believed until `evidence::Chain` has checked it.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use lanternwire_crypto::Digest;
use lanternwire_crypto::merkle::{Commitment, Path};

use crate::{BatchId, Delivery, Grant, HOPS, MailboxId, Receipt, Return, Signed, Step, codec};

/// All that is known of a batch's way out and back.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Trail {
    pub batch: BatchId,
    /// From the entry on.
    pub receipts: Vec<Signed<Receipt>>,
    /// Packet digests on each link from 0 on: one more list than receipts, or none.
    #[borsh(deserialize_with = "lists")]
    pub lists: Vec<Vec<Digest>>,
    pub back: WayBack,
}

impl Trail {
    pub fn without_lists(&self) -> Self {
        let (mut deliveries, returns) = (self.back.deliveries.clone(), self.back.returns.clone());
        // A late delivery can't be checked without the lists.
        if let Some(exit) = returns.first().filter(|_| !self.lists.is_empty()) {
            deliveries.retain(|one| !exit.body.failed.contains(&one.body.mailbox));
        }
        let back = WayBack { deliveries, returns, lists: Vec::new() };
        Self { batch: self.batch, receipts: self.receipts.clone(), lists: Vec::new(), back }
    }

    /// Empties the lists that are not wanted. If none of a direction is, it has none.
    pub fn only(mut self, wanted: Lists) -> Self {
        if wanted.packets == 0 {
            return self.without_lists();
        }
        self.back.lists.retain(|_| wanted.answers != 0);
        let packets = self.lists.iter_mut().zip(links(wanted.packets));
        for (list, _) in packets
            .chain(self.back.lists.iter_mut().zip(links(wanted.answers).rev()))
            .filter(|(_, is_wanted)| !is_wanted)
        {
            *list = Vec::new();
        }
        self
    }

    /// Each list that its statements commit to: the commitment, what it holds of the list, and
    /// whether that is among `wanted`.
    pub fn signed_lists(
        &self,
        wanted: Lists,
    ) -> impl Iterator<Item = (Commitment, &[Digest], bool)> {
        let (receipts, returns) = (self.receipts.iter(), self.back.returns.iter());
        let input = self.receipts.first().map(|one| one.body.input);
        let taken = self.back.returns.first().map(|one| one.body.answers_in);
        let out = input.into_iter().chain(receipts.map(|one| one.body.output));
        let back = taken.into_iter().chain(returns.map(|one| one.body.answers_out));
        let [packets, answers] = [&self.lists, &self.back.lists]
            .map(|lists| lists.iter().map(Vec::as_slice).chain(std::iter::repeat(&[][..])));
        (out.zip(packets).zip(links(wanted.packets)))
            .chain(back.zip(answers).zip(links(wanted.answers).rev()))
            .map(|((signed, list), is_wanted)| (signed, list, is_wanted))
    }

    /// The last of its steps, which need not run from the first.
    pub fn newest(&self) -> Option<Step> {
        let returned = self.back.returns.last().map(|one| Step::return_of(one.body.hop));
        returned.or(self.receipts.last().map(|one| Step::receipt_of(one.body.hop)))
    }

    /// How many steps it holds.
    pub fn steps(&self) -> usize {
        self.receipts.len() + self.back.returns.len()
    }

    /// Its steps up to `last`, without lists.
    pub fn up_to(mut self, last: Step) -> Self {
        (self.lists, self.back.lists) = Default::default();
        self.receipts.truncate(last.number());
        self.back.returns.truncate(last.number().saturating_sub(HOPS));
        self.back.deliveries.retain(|_| !last.is_receipt());
        self
    }

    /// The step after its last, unless it has all ten.
    pub fn next_step(&self) -> Option<Step> {
        Step::new(self.steps() + 1)
    }
}

/// Some of a trail's lists. Each direction has a bit for each link, the lowest for link 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Lists {
    pub packets: u8,
    pub answers: u8,
}

impl Lists {
    pub const NONE: Self = Self { packets: 0, answers: 0 };
    /// All that a sender needs to follow its packet.
    pub const OUTWARD: Self = Self { packets: (2 << HOPS) - 1, answers: 0 };
    pub const ALL: Self = Self { answers: Self::OUTWARD.packets, ..Self::OUTWARD };

    /// Whether they are too few to follow a packet to its mailbox.
    pub fn is_excerpt(self) -> bool {
        self.packets != Self::OUTWARD.packets
    }

    /// Their size, in a batch of so many packets.
    pub fn bytes(self, packets: u32) -> usize {
        let lists = self.packets.count_ones() + self.answers.count_ones();
        lists as usize * packets as usize * size_of::<Digest>()
    }
}

fn links(bits: u8) -> impl DoubleEndedIterator<Item = bool> {
    (0..=HOPS).map(move |link| bits >> link & 1 == 1)
}

/// The part of a trail that comes back with the answers.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WayBack {
    /// In mailbox order. In a trail with lists, any for the slices that failed follow.
    pub deliveries: Vec<Signed<Delivery>>,
    /// From the exit back.
    pub returns: Vec<Signed<Return>>,
    /// Answer digests on each link from 5 back: one more list than returns, or none.
    #[borsh(deserialize_with = "lists")]
    pub lists: Vec<Vec<Digest>>,
}

/// A batch on its way to the next relay.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    /// From the entry's to the sender's.
    pub receipts: Vec<Signed<Receipt>>,
    /// Each receipt's input list. The receiver computes the last output list from the packets.
    #[borsh(deserialize_with = "lists")]
    pub lists: Vec<Vec<Digest>>,
    /// The round's grants, from the second hop's to the exit's.
    #[borsh(deserialize_with = "grants")]
    pub grants: Vec<Signed<Grant>>,
    /// Packets of equal length, in the order of their digests.
    pub packets: Bytes,
}

/// Receipts of consecutive hops on their way upstream, each with its output list.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    pub receipts: Vec<(Signed<Receipt>, Vec<Digest>)>,
}

/// A batch's answers on their way to the previous relay.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Answers {
    /// Ends with the sender's return, and lacks the last list: the receiver computes it.
    pub back: WayBack,
    /// Answers of equal length, in the order of the batch.
    pub answers: Bytes,
}

/// One mailbox's run of the exit's output.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Slice {
    pub receipt: Signed<Receipt>,
    pub mailbox: MailboxId,
    /// Places the run in the receipt's output.
    pub path: Path,
    pub packets: Bytes,
}

/// At most one for each link. An empty list takes six times the memory that it does bytes.
pub(crate) fn lists<R: std::io::Read>(reader: &mut R) -> std::io::Result<Vec<Vec<Digest>>> {
    codec::at_most::<{ HOPS + 1 }, _, _>(reader)
}

pub(crate) fn grants<R: std::io::Read>(reader: &mut R) -> std::io::Result<Vec<Signed<Grant>>> {
    codec::at_most::<{ HOPS - 1 }, _, _>(reader)
}
