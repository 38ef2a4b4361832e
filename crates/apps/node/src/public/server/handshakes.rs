//! The line in which one thread's new connections wait for their handshakes.
//!
//! Accepting a connection and reading its hello are cheap, and answering the hello is not. The thread
//! does all that its open connections have for it between each few answers, so a surge of new callers
//! hardly delays them. What it can't answer in time is dropped before it has cost anything more.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use lanternwire_machine::{FairQueue, Origin, lock};
use tokio::sync::{Notify, oneshot};

const MOST_WAITING: usize = 1024;
const AT_ONCE: usize = 16;

/// A phone calls another seat after a second, so a later answer would most likely be wasted.
const LONGEST_WAIT: Duration = Duration::from_millis(500);

pub struct Handshakes {
    waiting: Mutex<FairQueue<Origin, (Instant, oneshot::Sender<()>)>>,
    has_come: Notify,
}

impl Default for Handshakes {
    fn default() -> Self {
        Self { waiting: FairQueue::new(MOST_WAITING, MOST_WAITING).into(), has_come: Notify::new() }
    }
}

impl Handshakes {
    /// Waits until this caller's hello may be answered. Addresses take turns. False if it is to be dropped.
    pub async fn wait(&self, origin: Origin) -> bool {
        let (go, turn) = oneshot::channel();
        lock(&self.waiting).push(origin, (Instant::now(), go));
        self.has_come.notify_one();
        turn.await.is_ok()
    }

    /// Runs on the same thread as the connections, for as long as that does.
    pub async fn serve(&self) {
        loop {
            self.has_come.notified().await;
            while self.let_some_go(Instant::now()) {
                tokio::task::yield_now().await;
            }
        }
    }

    /// Returns whether any went. The last few go however long they have waited, since they delay nobody.
    fn let_some_go(&self, now: Instant) -> bool {
        let (mut waiting, mut gone) = (lock(&self.waiting), 0);
        while gone < AT_ONCE
            && let Some((_, (since, go))) = waiting.pop(|_| true)
        {
            let is_wanted = now - since <= LONGEST_WAIT || waiting.len() < AT_ONCE;
            gone += usize::from(is_wanted && go.send(()).is_ok());
        }
        gone > 0
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Poll, Waker};

    use super::*;

    /// Who of these callers may go, and who is dropped, if the thread comes to them this much later.
    fn after(wait: Duration, origins: impl Iterator<Item = u64>) -> [Vec<u64>; 2] {
        let (line, context) = (Handshakes::default(), &mut Context::from_waker(Waker::noop()));
        let mut callers = Vec::from_iter(origins.map(|it| (it, Box::pin(line.wait(Origin(it))))));
        let mut told = [Vec::new(), Vec::new()];
        let mut look = || {
            callers.retain_mut(|(origin, caller)| match caller.as_mut().poll(context) {
                Poll::Ready(goes) => (told[usize::from(!goes)].push(*origin), false).1,
                Poll::Pending => true,
            });
        };
        let began = Instant::now();
        look();
        line.let_some_go(began + wait);
        look();
        told
    }

    #[test]
    fn a_few_go_at_a_time_and_a_flood_from_one_address_keeps_nobody_waiting() {
        let [gone, dropped] = after(Duration::ZERO, std::iter::repeat_n(0, 2000).chain([1]));
        assert_eq!(gone, [&[0; AT_ONCE - 1][..], &[1]].concat());
        assert_eq!(dropped, [0; 2001 - MOST_WAITING]);
    }

    #[test]
    fn a_thread_that_has_fallen_behind_is_rid_of_its_backlog_at_once() {
        let [gone, dropped] = after(Duration::from_secs(3600), 0..1000);
        assert_eq!((gone, dropped.len()), (Vec::from_iter(984..1000), 984));
    }
}
