//! Slices that wait to be opened, at a newsroom's replica and a witness alike.
//!
//! An exit tries another replica after a quarter of a round and gives up after a round. Served in
//! order of arrival, a mailbox that is behind would answer every slice too late, and each replica
//! would open it. So the work that can still be in time comes first, and a slice that its exit has
//! gone on without comes last. Signing for that before the tenth round still clears their link.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use lanternwire_follower::Follower;
use lanternwire_machine::{Awake, Duration, NodeId, Now};
use lanternwire_protocol::packet::packet_len;
use lanternwire_protocol::{BatchId, HOPS, Params, Round, Schedule, Slice, Step};

use crate::intake::{Opened, is_timely, may_bring};

/// The slices that one sender may have waiting. More are ignored.
const MAX_EACH: usize = 64;
/// The bytes of slices that may wait for epochs that are held, and again for those that are not.
const MAX_BYTES: usize = 256 << 20;
/// A run's path has at most two digests for each of a tree's 32 levels.
const MAX_PATH_BYTES: usize = 8 + 2 * 32 * 32;
/// The batches that peers may say they have opened, in a round.
const MAX_CLAIMS: usize = 4096;
/// Checking a slice's signature and signing for it cost as much as opening this many packets.
const OVERHEAD: usize = 2;

/// No slice is given to the pool while it has this many turns' worth.
const POOL_TURNS: usize = 2;

pub struct Backlog {
    params: Params,
    waiting: Vec<Waiting>,
    round: Round,
    /// The packets taken from each sender in this round.
    taken: BTreeMap<NodeId, usize>,
    /// The batches whose slices a peer has opened, in this round and the last.
    claimed: [BTreeSet<(u16, Round)>; 2],
    /// When a slice last waited for longer than its exit gives one replica.
    last_late: Option<Awake>,
    /// Slices that found no room, and that waited too long.
    pub refused: u64,
    pub lapsed: u64,
}

pub struct Waiting {
    pub from: NodeId,
    pub slice: Box<Slice>,
    pub opened: Opened,
    since: Awake,
    /// When its sender last sent it.
    asked: Awake,
    /// Whether its epoch's directory was held when it came.
    known: bool,
}

impl Backlog {
    pub fn new(params: Params) -> Self {
        let (waiting, round, taken, claimed) = Default::default();
        Self { params, waiting, round, taken, claimed, last_late: None, refused: 0, lapsed: 0 }
    }

    /// Any admitted server can name an epoch that is not held, and nothing can be checked until it
    /// is. So those slices wait under a bound of their own. One of a distant round would wait for
    /// a key, and fill the other bound meanwhile.
    pub fn offer(&mut self, from: NodeId, slice: Box<Slice>, follower: &Follower, now: Now) {
        self.params = follower.newest().settings();
        let timely = is_timely(slice.receipt.body.batch.round, follower.round(now));
        let roster = follower.roster(slice.receipt.body.batch.epoch);
        let batch = &slice.receipt.body.batch;
        let entitled = roster.is_none_or(|roster| may_bring(from, batch, roster, follower));
        let short = borsh::object_length(&slice.path).is_ok_and(|len| len <= MAX_PATH_BYTES);
        let (opened, known) = (Opened::default(), roster.is_some());
        let new = Waiting { from, slice, opened, since: now.awake, asked: now.awake, known };
        let admitted = timely && entitled && short && self.admit(new);
        self.refused += u64::from(!admitted);
    }

    /// A repeat of a slice that is waiting only shows that its sender still wants it.
    fn admit(&mut self, new: Waiting) -> bool {
        let is_same =
            |old: &&mut Waiting| old.from == new.from && old.slice.receipt == new.slice.receipt;
        if let Some(old) = self.waiting.iter_mut().find(is_same) {
            old.asked = new.asked;
            return true;
        }
        let theirs = self.waiting.iter().filter(|one| one.from == new.from);
        let room = theirs.count() < MAX_EACH && self.make_room(&new);
        self.waiting.extend(room.then_some(new));
        room
    }

