"""Uses the shipped program as sources and a journalist would, while its processes fail.

The demo founds the network. This then runs every server itself, and kills, pauses and restarts
them, sometimes on an old disk or an empty one. Sources' commands are killed part way too.
"""

import asyncio
import json
import os
import random
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

from .claims import Network
from .lab import Json, Run
from .phones import Phones

SOURCES = 6
DESK = "lanternwire-desk"
SETTLING_S = 30


class Users:
    def __init__(self, program: str, folder: Path, seconds: float, seed: int) -> None:
        self.program, self.folder, self.random = program, folder, random.Random(seed)
        self.demo = self.ask("", "demo", "--once", "--json", "--dir", folder, timeout=180)
        self.network = Network((folder / "genesis.bin").read_bytes())
        self.zero, self.seconds = time.time(), seconds
        self.homes = sorted(file.parent.name for file in folder.glob("*/node.toml"))
        self.servers: dict[str, subprocess.Popen[bytes]] = {}
        self.faults: list[Json] = []
        # Each text that was written, and whether its writer was told that it is stored.
        self.written: dict[str, bool] = {self.demo["tip"]: True}

    def ask(self, passphrase: str, *words: object, timeout: float = 120) -> Any:
        """A command's JSON, or None if it fails or is killed at the timeout."""
        command = [self.program, *map(str, words)]
        settings = {**os.environ, "LANTERNWIRE_PASSPHRASE": passphrase} if passphrase else None
        with suppress(subprocess.TimeoutExpired):
            done = subprocess.run(
                command, env=settings, capture_output=True, timeout=timeout, check=False
            )
            return json.loads(done.stdout) if done.returncode == 0 else None
        return None

    def desk(self, *words: object) -> Any:
        home = self.folder / DESK
        return self.ask(self.demo["desk_passphrase"], "desk", "--home", home, "--json", *words)

    def source(self, phone: tuple[Path, str], *words: object, timeout: float = 120) -> Any:
        return self.ask(phone[1], "source", "--home", phone[0], "--json", *words, timeout=timeout)

    def start(self, name: str) -> None:
        home = ["--home", str(self.folder / name)]
        serve = ["desk", *home, "serve", "--unlock", "--listen", "127.0.0.1:0"]
        command = [self.program, *(serve if name == DESK else ["run", *home])]
        settings = {**os.environ, "LANTERNWIRE_PASSPHRASE": self.demo["desk_passphrase"]}
        with (self.folder / "logs" / f"{name}.log").open("a") as log:
            self.servers[name] = subprocess.Popen(command, env=settings, stdout=log, stderr=log)

    def is_loading(self) -> bool:
        return time.time() < self.zero + self.seconds

    def break_things(self) -> None:
        """One fault at a time. A replica loses its disk once only, since a tip has two copies."""
        while self.is_loading():
            name = self.random.choice([*self.homes, DESK, DESK])
            kinds = ["pause", "restart", "restart"]
            worn = any(one["role"] == "mailbox" and "disk" in one["kind"] for one in self.faults)
            if name.startswith("relay") or name.startswith("mailbox") and not worn:
                kinds += ["old_disk", "wipe_disk"]
            kind, server, began = self.random.choice(kinds), self.servers[name], time.time()
            data, copy = self.folder / name / "data", self.folder / "copies" / name
            if kind == "pause":
                server.send_signal(signal.SIGSTOP)
                time.sleep(self.random.uniform(0.3, 3))
                server.send_signal(signal.SIGCONT)
            else:
                server.kill()
                server.wait()
                if kind != "restart":
                    shutil.rmtree(data)
                if kind == "old_disk":
                    shutil.copytree(copy, data)
                time.sleep(self.random.choice([0, 0, 1, 3]))
                self.start(name)
            role = name.split("-")[0].replace("witness", "authority")
            span = {"at_s": began - self.zero, "for_s": time.time() - began}
            self.faults.append({"name": name, "role": role, "kind": kind, "count": 1, **span})
            time.sleep(self.random.uniform(0.5, 2.5))

    def write_tips(self, number: int) -> tuple[Path, str]:
        home, count = self.folder / f"source-{number}", 0
        made = self.source((home, ""), "init", "--genesis", self.folder / "genesis.bin")
        phone = (home, made["passphrase"])
        while self.is_loading():
            count += 1
            text = f"tip {count} from {number} " + "é" * random.choice([1, 300, 1500])
            patience = random.choice([30, 30, random.uniform(0.5, 3)])
            self.written[text] = False
            sent = self.source(phone, "send", "--to", self.demo["newsroom"], text, timeout=patience)
            self.written[text] = sent is not None
        return phone

    def threads(self) -> list[str]:
        listing = self.desk("list", "--folder", "all", "--limit", 1000) or {"threads": []}
        return [thread["id"] for thread in listing["threads"]]

    def write_replies(self) -> None:
        """Leaves out the demo's own thread, whose phone is gone."""
        first, count = self.threads()[-1:], 0
        while self.is_loading():
            count += 1
            if threads := [one for one in self.threads() if one not in first]:
                text = f"reply {count}"
                self.written[text] = False
                done = self.desk("reply", random.choice(threads), text)
                self.written[text] = bool(done and done["state"] == "stored")

    def shown(self, phones: list[tuple[Path, str]], pool: ThreadPoolExecutor) -> list[str]:
        """Every reply on the phones and every tip at the desk, once all have been fetched."""
        texts = []
        for threads in pool.map(lambda phone: self.source(phone, "read", timeout=300), phones):
            for message in (one for thread in threads for one in thread["messages"]):
                if message["state"] == "received":
                    texts.append(message["text"])
                elif message["state"] in ("stored", "read"):
                    self.written[message["text"]] = True
        for thread in self.desk("export", "--format", "json", *self.threads()):
            texts += [one["text"] for one in thread["messages"] if one["from"] == "source"]
        return texts

    def cast(self) -> Json:
        cast: Json = {"relays": {}, "authorities": {}}
        for name in self.homes:
            id_ = self.ask("", "status", "--json", "--home", self.folder / name)["id"]
            theirs = (name, name.replace("authority", "witness"))
            faults = [fault["kind"] for fault in self.faults if fault["name"] in theirs]
            group = "relays" if name.startswith("relay") else "authorities"
            cast[group][id_] = {"name": name, "behaviour": None, "faults": faults, "harmed": 0}
        return cast

    def observe(self) -> Run:
        for name in self.homes:
            shutil.copytree(self.folder / name / "data", self.folder / "copies" / name)
        over = False
        phones = Phones(self.network, 2).run(self.is_loading, lambda: not over)
        with ThreadPoolExecutor(2 * SOURCES) as pool:
            try:
                for name in [*self.homes, DESK]:
                    self.start(name)
                record = pool.submit(asyncio.run, phones)
                time.sleep(5)
                jobs = [pool.submit(self.break_things), pool.submit(self.write_replies)]
                sources = list(pool.map(self.write_tips, range(SOURCES)))
                for job in jobs:
                    job.result()
                time.sleep(SETTLING_S)
                for name, server in self.servers.items():
                    if (code := server.poll()) is not None:
                        raise RuntimeError(f"{name} ended by itself with {code}; see its log")
                texts, cast = self.shown(sources, pool), self.cast()
            finally:
                over = True
                for server in self.servers.values():
                    server.kill()
                    server.wait()
        sent = [
            {"id": text, "sha256": text, "confirmed": is_} for text, is_ in self.written.items()
        ]
        shown = [{"id": text, "sha256": text} for text in texts]
        scenario = {"duration_s": self.seconds + SETTLING_S, "fault": self.faults}
        summary = "\n".join(
            f"{one['at_s']:5.1f} s {one['kind']} {one['name']}" for one in self.faults
        )
        return Run(
            scenario, self.network, self.zero, record.result(), cast, sent, shown, {}, summary
        )
