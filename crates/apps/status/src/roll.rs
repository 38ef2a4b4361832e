//! Which servers a witness hears. Each pings it once a round, so silence shows within three.

use std::collections::BTreeSet;

use lanternwire_machine::Now;
use lanternwire_post::talk::copies;
use lanternwire_protocol::NodeId;
use lanternwire_witness::Witness;
use serde::Serialize;

#[derive(Serialize)]
pub struct Roll {
    /// False just after a start, when silence means nothing yet.
    pub settled: bool,
    pub mailboxes: Vec<Mailbox>,
    pub seats: Vec<Seat>,
    /// The members that are silent, other than the expelled and the retired.
    pub absent: BTreeSet<NodeId>,
}

#[derive(Serialize)]
pub struct Mailbox {
    pub newsroom: String,
    pub replicas: usize,
    pub answering: usize,
    /// Whether phones have what they seal to: the period's key, and a card that hasn't lapsed.
    pub has_key: bool,
    /// Whether its newsroom has closed. It is listed until its last replies have expired.
    pub closed: bool,
    pub taking_tips: bool,
}

#[derive(Serialize)]
pub struct Seat {
    pub name: String,
    pub authority_answers: bool,
    pub witness_answers: bool,
}

impl Roll {
    pub fn of(witness: &Witness, now: Now) -> Self {
        let (follower, liaison) = (witness.follower(), witness.liaison());
        let (roster, settled) = (follower.newest(), witness.has_taken_roll());
        let (keys, round) = (follower.keys(), follower.round(now));
        let mailboxes = roster.newsroom_mailboxes().map(|(id, newsroom)| {
            let answering = newsroom.replicas.iter().filter(|one| witness.hears(one.id)).count();
            let has_key = keys.key(id, roster.params.key_period(round)).is_some()
                && keys.card(id).is_some_and(|card| card.lapses > round);
            let closed = roster.closure(id).is_some();
            Mailbox {
                closed,
                newsroom: newsroom.name.clone(),
                replicas: newsroom.replicas.len(),
                answering,
                has_key,
                taking_tips: !closed
                    && has_key
                    && witness.reaches(id)
                    && answering >= copies(newsroom.replicas.len()),
            }
        });
        let seats = roster.seats.iter().map(|seat| Seat {
            name: seat.body.name.clone(),
            authority_answers: liaison.hears(seat.body.authority, now),
            witness_answers: witness.hears(seat.body.witness),
        });
        let expected = liaison.latest().record.serving();
        let absent = expected.map(|one| one.id).filter(|id| settled && !witness.hears(*id));
        Self {
            settled,
            mailboxes: mailboxes.collect(),
            seats: seats.collect(),
            absent: absent.collect(),
        }
    }

    /// The mailboxes that ought to be taking tips.
    pub fn in_service(&self) -> usize {
        self.mailboxes.iter().filter(|mailbox| !mailbox.closed).count()
    }

    pub fn taking_tips(&self) -> usize {
        self.mailboxes.iter().filter(|mailbox| mailbox.taking_tips).count()
    }
}

#[cfg(test)]
mod tests {
    use lanternwire_crypto::{HybridSecret, Rng};
    use lanternwire_founding::{Coalition, Spec};
    use lanternwire_machine::{Duration, Input, Io, Machine, Wall};
    use lanternwire_protocol::wire::Message;
    use lanternwire_protocol::*;
    use lanternwire_store::MemoryDisk;
    use rand::SeedableRng;

    use super::{Now, Roll, Witness};

    #[test]
    fn a_mailbox_has_no_key_until_it_has_a_reading_key_that_is_in_date() {
        let rng = &mut Rng::seed_from_u64(1);
        let Coalition { network, authorities, newsrooms, .. } =
            Coalition::generate(Spec::named(Params::default(), 1, 5, 1), rng).unwrap();
        let now = Now { wall: Wall(Duration::from_millis(network.start_ms())), ..Now::default() };
        let io = &mut Io { now, disk: &mut MemoryDisk::new(), rng, actions: &mut Vec::new() };
        let (identity, root) = (authorities[0].witness.clone(), &newsrooms[0].root);
        let config = lanternwire_witness::Config { network: network.clone(), identity };
        let mut witness = Witness::open(config, io).unwrap();

        let (network, mailbox) = (network.id(), MailboxId(1));
        let key = HybridSecret::from_seed([1; 32]).public();
        let layer = lanternwire_protocol::LayerKey::Curve(key.curve());
        let dated = MailboxKey { network, mailbox, period: 0, serial: 0, key: layer };
        let card = |serial: u32| {
            let (reading_key, lapses, desks) = (key.clone(), Round(serial.into()), Vec::new());
            let card = NewsroomCard {
                network,
                mailbox,
                serial,
                reading_key,
                lapses,
                work_bits: 0,
                annex: None,
                desks,
                words: Default::default(),
            };
            vec![Signed::new(card, root)]
        };
        for (cards, has_key) in [(Vec::new(), false), (card(0), false), (card(100), true)] {
            let bundle = Bundle { keys: vec![Signed::new(dated.clone(), root)], cards };
            let (from, bytes) =
                (newsrooms[0].replicas[0].id(), codec::encode(&Message::Keys(bundle)));
            witness.handle(Input::Peer { from, bytes }, io);
            assert_eq!(Roll::of(&witness, now).mailboxes[0].has_key, has_key);
        }
    }
}
