"""`lanternwire source` behind a proxy, on a running network."""

import select
import socket
import struct
from collections.abc import Iterator

import pytest

from proxies import proxy
from terminal import Phone

# A TLS record's header: its kind, its version and its length.
RECORD, HANDSHAKE, SEALED = struct.Struct(">BHH"), 22, 23
# Any other request is far shorter.
PACKET = 1500


def records(sent: bytes) -> Iterator[tuple[int, int]]:
    while len(sent) >= RECORD.size:
        kind, _, length = RECORD.unpack_from(sent)
        yield kind, length
        sent = sent[RECORD.size + length :]


@pytest.fixture
def phone(demo, tmp_path):
    return Phone(demo, tmp_path / "phone")


@pytest.mark.parametrize(
    ("variable", "scheme"), [("ALL_PROXY", "socks5h"), ("https_proxy", "http")]
)
def test_a_tip_is_stored_through_a_proxy_that_sees_only_tls(
    demo, phone, monkeypatch, variable, scheme
):
    with proxy() as server:
        monkeypatch.setenv(variable, server.url(scheme))
        monkeypatch.setenv("NO_PROXY", "*")
        assert phone.json("send", "--to", demo["newsroom"], "Hi")["state"] == "stored"
    calls = [bytes(sent) for sent in server.recordings if sent]
    uploads = [n for sent in calls for kind, n in records(sent) if kind == SEALED and n > PACKET]
    assert len(uploads) >= 2
    assert all(sent[0] == HANDSHAKE and b"lanternwire" not in sent for sent in calls)


@pytest.mark.parametrize(
    ("scheme", "password", "cause"),
    [
        ("socks5h", "wrong", "wants another user name or password"),
        ("http", "p%40ss", "doesn't connect to Lanternwire's servers"),
        ("socks4", "p%40ss", "ALL_PROXY can't be used: it must begin with socks5h://"),
    ],
)
def test_a_proxy_that_fails_is_named_and_not_gone_round(
    demo, phone, monkeypatch, scheme, password, cause
):
    with proxy(refuses=True) as server:
        monkeypatch.setenv("ALL_PROXY", server.url(scheme, password))
        said = phone.error("send", "--to", demo["newsroom"], "Hi", "--timeout", "6")
    assert cause in said and f":{password}@" not in said


def test_a_proxy_is_remembered_and_shown_until_it_is_turned_off(demo, phone, monkeypatch):
    with proxy() as server:
        monkeypatch.setenv("ALL_PROXY", server.url("socks5h"))
        phone.json("newsrooms")
        monkeypatch.delenv("ALL_PROXY")
        phone.json("wipe", "--yes")
        assert all(b"p@ss" not in file.read_bytes() for file in phone.home.iterdir())
        place = f"socks5h://127.0.0.1:{server.server_address[1]}"
        assert phone.json("proxy") == {"proxy": place}
        said = phone.error("newsrooms", "--timeout", "2")
        assert place in said and "wants another user name or password" in said
    (phone.home / "proxy").write_bytes(b"damaged")
    assert "name the proxy again, or turn it off" in phone.error("newsrooms")
    assert phone.json("proxy", "--off") == {"proxy": None}
    assert phone.json("newsrooms")


def test_a_proxy_that_was_named_only_at_the_start_is_not_gone_round(demo, tmp_path, monkeypatch):
    with proxy() as server:
        monkeypatch.setenv("HTTP_PROXY", server.url("http"))
        phone = Phone(demo, tmp_path / "phone")
        monkeypatch.delenv("HTTP_PROXY")
    assert "proxy can't be reached" in phone.error("newsrooms", "--timeout", "5")


def test_commands_that_work_on_the_vault_alone_make_no_call(demo, phone, tmp_path, monkeypatch):
    phone.json("send", "--to", demo["newsroom"], "Hi")
    with socket.create_server(("127.0.0.1", 0)) as watcher:
        monkeypatch.setenv("ALL_PROXY", f"socks5h://127.0.0.1:{watcher.getsockname()[1]}")
        Phone(demo, tmp_path / "another")
        assert "nothing was erased" in phone.error("clear", "1")
        for command in ("list", "phrase 1", "delete 1", "wipe --yes"):
            phone.json(*command.split())
        assert select.select([watcher], [], [], 0)[0] == []
    monkeypatch.delenv("ALL_PROXY")
    assert not (Phone(demo, tmp_path / "third").home / "directory").exists()


@pytest.mark.parametrize("mishap", ["a refused --off", "a damaged note"])
def test_an_offices_proxy_never_takes_the_place_of_tor(phone, monkeypatch, mishap):
    note = phone.home / "proxy"
    with proxy() as tor, proxy() as office:
        monkeypatch.setenv("ALL_PROXY", tor.url("socks5h"))
        phone.json("proxy")
        monkeypatch.delenv("ALL_PROXY")
        monkeypatch.setenv("HTTPS_PROXY", office.url("http"))
        if mishap == "a damaged note":
            note.write_bytes(note.read_bytes()[:-1])
            before = note.read_bytes()
            assert "is damaged" in phone.error("newsrooms", "--timeout", "2")
        else:
            before = note.read_bytes()
            assert "still names a proxy" in phone.error("proxy", "--off")
    assert note.read_bytes() == before and not office.recordings
