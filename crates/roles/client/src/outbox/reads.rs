//! The tags that pieces carry. Each piece has one, and the vault puts its reads in place of some.
//!
//! No tag leaves twice. A read is given to a piece only once the vault has it on disk. It is spent
//! when its piece is drawn, and the disk must say so before the packet leaves.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_machine::Rng;
use lanternwire_message::Tag;
use lanternwire_message::envelope::{MAX_PIECES, Piece};
use lanternwire_protocol::{MailboxId, NewsroomCard};
use rand::Rng as _;

use super::{AT_ONCE, CAPACITY, Envelope, Held, Label, Outbox};

/// Reads get no blank of their own while so many envelopes are ahead of it.
const MOST_AHEAD: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Query {
    pub tag: Tag,
    /// Names it to the vault, and seals its answer in the diary. It never leaves the phone.
    pub label: Label,
}

pub(super) struct Carried {
    pub query: Query,
    pub is_spent: bool,
    /// Its piece's place has another.
    pub is_unwritten: bool,
    /// That other, while it is known not to have left.
    former: Option<Label>,
    /// The vault awaits its answer. This never reaches the disk.
    is_read: bool,
}

#[derive(Default)]
pub(super) struct Reads {
    /// Those that wait until the vault has them on disk, and then for a piece.
    arriving: Vec<(MailboxId, Query)>,
    waiting: Vec<(MailboxId, Query)>,
    /// Every query that is in flight.
    out: Vec<Label>,
}

impl Query {
    pub fn random(rng: &mut Rng) -> Self {
        Self { tag: Tag::random(rng), label: Label(rng.random()) }
    }
}

impl Carried {
    pub fn new(query: Query) -> Self {
        Self { query, is_spent: false, is_unwritten: false, former: None, is_read: false }
    }

    fn replace(&mut self, query: Query, is_read: bool) {
        let former = if self.is_unwritten { self.former } else { Some(self.query.label) };
        let former = former.filter(|_| !self.is_spent);
        *self = Self { is_unwritten: true, former, is_read, ..Self::new(query) };
    }

    /// Whether the tag in its piece's place may leave after a restart. One that may not, on a piece
    /// that was never tried, would show a read.
    pub fn is_live(&self) -> bool {
        !self.is_spent && (!self.is_unwritten || self.former.is_some())
    }

    pub fn note_written(&mut self) {
        (self.is_unwritten, self.former) = (false, None);
    }

    pub fn note_place_has(&mut self, unspent: Query) {
        self.former = self.is_unwritten.then_some(unspent.label);
    }
}

impl Reads {
    /// Shortens an envelope. The reads that it loses wait for other pieces.
    pub fn cut(&mut self, len: usize, envelope: &mut Envelope) {
        let lost = envelope.pieces.drain(len.min(envelope.pieces.len())..).flatten();
        let reads = lost.map(|held| held.carried).filter(|one| one.is_read && !one.is_spent);
        self.waiting.splice(..0, reads.map(|one| (envelope.header.mailbox, one.query)));
    }

    pub fn spend(&mut self, carried: &mut Carried) -> Option<Query> {
        let query = (!std::mem::replace(&mut carried.is_spent, true)).then_some(carried.query);
        query.inspect(|query| self.out.push(query.label))
    }
}

impl Envelope {
    /// How many of its pieces must leave for its tip and its reads to.
    pub(super) fn own_len(&self) -> usize {
        let is_read = |one: &Option<Held>| one.as_ref().is_some_and(|held| held.carried.is_read);
        let reads = self.pieces.iter().rposition(is_read).map_or(0, |last| last + 1);
        reads.max(self.real().unwrap_or(0))
    }

    pub(super) fn is_own(&self) -> bool {
        self.own_len() > 0
    }

    /// Moves a read up into a piece that is to be tried again, which would otherwise go with no read.
    fn advance_read(&mut self, rng: &mut Rng) -> Option<()> {
        let vacancy = self.vacancy()?;
        let mut later = self.pieces.range_mut(vacancy..).flatten().map(|held| &mut held.carried);
        let (free, read) = (later.next()?, later.find(|one| one.is_read && !one.is_spent)?);
        free.replace(read.query, true);
        read.replace(Query::random(rng), false);
        Some(())
    }

    /// Its first reads go at once, as they would in a new envelope.
    fn take_read(&mut self, at: usize, query: Query) -> Option<()> {
        if !self.pieces.iter().flatten().any(|held| held.carried.is_read) {
            self.pressing = AT_ONCE;
        }
        self.pieces[at].as_mut().map(|held| held.carried.replace(query, true))
    }

    /// The first piece that could take a read.
    fn vacancy(&self) -> Option<usize> {
        let is_free = |held: &Held| held.is_to_go() && !held.carried.is_read;
        self.pieces.iter().position(|one| one.as_ref().is_some_and(is_free))
    }
}

impl Outbox {
    /// Holds a read until [`Outbox::release_reads`].
    pub fn add_read(&mut self, mailbox: MailboxId, tag: Tag, rng: &mut Rng) -> Label {
        let query = Query { tag, ..Query::random(rng) };
        self.reads.arriving.push((mailbox, query));
        query.label
    }

