//! The inbox's round of work: telling the time, catching up, fetching and opening tips.

use lanternwire_follower::Confirmed;
use lanternwire_machine::{Duration, Io, Steady};
use lanternwire_mailbox::record::{Body, Key, Record};
use lanternwire_mailbox::talk::{Listing, Talk, copies};
use lanternwire_message::{Assembly, Era, Fragment, MessageId, Tip};
use lanternwire_protocol::{Round, Schedule};

use crate::feed::UP_ROUNDS;
use crate::keys::Mark;
use crate::register::Name;
use crate::{Event, Inbox, Shown};

/// Fetching pauses while this much text waits to be shown.
const MAX_UNSHOWN: usize = 16 << 20;

impl Inbox {
    pub(crate) fn hear(&mut self, feed: usize, talk: Talk, io: &mut Io) {
        let (now, rest) = (io.now.steady, self.config.network.params.round());
        match talk {
            Talk::Listing(listing) if self.feeds[feed].expects_listing(&listing) => {
                self.take_listing(feed, *listing, now)
            }
            Talk::Fetched { id, answered, records }
                if self.feeds[feed].take_fetched((id, answered), rest, now) =>
            {
                self.take_records(records);
                self.post_due = true;
            }
            Talk::Synced(id) => {
                let stored = self.outbox.synced(id, feed as u8, &mut self.register, now);
                self.events.extend(stored.into_iter().map(Event::ReplyStored));
            }
            _ => {}
        }
    }

    fn take_listing(&mut self, feed: usize, mut listing: Listing, now: Steady) {
        if self.feeds[feed].starts_over(&listing) {
            self.register.relist(feed as u8, copies(self.feeds.len()), self.era());
            self.outbox.relist(feed as u8);
            self.audited.0.clear();
        }
        for (key, era) in std::mem::take(&mut listing.rows) {
            match key {
                Key::Fragment { tip, .. } if !self.has(tip.name) => {
                    self.feeds[feed].wanted.push_back(Key::Fragment { tip, index: 0 })
                }
                Key::Fragment { .. } => {}
                Key::Mark(mark) => self.register.add(Name::Mark(mark), era),
                Key::Parcel { niche, version } => {
                    self.register.add(Name::Niche(niche, feed as u8), era);
                    if self.register.add_parcel(niche, version, era) {
                        self.audited.0.clear();
                    }
                }
            }
        }
        let papers = listing.papers.clone();
        self.feeds[feed].take_listing(listing, self.caught_up, &self.config.network.params, now);
        if papers.is_some_and(|papers| self.publisher.hear(papers, &mut self.config)) {
            self.events.push(Event::KeysChanged);
            if self.register.reopen(self.era()) {
                self.feeds.iter_mut().for_each(|feed| feed.rewind(now));
            }
        }
    }

    /// A tip's fragments come together and in order. Its name vouches for them, so a broken
    /// replica can't spoil a tip that another holds.
    fn take_records(&mut self, records: Vec<Record>) {
        let mut open = (MessageId::default(), Assembly::default());
        let mut has_rivals = false;
        for record in records {
            let Body::Fragment(Fragment { name, piece }) = record.body else {
                has_rivals |= self.outbox.take_rival(record, &self.register);
                continue;
            };
            if open.0 != name {
                open = (name, Assembly::default());
            }
            if let Some(sealed) =
                open.1.add(piece).filter(|whole| !self.has(name) && MessageId::of(whole) == name)
            {
                self.take_tip(name, &sealed);
            }
        }
        self.events.extend(has_rivals.then_some(Event::LettersLost));
    }

    fn take_tip(&mut self, name: MessageId, sealed: &[u8]) {
        let config = &self.config;
        let (network, mailbox) = (config.network.id(), config.mailbox);
        // A tip expires here a little before its mark does on any replica.
        let soon = Era::of(&config.network.params, self.confirmed.round() + Schedule::SLICE_ROUNDS);
        let Some((tip, asked)) = config.keys.open(&network, mailbox, sealed) else {
            self.status.tips_unreadable += 1;
            return self.register.add(Name::Shut(name), self.era());
        };
        // A phone seals a tip afresh when its key is replaced, and both sealings may open here.
        let id = tip.id(name);
        if id != name {
            self.register.add(Name::Taken(name), self.era());
            if self.has(id) {
                return;
            }
        }
        let marked = |mark| self.register.has(Name::Mark(config.keys.mark(mark, id)));
        let expired = tip.written.has_expired(soon);
        self.status.tips_unreadable += u64::from(expired);
        if expired || marked(Mark::Deleted) {
            return self.register.add(Name::Taken(id), self.era());
        }
        let (fresh, worked) = (!marked(Mark::Shown), tip.work_bits(&network, mailbox) >= asked);
        let Tip { thread, written, number, seen, text, .. } = tip;
        self.unshown.0.insert(id);
        self.unshown.1 += sealed.len();
        self.events.push(Event::Tip(Shown {
            id,
            thread,
            text,
            fresh,
            worked,
            written,
            number,
            seen,
        }));
    }

