//! The witness's own mailbox: its share of the cover, and complaints.
//!
//! Nothing here needs to reach the disk first: a phone whose complaint is forgotten is told so, and
//! makes it to another witness.

use lanternwire_machine::{Duration, Io};
use lanternwire_mailbox::backlog::Waiting;
use lanternwire_message::{Answer, Payload};

use crate::Witness;
use crate::examining::screen;
use crate::trails::Job;

impl Witness {
    pub(crate) fn answer_slices(&mut self, io: &mut Io) -> Duration {
        self.backlog.keep_time(self.round, io.now.awake);
        let mut opened = 0;
        while opened < self.backlog.packets_a_turn() {
            let follower = &self.station.follower;
            let next = self.backlog.next(io.now.awake, |one| follower.roster(one.epoch).is_some());
            let Some(next) = next else { return Duration::MAX };
            opened += next.cost(&follower.network().params);
            self.answer_slice(&next, io);
        }
        Duration::ZERO
    }

    fn answer_slice(&mut self, Waiting { from, slice, .. }: &Waiting, io: &mut Io) {
        let Self { station, keys: Some(keys), intake, docket, round, totals, charges, .. } = self
        else {
            return;
        };
        let mut jobs = Vec::new();
        let answer = |payload: Payload, _: &mut Io| -> Answer {
            docket.answer(payload, |name, complaint| {
                totals.complaints += 1;
                if complaint.is_question() {
                    return Some(charges.answer(&complaint, station));
                }
                let finding =
                    screen(&complaint, station.follower.roster_of(&complaint.batch), *round);
                if finding.is_none() {
                    jobs.push((complaint.batch, Job::Complaint(name, Box::new(complaint))));
                }
                finding
            })
        };
        if let Ok(taken) = intake.take((*from, slice), &station.follower, keys, io, answer) {
            totals.packets += taken.packets as u64;
            io.send(*from, taken.message);
        }
        jobs.into_iter().for_each(|(batch, job)| self.want_trail(batch, job, io));
    }
}
