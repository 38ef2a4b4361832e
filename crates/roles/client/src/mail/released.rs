//! The mail in the vaults of versions 0.1.0 to 0.4.0, which kept each tip's sealed fragments.
//!
//! Every unread tip is sealed again under its old id, so a desk that has shown it shows it no more.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use lanternwire_crypto::{Digest, Rng};
use lanternwire_message::{Conversation, Heading, SealedTip};
use lanternwire_protocol::{MailboxId, NodeId, Params, Round};

use super::tips::{Stage, Unread};
use super::{ANNOUNCEMENT, Addressee, Mail, Thread};
use crate::{State, ThreadId};

#[derive(BorshDeserialize)]
pub struct ReleasedMail {
    threads: BTreeMap<ThreadId, ReleasedThread>,
    opened: u32,
}

/// What 0.4.0 stored beside that. Earlier vaults have zeros there, which read as nothing.
#[derive(BorshDeserialize)]
pub struct ReleasedSealings {
    tips: BTreeMap<(ThreadId, u32), (Option<Sealing>, Addressee, u8)>,
    threads: BTreeMap<ThreadId, Addressee>,
}

#[derive(BorshDeserialize)]
struct ReleasedThread {
    _mailbox: MailboxId,
    conversation: Option<ReleasedConversation>,
    written: u32,
    kept: BTreeMap<u32, Kept>,
    _turns: (Turn, Option<Turn>),
}

#[derive(BorshDeserialize)]
struct ReleasedConversation(
    #[borsh(deserialize_with = "Conversation::read_released")] Conversation,
);

type Turn = (Round, u8, u8);

#[derive(BorshDeserialize)]
struct Kept {
    tip: SealedTip,
    state: State,
    _unconfirmed: BTreeMap<u16, Round>,
    /// Every fragment has been sent once.
    left: bool,
    _again: Round,
}

#[derive(BorshDeserialize)]
struct Sealing {
    #[borsh(deserialize_with = "Heading::read_released")]
    heading: Heading,
    /// `None` while the tip's bytes only hold their room.
    key: Option<Digest>,
    /// Nothing left before the network had borne out the heading's era.
    is_dated: bool,
    _until: Option<Round>,
}

impl ReleasedMail {
    /// Takes a state that a message reached while the vault was locked.
    pub fn catch_up(&mut self, thread: ThreadId, number: u32, state: State) {
        let kept = self.threads.get_mut(&thread).and_then(|thread| thread.kept.get_mut(&number));
        kept.into_iter().for_each(|kept| kept.state = kept.state.max(state));
    }

    /// `text_of` gives a message's text, unless it has been cleared, given the bytes that its sealed
    /// copy took. `first_root` gives the oldest root key that a newsroom is known to have had, since
    /// releases that didn't note a tip's addressee replaced none.
    pub fn migrate(
        self,
        mut sealings: ReleasedSealings,
        params: &Params,
        mut text_of: impl FnMut((ThreadId, u32), usize) -> Option<String>,
        first_root: impl Fn(MailboxId) -> Option<NodeId>,
    ) -> Mail {
        let mut mail = Mail { opened: self.opened, ..Mail::default() };
        for (id, ReleasedThread { conversation, written, kept, .. }) in self.threads {
            let Some(ReleasedConversation(conversation)) = conversation else { continue };
            let oldest = Addressee::with(first_root(conversation.mailbox()));
            let unread = kept.into_iter().map(|(number, Kept { mut tip, state, left, .. })| {
                let (sealing, mut addressee, _) =
                    sealings.tips.remove(&(id, number)).unwrap_or((None, oldest, 0));
                addressee.root = addressee.root.or(oldest.root);
                let later = written.saturating_sub(number).saturating_sub(1);
                let heading = match &sealing {
                    Some(sealing) => sealing.heading,
                    None => conversation.heading_of(params, &tip, later),
                };
                let is_live = state <= State::Stored;
                let text = is_live.then(|| text_of((id, number), tip.bytes.len())).flatten();
                if text.is_some() || !is_live {
                    tip.bytes = Vec::new();
                }
                let is_new = state == State::Queued
                    && sealing.is_some_and(|one| !one.is_dated || one.key.is_none() && !left);
                if is_new {
                    tip.id = Default::default();
                }
                let unread = Unread {
                    state,
                    text: text.map(|text| (heading, text.into())),
                    expires: (!is_new).then(|| tip.expires(params)),
                    tip,
                    addressee,
                    stub: None,
                    stage: if is_new { Stage::Unsealed } else { Stage::Inherited },
                    is_opened: left || state > State::Queued,
                    resends: 0,
                    sealed: None,
                    is_due: false,
                    seen: Default::default(),
                };
                (number, unread)
            });
            let unread = unread.collect();
            let addressee = sealings.threads.get(&id).copied().unwrap_or(oldest);
            let mut thread = Thread { written, unread, addressee, ..Thread::new(conversation) };
            // Those releases left a reply waiting when its thread was erased. The desk can post it again
            // only with the thread's key, which the phone sends as if the desk had forgotten it.
            thread.was_served =
                thread.has_read_tips() || thread.unread.values().any(|tip| tip.is_opened);
            mail.threads.insert(id, thread);
        }
        mail
    }
}

