"""The Python client obeys every vector, and rejects what the vectors say must be rejected."""

import json
from dataclasses import replace
from types import SimpleNamespace
from typing import Any

import pytest
from lanternwire_client import envelopes, hpke, letters, messages, packet, wire
from lanternwire_client.codec import (
    U16,
    Invalid,
    decode,
    decode_file,
    decode_padded,
    digest,
    encode,
)
from lanternwire_client.documents import Certified, read_genesis
from lanternwire_client.lanes import Group, Ride, cascades_of, ride_cascade
from lanternwire_client.merkle import Absence, Path, commit
from lanternwire_client.packet import HOPS, BatchId, Damaged, Layer, Sent
from lanternwire_client.phone import Thread
from lanternwire_client.placards import Offer
from lanternwire_client.signed import verifies
from lanternwire_client.verdicts import verify_exhibit

from audit import formats
from audit.claims import is_signed
from support import ROOT

PROSE = {"name", "why", "result", "text", "messages", "relays"}


def unhex(value):
    if isinstance(value, dict):
        return {key: item if key in PROSE else unhex(item) for key, item in value.items()}
    if isinstance(value, list):
        return [unhex(item) for item in value]
    return bytes.fromhex(value) if isinstance(value, str) else value


def load(name):
    return unhex(json.loads((ROOT / "vectors" / f"{name}.json").read_text(encoding="utf-8")))


def flipped(data, at):
    return data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :]


PACKETS, EVIDENCE = load("packets"), load("evidence")
EXHIBITS = ["evidence", "proofs", "steps", *(f"exhibits/{release}" for release in "1234")]
JOURNEY = PACKETS["journey"]
LINKS, BATCH = JOURNEY["links"], BatchId(**JOURNEY["batch"])
LAYERS = [Layer(BATCH, hop, LINKS[hop]["public_key"], JOURNEY["mailboxes"]) for hop in range(HOPS)]
PAYLOAD = JOURNEY["payload"].ljust(JOURNEY["room_in"], b"\0")
SENT = Sent(LINKS[0]["packet"], [link["answer_key"] for link in LINKS])


def receive(link, data):
    secret = LINKS[link]["secret_key"]
    if link == HOPS:
        return packet.open_at_mailbox(BATCH, JOURNEY["mailbox"], secret, data)
    return LAYERS[link].peel(data, secret)


@pytest.mark.parametrize("verifier", [verifies, is_signed], ids=["client", "audit"])
def test_every_odd_signature_is_judged_by_the_stated_rule(verifier):
    cases = load("signatures")
    results = [verifier(case["id"], case["signature"], case["message"]) for case in cases]
    assert cases and results == [case["valid"] for case in cases]


@pytest.mark.parametrize("hop", range(HOPS))
def test_sender_relay_and_judge_agree_on_each_layer(hop):
    link, inner = LINKS[hop], LINKS[hop + 1]["packet"]
    secret, key = link["ephemeral_secret"], link["answer_key"]
    assert hpke.public_key(link["secret_key"]) == link["public_key"]
    assert secret == packet.bound_secret(secret[:16], LINKS[hop + 1]["packet_digest"])
    assert LAYERS[hop].wrap(inner, secret) == (link["packet"], key)
    assert receive(hop, link["packet"]) == (inner, key)
    assert LAYERS[hop].peel_revealed(link["packet"], secret) == (inner, key)


def test_the_mailbox_opens_the_journeys_packet():
    last = LINKS[HOPS]
    assert encode(BATCH) == JOURNEY["batch_bytes"]
    assert hpke.x_wing_public_key(last["secret_key"]) == last["public_key"]
    assert receive(HOPS, last["packet"]) == (PAYLOAD, last["answer_key"])


def test_a_fresh_packet_opens_under_the_journeys_keys():
    sent = packet.build(LAYERS, JOURNEY["mailbox"], LINKS[HOPS]["public_key"], PAYLOAD)
    data = sent.packet
    for link, expected in enumerate(sent.answer_keys):
        assert len(data) == len(LINKS[link]["packet"])
        data, key = receive(link, data)
        assert key == expected
    assert data == PAYLOAD


def test_answers_and_digests_match_on_every_link():
    for number, link in enumerate(LINKS):
        assert packet.packet_digest(number, link["packet"]) == link["packet_digest"]
        assert packet.answer_digest(link["answer"]) == link["answer_digest"]
        sent = Sent(b"", SENT.answer_keys[number:])
        assert sent.open(link["answer"], JOURNEY["failed"]) == JOURNEY["answer"]


