//! Requests that a relay or the seat's witness must answer.
//!
//! Callers who want the same thing share one request, and a long response is kept for those who come
//! a little later. A relay is told nothing of who asked, or how many.

use std::collections::BTreeMap;

use lanternwire_machine::{Bytes, Duration, NodeId, Origin, Steady};
use lanternwire_protocol::wire::{Decline, Question, Request};
use lanternwire_protocol::{FromGateway, HOPS, Lists, codec};
use rand::Rng as _;

use crate::downloads::{Download, Downloads};
use crate::service::{Caller, Cx};

/// The callers that may wait: in all, and from one address.
const MOST_WAITING: (usize, usize) = (16_384, 256);
/// The requests for trails, and the others, that may be out at one relay: in all, and begun by one address.
const MOST_AT_A_RELAY: (usize, usize) = (64, 8);
/// More than a batch's statements take, with its deliveries to the most mailboxes.
const STATEMENTS_BYTES: usize = 512 << 10;
/// Past this, a response is not kept.
const MOST_KEPT_BYTES: usize = 64 << 20;

/// A server, and an encoded request.
type Key = (NodeId, Bytes);

#[derive(Default)]
pub struct Forwards {
    /// By number, so the oldest first.
    out: BTreeMap<u64, Out>,
    /// The numbers of those that callers may share.
    shared: BTreeMap<Key, u64>,
    waiting: BTreeMap<Origin, usize>,
    all_waiting: usize,
    /// Each until when.
    kept: BTreeMap<Key, (Bytes, Steady)>,
    kept_bytes: usize,
    /// Drawn at first use, since a server may still answer what an earlier run asked.
    next: Option<u64>,
}

struct Out {
    key: Key,
    reuse: Reuse,
    /// The longest response that an honest server gives.
    longest: usize,
    callers: Vec<Caller>,
    until: Steady,
}

/// Whom one response may serve.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reuse {
    /// Only its own caller, since the request has an effect or is charged to an address.
    Never,
    /// Those who ask while it is out. A verdict may change at any moment.
    WhileOut,
    /// Also those of the next half round. A phone that looks at a trail again waits for longer.
    Briefly,
}

impl Reuse {
    fn of(request: &Request) -> Self {
        match request {
            Request::Ask { question: Question::Verdict, .. } => Self::WhileOut,
            Request::Ask { .. }
            | Request::Trail(_)
            | Request::Document(_)
            | Request::Directory(_) => Self::Briefly,
            _ => Self::Never,
        }
    }
}

impl Forwards {
    pub fn open(&self) -> usize {
        self.all_waiting
    }

    pub fn ask(
        &mut self,
        caller: Caller,
        (server, request): (NodeId, &Request),
        downloads: &mut Downloads,
        cx: &mut Cx,
    ) -> Result<(), Decline> {
        let (key, now) = ((server, codec::encode(request)), cx.io.now.steady);
        if let Some((response, _)) = self.kept.get(&key).filter(|(_, until)| now < *until) {
            return downloads.push(caller, Download::Fetched(response.clone()), cx);
        }
        let own = self.waiting.get(&caller.origin).copied().unwrap_or(0);
        // The last half of the places are for addresses that hold none.
        let most = if own == 0 { MOST_WAITING.0 } else { MOST_WAITING.0 / 2 };
        if caller.crowded || own >= MOST_WAITING.1 || self.all_waiting >= most {
            return Err(Decline::Busy);
        }
        match self.shared.get(&key).and_then(|number| self.out.get_mut(number)) {
            Some(out) => out.callers.push(caller),
            None => self.send(caller, key, request, cx)?,
        }
        self.waiting.insert(caller.origin, own + 1);
        self.all_waiting += 1;
        Ok(())
    }

    fn send(
        &mut self,
        caller: Caller,
        key: Key,
        request: &Request,
        cx: &mut Cx,
    ) -> Result<(), Decline> {
        let is_for_relay = matches!(request, Request::Ask { .. });
        let longest = match request {
            Request::Ask { question: Question::Trail, .. } => {
                STATEMENTS_BYTES + Lists::OUTWARD.bytes(cx.params().max_packets(HOPS) as u32)
            }
            Request::Ask { .. } => STATEMENTS_BYTES,
            _ => usize::MAX,
        };
        if is_for_relay && !self.has_room_at((key.0, longest), caller.origin) {
            return Err(Decline::Busy);
        }
        let next = self.next.get_or_insert_with(|| cx.io.rng.random::<u64>() / 2);
        let (number, reuse) = (std::mem::replace(next, *next + 1), Reuse::of(request));
        let origin = if is_for_relay { 0 } else { caller.origin.0 };
        cx.send(key.0, FromGateway::Forward { number, origin, request: key.1.clone() });
        if reuse != Reuse::Never {
            self.shared.insert(key.clone(), number);
        }
        let until = cx.io.now.steady + cx.schedule().holding();
        self.out.insert(number, Out { key, reuse, longest, callers: vec![caller], until });
        Ok(())
    }

    fn has_room_at(&self, (relay, longest): (NodeId, usize), origin: Origin) -> bool {
        let there =
            self.shared.range((relay, Bytes::new())..).take_while(|(key, _)| key.0 == relay);
        let alike = there.map(|(_, number)| &self.out[number]).filter(|out| out.longest == longest);
        let first_callers = alike.map(|out| out.callers[0].origin);
        first_callers.clone().count() < MOST_AT_A_RELAY.0
            && first_callers.filter(|one| *one == origin).count() < MOST_AT_A_RELAY.1
    }

    pub fn hear(
        &mut self,
        from: NodeId,
        (number, response): (u64, Bytes),
        downloads: &mut Downloads,
        cx: &mut Cx,
    ) {
        if self.out.get(&number).is_none_or(|out| out.key.0 != from || response.len() > out.longest)
        {
            return;
        }
        let Out { key, reuse, callers, .. } = self.end(number);
        for caller in callers {
            let queued = downloads.push(caller, Download::Fetched(response.clone()), cx);
            queued.unwrap_or_else(|why| cx.decline(caller.request, why));
        }
        if reuse == Reuse::Briefly
            && !lanternwire_protocol::wire::is_declined(&response)
            && self.kept_bytes + response.len() <= MOST_KEPT_BYTES
        {
            self.kept_bytes += response.len();
            let old = self.kept.insert(key, (response, cx.io.now.steady + cx.params().round() / 2));
            self.kept_bytes -= old.map_or(0, |(old, _)| old.len());
        }
    }

    fn end(&mut self, number: u64) -> Out {
        let out = self.out.remove(&number).expect("the caller has found it");
        self.shared.remove(&out.key);
        for Caller { origin, .. } in &out.callers {
            let others = self.waiting.remove(origin).filter(|count| *count > 1);
            self.waiting.extend(others.map(|count| (*origin, count - 1)));
        }
        self.all_waiting -= out.callers.len();
        out
    }

    pub fn poll(&mut self, cx: &mut Cx) -> Duration {
        let now = cx.io.now.steady;
        for (_, (response, _)) in self.kept.extract_if(.., |_, (_, until)| *until <= now) {
            self.kept_bytes -= response.len();
        }
        while let Some((&number, oldest)) = self.out.first_key_value() {
            if now < oldest.until {
                return oldest.until - now;
            }
            for caller in self.end(number).callers {
                cx.decline(caller.request, Decline::Unknown);
            }
        }
        Duration::MAX
    }
}
