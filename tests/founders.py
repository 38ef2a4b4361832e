"""A coalition of real processes, founded and changed by its commands."""

import json
import os
import random
import re
import shutil
import socket
import subprocess
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

from support import PROGRAM, until

GENESIS = "--genesis genesis.bin"
DESK = "gravel orbit lantern mosaic thistle"


def free_ports() -> Iterator[int]:
    """Claims each block of 50 by listening on its first port, as demos and the lab do."""
    with ExitStack() as claimed:
        for block in random.sample(range(10_000, 32_000, 50), 400):
            with suppress(OSError):
                claimed.enter_context(socket.create_server(("127.0.0.1", block)))
                for port in range(block + 1, block + 50):
                    socket.create_server(("127.0.0.1", port)).close()
                    yield port


class Coalition:
    def __init__(self, folder: Path, founders: list[str]) -> None:
        self.folder, self.seats = folder, list(founders)
        self.servers: dict[str, subprocess.Popen[bytes]] = {}
        self.ports = free_ports()
        self.passphrases: dict[str, str] = {}
        self.stored: list[str] = []

    def port(self) -> int:
        return next(self.ports)

    def address(self) -> str:
        return f"127.0.0.1:{self.port()}"

    def run(self, words: str, passphrase: str = DESK, refused: bool = False) -> str:
        done = subprocess.run(
            [PROGRAM, *words.split()],
            cwd=self.folder,
            env={**os.environ, "LANTERNWIRE_PASSPHRASE": passphrase},
            capture_output=True,
            text=True,
            timeout=400,
            check=False,
        )
        assert bool(done.returncode) == refused, f"{words}: {done.stdout}{done.stderr}"
        return done.stderr if refused else done.stdout

    def step(self, words: str) -> str:
        return self.run(f"coalition {words}")

    def start(self, home: str) -> None:
        command = [PROGRAM, "run", "--exit-with-stdin", "--home", home]
        with (self.folder / f"{home.replace('/', '-')}.log").open("a") as log:
            server = subprocess.Popen(command, cwd=self.folder, stdin=subprocess.PIPE, stderr=log)
        self.servers[home] = server

    def stop(self, prefix: str) -> None:
        leaving = [self.servers.pop(home) for home in list(self.servers) if home.startswith(prefix)]
        for server in leaving:
            server.terminate()
        for server in leaving:
            with server:
                server.wait()

    def await_shown(self, words: str) -> None:
        def is_shown() -> bool:
            with suppress(AssertionError):
                return words in self.step(f"show {GENESIS}")
            return False

        until(is_shown, 180)

    def seat_options(self, name: str) -> str:
        at = f"--authority {self.address()} --witness {self.address()} --public-port {self.port()}"
        return f"--keys keys-{name} --name {name} {at}"

    def endorse(self, file: str, count: int) -> None:
        for name in self.seats[:count]:
            self.step(f"endorse --home {name}/authority {file}")

    def submit(self, file: str) -> None:
        self.step(f"submit --wait {GENESIS} {file}")

    def invite(self, operator: str) -> str:
        self.step(f"invite --home seat1/authority --operator {operator} --out {operator}.ticket")
        self.endorse(f"{operator}.ticket", 3)
        at = f"--address {self.address()}"
        return f"init {operator}.ticket {at} --home {operator}"

    def propose(self, file: str, options: str, *words: str) -> str:
        self.step(f"amend {GENESIS} --out {file} {options}")
        shown = self.step(f"show {file} {GENESIS}")
        assert all(one in shown for one in words), shown
        assert "not ready" in self.run(f"coalition submit {GENESIS} {file}", refused=True)
        turns = (self.step(f"endorse --keys keys-{name} {file}") for name in 2 * self.seats)
        assert any("It has enough signatures" in said for said in turns)
        return file

    def endorse_side_by_side(self, file: str, count: int) -> str:
        """So many seats each endorse a copy, the newest first. Gives what `merge` says."""
        copies = {name: f"{file}.{name}" for name in self.seats[::-1][:count]}
        for name, copy in copies.items():
            shutil.copy(self.folder / file, self.folder / copy)
            self.step(f"endorse --keys keys-{name} {copy}")
        return self.step(f"merge {GENESIS} --out {file} {' '.join(copies.values())}")

    def newcomer(self, name: str) -> str:
        self.step(f"new-seat {GENESIS} {self.seat_options(name)} --out {name}")
        self.start(f"{name}/authority")
        self.start(f"{name}/witness")
        self.seats.append(name)
        return f"--add-seat {name}/seat.petition"

    def new_phone(self, name: str, genesis: str = GENESIS) -> None:
        made = self.run(f"source --home {name} --json init {genesis}")
        self.passphrases[name] = json.loads(made)["passphrase"]

    def phone(self, name: str, words: str) -> str:
        return self.run(f"source --home {name} --timeout 300 {words}", self.passphrases[name])

    def tip(self, name: str, text: str) -> None:
        self.phone(name, f"send --to Post {text}")
        self.stored.append(text)

    def desk(self, words: str) -> Any:
        return json.loads(self.run(f"desk --home Post-desk --name editor --json {words}"))

    def threads(self) -> list[str]:
        return [one["id"] for one in self.desk("list --folder all --limit 1000")["threads"]]

    def tips(self) -> Counter[str]:
        threads = self.desk(f"export --format json {' '.join(self.threads())}")
        return Counter(one["text"] for thread in threads for one in thread["messages"])

    def found(self, name: str, params: dict[str, int]) -> None:
        self.step(f"begin ceremony --name {name}")
        charter = self.folder / "ceremony/charter.toml"
        for key, value in ({"protocol": 1} | params).items():
            charter.write_text(re.sub(f"(?m)^{key} = .*", f"{key} = {value}", charter.read_text()))
        for seat in self.seats:
            self.step(f"join ceremony {self.seat_options(seat)}")
        for step in ("deal", "sign"):
            for seat in self.seats:
                self.step(f"{step} ceremony --keys keys-{seat}")
        for seat in self.seats:
            self.step(f"finish ceremony --keys keys-{seat} --out {seat}")
            self.start(f"{seat}/authority")
            self.start(f"{seat}/witness")
        (self.folder / "seat0/genesis.bin").rename(self.folder / "genesis.bin")
        self.await_shown("Epoch 0")

    def admit(self, name: str, sponsors: int) -> None:
        replicas = " ".join(f"--replica {self.address()}" for _ in range(3))
        self.step(f"newsroom {GENESIS} --name {name} --out {name} {replicas}")
        self.endorse(f"{name}/newsroom.petition", sponsors)
        self.submit(f"{name}/newsroom.petition")

    def close(self) -> None:
        for server in self.servers.values():
            with server:
                server.kill()
