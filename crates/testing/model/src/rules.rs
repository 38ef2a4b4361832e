//! What honest hops and witnesses must do, and what enemies and faults may.

use crate::state::{Journal, Relay, Said};
use crate::witnesses::silent;
use crate::{Cascade, Rule, State};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Signs a statement and holds it in memory.
    Hold(u8, Said),
    Sync(u8),
    Send(u8, Said),
    /// A notice or refusal reaches this hop from the next.
    Tell(u8),
    Die(u8),
    /// `misled` is a clock that says that the round has not begun.
    Restart {
        hop: u8,
        disk: Disk,
        misled: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    Current,
    BeforeReturn,
    BeforeReceipt,
    Empty,
}

impl Cascade {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// Work comes before any timer, and timers before the witnesses' deadline. This is the
    /// model's one assumption about time: a running hop answers within a round.
    pub(crate) fn owed_steps(&self, state: &State) -> Vec<Step> {
        let steps = self.relays_steps(state);
        if !steps.is_empty() || !state.accepted() || state.has_verdict() {
            return steps;
        }
        silent(state).into_iter().map(|hop| Step::Send(hop, Said::Silent)).collect()
    }

    /// Witnesses go on asking after a verdict, so this holds whether or not there is one.
    pub(crate) fn reports_running_hop(&self, state: &State) -> bool {
        let is_running = |hop: &u8| !state.relay(*hop).hostile && !state.relay(*hop).dead;
        silent(state).iter().any(is_running)
            && (!self.keeps(Rule::WitnessesWait) || self.relays_steps(state).is_empty())
    }

    fn relays_steps(&self, state: &State) -> Vec<Step> {
        let running = || state.honest().filter(|(_, relay)| !relay.dead);
        let work: Vec<Step> = running().flat_map(|(hop, one)| self.work(state, hop, one)).collect();
        if !work.is_empty() {
            return work;
        }
        let timers: Vec<_> =
            running().filter_map(|(hop, one)| self.timer(state, hop, one)).collect();
        let first = timers.iter().map(|(rounds, _)| *rounds).min();
        timers
            .into_iter()
            .filter(|(rounds, _)| Some(*rounds) == first)
            .map(|(_, step)| step)
            .collect()
    }

    fn work(&self, state: &State, hop: u8, relay: &Relay) -> Vec<Step> {
        let mut steps = Vec::new();
        let unsent = |said: &Said| !state.sent.contains(&(hop, *said));
        let ready = if self.keeps(Rule::SyncFirst) { relay.disk } else { relay.memory };
        let ready = ready.receipt.into_iter().chain(ready.returned).filter(unsent);
        steps.extend(ready.map(|said| Step::Send(hop, said)));
        steps.extend((relay.disk != relay.memory).then_some(Step::Sync(hop)));

        let refuses = relay.late_start && self.keeps(Rule::RefuseAfterStart)
            || relay.lost_key && self.keeps(Rule::KeyCheck);
        let boot = relay.boot;
        if relay.memory.receipt.is_none() {
            for input in offered(state, hop) {
                let receipt = Said::Receipt { boot, input, output: input && !relay.lost_key };
                let refusal = Some(Said::Refusal).filter(unsent).map(|said| Step::Send(hop, said));
                steps.extend(if refuses { refusal } else { Some(Step::Hold(hop, receipt)) });
            }
        } else if let Some(Said::Receipt { boot, .. }) = relay.memory.receipt
            && (boot == relay.boot || !self.keeps(Rule::SealOwnOnly))
            && relay.memory.returned.is_none()
            && !relay.late_start
        {
            let answers: Vec<bool> = match hop == state.exit() {
                true => vec![true],
                // Answers are checked against their sender's receipt.
                false if state.receipts(hop + 1).next().is_none() => Vec::new(),
                false => state.returns(hop + 1).map(|(_, _, given)| given).collect(),
            };
            let returned = |taken| Step::Hold(hop, Said::Return { boot, taken, given: taken });
            steps.extend(answers.into_iter().map(returned));
        }
        let next = state.relays.get(usize::from(hop) + 1);
        if !relay.told && next.is_some_and(|next| next.told && !next.dead) {
            steps.push(Step::Tell(hop));
        }
        steps
    }

