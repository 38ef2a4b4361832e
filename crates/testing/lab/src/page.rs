//! `report.html`: one file, with no script and nothing to fetch.

use lanternwire_trial::{NEVER, Report, Run, Sample, Sanction, Time};
use maud::{DOCTYPE, Markup, PreEscaped, html};

use crate::chart::{Line, Mark, Timeline};
use crate::output::{percent, rounds, wake_figures};

/// The most rows in a table. `report.json` has them all.
const ROWS: usize = 200;

pub fn render(run: &Run, report: &Report) -> Markup {
    let scenario = &run.cast.plan.scenario;
    let sizes = &scenario.network;
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (report.name) " · Lanternwire lab" }
                style { (PreEscaped(include_str!("page.css"))) }
            }
            body {
                p.quiet { "Lanternwire lab" }
                h1 { (report.name) }
                p.quiet {
                    (sizes.relays) " relays, " (sizes.authorities) " authorities, "
                    (sizes.newsrooms) " newsrooms and " (grouped(scenario.traffic.phones.into()))
                    " phones, for " (scenario.duration_s) " s. Rounds of " (sizes.round_ms)
                    " ms, epochs of " (sizes.epoch_rounds) " rounds, seed " (scenario.seed) "."
                }
                section class={"result " (if report.passed() { "held" } else { "broken" })} {
                    b { @if report.passed() { "Every promise held." } @else { "The run failed." } }
                    @for line in report.broken.iter().chain(&report.untimely).chain(&report.notes) { p { (line) } }
                }
                (figures(report))
                (charts(run, report))
                @if let Some(time) = &report.time { (where_time_went(time)) }
                (cheats(report))
                (sanctions(report))
                (costs(report))
            }
        }
    }
}

fn figures(report @ Report { packets, carriage, messages, .. }: &Report) -> Markup {
    let figures = [
        (grouped(packets.offered), "packets offered"),
        (percent(packets.confirmed_share), "confirmed"),
        (rounds(packets.wait_rounds.p50), "rounds' wait, median"),
        (rounds(packets.wait_rounds.p99), "rounds' wait, p99"),
        (format!("{:.2}", carriage.calls_per_slot.mean), "calls a slot"),
        (percent(messages.messages_arrived_share), "of messages arrived"),
        (grouped(packets.accepted), "tries accepted"),
        (grouped(packets.delivered), "delivered in time"),
        (grouped(packets.named), "named by a verdict"),
        (grouped(packets.silent_losses), "lost in silence"),
        (grouped(packets.wrongly_named), "wrongly named"),
        (grouped(packets.untimely_named), "named on untimely links"),
    ];
    let figures = figures.into_iter().chain(wake_figures(report));
    html! { div.figures { @for (value, name) in figures { div { b { (value) } span { (name) } } } } }
}

fn charts(run: &Run, report: &Report) -> Markup {
    let timeline = timeline(run, report);
    let round_s = run.cast.plan.params.round().as_secs_f64();
    let line = |name, value: &dyn Fn(&Sample) -> f64| {
        let point = |sample| Some(value(sample)).filter(|value| *value < NEVER).unwrap_or(f64::NAN);
        Line { name, points: report.series.iter().map(|one| (one.at_s, point(one))).collect() }
    };
    html! {
        h2 { "Over time" }
        p.quiet {
            span.key.fault { "fault" } span.key.offence { "first offence" }
            span.key.sanction { "sanction" } span.key.epoch { "new epoch" }
            span.key.settling { "settling" } "Point at a mark for its details."
        }
        (timeline.chart("Packets a second", &[
            line("offered", &|one| one.offered as f64 / round_s),
            line("confirmed", &|one| one.confirmed as f64 / round_s),
        ]))
        (timeline.chart("Calls a slot", &[
            line("by honest phones", &|one| one.calls as f64 / one.offered.max(1) as f64),
        ]))
        (timeline.chart("Wait in rounds (a dot means never)", &[
            line("p99", &|one| one.wait_rounds.p99),
            line("median", &|one| one.wait_rounds.p50),
        ]))
        (timeline.chart("Cascades", &[
            line("in the document", &|one| one.cascades as f64),
            line("open, and used by phones", &|one| one.open_cascades as f64),
        ]))
    }
}

fn where_time_went(time: &Time) -> Markup {
    let longest = time.phases.iter().map(|one| one.last.max(one.limit)).fold(0.0, f64::max);
    let phases = time.phases.iter().map(|one| {
        let parts = [one.half, one.ninety - one.half, one.last - one.ninety];
        (one.reached.to_owned(), parts.map(|rounds| rounds / longest))
    });
    let roles = time.roles.iter().map(|one| {
        (one.role.to_string(), [one.computing, one.queued, one.disk, one.sending.unwrap_or(0.0)])
    });
    html! {
        h2 { "Where the time goes" }
        (bars("From the close", ["until half had", "until 90% had", "the long tail"], phases))
        (bars("Machines' time, of which the rest is waiting", ["computing", "queued for a core", "on disk", "sending"], roles))
        @for one in crate::time::tables(time) {
            h3 { (one.title) }
            p.quiet { (one.note) }
            (cells(one.head, &one.rows))
        }
    }
}

/// A bar for each row, of parts that are shares of the whole width.
fn bars<const N: usize>(
    title: &str,
    keys: [&str; N],
    rows: impl Iterator<Item = (String, [f64; N])>,
) -> Markup {
    html! {
        figure {
            figcaption {
                b { (title) }
                @for (part, key) in keys.iter().enumerate() { span class={"key part" (part)} { (key) } }
            }
            @for (name, shares) in rows {
                div.bar {
                    span { (name) }
                    div {
                        @for (part, share) in shares.iter().enumerate() {
                            i class={"part" (part)} style={"width: " (format!("{:.2}%", 100.0 * share.max(0.0)))} {}
                        }
                    }
                }
            }
        }
    }
}

