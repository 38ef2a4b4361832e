//! Reading pools: every cell is tried with every reading key, openers begin envelopes, and a second
//! pass collects the pieces that those expect.
//!
//! What is fetched, and when, depends only on what the replicas list. It never depends on what a
//! pool held, except in a flood that outgrows the desk.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lanternwire_follower::Confirmed;
use lanternwire_machine::{Disk, Io, NodeId, Steady};
use lanternwire_message::envelope::Marker;
use lanternwire_message::{Era, MessageId};
use lanternwire_post::download::{Download, Took};
use lanternwire_post::pool::{PAGE_LEN, Pool, cells_in};
use lanternwire_post::talk::{Index, copies};
use lanternwire_protocol::{Params, Round};
use lanternwire_store::Error;
use rand::Rng as _;

use crate::feed::Feed;
use crate::progress::Progress;
use crate::spool::{self, MEMORY_CELLS, Spool};
use crate::unfinished::Begun;
use crate::{Config, DeskKeys, Intake};

/// The most pools whose pieces stay in memory, so that one that is a little late costs no rereading.
const WINDOW_POOLS: usize = 8;

/// A replica that has failed to hand over a pool is asked for it again after this many rounds.
const RETRY_ROUNDS: u64 = 2;

pub(crate) struct Reader {
    params: Params,
    progress: Progress,
    is_saved: bool,
    /// The unread pools, each with the replicas that list it. `None` if that must be worked out again.
    unread: Option<BTreeMap<Pool, Vec<NodeId>>>,
    download: Option<(Download, Spool)>,
    failed: BTreeMap<(NodeId, MessageId), Steady>,
    /// The latest pools that were read, oldest first.
    window: VecDeque<Spool>,
    /// The pool whose second pass is under way, and the envelopes that have yet to look in it.
    collecting: Option<(Pool, Vec<Marker>)>,
    /// Envelopes that were whole when the desk last stopped.
    resumed: Vec<Begun>,
    /// The start of the oldest pool that the mailbox keeps.
    kept: Round,
    /// The pools that it has read since it was opened.
    pub(crate) finished: u64,
    /// What it has yet to fetch. A pool that one replica alone lists counts once it is coming.
    pub(crate) bytes_waiting: u64,
    pub(crate) is_disk_failing: bool,
}

impl Reader {
    pub(crate) fn open(
        params: Params,
        keys: &DeskKeys,
        disk: &mut dyn Disk,
    ) -> Result<Self, Error> {
        disk.remove(spool::FILE).ok();
        let mut progress = Progress::load(disk, keys)?;
        let (unread, download, failed, window, collecting, kept) = Default::default();
        Ok(Self {
            params,
            is_saved: progress.handed.is_empty(),
            resumed: std::mem::take(&mut progress.handed).into_values().collect(),
            progress,
            unread,
            download,
            failed,
            window,
            collecting,
            kept,
            finished: 0,
            bytes_waiting: 0,
            is_disk_failing: false,
        })
    }

    /// Call it when a replica's index has changed.
    pub(crate) fn relist(&mut self) {
        self.unread = None;
    }

    /// Whether every tip in these pools has been handed over.
    pub(crate) fn has_read(&self, index: &Index) -> bool {
        let is_done = |one| self.progress.covers(one) || one.pool.span.from < self.kept;
        self.collecting.is_none() && self.resumed.is_empty() && index.pools.iter().all(is_done)
    }

    pub(crate) fn is_fetching(&self) -> bool {
        self.download.is_some()
    }

    /// Keeps an envelope until [`Reader::release`], so that its pools count as read meanwhile.
    pub(crate) fn hold(&mut self, tip: MessageId, begun: Begun) {
        self.progress.handed.insert(tip, begun);
    }

    /// The file follows with the next pool, since a write now would date the tip.
    pub(crate) fn release(&mut self, tip: &MessageId) {
        self.progress.handed.remove(tip);
    }

    /// Notes a tip that the owner had no room for.
    pub(crate) fn leave(&mut self, from: Round, intake: Intake) {
        let (first, narrowest) = self.progress.left.unwrap_or((from, intake));
        self.progress.left = Some((first.min(from), narrowest.max(intake)));
    }