impl Mail {
    /// For a vault of 0.5.0. That release took over earlier conversations without sending their keys,
    /// so each that has no letter does now. Looks wait for the desk unless its tips show that it is newer.
    pub fn send_keys_again(&mut self, rng: &mut Rng) {
        for thread in self.threads.values_mut() {
            if thread.arrived == Some(Round(0))
                && !thread.conversation.reader.is_served()
                && !thread.unread.contains_key(&ANNOUNCEMENT)
            {
                let is_timed = |tip: &Unread| {
                    tip.text.as_ref().is_some_and(|it| thread.conversation.began(&it.0).is_some())
                };
                let may_be_older = thread.has_read_tips() || !thread.unread.values().any(is_timed);
                thread.arrived.take_if(|_| may_be_older);
                thread.announce(rng);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use lanternwire_crypto::Secret;

    use super::*;

    #[test]
    fn a_conversation_expects_letters_if_any_of_its_tips_has_left() {
        for written in [0, 1] {
            let (id, _mailbox) = (ThreadId(0), MailboxId(0));
            let conversation =
                Some(ReleasedConversation(Conversation::new(&Secret([1; 32]), _mailbox, 0)));
            let (kept, _turns, tips, threads) = Default::default();
            let thread = ReleasedThread { _mailbox, conversation, written, kept, _turns };
            let old = ReleasedMail { threads: [(id, thread)].into(), opened: 1 };
            let sealings = ReleasedSealings { tips, threads };
            let mail = old.migrate(sealings, &Params::default(), |_, _| None, |_| None);
            assert_eq!(mail.threads[&id].was_served, written > 0);
        }
    }

    #[test]
    fn looks_wait_for_the_desk_if_a_conversation_may_be_older_than_the_fifth_release() {
        let rng = &mut <Rng as rand::SeedableRng>::seed_from_u64(1);
        for (is_timed, is_read, waits) in
            [(true, false, false), (false, false, true), (true, true, true)]
        {
            let mut conversation = Conversation::new(&Secret([1; 32]), MailboxId(0), 0);
            let mut heading = conversation.begin(Default::default(), 1, rng);
            if !is_timed {
                let tip = Unread::new(heading, "").tip;
                heading = conversation.heading_of(&Params::default(), &tip, 0);
            }
            let unread = (!is_read).then(|| (0, Unread::new(heading, "tip"))).into_iter().collect();
            let arrived = Some(Round(0));
            let thread = Thread { written: 1, unread, arrived, ..Thread::new(conversation) };
            let mut mail = Mail { threads: [(ThreadId(0), thread)].into(), ..Mail::default() };
            mail.send_keys_again(rng);
            assert_eq!(mail.state(ThreadId(0), ANNOUNCEMENT), Some(State::Queued));
            assert_eq!(mail.looking(ThreadId(0)).awaits_desk, waits, "{is_timed} {is_read}");
        }
    }
}
