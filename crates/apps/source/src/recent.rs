//! What has changed since the vault was last written whole.
//!
//! The file is a fixed run of pages that look like random bytes. Each beat writes the next one: with
//! a piece of a change if one waits, and otherwise with the bytes that it had. So a change is on
//! disk within a beat, and a phone that was never used makes the same writes.
//!
//! Pages are sealed under the passphrase and the nonce of the vault that they follow. Writing a
//! changed vault erases that nonce, and so all that they held. A page that is still needed is never
//! given other bytes, so a torn write loses nothing that was confirmed.
//!
//! Each page has a twin in the file's second half, which is written with it, so a bad sector loses
//! nothing either. Twins are sealed apart, or a copy that was taken between them would show a change.

use std::collections::VecDeque;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_client::{Notch, OUTBOX_FILE};
use lanternwire_crypto::{Rng, Secret, aead};
use lanternwire_machine::Disk;
use lanternwire_store::{Error, read_page};
use rand::Rng as _;

use crate::vault::{Key, Nonce, notched};

pub const FILE: &str = "recent";

/// A short tip to a new newsroom takes one page.
const PAGE: usize = 8 << 10;

/// More than the beats in a slot, at the default settings.
const PLACES: usize = if cfg!(target_family = "wasm") { 32 } else { 64 };
const PAGES: usize = 2 * PLACES;

const PLAIN: usize = PAGE - size_of::<Nonce>() - aead::TAG_LEN;

/// What is left of a page after the other fields of its [`Piece`].
const ROOM: usize = PLAIN - 24;

pub struct Recent {
    pages: Vec<u8>,
    /// How many of them the file has. Version 0.5.0 made no twins, and a full disk may refuse them.
    laid_out: usize,
    /// Pages that the disk has failed to give. They are left alone until the vault changes.
    unread: [bool; PAGES],
    needed: [bool; PLACES],
    next: usize,
    unwritten: VecDeque<[Vec<u8>; 2]>,
    /// The vault that is on the disk, and the last change since.
    follows: Nonce,
    last: u64,
    /// Of the notch that the vault has had since the first of those changes.
    depth: u8,
}

/// Each change names the one before, so the pieces of one that a crash cut short are passed over.
#[derive(BorshSerialize, BorshDeserialize)]
struct Piece {
    /// 0 for the vault itself.
    after: u64,
    change: u64,
    index: u16,
    count: u16,
    bytes: Vec<u8>,
}

impl Piece {
    fn seal(&self, secret: &Secret, rng: &mut Rng) -> [Vec<u8>; 2] {
        let mut plain = vec![0; PLAIN];
        self.serialize(&mut &mut plain[..]).expect("a page has room for its piece");
        let nonces: [Nonce; 2] = rng.random();
        nonces.map(|nonce| [&nonce, &*aead::seal(&secret.0, &nonce, &[], &plain)].concat())
    }

    fn open(page: &[u8], secret: &Secret) -> Option<Self> {
        let (nonce, sealed) = page.split_first_chunk()?;
        Self::deserialize(&mut &aead::open(&secret.0, nonce, &[], sealed)?[..]).ok()
    }
}

fn twins(place: usize) -> [usize; 2] {
    [place, place + PLACES]
}

fn span(page: usize) -> Range<usize> {
    page * PAGE..(page + 1) * PAGE
}

impl Recent {
    pub fn read(follows: Nonce, disk: &mut dyn Disk, rng: &mut Rng) -> Result<Self, Error> {
        let laid_out = PAGES.min(disk.size(FILE).map_err(failed)?.unwrap_or(0) as usize / PAGE);
        let mut pages = vec![0; PAGES * PAGE];
        rng.fill(&mut pages[..]);
        let unread = std::array::from_fn(|page| page < laid_out);
        let (needed, unwritten) = ([false; PLACES], VecDeque::new());
        let mut recent = Self {
            pages,
            laid_out,
            unread,
            needed,
            next: 0,
            unwritten,
            follows,
            last: 0,
            depth: 0,
        };
        recent.read_the_rest(disk).map(|()| recent)
    }

    /// Tries the pages that the disk has not given yet.
    pub fn read_the_rest(&mut self, disk: &mut dyn Disk) -> Result<(), Error> {
        for (number, page) in self.pages.chunks_mut(PAGE).enumerate() {
            if self.unread[number]
                && let Some(read) = read_page(disk, FILE, number, PAGE)?
            {
                page.copy_from_slice(&read);
                self.unread[number] = false;
            }
        }
        Ok(())
    }

    /// Whether the disk has given neither of some twins, which may have held a change.
    pub fn has_a_gap(&self) -> bool {
        let is_lacking = |page: usize| self.unread[page] || page >= self.laid_out;
        (0..PLACES).any(|place| self.unread[place] && is_lacking(place + PLACES))
    }

    pub fn follows(&self) -> Nonce {
        self.follows
    }

    pub fn depth(&self) -> u8 {
        self.depth
    }

    fn secret(&self, key: &Key) -> Secret {
        key.for_pages(notched(self.follows, self.depth))
    }

    pub fn is_written(&self) -> bool {
        self.unwritten.is_empty()
    }

    /// Every page has had its beat, so the vault is due.
    pub fn is_spent(&self) -> bool {
        self.next == PLACES
    }

    /// Starts again at the first page, after the vault with this nonce has been written.
    pub fn follow(&mut self, vault: Nonce) {
        self.next = 0;
        if std::mem::replace(&mut self.follows, vault) != vault {
            (self.needed, self.unread, self.last) = ([false; PLACES], [false; PAGES], 0);
            self.depth = 0;
            self.unwritten.clear();
        }
    }

