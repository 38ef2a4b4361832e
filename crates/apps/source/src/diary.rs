//! What became of the pieces that a phone has lately sent, for a vault that was locked meanwhile.
//!
//! The file is two rings that look like random bytes: one of tries, and a long one of answers. A
//! tip's pieces and a blank's are entered alike. A try is sealed under its envelope's label, and an
//! answer under its tag's. The outbox erases both, and from then on only the vault can have them.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_client::{Label, PieceId};
use lanternwire_crypto::{Digest, Rng, aead};
use lanternwire_machine::Disk;
use lanternwire_message::{Answer, Lookup};
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::{Receipt, Round, Signed, codec};
use rand::{Rng as _, SeedableRng};

use crate::vault::Nonce;

pub const FILE: &str = "diary";

const PAGE: usize = 4096;
const PLAIN: usize = PAGE - size_of::<Nonce>() - aead::TAG_LEN;

/// Each has a page. At the default settings they last a phone that never sleeps for over two hours.
/// A browser has less room, and both its rings are shorter.
const TRIES: usize = if cfg!(target_family = "wasm") { 32 } else { 128 };
const TRIES_LEN: usize = TRIES * PAGE;

/// A marker, a round and a lookup. So many last a phone that never sleeps for 11 days.
const ANSWER: usize = 512;
const ANSWERS_LEN: usize = ANSWER * if cfg!(target_family = "wasm") { 512 } else { 16_384 };

pub const LEN: usize = TRIES_LEN + ANSWERS_LEN;

/// Finds a read's answer without trying its key on each.
type Marker = [u8; 8];

pub struct Diary {
    /// It starts anywhere, since a stored place would count the phone's packets.
    next_try: usize,
    /// The envelope of the last try, if that went well.
    pub(crate) steady: Option<Label>,
    /// Where in their ring the unwritten answers go. They never run past the end of a page.
    at: usize,
    unwritten: Vec<u8>,
}

pub struct Entry {
    pub tried: Try,
    /// Its tag's label, its round, and what the tag found.
    pub found: Option<(Label, Round, Lookup)>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Try {
    pub piece: PieceId,
    /// Its packet, if an entry accepted that.
    pub sent: Option<Arc<Sent>>,
    /// Why no answer came.
    pub hindrance: Option<String>,
    /// The entry's. Version 0.5.0 had zeros here.
    pub receipt: Option<Signed<Receipt>>,
}

fn key(label: Label) -> [u8; 32] {
    Digest::of("lanternwire/1/diary-key", &[&label.0]).0
}

/// Adds a label's key stream, which serves only once. A slip has a check of its own.
fn mask(bytes: &[u8], label: Label) -> Vec<u8> {
    let mut stream = Rng::from_seed(key(label));
    bytes.iter().map(|byte| byte ^ stream.random::<u8>()).collect()
}

impl Diary {
    /// `tried` counts the tries so far, from a random start.
    pub fn new(tried: u16, rng: &mut Rng) -> Self {
        let at = usize::from(tried) * ANSWER % ANSWERS_LEN;
        Self { next_try: rng.random_range(0..TRIES), steady: None, at, unwritten: Vec::new() }
    }

    /// Makes the file, unless it is there.
    pub fn lay_out(disk: &mut dyn Disk, rng: &mut Rng) -> io::Result<()> {
        if disk.size(FILE)? < Some(LEN as u64) {
            let mut noise = vec![0; LEN];
            rng.fill(&mut noise[..]);
            // On a full disk, part of this file would take the room that the vault needs.
            disk.write(FILE, 0, &noise).inspect_err(|_| drop(disk.remove(FILE)))?;
            disk.sync(FILE)?;
        }
        Ok(())
    }

    /// Unless all is written `at_once`, answers wait until they fill a page, and a try is left out if
    /// it went as well as its envelope's last one.
    pub fn write(
        &mut self,
        Entry { tried, found }: Entry,
        at_once: bool,
        disk: &mut dyn Disk,
        rng: &mut Rng,
    ) -> io::Result<()> {
        self.unwritten.extend(match found {
            Some((label, round, lookup)) => {
                mask(&codec::bare(&(Marker::default(), round, lookup)), label)
            }
            None => mask(&[0; ANSWER], Label(rng.random())),
        });
        if at_once || (self.at + self.unwritten.len()).is_multiple_of(PAGE) {
            self.flush(disk)?;
        }
        let label = tried.piece.label;
        if tried.sent.is_none()
            || !at_once && self.steady == Some(label) && tried.hindrance.is_none()
        {
            return Ok(());
        }
        let (mut plain, nonce) = (codec::bare(&tried), rng.random::<Nonce>());
        plain.resize(PLAIN, 0);
        let page = [&nonce, &*aead::seal(&key(label), &nonce, &[], &plain)].concat();
        self.steady = tried.hindrance.is_none().then_some(label);
        self.next_try = (self.next_try + 1) % TRIES;
        write(disk, self.next_try * PAGE, &page)
    }

    pub fn flush(&mut self, disk: &mut dyn Disk) -> io::Result<()> {
        let (at, answers) = (self.at, std::mem::take(&mut self.unwritten));
        self.at = (at + answers.len()) % ANSWERS_LEN;
        write(disk, TRIES_LEN + at, &answers)
    }

    /// The tries at these envelopes, the oldest first.
    pub fn tries(labels: impl Iterator<Item = Label>, disk: &mut dyn Disk) -> Vec<Try> {
        let keys = Vec::from_iter(labels.map(key));
        let open = |page: &[u8]| {
            let (nonce, sealed) = page.split_first_chunk()?;
            let plain = keys.iter().find_map(|key| aead::open(key, nonce, &[], sealed))?;
            Try::deserialize(&mut &plain[..]).ok()
        };
        let pages = disk.read(FILE, 0, TRIES_LEN).unwrap_or_default();
        let mut tries = Vec::from_iter(pages.chunks(PAGE).filter_map(open));
        tries.sort_by_key(|one| one.sent.as_ref().map(|sent| sent.batch.round));
        tries
    }

    /// What these reads have found, the oldest first.
    pub fn answers(
        &self,
        labels: impl Iterator<Item = Label>,
        disk: &mut dyn Disk,
    ) -> Vec<(Label, Round, Answer)> {
        let labels =
            BTreeMap::from_iter(labels.map(|label| (mask(&Marker::default(), label), label)));
        let open = |entry: &[u8]| {
            let label = *labels.get(&entry[..size_of::<Marker>()])?;
            let (_, round, lookup): (Marker, _, _) = borsh::from_slice(&mask(entry, label)).ok()?;
            Some((label, round, Answer::Found(lookup)))
        };
        let len = if labels.is_empty() { 0 } else { ANSWERS_LEN };
        let ring = disk.read(FILE, TRIES_LEN as u64, len).unwrap_or_default();
        let entries = ring.chunks(ANSWER).chain(self.unwritten.chunks(ANSWER));
        let mut answers = Vec::from_iter(entries.filter_map(open));
        answers.sort_by_key(|(_, round, _)| *round);
        answers
    }
}

/// It is not synced: a power cut costs only a read, a trace, or the reason for a delay.
fn write(disk: &mut dyn Disk, at: usize, bytes: &[u8]) -> io::Result<()> {
    match !bytes.is_empty() && disk.size(FILE)? >= Some(LEN as u64) {
        true => disk.write(FILE, at as u64, bytes),
        false => Ok(()),
    }
}
