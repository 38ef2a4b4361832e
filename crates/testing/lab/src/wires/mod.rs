//! The network of a run with `[limits]`, outside every node.
//!
//! Each node has a network namespace of its own, whose one way out is a TUN device that the lab
//! holds. The `switch` moves IP packets between them, with the scenario's delay and through each
//! relay's line. So the kernel's own TCP, or anything on UDP, meets a real queue and real loss.
//! Across machines each host has a switch, and a `tunnel` joins them.
//! All of it ends with the lab's descriptors: nothing is named, and the host's network is untouched.

mod packet;
mod switch;
mod tunnel;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Context as _, Result, ensure};
use lanternwire_trial::{Node, Plan, Record, Recorder};
use netconfig_rs::Interface;
use netconfig_rs::ipnet::Ipv4Net;
use netconfig_rs::sys::InterfaceExt as _;
use nix::sched::{CloneFlags, setns, unshare};
use nix::unistd::{getegid, geteuid};
use tun_rs::{DeviceBuilder, SyncDevice};

use self::switch::{LATE, LATE_PACKETS, PACKETS, Port, Switch};
use self::tunnel::Tunnel;

const FIRST: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 0);

/// A node has a block of addresses with this many bits, so that its phones can call from many.
const BLOCK_BITS: u32 = 10;
pub const MOST_NODES: usize = (1 << (24 - BLOCK_BITS)) - 1;

/// The packets that may wait in a device for the switch. It is no part of the line.
const DEVICE_QUEUE: u32 = 32_000;

const REFUSED: &str = "[limits] needs network namespaces and /dev/net/tun, which this user may not \
                       use here; run the lab as root, or use `simulate`";

pub struct Wires {
    namespaces: BTreeMap<Node, File>,
    _switch: Switch,
}

/// Where a run's nodes are, as one host sees it.
pub struct Wiring {
    /// In the run's order, each with its host.
    pub nodes: Vec<(Node, usize)>,
    pub own_host: usize,
    /// Each host's end of the tunnel. Empty if there is one host.
    pub hosts: Vec<SocketAddr>,
}

/// The address of the node at a place in the run's order.
pub fn address(place: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(FIRST.to_bits() + ((place as u32) << BLOCK_BITS) + 1)
}

/// How many addresses a node has, from [`address`] on.
pub const ADDRESSES: u32 = (1 << BLOCK_BITS) - 2;

fn place_of(address: Ipv4Addr) -> usize {
    (address.to_bits().wrapping_sub(FIRST.to_bits()) >> BLOCK_BITS) as usize
}

/// Gives an ordinary user the right to make namespaces, and no other. The kernel allows that only
/// while the process has one thread.
pub fn take_rights(hosts: usize) -> Result<()> {
    let (user, group) = (geteuid(), getegid());
    ensure!(hosts == 1 || user.is_root(), "lines across machines need root on each host");
    let take = || {
        unshare(CloneFlags::CLONE_NEWUSER)?;
        fs::write("/proc/self/setgroups", "deny")?;
        fs::write("/proc/self/uid_map", format!("{user} {user} 1"))?;
        fs::write("/proc/self/gid_map", format!("{group} {group} 1"))
    };
    if user.is_root() { Ok(()) } else { take().context(REFUSED) }
}

/// Says so if the host was too busy for the lines to keep their times.
pub fn lateness(record: &Record) -> Option<String> {
    let [late, carried] =
        [LATE_PACKETS, PACKETS].map(|name| *record.counts.get(name).unwrap_or(&0));
    let percent = 100.0 * late as f64 / carried as f64;
    (percent >= 1.0).then(|| {
        format!("the host was short of CPU: the lines held {percent:.1}% of packets over {LATE:?} too long")
    })
}

impl Wires {
    /// The switch's totals go to `recorder`.
    pub fn lay(plan: &Plan, wiring: Wiring, recorder: Recorder) -> Result<Self> {
        let open = || Tunnel::open(wiring.hosts.clone(), wiring.own_host);
        let tunnel = (!wiring.hosts.is_empty()).then(open).transpose();
        let tunnel = tunnel.context("can't open the UDP port that joins the hosts' lines")?;
        let own = wiring.nodes.iter().enumerate().filter(|(_, (_, host))| *host == wiring.own_host);
        let (places, nodes): (Vec<_>, Vec<_>) =
            own.map(|(place, (node, _))| (place, *node)).unzip();
        // Making a namespace moves the thread into it, with no way back for an ordinary user.
        let made = std::thread::spawn(|| places.into_iter().map(plug).collect::<Result<Vec<_>>>());
        let made = made.join().expect("making namespaces doesn't panic").context(REFUSED)?;
        let (namespaces, devices): (Vec<_>, Vec<_>) = made.into_iter().unzip();
        let port = |(node, device): (&Node, _)| Port::new(device, *node, plan);
        let ports = nodes.iter().zip(devices).map(port).collect();
        Ok(Self {
            _switch: Switch::start(ports, plan, &wiring, tunnel, recorder)?,
            namespaces: nodes.into_iter().zip(namespaces).collect(),
        })
    }

    /// Moves this thread, and so the processes that it starts next, to a node's namespace.
    pub fn enter(&self, node: Node) -> Result<()> {
        setns(&self.namespaces[&node], CloneFlags::CLONE_NEWNET).context(REFUSED)
    }
}

/// Moves this thread to a new namespace, and gives that its device.
fn plug(place: usize) -> Result<(File, SyncDevice)> {
    unshare(CloneFlags::CLONE_NEWNET)?;
    // Every address in a range on the loopback device is the namespace's own.
    let block = Ipv4Net::new(address(place), 32 - BLOCK_BITS as u8)?;
    Interface::try_from_name("lo")
        .and_then(|loopback| {
            loopback.set_up(true).and_then(|()| loopback.add_address(block.into()))
        })
        .map_err(std::io::Error::from)?;
    // With offload, a burst of segments costs the switch one read and one write.
    let device = DeviceBuilder::new().ipv4(address(place), 8, None).mtu(1500).offload(true);
    let device = device.with(|linux| _ = linux.tx_queue_len(DEVICE_QUEUE)).build_sync()?;
    device.set_nonblocking(true)?;
    Ok((File::open("/proc/thread-self/ns/net")?, device))
}

#[cfg(test)]
mod tests;
