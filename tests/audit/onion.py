"""Packets, answers and Merkle trees, by `docs/spec/packets.md`."""

import hashlib
import hmac
import os
import struct
from contextlib import suppress
from dataclasses import dataclass

from blake3 import blake3
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.mlkem import MLKEM768PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM, AESGCMSIV

from .formats import HOPS, Broken, Value, require

BASE_POINT = b"\x09" + bytes(31)


def hashed(label: str, data: bytes) -> bytes:
    return hashlib.sha256(bytes([len(label)]) + label.encode() + data).digest()


def keyed(name: bytes, item: bytes) -> bytes:
    key = struct.pack("<28sI", name, len(item))
    return blake3(item.ljust((len(item) + 63) // 64 * 64, b"\0"), key=key).digest()


def packet_digest(link: int, packet: bytes) -> bytes:
    digest = keyed(b"lanternwire/1/packet", packet)
    return packet[:2] + digest[2:] if link == HOPS else digest


def answer_digest(answer: bytes) -> bytes:
    return keyed(b"lanternwire/1/answer", answer)


def root_of(count: int, run: list[bytes], path: Value | None = None) -> bytes:
    """The root above a run of leaves. Without a path, the run is the whole list."""
    start, siblings = (path.first, list(path.siblings)) if path else (0, [])
    require(start + len(run) <= count, "the run is outside its list")
    width, level = count, 0
    while width > 1:
        end = start + len(run)
        before, after = start % 2, int(end % 2 == 1 and end < width)
        require(len(siblings) >= before + after, "the path is too short")
        run = siblings[:before] + run + siblings[before : before + after]
        siblings, level = siblings[before + after :], level + 1
        pairs = (b"".join(run[at : at + 2]) for at in range(0, len(run), 2))
        run = [keyed(b"lanternwire node" + bytes([level]), pair) for pair in pairs]
        start, width = start // 2, (width + 1) // 2
    require(not siblings, "the path is too long")
    return hashed("lanternwire root", struct.pack("<I", count) + b"".join(run))


def require_placed(commitment: Value, run: list[bytes], path: Value | None = None) -> None:
    require(path or len(run) == commitment.count, "the list has the wrong length")
    require(root_of(commitment.count, run, path) == commitment.root, "it is not in the signed list")


def exchange(secret: bytes, point: bytes) -> bytes:
    peer = X25519PublicKey.from_public_bytes(point)
    return X25519PrivateKey.from_private_bytes(secret).exchange(peer)


def extract(suite: bytes, salt: bytes, label: bytes, material: bytes) -> bytes:
    return hmac.digest(salt, b"HPKE-v1" + suite + label + material, "sha256")


def expand(suite: bytes, key: bytes, label: bytes, info: bytes, size: int = 32) -> bytes:
    message = struct.pack(">H", size) + b"HPKE-v1" + suite + label + info + b"\x01"
    return hmac.digest(key, message, "sha256")[:size]


class Layer:
    """One HPKE context."""

    def __init__(self, kem: int, enc: bytes, shared: bytes, info: bytes) -> None:
        suite = b"HPKE" + struct.pack(">HHH", kem, 1, 2)
        context = b"\0" + extract(suite, b"", b"psk_id_hash", b"")
        context += extract(suite, b"", b"info_hash", info)
        secret = extract(suite, shared, b"secret", b"")
        self.enc, self.cipher = enc, AESGCM(expand(suite, secret, b"key", context))
        self.nonce = expand(suite, secret, b"base_nonce", context, 12)
        self.suite, self.exporter = suite, expand(suite, secret, b"exp", context)
        self.answer_key = self.export(b"answer")

    def export(self, label: bytes) -> bytes:
        return expand(self.suite, self.exporter, b"sec", label)

    def wrap(self, inner: bytes) -> bytes:
        return self.enc + self.cipher.encrypt(self.nonce, inner, None)

    def peel(self, packet: bytes) -> bytes:
        require(packet.startswith(self.enc), "the secret is another packet's")
        try:
            return self.cipher.decrypt(self.nonce, packet[len(self.enc) :], None)
        except InvalidTag:
            raise Broken("the packet doesn't peel") from None


def curve_layer(public: bytes, secret: bytes, info: bytes) -> Layer:
    kem, enc = b"KEM\x00\x20", exchange(secret, BASE_POINT)
    key = extract(kem, b"", b"eae_prk", exchange(secret, public))
    return Layer(0x0020, enc, expand(kem, key, b"shared_secret", enc + public), info)


def relay_layer(batch: bytes, hop: int, mailboxes: int, mix_key: bytes, secret: bytes) -> Layer:
    info = b"lanternwire/1/layer" + batch + struct.pack("<BH", hop, mailboxes)
    return curve_layer(mix_key, secret, info)


def bound_secret(salt: bytes, inner_digest: bytes) -> bytes:
    return salt + hashed("lanternwire/1/ephemeral", salt + inner_digest)[:16]


def mailbox_layer(batch: bytes, mailbox: int, key: bytes) -> Layer:
    info = b"lanternwire/1/mailbox" + batch + struct.pack("<H", mailbox)
    return curve_layer(key, os.urandom(32), info)


def hybrid_layer(key: bytes, info: bytes) -> Layer:
    secret, curve_key = os.urandom(32), key[1184:]
    lattice, sealed = MLKEM768PublicKey.from_public_bytes(key[:1184]).encapsulate()
    point = exchange(secret, BASE_POINT)
    parts = lattice + exchange(secret, curve_key) + point + curve_key + b"\\.//^\\"
    return Layer(0x647A, sealed + point, hashlib.sha3_256(parts).digest(), info)


def open_answer(key: bytes, answer: bytes, failed: list[int]) -> bytes | None:
    for listed in (struct.pack(f"<I{len(failed)}H", len(failed), *failed), b""):
        with suppress(InvalidTag):
            return AESGCMSIV(key).decrypt(bytes(12), answer, listed)
    return None


@dataclass
class Loop:
    """What a sender keeps of a packet: its digest and its answer's key on each of six links."""

    batch: bytes
    mailbox: int
    digests: list[bytes]
    answer_keys: list[bytes]

    def token(self) -> bytes:
        return hashed("lanternwire/1/taken", self.answer_keys[0])[:16]

    def is_answered_by(self, answer: bytes, failed: list[int]) -> bool:
        """Only the mailbox can make an answer that opens to the last layer."""
        inner: bytes | None = answer
        for key in self.answer_keys:
            inner = None if inner is None else open_answer(key, inner, failed)
        return inner is not None


def build(batch: bytes, directory: Value, cascade: int, key: Value) -> tuple[Loop, bytes]:
    """A fresh loop to the mailbox whose key is given, and its packet for the entry."""
    layer = mailbox_layer(batch, key.mailbox, key.key)
    room = max(directory.params.room_in, 1218)
    packet = struct.pack(">H", key.mailbox) + layer.wrap(bytes(room))
    loop = Loop(batch, key.mailbox, [packet_digest(HOPS, packet)], [layer.answer_key])
    mailboxes = len(directory.holders)
    for hop, relay in reversed(list(enumerate(directory.cascades[cascade]))):
        secret = bound_secret(os.urandom(16), loop.digests[0])
        layer = relay_layer(batch, hop, mailboxes, relay.mix_key, secret)
        packet = layer.wrap(packet)
        loop.digests.insert(0, packet_digest(hop, packet))
        loop.answer_keys.insert(0, layer.answer_key)
    return loop, packet
