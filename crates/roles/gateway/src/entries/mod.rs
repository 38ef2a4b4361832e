//! Packets on their way to the cascades' entries, and the entries' responses on their way back.
//!
//! Each request names its own round and cascade, so any instance can take it.

mod credit;
mod link;
mod tickets;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use lanternwire_machine::{Bytes, Duration, FairQueue, NodeId, Origin, Steady, Timers};
use lanternwire_protocol::packet::packet_len;
use lanternwire_protocol::wire::{Decline, Present, Response, TryKind, Upload};
use lanternwire_protocol::{
    BatchId, Digest, Placard, Round, Says, Schedule, Signed, Step, ToGateway, codec,
};

use self::link::Link;
use crate::service::{Caller, Cx};

/// The requests that it holds until their entries have spoken: in all, and from one address.
const MOST_HELD: (usize, usize) = (8192, 4096);

pub struct Entries {
    /// By the first batch of a cascade's round.
    links: BTreeMap<BatchId, Link>,
    /// Those that have had news since the last poll, and when the others have work.
    touched: BTreeSet<BatchId>,
    timers: Timers<BatchId>,
    /// Each until when. When it is full, the address with the most gives way.
    held: FairQueue<Origin, (Caller, Wish, Steady)>,
    /// Whether an entry has spoken since those were last looked at.
    has_news: bool,
    /// When it next asks for the credit that it lacks.
    next_asking: Steady,
    round: Round,
}

/// A request that needs an entry's word.
pub enum Wish {
    Offer { round: Round, cascade: u16, wants_bulletins: bool },
    Submit(Upload),
    Collect(BatchId, Digest),
}

impl Default for Entries {
    fn default() -> Self {
        let (links, touched, timers, has_news, next_asking, round) = Default::default();
        let held = FairQueue::new(MOST_HELD.0, MOST_HELD.1);
        Self { links, touched, timers, held, has_news, next_asking, round }
    }
}

impl Entries {
    /// The requests that it has yet to finish.
    pub fn open(&self) -> usize {
        self.held.len() + self.links.values().map(Link::open).sum::<usize>()
    }

    pub fn take(&mut self, caller: Caller, wish: Wish, cx: &mut Cx) -> Result<(), Decline> {
        if caller.crowded {
            return Err(Decline::Busy);
        }
        let schedule = cx.schedule();
        let held = if caller.scarce { schedule.brief_holding() } else { schedule.holding() };
        let until = cx.io.now.steady + held;
        match self.serve((caller, until), &wish, cx)? {
            Served::Finished => return Ok(()),
            // Its slot's first packet brings the status.
            Served::Open if matches!(wish, Wish::Submit(Upload { kind: TryKind::Extra, .. })) => {
                return Ok(());
            }
            Served::Open => {}
            Served::NotYet => match self.held.push(caller.origin, (caller, wish, until)) {
                Some((shed, ..)) if shed.request == caller.request => return Err(Decline::Busy),
                Some((shed, ..)) => cx.decline(shed.request, Decline::Busy),
                None => {}
            },
        }
        // This shows the caller how slow its path is, which the wait would hide, and how its clock stands.
        let status = Response::Status(cx.follower.status(cx.io.now));
        cx.io.respond(caller.request, codec::encode(&status));
        Ok(())
    }

