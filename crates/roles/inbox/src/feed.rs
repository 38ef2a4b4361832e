//! The desk's exchange with one replica: list what it holds, fetch any records, rest, and again.
//!
//! A link keeps its order. So an answer to a listing shows that all which was sent before that has
//! arrived or been lost, and nothing long is sent again until then.

use std::collections::{BTreeMap, VecDeque};

use lanternwire_machine::{Duration, Io, NodeId, Steady};
use lanternwire_message::MessageId;
use lanternwire_post::download::WINDOW;
use lanternwire_post::edition::Whole;
use lanternwire_post::papers::Papers;
use lanternwire_post::record::Key;
use lanternwire_post::talk::{Cursor, Index, Listing, Loss, MAX_WANTED, Talk, copies};
use lanternwire_protocol::{Digest, Params, Round};
use rand::Rng as _;

/// The tips that one replica may have listed and not delivered. A replica holds no more.
const MAX_LISTED: usize = 8_000_000;

/// A replica counts as up for this many rounds after it last spoke.
pub(crate) const UP_ROUNDS: u64 = 4;

/// Enough for notes and pages to three replicas on a line of 0.2 Mbit/s.
const MAX_LAG_ROUNDS: u64 = 64;

pub(crate) struct Feed {
    pub(crate) replica: NodeId,
    step: Step,
    due: Steady,
    cursor: Cursor,
    /// The first fragment of each tip of an earlier release, and its parcels.
    pub(crate) wanted: VecDeque<Key>,
    /// Whether all that the replica held, after its own catch-up, has been listed.
    pub(crate) listed: bool,
    /// Its tables, and its pools and notes as it last listed them once it had caught up.
    pub(crate) index: Index,
    index_digest: Digest,
    /// Every cell that it stored before this round is in those pools.
    pub(crate) pooled: Round,
    /// When the listing that is out was first asked for.
    began: Steady,
    /// The same of the last that was answered, and how long that took.
    answered: Option<Steady>,
    pub(crate) delay: Duration,
    /// How much longer than usual the desk's own line makes any answer take.
    pub(crate) lag: Duration,
    /// When it last said anything.
    pub(crate) spoke: Option<Steady>,
    /// When the replica last said that it has more to list.
    hurried: Steady,
    /// Whether the listing that is out asks for every cell, and whether the last such lacked some.
    is_at_once: bool,
    pub(crate) is_full: bool,
    /// When the last listing was first asked for, if that left nothing to list.
    pooled_as_of: Option<Steady>,
    /// The same, if it also has no loss to make good.
    pub(crate) whole_as_of: Option<Steady>,
    /// Its round, if it has one, and when it last listed.
    pub(crate) heard: Option<(Option<Round>, Steady)>,
    /// The last round that it says witnesses have confirmed.
    pub(crate) confirmed: Round,
    /// When it last began on an empty or an old disk, or found its mail damaged.
    pub(crate) origin: Option<Round>,
    /// What it has yet to make good from its peers.
    pub(crate) loss: Loss,
    pub(crate) is_flooded: bool,
    pub(crate) periods: Vec<u64>,
    pub(crate) papers: Papers,
    /// Whether `periods` and `papers` have been reported since they were last acted on.
    pub(crate) reported: bool,
    /// The pages of a table that it has asked for. They wait for the beat.
    wants: Vec<(MessageId, u32)>,
    /// Those that may be on their way, each with when it left.
    sent: BTreeMap<(MessageId, u32), Steady>,
}

#[derive(Clone, Copy)]
enum Step {
    Resting,
    Listing(u64),
    /// Waiting for its turn to fetch.
    Ready,
    Fetching {
        id: u64,
        since: Steady,
    },
}

impl Feed {
    pub(crate) fn new(replica: NodeId, now: Steady) -> Self {
        Self {
            replica,
            step: Step::Resting,
            due: now,
            cursor: Cursor::default(),
            wanted: VecDeque::new(),
            listed: false,
            index: Index::default(),
            index_digest: Digest::default(),
            pooled: Round(0),
            began: now,
            answered: None,
            delay: Duration::ZERO,
            lag: Duration::ZERO,
            spoke: None,
            hurried: now,
            is_at_once: false,
            is_full: false,
            pooled_as_of: None,
            whole_as_of: None,
            heard: None,
            confirmed: Round(0),
            origin: None,
            loss: Loss::None,
            is_flooded: false,
            periods: Vec::new(),
            papers: Papers::default(),
            reported: false,
            wants: Vec::new(),
            sent: BTreeMap::new(),
        }
    }

