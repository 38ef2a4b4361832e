//! A relay's public port: it refuses before the upload, shares a full round fairly, and divides a
//! busy one into several batches.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use lanternwire_crypto::HybridSecret;
use lanternwire_evidence::{check_acceptance, check_answered};
use lanternwire_machine::{Action, Bytes, CallId, Duration, Input, Io, Machine, Origin, RequestId};
use lanternwire_protocol::packet::{Route, Sent, build};
use lanternwire_protocol::wire::{Decline, Handling, Message, Request, Response};
use lanternwire_protocol::{
    BatchId, Change, Epoch, Group, MailboxId, NodeId, Params, Round, Says, Schedule, Signed, Step,
    Token, Withdrawal, Withdrawn, codec,
};
use lanternwire_world::{Fate, Handle, Place};

use crate::rig::{ROUND, Rig, params};

/// A caller that keeps what it is told, and uploads that wait for their doors' welcome.
#[derive(Default)]
struct Caller(BTreeMap<CallId, Vec<Response>>, BTreeMap<CallId, (NodeId, Bytes)>);

impl Machine for Caller {
    fn handle(&mut self, input: Input, io: &mut Io) {
        let Input::Reply { call, bytes } = input else { return };
        match (codec::decode(&bytes).unwrap(), self.1.remove(&call)) {
            (Response::Shown(_), Some((door, upload))) => io.go_on(call, door, upload),
            (Response::Status(_), upload) => self.1.extend(upload.map(|upload| (call, upload))),
            (response, _) => self.0.entry(call).or_default().push(response),
        }
    }

    fn poll(&mut self, _: &mut Io) -> Duration {
        ROUND
    }

    fn status(&self) -> serde_json::Value {
        serde_json::Value::Null
    }
}

/// One cascade with no other traffic, a quarter of the way into a round.
struct Counter {
    rig: Rig,
    /// Each has an address of its own.
    callers: Vec<Handle<Caller>>,
    calls: u64,
    /// Of each packet that it has built.
    tokens: BTreeMap<Bytes, Token>,
    responses: BTreeMap<RequestId, Vec<Response>>,
}

impl Counter {
    fn new(max_batch: u32) -> Self {
        Self::with(Params { max_batch, witness_loops: 0, ..params() })
    }

    fn with(params: Params) -> Self {
        let mut rig = Rig::with(1, params, 5, 1);
        rig.world.with(rig.phones, |phones, _| phones.set_awake(|_, _| false));
        let caller = |_| rig.world.add(Place::default(), |_| Ok::<_, String>(Caller::default()));
        let callers = (0..16).map(caller).collect();
        rig.run_into_round(ROUND / 4);
        Self { rig, callers, calls: 0, tokens: BTreeMap::new(), responses: BTreeMap::new() }
    }

    fn packet(&mut self, round: Round) -> Sent {
        self.packet_for(MailboxId(0), round)
    }

    fn packet_for(&mut self, mailbox: MailboxId, round: Round) -> Sent {
        let (roster, key) = (&self.rig.roster, HybridSecret::from_seed([1; 32]).public());
        let (batch, relays, mailboxes) =
            (roster.batch(0, round), &roster.cascades[0], roster.mailbox_count());
        let route = Route { batch, first: 0, relays, mailboxes, mailbox, key: &key };
        let sent = build(&roster.params, &route, &[], self.rig.world.rng());
        self.tokens.insert(sent.packet(0).into(), sent.token());
        sent
    }

    fn request(&self, batch: BatchId, packet: Bytes) -> Request {
        let stamp = self.tokens.get(&packet).copied().unwrap_or_default().stamp(1);
        Request::Submit { batch, handling: Handling { guess: None, stamp }, packet }
    }

    fn send(&mut self, caller: usize, door: usize, request: &Request) -> (usize, CallId) {
        self.calls += 1;
        let (call, to) = (CallId(self.calls), self.rig.roster.cascades[0][door].endpoint.public());
        self.rig
            .world
            .with(self.callers[caller], |_, io| io.call(call, to, codec::encode(request)));
        (caller, call)
    }

    fn hello(&self, round: Round) -> Request {
        Request::Hello {
            epoch: self.rig.roster.epoch,
            round,
            group: Group::default(),
            is_waking: false,
            ride: None,
        }
    }

