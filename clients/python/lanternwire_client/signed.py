"""Signed statements. A statement's label is its class's name: `MailboxKey` has `mailbox-key`."""

import re
from dataclasses import dataclass
from typing import Generic, TypeVar

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from .codec import Bytes32, Signature, digest, encode, hashed, require

T_co = TypeVar("T_co", covariant=True)

REVISED = ("receipt", "return")
"""These are signed under a second label since release 4. The first stays valid."""

P = 2**255 - 19
ORDER_8 = 0x05FC536D880238B13933C6D305ACDFD5F098EFF289F4C345B027B2C28F95E826


def is_sound(key: bytes) -> bool:
    """Whether the encoding is canonical, and not that of a point of small order."""
    y = int.from_bytes(key, "little") % 2**255
    return y < P and y not in (0, 1, P - 1, ORDER_8, P - ORDER_8)


def verifies(key: bytes, signature: bytes, message: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, message)
    except InvalidSignature:
        return False
    return is_sound(key)


@dataclass(frozen=True)
class Signed(Generic[T_co]):
    signer: Bytes32
    body: T_co
    signature: Signature

    @property
    def label(self) -> str:
        return re.sub(r"\B(?=[A-Z])", "-", type(self.body).__name__).lower()

    @property
    def digest(self) -> bytes:
        return digest(self.label, self.signer, encode(self.body))

    @property
    def authentic(self) -> bool:
        forms = [self.digest]
        if self.label in REVISED:
            forms.insert(0, hashed(f"lanternwire/4/{self.label}", self.digest))
        return any(verifies(self.signer, self.signature, form) for form in forms)

    def verified(self) -> T_co:
        require(self.authentic, f"a {self.label} has a false signature")
        return self.body
