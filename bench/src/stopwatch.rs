//! Named timings, in microseconds a packet.

use std::hint::black_box;
use std::time::Instant;

/// Each step's samples, in the order in which the steps first ran.
#[derive(Default)]
pub struct Stopwatch(Vec<(&'static str, Vec<f64>)>);

pub struct Spread {
    pub median: f64,
    pub best: f64,
    pub worst: f64,
}

impl Stopwatch {
    /// Times `work` on `count` packets. It may time its own parts.
    pub fn time<T>(
        &mut self,
        name: &'static str,
        count: usize,
        work: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let row = self.0.iter().position(|row| row.0 == name).unwrap_or_else(|| {
            self.0.push((name, Vec::new()));
            self.0.len() - 1
        });
        let start = Instant::now();
        let result = black_box(work(self));
        let samples = &mut self.0[row].1;
        samples.push(start.elapsed().as_secs_f64() * 1e6 / count as f64);
        samples.sort_by(f64::total_cmp);
        result
    }

    pub fn spread(&self, name: &str) -> Spread {
        let (_, samples) = self.0.iter().find(|row| row.0 == name).expect("the step has run");
        Spread {
            median: samples[samples.len() / 2],
            best: samples[0],
            worst: samples[samples.len() - 1],
        }
    }

    pub fn print(&self) {
        println!("{:32} {:>8} {:>8} {:>8}", "µs a packet", "median", "best", "worst");
        for (name, _) in &self.0 {
            let Spread { median, best, worst } = self.spread(name);
            println!("{name:32} {median:8.2} {best:8.2} {worst:8.2}");
        }
    }
}
