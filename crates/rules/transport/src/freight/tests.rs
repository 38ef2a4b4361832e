use lanternwire_crypto::merkle::Commitment;
use lanternwire_machine::{Input, NodeId};
use lanternwire_protocol::bulk::PIECE;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    Answers, BatchId, Delivery, Digest, Hop, Identity, Return, Round, Signed, WayBack, codec,
};

use super::*;

const NOW: Awake = Awake(Duration::ZERO);
const ROUND: Duration = Duration::from_secs(4);

fn sending<const N: usize>(lens: [usize; N]) -> ([Bytes; N], Outgoing) {
    let messages = lens.map(|len| (0..len).map(|n| (n % 251) as u8).collect::<Bytes>());
    let mut out = Outgoing::default();
    messages.iter().for_each(|one| out.push_long(one.clone(), NOW));
    (messages, out)
}

fn pieces(out: &mut Outgoing) -> Vec<(Mark, Bytes)> {
    let next = || match out.rank(Some(SIDES), true).map(|_| out.next(Some(SIDES), PIECE))? {
        (_, Frame::Piece(mark, piece), _) => Some((mark, piece)),
        _ => None,
    };
    std::iter::from_fn(next).collect()
}

/// The messages that these pieces make whole.
fn take(
    incoming: &mut Incoming,
    pieces: impl IntoIterator<Item = (Mark, Bytes)>,
) -> Result<Vec<Bytes>, BadPiece> {
    let mut inputs = Vec::new();
    for piece in pieces {
        incoming.receive(NodeId([0; 32]), piece, 2 * WINDOW, NOW, ROUND, &mut inputs)?;
    }
    let whole = |input| if let Input::Peer { bytes, .. } = input { Some(bytes) } else { None };
    Ok(inputs.into_iter().filter_map(whole).collect())
}

#[test]
fn pieces_in_any_order_make_the_message_and_the_sender_keeps_to_its_window() {
    let ((messages, mut out), mut incoming) = (sending([WINDOW + PIECE + 5]), Incoming::default());
    let mut whole = Vec::new();
    for count in [WINDOW / PIECE, 2] {
        let pieces = pieces(&mut out);
        assert_eq!(pieces.len(), count);
        whole = take(&mut incoming, pieces.into_iter().rev()).unwrap();
        assert_eq!(out.got(incoming.take_owed().unwrap(), NOW, ROUND).len(), 1);
    }
    assert!(whole == messages && out.is_empty() && incoming.held() == 0);
}

#[test]
fn a_message_follows_the_last_without_waiting_and_never_overtakes_it() {
    let ((messages, mut out), mut incoming) =
        (sending([PIECE + 1, 3 * PIECE, PIECE + 2]), Incoming::default());
    assert!(take(&mut incoming, pieces(&mut out).into_iter().rev()).unwrap() == messages);
    assert_eq!(out.got(incoming.take_owed().unwrap(), NOW, ROUND).len(), 3);
}

#[test]
fn dropping_a_message_that_has_begun_spoils_no_other() {
    let (([first, _], mut out), mut incoming) = (sending([PIECE + 1, WINDOW]), Incoming::default());
    take(&mut incoming, pieces(&mut out).into_iter().skip(1)).unwrap();
    assert_eq!(out.keep(1), 1);
    out.push_long(first.slice(1..), NOW);
    assert!(take(&mut incoming, pieces(&mut out)).unwrap() == [first.clone(), first.slice(1..)]);
}

#[test]
fn stragglers_from_an_earlier_try_are_ignored_and_the_third_try_is_the_last() {
    let ((messages, mut out), mut incoming) = (sending([PIECE + 1]), Incoming::default());
    let first = pieces(&mut out);
    assert!(!out.start_over());
    let second = pieces(&mut out);
    assert!(take(&mut incoming, [second[0].clone(), first[1].clone()]).unwrap().is_empty());
    assert!(take(&mut incoming, [second[1].clone()]).unwrap() == messages);
    assert!(!out.start_over() && pieces(&mut out).len() == 2 && out.start_over());
}

#[test]
fn a_piece_that_comes_twice_counts_once() {
    let ((messages, mut out), mut incoming) = (sending([2 * PIECE]), Incoming::default());
    let pieces = pieces(&mut out);
    let twice = [1, 1, 0, 0, 1, 2, 2].map(|at| pieces[at].clone());
    assert!(take(&mut incoming, twice).unwrap() == messages && incoming.held() == 0);
}

#[test]
fn a_numbered_message_counts_once_though_a_new_run_begins_between_its_copies() {
    let ((_, mut out), mut incoming) = (sending([2 * PIECE]), Incoming::default());
    assert!(incoming.is_new(7));
    take(&mut incoming, pieces(&mut out)).unwrap();
    assert_eq!([7, 6, 8].map(|number| incoming.is_new(number)), [false, false, true]);
}

#[test]
fn pieces_that_break_a_rule_are_refused() {
    let bytes = Bytes::from(vec![0; PIECE + 1]);
    for pieces in [
        vec![(2 * WINDOW + 1, 0, PIECE)],
        vec![(2 * WINDOW, WINDOW, PIECE)],
        vec![(2 * WINDOW, 0, PIECE + 1)],
        vec![(PIECE, 0, 0)],
        vec![(5, 0, 6)],
        vec![(9, 0, 5), (10, 5, 4)],
        vec![(9, 0, 5), (9, 4, 5)],
        vec![(9, 5, 4), (9, 5, 3)],
        (1..WINDOW / PIECE + 2).map(|at| (WINDOW, at, PIECE)).collect(),
        (1..5000).map(|at| (WINDOW, at, 1)).collect(),
    ] {
        let piece = |(len, at, size): (usize, usize, usize)| {
            (Mark { run: 0, at: at as u64, len: len as u64 }, bytes.slice(..size))
        };
        assert!(take(&mut Incoming::default(), pieces.into_iter().map(piece)).is_err());
    }
}

#[test]
fn an_old_round_goes_ahead_of_later_ones_that_have_not_begun() {
    let (none, me) = (Commitment::of(&[]), Identity::from_seed([1; 32]));
    let answers = |round| {
        let batch = BatchId { round: Round(round), ..BatchId::default() };
        let returned = Return {
            batch,
            hop: Hop::EXIT,
            boot: Default::default(),
            receipt: Digest::default(),
            onward: Digest::default(),
            failed: Vec::new(),
            answers_in: none,
            answers_out: none,
        };
        let mailbox = Default::default();
        let delivery =
            Delivery { batch, mailbox, receipt: Digest::default(), packets: none, answers: none };
        let deliveries = vec![Signed::new(delivery, &me); round as usize % 2];
        let back =
            WayBack { deliveries, returns: vec![Signed::new(returned, &me)], lists: Vec::new() };
        codec::encode(&Message::Answers(Answers { back, answers: vec![0; 2 * PIECE].into() }))
    };
    let (mut out, mut incoming) = (Outgoing::default(), Incoming::default());
    [8, 9, 10].into_iter().for_each(|round| out.push_long(answers(round), NOW));
    let (_, Frame::Piece(mark, begun), _) = out.next(Some(SIDES), PIECE) else { panic!() };
    [7, 6, 9].into_iter().for_each(|round| out.push_long(answers(round), NOW));
    let mut whole = take(&mut incoming, [(mark, begun)]).unwrap();
    while !out.is_empty() {
        whole.extend(take(&mut incoming, pieces(&mut out)).unwrap());
        out.got(incoming.take_owed().unwrap(), NOW, ROUND);
    }
    assert!(whole == [8, 6, 7, 9, 9, 10].map(answers));
}
