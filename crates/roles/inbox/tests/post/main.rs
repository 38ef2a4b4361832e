//! Mailboxes and inboxes together, under the faults that each must survive.

mod churn;
mod converging;
mod inbox;
mod late;
mod losses;
mod mailbox;
mod pools;
mod readiness;
mod rivals;
mod sizes;
mod slow_line;
mod tables;
mod upload;
mod wipes;
mod withdrawals;

use std::cell::RefCell;
use std::rc::Rc;

use lanternwire_inbox::{Config, DeskKeys, Event, Inbox, Shown};
use lanternwire_machine::{Duration, Input, Io, Machine};
use lanternwire_message::{Cell, MessageId, Payload};
use lanternwire_protocol::{Identity, Params};
use lanternwire_world::{Handle, Place, World};

use lanternwire_rig::newsroom::Rig;

/// An inbox whose events go where no fault reaches, like a journalist's memory.
struct Reader {
    inbox: Inbox,
    events: Rc<RefCell<Vec<Event>>>,
    keys: Rc<RefCell<Keys>>,
}

#[derive(Clone)]
struct Desk {
    node: Handle<Reader>,
    events: Rc<RefCell<Vec<Event>>>,
    keys: Rc<RefCell<Keys>>,
}

#[derive(Default)]
struct Keys {
    stored: Option<DeskKeys>,
    /// Those for its next start. Without any, it starts as its first backup would.
    next: Option<DeskKeys>,
}

impl Machine for Reader {
    fn handle(&mut self, input: Input, io: &mut Io) {
        self.inbox.handle(input, io);
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        if self.inbox.must_reopen() {
            self.inbox.reopen(io).unwrap();
        }
        let wait = self.inbox.poll(io);
        if !self.inbox.events().is_empty() {
            self.keys.borrow_mut().stored = Some(self.inbox.keys().clone());
        }
        self.inbox.show(|events| {
            self.events.borrow_mut().extend_from_slice(events);
            true
        });
        wait
    }

    fn status(&self) -> serde_json::Value {
        self.inbox.status()
    }
}

/// The key of the desk that [`newsroom`] starts.
fn desk_key(rig: &Rig) -> Identity {
    DeskKeys::from_root(&rig.root()).identity().clone()
}

fn newsroom() -> (Rig, Desk) {
    newsroom_with(Params::default())
}

/// With periods of four rounds, and notes of a few kilobytes.
fn quick() -> Params {
    Params { round_ms: 400, slot_rounds: 1, ..Params::default() }
}

/// Has the replica confirm a first contact, and leaves its cells to wait for their period's end.
fn send(rig: &mut Rig, replica: usize, text: &str) -> Vec<Cell> {
    let mut conversation = rig.conversation();
    let tip = rig.write(&mut conversation, text);
    let payloads = rig.cells(&tip);
    assert!(rig.confirms(replica, &payloads));
    let cell = |one| if let Payload::Cell { cell, .. } = one { Some(cell) } else { None };
    payloads.into_iter().filter_map(cell).collect()
}

fn newsroom_with(params: Params) -> (Rig, Desk) {
    with_desk(Rig::new(params))
}

fn with_desk(mut rig: Rig) -> (Rig, Desk) {
    let desk = add_desk(&mut rig, None);
    rig.run(4);
    (rig, desk)
}

fn add_desk(rig: &mut Rig, first: Option<DeskKeys>) -> Desk {
    let events = Rc::<RefCell<Vec<Event>>>::default();
    let (network, root, log) = (rig.coalition.network.clone(), rig.root(), events.clone());
    let keys = Rc::new(RefCell::new(Keys { stored: None, next: first }));
    let held = keys.clone();
    let node = rig.world.add(Place::server(root.id()), move |io| {
        let mut config =
            Config { work_bits: 6, ..Config::new(network.clone(), root.clone()).unwrap() };
        config.keys = held.borrow_mut().next.take().unwrap_or(config.keys);
        Inbox::open(config, io).map(|inbox| Reader {
            inbox,
            events: log.clone(),
            keys: held.clone(),
        })
    });
    Desk { node, events, keys }
}

impl Desk {
    fn tips(&self) -> Vec<Shown> {
        let tip =
            |event: &Event| if let Event::Tip(tip) = event { Some(tip.clone()) } else { None };
        self.events.borrow().iter().filter_map(tip).collect()
    }

    /// Locks and unlocks it, as each command does.
    fn unlock(&self, rig: &mut Rig, rounds: u64) {
        let stored = self.keys.borrow().stored.clone();
        self.keys.borrow_mut().next = stored;
        rig.world.kill(self.node);
        rig.world.start(self.node).unwrap();
        rig.run(rounds);
    }

    fn has_fetched_all(&self, world: &World) -> bool {
        world.get(self.node).unwrap().inbox.has_fetched_all()
    }

    /// The texts shown as new, sorted.
    fn shown(&self) -> Vec<String> {
        let mut texts: Vec<String> = self
            .tips()
            .into_iter()
            .filter(|tip| tip.fresh)
            .map(|tip| tip.text.to_string())
            .collect();
        texts.sort();
        texts
    }

    /// Answers the first tip as a command does, which doesn't wait for the period to end.
    fn reply(&self, rig: &mut Rig, id: u8, text: &str) {
        let thread = self.tips()[0].thread.clone();
        rig.world.with(self.node, |reader, io| {
            reader.inbox.ask(io.now.steady);
            reader
                .inbox
                .reply(&thread, lanternwire_message::Reply::new(MessageId([id; 16]), text))
                .unwrap()
        });
    }

    fn replies_stored(&self) -> usize {
        self.events.borrow().iter().filter(|event| matches!(event, Event::ReplyStored(_))).count()
    }
}
