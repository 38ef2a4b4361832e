//! When an authority reports.
//!
//! It reports only while it is in touch with a quorum, so that evidence has been shared first, and
//! only while its witness sees enough relays for a cascade. Authorities that are cut off from the
//! relays therefore leave the old epoch running, and don't replace it with an empty one. Changes
//! need documents too, so see [`Reporting::sees_enough`] for what one that waits stands in for.
//!
//! It reports before the next draw is due only for a repair or another width. That takes a quorum of reports
//! like any epoch, so the liars can neither bring one about nor hold one back.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use lanternwire_machine::{Now, Steady};
use lanternwire_protocol::{Change, Epoch, HOPS, NodeId, Round};

use super::gauge::Gauge;
use crate::build::{due, is_damaged, notice_rounds};
use crate::clerk::{Clerk, tick};
use crate::item::Subject;
use crate::liveness::LISTENING_ROUNDS;
use crate::{Bits, Item, Ledger};

/// Rounds in which a witness hears from every relay that is up.
const SETTLE_ROUNDS: u64 = 3;

/// Rounds after which a report is made afresh, for as long as agreement takes.
const REFRESH_ROUNDS: u64 = 2;

/// The first epoch waits this long after each founding relay for the next, up to a limit.
const FOUNDER_GAP: Duration = Duration::from_secs(5);
const FOUNDERS_LIMIT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Reporting {
    /// Live, by its witness's last word.
    live: BTreeSet<NodeId>,
    /// Gone, likewise. None that failed with these is still to be missed.
    gone: BTreeSet<NodeId>,
    operators: BTreeSet<String>,
    /// The most that have been live at once, and when that was first so.
    peak: (usize, Steady),
    quorum_since: Option<Steady>,
    enough_since: Option<Steady>,
    /// For how long its witness has kept speaking since this start, and when it last did.
    watched: Option<(Duration, Steady)>,
    /// The round of its last report, and how many proofs and changes that held.
    made: Option<(Round, usize)>,
    look: Look,
    pub gauge: Gauge,
    pub holdup: Option<Holdup>,
    /// By its witness's last word, most of the placed relays hold no later directory.
    pub is_borne_out: bool,
}

/// Its last look for damage.
#[derive(Default)]
struct Look {
    round: Round,
    disputes: usize,
    gone: usize,
    /// In how many rounds running it has found some.
    found: u8,
    /// The placed relays that were neither live nor gone.
    missing: usize,
    wants_repair: bool,
    wants_width: bool,
}

/// Why it isn't reporting.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holdup {
    NoQuorum,
    NoWitness,
    TooFewRelays,
    Settling,
    NotDue,
    Expired,
}

/// The round in which reports for the next draw are first made.
pub fn report_round(ledger: &Ledger) -> Round {
    let last = ledger.roster();
    (due(last) - last.params.lead_rounds).max(last.starts)
}

/// The rounds in which reports would lead to a repair.
fn repair_report_rounds(ledger: &Ledger) -> RangeInclusive<Round> {
    let (starts, notice) = (ledger.repair_rounds(), notice_rounds(&ledger.roster().params));
    if starts.is_empty() { starts } else { *starts.start() - notice..=*starts.end() - notice }
}

/// No honest authority reports before this round.
pub fn earliest_report_round(ledger: &Ledger) -> Round {
    let repair = repair_report_rounds(ledger);
    if repair.is_empty() { report_round(ledger) } else { *repair.start() }
}

impl Reporting {
    pub fn next_epoch(&mut self) {
        let Self { quorum_since, watched, .. } = *self;
        let gauge = std::mem::take(&mut self.gauge);
        *self = Self { quorum_since, watched, gauge, ..Self::default() };
    }

