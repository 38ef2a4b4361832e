//! Who may change the coalition: new relays, new newsrooms, and new keys for a newsroom or a seat.
//!
//! A relay or a newsroom needs enough sponsors to include an honest authority, so liars alone
//! can't fill the network with their own. A seat answers only to its offline root key,
//! but lists its gateways with its online one.
//! To take a newsroom's mailbox from its root key needs a quorum, and so does withdrawing an
//! invitation, a relay or a newsroom without its own key.

use std::collections::BTreeSet;

use lanternwire_protocol::{
    Admission, BadCharter, Change, Digest, Gateways, Invitation, MAX_MAILBOXES, MAX_RELAYS,
    MAX_SITES, Newsroom, NodeId, Seat, Signed, Site, SiteList, Standing, Statement, Succession,
    Withdrawal, Withdrawn, codec, fold,
};

use crate::Ledger;
use crate::item::Subject;

/// The longest name of an operator, a newsroom or an authority, in bytes.
pub const MAX_NAME: usize = 100;

/// The most replicas that a newsroom's mailbox may have.
const MAX_REPLICAS: usize = 7;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadChange {
    #[error("it was made for another network")]
    Network,
    #[error("{0}; have it made again")]
    Malformed(&'static str),
    #[error("it is signed by {got} of the authorities and needs {want}; ask more to endorse it")]
    Sponsors { got: usize, want: usize },
    #[error(
        "too few of the authorities' present keys have signed that invitation, so nobody can use \
         it now. To end it for good, {0} authorities must endorse this petition"
    )]
    Unsponsored(usize),
    #[error("the invitation has expired; ask for a new one")]
    Expired,
    #[error("the invitation was used by another relay; ask for a new one")]
    Used,
    #[error("the invitation has been withdrawn; ask for a new one")]
    Withdrawn,
    #[error("the relay {} has used the invitation; a quorum can retire that relay", .0.short())]
    Redeemed(NodeId),
    #[error("no relay with that key is listed, or it has been expelled")]
    NoRelay,
    #[error("no newsroom with that root key is listed")]
    NoNewsroom,
    #[error(
        "that newsroom has closed, or that root key was replaced; to come back, it needs a new root key"
    )]
    Closed,
    #[error("its root key holds no seat here; a new seat comes by `coalition amend --add-seat`")]
    NoSeat,
    #[error(
        "another relay has just used the invitation, or it is being withdrawn; ask for a new one"
    )]
    Taken,
    #[error(
        "another change to it is waiting for the next document, or one that takes its name, its \
         address or the last free place; hand this one in after that"
    )]
    Waiting,
    #[error(
        "that relay has been retired or expelled, so it needs a new key; use the invitation with a \
         new --home"
    )]
    Left,
    #[error(
        "the other seats must make a quorum while one changes its keys, which takes three seats; \
         replace this one with `coalition amend --add-seat` and `--remove-seat`"
    )]
    TooFewSeats,
    #[error("the witness needs something from the authorities first; try again")]
    NotYet,
    #[error("it has already taken effect")]
    Applied,
    #[error("a later change has replaced it; make a new one, with new keys")]
    Replaced,
    #[error(
        "a later change has replaced it, or an earlier release made it; run \
         `lanternwire coalition newsroom` again"
    )]
    Outdated,
    #[error(
        "the key that signed it holds no seat; make it again with the seated authority's folder"
    )]
    Unseated,
    #[error(
        "the seat has listed other gateways since it was made; run `lanternwire coalition gateways` \
         again"
    )]
    Relisted,
    #[error("the network has as many {0} as it can hold")]
    Full(&'static str),
    #[error(
        "the relays' noise hides as many newsrooms as their lines allow; raise `least_line` with \
         `coalition amend` first"
    )]
    TooLittleNoise,
    #[error("another charter has taken effect since it was proposed; propose it again")]
    Overtaken,
    #[error(transparent)]
    Charter(#[from] BadCharter),
}

