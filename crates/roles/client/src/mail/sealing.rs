//! Keeping a message sealed to its newsroom's current key, and dated by the network's time.
//!
//! A message is sealed as soon as it is written, by whatever the phone then knows, since the phone
//! may be locked before it knows better. None of it leaves until the card and the date have been
//! borne out. Until the desk has read it, it is sealed afresh whenever its key is replaced.
//! One that can't be has failed, if the new key is a desk's that lacks the old.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::Digest;
use lanternwire_message::{Era, Fragment, Heading, SealedTip, take_overs};
use lanternwire_protocol::{NewsroomCard, Params, codec};

use super::{Context, Kept, Mail};
use crate::{MessageId, Refused, State, ThreadId};

/// The hashes of work in one step. More would hold up the phone's calls.
const WORK_STEP: u64 = 2048;

/// What a host stores beside [`Mail`], whose own format has no place for it.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Sealings(BTreeMap<(ThreadId, u32), (Option<Sealing>, u32)>);

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Sealing {
    heading: Heading,
    /// Names the reading key. Until there is one, the tip's bytes only hold their room.
    key: Option<Digest>,
    /// The network has borne out the heading's era.
    pub is_dated: bool,
    /// It has borne out the key too, since this was written or loaded.
    #[borsh(skip)]
    is_checked: bool,
}

fn key_of(card: &NewsroomCard) -> Option<Digest> {
    Some(Digest::of("lanternwire/1/reading-key", &[&codec::bare(&card.reading_key)]))
}

impl Kept {
    pub(super) fn may_leave(&self) -> bool {
        self.sealing.as_ref().is_none_or(|sealing| sealing.is_checked)
    }

    pub(super) fn is_stranded(&self, card: &NewsroomCard) -> bool {
        self.sealing.is_none() && take_overs(card) > self.take_overs
    }

    /// Compares it with the present era, and with the card that is known to be current.
    pub(super) fn check(&mut self, params: &Params, now: Era, card: Option<&NewsroomCard>) {
        let Some(sealing) = self.sealing.as_mut().filter(|one| !one.is_checked) else { return };
        let written = &mut sealing.heading.written;
        let is_likely = (*written..=written.plus(1)).contains(&now);
        if !std::mem::replace(&mut sealing.is_dated, true) && !is_likely {
            (*written, sealing.key) = (now, None);
            self.tip.send_by = sealing.heading.send_by(params);
        }
        sealing.is_checked = card.is_some_and(|card| key_of(card) == sealing.key);
    }
}

impl Mail {
    pub fn sealings(&self) -> Sealings {
        let all = self.threads.iter().flat_map(|(id, thread)| {
            let kept =
                thread.kept.iter().filter(|(_, it)| it.sealing.is_some() || it.take_overs > 0);
            kept.map(|(number, kept)| ((*id, *number), (kept.sealing.clone(), kept.take_overs)))
        });
        Sealings(all.collect())
    }

    /// Joins a stored copy and what was stored beside it.
    pub fn with_sealings(mut self, Sealings(all): Sealings) -> Self {
        for ((thread, number), sealing) in all {
            if let Some(kept) = self.kept_mut(thread, number) {
                (kept.sealing, kept.take_overs) = sealing;
            }
        }
        self
    }

    /// Whether a message has yet to be sealed at all.
    pub fn is_unsealed(&self, thread: ThreadId, number: u32) -> bool {
        let sealing = self.find(thread, number).and_then(|kept| kept.sealing.as_ref());
        sealing.is_some_and(|sealing| sealing.key.is_none())
    }

    /// Whether it is sealed for good, to a key that this card's desk may lack.
    pub fn is_stranded(&self, thread: ThreadId, number: u32, card: &NewsroomCard) -> bool {
        self.find(thread, number).is_some_and(|kept| kept.is_stranded(card))
    }

    /// Makes a place for a text of `len` bytes.
    pub(crate) fn queue(
        &mut self,
        id: ThreadId,
        len: usize,
        written: Era,
        cx: &mut Context,
    ) -> Result<MessageId, Refused> {
        let thread = self.threads.get_mut(&id).ok_or(Refused::UnknownThread)?;
        let conversation = thread.conversation.as_mut().ok_or(Refused::UnknownThread)?;
        let (heading, params) = (conversation.begin(written, cx.rng), cx.view.params());
        let bytes = vec![0; SealedTip::fragments_for(params, len) * Fragment::room_in(params)];
        let room = SealedTip { id: Default::default(), send_by: heading.send_by(params), bytes };
        let sealing = Sealing { heading, key: None, is_dated: false, is_checked: false };
        Ok(thread.keep(id, room, (Some(sealing), 0), cx))
    }

    pub(crate) fn next_to_seal(&mut self, cx: &mut Context) -> Option<MessageId> {
        self.age(cx);
        let mut open = self.threads.iter().filter(|(_, thread)| thread.conversation.is_some());
        open.find_map(|(id, thread)| {
            let is_current = cx.view.is_current();
            let key = key_of(match is_current {
                true => cx.view.card(thread.mailbox, cx.round).ok()?,
                false => cx.view.keys.card(thread.mailbox)?,
            });
            let is_due = |one: &Sealing| one.key.is_none() || is_current && one.key != key;
            let mut all = thread.kept.iter();
            let (number, _) = all.find(|(_, kept)| kept.sealing.as_ref().is_some_and(is_due))?;
            Some(MessageId { phone: cx.phone, thread: *id, number: *number })
        })
    }

    /// Does a step of the card's work, and seals the message if that was the last.
    pub(crate) fn seal(
        &mut self,
        id: MessageId,
        text: Option<&str>,
        cx: &mut Context,
    ) -> Option<()> {
        let thread = self.threads.get_mut(&id.thread)?;
        let (conversation, kept) =
            (thread.conversation.as_mut()?, thread.kept.get_mut(&id.number)?);
        let (card, params) = (cx.view.keys.card(thread.mailbox)?, cx.view.params());
        let Some(text) = text else {
            // It has been cleared, so it stays as it was stored.
            kept.sealing = None;
            return None;
        };
        let sealing = kept.sealing.as_mut().filter(|_| conversation.work(card, WORK_STEP))?;
        kept.tip = conversation.seal(params, card, sealing.heading, text, cx.rng);
        (sealing.key, sealing.is_checked) = (key_of(card), false);
        kept.take_overs = take_overs(card);
        kept.queue(params, cx.round);
        if std::mem::take(&mut thread.resend.out) {
            thread.resend.due = cx.round;
        }
        Some(())
    }

    /// Takes a state that a message reached after this copy was made.
    pub fn catch_up(&mut self, thread: ThreadId, number: u32, state: State) {
        let Some(kept) = self.kept_mut(thread, number).filter(|kept| kept.state < state) else {
            return;
        };
        kept.state = state;
        kept.sealing.iter_mut().for_each(|sealing| sealing.is_dated = true);
        if state >= State::Stored {
            kept.unconfirmed.clear();
        }
    }
}
