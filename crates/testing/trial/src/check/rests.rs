//! Says what led to a rest. No check depends on it.

use lanternwire_protocol::{Epoch, Round};

use super::Run;
use crate::Node;

/// The spells of pleading that are given for one relay.
const SPELLS: usize = 4;

impl Run<'_> {
    /// The grounds in the document that begins a rest, and what each of its relays had last pleaded.
    pub(super) fn why_rested(&self, nodes: &[Node], epoch: Epoch) -> String {
        let (document, mut why) = (self.epochs[&epoch], Vec::new());
        let name = |node: Node| match self.cast.plan.hostile.get(&node) {
            Some(block) => format!("{node} [{}]", block.behaviour),
            None => node.to_string(),
        };
        for (batch, hops) in &document.disputes {
            if let [Some(by), Some(named)] = hops.map(|hop| self.relays_of(batch).nth(hop.index()))
                && (nodes.contains(&by) || nodes.contains(&named))
            {
                let (by, named, [own, other], at_s) =
                    (name(by), name(named), hops, self.seconds(batch.round));
                why.push(format!(
                    "{by} at hop {own} disputed {named} at hop {other} for {at_s:.0} s"
                ));
            }
        }
        for (node, id) in nodes.iter().filter_map(|node| Some((*node, self.cast.id(*node)?))) {
            let last = self.epochs.get(&(epoch - 1));
            let facts = [
                (document.lapsed.contains(&id), "lapsed"),
                (document.suspended.contains(&id), "is suspended"),
                (
                    last.is_some_and(|last| last.resting.iter().any(|pair| pair.contains(&id))),
                    "was in a pair",
                ),
            ];
            why.extend(
                facts.iter().filter(|(holds, _)| *holds).map(|(_, fact)| format!("{node} {fact}")),
            );
            why.extend(self.pleas(node, document.certified.directory.starts));
        }
        why.join(", ")
    }

    /// The newest first.
    fn pleas(&self, node: Node, by: Round) -> Vec<String> {
        let all = self.record.setbacks.range((node, Round(0))..=(node, by));
        let all = Vec::from_iter(all.map(|((_, round), ground)| (*round, ground)));
        let spells = all.chunk_by(|one, next| (one.0 + 1, one.1) == *next);
        let say = |spell: &[(Round, &String)]| {
            let [from, to] = [0, spell.len() - 1].map(|at| self.seconds(spell[at].0));
            format!("{node} pleaded {} from {from:.0} to {to:.0} s", spell[0].1)
        };
        spells.rev().take(SPELLS).map(say).collect()
    }
}
