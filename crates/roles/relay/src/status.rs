//! What a relay tells its volunteer: totals, its cascades, and any sanction with what to do.

use lanternwire_protocol::{Epoch, MailboxId, NodeId, Reason, Round, Says, Standing, Word};
use serde::{Deserialize, Serialize};

use crate::Relay;
use crate::blame::{Blame, Ground, Plea};
use crate::placement::Placement;
use crate::totals::Totals;

/// Each end of a link that was late says so for this many rounds.
const LATE_ROUNDS: u64 = 15;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "role", rename = "relay")]
pub struct Status {
    pub id: NodeId,
    pub round: Round,
    pub epoch: Epoch,
    pub newest_epoch: Epoch,
    pub witnesses_heard: usize,
    pub clock_locked: bool,
    pub wall_error_ms: i64,
    /// `unknown`, `good`, `suspended` or `expelled`.
    pub standing: String,
    pub advice: String,
    pub draining: bool,
    pub drained: bool,
    pub disk_failed: bool,
    pub setback: Option<Plea>,
    /// What it would plead if it were disputed.
    pub excuse: Option<Ground>,
    /// All the time for which it has lacked a core, its disk or its line.
    pub hindered_ms: u64,
    pub cascades: Vec<CascadeStatus>,
    pub mix_keys: usize,
    pub batches_held: usize,
    pub batches_in_flight: usize,
    pub trails_stored: usize,
    pub queries_waiting: usize,
    #[serde(flatten)]
    pub totals: Totals,
}

/// One of the relay's places, running or to come.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CascadeStatus {
    pub epoch: Epoch,
    pub starts: Round,
    pub cascade: u16,
    /// From 1.
    pub hop: usize,
    pub relays: Vec<NodeId>,
    pub previous: Option<NodeId>,
    pub next: Option<NodeId>,
    pub state: CascadeState,
    pub why: Option<String>,
    pub mailboxes_down: Vec<MailboxId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum CascadeState {
    Upcoming,
    Opening,
    Open,
    Closed,
}

impl Relay {
    pub fn describe(&self) -> Status {
        let (node, now) = (&self.node, self.now);
        let (follower, totals) = (&node.follower, &node.totals);
        let round = follower.round(now);
        let standing = follower.standing(now);
        let current = self
            .placements
            .values()
            .filter(|placement| placement.admission.ends().is_none_or(|ends| round < ends));
        let batches = self.placements.values().flat_map(|placement| placement.pipeline.sightings());
        Status {
            id: node.signer.id(),
            round,
            epoch: follower.running(round).epoch,
            newest_epoch: follower.newest().epoch,
            witnesses_heard: follower.pongs(now).count(),
            clock_locked: follower.clock().is_locked(),
            wall_error_ms: follower.clock().wall_error_ms(now),
            standing: match standing {
                Standing::Unknown => "unknown",
                Standing::Good => "good",
                Standing::Suspended { .. } => "suspended",
                Standing::Expelled { .. } => "expelled",
                Standing::Resting { .. } => "resting",
                Standing::Retired { .. } => "retired",
            }
            .into(),
            advice: self.advice(standing, round),
            draining: node.draining,
            drained: self.is_drained(),
            disk_failed: node.disk_failed,
            setback: self.plea(),
            excuse: self.blame.excuse(),
            hindered_ms: now.hindered.as_millis() as u64,
            cascades: current.map(|placement| describe(placement, &self.blame, round)).collect(),
            mix_keys: node.signer.key_count(),
            batches_held: batches.clone().count(),
            batches_in_flight: batches.filter(|one| one.signed.is_some() && !one.is_lost).count(),
            trails_stored: node.trails.count(),
            queries_waiting: self.queries.waiting(),
            totals: totals.clone(),
        }
    }

