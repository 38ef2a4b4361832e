//! The witnesses' bulletins that a relay passes on to phones.

use lanternwire_machine::{Bytes, Now, Steady};
use lanternwire_protocol::wire::Response;
use lanternwire_protocol::{Bulletin, Signed, codec};

use crate::Follower;

#[derive(Default)]
pub struct Selection {
    /// A witness's own.
    own: Option<Signed<Bulletin>>,
    /// Enough seats' or none, the same as a response, and until when they serve.
    chosen: Vec<Signed<Bulletin>>,
    encoded: Bytes,
    until: Steady,
}

impl Follower {
    /// An encoded [`Response::Bulletins`], if enough witnesses have lately given one.
    pub fn bulletins(&mut self, now: Now) -> Option<Bytes> {
        (!self.chosen_bulletins(now).is_empty()).then(|| self.bulletins.encoded.clone())
    }

    /// Takes the bulletin that this server has signed as a witness.
    pub fn post_bulletin(&mut self, own: Option<Signed<Bulletin>>) {
        self.bulletins.own = own;
    }

    pub(crate) fn chosen_bulletins(&mut self, now: Now) -> &[Signed<Bulletin>] {
        if now.steady >= self.bulletins.until {
            let chosen = self.select(now).unwrap_or_default();
            self.bulletins.encoded = codec::encode(&Response::Bulletins(chosen.clone()));
            self.bulletins.chosen = chosen;
            self.bulletins.until = now.steady + self.network.params.round() / 4;
        }
        &self.bulletins.chosen
    }

    /// A phone believes only what they all say, so it takes those that leave out least of what is agreed.
    fn select(&self, now: Now) -> Option<Vec<Signed<Bulletin>>> {
        let (enough, epoch) = (self.network.some_honest(), self.running(self.round(now)).epoch);
        let oldest = self.clock.time(now).saturating_sub(self.network.params.round() * 3 / 2);
        let heard = self.pongs(now);
        let heard =
            heard.filter_map(|(id, pong)| pong.bulletin.as_ref().filter(|one| one.signer == id));
        let is_recent =
            |one: &&Signed<Bulletin>| u128::from(one.body.time_ms) >= oldest.as_millis();
        let mut given = Vec::from_iter(heard.chain(&self.bulletins.own).filter(is_recent));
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
        (chosen.len() == enough).then_some(chosen)
    }
}
