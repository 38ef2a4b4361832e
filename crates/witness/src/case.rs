//! The pursuit of one batch that is in doubt: asking its relays, carrying what is stuck, and
//! reporting silence. `docs/isolation.md` gives the rules.
//!
//! Invariant: nothing that others sign or withhold makes this report a running, reachable, honest
//! relay. A relay is reported only for a batch that it signed for itself, or for answering nothing
//! at all, and an honest relay can always end either with a statement of its own. Patience is
//! counted in ticks of the awake clock, and starts again whenever the authorities are out of reach.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_evidence::BadClaim;
use lanternwire_machine::{Awake, Bytes, Io};
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    BatchId, Evidence, HOPS, Hop, Network, NodeId, Owed, Params, Roster, Signed, Silence, Verdict,
    codec,
};

use crate::dossier::{Debt, Dossier, Position};
use crate::station::Outlook;

/// All times here are in ticks.
const TICKS_A_ROUND: u32 = 2;
/// How long a relay is asked before it is reported.
const PATIENCE: u32 = 8 * TICKS_A_ROUND;
/// How long the relays are asked after the batch last moved. The time past [`PATIENCE`] lets a
/// relay that was only paused clear itself.
const ASKING: u32 = 24 * TICKS_A_ROUND;
/// How long an ordinary answer may take.
const REPLY: u32 = 2 * TICKS_A_ROUND;
/// The last witness starts to carry this long after the first.
const STAGGER: u32 = 4 * TICKS_A_ROUND;
/// How long a case stays after its last question, to absorb repeats and late reports.
const LINGER: u32 = 8 * TICKS_A_ROUND;
/// An honest relay files a notice for a missing return by this many rounds after the batch's.
const RETURN_ROUNDS: u64 = 16;

pub struct Case {
    pub dossier: Dossier,
    pub roster: Roster,
    pub verdict: Option<Verdict>,
    /// This witness's loops that got no answer, to be traced if the batch turns out to be back.
    pub lost_loops: Vec<Sent>,
    /// Whether the dossier has grown since the verdict was drawn.
    changed: bool,
    position: Position,
    /// Ticks since the batch last moved; and of those, since the authorities were out of reach.
    age: u32,
    waited: u32,
    idle: u32,
    pub next_tick: Awake,
    /// The relays that have answered since the batch last moved.
    heard: [bool; HOPS],
    errands: BTreeMap<Debt, Errand>,
    cleared: BTreeSet<Debt>,
    reported: bool,
    /// Whether the batch last moved while every relay still had to know its epoch. A relay that
    /// lost its disk can't answer for an older one, so it is never reported for that.
    answerable: bool,
}

/// A batch, a set of answers or a slice, to be fetched from one end of a link for the other.
#[derive(Default)]
struct Errand {
    age: u32,
    /// Ticks since the first of an unbroken run of requests, and whether that came while an
    /// honest relay still held the packets.
    asked: Option<(u32, bool)>,
    done: bool,
    /// The other witnesses that say they have run it.
    carriers: BTreeSet<NodeId>,
}

/// What a case wants the rest of the witness to do.
pub enum News {
    /// For the authority and the other witnesses.
    Silence(Signed<Silence>),
    /// For the authority: it voids reports of silence.
    Clearance(Evidence),
}

impl Case {
    pub fn new(batch: BatchId, roster: Roster, now: Awake) -> Self {
        Self {
            dossier: Dossier::new(batch),
            roster,
            verdict: None,
            lost_loops: Vec::new(),
            changed: false,
            position: Position::Unseen,
            age: 0,
            waited: 0,
            idle: 0,
            next_tick: now,
            heard: [false; HOPS],
            errands: BTreeMap::new(),
            cleared: BTreeSet::new(),
            reported: false,
            answerable: false,
        }
    }

    pub fn relay(&self, hop: Hop) -> NodeId {
        self.roster.cascades[usize::from(self.dossier.batch.cascade)][hop.index()].id
    }

