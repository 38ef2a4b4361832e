//! Obstruction costs the obstructors their places, and honest trouble makes no pair rest.

use lanternwire_machine::{Duration, Input, Machine, Origin, RequestId};
use lanternwire_protocol::packet::packet_len;
use lanternwire_protocol::wire::{Message, Question, Request, Response, TryKind, Upload};
use lanternwire_protocol::{
    BatchId, Directory, Drain, Epoch, Hop, NodeId, Round, Signed, ToGateway, bulk, codec,
};
use lanternwire_sim::{Simulation, run_seeds, threads};
use lanternwire_trial::{Behaviour, HostileRole, Report, Role, Sanctions, Scenario};
use lanternwire_world::{Fate, Node};

fn scenario(name: &str, rounds: u32, more: &str) -> Scenario {
    let text = format!("name = '{name}'\nseed = 12\nduration_s = {}\n{more}", 4 * rounds);
    Scenario::parse(&text).unwrap()
}

fn run(name: &str, rounds: u32, more: &str) -> Report {
    finish(scenario(name, rounds, more))
}

/// The checker fails any run in which two honest relays rest as a pair.
fn finish(scenario: Scenario) -> Report {
    let name = scenario.name.clone();
    let mut simulation = Simulation::new(scenario).unwrap();
    // It would otherwise run on to the next draw.
    simulation.settle_within(Duration::from_secs(160));
    let report = simulation.finish();
    assert_eq!(report.broken, [""; 0], "{name}");
    report
}

/// The same, with the first seed whose draw has hostile relays where they are `wanted`.
fn placed(usual: Scenario, wanted: fn(&Directory, &dyn Fn(NodeId) -> bool) -> bool) -> Scenario {
    let is_wanted = |scenario: &Scenario| {
        let mut simulation = Simulation::new(scenario.clone()).unwrap();
        simulation.run_to(Duration::from_secs(1));
        let cast = simulation.cast();
        let is_hostile = |relay| !cast.plan.is_honest(cast.node(relay).unwrap());
        simulation.read(|run| {
            let first = run.record.documents.values().next().unwrap();
            wanted(&first.certified.directory, &is_hostile)
        })
    };
    (12..).map(|seed| Scenario { seed, ..usual.clone() }).find(is_wanted).unwrap()
}

fn as_entry(first: &Directory, is_hostile: &dyn Fn(NodeId) -> bool) -> bool {
    first.cascades.iter().any(|one| is_hostile(one[0].id) && !is_hostile(one[1].id))
}

/// Two that disputed the same neighbour would make only one pair.
fn apart(first: &Directory, is_hostile: &dyn Fn(NodeId) -> bool) -> bool {
    first.cascades.iter().all(|one| one.iter().filter(|relay| is_hostile(relay.id)).count() <= 1)
}

/// Twelve relays, of which one is a hostile entry.
fn with_entry(behaviour: &str, rounds: u32, more: &str) -> Report {
    let text = network(12) + more + &hostile(behaviour, 1);
    finish(placed(scenario(behaviour, rounds, &text), as_entry))
}

/// The share of slots that were confirmed in the last third of a run.
fn confirmed_at_last(report: &Report) -> f64 {
    let last = &report.series[report.series.len() * 2 / 3..];
    let [confirmed, offered] = last.iter().fold([0, 0], |[confirmed, offered], one| {
        [confirmed + one.confirmed, offered + one.offered]
    });
    confirmed as f64 / offered as f64
}

fn network(relays: u32) -> String {
    format!(
        "network = {{ relays = {relays}, authorities = 4, newsrooms = 1, round_ms = 4000, epoch_rounds = 900 }}\n"
    )
}

fn light(relays: u32) -> String {
    network(relays)
        + "traffic = { phones = 72, rate = 3 }\nparams = { witness_loops = 2, relay_loops = 0 }\n"
}

