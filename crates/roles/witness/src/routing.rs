//! Which part gets each message, request and event. No rule is decided here.

use lanternwire_directory::BadChange;
use lanternwire_evidence::batch_of;
use lanternwire_gateway::Caller;
use lanternwire_machine::{Bytes, CallId, Io, NodeId, Origin};
use lanternwire_protocol::wire::{Decline, Message, Request, Response};
use lanternwire_protocol::{Evidence, FromGateway, Signed, Standing, Timestamp, bulk, codec};

use crate::Witness;
use crate::accounts::Spending;
use crate::cases::{Grounds, Heard};
use crate::event::Event;
use crate::examiner::Job;
use crate::loops::Sign;
use crate::port::Waiting;

impl Witness {
    pub(crate) fn take_message(&mut self, from: NodeId, bytes: Bytes, io: &mut Io) {
        let Self { station, accounts, cases, charges, freight, events, .. } = self;
        if station.standing(from) != Standing::Unknown {
            station.note_relay(io.now);
        }
        // No strike for one that doesn't decode: it may come from a newer version.
        let Some(Ok(message)) = accounts.may_decode(from, &bytes).then(|| bulk::decode(&bytes))
        else {
            return;
        };
        let Some(message) = station.follower.handle(from, message, io) else { return };
        let Some(message) = self.gateway.hear(from, message, &mut station.follower, io) else {
            return;
        };
        match message {
            Message::FromGateway(FromGateway::Forward { number, origin, request })
                if station.is_own_gateway(from) =>
            {
                let id = self.forwarded.open(from, number);
                self.port.receive(id, Origin(origin), &request, station, io);
            }
            Message::FromGateway(FromGateway::Demand(round, packets))
                if station.is_own_gateway(from) =>
            {
                self.gateway.demand.hear(from, round, packets)
            }
            Message::WantTimestamp(nonces)
                if station.settled && accounts.allow_timestamp(from, station) =>
            {
                let time_ms = station.follower.status(io.now).time_ms;
                let signed = Signed::new(Timestamp { nonces, time_ms }, &station.identity);
                io.send(from, codec::encode(&Message::Timestamp(Box::new(signed))));
            }
            Message::Ping(ping) if accounts.allow(from, Spending::Pings, station) => {
                station.answer_ping(from, &ping, self.bulletins.last.clone(), &self.loops, io);
                station.liaison.heard(from, *ping, io);
            }
            Message::Ping(_) => _ = station.note_heard(from),
            Message::Private(private)
                if self.mailbox.counts.hear(from, &private, station.follower.newest(), io) => {}
            Message::Private(private) => {
                let document = station.liaison.handle(from, &private, io);
                if document.is_some() {
                    self.take_document(io);
                }
            }
            Message::WantRecord(epoch) => station.liaison.lend(from, epoch, io),
            Message::Record(certified, record) => {
                let is_next = station.liaison.take_back(from, &certified, &record, io);
                if is_next {
                    self.take_document(io);
                }
            }
            Message::Slice(slice) if station.is_for_itself(&slice) => {
                self.mailbox.offer(from, slice, station, io.now);
            }
            Message::Slice(slice) => {
                events.extend(cases.carry_slice(from, (&slice, bytes), freight, station, io));
            }
            Message::Delivery(delivery, _) | Message::Evidence(Evidence::Delivery(delivery)) => {
                let awaited = cases.awaiting(&delivery.body.batch, from, delivery.body.mailbox);
                if awaited.is_some() || accounts.allow(from, Spending::Slices, station) {
                    cases.take_delivery(from, delivery, station, io);
                }
            }
            Message::Carried(batch, mailbox) => {
                cases.note_carrier(from, &batch, mailbox, station);
            }
            Message::Evidence(evidence) => {
                let is_weighty = match cases.hear(&evidence) {
                    Heard::Forged => return accounts.strike(from),
                    Heard::Filed => false,
                    Heard::Charge => true,
                    Heard::Unasked => (charges.cost_of(&evidence, station, io.now))
                        .is_some_and(|kind| accounts.allow(from, kind, station)),
                };
                if is_weighty {
                    events.extend(charges.weigh(evidence, station, io));
                }
            }
            Message::Placard(placard)
                if self.listings.wants(&placard.body, station)
                    && accounts.allow(from, Spending::Placards, station) =>
            {
                if station.follower.running(placard.body.batch.round).check(&placard).is_err() {
                    return accounts.strike(from);
                }
                self.listings.hear(&placard.body);
                station.follower.tell_witnesses(&Message::Placard(placard), io);
            }
            Message::Seen(account)
                if station.follower.newest().is_witness(from)
                    && accounts.allow(from, Spending::Statements, station) =>
            {
                cases.hear_account(from, &account, station, events, io);
            }
            Message::Waiver(batch, step) if accounts.allow(from, Spending::Statements, station) => {
                cases.hear_waiver(from, (batch, step), station, io.now);
            }
            Message::Drain(drain) if accounts.allow(from, Spending::Statements, station) => {
                charges.closures.hear_drain(&drain, station, io.now);
                station.liaison.note_lapse(lanternwire_directory::Lapse::Drain(*drain), io.now);
            }
            Message::Dispute(dispute) if accounts.allow(from, Spending::Statements, station) => {
                station.liaison.note_dispute(*dispute);
            }
            Message::Steps(none) if none.steps() == 0 => cases.hear_denial(from, &none.batch),
            Message::Unrecorded(batch) => cases.hear_abstention(from, &batch),
            // Its statements count at once. Its lists are checked when their turn comes.
            Message::Trail(trail) => {
                station.note_answer(from, &trail);
                events.extend(cases.hear_trail(from, &trail));
                if !trail.lists.is_empty() {
                    freight.arrived(from, bytes.len());
                }
                self.examiner.take_trail(from, *trail);
            }
            _ => {}
        }
    }

