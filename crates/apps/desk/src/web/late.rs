//! Text that arrives after its session has ended. It waits in memory, sealed to its writer.

use std::collections::BTreeMap;

use lanternwire_crypto::MixKey;
use lanternwire_protocol::codec;

use super::Shared;
use super::mail::Place;
use super::visit::{Flash, Outcome, Recent};
use crate::draft::{Typed, Writer};
use crate::service::hold;
use crate::{Error, Login, Member};

#[derive(Default)]
pub(super) struct Late {
    /// By page, each with the key that it is sealed to.
    sealed: Recent<(MixKey, Vec<u8>)>,
    /// For each passphrase that has replaced another, whose it is.
    renewed: BTreeMap<Vec<u8>, Writer>,
}

impl Late {
    pub(super) fn is_empty(&self) -> bool {
        self.sealed.iter().next().is_none()
    }

    pub(super) fn keep(&mut self, typed: &Typed, key: MixKey) {
        if !typed.unsaved().is_empty() {
            self.sealed.put(typed.page, (key, typed.seal(&key)));
        }
    }

    /// It stays the same for as long as this program runs, and so for the life of every page.
    pub(super) fn writer(&self, member: &Member) -> Writer {
        let own = member.writer();
        self.renewed.get(&codec::bare(&own.0)).copied().unwrap_or(own)
    }

    pub(super) fn renew(&mut self, old: &Member, new: &Member) {
        self.renewed.insert(codec::bare(&new.writer().0), self.writer(old));
    }
}

/// Puts this member's into their threads, and leads to the last. Drops those of former staff.
pub(super) fn hand_back(app: &Shared, login: &Login) -> Outcome {
    let (mut outcome, mut orphans) = (Outcome::to("./".into()), Vec::new());
    let Ok(staff) = app.service.with(|desk, _| Ok(desk.settings.staff.clone())) else {
        return outcome;
    };
    let late = hold(&app.late);
    let (me, waiting) = (late.writer(&login.member), Vec::from_iter(late.sealed.iter().cloned()));
    let writers: Vec<Writer> = staff.iter().map(|one| late.writer(one)).collect();
    drop(late);
    let keys =
        |desk: &crate::Desk| Vec::from_iter(writers.into_iter().map(|it| desk.draft_key(it)));
    let Ok(keys) = app.service.with(move |desk, _| Ok(keys(desk))) else { return outcome };
    for (page, (key, sealed)) in waiting {
        let login = login.clone();
        let opened = app.service.with(move |desk, io| {
            Ok(desk.unseal(me, &sealed).map(|typed| (desk.keep(&login, &typed, io), typed)))
        });
        if matches!(opened, Ok(Some(_))) || !keys.contains(&key) {
            hold(&app.late).sealed.take(page);
        }
        match opened {
            Ok(Some((Ok(()) | Err(Error::Unsaved(_)), typed))) => {
                let place = Place { thread: Some(typed.thread), ..Place::default() };
                outcome = Outcome::to(place.link("./"))
                    .saying("Here is your draft. It has not been sent or saved.");
            }
            Ok(Some((Err(_), typed))) => orphans.push(typed.unsaved()),
            Ok(None) | Err(_) => {}
        }
    }
    if orphans.is_empty() { outcome } else { outcome.with(Flash::Orphan(orphans.join("\n\n"))) }
}
