"""`lanternwire source`, on a running network."""

import json
import os
import subprocess

import pytest

from support import AWKWARD, PROGRAM


class Phone:
    def __init__(self, demo, home):
        self.home, self.passphrase = home, ""
        self.passphrase = self.json("init", "--genesis", demo["genesis"])["passphrase"]

    def run(self, *arguments, stdin=None):
        command = [PROGRAM, "source", "--home", self.home, "--timeout", "60", *arguments]
        environment = {**os.environ, "LANTERNWIRE_PASSPHRASE": self.passphrase}
        return subprocess.run(
            command, env=environment, stdin=stdin, capture_output=True, text=True, check=False
        )

    def json(self, *arguments):
        done = self.run("--json", *arguments)
        assert done.returncode == 0, done.stderr
        return json.loads(done.stdout)

    def error(self, *arguments):
        done = self.run(*arguments)
        assert done.returncode == 1
        return done.stderr


@pytest.fixture
def phone(demo, tmp_path):
    return Phone(demo, tmp_path / "phone")


def test_a_tip_from_a_utf16_file_stays_exact_inert_and_off_the_disk(demo, phone, tmp_path):
    (tmp_path / "tip.txt").write_bytes(AWKWARD.encode("utf-16"))
    sent = phone.json("send", "--to", demo["newsroom"].upper(), "--file", tmp_path / "tip.txt")
    assert sent == {"thread": 1, "state": "stored"}
    assert phone.json("read", "1")[0]["messages"][0]["text"] == AWKWARD
    for arguments in (["read"], ["list"], ["--json", "list"]):
        shown = phone.run(*arguments).stdout
        assert "HYPERLINK" in shown and "\x1b" not in shown and "\u202e" not in shown
    assert all(b"HYPERLINK" not in file.read_bytes() for file in phone.home.iterdir())

    assert len(phone.json("trace", "1", "--out", tmp_path / "verdict")["receipts"]) == 5
    verify = [PROGRAM, "verify", "--genesis", demo["genesis"], tmp_path / "verdict"]
    subprocess.run(verify, check=True)


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16", "utf-16-le", "cp1252"])
def test_standard_input_is_read_as_a_file_is(demo, phone, tmp_path, encoding):
    text = "Plain ledger" if encoding == "utf-16-le" else "Café ledger"
    (tmp_path / "tip.txt").write_bytes(text.encode(encoding))
    with (tmp_path / "tip.txt").open() as file:
        sent = phone.run("send", "--to", demo["newsroom"], stdin=file)
    kept = [thread["messages"][0]["text"] for thread in phone.json("list")]
    if encoding in ("utf-8-sig", "utf-16"):
        assert kept == [text]
    else:
        assert kept == [] and "standard input" in sent.stderr and "UTF-8" in sent.stderr


def test_a_wiped_vault_and_a_wrong_passphrase_give_one_error(demo, phone):
    phone.json("send", "--to", demo["newsroom"], "a tip")
    size, right = (phone.home / "vault").stat().st_size, phone.passphrase
    phone.passphrase += "s"
    wrong = phone.error("list")
    phone.passphrase = right
    assert len(phone.json("list")) == 1
    phone.json("wipe", "--yes")
    assert phone.error("list") == wrong
    assert (phone.home / "vault").stat().st_size == size


def test_mistakes_are_named_and_lose_nothing(demo, phone):
    assert demo["newsroom"] in phone.error("send", "--to", "The Nonesuch", "a tip")
    assert "empty" in phone.error("send", "--to", demo["newsroom"], "")
    assert "no such conversation" in phone.error("reply", "3", "more")
    assert "already a phone" in phone.error("init", "--genesis", demo["genesis"])
    assert "not a restore phrase" in phone.error("restore", phone.passphrase)
    assert phone.json("list") == []
