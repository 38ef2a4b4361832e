"""Tips and blanks as pieces, and pieces as cells (docs/spec/messages.md)."""

import os
from dataclasses import dataclass, field, replace
from random import SystemRandom

from . import hpke
from .codec import U64, digest, encode
from .messages import Cell, Tip, deflate

PIECE, MARKER, MOST_PIECES = 1152, 16, 64
ROOM = PIECE - MARKER
PLAIN, DEFLATED = 0, 2
ENVELOPE_INFO, CELL_INFO = b"lanternwire/1/envelope", b"lanternwire/1/cell"


@dataclass
class Envelope:
    """What is left of one. Its first piece is sent until it is stored."""

    mailbox: int
    pieces: list[bytes]
    # Whether it travels as cells, and not as bare tags.
    is_stored: bool = True
    is_opened: bool = False
    refusals: int = 0
    # The outbox's slots that it still lets pass.
    pause: int = 0
    padding: int = field(init=False)

    def __post_init__(self) -> None:
        real = len(self.pieces)
        self.padding = min(MOST_PIECES, int(real / (1 - SystemRandom().random()))) - real
        self.pieces += [os.urandom(PIECE) for _ in range(self.padding)]

    def note_stored(self) -> None:
        del self.pieces[0]
        self.is_opened, self.refusals = True, 0

    def note_refusal(self) -> None:
        self.pause = SystemRandom().randint(0, 4 << min(self.refusals, 9))
        self.refusals += 1


def marker(secret: bytes, index: int) -> bytes:
    return digest("marker", secret, bytes([index]))[:MARKER]


def seal(plain: bytes, reading_key: bytes, newsroom: bytes, content: int = PLAIN) -> list[bytes]:
    """The opener and the rest, without padding. With nothing to say, that is a blank's opener."""
    enc, context = hpke.x_wing_sender(reading_key, ENVELOPE_INFO + newsroom)
    body = context.seal(plain + bytes(-(len(plain) + 16) % ROOM)) if plain else b""
    chunks, secret = (
        [body[at : at + ROOM] for at in range(0, len(body), ROOM)],
        context.export(b"markers"),
    )
    mask = digest("count-mask", secret)[:16]
    masked = bytes([mask[0] ^ 1 + len(chunks), mask[1] ^ content]) + mask[2:]
    opener = enc + marker(secret, 0) + masked
    return [opener, *(marker(secret, at) + chunk for at, chunk in enumerate(chunks, 1))]


def seal_tip(tip: Tip, reading_key: bytes, newsroom: bytes, stamp: int = 0) -> list[bytes]:
    packed = deflate(tip.text)
    content, text = (DEFLATED, packed) if len(packed) < len(tip.text) else (PLAIN, tip.text)
    # It has no former name or rank.
    plain = encode(replace(tip, text=text)) + encode(stamp, U64) + bytes(9)
    return seal(plain, reading_key, newsroom, content)


def cell(piece: bytes, is_opener: bool, reading_key: bytes, newsroom: bytes) -> Cell:
    enc, context = hpke.curve_sender(reading_key, CELL_INFO + newsroom)
    return Cell(os.urandom(16), enc + context.seal(bytes([is_opener]) + piece))
