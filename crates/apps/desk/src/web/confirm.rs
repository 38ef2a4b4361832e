//! The page that stands before every deletion. It lists the threads, and its answer takes those
//! and no others, whatever another tab, a colleague or a source has done since.

use std::sync::Arc;

use axum::Form;
use axum::extract::Query;
use axum::response::{IntoResponse, Redirect, Response};
use maud::{Markup, html};
use serde::Deserialize;

use super::mail::Place;
use super::visit::{Fields, Flash, Outcome, Visit};
use super::{blocking, parts};
use crate::{Day, Deletion, Error, GRACE_DAYS, Row, Rules};

pub(super) struct Question {
    deletion: Deletion,
    then: Then,
    from: Place,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Then {
    Delete,
    Erase,
    /// Delete them, and save these days of retention and any new bits of work.
    Configure(u32, Option<u8>),
}

#[derive(Deserialize)]
pub(super) struct Which {
    question: u64,
}

impl Question {
    pub(super) fn ask(visit: &Visit, deletion: Deletion, then: Then, from: Place) -> Outcome {
        let nothing = deletion.total() == 0;
        let question = Self { deletion, then, from };
        if nothing {
            let why = "There is nothing to delete. Threads on hold are kept, and Delete all spares any that someone has worked on.";
            return Outcome::to(question.back(from)).with(Flash::Bad(why.into()));
        }
        let number = visit.memory().questions.add(Arc::new(question));
        Outcome::to(format!("./confirm?question={number}"))
    }

    fn back(&self, place: Place) -> String {
        if let Then::Configure(..) = self.then { "./settings".into() } else { place.link("./") }
    }

    fn card(&self, number: u64, today: Day) -> Markup {
        let (Self { deletion, then, from }, erase) = (self, self.then == Then::Erase);
        let (total, verb) = (deletion.total(), if erase { "Erase" } else { "Delete" });
        let fate = |for_good: bool| {
            html! {
                span.(if for_good { "final" } else { "undoable" }) {
                    @if for_good { "This can't be undone." } @else { "You can undo this from Deleted for up to " (GRACE_DAYS) " days." }
                    @if let Some(fate) = deletion.fate_of_replies(for_good) { " " b { (fate) } }
                }
            }
        };
        html! {
            form #question.card method="post" action="./confirm" {
                input type="hidden" name="question" value=(number);
                h1 { (verb) " " (parts::threads(total)) @if erase { " for good" } "?" }
                p.muted {
                    @if let Then::Configure(days, _) = then { "With a limit of " (days) " days, that is what would be too old. " }
                    @if deletion.unread > 0 { b { (parts::number(deletion.unread)) " unread. " } }
                    (fate(erase))
                    // The style sheet shows the one that suits the tick box.
                    @if *then == Then::Delete { (fate(true)) }
                    @if deletion.spared > 0 {
                        " " (parts::threads(deletion.spared)) " on hold, worked on or just arrived will stay."
                    }
                }
                ul tabindex="0" aria-label="The threads" {
                    @for row in &deletion.rows { (doomed(row, today)) }
                    @if total > deletion.rows.len() { li.muted { "And " (parts::number(total - deletion.rows.len())) " more." } }
                }
                .row {
                    button.primary.danger.grave autofocus[!erase] { (verb) " " (parts::threads(total)) }
                    a #cancel.button href=(self.back(*from)) data-key="Escape" autofocus[erase] { "Cancel" }
                    @if *then == Then::Delete {
                        label.inline { input type="checkbox" name="erase"; "Erase at once, with no undo" }
                    }
                }
            }
        }
    }
}

fn doomed(row: &Row, today: Day) -> Markup {
    let facts = [
        (row.queued, "Reply still leaving"),
        (row.drafted, "Draft"),
        (row.noted, "Notes"),
        (row.starred, "Starred"),
        (row.unread > 0, "Unread"),
    ];
    html! {
        li {
            span.top {
                b.name { (parts::name_of(row)) }
                @for (_, fact) in facts.iter().filter(|(so, _)| *so) { span.badge.warn { (fact) } }
                @if let Some(name) = &row.assignee { bdi.badge { (name) } }
                span.when.muted { (parts::day(row.day, today)) " " (Day::ZONE) }
            }
            span.preview dir="auto" { (row.preview) }
        }
    }
}

pub(super) async fn page(visit: Visit, Query(which): Query<Which>) -> Result<Response, Error> {
    blocking(move || {
        // Back comes here after the answer.
        let Some(question) = visit.memory().questions.get(which.question).cloned() else {
            return Ok(Redirect::to("./").into_response());
        };
        Ok(parts::wide_page(&visit, |report| question.card(which.question, report.today))?
            .into_response())
    })
    .await
}

pub(super) async fn answer(visit: Visit, Form(form): Form<Fields>) -> Result<Redirect, Error> {
    let number = form.parse("question").unwrap_or_default();
    let back = format!("./confirm?question={number}");
    blocking(move || visit.once(&form, back, || carry_out(&visit, number, form.has("erase")))).await
}

fn carry_out(visit: &Visit, number: u64, erase: bool) -> Result<Outcome, Error> {
    let question = visit.memory().questions.get(number).cloned().ok_or(Error::Stale)?;
    let (asked, erase) = (question.clone(), erase || question.then == Then::Erase);
    let (undo, count) = visit.with(move |desk, login, io| {
        // What a colleague has deleted is theirs to undo.
        let threads = desk.access(login)?.those(&desk.unchanged(login, &asked.deletion)?, |one| {
            !one.deleted || asked.then == Then::Erase
        });
        let count = match asked.then {
            Then::Configure(days, bits) => {
                let rules = Rules { retention_days: Some(days), work_bits: bits, hand_over: None };
                desk.set_rules_taking(login, rules, &threads, erase, io)?
            }
            _ if erase => desk.erase(login, &threads, io)?,
            _ => desk.delete(login, &threads, io)?,
        };
        Ok((desk.plan_undo(login, &threads)?, count))
    })?;
    let mut news =
        format!("{} {}.", if erase { "Erased" } else { "Deleted" }, parts::threads(count));
    if count < question.deletion.total() {
        let left = parts::threads(question.deletion.total() - count);
        news += &format!(" Left alone {left} that changed in the meantime.");
    }
    let (mut memory, next) =
        (visit.memory(), question.back(Place { thread: None, ..question.from }));
    memory.questions.take(number);
    let flash =
        if erase { Flash::Good(news) } else { Flash::Deleted(news, memory.deletions.add(undo)) };
    Ok(Outcome::to(next).with(flash))
}
