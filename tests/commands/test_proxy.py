"""`lanternwire source` behind a proxy, on a running network."""

import pytest

from proxies import proxy
from terminal import Phone

# An upload is a packet and its seal. Any other request is far shorter.
UPLOAD = 3000


@pytest.fixture
def phone(demo, tmp_path):
    return Phone(demo, tmp_path / "phone")


@pytest.mark.parametrize(
    ("variable", "scheme"), [("ALL_PROXY", "socks5h"), ("https_proxy", "http")]
)
def test_a_tip_is_stored_through_a_proxy_that_sees_no_constant_bytes(
    demo, phone, monkeypatch, variable, scheme
):
    with proxy() as server:
        monkeypatch.setenv(variable, server.url(scheme))
        monkeypatch.setenv("NO_PROXY", "*")
        assert phone.json("send", "--to", demo["newsroom"], "Hi")["state"] == "stored"
    calls = [bytes(sent) for sent in server.recordings if sent]
    assert sum(len(sent) > UPLOAD for sent in calls) >= 2
    assert all(len({sent[at] for sent in calls}) > 1 for at in range(36))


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