    /// Call it once the vault is on disk, and so will never give out these tags again.
    pub fn release_reads(&mut self) {
        self.reads.waiting.append(&mut self.reads.arriving);
    }

    /// Whether a read's answer is yet to come. If a piece has it, that is marked.
    pub fn follow_read(&mut self, label: Label) -> bool {
        let Reads { arriving, waiting, out } = &self.reads;
        let is_out = out.contains(&label);
        let is_waiting = arriving.iter().chain(waiting).any(|(_, query)| query.label == label);
        let carried = self.carried(label).filter(|one| is_out || !one.is_spent);
        carried.map(|one| one.is_read = true).is_some() || is_out || is_waiting
    }

    pub fn withdraw_read(&mut self, label: Label, rng: &mut Rng) {
        self.reads.arriving.retain(|(_, query)| query.label != label);
        self.reads.waiting.retain(|(_, query)| query.label != label);
        if let Some(carried) = self.carried(label) {
            let is_spent = carried.is_spent;
            carried.replace(Query::random(rng), false);
            carried.is_spent = is_spent;
        }
    }

    /// Takes the end of a query's flight. One that was never put in a packet is good for another.
    pub fn land(&mut self, label: Label, was_shown: bool) {
        self.reads.out.retain(|other| *other != label);
        if let Some(carried) = self.carried(label) {
            (carried.is_spent, carried.is_read) = (was_shown, carried.is_read && !was_shown);
        }
    }

    /// A query is leaving, and may still be in the place of a piece that it was moved from.
    pub(super) fn note_spent(&mut self, label: Label) {
        self.all_carried().for_each(|one| _ = one.former.take_if(|former| *former == label));
    }

    fn all_carried(&mut self) -> impl Iterator<Item = &mut Carried> {
        let all = self.queue.iter_mut().flat_map(|one| one.pieces.iter_mut().flatten());
        all.map(|held| &mut held.carried)
    }

    fn carried(&mut self, label: Label) -> Option<&mut Carried> {
        self.all_carried().find(|carried| carried.query.label == label)
    }

    /// The envelope and the piece that the next read for a newsroom would go in: one of the vault's,
    /// or else the first blank.
    fn vacancy(&self, mailbox: MailboxId) -> Option<(usize, usize)> {
        let first_blank = self.queue.iter().position(|one| !one.is_own());
        self.queue.iter().enumerate().find_map(|(place, one)| {
            let is_apt =
                one.header.mailbox == mailbox && (one.is_own() || first_blank == Some(place));
            Some((place, is_apt.then(|| one.vacancy())??))
        })
    }

    /// About how many pieces would leave before a new read for this newsroom.
    pub fn ahead_of_read(&self, mailbox: MailboxId) -> usize {
        let (place, at) = self.vacancy(mailbox).unwrap_or((self.queue.len(), 0));
        let queued = self.queue[..place].iter().filter(|one| one.header.pause == 0);
        let unplaced = self.reads.arriving.len() + self.reads.waiting.len();
        queued.map(Envelope::own_len).sum::<usize>() + at + unplaced
    }

    /// See [`Envelope::advance_read`].
    pub fn advance_reads(&mut self, rng: &mut Rng) {
        self.queue.iter_mut().for_each(|one| _ = one.advance_read(rng));
    }

    /// Gives pieces to the reads that wait. `draw` gives a newsroom's card, and whether a blank for it
    /// is to be stored.
    pub fn place_reads<'a>(
        &mut self,
        mut draw: impl FnMut(MailboxId, &mut Rng) -> Option<(&'a NewsroomCard, bool)>,
        rng: &mut Rng,
    ) {
        let mut waiting = std::mem::take(&mut self.reads.waiting);
        waiting.retain(|&(mailbox, query)| {
            let vacancy = self.vacancy(mailbox);
            vacancy.and_then(|(place, at)| self.queue[place].take_read(at, query)).is_none()
        });
        while let Some(&(mailbox, _)) = waiting.first() {
            let own = self.queue.iter().map(Envelope::own_len).filter(|len| *len > 0);
            let room = MAX_PIECES.min(CAPACITY - own.clone().sum::<usize>());
            if room == 0 || own.count() >= MOST_AHEAD || self.released > 0 {
                break;
            }
            let reads = Vec::from_iter(waiting.extract_if(.., |one| one.0 == mailbox).take(room));
            let Some((card, is_stored)) = draw(mailbox, rng) else { continue };
            let opener = vec![Piece::blank(card, rng)];
            let mut blank =
                Envelope::new((mailbox, card.lapses), is_stored, reads.len(), opener, rng);
            for (held, (_, query)) in blank.pieces.iter_mut().flatten().zip(reads) {
                held.carried.replace(query, true);
            }
            for one in self.queue.iter_mut().filter(|one| one.is_own()) {
                one.pieces.truncate(one.own_len());
            }
            self.put_ahead(blank);
        }
        self.reads.waiting = waiting;
    }
}