impl BadChange {
    /// Why a change is refused while another on its subject waits.
    pub fn behind(change: &Change) -> Self {
        if matches!(change, Change::Relay { .. }) { Self::Taken } else { Self::Waiting }
    }
}

/// Whether two checked changes differ in their sponsors at most.
pub(crate) fn asks_the_same(one: &Change, other: &Change) -> bool {
    match (one, other) {
        (Change::Relay { redemption: one, .. }, Change::Relay { redemption: other, .. }) => {
            one.body == other.body
        }
        (Change::Newsroom(one), Change::Newsroom(other)) => one[0].body == other[0].body,
        (Change::Succession(one), Change::Succession(other)) => one[0].body == other[0].body,
        (Change::Withdrawal { signed: one, .. }, Change::Withdrawal { signed: other, .. }) => {
            one[0].body == other[0].body
        }
        (Change::Charter(one), Change::Charter(other)) => {
            one.signed.charter == other.signed.charter
        }
        _ => one == other,
    }
}

/// Whether a name is fit for a signed statement.
pub fn is_name(name: &str) -> bool {
    fits(name) && !fold(name).is_empty()
}

fn fits(name: &str) -> bool {
    (1..=MAX_NAME).contains(&name.len()) && !name.chars().any(char::is_control)
}

pub(crate) fn admission_digest(admission: &Admission) -> Digest {
    Digest::of("lanternwire/1/admitted", &[&codec::bare(&(admission.network, &admission.newsroom))])
}

impl Ledger {
    /// Whether the next document could apply this change.
    pub fn check_change(&self, change: &Change) -> Result<(), BadChange> {
        self.change_subject(change)?;
        self.check_sponsors(change)
    }

    /// A change without the signatures of keys that hold no seat now. One stays to say what it asks.
    pub fn trimmed(&self, mut change: Change) -> Change {
        fn trim<T>(ledger: &Ledger, signed: &mut Vec<Signed<T>>) {
            let is_unseated = |one: &Signed<T>| ledger.seat_of(one.signer).is_none();
            signed.sort_by_key(is_unseated);
            signed.truncate(signed.partition_point(|one| !is_unseated(one)).max(1));
        }
        match &mut change {
            Change::Relay { invitations, .. } => trim(self, invitations),
            Change::Newsroom(admissions) => trim(self, admissions),
            Change::Succession(successions) => trim(self, successions),
            Change::Withdrawal { signed, invitations } => {
                // Earlier keys' signatures still show that the invitation was a real one.
                invitations.sort_by_key(|one| self.seat_of(one.signer).is_none());
                invitations.truncate(self.roster().seats.len());
                let own = signed.iter().find(|one| one.signer == one.body.of.own_key()).cloned();
                trim(self, signed);
                let has_quorum = self.sponsored(signed, self.roster().thresholds().quorum).is_ok();
                own.into_iter().filter(|_| !has_quorum).for_each(|own| *signed = vec![own]);
            }
            Change::Seat(_) | Change::Charter(_) | Change::Gateways(_) => {}
        }
        change
    }

    /// Whether a document has applied this very admission. No later one may, or anybody could replay it.
    pub fn has_applied(&self, admission: &Admission) -> bool {
        self.record().admitted.contains(&admission_digest(admission))
    }