def test_the_token_matches():
    assert SENT.token == JOURNEY["token"]


LANES, SAMPLES = load("lanes"), load("wire")["samples"]


@pytest.mark.parametrize("case", LANES["batches"])
def test_a_batchs_part_shares_its_cascades_number(case):
    batch, audits = BatchId(**case["batch"]), formats.BATCH(formats.Reader(case["bytes"]))
    assert encode(batch) == case["bytes"] and decode(case["bytes"], BatchId) == batch
    assert (audits.cascade, audits.part) == (batch.cascade, batch.part)


@pytest.mark.parametrize("case", LANES["orders"])
def test_each_group_has_its_cascade_and_its_understudy(case):
    params = SimpleNamespace(lanes=case["lanes"], slot_rounds=case["slot_rounds"])
    directory: Any = SimpleNamespace(seed=case["seed"], params=params)
    directory.cascades = range(case["cascades"])
    own = Group.of(case["number"])
    assert [[one.lane, one.index] for one in Group.of_slot(directory, case["number"])] == case[
        "slot"
    ]
    orders = [
        [*cascades_of(directory, Group(own.lane, index), case["round"])] for index in range(6)
    ]
    assert (orders, own.index) == (case["by_group"], case["group"])
    news = set(case["closed"]), set(case["troubled"])
    for rounds, by_draw in enumerate(case["rides"], 1):
        rides = (Ride(rounds, draw) for draw in range(len(by_draw)))
        taken = [ride_cascade(directory, own, case["round"], ride, *news) for ride in rides]
        assert taken == by_draw


def test_each_request_with_a_body_is_made_as_its_sample_is():
    submit, time = SAMPLES["request Submit"], SAMPLES["request Time"]
    assert wire.submit_request(decode(submit[2:], wire.Upload)).body == submit
    assert wire.time_request(time[2:]).body == time


def test_each_request_has_the_path_of_its_vector():
    vector = json.loads((ROOT / "vectors/http.json").read_text())
    network = bytes.fromhex(vector["network"])
    paths = {one["path"]: bytes.fromhex(one["request"]) for one in vector["requests"]}
    batch = BatchId(network, 3, b"\xcd" * 32, 12, 2701, 1)
    upload = wire.Upload(batch, wire.TryKind.OWN, b"packet")
    posts = [wire.submit_request(upload), wire.time_request(b"\5" * 16)]
    posts += [wire.timestamp_request(b"\5" * 16)]
    gets = [wire.KEYS, wire.NEWEST_DIRECTORY, wire.directory_after_request(7)]
    gets += [wire.collect_request(batch, b"\xef" * 32), wire.offer_request(2701, 12)]
    gets += [wire.PRESENT, wire.named_keys_request(b"\x0c" * 8)]
    gets += [wire.named_directory_request(b"\x1d" * 8, b"\x0b" * 8)]
    root = f"/v1/{network.hex()[:16]}/"
    assert [paths[root + one.path] for one in posts] == [one.body for one in posts]
    assert {root + one.path for one in gets} <= paths.keys()


@pytest.mark.parametrize("case", LANES["offers"])
def test_an_offer_fixes_each_groups_part(case):
    offer = decode(case["bytes"], Offer)
    assert [offer.part(group) for group in range(6)] == case["part_by_group"]


@pytest.mark.parametrize("name", [name for name in SAMPLES if name.startswith("response")])
def test_each_sample_response_is_read(name):
    sample = SAMPLES[name]
    assert formats.decode(formats.RESPONSE, sample)[0] == name.split()[1]
    if sample[1] in wire.RESPONSES:
        assert encode(wire.read_response(sample), wire.RESPONSES[sample[1]]) == sample[2:]


@pytest.mark.parametrize("bad", PACKETS["bad_packets"], ids=lambda bad: bad["why"])
def test_a_bad_packet_is_rejected(bad):
    link = bad["link"]
    with pytest.raises(Invalid):
        receive(link, bad["packet"])
    if link < HOPS:
        with pytest.raises(Invalid):
            LAYERS[link].peel_revealed(bad["packet"], LINKS[link]["ephemeral_secret"])


