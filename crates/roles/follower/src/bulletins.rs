//! The witnesses' bulletins that a gateway passes on to phones.

use lanternwire_machine::{NodeId, Now, Steady};
use lanternwire_protocol::{BatchId, Bulletin, Consensus, Health, Signed};

use crate::Follower;
use crate::exchange::Spending;

#[derive(Default)]
pub struct Selection {
    /// A witness's own.
    own: Option<Signed<Bulletin>>,
    /// Enough seats' or none, what they agree on, and until when they serve.
    chosen: Vec<Signed<Bulletin>>,
    news: Option<Consensus>,
    until: Steady,
}

impl Follower {
    /// What the bulletins that it shows agree on.
    pub fn news(&mut self, now: Now) -> Option<&Consensus> {
        self.bulletins(now);
        self.bulletins.news.as_ref()
    }

    /// Takes a witness's news in place of the bulletin in its last pong.
    pub(crate) fn take_bulletin(&mut self, from: NodeId, bulletin: Signed<Bulletin>, now: Now) {
        if let Some(heard) = self.heard.get_mut(&from) {
            heard.pong.bulletin = Some(bulletin);
            // Choosing again is costly. Past its allowance, its news waits for the next choice.
            if self.allowance.take((from, Spending::Bulletins), 1) {
                self.bulletins.until = now.steady;
            }
        }
    }

    /// Takes the bulletin that this server has signed as a witness.
    pub fn post_bulletin(&mut self, own: Option<Signed<Bulletin>>) {
        self.bulletins.own = own;
    }

    /// Recent bulletins of enough seats to include an honest one, or none.
    pub fn bulletins(&mut self, now: Now) -> &[Signed<Bulletin>] {
        if now.steady >= self.bulletins.until {
            let chosen = self.select(now).unwrap_or_default();
            let said = chosen.iter().map(|one| one.body.clone());
            self.bulletins.news = (!chosen.is_empty()).then(|| Consensus::of(said));
            self.bulletins.chosen = chosen;
            self.bulletins.until = now.steady + self.network.round() / 4;
        }
        &self.bulletins.chosen
    }

    /// A phone believes only what they all say, so it takes those that leave out least of what is agreed.
    fn select(&self, now: Now) -> Option<Vec<Signed<Bulletin>>> {
        let enough = self.newest().thresholds().some_honest;
        let oldest = self.clock.time(now).saturating_sub(self.network.round() * 3 / 2);
        let heard = self.pongs(now);
        let heard =
            heard.filter_map(|(id, pong)| pong.bulletin.as_ref().filter(|one| one.signer == id));
        let is_recent =
            |one: &&Signed<Bulletin>| u128::from(one.body.time_ms) >= oldest.as_millis();
        let all = Vec::from_iter(heard.chain(&self.bulletins.own).filter(is_recent));
        let count =
            |says: &dyn Fn(&Bulletin) -> bool| all.iter().filter(|one| says(&one.body)).count();
        let batches = [self.round(now), self.round(now) + 1].into_iter().flat_map(|round| {
            let roster = self.running(round);
            (0..roster.cascades.len() as u16).map(move |cascade| roster.batch(cascade, round))
        });
        let is_unsound = |one: &Bulletin, batch: &BatchId| one.health(batch) != Health::Sound;
        let unsound = batches.filter(|batch| count(&|one| is_unsound(one, batch)) >= enough);
        let (closed, troubled): (Vec<_>, Vec<_>) =
            unsound.partition(|batch| count(&|one| one.lists(batch)) >= enough);
        // A liar must not spoil them with an epoch that is still to come.
        let running = self.running(self.round(now)).epoch;
        let mut given = all.clone();
        given.sort_by_cached_key(|Signed { body, .. }| {
            (
                body.epoch > running,
                closed.iter().filter(|batch| !body.lists(batch)).count(),
                body.keys != self.keys.name,
                troubled.iter().filter(|batch| !is_unsound(body, batch)).count(),
                std::cmp::Reverse(body.time_ms),
            )
        });
        let sound = given
            .into_iter()
            .filter(|one| self.bulletins.chosen.contains(one) || one.check().is_ok());
        let chosen: Vec<_> = sound.take(enough).cloned().collect();
        (chosen.len() == enough).then_some(chosen)
    }
}
