//! Which seat a try calls next, and on which connection.
//!
//! The choice never follows the service that seats give, or hostile entries could drive phones to
//! hostile seats.

use lanternwire_machine::{Session, Site};
use lanternwire_protocol::{Digest, Roster};

/// Whose connections a try may use.
#[derive(Clone, Copy)]
pub struct Sender {
    pub number: u32,
    /// A random number that picks the seat which a phone calls first in each term, and to which it keeps
    /// a connection. A witness has none: it draws a seat for each try, and keeps a connection to all.
    pub home: Option<u64>,
    /// Whether it begins at any seat but that one.
    pub strays: bool,
}

/// One way to a seat.
#[derive(Clone)]
pub struct Way {
    /// Its place in the directory.
    pub seat: usize,
    pub site: Site,
    /// Whether the connection outlasts the try.
    pub is_kept: bool,
}

/// With the term in them, a phone's seat and site don't link one term to the next.
fn lots_of(home: u64, roster: &Roster) -> [usize; 2] {
    let lots = Digest::of("lanternwire/1/home", &[&roster.term_seed.0, &home.to_le_bytes()]);
    let (lots, _) = lots.0.as_chunks();
    [0, 1].map(|at| u32::from_le_bytes(lots[at]) as usize)
}

/// The first `home` from a random number on that is at this site for this term, if the directory lists it.
pub fn home_at(site: &Site, roster: &Roster, from: u64) -> Option<u64> {
    let (seat, place, sites) = roster.seats.iter().enumerate().find_map(|(index, seat)| {
        let sites = roster.sites_of(seat);
        Some((index, sites.iter().position(|one| one == site)?, sites.len()))
    })?;
    (from..=u64::MAX).find(|home| {
        let [first, second] = lots_of(*home, roster);
        (first % roster.seats.len(), second % sites) == (seat, place)
    })
}

impl Sender {
    /// The session of the connections that it keeps.
    pub fn session(&self) -> Session {
        Session(self.number.into())
    }

    /// One that is not among the seats `called`, if there is any. A try's `lot` puts them in order.
    pub(crate) fn choose(&self, roster: &Roster, called: &[usize], lot: u64) -> Option<Way> {
        let place = |seat: &usize| {
            Digest::of("lanternwire/1/seat-order", &[&lot.to_le_bytes(), &[*seat as u8]])
        };
        let lots = self.home.map(|home| lots_of(home, roster));
        let home = lots.map(|[seat, _]| seat % roster.seats.len());
        let is_first = called.is_empty();
        let others = (0..roster.seats.len()).filter(|seat| !called.contains(seat));
        let seat = match home {
            Some(home) if is_first && !self.strays => home,
            Some(home) if is_first => {
                others.filter(|seat| *seat != home).min_by_key(place).unwrap_or(home)
            }
            _ => others.min_by_key(place)?,
        };
        let own_site = lots.filter(|_| home == Some(seat)).map(|[_, site]| site);
        let mut sites = roster.sites_of(&roster.seats[seat]);
        let site = own_site.unwrap_or((lot >> 32) as usize) % sites.len();
        Some(Way { seat, site: sites.swap_remove(site), is_kept: home.is_none_or(|it| it == seat) })
    }
}
