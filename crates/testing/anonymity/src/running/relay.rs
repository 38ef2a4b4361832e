//! The shipped relay's mixing step, recorded, and meddled with as an experiment says.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use lanternwire_protocol::packet::packet_digest;
use lanternwire_protocol::{Digest, HOPS, Round};
use lanternwire_relay::{Load, Mixed, Mixer};

/// What all five relays share.
#[derive(Default)]
pub struct Shared {
    /// Changes a peeled batch before it is shuffled.
    pub meddle: Option<Meddler>,
    pub hops: BTreeMap<Round, [Passage; HOPS]>,
}

type Meddler = Box<dyn FnMut(&mut Load)>;

/// One batch's way through one hop.
#[derive(Clone, Default)]
pub struct Passage {
    /// The packets in and out, as its neighbours see them.
    pub inputs: Vec<Digest>,
    pub outputs: Vec<Digest>,
    pub glimpses: Vec<Glimpse>,
    /// What each input became, which only this hop knows.
    pub pairing: BTreeMap<Digest, Digest>,
}

/// The two ends of a packet's ciphertext: as much as an enemy needs to compare it with another.
#[derive(Clone, Copy, Default)]
pub struct Glimpse([u128; 2]);

impl Glimpse {
    pub fn of(packet: &[u8]) -> Self {
        let ends = [packet.first_chunk(), packet.last_chunk()];
        Self(ends.map(|end| u128::from_le_bytes(*end.expect("a packet is longer"))))
    }

    /// The bits that differ.
    pub fn distance(self, other: Self) -> u32 {
        self.0.iter().zip(other.0).map(|(a, b)| (a ^ b).count_ones()).sum()
    }
}

pub struct Spy(pub Rc<RefCell<Shared>>);

impl Mixer for Spy {
    fn mix(&mut self, mut load: Load) -> Mixed {
        let shared = &mut *self.0.borrow_mut();
        if let Some(meddle) = &mut shared.meddle {
            meddle(&mut load);
        }
        assert_eq!(load.batch.part, 0, "no experiment fills more than one batch a round");
        let (round, hop, inputs) = (load.batch.round, load.hop.index(), load.inputs.to_vec());
        let pairs = inputs.iter().zip(&load.peeled).filter_map(|(input, peeled)| {
            Some((*input, packet_digest(hop + 1, &peeled.as_ref()?.packet)))
        });
        let pairing = pairs.collect();
        let mixed = load.shuffle();
        let glimpses = mixed.packets.iter().map(|one| Glimpse::of(one)).collect();
        shared.hops.entry(round).or_default()[hop] =
            Passage { inputs, outputs: mixed.digests.clone(), glimpses, pairing };
        mixed
    }
}
