"""Texts and passphrases as people type, paste and pipe them."""

import signal
import subprocess
import sys
from pathlib import Path

import pytest
from PIL import Image

from keyboard import CTRL_D, at_terminal, pasted
from newsroom import Newsroom
from terminal import Phone

PARAGRAPH = "".join(f"Facture {number} payée, 已付. " for number in range(200)) + "\nThat is all.\n"


@pytest.fixture
def phone(newsroom: Newsroom, tmp_path: Path) -> Phone:
    return Phone(newsroom.demo, tmp_path / "phone")


@pytest.fixture
def thread(newsroom: Newsroom) -> str:
    return newsroom.find(newsroom.spare_tip())[0]


def piped(command: list[str | Path], text: str, passphrase: str = "") -> str:
    """Returns what it refused with, if anything."""
    command = ["env", f"LANTERNWIRE_PASSPHRASE={passphrase}", *command]
    done = subprocess.run(command, input=text, capture_output=True, text=True, check=False)
    return done.stderr if done.returncode else ""


def test_a_long_paragraph_pasted_after_a_typed_passphrase_is_sent_whole(
    newsroom: Newsroom, phone: Phone
) -> None:
    send = phone.command("send", "--to", newsroom.demo["newsroom"])
    steps = ("Passphrase: ", phone.passphrase + "\n"), ("Ctrl-D", PARAGRAPH + CTRL_D)
    code, screen = at_terminal(send, *steps)
    assert (code, phone.texts()) == (0, [PARAGRAPH])
    assert "Facture 199 payée, 已付" in screen and phone.passphrase not in screen


@pytest.mark.parametrize("how", [(), ("-",), ("--file", "-"), ("--file", "/dev/stdin")])
def test_every_way_to_a_terminal_gives_the_desk_a_whole_note(
    newsroom: Newsroom, thread: str, how: tuple[str, ...]
) -> None:
    code, _ = at_terminal(newsroom.command("note", thread, *how), ("Ctrl-D", PARAGRAPH + CTRL_D))
    assert (code, newsroom.run("read", thread)["notes"].strip()) == (0, PARAGRAPH.strip())


def test_typed_keys_edit_a_text_and_pasted_ones_are_part_of_it(
    newsroom: Newsroom, thread: str
) -> None:
    document = "page 1\n\x04\x03\x15\x13\x7f\tpage 2"
    keys = "wrong\x15Café 中\x7f\x7f\x7fe bad \x17ok\n" + pasted(document) + CTRL_D * 2
    assert at_terminal(newsroom.command("reply", thread), ("Ctrl-D", keys))[0] == 0
    assert newsroom.run("read", thread)["messages"][-1]["text"] == "Cafe ok\n" + document


def test_a_text_that_is_cut_early_or_interrupted_is_not_used(
    newsroom: Newsroom, thread: str
) -> None:
    note = newsroom.command("note", thread)
    late: list[str | Path] = ["sh", "-c", 'sleep 1; exec "$@"', "sh", *note]
    code, screen = at_terminal(late, ("", PARAGRAPH + CTRL_D))
    assert code == 1 and "cut what was pasted before the prompt" in screen
    assert at_terminal(note, ("Ctrl-D", "Half\n\x03"))[0] == -signal.SIGINT
    assert newsroom.run("read", thread)["notes"] == ""
    assert at_terminal(late, ("", "Short\n" + CTRL_D))[0] == 0
    assert newsroom.run("read", thread)["notes"].strip() == "Short"


def test_a_passphrase_that_is_pasted_with_a_tab_is_the_one_in_its_file(
    newsroom: Newsroom, tmp_path: Path
) -> None:
    words = "quarry\tmedlar harbour osprey lintel"
    steps = [(prompt, pasted(words) + "\n") for prompt in ("Their passphrase: ", "And again: ")]
    assert at_terminal(newsroom.command("add-staff", "Tab"), *steps)[0] == 0
    (tmp_path / "theirs").write_text(words)
    newsroom.run("status", "--name", "Tab", "--passphrase-file", tmp_path / "theirs")


def test_a_dash_means_standard_input(newsroom: Newsroom, phone: Phone, thread: str) -> None:
    for verb in (("send", "--to", newsroom.demo["newsroom"], "-"), ("reply", "1", "--file", "-")):
        assert piped(phone.command(*verb), verb[0], phone.passphrase) == ""
    assert phone.texts() == ["send", "reply"]
    phrase = phone.json("phrase", "1")["phrase"]
    other = Phone(newsroom.demo, phone.home.with_name("other"))
    assert piped(other.command("restore", "-"), phrase, other.passphrase) == ""

    for name in ("reply", "note"):
        assert piped(newsroom.command(name, thread, "-"), f"A piped {name}") == ""
    read = newsroom.run("read", thread)
    assert (read["messages"][-1]["text"], read["notes"]) == ("A piped reply", "A piped note")

    assert piped(phone.command("--passphrase-file", "-", "list"), phone.passphrase) == ""
    both = phone.command("--passphrase-file", "-", "reply", "1", "-")
    assert "only one text or passphrase" in piped(both, phone.passphrase)
    assert "standard output" in piped(newsroom.command("backup", "-"), "")