fn hostile(behaviour: &str, count: u32) -> String {
    format!("adversary = [{{ role = 'relay', behaviour = '{behaviour}', count = {count} }}]\n")
}

#[test]
fn each_obstructor_rests_with_one_honest_relay_at_most_and_the_others_carry_on() {
    for behaviour in ["deaf", "backdate", "notice_and_stall", "quarrel"] {
        let report = run(behaviour, 60, &(light(25) + &hostile(behaviour, 5)));
        assert!((1..=5).contains(&report.sanctions.resting_honest), "{behaviour}");
        assert!(report.carriage.hostile_placed_share < 0.1, "{behaviour}: {:?}", report.carriage);
        assert_eq!(confirmed_at_last(&report), 1.0, "{behaviour}");
    }
}

#[test]
fn a_false_notice_costs_nobody_a_slot_a_link_or_a_place() {
    let report = run("false", 30, &(light(15) + &hostile("false_notice", 3)));
    let Sanctions { cheats, cuts, rested, .. } = &report.sanctions;
    assert_eq!((cheats.len(), cuts.len(), rested.len()), (3, 0, 0));
    assert_eq!(report.packets.first_try_share, 1.0);
}

#[test]
fn a_relay_that_grants_and_stalls_stalls_three_rounds_in_64_at_most_and_loses_nothing() {
    let report = run("stall", 60, &(light(15) + &hostile("grant_and_stall", 3)));
    let stalled = &report.slowness.stalled_rounds;
    assert!(stalled.len() == 3 && stalled.values().all(|rounds| *rounds <= 3), "{stalled:?}");
    assert!(
        report.packets.wait_rounds.max > 3.0 && report.packets.named == 0,
        "{:?}",
        report.packets
    );
}

#[test]
fn an_entry_that_starves_its_cascade_rests_with_its_second_hop_within_rounds() {
    let limits = [("keep_answers", 10), ("unposted", 8), ("idle", 8), ("hoard", 18), ("skim", 14)];
    let is_missed = |(behaviour, rounds): &(&str, u32)| {
        let report = with_entry(behaviour, 20, "traffic = { phones = 72, rate = 3 }\n");
        let Sanctions { rested, resting_honest, .. } = &report.sanctions;
        (rested.len(), *resting_honest) != (1, 1) || rested[0].at_s > f64::from(4 * rounds)
    };
    assert_eq!(Vec::from_iter(limits.into_iter().filter(is_missed)), []);
}

#[test]
fn an_entry_that_keeps_answers_rests_though_there_is_no_other_to_compare_it_with() {
    let text = network(7) + "traffic = { phones = 72, rate = 3 }\n" + &hostile("keep_answers", 1);
    let sanctions = finish(placed(scenario("alone", 40, &text), as_entry)).sanctions;
    assert_eq!((sanctions.rested.len(), sanctions.resting_honest), (1, 1));
}

/// An honest entry may turn phones away too, so one that does is only compared with the others.
#[test]
#[should_panic(expected = r#"it keeps its place: ["idle", "unposted"]"#)]
fn an_entry_that_takes_no_packets_rests_though_there_is_no_better_one_to_compare_it_with() {
    let keeps_its_place = |behaviour: &&str| {
        let text = network(7) + "traffic = { phones = 72, rate = 3 }\n" + &hostile(behaviour, 1);
        let scenario = placed(scenario(behaviour, 40, &text), as_entry);
        let mut simulation = Simulation::new(scenario).unwrap();
        simulation.run_to(Duration::from_secs(160));
        simulation.read(|run| run.record.documents.values().all(|one| one.resting.is_empty()))
    };
    let kept = Vec::from_iter(["idle", "unposted"].into_iter().filter(keeps_its_place));
    assert!(kept.is_empty(), "it keeps its place: {kept:?}");
}

