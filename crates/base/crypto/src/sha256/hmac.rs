//! HMAC (RFC 2104) under a key for each lane.
//!
//! A key that is alone goes to the library. So a judge, which peels one packet, runs none of our
//! hashing, and nor does a relay that tries a failed packet again.

use std::sync::LazyLock;

use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;

use super::{BLOCK, Hash, Hasher, START, State, compress_all, hash_of};

/// Up to `N` keys, each taken in once for any number of messages.
pub enum Hmacs<const N: usize> {
    Alone(Hmac<Sha256>),
    Abreast { lanes: usize, pads: [[State; N]; 2] },
}

impl<const N: usize> Hmacs<N> {
    pub fn new<'a>(hasher: &Hasher, lanes: usize, key: impl Fn(usize) -> &'a Hash) -> Self {
        if lanes == 1 {
            return Self::Alone(Hmac::new_from_slice(key(0)).expect("any length will do"));
        }
        let pads = [0x36, 0x5c].map(|pad| {
            let (mut states, mut blocks) = ([START; N], [[pad; BLOCK]; N]);
            for (lane, block) in blocks[..lanes].iter_mut().enumerate() {
                block.iter_mut().zip(key(lane)).for_each(|(pad, byte)| *pad ^= byte);
            }
            compress_all(hasher.engines, &mut states[..lanes], |lane| &blocks[lane]);
            states
        });
        Self::Abreast { lanes, pads }
    }

    /// The empty key in every lane.
    pub fn unkeyed(lanes: usize) -> Self {
        static BOTH: LazyLock<[Hmacs<2>; 2]> = LazyLock::new(|| {
            [1, 2].map(|lanes| Hmacs::new(&Hasher::default(), lanes, |_| &[0; 32]))
        });
        match &BOTH[usize::from(lanes > 1)] {
            Hmacs::Alone(keyed) => Self::Alone(keyed.clone()),
            Hmacs::Abreast { pads, .. } => {
                Self::Abreast { lanes, pads: pads.map(|pad| [pad[0]; N]) }
            }
        }
    }

    /// The tag of each lane's message, which is as [`Hasher::finish`] takes it.
    pub fn of<'a>(
        &self,
        hasher: &mut Hasher,
        (head, own, tail): (&[&[u8]], impl Fn(usize) -> &'a [u8], &[u8]),
    ) -> [Hash; N] {
        match *self {
            Self::Alone(ref keyed) => {
                let (mut keyed, mut tags) = (keyed.clone(), [Hash::default(); N]);
                head.iter().chain(&[own(0), tail]).for_each(|part| keyed.update(part));
                tags[0] = keyed.finalize().into_bytes().into();
                tags
            }
            Self::Abreast { lanes, pads: [mut inner, mut outer] } => {
                hasher.finish(&mut inner[..lanes], BLOCK, (head, own, tail));
                let hashes = inner.each_ref().map(hash_of);
                hasher.finish(&mut outer[..lanes], BLOCK, (&[], |lane| &hashes[lane][..], &[]));
                outer.each_ref().map(hash_of)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use aws_lc_rs::hmac::{HMAC_SHA256, Key, sign};

    use super::super::LANES;
    use super::super::tests::{hashers, noise};
    use super::*;

    #[test]
    fn every_lane_gets_the_tag_that_another_library_gives() {
        let bytes = noise();
        let key = |lane: usize| bytes[1000 + lane..].first_chunk().unwrap();
        let (head, tail) = ([&bytes[2000..2007], &bytes[3000..3010]], &bytes[4000..4001]);
        for (mut hasher, lanes) in (1..=LANES).flat_map(|n| hashers().map(move |one| (one, n))) {
            let both = [Hmacs::<LANES>::new(&hasher, lanes, key), Hmacs::unkeyed(lanes)];
            for len in (0..=130).chain([300]) {
                let own = |lane: usize| &bytes[lane..][..len];
                let tags = both.each_ref().map(|keys| keys.of(&mut hasher, (&head, own, tail)));
                for lane in 0..lanes {
                    let whole = [head[0], head[1], own(lane), tail].concat();
                    for (tags, key) in tags.iter().zip([&key(lane)[..], &[]]) {
                        let want = sign(&Key::new(HMAC_SHA256, key), &whole);
                        assert_eq!(tags[lane], want.as_ref(), "lane {lane} of {lanes}, {len} long");
                    }
                }
            }
        }
    }
}
