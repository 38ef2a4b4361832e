//! Verdicts, expulsions and epochs come in time. A deadline runs only while the nodes that must
//! act are sound, so a fault puts it off for as long as the fault lasts and no longer.

use std::ops::Range;

use lanternwire_directory::notice_rounds;
use lanternwire_protocol::{Directory, Round, Schedule, Step, Verdict};
use serde::Serialize;

use super::{Findings, Run};
use crate::fate::gist;
use crate::{BatchKey, Behaviour, Cheat, Document, Named, Node, Role};

/// After the limit of a missing step, or that of delivery, a phone has its verdict in this many rounds.
const VERDICT_ROUNDS: u64 = 2;
/// A witness misses its loop, and fetches the trail from relays that may ignore it.
const LOOP_ROUNDS: u64 = 6;
/// The slots that a phone spends on one witness: the pieces of a complaint, and of the finding.
const COMPLAINT_SLOTS: u64 = 6;
/// A proof goes from a witness to the authorities.
const SPREADING_ROUNDS: u64 = 2;
/// Authorities that have been away find each other and the relays, and get past any silent proposer.
const AGREEING_ROUNDS: u64 = 12;

#[derive(Clone, Debug, Serialize)]
pub struct Timing {
    /// The longest that a phone waited for a verdict, from its batch's round.
    pub rounds_to_verdict: Option<u64>,
    /// The longest from a cheat's first offence until an honest witness held a proof.
    pub rounds_to_proof: Option<u64>,
}

