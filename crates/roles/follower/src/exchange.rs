//! The messages by which a follower keeps up, and helps its peers to.

use std::collections::BTreeSet;

use lanternwire_machine::{Action, CallId, Duration, Io, NodeId, Steady};
use lanternwire_protocol::wire::{Message, Ping, Pong, Request, Response};
use lanternwire_protocol::{BadDirectory, Certified, Epoch, Roster, codec};

use crate::clock::micros;
use crate::{Follower, Heard};

/// What one peer may cost between two pings, in each kind. The rest is dropped, and an honest peer
/// asks again.
pub const ALLOWANCE: u64 = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Spending {
    Bulletins,
    Deltas,
    Directories,
    Keys,
    Records,
    WantedDirectories,
    WantedKeys,
}

/// The longest gap between pings while a server has no time or no cascades.
const EAGER: Duration = Duration::from_millis(500);

impl Follower {
    /// Takes pongs, bulletins, directories, records, keys and requests for them. Gives back any other message.
    pub fn handle(&mut self, from: NodeId, message: Message, io: &mut Io) -> Option<Message> {
        match message {
            Message::Pong(pong) => self.take_pong(from, pong, io),
            Message::Bulletin(bulletin) => self.take_bulletin(from, bulletin, io.now),
            Message::Directory(certified) => self.take_directory(from, *certified, io),
            Message::WantDirectory(epoch) => self.hand_over_directory(from, epoch, None, io),
            Message::WantDelta(epoch, base) => {
                self.hand_over_directory(from, epoch, Some(base), io)
            }
            Message::HasDirectory(epoch, name) => self.take_name(from, (epoch, name), io),
            Message::Delta(base, name, delta) => self.take_delta(from, (base, name), *delta, io),
            Message::Keys(bundle) => self.take_keys(from, bundle, io),
            Message::WantKeys(held) => self.hand_over_keys(from, held, io),
            Message::KeysBesides(bundle, lacked) => {
                self.take_keys_besides(from, bundle, lacked, io)
            }
            Message::WantRecord(_) | Message::Record(..) => {
                return self.exchange_record(from, message, io);
            }
            other => return Some(other),
        }
        None
    }

    /// Takes every `Input::Reply`, and ignores those to calls that aren't its own.
    pub fn hear_reply(&mut self, call: CallId, bytes: &[u8], io: &mut Io) {
        let Some(Response::Directory(certified)) = self.seeker.hear(call, bytes, io) else {
            return;
        };
        if self.is_news(&certified) {
            self.take_announced(*certified, io);
        } else if certified.directory.epoch == self.newest().epoch {
            // The witnesses may just be down, and every server is then asking.
            self.seeker.rest(io.now);
        } else {
            // If every seat has been put back to before this server joined, no link would tell them.
            let newest = Box::new(self.newest().certified().clone());
            self.seeker.ask_again(&Request::Announce(newest), io);
        }
    }

    /// The cheap check: whether it would become the newest, if it holds.
    fn is_news(&self, Certified { directory, .. }: &Certified) -> bool {
        let held = self.newest();
        directory.epoch > held.epoch
            || directory.has_newer_keys(held)
            || directory.starts > held.starts && directory.lacks_a_change(held)
    }

    /// Takes a directory from anybody, if it is the newest and holds.
    pub fn take_announced(&mut self, certified: Certified, io: &mut Io) {
        if self.is_news(&certified)
            && let Some(roster) = self.verify(certified)
        {
            self.adopt(roster, io);
        }
    }

    fn verify(&mut self, certified: Certified) -> Option<Roster> {
        let checked = certified.verify(&self.network);
        if let Err(why @ BadDirectory::Version(version)) = &checked
            && self.lacks.replace(*version).is_none()
        {
            tracing::error!("{why}");
        }
        checked.ok()
    }

    /// Asks a peer that spoke of an epoch for its directory, unless that is held.
    pub fn ask(&mut self, peer: NodeId, epoch: Epoch, io: &mut Io) {
        if self.shelf.lacks(epoch) {
            io.send(peer, codec::encode(&Message::WantDelta(epoch, self.newest().name())));
        }
    }

    fn ask_for_older(&mut self, peer: NodeId, io: &mut Io) {
        if let Some(epoch) = self.shelf.gap() {
            self.ask(peer, epoch, io);
        }
    }

    pub(crate) fn take_directory(&mut self, from: NodeId, certified: Certified, io: &mut Io) {
        let is_wanted = self.shelf.lacks(certified.directory.epoch) || self.is_news(&certified);
        let account = (from, Spending::Directories);
        if !is_wanted || !self.allowance.take(account, 1) {
            return;
        }
        let Some(roster) = self.verify(certified) else {
            return self.allowance.charge(account, ALLOWANCE);
        };
        if self.adopt(roster, io) {
            self.ask_for_older(from, io);
        }
    }

