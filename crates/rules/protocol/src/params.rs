//! The network's parameters, and everything derived from them.

use std::io::{self, Read, Write};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{MAX_LANES, Round, Rules, Schedule, Share};

/// Set in a charter and repeated in each directory. Every period is counted in rounds, because
/// an epoch can run over for days.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(default = "Params::proposed", deny_unknown_fields)]
pub struct Params {
    /// In a directory, the rules that built it. In a genesis, the oldest that a directory may follow.
    #[serde(alias = "peel_version")]
    pub rules: Rules,
    pub round_ms: u64,
    pub epoch_rounds: u64,
    /// How long before an epoch is due the authorities report.
    pub lead_rounds: u64,
    /// A phone that runs all the time off screen sends once in this many rounds.
    pub slot_rounds: u64,
    /// The width: cohorts that share a round. A charter gives the first, and then it follows the load.
    pub lanes: u16,
    /// As stated. Packets go by [`Params::room_in`].
    pub room_in: u16,
    /// As stated. Answers go by [`Params::room_out`].
    pub room_out: u16,
    /// The most packets that an entry takes in a round.
    pub max_batch: u32,
    /// The most batches that a relay holds in one cascade before they return.
    pub max_in_flight: u8,
    /// The most packets that a hop adds to a batch: up to four loops, and then noise. A directory
    /// raises a charter's [`Params::WITH_NOISE`] to what its mailboxes need.
    pub relay_loops: u16,
    /// The fewest loops that each witness sends into each cascade in each round.
    pub witness_loops: u16,
    /// The life of a mailbox key.
    pub key_rounds: u64,
    /// How long relays keep digest lists.
    pub list_rounds: u64,
    /// How long signed statements, tips and replies are kept.
    pub keep_rounds: u64,
    /// The least line that a relay must have, in bytes a second each way. Rules 1 and 2 can't state
    /// one, and have the default.
    pub least_line: u64,
    /// The chance that a phone has a blank stored, with these `lanes`. Rules 1 to 4 can't state one, and
    /// store all.
    pub stored_share: Share,
    /// A mailbox's ration: the cells that it takes in a second, on average. Rules 1 to 5 can't state
    /// one, and have the default.
    pub mailbox_cells: u32,
}

/// The encoding: these fields in order, and then those that the `rules` add.
macro_rules! layout {
    ($($field:ident),*) => {
        impl BorshSerialize for Params {
            fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
                $(BorshSerialize::serialize(&self.$field, writer)?;)*
                if self.rules.has_third_layout() {
                    BorshSerialize::serialize(&self.least_line, writer)?;
                }
                if self.rules.has_fifth_layout() {
                    BorshSerialize::serialize(&self.stored_share, writer)?;
                }
                if self.rules.has_sixth_layout() {
                    BorshSerialize::serialize(&self.mailbox_cells, writer)?;
                }
                Ok(())
            }
        }

        impl BorshDeserialize for Params {
            fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
                let mut params = Self {
                    $($field: BorshDeserialize::deserialize_reader(reader)?,)*
                    least_line: Self::USUAL_LINE,
                    stored_share: Share::ALL,
                    mailbox_cells: Self::USUAL_CELLS,
                };
                if params.rules.has_third_layout() {
                    params.least_line = u64::deserialize_reader(reader)?;
                }
                if params.rules.has_fifth_layout() {
                    params.stored_share = Share::deserialize_reader(reader)?;
                }
                if params.rules.has_sixth_layout() {
                    params.mailbox_cells = u32::deserialize_reader(reader)?;
                }
                Ok(params)
            }
        }
    };
}
layout! {
    rules, round_ms, epoch_rounds, lead_rounds, slot_rounds, lanes, room_in, room_out, max_batch,
    max_in_flight, relay_loops, witness_loops, key_rounds, list_rounds, keep_rounds
}

