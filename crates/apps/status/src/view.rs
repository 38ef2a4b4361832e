//! Everything that the page shows, copied out of the witness once a round. It is all public: what
//! the authorities signed, and which cascades are carrying batches.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use jiff::Timestamp;
use lanternwire_directory::Document;
use lanternwire_evidence::{Conviction, judge};
use lanternwire_machine::Io;
use lanternwire_protocol::{
    Cascade, Epoch, Hop, Network, NodeId, Roster, Round, Standing, Thresholds,
};
use lanternwire_witness::{Cause, Health, Witness};
use serde_json::{Value, json};

use crate::day::{Day, Sample};
use crate::roll::Roll;
use crate::{Account, suspicion};

/// Each convicted relay's proof, with the epoch whose document expelled it, if one has.
pub type Proofs = BTreeMap<NodeId, (Option<Epoch>, Conviction)>;

pub struct View {
    pub network: Network,
    pub witness: Option<String>,
    pub round: Round,
    pub running: Roster,
    pub health: Vec<Health>,
    pub document: Arc<Document>,
    pub reaches_quorum: bool,
    pub crowd: Option<u32>,
    pub roll: Roll,
    pub proofs: Proofs,
    pub day: Day,
}

/// A cascade's state.
pub struct State {
    /// `good`, `warn` or `bad`, as in the style sheet.
    pub class: &'static str,
    pub words: String,
    /// The hops that are known to be the cause.
    pub marked: Vec<Hop>,
}

impl View {
    /// Runs on the witness's thread, so it reads at most one archived document. `proofs` and `day`
    /// are the last view's, and `turn` counts the views.
    pub fn of(
        witness: &Witness,
        (mut proofs, day): (Proofs, Day),
        turn: usize,
        io: &mut Io,
    ) -> Self {
        let (follower, liaison) = (witness.follower(), witness.liaison());
        let (network, round) = (follower.network().clone(), follower.round(io.now));
        let (running, document) = (follower.running(round).clone(), liaison.latest().clone());
        proofs.retain(|_, (epoch, _)| epoch.is_some());
        let unread = document.record.members.iter().filter_map(|member| match member.standing {
            Standing::Expelled { epoch } if !proofs.contains_key(&member.id) => Some(epoch),
            _ => None,
        });
        let unread = in_turn(unread, turn);
        if let Some(archived) = unread.and_then(|epoch| liaison.document(epoch, io)) {
            let judged = archived
                .record
                .expulsions
                .iter()
                .filter_map(|one| judge(network.id(), &one.proof).ok());
            proofs.extend(judged.map(|one| (one.relay(), (unread, one))));
        }
        for pending in witness.convictions() {
            proofs.entry(pending.relay()).or_insert_with(|| (None, pending.clone()));
        }
        let cascades = 0..running.cascades.len() as u16;
        let mut view = Self {
            witness: witness.seat().map(|seat| seat.name.clone()),
            health: cascades.map(|cascade| witness.health(running.epoch, cascade)).collect(),
            reaches_quorum: liaison.reaches_quorum(io.now),
            crowd: witness.crowd(),
            roll: Roll::of(witness, io.now),
            network,
            round,
            running,
            document,
            proofs,
            day,
        };
        let status = witness.describe();
        let sample = Sample {
            time: view.time_of(round),
            crowd: view.crowd,
            lanes: view.running.params.lanes,
            loops: [status.loops_sent, status.loops_intact],
            is_outage: view.roll.settled && view.carrying() == 0,
        };
        view.day.note(sample, io.disk);
        view
    }

    /// A notice or a refusal marks nobody: its signer is most often the sound neighbour of the
    /// relay that failed.
    pub fn state(&self, relays: &Cascade, health: &Health) -> State {
        let state = |class, words: &str, marked: &[Hop]| State {
            class,
            words: words.into(),
            marked: marked.into(),
        };
        let is_silent = |hop: &Hop| self.roll.absent.contains(&relays[hop.index()].id);
        let silent: Vec<_> = Hop::all().filter(is_silent).collect();
        let is_recent = |round: Round| round + Health::ROUNDS >= self.round;
        let is_new = health.returned.is_none() && is_recent(self.running.starts);
        match (health.closed.map(|closing| (closing.cause, closing.hop)), &silent[..]) {
            (Some((Cause::Proof, hop)), _) => {
                state("bad", &format!("Closed: hop {hop} lied"), &[hop])
            }
            (Some((Cause::Doubled, hop)), _) => {
                state("bad", &format!("Closed: hop {hop} signed twice"), &[hop])
            }
            (None, _) if health.returned.is_some_and(is_recent) => state("good", "Carrying", &[]),
            (_, [hop]) => state("warn", &format!("Closed: hop {hop} is silent"), &silent),
            (_, [_, ..]) => {
                state("warn", &format!("Closed: {} hops are silent", silent.len()), &silent)
            }
            (Some((Cause::Drain, hop)), []) => {
                state("warn", &format!("Closed: hop {hop} is stopping"), &[hop])
            }
            (Some((Cause::Notice | Cause::Refusal | Cause::Lapse, hop)), []) => {
                state("warn", &format!("Closed: a link of hop {hop} failed"), &[])
            }
            (None, []) if is_new => state("good", "Opening", &[]),
            (None, []) if health.carries(&self.running, self.round) => state("good", "Open", &[]),
            (None, []) => state("warn", "Not answering", &[]),
        }
    }

