//! Nodes that come back with an empty disk.

use lanternwire_machine::Duration;
use lanternwire_protocol::codec;
use lanternwire_protocol::wire::{Message, Response};
use lanternwire_sim::Simulation;
use lanternwire_trial::{Report, Role};
use lanternwire_world::{Fate, Via};

use crate::outages::{Network, ROUND};

fn wipe(role: &str, count: u32) -> Report {
    let report = Simulation::of(&format!(
        r#"
name = "wipe"
seed = 1
duration_s = 12
network = {{ relays = 15, authorities = 4, newsrooms = 1, round_ms = 300, epoch_rounds = 20 }}
traffic = {{ phones = 24, rate = 60, tip_share = 0.3, reply_share = 0.3, tip_bytes = [30, 200] }}
fault = [{{ at_s = 2, kind = "wipe_disk", role = "{role}", count = {count} }}]
"#
    ))
    .finish();
    assert!(report.passed(), "{:#?}", report.broken);
    report
}

#[test]
fn a_relay_that_lost_its_mix_key_loses_no_link_and_is_not_expelled() {
    let report = wipe("relay", 5);
    assert!(report.sanctions.expelled.is_empty());
    assert!(report.sanctions.cuts.is_empty() && report.sanctions.epochs > 2);
}

#[test]
fn a_desk_that_lost_its_disk_shows_nothing_twice() {
    let report = wipe("newsroom", 1);
    assert!(report.messages.messages_shown > 50);
    assert_eq!(report.messages.shown_twice, 0);
}

/// A run in which `count` relays suffer a fault of two rounds, again and again. With `deaf`, no
/// phone's packet reaches an entry until well after the load.
fn under_repeated(kind: &str, count: u32, every_s: f64, deaf: bool) -> Report {
    let mut simulation = Simulation::of(&format!(
        r#"
name = "repeated"
seed = 1
duration_s = 6
network = {{ relays = 10, authorities = 4, newsrooms = 1, round_ms = 300, epoch_rounds = 15 }}
traffic = {{ phones = 24, rate = 40, tip_share = 0.3, reply_share = 0.3, tip_bytes = [30, 200] }}
fault = [{{ at_s = 0.1, kind = "{kind}", role = "relay", count = {count}, for_s = 0.59, every_s = {every_s:?} }}]
"#
    ));
    simulation.run_to(Duration::ZERO);
    let is_lost = move |via| deaf && matches!(via, Via::Request(_));
    simulation.watch(move |passing| if is_lost(passing.via) { Fate::Lose } else { Fate::Pass });
    simulation.run_to(Duration::from_secs(10));
    simulation.watch(|_| Fate::Pass);
    simulation.finish()
}

#[test]
fn when_lost_disks_leave_no_cascade_every_tip_arrives_once_they_stop() {
    let report = under_repeated("wipe_disk", 7, 0.6, false);
    assert!(report.passed(), "{:#?}", report.broken);
    assert_eq!(report.packets.confirmed_share, 0.0);
    assert!(report.messages.messages_shown >= report.messages.tips_written.max(10));
}

#[test]
fn a_load_without_answers_fails_unless_lost_disks_shut_every_cascade() {
    for (kind, count, every_s) in [("kill", 10, 0.6), ("wipe_disk", 1, 0.6), ("old_disk", 10, 5.0)]
    {
        let broken = under_repeated(kind, count, every_s, true).broken;
        assert!(broken.iter().any(|one| one.contains("no packet was answered")), "{broken:?}");
    }
}

/// A batch's answers reach no phone, and the first so many of its hops then lose their disks.
fn after_losing_the_lists_of(hops: usize) -> Report {
    let mut network = Network::new(10, "");
    let five = network.cascades[0];
    network
        .run_until(move |passing, one| passing.to == five[0] && matches!(one, Message::Answers(_)));
    let (phones, until) = (network.all(Role::Phones), network.simulation.world.elapsed() + ROUND);
    network.simulation.watch(move |passing| match codec::decode(passing.bytes) {
        Ok(Response::Answered(_)) if phones.contains(&passing.to) && passing.at < until => {
            Fate::Lose
        }
        _ => Fate::Pass,
    });
    network.simulation.world.run_for(ROUND / 2);
    five[..hops].iter().for_each(|relay| network.wipe(*relay));
    network.simulation.finish()
}

#[test]
fn packets_have_verdicts_while_one_relay_of_five_keeps_its_disk() {
    assert_eq!(after_losing_the_lists_of(4).packets.silent_losses, 0);
}

/// The batch has a verdict, which says that it came back. Only its lists tie a packet to that.
#[test]
#[should_panic(expected = "packets have no verdict of their own")]
fn packets_have_verdicts_though_all_five_relays_lose_their_disks() {
    let packets = after_losing_the_lists_of(5).packets;
    assert_eq!(packets.named, 0, "a link was named for want of the lists");
    let lost = packets.silent_losses;
    assert!(lost == 0, "{lost} packets have no verdict of their own");
}

#[test]
fn a_desks_plain_copy_opens_new_tips_though_a_recall_has_followed_it() {
    let mut simulation = Simulation::of(
        "name = 'recall'
        seed = 1
        duration_s = 200
        network = { relays = 5, authorities = 4, newsrooms = 1, round_ms = 4000, epoch_rounds = 60 }
        traffic = { phones = 4, rate = 0.5, tip_share = 0.2 }
        fault = [{ at_s = 30, kind = 'wipe_disk', role = 'mailbox', count = 3, for_s = 2 }]",
    );
    let (params, desk) = (simulation.cast().plan.params, simulation.node(Role::Desk.node(0)));
    simulation.run_to(params.rounds(5));
    let copy = simulation.world.disk(desk).clone();
    simulation.run_to(params.rounds(30));
    let world = &mut simulation.world;
    assert_eq!(world.status(desk)["card_serial"], 1, "no recall came");
    world.crash(desk);
    *world.disk(desk) = copy;
    world.start(desk).unwrap();
    world.run_for(params.rounds(10));
    assert_eq!(world.status(desk)["displaced"], false, "the desk lacks its key");
}
