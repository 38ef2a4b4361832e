//! Escorts: a cascade that keeps failing, though nobody has signed for a fault, is carried by one
//! seat after another. Each sees which relay fails it. `docs/isolation.md` gives the rules.
//!
//! A vote costs nobody anything, so it needs only a poor record. A report is one of the four that
//! suspend, so it waits for every excuse, and is dropped if this witness was itself slow.

mod convoy;
mod doorman;
mod journey;
mod ladder;

use std::collections::{BTreeMap, VecDeque};

use lanternwire_directory::{Conduct, Late, Offence};
use lanternwire_machine::{Bytes, Duration, Io, NodeId};
use lanternwire_protocol::{
    BatchId, Cascade, Epoch, Evidence, Forwarded, Hop, Roster, Round, Schedule, Signed, Summons,
};

use crate::charges::closures::Closures;
use crate::event::Event;
use crate::loops::Sign;
use crate::station::Station;
use convoy::Convoy;
use ladder::Ladder;

/// A lapse explains a loss this many rounds either side of it.
const EXCUSE_ROUNDS: u64 = 3;
/// A cascade that a repair leaves this many of its relays keeps its level.
const KEPT_RELAYS: usize = 3;

/// How many of the relays that it has reported are remembered for the operator.
const HISTORY: usize = 64;

type Key = (Epoch, u16);

#[derive(Default)]
pub struct Escorts {
    ladders: BTreeMap<Key, Ladder>,
    convoys: BTreeMap<Key, Convoy>,
    /// Each with the round in which it was found.
    findings: Vec<(Round, Loss)>,
    /// The last round in which this witness was slow or paused, and how long it has slept in all.
    lagged: Round,
    slept: Duration,
    /// The newest epoch that has been given its levels.
    epoch: Epoch,
    pub votes: u64,
    pub carried_bytes: u64,
    pub reports: u64,
    pub found_late: VecDeque<NodeId>,
}

/// A batch that was lost under this witness's escort.
struct Loss {
    batch: BatchId,
    culprit: Option<Hop>,
    /// What was owed may have been a long message, on a line too slow for any of it to have come.
    may_be_slow: bool,
}

fn key(batch: &BatchId) -> Key {
    (batch.epoch, batch.cascade)
}

impl Escorts {
    /// The cascades that it is summoning.
    pub fn len(&self) -> usize {
        self.convoys.values().filter(|convoy| convoy.is_on_duty()).count()
    }

    pub fn read_sign(&mut self, sign: &Sign, station: &Station) {
        let batch = sign.batch();
        let Some(roster) = station.follower.roster_of(batch) else { return };
        self.ladders.entry(key(batch)).or_default().read_sign(sign, roster, station.round);
        if let Some(convoy) = self.convoys.get_mut(&key(batch)) {
            convoy.read_sign(sign);
        }
    }

    /// Takes other seats' votes, from a witness or from a relay that has been shown them.
    pub fn take_votes(&mut self, shown: &Summons, station: &Station, io: &mut Io) {
        let Some(roster) = station.follower.roster_of(&shown.batch) else { return };
        if roster.epoch >= station.follower.running(station.round).epoch {
            self.ladders.entry(key(&shown.batch)).or_default().add(shown, roster);
            self.climb(roster, shown.batch.cascade, station, io);
        }
    }

    fn vote(
        &mut self,
        roster: &Roster,
        (cascade, level): (u16, u16),
        station: &Station,
        io: &mut Io,
    ) {
        let ladder = self.ladders.entry((roster.epoch, cascade)).or_default();
        self.votes += u64::from(ladder.vote(roster, (cascade, level), station, io));
        self.climb(roster, cascade, station, io);
    }

    /// Goes up a level if the votes allow, and seconds an escort that has given up its own.
    fn climb(&mut self, roster: &Roster, cascade: u16, station: &Station, io: &mut Io) {
        let at = (roster.epoch, cascade);
        let ladder = self.ladders.entry(at).or_default();
        if let Some(summons) = ladder.climb(roster, cascade, station, io) {
            self.convoys.entry(at).and_modify(Convoy::stand_down);
            if roster.escort(cascade, summons.level) == station.identity.id() {
                self.convoys.insert(at, Convoy::new(roster.clone(), summons));
            }
        }
        if let Some(level) = ladder.wants_seconding(roster, cascade, station.identity.id()) {
            self.vote(roster, (cascade, level), station, io);
        }
    }

