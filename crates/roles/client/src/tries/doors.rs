//! Getting a packet to the entry: a hello, the entry's terms, the upload, and the entry's token.
//!
//! A door that fails costs only its turn. The next gets the same bytes, so the phone stays in its
//! cohort's batch.

use lanternwire_machine::{Bytes, Io};
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::wire::{Decline, Request, Status};
use lanternwire_protocol::{BatchId, HOPS, Placard, Says, Signed, codec};

use super::{Key, Line, Report, Setback, Stage, Tries, Try};
use crate::clock::Clock;
use crate::view::View;

/// The doors that one try uploads to.
const UPLOADS: u8 = 3;
/// A phone leaves a cascade that witnesses list as closed once this many have failed it. A bulletin alone may
/// be out of date, and a door could then split the phone from its cohort.
const CLOSED_DOORS: usize = 3;
/// The placards of one batch that are remembered as checked.
const PLACARDS: usize = 4;

/// How many connections a try may spend. Refusals and silence may come from full lines, which
/// every further connection fills more.
#[derive(Clone, Copy, Default)]
pub struct Effort {
    doors: usize,
    /// Those of them that may be asked while another is silent.
    hedges: u32,
    /// It leaves the cascade once this many are full.
    full: u8,
}

impl Effort {
    /// In the cohort's own cascade, in another, and once the packet has had to rest.
    pub const FIRST: Self = Self { doors: HOPS, hedges: 2, full: 2 };
    pub const NEXT: Self = Self { doors: 3, hedges: 1, full: 1 };
    pub const LATE: Self = Self { doors: 2, hedges: 0, full: 1 };
}

#[derive(Default)]
pub struct Knocking {
    effort: Effort,
    /// The doors that it has asked because another was silent. Each doubles its patience.
    hedges: u32,
    /// The encoded request, once the packet is built.
    upload: Option<Bytes>,
    uploads: u8,
    full: u8,
    late: u8,
}

impl Knocking {
    pub fn new(effort: Effort) -> Self {
        Self { effort, ..Self::default() }
    }
}

impl Try {
    fn count(&self, counts: impl Fn(Line) -> bool) -> usize {
        self.doors.iter().filter(|door| counts(door.line)).count()
    }

    /// What its patience is multiplied by, for silent doors and a slow cascade.
    fn slowness(&self) -> u32 {
        let Stage::Knocking(knocking) = &self.stage else { return 1 };
        self.offer.map_or(1, |offer| offer.journey().div_ceil(100).max(1)) << knocking.hedges
    }
}

impl Tries {
    /// Greets one more door.
    pub(super) fn knock(&mut self, key: Key, clock: &Clock, io: &mut Io) {
        let Some(one) = self.open.get_mut(&key) else { return };
        let Stage::Knocking(Knocking { effort, .. }) = one.stage else { return };
        let (BatchId { epoch, round, .. }, now) = (one.batch, io.now.steady);
        let fresh = one.doors[..effort.doors].iter().position(|door| door.line == Line::Fresh);
        if clock.round(now) > round {
            self.give_up(key, Setback::Missed, clock, io);
        } else if let Some(door) = fresh {
            one.doors[door].line =
                Line::Greeting(one.call(door, &Request::Hello { epoch, round }, io), now);
            let patience = one.roster.params.schedule().greeting() * one.slowness();
            self.set_timer(key, now + patience);
        } else if one.count(|line| matches!(line, Line::Greeting(..))) == 0 {
            self.give_up(key, Setback::Private, clock, io);
        }
    }

    /// A door has failed.
    pub(super) fn knock_again(&mut self, key: Key, clock: &Clock, io: &mut Io) {
        let Some(one @ Try { stage: Stage::Knocking(knocking), .. }) = self.open.get(&key) else {
            return;
        };
        if one.is_listed() && one.count(|line| line == Line::Spent) >= CLOSED_DOORS {
            self.give_up(key, Setback::Public, clock, io);
        } else if one.count(|line| matches!(line, Line::Welcomed(..))) > 0 {
            // Another door is about to get the packet.
        } else if knocking.uploads >= UPLOADS {
            self.give_up(key, Setback::Private, clock, io);
        } else {
            self.knock(key, clock, io);
        }
    }

    /// The door that was asked last is slow. Its call stays open, since the phone's own link may
    /// be what is slow.
    pub(super) fn knock_late(&mut self, key: Key, clock: &Clock, io: &mut Io) {
        let Some(one) = self.open.get_mut(&key) else { return };
        let is_building = one.count(|line| matches!(line, Line::Welcomed(..))) > 0;
        let Stage::Knocking(knocking) = &mut one.stage else { return };
        let has_more = one.doors[..knocking.effort.doors].iter().any(|one| one.line == Line::Fresh);
        let may = knocking.hedges < knocking.effort.hedges && knocking.uploads < UPLOADS;
        if !is_building && has_more && may {
            knocking.hedges += 1;
            self.knock(key, clock, io);
        }
    }

