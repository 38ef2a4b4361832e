//! Finding out that a replica's listed address leads to another server with its key.
//!
//! A replica can't always see that from where it stands: its hosts file or its own interface may still have the
//! address, and its callers may have stayed on the line. So its peers keep calling that address, and say so
//! over their links. One that hears of calls which never arrive is not where it is listed.

use std::time::Duration;

use lanternwire_mailbox::{Mailbox, Whereabouts};
use lanternwire_node::{Handle, Stopped, Traffic};

/// It gives way after word of a call in this many looks, with no call between them.
const MISSED: u32 = 3;

const DISPLACED: &str = "its peers' calls to its listed address are answered, and don't arrive here, so \
                         it takes no part. If this is the old server, stop it, and keep its folder \
                         until the new one is ready";

/// Calls each peer's listed address about once a round. Ends only when the node does.
pub fn knock_at_peers(replica: &Handle<Mailbox>, round: Duration) -> Result<(), Stopped> {
    loop {
        let peers = replica.with(|one, _| one.listed_peers())?.into_iter();
        let call = |(peer, at)| Some((peer, lanternwire_node::connect(&at, round / 2).ok()?));
        let calls = Vec::from_iter(peers.filter_map(call));
        // A router that forwards a call needs it to stay open meanwhile.
        std::thread::sleep(round / 2);
        for (peer, _call) in calls {
            replica.post(move |one, io| one.tell_knocked(peer, io))?;
        }
        std::thread::sleep(round / 2);
    }
}

#[derive(Default)]
pub struct Knocks {
    /// The calls that had arrived at the last look, and those that peers had told of.
    last: (u64, u64),
    missed: u32,
    /// Since it gave way, it has been without callers. A new one has then come by its listed address.
    has_hung_up: bool,
}

impl Knocks {
    /// Says where it is, if that is not at its address.
    pub fn look(&mut self, traffic: &Traffic, told: u64) -> Option<Whereabouts> {
        let (arrived, was_told) = std::mem::replace(&mut self.last, (traffic.knocks, told));
        let has_callers = traffic.strain.dialled_in > 0;
        if self.missed < MISSED {
            let missed = self.missed + u32::from(told > was_told);
            self.missed = if traffic.knocks > arrived { 0 } else { missed };
        } else if self.has_hung_up && has_callers {
            (self.missed, self.has_hung_up) = (0, false);
        } else {
            self.has_hung_up |= !has_callers;
        }
        let why = (self.missed == MISSED).then_some(DISPLACED)?.into();
        Some(if self.has_hung_up { Whereabouts::Uncalled(why) } else { Whereabouts::Left(why) })
    }
}
