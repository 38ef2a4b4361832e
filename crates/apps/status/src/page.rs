//! The status page. It has no script, and reloads itself. Its links are relative, so that a proxy
//! can serve it under any path.

use lanternwire_protocol::{Epoch, Hop, NodeId, Params, Round};
use lanternwire_web::page;
use maud::{Markup, html};

use crate::Account;
use crate::view::{State, View};

/// The newest cuts are listed, up to this many. `/status.json` has them all.
const MAX_CUTS: usize = 100;

pub fn render(view: &View) -> Markup {
    let title = format!("{}: network status", view.network.name());
    page(
        &title,
        &["./status.css"],
        html! {
            header {
                span.brand { img src="./icon.svg" alt=""; "Lanternwire" }
                span.muted {
                    bdi { (view.network.name()) }
                    @if let Some(name) = &view.witness { ", as seen by the witness of " bdi { (name) } }
                }
            }
            main {
                (summary(view))
                (view.day.render())
                (cascades(view))
                @if view.roll.settled { div.pair { (mailboxes(view)) (seats(view)) } (absent(view)) }
                (expulsions(view))
                (rests(view))
                div.pair { (suspensions(view)) (cuts(view)) }
                (suspects(view))
            }
            footer.muted {
                "Network " code { (view.network.id().short()) } " · "
                a href="./genesis.bin" download { "Genesis" } " · " a href="./status.json" { "JSON" }
                " · Compare the genesis with a copy from elsewhere before you rely on it."
            }
        },
    )
}

/// The headline, with its class in the style sheet.
fn verdict(view: &View) -> (&'static str, &'static str) {
    let (carrying, all, record) = (view.carrying(), view.health.len(), &view.document.record);
    let (taking, mailboxes) = (view.roll.taking_tips(), view.roll.in_service());
    let members = record.serving().count();
    match carrying {
        _ if !view.roll.settled => ("", "This witness has just started"),
        _ if all == 0 && view.running.epoch == Epoch(0) => ("", "Waiting for the first cascades"),
        0 => ("bad", "Outage: No cascade is carrying tips"),
        _ if taking == 0 => ("bad", "Outage: No mailbox is taking tips"),
        _ if taking < mailboxes => ("bad", "Some newsrooms can't receive tips"),
        _ if carrying < all => ("warn", "Tips are flowing, but some cascades are closed"),
        // A draw leaves no cascade closed, however few it can make.
        _ if 2 * view.roll.absent.len() >= members => {
            ("warn", "Tips are flowing, but half of the relays or more are absent")
        }
        _ if !view.has_quorum() => ("warn", "Every cascade is carrying tips"),
        _ => ("good", "Every cascade is carrying tips"),
    }
}

/// When a round begins.
fn time(view: &View, round: Round, form: &str) -> Markup {
    let at = view.time_of(round);
    html! { time datetime=(at) { (at.strftime(form)) " UTC" } }
}

fn summary(view: &View) -> Markup {
    let (carrying, all, record) = (view.carrying(), view.health.len(), &view.document.record);
    let (taking, mailboxes) = (view.roll.taking_tips(), view.roll.in_service());
    let ((tone, headline), due) = (verdict(view), view.running.due());
    let figures = [
        (format!("{carrying} of {all}"), "cascades open"),
        (format!("{taking} of {mailboxes}"), "mailboxes open"),
        (view.crowd.map_or("–".into(), |phones| phones.to_string()), "phones a batch"),
        (record.members.len().to_string(), "relays enrolled"),
        (record.expelled().count().to_string(), "expelled"),
        (record.suspended().count().to_string(), "suspended"),
        (record.rests.relays().count().to_string(), "resting"),
        (record.cuts.len().to_string(), "links cut"),
    ];
    html! {
        section {
            div.verdict.notice.(tone) {
                h1 { (headline) }
                p {
                    "As of " (time(view, view.round, "%-d %B %Y, %H:%M:%S")) ". "
                    "Epoch " (view.running.epoch) ", round " (view.round) ". "
                    @if view.round <= due {
                        "The next epoch is due in round " (due) ", at " (time(view, due, "%H:%M")) "."
                    } @else if all > 0 {
                        "The next epoch is overdue, so this one goes on."
                    }
                }
            }
            @if !view.reaches_quorum {
                p.notice.warn { "This witness can't reach a quorum of the authorities, so its view may be out of date." }
            } @else if !view.has_quorum() {
                p.notice.warn { "Too few witnesses answer for a quorum, so no epoch can begin and no cascade be repaired." }
            }
            @if view.crowd.is_some_and(|phones| phones < Params::LEAST_CROWD) {
                p.notice.warn {
                    "The crowd is too small. Fewer than " (Params::LEAST_CROWD) " phones share a batch, so an enemy "
                    "who watches the network and has broken into a mailbox has few suspects."
                }
            }
            div.figures { @for (figure, label) in figures { div.card { b { (figure) } span.muted { (label) } } } }
        }
    }
}

