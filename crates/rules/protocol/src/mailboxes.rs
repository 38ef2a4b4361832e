//! Who holds each mailbox. See "Mailbox ids" in `docs/spec/documents.md`.
//!
//! An id is issued once and never reused, because conversations and restore phrases name it. A
//! seat's id is that of its witness's mailbox. Its index in `seats` holds for one epoch only.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::NodeId;

use crate::{Charter, Directory, MailboxId, Newsroom, Replica, Round, Seat, Signed};

/// What a mailbox id was issued to. A directory lists its seats and its newsrooms in order of id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Holder {
    Seat,
    Newsroom,
    /// Nobody any longer.
    Withdrawn,
    /// A newsroom whose root key has been replaced under rules 5. Its conversations have a key for each root.
    Successor,
}

/// A newsroom that takes no more tips. This outlasts its listing, so its conversations keep its name.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Closure {
    pub mailbox: MailboxId,
    pub name: String,
    /// Until then it stays listed, for the tips on their way and the replies that wait.
    pub ends: Round,
}

impl Holder {
    /// The holders in a genesis, and under rules 1 to 4: first the seats, then the newsrooms.
    pub(crate) fn in_order(seats: usize, newsrooms: usize) -> Vec<Self> {
        [vec![Self::Seat; seats], vec![Self::Newsroom; newsrooms]].concat()
    }

    /// A successor is a newsroom like any other.
    pub(crate) fn kind(self) -> Self {
        if self == Self::Successor { Self::Newsroom } else { self }
    }
}

impl Directory {
    /// One above the highest id ever issued. Packets are peeled by it, so it never falls.
    pub fn mailbox_count(&self) -> u16 {
        u16::try_from(self.holders.len()).unwrap_or(u16::MAX)
    }

    /// The mailboxes that are in service.
    pub fn mailbox_ids(&self) -> impl Iterator<Item = MailboxId> + Clone {
        self.ids_where(|holder| holder != Holder::Withdrawn)
    }

    /// The seats with their witnesses' mailboxes.
    pub fn witness_mailboxes(&self) -> impl Iterator<Item = (MailboxId, &Signed<Seat>)> + Clone {
        self.ids_where(|holder| holder == Holder::Seat).zip(&self.seats)
    }

    /// The newsrooms with their mailboxes.
    pub fn newsroom_mailboxes(&self) -> impl Iterator<Item = (MailboxId, &Newsroom)> + Clone {
        self.ids_where(|holder| holder == Holder::Newsroom).zip(&self.newsrooms)
    }

    pub fn mailbox_of_witness(&self, witness: NodeId) -> Option<MailboxId> {
        self.witness_mailboxes().find(|(_, seat)| seat.body.witness == witness).map(|(id, _)| id)
    }

    /// The seat whose witness has this mailbox.
    pub fn seat(&self, mailbox: MailboxId) -> Option<&Signed<Seat>> {
        self.seats.get(self.index_among(Holder::Seat, mailbox)?)
    }

    /// The newsroom that has this mailbox.
    pub fn newsroom(&self, mailbox: MailboxId) -> Option<&Newsroom> {
        self.newsrooms.get(self.index_among(Holder::Newsroom, mailbox)?)
    }

    pub fn mailbox_of_newsroom(&self, root: NodeId) -> Option<MailboxId> {
        self.newsroom_mailboxes().find(|(_, one)| one.root == root).map(|(id, _)| id)
    }

    /// The root key of a newsroom that is a [`Holder::Successor`].
    pub fn successor_root(&self, mailbox: MailboxId) -> Option<NodeId> {
        let is_one = self.holders.get(usize::from(mailbox.0)) == Some(&Holder::Successor);
        is_one.then(|| self.mailbox_owner(mailbox))?
    }

    pub fn closure(&self, mailbox: MailboxId) -> Option<&Closure> {
        self.closures.iter().find(|one| one.mailbox == mailbox)
    }

    /// The name of the newsroom that has this mailbox, or had it.
    pub fn newsroom_name(&self, mailbox: MailboxId) -> Option<&str> {
        let listed = self.newsroom(mailbox).map(|one| &*one.name);
        listed.or_else(|| Some(&self.closure(mailbox)?.name))
    }

