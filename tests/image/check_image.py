"""A network of containers: the image of packaging/build-image, unpacked and run with no daemon.

It takes a release build, so only .ci/full runs it, with the image's path in LANTERNWIRE_IMAGE.
It needs root, umoci and docker-compose 2. Each server gets a process namespace, the image's
read-only files, its user and its environment, and shares this machine's loopback.
"""

import json
import os
import shutil
import signal
import subprocess
import tarfile
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest

from founders import GENESIS, Coalition
from support import ROOT, until

GRACE_SECONDS = 10
HOME = "/var/lib/lanternwire"
DEVICES = ["null", "random", "urandom"]
MOUNTS = f"""
set -e
mount -o bind,ro "$1" "$1"
mount --bind "$2" "$1{HOME}"
for device in {" ".join(DEVICES)}; do mount --bind "/dev/$device" "$1/dev/$device"; done
shift 2
exec "$@"
"""


class Image:
    def __init__(self, folder: Path) -> None:
        with tarfile.open(os.environ["LANTERNWIRE_IMAGE"]) as archive:
            archive.extractall(folder / "layout", filter="data")
        [docker] = json.loads((folder / "layout/manifest.json").read_text())
        [self.name] = docker["RepoTags"]
        self.config = json.loads((folder / "layout" / docker["Config"]).read_text())["config"]
        unpack = ["umoci", "unpack", "--image", f"layout:{self.name}", "bundle"]
        subprocess.run(unpack, cwd=folder, check=True)
        self.process = json.loads((folder / "bundle/config.json").read_text())["process"]
        self.root = folder / "bundle/rootfs"
        # A runtime supplies these.
        for name in ("proc", "dev"):
            (self.root / name).mkdir()
        for name in DEVICES:
            (self.root / "dev" / name).touch()
        (self.root / "etc/hosts").write_text("127.0.0.1 by-name.test\n")

    def command(self, home: Path, words: list[str], settings: dict[str, str]) -> list[str]:
        uid, gid = self.process["user"]["uid"], self.process["user"]["gid"]
        assert uid != 0
        given = [*self.process["env"], *(f"{name}={value}" for name, value in settings.items())]
        return [
            *("unshare", "--mount", "sh", "-c", MOUNTS, "sh", str(self.root), str(home)),
            *("env", "-i", *given, str(shutil.which("unshare")), "--pid", "--fork", "--mount-proc"),
            *(f"--root={self.root}", f"--setuid={uid}", f"--setgid={gid}", *words),
        ]


class Containers(Coalition):
    image: Image

    def start(self, home: str) -> None:
        path, settings = self.folder / home, self.settings(home)
        subprocess.run(["chown", "-R", self.image.config["User"], path], check=True)
        command = self.image.command(path, self.image.process["args"], settings)
        with (self.folder / f"{home.replace('/', '-')}.log").open("a") as log:
            self.servers[home] = subprocess.Popen(command, stderr=log)

    def settings(self, home: str) -> dict[str, str]:
        """Those of its Compose service, but on the ports that it has in this network."""
        path = self.folder / home
        own = dict(line.split(" = ") for line in (path / "node.toml").read_text().splitlines())
        given = SERVICES.get(own["role"].strip('"'), {}).get("environment", {})
        settings = {
            name: own.get(name.removeprefix("LANTERNWIRE_NODE_").lower(), "").strip('"')
            or f"127.0.0.1:{self.port()}"
            for name in given
        }
        (path.parent / f"{path.name}.env").write_text(json.dumps(settings))
        return settings

    def health(self, home: str, *options: str) -> bool:
        words = [*self.image.config["Healthcheck"]["Test"][1:], *options]
        command = self.image.command(self.folder / home, words, {})
        return subprocess.run(command, capture_output=True, check=False).returncode == 0

    def signal(self, home: str, number: int) -> int:
        """Signals a container's first process, and gives its exit code."""
        server = self.servers.pop(home)
        children = Path(f"/proc/{server.pid}/task/{server.pid}/children")
        for first in children.read_text().split() if server.poll() is None else []:
            os.kill(int(first), number)
        return server.wait()

    def seconds_to_stop(self, home: str) -> float:
        began = time.monotonic()
        assert self.signal(home, signal.SIGTERM) == 0
        return time.monotonic() - began

    def close(self) -> None:
        for home in list(self.servers):
            self.signal(home, signal.SIGKILL)


