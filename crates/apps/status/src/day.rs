//! The crowd, the width and the share of packets confirmed, for each quarter of an hour in the last day.
//!
//! The share is of this witness's test packets, which no relay can tell from phones'.

use borsh::{BorshDeserialize, BorshSerialize};
use jiff::Timestamp;
use lanternwire_machine::Disk;
use lanternwire_store::snapshot;
use maud::{Markup, html};
use serde_json::{Value, json};

const FILE: &str = "last-day";
const FORMAT: u16 = 1;
const QUARTER_SECONDS: i64 = 900;
const QUARTERS: i64 = 96;

#[derive(Clone, Default)]
pub struct Day {
    /// The oldest first. Those in which the witness didn't run are missing.
    quarters: Vec<Quarter>,
    /// The last sample's `loops`.
    counted: [u64; 2],
}

/// What the witness sees in one round.
#[derive(Clone, Copy)]
pub struct Sample {
    pub time: Timestamp,
    pub crowd: Option<u32>,
    pub lanes: u16,
    /// The test packets that it has sent since its start, and those that were confirmed.
    pub loops: [u64; 2],
    /// Whether no cascade carries anything. It then sends no test packets, and phones get nothing through.
    pub is_outage: bool,
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Quarter {
    /// Counted from 1970.
    number: i64,
    samples: u64,
    outages: u64,
    /// The sum of the samples' crowds, and how many had one.
    crowds: [u64; 2],
    lanes: u16,
    loops: [u64; 2],
}

impl Day {
    /// A lost or damaged file costs only the history.
    pub fn load(disk: &mut dyn Disk) -> Self {
        let quarters = snapshot::load(disk, FILE, FORMAT).ok().flatten().unwrap_or_default();
        Self { quarters, counted: [0; 2] }
    }

    /// Saves the day whenever a quarter has ended.
    pub fn note(&mut self, sample: Sample, disk: &mut dyn Disk) {
        let number = sample.time.as_second() / QUARTER_SECONDS;
        self.quarters.retain(|one| (0..QUARTERS).contains(&(number - one.number)));
        if self.quarters.last().is_none_or(|last| last.number != number) {
            snapshot::save(disk, FILE, FORMAT, &self.quarters).ok();
            self.quarters.push(Quarter { number, ..Quarter::default() });
        }
        let counted = std::mem::replace(&mut self.counted, sample.loops);
        let quarter = self.quarters.last_mut().expect("one has just been added");
        *quarter = quarter.plus(&Quarter {
            number,
            samples: 1,
            outages: sample.is_outage.into(),
            crowds: sample.crowd.filter(|_| !sample.is_outage).map_or([0; 2], |it| [it.into(), 1]),
            lanes: sample.lanes,
            loops: [0, 1].map(|at| sample.loops[at].saturating_sub(counted[at])),
        });
    }

    pub fn json(&self) -> Value {
        let quarter = |one: &Quarter| {
            let (from, crowd, confirmed) = (one.start().to_string(), one.crowd(), one.confirmed());
            json!({ "from": from, "crowd": crowd, "lanes": one.lanes, "confirmed": confirmed })
        };
        self.quarters.iter().map(quarter).collect()
    }

    pub fn render(&self) -> Markup {
        let (whole, percent) =
            (|it: f64| format!("{it:.0}"), |it: f64| format!("{:.1}%", 100.0 * it));
        html! {
            section #day .card {
                h2 { "The last day" }
                p.muted { "Each bar is a quarter of an hour, and the present one is on the right." }
                div.charts {
                    (self.chart("Crowd", "phones a batch", Quarter::crowd, whole))
                    (self.chart("Width", "lanes at most", |one| Some(one.lanes.into()), whole))
                    (self.chart("Confirmed", "of test packets", Quarter::confirmed, percent))
                }
            }
        }
    }

