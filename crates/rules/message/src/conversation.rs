//! The phone's end of one thread with one newsroom.
//!
//! Everything follows from the restore secret, so a new phone finds every letter that still waits.
//! A reply is handed out once, provided that the caller stores the conversation before showing it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, Rng, Secret};
use lanternwire_protocol::{Directory, MailboxId, NewsroomCard, NodeId, Params, Round};
use rand::Rng as _;

use crate::rank::Ranking;
use crate::{
    Answer, Answered, Assembly, BadText, Era, Heading, Learnt, Letter, MAX_WORK_BITS, MessageId,
    Periods, Read, Reader, SealedTip, Seen, ThreadId, ThreadKey, Tip, Want, check_text,
};

/// Work for another network passes for this one's about once in so many times.
const COMPARED_NONCES: u64 = 1024;

/// The replies that are remembered at any age, since an old backup may hold one as unsent.
const REMEMBERED: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Conversation {
    ranking: Ranking,
    mailbox: MailboxId,
    first_key: ThreadKey,
    /// The work's solution, or how far the search has come.
    nonce: u64,
    tips: u32,
    pub reader: Reader,
    shown: BTreeMap<MessageId, Era>,
    last_reply: Option<MessageId>,
    /// Its newsroom's root key, if that has replaced another. It then has another key than its first.
    successor: Option<NodeId>,
}

impl Conversation {
    /// Conversation `number` of this restore secret with the newsroom at `mailbox`.
    pub fn new(restore: &Secret, mailbox: MailboxId, number: u32) -> Self {
        let parts: [&[u8]; 3] = [&restore.0, &mailbox.0.to_le_bytes(), &number.to_le_bytes()];
        Self {
            ranking: Ranking(Secret(Digest::of("lanternwire/1/ranking", &parts).0)),
            mailbox,
            first_key: ThreadKey(Secret(Digest::of("lanternwire/1/thread-key", &parts).0)),
            successor: None,
            nonce: 0,
            tips: 0,
            reader: Reader::default(),
            shown: BTreeMap::new(),
            last_reply: None,
        }
    }

    /// For a conversation that another phone began. The desk doesn't sort one phone's tips among
    /// another's.
    pub fn restored(self, rng: &mut impl rand::Rng) -> Self {
        Self { tips: u32::from(rng.random_range(1..u16::MAX)) << Tip::COUNT_BITS, ..self }
    }

    /// Reads one as versions 0.1.0 to 0.4.0 stored it. It needs [`Conversation::take_ranking`].
    pub fn read_released(stored: &mut impl std::io::Read) -> std::io::Result<Self> {
        type Polls = (BTreeMap<Era, u32>, Option<(MessageId, Assembly)>);
        let (mailbox, first_key, nonce, tips, _, shown, last_reply): (_, _, _, _, Polls, _, _) =
            BorshDeserialize::deserialize_reader(stored)?;
        let (ranking, reader) = (Ranking(Secret::default()), Reader::default());
        Ok(Self {
            ranking,
            mailbox,
            first_key,
            successor: None,
            nonce,
            tips,
            reader,
            shown,
            last_reply,
        })
    }

    /// Takes the secret behind tips' ranks from another that has the same restore secret.
    pub fn take_ranking(&mut self, other: Self) {
        self.ranking = other.ranking;
    }

    /// Takes the key that goes with its newsroom's root key. Call it before any work or sealing.
    pub fn address(&mut self, directory: &Directory) {
        let successor = directory.successor_root(self.mailbox);
        if directory.is_in_service(self.mailbox) && self.successor != successor {
            (self.successor, self.nonce) = (successor, 0);
        }
    }

    fn key(&self) -> ThreadKey {
        self.key_at(self.successor)
    }

    /// No desk has ever had the ranking's secret, so a thief of an earlier desk's threads can't follow.
    fn key_at(&self, successor: Option<NodeId>) -> ThreadKey {
        successor.map_or(self.first_key.clone(), |root| {
            let parts: [&[u8]; 2] = [&self.ranking.0.0, &root.0];
            ThreadKey(Secret(Digest::of("lanternwire/1/successor-thread-key", &parts).0))
        })
    }

    pub fn mailbox(&self) -> MailboxId {
        self.mailbox
    }

    /// The name that the desk has for this conversation.
    pub fn thread(&self) -> ThreadId {
        self.thread_at(self.successor)
    }

