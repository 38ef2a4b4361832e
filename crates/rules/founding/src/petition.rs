//! A change to the coalition, as a file that goes from one authority to the next for signatures.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Rng, Secret};
use lanternwire_protocol::{
    Admission, BadGenesis, Certified, Change, Digest, Gateways, GenesisFile, Identity, Invitation,
    Network, NodeId, Redemption, Round, Seat, Signed, SignedGenesis, Statement, Succession,
    Withdrawal, Withdrawn, codec,
};

use crate::Motion;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Petition {
    Relay(Box<Ticket>),
    /// Its root signs first, so that damage shows. That signature sponsors nothing.
    Newsroom {
        admission: Admission,
        sponsors: Vec<Signed<Admission>>,
    },
    Seat(Signed<Seat>),
    /// The new root signs first, likewise.
    Succession {
        succession: Succession,
        sponsors: Vec<Signed<Succession>>,
    },
    /// Whoever makes it signs first, likewise.
    Withdrawal {
        withdrawal: Withdrawal,
        signed: Vec<Signed<Withdrawal>>,
        invitations: Vec<Signed<Invitation>>,
    },
    Charter(Box<Motion>),
    Gateways(Signed<Gateways>),
}

/// All that a volunteer needs to enrol one relay. Whoever holds it can use it, once.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ticket {
    genesis: SignedGenesis,
    key: Secret,
    pub invitation: Invitation,
    pub sponsors: Vec<Signed<Invitation>>,
    #[borsh(serialize_with = "codec::write_last", deserialize_with = "codec::read_last")]
    checkpoint: Option<Certified>,
}

impl Petition {
    pub fn newsroom(admission: Admission, root: &Identity) -> Self {
        Self::Newsroom { sponsors: vec![Signed::new(admission.clone(), root)], admission }
    }

    pub fn withdrawal(network: Digest, of: Withdrawn, by: &Identity) -> Self {
        let withdrawal = Withdrawal { network, of };
        let signed = vec![Signed::new(withdrawal, by)];
        Self::Withdrawal { withdrawal, signed, invitations: Vec::new() }
    }

    /// Whether all its parts agree, and every signature on it holds.
    pub fn is_intact(&self) -> bool {
        fn hold<T: Statement + PartialEq>(body: &T, signed: &[Signed<T>]) -> bool {
            signed.iter().all(|one| one.body == *body && one.check().is_ok())
        }
        match self {
            Self::Relay(ticket) => {
                let Invitation { network, ticket: id, .. } = ticket.invitation;
                hold(&ticket.invitation, &ticket.sponsors)
                    && Identity::from_seed(ticket.key.0).id() == id
                    && ticket.network().is_ok_and(|own| own.id() == network)
            }
            Self::Newsroom { admission, sponsors } => hold(admission, sponsors),
            Self::Succession { succession, sponsors } => hold(succession, sponsors),
            Self::Withdrawal { withdrawal, signed, .. } => hold(withdrawal, signed),
            Self::Seat(seat) => seat.check().is_ok(),
            Self::Gateways(list) => list.check().is_ok(),
            // It takes the genesis to tell, in `Motion::check`.
            Self::Charter(_) => true,
        }
    }

    /// Adds an authority's signature, unless it is there already. Not every kind takes one.
    pub fn endorse(&mut self, authority: &Identity) {
        fn add<T: Statement + Clone>(body: &T, sponsors: &mut Vec<Signed<T>>, key: &Identity) {
            sponsors.retain(|sponsor| sponsor.signer != key.id());
            sponsors.push(Signed::new(body.clone(), key));
        }
        match self {
            Self::Relay(ticket) => add(&ticket.invitation, &mut ticket.sponsors, authority),
            Self::Newsroom { admission, sponsors } => add(admission, sponsors, authority),
            Self::Succession { succession, sponsors } => add(succession, sponsors, authority),
            Self::Withdrawal { withdrawal, signed, .. } => add(withdrawal, signed, authority),
            Self::Seat(_) | Self::Charter(_) | Self::Gateways(_) => {}
        }
    }
}

impl Ticket {
    /// An invitation that no authority has signed yet.
    pub fn new(network: &Network, operator: String, expires: Round, rng: &mut Rng) -> Self {
        let key = Identity::generate(rng);
        Self {
            genesis: network.signed().clone(),
            key: Secret(*key.seed()),
            invitation: Invitation {
                network: network.id(),
                ticket: key.id(),
                provider: None,
                operator,
                expires,
            },
            sponsors: Vec::new(),
            checkpoint: network.file().checkpoint,
        }
    }

    pub fn network(&self) -> Result<Network, BadGenesis> {
        GenesisFile { signed: self.genesis.clone(), checkpoint: self.checkpoint.clone() }.verify()
    }

    /// A petition that needs no further signature, and gives away nothing that would redeem this.
    pub fn withdraw(&self) -> Petition {
        let Invitation { network, ticket, .. } = self.invitation;
        let withdrawal = Withdrawal { network, of: Withdrawn::Invitation(ticket) };
        let signed = vec![Signed::new(withdrawal, &Identity::from_seed(self.key.0))];
        Petition::Withdrawal { withdrawal, signed, invitations: self.sponsors.clone() }
    }

    /// The change that makes `relay` a member. Any witness takes it.
    pub fn redeem(&self, relay: NodeId) -> Change {
        let redemption = Redemption { network: self.invitation.network, relay };
        let redemption = Signed::new(redemption, &Identity::from_seed(self.key.0));
        Change::Relay { invitations: self.sponsors.clone(), redemption }
    }
}
