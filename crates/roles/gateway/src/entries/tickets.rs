//! The requests that wait for one entry's responses in one round.
//!
//! A request is held only briefly, and ends with its token while connections are scarce. Its ticket then stays, and keeps what
//! comes for it. So a caller that comes back to this gateway costs the entry's line nothing more.

use std::collections::{BTreeSet, VecDeque};

use lanternwire_machine::{Action, Bytes, RequestId, Rng, Steady};
use lanternwire_protocol::wire::Decline;
use lanternwire_protocol::{Digest, Responses, Ticket};
use rand::Rng as _;

use crate::service::Cx;

/// What the entry may send for one request, besides the answer itself. One head serves many tickets,
/// so without this a few bytes from the entry could fill the gateway's line.
const RESPONSE_BYTES: usize = 12 << 10;
/// What each response is charged besides its own bytes.
const FRAME_BYTES: usize = 64;
/// What it keeps in all for requests that have ended. Past that, their callers must ask the entry.
const MOST_UNSENT: usize = 4 << 20;

pub struct Tickets {
    /// Numbered from `first`.
    all: Vec<Option<Open>>,
    first: Ticket,
    /// How many are not over, and how many of those have a request.
    live: usize,
    attended: usize,
    /// When each request is to end, with its place in `all`. The soonest first.
    deadlines: VecDeque<(Steady, usize)>,
    /// The packets and places of those whose requests have ended.
    unattended: BTreeSet<(Digest, usize)>,
    /// What it has kept for those so far.
    unsent_bytes: usize,
}

struct Open {
    request: Option<RequestId>,
    until: Steady,
    packet: Digest,
    part: u8,
    bytes_left: usize,
    /// Whether its request ends with the entry's first response, so as to free its connection.
    is_brief: bool,
    /// What has come while it had no request, and whether the last of that ends it.
    unsent: Vec<Bytes>,
    is_answered: bool,
}

impl Tickets {
    pub fn new(rng: &mut Rng) -> Self {
        let (all, live, attended, deadlines, unattended) = Default::default();
        // The entry may still hold tickets from before a restart.
        Self { all, first: rng.random(), live, attended, deadlines, unattended, unsent_bytes: 0 }
    }

    pub fn open(&self) -> usize {
        self.attended
    }

    pub fn is_empty(&self) -> bool {
        self.live == 0
    }

    /// Tells all who lack their answers, now or when they come back.
    pub fn tell_all(&mut self, response: &Bytes, cx: &mut Cx) {
        for open in self.all.iter_mut().flatten().filter(|open| !open.is_answered) {
            match open.request {
                Some(request) => cx.io.respond(request, response.clone()),
                None => open.unsent.push(response.clone()),
            }
        }
    }

    pub fn issue(
        &mut self,
        (request, until): (RequestId, Steady),
        (part, packet): (u8, Digest),
        is_brief: bool,
        cx: &Cx,
    ) -> Ticket {
        let (request, bytes_left) = (Some(request), RESPONSE_BYTES + cx.params().room_out());
        let (at, unsent, is_answered) = (self.all.len(), Vec::new(), false);
        self.all.push(Some(Open {
            request,
            until,
            packet,
            part,
            bytes_left,
            is_brief,
            unsent,
            is_answered,
        }));
        (self.live, self.attended) = (self.live + 1, self.attended + 1);
        self.set_deadline(until, at);
        self.first.wrapping_add(at as u32)
    }

    /// A request that has waited for the entry's word is due before those that came after it.
    fn set_deadline(&mut self, until: Steady, at: usize) {
        let sooner = self.deadlines.partition_point(|(other, _)| *other <= until);
        self.deadlines.insert(sooner, (until, at));
    }

