//! The requests that a mob makes. Each false one passes as many cheap checks as it can.

use lanternwire_crypto::MixKey;
use lanternwire_crypto::merkle::Tree;
use lanternwire_machine::{Bytes, Io};
use lanternwire_message::{Answer, Filing, Payload};
use lanternwire_protocol::packet::{Route, Sent, build_all, packet_len};
use lanternwire_protocol::wire::{Question, Request, TryKind, Upload};
use lanternwire_protocol::{
    Acceptance, BatchId, Cascade, HOPS, Hop, MailboxId, Omission, Opening, Order, Proof, Roster,
    Round, codec,
};
use rand::Rng as _;

use super::{Behaviour, Mob};

impl Mob {
    /// Makes one request.
    pub(super) fn play(&mut self, round: Round, io: &mut Io) {
        let played = match self.plan.behaviour {
            Behaviour::FalseIsolation => match io.rng.random_range(0..5) {
                0 => self.ask_about((Request::Verdict, Question::Verdict), round, io),
                1 => self.ask_about((Request::Trail, Question::Trail), round, io),
                2 => self.inquire(io),
                3 => self.accuse(io),
                _ => self.complain(round, io),
            },
            Behaviour::Malformed => self.babble(round, io),
            Behaviour::Replay => self.replay(round, io),
        };
        // An honest packet earns a receipt, which is material for the rest.
        if played.is_none() {
            self.send(round, None, &[Vec::new()], |_| {}, io);
        }
    }

    /// A recent batch half of the time, and otherwise any of a directory that it has seen.
    fn some_batch(&self, round: Round, io: &mut Io) -> Option<(BatchId, &Roster)> {
        let oldest = if io.rng.random() { round - 20 } else { self.rosters.get(1)?.starts };
        let round = Round(io.rng.random_range(oldest.min(round).0..=round.0));
        let roster = self.running(round);
        let cascade = io.rng.random_range(0..roster.cascades.len().max(1)) as u16;
        let batch = roster.batch(cascade, round);
        roster.cascade(&batch).ok().map(|_| (batch, roster))
    }

    fn some_accepted(&self, io: &mut Io) -> Option<&(Sent, Acceptance)> {
        self.accepted.get(io.rng.random_range(0..self.accepted.len().max(1)))
    }

    /// Asks a witness three times in four, and otherwise a relay of the batch.
    fn ask_about(
        &mut self,
        (of_witness, question): (fn(BatchId) -> Request, Question),
        round: Round,
        io: &mut Io,
    ) -> Option<()> {
        let (batch, _) = self.some_batch(round, io)?;
        let hop = Hop::new(io.rng.random_range(0..4 * HOPS));
        self.ask_witness(
            &hop.map_or(of_witness(batch), |hop| Request::Ask { batch, hop, question }),
            io,
        );
        Some(())
    }

    /// With a real receipt, or with one that only its signature gives away.
    fn inquire(&mut self, io: &mut Io) -> Option<()> {
        let mut receipt = self.some_accepted(io)?.1.receipt.clone();
        if io.rng.random() {
            receipt.body.output.root.0 = io.rng.random();
        }
        self.ask_witness(&Request::Inquire(Box::new(receipt)), io);
        Some(())
    }

    /// A real receipt and a real opening, so that only the judge's last step fails.
    fn accuse(&mut self, io: &mut Io) -> Option<()> {
        let (sent, Acceptance { receipt, path }) = self.some_accepted(io)?;
        let (packet, secret) = (sent.packet(0), sent.secret(Hop::ENTRY));
        let opening = Opening { receipt: receipt.clone(), packet, path: path.clone(), secret };
        let absence = Tree::new(Vec::new()).absence(&sent.digest(0))?;
        let proof = Proof::Omission(Box::new(Omission { opening, absence }));
        self.ask_witness(&Request::Proof(proof), io);
        Some(())
    }

    /// About a packet that opens and was never sent, which only the batch's trail can refute.
    fn complain(&mut self, round: Round, io: &mut Io) -> Option<()> {
        let (batch, roster) = self.some_batch(round, io)?;
        let (params, witness) =
            (roster.params, MailboxId(io.rng.random_range(0..roster.seats.len()) as u16));
        let unsent = self.build((batch, roster), witness, &[Vec::new()], |_| {}, io)?.pop()?;
        let mut filing = Filing::new(&unsent.complaint(Hop::ENTRY, &[], &[]), None);
        let mut pieces = Vec::new();
        while let payload @ Payload::Complaint(_) = filing.payload(&params) {
            pieces.push(payload.encode());
            filing.take(&params, Answer::Stored);
        }
        self.send(round, Some(witness), &pieces, |_| {}, io)
    }