/// Those of the first release, which tests and simulations start from. Whatever people leave out of a
/// charter is [`Params::proposed`].
impl Default for Params {
    fn default() -> Self {
        Self {
            rules: Rules::FIRST,
            round_ms: 4000,
            epoch_rounds: 900,
            lead_rounds: 6,
            slot_rounds: 12,
            lanes: 60,
            room_in: Self::LEAST_ROOM_IN,
            room_out: Self::LEAST_ROOM_OUT,
            max_batch: 32_000,
            max_in_flight: 8,
            relay_loops: 4,
            witness_loops: 8,
            key_rounds: 21_600,
            list_rounds: 1800,
            keep_rounds: 648_000,
            least_line: Self::USUAL_LINE,
            stored_share: Share::ALL,
            mailbox_cells: Self::USUAL_CELLS,
        }
    }
}

/// A parameter outside its range.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{name} is {value}; set it between {least} and {most}")]
pub struct BadParam {
    pub name: &'static str,
    pub value: u64,
    pub least: u64,
    pub most: u64,
}

impl Params {
    /// The shortest epoch, whether a draw or a repair began it.
    pub const LEAST_EPOCH_ROUNDS: u64 = 10;

    /// The bytes of trails that a relay reads in a second to answer one server's questions.
    pub const ANSWER_RATE: u64 = 4 << 20;

    /// With fewer phones in a batch, the status page and an alert warn the coalition.
    pub const LEAST_CROWD: u32 = 100;

    /// Of `relay_loops`, this many are loops and the rest is noise.
    pub const MOST_LOOPS: u16 = 4;

    /// The `relay_loops` with which hops add all the noise that the mailboxes need.
    pub const WITH_NOISE: u16 = 256;

    /// The highest `mailbox_cells`.
    pub const MOST_CELLS: u32 = 1_000_000;

    /// A cell with its tag, and the answer to one.
    const LEAST_ROOM_IN: u16 = 1218;
    const LEAST_ROOM_OUT: u16 = 505;

    /// 250 Mbit/s, which every charter has that is too old to state a line.
    const USUAL_LINE: u64 = 31_250_000;

    /// 50 Mbit/s, which most volunteers have. Relays on faster lines grant more room by themselves.
    const PROPOSED_LINE: u64 = 6_250_000;

    /// 53 GB a day, which is over three times what a busy network's mailbox stores.
    const USUAL_CELLS: u32 = 512;

    /// Nine hours: a phone may sleep for eight before it can complain of a run's last slot.
    const PROPOSED_LISTS: u64 = 8100;

    /// What a new coalition's charter proposes.
    pub fn proposed() -> Self {
        Self {
            rules: Rules::CURRENT,
            relay_loops: Self::WITH_NOISE,
            least_line: Self::PROPOSED_LINE,
            list_rounds: Self::PROPOSED_LISTS,
            ..Self::default()
        }
    }

    /// These parameters as a genesis holds them: under rules that can state them all.
    pub fn stated(self) -> Self {
        let needed = [
            (self.least_line != Self::USUAL_LINE, Rules::THIRD),
            (self.stored_share != Share::ALL, Rules::FIFTH),
            (self.mailbox_cells != Self::USUAL_CELLS, Rules::CURRENT),
        ];
        let needed = needed.into_iter().filter_map(|(is_needed, rules)| is_needed.then_some(rules));
        Self { rules: needed.fold(self.rules, Rules::max), ..self }
    }

