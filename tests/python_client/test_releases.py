"""Ends of different releases say which of them must upgrade."""

import ssl
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from contextlib import closing
from http.client import HTTPSConnection
from pathlib import Path

import pytest
from lanternwire_client.documents import read_genesis
from lanternwire_client.https import NEW_VERSION, OLD_VERSION

from gateways import Gateway, gateway
from support import PROGRAM, ROOT
from terminal import Demo, Phone


def test_the_program_its_package_and_this_client_are_one_release() -> None:
    version = subprocess.check_output([PROGRAM, "--version"], text=True).split()[1]
    client = tomllib.loads((ROOT / "clients/python/pyproject.toml").read_text())
    assert client["project"]["version"] == version
    assert (ROOT / "CHANGELOG.md").read_text().split("\n## ")[1].startswith(f"{version}\n")
    assert (ROOT / "packaging/debian/changelog").read_text().startswith(f"lanternwire ({version})")


@pytest.mark.parametrize(("theirs", "status"), [(0, OLD_VERSION), (2, NEW_VERSION)])
def test_a_server_tells_a_caller_of_another_release_which_is_older_and_nothing_else(
    demo: Demo, theirs: int, status: int
) -> None:
    genesis = read_genesis(Path(demo["genesis"]).read_bytes())
    at, unchecked = genesis.seats[0].body.witness_address, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    unchecked.check_hostname, unchecked.verify_mode = False, ssl.CERT_NONE
    with closing(HTTPSConnection(at.peers.host, at.public_port, context=unchecked)) as call:
        call.request("GET", f"/v{theirs}/{genesis.id.hex()[:16]}/present")
        answer = call.getresponse()
        assert (answer.status, answer.read()) == (status, b"")


@pytest.fixture
def network(tmp_path: Path) -> Iterator[tuple[Path, Gateway]]:
    """The genesis of a network that has one gateway, and that."""
    with gateway() as server:
        port = server.server_address[1]
        at = f"--authority 127.0.0.1:1 --witness 127.0.0.1:2 --public-port {port}"
        steps = ["begin --name Test", f"join --keys keys --name One {at}", "deal --keys keys"]
        for step in [*steps, "sign --keys keys", "finish --keys keys --out ."]:
            command = [PROGRAM, "coalition", *step.split(), "ceremony"]
            subprocess.run(command, cwd=tmp_path, check=True)
            charter = tmp_path / "ceremony/charter.toml"
            charter.write_text(charter.read_text().replace("round_ms = 4000", "round_ms = 500"))
        yield tmp_path / "genesis.bin", server


@pytest.mark.parametrize(("status", "word"), [(NEW_VERSION, "older"), (OLD_VERSION, "newer")])
def test_every_caller_says_whether_the_servers_are_older_or_newer(
    network: tuple[Path, Gateway], status: int, word: str
) -> None:
    def said(*command: str | Path) -> str:
        return subprocess.run(command, capture_output=True, text=True, check=False).stderr

    genesis, server = network
    server.status = status
    phone = Phone({"genesis": str(genesis)}, genesis.parent / "phone")
    for error in (
        phone.error("send", "--timeout", "5", "--to", "Anyone", "A tip"),
        said(PROGRAM, "coalition", "show", "--genesis", genesis),
        said(sys.executable, "-m", "lanternwire_client", "--genesis", genesis, "newsrooms"),
    ):
        assert word in error and "upgrade" in error.lower(), error
