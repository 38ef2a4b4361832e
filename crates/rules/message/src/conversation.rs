//! The phone's end of one thread with one newsroom.
//!
//! Everything follows from the restore secret, so a new phone finds every parcel that still waits.
//! A reply is handed out once, provided that the caller stores the conversation before showing it.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, Rng, Secret};
use lanternwire_protocol::{MailboxId, NewsroomCard, Params, Round};
use rand::Rng as _;

use crate::parcel::era_in;
use crate::{
    Answer, Assembly, BadText, Era, Letter, MAX_WORK_BITS, MessageId, Niche, Payload, Poll,
    SealedTip, Seen, Tag, ThreadId, ThreadKey, Tip, check_text,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Conversation {
    mailbox: MailboxId,
    key: ThreadKey,
    /// The work's solution, or how far the search has come.
    nonce: u64,
    tips: u32,
    /// The next niche's number, for each era that has yielded a parcel.
    next: BTreeMap<Era, u32>,
    /// The parcel being fetched: its name and its pieces so far.
    partial: Option<(MessageId, Assembly)>,
    shown: BTreeMap<MessageId, Era>,
    last_reply: Option<MessageId>,
}

/// What a poll's answer brought.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Polled {
    /// Back off before the next poll.
    Nothing,
    /// Part of a parcel. Poll again.
    Piece,
    /// Authenticated, and without any reply that was handed out before. Another may wait.
    Letter(Letter),
}

impl Conversation {
    /// Conversation `number` of this restore secret with the newsroom at `mailbox`.
    pub fn new(restore: &Secret, mailbox: MailboxId, number: u32) -> Self {
        let parts: [&[u8]; 3] = [&restore.0, &mailbox.0.to_le_bytes(), &number.to_le_bytes()];
        Self {
            mailbox,
            key: ThreadKey(Secret(Digest::of("lanternwire/1/thread-key", &parts).0)),
            nonce: 0,
            tips: 0,
            next: BTreeMap::new(),
            partial: None,
            shown: BTreeMap::new(),
            last_reply: None,
        }
    }

    pub fn mailbox(&self) -> MailboxId {
        self.mailbox
    }

    /// The name that the desk has for this conversation.
    pub fn thread(&self) -> ThreadId {
        self.key.id()
    }

    /// Spends up to `hashes` more on the work that the card asks for, and says whether it is done.
    /// It is done once for a conversation, and [`Conversation::write`] finishes what is left.
    pub fn work(&mut self, card: &NewsroomCard, hashes: u64) -> bool {
        let puzzle = self.key.puzzle(&card.network, self.mailbox);
        let (wanted, end) = (card.work_bits.min(MAX_WORK_BITS), self.nonce.saturating_add(hashes));
        let found = (self.nonce..=end).find(|nonce| puzzle.bits(*nonce) >= wanted);
        self.nonce = found.unwrap_or(end);
        found.is_some()
    }

    /// Seals a first tip or a follow-up. `now` is the network's round.
    ///
    /// # Panics
    /// If the card is another newsroom's.
    pub fn write(
        &mut self,
        params: &Params,
        card: &NewsroomCard,
        now: Round,
        text: &str,
        rng: &mut Rng,
    ) -> Result<SealedTip, BadText> {
        assert_eq!(card.mailbox, self.mailbox, "a thread key goes to one newsroom only");
        check_text(text)?;
        self.work(card, u64::MAX);
        let tip = Tip {
            thread: self.key.clone(),
            nonce: self.nonce,
            written: Era::of(params, now),
            number: self.tips,
            seen: self.seen(),
            text: text.to_owned(),
        };
        self.tips = self.tips.saturating_add(1);
        Ok(tip.seal(params, card, rng))
    }

    /// The poll for a packet of round `now`. Two polls in one [`period`](crate::period) can be
    /// linked by the mailbox, unless a parcel came between them.
    pub fn poll(&self, params: &Params, now: Round, rng: &mut Rng) -> Payload {
        let mut tags: [Tag; Poll::TAGS] = std::array::from_fn(|_| Tag(rng.random()));
        let newest = Era::of(params, now).0;
        // A tag that repeated from one poll to the next would link them, so an era that hasn't
        // begun keeps its random tag.
        for era in (newest.saturating_sub(Era::LIFE - 1)..=newest).map(Era) {
            let niche = Niche { era, number: self.next_in(era) };
            tags[era.0 as usize % Poll::TAGS] = self.key.ratchet(params, niche, now).tag();
        }
        // Cover asks for piece 0 of tag 0, so the rest of a parcel that has expired is not asked for.
        let (which, piece) = match &self.partial {
            Some((name, assembly)) if !era_in(*name).has_expired(Era(newest)) => {
                ((era_in(*name).0 % Era::LIFE) as u8, assembly.missing().unwrap_or(0))
            }
            _ => (0, 0),
        };
        Payload::Poll(Poll { tags, which, piece })
    }

    /// Takes a poll's answer. A late, repeated or forged one counts as nothing.
    pub fn take(&mut self, answer: Answer) -> Polled {
        // A parcel may be missing from one replica only, so its pieces are kept on any miss.
        let Answer::Parcel { fragment, .. } = answer else { return Polled::Nothing };
        let (name, era) = (fragment.name, era_in(fragment.name));
        let niche = Niche { era, number: self.next_in(era) };
        let Some(piece) = self.key.vouch(niche, fragment) else { return Polled::Nothing };
        let switched = self.partial.take_if(|(held, _)| *held != name).is_some();
        let (_, assembly) = self.partial.get_or_insert((name, Assembly::default()));
        let wanted = assembly.missing();
        match assembly.add(piece) {
            Some(whole) => {
                self.partial = None;
                self.key
                    .open(niche, name, &whole)
                    .map_or(Polled::Nothing, |letter| self.accept(niche, letter))
            }
            None if switched || assembly.missing() == wanted => Polled::Nothing,
            None => Polled::Piece,
        }
    }

    fn accept(&mut self, niche: Niche, mut letter: Letter) -> Polled {
        // A desk may post a reply again long after the first time, so memory outlasts a parcel.
        let forgotten = |era: Era| era.plus(Era::LIFE).has_expired(niche.era);
        if self.next.last_key_value().is_some_and(|(newest, _)| niche.era.has_expired(*newest)) {
            return Polled::Nothing;
        }
        self.next.retain(|era, _| !forgotten(*era));
        self.shown.retain(|_, era| !forgotten(*era));
        self.next.insert(niche.era, niche.number.saturating_add(1));
        letter.reply =
            letter.reply.filter(|reply| self.shown.insert(reply.id, niche.era).is_none());
        self.last_reply = letter.reply.as_ref().map(|reply| reply.id).or(self.last_reply);
        Polled::Letter(letter)
    }

    fn seen(&self) -> Seen {
        let mut shown: Vec<_> = self.shown.iter().map(|(id, era)| (*id, *era)).collect();
        shown.sort_by_key(|(id, era)| Reverse((Some(*id) == self.last_reply, *era)));
        Seen::of(shown.into_iter().map(|(id, _)| id))
    }

    fn next_in(&self, era: Era) -> u32 {
        self.next.get(&era).copied().unwrap_or(0)
    }
}
