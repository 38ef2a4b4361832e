//! A replica's account of itself, for its operator and its metrics.

use lanternwire_post::talk::Loss;
use lanternwire_protocol::{Epoch, MailboxId, Round};
use serde::Serialize;

use crate::{Mailbox, Replica, Whereabouts};

#[derive(Clone, Debug, Default, Serialize)]
#[serde(tag = "role", rename = "mailbox")]
pub struct Status {
    /// `None` until a directory lists this replica and its store is open.
    pub mailbox: Option<MailboxId>,
    /// Where the newest directory lists its key.
    pub address: Option<String>,
    pub round: Round,
    pub epoch: Epoch,
    /// Whether it has caught up and holds a key and a card for the present.
    pub ready: bool,
    /// Whether it holds all that the peers which answer it do, and has copied both since it last lost mail.
    pub caught_up: bool,
    /// Whether most witnesses have told it the time since it started.
    pub clock_locked: bool,
    pub wall_error_ms: i64,
    pub disk_failing: bool,
    /// Whether it is offered more cells than its ration, and refuses some.
    pub flooded: bool,
    /// What is wrong, and what to do about it.
    pub problems: Vec<String>,
    pub key_periods: usize,
    pub packets: u64,
    /// Packets that it turned away because its ration was spent.
    pub refused_packets: u64,
    pub slices: u64,
    pub refused_slices: u64,
    pub lapsed_slices: u64,
    pub slices_waiting: usize,
    pub open_commits: usize,
}

impl Mailbox {
    pub fn report(&self) -> Status {
        let clock = self.follower.clock();
        let mut status = Status {
            address: self.listed_at().map(ToString::to_string),
            epoch: self.follower.newest().epoch,
            clock_locked: clock.is_locked(),
            wall_error_ms: self.wall_error_ms,
            ..self.replica.as_ref().map(Replica::report).unwrap_or_default()
        };
        status.ready &= self.is_where_listed();
        if let Some(outdated) = self.follower.outdated() {
            status.ready = false;
            status.problems.push(outdated);
        }
        // Whatever else it would report follows from having no links.
        if let Whereabouts::Left(why) | Whereabouts::Uncalled(why) = &self.whereabouts {
            return Status { problems: vec![why.clone()], ..status };
        }
        if self.follower.has_moved() {
            status.problems.push(
                "Its address has changed since it started. If this is the old server, stop it, and \
                 keep its folder until the new one is ready. If it is at the new address, restart it."
                    .into(),
            );
        }
        if let Whereabouts::Elsewhere(why) = &self.whereabouts {
            status.problems.push(why.clone());
        }
        if !clock.is_settled(Default::default()) {
            status.problems.push(
                "No witness has told it the time. Check this machine's date and its network."
                    .into(),
            );
        } else if !self.hears_witnesses && (self.replica.is_some() || self.unopened.is_some()) {
            status.problems.push(
                "Most witnesses don't answer, so its directory may be out of date. Check its \
                 network. If they have all moved, it needs one relay that it knew to be running."
                    .into(),
            );
        }
        if let Some((error, _)) = &self.unopened {
            status.disk_failing = true;
            status.problems.push(format!("It can't open its store: {error}"));
        } else if self.replica.is_none() {
            status.problems.push("The newest directory that it has doesn't list this replica. If its newsroom has \
                 replaced it, stop it. If it is new and its petition has taken effect, check its network."
                    .into());
        }
        status
    }
}

impl Replica {
    fn report(&self) -> Status {
        let (totals, pools) = (&self.totals, &self.shelf.pools);
        let keyed = self.keys.secrets(totals.round).next().is_some();
        let card = self.papers.card.as_ref();
        let is_readable = card.is_some_and(|card| card.body.lapses > totals.round);
        let disk_failing = self.disk.is_failing()
            || self.keys.is_unsaved()
            || pools.is_failing()
            || self.shelf.tables.is_failing();
        let has_bad_sector = self.depot.has_bad_sector() || pools.has_bad_sector();
        let flooded = self.is_flooded;
        let problems = [
            (
                disk_failing,
                "Its disk is full or failing, so tips are stored only while both other replicas \
                 work. Free some room.",
            ),
            (
                has_bad_sector,
                "Its disk can't read some stored mail, so it copies that from the other replicas. \
                 Replace the disk, and start it with an empty data folder.",
            ),
            (
                self.depot.is_damaged() || pools.is_damaged || self.shelf.loose.opened_short,
                "Some stored mail was damaged, so it copies that from the other replicas. Check \
                 the disk.",
            ),
            (
                flooded,
                "It is offered more mail than it has room for, so tips may be slow to get in. Tell \
                 the newsroom. If it isn't junk, the coalition must raise `mailbox_cells`.",
            ),
            (
                self.is_whole && self.origin.loss != Loss::None,
                "It has lost mail, and can't reach a replica that may hold the other copy. If it began on \
                 an empty or old disk, it takes no tips meanwhile. Start that replica. If it is gone for \
                 good, replace it now, with `coalition submit --lost`. This one is ready only after that.",
            ),
            (
                self.has_caught_up() && !self.has_quorum(),
                "Each replica that it reaches has lost its disk and has yet to copy the others, so it takes \
                 no tips. See what their statuses advise.",
            ),
            (
                !self.is_whole || !self.is_current(),
                "It is copying from the other replicas, or can't reach them.",
            ),
            (
                self.is_denied,
                "Another replica fails to hand over some of its mail, or this machine's date is behind. \
                 See what the others' statuses advise.",
            ),
            (!keyed, "It has no key for today. Open the newsroom's desk, which sends them."),
            (
                keyed && !is_readable,
                "The newsroom has no reading key, so sources can't write. Open its desk, which \
                 sends one.",
            ),
        ];
        Status {
            mailbox: Some(self.mailbox),
            round: totals.round,
            ready: keyed && is_readable && self.may_answer() && self.has_caught_up(),
            caught_up: self.has_caught_up(),
            disk_failing: disk_failing || has_bad_sector,
            flooded,
            problems: problems.iter().filter(|one| one.0).map(|one| one.1.to_owned()).collect(),
            key_periods: self.keys.periods().len(),
            packets: totals.packets,
            refused_packets: self.ration.refused,
            slices: totals.slices,
            refused_slices: totals.refused_slices + self.backlog.refused,
            lapsed_slices: self.backlog.lapsed,
            slices_waiting: self.backlog.waiting(),
            open_commits: self.commits.len(),
            ..Status::default()
        }
    }
}
