"""The wire's values, read into plain objects. Nothing here checks anything but the encoding."""

import struct
from collections.abc import Callable
from types import SimpleNamespace
from typing import Any

HOPS = 5
CASCADES = 8192


class Broken(Exception):
    """Bytes or a claim that don't hold."""


def require(holds: object, otherwise: str) -> None:
    if not holds:
        raise Broken(otherwise)


class Value(SimpleNamespace):
    """A struct's fields by name, with its encoding as `raw`."""


class Reader:
    def __init__(self, data: bytes) -> None:
        self.data, self.at = data, 0

    def take(self, count: int) -> bytes:
        require(self.at + count <= len(self.data), "it is cut short")
        self.at += count
        return self.data[self.at - count : self.at]


Shape = Callable[[Reader], Any]


def fixed(count: int) -> Shape:
    return lambda reader: reader.take(count)


def number(size: int) -> Shape:
    return lambda reader: int.from_bytes(reader.take(size), "little")


U8, U16, U32, U64 = (number(size) for size in (1, 2, 4, 8))
KEY = DIGEST = fixed(32)


def many(item: Shape, count: int | None = None) -> Shape:
    return lambda reader: [item(reader) for _ in range(U32(reader) if count is None else count)]


def blob(reader: Reader) -> bytes:
    return reader.take(U32(reader))


def maybe(item: Shape) -> Shape:
    return lambda reader: item(reader) if U8(reader) else None


def record(**fields: Shape) -> Shape:
    def read(reader: Reader) -> Value:
        start = reader.at
        values = {name: shape(reader) for name, shape in fields.items()}
        return Value(**values, raw=reader.data[start : reader.at])

    return read


def extended(shape: Shape, rules: Callable[[Value], int], since: int, **fields: Shape) -> Shape:
    """A struct to which later rules add fields."""

    def read(reader: Reader) -> Value:
        value: Value = shape(reader)
        if rules(value) < since:
            return value
        more = record(**fields)(reader)
        return Value(**vars(value) | vars(more) | {"raw": value.raw + more.raw})

    return read


def choice(**variants: Shape | None) -> Shape:
    """Reads an enum as its variant's name and value."""

    def read(reader: Reader) -> tuple[str, Any]:
        index = U8(reader)
        require(index < len(variants), "an unknown variant")
        name, shape = list(variants.items())[index]
        return name, shape(reader) if shape else None

    return read


def signed(label: str, **fields: Shape) -> Shape:
    """Its `raw` is the signer and the body, which is what the signature covers."""
    shape = record(signer=KEY, **fields)
    return lambda reader: Value(**vars(shape(reader)), label=label, signature=reader.take(64))


def card_terms(reader: Reader) -> Value:
    """The top two bits of a card's work say that words about larger files, and recipients, follow."""
    flags, work_bits = divmod(U8(reader), 64)
    if reader.data.startswith(b"\xff" * 4, reader.at):
        generation = record(number=U32, signature=fixed(64))
        record(mark=U32, sole_from=U64, generation=maybe(generation))(reader)
    desks = many(KEY)(reader)
    hand_over = blob(reader) if flags & 2 else b""
    recipients = many(record(name=blob, about=blob))(reader) if flags & 1 else []
    return Value(work_bits=work_bits, desks=desks, hand_over=hand_over, recipients=recipients)


def founding_version(reader: Reader) -> int:
    """Any but the first follows four bytes of FF."""
    if not reader.data.startswith(b"\xff" * 4, reader.at):
        return 1
    version = reader.take(5)[4]
    require(version > 1, "only later versions are stated")
    return version


def decode(shape: Shape, message: bytes) -> Any:
    reader = Reader(message)
    require(U8(reader) == 1, "an unknown version")
    value = shape(reader)
    require(reader.at == len(message), "bytes are left over")
    return value


def batch_id(directory: Value, digest: bytes, cascade: int, round_: int, part: int) -> bytes:
    strand = cascade + CASCADES * part
    return struct.pack("<32sQ32sHQ", directory.network, directory.epoch, digest, strand, round_)


