"""Runs the lab with the audit's phones beside it, and reads the raw files that it leaves.

Of the lab's output this takes only what it did and saw. It never reads `report.json`.
"""

import asyncio
import json
import subprocess
import time
import tomllib
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from .claims import Network
from .host import starved_rounds
from .phones import Phones, Record

Json = dict[str, Any]


@dataclass
class Run:
    scenario: Json
    network: Network
    # Time 0, in seconds since 1970.
    zero: float
    record: Record
    cast: Json
    sent: list[Json]
    shown: list[Json]
    # What each authority served, by its id.
    documents: dict[str, list[Json]]
    # What the lab printed, with its own opinion of the run.
    summary: str
    # The rounds in which the host was measured to hold the run up.
    starved: set[int] = field(default_factory=set)


def lines(path: Path) -> list[Json]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def observe(program: str, scenario_file: Path, out: Path, per_batch: int = 2) -> Run:
    scenario = tomllib.loads(scenario_file.read_text())
    out.mkdir(parents=True, exist_ok=True)
    log, command = out / "lab.log", [program, "run", str(scenario_file), "--out", str(out)]
    with log.open("w") as file, subprocess.Popen(command, stdout=file, stderr=file) as lab:
        try:
            while (zero := time_zero(log)) is None:
                if lab.poll() is not None:
                    raise RuntimeError(f"the lab didn't start:\n{log.read_text()}")
                time.sleep(0.1)
            network, end = Network((out / "genesis").read_bytes()), zero + scenario["duration_s"]
            phones = Phones(network, per_batch)
            with starved_rounds(network, out) as starved:
                played = phones.run(lambda: time.time() < end, lambda: lab.poll() is None)
                record = asyncio.run(played)
        finally:
            lab.terminate()
    if lab.returncode not in (0, 1):
        raise RuntimeError(f"the lab couldn't run:\n{log.read_text()}")
    documents = {
        folder.name: [json.loads(file.read_text()) for file in folder.iterdir()]
        for folder in (out / "documents").iterdir()
    }
    cast = json.loads((out / "cast.json").read_text())
    sent, shown = lines(out / "sent.jsonl"), lines(out / "shown.jsonl")
    return Run(
        scenario, network, zero, record, cast, sent, shown, documents, log.read_text(), starved
    )


def time_zero(log: Path) -> float | None:
    said = (line for line in log.read_text().splitlines() if line.endswith("since 1970)"))
    return next((float(line.split()[3]) for line in said), None)
