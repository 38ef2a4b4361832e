"""A phone as an app runs it: on screen, suspended, in the background and between networks."""

import queue
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import lanternwire
import pytest
from lanternwire import Connection, Event, Listener, Progress, Source, SourceError, new_passphrase

from support import dense, until
from terminal import answer, found


class Told(Listener):
    def __init__(self, source):
        self.events = queue.Queue[Event]()
        source.listen(self)

    def on_event(self, event):
        self.events.put(event)

    def wait_for(self, event, then=lambda: True):
        while not (self.events.get(timeout=60) == event and then()):
            pass


def threads():
    return set(Path("/proc/self/task").iterdir())


def sockets():
    links = set()
    for descriptor in Path("/proc/self/fd").iterdir():
        with suppress(FileNotFoundError):
            links.add(str(descriptor.readlink()))
    return {link for link in links if link.startswith("socket:")}


class App:
    """A suspended phone, and what the kernel sees of it."""

    def __init__(self, demo, folder):
        others, self.others_sockets = threads(), sockets()
        self.source = Source.open_suspended(str(folder), Path(demo["genesis"]).read_bytes(), None)
        self.threads = threads() - others
        self.slot = self.source.status().slot_ms / 1000

    def sockets(self):
        return sockets() - self.others_sockets

    def wakings(self):
        each = ((thread / "status").read_text() for thread in self.threads)
        return sum(int(one.split("\nvoluntary_ctxt_switches:")[1].split()[0]) for one in each)

    def check_is_still(self, seconds=0):
        until(lambda: not self.sockets(), 5)
        slots = self.source.status().slots
        time.sleep(0.5)
        wakings = self.wakings()
        time.sleep(seconds + 4 * self.slot)
        assert (self.wakings(), self.source.status().slots) == (wakings, slots)

    def see_a_packet_answered(self):
        answered = self.source.status().answered
        until(lambda: self.source.status().answered > answered)

    def write(self, text):
        """On screen, and with no network by the time that it is written."""
        self.source.resume()
        until(lambda: self.source.status().ready and self.source.newsrooms()[0].open)
        self.source.network_changed(False)
        self.source.create(passphrase := new_passphrase())
        self.source.send(self.source.newsrooms()[0].id, text)
        return passphrase


@pytest.fixture
def app(demo, tmp_path):
    app = App(demo, tmp_path)
    yield app
    app.source.stop_listening()
    app.source.suspend()


def test_a_suspended_phone_has_no_connection_and_never_wakes(app):
    app.check_is_still()
    for _ in range(2):
        app.source.resume()
        assert app.source.status().trouble is None
        app.see_a_packet_answered()
        app.source.suspend()
        app.check_is_still()
    # A running program blurs its files' times once a minute.
    app.check_is_still(60)


def test_background_runs_keep_their_deadlines_and_send_with_no_passphrase(app, demo):
    passphrase = app.write(dense("Left in the backgrounding", 2600))
    app.source.lock()
    app.source.suspend()
    app.source.network_changed(True)

    def run():
        began = time.monotonic()
        assert not app.source.run_for(3000).unlocked
        assert time.monotonic() - began < 4
        return found(demo, "backgrounding")

    until(run)
    app.check_is_still()
    app.source.unlock(passphrase)
    assert app.source.threads()[0].messages[0].state in (Progress.ACCEPTED, Progress.STORED)
    with pytest.raises(SourceError.NoTrace, match="not connected"):
        app.source.trace(1)


def test_a_tip_leaves_though_its_app_leaves_the_screen_right_after_send(app, demo):
    app.write("Written while parting")
    app.source.lock()
    app.source.network_changed(True)
    app.source.suspend_after(100_000)
    until(lambda: found(demo, "parting"))
    app.source.end_run()
    app.check_is_still()


def test_a_run_outlasts_a_suspension_and_a_gap_in_the_network_and_ends_when_told(app):
    with ThreadPoolExecutor() as scheduler:
        run = scheduler.submit(app.source.run_for, 100_000)
        app.see_a_packet_answered()
        app.source.resume()
        app.source.suspend()
        app.see_a_packet_answered()
        app.source.network_changed(False)
        app.check_is_still()
        app.source.network_changed(True)
        app.see_a_packet_answered()
        app.source.end_run()
        assert run.result(timeout=5).answered >= 3
    app.check_is_still()