    /// The notice that a hop will file, and after how many rounds.
    fn timer(&self, state: &State, hop: u8, relay: &Relay) -> Option<(u8, Step)> {
        if relay.told || relay.memory.returned.is_some() {
            return None;
        }
        if relay.memory.receipt.is_none() {
            return (hop == 1).then_some((0, Step::Send(hop, Said::Notice(0))));
        }
        if relay.late_start {
            return Some((0, Step::Send(hop, Said::Refusal)));
        }
        // A hostile hop may pass on any receipts that it has, and so has the choice of `ahead`
        // for all the hops before it. The longest wait stands for the rest: each shifts alike.
        let signed = |later: &u8| state.receipts(*later).next().is_some();
        let ahead = (hop + 1..=state.exit()).take_while(signed).count() as u8;
        let rounds = if self.keeps(Rule::Patience) { ahead } else { 0 };
        Some((rounds, Step::Send(hop, Said::Notice(hop + 1))))
    }

    pub(crate) fn free_steps(&self, state: &State) -> Vec<Step> {
        let mut steps = Vec::new();
        for (hop, relay) in (0..).zip(&state.relays) {
            if relay.hostile {
                let new = lies(state, hop).filter(|said| !state.sent.contains(&(hop, *said)));
                steps.extend(new.map(|said| Step::Send(hop, said)));
            } else if state.crashes_left > 0 && !relay.dead {
                steps.push(Step::Die(hop));
                for disk in [Disk::Current, Disk::BeforeReturn, Disk::BeforeReceipt, Disk::Empty] {
                    steps.extend([false, true].map(|misled| Step::Restart { hop, disk, misled }));
                }
            }
        }
        steps
    }

    pub(crate) fn apply(&self, mut state: State, step: Step) -> State {
        let (Step::Hold(hop, _)
        | Step::Sync(hop)
        | Step::Send(hop, _)
        | Step::Tell(hop)
        | Step::Die(hop)
        | Step::Restart { hop, .. }) = step;
        let relay = &mut state.relays[usize::from(hop)];
        match step {
            Step::Hold(_, said @ Said::Receipt { .. }) => relay.memory.receipt = Some(said),
            Step::Hold(_, said) => relay.memory.returned = Some(said),
            Step::Sync(_) => relay.disk = relay.memory,
            Step::Tell(_) => relay.told = true,
            Step::Send(_, said) => {
                relay.told |= matches!(said, Said::Notice(_) | Said::Refusal);
                state.sent.insert((hop, said));
            }
            Step::Die(_) => (relay.dead, relay.crashed) = (true, true),
            Step::Restart { disk, misled, .. } => self.restart(relay, disk, misled),
        }
        state.crashes_left -= u8::from(matches!(step, Step::Die(_) | Step::Restart { .. }));
        state
    }

    fn restart(&self, relay: &mut Relay, disk: Disk, misled: bool) {
        relay.disk = match disk {
            Disk::Current => relay.disk,
            Disk::BeforeReturn => Journal { returned: None, ..relay.disk },
            Disk::BeforeReceipt | Disk::Empty => Journal::default(),
        };
        relay.lost_disk |= disk != Disk::Current;
        relay.misled |= misled;
        relay.lost_key |= disk == Disk::Empty;
        relay.boot += u8::from(self.keeps(Rule::BootIds));
        (relay.memory, relay.late_start) = (relay.disk, !misled);
        (relay.crashed, relay.told) = (true, false);
    }
}

/// The batches that a hop could be given.
fn offered(state: &State, hop: u8) -> Vec<bool> {
    match hop.checked_sub(1) {
        None => vec![true, false],
        Some(before) => state.receipts(before).map(|(_, _, output)| output).collect(),
    }
}

/// All that a hostile hop can sign and have an honest one take, up to two of each kind.
fn lies(state: &State, hop: u8) -> impl Iterator<Item = Said> {
    let mut all = Vec::new();
    if state.receipts(hop).count() < 2 {
        for input in offered(state, hop) {
            all.extend([input, false].map(|output| Said::Receipt { boot: 0, input, output }));
        }
    }
    let answered = hop == state.exit() || state.returns(hop + 1).next().is_some();
    if answered && state.receipts(hop).next().is_some() {
        all.extend([true, false].map(|given| Said::Return { boot: 0, taken: true, given }));
    }
    if hop < state.exit() && !state.relay(hop + 1).hostile {
        all.push(Said::Notice(hop + 1));
    }
    all.into_iter()
}
