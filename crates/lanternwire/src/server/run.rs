//! Running the role that a home's settings name.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use lanternwire_crypto::{Identity, Secret};
use lanternwire_directory::{Authority, Ledger};
use lanternwire_follower::Follower;
use lanternwire_gateway::Gateway;
use lanternwire_machine::{Io, Machine};
use lanternwire_mailbox::{Mailbox, Stay, Whereabouts};
use lanternwire_node::{Handle, Home, Node, Role, Stopped, files};
use lanternwire_protocol::{Address, Params, Schedule, codec};
use lanternwire_relay::Relay;
use lanternwire_store::FileDisk;
use lanternwire_witness::Witness;
use sd_notify::NotifyState;
use signal_hook::consts::{SIGINT, SIGTERM};

use super::ration::{Ration, Spent};
use super::{Process, ports, twins};
use crate::coalition::{OWN_WITNESS, Witnesses};

/// By then every batch that a relay held has returned or has a verdict.
const DRAIN_ROUNDS: u64 = 2 * Schedule::DELIVERY_ROUNDS;

/// A gateway holds no request for this long.
const ANSWER_ROUNDS: u32 = 3;

/// A drain lasts as long as the network's rounds make it, so no fixed limit suits the service. For
/// as long as its node answers, a draining relay asks for this much more time.
const STOP_GRACE: Duration = Duration::from_secs(120);

const DRAIN_POLL: Duration = Duration::from_millis(100);

/// A replica that dialled every server first would never be called. So it waits for so many looks at its
/// address, which take four rounds or more, and for good if something answers there.
const UNCALLED_LOOKS: u64 = 16;

/// Its peers may all be waiting too. So one that has been at its address before then dials for so many
/// looks, and waits again.
const DIALLING_LOOKS: u64 = 48;

/// A relay that has less time than this for its drain makes haste.
const UNHURRIED_ROUNDS: u64 = 6;

/// Until the node heeds signals itself.
static IS_STARTING: LazyLock<Arc<AtomicBool>> = LazyLock::new(|| Arc::new(true.into()));

pub fn run(open: impl FnOnce() -> Result<Home>) -> Result<()> {
    lanternwire_node::ignore_hangups()?;
    // The first process of a container gets only the signals that it has a handler for.
    for signal in [SIGTERM, SIGINT].into_iter().filter(|_| std::process::id() == 1) {
        signal_hook::flag::register_conditional_shutdown(signal, 0, IS_STARTING.clone())?;
    }
    let home = &open()?;
    let (network, identity) = (home.network.clone(), home.identity.clone());
    match home.settings.role {
        Role::Relay => {
            crate::HEAP.stop_wiping();
            let address = home.settings.address.clone().expect("a relay's settings were checked");
            let config = lanternwire_relay::Config { network, identity, address };
            serve(home, |io| Relay::open(config, io), |relay| tend_relay(relay, home))
        }
        Role::Mailbox => {
            let config = lanternwire_mailbox::Config { network, identity };
            let unplaced = |mut replica: Mailbox| {
                replica.set_whereabouts(Whereabouts::Unknown);
                replica
            };
            serve(home, |io| Mailbox::open(config, io).map(unplaced), |one| tend_replica(one, home))
        }
        Role::Authority => {
            let (config, note) = (authority(home)?, home.path.join(OWN_WITNESS));
            let read = note.exists().then(|| files::read_value(&note, "an address")).transpose();
            // It is only one more place to look for the directory.
            let witness = read.unwrap_or_else(|error| {
                tracing::warn!(%error, "the authority starts without its witness's address");
                None
            });
            let open =
                |io: &mut Io| Authority::open(config, io).map(|it| it.with_witness_at(witness));
            serve(home, open, stop_on_signal)
        }
        Role::Witness => {
            let config = lanternwire_witness::Config { network, identity };
            serve(home, |io| Witness::open(config, io), |witness| tend_witness(witness, home))
        }
        Role::Gateway => {
            let certificate = super::gateway::certificate(home)?;
            let config = lanternwire_gateway::Config { network, identity, certificate };
            let open = |io: &mut Io| Ok::<_, Infallible>(Gateway::open(config, io));
            serve(home, open, |it| drain_on_signal(it, home, Gateway::drain, Gateway::is_drained))
        }
    }
}

