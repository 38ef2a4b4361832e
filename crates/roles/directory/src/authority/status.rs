//! An authority's status: the figures, and in words whatever is holding agreement up.

use lanternwire_protocol::{Change, Epoch, Round};
use serde_json::{Value, json};

use super::Authority;
use super::reporting::{Holdup, report_round};
use crate::Item;
use crate::agreement::Stage;

/// A clock this far from the network's time is named. Greetings take time to arrive, so less can't be told.
const SKEW_MS: u64 = 1000;

/// An agreement that has taken this many rounds names those who hold it up.
const SLOW_ROUNDS: u64 = 4;

/// From this long before its end, a charter is called a problem.
const RENEWAL_DAYS: u64 = 120;

pub fn of(authority: &Authority) -> Value {
    let Authority { clerk, agreement, now, .. } = authority;
    let ledger = &clerk.ledger;
    let record = ledger.record();
    let in_touch: Vec<_> = clerk.in_touch(*now).collect();
    let voters = agreement.tally.voters(agreement.view(), None);
    let round = authority.round(*now);
    let agreeing = is_agreeing(authority);
    let without = |has: &dyn Fn(u8) -> bool| -> Vec<&String> {
        let seats = (0..).zip(&ledger.roster().seats);
        seats.filter(|(at, _)| !has(*at)).map(|(_, seat)| &seat.body.name).collect()
    };
    json!({
        "role": "authority",
        "name": authority.seat().map(|seat| &seat.name),
        "state": state(authority),
        "problems": problems(authority),
        "round": round,
        "epoch": ledger.epoch(),
        "digest": ledger.roster().digest(),
        "next_report_round": report_round(ledger),
        "decision": agreement.decision(),
        "view": agreement.view(),
        "authorities_in_touch": in_touch.len(),
        "quorum": ledger.roster().thresholds().quorum,
        "charter": ledger.roster().charter().serial,
        "charter_left_ms": charter_days_left(authority) * 86_400_000,
        "out_of_touch": without(&|seat| in_touch.contains(&seat)),
        "missing_reports": without(&|seat| !agreeing || agreement.reports.contains_key(&seat)),
        "missing_votes": without(&|seat| !agreement.has_begun() || voters.contains(&seat)),
        "clock_error_ms": correction_ms(authority).saturating_neg(),
        "disk_failing": authority.disk_trouble.is_some() || clerk.archive.trouble.is_some(),
        "live_relays": authority.reporting.live(),
        "cascades": ledger.roster().cascades.len(),
        "expelled": record.expelled().count(),
        "suspended": record.suspended().count(),
        "resting": record.rests.relays().count(),
        "cuts": record.cuts.len(),
        "pooled_items": clerk.pool.len(),
        "agreement_ms": authority.agreement_ms,
        "last_agreement_ms": authority.agreement_ms.values().last(),
    })
}

fn charter_days_left(authority: &Authority) -> u64 {
    let ledger = authority.ledger();
    let left = ledger.roster().charter().expires - authority.round(authority.now).0;
    left.0 / ledger.network().rounds_in_days(1)
}

/// Until the network starts, its time stands at 0, give or take the age of a greeting.
fn is_early(authority: &Authority) -> bool {
    let (network, now) = (authority.ledger().network(), authority.now);
    now.wall.0.as_millis() < network.start_ms().into() && authority.round(now) <= Round(2)
}

fn correction_ms(authority: &Authority) -> i64 {
    if is_early(authority) { 0 } else { authority.correction_ms(authority.now) }
}

fn state(authority: &Authority) -> &'static str {
    match (authority.recovery.stage, authority.reporting.holdup) {
        _ if authority.clerk.lacks.is_some() => {
            "stopped, since the network has switched to a later version; upgrade this program"
        }
        _ if authority.seat().is_none() => {
            "its key holds no seat: it has been replaced, or its change is still to come"
        }
        _ if authority.stands_in => "standing in for a lost authority, until `rekey` takes effect",
        _ if authority.has_stepped_back() => "fetching documents that its disk has lost",
        _ if authority.offset_ms.is_none() => "waiting for the witnesses to tell the time",
        _ if is_early(authority) => "waiting for the start that the genesis names",
        _ if authority.agreement.decision().is_some() => "decided; collecting signatures",
        (_, Some(Holdup::NoQuorum)) => "waiting for a quorum; the old epoch goes on",
        (_, Some(Holdup::NoWitness)) if authority.recovery.is_listening => {
            "waiting for its witness"
        }
        _ if authority.recovery.is_listening && misses_relays(authority) => {
            "waiting for most of the placed relays, which may know of a later directory. If they \
             are gone for good, its operator runs `coalition relays-lost`"
        }
        _ if authority.recovery.is_listening => {
            "waiting a few rounds after its start, in case a relay knows of a later directory"
        }
        (Stage::Asking | Stage::Abstaining(_), _) if authority.recovery.is_strict => {
            "recovering its votes, which takes more peers than a quorum; it sits out until then. \
             If one is lost for good, its operator runs `coalition stand-in`"
        }
        (Stage::Asking | Stage::Abstaining(_), _) => "recovering its votes from its peers",
        (_, Some(Holdup::NoWitness)) => "waiting for its witness",
        (_, Some(Holdup::TooFewRelays)) => "waiting for live relays of five operators",
        (_, Some(Holdup::Settling)) => "waiting a moment for more relays and evidence",
        (_, Some(Holdup::Expired)) => "waiting for a new charter; the old epoch goes on",
        (_, Some(Holdup::NotDue)) => "waiting for the next epoch",
        (_, None) if authority.waits_for_the_draw() => {
            "waiting for the next draw, since new keys join no repair of the epoch that seats them"
        }
        (_, None) => "agreeing",
    }
}

