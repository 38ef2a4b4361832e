//! What a relay has to answer for short of a lie, and what that costs it.
//! See "Charges" in `docs/spec/documents.md`, and `journal/charges.md` for why nothing else is charged.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_protocol::{
    BatchId, Drain, Epoch, Hop, NodeId, Params, Reason, Refusal, Round, Signed, Silence,
};

lanternwire_protocol::statements!(Snub => "snub");

/// A relay's own word that it stopped work. Nobody else can draw one from it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Lapse {
    Drain(Signed<Drain>),
    Refusal(Signed<Refusal>),
}

/// A witness's report of silence, and "it went on offering to serve all the while."
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Snub(pub Silence);

/// In rising order of gravity. The last three suspend at once, and the rest are lapses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Offence {
    Absence,
    Silence,
    Drain,
    Restart,
    LostKey,
    FullDisk,
    Doubled,
    /// Only under rules 2.
    Late,
    Snub,
}

/// One relay's recent offences.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Conduct {
    pub relay: NodeId,
    /// Kept while it has a strike, or has used some of its allowance.
    pub last: Option<Offence>,
    /// The round from which its allowance is whole again.
    pub restored: Round,
    /// The terms that it has served towards losing a strike.
    pub served: u8,
    /// Under rules 2, the seats that have found it late, in order, each with that batch's epoch.
    pub late: Vec<(u8, Epoch)>,
}

impl Lapse {
    pub fn place(&self) -> (&BatchId, Hop) {
        match self {
            Self::Drain(one) => (&one.body.batch, one.body.hop),
            Self::Refusal(one) => (&one.body.batch, one.body.hop),
        }
    }

    /// None for a refusal that a neighbour can bring about.
    pub fn offence(&self) -> Option<Offence> {
        let Self::Refusal(refusal) = self else { return Some(Offence::Drain) };
        match refusal.body.reason {
            Reason::Restarted => Some(Offence::Restart),
            Reason::NoMixKey => Some(Offence::LostKey),
            Reason::DiskFull => Some(Offence::FullDisk),
            Reason::TooLate | Reason::TooLarge | Reason::Busy | Reason::Invalid => None,
        }
    }
}

impl Offence {
    pub fn is_lapse(self) -> bool {
        self < Self::Doubled
    }
}

/// What the relay did, to follow "it".
impl std::fmt::Display for Offence {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::Absence => "went away while it had a place in a cascade",
            Self::Silence => "gave witnesses no answer about a batch",
            Self::Drain => "drained while it had a place in a cascade",
            Self::Restart => "refused a batch because it had restarted",
            Self::LostKey => "refused a batch because it had lost its mix key",
            Self::FullDisk => "refused a batch because its disk took no writes",
            Self::Doubled => "signed two receipts for one round, across a restart",
            Self::Late => "lost batches that several witnesses had carried to it in good time",
            Self::Snub => "gave witnesses no answer about a batch, while it kept offering to serve",
        })
    }
}

impl Conduct {
    /// The lapses that a relay may have in a row.
    pub const ALLOWANCE: u64 = 3;
    /// Each comes back after this long, so a weekly reboot uses under half of them.
    pub const RESTORE_DAYS: u64 = 3;

    pub(crate) fn new(relay: NodeId) -> Self {
        Self { relay, last: None, restored: Round(0), served: 0, late: Vec::new() }
    }

    /// The lapses that it may still have at `now` without a suspension.
    pub fn lapses_left(&self, now: Round, params: &Params) -> u64 {
        Self::left(self.restored, now, params)
    }

    /// Notes an offence. Returns whether the allowance covers it.
    pub(crate) fn excuses(&mut self, offence: Offence, now: Round, params: &Params) -> bool {
        self.last = Some(offence);
        offence.is_lapse() && Self::spend(&mut self.restored, now, params)
    }

    /// Takes one from an allowance that is whole from the round `restored`, unless none is left.
    pub fn spend(restored: &mut Round, now: Round, params: &Params) -> bool {
        let is_left = Self::left(*restored, now, params) > 0;
        if is_left {
            *restored = now.max(*restored) + Self::restore_rounds(params);
        }
        is_left
    }

    fn left(restored: Round, now: Round, params: &Params) -> u64 {
        let used = (restored - now.0).0.div_ceil(Self::restore_rounds(params));
        Self::ALLOWANCE.saturating_sub(used)
    }

    fn restore_rounds(params: &Params) -> u64 {
        (Self::RESTORE_DAYS * 86_400_000).div_ceil(params.round_ms)
    }
}
