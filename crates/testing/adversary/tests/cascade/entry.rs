//! The entry's public port: it refuses before it accepts, and shares a full batch fairly.

use std::collections::BTreeMap;

use lanternwire_crypto::HybridSecret;
use lanternwire_evidence::{check_acceptance, check_answered};
use lanternwire_machine::{Action, Bytes, Duration, Input, Io, Machine, Origin, RequestId};
use lanternwire_protocol::packet::{Route, build, packet_digest};
use lanternwire_protocol::wire::{Decline, Request, Response};
use lanternwire_protocol::{Epoch, MailboxId, Params, Round, codec};

use crate::rig::{ROUND, Rig, params};

/// Requests that the test puts to the entry itself, and their responses.
struct Counter {
    rig: Rig,
    responses: BTreeMap<RequestId, Vec<Response>>,
}

impl Counter {
    fn new(max_batch: u32) -> Self {
        let mut rig = Rig::with(1, Params { max_batch, witness_loops: 0, ..params() }, 5, 1);
        rig.world.with(rig.phones, |phones, _| phones.set_awake(|_, _| false));
        rig.run_into_round(ROUND / 4);
        Self { rig, responses: BTreeMap::new() }
    }

    fn packet(&mut self, round: Round) -> Bytes {
        let (roster, key) = (&self.rig.roster, HybridSecret::from_seed([1; 32]).public());
        let (batch, relays, mailboxes) =
            (roster.batch(0, round), &roster.cascades[0], roster.mailbox_count());
        let route = Route { batch, first: 0, relays, mailboxes, mailbox: MailboxId(0), key: &key };
        build(&roster.params, &route, &[], self.rig.world.rng()).take_packet().into()
    }

    fn submit(&mut self, origin: u64, round: Round, packet: Bytes) -> RequestId {
        self.ask(origin, false, &Request::Submit { epoch: self.rig.roster.epoch, round, packet })
    }

    fn ask(&mut self, origin: u64, crowded: bool, request: &Request) -> RequestId {
        let id = RequestId(u64::MAX - self.responses.len() as u64);
        let (origin, bytes) = (Origin(origin), codec::encode(request));
        self.responses.insert(id, Vec::new());
        self.call(|relay, io| {
            relay.handle(Input::Request { request: id, origin, crowded, bytes }, io)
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

    /// Has the entry close this round in a call whose responses the test can see.
    fn close_round(&mut self) {
        self.rig.world.pause(self.rig.at(0), ROUND * 2);
        self.rig.run_into_round(ROUND / 8);
        self.call(|relay, io| _ = relay.poll(io));
    }

    fn is_accepted(&self, id: RequestId) -> bool {
        matches!(self.responses[&id].first(), Some(Response::Accepted(_)))
    }

    fn declined(&self, id: RequestId) -> Option<Decline> {
        match self.responses[&id][..] {
            [Response::Declined(why, _)] => Some(why),
            _ => None,
        }
    }
}

#[test]
fn an_entry_declines_what_it_cant_carry_before_it_acknowledges_anything() {
    let mut counter = Counter::new(100);
    let (now, epoch) = (counter.rig.round(), counter.rig.roster.epoch);
    let (good, early) = (counter.packet(now), counter.packet(now + 1));
    let cases = [
        (epoch, now - 1, good.clone(), Decline::WrongRound),
        (epoch, now + 2, good.clone(), Decline::WrongRound),
        (Epoch(9), now, good.clone(), Decline::WrongEpoch),
        (epoch, now, good.slice(1..), Decline::Invalid),
        (epoch, now, early.clone(), Decline::Invalid),
    ];
    let asked = cases.map(|(epoch, round, packet, why)| {
        (counter.ask(1, false, &Request::Submit { epoch, round, packet }), why)
    });
    let (good, early) = (counter.submit(1, now, good), counter.submit(1, now + 1, early));
    counter.close_round();
    asked.into_iter().for_each(|(id, why)| assert_eq!(counter.declined(id), Some(why)));
    assert!(counter.is_accepted(good) && counter.responses[&early].is_empty());
    counter.close_round();
    assert!(counter.is_accepted(early));
}

#[test]
fn a_flood_from_one_address_crowds_out_only_itself() {
    let mut counter = Counter::new(20);
    let round = counter.rig.round();
    let mut send = |origin| {
        let packet = counter.packet(round);
        counter.submit(origin, round, packet)
    };
    let mut flood: Vec<_> = (0..100).map(|_| send(0)).collect();
    let phones: Vec<_> = (1..=15).map(&mut send).collect();
    flood.extend((0..100).map(|_| send(0)));
    counter.close_round();
    assert!(phones.iter().all(|id| counter.is_accepted(*id)));
    let busy = flood.iter().filter(|id| counter.declined(**id) == Some(Decline::Busy)).count();
    assert_eq!((flood.iter().filter(|id| counter.is_accepted(**id)).count(), busy), (5, 195));
}

#[test]
fn a_crowded_entry_takes_a_packet_and_has_the_answer_when_it_said() {
    let mut counter = Counter::new(100);
    let (epoch, round) = (counter.rig.roster.epoch, counter.rig.round());
    let (bytes, other) = (counter.packet(round), counter.packet(round));
    let packet = packet_digest(0, &bytes);
    let submitted = counter.ask(1, true, &Request::Submit { epoch, round, packet: bytes });
    let [Response::Taken { wait_ms }] = counter.responses[&submitted][..] else {
        panic!("{:?}", counter.responses[&submitted]);
    };
    let early = counter.ask(1, true, &Request::Collect { epoch, round, packet });
    assert!(matches!(counter.responses[&early][..], [Response::Taken { .. }]));
    counter.rig.world.run_for(Duration::from_millis(wait_ms.into()));
    let collected = counter.ask(1, true, &Request::Collect { epoch, round, packet });
    let [Response::Accepted(acceptance), Response::Answered(one)] =
        &counter.responses[&collected][..]
    else {
        panic!("{:?}", counter.responses[&collected]);
    };
    let roster = &counter.rig.roster;
    check_acceptance(roster, packet, acceptance).unwrap();
    check_answered(roster, acceptance, (&one.returned, &one.path, &one.answer)).unwrap();
    let packet = packet_digest(0, &other);
    assert!(check_acceptance(roster, packet, acceptance).is_err());
    let stranger = counter.ask(1, false, &Request::Collect { epoch, round, packet });
    assert_eq!(counter.declined(stranger), Some(Decline::Unknown));
}

#[test]
fn an_answer_that_nobody_has_collected_is_held_for_ten_rounds() {
    let mut counter = Counter::new(100);
    let (epoch, round) = (counter.rig.roster.epoch, counter.rig.round());
    let bytes = counter.packet(round);
    let collect = Request::Collect { epoch, round, packet: packet_digest(0, &bytes) };
    counter.ask(1, true, &Request::Submit { epoch, round, packet: bytes });
    counter.rig.run(10);
    let late = counter.ask(1, true, &collect);
    assert!(matches!(counter.responses[&late][..], [_, Response::Answered(_)]));
    counter.rig.run(1);
    let again = counter.ask(1, true, &collect);
    assert_eq!(counter.declined(again), Some(Decline::Unknown));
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
        assert_eq!((whole.lists.drain(..).len(), whole.back.lists.drain(..).len()), (6, 6));
        assert_eq!(whole, *bare);
        counter.rig.run(10);
    }
}