    /// Past the bound, whoever holds the most bytes loses its newest, unless that would be the
    /// newcomer's own sender.
    fn make_room(&mut self, new: &Waiting) -> bool {
        let is_alike = |one: &Waiting| one.known == new.known;
        let alike = self.waiting.iter().filter(|one| is_alike(one));
        let mut bytes: usize = alike.map(|one| one.slice.packets.len()).sum();
        while bytes >= MAX_BYTES {
            let mut held = BTreeMap::from([(new.from, new.slice.packets.len())]);
            for one in self.waiting.iter().filter(|one| is_alike(one)) {
                *held.entry(one.from).or_default() += one.slice.packets.len();
            }
            let most = held.iter().max_by_key(|(_, bytes)| **bytes);
            let Some((most, _)) = most.filter(|(_, bytes)| **bytes > held[&new.from]) else {
                return false;
            };
            let newest = self.waiting.iter().rposition(|one| is_alike(one) && one.from == *most);
            bytes -= self.waiting.remove(newest.expect("it holds some")).slice.packets.len();
            self.refused += 1;
        }
        true
    }

    /// Notes the batches whose slices a peer has opened. Their copies are opened only when nothing
    /// else waits, in case that peer's answer doesn't reach the exit.
    pub fn claim(&mut self, batches: impl IntoIterator<Item = (u16, Round)>) {
        let room = MAX_CLAIMS.saturating_sub(self.claimed[0].len());
        self.claimed[0].extend(batches.into_iter().take(room));
    }

    /// Drops the slices that are of no more use. Call it before each turn.
    pub fn keep_time(&mut self, round: Round, now: Awake) {
        if std::mem::replace(&mut self.round, round) != round {
            self.taken.clear();
            self.claimed = [BTreeSet::new(), std::mem::take(&mut self.claimed[0])];
        }
        self.waiting.iter_mut().for_each(|one| one.opened.collect());
        if self.waiting.iter().any(|one| one.known && now - one.since > self.nudge()) {
            self.last_late = Some(now);
        }
        let before = self.waiting.len();
        let mut waiting = std::mem::take(&mut self.waiting);
        waiting.retain(|one| {
            let limit = Schedule::limit(one.slice.receipt.body.batch.round, Step::DELIVERED);
            one.is_awaited(&self.params, now) || one.known && round < limit && !self.is_claimed(one)
        });
        self.waiting = waiting;
        self.lapsed += (before - self.waiting.len()) as u64;
    }

    /// The slice that is most worth opening, of those whose batches are `openable`. Senders that
    /// have had the least go first, so that one exit can't keep the others out. Slices that are longer
    /// than a turn go one at a time: side by side, in an overload, none would be finished.
    pub(crate) fn next(
        &mut self,
        now: Awake,
        openable: impl Fn(&BatchId) -> bool,
    ) -> Option<Waiting> {
        let rank = |one: &Waiting| {
            let is_spare = (self.is_claimed(one), !one.is_awaited(&self.params, now));
            let passed_on = now - one.since > self.nudge() && !one.is_begun();
            (is_spare, one.is_carried(), passed_on, self.taken.get(&one.from), Reverse(one.since))
        };
        let is_able = |one: &Waiting| openable(&one.slice.receipt.body.batch);
        let (turn, unopened) = (self.packets_a_turn(), |one: &Waiting| one.unopened(&self.params));
        let is_long = |one: &Waiting| one.opened.packets.len() + unopened(one) > turn;
        let is_busy = self.waiting.iter().any(|one| one.is_begun() && is_long(one) && is_able(one));
        let in_pool: usize = self.waiting.iter().map(|one| one.opened.in_pool()).sum();
        let must_wait = |one: &Waiting| {
            one.opened.in_pool() > 0
                || in_pool >= POOL_TURNS * turn && unopened(one) > 0
                || is_busy && !one.is_begun() && is_long(one)
        };
        let all = self.waiting.iter().enumerate();
        let able = all.filter(|(_, one)| is_able(one) && !must_wait(one));
        let next = self.waiting.remove(able.min_by_key(|(_, one)| rank(one))?.0);
        *self.taken.entry(next.from).or_default() += self.cost(&next);
        Some(next)
    }

    fn is_claimed(&self, one: &Waiting) -> bool {
        let batch = one.slice.receipt.body.batch;
        self.claimed.iter().any(|all| all.contains(&(batch.strand(), batch.round)))
    }

    /// Takes back a slice that its turn did not finish.
    pub(crate) fn put_back(&mut self, begun: Waiting) {
        self.waiting.push(begun);
    }

    /// The work of a slice's next turn, in packets.
    pub(crate) fn cost(&self, next: &Waiting) -> usize {
        next.unopened(&self.params).min(self.packets_a_turn()) + OVERHEAD
    }