def test_the_python_client_takes_a_dash_and_refuses_what_a_terminal_has_cut(
    newsroom: Newsroom, tmp_path: Path
) -> None:
    client = [sys.executable, "-m", "lanternwire_client", "--genesis", newsroom.demo["genesis"]]
    send: list[str | Path] = [*client, "send", tmp_path / "t", "--to", newsroom.demo["newsroom"]]
    code, screen = at_terminal(send, ("", PARAGRAPH + CTRL_D))
    assert code == 1 and "cut a long line" in screen
    assert "only plain text" in piped(send, "%PDF-1.4\n")
    assert piped([*send, "-"], "pipedfrompython") == ""
    assert len(newsroom.find("pipedfrompython")) == 1


@pytest.mark.parametrize(
    ("kind", "start"),
    [
        ("pdf", b"%PDF-1.7\n%\xe2\xe3\xcf\xd3\n"),
        ("pdf", b"%PDF-1.4\n1 0 obj << /Author (A. Name) >> endobj\n"),
        ("rtf", b"{\\rtf1{\\info{\\author A. Name}}Hello}"),
        ("jpg", b"\xff\xd8\xff\xe0\x00\x10JFIF\x00"),
    ],
)
def test_a_document_or_a_picture_is_refused_as_what_it_is(
    newsroom: Newsroom, thread: str, tmp_path: Path, kind: str, start: bytes
) -> None:
    (tmp_path / "evidence").write_bytes(start)
    said = piped(newsroom.command("reply", thread, "--file", tmp_path / "evidence"), "")
    assert f"it is a .{kind} file, and only plain text" in said and "UTF-8" not in said
    assert piped(newsroom.command("note", thread), "BMW and MZ are not signatures") == ""


def test_a_line_separator_begins_a_quoted_line_wherever_a_tip_is_printed(
    newsroom: Newsroom, phone: Phone
) -> None:
    phone.json("send", "--to", newsroom.demo["newsroom"], "softly 12\u202834\f56")
    assert "    softly 12\n    34\n    56\n" in phone.run("read").stdout
    export = newsroom.command("export", *newsroom.find("softly"))
    assert "| softly 12\n| 34\n| 56\n" in subprocess.check_output(export, text=True)


def test_an_empty_pipe_erases_no_notes(newsroom: Newsroom, thread: str) -> None:
    newsroom.run("note", thread, "Worth keeping")
    assert "empty" in piped(newsroom.command("note", thread, "-"), "")
    assert newsroom.run("read", thread)["notes"] == "Worth keeping"
    newsroom.run("note", thread, "")
    assert newsroom.run("read", thread)["notes"] == ""


def test_a_terminal_is_asked_before_a_long_text_or_a_picture_goes(
    newsroom: Newsroom, phone: Phone, tmp_path: Path
) -> None:
    Image.new("RGB", (60, 40), "blue").save(picture := tmp_path / "small.png")
    send = phone.command("send", "--to", newsroom.demo["newsroom"])

    def run(what: list[str], *answers: str) -> tuple[int, int]:
        steps = [("[y/N] ", answer) for answer in answers]
        code, _ = at_terminal([*send, *what], *steps, passphrase=phone.passphrase)
        return code, len(phone.texts())

    assert run(["x" * 10_001], "\n") == run(["--picture", str(picture)], "no\n") == (1, 0)
    assert run(["--picture", str(picture)], "Y\n") == (0, 1)
    assert run(["--picture", str(picture), "--yes"]) == (0, 2)


def test_a_picture_takes_a_piped_text_only_when_asked_and_says_so(
    newsroom: Newsroom, phone: Phone, tmp_path: Path
) -> None:
    Image.new("RGB", (60, 40), "blue").save(picture := tmp_path / "small.png")
    send = phone.command("send", "--to", newsroom.demo["newsroom"], "--picture", picture)
    assert piped([*send, "-"], "See the second row", phone.passphrase) == ""
    # As in a shell's loop over the names of files.
    (tmp_path / "names").write_text("second.png\n")
    with (tmp_path / "names").open() as names:
        done = phone.run("reply", "1", "--picture", picture, stdin=names)
        assert (done.returncode, names.read()) == (0, "second.png\n")
    assert "standard input was not read" in done.stderr
    assert piped([*send, "--passphrase-file", "-"], phone.passphrase) == ""
    assert phone.texts() == ["See the second row", "", ""]
