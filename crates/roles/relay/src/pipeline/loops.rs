//! A relay's own loops: a test of every hop after this one.
//!
//! The signer gives the same randomness for the same input, so a relay that is given the same batch
//! after a restart makes the same output.

use lanternwire_crypto::Rng;
use lanternwire_evidence::{Chain, Examined, examine};
use lanternwire_protocol::packet::{Route, Sent, answer_len, build_all};
use lanternwire_protocol::{BatchId, Hop, KeyRing, Params, Proof, Receipt};
use rand::seq::IndexedRandom;

use crate::node::{Cx, Place};

#[derive(Default)]
pub struct Loops(Vec<Sent>);

/// The way from this hop to each mailbox that has a key.
pub fn routes<'a>(place: &'a Place, batch: BatchId, ring: &'a KeyRing) -> Vec<Route<'a>> {
    let (roster, relays) = (&place.roster, place.relays());
    let (first, mailboxes) = (place.hop.index() + 1, roster.mailbox_count());
    let route = |mailbox| {
        let key = ring.key(mailbox, roster.params.key_period(batch.round))?;
        Some(Route { batch, first, relays, mailboxes, mailbox, key })
    };
    roster.mailbox_ids().filter_map(route).collect()
}

impl Loops {
    /// The loops for one batch, and their packets.
    pub fn derive(
        place: &Place,
        batch: BatchId,
        ring: &KeyRing,
        rng: &mut Rng,
    ) -> (Self, Vec<Vec<u8>>) {
        let (params, keyed) = (&place.roster.params, routes(place, batch, ring));
        let routes = (0..params.relay_loops.min(Params::MOST_LOOPS))
            .filter_map(|_| keyed.choose(rng).map(|route| (*route, &[][..])));
        let mut loops = build_all(params, &routes.collect::<Vec<_>>(), rng);
        let packets = loops.iter_mut().map(Sent::take_packet).collect();
        (Self(loops), packets)
    }

    /// Those that an earlier run put into the batch of its receipt. None if the mix key is lost.
    pub fn recall(place: &Place, own: &Receipt, cx: &Cx) -> Self {
        let derive = |mut rng| Self::derive(place, own.batch, cx.node.follower.keys(), &mut rng).0;
        cx.node.signer.own_randomness(own).map(derive).unwrap_or_default()
    }

    /// Proofs against the hops that harmed a loop. `answers` are those to this hop's output, or
    /// empty if the batch has stalled.
    pub fn examine(&self, chain: &Chain, answers: &[u8]) -> Vec<Proof> {
        let mut proofs = Vec::new();
        for sent in &self.0 {
            let link = sent.first;
            let found = chain.packets(link).map(|list| list.binary_search(&sent.digest(link)));
            let Some(Ok(at)) = found else { continue };
            let len = answer_len(&chain.roster().params, link);
            let answer = answers.get(at * len..(at + 1) * len).unwrap_or_default();
            if sent.open(answer, chain.failed()).is_ok() {
                continue;
            }
            let mut hops = Hop::all().take(chain.receipts().len()).skip(link);
            proofs.extend(hops.find_map(|hop| {
                match examine(chain, &sent.complaint(hop, answer, chain.failed())) {
                    Examined::Guilty(conviction) => Some(conviction.proof().clone()),
                    Examined::Reply(_) => None,
                }
            }));
        }
        proofs
    }
}
