//! Building and offering the desk's tables, and reading the letters in those that it finds.
//!
//! The newest table alone answers tags, so none is built until the letters of every table that two
//! replicas list have been read. The next waits for two replicas to hold it, however slow the line is.
//! One that only keeps the schedule goes to one replica, and the others copy it from there.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_crypto::{Rng, Secret};
use lanternwire_machine::{Duration, Io, NodeId, Steady, Task, Worker};
use lanternwire_message::{Date, MessageId, Table, period_rounds};
use lanternwire_post::download::{Fetched, Fetching};
use lanternwire_post::edition::{Blob, Edition, EditionRank, Whole};
use lanternwire_post::fencing::FencingToken;
use lanternwire_post::note::NoteName;
use lanternwire_post::record::Key;
use lanternwire_post::talk::{Loss, Talk, copies};
use lanternwire_protocol::{Params, Round, Signed};
use rand::SeedableRng;

use crate::ancestry::Ancestry;
use crate::bequest::Bequest;
use crate::feed::{self, Feed};
use crate::letters::Letters;
use crate::padding::padded_len;
use crate::{Config, notes, sealed};

const PURPOSE: &str = "letters";

/// A table has at least this much for each second of a period, up to [`USUAL_LEN`].
const BYTES_A_SECOND: usize = 64 << 10;

/// It holds 512 KiB of letters. A smaller one would upload less, and show sooner when a desk replies.
const USUAL_LEN: usize = 16 << 20;

/// The sealed letters are padded to a table's length over this, which holds nearly any that fit it.
const ROWS_TO_LETTERS: usize = 16;

pub(crate) const CAPACITY: usize = Table::capacity(Table::MAX_LEN);

pub(crate) struct Editions {
    ancestry: Ancestry,
    /// Those whose letters none of its keys opens.
    shut: BTreeSet<NoteName>,
    /// Those of them whose rows it has.
    inherited: BTreeSet<NoteName>,
    /// Whether it wants those rows, as the desk that has the newsroom does.
    pub(crate) is_heir: bool,
    reading: Option<(Edition, Fetching)>,
    /// When each replica last failed to hand any over.
    failed: BTreeMap<NodeId, Steady>,
    /// The highest that it has seen in its own generation.
    serial: u64,
    /// The highest rank among those that it has found, for each desk.
    ranks: BTreeMap<u32, EditionRank>,
    building: Option<(u64, Task<Whole>)>,
    /// An edition that has the letters of that version.
    latest: Option<(u64, Edition)>,
    previous: Option<(u64, Edition)>,
    out: Option<Out>,
    /// It takes the place of one that replicas fetched and failed to store, so its pages are no progress.
    is_retry: bool,
    /// Somebody waits for the last that was begun, so every replica is offered it at once.
    pub(crate) is_awaited: bool,
    /// Rises while a table is on its way, in either direction.
    pub(crate) pages: u64,
}

struct Out {
    whole: Whole,
    built: Steady,
    offered: Option<Steady>,
    /// When it was built, or a page was last on its way.
    moved: Steady,
}

impl Editions {
    pub(crate) fn new(writer: u64) -> Self {
        let (shut, reading, failed, serial, building, latest, out, pages) = Default::default();
        let (ancestry, (inherited, is_heir, is_retry, previous)) =
            (Ancestry::new(writer), Default::default());
        Self {
            ancestry,
            shut,
            inherited,
            is_heir,
            is_retry,
            is_awaited: false,
            previous,
            reading,
            failed,
            serial,
            ranks: BTreeMap::new(),
            building,
            latest,
            out,
            pages,
        }
    }

    fn is_read(&self, edition: &Edition) -> bool {
        let others = if self.is_heir { &self.inherited } else { &self.shut };
        self.ancestry.has(edition.heading.name) || others.contains(&edition.heading.name)
    }

    /// Call it when the desk has gained keys.
    pub(crate) fn try_again(&mut self) {
        self.shut.clear();
        self.inherited.clear();
    }

    /// An earlier release's letters are among its records.
    pub(crate) fn has_read(&self, feeds: &[Feed]) -> bool {
        let is_read = |feed: &&Feed| {
            feed.listed
                && !feed.wanted.iter().any(|key| matches!(key, Key::Parcel { .. }))
                && feed.index.tables.iter().all(|it| self.is_read(&it.body))
        };
        feeds.iter().filter(is_read).count() >= copies(feeds.len())
    }

    pub(crate) fn has_found_any(&self) -> bool {
        self.ancestry.has_merged_any()
    }

