"""Which readings the Python client counts on a network that has switched signed time on."""

import asyncio
import json
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from lanternwire_client import wire
from lanternwire_client.network import Network, random

SAMPLES = json.loads((Path(__file__).parents[2] / "vectors/wire.json").read_text())["samples"]


@pytest.mark.parametrize("fault", [None, "nonce", "network", "server", "signature"])
def test_a_reading_counts_only_if_its_server_has_signed_it_for_this_request(monkeypatch, fault):
    told = wire.read_response(bytes.fromhex(SAMPLES["response SignedTime"]))
    assert isinstance(told, wire.SignedTime)
    reading = told.reading

    def spoilt(name, value):
        return bytes(len(value)) if fault == name else value

    told = replace(told, reading=replace(reading, signature=spoilt("signature", reading.signature)))
    genesis = Mock(id=spoilt("network", reading.body.network), params=Mock(round_ms=500), version=1)
    network = Network(genesis)
    relay, ask = Mock(id=spoilt("server", reading.signer)), AsyncMock(return_value=told)
    monkeypatch.setattr(Network, "newest", SimpleNamespace(version=3, relays=[relay], seats=[]))
    monkeypatch.setattr(network, "held", [Mock()])
    monkeypatch.setattr(network, "_ask", ask)
    monkeypatch.setattr(random, "randbytes", lambda _: spoilt("nonce", reading.body.nonce))
    counted = asyncio.run(network._ask_time(relay.endpoint))
    assert counted == (None if fault else wire.Time(reading.body.status, []))
    assert fault or ask.call_args.args[2] == bytes.fromhex(SAMPLES["request SignedTime"])[1:]
