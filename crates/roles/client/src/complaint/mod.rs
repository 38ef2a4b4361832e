//! Complaining about a damaged packet, in the ordinary packets of later slots.
//!
//! A phone complains alike whatever the packet held. No single witness can end a complaint: its
//! word is checked, or must be repeated by enough others to include an honest one. One that could
//! not help has another turn after the rest. But a witness can link a complaint's packets, so all
//! its turns together get no more of them than one could. Word of a conviction is checked with the
//! others by a question that shows no packet.

mod stored;

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_machine::Rng;
use lanternwire_message::{Answer, Filing, Fragment, Payload, Progress};
use lanternwire_protocol::packet::{Sent, answer_digest, answer_len, packet_digest};
use lanternwire_protocol::{
    ByRelay, Complaint, Digest, Finding, HOPS, Hop, MailboxId, NodeId, Params, Roster, Round,
    Signed, Vouchers,
};
use rand::Rng as _;
use rand::seq::SliceRandom;

use crate::cargo::{Cargo, Purpose};
use crate::mail::Context;
use crate::{Event, Slot};

/// The complaints that one phone holds. Past this, newer damage takes the place of one that every
/// witness has had a turn at, or goes unreported.
const MAX_HELD: usize = 4;

/// The mail's slots that complaints may borrow, so that a lone one goes at full speed. They are paid
/// back at this rate in slots without a complaint, which leaves the mail a third of all at worst.
const CREDIT: u8 = 12;
/// What may be borrowed for a complaint that a relay can provoke without risk.
const CHEAP_CREDIT: u8 = 3;
const REPAID: f64 = 0.25;

/// Slots spent on one witness in which no packet reaches it.
const IDLE_SLOTS: u8 = 24;

/// The slots let pass before each further request to a witness that has no finding yet, and
/// before each of a witness's turns.
const WAITS: [u8; 4] = [0, 2, 6, 18];

/// No true finding is longer: two statements and two Merkle paths.
const MAX_FINDING: usize = 3072;

#[derive(Default)]
pub struct Complaints {
    queue: VecDeque<Case>,
    /// The first case's packets in the slot that is in flight, in their order.
    out: Vec<Out>,
    /// Cases that a witness says are won, each with the round by which a directory will show it.
    resting: Vec<(Round, Case)>,
    borrowed: u8,
}

struct Out {
    slot: Slot,
    /// It has a borrowed place, which counts only if an entry accepts it.
    on_credit: bool,
    /// Its answer, and whether an entry signed for it.
    end: Option<(Option<Answer>, bool)>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Case {
    setting: Setting,
    complaint: Complaint,
    /// The same complaint about each hop before, from the entry on.
    earlier: Vec<Complaint>,
    filing: Filing,
    /// The witness in hand is the last.
    witnesses: Vec<MailboxId>,
    patience: Patience,
    /// Witnesses that have called the matter closed, either way.
    closings: usize,
    /// Stored apart: see [`stored`].
    #[borsh(skip)]
    tally: Tally,
    /// What came with the answer, for when the complaint is about the entry. Also stored apart.
    #[borsh(skip)]
    vouchers: Option<Vouchers>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Tally {
    /// The witnesses that have said yes, if the case is a question.
    assents: usize,
    used: BTreeMap<MailboxId, Used>,
}

/// What one witness has had of a case.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Used {
    /// Those that are over.
    turns: u8,
    packets: u8,
}

/// What a case needs of its batch's directory. Unlike that, it has one size.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Setting {
    params: Params,
    relays: [NodeId; HOPS],
    /// Unread, but part of the stored form.
    witnesses: u16,
}

/// What the turn in hand has used up.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Patience {
    idle: u8,
    waits: usize,
    /// The slots still to let pass.
    pause: u8,
    finding_bytes: usize,
}

impl Complaints {
    pub fn active(&self) -> usize {
        self.queue.len()
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty() && self.resting.is_empty()
    }

    /// Whether it is as if there had never been a complaint.
    pub fn is_new(&self) -> bool {
        self.is_empty() && self.borrowed == 0
    }

    fn is_full(&self) -> bool {
        self.queue.len() + self.resting.len() >= MAX_HELD
    }

