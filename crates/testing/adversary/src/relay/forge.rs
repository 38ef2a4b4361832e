//! Second versions of a hostile relay's own statements, each valid on its own.

use lanternwire_crypto::merkle::Commitment;
use lanternwire_evidence::List;
use lanternwire_protocol::packet::{answer_len, packet_len};
use lanternwire_protocol::{
    Answers, Batch, BootId, Digest, Identity, Params, Receipt, Return, Signed,
};

const OTHER_BOOT: BootId = BootId([0xfe; 16]);

/// The same receipt for an output with one packet fewer, or with one where there was none.
pub fn fork(receipt: &Receipt, output: &[Digest], me: &Identity) -> (Signed<Receipt>, Vec<Digest>) {
    let output = output.split_last().map_or(vec![Digest::default()], |(_, rest)| rest.to_vec());
    (Signed::new(Receipt { output: Commitment::of(&output), ..receipt.clone() }, me), output)
}

/// The same batch less its last packet, under another boot id.
pub fn batch_after_restart(mut batch: Batch, params: &Params, me: &Identity) -> Option<Batch> {
    let (link, own) = (batch.receipts.len(), batch.receipts.pop()?);
    let len = packet_len(params, link);
    batch.packets.truncate(batch.packets.len().checked_sub(len)?);
    let output = List::of_packets(link, &batch.packets, len)?.commitment();
    batch.receipts.push(Signed::new(Receipt { boot: OTHER_BOOT, output, ..own.body }, me));
    Some(batch)
}

/// The same answers with the first one changed, under another boot id.
pub fn answers_after_restart(mut all: Answers, params: &Params, me: &Identity) -> Option<Answers> {
    let (own, mut changed) = (all.back.returns.pop()?.body, all.answers.to_vec());
    *changed.first_mut()? ^= 1;
    let answers_out = List::of_answers(&changed, answer_len(params, own.hop.index()))?.commitment();
    all.back.returns.push(Signed::new(Return { boot: OTHER_BOOT, answers_out, ..own }, me));
    all.answers = changed.into();
    Some(all)
}