    /// Whether a slice has waited over a quarter of a round, within the last round.
    pub fn is_behind(&self, now: Awake) -> bool {
        self.last_late.is_some_and(|at| now - at < self.params.round())
    }

    /// The packets to open in one poll, or up to twice that. With 4 s rounds they take about
    /// an eightieth of a round, and still share a replica's sync among many.
    pub fn packets_a_turn(&self) -> usize {
        (self.params.round_ms as usize / 4).max(128)
    }

    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    fn nudge(&self) -> Duration {
        self.params.round() / 4
    }
}

impl Waiting {
    pub(crate) fn unopened(&self, params: &Params) -> usize {
        self.slice.packets.len() / packet_len(params, HOPS) - self.opened.packets.len()
    }

    fn is_begun(&self) -> bool {
        self.opened.packets.len() + self.opened.in_pool() > 0
    }

    /// Whether its sender still waits: an exit does for a round, or a little longer for a large
    /// slice, and a witness for two.
    fn is_awaited(&self, params: &Params, now: Awake) -> bool {
        let work = params.schedule().slice_work(self.slice.packets.len());
        now - self.asked < params.rounds(1 + u64::from(self.is_carried())) + work
    }

    /// Whether a witness brought it, after its exit had given up.
    fn is_carried(&self) -> bool {
        self.from != self.slice.receipt.signer
    }
}

#[cfg(test)]
mod tests {
    use lanternwire_crypto::merkle::Tree;
    use lanternwire_protocol::{Identity, MailboxId, Receipt, Signed};

    use super::*;

    fn at(ms: u64) -> Awake {
        Awake(Duration::from_millis(ms))
    }

    /// A slice of round `round` from cascade `cascade`'s exit. Rounds last 4 s.
    fn slice(cascade: u8, round: u64, ms: u64) -> Waiting {
        let (exit, tree) = (Identity::from_seed([cascade; 32]), Tree::new(Vec::new()));
        let receipt = Receipt {
            batch: BatchId { cascade: cascade.into(), round: Round(round), ..BatchId::default() },
            hop: lanternwire_protocol::Hop::EXIT,
            boot: Default::default(),
            mix_key: Default::default(),
            mailboxes: 1,
            input: tree.commitment(),
            output: tree.commitment(),
        };
        let (receipt, path) = (Signed::new(receipt, &exit), tree.path(0..0));
        let slice = Slice { receipt, mailbox: MailboxId(0), path, packets: Default::default() };
        Waiting {
            from: exit.id(),
            slice: Box::new(slice),
            opened: Opened::default(),
            since: at(ms),
            asked: at(ms),
            known: true,
        }
    }

    /// The cascades whose slices are opened, in order.
    fn drain(backlog: &mut Backlog, ms: u64) -> Vec<u16> {
        backlog.keep_time(Round(ms / 4000), at(ms));
        let opened = std::iter::from_fn(|| backlog.next(at(ms), |_| true));
        opened.map(|one| one.slice.receipt.body.batch.cascade).collect()
    }

    fn holding(slices: impl IntoIterator<Item = Waiting>) -> Backlog {
        let mut backlog = Backlog::new(Params::default());
        slices.into_iter().for_each(|one| assert!(backlog.admit(one)));
        backlog
    }

    #[test]
    fn a_slice_that_its_exit_has_gone_on_without_is_opened_last_and_only_before_its_tenth_round() {
        let mut backlog = holding([slice(1, 0, 0), slice(2, 0, 2000), slice(3, 0, 3900)]);
        assert_eq!((drain(&mut backlog, 4100), backlog.lapsed), (vec![3, 2, 1], 0));
        assert!(backlog.is_behind(at(4100)) && !backlog.is_behind(at(8100)));
        let opened = |ms| drain(&mut holding([slice(1, 0, 0)]), ms).len();
        assert_eq!([39_900, 40_100].map(opened), [1, 0]);
    }

    #[test]
    fn a_slice_that_is_sent_again_is_opened_once() {
        let mut backlog = holding([slice(1, 0, 0), slice(1, 0, 3000), slice(1, 0, 3500)]);
        assert_eq!(drain(&mut backlog, 3900), [1]);
    }

