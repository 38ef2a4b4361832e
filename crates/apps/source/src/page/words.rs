//! The page's languages, and what it has to say before it knows in which.
//!
//! The library reports in English, and a vault keeps such reports. So the English catalogue's
//! `said-` messages are also the patterns by which a report is recognised. One that matches none,
//! such as a fault of the system's, is shown as it is.

use std::sync::{Arc, LazyLock};

use axum::extract::{Form, FromRequestParts, State};
use axum::http::HeaderMap;
use axum::http::request::Parts;
use axum::response::Response;
use lanternwire_web::{Language, Piece};
use maud::{Markup, html};

use super::{Page, Shared, go, held};
use crate::SourceError;

/// English first.
pub static LANGUAGES: LazyLock<[Language; 5]> = LazyLock::new(|| {
    [
        Language::new("en", include_str!("../../locales/en.ftl")),
        Language::new("es", include_str!("../../locales/es.ftl")),
        Language::new("fr", include_str!("../../locales/fr.ftl")),
        Language::new("ru", include_str!("../../locales/ru.ftl")),
        Language::new("ar", include_str!("../../locales/ar.ftl")),
    ]
});

/// Each `said-` message, with its English.
static REPORTS: LazyLock<Vec<(&str, Vec<Piece>)>> = LazyLock::new(|| {
    let ids = LANGUAGES[0].ids().filter(|id| id.starts_with("said-"));
    ids.map(|id| (id, LANGUAGES[0].pieces(id, &[]))).collect()
});

/// A request's language.
#[derive(Clone, Copy)]
pub struct Words(pub &'static Language);

/// A sentence for a screen that is yet to be asked for.
#[derive(Clone)]
pub enum Say {
    Message(&'static str),
    Report(String),
}

#[derive(serde::Deserialize)]
pub struct Choice {
    language: String,
}

impl Page {
    /// The one that was chosen, or else the browser's.
    pub(super) fn language(&self, headers: &HeaderMap) -> &'static Language {
        held(&self.language).unwrap_or_else(|| Language::negotiate(&*LANGUAGES, headers))
    }
}

/// The choice is written nowhere, since it would show that the page had been used.
pub async fn choose(State(page): Shared, Form(choice): Form<Choice>) -> Response {
    *held(&page.language) = LANGUAGES.iter().find(|one| one.tag() == choice.language);
    go("")
}

impl FromRequestParts<Arc<Page>> for Words {
    type Rejection = SourceError;

    async fn from_request_parts(parts: &mut Parts, page: &Arc<Page>) -> Result<Self, SourceError> {
        Ok(Self(page.language(&parts.headers)))
    }
}

impl std::ops::Deref for Words {
    type Target = Language;

    fn deref(&self) -> &Language {
        self.0
    }
}

impl Words {
    pub fn naming(self, id: &str, name: &str) -> Markup {
        self.fill(id, &[("name", name)], &[])
    }

    pub fn tell(self, what: &Say) -> Markup {
        match what {
            Say::Message(id) => html! { (self.say(id)) },
            Say::Report(report) => self.report(report),
        }
    }

    /// One or more of the library's sentences, or an error's words.
    pub fn report(self, report: &str) -> Markup {
        let (first, rest) = report.split_at(report.ceil_char_boundary(1));
        let report = format!("{}{}.", first.to_uppercase(), rest.trim_end_matches('.'));
        let sentences = Vec::from_iter(report.split_inclusive(". ").map(str::trim_end));
        let is_each_known = sentences.iter().all(|one| recognise(one).is_some());
        let parts =
            if is_each_known || recognise(&report).is_none() { sentences } else { vec![&*report] };
        html! {
            @for (place, part) in parts.into_iter().enumerate() {
                @if place > 0 { " " }
                @match recognise(part) {
                    Some((id, texts)) => (self.fill(id, &texts, &[])),
                    None => bdi lang="en" { (part) },
                }
            }
        }
    }

    /// A report that is part of a sentence, and has only numbers in it.
    pub fn clause(self, report: &str) -> String {
        let Some((id, texts)) = recognise(report) else { return report.into() };
        let numbers = texts.into_iter().filter_map(|(gap, text)| Some((gap, text.parse().ok()?)));
        self.count(id, &Vec::from_iter(numbers))
    }
}

/// The message that a report is, and what stands in its gaps.
fn recognise(report: &str) -> Option<(&'static str, Vec<(&'static str, &str)>)> {
    REPORTS.iter().find_map(|(id, pieces)| {
        let (mut rest, mut gap, mut texts) = (report, None, Vec::new());
        for (place, piece) in pieces.iter().enumerate() {
            match (piece, gap.take()) {
                (Piece::Gap(name), _) => gap = Some(name.as_str()),
                (Piece::Words(words), None) => rest = rest.strip_prefix(words)?,
                (Piece::Words(words), Some(gap)) => {
                    let is_last = place + 1 == pieces.len();
                    let (text, after) = if is_last {
                        (rest.strip_suffix(words)?, "")
                    } else {
                        rest.split_once(words)?
                    };
                    texts.push((gap, text));
                    rest = after;
                }
            }
        }
        rest.is_empty().then_some((*id, texts))
    })
}

