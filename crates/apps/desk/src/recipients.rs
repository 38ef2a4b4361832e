//! The reporters and teams that sources can write to, and the members behind each.
//!
//! The card has only their names. A thread that is written to one starts out restricted to its members.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_machine::Io;
use lanternwire_protocol::{CardWords, Recipient, RecipientId, fold};
use serde::Serialize;

use crate::access::Audience;
use crate::staff::{MAX_NAME, legible};
use crate::{Desk, Error, Login};

/// In characters.
pub(crate) const MAX_ABOUT: usize = 80;

/// With those that have left the card, to which tips may still come.
const MAX_REMEMBERED: usize = 64;

const UNKNOWN: &str = "a name that this desk doesn't know";

/// By a recipient's name.
pub(crate) type RecipientStaff = BTreeMap<String, BTreeSet<String>>;

#[derive(Clone, Serialize)]
pub struct RecipientView {
    pub name: String,
    pub about: String,
    /// Who sees what is written to it.
    pub staff: Vec<String>,
}

impl Desk {
    /// Lists a recipient, or changes the one of that name. Threads that have begun keep their readers.
    pub fn add_recipient(
        &mut self,
        login: &Login,
        (name, about): (&str, &str),
        staff: &[String],
        io: &mut Io,
    ) -> Result<(), Error> {
        self.check_admin(login)?;
        login.check_no_ticket()?;
        let name = legible(name, MAX_NAME).ok_or(Error::BadName)?;
        let about = match about.trim() {
            "" => String::new(),
            about => legible(about, MAX_ABOUT).ok_or(Error::BadAbout)?,
        };
        let staff =
            staff.iter().map(|name| self.colleague(name)).collect::<Result<BTreeSet<_>, _>>()?;
        if staff.is_empty() {
            return Err(Error::NoStaff);
        }
        self.commit(io, |desk| {
            let mut words = desk.settings.words();
            let new = Recipient { name: name.clone(), about };
            match words.recipients.iter_mut().find(|one| fold(&one.name) == fold(&name)) {
                Some(old) => *old = new,
                None => words.recipients.push(new),
            }
            let all = &mut desk.settings_mut().later.0.recipient_staff.0;
            all.insert(name, staff);
            let is_former =
                |name: &String, _: &mut _| words.recipient(RecipientId::of(name)).is_none();
            let excess = all.len().saturating_sub(MAX_REMEMBERED);
            all.extract_if(.., is_former).take(excess).for_each(drop);
            desk.publish(words)
        })
    }

    /// Tips that are on their way to it still go to its members.
    pub fn remove_recipient(
        &mut self,
        login: &Login,
        name: &str,
        io: &mut Io,
    ) -> Result<(), Error> {
        self.check_admin(login)?;
        self.commit(io, |desk| {
            let mut words = desk.settings.words();
            let place = words.recipients.iter().position(|one| fold(&one.name) == fold(name));
            words.recipients.remove(place.ok_or_else(|| Error::NoRecipient(name.to_owned()))?);
            desk.publish(words)
        })
    }

    /// Within the act that removes a member. A recipient that was theirs alone leaves the card.
    pub(crate) fn leave_recipients(&mut self, member: &str) -> Result<(), Error> {
        let mut words = self.settings.words();
        for (name, staff) in &mut self.settings_mut().later.0.recipient_staff.0 {
            if staff.remove(member) && staff.is_empty() {
                words.recipients.retain(|one| one.name != *name);
            }
        }
        if words == self.settings.words() { Ok(()) } else { self.publish(words) }
    }

    /// Within an act. They go on a new card.
    pub(crate) fn publish(&mut self, words: CardWords) -> Result<(), Error> {
        if words.recipients.len() > CardWords::MAX_RECIPIENTS {
            return Err(Error::ManyRecipients);
        } else if words.bytes() > CardWords::MAX_BYTES {
            return Err(Error::LongWords(words.bytes()));
        }
        let new = self.settings_mut();
        if words != new.words() {
            new.keys.set_on_trial(false);
        }
        new.later.0.unpublished.0.1 = Some(words.hand_over.clone());
        new.later.0.unpublished_recipients.0 = words.recipients.clone();
        new.set_words(words);
        Ok(())
    }

    pub(crate) fn recipients(&self) -> Vec<RecipientView> {
        let view = |Recipient { name, about }: &Recipient| {
            let staff = self.written_to(RecipientId::of(name)).1.among(&self.settings.staff);
            RecipientView {
                name: name.clone(),
                about: about.clone(),
                staff: staff.unwrap_or_default(),
            }
        };
        self.inbox.words().recipients.iter().map(view).collect()
    }

    /// Its name, and who sees its threads. A restored desk may know the first from the card, and not the second.
    pub(crate) fn written_to(&self, id: RecipientId) -> (String, Audience) {
        let mut known = self.settings.later.0.recipient_staff.0.iter();
        let listed =
            || self.inbox.words().recipient(id).map_or(UNKNOWN, |one| &one.name).to_owned();
        match known.find(|(name, _)| RecipientId::of(name) == id) {
            Some((name, staff)) => (name.clone(), Audience::Only(staff.clone())),
            None => (listed(), Audience::Only(BTreeSet::new())),
        }
    }
}
