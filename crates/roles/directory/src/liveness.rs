//! Which relays a witness takes to be live. See "Liveness" in `docs/spec/documents.md`.
//!
//! Silence may be only a pause, so it is borne for three rounds. A relay is **gone** sooner if its
//! host refuses a call, or if many hosts fall silent together. Invariant: relays that fail together
//! are found gone together, so that one repair leaves them all out.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lanternwire_machine::{Action, Awake, CallId, Io, Now};
use lanternwire_protocol::{HOPS, NodeId, Roster, Round};

/// A relay is live for this many rounds after its last offer.
pub const LIVE_ROUNDS: u32 = 3;

/// Rounds in which a server that has no link to the seats tells one of them of its directory in public,
/// and that one tells the rest.
pub const LISTENING_ROUNDS: u64 = 8;

/// A relay's last ping bears a directory out for this many rounds. For an authority that has listened, it
/// then came after the start, whatever the age of its witness's greeting.
pub const BEARING_ROUNDS: u64 = LISTENING_ROUNDS - 2;

/// In eighths of a round: the silence after which a relay is called, and the longest that a pause of
/// half a round explains.
const OVERDUE: u32 = 9;
const PAUSED: u32 = 12;

/// A mass failure takes at least this many relays, and one in that many.
const MASS: (usize, usize) = (3, 20);

/// Loops count their calls from 0, and seekers have the last ids.
const FIRST_CALL: u64 = 1 << 62;

pub struct Liveness {
    round: Duration,
    offers: BTreeMap<NodeId, Offer>,
    roll_call: RollCall,
    calls_made: u64,
    next_look: Awake,
    /// When it may next call every relay.
    next_of_all: Awake,
}

struct Offer {
    at: Awake,
    /// The round since which it has been live, once the time is known.
    since: Option<Round>,
    /// Since when none of its offers has been missed.
    steady: Awake,
    /// When its host last took a call.
    reached: Option<Awake>,
    is_gone: bool,
}

/// The calls of the last look, each to a relay's link port. A paused relay's host still takes one.
#[derive(Default)]
struct RollCall {
    open: BTreeMap<CallId, NodeId>,
    refused: BTreeSet<NodeId>,
    is_of_all: bool,
    /// Unless a host has taken one, the refusals may come from this witness's own host.
    is_answered: bool,
}

impl Liveness {
    pub fn new(round: Duration) -> Self {
        let (offers, roll_call, calls_made, next_look, next_of_all) = Default::default();
        Self { round, offers, roll_call, calls_made, next_look, next_of_all }
    }

    pub fn offer(&mut self, relay: NodeId, round: Option<Round>, now: Now) {
        let within =
            |eighths| self.offers.get(&relay).filter(|one| !self.is_silent(one, eighths, now));
        let since = within(8 * LIVE_ROUNDS).and_then(|last| last.since).or(round);
        let steady = within(PAUSED).map_or(now.awake, |last| last.steady);
        self.offers
            .insert(relay, Offer { at: now.awake, since, steady, reached: None, is_gone: false });
        self.roll_call.refused.remove(&relay);
    }

    pub fn withdraw(&mut self, relay: NodeId) {
        self.offers.remove(&relay);
    }

    pub fn last_offer(&self, relay: NodeId) -> Option<Awake> {
        Some(self.offers.get(&relay)?.at)
    }

    /// None unless the relay is live. The round is unknown until the time is.
    pub fn since(&self, relay: NodeId, now: Now) -> Option<Option<Round>> {
        let offer = self.offers.get(&relay).filter(|one| !one.is_gone)?;
        (!self.is_silent(offer, 8 * LIVE_ROUNDS, now)).then_some(offer.since)
    }

    pub fn is_gone(&self, relay: NodeId) -> bool {
        self.offers.get(&relay).is_some_and(|one| one.is_gone)
    }

    /// A witness that hears no relay at all is the one that is cut off. It must say so before their
    /// offers begin to run out, or the first would be charged as absent.
    pub fn hears_any(&self, now: Now) -> bool {
        self.offers.values().any(|one| !self.is_silent(one, PAUSED, now))
    }

    /// Takes the news that a host has taken any call, or the end of one.
    pub fn hear(&mut self, call: CallId, is_taken: bool, io: &mut Io) {
        let Some(relay) = self.roll_call.open.remove(&call) else { return };
        if is_taken {
            self.offers.entry(relay).and_modify(|offer| offer.reached = Some(io.now.awake));
            self.roll_call.is_answered = true;
            io.hang_up(call);
        } else {
            self.roll_call.refused.insert(relay);
        }
    }

