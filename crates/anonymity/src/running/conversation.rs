//! A broken mailbox, with the observer: the suspects that a real conversation leaves in a small
//! cohort, and how many linkable packets the mailbox can draw out of one phone.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use lanternwire_client::PACE;
use lanternwire_machine::Rng;
use lanternwire_message::{Answer, Fragment, MessageId, Payload, Piece};
use lanternwire_protocol::wire::Request;
use lanternwire_protocol::{Round, codec};
use lanternwire_world::{Handle, Node, Via};
use rand::{Rng as _, SeedableRng};

use super::net::{Net, Setup};
use super::phone::{Flaw, ME, Phone};
use crate::{Bound, Effort, Job, Kind, Row, Suspects, Unit, job};

const DRAWING: &str =
    "How many packets of a ten-packet tip's source can its mailbox link in a day?";

const COHORT: usize = 200;
const PACKETS: usize = 10;
const AWAKE: f64 = 0.9;
const SLOTS_A_DAY: u64 = 1800;

/// What the mailbox does besides recording.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Conduct {
    Honest,
    /// It confirms no fragment.
    Withholds,
    /// The same, while the source opens the app once an hour.
    WithholdsFromAnxious,
    /// It confirms every fifth fragment, which ends the back-off before it grows long.
    Rations,
    /// It answers every poll, cover included, with a piece of a parcel that doesn't exist, and
    /// looks for polls that ask for the next piece.
    Baits,
}

pub fn jobs(effort: Effort) -> Vec<Job> {
    let draws = move |conduct, flaw, (kind, bound), case: &str| Row {
        question: DRAWING,
        case: case.to_owned(),
        kind,
        value: draw_out(effort, conduct, flaw) as f64,
        unit: Unit::Packets,
        trials: 1,
        bound,
    };
    let most = |kind, packets| (kind, Bound::AtMost(packets));
    let (defence, anxious) = (most(Kind::Defence, PACKETS as f64), Conduct::WithholdsFromAnxious);
    let control = (Kind::Control, Bound::AtLeast(0.8 * PACE * slots(effort) as f64));
    vec![
        job(move || draws(Conduct::Honest, None, defence, "it only records")),
        job(move || draws(Conduct::Baits, None, defence, "it baits polls with made-up pieces")),
        job(move || {
            draws(Conduct::Withholds, None, most(Kind::Limit, 20.0), "it confirms nothing")
        }),
        job(move || {
            draws(Conduct::Rations, None, most(Kind::Limit, 50.0), "it confirms one in five")
        }),
        job(move || {
            let case = "it confirms nothing, and the source opens the app every hour";
            draws(anxious, None, most(Kind::Limit, 70.0), case)
        }),
        job(move || draws(Conduct::Withholds, Some(Flaw::NoBackOff), control, "no back-off")),
        job(move || intersect(effort)),
    ]
}

/// The mailbox groups fragments by their name, and the observer keeps the phones that were in
/// every one of those batches. This checks the model that `scale::intersection` runs.
fn intersect(effort: Effort) -> Row {
    let Recording { phones, present, tips } = record(effort);
    let attendance = |phone: &Handle<Phone>, rounds: &[Round]| {
        let was_in = |round: &Round| present[round].contains(&phone.0);
        let span = (rounds[0].0..=rounds[rounds.len() - 1].0).map(Round);
        rounds.iter().all(was_in).then(|| (span.filter(was_in).count() - rounds.len()) as u32)
    };
    // If some phone fits every tip without passing a slot, then sources pass none.
    let fits = |at: &Vec<Round>| phones.iter().any(|one| attendance(one, at) == Some(0));
    let pace = if tips.values().all(fits) { 1.0 } else { PACE };
    let suspects = |at: &Vec<Round>| {
        Suspects::among(phones.iter().filter_map(|one| attendance(one, at)), pace)
    };
    let suspects: Vec<_> = tips.values().map(suspects).collect();
    let modelled = 1.0 + (COHORT - 1) as f64 * AWAKE.powi(PACKETS as i32);
    Row {
        question: crate::scale::intersection::QUESTION,
        case: format!("a running cohort of {COHORT}, for which the model gives {modelled:.0}"),
        kind: Kind::Defence,
        value: Suspects::quantile(&suspects, 0.5).left,
        unit: Unit::Suspects,
        trials: tips.len(),
        bound: Bound::AtLeast(0.9 * modelled),
    }
}

