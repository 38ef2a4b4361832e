//! One packet's try: the entry's placard, the upload, and the entry's token, receipt and answer.

use std::sync::Arc;

use lanternwire_machine::{Bytes, CallId, Duration, Steady};
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::wire::{Decline, Present, Request, Response, Status, TryKind, Upload};
use lanternwire_protocol::{Acceptance, BatchId, Consensus, Epoch, Roster, Says, Schedule};
use rand::Rng as _;

use crate::checks::Receipted;
use crate::seats::Way;
use crate::{Accepted, Cx, End, MOST_SEATS, Plan, Rank, Report};

/// After this much silence it also tries another seat.
const PATIENCE: Duration = Duration::from_secs(1);

/// The requests that one seat is given in which to bring an open placard: for the lane's own cascade, for a
/// newer directory, for the placard again, and for that of the cascade to which bulletins move the lane.
const MOST_PRELIMINARIES: u8 = 4;

pub struct Try {
    plan: Plan,
    lines: Vec<Line>,
    /// When it next calls another seat, or gives up.
    due: Option<Steady>,
    has_heard: bool,
    /// Whether it uses the connections of its lot.
    has_session: bool,
    /// The seats that have said that they are busy.
    busy: usize,
    /// What the packet is built for.
    aim: Option<Aim>,
    sent: Option<Arc<Sent>>,
    /// Until the entry has shown that it has the packet.
    packet: Option<Bytes>,
    /// The entry's receipt, and the packet's place in its input.
    receipt: Option<(Arc<Receipted>, u32)>,
}

#[derive(Clone, Copy)]
struct Aim {
    batch: BatchId,
    kind: TryKind,
}

/// Its dealings with one seat, which has one request of it at a time.
struct Line {
    way: Way,
    call: Option<CallId>,
    asked: Steady,
    preliminaries: u8,
    /// Whether the seat has been given the packet, or asked for its answer.
    has_packet: bool,
    /// Whether a status of its has been reported, from before it had the packet and from after. Each
    /// may nudge the sender's clock.
    has_told_time: [bool; 2],
    /// Whether the seat has said that the entry has yet to speak.
    awaits_entry: bool,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// For the placard of this cascade.
    Asking(u16),
    /// A newer directory than this.
    Fetching(Epoch),
    /// The seat is to have the packet once that is built.
    Invited,
    Open,
    /// The seat is short of connections, and keeps what comes. It is asked again then.
    PutOff(Steady),
    Spent,
}

impl Line {
    fn returns(&self) -> Option<Steady> {
        if let State::PutOff(until) = self.state { Some(until) } else { None }
    }
}

impl Try {
    pub fn new(plan: Plan) -> Self {
        let (lines, due, has_heard, busy, aim, sent, packet, receipt) = Default::default();
        Self { has_session: false, plan, lines, due, has_heard, busy, aim, sent, packet, receipt }
    }

    pub fn accepted(&self) -> Option<Accepted> {
        let (sent, (receipt, _)) = self.sent.clone().zip(self.receipt.clone())?;
        Some(Accepted { sent, roster: self.plan.roster.clone(), receipt })
    }

    /// When [`Try::wake`] has work.
    pub fn due(&self) -> Option<Steady> {
        self.lines.iter().filter_map(Line::returns).chain(self.due).min()
    }

    /// Whether the entry has shown that it has the packet.
    fn is_taken(&self) -> bool {
        self.sent.is_some() && self.packet.is_none()
    }

    fn line_of(&self, call: CallId) -> Option<usize> {
        self.lines.iter().position(|one| one.call == Some(call))
    }

    /// Takes the directory that runs the round, now that this call has brought one.
    pub fn update(&mut self, call: CallId, roster: Roster, cx: &mut Cx) -> Option<End> {
        let line = self.line_of(call)?;
        if !matches!(self.lines[line].state, State::Fetching(held) if held < roster.epoch) {
            return self.fail(line, cx);
        }
        self.plan.roster = roster;
        self.ask_for_placard(line, None, cx)
    }

