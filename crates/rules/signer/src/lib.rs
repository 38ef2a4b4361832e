//! The only signer of a relay's statements, and holder of its boot id, mix keys, shuffle and ledger.
//!
//! # Why no honest relay is expelled
//!
//! Only [`lanternwire_evidence::judge`] expels, and only for one of three things in a relay's own
//! receipts and returns. [`StepSigner::mix`] and [`StepSigner::seal`] alone sign those, and rule out each
//! of the three whatever the rest of the relay, its clock, its disk or any peer does:
//!
//! | Lie | Why it can't be signed |
//! | --- | --- |
//! | Omission | A receipt's input is hashed by a [`Pile`] from the very bytes that it peels, under the context and the key that the receipt names. The shuffle keeps all that peeled. The judge runs the same `peel`, and only on packets that open under one key |
//! | Garbling | A return's `answers_in` is hashed by an [`AnswerSet`] from the very bytes that are sealed. The sealing follows the shuffle of the receipt that the return names, since one [`Pending`] holds both |
//! | Fork | The boot id is drawn at [`Signer::open`], so only its one [`StepSigner`] can have signed under it. It remembers in memory each batch that it has signed a receipt for, and a return uses up that receipt's only [`Pending`], which no disk holds. So no later process signs a return that names the same receipt |
//!
//! Its other statements have other labels, and the judge reads none of them. A statement is signed
//! as a 32-byte digest of its label, its signer and its body. The driver also holds the key, and
//! signs two things. TLS's handshakes are over 64 bytes long, so none is a digest. The public
//! port's seal key is signed as a digest, under a label that no statement has.
//!
//! The argument assumes the [`Honest`] mixer, sound memory and hashes, fresh randomness at each
//! start, and that nobody copies a running process: the two copies would share a boot id.
//!
//! # What the ledger is for
//!
//! None of the above rests on it. It keeps a *later* process from signing a second receipt for a
//! batch, which is no fork but gets the relay suspended, and shows its neighbours two mixes to
//! compare. If the disk was lost or restored, only the relay's rule against signing for a round
//! that began before it started prevents that, and that rule needs the right time.
//!
//! # What survives a crash
//!
//! [`StepSigner::mix`] and [`StepSigner::seal`] give a receipt or a return only as a [`Durable`], which
//! nothing but its own sync makes. Notices and refusals are safe to lose, and leave at once: a relay
//! whose disk has failed must still refuse. So is a receipt or a return that another server has
//! handed back after a lost disk, since that server holds it.

mod answers;
mod cores;
mod keys;
mod ledger;
mod once;
mod pile;
#[cfg(test)]
mod samples;
mod shuffle;
#[cfg(test)]
mod tests;

use std::sync::{Arc, Mutex};

use lanternwire_crypto::merkle::Tree;
use lanternwire_crypto::{MixKey, Rng};
use lanternwire_machine::{Bytes, Disk, Io, Task, Worker, lock};
use lanternwire_protocol::packet::{Layer, answer_digests, answer_len};
use lanternwire_protocol::wire::Reading;
use lanternwire_protocol::{
    BootId, Descriptor, Digest, Dispute, Drain, Endpoint, Epoch, Grant, Identity, MailboxId,
    NodeId, Notice, Params, Placard, Receipt, Refusal, Return, Round, Setback, Signed, Statement,
};
use rand::Rng as _;

pub use answers::AnswerSet;
use keys::MixKeys;
pub use ledger::{Durable, Ledger, Page, Record};
use once::Once;
pub use pile::{Hashed, Input, Opened, Pile};
pub use shuffle::{Honest, Load, Mixed, Mixer, Wiring};

/// Signs for one relay, from one start of its process to the next.
pub struct Signer {
    identity: Identity,
    boot: BootId,
    keys: MixKeys,
    ledger: Ledger,
    steps: Arc<Mutex<StepSigner>>,
}

/// The part that signs receipts and returns. Only the jobs of [`Signer::spawn`] reach it, in turn.
pub struct StepSigner {
    identity: Identity,
    boot: BootId,
    ledger: Ledger,
    receipts: Once,
    mixer: Box<dyn Mixer>,
}

