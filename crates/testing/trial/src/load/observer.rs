//! Reads every document from every authority's public port, and keeps those that are certified.
//! It also submits the seats' lists of gateways, as their operators would.

use lanternwire_directory::{Item, Loss, Offence, Snub};
use lanternwire_machine::{CallId, Connection, Duration, Input, Io, Machine, Steady};
use lanternwire_protocol::wire::{Request, Response};
use lanternwire_protocol::{Change, Directory, Epoch, Seen, Signed, Silence, codec};

use crate::{Backlog, Charge, ChargeKind, Document, Node, Role, Stage};

pub struct Observer {
    stage: Stage,
    node: Node,
    seats: Vec<Seat>,
    calls: u64,
    /// Every newsroom has published a key and a card, so phones could begin.
    has_keys: bool,
    newest: Directory,
    /// The calls that submit lists, and when to make them again.
    listing: (Vec<CallId>, Steady),
}

struct Seat {
    wanted: Epoch,
    asks: u64,
    call: Option<CallId>,
    /// When to ask again or, during a call, to give it up.
    due: Steady,
}

impl Observer {
    pub fn new(stage: Stage, node: Node) -> Self {
        let seat = |_| Seat { wanted: Epoch(1), asks: 0, call: None, due: Steady::default() };
        let seats = stage.cast.plan.nodes_of(Role::Witness).map(seat).collect();
        let newest = Directory::clone(&stage.cast.network().known());
        Self { stage, node, seats, calls: 0, has_keys: false, newest, listing: Default::default() }
    }

    /// Once a round, gives every witness each list that the newest directory lacks.
    fn list_gateways(&mut self, io: &mut Io) {
        let (Stage { cast, .. }, (calls, due)) = (&self.stage, &mut self.listing);
        if cast.plan.gateway_role() != Role::Gateway || io.now.steady < *due {
            return;
        }
        *due = io.now.steady + cast.plan.params.round();
        calls.drain(..).for_each(|old| io.hang_up(old));
        for list in cast.unlisted(&self.newest).filter_map(|seat| cast.listing(seat)) {
            let bytes = codec::encode(&Request::Change(Box::new(Change::Gateways(list))));
            for to in cast.plan.nodes_of(Role::Witness).filter_map(|node| cast.site(node)) {
                self.calls += 1;
                calls.push(CallId(self.calls));
                io.call(CallId(self.calls), to, Connection::Unpinned, bytes.clone());
            }
        }
    }

