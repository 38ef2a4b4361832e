//! Keeping the newsroom's card and its mailbox's dated keys signed well ahead.
//!
//! The desk holds a dated key only until enough replicas list it. It never replaces a card whose
//! key it lacks, which is another desk's, unless it is told to take over.

use std::collections::BTreeMap;

use lanternwire_follower::Confirmed;
use lanternwire_machine::{Io, Rng};
use lanternwire_mailbox::dated::{DatedKey, PERIODS_AHEAD};
use lanternwire_mailbox::papers::{Papers, Spares};
use lanternwire_mailbox::talk::{Talk, copies};
use lanternwire_protocol::{NewsroomCard, Round, Signed};

use crate::Config;
use crate::feed::Feed;

#[derive(Default)]
pub(crate) struct Publisher {
    /// The newest that are known, which may be another desk's.
    pub(crate) papers: Papers,
    /// Signed, and held back until the desk's owner has stored the new key.
    held_back: Option<Papers>,
    pub(crate) rotate: bool,
    unlisted: BTreeMap<u64, DatedKey>,
}

impl Publisher {
    /// Takes a replica's papers if they are the newest yet. Returns whether the desk's keys changed.
    pub(crate) fn hear(&mut self, papers: Papers, config: &mut Config) -> bool {
        let changed = self.papers.merge(papers, config.signer());
        let Some(card) = self.papers.card.as_ref().filter(|_| changed) else { return false };
        let spares = self.papers.spares.as_ref().filter(|_| self.is_displaced(config));
        let restored = config.keys.note(&card.body)
            || spares.is_some_and(|spares| config.keys.recover(&spares.body));
        if restored {
            // Its settings are older than the card, and are no reason to sign another.
            config.work_bits = card.body.work_bits;
        }
        restored
    }

    pub(crate) fn is_displaced(&self, config: &Config) -> bool {
        let card = self.papers.card.as_ref();
        card.is_some_and(|card| !config.keys.holds(&card.body.reading_key))
    }

    /// Whether it leaves the newsroom to another desk.
    fn stands_aside(&self, config: &Config) -> bool {
        self.is_displaced(config) && !config.keys.is_taking_over()
    }

    /// Whether the card is this desk's, and is as its owner wants it.
    fn is_settled(&self, config: &Config) -> bool {
        let card = self.papers.card.as_ref();
        !self.rotate
            && !self.is_displaced(config)
            && card.is_some_and(|card| card.body.work_bits == config.work_bits)
    }

    /// Signs a new card if one is due: each lasts two `keep_rounds`, and is replaced after one.
    /// Returns whether the desk's keys changed.
    pub(crate) fn renew(
        &mut self,
        config: &mut Config,
        feeds: &[Feed],
        (now, confirmed): (Round, Confirmed),
        rng: &mut Rng,
    ) -> bool {
        let (keep, card) = (config.network.params.keep_rounds, self.papers.card.as_ref());
        // A tip may be written as a card lapses, and read a lifetime later.
        let mut changed = config.keys.erase(confirmed, keep + keep / 6);
        if self.held_back.is_some() || self.stands_aside(config) {
            return changed;
        }
        if self.is_settled(config) && card.is_some_and(|card| card.body.lapses > now + keep) {
            let holders = feeds.iter().filter(|feed| feed.papers.card.as_ref() == card).count();
            changed |= holders >= copies(feeds.len()) && config.keys.settle();
            return changed;
        }
        let (network, mailbox, work_bits) = (config.network.id(), config.mailbox, config.work_bits);
        let serial = card.map_or(0, |card| card.body.serial.saturating_add(1));
        let (lapses, desks, root) = (now + 2 * keep, Vec::new(), config.keys.root());
        let reading_key = config.keys.issue(lapses, work_bits, rng);
        let card = NewsroomCard { network, mailbox, serial, reading_key, lapses, work_bits, desks };
        let spares = Spares { network, mailbox, serial, sealed: config.keys.spares(rng) };
        let (card, spares) = (Some(Signed::new(card, &root)), Some(Signed::new(spares, &root)));
        (self.held_back, self.rotate) = (Some(Papers { card, spares }), false);
        true
    }

    /// Call once the desk's keys are stored.
    pub(crate) fn release(&mut self, config: &Config, feeds: &mut [Feed]) {
        if let Some(papers) = self.held_back.take() {
            self.papers.merge(papers, config.signer());
            feeds.iter_mut().for_each(|feed| feed.reported |= feed.heard.is_some());
        }
    }

    /// Whether enough replicas list the card and every key that has been made.
    pub(crate) fn is_published(&self, config: &Config, feeds: &[Feed]) -> bool {
        let holders = feeds.iter().filter(|feed| feed.papers == self.papers).count();
        let listed = self.unlisted.is_empty() && holders >= copies(feeds.len());
        self.stands_aside(config) || (self.is_settled(config) && self.held_back.is_none() && listed)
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
                && (lacks.clone().next().is_some() || feed.papers != self.papers)
            {
                let keys = Talk::Keys {
                    dated: lacks.map(|(_, key)| key.clone()).collect(),
                    papers: Box::new(self.papers.clone()),
                };
                io.send(feed.replica, keys.encode(params, 1));
            }
        }
    }
}
