//! What a desk knows of its staff besides their passphrases: second factors, what each may do, and
//! the log of what they did. It is stored with the settings, so it is encrypted and backed up.

mod factor;
mod log;
mod set_up;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_machine::Io;
use lanternwire_message::ThreadId;
use serde::Serialize;

pub use self::factor::Enrolment;
use self::factor::Factor;
pub(crate) use self::log::Log;
pub use self::log::{Act, Entry, LOG_DAYS};
pub use self::set_up::SET_UP_DAYS;
pub(crate) use self::set_up::SetUpCodes;
use crate::desk::Settings;
use crate::files::Files;
use crate::vault::Vault;
use crate::{Day, Desk, Error, Login, Member};

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Team {
    /// By name. A member without one has no factor, and every right.
    accounts: BTreeMap<String, Account>,
    requires_factor: bool,
    log: Log,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Account {
    factor: Option<Factor>,
    /// It counts only once a code has shown that an app has it.
    offered: Option<Factor>,
    rights: Rights,
    /// How many factors have been removed since the unlock. No session outlasts a lock.
    #[borsh(skip)]
    resets: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct Rights {
    pub export: bool,
    /// It covers deleting and lifting a hold too, since each leads to erasure.
    pub erase: bool,
}

/// One member, as their colleagues see them.
#[derive(Clone, Serialize)]
pub struct Standing {
    pub name: String,
    pub admin: bool,
    pub second_factor: bool,
    pub may: Rights,
}

/// What comes with a passphrase.
pub enum Code {
    /// From an app or from paper, and good once. It is empty if none was given.
    Once(String),
    /// The same, or the day's [ticket](Desk::ticket).
    OrTicket(String),
    /// As `Once`, from another machine. A member with no factor gives a [set-up code](Desk::set_up_code).
    Remote(String),
}

impl Default for Rights {
    fn default() -> Self {
        Self { export: true, erase: true }
    }
}

impl Standing {
    /// Whatever sets them apart, in a word or two each.
    pub fn facts(&self) -> Vec<&'static str> {
        let all = [
            (self.admin, "administrator"),
            (self.second_factor, "second factor"),
            (!self.may.export, "no export"),
            (!self.may.erase, "no erasure"),
        ];
        all.into_iter().filter_map(|(so, fact)| so.then_some(fact)).collect()
    }
}

impl Team {
    /// Whether a login has shown its member's present factor, if they have one. One that a factor
    /// has ended stays so when that is removed.
    pub(crate) fn check_shown(&self, login: &Login) -> Result<(), Error> {
        let has_shown = self.factor(login.name()).map(Factor::mark) == login.factor;
        (has_shown && login.resets >= self.resets(login.name())).then_some(()).ok_or(Error::Locked)
    }

    pub(crate) fn resets(&self, name: &str) -> u64 {
        self.accounts.get(name).map_or(0, |one| one.resets)
    }

    pub(crate) fn check_enrolled(&self, login: &Login) -> Result<(), Error> {
        self.check_shown(login)?;
        let needs_one = self.requires_factor || login.is_remote;
        if needs_one && login.factor.is_none() { Err(Error::MustEnrol) } else { Ok(()) }
    }

    pub(crate) fn requires_factor(&self) -> bool {
        self.requires_factor
    }

    pub(crate) fn standing(&self, Member { name, admin, .. }: &Member) -> Standing {
        let may =
            self.accounts.get(name).filter(|_| !admin).map(|one| one.rights).unwrap_or_default();
        Standing {
            name: name.clone(),
            admin: *admin,
            second_factor: self.factor(name).is_some(),
            may,
        }
    }

    /// A new member inherits nothing from an earlier one of that name.
    pub(crate) fn admit(&mut self, name: &str, rights: Rights) {
        self.accounts.insert(name.to_owned(), Account { rights, ..Account::default() });
    }

    pub(crate) fn forget(&mut self, name: &str) {
        self.accounts.remove(name);
    }

    /// Returns whether that changed it.
    pub(crate) fn expire_log(&mut self, today: Day) -> bool {
        self.log.expire(today)
    }

    fn factor(&self, name: &str) -> Option<&Factor> {
        self.accounts.get(name)?.factor.as_ref()
    }

    fn account(&mut self, name: &str) -> &mut Account {
        self.accounts.entry(name.to_owned()).or_default()
    }
}

impl Settings {
    /// Counts and refuses a stranger's wrong code while the desk stays locked, since the time that
    /// opening takes would show that the passphrase was right. A code that passes is not spent, and
    /// one that it can't count passes: both are left to [`Desk::check_code`].
    pub(crate) fn screen(
        &self,
        vault: &Vault,
        name: &str,
        code: &str,
        io: &mut Io,
    ) -> Result<(), Error> {
        let mut tried = self.clone();
        let Some(factor) = &mut tried.team_mut().account(name).factor else {
            return self.check_set_up_code(name, code, by_clock(io));
        };
        match factor.spend(code, io.now.wall.0.as_secs()) {
            Err(why) if Files::default().tidy(io.disk).is_ok() && tried.save(vault, io).is_ok() => {
                Err(why)
            }
            _ => Ok(()),
        }
    }
}

impl Desk {
    /// Completes a login that has shown only a passphrase.
    pub(crate) fn check_code(
        &mut self,
        login: Login,
        code: &Code,
        io: &mut Io,
    ) -> Result<Login, Error> {
        let login =
            Login { is_remote: login.is_remote || matches!(code, Code::Remote(_)), ..login };
        let Some(mut factor) = self.settings.team().factor(login.name()).cloned() else {
            if let Code::Remote(code) = code {
                self.spend_set_up_code(login.name(), code, io)?;
            }
            return Ok(login);
        };
        let login = Login { factor: Some(factor.mark()), ..login };
        let had_spares = factor.spares_left() > 0;
        let spent = match code {
            Code::OrTicket(code) if factor.is_ticket(code, by_clock(io)) => {
                return Ok(Login { by_ticket: true, ..login });
            }
            Code::Once(code) | Code::OrTicket(code) | Code::Remote(code)
                if code.trim().is_empty() =>
            {
                return Err(Error::NoCode);
            }
            Code::Once(code) | Code::OrTicket(code) | Code::Remote(code) => {
                factor.spend(code, io.now.wall.0.as_secs())
            }
        };
        let login = Login { by_last_spare: had_spares && factor.spares_left() == 0, ..login };
        // Nobody learns whether a code was right until the try is on the disk.
        let counted = self.commit_from_reserve(io, |desk| {
            desk.settings_mut().team_mut().account(login.name()).factor = Some(factor.clone());
            Ok(())
        });
        match counted {
            Err(Error::Unsaved(why) | Error::InDoubt(why)) => Err(Error::Uncounted(why)),
            counted => counted.and(spent).map(|()| login),
        }
    }

    /// Stands for this member's code in commands, until midnight UTC. `None` if they need no code.
    pub fn ticket(&self, login: &Login, io: &Io) -> Result<Option<String>, Error> {
        self.signed_in(login)?;
        Ok(self.settings.team().factor(login.name()).map(|factor| factor.ticket(by_clock(io))))
    }

    /// How many recovery codes this member has left, if they have a second factor.
    pub fn recovery_codes_left(&self, login: &Login) -> Result<Option<usize>, Error> {
        self.signed_in(login)?;
        Ok(self.settings.team().factor(login.name()).map(Factor::spares_left))
    }

    /// Draws a second factor. Nothing changes for its member until [`Desk::confirm_factor`].
    pub fn offer_factor(&mut self, login: &Login, io: &mut Io) -> Result<Enrolment, Error> {
        self.signed_in(login)?;
        login.check_no_ticket()?;
        let factor = Factor::new(io.rng);
        let enrolment = factor.enrolment(login.name());
        self.change_settings(io, |new| {
            new.team_mut().account(login.name()).offered = Some(factor)
        })?;
        Ok(enrolment)
    }

    /// Returns the recovery codes, and the login that replaces all of this member's.
    pub fn confirm_factor(
        &mut self,
        login: &Login,
        code: &str,
        io: &mut Io,
    ) -> Result<(Vec<String>, Login), Error> {
        self.signed_in(login)?;
        login.check_no_ticket()?;
        let offered =
            self.settings.team().accounts.get(login.name()).and_then(|one| one.offered.clone());
        let mut factor = offered.ok_or(Error::NotOffered)?;
        factor.spend(code, io.now.wall.0.as_secs())?;
        let (spares, renewed) = (
            factor.draw_spares(io.rng),
            Login { factor: Some(factor.mark()), by_last_spare: false, ..login.clone() },
        );
        self.change_settings(io, |new| {
            let account = new.team_mut().account(login.name());
            (account.factor, account.offered) = (Some(factor), None);
            new.later.0.set_up_codes.0.remove(login.name());
        })?;
        Ok((spares, renewed))
    }

    /// One's own, or anyone's for an administrator. The returned login replaces the caller's.
    pub fn remove_factor(
        &mut self,
        login: &Login,
        name: &str,
        io: &mut Io,
    ) -> Result<Login, Error> {
        self.member(login)?;
        let name = self.colleague(name)?;
        if name != login.name() {
            self.check_admin(login)?;
        }
        login.check_no_ticket()?;
        self.change_settings(io, |new| {
            let account = new.team_mut().account(&name);
            account.resets += u64::from(account.factor.take().is_some());
        })?;
        let resets = self.settings.team().resets(login.name());
        Ok(Login { resets, factor: login.factor.filter(|_| name != login.name()), ..login.clone() })
    }

    /// While it is required, a member without one can do nothing but set one up.
    pub fn require_factor(&mut self, login: &Login, on: bool, io: &mut Io) -> Result<(), Error> {
        self.check_admin(login)?;
        if !on {
            login.check_no_ticket()?;
        }
        self.change_settings(io, |new| new.team_mut().requires_factor = on)
    }

    /// A right that is `None` stays as it is.
    pub fn permit(
        &mut self,
        login: &Login,
        name: &str,
        (export, erase): (Option<bool>, Option<bool>),
        io: &mut Io,
    ) -> Result<(), Error> {
        self.check_admin(login)?;
        let name = self.colleague(name)?;
        if self.settings.staff.iter().any(|one| one.admin && one.name == name) {
            return Err(Error::AdminsRights);
        }
        self.change_settings(io, |new| {
            let rights = &mut new.team_mut().account(&name).rights;
            *rights = Rights {
                export: export.unwrap_or(rights.export),
                erase: erase.unwrap_or(rights.erase),
            };
        })
    }

    pub fn log(&self, login: &Login) -> Result<Vec<Entry>, Error> {
        self.member(login)?;
        let mut log = self.settings.team().log.clone();
        log.absorb(self.settings.later.0.undated.0.clone(), |day| day);
        self.settings.later.0.begun.0.iter().for_each(|begun| begun.enter_in(&mut log));
        Ok(log.entries())
    }

    pub(crate) fn check_may(&self, login: &Login, act: Act) -> Result<(), Error> {
        let may = self.settings.team().standing(self.member(login)?).may;
        match act {
            Act::Exported => may.export.then_some(()).ok_or(Error::MayNotExport),
            Act::Deleted | Act::Erased | Act::LiftedHold => {
                may.erase.then_some(()).ok_or(Error::MayNotErase)
            }
            Act::BackedUp | Act::BeganBackup => self.check_admin(login),
        }
    }

    /// Within an act, checks that the member may do it, and enters it in the log.
    pub(crate) fn record(
        &mut self,
        login: &Login,
        act: Act,
        threads: &[ThreadId],
    ) -> Result<(), Error> {
        self.check_may(login, act)?;
        // Even a backup of no threads holds the keys.
        if threads.is_empty() && act != Act::BackedUp {
            return Ok(());
        }
        // Every member reads the log.
        let named = Vec::from_iter(self.common_access().named(threads).map(|one| one.name));
        let (today, is_dated) = (self.today, self.certain == Some(self.today));
        let settings = self.settings_mut();
        let log =
            if is_dated { &mut settings.team_mut().log } else { &mut settings.later.0.undated.0 };
        log.add((today, login.name().to_owned(), act), threads.len() as u64, named);
        Ok(())
    }

    /// An entry keeps the day that this machine gave it, if that lies between the last on which the
    /// mailbox was heard and `today`. Otherwise the clock was wrong, and it takes today's.
    pub(crate) fn date_log(&mut self, today: Day) {
        let later = &mut self.settings.later.0;
        let first = later.attendance.fetched.unwrap_or(Day::of(self.network.start_ms()));
        let date = |day| if (first..=today).contains(&day) { day } else { today };
        for begun in later.begun.0.iter_mut().filter(|begun| !begun.is_dated) {
            (begun.day, begun.is_dated, self.unsaved.settings) = (date(begun.day), true, true);
        }
        // Yesterday's may be running through midnight.
        let stopped = Vec::from_iter(later.begun.0.extract_if(.., |it| it.day.0 + 1 < today.0));
        let undated = std::mem::take(&mut later.undated.0);
        stopped.iter().for_each(|begun| begun.enter_in(&mut self.settings_mut().team_mut().log));
        if !undated.is_empty() {
            self.settings_mut().team_mut().log.absorb(undated, date);
        }
    }
}

fn by_clock(io: &Io) -> Day {
    Day::of(io.now.wall.0.as_millis() as u64)
}
