//! The packets that an entry gathers for one round. Nothing here is acknowledged yet.

use std::collections::HashMap;
use std::collections::hash_map::Entry as Slot;

use lanternwire_machine::Bytes;
use lanternwire_protocol::wire::Decline;
use lanternwire_protocol::{Digest, HOPS, Offer, Token};
use lanternwire_signer::{Input, Pile};

use super::responses::Waiter;
use crate::door::most_at_a_door;

pub struct Intake {
    pub offer: Offer,
    /// The packets that it may still take, whichever parts have closed.
    capacity: usize,
    /// The parts that have yet to close, the last first.
    parts: Vec<Part>,
    /// What each door has sent, valid or not.
    arrivals: [u32; HOPS],
}

struct Part {
    pile: Pile,
    /// Never iterated where the order could matter.
    kept: HashMap<Digest, Kept>,
}

pub struct Kept {
    pub packet: Bytes,
    pub waiters: Vec<Waiter>,
    /// `None` until it has peeled.
    token: Option<Token>,
}

/// What phones are to be told.
#[derive(Default)]
pub struct News {
    pub taken: Vec<(Waiter, Token)>,
    pub declined: Vec<(Waiter, Decline)>,
}

impl Intake {
    pub fn new(offer: Offer, capacity: usize, piles: Vec<Pile>) -> Self {
        let parts = piles.into_iter().rev().map(|pile| Part { pile, kept: HashMap::new() });
        Self { offer, capacity, parts: parts.collect(), arrivals: [0; HOPS] }
    }

    pub fn len(&self) -> usize {
        self.parts.iter().map(|part| part.kept.len()).sum()
    }

    /// How many doors brought their part. The measure is the second busiest, so that one door's
    /// flood can't make the rest look shut.
    pub fn working_doors(&self) -> u32 {
        let mut arrivals = self.arrivals;
        arrivals.sort_unstable();
        let usual = arrivals[HOPS - 2];
        if usual < 64 {
            HOPS as u32
        } else {
            arrivals.iter().filter(|one| **one >= usual / 4).count() as u32
        }
    }

    /// The first part that has not closed.
    pub fn next_part(&self) -> u8 {
        self.offer.parts - self.parts.len() as u8
    }

    fn part(&mut self, part: u8) -> Option<&mut Part> {
        self.parts.get_mut(usize::from(self.offer.parts.checked_sub(part)?.checked_sub(1)?))
    }

    /// The same packet may come through several doors, and is kept once.
    pub fn take(&mut self, waiter: Waiter, part: u8, packet: Bytes, news: &mut News) {
        let arrivals = &mut self.arrivals[waiter.door.index()];
        *arrivals = arrivals.saturating_add(1);
        if *arrivals > most_at_a_door(self.offer) || self.capacity == 0 {
            return news.declined.push((waiter, Decline::Busy));
        }
        self.capacity -= 1;
        let Some(Part { pile, kept }) = self.part(part) else {
            return news.declined.push((waiter, Decline::WrongRound));
        };
        let digest = pile.add_if(packet.clone(), |digest| !kept.contains_key(digest));
        let new = || Kept { packet, waiters: Vec::new(), token: None };
        kept.entry(digest).or_insert_with(new).join(waiter, news);
    }

    /// Whether the packet is here.
    pub fn collect(&mut self, waiter: Waiter, part: u8, packet: &Digest, news: &mut News) -> bool {
        let kept = self.part(part).and_then(|part| part.kept.get_mut(packet));
        kept.map(|kept| kept.join(waiter, news)).is_some()
    }

    pub fn peel(&mut self, news: &mut News) {
        self.parts.iter_mut().for_each(|part| part.peel(news));
    }

    /// The next part's packets that peeled, in the order of their digests.
    pub fn close_part(&mut self, news: &mut News) -> Option<(Vec<Kept>, Input)> {
        let mut part = self.parts.pop()?;
        part.peel(news);
        let Part { mut pile, mut kept } = part;
        pile.retain(|digest| kept.contains_key(digest));
        let input = pile.close();
        let order = input.tree().leaves().iter().filter_map(|digest| kept.remove(digest));
        Some((order.collect(), input))
    }
}

impl Part {
    fn peel(&mut self, news: &mut News) {
        for opened in self.pile.peel() {
            let Slot::Occupied(mut slot) = self.kept.entry(opened.digest()) else { continue };
            if let Some(token) = opened.token() {
                slot.get_mut().token = Some(token);
                news.taken.extend(slot.get().waiters.iter().map(|waiter| (*waiter, token)));
            } else {
                let waiters = slot.remove().waiters.into_iter();
                news.declined.extend(waiters.map(|waiter| (waiter, Decline::Invalid)));
            }
        }
    }
}

impl Kept {
    fn join(&mut self, waiter: Waiter, news: &mut News) {
        self.waiters.push(waiter);
        news.taken.extend(self.token.map(|token| (waiter, token)));
    }
}
