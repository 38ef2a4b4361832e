//! A replica's dealings with exits: slices in, deliveries out.

use lanternwire_follower::Follower;
use lanternwire_machine::{Io, NodeId};
use lanternwire_message::{Answer, Era, Payload, Poll, period};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{BatchId, Hop, Params, Slice};
use rand::Rng as _;

use crate::commit::Owed;
use crate::intake::BadSlice;
use crate::record::{Body, Record};
use crate::shelf::Shelf;
use crate::talk::Talk;
use crate::{Replica, Waiter};

/// The slices that one sender may have waiting. More are ignored.
const MAX_QUEUED: usize = 64;

/// The bytes of slices that may wait for epochs that are held, and again for those that are not.
const MAX_QUEUED_BYTES: usize = 256 << 20;

/// A run's path has at most two digests for each of a tree's 32 levels.
const MAX_PATH_BYTES: usize = 8 + 2 * 32 * 32;

/// The records that a replica holds, at about 150 bytes of memory each. Past this, fragments are
/// answered `Nothing` and stay on their phones.
const MAX_RECORDS: usize = 8_000_000;

/// How long a slice waits for a directory, a key or the catch-up.
const HOLD_ROUNDS: u64 = 2;

impl Replica {
    /// Any admitted server can name an epoch that is not held, and nothing can be checked until it
    /// is. So those slices wait under a bound of their own.
    pub(crate) fn queue(&mut self, from: NodeId, slice: Box<Slice>, follower: &Follower, io: &Io) {
        let roster_of = |slice: &Slice| follower.roster(slice.receipt.body.batch.epoch);
        let roster = roster_of(&slice);
        let entitled = roster.is_none_or(|roster| {
            let exit = roster.relay(&slice.receipt.body.batch, Hop::EXIT);
            exit.is_ok_and(|exit| exit.id == from) || follower.newest().is_witness(from)
        });
        let theirs = self.slices.iter().filter(|(sender, ..)| *sender == from).count();
        let alike =
            self.slices.iter().filter(|(_, one, _)| roster_of(one).is_some() == roster.is_some());
        let bytes: usize = alike.map(|(_, slice, _)| slice.packets.len()).sum();
        let short = borsh::object_length(&slice.path).is_ok_and(|len| len <= MAX_PATH_BYTES);
        if entitled && short && theirs < MAX_QUEUED && bytes < MAX_QUEUED_BYTES {
            self.slices.push_back((from, slice, io.now.steady));
        } else {
            self.totals.refused_slices += 1;
        }
    }

    /// Answers a witness that asks what became of a batch's slice.
    pub(crate) fn produce(&mut self, to: NodeId, batch: BatchId, io: &mut Io) {
        for (slice, delivery) in self.intake.deliveries(batch) {
            self.commits.repeat(Owed { to, slice: *slice, delivery: delivery.clone() }, io);
        }
    }

    /// Opens every slice that can be, and starts one commit for them all.
    pub(crate) fn open_slices(&mut self, follower: &Follower, io: &mut Io) {
        let (params, era) = (self.params, Era::of(&self.params, self.totals.round));
        let (mut records, mut owed, mut repeats) = (Vec::new(), Vec::new(), Vec::new());
        let able = self.may_answer() && !self.slices.is_empty() && !self.commits.is_full();
        for (to, slice, since) in std::mem::take(&mut self.slices) {
            let period = period(slice.receipt.body.batch.round);
            let answer = |payload, io: &mut Io| match payload {
                Payload::Tip(fragment) => {
                    let record = Record { era, body: Body::Fragment(fragment) };
                    if self.shelf.len() >= MAX_RECORDS || !record.is_acceptable(&params, era) {
                        return Answer::Nothing;
                    }
                    // A duplicate is copied too: nothing says that its first copy reached a peer.
                    records.push(record);
                    Answer::Stored
                }
                Payload::Poll(poll) => {
                    parcel(&mut self.shelf, &params, period, &poll, io).unwrap_or(Answer::Nothing)
                }
                Payload::Loop | Payload::Complaint(_) | Payload::WantFinding { .. } => {
                    Answer::Nothing
                }
            };
            match able.then(|| self.intake.take((to, &slice), follower, &self.keys, io, answer)) {
                Some(Ok(taken)) => {
                    let list = if taken.packets == 0 { &mut repeats } else { &mut owed };
                    list.push(Owed { to, slice: taken.id, delivery: taken.message });
                    self.totals.packets += taken.packets as u64;
                    if let Some(evidence) = self.receipts.keep(io.disk, slice.receipt) {
                        follower.tell_witnesses(&Message::Evidence(evidence), io);
                    }
                }
                None | Some(Err(BadSlice::UnknownEpoch | BadSlice::NoKey))
                    if io.now.steady - since < params.rounds(HOLD_ROUNDS) =>
                {
                    self.slices.push_back((to, slice, since));
                }
                _ => self.totals.refused_slices += 1,
            }
        }
        if !owed.is_empty() {
            self.commit(records, owed, io);
        }
        repeats.into_iter().for_each(|again| self.commits.repeat(again, io));
    }

    fn commit(&mut self, records: Vec<Record>, owed: Vec<Owed>, io: &mut Io) {
        let id = io.rng.random();
        let put = Talk::Put { id, records };
        let bytes = put.encode(&self.params, owed.len());
        self.totals.slices += owed.len() as u64;
        if let Talk::Put { records, .. } = put {
            self.stage(records, bytes.len(), Waiter::Commit(id));
        }
        self.commits.begin(id, bytes, owed, io);
    }
}

fn parcel(
    shelf: &mut Shelf,
    params: &Params,
    period: u64,
    poll: &Poll,
    io: &mut Io,
) -> Option<Answer> {
    let (which, key, index) = poll
        .wants()
        .find_map(|(which, tag, index)| Some((which, shelf.tags().find(period, tag)?, index)))?;
    let Body::Parcel { parcel, .. } = shelf.read(io.disk, &key)?.body else { return None };
    // A phone that was part way through another parcel may ask past the end of this one.
    let fragment = parcel.fragment(params, index).or_else(|| parcel.fragment(params, 0))?;
    Some(Answer::Parcel { which, fragment })
}
