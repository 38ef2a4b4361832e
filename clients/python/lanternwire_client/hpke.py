"""One-message HPKE contexts (RFC 9180, base mode), with X25519 or X-Wing.

The steps are spelled out because a judge starts from a sender's ephemeral secret, and an answer's
key is exported: library interfaces offer neither.
"""

import hashlib
import hmac
import os

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.mlkem import MLKEM768PrivateKey, MLKEM768PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from .codec import Invalid, require

X25519, X_WING = b"\x00\x20", b"\x64\x7a"
X_WING_ENC = 1120
X_WING_LABEL = bytes.fromhex("5c2e2f2f5e5c")
LOW_ORDER = bytes(32)


def public_key(secret: bytes) -> bytes:
    return X25519PrivateKey.from_private_bytes(secret).public_key().public_bytes_raw()


def exchange(secret: bytes, public: bytes) -> bytes:
    """X25519, which gives `LOW_ORDER` for such a point."""
    ours = X25519PrivateKey.from_private_bytes(secret)
    theirs = X25519PublicKey.from_public_bytes(public)
    try:
        return ours.exchange(theirs)
    except ValueError:
        return LOW_ORDER


def _extract(suite: bytes, salt: bytes, label: bytes, material: bytes) -> bytes:
    return hmac.digest(salt, b"HPKE-v1" + suite + label + material, "sha256")


def _expand(suite: bytes, key: bytes, label: bytes, info: bytes, size: int = 32) -> bytes:
    labelled = size.to_bytes(2, "big") + b"HPKE-v1" + suite + label + info
    return hmac.digest(key, labelled + b"\x01", "sha256")[:size]


class Context:
    def __init__(self, kem: bytes, shared: bytes, info: bytes) -> None:
        self._suite = suite = b"HPKE" + kem + b"\x00\x01\x00\x02"
        context = b"\x00" + _extract(suite, b"", b"psk_id_hash", b"")
        context += _extract(suite, b"", b"info_hash", info)
        secret = _extract(suite, shared, b"secret", b"")
        self._cipher = AESGCM(_expand(suite, secret, b"key", context))
        self._nonce = _expand(suite, secret, b"base_nonce", context, 12)
        self._exporter = _expand(suite, secret, b"exp", context)

    def seal(self, plain: bytes) -> bytes:
        return self._cipher.encrypt(self._nonce, plain, None)

    def open(self, sealed: bytes) -> bytes:
        try:
            return self._cipher.decrypt(self._nonce, sealed, None)
        except InvalidTag:
            raise Invalid("the tag doesn't verify") from None

    def export(self, label: bytes) -> bytes:
        return _expand(self._suite, self._exporter, b"sec", label)


def x25519_context(dh: bytes, enc: bytes, recipient: bytes, info: bytes) -> Context:
    kem = b"KEM" + X25519
    shared = _expand(kem, _extract(kem, b"", b"eae_prk", dh), b"shared_secret", enc + recipient)
    return Context(X25519, shared, info)


def curve_sender(recipient: bytes, info: bytes) -> tuple[bytes, Context]:
    """Seals to an X25519 key, or to that half of an X-Wing key."""
    secret, pk_x = os.urandom(32), recipient[-32:]
    enc, dh = public_key(secret), exchange(secret, pk_x)
    require(dh != LOW_ORDER, "the key has low order")
    return enc, x25519_context(dh, enc, pk_x, info)


def curve_recipient(seed: bytes, enc: bytes, info: bytes) -> Context:
    require(len(enc) == 32, "it ends too soon")
    _, sk_x = _x_wing_secrets(seed)
    dh = exchange(sk_x, enc)
    require(dh != LOW_ORDER, "the ephemeral value has low order")
    return x25519_context(dh, enc, public_key(sk_x), info)


def x_wing_sender(recipient: bytes, info: bytes) -> tuple[bytes, Context]:
    try:
        ss_m, ct_m = MLKEM768PublicKey.from_public_bytes(recipient[:-32]).encapsulate()
    except ValueError:
        raise Invalid("the key is not an X-Wing key") from None
    secret, pk_x = os.urandom(32), recipient[-32:]
    ct_x = public_key(secret)
    return ct_m + ct_x, _combine(ss_m, exchange(secret, pk_x), ct_x, pk_x, info)


def x_wing_recipient(seed: bytes, enc: bytes, info: bytes) -> Context:
    require(len(enc) == X_WING_ENC, "it ends too soon")
    (sk_m, sk_x), ct_x = _x_wing_secrets(seed), enc[-32:]
    return _combine(sk_m.decapsulate(enc[:-32]), exchange(sk_x, ct_x), ct_x, public_key(sk_x), info)


def x_wing_public_key(seed: bytes) -> bytes:
    sk_m, sk_x = _x_wing_secrets(seed)
    return sk_m.public_key().public_bytes_raw() + public_key(sk_x)


def _x_wing_secrets(seed: bytes) -> tuple[MLKEM768PrivateKey, bytes]:
    expanded = hashlib.shake_256(seed).digest(96)
    return MLKEM768PrivateKey.from_seed_bytes(expanded[:64]), expanded[64:]


def _combine(ss_m: bytes, ss_x: bytes, ct_x: bytes, pk_x: bytes, info: bytes) -> Context:
    shared = hashlib.sha3_256(ss_m + ss_x + ct_x + pk_x + X_WING_LABEL).digest()
    return Context(X_WING, shared, info)
