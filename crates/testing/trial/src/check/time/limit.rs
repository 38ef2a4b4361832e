//! The least time that a scenario's distances, lines and cores allow a batch, if nothing ever queued.

use std::collections::BTreeMap;
use std::time::Duration;

use lanternwire_protocol::packet::{answer_len, packet_len};
use lanternwire_protocol::{HOPS, Schedule};
use lanternwire_world::Site;

use super::{Limit, PHASES};
use crate::{Histogram, Node, Plan, REPLICAS, Role};

/// A relay peels on this many cores at most.
const CORES: f64 = 4.0;

pub struct Hardware<'a> {
    plan: &'a Plan,
    hop_us: f64,
    relays: BTreeMap<Node, Relay>,
}

struct Relay {
    site: Site,
    mbit_s: f64,
    /// In seconds, one way: to the farthest newsroom's nearest replica, and to the mean phone.
    to_mailboxes: f64,
    to_phones: f64,
}

/// All in rounds.
pub struct Least {
    /// From the close until each of [`PHASES`].
    pub phases: [f64; PHASES.len()],
    /// From there to the phones.
    to_phones: f64,
    /// The part of the way from entry to exit that distance takes.
    pub distance: f64,
}

impl<'a> Hardware<'a> {
    /// `hop_us` is what a relay computes for a packet.
    pub fn new(plan: &'a Plan, hop_us: f64) -> Self {
        let sites = |role| Vec::from_iter(plan.nodes_of(role).map(|node| plan.site(node)));
        let (replicas, phones) = (sites(Role::Mailbox), sites(Role::Phones));
        let relay = |node| {
            let site = plan.site(node);
            let to = |other: &Site| site.round_trip(other) / 2;
            let nearest = replicas.chunks(REPLICAS as usize).map(|own| own.iter().map(to).min());
            let to_mailboxes = nearest.max().flatten().unwrap_or_default().as_secs_f64();
            let to_phones =
                phones.iter().map(to).sum::<Duration>().as_secs_f64() / phones.len() as f64;
            let mbit_s = plan.mbit_s(node).unwrap_or(f64::INFINITY);
            (node, Relay { site, mbit_s, to_mailboxes, to_phones })
        };
        Self { plan, hop_us, relays: plan.nodes_of(Role::Relay).map(relay).collect() }
    }

    /// A relay must have a whole batch before it mixes it, so the hops' times add up.
    pub fn least(&self, cascade: &[Node], packets: u64) -> Option<Least> {
        let relays = Vec::from_iter(cascade.iter().filter_map(|node| self.relays.get(node)));
        let relays @ [entry, .., exit]: [&Relay; HOPS] = relays.try_into().ok()?;
        let (params, packets) = (&self.plan.params, packets as f64);
        let computing = packets * self.hop_us / 1e6 / CORES;
        let sending = |len: usize, mbit_s: f64| packets * len as f64 * 8.0 / 1e6 / mbit_s;
        let distance =
            |link: usize| relays[link - 1].site.round_trip(&relays[link].site).as_secs_f64() / 2.0;
        let crossing = |link: usize, len| {
            distance(link) + sending(len, relays[link - 1].mbit_s.min(relays[link].mbit_s))
        };
        let out = |link| computing + crossing(link, packet_len(params, link));
        let steps = [
            out(1),
            (2..HOPS).map(out).sum(),
            computing + sending(packet_len(params, HOPS), exit.mbit_s) + exit.to_mailboxes,
            sending(answer_len(params, HOPS), exit.mbit_s) + exit.to_mailboxes,
            (1..HOPS).map(|link| crossing(link, answer_len(params, link))).sum(),
        ];
        let (round, mut sum) = (params.round().as_secs_f64(), 0.0);
        let phases = steps.map(|seconds: f64| {
            sum += seconds / round;
            sum
        });
        let distance = (1..HOPS).map(distance).sum::<f64>() / round;
        Some(Least { phases, to_phones: entry.to_phones / round, distance })
    }

    /// `None` without a batch.
    pub fn limit<'b>(&self, batches: impl Iterator<Item = &'b Least>) -> Option<Limit> {
        let mut thousandths = Histogram::default();
        for Least { phases: [.., back], to_phones, .. } in batches {
            let after_close = (1000.0 * (back + to_phones)) as u32;
            Schedule::SLOTS.for_each(|percent| thousandths.add(1000 - 10 * percent + after_close));
        }
        let [p50, p99] = [0.5, 0.99].map(|share| thousandths.quantile(share, thousandths.count()));
        let counted = format!(
            "A slot waits for its round's close. Then each of five relays computes {:.0} µs a packet, as \
             this run's middle ones did, on {CORES} cores. The batch's phones' packets cross each link at \
             the slower end's rate and half the scenario's round trip, to each newsroom's nearest \
             replica, and their answers come back the same way and on to the phones. Nothing queues or \
             is lost, and there is no noise, list or sync.",
            self.hop_us,
        );
        Some(Limit { p50: f64::from(p50?) / 1000.0, p99: f64::from(p99?) / 1000.0, counted })
    }
}