    /// Goes back for what it couldn't take before: with a new key, with more room, or once a day for
    /// the envelopes that a flood made it drop.
    pub(crate) fn go_back(&mut self, keys: &DeskKeys, intake: Intake, now: Round, io: &mut Io) {
        let (progress, params) = (&mut self.progress, &self.params);
        let new = keys.first_uses(params).filter(|(key, _)| progress.tried.insert(*key));
        let mut from = Vec::from_iter(new.map(|(_, issued)| issued));
        from.extend(progress.left.take_if(|(_, by)| intake < *by).map(|(first, _)| first));
        let is_due = progress.swept.is_none_or(|at| now.0.abs_diff(at.0) >= params.key_rounds)
            && self.unread.is_some()
            && self.download.is_none()
            && self.collecting.is_none();
        if let Some(first) = progress.unfinished.dropped.take_if(|_| is_due) {
            (progress.swept, progress.unfinished.salt) = (Some(now), io.rng.random());
            from.push(first);
        }
        let Some(from) = from.into_iter().min() else { return };
        progress.forget_from(from);
        progress.tried = keys.first_uses(params).map(|(key, _)| key).collect();
        self.download.take_if(|(download, _)| download.wanted.span.to > from);
        if self.collecting.take().is_some() {
            self.shrink_window(io.disk);
        }
        self.window.retain(|spool| spool.pool.span.to <= from);
        (self.unread, self.is_saved) = (None, false);
    }

    /// Chooses a pool and a replica, and asks for pages.
    pub(crate) fn fetch(&mut self, feeds: &[Feed], time: (Round, Confirmed), io: &mut Io) {
        let (now, params) = (io.now.steady, self.params);
        let era = Era::of(&params, time.1.round());
        self.kept = Era(era.0.saturating_sub(Era::LIFE - 1)).start(&params);
        if self.collecting.is_some() {
            return;
        }
        self.failed.retain(|_, at| now - *at < params.rounds(RETRY_ROUNDS));
        if let Some((download, _)) = &self.download
            && download.has_stalled(&params, now)
        {
            self.failed.insert((download.source, download.wanted.name), now);
        }
        let unread = self.unread.take().unwrap_or_else(|| self.survey(feeds));
        let sources = |pool: &Pool| {
            let is_able = |feed: &&Feed| {
                feed.is_up(&params, now)
                    && unread.get(pool).is_some_and(|listers| listers.contains(&feed.replica))
                    && !self.failed.contains_key(&(feed.replica, pool.name))
            };
            Vec::from_iter(feeds.iter().filter(is_able).map(|feed| feed.replica))
        };
        // Honest replicas soon share a pool, so one that a broken replica invents keeps none waiting.
        let is_lone =
            |pool: &Pool| unread.get(pool).is_none_or(|it| it.len() < copies(feeds.len()));
        let able = Vec::from_iter(unread.keys().filter(|pool| {
            pool.is_plausible(&params, time.0)
                && pool.span.from >= self.kept
                && !sources(pool).is_empty()
        }));
        let best =
            able.iter().copied().min_by_key(|pool| (is_lone(pool), self.progress.rank(pool)));
        self.download.take_if(|(Download { wanted: pool, .. }, _)| {
            sources(pool).is_empty() || is_lone(pool) && best.is_some_and(|best| !is_lone(best))
        });
        let pool = self.download.as_ref().map(|(download, _)| download.wanted).or(best.copied());
        if let Some((pool, sources)) = pool.map(|pool| (pool, sources(&pool))) {
            let source = sources[io.rng.random_range(0..sources.len())];
            let begin = || (Download::new(pool, source, now), Spool::new(pool));
            let (download, _) = self.download.get_or_insert_with(begin);
            if !sources.contains(&download.source) {
                download.turn_to(source, now);
            }
            download.ask(&params, io);
        }
        let download = self.download.as_ref().map(|(download, _)| download);
        let coming = able
            .into_iter()
            .filter(|pool| !is_lone(pool) || download.is_some_and(|it| it.wanted == **pool));
        let fetched =
            download.map_or(0, |it| it.wanted.bytes().min(u64::from(it.pages()) * PAGE_LEN as u64));
        self.bytes_waiting = coming.map(Pool::bytes).sum::<u64>().saturating_sub(fetched);
        self.unread = Some(unread);
    }

    /// A pool counts as read once two replicas say that it is made of pools that are. On one's word
    /// alone, a broken replica could hide another's.
    fn survey(&mut self, feeds: &[Feed]) -> BTreeMap<Pool, Vec<NodeId>> {
        let listed =
            || feeds.iter().flat_map(|feed| feed.index.pools.iter().map(move |it| (feed, it)));
        let mut vouchers: BTreeMap<Pool, BTreeSet<NodeId>> = BTreeMap::new();
        for (feed, one) in listed().filter(|(_, one)| self.progress.covers(one)) {
            vouchers.entry(one.pool).or_default().insert(feed.replica);
        }
        for (pool, _) in vouchers.iter().filter(|(_, by)| by.len() >= copies(feeds.len())) {
            self.is_saved &= !self.progress.vouch(pool);
        }
        let mut unread: BTreeMap<Pool, Vec<NodeId>> = BTreeMap::new();
        for (feed, one) in listed().filter(|(_, one)| !self.progress.covers(one)) {
            let listers = unread.entry(one.pool).or_default();
            listers.extend(Some(feed.replica).filter(|replica| !listers.contains(replica)));
        }
        unread
    }

