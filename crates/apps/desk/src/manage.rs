//! Running a desk: its staff, its settings, its keys and its health.

use lanternwire_crypto::Secret;
use lanternwire_inbox::PERIODS_AHEAD;
use lanternwire_machine::Io;
use lanternwire_message::{MAX_WORK_BITS, ThreadId};
use rand::Rng as _;
use serde::Serialize;

use crate::staff::MAX_STAFF;
use crate::{CanaryReport, Day, Desk, Error, Login, Member};

/// How long after the last backup the desk asks for another.
const BACKUP_DAYS: u32 = 30;

#[derive(Clone, Serialize)]
pub struct Report {
    pub newsroom: String,
    pub today: Day,
    pub threads: usize,
    pub replicas: usize,
    pub replicas_up: usize,
    pub caught_up: bool,
    pub tips_waiting: usize,
    pub replies_queued: usize,
    pub canary: CanaryReport,
    pub reading_key: Option<u32>,
    /// Phones stop writing on the earlier of these days, unless the desk is opened before it.
    pub reading_key_lapses: Option<Day>,
    pub mailbox_keys_until: Option<Day>,
    pub retention_days: u32,
    pub work_bits: u8,
    pub backed_up: Option<Day>,
    /// Each name, and whether that member is an administrator.
    pub staff: Vec<(String, bool)>,
    pub admin: bool,
    /// What needs doing, in plain words.
    pub warnings: Vec<String>,
}

pub(crate) fn check_settings(retention_days: u32, work_bits: u8) -> Result<(), Error> {
    let good = (1..=3650).contains(&retention_days) && work_bits <= MAX_WORK_BITS;
    good.then_some(()).ok_or(Error::BadSetting)
}

impl Desk {
    pub fn report(&self, login: &Login) -> Result<Report, Error> {
        let (inbox, settings) = (self.inbox.summary(), &self.settings);
        let mut report = Report {
            newsroom: settings.newsroom.name.clone(),
            today: self.today,
            threads: self.store.len(),
            replicas: inbox.replicas,
            replicas_up: inbox.replicas_up,
            caught_up: inbox.caught_up,
            tips_waiting: inbox.tips_waiting,
            replies_queued: self.queued.len(),
            canary: self.canary.report(inbox.round),
            reading_key: inbox.card_serial,
            reading_key_lapses: inbox.card_lapses.map(|round| self.day_of(round)),
            mailbox_keys_until: inbox.keys_until.map(|round| self.day_of(round)),
            retention_days: settings.retention_days,
            work_bits: settings.work_bits,
            backed_up: settings.backed_up,
            staff: settings.staff.iter().map(|one| (one.name.clone(), one.admin)).collect(),
            admin: self.member(login)?.admin,
            warnings: Vec::new(),
        };
        report.warnings = self.warnings(&report);
        Ok(report)
    }

    pub(crate) fn check_admin(&self, login: &Login) -> Result<(), Error> {
        self.member(login)?.admin.then_some(()).ok_or(Error::NotAdmin)
    }

    pub fn configure(
        &mut self,
        login: &Login,
        retention_days: u32,
        work_bits: u8,
        io: &mut Io,
    ) -> Result<(), Error> {
        self.check_admin(login)?;
        check_settings(retention_days, work_bits)?;
        (self.settings.retention_days, self.settings.work_bits) = (retention_days, work_bits);
        (self.unsaved.settings, self.swept) = (true, None);
        self.inbox.set_work_bits(work_bits);
        self.save(io)
    }

    pub fn rotate(&mut self, login: &Login) -> Result<(), Error> {
        self.check_admin(login).map(|()| self.inbox.rotate())
    }

    pub fn add_member(&mut self, login: &Login, member: Member, io: &mut Io) -> Result<(), Error> {
        self.check_admin(login)?;
        if self.settings.staff.iter().any(|one| one.is_called(&member.name)) {
            return Err(Error::NameTaken);
        } else if self.settings.staff.len() >= MAX_STAFF {
            return Err(Error::TooManyStaff);
        }
        self.settings.staff.push(member);
        (self.unsaved.settings, self.unsaved.keyholes) = (true, true);
        self.save(io)
    }

