//! The outbox on disk: two pages for its [state](super::state), and a place for each piece.
//!
//! Every write is in place, in numbers and sizes that don't depend on what the outbox holds.
//! A crash loses nothing, by two rules. A state lists only envelopes whose pieces are all on disk.
//! A place gets another piece only once no state that could be read lists it.

use std::collections::BTreeSet;

use borsh::BorshDeserialize;
use lanternwire_crypto::Digest;
use lanternwire_machine::{Disk, Rng};
use lanternwire_message::envelope::Piece;
use lanternwire_protocol::codec;
use lanternwire_store::{Error, read_page};
use rand::Rng as _;
use rand::seq::IndexedRandom;

use super::state::{Entry, FILE, Found, PAGE, STATES, State, States, failed, write};
use super::{
    CAPACITY, Carried, DROPS_KEPT, Envelope, Header, Held, Label, Outbox, Query, REFUSALS,
};

/// Each page after the states has two places. Version 1 used only the first.
const PLACE: usize = PAGE / 2;
const PAGES: usize = CAPACITY / 2;
const LEN: u64 = ((STATES + PAGES) * PAGE) as u64;

/// The pieces written on each beat, while the app is on screen.
const PIECES_A_BEAT: usize = 3;

pub struct OutboxFile {
    states: States,
    is_laid_out: bool,
    /// From a beat until the next save. Only then can the vault be at work.
    is_on_screen: bool,
    /// One that no envelope has is random, or soon will be.
    places: Vec<Place>,
}

struct Place {
    piece: Piece,
    check: [u8; 2],
    /// Its piece's query, masked by its envelope's label. So whatever takes the place over, and
    /// whoever reads it later, gets no old tag.
    query: [u8; 32],
    /// By the state on disk.
    is_listed: bool,
    /// It is free, and holds random bytes that never left.
    is_clean: bool,
}

impl Place {
    fn new(piece: Piece, query: [u8; 32]) -> Self {
        let digest = Digest::of("lanternwire/1/outbox-piece", &[&*piece.bytes]);
        let check = *digest.0.first_chunk().expect("2 of 32");
        Self { piece, check, query, is_listed: false, is_clean: true }
    }

    fn random(rng: &mut Rng) -> Self {
        Self::new(Piece::padding(rng), rng.random())
    }

    fn decode(mut bytes: &[u8]) -> Self {
        let (bytes, query) = BorshDeserialize::deserialize(&mut bytes).expect("a place is longer");
        Self::new(Piece { is_opener: false, bytes }, query)
    }

    fn encode(&self) -> Vec<u8> {
        let mut bytes = [&self.piece.bytes[..], &self.query].concat();
        bytes.resize(PLACE, 0);
        bytes
    }

    fn query(&self, envelope: Label) -> Query {
        borsh::from_slice(&mask(&self.query, envelope)).expect("any 32 bytes are a query")
    }
}

fn mask(bytes: &[u8], envelope: Label) -> [u8; 32] {
    let pad = Digest::of("lanternwire/1/query-mask", &[&envelope.0]);
    std::array::from_fn(|at| bytes[at] ^ pad.0[at])
}

fn offset(place: usize) -> usize {
    (STATES + place % PAGES) * PAGE + place / PAGES * PLACE
}

/// For each place, whether one of these has it.
fn taken_by<'a>(envelopes: impl IntoIterator<Item = &'a Envelope>) -> [bool; CAPACITY] {
    let mut taken = [false; CAPACITY];
    let held = envelopes.into_iter().flat_map(|one| one.pieces.iter().flatten());
    held.filter_map(|held| held.place).for_each(|place| taken[place] = true);
    taken
}

fn choose(is_apt: impl Fn(&usize) -> bool, rng: &mut Rng) -> Option<usize> {
    Vec::from_iter((0..CAPACITY).filter(is_apt)).choose(rng).copied()
}

fn is_placed(envelope: &Envelope) -> bool {
    envelope.pieces.iter().flatten().all(|held| held.place.is_some())
}

