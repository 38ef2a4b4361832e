//! The suspects that real conversations leave in a small cohort. This checks the model that
//! `scale::intersection` runs at full size.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use lanternwire_client::PACE;
use lanternwire_machine::Rng;
use lanternwire_message::Payload;
use lanternwire_message::envelope::Marker;
use lanternwire_protocol::wire::{Request, Upload};
use lanternwire_protocol::{Round, codec};
use lanternwire_world::{Handle, Node, Via};
use rand::{Rng as _, SeedableRng};

use super::net::{Net, Setup};
use super::phone::Phone;
use super::thief::Thief;
use crate::{Bound, Effort, Job, Kind, Row, Suspects, Unit, job};

const COHORT: usize = 200;
const PACKETS: usize = 10;
const AWAKE: f64 = 0.9;

pub fn jobs(effort: Effort) -> Vec<Job> {
    vec![job(move || intersect(effort))]
}

/// The mailbox groups cells with the desk's key, and the observer keeps the phones that were in
/// every one of those batches.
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

/// Who sent in each round, and the rounds of each tip's cells.
struct Recording {
    phones: Vec<Handle<Phone>>,
    present: BTreeMap<Round, BTreeSet<Node>>,
    tips: BTreeMap<Marker, Vec<Round>>,
}

fn record(effort: Effort) -> Recording {
    let mut net = Net::start(&Setup { phones: COHORT, ..Setup::default() }, effort.seed);
    let present = Rc::new(RefCell::new(BTreeMap::<Round, BTreeSet<Node>>::new()));
    let (seen, phones) = (present.clone(), net.phones.clone());
    let first_phone = phones[0].0;
    net.watch(move |passing| {
        if let (Via::Request(_), true) = (passing.via, passing.from >= first_phone)
            && let Ok(Request::Submit(Upload { batch, .. })) = codec::decode(passing.bytes)
        {
            seen.borrow_mut().entry(batch.round).or_default().insert(passing.from);
        }
    });
    let tips = Rc::new(RefCell::new(BTreeMap::<Marker, Vec<Round>>::new()));
    let (heard, mut thief) = (tips.clone(), Thief::new(&net));
    let intruder = move |round, payload: &Payload| {
        if let Some(tip) = thief.link(payload) {
            heard.borrow_mut().entry(tip).or_default().push(round);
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