fn misses_relays(Authority { reporting, clerk, now, .. }: &Authority) -> bool {
    reporting.has_listened(clerk, *now) && !reporting.is_borne_out
}

fn is_agreeing(authority: &Authority) -> bool {
    authority.round(authority.now) >= report_round(authority.ledger())
        || authority.agreement.had_quorum
}

/// The peers that are in touch, and yet take no part in a slow agreement.
fn debts(authority: &Authority) -> impl Iterator<Item = String> {
    let Authority { clerk, agreement, now, .. } = authority;
    let is_slow = |first| now.steady - first >= clerk.params().rounds(SLOW_ROUNDS);
    let is_held_up = is_agreeing(authority) && authority.first_report.is_some_and(is_slow);
    let peers =
        clerk.in_touch(*now).filter(move |at| is_held_up && Some(*at) != authority.keys.seat);
    peers.filter_map(|seat| {
        let is_voting = agreement.had_quorum && !agreement.tally.is_empty();
        let owed = match agreement.reports.contains_key(&seat) {
            false => "a report",
            true if is_voting && !agreement.has_voted(seat) => "a vote",
            true => return None,
        };
        let name = &clerk.ledger.roster().seats[usize::from(seat)].body.name;
        Some(format!("{name} answers, but owes {owed}; its own status says why"))
    })
}

/// The changes that can't come in as things stand.
fn held_up(Authority { clerk, now, .. }: &Authority) -> impl Iterator<Item = String> {
    let seats = clerk.pool.lasting().filter_map(|item| match item {
        Item::Change(change @ Change::Seat(new)) => {
            Some((format!("the change of keys for {}", new.body.name), change))
        }
        _ => None,
    });
    let charter = clerk.next_charter(*now).map(|next| ("the next charter".to_owned(), next.change));
    let all = seats.chain(charter);
    all.filter_map(|(what, change)| Some(format!("{what} {}", clerk.obstacle(change, *now)?)))
}

fn problems(authority: &Authority) -> Vec<String> {
    let Authority { clerk, now, .. } = authority;
    let correction = correction_ms(authority);
    let mut problems = Vec::new();
    for seat in clerk.ledger.roster().seats.iter().map(|seat| &seat.body) {
        let name = &seat.name;
        let skew = match clerk.contact(seat.authority, *now) {
            _ if seat.authority == clerk.me => 0,
            Some(contact) => contact.skew_ms,
            None => {
                problems.push(match authority.foreign.contains(&seat.authority) {
                    true => format!("{name} runs another genesis; compare the two files"),
                    false => format!("{name} doesn't answer at {}", seat.authority_address),
                });
                continue;
            }
        };
        let error = skew.saturating_sub(correction);
        if error.unsigned_abs() >= SKEW_MS {
            let way = if error > 0 { "fast" } else { "slow" };
            let seconds = error.unsigned_abs() as f64 / 1000.0;
            problems.push(format!("the clock of {name} is {seconds:.1} s {way}; set it by NTP"));
        }
    }
    if authority.seat().is_none() && clerk.ledger.epoch() == Epoch(0) {
        let advice = "if every founder has moved, give it the genesis.bin of `coalition export`";
        problems.push(format!("it has been given no document; {advice}"));
    }
    problems.extend(debts(authority));
    problems.extend(held_up(authority));
    let days = charter_days_left(authority);
    if days < RENEWAL_DAYS {
        problems.push(format!("the charter has {days} days left; renew it with `coalition amend`"));
    }
    if authority.seat().is_some() && authority.keys.share.is_none() {
        let advice = "have the seats renew it with `coalition amend --renew-seed-key`";
        problems.push(format!("it has no share of the seed's key; {advice}"));
    }
    let is_silent = |witness| clerk.contact(witness, *now).is_none();
    if !authority.stands_in && authority.own_witness().is_some_and(is_silent) {
        problems.push("its witness doesn't answer, so it can't report; start it".to_owned());
    }
    problems.extend(authority.disk_trouble.iter().chain(&clerk.archive.trouble).cloned());
    problems.extend(clerk.archive.damage());
    problems
}
