//! Draws a small scenario from a seed, within what the threat model allows.

use lanternwire_machine::Rng;
use lanternwire_trial::{
    Adversary, Behaviour, FaultBlock, FaultKind, FaultRole, HostileRole, Limits, Scenario, Sizes,
    Traffic,
};
use rand::seq::IndexedRandom as _;
use rand::{Rng as _, SeedableRng as _};

const ROUNDS: u64 = 40;
/// Long enough for four seats to change their keys, one in each epoch of 15 rounds.
const REKEYING_ROUNDS: u64 = 80;
/// Long enough for a tally to fill after the last fault.
const SITE_ROUNDS: u64 = 60;
/// The seeds before each of these keep the scenarios that they have always drawn.
pub const FIRST_WITH_SITES: u64 = 200_000_000;
pub const FIRST_WITH_GATEWAYS: u64 = 400_000_000;
const PACKETS_A_ROUND: f64 = 12.0;
/// One seed in so many has obstructors, and one in so many a heavy load too. Each with its remainder.
const OBSTRUCTED: (u64, u64) = (8, 2);
const HEAVY: (u64, u64) = (16, 13);
const PART_PACKETS: u32 = 50;

/// One more kind here would give every seed another scenario.
const KINDS: &[FaultKind] = FaultKind::ALL.split_at(FaultKind::Drain as usize + 1).0;

/// The scenario of one seed. The lab runs it too, once it is saved as TOML.
pub fn draw(seed: u64) -> Scenario {
    let rng = &mut Rng::seed_from_u64(seed);
    let mut scenario = small(seed, rng);
    let is_heavy = seed % HEAVY.0 == HEAVY.1;
    if is_heavy || seed % OBSTRUCTED.0 == OBSTRUCTED.1 {
        obstruct(&mut scenario, rng);
    }
    if is_heavy {
        load(&mut scenario, rng);
    }
    add_comebacks(&mut scenario, rng);
    if seed >= FIRST_WITH_SITES && !is_heavy {
        add_site(&mut scenario, rng);
    }
    if seed >= FIRST_WITH_GATEWAYS {
        add_gateways(&mut scenario, rng);
    }
    scenario
}

/// Gives each seat up to two separate gateways. Up to two faults fall on gateways, and in half of
/// these seeds those of as many seats as may lie are hostile.
fn add_gateways(scenario: &mut Scenario, rng: &mut Rng) {
    use FaultKind::*;
    let (round_s, network) = (scenario.network.round_ms as f64 / 1000.0, &mut scenario.network);
    network.gateways = rng.random_range(0..=2);
    let liars = (network.authorities - 1) / 3;
    for _ in 0..rng.random_range(0..=2) {
        let kinds = [BlockPublicPort, Kill, Restart, Pause, Freeze, Blackout, WipeDisk, FullDisk];
        // A witness has a disk that matters, and other blocks may take another's.
        let kind = pick(rng, &kinds[..if network.gateways > 0 { kinds.len() } else { 6 }]);
        let count = rng.random_range(1..=liars * network.gateways.max(1));
        let rounds = [rng.random_range(0.0..30.0), pick(rng, &[0.45, 2.5, 6.0, 15.0])];
        scenario.faults.push(once(kind, FaultRole::Gateway, count, rounds, round_s));
    }
    // An entry that picks on phones has informers of its own.
    let has_some = scenario.adversaries.iter().any(|block| {
        block.role == HostileRole::Gateway || block.behaviour == Behaviour::TargetSource
    });
    if rng.random() && !has_some {
        scenario.adversaries.push(Adversary {
            role: HostileRole::Gateway,
            behaviour: pick(rng, &HostileRole::Gateway.behaviours()),
            count: rng.random_range(1..=liars),
            from_s: scenario.duration_s * pick(rng, &[0.0, 0.1, 0.3]),
            share: pick(rng, &[1.0, 1.0, 0.3]),
            per_epoch: 4,
            once: false,
        });
    }
}

