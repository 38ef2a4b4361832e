//! The entry: it posts each round's placard, gathers what the doors send, closes the round's batches
//! on time, and tells each phone through its door what became of its packet.
//!
//! Anything that is refused is refused before acceptance. Packets are synced before the receipt,
//! because no earlier hop has a copy.

mod audience;
mod delay;
mod intake;
mod opening;
mod responses;
mod rounds;

use std::collections::BTreeMap;

use lanternwire_machine::{Allowance, Duration, Steady};
use lanternwire_protocol::packet::packet_len;
use lanternwire_protocol::wire::{Decline, Response};
use lanternwire_protocol::{BatchId, HOPS, Hop, Placard, Round, Says};

pub use self::audience::{Audience, Ending};
use self::intake::{Intake, News};
pub use self::opening::Opening;
pub use self::responses::Outbox;
use self::responses::Waiter;
use crate::door::most_collects;
use crate::node::Cx;
use crate::placement::{Placement, Position};
use crate::signal::{Body, Requests, Signal};

/// The doubts that may prove needless in one placement. After that it raises none, or a hop that is
/// slow now and then on purpose could have every phone upload twice.
const FALSE_ALARMS: u8 = 2;
/// It raises none either when batches take longer than this, in percent of a round.
const SLOW_JOURNEY: u32 = 125;

pub struct Entry {
    /// The oldest round whose batches are not all closed.
    pub next: Round,
    intakes: BTreeMap<Round, Intake>,
    pub opening: Opening,
    /// How many doors brought their part of the last round that had packets.
    doors: u32,
    /// When to peel what has come.
    peel_at: Option<Steady>,
    collects: Allowance<Hop>,
    false_alarms: u8,
    /// Witnesses count a cascade as open again when they see a batch return.
    pub tell_witnesses: bool,
}

impl Entry {
    pub fn new(next: Round, restarted: bool) -> Self {
        Self {
            next,
            intakes: BTreeMap::new(),
            opening: Opening::new(next, restarted),
            doors: HOPS as u32,
            peel_at: None,
            collects: Allowance::new(0),
            false_alarms: 0,
            tell_witnesses: restarted,
        }
    }

    /// The round after the last one that has packets, or has been closed.
    pub fn begun(&self) -> Round {
        let newest = self.intakes.iter().rfind(|(_, intake)| intake.len() > 0);
        newest.map_or(self.next, |(round, _)| *round + 1)
    }

    /// A batch that its phones were told was stalling has come back.
    pub fn was_wrong(&mut self) {
        self.false_alarms = self.false_alarms.saturating_add(1);
    }
}

impl Placement {
    pub fn take_requests(&mut self, door: Hop, requests: Requests, cx: &mut Cx) {
        let Position::Entry(entry) = &mut self.position else { return };
        let Requests { submits, collects, mut packets } = requests;
        let params = &self.place.roster.params;
        let (len, mut news) = (packet_len(params, 0), News::default());
        if packets.len() != submits.len() * len {
            cx.node.totals.bad_messages += 1;
            return;
        }
        for (ticket, round, part) in submits {
            let (waiter, packet) = (Waiter { door, ticket }, packets.split_to(len));
            match entry.intakes.get_mut(&round) {
                Some(intake) => intake.take(waiter, part, packet, &mut news),
                None => news.declined.push((waiter, Decline::WrongRound)),
            }
            entry.peel_at.get_or_insert(cx.io.now.steady + params.schedule().gather() / 2);
        }
        let mut joining = BTreeMap::<BatchId, Vec<_>>::new();
        for (ticket, round, part, packet) in collects {
            let (waiter, batch) = (Waiter { door, ticket }, self.place.part(round, part));
            if !entry.collects.take(door, 1) {
                break;
            }
            let audience = self.batches.get(&batch).and_then(|held| held.audience.as_ref());
            let intake = entry.intakes.get_mut(&round);
            if let Some(at) = audience.and_then(|audience| audience.place_of(&packet)) {
                joining.entry(batch).or_default().push((waiter, at));
            } else if !intake.is_some_and(|one| one.collect(waiter, part, &packet, &mut news)) {
                news.declined.push((waiter, Decline::Unknown));
            }
        }
        self.tell_news(news, cx);
        for (batch, waiters) in joining {
            self.tell(&batch, |audience, status, out| audience.join(waiters, status, out), cx);
        }
    }

