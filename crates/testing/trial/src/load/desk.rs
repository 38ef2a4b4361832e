//! A journalist who reads every tip as it comes, on the real inbox, and answers some.
//!
//! As in the product's desk, showing a tip is a synced commit to the desk's own disk. A tip that is
//! offered again after a crash is the same showing. After the disk is lost, it is a second one.

use std::collections::btree_map::{BTreeMap, Entry};

use lanternwire_inbox::{Event, Inbox};
use lanternwire_machine::{Duration, Input, Io, Machine, Steady};
use lanternwire_message::MessageId as LetterId;
use lanternwire_store::{Error, Journal};

use super::writing;
use crate::{Backlog, Message, MessageId, Node, Record, Showing, Stage};

pub struct Desk {
    stage: Stage,
    node: Node,
    inbox: Inbox,
    journal: Journal<(LetterId, Showing)>,
    /// Tips in the journal that the inbox may still offer.
    committed: BTreeMap<LetterId, Showing>,
    report_at: Steady,
}

impl Desk {
    pub fn open(stage: Stage, node: Node, inbox: Inbox, io: &mut Io) -> Result<Self, Error> {
        let mut committed = BTreeMap::new();
        let journal = Journal::open(io.disk, "showings", 1, |_, one| committed.extend([one]))?;
        Ok(Self { stage, node, inbox, journal, committed, report_at: Steady::default() })
    }

    /// Commits the tips that the inbox offers, and leaves them on offer.
    fn commit(&mut self, io: &mut Io) -> Result<(), Error> {
        let mut offered = Vec::new();
        self.inbox.show(io, |events| {
            offered.extend(events.iter().filter_map(|event| match event {
                Event::Tip(tip) if tip.fresh => Some(tip.id),
                _ => None,
            }));
            false
        });
        for id in offered {
            if let Entry::Vacant(entry) = self.committed.entry(id) {
                let showing = Showing::new(io);
                self.journal.append(io.disk, &(id, showing))?;
                entry.insert(showing);
            }
        }
        self.journal.sync(io.disk)
    }
}

impl Machine for Desk {
    fn handle(&mut self, input: Input, io: &mut Io) {
        self.inbox.handle(input, io);
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        let wait = self.inbox.poll(io);
        if self.commit(io).is_err() {
            return wait;
        }
        let Stage { cast, cue, recorder, .. } = &self.stage;
        // The network's round, because this machine's wall clock may be wrong.
        let round = self.inbox.summary().round;
        let is_over =
            cast.rounds_from(0.0, cue).zip(round).is_some_and(|(all, now)| now >= all.end);
        let mut replies = Vec::new();
        let mut see = |event: &Event, record: &mut Record| match event {
            Event::Tip(tip) if tip.fresh => {
                let showing = self.committed.remove(&tip.id).expect("it was just committed");
                if let MessageId::Tip(number) = record.show(showing, &tip.text)
                    && !is_over
                    && writing::gets_reply(&cast.plan, number)
                {
                    let text = writing::text(&cast.plan, MessageId::Reply(number));
                    record.note(MessageId::Reply(number), Message::of(&text));
                    replies.push((tip.thread.clone(), number, text));
                }
            }
            Event::ReplyStored(id) => {
                let stored = Message { confirmed: true, ..Message::default() };
                record.note(MessageId::Reply(u128::from_le_bytes(id.0) as u64), stored);
            }
            Event::Tip(_) | Event::KeysChanged | Event::LettersLost => {}
        };
        self.inbox.show(io, |events| {
            recorder.with(|record| events.iter().for_each(|event| see(event, record)));
            recorder.flush();
            true
        });
        for (thread, number, text) in replies {
            let id = LetterId(u128::from(number).to_le_bytes());
            self.inbox.reply(&thread, id, &text).expect("a reply is neither empty nor too long");
        }
        if let Some(round) = round.filter(|_| io.now.steady >= self.report_at) {
            self.report_at = io.now.steady + cast.plan.params.round() / 4;
            let busy = u64::from(!is_over || !self.inbox.is_idle());
            let as_of = (round, io.now.steady.0.as_millis() as u64);
            let backlog = Backlog { as_of, in_flight: busy, unsent: busy };
            recorder.with(|record| record.backlog.insert(self.node, backlog));
        }
        wait
    }

    fn status(&self) -> serde_json::Value {
        self.inbox.status()
    }
}
