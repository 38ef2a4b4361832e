//! The envelopes that a phone has yet to send. See `docs/spec/phones.md`.
//!
//! It needs no key and is never empty: blanks fill whatever room tips leave, and are sent, refused
//! and stored alike. Only the vault can tell which is which, by the [`Stub`] that it keeps of each
//! of its own. What marks a tip in memory never reaches the disk.

mod file;
mod reads;
mod state;
mod tenure;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::Digest;
use lanternwire_machine::Rng;
use lanternwire_message::envelope::{MAX_PIECES, Piece, padded_len};
use lanternwire_protocol::{MailboxId, NewsroomCard, NodeId, Round};
use rand::Rng as _;

pub use self::file::OutboxFile;
pub use self::reads::Query;
use self::reads::{Carried, Reads};
pub use self::state::FILE;
pub use self::tenure::{Notch, Tenure};
use crate::MessageId;

/// The most pieces that it holds: more than all the text that a source can have waiting.
const CAPACITY: usize = 256;

/// As many as its state has room for.
const MOST_ENVELOPES: usize = 70;

/// A blank is added only while it holds no more than this, so the longest always fits.
const STOCK: usize = CAPACITY - MAX_PIECES;

/// The chance that a stored piece is made up for by a blank. Its length thus wanders, or the gap
/// that a tip leaves while it is written, or once it is deleted, would show.
const RESTOCKING: f64 = 0.3;

/// With no more pieces than this, it is filled to a random length.
const LOW: usize = MAX_PIECES;

/// An envelope is dropped once it has been refused through this many exits in a row.
const REFUSALS: u32 = 12;

/// The first pieces of an envelope, which wait neither for its opener's answer nor for other blanks.
pub const AT_ONCE: usize = 4;

/// In packets.
const LONGEST_PAUSE: u16 = 2048;

/// The dropped envelopes that it remembers.
const DROPS_KEPT: usize = 32;

/// Names an envelope. It is random, and is erased with the envelope's last piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Label(pub [u8; 16]);

/// One piece of one envelope.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PieceId {
    pub label: Label,
    /// Numbers fall by one from a random start, and wrap. So none shows how many came before it.
    number: u8,
}

/// What the vault keeps of an envelope, to learn later what became of it.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Stub {
    pub label: Label,
    /// The numbers of its opener, and of the last piece that is not padding.
    first: u8,
    last: u8,
    /// The outbox's two counts, once it has taken this one.
    ticket: u64,
    drops: u32,
}

/// What has become of a tip's envelope. It is `opened` once the mailbox has stored its first piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Course {
    Leaving {
        opened: bool,
    },
    Stored,
    Dropped {
        opened: bool,
    },
    /// This outbox never had it: the program died first, or the file has been replaced.
    Unknown,
}

/// How far a tip's envelope has got, in pieces that are not padding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Way {
    pub pieces: usize,
    pub left: usize,
    /// Those of the tips before it.
    pub ahead: usize,
}

/// What became of one try at a piece.
#[derive(Clone, Copy)]
pub enum Outcome {
    /// In a pool of the period that begins in this round.
    Stored(Round),
    /// By the mailbox, or so this exit would have it seem.
    Refused(NodeId),
    Lost,
}

/// A piece that is about to leave.
pub struct Leaving {
    pub id: PieceId,
    pub mailbox: MailboxId,
    /// Whether it travels as a cell, and not as a bare tag.
    pub is_stored: bool,
    /// `None` for padding, which any random bytes will do for.
    pub piece: Option<Piece>,
    /// The message that it is part of, and whether it is the last part leaving for the first time.
    pub tip: Option<(MessageId, bool)>,
    /// `None` for a retry, which carries a random tag.
    pub query: Option<Query>,
}

