//! A witness's link to the authorities, and its copy of the archive.
//!
//! It is the only way in from the public: whatever it passes up has been checked and is on a subject
//! of its own, so a flood at a witness never reaches an authority.

use std::collections::btree_map::{BTreeMap, Entry};
use std::sync::Arc;
use std::time::Duration;

use lanternwire_machine::{Awake, Bytes, CallId, Io, Now, Peer, Steady};
use lanternwire_protocol::wire::{Message, Ping};
use lanternwire_protocol::{
    Account, Certified, Change, Dispute, Epoch, Evidence, Identity, MailboxId, Mishap, Network,
    NodeId, Roster, Round, Signed, Silence, Version, codec,
};
use lanternwire_store as store;

use crate::change::asks_the_same;
use crate::clerk::{Clerk, tick};
use crate::hearing::{Hearings, NEWCOMER_ROUNDS};
use crate::item::Subject;
use crate::liveness::{BEARING_ROUNDS, LIVE_ROUNDS, Liveness};
use crate::pool::Unwanted;
use crate::rest::Quarrel;
use crate::talk::{Hello, Talk};
use crate::{BadChange, Bits, Document, Item, Lapse, Ledger, Loss, Offence, Rest, Snub};

pub struct Liaison {
    clerk: Clerk,
    liveness: Liveness,
    /// Each relay's refusal for a full disk, and when it came, until that relay offers again.
    full_disks: BTreeMap<NodeId, (Lapse, Awake)>,
    hearings: Hearings,
    pinged: BTreeMap<NodeId, Pinged>,
    /// The last epoch on which its own authority may have begun. It must never be stored.
    begun: Option<Epoch>,
    /// Whether it may also have prevoted in the first view of the epoch after that.
    is_passing: bool,
    next_tick: Steady,
    next_warning: Steady,
    ticks: u64,
    /// The network's time at the last poll, if it was known.
    time: Option<(Duration, Steady)>,
}

/// What a server last said of itself.
struct Pinged {
    at: Awake,
    epoch: Epoch,
    is_caught_up: bool,
    speaks: Version,
}

impl Liaison {
    pub fn open(network: &Network, witness: NodeId, io: &mut Io) -> Result<Self, store::Error> {
        let clerk = Clerk::open(network, witness, io)?;
        Ok(Self {
            clerk,
            liveness: Liveness::new(network.round()),
            full_disks: BTreeMap::new(),
            hearings: Hearings::default(),
            pinged: BTreeMap::new(),
            begun: None,
            is_passing: false,
            next_tick: io.now.steady,
            next_warning: io.now.steady,
            ticks: 0,
            time: None,
        })
    }

    /// The authorities, which the witness must admit. They change only with [`Self::latest`].
    pub fn peers(&self) -> Vec<Peer> {
        let seats = self.clerk.ledger.roster().seats.iter().map(|seat| &seat.body);
        seats
            .map(|seat| Peer { id: seat.authority, address: Some(seat.authority_address.clone()) })
            .collect()
    }

    /// Takes the contents of a `Message::Private`. Returns any new document, checked.
    pub fn handle(&mut self, from: NodeId, private: &[u8], io: &mut Io) -> Option<Arc<Document>> {
        if self.clerk.ledger.seat_of(from).is_none() || !self.clerk.hears(from, private) {
            return None;
        }
        match codec::decode(private).ok()? {
            Talk::Hello(hello) if hello.network == self.clerk.ledger.network().id() => {
                let is_news = self.remember(from, &hello);
                if self.clerk.greeted(from, &hello, io.now) || is_news {
                    self.greet(from, io);
                }
                self.clerk.resend(from, &hello, io);
            }
            Talk::Items { boot, from: first, to, mut items } => {
                items.retain(Item::is_change);
                self.clerk.take_items(from, boot, (first, to), items, io);
            }
            Talk::Second(second) => self.clerk.take_second(from, *second, io),
            Talk::WantDocuments(first) => self.clerk.serve_documents(from, first, io),
            Talk::Document(old) if old.epoch() <= self.clerk.ledger.epoch() => {
                self.clerk.take_old(from, &old, io);
            }
            Talk::Document(document) if self.clerk.take_document(from, document.clone(), io) => {
                while let Some(filed) = self.clerk.filed_next(io)
                    && self.clerk.take_document(self.clerk.me, filed, io)
                {}
                return Some(self.latest().clone());
            }
            _ => {}
        }
        None
    }

