//! The inbox's round of work: telling the time, catching up, reading and posting.

use lanternwire_follower::Confirmed;
use lanternwire_machine::{Duration, Io, Steady};
use lanternwire_message::{Assembly, Fragment, MessageId};
use lanternwire_post::record::{Body, Key, Record};
use lanternwire_post::talk::{Listing, Loss, Talk, copies};
use lanternwire_protocol::Round;

use crate::feed::{self, Feed, UP_ROUNDS};
use crate::fence::{self, Fence};
use crate::keys::Mark;
use crate::lasting::lasting;
use crate::posting::Posting;
use crate::reader::Reader;
use crate::register::Register;
use crate::tips::MAX_UNSHOWN;
use crate::{Event, Inbox};

impl Inbox {
    pub(crate) fn hear(&mut self, feed: usize, talk: Talk, io: &mut Io) {
        let (now, rest) = (io.now.steady, self.config.network.round());
        self.feeds[feed].spoke = Some(now);
        match talk {
            Talk::Listing(listing) if self.feeds[feed].expects_listing(&listing) => {
                self.take_listing(feed, *listing, now)
            }
            Talk::Fetched { id, answered, records }
                if self.feeds[feed].take_fetched((id, answered), rest, now) =>
            {
                self.take_records(records, now);
            }
            Talk::Page { name, page, bytes } => {
                let page = (self.feeds[feed].replica, name, page);
                for reader in [&mut self.reader].into_iter().chain(&mut self.sweep.reader) {
                    reader.take_page(page, &bytes, &self.config, io);
                }
                let Posting { editions, letters, bequest, .. } = &mut self.posting;
                if editions.take_page((page, &bytes), &self.config, (letters, bequest), now) {
                    self.take_merged();
                }
            }
            Talk::WantPage { name, page } => self.feeds[feed].want_page(name, page),
            Talk::Tabled => self.feeds[feed].hurry(now),
            Talk::Note(note) => {
                self.notes.take(&note, &self.config, &mut self.register);
                self.drop_erased();
            }
            Talk::Noted(name) => {
                self.notes.synced(name, self.feeds[feed].replica, self.feeds.len());
                self.offer_noted();
            }
            _ => {}
        }
    }

    fn take_listing(&mut self, feed: usize, mut listing: Listing, now: Steady) {
        if self.feeds[feed].starts_over(&listing) {
            self.notes.relist(self.feeds[feed].replica);
        }
        for (key, era) in std::mem::take(&mut listing.rows) {
            match key {
                Key::Fragment { tip, .. } if !self.has(tip.name) => {
                    self.feeds[feed].wanted.push_back(Key::Fragment { tip, index: 0 })
                }
                Key::Parcel { .. } => self.feeds[feed].wanted.push_back(key),
                Key::Fragment { .. } => {}
                Key::Mark(mark) => self.register.add_mark(mark, era),
            }
        }
        if listing.index.is_some() {
            self.reader.relist();
            self.sweep.reader.iter_mut().for_each(Reader::relist);
        }
        let papers = listing.papers.clone();
        self.feeds[feed].take_listing(listing, self.caught_up, &self.params, now);
        let lag = feed::lag(&self.feeds, &self.params);
        self.feeds.iter_mut().for_each(|feed| feed.lag = lag);
        if papers.is_some_and(|papers| self.publisher.hear(papers, &mut self.config)) {
            self.try_new_keys(now);
        }
    }

    pub(crate) fn try_new_keys(&mut self, now: Steady) {
        self.events.push(Event::KeysChanged);
        self.posting.editions.try_again();
        self.fetch_again(now);
    }

    /// Fetches the tips that were shut or left.
    pub(crate) fn fetch_again(&mut self, now: Steady) {
        if self.register.reopen(self.era()) {
            self.feeds.iter_mut().for_each(|feed| feed.rewind(now));
        }
    }

    /// An earlier release's fragments come together and in order. A tip's name vouches for them, so a broken
    /// replica can't spoil a tip that another holds.
    fn take_records(&mut self, records: Vec<Record>, now: Steady) {
        let mut open = (MessageId::default(), Assembly::default());
        for record in records {
            let Body::Fragment(Fragment { name, piece }) = record.body else {
                if let Body::Parcel { niche, name, sealed, .. } = record.body {
                    self.posting.bequest.add_parcel(niche, name, sealed);
                }
                continue;
            };
            if open.0 != name {
                open = (name, Assembly::default());
            }
            if let Some(sealed) =
                open.1.add(piece).filter(|whole| !self.has(name) && MessageId::of(whole) == name)
            {
                self.take_former(&sealed, now);
                self.notes.is_due = true;
            }
        }
    }