    /// A request is to end by `until`.
    fn serve(
        &mut self,
        (caller, until): (Caller, Steady),
        wish: &Wish,
        cx: &mut Cx,
    ) -> Result<Served, Decline> {
        let (round, placard) = match wish {
            Wish::Offer { round, cascade, .. } => {
                let first = cx.follower.running(*round).batch(*cascade, *round);
                match self.taking(first, cx)? {
                    None => (*round, None),
                    Some(link) if link.offer().is_some() => (*round, link.offer().cloned()),
                    // Bulletins that move the lane come a little after the placard that closes its cascade.
                    Some(link)
                        if link.has_spoken()
                            && cx.time_into(*round) >= 2 * cx.schedule().listing() =>
                    {
                        (*round, link.closing().cloned())
                    }
                    Some(_) => return Ok(Served::NotYet),
                }
            }
            Wish::Submit(upload @ Upload { batch, packet, kind, .. }) => {
                if packet.len() != packet_len(cx.params(), 0) {
                    return Err(Decline::Invalid);
                }
                match self.taking(batch.first(), cx)? {
                    None => (batch.round, None),
                    Some(link) if !link.has_spoken() => return Ok(Served::NotYet),
                    Some(link) => match link.parts() {
                        None => (batch.round, link.closing().cloned()),
                        Some(parts) if batch.part >= parts => return Err(Decline::Invalid),
                        Some(_) if link.admit(caller.origin, *kind, cx) => {
                            link.submit((caller, until), upload, cx);
                            return Ok(Served::Open);
                        }
                        Some(_) => (batch.round, Some(link.full().cloned().ok_or(Decline::Busy)?)),
                    },
                }
            }
            Wish::Collect(batch, packet) => {
                let is_held = batch.round <= cx.round + 1 && !is_over(batch.round, cx.round);
                let link = is_held.then(|| self.link(batch.first(), cx)).flatten();
                return match link.ok_or(Decline::Unknown)? {
                    link if !link.has_spoken() => Ok(Served::NotYet),
                    link => link.collect((caller, until), (batch.part, *packet), cx),
                };
            }
        };
        let is_open = placard.as_ref().is_some_and(|one| matches!(one.body.says, Says::Open(_)));
        let mut present = present(round, placard, cx);
        if is_open && matches!(wish, Wish::Offer { wants_bulletins: false, .. }) {
            present.bulletins.clear();
        }
        cx.io.finish(caller.request, encoded(present));
        Ok(Served::Finished)
    }

    /// A round that packets could still make. `None` if the directory or the bulletins show that it takes none.
    fn taking(&mut self, first: BatchId, cx: &mut Cx) -> Result<Option<&mut Link>, Decline> {
        let left = cx.follower.clock().until(first.round + 1, cx.io.now);
        if first.round > cx.round + Schedule::EARLY_ROUNDS || left <= cx.schedule().step() / 2 {
            return Err(Decline::WrongRound);
        }
        let running = cx.follower.running(first.round);
        if first.epoch > running.epoch {
            return Err(Decline::WrongEpoch);
        }
        let is_open = running.cascade(&first).is_ok()
            && !cx.follower.news(cx.io.now).is_some_and(|news| news.lists(&first));
        Ok(is_open.then(|| self.link(first, cx)).flatten())
    }

    /// A cascade's round, if a directory that it holds has that.
    fn link(&mut self, first: BatchId, cx: &mut Cx) -> Option<&mut Link> {
        if let Entry::Vacant(place) = self.links.entry(first) {
            let [entry, second, ..] = cx.follower.roster_of(&first)?.cascade(&first).ok()?;
            place.insert(Link::new(first, (entry.id, second.id), cx.io.rng));
        }
        let link = self.links.get_mut(&first)?;
        link.ask_for_credit(cx);
        self.touched.insert(first);
        Some(link)
    }

    pub fn hear(&mut self, from: NodeId, said: ToGateway, cx: &mut Cx) {
        let first = match &said {
            ToGateway::Credit(placard, _) => placard.body.batch.first(),
            ToGateway::Responses(batch, _) | ToGateway::Moved(batch) => *batch,
        };
        let Some(link) = self.links.get_mut(&first).filter(|link| link.entry == from) else {
            return;
        };
        match said {
            ToGateway::Credit(placard, credit) => {
                self.has_news |= !link.has_spoken();
                let credit = credit.min(cx.params().max_batch);
                if let Some(called_off) = link.post(*placard.clone(), credit) {
                    let present = encoded(present(first.round, Some(*placard), cx));
                    called_off.into_iter().for_each(|one| cx.io.finish(one, present.clone()));
                }
            }
            ToGateway::Responses(_, responses) => link.hand_over(&responses, cx),
            ToGateway::Moved(_) => link.note_movement(cx),
        }
    }

