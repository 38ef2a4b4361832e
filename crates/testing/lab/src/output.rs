//! The files that a run leaves, and its summary on the terminal.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{BufWriter, Write as _};
use std::path::Path;

use anyhow::{Context as _, Result};
use lanternwire_protocol::{Cascade, NodeId};
use lanternwire_trial::{Node, Plan, Report, Role, Run, Sanction, gist};
use serde_json::{Value, json};

use crate::setup::{make_folder, remove_folder};

const FILES: [&str; 9] = [
    "cast.json",
    "sent.jsonl",
    "shown.jsonl",
    "verdicts.jsonl",
    "trips.jsonl",
    "time.md",
    "genesis",
    "report.json",
    "report.html",
];

/// Removes an earlier run's output, so that it can't be taken for this one's. The folder may hold
/// a user's own files, so only names that the lab could have given go.
pub fn clear(out: &Path) -> Result<()> {
    let within = |folder: &str, is_ours: fn(&str) -> bool| {
        let entries = fs::read_dir(out.join(folder)).into_iter().flatten().flatten();
        entries
            .filter(move |one| one.file_name().to_str().is_some_and(is_ours))
            .map(|one| one.path())
    };
    let logs = within("logs", |name| {
        name.strip_suffix(".log").is_some_and(|node| node.parse::<Node>().is_ok())
    });
    FILES
        .iter()
        .map(|name| out.join(name))
        .chain(logs)
        .for_each(|file| drop(fs::remove_file(file)));
    within("documents", |name| name.parse::<NodeId>().is_ok())
        .try_for_each(|one| remove_folder(&one))
}

pub fn write(out: &Path, run: &Run, report: &Report) -> Result<()> {
    let Run { cast, record, .. } = run;
    let seconds = |ms: u64| (ms as f64 - run.zero_ms as f64) / 1000.0;
    let shown_ms = run.first_showings();
    let sent = record.messages.iter().map(|(id, one)| {
        json!({
            "id": id.to_string(), "kind": id.kind(), "sha256": one.sha256,
            "confirmed": one.confirmed, "written_s": seconds(one.written_ms),
            "confirmed_s": one.confirmed.then(|| seconds(one.confirmed_ms)),
            "shown_s": shown_ms.get(id).map(|ms| seconds(*ms)),
        })
    });
    let as_new: BTreeSet<_> = record.shown.values().collect();
    let shown = record.shown.values().chain(run.recovered().filter(|tip| !as_new.contains(tip)));
    let shown = shown.map(|(id, sha)| json!({"id": id.to_string(), "sha256": sha}));
    let verdicts = record.verdicts.iter().map(|((batch, ends), named)| {
        let names: Vec<_> =
            ends.iter().filter_map(|id| Some(cast.node(*id)?.to_string())).collect();
        json!({
            "epoch": batch.epoch, "cascade": batch.cascade, "round": batch.round,
            "at_s": run.seconds(batch.round), "tries": named.tries,
            "names": names, "because": gist(&named.verdict),
        })
    });
    write_lines(&out.join("sent.jsonl"), sent)?;
    write_lines(&out.join("shown.jsonl"), shown)?;
    write_lines(&out.join("verdicts.jsonl"), verdicts)?;
    write_lines(&out.join("trips.jsonl"), run.trips().iter().map(|trip| json!(trip)))?;
    write_documents(&out.join("documents"), run)?;
    write_file(&out.join("cast.json"), format!("{:#}\n", cast_json(run)))?;
    if let Some(time) = &report.time {
        write_file(&out.join("time.md"), crate::time::markdown(time))?;
    }
    write_file(&out.join("report.html"), crate::page::render(run, report).into_string())?;
    write_file(&out.join("report.json"), serde_json::to_string_pretty(report)? + "\n")
}

fn write_file(path: &Path, bytes: impl AsRef<[u8]>) -> Result<()> {
    fs::write(path, bytes).with_context(|| format!("can't write {}", path.display()))
}

fn write_lines(path: &Path, mut lines: impl Iterator<Item = Value>) -> Result<()> {
    let mut write = || {
        let mut file = BufWriter::new(File::create(path)?);
        lines.try_for_each(|line| writeln!(file, "{line}"))?;
        file.flush()
    };
    write().with_context(|| format!("can't write {}", path.display()))
}