pub struct Outbox {
    queue: Vec<Envelope>,
    /// Tips that wait until the vault has their stubs on disk, or for room.
    arriving: VecDeque<Envelope>,
    /// How many of those wait only for room.
    released: usize,
    /// The disk may still have an envelope that was withdrawn.
    is_withdrawing: bool,
    /// The pieces stored since it was last topped up.
    gone: u32,
    /// Counts the tips taken, from a random start. `issued` also counts those that are arriving.
    ticket: u64,
    issued: u64,
    /// Counts the envelopes dropped, from a random start.
    drops: u32,
    /// The latest of those, each with the number of its front piece. It starts full of random ones.
    dropped: VecDeque<([u8; 8], u8)>,
    /// The vault has added or withdrawn something that the disk doesn't show yet.
    is_changed: bool,
    /// No envelope begins to leave whose card lapsed before this.
    oldest_lapse: Round,
    reads: Reads,
    /// Counts the tries at pieces, from a random start. It is the diary's place.
    pub tries: u16,
    pub tenure: Tenure,
    pub notch: Option<Notch>,
    /// The day by which each newsroom's card lapses, as far as the phone knows.
    pub card_days: BTreeMap<MailboxId, u32>,
    /// It keeps the view's `fast_by` across restarts.
    pub fast_by: u64,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Header {
    label: Label,
    mailbox: MailboxId,
    /// The number of its front piece.
    front: u8,
    /// Whether it travels as cells, and not as bare tags.
    is_stored: bool,
    is_opened: bool,
    /// The refusals in a row, a bit for each of their exits, and the slots still to let pass.
    refusals: u8,
    exits: u32,
    pause: u16,
}

struct Envelope {
    header: Header,
    /// `None` for one that was stored before an earlier one.
    pieces: VecDeque<Option<Held>>,
    mark: Option<Mark>,
    /// When its card lapses. On the disk that would show a new envelope ahead of older ones.
    lapses: Option<Round>,
    /// What the disk has instead: the day of the newest card that it would bear if it were a tip.
    latest_day: Option<u32>,
    /// How many pieces, from its front, are among those that go [`AT_ONCE`].
    pressing: usize,
    /// The period whose pool has its opener, if that was stored since the start.
    opened_in: Round,
}

struct Held {
    /// `None` for padding, which any random bytes will do for.
    piece: Option<Piece>,
    /// Where the disk has it.
    place: Option<usize>,
    is_out: bool,
    /// The period in which it was stored ahead of its opener. A desk looks for it only from the
    /// opener's period on, so it is kept until that is known.
    stored_in: Option<Round>,
    carried: Carried,
}

struct Mark {
    id: MessageId,
    stub: Stub,
    has_left: bool,
}

impl Label {
    fn hidden(self) -> [u8; 8] {
        *Digest::of("lanternwire/1/dropped-label", &[&self.0]).0.first_chunk().expect("8 of 32")
    }
}

impl PieceId {
    pub(crate) fn random(rng: &mut Rng) -> Self {
        Self { label: Label(rng.random()), number: rng.random() }
    }
}

impl Stub {
    /// Whether a piece holds some of its tip.
    pub fn holds(&self, piece: PieceId) -> bool {
        piece.label == self.label && self.real_from(piece.number) > 0
    }

    /// A number that none of its pieces has.
    fn no_number(&self) -> u8 {
        self.first.wrapping_add(1)
    }

    /// How many pieces are not padding, from this one on.
    fn real_from(&self, number: u8) -> usize {
        usize::try_from(number.wrapping_sub(self.last).cast_signed()).map_or(0, |more| more + 1)
    }
}

impl Held {
    fn new(piece: Option<Piece>, rng: &mut Rng) -> Self {
        Self::with(piece, None, Carried::new(Query::random(rng)))
    }

    fn with(piece: Option<Piece>, place: Option<usize>, carried: Carried) -> Self {
        Self { piece, place, is_out: false, stored_in: None, carried }
    }

    fn is_to_go(&self) -> bool {
        !self.is_out && self.stored_in.is_none()
    }
}

impl Envelope {
    fn padded(to: (MailboxId, Round), is_stored: bool, real: Vec<Piece>, rng: &mut Rng) -> Self {
        Self::new(to, is_stored, padded_len(real.len(), rng), real, rng)
    }

    fn new(
        (mailbox, lapses): (MailboxId, Round),
        is_stored: bool,
        len: usize,
        real: Vec<Piece>,
        rng: &mut Rng,
    ) -> Self {
        let mut real = real.into_iter();
        let pieces = (0..len).map(|_| Some(Held::new(real.next(), rng))).collect();
        let (label, front) = (Label(rng.random()), rng.random());
        let (is_opened, refusals, exits, pause) = Default::default();
        let header = Header { label, mailbox, front, is_stored, is_opened, refusals, exits, pause };
        Self { lapses: Some(lapses), ..Self::of(header, pieces) }
    }