fn cascades(view: &View) -> Markup {
    html! {
        section.card {
            h2 { "Cascades" }
            p.muted { "A packet passes five relays in turn. When a cascade closes, phones move to the next." }
            table.cascades {
                thead { tr { th { "No." } th { "State" } @for hop in Hop::all() { th { "Hop " (hop) } } } }
                tbody {
                    @for (number, (relays, health)) in view.running.cascades.iter().zip(&view.health).enumerate() {
                        @let State { class, words, marked } = view.state(relays, health);
                        tr {
                            td.muted { (number) }
                            td { span.badge.(class) { (words) } }
                            @for (hop, one) in Hop::all().zip(relays) {
                                td data-hop=(hop) class=[marked.contains(&hop).then_some(class)] { (relay(view, one.id)) }
                            }
                        }
                    }
                }
            }
        }
    }
}

fn mailboxes(view: &View) -> Markup {
    html! {
        section.card {
            h2 { "Mailboxes" }
            p.muted { "A tip is stored on two of its newsroom's replicas. Until then it waits on the phone." }
            @if view.roll.mailboxes.is_empty() { p { "No newsroom has joined yet." } } @else {
                table {
                    thead { tr { th { "Newsroom" } th { "Replicas" } th { "State" } } }
                    tbody { @for one in &view.roll.mailboxes { tr {
                        td.name { bdi { (one.newsroom) } }
                        td { (one.answering) " of " (one.replicas) " answer" }
                        td {
                            @if one.closed { span.badge { "Closed" } } @else {
                                (badge(one.taking_tips, "Open", if one.has_key { "Down" } else { "No key" }))
                            }
                        }
                    } } }
                }
            }
        }
    }
}

fn seats(view: &View) -> Markup {
    html! {
        section.card {
            h2 { "Authorities" }
            p.muted { "It takes " (view.running.thresholds().quorum) " of them, with their witnesses, to begin an epoch or repair a cascade." }
            table {
                thead { tr { th { "Seat" } th { "Authority" } th { "Witness" } } }
                tbody { @for seat in &view.roll.seats { tr {
                    td.name { bdi { (seat.name) } }
                    @for answers in [seat.authority_answers, seat.witness_answers] {
                        td { (badge(answers, "Answers", "Silent")) }
                    }
                } } }
            }
        }
    }
}

fn absent(view: &View) -> Markup {
    html! {
        section.card {
            h2 { "Absent relays" }
            p.muted { "These are enrolled, and this witness doesn't hear them. Absence is no offence." }
            @if view.roll.absent.is_empty() { p { "Every relay answers." } } @else {
                div.group { @for id in &view.roll.absent { (relay(view, *id)) } }
            }
        }
    }
}

fn badge(is_good: bool, good: &str, bad: &str) -> Markup {
    html! { @if is_good { span.badge.good { (good) } } @else { span.badge.bad { (bad) } } }
}

fn expulsions(view: &View) -> Markup {
    let mut proofs: Vec<_> = view.proofs.iter().collect();
    proofs.sort_by_key(|(_, (epoch, _))| std::cmp::Reverse(epoch.unwrap_or(Epoch(u64::MAX))));
    html! {
        section.card {
            h2 { "Expulsions" }
            p.muted { "Only a lie that a relay has signed expels it. Anyone can check the proof offline." }
            @if proofs.is_empty() { p { "No relay has been caught in a lie." } }
            @for (index, (id, (epoch, conviction))) in proofs.into_iter().enumerate() {
                @let account = Account::of_lie(conviction);
                @let file = format!("{}.proof", id.short());
                details open[index == 0] {
                    summary {
                        span { (account.headline) }
                        @match epoch {
                            Some(epoch) => span.badge.bad { "Expelled in epoch " (epoch) },
                            None => span.badge.warn { "Awaits the next document" },
                        }
                    }
                    p.muted { "Run by " bdi { (view.operator(*id)) } ". In " (account.batch) ":" }
                    ol { @for step in &account.steps { li { (step) } } }
                    p { (account.meaning) }
                    p.check {
                        a.button.primary href={ "./proofs/" (id) } download=(file) { "Download the proof" }
                        code { "lanternwire verify " (file) " --genesis genesis.bin" }
                    }
                }
            }
        }
    }
}