    pub fn hear(&mut self, call: CallId, response: Option<Response>, cx: &mut Cx) -> Option<End> {
        let line = self.line_of(call)?;
        let Line { state, asked, .. } = self.lines[line];
        if response.is_some() && !std::mem::replace(&mut self.has_heard, true) {
            (cx.report)(Report::Path(cx.io.now.steady - asked));
        }
        let is_token = |token| self.sent.as_ref().is_some_and(|sent| sent.token() == token);
        match response {
            Some(Response::Status(_)) if state != State::Open => {
                self.lines[line].awaits_entry = true;
                None
            }
            Some(Response::Status(status)) => {
                self.tell_time(line, (status, Some(asked)), cx);
                None
            }
            Some(Response::Present(present)) => self.read(line, *present, cx),
            Some(Response::Stopped) if state == State::Open => {
                (cx.report)(Report::Stopped);
                None
            }
            Some(Response::Taken(token)) if is_token(token) => self.wait(line, cx),
            Some(Response::Accepted(acceptance)) => self.accept(line, acceptance, cx),
            Some(Response::Answered(answered)) => {
                let (accepted, place) = (self.accepted(), self.receipt.as_ref().map(|one| one.1));
                match accepted.filter(|one| cx.checks.answer(one, place, &answered)) {
                    Some(accepted) => Some(End::Answered(accepted, answered)),
                    None => self.fail(line, cx),
                }
            }
            Some(Response::Verdict(verdict)) => {
                let checked = |one: Accepted| Some((cx.checks.failure(&one, verdict)?, one));
                match self.accepted().and_then(checked) {
                    Some((verdict, accepted)) => Some(End::Failed(accepted, verdict)),
                    None => self.fail(line, cx),
                }
            }
            // The gateway holds no request for longer, and keeps what comes meanwhile.
            Some(Response::Declined(Decline::Pending, _))
                if state == State::Open
                    && cx.io.now.steady - asked >= self.schedule().holding() / 2 =>
            {
                self.send(line, &self.collect()?, cx);
                None
            }
            Some(Response::Declined(Decline::Pending, _))
                if state == State::Open && self.is_taken() =>
            {
                self.leave(line, cx);
                self.lines[line].state = State::PutOff(self.return_after(cx.io.now.steady));
                (cx.report)(Report::PutOff);
                None
            }
            Some(Response::Declined(why, status)) => {
                self.tell_time(line, (status, Some(asked)), cx);
                self.busy += usize::from(why == Decline::Busy);
                self.fail(line, cx)
            }
            _ => self.fail(line, cx),
        }
    }

    fn tell_time(&mut self, line: usize, (status, asked): (Status, Option<Steady>), cx: &mut Cx) {
        let Line { has_told_time, has_packet, .. } = &mut self.lines[line];
        if !std::mem::replace(&mut has_told_time[usize::from(*has_packet)], true) {
            (cx.report)(Report::Status(status, asked));
        }
    }

    /// Asks about the cascade to which this packet must go, as far as these bulletins show that.
    fn ask_for_placard(
        &mut self,
        line: usize,
        news: Option<&Consensus>,
        cx: &mut Cx,
    ) -> Option<End> {
        let Some(BatchId { round, cascade, .. }) = self.way(news, cx) else {
            return Some(End::Lost);
        };
        // Only bulletins can show why a packet goes through any but its lane's own cascade.
        let Plan { wants_bulletins, is_waking, ride, .. } = self.plan;
        let wants_bulletins = wants_bulletins || is_waking || ride.is_some() || news.is_some();
        self.prepare(
            line,
            (State::Asking(cascade), &Request::Offer { round, cascade, wants_bulletins }),
            cx,
        )
    }

    fn prepare(
        &mut self,
        line: usize,
        (state, request): (State, &Request),
        cx: &mut Cx,
    ) -> Option<End> {
        self.lines[line].preliminaries += 1;
        if self.lines[line].preliminaries > MOST_PRELIMINARIES {
            return self.fail(line, cx);
        }
        self.lines[line].state = state;
        self.send(line, request, cx);
        None
    }

    fn way(&self, news: Option<&Consensus>, cx: &mut Cx) -> Option<BatchId> {
        let Plan { roster, round, group, ride, .. } = &self.plan;
        cx.checks.order(roster, *round)?.way(roster, (*group, *ride), news)
    }