/// A mixed batch.
pub struct Output {
    pub receipt: Durable<Receipt>,
    pub input: Tree,
    pub output: Tree,
    /// In the order of `output`.
    pub packets: Vec<Bytes>,
    /// `None` if the receipt is from before a restart, which may have lost a return for it.
    pub pending: Option<Pending>,
}

/// The right to seal one batch's answers, once. A second set that differed in one place would also
/// show the neighbours which input belongs to that output.
pub struct Pending {
    receipt: Signed<Receipt>,
    wiring: Wiring,
    /// Those of the batch's directory.
    params: Params,
}

/// A batch's answers, sealed for the previous hop.
pub struct Sealed {
    pub returned: Durable<Return>,
    pub answers: Bytes,
    pub tree: Tree,
}

/// Why nothing was signed.
#[derive(Debug, thiserror::Error)]
pub enum Unsigned {
    #[error("the relay has signed, or may have signed, something else for this batch")]
    Already,
    #[error("the answers don't fit the batch")]
    Misfit,
    #[error(transparent)]
    Disk(#[from] lanternwire_store::Error),
}

/// A statement that can convict nobody, so that the relay may have any signed.
pub trait Harmless: Statement + sealed::Sealed {}

mod sealed {
    pub trait Sealed {}
}

macro_rules! harmless {
    ($($name:ty),*) => { $(impl sealed::Sealed for $name {} impl Harmless for $name {})* };
}
harmless!(Notice, Refusal, Drain, Dispute, Setback, Grant, Placard, Reading);

impl Signer {
    /// `files` are the disk's.
    pub fn open(
        identity: Identity,
        params: Params,
        mixer: Box<dyn Mixer>,
        files: &[String],
        io: &mut Io,
    ) -> Result<Self, lanternwire_store::Error> {
        let (keys, ledger) = (MixKeys::open(io.disk)?, Ledger::open(&params, files, io.disk)?);
        let (boot, receipts) = (BootId::new(io.rng.random()), Once::default());
        let steps = StepSigner {
            identity: identity.clone(),
            boot,
            ledger: ledger.clone(),
            receipts,
            mixer,
        };
        Ok(Self { identity, boot, keys, ledger, steps: Arc::new(steps.into()) })
    }

    /// Has the signer's worker do `work`, on about this many bytes.
    pub fn spawn<T: Send + 'static>(
        &self,
        bytes: usize,
        io: &mut Io,
        work: impl FnOnce(&mut StepSigner, &mut dyn Disk) -> T + Send + 'static,
    ) -> Task<T> {
        let steps = self.steps.clone();
        io.spawn(Worker::Signer, bytes, move |disk| work(&mut lock(&steps), disk))
    }

    /// An empty pile for a layer, unless the key that it names was lost.
    pub fn pile(&self, layer: Layer) -> Option<Pile> {
        Some(Pile::new(layer, self.keys.secret(layer.mix_key)?))
    }

    /// What [`StepSigner::mix`] gave `add` for the batch of this receipt, while its mix key is held.
    pub fn own_randomness(&self, own: &Receipt) -> Option<Rng> {
        Some(self.pile(Layer::of(own))?.own_randomness(own.input))
    }

    pub fn sign<T: Harmless>(&self, body: T) -> Signed<T> {
        Signed::new(body, &self.identity)
    }

    /// Offers a mix key for `epoch`, which is made unless one that is held `serves`. That is given
    /// each key with the epoch for which it was made. `None` until [`Self::save_keys`] has synced it.
    pub fn offer(
        &mut self,
        (network, epoch, issued): (Digest, Epoch, Round),
        endpoint: Endpoint,
        serves: impl Fn(Epoch, MixKey) -> bool,
        rng: &mut Rng,
    ) -> Option<Signed<Descriptor>> {
        let mix_key = self.keys.offer(epoch, serves, rng)?;
        Some(Signed::new(Descriptor { network, epoch, issued, mix_key, endpoint }, &self.identity))
    }

