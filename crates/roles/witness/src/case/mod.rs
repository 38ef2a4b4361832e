//! The pursuit of one batch that is in doubt: asking its relays until it has a final verdict, and
//! its last signer has answered for it. `docs/spec/isolation.md` gives the rules.
//!
//! Time is counted in ticks of the awake clock. It stands still while the witness is behind.

mod canvass;
mod dossier;
mod errands;
mod loss;
mod sightings;
mod silence;

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_evidence::{BadClaim, Weight};
use lanternwire_machine::{Duration, Io};
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    BatchId, Epoch, Evidence, HOPS, Hop, MailboxId, NodeId, Owed, Roster, Round, Schedule, Signed,
    Silence, Step, Trail, Verdict, codec,
};

use crate::freight::Freight;
use crate::station::Outlook;
use canvass::Canvass;
use dossier::Dossier;
pub use dossier::statements;
use errands::Errand;
pub use loss::reply;

/// All times here are in ticks.
const TICKS_A_ROUND: u32 = 2;
/// How long a relay is asked for what it owes before it is reported.
const PATIENCE: u32 = Schedule::ASKING_ROUNDS as u32 * TICKS_A_ROUND;
/// How long the relays are asked after the batch last moved. It leaves time for a witness that was
/// out of touch to start again.
const ASKING: u32 = 48 * TICKS_A_ROUND;
/// How long time may stand still. Others can put a witness behind, so that must end.
const STAYING: u32 = 24 * TICKS_A_ROUND;
/// How long an ordinary answer may take.
const REPLY: u32 = 2 * TICKS_A_ROUND;
/// How long a case stays after its last question, to absorb repeats.
const LINGER: u32 = 8 * TICKS_A_ROUND;

pub struct Case {
    pub dossier: Dossier,
    pub roster: Roster,
    pub verdict: Option<Verdict>,
    /// This witness's loops that got no answer, to be traced again once the batch has ended.
    pub lost_loops: Vec<Sent>,
    /// One of this witness's own loops has shown that the batch came back.
    pub came_back: bool,
    /// Somebody has asked for its verdict, here or of a witness that has then found it lost.
    pub is_needed: bool,
    /// Whether the other witnesses have been shown the batch.
    is_shared: bool,
    /// Whether it has been given the verdict that is on disk.
    pub is_recalled: bool,
    /// Whether the dossier has grown since the verdict was drawn, and whether the missing step was
    /// past its limit then.
    changed: bool,
    was_overdue: bool,
    /// The hops that say that their link had too little time for a step.
    pub waivers: BTreeSet<(Step, Hop)>,
    /// The hops that are sure that they never took the batch.
    pub denials: BTreeSet<Hop>,
    /// The hops whose records don't reach back to it.
    pub abstentions: BTreeSet<Hop>,
    standstill: Standstill,
    canvass: Canvass,
    errands: BTreeMap<MailboxId, Errand>,
    reported: BTreeSet<Owed>,
    idle: u32,
    postponed: u32,
}

/// The time since the batch last moved.
#[derive(Default)]
struct Standstill {
    /// The step that it has waited for.
    step: Option<Step>,
    /// The round, and the newest epoch, at its first tick.
    began: Option<(Round, Epoch)>,
    age: u32,
    /// Of those ticks: the ones in which the witness was behind; and the latest others in a row in
    /// which it was in touch, and demanded the step.
    stayed: u32,
    waited: u32,
    heard: [bool; HOPS],
}

impl Case {
    pub fn new(batch: BatchId, roster: Roster) -> Option<Self> {
        Some(Self {
            dossier: Dossier::new(batch, &roster)?,
            roster,
            verdict: None,
            lost_loops: Vec::new(),
            came_back: false,
            is_needed: false,
            is_shared: false,
            is_recalled: false,
            changed: false,
            was_overdue: false,
            standstill: Standstill { step: Some(Step::FIRST), ..Standstill::default() },
            waivers: BTreeSet::new(),
            denials: BTreeSet::new(),
            abstentions: BTreeSet::new(),
            canvass: Canvass::default(),
            errands: BTreeMap::new(),
            reported: BTreeSet::new(),
            idle: 0,
            postponed: 0,
        })
    }

    pub fn relay(&self, hop: Hop) -> NodeId {
        self.roster.cascades[usize::from(self.dossier.batch.cascade)][hop.index()].id
    }

    pub fn hop_of(&self, id: NodeId) -> Option<Hop> {
        Hop::all().find(|hop| self.relay(*hop) == id)
    }

    /// Adds a statement, and returns whether it was new.
    pub fn add(&mut self, evidence: &Evidence) -> Result<bool, BadClaim> {
        let is_new = self.dossier.add(&self.roster, evidence)?;
        self.note_change(is_new);
        Ok(is_new)
    }

    pub fn add_trail(&mut self, trail: &Trail) -> Result<(), BadClaim> {
        statements(trail).try_for_each(|one| self.add(&one).map(drop))?;
        let is_new = self.dossier.add_deliveries(&trail.back)?;
        self.note_change(is_new);
        Ok(())
    }

