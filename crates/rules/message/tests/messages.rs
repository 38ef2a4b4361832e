//! Both ends of each exchange, with no mailbox between them, and the stored vectors.

use lanternwire_crypto::{Digest, HybridSecret, Rng, Secret};
use lanternwire_message::envelope::{Content, Envelope, MAX_PIECES, Piece, padded_len};
use lanternwire_message::*;
use lanternwire_protocol::{
    BatchId, Complaint, Finding, Hop, MailboxId, NewsroomCard, Params, Round, codec,
};
use proptest::prelude::{any, prop, prop_assert_eq, proptest};
use rand::SeedableRng;
use serde_json::{Value, json};

const NOW: Round = Round(1_000_000);
const TEXT: &str = "The harbour contract. مرحبا 你好 👩‍👩‍👧";

struct Pair {
    params: Params,
    reading: HybridSecret,
    card: NewsroomCard,
    phone: Conversation,
    rng: Rng,
}

fn pair() -> Pair {
    let (reading, mailbox) = (HybridSecret::from_seed([2; 32]), MailboxId(9));
    let (network, reading_key) = (Digest([1; 32]), reading.public());
    let card = NewsroomCard {
        network,
        mailbox,
        serial: 0,
        reading_key,
        lapses: NOW + 1,
        work_bits: 12,
        desks: vec![],
    };
    let phone = Conversation::new(&Secret([3; 32]), mailbox, 0);
    Pair { params: Params::default(), reading, card, phone, rng: Rng::seed_from_u64(1) }
}

impl Pair {
    fn write(&mut self, text: &str) -> Result<SealedTip, BadText> {
        self.phone.write(&self.params, &self.card, NOW, text, &mut self.rng)
    }

    fn open(&self, sealed: &SealedTip) -> Tip {
        Tip::decode(&self.assemble(&sealed.pieces()).unseal().unwrap().plain).unwrap()
    }

    fn envelope(&self, opener: &Piece) -> Option<Envelope> {
        Envelope::open(&self.reading, &self.card.network, self.card.mailbox, opener)
    }

    /// As a desk does, from pieces in any order.
    fn assemble(&self, pieces: &[Piece]) -> Envelope {
        let mut envelope = self.envelope(pieces.iter().find(|it| it.is_opener).unwrap()).unwrap();
        for (index, marker) in Vec::from_iter(envelope.missing()) {
            envelope.add(index, pieces.iter().find(|it| it.marker() == marker).unwrap());
        }
        envelope
    }

    fn cell(&mut self, piece: &Piece) -> Cell {
        Cell::seal(piece, &self.card, &mut self.rng)
    }

    fn parcel(&mut self, thread: &ThreadKey, letter: &Letter) -> Parcel {
        let niche = Niche { era: Era::of(&self.params, NOW), number: 0 };
        thread.seal(&self.params, niche, letter, NOW, &mut self.rng)
    }

    fn tags(&mut self, now: Round) -> [Tag; Poll::TAGS] {
        let Payload::Poll(poll) = self.phone.poll(&self.params, now, &mut self.rng) else {
            panic!()
        };
        poll.tags
    }

    fn answer(&self, parcel: &Parcel) -> Answer {
        Answer::Parcel { which: 2, fragment: parcel.fragment(&self.params, 0).unwrap() }
    }
}

fn letter(read: MessageId) -> Letter {
    Letter { read: vec![read], reply: Some(Reply::new(MessageId([4; 16]), "Thank you.")) }
}

#[test]
fn tips_of_every_length_come_whole_out_of_their_cells_and_one_too_long_is_refused() {
    let mut pair = pair();
    for (len, count) in [(1, 2), (900, 2), (1043, 2), (1044, 3), (MAX_TEXT, 59)] {
        let tip = pair.write(&"x".repeat(len)).unwrap();
        assert_eq!((tip.pieces().len(), SealedTip::pieces_for(len)), (count, count));
        let mut cells = Vec::from_iter(tip.pieces().iter().map(|piece| pair.cell(piece)));
        let payload = Payload::cell(cells[0].clone(), &mut pair.rng).encode();
        assert_eq!(payload.len(), pair.params.room_in());
        cells.sort();
        let pieces = Cell::open_all(&pair.reading, &pair.card.network, pair.card.mailbox, &cells);
        let whole = pair.assemble(&Vec::from_iter(pieces.into_iter().flatten())).unseal().unwrap();
        assert_eq!((whole.name, Tip::decode(&whole.plain).unwrap().text.len()), (tip.id, len));
    }
    assert_eq!(pair.write(&"x".repeat(MAX_TEXT + 1)), Err(BadText::TooLong(MAX_TEXT + 1)));
    assert!(SealedTip::pieces_for(MAX_TEXT + 4 * Seen::MOST + 16) <= MAX_PIECES);
}

