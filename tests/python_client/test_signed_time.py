"""Which readings of the time the Python client counts."""

import asyncio
from dataclasses import replace
from unittest.mock import Mock, patch

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from lanternwire_client import wire
from lanternwire_client.codec import digest
from lanternwire_client.merkle import Path, commit
from lanternwire_client.network import Network
from lanternwire_client.signed import Signed

AUTHORITY, WITNESS, GATEWAY, STRANGER = (Ed25519PrivateKey.generate() for _ in range(4))
NETWORK, NONCE, STATUS = b"n" * 32, b"o" * 16, wire.Status(1, 1, bytes(8))


def id_of(key):
    return key.public_key().public_bytes_raw()


def signed(key, body):
    unsigned = Signed(id_of(key), body, b"")
    return replace(unsigned, signature=key.sign(unsigned.digest))


def reading(key=WITNESS, network=NETWORK, nonce=NONCE):
    return signed(key, wire.Reading(network, nonce, STATUS))


def certificate(key=AUTHORITY, network=NETWORK):
    return signed(key, wire.Gateway(network, id_of(GATEWAY)))


def counts(reading, certificate):
    network = Network(Mock(id=NETWORK, params=Mock(round_ms=500)))
    seat = Mock(authority=id_of(AUTHORITY), witness=id_of(WITNESS))
    return network._is_reading_of(seat, NONCE, wire.Time(reading, certificate, []))


def test_a_seats_witness_and_its_certified_gateway_both_speak_for_it():
    assert counts(reading(), None) and counts(reading(GATEWAY), certificate())


FALSE = {
    "nonce": (reading(nonce=bytes(16)), None),
    "network": (reading(network=bytes(32)), None),
    "server": (reading(STRANGER), None),
    "signature": (replace(reading(), signature=bytes(64)), None),
    "another seat's gateway": (reading(GATEWAY), certificate(STRANGER)),
    "another network's gateway": (reading(GATEWAY), certificate(network=bytes(32))),
    "another gateway's certificate": (reading(STRANGER), certificate()),
    "a forged certificate": (reading(GATEWAY), replace(certificate(), signature=bytes(64))),
}


@pytest.mark.parametrize("fault", FALSE)
def test_a_reading_counts_only_if_its_seat_has_signed_it_for_this_request(fault):
    assert not counts(*FALSE[fault])


@pytest.mark.parametrize(
    ("keys", "is_fresh", "time_ms", "counts"),
    [
        ([WITNESS, GATEWAY], True, 5000, True),
        ([WITNESS, GATEWAY], False, 5000, False),
        ([WITNESS, GATEWAY], True, 6000, False),
        ([WITNESS, WITNESS], True, 5000, False),
        ([WITNESS, STRANGER], True, 5000, False),
    ],
)
def test_timestamps_count_only_from_enough_seats_on_this_nonce(keys, is_fresh, time_ms, counts):
    async def ask(kind, site, request, session):
        nonces = commit([digest("nonce", NETWORK, request.body[2:] if is_fresh else NONCE)])
        stamps = [signed(key, wire.Timestamp(nonces, time_ms)) for key in keys]
        return wire.Timestamps(stamps, Path(0, []))

    params = Mock(round_ms=500)
    seats = [Mock(body=Mock(witness=id_of(key))) for key in (WITNESS, GATEWAY)]
    with patch.multiple(Network, liars=1, seats=seats, params=params):
        network = Network(Mock(id=NETWORK, params=params))
        with patch.multiple(network, _ask=ask, _steady=lambda: 10):
            assert asyncio.run(network._is_timestamped(Mock(), 0)) == counts
