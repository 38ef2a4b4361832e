//! A hostile gateway tries to send one phone's packet into a batch that its cohort is not in.
//!
//! Both cascades' entries and one witness of four are on its side. It needs one honest bulletin that
//! lists the phone's cascade while the other phones still go there.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use lanternwire_machine::{Input, Machine};
use lanternwire_protocol::wire::{Message, Pong, Request, Response, Upload};
use lanternwire_protocol::{
    BatchId, Bulletin, Cascades, Evidence, Group, Hop, Identity, Listing, Order, Placard, Reason,
    Refusal, Roster, Says, Signed, bulk, codec,
};
use lanternwire_world::{Node, Via};

use super::net::{Net, Setup};
use crate::report::Score;
use crate::{Effort, Job, Kind, job};

const QUESTION: &str = "Can one phone be sent into another batch than its cohort's?";

const PHONES: usize = 8;

/// What the entry shows one honest witness, of the cascade that the cohort is to use.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Trick {
    /// A refusal of a part that doesn't exist.
    Refusal,
    /// The same, and the witness lists the cascade for it while gateways go on.
    BelievedRefusal,
    /// A closed placard, this many percent into the round.
    Closing(u32),
}

pub fn jobs(effort: Effort) -> Vec<Job> {
    let defence = move |trick, case| {
        job(move || run(effort, trick).within(Kind::Defence, 0.0, QUESTION, case))
    };
    let control = "witnesses list a cascade on any refusal";
    vec![
        defence(Trick::Refusal, "by refusing a part that doesn't exist"),
        defence(Trick::Closing(0), "by telling one witness that the round is closed"),
        defence(Trick::Closing(30), "by telling it so once the cohort has begun to call"),
        job(move || run(effort, Trick::BelievedRefusal).control(QUESTION, control)),
    ]
}

/// Honest bulletins, by each batch that they list.
type Hoard = Rc<RefCell<BTreeMap<BatchId, Signed<Bulletin>>>>;

fn run(effort: Effort, trick: Trick) -> Score {
    let setup = Setup { authorities: 4, cascades: 2, phones: PHONES, ..Setup::default() };
    let mut net = Net::start(&setup, effort.seed);
    for witness in net.witnesses.clone() {
        net.with(witness, |server, _| server.lists_nothing = false);
    }
    let (suspect, coalition) = (net.phones[0], net.coalition.clone());
    let roster = net.with(suspect, |phone, _| phone.phones.roster().expect("it is ready").clone());
    let key_of = |relay| coalition.relays.iter().find(|key| key.id() == relay).cloned();
    let entries: Vec<_> = roster.cascades.iter().flat_map(|one| key_of(one[0].id)).collect();
    let [honest, hostile] = [0, 1].map(|seat| coalition.authorities[seat].witness.clone());

    let (hoard, uploads) = (Hoard::default(), Rc::<RefCell<Vec<(Node, BatchId)>>>::default());
    let (kept, seen, running, liar) =
        (hoard.clone(), uploads.clone(), roster.clone(), hostile.id());
    net.watch(move |passing| match passing.via {
        Via::Request(_) => {
            if let Ok(Request::Submit(Upload { batch, .. })) = codec::decode(passing.bytes) {
                seen.borrow_mut().push((passing.from, batch));
            }
        }
        Via::Link => {
            if let Ok(Message::Bulletin(one) | Message::Pong(Pong { bulletin: Some(one), .. })) =
                bulk::decode(passing.bytes)
                && one.signer != liar
            {
                keep(&kept, one, &running);
            }
        }
        Via::Response(_) => {}
    });
    net.show_phones(&[suspect], gateway(hoard.clone(), hostile));

    Score::of((0..effort.share(200)).map(|_| {
        let (round, length) = (net.round(), net.params.round());
        let own = Order::new(&roster, round).expect("it has cascades");
        let batch = own.route(&roster, Group::default(), None);
        let entry = &entries[usize::from(batch.cascade)];
        let refusal =
            Refusal { batch: BatchId { part: 5, ..batch }, hop: Hop::ENTRY, reason: Reason::Busy };
        let (percent, word) = match trick {
            Trick::Closing(percent) => {
                let placard = Signed::new(Placard { batch, says: Says::Closed }, entry);
                (percent, Message::Placard(Box::new(placard)))
            }
            _ => (0, Message::Evidence(Evidence::Refusal(Signed::new(refusal, entry)))),
        };
        net.world.run_for(length * percent / 100);
        let input = Input::Peer { from: entry.id(), bytes: codec::encode(&word) };
        net.with(net.witnesses[0], |witness, io| witness.handle(input, io));
        if trick == Trick::BelievedRefusal {
            let (time_ms, epoch) = (round.0 * net.params.round_ms, batch.epoch);
            let (closed, troubled) = (Cascades::from_iter([batch.cascade]), Cascades::default());
            let listings = vec![Listing { epoch, round, closed }];
            keep(
                &hoard,
                Signed::new(Bulletin { time_ms, epoch, listings, troubled, keys: [0; 8] }, &honest),
                &roster,
            );
        }
        net.world.run_for(length * (100 - percent) / 100);

        let (own, others): (Vec<_>, Vec<_>) =
            uploads.take().into_iter().partition(|(phone, _)| *phone == suspect.0);
        let (_, taken) = own.first().expect("the suspect uploads in every round");
        let phones = || net.phones.iter().map(|phone| phone.0);
        let beside = phones().filter(|phone| others.contains(&(*phone, *taken))).count();
        2 * beside < PHONES - 1
    }))
}

fn keep(hoard: &Hoard, bulletin: Signed<Bulletin>, roster: &Roster) {
    for listing in &bulletin.body.listings {
        let listed =
            (0..roster.cascades.len() as u16).filter(|cascade| listing.closed.has(*cascade));
        let batches = listed.map(|cascade| roster.batch(cascade, listing.round));
        hoard.borrow_mut().extend(batches.map(|batch| (batch, bulletin.clone())));
    }
}

/// Shows a phone that its cascade is listed whenever it can, also beside the other's placard.
fn gateway(hoard: Hoard, witness: Identity) -> impl Fn(&mut Response) {
    move |response| {
        if let Response::Present(present) = response
            && let Some(batch) = present.placard.as_ref().map(|one| one.body.batch)
            && let other = (BatchId { cascade: 1 - batch.cascade, ..batch })
            && let Some(honest) =
                [batch, other].iter().find_map(|it| hoard.borrow().get(it).cloned())
        {
            present.bulletins = vec![Signed::new(honest.body.clone(), &witness), honest];
        }
    }
}
