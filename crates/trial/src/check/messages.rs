//! What became of the messages: each confirmed one is shown, once, as it was written.

use std::collections::BTreeMap;

use serde::Serialize;

use super::{Findings, Run, share};
use crate::MessageId;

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
        self.record.shown.iter().for_each(|(id, _)| *times.entry(*id).or_default() += 1);
        times
    }

    /// Messages whose senders were told that they are stored, and that nobody has seen.
    pub fn unshown(&self) -> Vec<MessageId> {
        let shown = self.showings();
        let all = self.record.messages.iter();
        all.filter(|(id, one)| one.confirmed && !shown.contains_key(id))
            .map(|(id, _)| *id)
            .collect()
    }

    pub(super) fn messages(&self, findings: &mut Findings) -> Messages {
        let (sent, shown, unshown) = (&self.record.messages, self.showings(), self.unshown());
        let twice = shown.iter().filter(|(_, times)| **times > 1).map(|(id, _)| id.to_string());
        let altered = (self.record.shown.iter())
            .filter(|(id, sha256)| sent.get(id).is_none_or(|one| one.sha256 != *sha256));
        findings.broke("confirmed and never shown", unshown.iter().map(MessageId::to_string));
        findings.broke("shown twice", twice.clone());
        findings.broke("shown, but not as written", altered.map(|(id, _)| id.to_string()));
        let left = sent.iter().filter(|(id, one)| one.left || shown.contains_key(id)).count();
        if left > 0 && shown.is_empty() {
            findings.broken.push("nothing arrived: no message was shown".to_owned());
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