    fn of(header: Header, pieces: VecDeque<Option<Held>>) -> Self {
        let pressing = if header.is_opened { 0 } else { AT_ONCE };
        let (mark, lapses, latest_day, opened_in) = Default::default();
        Self { header, pieces, mark, lapses, latest_day, pressing, opened_in }
    }

    fn len(&self) -> usize {
        self.pieces.len()
    }

    /// Whether a piece of it has been tried.
    fn is_begun(&self) -> bool {
        self.header.is_opened || self.pieces.iter().flatten().any(|held| held.carried.is_spent)
    }

    /// Only its opener needs the card's key.
    fn is_stale(&self, oldest_lapse: Round) -> bool {
        !self.header.is_opened && self.lapses.is_some_and(|lapses| lapses < oldest_lapse)
    }

    /// Its mark, until only padding is left.
    fn tip(&self) -> Option<&Mark> {
        self.mark.as_ref().filter(|mark| mark.stub.real_from(self.header.front) > 0)
    }

    /// The pieces of a tip that are not padding.
    fn real(&self) -> Option<usize> {
        self.tip().map(|mark| mark.stub.real_from(self.header.front))
    }

    /// The first piece that is to go. An opener that has been refused goes alone, or a broken mailbox
    /// would draw several packets with each refusal.
    fn next(&self) -> Option<usize> {
        let open = match self.header {
            Header { is_opened: true, .. } => self.len(),
            Header { refusals: 0, .. } => AT_ONCE,
            _ => 1,
        };
        self.pieces.iter().take(open).position(|one| one.as_ref().is_some_and(Held::is_to_go))
    }

    /// Has each piece go again that a desk would miss if the opener were in this period's pool.
    fn open_in(&mut self, period: Round) {
        for held in self.pieces.iter_mut().flatten() {
            held.stored_in.take_if(|stored| *stored < period);
        }
    }

    /// Notes that a piece has been stored, and erases those that a desk will find. Returns how many.
    fn store(&mut self, at: usize, period: Round) -> u32 {
        let header = &mut self.header;
        self.pieces[at]
            .iter_mut()
            .for_each(|held| held.stored_in = held.stored_in.max(Some(period)));
        match (header.is_opened, at) {
            (true, _) => {}
            (false, 0) => (header.is_opened, self.opened_in) = (true, period),
            (false, _) => return 0,
        }
        (header.refusals, header.exits, header.pause) = (0, 0, 0);
        self.open_in(self.opened_in);
        let stored =
            self.pieces.iter_mut().filter_map(|it| it.take_if(|it| it.stored_in.is_some()));
        let erased = stored.count() as u32;
        while self.pieces.pop_front_if(|one| one.is_none()).is_some() {
            self.header.front = self.header.front.wrapping_sub(1);
            self.pressing = self.pressing.saturating_sub(1);
        }
        erased
    }
}

impl Outbox {
    pub fn new(rng: &mut Rng) -> Self {
        let (ticket, drops, tries) = rng.random();
        let (queue, arriving, released, is_withdrawing, gone, is_changed) = Default::default();
        let dropped = (0..DROPS_KEPT).map(|_| rng.random()).collect();
        Self {
            queue,
            arriving,
            released,
            is_withdrawing,
            gone,
            ticket,
            issued: ticket,
            drops,
            dropped,
            is_changed,
            oldest_lapse: Round(0),
            reads: Reads::default(),
            tries,
            tenure: Tenure(rng.random()),
            notch: None,
            card_days: BTreeMap::new(),
            fast_by: 0,
        }
    }

    fn len(&self) -> usize {
        self.queue.iter().map(Envelope::len).sum()
    }

    /// Whether the disk shows all that the vault has done to it, but for tips that have no room yet.
    pub fn is_saved(&self) -> bool {
        !self.is_changed && self.released == self.arriving.len()
    }

