"""Builds and peels packets, and opens their answers (docs/spec/packets.md)."""

import os
from contextlib import suppress
from dataclasses import dataclass

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCMSIV

from . import hpke
from .codec import U16, U64, Bytes32, Invalid, digest, encode, require
from .merkle import Hashing, keyed

HOPS = 5
EXIT = HOPS - 1
GROUPS, CASCADE_BITS = 6, 13
RULES = FIRST, SECOND, THIRD, FOURTH, FIFTH, CURRENT = 1, 2, 3, 4, 5, 6


@dataclass(frozen=True)
class BatchId:
    network: bytes
    epoch: int
    directory: bytes
    cascade: int
    round: int
    part: int = 0

    Encoded = tuple[Bytes32, U64, Bytes32, U16, U64]

    def packed(self) -> Encoded:
        strand = self.part << CASCADE_BITS | self.cascade
        return self.network, self.epoch, self.directory, strand, self.round

    @staticmethod
    def unpacked(network: bytes, epoch: int, directory: bytes, strand: int, at: int) -> "BatchId":
        part, cascade = divmod(strand, 1 << CASCADE_BITS)
        return BatchId(network, epoch, directory, cascade, at, part)


class Damaged(Invalid):
    def __init__(self, layer: int) -> None:
        super().__init__(f"the answer is damaged at layer {layer}")
        self.layer = layer


@dataclass(frozen=True)
class Layer:
    """One relay's layer of one batch. Its methods give the other packet and the answer key."""

    batch: BatchId
    hop: int
    mix_key: bytes
    mailboxes: int

    def wrap(self, inner: bytes, ephemeral: bytes) -> tuple[bytes, bytes]:
        enc = hpke.public_key(ephemeral)
        context = self._context(hpke.exchange(ephemeral, self.mix_key), enc)
        return enc + context.seal(inner), context.export(b"answer")

    def peel(self, packet: bytes, mix_secret: bytes) -> tuple[bytes, bytes]:
        """Peels as the relay does."""
        require(len(packet) >= 48, "the packet is too short")
        dh = hpke.exchange(mix_secret, packet[:32])
        require(dh != hpke.LOW_ORDER, "the ephemeral value has low order")
        return self._open(packet, dh)

    def peel_revealed(self, packet: bytes, ephemeral: bytes) -> tuple[bytes, bytes]:
        """Peels as a judge does, with the sender's secret."""
        require(hpke.public_key(ephemeral) == packet[:32], "the secret is not this packet's")
        return self._open(packet, hpke.exchange(ephemeral, self.mix_key))

    def _open(self, packet: bytes, dh: bytes) -> tuple[bytes, bytes]:
        context = self._context(dh, packet[:32])
        inner = context.open(packet[32:])
        if self.hop == EXIT:
            require(len(inner) >= 2 and mailbox_of(inner) < self.mailboxes, "no such mailbox")
        return inner, context.export(b"answer")

    def _context(self, dh: bytes, enc: bytes) -> hpke.Context:
        place = encode(self.batch) + bytes([self.hop]) + encode(self.mailboxes, U16)
        return hpke.x25519_context(dh, enc, self.mix_key, b"lanternwire/1/layer" + place)


@dataclass(frozen=True)
class Sent:
    """A packet on link 0, and the keys of its answer from the entry's to the mailbox's."""

    packet: bytes
    answer_keys: list[bytes]

    @property
    def token(self) -> bytes:
        """What the entry shows once it has opened its layer."""
        return digest("taken", self.answer_keys[0])[:16]

    def stamp(self, parts: int) -> bytes:
        """Tells the entry how many parts the round was taken to have."""
        return digest("stamp", self.token, bytes([parts]))[:8]

    def open(self, answer: bytes, failed: list[int]) -> bytes:
        for layer, key in enumerate(self.answer_keys):
            opened = open_answer(key, answer, failed)
            if opened is None:
                raise Damaged(layer)
            answer = opened
        return answer


def build(layers: list[Layer], mailbox: int, mailbox_key: bytes, padded_payload: bytes) -> Sent:
    enc, context = hpke.curve_sender(mailbox_key, _mailbox_info(layers[0].batch, mailbox))
    packet = mailbox.to_bytes(2, "big") + enc + context.seal(padded_payload)
    keys = [context.export(b"answer")]
    for layer in reversed(layers):
        secret = bound_secret(os.urandom(16), packet_digest(layer.hop + 1, packet))
        packet, key = layer.wrap(packet, secret)
        keys.insert(0, key)
    return Sent(packet, keys)


def bound_secret(salt: bytes, inner_digest: bytes) -> bytes:
    """A relay layer's ephemeral secret. With no other kind can its sender convict a relay."""
    return salt + digest("ephemeral", salt, inner_digest)[:16]


def open_at_mailbox(
    batch: BatchId, mailbox: int, seed: bytes, packet: bytes
) -> tuple[bytes, bytes]:
    """The payload and the answer key."""
    require(mailbox_of(packet) == mailbox, "the packet is for another mailbox")
    enc, sealed = packet[2:34], packet[34:]
    context = hpke.curve_recipient(seed, enc, _mailbox_info(batch, mailbox))
    return context.open(sealed), context.export(b"answer")


def _mailbox_info(batch: BatchId, mailbox: int) -> bytes:
    return b"lanternwire/1/mailbox" + encode(batch) + encode(mailbox, U16)


def mailbox_of(last_packet: bytes) -> int:
    return int.from_bytes(last_packet[:2], "big")


def open_answer(key: bytes, answer: bytes, failed: list[int]) -> bytes | None:
    """A hop's seal covers its return's list of failed mailboxes. A mailbox's covers nothing."""
    for covered in (encode(failed, list[U16]), None):
        with suppress(InvalidTag):
            return AESGCMSIV(key).decrypt(bytes(12), answer, covered)
    return None


def packet_digest(link: int, packet: bytes, hashing: Hashing = keyed) -> bytes:
    whole = hashing("lanternwire/1/packet", b"", packet)
    return packet[:2] + whole[2:] if link == HOPS else whole


def answer_digest(answer: bytes, hashing: Hashing = keyed) -> bytes:
    return hashing("lanternwire/1/answer", b"", answer)