#[test]
fn only_the_desk_can_tell_a_blank_from_a_tip_and_no_two_cells_of_a_piece_are_alike() {
    let mut pair = pair();
    let (blank, tip) = (Piece::blank(&pair.card, &mut pair.rng), pair.write(TEXT).unwrap());
    let is_blank = |opener| pair.envelope(opener).unwrap().is_blank();
    assert!(is_blank(&blank) && !is_blank(&tip.pieces()[0]));
    let [one, other] = [(); 2].map(|()| pair.cell(&blank));
    assert!(one.0.iter().zip(other.0.iter()).filter(|(one, other)| one == other).count() < 20);
}

#[test]
fn an_envelope_is_at_least_n_long_with_chance_k_over_n() {
    let rng = &mut Rng::seed_from_u64(1);
    for real in [1, 2, 10, 63] {
        let lens = Vec::from_iter((0..100_000).map(|_| padded_len(real, rng)));
        assert!(lens.iter().all(|len| (real..=MAX_PIECES).contains(len)));
        for len in real..=MAX_PIECES {
            let share = lens.iter().filter(|one| **one >= len).count() as f64 / lens.len() as f64;
            assert!((share - real as f64 / len as f64).abs() < 0.01, "{real}, {len}: {share}");
        }
    }
}

#[test]
fn an_envelope_with_a_false_piece_does_not_open() {
    let mut pair = pair();
    let mut pieces = pair.write(TEXT).unwrap().pieces();
    pieces[1].bytes[100] ^= 1;
    assert!(pair.assemble(&pieces).unseal().is_none());
}

#[test]
fn the_longest_tip_that_an_earlier_release_sealed_fits_an_envelope() {
    let mut pair = pair();
    let old = SealedTip { id: MessageId([1; 16]), send_by: NOW, bytes: vec![7; 73 * 975] };
    let wrapped = old.rewrap(&pair.card, &mut pair.rng).unwrap();
    let whole = pair.assemble(&wrapped.pieces()).unseal().unwrap();
    assert_eq!((whole.content, unpad(&whole.plain)), (Content::Former, Some(old.bytes)));
}

#[test]
fn a_tip_and_its_work_are_good_at_one_newsroom_only() {
    let mut pair = pair();
    let (tip, network) = (pair.write(TEXT).unwrap(), pair.card.network);
    let (opener, stranger) = (&tip.pieces()[0], HybridSecret::from_seed([5; 32]));
    let cell = [pair.cell(opener)];
    for (key, mailbox) in [(&stranger, MailboxId(9)), (&pair.reading, MailboxId(10))] {
        assert!(Envelope::open(key, &network, mailbox, opener).is_none());
        assert_eq!(Cell::open_all(key, &network, mailbox, &cell), [None]);
    }
    let opened = pair.open(&tip);
    assert!(
        opened.work_bits(&network, MailboxId(9)) >= 12
            && opened.work_bits(&network, MailboxId(10)) < 12
    );
}

#[test]
fn a_letter_is_taken_once_and_only_from_the_threads_desk() {
    let mut pair = pair();
    let tip = pair.write(TEXT).unwrap();
    let forged = pair.parcel(&ThreadKey(Secret([6; 32])), &letter(tip.id));
    let real = pair.parcel(&pair.open(&tip).thread, &letter(tip.id));
    let taken = [&forged, &real, &real]
        .map(|parcel| pair.answer(parcel))
        .map(|answer| pair.phone.take(answer));
    assert_eq!(taken, [Polled::Nothing, Polled::Letter(letter(tip.id)), Polled::Nothing]);
}

#[test]
fn each_true_piece_hastens_the_next_poll_once_and_no_other_piece_does() {
    let mut pair = pair();
    pair.params.room_out = 250;
    let tip = pair.write(TEXT).unwrap();
    let earlier = Earlier::of([MessageId([5; 16]); Earlier::MOST]);
    let reply = Reply {
        id: MessageId([4; 16]),
        text: "x".repeat(MAX_TEXT),
        earlier,
        posted: NOW,
        answers: Some(Answered::tip(1, MessageId([5; 16]))),
    };
    let longest = Letter { read: vec![tip.id; Letter::MAX_READ], reply: Some(reply) };
    let parcel = pair.parcel(&pair.open(&tip).thread, &longest);
    let pieces: Vec<Fragment> =
        (0..).map_while(|index| parcel.fragment(&pair.params, index)).collect();
    let mut take = |fragment: &Fragment| {
        pair.phone.take(Answer::Parcel { which: 0, fragment: fragment.clone() })
    };
    let (last, rest) = pieces.split_last().unwrap();
    for fragment in rest {
        let mut altered = fragment.clone();
        altered.piece.bytes[20] ^= 1;
        let taken = [take(&altered), take(fragment), take(fragment)];
        assert_eq!(taken, [Polled::Nothing, Polled::Piece, Polled::Nothing]);
    }
    assert_eq!(take(last), Polled::Letter(longest));
    assert!(pieces.iter().all(|replayed| take(replayed) == Polled::Nothing));
    assert!(parcel.sealed.len() <= MAX_WHOLE);
}

