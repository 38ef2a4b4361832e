//! Connections to an entry that break, fail, or are never made.

use std::collections::BTreeSet;

use lanternwire_client::{Config, Ending, Event, Phones};
use lanternwire_machine::{Action, CallId, Duration, Input, Io, Machine};
use lanternwire_protocol::wire::{Request, Response};
use lanternwire_protocol::{Round, codec};
use lanternwire_world::Place;

use crate::rig::{Rig, params};

#[derive(Clone, Copy, Default)]
struct Trouble {
    /// No connection is ever made for the first round's packets.
    full_port: bool,
    /// The first answer is lost with its connection.
    breaks: bool,
    failed_collects: usize,
}

/// Phones behind a troubled network.
struct Line {
    phones: Phones,
    trouble: Trouble,
    connecting: BTreeSet<CallId>,
    /// Each packet's round, and the time at which it was sent.
    submits: Vec<(Round, Duration)>,
    collects: Vec<Duration>,
    first_answered: usize,
}

impl Line {
    fn intercept(&mut self, io: &mut Io) {
        let (now, mut ended) = (io.now.steady.0, Vec::new());
        io.actions.retain(|action| match action {
            Action::Call { call, bytes, .. } => match codec::decode(bytes) {
                Ok(Request::Submit { round, .. }) => {
                    self.submits.push((round, now));
                    let first = round == self.submits[0].0;
                    !(self.trouble.full_port && first && self.connecting.insert(*call))
                }
                Ok(Request::Collect { .. }) => {
                    self.collects.push(now);
                    let fails = self.collects.len() <= self.trouble.failed_collects;
                    ended.extend(fails.then_some(*call));
                    !fails
                }
                _ => true,
            },
            Action::Withdraw(call) => {
                ended.extend(self.connecting.take(call));
                true
            }
            _ => true,
        });
        ended.into_iter().for_each(|call| self.phones.handle(Input::Ended { call }, io));
        let is_first = |event: &Event| matches!(event, Event::Ended { id, ending: Ending::Answered, .. } if id.number == 0);
        self.first_answered += self.phones.events().filter(is_first).count();
    }
}

impl Machine for Line {
    fn handle(&mut self, input: Input, io: &mut Io) {
        if let Input::Reply { bytes, .. } = &input
            && let Ok(Response::Answered(_)) = codec::decode(bytes)
            && std::mem::take(&mut self.trouble.breaks)
        {
            return;
        }
        self.phones.handle(input, io);
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        let wait = self.phones.poll(io);
        self.intercept(io);
        wait.min(params().round() / 100)
    }

    fn status(&self) -> serde_json::Value {
        self.phones.status()
    }
}

/// Gives `phones` one slot each, in one round, and shows `check` what they did.
fn one_slot(phones: u32, trouble: Trouble, check: impl FnOnce(&Line)) {
    let mut rig = Rig::new(params(), 10);
    let delay = params().round() / 100;
    rig.world.set_delay(delay..=delay);
    let config = Config { phones, ..Config::new(rig.coalition.network.clone()) };
    let line = rig.world.add(Place::default(), move |io| {
        let (connecting, submits, collects) = Default::default();
        Phones::open(config.clone(), io).map(|mut phones| {
            phones.set_awake(|_, _| false);
            Line { phones, trouble, connecting, submits, collects, first_answered: 0 }
        })
    });
    rig.until(60, "the phones connect", |rig| rig.world.get(line).unwrap().phones.ready());
    rig.run(10);
    rig.world.with(line, |line, io| {
        let round = line.phones.round(io.now).unwrap() + 2;
        line.phones.set_awake(move |slot, _| slot.round == round);
    });
    rig.run(20);
    check(rig.world.get(line).unwrap());
}

#[test]
fn phones_that_could_not_connect_in_their_round_come_back_spread_over_the_next() {
    one_slot(200, Trouble { full_port: true, ..Trouble::default() }, |line| {
        let (first, again) = line.submits.split_at(200);
        assert!(line.connecting.is_empty() && again.len() == 200);
        assert!(again.iter().all(|(round, _)| *round == first[0].0 + 1));
        let (began, round) = (again[0].1, params().round());
        assert!(again[199].1 - began <= round * 87 / 100);
        for fifth in 0..4 {
            let times = began + round * fifth / 5..began + round * (fifth + 1) / 5;
            let count = again.iter().filter(|(_, at)| times.contains(at)).count();
            assert!((25..75).contains(&count), "{count} in fifth {fifth}");
        }
    });
}

#[test]
fn a_failed_collect_is_made_again_while_the_packet_is_tried_elsewhere() {
    for (failed_collects, submits) in [(0, 1), (2, 2)] {
        one_slot(1, Trouble { breaks: true, failed_collects, ..Trouble::default() }, |line| {
            assert_eq!((line.submits.len(), line.first_answered), (submits, 1));
            assert_eq!(line.collects.len(), failed_collects + 1);
            let usual = params().round() / 8..params().round() * 4 / 5;
            assert!(line.collects.windows(2).all(|two| usual.contains(&(two[1] - two[0]))));
        });
    }
}

#[test]
fn collects_that_always_fail_come_to_an_end() {
    let trouble = Trouble { breaks: true, failed_collects: usize::MAX, ..Trouble::default() };
    // Six visits, and one more if they are over before a witness says that the batch is back.
    one_slot(1, trouble, |line| assert!((6..=7).contains(&line.collects.len())));
}
