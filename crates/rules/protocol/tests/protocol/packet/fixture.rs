//! One cascade and one mailbox, with all their secrets.

use lanternwire_crypto::{HybridSecret, MixKey, MixSecret, Rng};
use lanternwire_protocol::packet::{self, Layer, Peeled, Route, Sent};
use lanternwire_protocol::*;
use rand::{Rng as _, SeedableRng};

pub const MAILBOXES: u16 = 300;
/// The mailboxes that every return lists as failed.
pub const FAILED: &[MailboxId] = &[MailboxId(1), MailboxId(2)];
pub const MAILBOX: MailboxId = MailboxId(258);
pub const MAILBOX_SEED: [u8; 32] = [0x6d; 32];

pub struct Fixture {
    pub params: Params,
    pub batch: BatchId,
    pub secrets: [MixSecret; HOPS],
    pub relays: Cascade,
    pub mailbox: HybridSecret,
    pub mailbox_key: MixKey,
}

pub fn rng() -> Rng {
    Rng::seed_from_u64(1)
}

impl Fixture {
    pub fn new() -> Self {
        let mut rng = Rng::seed_from_u64(0);
        let secrets = std::array::from_fn(|_| MixSecret::generate(&mut rng));
        let relays = secrets.each_ref().map(|secret: &MixSecret| RelayEntry {
            id: NodeId(rng.random()),
            mix_key: secret.public(),
            endpoint: Endpoint { peers: "localhost:7400".parse().unwrap(), public_port: 7401 },
        });
        let mailbox = HybridSecret::from_seed(MAILBOX_SEED);
        let batch = BatchId {
            part: 0,
            network: Digest(rng.random()),
            epoch: Epoch(3),
            directory: Digest(rng.random()),
            cascade: 7,
            round: Round(2748),
        };
        let mailbox_key = mailbox.public().curve();
        Self { params: Params::default(), batch, secrets, relays, mailbox, mailbox_key }
    }

    pub fn route(&self, first: usize) -> Route<'_> {
        let Self { batch, relays, mailbox_key: key, .. } = self;
        Route { batch: *batch, first, relays, mailboxes: MAILBOXES, mailbox: MAILBOX, key }
    }

    pub fn build(&self, payload: &[u8]) -> Sent {
        packet::build(&self.params, &self.route(0), payload, &mut rng())
    }

    pub fn layer(&self, hop: Hop) -> Layer {
        let mix_key = self.relays[hop.index()].mix_key;
        Layer { batch: self.batch, hop, mix_key, mailboxes: MAILBOXES }
    }

    /// What the receiver on `link` makes of a packet.
    pub fn peel(&self, link: usize, packet: &[u8]) -> Option<Peeled> {
        match Hop::new(link) {
            Some(hop) => packet::peel_all(&self.layer(hop), &self.secrets[link], &[packet]),
            None => packet::open_all(&self.batch, MAILBOX, &self.mailbox, &[packet]),
        }
        .remove(0)
    }

    /// The mailbox's `answer` as it stands on `link`.
    pub fn answer(&self, sent: &Sent, link: usize, answer: &[u8]) -> Vec<u8> {
        (link..=HOPS).rev().fold(answer.to_vec(), |answer, link| {
            let key = self.peel(link, &sent.packet(link)).unwrap().key;
            if link == HOPS { key.seal(&answer) } else { key.pass(&answer, FAILED) }
        })
    }
}
