//! Finding out that a replica's listed address leads to another server with its key.
//!
//! A replica can't always see that from where it stands: its hosts file or its own interface may still have the
//! address, and its callers may have stayed on the line. So its peers keep calling that address, and say so
//! over their links. One that hears of calls which never arrive is not where it is listed.

use std::time::Duration;

use lanternwire_mailbox::{Mailbox, Whereabouts};
use lanternwire_node::{Handle, Stopped, Traffic};

/// It gives way after word of so many calls, with none between them.
const MISSED: u32 = 3;

/// Word counts once in a round's looks, or a peer that lied could outrun the other's calls.
pub const LOOKS_A_ROUND: u32 = 4;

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
    /// The looks until word counts again.
    rest: u32,
    /// Since it gave way, it has been without callers. A new one has then come by its listed address.
    has_hung_up: bool,
}

impl Knocks {
    /// Says where it is, if that is not at its address.
    pub fn look(&mut self, traffic: &Traffic, told: u64) -> Option<Whereabouts> {
        let (arrived, was_told) = self.last;
        self.rest = self.rest.saturating_sub(1);
        let is_told = self.rest == 0 && told > was_told;
        // Word that comes in a rest waits for its end, unless a call arrives.
        let is_spent = is_told || traffic.knocks > arrived;
        self.last = (traffic.knocks, if is_spent { told } else { was_told });
        if is_told {
            self.rest = LOOKS_A_ROUND;
        }
        let has_callers = traffic.strain.dialled_in > 0;
        if self.missed < MISSED {
            let missed = self.missed + u32::from(is_told);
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The first look at which it gives way, if a peer tells of a call before each.
    fn gives_way(arrived: fn(u64) -> u64) -> Option<u64> {
        let mut knocks = Knocks::default();
        (1..100).find(|look| {
            knocks.look(&Traffic { knocks: arrived(*look), ..Traffic::default() }, *look).is_some()
        })
    }

    #[test]
    fn one_peer_cannot_make_it_give_way_while_the_others_calls_arrive() {
        // The liar's own address may hold each of those up for half a round.
        assert_eq!(gives_way(|look| look / 6), None);
        assert_eq!(gives_way(|_| 0), Some(9));
    }
}
