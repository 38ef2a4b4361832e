//! Complaints, proofs and verdicts as they travel. `evidence` builds and judges them.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::Digest;
use lanternwire_crypto::merkle::{Absence, Path};

use crate::packet::LayerSecret;
use crate::{
    BatchId, Certified, Delivery, Hop, MailboxId, Notice, Receipt, Refusal, Return, Seat, Seen,
    Signed, Silence, Step, Trail, Unaccounted,
};

/// A claim that a relay signed a lie. Nothing else ever expels.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Proof {
    Omission(Box<Omission>),
    Garbling(Box<Garbling>),
    /// Two different receipts with one context and one boot id.
    ReceiptFork(Box<[Signed<Receipt>; 2]>),
    ReturnFork(Box<[Signed<Return>; 2]>),
}

/// A packet in a receipt's input, and the secret that opens its outer layer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Opening {
    pub receipt: Signed<Receipt>,
    pub packet: Vec<u8>,
    pub path: Path,
    pub secret: LayerSecret,
}

/// The packet peels to something that is not in the output.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Omission {
    pub opening: Opening,
    pub absence: Absence,
}

/// The packet's answer out is not the sealing of its answer in.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Garbling {
    pub opening: Opening,
    /// Places the peeled packet in the receipt's output.
    pub output: Path,
    pub returned: Signed<Return>,
    pub answer_in: (Digest, Path),
    pub answer_out: (Vec<u8>, Path),
}

/// "Look at what this hop and the next did with my packet." It never holds the mailbox's layer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Complaint {
    pub batch: BatchId,
    pub hop: Hop,
    /// The packet and its answer on the link into `hop`. The answer is empty if none came.
    pub packet: Vec<u8>,
    pub answer: Vec<u8>,
    /// The secret of this hop's layer and, with an answer, of the next relay's.
    pub secrets: Vec<LayerSecret>,
}

impl Complaint {
    /// "Is this hop, or the next, convicted?" It shows nothing of a packet. The nonce keeps a
    /// witness from repeating what it told somebody else earlier.
    pub fn question(&self, nonce: [u8; 16]) -> Self {
        Self { packet: Vec::new(), answer: nonce.into(), secrets: Vec::new(), ..*self }
    }

    /// The lists that decide it: those on either side of the one or two hops that it opens.
    pub fn lists(&self) -> crate::Lists {
        let links = if self.secrets.len() > 1 { 0b111 } else { 0b11 };
        let packets = links << self.hop.index() & crate::Lists::ALL.packets;
        crate::Lists { packets, answers: if self.answer.is_empty() { 0 } else { packets } }
    }

    pub fn is_question(&self) -> bool {
        self.packet.is_empty()
    }
}

/// The receipt and the return under which a phone was given an answer. They go with a complaint about
/// the entry, in case it signed them for that phone alone. They never go with one about a later hop:
/// an entry can mark its signature for each phone, and so learn whose packet that was.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vouchers {
    pub receipt: Signed<Receipt>,
    pub returned: Signed<Return>,
}

/// A witness's reply to a complaint.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Finding {
    /// A relay of the cascade is convicted.
    Convicted,
    /// These two hops did their job, or the complaint is false.
    NoFault,
    /// The witness has no record that reaches this far.
    NoRecord,
    /// The packet is not in the hop's input, so it was lost on an earlier link.
    NeverArrived { receipt: Box<Signed<Receipt>>, absence: Absence },
    /// The hop signed for another answer, so it was changed on an earlier link.
    OtherAnswer(Box<OtherAnswer>),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OtherAnswer {
    pub receipt: Signed<Receipt>,
    pub input: Path,
    pub returned: Signed<Return>,
    pub answer_out: (Digest, Path),
}

/// How the story of a packet, or of a whole batch, ended.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Verdict {
    Delivered(Box<Delivered>),
    /// The whole batch came back: the entry's receipt and its return.
    Returned(Box<(Signed<Receipt>, Signed<Return>)>),
    Lie(Proof),
    /// Two receipts for one round under two boot ids, as a restored disk could cause.
    Doubled(Box<[Signed<Receipt>; 2]>),
    /// A chain of receipts from the entry on, and why it ends: one slice's verdict, or a batch's
    /// from an earlier release.
    Stalled {
        receipts: Vec<Signed<Receipt>>,
        stall: Box<Stall>,
    },
    Steps(Box<Account>),
}

