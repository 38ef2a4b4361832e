"""What a phone believes of the bulletins that a gateway shows it."""

from dataclasses import replace
from types import SimpleNamespace
from typing import Any

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from lanternwire_client.network import Network
from lanternwire_client.placards import Bulletin, Listing
from lanternwire_client.signed import Signed

*SEATS, STRANGER = [Ed25519PrivateKey.from_private_bytes(bytes([n]) * 32) for n in range(5)]
ROUND, EPOCH = 10, 3


def bulletin(key, round=ROUND, closed=b"\x02\x02"):
    body = Bulletin(1000 * round, EPOCH, [Listing(EPOCH, ROUND, closed)])
    unsigned = Signed(key.public_key().public_bytes_raw(), body, b"")
    return replace(unsigned, signature=key.sign(unsigned.digest))


def believed(*shown):
    seats = [SimpleNamespace(body=SimpleNamespace(witness=bulletin(key).signer)) for key in SEATS]
    phone: Any = SimpleNamespace(liars=1, seats=seats)
    return Network.believe(phone, list(shown))


def test_only_what_they_all_say_is_believed():
    both = believed(bulletin(SEATS[0]), bulletin(SEATS[1], ROUND - 2))
    assert [cascade for cascade in range(99) if both.lists(EPOCH, ROUND, cascade)] == [1, 9]
    assert both.time_ms == 1000 * (ROUND - 2)
    assert not both.lists(EPOCH + 1, ROUND, 1) and not both.lists(EPOCH, ROUND + 1, 1)
    split = believed(bulletin(SEATS[0]), bulletin(SEATS[1], closed=b"\x03"))
    assert [cascade for cascade in range(99) if split.lists(EPOCH, ROUND, cascade)] == [1]


@pytest.mark.parametrize(
    "second",
    [
        pytest.param([], id="too few"),
        pytest.param([bulletin(SEATS[0], ROUND - 1)], id="one seat twice"),
        pytest.param([bulletin(STRANGER)], id="no seat's"),
        pytest.param([replace(bulletin(SEATS[1]), signature=bytes(64))], id="forged"),
    ],
)
def test_bulletins_that_may_all_be_a_liars_are_ignored(second):
    assert believed(bulletin(SEATS[0]), *second) is None