impl Run<'_> {
    pub(super) fn timing(&self, findings: &mut Findings) -> Timing {
        let verdicts = || self.record.verdicts.iter().map(|((batch, _), named)| (batch, named));
        let late = verdicts().filter_map(|(batch, named)| self.late_verdict(batch, named));
        findings.broke("late verdicts", late);
        findings.broke("late deliveries", self.late_deliveries());
        let cheats = || self.record.cheats.iter();
        let late = cheats().filter_map(|(node, cheat)| self.late_expulsion(*node, cheat));
        findings.broke("late expulsions", late);
        findings.broke("epochs that ran over", self.overruns());
        let to_proof = |(node, cheat): (&Node, &Cheat)| {
            Some((self.proofs(*node).map(|(_, at)| at).min()? - cheat.first?.0).0)
        };
        Timing {
            rounds_to_verdict: verdicts().map(|(batch, one)| (one.last - batch.round.0).0).max(),
            rounds_to_proof: cheats().filter_map(to_proof).max(),
        }
    }

    /// The last round that the record tells of.
    pub(super) fn end(&self) -> Round {
        self.record.backlog.values().map(|one| one.as_of.0).max().unwrap_or_default()
    }

    /// The round that follows the first spell of `length` rounds from `from` on for which `holds`.
    fn after_spell(
        &self,
        from: Round,
        length: u64,
        holds: impl Fn(Range<Round>) -> bool,
    ) -> Option<Round> {
        let mut spells = (from.0..self.end().0).map(|first| Round(first)..Round(first + length));
        spells.find(|spell| holds(spell.clone())).map(|spell| spell.end)
    }

    /// A slice may arrive after its tenth round only if a notice names what held it up.
    fn late_deliveries(&self) -> impl Iterator<Item = String> {
        self.record.arrived.iter().filter_map(|((batch, mailbox), at_ms)| {
            let rounds = (self.cast.round_at(*at_ms) - batch.round.0).0;
            (rounds >= Schedule::DELIVERY_ROUNDS && !self.is_noticed(batch))
                .then(|| format!("{batch} at mailbox {mailbox}, after {rounds} rounds"))
        })
    }

    /// A notice that no witness got counts only if none was there to get it.
    fn is_noticed(&self, batch: &BatchKey) -> bool {
        let filed = self.record.filed.get(batch).map(|at_ms| self.cast.round_at(*at_ms));
        self.record.noticed.contains(batch)
            || filed.is_some_and(|round| self.sound(Role::Witness, round..round + 1) == 0)
    }

    /// A sound entry has the verdict, which any sound seat can pass on. Witnesses have it otherwise. A phone whose gateways fail it holds
    /// out for a final one until round 12. One on a batch that was delivered can name a link on the way
    /// back only after that link's limit.
    fn late_verdict(&self, batch: &BatchKey, named: &Named) -> Option<String> {
        let missing = match &named.verdict {
            Verdict::Steps(account) => account.trail.next_step(),
            _ => None,
        };
        let limit =
            Schedule::limit(batch.round, Step::DELIVERED.max(missing.unwrap_or(Step::FIRST)));
        let in_time = batch.round..limit + VERDICT_ROUNDS + 1;
        let has_a_seat = |round: Round| self.sound(Role::Witness, round..round + 1) > 0;
        let due = if named.last < in_time.end {
            return None;
        } else if self.is_sound(self.relays_of(batch).next()?, in_time.clone())
            && (in_time.start.0..in_time.end.0).map(Round).all(has_a_seat)
        {
            in_time.end
        } else {
            let enough = self.cast.network().genesis().thresholds().some_honest;
            let can_report = |spell| self.sound(Role::Witness, spell) >= enough;
            self.after_spell(batch.round, in_time.end.0 - batch.round.0, can_report)?
        };
        let (waited, gist) = ((named.last - batch.round.0).0, gist(&named.verdict));
        (named.last >= due).then(|| format!("{batch}, after {waited} rounds ({gist})"))
    }

    /// An expulsion belongs in the first document that is reported for after a proof could have
    /// reached the authorities. A cheat that is never expelled has escaped, which is told elsewhere.
    fn late_expulsion(&self, node: Node, cheat: &Cheat) -> Option<String> {
        let id = self.cast.id(node)?;
        let listed = self.epochs.values().position(|one| one.expelled.contains(&id))?;
        let document = self.epochs.values().nth(listed.checked_sub(1)?)?;
        let missed = &document.certified.directory;
        let quorum = self.cast.network().genesis().thresholds().quorum;
        let spread = |witness: Option<Node>, from| {
            self.after_spell(from, SPREADING_ROUNDS, |spell| {
                witness.is_none_or(|witness| self.is_sound(witness, from..spell.end))
                    && self.sound(Role::Authority, spell) >= quorum
            })
        };
        let held = self.proofs(node).filter_map(|(witness, at)| spread(Some(witness), at));
        let owed = self.proof_due(node, cheat).and_then(|at| spread(None, at));
        let arrived = held.chain(owed).min()?;
        let (epoch, at) = (missed.epoch, self.seconds(arrived));
        let was_settled = document.reported < arrived && self.began_as_repair(document);
        (missed.starts >= arrived + missed.params.lead_rounds && !was_settled)
            .then(|| format!("{node} is not in epoch {epoch}, with evidence due at {at:.1} s"))
    }

    /// Whether a document's reports came too late for a repair. They then make the draw, which is
    /// the only way in which one may be agreed before its usual time.
    fn began_as_repair(&self, document: &Document) -> bool {
        let directory = &document.certified.directory;
        self.epochs.get(&(directory.epoch - 1)).is_some_and(|last| {
            let last = &last.certified.directory;
            document.reported + notice_rounds(&last.params) > last.last_repair()
        })
    }

    /// Each honest witness that has held a proof against a relay, and since which round.
    fn proofs(&self, node: Node) -> impl Iterator<Item = (Node, Round)> {
        let against = self.record.proofs.iter().filter(move |((relay, _), _)| *relay == node);
        against.map(|((_, witness), at_ms)| (*witness, self.cast.round_at(*at_ms)))
    }

    /// When a witness must have a proof of a cheat's first offence. One that harms every packet
    /// harms loops. Any other may have harmed only a phone's, whose complaint needs open cascades.
    fn proof_due(&self, node: Node, cheat: &Cheat) -> Option<Round> {
        let (plan, network) = (&self.cast.plan, self.cast.network());
        let ((batch, _), orders) = (self.place(node, cheat)?, plan.hostile.get(&node)?);
        // A feigned restart need leave no proof. One that does is timed from when it is held.
        if orders.behaviour == Behaviour::FeignRestart {
            return None;
        }
        let traced = batch.round..batch.round + LOOP_ROUNDS;
        let harms_loops = orders.share >= 1.0
            && !orders.once
            && orders.behaviour != Behaviour::TargetSource
            && self.sound(Role::Witness, batch.round - 1..traced.end)
                >= network.genesis().thresholds().quorum
            && self.sound(Role::Mailbox, traced.clone()) == plan.count(Role::Mailbox) as usize
            && plan.params.witness_loops > 0;
        if harms_loops && self.is_alone(node, &batch, traced.clone()) {
            return Some(traced.end);
        }
        // The phones that a spike woke sleep again until the run settles, and so may any that wake briefly.
        let noticed = Schedule::last_held(batch.round);
        let stay_awake = plan.scenario.spikes.is_empty() && !plan.scenario.has_wakes();
        let awake = if stay_awake { noticed } else { self.last_round() };
        let slots = COMPLAINT_SLOTS * network.genesis().thresholds().some_honest as u64;
        self.after_spell(noticed.max(awake), slots * plan.params.slot_rounds, |spell| {
            self.sound(Role::Witness, spell.clone()) >= network.genesis().thresholds().quorum
                && self.is_carrying(spell)
        })
    }

    /// Whether nine in ten of these rounds' slots were confirmed.
    fn is_carrying(&self, rounds: Range<Round>) -> bool {
        let slots = self.record.slots.range(rounds).map(|(_, one)| one);
        let confirmed: u64 = slots.clone().map(|one| one.confirmed).sum();
        10 * confirmed >= 9 * slots.map(|one| one.offered).sum::<u64>()
    }

    /// The epochs that went on though they were due, and enough nodes were sound to end them.
    fn overruns(&self) -> Vec<String> {
        let directories = self.epochs.values().map(|one| &one.certified.directory);
        let ends = directories.clone().skip(1).map(|next| next.starts).chain([self.end()]);
        let overrun = |(one, end): (&Directory, Round)| {
            let due =
                self.after_spell(one.due(), AGREEING_ROUNDS, |spell| self.can_agree(spell))?;
            let (epoch, over) = (one.epoch, (end - one.due().0).0);
            (end > due).then(|| format!("epoch {epoch}, by {over} rounds"))
        };
        directories.zip(ends).filter_map(overrun).collect()
    }
}
