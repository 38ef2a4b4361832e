"""Checks messages.json with the steps of docs/spec/messages.md and none of the Rust code."""

import json
import struct
from pathlib import Path

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from packets import BASE, digest, expand, extract, schedule, unhex, x25519

V = json.loads(Path(__file__).with_name("messages.json").read_text(encoding="utf-8"))
NEWSROOM = unhex(V["network"]) + struct.pack("<H", V["mailbox"])
ERA_ROUNDS = -(-V["keep_rounds"] // 6)
ERA = V["round"] // ERA_ROUNDS


def h(label, data):
    return digest(b"lanternwire/1/" + label, data)


def string(text):
    return struct.pack("<I", len(text.encode())) + text.encode()


def check_tip(key):
    tip, room = V["tip"], V["room_in"] - 25
    puzzle = h(b"puzzle", key + NEWSROOM)[:16]
    work = int.from_bytes(h(b"work", puzzle + struct.pack("<Q", tip["nonce"])), "big")
    assert work >> (256 - V["work_bits"]) == 0

    sealed, count = b"", len(tip["payloads"])
    for index, payload in enumerate(map(unhex, tip["payloads"])):
        assert payload[:25] == b"\x01" + unhex(tip["name"]) + struct.pack("<HHI", index, count, room)
        sealed += payload[25:]
    assert h(b"name", sealed)[:16] == unhex(tip["name"])

    secret, enc, kem = unhex(V["reading_secret"]), sealed[:32], b"KEM\x00\x20"
    prk = extract(kem, b"", b"eae_prk", x25519(secret, enc))
    shared = expand(kem, prk, b"shared_secret", enc + x25519(secret, BASE))
    cipher, nonce, _ = schedule(0x0020, shared, b"lanternwire/1/tip" + NEWSROOM)
    plain = key + struct.pack("<QQI", tip["nonce"], ERA, 0) + b"\x00" + string(tip["text"])
    assert cipher.decrypt(nonce, sealed[32:], None) == plain.ljust(count * room - 48, b"\x00")


def tag(key, era, number):
    first, now = era * ERA_ROUNDS // 64, V["round"] // 64
    seed = h(b"slot-seed", key + struct.pack("<QI", era, number))
    for _ in range(now // 128 - first // 128):
        seed = h(b"tag-outer", seed)
    inner = h(b"tag-inner", seed)
    for _ in range(now % 128):
        inner = h(b"tag-step", inner)
    return h(b"tag", inner)[:16]


def check_reply(key):
    eras = sorted(range(ERA - 6, ERA + 1), key=lambda era: era % 7)
    assert unhex(V["poll"]) == b"\x02" + b"".join(tag(key, era, 0) for era in eras) + bytes(3)

    reply = V["reply"]
    answer = unhex(reply["answer"])
    kind, which, name, index, count, length = struct.unpack_from("<BB16sHHI", answer, 8)
    assert (kind, which, index, count, length) == (2, ERA % 7, 0, 1, V["room_out"] - 34)
    check, chunk, slot = answer[34:42], answer[42:], struct.pack("<QI", ERA, 0)
    assert name[:4] == struct.pack("<I", ERA)
    piece = struct.pack("<HHI", index, count, len(chunk)) + chunk
    assert check == h(b"piece-check", key + slot + name + piece)[:8]
    plain = AESGCM(h(b"letter-key", key)).decrypt(name[4:], chunk, slot)
    letter = struct.pack("<I", 1) + unhex(V["tip"]["name"])
    letter += b"\x01" + unhex(reply["id"]) + string(reply["text"])
    assert plain == letter.ljust(len(chunk) - 16, b"\x00")


if __name__ == "__main__":
    thread_key = h(b"thread-key", unhex(V["restore_secret"]) + struct.pack("<HI", V["mailbox"], 0))
    assert thread_key == unhex(V["thread_key"])
    check_tip(thread_key)
    check_reply(thread_key)
    print("messages.json agrees with the specification")