    fn upload(&mut self, caller: usize, door: usize, request: &Request) -> (usize, CallId) {
        let round = if let Request::Submit { batch, .. } = request {
            batch.round
        } else {
            self.rig.round()
        };
        let (_, call) = self.send(
            caller,
            door,
            &self.hello(round.clamp(self.rig.round(), self.rig.round() + 1)),
        );
        let upload = (self.rig.roster.cascades[0][door].id, codec::encode(request));
        self.rig.world.with(self.callers[caller], |caller, _| caller.1.insert(call, upload));
        (caller, call)
    }

    fn submit(
        &mut self,
        caller: usize,
        door: usize,
        round: Round,
        packet: Bytes,
    ) -> (usize, CallId) {
        self.upload(caller, door, &self.request(self.rig.roster.batch(0, round), packet))
    }

    /// What a call has been told of its packet.
    fn told(&self, (caller, call): (usize, CallId)) -> Vec<Response> {
        let told = self.rig.world.get(self.callers[caller]).unwrap().0.get(&call);
        told.into_iter().flatten().filter(|one| **one != Response::Stopped).cloned().collect()
    }

    fn is_accepted(&self, call: (usize, CallId)) -> bool {
        self.told(call).iter().any(|one| matches!(one, Response::Accepted(_)))
    }

    fn why(&self, call: (usize, CallId)) -> Option<Decline> {
        if let [Response::Declined(why, _)] = self.told(call)[..] { Some(why) } else { None }
    }

    /// One address sends a door `count` packets, and then 15 others one each. Gives how many of
    /// each kind were accepted.
    fn flood(&mut self, count: usize) -> [usize; 2] {
        let round = self.rig.round();
        let mut send = |caller| {
            let packet = self.packet(round).take_packet().into();
            let call = self.submit(caller, 2, round, packet);
            self.rig.run_for(ROUND / 1000);
            call
        };
        let flood: Vec<_> = (0..count).map(|_| send(0)).collect();
        let phones: Vec<_> = (1..=15).map(&mut send).collect();
        self.rig.run_into_round(ROUND / 4);
        [flood, phones].map(|calls| calls.iter().filter(|call| self.is_accepted(**call)).count())
    }

    /// Puts a request to the entry with no poll after it.
    fn ask(&mut self, origin: u64, crowded: bool, request: &Request) -> RequestId {
        let id = RequestId(u64::MAX - self.responses.len() as u64);
        let (origin, bytes) = (Origin(origin), codec::encode(request));
        self.responses.insert(id, Vec::new());
        self.call(|relay, io| {
            relay.handle(Input::Request { request: id, origin, crowded, sealed: false, bytes }, io)
        });
        id
    }

    fn call(&mut self, work: impl FnOnce(&mut dyn Machine, &mut Io)) {
        self.rig.world.with(self.rig.at(0), |relay, io| {
            work(relay, io);
            for action in io.actions.iter() {
                if let Action::Respond { request, bytes, .. } = action {
                    self.responses.entry(*request).or_default().push(codec::decode(bytes).unwrap());
                }
            }
        });
    }

    fn declined(&self, id: RequestId) -> Option<Decline> {
        match self.responses[&id][..] {
            [.., Response::Declined(why, _)] => Some(why),
            _ => None,
        }
    }
}

#[test]
fn a_packet_for_a_closed_newsroom_holds_up_no_batch_and_costs_nobody_anything() {
    let mut it = Counter::with(Params { keep_rounds: 30, list_rounds: 30, ..params() });
    let (root, closed) = (it.rig.roster.newsrooms[0].root, MailboxId(4));
    let withdrawal = Withdrawal { network: it.rig.network.id(), of: Withdrawn::Newsroom(root) };
    let signed = vec![Signed::new(withdrawal, &it.rig.identities[&root])];
    let request = Request::Change(Box::new(Change::Withdrawal { signed, invitations: Vec::new() }));
    let witness = it.rig.roster.seats[0].body.witness_address.public();
    it.rig.world.with(it.callers[0], |_, io| io.call(CallId(0), witness, codec::encode(&request)));
    it.rig.run_until(100, |rig| !rig.document().directory().is_in_service(closed));
    it.rig.roster = it.rig.document().verify(&it.rig.network).unwrap();
    it.rig.run(10);
    it.rig.run_into_round(ROUND / 4);

    let round = it.rig.round();
    let [_, other] = [closed, MailboxId(0)].map(|mailbox| {
        let packet = it.packet_for(mailbox, round).take_packet().into();
        it.submit(mailbox.0.into(), 2, round, packet)
    });
    it.rig.run(1);
    assert!(it.told(other).iter().any(|one| matches!(one, Response::Answered(..))));
    assert_eq!(it.rig.status(4)["failed_slices"], 1);
    it.rig.assert_promises();
    let next = it.rig.next_draw();
    assert_eq!((next.directory().cascades.len(), next.record.cuts.len()), (1, 0));
}