    pub fn hop_of(&self, id: NodeId) -> Option<Hop> {
        Hop::all().find(|hop| self.relay(*hop) == id)
    }

    /// Adds a statement, and returns whether it was new.
    pub fn add(&mut self, evidence: &Evidence) -> Result<bool, BadClaim> {
        let new = self.dossier.add(&self.roster, evidence)?;
        self.changed |= new;
        if new && self.position != self.dossier.position() {
            self.position = self.dossier.position();
            (self.age, self.waited, self.heard) = (0, 0, [false; HOPS]);
        }
        Ok(new)
    }

    /// Draws the verdict again if the dossier has grown. Returns it if it is a new one.
    pub fn conclude(&mut self, network: &Network) -> Option<Verdict> {
        if !std::mem::take(&mut self.changed) {
            return None;
        }
        let verdict = self.dossier.verdict(network, &self.roster);
        let old = std::mem::replace(&mut self.verdict, verdict);
        self.verdict.clone().filter(|new| old.as_ref() != Some(new))
    }

    pub fn hear(&mut self, hop: Hop) {
        self.heard[hop.index()] = true;
    }

    /// Whether the entry has answered, and nobody has signed anything.
    pub fn is_baseless(&self) -> bool {
        self.position == Position::Unseen && self.heard[0] && self.age >= REPLY
    }

    pub fn is_over(&self) -> bool {
        self.idle > LINGER
    }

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

    /// Does half a round's work.
    pub fn tick(&mut self, outlook: &Outlook, io: &mut Io) -> Vec<News> {
        self.next_tick = io.now.awake + self.roster.params.round() / TICKS_A_ROUND;
        let mut news = Vec::new();
        if self.is_asking(outlook) {
            self.idle = 0;
            if self.age == 0 {
                self.answerable = self.roster.epoch + 1 >= outlook.follower.newest().epoch;
            }
            if !outlook.in_touch {
                self.waited = 0;
                self.errands.values_mut().for_each(|errand| errand.asked = None);
            }
            news.extend(self.report(outlook).map(News::Silence));
            self.ask(outlook, io);
            self.run_errands(outlook, io);
            (self.age, self.waited) = (self.age + 1, self.waited + 1);
        } else {
            self.idle += 1;
        }
        let many = outlook.network().suspenders() - 1;
        for debt in self.dossier.reported(outlook.me(), many) {
            if !self.cleared.contains(&debt)
                && let Some(answer) = self.dossier.clearance(debt)
            {
                self.cleared.insert(debt);
                news.push(News::Clearance(answer));
            }
        }
        news
    }

    fn is_asking(&self, outlook: &Outlook) -> bool {
        if self.dossier.conflict().is_some() || self.age >= ASKING {
            return false;
        }
        let history = outlook.round > self.dossier.batch.round + u64::from(ASKING);
        match self.position {
            Position::Returned => self.debts(outlook).iter().any(|debt| !self.is_done(debt)),
            Position::Unseen if !self.entry_is_accused() => self.age < REPLY,
            Position::Outward(hop) if hop.next().is_some_and(|to| self.dossier.has_refusal(to)) => {
                false
            }
            _ => !(history && self.verdict.is_some() && !self.reported && self.age >= REPLY),
        }
    }

    fn is_done(&self, debt: &Debt) -> bool {
        self.errands.get(debt).is_some_and(|errand| errand.done)
    }

    fn entry_is_accused(&self) -> bool {
        Hop::ENTRY.next().is_some_and(|second| self.dossier.has_notice((second, Owed::Batch)))
    }

    fn ask(&self, outlook: &Outlook, io: &mut Io) {
        let batch = self.dossier.batch;
        let question = codec::encode(&Message::WantStatements(batch));
        Hop::all().for_each(|hop| io.send(self.relay(hop), question.clone()));
        if let Position::Homeward(hop) = self.position
            && !self.dossier.excuses(hop)
            && self.age % REPLY == REPLY - 1
        {
            io.send(self.relay(hop), self.demand(Owed::Return));
        }
        // A report needs several witnesses, and the others may not know that the batch exists.
        if self.age == REPLY - 1
            && self.verdict.is_none()
            && let Some(receipt) = self.dossier.receipt(Hop::ENTRY)
        {
            let shown = Message::Evidence(Evidence::Receipt(Box::new(receipt.clone())));
            outlook.follower.tell_witnesses(&shown, io);
        }
    }