fn timeline(run: &Run, report: &Report) -> Timeline {
    let plan = &run.cast.plan;
    let duration_s = plan.scenario.duration_s;
    let at = |class, s, label| Mark { class, from_s: s, to_s: s, label };
    let mut marks = Vec::new();
    for (epoch, document) in run.record.epochs() {
        let starts_s = run.seconds(document.certified.directory.starts);
        marks.push(at("epoch", starts_s, format!("epoch {epoch}")));
    }
    for fault in &plan.faults {
        let from_s = fault.start.as_secs_f64();
        let to_s =
            fault.end.filter(|_| !fault.kind.is_of_clock()).map_or(from_s, |end| end.as_secs_f64());
        let first = fault.nodes.first().map(ToString::to_string).unwrap_or_default();
        let label = format!("{}: {first} and {} more", fault.kind, fault.nodes.len() - 1);
        marks.push(Mark { class: "fault", from_s, to_s, label });
    }
    for cheat in &report.sanctions.cheats {
        let label = format!("{}: {}", cheat.relay, cheat.behaviour);
        marks.push(at("offence", cheat.first_offence_s, label));
    }
    for (what, one) in all_sanctions(report) {
        marks.push(at("sanction", one.at_s, format!("{what}: {}", one.relays)));
    }
    let times = marks.iter().map(|mark| mark.to_s).chain(report.series.iter().map(|one| one.at_s));
    let end_s = times.fold(duration_s, f64::max) * 1.01;
    let label = "no new messages or cheating".to_owned();
    marks.insert(0, Mark { class: "settling", from_s: duration_s, to_s: end_s, label });
    Timeline { end_s, marks }
}

fn all_sanctions(report: &Report) -> impl Iterator<Item = (&'static str, &Sanction)> {
    let all = &report.sanctions;
    [
        ("expelled", &all.expelled),
        ("suspended", &all.suspended),
        ("resting", &all.rested),
        ("link cut", &all.cuts),
    ]
    .into_iter()
    .flat_map(|(what, list)| list.iter().map(move |one| (what, one)))
}

fn cheats(report: &Report) -> Markup {
    let maybe = |number: Option<u64>| number.map_or("–".to_owned(), grouped);
    let head = [
        "Relay",
        "Behaviour",
        "Hop",
        "First offence",
        "Harmed",
        "Rounds to a closed cascade",
        "Documents to expulsion",
    ];
    let rows = report.sanctions.cheats.iter().map(|one| {
        [
            one.relay.clone(),
            one.behaviour.to_string(),
            maybe(one.hop.map(|hop| hop as u64)),
            format!("{:.1} s", one.first_offence_s),
            grouped(one.harmed),
            maybe(one.rounds_to_closed_cascade),
            maybe(one.documents_to_expulsion),
        ]
    });
    table("Hostile relays that acted", head, rows)
}

fn sanctions(report: &Report) -> Markup {
    let rows = all_sanctions(report).map(|(what, one)| {
        [what.to_owned(), one.relays.clone(), one.epoch.to_string(), format!("{:.1} s", one.at_s)]
    });
    table("Sanctions", ["Sanction", "Relays", "Epoch", "From"], rows)
}

fn costs(Report { cost, agreement_ms, counts, .. }: &Report) -> Markup {
    let cpu = cost.cpu_us_per_packet;
    let costs = [
        ("Entry, µs of CPU a packet", cpu.entry),
        ("Middle relay, µs a packet", cpu.middle),
        ("Exit, µs a packet", cpu.exit),
        ("Gateways, µs a packet", cpu.gateway),
        ("Mailbox, µs a packet", cpu.mailbox),
        ("Phone, µs a packet", cpu.phone),
        ("Entry, bytes sent a packet", cost.entry_bytes_per_packet),
        ("Middle relay, bytes sent a packet", cost.relay_bytes_per_packet),
        ("Exit, bytes sent a packet", cost.bytes_per_packet.exit),
        ("Largest relay, MiB", cost.relay_peak_mib),
        ("Slowest agreement, ms", agreement_ms.iter().max().map_or(0.0, |ms| *ms as f64)),
    ];
    let costs = costs.into_iter().map(|(name, value)| [name.to_owned(), format!("{value:.1}")]);
    let counts = counts.iter().map(|(name, count)| [name.clone(), grouped(*count)]);
    html! { (table("Cost", ["Measure", "Value"], costs)) (table("Events", ["Event", "Count"], counts)) }
}

fn table<const N: usize>(
    title: &str,
    head: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> Markup {
    let rows: Vec<_> = rows.collect();
    html! {
        @if !rows.is_empty() {
            h2 { (title) }
            (cells(&head, &rows))
            @if rows.len() > ROWS { p.quiet { (rows.len() - ROWS) " more are in report.json." } }
        }
    }
}

fn cells(head: &[&str], rows: &[impl AsRef<[String]>]) -> Markup {
    html! {
        table {
            tr { @for name in head { th { (name) } } }
            @for row in rows.iter().take(ROWS) { tr { @for cell in row.as_ref() { td { (cell) } } } }
        }
    }
}

/// With a comma between each three digits.
fn grouped(number: u64) -> String {
    match number {
        ..1000 => number.to_string(),
        _ => format!("{},{:03}", grouped(number / 1000), number % 1000),
    }
}
