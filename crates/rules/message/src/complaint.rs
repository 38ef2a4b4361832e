//! A complaint's way to a witness, and its finding's way back, in ordinary packets.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_protocol::{Complaint, Finding, Params, Vouchers, codec};

use crate::pieces::Assemblies;
use crate::{Answer, Assembly, Fragment, MessageId, Payload, Piece};

/// The memory that a witness gives to complaints that are not yet whole.
const PARTIAL_BYTES: usize = 64 << 20;

/// The findings that a witness remembers. Past this, the oldest is forgotten.
const MAX_FINDINGS: usize = 20_000;

/// The phone's end: one complaint to one witness.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Filing {
    bytes: Vec<u8>,
    stored: u16,
    finding: Assembly,
}

/// What an answer did for a [`Filing`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Progress {
    /// Send the next payload.
    Going,
    /// The witness is still asking the relays. The next payload asks for its finding again.
    Pending,
    Found(Finding),
    /// The witness doesn't know the complaint, or answered nonsense. Try another.
    Lost,
}

impl Filing {
    pub fn new(complaint: &Complaint, vouchers: Option<&Vouchers>) -> Self {
        Self { bytes: codec::bare(&(complaint, vouchers)), stored: 0, finding: Assembly::default() }
    }

    /// What to send next. It stays the same until [`Filing::take`] has its answer.
    pub fn payload(&self, params: &Params) -> Payload {
        self.piece(params, 0).unwrap_or_else(|| Payload::WantFinding {
            complaint: MessageId::of(&self.bytes),
            piece: self.finding.missing().unwrap_or(0),
        })
    }

    /// The piece that follows the next by so many. It needn't wait for their answers.
    pub fn piece(&self, params: &Params, after: u16) -> Option<Payload> {
        let piece =
            Piece::of(&self.bytes, Fragment::room_in(params), self.stored.checked_add(after)?)?;
        Some(Payload::Complaint(Fragment { name: MessageId::of(&self.bytes), piece }))
    }

    /// The packets that the complaint takes.
    pub fn pieces(&self, params: &Params) -> u16 {
        Piece::count(&self.bytes, Fragment::room_in(params))
    }

    /// Whether the witness has had the whole complaint.
    pub fn is_filed(&self, params: &Params) -> bool {
        self.stored >= self.pieces(params)
    }

    /// Takes the answer to [`Filing::payload`].
    pub fn take(&mut self, params: &Params, answer: Answer) -> Progress {
        match answer {
            Answer::Stored if !self.is_filed(params) => {
                self.stored += 1;
                Progress::Going
            }
            Answer::Pending => {
                self.stored = u16::MAX;
                Progress::Pending
            }
            Answer::Finding(piece) => {
                self.stored = u16::MAX;
                let wanted = self.finding.missing();
                match self.finding.add(piece) {
                    Some(whole) => {
                        borsh::from_slice(&whole).map_or(Progress::Lost, Progress::Found)
                    }
                    None if self.finding.missing() == wanted => Progress::Lost,
                    None => Progress::Going,
                }
            }
            Answer::Stored | Answer::Nothing | Answer::Found(_) => Progress::Lost,
        }
    }
}

/// The witness's end: complaints as they come in, and findings until they are fetched.
#[derive(Debug)]
pub struct Docket {
    room: usize,
    partial: Assemblies<MessageId>,
    /// Whole complaints, each with its encoded finding once there is one.
    findings: BTreeMap<MessageId, Option<Vec<u8>>>,
    by_age: VecDeque<MessageId>,
}

impl Docket {
    pub fn new(params: &Params) -> Self {
        Self {
            room: Fragment::room_out(params),
            partial: Assemblies::new(PARTIAL_BYTES),
            findings: BTreeMap::new(),
            by_age: VecDeque::new(),
        }
    }

    /// Answers any payload. `examine` is called once for each complaint, when it becomes whole. It
    /// returns the finding if it has one at once; otherwise call [`Docket::settle`] later. A complaint
    /// that ended in [`Finding::NoRecord`] is examined afresh if it is sent again.
    pub fn answer(
        &mut self,
        payload: Payload,
        examine: impl FnOnce(MessageId, (Complaint, Option<Vouchers>)) -> Option<Finding>,
    ) -> Answer {
        match payload {
            Payload::WantFinding { complaint, piece } => self.finding(complaint, piece),
            Payload::Complaint(Fragment { name, .. }) if self.is_taken(name) => {
                self.finding(name, 0)
            }
            Payload::Complaint(Fragment { name, piece }) => {
                let Some(whole) = self.partial.add(name, piece) else { return Answer::Stored };
                if MessageId::of(&whole) == name
                    && let Ok(complaint) = borsh::from_slice(&whole)
                {
                    self.enter(name, examine(name, complaint));
                }
                self.finding(name, 0)
            }
            Payload::Loop | Payload::Cell { .. } | Payload::Read(_) => Answer::Nothing,
        }
    }

    pub fn settle(&mut self, complaint: MessageId, finding: &Finding) {
        if let Some(waiting @ None) = self.findings.get_mut(&complaint) {
            *waiting = Some(codec::bare(finding));
        }
    }

    fn is_taken(&self, name: MessageId) -> bool {
        self.findings.get(&name).is_some_and(|held| *held != Some(codec::bare(&Finding::NoRecord)))
    }

    fn enter(&mut self, name: MessageId, finding: Option<Finding>) {
        if self.findings.insert(name, finding.as_ref().map(codec::bare)).is_none() {
            self.by_age.push_back(name);
        }
        if self.by_age.len() > MAX_FINDINGS
            && let Some(oldest) = self.by_age.pop_front()
        {
            self.findings.remove(&oldest);
        }
    }

    fn finding(&self, name: MessageId, piece: u16) -> Answer {
        match self.findings.get(&name) {
            None => Answer::Nothing,
            Some(None) => Answer::Pending,
            Some(Some(bytes)) => {
                Piece::of(bytes, self.room, piece).map_or(Answer::Nothing, Answer::Finding)
            }
        }
    }
}
