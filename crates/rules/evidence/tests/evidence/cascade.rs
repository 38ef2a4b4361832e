//! One batch through five hops and back, with at most one cheat.

use lanternwire_crypto::merkle::{Commitment, Tree};
use lanternwire_crypto::{HybridSecret, MixSecret, Rng};
use lanternwire_evidence::{Chain, Examined, List, examine, slices};
use lanternwire_founding::{Coalition, Spec};
use lanternwire_protocol::packet::{self, Layer, Route, Sent, answer_len, packet_digest};
use lanternwire_protocol::*;
use rand::{Rng as _, SeedableRng};

/// What a hop does to the first sender's packet, or to its answer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cheat {
    Drop,
    Alter,
    /// Changes the answer before sealing it, so that the damage shows one layer further in.
    GarbleInside,
    GarbleOutside,
}

pub const CHEATS: [Cheat; 4] =
    [Cheat::Drop, Cheat::Alter, Cheat::GarbleInside, Cheat::GarbleOutside];

pub struct Worked {
    pub coalition: Coalition,
    pub roster: Roster,
    pub chain: Chain,
    pub sent: Vec<Sent>,
    /// The packets on each link, and the answers.
    pub packets: Vec<Vec<Vec<u8>>>,
    pub answers: Vec<Vec<Vec<u8>>>,
}

/// The mailbox that never answers. The fourth sender writes to it.
pub const DOWN: MailboxId = MailboxId(3);

pub fn work(seed: u64, senders: usize, cheat: Option<(Hop, Cheat)>) -> Worked {
    let rng = &mut Rng::seed_from_u64(seed);
    let params = Params::default();
    let coalition = Coalition::generate(Spec::named(params, 4, HOPS, 0), rng).unwrap();
    let secrets = [(); HOPS].map(|()| MixSecret::generate(rng));
    let roster = roster(&coalition, &secrets);
    let batch = roster.batch(0, Round(7));
    let mailbox_secret = HybridSecret::from_seed(rng.random());
    let (relays, key) = (&roster.cascades[0], &mailbox_secret.public().curve());
    let route = |n| Route { batch, first: 0, relays, mailboxes: 4, mailbox: MailboxId(n % 4), key };
    let sent: Vec<Sent> =
        (0..senders as u16).map(|n| packet::build(&params, &route(n), &[n as u8], rng)).collect();
    let chain = Chain::new(&roster, batch).unwrap();
    let packets = vec![sorted(0, sent.iter().map(|one| one.packet(0)).collect())];
    let mut worked = Worked { coalition, roster, chain, sent, packets, answers: Vec::new() };
    let cheat_at = |hop| cheat.filter(|(at, _)| *at == hop).map(|(_, cheat)| cheat);
    Hop::all().for_each(|hop| worked.forward(hop, &secrets[hop.index()], cheat_at(hop)));
    let deliveries = worked.deliver(&mailbox_secret);
    for hop in Hop::all().rev() {
        worked.answer(hop, &secrets[hop.index()], &deliveries, cheat_at(hop));
    }
    worked
}

fn roster(coalition: &Coalition, secrets: &[MixSecret; HOPS]) -> Roster {
    let founding = Roster::founding(&coalition.network);
    let endpoint = Endpoint { peers: "relay:1".parse().unwrap(), public_port: 2 };
    let cascade = std::array::from_fn(|hop| RelayEntry {
        id: coalition.relays[hop].id(),
        mix_key: secrets[hop].public(),
        endpoint: endpoint.clone(),
    });
    let directory = Directory {
        epoch: Epoch(1),
        previous: founding.digest(),
        cascades: vec![cascade],
        ..(*founding).clone()
    };
    let sign =
        |keys: &lanternwire_founding::AuthorityKeys| keys.authority.sign(&directory.digest());
    let signatures = (0..).zip(coalition.authorities.iter().map(sign)).collect();
    Certified { directory, signatures }.verify(&coalition.network).unwrap()
}

