//! One key of the mailbox's layer, as a desk hands it to the replicas.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{HybridSecret, Rng, Secret, Signature};
use lanternwire_protocol::{Identity, LayerKey, MailboxId, MailboxKey, Network, Round, Signed};
use rand::Rng as _;

/// How many periods ahead a newsroom signs, and so how long its desk may stay away.
pub const PERIODS_AHEAD: u64 = 60;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct DatedKey {
    pub signed: Signed<MailboxKey>,
    seed: Secret,
    /// Its owner's signature on the same key under a far higher serial. Earlier releases made none.
    reserve: Option<Signature>,
}

/// Set in the serial that a key's reserve signature is for.
const RESERVE: u32 = 1 << 31;

impl DatedKey {
    /// Its serial is the round, so it replaces any key that its owner has lost.
    pub fn generate(
        network: &Network,
        owner: &Identity,
        (mailbox, period): (MailboxId, u64),
        now: Round,
        rng: &mut Rng,
    ) -> Self {
        let seed = Secret(rng.random());
        let key = LayerKey::Curve(HybridSecret::from_seed(seed.0).public().curve());
        let serial = now.0.min(u64::from(RESERVE - 1)) as u32;
        let body = MailboxKey { network: network.id(), mailbox, period, serial, key };
        let reserve = Signed::new(MailboxKey { serial: serial | RESERVE, ..body.clone() }, owner);
        Self { signed: Signed::new(body, owner), seed, reserve: Some(reserve.signature) }
    }

    /// One that an earlier release stored.
    pub fn former((signed, seed): (Signed<MailboxKey>, Secret)) -> Self {
        Self { signed, seed, reserve: None }
    }

    /// What replicas publish if the network holds a later key that they have all lost. It outranks
    /// that, so they needn't wait for their desk.
    pub fn in_reserve(&self) -> Option<Signed<MailboxKey>> {
        let Signed { signer, body, .. } = self.signed.clone();
        let body = MailboxKey { serial: body.serial | RESERVE, ..body };
        Some(Signed { signer, body, signature: self.reserve? })
    }

    /// `None` if the seed is not that of the signed key.
    pub fn secret(&self) -> Option<HybridSecret> {
        Some(HybridSecret::from_seed(self.seed.0))
            .filter(|it| it.public().curve() == *self.signed.body.key.curve())
    }
}
