//! Whatever befell a server, it ends up where the others are.

use lanternwire_protocol::Epoch;
use lanternwire_trial::{Node, Role};

use crate::Simulation;

/// Enough for a few calls to addresses that don't answer.
const PATIENCE_ROUNDS: u64 = 20;

impl Simulation {
    /// The servers that a fault has left without the newest directory, or without keys, although
    /// every fault has ended, other than gateways'.
    pub(crate) fn stragglers(&mut self) -> Vec<String> {
        let cast = self.stage.cast.clone();
        let newest = self.stage.recorder.with(|record| record.epochs().into_keys().next_back());
        let lasting = cast.plan.faults.iter().filter(|fault| fault.end.is_none());
        let lost = Vec::from_iter(lasting.flat_map(|fault| &fault.nodes));
        let has_healed = lost.iter().all(|node| node.role == Role::Gateway);
        let Some(newest) = newest.filter(|_| has_healed) else { return Vec::new() };
        let hit = cast.plan.nodes().filter(|node| cast.plan.faults_of(*node).next().is_some());
        let hit = hit.filter(|node| !lost.contains(&node));
        let mut behind: Vec<(Node, &str)> = hit.map(|node| (node, "")).collect();
        for _ in 0..PATIENCE_ROUNDS {
            behind
                .retain_mut(|(node, why)| self.lacks(*node, newest).map(|it| *why = it).is_some());
            if behind.is_empty() {
                break;
            }
            self.world.run_for(cast.plan.params.round());
            self.apply_faults();
        }
        behind.iter().map(|(node, why)| format!("{node} never caught up: it lacks {why}")).collect()
    }

    fn lacks(&self, node: Node, newest: Epoch) -> Option<&'static str> {
        let epoch = match node.role {
            Role::Relay => "newest_epoch",
            Role::Witness => "document",
            Role::Authority | Role::Gateway | Role::Mailbox => "epoch",
            _ => return None,
        };
        let status = self.world.status(self.nodes[&node]);
        if status[epoch].as_u64() < Some(newest.0) {
            return Some("the newest directory");
        }
        (status["ready"] == false).then_some("its keys or its peers' records")
    }
}
