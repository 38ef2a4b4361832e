//! Callers that put a test's own requests to gateways, and keep what they are told.

use std::collections::BTreeMap;

use lanternwire_crypto::HybridSecret;
use lanternwire_machine::{CallId, Connection, Duration, Input, Io, Machine, Rng, Site};
use lanternwire_protocol::packet::{Route, Sent, build, packet_digest};
use lanternwire_protocol::wire::{Decline, Request, Response, TryKind, Upload};
use lanternwire_protocol::{MailboxId, Roster, Round, codec};
use lanternwire_world::{Handle, Place, World};

/// One address. Like a phone, it follows `Pending` for a packet with a `Collect` at the same site.
#[derive(Default)]
pub struct Caller(BTreeMap<CallId, Log>);

struct Log {
    site: Site,
    collect: Option<Request>,
    heard: Vec<Response>,
}

#[derive(Clone, Copy)]
pub struct Call(Handle<Caller>, CallId);

/// Added to a call's id for each request that follows it up.
const AGAIN: u64 = 1 << 32;

impl Caller {
    pub fn add(world: &mut World) -> Handle<Self> {
        world.add(Place::default(), |_| Ok::<_, String>(Self::default()))
    }
}

impl Machine for Caller {
    fn handle(&mut self, input: Input, io: &mut Io) {
        let Input::Reply { call, bytes } = input else { return };
        let log = self.0.get_mut(&CallId(call.0 % AGAIN)).expect("it has made the call");
        let response = codec::decode(&bytes).expect("a gateway's response decodes");
        if let (Response::Declined(Decline::Pending, _), Some(next)) = (&response, &log.collect) {
            io.call(CallId(call.0 + AGAIN), log.site.clone(), Connection::Own, codec::encode(next));
        }
        log.heard.push(response);
    }

    fn poll(&mut self, _: &mut Io) -> Duration {
        Duration::from_secs(60)
    }

    fn status(&self) -> serde_json::Value {
        serde_json::Value::Null
    }
}

impl Call {
    pub fn new(world: &mut World, from: Handle<Caller>, site: Site, request: &Request) -> Self {
        let collect = match request {
            Request::Submit(Upload { batch, packet, .. }) => {
                Some(Request::Collect { batch: *batch, packet: packet_digest(0, packet) })
            }
            Request::Collect { .. } => Some(request.clone()),
            _ => None,
        };
        let call = world.with(from, |caller, io| {
            let call = CallId(caller.0.len() as u64);
            io.call(call, site.clone(), Connection::Own, codec::encode(request));
            caller.0.insert(call, Log { site, collect, heard: Vec::new() });
            call
        });
        Self(from, call.expect("a caller is never stopped"))
    }

    /// Every response so far.
    pub fn heard(self, world: &World) -> &[Response] {
        &world.get(self.0).expect("a caller is never stopped").0[&self.1].heard
    }

    /// The same, without those that only say to wait.
    pub fn told(self, world: &World) -> Vec<Response> {
        let is_wait = |one: &Response| {
            matches!(
                one,
                Response::Status(_) | Response::Stopped | Response::Declined(Decline::Pending, _)
            )
        };
        self.heard(world).iter().filter(|one| !is_wait(one)).cloned().collect()
    }
}

/// An empty packet for a round of cascade 0, which its mailbox can't open.
pub fn junk_packet(roster: &Roster, mailbox: MailboxId, round: Round, rng: &mut Rng) -> Sent {
    let key = HybridSecret::from_seed([1; 32]).public().curve();
    let (batch, relays) = (roster.batch(0, round), &roster.cascades[0]);
    let mailboxes = roster.mailbox_count();
    let route = Route { batch, first: 0, relays, mailboxes, mailbox, key: &key };
    build(&roster.params, &route, &[], rng)
}

/// A slot's first try.
pub fn upload_of(sent: &Sent) -> Upload {
    Upload { batch: sent.batch, kind: TryKind::Own, packet: sent.packet(0).into() }
}
