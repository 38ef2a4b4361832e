//! Beginning a generation, with the keys that a newsroom keeps offline.

use lanternwire_machine::{Action, Io, Peer, Rng};
use lanternwire_post::talk::copies;
use lanternwire_protocol::{DeskId, Generation, Identity, codec};

use crate::{DeskKeys, Inbox, Offline, spares};

/// How long a [visit](Inbox::visit) lasts.
const VISIT_ROUNDS: u64 = 16;

/// Why a desk can't begin a generation.
#[derive(Debug, thiserror::Error)]
pub enum NoSuccession {
    #[error("that is not the root key of this desk's newsroom")]
    WrongRoot,
    #[error(
        "nothing was done, since two replicas of the mailbox must first say what the last desk left \
         there; run `lanternwire desk take-over --key FILE` when they answer"
    )]
    Unheard,
}

impl Inbox {
    /// The keys of the next generation, which shuts every other desk and backup out. They hold what the
    /// recovery key opens at the mailbox, and neither offline key. The owner stores them, and opens a new inbox.
    pub fn successor(&self, offline: &Offline, rng: &mut Rng) -> Result<DeskKeys, NoSuccession> {
        self.check_root(&offline.root)?;
        let round = self.status.round.filter(|_| self.is_heard()).ok_or(NoSuccession::Unheard)?;
        let mut keys = self.config.keys.clone();
        keys.succeed(offline, (&self.publisher.papers, round), rng);
        Ok(keys)
    }

    /// Whether enough replicas have said what the last desk left with them.
    pub fn is_heard(&self) -> bool {
        self.caught_up && self.status.replicas_up >= copies(self.feeds.len())
    }

    /// Whether these keys have another recovery key than this desk has, and than the last desk had.
    pub fn would_replace_recovery_key(&self, keys: &DeskKeys) -> bool {
        let (own, new) = (&self.config.keys.ring.offline, &keys.ring.offline);
        let left = self.publisher.papers.spares.iter();
        let mut heirs = left.flat_map(|left| spares::named(&left.body));
        own.is_some() && own != new && !heirs.any(|(_, heir)| Some(heir) == *new)
    }

    /// For an inbox that has just been opened. Replicas answer a key's newest link, so a thief can keep
    /// a desk from hearing them. This one calls under a key of its own, only to learn what
    /// [`Inbox::successor`] needs, and soon [must be opened again](Inbox::must_reopen).
    pub fn visit(&mut self, root: &Identity, io: &mut Io) -> Result<(), NoSuccession> {
        self.check_root(root)?;
        let key = Identity::generate(io.rng);
        self.link(&key, Some(Generation::certify(root, 0, key.id())), io);
        self.visit_ends = Some(io.now.steady + self.params.rounds(VISIT_ROUNDS));
        Ok(())
    }

    pub(crate) fn link(&self, key: &Identity, generation: Option<Generation>, io: &mut Io) {
        let replicas = self.config.newsroom.replicas.iter();
        let peers = replicas.map(|one| Peer { id: one.id, address: Some(one.address.clone()) });
        io.actions.extend([
            Action::Identify(key.clone()),
            Action::Credential(codec::encode(&DeskId { key: key.id(), generation })),
            Action::Admit(peers.collect()),
        ]);
    }

    fn check_root(&self, root: &Identity) -> Result<(), NoSuccession> {
        (root.id() == self.config.keys.root()).then_some(()).ok_or(NoSuccession::WrongRoot)
    }

    /// Whether a desk with these keys opens the tips that sources are writing now.
    pub fn would_open(&self, keys: &DeskKeys) -> bool {
        self.publisher.papers.card.as_ref().is_none_or(|card| keys.holds(&card.body.reading_key))
    }

    /// Whether a desk of 0.7.0 or later has left spares, as it does for its recovery key.
    pub fn may_be_recoverable(&self) -> bool {
        self.publisher.papers.spares.as_ref().is_some_and(|it| it.body.generation.is_some())
    }

    /// Whether it has been given another generation's keys, or its visit is over. It then does nothing
    /// until it is opened again.
    pub fn must_reopen(&self) -> bool {
        self.linked_as != Some(self.config.keys.id().key)
    }

    pub(crate) fn is_shut_out(&self) -> bool {
        self.visit_ends.is_some() || self.publisher.papers.shut_out(self.config.keys.id())
    }
}
