//! Checking, offline, how the story of a packet or a batch ended.

use std::collections::BTreeSet;

use lanternwire_crypto::Hashing;
use lanternwire_crypto::merkle::Path;
use lanternwire_protocol::packet::{
    Layer, answer_digest, mailbox_of, packet_digest_under, peel_revealed,
};
use lanternwire_protocol::{
    Acceptance, BatchId, Delivered, Digest, Foreign, HOPS, Hop, MailboxId, Network, NodeId, Owed,
    Receipt, Return, Roster, Seat, Signed, Silence, Stall, Statement, Unaccounted, Verdict,
};

use crate::chain::matches_directory;
use crate::fact::{check_doubled, check_notice, check_refusal};
use crate::judge::{hashing_of, placed, require};
use crate::steps::check_steps;
use crate::{BadClaim, Blame, Chain, Conviction, judge};

/// A verdict that has been checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The packet with this digest at the entry was stored by this mailbox.
    Delivered {
        batch: BatchId,
        packet: Digest,
        mailbox: MailboxId,
    },
    /// The entry says that the batch came back. It says nothing of any one packet.
    Returned {
        batch: BatchId,
        failed: Vec<MailboxId>,
    },
    /// The mailboxes signed for their slices, but for those that `failed`. With the link at which
    /// the answers stopped, if that is known.
    Arrived {
        batch: BatchId,
        failed: Vec<MailboxId>,
        stopped: Option<Blame>,
    },
    Lie(Box<Conviction>),
    Doubled {
        batch: BatchId,
        relay: NodeId,
    },
    Stalled {
        batch: BatchId,
        blame: Blame,
    },
}

impl Outcome {
    /// The caller must check that this is the batch that it asked about.
    pub fn batch(&self) -> &BatchId {
        match self {
            Self::Lie(conviction) => conviction.batch(),
            Self::Delivered { batch, .. }
            | Self::Returned { batch, .. }
            | Self::Arrived { batch, .. }
            | Self::Doubled { batch, .. }
            | Self::Stalled { batch, .. } => batch,
        }
    }
}

impl Chain {
    /// The batch's verdict, if it has come back to the entry.
    pub fn verdict(&self) -> Option<Verdict> {
        let (receipt, returned) = (self.receipt(Hop::ENTRY)?, self.returned(Hop::ENTRY)?);
        Some(Verdict::Returned(Box::new((receipt.clone(), returned.clone()))))
    }

    /// This chain's receipts, ended by `stall`. [`check_verdict`] says whether they reach it.
    pub fn stalled(&self, stall: Stall) -> Verdict {
        Verdict::Stalled { receipts: self.receipts().to_vec(), stall: Box::new(stall) }
    }
}

/// Checks that an entry took the packet with this digest. A holder of many acceptances under one
/// receipt needs this once, and then only each one's path.
pub fn check_acceptance(roster: &Roster, packet: Digest, it: &Acceptance) -> Result<(), BadClaim> {
    check_acceptance_under(Hashing::CURRENT, roster, packet, it)
}

/// The same for one that was kept, and so may be an earlier release's.
pub fn check_kept_acceptance(
    roster: &Roster,
    packet: Digest,
    it: &Acceptance,
) -> Result<(), BadClaim> {
    check_acceptance_under(Hashing::Sha256, roster, packet, it)
        .or_else(|_| check_acceptance(roster, packet, it))
}

fn check_acceptance_under(
    hashing: Hashing,
    roster: &Roster,
    packet: Digest,
    Acceptance { receipt, path }: &Acceptance,
) -> Result<(), BadClaim> {
    placed(hashing, path, &receipt.body.input, packet, "the packet is in the entry's input")?;
    check_receipts(roster, &receipt.body.batch, std::slice::from_ref(receipt))
}

/// Checks that `answer` is the one that the entry signed for an accepted packet.
pub fn check_answered(
    roster: &Roster,
    acceptance: &Acceptance,
    (returned, path, answer): (&Signed<Return>, &Path, &[u8]),
) -> Result<(), BadClaim> {
    require(path.first == acceptance.path.first, BadClaim::Unrelated)?;
    let (list, digest) = (&returned.body.answers_out, answer_digest(answer));
    placed(Hashing::CURRENT, path, list, digest, "the entry gave that answer")?;
    check_return(roster, &acceptance.receipt, returned)
}

/// `roster` is the directory of the verdict's batch.
pub fn check_verdict(
    network: &Network,
    roster: &Roster,
    verdict: &Verdict,
) -> Result<Outcome, BadClaim> {
    match verdict {
        Verdict::Delivered(delivered) => check_delivered(roster, delivered),
        Verdict::Returned(both) => {
            let (receipt, returned) = &**both;
            let batch = receipt.body.batch;
            check_receipts(roster, &batch, std::slice::from_ref(receipt))?;
            check_return(roster, receipt, returned)?;
            Ok(Outcome::Returned { batch, failed: returned.body.failed.clone() })
        }
        Verdict::Lie(proof) => Ok(Outcome::Lie(Box::new(judge(network.id(), proof)?))),
        Verdict::Doubled(both) => {
            Ok(Outcome::Doubled { batch: both[0].body.batch, relay: check_doubled(roster, both)? })
        }
        Verdict::Stalled { receipts, stall } => {
            let (batch, first_named, blame) = check_stall(roster, stall)?;
            let reaches = receipts.len() >= first_named.index();
            require(reaches, BadClaim::NotShown("the batch came as far as that link"))?;
            check_receipts(roster, &batch, receipts)?;
            Ok(Outcome::Stalled { batch, blame })
        }
        Verdict::Steps(steps) => check_steps(roster, steps),
    }
}

