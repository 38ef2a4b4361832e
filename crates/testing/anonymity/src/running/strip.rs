//! The exit fails the newsroom's slice, and the entry shows a suspect a return that lists no failure.
//! A hostile witness then sees whether, and of which hop, that phone complains.
//!
//! A real enemy does this to one phone at a time, and so knows whose complaint it is. Here every phone
//! of a batch is a suspect, and the enemy is told.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use lanternwire_message::{Docket, Payload};
use lanternwire_protocol::packet::packet_digest;
use lanternwire_protocol::wire::{Message, Response};
use lanternwire_protocol::{Hop, Return, Signed, bulk};

use super::net::{Net, Setup};
use super::phone::Phone;
use crate::game::{Trial, play, trials_for};
use crate::report::Score;
use crate::{Effort, Job, Kind, job};

const QUESTION: &str = "Did this phone write to the newsroom whose slice failed?";

/// Enough for a complaint to reach the one witness.
const ROUNDS: u64 = 24;

pub fn jobs(effort: Effort) -> Vec<Job> {
    let defence =
        move |honest, case| run(effort, Some(honest)).within(Kind::Defence, 0.5, QUESTION, case);
    vec![
        job(move || defence(1, "the failure is hidden from it by every relay but hop 2")),
        job(move || defence(3, "the failure is hidden from it by every relay but hop 4")),
        job(move || run(effort, None).control(QUESTION, "no seal covers the list of failures")),
    ]
}

fn run(effort: Effort, honest: Option<usize>) -> Score {
    let phones = trials_for(effort.share(400));
    let mut setup = Setup { newsrooms: 1, phones, ..Setup::default() };
    (setup.params.relay_loops, setup.params.witness_loops) = (0, 0);
    let mut net = Net::start(&setup, effort.seed);
    let (round, newsroom) = (net.round(), net.newsroom());

    let complaints = Rc::new(RefCell::new(BTreeSet::new()));
    let (heard, mut docket) = (complaints.clone(), Docket::new(&net.params));
    let intruder = move |_, payload: &Payload| {
        docket.answer(payload.clone(), |_, (one, _)| {
            heard.borrow_mut().insert(packet_digest(one.hop.index(), &one.packet));
            None
        });
        None
    };
    net.with(net.witnesses[0], |server, _| server.intruder = Some(Box::new(intruder)));
    net.lose(move |passing| {
        matches!(bulk::decode(passing.bytes), Ok(Message::Slice(slice))
            if (slice.receipt.body.batch.round, slice.mailbox) == (round, newsroom))
    });
    net.relays().unlisted =
        Hop::all().filter(|hop| Some(hop.index()) != honest).map(|hop| (hop, newsroom)).collect();
    let coalition = net.coalition.clone();
    net.show_phones(&net.phones.clone(), move |response| {
        if let Response::Answered(one) = response {
            let entry = coalition.relays.iter().find(|key| key.id() == one.returned.signer);
            let hidden = Return { failed: Vec::new(), ..one.returned.body };
            one.returned = Signed::new(hidden, entry.expect("a relay signed it"));
        }
    });
    net.run(ROUNDS);

    let phones = net.phones.clone();
    let hops = std::mem::take(&mut net.relays().hops);
    let trial = |phone| {
        let sent = net.with(phone, |phone: &mut Phone, _| phone.sent.clone());
        let truth = sent.into_iter().find(|one| one.round == round).expect("each phone took part");
        let mut digest = truth.digest;
        let of_each_hop = hops[&round].iter().map(|passage| {
            let has_complained = complaints.borrow().contains(&digest);
            digest = passage.pairing[&digest];
            f64::from(has_complained)
        });
        Trial { seen: of_each_hop.collect(), truth: truth.mailbox == newsroom }
    };
    play(&phones.into_iter().map(trial).collect::<Vec<_>>())
}
