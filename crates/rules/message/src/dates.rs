//! Which date a phone reads a slip under, so that the table has it and no tag is given out twice.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_protocol::{Params, Round};

use crate::{Date, Filed, Salt};

/// No date is used for longer, and none is forgotten for two days more.
const USED_DAYS: u64 = 38;

/// The periods that are remembered for each slip. Any earlier one counts as spent.
const PERIODS_KEPT: usize = 16;

/// A period lapses in minutes, and days are few.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Periods {
    /// For a read that will wait in the outbox.
    Never,
    Last,
    /// For one that an open app makes in each period.
    First,
}

/// The table that last answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Heard {
    pub salt: Salt,
    /// It had the period in which it answered, so a newer one is likely by now.
    pub is_fresh: bool,
    /// The phone knows which letter is the newest in it.
    pub is_checked: bool,
}

/// Each slip's dates, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Spent(BTreeMap<Filed, Vec<Date>>);

fn is_period(date: &Date) -> bool {
    matches!(date, Date::Period(_))
}

impl Heard {
    pub fn new(salt: Salt, is_checked: bool, params: &Params, round: Round) -> Self {
        let is_fresh = Date::filed(params, salt.round).any(|it| it == Date::period(params, round));
        Self { salt, is_fresh: is_fresh || salt == Salt::default(), is_checked }
    }

    /// The dates that are worth a try, the best first. A read that only asks whether there is a newer
    /// letter spends none of an absent desk's few, once that table has been checked.
    pub fn dates(heard: Option<Self>, is_look: bool, params: &Params, now: Round) -> Vec<Date> {
        let mut dates = match heard.filter(|heard| !heard.is_fresh) {
            Some(heard) if heard.is_checked && is_look => vec![Date::day(params, now)],
            old => Date::filed(params, old.map_or(now, |old| old.salt.round)).rev().collect(),
        };
        let usable = now - (USED_DAYS * params.key_rounds).min(now.0)..=now;
        dates.retain(|date| usable.contains(&date.start(params)));
        dates.push(Date::period(params, now));
        dates
    }
}

impl Spent {
    pub fn has(&self, filed: Filed) -> bool {
        self.0.contains_key(&filed)
    }

    /// Spends the best of these dates that is unspent.
    pub fn draw(&mut self, filed: Filed, mut dates: Vec<Date>, periods: Periods) -> Option<Date> {
        let spent = self.0.get(&filed).map_or(&[][..], Vec::as_slice);
        let is_forgotten = |spent: &[Date], date: &Date| {
            is_period(date) && spent.iter().filter(|other| *other > date).count() >= PERIODS_KEPT
        };
        dates.retain(|date| !spent.contains(date) && !is_forgotten(spent, date));
        dates.retain(|date| periods != Periods::Never || !is_period(date));
        let date =
            dates.into_iter().min_by_key(|it| is_period(it) != (periods == Periods::First))?;
        let mut all = [spent, &[date]].concat();
        all.sort_unstable();
        self.0.insert(filed, all.iter().filter(|it| !is_forgotten(&all, it)).copied().collect());
        Some(date)
    }

    pub fn tidy(&mut self, params: &Params, now: Round) {
        self.0.retain(|_, dates| {
            dates.retain(|date| date.start(params) + (USED_DAYS + 2) * params.key_rounds > now);
            !dates.is_empty()
        });
    }
}
