//! Telling an app what has changed, so that it needn't keep asking.
//!
//! A thread of its own compares what the app could ask for with what it last saw. So no change goes
//! untold whatever made it, and a slow listener holds up no slot. Changes that come together are told as one.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Condvar, Mutex, mpsc};
use std::time::Duration;

use lanternwire_forget::wipe_stack;
use lanternwire_machine::lock;
use lanternwire_node::{Handle, Stopped};

use crate::hosted::Hosted;
use crate::{Newsroom, Status, Thread};

/// How long an ending program waits for a listener that doesn't return.
const LAST_CALL: Duration = Duration::from_secs(5);

static CALLS: Mutex<Calls> = Mutex::new(Calls { under_way: 0, have_ended: false });
static RETURNED: Condvar = Condvar::new();

/// The calls that the library's threads make into the app, for all of its phones.
struct Calls {
    under_way: usize,
    have_ended: bool,
}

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
    /// It follows that conversation's `ThreadChanged`. An unlock brings one if any reply is unseen.
    ReplyArrived {
        thread: u32,
    },
}

#[cfg_attr(feature = "bindings", uniffi::export(callback_interface))]
pub trait Listener: Send + Sync {
    /// It is called on a thread of the library's, one event at a time, and may call the `Source`.
    /// If it throws, later events still come.
    fn on_event(&self, event: Event);
}

/// Keyed hashes of what an app can ask for.
#[derive(Default)]
struct Seen {
    status: u64,
    newsrooms: u64,
    /// Each with its counts of replies and of unseen ones. `None` while locked.
    threads: Option<BTreeMap<u32, (u64, u32, u32)>>,
}

/// Ends once the phone has stopped, or has another listener.
pub(crate) fn watch(
    node: &Handle<Hosted>,
    nudges: &mpsc::Receiver<()>,
    listener: Box<dyn Listener>,
) {
    tell_changes(node, nudges, &*listener).ok();
    call_app(move || drop(listener));
}

/// For a program that is ending: once this returns, no listener of any phone is called again. The
/// Python module calls it by itself, since a call into an interpreter that is closing aborts it.
#[cfg_attr(feature = "bindings", uniffi::export)]
pub fn end_events() {
    let mut calls = lock(&CALLS);
    calls.have_ended = true;
    drop(RETURNED.wait_timeout_while(calls, LAST_CALL, |calls| calls.under_way > 0));
}

/// An exception in the app arrives as a panic.
fn call_app(call: impl FnOnce()) {
    match &mut *lock(&CALLS) {
        // To drop what it holds would call the app too.
        Calls { have_ended: true, .. } => return std::mem::forget(call),
        Calls { under_way, .. } => *under_way += 1,
    }
    catch_unwind(AssertUnwindSafe(call)).ok();
    lock(&CALLS).under_way -= 1;
    RETURNED.notify_all();
}

fn tell_changes(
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
        now.since(&before).into_iter().for_each(|event| call_app(|| listener.on_event(event)));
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
            (one.id, (hash(key, &one), one.cleared_replies + one.replies(), one.unseen))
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
            let has_arrived = old.map_or(now.2 > 0, |old| old.1 < now.1);
            events.extend(has_arrived.then_some(Event::ReplyArrived { thread }));
        }
        events.extend(gone.into_keys().map(|thread| Event::ThreadChanged { thread }));
        events
    }
}

fn hash(key: &RandomState, value: &impl serde::Serialize) -> u64 {
    key.hash_one(serde_json::to_vec(value).expect("these are plain values"))
}
