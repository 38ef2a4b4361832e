//! Trails, batches, evidence and verdicts, signed by relays that will sign anything.
#![no_main]

use lanternwire_evidence::{Chain, batch_of, check_evidence, check_verdict};
use lanternwire_fuzz::{SAMPLED, decode};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{Evidence, Hop, Proof, Trail};

fn sign_trail(trail: &mut Trail) {
    trail.receipts.iter_mut().for_each(|one| SAMPLED.sign(one));
    trail.back.returns.iter_mut().for_each(|one| SAMPLED.sign(one));
    trail.back.deliveries.iter_mut().for_each(|one| SAMPLED.sign(one));
}

fn sign_evidence(evidence: &mut Evidence) {
    match evidence {
        Evidence::Proof(Proof::Omission(proof)) => SAMPLED.sign(&mut proof.opening.receipt),
        Evidence::Proof(Proof::Garbling(proof)) => {
            SAMPLED.sign(&mut proof.opening.receipt);
            SAMPLED.sign(&mut proof.returned);
        }
        Evidence::Proof(Proof::ReceiptFork(both)) | Evidence::Doubled(both) => {
            both.iter_mut().for_each(|one| SAMPLED.sign(one));
        }
        Evidence::Proof(Proof::ReturnFork(both)) => {
            both.iter_mut().for_each(|one| SAMPLED.sign(one))
        }
        Evidence::Notice(one) => SAMPLED.sign(one),
        Evidence::Refusal(one) => SAMPLED.sign(one),
        Evidence::Silence(one) => SAMPLED.sign(one),
        Evidence::Receipt(one) => SAMPLED.sign(one),
        Evidence::Return(one) => SAMPLED.sign(one),
        Evidence::Delivery(one) => SAMPLED.sign(one),
    }
}

fn chain_in(message: Message) -> Option<Chain> {
    match message {
        Message::Trail(mut trail) => {
            sign_trail(&mut trail);
            Chain::check(SAMPLED.roster(trail.batch.epoch)?, *trail).ok()
        }
        Message::Batch(mut batch) => {
            batch.receipts.iter_mut().for_each(|one| SAMPLED.sign(one));
            Chain::take_batch(SAMPLED.roster(batch.receipts.first()?.body.batch.epoch)?, &batch)
                .ok()
        }
        Message::Evidence(mut evidence) => {
            sign_evidence(&mut evidence);
            check_evidence(SAMPLED.roster(batch_of(&evidence).epoch)?, &evidence).ok().and(None)
        }
        _ => None,
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some(mut chain) = decode(bytes).and_then(chain_in) else { return };
    let again =
        Chain::check(chain.roster(), chain.trail().clone()).expect("a chain's trail checks");
    chain.merge(again).expect("a chain agrees with itself");
    if let Some(verdict) = chain.verdict() {
        check_verdict(SAMPLED.network(), chain.roster(), &verdict).expect("its verdict checks");
    }
    for hop in Hop::all() {
        assert_eq!(chain.take_progress(chain.progress_from(hop)).unwrap(), 0);
    }
});
