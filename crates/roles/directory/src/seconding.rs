//! An owner's withdrawal of an invitation whose sponsors have changed their keys or left.
//! See "Vetting changes" in `docs/spec/documents.md`.
//!
//! The builder knows only the present keys, so it needs a quorum's word for that. Each authority gives
//! its own to any witness that asks, once the archive shows that the invitation was a real one.

use std::collections::BTreeMap;

use lanternwire_machine::Io;
use lanternwire_protocol::{
    Change, Directory, Identity, NodeId, Signed, Thresholds, Withdrawal, Withdrawn,
};

use crate::clerk::Clerk;
use crate::talk::Talk;
use crate::{BadChange, Item};

/// A thief of retired keys can make up invitations, and each withdrawn ticket is listed for good.
/// Past either bound, the seats' operators must endorse a withdrawal themselves.
const MOST_A_DOCUMENT: usize = 16;
const MOST_WITHDRAWN: usize = 4096;

#[derive(Default)]
pub(crate) struct Seconding {
    /// The owners' petitions since the last document. At a witness, each has the seconds that have come.
    asked: BTreeMap<Withdrawn, (Change, BTreeMap<NodeId, Signed<Withdrawal>>)>,
    /// Each set of authorities that there has been, once the archive has been read for them.
    sponsors: Option<Vec<Vec<NodeId>>>,
}

impl Seconding {
    pub fn follow(&mut self, next: &Directory) {
        self.asked.clear();
        if let Some(all) = &mut self.sponsors {
            all.push(authorities(next));
            all.dedup();
        }
    }
}

impl Clerk {
    /// Takes a petition that lacks nothing but present sponsors. Gives what it asks for.
    pub fn take_for_seconding(
        &mut self,
        change: &Change,
        io: &mut Io,
    ) -> Result<Withdrawal, BadChange> {
        let refusal = self.ledger.check_change(change).err().unwrap_or(BadChange::Waiting);
        let (BadChange::Unsponsored(_), Change::Withdrawal { signed, invitations }) =
            (&refusal, change)
        else {
            return Err(refusal);
        };
        let withdrawal = signed[0].body;
        if !self.seconding.asked.contains_key(&withdrawal.of) {
            let valid = Vec::from_iter(invitations.iter().filter(|one| one.check().is_ok()));
            let sponsored = |keys: &Vec<NodeId>| {
                let signers = keys.iter().filter(|key| valid.iter().any(|one| one.signer == **key));
                signers.count() >= Thresholds::of(keys.len()).some_honest
            };
            if self.seconding.asked.len() >= MOST_A_DOCUMENT
                || self.ledger.record().withdrawn.len() >= MOST_WITHDRAWN
                || !self.past_sponsors(io)?.iter().any(sponsored)
            {
                return Err(refusal);
            }
            self.seconding.asked.insert(withdrawal.of, (change.clone(), BTreeMap::new()));
        }
        Ok(withdrawal)
    }

    /// Anybody can ask for this, so the archive is read once, and not while it is known to be damaged.
    fn past_sponsors(&mut self, io: &mut Io) -> Result<&[Vec<NodeId>], BadChange> {
        if self.seconding.sponsors.is_none() && self.archive.damaged().is_none() {
            // A seat that comes and goes leaves the same keys, under a later charter.
            let seated = |one: &Directory| (one.charters.len(), authorities(one));
            let earlier = self.ledger.clone().history(seated, |epoch| self.recall(epoch, io))?;
            let present = authorities(self.ledger.roster());
            let all = earlier.into_iter().map(|(_, keys)| keys).chain([present]);
            self.seconding.sponsors = Some(all.collect());
        }
        self.seconding.sponsors.as_deref().ok_or(BadChange::NotYet)
    }

    /// For a witness, once a tick.
    pub fn ask_for_seconds(&self, io: &mut Io) {
        let open = self.seconding.asked.values();
        for (change, seconds) in open.filter(|(change, _)| !self.pool.holds(&self.ledger, change)) {
            for to in self.ledger.authorities().filter(|to| !seconds.contains_key(to)) {
                io.send(to, Talk::WantSecond(Box::new(change.clone())).to_message());
            }
        }
    }

    /// For an authority.
    pub fn second(&mut self, witness: NodeId, change: &Change, key: &Identity, io: &mut Io) {
        if let Ok(withdrawal) = self.take_for_seconding(change, io) {
            io.send(witness, Talk::Second(Box::new(Signed::new(withdrawal, key))).to_message());
        }
    }

    /// For a witness, which pools the withdrawal once a quorum has seconded it.
    pub fn take_second(&mut self, authority: NodeId, second: Signed<Withdrawal>, io: &mut Io) {
        let is_its_own =
            (second.signer, second.body.network) == (authority, self.ledger.network().id());
        if let Some((_, seconds)) = self.seconding.asked.get_mut(&second.body.of)
            && is_its_own
            && second.check().is_ok()
            && seconds.insert(authority, second).is_none()
            && seconds.len() >= self.ledger.roster().thresholds().quorum
        {
            let (signed, invitations) = (seconds.values().cloned().collect(), Vec::new());
            self.take_item(self.me, Item::Change(Change::Withdrawal { signed, invitations }), io);
        }
    }
}

fn authorities(directory: &Directory) -> Vec<NodeId> {
    directory.seats.iter().map(|seat| seat.body.authority).collect()
}
