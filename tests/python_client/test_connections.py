"""Whom this client takes for a gateway, what it tells one, and which connection it keeps."""

import asyncio
from contextlib import closing
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from lanternwire_client import tls, wire
from lanternwire_client.codec import Invalid, encode
from lanternwire_client.documents import Address, Site, read_genesis
from lanternwire_client.https import Request, Session
from lanternwire_client.messages import Payload, cover
from lanternwire_client.network import Network
from lanternwire_client.slots import Slots
from lanternwire_client.tries import Try

from gateways import PEM, certificate, framed, gateway

KEY = Ed25519PrivateKey.generate()
ID, PINNED = KEY.public_key().public_bytes_raw(), (KEY, certificate(KEY, "anything"))
ROOT, STRANGER, WEB = (ec.generate_private_key(ec.SECP256R1()) for _ in range(3))


@pytest.fixture(autouse=True)
def roots(tmp_path, monkeypatch):
    (tmp_path / "roots").write_bytes(certificate(ROOT, "root").public_bytes(PEM))
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "roots"))
    tls._roots.cache_clear()


def hello():
    return [framed(b"hello")]


def ask(server, key, request=wire.KEYS):
    async def run():
        site = Site(Address("localhost", server.server_address[1]), "/tips", key)
        with closing(Session(b"\xab" * 32)) as session:
            return [one async for one in session.ask(site, request)]

    return asyncio.run(asyncio.wait_for(run(), 30))


def test_a_server_with_both_kinds_of_certificate_passes_either_check():
    with gateway(hello, PINNED, (WEB, certificate(WEB, "localhost", ROOT))) as server:
        assert ask(server, ID) == ask(server, None) == [b"hello"]


@pytest.mark.parametrize(
    ("identity", "key"),
    [
        pytest.param(PINNED, bytes(32), id="another key"),
        pytest.param((WEB, certificate(WEB, "localhost", ROOT)), ID, id="no key"),
        pytest.param((WEB, certificate(WEB, "other.example", ROOT)), None, id="another name"),
        pytest.param((WEB, certificate(WEB, "localhost", STRANGER)), None, id="another root"),
        pytest.param((KEY, certificate(KEY, "localhost")), None, id="no root"),
    ],
)
def test_a_server_that_is_not_the_listed_one_gets_no_request(identity, key):
    with gateway(hello, identity) as server, pytest.raises(Invalid):
        ask(server, key, Request("submit", b"packet"))
    assert not server.asked


def test_no_header_or_session_tells_one_caller_from_another():
    with gateway(hello, PINNED) as server:
        ask(server, ID)
        ask(server, ID, Request("submit", b"packet"))
    usual = {"host": f"localhost:{server.server_address[1]}", "user-agent": "lanternwire"}
    body = {"content-type": "application/vnd.lanternwire", "content-length": "6"}
    assert server.asked == [
        ("/tips/v1/abababababababab/keys", usual, False),
        ("/tips/v1/abababababababab/submit", usual | body, False),
    ]


def test_a_proxys_page_and_a_body_past_its_limit_are_refused():
    with gateway(hello, PINNED) as server:
        assert ask(server, ID, Request("keys", limit=9)) == [b"hello"]
        with pytest.raises(Invalid, match="sends more"):
            ask(server, ID, Request("keys", limit=8))
        server.media_type = "text/html"
        with pytest.raises(Invalid, match="as a gateway does"):
            ask(server, ID)


def fly(demo, monkeypatch, between):
    """Fills slots until three in a row are answered by the home alone, in one term.

    Gives how many connections and how many sites they used.
    """
    run, tries = Try.run, list[Try]()

    async def noted(one):
        tries.append(one)
        return await run(one)

    async def slots():
        network = Network(read_genesis(Path(demo["genesis"]).read_bytes()))
        slots, terms, used = Slots(network, 1, phase=0), list[bytes](), list[tuple[Site, object]]()
        while len(terms) < 3:
            await slots.wait()
            is_home = not slots.strays
            carried = await slots.carry(0, encode(cover(), Payload))
            term = carried and carried.receipt.directory.directory.term_seed
            if term and is_home and len(tries[-1].called) == 1 and {*terms} <= {term}:
                assert slots._kept._idle
                terms.append(term)
                used.append(slots._kept._idle)
                between(slots._kept._idle[1].connection)
            else:
                terms, used = [], []
        return [len({exchange for _, exchange in used}), len({site for site, _ in used})]

    monkeypatch.setattr(Try, "run", noted)
    return asyncio.run(asyncio.wait_for(slots(), 120))


def test_a_phones_slots_go_down_one_connection(demo, monkeypatch):
    assert fly(demo, monkeypatch, lambda _: None) == [1, 1]


def test_a_connection_that_breaks_between_slots_is_made_anew_to_the_same_home(demo, monkeypatch):
    assert fly(demo, monkeypatch, tls.Connection.close) == [3, 1]


def test_a_phone_whose_date_is_right_has_it_timestamped_and_makes_no_survey(demo):
    network = Network(read_genesis(Path(demo["genesis"]).read_bytes()))

    async def wake():
        for _ in range(5):
            if network._offset is None:
                await network._ask_seats()

    asyncio.run(wake())
    assert network._is_devices
