//! The compact form of an epoch's document, which is all that relays, mailboxes and phones read.

use std::cmp::Ordering;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, MixKey, NodeId, Signature};

use crate::{
    Closure, Endpoint, Epoch, HOPS, Holder, Hop, MAX_AUTHORITIES, MAX_CHARTERS, MAX_MAILBOXES,
    MAX_RELAYS, Newsroom, Params, Round, Seat, SeatKeys, Signed, SignedCharter, SiteList,
    Thresholds, codec,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Directory {
    pub network: Digest,
    pub epoch: Epoch,
    pub starts: Round,
    /// The last epoch's directory.
    pub previous: Digest,
    /// The rest of the document: members, sanctions, and the reports that it was built from.
    pub record: Digest,
    pub seed: Digest,
    pub params: Params,
    pub seats: Vec<Signed<Seat>>,
    pub newsrooms: Vec<Newsroom>,
    pub cascades: Vec<Cascade>,
    /// The spares and the relays that rest, in order of id: all that were live and have no place,
    /// unless they are suspended or expelled. Rules 1 and 2 list none.
    pub unplaced: Vec<Unplaced>,
    /// The `seed` of the draw that began this term, for what a repair must not move. Under rules 1
    /// and 2 it is the directory's own.
    pub term_seed: Digest,
    /// The seat that this directory replaces, as it was. Its key voted on the directory while the
    /// new one was not yet in service, so it signs for that seat. Rules 1 to 3 name none.
    pub outgoing: Option<Signed<Seat>>,
    /// For each [`MailboxId`](crate::MailboxId) ever issued. Under rules 1 to 4 it follows from the lists.
    pub holders: Vec<Holder>,
    /// In order of closing. Rules 1 to 4 have none.
    pub closures: Vec<Closure>,
    /// Every charter since the genesis. The last is in force. Rules 1 to 4 have none.
    pub charters: Vec<SignedCharter>,
    /// If this directory brings its last charter in: the seats before that, which agreed on it.
    pub former: Vec<Signed<Seat>>,
    /// In order of seat. Epoch 0 and rules 1 to 5 have none. See [`Directory::sites_of`].
    pub gateways: Vec<Option<SiteList>>,
}

pub type Cascade = [RelayEntry; HOPS];

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RelayEntry {
    pub id: NodeId,
    pub mix_key: MixKey,
    pub endpoint: Endpoint,
}

/// All that it takes to call a relay. It mixes nothing, so it has no mix key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Unplaced {
    pub id: NodeId,
    pub endpoint: Endpoint,
}

/// A directory, and signatures on its digest by the authority keys in its own seats.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certified {
    pub directory: Directory,
    /// Each with its seat's index.
    pub signatures: Vec<(u8, Signature)>,
}

impl Directory {
    pub fn digest(&self) -> Digest {
        Digest::of("lanternwire/1/directory", &[&codec::bare(self)])
    }

    /// What `record` is, for a record with these bytes.
    pub fn record_digest(record: &[u8]) -> Digest {
        Digest::of("lanternwire/1/record", &[record])
    }

    /// The round in which the next epoch is due.
    pub fn due(&self) -> Round {
        self.starts + self.params.epoch_rounds
    }

    /// The last round in which a repair of this epoch may start: just before the draw's reports.
    pub fn last_repair(&self) -> Round {
        self.due() - (self.params.lead_rounds + 1)
    }

    pub fn thresholds(&self) -> Thresholds {
        Thresholds::of(self.seats.len())
    }

    /// The seats as they were when this directory was agreed, whose keys certify it.
    pub fn signers(&self) -> impl Iterator<Item = &Signed<Seat>> {
        let outgoing = self.outgoing.as_ref().filter(|_| self.params.rules.has_fourth_layout());
        let seats = if self.former.is_empty() { &self.seats } else { &self.former };
        seats
            .iter()
            .map(move |seat| outgoing.filter(|old| old.signer == seat.signer).unwrap_or(seat))
    }

    /// Whether this goes on from `other`'s charter to a later one or, under the same charter, more
    /// seats sign with later keys here than there.
    ///
    /// Along the true chain no serial falls. A directory that retired keys have forged is behind in
    /// the seats of all its honest signers, and they outnumber the liars, whose roots can put it ahead.
    pub fn has_newer_keys(&self, other: &Self) -> bool {
        self.compare_keys(other.last_charter(), &other.key_serials()).is_gt()
    }

    /// Whether `other` has a charter or a seat's new key that this one hasn't.
    pub fn lacks_a_change(&self, other: &Self) -> bool {
        self.compare_keys(other.last_charter(), &other.key_serials()).is_lt()
    }

    /// The digest of the charter in force, unless that is the genesis's.
    pub fn last_charter(&self) -> Option<Digest> {
        self.charters.last().map(|one| one.charter.digest())
    }