#[test]
fn every_door_declines_what_cant_be_carried_before_anything_is_acknowledged() {
    for door in [0, 2, 4] {
        let mut counter = Counter::new(1000);
        let (now, epoch) = (counter.rig.round(), counter.rig.roster.epoch);
        let [good, early] =
            [now, now + 1].map(|round| Bytes::from(counter.packet(round).take_packet()));
        let cases = [
            (epoch, now - 1, 0, good.clone(), Decline::Busy),
            (epoch, now + 9, 0, good.clone(), Decline::Unknown),
            (Epoch(9), now, 0, good.clone(), Decline::Unknown),
            (epoch, now, 0, good.slice(1..), Decline::Invalid),
            (epoch, now, 1, good.clone(), Decline::WrongRound),
            (epoch, now, 0, early.clone(), Decline::Invalid),
        ];
        let asked = cases.map(|(epoch, round, part, packet, why)| {
            let batch = BatchId { epoch, part, ..counter.rig.roster.batch(0, round) };
            (counter.upload(0, door, &counter.request(batch, packet)), why)
        });
        let good = counter.submit(0, door, now, good);
        counter.rig.run_for(ROUND * 5 / 8);
        let early = counter.submit(0, door, now + 1, early);
        counter.rig.run_for(ROUND / 2);
        asked.into_iter().for_each(|(call, why)| assert_eq!(counter.why(call), Some(why)));
        assert!(counter.is_accepted(good) && !counter.is_accepted(early));
        counter.rig.run(1);
        assert!(counter.is_accepted(early));
    }
}

#[test]
fn an_upload_cannot_use_up_another_calls_invitation() {
    let mut counter = Counter::new(1000);
    counter.rig.run_for(ROUND * 5 / 8);
    let round = counter.rig.round() + 1;
    let batch = counter.rig.roster.batch(0, round);
    let [own, junk] = [(); 2].map(|()| {
        let packet = counter.packet(round).take_packet().into();
        codec::encode(&counter.request(batch, packet))
    });
    let (door, phone) =
        (counter.rig.roster.cascades[0][2].id, counter.send(0, 2, &counter.hello(round)));
    counter.rig.run_for(ROUND / 16);
    let thief = counter.send(1, 2, &counter.hello(round - 1));
    counter.rig.world.with(counter.callers[1], |caller, _| caller.1.insert(thief.1, (door, junk)));
    counter.rig.run_for(ROUND / 16);
    counter.rig.world.with(counter.callers[0], |_, io| io.go_on(phone.1, door, own));
    counter.rig.run(3);
    assert!(counter.is_accepted(phone), "{:?}", counter.told(phone));
    assert_eq!(counter.why(thief), Some(Decline::Busy));
}

#[test]
fn a_guess_gets_a_place_only_where_a_hello_would() {
    let told = [(0, 1), (0, 2), (400, 1)].map(|(hellos, parts)| {
        let mut counter = Counter::new(1000);
        counter.rig.run_for(ROUND * 5 / 8);
        let round = counter.rig.round() + 1;
        // The first of these rushes earns the door a larger share.
        for _ in 0..2 {
            (0..hellos).for_each(|_| _ = counter.send(0, 2, &counter.hello(round)));
            counter.rig.run_for(ROUND / 32);
        }
        let (sent, door) = (counter.packet(round), counter.rig.roster.cascades[0][2].id);
        let handling = Handling { guess: Some(parts), stamp: sent.token().stamp(parts) };
        let guess = Request::Submit { batch: sent.batch, handling, packet: sent.packet(0).into() };
        // Another round's invitation seals the call.
        let call = counter.send(0, 2, &counter.hello(round - 1));
        let upload = (door, codec::encode(&guess));
        counter.rig.world.with(counter.callers[0], |caller, _| caller.1.insert(call.1, upload));
        counter.rig.run(3);
        (counter.is_accepted(call), counter.why(call))
    });
    let refused = (false, Some(Decline::AskFirst));
    assert_eq!(told, [(true, None), refused, refused]);
}