/// It may take days, so a service counts as started meanwhile.
pub fn found(home: &Path) -> Result<()> {
    tell_systemd(NotifyState::Ready);
    crate::coalition::attend(home)
}

pub(super) fn authority(home: &Home) -> Result<lanternwire_directory::Config> {
    fn read<T: borsh::BorshDeserialize>(home: &Home, name: &str) -> Result<Option<T>> {
        let path = home.path.join(name);
        let advice = || format!("{}: restore it from your backup", path.display());
        path.exists().then(|| codec::decode(&files::read(&path)?).with_context(advice)).transpose()
    }
    let earlier: Vec<Secret> = read(home, Home::EARLIER)?.unwrap_or_default();
    let is_founder = Ledger::founding(&home.network).seat_of(home.identity.id()).is_some();
    let beacon = read(home, Home::BEACON)?;
    ensure!(
        beacon.is_some() || !is_founder,
        "{} is missing; restore it from your backup",
        home.path.join(Home::BEACON).display()
    );
    Ok(lanternwire_directory::Config {
        network: home.network.clone(),
        identity: home.identity.clone(),
        beacon,
        earlier: earlier.iter().map(|seed| Identity::from_seed(seed.0)).collect(),
    })
}

/// `tend` starts whatever the role needs beside its node.
fn serve<M: Machine + 'static, E: std::error::Error + Send + Sync + 'static>(
    home: &Home,
    open: impl FnOnce(&mut Io) -> Result<M, E>,
    tend: impl FnOnce(Handle<M>) -> Result<()>,
) -> Result<()> {
    let folder = files::claim_folder(&home.path)?;
    let node = Node::open(home.options(), FileDisk::in_home(&folder)?, |io| {
        if matches!(home.settings.role, Role::Relay | Role::Mailbox | Role::Gateway) {
            fetch_first_directory(home, io);
        }
        open(io)
    })?;
    if let Some(address) = home.settings.listen_metrics {
        lanternwire_node::export_metrics(address, node.handle(), home.network.round())
            .context("listen_metrics")?;
    }
    tend(node.handle())?;
    IS_STARTING.store(false, Ordering::SeqCst);
    let _announced = Process::announce(folder, node.handle().listening);
    let (role, id) = (home.settings.role, home.identity.id());
    tracing::info!(%id, version = env!("CARGO_PKG_VERSION"), "the {role} has started");
    home.settings.note().inspect(|note| tracing::warn!("{note}"));
    tell_systemd(NotifyState::Ready);
    node.run()?;
    tracing::info!("the {role} has stopped");
    Ok(())
}

/// A server with an empty disk knows only the genesis's witness keys, and links are pinned to
/// those. Calls to gateways needn't be, so it finds the witnesses even if every key was replaced.
fn fetch_first_directory(home: &Home, io: &mut Io) {
    let io = &mut Io { now: io.now, disk: io.disk, rng: io.rng, actions: &mut Vec::new() };
    let mut open = |network| Follower::open(network, home.identity.id(), io);
    let has_directory = open(home.network.clone().without_checkpoint()).newest().epoch.0 > 0;
    let mut follower = open(home.network.clone());
    if !has_directory && let Ok(witnesses) = Witnesses::find(&home.network) {
        follower.adopt(witnesses.newest, io);
    }
}

fn stop_on_signal<M: Machine + 'static>(node: Handle<M>) -> Result<()> {
    Ok(node.stop_on_signal(|_| {})?)
}

fn tend_replica(replica: Handle<Mailbox>, home: &Home) -> Result<()> {
    let listen = home.settings.listen.expect("a replica's settings were checked");
    let (watched, round) = (replica.clone(), home.network.round());
    std::thread::spawn(move || watch_whereabouts(&watched, listen, round / twins::LOOKS_A_ROUND));
    let knocking = replica.clone();
    std::thread::spawn(move || twins::knock_at_peers(&knocking, round));
    stop_on_signal(replica)
}