    fn note_change(&mut self, is_new: bool) {
        self.changed |= is_new;
        if is_new && self.standstill.step != self.dossier.next_step() {
            self.standstill =
                Standstill { step: self.dossier.next_step(), ..Standstill::default() };
        }
    }

    /// Draws the verdict again if the dossier has grown, or a limit has passed. Returns it if it
    /// settles more than the last.
    pub fn conclude(&mut self, now: Round) -> Option<Verdict> {
        let is_overdue = self.dossier.limit().is_some_and(|limit| now >= limit);
        self.changed |= std::mem::replace(&mut self.was_overdue, is_overdue) != is_overdue;
        if !std::mem::take(&mut self.changed) {
            return None;
        }
        let verdict = self.dossier.verdict(&self.roster, is_overdue);
        let old = std::mem::replace(&mut self.verdict, verdict).as_ref().map(Weight::of);
        self.verdict.clone().filter(|new| Some(Weight::of(new)) > old)
    }

    /// Whether nothing more can change its verdict.
    fn is_settled(&self) -> bool {
        self.verdict.as_ref().is_some_and(|verdict| Weight::of(verdict).is_final())
    }

    pub fn hear(&mut self, hop: Hop) {
        self.standstill.heard[hop.index()] = true;
        self.canvass.hear(hop);
    }

    /// Whether the entry has answered, and nobody has signed anything.
    pub fn is_baseless(&self) -> bool {
        let Standstill { step, heard, age, .. } = self.standstill;
        step == Some(Step::FIRST) && heard[Hop::ENTRY.index()] && age >= REPLY
    }

    pub fn is_over(&self) -> bool {
        self.idle > LINGER || self.postponed > STAYING
    }

    /// Whether the batch last moved soon after its own round, so that relays answer for it at once.
    pub fn is_prompt(&self, now: Round) -> bool {
        let moved = self.standstill.began.map_or(now, |(round, _)| round);
        moved <= self.dossier.batch.round + Schedule::PROMPT_ROUNDS
    }

    /// Skips a tick. Nobody is asked, so no patience is spent.
    pub fn postpone(&mut self) {
        self.postponed += 1;
    }

    fn tick_length(&self) -> Duration {
        self.roster.params.round() / TICKS_A_ROUND
    }

    /// Does half a round's work, and gives any report of silence that is due.
    pub fn tick(
        &mut self,
        outlook: &Outlook,
        freight: &mut Freight,
        io: &mut Io,
    ) -> Option<Signed<Silence>> {
        if !self.is_asking(outlook) {
            self.idle += 1;
            return None;
        }
        self.idle = 0;
        self.standstill.began.get_or_insert((outlook.round, outlook.follower.newest().epoch));
        if !outlook.in_touch {
            self.standstill.waited = 0;
            self.errands.values_mut().for_each(Errand::forget_request);
        }
        let stay = outlook.behind && self.standstill.stayed < STAYING;
        let report = if stay { None } else { self.report(outlook, io) };
        if !self.mind_limit(outlook, io) {
            self.ask(outlook, io);
        }
        self.mind_debt(outlook, stay, io);
        self.run_errands(outlook, stay, freight, io);
        self.standstill.age += 1;
        self.standstill.stayed += u32::from(stay);
        report
    }

    fn is_asking(&self, outlook: &Outlook) -> bool {
        let Standstill { step, age, stayed, .. } = self.standstill;
        match step {
            _ if self.dossier.conflict().is_some() || age >= ASKING + stayed => false,
            _ if !self.wanted_slices(outlook).is_empty() => true,
            None => false,
            Some(Step::FIRST) => age < REPLY,
            // Only the exit's list of failed slices is still of use.
            Some(_) if self.came_back => age < PATIENCE,
            Some(_) => !self.is_settled() || self.debt(outlook).is_some(),
        }
    }

    /// A relay may have to read a whole trail to answer, and its answer seldom changes.
    fn ask(&self, outlook: &Outlook, io: &mut Io) {
        let Standstill { age, heard, step, .. } = self.standstill;
        let debtor = self.debt(outlook).map(|debt| debt.hop);
        let may_have_news = |hop| step.is_some() && !self.is_settled() || debtor == Some(hop);
        let is_due = |hop: &Hop| match heard[hop.index()] {
            true => may_have_news(*hop) && age % REPLY == REPLY - 1,
            false => age.is_multiple_of(TICKS_A_ROUND),
        };
        self.ask_for_statements(Hop::all().filter(is_due), io);
    }

    fn ask_for_statements(&self, hops: impl Iterator<Item = Hop>, io: &mut Io) {
        let question = codec::encode(&Message::WantStatements(self.dossier.batch));
        hops.for_each(|hop| io.send(self.relay(hop), question.clone()));
    }

    /// A relay that has lost its disk answers only for what it is shown that it signed.
    fn demand(&self, hop: Hop, owed: Owed, io: &mut Io) {
        let own = self.dossier.steps_of(hop).map(Message::Evidence);
        let messages = own.chain([Message::Produce(self.dossier.batch, owed)]);
        messages.for_each(|message| io.send(self.relay(hop), codec::encode(&message)));
    }
}