/// A hostile door passes on a packet that was built for a round of two parts, and asks for its token.
#[test]
fn an_entry_takes_no_packet_that_was_built_for_other_parts_and_a_false_stamp_spoils_no_other_copy()
{
    let mut counter = Counter::new(1000);
    let (batch, round) = (counter.rig.roster.batch(0, counter.rig.round()), counter.rig.round());
    let [stray, sound] = [(); 2].map(|()| counter.packet(round));
    let calls = [&stray, &sound].map(|sent| {
        let handling = Handling { stamp: sent.token().stamp(2), ..Handling::default() };
        counter.upload(0, 1, &Request::Submit { batch, handling, packet: sent.packet(0).into() })
    });
    counter.rig.run_for(ROUND / 4);
    let asked = counter.send(0, 1, &Request::Collect { batch, packet: stray.digest(0) });
    let again = counter.submit(1, 2, round, sound.packet(0).into());
    counter.rig.run(2);
    assert_eq!(calls.map(|call| counter.why(call)), [Some(Decline::Invalid); 2]);
    assert_eq!(counter.why(asked), Some(Decline::Unknown));
    let Response::Accepted(accepted) = &counter.told(again)[1] else { panic!("it was refused") };
    assert_eq!(accepted.receipt.body.input.count, 1);
}

#[test]
fn a_door_takes_a_packet_only_under_the_seal() {
    let mut counter = Counter::new(1000);
    let (batch, round) = (counter.rig.roster.batch(0, counter.rig.round()), counter.rig.round());
    let [bare, sealed] = [Counter::send, Counter::upload].map(|send| {
        let packet = counter.packet(round).take_packet().into();
        let request = counter.request(batch, packet);
        send(&mut counter, 0, 2, &request)
    });
    counter.rig.run(2);
    assert_eq!(counter.why(bare), Some(Decline::Invalid));
    assert!(counter.is_accepted(sealed));
}

#[test]
fn a_hello_is_turned_away_with_the_entrys_signature_when_closed_and_as_busy_when_crowded() {
    let mut counter = Counter::new(1000);
    let hello = |counter: &Counter| counter.hello(counter.rig.round());
    let says = |counter: &mut Counter| {
        let call = counter.send(0, 1, &hello(counter));
        counter.rig.run_for(ROUND / 16);
        let [Response::Shown(shown)] = &counter.told(call)[..] else {
            panic!("{:?}", counter.told(call))
        };
        counter.rig.roster.check(&shown.placard).unwrap().says
    };
    assert!(matches!(says(&mut counter), Says::Open(_)));
    let crowded = counter.ask(0, true, &hello(&counter));
    assert_eq!(counter.declined(crowded), Some(Decline::Busy));
    counter.rig.world.kill(counter.rig.at(3));
    counter.rig.run(2);
    assert_eq!(says(&mut counter), Says::Closed);
}

#[test]
fn phones_that_a_closed_cascade_turns_away_take_from_the_room_with_which_it_opens() {
    let params = Params { least_line: 250_000, witness_loops: 0, ..params() };
    let reopens_with = |phones: usize| {
        let mut counter = Counter::with(params);
        let (leaver, room) = (counter.rig.at(3), Rc::new(Cell::new(None)));
        counter.rig.world.with(leaver, |relay, _| relay.drain());
        counter.rig.run_until(20, |rig| rig.status(3)["drained"] == true);
        counter.rig.world.kill(leaver);
        let seen = room.clone();
        counter.rig.meddle(move |_, message| {
            if let Message::Placard(placard) = message
                && let Says::Open(offer) = placard.body.says
            {
                seen.update(|first| first.or(Some(offer.room)));
            }
            Fate::Pass
        });
        for round in 0..8 {
            if round == 3 {
                counter.rig.world.start(leaver).unwrap();
            }
            counter.rig.run_into_round(ROUND * 5 / 8);
            let hello = counter.hello(counter.rig.round());
            (0..phones).for_each(|_| _ = counter.send(0, 0, &hello));
        }
        room.get().unwrap()
    };
    let [quiet, thronged] = [0, 250].map(reopens_with);
    assert!(2 * thronged < quiet, "{thronged} {quiet}");
}

