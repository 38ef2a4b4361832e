//! Whether tips can reach the desk, and what needs doing, in plain words.

use lanternwire_inbox::BACKLOG_BYTES;
use lanternwire_inbox::PERIODS_AHEAD;
use serde::Serialize;

use crate::access::{Access, OVERDUE_DAYS};
use crate::thread::Thread;
use crate::{CanaryReport, Day, Desk, Error, GRACE_DAYS, ReadOnly, Report};

/// How long after the last backup the desk asks for another.
const BACKUP_DAYS: u32 = 30;

/// How long a desk that has just opened waits for its mailbox before it calls that an outage.
pub(crate) const REACHING_ROUNDS: u64 = 4;

/// The worst thing that is known of the way from a phone to this desk's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Line {
    DiskFailing,
    /// New tips go to another desk.
    Displaced,
    /// It gets new tips, but another copy has written since, so it sends nothing.
    LeftBehind,
    MailboxUnreachable,
    MailboxStalled,
    /// See [`Desk::awaits_lost_tips`].
    TipsLost,
    Fetching,
    CanaryMissing,
    Reaching,
    Untested,
    Open,
}

impl Line {
    /// Whether no mail can pass between the desk and its mailbox.
    pub(crate) fn is_cut(self) -> bool {
        matches!(self, Self::MailboxUnreachable | Self::MailboxStalled)
    }

    pub fn headline(self) -> &'static str {
        match self {
            Self::DiskFailing => "The disk is full or failing",
            Self::Displaced => "Another desk gets the tips",
            Self::LeftBehind => "This copy of the desk only reads",
            Self::MailboxUnreachable => "Mailbox unreachable",
            Self::MailboxStalled => "The mailbox can't store",
            Self::TipsLost => "Lost tips are still to come",
            Self::Fetching => "Fetching tips…",
            Self::CanaryMissing => "Tips may not get through",
            Self::Reaching => "Reaching the mailbox…",
            Self::Untested => "Testing the line…",
            Self::Open => "The line is open",
        }
    }
}

impl Desk {
    pub fn line(&self) -> (Line, CanaryReport) {
        let inbox = self.inbox.summary();
        let canary = self.canary.report(inbox.round);
        let line = match canary {
            _ if self.is_disk_failing() => Line::DiskFailing,
            _ if inbox.displaced || self.is_succeeded() => Line::Displaced,
            _ if inbox.read_only == Some(ReadOnly::LeftBehind) => Line::LeftBehind,
            _ if self.has_tried() && inbox.replicas_up < inbox.replicas.min(2) => {
                Line::MailboxUnreachable
            }
            _ if self.has_tried() && inbox.stalled => Line::MailboxStalled,
            _ if inbox.recall_waits => Line::TipsLost,
            _ if inbox.caught_up
                && (inbox.tips_waiting > 0 || inbox.bytes_waiting > BACKLOG_BYTES) =>
            {
                Line::Fetching
            }
            CanaryReport::Missing { .. } => Line::CanaryMissing,
            _ if !inbox.caught_up => Line::Reaching,
            CanaryReport::Arrived { .. } => Line::Open,
            _ => Line::Untested,
        };
        let cut = line.is_cut();
        (line, if cut && canary != CanaryReport::Off { CanaryReport::Grounded } else { canary })
    }

