//! Which cascades take no packets in a round. Bulletins are made from this.
//!
//! A phone takes its payload past a listed cascade, so whoever could have a working one listed could
//! send one phone into another cohort's batch. So the entry alone decides, by its placard or its
//! silence, unless one of the five is convicted. Witnesses pass placards to each other and so list
//! alike. A listing is never taken back, and stops growing while most of a cohort has yet to call.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_machine::{Awake, Duration, Now};
use lanternwire_protocol::{BatchId, Epoch, Listing, Placard, Round, Says};

use crate::charges::closures::Closures;
use crate::station::Station;

/// No placard is taken for a round so far back, so what it offered is settled.
const SETTLED_ROUNDS: u64 = 2;

#[derive(Default)]
pub struct Listings(BTreeMap<(Round, Epoch), Sheet>);

/// One round of one epoch.
#[derive(Default)]
struct Sheet {
    /// The batches that each entry has offered. None at all means closed.
    offered: BTreeMap<u16, u8>,
    listed: BTreeSet<u16>,
    /// When more entries had spoken than can be hostile. Until then a silence may be this witness's own.
    in_touch: Option<Awake>,
    is_final: bool,
}

impl Listings {
    /// The cheap check: a placard is news if it is its round's first, or offers less. So witnesses that
    /// are shown several all end up with the same.
    pub fn wants(&self, placard: &Placard, station: &Station) -> bool {
        let BatchId { round, epoch, cascade, .. } = placard.batch;
        let held = self.0.get(&(round, epoch)).and_then(|sheet| sheet.offered.get(&cascade));
        round.0.abs_diff(station.round.0) < SETTLED_ROUNDS
            && station.follower.running(round).epoch == epoch
            && offered(placard).is_some_and(|new| held.is_none_or(|held| new < *held))
    }

    /// Takes a checked placard that it wants.
    pub fn hear(&mut self, placard: &Placard) {
        let BatchId { round, epoch, cascade, .. } = placard.batch;
        let sheet = self.0.entry((round, epoch)).or_default();
        sheet.offered.extend(offered(placard).map(|parts| (cascade, parts)));
    }

    /// Lists what is due, and returns the time until more may be.
    pub fn poll(
        &mut self,
        closures: &Closures,
        station: &Station,
        is_behind: bool,
        now: Now,
    ) -> Duration {
        let (params, time) =
            (station.follower.newest().settings(), station.follower.clock().time(now));
        let (schedule, mut wait) = (params.schedule(), Duration::MAX);
        self.0.retain(|(round, _), _| round.0.abs_diff(station.round.0) <= SETTLED_ROUNDS + 1);
        for round in [station.round, station.round + 1].into_iter().filter(|_| station.settled) {
            let (roster, starts) = (station.follower.running(round), params.rounds(round.0));
            let before = self.0.get(&(round - 1, roster.epoch));
            let gone = before.map(|one| one.silent().collect::<BTreeSet<_>>()).unwrap_or_default();
            let sheet = self.0.entry((round, roster.epoch)).or_default();
            let [early, last] =
                [starts.saturating_sub(schedule.relisting()), starts + schedule.listing()];
            // One that wakes late would list what the others never did.
            sheet.is_final |= time > last + 2 * schedule.knock_gap();
            if sheet.is_final {
                continue;
            }
            if 3 * sheet.offered.len() > roster.cascades.len() {
                sheet.in_touch.get_or_insert(now.awake);
            }
            let left = |at| (2 * schedule.knock_gap()).saturating_sub(now.awake - at);
            let left = sheet.in_touch.map(left);
            let has_waited = left == Some(Duration::ZERO);
            let is_closed = |cascade: &u16| {
                let due = if gone.contains(cascade) { early } else { last };
                let is_silent = || has_waited && !is_behind && time >= due;
                sheet.offered.get(cascade).map_or_else(is_silent, |parts| *parts == 0)
                    || closures.is_convicted(roster.epoch, *cascade)
            };
            let closed: Vec<_> = (0..roster.cascades.len() as u16).filter(is_closed).collect();
            sheet.listed.extend(closed);
            // Closed entries post late, so where most are closed it is in touch only just before.
            let left = left.filter(|left| !left.is_zero());
            sheet.is_final = time >= last && left.is_none();
            wait = wait.min(left.unwrap_or(Duration::MAX));
            let next = [early, starts, last].into_iter().find(|due| *due > time);
            wait = wait.min(next.map_or(Duration::MAX, |due| due - time));
        }
        wait
    }

    /// This round's and the next's, if they list anything.
    pub fn current(&self, station: &Station) -> Vec<Listing> {
        let listing = |round| {
            let epoch = station.follower.running(round).epoch;
            let listed = &self.0.get(&(round, epoch))?.listed;
            let closed = listed.iter().copied().collect();
            (!listed.is_empty()).then_some(Listing { epoch, round, closed })
        };
        [station.round, station.round + 1].into_iter().filter_map(listing).collect()
    }

    /// Whether a cascade is listed for a round, or has closed since it could have been.
    pub fn is_closed(&self, epoch: Epoch, cascade: u16, round: Round) -> bool {
        self.0.get(&(round, epoch)).is_some_and(|sheet| {
            sheet.listed.contains(&cascade) || sheet.offered.get(&cascade) == Some(&0)
        })
    }
}

impl Sheet {
    fn silent(&self) -> impl Iterator<Item = u16> {
        self.listed.iter().copied().filter(|cascade| !self.offered.contains_key(cascade))
    }
}

fn offered(placard: &Placard) -> Option<u8> {
    match placard.says {
        Says::Open(offer) => Some(offer.parts),
        Says::Closed => Some(0),
        Says::Full => None,
    }
}