    /// Takes a gateway's word on a cascade's round: before the upload, or in refusing it.
    fn read(&mut self, line: usize, present: Present, cx: &mut Cx) -> Option<End> {
        let Present { status, epoch, bulletins, placard, .. } = present;
        // A cache may have held it, so it need not have been read after its request left.
        self.tell_time(line, (status, None), cx);
        let news = cx.checks.bulletins(bulletins, &self.plan.roster);
        news.iter().for_each(|news| (cx.report)(Report::Signed(news.clone())));
        let (state, held) = (self.lines[line].state, self.plan.roster.epoch);
        let batch = match (state, self.aim) {
            (State::Asking(_), _) if epoch > held => {
                return self.prepare(
                    line,
                    (State::Fetching(held), &Request::DirectoryAfter(held)),
                    cx,
                );
            }
            (State::Asking(asked), _) => match self.way(news.as_ref(), cx) {
                Some(routed) if routed.cascade == asked => routed,
                _ => return self.ask_for_placard(line, news.as_ref(), cx),
            },
            (State::Open, Some(aim)) if self.receipt.is_none() => aim.batch,
            _ => return self.fail(line, cx),
        };
        if news.as_ref().is_some_and(|news| news.lists(&batch)) && !self.is_taken() {
            return Some(End::Lost);
        }
        let is_its = |one: &_| cx.checks.placard(one, batch.first(), &self.plan.roster);
        let Some(placard) = placard.filter(is_its) else { return self.fail(line, cx) };
        match (placard.body.says, state) {
            (Says::Open(offer), State::Asking(_)) if self.is_current(news.as_ref()) => {
                let has_moved = self.plan.ride.is_some() || self.way(None, cx) != Some(batch);
                let kind = match self.plan.rank {
                    Rank::First if has_moved => TryKind::Moved,
                    Rank::First => TryKind::Own,
                    Rank::Extra => TryKind::Extra,
                    Rank::Ride => TryKind::Ride,
                };
                let batch = BatchId { part: self.plan.group.part(offer.parts), ..batch };
                self.leave_all(cx);
                self.lines[line].state = State::Invited;
                self.aim = Some(Aim { batch, kind });
                (cx.report)(Report::Invited(batch, self.plan.roster.clone(), has_moved));
                None
            }
            (Says::Full, State::Open) if !self.is_taken() => Some(End::Full),
            (Says::Closed, State::Open) if placard.body.batch <= batch => Some(End::Lost),
            // One gateway that shows a closed cascade may be keeping back the bulletins that move the lane.
            (Says::Closed, State::Asking(_)) if line > 0 => Some(End::Lost),
            _ => self.fail(line, cx),
        }
    }

    /// Whether there is no reason to think that a later directory runs the round.
    fn is_current(&self, news: Option<&Consensus>) -> bool {
        let Plan { roster, round, is_waking, .. } = &self.plan;
        let oldest = *round - (Schedule::EARLY_ROUNDS + Schedule::BULLETIN_ROUNDS);
        let is_recent = |news: &Consensus| news.time_ms() / roster.params.round_ms >= oldest.0;
        !is_waking || news.is_some_and(|news| is_recent(news) && news.epoch() <= roster.epoch)
    }

    pub fn take_packet(&mut self, mut sent: Sent, cx: &mut Cx) -> Option<End> {
        self.packet = Some(sent.take_packet().into());
        self.sent = Some(sent.into());
        let line = self.lines.iter().position(|one| one.state == State::Invited)?;
        self.hand_over(line, cx);
        self.due = self.due.max(Some(cx.io.now.steady + self.least_patience(cx.io.now.steady)));
        None
    }

    /// Gives a seat the packet or, if the entry has that, asks it for the answer.
    fn hand_over(&mut self, line: usize, cx: &mut Cx) -> Option<()> {
        let Aim { batch, kind } = self.aim?;
        let upload = |packet| Request::Submit(Upload { batch, kind, packet });
        let request = self.packet.clone().map(upload).or_else(|| self.collect())?;
        (self.lines[line].state, self.lines[line].has_packet) = (State::Open, true);
        self.send(line, &request, cx);
        Some(())
    }

    fn collect(&self) -> Option<Request> {
        self.sent
            .as_ref()
            .map(|sent| Request::Collect { batch: sent.batch, packet: sent.digest(0) })
    }

    /// Makes a seat's next request, in place of any that it has.
    fn send(&mut self, line: usize, request: &Request, cx: &mut Cx) {
        let (now, own) = (cx.io.now.steady, &mut self.lines[line]);
        own.call.take().into_iter().for_each(|call| cx.hang_up(call));
        (own.call, own.asked) = (Some(cx.call(&own.way, &self.plan, request)), now);
    }

    /// For all of its requests together a seat gets a second, or half of the time that the round has left, so
    /// that another can have the rest. On a path that is too slow for one after the other, the two run side by side.
    fn patience_ends(&self, now: Steady) -> Steady {
        let Plan { ends, roster, .. } = &self.plan;
        // Until the first slot is due, the entry need have said nothing.
        let first_slot =
            (ends.0 + self.schedule().slots().start).saturating_sub(roster.params.round());
        let from = now.max(Steady(first_slot));
        (from + PATIENCE.min((*ends - from) / 2)).max(now + self.least_patience(now))
    }