    /// What a listing lacks even when the desk has fetched all that it can, and what to do about it.
    pub fn missing_tips(&self) -> Option<&'static str> {
        let reasons = [
            (self.is_succeeded(), "that lacks later tips, since the newsroom has a new root key"),
            (
                self.inbox.read_only() == Some(ReadOnly::ShutOut),
                "that lacks later tips, since this desk lacks the key of the newsroom's present \
                 generation; see `desk status`",
            ),
            (
                self.inbox.summary().displaced,
                "that may lack later tips, since this desk lacks the key that sources write to; \
                 see `desk status`",
            ),
            (
                self.awaits_lost_tips(),
                "that may lack tips which the mailbox has lost; see `desk status`",
            ),
            (self.leaves_tips(), "that lacks some tips; make room, and try again"),
        ];
        reasons.into_iter().find_map(|(holds, why)| holds.then_some(why))
    }

    /// Whether the mailbox may have lost tips that phones have yet to be asked for.
    pub fn awaits_lost_tips(&self) -> bool {
        self.inbox.summary().recall_waits
    }

    pub(crate) fn is_disk_failing(&self) -> bool {
        self.unsaved.failing || self.inbox.summary().disk_failing
    }

    /// Whether it writes nothing to its mailbox.
    pub fn only_reads(&self) -> bool {
        self.inbox.read_only().is_some()
    }

    /// Whether a directory has listed another root key in its newsroom's place.
    pub fn is_succeeded(&self) -> bool {
        self.settings.newsroom.root != self.settings.keys.root()
    }

    pub(crate) fn check_can_send(&self) -> Result<(), Error> {
        match self.settings.later.0.closes.0 {
            _ if self.is_succeeded() => Err(Error::Succeeded),
            Some(ends) if ends <= self.now => Err(Error::Closed),
            _ => Ok(()),
        }
    }

    /// Whether it has letters or erasures for a mailbox that can take them.
    pub fn is_posting(&self) -> bool {
        let is_cut = self.line().0.is_cut();
        (self.inbox.has_unposted() || self.owes_an_erasure()) && !is_cut && !self.is_succeeded()
    }

    /// The bytes and tips that wait, and the pages of tables that have gone, as far as they bring the
    /// desk nearer to idle. A pool comes and a table goes in every period, whatever is stuck. So
    /// pools don't count while the disk fails, nor any table after the one that was owed.
    pub(crate) fn progress(&self, last: (u64, usize, Option<u64>)) -> (u64, usize, Option<u64>) {
        let inbox = self.inbox.summary();
        let pages = last.2.and(self.inbox.owes_a_table().then_some(inbox.table_pages));
        match self.is_disk_failing() {
            true => (last.0, last.1, pages),
            false => (inbox.bytes_waiting, inbox.tips_waiting, pages),
        }
    }

    /// Why replies stay queued, if it is for lack of room at the mailbox.
    pub fn full_table(&self) -> Option<String> {
        let left = Some(self.inbox.summary().replies_left).filter(|left| *left > 0)?;
        Some(format!(
            "Replies that stay queued because the table of waiting replies is full: {left}. They \
             go when older ones expire or are erased."
        ))
    }

    pub fn hears_every_replica(&self) -> bool {
        let inbox = self.inbox.summary();
        inbox.replicas_up == inbox.replicas
    }

    fn has_tried(&self) -> bool {
        self.inbox.summary().caught_up || self.waited
    }

    /// Warnings of files that were found damaged. Those of a mended one last only until it is locked.
    pub fn damage(&self) -> Vec<String> {
        let mut warnings = Vec::new();
        if self.store.has_mended {
            warnings.push(
                "One of the desk's files was damaged or missing, and its second copy has replaced it. \
                 Check the disk, and make a backup."
                    .into(),
            );
        }
        warnings.extend(self.store.damaged.iter().map(|file| {
            format!(
                "Some threads were lost in a damaged or missing file. Tips that the mailbox still held are \
                 back. For the rest, restore a backup into another folder. This warning stays \
                 until data/{file} is moved out of the desk's folder."
            )
        }));
        warnings
    }

    pub(crate) fn warnings(&self, report: &Report, mine: Access) -> Vec<String> {
        let Report { replicas_up, replicas, canary, line, .. } = report;
        let mut warnings = Vec::new();
        if self.is_disk_failing() {
            warnings.push(
                "The disk is full or failing. New tips wait at the mailbox until there is room."
                    .into(),
            );
        }
        let read_only = self.inbox.read_only().filter(|_| !self.is_succeeded());
        warnings.extend(read_only.map(|why| explain(why).to_owned()));
        if self.awaits_lost_tips() && read_only.is_some() {
            warnings.push(
                "The mailbox has lost mail. Phones are asked to send their tips again only by the desk \
                 that writes."
                    .into(),
            );
        } else if self.awaits_lost_tips() {
            warnings.push(
                "The mailbox keeps losing its mail, so phones have yet to be asked for their tips again. \
                 Mend its disks. Then `lanternwire desk rotate` asks them at once."
                    .into(),
            );
        }
        if self.is_succeeded() {
            warnings.push(
                "The coalition has replaced the newsroom's root key. This desk keeps its threads, \
                 but gets no more tips and can send no reply. Use the desk that has the new key."
                    .into(),
            );
        } else if self.check_can_send().is_err() {
            warnings.push(
                "The newsroom has closed. This desk keeps its threads, but gets no more tips and \
                 can send no reply."
                    .into(),
            );
        } else if let Some(advice) = self.other_releases.advice() {
            warnings.push(advice);
        } else if self.has_tried() && replicas_up < replicas {
            warnings.push(format!(
                "{replicas_up} of {replicas} mailbox replicas answer, and tips need two. Check \
                 this machine's connection, then tell whoever runs them. If they and the witnesses have \
                 all moved, put a newly exported genesis.bin in the desk's folder."
            ));
        }
        if let (Some(ends), Ok(())) = (self.settings.later.0.closes.0, self.check_can_send()) {
            let ms = self.network.start_ms() + ends.0 * self.network.round_ms();
            let (hour, minute) = (ms / 3_600_000 % 24, ms / 60_000 % 60);
            warnings.push(format!(
                "The newsroom has closed, so only tips that were already on their way can come. \
                 Sources can fetch replies until {hour:02}:{minute:02} on {}.",
                Day::of(ms).in_words()
            ));
        }
        if self.has_tried() && self.inbox.summary().awaits_refill {
            warnings.push(
                "A mailbox replica has lost mail, so tips may be held up or missing until it has \
                 copied both of the others. Start any that is down, or have it replaced."
                    .into(),
            );
        } else if *line == Line::MailboxStalled {
            warnings.push(
                "The mailbox answers but can't store, so tips wait. Its disks may be full.".into(),
            );
        }
        warnings.extend(self.flood());
        warnings.extend(self.full_table());
        if let CanaryReport::Missing { .. } = canary {
            warnings.push(format!(
                "{canary}. Sources may not be getting through: check the coalition's status page."
            ));
        }
        warnings.extend(self.damage());
        if let Some((from, to)) = self.settings.later.0.attendance.gap {
            warnings.push(format!(
                "The desk fetched nothing between {} and {}. Tips from that time may have expired \
                 unread. Unlock it at least every two weeks.",
                from.in_words(),
                to.in_words()
            ));
        }
        if mine.hides_an_overdue_tip(self.today) {
            warnings.push(format!(
                "A tip that is restricted to others has been unread for {OVERDUE_DAYS} days or more. \
                 Ask your colleagues to look, and any who are away."
            ));
        }
        let is_past =
            |one: &&Thread| !one.deleted && one.lapses(report.retention_days) <= self.today;
        let doomed = mine.all().filter(is_past).filter_map(|one| {
            self.erased_on(one, self.today).filter(|day| day.0 <= self.today.0 + GRACE_DAYS + 1)
        });
        let doomed: Vec<Day> = doomed.filter(|day| *day > self.today).collect();
        if let Some(first) = doomed.iter().min() {
            warnings.push(format!(
                "Threads that are past the limit on their age: {}. From {} they are erased. Put a \
                 hold on any that must stay.",
                doomed.len(),
                first.in_words()
            ));
        }
        let keys = self.inbox.keys();
        if keys.has_adopted() && read_only.is_none() {
            warnings.push(
                "The mailbox lists a backup that this desk has no record of, and the desk now \
                 leaves its keys for it. That follows if this folder was put back from a copy or \
                 restored from an older backup. If not, someone has a copy of the desk: run \
                 `lanternwire desk take-over --key root.key`. Otherwise `lanternwire desk rotate \
                 --cut-off-backups` ends this warning. Make a new backup after either."
                    .into(),
            );
        }
        if keys.holds_root() && report.admin && read_only.is_none() && !self.is_succeeded() {
            warnings.push(
                "This desk's folder and its backups hold the newsroom's root key. To take it out, run \
                 `lanternwire desk take-over --key root.key`, and put that file and the new \
                 recovery.key away offline. Then make a new backup, and destroy the older ones."
                    .into(),
            );
        }
        // Half of the least time that a desk in touch with its mailbox ever has in hand.
        let params = &self.network.genesis().params;
        let notice = Day::of(
            params.round_ms * params.keep_rounds.min(PERIODS_AHEAD * params.key_rounds) / 2,
        );
        if let Some(day) = self.settings.lapses.filter(|day| day.0 < self.today.0 + notice.0) {
            warnings.push(format!(
                "The newsroom's keys last until {}, and then sources can't write. Leave the desk \
                 unlocked until it reaches its mailbox, which renews them.",
                day.in_words()
            ));
        }
        match self.settings.backed_up {
            _ if !report.admin => {}
            None => warnings.push(
                "No backup of this desk is on record. Make one: nobody can replace its keys."
                    .into(),
            ),
            Some(day) if day.0 + BACKUP_DAYS < self.today.0 => {
                warnings.push("The last backup is over a month old. Make another.".into())
            }
            Some(_) => {}
        }
        warnings
    }
}