    pub fn hear(&mut self, clerk: &Clerk, [live, gone]: &[Bits; 2], now: Now) {
        // One of the two may have stood still, and what it reads first on waking is old.
        if self.watched.is_some_and(|(_, last)| now.steady - last > clerk.patience()) {
            self.quorum_since = None;
        }
        self.watched = Some((self.watched_for(clerk, now), now.steady));
        let members = clerk.ledger.record().members.iter().enumerate();
        self.gone =
            members.clone().filter(|(at, _)| gone.get(*at)).map(|(_, one)| one.id).collect();
        let offered = |relay| clerk.pool.get(&Subject::Descriptor(relay)).is_some();
        let live: Vec<_> = members.filter(|(at, one)| live.get(*at) && offered(one.id)).collect();
        self.live = live.iter().map(|(_, member)| member.id).collect();
        let operators = live.iter().map(|(_, one)| clerk.ledger.rulebook.name(&one.operator));
        let before = std::mem::replace(&mut self.operators, operators.collect()).len();
        // Its witness may have been cut off, so the rest get their time, even if a change has waited.
        self.enough_since.take_if(|_| before < HOPS && self.operators.len() >= HOPS);
        if live.len() > self.peak.0 {
            self.peak = (live.len(), now.steady);
        }
    }

    /// Once a round, and for each new dispute or relay that is gone. A repair is tried only from the round before one is allowed.
    pub fn look_for_damage(&mut self, clerk: &Clerk, round: Round, now: Now) {
        let (is_again, disputes) = (self.look.round == round, clerk.pool.disputes());
        let gone = self.gone.len();
        let is_news = disputes > self.look.disputes || gone > self.look.gone;
        if is_again && (!is_news || self.look.wants_repair) {
            return;
        }
        let allowed = repair_report_rounds(&clerk.ledger);
        let is_allowed = (allowed.contains(&round) || allowed.contains(&(round + 1)))
            && self.has_heard_all(clerk, now);
        let is_found = is_allowed && is_damaged(&clerk.ledger, &self.report(clerk, now), round);
        let found = if is_found { self.look.found.saturating_add(u8::from(!is_again)) } else { 0 };
        let placed = clerk.ledger.roster().cascades.iter().flatten();
        let missing = placed.filter(|relay| !self.is_accounted_for(relay.id)).count();
        // Relays that fail together are missed over the course of a round, and the first report
        // should leave them all out.
        let wants_repair = is_found && (missing <= self.look.missing || found > 1);
        // Only as a round begins, which leaves the most time for agreement.
        let wants_width = match is_again {
            true => self.look.wants_width,
            false => is_allowed && self.gauge.wants_epoch(clerk.ledger.roster(), round),
        };
        self.look = Look { round, disputes, gone, found, missing, wants_repair, wants_width };
    }

    fn is_accounted_for(&self, relay: NodeId) -> bool {
        self.live.contains(&relay) || self.gone.contains(&relay)
    }

    fn report(&self, clerk: &Clerk, now: Now) -> Vec<Item> {
        let mut items = clerk.pool.report(|relay| self.live.contains(&relay));
        items.extend(clerk.next_charter(now).map(|next| Item::Change(next.change.clone())));
        let demand = clerk.pool.round.and_then(|now| self.gauge.demand(clerk.ledger.roster(), now));
        items.extend(demand.map(Item::Demand));
        items
    }

    /// Whether anybody who holds a later directory has had time to show it. Live relays are no sign
    /// that nobody does, since they may have been put back with the seats.
    ///
    /// Only a genesis that was made in one process, as a demo's is, lists relays. It begins once all are there.
    pub fn has_listened(&self, clerk: &Clerk, now: Now) -> bool {
        let founders = clerk.ledger.network().genesis().relays.len();
        let patience = clerk.params().rounds(LISTENING_ROUNDS);
        clerk.ledger.epoch() == Epoch(0) && founders > 0 && self.live.len() == founders
            || self.watched_for(clerk, now) >= patience
    }

    /// A witness that is down or stands still hears of no directory, so a silence counts only as a late greeting would.
    fn watched_for(&self, clerk: &Clerk, now: Now) -> Duration {
        let Some((before, last)) = self.watched else { return Duration::ZERO };
        before + (now.steady - last).min(2 * tick(clerk.params()))
    }

    pub fn live(&self) -> usize {
        self.live.len()
    }

