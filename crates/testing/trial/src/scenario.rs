//! The scenario file. `docs/development/lab.md` describes each key. A parsed scenario is within its limits.

use std::collections::BTreeMap;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_protocol::{HOPS, MAX_AUTHORITIES, MAX_MAILBOXES, MAX_RELAYS};
use serde::{Deserialize, Serialize};

use crate::{LineBlock, Provider, Region};

/// The longest time that a scenario may name, in seconds.
const MAX_SECONDS: f64 = 604_800.0;
const MAX_RATE: f64 = 10_000_000.0;
const MAX_PHONES: f64 = 100_000_000.0;
/// Each is a machine of its own, and in the lab a process.
const MAX_REAL_PHONES: u32 = 10_000;
const MAX_TIP_BYTES: f64 = 65_536.0;
/// Each instance is a site of its own, since the lab has no load balancer.
const MAX_GATEWAYS: f64 = lanternwire_protocol::MAX_SITES as f64;
pub(crate) const MAX_MBIT_S: f64 = 100_000.0;
pub(crate) const MAX_RTT_MS: f64 = 10_000.0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub name: String,
    pub seed: u64,
    pub duration_s: f64,
    /// The fewest packets in a part, so that a small crowd can fill several.
    #[serde(default)]
    pub part_packets: Option<usize>,
    /// The least and the most that a message takes in the simulator, in place of what the seed draws.
    #[serde(default)]
    pub delay_ms: Option<[u32; 2]>,
    pub network: Sizes,
    #[serde(default)]
    pub limits: Option<Limits>,
    #[serde(default, rename = "region")]
    pub regions: Vec<Region>,
    #[serde(default, rename = "line")]
    pub lines: Vec<LineBlock>,
    #[serde(default, rename = "provider")]
    pub providers: Vec<Provider>,
    pub traffic: Traffic,
    #[serde(default, rename = "spike")]
    pub spikes: Vec<Spike>,
    #[serde(default, rename = "fault")]
    pub faults: Vec<FaultBlock>,
    #[serde(default, rename = "adversary")]
    pub adversaries: Vec<Adversary>,
    /// Genesis parameters that replace the plan's own choices.
    #[serde(default)]
    pub params: toml::Table,
    /// Bounds on figures of the report, such as `"wait_rounds.p99"`, that the run must also meet.
    #[serde(default)]
    pub at_least: BTreeMap<String, f64>,
    #[serde(default)]
    pub at_most: BTreeMap<String, f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sizes {
    pub relays: u32,
    pub authorities: u32,
    /// Separate instances for each seat.
    #[serde(default)]
    pub gateways: u32,
    pub newsrooms: u32,
    pub round_ms: u64,
    pub epoch_rounds: u64,
}

