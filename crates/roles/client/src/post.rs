//! The private half of every phone: what fills a slot, and what an answer changes.

use std::collections::BTreeMap;
use std::sync::Arc;

use lanternwire_machine::{Disk, Rng};
use lanternwire_message::{Answer, Payload};
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::{Hop, Params, Roster, Round, Vouchers};
use lanternwire_store::Error;
use rand::Rng as _;
use rand::seq::IndexedRandom;

use crate::PhoneId;
use crate::cargo::{Cargo, Purpose};
use crate::complaint::Complaints;
use crate::mail::{Context, Mail, PACE};

/// Only phones that have written or been harmed have an entry.
#[derive(Default)]
pub struct Post {
    pub mail: BTreeMap<PhoneId, Mail>,
    complaints: BTreeMap<PhoneId, Complaints>,
}

impl Post {
    /// With the complaints that the first phone last saved.
    pub fn open(disk: &mut dyn Disk) -> Result<Self, Error> {
        let held = Some(Complaints::open(disk)?).filter(|held| !held.is_new());
        let complaints = held.into_iter().map(|held| (PhoneId(0), held)).collect();
        Ok(Self { mail: BTreeMap::new(), complaints })
    }

    pub fn save_complaints(&self, params: &Params, disk: &mut dyn Disk) -> Result<(), Error> {
        self.complaints.get(&PhoneId(0)).unwrap_or(&Complaints::default()).save(params, disk)
    }

    pub fn drop_complaints(&mut self) {
        self.complaints.clear();
    }

    pub fn is_busy(&self, phone: PhoneId) -> bool {
        self.mail.get(&phone).is_some_and(Mail::is_busy)
            || self.complaints.get(&phone).is_some_and(|held| !held.is_empty())
    }

    pub fn hurry(&mut self, phone: PhoneId, round: Round, quick: u8) {
        if let Some(mail) = self.mail.get_mut(&phone) {
            mail.hurry(round, quick);
        }
    }

    pub fn complaints(&self) -> usize {
        self.complaints.values().map(Complaints::active).sum()
    }

    /// Fills a slot of `round`. `None` if no mailbox has a key.
    ///
    /// One lot gives it to the mail or to complaints, whatever either holds. So damage can't starve a
    /// conversation, and the pace of a complaint can't show a witness that a tip is waiting.
    pub fn load(&mut self, round: Round, cx: &mut Context) -> Option<Cargo> {
        let keyed = cx.view.reachable();
        if keyed.iter().all(|mailbox| cx.avoided.contains(mailbox)) {
            cx.avoided = &[];
        }
        let mut draws = std::iter::from_fn(|| keyed.choose(cx.rng).copied());
        let anywhere = draws.find(|mailbox| !cx.avoided.contains(mailbox))?;
        let lot: f64 = cx.rng.random();
        let complaint = self.with_complaints(cx.phone, |held| held.load(lot >= PACE, cx));
        let cargo = complaint
            .flatten()
            .or_else(|| self.mail.get_mut(&cx.phone)?.load(round, lot < cx.pace, cx));
        cargo.or_else(|| Some(Cargo::new(anywhere, Purpose::Cover, &Payload::cover(cx.rng))))
    }

    /// Hands over a packet's answer, or the lack of one. Only the first call counts.
    pub fn settle(&mut self, cargo: &mut Cargo, answer: Option<&[u8]>, cx: &mut Context) {
        let answer = || answer.filter(|_| cargo.has_left).and_then(Answer::decode);
        match std::mem::replace(&mut cargo.purpose, Purpose::Cover) {
            Purpose::Cover => {}
            Purpose::Complaint => {
                self.with_complaints(cx.phone, |held| held.settle(answer(), cargo.is_accepted, cx));
            }
            purpose => match self.mail.get_mut(&cx.phone) {
                Some(mail) if cargo.has_left => mail.settle(purpose, answer(), cx),
                Some(mail) => _ = mail.take_back(purpose, cx.round),
                None => {}
            },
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
