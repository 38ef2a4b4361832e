//! Packets that a hop adds so that a batch's counts hide where any one phone's packet went, even
//! if the entry let in no other. A mailbox can't tell them from phones'.
//!
//! Desks must fetch what mailboxes store, so a cascade that no lane is using gets none. The hop
//! judges that by the directory and the witnesses' bulletins, and never by what the entry sends.

use lanternwire_crypto::Rng;
use lanternwire_message::Payload;
use lanternwire_protocol::packet::{Route, Sent, build_all};
use lanternwire_protocol::{BatchId, Consensus, KeyRing, Order, Params, Roster};
use rand::seq::IndexedRandom;

use super::loops::routes;
use crate::node::Place;

/// The packets to add to a batch, if `relay_loops` leaves room for any beside the loops.
pub fn derive(
    place: &Place,
    batch: BatchId,
    (ring, news): (&KeyRing, Option<&Consensus>),
    rng: &mut Rng,
) -> Vec<Vec<u8>> {
    let (roster, params) = (&place.roster, &place.roster.params);
    if params.relay_loops <= Params::MOST_LOOPS || !is_in_use(roster, &batch, news) {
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

/// A lane's own cascade counts even if it is listed, since a phone may not have been shown that.
fn is_in_use(roster: &Roster, batch: &BatchId, news: Option<&Consensus>) -> bool {
    let Some(order) = Order::new(roster, batch.round) else { return false };
    order.groups().any(|group| {
        [order.own(group), order.route(roster, group, news).cascade].contains(&batch.cascade)
    })
}