    pub(crate) fn hear_gateway(&mut self, call: CallId, bytes: Option<&[u8]>, io: &mut Io) {
        self.loops.reply(call, bytes, io).into_iter().for_each(|sign| self.read_sign(sign, io));
    }

    pub(crate) fn read_sign(&mut self, sign: Sign, io: &mut Io) {
        self.cases.read_sign(sign, &self.station, &mut self.events, io);
    }

    /// Serves a request whose turn has come. `None` if the response will come later.
    pub(crate) fn respond(
        &mut self,
        Waiting { id, origin, request }: Waiting,
        io: &mut Io,
    ) -> Result<Option<Response>, Decline> {
        let Self { station, cases, charges, events, .. } = self;
        Ok(Some(match request {
            Request::Verdict(batch) => Response::Verdict(cases.verdict(
                batch,
                (Grounds::Bare, origin),
                station,
                events,
                io,
            )?),
            Request::Inquire(receipt) => {
                Response::Verdict(cases.inquire(receipt, origin, station, events, io)?)
            }
            Request::Proof(proof) => {
                charges.take_proof(&proof, station, io)?;
                Response::Done
            }
            // Every phone in a failed batch may show the same statement, so a repeat costs no check.
            Request::Show(evidence) => {
                station.follower.roster_of(batch_of(&evidence)).ok_or(Decline::Unknown)?;
                if !cases.holds(&evidence) {
                    events.extend(charges.take_shown(*evidence, station, io)?);
                }
                Response::Done
            }
            Request::Change(change) => {
                station.liaison.change(*change, io).map_err(|refused| match refused {
                    BadChange::Taken | BadChange::Waiting => Decline::Taken,
                    BadChange::NotYet => Decline::Busy,
                    BadChange::Expired => Decline::WrongRound,
                    _ => Decline::Invalid,
                })?;
                Response::Done
            }
            Request::Versions => Response::Versions(station.liaison.versions(io.now)),
            Request::CaughtUp(mailbox) => {
                Response::CaughtUp(station.liaison.caught_up(mailbox, io.now))
            }
            Request::Announce(certified) => {
                station.follower.take_announced(*certified, io);
                Response::Done
            }
            Request::Document(epoch) => Response::Document(
                station.liaison.document_bytes(epoch, io).ok_or(Decline::Unknown)?,
            ),
            Request::Directory(Some(epoch)) => {
                let document = station.liaison.document(epoch, io).ok_or(Decline::Unknown)?;
                Response::Directory(Box::new(document.certified.clone()))
            }
            Request::Ask { batch, hop, .. } => {
                let document = station.liaison.document(batch.epoch, io).ok_or(Decline::Unknown)?;
                let cascade = document.directory().cascades.get(usize::from(batch.cascade));
                let relay = cascade.ok_or(Decline::Unknown)?[hop.index()].id;
                let caller = Caller { request: id, origin, crowded: false, scarce: false };
                self.gateway.forward(caller, (relay, &request), &mut station.follower, io);
                return Ok(None);
            }
            Request::Trail(batch) => {
                events.push_back(Event::Wanted(batch, Job::Reader(id)));
                return Ok(None);
            }
            _ => return Err(Decline::Invalid),
        }))
    }

    /// Call when the liaison has a new document.
    pub(crate) fn take_document(&mut self, io: &mut Io) {
        self.station.take_document(io);
        self.charges.review(&mut self.station, io);
    }

    /// Hands each waiting event to the part that it is for.
    pub(crate) fn route(&mut self, io: &mut Io) {
        let Self { station, cases, charges, examiner, events, .. } = self;
        while let Some(event) = events.pop_front() {
            match event {
                Event::Forged(server) => self.accounts.strike(server),
                Event::Conflict(evidence) => events.extend(charges.weigh(evidence, station, io)),
                Event::Guilty(conviction) => charges.convict(conviction, station, io),
                Event::Shown(evidence) => drop(cases.file(&evidence, station, io.now)),
                Event::Returned(batch) => {
                    charges.closures.returned(&batch);
                    self.loops.service.doubt_excuses(&batch);
                }
                Event::Lost(account) => station.note_loss(&account),
                Event::Wanted(batch, job) => events.extend(examiner.want(batch, job)),
                Event::LoopBack(batch, digest) => examiner.withdraw(&batch, digest),
                Event::Junk(mailbox) => self.loops.shun(mailbox),
                Event::Found(name, finding) => self.mailbox.settle(name, &finding),
                Event::Read(id, trail) => self.port.send_trail(id, trail, station, io),
            }
        }
    }
}
