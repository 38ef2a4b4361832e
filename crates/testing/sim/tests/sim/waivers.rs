//! What a kept seed may break by chance. Each waiver takes one cause out of a run's record, for the
//! batches, relays and seats that met it, and the rest must pass.

use lanternwire_protocol::{Round, Schedule};
use lanternwire_sim::Simulation;
use lanternwire_trial::{
    BatchKey, Behaviour, Cargo, FaultKind, Leg, Node, Record, Report, Role, Run,
};

/// A seat that has restarted waits this long for its peers to say how it has voted.
const SITTING_OUT_ROUNDS: u64 = 8;

/// Finishes a run, and gives the promises that it broke for any other cause than this.
pub fn broken_but_for(cause: &str, simulation: &mut Simulation) -> Vec<String> {
    let mut broken = simulation.finish().broken;
    let (kind, left) = simulation.read(|run| {
        let mut record = run.record.clone();
        let kind = take_out(cause, run, &mut record);
        (kind, Run::new(run.cast, &record, run.zero_ms).check().broken)
    });
    if left.iter().all(|one| Report::kind_of(one) != kind) {
        broken.retain(|one| Report::kind_of(one) != kind);
    }
    broken
}

/// Returns the kind of promise that the cause breaks.
fn take_out(cause: &str, run: &Run, record: &mut Record) -> &'static str {
    let is_away = |node, batch: &BatchKey| {
        !run.is_sound(node, batch.round..batch.round + Schedule::DELIVERY_ROUNDS)
    };
    match cause {
        "five lost disks" => forget_lost_lists(run, record),
        "restarted seats that sit out" => sit_out(run, record),
        "garbled answers that never return" => {
            pardon(Behaviour::GarbleAnswer, run, record, |_, batch| !has_returned(run, batch))
        }
        // It shows that receipt to the nearest honest hop before it.
        "a second receipt that reaches nobody" => {
            pardon(Behaviour::Equivocate, run, record, |cheat, batch| {
                let before = run.relays_of(batch).take_while(|node| *node != cheat);
                let shown = before.filter(|node| run.cast.plan.is_honest(*node)).last();
                shown.or(run.relays_of(batch).nth(1)).is_some_and(|node| is_away(node, batch))
            })
        }
        "lists that only a hostile entry has" => {
            pardon(Behaviour::Stonewall, run, record, |cheat, batch| {
                let relays = Vec::from_iter(run.relays_of(batch));
                relays[0] == cheat && is_away(relays[1], batch) && !has_returned(run, batch)
            })
        }
        "harm to a hostile client alone" => {
            pardon(Behaviour::AckThenDrop, run, record, |cheat, batch| {
                let tries = run.record.batches.get(batch).copied().unwrap_or_default();
                run.record.cheats[&cheat].harmed == 1 && tries.delivered == tries.accepted
            })
        }
        _ => panic!("no waiver is called {cause:?}"),
    }
}

/// Forgets each cheat of one kind that no witness has a proof against, if all its offences were hidden.
fn pardon(
    behaviour: Behaviour,
    run: &Run,
    record: &mut Record,
    is_hidden: impl Fn(Node, &BatchKey) -> bool,
) -> &'static str {
    let batch = |cheat, round: Round| {
        let directory = &run.running(round)?.certified.directory;
        let (cascade, _) = directory.place_of(run.cast.id(cheat)?)?;
        Some(BatchKey { epoch: directory.epoch, cascade, round, part: 0 })
    };
    record.cheats.retain(|cheat, _| {
        let own = run.record.offences.iter().filter(|(node, _)| node == cheat);
        let mut batches = own.map(|(_, round)| batch(*cheat, *round));
        run.cast.plan.hostile[cheat].behaviour != behaviour
            || run.record.proofs.keys().any(|(relay, _)| relay == cheat)
            || batches.clone().next().is_none()
            || !batches.all(|batch| batch.is_some_and(|batch| is_hidden(*cheat, &batch)))
    });
    "cheats that escaped"
}

fn has_returned(run: &Run, batch: &BatchKey) -> bool {
    let relays = Vec::from_iter(run.relays_of(batch));
    let last = Leg { batch: *batch, cargo: Cargo::Answers, from: relays[1], to: relays[0] };
    run.record.crossings.get(&last).is_some_and(|crossing| crossing.taken_ms.is_some())
}

