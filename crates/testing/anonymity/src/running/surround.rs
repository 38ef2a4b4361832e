//! An entry lets in one phone and no other, and a hostile exit guesses the newsroom.
//!
//! The enemy's own packets would only be subtracted again, so the batch holds none: just the
//! phone's packet and the honest relays' loops and noise.

use lanternwire_protocol::packet::mailbox_of;
use lanternwire_protocol::{Hop, Params};

use super::net::{Net, Setup};
use crate::report::Score;
use crate::scale::alone::{NEWSROOMS, QUESTION, busiest, model};
use crate::{Effort, Job, Kind, job};

pub fn jobs(effort: Effort) -> Vec<Job> {
    let (noisy, plain) = (Params::proposed().relay_loops, Params::default().relay_loops);
    let limit = move |hops, how| {
        let modelled = model(effort.seed, hops, 1, 1).share;
        let case = format!("running, {how}, for which the model gives {:.1}%", 100.0 * modelled);
        run(effort.seed, effort.share(1000), hops).within(Kind::Limit, modelled, QUESTION, &case)
    };
    vec![
        job(move || limit((3, noisy), "with three honest relays")),
        job(move || limit((3, plain), "with three that add no noise")),
        job(move || limit((1, plain), "with one that adds none")),
        job(move || {
            run(effort.seed, effort.share(100), (0, plain)).control(QUESTION, "no relay adds loops")
        }),
    ]
}

fn run(seed: u64, rounds: usize, (honest, relay_loops): (usize, u16)) -> Score {
    let mut setup = Setup { newsrooms: NEWSROOMS, ..Setup::default() };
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
    Score::of(sent.iter().filter(|one| one.round >= first && one.is_piece).map(|truth| {
        let (mut counts, lowest) = ([0; NEWSROOMS], net.newsroom().0);
        let outputs = hops[&truth.round][Hop::EXIT.index()].outputs.iter();
        let newsrooms = outputs.filter_map(|output| mailbox_of(output).0.checked_sub(lowest));
        newsrooms.for_each(|newsroom| counts[usize::from(newsroom)] += 1);
        busiest(&counts, net.world.rng()) == usize::from(truth.mailbox.0 - lowest)
    }))
}