    /// Checks a hop's message, and passes on what its neighbours need of it.
    pub fn carry(
        &mut self,
        from: NodeId,
        (forwarded, whole): (Forwarded, Bytes),
        station: &Station,
        io: &mut Io,
    ) -> Option<Event> {
        let convoy = self.convoys.get_mut(&key(&forwarded.batch))?;
        self.carried_bytes += whole.len() as u64;
        convoy.take(from, (forwarded, whole), station, io)
    }

    /// A notice or a refusal, which is checked only if it bears on an escorted batch.
    pub fn hear(
        &mut self,
        evidence: &Evidence,
        io: &mut Io,
    ) -> Result<(), lanternwire_evidence::BadClaim> {
        let convoy = self.convoys.get_mut(&key(lanternwire_evidence::batch_of(evidence)));
        convoy.map_or(Ok(()), |convoy| convoy.hear(evidence, io))
    }

    /// A long message is on its way to or from a relay.
    pub fn moved(&mut self, (peer, leaving): (NodeId, bool), station: &Station, io: &Io) {
        let is_sender = |Loss { batch, culprit, .. }: &Loss| {
            let relay = station
                .follower
                .roster_of(batch)
                .zip(*culprit)
                .map(|(roster, hop)| roster.relay(batch, hop));
            !leaving && relay.is_some_and(|relay| relay.is_ok_and(|relay| relay.id == peer))
        };
        self.findings.retain(|(_, loss)| !(loss.may_be_slow && is_sender(loss)));
        self.convoys.values_mut().for_each(|convoy| convoy.moved(peer, io.now));
    }

    /// Once a round. A network that is `crowded` fails for want of room, and escorts would only add
    /// to its load. So would a witness that is `slow`.
    pub fn keep_time(
        &mut self,
        (slow, crowded): (bool, bool),
        closures: &Closures,
        station: &mut Station,
        io: &mut Io,
    ) {
        let (round, params) = (station.round, station.follower.network().params);
        let slept = io.now.steady.0.saturating_sub(io.now.awake.0);
        let paused = slept > std::mem::replace(&mut self.slept, slept) + params.round() / 32;
        if slow || paused || !station.outlook(io.now).in_touch {
            self.lagged = round;
        }
        self.report(closures, station);
        self.take_directory(station, io);
        let roster = station.follower.running(round);
        let recent = station.follower.running(round - Schedule::DELIVERY_ROUNDS).epoch;
        self.ladders = self.ladders.split_off(&(roster.epoch, 0));
        self.convoys
            .retain(|(epoch, _), convoy| *epoch >= recent && convoy.renew(round, slow || crowded));
        for cascade in 0..roster.cascades.len() as u16 {
            let is_running = |relay: &_| station.hears(*relay);
            let is_sound =
                roster.cascades[usize::from(cascade)].iter().map(|one| &one.id).all(is_running)
                    && !closures.has_lapsed((roster.epoch, cascade), round - EXCUSE_ROUNDS);
            let ladder = self.ladders.entry((roster.epoch, cascade)).or_default();
            if !is_sound || crowded || self.lagged == round {
                ladder.excuse(round);
            } else if let Some(level) = ladder.is_failing(round).then(|| ladder.next_level()) {
                self.vote(roster, (cascade, level), station, io);
            }
        }
    }

