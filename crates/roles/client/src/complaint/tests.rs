//! What a witness's finding can and can't make a phone do.

use lanternwire_crypto::merkle::Tree;
use lanternwire_crypto::{HybridSecret, MixSecret};
use lanternwire_founding::{Coalition, Spec};
use lanternwire_machine::{Disk, Io, Now};
use lanternwire_message::Piece;
use lanternwire_protocol::packet::{Route, build};
use lanternwire_protocol::{
    Certified, Directory, Endpoint, Epoch, MAX_MAILBOXES, Params, Receipt, RelayEntry, Return,
};
use lanternwire_store::MemoryDisk;
use rand::SeedableRng;

use super::*;
use crate::PhoneId;
use crate::view::View;

const HOP: usize = 3;
const SECRET: &[u8] = b"what the packet held";

/// A phone with one complaint, about hop [`HOP`], on a network of nine witnesses.
struct Harmed {
    coalition: Coalition,
    roster: Roster,
    sent: Sent,
    view: View,
    complaints: Complaints,
    rng: Rng,
}

fn certify(directory: Directory, coalition: &Coalition) -> Roster {
    let signatures = coalition.authorities.iter().map(|a| a.authority.sign(&directory.digest()));
    let certified = Certified { signatures: (0..).zip(signatures).collect(), directory };
    certified.verify(&coalition.network).unwrap()
}

impl Harmed {
    fn new() -> Self {
        let (mut rng, params) = (Rng::seed_from_u64(1), Params::default());
        let coalition = Coalition::generate(Spec::named(params, 9, 5, 1), &mut rng).unwrap();
        let relays = std::array::from_fn(|n| RelayEntry {
            id: coalition.relays[n].id(),
            mix_key: MixSecret::generate(&mut rng).public(),
            endpoint: Endpoint { peers: "relay:1".parse().unwrap(), public_port: 2 },
        });
        let founding = Directory::clone(&Roster::founding(&coalition.network));
        let directory = Directory { epoch: Epoch(1), cascades: vec![relays.clone()], ..founding };
        let roster = certify(directory, &coalition);
        let key = HybridSecret::from_seed([1; 32]).public().curve();
        let (batch, mailbox) = (roster.batch(0, Round(1)), MailboxId(9));
        let route = Route { batch, first: 0, relays: &relays, mailboxes: 10, mailbox, key: &key };
        let sent = build(&params, &route, SECRET, &mut rng);
        let mut complaints = Complaints::default();
        complaints.file(&sent, None, Hop::new(HOP).unwrap(), roster.clone(), &mut rng);
        let (disk, actions) = (&mut MemoryDisk::new(), &mut Vec::new());
        let mut io = Io { now: Now::default(), disk, rng: &mut rng, actions };
        let view = View::open(coalition.network.clone(), 1, 0, &mut io).unwrap();
        Self { coalition, roster, sent, view, complaints, rng }
    }

    fn case(&self) -> &Case {
        &self.complaints.queue[0]
    }

    fn hear(&mut self, finding: Finding) {
        self.with(|complaints, cx| complaints.found(finding, cx));
    }

    fn with<T>(&mut self, act: impl FnOnce(&mut Complaints, &mut Context) -> T) -> T {
        let (view, rng, events) = (&self.view, &mut self.rng, &mut Vec::new());
        let (phone, round) = (PhoneId(0), Round(2));
        let mut cx = Context { phone, view, round, avoided: &[], insists: false, rng, events };
        act(&mut self.complaints, &mut cx)
    }

    fn file(&mut self) {
        self.complaints.file(&self.sent, None, Hop::EXIT, self.roster.clone(), &mut self.rng);
    }

    /// Returns what the disk held.
    fn restart(&mut self) -> Vec<u8> {
        let disk = &mut MemoryDisk::new();
        self.complaints.save(&self.roster.params, disk).unwrap();
        self.complaints = Complaints::open(disk).unwrap();
        let len = disk.size("complaints").unwrap().unwrap();
        disk.read("complaints", 0, len as usize).unwrap()
    }

    fn receipt(&self, hop: Hop, signer: usize, input: Vec<Digest>) -> Signed<Receipt> {
        let receipt = Receipt {
            batch: self.sent.batch,
            hop,
            boot: Default::default(),
            mix_key: self.roster.cascades[0][HOP].mix_key,
            mailboxes: 10,
            input: Tree::new(input).commitment(),
            output: Tree::new(Vec::new()).commitment(),
        };
        Signed::new(receipt, &self.coalition.relays[signer])
    }

