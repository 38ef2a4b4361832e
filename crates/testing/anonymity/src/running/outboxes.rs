//! Shipped phones, each alone in its batches, before the enemy of `scale::counts`. This checks that
//! the model's phones send what real outboxes do.

use lanternwire_client::PACE;
use lanternwire_machine::Rng;
use rand::{Rng as _, SeedableRng};

use super::net::{Net, Setup};
use crate::report::Score;
use crate::scale::counts::{Belief, Carried, QUESTION, Ranks, Setting, WINDOW};
use crate::{Bound, Effort, Job, Kind, Row, job};

const PHONES: usize = 60;
const PIECES: usize = 10;
const NEWSROOMS: usize = 8;

pub fn jobs(effort: Effort) -> Vec<Job> {
    vec![job(move || compare(effort))]
}

fn compare(effort: Effort) -> Vec<Row> {
    let newsrooms = NEWSROOMS as f64;
    let setting = Setting {
        newsrooms,
        pace: PACE,
        reads: false,
        stored: 1.0,
        batch: 0.0,
        noise: (0.0, 0.0),
        alone: 1.0,
    };
    let modelled = Ranks::of(setting.odds(PIECES, 20_000, effort.seed)).first();
    let odds = watch(setting, effort);
    let score = Score { trials: odds.len(), share: Ranks::of(odds).first() };
    let case =
        format!("running phones, each alone, for which the model gives {:.0}%", 100.0 * modelled);
    let above = score.within(Kind::Limit, modelled, QUESTION, &case);
    let Bound::AtMost(most) = above.bound else { unreachable!("that is what `within` sets") };
    vec![Row { bound: Bound::AtLeast(2.0 * modelled - most), ..above.clone() }, above]
}

/// The enemy's likelihood ratio for each source.
fn watch(setting: Setting, effort: Effort) -> Vec<f64> {
    let mut setup = Setup { phones: PHONES, newsrooms: NEWSROOMS, ..Setup::default() };
    (setup.params.relay_loops, setup.params.witness_loops) = (0, 0);
    let (mut net, rng) = (Net::start(&setup, effort.seed), &mut Rng::seed_from_u64(effort.seed));
    let (phones, newsroom, mut odds) = (net.phones.clone(), net.newsroom(), Vec::new());
    while odds.len() < effort.share(600).max(2 * PHONES) {
        // The last window's padding has to leave first.
        net.run(WINDOW as u64);
        let first = net.round();
        let begins = Vec::from_iter(phones.iter().map(|_| rng.random_range(0..WINDOW)));
        for slot in 0..=setting.slots(PIECES) {
            let writers = phones.iter().zip(&begins).filter(|(_, begins)| **begins == slot);
            writers.for_each(|(phone, _)| net.write(*phone, PIECES));
            net.run(1);
        }
        for phone in &phones {
            let sent = net.with(*phone, |phone, io| {
                phone.forget(io);
                std::mem::take(&mut phone.sent)
            });
            let mut belief = Belief::new(setting, PIECES);
            for one in sent.iter().filter(|one| one.round >= first) {
                let carried = match (one.is_piece, one.mailbox == newsroom) {
                    (true, true) => Carried::OwnCell,
                    (true, false) => Carried::OtherCell,
                    (false, _) => Carried::NoPiece,
                };
                belief.observe(setting.fits(carried, 0.0, rng));
            }
            odds.push(belief.odds());
        }
    }
    odds
}
