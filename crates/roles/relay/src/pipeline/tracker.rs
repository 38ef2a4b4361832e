//! Where each of the cascade's recent batches stands, whether or not it has come to this hop. See
//! "Ten steps" in `docs/spec/rounds.md`.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use lanternwire_evidence::{BadTrail, Chain, check_evidence};
use lanternwire_machine::{Duration, NodeId};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{BatchId, Placard, Round, Says, Schedule, Step, Trail, Word};
use lanternwire_signer::Record;

use super::event::Event;
use super::tracked::Tracked;
use crate::node::{Cx, Place};

pub struct Tracker {
    place: Place,
    batches: BTreeMap<BatchId, Tracked>,
    events: Vec<Event>,
}

impl Tracker {
    pub fn new(place: Place) -> Self {
        Self { place, batches: BTreeMap::new(), events: Vec::new() }
    }

    pub fn take_events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.events)
    }

    pub fn get(&self, batch: &BatchId) -> Option<&Tracked> {
        self.batches.get(batch)
    }

    /// The oldest first.
    pub fn all(&self) -> impl DoubleEndedIterator<Item = &Tracked> {
        self.batches.values()
    }

    /// Changes what is known of a recent batch. A process that started after the batch's time
    /// follows it no more, or anyone could show it half of a chain and get a notice.
    fn update<T>(
        &mut self,
        batch: BatchId,
        cx: &mut Cx,
        change: impl FnOnce(&mut Tracked, &Place, &mut Cx) -> T,
    ) -> Option<T> {
        let tracked = match self.batches.entry(batch) {
            Entry::Occupied(held) => held.into_mut(),
            Entry::Vacant(_) if !is_recent(batch.round, cx.round) => return None,
            Entry::Vacant(_)
                if cx.node.began_before_start(Schedule::last_held(batch.round) + 1) =>
            {
                return None;
            }
            Entry::Vacant(free) => free.insert(Tracked::open(&self.place, batch, cx)?),
        };
        let changed = change(tracked, &self.place, cx);
        tracked.advance(&self.place, &mut self.events, cx);
        Some(changed)
    }

    /// Follows a batch that an earlier run signed for.
    pub fn recall(&mut self, batch: BatchId, cx: &mut Cx) {
        self.update(batch, cx, |tracked, place, cx| place.tell_mates(&tracked.newest(), cx));
    }

    /// Takes the chain that this relay builds on, in place of any other version. A relay that signs
    /// twice can then mislead no hop about that hop's own links.
    pub fn adopt(&mut self, chain: &Chain, cx: &mut Cx) {
        let compared = self.update(*chain.batch(), cx, |tracked, _, _| {
            let compared = tracked.chain.compare(chain);
            if compared.is_err() || chain.trail().steps() > tracked.chain.trail().steps() {
                tracked.chain = chain.without_lists();
            }
            compared
        });
        if let Some(Err(BadTrail::Conflict(evidence))) = compared {
            self.events.push(Event::Caught(*evidence));
        }
    }

    /// Takes steps from a mate or a witness. If they are the `newest` that a mate holds, it is sent
    /// any later ones. If they leave a gap, it is asked for those before.
    pub fn hear(
        &mut self,
        from: NodeId,
        (steps, is_newest): (Trail, bool),
        cx: &mut Cx,
    ) -> Result<(), BadTrail> {
        let heard = self.update(steps.batch, cx, |tracked, place, cx| {
            let newest = steps.newest();
            // An honest mate's step may follow from another version of one that is held. The reply
            // shows it this relay's version, which exposes the fork.
            let heard = tracked.hear(place, steps, cx).map_err(|bad| match bad {
                BadTrail::Unlinked(_) => BadTrail::Gap,
                other => other,
            });
            match place.hop_of(from) {
                Some(_) if matches!(heard, Err(BadTrail::Gap)) => cx.send(from, &tracked.newest()),
                Some(_) if is_newest && matches!(heard, Err(BadTrail::Conflict(_))) => {
                    cx.send(from, &Message::Steps(Box::new(tracked.chain.statements())))
                }
                Some(hop) if is_newest => tracked.help((from, hop), newest, cx),
                _ => {}
            }
            heard
        });
        heard.unwrap_or(Ok(()))
    }

    /// At the second hop, expects the batches that a placard promises, until one takes them back.
    /// No relay stands before the entry to notice that it has stopped.
    pub fn expect(&mut self, placard: &Placard, cx: &mut Cx) {
        for part in 0..BatchId::MAX_PARTS {
            let batch = BatchId { part, ..placard.batch };
            let is_promised = match placard.says {
                Says::Open(offer) if part < offer.parts => true,
                Says::Closed if batch >= placard.batch && self.batches.contains_key(&batch) => {
                    false
                }
                _ => continue,
            };
            self.update(batch, cx, |tracked, _, _| tracked.is_promised = is_promised);
        }
    }

    /// Takes a notice about a link between two relays, or a refusal.
    pub fn take_word(&mut self, batch: BatchId, word: Word, cx: &mut Cx) {
        let named = self.update(batch, cx, |tracked, place, cx| {
            tracked.wants(&word).then_some(())?;
            if check_evidence(&place.roster, &word.clone().into()).is_err() {
                cx.node.totals.bad_messages += 1;
                return None;
            }
            tracked.note(word.clone());
            match word {
                Word::Notice(one) => {
                    Some(one.body.hop).filter(|_| one.body.against() == Some(place.hop))
                }
                Word::Refusal(refusal) => {
                    if cx.page(&batch).refusal(refusal.body.hop).is_none() {
                        cx.note(Record::Refusal(refusal));
                    }
                    None
                }
            }
        });
        self.events.extend(named.flatten().map(Event::Named));
    }

    /// Runs the timers. Gives the steps for which a reminder is due.
    pub fn poll(&mut self, cx: &mut Cx) -> (Vec<(BatchId, Step)>, Duration) {
        self.start_timers(cx);
        let (mut wanted, mut wait) = (Vec::new(), Duration::MAX);
        for (batch, tracked) in &mut self.batches {
            wait = wait.min(tracked.poll(&self.place, &mut self.events, cx));
            wanted.extend(tracked.wanted(cx).map(|step| (*batch, step)));
        }
        (wanted, wait)
    }

    /// A link finishes one round, and then carries the oldest that waits. So a hostile hop that lets
    /// several go at once can't have a later link blamed for the time that they spend in line.
    ///
    /// A call's clock is read before its work, and its messages leave after. So a timer starts here,
    /// and not where it is set, and charges nobody for that work.
    fn start_timers(&mut self, cx: &Cx) {
        // The entry has until its round is over.
        let due = self.batches.iter_mut().filter(|(batch, _)| batch.round < cx.round);
        let running = due.filter_map(|(batch, tracked)| Some((batch.round, tracked.running()?)));
        let mut running = Vec::from_iter(running);
        running.sort_by_key(|(round, (step, timer))| (*step, !timer.has_started(), *round));
        for line in running.chunk_by_mut(|(_, one), (_, other)| one.0 == other.0) {
            let first = line[0].0;
            let ahead = line.iter_mut().filter(|(round, _)| *round == first);
            ahead.for_each(|(_, (_, timer))| timer.start(cx.io.now.awake));
        }
    }

    pub fn forget_old(&mut self, now: Round) {
        self.batches.retain(|batch, _| is_recent(batch.round, now));
    }
}

/// A round ahead may have a placard. Further ones are left by a clock that witnesses have put back.
fn is_recent(round: Round, now: Round) -> bool {
    round <= now + 2 && now <= round + Schedule::RECENT_ROUNDS
}