    /// Sends whatever request is due, again if need be, and returns the time until the next.
    /// It doesn't rest on a listing that is older than `asked`.
    pub(crate) fn poll(&mut self, params: &Params, asked: Steady, io: &mut Io) -> Duration {
        if io.now.steady >= self.due
            || (matches!(self.step, Step::Resting) && self.began < asked.max(self.hurried))
        {
            // One that has waited a round for its turn lists again, so that its silence means something.
            if matches!(self.step, Step::Resting | Step::Ready) {
                (self.step, self.began) = (Step::Listing(io.rng.random()), io.now.steady);
                // Whoever has asked doesn't wait for the period to end.
                self.is_at_once = self.pooled_as_of < Some(asked);
            }
            let (request, patience) = match self.step {
                Step::Fetching { id, .. } => {
                    let wanted = self.wanted.iter().take(MAX_WANTED).copied();
                    (Talk::Fetch { id, wanted: wanted.collect() }, params.round())
                }
                Step::Listing(id) => {
                    let (keys, index) = (Some(self.papers.digest()), self.index_digest);
                    let at_once = self.is_at_once;
                    (
                        Talk::List { id, after: self.cursor, keys, index, at_once },
                        (self.lag / 4).clamp(params.round() / 4, params.round()),
                    )
                }
                Step::Resting | Step::Ready => unreachable!("it has just begun to list"),
            };
            io.send(self.replica, request.encode(params, 1));
            self.due = io.now.steady + patience;
        }
        self.due - io.now.steady
    }

    pub(crate) fn expects_listing(&self, listing: &Listing) -> bool {
        matches!(self.step, Step::Listing(id) if id == listing.id) && self.wanted.len() < MAX_LISTED
    }

    /// Whether the replica is listing everything again, as it does after any start or loss.
    pub(crate) fn starts_over(&self, listing: &Listing) -> bool {
        listing.next.run != self.cursor.run
    }

    pub(crate) fn want_page(&mut self, name: MessageId, page: u32) {
        if self.wants.len() < 2 * WINDOW as usize && !self.sent.contains_key(&(name, page)) {
            self.wants.push((name, page));
        }
    }

    /// Sends the pages that it has asked for, and returns how many of them the table had.
    pub(crate) fn hand_over(
        &mut self,
        table: Option<&Whole>,
        params: &Params,
        io: &mut Io,
    ) -> usize {
        let before = self.sent.len();
        for (name, page) in self.wants.drain(..) {
            let bytes = table.and_then(|table| table.page(name, page));
            self.sent.extend(bytes.as_ref().map(|_| ((name, page), io.now.steady)));
            let page = Talk::Page { name, page, bytes: bytes.unwrap_or_default() };
            io.send(self.replica, page.encode(params, 0));
        }
        self.sent.len() - before
    }

    pub(crate) fn is_being_sent_pages(&self, params: &Params, now: Steady) -> bool {
        !self.sent.is_empty() && self.is_up(params, now)
    }

    /// Whether what was sent to it at that time has arrived or been lost.
    pub(crate) fn has_passed(&self, sent: Steady) -> bool {
        self.answered > Some(sent)
    }

    /// Cuts its rest short.
    pub(crate) fn hurry(&mut self, now: Steady) {
        self.hurried = now;
    }

