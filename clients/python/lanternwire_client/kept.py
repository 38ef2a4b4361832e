"""The call that a phone keeps from one slot to the next (docs/spec/doors.md)."""

import asyncio

from .wire import Call


class Kept:
    """At most one idle call. It is closed as soon as its door says anything, or hangs up."""

    def __init__(self) -> None:
        self._held: tuple[bytes, float, Call] | None = None
        self._watcher: asyncio.Task[None] | None = None

    def keep(self, call: Call, door: bytes, until: float) -> None:
        self._held, self._watcher = (door, until, call), asyncio.create_task(self._watch(call))

    async def take(self, door: bytes, now: float) -> Call | None:
        """Gives the call if it is to this door and still good, and otherwise hangs it up."""
        held, self._held = self._held, None
        if not (held and self._watcher):
            return None
        to, until, call = held
        self._watcher.cancel()
        await asyncio.wait([self._watcher])
        if to == door and now < until:
            return call
        call.close()
        return None

    async def _watch(self, call: Call) -> None:
        try:
            await call.stirs()
        finally:
            if self._held:
                self._held = None
                call.close()
