//! New charters, made as the seats would make them.

use lanternwire_founding::{AuthorityKeys, Motion, Proposal, Spec};
use lanternwire_machine::Rng;
use lanternwire_protocol::{Change, Identity, Network, Params, Roster, Seat, Signed};

/// A seat that no charter lists yet, with the name and addresses that founder `n` would have had.
pub fn newcomer(n: usize, rng: &mut Rng) -> (AuthorityKeys, Signed<Seat>) {
    let [root, authority, witness] = [(); 3].map(|()| Identity::generate(rng));
    let named = Spec::named(Params::default(), n + 1, 0, 0).authorities.remove(n);
    let seat = Seat {
        serial: 0,
        name: named.name,
        authority: authority.id(),
        authority_address: named.authority,
        witness: witness.id(),
        witness_address: named.witness,
    };
    let seat = Signed::new(seat, &root);
    (AuthorityKeys { root, authority, witness, beacon: None, earlier: Vec::new() }, seat)
}

/// Passes a proposal round these seats until enough have dealt. Then each checks every deal and signs,
/// side by side, since that takes half a minute in turn with the most seats.
pub fn ratify(
    network: &Network,
    base: &Roster,
    proposal: Proposal,
    seats: &[AuthorityKeys],
    rng: &mut Rng,
) -> Change {
    let mut motion = Motion::new(base, proposal).unwrap();
    let endorse = |motion: &mut Motion, keys: &AuthorityKeys, rng: &mut Rng| {
        let online = [&keys.earlier[..], std::slice::from_ref(&keys.authority)].concat();
        motion.endorse(network, (&keys.root, &online), rng).unwrap()
    };
    _ = seats.iter().any(|keys| endorse(&mut motion, keys, rng));
    let (mut amendment, digest) = (motion.amendment().unwrap(), motion.charter().digest());
    let sign = &|keys| {
        endorse(&mut motion.clone(), keys, &mut rng.clone())
            .then(|| (keys.root.id(), keys.root.sign(&digest)))
    };
    amendment.signed.signatures = std::thread::scope(|scope| {
        let signers = Vec::from_iter(seats.iter().map(|keys| scope.spawn(move || sign(keys))));
        signers.into_iter().filter_map(|signer| signer.join().unwrap()).collect()
    });
    Change::Charter(Box::new(amendment))
}
