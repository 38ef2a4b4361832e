//! Keeping the newsroom's card and its mailbox's dated keys signed well ahead.
//!
//! The desk holds a dated key only until enough replicas list it.
//!
//! One replica is enough to make a card public, and the desk may be lost at any moment. So its next
//! card stays with it until enough replicas have stored the spares that hold the card's key.
//!
//! A new card has phones send their unread tips again. So it is also how a desk gets back those that
//! the replicas lost with their disks. Such a card keeps the key, as does one with new words, since a
//! new key shuts out every plain copy of the desk.

use std::collections::BTreeMap;

use lanternwire_follower::Confirmed;
use lanternwire_machine::{Io, Rng, Steady};
use lanternwire_message::{Annex, Era, TAKE_OVER, take_overs};
use lanternwire_post::dated::{DatedKey, PERIODS_AHEAD};
use lanternwire_post::fencing::FencingToken;
use lanternwire_post::papers::{Papers, Spares};
use lanternwire_post::talk::{Talk, copies};
use lanternwire_protocol::{NewsroomCard, Params, Round, Signed};

use crate::Config;
use crate::feed::{self, Feed};
use crate::register::{Name, Register};

/// A dated key that no replica has listed after this many rounds is made afresh. The network may
/// hold a lost one of the same round, which outranks it.
const LISTING_ROUNDS: u64 = 8;

/// No tip is stored within this many rounds of its card, and a desk's time may be as far out.
const MARGIN_ROUNDS: u64 = 2;

#[derive(Default)]
pub(crate) struct Publisher {
    /// The newest that are known, which may be another desk's.
    pub(crate) papers: Papers,
    /// Signed, and held back until the desk's owner has stored its keys.
    held_back: Option<Papers>,
    /// Signed, and held back until enough replicas list its spares.
    next_card: Option<Signed<NewsroomCard>>,
    unlisted: BTreeMap<u64, DatedKey>,
}

impl Publisher {
    /// Takes a replica's papers if they are the newest yet. Returns whether the desk's keys changed.
    pub(crate) fn hear(&mut self, papers: Papers, config: &mut Config) -> bool {
        let changed = self.papers.merge(papers, config.signer());
        let Some(card) = self.papers.card.as_ref().filter(|_| changed) else { return false };
        let noted = config.keys.note(&card.body);
        // The spares may be ahead of the card, and their card on a replica that is away.
        let (recovered, inherited) =
            self.spares().map(|one| config.keys.learn(one)).unwrap_or_default();
        let restored = noted || recovered;
        if restored {
            // Its settings are older than the card, and are no reason to sign another.
            config.work_bits = card.body.work_bits;
            config.words.clone_from(&card.body.words);
        }
        // New words come with no new key. Any other desk puts its own back, as they may be a thief's.
        let is_reworded = config.keys.is_from_a_backup()
            && has_wanted_key(card, config)
            && config.words != card.body.words;
        if is_reworded {
            config.words.clone_from(&card.body.words);
        }
        restored || inherited || is_reworded
    }

    fn spares(&self) -> Option<&Spares> {
        self.papers.spares.as_ref().map(|spares| &spares.body)
    }

    pub(crate) fn lacks_key(&self, config: &Config) -> bool {
        let card = self.papers.card.as_ref();
        card.is_some_and(|card| !config.keys.holds(&card.body.reading_key))
    }

    /// The card, if it is this desk's and is as its owner wants it.
    fn own_card(&self, config: &Config) -> Option<&Signed<NewsroomCard>> {
        self.papers.card.as_ref().filter(|card| is_wanted(card, config))
    }

    /// Whether there is such a card, and every backup can get its key.
    fn is_settled(&self, config: &Config) -> bool {
        self.own_card(config).is_some_and(|card| self.is_spared(card, config))
    }

    fn is_spared(&self, card: &Signed<NewsroomCard>, config: &Config) -> bool {
        self.spares().is_some_and(|spares| config.keys.are_spared(spares, card.digest()))
    }

    /// Erases the keys that no tip can need, and a backup's own once the card's key is in hand.
    /// `confirmed` is as far as its pools have been read. Returns whether the desk's keys changed.
    pub(crate) fn tidy(&self, config: &mut Config, feeds: &[Feed], confirmed: Confirmed) -> bool {
        let keep = config.network.genesis().params.keep_rounds;
        let Some(card) = self.papers.card.as_ref().filter(|_| self.is_held(feeds)) else {
            return false;
        };
        let is_reading = config.keys.is_on_trial() && !self.lacks_key(config);
        // A cell may be sealed as a card lapses.
        config.keys.erase(confirmed, keep + keep / 6, &card.body.reading_key)
            | ((is_reading || self.is_settled(config)) && config.keys.settle())
    }

    /// For a desk that displaces another copy, whose backups then are its own.
    pub(crate) fn adopt_backups(&self, config: &mut Config) {
        let card = self.papers.card.as_ref().filter(|card| card.signer == config.keys.id().key);
        if let Some((card, spares)) = card.zip(self.spares()).filter(|_| !self.lacks_key(config)) {
            config.keys.ring.adopt(spares, card.digest());
        }
    }