impl OutboxFile {
    /// A file that is missing, damaged or another network's gives an empty outbox. The vault then
    /// seals its tips again.
    pub fn open(
        network: Digest,
        disk: &mut dyn Disk,
        rng: &mut Rng,
    ) -> Result<(Self, Outbox), Error> {
        let (states, Found { states: mut found, is_released }) = States::open(network, disk, rng)?;
        let places = (0..CAPACITY).map(|_| Place::random(rng)).collect();
        let mut file = Self { states, is_laid_out: false, is_on_screen: false, places };
        let mut outbox = Outbox::new(rng);
        let Some(state) = found.pop() else { return Ok((file, outbox)) };
        for at in 0..PAGES {
            let page = read_page(disk, FILE, STATES + at, PAGE)?.unwrap_or_default();
            let used = page.chunks(PLACE).take(if is_released { 1 } else { 2 });
            for (bytes, place) in used.zip([at, at + PAGES]) {
                file.places[place] = Place::decode(bytes);
            }
        }
        (outbox.ticket, outbox.issued, outbox.drops) = (state.ticket, state.ticket, state.drops);
        outbox.dropped = state.dropped.into_iter().chain(outbox.dropped).take(DROPS_KEPT).collect();
        (outbox.tries, outbox.tenure) = (state.tries, state.tenure.unwrap_or(outbox.tenure));
        (outbox.notch, outbox.fast_by) = (state.notch, state.fast_by);
        for (at, (header, entries)) in state.envelopes.into_iter().enumerate().rev() {
            let before = state.days_before.get(at);
            let latest_day = before.map(|days| state.last_day.saturating_sub((*days).into()));
            match file.envelope(header.clone(), &entries) {
                Some(envelope) => outbox.queue.insert(0, Envelope { latest_day, ..envelope }),
                None => outbox.note_drop(header.label, header.front),
            }
        }
        // A read that was being moved may be in both places.
        let mut labels = BTreeSet::new();
        for (_, Held { carried, .. }) in all_held(&mut outbox) {
            carried.is_spent |= !labels.insert(carried.query.label.0) || file.states.may_be_old;
        }
        for (place, is_taken) in file.places.iter_mut().zip(taken_by(&outbox.queue)) {
            (place.is_listed, place.is_clean) = (is_taken, !is_taken);
        }
        file.is_laid_out = !is_released && disk.size(FILE).map_err(failed)? == Some(LEN);
        Ok((file, outbox))
    }

    /// `None` if a piece is damaged.
    fn envelope(&self, header: Header, entries: &[Entry]) -> Option<Envelope> {
        let held = |(index, entry): (usize, &Entry)| {
            let Some((at, check, is_live)) = *entry else { return Some(None) };
            let place = self.places.get(usize::from(at)).filter(|place| place.check == check)?;
            let piece = Piece { is_opener: index == 0 && !header.is_opened, ..place.piece.clone() };
            let mut carried = Carried::new(place.query(header.label));
            carried.is_spent = !is_live;
            Some(Some(Held::with(Some(piece), Some(at.into()), carried)))
        };
        let pieces = entries.iter().enumerate().map(held).collect::<Option<_>>()?;
        let is_sound = u32::from(header.refusals) < REFUSALS;
        is_sound.then(|| Envelope::of(header, pieces))
    }

    /// The state, which spends the tag that is about to leave, and then the place that this has freed.
    pub fn slot(
        &mut self,
        outbox: &mut Outbox,
        disk: &mut dyn Disk,
        rng: &mut Rng,
    ) -> Result<(), Error> {
        self.write_state(outbox, disk, rng)?;
        self.write_pieces(outbox, 1, disk, rng)
    }

    /// The same for an active phone, whose slots free three places each.
    pub fn wide_slot(
        &mut self,
        outbox: &mut Outbox,
        disk: &mut dyn Disk,
        rng: &mut Rng,
    ) -> Result<(), Error> {
        self.write_state(outbox, disk, rng)?;
        self.write_pieces(outbox, PIECES_A_BEAT, disk, rng)
    }

    /// Some pieces and then the state, so that a short tip is on disk in one beat.
    pub fn beat(
        &mut self,
        outbox: &mut Outbox,
        disk: &mut dyn Disk,
        rng: &mut Rng,
    ) -> Result<(), Error> {
        self.is_on_screen = true;
        self.write_pieces(outbox, PIECES_A_BEAT, disk, rng)?;
        self.write_state(outbox, disk, rng)
    }

    /// The state alone, which is all that a withdrawal changes.
    pub fn save_state(
        &mut self,
        outbox: &mut Outbox,
        disk: &mut dyn Disk,
        rng: &mut Rng,
    ) -> Result<(), Error> {
        self.is_on_screen = true;
        self.write_state(outbox, disk, rng)
    }

    /// Writes every page.
    pub fn save(
        &mut self,
        outbox: &mut Outbox,
        disk: &mut dyn Disk,
        rng: &mut Rng,
    ) -> Result<(), Error> {
        self.save_state(outbox, disk, rng)?;
        let changed = Vec::from_iter(std::iter::from_fn(|| self.change_place(outbox, rng)));
        self.place_padding(outbox, rng);
        self.write_all_pieces(disk).inspect_err(|_| self.disown(&changed, outbox))?;
        self.write_state(outbox, disk, rng)?;
        // At rest it has two states again, in case one is damaged.
        self.is_on_screen = false;
        self.write_state(outbox, disk, rng)
    }

    fn write_all_pieces(&self, disk: &mut dyn Disk) -> Result<(), Error> {
        let places = (0..PAGES).flat_map(|at| [at, at + PAGES]).map(|at| self.places[at].encode());
        write(disk, [(offset(0), Vec::from_iter(places).concat())])
    }

    fn write_pieces(
        &mut self,
        outbox: &mut Outbox,
        count: usize,
        disk: &mut dyn Disk,
        rng: &mut Rng,
    ) -> Result<(), Error> {
        self.lay_out(disk)?;
        let (mut changed, mut runs) = (Vec::new(), Vec::new());
        for _ in 0..count {
            let at = self.change_place(outbox, rng).inspect(|at| changed.push(*at));
            let at = at.unwrap_or_else(|| rng.random_range(0..CAPACITY));
            runs.push((offset(at), self.places[at].encode()));
        }
        self.place_padding(outbox, rng);
        write(disk, runs).inspect_err(|_| self.disown(&changed, outbox))
    }