def read_batch(reader: Reader) -> Value:
    batch = record(network=DIGEST, epoch=U64, directory=DIGEST, strand=U16, round=U64)(reader)
    return Value(**vars(batch), part=batch.strand // CASCADES, cascade=batch.strand % CASCADES)


ADDRESS = record(host=blob, port=U16)
ENDPOINT = record(peers=ADDRESS, public_port=U16)
OLD_PARAMS = record(
    rules=U8,
    round_ms=U64,
    epoch_rounds=U64,
    lead_rounds=U64,
    slot_rounds=U64,
    lanes=U16,
    room_in=U16,
    room_out=U16,
    max_batch=U32,
    max_in_flight=U8,
    relay_loops=U16,
    witness_loops=U16,
    key_rounds=U64,
    list_rounds=U64,
    keep_rounds=U64,
)
PARAMS = extended(OLD_PARAMS, lambda params: params.rules, 3, least_line=U64)
PARAMS = extended(PARAMS, lambda params: params.rules, 5, stored_share=U16)
PARAMS = extended(PARAMS, lambda params: params.rules, 6, mailbox_cells=U32)
SEAT = signed(
    "seat", serial=U32, name=blob, authority=KEY, address=ADDRESS, witness=KEY, endpoint=ENDPOINT
)
NEWSROOM = record(name=blob, root=KEY, replicas=many(record(id=KEY, address=ADDRESS)))
GENESIS = record(
    genesis=record(
        version=founding_version,
        name=blob,
        start_ms=U64,
        params=PARAMS,
        seats=many(SEAT),
        beacon=blob,
        newsrooms=many(NEWSROOM),
        relays=many(record(id=KEY, operator=blob)),
    ),
    signatures=many(fixed(64)),
)
RELAY = record(id=KEY, mix_key=KEY, endpoint=ENDPOINT)
UNPLACED = record(id=KEY, endpoint=ENDPOINT)
OLD_DIRECTORY = record(
    network=DIGEST,
    epoch=U64,
    starts=U64,
    previous=DIGEST,
    record=DIGEST,
    seed=DIGEST,
    params=PARAMS,
    seats=many(SEAT),
    newsrooms=many(NEWSROOM),
    cascades=many(many(RELAY, HOPS)),
)
THIRD_DIRECTORY = extended(
    OLD_DIRECTORY, lambda one: one.params.rules, 3, unplaced=many(UNPLACED), term_seed=DIGEST
)
FOURTH_DIRECTORY = extended(
    THIRD_DIRECTORY, lambda one: one.params.rules, 4, outgoing=choice(Nobody=None, Seat=SEAT)
)
SIGNED_CHARTER = record(
    charter=record(
        serial=U32,
        previous=DIGEST,
        seats=many(record(root=KEY, serial=U32)),
        params=PARAMS,
        beacon=DIGEST,
        version=U8,
        expires=U64,
    ),
    signatures=many(record(root=KEY, signature=fixed(64))),
)
FIFTH_DIRECTORY = extended(
    FOURTH_DIRECTORY,
    lambda one: one.params.rules,
    5,
    holders=many(U8),
    closures=many(record(mailbox=U16, name=blob, ends=U64)),
    charters=many(SIGNED_CHARTER),
    former=many(SEAT),
)
SITE_LIST = record(
    signer=KEY, serial=U32, sites=many(record(address=ADDRESS, path=blob, key=maybe(KEY)))
)
CERTIFIED = record(
    directory=extended(
        FIFTH_DIRECTORY, lambda one: one.params.rules, 6, gateways=many(maybe(SITE_LIST))
    ),
    signatures=many(record(seat=U8, signature=fixed(64))),
)


def layer_key(reader: Reader) -> bytes:
    """An X25519 key after its mark, or at the end of an earlier release's X-Wing key."""
    return reader.take(32 if reader.take(2) == b"\xff\xff" else 1214)[-32:]


MAILBOX_KEY = signed(
    "mailbox-key", network=DIGEST, mailbox=U16, period=U64, serial=U32, key=layer_key
)
BUNDLE = record(
    keys=many(MAILBOX_KEY),
    cards=many(
        signed(
            "newsroom-card",
            network=DIGEST,
            mailbox=U16,
            serial=U32,
            reading_key=fixed(1216),
            lapses=U64,
            terms=card_terms,
        )
    ),
)

BATCH = read_batch
COMMITMENT = record(root=DIGEST, count=U32)
PATH = record(first=U32, siblings=many(DIGEST))
OWED = choice(Batch=None, Receipt=None, Return=None, Slice=U16, Step=U8)
BOOT = fixed(16)
RECEIPT = signed(
    "receipt",
    batch=BATCH,
    hop=U8,
    boot=BOOT,
    mix_key=KEY,
    mailboxes=U16,
    input=COMMITMENT,
    output=COMMITMENT,
)
DELIVERY = signed(
    "delivery", batch=BATCH, mailbox=U16, receipt=DIGEST, packets=COMMITMENT, answers=COMMITMENT
)
RETURN = signed(
    "return",
    batch=BATCH,
    hop=U8,
    boot=BOOT,
    receipt=DIGEST,
    onward=DIGEST,
    failed=many(U16),
    answers_in=COMMITMENT,
    answers_out=COMMITMENT,
)
OPENING = record(receipt=RECEIPT, packet=blob, path=PATH, secret=KEY)
PROOF = choice(
    Omission=record(opening=OPENING, below=maybe(DIGEST), above=maybe(DIGEST), path=PATH),
    Garbling=record(
        opening=OPENING,
        output=PATH,
        returned=RETURN,
        taken=DIGEST,
        taken_path=PATH,
        given=blob,
        given_path=PATH,
    ),
    ReceiptFork=many(RECEIPT, 2),
    ReturnFork=many(RETURN, 2),
)
TRAIL = record(
    batch=BATCH,
    receipts=many(RECEIPT),
    lists=many(many(DIGEST)),
    deliveries=many(DELIVERY),
    returns=many(RETURN),
    answers=many(many(DIGEST)),
)
WORD = choice(
    Notice=signed("notice", batch=BATCH, hop=U8, missing=OWED),
    Refusal=signed("refusal", batch=BATCH, hop=U8, reason=U8),
)
VERDICT = choice(
    Delivered=record(
        receipts=many(RECEIPT),
        packet=blob,
        accepted=PATH,
        secrets=many(KEY),
        delivery=DELIVERY,
        delivered=PATH,
    ),
    Returned=record(receipt=RECEIPT, returned=RETURN),
    Lie=PROOF,
    Doubled=many(RECEIPT, 2),
    # Only earlier releases gave this one, and a failed slice's, which is read from a trail here.
    Stalled=None,
    Steps=record(
        trail=TRAIL,
        word=maybe(WORD),
        seen=many(signed("seen", batch=BATCH, missing=U8)),
        heirs=many(SEAT),
    ),
)
NAME = fixed(8)
STATUS = record(time_ms=U64, epoch=U64, keys=NAME)
LISTINGS = many(record(epoch=U64, round=U64, closed=blob))
BULLETIN = signed("bulletin", time_ms=U64, epoch=U64, listings=LISTINGS, troubled=blob, keys=NAME)
BULLETINS = many(BULLETIN)
PLACARD = signed(
    "placard", batch=BATCH, says=choice(Open=record(parts=U8, room=U32), Closed=None, Full=None)
)
RESPONSE = choice(
    Status=STATUS,
    Present=record(
        status=STATUS,
        epoch=U64,
        bulletins=BULLETINS,
        placard=maybe(PLACARD),
        catalogue=maybe(record(directory=NAME, periods=many(NAME), cards=many(NAME))),
    ),
    Time=record(
        reading=signed("reading", network=DIGEST, nonce=fixed(16), status=STATUS),
        certificate=maybe(signed("gateway", network=DIGEST, gateway=KEY)),
        bulletins=BULLETINS,
    ),
    Directory=CERTIFIED,
    Delta=record(
        base=U64,
        rest=CERTIFIED,
        places=many(
            choice(
                Kept=record(first=U16, count=U8),
                Rekeyed=record(place=U16, key=KEY),
                New=RELAY,
                Unplaced=record(first=U16, count=U8),
                NewUnplaced=UNPLACED,
            )
        ),
    ),
    Keys=BUNDLE,
    Taken=fixed(16),
    Accepted=record(receipt=RECEIPT, path=PATH),
    Stopped=None,
    Answered=record(returned=RETURN, onward=many(RETURN), status=STATUS, answer=blob, path=PATH),
    Verdict=VERDICT,
    Trail=TRAIL,
    Document=blob,
    CaughtUp=many(KEY),
    Versions=many(record(server=KEY, version=U8)),
    Done=None,
    Declined=record(reason=U8, status=STATUS),
    Timestamps=record(signed=many(signed("timestamp", nonces=COMMITMENT, time_ms=U64)), path=PATH),
)

# The start of a document: all that comes before its reports.
DOCUMENT_HEAD = record(
    version=U8,
    certified=CERTIFIED,
    members=many(
        record(
            id=KEY,
            operator=blob,
            ticket=maybe(KEY),
            standing=choice(Unknown=None, Good=None, Suspended=U64, Expelled=U64),
            strikes=U8,
            judged=U64,
        )
    ),
    expulsions=many(record(relay=KEY, proof=PROOF)),
    cuts=many(record(ends=many(KEY, 2), epoch=U64, drawn=U8)),
)
