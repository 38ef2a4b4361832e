"""Demo networks, and how the tests are shared out among workers."""

import json
import os
import signal
import subprocess
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from newsroom import Newsroom
from support import PROGRAM, ROOT

# A program from the Debian package has none beside it.
if (package := ROOT / "target/web/package").is_dir():
    os.environ["LANTERNWIRE_WEB_PACKAGE"] = str(package)

LONGEST_FIRST = ["coalition/", "acts/", "browser/", "bindings/", "commands/"]
# The most tests of one file that go to a worker together, in the folders whose tests are slow.
RUNS = {"acts": 5, "browser": 12}


def pytest_xdist_auto_num_workers() -> int:
    """A test with its network and browser takes about a core, and must find another free."""
    return max(1, len(os.sched_getaffinity(0)) // 2)


def shares_a_fixture(test: pytest.Function) -> bool:
    fixtures = test._fixtureinfo.name2fixturedefs.values()
    return any(overrides[-1].scope == "module" for overrides in fixtures)


def place(test: pytest.Function) -> int:
    begins = [test.nodeid.startswith(start) for start in LONGEST_FIRST]
    return [*begins, True].index(True)


def pytest_collection_modifyitems(items: list[pytest.Function]) -> None:
    """Tests go out singly, but those of a file that share a network go to one worker, in order.

    A slow file is cut into runs, each with a network of its own. So no test may need another.
    """
    items.sort(key=place)
    counts = Counter[Path]()
    for test in filter(shares_a_fixture, items):
        run = counts[test.path] // RUNS.get(test.path.parent.name, len(items))
        counts[test.path] += 1
        test.add_marker(pytest.mark.xdist_group(f"{test.path} {run}"))


def run_demo() -> Iterator[dict[str, str]]:
    """What `lanternwire demo --json` prints, while it runs."""
    with subprocess.Popen([PROGRAM, "demo", "--json"], stdout=subprocess.PIPE) as process:
        assert process.stdout is not None
        try:
            yield json.loads(process.stdout.readline())
        finally:
            process.send_signal(signal.SIGINT)


@pytest.fixture(scope="module")
def demo() -> Iterator[dict[str, str]]:
    """One network that the tests of one file share."""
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
