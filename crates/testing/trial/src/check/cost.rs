//! What the packets cost. A relay's seconds are charged to the position that it held in them, so
//! the figures cover the whole process: sockets, disk, pings and epoch changes. All of it is
//! shared among the phones' packets, so loops and decoys count as cost.

use std::ops::Range;

use lanternwire_protocol::HOPS;
use serde::Serialize;

use super::Run;
use crate::{BatchKey, Node, Role, Usage};

const MONTH_MS: f64 = 30.0 * 86_400_000.0;

#[derive(Clone, Debug, Serialize)]
pub struct Cost {
    pub cpu_us_per_packet: Cpu,
    pub bytes_per_packet: Sent,
    pub relay_bytes_per_packet: f64,
    pub entry_bytes_per_packet: f64,
    pub relay_peak_mib: f64,
    /// What the mean relay sent before the first spike, scaled to 30 days.
    pub relay_tb_month: Option<f64>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Cpu {
    pub entry: f64,
    pub middle: f64,
    pub exit: f64,
    /// All relays together, whatever their places. With no spares it is one cascade's five.
    pub relays: f64,
    /// All separate gateways together or, if there are none, all witnesses with their other work.
    pub gateway: f64,
    pub mailbox: f64,
    pub phone: f64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Sent {
    pub entry: f64,
    pub middle: f64,
    pub exit: f64,
}

#[derive(Clone, Copy, Default)]
struct Account {
    used: Usage,
    packets: f64,
}

impl Run<'_> {
    pub(super) fn cost(&self) -> Cost {
        let plan = &self.cast.plan;
        let loaded = self.zero_ms..self.cast.start_of(self.last_round());
        let [entry, middle, exit] = self.relay_accounts(&loaded);
        let batches =
            self.record.batches.iter().filter(|(batch, _)| batch.round < self.last_round());
        let accepted: u64 = batches.map(|(_, tries)| tries.accepted).sum();
        let whole_role = |role, packets: f64| {
            let mut account = Account { packets, ..Account::default() };
            plan.nodes_of(role).for_each(|node| account.used.merge(self.usage(node, &loaded)));
            account.cpu()
        };
        // Loops pick evenly among all mailboxes, and the witnesses' are in other processes.
        let newsrooms = f64::from(plan.count(Role::Desk));
        let to_newsrooms = newsrooms / (newsrooms + f64::from(plan.count(Role::Witness)));
        let peaks = self.record.peak_kib.iter().filter(|(node, _)| node.role == Role::Relay);
        // Nobody is awake at time 0, so a load of wakes is whole only once the first has ended.
        let rising_s = if plan.scenario.has_wakes() { plan.scenario.traffic.wake_s } else { 0.0 };
        let calm = self.calm_rounds();
        let calm =
            self.span(calm.start + (rising_s / plan.params.round().as_secs_f64()) as u64..calm.end);
        let sent: u64 =
            plan.nodes_of(Role::Relay).map(|node| self.usage(node, &calm).bytes_sent).sum();
        let relay_ms = calm.end.saturating_sub(calm.start) * u64::from(plan.count(Role::Relay));
        Cost {
            relay_tb_month: (relay_ms > 0).then(|| sent as f64 / 1e12 * MONTH_MS / relay_ms as f64),
            cpu_us_per_packet: Cpu {
                entry: entry.cpu(),
                middle: middle.cpu(),
                exit: exit.cpu(),
                relays: whole_role(Role::Relay, accepted as f64),
                gateway: whole_role(plan.gateway_role(), accepted as f64),
                mailbox: whole_role(Role::Mailbox, accepted as f64 * to_newsrooms),
                phone: whole_role(Role::Phones, accepted as f64),
            },
            bytes_per_packet: Sent {
                entry: entry.bytes(),
                middle: middle.bytes(),
                exit: exit.bytes(),
            },
            relay_bytes_per_packet: middle.bytes(),
            entry_bytes_per_packet: entry.bytes(),
            relay_peak_mib: peaks.map(|(_, kib)| *kib).max().unwrap_or(0) as f64 / 1024.0,
        }
    }

    /// Says so if a host was too busy for the run's waits and verdicts to mean much.
    pub(super) fn starvation(&self) -> Option<String> {
        let (starved, limit_us) = (self.starved(), self.starved_us());
        let ((node, second), worst) = starved.clone().max_by_key(|(_, used)| used.starved_us)?;
        Some(format!(
            "the host was short of CPU: {} times a node waited over {} ms in a second for a core \
             ({node} for {} ms, at {} s)",
            starved.count(),
            limit_us / 1000,
            worst.starved_us / 1000,
            second - self.zero_ms / 1000,
        ))
    }

    /// Each second in which a node waited long for a core.
    fn starved(&self) -> impl Iterator<Item = (&(Node, u64), &Usage)> + Clone {
        let during = self.record.usage.iter().filter(|(key, _)| key.1 >= self.zero_ms / 1000);
        during.filter(|(_, used)| used.starved_us > self.starved_us())
    }

    /// Whether a node's line dropped a packet in a span, or it waited long for a core.
    pub(super) fn was_swamped(&self, node: Node, span: &Range<u64>) -> bool {
        self.used(node, span).any(|used| used.dropped > 0) || self.was_starved(node, span)
    }

    pub(super) fn was_starved(&self, node: Node, span: &Range<u64>) -> bool {
        self.used(node, span).any(|used| used.starved_us > self.starved_us())
    }

    /// Whether a node computed for over half of a span.
    pub(super) fn was_busy(&self, node: Node, span: &Range<u64>) -> bool {
        let ms = span.end.saturating_sub(span.start) + self.cast.plan.params.round_ms;
        2 * self.used(node, span).map(|used| used.cpu_us).sum::<u64>() > ms.max(1000) * 1000
    }

    /// The simulator dates each round's use by the round's start.
    fn used(&self, node: Node, span: &Range<u64>) -> impl Iterator<Item = &Usage> {
        let from = span.start.saturating_sub(self.cast.plan.params.round_ms) / 1000;
        let seconds = self.record.usage.range((node, from)..=(node, from.max(span.end / 1000)));
        seconds.map(|(_, used)| used)
    }

    pub(super) fn starved_us(&self) -> u64 {
        self.cast.plan.params.round_ms.min(1000) * 1000 / 2
    }

    /// The accounts of the honest entries, middle relays and exits.
    fn relay_accounts(&self, loaded: &Range<u64>) -> [Account; 3] {
        let mut accounts = [Account::default(); 3];
        for (epoch, document) in &self.epochs {
            let directory = &document.certified.directory;
            let next = self.epochs.get(&(*epoch + 1)).map(|one| one.certified.directory.starts);
            let ends = next.map_or(self.last_round(), |next| next.min(self.last_round()));
            let span =
                self.cast.start_of(directory.starts).max(loaded.start)..self.cast.start_of(ends);
            if span.is_empty() {
                continue;
            }
            for (cascade, relays) in (0..).zip(&directory.cascades) {
                let at = |round| BatchKey { epoch: *epoch, cascade, round, part: 0 };
                let batches = self.record.batches.range(at(directory.starts)..at(ends));
                let packets: u64 = batches.map(|(_, tries)| tries.accepted).sum();
                for (hop, relay) in relays.iter().enumerate() {
                    let node =
                        self.cast.node(relay.id).filter(|node| self.cast.plan.is_honest(*node));
                    let account =
                        &mut accounts[usize::from(hop > 0) + usize::from(hop == HOPS - 1)];
                    if let Some(node) = node {
                        account.packets += packets as f64;
                        account.used.merge(self.usage(node, &span));
                    }
                }
            }
        }
        accounts
    }

    /// The time and bytes that a node used in a span. A second that lies partly in it is shared out
    /// evenly.
    pub(super) fn usage(&self, node: Node, span: &Range<u64>) -> Usage {
        let mut all = Usage::default();
        let seconds = (node, span.start / 1000)..=(node, span.end.max(span.start) / 1000);
        for ((_, second), used) in self.record.usage.range(seconds) {
            let (from, to) = (span.start.max(second * 1000), span.end.min(second * 1000 + 1000));
            let [cpu_us, bytes_sent, starved_us, disk_us] =
                [used.cpu_us, used.bytes_sent, used.starved_us, used.disk_us]
                    .map(|whole| whole * to.saturating_sub(from) / 1000);
            all.merge(Usage { cpu_us, bytes_sent, starved_us, disk_us, ..Usage::default() });
        }
        all
    }
}

impl Account {
    fn each(&self, total: u64) -> f64 {
        if self.packets > 0.0 { total as f64 / self.packets } else { 0.0 }
    }

    fn bytes(&self) -> f64 {
        self.each(self.used.bytes_sent)
    }

    fn cpu(&self) -> f64 {
        self.each(self.used.cpu_us)
    }
}