    /// The one thing that the volunteer most needs to know, and what to do about it.
    fn advice(&self, standing: Standing, round: Round) -> String {
        let node = &self.node;
        let placement = self.placements.values().find(|placement| placement.admission.runs(round));
        let late_with = self.blame.was_late_with(round - LATE_ROUNDS);
        match standing {
            _ if let Some(outdated) = node.follower.outdated() => outdated,
            Standing::Expelled { epoch } => format!(
                "Expelled in epoch {epoch} for a signed lie; any witness's status page has the \
                 proof. This identity can't return. If you didn't cheat, its key was stolen or \
                 its running process was cloned: tell the coalition."
            ),
            Standing::Retired { epoch } => format!(
                "Retired in epoch {epoch}, by its own key or a quorum's. It won't be placed again, \
                 so it can be stopped. To come back, ask for a new invitation."
            ),
            Standing::Suspended { until } => format!(
                "Suspended until epoch {until}; `lanternwire status` says why. Check its \
                 connection and disk, and leave it running: it comes back by itself."
            ),
            Standing::Resting { with, until } => resting(with, until),
            _ if node.disk_failed => {
                "The disk takes no writes, so batches are refused. Free some space; the relay \
                 resumes by itself. If its data folder has been removed, restart it."
                    .into()
            }
            _ if node.follower.pongs(self.now).next().is_none() => {
                "No witness answers. Check that outgoing connections are allowed, that the \
                 invitation was redeemed, and that no other server runs with this key."
                    .into()
            }
            _ if self.is_drained() => "Drained: it is safe to stop.".into(),
            _ if node.draining => "Draining: wait a few rounds before stopping it.".into(),
            _ if placement
                .is_some_and(|placement| !node.signer.holds(placement.place.entry().mix_key)) =>
            {
                "This epoch's mix key was lost with the disk. Leave it running: it is back in the \
                 next epoch. If the relay has moved, make sure that only its new server runs."
                    .into()
            }
            _ if node.retiring => {
                "Today's part of max_gb_per_month is spent, so it takes no new place.".into()
            }
            _ if let Some(other) = late_with => format!(
                "Its link with relay {} was late, and nobody can tell at which end. Both rest if \
                 that goes on, so look for a speed limit or other traffic on this relay's line, \
                 and run `lanternwire doctor`.",
                other.short()
            ),
            _ if placement.is_none() => "Waiting for a place in a cascade. Nothing to do.".into(),
            _ => "Nothing to do.".into(),
        }
    }
}

fn describe(placement: &Placement, blame: &Blame, now: Round) -> CascadeStatus {
    let Placement { place, admission, pipeline, proofs, .. } = placement;
    let round = now.max(place.roster.starts);
    let says = admission.says(round);
    let drain = admission.drain().or(blame.drain()).map(|one| &one.body);
    let drain = drain.filter(|one| place.carries(&one.batch) && one.batch.round <= round);
    let reasons = [
        proofs.liar().map(|liar| format!("relay {} signed a lie", liar.short())),
        drain.map(|drain| format!("hop {} is draining", drain.hop)),
        pipeline.trouble(round).map(why_stopped),
    ];
    let lacks = admission.lacks(round).map(|hop| format!("hop {hop} has granted no room"));
    let by_entry =
        (says == Some(Says::Closed)).then(|| lacks.unwrap_or("its entry has closed it".into()));
    let why = reasons.into_iter().flatten().next().or(by_entry);
    let why = why.filter(|_| !matches!(says, Some(Says::Open(_))));
    let state = match () {
        () if why.is_some() => CascadeState::Closed,
        () if round > now => CascadeState::Upcoming,
        () if says.is_some() || pipeline.sightings().next().is_some() => CascadeState::Open,
        () => CascadeState::Opening,
    };
    CascadeStatus {
        epoch: place.roster.epoch,
        starts: place.roster.starts,
        cascade: place.cascade,
        hop: place.hop.index() + 1,
        relays: place.ids().into(),
        previous: place.previous(),
        next: place.next(),
        state,
        why,
        mailboxes_down: pipeline.mailboxes_down(),
    }
}

fn why_stopped(word: &Word) -> String {
    match word {
        Word::Notice(notice) => {
            let (hop, round) = (notice.body.hop, notice.body.batch.round);
            let other = notice.body.against().unwrap_or(hop);
            format!("hop {hop} says that its link with hop {other} is late with round {round}")
        }
        Word::Refusal(refusal) => {
            let (hop, round) = (refusal.body.hop, refusal.body.batch.round);
            format!("hop {hop} refused round {round}: {}", explain(refusal.body.reason))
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

/// What a volunteer is told of a rest.
pub fn resting(with: Option<NodeId>, until: Round) -> String {
    let why = match with {
        Some(other) => format!(
            "Its link with relay {} kept failing, and nobody can tell at which end, so both rest",
            other.short()
        ),
        None => "It stopped, or its line or machine failed, too often, so it rests".into(),
    };
    format!(
        "{why} until round {until}. That is no finding of fault. Leave it running: it \
         is placed again by itself."
    )
}
