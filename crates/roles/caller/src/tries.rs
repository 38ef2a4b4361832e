//! One packet's try: the upload, and the entry's token, receipt and answer. A hello comes first, unless
//! the sender can guess its batch.

use std::sync::Arc;

use lanternwire_machine::{Address, Bytes, CallId, Duration, NodeId, Steady};
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::wire::{Answered, Decline, Handling, Request, Response, Shown};
use lanternwire_protocol::{Acceptance, BatchId, Consensus, Roster, Says, Schedule, codec};
use rand::Rng as _;
use rand::seq::IteratorRandom as _;

use crate::calls::Kept;
use crate::checks::Receipted;
use crate::guess::Precedent;
use crate::{Accepted, Cx, End, MOST_CALLS, Plan, Report};

pub struct Try {
    plan: Plan,
    lines: Vec<Line>,
    /// The calls that it may have made by the time that the entry has the packet.
    earned: usize,
    stage: Stage,
    /// When [`Try::wake`] has work.
    pub due: Option<Steady>,
    has_heard: bool,
    was_busy: bool,
    was_behind: bool,
    /// What the packet is built for.
    aim: Option<Aim>,
    /// What its first call's last slot showed, and what this one has.
    precedents: (Option<Precedent>, Option<Precedent>),
    sent: Option<Arc<Sent>>,
    /// The entry's receipt, and the packet's place in its input.
    receipt: Option<(Arc<Receipted>, u32)>,
}

#[derive(Clone, Copy)]
struct Aim {
    batch: BatchId,
    parts: u8,
    has_moved: bool,
    /// Whether no placard has borne it out.
    is_guess: bool,
}

enum Stage {
    /// The entry has yet to show that it has the packet. With the packet, once that is built.
    Handing(Option<Bytes>),
    Waiting,
}

/// One call.
struct Line {
    call: CallId,
    door: NodeId,
    dialled: Steady,
    was_kept: bool,
    /// Whether it was kept, and its path has yet to show that it remembers an idle call.
    is_untried: bool,
    /// Whether its door has been given the packet, or asked for its answer.
    was_asked: bool,
    /// Whether its door has had the last word, so that the call could serve again.
    is_done: bool,
    has_failed: bool,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Dialling,
    /// The door has said something, and has not invited.
    Held,
    /// The door is to have the packet once that is built.
    Invited,
    /// The same call's first request was an upload, and its door has said nothing.
    Guessing,
    /// The door has the packet, or has been asked for its answer.
    Open,
    Spent,
}

impl Try {
    pub fn new(plan: Plan) -> Self {
        Self {
            // A ride has little time for a second door, and its calls are nearly all new.
            earned: if plan.is_wary || plan.ride.is_some() { 1 } else { MOST_CALLS - 1 },
            plan,
            lines: Vec::new(),
            stage: Stage::Handing(None),
            due: None,
            has_heard: false,
            was_busy: false,
            was_behind: false,
            aim: None,
            precedents: (None, None),
            sent: None,
            receipt: None,
        }
    }

    pub fn accepted(&self) -> Option<Accepted> {
        let (sent, (receipt, _)) = self.sent.clone().zip(self.receipt.clone())?;
        Some(Accepted { sent, roster: self.plan.roster.clone(), receipt })
    }

    /// Its batch, once a placard or the entry has borne that out.
    fn batch(&self) -> Option<BatchId> {
        let is_taken = matches!(self.stage, Stage::Waiting);
        self.aim.filter(|aim| !aim.is_guess || is_taken).map(|aim| aim.batch)
    }

    fn is_building(&self) -> bool {
        self.aim.is_some() && self.sent.is_none()
    }

    pub fn update(&mut self, roster: Roster, cx: &mut Cx) -> Option<End> {
        if !self.is_building() && self.batch().is_none() && roster.epoch > self.plan.roster.epoch {
            self.drop_guess(cx);
            (self.plan.roster, self.was_behind) = (roster, true);
        }
        None
    }

    /// Gives up any packet that it has built, and the call that has it.
    fn drop_guess(&mut self, cx: &mut Cx) {
        (self.aim, self.sent, self.stage) = (None, None, Stage::Handing(None));
        self.leave_all(|state| matches!(state, State::Guessing | State::Open), cx);
    }

