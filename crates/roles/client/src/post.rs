//! The private half of every phone: what fills a slot, and what an answer changes.

use std::collections::BTreeMap;
use std::sync::Arc;

use lanternwire_machine::{Disk, Rng};
use lanternwire_message::envelope::Piece;
use lanternwire_message::{Answer, Cell, Payload, Tag};
use lanternwire_post::pool::Span;
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::{Hop, MailboxId, NewsroomCard, NodeId, Params, Roster, Round, Vouchers};
use lanternwire_store::Error;
use rand::Rng as _;
use rand::seq::IndexedRandom;

use crate::cargo::{Cargo, Purpose, Spare};
use crate::complaint::Complaints;
use crate::mail::{Context, Mail, Occasion};
use crate::outbox::{Leaving, Outbox, Outcome, PieceId};
use crate::view::View;
use crate::{Event, PhoneId, Slot, ThreadId};

/// Off screen, the share of slots without a complaint that carry a piece from the outbox: the newsrooms' share
/// of a full network's mailboxes. The others go to witnesses.
pub const PACE: f64 = 40.0 / 49.0;

/// The share of an active phone's packets in which a blank's piece goes ahead of an envelope's later
/// ones. With no cover between them, a long run would stand out more than it does off screen.
pub const THINNING: f64 = 0.25;

/// The share of blanks' pieces that are openers: one over a blank's mean length.
const OPENERS: f64 = 0.21;

/// In a crowd, only phones that have written or been harmed have an entry.
#[derive(Default)]
pub struct Post {
    pub mail: BTreeMap<PhoneId, Mail>,
    pub outboxes: BTreeMap<PhoneId, Outbox>,
    /// A crowd has no room for blanks, so its phones make each blank piece as it leaves.
    is_crowd: bool,
    /// Whether tips wait for the host to say that their stubs are on disk.
    has_vault: bool,
    complaints: BTreeMap<PhoneId, Complaints>,
    /// Whether the disk has a complaint, or a debt from one.
    has_saved_complaints: bool,
}

/// What came back for a packet.
#[derive(Clone, Copy)]
pub enum Heard<'a> {
    Answer(&'a [u8], NodeId),
    /// The mailbox's layer was bad, or this exit listed the mailbox as failed.
    Refusal(NodeId),
    Nothing,
}

/// The card that a cell for this newsroom is sealed to, if one may leave now.
fn open_card<'a>(mailbox: MailboxId, cx: &Context<'a>) -> Option<&'a NewsroomCard> {
    cx.view.card(mailbox, cx.round).ok().filter(|_| cx.view.is_current() && cx.reaches(mailbox))
}

/// The start of the period whose pool gets the cells of a round's packets.
fn period(round: Round, cx: &Context) -> Round {
    Span::period(cx.founded(), round).from
}

/// A blank's newsroom, and whether it is to be stored.
fn draw_blank<'a>(view: &'a View, round: Round, rng: &mut Rng) -> Option<(&'a NewsroomCard, bool)> {
    let listed = view.newest().newsroom_mailboxes();
    let cards = Vec::from_iter(listed.filter_map(|(id, _)| view.sealing_card(id, round)));
    Some((cards.choose(rng)?, view.params().stored_share.draw(rng)))
}

impl Post {
    /// With the complaints that the first phone last saved. Only a phone that is alone has an `outbox`.
    pub fn open(
        outbox: Option<Outbox>,
        has_vault: bool,
        disk: &mut dyn Disk,
    ) -> Result<Self, Error> {
        let held = Some(Complaints::open(disk)?).filter(|held| !held.is_new());
        Ok(Self {
            mail: BTreeMap::new(),
            is_crowd: outbox.is_none(),
            outboxes: outbox.into_iter().map(|outbox| (PhoneId(0), outbox)).collect(),
            has_vault,
            has_saved_complaints: held.is_some(),
            complaints: held.into_iter().map(|held| (PhoneId(0), held)).collect(),
        })
    }

    /// Whether the disk may differ from what [`Post::save_complaints`] would write.
    pub fn has_complaints_to_save(&self) -> bool {
        self.has_saved_complaints || self.complaints.contains_key(&PhoneId(0))
    }

    pub fn save_complaints(&mut self, params: &Params, disk: &mut dyn Disk) -> Result<(), Error> {
        let held = self.complaints.get(&PhoneId(0));
        held.unwrap_or(&Complaints::default()).save(params, disk)?;
        self.has_saved_complaints = held.is_some();
        Ok(())
    }

    pub fn drop_complaints(&mut self) {
        self.complaints.clear();
    }

    pub fn is_busy(&self, phone: PhoneId) -> bool {
        self.mail.get(&phone).is_some_and(Mail::is_busy)
            || self.complaints.get(&phone).is_some_and(|held| !held.is_empty())
    }

    /// Ends the pauses of a phone's envelopes, and begins a look in one conversation or in all.
    pub fn look(&mut self, phone: PhoneId, only: Option<ThreadId>, occasion: Occasion, now: Round) {
        self.mail.get_mut(&phone).into_iter().for_each(|mail| mail.look(only, occasion, now));
        self.outboxes.get_mut(&phone).into_iter().for_each(Outbox::hurry);
    }