    pub(super) fn declined(
        &mut self,
        key: Key,
        door: usize,
        (why, status): (Decline, Status),
        view: &mut View,
        io: &mut Io,
    ) {
        let (Some(one), Some(clock)) = (self.open.get_mut(&key), view.clock) else { return };
        if let Stage::Knocking(knocking) = &mut one.stage {
            let is_past = status.time_ms + one.roster.params.round_ms / 8
                >= (one.batch.round.0 + 1) * one.roster.params.round_ms;
            knocking.full += u8::from(why == Decline::Busy);
            knocking.late += u8::from(why == Decline::WrongRound && is_past);
            let running = view.directories.running_for(one.id.slot.phone, one.batch.round);
            let is_superseded = running.is_some_and(|roster| roster.epoch > one.batch.epoch);
            let setback = match why {
                Decline::Busy if one.news.as_ref().is_some_and(|news| news.is_crowded()) => {
                    Some(Setback::Crowded)
                }
                Decline::Busy if knocking.full >= knocking.effort.full => Some(Setback::Busy),
                Decline::WrongEpoch if is_superseded => Some(Setback::NewEpoch),
                _ => None,
            };
            if let Some(setback) = setback {
                one.hang_up(door, Line::Spent, io);
                return self.give_up(key, setback, &clock, io);
            }
        }
        self.failed(key, door, &clock, io);
    }

    /// Stops knocking. A packet that a door still holds may be accepted all the same.
    pub(super) fn give_up(&mut self, key: Key, why: Setback, clock: &Clock, io: &mut Io) {
        let Some(one @ Try { stage: Stage::Knocking(knocking), .. }) = self.open.get(&key) else {
            return;
        };
        let is_held = one.count(|line| matches!(line, Line::Open(_))) > 0;
        let is_greeting = one.count(|line| matches!(line, Line::Greeting(..))) > 0;
        match why {
            // It left in time, so whether it was in time is for the entry to say.
            Setback::Missed if is_held => {}
            Setback::Missed if knocking.hedges == knocking.effort.hedges && is_greeting => {
                self.setback(key, Setback::Silent)
            }
            Setback::Private if usize::from(knocking.late) >= CLOSED_DOORS => {
                self.setback(key, Setback::Missed)
            }
            _ => self.setback(key, why),
        }
        if is_held {
            self.wait(key, why == Setback::Missed, clock, io)
        } else {
            self.finish(key, None, io)
        }
    }

    pub(super) fn placard(
        &mut self,
        key: Key,
        door: usize,
        placard: Signed<Placard>,
        clock: &Clock,
        io: &mut Io,
    ) {
        let Some(one) = self.open.get_mut(&key) else { return };
        let (Placard { batch, says }, whole) = (placard.body, BatchId { part: 0, ..one.batch });
        let checked = &mut self.checked.entry((whole.round, whole)).or_default().placards;
        let is_known = checked.contains(&placard);
        if (BatchId { part: 0, ..batch }) != whole
            || !is_known && one.roster.check(&placard).is_err()
        {
            return self.failed(key, door, clock, io);
        }
        if !is_known && checked.len() < PLACARDS {
            checked.push(placard);
        }
        match (says, one.doors[door].line) {
            (Says::Open(offer), Line::Greeting(call, since)) => {
                let greeting =
                    |one: &Try, at: usize| matches!(one.doors[at].line, Line::Greeting(..));
                one.doors[door].line = Line::Welcomed(call, io.now.steady - since);
                for other in (0..HOPS).filter(|at| greeting(one, *at)).collect::<Vec<_>>() {
                    one.hang_up(other, Line::Fresh, io);
                }
                if one.offer.is_some() {
                    return self.upload(key, io);
                }
                (one.offer, one.batch.part) = (Some(offer), offer.part(one.group));
                self.reports.push_back(Report::Welcomed(
                    one.id,
                    key,
                    one.batch,
                    one.roster.clone(),
                    io.now.steady - since,
                ));
            }
            (Says::Open(offer), Line::Open(_)) if batch == one.batch => {
                self.delayed(key, offer.journey, clock, io)
            }
            (Says::Closed, _) if batch.part <= one.batch.part && one.accepted.is_none() => {
                let why = if one.is_listed() { Setback::Public } else { Setback::Private };
                self.setback(key, why);
                self.finish(key, None, io);
            }
            (Says::Stalling, Line::Open(_)) if batch == one.batch => self.stalling(key),
            _ => self.failed(key, door, clock, io),
        }
    }

    /// Takes the packet that was built for a try's batch.
    pub fn submit(&mut self, key: Key, mut sent: Sent, io: &mut Io) {
        let Some(one) = self.open.get_mut(&key) else { return };
        let Stage::Knocking(knocking) = &mut one.stage else { return };
        let BatchId { epoch, round, part, .. } = sent.batch;
        let request = Request::Submit { epoch, round, part, packet: sent.take_packet().into() };
        (knocking.upload, one.sent) = (Some(codec::encode(&request)), Some(sent.into()));
        self.upload(key, io);
    }

    fn upload(&mut self, key: Key, io: &mut Io) {
        let Some(one) = self.open.get_mut(&key) else { return };
        let welcomed = |(at, door): (usize, &super::Door)| match door.line {
            Line::Welcomed(call, took) => Some((at, call, took)),
            _ => None,
        };
        let Some((door, call, took)) = one.doors.iter().enumerate().find_map(welcomed) else {
            return;
        };
        let server = one.relay(door).id;
        let Stage::Knocking(Knocking { upload: Some(upload), uploads, .. }) = &mut one.stage else {
            return;
        };
        io.go_on(call, server, upload.clone());
        (*uploads, one.doors[door].line) = (*uploads + 1, Line::Open(call));
        let patience = (one.roster.params.schedule().taking() * one.slowness()).max(took * 3);
        self.set_timer(key, io.now.steady + patience);
    }

    pub(super) fn taken(&mut self, key: Key, clock: &Clock, io: &mut Io) {
        if matches!(self.open.get(&key), Some(Try { stage: Stage::Knocking(_), .. })) {
            self.wait(key, true, clock, io);
        }
    }
}