    /// What its next request may take: the path and, for an upload, the gateway's bundle and its link.
    /// No bundle waits past the last slot.
    fn least_patience(&self, now: Steady) -> Duration {
        let (Plan { ends, roster, sure_path, .. }, schedule) = (&self.plan, self.schedule());
        let slots_left = (*ends - now).saturating_sub(roster.params.round() - schedule.slots().end);
        let bundling = slots_left.min(schedule.bundling()).max(schedule.step());
        2 * (*sure_path + bundling * u32::from(self.aim.is_some()))
    }

    fn accept(&mut self, line: usize, acceptance: Box<Acceptance>, cx: &mut Cx) -> Option<End> {
        let checked = |sent: &Arc<Sent>| cx.checks.acceptance(sent, &acceptance, &self.plan.roster);
        let Some(receipt) = self.sent.as_ref().and_then(checked) else {
            return self.fail(line, cx);
        };
        if self.receipt.is_none() {
            self.receipt = Some((receipt, acceptance.path.first));
            (cx.report)(Report::Accepted(self.accepted()?, acceptance));
        }
        self.wait(line, cx)
    }

    /// The entry has the packet. If the home has brought word of that, a hedge only holds a connection.
    fn wait(&mut self, line: usize, cx: &mut Cx) -> Option<End> {
        if self.packet.take().is_some() {
            if self.lines[line].way.is_kept {
                (0..self.lines.len())
                    .filter(|other| *other != line)
                    .for_each(|other| self.leave(other, cx));
                self.leave_session(cx);
            }
            (cx.report)(Report::Taken);
            self.due = Some(self.at(Schedule::COLLECTED_FROM) + self.scatter(cx));
        }
        None
    }

    /// A seat has hung up, refused, or said what no honest one would.
    fn fail(&mut self, line: usize, cx: &mut Cx) -> Option<End> {
        self.leave(line, cx);
        if !self.is_taken() {
            return self.move_on(cx);
        } else if !self.has_line() {
            // The other phones of a gateway that has died come at the same moment.
            let soon = cx.io.now.steady + self.scatter(cx);
            self.due = self.due.map(|due| due.min(soon));
        }
        None
    }

    /// Tries another seat, if there is still time. Otherwise it waits for those that it has called.
    pub fn move_on(&mut self, cx: &mut Cx) -> Option<End> {
        // A further call that would come too late is only load.
        let takes = if self.lines.is_empty() { Duration::ZERO } else { self.plan.sure_path };
        let is_in_time = cx.io.now.steady + takes < self.plan.ends;
        self.due = Some(self.patience_ends(cx.io.now.steady));
        // Once an honest seat is busy, only hostile ones may have room, if a hostile entry so divides its credit.
        let enough = self.plan.roster.thresholds().some_honest;
        let is_full = self.busy >= if self.plan.rank == Rank::Extra { 1 } else { enough };
        // When a provider fails, most entries are silent, and every phone would call every seat that it may.
        let awaiting = |one: &&Line| one.awaits_entry && matches!(one.state, State::Asking(_));
        let is_dead = self.lines.iter().filter(awaiting).count() >= 2;
        let most = (1 + usize::from(self.plan.further_seats)).min(MOST_SEATS - 1);
        match (is_in_time && !is_full && !is_dead).then(|| self.dial(most, cx)).flatten() {
            Some(line) if self.aim.is_none() => return self.ask_for_placard(line, None, cx),
            Some(line) => _ = self.hand_over(line, cx),
            None => self.due = Some(self.given_up_at()),
        }
        (!self.has_line()).then(|| self.lost())
    }

    /// What comes after its round is over may show that the sender's path is slow, or its clock ahead.
    /// A proxy that buffers passes on nothing of an upload until its request ends.
    fn given_up_at(&self) -> Steady {
        let open =
            self.lines.iter().filter(|one| one.state == State::Open && !one.has_told_time[1]);
        let held_for = self.schedule().holding() + self.least_patience(Steady::default());
        open.map(|one| one.asked + held_for).fold(self.at(Schedule::GIVEN_UP_BY), Ord::max)
    }

    fn lost(&self) -> End {
        match (self.has_heard, self.busy > 0) {
            (false, _) => End::Unheard,
            (true, true) => End::Crowded,
            (true, false) => End::Lost,
        }
    }