@pytest.mark.parametrize("bad", PACKETS["bad_answers"])
def test_damage_is_found_at_its_layer(bad):
    with pytest.raises(Damaged) as damage:
        SENT.open(bad["answer"], JOURNEY["failed"])
    assert damage.value.layer == bad["damaged_layer"]


@pytest.mark.parametrize("tree", PACKETS["trees"])
def test_paths_and_absences_hold_for_their_own_leaves_only(tree):
    commitment = commit(tree["leaves"])
    assert commitment.root == tree["root"]
    for case in tree["paths"]:
        path, leaves = decode(case["path"], Path), case["leaves"]
        assert path.places(leaves, commitment)
        assert not path.places([flipped(leaves[0], 0), *leaves[1:]], commitment)
        assert not Path(path.first + 1, path.siblings).places(leaves, commitment)
        assert not Path(path.first, [*path.siblings, bytes(32)]).places(leaves, commitment)
    for case in tree["absences"]:
        absence = decode(case["absence"], Absence)
        assert absence.excludes(case["digest"], commitment)
        assert not any(absence.excludes(leaf, commitment) for leaf in tree["leaves"])


@pytest.mark.parametrize(
    ("genesis", "exhibit"),
    [
        pytest.param(file["genesis"], exhibit, id=exhibit["name"])
        for file in map(load, EXHIBITS)
        for exhibit in file["exhibits"]
    ],
)
def test_an_exhibit_has_its_result(genesis, exhibit):
    try:
        outcome = verify_exhibit(exhibit["bytes"], read_genesis(genesis))
    except Invalid:
        assert exhibit["result"] is None
    else:
        conviction = outcome.offence and f"{outcome.offence} by {outcome.named[0].hex()}"
        assert exhibit["result"] == (conviction or outcome.kind)


def test_no_altered_genesis_is_accepted():
    for at in range(len(EVIDENCE["genesis"])):
        with pytest.raises(Invalid):
            read_genesis(flipped(EVIDENCE["genesis"], at))


MESSAGES = load("messages")
KEY, KEEP = MESSAGES["thread_key"], MESSAGES["keep_rounds"]
NEWSROOM = MESSAGES["network"] + encode(MESSAGES["mailbox"], U16)
READING_KEY = hpke.x_wing_public_key(MESSAGES["reading_secret"])


def unsealed(cells):
    """What the desk finds inside a compressed tip's cells, and its ciphertext's name."""
    seed, pieces = MESSAGES["reading_secret"], list[bytes]()
    for cell in cells:
        context = hpke.curve_recipient(seed, cell.sealed[:32], envelopes.CELL_INFO + NEWSROOM)
        plain = context.open(cell.sealed[32:])
        assert plain[0] == (not pieces)
        pieces.append(plain[1:])
    enc, info = pieces[0][: hpke.X_WING_ENC], envelopes.ENVELOPE_INFO + NEWSROOM
    context = hpke.x_wing_recipient(seed, enc, info)
    secret, pieces[0] = context.export(b"markers"), pieces[0][len(enc) :]
    assert all(piece.startswith(envelopes.marker(secret, at)) for at, piece in enumerate(pieces))
    unmasked = zip(pieces[0][16:], digest("count-mask", secret)[:16], strict=True)
    assert [a ^ b for a, b in unmasked] == [len(pieces), envelopes.DEFLATED] + [0] * 14
    body = b"".join(piece[16:] for piece in pieces[1:])
    tip = decode_padded(context.open(body), messages.Tip)
    return replace(tip, text=messages.inflate(tip.text)), digest("name", body)[:16]


def test_a_fresh_tip_holds_what_the_vectors_tip_does():
    vector, era = MESSAGES["tip"], MESSAGES["round"] // messages.era_rounds(KEEP)
    assert messages.thread_key(MESSAGES["restore_secret"], MESSAGES["mailbox"], 0) == KEY
    assert messages.find_nonce(KEY, NEWSROOM, MESSAGES["work_bits"]) == vector["nonce"]
    theirs = [decode(payload, messages.Payload) for payload in vector["payloads"]]
    assert unsealed(theirs)[1].hex() == vector["name"]
    tip = messages.Tip(KEY, vector["nonce"], era, 0, [], vector["text"].encode())
    pieces = enumerate(envelopes.seal_tip(tip, READING_KEY, NEWSROOM))
    ours = [envelopes.cell(piece, at == 0, READING_KEY, NEWSROOM) for at, piece in pieces]
    assert unsealed(ours)[0] == unsealed(theirs)[0] == tip