#[test]
fn a_flood_from_one_address_takes_only_the_room_that_others_leave() {
    let mut counter = Counter::new(300);
    for _ in 0..2 {
        let [flood, phones] = counter.flood(400);
        assert!((300 / 2..=300).contains(&flood) && phones == 15, "{flood} {phones}");
    }
}

#[test]
fn a_flood_from_one_address_does_not_shut_out_the_phones_that_share_another() {
    let mut counter = Counter::new(300);
    let (round, mut shared) = (counter.rig.round(), Vec::new());
    for turn in 1..=400 {
        for origin in [0].into_iter().chain((turn % 20 == 0).then_some(1)) {
            let packet = counter.packet(round).take_packet().into();
            let call = counter.submit(origin, 2, round, packet);
            shared.extend((origin == 1).then_some(call));
            counter.rig.run_for(ROUND / 1000);
        }
    }
    counter.rig.run_into_round(ROUND / 4);
    assert_eq!(shared.iter().filter(|call| counter.is_accepted(**call)).count(), 20);
}

/// One address asks a door 200 times for some packet, and then a phone asks once for its own.
fn collect_after_a_flood(names_a_packet: bool) {
    let mut counter = Counter::new(100);
    let round = counter.rig.round();
    let sent = counter.packet(round);
    counter.submit(0, 1, round, sent.packet(0).into());
    counter.rig.run(1);
    let collect = |packet| Request::Collect { batch: sent.batch, packet };
    let flood = collect(if names_a_packet { sent.digest(0) } else { Default::default() });
    (0..200).for_each(|_| _ = counter.send(1, 2, &flood));
    counter.rig.run_for(ROUND / 16);
    let phone = counter.send(0, 2, &collect(sent.digest(0)));
    counter.rig.run(2);
    assert!(counter.is_accepted(phone), "the phone is refused: {:?}", counter.why(phone));
}

#[test]
fn one_address_cannot_use_up_a_doors_collects() {
    collect_after_a_flood(false);
}

#[test]
fn one_address_cannot_use_up_a_doors_answers_by_collecting_a_real_packet() {
    collect_after_a_flood(true);
}

/// A quarter of a share is what each door gets when another of its lane's five has failed.
#[test]
fn beside_a_flood_for_many_real_packets_a_carrier_collects_a_quarter_of_a_doors_share() {
    let mut counter = Counter::new(200);
    let round = counter.rig.round();
    let sent = [(); 12].map(|()| counter.packet(round));
    for (caller, one) in sent.iter().enumerate() {
        counter.submit(caller, 1, round, one.packet(0).into());
    }
    counter.rig.run(1);
    let collect = |one: &Sent| Request::Collect { batch: one.batch, packet: one.digest(0) };
    let flood = sent.iter().cycle().take(400).map(|one| counter.send(1, 2, &collect(one)));
    let flood = Vec::from_iter(flood);
    counter.rig.run_for(ROUND / 16);
    let carrier = Vec::from_iter(sent[..10].iter().map(|one| counter.send(0, 2, &collect(one))));
    counter.rig.run(2);
    let answered = [flood, carrier].map(|calls| {
        let last = calls.into_iter().filter_map(|call| counter.told(call).pop());
        last.filter(|one| matches!(one, Response::Answered(_))).count()
    });
    assert!(answered[0] >= 30 && answered[1] == 10, "{answered:?}");
}

