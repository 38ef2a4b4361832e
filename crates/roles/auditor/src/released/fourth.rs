//! Rules 4, under which repairs reordered cascades to part their cuts, every pair's rest was long,
//! and pleas had an allowance.

use lanternwire_directory::steps::{Current, Judge, Parting, Rulebook, rationed_repair, spread};
use lanternwire_directory::{Candidate, Conduct, Item, Ledger, Record, Rest};
use lanternwire_protocol::{Cascade, Digest, NodeId, Round, Rules};

#[derive(Debug)]
pub(crate) struct Fourth;

impl Rulebook for Fourth {
    fn rules(&self) -> Rules {
        Rules::FOURTH
    }

    super::fifth::by_stated_version!();

    fn admits(&self, item: &Item) -> bool {
        Current.admits(item) && !matches!(item, Item::Loss(_))
    }

    /// A relay drew on its allowance once for a spell, and took a long rest alone if none was left.
    fn plead(&self, judge: &Judge, rest: Rest, relay: NodeId, record: &mut Record) {
        let settled = judge.settle(relay, record);
        settled.answered = judge.ledger.epoch();
        let params = &judge.ledger.roster().settings();
        match judge.is_watched(relay) || Conduct::spend(&mut settled.restored, judge.now, params) {
            true => judge.watch(relay, record),
            false => record.rests.resting.push(rest.alone(relay)),
        }
    }

    fn rest(&self, judge: &Judge, rest: Rest, record: &mut Record) {
        rest.ends().for_each(|end| _ = judge.settle(end, record));
        record.rests.resting.push(rest);
    }

    fn repair(
        &self,
        ledger: &Ledger,
        record: &mut Record,
        from: &[Candidate],
        starts: Round,
        seed: &Digest,
    ) -> Vec<Cascade> {
        rationed_repair(
            ledger,
            record,
            from,
            (starts, seed),
            |running, most, from, arrivals, cuts, seed| {
                let parting = Parting::new(cuts);
                parting.sift(spread(running, most, from, arrivals, (cuts, &parting), seed))
            },
        )
    }
}