    fn tell_news(&mut self, News { taken, declined }: News, cx: &mut Cx) {
        let (mut out, status) = (Outbox::default(), cx.node.follower.status(cx.io.now));
        out.each(taken.into_iter(), Response::Taken, false);
        let own = declined.into_iter().map(|(waiter, why)| (waiter, (why, status)));
        out.each(own, |(why, status)| Response::Declined(why, status), true);
        self.dispatch(out, cx);
    }

    /// Has a batch's audience, if it has one, tell its phones something.
    pub fn tell(
        &mut self,
        batch: &BatchId,
        what: impl FnOnce(&mut Audience, lanternwire_protocol::wire::Status, &mut Outbox),
        cx: &mut Cx,
    ) {
        if let Some(audience) = self.batches.get_mut(batch).and_then(|held| held.audience.as_mut())
        {
            let mut out = Outbox::default();
            what(audience, cx.node.follower.status(cx.io.now), &mut out);
            self.dispatch(out, cx);
        }
    }

    fn dispatch(&mut self, out: Outbox, cx: &mut Cx) {
        for (door, responses) in out.0 {
            if door == Hop::ENTRY {
                self.door.hand_over(responses, &self.place, cx);
            } else {
                let batch = self.place.batch(cx.round.max(self.place.roster.starts));
                let signal = Signal { batch, body: Body::Responses(responses) };
                self.place.carry(self.place.relay(door), signal.encode(), cx);
            }
        }
    }

    pub fn take_ready(&mut self, hop: Hop, round: Round, lacks: bool, cx: &mut Cx) {
        let Position::Entry(entry) = &mut self.position else { return };
        if round <= self.place.roster.starts.max(cx.round + 1) + 1 {
            entry.opening.ready(hop, round);
        }
        for placard in [cx.round, cx.round + 1]
            .into_iter()
            .filter(|_| lacks)
            .flat_map(|one| self.door.placard(one))
        {
            let body = Body::Placard(Box::new(placard.clone()));
            cx.io.send(self.place.relay(hop), Signal { batch: placard.body.batch, body }.encode());
        }
    }

    pub fn renew_entry(&mut self) {
        if let Position::Entry(entry) = &mut self.position {
            entry.collects = Allowance::new(most_collects(self.door.share()) as u64);
        }
    }

    pub fn mind_entry(&mut self, cx: &mut Cx) -> Duration {
        let Position::Entry(entry) = &mut self.position else { return Duration::MAX };
        let (now, mut news) = (cx.io.now.steady, News::default());
        if entry.peel_at.take_if(|at| *at <= now).is_some() {
            entry.intakes.values_mut().for_each(|intake| intake.peel(&mut news));
        }
        let wait = entry.peel_at.map_or(Duration::MAX, |at| at - now);
        self.tell_news(news, cx);
        wait.min(self.mind_doubt(cx)).min(self.mind_delay(cx)).min(self.mind_rounds(cx))
    }

    /// Tells a batch's phones that it has stopped, in time for them to join another cascade's next
    /// batch. A notice would come a round later, since it must outlast any pause.
    fn mind_doubt(&mut self, cx: &mut Cx) -> Duration {
        let Position::Entry(entry) = &self.position else { return Duration::MAX };
        let (params, clock) = (self.place.roster.params, cx.node.follower.clock());
        let mut waiting = self.batches.iter().filter(|(_, held)| held.is_waiting());
        let Some((&batch, _)) = waiting.find(|(_, held)| !held.is_doubted()) else {
            return Duration::MAX;
        };
        let due = params.rounds(batch.round.0 + 1) + params.schedule().doubt();
        let wait = due.saturating_sub(clock.time(cx.io.now));
        let wait = wait.max(self.pace.until_unusual(&params, &cx.node.experience, cx.io.now.awake));
        // Phones that left a cascade this slow would gain little, and add to the load that slows it.
        let is_slow = self.door.terms(batch.round).is_some_and(|one| one.journey() > SLOW_JOURNEY);
        if entry.false_alarms >= FALSE_ALARMS || is_slow {
            return Duration::MAX;
        }
        if wait.is_zero() {
            let placard = cx.node.signer.sign(Placard { batch, says: Says::Stalling });
            self.tell(&batch, |audience, _, out| audience.show(placard, out), cx);
            cx.node.totals.doubts += 1;
        }
        wait
    }
}
