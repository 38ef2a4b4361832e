//! Running a desk: its staff, its settings and its keys.

use lanternwire_crypto::Secret;
use lanternwire_machine::Io;
use lanternwire_message::MAX_WORK_BITS;
use rand::Rng as _;
use serde::Serialize;

use crate::desk::Settings;
use crate::staff::{MAX_STAFF, called};
use crate::thread::Grace;
use crate::{CanaryReport, Day, Desk, Error, Line, Login, Member, Rights, Standing};

#[derive(Clone, Serialize)]
pub struct Report {
    pub newsroom: String,
    pub today: Day,
    /// [`Day::ZONE`].
    pub zone: &'static str,
    pub threads: usize,
    pub line: Line,
    pub replicas: usize,
    pub replicas_up: usize,
    pub caught_up: bool,
    pub tips_waiting: usize,
    /// The mail that it has yet to search for tips.
    pub megabytes_waiting: usize,
    /// Tips at the mailbox that this desk has no key for, as another desk's or junk, or no room for.
    pub tips_shut: usize,
    pub replies_queued: usize,
    pub canary: CanaryReport,
    pub reading_key: Option<u32>,
    /// Phones stop writing on the earlier of these days, unless the desk is opened before it.
    pub reading_key_lapses: Option<Day>,
    pub mailbox_keys_until: Option<Day>,
    pub retention_days: u32,
    pub work_bits: u8,
    /// What sources are told about sending larger files.
    pub hand_over: String,
    pub backed_up: Option<Day>,
    /// Each name, and whether that member is an administrator.
    pub staff: Vec<(String, bool)>,
    pub admin: bool,
    /// What whoever asks may do.
    pub may: Rights,
    pub members: Vec<Standing>,
    pub requires_second_factor: bool,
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
        let (line, canary) = self.line();
        let mut report = Report {
            newsroom: settings.newsroom.name.clone(),
            today: self.today,
            zone: Day::ZONE,
            threads: self.store.all().filter(|one| !one.deleted).count(),
            line,
            replicas: inbox.replicas,
            replicas_up: inbox.replicas_up,
            caught_up: inbox.caught_up,
            tips_waiting: inbox.tips_waiting,
            megabytes_waiting: (inbox.bytes_waiting / 1_000_000) as usize,
            tips_shut: inbox.tips_shut,
            replies_queued: self.queued.len(),
            canary,
            reading_key: inbox.card_serial,
            reading_key_lapses: inbox.card_lapses.map(|round| self.day_of(round)),
            mailbox_keys_until: inbox.keys_until.map(|round| self.day_of(round)),
            retention_days: settings.retention_days,
            work_bits: settings.work_bits,
            hand_over: self.inbox.hand_over().to_owned(),
            backed_up: settings.backed_up,
            staff: settings.staff.iter().map(|one| (one.name.clone(), one.admin)).collect(),
            admin: self.member(login)?.admin,
            may: settings.team().standing(self.member(login)?).may,
            members: settings.staff.iter().map(|one| settings.team().standing(one)).collect(),
            requires_second_factor: settings.team().requires_factor(),
            warnings: Vec::new(),
        };
        report.warnings = self.warnings(&report);
        Ok(report)
    }

    pub(crate) fn check_admin(&self, login: &Login) -> Result<(), Error> {
        self.member(login)?.admin.then_some(()).ok_or(Error::NotAdmin)
    }

    /// Threads that are past a shorter limit are deleted, which can be undone. The others get a
    /// week too, however near they are to it.
    pub fn configure(
        &mut self,
        login: &Login,
        retention_days: u32,
        work_bits: u8,
        io: &mut Io,
    ) -> Result<(), Error> {
        self.check_admin(login)?;
        check_settings(retention_days, work_bits)?;
        let past = self.unchanged(&self.plan_retention(login, retention_days)?);
        self.delete(login, &past, io)?;
        if retention_days < self.settings.retention_days {
            let kept = self.store.ids(|one| !one.deleted);
            self.edit(&kept, io, |one| one.grace = Grace::Granted)?;
        }
        self.change_keys(io, |new| {
            if work_bits != new.work_bits {
                new.keys.set_on_trial(false);
            }
            (new.retention_days, new.work_bits) = (retention_days, work_bits)
        })?;
        self.inbox.set_work_bits(work_bits);
        Ok(())
    }

    /// Replaces the reading key, as soon as the mailbox can be reached.
    pub fn rotate(&mut self, login: &Login, io: &mut Io) -> Result<(), Error> {
        self.check_may_rotate(login)?;
        self.change_keys(io, |new| new.keys.rotate())
    }

    fn check_may_rotate(&self, login: &Login) -> Result<(), Error> {
        self.check_admin(login)?;
        self.check_can_send()?;
        (!self.inbox.summary().displaced).then_some(()).ok_or(Error::Displaced)
    }

    /// Rotates, to a key that no backup made so far will get.
    pub fn cut_off_backups(&mut self, login: &Login, io: &mut Io) -> Result<(), Error> {
        self.check_may_rotate(login)?;
        self.change_keys(io, |new| {
            new.keys.cut_off_backups();
            new.backed_up = None;
        })
    }

    /// Has new tips come to this desk, in place of the other that gets them now.
    pub fn take_over(&mut self, login: &Login, io: &mut Io) -> Result<(), Error> {
        self.check_admin(login)?;
        self.check_can_send()?;
        self.change_keys(io, |new| new.keys.take_over())
    }

    pub(crate) fn change_keys(
        &mut self,
        io: &mut Io,
        change: impl FnOnce(&mut Settings),
    ) -> Result<(), Error> {
        self.note_keys();
        self.change_settings(io, change)?;
        *self.inbox.keys_mut() = self.settings.keys.clone();
        Ok(())
    }

    pub fn add_member(&mut self, login: &Login, member: Member, io: &mut Io) -> Result<(), Error> {
        self.add_member_with(login, member, Rights::default(), io)
    }

    pub fn add_member_with(
        &mut self,
        login: &Login,
        member: Member,
        rights: Rights,
        io: &mut Io,
    ) -> Result<(), Error> {
        self.check_admin(login)?;
        if member.admin && rights != Rights::default() {
            return Err(Error::AdminsRights);
        }
        if self.colleague(&member.name).is_ok() {
            return Err(Error::NameTaken);
        } else if self.settings.staff.len() >= MAX_STAFF {
            return Err(Error::TooManyStaff);
        }
        // A removal that was cut short may have left something under this name.
        self.disown(&member.name);
        self.save(io)?;
        self.unsaved.keyholes = true;
        self.change_settings(io, |new| {
            new.team_mut().admit(&member.name, rights);
            new.staff.push(member);
        })
    }

    /// Ends the member's sessions and encrypts the store afresh, so that their passphrase and an
    /// old copy of the staff file open nothing that is in the folder.
    pub fn remove_member(&mut self, login: &Login, name: &str, io: &mut Io) -> Result<(), Error> {
        self.check_admin(login)?;
        let name = self.colleague(name)?;
        if !self.settings.staff.iter().any(|one| one.admin && one.name != name) {
            return Err(Error::LastAdmin);
        }
        self.replace_key(io, |new| {
            new.staff.retain(|one| one.name != name);
            new.team_mut().forget(&name);
        })?;
        self.disown(&name);
        // If the disk fails now, a later poll or the next unlock finishes the new encryption.
        self.save(io).ok();
        Ok(())
    }

    /// Drops the drafts, assignments and sights that go by a name.
    fn disown(&mut self, name: &str) {
        let theirs = self.store.ids(|one| {
            one.assignee.as_deref() == Some(name)
                || one.drafts.iter().any(|draft| draft.by == name)
                || one.crossings.has_shown(name)
        });
        for id in theirs {
            let thread = self.store.get_mut(id).expect("it was just found");
            thread.assignee.take_if(|assignee| *assignee == name);
            thread.drafts.retain(|draft| draft.by != name);
            thread.crossings.forget(name);
        }
    }

    /// A member's name as the desk spells it.
    pub(crate) fn colleague(&self, name: &str) -> Result<String, Error> {
        let place = called(name, self.settings.staff.iter()).ok_or(Error::NoMember)?;
        Ok(self.settings.staff[place].name.clone())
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
        self.change_settings(io, |new| new.staff.push(renewed.clone()))?;
        let replaced = self.replace_key(io, |new| new.staff.retain(|one| *one != old));
        self.settings.staff.retain(|one| replaced.is_ok() || *one != renewed);
        self.save(io).ok();
        replaced.map(|()| Login { member: renewed, factor: login.factor })
    }

    /// Saves a change of staff under a new key, and marks every other file to follow.
    fn replace_key(
        &mut self,
        io: &mut Io,
        change: impl FnOnce(&mut Settings),
    ) -> Result<(), Error> {
        self.vault.0.insert(0, Secret(io.rng.random()));
        self.unsaved.keyholes = true;
        self.rewrite_all();
        self.change_settings(io, change)
    }

    /// If the disk refuses the change, it is undone, and the files are put right when they can be.
    pub(crate) fn change_settings(
        &mut self,
        io: &mut Io,
        change: impl FnOnce(&mut Settings),
    ) -> Result<(), Error> {
        let (before, keyholes) = (self.settings.clone(), self.unsaved.keyholes);
        change(&mut self.settings);
        (self.unsaved.settings, self.swept) = (true, None);
        self.write_settings(io).map_err(|error| {
            (self.settings, self.unsaved.keyholes) = (before, keyholes);
            Error::Unsaved(error)
        })
    }
}
