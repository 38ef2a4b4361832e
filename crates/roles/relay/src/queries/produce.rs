//! Answering "send me what you owe for this batch", from a neighbour or a witness.
//!
//! A request alone never makes a relay sign anything, or a hostile witness could name any link.
//! The exception is a batch that it did sign for, and of which it has lost what came next.

use lanternwire_machine::NodeId;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    BatchId, Evidence, Hop, Notice, Owed, Reason, Receipt, Return, Schedule, Signed, Step, Trail,
};
use lanternwire_signer::Record;

use super::lookup::{Placements, stored};
use crate::node::{Cx, Place};

pub fn serve(placements: &mut Placements, from: NodeId, batch: &BatchId, owed: Owed, cx: &mut Cx) {
    let witness = cx.is_witness(from);
    let Some(place) = cx.node.place(batch) else {
        cx.node.follower.ask(from, batch.epoch, cx.io);
        return if witness {
            no_record(from, batch, cx)
        };
    };
    let is_entitled = match owed {
        Owed::Batch => place.next() == Some(from),
        Owed::Receipt | Owed::Return => place.previous() == Some(from),
        Owed::Slice(_) | Owed::Step(_) => witness,
    };
    // Anything older is a matter for `WantStatements`, which waits its turn for the disk.
    let is_recent = cx.round <= batch.round + Schedule::RECENT_ROUNDS
        || cx.node.signer.ledger().is_at_hand(batch);
    if !is_entitled || !is_recent {
        return;
    }
    cx.page(batch).evidence().for_each(|evidence| cx.show(from, evidence));
    let mut placement = placements.get_mut(&batch.epoch);
    if let Owed::Step(step) = owed {
        let steps = placement.and_then(|one| one.pipeline.steps(batch));
        return produce_step(&place, (from, batch), (step, steps), cx);
    }
    if let Some(placement) = &mut placement {
        if placement.pipeline.holds(batch) {
            return placement.pipeline.resend(from, *batch, owed, cx);
        }
        let shown = placement.pipeline.steps(batch).filter(|_| !witness);
        shown.into_iter().for_each(|steps| recall_newest(&steps, place.hop, cx));
        if !witness && place.hop == Hop::ENTRY && cx.page(batch).receipt.is_none() {
            return placement.admission.retract(*batch, cx);
        }
    }
    if produce_recorded(from, batch, owed, cx).is_err() {
        match placement {
            Some(placement) => placement.pipeline.refuse(*batch, Reason::Restarted, cx),
            None => drop(place.refusal(*batch, Reason::Restarted, cx)),
        }
    }
}

/// Shows a witness the step after one of this relay's own, or else a notice that it is missing.
/// `steps` are those in memory.
fn produce_step(
    place: &Place,
    (to, batch): (NodeId, &BatchId),
    (step, steps): (Step, Option<Trail>),
    cx: &mut Cx,
) {
    let known = [steps, stored(batch, cx).as_ref().map(Trail::without_lists)];
    let known = known.into_iter().flatten().max_by_key(Trail::steps);
    let known = known.unwrap_or(Trail { batch: *batch, ..Trail::default() });
    let (page, hop) = (cx.page(batch), place.hop);
    let has_signed = match step.previous() {
        Some(own) if own == Step::receipt_of(hop) => {
            page.receipt.is_some() && cx.round < batch.round + cx.params().list_rounds
        }
        // Only its memory holds the step after a return.
        Some(own) if own == Step::return_of(hop) => {
            page.returned.is_some() && cx.round <= batch.round + Schedule::RECENT_ROUNDS
        }
        _ => false,
    };
    let is_missing = known.steps() < step.number()
        && cx.node.follower.clock().is_settled(cx.io.now)
        && cx.round > Schedule::limit(batch.round, step);
    let notice = Notice { batch: *batch, hop, missing: Owed::Step(step) };
    if has_signed && is_missing && page.notices.iter().all(|held| held.body != notice) {
        let notice = cx.node.signer.sign(notice);
        cx.note(Record::Notice(notice.clone()));
        cx.show(to, Evidence::Notice(notice));
    }
    cx.send(to, &Message::Trail(Box::new(known)));
}