    /// `None` if the response held no news.
    fn take(&mut self, index: usize, response: Response) -> Option<()> {
        let Stage { cast, recorder, .. } = &self.stage;
        match response {
            Response::Keys(bundle) => {
                let is_keyed = |desk: Node| {
                    let mailbox = cast.mailbox(desk.index);
                    bundle.keys.iter().any(|key| key.body.mailbox == mailbox)
                        && bundle.cards.iter().any(|card| card.body.mailbox == mailbox)
                };
                cast.plan.nodes_of(Role::Desk).all(is_keyed).then_some(())?;
                self.has_keys = true;
                recorder.with(|record| record.backlog.insert(self.node, Backlog::default()));
            }
            Response::Document(bytes) => {
                let whole: lanternwire_directory::Document = codec::decode(&bytes).ok()?;
                let roster = whole.verify(cast.network()).ok()?;
                let wanted = &mut self.seats[index].wanted;
                (roster.epoch == *wanted).then(|| *wanted = *wanted + 1)?;
                if roster.epoch > self.newest.epoch {
                    self.newest = whole.directory().clone();
                }
                let lapsed = whole.record.conduct.iter().filter(|one| {
                    let judged = whole.record.member(one.relay).map(|member| member.judged);
                    one.last.is_some_and(Offence::is_lapse) && judged == Some(roster.epoch - 1)
                });
                let charge = |item: &Item| match item {
                    Item::Evidence(evidence) => Charge::of(evidence),
                    Item::Snub(Signed { body: Snub(Silence { batch, hop, .. }), .. }) => {
                        let kind = ChargeKind::Silence;
                        Some(Charge { batch: batch.into(), hop: *hop, kind, is_keyless: false })
                    }
                    Item::Loss(Loss { seen, .. }) => {
                        let Seen { batch, missing } = &seen.first()?.body;
                        let (hop, kind) = (missing.link()[1], ChargeKind::Link);
                        Some(Charge { batch: batch.into(), hop, kind, is_keyless: false })
                    }
                    Item::Descriptor(_)
                    | Item::Demand(_)
                    | Item::Change(_)
                    | Item::Lapse(_)
                    | Item::Late(_)
                    | Item::Dispute(_)
                    | Item::Setback(_) => None,
                };
                let dispute = |item: &Item| match item {
                    Item::Dispute(Signed { body, .. }) => {
                        Some(((&body.batch).into(), [body.hop, body.against]))
                    }
                    _ => None,
                };
                let alone = whole.record.rests.resting.iter().filter(|rest| rest.with.is_none());
                let document = Document {
                    reported: whole.record.basis.round(whole.directory().thresholds()),
                    live: whole.record.basis.live(roster.thresholds()).into_keys().collect(),
                    charges: whole.record.basis.items.iter().filter_map(charge).collect(),
                    disputes: whole.record.basis.items.iter().filter_map(dispute).collect(),
                    lapsed: lapsed.map(|one| one.relay).collect(),
                    expelled: whole.record.expelled().collect(),
                    suspended: whole.record.suspended().collect(),
                    resting: whole.record.rests.pairs().collect(),
                    resting_alone: alone.map(|rest| rest.relay).collect(),
                    disputed: whole
                        .record
                        .rests
                        .resting
                        .iter()
                        .map(|one| (one.relay, one.round))
                        .collect(),
                    cuts: whole.record.cuts.iter().map(|cut| cut.ends).collect(),
                    certified: whole.certified,
                };
                recorder.with(|record| {
                    record.served.insert((roster.epoch, index as u32, roster.digest()));
                    record.documents.insert(roster.digest(), document);
                });
            }
            _ => return None,
        }
        Some(())
    }
}

impl Machine for Observer {
    fn handle(&mut self, input: Input, io: &mut Io) {
        let (call, response) = match input {
            Input::Reply { call, bytes } => (call, codec::decode(&bytes).ok()),
            Input::Ended { call } => (call, None),
            Input::Peer { .. }
            | Input::Credential { .. }
            | Input::Rate { .. }
            | Input::Gone(_)
            | Input::Underway { .. }
            | Input::Piece { .. }
            | Input::Done(_)
            | Input::Request { .. } => return,
        };
        let Some(index) = self.seats.iter().position(|seat| seat.call == Some(call)) else {
            return;
        };
        let round = self.stage.cast.plan.params.round();
        let pause = match response.and_then(|response| self.take(index, response)) {
            Some(()) => Duration::ZERO,
            None if self.stage.cue.zero().is_none() => round / 4,
            None => round,
        };
        (self.seats[index].call, self.seats[index].due) = (None, io.now.steady + pause);
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        self.list_gateways(io);
        let Stage { cast, cue, .. } = &self.stage;
        let now = io.now.steady;
        for (index, seat) in (0..).zip(&mut self.seats).filter(|(_, seat)| seat.due <= now) {
            let Some(to) = cast.site(Role::Witness.node(index)) else { continue };
            self.calls += 1;
            seat.asks += 1;
            let wants_keys = !self.has_keys && cue.zero().is_none() && seat.asks % 2 == 1;
            let request = if wants_keys { Request::Keys } else { Request::Document(seat.wanted) };
            seat.call.replace(CallId(self.calls)).into_iter().for_each(|old| io.hang_up(old));
            seat.due = now + cast.plan.params.rounds(4);
            io.call(CallId(self.calls), to, Connection::Unpinned, codec::encode(&request));
        }
        self.seats.iter().map(|seat| seat.due - now).min().unwrap_or(Duration::MAX)
    }

    fn status(&self) -> serde_json::Value {
        let served: Vec<_> = self.seats.iter().map(|seat| seat.wanted - 1).collect();
        serde_json::json!({"served": served, "has_keys": self.has_keys})
    }
}