    pub fn complaints(&self) -> usize {
        self.complaints.values().map(Complaints::active).sum()
    }

    /// See [`Mail::tend`].
    pub fn tend(&mut self, cx: &mut Context) -> bool {
        let has_vault = self.has_vault;
        let tend = |mail: &mut Mail, outbox: &mut Outbox, cx: &mut Context| {
            let has_sealed = mail.tend(outbox, cx);
            if !has_vault {
                outbox.release();
                outbox.release_reads();
            }
            has_sealed
        };
        self.with_mail(cx, tend).unwrap_or(false)
    }

    /// Finds pieces for reads, and tops up the outbox of a phone that is alone.
    pub fn stock(&mut self, cx: &mut Context) {
        let Some(outbox) = self.outboxes.get_mut(&cx.phone) else { return };
        let (view, stored) = (cx.view, cx.view.params().stored_share);
        let draw = |to, rng: &mut Rng| Some((view.sealing_card(to, cx.round)?, stored.draw(rng)));
        // Off the screen two states can be read side by side, and would show the move.
        if self.mail.get(&cx.phone).is_some_and(|mail| mail.threads() > 0) {
            outbox.advance_reads(cx.rng);
        }
        outbox.place_reads(draw, cx.rng);
        if !self.is_crowd {
            outbox.card_days = view.card_days().collect();
            if cx.view.is_current() {
                outbox.drop_unlisted(|mailbox| cx.view.newest().newsroom(mailbox).is_some());
            }
            outbox.stock(|rng| draw_blank(cx.view, cx.round, rng), cx.rng);
        }
    }

    /// Fills one packet of a slot. `None` if no mailbox has a key.
    ///
    /// One lot says whether complaints win it, whatever the phone holds. So damage can't starve
    /// a tip, and the pace of a complaint can't show a witness that one is waiting.
    ///
    /// An active phone's slot `is_wide`, and has no cover, so that a tip's pieces leave together. If
    /// only some envelopes displaced cover, the lack of it would show them.
    pub fn load(
        &mut self,
        slot: Slot,
        (is_wide, is_hurried): (bool, bool),
        cx: &mut Context,
    ) -> Option<Cargo> {
        let keyed = cx.view.reachable();
        if keyed.iter().all(|mailbox| cx.avoided.contains(mailbox)) {
            cx.avoided = &[];
        }
        let open = keyed.iter().filter(|mailbox| !cx.avoided.contains(mailbox));
        let (newsrooms, witnesses): (Vec<_>, Vec<_>) =
            open.partition(|mailbox| cx.view.newest().newsroom(**mailbox).is_some());
        let anywhere: MailboxId = *witnesses.choose(cx.rng).or_else(|| newsrooms.choose(cx.rng))?;
        self.tend(cx);
        self.stock(cx);
        let lot: f64 = cx.rng.random();
        let has_won = lot >= 0.5;
        if let Some(Some(cargo)) =
            self.with_complaints(cx.phone, |held| held.load(slot, has_won, cx))
        {
            return Some(cargo);
        }
        let is_urgent =
            is_hurried && self.outboxes.get(&cx.phone).is_some_and(Outbox::has_own_ready);
        let is_piece = is_wide || lot < PACE || is_urgent;
        let is_thinned = is_wide && !is_urgent && cx.rng.random_bool(THINNING);
        let cargo = is_piece.then(|| self.load_piece(slot, is_thinned, cx)).flatten();
        cargo.or_else(|| Some(Cargo::new(anywhere, Purpose::Cover, &Payload::cover(cx.rng))))
    }

    fn load_piece(&mut self, slot: Slot, is_thinned: bool, cx: &mut Context) -> Option<Cargo> {
        let outbox = self.outboxes.get_mut(&cx.phone);
        let is_open = |mailbox| open_card(mailbox, cx).is_some();
        let outbox = outbox.filter(|one| !(is_thinned && one.is_at_a_later_piece(is_open)));
        let front = outbox.and_then(|one| one.next(period(slot.round, cx), is_open));
        let Leaving { id, mailbox, is_stored, piece, tip, query } =
            front.or_else(|| lone_blank(cx))?;
        self.outboxes.entry(cx.phone).and_modify(|one| one.tries = one.tries.wrapping_add(1));
        let tag = query.map_or_else(|| Tag::random(cx.rng), |query| query.tag);
        cx.events.push(Event::Piece(slot, id));
        if let Some((message, is_last)) = tip {
            cx.events.push(Event::Carries(slot, message));
            cx.events.extend(is_last.then_some(Event::Left(message)));
        }
        let piece = is_stored.then(|| piece.unwrap_or_else(|| Piece::padding(cx.rng)).into());
        let query = query.map(|query| (query, slot));
        Some(Cargo { query, ..seal((mailbox, tag), id, piece, cx) })
    }