/// Who sent in each round, and the rounds of each tip's fragments.
struct Recording {
    phones: Vec<Handle<Phone>>,
    present: BTreeMap<Round, BTreeSet<Node>>,
    tips: BTreeMap<MessageId, Vec<Round>>,
}

fn record(effort: Effort) -> Recording {
    let mut net = Net::start(&Setup { phones: COHORT, ..Setup::default() }, effort.seed);
    let present = Rc::new(RefCell::new(BTreeMap::<Round, BTreeSet<Node>>::new()));
    let (seen, phones) = (present.clone(), net.phones.clone());
    let first_phone = phones[0].0;
    net.watch(move |passing| {
        if let (Via::Request(_), true) = (passing.via, passing.from >= first_phone)
            && let Ok(Request::Submit { round, .. }) = codec::decode(passing.bytes)
        {
            seen.borrow_mut().entry(round).or_default().insert(passing.from);
        }
    });
    let tips = Rc::new(RefCell::new(BTreeMap::<MessageId, Vec<Round>>::new()));
    let heard = tips.clone();
    let intruder = move |round, payload: &Payload| {
        if let Payload::Tip(fragment) = payload {
            heard.borrow_mut().entry(fragment.name).or_default().push(round);
        }
        None
    };
    net.with(net.replicas[0], |server, _| server.intruder = Some(Box::new(intruder)));
    for &phone in &phones {
        let mut rng = Rng::from_rng(net.world.rng());
        net.with(phone, |one, _| one.phones.set_awake(move |_, _| rng.random_bool(AWAKE)));
    }
    for &phone in phones.iter().take(effort.share(COHORT)) {
        net.write(phone, PACKETS);
        net.run(1);
    }
    net.run(6 * PACKETS as u64);
    Recording { phones, present: present.take(), tips: tips.take() }
}

/// A day, or at reduced effort the start of one.
fn slots(effort: Effort) -> u64 {
    SLOTS_A_DAY.min(effort.share(SLOTS_A_DAY as usize).max(200) as u64)
}

fn draw_out(effort: Effort, conduct: Conduct, flaw: Option<Flaw>) -> usize {
    let mut net = Net::start(&Setup { newsrooms: 1, flaw, ..Setup::default() }, effort.seed);
    let (linked, room) = (Rc::new(RefCell::new(0_usize)), Fragment::room_out(&net.params));
    let count = linked.clone();
    let intruder = move |_, payload: &Payload| match payload {
        Payload::Tip(_) => {
            *count.borrow_mut() += 1;
            let withheld = match conduct {
                Conduct::Withholds | Conduct::WithholdsFromAnxious => true,
                Conduct::Rations => !count.borrow().is_multiple_of(5),
                Conduct::Honest | Conduct::Baits => false,
            };
            withheld.then_some(Answer::Nothing)
        }
        Payload::Poll(poll) if conduct == Conduct::Baits => {
            *count.borrow_mut() += usize::from((poll.which, poll.piece) != (0, 0));
            let piece = Piece { index: 0, count: 2, bytes: vec![0; room] };
            let fragment = Fragment { name: MessageId::default(), piece };
            Some(Answer::Parcel { which: 1, fragment })
        }
        _ => None,
    };
    net.with(net.replicas[0], |server, _| server.intruder = Some(Box::new(intruder)));
    net.write(net.phones[0], PACKETS);
    for slot in 1..=slots(effort) {
        net.run(1);
        if conduct == Conduct::WithholdsFromAnxious && slot.is_multiple_of(SLOTS_A_DAY / 24) {
            net.with(net.phones[0], |phone, _| phone.phones.poll_now(ME));
        }
    }
    linked.take()
}