#[test]
fn a_parcel_matches_later_polls_and_links_no_earlier_one() {
    let mut pair = pair();
    let (tip, earlier) = (pair.write(TEXT).unwrap(), pair.tags(NOW - PERIOD));
    let mut ratchet = pair.parcel(&pair.open(&tip).thread, &letter(tip.id)).ratchet;
    for later in [0, PERIOD, 300 * PERIOD, pair.params.keep_rounds] {
        ratchet.advance(period(NOW + later));
        let tags = pair.tags(NOW + later);
        assert!(
            tags.contains(&ratchet.tag(tag_round(&pair.params, NOW + later)))
                && tags.iter().all(|tag| !earlier.contains(tag))
        );
    }
}

#[test]
fn no_two_slots_of_a_phone_poll_with_one_tag() {
    let mut pair = pair();
    let slots = (0..40).map(|slot| NOW + slot * Params::default().slot_rounds);
    let tags: std::collections::HashSet<Tag> = slots.flat_map(|now| pair.tags(now)).collect();
    assert_eq!(tags.len(), 40 * Poll::TAGS);
}

#[test]
fn a_tip_names_each_of_seventy_replies() {
    let mut pair = pair();
    let tip = pair.write(TEXT).unwrap();
    let (thread, era) = (pair.open(&tip).thread, Era::of(&pair.params, NOW));
    let ids = Vec::from_iter((0..70).map(|_| MessageId::random(&mut pair.rng)));
    for (number, id) in (0..).zip(&ids) {
        let letter = Letter { read: Vec::new(), reply: Some(Reply::new(*id, "x")) };
        let parcel = thread.seal(&pair.params, Niche { era, number }, &letter, NOW, &mut pair.rng);
        assert_eq!(pair.phone.take(pair.answer(&parcel)), Polled::Letter(letter));
    }
    let next = pair.write(TEXT).unwrap();
    assert!(ids.iter().all(|id| pair.open(&next).seen.has(*id)));
}

#[test]
fn all_sealings_of_a_tip_have_one_id_which_no_other_thread_can_take() {
    let Pair { params, card, mut phone, mut rng, .. } = pair();
    let heading = phone.begin(Era::of(&params, NOW), 0, &mut rng);
    let stranger = Conversation::new(&Secret([4; 32]), card.mailbox, 0);
    let [first, second, forged] = [&phone, &phone, &stranger].map(|one| {
        let sealed = one.seal(&params, &card, heading, TEXT, &mut rng);
        assert_eq!(pair().open(&sealed).ids(MessageId::of(&sealed.bytes)), (sealed.id, None));
        sealed
    });
    assert!(first.bytes != second.bytes && first.id == second.id && first.id != forged.id);
}

#[test]
fn a_complaint_is_examined_once_and_its_finding_comes_back_though_answers_are_lost() {
    let params = Params::default();
    let complaint = Complaint {
        batch: BatchId::default(),
        hop: Hop::ENTRY,
        packet: vec![7; 3000],
        answer: vec![8; 596],
        secrets: vec![],
    };
    let (mut filing, mut docket, mut examined) =
        (Filing::new(&complaint, None), Docket::new(&params), Vec::new());
    let mut ask = |docket: &mut Docket, filing: &Filing| {
        docket.answer(filing.payload(&params), |name, whole| {
            examined.push((name, whole));
            None
        })
    };
    let mut progress = Vec::new();
    for _ in 0..5 {
        ask(&mut docket, &filing);
        progress.push(filing.take(&params, ask(&mut docket, &filing)));
    }
    assert_eq!(progress[2..], [Progress::Going, Progress::Pending, Progress::Pending]);
    assert_eq!(
        filing.clone().take(&params, ask(&mut Docket::new(&params), &filing)),
        Progress::Lost
    );
    let filed = (complaint, None);
    docket.settle(MessageId::of(&codec::bare(&filed)), &Finding::Convicted);
    assert_eq!(
        filing.take(&params, ask(&mut docket, &filing)),
        Progress::Found(Finding::Convicted)
    );
    assert_eq!(examined, [(MessageId::of(&codec::bare(&filed)), filed)]);
}