    /// Gives a request the ticket that an earlier one has left, and what that has kept. `None` if there
    /// is none, and otherwise whether the request is still open.
    pub fn resume(
        &mut self,
        (request, until): (RequestId, Steady),
        packet: &Digest,
        is_brief: bool,
        cx: &mut Cx,
    ) -> Option<bool> {
        let (_, at) =
            self.unattended.extract_if((*packet, 0)..=(*packet, usize::MAX), |_| true).next()?;
        let open = self.all[at].as_mut()?;
        let (unsent, is_answered) = (std::mem::take(&mut open.unsent), open.is_answered);
        (open.request, open.until, self.attended) = (Some(request), until, self.attended + 1);
        self.set_deadline(until, at);
        let count = unsent.len();
        for (number, bytes) in (1..).zip(unsent) {
            cx.io.actions.push(Action::Respond {
                request,
                bytes,
                last: is_answered && number == count,
            });
        }
        if is_answered {
            self.end(at);
        } else if is_brief {
            self.put_off(at, cx);
        }
        Some(!is_answered && !is_brief)
    }

    pub fn hand_over(&mut self, responses: &Responses, cx: &mut Cx) {
        let last = responses.last;
        let charge = |ticket: Ticket, len: usize| {
            let at = ticket.wrapping_sub(self.first) as usize;
            let open = self.all.get_mut(at)?.as_mut().filter(|open| !open.is_answered)?;
            open.bytes_left = open.bytes_left.checked_sub(len + FRAME_BYTES)?;
            open.is_answered = last;
            Some(at)
        };
        for (at, bytes) in Vec::from_iter(responses.picked(charge)) {
            let Some(open) = self.all.get_mut(at).and_then(Option::as_mut) else { continue };
            match open.request {
                Some(request) => cx.io.actions.push(Action::Respond { request, bytes, last }),
                None if self.unsent_bytes < MOST_UNSENT => {
                    self.unsent_bytes += bytes.len() + FRAME_BYTES;
                    open.unsent.push(bytes);
                }
                None => {
                    self.unattended.remove(&(open.packet, at));
                    self.end(at);
                    continue;
                }
            }
            if last && open.request.is_some() {
                self.end(at);
            } else if std::mem::take(&mut open.is_brief) {
                self.put_off(at, cx);
            }
        }
    }

    /// Ends a ticket's request, if it has one, and keeps the ticket.
    fn put_off(&mut self, at: usize, cx: &mut Cx) {
        if let Some(open) = &mut self.all[at]
            && let Some(request) = open.request.take()
        {
            self.attended -= 1;
            self.unattended.insert((open.packet, at));
            cx.decline(request, Decline::Pending);
        }
    }

    /// The requests that are open.
    pub fn requests(&self) -> impl Iterator<Item = RequestId> {
        self.all.iter().flatten().filter_map(|open| open.request)
    }

    /// Ends the tickets of this part and the later ones, and gives their requests.
    pub fn call_off(&mut self, part: u8) -> Vec<RequestId> {
        let is_off = |at: &usize| self.all[*at].as_ref().is_some_and(|open| open.part >= part);
        let off = Vec::from_iter((0..self.all.len()).filter(is_off));
        off.into_iter().filter_map(|at| self.end(at)).collect()
    }

    fn end(&mut self, at: usize) -> Option<RequestId> {
        let Open { request, .. } = self.all[at].take()?;
        (self.live, self.attended) =
            (self.live - 1, self.attended - usize::from(request.is_some()));
        if self.live == 0 {
            self.first = self.first.wrapping_add(self.all.len() as u32);
            (self.all, self.deadlines, self.unattended) = Default::default();
        }
        request
    }

    /// Ends the requests that have been held for long enough, and says when the next has.
    pub fn expire(&mut self, cx: &mut Cx) -> Option<Steady> {
        while let Some((_, at)) =
            self.deadlines.pop_front_if(|(until, _)| *until <= cx.io.now.steady)
        {
            // An earlier request's time may run out while a later one has the ticket.
            if self.all[at].as_ref().is_some_and(|open| open.until <= cx.io.now.steady) {
                self.put_off(at, cx);
            }
        }
        self.deadlines.front().map(|(until, _)| *until)
    }
}