    pub(crate) fn step(&mut self, io: &mut Io) -> Duration {
        let params = self.params;
        self.tell_time(io.now.steady);
        self.notes.fetch(&self.feeds, io);
        if let Some(round) = self.status.round.filter(|_| self.catch_up(io.now.steady)) {
            self.publish(round, io);
            self.read(round, io);
            self.post(round, io);
            if self.hurries {
                self.save(io);
            }
            self.take_turn(io);
        }
        self.check_reach(io.now.steady);
        let is_answer = |feed: &&Feed| {
            feed.is_up(&params, io.now.steady) && feed.whole_as_of >= Some(self.asked)
        };
        self.answered = self.drained().filter(is_answer).count();
        // What is shown after this call is recorded in the next.
        let showing = !self.events.is_empty() && !std::mem::replace(&mut self.offered, true);
        let mut readers = [&self.reader].into_iter().chain(&self.sweep.reader);
        let is_searching =
            readers.any(|it| it.spills_waiting() > 0) && self.unshown.1 <= MAX_UNSHOWN;
        let soonest = if showing || is_searching { Duration::ZERO } else { params.round() / 4 };
        let waits = self.feeds.iter_mut().map(|feed| feed.poll(&params, self.asked, io));
        waits.fold(soonest, Duration::min)
    }

    /// Keeps its token, its card and its keys at the mailbox, if it is the desk that writes.
    fn publish(&mut self, round: Round, io: &mut Io) {
        let pooled = self.pooled_until().unwrap_or_default();
        let mut has_changed = self.publisher.tidy(&mut self.config, &self.feeds, pooled);
        if self.read_only().is_some() {
            self.withdraw_writes();
            // So that it takes no token for its own which its disk has refused.
            self.fence.token().inspect(|token| self.config.keys.count = token.body.count);
            self.fence = Fence::Undrawn;
        } else {
            if self.config.keys.displaces {
                self.publisher.adopt_backups(&mut self.config);
            }
            if self.fence.draw(&self.publisher.papers, &mut self.config, io.rng) {
                self.withdraw_writes();
                has_changed = true;
            }
        }
        if let Some(token) = self.fence.token() {
            self.publisher.hold_token(token, &self.config, &mut self.feeds);
            let heard = (&mut self.feeds[..], &mut self.register);
            has_changed |= self.publisher.renew(&mut self.config, heard, round, io);
            if self.feeds.iter().any(|feed| feed.reported) {
                self.publisher.supply(&self.config, &mut self.feeds, round, io);
            }
        }
        self.events.extend(has_changed.then_some(Event::KeysChanged));
        let (heard, now) = ((&self.feeds[..], &self.register), (round, io.now.steady));
        self.status.recall_waits = self.publisher.is_recall_waiting(&self.config, heard, now);
    }

    fn withdraw_writes(&mut self) {
        self.publisher.withdraw();
        self.posting.editions.withdraw();
    }

