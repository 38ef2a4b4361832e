//! Finding the tips among unfinished envelopes that the disk had no room for.
//!
//! A second [`Reader`] goes through the pools again, once for each share of those envelopes that fits.
//! So a small disk costs downloads and time, and no tip. The first reader goes on with new pools meanwhile.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, Rng};
use lanternwire_follower::Confirmed;
use lanternwire_machine::{Disk, Io};
use lanternwire_message::Era;
use lanternwire_message::envelope::Envelope;
use lanternwire_post::pool::Span;
use lanternwire_protocol::{Params, Round};
use lanternwire_store::Error;
use rand::Rng as _;

use crate::DeskKeys;
use crate::feed::Feed;
use crate::reader::Reader;

/// How its files' names begin. They go whenever the register's do.
pub(crate) const FILES: &str = "ledger-sweep";

/// Each envelope has a place below this.
const PLACES: u64 = 1 << 32;

/// Which envelopes one pass takes.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Sieve {
    /// The starts of the first and the last pool whose openers it may take.
    first: Round,
    last: Round,
    /// It gives their places, so that nobody can crowd one share.
    key: [u8; 16],
    start: u64,
    width: u64,
    /// A pass that needs more begins again, with half the width.
    most_spills: u64,
}

impl Sieve {
    /// For so many `spills` from those pools. A pass also holds a spill's worth in memory.
    pub(crate) fn new(
        (first, last): (Round, Round),
        spills: u64,
        most_spills: u64,
        rng: &mut Rng,
    ) -> Self {
        let passes = (spills + spills / 4).div_ceil(most_spills + 1).max(1);
        Self {
            first,
            last,
            key: rng.random(),
            start: 0,
            width: PLACES.div_ceil(passes),
            most_spills,
        }
    }

    pub(crate) fn skips(&self, pool: Span) -> bool {
        pool.to <= self.first
    }

    pub(crate) fn takes(&self, envelope: &Envelope, pool: Span) -> bool {
        let digest = Digest::of("lanternwire/1/sieve", &[&self.key, &envelope.id()]);
        let place = u32::from_le_bytes(*digest.0.first_chunk().expect("4 of 32"));
        pool.from <= self.last && (self.start..self.start + self.width).contains(&place.into())
    }
}

pub(crate) struct Sweep {
    params: Params,
    /// That of the pass which is under way.
    pub(crate) reader: Option<Reader>,
}

impl Sweep {
    pub(crate) fn open(
        params: Params,
        keys: &DeskKeys,
        disk: &mut dyn Disk,
    ) -> Result<Self, Error> {
        let reader = Reader::open(FILES, params, keys, disk)?;
        Ok(Self { params, reader: Some(reader).filter(|it| it.sieve().is_some()) })
    }

    /// Begins or ends a pass if that is due, and asks for pages.
    pub(crate) fn fetch(
        &mut self,
        main: &mut Reader,
        feeds: &[Feed],
        time: (Round, Confirmed),
        io: &mut Io,
    ) {
        let now = time.1.round();
        let next = match self.reader.as_ref().and_then(|it| Some((it, it.sieve()?.clone()))) {
            None if !main.lacks_room() => return main.note_swept(Round(0)),
            // A day's rest lets its owner add room, which costs one download and not many.
            None if main.swept() == Round(0) => return main.note_swept(now),
            None if now < main.swept() + self.rest() => return,
            None => Some(main.plan_sweep(feeds, io)),
            Some(_) if !main.lacks_room() => Some(None),
            Some((reader, sieve)) if reader.has_spilt_over(sieve.most_spills) => {
                Some(Some(Sieve { width: sieve.width.div_ceil(2), ..sieve }))
            }
            Some((reader, sieve)) if reader.has_read_what_it_can(feeds) => {
                let start = sieve.start + sieve.width;
                Some((start < PLACES).then_some(Sieve { start, ..sieve }))
            }
            Some(_) => None,
        };
        if let Some(sieve) = next {
            let files = io.disk.list().unwrap_or_default().into_iter();
            files.filter(|file| file.starts_with(FILES)).for_each(|it| _ = io.disk.remove(&it));
            self.reader = sieve.map(|sieve| Reader::sifting(FILES, self.params, sieve));
            main.note_swept(now);
        }
        if let Some(reader) = &mut self.reader {
            reader.lent = main.spilt_bytes();
            reader.fetch(feeds, time, io);
        }
    }

    fn rest(&self) -> u64 {
        self.params.key_rounds.min(Era(1).start(&self.params).0)
    }
}