    fn longest_vouchers(&self) -> Vouchers {
        let receipt = self.receipt(Hop::ENTRY, 0, Vec::new());
        let Receipt { batch, hop, boot, input, .. } = receipt.body;
        let returned = Return {
            batch,
            hop,
            boot,
            receipt: receipt.digest(),
            onward: Digest::default(),
            failed: vec![MailboxId(0); MAX_MAILBOXES],
            answers_in: input,
            answers_out: input,
        };
        Vouchers { receipt, returned: Signed::new(returned, &self.coalition.relays[0]) }
    }

    /// "The packet is not in this input", under a receipt for the hop in hand by the relay at `signer`.
    fn never_arrived(&self, signer: usize, input: Vec<Digest>) -> Finding {
        let receipt = Box::new(self.receipt(self.case().complaint.hop, signer, input));
        let absence = Tree::new(vec![Digest::default()]).absence(&self.case().digest()).unwrap();
        Finding::NeverArrived { receipt, absence }
    }
}

#[test]
fn only_the_hops_own_signature_walks_a_complaint_back() {
    let mut phone = Harmed::new();
    phone.hear(phone.never_arrived(HOP + 1, vec![Digest::default()]));
    phone.hear(phone.never_arrived(HOP, vec![phone.case().digest()]));
    assert_eq!((phone.case().complaint.hop.index(), phone.case().witnesses.len()), (HOP, 7));
    phone.hear(phone.never_arrived(HOP, vec![Digest::default()]));
    assert_eq!((phone.case().complaint.hop.index(), phone.case().witnesses.len()), (HOP - 1, 9));
}

#[test]
fn the_entrys_signatures_outlive_a_restart_and_go_only_with_the_complaint_about_it() {
    let mut phone = Harmed::new();
    let (vouchers, roster) = (phone.longest_vouchers(), phone.roster.clone());
    phone.complaints = Complaints::default();
    phone.complaints.file(
        &phone.sent,
        Some((&[0], vouchers.clone())),
        Hop::EXIT,
        roster,
        &mut phone.rng,
    );
    for hop in (1..HOPS).rev() {
        assert_eq!(phone.case().filing, Filing::new(&phone.case().complaint, None));
        phone.restart();
        phone.hear(phone.never_arrived(hop, vec![Digest::default()]));
    }
    assert_eq!(phone.case().filing, Filing::new(&phone.case().complaint, Some(&vouchers)));
}

#[test]
fn two_lying_witnesses_cannot_end_a_complaint_and_three_witnesses_can() {
    let mut phone = Harmed::new();
    phone.hear(Finding::NoFault);
    phone.hear(Finding::NoRecord);
    phone.hear(Finding::NoFault);
    assert_eq!(phone.complaints.active(), 1);
    phone.hear(Finding::NoFault);
    assert!(phone.complaints.is_empty());
}

#[test]
fn word_of_a_conviction_holds_only_if_a_relay_leaves_the_directory() {
    let mut phone = Harmed::new();
    phone.hear(Finding::Convicted);
    let (_, case) = &phone.complaints.resting[0];
    assert!(case.both_still_serve(&phone.roster));
    assert!(!case.both_still_serve(&Roster::founding(&phone.coalition.network)));
}

#[test]
fn word_of_a_conviction_is_put_to_other_witnesses_without_the_packet() {
    use Finding::{Convicted, NoFault};
    let denied = [Convicted, NoFault, NoFault, NoFault];
    for (answers, active) in [([NoFault, NoFault, Convicted, Convicted], 0), (denied, 1)] {
        let mut phone = Harmed::new();
        let claimant = *phone.case().witnesses.last().unwrap();
        phone.hear(Convicted);
        for answer in answers {
            let Case { complaint, witnesses, .. } = phone.case();
            assert!(complaint.packet.is_empty() && complaint.secrets.is_empty());
            assert!(!witnesses.contains(&claimant));
            phone.hear(answer);
        }
        assert_eq!(
            (phone.complaints.active(), phone.complaints.resting.len()),
            (active, 1 - active)
        );
    }
}

#[test]
fn a_relay_that_sits_out_a_repair_ends_no_complaint() {
    for (is_back, active) in [(true, 1), (false, 0)] {
        let mut phone = Harmed::new();
        let (first, usual) = (Directory::clone(&phone.roster), Params::default());
        (0..3).for_each(|_| phone.hear(Finding::Convicted));
        for (starts, epoch_rounds, placed) in [(20, 880, false), (900, 900, is_back)] {
            let cascades = if placed { first.cascades.clone() } else { Vec::new() };
            let (starts, params) = (Round(starts), Params { epoch_rounds, ..usual });
            let later = Directory { starts, params, cascades, ..first.clone() };
            phone.complaints.review(&certify(later, &phone.coalition), &usual);
        }
        assert_eq!((phone.complaints.active(), phone.complaints.resting.len()), (active, 0));
    }
}

