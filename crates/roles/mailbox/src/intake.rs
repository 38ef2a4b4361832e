//! From a slice to its signed delivery, for a newsroom's replica and a witness alike.
//!
//! A slice is opened only if the exit's receipt proves it. A repeated slice gets the same bytes
//! again, and its payloads don't reach the owner twice. The pool decrypts all but a short one
//! that has come alone. A long one takes several turns, and its payloads are all answered in the last.

use std::collections::VecDeque;

use lanternwire_crypto::HybridSecret;
use lanternwire_crypto::merkle::Commitment;
use lanternwire_follower::Follower;
use lanternwire_machine::{Bytes, Disk, Io, Task, Worker};
use lanternwire_message::{Answer, Payload};
use lanternwire_protocol::packet::{self, Peeled};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    BatchId, Delivery, Digest, HOPS, Hop, Identity, MailboxId, NodeId, Params, Roster, Round,
    Schedule, Signed, Slice, Step, codec,
};

use crate::backlog::{Backlog, Waiting};
use crate::dated::DatedKeys;
use crate::deliveries::Deliveries;

/// The packets of one job. Fewer are not worth waking another core for, while this one has time.
const RUN: usize = 128;

pub struct Intake {
    identity: Identity,
    deliveries: Deliveries,
}

/// A slice's first packets, as earlier turns have decrypted them.
#[derive(Default)]
pub struct Opened {
    pub(crate) packets: Vec<Option<Peeled>>,
    /// The next ones, which the pool has, and how many each run is.
    runs: VecDeque<(Task<Vec<Option<Peeled>>>, usize)>,
    /// The commitment to the slice's digests, once its receipt has proved them.
    listed: Option<Commitment>,
}

impl Opened {
    /// Takes what the pool has finished.
    pub(crate) fn collect(&mut self) {
        while let Some(run) = self.runs.front().and_then(|(task, _)| task.take()) {
            self.runs.pop_front();
            self.packets.extend(run);
        }
    }

    pub(crate) fn in_pool(&self) -> usize {
        self.runs.iter().map(|(_, packets)| packets).sum()
    }
}

/// A batch, and a digest of the exit's receipt and the run of packets.
pub type SliceId = (BatchId, Digest);

pub struct Taken {
    pub id: SliceId,
    /// An encoded `Message::Delivery`, for whoever sent the slice.
    pub message: Bytes,
    /// The packets opened just now: none for a repeated slice.
    pub packets: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadSlice {
    /// These two may mend, so the slice is worth offering again.
    #[error("its epoch's directory is not held")]
    UnknownEpoch,
    #[error("no key is held for its round; start the newsroom's desk, which signs new ones")]
    NoKey,
    #[error("its round is too far from the present")]
    OutOfTime,
    #[error("it is not a run for this mailbox in a receipt of its cascade's exit")]
    Invalid,
}

impl Intake {
    pub fn new(identity: Identity) -> Self {
        Self { identity, deliveries: Deliveries::default() }
    }

    /// The next slice that [`Intake::take`] can finish at once, unless the turn is `spent`. On the
    /// way it gives the pool a turn's worth of each other one.
    pub fn next(
        &self,
        (backlog, spent): (&mut Backlog, &mut usize),
        follower: &Follower,
        keys: &DatedKeys,
        io: &mut Io,
        openable: impl Fn(&BatchId) -> bool,
    ) -> Option<Waiting> {
        let (params, turn) = (&follower.newest().settings(), backlog.packets_a_turn());
        while *spent < turn {
            let mut next = backlog.next(io.now.awake, &openable)?;
            *spent += backlog.cost(&next);
            let (unopened, now) = (next.unopened(params), follower.round(io.now));
            let Waiting { from, slice, opened, .. } = &mut next;
            let is_quick = unopened == 0 || unopened <= RUN && backlog.waiting() == 0;
            let mut is_new = || {
                check((*from, slice, opened), follower, keys, now)
                    .is_ok_and(|(id, _)| self.deliveries.get(&id).is_none())
            };
            if is_quick || !is_new() {
                return Some(next);
            }
            let (batch, len) = (slice.receipt.body.batch, packet::packet_len(params, HOPS));
            let rest = &slice.packets[opened.packets.len() * len..];
            for run in rest[..unopened.min(turn) * len].chunks(RUN * len) {
                let (packets, secrets) = (slice.packets.slice_ref(run), Secrets::of(keys, batch));
                let job =
                    move |_: &mut dyn Disk| secrets.open(&Vec::from_iter(packets.chunks(len)));
                opened.runs.push_back((io.spawn(Worker::Pool, 0, job), run.len() / len));
            }
            backlog.put_back(next);
        }
        None
    }

