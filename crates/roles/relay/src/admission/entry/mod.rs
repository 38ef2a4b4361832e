//! The entry: it gives gateways their credit, gathers what they send, and tells each phone through its
//! gateway what became of its packet. Admission decides when rounds open and close.
//!
//! Anything that is refused is refused before acceptance.

mod audience;
mod intake;
mod responses;
mod shares;

use std::collections::BTreeMap;

use lanternwire_machine::{Duration, NodeId, Steady};
use lanternwire_protocol::packet::packet_len;
use lanternwire_protocol::wire::{Decline, Response};
use lanternwire_protocol::{
    BatchId, Placard, Receipt, Requests, Round, Says, Schedule, Signed, Step, ToGateway,
};
use lanternwire_signer::{Hashed, Input, Pile};

use self::audience::Audience;
pub use self::audience::Ending;
use self::intake::{Intake, Kept, News};
use self::responses::{Waiter, tell};
pub use self::shares::Sender;
use self::shares::{Allowed, Division, Shares, WHOLE};
use crate::node::Cx;
use crate::room::bursts;

pub struct Entry {
    /// The oldest round whose batches are not all closed.
    pub next: Round,
    /// The rounds that it has offered, until no phone can ask about them.
    offered: BTreeMap<Round, Offered>,
    audiences: BTreeMap<BatchId, Audience>,
    /// When it may next peel and divide, and whether anything has come since it last did.
    pub next_step: Steady,
    has_work: bool,
}

struct Offered {
    open: Signed<Placard>,
    /// Whether its gateways are turning phones away, and its word on that if they have lately been.
    is_full: bool,
    full: Option<Signed<Placard>>,
    shares: Shares,
    /// When it may next tell its gateways of a step.
    next_news: Steady,
    /// `None` once it has closed, or been called off.
    intake: Option<Intake>,
}

impl Entry {
    pub fn new(next: Round) -> Self {
        Self {
            next,
            offered: BTreeMap::new(),
            audiences: BTreeMap::new(),
            next_step: Steady::default(),
            has_work: false,
        }
    }

    /// The round after the last one that has packets, or has been closed.
    pub fn begun(&self) -> Round {
        let newest = self.intakes().filter(|(_, intake)| intake.has_packets()).last();
        newest.map_or(self.next, |(round, _)| round + 1)
    }

    /// Each round that is gathering, with its first part that has not closed.
    pub fn gathering(&self) -> Vec<(Round, u8)> {
        self.intakes().filter_map(|(round, intake)| Some((round, intake.next_part()?))).collect()
    }

    /// The packets that its own lanes have sent in a round.
    pub fn own_packets(&self, round: Round) -> Option<u32> {
        Some(self.offered.get(&round)?.shares.own_packets())
    }

    fn intakes(&self) -> impl Iterator<Item = (Round, &Intake)> {
        self.offered.iter().filter_map(|(round, one)| Some((*round, one.intake.as_ref()?)))
    }

    /// Begins to gather a round whose placard is `open`, with a pile for each part.
    pub fn open(&mut self, open: Signed<Placard>, room: u32, piles: Vec<Pile>, cx: &mut Cx) {
        let (batch, seats) = (open.body.batch, cx.node.follower.newest().seats.len());
        // On a full line, credit is moved from gateways whose bundles are only late, and both then spend it.
        let most = room as usize + bursts(room as usize, seats);
        let intake = Some(Intake::new(most.min(cx.params().most_taken(room as usize)), piles));
        let mut offered = Offered {
            open,
            full: None,
            is_full: false,
            shares: Shares::new(room, seats),
            next_news: cx.io.now.steady,
            intake,
        };
        if self.offered.get(&(batch.round - 1)).is_some_and(|last| last.is_full) {
            offered.fill(cx);
        }
        self.offered.insert(batch.round, offered);
    }

    /// Gives up a round from the part that a closed placard names. Each gateway sends its own phones away.
    pub fn call_off(&mut self, closed: &Signed<Placard>, cx: &mut Cx) {
        if let Some(offered) = self.offered.get_mut(&closed.body.batch.round) {
            offered.intake = None;
            offered
                .shares
                .gateways()
                .for_each(|(gateway, share)| send_credit(gateway, closed, share, cx));
        }
    }