    /// Asks for the letters that it hasn't read, the newest first.
    pub(crate) fn fetch(&mut self, feeds: &[Feed], config: &Config, io: &mut Io) {
        let (now, params) = (io.now.steady, &config.network.genesis().params);
        let lag = feed::lag(feeds, params);
        if self
            .reading
            .as_ref()
            .is_some_and(|(_, it)| it.download.has_stalled_beyond(lag, params, now))
        {
            self.fail(now);
        }
        let listed =
            feeds.iter().flat_map(|it| it.index.tables.iter().map(|one| (it.replica, one)));
        let is_rested = |from| self.failed.get(&from).is_none_or(|at| now - *at > params.round());
        let unread = listed.filter(|it| !self.is_read(&it.1.body) && is_rested(it.0));
        let next = unread.max_by_key(|(from, Signed { body, .. })| {
            (std::cmp::Reverse(self.failed.get(from)), body.rank())
        });
        if let Some((from, signed)) = next.filter(|_| self.reading.is_none()) {
            let edition = &signed.body;
            if Edition::is_from(signed, config.signer()) {
                if signed.signer == config.keys.id().key {
                    self.serial = self.serial.max(edition.heading.name.serial);
                }
                let rank = self.ranks.entry(edition.desk).or_default();
                *rank = edition.rank().max(*rank);
                let blob = if self.shut.contains(&edition.heading.name) {
                    edition.rows
                } else {
                    edition.letters
                };
                self.reading = Some((edition.clone(), Fetching::new(blob, from, now)));
            } else {
                self.failed.insert(from, now);
            }
        }
        self.reading.iter_mut().for_each(|(_, it)| it.download.ask(params, io));
    }

    fn fail(&mut self, now: Steady) {
        self.failed.extend(self.reading.take().map(|(_, it)| (it.download.source, now)));
    }

    /// Returns whether the page was an edition's last, and its letters are now among these.
    pub(crate) fn take_page(
        &mut self,
        (page, bytes): ((NodeId, MessageId, u32), &[u8]),
        config: &Config,
        (letters, bequest): (&mut Letters, &mut Bequest),
        now: Steady,
    ) -> bool {
        let Some((edition, fetching)) = &mut self.reading else { return false };
        let is_rows = fetching.download.wanted == edition.rows;
        self.pages += u64::from(page.1 == fetching.download.wanted.name);
        let sealed = match fetching.take(page, bytes, now) {
            Fetched::NotYet => return false,
            Fetched::Failure => {
                self.fail(now);
                return false;
            }
            Fetched::Whole(sealed) => sealed,
        };
        let edition = edition.clone();
        self.reading = None;
        if is_rows {
            bequest.add_table(Table { salt: edition.salt, rows: sealed });
            self.inherited.insert(edition.heading.name);
            return false;
        }
        let mut keys = config.keys.reading_secrets();
        let Some(found) = keys.find_map(|key| sealed::open::<Letters>(key, PURPOSE, &sealed))
        else {
            self.shut.insert(edition.heading.name);
            return false;
        };
        let is_first = letters.is_empty() && self.latest.is_none();
        letters.merge(found);
        // Even if it adds nothing, it may be answering in place of one that has more.
        letters.version += 1;
        self.ancestry.include(&edition.heading);
        if is_first {
            self.latest = Some((letters.version, edition));
        }
        true
    }

    /// The version of the letters that two replicas hold, and its edition, unless another answers in its place.
    pub(crate) fn stored(&self, feeds: &[Feed]) -> Option<&(u64, Edition)> {
        let answers = |own: &Edition| self.ranks.get(&own.desk) <= Some(&own.rank());
        let latest = self.latest.as_ref().filter(|(_, own)| answers(own))?;
        if is_listed(feeds, |listed| *listed == latest.1) {
            return Some(latest);
        }
        // A table that only keeps the schedule leaves nothing unposted while it is on its way.
        self.previous.as_ref().filter(|(version, own)| {
            *version == latest.0
                && answers(own)
                && is_listed(feeds, |listed| listed == own || *listed == latest.1)
        })
    }

    pub(crate) fn last_built(&self) -> Option<Round> {
        self.latest.as_ref().map(|(_, edition)| edition.salt.round)
    }

    /// How long the table that is out has waited for two replicas, with none fetching it.
    pub(crate) fn unsynced_for(&self, feeds: &[Feed], now: Steady) -> Option<Duration> {
        let Out { whole, moved, .. } = self.out.as_ref()?;
        (!is_listed(feeds, |listed| listed.covers(&whole.signed.body))).then(|| now - *moved)
    }

    pub(crate) fn is_building(&self) -> bool {
        self.building.is_some()
    }

    /// Gives up a table that may hold an erased reply, or whose token no longer counts.
    pub(crate) fn withdraw(&mut self) {
        (self.building, self.out) = (None, None);
    }

