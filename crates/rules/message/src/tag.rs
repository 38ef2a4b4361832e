//! The tags under which a desk files slips, and by which a phone reads them.
//!
//! A tag that left a phone twice would link two packets. So each slip is filed under many dates,
//! and each try takes another. Dates never travel, and a tag looks random to all but its two ends.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, Rng, Secret, aead};
use lanternwire_protocol::{Params, Round, codec};
use rand::Rng as _;
use zeroize::Zeroizing;

use crate::payload::short;
use crate::table::ROW_LEN;
use crate::{Filed, Lookup, Salt, Slip, ThreadKey};

const PERIOD_SLOTS: u64 = 4;

/// The associated data of [`Slip::LEFT_OUT`], so that a client which knows only letters sees a miss.
const LEFT_OUT: &[u8] = b"left-out";

/// What a packet looks up in a newsroom's table.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Tag(pub [u8; 16]);

/// Whose table a tag's last bit asks for. With no former desk's table, both get the present one's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Side {
    Present,
    /// A desk that was taken over, or whose root key was replaced, while its table lasts.
    Former,
}

/// Signed, so that a new network's table has as many past dates as any other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Date {
    Day(i64),
    Period(i64),
}

/// What one phone reads one thread's letters with. No two phones share one, nor therefore a tag.
#[derive(Clone)]
pub struct ReplyKey(Secret);

/// A desk signs a table in each period.
pub fn period_rounds(params: &Params) -> u64 {
    PERIOD_SLOTS * params.slot_rounds
}

impl Tag {
    pub fn random(rng: &mut Rng) -> Self {
        Self(rng.random())
    }

    pub fn side(self) -> Side {
        if self.0[15] & 1 == 0 { Side::Present } else { Side::Former }
    }

    /// It counts as the same tag, so only one of the two may ever leave.
    pub fn on(mut self, side: Side) -> Self {
        self.0[15] = self.0[15] & !1 | u8::from(side == Side::Former);
        self
    }

    fn nonce(&self) -> &[u8; 12] {
        self.0.first_chunk().expect("12 of 16")
    }
}

impl Date {
    /// How many a slip is filed under.
    pub const FILED: usize = 24;

    pub fn day(params: &Params, round: Round) -> Self {
        Self::Day(params.key_period(round) as i64)
    }

    pub fn period(params: &Params, round: Round) -> Self {
        Self::Period((round.0 / period_rounds(params)) as i64)
    }

    /// Those of a table that was built in this round: its days, then its periods, each oldest first.
    pub fn filed(params: &Params, built: Round) -> impl DoubleEndedIterator<Item = Self> + use<> {
        let (day, period) = (Self::day(params, built), Self::period(params, built));
        (-2..=15).map(move |days| day.plus(days)).chain((-3..=2).map(move |it| period.plus(it)))
    }

    /// Its first round.
    pub fn start(self, params: &Params) -> Round {
        let (number, rounds) = match self {
            Self::Day(number) => (number, params.key_rounds),
            Self::Period(number) => (number, period_rounds(params)),
        };
        Round(u64::try_from(number).unwrap_or(0).saturating_mul(rounds))
    }

    fn plus(self, steps: i64) -> Self {
        match self {
            Self::Day(number) => Self::Day(number.wrapping_add(steps)),
            Self::Period(number) => Self::Period(number.wrapping_add(steps)),
        }
    }
}

impl ThreadKey {
    /// For the phone whose tips are in this [`Tip::series`](crate::Tip::series).
    pub fn reply_key(&self, series: u16) -> ReplyKey {
        let parts: [&[u8]; 2] = [&self.0.0, &series.to_le_bytes()];
        ReplyKey(Secret(Digest::of("lanternwire/1/reply-key", &parts).0))
    }
}

impl ReplyKey {
    /// Its [`Side`] is as random as the rest of it.
    pub fn tag(&self, filed: Filed, date: Date) -> Tag {
        Tag(short("lanternwire/1/read", &[&self.0.0, &codec::bare(&(filed, date))]))
    }

    /// The slip that a read with this tag found, or `None` after a miss or a forgery.
    pub fn open(&self, tag: Tag, lookup: &Lookup) -> Option<Slip> {
        let key = self.slip_key(lookup.salt);
        if aead::open(&key, tag.nonce(), LEFT_OUT, &lookup.rows[..ROW_LEN]).is_some() {
            return Some(Slip::LEFT_OUT);
        }
        let open = |len| aead::open(&key, tag.nonce(), &[], &lookup.rows[..len]);
        Slip::decode(&Zeroizing::new((ROW_LEN..=Lookup::LEN).step_by(ROW_LEN).find_map(open)?))
    }

    /// A copy for each date, in whole rows. Were two tables to share one, a mailbox would see a hit.
    pub(crate) fn seal(
        &self,
        params: &Params,
        salt: Salt,
        (filed, slip): &(Filed, Slip),
    ) -> impl Iterator<Item = (Tag, Vec<u8>)> {
        let (key, mut plain) = (self.slip_key(salt), Zeroizing::new(slip.encode()));
        plain.resize(slip.rows() * ROW_LEN - aead::TAG_LEN, 0);
        let tags = Date::filed(params, salt.round).map(|date| self.tag(*filed, date));
        let kind = if *slip == Slip::LEFT_OUT { LEFT_OUT } else { &[] };
        tags.map(move |tag| (tag, aead::seal(&key, tag.nonce(), kind, &plain)))
    }

    fn slip_key(&self, salt: Salt) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(Digest::of("lanternwire/1/slip", &[&self.0.0, &codec::bare(&salt)]).0)
    }
}