fn write_documents(folder: &Path, run: &Run) -> Result<()> {
    make_folder(folder)?;
    for (epoch, seat, digest) in &run.record.served {
        let authority = run.cast.id(Role::Authority.node(*seat));
        let Some((authority, document)) = authority.zip(run.record.documents.get(digest)) else {
            continue;
        };
        let ids = |cascade: &Cascade| Vec::from_iter(cascade.iter().map(|relay| relay.id));
        let cascades: Vec<Vec<NodeId>> =
            document.certified.directory.cascades.iter().map(ids).collect();
        let text = json!({
            "epoch": epoch, "digest": digest, "cascades": cascades,
            "expelled": document.expelled, "suspended": document.suspended, "cuts": document.cuts,
            "resting": document.resting, "resting_alone": document.resting_alone,
            "starts_s": run.seconds(document.certified.directory.starts),
        });
        let folder = folder.join(authority.to_string());
        make_folder(&folder)?;
        write_file(&folder.join(format!("{epoch}.json")), format!("{text}\n"))?;
    }
    Ok(())
}

fn cast_json(Run { cast, record, .. }: &Run) -> Value {
    let describe = |node: Node| {
        let planned = cast.plan.faults_of(node).map(|fault| fault.kind);
        // A pause in the record is only the copying of a disk.
        let real = record.outages.keys().filter(|key| key.0 == node).map(|key| key.1);
        let faults: BTreeSet<_> = planned.chain(real.filter(|kind| kind.stops())).collect();
        let mut fields = json!({
            "name": node.to_string(),
            "behaviour": cast.plan.hostile.get(&node).map(|block| block.behaviour),
            "faults": faults,
        });
        if node.role == Role::Relay {
            fields["harmed"] = record.cheats.get(&node).map_or(0, |cheat| cheat.harmed).into();
        }
        Some((cast.id(node)?.to_string(), fields))
    };
    let all = |role| BTreeMap::from_iter(cast.plan.nodes_of(role).filter_map(describe));
    json!({"relays": all(Role::Relay), "authorities": all(Role::Authority)})
}

pub fn announce(plan: &Plan, hosts: usize, settling_ms: u64) {
    let (scenario, peak) = (&plan.scenario, plan.scenario.peak_rate());
    eprintln!(
        "{}: {} processes on {hosts} host(s); {} of {} phones awake at the peak, a slot every {} \
         round(s)",
        scenario.name,
        plan.nodes().count(),
        plan.awake_for(peak),
        scenario.traffic.phones,
        plan.params.slot_rounds,
    );
    if scenario.has_wakes() {
        eprintln!(
            "{} wakes a second at the peak, of {} s each",
            scenario.peak_wakes(),
            scenario.traffic.wake_s
        );
    }
    if plan.needs_an_earlier_epoch() {
        let epoch_s = plan.params.rounds(plan.params.epoch_rounds).as_secs();
        eprintln!(
            "an idle epoch of {epoch_s} s comes first, so that phones can wake with an old directory"
        );
    }
    eprintln!(
        "the load lasts {} s, and settling at most {} s more",
        scenario.duration_s,
        settling_ms.div_ceil(1000),
    );
    let most = f64::from(plan.awake_for(peak)) / plan.slot_period().as_secs_f64();
    if most < 0.99 * peak {
        eprintln!("note: so few phones can send only {most:.0} packets a second; add phones");
    }
}