    /// The same, given the root key of a newsroom that is a successor.
    pub fn thread_at(&self, successor: Option<NodeId>) -> ThreadId {
        self.key_at(successor).id()
    }

    /// See [`ThreadKey::hand_over_code`].
    pub fn hand_over_code(&self) -> String {
        self.key().hand_over_code()
    }

    /// Spends up to `hashes` more on the work that the card asks for, and says whether it is done.
    /// It is done once for a conversation, and [`Conversation::write`] finishes what is left.
    pub fn work(&mut self, card: &NewsroomCard, hashes: u64) -> bool {
        let puzzle = self.key().puzzle(&card.network, self.mailbox);
        let (wanted, end) = (card.work_bits.min(MAX_WORK_BITS), self.nonce.saturating_add(hashes));
        let found = (self.nonce..=end).find(|nonce| puzzle.bits(*nonce) >= wanted);
        self.nonce = found.unwrap_or(end);
        found.is_some()
    }

    /// Takes over the work that a copy of it has done.
    pub fn take_work(&mut self, copy: &Self) {
        if copy.key() == self.key() {
            self.nonce = self.nonce.max(copy.nonce);
        }
    }

    /// Whether its work can have been done for this network: no early nonce beats the one found.
    pub fn has_worked_for(&self, network: &Digest) -> bool {
        let puzzle = self.key().puzzle(network, self.mailbox);
        let found = puzzle.bits(self.nonce);
        (0..self.nonce.min(COMPARED_NONCES)).all(|nonce| puzzle.bits(nonce) < found)
    }