    /// Notes that an entry has signed for a slot's packet.
    pub fn accepted(&mut self, cargo: &mut Cargo, cx: &mut Context) {
        cargo.is_accepted = cargo.has_left;
        if let (true, Purpose::Piece(id)) = (cargo.has_left, cargo.purpose) {
            self.mail.get_mut(&cx.phone).and_then(|mail| mail.accepted(id, cx));
        }
    }

    /// Hands over what came back for a packet. Only the first call counts.
    pub fn settle(&mut self, cargo: &mut Cargo, heard: Heard, cx: &mut Context) {
        let heard = if cargo.has_left { heard } else { Heard::Nothing };
        let answer =
            || if let Heard::Answer(bytes, _) = heard { Answer::decode(bytes) } else { None };
        match std::mem::replace(&mut cargo.purpose, Purpose::Cover) {
            Purpose::Cover => {}
            Purpose::Complaint => {
                self.with_complaints(cx.phone, |held| held.settle(cargo, answer(), cx));
            }
            Purpose::Piece(id) => {
                let outcome = match heard {
                    Heard::Answer(..) if answer().is_some_and(|it| it.is_stored()) => {
                        Outcome::Stored(period(cargo.round, cx))
                    }
                    Heard::Answer(_, exit) | Heard::Refusal(exit) => Outcome::Refused(exit),
                    Heard::Nothing => Outcome::Lost,
                };
                if let Some(outbox) = self.outboxes.get_mut(&cx.phone) {
                    cargo.query.inspect(|(query, _)| outbox.land(query.label, cargo.was_shown));
                    outbox.settle(id, outcome, cx.rng);
                }
                // What another tag has found would pass for a miss.
                if let Some((query, slot)) = cargo.query
                    && !matches!(outcome, Outcome::Lost)
                    && cargo.tag() == Some(query.tag)
                {
                    let (sent, answer) =
                        ((query.label, slot.round), answer().unwrap_or(Answer::Nothing));
                    self.with_mail(cx, |mail, outbox, cx| mail.answered(sent, &answer, outbox, cx));
                    if let (Answer::Found(lookup), false) = (answer, self.is_crowd) {
                        cx.events.push(Event::Found(slot, query.label, lookup));
                    }
                }
                self.with_mail(cx, Mail::follow);
                self.stock(cx);
            }
        }
    }

    pub fn complain(
        &mut self,
        phone: PhoneId,
        (sent, roster): (Arc<Sent>, Roster),
        answer: Option<(&[u8], Vouchers)>,
        hop: Hop,
        rng: &mut Rng,
    ) {
        self.complaints.entry(phone).or_default().file(&sent, answer, hop, roster, rng);
    }

    pub fn with_mail<T>(
        &mut self,
        cx: &mut Context,
        act: impl FnOnce(&mut Mail, &mut Outbox, &mut Context) -> T,
    ) -> Option<T> {
        let mail = self.mail.get_mut(&cx.phone)?;
        Some(act(mail, self.outboxes.entry(cx.phone).or_insert_with(|| Outbox::new(cx.rng)), cx))
    }

    fn with_complaints<T>(
        &mut self,
        phone: PhoneId,
        act: impl FnOnce(&mut Complaints) -> T,
    ) -> Option<T> {
        let held = self.complaints.get_mut(&phone)?;
        let result = act(held);
        if held.is_new() {
            self.complaints.remove(&phone);
        }
        Some(result)
    }
}

/// A blank's piece that is in no envelope, for a packet that takes none from the outbox.
fn lone_blank(cx: &mut Context) -> Option<Leaving> {
    let open = cx.view.newest().newsroom_mailboxes().filter_map(|(id, _)| open_card(id, cx));
    let card = *Vec::from_iter(open).choose(cx.rng)?;
    let is_stored = cx.view.params().stored_share.draw(cx.rng);
    let piece = (is_stored && cx.rng.random_bool(OPENERS)).then(|| Piece::blank(card, cx.rng));
    Some(Leaving {
        id: PieceId::random(cx.rng),
        mailbox: card.mailbox,
        is_stored,
        piece,
        tip: None,
        query: None,
    })
}

/// A piece in a fresh cell. One that is not to be stored has none.
fn seal(
    (mailbox, tag): (MailboxId, Tag),
    id: PieceId,
    piece: Option<Box<Piece>>,
    cx: &mut Context,
) -> Cargo {
    let payload = match piece.as_ref().zip(open_card(mailbox, cx)) {
        Some((piece, card)) => Payload::Cell { tag, cell: Cell::seal(piece, card, cx.rng) },
        None => Payload::Read(tag),
    };
    Cargo { piece, ..Cargo::new(mailbox, Purpose::Piece(id), &payload) }
}

/// What a slot's ride carries, to the same mailbox. Only a piece can be sealed so that the mailbox
/// can't match it with the first, so cover goes in place of anything else.
pub fn reload(Spare { mailbox, purpose, piece }: &Spare, cx: &mut Context) -> Cargo {
    match *purpose {
        Purpose::Piece(id) if open_card(*mailbox, cx).is_some() => {
            seal((*mailbox, Tag::random(cx.rng)), id, piece.clone(), cx)
        }
        _ => Cargo::new(*mailbox, Purpose::Cover, &Payload::cover(cx.rng)),
    }
}
