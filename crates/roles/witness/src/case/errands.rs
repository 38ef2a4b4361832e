//! What a case fetches from one end of a link for the other, and when.
//!
//! Invariant: time counts against a relay only from when it was asked, and it is asked for no more
//! than its link has room for.

use std::collections::BTreeSet;

use lanternwire_evidence::{Debt, Position};
use lanternwire_machine::Io;
use lanternwire_protocol::{BatchId, Hop, NodeId, Owed, Schedule};

use super::{Case, PATIENCE, REPLY, TICKS_A_ROUND};
use crate::freight::{Freight, goods_bytes, transit_rounds};
use crate::station::Outlook;

/// The last witness starts to carry this many ticks after the first.
const STAGGER: u32 = 4 * TICKS_A_ROUND;
/// Witnesses that may not be needed wait further, by this fraction of the longest crossing.
const RESERVE_SHARE: u32 = 4;

/// A batch, a set of answers or a slice, to be fetched from one end of a link for the other.
#[derive(Default)]
pub struct Errand {
    age: u32,
    /// Ticks since the first of an unbroken run of requests, and whether that came while an
    /// honest relay still held the packets.
    asked: Option<(u32, bool)>,
    done: bool,
    /// The other witnesses that say they have run it.
    carriers: BTreeSet<NodeId>,
}

impl Errand {
    pub fn forget_request(&mut self) {
        self.asked = None;
    }

    /// Whether it was asked for while its holder had to have it, and never came.
    pub fn is_overdue(&self) -> bool {
        !self.done && self.asked.is_some_and(|(ticks, in_time)| in_time && ticks >= PATIENCE)
    }

    /// Whether its holder has had time to answer a request. One that has lost the packets signs a
    /// refusal only when it is asked for them.
    pub fn was_put(&self) -> bool {
        self.done || self.asked.is_some_and(|(ticks, _)| ticks >= REPLY)
    }
}

impl Case {
    /// Whether this witness has asked `from` for `debt`, and not yet had it.
    pub fn awaits(&self, from: NodeId, debt: Debt) -> bool {
        from == self.relay(debt.0)
            && self.errands.get(&debt).is_some_and(|errand| errand.asked.is_some() && !errand.done)
    }

    pub fn finish_errand(&mut self, debt: Debt) {
        if let Some(errand) = self.errands.get_mut(&debt) {
            errand.done = true;
        }
    }

    /// Once enough witnesses have carried something to include an honest one, the rest leave it.
    /// Otherwise a deaf receiver could bury an honest sender under nine demands for each batch.
    pub fn note_carrier(&mut self, debt: Debt, witness: NodeId, enough: usize) {
        if let Some(errand) = self.errands.get_mut(&debt) {
            errand.carriers.insert(witness);
            errand.done |= errand.carriers.len() >= enough;
        }
    }

    pub(super) fn is_done(&self, debt: &Debt) -> bool {
        self.errands.get(debt).is_some_and(|errand| errand.done)
    }

    /// What is worth fetching now. Nothing is fetched for a receiver that gives no sign of life,
    /// unless the sender has yet to account for the batch.
    pub(super) fn debts(&self, outlook: &Outlook) -> Vec<Debt> {
        let heard = |hop: Option<Hop>| hop.is_some_and(|hop| self.heard[hop.index()]);
        let slack = transit_rounds(&self.roster.params, self.dossier.packets().unwrap_or(0));
        let stuck =
            |hop| self.dossier.excuses(hop) || self.age >= REPLY - 1 + slack * TICKS_A_ROUND;
        let mut debts: Vec<Debt> = match self.position {
            Position::Outward(hop) if self.dossier.has_refusal(hop) => Vec::new(),
            Position::Outward(hop) if stuck(hop) => {
                let wanted = heard(hop.next()) || !self.dossier.excuses(hop);
                wanted.then_some((hop, Owed::Batch)).into_iter().collect()
            }
            Position::Homeward(hop) if stuck(hop) && heard(Some(hop)) => {
                hop.next().map(|from| (from, Owed::Return)).into_iter().collect()
            }
            _ => Vec::new(),
        };
        if !self.dossier.has_refusal(Hop::EXIT) {
            let slices = self.dossier.failed_slices(&self.roster);
            let wanted = slices.filter(|mailbox| outlook.can_carry_to(*mailbox));
            let wanted = wanted.map(|mailbox| (Hop::EXIT, Owed::Slice(mailbox)));
            debts.extend(
                wanted.filter(|debt| self.is_in_time(outlook) || self.errands.contains_key(debt)),
            );
        }
        debts
    }

    /// Whether a relay that got no answer must still hold the batch's packets.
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
        let debts = self.debts(outlook);
        self.errands.retain(|debt, errand| errand.done || debts.contains(debt));
        let in_time = self.is_in_time(outlook);
        for debt @ (hop, owed) in debts {
            let (relay, demand, bytes) =
                (self.relay(hop), self.demand(owed), self.bytes_owed(owed, outlook));
            let own = self.own_receipt(hop);
            let (to, turn) = (self.receiver(debt), self.turn(outlook, freight, bytes));
            let errand = self.errands.entry(debt).or_default();
            errand.age += 1;
            if errand.done || errand.age <= turn {
                continue;
            }
            if errand.asked.is_none()
                && (bytes == 0 || !outlook.behind && freight.book(relay, to, bytes, io.now))
            {
                errand.asked = Some((0, in_time));
            }
            let Some((ticks, held)) = &mut errand.asked else { continue };
            // What is slow may never come: if it is then lost, the relay has no second copy.
            *held &= in_time || !(outlook.behind || freight.is_arriving(relay, io.now.awake));
            if *ticks == 0 || !stay {
                if *ticks % REPLY == 0 {
                    // A relay that has lost its disk refuses only a batch that it is shown it took.
                    own.into_iter().for_each(|own| io.send(relay, own));
                    io.send(relay, demand);
                }
                *ticks += 1;
            }
        }
    }

    fn receiver(&self, (hop, owed): Debt) -> Option<NodeId> {
        let receiver = if owed == Owed::Return { hop.previous() } else { hop.next() };
        receiver.map(|hop| self.relay(hop))
    }

    /// Nothing, once an honest relay has dropped the packets and can answer only with a statement.
    fn bytes_owed(&self, owed: Owed, outlook: &Outlook) -> usize {
        let dropped =
            owed != Owed::Return && outlook.round > Schedule::last_held(self.dossier.batch.round);
        let packets = self.dossier.packets().filter(|_| !dropped).unwrap_or(0);
        goods_bytes(&self.roster.params, owed, packets, self.roster.mailbox_count())
    }

    /// How long this witness leaves an errand to the others. The order turns with the batch.
    fn turn(&self, outlook: &Outlook, freight: &Freight, bytes: usize) -> u32 {
        let BatchId { round, cascade, .. } = self.dossier.batch;
        let seats = self.roster.seats.len() as u64;
        let rank = (outlook.seat as u64 + round.0 % seats + u64::from(cascade)) % seats;
        let in_reserve = rank >= outlook.network().some_honest() as u64;
        let crossing = freight.crossing(bytes).div_duration_f64(self.tick_length()) as u32;
        let further = if in_reserve { crossing / RESERVE_SHARE } else { 0 };
        rank.min(rank * u64::from(STAGGER) / (seats - 1).max(1)) as u32 + further
    }
}