    /// An exit that is hindered waits for longer than a round.
    #[test]
    fn a_slice_that_a_peer_has_opened_is_kept_for_a_round_after_its_exit_last_sent_it() {
        let backlog = || {
            let mut backlog = holding([slice(1, 0, 0), slice(1, 0, 3000)]);
            backlog.claim([(1, Round(0))]);
            backlog
        };
        assert_eq!([6900, 7100].map(|ms| drain(&mut backlog(), ms).len()), [1, 0]);
    }

    #[test]
    fn a_slice_that_a_peer_has_opened_or_a_witness_has_carried_waits_for_all_others() {
        let carried = Waiting { from: NodeId([9; 32]), ..slice(2, 0, 3000) };
        let mut backlog = holding([slice(1, 0, 3000), carried, slice(3, 0, 0)]);
        backlog.claim([(1, Round(0))]);
        assert_eq!(drain(&mut backlog, 3000), [3, 2, 1]);
    }

    #[test]
    fn an_exit_that_sends_many_slices_delays_another_by_one() {
        let flood = (0..MAX_EACH as u64).map(|round| slice(1, round, 500));
        let mut backlog = holding(flood.chain([slice(2, 0, 0)]));
        assert!(!backlog.admit(slice(1, 999, 500)));
        assert_eq!(drain(&mut backlog, 500)[..3], [1, 2, 1]);
    }

    #[test]
    fn long_slices_go_one_at_a_time_and_short_ones_between_their_turns() {
        let (params, turn) = (Params::default(), holding([]).packets_a_turn());
        let long = |cascade, ms| {
            let mut one = slice(cascade, 0, ms);
            one.slice.packets = vec![0; 3 * turn * packet_len(&params, HOPS)].into();
            one
        };
        let (mut backlog, mut order) = (holding([long(1, 2), long(2, 1), slice(3, 0, 0)]), vec![]);
        while let Some(mut next) = backlog.next(at(2), |_| true) {
            order.push(next.slice.receipt.body.batch.cascade);
            if next.unopened(&params) > turn {
                next.opened.packets.extend((0..turn).map(|_| None));
                backlog.put_back(next);
            }
        }
        assert_eq!(order, [1, 3, 1, 1, 2, 2, 2]);
    }

    /// Three replicas that can each open one slice in 250 ms get 120% of that, from exits that try
    /// the next replica every second. In order of arrival, none would be in time after a while.
    #[test]
    fn overloaded_replicas_spend_their_time_on_slices_that_are_still_wanted() {
        let mut replicas = [(); 3].map(|()| holding([]));
        let (mut open, mut in_time, mut opened) = (BTreeMap::new(), 0, 0);
        for step in 0..400 {
            let ms = step * 250;
            open.extend((step * 18 / 5..(step + 1) * 18 / 5).map(|number| (number, ms)));
            open.retain(|_, sent| ms - *sent < 4000);
            for (number, sent) in open.iter().filter(|(_, sent)| (ms - *sent) % 1000 == 0) {
                let replica = (number + (ms - sent) / 1000) % 3;
                replicas[replica as usize].admit(slice((number % 60) as u8, *number, ms));
            }
            for index in 0..replicas.len() {
                replicas[index].keep_time(Round(ms / 4000), at(ms));
                let Some(one) = replicas[index].next(at(ms), |_| true) else { continue };
                let batch = one.slice.receipt.body.batch;
                replicas.iter_mut().for_each(|peer| peer.claim([(batch.cascade, batch.round)]));
                opened += 1;
                in_time += usize::from(open.remove(&batch.round.0).is_some());
            }
        }
        assert!(opened > 1150 && in_time * 100 > opened * 95, "{in_time} of {opened}");
    }

    #[test]
    fn a_sender_that_fills_the_room_loses_its_own_slices_to_anyone_else_s() {
        let junk = lanternwire_machine::Bytes::from(vec![0; MAX_BYTES / 8]);
        for known in [true, false] {
            let large = |cascade, round| {
                let mut one = Waiting { known, ..slice(cascade, round, 0) };
                one.slice.packets = junk.clone();
                one
            };
            let mut backlog = holding((0..8).map(|round| large(1, round)));
            assert!(!backlog.admit(large(1, 8)));
            assert!(backlog.admit(large(2, 0)), "it was crowded out");
            assert!(!backlog.admit(large(1, 9)));
            assert_eq!(drain(&mut backlog, 0), [1, 2, 1, 1, 1, 1, 1, 1]);
        }
    }
}
