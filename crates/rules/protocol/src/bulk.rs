//! The same bytes as [`codec`], for the messages that end in megabytes of packets or answers,
//! without copying that tail.

use borsh::BorshDeserialize;
use bytes::Bytes;

use crate::codec::{self, DecodeError, VERSION};
use crate::wire::Message;
use crate::{Answers, Batch, BatchId, Digest, Grant, HOPS, NodeId, Receipt, Round, Signed, Slice};

/// The positions of these among [`Message`]'s variants.
const DIRECTORY: u8 = 3;
const KEYS: u8 = 5;
const BATCH: u8 = 6;
const ANSWERS: u8 = 8;
const SLICE: u8 = 9;
const DELIVERY: u8 = 10;
const TRAIL: u8 = 15;
const PRIVATE: u8 = 16;
const FROM_GATEWAY: u8 = 30;
/// Within that.
const FORWARD: u8 = 3;
const TO_GATEWAY: u8 = 31;
/// Within that.
const RESPONSES: u8 = 1;
const FORWARDED: u8 = 32;

/// A link carries a long message in pieces of up to this size.
pub const PIECE: usize = 256 << 10;

/// Cargo of up to this size goes whole. On a thin line more would hold up what is behind it, and
/// could be sent again while it still waited.
pub const SHORT: usize = 32 << 10;

/// Whether an encoded message crosses a link in pieces, so that later ones may overtake it.
/// Receipts never do, since the answers that follow them can't be checked alone.
pub fn is_long(bytes: &[u8]) -> bool {
    bytes.len() > SHORT
        && (matches!(bytes, [VERSION, BATCH | ANSWERS | SLICE | DELIVERY | TRAIL | FORWARDED, ..])
            || ends_requests(bytes) == Some(true))
}

/// Whether an entry's responses are the last of their requests, so that none needs to stay behind them.
fn ends_requests(bytes: &[u8]) -> Option<bool> {
    let mut rest = bytes.strip_prefix(&[VERSION, TO_GATEWAY, RESPONSES])?;
    let (_, head) = <(BatchId, u32)>::deserialize(&mut rest).ok()?;
    Some(*rest.get(head as usize)? == 1)
}

/// Whose turn it is on a busy line. The least goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    Short,
    Long,
    /// Slices for mailboxes, and answers for gateways. Those have lines to spare, so these can fill any gap,
    /// while a neighbour's line is free only at times.
    Spread,
    /// It answers a question, and no cascade is waiting for it.
    Aside,
}

impl Urgency {
    /// A batch or its answers go bare to a server that is no mate only when that has asked.
    pub fn of(bytes: &[u8], to_mate: bool) -> Self {
        match bytes {
            [VERSION, DIRECTORY | KEYS | TRAIL | FORWARDED, ..] => Self::Aside,
            [VERSION, BATCH | ANSWERS, ..] if !to_mate => Self::Aside,
            [VERSION, SLICE, ..] => Self::Spread,
            [VERSION, TO_GATEWAY, ..] if is_long(bytes) => Self::Spread,
            _ if is_long(bytes) => Self::Long,
            _ => Self::Short,
        }
    }
}

/// Whether decoding a message is little more than copying it.
pub fn is_opaque(bytes: &[u8]) -> bool {
    matches!(bytes, [VERSION, SLICE | PRIVATE | FROM_GATEWAY | TO_GATEWAY | FORWARDED, ..])
}

pub fn is_from_gateway(bytes: &[u8]) -> bool {
    matches!(bytes, [VERSION, FROM_GATEWAY, ..])
}

/// Whether it is a caller's request, which a gateway only passes on.
pub fn is_forward(bytes: &[u8]) -> bool {
    matches!(bytes, [VERSION, FROM_GATEWAY, FORWARD, ..])
}

/// The batch that the first bytes of an encoded batch or slice claim to belong to.
pub fn batch_of(head: &[u8]) -> Option<BatchId> {
    let ([VERSION, BATCH, _, _, _, _, receipt @ ..] | [VERSION, SLICE, receipt @ ..]) = head else {
        return None;
    };
    Some(Signed::<Receipt>::deserialize(&mut &*receipt).ok()?.body.batch)
}

/// The round of an encoded batch or set of answers.
pub fn round_of(bytes: &[u8]) -> Option<Round> {
    // Each begins with a list of statements. Answers may have no deliveries, and then returns follow.
    let ([VERSION, ANSWERS, 0, 0, 0, 0, _, _, _, _, first @ ..]
    | [VERSION, BATCH | ANSWERS, _, _, _, _, first @ ..]) = bytes
    else {
        return None;
    };
    Some(<(NodeId, BatchId)>::deserialize(&mut &*first).ok()?.1.round)
}

