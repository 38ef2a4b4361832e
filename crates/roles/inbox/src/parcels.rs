//! Opening the letters that an earlier release left at the mailbox.
//!
//! A desk that was restored from a backup has no other copy of those that were written since.

use std::collections::BTreeMap;

use lanternwire_crypto::{Digest, aead};
use lanternwire_message::{Earlier, Era, MessageId, Reply, ThreadKey, check_text, unpad};
use lanternwire_protocol::{Params, Round, codec};
use zeroize::Zeroizing;

use crate::letters::Item;

/// What an answer spent on each piece of a parcel, and the check that began the piece.
const FRAMING_LEN: usize = 34;
const CHECK_LEN: usize = 8;

/// Enough to stand for the fields that the first releases left off a reply.
const PADDING: [u8; 13] = [0; 13];

/// By the name of their place in a thread, and then by their own.
#[derive(Default)]
pub(crate) struct Parcels(BTreeMap<MessageId, BTreeMap<MessageId, Vec<u8>>>);

impl Parcels {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn add(&mut self, niche: MessageId, name: MessageId, sealed: Vec<u8>) {
        self.0.entry(niche).or_default().insert(name, sealed);
    }

    /// A thread's parcels were numbered from 0 in each era.
    pub(crate) fn open(&self, params: &Params, key: &ThreadKey, now: Era) -> Vec<(Era, Item)> {
        let mut items = Vec::new();
        let eras = (now.0.saturating_sub(Era::LIFE - 1)..=now.0 + 1).map(Era);
        for era in eras.take_while(|_| !self.is_empty()) {
            for place in (0u32..).map(|number| codec::bare(&(era, number))) {
                let name = Digest::of("lanternwire/1/slot-name", &[&key.0.0, &place]);
                let name = MessageId(*name.0.first_chunk().expect("16 of 32"));
                let Some(parcels) = self.0.get(&name) else { break };
                let opened = parcels.iter().filter_map(|parcel| open(params, key, &place, parcel));
                items.extend(opened.flatten().map(|item| (era, item)));
            }
        }
        name_earlier(&mut items);
        items
    }
}

/// The first releases' replies had no order but that of their places.
fn name_earlier(items: &mut [(Era, Item)]) {
    let mut ids = Vec::new();
    for (_, item) in items {
        let Item::Reply { reply, .. } = item else { continue };
        if reply.posted == Round(0) && reply.earlier == Earlier::default() {
            reply.earlier = Earlier::of(ids.iter().rev().copied());
        }
        ids.push(reply.id);
    }
}

fn open(
    params: &Params,
    key: &ThreadKey,
    place: &[u8],
    (name, pieces): (&MessageId, &Vec<u8>),
) -> Option<Vec<Item>> {
    let pieces = pieces.chunks(usize::from(params.room_out) - FRAMING_LEN);
    let sealed = Vec::from_iter(pieces.flat_map(|piece| piece.iter().skip(CHECK_LEN)).copied());
    let key = Zeroizing::new(Digest::of("lanternwire/1/letter-key", &[&key.0.0]).0);
    let plain = Zeroizing::new(aead::open(&key, name.0.last_chunk()?, place, &sealed)?);
    let (read, reply): (Vec<MessageId>, Option<Reply>) =
        unpad(&Zeroizing::new([&plain[..], &PADDING].concat()))?;
    let reply = reply.filter(|reply| check_text(&reply.text).is_ok());
    let reply = reply.map(|reply| Item::Reply { reply, is_seen: false });
    Some(read.into_iter().map(Item::Receipt).chain(reply).collect())
}