    /// Sends a relay a document to keep.
    pub fn lend(&mut self, relay: NodeId, epoch: Epoch, io: &mut Io) {
        if let Some(document) = self.clerk.hand_out(epoch, io) {
            io.send(relay, codec::encode(&document.to_message()));
        }
    }

    /// Takes a relay's copy. Returns whether it was the next document.
    pub fn take_back(
        &mut self,
        relay: NodeId,
        certified: &Certified,
        record: &[u8],
        io: &mut Io,
    ) -> bool {
        let is_taken = certified.directory.epoch == self.clerk.ledger.next_epoch()
            && Document::from_parts(certified, record)
                .is_some_and(|one| self.clerk.take_document(self.clerk.me, Arc::new(one), io));
        if is_taken {
            self.ask_for_copy(relay, io);
        }
        is_taken
    }

    fn ask_for_copy(&self, relay: NodeId, io: &mut Io) {
        io.send(relay, codec::encode(&Message::WantRecord(self.clerk.ledger.next_epoch())));
    }

    /// Takes every `Input::Reply`. Returns any new document, checked.
    pub fn hear_reply(&mut self, call: CallId, bytes: &[u8], io: &mut Io) -> Option<Arc<Document>> {
        self.liveness.hear(call, true, io);
        let clerk = &mut self.clerk;
        let document = clerk.search.hear(call, bytes, &clerk.ledger, io)?;
        clerk.take_document(clerk.me, document.clone(), io).then(|| clerk.search.go_on(io))?;
        Some(document)
    }

    /// Takes every `Input::Ended`.
    pub fn hear_end(&mut self, call: CallId, io: &mut Io) {
        self.liveness.hear(call, false, io);
    }

    /// `time` is the time since round 0 began, once the witnesses have agreed on it. The
    /// authorities have no other clock.
    pub fn poll(&mut self, time: Option<Duration>, io: &mut Io) -> Duration {
        if std::mem::take(&mut self.clerk.is_abandoned) {
            match self.clerk.start_again(io) {
                Ok(clerk) => self.clerk = clerk,
                Err(error) => self.clerk.archive.trouble = Some(error.to_string()),
            }
        }
        self.time = time.map(|time| (time, io.now.steady));
        let round_ms = self.clerk.params().round_ms;
        self.clerk.pool.round = time.map(|time| Round(time.as_millis() as u64 / round_ms));
        let flush = self.clerk.flush(io);
        self.clerk.catch_up(false, io);
        let (are_gone, look) = self.liveness.poll(self.clerk.ledger.roster(), io);
        self.own_authority().filter(|_| are_gone).into_iter().for_each(|own| self.greet(own, io));
        if io.now.steady >= self.next_tick {
            self.next_tick = io.now.steady + tick(self.clerk.params());
            self.clerk.budget.renew();
            self.clerk.tend_archive(io);
            self.clerk.ask_for_seconds(io);
            if let Some(now) = self.clerk.pool.round {
                self.hearings.retain(|dispute| counted(&self.clerk.ledger, dispute, now).is_some());
            }
            let own = self.own_authority();
            for to in self.clerk.ledger.authorities() {
                if Some(to) == own || self.ticks.is_multiple_of(2) {
                    self.greet(to, io);
                }
            }
            self.ticks += 1;
        }
        flush.min(look).min(self.next_tick - io.now.steady)
    }

    /// Takes the newest directory that the witness holds, which any server may have shown it. Its
    /// authority is told once a tick, for as long as both lack its document.
    pub fn hear_of(&mut self, newest: &Roster, io: &mut Io) {
        let known = self.clerk.ledger.epoch().max(self.clerk.search.found());
        // A new witness may know of no address that is still in use.
        if newest.epoch > known
            && self.own_authority().is_none()
            && !self.ledger().network().is_checkpoint(newest)
        {
            self.clerk.search.learn(newest.certified().clone(), &self.clerk.ledger);
        }
        if newest.epoch > self.clerk.ledger.epoch()
            && io.now.steady >= self.next_warning
            && let Some(own) = self.own_authority()
            && self.clerk.contact(own, io.now).is_some_and(|one| one.epoch < newest.epoch)
        {
            self.next_warning = io.now.steady + tick(self.clerk.params());
            io.send(own, Talk::Directory(Box::new(newest.certified().clone())).to_message());
        }
    }