    /// The desk has no witnesses to ask. It takes the second latest of its replicas' rounds, so
    /// that one broken replica can't move it ahead.
    fn tell_time(&mut self, now: Steady) {
        let params = &self.params;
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

    /// Any two replicas have every note that was synced. The third gets a round more to answer,
    /// because it may be the only one that the last note before a crash reached.
    fn catch_up(&mut self, now: Steady) -> bool {
        let listed =
            self.feeds.iter().filter(|it| it.listed && self.notes.has_read(&it.index)).count();
        if !self.caught_up && listed >= copies(self.feeds.len()) {
            let waited = now - *self.listed_at.get_or_insert(now);
            self.caught_up = listed == self.feeds.len() || waited >= self.config.network.round();
            let taken = self.register.taken().filter(|_| self.caught_up);
            for (tip, era) in Vec::from_iter(taken) {
                self.mark(Mark::Shown, tip, era);
                self.restate_erasure(tip, era);
            }
            for (reply, era) in Vec::from_iter(self.register.posted().filter(|_| self.caught_up)) {
                self.restate_erasure(reply, era);
            }
        }
        self.caught_up
    }

    /// The register goes first: a pool that is read twice shows nothing twice.
    pub(crate) fn save(&mut self, io: &mut Io) {
        if self.caught_up && self.status.round.is_some() {
            let result = self.register.save(io.disk, &self.params, self.confirmed);
            let known = (&self.config.keys, &self.feeds[..]);
            let mut save = |reader: &mut Reader| reader.save(known, self.confirmed, io);
            let result = result.and_then(|()| save(&mut self.reader));
            let result = result.and_then(|()| self.sweep.reader.as_mut().map_or(Ok(()), save));
            self.status.disk_failing =
                result.is_err() || self.reader.is_disk_failing || self.reader.is_outgrown;
        }
    }

    /// Reads pools, and leaves the note that follows each.
    fn read(&mut self, round: Round, io: &mut Io) {
        let now = io.now.steady;
        self.register.begin_lasting(self.era());
        // Someone who only tries a copy must erase nothing at the newsroom's desk.
        if !self.erased.is_empty() && self.fence.token().is_some() {
            for id in std::mem::take(&mut self.erased) {
                self.mark(Mark::Deleted, id, self.era().plus(1));
            }
            self.drop_erased();
        }
        self.reader.go_back(&self.config.keys, self.intake.0, io.disk);
        self.collect(io);
        if self.unshown.1 <= MAX_UNSHOWN {
            self.reader.fetch(&self.feeds, (round, self.confirmed), io);
            self.sweep.fetch(&mut self.reader, &self.feeds, (round, self.confirmed), io);
        }
        // A desk that stays open keeps an erasure for its next note, unless someone waits for it.
        let is_awaited = now - self.asked < self.params.rounds(UP_ROUNDS) || self.beat.is_none();
        self.notes.is_due |= is_awaited && self.notes.is_unwritten();
        let only_reads = self.read_only().is_some() && !self.is_shut_out();
        let borrowed = only_reads.then(|| fence::borrow(&self.publisher.papers, &self.config));
        let Some(token) = borrowed.as_ref().or(self.fence.token()) else {
            return self.offer_noted();
        };
        // The register gets a tip's mark only once it is shown, so a crash before its note leaves it new.
        let (keys, era) = (&self.config.keys, lasting(Register::mark_era(self.era().plus(1))));
        let unshown = self.unshown.0.iter().map(|tip| (keys.mark(Mark::Shown, *tip), era));
        self.notes.post(
            (&self.config, self.register.marks().chain(unshown)),
            (&self.feeds, token),
            self.reader.is_fetching(),
            io,
        );
    }

    fn check_reach(&mut self, now: Steady) {
        let (params, unsynced) =
            (&self.params, self.posting.editions.unsynced_for(&self.feeds, now));
        let enough = copies(self.feeds.len());
        let is_refusing = unsynced
            .max(self.notes.unsynced_for(&self.feeds, now))
            .is_some_and(|waited| waited > params.rounds(UP_ROUNDS))
            || self.feeds.iter().filter(|feed| !feed.is_full).count() < enough;
        let up = self.feeds.iter().filter(|feed| feed.is_up(params, now));
        let mut losses = Vec::from_iter(up.map(|feed| feed.loss));
        losses.sort_unstable();
        let loss = losses.get(enough - 1).copied().unwrap_or_default();
        self.status.awaits_refill = loss != Loss::None;
        self.status.stalled = self.caught_up && is_refusing || loss == Loss::Disk;
    }

    /// Replicas take turns, so that each record is fetched once.
    fn take_turn(&mut self, io: &mut Io) {
        let params = &self.params;
        let busy = self.feeds.iter().any(|feed| feed.is_fetching(params, io.now.steady))
            || self.unshown.1 > MAX_UNSHOWN;
        let ready = self.feeds.iter_mut().filter(|feed| feed.is_ready() && !busy);
        if let Some(feed) = ready.min_by_key(|feed| feed.wanted.len()) {
            let have = |tip| self.register.has_fetched(tip) || self.unshown.0.contains(&tip);

            feed.fetch(|key| matches!(key, Key::Fragment { tip, .. } if have(tip.name)), io);
        }
    }
}