    /// Seals a first tip or a follow-up, once and for all. `now` is the network's round.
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
        check_text(text)?;
        self.work(card, u64::MAX);
        let heading = self.next_heading(Era::of(params, now), 0);
        Ok(self.seal(params, card, heading, text, rng))
    }

    /// Begins a tip that may be sealed any number of times, and is shown once. `seconds` is the
    /// phone's own time since 1970.
    pub fn begin(&mut self, written: Era, seconds: u64, rng: &mut Rng) -> Heading {
        let rank = self.ranking.rank(seconds);
        Heading { rank, ..self.next_heading(written, rng.random_range(1..=u64::MAX)) }
    }

    /// The `seconds` with which a tip was begun. An announcement has none, nor has an earlier release's tip.
    pub fn began(&self, heading: &Heading) -> Option<u64> {
        (heading.rank > 0).then(|| self.ranking.seconds(heading.rank))
    }

    fn next_heading(&mut self, written: Era, stamp: u64) -> Heading {
        let number = self.tips;
        self.tips = number.saturating_add(1);
        Heading { rank: 0, written, number, stamp, former: None, waited: 0 }
    }

    /// For sealing afresh a tip that has no stamp, and has had so many `later` ones.
    pub fn heading_of(&self, params: &Params, tip: &SealedTip, later: u32) -> Heading {
        let number = self.tips.saturating_sub(later + 1);
        let (written, former) = (tip.written(params), Some(tip.id));
        Heading { rank: 0, written, number, stamp: 0, former, waited: 0 }
    }

    /// Whether the letter says that a journalist has opened any sealing of this tip.
    pub fn is_read(&self, tip: &SealedTip, letter: &Letter) -> bool {
        [tip.id, self.key().later_id(tip.id)].iter().any(|id| letter.read.contains(&id.start()))
    }

    /// How many of the `written` messages a reply's writer had seen. `unread` gives one by its place,
    /// until its receipt has come. `None` if the reply answers another phone's tip.
    pub fn seen_by<'a>(
        &self,
        answers: Answered,
        written: u32,
        unread: impl Fn(u32) -> Option<&'a SealedTip>,
    ) -> Option<u32> {
        let is_named = |tip: &SealedTip| {
            [tip.id, self.key().later_id(tip.id)].iter().any(|id| id.start() == answers.name)
        };
        let place = answers.number.checked_sub(self.tips.saturating_sub(written));
        let place = place.filter(|place| *place < written && unread(*place).is_none_or(is_named));
        place.map(|last| last + 1)
    }

    /// Seals a checked text with the work that has been done so far.
    ///
    /// # Panics
    /// If the card is another newsroom's.
    pub fn seal(
        &self,
        params: &Params,
        card: &NewsroomCard,
        heading: Heading,
        text: impl Into<crate::Body>,
        rng: &mut Rng,
    ) -> SealedTip {
        self.seal_after(self.seen(|_| true), params, card, heading, text, rng)
    }

    /// The same, for a text whose writer had `seen` only these replies.
    pub fn seal_after(
        &self,
        seen: Seen,
        params: &Params,
        card: &NewsroomCard,
        Heading { rank, written, number, stamp, former, waited }: Heading,
        text: impl Into<crate::Body>,
        rng: &mut Rng,
    ) -> SealedTip {
        assert_eq!(card.mailbox, self.mailbox, "a thread key goes to one newsroom only");
        let (thread, nonce) = (self.key(), self.nonce);
        Tip { thread, nonce, written, number, seen, text: text.into(), stamp, former, rank, waited }
            .seal(params, card, rng)
    }

    /// 0 on the phone that began the thread. A desk serves any other only once it has had a tip of it.
    pub fn series(&self) -> u16 {
        Tip::series(self.tips)
    }

    /// Begins a tip that only tells the desk of the series. It uses up no number.
    pub fn announce(&self, rng: &mut Rng) -> Heading {
        let stamp = rng.random_range(1..=u64::MAX);
        Heading { rank: 0, written: Era(0), number: self.tips, stamp, former: None, waited: 0 }
    }

    /// A tag for one of the reader's wants, or `None` if no date is left for now. Store the
    /// conversation before the tag leaves, or a crash would have it given out again.
    pub fn read(&mut self, want: Want, now: (&Params, Round), periods: Periods) -> Option<Read> {
        self.reader.read(&self.key().reply_key(self.series()), want, now, periods)
    }

    /// Takes the answer to a read, given its packet's round.
    pub fn take(&mut self, read: &Read, answer: &Answer, sent: (&Params, Round)) -> Learnt {
        let key = self.key().reply_key(self.series());
        self.reader.take(&key, (read, answer), sent, |id| self.shown.contains_key(&id))
    }

    /// The letters that have become whole, without any reply that was handed out before, or that the
    /// newsroom's card withdraws. If it `is_patient`, they wait for any short and older one that is on its way.
    /// Each takes from `room` what it expands by, and waits if that is too little.
    pub fn letters(
        &mut self,
        card: Option<&NewsroomCard>,
        is_patient: bool,
        room: &mut usize,
    ) -> Vec<Letter> {
        let mut whole = self.reader.collect(is_patient, room);
        for (letter, _) in &mut whole {
            letter
                .reply
                .take_if(|reply| card.is_some_and(|it| crate::annex::withdraws(it, reply.id)));
        }
        whole.into_iter().map(|(letter, era)| self.accept(letter, era)).collect()
    }

    fn accept(&mut self, mut letter: Letter, now: Era) -> Letter {
        while self.shown.len() >= REMEMBERED
            && let Some((&oldest, &era)) = self.shown.iter().min_by_key(|(_, era)| **era)
            && is_past(era, now)
        {
            self.shown.remove(&oldest);
        }
        letter.reply = letter.reply.filter(|reply| self.shown.insert(reply.id, now).is_none());
        if let Some(reply) = &mut letter.reply {
            let shown = BTreeSet::from_iter(self.shown.keys().map(|id| id.start()));
            reply.earlier.set_aside(|name| shown.contains(name));
            self.last_reply = Some(reply.id);
        }
        letter
    }

    /// Names those of the replies handed out that the source has had before them.
    pub fn seen(&self, is_seen: impl Fn(MessageId) -> bool) -> Seen {
        let mut shown = Vec::from_iter(self.recent().filter(|(id, _)| is_seen(*id)));
        shown.sort_by_key(|(id, era)| Reverse((Some(*id) == self.last_reply, *era)));
        Seen::of(shown.into_iter().map(|(id, _)| id))
    }

    /// The replies that a desk may still be waiting to hear of.
    fn recent(&self) -> impl Iterator<Item = (MessageId, Era)> {
        let newest = self.shown.values().max().copied().unwrap_or_default();
        self.shown
            .iter()
            .map(|(id, era)| (*id, *era))
            .filter(move |(_, era)| !is_past(*era, newest))
    }
}

/// Whether no letter of that era is still posted again. One can be until it expires, and then lives as long.
fn is_past(era: Era, now: Era) -> bool {
    era.plus(Era::LIFE).has_expired(now)
}