    pub fn hear(&mut self, call: CallId, response: Option<Response>, cx: &mut Cx) -> Option<End> {
        let line = self.lines.iter().position(|one| one.call == call)?;
        self.lines[line].is_done = response.as_ref().is_some_and(is_last);
        if matches!(self.lines[line].state, State::Dialling | State::Guessing) {
            self.hear_first(line, response.as_ref(), cx);
        }
        let Line { state, dialled, .. } = self.lines[line];
        let is_token = |token| self.sent.as_ref().is_some_and(|sent| sent.token() == token);
        match response {
            Some(Response::Status(_)) => None,
            Some(Response::Stopped) if state == State::Open => {
                (cx.report)(Report::Stopped);
                None
            }
            Some(Response::Shown(shown)) => {
                (cx.report)(Report::Status(shown.status, Some(dialled)));
                self.read(line, *shown, cx)
            }
            Some(Response::Taken(token)) if is_token(token) => self.wait(cx),
            Some(Response::Accepted(acceptance)) => self.accept(line, acceptance, cx),
            Some(Response::Answered(answered)) => {
                (cx.report)(Report::Status(answered.status, None));
                let (accepted, place) = (self.accepted(), self.receipt.as_ref().map(|one| one.1));
                match accepted.filter(|one| cx.checks.answer(one, place, &answered)) {
                    Some(accepted) => {
                        self.precedents.1 = self.precedent(&answered).filter(|_| line == 0);
                        Some(End::Answered(accepted, answered))
                    }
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
            Some(Response::Declined(why, status)) => {
                (cx.report)(Report::Status(status, Some(dialled)));
                self.was_busy |= why == Decline::Busy;
                match why {
                    Decline::AskFirst if state == State::Guessing => return self.ask_first(cx),
                    // No load makes a door say this, so no load comes of another call.
                    Decline::Closed if self.batch().is_none() => self.earn_a_call(),
                    _ => {}
                }
                self.fail(line, cx)
            }
            _ => self.fail(line, cx),
        }
    }

    /// Takes what a call's first response, or its end, shows of the path.
    fn hear_first(&mut self, line: usize, response: Option<&Response>, cx: &mut Cx) {
        let line = &mut self.lines[line];
        let Some(response) = response else {
            // A refused connection has cost the network nothing.
            return self.earn_a_call();
        };
        line.is_untried = false;
        line.state = match (line.state, response) {
            (State::Guessing, Response::Declined(Decline::AskFirst, _)) => State::Guessing,
            (State::Guessing, _) => State::Open,
            _ => State::Held,
        };
        // A new call has a handshake too, so it takes up to twice as long as a kept one.
        let took = cx.io.now.steady - line.dialled;
        let path = if line.was_kept { self.plan.path.clamp(took, 2 * took) } else { took };
        if !std::mem::replace(&mut self.has_heard, true) && line.state != State::Open {
            (cx.report)(Report::Path(path));
        }
    }

    fn earn_a_call(&mut self) {
        self.earned = MOST_CALLS.min(self.earned + 1);
    }

    /// Greets the door that would not take a guess.
    fn ask_first(&mut self, cx: &mut Cx) -> Option<End> {
        cx.io.resume(self.lines[0].call, codec::encode(&self.hello()));
        let line = &mut self.lines[0];
        (line.state, line.is_done, line.was_asked) = (State::Held, false, false);
        self.allow_for_door(cx);
        None
    }

    fn hello(&self) -> Request {
        let Plan { round, group, is_waking, ride, .. } = self.plan;
        Request::Hello { epoch: self.plan.roster.epoch, round, group, is_waking, ride }
    }

    fn precedent(&self, answered: &Answered) -> Option<Precedent> {
        let Aim { batch: BatchId { epoch, .. }, parts, has_moved, .. } = self.aim?;
        let is_same =
            self.precedents.0.is_none_or(|last| (last.epoch, last.parts) == (epoch, parts));
        let is_calm = is_same && !has_moved && !self.was_behind && answered.status.epoch <= epoch;
        Some(Precedent { epoch, parts, is_calm })
    }

    /// Has the host build a packet.
    fn take_aim(&mut self, aim: Aim, cx: &mut Cx) {
        (self.aim, self.due) = (Some(aim), None);
        (cx.report)(Report::Invited(aim.batch, self.plan.roster.clone(), aim.has_moved));
    }

    /// Takes the entry's placard, if it is that of the cascade to which this packet must go.
    fn read(&mut self, line: usize, shown: Shown, cx: &mut Cx) -> Option<End> {
        let Plan { roster, round, group, ride, .. } = &self.plan;
        let news = cx.checks.bulletins(shown.bulletins, roster);
        news.iter().for_each(|news| (cx.report)(Report::Signed(news.clone())));
        let order = cx.checks.order(roster, *round)?;
        let own = order.route(roster, *group, None);
        let Some(routed) = order.way(roster, (*group, *ride), news.as_ref()) else {
            return Some(End::Lost);
        };
        let (placard, first) = (shown.placard, self.batch().unwrap_or(routed));
        if placard.body.batch.first() != first.first() || !cx.checks.placard(&placard, roster) {
            return self.fail(line, cx);
        }
        // A door that shows a closed cascade may be keeping back the bulletins that move the lane.
        let has_uploaded = self.batch().is_some() || self.lines[line].was_asked;
        let is_final = self.receipt.is_none()
            && (has_uploaded || news.as_ref().is_some_and(|news| news.lists(&first)));
        match (placard.body.says, self.lines[line].state, &self.stage) {
            (Says::Open(offer), State::Held, Stage::Handing(_))
                if self.is_current(news.as_ref()) =>
            {
                self.lines[line].state = State::Invited;
                self.drop_greetings(cx);
                let (parts, has_moved) = (offer.parts, routed != own);
                let batch = BatchId { part: self.plan.group.part(parts), ..first };
                match &mut self.aim {
                    Some(aim) if !aim.is_guess || (aim.batch, aim.parts) == (batch, parts) => {
                        aim.is_guess = false;
                    }
                    _ => {
                        self.drop_guess(cx);
                        self.take_aim(Aim { batch, parts, has_moved, is_guess: false }, cx);
                    }
                }
                self.upload(cx)
            }
            (Says::Full, State::Held, _) if self.batch().is_none() => Some(End::Full),
            (Says::Closed, ..) if is_final && placard.body.batch <= first => Some(End::Lost),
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
        self.stage = Stage::Handing(Some(sent.take_packet().into()));
        self.sent = Some(sent.into());
        if self.is_invited() { self.upload(cx) } else { self.move_on(cx) }
    }

    fn upload(&mut self, cx: &mut Cx) -> Option<End> {
        let line = self.lines.iter_mut().find(|one| one.state == State::Invited)?;
        let Stage::Handing(Some(packet)) = &self.stage else { return None };
        let (Aim { batch, parts, is_guess, .. }, sent) = self.aim.zip(self.sent.as_ref())?;
        let handling =
            Handling { guess: is_guess.then_some(parts), stamp: sent.token().stamp(parts) };
        let request = Request::Submit { batch, handling, packet: packet.clone() };
        cx.io.go_on(line.call, line.door, codec::encode(&request));
        (line.state, line.was_asked) = (if is_guess { State::Guessing } else { State::Open }, true);
        self.allow_for_door(cx);
        None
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
        self.wait(cx)
    }

    /// The entry has the packet.
    fn wait(&mut self, cx: &mut Cx) -> Option<End> {
        if let Stage::Handing(_) = std::mem::replace(&mut self.stage, Stage::Waiting) {
            self.drop_greetings(cx);
            // In a full network a late answer is still on its way, and a copy would hold up the next.
            self.due = Some(match self.plan.is_wary {
                true => self.at(Schedule::OVERDUE_FROM),
                false => self.at(Schedule::COLLECTED_FROM) + self.scatter(cx),
            });
        }
        None
    }

    /// A door has hung up, or said what no honest one would.
    fn fail(&mut self, line: usize, cx: &mut Cx) -> Option<End> {
        self.lines[line].has_failed = true;
        self.leave(line, cx);
        match self.stage {
            Stage::Handing(_) if self.is_building() || self.is_invited() => None,
            Stage::Handing(_) => self.move_on(cx),
            Stage::Waiting if self.has_call() => None,
            // The other phones of a door that has died come at the same moment.
            Stage::Waiting => {
                let soon = cx.io.now.steady + self.scatter(cx);
                self.due = self.due.map(|due| due.min(soon));
                None
            }
        }
    }

    /// Greets another door, if that is earned and there is still time. Otherwise it waits for the
    /// calls that are open.
    pub fn move_on(&mut self, cx: &mut Cx) -> Option<End> {
        // A further call whose invitation would come too late is only load, on lines that are slow already.
        let takes = if self.lines.is_empty() { Duration::ZERO } else { self.plan.sure_path };
        if self.lines.len() < self.earned
            && cx.io.now.steady + takes < self.plan.ends
            && self.dial(&self.hello(), cx)
        {
            self.allow_for_door(cx);
        } else {
            self.mind_openings(cx);
        }
        (!self.has_call()).then(|| self.lost())
    }

    /// A new call that has brought nothing by the end of the round can get no place, and TCP would
    /// go on opening it, on a line that is likely to be full. Only a wary caller keeps it, since its
    /// last slot may have met silence because its path has become slow, and the call shows how slow.
    fn mind_openings(&mut self, cx: &mut Cx) {
        self.due = Some(self.at(Schedule::GIVEN_UP_BY));
        for line in 0..self.lines.len() {
            let Line { state, was_kept, .. } = self.lines[line];
            if state != State::Dialling || was_kept || self.plan.is_wary {
                continue;
            } else if cx.io.now.steady < self.plan.ends {
                self.due = Some(self.plan.ends);
            } else {
                self.leave(line, cx);
            }
        }
    }

    fn lost(&self) -> End {
        if self.was_busy || !self.has_heard { End::Crowded } else { End::Lost }
    }

    /// A door gets half of the time that the round has left, so that another can have the rest.
    /// An untried call has no handshake to wait for, and must leave time for a whole new one. On a
    /// path that is too slow for one after the other, the two run side by side.
    fn allow_for_door(&mut self, cx: &mut Cx) {
        let (now, round) = (cx.io.now.steady, self.plan.roster.params.round());
        let (left, path) = (self.plan.ends - now, self.plan.path);
        let share = left - left.min(round) / 2;
        let patience = match self.lines.as_slice() {
            [Line { is_untried: true, .. }] => {
                share.min(left.saturating_sub(path * 3 / 2 + round / 8)).max(path.min(round / 8))
            }
            _ => share.max(2 * self.plan.sure_path),
        };
        self.due = (!self.is_building()).then_some(now + patience);
    }

    pub fn wake(&mut self, cx: &mut Cx) -> Option<End> {
        let now = cx.io.now.steady;
        self.due.take_if(|due| *due <= now)?;
        match (&self.stage, &self.sent) {
            (Stage::Handing(_), _) if now >= self.at(Schedule::GIVEN_UP_BY) => Some(self.lost()),
            (Stage::Handing(_), _) => self.move_on(cx),
            (Stage::Waiting, Some(sent)) if now < self.at(Schedule::OVERDUE_FROM) => {
                let collect = Request::Collect { batch: sent.batch, packet: sent.digest(0) };
                let next = match self.lines.len() < MOST_CALLS && self.dial(&collect, cx) {
                    true => {
                        now.max(self.at(Schedule::COLLECTED_FROM))
                            + self.plan.roster.params.round() / 2
                    }
                    false if self.has_call() => self.at(Schedule::OVERDUE_FROM),
                    false => return self.overdue(cx),
                };
                self.due = Some(next);
                None
            }
            (Stage::Waiting, _) => self.overdue(cx),
        }
    }

    /// The answer's time is up, or no call is left that could bring it.
    fn overdue(&self, cx: &mut Cx) -> Option<End> {
        let Some(accepted) = self.accepted() else { return Some(End::Lost) };
        let asked = self.lines.iter().filter(|one| one.was_asked).map(|one| one.door);
        (cx.report)(Report::Overdue(accepted, self.has_call(), asked.collect()));
        None
    }

    /// Calls a door of its lane that it has not called yet. Returns whether there was one.
    fn dial(&mut self, request: &Request, cx: &mut Cx) -> bool {
        let (sender, is_first) = (&self.plan.sender, self.lines.is_empty());
        let Some(&(door, ref address)) = self.choose_door(cx) else { return false };
        let kept = is_first.then(|| cx.calls.take(cx.id, *sender, door, cx.io)).flatten();
        let precedent = kept.and_then(|(_, kept)| kept.precedent);
        // A token takes longer than an invitation, and an untried call must leave time for another.
        let spare = 4 * self.plan.path + self.plan.roster.params.round() / 6;
        let is_untried = kept.is_some_and(|(_, kept)| kept.is_untried);
        let has_time = !is_untried || cx.io.now.steady + spare <= self.plan.ends;
        let guess = precedent.filter(|_| has_time).and_then(|one| self.guess(one, cx));
        let call = match kept {
            Some((call, _)) if guess.is_some() => call,
            Some((call, _)) => {
                cx.io.resume(call, codec::encode(request));
                call
            }
            None => cx.calls.dial(cx.id, address, codec::encode(request), cx.io),
        };
        let is_hello = matches!(request, Request::Hello { .. });
        let state = match guess {
            Some(_) => State::Invited,
            None if is_hello => State::Dialling,
            None => State::Open,
        };
        let (dialled, was_kept) = (cx.io.now.steady, kept.is_some());
        self.lines.push(Line {
            call,
            door,
            dialled,
            was_kept,
            is_untried,
            was_asked: !is_hello,
            is_done: false,
            has_failed: false,
            state,
        });
        self.precedents.0 = self.precedents.0.or(precedent);
        guess.into_iter().for_each(|aim| self.take_aim(aim, cx));
        true
    }

    fn choose_door(&self, cx: &mut Cx) -> Option<&(NodeId, Address)> {
        let Plan { sender, roster, group, .. } = &self.plan;
        let (doors, is_first) = (roster.doors().of(group.lane), self.lines.is_empty());
        let mut fresh = doors.filter(|(id, _)| self.lines.iter().all(|one| one.door != *id));
        // With the term in it, a phone's place among its doors doesn't link one term to the next.
        let term = u16::from_le_bytes([roster.term_seed.0[0], roster.term_seed.0[1]]);
        match sender.home.filter(|_| is_first) {
            Some(home) => {
                let count = fresh.clone().count().max(1);
                let away = if sender.strays { cx.io.rng.random_range(1..count.max(2)) } else { 0 };
                fresh.nth((usize::from(home ^ term) + away) % count)
            }
            None => fresh.choose(cx.io.rng),
        }
    }

    fn guess(&self, precedent: Precedent, cx: &mut Cx) -> Option<Aim> {
        let (Plan { roster, round, group, .. }, parts) = (&self.plan, precedent.guess(&self.plan)?);
        let own = cx.checks.order(roster, *round)?.route(roster, *group, None);
        let batch = BatchId { part: group.part(parts), ..own };
        Some(Aim { batch, parts, has_moved: false, is_guess: true })
    }

    fn drop_greetings(&mut self, cx: &mut Cx) {
        self.leave_all(|state| matches!(state, State::Dialling | State::Held), cx);
    }

    pub fn hang_up(&mut self, cx: &mut Cx) {
        self.leave_all(|state| state != State::Spent, cx);
    }

    fn leave_all(&mut self, is_picked: impl Fn(State) -> bool, cx: &mut Cx) {
        for line in 0..self.lines.len() {
            if is_picked(self.lines[line].state) {
                self.leave(line, cx);
            }
        }
    }

    /// Only the first call is kept, and whatever its door has said. One that is merely slow is heard
    /// out, or slowness would bring new connections, and those more slowness.
    fn leave(&mut self, line: usize, cx: &mut Cx) {
        let Line { call, door, is_done, has_failed, was_asked, was_kept, is_untried, .. } =
            self.lines[line];
        let (sender, term) = (self.plan.sender, self.plan.roster.term_seed);
        self.lines[line].state = State::Spent;
        let is_owed = !is_done && !has_failed && (was_asked || is_untried);
        if line == 0 && (is_done || is_owed) {
            let until = cx.io.now.steady + self.plan.roster.params.kept_for();
            let kept =
                Kept { door, until, is_untried: !was_kept, is_owed, precedent: self.precedents.1 };
            cx.calls.keep(call, sender, kept, term, cx.io);
        } else {
            cx.calls.hang_up(call, cx.io);
        }
        // A full line is as silent as a path that forgets.
        if is_untried && !self.plan.is_wary {
            cx.calls.note_forgotten(sender, door, term);
        }
    }

    fn is_invited(&self) -> bool {
        self.has(|state| state == State::Invited)
    }

    fn has_call(&self) -> bool {
        self.has(|state| state != State::Spent)
    }

    fn has(&self, is_picked: impl Fn(State) -> bool) -> bool {
        self.lines.iter().any(|one| is_picked(one.state))
    }

    /// The moment `percent` of a round after the start of its own, once that is over.
    fn at(&self, percent: u32) -> Steady {
        self.plan.ends + self.plan.roster.params.round() * (percent - 100) / 100
    }

    /// A short random wait, so that the phones of one door don't all call at once.
    fn scatter(&self, cx: &mut Cx) -> Duration {
        self.plan.roster.params.round().mul_f32(cx.io.rng.random_range(0.0..0.25))
    }
}

/// Whether a door has nothing to add to this response.
pub fn is_last(response: &Response) -> bool {
    match response {
        Response::Shown(shown) => !matches!(shown.placard.body.says, Says::Open(_)),
        other => {
            matches!(other, Response::Answered(_) | Response::Verdict(_) | Response::Declined(..))
        }
    }
}
