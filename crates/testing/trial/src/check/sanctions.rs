//! What the documents did: one for each epoch, none harms an honest relay, and each cheat ends as
//! its behaviour must.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_protocol::{Epoch, NodeId, Round};
use serde::Serialize;

use super::packets::names;
use super::{Findings, Run, list};
use crate::{BatchKey, Behaviour, Cheat, Document, Node, Role};

/// A document holds evidence from no more terms than this.
const EVIDENCE_TERMS: u64 = 4;

#[derive(Clone, Debug, Serialize)]
pub struct Sanctions {
    pub epochs: usize,
    pub expelled: Vec<Sanction>,
    pub suspended: Vec<Sanction>,
    pub cuts: Vec<Sanction>,
    /// Cuts between two honest relays of which neither had lately had an outage.
    pub sound_links_cut: usize,
    pub cheats: Vec<Caught>,
    /// The worst of the cheats that harmed packets.
    pub rounds_to_closed_cascade: Option<u64>,
    /// The worst of the cheats that were expelled.
    pub documents_to_expulsion: Option<u64>,
    pub harmed: u64,
}

/// A sanction, and the document in which it begins.
#[derive(Clone, Debug, Serialize)]
pub struct Sanction {
    pub relays: String,
    pub epoch: Epoch,
    pub at_s: f64,
    #[serde(skip)]
    nodes: Vec<Node>,
    #[serde(skip)]
    starts: Round,
}

/// One hostile relay that acted, and what came of it.
#[derive(Clone, Debug, Serialize)]
pub struct Caught {
    pub relay: String,
    pub behaviour: Behaviour,
    pub first_offence_s: f64,
    /// Its position then, counted from 1.
    pub hop: Option<usize>,
    pub harmed: u64,
    /// From its first offence to the first round from which that cascade took no phone's packet.
    pub rounds_to_closed_cascade: Option<u64>,
    /// From its first offence, in documents. 1 is the next.
    pub documents_to_expulsion: Option<u64>,
}

