//! A mailbox replica or a witness, metered, and open to an enemy who has broken in.

use std::collections::BTreeMap;
use std::time::Instant;

use lanternwire_crypto::HybridSecret;
use lanternwire_crypto::merkle::Commitment;
use lanternwire_machine::{
    Action, Disk, DiskChange, Duration, Input, Io, Machine, Steady, WatchedDisk,
};
use lanternwire_message::{Answer, Payload};
use lanternwire_post::dated::DatedKey;
use lanternwire_post::talk::Talk;
use lanternwire_protocol::packet::{self, AnswerKey};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    BatchId, Bulletin, Delivery, HOPS, Identity, Network, Params, Round, Signed, Slice, codec,
};
use lanternwire_store::snapshot;

/// Is shown each payload with its batch's round, and may answer in the honest server's place.
type Intruder = Box<dyn FnMut(Round, &Payload) -> Option<Forgery>>;

pub enum Forgery {
    Answer(Answer),
    /// Bytes that don't open, so that the phone complains.
    Junk,
    /// The true answer to the last packet that got one of these.
    Replay,
}

pub struct Server {
    honest: Box<dyn Machine>,
    params: Params,
    identity: Identity,
    pub intruder: Option<Intruder>,
    pub shortcut: Option<Shortcut>,
    /// A witness lists no cascade as closed, so that a convicted relay can go on cheating.
    pub lists_nothing: bool,
    pub meter: Meter,
    /// The round whose slice the meter times.
    pub timed: Option<Round>,
    secrets: BTreeMap<u64, HybridSecret>,
    withheld: Answer,
    forged: BTreeMap<BatchId, Vec<(usize, AnswerKey, Forgery)>>,
}

/// A defence taken out.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Shortcut {
    /// It waits for no peer when it has nothing to store.
    Eager,
}

#[derive(Clone, Copy, Default)]
pub struct Meter {
    pub written: u64,
    /// Of those bytes, the ones in its journal of cells.
    pub journaled: u64,
    pub syncs: u64,
    /// From the slice's arrival to its delivery: the world's time, plus the real time that
    /// the machine took.
    pub delay: Duration,
    arrived: Option<Steady>,
    delivered: bool,
}

impl Server {
    pub fn new(honest: impl Machine + 'static, network: &Network, identity: &Identity) -> Self {
        Self {
            honest: Box::new(honest),
            params: network.genesis().params,
            identity: identity.clone(),
            intruder: None,
            shortcut: None,
            lists_nothing: true,
            meter: Meter::default(),
            timed: None,
            secrets: BTreeMap::new(),
            withheld: Answer::Stored,
            forged: BTreeMap::new(),
        }
    }

    /// Opens a slice with the key on the server's own disk.
    fn intrude(&mut self, slice: &Slice, disk: &mut dyn Disk) {
        let Some(intruder) = &mut self.intruder else { return };
        let batch = slice.receipt.body.batch;
        let period = self.params.key_period(batch.round);
        let secret = self.secrets.entry(period).or_insert_with(|| {
            let keys = snapshot::load::<Vec<DatedKey>>(disk, "dated-keys", 2);
            let mut keys = keys.expect("the key file is sound").into_iter().flatten();
            let key = keys.find(|key| key.signed.body.period == period);
            key.and_then(|key| key.secret()).expect("the mailbox has the period's key")
        });
        let packets: Vec<_> =
            slice.packets.chunks(packet::packet_len(&self.params, HOPS)).collect();
        let opened = packet::open_all(&batch, slice.mailbox, secret, &packets);
        let forged = opened.into_iter().enumerate().filter_map(|(at, one)| {
            let answer = intruder(batch.round, &Payload::decode(&one.as_ref()?.packet)?)?;
            Some((at, one?.key, answer))
        });
        self.forged.insert(batch, forged.collect());
    }