    fn report(&mut self, closures: &Closures, station: &mut Station) {
        let is_due = |(found, _): &mut (Round, Loss)| *found + EXCUSE_ROUNDS <= station.round;
        for (_, Loss { batch, culprit, .. }) in self.findings.extract_if(.., is_due) {
            let Some(late) = culprit.map(|hop| Late { batch, hop }) else { continue };
            let round = late.batch.round;
            // An entry that knows of the next epoch owes nothing for its rounds.
            let runs = station.follower.running(round + 1).epoch == late.batch.epoch;
            // One that has stopped is charged with a lapse instead.
            let relay = station.follower.running(round).relay(&late.batch, late.hop);
            if runs
                && relay.as_ref().is_ok_and(|relay| station.hears(relay.id))
                && self.lagged < round
                && !closures.has_lapsed(key(&late.batch), round - EXCUSE_ROUNDS)
            {
                self.found_late.extend(relay.map(|relay| relay.id));
                self.found_late.drain(..self.found_late.len().saturating_sub(HISTORY));
                self.reports += 1;
                station.liaison.report_late(Signed::new(late, &station.identity));
            }
        }
    }

    /// Votes for the level at which each of a new directory's cascades should begin.
    pub fn take_directory(&mut self, station: &Station, io: &mut Io) {
        let (roster, document) = (station.follower.newest(), station.liaison.latest());
        if document.epoch() != roster.epoch
            || std::mem::replace(&mut self.epoch, roster.epoch) == roster.epoch
        {
            return;
        }
        let is_repair = document.record.term.is_repair(roster.epoch);
        // When lines are full, an escort that outlived a repair would only fill them more.
        let keeps_levels = is_repair && self.lagged < station.round;
        let old = station.follower.roster(roster.epoch - 1).filter(|_| keeps_levels);
        let seats = roster.seats.len() as u16;
        for (cascade, relays) in (0..).zip(&roster.cascades) {
            // Two seats alone can't make a relay a suspect.
            let is_suspect = |one: &&Conduct| {
                one.last == Some(Offence::Late)
                    || one.late.len() >= station.follower.network().some_honest()
            };
            let conduct = relays.iter().filter_map(|relay| document.record.conduct_of(relay.id));
            let suspects: Vec<_> = conduct.filter(is_suspect).collect();
            let kept = old.and_then(|old| self.kept_level(old, relays));
            let Some(first) = kept.or((!suspects.is_empty()).then_some(1)) else { continue };
            // A suspect has nothing to fear from a seat that has reported it already.
            let is_feared = |level: &u16| {
                let has_reported = |(seat, _): &(u8, Epoch)| {
                    roster.witnesses().nth((*seat).into()) == Some(roster.escort(cascade, *level))
                };
                !suspects.iter().flat_map(|one| &one.late).any(has_reported)
            };
            let level = (first..first.saturating_add(seats)).find(is_feared).unwrap_or(first);
            self.vote(roster, (cascade, level), station, io);
        }
    }

    /// The level of the cascade that most of these relays were in.
    fn kept_level(&self, old: &Roster, relays: &Cascade) -> Option<u16> {
        let before: Vec<_> =
            relays.iter().filter_map(|one| Some(old.place_of(one.id)?.0)).collect();
        let is_kept =
            |one: &&u16| before.iter().filter(|other| other == one).count() >= KEPT_RELAYS;
        self.ladders.get(&(old.epoch, *before.iter().find(is_kept)?))?.level()
    }

    /// Summons, and times each turn. Returns the time until it must again.
    pub fn poll(&mut self, closures: &Closures, station: &Station, io: &mut Io) -> Duration {
        let (mut wait, mut losses) = (Duration::MAX, Vec::new());
        for (at, convoy) in &mut self.convoys {
            let (due, loss) = convoy.poll(closures.has_drained(*at), station, io);
            wait = wait.min(due);
            losses.extend(loss);
        }
        for loss @ Loss { batch, may_be_slow, .. } in losses {
            self.findings.push((station.round, loss));
            // If the line may be at fault, the next seat waits for the cascade's record to stay poor.
            let relays =
                station.follower.roster_of(&batch).and_then(|one| one.cascade(&batch).ok());
            let is_slow = relays.is_some_and(|all| all.iter().any(|one| station.is_slow(one.id)));
            let ladder = self.ladders.get(&key(&batch)).filter(|_| !(may_be_slow && is_slow));
            let level = ladder.map(Ladder::next_level);
            if let Some((roster, level)) = station.follower.roster_of(&batch).zip(level) {
                self.vote(roster, (batch.cascade, level), station, io);
            }
        }
        wait
    }
}