    /// The answer is as it reached the phone, if one did.
    pub fn file(
        &mut self,
        sent: &Sent,
        answered: Option<(&[u8], Vouchers)>,
        hop: Hop,
        roster: Roster,
        rng: &mut Rng,
    ) {
        if self.is_full()
            && let Some(stale) = (usize::from(!self.out.is_empty())..self.queue.len())
                .rfind(|at| self.queue[*at].used().turns > 0)
        {
            self.queue.remove(stale);
        }
        if !self.is_full()
            && let Ok(cascade) = roster.cascade(&sent.batch)
        {
            let (params, witnesses) = (roster.params, roster.seats.len() as u16);
            let setting =
                Setting { params, relays: cascade.each_ref().map(|one| one.id), witnesses };
            let (answer, vouchers) = answered.unzip();
            let failed = vouchers.as_ref().map_or(&[][..], |one| &one.returned.body.failed);
            // What is too long to be an answer counts as none, or an entry could lengthen the file.
            let answer =
                answer.filter(|one| one.len() <= answer_len(&params, 0)).unwrap_or_default();
            let earlier = Hop::all()
                .take(hop.index())
                .map(|hop| sent.complaint(hop, answer, failed))
                .collect();
            let complaint = sent.complaint(hop, answer, failed);
            self.queue.push_back(Case::new(complaint, (earlier, vouchers), setting, &roster, rng));
        }
    }

    /// Takes up again the resting cases that a directory shows were not won. Only a draw can end
    /// one: a relay can sit out a repair, and be back with the next one a few rounds later.
    fn review(&mut self, newest: &Roster, usual: &Params) {
        let is_draw = newest.params.epoch_rounds == usual.epoch_rounds;
        let due = self.resting.extract_if(.., |(by, case)| {
            newest.starts >= *by && (is_draw || case.both_still_serve(newest))
        });
        self.queue.extend(due.map(|(_, case)| case).filter(|case| case.both_still_serve(newest)));
    }

    /// Notes a place in a slot, and fills it if complaints have `won` it or may borrow it.
    pub fn load(&mut self, slot: Slot, won: bool, cx: &mut Context) -> Option<Cargo> {
        self.review(cx.view.newest(), &cx.view.newest().settings());
        if self.queue.is_empty() && cx.rng.random_bool(REPAID) {
            self.borrowed = self.borrowed.saturating_sub(1);
        }
        if let Some(last) = self.out.last() {
            return (last.slot.round == slot.round).then(|| self.load_more(slot, won, cx))?;
        }
        loop {
            self.queue.make_contiguous().sort_by_key(|case| case.used().turns);
            let case = self.queue.front_mut()?;
            let forgotten =
                cx.view.confirmed.ago(case.setting.params.list_rounds) > case.complaint.batch.round;
            match case.witnesses.last().copied().filter(|_| !forgotten) {
                Some(_) if case.used().packets >= case.most_packets() => case.drop_witness(),
                Some(gone) if cx.view.newest().seat(gone).is_none() => case.drop_witness(),
                Some(_) if case.patience.pause > 0 => {
                    case.patience.pause -= 1;
                    return None;
                }
                Some(_) if !won && self.borrowed >= case.credit() => return None,
                Some(witness) if cx.reaches(witness) => {
                    let payload = case.filing.payload(cx.view.params());
                    return self.send((slot, won), witness, &payload);
                }
                // One entry's word that a witness is down must not use that witness up.
                Some(_) if case.patience.idle < IDLE_SLOTS => {
                    case.patience.idle += IDLE_SLOTS / 4;
                    return None;
                }
                Some(_) => case.put_off_witness(),
                None => {
                    case.report(None, cx);
                    self.queue.pop_front();
                }
            }
        }
    }

    /// A complaint's pieces share a slot, since relays' lists may be gone by the phone's next wake.
    fn load_more(&mut self, slot: Slot, won: bool, cx: &Context) -> Option<Cargo> {
        let case = self.queue.front()?;
        let may_go =
            (won || self.borrowed < case.credit()) && case.used().packets < case.most_packets();
        let piece =
            case.filing.piece(cx.view.params(), self.out.len() as u16).filter(|_| may_go)?;
        self.send((slot, won), *case.witnesses.last()?, &piece)
    }

    fn send(
        &mut self,
        (slot, won): (Slot, bool),
        witness: MailboxId,
        payload: &Payload,
    ) -> Option<Cargo> {
        self.queue.front_mut()?.used_mut()?.packets += 1;
        self.borrowed += u8::from(!won);
        self.out.push(Out { slot, on_credit: !won, end: None });
        Some(Cargo { place: slot.place, ..Cargo::new(witness, Purpose::Complaint, payload) })
    }

