//! A line chart over a run's time, as inline SVG, with its faults and sanctions marked.

use maud::{Markup, html};

const WIDTH: f64 = 960.0;
const HEIGHT: f64 = 220.0;
const LEFT: f64 = 64.0;
const RIGHT: f64 = WIDTH - 12.0;
const TOP: f64 = 16.0;
const BOTTOM: f64 = HEIGHT - 26.0;

/// What every chart of a run shares.
pub struct Timeline {
    pub end_s: f64,
    pub marks: Vec<Mark>,
}

/// A band or, if it takes no time, a line. Its class gives its colour.
pub struct Mark {
    pub class: &'static str,
    pub from_s: f64,
    pub to_s: f64,
    pub label: String,
}

pub struct Line {
    pub name: &'static str,
    /// A point that is not finite leaves a gap, and a dot at the top edge.
    pub points: Vec<(f64, f64)>,
}

impl Timeline {
    pub fn chart(&self, title: &str, lines: &[Line]) -> Markup {
        let values = lines.iter().flat_map(|line| &line.points).map(|point| point.1);
        let highest = values.filter(|value| value.is_finite()).fold(1.0, f64::max);
        let y_step = step(highest / 4.0);
        let top = (highest * 1.02 / y_step).ceil() * y_step;
        let x = |s: f64| tenths(LEFT + (RIGHT - LEFT) * (s / self.end_s).clamp(0.0, 1.0));
        let y = |value: f64| tenths(BOTTOM - (BOTTOM - TOP) * (value / top).min(1.0));
        html! {
            figure {
                figcaption {
                    b { (title) }
                    @for (index, line) in lines.iter().enumerate() {
                        span class={"key line" (index)} { (line.name) }
                    }
                }
                svg viewBox={"0 0 " (WIDTH) " " (HEIGHT)} role="img" aria-label=(title) {
                    @for value in ticks(y_step, top) {
                        line.grid x1=(LEFT) x2=(RIGHT) y1=(y(value)) y2=(y(value)) {}
                        text x=(LEFT - 8.0) y=(y(value) + 4.0) text-anchor="end" { (value) }
                    }
                    @for s in ticks(step(self.end_s / 10.0), self.end_s) {
                        text x=(x(s)) y=(HEIGHT - 6.0) text-anchor="middle" { (s) " s" }
                    }
                    @for mark in &self.marks {
                        @let width = tenths((x(mark.to_s) - x(mark.from_s)).max(1.5));
                        rect class=(mark.class) x=(x(mark.from_s)) y=(TOP) width=(width)
                            height=(BOTTOM - TOP) { title { (mark.label) } }
                    }
                    @for (index, line) in lines.iter().enumerate() {
                        path class={"line" (index)} d=(path(&line.points, x, y)) {}
                        @for (s, _) in line.points.iter().filter(|point| !point.1.is_finite()) {
                            circle class={"line" (index)} cx=(x(*s)) cy=(TOP - 6.0) r="2" {}
                        }
                    }
                }
            }
        }
    }
}

fn path(points: &[(f64, f64)], x: impl Fn(f64) -> f64, y: impl Fn(f64) -> f64) -> String {
    let run = |points: &[(f64, f64)]| {
        let points: Vec<_> = points.iter().map(|(s, v)| format!("{} {}", x(*s), y(*v))).collect();
        format!("M{}", points.join("L"))
    };
    points.split(|point| !point.1.is_finite()).filter(|run| !run.is_empty()).map(run).collect()
}

/// The least of 1, 2 or 5 times a power of ten that is no less than `least`.
fn step(least: f64) -> f64 {
    let power = 10_f64.powf(least.log10().floor());
    [1.0, 2.0, 5.0].map(|n| n * power).into_iter().find(|one| *one >= least).unwrap_or(10.0 * power)
}

fn ticks(step: f64, last: f64) -> impl Iterator<Item = f64> {
    (0..=(last / step + 1e-6) as u32).map(move |n| (f64::from(n) * step * 1000.0).round() / 1000.0)
}

fn tenths(value: f64) -> f64 {
    (value * 10.0).round() / 10.0
}