/// Forgets the packets without a fate whose batch came back, and whose five relays all lost their
/// disks before a verdict was due. A batch that stalled needs no lists for its verdict.
fn forget_lost_lists(run: &Run, record: &mut Record) -> &'static str {
    for (batch, tries) in &mut record.batches {
        let rounds = batch.round..batch.round + Schedule::VERDICT_ROUNDS;
        let has_lost = |relay| {
            run.cast.plan.faults_of(relay).any(|fault| {
                let at_ms = run.zero_ms + fault.start.as_millis() as u64;
                fault.kind.loses_disk() && rounds.contains(&run.cast.round_at(at_ms))
            })
        };
        if has_returned(run, batch) && run.relays_of(batch).all(has_lost) {
            tries.accepted = tries.delivered;
        }
    }
    "accepted packets lost without a verdict"
}

/// Counts a seat that has restarted as down while it sits out, which lasts until each seat that was
/// down at its start is back.
fn sit_out(run: &Run, record: &mut Record) -> &'static str {
    let all = run.record.outages.iter().map(|((node, kind, from), to)| (*node, *kind, *from..*to));
    let stops = all.filter(|(node, kind, _)| node.role == Role::Authority && kind.stops());
    for (seat, _, down) in stops.clone() {
        let others = stops.clone().map(|(.., other)| other).filter(|it| it.contains(&down.end));
        let least = down.end + SITTING_OUT_ROUNDS * run.cast.plan.params.round_ms;
        let until = others.map(|other| other.end).fold(least, Ord::max);
        record.outage(seat, FaultKind::Partition, down.end, Some(until));
    }
    "epochs that ran over"
}

#[test]
fn a_waiver_covers_no_cheat_that_escapes_for_another_cause() {
    for (behaviour, cause) in [
        ("garble_answer", "garbled answers that never return"),
        ("equivocate", "a second receipt that reaches nobody"),
        ("stonewall", "lists that only a hostile entry has"),
        ("ack_then_drop", "harm to a hostile client alone"),
    ] {
        let cheat =
            format!("adversary = [{{ role = 'relay', behaviour = '{behaviour}', count = 1 }}]");
        let left = left_after(cause, &cheat, |record| {
            record.proofs.clear();
            record.documents.values_mut().for_each(|one| one.expelled.clear());
        });
        assert!(left.contains("cheats that escaped"), "{cause}");
    }
}

#[test]
fn a_waiver_covers_no_loss_behind_four_lost_disks_nor_an_epoch_that_runs_over_long_after_a_restart()
{
    let wipe = "fault = [{ at_s = 9, kind = 'wipe_disk', role = 'relay', count = 4 }]";
    let lose = |record: &mut Record| record.batches.first_entry().unwrap().get_mut().accepted += 1;
    assert!(left_after("five lost disks", wipe, lose).contains("lost without a verdict"));

    let restart = "fault = [{ at_s = 9, kind = 'restart', role = 'authority', count = 2 }]";
    let go_on = |record: &mut Record| {
        record.backlog.values_mut().for_each(|one| one.as_of.0 = one.as_of.0 + 40);
    };
    assert!(left_after("restarted seats that sit out", restart, go_on).contains("ran over"));
}

#[test]
fn the_waiver_for_five_lost_disks_covers_only_a_batch_that_came_back() {
    let wipe = "fault = [{ at_s = 9, kind = 'wipe_disk', role = 'relay', count = 10 }]";
    for came_back in [true, false] {
        let left = left_after("five lost disks", wipe, |record| {
            let (batch, tries) = record.batches.iter_mut().next().unwrap();
            tries.accepted += 1;
            record
                .crossings
                .retain(|leg, _| came_back || (leg.batch, leg.cargo) != (*batch, Cargo::Answers));
        });
        assert_eq!(left.contains("lost without a verdict"), !came_back, "{left}");
    }
}

/// What a small run's doctored record still breaks with a cause taken out.
fn left_after(cause: &str, more: &str, doctor: impl FnOnce(&mut Record)) -> String {
    let mut simulation = Simulation::of(&format!(
        r#"name = "waiver"
        seed = 1
        duration_s = 24
        network = {{ relays = 10, authorities = 4, newsrooms = 1, round_ms = 4000, epoch_rounds = 15 }}
        traffic = {{ phones = 24, rate = 3 }}
        {more}"#
    ));
    while simulation.step() {}
    simulation.stage.recorder.with(doctor);
    broken_but_for(cause, &mut simulation).concat()
}
