//! The outbox on disk: two pages that take turns to hold its state, and one for each piece.
//!
//! Every write is of whole pages in place, in numbers that don't depend on what the outbox holds.
//! A crash loses nothing, by two rules. A state lists only envelopes whose pieces are all on disk.
//! A page gets another piece only once no state that could be read lists it.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::Digest;
use lanternwire_machine::{Disk, Rng};
use lanternwire_message::envelope::Piece;
use lanternwire_protocol::codec;
use lanternwire_store::Error;
use rand::Rng as _;
use rand::seq::IteratorRandom;

use super::{CAPACITY, Carried, Envelope, Header, Held, Label, Outbox, Query, REFUSALS};

pub const FILE: &str = "outbox";
const VERSION: u8 = 1;

const PAGE: usize = 4096;
const STATES: usize = 2;
const LEN: usize = (STATES + CAPACITY) * PAGE;

/// The pieces written on each beat, while the app is on screen.
const PIECES_A_BEAT: usize = 3;

/// A set of pages.
type Pages = u128;

pub struct OutboxFile {
    network: Digest,
    is_laid_out: bool,
    /// That of the state on disk. It wraps, so it is no count of the phone's use.
    turn: u8,
    /// What each page holds. One that no envelope has is random, or soon will be.
    pieces: Vec<Piece>,
    /// And its piece's query, masked by its envelope's label. So whatever takes the page over, and
    /// whoever reads it later, gets no old tag.
    queries: Vec<[u8; 32]>,
    /// Those that the state on disk lists, and those that hold random bytes that never left.
    listed: Pages,
    clean: Pages,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct State {
    turn: u8,
    ticket: u64,
    drops: u32,
    tries: u16,
    dropped: Vec<([u8; 8], u8)>,
    /// In their order.
    envelopes: Vec<(Header, Vec<Place>)>,
}

/// A piece's page, a check on it and whether that page's tag may leave, unless it has been stored.
type Place = Option<(u8, [u8; 2], bool)>;

fn mask(bytes: &[u8], envelope: Label) -> [u8; 32] {
    let pad = Digest::of("lanternwire/1/query-mask", &[&envelope.0]);
    std::array::from_fn(|at| bytes[at] ^ pad.0[at])
}

fn unmask(masked: &[u8; 32], envelope: Label) -> Query {
    borsh::from_slice(&mask(masked, envelope)).expect("any 32 bytes are a query")
}

fn check(piece: &Piece) -> [u8; 2] {
    *Digest::of("lanternwire/1/outbox-piece", &[&*piece.bytes]).0.first_chunk().expect("2 of 32")
}

fn members(pages: Pages) -> impl Iterator<Item = u8> {
    (0..CAPACITY as u8).filter(move |page| pages >> page & 1 == 1)
}

fn pages_of<'a>(envelopes: impl IntoIterator<Item = &'a Envelope>) -> Pages {
    let held = envelopes.into_iter().flat_map(|one| one.pieces.iter().flatten());
    held.filter_map(|held| held.page).fold(0, |all, page| all | 1 << page)
}

fn is_placed(envelope: &Envelope) -> bool {
    envelope.pieces.iter().flatten().all(|held| held.page.is_some())
}

impl OutboxFile {
    /// A file that can't be read, or is another network's, gives an empty outbox. The vault then
    /// seals its tips again.
    pub fn open(network: Digest, disk: &mut dyn Disk, rng: &mut Rng) -> (Self, Outbox) {
        let pieces = (0..CAPACITY).map(|_| Piece::padding(rng)).collect();
        let queries = (0..CAPACITY).map(|_| rng.random()).collect();
        let mut file = Self {
            network,
            is_laid_out: false,
            turn: 0,
            pieces,
            queries,
            listed: 0,
            clean: Pages::MAX,
        };
        let mut outbox = Outbox::new(rng);
        let mut page = |at: usize| disk.read(FILE, (at * PAGE) as u64, PAGE).ok();
        let [even, odd] = [0, 1].map(|at| file.decode(&page(at)?));
        // A state that can't be read may have been the newer, and have spent a tag.
        let may_be_old = even.is_none() || odd.is_none();
        let state = match (even, odd) {
            (Some(even), Some(odd)) if odd.turn == even.turn.wrapping_add(1) => odd,
            (Some(state), _) | (None, Some(state)) => state,
            (None, None) => return (file, outbox),
        };
        for (at, (piece, query)) in (STATES..).zip(file.pieces.iter_mut().zip(&mut file.queries)) {
            if let Some(Ok(read)) = page(at).map(|page| BorshDeserialize::deserialize(&mut &*page))
            {
                (*piece.bytes, *query) = read;
            }
        }
        (outbox.ticket, outbox.issued, outbox.drops) = (state.ticket, state.ticket, state.drops);
        (outbox.dropped, outbox.tries) = (state.dropped.into(), state.tries);
        for (header, places) in state.envelopes {
            match file.envelope(header.clone(), &places, may_be_old) {
                Some(envelope) => outbox.queue.push(envelope),
                None => outbox.note_drop(&header),
            }
        }
        file.listed = pages_of(&outbox.queue);
        (file.turn, file.clean) = (state.turn, !file.listed);
        file.is_laid_out = matches!(disk.size(FILE), Ok(Some(len)) if len == LEN as u64);
        (file, outbox)
    }

