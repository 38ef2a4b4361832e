//! Searching a stalled batch's trail, since a stall would otherwise hide what was dropped before it.
//!
//! Whether a phone asks depends on the batch's verdict, its size and a coin, and the request names
//! no packet. A phone that finds a lie complains of it in ordinary packets, as of any other harm.
//! Where only some phones ask, a complaint would tie its packet to those few. They then complain
//! only of the entry, which knew the packet's sender anyway and alone can spare witnesses' loops.

use std::collections::BTreeMap;
use std::sync::Arc;

use lanternwire_evidence::{Chain, trace};
use lanternwire_machine::{CallId, Connection, Io, Steady};
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::wire::{Answered, Request, Response};
use lanternwire_protocol::{BatchId, Hop, Proof, Roster, Verdict};
use rand::Rng as _;

use crate::PhoneId;
use crate::errand::Errands;
use crate::view::View;

/// Every phone searches a batch of up to this many packets. The chance falls with the square of
/// the size after that, so that a batch's phones fetch at most about 12 MiB between them.
const SEARCHED_BY_ALL: u32 = Answered::SMALL;

/// A batch's phones let this many rounds pass, in which they show its verdict to witnesses, and
/// spread their first calls over as many again.
const ASKED_WITHIN: u64 = 4;

/// Witnesses are asked in turn, this often and this many rounds apart, so that the relays that
/// hold the lists may be down for a while.
const ASKS: usize = 9;
const PAUSE_ROUNDS: u64 = 2;

/// A witness waits this long for a relay that is down, before it answers with what it has.
const FETCH_ROUNDS: u64 = 2;

/// The batches that one phone searches at once. Past this, newer ones go unsearched.
const MAX_OPEN: usize = 256;

/// Each phone of a crowd makes its own calls.
pub type Key = (PhoneId, BatchId);

pub struct Searches {
    errands: Errands<Key>,
    open: BTreeMap<Key, Search>,
}

struct Search {
    roster: Roster,
    /// The receipts that the verdict shows to exist. A shorter trail doesn't end the search.
    receipts: usize,
    by_all: bool,
    /// Until a trail shows that it was left out.
    sent: Option<Arc<Sent>>,
}

/// A packet that a hop signed for and left out.
pub struct Omitted {
    pub phone: PhoneId,
    pub packet: (Arc<Sent>, Roster),
    pub hop: Hop,
}

impl Searches {
    /// Numbers its calls from `first_call` up.
    pub fn new(first_call: u64) -> Self {
        Self { errands: Errands::new(first_call, Connection::Own), open: BTreeMap::new() }
    }

    /// Takes a packet whose batch, of `size` packets, stalled after so many receipts.
    pub fn consider(
        &mut self,
        phone: PhoneId,
        (sent, roster): (Arc<Sent>, Roster),
        (size, receipts): (u32, usize),
        view: &View,
        io: &mut Io,
    ) {
        let (batch, key) = (sent.batch, (phone, sent.batch));
        let chance = (f64::from(SEARCHED_BY_ALL) / f64::from(size)).powi(2);
        if io.rng.random::<f64>() >= chance || !has_room(&self.open, key) {
            return;
        }
        let witnesses = view.gateways(io.rng).into_iter().cycle().take(ASKS).collect();
        let patience = view.params().rounds(FETCH_ROUNDS) + 4 * view.patience();
        self.errands.start(key, &Request::Trail(batch), witnesses, patience);
        let delay = view.params().rounds(ASKED_WITHIN).mul_f32(io.rng.random_range(1.0..2.0));
        self.errands.delay(key, io.now.steady + delay);
        let (receipts, by_all) = (receipts.max(1), chance >= 1.0);
        self.open.insert(key, Search { roster, receipts, by_all, sent: Some(sent) });
    }

    pub fn arriving(&mut self, call: CallId, bytes: usize, now: Steady) {
        self.errands.arriving(call, bytes, now);
    }

    /// Takes the response to one of its calls, or `None` if the call failed. What the trail says
    /// of a packet has no bearing on whether another witness is asked.
    pub fn reply(
        &mut self,
        call: CallId,
        response: Option<Response>,
        view: &View,
        io: &mut Io,
    ) -> Option<Omitted> {
        let key @ (phone, batch) =
            self.errands.take(call, |_| view.params().rounds(PAUSE_ROUNDS), io)?;
        let Some(Response::Trail(trail)) = response else { return None };
        let Search { roster, receipts, by_all, sent } = self.open.get_mut(&key)?;
        let chain = Chain::check(roster, *trail).ok().filter(|one| *one.batch() == batch)?;
        let found = sent.as_ref().and_then(|sent| omitter(&chain, sent));
        let omitted = found
            .and_then(|hop| Some(Omitted { phone, packet: (sent.take()?, roster.clone()), hop }));
        let omitted = omitted.filter(|one| *by_all || one.hop == Hop::ENTRY);
        if chain.packets(*receipts).is_some() {
            self.open.remove(&key);
            self.errands.finish(key, io);
        }
        omitted
    }

    /// Makes the calls that are due, and says when the next is.
    pub fn poll(&mut self, io: &mut Io) -> Option<Steady> {
        for key in self.errands.poll(io) {
            self.open.remove(&key);
        }
        self.errands.wake()
    }
}

/// Whether a phone may begin on a batch.
pub fn has_room<T>(open: &BTreeMap<Key, T>, key @ (phone, _): Key) -> bool {
    let own = open.range((phone, BatchId::default())..).take_while(|(one, _)| one.0 == phone);
    !open.contains_key(&key) && own.count() < MAX_OPEN
}

/// The hop that signed for a packet and left it out.
pub fn omitter(chain: &Chain, sent: &Sent) -> Option<Hop> {
    match trace(chain, sent)? {
        Verdict::Lie(Proof::Omission(proof)) => Some(proof.opening.receipt.body.hop),
        _ => None,
    }
}
