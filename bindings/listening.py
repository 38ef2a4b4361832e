"""The end of the generated Python module. It lets a program exit while its listener is busy.

Python ends any thread that runs while it closes. That aborts the program if the thread is the
library's, so a listener runs on one of Python's, and the library's only waits for it.
"""

import atexit as _atexit
import queue as _queue
import threading as _threading
import traceback as _traceback
import weakref as _weakref

_progress = _threading.Condition()
_is_closing = _threading.Event()


class _Courier(Listener):
    def __init__(self, listener: Listener) -> None:
        self._events: _queue.SimpleQueue[list[Event]] = _queue.SimpleQueue()
        _threading.Thread(target=_tell, args=(listener, self._events), daemon=True).start()
        _weakref.finalize(self, self._events.put, []).atexit = False

    def on_event(self, event: Event) -> None:
        self._events.put(untold := [event])
        with _progress:
            _progress.wait_for(lambda: not untold or _is_closing.is_set())


def _tell(listener: Listener, events: _queue.SimpleQueue[list[Event]]) -> None:
    while untold := events.get():
        try:
            listener.on_event(untold[0])
        except BaseException:  # noqa: BLE001  Even an exit must leave the later events told.
            _traceback.print_exc()
        with _progress:
            untold.clear()
            _progress.notify_all()


@_atexit.register
def _close() -> None:
    end_events()
    with _progress:
        _is_closing.set()
        _progress.notify_all()
    end_events()


def _listen(self: Source, listener: Listener) -> None:
    _listen_directly(self, _Courier(listener))


_listen.__doc__ = Source.listen.__doc__
_listen_directly, Source.listen = Source.listen, _listen
