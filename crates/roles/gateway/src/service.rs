//! Which part of a gateway serves each request and message.

use lanternwire_follower::Follower;
use lanternwire_machine::{Bytes, Duration, Io, NodeId, Origin, RequestId};
use lanternwire_protocol::wire::{Decline, Message, Present, Reading, Request, Response, Time};
use lanternwire_protocol::{
    FromGateway, GatewayCertificate, Identity, Params, Round, Schedule, Signed, codec,
};
use serde::{Deserialize, Serialize};

use crate::demand::Demand;
use crate::downloads::{Download, Downloads};
use crate::entries::{Entries, Wish, encoded, present};
use crate::forwards::Forwards;
use crate::timestamps::Notary;

/// A signature takes about as long as sending this many bytes.
const SIGNING_BYTES: usize = 4 << 10;

/// All that a gateway does but keep up with the network, which is its host's [`Follower`]'s job.
pub struct Service {
    identity: Identity,
    certificate: Option<Signed<GatewayCertificate>>,
    entries: Entries,
    forwards: Forwards,
    downloads: Downloads,
    notary: Notary,
    is_draining: bool,
    totals: Totals,
    pub demand: Demand,
}

/// A request's sender.
#[derive(Clone, Copy)]
pub struct Caller {
    pub request: RequestId,
    pub origin: Origin,
    pub crowded: bool,
    pub scarce: bool,
}

/// Counts since this process started, and the requests that it holds now.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    pub gateway_requests: u64,
    pub gateway_requests_open: usize,
    /// Packets that it has passed to entries, and the messages that carried them.
    pub gateway_packets: u64,
    pub gateway_bundles: u64,
    /// Packets for which it had no credit.
    pub gateway_turned_away: u64,
    pub gateway_declined: u64,
}

/// All that one call may use.
pub(crate) struct Cx<'a, 'b> {
    pub follower: &'a mut Follower,
    pub totals: &'a mut Totals,
    pub io: &'a mut Io<'b>,
    pub round: Round,
}

impl Service {
    /// A witness needs no `certificate`, since the directory lists its key.
    pub fn new(identity: Identity, certificate: Option<Signed<GatewayCertificate>>) -> Self {
        let (entries, forwards, downloads, notary, is_draining, totals, demand) =
            Default::default();
        Self {
            identity,
            certificate,
            entries,
            forwards,
            downloads,
            notary,
            is_draining,
            totals,
            demand,
        }
    }

    /// Sends new callers to other gateways, and finishes the requests that it holds.
    pub fn drain(&mut self) {
        self.is_draining = true;
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining
    }

    pub fn is_drained(&self) -> bool {
        self.is_draining && self.open() == 0
    }

    fn open(&self) -> usize {
        self.entries.open() + self.forwards.open() + self.downloads.open() + self.notary.open()
    }

    pub fn totals(&self) -> Totals {
        Totals { gateway_requests_open: self.open(), ..self.totals.clone() }
    }

    /// Serves a request, or gives it back if it is for the witness.
    pub fn take(
        &mut self,
        caller: Caller,
        bytes: &Bytes,
        follower: &mut Follower,
        io: &mut Io,
    ) -> Option<Request> {
        let cx = &mut Cx::new(follower, &mut self.totals, io);
        cx.totals.gateway_requests += 1;
        let has_time = cx.follower.clock().is_settled(cx.io.now);
        let served = match codec::decode(bytes) {
            Err(_) => Err(Decline::Invalid),
            Ok(_) if self.is_draining => Err(Decline::Closed),
            Ok(
                Request::Present
                | Request::Offer { .. }
                | Request::Time(_)
                | Request::Timestamp(_)
                | Request::Submit(_)
                | Request::Collect { .. },
            ) if !has_time => Err(Decline::Busy),
            Ok(Request::Present) => {
                let catalogue = Some(cx.follower.catalogue(cx.round));
                let present = Present { catalogue, ..present(cx.round, None, cx) };
                cx.io.finish(caller.request, encoded(present));
                Ok(())
            }
            Ok(Request::Timestamp(nonce)) => self.notary.take(caller.request, &nonce, cx),
            Ok(Request::Offer { round, cascade, wants_bulletins }) => {
                self.entries.take(caller, Wish::Offer { round, cascade, wants_bulletins }, cx)
            }
            Ok(Request::Submit(upload)) => {
                self.demand.note_packet();
                self.entries.take(caller, Wish::Submit(upload), cx)
            }
            Ok(Request::Collect { batch, packet }) => {
                self.entries.take(caller, Wish::Collect(batch, packet), cx)
            }
            Ok(request @ Request::Ask { batch, hop, .. }) => {
                let relay =
                    cx.follower.roster_of(&batch).and_then(|one| one.relay(&batch, hop).ok());
                match relay.map(|relay| relay.id) {
                    Some(relay) => {
                        self.forwards.ask(caller, (relay, &request), &mut self.downloads, cx)
                    }
                    // The witness can tell from its archive which relay that was.
                    None if cx.follower.roster(batch.epoch).is_none() => return Some(request),
                    None => Err(Decline::Unknown),
                }
            }
            // Only the witness has the archive.
            Ok(request @ Request::Directory(Some(epoch)))
                if cx.follower.roster(epoch).is_none() =>
            {
                return Some(request);
            }
            Ok(
                request @ (Request::Time(_)
                | Request::Directory(_)
                | Request::DirectoryAfter(_)
                | Request::Keys
                | Request::Object(_)
                | Request::KeysWith(_)),
            ) => self.downloads.push(caller, Download::Own(request), cx),
            Ok(request) => return Some(request),
        };
        served.unwrap_or_else(|why| cx.decline(caller.request, why));
        None
    }

