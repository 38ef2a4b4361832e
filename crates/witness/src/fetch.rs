//! Fetching one batch's whole trail from its relays.
//!
//! A request names a batch and nothing in it, so relays learn nothing of whose packet is in
//! question. The entry is asked first: once a batch is back, its trail holds every relay's word.
//! If it gives anything less, or nothing, the other four are asked too.

use std::collections::VecDeque;

use lanternwire_evidence::{BadTrail, Chain};
use lanternwire_machine::{Awake, Bytes, Io};
use lanternwire_protocol::wire::{Message, Response};
use lanternwire_protocol::{BatchId, Digest, Evidence, HOPS, Hop, NodeId, Roster, Trail, codec};

use crate::trails::Job;

/// The entry has this fraction of a round to itself, and all five have this many rounds.
const HEAD_START: u32 = 4;
const PATIENCE_ROUNDS: u64 = 2;

pub struct Fetch {
    pub batch: BatchId,
    roster: Roster,
    begun: Awake,
    asked: usize,
    answered: [bool; HOPS],
    /// One chain, unless a relay signed two receipts.
    pub chains: Vec<Chain>,
    pub jobs: VecDeque<Job>,
    pub response: Option<Bytes>,
}

impl Fetch {
    pub fn begin(batch: BatchId, roster: Roster, jobs: Vec<Job>, io: &mut Io) -> Self {
        let mut fetch = Self {
            batch,
            roster,
            begun: io.now.awake,
            asked: 0,
            answered: [false; HOPS],
            chains: Vec::new(),
            jobs: jobs.into(),
            response: None,
        };
        fetch.ask(1, io);
        fetch
    }

    /// Asks the other four, if it is time to.
    pub fn widen(&mut self, io: &mut Io) {
        if self.asked < HOPS
            && !self.is_whole()
            && (self.answered[0] || !self.is_young(io.now.awake))
        {
            self.ask(HOPS, io);
        }
    }

    fn ask(&mut self, upto: usize, io: &mut Io) {
        let question = codec::encode(&Message::WantTrail(self.batch));
        let relays = self.roster.cascade(&self.batch).into_iter().flatten();
        relays.take(upto).skip(self.asked).for_each(|relay| io.send(relay.id, question.clone()));
        self.asked = upto;
    }

    /// Whether this trail is `from`'s answer. One without lists answers another question.
    pub fn awaits(&self, from: NodeId, trail: &Trail) -> Option<usize> {
        let place = self.roster.cascade(&self.batch).ok()?.iter().position(|one| one.id == from)?;
        let listless = trail.lists.is_empty() && !trail.receipts.is_empty();
        (place < self.asked && !self.answered[place] && !listless).then_some(place)
    }

    /// Returns the bytes to charge, and any fork that the trail shows. Nothing is charged beyond
    /// what checked, so that a liar can't spend the budget with junk.
    pub fn take(&mut self, place: usize, trail: Trail) -> (usize, Option<Evidence>) {
        self.answered[place] = true;
        let size = bytes(&trail);
        let conflict = self.merge(trail);
        (size.min(self.bytes()), conflict)
    }

    fn merge(&mut self, trail: Trail) -> Option<Evidence> {
        let known = |held: &Chain| {
            let held = held.trail();
            held.receipts.starts_with(&trail.receipts)
                && held.back.returns.starts_with(&trail.back.returns)
                && held.back.lists.len() >= trail.back.lists.len()
        };
        if trail.receipts.is_empty() || self.chains.iter().any(known) {
            return None;
        }
        let chain = Chain::check(&self.roster, trail).ok()?;
        self.response = None;
        let mut conflict = None;
        for held in &mut self.chains {
            match held.merge(chain.clone()) {
                Err(BadTrail::Conflict(evidence)) => conflict = Some(*evidence),
                _ => return conflict,
            }
        }
        // A liar's second receipt must not hide the one that it is caught by.
        self.chains.push(chain);
        conflict
    }

    /// Whether a chain has every list, out and back.
    pub fn is_whole(&self) -> bool {
        self.chains.iter().any(|chain| chain.answers(Hop::ENTRY.index()).is_some())
    }

    pub fn is_young(&self, now: Awake) -> bool {
        now - self.begun < self.roster.params.round() / HEAD_START
    }

    /// Whether there is nothing more to wait for.
    pub fn is_ready(&self, now: Awake) -> bool {
        self.is_whole()
            || self.answered.iter().all(|answered| *answered)
            || now - self.begun >= self.roster.params.rounds(PATIENCE_ROUNDS)
    }

    pub fn bytes(&self) -> usize {
        self.chains.iter().map(|chain| bytes(chain.trail())).sum()
    }

    /// The fullest trail as a public response, encoded once.
    pub fn response(&mut self) -> Option<Bytes> {
        let trail = self.chains.iter().map(Chain::trail).max_by_key(|trail| bytes(trail))?;
        let encode = || codec::encode(&Response::Trail(Box::new(trail.clone())));
        Some(self.response.get_or_insert_with(encode).clone())
    }
}

/// The size of a trail's lists, which is nearly all of it.
fn bytes(trail: &Trail) -> usize {
    trail.lists.iter().chain(&trail.back.lists).map(|list| list.len() * size_of::<Digest>()).sum()
}
