//! Telling an app what has changed, so that it needn't keep asking.
//!
//! A thread of its own compares what the app could ask for with what it last saw. So no change goes
//! untold whatever made it, and a slow listener holds up no slot. Changes that come together are told as one.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::mpsc;

use lanternwire_forget::wipe_stack;
use lanternwire_node::{Handle, Stopped};

use crate::hosted::Hosted;
use crate::{Newsroom, Status, Thread};

/// None holds a text. Those about a conversation come only while the vault is unlocked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(feature = "bindings", derive(uniffi::Enum))]
pub enum Event {
    /// Something in `status` other than its counts of packets.
    StatusChanged,
    NewsroomsChanged,
    /// It is new, has just been unlocked, has changed or has been deleted.
    ThreadChanged {
        thread: u32,
    },
    /// It follows that conversation's `ThreadChanged`.
    ReplyArrived {
        thread: u32,
    },
}

#[cfg_attr(feature = "bindings", uniffi::export(callback_interface))]
pub trait Listener: Send + Sync {
    /// It is called on a thread of the library's, one event at a time, and may call the `Source`.
    fn on_event(&self, event: Event);
}

/// Keyed hashes of what an app can ask for.
#[derive(Default)]
struct Seen {
    status: u64,
    newsrooms: u64,
    /// Each with its count of replies. `None` while locked.
    threads: Option<BTreeMap<u32, (u64, u32)>>,
}

/// Ends once the phone has stopped, or has another listener.
pub(crate) fn watch(
    node: &Handle<Hosted>,
    nudges: &mpsc::Receiver<()>,
    listener: &dyn Listener,
) -> Result<(), Stopped> {
    let (key, mut before) = (RandomState::new(), Seen::default());
    for () in nudges {
        let (reach, key) = (node.reach()?, key.clone());
        let now = node.with(move |hosted, io| {
            let status = hosted.report(reach, io.now.awake);
            Seen::of(&key, status, hosted.phone.newsrooms(), hosted.phone.threads().ok())
        })?;
        now.since(&before).into_iter().for_each(|event| listener.on_event(event));
        before = now;
        wipe_stack();
    }
    Ok(())
}

impl Seen {
    fn of(
        key: &RandomState,
        status: Status,
        newsrooms: Vec<Newsroom>,
        threads: Option<Vec<Thread>>,
    ) -> Self {
        // Each packet reaches another mailbox, which is no news.
        let news = |is_down: Option<bool>| is_down.filter(|is_down| *is_down);
        let newsroom = |one: Newsroom| Newsroom { mailbox_down: news(one.mailbox_down), ..one };
        let thread = |one: Thread| {
            let one = Thread { mailbox_down: news(one.mailbox_down), ..one };
            (one.id, (hash(key, &one), one.cleared_replies + one.replies()))
        };
        Self {
            status: hash(key, &Status { slots: 0, answered: 0, ..status }),
            newsrooms: hash(key, &Vec::from_iter(newsrooms.into_iter().map(newsroom))),
            threads: threads.map(|all| all.into_iter().map(thread).collect()),
        }
    }

    fn since(&self, before: &Self) -> Vec<Event> {
        let mut events = Vec::new();
        events.extend((self.status != before.status).then_some(Event::StatusChanged));
        events.extend((self.newsrooms != before.newsrooms).then_some(Event::NewsroomsChanged));
        let Some(threads) = &self.threads else { return events };
        let mut gone = before.threads.clone().unwrap_or_default();
        for (&thread, now) in threads {
            let old = gone.remove(&thread);
            events.extend((old != Some(*now)).then_some(Event::ThreadChanged { thread }));
            events.extend(old.filter(|old| old.1 < now.1).map(|_| Event::ReplyArrived { thread }));
        }
        events.extend(gone.into_keys().map(|thread| Event::ThreadChanged { thread }));
        events
    }
}

fn hash(key: &RandomState, value: &impl serde::Serialize) -> u64 {
    key.hash_one(serde_json::to_vec(value).expect("these are plain values"))
}
