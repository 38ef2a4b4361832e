//! Having a working cascade listed as closed, to send chosen phones into another cohort's batch.

use lanternwire_machine::{Action, Io, Origin, RequestId};
use lanternwire_protocol::wire::{Message, Response, Shown};
use lanternwire_protocol::{
    BatchId, Evidence, Hop, Placard, Reason, Refusal, Round, Says, Signed, codec,
};

use super::Behaviour::Divert;
use super::HostileRelay;

/// A part that no round has.
const NO_SUCH_PART: u8 = 5;

impl HostileRelay {
    /// Shows the witnesses a refusal of a batch that will never be, once this round is theirs too.
    pub(super) fn refuse_nothing(&mut self, round: Round, io: &Io) -> Option<()> {
        let (batch, hop) = self.own_batch(round).filter(|_| self.does(Divert))?;
        let (mut cheat, batch) = (self.cheat(), BatchId { part: NO_SUCH_PART, ..batch });
        cheat.is_active(round).then(|| cheat.offend(round, 0))?;
        drop(cheat);
        let refusal = Signed::new(Refusal { batch, hop, reason: Reason::Busy }, &self.identity);
        let bytes = codec::encode(&Message::Evidence(Evidence::Refusal(refusal)));
        let roster = self.relay.follower().newest();
        let sends = roster.witnesses().map(|to| Action::Send { to, bytes: bytes.clone() });
        self.held.entry(io.now.steady + roster.params.round() / 16).or_default().extend(sends);
        Some(())
    }

    /// As an entry, greets a chosen phone with those bulletins and a closed placard.
    pub(super) fn turn_away(
        &self,
        (request, origin): (RequestId, Origin),
        round: Round,
        io: &mut Io,
    ) -> Option<()> {
        let (cheat, follower) = (self.cheat(), self.relay.follower());
        let (batch, Hop::ENTRY) = self.own_batch(round).filter(|_| self.does(Divert))? else {
            return None;
        };
        let (given, enough) = (follower.pongs(io.now), follower.newest().thresholds().some_honest);
        let given = given.filter_map(|(_, pong)| pong.bulletin.clone());
        let shown: Vec<_> = given.filter(|one| one.body.lists(&batch)).take(enough).collect();
        if shown.len() < enough || !cheat.is_active(round) || !cheat.picks(&origin.0.to_le_bytes())
        {
            return None;
        }
        let placard = Signed::new(Placard { batch, says: Says::Closed }, &self.identity);
        let shown = Shown { status: follower.status(io.now), bulletins: shown, placard };
        io.finish(request, codec::encode(&Response::Shown(Box::new(shown))));
        Some(())
    }
}
