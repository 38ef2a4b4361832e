//! Running a desk: its staff, its settings and its keys.

use lanternwire_crypto::Secret;
use lanternwire_machine::Io;
use lanternwire_message::MAX_WORK_BITS;
use lanternwire_protocol::CardWords;
use lanternwire_web::inert;
use rand::Rng as _;
use serde::Serialize;

use crate::desk::Settings;
use crate::staff::{MAX_STAFF, called};
use crate::{
    CanaryReport, Day, Deletion, Desk, Error, LabelCount, Line, Login, Member, Offline, ReadOnly,
    RecipientView, Rights, Standing, ThreadId,
};

#[derive(Clone, Serialize)]
pub struct Report {
    pub newsroom: String,
    pub today: Day,
    /// [`Day::ZONE`].
    pub zone: &'static str,
    /// Of those that whoever asks may see, as are the labels.
    pub threads: usize,
    pub labels: Vec<LabelCount>,
    pub line: Line,
    /// Why it writes nothing to its mailbox, if that is so.
    pub read_only: Option<ReadOnly>,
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
    pub recipients: Vec<RecipientView>,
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

/// The settings that an administrator changes together. One that is `None` stays as it is.
#[derive(Default)]
pub struct Rules {
    pub retention_days: Option<u32>,
    pub work_bits: Option<u8>,
    /// What sources are told about sending larger files. It goes on a new card.
    pub hand_over: Option<String>,
}

pub(crate) fn check_settings(retention_days: u32, work_bits: u8) -> Result<(), Error> {
    let good = (1..=3650).contains(&retention_days) && work_bits <= MAX_WORK_BITS;
    good.then_some(()).ok_or(Error::BadSetting)
}

impl Desk {
    pub fn report(&self, login: &Login) -> Result<Report, Error> {
        let (inbox, settings) = (self.inbox.summary(), &self.settings);
        let ((line, canary), mine) = (self.line(), self.access(login)?);
        let mut report = Report {
            newsroom: settings.newsroom.name.clone(),
            today: self.today,
            zone: Day::ZONE,
            threads: mine.all().filter(|one| !one.deleted).count(),
            labels: mine.labels(),
            line,
            read_only: inbox.read_only,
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
            hand_over: self.inbox.words().hand_over.clone(),
            recipients: self.recipients(),
            backed_up: settings.backed_up,
            staff: settings.staff.iter().map(|one| (one.name.clone(), one.admin)).collect(),
            admin: self.member(login)?.admin,
            may: settings.team().standing(self.member(login)?).may,
            members: settings.staff.iter().map(|one| settings.team().standing(one)).collect(),
            requires_second_factor: settings.team().requires_factor(),
            warnings: Vec::new(),
        };
        report.warnings = self.warnings(&report, mine);
        Ok(report)
    }

    pub(crate) fn check_admin(&self, login: &Login) -> Result<(), Error> {
        self.member(login)?.admin.then_some(()).ok_or(Error::NotAdmin)
    }

    /// Threads that are past a shorter limit are deleted, which can be undone. Returns those.
    pub fn set_rules(
        &mut self,
        login: &Login,
        rules: Rules,
        io: &mut Io,
    ) -> Result<Deletion, Error> {
        let days = rules.retention_days.unwrap_or(self.settings.retention_days);
        let past = self.plan_retention(login, days)?;
        self.set_rules_taking(login, rules, &self.unchanged(login, &past)?, false, io).map(|_| past)
    }

    /// For someone who has confirmed that these threads go. It takes no others, and returns how many went.
    pub fn set_rules_taking(
        &mut self,
        login: &Login,
        rules: Rules,
        threads: &[ThreadId],
        for_good: bool,
        io: &mut Io,
    ) -> Result<usize, Error> {
        let take = if for_good { Self::take_for_good } else { Self::put_in_deleted };
        self.commit(io, |desk| {
            desk.apply_rules(login, rules).and_then(|()| take(desk, login, threads))
        })
    }

    pub fn configure(
        &mut self,
        login: &Login,
        retention_days: u32,
        work_bits: u8,
        io: &mut Io,
    ) -> Result<(), Error> {
        let (retention_days, work_bits) = (Some(retention_days), Some(work_bits));
        self.set_rules(login, Rules { retention_days, work_bits, hand_over: None }, io).map(drop)
    }

