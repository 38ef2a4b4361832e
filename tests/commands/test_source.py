"""`lanternwire source`, on a running network."""

import base64
import os
import resource
import subprocess
from pathlib import Path

import pytest

from proxies import proxy
from support import AWKWARD, PROGRAM, dense
from terminal import Phone, frozen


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


def test_a_tip_that_would_show_as_nothing_is_refused(demo, phone):
    for blank in (" \n\t", "\u00a0\u200b\u3000"):
        assert "empty" in phone.error("send", "--to", demo["newsroom"], blank)
    assert phone.json("list") == []


def test_a_passphrase_may_be_typed_with_its_numbers_or_in_full_width_letters(phone):
    words = phone.passphrase.split()
    numbered = " ".join(f"{number}. {word}" for number, word in enumerate(words, 1))
    wide = "\u3000".join("".join(chr(ord(letter) + 0xFEE0) for letter in word) for word in words)
    for phone.passphrase in (numbered, wide):
        assert phone.json("list") == []


def test_no_damaged_file_but_the_vault_locks_a_source_out(demo, phone):
    phone.json("send", "--to", demo["newsroom"], "still here")
    caches = {file.name for file in phone.home.iterdir()} - {"vault", "genesis"}
    assert "directory" in caches
    for name in caches:
        for damage in (b"", b"not what was written" * 9):
            (phone.home / name).write_bytes(damage)
            assert phone.texts() == ["still here"]
    assert phone.json("reply", "1", "and sending")["state"] == "stored"

    (phone.home / "genesis").write_bytes(b"")
    assert "your messages are safe" in phone.error("list")
    assert "already a phone" in phone.error("init", "--genesis", demo["genesis"])


def test_a_genesis_that_is_put_back_as_base64_opens_the_phone(phone):
    genesis = phone.home / "genesis"
    genesis.write_bytes(base64.encodebytes(genesis.read_bytes()))
    assert phone.json("list") == []


def test_a_damaged_vault_is_left_for_repair(phone):
    vault = phone.home / "vault"
    damaged = vault.read_bytes()[:-1]
    vault.write_bytes(damaged)
    assert "left as it is" in phone.error("list")
    assert vault.read_bytes() == damaged


@pytest.mark.parametrize("name", ["genesis", "cohorts", "complaints", "vault"])
def test_a_wipe_works_with_any_file_damaged(demo, phone, name):
    (phone.home / name).write_bytes(b"damaged")
    phone.json("wipe", "--yes")
    (phone.home / "genesis").write_bytes(Path(demo["genesis"]).read_bytes())
    assert "opens nothing" in phone.error("list")


def test_a_wipe_is_not_undone_by_a_running_page(phone):
    with phone.serving():
        phone.json("wipe", "--yes")
    assert "opens nothing" in phone.error("list")


def test_a_wipe_draws_another_lane_and_phase(phone):
    before = (phone.home / "cohorts").read_bytes()
    phone.json("wipe", "--yes")
    assert (phone.home / "cohorts").read_bytes() != before


@pytest.mark.parametrize("name", ["cohorts", "recent"])
def test_no_file_is_born_at_a_wipe_that_is_otherwise_made_once(phone, name):
    with (phone.home / name).open("rb") as first:
        before = first.read()
        phone.json("wipe", "--yes")
        assert os.path.samestat(os.fstat(first.fileno()), (phone.home / name).stat())
    assert (phone.home / name).read_bytes() != before


def test_the_birth_of_the_complaints_dates_a_wipe_only_until_the_next_start(phone):
    phone.json("wipe", "--yes")
    with (phone.home / "complaints").open("rb") as first:
        phone.json("newsrooms")
        assert os.fstat(first.fileno()).st_nlink == 0


def test_a_running_phone_cannot_dump_core(phone):
    with phone.serving():
        limits = Path(f"/proc/{phone.pid}/limits").read_text()
    assert "Max core file size 0 0 bytes" in " ".join(limits.split())


def test_deleting_a_tip_that_is_still_leaving_needs_a_yes(demo, phone):
    phone.json("newsrooms")
    hurried = ["send", "--timeout", "2", "--to", demo["newsroom"], dense("forty packets", 35_000)]
    assert "stays queued" in phone.error(*hurried)
    assert "still leaving" in phone.error("delete", "1")
    phone.json("delete", "1", "--yes")
    assert phone.json("list") == []


def test_a_text_is_kept_though_the_network_is_down(demo, phone, monkeypatch):
    phone.json("newsrooms")
    with proxy(refuses=True) as server:
        monkeypatch.setenv("ALL_PROXY", server.url("socks5h"))
        assert "queued" in phone.error("send", "--timeout", "1", "--to", demo["newsroom"], "a")
        assert "stays queued" in phone.error("reply", "--timeout", "1", "1", "b")
    monkeypatch.delenv("ALL_PROXY")
    phone.json("proxy", "--off")
    messages = phone.json("read")[0]["messages"]
    assert [(one["text"], one["state"]) for one in messages] == [("a", "stored"), ("b", "stored")]


def test_a_device_with_no_network_is_told_that_it_is_offline(phone):
    alone = ["unshare", "--map-root-user", "--net"]
    assert "is offline" in phone.run("newsrooms", "--timeout", "4", under=alone).stderr


def test_a_source_is_told_of_a_dead_mailbox_and_of_an_outage(own_demo, tmp_path):
    phone = Phone(own_demo, tmp_path / "phone")

    def told(words):
        """While the command still waits."""
        command = phone.command("read", "--passphrase-file", tmp_path / "words")
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as reading:
            said = next((line for line in reading.stderr or () if words in line), None)
            reading.terminate()
        return said is not None and not said.startswith("lanternwire:")

    (tmp_path / "words").write_text(phone.passphrase)
    phone.json("send", "--to", own_demo["newsroom"], "before the outage")
    with frozen(own_demo, "mailbox"):
        assert told("is not answering")
    with frozen(own_demo, "relay"):
        assert told("an outage")


def test_a_message_that_the_disk_refuses_is_seen_off_or_said_not_to_be_taken(demo, phone, tmp_path):
    os.mkfifo(tmp_path / "text")
    command = phone.command("send", "--to", demo["newsroom"], "--file", tmp_path / "text")
    with subprocess.Popen(
        ["sh", "-c", 'trap "" XFSZ; exec "$@"', "sh", *command],
        env={**os.environ, "LANTERNWIRE_PASSPHRASE": phone.passphrase},
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    ) as sending:
        # The command opens its text only once it is ready to send.
        with (tmp_path / "text").open("w") as text:
            text.write("Written as the disk fails")
            resource.prlimit(sending.pid, resource.RLIMIT_FSIZE, (0, 0))
        said, complaint = sending.communicate()
    assert "disk" in complaint and "on its way" not in complaint
    assert ("has stored" in complaint) == ("will forget" in complaint)
    assert (said, sending.returncode) == ("", 1)


def test_a_mailbox_is_called_up_only_once_it_has_answered(own_demo, tmp_path):
    phone = Phone(own_demo, tmp_path / "phone")
    phone.json("send", "--to", own_demo["newsroom"], "Before the outage")
    with frozen(own_demo, "mailbox"):
        for listing in ("newsrooms", "list"):
            assert phone.json(listing)[0]["mailbox_down"] in (True, None)


def test_a_send_says_how_long_it_takes_and_warns_of_a_long_text(demo, phone):
    for length in (10, 10_001):
        said = phone.run("send", "--to", demo["newsroom"], "x" * length).stderr
        assert "takes about 1 min" in said and ("fewer phones" in said) == (length > 10_000)
