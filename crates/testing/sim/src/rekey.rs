//! Seats that change their keys, as `docs/guides/coalition.md` has their operators do it.

use lanternwire_machine::{Duration, Input, Machine, Origin, RequestId};
use lanternwire_protocol::wire::Request;
use lanternwire_protocol::{Change, codec};
use lanternwire_trial::{FaultKind, Node, Role};

use crate::Simulation;

impl Simulation {
    /// Submits each petition until a document has it, and then starts the seat's new servers.
    pub(crate) fn rekey(&mut self, time: Duration) {
        let cast = self.stage.cast.clone();
        let begun = |node: &Node| {
            cast.plan.faults_of(*node).any(|one| one.kind == FaultKind::Rekey && one.start <= time)
        };
        let waiting = cast.plan.nodes_of(Role::Authority).filter(|node| !cast.is_rekeyed(*node));
        for authority in waiting.filter(begun) {
            let (index, petition) = (authority.index as usize, cast.petition(authority));
            let is_listed = self.stage.recorder.with(|record| {
                record
                    .documents
                    .values()
                    .any(|one| one.certified.directory.seats[index] == petition)
            });
            if is_listed {
                cast.rekey(authority);
                self.replace(authority);
                self.replace(Role::Witness.node(authority.index));
                // Each starts again with a new certificate.
                cast.plan.gateways_of(authority).for_each(|gateway| self.crash_after(gateway, 0));
            } else if time < cast.plan.duration() {
                self.submit(Change::Seat(petition));
            }
        }
    }

    pub(crate) fn submit(&mut self, change: Change) {
        let bytes = codec::encode(&Request::Change(Box::new(change)));
        let (request, origin) = (RequestId(u64::MAX), Origin(u64::MAX));
        let input = Input::Request { request, origin, crowded: false, scarce: false, bytes };
        for (_, witness) in self.nodes.iter().filter(|(node, _)| node.role == Role::Witness) {
            if !self.world.is_paused(*witness) {
                self.world.with(*witness, |witness, io| witness.handle(input.clone(), io));
            }
        }
    }

    /// A new server takes the old one's address, with an empty disk.
    fn replace(&mut self, node: Node) {
        let (handle, id) = (self.nodes[&node], self.cast().id(node).expect("a seat has keys"));
        self.crash_after(node, 0);
        self.world.kill(handle);
        self.world.set_id(handle, id);
        *self.world.disk(handle) = Default::default();
    }
}