/// Gives the batch, the first hop that the stall names, and the blame.
fn check_stall(roster: &Roster, stall: &Stall) -> Result<(BatchId, Hop, Blame), BadClaim> {
    let of_entry = |&Unaccounted { batch }| {
        Ok((batch, Hop::ENTRY, Blame::Relay(roster.relay(&batch, Hop::ENTRY)?.id)))
    };
    match stall {
        // This form doesn't show that the step is missing, so the notice may be void.
        Stall::Notice(one) if matches!(one.body.missing, Owed::Step(_)) => Err(BadClaim::Unrelated),
        Stall::Notice(one) => {
            let first = one.body.against().unwrap_or(Hop::EXIT).min(one.body.hop);
            Ok((one.body.batch, first, check_notice(roster, one)?))
        }
        Stall::Refusal(one) => {
            let first = one.body.hop.previous().unwrap_or(Hop::ENTRY);
            Ok((one.body.batch, first, check_refusal(roster, one)?))
        }
        Stall::Silence(reports) => {
            let Silence { batch, hop, .. } = *check_reports(roster, reports, &[])?;
            Ok((batch, hop, Blame::Relay(roster.relay(&batch, hop)?.id)))
        }
        Stall::Unaccounted(reports) => of_entry(check_reports(roster, reports, &[])?),
        Stall::Inherited(reports, heirs) => of_entry(check_reports(roster, reports, heirs)?),
        Stall::Slice(returned, mailbox) => {
            let Return { batch, hop, failed, .. } = roster.check(returned)?;
            let listed = *hop == Hop::EXIT && failed.contains(mailbox);
            require(listed, BadClaim::NotShown("the exit gave up on that mailbox"))?;
            Ok((*batch, *hop, Blame::Slice { exit: returned.signer, mailbox: *mailbox }))
        }
    }
}

/// Gives what enough witnesses to include an honest one have all signed. Each of the `heirs` takes
/// the place of its root's earlier seat, so that a seat still has one voice.
pub fn check_reports<'a, T: Statement + PartialEq>(
    roster: &Roster,
    reports: &'a [Signed<T>],
    heirs: &[Signed<Seat>],
) -> Result<&'a T, BadClaim> {
    let witnesses: BTreeSet<NodeId> = reports.iter().map(|one| one.signer).collect();
    let enough =
        witnesses.len() == reports.len() && reports.len() >= roster.thresholds().some_honest;
    require(enough, BadClaim::NotShown("an honest witness is among its signers"))?;
    let mut seats = Vec::from_iter(&roster.seats);
    require(heirs.len() <= seats.len(), BadClaim::Unrelated)?;
    for heir in heirs {
        let precedes = |seat: &&mut &Signed<Seat>| {
            seat.signer == heir.signer && seat.body.serial < heir.body.serial
        };
        *seats.iter_mut().find(precedes).ok_or(BadClaim::Unrelated)? = heir;
        heir.check()?;
    }
    for report in reports {
        require(report.body == reports[0].body, BadClaim::Unrelated)?;
        let is_seated = seats.iter().any(|seat| seat.body.witness == report.signer);
        require(is_seated, Foreign::Role(report.signer).into())?;
        report.check()?;
    }
    Ok(&reports[0].body)
}

fn check_delivered(roster: &Roster, delivered: &Delivered) -> Result<Outcome, BadClaim> {
    let Delivered { receipts, secrets, delivery, .. } = delivered;
    let batch = delivery.body.batch;
    require(receipts.len() == HOPS && secrets.len() == HOPS, BadClaim::Unrelated)?;
    require(delivery.body.receipt == receipts[HOPS - 1].digest(), BadClaim::Unrelated)?;
    let hashing = hashing_of(&receipts[0].body, &delivered.packet, &delivered.accepted);
    let hashing = hashing.ok_or(BadClaim::NotShown("the entry took the packet"))?;
    let entered = packet_digest_under(hashing, 0, &delivered.packet);
    check_receipts(roster, &batch, receipts)?;
    let mailbox = roster.check_delivery(delivery)?.mailbox;
    let mut packet = delivered.packet.clone();
    for (receipt, secret) in receipts.iter().zip(secrets) {
        let peeled = peel_revealed(&Layer::of(&receipt.body), secret, &packet);
        packet = peeled.ok_or(BadClaim::NotShown("the packet opens"))?.packet.into();
    }
    let arrived = packet_digest_under(hashing, HOPS, &packet);
    require(mailbox_of(&arrived) == mailbox, BadClaim::Unrelated)?;
    let (path, stored) = (&delivered.delivered, &delivery.body.packets);
    placed(hashing, path, stored, arrived, "the mailbox stored the packet")?;
    Ok(Outcome::Delivered { batch, packet: entered, mailbox })
}

/// The receipts run from the entry on, each taking what the last one made.
fn check_receipts(
    roster: &Roster,
    batch: &BatchId,
    receipts: &[Signed<Receipt>],
) -> Result<(), BadClaim> {
    for (index, receipt) in receipts.iter().enumerate() {
        let Receipt { hop, input, .. } = receipt.body;
        let linked = index.checked_sub(1).is_none_or(|last| receipts[last].body.output == input);
        let in_place = receipt.body.batch == *batch && hop.index() == index;
        require(linked && in_place, BadClaim::Unrelated)?;
        require(matches_directory(roster, roster.check(receipt)?), BadClaim::Unrelated)?;
    }
    Ok(())
}

fn check_return(
    roster: &Roster,
    receipt: &Signed<Receipt>,
    returned: &Signed<Return>,
) -> Result<(), BadClaim> {
    let Return { batch, hop, .. } = returned.body;
    let same = (batch, hop) == (receipt.body.batch, receipt.body.hop);
    require(same && returned.body.receipt == receipt.digest(), BadClaim::Unrelated)?;
    roster.check(returned)?;
    Ok(())
}
