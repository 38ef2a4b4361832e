//! One pass over an authority's duties: recover, report, vote, seal. Whatever it sends about its
//! own votes has been synced earlier in the same pass.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lanternwire_machine::Io;
use lanternwire_protocol::{Digest, Round};

use super::Authority;
use super::reporting::{Holdup, earliest_report_round, report_round};
use crate::agreement::{Scene, Stage};
use crate::talk::{Ballot, Talk};
use crate::{Basis, Report};

impl Authority {
    /// Returns how soon it has more to do.
    pub(super) fn take_turn(&mut self, io: &mut Io) -> Duration {
        let round = self.round(io.now);
        let in_touch: BTreeSet<_> = self.clerk.in_touch(io.now).collect();
        self.recover(io);
        self.report(round, io);

        let (ledger, keys) = (&self.clerk.ledger, &self.keys);
        let scene =
            Scene { ledger, clerk: &self.clerk, keys, in_touch: &in_touch, round, now: io.now };
        let view = self.agreement.view();
        let (proposal, mut wait) = self.agreement.vote(&scene, self.recovery.stage);
        let sealed = (self.agreement.seal.own_part, self.agreement.seal.own_signature);
        self.agreement.advance_seal(&scene);

        if let Some(proposal) = proposal {
            let ballot = self.agreement.ballot(ledger, keys.seat());
            let basis = self.agreement.basis(&proposal.basis).expect("it proposes what it holds");
            self.tell_all(&Talk::Ballot(Box::new(ballot)), io);
            self.tell_all(&Talk::Basis(basis.clone()), io);
        }
        if self.agreement.has_unsynced() && self.sync(io) {
            wait = Duration::ZERO;
        }
        if self.agreement.has_unkept_view() && self.is_held_back() {
            self.keep_view(io);
        }
        let seal = &self.agreement.seal;
        if sealed != (seal.own_part, seal.own_signature) || view != self.agreement.view() {
            self.greet_all();
            wait = Duration::ZERO;
        }
        if let Some(document) = self.agreement.seal.certified(&self.clerk.ledger) {
            // Peers may still need this signature, and the next greeting won't hold it.
            self.greet(io);
            self.take_document(self.clerk.me, Arc::new(document), io);
        }
        wait
    }

    fn recover(&mut self, io: &mut Io) {
        let ledger = &self.clerk.ledger;
        let started = self.time(io.now).saturating_sub(io.now.steady - self.started);
        let first = if self.is_newly_seated() {
            report_round(ledger)
        } else {
            earliest_report_round(ledger)
        };
        // A round early, in case the network's time has moved.
        let is_late = started >= self.clerk.params().rounds((first - 1).0);
        let may_have_voted = is_late && !self.pledge.is_first_at(ledger.next_epoch());
        // Its peers may all have been put back with it, and then only the rest of the network knows.
        self.recovery.is_listening = self.recovery.stage == Stage::Asking
            && may_have_voted
            && !self.recovery.has_sure_peers(ledger.roster())
            && !(self.reporting.has_listened(&self.clerk, io.now)
                && (self.reporting.is_borne_out || Self::has_lost_its_relays(io)));
        self.recovery.may_have_prevoted = self.pledge.may_have_prevoted(ledger.next_epoch());
        self.recovery.advance(ledger, &self.agreement, may_have_voted, io.now.steady);
    }

    pub(super) fn has_lost_its_relays(io: &mut Io) -> bool {
        matches!(io.disk.size(Self::RELAYS_LOST_FILE), Ok(Some(_)))
    }

    fn report(&mut self, round: Round, io: &mut Io) {
        let (seat, joined) = (self.keys.seat(), self.agreement.had_quorum);
        self.reporting.look_for_damage(&self.clerk, round, io.now);
        let Some(items) = self.reporting.items(&self.clerk, seat, round, joined, io.now) else {
            // A repair that too few others wanted began no agreement.
            self.first_report.take_if(|_| self.reporting.holdup == Some(Holdup::NotDue));
            return;
        };
        if self.recovery.stage == Stage::Asking || self.agreement.decision().is_some() {
            return;
        }
        // Peers that restart rely on every reporter to remember that it has begun.
        if !self.sync(io) {
            return;
        }
        let ledger = &self.clerk.ledger;
        let report = Report {
            network: ledger.network().id(),
            epoch: ledger.next_epoch(),
            previous: ledger.roster().digest(),
            round,
            items: Digest::default(),
        };
        let report = Basis::sign(report, items, &self.keys.identity);
        self.tell_all(&Talk::Report(report.clone()), io);
        self.agreement.trust(self.clerk.pool.digests());
        let valid = self.agreement.take_report(ledger, seat, report);
        assert!(valid, "the pool holds only what a report may");
        self.reporting.made(&self.clerk, round);
        self.first_report.get_or_insert(io.now.steady);
    }

    /// Syncs, and then sends the votes that were waiting for that. Returns whether it could.
    fn sync(&mut self, io: &mut Io) -> bool {
        // The last epoch's votes and draft stay until its document has taken their place.
        self.clerk.archive.flush(io.disk);
        if self.is_held_back() || self.clerk.archive.is_behind() {
            return false;
        }
        let synced = self.agreement.sync(&self.clerk.ledger, self.keys.seat(), io.disk);
        self.disk_trouble = synced.as_ref().err().map(ToString::to_string);
        let Ok(votes) = synced else { return false };
        if !votes.is_empty() {
            let ballot = Ballot { epoch: self.ledger().next_epoch(), votes, ..Ballot::default() };
            self.tell_all(&Talk::Ballot(Box::new(ballot)), io);
        }
        if matches!(self.recovery.stage, Stage::Abstaining(_)) {
            self.greet_all();
        }
        true
    }

    /// Its witness may say that it has not begun, so only its disk can keep it from a view that it has left.
    fn keep_view(&mut self, io: &mut Io) {
        self.clerk.archive.flush(io.disk);
        if !self.clerk.archive.is_behind() {
            let kept = self.agreement.keep_view(&self.clerk.ledger, self.keys.seat(), io.disk);
            self.disk_trouble = kept.err().map(|error| error.to_string());
        }
    }

    pub(super) fn tell_all(&self, talk: &Talk, io: &mut Io) {
        let bytes = talk.to_message();
        self.others().for_each(|to| io.send(to, bytes.clone()));
    }
}
