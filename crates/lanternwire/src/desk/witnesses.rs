//! What `desk init` asks the witnesses.

use std::time::Duration;

use anyhow::{Context, Result};
use lanternwire_protocol::wire::{Request, Response};
use lanternwire_protocol::{Network, NodeId, Roster};

use crate::coalition::Witnesses;

const PATIENCE: Duration = Duration::from_secs(5);

/// For a newsroom that was admitted after the genesis.
pub fn newest_directory(network: &Network) -> Result<Roster> {
    let why = "that key is no founding newsroom's, and only a witness knows if it joined later";
    Ok(Witnesses::find(network).context(why)?.newest)
}

/// Whether a witness has a card that this root signed. If none answers, the new desk finds out at
/// the mailbox, and leaves the card alone.
pub fn has_a_desk(network: &Network, root: NodeId) -> bool {
    let mut cards = ask_all(network, &Request::Keys).flat_map(|response| match response {
        Response::Keys(bundle) => bundle.cards,
        _ => Vec::new(),
    });
    cards.any(|card| card.body.network == network.id() && card.check_from(root).is_ok())
}

fn ask_all(network: &Network, request: &Request) -> impl Iterator<Item = Response> + use<> {
    let responses: Vec<Response> = std::thread::scope(|scope| {
        let witnesses = network.seats.iter().map(|seat| seat.body.witness_address.public());
        let ask = |witness| {
            scope.spawn(move || lanternwire_node::ask(network, &witness, request, PATIENCE))
        };
        let asked: Vec<_> = witnesses.map(ask).collect();
        asked.into_iter().filter_map(|one| one.join().expect("asking doesn't panic").ok()).collect()
    });
    responses.into_iter()
}