    /// Takes the end of a packet in flight. The slot's answers count together, once all are in.
    pub fn settle(
        &mut self,
        cargo: &Cargo,
        answer: Option<Answer>,
        cx: &mut Context,
    ) -> Option<()> {
        let accepted = cargo.is_accepted;
        let out = self.out.iter_mut().find(|out| out.slot.place == cargo.place)?;
        out.end = Some((answer, accepted));
        self.borrowed = self.borrowed.saturating_sub((out.on_credit && !accepted).into());
        // An entry may pass on a packet that it didn't sign for, so only one turn has those free.
        let used = self.queue.front_mut().and_then(Case::used_mut);
        if let Some(used) = used.filter(|used| !accepted && used.turns == 0) {
            used.packets = used.packets.saturating_sub(1);
        }
        self.out.iter().all(|out| out.end.is_some()).then_some(())?;
        let mut ends = Vec::from_iter(self.out.drain(..).filter_map(|out| out.end));
        // Whichever piece came last has made the complaint whole. Otherwise the first that failed counts.
        let is_whole =
            |(answer, _): &(_, _)| matches!(answer, Some(Answer::Pending | Answer::Finding(_)));
        let failed = ends.iter().position(|(answer, _)| *answer != Some(Answer::Stored));
        match ends.iter().rposition(is_whole) {
            Some(last) => ends = vec![ends.swap_remove(last)],
            None => ends.truncate(failed.map_or(usize::MAX, |first| first + 1)),
        }
        ends.into_iter().for_each(|(answer, accepted)| self.take(answer, accepted, cx));
        Some(())
    }

    /// `accepted` says whether an entry signed for the packet.
    fn take(&mut self, answer: Option<Answer>, accepted: bool, cx: &mut Context) {
        let Some(case) = self.queue.front_mut() else { return };
        let (params, patience) = (cx.view.params(), &mut case.patience);
        if let Some(Answer::Finding(_)) = answer {
            patience.finding_bytes += Fragment::room_out(params);
        }
        let progress = match answer {
            Some(answer) => case.filing.take(params, answer),
            None if !accepted && patience.idle < IDLE_SLOTS => return patience.idle += 1,
            None if accepted && case.filing.is_filed(params) => Progress::Pending,
            None => Progress::Lost,
        };
        match progress {
            Progress::Going if patience.finding_bytes < MAX_FINDING => {}
            Progress::Pending if patience.waits < WAITS.len() => {
                patience.pause = WAITS[patience.waits];
                patience.waits += 1;
            }
            Progress::Going => case.drop_witness(),
            Progress::Pending | Progress::Lost => case.put_off_witness(),
            Progress::Found(finding) => self.found(finding, cx),
        }
    }

    fn found(&mut self, finding: Finding, cx: &mut Context) {
        let Some(mut case) = self.queue.pop_front() else { return };
        if case.complaint.is_question() {
            return self.answered(case, &finding, cx.view.newest().thresholds().some_honest);
        }
        let witness = case.witnesses.last().copied();
        let earlier = case.lies_earlier(&finding).then(|| case.earlier.pop()).flatten();
        let convicted = finding == Finding::Convicted;
        case.closings += usize::from(convicted || finding == Finding::NoFault);
        case.heard(&finding);
        case.report(Some(finding), cx);
        if let Some(complaint) = earlier {
            let rest = (case.earlier, case.vouchers);
            self.queue.push_front(Case::new(
                complaint,
                rest,
                case.setting,
                cx.view.newest(),
                cx.rng,
            ));
        } else if case.closings < cx.view.newest().thresholds().some_honest {
            // Only once: a second liar could make it wait until the relays' lists are gone.
            if convicted && case.closings == 1 {
                let question = case.complaint.question(cx.rng.random());
                let mut question =
                    Case::new(question, Default::default(), case.setting, cx.view.newest(), cx.rng);
                question.witnesses.retain(|other| Some(*other) != witness);
                self.queue.push_front(question);
                self.resting.push((cx.round + (2 * cx.view.params().lead_rounds), case));
            } else {
                self.queue.push_front(case);
            }
        }
    }

    /// Takes a witness's answer to a question. Only `enough` denials wake the complaint, so that
    /// liars alone can't have it shown to one more witness.
    fn answered(&mut self, mut question: Case, finding: &Finding, enough: usize) {
        question.tally.assents += usize::from(*finding == Finding::Convicted);
        question.closings += usize::from(*finding == Finding::NoFault);
        question.heard(finding);
        if question.closings >= enough {
            let place = |case: &Case| (case.complaint.batch, case.complaint.hop);
            let denied = self.resting.extract_if(.., |(_, case)| place(case) == place(&question));
            denied.for_each(|(_, case)| self.queue.push_front(case));
        } else if 1 + question.tally.assents < enough {
            self.queue.push_front(question);
        }
    }
}

