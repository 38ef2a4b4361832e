"""Demo networks."""

import json
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

import pytest

from newsroom import Newsroom
from support import PROGRAM


def run_demo() -> Iterator[dict[str, str]]:
    """What `lanternwire demo --json` prints, while it runs."""
    with subprocess.Popen([PROGRAM, "demo", "--json"], stdout=subprocess.PIPE) as process:
        assert process.stdout is not None
        try:
            yield json.loads(process.stdout.readline())
        finally:
            process.send_signal(signal.SIGINT)


@pytest.fixture(scope="session")
def demo() -> Iterator[dict[str, str]]:
    """One network that the tests share."""
    yield from run_demo()


@pytest.fixture
def own_demo() -> Iterator[dict[str, str]]:
    """A network that a test may break."""
    yield from run_demo()


@pytest.fixture(scope="module")
def newsroom(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Newsroom]:
    """A desk, on a network that the tests of one file share."""
    with contextmanager(run_demo)() as demo:
        yield Newsroom(demo, tmp_path_factory.mktemp("newsroom"))
