//! Reading pools: every cell is tried with every reading key, openers begin envelopes, and a second
//! pass collects the pieces that those expect.
//!
//! What is fetched, and when, depends only on what the replicas list. It never depends on what a
//! pool held, unless a flood fills the desk or makes it slow.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use lanternwire_follower::Confirmed;
use lanternwire_machine::{Disk, Io, NodeId, Steady};
use lanternwire_message::{Era, MessageId};
use lanternwire_post::download::{Download, Took};
use lanternwire_post::pool::{PAGE_LEN, Pool};
use lanternwire_post::talk::{Index, copies};
use lanternwire_protocol::{Params, Round};
use lanternwire_store::Error;
use rand::Rng as _;

use crate::feed::{self, Feed};
use crate::opening::{Opened, Opening};
use crate::progress::Progress;
use crate::spool::{self, MEMORY_CELLS, Spool};
use crate::sweep::Sieve;
use crate::unfinished::{Begun, MAX_WEIGHT, Spill};
use crate::{Config, DeskKeys, Intake};

/// The most pools whose pieces stay in memory, so that one that is a little late costs no rereading.
const WINDOW_POOLS: usize = 8;

/// A replica that has failed to hand over a pool is asked for it again after this many rounds.
const RETRY_ROUNDS: u64 = 2;

/// A pool is fetched in at most so many shares. On a disk that would need more, it waits for room.
const MOST_SHARES: u64 = 64;

pub(crate) struct Reader {
    params: Params,
    progress: Progress,
    is_saved: bool,
    /// The unread pools, each with the replicas that list it. `None` if that must be worked out again.
    unread: Option<BTreeMap<Pool, Vec<NodeId>>>,
    download: Option<(Download, Spool)>,
    opening: Opening,
    /// The pools that it has read in part, each with the start of its next share.
    shared: BTreeMap<Pool, u32>,
    failed: BTreeMap<(NodeId, MessageId), Steady>,
    /// The latest pools that were read, oldest first.
    window: VecDeque<Spool>,
    collecting: Option<SecondPass>,
    /// Envelopes that were whole when the desk last stopped.
    resumed: Vec<Begun>,
    /// The start of the oldest pool that the mailbox keeps.
    kept: Round,
    /// The pools that it has read since it was opened.
    pub(crate) finished: u64,
    /// What it has yet to fetch. A pool that one replica alone lists counts once it is coming.
    unfetched: u64,
    pub(crate) is_disk_failing: bool,
    /// An unread pool is too large for the room on the disk, even in shares.
    pub(crate) is_outgrown: bool,
    /// The room that another reader's spills would give up.
    pub(crate) lent: u64,
}

/// A pool, with the envelopes and the spills that have yet to look in it.
struct SecondPass {
    pool: Pool,
    /// The end of the share that is at hand.
    until: u32,
    envelopes: Vec<Begun>,
    spills: Vec<Spill>,
}

impl Reader {
    /// The names of its files begin with `files`.
    pub(crate) fn open(
        files: &'static str,
        params: Params,
        keys: &DeskKeys,
        disk: &mut dyn Disk,
    ) -> Result<Self, Error> {
        disk.remove(&spool::file(files)).ok();
        let mut progress = Progress::load(files, disk, keys)?;
        progress.unfinished.note_missing_files(disk);
        Ok(Self::with(params, progress))
    }

    /// One that has read nothing, and takes only some envelopes.
    pub(crate) fn sifting(files: &'static str, params: Params, sieve: Sieve) -> Self {
        let mut progress = Progress::default();
        (progress.unfinished.files, progress.sieve) = (files, Some(sieve));
        Self { is_saved: false, ..Self::with(params, progress) }
    }

    fn with(params: Params, mut progress: Progress) -> Self {
        let (unread, download, failed, window, collecting, kept) = Default::default();
        Self {
            params,
            is_saved: progress.handed.is_empty(),
            resumed: std::mem::take(&mut progress.handed).into_values().collect(),
            progress,
            unread,
            download,
            opening: Opening::default(),
            shared: BTreeMap::new(),
            failed,
            window,
            collecting,
            kept,
            finished: 0,
            unfetched: 0,
            is_disk_failing: false,
            is_outgrown: false,
            lent: 0,
        }
    }

    fn spool_file(&self) -> String {
        spool::file(self.progress.unfinished.files)
    }

    pub(crate) fn sieve(&self) -> Option<&Sieve> {
        self.progress.sieve.as_ref()
    }

    pub(crate) fn swept(&self) -> Round {
        self.progress.swept
    }

