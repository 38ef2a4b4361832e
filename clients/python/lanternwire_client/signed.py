"""Signed statements. A statement's label is its class's name: `MailboxKey` has `mailbox-key`."""

import re
from dataclasses import dataclass
from typing import Generic, TypeVar

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from .codec import Bytes32, Signature, digest, encode, require

T_co = TypeVar("T_co", covariant=True)


def verifies(key: bytes, signature: bytes, message: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, message)
    except InvalidSignature:
        return False
    return True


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
        return verifies(self.signer, self.signature, self.digest)

    def verified(self) -> T_co:
        require(self.authentic, f"a {self.label} has a false signature")
        return self.body
