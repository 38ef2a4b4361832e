//! The least that a newsroom needs for tips to arrive.

use std::cell::RefCell;
use std::rc::Rc;

use lanternwire_inbox::{Config, DeskKeys, Event, Inbox, Offline, Shown};
use lanternwire_machine::{Duration, Input, Io, Machine};
use lanternwire_protocol::{Identity, MailboxId, Network, Newsroom};
use lanternwire_world::{Handle, Place, World};

/// Each tip that a desk has shown as new, across its restarts.
pub type Tips = Rc<RefCell<Vec<Shown>>>;

/// An inbox that shows each tip as it comes.
pub struct Desk(pub Inbox, Tips);

pub fn add_desk(
    world: &mut World,
    network: &Network,
    root: &Identity,
    work_bits: u8,
    shown: &Tips,
) -> Handle<Desk> {
    let (network, root, shown) = (network.clone(), root.clone(), shown.clone());
    world.add(Place::server(root.id()), move |io| {
        let usual = Config::new(network.clone(), root.clone()).expect("the genesis lists it");
        Inbox::open(Config { work_bits, ..usual }, io).map(|inbox| Desk(inbox, shown.clone()))
    })
}

/// The desk of a root key that the genesis doesn't list.
pub fn add_later_desk(
    world: &mut World,
    network: &Network,
    (mailbox, newsroom): (MailboxId, Newsroom),
    root: &Identity,
    shown: &Tips,
) -> Handle<Desk> {
    let (network, root, shown) = (network.clone(), root.clone(), shown.clone());
    world.add(Place::server(root.id()), move |io| {
        let (network, newsroom, keys) =
            (network.clone(), newsroom.clone(), DeskKeys::from_root(&root));
        let config =
            Config { network, mailbox, newsroom, keys, work_bits: 0, words: Default::default() };
        Inbox::open(config, io).map(|inbox| Desk(inbox, shown.clone()))
    })
}

/// Gives a running inbox the keys of a new desk, which has the root key and no recovery key.
pub fn replace_keys(inbox: &mut Inbox, root: &Identity, io: &mut Io) {
    *inbox.keys_mut() = DeskKeys::generate(root, io.rng);
    let offline = Offline { root: root.clone(), recovery: None };
    *inbox.keys_mut() = inbox.successor(&offline, io.rng).expect("it has heard its mailbox");
}

impl Machine for Desk {
    fn handle(&mut self, input: Input, io: &mut Io) {
        self.0.handle(input, io);
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        if self.0.must_reopen() {
            self.0.reopen(io).expect("its disk is sound");
        }
        let wait = self.0.poll(io);
        self.0.show(|events| {
            self.1.borrow_mut().extend(events.iter().filter_map(|event| match event {
                Event::Tip(tip) if tip.fresh => Some(tip.clone()),
                _ => None,
            }));
            true
        });
        wait
    }

    fn status(&self) -> serde_json::Value {
        self.0.status()
    }
}