    /// `may_fetch` is false until the desk knows what it has shown before.
    pub(crate) fn take_listing(
        &mut self,
        listing: Listing,
        may_fetch: bool,
        params: &Params,
        now: Steady,
    ) {
        self.listed &= !self.starts_over(&listing);
        (self.answered, self.delay) = (Some(self.began), now - self.began);
        self.sent.retain(|_, sent| *sent >= self.began);
        (self.cursor, self.heard) = (listing.next, Some((listing.now, now)));
        (self.confirmed, self.is_flooded) = (listing.confirmed, listing.is_flooded);
        (self.periods, self.origin, self.reported) = (listing.periods, listing.origin, true);
        if let Some(papers) = listing.papers {
            self.papers = papers;
        }
        self.loss = listing.loss;
        let counts = listing.caught_up && listing.loss < Loss::Disk;
        if counts {
            self.pooled = listing.pooled;
            if let Some(index) = listing.index {
                (self.index_digest, self.index) = (index.digest(), index);
            }
        } else if let Some(index) = listing.index {
            (self.index_digest, self.index.tables) = (Digest::default(), index.tables);
        }
        let is_listed = counts && !listing.more;
        self.is_full = self.is_at_once && listing.pooled < listing.confirmed;
        let is_whole = is_listed && !self.is_full && listing.loss == Loss::None;
        self.whole_as_of = is_whole.then_some(self.began);
        self.pooled_as_of = (is_listed && !self.is_full).then_some(self.began);
        self.listed |= is_listed;
        (self.step, self.due) = match (listing.more, may_fetch || self.listed) {
            (true, _) => (Step::Resting, now),
            (false, true) if self.wanted.is_empty() && may_fetch => {
                (Step::Resting, now + params.round())
            }
            (false, true) => (Step::Ready, now + params.round()),
            (false, false) => (Step::Resting, now + params.round() / 8),
        };
    }

    /// Has everything listed again.
    pub(crate) fn rewind(&mut self, now: Steady) {
        (self.cursor, self.pooled_as_of, self.whole_as_of) = Default::default();
        (self.step, self.due, self.listed) = (Step::Resting, now, false);
    }

    pub(crate) fn is_up(&self, params: &Params, now: Steady) -> bool {
        self.heard.and(self.spoke).is_some_and(|at| now - at < params.rounds(UP_ROUNDS) + self.lag)
    }

    pub(crate) fn is_ready(&self) -> bool {
        matches!(self.step, Step::Ready)
    }

    /// Whether a fetch is out and not yet overdue.
    pub(crate) fn is_fetching(&self, params: &Params, now: Steady) -> bool {
        matches!(self.step, Step::Fetching { since, .. } if now - since < params.round() / 2)
    }

    /// Starts a fetch, leaving out the tips that have come from another replica meanwhile.
    pub(crate) fn fetch(&mut self, have: impl Fn(&Key) -> bool, io: &mut Io) {
        let page: Vec<Key> = std::iter::from_fn(|| self.wanted.pop_front())
            .filter(|tip| !have(tip))
            .take(MAX_WANTED)
            .collect();
        page.into_iter().rev().for_each(|tip| self.wanted.push_front(tip));
        (self.step, self.due) =
            (Step::Fetching { id: io.rng.random(), since: io.now.steady }, io.now.steady);
    }

    /// Returns whether this answers the fetch that is out.
    pub(crate) fn take_fetched(
        &mut self,
        (id, answered): (u64, u32),
        rest: Duration,
        now: Steady,
    ) -> bool {
        if !matches!(self.step, Step::Fetching { id: asked, .. } if asked == id) {
            return false;
        }
        self.wanted.drain(..self.wanted.len().min(MAX_WANTED).min(answered.max(1) as usize));
        (self.step, self.due) = (Step::Ready, now + rest);
        if self.wanted.is_empty() {
            (self.step, self.due) = (Step::Resting, now + rest);
        }
        true
    }
}

/// Twice what listings have lately taken at two replicas, so that a broken one can't stretch it.
pub(crate) fn lag(feeds: &[Feed], params: &Params) -> Duration {
    let mut delays = Vec::from_iter(feeds.iter().map(|feed| feed.delay));
    delays.sort_unstable();
    let delay = delays.get(feeds.len() - copies(feeds.len())).copied().unwrap_or_default();
    (2 * delay).min(params.rounds(MAX_LAG_ROUNDS))
}

/// Whether both copies of something that was stored after `since` may be gone for good.
pub(crate) fn may_have_lost(
    feeds: &[Feed],
    since: Round,
    params: &Params,
    (now, steady): (Round, Steady),
) -> bool {
    let serving = feeds.iter().filter(|feed| feed.is_up(params, steady) && feed.loss < Loss::Disk);
    let origins = serving.clone().filter_map(|feed| feed.origin);
    let lost = origins.filter(|origin| since < *origin && *origin <= now).count();
    // One that is down can't tell of its loss, and may never come back.
    lost > 0 && lost + feeds.len() - serving.count() >= copies(feeds.len())
}
