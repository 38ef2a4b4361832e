//! The data that a phone uses when it is awake for 1% of the time, on a network of full size.
//!
//! The time for which it sleeps is cut short: an hour is an epoch and a day a key period, as by
//! default, but each has far fewer rounds. The time for which it is awake is not.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use lanternwire_client::Event;
use lanternwire_founding::Spec;
use lanternwire_machine::Connection;
use lanternwire_protocol::wire::{Request, Response};
use lanternwire_protocol::{Params, codec};
use lanternwire_transport::http::{HANDSHAKE_BYTES, REQUEST_FRAMING, RESPONSE_FRAMING};
use lanternwire_world::{Fate, Node, Via};

use crate::rig::{Phone, Rig};

const MOST_MB: f64 = 30.0;

/// Twenty-seven runs of 32 seconds are 1% of a day. Short runs cost the most, since each starts afresh.
const RUNS: u64 = 27;
const RUN_ROUNDS: u64 = 8;
const HOUR_ROUNDS: u64 = 18;

/// Forty newsrooms that each sign a card a month make 1.3 a day. This day has two, before these runs.
const NEW_CARDS_BEFORE: [u64; 2] = [6, 14];

/// What the simulator leaves out. A segment's IPv6 and TCP headers are counted for it and for its
/// acknowledgement. A connection takes seven segments to open and close, and a look-up of both families.
const HEADERS: usize = 72;
const SEGMENT: usize = 1280 - HEADERS;
const CONNECTION: usize = 7 * HEADERS + 400;

/// What each relay adds to a draw's delta.
pub const RELAY_BYTES: usize = 35;

type Bytes = Rc<RefCell<BTreeMap<String, usize>>>;

pub fn kind(message: &impl std::fmt::Debug) -> String {
    format!("{message:?}").chars().take_while(char::is_ascii_alphabetic).collect()
}

fn on_wire(len: usize) -> usize {
    len + 2 * HEADERS * len.div_ceil(SEGMENT)
}

/// The bytes of the connections that one run has opened.
fn connection_bytes(phone: &Phone) -> usize {
    let is_new = |(at, (site, connection, _)): &(usize, &(_, _, _))| {
        !matches!(connection, Connection::Shared(_))
            || !phone.calls[..*at].iter().any(|old| (&old.0, &old.1) == (site, connection))
    };
    let each = CONNECTION + HANDSHAKE_BYTES.map(on_wire).iter().sum::<usize>();
    phone.calls.iter().enumerate().filter(is_new).count() * each
}

/// Each delta is counted as if it had the `missing` relays too.
fn count_bytes(rig: &mut Rig, phone: Node, missing: usize) -> Bytes {
    let (bytes, mut calls) = (Bytes::default(), BTreeMap::new());
    let counted = bytes.clone();
    rig.world.watch(move |passing| {
        let add = |kind: String, len: usize| *counted.borrow_mut().entry(kind).or_default() += len;
        match passing.via {
            Via::Request(id) if passing.from == phone => {
                let request: Request = codec::decode(passing.bytes).unwrap();
                calls.insert(id, false);
                add(kind(&request), on_wire(passing.bytes.len() + REQUEST_FRAMING));
            }
            Via::Response(id) if let Some(is_later) = calls.get_mut(&id) => {
                let response: Response = codec::decode(passing.bytes).unwrap();
                let more =
                    usize::from(matches!(response, Response::Delta(_))) * missing * RELAY_BYTES;
                let framing = RESPONSE_FRAMING[usize::from(std::mem::replace(is_later, true))];
                add(kind(&response), on_wire(passing.bytes.len() + more + framing));
            }
            _ => {}
        }
        Fate::Pass
    });
    bytes
}

#[test]
fn a_phone_that_is_awake_for_one_percent_of_a_month_uses_at_most_30_mb() {
    check_a_month(10);
}

#[test]
#[ignore = "a measurement, which takes minutes"]
fn and_no_more_with_all_300_relays_running() {
    check_a_month(300);
}

/// One newsroom has never opened its desk, as some won't have.
fn check_a_month(relays: usize) {
    let day = 24 * HOUR_ROUNDS;
    let params = Params {
        epoch_rounds: HOUR_ROUNDS,
        key_rounds: day,
        keep_rounds: 30 * day,
        list_rounds: 2 * HOUR_ROUNDS,
        slot_rounds: Params::default().slot_rounds,
        round_ms: Params::default().round_ms,
        ..crate::rig::params()
    };
    let mut rig = Rig::of(Spec::named(params, 9, relays, 40), BTreeMap::new());
    rig.world.kill(rig.desks[39]);
    // The day that is counted must have a midnight, when every mailbox's key changes.
    rig.run(3 * HOUR_ROUNDS);
    let phone = rig.phones(1);
    let (bytes, mut answered) = (count_bytes(&mut rig, phone.0, 300 - relays), 0);
    let (keys, mut fetched) = (|| bytes.borrow().get("Keys").copied(), Vec::new());
    for run in 0..RUNS {
        if NEW_CARDS_BEFORE.contains(&run) {
            rig.world.with(rig.desks[run as usize], |desk, _| desk.0.keys_mut().rotate());
        }
        rig.world.kill(phone);
        rig.run(day / RUNS - RUN_ROUNDS);
        rig.world.start(phone).unwrap();
        let before = keys();
        rig.run(RUN_ROUNDS);
        *bytes.borrow_mut().entry("connections".into()).or_default() +=
            connection_bytes(rig.phone(phone));
        fetched.extend((keys() > before).then_some(run));
        answered += rig.phone(phone).count(|event| matches!(event, Event::Confirmed { .. }));
    }
    let month = 31.0 * bytes.borrow().values().sum::<usize>() as f64 / 1e6;
    println!("{month:.1} MB a month. A day has {answered} packets, and {:?}", bytes.borrow());
    assert!(answered >= 9, "a third of its runs must carry a packet");
    assert!(fetched.len() > NEW_CARDS_BEFORE.len(), "keys came only in runs {fetched:?}");
    assert!(month <= MOST_MB, "it uses too much");
}
