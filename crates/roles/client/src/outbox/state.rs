//! The two pages of the outbox's file that take turns to hold its state.
//!
//! Side by side, two states would show a tip's arrival or its deletion. So each is sealed, under a key
//! that lies in the same file. A state that may hold such a change gets a new key, and the one write
//! of that key both opens the new state and shuts the old. At other times both pages have the
//! key, so either is enough.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, aead};
use lanternwire_machine::{Disk, Rng};
use lanternwire_protocol::codec;
use lanternwire_store::{Error, read_page};
use rand::Rng as _;

use super::{Header, Notch, Tenure};

pub const FILE: &str = "outbox";
pub(super) const PAGE: usize = 4096;
pub(super) const STATES: usize = 2;

/// Version 1 was not sealed.
const VERSION: u8 = 2;

type Key = [u8; 32];
type Nonce = [u8; 12];

/// Where a state ends. In the first page the key follows twice, so a torn write leaves one whole.
const END: usize = PAGE - 2 * size_of::<Key>();
const ROOM: usize = END - size_of::<Digest>() - size_of::<Nonce>() - aead::TAG_LEN;

pub(super) struct States {
    network: Digest,
    /// That of the state on disk. It wraps, so it is no count of the phone's use.
    turn: u8,
    key: Key,
    is_key_written: bool,
    /// Whether the second page has the key too, if that is known.
    is_key_copied: Option<bool>,
    /// A page that can't be read may have been the newer, and have spent a tag.
    pub may_be_old: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct State {
    pub ticket: u64,
    pub drops: u32,
    pub tries: u16,
    pub dropped: Vec<([u8; 8], u8)>,
    /// In their order.
    pub envelopes: Vec<(Header, Vec<Entry>)>,
    /// Version 1 had zeros from here on.
    pub tenure: Option<Tenure>,
    pub fast_by: u64,
    pub notch: Option<Notch>,
    /// The last of the envelopes' days, and by how many each is earlier.
    pub last_day: u32,
    pub days_before: Vec<u8>,
}

/// A piece's place, a check on it and whether that place's tag may leave, unless it has been stored.
pub(super) type Entry = Option<(u8, [u8; 2], bool)>;

/// All that a copy of the two pages shows.
pub(super) struct Found {
    /// The newest last.
    pub states: Vec<State>,
    /// The newest is of version 1.
    pub is_released: bool,
}

impl States {
    /// Another network's pages count as damaged.
    pub fn open(
        network: Digest,
        disk: &mut dyn Disk,
        rng: &mut Rng,
    ) -> Result<(Self, Found), Error> {
        let mut own = Self {
            network,
            turn: 0,
            key: rng.random(),
            is_key_written: false,
            is_key_copied: None,
            may_be_old: true,
        };
        let pages = [read_page(disk, FILE, 0, PAGE)?, read_page(disk, FILE, 1, PAGE)?];
        let keys: [&[Key]; STATES] = pages
            .each_ref()
            .map(|page| page.as_ref().map_or(&[][..], |it| it[END..].as_chunks().0));
        let whole = Vec::from_iter(pages.iter().flatten().filter_map(|page| own.check(page)));
        let decode = |mut plain: &[u8]| <(u8, State)>::deserialize(&mut plain).ok();
        let open = |&(version, body): &(u8, &[u8])| match body.split_first_chunk() {
            Some((nonce, sealed)) if version == VERSION => keys
                .into_iter()
                .flatten()
                .find_map(|key| Some((Some(*key), decode(&aead::open(key, nonce, &[], sealed)?)?))),
            _ => Some((None, decode(body)?)),
        };
        let mut opened = Vec::from_iter(whole.iter().filter_map(open));
        if matches!(opened[..], [(_, (even, _)), (_, (odd, _))] if odd != even.wrapping_add(1)) {
            opened.reverse();
        }
        let is_released = opened.last().is_some_and(|(key, _)| key.is_none());
        if let Some(&(key, (turn, _))) = opened.last() {
            (own.turn, own.key) = (turn, key.unwrap_or(own.key));
            own.is_key_written = keys[0] == [own.key; 2];
            own.is_key_copied = (keys[1] == [own.key; 2]).then_some(true);
        }
        let states = opened.into_iter().map(|(_, (_, state))| state).collect();
        own.may_be_old = whole.len() < STATES;
        Ok((own, Found { states, is_released }))
    }

    /// A whole page's version, and what follows its digest.
    fn check<'a>(&self, page: &'a [u8]) -> Option<(u8, &'a [u8])> {
        let (digest, body) = page[..END].split_first_chunk()?;
        let version = (1..=VERSION).rfind(|version| self.digest(*version, body).0 == *digest)?;
        Some((version, body))
    }

    /// Zeros stand for the key, as version 1 had them there.
    fn digest(&self, version: u8, body: &[u8]) -> Digest {
        let rest = [body, &[0; PAGE - END]].concat();
        Digest::of("lanternwire/1/outbox-state", &[&self.network.0, &[version], &rest])
    }

    /// Unless it `shuts_the_old`, the state before it can still be read.
    pub fn write(
        &mut self,
        state: &State,
        shuts_the_old: bool,
        disk: &mut dyn Disk,
        rng: &mut Rng,
    ) -> Result<(), Error> {
        // Until then, the page that is about to be written may be the only one that opens.
        self.write_key(disk)?;
        let (turn, nonce) = (self.turn.wrapping_add(1), rng.random::<Nonce>());
        // A page that was whole again, and waited for its key, would have the old one pass for the newest.
        let shuts_the_old = shuts_the_old && !self.may_be_old;
        let key = if shuts_the_old { rng.random() } else { self.key };
        let mut plain = codec::bare(&(turn, state));
        assert!(plain.len() <= ROOM, "the most envelopes that an outbox holds fit in a page");
        plain.resize(ROOM, 0);
        let body = [&nonce[..], &aead::seal(&key, &nonce, &[], &plain)].concat();
        let page = [&self.digest(VERSION, &body).0[..], &body].concat();
        let copy = (PAGE + END, [if shuts_the_old { Key::default() } else { key }; 2].concat());
        let copy = (self.is_key_copied.take() != Some(!shuts_the_old)).then_some(copy);
        write(disk, copy.into_iter().chain([(usize::from(turn) % STATES * PAGE, page)]))?;
        self.is_key_copied = Some(!shuts_the_old);
        (self.turn, self.key, self.is_key_written) = (turn, key, !shuts_the_old);
        self.may_be_old = false;
        self.write_key(disk)
    }

    fn write_key(&mut self, disk: &mut dyn Disk) -> Result<(), Error> {
        if !self.is_key_written {
            write(disk, [(END, [self.key; 2].concat())])?;
            self.is_key_written = true;
        }
        Ok(())
    }
}

/// Writes bytes at each offset, and syncs them.
pub(super) fn write(
    disk: &mut dyn Disk,
    runs: impl IntoIterator<Item = (usize, Vec<u8>)>,
) -> Result<(), Error> {
    let written = runs.into_iter().try_for_each(|(at, bytes)| disk.write(FILE, at as u64, &bytes));
    written.and_then(|()| disk.sync(FILE)).map_err(failed)
}

pub(super) fn failed(cause: std::io::Error) -> Error {
    Error::Disk { file: FILE.to_owned(), cause }
}
