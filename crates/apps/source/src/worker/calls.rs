//! A machine's calls, as the host's `fetch` makes them.
//!
//! The browser chooses the connections and checks certificates by the Web PKI, so neither a
//! session nor a site's key has any say in those.

use std::collections::BTreeMap;

use lanternwire_machine::{Action, Awake, CallId, Connection, Input, Io, Machine};
use lanternwire_protocol::{Digest, Network, Roster};
use lanternwire_transport::Limits;
use lanternwire_transport::http::{Reader, Target, check_head};
use lanternwire_transport::reach::{Contact, Failure};
use wasm_bindgen::prelude::*;

#[wasm_bindgen(js_namespace = host)]
extern "C" {
    fn call(serial: u32, site: &str, path: &str, body: Option<Vec<u8>>);
    #[wasm_bindgen(js_name = hangUp)]
    fn hang_up(serial: u32);
}

pub struct Calls {
    network: Digest,
    limits: Limits,
    serial: u32,
    open: BTreeMap<u32, Call>,
    /// The machine has yet to be told that these are over.
    pub ended: Vec<CallId>,
    pub contact: Contact,
}

struct Call {
    id: CallId,
    connection: Connection,
    reader: Reader,
    /// What it fails of if it ends now. `None` once it has been answered.
    failure: Option<Failure>,
}

impl Calls {
    pub fn new(network: &Network) -> Self {
        let (serial, open, ended, contact) = Default::default();
        let limits = Limits::new(&Roster::founding(network).params);
        Self { network: network.id(), limits, serial, open, ended, contact }
    }

    pub fn perform(&mut self, action: Action) {
        match action {
            Action::Call { call: id, to, connection, bytes } => {
                self.close(|_, other| other.id == id);
                let Some(Target { path, body }) = Target::of(self.network, &bytes) else {
                    return self.ended.push(id);
                };
                let reader = Reader::new(self.limits.responses_to(&bytes));
                let failure = Some(Failure::NoConnection);
                self.serial += 1;
                self.open.insert(self.serial, Call { id, connection, reader, failure });
                let site = format!("https://{}{}", to.authority(), to.path);
                call(self.serial, &site, &path, body.map(Vec::from));
            }
            Action::HangUp(id) => drop(self.close(|_, call| call.id == id)),
            Action::EndSession(session) => {
                let cut = self.close(|_, call| call.connection == Connection::Shared(session));
                self.ended.extend(cut);
            }
            Action::LargestBatch(packets) => self.limits.make_room(packets),
            other => unreachable!("only a server would {other:?}"),
        }
    }

    pub fn hear_head(&mut self, serial: u32, status: u16, media_type: &str) {
        let Some(call) = self.open.get_mut(&serial) else { return };
        call.failure = Some(Failure::NoAnswer);
        if let Err(head) = check_head(status, Some(media_type.as_bytes())) {
            call.failure = Some(Failure::of(head, Failure::NoAnswer));
            self.end(serial);
        }
    }

    pub fn hear(&mut self, serial: u32, mut bytes: &[u8], machine: &mut impl Machine, io: &mut Io) {
        let Some(call) = self.open.get_mut(&serial) else { return };
        loop {
            match call.reader.next(&mut bytes) {
                Ok(Some(bytes)) => {
                    call.failure = None;
                    self.contact.answered(io.now.awake);
                    machine.handle(Input::Reply { call: call.id, bytes }, io);
                }
                Ok(None) if call.reader.held() == 0 => return,
                Ok(None) => {
                    self.contact.arriving(io.now.awake);
                    return machine.arriving(call.id, call.reader.held(), io);
                }
                Err(_) => {
                    call.failure = call.failure.and(Some(Failure::Foreign));
                    return self.end(serial);
                }
            }
        }
    }

    pub fn end(&mut self, serial: u32) {
        let over = self.close(|other, _| other == serial);
        self.ended.extend(over);
    }

    pub fn forget_network(&mut self, now: Awake) {
        self.contact = Contact::since(now);
    }

    fn close(&mut self, is_it: impl Fn(u32, &Call) -> bool) -> Vec<CallId> {
        let close = |(serial, call): (u32, Call)| {
            hang_up(serial);
            call.failure.into_iter().for_each(|failure| self.contact.failed(failure));
            call.id
        };
        self.open.extract_if(.., |serial, call| is_it(*serial, call)).map(close).collect()
    }
}