    /// Whether a message is only in memory for want of room.
    pub fn has_no_room_for(&self, id: MessageId) -> bool {
        self.arriving.iter().take(self.released).filter_map(Envelope::tip).any(|mark| mark.id == id)
    }

    /// Whether a restart would send an envelope that has been withdrawn.
    pub fn is_withdrawing(&self) -> bool {
        self.is_withdrawing
    }

    /// Tops it up. `draw` gives a blank's newsroom, and whether it is to be stored.
    pub fn stock<'a>(
        &mut self,
        mut draw: impl FnMut(&mut Rng) -> Option<(&'a NewsroomCard, bool)>,
        rng: &mut Rng,
    ) {
        let least = if self.len() <= LOW { rng.random_range(STOCK / 2..=STOCK) } else { 0 };
        let gone = 0..std::mem::take(&mut self.gone);
        let mut owed = 0..gone.filter(|_| rng.random_bool(RESTOCKING)).count();
        while (self.len() < least || owed.next().is_some() && self.len() <= STOCK)
            && self.queue.len() < MOST_ENVELOPES
            && let Some((card, is_stored)) = draw(rng)
        {
            let opener = Piece::blank(card, rng);
            self.queue.push(Envelope::padded(
                (card.mailbox, card.lapses),
                is_stored,
                vec![opener],
                rng,
            ));
        }
    }

    /// Pads a tip's pieces, and holds them until [`Outbox::release`]. `to` is their card's newsroom
    /// and lapse.
    pub fn add(
        &mut self,
        id: MessageId,
        to: (MailboxId, Round),
        pieces: Vec<Piece>,
        rng: &mut Rng,
    ) -> Stub {
        let real = pieces.len();
        let mut envelope = Envelope::padded(to, true, pieces, rng);
        self.issued = self.issued.wrapping_add(1);
        let Header { label, front: first, .. } = envelope.header;
        let last = first.wrapping_sub(real as u8 - 1);
        let stub = Stub { label, first, last, ticket: self.issued, drops: self.drops };
        envelope.mark = Some(Mark { id, stub, has_left: false });
        self.arriving.push_back(envelope);
        stub
    }

    /// Lets in the tips that have been added. The vault must be on disk first, or a crash could leave
    /// a tip on its way whose keys are lost.
    pub fn release(&mut self) {
        self.released = self.arriving.len();
        self.admit();
    }

    /// Puts each that has room ahead of all blanks and padding, and leaves the outbox as long as one
    /// that only ever held blanks.
    fn admit(&mut self) {
        while let Some(next) = self.arriving.front_mut().filter(|_| self.released > 0) {
            for envelope in &mut self.queue {
                self.reads.cut(envelope.real().unwrap_or(usize::MAX), envelope);
            }
            let room = CAPACITY - self.queue.iter().filter_map(Envelope::real).sum::<usize>();
            let tips = self.queue.iter().filter_map(Envelope::tip).count();
            if next.real() > Some(room) || tips >= MOST_ENVELOPES {
                return;
            }
            next.pieces.truncate(room);
            self.ticket = next.mark.as_ref().map_or(self.ticket, |mark| mark.stub.ticket);
            for blank in self.queue.iter_mut().filter(|one| one.tip().is_none() && one.is_own()) {
                self.reads.cut(0, blank);
            }
            self.queue.retain(|one| one.len() > 0);
            let next = self.arriving.pop_front().expect("it is in front");
            self.put_ahead(next);
            (self.released, self.is_changed) = (self.released - 1, true);
        }
    }

    /// Puts an envelope behind those that the vault needs, and ahead of all others.
    fn put_ahead(&mut self, envelope: Envelope) {
        // One that was begun and then passed over would show that the vault had been at work.
        self.queue.retain(|one| one.is_own() || !one.is_begun());
        self.queue.push(envelope);
        self.queue.sort_by_key(|one| !one.is_own());
        while let Some(last) = self.queue.last().filter(|last| !last.is_own())
            && (self.len() - last.len() > STOCK || self.queue.len() > MOST_ENVELOPES)
        {
            self.queue.pop();
        }
    }

