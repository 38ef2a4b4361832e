use std::collections::BTreeSet;
use std::convert::Infallible;

use lanternwire_crypto::{Identity, NodeId};
use rand::SeedableRng;
use serde_json::json;

use super::*;

const NETWORK: Digest = Digest([1; 32]);
const LIMIT: usize = 64 << 10;
const KEY_SEED: Secret = Secret([3; 32]);

fn server() -> Identity {
    Identity::from_seed([2; 32])
}

fn key() -> SealKey {
    SealKey::new(NETWORK, &server(), &KEY_SEED)
}

/// Everything that waits, taken `step` bytes at a time.
fn drain(writer: &mut Writer, step: usize) -> Vec<u8> {
    let (mut all, promised) = (Vec::new(), writer.len());
    while !writer.is_empty() {
        let Ok::<_, Infallible>(_) = writer.write(|bytes| {
            all.extend_from_slice(&bytes[..step.min(bytes.len())]);
            Ok(step.min(bytes.len()))
        });
    }
    assert_eq!(all.len(), promised);
    all
}

/// A connection, and a recording of it.
struct Call {
    caller: Caller,
    callee: Callee,
    rng: Rng,
    step: usize,
    flights: Vec<Vec<u8>>,
}

impl Call {
    fn greeted(seed: u64, step: usize) -> Self {
        let mut rng = Rng::seed_from_u64(seed);
        let caller = Caller::new(NETWORK, "hello".into(), &mut rng);
        let mut call = Self { caller, callee: Callee::new(NETWORK), rng, step, flights: vec![] };
        assert!(matches!(call.up(), Ok(Arrival::Plain(bytes, false)) if bytes == "hello"));
        call
    }

    fn invited(seed: u64, step: usize, key: &SealKey) -> Self {
        let mut call = Self::greeted(seed, step);
        assert_eq!(call.down("welcome".into(), Then::Listen(key)).unwrap().bytes, "welcome");
        call
    }

    fn up(&mut self) -> Result<Arrival, BadFrame> {
        self.flights.push(drain(&mut self.caller.writer, self.step));
        let mut chunks = self.flights.last().unwrap().chunks(self.step);
        chunks.find_map(|mut chunk| self.callee.next(&mut chunk, LIMIT).transpose()).unwrap()
    }

    fn down(&mut self, bytes: Bytes, then: Then) -> Result<Reply, BadFrame> {
        self.callee.respond(bytes, then, &mut self.rng);
        self.flights.push(drain(&mut self.callee.writer, self.step));
        let mut chunks = self.flights.last().unwrap().chunks(self.step);
        chunks.find_map(|mut chunk| self.caller.next(&mut chunk, 1 << 20).transpose()).unwrap()
    }

    fn seal(&mut self, to: NodeId, request: Bytes) -> Option<Envelope> {
        let request = (self.caller.take_invitation()?, to, request);
        let sealed = Sealer::new(NETWORK).seal_all(&[request], &mut self.rng).pop()??;
        self.caller.go_on(sealed, &mut self.rng);
        let Ok(Arrival::Sealed(envelope)) = self.up() else { panic!("it was sealed") };
        Some(envelope)
    }

    /// The exchange for one packet, and then for another on the same call.
    fn whole(seed: u64, step: usize, upload: Bytes, answer: Bytes) -> Self {
        let mut call = Self::invited(seed, step, &key());
        let envelope = call.seal(server().id(), upload.clone()).unwrap();
        assert_eq!(call.callee.unseal(open_all(&[envelope]).remove(0).unwrap()), upload);
        let rest = [("taken".into(), Then::Hold), (Bytes::new(), Then::Hold), (answer, Then::Keep)];
        for (bytes, then) in rest {
            assert_eq!(call.down(bytes.clone(), then), Ok(Reply { bytes, last: false }));
        }
        for (request, then) in [("again", Then::Listen(&key())), ("another", Then::Close)] {
            call.caller.resume(request.into(), &mut call.rng);
            let last = matches!(then, Then::Close);
            let Ok(Arrival::Plain(bytes, is_sealed)) = call.up() else { panic!("it is plain") };
            assert_eq!((bytes, is_sealed), (request.into(), true));
            assert_eq!(call.down("yes".into(), then), Ok(Reply { bytes: "yes".into(), last }));
        }
        call
    }