#[test]
fn hostile_gateways_cannot_get_an_honest_entry_disputed() {
    let text = network(15).replace("authorities = 4", "authorities = 10")
        + "traffic = { phones = 144, rate = 3 }\n"
        + &hostile("smear", 3).replace("relay", "gateway");
    assert_eq!(run("smear", 48, &text).sanctions.rested.len(), 0);
}

/// Whether the first cascade's entry has rested within 16 rounds of doing this to what it tells the gateways,
/// which are given by their seats.
fn rests_for(tamper: impl Fn(usize, &ToGateway) -> bool + 'static) -> bool {
    let text = network(15) + "traffic = { phones = 72, rate = 3 }\nparams = { witness_loops = 3 }";
    let mut simulation = Simulation::new(scenario("choosy", 18, &text)).unwrap();
    simulation.run_to(Duration::from_secs(1));
    let first = simulation.read(|run| run.record.epochs()[&Epoch(1)].certified.clone());
    let entry = first.directory.cascades[0][0].id;
    let from = simulation.world.node_of(entry).unwrap();
    let seats = Vec::from_iter((0..4).map(|seat| simulation.node(Role::Witness.node(seat)).0));
    simulation.watch(move |passing| {
        let seat = seats.iter().position(|one| *one == passing.to).filter(|_| passing.from == from);
        match seat.zip(bulk::decode(passing.bytes).ok()) {
            Some((seat, Message::ToGateway(said))) if tamper(seat, &said) => Fate::Lose,
            _ => Fate::Pass,
        }
    });
    simulation.run_to(Duration::from_secs(64));
    simulation.read(|run| {
        run.record
            .documents
            .values()
            .any(|one| one.resting.iter().any(|pair| pair.contains(&entry)))
    })
}

/// Witnesses call other seats for an answer, but only once it is very late.
#[test]
fn an_entry_that_answers_only_through_one_seat_rests() {
    assert!(rests_for(|seat, said| {
        let is_answer = |(_, one): (_, lanternwire_machine::Bytes)| {
            matches!(codec::decode(&one), Ok(Response::Answered(_)))
        };
        seat > 0
            && matches!(said, ToGateway::Responses(_, all) if all.each(usize::MAX).any(is_answer))
    }));
}

/// Whether a cascade is broken up while strangers make `each_ms` requests a millisecond of so many of the
/// four seats. `request` is given its present batch, a packet's length and the call's number.
fn breaks_up(seats: u32, each_ms: f64, request: fn(BatchId, usize, u64) -> Request) -> bool {
    let text = network(15)
        + "traffic = { phones = 72, rate = 3 }\nparams = { witness_loops = 3, max_batch = 200 }";
    let mut simulation = Simulation::new(scenario("hogs", 34, &text)).unwrap();
    simulation.run_to(Duration::from_secs(8));
    let first = simulation.read(|run| run.record.epochs()[&Epoch(1)].certified.clone());
    let roster = first.verify(simulation.cast().network()).unwrap();
    let mut calls = 1 << 62..;
    for _ in 0..30 * 400 {
        simulation.world.run_for(Duration::from_millis(10));
        let batch = roster.batch(0, simulation.cast().round_at(simulation.now_ms()));
        for (seat, call) in (0..seats * (10.0 * each_ms) as u32).zip(&mut calls) {
            let bytes = codec::encode(&request(batch, packet_len(&roster.params, 0), call));
            let (request, origin) = (RequestId(call), Origin(call));
            let gateway = simulation.node(Role::Witness.node(seat % seats));
            simulation.world.with(gateway, |one, io| {
                one.handle(
                    Input::Request { request, origin, crowded: false, scarce: false, bytes },
                    io,
                )
            });
        }
    }
    simulation.read(|run| run.record.epochs().len() > 1)
}

#[test]
fn callers_that_spend_an_entrys_credit_on_junk_cannot_get_it_disputed() {
    let junk = |batch, len, call| {
        Request::Submit(Upload { batch, kind: TryKind::Own, packet: vec![call as u8; len].into() })
    };
    assert_eq!([1, 2, 4].map(|seats| breaks_up(seats, 0.1, junk)), [false; 3]);
}

