//! Messages from the other authorities and from witnesses. Nobody else is heard, but for the
//! documents that it has asked for in public.

use lanternwire_machine::{CallId, Io};
use lanternwire_protocol::NodeId;

use super::Authority;
use super::reporting::report_round;
use crate::Document;
use crate::budget::{Budget, Work};
use crate::talk::{Hello, Talk};

impl Authority {
    pub(super) fn receive(&mut self, from: NodeId, bytes: &[u8], io: &mut Io) {
        let seat = self.ledger().seat_of(from);
        if self.leaving().any(|seat| seat.witness == from) {
            return self.see_off(from, bytes, io);
        }
        if from == self.clerk.me || seat.is_none() && !self.ledger().roster().is_witness(from) {
            return;
        }
        if !self.clerk.hears(from, bytes) {
            return;
        }
        match (Talk::from_message(bytes), seat) {
            (Some(Talk::Hello(hello)), _) => self.greeted(from, *hello, io),
            (Some(Talk::Items { boot, from: first, to, mut items }), _) => {
                // Otherwise a liar could bring back a relay's earlier key, or hurry a dispute past its excuse.
                let own = Some(from) == self.own_witness();
                items.retain(|item| own || !item.is_firsthand());
                self.clerk.take_items(from, boot, (first, to), items, io);
            }
            (Some(Talk::WantDocuments(first)), _) => self.clerk.serve_documents(from, first, io),
            (Some(Talk::Document(old)), _) if old.epoch() <= self.ledger().epoch() => {
                self.clerk.take_old(from, &old, io);
            }
            (Some(Talk::Document(draft)), Some(seat)) if self.is_draft(&draft) => {
                self.take_from_authority(from, seat, Talk::Document(draft), io);
            }
            (Some(Talk::Document(document)), _) => {
                let mut is_taken = self.take_document(from, document, io);
                while is_taken && let Some(filed) = self.clerk.filed_next(io) {
                    is_taken = self.take_document(self.clerk.me, filed, io);
                }
            }
            (Some(Talk::Directory(certified)), _) if Some(from) == self.own_witness() => {
                self.agreement.seal.take_certificate(&certified);
                self.clerk.search.learn(*certified, &self.clerk.ledger);
            }
            (Some(Talk::Demand(round, own)), _) if Some(from) == self.own_witness() => {
                // Phones share themselves evenly among the seats that answer.
                let all = own.saturating_mul(self.clerk.in_touch(io.now).count() as u32);
                self.reporting.gauge.note(round, all, self.clerk.ledger.roster());
            }
            (Some(Talk::WantSecond(change)), None)
                if self.clerk.budget.take(from, Work::Reports, Budget::HEAVY) =>
            {
                self.clerk.second(from, &change, &self.keys.identity, io);
            }
            (Some(talk), Some(seat)) => self.take_from_authority(from, seat, talk, io),
            _ => {}
        }
    }

    fn is_draft(&self, document: &Document) -> bool {
        document.certified.signatures.len() < self.ledger().roster().thresholds().quorum
    }

    /// Gives a witness the document that has removed its seat, for as long as it shows that it lacks that.
    fn see_off(&mut self, witness: NodeId, bytes: &[u8], io: &mut Io) {
        if self.clerk.hears(witness, bytes)
            && let Some(Talk::Hello(hello)) = Talk::from_message(bytes)
            && hello.epoch < self.ledger().epoch()
            && self.clerk.budget.take(witness, Work::Serving, Budget::HEAVY)
            && let Some(next) = self.clerk.hand_out(hello.epoch + 1, io)
        {
            self.clerk.serve(witness, &Talk::Document(next), io);
        }
    }

    pub(super) fn hear_reply(&mut self, call: CallId, bytes: &[u8], io: &mut Io) {
        let (before, clerk) = (self.ledger().epoch(), &mut self.clerk);
        let Some(document) = clerk.search.hear(call, bytes, &clerk.ledger, io) else { return };
        self.take_document(self.clerk.me, document, io);
        if self.ledger().epoch() > before {
            self.clerk.search.go_on(io);
        }
    }

    fn greeted(&mut self, from: NodeId, hello: Hello, io: &mut Io) {
        if hello.network != self.ledger().network().id() {
            self.foreign.insert(from);
            return;
        }
        self.foreign.remove(&from);
        let restarted = self.clerk.greeted(from, &hello, io.now);
        self.clerk.resend(from, &hello, io);
        let seat = self.ledger().seat_of(from);
        if restarted || seat.is_none() {
            self.to_greet.insert(from);
        }
        if Some(from) == self.own_witness() && hello.echo == self.clerk.boot {
            self.pledge.hear(&hello);
        }
        if let Some(census) = hello.census.as_ref().filter(|_| Some(from) == self.own_witness())
            && hello.epoch == self.ledger().epoch()
        {
            self.reporting.hear(&self.clerk, census, io.now);
            self.reporting.is_borne_out = hello.is_borne_out;
        }
        let Some(seat) = seat.filter(|seat| Some(*seat) != self.keys.seat) else { return };
        if hello.echo == self.clerk.boot && hello.epoch <= self.ledger().epoch() {
            self.recovery.answered(seat, from, &hello);
        }
        if let Some(ballot) = hello.ballot {
            self.agreement.take_ballot(&self.clerk.ledger, seat, ballot);
            let missing = self.agreement.missing();
            for basis in missing.into_iter().filter(|basis| self.asked.insert((seat, *basis))) {
                io.send(from, Talk::WantBasis(basis).to_message());
            }
        }
    }

    fn take_from_authority(&mut self, from: NodeId, seat: u8, talk: Talk, io: &mut Io) {
        let work = if matches!(talk, Talk::WantBasis(_)) { Work::Serving } else { Work::Reports };
        if !matches!(talk, Talk::Ballot(_)) && !self.clerk.budget.take(from, work, Budget::HEAVY) {
            return;
        }
        let (ledger, checked) = (&self.clerk.ledger, self.agreement.checks);
        match talk {
            Talk::Ballot(ballot) => self.agreement.take_ballot(ledger, seat, *ballot),
            Talk::Report(report) => {
                self.agreement.trust(self.clerk.pool.digests());
                if self.agreement.take_report(ledger, seat, report) {
                    // A liar's early report must not start the stopwatch.
                    if self.round(io.now) + 1 >= report_round(ledger) {
                        self.first_report.get_or_insert(io.now.steady);
                    }
                    self.clerk.vet_all(self.agreement.reports[&seat].basis(), io);
                }
            }
            Talk::Basis(basis) => {
                if let Some(basis) = self.agreement.take_basis(ledger, basis) {
                    self.clerk.vet_all(basis, io);
                }
            }
            Talk::WantBasis(digest) => {
                if let Some(basis) = self.agreement.basis(&digest) {
                    self.clerk.serve(from, &Talk::Basis(basis.clone()), io);
                }
            }
            _ => {}
        }
        self.clerk.budget.charge_items(from, Work::Reports, 0, self.agreement.checks - checked);
    }
}
