//! Obstruction by stalling: a relay that lets its cascade open, and then keeps what comes.

use lanternwire_machine::{Action, Bytes, Io, NodeId, Steady};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{Hop, Round};
use lanternwire_relay::signal::Body;
use lanternwire_relay::{Tally, subject};

use super::Behaviour::*;
use super::HostileRelay;
use super::links::signal;

/// In hundredths of a round: the link's time, and nearly the three rounds that a notice may stand.
const FREE_STALL: u32 = 375;

/// After its round, a spell is remembered for [`Tally::ROUNDS`] from when it ends.
const SPELL_ROUNDS: u64 = 8;

/// The round in which its last stall began, and when that ends.
pub(super) type Spell = Option<(Round, Steady)>;

impl HostileRelay {
    /// Whether it keeps a message back, for good or until its stall ends.
    pub(super) fn stalls(
        &mut self,
        (to, bytes): (NodeId, &Bytes),
        message: &Message,
        io: &mut Io,
    ) -> bool {
        let is_staller = self.does(NoticeAndStall) || self.does(GrantAndStall);
        let batch = subject(message).filter(|_| is_staller);
        let Some((batch, (hop, _))) = batch.and_then(|one| Some((one, self.place(&one)?))) else {
            return false;
        };
        let is_cargo = match message {
            Message::Batch(_) => true,
            Message::Answers(_) => hop == Hop::EXIT,
            _ => false,
        };
        if !is_cargo {
            let takes_back =
                matches!(signal(message), Some(Body::Grant(one)) if one.body.room == 0);
            return takes_back && self.cheat().is_active(batch.round);
        }
        if self.does(NoticeAndStall) {
            if self.pick_anew(&batch) {
                self.file(batch, io);
            }
            return self.picked.contains(&batch);
        }
        let is_free =
            self.spell.is_none_or(|(last, _)| batch.round > last + SPELL_ROUNDS + Tally::ROUNDS);
        if is_free && self.pick(&batch, 0) {
            let length = self.relay.follower().network().round() * FREE_STALL / 100;
            self.spell = Some((batch.round, io.now.steady + length));
        }
        let ends = self.spell.map(|(_, ends)| ends).filter(|ends| io.now.steady < *ends);
        let send = |ends| {
            self.held.entry(ends).or_default().push(Action::Send { to, bytes: bytes.clone() })
        };
        ends.map(send).is_some()
    }
}