def test_a_compressed_letter_opens_and_no_text_expands_past_the_limit():
    vector = MESSAGES["compressed_letter"]
    posted = messages.read_letter(vector["bytes"]).posted
    assert posted and posted.reply.text == vector["text"]
    assert messages.inflate(messages.deflate(bytes(65536))) == bytes(65536)
    for packed in (messages.deflate(bytes(65537)), messages.deflate(bytes(999))[:-2], b"\x07"):
        with pytest.raises(Invalid):
            messages.inflate(packed)


def test_the_reads_match_and_the_first_ones_answer_holds_the_reply():
    key, now, reply = letters.ReplyKey(KEY), MESSAGES["round"], MESSAGES["reply"]
    calendar = letters.Calendar(MESSAGES["key_rounds"], MESSAGES["slot_rounds"])
    dates = calendar.filed(now, now)[0], calendar.period(now)
    tags = [key.tag(letters.NEWEST, 0, date) for date in dates]
    assert [encode(messages.Read(tag), messages.Payload) for tag in tags] == MESSAGES["reads"]
    found, forged = map(messages.read_answer, (reply["answer"], flipped(reply["answer"], 50)))
    assert isinstance(found, messages.Found) and isinstance(forged, messages.Found)
    assert key.open(tags[0], forged) is None and key.open(tags[1], found) is None
    slip = key.open(tags[0], found)
    assert slip and slip.count == 1
    letter = decode_padded(slip.data, messages.Letter)
    assert letter.posted.reply == messages.Reply(reply["id"], reply["text"])


def test_a_late_reply_goes_ahead_of_those_that_name_it():
    thread, ids = Thread(1), [bytes([written] * 16) for written in range(3)]
    for written in (2, 0, 1, 0):
        earlier = [id[:4] for id in ids[:written]]
        thread.add(messages.Reply(ids[written], str(written)), earlier, 9 - written)
    assert ([reply.text for reply in thread.replies], thread.awaited) == (["0", "1", "2"], [])


def test_a_reply_stands_after_the_last_message_that_its_writer_had_seen():
    thread, replies = Thread(1, tips=3), [messages.Reply(bytes([n] * 16), "") for n in range(2)]
    thread.add(replies[1], [replies[0].id[:4]], 0, messages.Answered(1, bytes(4)))
    thread.add(replies[0], [], 0, messages.Answered(0, bytes(4)))
    assert thread.arranged() == [1, replies[0], 2, replies[1], 3]


def test_replies_that_do_not_name_each_other_stand_in_the_order_of_their_posting():
    thread = Thread(1)
    for posted in (3, 1, 2, 0):
        thread.add(messages.Reply(bytes([posted] * 16), str(posted)), [], posted)
    assert [reply.text for reply in thread.replies] == ["1", "2", "3", "0"]


@pytest.mark.parametrize("payload", MESSAGES["rejected_payloads"])
def test_a_bad_payload_is_rejected(payload):
    with pytest.raises(Invalid):
        decode_padded(payload.ljust(MESSAGES["room_in"], b"\0"), messages.Payload)


def test_the_sample_delta_makes_the_last_sample_directory():
    *_, before, last = (decode_file(one, Certified) for one in load("wire")["directories"])
    delta: Any = wire.read_response(SAMPLES["response Delta"])
    assert delta.applied(before.directory) == last
    with pytest.raises(Invalid):
        delta.applied(replace(before.directory, cascades=[]))


def test_a_directory_with_newer_keys_displaces_one_by_retired_keys_whatever_its_epoch():
    last = decode_file(load("wire")["directories"][-1], Certified).directory

    def with_serials(epoch, serials):
        seats = [replace(last.seats[0], signer=bytes([at]) * 32) for at in range(len(serials))]
        seats = [
            replace(seat, body=replace(seat.body, serial=serial))
            for seat, serial in zip(seats, serials, strict=True)
        ]
        return replace(last, epoch=epoch, seats=seats, outgoing=None)

    real, earlier = with_serials(100, [1, 1, 1, 0]), with_serials(50, [1, 0, 0, 0])
    forged = with_serials(1_000_000, [0, 0, 0, 99])
    assert real.discredits(forged)
    assert not any([forged.discredits(real), earlier.discredits(real), real.discredits(earlier)])