/// Adds a fault that all the relays of one site share. In half of these seeds it is the only
/// trouble, in a long term that may have no spare, so that nothing else excuses what follows.
fn add_site(scenario: &mut Scenario, rng: &mut Rng) {
    use FaultKind::{Blackout, Freeze, Kill, Pause, WipeDisk};
    let round_s = scenario.network.round_ms as f64 / 1000.0;
    if rng.random() {
        (scenario.faults, scenario.adversaries) = Default::default();
        scenario.network.relays = pick(rng, &[10, 10, 13, 15]);
        scenario.network.epoch_rounds = pick(rng, &[20, 30, 70]);
        scenario.duration_s = SITE_ROUNDS as f64 * round_s;
    }
    let kind = pick(rng, &[Blackout, Blackout, Freeze, Freeze, Kill, Pause, WipeDisk]);
    let rounds = [rng.random_range(0.0..30.0), pick(rng, &[0.45, 1.0, 1.8, 2.7, 6.0, 14.0])];
    let count = pick(rng, &[1, 1, 3, 6]);
    scenario.faults.push(once(kind, FaultRole::Relay, count, rounds, round_s));
}

/// Adds nodes that come back to a network which has moved on.
fn add_comebacks(scenario: &mut Scenario, rng: &mut Rng) {
    let (round_s, faults) = (scenario.network.round_ms as f64 / 1000.0, &mut scenario.faults);
    faults.extend(disks_that_return(faults, round_s, rng));
    faults.extend(restores(faults, round_s, rng));
    let sleeper = sleeper(&scenario.network, round_s, rng);
    // A heavy load of twice the length would take too long.
    if !sleeper.is_empty() && scenario.limits.is_none() {
        faults.extend(sleeper);
        scenario.duration_s = REKEYING_ROUNDS as f64 * round_s;
    }
}

/// Puts obstructors in the place of any other hostile relays.
fn obstruct(scenario: &mut Scenario, rng: &mut Rng) {
    let obstructors: Vec<_> = Behaviour::ALL.iter().copied().filter(obstructs).collect();
    scenario.adversaries.retain(|block| block.role != HostileRole::Relay);
    let (behaviour, count) = (pick(rng, &obstructors), rng.random_range(1..=4));
    let (role, count) = match HostileRole::Relay.behaviours().contains(&behaviour) {
        true => (HostileRole::Relay, count),
        false => (HostileRole::Gateway, count.min((scenario.network.authorities - 1) / 3)),
    };
    scenario.adversaries.push(Adversary {
        role,
        behaviour,
        count,
        from_s: scenario.duration_s * pick(rng, &[0.0, 0.1, 0.3]),
        share: pick(rng, &[1.0, 1.0, 0.3]),
        per_epoch: 4,
        once: false,
    });
}

/// Adds lines, and a load that gives each round two or three parts, each long enough to cross in pieces.
fn load(scenario: &mut Scenario, rng: &mut Rng) {
    let round_s = scenario.network.round_ms as f64 / 1000.0;
    let packets = scenario.network.relays / 5 * 3 * PART_PACKETS;
    scenario.part_packets = Some(PART_PACKETS as usize);
    scenario.params.insert("room_in".into(), 4000.into());
    (scenario.traffic.phones, scenario.traffic.rate) = (2 * packets, f64::from(packets) / round_s);
    scenario.traffic.tip_share = 0.01;
    scenario.limits = Some(Limits {
        relay_mbit_s: Some(pick(rng, &[60.0, 200.0]) / round_s),
        rtt_ms: pick(rng, &[5.0, 20.0]) * round_s,
        ..Limits::default()
    });
}

