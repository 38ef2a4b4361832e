//! Tells periods in which a phone fetches a reply from periods in which it doesn't, by the payloads
//! that its mailbox opens. The mailbox may withhold, spoil and replay answers, to see what follows.
//!
//! The one phone knows no other mailbox. How reads tilt the counts is measured in `scale::counts`.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use lanternwire_machine::Rng;
use lanternwire_message::{Answer, Payload, Side, unpad};
use lanternwire_protocol::{Share, codec};
use rand::{Rng as _, SeedableRng};

use super::broken::Forgery;
use super::mailbox::FULL_TRIALS;
use super::net::{Net, Setup};
use super::phone::{Flaw, ME, assert_many_rides};
use crate::game::{Trial, play, side_by_side, trials_for};
use crate::report::Score;
use crate::scale::hits::QUESTION;
use crate::{Effort, Figure, Job, Kind, Report, job};

const WINDOW_SLOTS: u64 = 12;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Case {
    Records,
    Meddles,
    /// The phone's vault is put back to a copy before each look.
    Cloned,
}

pub fn jobs(effort: Effort) -> Vec<Job> {
    let defence = move |case, words| {
        let score = guess(effort.seed, effort.share(FULL_TRIALS).max(300), case);
        Report::from(score.within(Kind::Defence, 0.5, QUESTION, words)).headed(Figure::MailboxGuess)
    };
    let cloned = "a running phone that forgets which tags it has sent";
    vec![
        job(move || defence(Case::Records, "a running phone's payloads")),
        job(move || {
            defence(
                Case::Meddles,
                "the same, with rides forced and answers withheld, spoilt and replayed",
            )
        }),
        job(move || guess(effort.seed, 100, Case::Cloned).control(QUESTION, cloned)),
    ]
}

fn guess(seed: u64, scored: usize, case: Case) -> Score {
    play(&side_by_side(seed, scored, |seed, scored| sample(seed, scored, case)))
}

fn sample(seed: u64, scored: usize, case: Case) -> Vec<Trial> {
    let mut setup = Setup { newsrooms: 1, flaw: Some(Flaw::OneMailbox), ..Setup::default() };
    (setup.params.relay_loops, setup.params.witness_loops) = (0, 0);
    (setup.params.round_ms, setup.params.stored_share) = (400, Share(500));
    let setup = if case == Case::Meddles { setup.riding() } else { setup };
    let (mut net, mut rng) = (Net::start(&setup, seed), Rng::seed_from_u64(seed));
    let (phone, payloads) = (net.phones[0], Rc::new(RefCell::new(Vec::new())));
    net.write(phone, 2);
    net.run(80 * setup.params.slot_rounds);
    let opened = payloads.clone();
    let intruder = move |_, payload: &Payload| {
        opened.borrow_mut().push(payload.clone());
        let forgeries = [
            Forgery::Answer(Answer::Nothing),
            Forgery::Answer(Answer::Stored),
            Forgery::Junk,
            Forgery::Replay,
        ];
        forgeries.into_iter().nth(rng.random_range(0..16)).filter(|_| case == Case::Meddles)
    };
    net.with(net.replicas[0], |server, _| server.intruder = Some(Box::new(intruder)));
    let vault = net.with(phone, |phone, _| codec::bare(phone.phones.mail_of(ME)));
    let mut tags = BTreeSet::new();
    let trial = |_| {
        let truth = net.world.rng().random();
        if truth {
            net.reply();
        }
        net.run(1);
        net.with(phone, |phone, _| {
            if case == Case::Cloned && truth {
                *phone.phones.mail(ME) = unpad(&vault).expect("it is whole");
            }
            if truth {
                phone.phones.look(ME, None);
            }
        });
        net.run(WINDOW_SLOTS * setup.params.slot_rounds);
        let payloads = payloads.take();
        let sent = Vec::from_iter(payloads.iter().filter_map(Payload::tag));
        let counts = [
            payloads.len(),
            sent.len(),
            payloads.iter().filter(|one| matches!(one, Payload::Cell { .. })).count(),
            payloads
                .chunk_by(|a, b| std::mem::discriminant(a) == std::mem::discriminant(b))
                .count(),
            sent.iter().filter(|tag| !tags.insert(tag.on(Side::Present))).count(),
            sent.iter().filter(|tag| tag.side() == Side::Present).count(),
            sent.iter().flat_map(|tag| tag.0).map(usize::from).sum(),
        ];
        Trial { seen: counts.map(|count| count as f64).into(), truth }
    };
    let trials = Vec::from_iter((0..trials_for(scored)).map(trial));
    let (written, fetched) =
        (trials.iter().filter(|it| it.truth).count(), net.with(phone, |phone, _| phone.replies));
    assert!(2 * fetched > written, "{fetched} of {written} replies came");
    if setup.forces_rides {
        net.with(phone, |phone, _| assert_many_rides(&phone.sent));
    }
    trials
}