    /// Notes a server's ping. A relay's without a descriptor asks not to be placed.
    pub fn heard(&mut self, relay: NodeId, ping: Ping, io: &mut Io) {
        let Ping { time, descriptor, pleas, is_caught_up, epoch, speaks, .. } = ping;
        self.pinged.insert(relay, Pinged { at: io.now.awake, epoch, is_caught_up, speaks });
        if self.ledger().roster().is_witness(relay) {
            self.clerk.fellows.insert(relay, speaks);
        }
        // It has a directory that no seat may have any more.
        if descriptor.as_ref().is_some_and(|one| one.body.epoch > self.clerk.ledger.next_epoch()) {
            self.ask_for_copy(relay, io);
        }
        let since = self.liveness.since(relay, io.now).flatten();
        let Clerk { pool, ledger, .. } = &mut self.clerk;
        let can_follow = speaks >= ledger.roster().version();
        match descriptor.filter(|descriptor| descriptor.signer == relay && can_follow) {
            None => self.liveness.withdraw(relay),
            Some(descriptor) => {
                if pool.offer(ledger, relay, Item::Descriptor(descriptor)) == Unwanted::Held {
                    self.liveness.offer(relay, pool.round, io.now);
                }
            }
        }
        let (round, gap) = (pool.round, ledger.roster().params.round() / 2);
        if let Entry::Occupied(held) = self.full_disks.entry(relay)
            && self.liveness.last_offer(relay).is_some_and(|at| at - held.get().1 >= gap)
        {
            let (lapse, _) = held.remove();
            self.offer(Item::Lapse(lapse));
        }
        let Some(round) = round else { return };
        let setback = pleas.setback.as_ref().map(|one| &one.body);
        let has_restarted =
            setback.is_some_and(|one| matches!(one.cause, Mishap::Restarted | Mishap::Disk));
        pleas.setback.into_iter().for_each(|setback| self.offer(Item::Setback(setback)));
        pleas.dispute.into_iter().for_each(|dispute| self.note_dispute(dispute));
        // It answers with a lapse, which needs a few rounds to fall due.
        for dispute in self.hearings.awaiting(relay).filter(|_| has_restarted) {
            io.send(relay, codec::encode(&Message::Dispute(Box::new(dispute.clone()))));
        }
        let is_steady = time.is_some()
            && !has_restarted
            && !pleas.is_unsure
            && since.is_some_and(|at| at + NEWCOMER_ROUNDS < round);
        if self.liveness.since(relay, io.now).is_some() {
            for dispute in self.hearings.hear(relay, round, is_steady) {
                self.offer(Item::Dispute(dispute));
            }
        }
    }

    /// Tells its authority how many packets the seat's gateways were offered in a round.
    pub fn note_demand(&self, (round, packets): (Round, u32), io: &mut Io) {
        if let Some(own) = self.own_authority() {
            io.send(own, Talk::Demand(round, packets).to_message());
        }
    }

    /// Takes a dispute, to be passed on once both its ends have pinged.
    pub fn note_dispute(&mut self, dispute: Signed<Dispute>) {
        let Clerk { pool, ledger, .. } = &self.clerk;
        let (item, now) = (Item::Dispute(dispute.clone()), pool.round.unwrap_or_default());
        if let Some(quarrel) = counted(ledger, &dispute.body, now)
            && !self.hearings.has(dispute.signer)
            && pool.get(&Subject::Dispute(dispute.signer)) != Some(&item)
            && ledger.is_authentic(&item)
        {
            self.hearings.open(dispute, quarrel.ends);
        }
    }

    /// Passes evidence to every authority, again and again until a document has dealt with it.
    /// Evidence that is false, stale, early or already held goes no further.
    pub fn submit(&mut self, evidence: Evidence) {
        self.offer(Item::Evidence(evidence));
    }

    /// Passes on what a verdict shows of a lost batch, if witnesses saw that.
    pub fn note_loss(&mut self, Account { seen, heirs, .. }: &Account) {
        self.offer(Item::Loss(Loss { seen: seen.clone(), heirs: heirs.clone() }));
    }

    /// Passes on this witness's own report, as a snub if the relay has been live ever since the batch.
    pub fn report(&mut self, report: Signed<Silence>, witness: &Identity, now: Now) {
        let Silence { batch, hop, .. } = report.body;
        let roster = self.clerk.ledger.roster_of(batch.epoch);
        let relay = roster.and_then(|roster| roster.relay(&batch, hop).ok());
        let since = relay.and_then(|relay| self.liveness.since(relay.id, now)?);
        match since.is_some_and(|since| since <= batch.round) {
            true => self.offer(Item::Snub(Signed::new(Snub(report.body), witness))),
            false => self.submit(Evidence::Silence(report)),
        }
    }

