//! Signing this witness's bulletin. Pongs carry it, and news can't wait for the next ping.

use lanternwire_machine::{Duration, Io, Steady};
use lanternwire_protocol::wire::{Message, Status};
use lanternwire_protocol::{Bulletin, Cascades, Epoch, Listing, Schedule, Signed, codec};

use crate::station::Station;
use crate::troubles::Troubles;

/// With no news, it is signed this often for the sake of its time.
const A_ROUND: u64 = 4;
/// News is sent at most this often, so that placards which come together share a bulletin.
const PUSHES_A_ROUND: u32 = 32;
/// When in a round, in percent, new troubles are news: just before rides leave.
const WARNINGS: [u32; 2] = [Schedule::SLOTS.start - 5, Schedule::RIDES.start - 5];

#[derive(Default)]
pub struct Bulletins {
    pub last: Option<Signed<Bulletin>>,
    next_push: Steady,
    next_warning: Steady,
    /// The troubled cascades that every relay has been sent. `last` may have gone only in some pongs.
    warned: (Epoch, Cascades),
}

impl Bulletins {
    /// Returns the time until news that is waiting may be sent.
    pub fn poll(
        &mut self,
        listings: Vec<Listing>,
        troubles: &Troubles,
        station: &mut Station,
        io: &mut Io,
    ) -> Duration {
        let (params, now) = (station.follower.newest().settings(), io.now.steady);
        let epoch = station.follower.running(station.round).epoch;
        let Status { time_ms, keys, .. } = station.follower.status(io.now);
        let last = self.last.as_ref().map(|one| &one.body);
        let may_warn = now >= self.next_warning.max(self.next_push);
        let is_news = last.is_none_or(|last| {
            let is_new = |cascade| self.warned.0 != epoch || !self.warned.1.has(cascade);
            listings.iter().any(|one| !last.listings.contains(one))
                || may_warn && troubles.cascades(epoch).iter().any(is_new)
        });
        if may_warn {
            let (length, into) = (params.round_ms, time_ms % params.round_ms);
            let until =
                |percent| length - (into + length - length * u64::from(percent) / 100) % length;
            self.next_warning =
                now + Duration::from_millis(until(WARNINGS[0]).min(until(WARNINGS[1])));
        }
        let is_stale =
            last.is_some_and(|one| one.time_ms.abs_diff(time_ms) >= params.round_ms / A_ROUND);
        if !station.settled || !is_news && !is_stale {
            return self.next_warning.max(self.next_push) - now;
        }
        if now < self.next_push {
            return self.next_push - now;
        }
        let troubled = troubles.cascades(epoch);
        let bulletin = Bulletin { time_ms, epoch, listings, troubled, keys };
        let signed = Signed::new(bulletin, &station.identity);
        if is_news {
            self.warned = (epoch, signed.body.troubled.clone());
            self.next_push = now + params.round() / PUSHES_A_ROUND;
            let message = codec::encode(&Message::Bulletin(signed.clone()));
            station.bulletin_readers().for_each(|reader| io.send(reader, message.clone()));
        }
        self.last = Some(signed);
        station.follower.post_bulletin(self.last.clone());
        self.next_warning - now
    }
}
