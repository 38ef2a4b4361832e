//! The steps that this hop has all that it needs for, on their way through the signer's worker.
//!
//! The worker has one at a time. So the oldest batch always goes next, and none is begun after its
//! step's limit, however slow the disk is.

use lanternwire_machine::Task;
use lanternwire_protocol::BatchId;
use lanternwire_signer::{Sealed, Unsigned};

use super::Pipeline;
use super::back::Returning;
use super::forward::{Arrival, Departure};
use crate::node::Cx;

pub enum Work {
    Mix(Box<Arrival>),
    Seal(Returning),
}

pub enum Working {
    /// With the packets that the entry signed for.
    Mixing(Task<Result<Departure, Unsigned>>, usize),
    Sealing(Task<(Returning, Result<Sealed, Unsigned>)>),
}

impl Pipeline {
    pub(super) fn mind_work(&mut self, cx: &mut Cx) {
        if let Some((batch, working)) = self.working.take() {
            let done = match &working {
                Working::Mixing(task, _) => task.take().map(|it| self.pass_on(batch, it, cx)),
                Working::Sealing(task) => task.take().map(|it| self.take_sealed(batch, it, cx)),
            };
            match done {
                None => self.working = Some((batch, working)),
                Some(done) => done.unwrap_or_else(|reason| self.give_up(batch, Some(reason), cx)),
            }
        }
        let is_ready = |batch: &BatchId, work: &Work, cx: &Cx| {
            matches!(work, Work::Seal(_)) || !cx.node.packets.is_saving(batch)
        };
        while self.working.is_none() {
            let next = self.queue.extract_if(.., |batch, work| is_ready(batch, work, cx)).next();
            let Some((batch, work)) = next else { break };
            let working = match work {
                Work::Mix(arrival) => self.mix(*arrival, cx),
                Work::Seal(returning) => self.seal(batch, returning, cx),
            };
            self.working = Some(batch).zip(working);
        }
    }

    /// The packets that the entry signed for, in each batch that has no receipt of this hop's yet.
    pub(super) fn unmixed(&self) -> impl Iterator<Item = (BatchId, usize)> + Clone {
        let queued = self.queue.iter().filter_map(|(batch, work)| match work {
            Work::Mix(arrival) => Some((*batch, arrival.entered())),
            Work::Seal(_) => None,
        });
        queued.chain(match self.working {
            Some((batch, Working::Mixing(_, entered))) => Some((batch, entered)),
            _ => None,
        })
    }

    pub(super) fn is_working_on(&self, batch: &BatchId) -> bool {
        self.queue.contains_key(batch) || self.working.as_ref().is_some_and(|(on, _)| on == batch)
    }
}
