//! Packets that a hop adds so that a batch's counts hide where any one phone's packet went, even
//! if the entry let in no other. A mailbox can't tell them from phones'.
//!
//! Desks must fetch what mailboxes store, so a cascade that no lane is using gets none. The hop judges
//! that by the directory and the witnesses' bulletins. What the entry sends can only add noise.

use lanternwire_crypto::Rng;
use lanternwire_message::Payload;
use lanternwire_protocol::packet::{Route, Sent, build_all};
use lanternwire_protocol::{BatchId, Consensus, KeyRing, Order};
use rand::seq::IndexedRandom;

use super::loops::routes;
use crate::node::Place;

/// The loops that each hop adds in a cascade that no lane is using.
pub const IDLE_LOOPS: usize = 1;

/// The packets to add to a batch that is in use, if `relay_loops` leaves room for any beside the loops.
pub fn derive(place: &Place, batch: BatchId, ring: &KeyRing, rng: &mut Rng) -> Vec<Vec<u8>> {
    let (roster, params) = (&place.roster, &place.roster.params);
    if !params.has_noise() {
        return Vec::new();
    }
    let routes = routes(place, batch, ring);
    let count = params.noise_for(routes.len());
    let chosen: Vec<Route> = (0..count).filter_map(|_| routes.choose(rng).copied()).collect();
    let is_newsroom = Vec::from_iter(chosen.iter().map(|it| roster.newsroom(it.mailbox).is_some()));
    let payloads = Payload::noise(&is_newsroom, params.stored_share, rng);
    let payloads = Vec::from_iter(payloads.iter().map(Payload::encode));
    let packets = Vec::from_iter(chosen.into_iter().zip(payloads.iter().map(Vec::as_slice)));
    build_all(params, &packets, rng).iter_mut().map(Sent::take_packet).collect()
}

/// Whether a phone's packet may be among these. Phones and hops may be shown different bulletins. So a lane's
/// own cascade counts even if it is listed, and so does an understudy that has more than the earlier hops' loops.
pub fn is_in_use(place: &Place, batch: &BatchId, packets: usize, news: Option<&Consensus>) -> bool {
    let Some(order) = Order::new(&place.roster, batch.round) else { return false };
    let has_more = packets > IDLE_LOOPS * place.hop.index();
    order.groups().any(|group| {
        order.own(group) == batch.cascade
            || order.understudy(group) == batch.cascade
                && (has_more || order.route(&place.roster, group, news).cascade == batch.cascade)
    })
}