/// A batch's chain of steps, short of the tenth, and what is known of the next.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Account {
    /// Without lists. The exit's return counts only with its deliveries.
    pub trail: Trail,
    pub word: Option<Word>,
    /// None, or from enough witnesses to include an honest one.
    pub seen: Vec<Signed<Seen>>,
    /// The seats of those of them that took new keys after the batch's directory.
    pub heirs: Vec<Signed<Seat>>,
}

/// What a relay has signed in place of a step.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Word {
    Notice(Signed<Notice>),
    Refusal(Signed<Refusal>),
}

impl Word {
    /// Its signer's position.
    pub fn hop(&self) -> Hop {
        match self {
            Self::Notice(one) => one.body.hop,
            Self::Refusal(one) => one.body.hop,
        }
    }

    /// Whether it explains why a batch lacks this step. A refusal does for as long as the batch
    /// still needs its signer.
    pub fn is_about(&self, batch: &BatchId, step: Step) -> bool {
        match self {
            Self::Notice(one) => one.body.batch == *batch && one.body.misses(step),
            Self::Refusal(Signed { body: Refusal { batch: about, hop, .. }, .. }) => {
                let is_needed = (Step::receipt_of(*hop)..=Step::return_of(*hop)).contains(&step);
                about == batch && (is_needed || step.link().contains(hop))
            }
        }
    }
}

impl From<Word> for Evidence {
    fn from(word: Word) -> Self {
        match word {
            Word::Notice(notice) => Self::Notice(notice),
            Word::Refusal(refusal) => Self::Refusal(refusal),
        }
    }
}

impl Verdict {
    /// The receipts that it shows, from the entry's on. A proof's are no chain.
    pub fn receipts(&self) -> &[Signed<Receipt>] {
        match self {
            Self::Delivered(delivered) => &delivered.receipts,
            Self::Returned(both) => std::slice::from_ref(&both.0),
            Self::Stalled { receipts, .. } => receipts,
            Self::Steps(steps) => &steps.trail.receipts,
            Self::Lie(_) | Self::Doubled(_) => &[],
        }
    }

    /// The mailboxes whose slices its returns list as failed.
    pub fn failed(&self) -> &[MailboxId] {
        match self {
            Self::Returned(both) => &both.1.body.failed,
            Self::Steps(steps) => {
                steps.trail.back.returns.first().map_or(&[], |one| &one.body.failed)
            }
            _ => &[],
        }
    }
}

/// One packet's whole way. It shows which mailbox the packet went to, so its sender keeps it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Delivered {
    pub receipts: Vec<Signed<Receipt>>,
    pub packet: Vec<u8>,
    pub accepted: Path,
    pub secrets: Vec<LayerSecret>,
    pub delivery: Signed<Delivery>,
    pub delivered: Path,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Stall {
    Notice(Signed<Notice>),
    Refusal(Signed<Refusal>),
    /// One report, from enough witnesses to include an honest one.
    Silence(Vec<Signed<Silence>>),
    /// The exit's return lists this slice as failed.
    Slice(Signed<Return>, MailboxId),
    /// From enough witnesses to include an honest one.
    Unaccounted(Vec<Signed<Unaccounted>>),
    /// The same, when some of them took their seats after the batch's directory. With those seats.
    Inherited(Vec<Signed<Unaccounted>>, Vec<Signed<Seat>>),
}

/// What relays show witnesses, and witnesses show authorities.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Evidence {
    Proof(Proof),
    Doubled(Box<[Signed<Receipt>; 2]>),
    Notice(Signed<Notice>),
    Refusal(Signed<Refusal>),
    Silence(Signed<Silence>),
    /// These three only ever clear a relay: they void reports of silence.
    Receipt(Box<Signed<Receipt>>),
    Return(Box<Signed<Return>>),
    Delivery(Box<Signed<Delivery>>),
}

impl Evidence {
    /// A proof, or a doubled receipt, is its batch's verdict by itself.
    pub fn verdict(&self) -> Option<Verdict> {
        match self {
            Self::Proof(proof) => Some(Verdict::Lie(proof.clone())),
            Self::Doubled(both) => Some(Verdict::Doubled(both.clone())),
            _ => None,
        }
    }
}

/// An entry's word that it took one packet.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Acceptance {
    pub receipt: Signed<Receipt>,
    pub path: Path,
}

/// A file for `lanternwire verify`. With the genesis, it holds all that checking needs.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Exhibit {
    Receipt { directory: Box<Certified>, packet: Digest, acceptance: Box<Acceptance> },
    Verdict { directory: Box<Certified>, verdict: Verdict },
    Proof(Proof),
}
