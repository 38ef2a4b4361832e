//! A server's key ring, and the keys that it publishes itself.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use lanternwire_machine::{Bytes, Disk};
use lanternwire_protocol::wire::Response;
use lanternwire_protocol::{Bundle, Digest, KeyRing, ObjectName, RingNames, Roster, Round, codec};
use lanternwire_store::snapshot;

const FILE: &str = "key-ring";
const VERSION: u16 = 1;

#[derive(Default)]
pub struct Keys {
    pub ring: KeyRing,
    pub digest: Digest,
    /// This server's own keys and card, including those whose period is still far off.
    pub published: Bundle,
    /// The ring as a response, encoded when first asked for.
    response: Option<Bytes>,
    unsaved: bool,
    /// The part of the ring that phones hold, and its name.
    periods: Option<RangeInclusive<u64>>,
    pub names: RingNames,
    pub name: ObjectName,
    /// The response for each name in that, once one has been asked for.
    objects: Option<BTreeMap<ObjectName, Bytes>>,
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
            (self.response, self.unsaved) = (None, true);
            self.periods = None;
        }
        self.name_for_phones(roster, round);
    }

    pub fn name_for_phones(&mut self, roster: &Roster, round: Round) {
        let periods = roster.params.phones_periods(round);
        if self.periods.replace(periods.clone()).as_ref() != Some(&periods) {
            self.names = self.ring.names(periods);
            (self.name, self.objects) = (self.names.name(), None);
        }
    }

    /// The published keys that a ring would take in `round`.
    pub fn current(&self, roster: &Roster, round: Round) -> Bundle {
        let period = roster.params.key_period(round);
        let keys = self.published.keys.iter().filter(|key| key.body.period.abs_diff(period) <= 1);
        Bundle { keys: keys.cloned().collect(), cards: self.published.cards.clone() }
    }

    pub fn response(&mut self) -> Bytes {
        let encode = || codec::encode(&Response::Keys(self.ring.bundle()));
        self.response.get_or_insert_with(encode).clone()
    }

    pub fn object(&mut self, name: ObjectName) -> Option<Bytes> {
        let periods = self.periods.clone()?;
        let encode = |(name, bundle)| (name, codec::encode(&Response::Keys(bundle)));
        let all = || self.ring.objects(periods).into_iter().map(encode).collect();
        self.objects.get_or_insert_with(all).get(&name).cloned()
    }

    pub fn save(&mut self, disk: &mut dyn Disk) {
        self.unsaved =
            self.unsaved && snapshot::save(disk, FILE, VERSION, &self.ring.bundle()).is_err();
    }
}

#[cfg(test)]
mod tests {
    use lanternwire_crypto::MixKey;
    use lanternwire_founding::{Coalition, Spec};
    use lanternwire_machine::Rng;

    use lanternwire_protocol::{LayerKey, MailboxId, MailboxKey, Params, Signed};
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn each_object_is_encoded_once_and_only_near_its_period() {
        let spec = Spec::named(Params::default(), 31, 5, 1);
        let Coalition { network, authorities, .. } =
            Coalition::generate(spec, &mut Rng::seed_from_u64(1)).unwrap();
        let (roster, mut keys) = (Roster::founding(&network), Keys::default());
        let key = LayerKey::Curve(MixKey([9; 32]));
        for (seat, one) in (0..).zip(&authorities) {
            let (network, mailbox) = (network.id(), MailboxId(seat));
            let of = |period| MailboxKey { network, mailbox, period, serial: 0, key: key.clone() };
            let signed = [0, 1].map(|period| Signed::new(of(period), &one.witness)).to_vec();
            keys.merge(Bundle { keys: signed, cards: Vec::new() }, &roster, Round(seat.into()));
        }
        let count = |bytes: &Bytes| match codec::decode(bytes) {
            Ok(Response::Keys(bundle)) => bundle.keys.len(),
            _ => 0,
        };
        let [first] = keys.names.periods[..] else { panic!("the next period is far off") };
        let [once, again] = [(); 2].map(|()| keys.object(first).unwrap());
        assert_eq!((count(&once), once.as_ptr()), (31, again.as_ptr()));
        assert!(once.len() < 31 * 200);
        keys.name_for_phones(&roster, Round(roster.params.key_rounds - 1));
        assert_eq!(keys.names.periods.len(), 2);
        keys.name_for_phones(&roster, Round(roster.params.key_rounds));
        assert_eq!((keys.names.periods.len(), keys.object(first)), (1, None));
    }
}
