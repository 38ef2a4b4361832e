"""Each act of the commands and the pages, with the desk killed or its disk failing at each write.

The act has then happened whole or not at all, and what was said of it is true. The mailbox is
frozen, so that every copy of the desk can share it. The desk's own `acts` tests look there too.
"""

import re
import subprocess
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from enum import Enum, auto
from itertools import count
from pathlib import Path

import pytest
import requests

from authenticator import Authenticator
from newsroom import COLLEAGUE, Newsroom

from .trials import Fault, Trial

NEW = "five words that are new"


class Said(Enum):
    DONE = auto()
    REFUSED = auto()
    UNSURE = auto()


# Does all but the last step, and returns that.
Act = Callable[[Trial], Callable[[], Said]]


class Scene:
    """A thread with a reply that waits for its source, one on hold, and one in Deleted."""

    def __init__(self, newsroom: Newsroom) -> None:
        self.newsroom, words = newsroom, ["answered", "held", "deleted"]
        newsroom.receive(words)
        self.names = {word.upper(): newsroom.find(word)[0] for word in words}
        self.names["PASSPHRASE"] = newsroom.demo["desk_passphrase"]
        self.names["FILE"] = str(newsroom.passphrase)
        for command in ("reply ANSWERED Thanks", "mark hold HELD", "delete DELETED"):
            newsroom.run(*self.words(command))
        newsroom.run("backup", newsroom.folder / "second backup")

    def words(self, command: str) -> list[str]:
        return [{"COLLEAGUE": COLLEAGUE, **self.names}.get(word, word) for word in command.split()]

    def attempts(self, act: Act, fault: Fault) -> Iterator[tuple[Trial, Said]]:
        """With the fault at each write in turn. The last has ended before its fault could come."""
        for write in count(1):
            trial = Trial(self.newsroom)
            with trial.serving() as server:
                finish = act(trial)
                with trial.striking(server, fault, write):
                    said = finish()
            yield trial, said
            if not trial.was_struck:
                assert write > 1
                return

    def check_whole(self, act: Act, tries_colleague: bool = False) -> None:
        untouched = Trial(self.newsroom)
        with untouched.serving():
            act(untouched)
        before = untouched.shows(tries_colleague)

        def outcomes(fault: Fault) -> list[tuple[Said, dict[str, list[str]]]]:
            return [(said, one.shows(tries_colleague)) for one, said in self.attempts(act, fault)]

        with ThreadPoolExecutor() as pool:
            for fault, each in zip(Fault, pool.map(outcomes, Fault), strict=True):
                said, after = each[-1]
                assert said == Said.DONE and after != before
                true = {Said.DONE: [after], Said.REFUSED: [before], Said.UNSURE: [before, after]}
                for write, (said, seen) in enumerate(each, 1):
                    changed = {part: now for part, now in seen.items() if now != before.get(part)}
                    assert seen in true[said], f"{fault} at write {write}: {said}, with {changed}"
                    assert said != Said.UNSURE or fault == Fault.KILL


@pytest.fixture(scope="module")
def scene(newsroom: Newsroom) -> Iterator[Scene]:
    scene = Scene(newsroom)
    with newsroom.outage():
        yield scene


def by_command(*arguments: str | Path) -> Act:
    def finish(trial: Trial) -> Said:
        ended = trial.run(*arguments)
        # It exits 1 too if only the mailbox's part is left, and then says so.
        if ended.returncode == 0 or re.search("that is saved here|may lack some", ended.stderr):
            return Said.DONE
        return Said.UNSURE if "may have carried out" in ended.stderr else Said.REFUSED

    def begin(trial: Trial) -> Callable[[], Said]:
        trial.sign_in()
        return lambda: finish(trial)

    return begin


def on_the_pages(path: str, *presses: tuple[str, dict[str, object]], by: str | None = None) -> Act:
    """Each press is of a button, after its form's fields have been filled in."""

    def begin(trial: Trial) -> Callable[[], Said]:
        browser = trial.sign_in(by)
        browser.open(trial.url + path)

        def press(selector: str, fields: dict[str, object]) -> Said:
            button = browser.page.select_one(selector)
            # As a browser drops it.
            for box in browser.page.select("textarea"):
                box.string = box.text.removeprefix("\n")
            form = browser.select_form(button.find_parent("form"))
            for name, value in fields.items():
                form[name] = value(browser.page) if callable(value) else value
            try:
                answer = browser.submit_selected(button)
            except requests.RequestException:
                return Said.UNSURE
            is_refused = not answer.ok or (browser.page and browser.page.select("#flash.bad"))
            return Said.REFUSED if is_refused else Said.DONE

        assert all(press(*one) == Said.DONE for one in presses[:-1])
        return lambda: press(*presses[-1])

    return begin


@pytest.mark.parametrize(
    "command",
    [
        "reply ANSWERED More",
        "note ANSWERED Checked",
        "assign ANSWERED COLLEAGUE",
        "mark star ANSWERED HELD",
        "mark hold --undo HELD",
        "mark unread --undo HELD",
        "export ANSWERED --name COLLEAGUE",
        "delete ANSWERED",
        "delete --for-good ANSWERED DELETED",
        "undelete DELETED",
        "set --retention-days 45 --work-bits 3 --hand-over Post",
        "rotate --cut-off-backups",
        "add-staff Noor --no-export --their-passphrase-file FILE",
        "remove-staff COLLEAGUE",
        "permit COLLEAGUE --export no --erase no",
        "second-factor require",
    ],
)
def test_a_command_is_whole_and_truly_reported(scene: Scene, command: str) -> None:
    scene.check_whole(by_command(*scene.words(command)))


