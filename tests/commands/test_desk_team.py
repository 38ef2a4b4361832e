"""A desk that several people share, by its commands."""

import json
import subprocess
import time
from pathlib import Path

from authenticator import Authenticator
from newsroom import Newsroom, new_word
from support import until


def add(newsroom: Newsroom, *options: str) -> list[str]:
    """A new colleague. Returns the arguments that make a command theirs."""
    name = new_word()
    newsroom.run("add-staff", name, "--their-passphrase-file", newsroom.passphrase, *options)
    return ["--name", name]


def refusal(newsroom: Newsroom, *arguments: str | Path) -> str:
    # With no terminal, so that nothing can be asked for.
    done = subprocess.run(
        newsroom.command(*arguments),
        check=False,
        capture_output=True,
        text=True,
        start_new_session=True,
    )
    assert (done.returncode, done.stdout) == (1, "")
    return done.stderr


def test_a_second_factor_guards_every_command_and_a_backup_and_each_code_counts_once(
    newsroom: Newsroom, tmp_path: Path
) -> None:
    me = add(newsroom, "--admin")
    app = Authenticator(newsroom.run("second-factor", "begin", *me)["secret"])
    assert "code is wrong" in refusal(newsroom, "second-factor", "confirm", "12345", *me)
    newsroom.run("list", *me)
    first = app.code()
    spares = newsroom.run("second-factor", "confirm", first, *me)["recovery_codes"]
    assert "give its code" in refusal(newsroom, "list", *me)
    assert "has been used" in refusal(newsroom, "list", "--code", first, *me)
    ticket = newsroom.run("second-factor", "ticket", "--code", app.code(), *me)["ticket"]
    with newsroom.serving("--unlock", *me):
        assert "give its code" in refusal(newsroom, "link", *me)
        assert all(newsroom.run(command, "--code", ticket, *me) for command in ("list", "link"))
    assert newsroom.run("backup", tmp_path / "saved", "--code", spares[0], *me) == {"done": True}
    assert "code is wrong" in refusal(newsroom, "list", "--code", spares[0], *me)
    restored = ["--home", str(tmp_path / "restored")]
    newsroom.run("restore", tmp_path / "saved", *restored)
    assert "give its code" in refusal(newsroom, "list", *me, *restored)


def test_wrong_codes_bring_a_wait_that_outlasts_the_program_until_an_administrator_ends_it(
    newsroom: Newsroom,
) -> None:
    me, other = add(newsroom), add(newsroom)
    app = Authenticator(newsroom.run("second-factor", "begin", *me)["secret"])
    newsroom.run("second-factor", "confirm", app.code(), *me)
    assert all("is wrong" in refusal(newsroom, "list", "--code", "12345", *me) for _ in range(5))
    assert "too many codes" in refusal(newsroom, "list", "--code", app.code(), *me)
    assert "only an administrator" in refusal(newsroom, "second-factor", "off", me[1], *other)
    newsroom.run("second-factor", "off", me[1])
    newsroom.run("list", *me)


def enrol(newsroom: Newsroom, me: list[str]) -> list[str]:
    """Returns the recovery codes."""
    app = Authenticator(newsroom.run("second-factor", "begin", *me)["secret"])
    return list(newsroom.run("second-factor", "confirm", app.code(), *me)["recovery_codes"])


def test_a_ticket_makes_no_way_in_that_outlasts_it(newsroom: Newsroom) -> None:
    me = add(newsroom, "--admin")
    spares = enrol(newsroom, me)
    ticket = newsroom.run("second-factor", "ticket", "--code", spares[0], *me)["ticket"]
    app = Authenticator(newsroom.run("second-factor", "begin", "--code", spares[1], *me)["secret"])
    for act in (
        ["second-factor", "confirm", app.code()],
        ["second-factor", "begin"],
        ["second-factor", "off"],
        ["second-factor", "require", "--undo"],
        ["add-staff", "another", "--their-passphrase-file", str(newsroom.passphrase)],
    ):
        assert "a ticket won't do" in refusal(newsroom, *act, "--code", ticket, *me)


def test_a_desk_that_cannot_count_a_code_says_the_same_of_a_right_one_and_a_wrong_one(
    newsroom: Newsroom,
) -> None:
    me = add(newsroom)
    spare = enrol(newsroom, me)[0]
    # Settings are written under this name first.
    obstacle = newsroom.home / "data/settings.new"
    obstacle.mkdir()
    try:
        right, wrong = (refusal(newsroom, "log", "--code", code, *me) for code in (spare, "12345"))
    finally:
        obstacle.rmdir()
    assert right == wrong and "can't count" in right
    newsroom.run("log", "--code", spare, *me)