fn suspensions(view: &View) -> Markup {
    let suspended = view.suspended();
    html! {
        section.card {
            h2 { "Suspensions" }
            p.muted { "A relay that falls silent, or keeps stopping, sits out for a while. It may only have crashed." }
            @if suspended.is_empty() { p { "No relay is suspended." } } @else {
                table {
                    thead { tr { th { "Relay" } th { "Back in" } } }
                    tbody { @for (id, until) in suspended { tr { td { (relay(view, id)) } td { "epoch " (until) } } } }
                }
            }
        }
    }
}

fn rests(view: &View) -> Markup {
    let resting = &view.document.record.rests.resting;
    html! {
        section.card {
            h2 { "Rests" }
            p.muted {
                "When two neighbours can't work together, nobody can tell which is the cause, so both stay out of "
                "cascades for a while. That is no finding of fault."
            }
            @if resting.is_empty() { p { "No relay is resting." } } @else {
                table {
                    thead { tr { th { "Relay" } th { "With" } th { "Back in" } } }
                    tbody { @for rest in resting { tr {
                        td { (relay(view, rest.relay)) }
                        td { @match rest.with { Some(other) => (relay(view, other)), None => "Alone" } }
                        td { "round " (rest.until) ", at " (time(view, rest.until, "%H:%M")) }
                    } } }
                }
            }
        }
    }
}

fn cuts(view: &View) -> Markup {
    let mut cuts = view.document.record.cuts.clone();
    cuts.sort_by_key(|cut| std::cmp::Reverse(cut.epoch));
    html! {
        section.card {
            h2 { "Cut links" }
            p.muted { "Two relays whose link failed are kept apart. Either may be at fault, or neither." }
            @if cuts.is_empty() { p { "No link is cut." } } @else {
                table {
                    thead { tr { th { "Between" } th { "And" } th { "Failed in" } } }
                    tbody {
                        @for cut in cuts.iter().take(MAX_CUTS) {
                            tr { @for end in cut.ends { td { (relay(view, end)) } } td { "epoch " (cut.epoch) } }
                        }
                    }
                }
                @if cuts.len() > MAX_CUTS { p.muted { "And " (cuts.len() - MAX_CUTS) " older ones." } }
            }
        }
    }
}

fn suspects(view: &View) -> Markup {
    let groups = view.suspects();
    html! {
        section.card {
            h2 { "Cuts that look suspicious together " span.badge { "For information only" } }
            p.muted {
                "A relay is listed here if it has far more cuts than most. Those in one row cut the same relays, or share an "
                "operator, and spare each other. A poor connection or a victim looks the same, so no sanction "
                "depends on this."
            }
            @if groups.is_empty() { p { "No relay stands out." } }
            @for group in groups {
                div.group { @for (id, count) in group { div { (relay(view, id)) span.badge.warn { (count) " cuts" } } } }
            }
        }
    }
}

fn relay(view: &View, id: NodeId) -> Markup {
    html! { span.relay title=(id) { code { (id.short()) } bdi.muted { (view.operator(id)) } } }
}

#[cfg(test)]
mod tests {
    use lanternwire_directory::{Document, Rest};
    use lanternwire_founding::{Coalition, Spec};
    use lanternwire_machine::Rng;
    use lanternwire_protocol::{
        Certified, Directory, Endpoint, Params, RelayEntry, Roster, Round, Standing,
    };
    use lanternwire_witness::Health;
    use rand::SeedableRng;

    use super::*;
    use crate::roll::{Mailbox, Roll, Seat};

    /// Of a network that began at noon.
    fn view(change: impl FnOnce(&mut Document)) -> View {
        let spec = Spec { start_ms: 1_900_065_600_000, ..Spec::named(Params::default(), 1, 2, 0) };
        let network = Coalition::generate(spec, &mut Rng::seed_from_u64(1)).unwrap().network;
        let mut document = Document::founding(&network);
        change(&mut document);
        let (mailboxes, seats, absent) = Default::default();
        View {
            crowd: None,
            running: Roster::founding(&network),
            network,
            witness: None,
            round: Round(9),
            health: Vec::new(),
            document: document.into(),
            reaches_quorum: true,
            roll: Roll { settled: true, mailboxes, seats, absent },
            proofs: Default::default(),
            day: Default::default(),
        }
    }

