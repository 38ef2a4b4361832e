//! Whether tips can reach the desk, and what needs doing, in plain words.

use lanternwire_inbox::BACKLOG_BYTES;
use lanternwire_inbox::PERIODS_AHEAD;
use serde::Serialize;

use crate::thread::Thread;
use crate::{CanaryReport, Day, Desk, Error, GRACE_DAYS, Report};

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
            Self::MailboxUnreachable => "Mailbox unreachable",
            Self::MailboxStalled => "The mailbox can't store",
            Self::TipsLost => "Lost tips wait for a rotation",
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

    /// Whether a directory has listed another root key in its newsroom's place.
    pub fn is_succeeded(&self) -> bool {
        self.settings.newsroom.root != self.root.id()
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

    pub(crate) fn warnings(&self, report: &Report) -> Vec<String> {
        let Report { replicas_up, replicas, canary, line, .. } = report;
        let mut warnings = Vec::new();
        if self.is_disk_failing() {
            warnings.push(
                "The disk is full or failing. New tips wait at the mailbox until there is room."
                    .into(),
            );
        }
        if self.awaits_lost_tips() {
            warnings.push(
                "The mailbox has lost its mail over three times in five days, so phones have not been \
                 asked to send their tips again. Mend its disks, then run `lanternwire desk rotate`."
                    .into(),
            );
        }
        if self.inbox.summary().displaced {
            warnings.push(
                "Another desk has the newsroom's key, and new tips go to it. Replies that are \
                 written here stay queued. If you know that desk, \
                 use it. If this one came from a copy of the folder, or from a backup that was cut \
                 off, restore a later backup. If that desk is lost with its backups, run \
                 `lanternwire desk take-over`, and phones will send their unread tips again. If there has been no other desk, the root key is \
                 stolen: take over, and ask the coalition to admit the newsroom under a new one."
                    .to_owned(),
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
        let is_past =
            |one: &&Thread| !one.deleted && one.lapses(report.retention_days) <= self.today;
        let doomed = self.store.all().filter(is_past).filter_map(|one| {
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
        // A cut-off would displace the real desk, if this one is only being tried.
        if self.inbox.keys().has_adopted() && !self.inbox.keys().is_on_trial() {
            warnings.push(
                "The mailbox lists a backup that this desk has no record of, and the desk now \
                 leaves its keys for it. That follows if this folder was put back from a copy or \
                 restored from an older backup, or the backup was made on a full disk. If not, \
                 someone has a copy of the desk, and the root key needs replacing. To end this \
                 warning, run `lanternwire desk rotate --cut-off-backups` and make a new backup."
                    .into(),
            );
        }
        if self.inbox.keys().has_refused() {
            warnings.push(
                "Another copy of this desk has made a backup, which will get no later key. Unless \
                 you made it, someone has a copy of the desk, and can open new tips until the root \
                 key is replaced. To end this warning, run `lanternwire desk rotate \
                 --cut-off-backups` and make a new backup."
                    .into(),
            );
        }
        if self.inbox.keys().is_on_trial() && !self.is_succeeded() {
            warnings.push(
                "This desk came from a backup, and while you may only be trying it, it renews no \
                 reading key, sends no queued reply and tells the mailbox of no erasure. \
                 If it is the newsroom's desk now, reply to a \
                 source or run `lanternwire desk rotate`."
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