    /// Puts the intruder's answers in, and signs again.
    fn forge(&mut self, honest: Delivery, mut answers: Vec<u8>, io: &mut Io) -> Option<Message> {
        let len = packet::answer_len(&self.params, HOPS);
        let mut plain = vec![0; self.params.room_out()];
        for (at, key, forgery) in self.forged.remove(&honest.batch)? {
            let sealed = &mut answers[at * len..][..len];
            let answer = match forgery {
                Forgery::Answer(answer) => answer,
                Forgery::Replay => {
                    std::mem::replace(&mut self.withheld, Answer::decode(&key.open(sealed, &[])?)?)
                }
                Forgery::Junk => {
                    sealed[0] ^= 1;
                    continue;
                }
            };
            answer.encode_into(&mut plain, io.rng);
            key.seal_into(&plain, sealed);
        }
        let digests: Vec<_> = answers.chunks(len).map(packet::answer_digest).collect();
        let delivery = Delivery { answers: Commitment::of(&digests), ..honest };
        Some(Message::Delivery(Box::new(Signed::new(delivery, &self.identity)), answers.into()))
    }

    fn run<T>(&mut self, io: &mut Io, work: impl FnOnce(&mut dyn Machine, &mut Io) -> T) -> T {
        let mut actions = Vec::new();
        let disk = &mut WatchedDisk::new(io.disk, |file, change| {
            match change {
                DiskChange::Write { len, .. } => {
                    self.meter.written += len as u64;
                    self.meter.journaled += if file.starts_with("cells") { len as u64 } else { 0 };
                }
                DiskChange::Sync => self.meter.syncs += 1,
                _ => {}
            }
            Ok(())
        });
        let began = Instant::now();
        let done = work(
            &mut *self.honest,
            &mut Io { now: io.now, disk, rng: io.rng, actions: &mut actions },
        );
        if self.meter.arrived.is_some() && !self.meter.delivered {
            self.meter.delay += began.elapsed();
        }
        actions.into_iter().for_each(|action| self.perform(action, io));
        done
    }

    fn perform(&mut self, mut action: Action, io: &mut Io) {
        if let Action::Send { to, bytes } = &mut action {
            match codec::decode(bytes) {
                Ok(Message::Private(private)) => match (self.shortcut, Talk::decode(&private)) {
                    (Some(Shortcut::Eager), Some(Talk::Cells { id, cells, .. }))
                        if cells.is_empty() =>
                    {
                        let bytes = Talk::Synced(id).encode(&self.params, 0);
                        return self.handle(Input::Peer { from: *to, bytes }, io);
                    }
                    _ => {}
                },
                Ok(Message::Bulletin(_)) if self.lists_nothing => return,
                Ok(Message::Pong(mut pong)) if self.lists_nothing => {
                    if let Some(one) = pong.bulletin.take_if(|one| !one.body.listings.is_empty()) {
                        let body = Bulletin { listings: Vec::new(), ..one.body };
                        pong.bulletin = Some(Signed::new(body, &self.identity));
                        *bytes = codec::encode(&Message::Pong(pong));
                    }
                }
                Ok(Message::Delivery(signed, answers)) => {
                    if let Some(arrived) = self.meter.arrived.filter(|_| !self.meter.delivered) {
                        self.meter.delay += io.now.steady - arrived;
                        self.meter.delivered = true;
                    }
                    if let Some(forged) = self.forge(signed.body, answers.to_vec(), io) {
                        *bytes = codec::encode(&forged);
                    }
                }
                _ => {}
            }
        }
        io.actions.push(action);
    }
}

impl Machine for Server {
    fn handle(&mut self, input: Input, io: &mut Io) {
        if let Input::Peer { bytes, .. } = &input
            && let Ok(Message::Slice(slice)) = codec::decode(bytes)
        {
            if self.timed == Some(slice.receipt.body.batch.round) {
                self.meter.arrived.get_or_insert(io.now.steady);
            }
            self.intrude(&slice, io.disk);
        }
        self.run(io, |honest, io| honest.handle(input, io));
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        self.run(io, |honest, io| honest.poll(io))
    }

    fn status(&self) -> serde_json::Value {
        self.honest.status()
    }
}
