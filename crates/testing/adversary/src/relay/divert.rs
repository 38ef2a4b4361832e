//! Having a working cascade listed as closed, to send chosen phones into another cohort's batch.

use lanternwire_machine::{Action, Io};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{BatchId, Evidence, Reason, Refusal, Round, Signed, codec};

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
}
