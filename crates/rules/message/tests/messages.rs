//! Both ends of each exchange, with no mailbox between them, and the stored vectors.

use lanternwire_crypto::{Digest, HybridSecret, Rng, Secret};
use lanternwire_message::envelope::{Content, Envelope, MAX_PIECES, Piece, padded_len};
use lanternwire_message::*;
use lanternwire_protocol::{
    BatchId, Complaint, Finding, Hop, MailboxId, NewsroomCard, Params, Round, codec,
};
use proptest::prelude::{prop, prop_assert_eq, proptest};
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
        annex: None,
        desks: vec![],
        words: Default::default(),
    };
    let phone = Conversation::new(&Secret([3; 32]), mailbox, 0);
    Pair { params: Params::default(), reading, card, phone, rng: Rng::seed_from_u64(1) }
}

impl Pair {
    fn write(&mut self, text: &str) -> Result<SealedTip, BadText> {
        self.phone.write(&self.params, &self.card, NOW, text, &mut self.rng)
    }

    fn open(&self, sealed: &SealedTip) -> Tip {
        let whole = self.assemble(&sealed.pieces()).unseal().unwrap();
        Tip::decode(whole.content, &whole.plain).unwrap()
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

    fn table(&mut self, key: &ReplyKey, letters: &[Letter]) -> Table {
        let slips = Letter::file(letters, &LetterName::default().chain(letters));
        Table::build(&self.params, NOW, &[(key.clone(), slips)], 0, &mut self.rng)
    }
}

const NEWEST: Filed = Filed { under: LetterName::NEWEST, index: 0 };

fn reply_key(thread: u8, series: u16) -> ReplyKey {
    ThreadKey(Secret([thread; 32])).reply_key(series)
}

fn read(table: &Table, key: &ReplyKey, filed: Filed, date: Date) -> Option<Slip> {
    let tag = key.tag(filed, date);
    key.open(tag, &table.look_up(tag))
}

fn letter(read: MessageId) -> Letter {
    Letter { read: vec![read.start()], reply: Some(Reply::new(MessageId([4; 16]), "Thank you.")) }
}

#[test]
fn tips_of_every_length_come_whole_out_of_their_cells_and_one_too_long_is_refused() {
    let mut pair = pair();
    for (len, count) in [(1, 2), (900, 2), (1043, 2), (1044, 3), (MAX_TEXT, 59)] {
        let tip = pair.write(&dense_text(len)).unwrap();
        assert_eq!((tip.pieces().len(), SealedTip::pieces_for(len)), (count, count));
        let mut cells = Vec::from_iter(tip.pieces().iter().map(|piece| pair.cell(piece)));
        let payload = Payload::cell(cells[0].clone(), &mut pair.rng).encode();
        assert_eq!(payload.len(), pair.params.room_in());
        cells.sort();
        let pieces = Cell::open_all(&pair.reading, &pair.card.network, pair.card.mailbox, &cells);
        let whole = pair.assemble(&Vec::from_iter(pieces.into_iter().flatten())).unseal().unwrap();
        assert_eq!(
            (whole.name, Tip::decode(whole.content, &whole.plain).unwrap().text.len()),
            (tip.id, len)
        );
    }
    assert_eq!(pair.write(&"x".repeat(MAX_TEXT + 1)), Err(BadText::TooLong(MAX_TEXT + 1)));
    assert!(SealedTip::pieces_for(MAX_TEXT + 4 * Seen::MOST + 16) <= MAX_PIECES);
}

#[test]
fn prose_is_compressed_in_tips_and_in_replies() {
    let prose =
        &include_str!("../../../../LICENSE").split_whitespace().collect::<Vec<_>>().join(" ");
    let (mut pair, tip) = (pair(), &prose[..4000]);
    let sealed = pair.write(tip).unwrap();
    assert_eq!((sealed.pieces().len(), SealedTip::pieces_of(&tip.into())), (3, 3));
    assert!(pair.open(&sealed).text == tip && SealedTip::pieces_for(tip.len()) == 5);

    let letters = [Letter { reply: Some(Reply::new(sealed.id, &prose[..1000])), read: vec![] }];
    let slips = Letter::file(&letters, &LetterName::default().chain(&letters));
    assert_eq!((slips.len(), slips[0].1.reply_id()), (2, Some(sealed.id)));
    assert_eq!(Letter::join(slips.iter().map(|(_, slip)| slip)).as_ref(), letters.first());
}

#[test]
fn a_text_that_would_expand_past_the_limit_is_refused() {
    for (len, opens) in [(MAX_TEXT, true), (MAX_TEXT + 1, false), (8 << 20, false)] {
        let (mut pair, text) = (pair(), "x".repeat(len));
        let heading = pair.phone.begin(Era(1), 1, &mut pair.rng);
        let tip = pair.phone.seal(&pair.params, &pair.card, heading, &text, &mut pair.rng);
        let whole = pair.assemble(&tip.pieces()).unseal().unwrap();
        assert_eq!(Tip::decode(whole.content, &whole.plain).is_some(), opens);

        let letters = [Letter { reply: Some(Reply::new(tip.id, &text)), read: vec![] }];
        let slips = Letter::file(&letters, &[LetterName([1; 4])]);
        assert_eq!(Letter::join(slips.iter().map(|(_, slip)| slip)).is_some(), opens);
    }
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
fn a_slip_is_found_under_each_of_its_dates_on_either_side_by_its_own_phone_alone() {
    let (mut pair, key, letter) = (pair(), reply_key(1, 0), letter(MessageId([1; 16])));
    let table = pair.table(&key, std::slice::from_ref(&letter));
    let mut tags = std::collections::BTreeSet::new();
    for date in Date::filed(&pair.params, NOW) {
        for tag in [Side::Present, Side::Former].map(|side| key.tag(NEWEST, date).on(side)) {
            assert_eq!(Letter::join(&key.open(tag, &table.look_up(tag))), Some(letter.clone()));
            tags.insert(tag);
        }
        let strangers = [reply_key(1, 1), reply_key(2, 0)];
        assert!(strangers.iter().all(|other| read(&table, other, NEWEST, date).is_none()));
    }
    assert_eq!(tags.len(), 2 * Date::FILED);
    let too_late = Date::day(&pair.params, NOW + 16 * pair.params.key_rounds);
    assert!(read(&table, &key, NEWEST, too_late).is_none());
}

#[test]
fn the_longest_letter_is_read_whole_by_way_of_a_newer_one() {
    let (mut pair, key) = (pair(), reply_key(1, 0));
    let reply = Reply {
        id: MessageId([6; 16]),
        text: dense_text(MAX_TEXT),
        earlier: Earlier::of([MessageId([5; 16]); Earlier::MOST]),
        posted: NOW,
        answers: Some(Answered::tip(1, MessageId([5; 16]))),
    };
    let longest = Letter { read: vec![[7; 4]; Letter::MAX_READ], reply: Some(reply) };
    let table = pair.table(&key, &[longest.clone(), letter(MessageId([1; 16]))]);
    let slip = |filed| read(&table, &key, filed, Date::day(&pair.params, NOW));
    let under = slip(NEWEST).unwrap().previous.unwrap();
    let slips = Vec::from_iter((0..).map_while(|index| slip(Filed { under, index })));
    assert_eq!((slips[0].reply_id(), slips[0].previous), (Some(MessageId([6; 16])), None));
    assert_eq!((usize::from(slips[0].count), Letter::join(&slips)), (slips.len(), Some(longest)));
}

#[test]
fn an_answer_that_is_altered_or_replayed_for_another_tag_does_not_open() {
    let (mut pair, key) = (pair(), reply_key(1, 0));
    let table = pair.table(&key, &[letter(MessageId([1; 16]))]);
    let [tag, other] = [Date::day, Date::period].map(|of| key.tag(NEWEST, of(&pair.params, NOW)));
    let [true_one, mut altered, mut salted] = [(); 3].map(|()| table.look_up(tag));
    (altered.rows[0], salted.salt.random[0]) = (!altered.rows[0], !salted.salt.random[0]);
    assert!(key.open(tag, &true_one).is_some() && key.open(other, &true_one).is_none());
    assert!(key.open(tag, &altered).is_none() && key.open(tag, &salted).is_none());
}

#[test]
fn no_row_comes_twice_in_two_tables_of_the_same_letters_nor_in_what_their_tags_find() {
    let (mut pair, key) = (pair(), reply_key(1, 0));
    let tables = [(); 2].map(|()| pair.table(&key, &[letter(MessageId([1; 16]))]));
    let mut bytes = Vec::new();
    for table in &tables {
        bytes.extend(&table.rows);
        let tags = Date::filed(&pair.params, NOW).map(|date| key.tag(NEWEST, date));
        bytes.extend(tags.flat_map(|tag| *table.look_up(tag).rows));
    }
    assert_eq!(std::collections::BTreeSet::from_iter(bytes.chunks(8)).len(), bytes.len() / 8);
}

#[test]
fn a_table_is_built_at_its_capacity_and_doubles_past_it() {
    let mut pair = pair();
    for len in [Table::MIN_LEN, 1 << 20] {
        for (more, expected) in [(0, len), (1, 2 * len)] {
            let slips = Letter::file(&[Letter::default()], &[LetterName([1; 4])]);
            let phone = |series| (reply_key(1, series as u16), slips.clone());
            let phones = Vec::from_iter((0..Table::capacity(len) + more).map(phone));
            assert_eq!(
                Table::build(&pair.params, NOW, &phones, 0, &mut pair.rng).rows.len(),
                expected
            );
        }
    }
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
}

/// Set `WRITE_VECTORS=1` to write the file instead, after a deliberate change of format.
#[test]
fn the_stored_vectors_are_what_this_code_makes() {
    let mut pair = pair();
    let text = TEXT.repeat(20) + &dense_text(1100);
    let tip = pair.write(&text).unwrap();
    let opened = pair.open(&tip);
    let key = opened.thread.reply_key(0);
    let reads = [Date::day, Date::period].map(|of| key.tag(NEWEST, of(&pair.params, NOW)));
    let mut answer = vec![0; pair.params.room_out()];
    Answer::Found(pair.table(&key, &[letter(tip.id)]).look_up(reads[0]))
        .encode_into(&mut answer, &mut pair.rng);
    let payloads: Vec<_> = (tip.pieces().iter())
        .map(|piece| hex::encode(Payload::cell(pair.cell(piece), &mut pair.rng).encode()))
        .collect();
    let long =
        [Letter { reply: Some(Reply::new(MessageId([4; 16]), &TEXT.repeat(20))), read: vec![] }];
    let slips = Letter::file(&long, &LetterName::default().chain(&long));
    let rejected = ["05", "0001", &format!("03{}00000100ffff0000", "00".repeat(16))];
    assert!(rejected.iter().all(|bad| Payload::decode(&hex::decode(bad).unwrap()).is_none()));
    let Params { room_in, room_out, key_rounds, keep_rounds, slot_rounds, .. } = pair.params;
    let made = json!({
        "network": pair.card.network, "mailbox": 9, "round": NOW,
        "room_in": room_in, "room_out": room_out, "keep_rounds": keep_rounds,
        "key_rounds": key_rounds, "slot_rounds": slot_rounds, "work_bits": 12,
        "reading_secret": hex::encode([2; 32]),
        "restore_secret": hex::encode([3; 32]),
        "thread_key": hex::encode(opened.thread.0.0),
        "tip": { "text": text, "nonce": opened.nonce, "name": tip.id, "payloads": payloads },
        "reads": reads.map(|tag| hex::encode(Payload::Read(tag).encode())),
        "reply": { "text": "Thank you.", "id": MessageId([4; 16]), "answer": hex::encode(answer) },
        "compressed_letter": { "text": TEXT.repeat(20), "bytes": hex::encode(&slips[0].1.bytes) },
        "rejected_payloads": rejected,
    });
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../vectors/messages.json");
    if std::env::var_os("WRITE_VECTORS").is_some() {
        std::fs::write(path, format!("{made:#}\n")).unwrap();
    }
    assert_eq!(serde_json::from_slice::<Value>(&std::fs::read(path).unwrap()).unwrap(), made);
}

#[test]
fn noise_is_reads_and_cells_in_their_shares_and_its_cells_begin_as_true_ones_do() {
    let rng = &mut Rng::seed_from_u64(1);
    let noise = Payload::noise(&[true; 10_000], lanternwire_protocol::Share(100), rng);
    let cells = Vec::from_iter(noise.iter().filter_map(|one| match one {
        Payload::Cell { cell, .. } => Some(cell),
        _ => None,
    }));
    let reads = noise.iter().filter(|one| matches!(one, Payload::Read(_))).count();
    assert!(cells.len().abs_diff(1900) < 160 && cells.len() + reads == noise.len(), "{reads}");
    let keys = std::collections::BTreeSet::from_iter(cells.iter().map(|cell| &cell.0[..32]));
    assert!(keys.len() == cells.len() && keys.iter().all(|key| key[31] < 0x80));
    let to_witnesses = Payload::noise(&[false; 100], lanternwire_protocol::Share::ALL, rng);
    assert!(to_witnesses.iter().all(|one| matches!(one, Payload::Read(_))));
}
