//! What a witness tells its operator. It holds totals, and nothing about any one packet.

use lanternwire_protocol::{Epoch, MailboxId, NodeId, Round};
use serde::Serialize;

use crate::{Closed, Witness};

const DISK_ADVICE: &str =
    "Its disk is full or failing, so a restart would lose verdicts and proofs. Free some room.";
const UNSEATED: &str = "Its key holds no seat: it has been replaced, or its change is still to come. \
                        After a `rekey`, run the witness from the new folder.";

/// Totals are counted since this start. A flag is 0 or 1, so that it is a metric too.
#[derive(Clone, Debug, Serialize)]
#[serde(tag = "role", rename = "witness")]
pub struct Status {
    pub round: Round,
    pub epoch: Epoch,
    pub document: Epoch,
    pub reaches_quorum: u8,
    pub disk_failing: u8,
    /// What is wrong, and what to do about it.
    pub problems: Vec<String>,
    pub cascades: usize,
    pub closed_cascades: usize,
    /// The newsrooms whose mailbox has failed all of its latest loops.
    pub unreached_mailboxes: usize,
    /// Those that its bulletin tells phones to pass over. When most are silent, it lists none.
    pub listed_cascades: usize,
    pub crowd: Option<u32>,
    pub wall_error_ms: i64,
    pub loops_sent: u64,
    pub loops_intact: u64,
    pub loops_damaged: u64,
    pub mailbox_packets: u64,
    pub slices_waiting: usize,
    pub lapsed_slices: u64,
    pub refused_slices: u64,
    pub thrift: usize,
    pub rounds_behind: u64,
    pub requests: u64,
    pub requests_waiting: usize,
    /// Requests and complaints turned away because a queue was full.
    pub shed: u64,
    pub complaints: u64,
    pub examined: u64,
    pub jobs_waiting: usize,
    pub trails_fetched: u64,
    pub cases_open: usize,
    pub cases_opened: u64,
    pub verdicts_held: usize,
    pub false_evidence: u64,
    pub proofs: u64,
    pub cuts: u64,
    pub carried: u64,
    pub silences: u64,
    pub closings: Vec<Closed>,
    #[serde(flatten)]
    pub gateway: lanternwire_gateway::Totals,
}

impl Witness {
    /// Whether a relay, replica or witness has pinged lately.
    pub fn hears(&self, server: NodeId) -> bool {
        self.station.hears(server)
    }

    /// Whether its loops still get to that mailbox. Replicas may ping, and yet take no slice.
    pub fn reaches(&self, mailbox: MailboxId) -> bool {
        self.loops.reach(mailbox)
    }

    /// Until then, a server that it doesn't hear may well be running.
    pub fn has_taken_roll(&self) -> bool {
        self.station.has_taken_roll()
    }

    pub fn describe(&self) -> Status {
        let Self { station, mailbox, port, loops, examiner, cases, charges, strain, .. } = self;
        let running = station.follower.running(station.round);
        let is_seated = station.follower.newest().is_witness(station.identity.id());
        Status {
            round: station.round,
            epoch: running.epoch,
            document: station.liaison.latest().epoch(),
            reaches_quorum: station.reached_quorum.into(),
            disk_failing: self.disk_failing.into(),
            problems: (self.disk_failing.then(|| DISK_ADVICE.to_owned()).into_iter())
                .chain((!is_seated).then(|| UNSEATED.to_owned()))
                .chain(station.liaison.damage())
                .chain(station.follower.outdated())
                .collect(),
            cascades: running.cascades.len(),
            crowd: self.crowd(),
            closed_cascades: (0..running.cascades.len() as u16)
                .filter(|cascade| {
                    !self.health(running.epoch, *cascade).carries(running, station.round)
                })
                .count(),
            unreached_mailboxes: running
                .newsroom_mailboxes()
                .filter(|(id, _)| !self.reaches(*id))
                .count(),
            listed_cascades: (self.listings.current(station).iter())
                .find(|one| one.round == station.round)
                .map_or(0, |one| one.closed.iter().count()),
            wall_error_ms: self.wall_error_ms,
            loops_sent: loops.sent,
            loops_intact: loops.intact,
            loops_damaged: loops.damaged,
            mailbox_packets: mailbox.packets,
            slices_waiting: mailbox.backlog.waiting(),
            lapsed_slices: mailbox.backlog.lapsed,
            refused_slices: mailbox.backlog.refused,
            thrift: strain.thrift(),
            rounds_behind: strain.rounds_behind,
            requests: port.requests,
            requests_waiting: port.waiting(),
            shed: port.shed + examiner.shed,
            complaints: mailbox.complaints,
            examined: examiner.examined,
            jobs_waiting: examiner.waiting(),
            trails_fetched: examiner.fetched(),
            cases_open: cases.len(),
            cases_opened: cases.opened,
            verdicts_held: cases.verdicts.len(),
            false_evidence: self.accounts.forgeries + charges.false_evidence,
            proofs: charges.proofs,
            cuts: charges.cuts + cases.losses,
            carried: cases.carried,
            silences: cases.silences,
            gateway: self.gateway.totals(),
            closings: charges.closures.history(),
        }
    }
}
