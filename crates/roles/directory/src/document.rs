//! An epoch's full document: the directory that everyone reads, and the record behind it.
//! See `docs/spec/documents.md`.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_founding::SeedSignature;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    BadDirectory, Certified, Dealing, Digest, Directory, Epoch, Member, Network, NodeId, Proof,
    Roster, Rules, Standing, codec,
};

use crate::old_formats::ThirdRests;
use crate::{Basis, Conduct, Ledger, Rests, Term};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Document {
    pub certified: Certified,
    pub record: Record,
}

/// What authorities and auditors need beyond the directory, which names it by its digest.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    /// Every relay that was ever let in, in order of id.
    pub members: Vec<Membership>,
    /// The expulsions that this document makes. Earlier ones keep their proofs in their own
    /// documents, which [`Standing::Expelled`] names.
    pub expulsions: Vec<Expulsion>,
    /// In order of their ends.
    pub cuts: Vec<Cut>,
    /// The newsroom admissions that have been applied, so that none is applied twice.
    pub admitted: Vec<Digest>,
    pub term: Term,
    /// The reports that the authorities agreed on.
    pub basis: Basis,
    pub beacon: SeedSignature,
    /// Of each relay with anything to answer for, in order of id. Rules 1 have no such list.
    #[borsh(skip)]
    pub conduct: Vec<Conduct>,
    /// Rules 1 and 2 have none.
    #[borsh(skip)]
    pub rests: Rests,
    /// The tickets of withdrawn invitations. Rules 1 to 4 have none.
    #[borsh(skip)]
    pub withdrawn: BTreeSet<NodeId>,
    /// The beacon's key, once a charter has replaced the genesis's.
    #[borsh(skip)]
    pub dealing: Option<Dealing>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Membership {
    pub id: NodeId,
    pub operator: String,
    /// The invitation that it redeemed, unless it is a founder.
    pub ticket: Option<NodeId>,
    /// A suspension's `until` is the first epoch in which the relay may serve again. A
    /// relay that rests is `Good` here.
    pub standing: Standing,
    /// Suspensions not yet forgiven.
    pub strikes: u8,
    /// It has answered for all that it did up to this epoch.
    pub judged: Epoch,
    /// The one that its invitation named. Rules 1 to 5 have none.
    #[borsh(skip)]
    pub provider: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Expulsion {
    pub relay: NodeId,
    pub proof: Proof,
}

/// Two relays that are not to be neighbours, and the last epoch in which their link failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cut {
    /// The lower id comes first.
    pub ends: [NodeId; 2],
    pub epoch: Epoch,
    /// Whether a draw made the link, and not only a repair.
    pub drawn: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum BadDocument {
    #[error(transparent)]
    Directory(#[from] BadDirectory),
    #[error("its record is not the one that the authorities signed")]
    Record,
    #[error("it is the document of epoch {got}, and epoch {want} comes next")]
    Epoch { got: Epoch, want: Epoch },
    #[error("it doesn't follow the document before it: the chain is forked")]
    Chain,
    #[error("it brings back older rules, or an authority's key that had been replaced")]
    Superseded,
}

impl Document {
    /// Epoch 0, which the genesis alone determines.
    pub fn founding(network: &Network) -> Self {
        let mut members: Vec<_> = network
            .genesis()
            .relays
            .iter()
            .map(|member| Membership::new(member.clone(), None))
            .collect();
        members.sort_by_key(|member| member.id);
        members.dedup_by_key(|member| member.id);
        let record = Record {
            members,
            expulsions: Vec::new(),
            cuts: Vec::new(),
            admitted: Vec::new(),
            term: Term::default(),
            basis: Basis::default(),
            beacon: SeedSignature([0; 96]),
            conduct: Vec::new(),
            rests: Rests::default(),
            withdrawn: BTreeSet::new(),
            dealing: None,
        };
        Self { certified: Roster::founding(network).certified().clone(), record }
    }

    /// Checks the certificate, and that the record is the one it covers.
    pub fn verify(&self, network: &Network) -> Result<Roster, BadDocument> {
        let roster = self.certified.clone().verify(network)?;
        let covered = match roster.epoch {
            Epoch(0) => *self == Self::founding(network),
            _ => roster.record == self.record.digest(roster.params.rules),
        };
        covered.then_some(roster).ok_or(BadDocument::Record)
    }

    /// As it goes to a relay that keeps a copy.
    pub(crate) fn to_message(&self) -> Message {
        let record = self.record.encode(self.directory().params.rules);
        Message::Record(Box::new(self.certified.clone()), record.into())
    }

    pub(crate) fn from_parts(certified: &Certified, record: &[u8]) -> Option<Self> {
        codec::decode(&[&codec::encode(certified), record].concat()).ok()
    }

    pub fn directory(&self) -> &Directory {
        &self.certified.directory
    }

    pub fn epoch(&self) -> Epoch {
        self.directory().epoch
    }

    pub fn standing(&self, relay: NodeId) -> Standing {
        let listed = self.record.member(relay).map_or(Standing::Unknown, |one| one.standing);
        let rest = self.record.rests.of(relay).filter(|_| listed == Standing::Good);
        rest.map_or(listed, |rest| Standing::Resting {
            with: rest.ends().find(|end| *end != relay),
            until: rest.until,
        })
    }
}

impl BorshSerialize for Document {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.certified.serialize(writer)?;
        writer.write_all(&self.record.encode(self.directory().params.rules))
    }
}

impl BorshDeserialize for Document {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (certified, mut record) = <(Certified, Record)>::deserialize_reader(reader)?;
        if certified.directory.params.rules != Rules::FIRST {
            record.conduct = Vec::deserialize_reader(reader)?;
        }
        (record.rests, record.term.rebuilt) = match certified.directory.params.rules {
            Rules::FIRST | Rules::SECOND => Default::default(),
            Rules::THIRD => (ThirdRests::deserialize_reader(reader)?.into(), 0),
            _ => BorshDeserialize::deserialize_reader(reader)?,
        };
        if certified.directory.params.rules.has_fifth_layout() {
            // The set's own decoder would take any order, and so give a record many encodings.
            let withdrawn = Vec::<NodeId>::deserialize_reader(reader)?;
            if !withdrawn.is_sorted_by(|one, next| one < next) {
                return Err(io::Error::other("the withdrawn keys are not in rising order"));
            }
            record.withdrawn = withdrawn.into_iter().collect();
            record.dealing = Option::deserialize_reader(reader)?;
        }
        if certified.directory.params.rules.has_sixth_layout() {
            for member in &mut record.members {
                member.provider = Option::deserialize_reader(reader)?;
            }
        }
        Ok(Self { certified, record })
    }
}