/// A restart has taken what is owed.
struct Lost;

/// Answers for a batch that is not in memory.
fn produce_recorded(from: NodeId, batch: &BatchId, owed: Owed, cx: &mut Cx) -> Result<(), Lost> {
    let page = cx.page(batch);
    let forgotten =
        cx.node.follower.clock().is_settled(cx.io.now) && cx.node.began_before_start(batch.round);
    let Some(receipt) = page.receipt.clone() else { return Ok(()) };
    let hop = receipt.body.hop;
    cx.show(from, Evidence::Receipt(Box::new(receipt)));
    let Some(returned) = page.returned.clone() else {
        let is_accounted_for = page.words().any(|word| word.hop() >= hop);
        return if forgotten && !is_accounted_for { Err(Lost) } else { Ok(()) };
    };
    // The return was synced, and a restart then took its answers or a failed slice.
    let lost = match owed {
        Owed::Slice(mailbox) => {
            let had_expired = cx.node.began_before_start(Schedule::last_held(batch.round) + 1);
            forgotten && !had_expired && returned.body.failed.contains(&mailbox)
        }
        _ => forgotten,
    };
    cx.show(from, Evidence::Return(Box::new(returned)));
    if lost { Err(Lost) } else { Ok(()) }
}

/// Takes back this relay's own receipt, which a lost disk has taken from its ledger. Only a relay
/// that did take a batch then refuses it.
pub fn recall(own: &Signed<Receipt>, cx: &mut Cx) {
    let batch = &own.body.batch;
    if cx.node.began_before_start(batch.round)
        && cx.round <= batch.round + cx.params().list_rounds
        && cx.page(batch).receipt.is_none()
        && own.body.boot != cx.node.signer.boot()
        && cx.node.place(batch).is_some_and(|place| place.roster.check(own).is_ok())
    {
        cx.note(Record::Receipt(own.clone()));
    }
}

/// The same for its return, after which it owes the next step or a notice.
pub fn recall_return(own: Signed<Return>, cx: &mut Cx) {
    let page = cx.page(&own.body.batch);
    if page.returned.is_none()
        && page.receipt.is_some_and(|receipt| receipt.digest() == own.body.receipt)
        && own.body.boot != cx.node.signer.boot()
        && own.check().is_ok()
    {
        cx.note(Record::Return(own));
    }
}

/// Takes back its own steps from those that mates have shown it, if the batch waits for what it sent.
/// It can then refuse the batch, where a notice would keep the link shut long after the repair.
fn recall_newest(steps: &Trail, hop: Hop, cx: &mut Cx) {
    if steps.newest().is_some_and(|newest| newest.signer() == hop) {
        steps.receipts.iter().filter(|one| one.body.hop == hop).for_each(|own| recall(own, cx));
        let returns = steps.back.returns.iter().filter(|one| one.body.hop == hop);
        returns.for_each(|own| recall_return(own.clone(), cx));
    }
}

/// Tells a witness that it never took an old batch, if it can be sure of that.
pub fn deny(to: NodeId, batch: &BatchId, cx: &mut Cx) {
    let is_old = cx.round > batch.round + Schedule::PROMPT_ROUNDS;
    if is_old && cx.is_witness(to) && cx.node.signer.ledger().rules_out(batch) {
        cx.send(to, &Message::Steps(Box::new(Trail { batch: *batch, ..Trail::default() })));
    }
}

/// Tells a witness that it shows nothing of an old batch because its records are newer, if they are.
pub fn abstain(to: NodeId, batch: &BatchId, cx: &mut Cx) {
    let is_old = cx.round > batch.round + Schedule::PROMPT_ROUNDS;
    let is_recorded =
        !cx.node.began_before_start(batch.round) || cx.node.signer.ledger().reaches_back_to(batch);
    if is_old && cx.is_witness(to) && !is_recorded {
        cx.send(to, &Message::Unrecorded(*batch));
    }
}

/// A sign of life for a witness.
pub fn no_record(to: NodeId, batch: &BatchId, cx: &mut Cx) {
    abstain(to, batch, cx);
    cx.send(to, &Message::Trail(Box::new(Trail { batch: *batch, ..Trail::default() })));
}