    fn demand(&self, owed: Owed) -> Bytes {
        codec::encode(&Message::Produce(self.dossier.batch, owed))
    }

    /// What is worth fetching now. Nothing is fetched for a receiver that gives no sign of life,
    /// unless the sender has yet to account for the batch.
    fn debts(&self, outlook: &Outlook) -> Vec<Debt> {
        let heard = |hop: Option<Hop>| hop.is_some_and(|hop| self.heard[hop.index()]);
        let stuck = |hop| self.dossier.excuses(hop) || self.age >= REPLY - 1;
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
        outlook.round < self.dossier.batch.round + Params::DELIVERY_ROUNDS
    }

    fn run_errands(&mut self, outlook: &Outlook, io: &mut Io) {
        let debts = self.debts(outlook);
        self.errands.retain(|debt, errand| errand.done || debts.contains(debt));
        let (turn, in_time) = (self.turn(outlook), self.is_in_time(outlook));
        for debt @ (hop, owed) in debts {
            let (relay, demand) = (self.relay(hop), self.demand(owed));
            let errand = self.errands.entry(debt).or_default();
            errand.age += 1;
            if errand.done || errand.age <= turn {
                continue;
            }
            let (ticks, _) = errand.asked.get_or_insert((0, in_time));
            if *ticks % REPLY == 0 {
                io.send(relay, demand);
            }
            *ticks += 1;
        }
    }

    /// How long this witness leaves an errand to the others. The order turns with the batch.
    fn turn(&self, outlook: &Outlook) -> u32 {
        let BatchId { round, cascade, .. } = self.dossier.batch;
        let seats = self.roster.seats.len() as u64;
        let rank = (outlook.seat as u64 + round.0 % seats + u64::from(cascade)) % seats;
        rank.min(rank * u64::from(STAGGER) / (seats - 1).max(1)) as u32
    }

    /// The debts that have gone unanswered for long enough.
    fn silent(&self, outlook: &Outlook) -> Vec<Debt> {
        let batch = self.dossier.batch;
        let unpaid = self.errands.iter().filter(|((_, owed), errand)| {
            let overdue = errand.asked.is_some_and(|(ticks, in_time)| in_time && ticks >= PATIENCE);
            overdue && !errand.done && *owed != Owed::Return
        });
        let debts = self.debts(outlook);
        let mut silent: Vec<Debt> = unpaid.map(|(debt, _)| *debt).collect();
        silent.retain(|debt| debts.contains(debt));
        let mute = |hop: &Hop| !self.heard[hop.index()];
        silent.extend(match self.position {
            _ if self.waited < PATIENCE => None,
            Position::Outward(hop) if !self.dossier.excuses(hop) => Some((hop, Owed::Batch)),
            Position::Outward(hop) if self.dossier.has_notice((hop, Owed::Receipt)) => {
                hop.next().filter(mute).map(|to| (to, Owed::Receipt))
            }
            Position::Homeward(hop) if !self.dossier.excuses(hop) => {
                (outlook.round > batch.round + RETURN_ROUNDS).then_some((hop, Owed::Return))
            }
            _ => None,
        });
        silent
    }

    /// Signs at most one report a tick.
    fn report(&mut self, outlook: &Outlook) -> Option<Signed<Silence>> {
        let batch = self.dossier.batch;
        if !self.answerable || outlook.round <= self.roster.params.last_round(batch.round, HOPS) {
            return None;
        }
        let fresh = |debt: &Debt| !self.dossier.has_silence(*debt, outlook.me());
        let (hop, owed) = self.silent(outlook).into_iter().find(fresh)?;
        self.reported = true;
        Some(Signed::new(Silence { batch, hop, owed }, outlook.identity))
    }
}
