"""Ends of different releases say which of them must upgrade."""

import asyncio
import os
import subprocess
import sys
import threading
import tomllib
from collections.abc import Iterator
from pathlib import Path
from socketserver import StreamRequestHandler, ThreadingTCPServer

import pytest
from lanternwire_client import channel, wire
from lanternwire_client.documents import read_genesis

from support import PROGRAM, ROOT
from terminal import Demo, Phone

OURS = channel.RELEASE


def test_the_program_its_package_and_this_client_are_one_release() -> None:
    version = subprocess.check_output([PROGRAM, "--version"], text=True).split()[1]
    client = tomllib.loads((ROOT / "clients/python/pyproject.toml").read_text())
    assert client["project"]["version"] == version
    assert (ROOT / "CHANGELOG.md").read_text().split("\n## ")[1].startswith(f"{version}\n")
    # Connections name the release that last changed their framing.
    assert f"FRAMING: u8 = {OURS};" in (ROOT / "crates/base/machine/src/release.rs").read_text()
    assert (ROOT / "packaging/debian/changelog").read_text().startswith(f"lanternwire ({version})")


@pytest.mark.parametrize("theirs", [0, OURS + 1])
def test_a_server_tells_a_caller_of_another_release_its_own_and_nothing_else(
    demo: Demo, monkeypatch: pytest.MonkeyPatch, theirs: int
) -> None:
    genesis = read_genesis(Path(demo["genesis"]).read_bytes())

    async def ask() -> tuple[bytes, bool]:
        monkeypatch.setattr(channel, "RELEASE", theirs)
        async with wire.call(genesis.id, genesis.seats[0].body.witness_address, wire.TIME) as call:
            monkeypatch.undo()
            return await call.read(), call.is_over

    assert asyncio.run(ask()) == (b"", True)


@pytest.fixture
def genesis(tmp_path: Path) -> Iterator[Path]:
    """Of a network whose one witness answers as a server of `channel.RELEASE` does."""

    class Witness(StreamRequestHandler):
        def handle(self) -> None:
            up, salt = channel.salted(network, self.rfile.read(channel.SALT)), os.urandom(12)
            down = channel.Flow(channel.salted(up, salt))
            self.wfile.write(salt + down.write(channel.Kind.LAST, b""))

    with ThreadingTCPServer(("127.0.0.1", 0), Witness) as server:
        port = server.server_address[1]
        at = f"--authority 127.0.0.1:1 --witness 127.0.0.1:2 --public-port {port}"
        steps = ["begin --name Test", f"join --keys keys --name One {at}", "deal --keys keys"]
        for step in [*steps, "sign --keys keys", "finish --keys keys --out ."]:
            command = [PROGRAM, "coalition", *step.split(), "ceremony"]
            subprocess.run(command, cwd=tmp_path, check=True)
            charter = tmp_path / "ceremony/charter.toml"
            charter.write_text(charter.read_text().replace("round_ms = 4000", "round_ms = 500"))
        network = read_genesis((tmp_path / "genesis.bin").read_bytes()).id
        threading.Thread(target=server.serve_forever).start()
        yield tmp_path / "genesis.bin"
        server.shutdown()


@pytest.mark.parametrize(("theirs", "word"), [(0, "older"), (OURS + 1, "newer")])
def test_every_caller_says_whether_the_servers_are_older_or_newer(
    genesis: Path, monkeypatch: pytest.MonkeyPatch, theirs: int, word: str
) -> None:
    def said(*command: str | Path) -> str:
        return subprocess.run(command, capture_output=True, text=True, check=False).stderr

    monkeypatch.setattr(channel, "RELEASE", theirs)
    phone = Phone({"genesis": str(genesis)}, genesis.parent / "phone")
    for error in (
        phone.error("send", "--timeout", "5", "--to", "Anyone", "A tip"),
        said(PROGRAM, "coalition", "show", "--genesis", genesis),
        said(sys.executable, "-m", "lanternwire_client", "--genesis", genesis, "newsrooms"),
    ):
        assert word in error and "upgrade" in error.lower(), error
