//! Whether this copy of the desk is the one that writes. See [`lanternwire_post::fencing`].
//!
//! A new token is stored before it is used. Otherwise a crash would leave the desk behind its own.

use lanternwire_machine::Rng;
use lanternwire_post::fencing::{Count, FencingToken};
use lanternwire_post::papers::Papers;
use lanternwire_protocol::Signed;
use rand::Rng as _;

use crate::Config;

/// Why a desk writes nothing to its mailbox, but notes of the tips that it shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ReadOnly {
    /// A later generation has the newsroom, so this desk gets no mail either.
    ShutOut,
    /// The card's reading key is another desk's, or a later copy's.
    LacksKey,
    /// It came from a backup, which someone may only be trying.
    Restored,
    /// Another copy has written since this one last did.
    LeftBehind,
}

#[derive(Default)]
pub(crate) enum Fence {
    #[default]
    Undrawn,
    /// With the count that it had before, which serves if the disk refuses the new one.
    Storing(Count),
    Holding(Box<Signed<FencingToken>>),
}

impl Fence {
    pub(crate) fn token(&self) -> Option<&Signed<FencingToken>> {
        if let Self::Holding(token) = self { Some(token) } else { None }
    }

    pub(crate) fn read_only(&self, papers: &Papers, config: &Config) -> Option<ReadOnly> {
        let keys = &config.keys;
        let lacks_key =
            papers.card.as_ref().is_some_and(|card| !keys.holds(&card.body.reading_key));
        let own = self.token().map_or(keys.count, |token| token.body.count);
        let reasons = [
            (lacks_key && !keys.is_taking_over(), ReadOnly::LacksKey),
            (keys.is_on_trial(), ReadOnly::Restored),
            (highest(papers, config) > own && !keys.displaces, ReadOnly::LeftBehind),
        ];
        reasons.into_iter().find_map(|(holds, why)| holds.then_some(why))
    }

    /// For a desk that may write. Returns whether it has a new count to store.
    pub(crate) fn draw(&mut self, papers: &Papers, config: &mut Config, rng: &mut Rng) -> bool {
        let is_due = std::mem::take(&mut config.keys.ring.has_recorded)
            || matches!(self, Self::Undrawn)
            || config.keys.displaces;
        if is_due {
            let serial = highest(papers, config).max(config.keys.count).serial.saturating_add(1);
            let new = Count { serial, random: rng.random() };
            let before = match self {
                Self::Undrawn => config.keys.count,
                Self::Storing(before) => *before,
                Self::Holding(token) => token.body.count,
            };
            (*self, config.keys.count, config.keys.displaces) = (Self::Storing(before), new, false);
        }
        is_due
    }

    /// Call it when the owner has stored the desk's keys, or has failed to.
    pub(crate) fn note_storing(&mut self, is_stored: bool, papers: &Papers, config: &Config) {
        let count = match *self {
            Self::Storing(_) if is_stored => config.keys.count,
            Self::Storing(before) if before >= highest(papers, config) => before,
            _ => return,
        };
        *self = Self::Holding(Box::new(sign(count, config)));
    }
}

/// The token under which a desk that only reads leaves notes: the mailbox's own, which displaces nobody.
pub(crate) fn borrow(papers: &Papers, config: &Config) -> Signed<FencingToken> {
    let token = papers.token.clone().filter(|token| token.signer == config.keys.id().key);
    token.unwrap_or_else(|| sign(Count::default(), config))
}

fn sign(count: Count, config: &Config) -> Signed<FencingToken> {
    let (network, mailbox, generation) =
        (config.network.id(), config.mailbox, config.keys.id().generation);
    Signed::new(FencingToken { network, mailbox, generation, count }, config.keys.identity())
}

/// That of the mailbox's token, if it is of this desk's generation.
fn highest(papers: &Papers, config: &Config) -> Count {
    let token = papers.token.as_ref().filter(|token| token.signer == config.keys.id().key);
    token.map(|token| token.body.count).unwrap_or_default()
}