    /// Gives a gateway its credit. `posted` is the round's newest placard.
    pub fn give_credit(&mut self, to: Sender, posted: &Signed<Placard>, cx: &mut Cx) {
        let Some(offered) = self.offered.get_mut(&posted.body.batch.round) else {
            return send_credit(to.gateway, posted, 0, cx);
        };
        let (credit, closed) =
            (offered.shares.add(to), Some(posted).filter(|it| **it != offered.open));
        // A closed placard goes first, so that no packet is taken on the strength of the open one.
        for placard in closed.into_iter().chain(&offered.full).chain([&offered.open]) {
            send_credit(to.gateway, placard, credit, cx);
        }
        self.has_work = true;
    }

    pub fn take_requests(&mut self, from: Sender, first: BatchId, requests: Requests, cx: &mut Cx) {
        let Requests { callers, own, submits, collects, packets } = requests;
        let (len, mut news) = (packet_len(&cx.params(), 0), News::default());
        let so_far = cx.let_in(WHOLE, first.round);
        let offered = self.offered.get_mut(&first.round);
        let Some(Offered { shares, intake, .. }) = offered.filter(|one| one.shares.has(from))
        else {
            return;
        };
        if packets.len() != submits.len() * len {
            cx.node.totals.bad_messages += 1;
            return;
        }
        shares.hear(from, callers, own);
        let gateway = from.gateway;
        let hashed = Hashed::all(packets.chunks(len).map(|one| packets.slice_ref(one)));
        for ((ticket, part), packet) in submits.into_iter().zip(hashed) {
            let waiter = Waiter { gateway, ticket };
            match intake {
                None => news.declined.push((waiter, Decline::WrongRound)),
                Some(_) if !shares.take_packet(from, so_far) => {
                    news.declined.push((waiter, Decline::Busy))
                }
                Some(intake) => intake.take(waiter, part, packet, &mut news),
            }
        }
        intake.iter_mut().for_each(|intake| intake.share_out(cx.io));
        let mut joining = BTreeMap::<BatchId, (Vec<_>, Vec<_>)>::new();
        for (ticket, part, packet, wants_answer) in collects {
            let Some(allowed) = shares.take_collect(from, &cx.params()) else { break };
            let allowed = if wants_answer { allowed } else { Allowed::Verdict };
            let (waiter, batch) = (Waiter { gateway, ticket }, BatchId { part, ..first });
            if let Some(at) = self.audiences.get(&batch).and_then(|one| one.place_of(&packet)) {
                let (seated, standing) = joining.entry(batch).or_default();
                match allowed {
                    Allowed::All => {
                        shares.note_found(from);
                        seated.push((waiter, at));
                    }
                    Allowed::Verdict => standing.push(waiter),
                }
            } else if allowed == Allowed::Verdict {
                news.declined.push((waiter, Decline::Busy));
            } else if intake
                .as_mut()
                .is_some_and(|one| one.collect(waiter, part, &packet, &mut news))
            {
                shares.note_found(from);
            } else {
                news.declined.push((waiter, Decline::Unknown));
            }
        }
        self.has_work = true;
        tell_news(first, news, cx);
        for (batch, (seated, standing)) in joining {
            self.audiences.entry(batch).and_modify(|one| one.join(seated, standing, cx));
        }
    }

    /// The next part of a round, or `None` if it has no more.
    pub fn close_part(&mut self, round: Round, cx: &mut Cx) -> Option<Input> {
        let (offered, mut news) = (self.offered.get_mut(&round)?, News::default());
        let closed = offered.intake.as_mut()?.close_part(&mut news);
        offered.intake.take_if(|intake| intake.next_part().is_none());
        tell_news(offered.open.body.batch, news, cx);
        let (kept, input) = closed?;
        let seats = |(at, kept): (usize, Kept)| kept.waiters.into_iter().map(move |one| (one, at));
        let (batch, waiting) = (input.layer().batch, kept.into_iter().enumerate().flat_map(seats));
        self.audiences.insert(batch, Audience::new(batch, input.tree().clone(), waiting.collect()));
        Some(input)
    }

