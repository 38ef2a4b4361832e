//! What became of the messages: each confirmed one is shown, once, as it was written.

use std::collections::BTreeMap;

use lanternwire_protocol::HOPS;
use serde::Serialize;

use super::{Findings, Run, share};
use crate::load::ERASED;
use crate::{Fault, FaultKind, MessageId, Node, Role, Showing};

#[derive(Clone, Debug, Serialize)]
pub struct Messages {
    pub messages_arrived_share: f64,
    pub tips_written: u64,
    pub replies_written: u64,
    pub messages_confirmed: u64,
    pub messages_shown: u64,
    pub confirmed_not_shown: u64,
    pub shown_twice: u64,
}

impl Run<'_> {
    fn showings(&self) -> BTreeMap<MessageId, u64> {
        let mut times = BTreeMap::new();
        self.record.shown.values().for_each(|(id, _)| *times.entry(*id).or_default() += 1);
        times
    }

    /// The tips that were shown within a line's one-way delay before their desk last ran on a disk
    /// that it then lost, and again after it. Their marks may have died on the line. The replicas then hold just what they
    /// would if it had died before showing them, so its successor must show them as new.
    fn shown_as_a_desk_died(&self) -> Vec<MessageId> {
        let plan = &self.cast.plan;
        let rtt_ms = plan.scenario.limits.as_ref().map_or(0, |limits| limits.rtt_ms as u64);
        // The simulator rounds an arrival up by an eighth of the round trip, and a record has whole milliseconds.
        let one_way_ms = rtt_ms.min(rtt_ms * 5 / 8 + 2);
        let losses_of = |desk| {
            let faults = (plan.faults_of(desk))
                .filter(|fault| fault.kind.loses_disk() || fault.kind == FaultKind::Restore);
            faults.map(move |fault| {
                // The driver brings a fault about at its next step, and the desk may be down already.
                let due = self.zero_ms + fault.start.as_millis() as u64;
                let stops = self.record.outages.iter().filter(|((node, kind, at), until)| {
                    *node == desk && kind.stops() && *at < due + rtt_ms && due <= **until
                });
                let real = stops.map(|((.., at), _)| *at);
                let stop = real.min().unwrap_or(due);
                // A power cut can also fall between showing a tip and sending its mark.
                (desk, stop + 1, one_way_ms.max(u64::from(stop < due)))
            })
        };
        let losses = plan.nodes_of(Role::Desk).flat_map(losses_of);
        let (shown, mut tips) = (&self.record.shown, BTreeMap::new());
        for (desk, end, gap_ms) in losses {
            let (from, to) = (Showing(end.saturating_sub(gap_ms), 0), Showing(end, 0));
            let last = shown.range(from..to).map(|(showing, (id, _))| (*showing, *id));
            let comes_again = |id| shown.range(to..).any(|(_, (next, _))| *next == id);
            let is_own = |id| self.record.desks.get(&id) == Some(&desk);
            tips.extend(last.filter(|(_, id)| is_own(*id) && comes_again(*id)));
        }
        tips.into_values().collect()
    }

    /// Whether sanctions and deaths have left too few relays for a cascade, and so for a poll.
    fn is_cut_off(&self) -> bool {
        let (plan, last) = (&self.cast.plan, self.epochs.values().next_back());
        let out =
            |id| last.is_some_and(|one| one.expelled.contains(&id) || one.suspended.contains(&id));
        let left = plan.nodes_of(Role::Relay).filter(|node| !plan.stays_dead(*node));
        left.filter(|node| !self.cast.id(*node).is_some_and(out)).count() < HOPS
    }

    /// Whether the scenario kills too many relays for good before any phone's second slot. The
    /// shortest tip takes two. Sanctions are no excuse, since the network chose them.
    fn dies_before_any_tip(&self) -> bool {
        let plan = &self.cast.plan;
        let is_fatal = |fault: &Fault| {
            fault.kind == FaultKind::Kill && fault.end.is_none() && fault.start < plan.slot_period()
        };
        let lives = |node: &Node| !plan.faults_of(*node).any(is_fatal);
        plan.nodes_of(Role::Relay).filter(lives).count() < HOPS
    }

    /// Messages whose senders were told that they are stored, and that nobody has seen. A reply
    /// counts only while its phone has a way to fetch it.
    pub fn unshown(&self) -> Vec<MessageId> {
        let (shown, is_cut_off) = (self.showings(), self.is_cut_off());
        let is_due = |id: &MessageId| !is_cut_off || matches!(id, MessageId::Tip(_));
        let confirmed = self.record.messages.iter().filter(|(_, one)| one.confirmed);
        confirmed.map(|(id, _)| *id).filter(|id| is_due(id) && !shown.contains_key(id)).collect()
    }

    pub(super) fn messages(&self, findings: &mut Findings) -> Messages {
        let (sent, shown, unshown) = (&self.record.messages, self.showings(), self.unshown());
        let (twice, unmarked) =
            (shown.iter().filter(|(_, times)| **times > 1), self.shown_as_a_desk_died());
        let (bound_to, avoidable): (Vec<_>, Vec<_>) = twice.clone().partition(|(id, times)| {
            **times <= 1 + unmarked.iter().filter(|one| one == id).count() as u64
        });
        let altered = (self.record.shown.values())
            .filter(|(id, sha256)| sent.get(id).is_none_or(|one| one.sha256 != *sha256));
        findings.broke("confirmed and never shown", unshown.iter().map(MessageId::to_string));
        findings.broke("shown twice", avoidable.iter().map(|(id, _)| id.to_string()));
        if !bound_to.is_empty() {
            let cause = "their desk lost its disk before their marks could arrive";
            findings.notes.push(format!("{} tips were shown again: {cause}", bound_to.len()));
        }
        findings.broke("shown, but not as written", altered.map(|(id, _)| id.to_string()));
        let erased = self.record.counts.get(ERASED).map(u64::to_string);
        findings.broke(ERASED, erased);
        let left = sent.iter().filter(|(id, one)| one.left || shown.contains_key(id)).count();
        if left > 0 && shown.is_empty() && !self.dies_before_any_tip() {
            findings.broken.push("nothing arrived: no message was shown".to_owned());
        }
        if self.is_cut_off() {
            findings.notes.push("too few relays are left for phones to fetch replies".to_owned());
        }
        let tips = sent.keys().filter(|id| matches!(id, MessageId::Tip(_))).count() as u64;
        let arrived = shown.keys().filter(|id| sent.contains_key(id)).count() as u64;
        Messages {
            messages_arrived_share: share(arrived, left as u64),
            tips_written: tips,
            replies_written: sent.len() as u64 - tips,
            messages_confirmed: sent.values().filter(|one| one.confirmed).count() as u64,
            messages_shown: arrived,
            confirmed_not_shown: unshown.len() as u64,
            shown_twice: twice.count() as u64,
        }
    }
}