    fn chart(
        &self,
        title: &str,
        unit: &str,
        figure: fn(&Quarter) -> Option<f64>,
        words: fn(f64) -> String,
    ) -> Markup {
        let all = self.quarters.iter().copied().reduce(|sum, one| sum.plus(&one));
        let bars = Vec::from_iter(self.quarters.iter().filter_map(|one| Some((one, figure(one)?))));
        let least = bars.iter().map(|(_, value)| *value).fold(f64::MAX, f64::min);
        let top = bars.iter().map(|(_, value)| *value).fold(1.0, f64::max);
        html! {
            figure {
                h3 { (title) }
                @if let Some((all, value)) = all.and_then(|all| Some((all, figure(&all)?))) {
                    p { b { (words(value)) } " " span.muted { (unit) } }
                    svg viewBox={ "0 0 " (QUARTERS) " 100" } preserveAspectRatio="none" aria-hidden="true" {
                        @for (quarter, value) in bars {
                            @let height = (100.0 * value / top).round().max(2.0);
                            rect x=(QUARTERS - 1 - (all.number - quarter.number)) y=(100.0 - height) width="0.8" height=(height) {
                                title { (quarter.start().strftime("%H:%M")) " UTC: " (words(value)) }
                            }
                        }
                    }
                    figcaption.muted { "The lowest bar is " (words(least)) "." }
                } @else {
                    p.muted { "There is no figure yet." }
                }
            }
        }
    }
}

impl Quarter {
    fn plus(&self, later: &Self) -> Self {
        Self {
            number: later.number,
            samples: self.samples + later.samples,
            outages: self.outages + later.outages,
            crowds: [0, 1].map(|at| self.crowds[at] + later.crowds[at]),
            lanes: self.lanes.max(later.lanes),
            loops: [0, 1].map(|at| self.loops[at] + later.loops[at]),
        }
    }

    fn start(&self) -> Timestamp {
        Timestamp::from_second(self.number * QUARTER_SECONDS).unwrap_or(Timestamp::MAX)
    }

    fn crowd(&self) -> Option<f64> {
        let [sum, count] = self.crowds;
        sum.checked_div(count).map(|mean| mean as f64)
    }

    /// The time of an outage counts as nothing confirmed.
    fn confirmed(&self) -> Option<f64> {
        let [sent, confirmed] = self.loops;
        let open = 1.0 - self.outages as f64 / self.samples as f64;
        let share = (confirmed as f64 / sent.max(1) as f64).min(1.0);
        (sent > 0 || self.outages == self.samples).then_some(share * open)
    }
}

#[cfg(test)]
mod tests {
    use lanternwire_store::MemoryDisk;

    use super::*;

    /// With a sample a minute, 10 test packets in each, and 9 confirmed.
    fn live(day: &mut Day, disk: &mut MemoryDisk, minutes: std::ops::Range<i64>, is_outage: bool) {
        for minute in minutes {
            let (time, new) = (Timestamp::from_second(60 * minute).unwrap(), u64::from(!is_outage));
            let loops = [day.counted[0] + 10 * new, day.counted[1] + 9 * new];
            day.note(Sample { time, crowd: Some(200), lanes: 6, loops, is_outage }, disk);
        }
    }

    #[test]
    fn an_outage_counts_as_nothing_confirmed_though_nothing_was_sent() {
        let (mut day, disk) = (Day::default(), &mut MemoryDisk::new());
        live(&mut day, disk, 0..15, false);
        live(&mut day, disk, 15..30, true);
        let quarter = |from, crowd: Value, confirmed| json!({ "from": from, "crowd": crowd, "lanes": 6, "confirmed": confirmed });
        let sound = quarter("1970-01-01T00:00:00Z", 200.0.into(), 0.9);
        assert_eq!(day.json(), json!([sound, quarter("1970-01-01T00:15:00Z", Value::Null, 0.0)]));
        assert!(day.render().into_string().contains("<b>45.0%</b>"));
    }

    #[test]
    fn the_day_outlasts_a_restart_and_what_is_older_or_in_the_future_goes() {
        let (mut day, disk) = (Day::default(), &mut MemoryDisk::new());
        live(&mut day, disk, 0..2000, false);
        let mut day = Day::load(disk);
        live(&mut day, disk, 2040..2041, false);
        assert_eq!(day.quarters.len(), 96 - 3);
        assert!(day.quarters.iter().all(|one| one.confirmed() == Some(0.9)));
        live(&mut day, disk, 60..61, false);
        assert_eq!(day.quarters.len(), 1);
    }
}
