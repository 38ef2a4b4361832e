//! The requests that a crowd's phones would have made, had they not shared one view.
//!
//! At a slot, a shipped phone asks for the present if the keys have changed or it has lost the time in
//! its sleep, and then for the new keys. Responses are thrown away.
//! The client itself has each phone learn of its directories.

use std::collections::VecDeque;

use lanternwire_client::{Phones, Slot};
use lanternwire_machine::{Action, CallId, Connection, Io, Session, Steady};
use lanternwire_protocol::wire::Request;
use lanternwire_protocol::{Object, ObjectName, RingNames, Roster, Round, codec};
use rand::seq::IndexedRandom as _;

use super::sleep::Sleep;

/// The client's calls and the slices' have lower ids.
const FIRST_CALL: u64 = 3 << 62;

pub struct Fetches {
    pub sleep: Sleep,
    /// Each phone's last slot. All are up to date when the load begins.
    last: Vec<Round>,
    first: Option<Round>,
    /// The digest of the crowd's keys, and the round in which that last changed under load.
    keys: Option<(ObjectName, Round)>,
    /// Their names, and what that change brought.
    names: RingNames,
    new: Vec<ObjectName>,
    calls: u64,
    /// With the time at which each is given up, if it hasn't ended.
    open: VecDeque<(Steady, CallId)>,
}

impl Fetches {
    pub fn new(sleep: Sleep) -> Self {
        let (last, first, keys, names, new, calls, open) = Default::default();
        Self { sleep, last, first, keys, names, new, calls, open }
    }

    pub fn owns(call: CallId) -> bool {
        call.0 >= FIRST_CALL
    }

    /// Makes the calls that go with a slot, and returns how many connections those open.
    pub fn at(
        &mut self,
        Slot { round, phone, .. }: Slot,
        roster: &Roster,
        phones: &Phones,
        io: &mut Io,
    ) -> u64 {
        let (params, index) = (&roster.params, phone.0 as usize);
        let first = *self.first.get_or_insert(round - params.slot_rounds);
        self.last.resize(self.last.len().max(index + 1), first);
        let last = std::mem::replace(&mut self.last[index], round);
        let lost_time = self.sleep.loses_time(params.rounds((round - last.0).0));
        let keys = phones.keys_digest();
        if self.keys.is_none_or(|(held, _)| held != keys) {
            let before = std::mem::replace(&mut self.names, phones.key_names());
            self.new = self.names.beyond(&before);
            self.keys = Some((keys, self.keys.map_or(first, |_| round)));
        }
        let has_changed = self.keys.is_some_and(|(_, changed)| last < changed);
        let objects = self.new.iter().filter(|_| has_changed).map(|name| Object::Keys(*name));
        let present = (lost_time || has_changed).then_some(Request::Present);
        // A waking phone asks on its slot's connection, and any other on a new one, here for each request.
        let own = Connection::Shared(Session(phone.0.into()));
        let home =
            io.actions.iter().rev().take_while(|_| lost_time).find_map(|action| match action {
                Action::Call { to, connection, .. } if *connection == own => {
                    Some((to.clone(), own))
                }
                _ => None,
            });
        let mut opened = 0;
        let timestamp = lost_time.then(|| Request::Timestamp(rand::Rng::random(io.rng)));
        for request in present.into_iter().chain(timestamp).chain(objects.map(Request::Object)) {
            let (to, connection) = home.clone().unwrap_or_else(|| {
                opened += 1;
                let seat = roster.seats.choose(io.rng).expect("a network has a seat");
                let sites = roster.sites_of(seat);
                (sites.choose(io.rng).expect("a seat has a site").clone(), Connection::Unpinned)
            });
            let call = CallId(FIRST_CALL + self.calls);
            io.call(call, to, connection, codec::encode(&request));
            self.calls += 1;
            self.open.push_back((io.now.steady + params.round() / 2, call));
        }
        opened
    }

    pub fn expire(&mut self, io: &mut Io) {
        while let Some((_, call)) = self.open.pop_front_if(|(until, _)| *until <= io.now.steady) {
            io.hang_up(call);
        }
    }
}
