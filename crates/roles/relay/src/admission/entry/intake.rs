//! The packets that an entry gathers for one round. Nothing here is acknowledged yet.

use std::collections::HashMap;

use lanternwire_machine::Io;
use lanternwire_protocol::wire::Decline;
use lanternwire_protocol::{Digest, Token};
use lanternwire_signer::{Hashed, Input, Pile};

use super::responses::Waiter;

pub struct Intake {
    /// The packets that it may still take, whichever parts have closed.
    capacity: usize,
    /// `None` once that part has closed.
    parts: Vec<Option<Part>>,
}

struct Part {
    pile: Pile,
    /// Never iterated where the order could matter.
    kept: HashMap<Digest, Kept>,
    /// The uploads that are to be told once their packets have peeled.
    unchecked: Vec<(Digest, Waiter)>,
}

pub struct Kept {
    /// Empty until it has peeled. One that doesn't joins no batch.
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
    pub fn new(capacity: usize, piles: Vec<Pile>) -> Self {
        let part = |pile| Some(Part { pile, kept: HashMap::new(), unchecked: Vec::new() });
        Self { capacity, parts: piles.into_iter().map(part).collect() }
    }

    pub fn has_packets(&self) -> bool {
        self.parts.iter().flatten().any(|part| !part.kept.is_empty())
    }

    /// The first part that has not closed.
    pub fn next_part(&self) -> Option<u8> {
        self.parts.iter().position(Option::is_some).map(|part| part as u8)
    }

    /// The same packet may come through several gateways, and is kept once.
    pub fn take(&mut self, waiter: Waiter, part: u8, packet: Hashed, news: &mut News) {
        let Some(Some(Part { pile, kept, unchecked })) = self.parts.get_mut(usize::from(part))
        else {
            return news.declined.push((waiter, Decline::WrongRound));
        };
        let Some(left) = self.capacity.checked_sub(1) else {
            return news.declined.push((waiter, Decline::Busy));
        };
        let digest = packet.digest();
        let new = || {
            self.capacity = left;
            pile.add(packet);
            Kept { waiters: Vec::new(), token: None }
        };
        kept.entry(digest).or_insert_with(new);
        unchecked.push((digest, waiter));
    }

    /// Whether the packet is here, and has earned its token.
    pub fn collect(&mut self, waiter: Waiter, part: u8, packet: &Digest, news: &mut News) -> bool {
        let part = self.parts.get_mut(usize::from(part)).and_then(Option::as_mut);
        let kept = part.and_then(|part| part.kept.get_mut(packet));
        kept.filter(|kept| !kept.waiters.is_empty()).map(|kept| kept.join(waiter, news)).is_some()
    }

    /// Lets other cores begin on what has come since the last step, if that is much.
    pub fn share_out(&mut self, io: &mut Io) {
        let run = (Pile::RUN / 2 / self.parts.len()).next_multiple_of(16);
        self.parts.iter_mut().flatten().for_each(|part| part.pile.share_out(run, io));
    }

    pub fn peel(&mut self, news: &mut News) {
        self.parts.iter_mut().flatten().for_each(|part| part.peel(news));
    }

    /// The next part's packets that peeled, in the order of their digests.
    pub fn close_part(&mut self, news: &mut News) -> Option<(Vec<Kept>, Input)> {
        let mut part = self.parts.iter_mut().find_map(Option::take)?;
        part.peel(news);
        let Part { mut pile, mut kept, .. } = part;
        kept.retain(|_, one| !one.waiters.is_empty());
        pile.retain(|digest| kept.contains_key(digest));
        let input = pile.close();
        let order = input.tree().leaves().iter().filter_map(|digest| kept.remove(digest));
        Some((order.collect(), input))
    }
}

impl Part {
    fn peel(&mut self, news: &mut News) {
        for opened in self.pile.peel() {
            self.kept.entry(opened.digest()).and_modify(|kept| kept.token = opened.token());
        }
        for (digest, waiter) in self.unchecked.drain(..) {
            match self.kept.get_mut(&digest).filter(|kept| kept.token.is_some()) {
                Some(kept) => kept.join(waiter, news),
                None => news.declined.push((waiter, Decline::Invalid)),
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

#[cfg(test)]
mod tests {
    use lanternwire_crypto::{Identity, Rng};
    use lanternwire_machine::Now;
    use lanternwire_protocol::packet::Layer;
    use lanternwire_protocol::{BatchId, Endpoint, Hop, Params};
    use lanternwire_signer::{Honest, Signer};
    use lanternwire_store::MemoryDisk;
    use rand::SeedableRng;

    use super::*;

    fn junk(byte: u8) -> Hashed {
        Hashed::all([vec![byte; 100].into()]).next().unwrap()
    }

    /// Hop 2 refuses a round whose parts together are too large.
    #[test]
    fn a_part_that_has_closed_still_counts_against_its_round() {
        let (rng, actions) = (&mut Rng::seed_from_u64(1), &mut Vec::new());
        let io = &mut Io { now: Now::default(), disk: &mut MemoryDisk::new(), rng, actions };
        let identity = Identity::from_seed([1; 32]);
        let waiter = Waiter { gateway: identity.id(), ticket: 0 };
        let mut signer =
            Signer::open(identity, Params::default(), Box::new(Honest), &[], io).unwrap();
        let endpoint = Endpoint { peers: "relay:1".parse().unwrap(), public_port: 2 };
        signer.offer(Default::default(), endpoint.clone(), |_, _| false, io.rng);
        (0..2).for_each(|_| signer.save_keys(io).map(|()| io.finish_jobs()).unwrap());
        let offered = signer.offer(Default::default(), endpoint, |_, _| false, io.rng);
        let mix_key = offered.unwrap().body.mix_key;
        let layer = Layer { batch: BatchId::default(), hop: Hop::ENTRY, mix_key, mailboxes: 1 };
        let mut intake = Intake::new(3, (0..2).map(|_| signer.pile(layer).unwrap()).collect());
        (0..2).for_each(|n| intake.take(waiter, 0, junk(n), &mut News::default()));
        intake.close_part(&mut News::default());
        let mut news = News::default();
        (2..4).for_each(|n| intake.take(waiter, 1, junk(n), &mut news));
        assert!(matches!(news.declined[..], [(_, Decline::Busy)]));
    }
}