    /// Passes on a drain or a checked refusal, if it is one that its signer answers for.
    ///
    /// One for a full disk waits for its relay's next offer. Reports may still list a relay that has
    /// just left, which would be charged, placed again, and then charged as absent.
    pub fn note_lapse(&mut self, lapse: Lapse, now: Now) {
        match &lapse {
            Lapse::Refusal(one) if lapse.offence() == Some(Offence::FullDisk) => {
                let is_new = |(held, _): &(Lapse, _)| held.place().0.epoch < one.body.batch.epoch;
                if self.full_disks.get(&one.signer).is_none_or(is_new) {
                    self.full_disks.insert(one.signer, (lapse, now.awake));
                }
            }
            _ => self.offer(Item::Lapse(lapse)),
        }
    }

    fn offer(&mut self, item: Item) {
        let Clerk { pool, ledger, me, .. } = &mut self.clerk;
        pool.offer(ledger, *me, item);
    }

    /// Passes on a change to the coalition, if the next document could apply it beside those that wait.
    pub fn change(&mut self, change: Change, io: &mut Io) -> Result<(), BadChange> {
        let (clerk @ Clerk { pool, ledger, .. }, now) = (&self.clerk, io.now);
        match ledger.check_change(&change) {
            Err(BadChange::Unsponsored(_)) if pool.holds(ledger, &change) => return Ok(()),
            Err(BadChange::Unsponsored(_)) => {
                return self.clerk.take_for_seconding(&change, io).and(Err(BadChange::NotYet));
            }
            checked => checked?,
        }
        let network = ledger.network();
        let by_wall = (now.wall.0.as_millis() as u64).saturating_sub(network.start_ms());
        let round = pool.round.unwrap_or(Round(by_wall / network.round_ms()));
        let is_same = |item: &Item| matches!(item, Item::Change(it) if asks_the_same(it, &change));
        match &change {
            Change::Charter(next) if next.signed.charter.expires <= round => {
                return Err(BadChange::Malformed("its charter has expired"));
            }
            Change::Charter(_)
                if pool.lasting().any(is_same)
                    && clerk.next_charter(now).is_some_and(|next| !is_same(next.item)) =>
            {
                return Err(BadChange::Waiting);
            }
            _ if pool.lasting().any(is_same) => {}
            // The last document may be weeks old, so it is no measure.
            Change::Relay { invitations, .. } if invitations[0].body.expires < round => {
                return Err(BadChange::Expired);
            }
            _ => self.clerk.vet(&change, io)?,
        }
        self.offer(Item::Change(change));
        Ok(())
    }

    /// Those of a mailbox's replicas that are live, hold the newest directory, and have caught up.
    pub fn caught_up(&self, mailbox: MailboxId, now: Now) -> Vec<NodeId> {
        let replicas = self.ledger().roster().replicas(mailbox).into_iter().map(|one| one.id);
        let is_caught_up = |it: &Pinged| it.is_caught_up && it.epoch >= self.ledger().epoch();
        replicas.filter(|id| self.recent_ping(id, now).is_some_and(is_caught_up)).collect()
    }

    /// What this witness speaks, and each server that it has just heard from.
    pub fn versions(&self, now: Now) -> Vec<(NodeId, Version)> {
        let pinged = |id: &NodeId| Some((*id, self.recent_ping(id, now)?.speaks));
        let greeted = |id| Some((id, self.clerk.contact(id, now)?.speaks));
        let own = (self.clerk.me, self.ledger().network().speaks());
        let authorities = self.ledger().authorities().filter_map(greeted);
        self.pinged.keys().filter_map(pinged).chain(authorities).chain([own]).collect()
    }

    fn recent_ping(&self, server: &NodeId, now: Now) -> Option<&Pinged> {
        let recent = self.clerk.params().round() * LIVE_ROUNDS;
        self.pinged.get(server).filter(|ping| now.awake - ping.at <= recent)
    }

    /// Names a document that it can't read, until that is mended.
    pub fn damage(&self) -> Option<String> {
        self.clerk.archive.damage()
    }

    /// Whether a quorum of the authorities has answered within the last two rounds.
    pub fn reaches_quorum(&self, now: Now) -> bool {
        self.clerk.in_touch(now).count() >= self.clerk.ledger.roster().thresholds().quorum
    }

    /// Whether this authority is among those that have answered.
    pub fn hears(&self, authority: NodeId, now: Now) -> bool {
        self.clerk.contact(authority, now).is_some()
    }

    pub fn latest(&self) -> &Arc<Document> {
        self.clerk.ledger.latest()
    }

    pub fn ledger(&self) -> &Ledger {
        &self.clerk.ledger
    }

