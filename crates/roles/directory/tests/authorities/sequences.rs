//! Random sequences of every kind of change, with seats down and changes that overlap. Whatever a
//! witness has taken takes effect, no two seats differ, and at the end a renewal and a tip go through.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_directory::{BadChange, Ledger};
use lanternwire_founding::{AuthorityKeys, NewsroomKeys, Petition, Proposal, Spec};
use lanternwire_protocol::*;
use rand::Rng as _;
use rand::seq::IteratorRandom;
use rayon::prelude::*;

use crate::agreement::seeds;
use crate::changes::{new_relay, ticket};
use crate::charters::{applicant, audited, roster, signed, unchanged};
use crate::rig::{NEXT, ROUND, Rig, spec};
use crate::withdrawals::by_key;

const TURNS: usize = 5;

/// The kinds that change who takes part, and all of them.
const MEMBERSHIP: i32 = 11;
const ALL: i32 = 16;

struct Run {
    rig: Rig,
    /// How many kinds of change it draws from.
    kinds: i32,
    /// By the order in which the rig was given them.
    down: BTreeSet<usize>,
    newsrooms: BTreeMap<NodeId, NewsroomKeys>,
    /// What the witnesses have taken, and has yet to take effect.
    owed: Vec<Change>,
    /// Changes that some witnesses hold though none was promised. Each may take a document's turn.
    unpromised: usize,
    /// The charters that a draw has passed over while they were held up.
    passed_over: Vec<Change>,
}

impl Run {
    fn ledger(&self) -> Ledger {
        Ledger::resume(&self.rig.coalition.network, self.rig.latest()).unwrap()
    }

    fn index_of(&self, seat: &Seat) -> usize {
        let all = &self.rig.coalition.authorities;
        all.iter().position(|keys| keys.authority.id() == seat.authority).unwrap()
    }

    fn running(&self) -> Vec<usize> {
        let latest = self.rig.latest();
        let seated = latest.directory().seats.iter().map(|seat| self.index_of(&seat.body));
        seated.filter(|at| !self.down.contains(at)).collect()
    }

    fn sponsored<T: Statement + Clone>(&self, body: T) -> Vec<Signed<T>> {
        let keys = self.running().into_iter().map(|at| &self.rig.coalition.authorities[at]);
        keys.map(|keys| Signed::new(body.clone(), &keys.authority)).collect()
    }

    fn is_held_up(&self, change: &Change) -> bool {
        let is_up = |seat: &Seat| !self.down.contains(&self.index_of(seat));
        self.ledger().obstacle(change, |seat| is_up(seat).then_some(NEXT)).is_some()
    }

    /// Returns whether the witnesses took it. A charter that is held up gives way to a later one, and
    /// a seat's removal and an invitation's withdrawal outrank what waits for them.
    fn hand_in(&mut self, change: Change) -> bool {
        assert!(codec::encode(&wire::Request::Change(change.clone().into())).len() < 64 << 10);
        let answers = self.running().into_iter().map(|at| self.rig.hand_in(at, change.clone()));
        let taken = Vec::from_iter(answers.map(|answer| answer.is_ok()));
        if !taken.contains(&true) {
            return false;
        }
        // One that was down knows nothing of what waits, and `submit` then promises neither change.
        if taken.contains(&false) {
            self.unpromised += std::mem::take(&mut self.owed).len() + 1;
            return false;
        }
        if matches!(change, Change::Charter(_)) {
            let others = self.owed.extract_if(.., |other| matches!(other, Change::Charter(_)));
            assert!(
                Vec::from_iter(others)
                    .iter()
                    .all(|other| self.is_held_up(other) || self.passed_over.contains(other))
            );
        }
        self.owed.push(change);
        true
    }

    fn admission(&mut self, name: String) -> Admission {
        let [root, replica] = [(); 2].map(|()| Identity::generate(self.rig.world.rng()));
        let replicas = vec![Replica { id: replica.id(), address: "post:1".parse().unwrap() }];
        let newsroom = Newsroom { name, root: root.id(), replicas };
        self.newsrooms.insert(root.id(), NewsroomKeys { root, replicas: vec![replica] });
        roster(&self.rig).admission(newsroom)
    }

    fn charter(&mut self, adds: bool, removes: bool, edit: fn(&mut Proposal)) -> Option<Change> {
        let (last, mut signers) = (roster(&self.rig), self.running());
        let leaving = last.seats.iter().choose(self.rig.world.rng()).filter(|_| removes);
        let seats = last.seats.len() + usize::from(adds) - usize::from(removes);
        let staying = last.seats.iter().filter(|seat| Some(*seat) != leaving);
        let absent = staying.filter(|seat| self.down.contains(&self.index_of(&seat.body))).count();
        if !(1..=MAX_AUTHORITIES).contains(&seats) || absent + Thresholds::of(seats).quorum > seats
        {
            return None;
        }
        let joining = if adds { self.with_archive(applicant) } else { Vec::new() };
        signers.extend(adds.then(|| self.rig.authorities.len() - 1));
        signers.reverse();
        let expires = Round(self.rig.world.rng().random_range(10_000..20_000));
        let leaving = Vec::from_iter(leaving.map(|seat| seat.signer));
        let mut proposal = Proposal { joining, leaving, absent, expires, ..unchanged(&self.rig) };
        edit(&mut proposal);
        Some(signed(&mut self.rig, proposal, signers))
    }

