//! Fetching one batch's trail from its relays, with the lists that some jobs need.
//!
//! A request names whole lists and no digest, so relays learn nothing of whose packet is in
//! question. The entry is asked first: once a batch is back, its trail holds every relay's word.
//! If it gives anything less, or nothing, the other four are asked too.

use std::collections::VecDeque;

use lanternwire_evidence::{BadTrail, Chain, Trees};
use lanternwire_machine::{Awake, Bytes, Duration, Io};
use lanternwire_protocol::wire::{Message, Response};
use lanternwire_protocol::{
    BatchId, Digest, Evidence, HOPS, Hop, Lists, NodeId, Roster, Trail, Vouchers, codec,
};

use super::Job;
use crate::freight::Freight;

/// The entry has this fraction of a round to itself, and all five have this many rounds, besides
/// the time that a large trail takes to cross.
const HEAD_START: u32 = 4;
const PATIENCE_ROUNDS: u64 = 2;
/// A trail that is not whole serves later jobs for this many rounds, unless its batch may yet move.
const PARTIAL_ROUNDS: u64 = 4;

/// A batch, and some of its lists.
pub type Wanted = (BatchId, Lists);

pub struct Fetch {
    pub wanted: Wanted,
    roster: Roster,
    begun: Awake,
    /// The size that the trail should have, and the longest that it takes to cross a link.
    expected: (usize, Duration),
    /// Whether its batch was past moving when it began.
    pub settled: bool,
    asked: usize,
    answered: [bool; HOPS],
    unchecked: VecDeque<Trail>,
    /// The bytes that have been charged and have not come.
    credit: usize,
    /// One chain, unless a relay signed two receipts.
    pub chains: Vec<Chain>,
    pub trees: Trees,
    pub jobs: VecDeque<Job>,
    pub response: Option<Bytes>,
}

impl Fetch {
    pub fn begin(
        wanted: Wanted,
        roster: Roster,
        jobs: Vec<Job>,
        bytes: usize,
        freight: &mut Freight,
        io: &mut Io,
    ) -> Self {
        let mut fetch = Self {
            wanted,
            roster,
            begun: io.now.awake,
            expected: (bytes, freight.crossing(bytes)),
            settled: false,
            unchecked: VecDeque::new(),
            credit: bytes,
            trees: Trees::default(),
            asked: 0,
            answered: [false; HOPS],
            chains: Vec::new(),
            jobs: jobs.into(),
            response: None,
        };
        fetch.ask(1, freight, io);
        fetch
    }

    /// Asks the other four, if it is time to. Returns the bytes that this may bring.
    pub fn widen(&mut self, freight: &mut Freight, io: &mut Io) -> usize {
        let before = self.asked;
        if self.asked < HOPS
            && self.unchecked.is_empty()
            && !self.is_whole()
            && (self.answered[0] || !self.is_young(io.now.awake))
        {
            self.ask(HOPS, freight, io);
        }
        (self.asked - before) * self.expected.0
    }

    fn ask(&mut self, upto: usize, freight: &mut Freight, io: &mut Io) {
        let question = codec::encode(&match self.wanted {
            (batch, Lists::ALL) => Message::WantTrail(batch),
            (batch, lists) => Message::WantLists(batch, lists),
        });
        let relays = self.roster.cascade(&self.wanted.0).into_iter().flatten();
        for relay in relays.take(upto).skip(self.asked) {
            freight.expect(relay.id, self.expected.0, io.now.awake);
            io.send(relay.id, question.clone());
        }
        self.asked = upto;
    }

    /// Whether this trail is `from`'s answer. One that lacks a list answers another question.
    pub fn awaits(&self, from: NodeId, trail: &Trail) -> Option<usize> {
        let (batch, lists) = self.wanted;
        let place = self.roster.cascade(&batch).ok()?.iter().position(|one| one.id == from)?;
        let mut signed = trail.signed_lists(lists);
        let lacks =
            signed.any(|(signed, list, wanted)| wanted && list.len() != signed.count as usize);
        (place < self.asked && !self.answered[place] && !lacks).then_some(place)
    }

    pub fn take(&mut self, place: usize, trail: Trail) {
        self.answered[place] = true;
        self.unchecked.push_back(trail);
    }

    /// Checks one trail that has come. Returns its size, the bytes to charge, and any fork that it
    /// shows. Nothing is charged beyond what checked, so a liar can't spend the budget with junk.
    pub fn check(&mut self) -> Option<(usize, usize, Option<Evidence>)> {
        let trail = self.unchecked.pop_front()?;
        let size = bytes(&trail);
        let conflict = self.merge(trail);
        Some((
            size,
            size.min(self.bytes()).saturating_sub(std::mem::take(&mut self.credit)),
            conflict,
        ))
    }

    pub fn has_unchecked(&self) -> bool {
        !self.unchecked.is_empty()
    }

    fn merge(&mut self, trail: Trail) -> Option<Evidence> {
        let known = |held: &Chain| {
            let held = held.trail();
            held.receipts.starts_with(&trail.receipts)
                && held.back.returns.starts_with(&trail.back.returns)
        };
        if trail.receipts.is_empty() || self.chains.iter().any(known) {
            return None;
        }
        let chain = Chain::check_excerpt(&self.roster, trail, self.wanted.1).ok()?;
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

    /// The fork or the doubled receipt that a phone's vouchers make with the trail.
    pub fn contradiction(&self, Vouchers { receipt, returned }: &Vouchers) -> Option<Evidence> {
        let chains = self.chains.iter();
        let compared =
            chains.flat_map(|one| [one.compare_return(returned), one.compare_receipt(receipt)]);
        let conflicts = compared.filter_map(|compared| match compared {
            Err(BadTrail::Conflict(evidence)) => Some(*evidence),
            _ => None,
        });
        conflicts.max_by_key(|evidence| matches!(evidence, Evidence::Proof(_)))
    }

    /// Whether a chain has all ten steps.
    pub fn is_whole(&self) -> bool {
        self.chains.iter().any(|chain| chain.returned(Hop::ENTRY).is_some())
    }

    pub fn is_young(&self, now: Awake) -> bool {
        now - self.begun < self.roster.params.round() / HEAD_START + self.expected.1 / 2
    }

    /// Whether there is nothing more to wait for.
    pub fn is_ready(&self, now: Awake) -> bool {
        let over =
            self.answered.iter().all(|answered| *answered) || now - self.begun >= self.patience();
        self.is_whole() || over && self.unchecked.is_empty()
    }

    fn patience(&self) -> Duration {
        self.roster.params.rounds(PATIENCE_ROUNDS) + 2 * self.expected.1
    }

    /// Whether asking again would bring nothing more.
    pub fn is_worth_keeping(&self, now: Awake) -> bool {
        let recent = now - self.begun < self.patience() + self.roster.params.rounds(PARTIAL_ROUNDS);
        self.is_whole() || self.settled && recent && !self.chains.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.chains.iter().map(|chain| bytes(chain.trail())).sum::<usize>() + self.trees.bytes()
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
