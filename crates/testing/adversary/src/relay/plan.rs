//! What a hostile relay is told to do.

use std::collections::BTreeSet;
use std::ops::Range;

use lanternwire_protocol::{MailboxId, NodeId, Round};

use crate::names::behaviours;

/// One hostile relay's orders.
#[derive(Clone, Debug)]
pub struct Plan {
    pub behaviour: Behaviour,
    /// Of packets, answers or batches, whichever the behaviour acts on.
    pub share: f64,
    /// The rounds whose batches it cheats on.
    pub rounds: Range<Round>,
    /// It harms one packet, answer or batch, and no more.
    pub once: bool,
    /// Every hostile relay and witness. It shields them all.
    pub colluders: BTreeSet<NodeId>,
    /// The newsroom whose slices it keeps.
    pub newsroom: Option<MailboxId>,
}

impl Plan {
    /// Cheats on everything, always and alone.
    pub fn new(behaviour: Behaviour) -> Self {
        let rounds = Round(0)..Round(u64::MAX);
        Self {
            behaviour,
            share: 1.0,
            rounds,
            once: false,
            colluders: BTreeSet::new(),
            newsroom: None,
        }
    }

    /// No orders yet. Until it gets some, the relay is honest in every way.
    pub fn dormant() -> Self {
        Self { rounds: Round(0)..Round(0), ..Self::new(Behaviour::Accomplice) }
    }

    pub(super) fn is_dormant(&self) -> bool {
        self.rounds.is_empty() && self.colluders.is_empty()
    }
}

behaviours! {
    "relay";
    /// Leaves packets out of its output.
    AckThenDrop = "ack_then_drop",
    /// Moves packets to the next round's output.
    AckThenDelay = "ack_then_delay",
    /// Alters packets.
    Corrupt = "corrupt",
    /// Alters answers on the way back.
    GarbleAnswer = "garble_answer",
    /// Drops packets and answers no query.
    Stonewall = "stonewall",
    /// Drops the packets of chosen phones, which it can only as an entry that a gateway tells of them.
    TargetSource = "target_source",
    /// Signs two receipts for a round under one boot id.
    Equivocate = "equivocate",
    /// Acknowledges a batch, then is silent about it.
    Withhold = "withhold",
    /// Ignores batches or, as an entry, phones.
    DropNoAck = "drop_no_ack",
    /// Sends batches just before or after a deadline.
    LateForward = "late_forward",
    /// Files a notice against a neighbour that answered.
    FalseNotice = "false_notice",
    /// Sends old packets and batches again.
    Replay = "replay",
    /// Harms nothing itself, but shields its colluders and answers no query.
    Accomplice = "accomplice",
    /// Drops packets, then files a false notice so that phones retry and don't complain.
    DropThenNotice = "drop_then_notice",
    /// As an entry, drops packets and shows their phones, and nobody else, a false notice.
    PrivateNotice = "private_notice",
    /// Sends digest lists only to colluders, so that no honest relay could prove what they drop.
    HideLists = "hide_lists",
    /// Sends a second batch and a second set of answers under a new boot id, to make an honest
    /// neighbour sign twice or show its shuffle.
    FeignRestart = "feign_restart",
    /// Passes each later list on late, publishes no step and keeps the answers, to set the timers
    /// of the honest hops before it against each other.
    Dribble = "dribble",
    /// Grants no room, to keep its cascade shut without being named.
    Shirk = "shirk",
    /// Drains after each draw, and keeps offering itself.
    DrainAndStay = "drain_and_stay",
    /// As an entry, handles packets truly, and keeps their answers from the gateways.
    KeepAnswers = "keep_answers",
    /// Ignores other relays, and answers witnesses.
    WitnessesOnly = "witnesses_only",
    /// As an exit, keeps one newsroom's slice until a witness asks.
    FailSlice = "fail_slice",
    /// As an exit, drops that slice and feigns a restart.
    RefuseSlice = "refuse_slice",
    /// Is as slow as it can be without a notice.
    Dawdle = "dawdle",
    /// As an entry, tells every batch's phones that it is stalling, so that they upload twice.
    CryWolf = "cry_wolf",
    /// Ignores batches, and answers every question. As an entry it sends none.
    Deaf = "deaf",
    /// Ignores the batches that cross a link in pieces, and carries the rest. As an entry it behaves.
    DeafLong = "deaf_long",
    /// Is deaf, and dates its pings four rounds back, so that it seems to have stopped.
    Backdate = "backdate",
    /// Keeps its receipts and answers for most of a round. As an entry it offers the least room.
    Choke = "choke",
    /// Chokes, but as an entry offers no room at all.
    Strangle = "strangle",
    /// Refuses a part that doesn't exist, so that bulletins list its working cascade as closed.
    Divert = "divert",
    /// Fails a slice, so that a gateway can take the word of the outage out of one phone's answer.
    Strip = "strip",
    /// Disputes an honest neighbour as soon as it is placed.
    Quarrel = "quarrel",
    /// Is deaf, and always says that its own line is swamped.
    FeignSetback = "feign_setback",
    /// Is always as slow as the least line allows, and chokes in as many rounds as bring no dispute.
    Limp = "limp",
    /// Loses every batch on its link with a colluder, and neither ever disputes.
    Feud = "feud",
    /// As an entry, takes no packet, sends empty batches, and shows its mates no placard.
    Unposted = "unposted",
    /// As an entry, offers the least room, keeps every answer, and pretends not to hear the second hop.
    Hoard = "hoard",
    /// As an entry, drops two packets in five and three answers in ten, and all in some rounds.
    Skim = "skim",
    /// As an entry, sends no batch in one round of four.
    Stutter = "stutter",
    /// As an entry, closes every round, and sends empty batches.
    Idle = "idle",
    /// Files a false notice for each batch, and keeps that batch or, as an exit, its answers.
    NoticeAndStall = "notice_and_stall",
    /// Always grants room, and keeps all that comes for as long and as often as brings no dispute.
    GrantAndStall = "grant_and_stall",
    /// As an entry, keeps all news from gateways until their phones have ridden. It loses nothing.
    ForceRides = "force_rides",
    /// The most damaging mix that is known. It drains whenever that is free, and is otherwise deaf, so that it takes a neighbour with it.
    Obstruct = "obstruct",
}

impl Behaviour {
    /// Whether it only stands in the way, with nothing that the judge could convict.
    pub fn obstructs(self) -> bool {
        self >= Self::DrainAndStay
    }

    /// Whether it signs one of the three lies, so that any harm must end in expulsion.
    pub fn lies(self) -> bool {
        use Behaviour::*;
        matches!(
            self,
            AckThenDrop
                | AckThenDelay
                | Corrupt
                | GarbleAnswer
                | Stonewall
                | TargetSource
                | Equivocate
        )
    }
}
