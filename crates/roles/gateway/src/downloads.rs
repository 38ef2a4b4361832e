//! Responses that cost far more than their requests: directories, keys, trails and the signed time.
//!
//! Each kind has a rate of its own, in which addresses take turns. So long ones hold up no short one, and all
//! together leave half of a gigabit line to packets.

use lanternwire_machine::{Bytes, Duration, FairQueue, Metered, Origin, Rate, Steady};
use lanternwire_protocol::bulk;
use lanternwire_protocol::wire::{Decline, Request};

use crate::service::{Caller, Cx};

/// Requests that may wait: in all, and from one address.
const QUEUE: (usize, usize) = (8192, 256);
/// Bytes a second for each [`Download::kind`].
const RATES: [u64; 4] = [32 << 20, 8 << 20, 40 << 20, 16 << 20];
const BURST: Duration = Duration::from_millis(250);
/// One poll serves no more than this of a kind before packets get their turn.
const BYTES_A_POLL: usize = 256 << 10;

pub enum Download {
    /// One that the gateway answers itself, once its turn has come.
    Own(Request),
    Fetched(Bytes),
}

/// Each with the time after which its caller may have left, and an answer would be wasted.
pub struct Downloads([Metered<Origin, (Caller, Download, Steady)>; RATES.len()]);

impl Download {
    fn kind(&self) -> usize {
        match self {
            Self::Own(Request::Time(_)) => 0,
            Self::Fetched(response) if response.len() <= bulk::SHORT => 1,
            Self::Own(_) => 2,
            Self::Fetched(_) => 3,
        }
    }
}

impl Default for Downloads {
    fn default() -> Self {
        Self(RATES.map(|rate| Metered {
            queue: FairQueue::new(QUEUE.0, QUEUE.1),
            rate: Rate::new(rate, BURST),
        }))
    }
}

impl Downloads {
    pub fn open(&self) -> usize {
        self.0.iter().map(|kind| kind.queue.len()).sum()
    }

    pub fn push(&mut self, caller: Caller, download: Download, cx: &mut Cx) -> Result<(), Decline> {
        let (now, Metered { queue, rate }) = (cx.io.now.steady, &mut self.0[download.kind()]);
        if caller.crowded && !rate.has_room(now) {
            return Err(Decline::Busy);
        }
        if let Some((shed, ..)) =
            queue.push(caller.origin, (caller, download, now + cx.params().round()))
        {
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
        let now = cx.io.now.steady;
        let serve = |kind: &mut Metered<Origin, (Caller, Download, Steady)>| {
            let mut served = 0;
            while served < BYTES_A_POLL
                && let Some((caller, download, until)) = kind.pop(now)
            {
                let (response, more) = match download {
                    _ if now > until => {
                        cx.decline(caller.request, Decline::Busy);
                        continue;
                    }
                    Download::Own(request) => own(&request, cx),
                    Download::Fetched(response) => (response, 0),
                };
                kind.rate.spend(response.len() + more, now);
                served += response.len() + more;
                cx.io.finish(caller.request, response);
            }
            kind.wait(now)
        };
        self.0.iter_mut().map(serve).min().unwrap_or(Duration::MAX)
    }
}