    /// Ends the member's sessions and encrypts the store afresh, so that their passphrase and an
    /// old copy of the staff file open nothing that is in the folder.
    pub fn remove_member(&mut self, login: &Login, name: &str, io: &mut Io) -> Result<(), Error> {
        self.check_admin(login)?;
        let staff = &mut self.settings.staff;
        let place = staff.iter().position(|one| one.is_called(name)).ok_or(Error::NoMember)?;
        if !staff.iter().any(|one| one.admin && !one.is_called(name)) {
            return Err(Error::LastAdmin);
        }
        let gone = Some(staff.remove(place).name);
        let theirs: Vec<ThreadId> =
            self.store.all().filter(|one| one.assignee == gone).map(|one| one.id).collect();
        for id in theirs {
            self.store.get_mut(id).into_iter().for_each(|thread| thread.assignee = None);
        }
        self.replace_key(io)
    }

    /// `renewed` is the caller with a new passphrase. The returned login replaces the caller's.
    pub fn change_passphrase(
        &mut self,
        login: &Login,
        mut renewed: Member,
        io: &mut Io,
    ) -> Result<Login, Error> {
        let old = self.member(login)?.clone();
        (renewed.name, renewed.admin) = (old.name.clone(), old.admin);
        // The old passphrase is listed until the new one is, so a crash between the files locks nobody out.
        self.settings.staff.push(renewed.clone());
        let listed = self.vault.save(crate::desk::SETTINGS, &self.settings, io);
        let dropped = if listed.is_ok() { &old } else { &renewed };
        self.settings.staff.retain(|one| one != dropped);
        listed?;
        self.replace_key(io).map(|()| Login { member: renewed })
    }

    fn replace_key(&mut self, io: &mut Io) -> Result<(), Error> {
        self.vault.0.insert(0, Secret(io.rng.random()));
        self.unsaved.keyholes = true;
        self.rewrite_all();
        self.save(io)
    }

    fn warnings(&self, report: &Report) -> Vec<String> {
        let Report { replicas_up, replicas, canary, .. } = report;
        let mut warnings = Vec::new();
        if self.unsaved.failing {
            warnings.push(
                "The disk is full or failing. New tips wait at the mailbox until there is room."
                    .into(),
            );
        }
        if report.caught_up && replicas_up < replicas {
            warnings.push(format!(
                "Only {replicas_up} of {replicas} mailbox replicas answer. Tips need two: tell \
                 whoever runs them."
            ));
        }
        if self.inbox.summary().stalled && *replicas_up >= 2 {
            warnings.push(
                "The mailbox answers but can't store, so tips wait. Its disks may be full.".into(),
            );
        }
        if let CanaryReport::Missing { .. } = canary {
            warnings.push(format!(
                "{canary}. Sources may not be getting through: check the coalition's status page."
            ));
        }
        // Half of the least time that a desk in touch with its mailbox ever has in hand.
        let params = &self.network.params;
        let notice = Day::of(
            params.round_ms * params.keep_rounds.min(PERIODS_AHEAD * params.key_rounds) / 2,
        );
        if let Some(day) = self.settings.lapses.filter(|day| day.0 < self.today.0 + notice.0) {
            warnings.push(format!(
                "The newsroom's keys last until {day}, and then sources can't write. Leave the \
                 desk unlocked until it reaches its mailbox, which renews them."
            ));
        }
        match self.settings.backed_up {
            _ if !report.admin => {}
            None => warnings
                .push("This desk has no backup yet. Make one: nobody can replace its keys.".into()),
            Some(day) if day.0 + BACKUP_DAYS < self.today.0 => {
                warnings.push("The last backup is over a month old. Make another.".into())
            }
            Some(_) => {}
        }
        warnings
    }
}
