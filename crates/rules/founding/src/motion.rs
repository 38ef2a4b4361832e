//! A proposed charter, as a file for the seats' offline computers. They endorse it in turn, or each
//! a copy, and the copies are then merged.
//!
//! If it renews the beacon's key, the first seats to get it each deal a secret of their own, and
//! the key is the sum. The shares are sealed to the authorities' online keys and travel in the
//! documents, so no running server needs a new file. A seat signs only once its own share checks.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Rng, Signature};
use lanternwire_protocol::{
    Amendment, BadCharter, BadDirectory, Certified, Charter, Dealing, Digest, Identity, Network,
    NodeId, Params, Roster, Round, Rules, SealedShare, Seat, SeatKeys, Signed, SignedCharter,
    Version, codec,
};

use crate::Beacon;
use crate::beacon::{open_share, seal_share};
use crate::sharing::{Polynomial, PublicPolynomial, SIGNATURE_LEN};

lanternwire_protocol::statements!(Contribution => "motion-deal");

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Motion {
    /// The directory that it was proposed under, so that it can be put in words offline.
    base: Certified,
    /// Its `beacon` is blank until enough seats have dealt.
    signed: SignedCharter,
    #[borsh(serialize_with = "codec::write_few", deserialize_with = "codec::read_few")]
    joining: Vec<Signed<Seat>>,
    /// How many shares the new key takes. 0 keeps the old key.
    threshold: u8,
    deals: Vec<Signed<Contribution>>,
    /// Of the proposal, so that damage shows before anybody has signed.
    checksum: Digest,
}

/// What is to change.
#[derive(Clone, Debug)]
pub struct Proposal {
    pub params: Params,
    pub version: Version,
    pub expires: Round,
    pub joining: Vec<Signed<Seat>>,
    /// Seats' roots.
    pub leaving: Vec<NodeId>,
    /// A change of seats does so in any case.
    pub renews_beacon: bool,
    /// How many of the new charter's seats won't sign it.
    pub absent: usize,
}

/// One dealer's secret, shared out among the new charter's seats.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Contribution {
    motion: Digest,
    commitment: Vec<u8>,
    /// That the dealer knows the commitment's constant term.
    proof: [u8; SIGNATURE_LEN],
    shares: Vec<SealedShare>,
}

/// What a motion still needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wants {
    Deals(usize),
    /// Of the present seats, and of the new charter's. Most seats count in both.
    Signatures {
        present: usize,
        new: usize,
    },
    Nothing,
}

#[derive(Debug, thiserror::Error)]
pub enum BadMotion {
    #[error(transparent)]
    Charter(#[from] BadCharter),
    #[error(transparent)]
    Directory(#[from] BadDirectory),
    #[error("it is damaged; ask for a fresh copy")]
    Damaged,
    #[error("a quorum must sign it, so at most {0} seats can be absent")]
    Absent(usize),
    #[error(
        "it was proposed before the upgraded network's first document, and would undo the noise \
         which that brings; propose it again after that document"
    )]
    Early,
    #[error("this root key holds no seat, now or under the new charter")]
    Stranger,
    #[error("its shares are sealed to keys number {0} of this seat, which are not in this folder")]
    NoKey(u32),
    #[error("{0:?} dealt falsely; propose it again, and let other seats deal")]
    BadDeal(String),
    #[error("it is a copy of another petition")]
    Another,
    #[error(
        "other seats dealt its key, so its signatures are for another charter; have its signers \
         endorse the merged file"
    )]
    DealtApart,
}

impl Proposal {
    /// One that changes nothing.
    pub fn unchanged(roster: &Roster) -> Self {
        Self {
            params: roster.next_settings(),
            version: roster.version(),
            expires: roster.charter().expires,
            joining: Vec::new(),
            leaving: Vec::new(),
            renews_beacon: false,
            absent: 0,
        }
    }
}

impl Motion {
    pub fn new(base: &Roster, proposal: Proposal) -> Result<Self, BadMotion> {
        let Proposal { params, version, expires, joining, leaving, .. } = proposal;
        let last = base.charter();
        let renews = proposal.renews_beacon || !joining.is_empty() || !leaving.is_empty();
        let staying = base.seats.iter().filter(|seat| !leaving.contains(&seat.signer));
        let charter = Charter {
            serial: last.serial + 1,
            previous: last.digest(),
            seats: staying.chain(&joining).map(SeatKeys::of).collect(),
            params: Params { rules: Rules::CURRENT, ..params },
            beacon: if renews { Digest::default() } else { last.beacon },
            version,
            expires,
        };
        charter.check_after(last)?;
        let (seats, limits) = (charter.seats.len(), charter.thresholds());
        if proposal.absent > seats - limits.quorum {
            return Err(BadMotion::Absent(seats - limits.quorum));
        }
        let threshold = limits.quorum.min(seats - proposal.absent - limits.liars);
        let mut motion = Self {
            base: base.certified().clone(),
            signed: SignedCharter { charter, signatures: Vec::new() },
            joining,
            threshold: if renews { threshold as u8 } else { 0 },
            deals: Vec::new(),
            checksum: Digest::default(),
        };
        motion.checksum = motion.id();
        Ok(motion)
    }

