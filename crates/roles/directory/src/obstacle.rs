//! What a sound change waits for. The builder goes by the seats that have reported, and `submit`, the
//! witnesses and the authorities foretell that from the seats that answer, by this one rule.

use lanternwire_protocol::{Change, Charter, NodeId, Seat, Signed, Version};

use crate::Ledger;

/// Too few seats could go on while the changed one's servers start.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Obstacle {
    /// How many more it takes.
    pub more: usize,
    /// The names of those that are away.
    pub absent: Vec<String>,
    /// The names of those that lack the version.
    pub behind: Vec<String>,
}

impl Ledger {
    /// `speaks` gives the newest version of each seat that is there.
    pub fn obstacle(
        &self,
        change: &Change,
        speaks: impl Fn(&Seat) -> Option<Version>,
    ) -> Option<Obstacle> {
        match change {
            Change::Charter(next) => self.charters_obstacle(&next.signed.charter, speaks),
            Change::Seat(seat) => self.seats_obstacle(seat.signer, speaks),
            _ => None,
        }
    }

    /// A new seat is out until its servers start, so those that stay must be able to go on without it.
    pub(crate) fn charters_obstacle(
        &self,
        charter: &Charter,
        speaks: impl Fn(&Seat) -> Option<Version>,
    ) -> Option<Obstacle> {
        let staying = self.roster().seats.iter().filter(|seat| charter.has_root(seat.signer));
        let want = charter.thresholds().quorum.min(staying.clone().count());
        Obstacle::among(staying, want, charter.version, speaks)
    }

    /// So is a seat with new keys.
    pub(crate) fn seats_obstacle(
        &self,
        root: NodeId,
        speaks: impl Fn(&Seat) -> Option<Version>,
    ) -> Option<Obstacle> {
        let others = self.roster().seats.iter().filter(|seat| seat.signer != root);
        Obstacle::among(others, self.roster().thresholds().quorum, self.roster().version(), speaks)
    }
}

impl Obstacle {
    fn among<'a>(
        seats: impl Iterator<Item = &'a Signed<Seat>>,
        want: usize,
        version: Version,
        speaks: impl Fn(&Seat) -> Option<Version>,
    ) -> Option<Self> {
        let mut obstacle = Self { more: want, absent: Vec::new(), behind: Vec::new() };
        for Signed { body: seat, .. } in seats {
            match speaks(seat) {
                None => obstacle.absent.push(seat.name.clone()),
                Some(own) if own < version => obstacle.behind.push(seat.name.clone()),
                Some(_) => obstacle.more = obstacle.more.saturating_sub(1),
            }
        }
        (obstacle.more > 0).then_some(obstacle)
    }
}

impl std::fmt::Display for Obstacle {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let absent = self.absent.iter().map(|name| format!("{name:?} doesn't answer"));
        let behind = self.behind.iter().map(|name| format!("{name:?} is yet to be upgraded"));
        let reasons = Vec::from_iter(absent.chain(behind)).join(", ");
        write!(f, "waits for {} more of the seats: {reasons}", self.more)
    }
}
