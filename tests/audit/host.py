"""Measures when the host itself holds a run up, so that this can be told from a fault."""

import os
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from threading import Event

from .claims import Network

SAMPLES_A_ROUND = 4
# The share of a round that a starved host takes away. A pause of twice this must cut no link.
STARVED = 0.25


def waits(process: str) -> dict[str, float]:
    """The seconds for which each thread of a process and of its descendants has waited for a core."""
    found = {}
    with suppress(FileNotFoundError, ProcessLookupError):
        for thread in Path("/proc", process, "task").iterdir():
            with suppress(FileNotFoundError, ProcessLookupError):
                found[thread.name] = int((thread / "schedstat").read_text().split()[1]) / 1e9
                for child in (thread / "children").read_text().split():
                    found |= waits(child)
    return found


def measure(network: Network, folder: Path, over: Event) -> set[int]:
    """The rounds in which some thread waited long for a core, or a sleep and a synced write overran."""
    round_s = network.genesis.params.round_ms / 1000
    gap, lost = round_s / SAMPLES_A_ROUND, Counter[tuple[int, str]]()
    with (folder / "host-probe").open("wb", buffering=0) as file:
        before, began = waits("self"), time.time()
        while not over.wait(gap):
            file.write(b".")
            os.fsync(file.fileno())
            overran, after, ended = time.time() - began - gap, waits("self"), time.time()
            delays = {thread: wait - before.get(thread, 0) for thread, wait in after.items()}
            for round_ in range(int(network.rounds_at(began)), int(network.rounds_at(ended)) + 1):
                for what, seconds in (delays | {"probe": overran}).items():
                    lost[round_, what] += round(1000 * seconds)
            before, began = after, ended
    return {round_ for (round_, _), ms in lost.items() if ms > 1000 * STARVED * round_s}


@contextmanager
def starved_rounds(network: Network, folder: Path) -> Iterator[set[int]]:
    """Watches this process and all that it starts. The set is filled at the end."""
    starved, over = set[int](), Event()
    with ThreadPoolExecutor(1) as pool:
        measured = pool.submit(measure, network, folder, over)
        try:
            yield starved
        finally:
            over.set()
        starved |= measured.result()