    pub(crate) fn note_swept(&mut self, round: Round) {
        self.is_saved &= std::mem::replace(&mut self.progress.swept, round) == round;
    }

    pub(crate) fn plan_sweep(&self, feeds: &[Feed], io: &mut Io) -> Option<Sieve> {
        self.progress.unfinished.plan_sweep(largest_spool(feeds), io)
    }

    pub(crate) fn spilt_bytes(&self) -> u64 {
        self.progress.unfinished.spilt_bytes()
    }

    pub(crate) fn has_spilt_over(&self, most: u64) -> bool {
        self.lacks_room() || self.progress.unfinished.spills.len() as u64 > most
    }

    /// Whether it has read all that enough replicas list, but for pools that don't fit.
    pub(crate) fn has_read_what_it_can(&self, feeds: &[Feed]) -> bool {
        let read = feeds.iter().filter(|feed| feed.listed && self.has_read(&feed.index));
        read.count() >= copies(feeds.len())
            || self.is_outgrown
                && self.unfetched == 0
                && self.collecting.is_none()
                && self.unread.is_some()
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

    /// What it has yet to fetch, or to read back from its own disk.
    pub(crate) fn bytes_waiting(&self) -> u64 {
        self.unfetched + (self.spills_waiting() * MAX_WEIGHT) as u64
    }

    pub(crate) fn spills_waiting(&self) -> usize {
        self.collecting.as_ref().map_or(0, |pass| pass.spills.len())
    }

    pub(crate) fn lacks_room(&self) -> bool {
        self.progress.unfinished.has_lost_any()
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

    /// Has the file written now, since it may still hold the envelope of a tip that has been erased.
    pub(crate) fn forget_released(&mut self) {
        self.is_saved = false;
    }

    /// Notes a tip that the owner had no room for.
    pub(crate) fn leave(&mut self, from: Round, intake: Intake) {
        let (first, narrowest) = self.progress.left.unwrap_or((from, intake));
        self.progress.left = Some((first.min(from), narrowest.max(intake)));
    }

    /// Goes back for what it couldn't take before, with a new key or with more room.
    pub(crate) fn go_back(&mut self, keys: &DeskKeys, intake: Intake, disk: &mut dyn Disk) {
        let (progress, params) = (&mut self.progress, &self.params);
        let new = keys.first_uses(params).filter(|(key, _)| progress.tried.insert(*key));
        let mut from = Vec::from_iter(new.map(|(_, issued)| issued));
        from.extend(progress.left.take_if(|(_, by)| intake < *by).map(|(first, _)| first));
        let Some(from) = from.into_iter().min() else { return };
        progress.tried = keys.first_uses(params).map(|(key, _)| key).collect();
        self.read_again(from, disk);
    }

    fn read_again(&mut self, from: Round, disk: &mut dyn Disk) {
        self.progress.forget_from(from);
        self.shared.clear();
        self.download.take_if(|(download, _)| download.wanted.span.to > from);
        self.stop_collecting(disk);
        self.window.retain(|spool| spool.pool.span.to <= from);
        (self.unread, self.is_saved) = (None, false);
    }

    /// The pool stays unread.
    fn stop_collecting(&mut self, disk: &mut dyn Disk) {
        if let Some(pass) = self.collecting.take() {
            pass.envelopes.into_iter().for_each(|begun| self.progress.unfinished.put(begun));
            self.shrink_window(disk);
        }
    }

    /// Chooses a pool and a replica, and asks for pages.
    pub(crate) fn fetch(&mut self, feeds: &[Feed], time: (Round, Confirmed), io: &mut Io) {
        let (now, params, files) = (io.now.steady, self.params, self.progress.unfinished.files);
        let era = Era::of(&params, time.1.round());
        self.kept = Era(era.0.saturating_sub(Era::LIFE - 1)).start(&params);
        if self.collecting.is_some() {
            return;
        }
        self.progress.unfinished.shed(io.disk);
        if let Some(from) = self.progress.unfinished.recall(largest_spool(feeds), io.disk) {
            self.read_again(from, io.disk);
        }
        self.failed.retain(|_, at| now - *at < params.rounds(RETRY_ROUNDS));
        if let Some((download, _)) = &mut self.download {
            if download.is_whole() || !self.opening.has_room() {
                download.excuse(now);
            } else if download.has_stalled_beyond(feed::lag(feeds, &params), &params, now) {
                self.failed.insert((download.source, download.wanted.name), now);
            }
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
        let mut able = Vec::from_iter(unread.keys().filter(|pool| {
            pool.is_plausible(&params, time.0)
                && pool.span.from >= self.kept
                && !sources(pool).is_empty()
        }));
        let shares = BTreeMap::from_iter(able.iter().map(|it| (**it, self.share_of(it, io.disk))));
        let is_shared = |pool: &Pool| shares[pool].as_ref().is_none_or(|it| *it != (0..pool.cells));
        let outgrown =
            able.extract_if(.., |it| shares[*it].is_none() || is_shared(it) && is_lone(it));
        self.is_outgrown = outgrown.filter(|pool| !is_lone(pool)).count() > 0;
        let best = able
            .iter()
            .copied()
            .min_by_key(|pool| (is_lone(pool), is_shared(pool), self.progress.rank(pool)));
        self.download.take_if(|(download, _)| {
            let pool = &download.wanted;
            let is_passed = is_lone(pool) && best.is_some_and(|best| !is_lone(best));
            !download.is_whole() && (sources(pool).is_empty() || is_passed)
        });
        if self.download.is_none() {
            self.opening.abandon();
        }
        let pool = self.download.as_ref().map(|(download, _)| download.wanted).or(best.copied());
        if let Some((pool, sources)) = pool.map(|pool| (pool, sources(&pool)))
            && !sources.is_empty()
        {
            let source = sources[io.rng.random_range(0..sources.len())];
            let share = || shares[&pool].clone().expect("the best is able");
            let begin = || (Download::new(pool, source, now), Spool::new(pool, share(), files));
            let (download, _) = self.download.get_or_insert_with(begin);
            if !sources.contains(&download.source) {
                download.turn_to(source, now);
            }
            if self.opening.has_room() {
                download.ask(&params, io);
            }
        }
        let download = self.download.as_ref().map(|(download, _)| download);
        let coming = able
            .into_iter()
            .filter(|pool| !is_lone(pool) || download.is_some_and(|it| it.wanted == **pool));
        let fetched =
            download.map_or(0, |it| it.wanted.bytes().min(u64::from(it.pages()) * PAGE_LEN as u64));
        self.unfetched = coming.map(Pool::bytes).sum::<u64>().saturating_sub(fetched);
        self.shared.retain(|pool, _| unread.contains_key(pool));
        self.unread = Some(unread);
    }

    /// The places of the pieces that the next download of a pool is to keep. `None` if too few would fit.
    fn share_of(&self, pool: &Pool, disk: &mut dyn Disk) -> Option<Range<u32>> {
        let (needed, start) =
            (spool::disk_needed(pool), self.shared.get(pool).copied().unwrap_or(0));
        if needed == 0 {
            return Some(0..pool.cells);
        }
        let spooled = disk.size(&self.spool_file()).ok().flatten().unwrap_or(0);
        let spilt = if self.sieve().is_some() { self.lent } else { self.spilt_bytes() };
        let room = disk.free().saturating_add(spooled + spilt);
        let shares = if needed <= room { 1 } else { needed.div_ceil((room / 2).max(1)) };
        let end = || start.saturating_add(pool.cells.div_ceil(shares as u32)).min(pool.cells);
        (shares <= MOST_SHARES).then(|| start..end())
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

    /// Begins the first pass over a page.
    pub(crate) fn take_page(
        &mut self,
        (from, name, page): (NodeId, MessageId, u32),
        cells: &[u8],
        config: &Config,
        io: &mut Io,
    ) {
        let Some((download, _)) = &mut self.download else { return };
        if (download.source, download.wanted.name) != (from, name)
            || download.is_whole()
            || self.opening.is_overrun()
        {
            return;
        }
        match download.take(page, cells, io.now.steady) {
            Took::Nothing => {}
            Took::Page | Took::Last => self.opening.push(cells.to_vec(), config, io),
            Took::Failure => self.give_up(io.disk, io.now.steady),
        }
    }

    fn give_up(&mut self, disk: &mut dyn Disk, now: Steady) {
        self.failed.extend(self.download.take().map(|(it, _)| ((it.source, it.wanted.name), now)));
        disk.remove(&self.spool_file()).ok();
    }

    /// Takes the pages that have had their first pass. After a pool's last, its second begins.
    pub(crate) fn take_opened(&mut self, keys: &DeskKeys, io: &mut Io) {
        while let Some(Opened { envelopes, pieces }) = self.opening.pop() {
            let Some((_, spool)) = &mut self.download else { continue };
            let Progress { unfinished, sieve, .. } = &mut self.progress;
            let is_first = spool.share.start == 0;
            let is_taken = |(one, _): &_| {
                is_first && sieve.as_ref().is_none_or(|it| it.takes(one, spool.pool.span))
            };
            for (envelope, asked) in envelopes.into_iter().filter(is_taken) {
                unfinished.put(Begun { envelope, from: spool.pool.span.from, asked });
            }
            unfinished.shed(io.disk);
            self.is_disk_failing = spool.push(io.disk, &pieces).is_err()
                || unfinished.spill_if_full(false, keys, io).is_err();
            if self.is_disk_failing {
                self.give_up(io.disk, io.now.steady);
            }
        }
        let is_opened = self.opening.is_empty();
        if let Some((_, mut spool)) = self.download.take_if(|(it, _)| is_opened && it.is_whole()) {
            let (unfinished, pool) = (&mut self.progress.unfinished, spool.pool);
            let envelopes = unfinished.take_held();
            let mut spills = Vec::from_iter(unfinished.on_disk().copied());
            spills.sort_by_key(|spill| std::cmp::Reverse(spill.first));
            self.collecting = Some(SecondPass { pool, until: spool.share.end, envelopes, spills });
            spool.finish();
            self.window.retain(|held| held.pool != pool);
            self.window.push_back(spool);
        }
    }

    /// The second pass, as far as the next envelope that is whole, or the next spill.
    pub(crate) fn collect(&mut self, keys: &DeskKeys, io: &mut Io) -> Option<Begun> {
        let found = self.resumed.pop().map(Ok).or_else(|| self.search(keys, io).transpose())?;
        if found.is_err() {
            self.is_disk_failing = true;
            self.stop_collecting(io.disk);
        }
        found.ok()
    }

    fn search(&mut self, keys: &DeskKeys, io: &mut Io) -> std::io::Result<Option<Begun>> {
        let Some(pass) = &mut self.collecting else { return Ok(None) };
        let unfinished = &mut self.progress.unfinished;
        if let Some(spill) = pass.spills.pop_if(|_| pass.envelopes.is_empty()) {
            let mut spilt = unfinished.load(spill, keys, io.disk);
            let mut gains = spilt.iter_mut().map(|begun| fill(begun, &self.window, io.disk));
            // A spill that gains nothing isn't written again.
            if gains.find(|gain| !matches!(gain, Ok(false))).transpose()?.is_some() {
                unfinished.spills.retain(|other| *other != spill);
                pass.envelopes = spilt;
            }
        }
        while let Some(begun) = pass.envelopes.last_mut() {
            fill(begun, &self.window, io.disk)?;
            match pass.envelopes.pop().expect("it is the last") {
                whole if whole.envelope.is_whole() => return Ok(Some(whole)),
                begun => unfinished.put(begun),
            }
            unfinished.spill_if_full(true, keys, io).map_err(std::io::Error::other)?;
        }
        if let Some(pass) = self.collecting.take_if(|pass| pass.spills.is_empty()) {
            self.finish(pass.pool, pass.until, io.disk);
        }
        Ok(None)
    }

    fn finish(&mut self, pool: Pool, until: u32, disk: &mut dyn Disk) {
        if until < pool.cells {
            self.shared.insert(pool, until);
        } else {
            self.shared.remove(&pool);
            self.progress.finish(&pool, |name| self.window.iter().any(|it| it.pool.name == *name));
        }
        (self.unread, self.is_saved, self.finished) = (None, false, self.finished + 1);
        self.shrink_window(disk);
    }

    fn shrink_window(&mut self, disk: &mut dyn Disk) {
        if self.window.iter().any(Spool::is_on_disk) {
            self.window.retain(|spool| !spool.is_on_disk());
            disk.remove(&self.spool_file()).ok();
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

/// The most disk that any pool would need, by the word of enough replicas.
fn largest_spool(feeds: &[Feed]) -> u64 {
    let largest =
        |feed: &Feed| feed.index.pools.iter().map(|it| spool::disk_needed(&it.pool)).max();
    let mut sizes = Vec::from_iter(feeds.iter().map(|feed| largest(feed).unwrap_or(0)));
    sizes.sort_unstable();
    sizes[feeds.len() - copies(feeds.len())]
}

/// Gives an envelope the pieces that these pools hold for it. Returns whether there were any.
fn fill(begun: &mut Begun, pools: &VecDeque<Spool>, disk: &mut dyn Disk) -> std::io::Result<bool> {
    let before = begun.envelope.weight();
    for (index, marker) in Vec::from_iter(begun.envelope.missing()) {
        let mut found = pools.iter().map(|spool| spool.find(disk, &marker));
        if let Some(piece) = found.find_map(Result::transpose).transpose()? {
            begun.envelope.add(index, &piece);
        }
    }
    Ok(begun.envelope.weight() > before)
}
