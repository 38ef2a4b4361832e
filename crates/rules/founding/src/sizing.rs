//! Parameters that suit a readership, and what they will cost. See `journal/sizing.md`.

use lanternwire_protocol::packet::{answer_len, packet_len};
use lanternwire_protocol::{HOPS, Params, Share};

const DAY_S: f64 = 86_400.0;
const MONTH_S: f64 = 30.0 * DAY_S;

/// In bytes a second.
const MBIT: u64 = 125_000;

/// About the packets that the proposed line carries in a round.
const ROOM: f64 = 6000.0;

/// An app that is on screen, or in a run, sends three packets in every fourth round.
const ACTIVE_PACKETS: f64 = 0.75;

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
    /// For how long a reader's app is on screen, or in a run, in a day. All 1,440 stand for a
    /// phone that never sleeps, and sends at the pace of `slot_rounds`.
    pub minutes: u32,
    pub relays: u32,
    pub seats: u32,
    pub newsrooms: u32,
}

/// Averages over a day, on a healthy network.
#[derive(Clone, Copy, Debug)]
pub struct Forecast {
    /// The width that this load calls for.
    pub lanes: u16,
    /// The phones that share a round of one cascade.
    pub crowd: f64,
    /// How many times this load would fill every cascade.
    pub surge: f64,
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

    /// The width follows the load, so it starts at the least. Large crowds come first, and then the least traffic.
    pub fn params(&self) -> Params {
        let usual = Params { lanes: Params::LEAST_LANES, ..Params::proposed() };
        let lanes = self.cascades().min(usual.lanes.into());
        let longest = (self.awake() / lanes / (SWING * f64::from(Params::LEAST_CROWD))) as u64;
        // Only phones that never sleep can be slowed to suit the relays.
        let shortest = (self.awake() / self.cascades() / (ROOM / 2.0)).ceil() as u64;
        let shortest = if self.never_sleeps() { shortest } else { 0 };
        let slot_rounds = longest.clamp(SHORTEST_SLOT, usual.slot_rounds).max(shortest);
        let for_noise = usual.line_for_noise(self.mailboxes() as usize).next_multiple_of(MBIT);
        let least_line = usual.least_line.max(for_noise);
        let mut params = Params { slot_rounds, least_line, ..usual };
        while params.stored_share > Share(100) && self.forecast(&params).desk_bytes > DESK_BYTES {
            params.stored_share.0 -= 50;
        }
        let cells = self.forecast(&params).desk_bytes / MONTH_S / params.room_in() as f64;
        let mailbox_cells = ((SWING * cells) as u32).clamp(usual.mailbox_cells, Params::MOST_CELLS);
        Params { mailbox_cells, ..params }
    }

    pub fn forecast(&self, params: &Params) -> Forecast {
        let rounds = MONTH_S / params.round().as_secs_f64();
        // All of these are for a round of the whole network.
        let slots = match self.never_sleeps() {
            true => self.awake() / params.slot_rounds as f64,
            false => self.awake() * ACTIVE_PACKETS * self.cascades().min(3.0) / 3.0,
        };
        let lanes = params.lanes_for(slots as u32, self.cascades() as usize);
        let used = self.cascades().min(lanes.into());
        let noise = used * self.noise(params);
        let each = params.witness_loops_in((2.0 * slots / used) as u32, self.seats as usize);
        let hops = HOPS as u32 * u32::from(Params::MOST_LOOPS);
        let loops = used * f64::from(self.seats * u32::from(each) + hops)
            + (self.cascades() - used) * HOPS as f64;
        let share = f64::from(params.stored_share_at(lanes));
        let cells = share * (slots + (2.0 - share) * noise) * params.room_in() as f64;

        let both_ways = |link| (packet_len(params, link) + answer_len(params, link)) as f64;
        let carried = (slots + noise + loops) * both_ways(2) + slots * SLOT_BYTES;
        let served = (slots + noise + loops) * both_ways(HOPS) + 2.0 * cells;
        Forecast {
            lanes,
            crowd: slots / used,
            surge: ROOM * self.cascades() / slots,
            relay_bytes: rounds * carried / self.cascades(),
            desk_bytes: rounds * cells / self.mailboxes(),
            replica_bytes: rounds * served / self.mailboxes() / Self::REPLICAS,
        }
    }

    /// Whether the quiet hours are likely to leave too few phones in a batch.
    pub fn is_too_small(&self, params: &Params) -> bool {
        self.forecast(params).crowd < SWING * f64::from(Params::LEAST_CROWD)
    }

    /// Whether the busy hours are likely to bring more than the relays can carry.
    pub fn lacks_relays(&self, params: &Params) -> bool {
        self.forecast(params).surge < 2.0
    }

    fn never_sleeps(&self) -> bool {
        f64::from(self.minutes) * 60.0 >= DAY_S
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
        let mailboxes = self.mailboxes() as usize;
        (HOPS * params.hiding(mailboxes).noise_for(mailboxes)) as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(readers: u64, minutes: u32, relays: u32) -> Readership {
        Readership { readers, minutes, relays, seats: 9, newsrooms: 40 }
    }

    #[test]
    fn the_full_network_gets_the_width_and_the_share_that_it_was_measured_with() {
        let busy = of(2_000_000, 1440, 300);
        let (params, lanes) = (busy.params(), busy.forecast(&busy.params()).lanes);
        assert_eq!(
            (lanes, params.slot_rounds, params.stored_share_at(lanes)),
            (96, 12, Share(100))
        );
        let sleepy = of(2_000_000, 15, 300);
        assert_eq!(
            (sleepy.params().stored_share, sleepy.forecast(&sleepy.params()).lanes),
            (Share::ALL, 6)
        );
    }

    #[test]
    fn the_ration_follows_the_load_and_the_line_follows_the_newsrooms() {
        let cells = |readers, relays| of(readers, 1440, relays).params().mailbox_cells;
        assert_eq!(of(2_000_000, 15, 300).params().mailbox_cells, 512);
        assert!((1500..1700).contains(&cells(20_000_000, 1000)), "{}", cells(20_000_000, 1000));
        for newsrooms in [150, 400] {
            let params = Readership { newsrooms, ..of(2_000_000, 15, 300) }.params();
            assert!(params.most_mailboxes() >= newsrooms as usize + 9);
            assert_eq!(params.least_line == 50 * MBIT, newsrooms == 150);
        }
    }

    #[test]
    fn every_readership_starts_with_three_lanes_and_50_mbit_or_is_told_what_it_lacks() {
        for readers in (0..60).map(|step| 1.4_f64.powi(step) as u64) {
            for (minutes, relays) in [(1, 5), (15, 12), (15, 300), (1440, 5), (1440, 1000)] {
                let readership = of(readers, minutes, relays);
                let params = readership.params();
                let Forecast { crowd, lanes, .. } = readership.forecast(&params);
                params.check().unwrap();
                assert_eq!((params.lanes, params.least_line / 125_000), (3, 50));
                assert!(crowd < ROOM || readership.lacks_relays(&params), "{readership:?}");
                assert!(lanes == 3 || crowd >= 2300.0, "{readership:?}");
            }
        }
    }
}
