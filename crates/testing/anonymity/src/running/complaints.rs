//! Four hostile relays damage a packet so that its complaint opens the honest hop's layer. They
//! learn that packet's way only if the complaint goes to a hostile witness.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use lanternwire_message::{Docket, Payload};
use lanternwire_protocol::packet::packet_digest;
use lanternwire_protocol::{Complaint, Digest, Hop};

use super::net::{Net, Setup};
use crate::report::Score;
use crate::{Effort, Job, Kind, job};

const QUESTION: &str = "Which packet was this, by its complaint?";

const HONEST: usize = 3;

/// Enough for a complaint to go round every witness.
const ROUNDS: u64 = 80;

pub fn jobs(effort: Effort) -> Vec<Job> {
    let case = "four hostile relays damage it, and two witnesses of nine are hostile";
    vec![
        job(move || run(effort, 2).within(Kind::Limit, 2.0 / 9.0, QUESTION, case)),
        job(move || run(effort, 9).control(QUESTION, "every witness is hostile")),
    ]
}

fn run(effort: Effort, hostile: usize) -> Score {
    let phones = effort.share(if hostile == 9 { 100 } else { 400 });
    let mut setup = Setup { authorities: 9, newsrooms: 1, phones, ..Setup::default() };
    (setup.params.relay_loops, setup.params.witness_loops) = (0, 0);
    let mut net = Net::start(&setup, effort.seed);
    let opened = Rc::new(RefCell::new(BTreeSet::new()));
    for witness in net.witnesses.clone().into_iter().take(hostile) {
        let (opened, mut docket) = (opened.clone(), Docket::new(&net.params));
        let intruder = move |_, payload: &Payload| {
            docket.answer(payload.clone(), |_, (complaint, _)| {
                opened.borrow_mut().extend(across_honest_hop(&complaint));
                None
            });
            None
        };
        net.with(witness, |server, _| server.intruder = Some(Box::new(intruder)));
    }
    let round = net.round();
    net.relays().meddle = Some(Box::new(move |load| {
        if (load.hop, load.batch.round) == (Hop::EXIT, round) {
            load.peeled.fill(None);
        }
    }));
    net.run(ROUNDS);
    let (relays, opened) = (net.relays(), opened.borrow());
    Score::of(relays.hops[&round][HONEST].inputs.iter().map(|input| opened.contains(input)))
}

/// The honest hop's input, if the complaint holds the secret that peels it.
fn across_honest_hop(complaint: &Complaint) -> Option<Digest> {
    let opens = complaint.hop.index() == HONEST && !complaint.secrets.is_empty();
    opens.then(|| packet_digest(HONEST, &complaint.packet))
}
