//! Each cheat ends as its behaviour must.

use std::ops::Range;

use lanternwire_protocol::{
    Cascade, Epoch, HOPS, Hop, NodeId, Round, Schedule, Step, Verdict, Word,
};
use serde::Serialize;

use super::{Run, Sanction};
use crate::{BatchKey, Behaviour, Cargo, Charge, ChargeKind, Cheat, Document, Leg, Node, Role};

/// The longest that a relay which stops every batch, or most of its phones, may keep its cascade.
const OBSTRUCTING_ROUNDS: u64 = 24;

/// Witnesses ask about a step that has missed its limit, agree, and tell the authorities.
const SEEING_ROUNDS: u64 = 4;

/// A run waits for that draw, unless it is cut short.
pub(super) const AWAITS_A_DRAW: &str = "awaits the next draw";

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

/// The round by which the authorities know that a batch was lost.
fn told_by(batch: &BatchKey) -> Round {
    Schedule::limit(batch.round, Step::LAST) + SEEING_ROUNDS
}

impl Run<'_> {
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
        if self.record.proofs.keys().any(|(relay, _)| *relay == node) {
            return Some("was not expelled, though a witness held a proof");
        }
        let suspended = any(&|one| one.suspended.contains(&id));
        let place = self.place(node, cheat);
        let place = if behaviour == DropNoAck { self.first_dropped(node, place?) } else { place };
        // Blame for a silence can fairly stop at a neighbour that is hostile or down as well. And
        // a cascade that another relay has closed sends empty batches, for which nobody waits.
        let alone = place.is_some_and(|(batch, hop)| {
            let rounds = batch.round..batch.round + Schedule::DELIVERY_ROUNDS;
            let is_loaded = self.record.batches.get(&batch).is_some_and(|one| one.accepted > 0);
            let matters = |at: usize| at != hop && (!is_loaded || at.abs_diff(hop) == 1);
            let mut relays = self.relays_of(&batch).enumerate();
            relays.all(|(at, other)| !matters(at) || self.is_sound(other, rounds.clone()))
        });
        let is_entry = place.is_some_and(|(_, hop)| hop == 0);
        let obstructs = matches!(
            behaviour,
            Deaf | Backdate | FeignSetback | Quarrel | DropNoAck | NoticeAndStall
        ) || is_entry
            && matches!(behaviour, KeepAnswers | Unposted | Idle | Hoard | Skim);
        match behaviour {
            _ if obstructs && self.kept_its_place(node, &place?.0) => Some("kept its place"),
            GarbleAnswer if self.is_garbled_over(place, cheat) => None,
            Stonewall if self.kept_every_list(node, cheat) => None,
            AckThenDrop | AckThenDelay | Corrupt | GarbleAnswer | Stonewall | TargetSource
            | DropThenNotice => (cheat.harmed > 0).then_some("was not expelled"),
            Equivocate => (cheat.offences > 0).then_some("was not expelled"),
            DropNoAck if is_entry => None,
            Withhold | DropNoAck if self.stayed_open(node, place?) => Some("kept its cascade open"),
            Withhold | DropNoAck | NoticeAndStall
                if alone && self.kept_its_links(id, &place?.0) =>
            {
                Some(match self.draw_after(&place?.0) {
                    Some(_) => "lost no link at the next draw",
                    None if self.went_unnoticed(&place?.0) => "left no notice for the next draw",
                    None => AWAITS_A_DRAW,
                })
            }
            Withhold | FeignRestart
                if alone && !suspended && self.could_suspend(node, cheat.first?) =>
            {
                Some("was not suspended")
            }
            _ => None,
        }
    }

    /// A relay also ignores a batch that has stopped further up, and that can cut no link of its own.
    /// One that ignores them all is then judged by the first that was sent to it.
    fn first_dropped(
        &self,
        node: Node,
        (first, hop): (BatchKey, usize),
    ) -> Option<(BatchKey, usize)> {
        let orders = &self.cast.plan.hostile[&node];
        let until =
            if orders.share >= 1.0 && !orders.once { self.last_round() } else { first.round + 1 };
        // It may also be asked to carry one round a broken path.
        let is_onward = |leg: &Leg| {
            self.relays_of(&leg.batch).skip_while(|one| *one != leg.from).nth(1) == Some(leg.to)
        };
        let sent = self.record.crossings.keys().filter(|leg| {
            (leg.cargo, leg.to) == (Cargo::Batch, node)
                && is_onward(leg)
                && (first.round..until).contains(&leg.batch.round)
        });
        let batch = if hop == 0 { first } else { sent.map(|leg| leg.batch).min()? };
        Some((batch, self.relays_of(&batch).position(|one| one == node)?))
    }

    /// Whether an obstructor's cascade stayed as it was for longer than a rest takes, though all who
    /// must act were sound.
    fn kept_its_place(&self, node: Node, batch: &BatchKey) -> bool {
        let (rounds, quorum) = (
            batch.round..batch.round + OBSTRUCTING_ROUNDS,
            self.cast.network().genesis().thresholds().quorum,
        );
        let ids = |cascade: &Cascade| cascade.each_ref().map(|relay| relay.id);
        let five = self.cascade(batch).map(ids);
        let stands = |one: &Document| {
            one.certified.directory.cascades.iter().any(|it| Some(ids(it)) == five)
        };
        let orders = &self.cast.plan.hostile[&node];
        orders.share >= 1.0
            && !orders.once
            && rounds.end <= self.last_round()
            && (rounds.start.0..=rounds.end.0).all(|n| self.running(Round(n)).is_some_and(stands))
            && self.is_alone(node, batch, rounds.clone())
            && self.sound(Role::Witness, rounds.clone()) >= quorum
            && self.sound(Role::Authority, rounds) >= quorum
    }

    /// Whether the entry signed for another batch once a sound neighbour's notice had to stand. A
    /// busy relay on lines has one round more, and word of the notice may not pass one that is swamped.
    fn stayed_open(&self, node: Node, (batch, hop): (BatchKey, usize)) -> bool {
        let (plan, relays) = (&self.cast.plan, Vec::from_iter(self.relays_of(&batch)));
        let handed = |batch, [from, to]: [usize; 2]| {
            let leg = Leg { batch, cargo: Cargo::Batch, from: relays[from], to: relays[to] };
            self.record.crossings.get(&leg)?.handed_ms
        };
        // An exit has two rounds for its return, and word of the notice needs half of one.
        let halves = if hop + 1 == HOPS { 5 } else { 3 };
        let came = hop.checked_sub(1).and_then(|before| handed(batch, [before, hop]));
        let came = came.unwrap_or(self.cast.start_of(batch.round + 1));
        let rounds = batch.round..Schedule::limit(batch.round, Step::FIRST);
        let mut later = (rounds.start.0..rounds.end.0)
            .filter_map(|round| handed(BatchKey { round: Round(round), ..batch }, [0, 1]));
        let round_ms = plan.params.round_ms;
        let before = self.cast.start_of(batch.round)..came + halves * round_ms / 2;
        let mut others = relays.iter().filter(|one| **one != node);
        let is_busy = plan.scenario.limits.is_some()
            && others.clone().any(|one| self.was_busy(*one, &before));
        !others.any(|one| self.was_swamped(*one, &before))
            && !self.was_starved(relays[0], &before)
            && self.is_alone(node, &batch, rounds)
            && later.any(|ms| ms > before.end + u64::from(is_busy) * round_ms)
    }

    /// Whether the witnesses have had no notice of a lost batch, or a later one, though it is due.
    fn went_unnoticed(&self, batch: &BatchKey) -> bool {
        let later = BatchKey { round: told_by(batch), ..*batch };
        self.end() > later.round && self.record.noticed.range(*batch..later).next().is_none()
    }

    fn draw_after(&self, batch: &BatchKey) -> Option<Epoch> {
        let is_due = |one: &&&Document| one.is_draw() && one.reported >= told_by(batch);
        self.epochs.values().find(is_due).map(|one| one.certified.directory.epoch)
    }

    /// Whether none of a relay's links was cut by the first draw that had to know of a lost batch.
    fn kept_its_links(&self, relay: NodeId, batch: &BatchKey) -> bool {
        let seats = self.cast.network().genesis().thresholds();
        let (told, last) = (batch.round..told_by(batch), self.draw_after(batch));
        let mut until = self.epochs.range(batch.epoch + 1..=last.unwrap_or(Epoch(u64::MAX)));
        self.sound(Role::Witness, told.clone()) >= seats.some_honest
            && self.sound(Role::Authority, told) >= seats.quorum
            && !until.any(|(_, one)| one.cuts.iter().any(|ends| ends.contains(&relay)))
    }

    /// Whether every other relay of a batch was sound in these rounds.
    pub(super) fn is_alone(&self, node: Node, batch: &BatchKey, rounds: Range<Round>) -> bool {
        self.relays_of(batch).all(|other| other == node || self.is_sound(other, rounds.clone()))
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

    /// Whether a relay cheated only as the entry of batches that the next hop refused. Nobody else
    /// then holds their lists, and each of their packets has its verdict. One that harms every batch
    /// has offended in each of those, so their number shows that it offended in no other.
    fn kept_every_list(&self, node: Node, cheat: &Cheat) -> bool {
        let is_refused = |verdict: &Verdict| {
            let Verdict::Steps(account) = verdict else { return false };
            let Some(Word::Refusal(refusal)) = &account.word else { return false };
            account.trail.steps() == 1 && Some(refusal.body.hop) == Hop::ENTRY.next()
        };
        let Some(first) = cheat.first else { return false };
        let refused = self.record.verdicts.iter().filter(|((batch, _), named)| {
            (first..self.last_round()).contains(&batch.round)
                && self.relays_of(batch).next() == Some(node)
                && is_refused(&named.verdict)
        });
        let orders = &self.cast.plan.hostile[&node];
        orders.share >= 1.0 && !orders.once && refused.count() as u64 == cheat.offences
    }

    /// Suspension for a batch of `round` takes several witnesses, which reach a quorum of
    /// authorities while its case lasts. The document that has their reports must have room: it
    /// holds out a third of the relays that are live then, at most, and leaves five.
    fn could_suspend(&self, node: Node, round: Round) -> bool {
        let (network, case) = (self.cast.network(), round..round + Schedule::SILENCE_ROUNDS + 2);
        let is_charge =
            |one: &Charge| one.kind != ChargeKind::Link && self.charged(one).contains(&node);
        let is_full = |one: &&Document| {
            let live = one.live.difference(&one.expelled).count();
            one.live.intersection(&one.suspended).count()
                >= (live / 3).min(live.saturating_sub(HOPS))
        };
        let mut charging = self.epochs.values().filter(|one| one.charges.iter().any(is_charge));
        self.sound(Role::Witness, case.clone()) >= network.genesis().thresholds().suspenders
            && self.sound(Role::Authority, case) >= network.genesis().thresholds().quorum
            && !charging.any(is_full)
    }

    /// The batch of a relay's first offence, and its position there.
    pub(super) fn place(&self, node: Node, cheat: &Cheat) -> Option<(BatchKey, usize)> {
        let round = cheat.first?;
        let directory = &self.running(round)?.certified.directory;
        let (cascade, hop) = directory.place_of(self.cast.id(node)?)?;
        Some((BatchKey { epoch: directory.epoch, cascade, round, part: 0 }, hop.index()))
    }

    pub(super) fn caught(
        &self,
        node: Node,
        cheat: &Cheat,
        expelled: &[Sanction],
    ) -> Option<Caught> {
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

    /// The hostile relays that had no chance to cheat, so that the run shows nothing about them.
    pub(super) fn benched(&self) -> impl Iterator<Item = String> {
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
}