#[test]
fn a_second_liar_cannot_make_a_complaint_wait_for_another_directory() {
    let mut phone = Harmed::new();
    phone.hear(Finding::NoFault);
    phone.hear(Finding::Convicted);
    assert_eq!(phone.complaints.active(), 1);
}

#[test]
fn a_restart_forgets_no_finding_and_the_disk_never_holds_the_payload() {
    let mut phone = Harmed::new();
    assert!(!phone.restart().windows(SECRET.len()).any(|bytes| bytes == SECRET));
    phone.hear(phone.never_arrived(HOP, vec![Digest::default()]));
    phone.hear(Finding::Convicted);
    phone.restart();
    let (_, case) = &phone.complaints.resting[0];
    assert_eq!((case.complaint.hop.index(), case.witnesses.len(), case.closings), (HOP - 1, 8, 1));
}

#[test]
fn only_a_restart_with_a_piece_in_flight_ends_a_witnesss_turn() {
    let mut phone = Harmed::new();
    let mut order = phone.case().witnesses.clone();
    phone.restart();
    assert_eq!(phone.case().witnesses, order);
    phone.complaints.out.push(Out {
        slot: Slot::first(Round(2), PhoneId(0)),
        on_credit: false,
        end: None,
    });
    phone.restart();
    order.rotate_right(1);
    assert_eq!((&phone.case().witnesses, phone.complaints.out.len()), (&order, 0));
}

#[test]
fn a_witness_with_no_record_has_four_turns_however_often_the_phone_restarts() {
    let mut phone = Harmed::new();
    for _ in 0..9 * WAITS.len() {
        assert!(!phone.case().witnesses.is_empty());
        phone.hear(Finding::NoRecord);
        phone.restart();
    }
    assert!(phone.case().witnesses.is_empty());
}

#[test]
fn new_damage_takes_the_place_only_of_a_complaint_that_has_been_round() {
    let mut phone = Harmed::new();
    (0..MAX_HELD).for_each(|_| phone.file());
    assert_eq!(phone.case().complaint.hop.index(), HOP);
    (0..9).for_each(|_| phone.hear(Finding::NoRecord));
    phone.file();
    assert_eq!((phone.case().complaint.hop, phone.complaints.active()), (Hop::EXIT, MAX_HELD));
}

#[test]
fn a_file_that_holds_no_tally_keeps_its_complaint_and_its_debt() {
    let mut phone = Harmed::new();
    let (resting, padding) = (Vec::<(Round, Case)>::new(), [vec![CREDIT], vec![0; 999]].concat());
    let (disk, released) = (&mut MemoryDisk::new(), (vec![phone.case()], false, resting, padding));
    lanternwire_store::snapshot::save(disk, "complaints", 1, &released).unwrap();
    phone.complaints = Complaints::open(disk).unwrap();
    assert_eq!((phone.case().witnesses.len(), phone.complaints.borrowed), (9, CREDIT));
}

#[test]
fn the_file_is_as_long_with_no_complaint_as_with_the_most_and_the_longest() {
    let mut phone = Harmed::new();
    let mut lengths = vec![phone.restart().len()];
    phone.complaints = Complaints::default();
    lengths.push(phone.restart().len());
    let params = phone.roster.params;
    for (hop, answer) in [(Hop::ENTRY, 1 << 20), (Hop::EXIT, 0)].repeat(2) {
        phone.complaints.file(
            &phone.sent,
            Some((&vec![0; answer], phone.longest_vouchers())),
            hop,
            phone.roster.clone(),
            &mut phone.rng,
        );
        lengths.push(phone.restart().len());
    }
    for case in &mut phone.complaints.queue {
        let answer = vec![0; answer_len(&params, 0)];
        let longest = Complaint { answer, ..phone.sent.complaint(Hop::ENTRY, &[0], &[]) };
        let rest = (vec![longest.clone(); HOPS - 1], case.vouchers.clone());
        *case = Case::new(longest, rest, case.setting, phone.view.newest(), &mut phone.rng);
        case.tally.used.extend(case.witnesses.iter().map(|one| (*one, Used::default())));
        let room = Fragment::room_out(&params);
        for index in 0..(MAX_FINDING / room) as u16 {
            let piece = Piece { index, count: 8, bytes: vec![1; room] };
            assert_eq!(case.filing.take(&params, Answer::Finding(piece)), Progress::Going);
        }
    }
    lengths.push(phone.restart().len());
    assert_eq!(phone.complaints.active(), MAX_HELD);
    assert!(lengths.iter().all(|len| *len == 89_540), "{lengths:?}");
}

#[test]
fn a_restart_forgives_no_borrowed_slot() {
    let mut phone = Harmed::new();
    phone.complaints.borrowed = CREDIT;
    phone.restart();
    assert_eq!(phone.complaints.borrowed, CREDIT);
}
