//! When a case fetches a failed slice from the exit.
//!
//! Invariant: time counts against the exit only from when it was asked, and it is asked for no more
//! than its link has room for.

use std::collections::BTreeSet;

use lanternwire_machine::Io;
use lanternwire_protocol::{BatchId, Hop, MailboxId, NodeId, Owed, Schedule};

use super::{Case, PATIENCE, REPLY, TICKS_A_ROUND};
use crate::freight::{Freight, slice_bytes};
use crate::station::Outlook;

/// The last witness starts to carry this many ticks after the first.
const STAGGER: u32 = 4 * TICKS_A_ROUND;

/// One slice, to be taken to its mailbox.
#[derive(Default)]
pub struct Errand {
    age: u32,
    /// Ticks since the first of an unbroken run of requests, and whether that came while an
    /// honest exit still held the packets.
    asked: Option<(u32, bool)>,
    done: bool,
    /// The other witnesses that say they have run it.
    carriers: BTreeSet<NodeId>,
}

impl Errand {
    pub fn forget_request(&mut self) {
        self.asked = None;
    }

    /// Whether it was asked for while the exit had to have it, and never came.
    pub fn is_overdue(&self) -> bool {
        !self.done && self.asked.is_some_and(|(ticks, in_time)| in_time && ticks >= PATIENCE)
    }
}

impl Case {
    /// Whether this witness has asked `from` for a slice, and not yet had it.
    pub fn awaits(&self, from: NodeId, mailbox: MailboxId) -> bool {
        from == self.relay(Hop::EXIT)
            && self.errands.get(&mailbox).is_some_and(|one| one.asked.is_some() && !one.done)
    }

    pub fn finish_errand(&mut self, mailbox: MailboxId) {
        self.errands.entry(mailbox).and_modify(|errand| errand.done = true);
    }

    /// Once enough witnesses have carried a slice to include an honest one, the rest leave it.
    /// Otherwise a deaf mailbox could bury an honest exit under nine demands for each.
    pub fn note_carrier(&mut self, mailbox: MailboxId, witness: NodeId, enough: usize) {
        if let Some(errand) = self.errands.get_mut(&mailbox) {
            errand.carriers.insert(witness);
            errand.done |= errand.carriers.len() >= enough;
        }
    }

    /// The slices that are still worth fetching.
    pub(super) fn wanted_slices(&self, outlook: &Outlook) -> Vec<MailboxId> {
        let in_time = self.is_in_time(outlook);
        let is_wanted = |mailbox: &MailboxId| {
            !self.dossier.has_refusal(Hop::EXIT)
                && !self.reported.contains(&Owed::Slice(*mailbox))
                && outlook.can_carry_to(*mailbox)
                && self
                    .errands
                    .get(mailbox)
                    .map_or(in_time, |one| !one.done && (in_time || one.asked.is_some()))
        };
        self.dossier.failed_slices(&self.roster).filter(is_wanted).collect()
    }

    /// Whether an exit that got no answer must still hold the slice.
    fn is_in_time(&self, outlook: &Outlook) -> bool {
        outlook.round < self.dossier.batch.round + Schedule::DELIVERY_ROUNDS
    }

    pub(super) fn run_errands(
        &mut self,
        outlook: &Outlook,
        stay: bool,
        freight: &mut Freight,
        io: &mut Io,
    ) {
        let wanted = self.wanted_slices(outlook);
        self.errands.retain(|mailbox, errand| errand.done || wanted.contains(mailbox));
        let (exit, in_time, turn) =
            (self.relay(Hop::EXIT), self.is_in_time(outlook), self.turn(outlook));
        let bytes = slice_bytes(&self.roster, self.dossier.packets().unwrap_or(0));
        for mailbox in wanted {
            let errand = self.errands.entry(mailbox).or_default();
            errand.age += 1;
            // Slices fail in a crowded network because its lines are full.
            let may_ask = errand.age > turn && !outlook.behind && !outlook.is_crowded;
            if errand.asked.is_none() && may_ask && freight.book(exit, bytes, &self.roster, io.now)
            {
                errand.asked = Some((0, true));
            }
            let Some((ticks, held)) = &mut errand.asked else { continue };
            // What is slow may never come: if it is then lost, the exit has no second copy.
            let is_arriving = freight.is_arriving(exit, io.now.awake);
            *held &= in_time || !(outlook.behind || is_arriving);
            if *ticks == 0 || !stay && !is_arriving {
                *ticks += 1;
                if *ticks % REPLY == 1 {
                    self.demand(Hop::EXIT, Owed::Slice(mailbox), io);
                }
            }
        }
    }

    /// How long this witness leaves an errand to the others. The order turns with the batch.
    fn turn(&self, outlook: &Outlook) -> u32 {
        let BatchId { round, cascade, .. } = self.dossier.batch;
        let seats = self.roster.seats.len() as u64;
        let rank = (outlook.seat as u64 + round.0 % seats + u64::from(cascade)) % seats;
        rank.min(rank * u64::from(STAGGER) / (seats - 1).max(1)) as u32
    }
}
