//! One shipped phone, the truth about what it sent, and the flaws that controls give it.

use std::collections::BTreeSet;
use std::rc::Rc;

use lanternwire_client::{Config, Ending, Event, PhoneId, Phones, Slot, ThreadId};
use lanternwire_machine::{Action, Duration, Input, Io, Machine, Site};
use lanternwire_message::SealedTip;
use lanternwire_protocol::wire::Response;
use lanternwire_protocol::{Digest, MailboxId, Network, Round, codec};
use lanternwire_rig::gateway_site;

pub const ME: PhoneId = PhoneId(0);

/// A defence taken out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// It takes extra slots while it has something to say.
    Hurries,
    /// It openly traces any damaged packet.
    TracesDamage,
    /// It openly traces damaged cover, and keeps quiet about a damaged tip.
    TracesCover,
    /// It seals its tip afresh in every slot, so that no refusal makes it pause.
    NoBackOff,
    /// It is given no witness's key, so with one newsroom all its packets go there.
    OneMailbox,
}

type Gateway = Rc<dyn Fn(&mut Response)>;

pub struct Phone {
    pub phones: Phones,
    flaw: Option<Flaw>,
    witnesses: Vec<Site>,
    /// Changes each response before the phone reads it.
    pub gateway: Option<Gateway>,
    threads: Vec<ThreadId>,
    carrying: BTreeSet<Slot>,
    pieces: BTreeSet<Slot>,
    /// Each accepted packet. Experiments score guesses against these, and enemies never see them.
    pub sent: Vec<Truth>,
    pub replies: usize,
}

#[derive(Clone, Copy, Debug)]
pub struct Truth {
    pub round: Round,
    /// That of its slot, which is earlier for a ride.
    pub slot: Round,
    pub mailbox: MailboxId,
    pub is_tip: bool,
    /// Of a tip or a blank.
    pub is_piece: bool,
    pub digest: Digest,
}

/// An experiment on rides would otherwise pass if there were none.
pub fn assert_many_rides(sent: &[Truth]) {
    let rides = sent.iter().filter(|one| one.round > one.slot).count();
    assert!(5 * rides > sent.len(), "{rides} of {} packets were rides", sent.len());
}

impl Phone {
    pub fn open(
        network: Network,
        flaw: Option<Flaw>,
        io: &mut Io,
    ) -> Result<Self, lanternwire_store::Error> {
        let witnesses =
            Vec::from_iter(network.genesis().seats.iter().map(|it| it.body.witness_site()));
        let seats = witnesses.len();
        let hide_keys = move |response: &mut Response| {
            if let Response::Keys(bundle) = response {
                bundle.keys.retain(|key| usize::from(key.body.mailbox.0) >= seats);
            }
        };
        let gateway = (flaw == Some(Flaw::OneMailbox)).then(|| Rc::new(hide_keys) as Gateway);
        let phones = Phones::open(Config::new(network), io)?;
        Ok(Self {
            phones,
            flaw,
            witnesses,
            gateway,
            threads: Vec::new(),
            carrying: BTreeSet::new(),
            pieces: BTreeSet::new(),
            sent: Vec::new(),
            replies: 0,
        })
    }

    pub fn write(&mut self, to: MailboxId, packets: usize, io: &mut Io) {
        let fits = |len: &usize| {
            SealedTip::pieces_for(*len) >= packets
                && SealedTip::pieces_of(&lanternwire_message::dense_text(*len).into()) >= packets
        };
        let len = (1..).step_by(100).find(fits).expect("a longer text takes more packets");
        let tip = self.phones.send_tip(ME, to, &lanternwire_message::dense_text(len), io);
        self.threads.push(tip.expect("the newsroom is open").thread);
        if self.flaw == Some(Flaw::Hurries) {
            self.phones.hurry(ME);
        }
    }

    /// Deletes its conversations, so that it sends only cover again.
    pub fn forget(&mut self, io: &mut Io) {
        self.threads.drain(..).for_each(|thread| self.phones.delete_thread(ME, thread, io));
    }

    /// Sends each call to its seat's gateway, as if that were listed. The one inside a witness would act on
    /// the listings that experiments lose.
    fn redirect(&self, io: &mut Io) {
        for action in io.actions.iter_mut() {
            if let Action::Call { to, .. } = action
                && let Some(seat) = self.witnesses.iter().position(|site| site == to)
            {
                *to = gateway_site(seat, 0);
            }
        }
    }

    fn take_events(&mut self) {
        for event in self.phones.events().collect::<Vec<_>>() {
            match event {
                Event::Carries(slot, _) => drop(self.carrying.insert(slot)),
                Event::Piece(slot, _) => drop(self.pieces.insert(slot)),
                Event::Reply { .. } => self.replies += 1,
                Event::Accepted { slot, sent, .. } => {
                    let is_tip = self.carrying.contains(&slot);
                    self.sent.push(Truth {
                        round: sent.batch.round,
                        slot: slot.round,
                        mailbox: sent.mailbox,
                        is_tip,
                        is_piece: self.pieces.contains(&slot),
                        digest: sent.digest(0),
                    });
                }
                Event::Ended { slot, sent, ending: Ending::Damaged(_), .. } => {
                    let cover = !self.carrying.contains(&slot);
                    if self.flaw == Some(Flaw::TracesDamage)
                        || self.flaw == Some(Flaw::TracesCover) && cover
                    {
                        self.phones.trace(sent);
                    }
                }
                _ => {}
            }
        }
    }
}

impl Machine for Phone {
    fn handle(&mut self, mut input: Input, io: &mut Io) {
        if let (Some(gateway), Input::Reply { bytes, .. }) = (&self.gateway, &mut input)
            && let Ok(mut response) = codec::decode(bytes)
        {
            gateway(&mut response);
            *bytes = codec::encode(&response);
        }
        self.phones.handle(input, io);
        self.redirect(io);
        self.take_events();
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        let wait = self.phones.poll(io);
        self.redirect(io);
        self.take_events();
        wait
    }

    fn status(&self) -> serde_json::Value {
        self.phones.status()
    }
}