def compose(name: str) -> dict[str, Any]:
    file = ROOT / f"packaging/compose/{name}.yml"
    command = ["docker-compose", "--profile=gateway", f"--file={file}", "config", "--format=json"]
    printed = subprocess.check_output(command, env=os.environ | {"MAILBOX_PORT": "7430"})
    return dict(json.loads(printed)["services"])


SERVICES = compose("seat") | compose("mailbox")


@pytest.fixture
def it(tmp_path: Path) -> Iterator[Containers]:
    with closing(Containers(tmp_path, ["seat0"])) as containers:
        containers.image = Image(tmp_path)
        yield containers


def test_each_service_names_this_image_and_publishes_the_ports_that_it_listens_on(
    it: Containers,
) -> None:
    assert SERVICES.keys() == {"authority", "witness", "gateway", "mailbox"}
    for service in SERVICES.values():
        assert service["image"] == it.image.name
        assert service["healthcheck"]["test"] == it.image.config["Healthcheck"]["Test"]
        own = {int(one.rsplit(":", 1)[1]) for one in service["environment"].values()}
        assert {one["target"] for one in service["ports"]} == own - {9402}


def test_a_server_that_waits_for_its_founding_is_healthy_and_stops_at_once(it: Containers) -> None:
    it.step(f"begin ceremony --name Waiting --seats 2 --meet {it.address()}")
    it.step(f"join ceremony {it.seat_options('seat0')} --out seat0")
    it.start("seat0/authority")
    until(lambda: "waiting for the founding" in (it.folder / "seat0-authority.log").read_text())
    assert it.health("seat0/authority") and not it.health("seat0/authority", "--ready")
    assert it.seconds_to_stop("seat0/authority") < GRACE_SECONDS


def test_every_role_carries_a_tip_is_healthy_and_stops_within_the_grace_period(
    it: Containers,
) -> None:
    it.found("Image", {"slot_rounds": 1})
    # The authority's folder is its container's now, so the commands sign with a copy.
    shutil.copytree(it.folder / "seat0/authority", it.folder / "sponsor")
    replicas = " ".join(f"--replica {it.address()}" for _ in range(3))
    it.step(f"newsroom {GENESIS} --name Post --out Post {replicas}")
    it.step("endorse --home sponsor Post/newsroom.petition")
    it.submit("Post/newsroom.petition")
    for number in (1, 2, 3):
        it.start(f"Post/mailbox-{number}")
    it.step(f"new-gateway --home sponsor --out gateway --listen {it.address()}")
    it.start("gateway")
    for name in (f"relay{number}" for number in range(5)):
        (it.folder / name).mkdir()
        it.step(f"invite --home sponsor --operator {name} --out {name}/ticket")
        subprocess.run(["chown", "-R", it.image.config["User"], it.folder / name], check=True)
        init = ["init", f"{HOME}/ticket", "--address", f"by-name.test:{it.port()}"]
        words = [*it.image.config["Entrypoint"], *init]
        subprocess.run(it.image.command(it.folder / name, words, {}), check=True)
        it.start(name)
    it.await_shown("Cascades: 1")
    desk = "desk --home Post-desk --name editor"
    it.run(f"{desk} init {GENESIS} --key Post/root.key --work-bits 0")
    it.run(f"{desk} status")
    it.new_phone("phone")
    it.tip("phone", "through-containers")
    until(it.threads, 180)
    assert list(it.tips()) == ["through-containers"]

    until(lambda: all(it.health(home, "--ready") for home in it.servers))
    metrics = json.loads((it.folder / "gateway.env").read_text())["LANTERNWIRE_NODE_LISTEN_METRICS"]
    with urllib.request.urlopen(f"http://{metrics}/metrics") as response:
        assert b'role="gateway"' in response.read()

    seconds = {"relay2": it.seconds_to_stop("relay2")}
    assert not it.health("relay2")
    # A neighbour that had lost a batch to it would have said so within eight rounds.
    time.sleep(8 * 4)
    for home in [home for home in it.servers if home.startswith("relay")]:
        status = json.loads(it.run(f"status --json --home {home}"))["node"]
        assert (status["notices"], status["refusals"]) == (0, 0)
    with ThreadPoolExecutor(len(homes := list(it.servers))) as pool:
        seconds |= zip(homes, pool.map(it.seconds_to_stop, homes), strict=True)
    print(seconds)
    assert max(seconds.values()) < GRACE_SECONDS