    /// The changes that the file holds under this key, in order. Further ones will follow them.
    pub fn resume(&mut self, key: &Key) -> Vec<Vec<u8>> {
        let found = (0..Notch::DEPTHS).find_map(|depth| {
            let secret = key.for_pages(notched(self.follows, depth));
            let open = |(number, page)| Some((number % PLACES, Piece::open(page, &secret)?));
            let pieces = Vec::from_iter(self.pages.chunks(PAGE).enumerate().filter_map(open));
            (!pieces.is_empty()).then_some((depth, pieces))
        });
        let pieces: Vec<(usize, Piece)>;
        (self.depth, pieces) = found.unwrap_or_default();
        let whole = |first: &Piece| -> Option<Vec<_>> {
            let is = |one: &Piece, index| (one.change, one.index) == (first.change, index);
            (0..first.count).map(|index| pieces.iter().find(|one| is(&one.1, index))).collect()
        };
        let after =
            |last| pieces.iter().filter(|one| one.1.after == last).find_map(|one| whole(&one.1));
        (self.needed, self.last) = ([false; PLACES], 0);
        self.unwritten.clear();
        let mut changes = Vec::new();
        while let Some(change) = after(self.last)
            && change.first().is_some_and(|(place, _)| !self.needed[*place])
        {
            change.iter().for_each(|(place, _)| self.needed[*place] = true);
            changes.push(change.iter().flat_map(|(_, piece)| &piece.bytes).copied().collect());
            self.last = change[0].1.change;
        }
        changes
    }

    /// Writes again each resumed piece that a crash or a bad sector has left without its twin.
    pub fn mend(&mut self, key: &Key, rng: &mut Rng) {
        let secret = self.secret(key);
        for place in (0..self.laid_out.saturating_sub(PLACES)).filter(|at| self.needed[*at]) {
            let opened = twins(place).map(|page| Piece::open(&self.pages[span(page)], &secret));
            if let [Some(piece), None] | [None, Some(piece)] = opened {
                self.unwritten.push_back(piece.seal(&secret, rng));
            }
        }
    }

    pub fn add(&mut self, bytes: &[u8], key: &Key, rng: &mut Rng) {
        let (secret, change) = (self.secret(key), rng.random_range(1..=u64::MAX));
        let (after, count) =
            (std::mem::replace(&mut self.last, change), bytes.len().div_ceil(ROOM));
        for (index, bytes) in (0..).zip(bytes.chunks(ROOM)) {
            let piece = Piece { after, change, index, count: count as u16, bytes: bytes.to_vec() };
            self.unwritten.push_back(piece.seal(&secret, rng));
        }
    }

    /// Writes the next twins. Unless it `may_change` them, they get the bytes that they had.
    pub fn beat(&mut self, may_change: bool, disk: &mut dyn Disk) -> Result<(), Error> {
        let place = self.next % PLACES;
        self.next = place + 1;
        self.lay_out(disk)?;
        if !self.is_written() {
            self.unread = [false; PAGES];
        }
        let news = self.unwritten.front().filter(|_| may_change && !self.needed[place]);
        for (twin, page) in twins(place).into_iter().enumerate() {
            news.inspect(|news| self.pages[span(page)].copy_from_slice(&news[twin]));
            if page < self.laid_out && !self.unread[page] {
                self.write(span(page), disk)?;
            }
        }
        if news.is_some() {
            self.needed[place] = true;
            self.unwritten.pop_front();
        }
        Ok(())
    }

    /// Adds the pages that the file lacks. It gets by without twins until there is room for them
    /// besides the outbox, without which nothing is sent.
    pub fn lay_out(&mut self, disk: &mut dyn Disk) -> Result<(), Error> {
        self.grow(PLACES, disk)?;
        if self.laid_out < PAGES && !matches!(disk.size(OUTBOX_FILE), Ok(None)) {
            self.grow(PAGES, disk).ok();
        }
        Ok(())
    }

    fn grow(&mut self, pages: usize, disk: &mut dyn Disk) -> Result<(), Error> {
        if self.laid_out < pages {
            let held = self.laid_out * PAGE;
            // On a full disk, part of this would take the room that the vault needs.
            self.write(held..pages * PAGE, disk).inspect_err(|_| match held {
                0 => drop(disk.remove(FILE)),
                _ => drop(disk.truncate(FILE, held as u64)),
            })?;
            self.laid_out = pages;
        }
        Ok(())
    }

    fn write(&self, bytes: Range<usize>, disk: &mut dyn Disk) -> Result<(), Error> {
        let written = disk.write(FILE, bytes.start as u64, &self.pages[bytes]);
        written.and_then(|()| disk.sync(FILE)).map_err(failed)
    }
}

fn failed(cause: std::io::Error) -> Error {
    Error::Disk { file: FILE.to_owned(), cause }
}

#[cfg(test)]
mod tests {
    use lanternwire_store::MemoryDisk;
    use rand::SeedableRng;

    use super::*;

    fn changes(change: u64, count: u16) -> Vec<Vec<u8>> {
        let (key, rng) = (Key::quick([0; 16]), &mut Rng::seed_from_u64(0));
        let mut recent = Recent::read([0; 12], &mut MemoryDisk::new(), rng).unwrap();
        let piece = Piece { after: 0, change, index: 0, count, bytes: vec![7] };
        recent.pages[..PAGE].copy_from_slice(&piece.seal(&key.for_pages(recent.follows), rng)[0]);
        recent.resume(&key)
    }

    #[test]
    fn a_change_of_no_pieces_is_none_and_one_that_follows_itself_is_read_once() {
        assert_eq!(changes(1, 1), [[7]]);
        assert!(changes(1, 0).is_empty());
        assert_eq!(changes(0, 1), [[7]]);
    }
}