    /// Tells a batch's phones that the entry has signed for it. If it has not, their gateways do.
    pub fn accept(&mut self, batch: BatchId, receipt: Option<Signed<Receipt>>, cx: &mut Cx) {
        match receipt {
            Some(receipt) => {
                _ = self.audiences.entry(batch).and_modify(|one| one.accept(receipt, cx))
            }
            None => _ = self.audiences.remove(&batch),
        }
    }

    /// Tells them how it has ended. Answers are held for seven rounds, for the few phones whose calls
    /// broke, so those of a busy round wait on the disk.
    pub fn end(&mut self, batch: BatchId, ending: Ending, cx: &mut Cx) {
        let of_round = self.audiences.iter().filter(|(other, _)| other.round == batch.round);
        let packets: usize = of_round.map(|(_, audience)| audience.packets()).sum();
        let Some(audience) = self.audiences.get_mut(&batch) else { return };
        audience.end(ending, cx);
        let spills = packets > cx.node.part_packets * 3 / 2 && !cx.node.disk_failed;
        if let Some(answers) = audience.answers().filter(|_| spills) {
            cx.node.spilled.save(&batch, vec![std::mem::take(answers)]);
        }
    }

    /// Tells a round's gateways when one of its batches has made another step.
    pub fn follow(&mut self, has_step: impl Fn(&BatchId, Step) -> bool, cx: &mut Cx) {
        let (now, oldest) = (cx.io.now.steady, cx.round - u64::from(Schedule::RIDE_ROUNDS));
        for (batch, audience) in self.audiences.iter_mut().filter(|one| one.0.round >= oldest) {
            if audience.has_moved(|step| has_step(batch, step))
                && let Some(offered) = self.offered.get_mut(&batch.round)
                && now >= offered.next_news
            {
                offered.next_news = now + cx.params().schedule().standstill() / 4;
                offered.shares.gateways().for_each(|(gateway, _)| {
                    cx.tell_gateway(gateway, ToGateway::Moved(batch.first()))
                });
            }
        }
    }

    /// Once a round.
    pub fn renew(&mut self, cx: &mut Cx) {
        let now = cx.round;
        self.audiences.retain(|_, audience| audience.is_held(now));
        self.offered.retain(|round, _| now <= Schedule::last_held(*round));
        self.audiences.values_mut().for_each(Audience::fold_trees);
    }

    /// Peels what has come and divides the room anew, once a step at most.
    pub fn step(&mut self, cx: &mut Cx) -> Duration {
        let now = cx.io.now.steady;
        if !self.has_work || now < self.next_step {
            return if self.has_work { self.next_step - now } else { Duration::MAX };
        }
        (self.has_work, self.next_step) = (false, cx.step_within(cx.params().schedule().step()));
        for (round, offered) in &mut self.offered {
            let (Some(intake), mut news) = (&mut offered.intake, News::default()) else { continue };
            intake.peel(&mut news);
            tell_news(offered.open.body.batch, news, cx);
            let Division { changed, is_full } = offered.shares.divide(cx.let_in(WHOLE, *round));
            changed
                .into_iter()
                .for_each(|(gateway, share)| send_credit(gateway, &offered.open, share, cx));
            offered.is_full = is_full;
            if is_full && offered.full.is_none() {
                offered.fill(cx);
            }
        }
        Duration::MAX
    }
}

impl Offered {
    /// Lets its gateways show that they are not turning phones away on their own word.
    fn fill(&mut self, cx: &mut Cx) {
        let full = cx.node.signer.sign(Placard { says: Says::Full, ..self.open.body });
        self.shares.gateways().for_each(|(gateway, share)| send_credit(gateway, &full, share, cx));
        self.full = Some(full);
    }
}

fn send_credit(to: NodeId, placard: &Signed<Placard>, credit: u32, cx: &mut Cx) {
    cx.tell_gateway(to, ToGateway::Credit(Box::new(placard.clone()), credit));
}

fn tell_news(batch: BatchId, News { taken, declined }: News, cx: &mut Cx) {
    let status = cx.node.follower.status(cx.io.now);
    tell(batch, taken.into_iter(), (Response::Taken, false), cx);
    let own = declined.into_iter().map(|(waiter, why)| (waiter, (why, status)));
    tell(batch, own, (|(why, status)| Response::Declined(why, status), true), cx);
}
