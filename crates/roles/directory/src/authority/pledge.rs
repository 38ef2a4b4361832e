//! What an authority's own witness remembers for it: the last epoch on which it may have begun.
//!
//! A disk can be put back, and a running process's memory can't. So a witness that has outlived an
//! authority can tell the next one that it has no vote to forget. See `journal/vote-recovery.md`.
//!
//! Invariant: while its witness could still say that it has not begun on an epoch, an authority sends no
//! vote for that, and no view that its disk doesn't hold.

use lanternwire_protocol::Epoch;

use crate::talk::Hello;

#[derive(Default)]
pub struct Pledge {
    /// The last epoch on which it has wanted to begin.
    wanted: Epoch,
    /// The last on which it has been allowed to.
    granted: Epoch,
    /// What its witness last said that it remembers, which may be nothing.
    held: Option<Option<Epoch>>,
    /// No process before this one began on a later epoch.
    inherited: Option<Epoch>,
}

impl Pledge {
    /// Takes a greeting that its witness sent after this start.
    pub fn hear(&mut self, hello: &Hello) {
        self.held = Some(hello.begun);
        self.inherited = self.inherited.or(hello.begun);
    }

    /// Returns whether that is news for its witness.
    pub fn ask(&mut self, epoch: Epoch) -> bool {
        std::mem::replace(&mut self.wanted, epoch) != epoch
    }

    /// What to tell its witness, when its newest document is that of `certified`.
    pub fn begun(&self, certified: Epoch) -> Epoch {
        self.wanted.max(certified)
    }

    /// For an epoch on which its disk shows a vote, which was allowed before it was cast.
    pub fn resume(epoch: Epoch) -> Self {
        Self { wanted: epoch, granted: epoch, ..Self::default() }
    }

    /// Grants what it has asked for, if its witness knows. One that remembers nothing learns only
    /// from an authority that has recovered its votes, and vouches for nobody until then.
    pub fn settle(&mut self, has_recovered: bool) {
        if self.held.is_some_and(|held| held.map_or(!has_recovered, |begun| begun >= self.wanted)) {
            self.granted = self.wanted;
        }
    }

    pub fn allows(&self, epoch: Epoch) -> bool {
        self.granted == epoch
    }

    /// Whether no process before this one can have begun on this epoch.
    pub fn is_first_at(&self, epoch: Epoch) -> bool {
        self.inherited.is_some_and(|begun| begun < epoch)
    }
}