def test_export_and_erasure_need_their_rights_and_are_logged_by_the_day(newsroom: Newsroom) -> None:
    me = add(newsroom, "--no-export", "--no-erase")
    rows = newsroom.run("list", newsroom.tips(2))["threads"]
    one, other = (row["id"] for row in rows)
    newsroom.run("mark", "hold", other, *me)
    assert "may not export" in refusal(newsroom, "export", one, *me)
    for act in (["delete", one], ["delete", "--for-good", one], ["mark", "hold", "--undo", other]):
        assert "may not delete" in refusal(newsroom, *act, *me)
    assert "only an administrator" in refusal(newsroom, "permit", me[1], "--erase", "yes", *me)
    newsroom.run("permit", me[1], "--erase", "yes")
    newsroom.run("delete", "--for-good", one, *me)
    assert "may not export" in refusal(newsroom, "export", other, *me)
    newsroom.run("permit", me[1], "--export", "yes")
    partial = subprocess.run(
        newsroom.command("--json", "export", one, other, *me),
        check=False,
        capture_output=True,
        text=True,
    )
    assert partial.returncode == 1 and f"lacks {one}" in partial.stderr
    assert [thread["id"] for thread in json.loads(partial.stdout)] == [other]
    newsroom.run("remove-staff", me[1])
    same = {"day": rows[0]["day"], "by": me[1], "count": 1}
    assert [entry for entry in newsroom.run("log")["entries"] if entry["by"] == me[1]] == [
        {**same, "act": "erased", "threads": [rows[0]["name"]]},
        {**same, "act": "exported", "threads": [rows[1]["name"]]},
    ]


def digest_of(newsroom: Newsroom, file: Path, *options: str) -> str:
    """Serves the desk over the digest's time, and returns what its command was given."""
    due = int(time.time()) + 12
    at = time.strftime("%H:%M:%S", time.gmtime(due))
    command = f"cat >> {file}.new; env >> {file}.env; mv {file}.new {file}"
    with newsroom.serving("--digest-at", at, "--digest-command", command, *options):
        until(file.exists)
        assert file.stat().st_mtime >= due - 0.05
    assert newsroom.demo["desk_passphrase"] not in Path(f"{file}.env").read_text()
    return file.read_text()


def test_the_digest_goes_at_its_time_with_one_length_whatever_has_come_and_even_when_locked(
    newsroom: Newsroom, tmp_path: Path
) -> None:
    def unread(digest: str) -> str:
        return digest.split("Unread threads")[1].split()[0]

    quiet = digest_of(newsroom, tmp_path / "quiet", "--unlock")
    word = newsroom.tips(2)
    busy = digest_of(newsroom, tmp_path / "busy", "--unlock")
    locked = digest_of(newsroom, tmp_path / "locked")
    assert (int(unread(busy)), unread(locked)) == (int(unread(quiet)) + 2, "Unknown")
    assert len({len(digest.encode()) for digest in (quiet, busy, locked)}) == 1
    assert word not in busy and unread(newsroom.run("digest")["digest"]) == unread(busy)


def test_identical_junk_is_one_line_and_goes_together_but_for_a_thread_with_notes(
    newsroom: Newsroom,
) -> None:
    word = newsroom.tips(4)
    noted, *copies = newsroom.find(word)
    newsroom.run("note", noted, "This one may be real")
    newsroom.run("mark", "junk", noted, *copies)
    lines = subprocess.check_output(newsroom.command("list", "--folder", "junk"), text=True)
    assert lines.count(word) == 2 and f"[3 identical] {word}" in lines
    assert [row["id"] for row in newsroom.run("list", "--like", copies[0])["threads"]] == copies
    assert newsroom.run("delete", "--with-copies", copies[0]) == {"deleted": 3}
    assert newsroom.find(word) == [noted]
    assert newsroom.run("delete", "--for-good", "--with-copies", copies[0]) == {"deleted": 3}
    assert newsroom.run("list", word)["total_deleted"] == 0


def test_a_read_that_prints_its_thread_and_cannot_mark_it_fails(newsroom: Newsroom) -> None:
    me, word = add(newsroom), newsroom.tips(1)
    [thread] = newsroom.find(word)
    newsroom.run("note", thread, "More than a pipe holds. " * 1000)
    read, pipe = newsroom.command("--json", "read", thread, *me), subprocess.PIPE
    with subprocess.Popen(read, stdout=pipe, stderr=pipe, pipesize=4096) as reading:
        assert reading.stdout is not None and reading.stdout.read(1)
        enrol(newsroom, me)
        said = reading.communicate()[1]
    assert reading.returncode == 1 and b"may not be marked" in said
    assert newsroom.run("list", word)["threads"][0]["unread"] == 1
