//! Rules 3, under which nobody was watched, and what repairs made lasted until the draw.

use std::collections::BTreeSet;

use lanternwire_directory::steps::{Judge, Parting, Rulebook, deal, is_own_refusal, spread};
use lanternwire_directory::{Candidate, Conduct, Cut, Item, Ledger, Record, Rest};
use lanternwire_protocol::{Cascade, Digest, Epoch, Evidence, NodeId, Round, Rules, Silence};

use super::Fourth;

#[derive(Debug)]
pub(crate) struct Third;

impl Rulebook for Third {
    fn rules(&self) -> Rules {
        Rules::THIRD
    }

    super::fifth::by_stated_version!();

    fn admits(&self, item: &Item) -> bool {
        Fourth.admits(item)
    }

    fn voids(&self, answer: &Evidence, silence: &Silence) -> bool {
        !is_own_refusal(answer, silence) && lanternwire_evidence::voids(answer, silence)
    }

    /// A relay's disputes before the round `watched` were taken for the one that it had answered for.
    fn plead(&self, judge: &Judge, rest: Rest, relay: NodeId, record: &mut Record) {
        if record.rests.settled(relay).is_some_and(|one| rest.round < one.watched) {
            return;
        }
        let settled = judge.settle(relay, record);
        settled.watched = rest.round + Rest::ROUNDS;
        if !Conduct::spend(&mut settled.restored, judge.now, &judge.ledger.roster().settings()) {
            record.rests.resting.push(rest.alone(relay));
        }
    }

    fn rest(&self, judge: &Judge, rest: Rest, record: &mut Record) {
        rest.ends().for_each(|end| judge.settle(end, record).watched = Round(0));
        record.rests.resting.push(rest);
    }

    fn is_of_last_draw(&self, _: &Ledger, _: Epoch) -> bool {
        true
    }

    fn cut_epochs(&self) -> u64 {
        u64::MAX
    }

    fn draw(&self, from: Vec<Candidate>, cuts: &[Cut], seed: &Digest) -> Vec<Cascade> {
        deal(from, cuts, seed)
    }

    fn repair(
        &self,
        ledger: &Ledger,
        record: &mut Record,
        from: &[Candidate],
        _: Round,
        seed: &Digest,
    ) -> Vec<Cascade> {
        let (running, most) = (&ledger.roster().cascades, record.term.drawn.len());
        let parting = Parting::new(&record.cuts);
        spread(running, most, from, &BTreeSet::new(), (&record.cuts, &parting), seed)
    }
}