fn sorted(link: usize, mut packets: Vec<Vec<u8>>) -> Vec<Vec<u8>> {
    packets.sort_by_key(|one| packet_digest(link, one));
    packets
}

pub fn packet_list(link: usize, packets: &[Vec<u8>]) -> List {
    List::new(packets.iter().map(|one| packet_digest(link, one)).collect())
}

fn answer_list(answers: &[Vec<u8>]) -> List {
    List::new(answers.iter().map(|one| packet::answer_digest(one)).collect())
}

impl Worked {
    pub fn relay(&self, hop: Hop) -> &Identity {
        &self.coalition.relays[hop.index()]
    }

    fn peel(&self, hop: Hop, secret: &MixSecret) -> Vec<Option<packet::Peeled>> {
        let layer =
            Layer { batch: *self.chain.batch(), hop, mix_key: secret.public(), mailboxes: 4 };
        let input: Vec<&[u8]> = self.packets[hop.index()].iter().map(Vec::as_slice).collect();
        packet::peel_all(&layer, secret, &input)
    }

    fn forward(&mut self, hop: Hop, secret: &MixSecret, cheat: Option<Cheat>) {
        let link = hop.index();
        let mut output: Vec<_> =
            self.peel(hop, secret).into_iter().flatten().map(|one| one.packet.to_vec()).collect();
        let victim =
            cheat.and_then(|_| output.iter().position(|one| *one == self.sent[0].packet(link + 1)));
        match (cheat, victim) {
            (Some(Cheat::Drop), Some(victim)) => drop(output.remove(victim)),
            (Some(Cheat::Alter), Some(victim)) => output[victim][99] ^= 1,
            _ => {}
        }
        self.packets.push(sorted(link + 1, output));
        let [input, output] = [link, link + 1].map(|link| packet_list(link, &self.packets[link]));
        let receipt = Receipt {
            batch: *self.chain.batch(),
            hop,
            boot: BootId::new([1; 16]),
            mix_key: secret.public(),
            mailboxes: 4,
            input: input.commitment(),
            output: output.commitment(),
        };
        let receipt = Signed::new(receipt, self.relay(hop));
        match hop {
            Hop::ENTRY => self.chain.start(receipt, input, output).unwrap(),
            _ => self.chain.push_receipt(receipt, output).unwrap(),
        }
    }

    fn deliver(&mut self, secret: &HybridSecret) -> Vec<Signed<Delivery>> {
        let (batch, output) = (*self.chain.batch(), self.chain.packets(HOPS).unwrap());
        let mut answers = vec![vec![0; answer_len(&self.roster.params, HOPS)]; output.len()];
        let mut deliveries = Vec::new();
        for (mailbox, run) in slices(output).filter(|(mailbox, _)| *mailbox != DOWN) {
            let slice: Vec<&[u8]> =
                self.packets[HOPS][run.clone()].iter().map(Vec::as_slice).collect();
            for (place, opened) in
                run.clone().zip(packet::open_all(&batch, mailbox, secret, &slice))
            {
                opened.inspect(|one| answers[place] = one.key.seal(&one.packet[..505]));
            }
            let delivery = Delivery {
                batch,
                mailbox,
                receipt: self.chain.receipts()[HOPS - 1].digest(),
                packets: Commitment::of(&output[run.clone()]),
                answers: answer_list(&answers[run]).commitment(),
            };
            let witness = &self.coalition.authorities[usize::from(mailbox.0)].witness;
            deliveries.push(Signed::new(delivery, witness));
        }
        self.answers = vec![Vec::new(); HOPS];
        self.answers.push(answers);
        deliveries
    }