impl Run<'_> {
    pub(super) fn sanctions(&self, findings: &mut Findings) -> Sanctions {
        let expelled = self.first_listed(|one| one.expelled.iter().map(|id| vec![*id]).collect());
        let suspended = self.first_listed(|one| one.suspended.iter().map(|id| vec![*id]).collect());
        let cuts = self.first_listed(|one| one.cuts.iter().map(|ends| ends.to_vec()).collect());
        let say = |one: &Sanction| format!("{} in epoch {}", one.relays, one.epoch);
        let honest = |one: &&Sanction| one.nodes.iter().all(|node| self.cast.plan.is_honest(*node));
        let unprovoked = |one: &&Sanction| {
            let oldest = self.epochs.get(&self.excused_from(one));
            let since = oldest.map_or(Round(0), |oldest| oldest.certified.directory.starts);
            let before = self.cast.start_of(since)..self.cast.start_of(one.starts);
            !one.nodes.iter().any(|node| self.is_fair_game(*node, &before))
        };
        findings.broke("honest relays expelled", expelled.iter().filter(honest).map(say));
        findings.broke("sound relays suspended", suspended.iter().filter(unprovoked).map(say));
        findings.broke("expelled relays that came back", self.returned(&expelled));
        findings.broke("epochs with two documents", self.forks());
        if self.quorum_survives() {
            findings.broke("cheats that escaped", self.escaped());
        } else {
            findings.notes.push("no quorum of authorities outlived the run".to_owned());
        }
        let acted = self.record.cheats.iter();
        let cheats: Vec<_> =
            acted.filter_map(|(node, one)| self.caught(*node, one, &expelled)).collect();
        let slow = cheats.iter().filter(|cheat| cheat.documents_to_expulsion > Some(2));
        let slow = slow.map(|cheat| cheat.relay.clone());
        findings.notes.extend(list("expelled over two documents after the first offence", slow));
        findings.notes.extend(list("hostile relays that no cascade took", self.benched()));
        let harmful = cheats.iter().filter(|cheat| cheat.harmed > 0);
        Sanctions {
            epochs: self.epochs.len(),
            sound_links_cut: cuts.iter().filter(unprovoked).count(),
            rounds_to_closed_cascade: harmful.filter_map(|one| one.rounds_to_closed_cascade).max(),
            documents_to_expulsion: cheats
                .iter()
                .filter_map(|one| one.documents_to_expulsion)
                .max(),
            harmed: cheats.iter().map(|cheat| cheat.harmed).sum(),
            expelled,
            suspended,
            cuts,
            cheats,
        }
    }

    /// The first epoch in which an outage excuses a sanction. Repairs put it further back only as
    /// far as an offence that the document cites, and that had not lapsed.
    fn excused_from(&self, one: &Sanction) -> Epoch {
        let usual = self.cast.network().params.epoch_rounds;
        let is_draw = |epoch: &u64| {
            let document = self.epochs.get(&Epoch(*epoch));
            document.is_none_or(|one| one.certified.directory.params.epoch_rounds == usual)
        };
        let counts = |offence: &Epoch| {
            ((offence.0 + 1..one.epoch.0).filter(is_draw).count() as u64) < EVIDENCE_TERMS
        };
        let cited = |node: &Node| self.epochs.get(&one.epoch)?.offences.get(&self.cast.id(*node)?);
        let offences = one.nodes.iter().filter_map(cited).copied().filter(counts);
        offences.fold(one.epoch - EVIDENCE_TERMS, Epoch::min)
    }

    /// The hostile relays that had no chance to cheat, so that the run shows nothing about them.
    fn benched(&self) -> impl Iterator<Item = String> {
        let is_placed = |node: Node, from_s: f64| {
            let first = self.cast.round_at(self.zero_ms + (from_s * 1000.0) as u64);
            let mut running = (first.0..self.last_round().0).filter_map(|n| self.running(Round(n)));
            let id = self.cast.id(node);
            running.any(|one| id.and_then(|id| one.certified.directory.place_of(id)).is_some())
        };
        (self.cast.plan.hostile.iter())
            .filter(move |(node, block)| {
                node.role == Role::Relay && !is_placed(**node, block.from_s)
            })
            .map(|(node, _)| node.to_string())
    }

    fn first_listed(&self, listed: impl Fn(&Document) -> Vec<Vec<NodeId>>) -> Vec<Sanction> {
        let (mut last, mut all) = (BTreeSet::new(), Vec::new());
        for (epoch, document) in &self.epochs {
            let before = std::mem::replace(&mut last, BTreeSet::from_iter(listed(document)));
            for ids in last.difference(&before) {
                let nodes: Vec<_> = ids.iter().filter_map(|id| self.cast.node(*id)).collect();
                let (relays, starts) = (names(nodes.clone()), document.certified.directory.starts);
                all.push(Sanction {
                    relays,
                    epoch: *epoch,
                    at_s: self.seconds(starts),
                    nodes,
                    starts,
                });
            }
        }
        all
    }

    fn returned(&self, expelled: &[Sanction]) -> Vec<String> {
        let back = |one: &&Sanction| {
            let ids: Vec<_> = one.nodes.iter().filter_map(|node| self.cast.id(*node)).collect();
            self.epochs.range(one.epoch..).any(|(_, later)| {
                let placed = |id: &NodeId| later.certified.directory.place_of(*id).is_some();
                ids.iter().any(|id| placed(id) || !later.expelled.contains(id))
            })
        };
        expelled.iter().filter(back).map(|one| one.relays.clone()).collect()
    }

    /// Only certified documents are recorded, so two for an epoch are a fork whoever served them.
    fn forks(&self) -> Vec<String> {
        let mut digests = BTreeMap::<Epoch, BTreeSet<_>>::new();
        for (epoch, _, digest) in &self.record.served {
            digests.entry(*epoch).or_default().insert(digest);
        }
        digests.into_iter().filter(|(_, all)| all.len() > 1).map(|one| one.0.to_string()).collect()
    }

    /// The cheats that no document has yet dealt with as their behaviour demands.
    pub fn escaped(&self) -> Vec<String> {
        let case = |(node, cheat): (&Node, &Cheat)| {
            let behaviour = self.cast.plan.hostile.get(node)?.behaviour;
            let due = self.still_due(*node, behaviour, cheat)?;
            let at = cheat.first.map_or(0.0, |round| self.seconds(round));
            let Cheat { harmed, offences, .. } = cheat;
            Some(format!(
                "{node} ({behaviour} from {at:.1} s; {offences} offences, {harmed} harmed) {due}"
            ))
        };
        self.record.cheats.iter().filter_map(case).collect()
    }

    fn still_due(&self, node: Node, behaviour: Behaviour, cheat: &Cheat) -> Option<&'static str> {
        use Behaviour::*;
        let id = self.cast.id(node)?;
        let any = |test: &dyn Fn(&Document) -> bool| self.epochs.values().any(|one| test(one));
        if any(&|one| one.expelled.contains(&id)) {
            return None;
        }
        let cut = any(&|one| one.cuts.iter().any(|ends| ends.contains(&id)));
        let suspended = any(&|one| one.suspended.contains(&id));
        let place = self.place(node, cheat);
        // Blame for a silence can fairly stop at a neighbour that is hostile or down as well.
        let alone = place.is_some_and(|(batch, _)| {
            let others = self.cascade(&batch).into_iter().flatten().filter(|relay| relay.id != id);
            let mut others = others.filter_map(|relay| self.cast.node(relay.id));
            !others.any(|other| self.is_fair_game(other, &self.life_of(&batch)))
        });
        let is_entry = place.is_some_and(|(_, hop)| hop == 0);
        match behaviour {
            GarbleAnswer if self.is_garbled_over(place, cheat) => None,
            AckThenDrop | AckThenDelay | Corrupt | GarbleAnswer | Stonewall | TargetSource
            | DropThenNotice => (cheat.harmed > 0).then_some("was not expelled"),
            Equivocate => (cheat.offences > 0).then_some("was not expelled"),
            DropNoAck if is_entry => None,
            Withhold | DropNoAck | FalseNotice if alone && !cut => Some("lost no link"),
            Withhold if alone && !suspended && self.could_suspend() => Some("was not suspended"),
            _ => None,
        }
    }

    /// Whether the hop before a garbler garbled all the same answers again, and was expelled. A
    /// proof needs the bytes that passed between the two, which nobody else ever held.
    fn is_garbled_over(&self, place: Option<(BatchKey, usize)>, cheat: &Cheat) -> bool {
        let covers = |(batch, hop): (BatchKey, usize)| {
            let id = self.cascade(&batch)?.get(hop.checked_sub(1)?)?.id;
            let node = self.cast.node(id)?;
            let (orders, other) =
                (self.cast.plan.hostile.get(&node)?, self.record.cheats.get(&node)?);
            Some(
                orders.behaviour == Behaviour::GarbleAnswer
                    && orders.share >= 1.0
                    && !orders.once
                    && (other.first, other.offences) == (cheat.first, cheat.offences)
                    && self.epochs.values().any(|one| one.expelled.contains(&id)),
            )
        };
        place.and_then(covers) == Some(true)
    }

    /// Suspension takes several witnesses, and stops at a third of the live relays.
    fn could_suspend(&self) -> bool {
        let plan = &self.cast.plan;
        let whole_run = 0..u64::MAX;
        let sound =
            plan.nodes_of(Role::Witness).filter(|node| !self.is_fair_game(*node, &whole_run));
        let live = plan.nodes_of(Role::Relay).filter(|node| !plan.stays_dead(*node)).count();
        let has_room = |one: &&Document| {
            3 * (one.suspended.len() + 1) <= live.saturating_sub(one.expelled.len())
        };
        sound.count() >= self.cast.network().quorum() && self.epochs.values().all(has_room)
    }

    /// The batch of a relay's first offence, and its position there.
    fn place(&self, node: Node, cheat: &Cheat) -> Option<(BatchKey, usize)> {
        let round = cheat.first?;
        let directory = &self.running(round)?.certified.directory;
        let (cascade, hop) = directory.place_of(self.cast.id(node)?)?;
        Some((BatchKey { epoch: directory.epoch, cascade, round }, hop.index()))
    }

    fn caught(&self, node: Node, cheat: &Cheat, expelled: &[Sanction]) -> Option<Caught> {
        let place = self.place(node, cheat);
        let closed = place.map(|(batch, _)| {
            let rest = batch..=BatchKey { round: Round(u64::MAX), ..batch };
            let last = self.record.batches.range(rest).next_back();
            last.map_or(0, |(last, _)| last.round.0 + 1 - batch.round.0)
        });
        let expulsion = expelled.iter().find(|one| one.nodes.contains(&node)).zip(place);
        Some(Caught {
            relay: node.to_string(),
            behaviour: self.cast.plan.hostile.get(&node)?.behaviour,
            first_offence_s: self.seconds(cheat.first?),
            hop: place.map(|(_, hop)| hop + 1),
            harmed: cheat.harmed,
            rounds_to_closed_cascade: closed,
            documents_to_expulsion: expulsion
                .map(|(one, (batch, _))| (one.epoch - batch.epoch.0).0),
        })
    }
}
