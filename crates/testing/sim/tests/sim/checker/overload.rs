//! An overload excuses blame only on the links that it fell on, and only while it lasted.

use lanternwire_protocol::{MailboxId, Stall, Verdict};
use lanternwire_trial::{Cargo, Leg, Named, Node, Plan, Report, Role, Scenario, Usage};

use super::{PASSED, SCENARIO, check_both};

/// The report with no fault planned, if each cargo took this long, and each node had this use in each
/// second of the run.
fn crossing(
    takes: impl Fn(Cargo) -> Option<u64>,
    usage: impl Fn(Node, u64) -> Usage,
    more: &str,
) -> Report {
    let Scenario { limits, spikes, .. } = Scenario::parse(&format!("{SCENARIO}{more}")).unwrap();
    let doctor = |plan: &mut Plan| {
        plan.faults.clear();
        (plan.scenario.limits, plan.scenario.spikes) = (limits, spikes);
    };
    check_both(doctor, |record| {
        for ((node, second), used) in &mut record.usage {
            *used = usage(*node, second.saturating_sub(PASSED.2 / 1000));
        }
        for (leg, crossing) in &mut record.crossings {
            crossing.taken_ms = crossing.handed_ms.zip(takes(leg.cargo)).map(|(at, ms)| at + ms);
        }
    })
}

const LINES: &str = "limits = { relay_mbit_s = 10 }\n";

fn dropping(dropped: u64) -> Usage {
    Usage { dropped, ..Usage::default() }
}

fn starving(is_so: bool) -> Usage {
    Usage { starved_us: 500_000 * u64::from(is_so), ..Usage::default() }
}

fn spike(at_s: u32, for_s: u32) -> String {
    format!("{LINES}spike = [{{ at_s = {at_s}, for_s = {for_s}, rate = 160 }}]")
}

fn is_untimely(takes: impl Fn(Cargo) -> Option<u64>, dropped: u64, more: &str) -> bool {
    let packets = crossing(takes, |_, _| dropping(dropped), more).packets;
    assert!(packets.wrongly_named + packets.untimely_named > 0);
    packets.untimely_named > 0
}

#[test]
fn a_link_is_untimely_only_if_a_batch_and_its_receipt_took_over_a_round_together() {
    let only = |slow, ms| move |cargo| Some(if cargo == slow { ms } else { 0 });
    assert_eq!([150, 151].map(|ms| is_untimely(|_| Some(ms), 0, LINES)), [false, true]);
    assert_eq!([300, 301].map(|ms| is_untimely(only(Cargo::Batch, ms), 1, LINES)), [false, true]);
    assert!(!is_untimely(only(Cargo::Slice, 900), 1, LINES));
}

#[test]
fn a_crossing_that_nothing_outside_the_product_held_up_makes_no_link_untimely() {
    assert_eq!([0, 1].map(|dropped| is_untimely(|_| None, dropped, LINES)), [false, true]);
    assert_eq!([0, 1].map(|dropped| is_untimely(|_| Some(900), dropped, "")), [false, true]);
}

/// Whether the checker lets the links be named that the killed relays had, after one second.
fn is_excused(takes: Option<u64>, usage: impl Fn(Node, u64) -> Usage, more: &str) -> bool {
    let Report { broken, untimely, .. } = crossing(|_| takes, usage, more);
    let is_refused = broken.concat().contains("verdicts that name untimely links");
    assert!(is_refused || !untimely.is_empty());
    !is_refused
}

#[test]
fn a_spike_excuses_an_untimely_link_only_while_it_lasts() {
    let spikes = [spike(0, 5), spike(8, 1), LINES.to_owned()];
    let excused = spikes.map(|more| is_excused(Some(900), |_, _| dropping(1), &more));
    assert_eq!(excused, [true, false, false]);
}

#[test]
fn a_spike_excuses_no_link_whose_own_lines_and_cores_had_room() {
    let others = |node: Node, _| dropping((node.role != Role::Relay).into());
    let busy = |_, _| Usage { cpu_us: 1_000_000, ..Usage::default() };
    assert!(!is_excused(Some(900), others, &spike(0, 5)));
    assert!(is_excused(Some(900), busy, &spike(0, 5)));
}

#[test]
fn a_line_that_dropped_packets_for_a_moment_excuses_no_batch_that_never_crossed() {
    let until = |last| is_excused(None, move |_, at| dropping((at <= last).into()), &spike(0, 9));
    assert_eq!([1, 9].map(until), [false, true]);
}

#[test]
fn a_lack_of_cores_excuses_only_its_own_nodes_links_at_that_time() {
    let excuses = |role, from| {
        is_excused(Some(900), move |node, at| starving(node.role == role && at >= from), LINES)
    };
    let excused = [excuses(Role::Relay, 0), excuses(Role::Desk, 0), excuses(Role::Relay, 8)];
    assert_eq!(excused, [true, false, false]);
}

/// The tries counted as delivered late, and those wrongly named, if one names a slice whose delivery
/// took so many rounds. Only the `full` role is busy.
fn late_slice(rounds: u64, is_untraced: bool, more: &str, full: Role) -> [u64; 2] {
    let (cast, spikes) = (&PASSED.0, Scenario::parse(&format!("{SCENARIO}{more}")).unwrap().spikes);
    let doctor = |plan: &mut Plan| {
        (plan.faults, plan.scenario.spikes) = (Vec::new(), spikes);
    };
    let report = check_both(doctor, |record| {
        for ((node, _), used) in &mut record.usage {
            *used = Usage { cpu_us: 1_000_000 * u64::from(node.role == full), ..Usage::default() };
        }
        let is_delivery = |leg: &Leg| {
            (leg.cargo, leg.batch.round) == (Cargo::Delivery, cast.round_at(PASSED.2 + 6500))
                && cast.plan.is_honest(leg.to)
        };
        let (leg, crossing) = record.crossings.iter_mut().find(|one| is_delivery(one.0)).unwrap();
        crossing.taken_ms = crossing.taken_ms.map(|ms| ms + rounds * cast.plan.params.round_ms);
        let returned = borsh::BorshDeserialize::deserialize(&mut &[0; 512][..]).unwrap();
        let stall = Box::new(Stall::Slice(returned, MailboxId(0)));
        let (verdict, at) = (Verdict::Stalled { receipts: Vec::new(), stall }, leg.batch.round + 3);
        let named = Named { tries: 1, first: at, last: at, is_untraced, verdict };
        record.verdicts =
            [((leg.batch, [leg.to, leg.from].map(|end| cast.id(end).unwrap()).into()), named)]
                .into();
    });
    [report.packets.delivered_late, report.packets.wrongly_named]
}

#[test]
fn a_late_slice_is_excused_only_under_load_within_its_limit_and_if_no_trace_named_it() {
    let [earlier, spike, later] = &[4, 6, 8].map(|at_s| spike(at_s, 1));
    assert_eq!(late_slice(2, true, spike, Role::Relay), [1, 0]);
    for (rounds, is_untraced, more) in [
        (0, true, spike),
        (12, true, spike),
        (2, false, spike),
        (2, true, &String::new()),
        (2, true, earlier),
        (2, true, later),
    ] {
        let named = late_slice(rounds, is_untraced, more, Role::Relay);
        assert_eq!(named, [0, 1], "{rounds} {is_untraced} {more}");
    }
}

#[test]
fn a_spike_excuses_no_late_slice_whose_own_ends_had_room() {
    assert_eq!(late_slice(2, true, &spike(6, 1), Role::Desk), [0, 1]);
}