#[test]
fn one_address_cannot_use_up_the_places_of_early_hellos() {
    let mut counter = Counter::new(100);
    let hello = counter.hello(counter.rig.round() + 2);
    let flood = Vec::from_iter((0..4100).map(|_| counter.ask(1, false, &hello)));
    let phone = counter.ask(2, false, &hello);
    assert_eq!(counter.declined(phone), None);
    assert_eq!(flood.iter().filter_map(|id| counter.declined(*id)).count(), 5);
}

#[test]
fn a_flood_gains_nothing_by_pausing() {
    let mut counter = Counter::new(300);
    counter.flood(200);
    for pause in [1, 1, 20] {
        (0..pause).for_each(|_| assert_eq!(counter.flood(0), [0, 15]));
        assert_eq!(counter.flood(200)[1], 15, "after {pause} rounds");
    }
}

#[test]
fn a_packet_sent_through_two_doors_is_taken_once_and_answered_at_any() {
    let mut counter = Counter::new(1000);
    let (batch, round) = (counter.rig.roster.batch(0, counter.rig.round()), counter.rig.round());
    let (sent, other) = (counter.packet(round), counter.packet(round));
    let mut calls =
        [1, 4].map(|door| counter.submit(0, door, round, sent.packet(0).into())).to_vec();
    counter.rig.run(3);
    let collect = |sent: &Sent| Request::Collect { batch, packet: sent.digest(0) };
    calls.push(counter.send(0, 2, &collect(&sent)));
    let stranger = counter.send(0, 2, &collect(&other));
    counter.rig.run(3);
    assert_eq!(counter.told(calls[0])[0], Response::Taken(sent.token()));
    for call in calls {
        let [.., Response::Accepted(acceptance), Response::Answered(one)] = &counter.told(call)[..]
        else {
            panic!("{:?}", counter.told(call));
        };
        let roster = &counter.rig.roster;
        assert_eq!(acceptance.receipt.body.input.count, 1);
        check_acceptance(roster, sent.digest(0), acceptance).unwrap();
        check_answered(roster, acceptance, (&one.returned, &one.path, &one.answer)).unwrap();
        assert!(check_acceptance(roster, other.digest(0), acceptance).is_err());
    }
    counter.rig.run(3);
    let late = counter.send(0, 2, &collect(&sent));
    counter.rig.run(1);
    assert_eq!([stranger, late].map(|call| counter.why(call)), [Some(Decline::Unknown); 2]);
}

/// The last words that one door has for 80 of a room of 100, which is four times its share.
/// Half ask while the batch is out, and half once it has ended.
fn collected(answers: Fate) -> Vec<Response> {
    let mut counter = Counter::new(100);
    let (round, mut calls) = (counter.rig.round(), Vec::new());
    let sent = counter.packet(round);
    counter.rig.meddle(move |_, message| match message {
        Message::Answers(_) => answers,
        _ => Fate::Pass,
    });
    let first = counter.submit(0, 1, round, sent.packet(0).into());
    let collect = Request::Collect { batch: sent.batch, packet: sent.digest(0) };
    for told in [2, 3] {
        while counter.told(first).len() < told {
            assert!(counter.rig.round() <= Schedule::limit(round, Step::DELIVERED.next().unwrap()));
            counter.rig.run_for(ROUND / 100);
        }
        calls.extend((0..40).map(|n| counter.send(n % 16, 2, &collect)));
    }
    counter.rig.run(1);
    calls.into_iter().map(|call| counter.told(call).pop().unwrap()).collect()
}

#[test]
fn a_door_gives_a_verdict_to_more_phones_than_its_share() {
    let told = collected(Fate::Lose);
    assert_eq!(told.iter().filter(|one| matches!(one, Response::Verdict(_))).count(), 80);
}

#[test]
fn a_door_collects_no_more_answers_than_its_share() {
    let told = collected(Fate::Pass);
    let answers = told.iter().filter(|one| matches!(one, Response::Answered(_))).count();
    let busy = told.iter().filter(|one| matches!(one, Response::Declined(Decline::Busy, _)));
    assert_eq!((answers, busy.count()), (25, 55));
}