fn small(seed: u64, rng: &mut Rng) -> Scenario {
    let mut network = Sizes {
        relays: pick(rng, &[15, 17, 21]),
        authorities: pick(rng, &[4, 4, 4, 9]),
        gateways: 0,
        newsrooms: pick(rng, &[1, 2]),
        round_ms: pick(rng, &[300, 500, 4000]),
        epoch_rounds: pick(rng, &[15, 15, 20, 30]),
    };
    let round_s = network.round_ms as f64 / 1000.0;
    let adversaries = adversaries(&network, round_s, rng);
    let mut faults = faults(&network, &adversaries, round_s, rng);
    // Long enough for several repairs.
    if network.epoch_rounds == 30 && rng.random() {
        network.epoch_rounds = 50;
    }
    faults.extend(failing_disks(&network, &adversaries, round_s, rng));
    faults.extend(wrong_date(&network, &adversaries, round_s, rng));
    Scenario {
        name: format!("seed-{seed}"),
        seed,
        duration_s: ROUNDS as f64 * round_s,
        part_packets: None,
        delay_ms: None,
        traffic: Traffic {
            rate: PACKETS_A_ROUND / round_s,
            tip_share: 0.15,
            reply_share: 0.4,
            newsroom_zipf: 1.0,
            source_zipf: 0.5,
            tip_bytes: [30, 1500],
            ..Traffic::of(24)
        },
        limits: None,
        regions: Vec::new(),
        lines: Vec::new(),
        providers: Vec::new(),
        spikes: Vec::new(),
        faults,
        params: toml::toml! { relay_loops = 1
        witness_loops = 1 },
        at_least: Default::default(),
        at_most: Default::default(),
        adversaries,
        network,
    }
}

fn pick<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    *choices.choose(rng).expect("there are choices")
}

/// Up to four relays, the authorities that the quorum tolerates, and any clients.
fn adversaries(network: &Sizes, round_s: f64, rng: &mut Rng) -> Vec<Adversary> {
    let liars = (network.authorities - 1) / 3;
    let roles = [
        (HostileRole::Relay, 0.5, 2),
        (HostileRole::Relay, 0.3, 2),
        (HostileRole::Authority, 0.3, liars),
        (HostileRole::Client, 0.2, 5),
    ];
    let mut blocks = Vec::new();
    for (role, chance, most) in roles {
        if rng.random_bool(chance) {
            blocks.push(Adversary {
                role,
                behaviour: pick(rng, &behaviours(role)),
                count: rng.random_range(1..=most),
                from_s: rng.random_range(0..ROUNDS / 2) as f64 * round_s,
                share: pick(rng, &[1.0, 1.0, 0.3]),
                per_epoch: 4,
                once: false,
            });
        }
    }
    blocks
}

fn obstructs(behaviour: &Behaviour) -> bool {
    (Behaviour::DrainAndStay..=Behaviour::Obstruct).contains(behaviour)
}

/// Obstructors have seeds of their own, so that a new one changes no other seed's scenario.
fn behaviours(role: HostileRole) -> Vec<Behaviour> {
    role.behaviours().into_iter().filter(|one| !obstructs(one)).collect()
}

fn faults(network: &Sizes, hostile: &[Adversary], round_s: f64, rng: &mut Rng) -> Vec<FaultBlock> {
    use FaultRole::{Authority, Mailbox, Newsroom, Relay};
    let mut blocks: Vec<FaultBlock> = Vec::new();
    for _ in 0..rng.random_range(0..=5) {
        let role = pick(rng, &[Relay, Relay, Relay, Authority, Authority, Mailbox, Newsroom]);
        let kind = pick(rng, KINDS);
        // What is stored on two disks survives the loss of one, and so do an authority's votes.
        let loses_only_copy = kind.loses_disk() && role != Relay;
        let second_loss = blocks.iter().any(|one| one.role == Some(role) && one.kind.loses_disk());
        if kind == FaultKind::Drain && role != Relay || loses_only_copy && second_loss {
            continue;
        }
        let most = if loses_only_copy { 1 } else { most_at_once(role, network, hostile) };
        let rounds = pick(rng, &[0.3, 0.45, 1.0, 2.5, 6.0, 15.0]);
        let repeats = !loses_only_copy && rng.random_bool(0.25);
        let sign = pick(rng, &[-1.0, 1.0]);
        blocks.push(FaultBlock {
            at_s: rng.random_range(0..ROUNDS * 80) as f64 * round_s / 100.0,
            kind,
            role: Some(role),
            count: Some(rng.random_range(1..=most)),
            provider: None,
            for_s: Some(rounds * round_s),
            every_s: repeats.then_some((rounds + pick(rng, &[2.0, 7.0])) * round_s),
            ms: (kind == FaultKind::ClockSkew).then_some(sign * pick(rng, &[200.0, 5e3, 3.6e6])),
            ppm: (kind == FaultKind::ClockDrift).then_some(sign * pick(rng, &[200.0, 5000.0])),
            in_turn: false,
        });
    }
    blocks
}