    pub(crate) fn step(&mut self, io: &mut Io) -> Duration {
        let params = self.config.network.params;
        self.tell_time(io.now.steady);
        // Each step earns it anew. One that has no round can't date a post, so no marks could leave.
        self.may_show = false;
        if let Some(round) = self.status.round.filter(|_| self.catch_up(io.now.steady)) {
            let time = (round, self.confirmed);
            if self.publisher.renew(&mut self.config, &mut self.feeds, time, io.rng) {
                self.events.push(Event::KeysChanged);
            }
            self.register.begin(self.era());
            self.audit(io.now.steady);
            if self.feeds.iter().any(|feed| feed.reported) {
                self.publisher.supply(&self.config, &mut self.feeds, round, io);
            }
            self.outbox.retry(self.era(), io);
            self.save(io);
            self.check_reach(io.now.steady);
            self.take_turn(io);
        }
        // What is shown after this call is recorded in the next, as soon as its marks have left.
        let showing = self.may_show
            && !self.unshown.0.is_empty()
            && !std::mem::replace(&mut self.offered, true);
        let posting = self.post_due && self.status.round.is_some();
        let soonest = if posting || showing { Duration::ZERO } else { params.round() / 4 };
        self.feeds.iter_mut().map(|feed| feed.poll(&params, io)).fold(soonest, Duration::min)
    }

    /// The desk has no witnesses to ask. It takes the second latest of its replicas' rounds, so
    /// that one broken replica can't move it ahead.
    fn tell_time(&mut self, now: Steady) {
        let params = &self.config.network.params;
        let heard = self.feeds.iter().filter_map(|feed| feed.heard);
        self.status.replicas_up = self.feeds.iter().filter(|feed| feed.is_up(params, now)).count();
        let mut rounds: Vec<Round> = heard
            .filter_map(|(round, at)| {
                Some(round? + (now - at).as_millis() as u64 / params.round_ms)
            })
            .collect();
        rounds.sort_unstable();
        self.status.round = rounds
            .len()
            .checked_sub(copies(self.feeds.len()))
            .and_then(|index| rounds.get(index))
            .copied();
        let confirmed = self.feeds.iter().map(|feed| feed.confirmed);
        self.confirmed = Confirmed::by_servers(confirmed, copies(self.feeds.len()));
    }

    /// Any two replicas have every mark that was synced. The third gets a round more to answer,
    /// because it may be the only one that the last marks before a crash reached.
    fn catch_up(&mut self, now: Steady) -> bool {
        let listed = self.feeds.iter().filter(|feed| feed.listed).count();
        if !self.caught_up && listed >= copies(self.feeds.len()) {
            let waited = now - *self.listed_at.get_or_insert(now);
            self.caught_up =
                listed == self.feeds.len() || waited >= self.config.network.params.round();

            for (tip, era) in self.register.taken().filter(|_| self.caught_up) {
                let mark = self.config.keys.mark(Mark::Shown, tip);
                if !self.register.has(Name::Mark(mark)) && !era.has_expired(self.era()) {
                    self.outbox.mark(mark, era);
                }
            }
        }
        self.caught_up
    }

    /// Looks for lost and hidden letters whenever a replica has gone, come back or listed everything
    /// again, and in each new era.
    fn audit(&mut self, now: Steady) {
        let params = &self.config.network.params;
        let whole =
            (0..).zip(&self.feeds).filter(|(_, feed)| feed.listed && feed.is_up(params, now));
        let whole: Vec<u8> = whole.map(|(place, _)| place).collect();
        let is_due = whole != self.audited.0 || self.era() != self.audited.1;
        if is_due && whole.len() >= copies(self.feeds.len()) {
            self.lost = self.register.lost(&whole, self.era());
            let rivals: Vec<Key> = self.register.rivals(self.era()).collect();
            for place in &whole {
                let wanted = &mut self.feeds[usize::from(*place)].wanted;
                wanted.extend(Vec::from_iter(rivals.iter().filter(|key| !wanted.contains(key))));
            }
            self.audited = (whole, self.era());
            if !self.lost.is_empty() || self.register.blind(self.era()).is_some() {
                self.events.push(Event::LettersLost);
            }
        }
    }

    /// Only when nothing waits to be shown, since a stored cursor says that nothing before it does.
    fn save(&mut self, io: &mut Io) {
        if self.unshown.0.is_empty() && !self.post_due {
            let cursors = self.feeds.iter().map(|feed| (feed.replica, feed.fetched)).collect();
            let result =
                self.register.save(io.disk, cursors, &self.config.network.params, self.confirmed);
            let was_failing = std::mem::replace(&mut self.status.disk_failing, result.is_err());
            if let (false, Err(error)) = (was_failing, result) {
                tracing::error!(%error, "the desk can't record how far it has read");
            }
        }
    }

    /// Tips are shown only within half a round of a post that two replicas synced. An empty post
    /// renews that, whether or not a tip waits.
    fn check_reach(&mut self, now: Steady) {
        let (params, unsynced) = (&self.config.network.params, self.outbox.unsynced_for(now));
        self.may_show = self.outbox.synced_at.is_some_and(|at| now - at < params.round() / 2);
        self.post_due |= !self.may_show && unsynced.is_none();
        self.status.stalled = unsynced.is_some_and(|waited| waited > params.rounds(UP_ROUNDS));
    }

    /// Replicas take turns, so that each tip is fetched once, and no faster than posts are synced.
    fn take_turn(&mut self, io: &mut Io) {
        let (params, unsynced) =
            (&self.config.network.params, self.outbox.unsynced_for(io.now.steady));
        let busy = self.feeds.iter().any(|feed| feed.is_fetching(params, io.now.steady))
            || self.unshown.1 > MAX_UNSHOWN
            || self.post_due
            || unsynced.is_some();
        let ready = self.feeds.iter_mut().filter(|feed| feed.is_ready() && !busy);
        if let Some(feed) = ready.min_by_key(|feed| feed.wanted.len()) {
            let have = |tip| self.register.has_fetched(tip) || self.unshown.0.contains(&tip);
            feed.fetch(|key| matches!(key, Key::Fragment { tip, .. } if have(tip.name)), io);
        }
    }
}
