"""The call that a phone keeps from one slot to the next (docs/spec/doors.md)."""

import asyncio
from dataclasses import dataclass

from .wire import Call


@dataclass(frozen=True)
class Precedent:
    """The terms on which a call's last packet was answered."""

    epoch: int
    parts: int
    is_calm: bool


class Kept:
    """At most one idle call. It is closed as soon as its door says anything, or hangs up.

    Some paths forget an idle call and tell neither end. So a call is untried until it has been taken
    up once, and if it then fails, no other is kept at that door for the term.
    """

    def __init__(self) -> None:
        self._held: tuple[bytes, float, Call] | None = None
        self._watcher: asyncio.Task[None] | None = None
        self._tried: Call | None = None
        # The doors at which an untried call has failed, each with that term's seed.
        self._forgetful: dict[bytes, bytes] = {}
        # Whether the call that was last taken up is untried, and has said nothing yet.
        self.is_trying = False
        self._slow: list[asyncio.Task[None]] = []
        self.precedent: Precedent | None = None

    @property
    def has_untried(self) -> bool:
        return bool(self._held and self._held[2] is not self._tried)

    def has_untried_at(self, door: bytes) -> bool:
        return bool(self._held and self._held[0] == door and self.has_untried)

    def note(self, call: Call, door: bytes, term: bytes, has_spoken: bool) -> None:
        """Takes what came of a call that was taken up."""
        if has_spoken:
            self._tried = call
        elif call is not self._tried:
            self._forgetful[door] = term

    def keep(self, call: Call, door: bytes, term: bytes, until: float) -> None:
        if self._forgetful.get(door) == term:
            call.close()
            return
        if self._held and self._watcher:
            self._held[2].close()
            self._watcher.cancel()
        self._held, self._watcher = (door, until, call), asyncio.create_task(self._watch(call))

    def hear_out(self, line: asyncio.Task[None]) -> None:
        """Lets a call that its try has left go on, until the next one begins."""
        self._slow.append(line)

    async def take(self, door: bytes, now: float) -> Call | None:
        """Gives the call if it is to this door and still good, and otherwise hangs it up."""
        while self._slow:
            self._slow.pop().cancel()
        self.is_trying = self.has_untried_at(door)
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
            if self._held and self._held[2] is call:
                self._held = None
                call.close()