    /// `key` is that of the card, which every backup can get, and `desk` counts its take-overs.
    pub(crate) fn build(
        &mut self,
        letters: Letters,
        (config, desk, key): (&Config, u32, Secret),
        (feeds, token): (&[Feed], &Signed<FencingToken>),
        round: Round,
        io: &mut Io,
    ) {
        self.is_retry = self.unsynced_for(feeds, io.now.steady).is_some();
        // By the round, so that it outranks any that comes back on an old disk.
        self.serial = self.serial.saturating_add(1).max(round.0 << 16);
        let names = |feed: &Feed| feed.index.tables.iter().map(|it| it.body.heading.name).collect();
        let heading =
            self.ancestry.next((self.serial, token), &Vec::from_iter(feeds.iter().map(names)));
        let (params, signer) = (config.network.genesis().params, config.keys.identity().clone());
        let (network, mailbox, mut rng) =
            (config.network.id(), config.mailbox, Rng::from_rng(io.rng));
        let (version, least) = (letters.version, least_len(&params));
        let last = self.latest.as_ref().map(|(_, edition)| edition);
        let todays =
            last.filter(|it| Date::day(&params, it.salt.round) == Date::day(&params, round));
        let kept = todays.map(|edition| edition.rows.len as usize);
        let task = io.spawn(Worker::Pool, least, move |_| {
            let slips = letters.slips(CAPACITY);
            let len = padded_len(Table::needed(&slips), kept, least, Table::MAX_LEN);
            let table = Table::build_after(desk, &params, round, &slips, len, &mut rng);
            let padded = table.rows.len() / ROWS_TO_LETTERS;
            let sealed = sealed::seal(&key, PURPOSE, &letters, padded, &mut rng);
            let (salt, rows, letters) = (table.salt, Blob::of(&table.rows), Blob::of(&sealed));
            let edition = Edition { network, mailbox, desk, heading, salt, rows, letters };
            Whole { signed: Signed::new(edition, &signer), table, letters: sealed }
        });
        self.building = Some((version, task));
    }

    /// Offers the newest table, once a round, to each replica that lacks it and whose turn has come.
    pub(crate) fn offer(&mut self, feeds: &[Feed], params: &Params, io: &mut Io) {
        let now = io.now.steady;
        if let Some((version, task)) = &mut self.building
            && let Some(whole) = task.take()
        {
            self.previous = self.latest.replace((*version, whole.signed.body.clone()));
            (self.building, self.out) =
                (None, Some(Out { whole, built: now, offered: None, moved: now }));
        }
        if let Some(Out { whole, built, offered, .. }) = &mut self.out
            && offered.is_none_or(|at| now - at >= params.round())
        {
            *offered = Some(now);
            let has = |feed: &&Feed| {
                feed.index.tables.iter().any(|it| it.body.covers(&whole.signed.body))
            };
            let is_well = |feed: &Feed| feed.is_up(params, now) && feed.loss == Loss::None;
            let turns = match self.is_awaited || self.is_retry || !feeds.iter().all(is_well) {
                true => feeds.len(),
                false => 1 + (now - *built).div_duration_f64(turn(params)) as usize,
            };
            // The first differs from table to table, so one slow replica doesn't hold all of them up.
            let first =
                (whole.table.salt.round.0 / period_rounds(params)) as usize % feeds.len().max(1);
            let in_turn = feeds.iter().cycle().skip(first).take(turns.min(feeds.len()));
            for feed in in_turn.filter(|feed| !has(feed)) {
                io.send(
                    feed.replica,
                    Talk::Table(Box::new(whole.signed.clone())).encode(params, 0),
                );
            }
        }
    }

    /// Sends the pages that replicas have asked for.
    pub(crate) fn hand_over(&mut self, feeds: &mut [Feed], params: &Params, io: &mut Io) {
        for feed in feeds {
            let pages = feed.hand_over(self.out.as_ref().map(|out| &out.whole), params, io);
            self.pages += if self.is_retry { 0 } else { pages as u64 };
            if let Some(out) =
                self.out.as_mut().filter(|_| feed.is_being_sent_pages(params, io.now.steady))
            {
                out.moved = io.now.steady;
            }
        }
    }
}

/// After this long, the next replica is offered a table. A third's turn leaves it time before the period begins.
fn turn(params: &Params) -> Duration {
    params.rounds(params.slot_rounds) / 3
}

/// The least that an open desk sends in an hour, in tables and notes.
pub fn hourly_upload(params: &Params, replicas: usize) -> f64 {
    let period = params.rounds(period_rounds(params));
    let [rows, note] = [least_len(params), notes::least_len(period)].map(usize::next_power_of_two);
    (rows + rows / ROWS_TO_LETTERS + replicas * note) as f64 * 3600.0 / period.as_secs_f64()
}

fn least_len(params: &Params) -> usize {
    let period = params.rounds(period_rounds(params));
    (period.as_secs() as usize).saturating_mul(BYTES_A_SECOND).min(USUAL_LEN)
}

/// Whether enough replicas list an edition that passes the test.
fn is_listed(feeds: &[Feed], test: impl Fn(&Edition) -> bool) -> bool {
    let lists =
        |feed: &&Feed| feed.loss < Loss::Disk && feed.index.tables.iter().any(|it| test(&it.body));
    feeds.iter().filter(lists).count() >= copies(feeds.len())
}
