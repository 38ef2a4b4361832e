//! What became of the messages: each confirmed one is shown, once, as it was written.

use std::collections::BTreeMap;
use std::ops::Range;

use lanternwire_message::period_rounds;
use lanternwire_protocol::{Digest, HOPS, Round};
use serde::Serialize;

use super::{Findings, Run, share};
use crate::load::ERASED;
use crate::{Fault, FaultKind, MessageId, Node, REPLICAS, Role};

/// A stored tip's pool closes within one period, and a desk fetches it within two more.
const FETCHING_PERIODS: u64 = 3;

#[derive(Clone, Debug, Serialize)]
pub struct Messages {
    pub messages_arrived_share: f64,
    pub tips_written: u64,
    pub replies_written: u64,
    pub messages_confirmed: u64,
    pub messages_shown: u64,
    pub confirmed_not_shown: u64,
    pub shown_twice: u64,
    pub mail_rounds: MailRounds,
}

/// The longest that any message took for each step.
#[derive(Clone, Debug, Serialize)]
pub struct MailRounds {
    /// From a tip's confirmation to its showing.
    pub tip: f64,
    /// From a reply's writing to its confirmation.
    pub reply: f64,
    /// From the end of the load to a showing of either kind.
    pub settling: f64,
}

impl Run<'_> {
    /// When each message was first shown, by its reader's clock.
    pub fn first_showings(&self) -> BTreeMap<MessageId, u64> {
        self.record.shown.iter().rev().map(|(showing, (id, _))| (*id, showing.0)).collect()
    }

    fn mail_rounds(&self) -> MailRounds {
        let (shown, end) = (self.first_showings(), self.cast.start_of(self.last_round()));
        let (mut tip, mut reply) = (0, 0);
        for (id, one) in self.record.messages.iter().filter(|(_, one)| one.confirmed) {
            match (id, shown.get(id)) {
                (MessageId::Tip(_), Some(at)) => tip = at.saturating_sub(one.confirmed_ms).max(tip),
                (MessageId::Tip(_), None) => {}
                _ => reply = one.confirmed_ms.saturating_sub(one.written_ms).max(reply),
            }
        }
        let settling = shown.values().max().map_or(0, |last| last.saturating_sub(end));
        let [tip, reply, settling] =
            [tip, reply, settling].map(|ms| ms as f64 / self.cast.plan.params.round_ms as f64);
        MailRounds { tip, reply, settling }
    }

    fn showings(&self) -> BTreeMap<MessageId, u64> {
        let mut times = BTreeMap::new();
        self.record.shown.values().for_each(|(id, _)| *times.entry(*id).or_default() += 1);
        self.recovered().for_each(|(id, _)| _ = times.entry(*id).or_insert(1));
        times
    }

    /// A desk that stops between marking a tip and storing it lists it as recovered when it is back.
    /// So does one whose disk fails. No other desk has a reason to, nor has that one for a later tip,
    /// or for one that it had had the time to show.
    pub fn recovered(&self) -> impl Iterator<Item = &(MessageId, Digest)> {
        let has_reason = |((id, _), desk): &(&(MessageId, Digest), &Node)| {
            let tip = self.record.messages.get(id).copied().unwrap_or_default();
            self.faults().any(|(node, kind, span)| {
                node == **desk
                    && (kind.stops() && tip.written_ms < span.start
                        || kind.fails_disk() && tip.written_ms < span.end)
                    && !(tip.confirmed && self.could_fetch(node, tip.confirmed_ms..span.start))
            })
        };
        self.record.recovered.iter().filter(has_reason).map(|(tip, _)| tip)
    }

    /// Whether a desk and its replicas were sound for long enough in a span to show every stored tip.
    fn could_fetch(&self, desk: Node, span: Range<u64>) -> bool {
        let rounds = FETCHING_PERIODS * period_rounds(&self.cast.plan.params);
        let replicas = (0..REPLICAS).map(|at| Role::Mailbox.node(desk.index * REPLICAS + at));
        let is_calm = |first: u64| {
            let spell = self.span(Round(first)..Round(first + rounds));
            let mut nodes = replicas.clone().chain([desk]);
            nodes.all(|node| !self.is_fair_game(node, &spell) && !self.was_swamped(node, &spell))
        };
        (self.cast.round_at(span.start).0 + 1..(self.cast.round_at(span.end) - rounds).0)
            .any(is_calm)
    }

    /// Whether deaths and the loss of hostile relays have left too few for a cascade, and so for a read.
    fn is_cut_off(&self) -> bool {
        let (plan, last) = (&self.cast.plan, self.epochs.values().next_back());
        let out =
            |id| last.is_some_and(|one| one.expelled.contains(&id) || one.suspended.contains(&id));
        let left = plan.nodes_of(Role::Relay).filter(|node| !plan.stays_dead(*node));
        left.filter(|node| plan.is_honest(*node) || !self.cast.id(*node).is_some_and(out)).count()
            < HOPS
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
        let twice = shown.iter().filter(|(_, times)| **times > 1);
        let altered = (self.record.shown.values().chain(self.record.recovered.keys()))
            .filter(|(id, sha256)| sent.get(id).is_none_or(|one| one.sha256 != *sha256));
        findings.broke("confirmed and never shown", unshown.iter().map(MessageId::to_string));
        findings.broke("shown twice", twice.clone().map(|(id, _)| id.to_string()));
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
            mail_rounds: self.mail_rounds(),
        }
    }
}
