"""A phone's commands on a disk that is full, or that the kernel has made read-only."""

import json
import subprocess
import zlib
from pathlib import Path

import pytest

from support import until
from terminal import Demo, Phone, answer, found

ALONE = ["unshare", "--map-root-user", "--mount"]

# For one command, the folder is a small disk of its own. The shell stays in the real one below it.
ON_A_BAD_DISK = """
home=$1 spoil=$2; shift 2; cd "$home"
mount -t tmpfs -o size=32m,mode=700 none "$home" && cp -a . "$home" && eval "$spoil" || exit 99
"$@"; code=$?
rm -f ./* && cp -a "$home"/. . && exit $code
"""

SPOILS = {
    "full": '! cat /dev/zero 2> /dev/null > "$home/.filler"',
    "read-only": 'mount -o remount,ro "$home"',
}


class Ailing:
    """A phone that has sent a tip, and its commands on a bad disk."""

    def __init__(self, demo: Demo, home: Path, fault: str) -> None:
        self.phone, self.fault = Phone(demo, home), fault
        self.word = self.phone.passphrase.replace(" ", "")
        self.phone.json("send", "--to", demo["newsroom"], self.word)

    def run(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        under = [*ALONE, "sh", "-c", ON_A_BAD_DISK, "-", str(self.phone.home), SPOILS[self.fault]]
        done = self.phone.run(*arguments, under=under)
        (self.phone.home / ".filler").unlink(missing_ok=True)
        cause = {"full": "No space left", "read-only": "Read-only file system"}[self.fault]
        assert done.returncode == 0 or (done.returncode == 1 and cause in done.stderr), done.stderr
        return done


@pytest.fixture(params=SPOILS)
def ailing(request: pytest.FixtureRequest, demo: Demo, tmp_path: Path) -> Ailing:
    return Ailing(demo, tmp_path / "phone", request.param)


def test_a_conversation_can_be_read_and_rescued(ailing: Ailing, demo: Demo) -> None:
    assert ailing.word[:20] in ailing.run("list").stdout
    for command in ("phrase", "hand-over"):
        said = ailing.run("--json", command, "1").stdout
        assert json.loads(said) == ailing.phone.json(command, "1")
    answer(demo, ailing.word, "Tell us more")
    # A look for replies leaves only once the disk has noted it, which needs no free space.
    shown, seconds = ("Tell us more", "60") if ailing.fault == "full" else (ailing.word, "5")
    assert shown in ailing.run("read", "--wait", "--timeout", seconds).stdout
    assert "Tell us more" in ailing.phone.run("read", "--wait").stdout


def test_a_message_is_delivered_or_said_not_to_be_taken(ailing: Ailing, demo: Demo) -> None:
    is_taken = ailing.run("reply", "1", "Second").returncode == 0
    ailing.phone.json("reply", "1", "Third")
    until(lambda: found(demo, f"{ailing.word} Third"))
    assert bool(found(demo, f"{ailing.word} Second")) == is_taken


@pytest.mark.parametrize(
    ("command", "report"), [(("delete", "1"), "is deleted"), (("wipe", "--yes"), "is erased")]
)
def test_an_erasure_is_reported_just_if_it_has_happened(
    ailing: Ailing, command: list[str], report: str
) -> None:
    done = ailing.run(*command)
    is_erased = ailing.word[:20] not in ailing.phone.run("list").stdout
    assert is_erased == (report in done.stdout + done.stderr) == (ailing.fault == "full")


def test_a_new_phone_writes_over_no_file_that_has_the_name_of_one_of_its_own(
    demo: Demo, tmp_path: Path
) -> None:
    phone = Phone(demo, tmp_path / "phone")
    phone.json("newsrooms")
    for name in {file.name for file in phone.home.iterdir() if file.stat().st_size}:
        phone.home = tmp_path / f"with-{name}"
        phone.home.mkdir()
        (phone.home / name).write_text("mine")
        assert "another --home" in phone.error("init", "--genesis", demo["genesis"])
        assert (phone.home / name).read_text() == "mine"


@pytest.mark.parametrize("output", ["> /dev/full", "> /dev/full 2>&1"])
def test_no_phone_is_left_whose_passphrase_could_not_be_shown(
    demo: Demo, tmp_path: Path, output: str
) -> None:
    phone = Phone(demo, tmp_path / "phone")
    phone.home, init = tmp_path / "another", ["init", "--genesis", demo["genesis"]]
    assert phone.run(*init, under=["sh", "-c", f'"$@" {output}', "-"]).returncode == 1
    assert phone.json(*init)["passphrase"]


@pytest.mark.parametrize("is_sound", [True, False])
def test_keys_in_an_older_form_are_not_blamed_on_the_disk(
    demo: Demo, tmp_path: Path, is_sound: bool
) -> None:
    phone = Phone(demo, tmp_path / "phone")
    old = (phone.home / "cohorts").read_bytes()[:8] + b"another form"
    checksum = zlib.crc32(old) if is_sound else 0
    (phone.home / "keys").write_bytes(old + checksum.to_bytes(4, "little"))
    assert ("check the disk" in phone.run("list").stderr) != is_sound
