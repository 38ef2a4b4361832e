//! Searching a stalled batch's trail, since a stall would otherwise hide what was dropped before it.
//!
//! Whether a phone asks depends on the batch's verdict, its size and a coin, and the request names
//! no packet. A phone that finds a lie complains of it in ordinary packets, as of any other harm.
//! Where only some phones ask, a complaint would tie its packet to those few. They then complain
//! only of the entry, which knew the packet's sender anyway and alone can spare witnesses' loops.

use std::collections::BTreeMap;
use std::sync::Arc;

use lanternwire_evidence::{Chain, trace};
use lanternwire_machine::{CallId, Io, Steady};
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::wire::{Request, Response};
use lanternwire_protocol::{BatchId, Hop, Proof, Roster, Verdict};
use rand::Rng as _;

use crate::PhoneId;
use crate::errand::Errands;
use crate::view::View;

/// Every phone searches a batch of up to this many packets. The chance falls with the square of
/// the size after that, so that a batch's phones fetch at most about 12 MiB between them.
pub const SEARCHED_BY_ALL: u32 = 256;

/// A batch's phones let this many rounds pass, in which they show its verdict to witnesses, and
/// spread their first calls over as many again.
const ASKED_WITHIN: u64 = 4;

/// Witnesses are asked in turn, this often and this many rounds apart, so that the relays that
/// hold the lists may be down for a while.
const ASKS: usize = 9;
const PAUSE_ROUNDS: u64 = 2;

/// A witness waits this long for a relay that is down, before it answers with what it has.
const FETCH_ROUNDS: u64 = 2;

/// The batches searched at once. Past this, newer ones go unsearched.
pub const MAX_OPEN: usize = 256;

pub struct Searches {
    errands: Errands<BatchId>,
    open: BTreeMap<BatchId, Search>,
}

struct Search {
    roster: Roster,
    /// The receipts that the verdict shows to exist. A shorter trail doesn't end the search.
    receipts: usize,
    by_all: bool,
    packets: Vec<(PhoneId, Arc<Sent>)>,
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
        Self { errands: Errands::new(first_call), open: BTreeMap::new() }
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
        let batch = sent.batch;
        let chance = (f64::from(SEARCHED_BY_ALL) / f64::from(size)).powi(2);
        let drawn = io.rng.random::<f64>() < chance;
        if !drawn || self.open.len() >= MAX_OPEN && !self.open.contains_key(&batch) {
            return;
        }
        let search = self.open.entry(batch).or_insert_with(|| {
            let witnesses = view.witnesses(io.rng).into_iter().cycle().take(ASKS).collect();
            let patience = view.params().rounds(FETCH_ROUNDS) + 4 * view.patience();
            self.errands.start(batch, &Request::Trail(batch), witnesses, patience);
            let delay = view.params().rounds(ASKED_WITHIN).mul_f32(io.rng.random_range(1.0..2.0));
            self.errands.delay(batch, io.now.steady + delay);
            Search { roster, receipts: receipts.max(1), by_all: chance >= 1.0, packets: Vec::new() }
        });
        search.packets.push((phone, sent));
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
    ) -> Option<Vec<Omitted>> {
        let batch = self.errands.take(call, |_| view.params().rounds(PAUSE_ROUNDS), io)?;
        let Some(Response::Trail(trail)) = response else { return None };
        let Search { roster, receipts, by_all, packets } = self.open.get_mut(&batch)?;
        let chain = Chain::check(roster, *trail).ok().filter(|one| *one.batch() == batch)?;
        let mut omitted = Vec::new();
        packets.retain(|(phone, sent)| {
            let Some(Verdict::Lie(Proof::Omission(proof))) = trace(&chain, sent) else {
                return true;
            };
            let (packet, hop) = ((sent.clone(), roster.clone()), proof.opening.receipt.body.hop);
            if *by_all || hop == Hop::ENTRY {
                omitted.push(Omitted { phone: *phone, packet, hop });
            }
            false
        });
        if chain.packets(*receipts).is_some() {
            self.open.remove(&batch);
            self.errands.finish(batch, io);
        }
        Some(omitted)
    }

    /// Makes the calls that are due, and says when the next is.
    pub fn poll(&mut self, io: &mut Io) -> Option<Steady> {
        for batch in self.errands.poll(io) {
            self.open.remove(&batch);
        }
        self.errands.wake()
    }
}