#[test]
fn nor_can_callers_that_ask_it_more_than_it_will_read() {
    let ask = |batch, _, call| Request::Ask {
        batch: BatchId { round: Round(call % 4096), ..batch },
        hop: Hop::ENTRY,
        question: Question::Verdict,
    };
    assert!(!breaks_up(4, 3.0, ask));
}

/// Each gateway then has one packet's credit, uses that up, and tells the second hop so.
#[test]
fn an_entry_cannot_hide_behind_gateways_that_it_has_left_without_credit() {
    let report = with_entry("strangle", 30, "traffic = { phones = 720, rate = 30 }\n");
    assert_eq!((report.sanctions.rested.len(), report.sanctions.resting_honest), (1, 1));
}

/// A full batch is out for over a round at the second hop, and for less at the fourth.
#[test]
fn an_entry_that_skips_rounds_on_thin_lines_rests_and_no_later_hop_does() {
    let load = "traffic = { phones = 1920, rate = 80, tip_share = 0.01 }\n\
                limits = { relay_mbit_s = 6, rtt_ms = 80 }\n\
                params = { witness_loops = 2 }\n";
    let Sanctions { rested, resting_honest, .. } = with_entry("stutter", 40, load).sanctions;
    assert_eq!((rested.len(), resting_honest), (1, 1));
}

#[test]
fn free_drains_and_setbacks_keep_a_cascade_down_for_few_rounds() {
    for behaviour in ["drain_and_stay", "feign_setback", "obstruct"] {
        let report = run(behaviour, 60, &(light(10) + &hostile(behaviour, 1)));
        let (first, carriage) = (&report.sanctions.rested[0], &report.carriage);
        assert!(first.at_s <= 72.0 && carriage.hostile_placed_share < 0.03, "{first:?}");
    }
}

/// The drain is called off just too late for the next placard, so two closed rounds get empty batches.
#[test]
fn an_entry_is_not_taken_to_neglect_the_rounds_that_a_drain_closed() {
    let text = network(15) + "traffic = { phones = 72, rate = 3 }\nparams = { witness_loops = 3 }";
    let mut simulation = Simulation::new(scenario("called off", 20, &text)).unwrap();
    simulation.run_to(Duration::from_secs(22));
    let cast = simulation.stage.cast.clone();
    let first = simulation.read(|run| run.record.epochs()[&Epoch(1)].certified.clone());
    let (roster, hop) = (first.verify(cast.network()).unwrap(), Hop::new(3).unwrap());
    let [entry, leaver] = [0, 3].map(|at| cast.node(roster.cascades[0][at].id).unwrap());
    let drain = Drain { batch: roster.batch(0, cast.round_at(simulation.now_ms()) + 1), hop };
    let drain = Signed::new(drain, cast.identity(leaver).unwrap());
    let (from, bytes) = (drain.signer, codec::encode(&Message::Drain(Box::new(drain))));
    let link = [leaver, entry].map(|node| Node::from(simulation.node(node)));
    let until = simulation.world.elapsed() + Duration::from_millis(9600);
    simulation.watch(move |passing| match until.checked_sub(passing.at) {
        Some(wait) if [passing.from, passing.to] == link => Fate::Delay(wait),
        _ => Fate::Pass,
    });
    let input = Input::Peer { from, bytes };
    simulation.world.with(simulation.node(entry), |relay, io| relay.handle(input, io));
    simulation.settle_within(Duration::from_secs(40));
    let rested = simulation.finish().sanctions.rested;
    assert!(rested.is_empty(), "{rested:?}");
}

