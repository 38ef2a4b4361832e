"""Where a relay listens. Each runs in a network namespace that holds nothing else."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from support import PROGRAM, ROOT, until

ALONE = ["unshare", "--map-root-user", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "-"]

pytestmark = pytest.mark.skipif(
    subprocess.run([*ALONE, "true"], check=False).returncode != 0,
    reason="this user can't make a network namespace",
)


def make_relay(demo: dict[str, str], home: Path, address: str, *options: str) -> None:
    key = Path(demo["genesis"]).parent / "relay-0/identity.key"
    init = ["init", demo["genesis"], "--restore", str(key), "--address", address, *options]
    subprocess.run([PROGRAM, *init, "--home", home], check=True)


def as_the_service() -> list[str]:
    """A prefix that leaves a command the capabilities that the packaged unit does."""
    lines = (ROOT / "packaging/lanternwire.service").read_text().splitlines()
    unit = dict(line.split("=", 1) for line in lines if "=" in line)

    def only(setting: str) -> str:
        names = unit.get(setting, "").lower().split()
        return ",".join(["-all", *(name.replace("cap_", "+") for name in names)])

    ambient, bounding = only("AmbientCapabilities"), only("CapabilityBoundingSet")
    limits = [f"--inh-caps={ambient}", f"--ambient-caps={ambient}", f"--bounding-set={bounding}"]
    private = ["unshare", "--map-root-user"] if unit.get("PrivateUsers") == "yes" else []
    return [*private, "setpriv", "--securebits=+noroot", "--no-new-privs", *limits]


@contextmanager
def running(home: Path) -> Iterator[int]:
    with subprocess.Popen([*ALONE, *as_the_service(), PROGRAM, "run", "--home", home]) as relay:
        try:
            until(lambda: (home / "run.json").exists() or relay.poll() is not None)
            assert relay.poll() is None, "the relay didn't start"
            yield relay.pid
        finally:
            relay.kill()


def connects(pid: int, host: str, port: int) -> bool:
    beside = ["nsenter", f"--target={pid}", "--user", "--net", "--preserve-credentials"]
    call = ["bash", "-c", f"exec 3<>/dev/tcp/{host}/{port}"]
    return subprocess.run([*beside, *call], check=False).returncode == 0


def test_a_relay_with_a_name_is_reached_in_both_families(
    demo: dict[str, str], tmp_path: Path
) -> None:
    make_relay(demo, tmp_path, "localhost:7400")
    with running(tmp_path) as pid:
        for host in ("::1", "127.0.0.1"):
            assert connects(pid, host, 7400) and connects(pid, host, 7401), host


def test_the_packaged_service_may_take_port_443(demo: dict[str, str], tmp_path: Path) -> None:
    make_relay(demo, tmp_path, "127.0.0.1:7400", "--public-port", "443")
    with running(tmp_path) as pid:
        assert connects(pid, "127.0.0.1", 443)


def test_doctor_names_an_ipv6_address_that_nothing_listens_at(
    demo: dict[str, str], tmp_path: Path
) -> None:
    make_relay(demo, tmp_path, "[::1]:7400")
    settings = tmp_path / "node.toml"
    settings.write_text(settings.read_text().replace('listen = "[::1]', 'listen = "0.0.0.0'))
    doctor = [*ALONE, PROGRAM, "doctor", "--home", str(tmp_path)]
    said = subprocess.run(doctor, capture_output=True, text=True, check=False).stdout
    assert 'takes only IPv4; write "[::]:7400"' in said