    pub fn poll(&mut self, cx: &mut Cx) -> Duration {
        let now = cx.io.now.steady;
        if std::mem::replace(&mut self.round, cx.round) != cx.round {
            self.renew(cx);
        }
        if now >= self.next_asking {
            (self.next_asking, self.has_news) = (now + self.ask_for_credit(cx), true);
        }
        if std::mem::take(&mut self.has_news) {
            self.serve_held(cx);
        }
        self.touched.extend(std::iter::from_fn(|| self.timers.pop(now)));
        for first in std::mem::take(&mut self.touched) {
            if let Some(at) = self.links.get_mut(&first).and_then(|link| link.poll(cx)) {
                self.timers.set(at, first);
            }
        }
        self.timers.wake().into_iter().fold(self.next_asking, Ord::min) - now
    }

    fn serve_held(&mut self, cx: &mut Cx) {
        let empty = FairQueue::new(MOST_HELD.0, MOST_HELD.1);
        let mut held = std::mem::replace(&mut self.held, empty);
        while let Some((origin, (caller, wish, until))) = held.pop(|_| true) {
            match self.serve((caller, until), &wish, cx) {
                Ok(Served::Finished | Served::Open) => {}
                // The next look may be as much later.
                Ok(Served::NotYet) if cx.io.now.steady + cx.schedule().knock_gap() >= until => {
                    cx.decline(caller.request, Decline::Unknown)
                }
                Ok(Served::NotYet) => _ = self.held.push(origin, (caller, wish, until)),
                Err(why) => cx.decline(caller.request, why),
            }
        }
    }

    /// Asks each entry that has not spoken. Returns when to look again, since its word may be lost.
    fn ask_for_credit(&mut self, cx: &mut Cx) -> Duration {
        let (schedule, time) = (cx.schedule(), cx.time_into(cx.round));
        let is_posted = time >= schedule.knocking();
        for round in [cx.round, cx.round + 1].into_iter().take(1 + usize::from(is_posted)) {
            let roster = cx.follower.running(round).clone();
            for first in (0..roster.cascades.len() as u16).map(|one| roster.batch(one, round)) {
                if self.links.get(&first).is_none_or(|link| !link.has_spoken()) {
                    self.link(first, cx);
                }
            }
        }
        let gap = schedule.knock_gap();
        if is_posted { gap } else { gap.min(schedule.knocking() - time) }
    }

    fn renew(&mut self, cx: &mut Cx) {
        let now = cx.round;
        // A clock steps back when witnesses first correct a wall clock that was ahead.
        let is_gone = |batch: &BatchId| {
            is_over(batch.round, now) || batch.round > now + Schedule::EARLY_ROUNDS
        };
        for (_, link) in self.links.extract_if(.., |batch, _| is_gone(batch)) {
            link.give_up(cx);
        }
        self.touched.extend(self.links.keys().filter(|batch| batch.round + 1 == now));
    }
}

enum Served {
    Finished,
    /// The entry will answer it.
    Open,
    /// The entry has yet to speak.
    NotYet,
}

/// An encoded [`Response::Present`].
pub fn present(round: Round, placard: Option<Signed<Placard>>, cx: &mut Cx) -> Present {
    let (status, epoch) = (cx.follower.status(cx.io.now), cx.follower.running(round).epoch);
    let bulletins = cx.follower.bulletins(cx.io.now).to_vec();
    Present { status, epoch, bulletins, placard, catalogue: None }
}

pub fn encoded(present: Present) -> Bytes {
    codec::encode(&Response::Present(Box::new(present)))
}

/// Whether a round's last step can no longer be signed.
fn is_over(round: Round, now: Round) -> bool {
    Schedule::limit(round, Step::LAST) < now
}