impl Record {
    /// What the next record takes over from this one.
    pub(crate) fn following(last: &Self) -> Self {
        Self {
            members: last.members.clone(),
            expulsions: Vec::new(),
            cuts: last.cuts.clone(),
            admitted: last.admitted.clone(),
            term: last.term.clone(),
            basis: Basis::default(),
            beacon: last.beacon,
            conduct: last.conduct.clone(),
            rests: last.rests.clone(),
            withdrawn: last.withdrawn.clone(),
            dealing: last.dealing.clone(),
        }
    }

    pub fn digest(&self, rules: Rules) -> Digest {
        Directory::record_digest(&self.encode(rules))
    }

    fn encode(&self, rules: Rules) -> Vec<u8> {
        let mut bytes = match rules {
            Rules::FIRST => codec::bare(self),
            Rules::SECOND => codec::bare(&(self, &self.conduct)),
            Rules::THIRD => codec::bare(&(self, &self.conduct, ThirdRests::from(&self.rests))),
            _ if !rules.has_fifth_layout() => {
                codec::bare(&(self, &self.conduct, &self.rests, self.term.rebuilt))
            }
            _ => codec::bare(&(
                self,
                &self.conduct,
                &self.rests,
                self.term.rebuilt,
                &self.withdrawn,
                &self.dealing,
            )),
        };
        if rules.has_sixth_layout() {
            bytes.extend(self.members.iter().flat_map(|member| codec::bare(&member.provider)));
        }
        bytes
    }

    pub fn conduct_of(&self, relay: NodeId) -> Option<&Conduct> {
        self.conduct.iter().find(|one| one.relay == relay)
    }

    pub fn member(&self, relay: NodeId) -> Option<&Membership> {
        self.index_of(relay).map(|index| &self.members[index])
    }

    pub fn index_of(&self, relay: NodeId) -> Option<usize> {
        self.members.binary_search_by_key(&relay, |member| member.id).ok()
    }

    /// Every relay expelled in this document or an earlier one.
    pub fn expelled(&self) -> impl Iterator<Item = NodeId> {
        self.members.iter().filter(|member| member.is_expelled()).map(|member| member.id)
    }

    /// The relays that have not left.
    pub fn serving(&self) -> impl Iterator<Item = &Membership> {
        self.members.iter().filter(|member| !member.has_left())
    }

    pub fn serves(&self, relay: NodeId) -> bool {
        self.member(relay).is_some_and(|member| !member.has_left())
    }

    pub fn suspended(&self) -> impl Iterator<Item = NodeId> {
        self.members.iter().filter(|member| member.is_suspended()).map(|member| member.id)
    }
}

impl Membership {
    pub(crate) fn new(Member { id, operator }: Member, ticket: Option<NodeId>) -> Self {
        Self {
            id,
            operator,
            ticket,
            standing: Standing::Good,
            strikes: 0,
            judged: Epoch(0),
            provider: None,
        }
    }

    pub fn is_expelled(&self) -> bool {
        matches!(self.standing, Standing::Expelled { .. })
    }

    /// Whether it has been expelled or retired. It is never placed again, and only a proof still counts against it.
    pub fn has_left(&self) -> bool {
        matches!(self.standing, Standing::Expelled { .. } | Standing::Retired { .. })
    }

    pub fn is_suspended(&self) -> bool {
        matches!(self.standing, Standing::Suspended { .. })
    }
}

impl Cut {
    /// A drawn link's cut stands for this many draws, as its notice does. Standing cuts would
    /// otherwise let hostile relays steer their placement.
    pub const LAPSE: u64 = Ledger::WINDOW;

    /// The most epochs for which any other cut stands. Floods can bring about hundreds of repairs in
    /// a term, and with all their links cut, no honest relay could stand beside a hostile one.
    pub const EPOCHS: u64 = 24;

    /// The draws for which it stands. Repairs make new links, and hostile relays must not gather
    /// more standing cuts by bringing repairs about.
    pub fn lapse(&self) -> u64 {
        if self.drawn { Self::LAPSE } else { 2 }
    }

    pub fn ends(a: NodeId, b: NodeId) -> [NodeId; 2] {
        [a.min(b), a.max(b)]
    }
}
