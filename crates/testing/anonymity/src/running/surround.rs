//! An entry lets in one phone and no other, and a hostile exit guesses the newsroom.
//!
//! The enemy's own packets would only be subtracted again, so the batch holds none: just the
//! phone's packet and the honest relays' loops and noise.

use lanternwire_protocol::packet::mailbox_of;
use lanternwire_protocol::{Hop, Params};
use rand::seq::IndexedRandom;

use super::net::{Net, Setup};
use crate::report::Score;
use crate::{Effort, Figure, Job, Kind, Report, job};

const QUESTION: &str = "Where did a surrounded phone's packet go?";

pub fn jobs(effort: Effort) -> Vec<Job> {
    let (noisy, plain) = (Params::proposed().relay_loops, Params::default().relay_loops);
    let limit = move |hops, expected, case| {
        run(effort.seed, effort.share(1000), hops).within(Kind::Limit, expected, QUESTION, case)
    };
    vec![
        job(move || {
            let case = "a hostile entry and exit, with three honest relays between";
            Report::from(limit((3, noisy), 0.045, case)).headed(Figure::NewsroomGuess)
        }),
        job(move || limit((3, plain), 0.16, "the same, on a network whose hops add no noise")),
        job(move || limit((1, plain), 0.25, "four hostile relays, on such a network")),
        job(move || {
            run(effort.seed, effort.share(100), (0, plain)).control(QUESTION, "no relay adds loops")
        }),
    ]
}

fn run(seed: u64, rounds: usize, (honest, relay_loops): (usize, u16)) -> Score {
    let mut setup = Setup { newsrooms: 40, ..Setup::default() };
    (setup.params.witness_loops, setup.params.relay_loops) = (0, relay_loops);
    let mut net = Net::start(&setup, seed);
    net.relays().meddle = Some(Box::new(move |load| {
        if !(1..=honest).contains(&load.hop.index()) {
            load.added.clear();
        }
    }));
    let first = net.round();
    net.run(rounds as u64 + 1);
    let sent = net.with(net.phones[0], |phone, _| phone.sent.clone());
    let hops = std::mem::take(&mut net.relays().hops);
    Score::of(sent.iter().filter(|one| one.round >= first).map(|truth| {
        // The mailbox with the most packets is the likeliest.
        let outputs = &hops[&truth.round][Hop::EXIT.index()].outputs;
        let slices: Vec<_> = outputs.chunk_by(|a, b| mailbox_of(a) == mailbox_of(b)).collect();
        let most = slices.iter().map(|slice| slice.len()).max();
        let largest: Vec<_> = slices.iter().filter(|slice| Some(slice.len()) == most).collect();
        largest.choose(net.world.rng()).is_some_and(|slice| mailbox_of(&slice[0]) == truth.mailbox)
    }))
}