    pub(crate) fn change_subject(&self, change: &Change) -> Result<Subject, BadChange> {
        if !change.has_sound_ids() && !self.rulebook.admits_weak_keys() {
            return Err(BadChange::Malformed("it names a key that anybody could sign with"));
        }
        match change {
            Change::Relay { invitations, redemption } => {
                let invitation = self.common(invitations)?;
                self.is_ours(invitation.network)?;
                self.is_ours(redemption.body.network)?;
                let members = &self.record().members;
                if redemption.signer != invitation.ticket || !self.has_names(invitation) {
                    Err(BadChange::Malformed("the ticket or one of its names is wrong"))
                } else if let Some(member) = self.record().member(redemption.body.relay) {
                    Err(if member.has_left() { BadChange::Left } else { BadChange::Applied })
                } else if members.iter().any(|member| member.ticket == Some(invitation.ticket)) {
                    Err(BadChange::Used)
                } else if self.record().withdrawn.contains(&invitation.ticket) {
                    Err(BadChange::Withdrawn)
                } else if invitation.expires < self.roster().starts {
                    Err(BadChange::Expired)
                } else if self.record().serving().count() >= MAX_RELAYS {
                    Err(BadChange::Full("relays"))
                } else {
                    Ok(Subject::Ticket(invitation.ticket))
                }
            }
            Change::Newsroom(all) => {
                self.newsroom_subject(self.common(all)?, &self.roster().newsrooms)
            }
            Change::Succession(all) => self.succession_subject(self.common(all)?),
            Change::Seat(seat) => self.seat_subject(seat),
            Change::Gateways(list) => self.gateways_subject(list),
            Change::Charter(amendment) => self.amendment_subject(amendment),
            Change::Withdrawal { signed, invitations } => {
                self.withdrawal_subject(self.common(signed)?, invitations)
            }
        }
    }

    pub(crate) fn check_sponsors(&self, change: &Change) -> Result<(), BadChange> {
        let some_honest = self.roster().thresholds().some_honest;
        let forged = |_| BadChange::Malformed("its signature is not valid");
        match change {
            Change::Relay { invitations, redemption } => {
                if !self.is_anybodys(redemption.signer) {
                    redemption.check().map_err(forged)?;
                }
                self.sponsored(invitations, some_honest)
            }
            Change::Newsroom(admissions) => self.sponsored(admissions, some_honest),
            Change::Succession(all) => self.sponsored(all, self.roster().thresholds().quorum),
            Change::Seat(seat) => seat.check().map(drop).map_err(forged),
            Change::Gateways(list) => list.check().map(drop).map_err(forged),
            Change::Charter(amendment) => self.check_ratified(amendment),
            Change::Withdrawal { signed, invitations } => match &signed[..] {
                [own] if own.signer == own.body.of.own_key() => {
                    own.check().map_err(forged)?;
                    match own.body.of {
                        Withdrawn::Invitation(_) => (self.sponsored(invitations, some_honest))
                            .map_err(|_| BadChange::Unsponsored(self.roster().thresholds().quorum)),
                        Withdrawn::Relay(_) | Withdrawn::Newsroom(_) => Ok(()),
                    }
                }
                _ => self.sponsored(signed, self.roster().thresholds().quorum),
            },
        }
    }

    fn withdrawal_subject(
        &self,
        Withdrawal { network, of }: &Withdrawal,
        invitations: &[Signed<Invitation>],
    ) -> Result<Subject, BadChange> {
        self.is_ours(*network)?;
        if !self.rulebook.rules().has_fifth_layout() {
            return Err(BadChange::Malformed("these rules have no withdrawals"));
        }
        if !invitations.is_empty() {
            let invitation @ Invitation { network, ticket, .. } = self.common(invitations)?;
            self.is_ours(*network)?;
            if *of != Withdrawn::Invitation(*ticket) || !self.has_names(invitation) {
                return Err(BadChange::Malformed("it holds another ticket's invitation"));
            }
        }
        let record = self.record();
        match *of {
            Withdrawn::Invitation(ticket) if record.withdrawn.contains(&ticket) => {
                Err(BadChange::Applied)
            }
            Withdrawn::Invitation(ticket) => {
                let user = record.members.iter().find(|member| member.ticket == Some(ticket));
                user.map_or(Ok(()), |user| Err(BadChange::Redeemed(user.id)))
            }
            Withdrawn::Relay(relay) => match record.member(relay).map(|member| member.standing) {
                None | Some(Standing::Expelled { .. }) => Err(BadChange::NoRelay),
                Some(Standing::Retired { .. }) => Err(BadChange::Applied),
                Some(_) => Ok(()),
            },
            Withdrawn::Newsroom(root) => match self.roster().mailbox_of_newsroom(root) {
                Some(mailbox) if self.roster().closure(mailbox).is_none() => Ok(()),
                None if !record.withdrawn.contains(&root) => Err(BadChange::NoNewsroom),
                // It may have been replaced, and its newsroom be open.
                None if self.rulebook.listing(self.roster(), root).is_some() => {
                    Err(BadChange::NoNewsroom)
                }
                _ => Err(BadChange::Applied),
            },
        }
        .map(|()| Subject::Withdrawal(*of))
    }