    /// `None` if a piece is damaged.
    fn envelope(&self, header: Header, places: &[Place], may_be_old: bool) -> Option<Envelope> {
        let held = |(at, place): (usize, &Place)| {
            let Some((page, sum, is_live)) = *place else { return Some(None) };
            let piece = self.pieces.get(usize::from(page)).filter(|piece| check(piece) == sum)?;
            let piece = Piece { is_opener: at == 0 && !header.is_opened, ..piece.clone() };
            let mut carried = Carried::new(unmask(&self.queries[usize::from(page)], header.label));
            carried.is_spent = !is_live || may_be_old;
            Some(Some(Held { piece: Some(piece), page: Some(page), is_out: false, carried }))
        };
        let pieces = places.iter().enumerate().map(held).collect::<Option<_>>()?;
        (u32::from(header.refusals) < REFUSALS).then_some(Envelope {
            header,
            pieces,
            mark: None,
            lapses: None,
        })
    }

    fn digest(&self, state: &[u8]) -> Digest {
        Digest::of("lanternwire/1/outbox-state", &[&self.network.0, &[VERSION], state])
    }

    fn decode(&self, page: &[u8]) -> Option<State> {
        let (digest, mut state) = page.split_first_chunk()?;
        (self.digest(state).0 == *digest).then(|| State::deserialize(&mut state).ok())?
    }

    /// The state, which spends the tag that is about to leave, and then the page that this has freed.
    pub fn slot(
        &mut self,
        outbox: &mut Outbox,
        disk: &mut dyn Disk,
        rng: &mut Rng,
    ) -> Result<(), Error> {
        self.write_state(outbox, disk)?;
        self.write_pieces(outbox, 1, disk, rng)
    }

    /// Some pieces and then the state, so that a short tip is on disk in one beat.
    pub fn beat(
        &mut self,
        outbox: &mut Outbox,
        disk: &mut dyn Disk,
        rng: &mut Rng,
    ) -> Result<(), Error> {
        self.write_pieces(outbox, PIECES_A_BEAT, disk, rng)?;
        self.write_state(outbox, disk)
    }

    /// Writes every page.
    pub fn save(
        &mut self,
        outbox: &mut Outbox,
        disk: &mut dyn Disk,
        rng: &mut Rng,
    ) -> Result<(), Error> {
        self.write_state(outbox, disk)?;
        let changed = (0..CAPACITY).filter_map(|_| self.change_page(outbox, rng));
        let changed = changed.fold(0, |all, page| all | 1 << page);
        self.place_padding(outbox, rng);
        self.write_all_pieces(disk).inspect_err(|_| self.disown(changed, outbox))?;
        self.write_state(outbox, disk)
    }

    fn write_all_pieces(&self, disk: &mut dyn Disk) -> Result<(), Error> {
        let pages = Vec::from_iter((0..CAPACITY).flat_map(|at| self.page(at)));
        write(disk, [(STATES, pages)])
    }

    fn write_pieces(
        &mut self,
        outbox: &mut Outbox,
        count: usize,
        disk: &mut dyn Disk,
        rng: &mut Rng,
    ) -> Result<(), Error> {
        self.lay_out(disk)?;
        let (mut changed, mut pages) = (0, Vec::new());
        for _ in 0..count {
            let page = self.change_page(outbox, rng).inspect(|page| changed |= 1 << page);
            let at = page.map_or_else(|| rng.random_range(0..CAPACITY), usize::from);
            pages.push((STATES + at, self.page(at)));
        }
        self.place_padding(outbox, rng);
        write(disk, pages).inspect_err(|_| self.disown(changed, outbox))
    }

    fn page(&self, at: usize) -> Vec<u8> {
        let mut page = [&self.pieces[at].bytes[..], &self.queries[at]].concat();
        page.resize(PAGE, 0);
        page
    }