#[test]
fn an_entry_that_is_cut_off_as_it_posts_a_placard_is_not_taken_to_neglect_phones() {
    let text = network(15) + "traffic = { phones = 72, rate = 3 }\nparams = { witness_loops = 3 }";
    let mut simulation = Simulation::new(scenario("blink", 20, &text)).unwrap();
    simulation.run_to(Duration::from_millis(20_500));
    let cast = simulation.stage.cast.clone();
    let five = simulation
        .read(|run| run.record.epochs()[&Epoch(1)].certified.directory.cascades[0].clone());
    simulation.world.partition([simulation.node(cast.node(five[0].id).unwrap()).into()]);
    simulation.run_to(Duration::from_millis(23_500));
    simulation.world.heal();
    simulation.settle_within(Duration::from_secs(40));
    let rested = simulation.finish().sanctions.rested;
    assert!(rested.is_empty(), "{rested:?}");
}

/// Seed 34 gives each message a delay of 33 to 133 ms.
#[test]
fn paths_that_jitter_are_not_taken_for_full_lines() {
    let text = light(15).replace("authorities = 4", "authorities = 9") + &hostile("deaf", 2);
    let mut scenario = Scenario { seed: 34, ..scenario("jitter", 50, &text) };
    scenario.adversaries[0].from_s = 120.0;
    assert_eq!(finish(scenario).sanctions.rested.len(), 2);
}

#[test]
fn a_relay_that_feigns_setbacks_soon_rests_alone_and_again_when_it_is_back() {
    let report = run("feigned", 170, &(light(10) + &hostile("feign_setback", 1)));
    assert_eq!((report.sanctions.rested.len(), report.sanctions.resting_honest), (2, 0));
}

#[test]
fn relays_that_stay_just_under_every_limit_set_no_honest_relays_against_each_other() {
    let report = run("limp", 100, &(light(15) + &hostile("limp", 5)));
    assert_eq!(confirmed_at_last(&report), 1.0);
}

#[test]
fn pauses_restarts_and_partitions_that_break_link_after_link_make_no_pair_rest() {
    for kind in ["pause", "restart", "wipe_disk", "partition"] {
        let fault = format!(
            "fault = [{{ at_s = 9, kind = '{kind}', role = 'relay', count = 3, for_s = 26, every_s = 50, in_turn = true }}]"
        );
        let report = run(kind, 60, &(light(15) + &fault));
        assert!(report.packets.named > 0, "{kind}");
    }
}

#[test]
fn a_pause_of_all_witnesses_lets_no_false_dispute_rest_a_sound_relay_alone() {
    for (at, pause) in [(4, 10), (6, 10), (5, 7), (7, 18)] {
        let more = format!(
            "fault = [{{ at_s = {at}, kind = 'pause', role = 'authority', count = 4, for_s = {pause} }}]
            adversary = [{{ role = 'relay', behaviour = 'quarrel', count = 2, from_s = {at} }}]"
        );
        let report = finish(placed(scenario("paused", 20, &(light(15) + &more)), apart));
        assert_eq!(report.sanctions.rested.len(), 2);
    }
}

#[test]
fn nor_does_it_if_two_false_disputers_are_neighbours() {
    let more = "fault = [{ at_s = 6, kind = 'pause', role = 'authority', count = 4, for_s = 10 }]
        adversary = [{ role = 'relay', behaviour = 'quarrel', count = 2, from_s = 6 }]";
    let report =
        finish(placed(scenario("neighbours", 20, &(light(10) + more)), |first, is_hostile| {
            let mut links = first.cascades.iter().flat_map(|one| one.windows(2));
            links.any(|ends| ends.iter().all(|relay| is_hostile(relay.id)))
        }));
    assert!((1..=2).contains(&report.sanctions.resting_honest));
}