    fn usual(seed: u64) -> Self {
        Self::whole(seed, usize::MAX, "packet".into(), "answer".into())
    }
}

#[test]
fn messages_of_any_length_survive_any_splitting_of_the_stream() {
    for (step, len) in [(1, 0), (5, 300), (17, 16 << 10), (1000, (16 << 10) + 1), (70_000, LIMIT)] {
        let message = |len| (0..len).map(|at| at as u8).collect();
        Call::whole(1, step, message(len), message(3 * len));
    }
}

#[test]
fn no_bit_and_no_length_of_any_flight_is_constant() {
    let calls: Vec<_> = (0..64).map(Call::usual).collect();
    for flight in 0..calls[0].flights.len() {
        let all = || calls.iter().map(|call| &call.flights[flight]);
        let lengths: BTreeSet<_> = all().map(Vec::len).collect();
        assert!(lengths.len() > 12, "flight {flight} has the lengths {lengths:?}");
        for at in 0..*lengths.first().unwrap() {
            let (ones, zeros) = all().fold((0, 0), |(a, b), one| (a | one[at], b | !one[at]));
            assert_eq!((ones, zeros), (255, 255), "byte {at} of flight {flight}");
        }
    }
}

#[test]
fn whoever_knows_the_network_reads_the_greeting_and_nothing_after_it() {
    let flights = Call::usual(1).flights;
    let mut up = Reader::new(Secret(NETWORK.0));
    let read = |reader: &mut Reader, at: usize| reader.next(&mut &flights[at][..], LIMIT);
    assert_eq!(read(&mut up, 0).unwrap().unwrap().1, "hello");
    let mut down = Reader::new(up.key().clone());
    assert!(read(&mut down, 1).unwrap().unwrap().1.ends_with(b"welcome"));
    assert!(!read(&mut up, 2).unwrap().unwrap().1.windows(6).any(|part| part == b"packet"));
    assert_eq!(read(&mut down, 3), Err(BadFrame::Foreign));
    assert_eq!(read(&mut up, 6), Err(BadFrame::Foreign));
    assert_eq!(read(&mut Reader::new(Secret([9; 32])), 0), Err(BadFrame::Foreign));
}

#[test]
fn the_keys_that_a_kept_call_holds_open_none_of_its_earlier_messages() {
    let mut call = Call::invited(1, usize::MAX, &key());
    let envelope = call.seal(server().id(), "packet".into()).unwrap();
    call.callee.unseal(open_all(&[envelope]).remove(0).unwrap());
    let before = call.caller.reader.key().clone();
    call.down("answer".into(), Then::Keep).unwrap();
    let opens = |key: &Secret| {
        let mut reader = Reader::new(Secret::default());
        reader.rekey(key.clone());
        reader.next(&mut &call.flights[3][..], LIMIT).is_ok()
    };
    let held = [call.caller.reader.key(), call.callee.writer.key(), call.callee.reader.key()];
    assert!(opens(&before) && !held.into_iter().any(opens));
}

#[test]
fn a_call_that_was_kept_before_any_upload_is_not_sealed() {
    let mut call = Call::greeted(1, usize::MAX);
    call.down("full".into(), Then::Keep).unwrap();
    assert!(!call.caller.is_sealed_to(server().id()) && call.caller.take_invitation().is_none());
    call.caller.resume("hello".into(), &mut call.rng);
    assert!(matches!(call.up(), Ok(Arrival::Plain(_, false))));
    call.down("welcome".into(), Then::Listen(&key())).unwrap();
    call.seal(server().id(), "packet".into()).unwrap();
    assert!(call.caller.is_sealed_to(server().id()) && !call.caller.is_sealed_to(NodeId([1; 32])));
}

#[test]
fn nothing_is_sealed_to_a_key_that_the_server_did_not_sign_for_this_network() {
    let stranger = SealKey::new(NETWORK, &Identity::from_seed([9; 32]), &KEY_SEED);
    let elsewhere = SealKey::new(Digest([9; 32]), &server(), &KEY_SEED);
    let mut sealer = Sealer::new(NETWORK);
    let requests = [key(), stranger, key(), elsewhere].map(|key| {
        let invitation = Call::invited(1, 99, &key).caller.take_invitation().unwrap();
        (invitation, server().id(), Bytes::new())
    });
    let sealed = sealer.seal_all(&requests, &mut Rng::seed_from_u64(1));
    assert_eq!(sealed.iter().map(Option::is_some).collect::<Vec<_>>(), [true, false, true, false]);
}