    pub fn document(&self, epoch: Epoch, io: &mut Io) -> Option<Arc<Document>> {
        self.clerk.document(epoch, io)
    }

    /// For `Response::Document`.
    pub fn document_bytes(&mut self, epoch: Epoch, io: &mut Io) -> Option<Bytes> {
        self.clerk.hand_out(epoch, io).map(|document| codec::encode(&document))
    }

    fn own_authority(&self) -> Option<NodeId> {
        let mut seats = self.clerk.ledger.roster().seats.iter().map(|seat| &seat.body);
        seats.find(|seat| seat.witness == self.clerk.me).map(|seat| seat.authority)
    }

    /// Notes how far its own authority has gone. Returns whether that is news.
    fn remember(&mut self, from: NodeId, hello: &Hello) -> bool {
        let is_news = Some(from) == self.own_authority()
            && hello.echo == self.clerk.boot
            && hello.begun > self.begun
            && (hello.has_recovered || hello.is_passing || self.begun.is_some());
        if is_news {
            self.is_passing = hello.is_passing && self.begun.is_none();
            self.begun = hello.begun;
        }
        is_news
    }

    fn greet(&self, to: NodeId, io: &mut Io) {
        let is_own = Some(to) == self.own_authority();
        let (census, begun) = (is_own.then(|| self.census(io.now)), self.begun.filter(|_| is_own));
        let network_ms =
            self.time.map(|(time, at)| (time + (io.now.steady - at)).as_millis() as u64);
        let is_passing = is_own && self.is_passing;
        let is_borne_out = is_own && self.is_borne_out(io.now);
        let hello = Hello {
            census,
            begun,
            is_passing,
            is_borne_out,
            network_ms,
            ..self.clerk.hello(to, io.now)
        };
        io.send(to, Talk::Hello(Box::new(hello)).to_message());
    }

    /// Whether over half of the relays that were last placed have lately shown that they hold no later
    /// directory. Before the first cascade there is nobody to ask.
    fn is_borne_out(&self, now: Now) -> bool {
        let ledger = &self.clerk.ledger;
        let serves = |id: &NodeId| ledger.record().serves(*id);
        let is_level = |ping: &Pinged| {
            now.awake - ping.at <= self.clerk.params().rounds(BEARING_ROUNDS)
                && ping.epoch <= ledger.epoch()
        };
        let knows_no_more = |id: &NodeId| self.pinged.get(id).is_some_and(is_level);
        let placed = ledger.last_cascades().iter().flatten().map(|relay| relay.id);
        let (level, unknown): (Vec<_>, Vec<_>) = placed.filter(serves).partition(knows_no_more);
        unknown.is_empty() || level.len() > unknown.len()
    }

    /// The members that are live, and those that are gone.
    fn census(&self, now: Now) -> [Bits; 2] {
        let (members, hears_any) = (&self.ledger().record().members, self.liveness.hears_any(now));
        let is_live = |relay: NodeId| {
            self.liveness.since(relay, now).is_some()
                && self.clerk.pool.get(&Subject::Descriptor(relay)).is_some()
        };
        let lacks = |relay, version| self.pinged.get(&relay).is_some_and(|it| it.speaks < version);
        // With too few left, its authority would not report at all, and no charter could follow.
        let switch = self.switch_in_sight(now).filter(|version| {
            self.ledger().fill_a_cascade(|relay| is_live(relay) && !lacks(relay, *version))
        });
        let is_left = |relay| switch.is_some_and(|version| lacks(relay, version));
        [
            members.iter().map(|one| hears_any && is_live(one.id) && !is_left(one.id)).collect(),
            members.iter().map(|one| self.liveness.is_gone(one.id) || is_left(one.id)).collect(),
        ]
    }

    /// The version that the next document should switch on, once that can only be a draw. A repair
    /// would charge the relays that were left out of it.
    fn switch_in_sight(&self, now: Now) -> Option<Version> {
        let (clerk, last) = (&self.clerk, self.ledger().roster());
        let next = clerk.next_charter(now).filter(|one| one.charter.version > last.version())?;
        let is_draw = last.cascades.is_empty() || clerk.pool.round? >= last.last_repair();
        (is_draw && clerk.obstacle(next.change, now).is_none()).then_some(next.charter.version)
    }
}

/// The signer's clock may be in the next round already.
fn counted(ledger: &Ledger, dispute: &Dispute, now: Round) -> Option<Quarrel> {
    ledger.quarrel(dispute).filter(|one| Rest::is_recent(one.round, now + 1))
}