/// Up to two spells in which disk calls fail and the processes live on.
fn failing_disks(
    network: &Sizes,
    hostile: &[Adversary],
    round_s: f64,
    rng: &mut Rng,
) -> Vec<FaultBlock> {
    use FaultRole::{Authority, Mailbox, Newsroom, Relay};
    let spells = pick(rng, &[0, 0, 1, 2]);
    let spell = |_| {
        let role = pick(rng, &[Relay, Authority, Mailbox, Newsroom]);
        FaultBlock {
            at_s: rng.random_range(0..ROUNDS * 80) as f64 * round_s / 100.0,
            kind: pick(rng, &[FaultKind::SyncFails, FaultKind::FlakyDisk]),
            role: Some(role),
            count: Some(rng.random_range(1..=most_at_once(role, network, hostile))),
            provider: None,
            for_s: Some(pick(rng, &[0.45, 2.5, 6.0, 15.0, 30.0]) * round_s),
            every_s: None,
            ms: None,
            ppm: None,
            in_turn: false,
        }
    };
    (0..spells).map(spell).collect()
}

/// In one seed of three, clocks that are out by days or years. A server goes by its wall clock only
/// as it starts, so most of these come with a restart, and some while no witness answers.
fn wrong_date(
    network: &Sizes,
    hostile: &[Adversary],
    round_s: f64,
    rng: &mut Rng,
) -> Vec<FaultBlock> {
    use FaultRole::{Authority, Mailbox, Newsroom, Relay};
    if rng.random_range(0..3) > 0 {
        return Vec::new();
    }
    let role = pick(rng, &[Relay, Authority, Mailbox, Mailbox, Newsroom]);
    let (at_s, rounds) =
        (rng.random_range(0..ROUNDS * 70) as f64 * round_s / 100.0, pick(rng, &[1.0, 2.5, 6.0]));
    let block = |kind, role, count, rounds: f64| FaultBlock {
        at_s,
        ..once(kind, role, count, [0.0, rounds], round_s)
    };
    let most =
        if role == Mailbox { 3 * network.newsrooms } else { most_at_once(role, network, hostile) };
    let days = pick(rng, &[-1.0, 1.0, 1.0]) * pick(rng, &[2.0, 100.0, 365.0, 3650.0]);
    let skew = block(FaultKind::ClockSkew, role, rng.random_range(1..=most), rounds + 6.0);
    // It begins while they are down, since a running server would save its clock's error.
    let mut blocks =
        vec![FaultBlock { at_s: at_s + 0.1 * round_s, ms: Some(days * 86_400e3), ..skew }];
    if rng.random_bool(0.75) {
        blocks.push(block(FaultKind::Kill, role, most, 0.3));
    }
    if role != Authority && rng.random() {
        blocks.push(block(
            FaultKind::Pause,
            Authority,
            most_at_once(Authority, network, hostile),
            rounds,
        ));
    }
    blocks
}

