//! A replica's dealings with exits: slices in, deliveries out.

use std::collections::BTreeMap;

use lanternwire_follower::Follower;
use lanternwire_machine::{Io, NodeId};
use lanternwire_message::{Answer, Cell, Payload};
use lanternwire_post::pool::Span;
use lanternwire_post::talk::Talk;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{BatchId, Round};
use rand::Rng as _;

use crate::backlog::Waiting;
use crate::commit::Withheld;
use crate::{Replica, Waiter};

/// What one period's slices have brought in a turn.
#[derive(Default)]
struct Brought {
    cells: Vec<Cell>,
    packets: usize,
    owed: Vec<Withheld>,
}

impl Replica {
    /// Answers a witness that asks what became of a batch's slice.
    pub(crate) fn produce(&mut self, to: NodeId, batch: BatchId, io: &mut Io) {
        for (slice, delivery) in self.intake.deliveries(batch) {
            self.commits.repeat(Withheld { to, slice: *slice, delivery: delivery.clone() }, io);
        }
    }

    /// Opens a turn's worth of slices, and starts a commit for each period's. The rest wait, as do
    /// those that lack a directory, a key or the catch-up. Returns whether more can be opened.
    pub(crate) fn open_slices(&mut self, follower: &Follower, io: &mut Io) -> bool {
        let now = self.totals.round;
        let (mut periods, mut repeats) = (BTreeMap::<_, Brought>::new(), Vec::new());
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
            // By its packet's round, so a phone knows that the pieces of one slot are pooled together.
            let period = Span::period(&self.params, slice.receipt.body.batch.round).from;
            let Brought { cells, packets, owed } = periods.entry(period).or_default();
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
                    let list = if taken.packets == 0 { &mut repeats } else { owed };
                    list.push(Withheld { to, slice: taken.id, delivery: taken.message });
                    *packets += taken.packets;
                    if let Some(evidence) = self.receipts.keep(io.disk, slice.receipt) {
                        follower.tell_witnesses(&Message::Evidence(evidence), io);
                    }
                }
                Err(_) => self.totals.refused_slices += 1,
            }
        }
        for (period, brought) in periods.into_iter().filter(|(_, it)| !it.owed.is_empty()) {
            self.commit(period, brought, io);
        }
        repeats.into_iter().for_each(|again| self.commits.repeat(again, io));
        spent >= most
    }

    fn commit(&mut self, round: Round, Brought { mut cells, packets, owed }: Brought, io: &mut Io) {
        // Sorted, so that no journal shows which slice or packet a cell came in.
        cells.sort_unstable();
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