    /// Names all that is proposed, and stays the same while seats deal and sign.
    pub fn id(&self) -> Digest {
        let charter = Charter { beacon: Digest::default(), ..self.charter().clone() };
        let mut proposed = codec::bare(&(self.base.directory.digest(), charter));
        codec::write_few(&self.joining, &mut proposed).expect("a charter has few seats");
        proposed.push(self.threshold);
        Digest::of("lanternwire/1/motion", &[&proposed])
    }

    pub fn charter(&self) -> &Charter {
        &self.signed.charter
    }

    pub fn joining(&self) -> &[Signed<Seat>] {
        &self.joining
    }

    /// How many shares the beacon's new key takes, if there is to be one.
    pub fn threshold(&self) -> Option<usize> {
        Some(self.threshold.into()).filter(|threshold| *threshold > 0)
    }

    /// The new charter's seats, with the keys that their shares are sealed to.
    pub fn seats(&self) -> impl Iterator<Item = &Signed<Seat>> {
        let listed = self.base.directory.seats.iter();
        listed.filter(|seat| self.charter().has_root(seat.signer)).chain(&self.joining)
    }

    /// Checks all that takes no secret. Gives the directory that it was proposed under.
    pub fn check(&self, network: &Network) -> Result<Roster, BadMotion> {
        let (base, charter) = (self.base.clone().verify(network)?, self.charter());
        let beacon = match self.threshold() {
            None => base.charter().beacon,
            Some(_) => self.dealing()?.map(|one| one.digest()).unwrap_or_default(),
        };
        let digest = charter.digest();
        let is_intact = self.checksum == self.id()
            && charter.beacon == beacon
            && self.seats().map(SeatKeys::of).eq(charter.seats.iter().copied())
            && self.joining.iter().all(|seat| seat.check().is_ok())
            && self.threshold().is_none_or(|one| Beacon::thresholds(charter).contains(&one))
            && self.deals.len() <= self.threshold.into()
            && (self.is_dealt() || self.signed.signatures.is_empty())
            && self.signed.signatures.iter().all(|(root, one)| root.signed(&digest, one));
        is_intact.then_some(()).ok_or(BadMotion::Damaged)?;
        charter.check_after(base.charter())?;
        // Version 0.5.0 told its signers of no such change.
        let [old, new] = [base.settings(), base.next_settings()].map(|one| one.relay_loops);
        if old != new && charter.params.relay_loops == old {
            return Err(BadMotion::Early);
        }
        Ok(base)
    }

    /// `last` is the charter that it follows.
    pub fn wants(&self, last: &Charter) -> Wants {
        let charter = self.charter();
        let of_new = self.threshold().map_or(0, |one| Beacon::confirmations(charter, one));
        let of_new = of_new.max(charter.thresholds().quorum);
        let present = last.thresholds().quorum.saturating_sub(self.signed.signers_among(last));
        let new = of_new.saturating_sub(self.signed.signers_among(charter));
        match present + new {
            _ if !self.is_dealt() => {
                Wants::Deals(self.dealers().saturating_sub(self.deals.len()).max(1))
            }
            0 => Wants::Nothing,
            _ => Wants::Signatures { present, new },
        }
    }

    /// Deals if deals are still wanted, and signs if none are. Returns whether it signed.
    /// `online` are the authority keys that this root has had.
    pub fn endorse(
        &mut self,
        network: &Network,
        (root, online): (&Identity, &[Identity]),
        rng: &mut Rng,
    ) -> Result<bool, BadMotion> {
        let base = self.check(network)?;
        let own = (0..).zip(self.seats()).find(|(_, seat)| seat.signer == root.id());
        if let Some((at, Signed { body: seat, .. })) = own {
            let key = online.iter().find(|key| key.id() == seat.authority);
            self.check_shares(at, key.ok_or(BadMotion::NoKey(seat.serial))?)?;
            self.deal(root, rng)?;
        } else if !base.charter().has_root(root.id()) {
            return Err(BadMotion::Stranger);
        }
        if self.is_dealt() {
            self.add_signature(root.id(), root.sign(&self.charter().digest()));
        }
        Ok(self.is_dealt())
    }