/// A fault that happens once, from and for so many rounds.
fn once(
    kind: FaultKind,
    role: FaultRole,
    count: u32,
    rounds: [f64; 2],
    round_s: f64,
) -> FaultBlock {
    let [at_s, for_s] = rounds.map(|rounds| rounds * round_s);
    let (for_s, every_s, ms, ppm) = (Some(for_s), None, None, None);
    let (role, count, provider) = (Some(role), Some(count), None);
    FaultBlock { at_s, kind, role, count, provider, for_s, every_s, ms, ppm, in_turn: false }
}

fn loses_disk(faults: &[FaultBlock], role: FaultRole) -> bool {
    faults.iter().any(|one| one.role == Some(role) && one.kind.loses_disk())
}

/// In one seed of four, nodes run on empty disks for a while and then get their own back.
fn disks_that_return(faults: &[FaultBlock], round_s: f64, rng: &mut Rng) -> Option<FaultBlock> {
    use FaultRole::{Authority, Mailbox, Newsroom, Relay};
    let (role, count) = pick(
        rng,
        &[(Mailbox, 3), (Mailbox, 3), (Mailbox, 2), (Relay, 3), (Authority, 1), (Newsroom, 1)],
    );
    let rounds = [rng.random_range(0.0..28.0), pick(rng, &[0.45, 2.5, 6.0, 10.0])];
    // What a desk posts to the empty disks is then left on its own alone.
    let loses_only_copy = role != Relay && loses_disk(faults, role)
        || role == Mailbox && loses_disk(faults, Newsroom)
        || role == Newsroom && loses_disk(faults, Mailbox);
    (rng.random_range(0..4) == 0 && !loses_only_copy)
        .then(|| once(FaultKind::OldDiskAfterEmpty, role, count, rounds, round_s))
}

/// In one seed of four, a desk changes its keys and is restored from any of its backups, once or
/// again and again. A copy of its disk is no backup, so none is put back in such a seed.
fn restores(faults: &[FaultBlock], round_s: f64, rng: &mut Rng) -> Option<FaultBlock> {
    let puts_back = |one: &FaultBlock| match one.kind {
        FaultKind::OldDisk => one.role == Some(FaultRole::Newsroom),
        FaultKind::OldDiskAfterEmpty => {
            matches!(one.role, Some(FaultRole::Newsroom | FaultRole::Mailbox))
        }
        _ => false,
    };
    let rounds = [rng.random_range(2.0..30.0), pick(rng, &[0.3, 2.5])];
    let block = FaultBlock {
        every_s: pick(rng, &[None, Some(7.0 * round_s), Some(11.0 * round_s)]),
        ..once(FaultKind::Restore, FaultRole::Newsroom, 1, rounds, round_s)
    };
    (rng.random_range(0..4) == 0 && !faults.iter().any(puts_back)).then_some(block)
}

/// In one seed of eight, every honest seat changes its keys while a node is down or frozen.
fn sleeper(network: &Sizes, round_s: f64, rng: &mut Rng) -> Vec<FaultBlock> {
    use FaultRole::{Authority, Mailbox, Relay};
    if (network.authorities, network.epoch_rounds) != (4, 15) || rng.random_range(0..3) > 0 {
        return Vec::new();
    }
    let (kind, role) =
        (pick(rng, &[FaultKind::Kill, FaultKind::Pause]), pick(rng, &[Relay, Mailbox]));
    vec![
        once(FaultKind::Rekey, Authority, network.authorities, [0.0, 0.0], round_s),
        once(kind, role, 1, [1.0, REKEYING_ROUNDS as f64 - 10.0], round_s),
    ]
}

fn most_at_once(role: FaultRole, network: &Sizes, hostile: &[Adversary]) -> u32 {
    let liars = hostile.iter().filter(|block| block.role == HostileRole::Authority);
    match role {
        FaultRole::Relay => 6,
        FaultRole::Authority => network.authorities - liars.map(|block| block.count).sum::<u32>(),
        FaultRole::Mailbox => 3,
        _ => network.newsrooms,
    }
}
