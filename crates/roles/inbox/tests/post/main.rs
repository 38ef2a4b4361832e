//! Mailboxes and inboxes together, under the faults that each must survive.

mod inbox;
mod mailbox;

use std::cell::RefCell;
use std::rc::Rc;

use lanternwire_inbox::{Config, Event, Inbox, Shown};
use lanternwire_machine::{Duration, Input, Io, Machine};
use lanternwire_message::MessageId;
use lanternwire_protocol::Params;
use lanternwire_world::{Handle, Place};

use lanternwire_rig::newsroom::Rig;

/// An inbox whose events go where no fault reaches, like a journalist's memory.
struct Reader {
    inbox: Inbox,
    events: Rc<RefCell<Vec<Event>>>,
}

#[derive(Clone)]
struct Desk {
    node: Handle<Reader>,
    events: Rc<RefCell<Vec<Event>>>,
}

impl Machine for Reader {
    fn handle(&mut self, input: Input, io: &mut Io) {
        self.inbox.handle(input, io);
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        let wait = self.inbox.poll(io);
        if self.inbox.events().iter().any(|event| matches!(event, Event::LettersLost)) {
            for event in self.events.borrow().iter() {
                if let Event::Tip(tip) = event {
                    self.inbox.mend(&tip.thread, &[], &[]);
                }
            }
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

fn newsroom() -> (Rig, Desk) {
    newsroom_with(Params::default())
}

fn newsroom_with(params: Params) -> (Rig, Desk) {
    let (mut rig, events) = (Rig::new(params), Rc::<RefCell<Vec<Event>>>::default());
    let (network, root, log) = (rig.coalition.network.clone(), rig.root(), events.clone());
    let node = rig.world.add(Place::server(root.id()), move |io| {
        let config = Config { work_bits: 6, ..Config::new(network.clone(), root.clone()).unwrap() };
        Inbox::open(config, io).map(|inbox| Reader { inbox, events: log.clone() })
    });
    rig.run(4);
    (rig, Desk { node, events })
}

impl Desk {
    fn tips(&self) -> Vec<Shown> {
        let tip =
            |event: &Event| if let Event::Tip(tip) = event { Some(tip.clone()) } else { None };
        self.events.borrow().iter().filter_map(tip).collect()
    }

    /// The texts shown as new, sorted.
    fn shown(&self) -> Vec<String> {
        let mut texts: Vec<String> =
            self.tips().into_iter().filter(|tip| tip.fresh).map(|tip| tip.text).collect();
        texts.sort();
        texts
    }

    /// Answers the first tip.
    fn reply(&self, rig: &mut Rig, id: u8, text: &str) {
        let thread = self.tips()[0].thread.clone();
        rig.world.with(self.node, |reader, _| {
            reader
                .inbox
                .reply(&thread, lanternwire_message::Reply::new(MessageId([id; 16]), text))
                .unwrap()
        });
    }

    /// A reply that goes again, in another niche, counts again.
    fn replies_stored(&self) -> usize {
        self.events.borrow().iter().filter(|event| matches!(event, Event::ReplyStored(_))).count()
    }
}