/// Why a desk only reads, and what to do about it.
fn explain(why: ReadOnly) -> &'static str {
    match why {
        ReadOnly::ShutOut => {
            "Another desk has taken the newsroom over with its root key. This one keeps its threads, \
             but gets no more tips, and replies stay queued. If you know that desk, use it. To come \
             back to this one, run `lanternwire desk take-over --key root.key`. If nobody of yours \
             took over, the root key is stolen: ask the coalition to admit the newsroom under a new one."
        }
        ReadOnly::LacksKey => {
            "Another desk has the newsroom's key, and new tips go to it. This one only reads, so \
             replies stay queued. If you know that desk, use it. If this one came from a copy of the \
             folder, or from a backup that was cut off, or someone else has a copy, run \
             `lanternwire desk take-over --key root.key`. That shuts every other desk out, and opens \
             the tips that wait."
        }
        ReadOnly::Restored => {
            "This desk came from a backup, and only reads: it renews no key, and sends no queued reply, \
             receipt or erasure. If it is the newsroom's desk now, run `lanternwire desk take-over`. A \
             reply or a rotation from here takes over too."
        }
        ReadOnly::LeftBehind => {
            "Another copy of this desk has been used since this one, so this one only reads: it renews \
             no key, and replies stay queued. If this folder was put back, or that copy is done with, \
             run `lanternwire desk take-over`. If you know of no copy, someone has a copy of the desk: \
             add `--key root.key`, which shuts them out."
        }
    }
}
