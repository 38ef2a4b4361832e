//! Messages that cross, because one was written before its writer had seen the other.
//!
//! A reply stands after the last message that its writer had seen, here and on the phone. No order
//! shows that the tip below it was written blind too, so such a tip is marked. Colleagues share one
//! desk, so their replies need never cross: the second waits until its writer has seen the first.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_message::{Answered, MessageId};

use crate::thread::{Author, Message, State, Thread};

/// The last tip and the last reply that someone has been shown. One place won't do for both, since
/// a reply may later be put ahead of a tip.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Sight {
    pub(crate) tip: Option<MessageId>,
    pub(crate) reply: Option<MessageId>,
}

/// Who had seen what, in one thread.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Crossings {
    sights: BTreeMap<String, Sight>,
    /// Tips whose source had not received the reply above them.
    blind: BTreeSet<MessageId>,
}

impl Crossings {
    pub(crate) fn show(&mut self, member: &str, sight: Sight) {
        self.sights.insert(member.to_owned(), sight);
    }

    pub(crate) fn has_shown(&self, member: &str) -> bool {
        self.sights.contains_key(member)
    }

    pub(crate) fn forget(&mut self, member: &str) {
        self.sights.remove(member);
    }

    /// Each member keeps the later of their two sights, by the order of the `joined` messages.
    pub(crate) fn absorb(&mut self, older: Self, joined: &[Message]) {
        self.blind.extend(older.blind);
        let later = |both: [Option<MessageId>; 2]| {
            joined.iter().map(|one| one.id).rfind(|id| both.contains(&Some(*id)))
        };
        for (name, old) in older.sights {
            let own = self.sights.entry(name).or_default();
            *own = Sight { tip: later([own.tip, old.tip]), reply: later([own.reply, old.reply]) };
        }
    }
}

impl Thread {
    /// Of someone who is shown all of it now.
    pub(crate) fn sight(&self) -> Sight {
        Sight { tip: self.last_id(Message::is_tip), reply: self.last_id(|one| !one.is_tip()) }
    }

    /// A member's sight only moves on.
    pub(crate) fn show(&mut self, member: &str, is_shown: impl Fn(&Message) -> bool) {
        let old = self.sight_of(member);
        let is_known =
            |one: &Message| is_shown(one) || [old.tip, old.reply].contains(&Some(one.id));
        let [tip, reply] =
            [true, false].map(|is_tip| self.last_id(|one| one.is_tip() == is_tip && is_known(one)));
        self.crossings.show(member, Sight { tip, reply });
    }

    /// Whether showing it to a member would change their [`Thread::sight_of`], now or once it is
    /// joined to an earlier thread.
    pub(crate) fn is_news_to(&self, member: &str) -> bool {
        (self.messages.len() > 1 || !self.turns.is_empty())
            && self.crossings.sights.get(member) != Some(&self.sight())
    }

    /// The first tip is always known, since a list shows it. Where nobody's sight is on record, as in
    /// a thread from an earlier release, so are those that are marked as read.
    pub(crate) fn sight_of(&self, member: &str) -> Sight {
        let known = || {
            let first = self.messages.first().map(|one| one.id);
            let read = self.last_id(|one| one.state == State::Read);
            Sight { tip: read.filter(|_| self.crossings.sights.is_empty()).or(first), reply: None }
        };
        self.crossings.sights.get(member).copied().unwrap_or_else(known)
    }

    /// Colleagues' replies that came after this sight, and after the member's own last.
    pub(crate) fn unseen_replies(&self, member: &str, sight: Sight) -> &[Message] {
        let is_known = |one: &Message| Some(one.id) == sight.reply || one.by() == Some(member);
        &self.messages[self.messages.iter().rposition(is_known).map_or(0, |last| last + 1)..]
    }

