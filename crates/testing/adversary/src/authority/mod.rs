//! A lying authority: the honest machine, with what it sends rewritten.

mod mirror;
mod reports;
mod rotation;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use lanternwire_directory::talk::{Ballot, Talk};
use lanternwire_directory::{Authority, Basis, Config, OpenError};
use lanternwire_machine::{Action, Duration, Input, Io, Machine};
use lanternwire_protocol::{Digest, Epoch, Identity, NodeId, Round};

use crate::names::behaviours;
use mirror::Mirror;

pub struct HostileAuthority {
    honest: Authority,
    config: Config,
    plan: Plan,
    /// The rest is about the epoch after this one.
    epoch: Epoch,
    /// For each basis that the honest code proposed, what to propose in its place.
    twins: BTreeMap<Digest, Basis>,
    mirror: Mirror,
    /// The last epoch in which it asked for a new key.
    rotated: Option<Epoch>,
    lies: u64,
}

#[derive(Clone, Debug)]
pub struct Plan {
    pub behaviour: Behaviour,
    /// The rounds in which it cheats.
    pub rounds: Range<Round>,
    /// Its witness's key, with which a censor signs false reports of silence.
    pub witness: Identity,
    /// Its seat's root key, with which it changes the witness's.
    pub root: Identity,
    /// Relays that a censor spares.
    pub colluders: BTreeSet<NodeId>,
}

behaviours! {
    "directory authority";
    /// Says nothing.
    Silent = "silent",
    /// Gives half of its peers another report and another proposal, backs each peer's every
    /// vote, and signs whatever directory that peer would build.
    Equivocate = "equivocate",
    /// Passes on no evidence, proposes the quorum of reports that holds the least, and reports
    /// every relay but its colluders as silent.
    Censor = "censor",
    /// Takes a new witness key with every document, and under each reports every relay but its
    /// colluders as silent.
    RotateKeys = "rotate_keys",
}

impl HostileAuthority {
    pub fn open(config: Config, plan: Plan, io: &mut Io) -> Result<Self, OpenError> {
        let honest = Authority::open(config.clone(), io)?;
        let epoch = honest.ledger().epoch();
        let (twins, mirror) = Default::default();
        Ok(Self { honest, config, plan, epoch, twins, mirror, rotated: None, lies: 0 })
    }

    pub fn honest(&self) -> &Authority {
        &self.honest
    }

    /// Changes when it cheats, for a caller that learns its schedule after the start.
    pub fn set_rounds(&mut self, rounds: Range<Round>) {
        self.plan.rounds = rounds;
    }

    fn is_on(&self, io: &Io) -> bool {
        self.plan.rounds.contains(&self.honest.round(io.now))
    }

    /// Runs the honest code, and passes on what this behaviour makes of its messages.
    fn filtered<T>(&mut self, io: &mut Io, work: impl FnOnce(&mut Authority, &mut Io) -> T) -> T {
        let first = io.actions.len();
        let outcome = work(&mut self.honest, io);
        if self.epoch != self.honest.ledger().epoch() {
            self.epoch = self.honest.ledger().epoch();
            (self.twins, self.mirror) = Default::default();
        }
        if !self.is_on(io) {
            return outcome;
        }
        let mut talks = Vec::new();
        for action in io.actions.split_off(first) {
            match action {
                Action::Send { to, bytes } => {
                    talks.extend(Talk::from_message(&bytes).zip(Some(to)))
                }
                other => io.actions.push(other),
            }
        }
        // A proposal goes out before its basis, and is rewritten from it.
        talks.iter().for_each(|(talk, _)| self.prepare_twin(talk));
        for (talk, to) in talks {
            let told = self.rewrite(talk.clone(), to);
            self.lies += u64::from(told.as_ref() != Some(&talk));
            told.into_iter().for_each(|told| io.send(to, told.to_message()));
        }
        outcome
    }

    fn prepare_twin(&mut self, talk: &Talk) {
        if let Talk::Basis(basis) = talk
            && !self.twins.contains_key(&basis.digest())
            && let Some(twin) = self.twin_basis(basis)
        {
            self.twins.insert(basis.digest(), twin);
        }
    }

    fn rewrite(&self, talk: Talk, to: NodeId) -> Option<Talk> {
        let seat = self.honest.ledger().seat_of(to);
        let deceived = match self.plan.behaviour {
            Behaviour::Silent => return None,
            Behaviour::Equivocate => seat.is_some_and(|seat| seat % 2 == 1),
            Behaviour::Censor => true,
            Behaviour::RotateKeys => return Some(talk),
        };
        Some(match talk {
            Talk::Report(report) if deceived => Talk::Report(self.twin_report(&report)),
            Talk::Basis(basis) if deceived => {
                Talk::Basis(self.twins.get(&basis.digest()).cloned().unwrap_or(basis))
            }
            Talk::Items { boot, from, to, mut items }
                if self.plan.behaviour == Behaviour::Censor =>
            {
                items.retain(|item| !reports::is_evidence(item));
                Talk::Items { boot, from, to, items }
            }
            Talk::Ballot(mut ballot) => {
                self.rewrite_ballot(&mut ballot, deceived);
                Talk::Ballot(ballot)
            }
            Talk::Hello(mut hello) => {
                hello.ballot.iter_mut().for_each(|ballot| self.rewrite_ballot(ballot, deceived));
                Talk::Hello(hello)
            }
            other => other,
        })
    }

    fn rewrite_ballot(&self, ballot: &mut Ballot, deceived: bool) {
        if let Some(proposal) = ballot.proposal.as_mut().filter(|_| deceived)
            && let Some(twin) = self.twins.get(&proposal.basis)
        {
            (proposal.basis, proposal.prevoted) = (twin.digest(), None);
        }
        if self.plan.behaviour == Behaviour::Equivocate {
            // It tells a peer that is recovering that nothing was ever locked.
            (ballot.votes, ballot.lock, ballot.view) = (Vec::new(), None, u32::MAX);
            ballot.signature = None;
        }
    }
}

impl Machine for HostileAuthority {
    fn handle(&mut self, input: Input, io: &mut Io) {
        if let Input::Peer { from, bytes } = &input
            && self.is_on(io)
            && let Some(talk) = Talk::from_message(bytes)
        {
            if let Talk::WantBasis(wanted) = talk
                && let Some(twin) = self.twins.values().find(|twin| twin.digest() == wanted)
            {
                io.send(*from, Talk::Basis(twin.clone()).to_message());
            }
            if self.plan.behaviour == Behaviour::Equivocate {
                self.mirror.reflect(self.honest.ledger(), &self.config, *from, talk, io);
            }
        }
        self.filtered(io, |honest, io| honest.handle(input, io));
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        if self.plan.behaviour == Behaviour::RotateKeys && self.is_on(io) {
            self.rotate(io);
        }
        self.filtered(io, Authority::poll)
    }

    fn status(&self) -> serde_json::Value {
        let mut status = self.honest.status();
        status["lies"] = self.lies.into();
        status
    }
}