impl Case {
    fn new(
        complaint: Complaint,
        (earlier, vouchers): (Vec<Complaint>, Option<Vouchers>),
        setting: Setting,
        roster: &Roster,
        rng: &mut Rng,
    ) -> Self {
        let mut witnesses: Vec<_> = roster.witness_mailboxes().map(|(id, _)| id).collect();
        witnesses.shuffle(rng);
        let filing = filing(&complaint, &vouchers);
        let (patience, tally) = Default::default();
        Self {
            setting,
            complaint,
            earlier,
            filing,
            witnesses,
            patience,
            closings: 0,
            tally,
            vouchers,
        }
    }

    /// It has less if an entry can bring it about at no risk, by keeping an answer.
    fn credit(&self) -> u8 {
        let is_cheap = self.complaint.hop == Hop::ENTRY && self.complaint.answer.is_empty();
        if is_cheap { CHEAP_CREDIT } else { CREDIT }
    }

    /// What the witness in hand has had.
    fn used(&self) -> Used {
        self.witnesses.last().and_then(|one| self.tally.used.get(one)).copied().unwrap_or_default()
    }

    fn used_mut(&mut self) -> Option<&mut Used> {
        Some(self.tally.used.entry(*self.witnesses.last()?).or_default())
    }

    /// The complaint's pieces, each wait, and the longest finding.
    fn most_packets(&self) -> u8 {
        let params = &self.setting.params;
        let finding = MAX_FINDING.div_ceil(Fragment::room_out(params));
        (usize::from(self.filing.pieces(params)) + WAITS.len() + finding - 1) as u8
    }

    /// A witness that found no record may have been busy, or cut off from the relays.
    fn heard(&mut self, finding: &Finding) {
        if *finding == Finding::NoRecord { self.put_off_witness() } else { self.drop_witness() }
    }

    /// Ends a witness's turn. It has another after the rest, unless that was its last.
    fn put_off_witness(&mut self) {
        let Some(used) = self.used_mut() else { return };
        used.turns += 1;
        if usize::from(used.turns) == WAITS.len() {
            return self.drop_witness();
        }
        self.witnesses.rotate_right(1);
        self.begin_turn();
    }

    fn drop_witness(&mut self) {
        self.witnesses.pop();
        self.begin_turn();
    }

    fn begin_turn(&mut self) {
        self.filing = filing(&self.complaint, &self.vouchers);
        let pause = WAITS[usize::from(self.used().turns)];
        self.patience = Patience { pause, ..Patience::default() };
    }

    fn report(&self, finding: Option<Finding>, cx: &mut Context) {
        let event = Event::Complained { phone: cx.phone, batch: self.complaint.batch, finding };
        cx.events.extend((!self.complaint.is_question()).then_some(event));
    }

    /// Whether a later directory gives the lie to a witness that spoke of a conviction.
    fn both_still_serve(&self, later: &Roster) -> bool {
        let mut examined = self.setting.relays.iter().skip(self.complaint.hop.index()).take(2);
        examined.all(|relay| later.place_of(*relay).is_some())
    }

    /// Whether the hop's own signature shows that the harm was done before it. Walking back gives
    /// away another layer's secret, so a witness's word is not enough.
    fn lies_earlier(&self, finding: &Finding) -> bool {
        let digest = self.digest();
        match finding {
            Finding::NeverArrived { receipt, absence } => {
                self.is_by_hop(receipt) && absence.proves(&receipt.body.input, &digest)
            }
            Finding::OtherAnswer(other) => {
                let (signed, path) = &other.answer_out;
                self.is_by_hop(&other.receipt)
                    && self.is_by_hop(&other.returned)
                    && other.returned.body.receipt == other.receipt.digest()
                    && other.input.proves(&other.receipt.body.input, &[digest])
                    && path.first == other.input.first
                    && path.proves(&other.returned.body.answers_out, &[*signed])
                    && *signed != answer_digest(&self.complaint.answer)
            }
            Finding::Convicted | Finding::NoFault | Finding::NoRecord => false,
        }
    }

    /// The packet's digest on the link into the hop.
    fn digest(&self) -> Digest {
        packet_digest(self.complaint.hop.index(), &self.complaint.packet)
    }

    fn is_by_hop<T: ByRelay>(&self, statement: &Signed<T>) -> bool {
        statement.body.place() == (&self.complaint.batch, self.complaint.hop)
            && statement.check_from(self.setting.relays[self.complaint.hop.index()]).is_ok()
    }
}

fn filing(complaint: &Complaint, vouchers: &Option<Vouchers>) -> Filing {
    Filing::new(complaint, vouchers.as_ref().filter(|_| complaint.hop == Hop::ENTRY))
}

#[cfg(test)]
mod tests;
