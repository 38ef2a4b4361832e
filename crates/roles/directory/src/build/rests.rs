//! Who rests in the next document.
//!
//! Invariant: a relay rests without its other end only once it is suspended, or for a lapse or a
//! setback of its own that it has not answered for before. Any other dispute costs both ends alike.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_protocol::{Epoch, HOPS, Mishap, NodeId, Round, Setback, Standing};

use super::Grounds;
use crate::item::Subject;
use crate::{Item, Ledger, Membership, Record, Rest, Settled, Term};

/// Follows the sanctions, for a directory that `starts` in that round.
pub(super) fn apply(ledger: &Ledger, grounds: &Grounds, starts: Round, record: &mut Record) {
    let (setbacks, were_most_cut_off) =
        (setbacks(ledger, grounds), were_most_cut_off(ledger, grounds));
    let judge = Judge { ledger, now: grounds.round, starts, setbacks, were_most_cut_off };
    for rest in std::mem::take(&mut record.rests.resting) {
        if starts < rest.until {
            judge.review(rest, record);
        }
    }
    judge.note_lapses(record);
    let until = judge.longest();
    for quarrel in &grounds.quarrels {
        let ([relay, other], round) = (quarrel.ends, quarrel.round);
        let rest = Rest { relay, with: Some(other), round, until };
        // A relay pleads for each place that its trouble may reach. If a plea for an old place
        // counted, one obstructor could go from one such relay to the next, and rest them all.
        let began = ledger.roster_of(quarrel.epoch).map(|roster| roster.starts);
        let counts = |end: NodeId, setback @ Setback { batch, .. }: &Setback| {
            let is_over = ledger.rulebook.is_over(ledger.roster(), setback, round)
                && grounds.has_signed(ledger, end, quarrel);
            !is_over
                && (!judge.is_strict()
                    || batch.epoch >= quarrel.epoch
                    || Some(batch.round) >= began)
        };
        if record.is_open(quarrel) && !judge.excuse(rest, counts, record) {
            ledger.rulebook.rest(&judge, rest, record);
        }
    }
    cap(ledger, grounds, record);
    let has_ended = |epoch: Epoch| ledger.roster_of(epoch).is_none();
    let matters = |one: &Settled| one.restored.max(one.watched) > grounds.round;
    record.rests.settled.retain(|one| !has_ended(one.epoch) || matters(one));
}

pub struct Judge<'a> {
    pub ledger: &'a Ledger,
    pub now: Round,
    starts: Round,
    /// Each relay's setbacks that are not spent. Reports may hold different ones.
    setbacks: BTreeMap<NodeId, Vec<Setback>>,
    were_most_cut_off: bool,
}