    pub fn key_serials(&self) -> Vec<SeatKeys> {
        self.signers().map(SeatKeys::of).collect()
    }

    /// As [`Directory::has_newer_keys`], for a holder that keeps only these two things of another.
    pub fn compare_keys(&self, charter: Option<Digest>, serials: &[SeatKeys]) -> Ordering {
        let lead = |seat: &Signed<Seat>| {
            let other = serials.iter().find(|other| other.root == seat.signer)?;
            Some(seat.body.serial.cmp(&other.serial) as i32)
        };
        self.compare_charters(charter).then(self.signers().filter_map(lead).sum::<i32>().cmp(&0))
    }

    /// A chain that lacks that charter is behind, however long it is: former roots could have made it.
    pub(crate) fn compare_charters(&self, other: Option<Digest>) -> Ordering {
        let newest_first = self.charters.iter().rev().map(|one| Some(one.charter.digest()));
        let later = newest_first.chain([None]).position(|own| own == other);
        later.map_or(Ordering::Less, |later| later.cmp(&0))
    }

    pub fn witnesses(&self) -> impl Iterator<Item = NodeId> {
        self.seats.iter().map(|seat| seat.body.witness)
    }

    pub fn is_witness(&self, id: NodeId) -> bool {
        self.seat_of_witness(id).is_some()
    }

    /// Thresholds count seats, which keep their root when their other keys change.
    pub fn seat_of_witness(&self, id: NodeId) -> Option<&Signed<Seat>> {
        self.seats.iter().find(|seat| seat.body.witness == id)
    }

    /// Every relay that it lists: the placed ones, cascade by cascade, and then the rest.
    pub fn relays(&self) -> impl Iterator<Item = (NodeId, &Endpoint)> + Clone {
        let placed = self.cascades.as_flattened().iter().map(|one| (one.id, &one.endpoint));
        placed.chain(self.unplaced.iter().map(|one| (one.id, &one.endpoint)))
    }

    /// A relay's cascade and position.
    pub fn place_of(&self, id: NodeId) -> Option<(u16, Hop)> {
        (0..).zip(&self.cascades).find_map(|(index, cascade)| {
            Some((index, Hop::new(cascade.iter().position(|relay| relay.id == id)?)?))
        })
    }
}

impl BorshSerialize for Directory {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { network, epoch, starts, previous, record, seed, params, .. } = self;
        (network, epoch, starts, previous, record, seed, params).serialize(writer)?;
        (&self.seats, &self.newsrooms, &self.cascades).serialize(writer)?;
        if params.rules.has_third_layout() {
            (&self.unplaced, self.term_seed).serialize(writer)?;
        }
        if params.rules.has_fourth_layout() {
            self.outgoing.serialize(writer)?;
        }
        if params.rules.has_fifth_layout() {
            (&self.holders, &self.closures, &self.charters, &self.former).serialize(writer)?;
        }
        if params.rules.has_sixth_layout() {
            self.gateways.serialize(writer)?;
        }
        Ok(())
    }
}

impl BorshDeserialize for Directory {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (network, epoch, starts, previous, record, seed) = <_>::deserialize_reader(reader)?;
        let params = Params::deserialize_reader(reader)?;
        let (seats, newsrooms, cascades) = <(Vec<_>, Vec<_>, _)>::deserialize_reader(reader)?;
        let (unplaced, term_seed) = match params.rules.has_third_layout() {
            true => {
                (codec::at_most::<MAX_RELAYS, _, _>(reader)?, Digest::deserialize_reader(reader)?)
            }
            false => (Vec::new(), seed),
        };
        let outgoing = match params.rules.has_fourth_layout() {
            true => Option::deserialize_reader(reader)?,
            false => None,
        };
        let (holders, closures, charters, former) = match params.rules.has_fifth_layout() {
            true => (
                codec::at_most::<MAX_MAILBOXES, _, _>(reader)?,
                codec::at_most::<MAX_MAILBOXES, _, _>(reader)?,
                codec::at_most::<MAX_CHARTERS, _, _>(reader)?,
                codec::at_most::<MAX_AUTHORITIES, _, _>(reader)?,
            ),
            false => (Holder::in_order(seats.len(), newsrooms.len()), vec![], vec![], vec![]),
        };
        let gateways = match params.rules.has_sixth_layout() {
            true => codec::at_most::<MAX_AUTHORITIES, _, _>(reader)?,
            false => Vec::new(),
        };
        Ok(Self {
            network,
            epoch,
            starts,
            previous,
            record,
            seed,
            params,
            seats,
            newsrooms,
            cascades,
            unplaced,
            term_seed,
            outgoing,
            holders,
            closures,
            charters,
            former,
            gateways,
        })
    }
}
