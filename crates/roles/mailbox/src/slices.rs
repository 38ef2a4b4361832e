//! A replica's dealings with exits: slices in, deliveries out.

use lanternwire_follower::Follower;
use lanternwire_machine::{Io, NodeId};
use lanternwire_message::{Answer, Payload};
use lanternwire_post::talk::Talk;
use lanternwire_protocol::BatchId;
use lanternwire_protocol::wire::Message;
use rand::Rng as _;

use crate::backlog::Waiting;
use crate::commit::Withheld;
use crate::loose::Lot;
use crate::{Replica, Waiter};

impl Replica {
    /// Answers a witness that asks what became of a batch's slice.
    pub(crate) fn produce(&mut self, to: NodeId, batch: BatchId, io: &mut Io) {
        for (slice, delivery) in self.intake.deliveries(batch) {
            self.commits.repeat(Withheld { to, slice: *slice, delivery: delivery.clone() }, io);
        }
    }

    /// Opens a turn's worth of slices, and starts one commit for them all. The rest wait, as do
    /// those that lack a directory, a key or the catch-up. Returns whether more can be opened.
    pub(crate) fn open_slices(&mut self, follower: &Follower, io: &mut Io) -> bool {
        let now = self.totals.round;
        let (mut packets, mut latest) = (0, now);
        let (mut cells, mut owed, mut repeats) = (Vec::new(), Vec::new(), Vec::new());
        self.backlog.keep_time(self.totals.round, io.now.awake);
        let able = self.may_answer()
            && !self.is_unplaced
            && !self.is_outdated
            && self.backlog.waiting() > 0
            && !self.commits.is_full();
        let (mut spent, most) = (0, self.backlog.packets_a_turn());
        if !able {
            return false;
        }
        loop {
            let openable = |batch: &BatchId| {
                follower.roster(batch.epoch).is_some()
                    && self.keys.secrets(batch.round).next().is_some()
            };
            let turn = (&mut self.backlog, &mut spent);
            let next = self.intake.next(turn, follower, &self.keys, io, openable);
            let Some(Waiting { from: to, slice, opened, .. }) = next else { break };
            let round = slice.receipt.body.batch.round;
            let answer = |payload, io: &mut Io| {
                let (tag, cell) = match payload {
                    Payload::Cell { tag, cell } => (Some(tag), Some(cell)),
                    Payload::Read(tag) => (Some(tag), None),
                    Payload::Loop => (None, None),
                    Payload::Complaint(_) | Payload::WantFinding { .. } => return Answer::Nothing,
                };
                if !self.ration.takes(cell.is_some(), (now, io.now.steady), io.rng) {
                    return Answer::Nothing;
                }
                cells.extend(cell);
                tag.map_or(Answer::Stored, |tag| self.shelf.tables.answer(tag))
            };
            match self.intake.take((to, &slice, opened), follower, &self.keys, io, answer) {
                Ok(taken) => {
                    let list = if taken.packets == 0 { &mut repeats } else { &mut owed };
                    list.push(Withheld { to, slice: taken.id, delivery: taken.message });
                    (packets, latest) = (packets + taken.packets, latest.max(round));
                    if let Some(evidence) = self.receipts.keep(io.disk, slice.receipt) {
                        follower.tell_witnesses(&Message::Evidence(evidence), io);
                    }
                }
                Err(_) => self.totals.refused_slices += 1,
            }
        }
        if !owed.is_empty() {
            // Sorted, so that no journal shows which slice or packet a cell came in.
            cells.sort_unstable();
            self.commit((latest, cells), packets, owed, io);
        }
        repeats.into_iter().for_each(|again| self.commits.repeat(again, io));
        spent >= most
    }

    fn commit(&mut self, (round, cells): Lot, packets: usize, owed: Vec<Withheld>, io: &mut Io) {
        let batches = owed.iter().map(|one| (one.slice.0.strand(), one.slice.0.round));
        let opened = Talk::Opened(batches.collect()).encode(&self.params, 0);
        self.peers.iter().for_each(|one| io.send(one.peer, opened.clone()));
        let id = io.rng.random();
        let put = Talk::Cells { id, round, cells };
        let bytes = put.encode(&self.params, packets);
        self.totals.packets += packets as u64;
        self.totals.slices += owed.len() as u64;
        if let Talk::Cells { cells, .. } = put {
            self.stage_cells((round, cells), Waiter::Commit(id), io);
        }
        self.commits.begin(id, bytes, owed, io);
    }
}