    /// Passes on a request that [`Self::take`] gave back, to the server that can answer it.
    pub fn forward(
        &mut self,
        caller: Caller,
        to: (NodeId, &Request),
        follower: &mut Follower,
        io: &mut Io,
    ) {
        let cx = &mut Cx::new(follower, &mut self.totals, io);
        let asked = self.forwards.ask(caller, to, &mut self.downloads, cx);
        asked.unwrap_or_else(|why| cx.decline(caller.request, why));
    }

    /// Takes what a server says to a gateway, and gives back any other message.
    pub fn hear(
        &mut self,
        from: NodeId,
        message: Message,
        follower: &mut Follower,
        io: &mut Io,
    ) -> Option<Message> {
        let cx = &mut Cx::new(follower, &mut self.totals, io);
        match message {
            Message::ToGateway(said) => self.entries.hear(from, said, cx),
            Message::Forwarded(number, response) => {
                self.forwards.hear(from, (number, response), &mut self.downloads, cx)
            }
            Message::Timestamp(one) => self.notary.hear(from, *one, cx),
            other => return Some(other),
        }
        None
    }

    pub fn poll(&mut self, follower: &mut Follower, io: &mut Io) -> Duration {
        let Self { identity, certificate, entries, forwards, downloads, notary, totals, .. } = self;
        let cx = &mut Cx::new(follower, totals, io);
        let own = |request: &Request, cx: &mut Cx| match request {
            Request::Time(nonce) => (time(*nonce, identity, certificate, cx), SIGNING_BYTES),
            other => {
                let copy = cx.follower.answer(other, cx.io.now);
                (copy.expect("only what the follower holds is queued"), 0)
            }
        };
        let wait = downloads.poll(own, cx).min(forwards.poll(cx)).min(notary.poll(identity, cx));
        if cx.follower.clock().is_settled(cx.io.now) { wait.min(entries.poll(cx)) } else { wait }
    }
}

fn time(
    nonce: [u8; 16],
    identity: &Identity,
    certificate: &Option<Signed<GatewayCertificate>>,
    Cx { follower, io, .. }: &mut Cx,
) -> Bytes {
    let (network, status) = (follower.network().id(), follower.status(io.now));
    codec::encode(&Response::Time(Box::new(Time {
        reading: Signed::new(Reading { network, nonce, status }, identity),
        certificate: certificate.clone(),
        bulletins: follower.bulletins(io.now).to_vec(),
    })))
}

impl<'a, 'b> Cx<'a, 'b> {
    fn new(follower: &'a mut Follower, totals: &'a mut Totals, io: &'a mut Io<'b>) -> Self {
        Self { round: follower.round(io.now), follower, totals, io }
    }

    pub fn params(&self) -> &Params {
        &self.follower.newest().params
    }

    pub fn schedule(&self) -> Schedule {
        self.params().schedule()
    }

    /// The network's time, from the start of `round`.
    pub fn time_into(&self, round: Round) -> Duration {
        self.follower.clock().time(self.io.now).saturating_sub(self.params().rounds(round.0))
    }

    pub fn send(&mut self, to: NodeId, said: FromGateway) {
        self.io.send(to, codec::encode(&Message::FromGateway(said)));
    }

    pub fn decline(&mut self, request: RequestId, why: Decline) {
        self.totals.gateway_declined += u64::from(why != Decline::Pending);
        self.io.finish(request, self.follower.decline(why, self.io.now));
    }
}