# What is typed is first kept as a draft, as the page's script would have it.
IN_A_THREAD: dict[str, tuple[str, list[tuple[str, dict[str, object]]]]] = {
    "reply": ("ANSWERED", [("[value=draft]", {"reply": "More"}), ("#send", {})]),
    "notes": ("ANSWERED", [("[value=draft]", {"notes": "Checked"}), ("#save", {})]),
    "draft": ("ANSWERED", [("[value=draft]", {"reply": "More"})]),
    "assign": ("ANSWERED", [("#reader [value='assign editor']", {})]),
    "mute": ("ANSWERED", [("#mute", {})]),
    "lift a hold": ("HELD", [("#hold", {})]),
    "delete": ("ANSWERED", [("#delete", {}), ("#question button", {})]),
    "undo": ("ANSWERED", [("#delete", {}), ("#question button", {}), ("#undo", {})]),
    "erase at once": ("ANSWERED", [("#delete", {}), ("#question button", {"erase": True})]),
    "erase": ("DELETED", [("#erase", {}), ("#question button", {})]),
}


@pytest.mark.parametrize("act", IN_A_THREAD)
def test_so_is_an_act_in_an_open_thread(scene: Scene, act: str) -> None:
    thread, presses = IN_A_THREAD[act]
    scene.check_whole(on_the_pages(f"?thread={scene.names[thread]}", *presses))


def test_so_is_bringing_back_the_ticked_threads(scene: Scene) -> None:
    scene.check_whole(on_the_pages("?folder=deleted", ("#threads [value=undelete]", {"all": True})))


def test_so_is_a_colleagues_export(scene: Scene) -> None:
    path = f"?thread={scene.names['ANSWERED']}"
    scene.check_whole(on_the_pages(path, ("#reader [value=txt]", {}), by=COLLEAGUE))


SIGNED, CHOSEN = {"current": "PASSPHRASE"}, {"passphrase": NEW, "again": NEW}
IN_SETTINGS: dict[str, tuple[str, dict[str, object]]] = {
    "limits": ("#rules", {"retention_days": "45", "work_bits": "3"}),
    "hand-over": ("#publish", {"hand_over": "By post"}),
    "backup": ("#backup button", {**SIGNED}),
    "add": ("#add button", {"name": "Noor", "no-erase": True, **CHOSEN, **SIGNED}),
    "permit": ("#staff form:has([name=no-erase]) [value=permit]", {"no-erase": True, **SIGNED}),
    "remove": ("#staff form:has([name=no-erase]) [value=remove]", {**SIGNED}),
    "require": ("#requirement button", {**SIGNED}),
    "passphrase": ("#renew button", {**CHOSEN, **SIGNED}),
}


@pytest.mark.parametrize("act", IN_SETTINGS)
def test_so_is_a_change_in_settings(scene: Scene, act: str) -> None:
    (button, fields), by = IN_SETTINGS[act], COLLEAGUE if act == "passphrase" else None
    fields = {name: scene.names.get(str(value), value) for name, value in fields.items()}
    scene.check_whole(on_the_pages("settings", (button, fields), by=by), tries_colleague=bool(by))


def test_so_is_turning_on_a_second_factor(scene: Scene) -> None:
    def code(page):
        return Authenticator(page.select_one("#secret").text.replace(" ", "")).code()

    begin: dict[str, object] = {"current": scene.names["PASSPHRASE"]}
    act = on_the_pages("factor", ("#begin", begin), ("#confirm", {"code": code}), by=COLLEAGUE)
    scene.check_whole(act, tries_colleague=True)


def test_a_backup_is_logged_though_its_command_is_killed_as_soon_as_the_file_is_there(
    scene: Scene,
) -> None:
    trial = Trial(scene.newsroom)
    file = trial.folder / "backup"
    # The folder is synced once the file has its name.
    killer = ["strace", "-f", f"-P{trial.folder}", f"--inject=fsync:{Fault.KILL.value}"]
    subprocess.run(
        [*killer, *trial.newsroom.command("--timeout", "0", "backup", file)], check=False
    )
    assert file.exists() and "editor began to back up" in trial.run("log").stdout


def test_a_backup_that_cannot_be_written_is_not_logged(scene: Scene) -> None:
    trial = Trial(scene.newsroom)
    before = trial.run("log").stdout
    for file in (trial.newsroom.passphrase, trial.folder / "missing/backup"):
        assert trial.run("backup", file).returncode == 1
    assert trial.run("log").stdout == before


def test_a_restore_that_a_full_disk_has_stopped_can_be_done_again(scene: Scene) -> None:
    trial = Trial(scene.newsroom)
    trial.newsroom.home = trial.folder / "restored"
    restore = trial.newsroom.command("restore", scene.newsroom.folder / "second backup")
    for write in count(1):
        full = ["strace", "--trace=pwrite64", f"--inject=pwrite64:error=ENOSPC:when={write}"]
        ended = subprocess.run([*full, *restore], capture_output=True, text=True, check=False)
        if "INJECTED" not in ended.stderr:
            break
    assert write > 1 and ended.returncode == 0 and "held" in trial.run("list").stdout
