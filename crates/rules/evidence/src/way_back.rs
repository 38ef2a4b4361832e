//! A batch's trail on its way back: deliveries, returns and answer lists.

use bytes::Bytes;
use lanternwire_crypto::merkle::Commitment;
use lanternwire_protocol::packet::{answer_digest_under, answer_len};
use lanternwire_protocol::{
    Answers, Delivery, Digest, Evidence, HOPS, Hop, MailboxId, Proof, Return, Signed, WayBack,
};

use crate::{BadTrail, Chain, List, slices};

impl Chain {
    /// Adds the exit's own return, with the answers that it took and those that it sealed.
    pub fn start_back(
        &mut self,
        deliveries: Vec<Signed<Delivery>>,
        returned: Signed<Return>,
        taken: List,
        sealed: List,
    ) -> Result<(), BadTrail> {
        self.push_back(returned, Some((deliveries, Some(taken))), Some(sealed))
    }

    /// Adds the return of the next hop upstream, with the answers that it sealed.
    pub fn push_return(&mut self, returned: Signed<Return>, sealed: List) -> Result<(), BadTrail> {
        self.push_back(returned, None, Some(sealed))
    }

    /// Checks answers against the returns that came with them, and gives the hop that sealed
    /// them. It fails with [`BadTrail::Gap`] until all five receipts are held. Answers that differ
    /// from those already taken fail too, so success means that they are this chain's.
    pub fn take_answers(&mut self, answers: &Answers) -> Result<Hop, BadTrail> {
        let link = answers.back.returns.last().ok_or(BadTrail::Misplaced)?.body.hop.index();
        let list = List::of_answers(&answers.answers, answer_len(&self.roster.params, link));
        self.take_listed_answers(answers.back.clone(), list.ok_or(BadTrail::List(link))?)
    }

    /// The same, for a receiver that has hashed the answers.
    pub fn take_listed_answers(&mut self, back: WayBack, list: List) -> Result<Hop, BadTrail> {
        let sender = back.returns.last().ok_or(BadTrail::Misplaced)?.body.hop;
        let link = sender.index();
        if back.lists.len() != back.returns.len() {
            return Err(BadTrail::List(link));
        }
        let held = std::mem::take(&mut self.trail.back);
        let checked = self.take_way_back(back, Some(list));
        let new = std::mem::replace(&mut self.trail.back, held);
        checked?;
        new.returns.iter().try_for_each(|one| self.compare_return(one))?;
        if new.returns.iter().zip(&self.trail.back.returns).any(|(a, b)| a.body != b.body) {
            return Err(BadTrail::Unlinked(sender));
        }
        if new.returns.len() > self.trail.back.returns.len() {
            self.trail.back = new;
        }
        Ok(sender)
    }

    /// Fails with a fork if the chain holds another return of the same hop and process.
    pub fn compare_return(&self, other: &Signed<Return>) -> Result<(), BadTrail> {
        let forks = |held: &&Signed<Return>| {
            held.body.batch == other.body.batch
                && held.body.shares_a_process_with(&other.body)
                && held.body != other.body
        };
        let Some(held) = self.returned(other.body.hop).filter(forks) else { return Ok(()) };
        self.roster.check(other)?;
        let both = Box::new([held.clone(), other.clone()]);
        Err(BadTrail::Conflict(Box::new(Evidence::Proof(Proof::ReturnFork(both)))))
    }

    pub(crate) fn take_way_back(
        &mut self,
        back: WayBack,
        last: Option<List>,
    ) -> Result<(), BadTrail> {
        let count = back.lists.len() + usize::from(last.is_some());
        if count != 0 && count != back.returns.len() + 1 {
            return Err(BadTrail::List(HOPS));
        }
        let hashing = self.hashing;
        let mut lists = back.lists.into_iter().map(|list| List::under(hashing, list)).chain(last);
        let mut start = Some((back.deliveries, lists.next()));
        back.returns.into_iter().try_for_each(|one| self.push_back(one, start.take(), lists.next()))
    }

    pub(crate) fn push_back(
        &mut self,
        returned: Signed<Return>,
        mut start: Option<(Vec<Signed<Delivery>>, Option<List>)>,
        sealed: Option<List>,
    ) -> Result<(), BadTrail> {
        let is_late = |one: &mut Signed<Delivery>| returned.body.failed.contains(&one.body.mailbox);
        let has_lists = !self.trail.lists.is_empty();
        let late = match &mut start {
            Some((all, _)) if has_lists && returned.body.onward != Delivery::digest_all(all) => {
                all.extract_if(.., is_late).collect()
            }
            _ => Vec::new(),
        };
        let (body, back) = (&returned.body, &self.trail.back);
        let hop = body.hop;
        let receipt = self.receipt(hop).filter(|_| self.receipts().len() == HOPS);
        let receipt = receipt.ok_or(BadTrail::Gap)?;
        if body.batch != self.trail.batch || hop.index() + back.returns.len() != HOPS - 1 {
            return Err(BadTrail::Misplaced);
        }
        let follows = match (&start, back.returns.last()) {
            (Some((deliveries, _)), None) => body.onward == Delivery::digest_all(deliveries),
            (None, Some(next)) => {
                (body.onward, body.answers_in) == (next.digest(), next.body.answers_out)
                    && body.failed == next.body.failed
                    && back.lists.is_empty() == sealed.is_none()
            }
            _ => return Err(BadTrail::Gap),
        };
        if !follows
            || body.receipt != receipt.digest()
            || body.answers_in.count != receipt.body.output.count
            || body.answers_out.count != receipt.body.input.count
        {
            return Err(BadTrail::Unlinked(hop));
        }
        if sealed.as_ref().is_some_and(|list| list.commitment() != body.answers_out) {
            return Err(BadTrail::List(hop.index()));
        }
        self.roster.check(&returned)?;
        if let Some((deliveries, taken)) = start {
            self.check_deliveries(&deliveries, body)?;
            if has_lists || taken.is_some() {
                self.check_slices(&deliveries, body, taken.as_ref())?;
            }
            if !self.is_excerpt {
                deliveries.iter().try_for_each(|one| self.roster.check_delivery(one).map(drop))?;
                self.trail.back.deliveries = deliveries;
            }
            self.trail.back.lists.extend(taken.map(|list| list.digests));
        }
        self.trail.back.returns.push(returned);
        self.trail.back.lists.extend(sealed.map(|list| list.digests));
        late.into_iter()
            .all(|one| self.add_late_delivery(one))
            .then_some(())
            .ok_or(BadTrail::Slices)
    }

