//! The `anonymity` command: runs the experiments, and writes their table and plots.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context as _, Result};
use lanternwire_anonymity::{Curve, Effort, Plot, Report, Suspects, measure};
use lanternwire_sim::threads;
use maud::{DOCTYPE, Markup, PreEscaped, html};

#[derive(clap::Args)]
pub struct Args {
    /// The folder for anonymity.json, anonymity.html and the plots
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Trials of the observer's game. The other experiments keep in proportion
    #[arg(long, value_name = "N", default_value_t = Effort::FULL_TRIALS as u32)]
    #[arg(value_parser = clap::value_parser!(u32).range(100..=200_000))]
    trials: u32,
    /// Fixes every key and every draw
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How many experiments run at once
    #[arg(long, value_name = "N", default_value_t = threads() as u16)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    threads: u16,
}

impl Args {
    pub fn run(self) -> Result<ExitCode> {
        let unwritable = || format!("can't write to {}; choose another --out", self.out.display());
        std::fs::create_dir_all(&self.out).with_context(unwritable)?;
        let effort = Effort { trials: self.trials as usize, seed: self.seed };
        let report = measure(effort, self.threads.into(), |done, all| eprintln!("{done} of {all}"));
        print!("{report}");
        write(&report, &self.out).with_context(unwritable)?;
        Ok(if report.passed() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

fn write(report: &Report, out: &Path) -> Result<()> {
    let mut json = serde_json::to_value(report)?;
    json["passed"] = report.passed().into();
    std::fs::write(out.join("anonymity.json"), serde_json::to_string_pretty(&json)?)?;
    for (number, one) in (1..).zip(&report.plots) {
        std::fs::write(out.join(format!("suspects-{number}.svg")), plot(one).into_string())?;
    }
    Ok(std::fs::write(out.join("anonymity.html"), page(report).into_string())?)
}

fn page(report: &Report) -> Markup {
    let failed = report.rows.iter().filter(|row| !row.holds()).count();
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                title { "Lanternwire: anonymity" }
                style { (PreEscaped(include_str!("page.css"))) }
            }
            body {
                h1 { "Anonymity" }
                p.result.held[failed == 0].broken[failed > 0] {
                    b { @if failed == 0 { "Every bound held." } @else { (failed) " bounds failed." } }
                    " An enemy must fail against a defence, gain no more than a limit states, and "
                    "succeed in a control, where the defence is taken out."
                }
                @for number in 1..=report.plots.len() {
                    figure {
                        img src={"suspects-" (number) ".svg"} alt=(report.plots[number - 1].title)
                            width="100%";
                    }
                }
                @for rows in report.rows.chunk_by(|a, b| a.question == b.question) {
                    h2 { (rows[0].question) }
                    table {
                        tr { th width="50%" { "Case" } th { "Kind" } th { "Trials" } th { "Bound" } th { "Measured" } }
                        @for row in rows {
                            tr {
                                td { (row.case) } td { (row.kind) } td { (row.trials) }
                                td { (row.allowed()) }
                                td { b { (row.measured()) @if !row.holds() { " (failed)" } } }
                            }
                        }
                    }
                }
            }
        }
    }
}

/// An image that stands alone, with suspects on a scale of powers of ten.
fn plot(plot: &Plot) -> Markup {
    const COLOURS: [&str; 7] =
        ["#17794a", "#1f66c9", "#c0362c", "#b87400", "#7a3fb0", "#0b8793", "#475063"];
    const POWERS: u32 = 4;
    let packets = plot.curves.iter().map(|curve| curve.suspects.len()).max().unwrap_or(2);
    let x = |packet: usize| 70 + 670 * (packet - 1) / (packets - 1);
    let y = |suspects: f64| (340.0 - 280.0 * suspects.log10() / f64::from(POWERS)).round();
    let points = |curve: &Curve, of: fn(&Suspects) -> f64| -> String {
        (1..).zip(&curve.suspects).map(|(n, one)| format!("{},{} ", x(n), y(of(one)))).collect()
    };
    html! {
        svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 760 480" font-family="sans-serif"
            font-size="13" fill="#475063" {
            rect width="760" height="480" fill="#fff" {}
            text x="70" y="28" font-size="17" font-weight="bold" fill="#1f2430" { (plot.title) }
            text x="740" y="28" text-anchor="end" { "dashed: weighted by likelihood" }
            @for suspects in (0..=POWERS).map(|power| f64::from(10_u32.pow(power))) {
                path d={"M70 " (y(suspects)) "H740"} stroke="#e4e2db" {}
                text x="60" y=(y(suspects) + 4.0) text-anchor="end" { (suspects) }
            }
            @for packet in (10..=packets).step_by(10).chain([1]) {
                text x=(x(packet)) y="360" text-anchor="middle" { (packet) }
            }
            text x="405" y="380" text-anchor="middle" { "packets that the mailbox has linked (median conversation)" }
            @for (index, (curve, colour)) in plot.curves.iter().zip(COLOURS).enumerate() {
                g fill="none" stroke=(colour) {
                    polyline points=(points(curve, |one| one.left)) stroke-width="2.5" {}
                    polyline points=(points(curve, |one| one.weighted)) stroke-dasharray="4" {}
                }
                @let (left, top) = (70 + 335 * (index % 2), 405 + 20 * (index / 2));
                rect x=(left) y=(top - 10) width="11" height="11" fill=(colour) {}
                text x=(left + 18) y=(top) { (curve.name) }
            }
        }
    }
}
