//! The gateway: the only server that phones talk to. A seat runs any number, and its witness is one.
//! See `docs/spec/gateways.md`.
//!
//! A gateway is believed in nothing and acknowledges nothing. It keeps nothing that a restart loses for
//! good, and no relay learns a caller's address from it.
//!
//! | Part | Job |
//! | --- | --- |
//! | `service` | Gives each request to the part that serves it. A witness embeds this |
//! | `entries` | Passes packets to the cascades' entries, and their responses back |
//! | `forwards` | Puts a request to a relay or the witness, once for all who ask it |
//! | `demand` | Counts the packets that it is offered, for the seats to set the width by |
//! | `timestamps` | Has witnesses sign the time over its callers' nonces |
//! | `downloads` | Sends long responses, with addresses taking turns |

mod demand;
mod downloads;
mod entries;
mod forwards;
mod service;
mod timestamps;

use lanternwire_follower::Follower;
use lanternwire_machine::{Action, Duration, Input, Io, Machine, NodeId, Now};
use lanternwire_protocol::wire::{Decline, Message};
use lanternwire_protocol::{
    Epoch, FromGateway, GatewayCertificate, Identity, Network, Round, Signed, bulk, codec,
};
use serde::{Deserialize, Serialize};

pub use demand::Demand;
pub use service::{Caller, Service, Totals};
pub use timestamps::LISTS_A_ROUND;

const UNCERTIFIED: &str = "The key that certified it holds no seat, so no other server lets it in. \
                           Have the seat's present authority certify it again.";
const UNHEARD: &str = "It hears from too few witnesses to tell phones the time. Check that it can \
                       reach their link ports.";

#[derive(Clone, Debug)]
pub struct Config {
    pub network: Network,
    pub identity: Identity,
    pub certificate: Signed<GatewayCertificate>,
}

/// A gateway that is no witness.
pub struct Gateway {
    follower: Follower,
    service: Service,
    /// The key that has certified it.
    authority: NodeId,
    now: Now,
}

/// Totals are counted since this start. A flag is 0 or 1, so that it is a metric too.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "role", rename = "gateway")]
pub struct Status {
    pub round: Round,
    pub epoch: Epoch,
    /// The name of the seat that has certified it.
    pub seat: Option<String>,
    pub witnesses_heard: usize,
    pub draining: u8,
    /// What is wrong, and what to do about it.
    pub problems: Vec<String>,
    #[serde(flatten)]
    pub totals: Totals,
}

impl Gateway {
    /// Its disk holds only copies of the directories and keys.
    pub fn open(config: Config, io: &mut Io) -> Self {
        let Config { network, identity, certificate } = config;
        io.actions.push(Action::Credential(codec::encode(&certificate)));
        Self {
            follower: Follower::open(network, identity.id(), io),
            authority: certificate.signer,
            service: Service::new(identity, Some(certificate)),
            now: io.now,
        }
    }

    pub fn follower(&self) -> &Follower {
        &self.follower
    }

    /// Sends new callers to other gateways, and finishes the requests that it holds.
    pub fn drain(&mut self) {
        self.service.drain();
    }

    pub fn is_drained(&self) -> bool {
        self.service.is_drained()
    }

    fn seat(&self) -> Option<&lanternwire_protocol::Seat> {
        let mut seats = self.follower.newest().seats.iter().map(|seat| &seat.body);
        seats.find(|seat| seat.authority == self.authority)
    }

    pub fn describe(&self) -> Status {
        let (follower, seat) = (&self.follower, self.seat());
        let problems = [
            follower.outdated(),
            seat.is_none().then(|| UNCERTIFIED.to_owned()),
            (seat.is_some() && !follower.hears_most_witnesses(self.now))
                .then(|| UNHEARD.to_owned()),
        ];
        Status {
            round: follower.round(self.now),
            epoch: follower.newest().epoch,
            seat: seat.map(|seat| seat.name.clone()),
            witnesses_heard: follower.pongs(self.now).count(),
            draining: self.service.is_draining().into(),
            problems: problems.into_iter().flatten().collect(),
            totals: self.service.totals(),
        }
    }
}

impl Machine for Gateway {
    fn handle(&mut self, input: Input, io: &mut Io) {
        let witness = self.seat().map(|seat| seat.witness);
        let Self { follower, service, .. } = self;
        match input {
            Input::Request { request, origin, crowded, scarce, bytes } => {
                let caller = Caller { request, origin, crowded, scarce };
                match (service.take(caller, &bytes, follower, io), witness) {
                    (Some(left), Some(witness)) => {
                        service.forward(caller, (witness, &left), follower, io)
                    }
                    (Some(_), None) => {
                        io.finish(request, follower.decline(Decline::Closed, io.now))
                    }
                    (None, _) => {}
                }
            }
            Input::Peer { from, bytes } => {
                let message = bulk::decode(&bytes).ok();
                let left = message.and_then(|one| service.hear(from, one, follower, io));
                left.and_then(|message| follower.handle(from, message, io));
            }
            Input::Reply { call, bytes } => follower.hear_reply(call, &bytes, io),
            Input::Credential { .. }
            | Input::Rate { .. }
            | Input::Gone(_)
            | Input::Underway { .. }
            | Input::Piece { .. }
            | Input::Ended { .. }
            | Input::Done(_) => {}
        }
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        self.now = io.now;
        if let Some((round, packets)) = self.service.demand.count(false, &self.follower, io.now)
            && let Some(seat) = self.seat()
        {
            let said = Message::FromGateway(FromGateway::Demand(round, packets));
            io.send(seat.witness, codec::encode(&said));
        }
        self.follower.poll(io).min(self.service.poll(&mut self.follower, io))
    }

    fn status(&self) -> serde_json::Value {
        serde_json::to_value(self.describe()).expect("a status is plain data")
    }
}
