//! What the desk's commands ask the witnesses.

use std::sync::mpsc;

use anyhow::{Context, Result};
use lanternwire_desk::Desk;
use lanternwire_node::Handle;
use lanternwire_protocol::{Network, NodeId, Roster};

use crate::coalition::Witnesses;

/// For a newsroom that was admitted after the genesis.
pub fn newest_directory(network: &Network) -> Result<Roster> {
    let why = "that key is no founding newsroom's, and only a witness knows if it joined later";
    Ok(Witnesses::find(network).context(why)?.newest)
}

/// Tells the desk what the witnesses list, beside its other work: a replica may have moved, or the
/// newsroom may have a new root key. The result hears when that is done, or has failed.
pub fn follow_directory(desk: Handle<Desk>) -> mpsc::Receiver<()> {
    let (done, is_done) = mpsc::channel();
    std::thread::spawn(move || {
        let network = desk.with(|desk, _| desk.network().clone()).ok()?;
        let newest = Witnesses::find(&network).ok()?.newest;
        desk.with(move |desk, io| desk.follow(&newest, io)).ok()?.ok()?;
        done.send(()).ok()
    });
    is_done
}

/// Whether a witness has a card from a desk of this root. If none answers, the new desk finds out at
/// the mailbox, and leaves the card alone.
pub fn has_a_desk(network: &Network, root: NodeId) -> bool {
    Witnesses::find(network).is_ok_and(|found| found.has_card(network, root) == Some(true))
}
