//! Five seats and one cascade, with no packets but the test's.

use std::cell::RefCell;
use std::rc::Rc;

use lanternwire_directory::Authority;
use lanternwire_founding::{Coalition, Spec};
use lanternwire_machine::{Duration, Site};
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::wire::{Decline, Message, Request, Response};
use lanternwire_protocol::{MailboxId, Params, Roster, Round, bulk};
use lanternwire_relay::Relay;
use lanternwire_rig::{
    Call, Caller, add_authority, add_relay, add_witness, found, junk_packet, upload_of,
};
use lanternwire_witness::Witness;
use lanternwire_world::{Fate, Handle, Node, Passing, Via, World};

pub const ROUND: Duration = Duration::from_secs(4);
pub const SEATS: usize = 5;

pub struct Rig {
    pub world: World,
    pub coalition: Coalition,
    pub roster: Roster,
    /// From the entry on.
    pub relays: Vec<Handle<Relay>>,
    pub witnesses: Vec<Handle<Witness>>,
    pub authorities: Vec<Node>,
    /// The way to each seat, at first its witness.
    pub sites: Vec<Site>,
    /// Each has an address of its own.
    callers: Vec<Handle<Caller>>,
}

impl Rig {
    /// A quarter of the way into a round.
    pub fn new(max_batch: u32) -> Self {
        Self::with(Params { max_batch, ..Params::default() })
    }

    pub fn with(params: Params) -> Self {
        let params = Params { lanes: 2, witness_loops: 0, relay_loops: 2, ..params };
        let spec = Spec::named(params, SEATS, 5, 1);
        let (mut world, coalition) = found(spec, 1);
        let relays =
            Vec::from_iter((0..5).map(|n| add_relay(&mut world, &coalition, n, Relay::open)));
        let (mut witnesses, mut authorities) = (Vec::new(), Vec::new());
        for (seat, keys) in coalition.authorities.iter().enumerate() {
            witnesses.push(add_witness(&mut world, &coalition, seat, Witness::open));
            authorities
                .push(add_authority(&mut world, &coalition.network, keys, Authority::open).0);
        }
        let newest = |world: &World| world.get(witnesses[0]).unwrap().follower().newest().clone();
        assert!(world.run_until(30 * ROUND, |world| !newest(world).cascades.is_empty()));
        let roster = newest(&world);
        let placed = |id| *relays.iter().find(|one| world.node_of(id) == Some(one.0)).unwrap();
        let relays = Vec::from_iter(roster.cascades[0].iter().map(|one| placed(one.id)));
        let sites = roster.seats.iter().map(|seat| seat.body.witness_site()).collect();
        let callers = (0..16).map(|_| Caller::add(&mut world)).collect();
        let mut rig =
            Self { world, coalition, roster, relays, witnesses, authorities, sites, callers };
        while rig.round() < rig.roster.starts + 3 {
            rig.run_into_round(ROUND / 4);
        }
        rig
    }

    pub fn round(&self) -> Round {
        Round(self.world.elapsed().as_secs() / ROUND.as_secs())
    }

    pub fn run(&mut self, rounds: u32) {
        self.world.run_for(ROUND * rounds);
    }

    /// Runs to this long after the start of the next round.
    pub fn run_into_round(&mut self, time: Duration) {
        self.world.run_for(ROUND * (self.round().0 as u32 + 1) + time - self.world.elapsed());
    }

    pub fn meddle(&mut self, mut meddler: impl FnMut(&Passing, Message) -> Fate + 'static) {
        self.world.watch(move |passing| match (passing.via, bulk::decode(passing.bytes)) {
            (Via::Link, Ok(message)) => meddler(passing, message),
            _ => Fate::Pass,
        });
    }

    /// From now on, notes what `pick` makes of each message on a link.
    pub fn record<T: 'static>(
        &mut self,
        pick: impl Fn(&Passing, Message) -> Option<T> + 'static,
    ) -> Rc<RefCell<Vec<T>>> {
        let seen = Rc::new(RefCell::new(Vec::new()));
        let log = seen.clone();
        self.meddle(move |passing, message| {
            log.borrow_mut().extend(pick(passing, message));
            Fate::Pass
        });
        seen
    }

    pub fn packet(&mut self, round: Round) -> Sent {
        junk_packet(&self.roster, MailboxId(0), round, self.world.rng())
    }

    pub fn send(&mut self, caller: usize, seat: usize, request: &Request) -> Call {
        Call::new(&mut self.world, self.callers[caller], self.sites[seat].clone(), request)
    }

    pub fn submit(&mut self, caller: usize, seat: usize, sent: &Sent) -> Call {
        self.send(caller, seat, &Request::Submit(upload_of(sent)))
    }

    /// Submits a new packet for this round.
    pub fn submit_new(&mut self, caller: usize, seat: usize) -> Call {
        let sent = self.packet(self.round());
        self.submit(caller, seat, &sent)
    }

    pub fn collect(&mut self, caller: usize, seat: usize, sent: &Sent) -> Call {
        self.send(caller, seat, &Request::Collect { batch: sent.batch, packet: sent.digest(0) })
    }

    pub fn told(&self, call: Call) -> Vec<Response> {
        call.told(&self.world)
    }

    pub fn is_accepted(&self, call: Call) -> bool {
        self.told(call).iter().any(|one| matches!(one, Response::Accepted(_)))
    }

    pub fn is_answered(&self, call: Call) -> bool {
        matches!(self.told(call)[..], [.., Response::Answered(_)])
    }

    pub fn accepted(&self, calls: &[Call]) -> usize {
        calls.iter().filter(|call| self.is_accepted(**call)).count()
    }

    pub fn why(&self, call: Call) -> Option<Decline> {
        if let [Response::Declined(why, _)] = self.told(call)[..] { Some(why) } else { None }
    }
}
