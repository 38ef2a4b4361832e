//! The witness's own mailbox: its share of the cover, and complaints.
//!
//! Nothing here needs to reach the disk first: a phone whose complaint is forgotten is told so, and
//! makes it to another witness.

use lanternwire_machine::{Duration, Io, NodeId, Now};
use lanternwire_mailbox::backlog::{Backlog, Waiting};
use lanternwire_mailbox::counts::Counts;
use lanternwire_mailbox::dated::DatedKeys;
use lanternwire_mailbox::intake::Intake;
use lanternwire_message::{Answer, Docket, MessageId, Payload};
use lanternwire_protocol::{BatchId, Bundle, Finding, Identity, Params, Slice};

use crate::charges::Charges;
use crate::event::{Event, Events};
use crate::examiner::{Job, screen};
use crate::station::Station;

pub struct Mailbox {
    /// `None` until the witness has a seat.
    keys: Option<DatedKeys>,
    pub backlog: Backlog,
    intake: Intake,
    docket: Docket,
    /// What the newsrooms' replicas have synced.
    pub counts: Counts,
    pub packets: u64,
    pub complaints: u64,
}

impl Mailbox {
    pub fn new(params: Params, identity: Identity) -> Self {
        Self {
            keys: None,
            backlog: Backlog::new(params),
            intake: Intake::new(identity),
            docket: Docket::new(&params),
            counts: Counts::default(),
            packets: 0,
            complaints: 0,
        }
    }

    /// Makes, erases and publishes keys as the time requires.
    pub fn roll_keys(
        &mut self,
        station: &mut Station,
        io: &mut Io,
    ) -> Result<(), lanternwire_store::Error> {
        let Some(mailbox) = station.mailbox() else { return Ok(()) };
        let Station { follower, identity, round, settled, .. } = station;
        let first = self.keys.is_none();
        let keys = match self.keys.take() {
            Some(keys) => keys,
            None => DatedKeys::open(follower.network(), mailbox, io)?,
        };
        let keys = self.keys.insert(keys);
        if !first {
            keys.heed(follower.keys());
        }
        let confirmed = follower.confirmed(io.now);
        if *settled && keys.roll(identity, *round, confirmed, io) || first {
            follower.publish(Bundle { keys: keys.signed(), cards: Vec::new() }, io);
        }
        Ok(())
    }

    pub fn offer(&mut self, from: NodeId, slice: Box<Slice>, station: &Station, now: Now) {
        self.backlog.offer(from, slice, &station.follower, now);
    }

    /// Keeps a complaint's finding for its phone.
    pub fn settle(&mut self, name: MessageId, finding: &Finding) {
        self.docket.settle(name, finding);
    }

    /// Opens one turn's worth. Returns the time until there is more.
    pub fn answer_slices(
        &mut self,
        station: &Station,
        charges: &Charges,
        events: &mut Events,
        io: &mut Io,
    ) -> Duration {
        self.backlog.keep_time(station.round, io.now.awake);
        let (follower, mut spent) = (&station.follower, 0);
        let is_held = |batch: &BatchId| follower.roster(batch.epoch).is_some();
        while let Some(keys) = &self.keys
            && let turn = (&mut self.backlog, &mut spent)
            && let Some(next) = self.intake.next(turn, follower, keys, io, is_held)
        {
            self.answer_slice(next, station, charges, events, io);
        }
        if spent < self.backlog.packets_a_turn() { Duration::MAX } else { Duration::ZERO }
    }

    fn answer_slice(
        &mut self,
        Waiting { from, slice, opened, .. }: Waiting,
        station: &Station,
        charges: &Charges,
        events: &mut Events,
        io: &mut Io,
    ) {
        let Some(keys) = &self.keys else { return };
        let answer = |payload: Payload, _: &mut Io| -> Answer {
            self.docket.answer(payload, |name, (complaint, vouchers)| {
                self.complaints += 1;
                if complaint.is_question() {
                    return Some(charges.answer(&complaint, station));
                }
                let batch = complaint.batch;
                let finding = screen(&complaint, station.follower.roster_of(&batch), station.round);
                if finding.is_none() {
                    let job = Job::Complaint(name, Box::new((complaint, vouchers)));
                    events.push_back(Event::Wanted(batch, job));
                }
                finding
            })
        };
        if let Ok(taken) =
            self.intake.take((from, &slice, opened), &station.follower, keys, io, answer)
        {
            self.packets += taken.packets as u64;
            io.send(from, taken.message);
        }
    }
}