    /// The old replicas keep the old root's card, and may be its thief's, so none of them stays.
    fn succession_subject(&self, succession: &Succession) -> Result<Subject, BadChange> {
        let Succession { admission, replaces } = succession;
        let mut listed = self.roster().newsrooms.clone();
        let is_new = listed.iter().all(|one| one.root != admission.newsroom.root);
        let old = listed.iter_mut().find(|one| one.root == *replaces && is_new);
        let Some(old) = old.filter(|_| self.rulebook.rules().has_fourth_layout()) else {
            let has_applied = listed.contains(&admission.newsroom);
            return Err(if has_applied { BadChange::Applied } else { BadChange::Replaced });
        };
        let stays = |id| old.replicas.iter().any(|one| one.id == id);
        if admission.newsroom.replicas.iter().any(|one| stays(one.id)) {
            return Err(BadChange::Malformed("a new root key needs new keys for its replicas"));
        }
        old.root = admission.newsroom.root;
        self.newsroom_subject(admission, &listed).map(|_| Subject::Newsroom(*replaces))
    }

    fn newsroom_subject(
        &self,
        admission: &Admission,
        listed: &[Newsroom],
    ) -> Result<Subject, BadChange> {
        self.is_ours(admission.network)?;
        let Newsroom { name, root, replicas } = &admission.newsroom;
        // That names the key which it replaces, so it need name no listing.
        let is_succession = admission.follows.is_none() && listed != self.roster().newsrooms;
        if !self.is_name(name)
            || !(1..=MAX_REPLICAS).contains(&replicas.len())
            || !replicas.iter().all(|replica| replica.address.is_well_formed())
        {
            Err(BadChange::Malformed("the newsroom's name or its replicas are out of range"))
        } else if listed.contains(&admission.newsroom) {
            Err(BadChange::Applied)
        } else if self.record().withdrawn.contains(root) {
            Err(BadChange::Closed)
        } else if self.has_applied(admission) {
            Err(BadChange::Replaced)
        } else if admission.follows != self.rulebook.listing(self.roster(), *root) && !is_succession
        {
            Err(BadChange::Outdated)
        } else if self.takes_a_name(&admission.newsroom, listed) {
            Err(BadChange::Malformed("another newsroom has that name"))
        } else if listed.iter().all(|one| one.root != *root)
            && usize::from(self.roster().mailbox_count()) >= MAX_MAILBOXES
        {
            Err(BadChange::Full("newsrooms"))
        } else if listed.iter().all(|one| one.root != *root)
            && self.rulebook.rules().has_sixth_layout()
            && !self.roster().hides_another()
        {
            Err(BadChange::TooLittleNoise)
        } else {
            Ok(Subject::Newsroom(*root))
        }
    }

    fn seat_subject(&self, new: &Signed<Seat>) -> Result<Subject, BadChange> {
        let seats = &self.roster().seats;
        let Some(at) = seats.iter().position(|seat| seat.signer == new.signer) else {
            return Err(BadChange::NoSeat);
        };
        if *new == seats[at] {
            Err(BadChange::Applied)
        } else if new.body.serial <= seats[at].body.serial {
            Err(BadChange::Replaced)
        } else {
            self.check_seat(new).map(|()| Subject::Seat(at as u8))
        }
    }