    /// Checks and opens a slice from one of its cascade or a witness, has `answer` answer each payload, and
    /// signs for the answers. The caller sends the message once what it promised is true.
    pub fn take(
        &mut self,
        (from, slice, mut opened): (NodeId, &Slice, Opened),
        follower: &Follower,
        keys: &DatedKeys,
        io: &mut Io,
        mut answer: impl FnMut(Payload, &mut Io) -> Answer,
    ) -> Result<Taken, BadSlice> {
        let (params, batch) = (&follower.newest().settings(), slice.receipt.body.batch);
        let now = follower.round(io.now);
        let (id, listed) = check((from, slice, &mut opened), follower, keys, now)?;
        if let Some(message) = self.deliveries.get(&id) {
            return Ok(Taken { id, message: message.clone(), packets: 0 });
        }

        let (packets, len) = (packets_of(slice, params), packet::answer_len(params, HOPS));
        let mut opened = opened.packets;
        opened.extend(Secrets::of(keys, batch).open(&packets[opened.len()..]));
        let (mut answers, mut plain) = (vec![0; len * packets.len()], vec![0; params.room_out()]);
        for (opened, sealed) in opened.into_iter().zip(answers.chunks_mut(len)) {
            if let Some(Peeled { packet, key, .. }) = opened {
                let said = Payload::decode(&packet).map_or(Answer::Nothing, |one| answer(one, io));
                said.encode_into(&mut plain, io.rng);
                key.seal_into(&plain, sealed);
            }
        }
        let digests = packet::answer_digests(&answers, len);
        let (mailbox, answered) = (slice.mailbox, Commitment::of(&digests));
        let receipt = slice.receipt.digest();
        let delivery = Delivery { batch, mailbox, receipt, packets: listed, answers: answered };
        let signed = Box::new(Signed::new(delivery, &self.identity));
        let message = codec::encode(&Message::Delivery(signed, answers.into()));
        self.deliveries.remember(slice.receipt.signer, id, message.clone(), now);
        Ok(Taken { id, message, packets: packets.len() })
    }

    /// The deliveries signed lately for a batch, in reply to `Produce`.
    pub fn deliveries(&self, batch: BatchId) -> impl Iterator<Item = (&SliceId, &Bytes)> {
        self.deliveries.of(batch)
    }

    /// Drops a delivery whose promise could not be kept, so that the slice is taken afresh.
    pub fn forget(&mut self, id: &SliceId) {
        self.deliveries.forget(id);
    }
}

/// A signature bears no time, so only this makes a delivery show that it came within ten rounds.
pub(crate) fn is_timely(slice: Round, now: Round) -> bool {
    now < Schedule::limit(slice, Step::DELIVERED) && slice <= now + Schedule::SLICE_ROUNDS
}

/// A slice comes from its exit, by way of another relay of its cascade, or by way of a witness.
pub(crate) fn may_bring(
    from: NodeId,
    batch: &BatchId,
    roster: &Roster,
    follower: &Follower,
) -> bool {
    roster.cascade(batch).is_ok_and(|relays| relays.iter().any(|relay| relay.id == from))
        || follower.newest().is_witness(from)
}

fn packets_of<'a>(slice: &'a Slice, params: &Params) -> Vec<&'a [u8]> {
    slice.packets.chunks(packet::packet_len(params, HOPS)).collect()
}

/// Returns the slice's name, and the commitment to its own digests. Cheap checks come first.
fn check(
    (from, slice, opened): (NodeId, &Slice, &mut Opened),
    follower: &Follower,
    keys: &DatedKeys,
    now: Round,
) -> Result<(SliceId, Commitment), BadSlice> {
    let (params, receipt) = (&follower.newest().settings(), &slice.receipt.body);
    if !is_timely(receipt.batch.round, now) {
        return Err(BadSlice::OutOfTime);
    }
    let roster = follower.roster(receipt.batch.epoch).ok_or(BadSlice::UnknownEpoch)?;
    let packets = packets_of(slice, params);
    let shaped = receipt.hop == Hop::EXIT
        && slice.mailbox == keys.mailbox()
        && may_bring(from, &receipt.batch, roster, follower)
        && packets.len() <= roster.params.max_packets(HOPS)
        && slice.packets.len().is_multiple_of(packet::packet_len(params, HOPS));
    if !shaped || roster.check(&slice.receipt).is_err() {
        return Err(BadSlice::Invalid);
    }
    keys.secrets(receipt.batch.round).next().ok_or(BadSlice::NoKey)?;
    let prove = || {
        let digests = packet::packet_digests(HOPS, &packets);
        let proved = digests.iter().all(|digest| packet::mailbox_of(digest) == slice.mailbox)
            && slice.path.proves(&receipt.output, &digests);
        proved.then(|| Commitment::of(&digests))
    };
    opened.listed = opened.listed.or_else(prove);
    let listed = opened.listed.ok_or(BadSlice::Invalid)?;
    let name = Digest::of("lanternwire/1/slice", &[&slice.receipt.digest().0, &listed.root.0]);
    Ok(((receipt.batch, name), listed))
}

/// What opens one batch's slice, on any thread.
struct Secrets(BatchId, MailboxId, Vec<HybridSecret>);

impl Secrets {
    fn of(keys: &DatedKeys, batch: BatchId) -> Self {
        Self(batch, keys.mailbox(), keys.secrets(batch.round).cloned().collect())
    }

    /// Tries the period's keys in turn on the packets that are still shut.
    fn open(&self, packets: &[&[u8]]) -> Vec<Option<Peeled>> {
        let (Self(batch, mailbox, secrets), mut opened) = (self, vec![None; packets.len()]);
        for secret in secrets {
            let all = opened.iter_mut().zip(packets.iter().copied());
            let (slots, shut): (Vec<_>, Vec<&[u8]>) =
                all.filter(|(slot, _)| slot.is_none()).unzip();
            if shut.is_empty() {
                break;
            }
            for (slot, peeled) in
                slots.into_iter().zip(packet::open_all(batch, *mailbox, secret, &shut))
            {
                *slot = peeled;
            }
        }
        opened
    }
}
