//! Signed reports, and the set of them that a document is built from.
//!
//! Reports overlap almost entirely, so a [`Basis`] holds each item once and gives each report one
//! bit an item. One report on its own travels as a basis too.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_protocol::{Digest, Epoch, Identity, Round, Seat, Signed, Thresholds, codec};

use crate::item::Subject;
use crate::{Item, Ledger};

lanternwire_protocol::statements!(Report => "report");

/// An authority's "these relays are live, and I hold this evidence and these changes."
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub network: Digest,
    /// The epoch being agreed, and the directory before it.
    pub epoch: Epoch,
    pub previous: Digest,
    /// When it was made.
    pub round: Round,
    /// Names the digests of its items, in rising order.
    pub items: Digest,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Basis {
    /// In order of digest.
    pub items: Vec<Item>,
    /// In order of seat.
    pub reports: Vec<(Signed<Report>, Bits)>,
}

/// One bit for each entry of some list, the lowest bit of each byte first.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bits(Vec<u8>);

/// A basis whose signatures and items have all been checked against one ledger.
#[derive(Clone, Debug)]
pub struct Checked {
    basis: Basis,
    digests: Vec<Digest>,
    seats: Vec<u8>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadBasis {
    #[error("it rests on {got} reports and needs {want}")]
    TooFew { got: usize, want: usize },
    #[error("its items or reports are out of order, repeated or unused")]
    Shape,
    #[error("one of its reports is not an authority's, or is for another epoch")]
    Foreign,
    #[error("the report of seat {0} is not what that authority signed")]
    Altered(u8),
    #[error("it holds {0} that is false or can't apply")]
    Item(&'static str),
}

impl Bits {
    pub fn get(&self, index: usize) -> bool {
        self.0.get(index / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
    }

    fn pick<'a, T>(&'a self, all: &'a [T]) -> impl Iterator<Item = &'a T> + Clone {
        all.iter().enumerate().filter(|(index, _)| self.get(*index)).map(|(_, one)| one)
    }
}

impl FromIterator<bool> for Bits {
    fn from_iter<I: IntoIterator<Item = bool>>(bits: I) -> Self {
        let bits: Vec<_> = bits.into_iter().collect();
        let byte = |eight: &[bool]| eight.iter().rfold(0, |byte, bit| byte << 1 | u8::from(*bit));
        Self(bits.chunks(8).map(byte).collect())
    }
}

fn digest_all<'a>(digests: impl Iterator<Item = &'a Digest>) -> Digest {
    let bytes: Vec<u8> = digests.flat_map(|digest| digest.0).collect();
    Digest::of("lanternwire/1/items", &[&bytes])
}

impl Basis {
    /// One signed report of `items`. The `items` field of `report` is filled in.
    pub fn sign(report: Report, items: impl IntoIterator<Item = Item>, key: &Identity) -> Self {
        let items: BTreeMap<_, _> = items.into_iter().map(|item| (item.digest(), item)).collect();
        let report = Signed::new(Report { items: digest_all(items.keys()), ..report }, key);
        let all = items.keys().map(|_| true).collect();
        Self { items: items.into_values().collect(), reports: vec![(report, all)] }
    }

    /// The value that authorities vote on.
    pub fn digest(&self) -> Digest {
        Digest::of("lanternwire/1/basis", &[&codec::bare(self)])
    }

    /// A round that is neither later than every honest report nor earlier than them all.
    pub fn round(&self, seats: Thresholds) -> Round {
        self.nth_latest(seats.liars)
    }

    /// The round since which enough honest reports were made to call a relay live without the liars.
    pub(crate) fn fresh_since(&self, seats: Thresholds) -> Round {
        self.nth_latest(2 * seats.liars)
    }

    fn nth_latest(&self, nth: usize) -> Round {
        let mut rounds: Vec<_> = self.reports.iter().map(|(report, _)| report.body.round).collect();
        rounds.sort();
        rounds.into_iter().nth_back(nth).unwrap_or_default()
    }

    /// Checks at least `want` reports. `authentic` remembers the items already checked against
    /// this ledger.
    pub fn check(
        self,
        ledger: &Ledger,
        want: usize,
        authentic: &mut HashSet<Digest>,
    ) -> Result<Checked, BadBasis> {
        if self.reports.len() < want {
            return Err(BadBasis::TooFew { got: self.reports.len(), want });
        }
        let seats = self.seats(ledger).ok_or(BadBasis::Foreign)?;
        let digests: Vec<_> = self.items.iter().map(Item::digest).collect();
        let used = |index| self.reports.iter().any(|(_, bits)| bits.get(index));
        let exact = |bits: &Bits| *bits == (0..digests.len()).map(|at| bits.get(at)).collect();
        if !seats.is_sorted_by(|a, b| a < b)
            || !digests.is_sorted_by(|a, b| a < b)
            || !(0..digests.len()).all(used)
            || !self.reports.iter().all(|(_, bits)| exact(bits))
        {
            return Err(BadBasis::Shape);
        }
        let subject = |item| ledger.subject(item).ok_or(refused(item));
        let subjects = self.items.iter().map(subject).collect::<Result<Vec<_>, _>>()?;
        for (seat, (report, bits)) in seats.iter().zip(&self.reports) {
            if report.body.items != digest_all(bits.pick(&digests)) || !ledger.believes(report) {
                return Err(BadBasis::Altered(*seat));
            }
            check_bounded(bits.pick(&subjects))?;
        }
        for (item, digest) in self.items.iter().zip(&digests) {
            if !authentic.contains(digest) && !ledger.is_authentic(item) {
                return Err(refused(item));
            }
            authentic.insert(*digest);
        }
        Ok(Checked { basis: self, digests, seats })
    }

    fn seats(&self, ledger: &Ledger) -> Option<Vec<u8>> {
        let ours = (ledger.network().id(), ledger.next_epoch(), ledger.roster().digest());
        let seat = |(Signed { signer, body, .. }, _): &(Signed<Report>, Bits)| {
            ledger.seat_of(*signer).filter(|_| (body.network, body.epoch, body.previous) == ours)
        };
        self.reports.iter().map(seat).collect()
    }
}

/// One item a subject, and beyond that one answer for each report of silence.
fn check_bounded<'a>(subjects: impl Iterator<Item = &'a Subject> + Clone) -> Result<(), BadBasis> {
    let silences =
        subjects.clone().filter(|subject| matches!(subject, Subject::Silence { .. })).count();
    let mut filled = BTreeSet::new();
    let extra: Vec<_> = subjects
        .filter(|subject| **subject == Subject::Answer || !filled.insert(*subject))
        .collect();
    let bounded = extra.len() <= silences && extra.iter().all(|subject| subject.may_void());
    bounded.then_some(()).ok_or(BadBasis::Shape)
}

fn refused(item: &Item) -> BadBasis {
    BadBasis::Item(match item {
        Item::Descriptor(_) => "a relay's descriptor",
        Item::Evidence(_) | Item::Lapse(_) | Item::Snub(_) | Item::Late(_) | Item::Loss(_) => {
            "a piece of evidence"
        }
        Item::Dispute(_) | Item::Setback(_) => "a dispute or a setback",
        Item::Demand(_) => "a count of packets",
        Item::Change(_) => "a change to the coalition",
    })
}

impl Checked {
    /// Joins single reports, given in order of seat.
    pub fn merge(singles: &[&Self]) -> Self {
        let all = singles.iter().flat_map(|one| one.digests.iter().zip(&one.basis.items));
        let items: BTreeMap<_, _> = all.collect();
        let report = |one: &&Self| {
            let bits = items.keys().map(|digest| one.digests.binary_search(digest).is_ok());
            (one.basis.reports[0].0.clone(), bits.collect())
        };
        let reports = singles.iter().map(report).collect();
        Self {
            digests: items.keys().map(|digest| **digest).collect(),
            seats: singles.iter().map(|one| one.seats[0]).collect(),
            basis: Basis { items: items.into_values().cloned().collect(), reports },
        }
    }

    pub fn basis(&self) -> &Basis {
        &self.basis
    }

    /// The items that a seat's report holds, if it has one here.
    pub(crate) fn report_of(&self, seat: &Seat) -> Option<&Bits> {
        let mut reports = self.basis.reports.iter();
        reports.find(|(report, _)| report.signer == seat.authority).map(|(_, bits)| bits)
    }

    /// Of the item at a place.
    pub(crate) fn digest(&self, at: usize) -> Digest {
        self.digests[at]
    }

    /// The seats whose reports hold the item at a place.
    pub(crate) fn holders(&self, at: usize) -> impl Iterator<Item = u8> {
        let reports = self.seats.iter().zip(&self.basis.reports);
        reports.filter(move |(_, (_, bits))| bits.get(at)).map(|(seat, _)| *seat)
    }

    /// The seats that reported.
    pub fn seats(&self) -> &[u8] {
        &self.seats
    }
}