/// Checks that the replica's listed address leads here. Once it has, only a move or a rival's answer
/// there overturns that. Ends only when the node does.
fn watch_whereabouts(
    replica: &Handle<Mailbox>,
    listen: SocketAddr,
    pause: Duration,
) -> Result<(), Stopped> {
    let (mut known, mut looks, mut is_answered) = (Whereabouts::Unknown, 0u64, false);
    let mut last = replica.with(|_, io| Stay::load(io.disk))?;
    let mut knocks = twins::Knocks::default();
    loop {
        let (listed, told) =
            replica.with(|one, _| (one.listed_at().cloned(), one.knocks_told()))?;
        let found = listed.as_ref().and_then(|at| lanternwire_node::resolve(at).ok());
        let (found, traffic) = (found.unwrap_or_default(), replica.traffic()?);
        let misplaced = |at| ports::misplaced((at, &found), last.as_ref(), listen, &traffic);
        let doubt = knocks.look(&traffic, told).or(listed.as_ref().and_then(misplaced));
        (looks, is_answered) = if doubt.is_some() { (looks + 1, is_answered) } else { (0, false) };
        known = match (listed, doubt) {
            (None, _) => Whereabouts::Unknown,
            (Some(listed), Some(Whereabouts::Elsewhere(why))) => {
                let was_here = known == Whereabouts::At(listed.clone());
                is_answered = is_answered
                    || match was_here {
                        true => has_a_rival(replica, &listed, pause)?,
                        false => lanternwire_node::connect(&listed, 2 * pause).is_ok(),
                    };
                let has_waited = looks % (UNCALLED_LOOKS + DIALLING_LOOKS) > UNCALLED_LOOKS;
                match (is_answered, was_here) {
                    (false, true) => known,
                    (false, false) if last.is_some() && has_waited => Whereabouts::Elsewhere(why),
                    _ => Whereabouts::Uncalled(why),
                }
            }
            (Some(listed), doubt) => doubt.unwrap_or(Whereabouts::At(listed)),
        };
        if let Whereabouts::At(here) = &known {
            let stay = ports::stay((here, &found), last.as_ref(), listen);
            if last.as_ref() != Some(&stay) {
                last = replica.with(|_, io| stay.save(io.disk).ok().map(|()| stay))?.or(last);
            }
        }
        let now = known.clone();
        replica.post(|one, _| one.set_whereabouts(now))?;
        let is_settled = matches!(known, Whereabouts::At(_));
        std::thread::sleep(if is_settled { 4 * pause } else { pause });
    }
}

/// Whether a call to its listed address is answered, and doesn't arrive here.
fn has_a_rival(
    replica: &Handle<Mailbox>,
    listed: &Address,
    pause: Duration,
) -> Result<bool, Stopped> {
    let before = replica.traffic()?.knocks;
    let Ok(_call) = lanternwire_node::connect(listed, 2 * pause) else { return Ok(false) };
    // After a pause of the whole process, the first look may come before the node has caught up.
    for _ in 0..2 {
        std::thread::sleep(pause);
        if replica.traffic()?.knocks > before {
            return Ok(false);
        }
    }
    Ok(true)
}

fn tend_witness(witness: Handle<Witness>, home: &Home) -> Result<()> {
    if let Some(page) = home.settings.page {
        let address = lanternwire_status::serve(page, witness.clone()).with_context(|| {
            format!("can't serve the status page on {page}; set another `page` in node.toml")
        })?;
        tracing::info!("the status page is at http://{address}/");
    }
    drain_on_signal(witness, home, Witness::drain, Witness::is_drained)
}