    pub fn set_hand_over(&mut self, login: &Login, words: &str, io: &mut Io) -> Result<(), Error> {
        self.set_rules(login, Rules { hand_over: Some(words.into()), ..Rules::default() }, io)
            .map(drop)
    }

    /// Within an act. It deletes nothing: a shorter limit gives every thread a week, however old.
    fn apply_rules(&mut self, login: &Login, rules: Rules) -> Result<(), Error> {
        self.check_admin(login)?;
        let days = rules.retention_days.unwrap_or(self.settings.retention_days);
        let bits = rules.work_bits.unwrap_or(self.settings.work_bits);
        check_settings(days, bits)?;
        if let Some(typed) = rules.hand_over {
            let hand_over = inert::with_line_feeds(typed.trim());
            self.publish(CardWords { hand_over, ..self.settings.words() })?;
        }
        if days < self.settings.retention_days {
            self.grant_grace(|one| !one.deleted);
        }
        let new = self.settings_mut();
        let unpublished = &mut new.later.0.unpublished.0;
        unpublished.0 = rules.work_bits.or(unpublished.0);
        if bits != new.work_bits {
            new.keys.set_on_trial(false);
        }
        (new.retention_days, new.work_bits) = (days, bits);
        Ok(())
    }

    /// Replaces the reading key, as soon as the mailbox can be reached.
    pub fn rotate(&mut self, login: &Login, io: &mut Io) -> Result<(), Error> {
        self.check_may_rotate(login)?;
        self.change_settings(io, |new| new.keys.rotate())
    }

    fn check_may_rotate(&self, login: &Login) -> Result<(), Error> {
        self.check_admin(login)?;
        self.check_can_send()?;
        match self.inbox.read_only() {
            None | Some(ReadOnly::Restored) => Ok(()),
            Some(ReadOnly::LacksKey | ReadOnly::LeftBehind) => Err(Error::Displaced),
            Some(ReadOnly::ShutOut) => Err(Error::NeedsRoot),
        }
    }

    /// Rotates, to a key that no backup made so far will get.
    pub fn cut_off_backups(&mut self, login: &Login, io: &mut Io) -> Result<(), Error> {
        self.check_may_rotate(login)?;
        self.cut_offs += 1;
        self.change_settings(io, |new| {
            new.keys.cut_off_backups();
            new.backed_up = None;
        })
    }

    /// Makes this copy of the desk the one that writes and gets new tips, within its generation.
    pub fn take_over(&mut self, login: &Login, io: &mut Io) -> Result<(), Error> {
        self.check_admin(login)?;
        self.check_can_send()?;
        if self.inbox.read_only() == Some(ReadOnly::ShutOut) {
            return Err(Error::NeedsRoot);
        }
        self.change_settings(io, |new| new.keys.take_over())
    }

    /// For a desk that can't hear its mailbox, and is to [succeed](Desk::succeed): a thief may have taken
    /// its links. For a minute it calls under another key, and fetches no tips.
    pub fn visit(&mut self, login: &Login, offline: &Offline, io: &mut Io) -> Result<(), Error> {
        self.check_admin(login)?;
        self.settings.take_keys_of(&self.inbox);
        self.reopen_inbox(io)?;
        Ok(self.inbox.visit(&offline.root, io)?)
    }

    /// Whether a new generation with these keys would give up tips that another recovery key may open,
    /// or put a new recovery key in place of the newsroom's.
    pub fn needs_recovery_key(&self, offline: &Offline, io: &mut Io) -> Result<bool, Error> {
        let keys = self.inbox.successor(offline, io.rng)?;
        let gives_up_tips = !self.inbox.would_open(&keys) && self.inbox.may_be_recoverable();
        Ok(gives_up_tips || self.inbox.would_replace_recovery_key(&keys))
    }

    /// Refuses a [take-over](Desk::take_over) that may shut tips for good which the recovery key still opens.
    pub fn check_take_over_loses_nothing(&self, login: &Login) -> Result<(), Error> {
        self.check_admin(login)?;
        self.check_can_send()?;
        match self.inbox.read_only() {
            _ if !self.settings.keys.has_recovery_key() => Ok(()),
            Some(ReadOnly::LacksKey) => Err(Error::NeedsOfflineKeys),
            _ => self.inbox.is_heard().then_some(()).ok_or(Error::TakeOverUnheard),
        }
    }