    /// Drops an envelope. A vault that never learns why seals its tip again.
    pub fn withdraw(&mut self, label: Label) {
        let is_it = |one: &Envelope| one.header.label == label;
        if let Some(at) = self.arriving.iter().position(is_it) {
            self.released -= usize::from(at < self.released);
            self.queue.extend(self.arriving.remove(at));
        }
        if self.drop_where(is_it) {
            (self.is_changed, self.is_withdrawing) = (true, true);
        }
    }

    /// Notes that an envelope's course is unknown, since a later tip may get its ticket.
    pub fn disown(&mut self, stub: &Stub) {
        self.note_drop(stub.label, stub.no_number());
    }

    /// Forgets every envelope, so that no stub is of any use.
    pub fn clear(&mut self, rng: &mut Rng) {
        *self = Self {
            is_changed: true,
            is_withdrawing: true,
            tries: self.tries,
            fast_by: self.fast_by,
            tenure: self.tenure.passed_on(),
            notch: self.notch,
            ..Self::new(rng)
        };
    }

    /// What has become of the envelope of message `id`. If it is still here, it is marked as that.
    pub fn follow(&mut self, id: MessageId, stub: &Stub) -> Course {
        let Stub { label, first, ticket, drops, .. } = *stub;
        let mut all = self.queue.iter_mut().chain(&mut self.arriving);
        if let Some(envelope) = all.find(|one| one.header.label == label) {
            envelope.mark.get_or_insert(Mark { id, stub: *stub, has_left: false });
            return match envelope.tip().is_some() {
                true => Course::Leaving { opened: envelope.header.is_opened },
                false => Course::Stored,
            };
        }
        let hidden = label.hidden();
        match self.dropped.iter().find(|(one, _)| *one == hidden) {
            Some(&(_, front)) if front == stub.no_number() => Course::Unknown,
            Some(&(_, front)) if stub.real_from(front) > 0 => {
                Course::Dropped { opened: front != first }
            }
            Some(_) => Course::Stored,
            None if self.ticket.wrapping_sub(ticket) > u32::MAX.into() => Course::Unknown,
            None if self.drops.wrapping_sub(drops) as usize > DROPS_KEPT => Course::Unknown,
            None => Course::Stored,
        }
    }

    /// `None` unless some of that message is still to be stored.
    pub fn way_of(&self, id: MessageId) -> Option<Way> {
        let mut ahead = 0;
        self.queue.iter().chain(&self.arriving).find_map(|one| {
            let (mark, left) = (one.tip()?, one.pieces.iter().take(one.real()?).flatten().count());
            let way = Way { pieces: mark.stub.real_from(mark.stub.first), left, ahead };
            ahead += left;
            (mark.id == id).then_some(way)
        })
    }

    /// Ends every envelope's pause.
    pub fn hurry(&mut self) {
        self.queue.iter_mut().for_each(|one| one.header.pause = 0);
    }

    /// Whether a tip's piece or a read could leave now.
    pub fn has_own_ready(&self) -> bool {
        let is_ready = |one: &Envelope| one.next().is_some_and(|next| next < one.own_len());
        self.queue.iter().any(|one| one.header.pause == 0 && is_ready(one))
    }

    /// The envelope and the place of the front piece, of those whose newsrooms are open.
    fn front(&self, is_open: impl Fn(MailboxId) -> bool) -> Option<(usize, usize)> {
        self.queue.iter().enumerate().find_map(|(place, one)| {
            let Header { pause, mailbox, .. } = one.header;
            let may_go = pause == 0 && is_open(mailbox) && !one.is_stale(self.oldest_lapse);
            Some((place, may_go.then(|| one.next())??))
        })
    }

    /// Whether the front piece comes after those that go [`AT_ONCE`].
    pub fn is_at_a_later_piece(&self, is_open: impl Fn(MailboxId) -> bool) -> bool {
        self.front(is_open).is_some_and(|(place, at)| at >= self.queue[place].pressing)
    }