    /// The items to report now, if it is time for a report. Once a quorum has reported, `joined`
    /// keeps it reporting: an agreement that stopped half way could be ended later with stale reports.
    pub fn items(
        &mut self,
        clerk: &Clerk,
        seat: u8,
        round: Round,
        joined: bool,
        now: Now,
    ) -> Option<Vec<Item>> {
        self.holdup = self.check(clerk, seat, round, joined, now).err();
        let stale = |(made, lasting): (Round, usize)| {
            round >= made + REFRESH_ROUNDS
                || round < made
                || lasting != clerk.pool.lasting().count()
        };
        (self.holdup.is_none() && self.made.is_none_or(stale)).then(|| self.report(clerk, now))
    }

    pub fn made(&mut self, clerk: &Clerk, round: Round) {
        self.made = Some((round, clerk.pool.lasting().count()));
    }

    fn check(
        &mut self,
        clerk: &Clerk,
        seat: u8,
        round: Round,
        joined: bool,
        now: Now,
    ) -> Result<(), Holdup> {
        let ledger = &clerk.ledger;
        let is_time = round >= report_round(ledger)
            || round >= earliest_report_round(ledger)
                && (joined || self.look.wants_repair || self.look.wants_width);
        let witness = ledger.roster().seats[usize::from(seat)].body.witness;
        let watched = clerk.contact(witness, now).is_some();
        let enough = self.sees_enough(clerk);
        let quorum = clerk.in_touch(now).count() >= ledger.roster().thresholds().quorum;
        let hold = |since: &mut Option<Steady>, holds: bool| {
            *since = holds.then(|| since.unwrap_or(now.steady));
            since.map(|since| now.steady - since)
        };
        let shared = hold(&mut self.quorum_since, quorum);
        let steady = hold(&mut self.enough_since, watched && enough);
        let shared = shared.ok_or(Holdup::NoQuorum)?;
        steady.ok_or(if watched { Holdup::TooFewRelays } else { Holdup::NoWitness })?;
        if !is_time {
            return Err(Holdup::NotDue);
        }
        // One that has never been tried gets a draw, since witnesses may take no other until then.
        let may_renew = || {
            let next = clerk.next_charter(now);
            next.is_some_and(|one| one.tries.all == 0 || clerk.obstacle(one.change, now).is_none())
        };
        if round >= ledger.roster().charter().expires && !joined && !may_renew() {
            return Err(Holdup::Expired);
        }
        let is_ready = self.has_heard_all(clerk, now) && shared >= 2 * tick(clerk.params());
        is_ready.then_some(()).ok_or(Holdup::Settling)
    }

    /// An epoch without cascades has none to lose, so any change ends it, even with no relay live.
    /// Otherwise a waiting relay stands in for its own operator and no more.
    fn sees_enough(&self, clerk: &Clerk) -> bool {
        let is_empty = clerk.ledger.roster().cascades.is_empty();
        let mut joining = BTreeSet::new();
        for item in clerk.pool.lasting() {
            match item {
                Item::Change(_) if is_empty => return true,
                Item::Change(Change::Relay { invitations, .. }) => {
                    joining.insert(clerk.ledger.rulebook.name(&invitations[0].body.operator));
                }
                _ => {}
            }
        }
        self.operators.len() + joining.difference(&self.operators).count() >= HOPS
    }

    /// Whether every relay that is up has had time to offer itself for the next epoch.
    fn has_heard_all(&self, clerk: &Clerk, now: Now) -> bool {
        let (ledger, params, last) = (&clerk.ledger, clerk.params(), clerk.ledger.roster());
        let Some(settled) = self.enough_since.map(|since| now.steady - since) else { return false };
        let members = ledger.record().serving().count();
        let is_known = |(id, _)| self.is_accounted_for(id);
        match ledger.epoch() {
            _ if members > 0 && self.live.len() == members => true,
            _ if !last.cascades.is_empty() && last.relays().all(is_known) => true,
            Epoch(0) => {
                now.steady - self.peak.1 >= FOUNDER_GAP.max(params.rounds(2))
                    || settled >= FOUNDERS_LIMIT
            }
            _ => settled >= params.rounds(SETTLE_ROUNDS),
        }
    }
}