    pub fn is_in_service(&self, mailbox: MailboxId) -> bool {
        self.holders.get(usize::from(mailbox.0)).is_some_and(|one| *one != Holder::Withdrawn)
    }

    /// Who signs a mailbox's keys.
    pub fn mailbox_owner(&self, mailbox: MailboxId) -> Option<NodeId> {
        let witness = self.seat(mailbox).map(|seat| seat.body.witness);
        witness.or_else(|| Some(self.newsroom(mailbox)?.root))
    }

    /// A mailbox's replicas. A witness's mailbox has one: the witness.
    pub fn replicas(&self, mailbox: MailboxId) -> Vec<Replica> {
        match self.seat(mailbox) {
            Some(Signed { body, .. }) => {
                vec![Replica { id: body.witness, address: body.witness_address.peers.clone() }]
            }
            None => self.newsroom(mailbox).map(|one| one.replicas.clone()).unwrap_or_default(),
        }
    }

    /// Lists a newsroom under the next id.
    pub fn add_newsroom(&mut self, newsroom: Newsroom) {
        self.newsrooms.push(newsroom);
        self.holders.push(Holder::Newsroom);
    }

    /// Notes that a newsroom's root key has been replaced, if these rules can state that.
    pub fn mark_successor(&mut self, mailbox: MailboxId) {
        if self.params.rules.has_fifth_layout() {
            self.holders[usize::from(mailbox.0)] = Holder::Successor;
        }
    }

    /// Takes a newsroom off the list, and its id out of service.
    pub fn remove_newsroom(&mut self, mailbox: MailboxId) -> Option<Newsroom> {
        let at = self.index_among(Holder::Newsroom, mailbox)?;
        self.holders[usize::from(mailbox.0)] = Holder::Withdrawn;
        Some(self.newsrooms.remove(at))
    }

    /// Withdraws the ids of seats that the charter leaves out, and lists new ones under the next ids.
    pub fn change_seats(&mut self, charter: &Charter, joining: &[Signed<Seat>]) {
        let leaving = self.witness_mailboxes().filter(|(_, seat)| !charter.has_root(seat.signer));
        for id in Vec::from_iter(leaving.map(|(id, _)| id)) {
            self.holders[usize::from(id.0)] = Holder::Withdrawn;
        }
        let lists = self.seats.iter().zip(std::mem::take(&mut self.gateways));
        let staying = lists.filter(|(seat, _)| charter.has_root(seat.signer));
        self.gateways = staying.map(|(_, list)| list).collect();
        self.seats.retain(|seat| charter.has_root(seat.signer));
        self.holders.extend(joining.iter().map(|_| Holder::Seat));
        self.seats.extend_from_slice(joining);
    }

    /// Whether every seat and newsroom has exactly one id, in a way that these rules can state.
    pub(crate) fn has_sound_holders(&self) -> bool {
        let count = |kind| self.holders.iter().filter(|holder| holder.kind() == kind).count();
        let listed = (self.seats.len(), self.newsrooms.len());
        match self.params.rules.has_fifth_layout() {
            true => (count(Holder::Seat), count(Holder::Newsroom)) == listed,
            false => {
                self.holders == Holder::in_order(listed.0, listed.1) && self.closures.is_empty()
            }
        }
    }

    fn ids_where(
        &self,
        wanted: impl Fn(Holder) -> bool + Clone,
    ) -> impl Iterator<Item = MailboxId> + Clone {
        let numbered = (0..=u16::MAX).zip(&self.holders);
        numbered.filter(move |(_, holder)| wanted(holder.kind())).map(|(id, _)| MailboxId(id))
    }

    fn index_among(&self, kind: Holder, mailbox: MailboxId) -> Option<usize> {
        let (holder, earlier) = self.holders.get(..=usize::from(mailbox.0))?.split_last()?;
        (holder.kind() == kind).then(|| earlier.iter().filter(|one| one.kind() == kind).count())
    }
}
