//! Checks on what honest relays send, which only a view of every link allows.
//!
//! A relay signs one receipt and one return for a batch unless it has lost its disk. After any
//! start it is asked about its last batches. With its disk whole it must show its receipt at once,
//! so that receipt was synced. With its disk lost it must come to show a receipt, a notice or a
//! refusal, provided that a sound neighbour has a copy.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lanternwire_machine::{Bytes, Duration, Input, Machine};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{BatchId, Digest, Evidence, NodeId, Receipt, Signed, bulk, codec};
use lanternwire_trial::{Cast, Node, Role};
use lanternwire_world::{Passing, Via};

use crate::Simulation;

/// The batches that are remembered for each relay.
const RECENT: usize = 6;
/// The rounds between two questions about a batch.
const ASK_ROUNDS: u64 = 3;

pub struct Tap {
    cast: Arc<Cast>,
    names: BTreeMap<lanternwire_world::Node, Node>,
    relays: BTreeMap<Node, Relay>,
    findings: BTreeSet<String>,
    /// One message often goes to many in a row, and is read once.
    last: Option<(lanternwire_world::Node, Bytes)>,
}

#[derive(Default)]
struct Relay {
    lost_disk: bool,
    restarted: bool,
    acknowledged: BTreeMap<BatchId, Acknowledged>,
    /// Batches that it has yet to answer for, with the neighbours that hold a copy.
    owed: BTreeMap<BatchId, BTreeSet<Node>>,
    next_question: Duration,
}

struct Acknowledged {
    receipt: Digest,
    returned: Option<Digest>,
    /// The neighbours that have passed the receipt on.
    copies: BTreeSet<Node>,
}

impl Tap {
    pub fn new(cast: Arc<Cast>) -> Self {
        let honest = cast.plan.nodes_of(Role::Relay).filter(|node| cast.plan.is_honest(*node));
        let relays = honest.map(|node| (node, Relay::default())).collect();
        Self { cast, relays, names: BTreeMap::new(), findings: BTreeSet::new(), last: None }
    }

    pub fn name(&mut self, place: lanternwire_world::Node, node: Node) {
        self.names.insert(place, node);
    }

    pub fn lost_disk(&mut self, node: Node) {
        self.relays.entry(node).and_modify(|relay| relay.lost_disk = true);
    }

    pub fn restarted(&mut self, node: Node, now: Duration) {
        let Some(relay) = self.relays.get_mut(&node) else { return };
        (relay.restarted, relay.next_question) = (true, now);
        let recent = relay.acknowledged.iter().map(|(batch, one)| (*batch, one.copies.clone()));
        relay.owed = recent.collect();
    }

    pub fn see(&mut self, passing: &Passing) {
        let is_same = |(from, bytes): &(_, Bytes)| {
            *from == passing.from && std::ptr::eq(&bytes[..], &passing.bytes[..])
        };
        if passing.via != Via::Link || self.last.as_ref().is_some_and(is_same) {
            return;
        }
        self.last = Some((passing.from, passing.bytes.clone()));
        let sender = self.names.get(&passing.from).filter(|node| self.relays.contains_key(node));
        let Some(&sender) = sender else { return };
        let id = self.cast.id(sender).expect("relays have ids");
        match bulk::decode(passing.bytes).expect("an honest relay's messages decode") {
            Message::Batch(batch) => self.see_receipts(sender, batch.receipts.iter().rev().take(2)),
            Message::Progress(progress) => {
                self.see_receipts(sender, progress.receipts.iter().map(|(one, _)| one));
            }
            Message::Answers(answers) => {
                let own = answers.back.returns.last().filter(|one| one.signer == id);
                own.inspect(|own| self.see_return(sender, &own.body.batch, own.digest()));
            }
            Message::Trail(trail) => {
                let shown = trail.receipts.iter().any(|one| one.signer == id);
                self.see_trail(sender, &trail.batch, shown);
            }
            Message::Evidence(evidence) => self.see_evidence(sender, id, &evidence),
            _ => {}
        }
    }

    fn relay(&mut self, node: Node) -> &mut Relay {
        self.relays.get_mut(&node).expect("only honest relays are followed")
    }