/// A plea answers for a dispute alone, and nobody can tell a false dispute from a true one.
#[test]
#[should_panic(expected = "the dispute was free")]
fn a_false_dispute_costs_its_signer_though_its_neighbour_has_just_had_a_setback() {
    // The seats pause too, so that no repair spends the setbacks.
    assert_a_false_dispute_costs_after(
        "{ at_s = 4, kind = 'pause', role = 'relay', count = 9, for_s = 14 },
        { at_s = 4, kind = 'pause', role = 'authority', count = 4, for_s = 14 }",
    );
}

#[test]
fn a_false_dispute_costs_its_signer_after_its_neighbours_short_pause() {
    assert_a_false_dispute_costs_after(
        "{ at_s = 4, kind = 'pause', role = 'relay', count = 9, for_s = 4 }",
    );
}

fn assert_a_false_dispute_costs_after(faults: &str) {
    let more = format!(
        "fault = [{faults}]
        adversary = [{{ role = 'relay', behaviour = 'quarrel', count = 1, from_s = 24 }}]"
    );
    let mut simulation = Simulation::new(scenario("free", 12, &(light(10) + &more))).unwrap();
    simulation.run_to(Duration::from_secs(47));
    simulation.read(|run| {
        assert!(run.record.epochs().len() > 1, "nobody disputed");
        assert!(!run.record.epochs()[&Epoch(2)].resting.is_empty(), "the dispute was free");
    });
}

/// The hop that resends to it has a round of slow pongs, and must not plead that.
#[test]
fn the_worst_obstructor_stops_no_full_size_batches_and_rests_no_sound_relay_alone() {
    let (report, misses) = misses_at_full_size("obstruct", |scenario| scenario);
    assert_eq!(misses, None);
    report.assert_passed();
}

#[test]
#[ignore = "takes about six core-minutes for each behaviour"]
fn no_obstructor_stops_full_size_batches_or_gains_a_place() {
    at_full_size(|scenario| scenario);
}

#[test]
#[ignore = "takes about six core-minutes for each behaviour"]
fn nor_does_one_that_is_an_entry() {
    at_full_size(|scenario| placed(scenario, as_entry));
}

/// `BEHAVIOURS` picks some, parted by spaces.
fn at_full_size(seeded: fn(Scenario) -> Scenario) {
    let is_wanted = |name: &String| {
        std::env::var("BEHAVIOURS").map_or(true, |wanted| wanted.split(' ').any(|one| one == name))
    };
    let all =
        HostileRole::Relay.behaviours().into_iter().filter(|one| *one >= Behaviour::DrainAndStay);
    let names = Vec::from_iter(all.map(|one| one.to_string()).filter(is_wanted));
    let check = |at| {
        let name = &names[at as usize];
        let (report, misses) = misses_at_full_size(name, seeded);
        Vec::from_iter(report.broken.iter().map(|one| format!("{name}: {one}")).chain(misses))
    };
    let failures = run_seeds(0..names.len() as u64, threads(), check);
    assert!(failures.is_empty(), "{:#?}", Vec::from_iter(failures.iter().map(|one| &one.broken)));
}

/// Two relays of fifteen obstruct, under a load that gives two cascades 2,667 packets a round.
fn misses_at_full_size(name: &str, seeded: fn(Scenario) -> Scenario) -> (Report, Option<String>) {
    let load = "traffic = { phones = 64032, real_phones = 24, rate = 1334, tip_share = 0.001 }\n\
                limits = { relay_mbit_s = 250, rtt_ms = 80 }\n\
                params = { max_batch = 32000, slot_rounds = 12 }\n";
    let scenario = seeded(scenario(name, 90, &(network(15) + load + &hostile(name, 2))));
    let mut simulation = Simulation::new(scenario).unwrap();
    simulation.use_threads();
    // The last tips wait for their pool, which takes 192 s here.
    simulation.settle_within(Duration::from_secs(900));
    let report = simulation.finish();
    let (carriage, last) = (&report.carriage, confirmed_at_last(&report));
    let figures = format!(
        "{name}: {:.2} carrying, {:.3} confirmed and {last:.3} at last, {:.3} of places, {} rests",
        carriage.carrying_cascades,
        report.packets.confirmed_share,
        carriage.hostile_placed_share,
        report.sanctions.rested.len(),
    );
    println!("{figures}");
    // Eleven relays are left if both rest, and make two cascades.
    let holds = carriage.carrying_cascades >= 1.8 && carriage.hostile_placed_share <= 0.134;
    (report, (!holds).then_some(figures))
}