    /// Gives a page to the next piece or query that the disk lacks, or else erases one that was sent
    /// or discarded.
    fn change_page(&mut self, outbox: &mut Outbox, rng: &mut Rng) -> Option<u8> {
        let free = !(self.listed | pages_of(&outbox.queue));
        let spent = members(free & !self.clean).choose(rng);
        let is_lacking = |held: &Held| match held.page {
            Some(_) => held.carried.is_unwritten,
            None => free != 0 && (held.piece.is_some() || held.carried.is_unwritten),
        };
        let Some((label, held)) = all_held(outbox).find(|(_, held)| is_lacking(held)) else {
            return spent.inspect(|page| {
                self.pieces[usize::from(*page)] = Piece::padding(rng);
                self.queries[usize::from(*page)] = rng.random();
                self.clean |= 1 << page;
            });
        };
        let page = held.page.or(spent).or_else(|| members(free).choose(rng))?;
        if held.page.replace(page).is_none() {
            self.pieces[usize::from(page)] =
                held.piece.clone().unwrap_or_else(|| Piece::padding(rng));
        }
        self.queries[usize::from(page)] = mask(&codec::bare(&held.carried.query), label);
        (held.carried.is_unwritten, self.clean) = (false, self.clean & !(1 << page));
        Some(page)
    }

    /// Padding takes pages that are random already, so it needs no write.
    fn place_padding(&mut self, outbox: &mut Outbox, rng: &mut Rng) {
        for (label, Held { piece, page, carried, .. }) in all_held(outbox) {
            if page.is_none()
                && piece.is_none()
                && let Some(clean) = members(self.clean).choose(rng)
            {
                (*page, self.clean) = (Some(clean), self.clean & !(1 << clean));
                if !carried.is_unwritten && !carried.is_spent {
                    carried.query = unmask(&self.queries[usize::from(clean)], label);
                }
            }
        }
    }

    /// Takes back pages whose write has failed. One that was listed has only had a new query.
    fn disown(&mut self, pages: Pages, outbox: &mut Outbox) {
        self.clean &= !pages;
        for (_, held) in all_held(outbox) {
            held.carried.is_unwritten |= held.page.is_some_and(|page| pages >> page & 1 == 1);
            held.page.take_if(|page| (pages & !self.listed) >> *page & 1 == 1);
        }
    }

    fn write_state(&mut self, outbox: &mut Outbox, disk: &mut dyn Disk) -> Result<(), Error> {
        self.lay_out(disk)?;
        let (placed, unplaced): (Vec<_>, Vec<_>) =
            outbox.queue.iter().partition(|one| is_placed(one));
        // The vault takes a tip for sent if this count has passed it and the state doesn't list it.
        let unlisted = unplaced.iter().find_map(|one| one.tip()).map(|mark| mark.stub.ticket);
        let place = |held: &Option<Held>| {
            let Held { page, carried, .. } = held.as_ref()?;
            let is_live = !carried.is_spent && !carried.is_unwritten;
            page.map(|page| (page, check(&self.pieces[usize::from(page)]), is_live))
        };
        let listing =
            |one: &&Envelope| (one.header.clone(), one.pieces.iter().map(place).collect());
        let turn = self.turn.wrapping_add(1);
        let mut state = codec::bare(&State {
            turn,
            ticket: unlisted.map_or(outbox.ticket, |ticket| ticket.wrapping_sub(1)),
            drops: outbox.drops,
            tries: outbox.tries,
            dropped: outbox.dropped.iter().copied().collect(),
            envelopes: placed.iter().map(listing).collect(),
        });
        let room = PAGE - size_of::<Digest>();
        assert!(state.len() <= room, "the most envelopes that an outbox holds fit in a page");
        state.resize(room, 0);
        let (page, listed) = ([&self.digest(&state).0[..], &state].concat(), pages_of(placed));
        // A write that fails may have reached the disk all the same.
        self.listed |= listed;
        write(disk, [(usize::from(turn) % STATES, page)])?;
        (self.turn, self.listed) = (turn, listed);
        outbox.is_changed &= unlisted.is_some();
        Ok(())
    }

    fn lay_out(&mut self, disk: &mut dyn Disk) -> Result<(), Error> {
        if !self.is_laid_out {
            // On a full disk, part of this file would take the room that the vault needs.
            self.write_all_pieces(disk).inspect_err(|_| drop(disk.remove(FILE)))?;
            disk.truncate(FILE, LEN as u64).map_err(failed)?;
            self.is_laid_out = true;
        }
        Ok(())
    }
}

/// Each piece, with its envelope's label.
fn all_held(outbox: &mut Outbox) -> impl Iterator<Item = (Label, &mut Held)> {
    outbox.queue.iter_mut().flat_map(|Envelope { header, pieces, .. }| {
        pieces.iter_mut().flatten().map(|held| (header.label, held))
    })
}

fn write(
    disk: &mut dyn Disk,
    runs: impl IntoIterator<Item = (usize, Vec<u8>)>,
) -> Result<(), Error> {
    let mut runs = runs.into_iter();
    runs.try_for_each(|(at, bytes)| disk.write(FILE, (at * PAGE) as u64, &bytes))
        .map_err(failed)?;
    disk.sync(FILE).map_err(failed)
}

fn failed(cause: std::io::Error) -> Error {
    Error::Disk { file: FILE.to_owned(), cause }
}
