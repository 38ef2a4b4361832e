//! What a wake, a first start and a month of visits take, both ways with TLS, with nine seats and 40 newsrooms.
//!
//! Only 15 relays run, and batches are tiny. So each response is counted as it would be with 300 relays, and batches of 4,096.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use lanternwire_client::Pace;
use lanternwire_founding::Spec;
use lanternwire_machine::Duration;
use lanternwire_protocol::wire::{Request, Response};
use lanternwire_protocol::{Epoch, Params, codec};
use lanternwire_transport::http::{HANDSHAKE_BYTES, REQUEST_FRAMING, RESPONSE_FRAMING};
use lanternwire_world::{Fate, Handle, Via};

use crate::month::{RELAY_BYTES, kind};
use crate::rig::{Phone, Rig, params};

const RELAYS: usize = 15;
const MISSING: usize = 300 - RELAYS;
/// A relay's id, key and port, and a host's name of 24 letters.
const NEW_RELAY_BYTES: usize = 98;
const PATH_BYTES: usize = 12 * 32;

const TERM: u64 = 64;
const RUN: Duration = Duration::from_secs(25);

fn at_full_size(response: &Response) -> usize {
    match response {
        Response::Delta(delta) if delta.base > Epoch(0) => MISSING * RELAY_BYTES,
        Response::Delta(_) | Response::Directory(_) => MISSING * NEW_RELAY_BYTES,
        Response::Accepted(_) | Response::Answered(_) => PATH_BYTES,
        _ => 0,
    }
}

/// Starts the phone just after a draw, and has it active for so long. Gives its bytes, and its confirmed packets.
fn wake(rig: &mut Rig, phone: Handle<Phone>, time: Duration) -> (usize, usize) {
    rig.world.kill(phone);
    let epoch = |rig: &Rig| rig.world.status(rig.node(rig.relays[0]))["epoch"].clone();
    let before = epoch(rig);
    rig.until(2 * TERM, "a draw", |rig| epoch(rig) != before);
    rig.run(rig.params.lead_rounds + 2);
    let bytes = Rc::new(RefCell::new(BTreeMap::<String, usize>::new()));
    let (counted, mut calls) = (bytes.clone(), BTreeMap::new());
    rig.world.watch(move |passing| {
        let (kind, more) = match passing.via {
            Via::Request(id) if passing.from == phone.0 => {
                calls.insert(id, false);
                (kind(&codec::decode::<Request>(passing.bytes).unwrap()), REQUEST_FRAMING)
            }
            Via::Response(id) if let Some(is_later) = calls.get_mut(&id) => {
                let response: Response = codec::decode(passing.bytes).unwrap();
                let framing = RESPONSE_FRAMING[usize::from(std::mem::replace(is_later, true))];
                (kind(&response), at_full_size(&response) + framing)
            }
            _ => return Fate::Pass,
        };
        *counted.borrow_mut().entry(kind).or_default() += passing.bytes.len() + more;
        Fate::Pass
    });
    rig.world.start(phone).unwrap();
    rig.world.with(phone, |one, io| {
        one.phones.set_pace(Pace::Active { until: Some(io.now.steady + time) }, io.now)
    });
    rig.world.run_for(time);
    let calls = rig.phone(phone).calls.iter().map(|(site, how, _)| format!("{site} {how:?}"));
    let handshakes = BTreeSet::from_iter(calls).len() * HANDSHAKE_BYTES.iter().sum::<usize>();
    let (bytes, packets) = (bytes.take(), rig.phone(phone).waits().len());
    let all = handshakes + bytes.values().sum::<usize>();
    println!("{all} bytes for {packets} packets: {handshakes} in handshakes, and {bytes:?}");
    (all, packets)
}

#[test]
fn a_wake_a_first_start_and_a_month_of_visits_stay_within_their_bytes() {
    let Params { round_ms, slot_rounds, .. } = Params::default();
    let params = Params { round_ms, slot_rounds, epoch_rounds: TERM, lanes: 3, ..params() };
    let mut rig = Rig::of(Spec::named(params, 9, RELAYS, 40), BTreeMap::new());
    let phone = rig.add_phones(1);
    let first = wake(&mut rig, phone, RUN);
    let run = wake(&mut rig, phone, RUN);
    let visit = wake(&mut rig, phone, Duration::from_secs(180) + RUN);
    assert_eq!([first.1, run.1, visit.1], [6, 6, 39]);
    // A day has new keys for 49 mailboxes, and two new cards. One visit in 17 meets a draw.
    let news = 49 * 180 + 2 * 1800 + 4 * 300 * RELAY_BYTES / 17;
    let month = 30 * (4 * run.0 + 4 * visit.0 + news);
    println!("{month} bytes a month");
    assert!(run.0 <= 60_000 && first.0 <= 130_000);
    assert!(month <= 28_000_000, "a month is over its aim");
}