/// Each draw or repair that changes a cascade empties its tallies.
#[test]
#[should_panic(expected = "no dawdler rested")]
fn a_dawdler_rests_though_its_cascade_changes_every_20_rounds() {
    let network = light(15).replace("epoch_rounds = 900", "epoch_rounds = 20");
    let report = run("dawdle", 100, &(network + &hostile("dawdle", 1)));
    assert!(!report.sanctions.rested.is_empty(), "no dawdler rested");
}

/// Only the second hop judges an entry, so phones must ride until the next draw.
#[test]
#[should_panic(expected = "the entry kept its place")]
fn an_entry_that_keeps_answers_rests_though_its_second_hop_colludes() {
    let text = network(10) + "traffic = { phones = 72, rate = 3 }\n" + &hostile("keep_answers", 2);
    let scenario = placed(scenario("colluders", 30, &text), |first, is_hostile| {
        first.cascades.iter().any(|one| one[..2].iter().all(|relay| is_hostile(relay.id)))
    });
    let report = finish(scenario);
    assert!(report.packets.first_try_share < 0.9, "it kept no answers");
    let is_timely = report.sanctions.rested.iter().any(|rest| rest.at_s <= 4.0 * 24.0);
    assert!(is_timely, "the entry kept its place");
}

/// Its cascade keeps its share of the lanes, and offers them the least room. At two thirds of this load,
/// the other cascades have room for their rides.
#[test]
#[should_panic(expected = "the choker cost")]
fn phones_on_limited_lines_get_by_an_entry_that_chokes() {
    let load = "traffic = { phones = 10800, rate = 450, tip_share = 0.0 }\n\
                limits = { relay_mbit_s = 12.5, connection_bytes = 2000, rtt_ms = 80 }\n\
                params = { witness_loops = 2 }\n\
                part_packets = 130\n";
    let text = network(15) + load + &hostile("choke", 1);
    let packets = finish(placed(scenario("choked", 20, &text), as_entry)).packets;
    let (share, wait) = (packets.confirmed_share, packets.wait_rounds.p99);
    assert!(share >= 0.99 && wait <= 3.5, "the choker cost slots: {share} confirmed, p99 {wait}");
}

/// A real driver stops with its process, as the simulator's doesn't, so batches wait at the hop before.
/// On real lines of this rate the last has come about a round and a half after the pause, as it does here.
#[test]
#[should_panic(expected = "it rested")]
fn one_short_pause_rests_no_exit_whose_link_is_slow_to_catch_up() {
    let usual = Scenario::parse(include_str!("busy-entry.toml")).unwrap();
    let mut simulation =
        Simulation::new(Scenario { faults: Vec::new(), duration_s: 30.0, ..usual }).unwrap();
    let round = simulation.cast().plan.params.round();
    simulation.run_to(round * 5);
    let first = simulation.read(|run| run.record.epochs()[&Epoch(1)].certified.clone());
    let world = &mut simulation.world;
    let (exit, pause) = (world.node_of(first.directory.cascades[0][4].id).unwrap(), round * 11 / 4);
    let resumes = world.elapsed() + pause + round;
    world.pause(exit, pause);
    simulation.watch(move |passing| match bulk::round_of(passing.bytes) {
        Some(_) if passing.to == exit => Fate::Delay(resumes.saturating_sub(passing.at)),
        _ => Fate::Pass,
    });
    let rested = simulation.finish().sanctions.rested;
    assert!(rested.is_empty(), "it rested: {rested:?}");
}