#[test]
fn answers_that_wait_on_the_disk_are_collected_as_they_were_first_given() {
    let mut counter = Counter::new(1000);
    let (round, entry) = (counter.rig.round(), counter.rig.at(0));
    let sent = Vec::from_iter((0..12).map(|_| counter.packet(round)));
    let upload = |(n, one): (usize, &Sent)| counter.submit(n, n % 5, round, one.packet(0).into());
    let uploads = Vec::from_iter(sent.iter().enumerate().map(upload));
    counter.rig.world.with(entry, |relay, _| relay.set_part_packets(1));
    counter.rig.run(4);
    let files = lanternwire_machine::Disk::list(counter.rig.world.disk(entry)).unwrap();
    assert!(files.iter().any(|file| file.starts_with("cargo-")));
    for (n, (one, upload)) in sent.iter().zip(uploads).enumerate() {
        let again =
            counter.send(n, 2, &Request::Collect { batch: one.batch, packet: one.digest(0) });
        counter.rig.run_for(ROUND / 10);
        let [first, second] = [upload, again].map(|call| match counter.told(call).pop() {
            Some(Response::Answered(it)) => (it.answer, it.path),
            other => panic!("{other:?}"),
        });
        assert_eq!(first, second);
    }
}

#[test]
fn a_busy_round_is_divided_into_batches_that_each_hold_the_least_or_more() {
    for (least, parts) in [(400, 1), (130, 2), (80, 3), (30, 6)] {
        let mut rig = Rig::with(1, Params { slot_rounds: 1, ..params() }, 5, 300);
        rig.world.with(rig.at(0), |relay, _| relay.set_part_packets(least));
        rig.run(if parts > 3 { 10 } else { 3 });
        let batches = Rc::new(RefCell::new(BTreeSet::<(BatchId, u32)>::new()));
        let seen = batches.clone();
        rig.meddle(move |_, message| {
            if let Message::Slice(slice) = message {
                seen.borrow_mut()
                    .insert((slice.receipt.body.batch, slice.receipt.body.input.count));
            }
            Fate::Pass
        });
        rig.run_for(ROUND * 4);
        assert_eq!(batches.borrow().len(), 4 * parts);
        assert!(batches.borrow().iter().all(|(_, count)| *count as usize >= least.min(300)));
        rig.assert_spotless();
    }
}

#[test]
fn a_relay_whose_public_port_is_blocked_stops_nothing_and_says_so() {
    let mut rig = Rig::with(1, Params { witness_loops: 2, ..params() }, 5, 20);
    let entry = rig.at(0).into();
    rig.block(move |passing| passing.to == entry && passing.via != lanternwire_world::Via::Link);
    rig.run(14);
    rig.assert_spotless();
    assert!(rig.tally.longest_wait < ROUND * 3 / 2, "{:?}", rig.tally);
    assert!(rig.status(0)["advice"].as_str().unwrap().contains("public port"));
    assert_eq!(rig.status(1)["advice"], "Nothing to do.");
}

#[test]
fn a_flood_of_questions_is_bounded_and_leaves_room_for_others() {
    let mut counter = Counter::new(100);
    let trail = Request::Trail(counter.rig.roster.batch(0, counter.rig.round() - 1));
    let flood: Vec<_> = (0..1000).map(|_| counter.ask(0, false, &trail)).collect();
    let other = counter.ask(1, false, &trail);
    assert_eq!(
        flood.iter().filter(|id| counter.declined(**id) == Some(Decline::Busy)).count(),
        744
    );
    counter.call(|relay, io| _ = relay.poll(io));
    assert!(matches!(counter.responses[&other][..], [Response::Trail(_)]));
}

#[test]
fn statements_are_the_trail_without_its_lists_from_memory_and_from_disk() {
    let mut counter = Counter::new(100);
    let batch = counter.rig.roster.batch(0, counter.rig.round() - 1);
    for _ in 0..2 {
        let asked = [Request::Trail(batch), Request::Statements(batch)]
            .map(|one| counter.ask(1, false, &one));
        counter.call(|relay, io| _ = relay.poll(io));
        let [[Response::Trail(whole)], [Response::Trail(bare)]] =
            asked.map(|id| &counter.responses[&id][..])
        else {
            panic!("{:?}", counter.responses);
        };
        let mut whole = whole.clone();
        assert_eq!((whole.lists.drain(..).len(), whole.back.lists.drain(..).len()), (6, 0));
        assert_eq!(whole, *bare);
        counter.rig.run(10);
    }
}