    #[test]
    fn a_resting_pair_is_listed_with_its_return_and_is_not_called_suspended() {
        let [relay, other] = [0, 1].map(|at| view(|_| {}).network.genesis().relays[at].id);
        let rest = Rest { relay, with: Some(other), round: Round(7), until: Round(2700) };
        let view = view(|document| document.record.rests.resting.push(rest));
        let page = render(&view).into_string();
        let words = [&relay.short(), &other.short(), "round 2700", "No relay is suspended."];
        assert!(words.iter().all(|words| page.contains(words)), "{page}");
        assert_eq!(view.json()["resting"][0]["relays"], serde_json::json!([relay, other]));
    }

    /// Four seats, twelve relays, a newsroom and a cascade that has just returned a batch.
    fn healthy(params: Params) -> View {
        let spec = Spec::named(params, 4, 12, 1);
        let Coalition { network, authorities, relays, .. } =
            Coalition::generate(spec, &mut Rng::seed_from_u64(1)).unwrap();
        let cascades = vec![std::array::from_fn(|hop| RelayEntry {
            id: relays[hop].id(),
            mix_key: Default::default(),
            endpoint: Endpoint { peers: "relay:1".parse().unwrap(), public_port: 2 },
        })];
        let directory =
            Directory { epoch: Epoch(1), cascades, ..Directory::clone(&network.known()) };
        let signatures = authorities.iter().map(|keys| keys.authority.sign(&directory.digest()));
        let certified = Certified { signatures: (0..).zip(signatures).collect(), directory };
        let seat = |_| Seat { name: "Seat".into(), authority_answers: true, witness_answers: true };
        let (mailboxes, seats) = (vec![mailbox(false)], (0..4).map(seat).collect());
        View {
            running: certified.verify(&network).unwrap(),
            health: vec![Health { closed: None, returned: Some(Round(9)) }],
            document: Document::founding(&network).into(),
            roll: Roll { settled: true, mailboxes, seats, absent: Default::default() },
            network,
            ..view(|_| {})
        }
    }

    fn mailbox(closed: bool) -> Mailbox {
        let newsroom = "Post".into();
        Mailbox { newsroom, replicas: 3, answering: 3, has_key: true, closed, taking_tips: !closed }
    }

    #[test]
    fn a_closed_newsroom_is_no_outage_and_a_retired_relay_is_not_present() {
        let mut view = healthy(Params::default());
        view.roll.mailboxes.push(mailbox(true));
        view.roll.absent = view.network.genesis().relays[5..10].iter().map(|one| one.id).collect();
        assert_eq!(verdict(&view).0, "good");
        assert!(render(&view).into_string().contains(">Closed<"));
        let record = &mut std::sync::Arc::make_mut(&mut view.document).record;
        for relay in &view.network.genesis().relays[10..] {
            let at = record.index_of(relay.id).unwrap();
            record.members[at].standing = Standing::Retired { epoch: Epoch(1) };
        }
        assert!(verdict(&view).1.contains("half of the relays"));
    }

    #[test]
    fn authorities_without_their_witnesses_make_no_quorum() {
        let mut view = healthy(Params::default());
        let said = [0, 1].map(|seat| {
            view.roll.seats[seat].witness_answers = false;
            (verdict(&view).0, view.json()["reaches_quorum"] == true)
        });
        assert_eq!(said, [("good", true), ("warn", false)]);
    }

    #[test]
    fn a_lack_of_returns_is_an_outage_only_if_loops_were_sent() {
        let tones = [0, 1].map(|witness_loops| {
            let mut view = healthy(Params { witness_loops, ..Params::default() });
            view.health[0].returned = None;
            verdict(&view).0
        });
        assert_eq!(tones, ["good", "bad"]);
    }

    #[test]
    fn no_link_leaves_the_path_that_a_proxy_serves_the_page_under() {
        let page = render(&healthy(Params::default())).into_string();
        let links =
            Vec::from_iter([" href=\"", " src=\""].iter().flat_map(|it| page.split(it).skip(1)));
        assert!(links.len() >= 6 && links.iter().all(|link| link.starts_with("./")), "{page}");
    }

    #[test]
    fn the_page_says_when_it_was_drawn() {
        let view = view(|_| {});
        assert!(render(&view).into_string().contains("18 March 2030, 12:00:36 UTC"));
        assert_eq!(view.json()["time"], "2030-03-18T12:00:36Z");
    }
}