def test_a_phone_keeps_no_connection_from_an_earlier_network_and_rests_without_one(app):
    app.source.resume()
    app.see_a_packet_answered()
    until(app.sockets)
    old = app.sockets()
    app.source.network_changed(True)
    until(lambda: not old & app.sockets(), 1)
    app.see_a_packet_answered()

    app.source.save()
    app.source.network_changed(False)
    assert app.source.status().connection == Connection.OFFLINE
    app.check_is_still()
    app.source.network_changed(True)
    assert app.source.status().trouble is None
    app.see_a_packet_answered()


def test_a_tip_arrives_once_though_the_network_keeps_changing(app, demo):
    app.write(dense("On a commuter's train", 6600))
    for tenths in range(1, 16):
        app.source.network_changed(True)
        time.sleep(app.slot * tenths / 10)
    until(lambda: found(demo, "commuter"))
    until(lambda: app.source.threads()[0].messages[0].state == Progress.STORED)
    assert [thread["messages"] for thread in found(demo, "commuter")] == [1]


def test_an_app_that_only_listens_follows_a_tip_its_reply_and_a_lock(app, demo):
    source, told = app.source, Told(app.source)
    app.write("An eventful tip")
    told.wait_for(Event.NEWSROOMS_CHANGED())
    source.network_changed(True)
    stored = Progress.STORED
    told.wait_for(Event.THREAD_CHANGED(1), lambda: source.threads()[0].messages[0].state == stored)
    answer(demo, "eventful", "Go on")
    source.check_now()
    told.wait_for(Event.REPLY_ARRIVED(1))
    assert source.threads()[0].messages[1].text == "Go on"

    source.lock()
    told.wait_for(Event.STATUS_CHANGED())
    time.sleep(app.slot)
    told.events = queue.Queue()
    for _ in range(3):
        app.see_a_packet_answered()
    assert told.events.empty()


def test_an_unlock_tells_of_a_reply_that_came_while_no_event_could(app, demo):
    source, words = app.source, new_passphrase()
    source.resume()
    source.create(words)
    until(lambda: any(one.open for one in source.newsrooms()))
    source.send(source.newsrooms()[0].id, "An unheeded tip")
    answer(demo, "unheeded", "Go on")
    until(lambda: source.threads()[0].unseen or source.check_now())
    for is_unseen in (True, False):
        source.lock()
        told = Told(source)
        told.wait_for(Event.STATUS_CHANGED())
        source.unlock(words)
        told.wait_for(Event.THREAD_CHANGED(1))
        source.mark_seen(1, 1)
        source.lock()
        assert (told.events.get(timeout=60) == Event.REPLY_ARRIVED(1)) == is_unseen


def test_a_listener_that_has_raised_is_told_of_later_changes(app):
    class Careless(Told):
        def on_event(self, event):
            super().on_event(event)
            app.source.threads()

    told = Careless(app.source)
    told.wait_for(Event.STATUS_CHANGED())
    app.write("After a mistake")
    told.wait_for(Event.THREAD_CHANGED(1))


LISTENING = """
import sys, threading, time
from lanternwire import Listener, Source

class Slow(Listener):
    def on_event(self, event):
        has_begun.set()
        for _ in range(200):
            time.sleep(0.001)

has_begun = threading.Event()
source = Source.open_suspended(sys.argv[1], open(sys.argv[2], "rb").read(), None)
source.listen(Slow())
has_begun.wait()
"""


@pytest.mark.parametrize("ending", ["", "source.stop_listening()", "del source"])
def test_a_program_ends_cleanly_while_its_listener_is_being_told(demo, tmp_path, ending):
    for _ in range(5):
        program = [sys.executable, "-c", LISTENING + ending, tmp_path, demo["genesis"]]
        subprocess.run(program, cwd=Path(lanternwire.__file__).parent, check=True)


SLOW_TO_CLOSE = """
class Last:
    def __del__(self, sleep=time.sleep):
        sleep(0.5)

sys.modules["last"] = Last()
"""


def test_a_program_ends_cleanly_though_its_listener_stays_busy(demo, tmp_path):
    busy = LISTENING.replace("range(200)", "range(60_000)") + SLOW_TO_CLOSE
    program = [sys.executable, "-c", busy, tmp_path, demo["genesis"]]
    subprocess.run(program, cwd=Path(lanternwire.__file__).parent, check=True)
