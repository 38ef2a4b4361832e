//! What a relay tells its volunteer: totals, its cascades, and any sanction with what to do.

use lanternwire_evidence::accused;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{Evidence, Hop, Owed, Reason, Round, Standing};
use serde_json::{Value, json};

use crate::post::Post;
use crate::{Mixer, Relay};

/// Counts since this process started.
#[derive(Default)]
pub struct Totals {
    entry: Work,
    middle: Work,
    exit: Work,
    pub declined: u64,
    pub recalled: u64,
    pub notices: u64,
    pub refusals: u64,
    pub proofs: u64,
    pub failed_slices: u64,
    pub resends: u64,
    pub peeled_early: u64,
    pub bad_messages: u64,
    pub ignored_messages: u64,
}

/// The work done in one position.
#[derive(Default)]
pub struct Work {
    pub batches: u64,
    pub packets: u64,
    /// Sent for batches, both ways, before framing and TLS.
    pub bytes: u64,
}

impl Totals {
    pub fn at(&mut self, hop: Hop) -> &mut Work {
        match hop {
            Hop::ENTRY => &mut self.entry,
            Hop::EXIT => &mut self.exit,
            _ => &mut self.middle,
        }
    }
}

impl<M: Mixer> Relay<M> {
    pub(crate) fn describe(&self) -> Value {
        let (node, now) = (&self.node, self.now);
        let (follower, totals) = (&node.follower, &node.totals);
        let round = follower.round(now);
        let standing = follower.standing(now);
        let current = self.posts.values().filter(|post| post.ends.is_none_or(|ends| round < ends));
        let flights = self.posts.values().flat_map(|post| post.flights.values());
        let mut status = json!({
            "role": "relay",
            "id": node.identity.id(),
            "round": round,
            "epoch": follower.running(round).epoch,
            "newest_epoch": follower.newest().epoch,
            "witnesses_heard": follower.pongs(now).count(),
            "clock_locked": follower.clock().is_locked(),
            "wall_error_ms": follower.clock().wall_error_ms(now),
            "standing": match standing {
                Standing::Unknown => "unknown",
                Standing::Good => "good",
                Standing::Suspended { .. } => "suspended",
                Standing::Expelled { .. } => "expelled",
            },
            "advice": self.advice(standing, round),
            "draining": node.draining,
            "drained": self.is_drained(),
            "disk_failed": node.disk_failed,
            "cascades": current.map(|post| post.describe(round)).collect::<Vec<_>>(),
            "mix_keys": self.keys.count(),
            "batches_held": flights.clone().count(),
            "batches_in_flight": flights.filter(|flight| flight.is_waiting()).count(),
            "trails_stored": node.trails.count(),
            "queries_waiting": self.queries.waiting(),
            "declined": totals.declined,
            "recalled": totals.recalled,
            "notices": totals.notices,
            "refusals": totals.refusals,
            "proofs": totals.proofs,
            "failed_slices": totals.failed_slices,
            "resends": totals.resends,
            "peeled_early": totals.peeled_early,
            "bad_messages": totals.bad_messages,
            "ignored_messages": totals.ignored_messages,
        });
        for (name, work) in
            [("entry", &totals.entry), ("middle", &totals.middle), ("exit", &totals.exit)]
        {
            status[format!("{name}_batches")] = work.batches.into();
            status[format!("{name}_packets")] = work.packets.into();
            status[format!("{name}_bytes")] = work.bytes.into();
        }
        status
    }

    /// The one thing that the volunteer most needs to know, and what to do about it.
    fn advice(&self, standing: Standing, round: Round) -> String {
        let node = &self.node;
        let post = self.posts.values().find(|post| post.runs(round));
        match standing {
            Standing::Expelled { epoch } => format!(
                "Expelled in epoch {epoch} for a signed lie; any witness's status page has the \
                 proof. This identity can't return. If you didn't cheat, its key was stolen or \
                 its running process was cloned: tell the coalition."
            ),
            Standing::Suspended { until } => format!(
                "Suspended until epoch {until}, because witnesses got no answer about a batch or \
                 it signed twice for a round. Check its connection and disk and leave it running. \
                 Drain it before any stop."
            ),
            _ if node.disk_failed => {
                "The disk takes no writes, so batches are refused. Free some space; the relay \
                 resumes by itself."
                    .into()
            }
            _ if node.follower.pongs(self.now).next().is_none() => {
                "No witness answers. Check that outgoing connections are allowed, and that the \
                 invitation was redeemed."
                    .into()
            }
            _ if self.is_drained() => "Drained: it is safe to stop.".into(),
            _ if node.draining => "Draining: wait a few rounds before stopping it.".into(),
            _ if post.is_some_and(|post| post.secret.is_none()) => {
                "This epoch's mix key was lost with the disk. Leave it running: it is back in the \
                 next epoch."
                    .into()
            }
            _ if post.is_none() => "Waiting for a place in a cascade. Nothing to do.".into(),
            _ => "Nothing to do.".into(),
        }
    }
}

impl Post {
    fn describe(&self, now: Round) -> Value {
        let (place, round) = (&self.place, now.max(self.place.roster.starts));
        let state = match () {
            () if self.gate.is_closed(round) => "closed",
            () if round > now => "upcoming",
            () if self.gate.opened.is_some() || !self.flights.is_empty() => "open",
            () => "opening",
        };
        json!({
            "epoch": place.roster.epoch,
            "starts": place.roster.starts,
            "cascade": place.cascade,
            "hop": place.hop.index() + 1,
            "relays": place.relays().iter().map(|relay| relay.id).collect::<Vec<_>>(),
            "previous": place.previous(),
            "next": place.next(),
            "state": state,
            "why": self.gate.closure.as_ref().map(|_| self.why_closed()),
            "mailboxes_down": self.mailboxes.down,
        })
    }

    pub fn why_closed(&self) -> String {
        match self.gate.closure.as_ref().map(|closure| &closure.ground) {
            Some(Message::Drain(drain)) => format!("hop {} is draining", drain.body.hop),
            Some(Message::Evidence(Evidence::Proof(proof))) => {
                format!("relay {} signed a lie", accused(proof).0.short())
            }
            Some(Message::Evidence(Evidence::Doubled(both))) => {
                format!("hop {} signed twice for one round, across a restart", both[0].body.hop)
            }
            Some(Message::Evidence(Evidence::Notice(notice))) => {
                let (hop, round) = (notice.body.hop, notice.body.batch.round);
                let missing = match notice.body.missing {
                    Owed::Batch => "batch from the hop before",
                    Owed::Receipt => "receipt from the hop after",
                    Owed::Return | Owed::Slice(_) => "answers from the hop after",
                };
                format!("hop {hop} says that it got no {missing} it for round {round}")
            }
            Some(Message::Evidence(Evidence::Refusal(refusal))) => {
                let (hop, round) = (refusal.body.hop, refusal.body.batch.round);
                format!("hop {hop} refused round {round}: {}", explain(refusal.body.reason))
            }
            _ => String::new(),
        }
    }
}

fn explain(reason: Reason) -> &'static str {
    match reason {
        Reason::TooLate => "the batch came too late",
        Reason::TooLarge => "the batch was too large",
        Reason::Busy => "too many batches were in flight",
        Reason::DiskFull => "its disk is full",
        Reason::NoMixKey => "it lost its mix key",
        Reason::Restarted => "it restarted",
        Reason::Invalid => "the batch was not valid",
    }
}
