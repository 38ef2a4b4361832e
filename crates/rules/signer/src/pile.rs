//! A batch's packets, from their arrival until they are mixed.
//!
//! Invariant: a packet's digest and what it peeled to come from the same bytes, and stay together.

use std::sync::{Arc, Mutex};

use lanternwire_crypto::merkle::{Commitment, Tree};
use lanternwire_crypto::{MixSecret, Rng, hpke};
use lanternwire_machine::{Bytes, Io, Worker, lock};
use lanternwire_protocol::packet::{Layer, Peeled, packet_digests, peel_all};
use lanternwire_protocol::{Digest, Token, codec};
use lanternwire_store::Contents;
use rand::SeedableRng;

use crate::cores;

/// The packets in one write.
const WRITTEN: usize = 170;

/// Packets for one layer of one batch, in any order. They can be peeled while more arrive.
pub struct Pile {
    layer: Layer,
    secret: MixSecret,
    opened: Vec<Opened>,
    sealed: Vec<Hashed>,
    /// Runs with their digests. Each is peeled by whoever locks it first.
    runs: Vec<(Vec<Digest>, Arc<Mutex<Pile>>)>,
}

/// A packet on its way to a hop, with its digest. That is the same on all five of those links.
pub struct Hashed(Digest, Bytes);

/// A packet that has been through `peel`.
pub struct Opened {
    digest: Digest,
    peeled: Option<Peeled>,
}

/// A pile that takes no more, and the tree of its digests in rising order.
pub struct Input {
    pile: Pile,
    tree: Tree,
}

/// The packets of an [`Input`] that have peeled, as they came, in the order of its tree. They are
/// sealed again as they are read, so that an entry need not hold each twice.
pub struct Originals(Vec<Peeled>);

impl Pile {
    /// A run of this many is worth waking another core for, even if this one has time.
    pub const RUN: usize = 512;

    pub(crate) fn new(layer: Layer, secret: MixSecret) -> Self {
        Self { layer, secret, opened: Vec::new(), sealed: Vec::new(), runs: Vec::new() }
    }

    pub fn layer(&self) -> &Layer {
        &self.layer
    }

    pub(crate) fn own_randomness(&self, input: Commitment) -> Rng {
        let about = codec::bare(&(self.layer.batch, input));
        Rng::from_seed(Digest::of("lanternwire/1/loops", &[self.secret.as_bytes(), &about]).0)
    }

    pub fn add_all(&mut self, packets: impl IntoIterator<Item = Bytes>) {
        self.sealed.extend(Hashed::all(packets));
    }

    pub fn add(&mut self, packet: Hashed) {
        self.sealed.push(packet);
    }

    /// Offers each whole `run` of unpeeled packets to another core. Nothing waits for those to begin.
    pub fn share_out(&mut self, run: usize, io: &mut Io) {
        while let Some(rest) = self.sealed.len().checked_sub(run) {
            let sealed = self.sealed.split_off(rest);
            let digests = sealed.iter().map(Hashed::digest).collect();
            let run = Self { sealed, ..Self::new(self.layer, self.secret.clone()) };
            let run = Arc::new(Mutex::new(run));
            let wanted = Arc::downgrade(&run);
            io.spawn(Worker::Pool, 0, move |_| wanted.upgrade().map(|run| _ = lock(&run).peel()));
            self.runs.push((digests, run));
        }
    }

    /// Peels what has been added since the last call, and gives it. It is fastest with 64 or more.
    pub fn peel(&mut self) -> &[Opened] {
        let (sealed, first) = (std::mem::take(&mut self.sealed), self.opened.len());
        if !sealed.is_empty() {
            let packets: Vec<&[u8]> = sealed.iter().map(|one| &one.packet()[..]).collect();
            let results = peel_all(&self.layer, &self.secret, &packets);
            assert_eq!(results.len(), sealed.len(), "every packet has its result");
            let opened = sealed.iter().zip(results);
            self.opened
                .extend(opened.map(|(&Hashed(digest, _), peeled)| Opened { digest, peeled }));
        }
        // The other cores work from the first run on.
        while let Some((_, run)) = self.runs.pop() {
            let run = &mut *lock(&run);
            run.peel();
            self.opened.append(&mut run.opened);
        }
        &self.opened[first..]
    }

    /// Takes packets out again. No receipt will name them.
    pub fn retain(&mut self, mut wanted: impl FnMut(&Digest) -> bool) {
        self.peel();
        self.opened.retain(|one| wanted(&one.digest));
    }

    /// Peels nothing, so that a batch can be checked against its receipts before it costs more.
    pub fn close(self) -> Input {
        let opened = self.opened.iter().map(|one| one.digest);
        let mut digests: Vec<_> = opened.chain(self.sealed.iter().map(|one| one.0)).collect();
        digests.extend(self.runs.iter().flat_map(|(run, _)| run));
        digests.sort_unstable();
        digests.dedup();
        Input { tree: Tree::new(digests), pile: self }
    }
}

impl Hashed {
    /// Sixteen at once take no longer than two alone.
    pub fn all(packets: impl IntoIterator<Item = Bytes>) -> impl Iterator<Item = Self> {
        let packets = Vec::from_iter(packets);
        let whole = Vec::from_iter(packets.iter().map(|packet| &packet[..]));
        let digests = cores::digests((&whole, 1), |run| packet_digests(0, run));
        digests.into_iter().zip(packets).map(|(digest, packet)| Self(digest, packet))
    }

    pub fn digest(&self) -> Digest {
        self.0
    }

    pub fn packet(&self) -> &Bytes {
        &self.1
    }
}

impl Opened {
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// `None` if it didn't peel.
    pub fn token(&self) -> Option<Token> {
        Some(self.peeled.as_ref()?.key.token())
    }
}

impl Contents for Originals {
    fn parts(&self) -> Box<dyn Iterator<Item = Bytes> + '_> {
        Box::new(self.0.chunks(WRITTEN).map(|run| {
            let mut bytes = Vec::with_capacity(run.len() * (run[0].packet.len() + hpke::OVERHEAD));
            run.iter().for_each(|one| one.rewrap(&mut bytes));
            bytes.into()
        }))
    }
}

impl Input {
    pub fn layer(&self) -> &Layer {
        &self.pile.layer
    }

    pub fn tree(&self) -> &Tree {
        &self.tree
    }

    pub fn originals(&mut self) -> Originals {
        self.pile.peel();
        self.pile.opened.sort_unstable_by_key(|one| one.digest);
        Originals(self.pile.opened.iter().filter_map(|one| one.peeled.clone()).collect())
    }

    /// As [`Pile::share_out`].
    pub fn share_out(&mut self, io: &mut Io) {
        self.pile.share_out(Pile::RUN, io);
    }

    pub(crate) fn own_randomness(&self) -> Rng {
        self.pile.own_randomness(self.tree.commitment())
    }

    /// What each of the tree's leaves peels to.
    pub(crate) fn peel(mut self) -> (Layer, Tree, Vec<Option<Peeled>>) {
        self.pile.peel();
        let Pile { layer, mut opened, .. } = self.pile;
        opened.sort_unstable_by_key(|one| one.digest);
        opened.dedup_by_key(|one| one.digest);
        assert!(opened.iter().map(|one| &one.digest).eq(self.tree.leaves()), "it is one list");
        (layer, self.tree, opened.into_iter().map(|one| one.peeled).collect())
    }
}