    /// Forgets every mix key that `needed` turns down. Call it once a round, since it also has a
    /// save that failed tried again.
    pub fn erase_keys(&mut self, needed: impl Fn(Epoch, MixKey) -> bool) {
        self.keys.erase(needed)
    }

    /// Has new keys written and forgotten ones erased. Gives a failure, once.
    pub fn save_keys(&mut self, io: &mut Io) -> Result<(), lanternwire_store::Error> {
        self.keys.save(io)
    }

    pub fn holds(&self, mix_key: MixKey) -> bool {
        self.keys.secret(mix_key).is_some()
    }

    pub fn key_count(&self) -> usize {
        self.keys.count()
    }

    pub fn id(&self) -> NodeId {
        self.identity.id()
    }

    pub fn boot(&self) -> BootId {
        self.boot
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }
}

impl StepSigner {
    /// Peels and shuffles a batch, and signs and syncs its receipt. `add` makes the relay's own
    /// packets from randomness that the same batch always gives, and that no other relay knows.
    ///
    /// A batch that was signed for before gets that receipt again, if it mixes to the same.
    pub fn mix(
        &mut self,
        (input, params): (Input, &Params),
        add: impl FnOnce(&mut Rng) -> Vec<Vec<u8>>,
        disk: &mut dyn Disk,
    ) -> Result<Output, Unsigned> {
        let added = add(&mut input.own_randomness());
        let (Layer { batch, hop, mix_key, mailboxes }, input, peeled) = input.peel();
        let load = Load { params, batch, hop, inputs: input.leaves(), peeled, added };
        let Mixed { digests, packets, wiring } = self.mixer.mix(load);
        let output = Tree::new(digests);

        let (boot, taken, made) = (self.boot, input.commitment(), output.commitment());
        let body = Receipt { batch, hop, boot, mix_key, mailboxes, input: taken, output: made };
        let (receipt, pending) = match self.ledger.read(&batch, disk)?.receipt {
            Some(earlier)
                if earlier.check_from(self.identity.id())
                    == Ok(&Receipt { boot: earlier.body.boot, ..body }) =>
            {
                (earlier, None)
            }
            None if self.receipts.admit(batch) => {
                let receipt = Signed::new(body, &self.identity);
                (receipt.clone(), Some(Pending { receipt, wiring, params: *params }))
            }
            _ => return Err(Unsigned::Already),
        };
        // An earlier one may only have been noted.
        let receipt = self.ledger.commit(Record::Receipt, receipt, disk)?;
        Ok(Output { receipt, input, output, packets, pending })
    }

    /// Seals the answers to a batch's output, and signs and syncs its return. The judge ignores
    /// `onward`, and opens the answers with the very `failed` that they were sealed with.
    pub fn seal(
        &mut self,
        Pending { receipt, mut wiring, params }: Pending,
        taken: &AnswerSet,
        (onward, failed): (Digest, Vec<MailboxId>),
        disk: &mut dyn Disk,
    ) -> Result<Sealed, Unsigned> {
        let Receipt { batch, hop, boot, output, .. } = receipt.body;
        let length = |link| answer_len(&params, link);
        if !taken.has_shape(output.count as usize, length(hop.index() + 1)) {
            return Err(Unsigned::Misfit);
        }
        wiring.failed.clone_from(&failed);
        let answers = Bytes::from(self.mixer.unmix(&batch, &wiring, taken.bytes()));
        let each = length(hop.index());
        let tree = Tree::new(cores::digests((&answers, each), |run| answer_digests(run, each)));
        let (answers_in, answers_out) = (taken.list().commitment(), tree.commitment());
        let receipt = receipt.digest();
        let body = Return { batch, hop, boot, receipt, onward, failed, answers_in, answers_out };
        let returned = Signed::new(body, &self.identity);
        let returned = self.ledger.commit(Record::Return, returned, disk)?;
        Ok(Sealed { returned, answers, tree })
    }
}
