"""Checks packets.json with the steps of docs/spec/packets.md and none of the Rust code."""

import hashlib
import hmac
import json
import struct
from pathlib import Path

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.mlkem import MLKEM768PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM, AESGCMSIV

unhex = bytes.fromhex
BASE = b"\x09" + bytes(31)


def digest(label, data):
    return hashlib.sha256(bytes([len(label)]) + label + data).digest()


def x25519(secret, point):
    """Raises ValueError for a point of low order."""
    peer = X25519PublicKey.from_public_bytes(point)
    return X25519PrivateKey.from_private_bytes(secret).exchange(peer)


def extract(suite, salt, label, ikm):
    return hmac.digest(salt, b"HPKE-v1" + suite + label + ikm, "sha256")


def expand(suite, prk, label, info, n=32):
    message = struct.pack(">H", n) + b"HPKE-v1" + suite + label + info + b"\x01"
    return hmac.digest(prk, message, "sha256")[:n]


def schedule(kem, shared, info):
    """A layer's cipher, nonce and answer key."""
    suite = b"HPKE" + struct.pack(">HHH", kem, 1, 2)
    context = b"\0" + extract(suite, b"", b"psk_id_hash", b"")
    context += extract(suite, b"", b"info_hash", info)
    secret = extract(suite, shared, b"secret", b"")
    return (
        AESGCM(expand(suite, secret, b"key", context)),
        expand(suite, secret, b"base_nonce", context, 12),
        expand(suite, expand(suite, secret, b"exp", context), b"sec", b"answer"),
    )


class Journey:
    def __init__(self, vector):
        batch = vector["batch"]
        self.batch = struct.pack(
            "<32sQ32sHQ",
            unhex(batch["network"]),
            batch["epoch"],
            unhex(batch["directory"]),
            batch["cascade"],
            batch["round"],
        )
        self.mailboxes, self.mailbox = vector["mailboxes"], vector["mailbox"]
        self.links = [{key: unhex(text) for key, text in link.items()} for link in vector["links"]]

    def relay_layer(self, hop, enc, dh):
        kem, mix_key = b"KEM\x00\x20", self.links[hop]["public_key"]
        shared = expand(kem, extract(kem, b"", b"eae_prk", dh), b"shared_secret", enc + mix_key)
        info = b"lanternwire/1/layer" + self.batch + struct.pack("<BH", hop, self.mailboxes)
        return schedule(0x0020, shared, info)

    def wrap(self, hop, inner):
        secret, mix_key = self.links[hop]["ephemeral_secret"], self.links[hop]["public_key"]
        enc = x25519(secret, BASE)
        cipher, nonce, _ = self.relay_layer(hop, enc, x25519(secret, mix_key))
        return enc + cipher.encrypt(nonce, inner, None)

    def peel(self, link, packet):
        """The inner packet and the answer key, or None."""
        try:
            return self.open(packet) if link == 5 else self.peel_hop(link, packet)
        except (InvalidTag, ValueError):
            return None

    def peel_hop(self, hop, packet):
        dh = x25519(self.links[hop]["secret_key"], packet[:32])
        cipher, nonce, answer_key = self.relay_layer(hop, packet[:32], dh)
        inner = cipher.decrypt(nonce, packet[32:], None)
        if hop == 4 and (len(inner) < 2 or int.from_bytes(inner[:2], "big") >= self.mailboxes):
            return None
        return inner, answer_key

    def open(self, packet):
        if packet[:2] != struct.pack(">H", self.mailbox):
            return None
        seeds = hashlib.shake_256(self.links[5]["secret_key"]).digest(96)
        ss_m = MLKEM768PrivateKey.from_seed_bytes(seeds[:64]).decapsulate(packet[2:1090])
        ct_x, pk_x = packet[1090:1122], self.links[5]["public_key"][1184:]
        parts = ss_m + x25519(seeds[64:], ct_x) + ct_x + pk_x + unhex("5c2e2f2f5e5c")
        info = b"lanternwire/1/mailbox" + self.batch + struct.pack("<H", self.mailbox)
        cipher, nonce, answer_key = schedule(0x647A, hashlib.sha3_256(parts).digest(), info)
        return cipher.decrypt(nonce, packet[1122:], None), answer_key

    def open_answer(self, answer):
        """The mailbox's answer, or the number of the first damaged layer."""
        for layer, link in enumerate(self.links):
            try:
                answer = AESGCMSIV(link["answer_key"]).decrypt(bytes(12), answer, None)
            except InvalidTag:
                return layer
        return answer


def parents(level, nodes):
    pairs = (b"".join(nodes[i : i + 2]) for i in range(0, len(nodes), 2))
    return [digest(b"lanternwire node", bytes([level]) + pair) for pair in pairs]


def climb(count, run, start=0, siblings=b""):
    """The root that a run and its siblings lead to, or None."""
    left = [siblings[i : i + 32] for i in range(0, len(siblings), 32)]
    width, level = count, 0
    if start + len(run) > count:
        return None
    while width > 1:
        end = start + len(run)
        before, after = start % 2, int(end % 2 and end < width)
        if len(left) < before + after:
            return None
        run, left = left[:before] + run + left[before : before + after], left[before + after :]
        level += 1
        run, start, width = parents(level, run), start // 2, (width + 1) // 2
    return None if left else digest(b"lanternwire root", struct.pack("<I", count) + b"".join(run))


def check_tree(tree):
    count, root = len(tree["leaves"]), unhex(tree["root"])
    assert climb(count, [unhex(leaf) for leaf in tree["leaves"]]) == root

    def place(run, path):
        first, siblings = struct.unpack_from("<II", path)
        assert len(path) == 8 + 32 * siblings and climb(count, run, first, path[8:]) == root
        return first

    for case in tree["paths"]:
        place([unhex(leaf) for leaf in case["leaves"]], unhex(case["path"]))
    for case in tree["absences"]:
        missing, rest, sides = unhex(case["digest"]), unhex(case["absence"]), []
        for _ in range(2):
            sides.append(rest[1:33] if rest[0] else None)
            rest = rest[33 if rest[0] else 1 :]
        (below, above), run = sides, [side for side in sides if side]
        first = place(run, rest)
        assert below < missing if below else first == 0
        assert missing < above if above else first + len(run) == count


def main():
    vectors = json.loads(Path(__file__).with_suffix(".json").read_text())
    vector = vectors["journey"]
    journey = Journey(vector)
    inner, answer = unhex(vector["payload"]).ljust(vector["room_in"], b"\0"), unhex(vector["answer"])
    assert journey.open_answer(journey.links[0]["answer"]) == answer
    for number, link in reversed(list(enumerate(journey.links))):
        packet = link["packet"]
        assert journey.peel(number, packet) == (inner, link["answer_key"])
        assert number == 5 or journey.wrap(number, inner) == packet
        inner, answer = packet, AESGCMSIV(link["answer_key"]).encrypt(bytes(12), answer, None)
        name = digest(b"lanternwire/1/packet", packet)
        assert link["packet_digest"] == (packet[:2] + name[2:] if number == 5 else name)
        assert link["answer"] == answer
        assert link["answer_digest"] == digest(b"lanternwire/1/answer", answer)
    for case in vectors["bad_packets"]:
        assert journey.peel(case["link"], unhex(case["packet"])) is None, case["why"]
    for case in vectors["bad_answers"]:
        assert journey.open_answer(unhex(case["answer"])) == case["damaged_layer"]
    for tree in vectors["trees"]:
        check_tree(tree)
    print("The packet vectors hold.")


if __name__ == "__main__":
    main()