    /// The places of all that a member has yet to be shown, and that their reply would stand below.
    pub(crate) fn unseen_above_a_reply(&self, member: &str) -> Vec<usize> {
        let (sight, all) = (self.sight_of(member), &self.messages);
        let replies = all.len() - self.unseen_replies(member, sight).len();
        let tips = all.iter().position(|one| Some(one.id) == sight.tip).map_or(0, |seen| seen + 1);
        let end = (replies..all.len()).rfind(|at| !all[*at].is_tip()).map_or(0, |last| last + 1);
        (0..end).filter(|at| *at >= if all[*at].is_tip() { tips } else { replies }).collect()
    }

    /// The colleague who wrote the last of those.
    pub(crate) fn unseen_answerer(&self, member: &str, sight: Sight) -> Option<&str> {
        self.unseen_replies(member, sight).iter().rev().find_map(Message::by)
    }

    /// Puts a reply after the last tip that its writer has seen, and after every other reply.
    /// A restored desk knows some of those only by the tips that they answered.
    pub(crate) fn add_reply(
        &mut self,
        reply: Message,
        seen: Option<MessageId>,
        is_answered: impl Fn(Answered) -> bool,
    ) {
        let is_known = |one: &Message| match one.from {
            Author::Source(number) => {
                Some(one.id) == seen || is_answered(Answered::tip(number, one.id))
            }
            Author::Staff(_) => true,
        };
        let place = self.messages.iter().rposition(is_known).unwrap_or(0) + 1;
        self.crossings.blind.extend(self.messages[place..].iter().map(|one| one.id));
        self.messages.insert(place, reply);
        self.replied_last = true;
    }

    /// The places from a reply to the last of these tips, if that is below it.
    pub(crate) fn span_to(
        &self,
        reply: MessageId,
        tips: &[Answered],
    ) -> Option<RangeInclusive<usize>> {
        let is_one = |one: &Message| matches!(one.from, Author::Source(number) if tips.contains(&Answered::tip(number, one.id)));
        let from = self.messages.iter().position(|one| one.id == reply)?;
        Some(from..=from + self.messages[from..].iter().rposition(is_one)?)
    }

    /// Puts the tips in these places above the replies.
    pub(crate) fn lift_tips(&mut self, span: RangeInclusive<usize>) {
        self.messages[span.clone()].sort_by_key(|one| !one.is_tip());
        self.messages[span].iter().for_each(|one| _ = self.crossings.blind.remove(&one.id));
        self.replied_last |= self.messages.last().is_some_and(|one| !one.is_tip());
    }

    /// Marks a tip that has just come, unless it names the reply above it as received. That reply
    /// may be `elsewhere`, in another of its source's threads.
    pub(crate) fn mark_if_blind(
        &mut self,
        tip: MessageId,
        elsewhere: Option<&Message>,
        has_seen: impl Fn(&Message) -> bool,
    ) {
        if elsewhere.or(self.reply_above(tip)).is_some_and(|reply| !has_seen(reply)) {
            self.crossings.blind.insert(tip);
        }
    }

    /// A mark for a deleted thread's reply shows once that is back.
    pub(crate) fn is_crossed(&self, tip: MessageId) -> bool {
        self.crossings.blind.contains(&tip)
            && (self.is_answered_elsewhere || self.reply_above(tip).is_some())
    }

    fn reply_above(&self, tip: MessageId) -> Option<&Message> {
        self.messages.iter().take_while(|one| one.id != tip).filter(|one| !one.is_tip()).last()
    }

    /// What a reply tells the phone of its place.
    pub(crate) fn answered_by(&self, reply: MessageId) -> Option<Answered> {
        let above = self.messages.iter().take_while(|one| one.id != reply);
        above.filter_map(as_answered).last()
    }

    pub(crate) fn tips_below(&self, reply: MessageId) -> Vec<Answered> {
        self.messages.iter().skip_while(|one| one.id != reply).filter_map(as_answered).collect()
    }

    fn last_id(&self, test: impl Fn(&Message) -> bool) -> Option<MessageId> {
        self.messages.iter().rfind(|one| test(one)).map(|one| one.id)
    }
}

fn as_answered(message: &Message) -> Option<Answered> {
    match message.from {
        Author::Source(number) => Some(Answered::tip(number, message.id)),
        Author::Staff(_) => None,
    }
}