pub fn summarise(out: &Path, report: &Report) {
    let Report { packets, carriage, messages, sanctions, cost, .. } = report;
    let (waits, cpu) = (packets.wait_rounds, cost.cpu_us_per_packet);
    println!(
        "packets    {} offered, {:.3}% confirmed; waits in rounds: p50 {}, p95 {}, p99 {}, max {}",
        packets.offered,
        100.0 * packets.confirmed_share,
        rounds(waits.p50),
        rounds(waits.p95),
        rounds(waits.p99),
        rounds(waits.max),
    );
    if let Some(spike) = report.spike {
        let well = |after| format!("; well again {} rounds after it", rounds(after));
        println!(
            "spike      {:.0} offered and {:.0} confirmed a second{}",
            spike.offered_rate,
            spike.confirmed_rate,
            spike.recovery_rounds.map(well).unwrap_or_default(),
        );
    }
    let wakes = wake_figures(report);
    if !wakes.is_empty() {
        let figures = Vec::from_iter(wakes.iter().map(|(value, name)| format!("{value} {name}")));
        println!("shares     {}", figures.join("; "));
    }
    println!(
        "tries      {} accepted: {} delivered, {} named ({} wrongly, {} on untimely links), \
         {} lost in silence",
        packets.accepted,
        packets.delivered,
        packets.named,
        packets.wrongly_named,
        packets.untimely_named,
        packets.silent_losses,
    );
    let mut causes = Vec::from_iter(&report.slowness.slow_slots);
    causes.sort_by(|one, other| other.1.total_cmp(one.1));
    let causes =
        Vec::from_iter(causes.iter().map(|(why, share)| format!("{:.2}% {why}", 100.0 * **share)));
    if !causes.is_empty() {
        println!("slow       {}", causes.join(", "));
    }
    println!(
        "carriage   {:.2} calls a slot ({:.2} at worst) and {:.2} uploads; batches of {} (p5 {}); \
         {:.1} cascades carrying{}",
        carriage.calls_per_slot.mean,
        carriage.calls_per_slot.worst,
        carriage.uploads_per_packet,
        carriage.batch_packets.p50,
        carriage.batch_packets.p5,
        carriage.carrying_cascades,
        carriage.tip_slots.map_or(String::new(), |slots| {
            format!("; slots a fragment: p50 {}, p99 {}", rounds(slots.p50), rounds(slots.p99))
        }),
    );
    println!(
        "messages   {} confirmed, {} shown ({} twice); {:.3}% of those sent whole arrived",
        messages.messages_confirmed,
        messages.messages_shown,
        messages.shown_twice,
        100.0 * messages.messages_arrived_share,
    );
    println!(
        "documents  {}; expelled: {}; suspended: {}; rested: {}; links cut: {}",
        sanctions.epochs,
        few(&sanctions.expelled),
        few(&sanctions.suspended),
        few(&sanctions.rested),
        sanctions.cuts.len(),
    );
    println!(
        "cost       µs a packet: entry {:.1}, middle {:.1}, exit {:.1}, all relays {:.1}, \
         gateways {:.1}, mailbox {:.1}, phone {:.1}; {:.0} MiB a relay",
        cpu.entry,
        cpu.middle,
        cpu.exit,
        cpu.relays,
        cpu.gateway,
        cpu.mailbox,
        cpu.phone,
        cost.relay_peak_mib,
    );
    report.notes.iter().for_each(|note| println!("note       {note}"));
    report.untimely.iter().for_each(|blame| println!("untimely   {blame}"));
    report.broken.iter().for_each(|broken| println!("BROKEN     {broken}"));
    let result = if report.passed() { "Every promise held." } else { "The run failed." };
    println!("{result} See {}", out.join("report.html").display());
}

/// Those of the wakes' and the minutes' figures that a run has, each with its words.
pub fn wake_figures(Report { wakes, .. }: &Report) -> Vec<(String, &'static str)> {
    let shares = [
        (wakes.wake_confirmed_share, "of wakes confirmed"),
        (wakes.worst_minute, "confirmed in the worst minute"),
        (wakes.outage_minute, "confirmed in the outage's minute"),
        (wakes.tips_in_one_wake, "of short tips stored in one wake"),
        (wakes.tips_in_spike, "of them in a spike"),
    ];
    let shares = shares.into_iter().filter_map(|(share, name)| Some((percent(share?), name)));
    let bytes =
        wakes.bytes_per_wake.map(|bytes| (bytes.p50.to_string(), "bytes in the median wake"));
    shares.chain(bytes).collect()
}

/// Rounded down, so that 100% means all.
pub fn percent(share: f64) -> String {
    format!("{:.3}%", (share * 1e5).floor() / 1e3)
}

/// A wait, as a person reads it.
pub fn rounds(wait: f64) -> String {
    if wait < lanternwire_trial::NEVER { format!("{wait:.2}") } else { "never".to_owned() }
}

fn few(sanctions: &[Sanction]) -> String {
    match sanctions.len() {
        0 => "none".to_owned(),
        1..=4 => Vec::from_iter(sanctions.iter().map(|one| one.relays.as_str())).join(", "),
        count => format!("{count} relays"),
    }
}