/// The port closes first, and the machine serves whatever still comes on its connections. So a proxy
/// finds the port closed and tries another instance, and nobody is declined.
fn drain_on_signal<M: Machine + 'static>(
    gateway: Handle<M>,
    home: &Home,
    drain: fn(&mut M),
    is_drained: fn(&M) -> bool,
) -> Result<()> {
    let round = home.network.round();
    let patience = within_limit(home, round * ANSWER_ROUNDS + Duration::from_secs(2));
    Ok(gateway.stop_on_signal(move |gateway| {
        tracing::info!("answering the requests in hand; press Ctrl-C to stop at once");
        let deadline = Instant::now() + patience;
        let asked = (patience + STOP_GRACE).as_micros().try_into().unwrap_or(u32::MAX);
        tell_systemd(NotifyState::ExtendTimeoutUsec(asked));
        gateway.drain_public(patience).and_then(|()| gateway.post(move |it, _| drain(it))).ok();
        while Instant::now() < deadline
            && !gateway.with(move |it, _| is_drained(it)).unwrap_or(true)
        {
            std::thread::sleep(DRAIN_POLL);
        }
    })?)
}

fn tend_relay(relay: Handle<Relay>, home: &Home) -> Result<()> {
    let params = home.network.genesis().params;
    let leaving = Arc::new(AtomicBool::new(false));
    if let Some((monthly, daily)) = home.settings.monthly_bytes().zip(home.settings.daily_bytes()) {
        let (relay, leaving, id) = (relay.clone(), leaving.clone(), home.identity.id());
        std::thread::spawn(move || {
            let ration = relay.with(move |_, io| Ration::open(daily, id, io.disk))?;
            keep_within(ration, monthly, &relay, &leaving, &params)
        });
    }
    let patience = within_limit(home, params.rounds(DRAIN_ROUNDS));
    let is_hasty = patience < params.rounds(UNHURRIED_ROUNDS);
    Ok(relay.stop_on_signal(move |relay| {
        tracing::info!("draining; press Ctrl-C to stop at once");
        leaving.store(true, Ordering::SeqCst);
        let deadline = Instant::now() + patience;
        relay.post(move |one, _| if is_hasty { one.drain_in_haste() } else { one.drain() }).ok();
        while Instant::now() < deadline {
            tell_systemd(NotifyState::ExtendTimeoutUsec(STOP_GRACE.as_micros() as u32));
            if relay.with(|one, _| one.is_drained()).unwrap_or(true) {
                break;
            }
            std::thread::sleep(DRAIN_POLL);
        }
    })?)
}

fn within_limit(home: &Home, drain: Duration) -> Duration {
    home.settings.drain_limit().map_or(drain, |limit| limit.min(drain))
}

/// It does nothing unless this process is a service.
fn tell_systemd(state: NotifyState) {
    if let Err(error) = sd_notify::notify(&[state]) {
        tracing::warn!("can't reach the service manager: {error}");
    }
}

/// Keeps the relay out while its ration is spent. Ends only when the node does.
fn keep_within(
    mut ration: Ration,
    monthly: u64,
    relay: &Handle<Relay>,
    leaving: &Arc<AtomicBool>,
    params: &Params,
) -> Result<(), Stopped> {
    let mut before = Spent::No;
    loop {
        let (sent, leaving) = (relay.traffic()?.bytes_sent(), leaving.clone());
        let cap;
        (cap, ration, before) = relay.with(move |relay, io| {
            let spent = ration.spent(sent, io.now.wall, io.disk);
            match spent {
                _ if spent == before || leaving.load(Ordering::SeqCst) => {}
                Spent::No => {
                    tracing::info!("a new day's bandwidth has begun");
                    relay.resume();
                }
                Spent::Today => {
                    tracing::info!(
                        "today's part of max_gb_per_month is spent; leaving at the next draw"
                    );
                    relay.retire();
                }
                Spent::Days => {
                    tracing::info!("several days' part of max_gb_per_month is spent; draining");
                    relay.retire();
                    relay.drain();
                }
            }
            (ration.report(monthly, io.now.wall), ration, spent)
        })?;
        relay.report_cap(cap);
        std::thread::sleep(params.round());
    }
}