    /// Gives a place to the next piece or query that the disk lacks, or else erases one that was sent
    /// or discarded.
    fn change_place(&mut self, outbox: &mut Outbox, rng: &mut Rng) -> Option<usize> {
        let taken = taken_by(&outbox.queue);
        let is_free = |at: &usize| !self.places[*at].is_listed && !taken[*at];
        let spent = choose(|at| is_free(at) && !self.places[*at].is_clean, rng);
        let free = spent.or_else(|| choose(is_free, rng));
        let is_lacking = |held: &Held| match held.place {
            Some(_) => held.carried.is_unwritten,
            None => free.is_some() && (held.piece.is_some() || held.carried.is_unwritten),
        };
        let Some((label, held)) = all_held(outbox).find(|(_, held)| is_lacking(held)) else {
            return spent.inspect(|at| self.places[*at] = Place::random(rng));
        };
        let at = held.place.or(free)?;
        let (place, query) = (&mut self.places[at], mask(&codec::bare(&held.carried.query), label));
        if held.place.replace(at).is_none() {
            *place = Place::new(held.piece.clone().unwrap_or_else(|| Piece::padding(rng)), query);
        }
        (place.query, place.is_clean) = (query, false);
        held.carried.note_written();
        Some(at)
    }

    /// Padding takes places that are random already, so it needs no write.
    fn place_padding(&mut self, outbox: &mut Outbox, rng: &mut Rng) {
        for (label, Held { piece, place, carried, .. }) in all_held(outbox) {
            if place.is_none()
                && piece.is_none()
                && let Some(clean) = choose(|at| self.places[*at].is_clean, rng)
            {
                (*place, self.places[clean].is_clean) = (Some(clean), false);
                if !carried.is_unwritten && !carried.is_spent {
                    carried.query = self.places[clean].query(label);
                }
                carried.note_place_has(self.places[clean].query(label));
            }
        }
    }

    /// Takes back places whose write has failed. One that was listed has only had a new query.
    fn disown(&mut self, changed: &[usize], outbox: &mut Outbox) {
        changed.iter().for_each(|at| self.places[*at].is_clean = false);
        for (_, held) in all_held(outbox) {
            held.carried.is_unwritten |= held.place.is_some_and(|at| changed.contains(&at));
            held.place.take_if(|at| changed.contains(at) && !self.places[*at].is_listed);
        }
    }

    fn write_state(
        &mut self,
        outbox: &mut Outbox,
        disk: &mut dyn Disk,
        rng: &mut Rng,
    ) -> Result<(), Error> {
        self.lay_out(disk)?;
        let may_be_new = self.is_on_screen || outbox.is_changed;
        outbox.note_cards(may_be_new);
        let (placed, unplaced): (Vec<_>, Vec<_>) =
            outbox.queue.iter().partition(|one| is_placed(one));
        // The vault takes a tip for sent if this count has passed it and the state doesn't list it.
        let unlisted = unplaced.iter().find_map(|one| one.tip()).map(|mark| mark.stub.ticket);
        let entry = |held: &Option<Held>| {
            let Held { place, carried, .. } = held.as_ref()?;
            place.map(|at| (at as u8, self.places[at].check, carried.is_live()))
        };
        let listing =
            |one: &&Envelope| (one.header.clone(), one.pieces.iter().map(entry).collect());
        let last_day = placed.iter().filter_map(|one| one.latest_day).max().unwrap_or(u32::MAX);
        let days_before = |one: &&Envelope| {
            u8::try_from(last_day - one.latest_day.unwrap_or(last_day)).unwrap_or(u8::MAX)
        };
        let state = State {
            ticket: unlisted.map_or(outbox.ticket, |ticket| ticket.wrapping_sub(1)),
            drops: outbox.drops,
            tries: outbox.tries,
            dropped: outbox.dropped.iter().copied().collect(),
            envelopes: placed.iter().map(listing).collect(),
            tenure: Some(outbox.tenure),
            last_day,
            days_before: placed.iter().map(days_before).collect(),
            fast_by: outbox.fast_by,
            notch: outbox.notch,
        };
        let written = self.states.write(&state, may_be_new, disk, rng);
        for (place, is_taken) in self.places.iter_mut().zip(taken_by(placed)) {
            // After a write that fails, the disk may have either state.
            place.is_listed = is_taken || place.is_listed && written.is_err();
        }
        written?;
        outbox.is_changed &= unlisted.is_some();
        outbox.is_withdrawing = false;
        Ok(())
    }

    fn lay_out(&mut self, disk: &mut dyn Disk) -> Result<(), Error> {
        if !self.is_laid_out {
            let is_new = disk.size(FILE).map_err(failed)?.is_none();
            // On a full disk, part of this file would take the room that the vault needs.
            self.write_all_pieces(disk).inspect_err(|_| drop(is_new.then(|| disk.remove(FILE))))?;
            disk.truncate(FILE, LEN).map_err(failed)?;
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