    pub fn check(&self) -> Result<(), BadParam> {
        let ranges = [
            ("rules", self.rules.0.into(), Rules::FIRST.0.into(), Rules::CURRENT.0.into()),
            ("round_ms", self.round_ms, 100, 600_000),
            ("epoch_rounds", self.epoch_rounds, Self::LEAST_EPOCH_ROUNDS, 1_000_000),
            ("lead_rounds", self.lead_rounds, 2, self.epoch_rounds / 2),
            ("slot_rounds", self.slot_rounds, 1, 1_000_000),
            ("lanes", self.lanes.into(), 1, MAX_LANES.into()),
            ("room_in", self.room_in.into(), 400, 4000),
            ("room_out", self.room_out.into(), 250, 4000),
            ("max_batch", self.max_batch.into(), 16, 200_000),
            ("max_in_flight", self.max_in_flight.into(), 2, 16),
            ("relay_loops", self.relay_loops.into(), 0, Self::WITH_NOISE.into()),
            ("witness_loops", self.witness_loops.into(), 0, 256),
            ("key_rounds", self.key_rounds, 30, 100_000_000),
            ("list_rounds", self.list_rounds, 3 * Schedule::DELIVERY_ROUNDS, 100_000_000),
            ("keep_rounds", self.keep_rounds, self.list_rounds, 100_000_000),
            ("least_line", self.least_line, 10_000, 10_000_000_000),
            ("stored_share, in thousandths,", self.stored_share.0.into(), 1, Share::ALL.0.into()),
            ("mailbox_cells", self.mailbox_cells.into(), 1, Self::MOST_CELLS.into()),
        ];
        match ranges.into_iter().find(|(_, value, least, most)| value < least || value > most) {
            Some((name, value, least, most)) => Err(BadParam { name, value, least, most }),
            None => Ok(()),
        }
    }

    /// The first that differs, of those that no charter may change. They date what is stored, or size
    /// packets and the memory that servers set aside for them.
    pub fn fixed_change(&self, last: &Self) -> Option<&'static str> {
        let fixed = [
            ("round_ms", self.round_ms == last.round_ms),
            ("room_in", self.room_in == last.room_in),
            ("room_out", self.room_out == last.room_out),
            ("max_in_flight", self.max_in_flight == last.max_in_flight),
            ("key_rounds", self.key_rounds == last.key_rounds),
            ("list_rounds", self.list_rounds == last.list_rounds),
            ("keep_rounds", self.keep_rounds == last.keep_rounds),
        ];
        fixed.into_iter().find(|(_, is_same)| !is_same).map(|(name, _)| name)
    }

    /// The bytes that a packet carries to a mailbox. An earlier release's genesis may state too few.
    pub fn room_in(&self) -> usize {
        self.room_in.max(Self::LEAST_ROOM_IN).into()
    }

    /// The bytes that its answer carries back, likewise.
    pub fn room_out(&self) -> usize {
        self.room_out.max(Self::LEAST_ROOM_OUT).into()
    }

    /// A phone whose app is on screen, or in a run, sends once in this many rounds.
    pub fn active_rounds(&self) -> u64 {
        self.slot_rounds.min(4)
    }

    pub fn round(&self) -> Duration {
        self.rounds(1)
    }

    pub fn rounds(&self, count: u64) -> Duration {
        Duration::from_millis(self.round_ms.saturating_mul(count))
    }

    /// What an entry takes at most in a round of this `room`, since gateways can't keep exactly to their credit.
    pub fn most_taken(&self, room: usize) -> usize {
        self.max_packets(0).min(room * 5 / 4 + 100)
    }

    pub fn schedule(&self) -> Schedule {
        Schedule::new(self.round(), self.least_line)
    }

    /// The most packets that may cross `link` in one batch.
    pub fn max_packets(&self, link: usize) -> usize {
        self.max_batch as usize + link * usize::from(self.relay_loops)
    }

    /// What one witness sends into a batch of this size. Together they fill half of it, within bounds.
    pub fn witness_loops_in(&self, packets: u32, seats: usize) -> u16 {
        let share = u16::try_from(packets as usize / (2 * seats)).unwrap_or(u16::MAX);
        share.clamp(self.witness_loops, 3 * self.witness_loops)
    }

    /// Which of a mailbox's dated keys opens the packets of `round`.
    pub fn key_period(&self, round: Round) -> u64 {
        round.0 / self.key_rounds
    }
}
