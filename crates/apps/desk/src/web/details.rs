//! The menu in which an open thread is named, labelled and restricted.

use std::collections::BTreeSet;

use maud::{Markup, html};

use super::cards;
use super::parts::icon;
use super::visit::Fields;
use crate::{Details, Report, ThreadView};

const HEADING: &str = "Name, label or restrict";

pub(super) fn menu(thread: &ThreadView, report: &Report) -> Markup {
    let (title, labels) = (thread.title.as_deref().unwrap_or_default(), thread.labels.join(", "));
    let readers = thread.restricted_to.as_deref().unwrap_or_default();
    html! {
        button #details.tool type="button" popovertarget="details-menu" title=(HEADING) aria-label=(HEADING) { (icon("label")) }
        #details-menu.menu.card popover tabindex="-1" role="group" aria-label=(HEADING) {
            input type="hidden" name="shown-title" value=(title);
            input type="hidden" name="shown-labels" value=(labels);
            @for name in readers { input type="hidden" name="shown-reader" value=(name); }
            label { "Your name for it" input #title name="title" value=(title) placeholder=(thread.name) dir="auto" spellcheck="false" autofocus; }
            label { "Labels, with commas between" input #labels name="labels" value=(labels) dir="auto" spellcheck="false"; }
            fieldset {
                legend { "Restrict it to" }
                @for (name, _) in &report.staff {
                    label.inline { input type="checkbox" name="reader" value=(name) checked[readers.contains(name)]; bdi { (name) } }
                }
                small.muted { "You stay among them. With nobody ticked, everyone sees it." }
            }
            button #save-details.primary name="verb" value="details" formnovalidate { "Save" }
        }
    }
}

/// Whom a thread was written to and who sees it, unless that is everyone.
pub(super) fn audience(thread: &ThreadView) -> Markup {
    html! {
        @if thread.restricted_to.is_some() || thread.written_to.is_some() {
            small #audience {
                @if let Some(name) = &thread.written_to { "Written to " bdi { (name) } ". " }
                @if let Some(names) = &thread.restricted_to {
                    (icon("lock")) " Restricted to "
                    @for (place, name) in names.iter().enumerate() { @if place > 0 { ", " } bdi { (name) } }
                }
            }
        }
    }
}

/// What the form has that it was not shown.
pub(super) fn changed(form: &Fields) -> Details {
    let labels = |field| {
        let all = form.get(field).split([',', '،', '，', '、']).map(str::trim);
        BTreeSet::from_iter(all.filter(|label| !label.is_empty()).map(str::to_owned))
    };
    let names = |field| BTreeSet::from_iter(form.all(field).map(str::to_owned));
    let (typed, shown) = (labels("labels"), labels("shown-labels"));
    let readers = Some(names("reader")).filter(|ticked| *ticked != names("shown-reader"));
    Details {
        title: cards::changed(form, "shown-title", form.text("title")),
        add_labels: typed.difference(&shown).cloned().collect(),
        remove_labels: shown.difference(&typed).cloned().collect(),
        restrict_to: readers.map(Vec::from_iter),
    }
}