    /// By the network's clock, whatever this machine's says.
    pub fn time_of(&self, round: Round) -> Timestamp {
        let ms =
            self.network.start_ms().saturating_add(self.network.rounds(round.0).as_millis() as u64);
        Timestamp::from_second((ms / 1000) as i64).unwrap_or(Timestamp::MAX)
    }

    /// Whether enough seats answer to make a document. Each takes both of its servers.
    pub fn has_quorum(&self) -> bool {
        let Roll { settled, seats, .. } = &self.roll;
        let whole = seats.iter().filter(|seat| seat.authority_answers && seat.witness_answers);
        self.reaches_quorum && (!settled || whole.count() >= Thresholds::of(seats.len()).quorum)
    }

    pub fn carrying(&self) -> usize {
        let cascades = self.running.cascades.iter().zip(&self.health);
        cascades.filter(|(relays, health)| self.state(relays, health).class == "good").count()
    }

    pub fn operator(&self, relay: NodeId) -> &str {
        self.document.record.member(relay).map_or("", |member| &member.operator)
    }

    /// Each with the first epoch in which it may serve again.
    pub fn suspended(&self) -> Vec<(NodeId, Epoch)> {
        let members = self.document.record.members.iter();
        let until = members.filter_map(|member| match member.standing {
            Standing::Suspended { until } => Some((member.id, until)),
            _ => None,
        });
        until.collect()
    }

    pub fn suspects(&self) -> Vec<Vec<(NodeId, usize)>> {
        let record = &self.document.record;
        let operators = record.members.iter().map(|one| (one.id, one.operator.as_str())).collect();
        suspicion::groups(&record.cuts, &operators)
    }

    pub fn json(&self) -> Value {
        let cascades = self.running.cascades.iter().zip(&self.health).map(|(relays, health)| {
            let state = self.state(relays, health).words;
            let relays = relays.each_ref().map(|relay| relay.id);
            json!({ "relays": relays, "state": state, "returned": health.returned })
        });
        let proofs = self.proofs.iter().map(|(relay, (epoch, conviction))| {
            json!({ "relay": relay, "expelled_in": epoch, "account": Account::of_lie(conviction) })
        });
        let cuts = self
            .document
            .record
            .cuts
            .iter()
            .map(|cut| json!({ "ends": cut.ends, "epoch": cut.epoch }));
        let resting = self.document.record.rests.resting.iter();
        let resting = resting
            .map(|rest| json!({ "relays": Vec::from_iter(rest.ends()), "until": rest.until }));
        json!({
            "network": self.network.id(),
            "round": self.round,
            "time": self.time_of(self.round).to_string(),
            "epoch": self.running.epoch,
            "document": self.document.epoch(),
            "reaches_quorum": self.has_quorum(),
            "cascades": cascades.collect::<Value>(),
            "crowd": self.crowd,
            "lanes": self.running.params.lanes,
            "day": self.day.json(),
            "settled": self.roll.settled,
            "mailboxes": self.roll.mailboxes,
            "seats": self.roll.seats,
            "absent": self.roll.absent,
            "proofs": proofs.collect::<Value>(),
            "suspended": self.suspended(),
            "resting": resting.collect::<Value>(),
            "cuts": cuts.collect::<Value>(),
            "suspects": self.suspects(),
        })
    }
}

/// The documents that are wanted take turns, so one that can't be read hides no other's proofs.
fn in_turn(unread: impl IntoIterator<Item = Epoch>, turn: usize) -> Option<Epoch> {
    let unread = BTreeSet::from_iter(unread);
    unread.iter().nth(turn.checked_rem(unread.len())?).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_document_that_cannot_be_read_keeps_no_other_from_being_read() {
        let (lost, mut unread) = (Epoch(1), Vec::from([1, 1, 4, 7, 9].map(Epoch)));
        for turn in 0..8 {
            let tried = in_turn(unread.clone(), turn);
            unread.retain(|epoch| *epoch == lost || Some(*epoch) != tried);
        }
        assert_eq!((unread, in_turn([], 3)), (vec![lost; 2], None));
    }
}
