//! The table from which a mailbox answers every tag, without learning which tags it holds.
//!
//! It is an XOR filter: each row of a sealed slip is the XOR of three places that its tag picks.
//! Sealed slips look random and the free places are, so the table is uniform whatever it holds.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, Rng};
use lanternwire_protocol::{Params, Round};
use rand::{Rng as _, RngCore as _};

use crate::{Date, Filed, ReplyKey, Side, Slip, Tag};

pub(crate) const ROW_LEN: usize = 32;

type Row = [u8; ROW_LEN];
type Places = [u32; 3];

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Table {
    pub salt: Salt,
    /// [`Table::is_valid_len`] bytes.
    pub rows: Vec<u8>,
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Salt {
    /// When the table was built.
    pub round: Round,
    pub random: [u8; 5],
    /// The last byte of its desk's count of take-overs.
    pub take_overs: u8,
    /// [`Salt::VERSION`]. Tables from before 0.6.0 have random bytes in this field and the last.
    pub version: u16,
}

/// What a table has under a tag: a sealed slip and then random rows, or only random ones.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lookup {
    pub salt: Salt,
    pub rows: Box<[u8; Lookup::LEN]>,
}

impl Lookup {
    pub const LEN: usize = 15 * ROW_LEN;
}

impl Table {
    pub const MIN_LEN: usize = 16 << 10;
    pub const MAX_LEN: usize = 256 << 20;

    pub fn is_valid_len(len: usize) -> bool {
        len.is_power_of_two() && (Self::MIN_LEN..=Self::MAX_LEN).contains(&len)
    }

    /// The most [`Slip::rows`] that a table of `len` bytes holds. Their copies fill three quarters of it.
    pub const fn capacity(len: usize) -> usize {
        len / ROW_LEN / 4 * 3 / Date::FILED
    }

    /// The bytes that these slips need, before that is rounded up to a valid length.
    pub fn needed(phones: &[(ReplyKey, Vec<(Filed, Slip)>)]) -> usize {
        let rows = phones.iter().flat_map(|(_, slips)| slips).map(|(_, slip)| slip.rows());
        (rows.sum::<usize>() * Date::FILED).div_ceil(3) * 4 * ROW_LEN
    }

    /// The smallest table, of `least` bytes or more, that holds each phone's slips.
    ///
    /// # Panics
    /// If they exceed the largest table's capacity, or one key has two slips filed in one place.
    pub fn build(
        params: &Params,
        round: Round,
        phones: &[(ReplyKey, Vec<(Filed, Slip)>)],
        least: usize,
        rng: &mut Rng,
    ) -> Self {
        Self::build_after(0, params, round, phones, least, rng)
    }

    /// The same, for a desk that came after so many take-overs.
    pub fn build_after(
        take_overs: u32,
        params: &Params,
        round: Round,
        phones: &[(ReplyKey, Vec<(Filed, Slip)>)],
        least: usize,
        rng: &mut Rng,
    ) -> Self {
        let len = Self::needed(phones).max(least).max(Self::MIN_LEN).next_power_of_two();
        assert!(len <= Self::MAX_LEN, "the slips fit the largest table");
        let attempt = |_| {
            let (random, take_overs) = (rng.random(), take_overs as u8);
            let salt = Salt { round, random, take_overs, version: Salt::VERSION };
            let (mut places, mut values) = (Vec::new(), Vec::new());
            for (key, slips) in phones {
                for (tag, sealed) in slips.iter().flat_map(|slip| key.seal(params, salt, slip)) {
                    let rows = sealed.as_chunks::<ROW_LEN>().0;
                    places.extend((0..rows.len() as u8).map(|row| salt.places(tag, row, len)));
                    values.extend_from_slice(rows);
                }
            }
            Some(Self { salt, rows: solve(&places, &values, len, rng)? })
        };
        (0..256).find_map(attempt).expect("nearly every salt works, if no tag is filed twice")
    }

    pub fn look_up(&self, tag: Tag) -> Lookup {
        let places: [Places; Lookup::LEN / ROW_LEN] =
            std::array::from_fn(|row| self.salt.places(tag, row as u8, self.rows.len()));
        let found = places.map(|places| xor(self.rows.as_chunks().0, places, [0; ROW_LEN]));
        let rows = Box::new(found.as_flattened().try_into().expect("as many rows as a lookup has"));
        Lookup { salt: self.salt, rows }
    }
}

impl Salt {
    /// That of a desk which states its take-overs, and files [`Slip::LEFT_OUT`].
    pub const VERSION: u16 = u16::MAX;

    /// Whether its desk has taken over since the one with that count. A miss then shows nothing.
    pub fn is_after(self, take_overs: u32) -> bool {
        self.version == Self::VERSION
            && (1..=8).contains(&self.take_overs.wrapping_sub(take_overs as u8))
    }

    /// One in each third of a table of `len` bytes.
    fn places(self, tag: Tag, row: u8, len: usize) -> Places {
        let (round, version) = (self.round.0.to_le_bytes(), self.version.to_le_bytes());
        let parts: [&[u8]; 6] =
            [&round, &self.random, &[self.take_overs], &version, &tag.on(Side::Present).0, &[row]];
        let (digest, third) = (Digest::of("lanternwire/1/row", &parts), (len / ROW_LEN / 3) as u64);
        let word = |at: usize| u64::from_le_bytes(digest.0.as_chunks().0[at]);
        std::array::from_fn(|at| (at as u64 * third + word(at) % third) as u32)
    }
}

fn xor(rows: &[Row], places: Places, start: Row) -> Row {
    let [a, b, c] = places.map(|at| &rows[at as usize]);
    std::array::from_fn(|i| start[i] ^ a[i] ^ b[i] ^ c[i])
}

/// Random rows in which each equation's places XOR to its value.
fn solve(equations: &[Places], values: &[Row], len: usize, rng: &mut Rng) -> Option<Vec<u8>> {
    let order = peel(equations, len / ROW_LEN)?;
    let mut bytes = vec![0; len];
    rng.fill_bytes(&mut bytes);
    let rows = bytes.as_chunks_mut().0;
    for (own, equation) in order.into_iter().rev().map(|(a, b)| (a as usize, b as usize)) {
        rows[own] = [0; ROW_LEN];
        rows[own] = xor(rows, equations[equation], values[equation]);
    }
    Some(bytes)
}

/// Puts the equations in an order in which each has a place that no later one uses.
fn peel(equations: &[Places], rows: usize) -> Option<Vec<(u32, u32)>> {
    // For each place, how many equations use it, and the XOR of their numbers.
    let mut users = vec![(0u32, 0u32); rows];
    for (number, places) in (0..).zip(equations) {
        for at in places {
            let (count, numbers) = &mut users[*at as usize];
            (*count, *numbers) = (*count + 1, *numbers ^ number);
        }
    }
    let mut lone = Vec::from_iter((0..rows as u32).filter(|at| users[*at as usize].0 == 1));
    let (mut order, mut next) = (Vec::with_capacity(equations.len()), 0);
    // First in, first out, so that no step waits for the memory that the last one read.
    while let Some(&own) = lone.get(next) {
        next += 1;
        let (1, number) = users[own as usize] else { continue };
        order.push((own, number));
        for at in equations[number as usize] {
            let (count, numbers) = &mut users[at as usize];
            (*count, *numbers) = (*count - 1, *numbers ^ number);
            lone.extend((*count == 1).then_some(at));
        }
    }
    (order.len() == equations.len()).then_some(order)
}
