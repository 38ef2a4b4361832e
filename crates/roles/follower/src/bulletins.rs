//! The witnesses' bulletins that a relay passes on to phones.

use lanternwire_machine::{Bytes, Now, Steady};
use lanternwire_protocol::wire::Response;
use lanternwire_protocol::{Bulletin, Signed, codec};

use crate::Follower;

/// The last selection, and until when it serves.
#[derive(Default)]
pub struct Selection(Option<Bytes>, Steady);

impl Follower {
    /// An encoded [`Response::Bulletins`], if enough witnesses have lately given one. A phone
    /// believes only what they all say, so it takes those that leave out least of what is agreed.
    pub fn bulletins(&mut self, now: Now) -> Option<Bytes> {
        let round = self.network.params.round();
        if now.steady >= self.bulletins.1 {
            self.bulletins = Selection(self.select(now), now.steady + round / 4);
        }
        self.bulletins.0.clone()
    }

    fn select(&self, now: Now) -> Option<Bytes> {
        let (enough, epoch) = (self.network.some_honest(), self.running(self.round(now)).epoch);
        let oldest = self.clock.time(now).saturating_sub(self.network.params.round() * 3 / 2);
        let given = self.pongs(now).filter_map(|(id, pong)| {
            pong.bulletin.as_ref().filter(|one| {
                one.signer == id && u128::from(one.body.time_ms) >= oldest.as_millis()
            })
        });
        let mut given: Vec<&Signed<Bulletin>> = given.collect();
        let (closed, crowded) = (
            self.closed(epoch, now),
            given.iter().filter(|one| one.body.crowded).count() >= enough,
        );
        let alike = |parts| given.iter().filter(|one| one.body.parts == parts).count();
        let usual = given.iter().map(|one| one.body.parts).max_by_key(|parts| alike(*parts));
        given.sort_by_cached_key(|Signed { body, .. }| {
            let left_out = closed.iter().filter(|cascade| !body.lists(epoch, **cascade)).count();
            (
                crowded && !body.crowded,
                Some(body.parts) != usual,
                left_out,
                std::cmp::Reverse(body.time_ms),
            )
        });
        let sound = given.into_iter().filter(|one| one.check().is_ok());
        let chosen: Vec<_> = sound.take(enough).cloned().collect();
        (chosen.len() == enough).then(|| codec::encode(&Response::Bulletins(chosen)))
    }
}