    /// Takes over what seats have added to another copy. Deals beyond the need are left out.
    pub fn merge(&mut self, network: &Network, copy: Self) -> Result<(), BadMotion> {
        let base = copy.check(network)?;
        if copy.id() != self.id() {
            return Err(BadMotion::Another);
        }
        if copy.is_dealt() && self.signed.signatures.is_empty() {
            (self.deals, self.signed.charter) = (copy.deals.clone(), copy.charter().clone());
        }
        if !copy.signed.signatures.is_empty() && copy.charter() != self.charter() {
            return Err(BadMotion::DealtApart);
        }
        copy.deals.into_iter().try_for_each(|deal| self.add_deal(deal))?;
        for (root, signature) in copy.signed.signatures {
            if base.charter().has_root(root) || self.charter().has_root(root) {
                self.add_signature(root, signature);
            }
        }
        Ok(())
    }

    /// What is handed to the witnesses.
    pub fn amendment(&self) -> Result<Amendment, BadMotion> {
        let (signed, joining) = (self.signed.clone(), self.joining.clone());
        Ok(Amendment { signed, joining, dealing: self.dealing()? })
    }

    fn deal(&mut self, root: &Identity, rng: &mut Rng) -> Result<(), BadMotion> {
        if self.is_dealt() {
            return Ok(());
        }
        let secret = Polynomial::random(self.threshold.into(), rng);
        let seal = |(at, seat): (u8, &Signed<Seat>)| {
            seal_share(&secret.share(at), seat.body.authority, rng)
        };
        let contribution = Contribution {
            motion: self.id(),
            commitment: secret.commitment().to_bytes(),
            proof: secret.prove(&self.proof_context(root.id())),
            shares: (0..).zip(self.seats()).map(seal).collect(),
        };
        self.add_deal(Signed::new(contribution, root))
    }

    /// The fewest shares that any key may take, which is more than there are liars.
    fn dealers(&self) -> usize {
        *Beacon::thresholds(self.charter()).start()
    }

    fn is_dealt(&self) -> bool {
        self.charter().beacon != Digest::default()
    }

    fn add_deal(&mut self, deal: Signed<Contribution>) -> Result<(), BadMotion> {
        if !self.is_dealt() && self.deals.iter().all(|one| one.signer != deal.signer) {
            self.deals.push(deal);
            if self.deals.len() >= self.dealers() {
                self.signed.charter.beacon = self.sum()?.digest();
            }
        }
        Ok(())
    }

    fn add_signature(&mut self, root: NodeId, signature: Signature) {
        self.signed.signatures.retain(|(signer, _)| *signer != root);
        self.signed.signatures.push((root, signature));
    }

    fn check_shares(&self, at: u8, key: &Identity) -> Result<(), BadMotion> {
        for (deal, commitment) in self.deals.iter().zip(self.commitments()?) {
            let share = open_share(&deal.body.shares[usize::from(at)], key);
            if !share.is_some_and(|share| commitment.promises(at, &share)) {
                return Err(self.blame(deal));
            }
        }
        Ok(())
    }

    /// Each dealer's, if it holds a seat, has dealt once, and has proved its secret.
    fn commitments(&self) -> Result<Vec<PublicPolynomial>, BadMotion> {
        let checked = self.deals.iter().enumerate().map(|(at, deal)| {
            let is_again = self.deals[..at].iter().any(|one| one.signer == deal.signer);
            if is_again || deal.check().is_err() || !self.charter().has_root(deal.signer) {
                return Err(BadMotion::Damaged);
            }
            let Contribution { motion, commitment, proof, shares } = &deal.body;
            if *motion != self.id() {
                return Err(BadMotion::Damaged);
            }
            PublicPolynomial::from_bytes(commitment, self.threshold.into())
                .filter(|one| one.is_proved(&self.proof_context(deal.signer), proof))
                .filter(|_| shares.len() == self.charter().seats.len())
                .ok_or_else(|| self.blame(deal))
        });
        checked.collect()
    }

    /// The new key, once enough have dealt.
    fn dealing(&self) -> Result<Option<Dealing>, BadMotion> {
        let sum = self.sum()?;
        Ok((self.is_dealt() && self.deals.len() >= self.dealers()).then_some(sum))
    }

    fn sum(&self) -> Result<Dealing, BadMotion> {
        let sum = self.commitments()?.into_iter().reduce(|sum, one| sum.plus(&one));
        let parts = |at: usize| self.deals.iter().map(|deal| deal.body.shares[at]).collect();
        Ok(Dealing {
            commitment: sum.map(|sum| sum.to_bytes()).unwrap_or_default(),
            shares: (0..self.charter().seats.len()).map(parts).collect(),
        })
    }

    fn blame(&self, deal: &Signed<Contribution>) -> BadMotion {
        let dealer = self.seats().find(|seat| seat.signer == deal.signer);
        dealer.map_or(BadMotion::Damaged, |seat| BadMotion::BadDeal(seat.body.name.clone()))
    }

