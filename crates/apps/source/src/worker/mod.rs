//! The driver that runs a phone in a browser's worker, and its page beside it.
//!
//! `bindings/web/src/worker.ts` is the host: it has the timers, `fetch` and IndexedDB. After it has
//! told the driver anything, it calls for a turn.

mod calls;
mod clock;
mod disk;
mod exports;
pub mod slow;

use std::cell::RefCell;
use std::convert::Infallible;
use std::time::Duration;

use lanternwire_machine::{Action, Input, Io, Machine, Rng};
use lanternwire_protocol::Network;
use lanternwire_transport::reach::Reach;
use rand::SeedableRng;
use tokio::sync::Notify;
use wasm_bindgen::prelude::*;

use self::calls::Calls;
use self::clock::Clock;
use self::disk::BlockDisk;
use crate::hosted::Hosted;
use crate::{Handset, SourceError};

#[wasm_bindgen(js_namespace = host)]
extern "C" {
    fn store(file: &str, index: usize, block: Option<Vec<u8>>);
}

thread_local! {
    static DRIVER: RefCell<Option<Driver>> = const { RefCell::new(None) };
    static CHECKS: RefCell<Vec<Box<dyn Fn() -> bool>>> = const { RefCell::new(Vec::new()) };
}

static TURNS: Notify = Notify::const_new();

struct Driver {
    hosted: Hosted,
    calls: Calls,
    lent: Lent,
}

/// What an [`Io`] is made of.
struct Lent {
    clock: Clock,
    disk: BlockDisk,
    rng: Rng,
    actions: Vec<Action>,
}

impl Lent {
    fn io(&mut self) -> Io<'_> {
        let Self { clock, disk, rng, actions } = self;
        Io { now: clock.read(), disk, rng, actions }
    }
}

/// The worker's one phone, with the calls that a node's handle has.
pub struct Running(());

impl Running {
    fn start(network: Network, disk: BlockDisk) -> Result<Self, SourceError> {
        let calls = Calls::new(&network);
        let mut lent = Lent { clock: Clock::new(), disk, rng: Rng::from_os_rng(), actions: vec![] };
        let phone = Handset::open(network, &mut lent.io()).map_err(SourceError::system)?;
        DRIVER.set(Some(Driver { hosted: Hosted::new(phone, false, None), calls, lent }));
        Ok(Self(()))
    }

    pub fn with<R>(&self, work: impl FnOnce(&mut Hosted, &mut Io) -> R) -> Result<R, Infallible> {
        Ok(drive(|driver| work(&mut driver.hosted, &mut driver.lent.io())))
    }

    pub fn reach(&self) -> Result<Reach, Infallible> {
        Ok(drive(|driver| driver.calls.contact.reach(driver.lent.clock.read().awake)))
    }

    pub fn forget_network(&self) -> Result<(), Infallible> {
        drive(|driver| driver.calls.forget_network(driver.lent.clock.read().awake));
        Ok(())
    }
}

fn drive<R>(work: impl FnOnce(&mut Driver) -> R) -> R {
    DRIVER.with_borrow_mut(|driver| work(driver.as_mut().expect("the phone has started")))
}

impl Driver {
    fn turn(&mut self) -> Duration {
        let Self { hosted, calls, lent } = self;
        for call in std::mem::take(&mut calls.ended) {
            hosted.handle(Input::Ended { call }, &mut lent.io());
        }
        let wait = hosted.poll(&mut lent.io());
        lent.disk.flush(|file, index, block| store(file, index, block.map(Vec::from)));
        lent.actions.drain(..).for_each(|action| calls.perform(action));
        lent.clock.allowed = if calls.ended.is_empty() { wait } else { Duration::ZERO };
        lent.clock.allowed
    }
}

/// Returns how long it is until the next is due.
fn turn() -> Duration {
    CHECKS.with_borrow_mut(|checks| checks.retain(|check| check()));
    let wait = drive(Driver::turn);
    TURNS.notify_waiters();
    wait
}

pub async fn next_turn() {
    TURNS.notified().await;
}

/// Calls `check` in each turn, until it returns false. An open vault has a turn on every beat.
pub fn watch(check: impl Fn() -> bool + 'static) {
    CHECKS.with_borrow_mut(|checks| checks.push(Box::new(check)));
}