/// The sender's own receipt, unchecked, from the first bytes of an encoded batch.
pub fn last_receipt(head: &[u8]) -> Option<Receipt> {
    let mut receipts = head.strip_prefix(&[VERSION, BATCH])?;
    Some(codec::at_most::<HOPS, Signed<Receipt>, _>(&mut receipts).ok()?.pop()?.body)
}

/// A batch without its packets.
#[derive(BorshDeserialize)]
struct Head {
    receipts: Vec<Signed<Receipt>>,
    #[borsh(deserialize_with = "crate::trail::lists")]
    lists: Vec<Vec<Digest>>,
    #[borsh(deserialize_with = "crate::trail::grants")]
    grants: Vec<Signed<Grant>>,
}

/// Encodes a batch, a slice or a set of answers whose tail is left empty, with `parts` in its place.
///
/// # Panics
/// If the message doesn't end in an empty tail.
pub fn encode(head: &Message, parts: &[impl AsRef<[u8]>]) -> Bytes {
    encode_padded(head, parts, 0)
}

/// The same, with zeros after the parts until the tail has `least` bytes.
pub fn encode_padded(head: &Message, parts: &[impl AsRef<[u8]>], least: usize) -> Bytes {
    let head = codec::encode(head);
    let head = head.strip_suffix(&0u32.to_le_bytes()).expect("the tail is empty");
    let len = least.max(parts.iter().map(|part| part.as_ref().len()).sum());
    let mut bytes = Vec::with_capacity(head.len() + 4 + len);
    bytes.extend_from_slice(head);
    bytes.extend_from_slice(&u32::try_from(len).expect("batches are bounded").to_le_bytes());
    parts.iter().for_each(|part| bytes.extend_from_slice(part.as_ref()));
    bytes.resize(head.len() + 4 + len, 0);
    bytes.into()
}

/// Decodes any message. The tail of a batch, a slice or a set of answers shares `bytes`.
pub fn decode(bytes: &Bytes) -> Result<Message, DecodeError> {
    let shared = match &bytes[..] {
        [VERSION, BATCH, rest @ ..] => {
            split(bytes, rest).map(|(Head { receipts, lists, grants }, packets)| {
                Message::Batch(Batch { receipts, lists, grants, packets })
            })
        }
        [VERSION, ANSWERS, rest @ ..] => {
            split(bytes, rest).map(|(back, answers)| Message::Answers(Answers { back, answers }))
        }
        [VERSION, SLICE, rest @ ..] => {
            split(bytes, rest).map(|((receipt, mailbox, path), packets)| {
                Message::Slice(Box::new(Slice { receipt, mailbox, path, packets }))
            })
        }
        [VERSION, PRIVATE, rest @ ..] => {
            split(bytes, rest).map(|((), tail)| Message::Private(tail))
        }
        _ => None,
    };
    shared.map_or_else(|| codec::decode(bytes), Ok)
}

fn split<T: BorshDeserialize>(whole: &Bytes, mut rest: &[u8]) -> Option<(T, Bytes)> {
    let (head, len) = <(T, u32)>::deserialize(&mut rest).ok()?;
    (rest.len() == len as usize).then(|| (head, whole.slice_ref(rest)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::WayBack;

    #[test]
    fn more_lists_than_links_are_refused() {
        for (count, taken) in [(HOPS + 1, true), (HOPS + 2, false)] {
            let (lists, packets) = (vec![Vec::new(); count], Bytes::new());
            let back = WayBack { lists: lists.clone(), ..WayBack::default() };
            let answers = Message::Answers(Answers { back, answers: Bytes::new() });
            let batch =
                Message::Batch(Batch { receipts: Vec::new(), lists, grants: Vec::new(), packets });
            assert_eq!(
                [batch, answers].map(|one| decode(&codec::encode(&one)).is_ok()),
                [taken; 2]
            );
        }
    }

    #[test]
    fn it_reads_and_writes_what_the_codec_does_and_shares_the_tail() {
        let lists = vec![vec![Digest([7; 32])]];
        let batch = |packets| {
            Message::Batch(Batch {
                receipts: Vec::new(),
                lists: lists.clone(),
                grants: Vec::new(),
                packets,
            })
        };
        let answers = |answers| Message::Answers(Answers { back: WayBack::default(), answers });
        for make in [&batch as &dyn Fn(Bytes) -> Message, &answers, &Message::Private] {
            let (whole, bytes) =
                (make("abcde".into()), encode(&make(Bytes::new()), &["ab", "cde"]));
            assert_eq!(bytes, codec::encode(&whole));
            let decoded = decode(&bytes).unwrap();
            assert_eq!(decoded, whole);
            assert!(!bytes.is_unique(), "the tail was copied");
            assert!((0..bytes.len()).all(|len| decode(&bytes.slice(..len)).is_err()));
            assert!(decode(&[&bytes[..], &[0]].concat().into()).is_err());
        }
    }
}
