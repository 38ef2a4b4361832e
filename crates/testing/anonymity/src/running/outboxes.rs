//! Shipped phones, each alone in its batches, before the enemy of `scale::counts`. This checks that
//! the model's phones send what real outboxes do.

use lanternwire_client::PACE;
use lanternwire_machine::Rng;
use lanternwire_message::{Answer, Payload};
use lanternwire_protocol::MailboxId;
use rand::{Rng as _, SeedableRng};

use super::broken::Forgery;
use super::net::{Net, Setup};
use super::phone::{Truth, assert_many_rides};
use crate::report::Score;
use crate::scale::counts::{Belief, Carried, NO_RIDES, QUESTION, Ranks, Setting, WINDOW};
use crate::{Bound, Effort, Job, Kind, Row, job};

/// As many innocent phones run beside them.
const SOURCES: usize = 60;
const PIECES: usize = 10;
const NEWSROOMS: usize = 8;

const ALONE: Setting = Setting {
    window: WINDOW,
    newsrooms: NEWSROOMS as f64,
    pace: PACE,
    thinning: 0.0,
    reads: false,
    stored: 1.0,
    batch: 0.0,
    noise: (0.0, 0.0),
    alone: 1.0,
    rides: NO_RIDES,
    refused: 0.0,
    paused: 0.0,
};

pub fn jobs(effort: Effort) -> Vec<Job> {
    let agrees = move || {
        let (modelled, above) = compare(ALONE, "each alone", effort);
        let Bound::AtMost(most) = above.bound else { unreachable!("that is what `within` sets") };
        vec![Row { bound: Bound::AtLeast(2.0 * modelled - most), ..above.clone() }, above]
    };
    // Without noise, a second sight of a piece would add nothing.
    let noise = (2.0 * ALONE.newsrooms, 1.0);
    let meddled =
        Setting { rides: |saved, _| saved.min(1), refused: 0.5, paused: 0.5, noise, ..ALONE };
    let how = "with rides forced and answers withheld, spoilt and replayed";
    vec![job(agrees), job(move || compare(meddled, how, effort).1)]
}

fn compare(setting: Setting, how: &str, effort: Effort) -> (f64, Row) {
    let modelled = Ranks::of(setting.odds(PIECES, effort.share(20_000).max(4000), effort.seed));
    let (modelled, [odds, innocent]) = (modelled.first(), watch(setting, effort));
    let score = Score { trials: odds.len(), share: Ranks::among(&odds, &innocent).first() };
    let case = format!("running phones, {how}, for which the model gives {:.0}%", 100.0 * modelled);
    (modelled, score.within(Kind::Limit, modelled, QUESTION, &case))
}

fn start(setting: Setting, seed: u64) -> Net {
    let mut setup = Setup { phones: 2 * SOURCES, newsrooms: NEWSROOMS, ..Setup::default() };
    (setup.params.relay_loops, setup.params.witness_loops) = (0, 0);
    let setup = if setting.refused > 0.0 { setup.riding() } else { setup };
    let (mut net, mut rng) = (Net::start(&setup, seed), Rng::seed_from_u64(!seed));
    let intruder = move |_, _: &Payload| match rng.random_bool(setting.refused) {
        // Each complaint takes slots from the tip, which is of no use to this enemy.
        true if rng.random_ratio(1, 50) => Some(Forgery::Junk),
        true => Some(Forgery::Answer(Answer::Nothing)),
        false => rng.random_bool(setting.refused).then_some(Forgery::Replay),
    };
    net.with(net.replicas[0], |server, _| server.intruder = Some(Box::new(intruder)));
    net
}

/// The enemy's likelihood ratio for each source, and for each innocent phone.
fn watch(setting: Setting, effort: Effort) -> [Vec<f64>; 2] {
    let (mut net, rng) = (start(setting, effort.seed), &mut Rng::seed_from_u64(effort.seed));
    let (phones, newsroom, mut odds) = (net.phones.clone(), net.newsroom(), [vec![], vec![]]);
    let slot_rounds = net.params.slot_rounds;
    while odds[0].len() < effort.share(600).max(2 * SOURCES) {
        // The last window's padding has to leave first.
        net.run(WINDOW as u64 * slot_rounds);
        let first = net.round();
        let begins = Vec::from_iter((0..SOURCES).map(|_| rng.random_range(0..WINDOW)));
        for slot in 0..=setting.slots(PIECES) {
            let writers = phones.iter().zip(&begins).filter(|(_, begins)| **begins == slot);
            writers.for_each(|(phone, _)| net.write(*phone, PIECES));
            net.run(slot_rounds);
        }
        net.relays().hops.clear();
        for (index, phone) in phones.iter().enumerate() {
            let mut sent = net.with(*phone, |phone, io| {
                phone.forget(io);
                std::mem::take(&mut phone.sent)
            });
            sent.retain(|one| one.slot >= first);
            sent.sort_by_key(|one| one.slot);
            if setting.refused > 0.0 {
                assert_many_rides(&sent);
            }
            // Few innocent phones outrank a source, so their number decides the error. If no mailbox
            // meddles, each shows how it would rank for every newsroom.
            let is_source = index < SOURCES;
            let newsrooms = if is_source || setting.refused > 0.0 { 1 } else { NEWSROOMS };
            for newsroom in (newsroom.0..).take(newsrooms).map(MailboxId) {
                odds[usize::from(!is_source)].push(weigh(setting, &sent, newsroom, rng));
            }
        }
    }
    odds
}

fn weigh(setting: Setting, sent: &[Truth], newsroom: MailboxId, rng: &mut Rng) -> f64 {
    let mut belief = Belief::new(setting, PIECES);
    for tries in sent.chunk_by(|one, other| one.slot == other.slot) {
        let carried = match (tries[0].is_piece, tries[0].mailbox == newsroom) {
            (true, true) => Carried::OwnCell,
            (true, false) => Carried::OtherCell,
            (false, _) => Carried::NoPiece,
        };
        belief.observe(setting.fits(carried, &vec![0.0; tries.len()], rng));
    }
    belief.odds()
}
