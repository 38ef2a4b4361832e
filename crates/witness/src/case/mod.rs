//! The pursuit of one batch that is in doubt: asking its relays, and carrying what is stuck.
//! `docs/isolation.md` gives the rules.
//!
//! Time is counted in ticks of the awake clock. Patience starts again whenever the batch moves, or
//! this witness is out of touch.

mod silence;

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_evidence::BadClaim;
use lanternwire_machine::{Awake, Bytes, Io};
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    BatchId, Epoch, Evidence, HOPS, Hop, Network, NodeId, Owed, Params, Roster, Round, Signed,
    Silence, Verdict, codec,
};

use crate::dossier::{Debt, Dossier, Position};
use crate::station::Outlook;
use silence::PATIENCE;
pub use silence::PATIENCE_ROUNDS;

/// All times here are in ticks.
const TICKS_A_ROUND: u32 = 2;
/// How long the relays are asked after the batch last moved. It runs on well past a report of
/// silence, so that a relay that was only paused can clear itself.
const ASKING: u32 = 24 * TICKS_A_ROUND;
/// How long an ordinary answer may take.
const REPLY: u32 = 2 * TICKS_A_ROUND;
/// The last witness starts to carry this long after the first.
const STAGGER: u32 = 4 * TICKS_A_ROUND;
/// How long a case stays after its last question, to absorb repeats and late reports.
const LINGER: u32 = 8 * TICKS_A_ROUND;
/// A relay answers at once for a batch that last moved within this many rounds of its own.
/// Questions about an older one wait their turn for its disk.
const PROMPT_ROUNDS: u64 = 24;

pub struct Case {
    pub dossier: Dossier,
    pub roster: Roster,
    pub verdict: Option<Verdict>,
    /// This witness's loops that got no answer, to be traced if the batch turns out to be back.
    pub lost_loops: Vec<Sent>,
    /// Whether the dossier has grown since the verdict was drawn.
    changed: bool,
    position: Position,
    /// Ticks since the batch last moved; and of those, since this witness was out of touch.
    age: u32,
    waited: u32,
    idle: u32,
    postponed: u32,
    pub next_tick: Awake,
    /// The relays that have answered since the batch last moved.
    heard: [bool; HOPS],
    errands: BTreeMap<Debt, Errand>,
    cleared: BTreeSet<Debt>,
    reported: bool,
    /// The round, and the newest epoch, when the batch last moved.
    moved: (Round, Epoch),
    /// One of this witness's own loops has shown that the batch came back.
    pub came_back: bool,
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
            postponed: 0,
            next_tick: now,
            heard: [false; HOPS],
            errands: BTreeMap::new(),
            cleared: BTreeSet::new(),
            reported: false,
            moved: Default::default(),
            came_back: false,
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
            self.start_again();
        }
        Ok(new)
    }

    fn start_again(&mut self) {
        (self.age, self.waited, self.heard) = (0, 0, [false; HOPS]);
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
        self.idle > LINGER || self.postponed > ASKING
    }

    /// Whether the batch last moved soon after its own round.
    pub fn is_prompt(&self, now: Round) -> bool {
        let moved = if self.age == 0 { now } else { self.moved.0 };
        moved <= self.dossier.batch.round + PROMPT_ROUNDS
    }

    /// Skips a tick. Nobody is asked, so no patience is spent.
    pub fn postpone(&mut self) {
        self.next_tick = self.next_tick + self.roster.params.round() / TICKS_A_ROUND;
        self.postponed += 1;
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
        if self.was_cut_short() && outlook.in_touch {
            self.start_again();
        }
        if self.is_asking(outlook) {
            self.idle = 0;
            if self.age == 0 {
                self.moved = (outlook.round, outlook.follower.newest().epoch);
            }
            if !outlook.in_touch {
                self.waited = 0;
                self.errands.values_mut().for_each(|errand| errand.asked = None);
            }
            if let Some(report) = self.report(outlook) {
                self.show_receipt(outlook, io);
                news.push(News::Silence(report));
            }
            self.ask(outlook, io);
            self.run_errands(outlook, io);
            (self.age, self.waited) = (self.age + 1, self.waited + 1);
        } else if self.was_cut_short() {
            self.postponed += 1;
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

    /// Whether the questions ran out before this witness had been in touch for its whole patience.
    fn was_cut_short(&self) -> bool {
        self.age >= ASKING && self.waited <= PATIENCE && self.verdict.is_none() && !self.reported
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
        // The second hop can't miss a batch that it doesn't know of.
        if self.position == Position::Outward(Hop::ENTRY)
            && self.verdict.is_none()
            && self.age % REPLY == 1
            && let Some((second, receipt)) = Hop::ENTRY.next().zip(self.dossier.receipt(Hop::ENTRY))
        {
            let shown = Message::Evidence(Evidence::Receipt(Box::new(receipt.clone())));
            io.send(self.relay(second), codec::encode(&shown));
        }
        if self.age == REPLY - 1 {
            self.show_receipt(outlook, io);
        }
    }

    /// A verdict needs several reports, and the other witnesses may not know that the batch exists.
    fn show_receipt(&self, outlook: &Outlook, io: &mut Io) {
        if self.verdict.is_none()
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
}