    /// Fills a packet of this `period` with the front piece.
    pub fn next(&mut self, period: Round, is_open: impl Fn(MailboxId) -> bool) -> Option<Leaving> {
        let front = self.front(is_open);
        self.queue.iter_mut().for_each(|one| one.header.pause = one.header.pause.saturating_sub(1));
        let (place, at) = front?;
        if at == 0 {
            self.queue[place].open_in(period);
        }
        let Envelope { header, pieces, mark, .. } = &mut self.queue[place];
        let id = PieceId { label: header.label, number: header.front.wrapping_sub(at as u8) };
        let held = pieces[at].as_mut()?;
        held.is_out = true;
        let query = self.reads.spend(&mut held.carried);
        let (mailbox, is_stored, piece) = (header.mailbox, header.is_stored, held.piece.clone());
        let tip = mark.as_mut().filter(|mark| mark.stub.holds(id)).map(|mark| {
            let is_last = id.number == mark.stub.last;
            (mark.id, is_last && !std::mem::replace(&mut mark.has_left, true))
        });
        query.inspect(|query| self.note_spent(query.label));
        Some(Leaving { id, mailbox, is_stored, piece, tip, query })
    }

    /// Takes the end of a try at a piece from [`Outbox::next`].
    pub fn settle(&mut self, id: PieceId, outcome: Outcome, rng: &mut Rng) -> Option<()> {
        let place = self.queue.iter().position(|one| one.header.label == id.label)?;
        let Envelope { header, pieces, .. } = &mut self.queue[place];
        let at = usize::from(header.front.wrapping_sub(id.number));
        pieces.get_mut(at)?.as_mut()?.is_out = false;
        match outcome {
            Outcome::Lost => {}
            Outcome::Refused(exit) => {
                // Each retry is one more packet for a broken mailbox to count. Spread out at random,
                // they tell it no more than the first would have.
                header.pause = rng.random_range(0..=LONGEST_PAUSE.min(4 << header.refusals));
                header.refusals = (header.refusals + 1).min(REFUSALS as u8 - 1);
                header.exits |= 1 << (exit.0[0] % u32::BITS as u8);
                if header.exits.count_ones() >= REFUSALS {
                    self.drop_where(|one| one.header.label == id.label);
                }
            }
            Outcome::Stored(period) => {
                self.gone = self.gone.saturating_add(self.queue[place].store(at, period));
                self.queue.retain(|one| one.len() > 0);
            }
        }
        self.admit();
        Some(())
    }

    /// Drops the envelopes of newsrooms that have left the network.
    pub fn drop_unlisted(&mut self, is_listed: impl Fn(MailboxId) -> bool) {
        self.drop_where(|one| !is_listed(one.header.mailbox));
    }

    /// Dates the envelopes that came from the disk, given the rounds in a `day`. Those of an earlier
    /// release count as sealed to the cards that did.
    pub fn date(&mut self, day: u64, lapses: impl Fn(MailboxId) -> Option<Round>) {
        for one in &mut self.queue {
            let stored = one.latest_day.map(|days| Round(day.saturating_mul(days.into())));
            one.lapses = stored.or(lapses(one.header.mailbox));
        }
    }

    /// While the app is on screen, any envelope may be a tip that has just been sealed.
    fn note_cards(&mut self, is_on_screen: bool) {
        for one in self.queue.iter_mut().filter(|one| is_on_screen || one.latest_day.is_none()) {
            one.latest_day = one.latest_day.max(self.card_days.get(&one.header.mailbox).copied());
        }
    }

    /// Holds back the envelopes whose cards lapsed before `by_clock`, and drops those whose cards did
    /// before `confirmed`. Returns whether it dropped any.
    pub fn drop_stale(&mut self, by_clock: Round, confirmed: Round) -> bool {
        self.oldest_lapse = by_clock;
        self.drop_where(|one| one.is_stale(confirmed))
    }

    fn drop_where(&mut self, is_one: impl Fn(&Envelope) -> bool) -> bool {
        let dropped = Vec::from_iter(self.queue.extract_if(.., |one| is_one(one)));
        // Tips stand first, and so are remembered longest.
        dropped.iter().rev().for_each(|one| self.note_drop(one.header.label, one.header.front));
        !dropped.is_empty()
    }

    /// No tip goes without this before all of it is stored, so any other that is gone has been.
    fn note_drop(&mut self, label: Label, front: u8) {
        self.drops = self.drops.wrapping_add(1);
        self.dropped.push_front((label.hidden(), front));
        self.dropped.truncate(DROPS_KEPT);
    }
}
