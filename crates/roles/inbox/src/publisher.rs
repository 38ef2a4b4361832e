//! Keeping the newsroom's card and its mailbox's dated keys signed well ahead.
//!
//! The desk holds a dated key only until enough replicas list it.

use std::collections::BTreeMap;

use lanternwire_follower::Confirmed;
use lanternwire_machine::Io;
use lanternwire_mailbox::dated::{DatedKey, PERIODS_AHEAD};
use lanternwire_mailbox::talk::{Talk, copies};
use lanternwire_protocol::{NewsroomCard, Round, Signed};

use crate::Config;
use crate::feed::Feed;

#[derive(Default)]
pub(crate) struct Publisher {
    pub(crate) card: Option<Signed<NewsroomCard>>,
    pub(crate) rotate: bool,
    /// Whether the card has been compared with this desk's settings since they last changed.
    pub(crate) compared: bool,
    unlisted: BTreeMap<u64, DatedKey>,
}

impl Publisher {
    /// Takes a replica's card if it is the newest yet. Returns whether the desk's keys changed.
    pub(crate) fn hear(&mut self, card: &Signed<NewsroomCard>, config: &mut Config) -> bool {
        let newer = Some(rank(card)) > self.card.as_ref().map(rank)
            && (card.body.network, card.body.mailbox) == (config.network.id(), config.mailbox)
            && card.check_from(config.newsroom.root).is_ok();
        if newer {
            config.keys.advance(card.body.serial, card.body.lapses);
            self.card = Some(card.clone());
        }
        newer
    }

    /// Signs a new card if one is due: each lasts two `keep_rounds`, and is replaced after one.
    /// Returns whether the desk's keys changed.
    pub(crate) fn renew(&mut self, config: &mut Config, now: Round, confirmed: Confirmed) -> bool {
        let keep = config.network.params.keep_rounds;
        let compared = std::mem::replace(&mut self.compared, true);
        let good = self.card.as_ref().is_some_and(|Signed { body, .. }| {
            let ours = (body.serial, body.reading_key) == config.keys.newest()
                && body.work_bits == config.work_bits;
            (compared || ours) && body.lapses > now + keep
        });
        if good && !std::mem::take(&mut self.rotate) {
            // A tip may be written as a card lapses, and read a lifetime later.
            return config.keys.erase(confirmed, keep + keep / 6);
        }
        let (lapses, held) = (now + 2 * keep, self.card.as_ref().map(|card| &card.body));
        let serial =
            held.map_or(0, |card| card.serial.saturating_add(1)).max(config.keys.newest().0);
        config.keys.advance(serial, lapses);
        let card = NewsroomCard {
            network: config.network.id(),
            mailbox: config.mailbox,
            serial,
            reading_key: config.keys.newest().1,
            lapses,
            work_bits: config.work_bits,
            desks: Vec::new(),
        };
        (self.card, self.rotate) = (Some(Signed::new(card, &config.keys.root())), false);
        true
    }

    /// Whether enough replicas list the card and every key that has been made.
    pub(crate) fn is_published(&self, feeds: &[Feed]) -> bool {
        let holders = feeds.iter().filter(|feed| feed.card == self.card).count();
        self.compared && !self.rotate && self.unlisted.is_empty() && holders >= copies(feeds.len())
    }

    /// Makes the keys that no replica has, and sends each replica that has just reported what it lacks.
    pub(crate) fn supply(&mut self, config: &Config, feeds: &mut [Feed], now: Round, io: &mut Io) {
        let (params, enough) = (&config.network.params, copies(feeds.len()));
        let first = params.key_period(now);
        let holders =
            |period: &u64| feeds.iter().filter(|feed| feed.periods.contains(period)).count();
        self.unlisted.retain(|period, _| *period >= first && holders(period) < enough);
        for period in (first..=first + PERIODS_AHEAD).filter(|period| holders(period) == 0) {
            self.unlisted.entry(period).or_insert_with(|| {
                DatedKey::generate(
                    &config.network,
                    &config.keys.root(),
                    (config.mailbox, period),
                    now,
                    io.rng,
                )
            });
        }
        for feed in feeds {
            let lacks = self.unlisted.iter().filter(|(period, _)| !feed.periods.contains(period));
            if std::mem::take(&mut feed.reported)
                && (lacks.clone().next().is_some() || feed.card != self.card)
            {
                let keys = Talk::Keys {
                    dated: lacks.map(|(_, key)| key.clone()).collect(),
                    card: self.card.clone(),
                };
                io.send(feed.replica, keys.encode(params, 1));
            }
        }
    }
}

fn rank(card: &Signed<NewsroomCard>) -> impl Ord + use<> {
    (card.body.serial, card.signature)
}
