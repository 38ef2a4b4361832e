//! A journalist at the product's own desk, who sees every tip as it is stored and answers some.
//!
//! A tip that is offered as new a second time is a second showing, whatever has happened between.

use lanternwire_crypto::MixSecret;
use lanternwire_desk::{Desk, Line, Login, ThreadId};
use lanternwire_inbox::Event;
use lanternwire_machine::{Duration, Input, Io, Machine, Steady};
use lanternwire_message::MessageId as LetterId;
use rand::Rng as _;

use super::backups::Backups;
use super::writing;
use crate::stage::OpenError;
use crate::{Backlog, Message, MessageId, Node, Showing, Stage};

/// No run lasts as long as a desk keeps its threads, so any of these breaks a promise.
pub const ERASED: &str = "threads erased before their time";

/// All that reaches desks over their links: pools, listings, notes and letters.
pub const FETCHED: &str = "bytes that desks fetched";

pub struct Journalist {
    stage: Stage,
    node: Node,
    desk: Desk,
    login: Login,
    backups: Backups,
    /// Replies wait for the next poll, as a person would.
    unsent: Vec<(LetterId, ThreadId, String)>,
    /// How many threads the desk had when last asked.
    threads: usize,
    /// The bytes that have come since its last report.
    fetched: u64,
    report_at: Steady,
}

impl Journalist {
    pub fn open(stage: Stage, node: Node, io: &mut Io) -> Result<Self, OpenError> {
        let key = MixSecret::from_bytes(stage.cast.plan.rng(&format!("key of {node}")).random());
        let backups = Backups::open(&stage, node, &key, io)?;
        let (mut desk, login) = Desk::unlock_with(&key, io)?;
        desk.put_to_use();
        let threads = desk.report(&login)?.threads;
        let (unsent, fetched, report_at) = Default::default();
        Ok(Self { stage, node, desk, login, backups, unsent, threads, fetched, report_at })
    }

    fn report(&mut self, is_over: bool, now: Steady) {
        let Some(round) = self.desk.round().filter(|_| now >= self.report_at) else { return };
        self.report_at = now + self.stage.cast.plan.params.round() / 4;
        let threads = self.desk.report(&self.login).expect("nobody removes the staff").threads;
        let erased = std::mem::replace(&mut self.threads, threads).saturating_sub(threads);
        let busy = u64::from(!is_over || !self.desk.is_idle());
        let as_of = (round, now.0.as_millis() as u64);
        self.stage.recorder.with(|record| {
            record.backlog.insert(self.node, Backlog { as_of, in_flight: busy, unsent: busy });
            record.count(FETCHED, std::mem::take(&mut self.fetched));
            if erased > 0 {
                record.count(ERASED, erased as u64);
            }
        });
    }
}

impl Machine for Journalist {
    fn handle(&mut self, input: Input, io: &mut Io) {
        if let Input::Peer { bytes, .. } = &input {
            self.fetched += bytes.len() as u64;
        }
        self.desk.handle(input, io);
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        let Stage { cast, cue, recorder, .. } = &self.stage;
        // The network's round, because this machine's wall clock may be wrong.
        let (all, round) = (cast.rounds_from(0.0, cue), self.desk.round());
        let is_over = all.zip(round).is_some_and(|(all, now)| now >= all.end);
        // As its warning advises. Its folder was put back, since no newsroom here has a second desk.
        if self.desk.line().0 == Line::LeftBehind && self.desk.take_over(&self.login, io).is_ok() {
            recorder.with(|record| record.count("times a desk that was put back took over", 1));
        }
        if !is_over {
            self.backups.tend(&mut self.desk, &self.login, io);
        }
        let unsent = std::mem::take(&mut self.unsent);
        let replies: Vec<_> =
            unsent.iter().map(|(id, to, text)| (*id, *to, text.as_str())).collect();
        if !replies.is_empty() && self.desk.reply_each(&self.login, &replies, io).is_err() {
            recorder.with(|record| record.count("times a desk's disk refused replies", 1));
        }
        let wait = self.desk.poll_and(io, |desk, events, io| {
            if events.is_empty() {
                return false;
            }
            recorder.with(|record| {
                for event in events {
                    match event {
                        Event::Tip(tip) => {
                            // What counts is the text in the desk's store.
                            let Ok((thread, text)) = desk.tip(&self.login, tip.thread.id(), tip.id)
                            else {
                                continue;
                            };
                            if !tip.fresh {
                                record.recover(self.node, text);
                                continue;
                            }
                            let id = record.show(Showing::new(io), text);
                            if let MessageId::Tip(number) = id
                                && !is_over
                                && writing::gets_reply(&cast.plan, number)
                            {
                                let text = writing::text(&cast.plan, MessageId::Reply(number));
                                record.note(MessageId::Reply(number), Message::written(&text, io));
                                let id = LetterId(u128::from(number).to_le_bytes());
                                self.unsent.push((id, thread, text));
                            }
                        }
                        Event::ReplyStored(id) => {
                            let id = MessageId::Reply(u128::from_le_bytes(id.0) as u64);
                            record.note(id, Message::stored(io));
                        }
                        Event::KeysChanged => {}
                    }
                }
            });
            recorder.flush();
            true
        });
        let wait = if self.unsent.is_empty() { wait } else { Duration::ZERO };
        self.report(is_over, io.now.steady);
        wait
    }

    fn status(&self) -> serde_json::Value {
        self.desk.status()
    }
}