    fn answer(
        &mut self,
        hop: Hop,
        secret: &MixSecret,
        deliveries: &[Signed<Delivery>],
        cheat: Option<Cheat>,
    ) {
        let link = hop.index();
        let victim = cheat.map(|_| self.sent[0].packet(link + 1));
        let mailboxes = slices(self.chain.packets(HOPS).unwrap()).map(|(mailbox, _)| mailbox);
        let failed: Vec<_> = mailboxes.filter(|mailbox| *mailbox == DOWN).collect();
        let seal = |peeled: Option<packet::Peeled>| {
            let peeled = peeled?;
            let place = self.packets[link + 1].iter().position(|one| *one == peeled.packet)?;
            let cheats =
                |how| u8::from(cheat == Some(how) && victim.as_deref() == Some(&peeled.packet));
            let mut answer = self.answers[link + 1][place].clone();
            answer[0] ^= cheats(Cheat::GarbleInside);
            let mut sealed = peeled.key.pass(&answer, &failed);
            sealed[0] ^= cheats(Cheat::GarbleOutside);
            Some(sealed)
        };
        let blank = vec![0; answer_len(&self.roster.params, link)];
        let sealed =
            self.peel(hop, secret).into_iter().map(|one| seal(one).unwrap_or(blank.clone()));
        self.answers[link] = sealed.collect();
        let [sealed, taken] = [link, link + 1].map(|link| answer_list(&self.answers[link]));
        let next = hop.next().and_then(|next| self.chain.returned(next));
        let returned = Return {
            batch: *self.chain.batch(),
            hop,
            boot: BootId::new([1; 16]),
            receipt: self.chain.receipts()[link].digest(),
            onward: next.map_or(Delivery::digest_all(deliveries), Signed::digest),
            failed,
            answers_in: taken.commitment(),
            answers_out: sealed.commitment(),
        };
        let returned = Signed::new(returned, self.relay(hop));
        match hop {
            Hop::EXIT => {
                self.chain.start_back(deliveries.to_vec(), returned, taken, sealed).unwrap()
            }
            _ => self.chain.push_return(returned, sealed).unwrap(),
        }
    }

    fn place(&self, sender: usize) -> usize {
        self.chain.packets(0).unwrap().binary_search(&self.sent[sender].digest(0)).unwrap()
    }

    pub fn answer_for(&self, sender: usize) -> &[u8] {
        &self.answers[0][self.place(sender)]
    }

    pub fn acceptance(&self, sender: usize) -> Acceptance {
        let place = self.place(sender);
        let path = Tree::new(self.chain.packets(0).unwrap().to_vec()).path(place..place + 1);
        Acceptance { receipt: self.chain.receipts()[0].clone(), path }
    }

    /// What comes of the complaint that the first sender would make.
    pub fn complain(&self) -> Examined {
        let answer = self.answer_for(0);
        let damage = self.sent[0].open(answer, self.chain.failed()).unwrap_err();
        let hop = Hop::new(damage.layer.saturating_sub(1)).unwrap();
        examine(&self.chain, &self.sent[0].complaint(hop, answer, self.chain.failed()))
    }

    pub fn proof(&self) -> Proof {
        match self.complain() {
            Examined::Guilty(conviction) => conviction.proof().clone(),
            Examined::Reply(finding) => panic!("nobody was convicted: {finding:?}"),
        }
    }

    /// The entry's return, set against one for this receipt with another boot id and failed list.
    pub fn second_return(&self, receipt: Digest) -> Proof {
        let first = self.chain.returned(Hop::ENTRY).unwrap().clone();
        let (boot, failed) = (BootId::new([2; 16]), vec![MailboxId(1)]);
        let second = Return { boot, receipt, failed, ..first.body.clone() };
        Proof::ReturnFork(Box::new([first, Signed::new(second, self.relay(Hop::ENTRY))]))
    }

    /// A hop's receipt, changed and signed again.
    pub fn resigned(&self, hop: Hop, change: impl FnOnce(&mut Receipt)) -> Signed<Receipt> {
        let mut receipt = self.chain.receipts()[hop.index()].body.clone();
        change(&mut receipt);
        Signed::new(receipt, self.relay(hop))
    }
}
