//! The results, each beside the bound that the threat model gives it.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::Suspects;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    pub rows: Vec<Row>,
    pub plots: Vec<Plot>,
    pub headline: BTreeMap<Figure, f64>,
}

/// The figures that sum the report up, for a network whose phones are awake 1% of the time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Figure {
    /// How often a mailbox tells a tip from a blank, or a read that hits from one that misses.
    #[serde(rename = "mailbox_guess")]
    MailboxGuess,
    #[serde(rename = "rank_10")]
    Rank10,
    #[serde(rename = "rank_63")]
    Rank63,
    #[serde(rename = "first_of_20")]
    FirstOf20,
    #[serde(rename = "newsroom_guess")]
    NewsroomGuess,
}

#[derive(Clone, Debug, Serialize)]
pub struct Row {
    /// What the enemy tries to learn. Rows that share it are shown together.
    pub question: &'static str,
    pub case: String,
    pub kind: Kind,
    pub value: f64,
    pub unit: Unit,
    pub trials: usize,
    pub bound: Bound,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// The enemy must fail.
    Defence,
    /// The enemy gains something, and must gain no more than is stated.
    Limit,
    /// The defence is taken out, and the enemy must succeed.
    Control,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Unit {
    Share,
    Suspects,
    Packets,
    /// A multiple of what chance gives.
    Times,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Bound {
    AtMost(f64),
    AtLeast(f64),
    /// A known issue: it is expected to fall between `aim` and `most`. One that meets its aim
    /// fails too, until it is given that as its bound.
    Missed {
        aim: f64,
        most: f64,
    },
}

/// Suspects left, by the packets that a broken mailbox has linked.
#[derive(Clone, Debug, Serialize)]
pub struct Plot {
    pub title: &'static str,
    pub curves: Vec<Curve>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Curve {
    pub name: &'static str,
    /// The median after one packet, after two, and so on.
    pub suspects: Vec<Suspects>,
}

impl Report {
    pub fn passed(&self) -> bool {
        self.rows.iter().all(Row::holds)
    }

    /// Makes its first row's value a figure of the headline.
    pub(crate) fn headed(mut self, figure: Figure) -> Self {
        self.headline.insert(figure, self.rows[0].value);
        self
    }

    /// Of two values for one figure, the higher stands.
    pub(crate) fn join(mut self, more: Self) -> Self {
        for (figure, value) in more.headline {
            self.headline
                .entry(figure)
                .and_modify(|held| *held = value.max(*held))
                .or_insert(value);
        }
        self.rows.extend(more.rows);
        for plot in more.plots {
            match self.plots.iter_mut().find(|held| held.title == plot.title) {
                Some(held) => held.curves.extend(plot.curves),
                None => self.plots.push(plot),
            }
        }
        self
    }
}

impl From<Vec<Row>> for Report {
    fn from(rows: Vec<Row>) -> Self {
        Self { rows, ..Self::default() }
    }
}

impl From<Row> for Report {
    fn from(row: Row) -> Self {
        vec![row].into()
    }
}

impl Row {
    pub fn holds(&self) -> bool {
        match self.bound {
            Bound::AtMost(most) => self.value <= most,
            Bound::AtLeast(least) => self.value >= least,
            Bound::Missed { aim, most } if most < aim => (most..aim).contains(&self.value),
            Bound::Missed { aim, most } => aim < self.value && self.value <= most,
        }
    }

    pub fn measured(&self) -> String {
        self.unit.show(self.value)
    }

    pub fn allowed(&self) -> String {
        match self.bound {
            Bound::AtMost(most) => format!("at most {}", self.unit.show(most)),
            Bound::AtLeast(least) => format!("at least {}", self.unit.show(least)),
            Bound::Missed { aim, .. } => format!("expected to miss {}", self.unit.show(aim)),
        }
    }
}

impl Unit {
    fn show(self, value: f64) -> String {
        let digits = usize::from(value < 20.0 && value.fract() != 0.0);
        match self {
            Self::Share => format!("{:.1}%", 100.0 * value),
            Self::Suspects => format!("{value:.digits$} suspects"),
            Self::Packets => format!("{value:.digits$} packets"),
            Self::Times => format!("{value:.2} times"),
        }
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Defence => "defence",
            Self::Limit => "limit",
            Self::Control => "control",
        })
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for rows in self.rows.chunk_by(|a, b| a.question == b.question) {
            writeln!(f, "{}", rows[0].question)?;
            for row in rows {
                let mark = match row.bound {
                    _ if !row.holds() => "FAILED",
                    Bound::Missed { .. } => "missed",
                    _ => "ok",
                };
                let (Row { kind, case, trials, .. }, allowed) = (row, row.allowed());
                let value = row.measured();
                writeln!(f, "  {mark:<6} {kind:<7} {value:>14}  {case} ({allowed}, n = {trials})")?;
            }
        }
        Ok(())
    }
}

/// The outcome of an enemy's guesses.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Score {
    pub share: f64,
    pub trials: usize,
}

impl Score {
    pub fn of(right: impl IntoIterator<Item = bool>) -> Self {
        let count = |(hits, all), right| (hits + usize::from(right), all + 1);
        let (hits, trials) = right.into_iter().fold((0, 0), count);
        Self { share: hits as f64 / trials as f64, trials }
    }

    /// The enemy must do no better than `expected`, give or take four standard errors. For a coin
    /// and 10,000 trials, that is 52%.
    pub fn within(self, kind: Kind, expected: f64, question: &'static str, case: &str) -> Row {
        let error = (expected * (1.0 - expected) / self.trials as f64).sqrt();
        self.row(kind, Bound::AtMost((expected + 4.0 * error).min(1.0)), question, case)
    }

    /// Not 100%: cover that happens to go to the source's newsroom leaves some doubt.
    pub fn control(self, question: &'static str, case: &str) -> Row {
        self.row(Kind::Control, Bound::AtLeast(0.8), question, case)
    }

    pub fn row(self, kind: Kind, bound: Bound, question: &'static str, case: &str) -> Row {
        let Self { share: value, trials } = self;
        Row { question, case: case.to_owned(), kind, value, unit: Unit::Share, trials, bound }
    }
}