    fn babble(&mut self, round: Round, io: &mut Io) -> Option<()> {
        let (batch, roster) = self.some_batch(round, io)?;
        let (to, params) = (self.gateway(io), roster.params);
        let mut noise = vec![0; packet_len(&params, 0)];
        io.rng.fill(&mut noise[..]);
        let running = self.running(round);
        let batch = running.batch(batch.cascade, round);
        let submit = |packet: &[u8]| submission(batch, packet.to_vec());
        let (cut, hop, key) =
            (io.rng.random_range(0..noise.len()), io.rng.random_range(1..HOPS), io.rng.random());
        let bytes = match io.rng.random_range(0..6) {
            0 => noise[..cut].to_vec().into(),
            1 => submit(&noise).slice(..cut),
            2 => submit(&noise[..cut]),
            3 => submit(&noise),
            4 => {
                return self.send(round, None, &[noise[..params.room_in()].to_vec()], |_| {}, io);
            }
            _ => {
                return self.send(
                    round,
                    None,
                    &[Vec::new()],
                    |relays| relays[hop].mix_key = MixKey(key),
                    io,
                );
            }
        };
        match self.has_lane(batch.cascade, io) && io.rng.random() {
            true => self.upload(batch.cascade, bytes, None, io),
            false => self.call(to, bytes, None, io),
        }
        Some(())
    }

    /// One time in eight it makes a fresh packet, and sends that twice in its own round.
    fn replay(&mut self, round: Round, io: &mut Io) -> Option<()> {
        if io.rng.random_ratio(1, 8) {
            self.send(round, None, &[Vec::new()], |_| {}, io)?;
            let fresh = self.calls.last_key_value()?.1.1.clone()?;
            return self.submit(fresh, round, io);
        }
        let old = self.some_accepted(io)?.0.clone();
        let claimed = if io.rng.random() { round } else { old.batch.round };
        self.submit(old, claimed, io)
    }

    /// Sends packets through a running cascade, to one mailbox.
    fn send(
        &mut self,
        round: Round,
        mailbox: Option<MailboxId>,
        payloads: &[Vec<u8>],
        spoil: impl FnOnce(&mut Cascade),
        io: &mut Io,
    ) -> Option<()> {
        let roster = self.running(round);
        let batch = roster.batch(io.rng.random_range(0..roster.cascades.len()) as u16, round);
        let mailbox =
            mailbox.unwrap_or_else(|| MailboxId(io.rng.random_range(0..roster.mailbox_count())));
        let built = self.build((batch, roster), mailbox, payloads, spoil, io)?;
        built.into_iter().try_for_each(|sent| self.submit(sent, round, io))
    }

    fn build(
        &self,
        (batch, roster): (BatchId, &Roster),
        mailbox: MailboxId,
        payloads: &[Vec<u8>],
        spoil: impl FnOnce(&mut Cascade),
        io: &mut Io,
    ) -> Option<Vec<Sent>> {
        let mut relays = roster.cascade(&batch).ok()?.clone();
        spoil(&mut relays);
        let key = self.keys.key(mailbox, roster.params.key_period(batch.round))?;
        let route = Route {
            batch,
            first: 0,
            relays: &relays,
            mailboxes: roster.mailbox_count(),
            mailbox,
            key,
        };
        let packets: Vec<_> = payloads.iter().map(|payload| (route, &payload[..])).collect();
        Some(build_all(&roster.params, &packets, io.rng))
    }

    fn submit(&mut self, sent: Sent, round: Round, io: &mut Io) -> Option<()> {
        self.has_lane(sent.batch.cascade, io).then_some(())?;
        let submit = submission(BatchId { round, ..sent.batch }, sent.packet(0));
        self.upload(sent.batch.cascade, submit, Some(sent), io);
        Some(())
    }

    /// Whether this cascade is now some lane's own.
    fn has_lane(&self, cascade: u16, io: &Io) -> bool {
        let round = self.round(io.now);
        let order = Order::new(self.running(round), round);
        order.is_some_and(|order| order.groups_of(cascade).next().is_some())
    }
}

fn submission(batch: BatchId, packet: Vec<u8>) -> Bytes {
    codec::encode(&Request::Submit(Upload { batch, kind: TryKind::Own, packet: packet.into() }))
}