#[test]
fn a_recorded_upload_opens_on_no_other_connection() {
    let (flights, mut callee) = (Call::usual(1).flights, Callee::new(NETWORK));
    callee.next(&mut &flights[0][..], LIMIT).unwrap();
    callee.respond("welcome".into(), Then::Listen(&key()), &mut Rng::seed_from_u64(2));
    let Ok(Some(Arrival::Sealed(again))) = callee.next(&mut &flights[2][..], LIMIT) else {
        panic!("its mask comes off")
    };
    assert!(open_all(&[again])[0].is_none());
}

#[test]
fn envelopes_open_together_whatever_their_keys_and_a_bad_one_fails_alone() {
    let keys = [key(), SealKey::new(NETWORK, &server(), &Secret([4; 32]))];
    let envelope = |n: u8| {
        let mut call = Call::invited(n.into(), 999, &keys[usize::from(n / 12)]);
        call.seal(server().id(), vec![n].into()).unwrap()
    };
    let mut envelopes: Vec<_> = (0..20).map(envelope).collect();
    envelopes[3].bytes.truncate(40);
    envelopes[15].bytes = [&[0; 8], &envelopes[15].bytes[8..]].concat().into();
    for (n, opened) in (0..).zip(open_all(&envelopes)) {
        assert_eq!(opened.map(|one| one.request[0]), (n != 3 && n != 15).then_some(n));
    }
}

#[test]
fn an_invited_request_must_be_sealed_and_a_first_one_cannot_be() {
    let mut call = Call::invited(1, 99, &key());
    call.caller.writer.push(Kind::Plain, "packet".into(), 1, &mut call.rng);
    assert_eq!(call.up().err(), Some(BadFrame::Foreign));
    let mut call = Call::greeted(1, 99);
    call.caller.writer.push(Kind::Keyed, "packet".into(), 1, &mut call.rng);
    assert_eq!(call.up().err(), Some(BadFrame::Foreign));
}

#[test]
fn a_changed_bit_is_refused_wherever_it_is() {
    let flight = Call::greeted(1, 99).flights.remove(0);
    for bit in 0..8 * flight.len() {
        let mut changed = [&flight[..], &[0; 17 << 10]].concat();
        changed[bit / 8] ^= 1 << (bit % 8);
        assert!(Callee::new(NETWORK).next(&mut &changed[..], LIMIT).is_err(), "bit {bit}");
    }
}

#[test]
fn a_message_one_byte_over_the_limit_is_refused_from_its_header() {
    let flight = Call::greeted(1, 99).flights.remove(0);
    let read = |limit| Callee::new(NETWORK).next(&mut &flight[..SALT + 6], limit).err();
    assert_eq!((read(4), read(5)), (Some(BadFrame::Oversize(4)), None));
}

#[test]
fn the_simulator_charges_what_flights_take_on_average() {
    let calls: Vec<_> = (0..200).map(Call::usual).collect();
    let charged = [
        (request_len(5, true, false), 16),
        (response_len(7, true, true), 2),
        (request_len(6, false, true), 16),
        (response_len(5, false, false), 2),
    ];
    for (flight, (len, slack)) in charged.into_iter().enumerate() {
        let mean = calls.iter().map(|call| call.flights[flight].len()).sum::<usize>() / 200;
        assert!(mean.abs_diff(len) <= slack, "flight {flight}: {mean} and {len}");
    }
}

/// With `WRITE_VECTORS=1` it writes the file.
#[test]
fn the_published_vector_is_what_this_code_makes() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../vectors/channel.json");
    let made = json!({
        "network": hex::encode(NETWORK.0),
        "server": hex::encode(server().id().0),
        "x_wing_seed": hex::encode(KEY_SEED.0),
        "messages": ["hello", "welcome", "packet", "taken", "", "answer", "again", "yes", "another", "yes"],
        "flights": Call::usual(1).flights.iter().map(hex::encode).collect::<Vec<_>>(),
    });
    let made = format!("{made:#}\n");
    if std::env::var_os("WRITE_VECTORS").is_some() {
        std::fs::write(path, &made).unwrap();
    }
    assert_eq!(std::fs::read_to_string(path).unwrap(), made);
}
