//! The peers' bare packet processing, with a 2 KiB payload: no parsing, replay check or receipt.

use lanternwire_crypto::Rng;
use rand::Rng as _;

use crate::stopwatch::Stopwatch;

const COUNT: usize = 500;
const PAYLOAD: usize = 2048;

/// Four hops, which is the only length that it has.
pub fn outfox(watch: &mut Stopwatch, rng: &mut Rng) {
    use nym_outfox::packet::OutfoxPacket;
    use outfox_dalek::StaticSecret;
    use outfox_sphinx::route::{Destination, DestinationAddressBytes, Node, NodeAddressBytes};

    let secrets = rng.random::<[[u8; 32]; 4]>().map(StaticSecret::from);
    let address = NodeAddressBytes::from_bytes([1; 32]);
    let route = secrets.each_ref().map(|secret| Node::new(address, secret.into()));
    let destination = Destination::new(DestinationAddressBytes::from_bytes([2; 32]), [0; 16]);
    let build = |_| OutfoxPacket::build([7; PAYLOAD], &route, &destination, Some(PAYLOAD)).unwrap();
    let mut packets: Vec<_> =
        watch.time("nym-outfox build", COUNT, |_| (0..COUNT).map(build).collect());
    watch.time("nym-outfox hop", COUNT, |_| {
        for packet in &mut packets {
            assert_eq!(packet.decode_next_layer(&secrets[0]).unwrap(), [1; 32]);
        }
    });
}

/// Five hops.
pub fn sphinx(watch: &mut Stopwatch, rng: &mut Rng) {
    use sphinx_packet::SphinxPacketBuilder;
    use sphinx_packet::header::delays::Delay;
    use sphinx_packet::route::{Destination, DestinationAddressBytes, Node, NodeAddressBytes};
    use x25519_dalek::StaticSecret;

    let secrets = rng.random::<[[u8; 32]; 5]>().map(StaticSecret::from);
    let address = NodeAddressBytes::from_bytes([1; 32]);
    let route = secrets.each_ref().map(|secret| Node::new(address, secret.into()));
    let destination = Destination::new(DestinationAddressBytes::from_bytes([2; 32]), [0; 16]);
    let delays = [Delay::new_from_nanos(0); 5];
    let builder = SphinxPacketBuilder::new().with_payload_size(PAYLOAD);
    let build = |_| builder.build_packet([7; 1000], &route, &destination, &delays).unwrap();
    let packets: Vec<_> =
        watch.time("sphinx-packet build", COUNT, |_| (0..COUNT).map(build).collect());
    watch.time("sphinx-packet hop", COUNT, |_| {
        packets.into_iter().map(|packet| packet.process(&secrets[0]).unwrap()).collect::<Vec<_>>()
    });
}