    pub(crate) fn hold_token(
        &mut self,
        token: &Signed<FencingToken>,
        config: &Config,
        feeds: &mut [Feed],
    ) {
        if self.papers.token.as_ref() != Some(token) {
            self.publish(Papers { token: Some(token.clone()), ..Papers::default() }, config, feeds);
        }
    }

    /// Gives up what it has signed and not yet published.
    pub(crate) fn withdraw(&mut self) {
        (self.held_back, self.next_card, self.unlisted) = Default::default();
    }

    /// Signs a new card if one is due: each lasts two `keep_rounds`, and is replaced after one.
    /// Signs new spares with it, and whenever a backup has none.
    /// Returns whether the desk's keys changed.
    pub(crate) fn renew(
        &mut self,
        config: &mut Config,
        (feeds, register): (&mut [Feed], &mut Register),
        now: Round,
        io: &mut Io,
    ) -> bool {
        let keep = config.network.genesis().params.keep_rounds;
        if self.held_back.is_some() {
            return false;
        }
        let next = self
            .next_card
            .take()
            .filter(|card| is_wanted(card, config) && card.body.serial == self.next_serial(config));
        if next.as_ref().is_some_and(|card| self.is_spared(card, config)) {
            match self.is_held(feeds) {
                true => self.publish(Papers { card: next, ..Papers::default() }, config, feeds),
                false => self.next_card = next,
            }
            return false;
        }
        let own = self.own_card(config);
        let lasts = |card: &&Signed<NewsroomCard>| card.body.lapses > now + keep;
        let keyed = self.papers.card.as_ref().filter(|card| has_wanted_key(card, config));
        if let Some(Signed { body, .. }) = keyed.filter(lasts) {
            let serial = self.next_serial(config);
            let recalls = is_outlived(body, config, (feeds, register), (now, io.now.steady))
                && may_recall(body, config, register, now);
            if recalls {
                let era = Era::of(&config.network.genesis().params, now);
                register.add(Name::Recall(serial, now), era);
            }
            if recalls || own.is_none() {
                let card = NewsroomCard { serial, words: config.words.clone(), ..body.clone() };
                // A desk whose disk is full would forget this card, and sign another at each unlock.
                let card = Some(Signed::new(card, config.keys.identity()));
                self.held_back = Some(Papers { card, ..Papers::default() });
                return true;
            }
        }
        let card = own.filter(lasts);
        if card.is_some() && self.is_settled(config) {
            return false;
        }
        let is_new = card.is_none();
        let card = card.cloned().or(next).unwrap_or_else(|| self.new_card(config, now, io.rng));
        let waits = is_new && (self.papers.card.is_some() || !config.keys.has_only_its_first());
        // By the round, so that these outrank any that come back on an old disk.
        let me = config.keys.id();
        let last = self.papers.spares.as_ref().filter(|spares| spares.signer == me.key);
        let after = last.map_or(0, |spares| spares.body.serial.saturating_add(1));
        let serial = u32::try_from(now.0).unwrap_or(u32::MAX).max(after);
        // Until a take-over is done, the other desk's backups need their copies.
        let another = self
            .papers
            .card
            .as_ref()
            .filter(|card| card.signer != me.key || self.lacks_key(config));
        let left = (self.spares(), another.map(Signed::digest));
        let sealed = config.keys.spares(card.digest(), left, io.rng);
        let spares = Spares {
            network: config.network.id(),
            mailbox: config.mailbox,
            serial,
            generation: me.generation,
            sealed,
        };
        let spares = Signed::new(spares, config.keys.identity());
        self.next_card = waits.then(|| card.clone());
        self.held_back =
            Some(Papers { card: (!waits).then_some(card), spares: Some(spares), token: None });
        if !is_new {
            // These hold no new key, so a full disk needn't keep them from a new backup.
            self.release(config, feeds);
        }
        is_new
    }

    /// Whether tips may be lost, and the card that would bring them back is not yet on its way.
    pub(crate) fn is_recall_waiting(
        &self,
        config: &Config,
        (feeds, register): (&[Feed], &Register),
        now: (Round, Steady),
    ) -> bool {
        let card =
            self.own_card(config).filter(|_| self.next_card.is_none() && self.held_back.is_none());
        card.is_some_and(|card| is_outlived(&card.body, config, (feeds, register), now))
    }

    fn next_serial(&self, config: &Config) -> u32 {
        let step = 1 + if self.lacks_key(config) { TAKE_OVER } else { 0 };
        self.papers.card.as_ref().map_or(0, |card| match card.body.serial.saturating_add(step) {
            // Only a thief gets so far, and would leave the next generation no serials.
            serial if serial > u32::MAX / 2 && card.signer != config.keys.id().key => TAKE_OVER,
            serial => serial,
        })
    }

    /// The last card's, unless this one takes over. An earlier release's may have done so just now.
    fn annex(&self, serial: u32, now: Era) -> Annex {
        let last = self.papers.card.as_ref().map(|card| &card.body);
        let kept = last.filter(|last| take_overs(last.serial) == take_overs(serial));
        kept.and_then(Annex::of).unwrap_or(match take_overs(serial) {
            0 => Annex::default(),
            _ => Annex::after_take_over(now),
        })
    }