    /// Begins a generation, which shuts every other desk, copy and backup out. Neither key is stored.
    /// Returns whether this desk opens the tips that wait for the last one.
    pub fn succeed(
        &mut self,
        login: &Login,
        offline: &Offline,
        io: &mut Io,
    ) -> Result<bool, Error> {
        self.check_admin(login)?;
        self.check_can_send()?;
        let keys = self.inbox.successor(offline, io.rng)?;
        let (opens, key) = (self.inbox.would_open(&keys), Secret(io.rng.random()));
        self.cut_offs += 1;
        self.commit(io, |desk| {
            if desk.settings.keys.holds_root() {
                desk.keep_names();
            }
            (desk.settings_mut().keys, desk.settings.backed_up) = (keys, None);
            // The disk's freed blocks may hold the root key, and a thief has the store's.
            desk.replace_key(key);
            Ok(())
        })?;
        // If the disk fails now, a later poll does these.
        self.save(io).and_then(|()| self.reopen_inbox(io)).ok();
        Ok(opens)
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
        login.check_no_ticket()?;
        if member.admin && rights != Rights::default() {
            return Err(Error::AdminsRights);
        }
        if self.colleague(&member.name).is_ok() {
            return Err(Error::NameTaken);
        } else if self.settings.staff.len() >= MAX_STAFF {
            return Err(Error::TooManyStaff);
        }
        self.commit(io, |desk| {
            // An earlier release's removal, if it was cut short, has left something under this name.
            desk.disown(&member.name);
            desk.settings_mut().team_mut().admit(&member.name, rights);
            desk.settings_mut().staff.push(member);
            desk.unsaved.keyholes = true;
            Ok(())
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
        let key = Secret(io.rng.random());
        self.commit(io, |desk| {
            desk.settings_mut().staff.retain(|one| one.name != name);
            desk.settings_mut().team_mut().forget(&name);
            desk.settings.later.0.set_up_codes.0.remove(&name);
            desk.disown(&name);
            desk.leave_recipients(&name)?;
            desk.replace_key(key);
            Ok(())
        })?;
        // If the disk fails now, a later poll or the next unlock finishes the new encryption.
        self.save(io).ok();
        Ok(())
    }

    /// Drops the drafts, assignments, sights and places in an audience that go by a name.
    #[expect(clippy::disallowed_methods, reason = "upkeep, which shows nobody a thread")]
    fn disown(&mut self, name: &str) {
        let theirs = self.store.ids(|one| {
            one.assignee.as_deref() == Some(name)
                || one.drafts.iter().any(|draft| draft.by == name)
                || one.audience.names(name)
                || one.crossings.has_shown(name)
        });
        for id in theirs {
            let thread = self.store.get_mut(id).expect("it was just found");
            thread.assignee.take_if(|assignee| *assignee == name);
            thread.drafts.retain(|draft| draft.by != name);
            thread.crossings.forget(name);
            thread.audience.forget(name);
        }
    }

    /// A member's name as the desk spells it.
    pub(crate) fn colleague(&self, name: &str) -> Result<String, Error> {
        Ok(self.member_called(name)?.name.clone())
    }

    pub(crate) fn member_called(&self, name: &str) -> Result<&Member, Error> {
        let place = called(name, self.settings.staff.iter());
        Ok(&self.settings.staff[place.ok_or_else(|| Error::NoMember(name.to_owned()))?])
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
        let key = Secret(io.rng.random());
        self.commit(io, |desk| {
            desk.settings_mut().staff.retain(|one| *one != old);
            desk.settings_mut().staff.push(renewed.clone());
            desk.replace_key(key);
            Ok(())
        })?;
        // If the disk fails now, a later poll or the next unlock finishes the new encryption.
        self.save(io).ok();
        Ok(Login { member: renewed, ..login.clone() })
    }

    /// Within an act. The staff keep the old key too, until [`Desk::save`] has rewritten every file.
    pub(crate) fn replace_key(&mut self, key: Secret) {
        self.vault.0.insert(0, key);
        self.unsaved.keyholes = true;
    }

    pub(crate) fn settings_mut(&mut self) -> &mut Settings {
        self.unsaved.settings = true;
        &mut self.settings
    }

    /// An act that changes only the settings.
    pub(crate) fn change_settings(
        &mut self,
        io: &mut Io,
        change: impl FnOnce(&mut Settings),
    ) -> Result<(), Error> {
        self.commit(io, |desk| {
            change(desk.settings_mut());
            Ok(())
        })
    }
}