    pub fn wake(&mut self, cx: &mut Cx) -> Option<End> {
        let now = cx.io.now.steady;
        for line in 0..self.lines.len() {
            if self.lines[line].returns().is_some_and(|at| at <= now) {
                self.hand_over(line, cx);
            }
        }
        self.due.take_if(|due| *due <= now)?;
        if self.aim.is_some() && self.sent.is_none() {
            return None;
        } else if !self.is_taken() {
            let is_over = now >= self.given_up_at();
            return if is_over { Some(self.lost()) } else { self.move_on(cx) };
        }
        let overdue = self.at(Schedule::OVERDUE_FROM);
        if now < overdue
            && let Some(line) = self.dial(MOST_SEATS, cx)
        {
            self.hand_over(line, cx);
            let from = now.max(self.at(Schedule::COLLECTED_FROM));
            self.due = Some(overdue.min(from + self.plan.roster.params.round() / 2));
        } else if now < overdue && self.has_line() {
            self.due = Some(overdue);
        } else {
            return self.overdue(cx);
        }
        None
    }

    /// The answer's time is up, or no seat is left that could bring it.
    fn overdue(&self, cx: &mut Cx) -> Option<End> {
        let Some(accepted) = self.accepted() else { return Some(End::Lost) };
        let asked = self.lines.iter().filter(|one| one.has_packet).map(|one| one.way.seat);
        let roots = asked.filter_map(|seat| Some(self.plan.roster.seats.get(seat)?.signer));
        (cx.report)(Report::Overdue(accepted, self.has_line(), roots.collect()));
        None
    }

    /// Begins a line to a seat that it has not called, unless it has begun the `most`. If there is no other,
    /// one whose line is spent gets another turn: a small network's seat may have several gateways.
    fn dial(&mut self, most: usize, cx: &mut Cx) -> Option<usize> {
        (self.lines.len() < most).then_some(())?;
        let Plan { sender, roster, lot, .. } = &self.plan;
        let choose = |is_out: &dyn Fn(&Line) -> bool| {
            let called = self.lines.iter().filter(|one| is_out(one)).map(|one| one.way.seat);
            sender.choose(roster, &Vec::from_iter(called), *lot)
        };
        let again = self.is_taken() || self.lines.len() < 2;
        let way = choose(&|_| true)
            .or_else(|| again.then(|| choose(&|one| one.state != State::Spent)).flatten())?;
        if !way.is_kept && !std::mem::replace(&mut self.has_session, true) {
            cx.join_session(self.plan.lot);
        }
        if !self.lines.is_empty() && !self.is_taken() {
            (cx.report)(Report::Further);
        }
        let (asked, state) = (cx.io.now.steady, State::Spent);
        self.lines.push(Line {
            way,
            call: None,
            asked,
            preliminaries: 0,
            has_packet: false,
            has_told_time: [false; 2],
            awaits_entry: false,
            state,
        });
        Some(self.lines.len() - 1)
    }

    pub fn hang_up(&mut self, cx: &mut Cx) {
        self.leave_all(cx);
        self.leave_session(cx);
    }

    fn leave_session(&mut self, cx: &mut Cx) {
        if std::mem::take(&mut self.has_session) {
            cx.leave_session(self.plan.lot);
        }
    }

    fn leave_all(&mut self, cx: &mut Cx) {
        (0..self.lines.len()).for_each(|line| self.leave(line, cx));
    }

    fn leave(&mut self, line: usize, cx: &mut Cx) {
        self.lines[line].state = State::Spent;
        self.lines[line].call.take().into_iter().for_each(|call| cx.hang_up(call));
    }

    fn has_line(&self) -> bool {
        self.lines.iter().any(|one| one.state != State::Spent)
    }

    fn schedule(&self) -> Schedule {
        self.plan.roster.params.schedule()
    }

    /// The moment `percent` of a round after the start of its own, once that is over.
    fn at(&self, percent: u32) -> Steady {
        self.plan.ends + self.plan.roster.params.round() * (percent - 100) / 100
    }

    /// It comes back once a round at most, at a moment that no seat can choose. A slot's tries share that, and so
    /// their connection.
    fn return_after(&self, now: Steady) -> Steady {
        let (moments, round) = (Schedule::RETURNS, self.plan.roster.params.round());
        let first = self.at(moments.start + (self.plan.lot % moments.len() as u64) as u32);
        let passed = if now < first { 0 } else { 1 + (now - first).div_duration_f32(round) as u32 };
        first + round * passed
    }

    /// A short random wait, so that the phones of one gateway don't all call at once.
    fn scatter(&self, cx: &mut Cx) -> Duration {
        self.plan.roster.params.round().mul_f32(cx.io.rng.random_range(0.0..0.25))
    }
}
