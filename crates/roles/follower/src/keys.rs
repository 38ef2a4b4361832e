//! A server's key ring, and the keys that it publishes itself.

use std::collections::BTreeMap;

use lanternwire_crypto::Signature;
use lanternwire_machine::{Bytes, Disk};
use lanternwire_protocol::wire::{Message, Response};
use lanternwire_protocol::{Bundle, Digest, KeyRing, Roster, Round, codec};
use lanternwire_store::snapshot;

const FILE: &str = "key-ring";
const VERSION: u16 = 1;

#[derive(Default)]
pub struct Keys {
    pub ring: KeyRing,
    pub digest: Digest,
    /// This server's own keys and card, including those whose period is still far off.
    pub published: Bundle,
    /// The ring as a message and as a response, each encoded when first asked for.
    message: Option<Bytes>,
    response: Option<Bytes>,
    unsaved: bool,
    /// The round in which each key and card came, or was read from the disk.
    came: BTreeMap<Signature, Round>,
    /// The ring by those rounds, so that a short answer is as cheap to make as it is to send.
    arrivals: BTreeMap<Round, Bundle>,
}

impl Keys {
    /// The file is a cache of signed, public data. If it can't be read it is fetched again.
    pub fn open(disk: &mut dyn Disk, roster: &Roster, round: Round) -> Self {
        let mut keys = Self { digest: KeyRing::default().digest(), ..Self::default() };
        let stored = snapshot::load(disk, FILE, VERSION).ok().flatten();
        keys.merge(stored.unwrap_or_default(), roster, round);
        keys.unsaved = false;
        keys
    }

    pub fn merge(&mut self, bundle: Bundle, roster: &Roster, round: Round) {
        if self.ring.merge(bundle, roster, round) {
            self.digest = self.ring.digest();
            (self.message, self.response, self.unsaved) = (None, None, true);
            let came = |one| (one, self.came.get(&one).copied().unwrap_or(round));
            self.came = self.ring.signatures().map(came).collect();
            let Bundle { keys, cards } = self.ring.bundle();
            self.arrivals.clear();
            for key in keys {
                self.arrivals.entry(self.came[&key.signature]).or_default().keys.push(key);
            }
            for card in cards {
                self.arrivals.entry(self.came[&card.signature]).or_default().cards.push(card);
            }
        }
    }

    /// The published keys that a ring would take in `round`.
    pub fn current(&self, roster: &Roster, round: Round) -> Bundle {
        let period = roster.params.key_period(round);
        let keys = self.published.keys.iter().filter(|key| key.body.period.abs_diff(period) <= 1);
        Bundle { keys: keys.cloned().collect(), cards: self.published.cards.clone() }
    }

    pub fn message(&mut self) -> Bytes {
        let encode = || codec::encode(&Message::Keys(self.ring.bundle()));
        self.message.get_or_insert_with(encode).clone()
    }

    pub fn response(&mut self) -> Bytes {
        let encode = || codec::encode(&Response::Keys(self.ring.bundle()));
        self.response.get_or_insert_with(encode).clone()
    }

    /// The same, less what came before `round`.
    pub fn response_since(&self, round: Round) -> Bytes {
        let mut bundle = Bundle::default();
        for (_, Bundle { keys, cards }) in self.arrivals.range(round..) {
            bundle.keys.extend_from_slice(keys);
            bundle.cards.extend_from_slice(cards);
        }
        codec::encode(&Response::Keys(bundle))
    }

    pub fn save(&mut self, disk: &mut dyn Disk) {
        self.unsaved =
            self.unsaved && snapshot::save(disk, FILE, VERSION, &self.ring.bundle()).is_err();
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use lanternwire_crypto::HybridSecret;
    use lanternwire_founding::{Coalition, Spec};
    use lanternwire_machine::Rng;

    use lanternwire_protocol::{MailboxId, MailboxKey, Params, Signed};
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn an_answer_with_no_keys_is_cheaper_than_a_copy_of_the_ring() {
        let spec = Spec::named(Params::default(), 31, 5, 1);
        let Coalition { network, authorities, .. } =
            Coalition::generate(spec, &mut Rng::seed_from_u64(1)).unwrap();
        let (roster, mut keys) = (Roster::founding(&network), Keys::default());
        let key = HybridSecret::from_seed([1; 32]).public();
        for (seat, one) in (0..).zip(&authorities) {
            let (network, mailbox) = (network.id(), MailboxId(seat));
            let of = |period| MailboxKey { network, mailbox, period, serial: 0, key: key.clone() };
            let signed = [0, 1].map(|period| Signed::new(of(period), &one.witness)).to_vec();
            keys.merge(Bundle { keys: signed, cards: Vec::new() }, &roster, Round(seat.into()));
        }
        for (round, count) in [(0, 62), (30, 2), (31, 0)] {
            let told = codec::decode(&keys.response_since(Round(round)));
            assert!(matches!(told, Ok(Response::Keys(bundle)) if bundle.keys.len() == count));
        }
        // The best of many tries doesn't depend on what else the machine is doing.
        let best = |work: &dyn Fn() -> usize| {
            let time = |_| (Instant::now(), std::hint::black_box(work())).0.elapsed();
            (0..2000).map(time).min().unwrap()
        };
        let empty = best(&|| keys.response_since(Round(31)).len());
        let copy = best(&|| std::hint::black_box(keys.ring.bundle()).keys.len());
        assert!(2 * empty < copy, "{empty:?} and {copy:?}");
    }
}