    fn new_card(&self, config: &mut Config, now: Round, rng: &mut Rng) -> Signed<NewsroomCard> {
        let params = config.network.genesis().params;
        let (network, mailbox, work_bits) = (config.network.id(), config.mailbox, config.work_bits);
        let (serial, lapses) = (self.next_serial(config), now + 2 * params.keep_rounds);
        let reading_key = config.keys.issue(lapses, work_bits, rng);
        let generation = config.keys.id().generation;
        let annex = Some(self.annex(serial, Era::of(&params, now)).with(generation));
        let words = config.words.clone();
        let card = NewsroomCard {
            network,
            mailbox,
            serial,
            reading_key,
            lapses,
            work_bits,
            annex,
            desks: Vec::new(),
            words,
        };
        Signed::new(card, config.keys.identity())
    }

    /// Whether enough replicas list this card and these spares.
    pub(crate) fn is_held(&self, feeds: &[Feed]) -> bool {
        let Papers { card, spares, .. } = &self.papers;
        let lists = |feed: &&Feed| feed.papers.card == *card && feed.papers.spares == *spares;
        feeds.iter().filter(lists).count() >= copies(feeds.len())
    }

    /// Call once the desk's keys are stored.
    pub(crate) fn release(&mut self, config: &Config, feeds: &mut [Feed]) {
        if let Some(papers) = self.held_back.take() {
            self.publish(papers, config, feeds);
        }
    }

    fn publish(&mut self, papers: Papers, config: &Config, feeds: &mut [Feed]) {
        self.papers.merge(papers, config.signer());
        feeds.iter_mut().for_each(|feed| feed.reported |= feed.heard.is_some());
    }

    /// Whether enough replicas list the card and every key that has been made.
    pub(crate) fn is_published(&self, config: &Config, feeds: &[Feed]) -> bool {
        let listed = self.unlisted.is_empty() && self.is_held(feeds);
        self.is_settled(config) && self.held_back.is_none() && listed
    }

    /// Makes the keys that no replica has, and sends each replica that has just reported what it lacks.
    pub(crate) fn supply(&mut self, config: &Config, feeds: &mut [Feed], now: Round, io: &mut Io) {
        let (params, enough) = (&config.network.genesis().params, copies(feeds.len()));
        let first = params.key_period(now);
        // What a replica listed before it went silent may have gone with it.
        let up = Vec::from_iter(feeds.iter().filter(|feed| feed.is_up(params, io.now.steady)));
        let holders = |period: &u64| up.iter().filter(|feed| feed.periods.contains(period)).count();
        self.unlisted.retain(|period, key| {
            let is_stale = Round(key.signed.body.serial.into()) + LISTING_ROUNDS < now;
            *period >= first && holders(period) < enough && !(is_stale && holders(period) == 0)
        });
        let is_missing = |period: &u64| up.len() >= enough && holders(period) == 0;
        for period in (first..=first + PERIODS_AHEAD).filter(is_missing) {
            self.unlisted.entry(period).or_insert_with(|| {
                DatedKey::generate(
                    &config.network,
                    config.keys.identity(),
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

/// Whether every replica that confirmed some tip to this card may since have lost it.
fn is_outlived(
    card: &NewsroomCard,
    config: &Config,
    (feeds, register): (&[Feed], &Register),
    now: (Round, Steady),
) -> bool {
    let (params, recalls) = (&config.network.genesis().params, register.recalls(card.serial));
    let since =
        recalls.map(|(_, round)| round + MARGIN_ROUNDS).fold(first_use(card, params), Round::max);
    feed::may_have_lost(feeds, since, params, now)
}

/// The round before which nothing was stored under a card's key.
pub(crate) fn first_use(card: &NewsroomCard, params: &Params) -> Round {
    card.lapses - 2 * params.keep_rounds + MARGIN_ROUNDS
}

/// Broken replicas can feign losses, and every phone fetches each card. So the wait after one doubles
/// with each in an era's time. That allows 17 in five days.
fn may_recall(card: &NewsroomCard, config: &Config, register: &Register, now: Round) -> bool {
    let era = Era(1).start(&config.network.genesis().params).0;
    let recalls = register.recalls(card.serial).filter(|(_, round)| now < *round + era);
    let recent = BTreeMap::from_iter(recalls);
    let wait = 1u64.checked_shl(recent.len() as u32).unwrap_or(era);
    recent.values().all(|round| now >= *round + wait.min(era))
}

/// Whether a card is as the desk's owner wants it.
fn is_wanted(card: &Signed<NewsroomCard>, config: &Config) -> bool {
    has_wanted_key(card, config) && card.body.words == config.words
}

/// A tip is judged by the work that goes with its key, so other work takes another key.
fn has_wanted_key(card: &Signed<NewsroomCard>, config: &Config) -> bool {
    card.signer == config.keys.id().key
        && config.keys.is_newest(&card.body)
        && card.body.work_bits == config.work_bits
}