    /// Returns whether it has just found relays gone, and the time until it looks again.
    pub fn poll(&mut self, roster: &Roster, io: &mut Io) -> (bool, Duration) {
        let (now, mut gone) = (io.now, BTreeSet::new());
        if now.awake >= self.next_look {
            self.next_look = now.awake + self.round / 8;
            gone = self.call_the_roll(roster, io);
            gone.extend(self.silent_together(roster, now));
            gone.extend(self.long_silent(now));
        }
        for relay in &gone {
            self.offers.entry(*relay).and_modify(|offer| offer.is_gone = true);
        }
        (!gone.is_empty(), self.next_look - now.awake)
    }

    /// Calls the relays that are overdue, and all of them once one has refused. Gives those that refused then.
    fn call_the_roll(&mut self, roster: &Roster, io: &mut Io) -> BTreeSet<NodeId> {
        let (last, now) = (std::mem::take(&mut self.roll_call), io.now);
        last.open.into_keys().for_each(|call| io.hang_up(call));
        if last.is_of_all {
            return if last.is_answered { last.refused } else { BTreeSet::new() };
        }
        // A relay with no place pays nothing for its absence, so it must bring about no calls to others.
        let is_of_all = now.awake >= self.next_of_all
            && last.refused.iter().any(|relay| roster.place_of(*relay).is_some());
        if is_of_all {
            (self.roll_call.is_of_all, self.next_of_all) = (true, now.awake + self.round);
        }
        for (relay, endpoint) in roster.relays() {
            if self.since(relay, now).is_some()
                && (is_of_all || self.is_silent(&self.offers[&relay], OVERDUE, now))
            {
                self.calls_made += 1;
                let call = CallId(FIRST_CALL + self.calls_made);
                io.actions.push(Action::Probe { call, to: endpoint.peers.clone() });
                self.roll_call.open.insert(call, relay);
            }
        }
        BTreeSet::new()
    }

    /// Relays ping once a round, so all that failed with the first are overdue a round after it.
    /// As many others must have been heard throughout, or the failure may be this witness's own.
    fn silent_together(&self, roster: &Roster, now: Now) -> Vec<NodeId> {
        let live = roster.relays().filter(|(relay, _)| self.since(*relay, now).is_some());
        let (silent, heard): (Vec<_>, Vec<_>) = live
            .map(|(relay, _)| (relay, &self.offers[&relay]))
            .filter(|(_, offer)| !self.may_be_paused(offer, now))
            .partition(|(_, offer)| self.is_silent(offer, PAUSED, now));
        let many = MASS.0.max((silent.len() + heard.len()) / MASS.1);
        let first = silent.iter().map(|(_, offer)| *offer).min_by_key(|offer| offer.at);
        let is_mass = first.is_some_and(|first| {
            let steady = heard.iter().filter(|(_, offer)| offer.steady <= first.at);
            self.is_silent(first, PAUSED + 8, now) && silent.len().min(steady.count()) >= many
        });
        silent.into_iter().filter(|_| is_mass).map(|(relay, _)| relay).collect()
    }

    /// Those whose hosts may still take calls, once all that fell silent with them have ceased to be live.
    /// A cascade's worth must have been heard throughout, or the failure may be this witness's own.
    fn long_silent(&self, now: Now) -> Vec<NodeId> {
        let heard = self.offers.values().filter(|one| !self.is_silent(one, PAUSED, now));
        let is_long = |offer: &Offer| {
            !offer.is_gone
                && self.is_silent(offer, 8 * (LIVE_ROUNDS + 1), now)
                && heard.clone().filter(|one| one.steady <= offer.at).nth(HOPS - 1).is_some()
        };
        self.offers.iter().filter(|(_, offer)| is_long(offer)).map(|(relay, _)| *relay).collect()
    }

    fn may_be_paused(&self, offer: &Offer, now: Now) -> bool {
        self.is_silent(offer, PAUSED, now)
            && offer.reached.is_some_and(|at| now.awake - at <= self.round / 2)
    }

    fn is_silent(&self, offer: &Offer, eighths: u32, now: Now) -> bool {
        now.awake - offer.at > self.round * eighths / 8
    }
}