#[test]
fn a_complaint_that_is_sent_again_is_examined_again_only_if_no_record_was_found() {
    let (params, batch, hop) = (Params::default(), BatchId::default(), Hop::ENTRY);
    let (packet, answer, secrets) = (vec![7; 100], vec![], vec![]);
    let filing = Filing::new(&Complaint { batch, hop, packet, answer, secrets }, None);
    let mut docket = Docket::new(&params);
    let heard = [Finding::NoRecord, Finding::Convicted, Finding::NoFault].map(|found| {
        filing.clone().take(&params, docket.answer(filing.payload(&params), |_, _| Some(found)))
    });
    let expected = [Finding::NoRecord, Finding::Convicted, Finding::Convicted];
    assert_eq!(heard, expected.map(Progress::Found));
}

proptest! {
    #[test]
    fn a_payload_that_decodes_encodes_to_the_same_bytes(kind in 0u8..6, body in prop::collection::vec(0u8..2, 0..140)) {
        let mut padded = [&[kind][..], &body].concat();
        padded.resize(1000, 0);
        if let Some(mut again) = Payload::decode(&padded).map(|payload| payload.encode()) {
            again.resize(1000, 0);
            prop_assert_eq!(again, padded);
        }
    }

    #[test]
    fn no_answer_made_without_the_key_counts_for_anything(pieces in prop::collection::vec((any::<u8>(), 0u16..4, 0u16..4, any::<Vec<u8>>()), 0..20)) {
        let mut pair = pair();
        for (which, index, count, bytes) in pieces {
            let fragment = Fragment { name: MessageId::default(), piece: lanternwire_message::Piece { index, count, bytes } };
            prop_assert_eq!(pair.phone.take(Answer::Parcel { which, fragment }), Polled::Nothing);
            pair.tags(NOW);
        }
    }
}

/// Set `WRITE_VECTORS=1` to write the file instead, after a deliberate change of format.
#[test]
fn the_stored_vectors_are_what_this_code_makes() {
    let mut pair = pair();
    let text = TEXT.repeat(20);
    let tip = pair.write(&text).unwrap();
    let opened = pair.open(&tip);
    let parcel = pair.parcel(&opened.thread, &letter(tip.id));
    let mut answer = vec![0; pair.params.room_out()];
    pair.answer(&parcel).encode_into(&mut answer, &mut pair.rng);
    let payloads: Vec<_> = (tip.pieces().iter())
        .map(|piece| hex::encode(Payload::cell(pair.cell(piece), &mut pair.rng).encode()))
        .collect();
    let rejected = ["05", "0001", &format!("03{}00000100ffff0000", "00".repeat(16))];
    assert!(rejected.iter().all(|bad| Payload::decode(&hex::decode(bad).unwrap()).is_none()));
    let Params { room_in, room_out, keep_rounds, slot_rounds, .. } = pair.params;
    let made = json!({
        "network": pair.card.network, "mailbox": 9, "round": NOW,
        "room_in": room_in, "room_out": room_out, "keep_rounds": keep_rounds,
        "slot_rounds": slot_rounds, "work_bits": 12,
        "reading_secret": hex::encode([2; 32]),
        "restore_secret": hex::encode([3; 32]),
        "thread_key": hex::encode(opened.thread.0.0),
        "tip": { "text": text, "nonce": opened.nonce, "name": tip.id, "payloads": payloads },
        "poll": hex::encode(pair.phone.poll(&pair.params, NOW, &mut pair.rng).encode()),
        "reply": { "text": "Thank you.", "id": MessageId([4; 16]), "answer": hex::encode(answer) },
        "rejected_payloads": rejected,
    });
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../vectors/messages.json");
    if std::env::var_os("WRITE_VECTORS").is_some() {
        std::fs::write(path, format!("{made:#}\n")).unwrap();
    }
    assert_eq!(serde_json::from_slice::<Value>(&std::fs::read(path).unwrap()).unwrap(), made);
}

#[test]
fn noise_is_polls_loops_and_cells_in_their_shares_and_its_cells_begin_as_true_ones_do() {
    let rng = &mut Rng::seed_from_u64(1);
    let noise = Payload::noise(&[true; 10_000], lanternwire_protocol::Share(100), rng);
    let cells = Vec::from_iter(noise.iter().filter_map(|one| match one {
        Payload::Cell { cell, .. } => Some(cell),
        _ => None,
    }));
    let loops = noise.iter().filter(|one| **one == Payload::Loop).count();
    assert!(cells.len().abs_diff(950) < 120 && loops.abs_diff(4050) < 200, "{loops} loops");
    let keys = std::collections::BTreeSet::from_iter(cells.iter().map(|cell| &cell.0[..32]));
    assert!(keys.len() == cells.len() && keys.iter().all(|key| key[31] < 0x80));
    let to_witnesses = Payload::noise(&[false; 100], lanternwire_protocol::Share::ALL, rng);
    assert!(to_witnesses.iter().all(|one| matches!(one, Payload::Poll(_))));
}