    fn gateways_subject(&self, new: &Signed<Gateways>) -> Result<Subject, BadChange> {
        let (Gateways { network, serial, sites }, roster) = (&new.body, self.roster());
        self.is_ours(*network)?;
        let at = self.seat_of(new.signer).ok_or(BadChange::Unseated)?;
        let seat = &roster.seats[usize::from(at)];
        if !self.rulebook.rules().has_sixth_layout() {
            Err(BadChange::Malformed("these rules have no gateways"))
        } else if sites.len() > MAX_SITES || !sites.iter().all(Site::is_well_formed) {
            Err(BadChange::Malformed("its gateways are too many, or a URL is out of range"))
        } else if roster.site_list(seat) == Some(&SiteList::of(new)) {
            Err(BadChange::Applied)
        } else if *serial <= roster.gateways_serial(new.signer) {
            Err(BadChange::Relisted)
        } else {
            Ok(Subject::Gateways(seat.signer))
        }
    }

    pub(crate) fn check_seat(&self, new: &Signed<Seat>) -> Result<(), BadChange> {
        let Seat { name, authority, authority_address, witness, witness_address, .. } = &new.body;
        // Taking another seat's key would let a liar silence it.
        let others = self.roster().seats.iter().filter(|seat| seat.signer != new.signer);
        let mut taken = others.flat_map(|one| [one.signer, one.body.authority, one.body.witness]);
        if !self.is_name(name)
            || !authority_address.is_well_formed()
            || !witness_address.peers.is_well_formed()
        {
            Err(BadChange::Malformed("the seat's name or an address is out of range"))
        } else if authority == witness || taken.any(|key| key == *authority || key == *witness) {
            Err(BadChange::Malformed("one of its keys already has another role"))
        } else {
            Ok(())
        }
    }

    /// A newsroom may always keep the name that it has, which older rules may have let two share.
    pub(crate) fn takes_a_name(&self, new: &Newsroom, listed: &[Newsroom]) -> bool {
        let name = self.rulebook.name(&new.name);
        let (own, others): (Vec<_>, Vec<_>) = listed.iter().partition(|one| one.root == new.root);
        own.iter().all(|one| one.name != new.name)
            && others.iter().any(|one| self.rulebook.name(&one.name) == name)
    }

    fn has_names(&self, Invitation { operator, provider, .. }: &Invitation) -> bool {
        let is_provider = |name| self.rulebook.rules().has_sixth_layout() && self.is_name(name);
        self.is_name(operator) && provider.as_deref().is_none_or(is_provider)
    }

    fn is_name(&self, name: &str) -> bool {
        fits(name) && !self.rulebook.name(name).is_empty()
    }

    fn is_ours(&self, network: Digest) -> Result<(), BadChange> {
        (network == self.network().id()).then_some(()).ok_or(BadChange::Network)
    }

    /// The one thing that all the sponsors signed.
    fn common<'a, T: PartialEq>(&self, signed: &'a [Signed<T>]) -> Result<&'a T, BadChange> {
        let want = self.roster().thresholds().some_honest;
        let first = &signed.first().ok_or(BadChange::Sponsors { got: 0, want })?.body;
        let alike = signed.len() <= self.roster().seats.len()
            && signed.iter().all(|one| one.body == *first);
        alike.then_some(first).ok_or(BadChange::Malformed("its sponsors signed different things"))
    }

    fn sponsored<T: Statement>(&self, signed: &[Signed<T>], want: usize) -> Result<(), BadChange> {
        let seats: BTreeSet<_> = signed
            .iter()
            .filter_map(|one| self.seat_of(one.signer).filter(|_| self.believes(one)))
            .collect();
        let got = seats.len();
        (got >= want).then_some(()).ok_or(BadChange::Sponsors { got, want })
    }
}