    /// The first pass, over one page.
    pub(crate) fn take_page(
        &mut self,
        (from, name, page): (NodeId, MessageId, u32),
        cells: &[u8],
        config: &Config,
        io: &mut Io,
    ) {
        let is_expected =
            |it: &mut (Download, Spool)| (it.0.source, it.0.wanted.name) == (from, name);
        let Some((mut download, mut spool)) = self.download.take_if(is_expected) else { return };
        let (mut took, pool) = (download.take(page, cells, io.now.steady), download.wanted);
        if matches!(took, Took::Page | Took::Last) {
            let newsroom = (&config.network.id(), config.mailbox);
            let pieces = config.keys.open_cells(newsroom, cells_in(cells).collect());
            let (openers, rest): (Vec<_>, Vec<_>) = pieces.into_iter().partition(|it| it.is_opener);
            let opened = openers.iter().filter_map(|it| config.keys.open_envelope(newsroom, it));
            for (envelope, asked) in opened.filter(|(envelope, _)| !envelope.is_blank()) {
                let begun = Begun { envelope, from: pool.span.from, asked };
                self.progress.unfinished.put(begun, self.kept);
            }
            self.is_disk_failing = spool.push(io.disk, &rest).is_err();
            took = if self.is_disk_failing { Took::Failure } else { took };
        }
        match took {
            Took::Nothing | Took::Page => self.download = Some((download, spool)),
            Took::Failure => {
                self.failed.insert((from, name), io.now.steady);
                io.disk.remove(spool::FILE).ok();
            }
            Took::Last => {
                spool.finish();
                self.window.retain(|held| held.pool != pool);
                self.window.push_back(spool);
                self.collecting = Some((pool, self.progress.unfinished.ids()));
            }
        }
    }

    /// The second pass, as far as the next envelope that is whole.
    pub(crate) fn collect(&mut self, disk: &mut dyn Disk) -> Option<Begun> {
        if let Some(begun) = self.resumed.pop() {
            return Some(begun);
        }
        while let Some(id) = self.collecting.as_mut()?.1.pop() {
            let Some(mut begun) = self.progress.unfinished.take(&id) else { continue };
            for (index, marker) in Vec::from_iter(begun.envelope.missing()) {
                let mut found = self.window.iter().map(|spool| spool.find(disk, &marker));
                match found.find_map(Result::transpose) {
                    Some(Ok(piece)) => begun.envelope.add(index, &piece),
                    Some(Err(_)) => self.is_disk_failing = true,
                    None => {}
                }
            }
            if self.is_disk_failing {
                // The pool stays unread.
                self.collecting = None;
                self.shrink_window(disk);
            }
            if begun.envelope.is_whole() {
                return Some(begun);
            }
            self.progress.unfinished.put(begun, self.kept);
        }
        let (pool, _) = self.collecting.take()?;
        self.progress.finish(&pool, |name| self.window.iter().any(|it| it.pool.name == *name));
        (self.unread, self.is_saved, self.finished) = (None, false, self.finished + 1);
        self.shrink_window(disk);
        None
    }

    fn shrink_window(&mut self, disk: &mut dyn Disk) {
        if self.window.iter().any(Spool::is_on_disk) {
            self.window.retain(|spool| !spool.is_on_disk());
            disk.remove(spool::FILE).ok();
        }
        while self.window.len() > WINDOW_POOLS
            || self.window.iter().map(|spool| spool.pool.cells).sum::<u32>() > MEMORY_CELLS
        {
            self.window.pop_front();
        }
    }

    pub(crate) fn save(
        &mut self,
        (keys, feeds): (&DeskKeys, &[Feed]),
        now: Confirmed,
        io: &mut Io,
    ) -> Result<(), Error> {
        if !self.is_saved && self.collecting.is_none() && self.resumed.is_empty() {
            let listed = feeds.iter().flat_map(|feed| &feed.index.pools);
            let listed = listed.flat_map(|one| one.parts.iter().chain([&one.pool.name]));
            self.progress.tidy(&self.params, now.round(), &listed.copied().collect());
            self.progress.save(keys, io)?;
            self.is_saved = true;
        }
        Ok(())
    }
}
