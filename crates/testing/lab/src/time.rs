//! The report's `time` as tables of words, for `report.html` and for `time.md`.

use lanternwire_trial::Time;

use crate::output::rounds;

pub struct Table {
    pub title: &'static str,
    pub note: String,
    pub head: &'static [&'static str],
    pub rows: Vec<Vec<String>>,
}

pub fn tables(time: &Time) -> [Table; 4] {
    let Time { wait_rounds: wait, limit_rounds: limit, .. } = time;
    let percent = |share: f64| format!("{:.1}%", 100.0 * share);
    let row = |name: &str, cells: &[String]| [&[name.to_owned()], cells].concat();
    let phases = (time.phases.iter())
        .map(|one| row(one.reached, &[one.half, one.ninety, one.last, one.limit].map(rounds)));
    let roles = time.roles.iter().map(|one| {
        let of_line = one.sending.map(|share| format!(", {} of its line", percent(share)));
        let sending = format!("{:.1} Mbit/s{}", one.mbit_s, of_line.unwrap_or_default());
        let waiting = format!("{}, for {}", percent(one.waiting), one.waits_for);
        let [computing, queued, disk] = [one.computing, one.queued, one.disk].map(percent);
        row(&one.role.to_string(), &[computing, queued, disk, sending, waiting])
    });
    let causes =
        time.why_last.iter().map(|one| row(one.met, &[one.of_slowest, one.of_all].map(percent)));
    let when = if time.is_of_spikes { "the spikes" } else { "the load" };
    [
        Table {
            title: "A slot's wait, in rounds",
            note: format!(
                "Over the {} rounds of {when}. The limit: {}",
                time.rounds, limit.counted
            ),
            head: &["", "Typical", "Slowest 1%"],
            rows: vec![
                row("measured", &[wait.p50, wait.p99].map(rounds)),
                row("the limit", &[limit.p50, limit.p99].map(rounds)),
            ],
        },
        Table {
            title: "Phases",
            note: format!(
                "Rounds from the close until so many cascades had got so far, as the median over the \
                 rounds. {} of the batches never came back.",
                percent(time.unfinished_share)
            ),
            head: &["Reached", "Half", "90%", "Last", "The limit"],
            rows: phases.collect(),
        },
        Table {
            title: "What the machines did",
            note:
                "Shares of the mean honest machine's time. Waiting is what the others leave. The \
                   simulator only reckons computing, and its disks take no time."
                    .to_owned(),
            head: &[
                "Role",
                "Computing, of one core",
                "Queued for a core",
                "On disk",
                "Sending",
                "Waiting",
            ],
            rows: roles.collect(),
        },
        Table {
            title: "Why the last were last",
            note: "The share of batches that met each. One may have met several.".to_owned(),
            head: &["Met", "Of the slowest tenth", "Of all"],
            rows: causes.collect(),
        },
    ]
}

pub fn markdown(time: &Time) -> String {
    let section = |Table { title, note, head, rows }| {
        let line = |cells: String| format!("| {cells} |\n");
        let rule = line(vec!["---"; head.len()].join(" | "));
        let rows = String::from_iter(rows.iter().map(|row| line(row.join(" | "))));
        format!("**{title}.** {note}\n\n{}{rule}{rows}", line(head.join(" | ")))
    };
    tables(time).map(section).join("\n")
}