impl From<&'static str> for Say {
    fn from(id: &'static str) -> Self {
        Self::Message(id)
    }
}

impl From<SourceError> for Say {
    fn from(error: SourceError) -> Self {
        Self::Report(error.to_string())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use lanternwire_client::Refused;
    use lanternwire_message::BadText;

    use super::*;
    use crate::{BadPicture, Connection};

    #[test]
    fn every_language_has_every_message_with_the_same_gaps() {
        let gaps = |language: &Language| {
            let numbers = [("count", 7), ("drafts", 1)];
            let of = |id: &str| {
                let pieces = language.pieces(id, &numbers).into_iter();
                let gaps = pieces
                    .filter_map(|one| if let Piece::Gap(gap) = one { Some(gap) } else { None });
                (
                    id.to_owned(),
                    BTreeSet::from_iter(gaps),
                    language.count(id, &numbers).contains('7'),
                )
            };
            BTreeSet::from_iter(language.ids().map(of))
        };
        for language in LANGUAGES.iter() {
            let (own, english) = (gaps(language), gaps(&LANGUAGES[0]));
            let odd = Vec::from_iter(own.symmetric_difference(&english));
            assert!(odd.is_empty(), "{}: {odd:?}", language.tag());
        }
    }

    /// A message's id is the only string in the page's code that these calls begin with.
    #[test]
    fn the_page_asks_for_no_message_that_is_missing() {
        let code = [
            include_str!("conversation.rs"),
            include_str!("editor.rs"),
            include_str!("entry.rs"),
            include_str!("mod.rs"),
            include_str!("views.rs"),
            include_str!("views/conversation.rs"),
            include_str!("views/entry.rs"),
            include_str!("views/evidence.rs"),
            include_str!("views/writing.rs"),
        ];
        let (code, ids) = (code.concat(), BTreeSet::from_iter(LANGUAGES[0].ids()));
        let calls = [
            ".say(\"",
            ".naming(\"",
            ".fill(\"",
            ".count(\"",
            "refuse(\"",
            "refused(\"",
            "done(\"",
        ];
        let asked = calls.iter().flat_map(|call| code.split(call).skip(1));
        let asked = Vec::from_iter(asked.filter_map(|rest| rest.split('"').next()));
        assert!(asked.len() > 80);
        assert_eq!(Vec::from_iter(asked.into_iter().filter(|id| !ids.contains(id))), [""; 0]);
    }

    #[test]
    fn the_librarys_reports_are_translated() {
        use Connection::*;
        let troubles = [
            Offline,
            Nameless,
            Blocked,
            Portal,
            Silent,
            Outage,
            NoProxy,
            ProxyLogin,
            ProxyBlocked,
            ProxyIsSocks,
            Outdated,
            ServersOutdated,
            Expired,
        ];
        let errors = [
            SourceError::WrongPassphrase,
            SourceError::BadRestorePhrase,
            SourceError::Locked,
            SourceError::Full,
            SourceError::TooManyDrafts(64),
            SourceError::Damaged,
            SourceError::Unreadable,
            SourceError::OtherNetwork,
            SourceError::UnknownRecipient,
            BadPicture::Unknown.into(),
            BadPicture::Format("HEIC").into(),
            BadPicture::Damaged.into(),
            BadPicture::LargeFile(50).into(),
            BadPicture::ManyPixels(70).into(),
            SourceError::NotWiped(std::io::ErrorKind::Other.into()),
            SourceError::NotKept("why".into()),
            SourceError::SentNotKept("why".into()),
        ];
        let refusals = [
            BadText::Empty.into(),
            BadText::TooLong(70_000).into(),
            Refused::TooManyThreads(32),
            Refused::UnknownNewsroom,
            Refused::UnknownThread,
            Refused::NoKey,
            Refused::Lapsed,
            Refused::Closed,
        ];
        let reports = (troubles.iter().filter_map(|one| one.trouble().map(String::from)))
            .chain(errors.iter().map(ToString::to_string))
            .chain(refusals.iter().map(ToString::to_string));
        for report in reports {
            let shown = Words(&LANGUAGES[3]).report(&report).into_string();
            assert!(!shown.contains("lang=\"en\""), "{shown}");
        }
    }

    #[test]
    fn a_stored_report_keeps_its_details_and_an_unknown_one_stays_english() {
        let spanish = Words(&LANGUAGES[1]);
        let shown =
            spanish.report("The batch stopped at relay 5d17bd58. You have cleared its text.");
        assert_eq!(
            shown.into_string(),
            "El lote se detuvo en el repetidor <bdi>5d17bd58</bdi>. Has borrado su texto."
        );
        assert_eq!(
            spanish.report("the node has stopped").into_string(),
            "<bdi lang=\"en\">The node has stopped.</bdi>"
        );
        let batch = spanish.clause("round 7 of cascade 0 in epoch 2");
        assert_eq!(batch, "la ronda 7 de la cascada 0, en la época 2");
    }
}