impl Judge<'_> {
    /// Lists again what is left of a rest. An end that is found at fault frees the other, and so
    /// does one whose setback comes late. A suspension is no way to shorten one's own rest.
    fn review(&self, rest: Rest, record: &mut Record) {
        // A relay that was cut off says so before its dispute is heard. Later it may only be that
        // the witnesses were away, which would free every obstructor. An earlier setback has been
        // heard too, and was found to be about another place.
        let counts_late = |_, one: &Setback| {
            let is_idle = one.cause == Mishap::CutOff || one.batch.round < rest.round;
            one.batch.round <= rest.round + Rest::ROUNDS && !(self.is_strict() && is_idle)
        };
        let members: Vec<_> = rest.ends().filter_map(|end| record.member(end)).collect();
        if members.iter().any(|one| one.standing != Standing::Good) {
            let suspended = members.iter().filter(|one| one.is_suspended());
            let alone: Vec<_> = suspended.map(|one| rest.alone(one.id)).collect();
            record.rests.resting.extend(alone);
            self.acquit(rest, record);
        } else if rest.with.is_some() && self.excuse(rest, counts_late, record) {
            self.acquit(rest, record);
        } else {
            record.rests.resting.push(rest);
        }
    }

    /// A pair's rest that ends early is not held against the end that it frees.
    fn acquit(&self, rest: Rest, record: &mut Record) {
        if rest.with.is_some() && self.is_strict() {
            let freed = Vec::from_iter(rest.ends().filter(|end| record.rests.of(*end).is_none()));
            for one in record.rests.settled.iter_mut().filter(|one| freed.contains(&one.relay)) {
                one.restored = one.restored - self.memory();
            }
        }
    }

    /// Whether every plea costs a rest, which none did before rules 5.
    fn is_strict(&self) -> bool {
        self.ledger.rulebook.rules().has_fifth_layout()
    }

    /// The end of a long rest.
    fn longest(&self) -> Round {
        self.ledger.roster().due() + Rest::TERMS * self.ledger.roster().term_rounds()
    }

    /// The rounds for which one rest is remembered.
    fn memory(&self) -> u64 {
        Rest::MEMORY_MS.div_ceil(self.ledger.network().round_ms())
    }

    /// Begins a rest: a short one, unless an end's last is still remembered. Both ends get the same,
    /// or a fresh hostile relay could keep an honest one out for longer than itself.
    pub fn begin(&self, rest: Rest, record: &mut Record) {
        let mut is_first = true;
        for end in rest.ends() {
            let Settled { restored, .. } = self.settle(end, record);
            is_first &= *restored <= self.now;
            *restored = (self.now + self.memory()).min(*restored).max(self.now) + self.memory();
        }
        let rounds = self.ledger.roster().term_rounds();
        let drawn = self.ledger.roster().due() - rounds;
        let until = match is_first {
            true => rest.until.min(drawn + Term::short_rest((self.starts - drawn.0).0, rounds)),
            false => rest.until.max(self.starts + Rest::LONG_ROUNDS),
        };
        record.rests.resting.push(Rest { until, ..rest });
    }

    /// Whether an end has had a setback that `counts`, and accounts for the dispute.
    fn excuse(
        &self,
        rest: Rest,
        counts: impl Fn(NodeId, &Setback) -> bool,
        record: &mut Record,
    ) -> bool {
        let pleads = |end: &NodeId| {
            let mut all = self.setbacks.get(end).into_iter().flatten();
            all.any(|one| one.batch.round >= rest.round - Rest::ROUNDS && counts(*end, one))
        };
        let pleaders: Vec<_> = rest.ends().filter(pleads).collect();
        pleaders.iter().for_each(|relay| self.ledger.rulebook.plead(self, rest, *relay, record));
        !pleaders.is_empty()
    }

    /// A relay that pleads rests alone, so no plea keeps an obstructor placed. It is never suspended,
    /// since anyone who can flood its line can bring a setback about. A plea that most relays make
    /// is about the witnesses, so it is spent and nobody rests.
    pub fn plead(&self, rest: Rest, relay: NodeId, record: &mut Record) {
        self.settle(relay, record).answered = self.ledger.epoch();
        let was_only_cut_off = self.setbacks[&relay].iter().all(|one| one.cause == Mishap::CutOff);
        match self.ledger.record().rests.of(relay).filter(|begun| **begun == rest) {
            Some(begun) => record.rests.resting.push(begun.alone(relay)),
            None if was_only_cut_off && self.were_most_cut_off => {}
            None => self.begin(rest.alone(relay), record),
        }
    }

    /// Watches each relay that this document lets off a lapse.
    fn note_lapses(&self, record: &mut Record) {
        let judged = |id| self.ledger.record().member(id).map(|one| one.judged);
        let has_lapsed = |one: &&Membership| {
            one.standing == Standing::Good && judged(one.id) != Some(one.judged)
        };
        let lapsed: Vec<_> = record.members.iter().filter(has_lapsed).map(|one| one.id).collect();
        if self.ledger.rulebook.rules().has_fourth_layout() {
            lapsed.into_iter().for_each(|relay| self.watch(relay, record));
        }
    }

    pub fn is_watched(&self, relay: NodeId) -> bool {
        self.ledger.record().rests.settled(relay).is_some_and(|one| self.now < one.watched)
    }

    /// A relay has answered for a lapse alone. If it had only just done so, it takes a short rest.
    pub fn watch(&self, relay: NodeId, record: &mut Record) {
        let (round, until) =
            (self.now, self.ledger.roster().due().min(self.starts + Rest::SHORT_ROUNDS));
        let settled = self.settle(relay, record);
        (settled.answered, settled.watched) = (self.ledger.epoch(), until);
        if self.is_watched(relay) && self.starts < until && record.rests.of(relay).is_none() {
            record.rests.resting.push(Rest { relay, with: None, round, until });
        }
    }

    /// Notes that a relay has answered for every dispute so far.
    pub fn settle<'a>(&self, relay: NodeId, record: &'a mut Record) -> &'a mut Settled {
        let (all, epoch) = (&mut record.rests.settled, self.ledger.epoch());
        let at = all.binary_search_by_key(&relay, |one| one.relay).unwrap_or_else(|at| {
            let (answered, watched, restored) = Default::default();
            all.insert(at, Settled { relay, epoch, answered, watched, restored });
            at
        });
        all[at].epoch = epoch;
        &mut all[at]
    }
}

impl Rest {
    pub fn alone(self, relay: NodeId) -> Self {
        Self { relay, with: None, ..self }
    }
}

fn setbacks(ledger: &Ledger, grounds: &Grounds) -> BTreeMap<NodeId, Vec<Setback>> {
    let mut all: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (subject, item) in &grounds.items {
        if let (Subject::Setback(relay), Item::Setback(setback)) = (subject, item)
            && ledger
                .record()
                .rests
                .settled(*relay)
                .is_none_or(|one| one.answered < setback.body.batch.epoch)
        {
            all.entry(*relay).or_default().push(setback.body.clone());
        }
    }
    all
}

/// Whether over half of the placed relays say that they lately lost the witnesses. Hostile ones are
/// too few to bring that about.
pub(super) fn were_most_cut_off(ledger: &Ledger, grounds: &Grounds) -> bool {
    let pleader = |(subject, item): &(Subject, &Item)| match (subject, item) {
        (Subject::Setback(relay), Item::Setback(one)) if one.body.cause == Mishap::CutOff => {
            Some(*relay)
        }
        _ => None,
    };
    let pleaders = BTreeSet::from_iter(grounds.items.iter().filter_map(pleader));
    2 * pleaders.len() > ledger.roster().cascades.len() * HOPS
}

/// Ends the oldest rests until at most two thirds of the relays that could serve are resting, and
/// the others can make a cascade.
fn cap(ledger: &Ledger, grounds: &Grounds, record: &mut Record) {
    let serves =
        |one: &&Membership| one.standing == Standing::Good && grounds.live.contains_key(&one.id);
    let serving = record.members.iter().filter(serves);
    let operators: BTreeMap<_, _> =
        serving.map(|one| (one.id, ledger.rulebook.name(&one.operator))).collect();
    let mut free = operators.clone();
    record.rests.relays().for_each(|relay| _ = free.remove(&relay));
    record.rests.resting.retain(|rest| {
        let is_enough = 3 * free.len() >= operators.len()
            && free.values().collect::<BTreeSet<_>>().len() >= HOPS;
        let back = rest.ends().filter_map(|end| Some((end, operators.get(&end)?.clone())));
        let back: Vec<_> = back.filter(|_| !is_enough).collect();
        let stays = back.is_empty();
        free.extend(back);
        stays
    });
}
