//! Accounts for every accepted try: delivered, named by a checked verdict, or neither.
//!
//! A try counts as delivered only if the mailbox's sealed answer opened within ten rounds, or a
//! trace shows the mailbox's signature on it. A signature has no time, so those of the second kind
//! that may have been late are also counted apart.

use std::collections::BTreeMap;
use std::sync::Arc;

use lanternwire_client::Ending;
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::{Digest, Epoch, Network, Roster, Round, Schedule, Stall, Step, Verdict};

use crate::fate::Fate;
use crate::{BatchKey, Named, Record};

/// A trace that finds nothing is made again, since whoever holds the trail may have been down.
const TRACES: u8 = 4;

pub struct Accounts {
    network: Network,
    rosters: BTreeMap<Epoch, Roster>,
    /// The last verdict checked. A failed batch gives all its tries the same one.
    last: Option<(Verdict, Option<(BatchKey, Fate)>)>,
    /// How often each open trace has been made, and how its try ended.
    traces: BTreeMap<Digest, (u8, Ended)>,
}

#[derive(Clone, Copy)]
struct Ended {
    /// Within ten rounds.
    in_time: bool,
    /// When its phone had the exit's signed word on its slice, which is a verdict.
    told: Option<Round>,
    /// Its verdict is being fetched from the batch's statements, which show no late delivery.
    is_untraced: bool,
    /// When its phone's wake ended. The phone waited no longer, whatever the lab's trace takes.
    stopped: Option<Round>,
}

impl Accounts {
    pub fn new(network: Network) -> Self {
        Self { network, rosters: BTreeMap::new(), last: None, traces: BTreeMap::new() }
    }

    pub fn learn(&mut self, roster: Roster) {
        self.rosters.insert(roster.epoch, roster);
    }

    /// Gives the packet back if it must be traced.
    pub fn ended(
        &mut self,
        sent: Arc<Sent>,
        ending: &Ending,
        at: Round,
        record: &mut Record,
    ) -> Option<Arc<Sent>> {
        let in_time = at < sent.batch.round + Schedule::DELIVERY_ROUNDS;
        let told = match ending {
            Ending::Batch(verdict) => matches!(**verdict, Verdict::Steps(_)),
            other => matches!(other, Ending::SliceFailed),
        };
        let told = told.then_some(at);
        let is_untraced = matches!(ending, Ending::SliceFailed);
        let ended = Ended { in_time, told, is_untraced, stopped: None };
        let why = match ending {
            Ending::Answered if in_time => {
                record.batches.entry((&sent.batch).into()).or_default().delivered += 1;
                return None;
            }
            Ending::Batch(verdict) if self.settle(&sent, verdict, ended, at, record) => {
                return None;
            }
            Ending::Answered => "traced: answered late",
            Ending::Batch(_) => "traced: no answer, though the batch returned",
            Ending::SliceFailed => "its mailbox was down",
            Ending::Damaged(_) => "traced: its answer was damaged",
            Ending::Unexplained => "traced: no answer and no verdict",
        };
        record.count(why, 1);
        self.traces.insert(sent.digest(0), (1, ended));
        Some(sent)
    }

    /// Takes a try that was late when its phone's wake ended, and must be traced.
    pub fn abandoned(&mut self, sent: &Sent, at: Round, record: &mut Record) {
        let ended = Ended { in_time: false, told: None, is_untraced: false, stopped: Some(at) };
        record.count("traced: late when its wake ended", 1);
        self.traces.insert(sent.digest(0), (1, ended));
    }

    /// Gives the packet back if it must be traced again.
    pub fn traced(
        &mut self,
        sent: Arc<Sent>,
        verdict: Option<&Verdict>,
        at: Round,
        record: &mut Record,
    ) -> Option<Arc<Sent>> {
        let (made, ended) = self.traces.remove(&sent.digest(0))?;
        if verdict.is_some_and(|verdict| self.settle(&sent, verdict, ended, at, record))
            || made >= TRACES
        {
            return None;
        }
        record.count("traced again", 1);
        self.traces.insert(sent.digest(0), (made + 1, Ended { is_untraced: false, ..ended }));
        Some(sent)
    }

    /// Records what a verdict says of a try, if it checks and says anything.
    fn settle(
        &mut self,
        sent: &Sent,
        verdict: &Verdict,
        Ended { in_time, told, is_untraced, stopped }: Ended,
        at: Round,
        record: &mut Record,
    ) -> bool {
        let batch = BatchKey::from(&sent.batch);
        let Some(roster) = self.rosters.get(&batch.epoch) else { return false };
        let known = self.last.take().filter(|(last, _)| last == verdict);
        let check = || (verdict.clone(), Fate::of(&self.network, roster, verdict));
        let (_, fate) = self.last.insert(known.unwrap_or_else(check));
        match fate {
            Some((of, Fate::Delivered(packet))) if *of == batch && *packet == sent.digest(0) => {
                let tries = record.batches.entry(batch).or_default();
                tries.delivered += 1;
                tries.untimed += u64::from(!in_time);
            }
            Some((of, Fate::Named(ends))) if *of == batch => {
                let last = told.filter(|_| adds_little(verdict)).or(stopped).unwrap_or(at);
                let first =
                    || Named { tries: 0, first: at, last, is_untraced, verdict: verdict.clone() };
                let named = record.verdicts.entry((batch, ends.clone())).or_insert_with(first);
                named.is_untraced &= is_untraced;
                named.add(1, at, last);
            }
            _ => return false,
        }
        true
    }
}

/// Whether a trace's verdict only repeats the exit's word, or names a link on the way back.
fn adds_little(verdict: &Verdict) -> bool {
    match verdict {
        Verdict::Steps(account) => account.trail.steps() >= Step::DELIVERED.number(),
        Verdict::Stalled { stall, .. } => matches!(**stall, Stall::Slice(..)),
        _ => false,
    }
}