    fn see_receipts<'a>(&mut self, sender: Node, all: impl Iterator<Item = &'a Signed<Receipt>>) {
        let mut own_hop = None;
        for receipt in all {
            let (batch, hop) = (receipt.body.batch, receipt.body.hop.index());
            let signer = self.cast.node(receipt.signer);
            let Some(relay) = signer.and_then(|node| self.relays.get_mut(&node)) else { continue };
            if signer == Some(sender) {
                own_hop = Some(hop);
                let digest = receipt.digest();
                let new = Acknowledged { receipt: digest, returned: None, copies: BTreeSet::new() };
                if relay.acknowledged.entry(batch).or_insert(new).receipt != digest
                    && !relay.lost_disk
                {
                    self.findings.insert(format!("{sender} signed two receipts for {batch}"));
                }
                if relay.acknowledged.len() > RECENT {
                    relay.acknowledged.pop_first();
                }
            } else if own_hop.is_some_and(|own| own.abs_diff(hop) == 1) {
                relay.acknowledged.entry(batch).and_modify(|one| _ = one.copies.insert(sender));
            }
        }
    }

    fn see_return(&mut self, sender: Node, batch: &BatchId, digest: Digest) {
        let relay = self.relay(sender);
        let first =
            relay.acknowledged.get_mut(batch).map(|one| *one.returned.get_or_insert(digest));
        if first.is_some_and(|first| first != digest) && !relay.lost_disk {
            self.findings.insert(format!("{sender} signed two returns for {batch}"));
        }
    }

    /// A trail ends a relay's answer to a question.
    fn see_trail(&mut self, sender: Node, batch: &BatchId, shown: bool) {
        let relay = self.relay(sender);
        let was_owed = (shown || !relay.lost_disk) && relay.owed.remove(batch).is_some();
        if was_owed && !shown {
            self.findings
                .insert(format!("{sender} sent its receipt for {batch} before syncing it"));
        }
    }

    fn see_evidence(&mut self, sender: Node, id: NodeId, evidence: &Evidence) {
        let relay = self.relay(sender);
        let settled = match evidence {
            Evidence::Receipt(one) if one.signer == id => one.body.batch,
            Evidence::Notice(one) if one.signer == id && relay.lost_disk => one.body.batch,
            Evidence::Refusal(one) if one.signer == id && relay.lost_disk => one.body.batch,
            _ => return,
        };
        relay.owed.remove(&settled);
    }

    pub fn findings(&self) -> Vec<String> {
        let plan = &self.cast.plan;
        let sound =
            |node: &Node| !self.relays[node].restarted && plan.faults_of(*node).count() == 0;
        let mut all: Vec<String> = self.findings.iter().cloned().collect();
        for (node, relay) in self.relays.iter().filter(|(node, _)| !plan.stays_dead(**node)) {
            let owed = relay.owed.iter().find(|(_, copies)| copies.iter().any(sound));
            all.extend(owed.map(|(batch, _)| format!("{node} never answered for {batch}")));
        }
        all
    }
}

impl Simulation {
    /// Asks each restarted relay, in an honest witness's name, about what it has yet to answer for.
    pub(crate) fn question_relays(&mut self) {
        let (cast, now) = (self.stage.cast.clone(), self.world.elapsed());
        let mut questions = Vec::new();
        for (node, relay) in &mut self.tap.borrow_mut().relays {
            if relay.next_question <= now && !relay.owed.is_empty() {
                relay.next_question = now + cast.plan.params.rounds(ASK_ROUNDS);
                questions.extend(relay.owed.keys().map(|batch| (*node, *batch)));
            }
        }
        let witness = cast.plan.nodes_of(Role::Witness).find(|node| cast.plan.is_honest(*node));
        let Some(from) = witness.and_then(|node| cast.id(node)) else { return };
        for (node, batch) in questions {
            let bytes = codec::encode(&Message::WantTrail(batch));
            self.world.with(self.nodes[&node], |relay, io| {
                relay.handle(Input::Peer { from, bytes }, io);
            });
        }
    }
}