    fn take_pong(&mut self, from: NodeId, pong: Pong, io: &mut Io) {
        let Some(seat) = self.newest().witnesses().position(|id| id == from) else { return };
        let now = io.now;
        if !self.newest().cascades.is_empty() {
            self.clock.vouch(self.newest().starts);
        }
        if let Some(time) = pong.time {
            self.clock.hear(
                seat,
                Steady(Duration::from_micros(pong.sent)),
                time,
                pong.is_unbroken,
                now,
            );
        }
        if pong.epoch > self.newest().epoch {
            // The first witness to mention it is asked alone, and all are if that one fails.
            let patience = self.network.round() / 2;
            if self.behind_since.is_none_or(|since| now.steady - since >= patience) {
                self.ask(from, pong.epoch, io);
            }
            self.behind_since.get_or_insert(now.steady);
        } else {
            self.ask_for_older(from, io);
        }
        let fetched = self.heard.get(&from).and_then(|heard| heard.fetched);
        let is_behind = pong.epoch < self.newest().epoch;
        self.heard.insert(from, Heard { pong, at: now.steady, is_behind, fetched });
    }

    /// Seats that have all been put back to a backup would certify the lost epochs again. One that
    /// is behind alone catches up from the others, and is spared a copy from every server.
    fn tell_those_behind(&self, io: &mut Io) {
        let (behind, level): (Vec<_>, Vec<_>) =
            self.pongs(io.now).map(|(id, _)| id).partition(|id| self.heard[id].is_behind);
        if !behind.is_empty() && level.len() < self.newest().thresholds().some_honest {
            send_directory(self.newest(), behind, io);
        }
    }

    pub(crate) fn ping(&mut self, io: &mut Io) {
        let now = io.now;
        let (params, round) = (self.newest().params, self.round(now));
        let starting = !self.clock.is_locked() || self.newest().cascades.is_empty();
        let gap = if starting { params.round().min(EAGER) } else { params.round() };
        // A draw has every relay offer a new key at once. If they went on pinging together, a mass
        // failure just after that moment would go unseen for a whole round.
        let own = gap * (u32::from(self.me.0[0]) + 1) / 256;
        self.next_ping =
            now.steady + if std::mem::take(&mut self.is_new_offer) { own } else { gap };
        self.allowance.renew();
        // The driver starts with the founding one, whose directory is always held.
        if self.rosters().any(|one| one.params.least_line != params.least_line) {
            io.actions.push(Action::LeastLine(params.least_line));
        }
        if std::mem::replace(&mut self.period, params.key_period(round)) != self.period {
            self.merge_published(now);
        }
        self.shelf.save(io.disk);
        self.keys.save(io.disk);

        let [sent, wall] = [now.steady.0, now.wall.0].map(|time| micros(time).unsigned_abs());
        let ping = Ping {
            sent,
            wall,
            time: self.clock.tell(now),
            descriptor: self.descriptor.clone().filter(|_| self.lacks.is_none()),
            pleas: self.pleas.clone(),
            is_caught_up: self.is_caught_up,
            epoch: self.newest().epoch,
            speaks: self.network.speaks(),
        };
        self.tell_witnesses(&Message::Ping(Box::new(ping)), io);
        let seat = self.newest().witnesses().position(|id| id == self.me);
        if let Some(seat) = seat
            && let Some(time) = self.own_time(now)
        {
            self.clock.hear(seat, now.steady, time, false, now);
        }
        self.tell_those_behind(io);
        self.hand_over_published(io);
        self.tend_records(io);
    }

    /// The relays beside this one in any of these directories.
    pub(crate) fn neighbours<'a>(
        &self,
        rosters: impl IntoIterator<Item = &'a Roster>,
    ) -> BTreeSet<NodeId> {
        let mut neighbours = BTreeSet::new();
        for roster in rosters {
            if let Some((index, _)) = roster.place_of(self.me) {
                let cascade = &roster.cascades[usize::from(index)];
                neighbours.extend(cascade.iter().map(|relay| relay.id).filter(|id| *id != self.me));
            }
        }
        neighbours
    }
}

fn send_directory(roster: &Roster, to: impl IntoIterator<Item = NodeId>, io: &mut Io) {
    let bytes = codec::encode(&Message::Directory(Box::new(roster.certified().clone())));
    to.into_iter().for_each(|peer| io.send(peer, bytes.clone()));
}