/// What the wires between the nodes allow, whatever the nodes do.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// What each relay's line carries each way. Without it, lines only delay.
    pub relay_mbit_s: Option<f64>,
    /// The same for each of a seat's servers.
    pub seat_mbit_s: f64,
    /// Charged to a line, each way, for each new connection.
    pub connection_bytes: u32,
    pub rtt_ms: f64,
    /// The round trip between an honest phone and any server, if that is longer.
    pub phone_rtt_ms: f64,
    /// The share of an honest phone's IP packets that are lost, each way.
    pub phone_loss: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Traffic {
    pub phones: u32,
    /// How many of the phones run alone and as shipped, and keep writing tips.
    #[serde(default)]
    pub real_phones: u32,
    /// How often, on average, each phone is put to sleep and woken.
    #[serde(default = "usual_awake_s")]
    pub awake_s: f64,
    /// Packets a second from the phones that stay awake.
    #[serde(default)]
    pub rate: f64,
    /// Cold starts a second, each of which lasts `wake_s`.
    #[serde(default)]
    pub wakes_per_s: f64,
    #[serde(default = "usual_wake_s")]
    pub wake_s: f64,
    /// The least and the most that a waking phone has slept.
    #[serde(default = "usual_asleep_s")]
    pub asleep_s: [f64; 2],
    /// The share of waking phones that have only the genesis.
    #[serde(default)]
    pub new_share: f64,
    #[serde(default)]
    pub tip_share: f64,
    #[serde(default)]
    pub reply_share: f64,
    #[serde(default)]
    pub newsroom_zipf: f64,
    #[serde(default)]
    pub source_zipf: f64,
    #[serde(default = "usual_tip_bytes")]
    pub tip_bytes: [u32; 2],
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Spike {
    pub at_s: f64,
    pub for_s: f64,
    /// The first part of `for_s`, over which it rises evenly.
    #[serde(default)]
    pub ramp_s: f64,
    pub rate: Option<f64>,
    pub wakes_per_s: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FaultBlock {
    pub at_s: f64,
    pub kind: FaultKind,
    pub role: Option<FaultRole>,
    pub count: Option<u32>,
    /// In place of `role` and `count`, it falls on all that this provider hosts.
    pub provider: Option<String>,
    pub for_s: Option<f64>,
    pub every_s: Option<f64>,
    pub ms: Option<f64>,
    pub ppm: Option<f64>,
    /// Repeats take the nodes that this block has hit least, so that each has its turn.
    #[serde(default)]
    pub in_turn: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Adversary {
    pub role: HostileRole,
    pub behaviour: Behaviour,
    pub count: u32,
    #[serde(default)]
    pub from_s: f64,
    #[serde(default = "whole")]
    pub share: f64,
    /// The requests of each hostile client.
    #[serde(default = "usual_per_epoch")]
    pub per_epoch: u32,
    /// A hostile relay harms one packet, answer or batch, and no more.
    #[serde(default)]
    pub once: bool,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            relay_mbit_s: None,
            seat_mbit_s: 1000.0,
            connection_bytes: 1000,
            rtt_ms: 0.0,
            phone_rtt_ms: 0.0,
            phone_loss: 0.0,
        }
    }
}

impl Traffic {
    /// So many phones, with every other key as in a file that leaves it out.
    pub fn of(phones: u32) -> Self {
        toml::toml! { phones = phones }.try_into().expect("the other keys have defaults")
    }
}

fn usual_awake_s() -> f64 {
    300.0
}

fn usual_wake_s() -> f64 {
    25.0
}

fn usual_asleep_s() -> [f64; 2] {
    [900.0, 28_800.0]
}

fn usual_per_epoch() -> u32 {
    10
}

fn whole() -> f64 {
    1.0
}

fn usual_tip_bytes() -> [u32; 2] {
    [100, 1000]
}

/// An enum whose variants are written in snake case, in files and in messages.
macro_rules! words {
    ($(#[$doc:meta])* $name:ident { $($(#[$each:meta])* $variant:ident),* $(,)? }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
        #[serde(rename_all = "snake_case")]
        pub enum $name {
            $($(#[$each])* $variant),*
        }

        impl $name {
            pub const ALL: &[Self] = &[$(Self::$variant),*];
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                Serialize::serialize(self, f)
            }
        }
    };
}
pub(crate) use words;

words! {
    FaultKind {
        Kill,
        Restart,
        Pause,
        WipeDisk,
        OldDisk,
        FullDisk,
        Partition,
        ClockSkew,
        ClockDrift,
        /// A relay signs a drain, stops when it has finished, and starts again.
        Drain,
        /// Syncs fail and may drop what they held, and the process lives on.
        SyncFails,
        /// Nothing from outside reaches a gateway's public port. It does nothing to a relay, which has none.
        BlockPublicPort,
        /// Any disk call fails now and then, and the process lives on.
        FlakyDisk,
        /// A node runs on an empty disk, and then gets the one that it had back.
        OldDiskAfterEmpty,
        /// A desk is restored from any of its backups.
        Restore,
        /// A seat replaces its keys, and its servers start afresh.
        Rekey,
        /// A pause in which every clock stands still, as in a virtual machine.
        Freeze,
        /// A partition whose last round of messages arrives in one burst when it ends, as over TCP.
        Blackout,
    }
}

words! {
    FaultRole {
        Relay,
        Authority,
        Mailbox,
        Newsroom,
        /// All four roles, in proportion.
        Any,
        /// A seat's gateway. That is its witness, unless it has others.
        Gateway,
    }
}

words! {
    HostileRole { Relay, Authority, Mailbox, Client, Gateway }
}

words! {
    Behaviour {
        AckThenDrop,
        AckThenDelay,
        Corrupt,
        GarbleAnswer,
        Stonewall,
        TargetSource,
        Equivocate,
        Withhold,
        DropNoAck,
        LateForward,
        FalseNotice,
        Accomplice,
        DropThenNotice,
        PrivateNotice,
        FeignRestart,
        Dribble,
        Shirk,
        Replay,
        DrainAndStay,
        KeepAnswers,
        ShutDoor,
        Swallow,
        WitnessesOnly,
        FailSlice,
        RefuseSlice,
        LieAboutTime,
        ShiftTime,
        ReplayTime,
        Dawdle,
        CryWolf,
        Deaf,
        DeafLong,
        Backdate,
        Choke,
        Strangle,
        Divert,
        Strip,
        Echo,
        Quarrel,
        FeignSetback,
        Limp,
        Feud,
        Unposted,
        Hoard,
        Skim,
        Stutter,
        Idle,
        Smear,
        NoticeAndStall,
        GrantAndStall,
        ForceRides,
        Obstruct,
        Silent,
        Censor,
        Frame,
        RotateKeys,
        FalseIsolation,
        Malformed,
        RefuseExits,
    }
}

impl HostileRole {
    pub fn behaviours(self) -> Vec<Behaviour> {
        use Behaviour::*;
        use lanternwire_adversary::{gateway, relay};
        let named = |is_known: fn(&str) -> bool| {
            Behaviour::ALL.iter().copied().filter(|one| is_known(&one.to_string())).collect()
        };
        match self {
            Self::Relay => named(|name| name.parse::<relay::Behaviour>().is_ok()),
            Self::Gateway => named(|name| name.parse::<gateway::Behaviour>().is_ok()),
            Self::Authority => vec![Silent, Equivocate, Censor, Frame, RotateKeys],
            Self::Mailbox => vec![RefuseExits],
            Self::Client => vec![FalseIsolation, Malformed, Replay],
        }
    }
}

/// Why a scenario can't be run.
#[derive(Debug, thiserror::Error)]
pub enum BadScenario {
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    #[error("{key} is {value}; set it between {least} and {most}")]
    Range { key: String, value: f64, least: f64, most: f64 },
    #[error(transparent)]
    Param(#[from] lanternwire_protocol::BadParam),
    #[error("{0}")]
    Conflict(String),
}

impl Scenario {
    pub fn parse(text: &str) -> Result<Self, BadScenario> {
        let scenario: Self = toml::from_str(text.trim_start_matches('\u{feff}'))?;
        scenario.check()?;
        Ok(scenario)
    }

    /// The highest rate that any part of the run asks for.
    pub fn peak_rate(&self) -> f64 {
        self.spikes.iter().filter_map(|spike| spike.rate).fold(self.traffic.rate, f64::max)
    }

    pub fn peak_wakes(&self) -> f64 {
        let spikes = self.spikes.iter().filter_map(|spike| spike.wakes_per_s);
        spikes.fold(self.traffic.wakes_per_s, f64::max)
    }

    pub fn has_wakes(&self) -> bool {
        self.peak_wakes() > 0.0
    }

    pub fn rate_at(&self, seconds: f64) -> f64 {
        self.level_at(seconds, self.traffic.rate, |spike| spike.rate)
    }

    pub fn wakes_at(&self, seconds: f64) -> f64 {
        self.level_at(seconds, self.traffic.wakes_per_s, |spike| spike.wakes_per_s)
    }

    /// Of spikes that overlap, the last in the file counts.
    fn level_at(&self, seconds: f64, base: f64, peak: fn(&Spike) -> Option<f64>) -> f64 {
        let level = |spike: &Spike| {
            let (peak, since) = (peak(spike)?, seconds - spike.at_s);
            Some(if since < spike.ramp_s {
                base + (peak - base) * since / spike.ramp_s
            } else {
                peak
            })
        };
        let covering = self.spikes.iter().rev().filter(|spike| spike.span().contains(&seconds));
        covering.filter_map(level).next().unwrap_or(base)
    }

    pub(crate) fn check(&self) -> Result<(), BadScenario> {
        let Self { network, traffic, .. } = self;
        let [shortest, longest] = traffic.tip_bytes;
        within("duration_s", self.duration_s, 0.1, MAX_SECONDS)?;
        within("network.relays", network.relays, HOPS as f64, MAX_RELAYS as f64)?;
        within("network.authorities", network.authorities, 1.0, MAX_AUTHORITIES as f64)?;
        let mailboxes_left = MAX_MAILBOXES as f64 - f64::from(network.authorities);
        within("network.newsrooms", network.newsrooms, 1.0, mailboxes_left)?;
        within("network.gateways", network.gateways, 0.0, MAX_GATEWAYS)?;
        within("traffic.phones", traffic.phones, 1.0, MAX_PHONES)?;
        let most_real = traffic.phones.min(MAX_REAL_PHONES);
        within("traffic.real_phones", traffic.real_phones, 0.0, most_real.into())?;
        within("traffic.awake_s", traffic.awake_s, 0.1, 1e9)?;
        within("traffic.rate", traffic.rate, 0.0, MAX_RATE)?;
        within("traffic.wakes_per_s", traffic.wakes_per_s, 0.0, MAX_RATE)?;
        within("traffic.wake_s", traffic.wake_s, 0.1, 3600.0)?;
        let [least_sleep, most_sleep] = traffic.asleep_s;
        within("the first of traffic.asleep_s", least_sleep, 0.1, 1e9)?;
        within("the second of traffic.asleep_s", most_sleep, least_sleep, 1e9)?;
        within("traffic.new_share", traffic.new_share, 0.0, 1.0)?;
        within("traffic.tip_share", traffic.tip_share, 0.0, 1.0)?;
        within("traffic.reply_share", traffic.reply_share, 0.0, 1.0)?;
        within("traffic.newsroom_zipf", traffic.newsroom_zipf, 0.0, 20.0)?;
        within("traffic.source_zipf", traffic.source_zipf, 0.0, 20.0)?;
        within("the first of traffic.tip_bytes", shortest, 0.0, MAX_TIP_BYTES)?;
        within("the second of traffic.tip_bytes", longest, shortest.into(), MAX_TIP_BYTES)?;
        self.limits.as_ref().map_or(Ok(()), Limits::check)?;
        if let Some([least, most]) = self.delay_ms {
            within("the second of delay_ms", most, least.into(), 10_000.0)?;
            if self.has_wires() {
                let why = "delay_ms can't go with [limits], regions or lines; use their rtt_ms";
                return Err(BadScenario::Conflict(why.to_owned()));
            }
        }
        for (number, spike) in (1..).zip(&self.spikes) {
            within(&format!("at_s of spike {number}"), spike.at_s, 0.0, MAX_SECONDS)?;
            within(&format!("for_s of spike {number}"), spike.for_s, 0.0, MAX_SECONDS)?;
            within(&format!("ramp_s of spike {number}"), spike.ramp_s, 0.0, spike.for_s)?;
            if spike.rate.or(spike.wakes_per_s).is_none() {
                let why = format!("spike {number} needs `rate` or `wakes_per_s`");
                return Err(BadScenario::Conflict(why));
            }
            for (key, level) in [("rate", spike.rate), ("wakes_per_s", spike.wakes_per_s)] {
                within(&format!("{key} of spike {number}"), level.unwrap_or(0.0), 0.0, MAX_RATE)?;
            }
        }
        self.check_sites()?;
        (1..).zip(&self.faults).try_for_each(|(number, fault)| fault.check(number))?;
        (1..).zip(&self.adversaries).try_for_each(|(number, block)| block.check(number))?;
        self.check_hostile_count(HostileRole::Relay, network.relays)?;
        self.check_hostile_count(HostileRole::Mailbox, network.newsrooms * crate::REPLICAS)?;
        self.check_hostile_count(HostileRole::Gateway, network.authorities)?;
        self.check_hostile_count(HostileRole::Authority, network.authorities)
    }

    /// Whether bytes cross lines and distances.
    pub(crate) fn has_wires(&self) -> bool {
        self.limits.is_some() || !self.regions.is_empty() || !self.lines.is_empty()
    }

    fn check_hostile_count(&self, role: HostileRole, nodes: u32) -> Result<(), BadScenario> {
        let blocks = self.adversaries.iter().filter(|block| block.role == role);
        let hostile: f64 = blocks.map(|block| f64::from(block.count)).sum();
        within(&format!("the sum of the {role} adversaries' counts"), hostile, 0.0, nodes.into())
    }
}

impl Limits {
    fn check(&self) -> Result<(), BadScenario> {
        within("limits.phone_rtt_ms", self.phone_rtt_ms, 0.0, MAX_RTT_MS)?;
        within("limits.phone_loss", self.phone_loss, 0.0, 1.0)?;
        let mbit_s = |rate| within("limits.relay_mbit_s", rate, 0.1, MAX_MBIT_S);
        self.relay_mbit_s.map_or(Ok(()), mbit_s)?;
        within("limits.seat_mbit_s", self.seat_mbit_s, 0.1, MAX_MBIT_S)?;
        within("limits.connection_bytes", self.connection_bytes, 0.0, 65_536.0)?;
        within("limits.rtt_ms", self.rtt_ms, 0.0, MAX_RTT_MS)
    }
}

impl Spike {
    /// In seconds from time 0.
    pub fn span(&self) -> std::ops::Range<f64> {
        self.at_s..self.at_s + self.for_s
    }
}

impl FaultBlock {
    fn check(&self, number: usize) -> Result<(), BadScenario> {
        let ranges = [
            ("at_s", Some(self.at_s), 0.0, MAX_SECONDS),
            ("for_s", self.for_s, 0.0, MAX_SECONDS),
            ("every_s", self.every_s, 0.05, MAX_SECONDS),
            ("ms", self.ms, -1e12, 1e12),
            ("ppm", self.ppm, -500_000.0, 500_000.0),
        ];
        for (key, value, least, most) in ranges {
            let key = format!("{key} of fault {number}");
            value.map_or(Ok(()), |value| within(&key, value, least, most))?;
        }
        let lacks = match self.kind {
            _ if [self.role.is_some(), self.count.is_some()] != [self.provider.is_none(); 2] => {
                "either `role` and `count`, or `provider`"
            }
            FaultKind::ClockSkew if self.ms.is_none() => "`ms`, the size of the step",
            FaultKind::ClockDrift if self.ppm.is_none() => "`ppm`, the rate of the drift",
            FaultKind::Drain if self.role != Some(FaultRole::Relay) => "role = \"relay\"",
            FaultKind::Restore if self.role != Some(FaultRole::Newsroom) => "role = \"newsroom\"",
            FaultKind::Rekey if self.role != Some(FaultRole::Authority) => "role = \"authority\"",
            _ => return Ok(()),
        };
        Err(BadScenario::Conflict(format!("fault {number} is a {} and needs {lacks}", self.kind)))
    }
}

impl Adversary {
    fn check(&self, number: usize) -> Result<(), BadScenario> {
        within(&format!("from_s of adversary {number}"), self.from_s, 0.0, MAX_SECONDS)?;
        within(&format!("share of adversary {number}"), self.share, 0.0, 1.0)?;
        within(&format!("count of adversary {number}"), self.count, 0.0, MAX_PHONES)?;
        let known = self.role.behaviours();
        if known.contains(&self.behaviour) {
            return Ok(());
        }
        let known: Vec<_> = known.iter().map(Behaviour::to_string).collect();
        Err(BadScenario::Conflict(format!(
            "adversary {number}: the role {} has no behaviour {}; use one of {}",
            self.role,
            self.behaviour,
            known.join(", ")
        )))
    }
}

pub(crate) fn within(
    key: &str,
    value: impl Into<f64>,
    least: f64,
    most: f64,
) -> Result<(), BadScenario> {
    let value = value.into();
    if (least..=most).contains(&value) {
        return Ok(());
    }
    Err(BadScenario::Range { key: key.to_owned(), value, least, most })
}
