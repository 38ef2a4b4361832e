//! Verdicts for packets whose mailbox was down, from a batch's statements alone.
//!
//! While a mailbox is down, every batch has such packets in every process of phones. A trace would
//! fetch the batch's lists for each process, and they run to megabytes.

use std::collections::BTreeMap;
use std::sync::Arc;

use lanternwire_machine::{CallId, Connection, Duration, Io, Site, Steady};
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::wire::{Question, Request, Response};
use lanternwire_protocol::{BatchId, Hop, Stall, Trail, Verdict, codec};

/// The client's calls have lower ids.
const FIRST_CALL: u64 = 1 << 63;

/// Each packet, with a verdict that has not been checked, if the entry gave the makings of one.
pub type Found = Vec<(Arc<Sent>, Option<Verdict>)>;

#[derive(Default)]
pub struct Slices {
    calls: u64,
    open: BTreeMap<BatchId, Query>,
}

struct Query {
    call: CallId,
    until: Steady,
    packets: Vec<Arc<Sent>>,
}

impl Slices {
    pub fn owns(call: CallId) -> bool {
        call.0 >= FIRST_CALL
    }

    pub fn waiting(&self) -> usize {
        self.open.len()
    }

    pub fn ask(&mut self, sent: Arc<Sent>, through: Site, patience: Duration, io: &mut Io) {
        let query = self.open.entry(sent.batch).or_insert_with(|| {
            self.calls += 1;
            let call = CallId(FIRST_CALL + self.calls);
            let ask =
                Request::Ask { batch: sent.batch, hop: Hop::ENTRY, question: Question::Statements };
            io.call(call, through, Connection::Own, codec::encode(&ask));
            Query { call, until: io.now.steady + patience, packets: Vec::new() }
        });
        query.packets.push(sent);
    }

    /// Takes the end of a call, or its response.
    pub fn reply(&mut self, call: CallId, bytes: &[u8]) -> Found {
        let ended = self.open.extract_if(.., |_, query| query.call == call).next();
        let Some((_, query)) = ended else { return Found::new() };
        let trail = match codec::decode(bytes) {
            Ok(Response::Trail(trail)) => *trail,
            _ => Trail::default(),
        };
        let verdict = |sent: &Sent| {
            let stall = Stall::Slice(trail.back.returns.first()?.clone(), sent.mailbox);
            Some(Verdict::Stalled { receipts: trail.receipts.clone(), stall: Box::new(stall) })
        };
        query.packets.into_iter().map(|sent| (sent.clone(), verdict(&sent))).collect()
    }

    /// Gives up on the calls that have taken too long.
    pub fn expire(&mut self, io: &mut Io) -> Found {
        let (now, mut found) = (io.now.steady, Found::new());
        for (_, query) in self.open.extract_if(.., |_, query| query.until <= now) {
            io.hang_up(query.call);
            found.extend(query.packets.into_iter().map(|sent| (sent, None)));
        }
        found
    }
}