    fn new_keys(&mut self) -> Option<Change> {
        let old = roster(&self.rig).seats.iter().choose(self.rig.world.rng())?.body.clone();
        let mut keys = self.rig.coalition.authorities[self.index_of(&old)].clone();
        keys.earlier.push(keys.authority.clone());
        let [authority, witness] = [(); 2].map(|()| Identity::generate(self.rig.world.rng()));
        let serial = old.serial + 1;
        let seat = Seat { serial, authority: authority.id(), witness: witness.id(), ..old };
        let change = Change::Seat(Signed::new(seat, &keys.root));
        let keys = AuthorityKeys { authority, witness, ..keys };
        self.rig.coalition.authorities.push(keys.clone());
        self.with_archive(|rig| rig.add_seat(keys, None));
        Some(change)
    }

    /// Gives new servers a copy of the archive, since the rig has no public ports to fetch it from.
    fn with_archive<T>(&mut self, add: impl FnOnce(&mut Rig) -> T) -> T {
        let (added, at) = (add(&mut self.rig), self.rig.authorities.len() - 1);
        self.rig.crash([at]);
        self.start(at);
        added
    }

    fn start(&mut self, at: usize) {
        for node in self.rig.seat(at) {
            for document in self.rig.documents.values().skip(1) {
                lanternwire_directory::Archive::save(self.rig.world.disk(node), document).unwrap();
            }
        }
        self.rig.start([at]);
    }

    fn any_change(&mut self) -> Option<Change> {
        let (last, running) = (roster(&self.rig), self.running());
        let listed = last.newsrooms.iter().choose(self.rig.world.rng());
        match self.rig.world.rng().random_range(0..self.kinds) {
            0 => {
                Some(ticket(&mut self.rig, "New", 9999, &running).redeem(new_relay(&mut self.rig)))
            }
            1 => {
                let petition = ticket(&mut self.rig, "Leaked", 9999, &running).withdraw();
                let Petition::Withdrawal { signed, invitations, .. } = petition else {
                    return None;
                };
                Some(Change::Withdrawal { signed, invitations })
            }
            2 => {
                let key = self.rig.coalition.relays[HOPS..].iter().choose(self.rig.world.rng())?;
                Some(by_key(&self.rig, Withdrawn::Relay(key.id()), key))
            }
            3 => {
                let name = format!("Paper {}", self.rig.world.rng().random_range(0..2));
                let admission = self.admission(name);
                Some(Change::Newsroom(self.sponsored(admission)))
            }
            4 => {
                let (admission, replaces) = (self.admission(listed?.name.clone()), listed?.root);
                Some(Change::Succession(self.sponsored(Succession { admission, replaces })))
            }
            5 => {
                let key = &self.newsrooms[&listed?.root].root;
                Some(by_key(&self.rig, Withdrawn::Newsroom(key.id()), key))
            }
            6 => self.new_keys(),
            kind @ 7..MEMBERSHIP => self.charter(kind % 2 == 0, kind > 8, |_| {}),
            kind @ (11 | 12) => {
                let fresh = self.admission(String::new()).newsroom;
                let newsroom = match kind {
                    11 => Newsroom { name: fresh.root.short().to_string(), ..listed?.clone() },
                    _ => Newsroom { replicas: fresh.replicas, ..listed?.clone() },
                };
                Some(Change::Newsroom(self.sponsored(last.admission(newsroom))))
            }
            13 => self.charter(false, false, |it| it.params.lanes += 1),
            14 => self.charter(false, false, |it| it.version = NEXT),
            _ => self.charter(false, false, |it| it.renews_beacon = true),
        }
    }

    /// Runs to the next draw. Only a change of seats may still wait then, and only for a reason.
    fn next_draw(&mut self) {
        let (before, owed) = (roster(&self.rig), std::mem::take(&mut self.owed));
        let owed = Vec::from_iter(owed.into_iter().map(|one| (self.is_held_up(&one), one)));
        while crate::repairs::is_repair(&self.rig.next()) {}
        let ledger = self.ledger();
        let after = ledger.roster();
        let was_anothers_turn =
            (&after.seats, after.charter()) != (&before.seats, before.charter());
        for (was_held_up, change) in owed {
            match (ledger.check_change(&ledger.trimmed(change.clone())), &change) {
                (Err(BadChange::Applied), _) => {}
                (Err(BadChange::Overtaken), _) if was_held_up => {}
                (Ok(()), Change::Charter(_)) if was_held_up => {
                    self.passed_over.push(change.clone());
                    self.owed.push(change);
                }
                (Ok(()), Change::Seat(_)) if was_held_up || was_anothers_turn => {
                    self.owed.push(change)
                }
                // A later charter has removed the seat, or a later root key has reopened the newsroom.
                (Err(BadChange::NoSeat | BadChange::NoNewsroom), _) => {}
                (outcome, _) => panic!("{outcome:?} after the draw: {change:?}"),
            }
        }
    }

