"""`lanternwire desk`, on a running network."""

import fcntl
import os
import subprocess
from contextlib import nullcontext
from pathlib import Path

import pytest

from newsroom import COLLEAGUE, Newsroom
from terminal import Phone

# No file may grow past 32 KiB.
NO_ROOM = ["sh", "-c", 'trap "" XFSZ; ulimit -f 64; exec "$@"', "sh"]


@pytest.fixture(scope="module")
def word(newsroom: Newsroom) -> str:
    return newsroom.tips(3)


def refusal(command: list[str | Path]) -> str:
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert done.returncode == 1
    return done.stderr


def test_a_reply_with_no_room_on_the_disk_is_refused_and_can_be_sent_again(
    newsroom: Newsroom, word: str
) -> None:
    thread = newsroom.find(word)[0]
    said = refusal([*NO_ROOM, *newsroom.command("reply", thread, "Refused " * 8000)])
    assert "nothing was saved or sent" in said
    assert newsroom.run("reply", thread, "Again")["state"] == "stored"
    assert [one["text"] for one in newsroom.run("read", thread)["messages"][1:]] == ["Again"]


def test_an_export_that_loses_only_its_last_byte_fails(
    newsroom: Newsroom, word: str, tmp_path: Path
) -> None:
    export = newsroom.command("export", newsroom.find(word)[0], "--format", "zip")
    file = tmp_path / "export.zip"
    file.write_bytes(bytes(32 * 1024 + 1 - len(subprocess.check_output(export))))
    with file.open("ab") as out:
        assert subprocess.run([*NO_ROOM, *export], stdout=out, check=False).returncode == 1


def test_a_backup_that_the_desk_cannot_record_is_written_and_not_called_done(
    newsroom: Newsroom, tmp_path: Path
) -> None:
    # Settings are written under this name first.
    obstacle = next(newsroom.home.rglob("settings")).with_suffix(".new")
    obstacle.mkdir()
    try:
        said = refusal(newsroom.command("backup", tmp_path / "saved"))
    finally:
        obstacle.rmdir()
    assert "may not open tips that are sealed to a later key" in said
    assert (tmp_path / "saved").stat().st_size > 0


def test_a_deleted_thread_comes_back_and_an_erased_one_does_not(
    newsroom: Newsroom, word: str
) -> None:
    threads = newsroom.find(word)
    assert newsroom.run("delete", *threads) == {"deleted": 3}
    assert "has been deleted" in refusal(newsroom.command("note", threads[0], "Late"))
    newsroom.run("delete", "--for-good", threads[2])
    assert "no thread" in refusal(newsroom.command("undelete", threads[2]))
    newsroom.run("undelete", *threads[:2])
    assert newsroom.find(word) == threads[:2]
    newsroom.run("mark", "hold", threads[0])
    assert "on hold was kept" in refusal(newsroom.command("delete", "--for-good", threads[0]))
    newsroom.run("mark", "hold", "--undo", threads[0])


def test_a_colleagues_notes_are_replaced_only_when_asked(newsroom: Newsroom, word: str) -> None:
    thread = newsroom.find(word)[0]
    newsroom.run("note", thread, "Hers", "--name", COLLEAGUE.upper())
    assert "--replace" in refusal(newsroom.command("note", thread, "His"))
    newsroom.run("note", thread, "His", "--replace")
    assert newsroom.run("read", thread)["notes"] == "His"


def test_the_address_of_the_pages_is_given_only_for_a_passphrase(
    newsroom: Newsroom, tmp_path: Path
) -> None:
    (tmp_path / "wrong").write_text("not the passphrase")
    assert "not being served" in refusal(newsroom.command("link"))
    with newsroom.serving() as url:
        assert newsroom.run("link") == {"url": url}
        guess = newsroom.command("link", "--passphrase-file", tmp_path / "wrong")
        assert "don't open this desk" in refusal(guess)


def test_a_reply_waits_until_its_writer_has_been_shown_a_colleagues(newsroom: Newsroom) -> None:
    thread = newsroom.find(newsroom.tips(1))[0]
    newsroom.run("read", thread)
    newsroom.run("reply", thread, "Come on Monday", "--name", COLLEAGUE)
    command = newsroom.command("reply", thread, "Do not come")
    held = subprocess.run(command, capture_output=True, text=True, check=False)
    assert held.returncode == 1 and "Come on Monday" in held.stdout and "not sent" in held.stderr
    assert newsroom.run("reply", thread, "Sorry, Tuesday")["state"] == "stored"
    texts = [one["text"] for one in newsroom.run("read", thread)["messages"][1:]]
    assert texts == ["Come on Monday", "Sorry, Tuesday"]


def test_a_command_at_a_desk_that_cannot_store_a_tip_gives_up_after_its_timeout(
    newsroom: Newsroom, tmp_path: Path
) -> None:
    # A backup that is only tried posts no tables.
    newsroom.run("rotate")
    # Its page is then too long to be written again.
    newsroom.run("note", *newsroom.find(newsroom.tips(1)), "Long " * 8000)
    Phone(newsroom.demo, tmp_path / "phone").json("send", "--to", newsroom.demo["newsroom"], "Tip")
    # That is longer than a period, in each of which the desk posts a table.
    listing = newsroom.command("list", "--timeout", "8")
    assert "make room" in refusal(["timeout", "90", *NO_ROOM, *listing])


def test_an_export_that_may_lack_a_follow_up_is_written_and_exits_1(newsroom: Newsroom) -> None:
    word = newsroom.tips(1)
    export = newsroom.command("--timeout", "1", "export", *newsroom.find(word))
    with newsroom.outage():
        ended = subprocess.run(export, capture_output=True, text=True, check=False)
    assert ended.returncode == 1 and word in ended.stdout and "may lack some tips" in ended.stderr


def into_a_closed_pipe(command: list[str | Path]) -> None:
    reader, writer = os.pipe()
    os.close(reader)
    with open(writer, "wb") as pipe:
        assert subprocess.run(command, stdout=pipe, check=False).returncode != 0


@pytest.mark.parametrize("is_served", [False, True])
def test_what_a_command_could_not_print_does_not_count_as_shown(
    newsroom: Newsroom, is_served: bool
) -> None:
    word = newsroom.tips(1)
    [thread] = newsroom.find(word)
    with newsroom.serving("--unlock") if is_served else nullcontext():
        into_a_closed_pipe(newsroom.command("read", thread))
        assert newsroom.run("list", word)["threads"][0]["unread"] == 1
        newsroom.run("read", thread)
        assert newsroom.run("list", word)["threads"][0]["unread"] == 0

        newsroom.run("reply", thread, "Theirs", "--name", COLLEAGUE)
        into_a_closed_pipe(newsroom.command("export", thread))
        into_a_closed_pipe(newsroom.command("reply", thread, "Mine"))
        assert "a colleague has sent" in refusal(newsroom.command("reply", thread, "Mine"))
        assert newsroom.run("reply", thread, "Mine")["state"] == "stored"


def test_a_command_waits_for_another_to_leave_the_folder(newsroom: Newsroom, word: str) -> None:
    folder = os.open(newsroom.home / "data", os.O_RDONLY)
    fcntl.flock(folder, fcntl.LOCK_EX)
    pipe = subprocess.PIPE
    with subprocess.Popen(newsroom.command("list", word), stdout=pipe, stderr=pipe) as listing:
        said = listing.stderr and listing.stderr.readline()
        os.close(folder)
        assert said and b"waiting" in said and word.encode() in listing.communicate()[0]
