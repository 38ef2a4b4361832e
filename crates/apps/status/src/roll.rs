//! Which servers a witness hears. Each pings it once a round, so silence shows within three.

use std::collections::BTreeSet;

use lanternwire_machine::Now;
use lanternwire_mailbox::talk::copies;
use lanternwire_protocol::{NodeId, Standing};
use lanternwire_witness::Witness;
use serde::Serialize;

#[derive(Serialize)]
pub struct Roll {
    /// False just after a start, when silence means nothing yet.
    pub settled: bool,
    pub mailboxes: Vec<Mailbox>,
    pub seats: Vec<Seat>,
    /// The members that are silent, other than the expelled.
    pub absent: BTreeSet<NodeId>,
}

#[derive(Serialize)]
pub struct Mailbox {
    pub newsroom: String,
    pub replicas: usize,
    pub answering: usize,
    /// Whether phones have a key to seal to in the present period.
    pub has_key: bool,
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
        let period = roster.params.key_period(follower.round(now));
        let mailboxes = roster.newsroom_mailboxes().map(|(id, newsroom)| {
            let answering = newsroom.replicas.iter().filter(|one| witness.hears(one.id)).count();
            let has_key = follower.keys().key(id, period).is_some();
            Mailbox {
                newsroom: newsroom.name.clone(),
                replicas: newsroom.replicas.len(),
                answering,
                has_key,
                taking_tips: has_key && answering >= copies(newsroom.replicas.len()),
            }
        });
        let seats = roster.seats.iter().map(|seat| Seat {
            name: seat.body.name.clone(),
            authority_answers: liaison.hears(seat.body.authority, now),
            witness_answers: witness.hears(seat.body.witness),
        });
        let members = liaison.latest().record.members.iter();
        let expected = members.filter(|one| !matches!(one.standing, Standing::Expelled { .. }));
        let absent = expected.map(|one| one.id).filter(|id| settled && !witness.hears(*id));
        Self {
            settled,
            mailboxes: mailboxes.collect(),
            seats: seats.collect(),
            absent: absent.collect(),
        }
    }

    pub fn taking_tips(&self) -> usize {
        self.mailboxes.iter().filter(|mailbox| mailbox.taking_tips).count()
    }
}