    /// The last newsroom that is open, or a new one if all have closed.
    fn open_newsroom(&mut self) -> NewsroomKeys {
        let last = roster(&self.rig);
        let open = last.newsroom_mailboxes().filter(|(id, _)| last.closure(*id).is_none()).last();
        if let Some((_, newsroom)) = open {
            let all = Vec::from_iter(self.newsrooms.values().flat_map(|keys| &keys.replicas));
            let key = |one: &Replica| all.iter().copied().find(|key| key.id() == one.id).cloned();
            let replicas = newsroom.replicas.iter().filter_map(key).collect();
            return NewsroomKeys { replicas, ..self.newsrooms[&newsroom.root].clone() };
        }
        let admission = self.admission("Last".into());
        assert!(self.hand_in(Change::Newsroom(self.sponsored(admission))));
        self.next_draw();
        self.open_newsroom()
    }

    fn bring_back(&mut self) {
        std::mem::take(&mut self.down).into_iter().for_each(|at| self.start(at));
        self.rig.run(ROUND * 2);
    }

    fn turn(&mut self) {
        if self.rig.world.rng().random_bool(0.4) {
            self.bring_back();
        } else {
            let running = self.running();
            let spare = running.len() - roster(&self.rig).thresholds().quorum;
            let count = self.rig.world.rng().random_range(0..=2 * spare).min(spare);
            let stopped = running.into_iter().choose_multiple(self.rig.world.rng(), count);
            self.rig.crash(stopped.clone());
            self.down.extend(stopped);
            self.rig.run(ROUND * 5);
        }
        for _ in 0..self.rig.world.rng().random_range(1..=5) {
            self.any_change().map(|change| self.hand_in(change));
        }
        self.next_draw();
    }
}

fn run(seed: u64, seats: usize, (kinds, version): (i32, Version)) {
    let mut rig = Rig::upgraded(seed, Spec { version, ..spec(seats, 8) });
    rig.next();
    let roots = rig.coalition.newsrooms.iter().map(|one| (one.root.id(), one.clone()));
    let (newsrooms, (down, owed, passed_over)) = (roots.collect(), Default::default());
    let mut run = Run { rig, kinds, down, newsrooms, owed, unpromised: 0, passed_over };
    (0..TURNS).for_each(|_| run.turn());
    // New keys may just have brought back the seat that a charter was waiting for.
    while run.owed.iter().any(|change| !run.is_held_up(change)) {
        run.next_draw();
    }

    let renewal = run.charter(false, false, |_| {}).unwrap();
    assert!(run.hand_in(renewal.clone()) && !run.is_held_up(&renewal));
    run.next_draw();
    run.bring_back();
    for _ in 0..run.owed.len() + run.unpromised {
        if !run.owed.is_empty() {
            run.next_draw();
        }
    }
    let stuck = Vec::from_iter(run.owed.iter().filter(|_| roster(&run.rig).seats.len() > 2));
    assert!(stuck.is_empty(), "{stuck:?}");
    assert!(!audited(&run.rig).roster().cascades.is_empty());
    let newsroom = run.open_newsroom();
    crate::tip_line::a_tip_arrives(&mut run.rig, &newsroom);
}

fn run_all(all: impl IntoIterator<Item = (u64, usize)>) {
    run_all_with((MEMBERSHIP, Version::FIRST), all);
}

fn run_all_with(terms: (i32, Version), all: impl IntoIterator<Item = (u64, usize)>) {
    let has_failed =
        |&(seed, seats): &_| std::panic::catch_unwind(|| run(seed, seats, terms)).is_err();
    let failed: Vec<_> = Vec::from_iter(all).into_par_iter().filter(has_failed).collect();
    assert!(failed.is_empty(), "these seeds failed, each with its number of seats: {failed:?}");
}

#[test]
fn every_change_that_is_taken_takes_effect_in_a_small_coalition() {
    let sizes = |seed| [1, 2, 3, 4, 5, 7, 9].map(|seats| (100 * seed + seats as u64, seats));
    run_all(seeds().step_by(2).flat_map(sizes));
}

#[test]
fn of_two_charters_that_waited_for_the_same_seats_the_later_comes_in() {
    run_all([(2605, 5), (1409, 9)]);
}

#[test]
fn every_change_that_is_taken_takes_effect_in_a_large_coalition() {
    run_all(seeds().step_by(3).map(|seed| (seed, MAX_AUTHORITIES - (seed * 4 % 21) as usize)));
}

#[test]
fn a_tip_arrives_in_time_though_its_phone_starts_before_the_relays_are_placed_anew() {
    run(41004, 18, (ALL, Version::FIRST));
}

#[test]
fn so_do_new_names_replicas_parameters_versions_and_seed_keys() {
    let sizes = |seed| [1 + seed % 7, 1 + seed * 5 % 31].map(|seats| (seed, seats as usize));
    for (skipped, version) in [Version::FIRST, Version::NEWEST].into_iter().enumerate() {
        run_all_with((ALL, version), seeds().skip(skipped).step_by(2).flat_map(sizes));
    }
}
