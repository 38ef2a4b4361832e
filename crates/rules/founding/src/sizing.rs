//! Parameters that suit a readership, and what they will cost. See `journal/sizing.md`.

use lanternwire_protocol::packet::{answer_len, packet_len};
use lanternwire_protocol::{HOPS, Params, Share};

const DAY_S: f64 = 86_400.0;
const MONTH_S: f64 = 30.0 * DAY_S;

/// The crowd for which the threat model's figures hold. A lane is added only if it can have as many.
const FULL_CROWD: f64 = 2500.0;

/// How far the quiet hours fall below the day's average, and a spike rises above it.
const SWING: f64 = 3.0;

/// With fewer rounds a slot, a packet could not be tried again before the next is due.
const SHORTEST_SLOT: u64 = 4;

/// The most that a desk should have to fetch in a month.
const DESK_BYTES: f64 = 30.0 * 17e9;

/// What the busiest hop sends for a phone's slot beside its packet and answer, as simulated.
const SLOT_BYTES: f64 = 950.0;

/// Who is expected to use a network and to run it.
#[derive(Clone, Copy, Debug)]
pub struct Readership {
    pub readers: u64,
    /// For how long a reader's app runs in a day.
    pub minutes: u32,
    pub relays: u32,
    pub seats: u32,
    pub newsrooms: u32,
}

/// Averages over a day, on a healthy network.
#[derive(Clone, Copy, Debug)]
pub struct Forecast {
    /// The phones that share a round of one cascade.
    pub crowd: f64,
    /// What the busiest hop of a cascade sends in 30 days.
    pub relay_bytes: f64,
    /// The cells that a desk fetches in 30 days.
    pub desk_bytes: f64,
    /// What a replica sends in 30 days: answers, copies of slices, and a third of the desk's cells.
    pub replica_bytes: f64,
}

impl Readership {
    /// How many a newsroom usually runs.
    pub const REPLICAS: f64 = 3.0;

    /// Large crowds come first, and then the least traffic.
    pub fn params(&self) -> Params {
        let usual = Params::proposed();
        let cohorts = |crowd: f64| self.awake() / crowd;
        let lanes =
            (cohorts(FULL_CROWD) / usual.slot_rounds as f64).floor().clamp(1.0, self.cascades());
        let longest = (cohorts(SWING * f64::from(Params::LEAST_CROWD)) / lanes) as u64;
        let shortest = (cohorts(2.0 * FULL_CROWD) / lanes).ceil() as u64;
        let slot_rounds = longest.clamp(SHORTEST_SLOT, usual.slot_rounds).max(shortest);
        let mut params = Params { lanes: lanes as u16, slot_rounds, ..usual };
        while params.stored_share > Share(100) && self.forecast(&params).desk_bytes > DESK_BYTES {
            params.stored_share.0 -= 50;
        }
        // The usual line suits a full crowd. It is asked for in fifths.
        let batch = |crowd: f64| SWING * crowd + self.noise(&params);
        let fifths = (5.0 * batch(self.forecast(&params).crowd) / batch(1.2 * FULL_CROWD)).ceil();
        Params { least_line: usual.least_line / 5 * fifths as u64, ..params }
    }

    pub fn forecast(&self, params: &Params) -> Forecast {
        let rounds = MONTH_S / params.round().as_secs_f64();
        let used = self.cascades().min(params.lanes.into());
        // All of these are for a round of the whole network.
        let slots = self.awake() / params.slot_rounds as f64;
        let noise = used * self.noise(params);
        let each = params.witness_loops_in((2.0 * slots / used) as u32, self.seats as usize);
        let hops = HOPS as u32 * u32::from(Params::MOST_LOOPS);
        let loops = self.cascades() * f64::from(self.seats * u32::from(each) + hops);
        let share = f64::from(params.stored_share.0) / f64::from(Share::ALL.0);
        let cells = share * (slots + (2.0 - share) * noise) * params.room_in() as f64;

        let both_ways = |link| (packet_len(params, link) + answer_len(params, link)) as f64;
        let carried = (slots + noise + loops) * both_ways(2) + slots * SLOT_BYTES;
        let served = (slots + noise + loops) * both_ways(HOPS) + 2.0 * cells;
        Forecast {
            crowd: slots / used,
            relay_bytes: rounds * carried / self.cascades(),
            desk_bytes: rounds * cells / self.mailboxes(),
            replica_bytes: rounds * served / self.mailboxes() / Self::REPLICAS,
        }
    }

    /// Whether the quiet hours are likely to leave too few phones in a batch.
    pub fn is_too_small(&self, params: &Params) -> bool {
        self.forecast(params).crowd < SWING * f64::from(Params::LEAST_CROWD)
    }

    fn awake(&self) -> f64 {
        self.readers as f64 * f64::from(self.minutes) * 60.0 / DAY_S
    }

    fn cascades(&self) -> f64 {
        (self.relays / HOPS as u32).max(1).into()
    }

    fn mailboxes(&self) -> f64 {
        (self.seats + self.newsrooms).into()
    }

    /// What all five hops add to a round of a cascade that is in use.
    fn noise(&self, params: &Params) -> f64 {
        (HOPS * params.noise_for(self.mailboxes() as usize)) as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(readers: u64, minutes: u32, relays: u32) -> Readership {
        Readership { readers, minutes, relays, seats: 9, newsrooms: 40 }
    }

    #[test]
    fn the_full_network_gets_the_parameters_that_it_was_measured_with() {
        let busy = Params { stored_share: Share(100), ..Params::proposed() };
        assert_eq!(of(2_000_000, 1440, 300).params(), busy);
        let sleepy = of(2_000_000, 15, 300).params();
        assert_eq!((sleepy.lanes, sleepy.slot_rounds, sleepy.stored_share), (1, 12, Share::ALL));
    }

    #[test]
    fn no_readership_gets_a_thin_lane_or_a_batch_that_a_spike_would_overfill() {
        for readers in (0..60).map(|step| 1.4_f64.powi(step) as u64) {
            for (minutes, relays) in [(1, 5), (15, 12), (15, 300), (1440, 5), (1440, 1000)] {
                let readership = of(readers, minutes, relays);
                let params = readership.params();
                let crowd = readership.forecast(&params).crowd;
                params.check().unwrap();
                assert!(SWING * crowd < params.max_batch.into(), "{readership:?}");
                assert!(params.lanes == 1 || crowd >= FULL_CROWD, "{readership:?}");
                assert!(!readership.is_too_small(&params) || params.slot_rounds == SHORTEST_SLOT);
            }
        }
    }
}
