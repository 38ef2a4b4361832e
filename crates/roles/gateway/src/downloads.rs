//! Responses that cost far more than their requests: directories, keys, trails and the signed time.
//!
//! They share one rate, in which addresses take turns, so that they leave most of the line to packets.

use lanternwire_machine::{Bytes, Duration, FairQueue, Metered, Origin, Rate, Steady};
use lanternwire_protocol::wire::{Decline, Request};

use crate::service::{Caller, Cx};

/// Requests that may wait: in all, and from one address.
const QUEUE: (usize, usize) = (8192, 256);
/// Half of a gigabit line.
const RATE: Rate = Rate::new(64 << 20, Duration::from_millis(250));
/// One poll serves no more than this before packets get their turn.
const BYTES_A_POLL: usize = 1 << 20;

pub enum Download {
    /// One that the gateway answers itself, once its turn has come.
    Own(Request),
    Fetched(Bytes),
}

/// Each with the time after which its caller may have left, and an answer would be wasted.
pub struct Downloads(Metered<Origin, (Caller, Download, Steady)>);

impl Default for Downloads {
    fn default() -> Self {
        Self(Metered { queue: FairQueue::new(QUEUE.0, QUEUE.1), rate: RATE })
    }
}

impl Downloads {
    pub fn open(&self) -> usize {
        self.0.queue.len()
    }

    pub fn push(&mut self, caller: Caller, download: Download, cx: &mut Cx) -> Result<(), Decline> {
        let now = cx.io.now.steady;
        if caller.crowded && !self.0.rate.has_room(now) {
            return Err(Decline::Busy);
        }
        let waiting = (caller, download, now + cx.params().round());
        if let Some((shed, ..)) = self.0.queue.push(caller.origin, waiting) {
            cx.decline(shed.request, Decline::Busy);
        }
        Ok(())
    }

    /// `own` gives a response, and what it costs besides its bytes.
    pub fn poll(
        &mut self,
        own: impl Fn(&Request, &mut Cx) -> (Bytes, usize),
        cx: &mut Cx,
    ) -> Duration {
        let (now, mut served) = (cx.io.now.steady, 0);
        while served < BYTES_A_POLL
            && let Some((caller, download, until)) = self.0.pop(now)
        {
            let (response, more) = match download {
                _ if now > until => {
                    cx.decline(caller.request, Decline::Busy);
                    continue;
                }
                Download::Own(request) => own(&request, cx),
                Download::Fetched(response) => (response, 0),
            };
            self.0.rate.spend(response.len() + more, now);
            served += response.len() + more;
            cx.io.finish(caller.request, response);
        }
        self.0.wait(now)
    }
}