    fn proof_context(&self, dealer: NodeId) -> [u8; 32] {
        Digest::of("lanternwire/1/motion-proof", &[&dealer.0, &self.checksum.0]).0
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::{Coalition, Spec};

    /// Of six seats, three of which must deal.
    fn renewal(rng: &mut Rng) -> (Coalition, Motion) {
        let coalition = Coalition::generate(Spec::named(Params::default(), 6, 0, 0), rng).unwrap();
        let base = Roster::founding(&coalition.network);
        let proposal = Proposal { renews_beacon: true, ..Proposal::unchanged(&base) };
        let motion = Motion::new(&base, proposal).unwrap();
        (coalition, motion)
    }

    #[test]
    fn copies_are_merged_unless_they_were_signed_over_different_deals() {
        let rng = &mut Rng::seed_from_u64(1);
        let (Coalition { network, authorities: seats, .. }, blank) = renewal(rng);
        let mut endorsed = |motion: &Motion, by: &[usize]| {
            let mut copy = motion.clone();
            for keys in by.iter().map(|at| &seats[*at]) {
                let online = std::slice::from_ref(&keys.authority);
                copy.endorse(&network, (&keys.root, online), rng).unwrap();
            }
            copy
        };
        let (mut merged, last) = (blank.clone(), blank.check(&network).unwrap().charter().clone());
        let wants = [0, 0, 1, 2, 3].map(|at| {
            merged.merge(&network, endorsed(&blank, &[at])).unwrap();
            merged.wants(&last)
        });
        let unsigned = Wants::Signatures { present: 4, new: 5 };
        assert_eq!(wants, [Wants::Deals(2), Wants::Deals(2), Wants::Deals(1), unsigned, unsigned]);

        let dealt = merged.clone();
        (1..6).for_each(|at| merged.merge(&network, endorsed(&dealt, &[at])).unwrap());
        let apart = merged.merge(&network, endorsed(&blank, &[3, 4, 5]));
        assert!(matches!(apart, Err(BadMotion::DealtApart)));
        let base = merged.check(&network).unwrap();
        let other = Motion::new(&base, Proposal::unchanged(&base)).unwrap();
        assert!(matches!(merged.merge(&network, other), Err(BadMotion::Another)));
        assert_eq!(merged.wants(&last), Wants::Nothing);
    }

    #[test]
    fn a_key_that_too_few_seats_dealt_is_not_signed() {
        let rng = &mut Rng::seed_from_u64(1);
        let (Coalition { network, authorities: seats, .. }, mut motion) = renewal(rng);
        motion.deal(&seats[0].root, rng).unwrap();
        motion.signed.charter.beacon = motion.sum().unwrap().digest();
        assert!(matches!(motion.check(&network), Err(BadMotion::Damaged)));
    }

    /// What the third seat makes of a renewal, once the second dealer has altered its deal.
    fn after(cheat: impl Fn(&mut Contribution, &Contribution)) -> Result<bool, BadMotion> {
        let rng = &mut Rng::seed_from_u64(1);
        let (Coalition { network, authorities: seats, .. }, mut motion) = renewal(rng);
        let keys = |at: usize| (&seats[at].root, std::slice::from_ref(&seats[at].authority));
        (0..2).for_each(|at| assert!(!motion.endorse(&network, keys(at), rng).unwrap()));
        let mut deal = motion.deals[1].body.clone();
        cheat(&mut deal, &motion.deals[0].body);
        motion.deals[1] = Signed::new(deal, &seats[1].root);
        motion.endorse(&network, keys(2), rng)
    }

    #[test]
    fn a_renewal_that_copied_an_earlier_releases_lack_of_noise_is_refused() {
        let spec = Spec::named(Params::default(), 1, 0, 0);
        let Coalition { network, authorities, .. } =
            Coalition::generate(spec, &mut Rng::seed_from_u64(1)).unwrap();
        let mut first = Roster::founding(&network).certified().clone();
        first.directory.epoch.0 = 1;
        first.signatures = vec![(0, authorities[0].authority.sign(&first.directory.digest()))];
        let base = first.verify(&network).unwrap();
        let check = |params| {
            Motion::new(&base, Proposal { params, ..Proposal::unchanged(&base) })?.check(&network)
        };
        assert!(matches!(check(base.settings()), Err(BadMotion::Early)));
        assert!(check(base.next_settings()).is_ok());
    }

    #[test]
    fn a_dealer_that_gives_a_false_share_or_copies_another_is_named_and_nothing_is_signed() {
        assert!(after(|_, _| {}).unwrap());
        for outcome in [
            after(|own, other| own.shares[2] = other.shares[2]),
            after(|own, _| own.shares.truncate(2)),
            after(|own, other| *own = other.clone()),
        ] {
            assert!(matches!(outcome, Err(BadMotion::BadDeal(name)) if name == "Authority 1"));
        }
    }
}
