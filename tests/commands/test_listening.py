"""Where a server listens, and what it and `doctor` say of its machine.

Each runs in a network namespace that holds nothing else.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from support import PROGRAM, ROOT, until

ALONE = ["unshare", "--map-root-user", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "-"]


def make_relay(demo: dict[str, str], home: Path, address: str) -> None:
    key = Path(demo["genesis"]).parent / "relay-0/identity.key"
    init = ["init", demo["genesis"], "--restore", str(key), "--address", address]
    subprocess.run([PROGRAM, *init, "--home", home], check=True)


def make_witness(demo: dict[str, str], home: Path, public: str) -> None:
    for name in ("genesis.bin", "identity.key"):
        shutil.copy(Path(demo["folder"], "witness-0", name), home)
    settings = f'role = "witness"\nlisten = "127.0.0.1:7400"\nlisten_public = "{public}"\n'
    (home / "node.toml").write_text(settings)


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
    with subprocess.Popen([*ALONE, *as_the_service(), PROGRAM, "run", "--home", home]) as server:
        try:
            until(lambda: (home / "run.json").exists() or server.poll() is not None)
            assert server.poll() is None, "the server didn't start"
            yield server.pid
        finally:
            server.kill()


def beside(pid: int) -> list[str]:
    return ["nsenter", f"--target={pid}", "--user", "--net", "--preserve-credentials"]


def doctor(pid: int, home: Path, check: str) -> tuple[str, str]:
    command = [*beside(pid), PROGRAM, "doctor", "--json", "--home", str(home)]
    checks = json.loads(subprocess.run(command, capture_output=True, check=False).stdout)
    [found] = [(one["result"], one["detail"]) for one in checks if one["name"] == check]
    return found


def connects(pid: int, host: str, port: int) -> bool:
    call = ["bash", "-c", f"exec 3<>/dev/tcp/{host}/{port}"]
    return subprocess.run([*beside(pid), *call], check=False).returncode == 0


def test_a_relay_with_a_name_is_reached_in_both_families_at_one_port(
    demo: dict[str, str], tmp_path: Path
) -> None:
    make_relay(demo, tmp_path, "localhost:7400")
    with running(tmp_path) as pid:
        for host in ("::1", "127.0.0.1"):
            assert connects(pid, host, 7400) and not connects(pid, host, 7401), host


def test_the_packaged_service_may_take_port_443(demo: dict[str, str], tmp_path: Path) -> None:
    make_witness(demo, tmp_path, "127.0.0.1:443")
    with running(tmp_path) as pid:
        assert connects(pid, "127.0.0.1", 443)


def test_doctor_names_an_ipv6_address_that_nothing_listens_at(
    demo: dict[str, str], tmp_path: Path
) -> None:
    make_relay(demo, tmp_path, "[::1]:7400")
    settings = tmp_path / "node.toml"
    settings.write_text(settings.read_text().replace('listen = "[::1]', 'listen = "0.0.0.0'))
    command = [*ALONE, PROGRAM, "doctor", "--home", str(tmp_path)]
    said = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    assert 'takes only IPv4; write "[::]:7400"' in said


CALLER = """
import http.client, ssl, sys
tls = ssl._create_unverified_context()
call = http.client.HTTPSConnection("127.0.0.1", 7401, source_address=("127.0.0.9", 0), context=tls)
call.request("GET", "/", headers={"connection": sys.argv[1]})
call.getresponse().read()
call.close()
"""


@pytest.mark.parametrize("connection", ["keep-alive", "close"])
def test_the_kernel_keeps_no_address_of_a_gateways_caller(
    demo: dict[str, str], tmp_path: Path, connection: str
) -> None:
    make_witness(demo, tmp_path, "127.0.0.1:7401")
    with running(tmp_path) as pid:
        subprocess.run([*beside(pid), sys.executable, "-c", CALLER, connection], check=True)
        time.sleep(1)
        kept = subprocess.check_output([*beside(pid), "ip", "tcp_metrics"], text=True)
        assert "127.0.0.9" not in [line.split()[0] for line in kept.splitlines()]
        assert doctor(pid, tmp_path, "addresses")[0] == "ok"


def test_with_the_packaged_settings_the_kernel_keeps_no_address_for_a_proxy_and_doctor_knows(
    tmp_path: Path,
) -> None:
    def kept_after_a_call() -> bool:
        assert connects(pid, "127.0.0.9", 7401)
        time.sleep(1)
        return b"127.0.0.9" in subprocess.check_output([*beside(pid), "ip", "tcp_metrics"])

    def take_the_settings() -> None:
        subprocess.run([*beside(pid), "sysctl", "-qp", ROOT / "packaging/sysctl.conf"], check=True)

    at = "--authority 192.0.2.1:7440 --witness 192.0.2.1:7400 --public-port 7401"
    steps = ["begin c --name Lone", f"join c --keys k --name Post {at}", "deal c --keys k"]
    for step in [*steps, "sign c --keys k", "finish c --keys k --out ."]:
        subprocess.run([PROGRAM, "coalition", *step.split()], cwd=tmp_path, check=True)
    home = tmp_path / "witness"
    with (home / "node.toml").open("a") as settings:
        settings.write('proxies = ["127.0.0.1"]\n')
    with running(home) as pid:
        assert kept_after_a_call()
        result, detail = doctor(pid, home, "addresses")
        assert result == "fail" and "tcp_no_metrics_save = 1" in detail
        take_the_settings()
        result, detail = doctor(pid, home, "addresses")
        assert result == "fail" and "flush all" in detail
    (home / "run.json").unlink()
    with running(home) as pid:
        take_the_settings()
        assert not kept_after_a_call()
        assert doctor(pid, home, "addresses")[0] == "ok"


def test_with_the_packaged_settings_tcp_keeps_its_speed_through_losses_and_doctor_knows(
    demo: dict[str, str], tmp_path: Path
) -> None:
    make_relay(demo, tmp_path, "192.0.2.1:7400")
    with running(tmp_path) as pid:
        sysctl = [*beside(pid), "sysctl", "-q"]
        subprocess.run([*sysctl, "net.ipv4.tcp_congestion_control=reno"], check=True)
        result, detail = doctor(pid, tmp_path, "congestion")
        assert result == "warn" and "tcp_congestion_control = bbr" in detail
        subprocess.run([*sysctl, "-p", ROOT / "packaging/sysctl.conf"], check=True)
        assert doctor(pid, tmp_path, "congestion")[0] == "ok"


def test_a_link_uses_bbr_though_the_hosts_default_is_another(
    demo: dict[str, str], tmp_path: Path
) -> None:
    make_relay(demo, tmp_path, "127.0.0.1:7400")
    with running(tmp_path) as pid:
        look = """
            sysctl -q net.ipv4.tcp_congestion_control=reno || exit
            exec 3<>/dev/tcp/127.0.0.1/7400
            for _ in $(seq 100); do ss -tinH sport 7400 | grep -qw bbr && exit; sleep 0.1; done
            exit 1
        """
        subprocess.run([*beside(pid), "bash", "-c", look], check=True)


def test_doctor_blames_dns_neither_for_a_router_nor_for_a_line_that_loses_packets(
    demo: dict[str, str], tmp_path: Path
) -> None:
    make_relay(demo, tmp_path, "192.0.2.1:7400")
    with running(tmp_path) as pid:
        result, detail = doctor(pid, tmp_path, "ports")
        assert result == "warn" and "may just not loop back" in detail

        # The relay is asked for its status on the same device, so only its own port is slowed.
        throttle = """ip addr add 192.0.2.1 dev lo
            tc qdisc add dev lo root handle 1: htb
            tc class add dev lo parent 1: classid 1:1 htb rate 8kbit
            tc qdisc add dev lo parent 1:1 pfifo limit 0
            tc filter add dev lo parent 1: u32 match ip dport 7400 0xffff flowid 1:1"""
        subprocess.run([*beside(pid), "sh", "-ec", throttle], check=True)
        result, detail = doctor(pid, tmp_path, "ports")
        assert result == "fail" and "line is full" in detail and "DNS" not in detail


def test_a_relay_that_keeps_freezing_says_so(demo: dict[str, str], tmp_path: Path) -> None:
    def advice() -> str:
        status = [*beside(pid), PROGRAM, "status", "--json", "--home", str(tmp_path)]
        return str(json.loads(subprocess.check_output(status))["node"]["advice"])

    make_relay(demo, tmp_path, "127.0.0.1:7400")
    with running(tmp_path) as pid:
        for _ in range(3):
            time.sleep(0.5)
            os.kill(pid, signal.SIGSTOP)
            time.sleep(1)
            os.kill(pid, signal.SIGCONT)
        until(lambda: "stood still" in advice(), 10)
        result, detail = doctor(pid, tmp_path, "process")
        assert result == "warn" and "stood still" in detail
