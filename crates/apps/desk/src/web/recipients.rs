//! The card of the settings page that lists the reporters and teams.

use maud::{Markup, html};

use super::cards::{self, ALL, Unsaved};
use super::settings::your_passphrase;
use crate::Report;

/// Followed by a name.
pub(super) const UNLIST: &str = "unlist ";

pub(super) fn card(report: &Report, unsaved: &Unsaved) -> Markup {
    let (name, about, staff) = &unsaved.recipient;
    html! {
        section.card {
            h2 { "Reporters and teams" }
            p.muted { "A source can write to one of these, and the thread is then restricted to its staff. Each name and its line are public." }
            form #listed data-live method="post" action="./settings" {
                (cards::begin("listed"))
                table { @for one in &report.recipients {
                    tr {
                        td { b { bdi { (one.name) } } small.muted dir="auto" { (one.about) } }
                        td { @for member in &one.staff { bdi.badge { (member) } " " } }
                        @if report.admin { td { button form=(ALL) name="verb" value={ (UNLIST) (one.name) } aria-label={ "Remove " (one.name) } { "Remove" } } }
                    }
                } }
            }
            @if report.admin {
                form #recipient method="post" action="./settings" {
                    h3 { "List one, or change one of the same name" } (cards::begin("recipient"))
                    label { "Name" input form=(ALL) name="name" value=(name) required autocomplete="off" dir="auto"; }
                    label { "A line about them, such as “Courts and police”" input form=(ALL) name="about" value=(about) autocomplete="off" dir="auto"; }
                    @for (member, _) in &report.staff {
                        label.inline { input form=(ALL) type="checkbox" name="staff" value=(member) checked[staff.contains(member)]; span { bdi { (member) } " sees those tips" } }
                    }
                    (your_passphrase(Some(ALL)))
                    button #list-recipient form=(ALL) name="verb" value="list" { "Publish" }
                }
            }
        }
    }
}