    /// Adds a mailbox's signature for a slice that the exit had gone on without, so that a trace
    /// finds those packets delivered. Returns whether it was new and true.
    pub fn add_late_delivery(&mut self, late: Signed<Delivery>) -> bool {
        let Delivery { batch, mailbox, receipt, packets, .. } = late.body;
        let Some((exit, output)) = self.returned(Hop::EXIT).zip(self.packets(HOPS)) else {
            return false;
        };
        let is_news = exit.body.failed.contains(&mailbox)
            && self.delivery(mailbox).is_none()
            && (batch, receipt) == (exit.body.batch, exit.body.receipt)
            && slices(output).any(|(of, run)| {
                of == mailbox && packets == Commitment::under(self.hashing, &output[run])
            })
            && self.roster.check_delivery(&late).is_ok();
        self.trail.back.deliveries.extend(is_news.then_some(late));
        is_news
    }

    fn check_deliveries(&self, all: &[Signed<Delivery>], exit: &Return) -> Result<(), BadTrail> {
        let ours = |one: &Signed<Delivery>| {
            (one.body.batch, one.body.receipt) == (exit.batch, exit.receipt)
        };
        let known = |last: &MailboxId| last.0 < self.roster.mailbox_count();
        // Without the lists, only the count shows that the exit has left no packet out.
        let stored: u64 = all.iter().map(|one| u64::from(one.body.packets.count)).sum();
        let left = u64::from(exit.answers_in.count).checked_sub(stored);
        if !all.is_sorted_by(|a, b| a.body.mailbox < b.body.mailbox)
            || left.is_none_or(|left| (left == 0) != exit.failed.is_empty())
            || !all.iter().all(ours)
            || !exit.failed.is_sorted_by(|a, b| a < b)
            || !exit.failed.last().is_none_or(known)
        {
            return Err(BadTrail::Slices);
        }
        Ok(())
    }

    /// Every slice has either a mailbox's signature on its packets and answers, or blank answers
    /// and a place among the failed.
    fn check_slices(
        &self,
        deliveries: &[Signed<Delivery>],
        exit: &Return,
        taken: Option<&List>,
    ) -> Result<(), BadTrail> {
        let is_signed = taken.is_none_or(|taken| taken.commitment() == exit.answers_in);
        let output = self.packets(HOPS).filter(|_| is_signed).ok_or(BadTrail::List(HOPS))?;
        let blank =
            answer_digest_under(self.hashing, &vec![0; answer_len(&self.roster.params, HOPS)]);
        let mut deliveries = deliveries.iter().map(|one| &one.body).peekable();
        let mut failed = exit.failed.iter();
        let accounted = slices(output).all(|(mailbox, run)| {
            let answers = taken.map(|taken| &taken.digests[run.clone()]);
            match deliveries.next_if(|one| one.mailbox == mailbox) {
                Some(one) => {
                    one.packets == Commitment::under(self.hashing, &output[run])
                        && answers
                            .is_none_or(|all| one.answers == Commitment::under(self.hashing, all))
                }
                None => {
                    failed.next() == Some(&mailbox)
                        && answers.into_iter().flatten().all(|a| *a == blank)
                }
            }
        });
        let exact = deliveries.next().is_none() && failed.next().is_none();
        (accounted && exact).then_some(()).ok_or(BadTrail::Slices)
    }

    pub fn returned(&self, hop: Hop) -> Option<&Signed<Return>> {
        self.trail.back.returns.get(HOPS - 1 - hop.index())
    }

    /// The mailboxes that every return lists as failed.
    pub fn failed(&self) -> &[MailboxId] {
        self.returned(Hop::EXIT).map_or(&[], |one| &one.body.failed)
    }

    pub fn delivery(&self, mailbox: MailboxId) -> Option<&Signed<Delivery>> {
        self.trail.back.deliveries.iter().find(|one| one.body.mailbox == mailbox)
    }

    /// The answer digests on a link, in the order of its packets.
    pub fn answers(&self, link: usize) -> Option<&[Digest]> {
        self.trail.back.lists.get(HOPS.checked_sub(link)?).map(Vec::as_slice)
    }

    /// The message that carries the answers that `sender` sealed to the hop before it.
    pub fn answers_from(&self, sender: Hop, answers: Bytes) -> Answers {
        let (back, count) = (&self.trail.back, HOPS - sender.index());
        let back = WayBack {
            deliveries: back.deliveries.clone(),
            returns: back.returns.iter().take(count).cloned().collect(),
            lists: back.lists.iter().take(count).cloned().collect(),
        };
        Answers { back, answers }
    }
}
