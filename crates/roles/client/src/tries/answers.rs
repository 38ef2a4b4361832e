//! The entry's acceptance and answer. Both need its signature, and a path to this packet's place.

use std::sync::Arc;

use lanternwire_machine::Io;
use lanternwire_protocol::packet::answer_digest;
use lanternwire_protocol::wire::Answered;
use lanternwire_protocol::{Acceptance, Digest, Receipt, Signed};

use super::{Key, Outcome, Report, Tries};
use crate::clock::Clock;

pub struct Receipted {
    pub receipt: Signed<Receipt>,
    digest: Digest,
}

impl Tries {
    pub(super) fn accept(
        &mut self,
        key: Key,
        door: usize,
        acceptance: Box<Acceptance>,
        clock: &Clock,
        io: &mut Io,
    ) {
        let Some(one) = self.open.get_mut(&key).filter(|one| one.accepted.is_none()) else {
            return;
        };
        let Acceptance { receipt, path } = &*acceptance;
        let checked = &mut self.checked.entry((one.batch.round, one.batch)).or_default().receipt;
        let is_known = checked.as_ref().is_some_and(|checked| checked.receipt == *receipt);
        let placed =
            one.sent.clone().filter(|sent| path.proves(&receipt.body.input, &[sent.digest(0)]));
        let Some(sent) = placed.filter(|_| is_known || one.is_by_entry(receipt)) else {
            return self.failed(key, door, clock, io);
        };
        if !is_known {
            *checked =
                Some(Arc::new(Receipted { receipt: receipt.clone(), digest: receipt.digest() }));
        }
        one.accepted = checked.clone().map(|receipted| (receipted, path.first));
        self.reports.push_back(Report::Accepted(one.id, sent, acceptance));
        self.taken(key, clock, io);
        self.expect_answer(key, clock, io);
    }

    pub(super) fn answer(&mut self, key: Key, answered: Answered, io: &mut Io) {
        let Some(one) = self.open.get_mut(&key) else { return };
        let Some((receipted, place)) = &one.accepted else { return };
        let Answered { returned, path, answer, .. } = &answered;
        let placed = returned.body.receipt == receipted.digest
            && path.first == *place
            && path.proves(&returned.body.answers_out, &[answer_digest(answer)]);
        let checked = &mut self.checked.entry((one.batch.round, one.batch)).or_default().returned;
        if placed && (checked.as_ref() == Some(returned) || one.is_by_entry(returned)) {
            let (failed, size) = (returned.body.failed.clone(), receipted.receipt.body.input.count);
            *checked = Some(answered.returned);
            self.finish(key, Some(Outcome::Answer { answer: answered.answer, failed, size }), io);
        }
    }
}
